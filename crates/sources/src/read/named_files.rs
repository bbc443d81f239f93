//! Checks files that are named one by one, as by `table/*.parquet`, against the log of the Delta,
//! Iceberg or Hudi table that they are inside.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use rotamax_base::{Result, address::S3};

use super::{
    s3,
    store::{self, FileAccess},
};

/// Fails if one of these files or objects is inside a table, unless that is a Delta table whose log
/// shows all the file's rows to be present. Each folder and each log is looked at once.
pub(super) fn check<'a>(names: impl Iterator<Item = &'a str>, access: FileAccess) -> Result<()> {
    let mut is_delta = BTreeMap::<String, bool>::new();
    let mut tables = BTreeMap::<String, BTreeSet<String>>::new();
    for place in names.flat_map(|name| places_of(name, access)) {
        let root_bytes = if s3::is_address(&place) { S3.len() } else { 0 };
        let ends = place.rmatch_indices('/').map(|(slash, _)| slash + 1);
        for (folder, file) in ends.filter(|&end| end > root_bytes).map(|end| place.split_at(end)) {
            if !is_delta.contains_key(folder) {
                is_delta.insert(folder.to_owned(), store::is_delta_table(folder, access)?);
            }
            if is_delta[folder] {
                tables.entry(folder.to_owned()).or_default().insert(file.to_owned());
                break;
            }
        }
    }
    tables.into_iter().try_for_each(|(table, files)| {
        let snapshot = store::delta_snapshot(&table, access)?;
        files.iter().try_for_each(|file| snapshot.check_file(file))
    })
}

/// Returns a file's real path. For a link it also returns the link's own, since either may be in a table.
fn places_of(name: &str, access: FileAccess) -> Vec<String> {
    if s3::is_address(name) {
        return vec![name.to_owned()];
    }
    let real = |path: &Path| fs::canonicalize(&*access(path.to_str()?).ok()?).ok();
    let path = Path::new(".").join(name);
    let link = || Some(real(path.parent()?)?.join(path.file_name()?));
    let places = [real(&path), path.is_symlink().then(link).flatten()];
    places.into_iter().flatten().map(|place: PathBuf| place.to_string_lossy().into()).collect()
}
