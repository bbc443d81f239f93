//! Finds the committed files in a folder that Spark's structured streaming writes. A driver that dies
//! leaves its batch's files behind, and the next one writes those rows again.
//!
//! The log has a file for each batch, which is named by its number. Now and then that file is
//! `NUMBER.compact`, and lists the earlier batches' files too.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Read},
};

use percent_encoding::percent_decode_str;
use rotamax_base::{Error, Result};
use serde::Deserialize;

use super::{
    json_error,
    lakehouse::{Lakehouse, uuid_in},
    read_error,
    search::Search,
    snapshot::{DataFile, Snapshot},
    table_log::TableLog,
};
use crate::support::file_name::{is_bookkeeping, is_part};

/// A batch job leaves this mark, and a stream never does.
pub(super) const BATCH_MARK: &str = "_SUCCESS";
const COMPACT: &str = ".compact";

#[derive(Deserialize)]
struct LoggedFile {
    /// The absolute URI at which it was written.
    path: String,
    action: Action,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Add,
    Delete,
}

/// Reads the stream in the folder `table`.
pub(super) fn read(table: &str, log: &TableLog, search: &Search) -> Result<Snapshot> {
    let batches = log.names().filter_map(|name| name.trim_end_matches(COMPACT).parse().ok());
    let pinned = search.rules.table_version.or(search.rules.table_versions.get(table).copied());
    let version = pinned.or(batches.max()).unwrap_or(0);
    let compactions =
        log.names().filter_map(|name| name.strip_suffix(COMPACT)?.parse::<u64>().ok());
    let mut compacted = compactions.clone().filter(|&batch| batch <= version).max();
    let mut later_batches = compacted.map_or(0, |it| it + 1)..=version;
    if !later_batches.all(|batch| log.has(&batch.to_string())) {
        // Spark deletes old entries. A later compaction still lists their files, among others that `search` leaves out.
        compacted = compactions.filter(|&batch| batch > version).min().or(compacted);
    }
    let mut snapshot = Snapshot::new(Lakehouse::SparkStream, table, version);
    let first = compacted.unwrap_or(0);
    let name = |batch| format!("{batch}{}", if compacted == Some(batch) { COMPACT } else { "" });
    let lacking = log.read_each((first..=version.max(first)).map(name), search, |name, file| {
        let applied = file.and_then(|file| apply_batch(&mut snapshot, file, search));
        applied.map_err(|error| snapshot.in_log(name, error))
    })?;
    match lacking {
        Some(batch) => {
            Err(snapshot.problem(format_args!("its _spark_metadata lacks batch {batch}")))
        }
        None => Ok(snapshot),
    }
}

/// Fails if a file that the log lacks is no leftover of the stream, but another writer's. `paths` has the
/// files that are present, by their paths within the stream's folder.
pub(super) fn check_only_writer(stream: &Snapshot, paths: &BTreeSet<&str>) -> Result<()> {
    let is_foreign = |path: &str| {
        let mut starts = path.rmatch_indices('/').map(|(slash, _)| slash + 1).chain([0]);
        !is_part(path)
            || path.rsplit('/').next().and_then(uuid_in).is_none()
            || starts.any(|end| paths.contains(&*format!("{}{BATCH_MARK}", &path[..end])))
    };
    let mut data = paths.iter().filter(|path| !path.split('/').any(is_bookkeeping));
    match data.find(|path| stream.file(path).is_err() && is_foreign(path)) {
        None => Ok(()),
        Some(path) => Err(stream.problem(format_args!(
            "another writer has added {path}, which its _spark_metadata does not list; move such \
             files to another folder, and name that too if their rows are wanted"
        ))),
    }
}

fn apply_batch(snapshot: &mut Snapshot, file: impl Read, search: &Search) -> Result<()> {
    let (mut file, mut version) = (BufReader::new(file), Vec::new());
    (&mut file).take(8).read_until(b'\n', &mut version).map_err(read_error)?;
    if version.trim_ascii() != b"v1" {
        return Err(Error::bad_input("it is not in version 1 of the format of _spark_metadata"));
    }
    for logged in serde_json::Deserializer::from_reader(file).into_iter() {
        let LoggedFile { path, action } = logged.map_err(json_error)?;
        let path = path_within(snapshot.identity().0, &path);
        match action {
            Action::Add => snapshot.add(path, DataFile::default(), search)?,
            Action::Delete => snapshot.remove(&path, search),
        }
    }
    Ok(())
}

/// A file's path within the stream's folder, which may have been moved or be mounted elsewhere. Spark
/// puts only partitions' folders between the two.
fn path_within(table: &str, uri: &str) -> String {
    let (path, own_name) = (percent_decode_str(uri).decode_utf8_lossy(), table.rsplit('/').nth(1));
    let names = Vec::from_iter(path.split('/'));
    let is_partition = |name: &&&str| name.contains('=') && Some(**name) != own_name;
    let partitions = names.iter().rev().skip(1).take_while(is_partition).count();
    names[names.len() - 1 - partitions..].join("/")
}
