//! Checks files that no table's log has listed against the log of any table that
//! they are inside. They may have been named one by one, as by `table/*.parquet`, or reached through links.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_base::{Error, Result, address::BucketAddress, address::is_in_bucket};

use super::{
    access::{FileAccess, any_file},
    cloud,
    lakehouse::{Lakehouse, uuid_in},
    parquet,
    search::Search,
    snapshot::Snapshot,
    store::{self, Entry},
};
use crate::{
    OpenFile,
    support::file_name::{is_part, table_folder},
};

/// Fails if one of these files or objects is inside a table, unless its log is read and
/// has the file. That table is noted in the entry. Each folder and each log
/// is looked at once.
pub(super) fn check<'a>(
    entries: impl Iterator<Item = &'a mut Entry>,
    search: &Search,
) -> Result<()> {
    let access = search.access;
    let mut tables = BTreeMap::<String, Option<Arc<Snapshot>>>::new();
    for entry in entries {
        for place in places_of(&entry.name, access) {
            let splits = splits_of(&place);
            if is_in_bucket(&place) {
                let folders = splits.clone().map(|it| it.0);
                let new = Vec::from_iter(folders.filter(|it| !tables.contains_key(*it)));
                let possible = cloud::possible_tables(&new)?;
                let plain = new.into_iter().filter(|it| !possible.contains(it));
                tables.extend(plain.map(|it| (it.to_owned(), None)));
            }
            for (folder, file) in splits {
                if !tables.contains_key(folder) {
                    let table = store::table_kind(folder, access)?
                        .map(|kind| store::snapshot(folder, kind, search));
                    tables.insert(folder.to_owned(), table.transpose()?);
                }
                if let Some(table) = &tables[folder] {
                    entry.put_in(table, folder, file)?;
                    break;
                }
            }
        }
    }
    Ok(())
}

/// Cuts a path or an address after each folder that it is in, from the nearest.
fn splits_of(place: &str) -> impl Iterator<Item = (&str, &str)> + Clone {
    let root_bytes = BucketAddress::parse(place).map_or(0, |it| it.top.len());
    let ends = place.rmatch_indices('/').map(|(slash, _)| slash + 1);
    ends.filter(move |&it| it > root_bytes).map(|it| place.split_at(it))
}

/// Returns the folder of the outermost table that has this real path or address inside it. That need not exist.
pub fn table_around(place: &Path) -> Result<Option<String>> {
    let place = place.to_string_lossy();
    let mut folders = Vec::from_iter(splits_of(&place).map(|it| it.0));
    if is_in_bucket(&place) {
        folders = cloud::possible_tables(&folders)?;
    }
    for folder in folders.into_iter().rev() {
        for kind in Lakehouse::ALL {
            if store::has_log_of(folder, kind, &any_file)? {
                return Ok(Some(folder.to_owned()));
            }
        }
    }
    Ok(None)
}

/// Fails if one of these files shows by itself that it is an Iceberg or a Hudi table's. The table's log may
/// be hidden, or have been left behind by a copy. Iceberg requires ids for the columns, which are looked for
/// in one file of each folder called `data`.
pub(super) fn check_writers<'a>(
    names: impl Iterator<Item = &'a str>,
    access: FileAccess,
) -> Result<()> {
    let mut opened = BTreeSet::new();
    for path in names {
        let Some(stem) = path.rsplit('/').next().and_then(|it| it.strip_suffix(".parquet")) else {
            continue;
        };
        let mut writer = Lakehouse::that_named(stem);
        let data_folder = Path::new(path).ancestors().find(|it| it.ends_with("data"));
        if writer.is_none() && uuid_in(stem).and(data_folder).is_some_and(|it| opened.insert(it)) {
            match OpenFile::open(path, access).and_then(|file| parquet::has_column_ids(&file)) {
                Ok(has_ids) => writer = has_ids.then_some(Lakehouse::Iceberg),
                // The file's parser will report this.
                Err(error) if error.kind.blames_input() => {}
                Err(error) => return Err(error.at(path)),
            }
        }
        writer.map_or(Ok(()), |it| Err(it.refusal(format_args!("the origin of {path}"))))?;
    }
    Ok(())
}

/// Fails if one of these objects, which have been taken for plain files, may belong to a table after all.
/// Each comes with the path under which it was found. The listing of that would have shown a log within it.
pub(super) fn check_no_log_is_hidden<'a>(
    found: impl Iterator<Item = (&'a Path, &'a str)>,
) -> Result<()> {
    let mut logs = BTreeSet::new();
    for (listed, name) in found.filter(|(_, name)| is_in_bucket(name)) {
        if let Some(table) = possible_table(name).filter(|it| !Path::new(it).starts_with(listed)) {
            logs.extend(name.ends_with(".parquet").then_some((table, Lakehouse::Delta)));
            logs.extend(is_part(name).then_some((table, Lakehouse::SparkStream)));
        }
    }
    for (table, kind) in logs {
        let (noun, log) = (kind.noun(), kind.log_folder());
        match cloud::has_log(table, kind)? {
            Some(false) => {}
            Some(true) => {
                return Err(Error::unavailable(format!(
                    "{table} is a {noun}, whose log could not be seen a moment ago; try again"
                )));
            }
            None => {
                return Err(Error::bad_input(format!(
                    "the files under {table} are named as a {noun}'s are, and the credentials do not \
                     show whether it is one, whose deleted or repeated rows would be read too; allow \
                     listing and reading {table}{log}/, even if there is no such folder"
                )));
            }
        }
    }
    Ok(())
}

/// Returns the one folder that could be this object's table. Spark and Delta's other writers put a UUID in
/// the name of every file.
fn possible_table(object: &str) -> Option<&str> {
    uuid_in(object.rsplit('/').next()?).map(|_| table_folder(object))
}

/// Returns a file's real path. For a link it also returns the link's own, since either may be in a table.
fn places_of(name: &str, access: FileAccess) -> Vec<String> {
    if is_in_bucket(name) {
        return vec![name.to_owned()];
    }
    let real = |path: &Path| fs::canonicalize(&*access(path.to_str()?).ok()?).ok();
    let path = Path::new(".").join(name);
    let link = || Some(real(path.parent()?)?.join(path.file_name()?));
    let places = [real(&path), path.is_symlink().then(link).flatten()];
    places.into_iter().flatten().map(|place: PathBuf| place.to_string_lossy().into()).collect()
}
