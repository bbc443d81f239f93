//! Finds the files of one version of an Iceberg table, and the rows that it has deleted from them.
//!
//! A version is a *metadata file*, which leads to a list of *manifests*, which list the files. Most tables have a
//! catalogue, and only that knows which metadata file was committed. So the user must name it, unless the table
//! commits by numbering those files. See `journal/iceberg.md`.

mod delete_files;
mod manifest;
mod metadata;

use std::{io::Read, sync::Arc};

use rotamax_base::{Error, Result};

use self::{
    delete_files::{Deletes, MOST_DELETE_FILES},
    manifest::{Content, Manifest, ManifestEntry},
    metadata::Metadata,
};
use super::{
    deletions::DeletionRecord,
    lakehouse::Lakehouse,
    search::Search,
    snapshot::{DataFile, Snapshot},
    table_log::TableLog,
};

/// A deletion vector's length and checksum take this much of its blob.
const FRAME_BYTES: u32 = 8;

/// If `path` is that of a metadata file, returns its table's folder and the file's name.
pub(super) fn split_metadata_path(path: &str) -> Option<(&str, &str)> {
    let (folder, file) = path.rsplit_once('/')?;
    let table = folder.strip_suffix(Lakehouse::Iceberg.log_folder())?;
    (number_of(file).is_some() && (table.is_empty() || table.ends_with('/')))
        .then_some((table, file))
}

/// Returns the path in a `metadata_location` such as `file:///table/metadata/v1.metadata.json`, and any other `name` as
/// it is. Iceberg escapes no character in it. Call it first, so that every later check sees a plain path.
pub fn plain_metadata_location(name: &str) -> &str {
    let path = name.strip_prefix("file://").or_else(|| name.strip_prefix("file:"));
    path.filter(|it| it.starts_with('/') && split_metadata_path(it).is_some()).unwrap_or(name)
}

/// Returns the file or folder that must be readable for the data that `name` stands for.
pub fn root_of_data(name: &str) -> &str {
    split_metadata_path(name).map_or(name, |(table, _)| if table.is_empty() { "." } else { table })
}

/// The version in the name of a metadata file, which is `v7.metadata.json`, or with a catalogue `00007-ID.metadata.json`.
pub(super) fn number_of(name: &str) -> Option<u64> {
    let stem = name.strip_suffix(".gz").unwrap_or(name).strip_suffix(".metadata.json")?;
    stem.strip_prefix('v').unwrap_or(stem).split(['-', '.']).next()?.parse().ok()
}

/// Reads the table in the folder `table`, by the metadata file that the user has `named`, if any. That leads to
/// any earlier version that is `wanted`.
pub(super) fn read(
    table: &str,
    (named, wanted): (Option<&str>, Option<u64>),
    log: &TableLog,
    search: &Search,
) -> Result<Snapshot> {
    let unread = Snapshot::new(Lakehouse::Iceberg, table, 0);
    let (version, metadata) = choose_version(&unread, (named, wanted), log, search)?;
    let mut snapshot = Snapshot::new(Lakehouse::Iceberg, table, version);
    let columns = metadata.column_map().map_err(|feature| snapshot.unread(&feature))?;
    snapshot.column_map = Some(Arc::new(columns));
    let entries = read_manifests(&snapshot, &metadata, log, search)?;
    let mut deletes = Deletes::of(&entries);
    deletes.sort_out(search, |address| {
        let path = metadata.within_table(address).ok_or_else(|| outside(&snapshot, address))?;
        (log.open)(&format!("{table}{path}"), &Default::default())
    })?;
    let unpartitioned = metadata.unpartitioned_columns();
    for entry in &entries {
        if entry.content == Content::EqualityDeletes {
            return Err(snapshot.unread("equality deletes"));
        } else if entry.content == Content::Data {
            let path = metadata
                .within_table(&entry.path)
                .ok_or_else(|| outside(&snapshot, &entry.path))?;
            if snapshot.get(path).is_some() {
                return Err(snapshot.problem(format_args!("it lists {path} twice")));
            }
            let mut file = data_file(entry, &deletes.of_file(entry), &metadata);
            file.unpartitioned =
                unpartitioned.get(&entry.partitioning).cloned().unwrap_or_default();
            snapshot.add(path.to_owned(), file, search)?;
        }
    }
    entries.iter().for_each(|it| search.release_item(it.text_bytes()));
    Ok(snapshot)
}

fn outside(table: &Snapshot, address: &str) -> Error {
    table.unread(&format!("a file outside its folder, {address}"))
}

/// Returns the version that is wanted, and what its metadata file says.
fn choose_version(
    table: &Snapshot,
    (named, wanted): (Option<&str>, Option<u64>),
    log: &TableLog,
    search: &Search,
) -> Result<(u64, Metadata)> {
    let read = |name: &str| {
        let mut metadata = None;
        read_each(table, log, [name], search, |file| {
            Metadata::read(file).map(|it| metadata = Some(it))
        })?;
        Ok((number_of(name).unwrap_or(0), metadata.expect("it has been read")))
    };
    let mut names = log.names().filter(|name| number_of(name).is_some());
    let lacking = |version| table.problem(format_args!("it has no version {version}"));
    if let Some(name) = named {
        let (mut version, mut metadata) = read(name)?;
        // A file names only the last 100 before it, so the way back may take several steps.
        while let Some(wanted) = wanted.filter(|&it| it != version) {
            let is_nearer =
                |name: &&str| number_of(name).is_some_and(|it| (wanted..version).contains(&it));
            let nearest =
                metadata.earlier_files().rev().filter(is_nearer).min_by_key(|it| number_of(it));
            (version, metadata) = read(nearest.ok_or_else(|| lacking(wanted))?)?;
        }
        return Ok((version, metadata));
    }
    let newest = names.clone().max_by_key(|name| number_of(name));
    let newest = newest.ok_or_else(|| table.problem("it has no metadata file"))?;
    if !names.clone().all(|name| name.starts_with('v') && !name.contains('-')) {
        return Err(table.problem(format_args!(
            "only its catalogue knows which version is committed, so name that version's metadata file \
             in place of the folder. It is the table's `metadata_location`, and is probably {}{newest}",
            log.folder
        )));
    }
    match wanted {
        None => read(newest),
        Some(version) => {
            read(names.find(|it| number_of(it) == Some(version)).ok_or_else(|| lacking(version))?)
        }
    }
}

/// Gives `read` each of these files of the table's `metadata` folder.
fn read_each<'a>(
    table: &Snapshot,
    log: &TableLog,
    names: impl IntoIterator<Item = &'a str>,
    search: &Search,
    mut read: impl FnMut(Box<dyn Read + Send>) -> Result<()>,
) -> Result<()> {
    let read =
        |name: &str, file: Result<_>| file.and_then(&mut read).map_err(|it| table.in_log(name, it));
    let lacking = log.read_each(names.into_iter().map(str::to_owned), search, read)?;
    lacking.map_or(Ok(()), |name| Err(table.problem(format_args!("its log lacks {name}"))))
}

/// Returns the files that the present snapshot has, both of data and of deletes.
fn read_manifests(
    table: &Snapshot,
    metadata: &Metadata,
    log: &TableLog,
    search: &Search,
) -> Result<Vec<ManifestEntry>> {
    fn in_log<'a>(table: &Snapshot, metadata: &Metadata, address: &'a str) -> Result<&'a str> {
        let name = metadata.within_table(address).and_then(|it| it.strip_prefix("metadata/"));
        name.ok_or_else(|| outside(table, address))
    }
    let Some(present) = metadata.present_snapshot().map_err(|it| table.problem(it))? else {
        return Ok(Vec::new());
    };
    let mut manifests =
        Vec::from_iter(present.manifests.iter().flatten().map(|it| Manifest::at(it)));
    let list = present.manifest_list.as_ref().map(|it| in_log(table, metadata, it)).transpose()?;
    read_each(table, log, list, search, |file| {
        manifest::read_list(file, search).map(|it| manifests = it)
    })?;
    let names = manifests.iter().map(|it| in_log(table, metadata, &it.path));
    let (mut entries, mut turns) = (Vec::new(), manifests.iter());
    read_each(table, log, names.collect::<Result<Vec<_>>>()?, search, |file| {
        turns.next().expect("each file is a manifest's").read(file, &mut entries, search)
    })?;
    Ok(entries)
}

/// Describes a data file, or notes the feature for which it cannot be read.
fn data_file(data: &ManifestEntry, deletes: &[&ManifestEntry], metadata: &Metadata) -> DataFile {
    let path_of = |it: &ManifestEntry| {
        metadata.within_table(&it.path).map(str::to_owned).ok_or("a delete file outside its folder")
    };
    let record = || {
        if deletes.iter().chain([&data]).any(|it| it.is_encrypted) {
            return Err("encryption");
        } else if !data.is_parquet {
            return Err("a format other than Parquet");
        }
        // A vector has all that any delete file has.
        let mut vectors = deletes.iter().filter_map(|it| Some((it, it.blob?)));
        Ok(match (vectors.next(), vectors.next()) {
            (Some(_), Some(_)) => return Err("two deletion vectors"),
            (Some((it, (offset, bytes))), None) => {
                let (path, bytes) = (path_of(it)?, bytes.saturating_sub(FRAME_BYTES));
                Some(DeletionRecord::Vector { path, offset, bytes, rows: it.rows })
            }
            _ if deletes.is_empty() => None,
            _ if deletes.iter().any(|it| !it.is_parquet) => {
                return Err("deletes in a format other than Parquet");
            }
            _ if deletes.len() > MOST_DELETE_FILES => {
                return Err("over 64 delete files, which a compaction would join,");
            }
            _ => {
                let mut paths =
                    deletes.iter().map(|it| path_of(it)).collect::<Result<Vec<_>, _>>()?;
                paths.sort_unstable();
                Some(DeletionRecord::Positions { paths, data_file: data.path.clone() })
            }
        })
    };
    let record = record();
    let needs = record.as_ref().err().copied();
    let mut file = DataFile::new(Default::default(), record.ok().flatten());
    file.needs = needs;
    file
}
