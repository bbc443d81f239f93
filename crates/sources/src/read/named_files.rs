//! Checks files that no table's log has listed against the log of the Delta, Iceberg or Hudi table that
//! they are inside. They may have been named one by one, as by `table/*.parquet`, or reached through links.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_base::{Error, Result, address::S3};

use super::{
    delta::Snapshot,
    lakehouse::Lakehouse,
    s3,
    store::{self, Entry, FileAccess},
};

/// Fails if one of these files or objects is inside a table, unless that is a Delta table whose log
/// shows all the file's rows to be present. That table is noted in the entry. Each folder and each log
/// is looked at once.
pub(super) fn check<'a>(
    entries: impl Iterator<Item = &'a mut Entry>,
    access: FileAccess,
) -> Result<()> {
    let mut tables = BTreeMap::<String, Option<Arc<Snapshot>>>::new();
    for entry in entries {
        for place in places_of(&entry.name, access) {
            let root_bytes = if s3::is_address(&place) { S3.len() } else { 0 };
            let ends = place.rmatch_indices('/').map(|(slash, _)| slash + 1);
            for (folder, file) in ends.filter(|&it| it > root_bytes).map(|it| place.split_at(it)) {
                if !tables.contains_key(folder) {
                    let table = store::is_delta_table(folder, access)?
                        .then(|| store::delta_snapshot(folder, access));
                    tables.insert(folder.to_owned(), table.transpose()?);
                }
                if let Some(table) = &tables[folder] {
                    table.check_file(file)?;
                    entry.table = Some(table.clone());
                    break;
                }
            }
        }
    }
    Ok(())
}

/// Fails if one of these is an object that may belong to a Delta table, and the credentials do not show
/// whether there is one.
pub(super) fn check_no_log_is_hidden<'a>(names: impl Iterator<Item = &'a str>) -> Result<()> {
    let objects = names.filter(|name| s3::is_address(name));
    for table in BTreeSet::from_iter(objects.filter_map(possible_table)) {
        if s3::has_log(table, Lakehouse::Delta)?.is_none() {
            return Err(Error::bad_input(format!(
                "the files under {table} are named as a Delta table's are, and the credentials do not \
                 show whether it is one, whose deleted rows would be read too; allow listing and \
                 reading {table}_delta_log/, even if there is no such folder"
            )));
        }
    }
    Ok(())
}

/// Returns the one folder that could be this object's Delta table. Delta's writers put a UUID in the name
/// of every file, and keep it in the table's folder or under partitions' folders there.
fn possible_table(object: &str) -> Option<&str> {
    let (mut folder, name) = object.strip_suffix(".parquet")?.rsplit_once('/')?;
    let is_uuid = |text: &[u8]| {
        let groups = || text.split(|&it| it == b'-');
        groups().map(<[u8]>::len).eq([8, 4, 4, 4, 12])
            && groups().flatten().all(u8::is_ascii_hexdigit)
    };
    while let Some((above, _)) = folder.rsplit_once('/').filter(|it| it.1.contains('=')) {
        folder = above;
    }
    name.as_bytes().windows(36).any(is_uuid).then(|| &object[..=folder.len()])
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
