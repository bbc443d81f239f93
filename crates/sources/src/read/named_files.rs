//! Checks files that are named one by one, as by `table/*.parquet`, against the log of the Delta,
//! Iceberg or Hudi table that they are inside.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use rotamax_base::{Error, Result, address::S3};

use super::{
    delta_log,
    lakehouse::Lakehouse,
    s3,
    store::{self, FileAccess, OpenFile},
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
                is_delta.insert(folder.to_owned(), is_delta_table(folder, access)?);
            }
            if is_delta[folder] {
                tables.entry(folder.to_owned()).or_default().insert(file.to_owned());
                break;
            }
        }
    }
    tables.into_iter().try_for_each(|(table, files)| {
        let log = format!("{table}{}/", Lakehouse::Delta.log_folder());
        let names = names_under(&log, access);
        let unlisted = |error| Error::bad_input(error).at("cannot list a Delta table's log");
        let names = names.map_err(unlisted)?;
        let open = |name: &str| Ok(OpenFile::open(&format!("{log}{name}"), access)?.stream_from(0));
        delta_log::check_present(&table, files, &names, open)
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

/// Whether `folder`, which ends in a slash, is a Delta table. Fails if it is a table of another kind.
fn is_delta_table(folder: &str, access: FileAccess) -> Result<bool> {
    let has_log = |kind| match s3::is_address(folder) {
        true => s3::has_log(folder, kind),
        false => Ok(store::has_log(Path::new(folder), kind, access)),
    };
    for kind in [Lakehouse::Iceberg, Lakehouse::Hudi] {
        if has_log(kind)? {
            return Err(kind.refusal(folder));
        }
    }
    has_log(Lakehouse::Delta)
}

/// Returns the names of what is in a log's folder and in the folders directly under it.
fn names_under(log: &str, access: FileAccess) -> Result<BTreeSet<String>> {
    if s3::is_address(log) {
        access(log)?;
        return Ok(s3::bucket::names_under(log)?.into_iter().collect());
    }
    let children = |folder: &str| {
        let unreadable = |error| Error::bad_input(error).at(folder);
        let entries = fs::read_dir(&*access(folder)?).map_err(unreadable)?;
        entries.collect::<Result<Vec<_>, _>>().map_err(unreadable)
    };
    let mut names = BTreeSet::new();
    for child in children(log)? {
        let name = child.file_name().to_string_lossy().into_owned();
        if child.file_type().is_ok_and(|kind| kind.is_dir()) {
            let inner = children(&format!("{log}{name}"))?;
            names.extend(inner.iter().map(|it| format!("{name}/{}", it.file_name().display())));
        }
        names.insert(name);
    }
    Ok(names)
}
