//! Finds the files of one version of a Delta table, by replaying its log: the newest checkpoint,
//! and then each later commit. The files themselves are ordinary Parquet.
//!
//! A table says which features its readers must understand. Any other than those that are
//! known here is refused by name. `journal/delta.md` says why no library does this.

mod actions;
mod schema;
mod vector;

use std::{io::Read, sync::Arc};

use percent_encoding::percent_decode_str;
use rotamax_base::Result;

use self::{
    actions::{Action, FileAction, Protocol},
    schema::Metadata,
    vector::Descriptor,
};
use super::{
    deletions::DeletionRecord,
    lakehouse::{Lakehouse, uuid_in},
    search::Search,
    snapshot::{DataFile, Snapshot},
    table_log::TableLog,
};

/// The names in a log have versions of this many digits.
const VERSION_DIGITS: usize = 20;

/// The features that are read, or that change nothing for us.
const KNOWN_FEATURES: [&str; 6] = [
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
];

/// The file in a log that names a recent checkpoint.
pub(super) const LAST_CHECKPOINT: &str = "_last_checkpoint";
/// The checkpoint of an older version is first looked for among this many versions before it.
const VERSIONS_LOOKED_BACK: u64 = 1000;

/// Lists no more of the log than is needed, if `hint`, which is what [`LAST_CHECKPOINT`] says, leads to a
/// checkpoint. `log_after` lists the files whose names come after the given one.
fn needed_log<'a>(
    pinned: Option<u64>,
    hint: Option<&[u8]>,
    log_after: impl Fn(&str) -> Result<TableLog<'a>>,
) -> Result<TableLog<'a>> {
    let hint = hint.and_then(|it| serde_json::from_slice::<serde_json::Value>(it).ok());
    let wanted = pinned.unwrap_or(u64::MAX);
    let first = match hint.and_then(|it| it["version"].as_u64()) {
        Some(hinted) if hinted <= wanted => hinted,
        Some(_) => wanted.saturating_sub(VERSIONS_LOOKED_BACK),
        None => 0,
    };
    if first > 0 {
        let recent = log_after(&format!("{first:0VERSION_DIGITS$}"))?;
        if newest_checkpoint(&recent, wanted).is_some() {
            return Ok(recent);
        }
    }
    log_after("")
}

/// Reads `table` at the version that `search` asks for, or else at its newest. See [`needed_log`] for the rest.
pub(super) fn read<'a>(
    table: &str,
    hint: Option<&[u8]>,
    log_after: impl Fn(&str) -> Result<TableLog<'a>>,
    search: &Search,
) -> Result<Snapshot> {
    let pinned = search.wanted_version(table);
    let mut log = needed_log(pinned, hint, &log_after)?;
    let (version, last) = versions_to_read(pinned, &log, search);
    // A folder's listing may miss a commit that lands meanwhile, and still show a later file.
    let first_commit = newest_checkpoint(&log, version).map_or(0, |it| it.0);
    if let Some(missed) = (first_commit..=last).find(|&it| !log.has(&commit_name(it))) {
        log.files.extend(log_after(&format!("{missed:0VERSION_DIGITS$}"))?.files);
    }
    let log = &log;
    let snapshot = Snapshot::new(Lakehouse::Delta, table, version);
    let newest = log.names().filter_map(version_shown_by).max().unwrap_or(0);
    if search.rules.table_version > Some(newest) {
        return Err(snapshot
            .problem(format_args!("it has no version {version}, as its newest is {newest}")));
    }
    let (protocol, metadata, sidecars, only_adds) = Default::default();
    let mut replay = Replay { snapshot, protocol, metadata, sidecars, only_adds };
    let (first_commit, checkpoint) = newest_checkpoint(log, version).unwrap_or_default();
    replay.read_all(log, checkpoint.into_iter(), search)?;
    let sidecars = std::mem::take(&mut replay.sidecars);
    replay.read_all(log, sidecars.into_iter(), search)?;
    let commits = (first_commit..=last).map(commit_name);
    replay.read_all(log, commits, search)?;
    replay.finish()
}

fn commit_name(version: u64) -> String {
    format!("{version:0VERSION_DIGITS$}.json")
}

/// The first and the last version whose files are listed. They differ only for a machine's own table, which
/// may have been at any version since the pinned one. `search` then knows the wanted files by their names.
fn versions_to_read(pinned: Option<u64>, log: &TableLog, search: &Search) -> (u64, u64) {
    if let Some(named) = search.rules.table_version {
        return (named, named);
    }
    let mut versions = log.names().filter_map(version_shown_by);
    let newest = versions.clone().max().unwrap_or(0);
    match pinned {
        None => (newest, newest),
        Some(pinned) if search.rules.may_lack_paths => {
            let is_whole = versions.clone().min() == Some(0);
            let can_read = |version| is_whole || newest_checkpoint(log, version).is_some();
            (versions.find(|&it| it >= pinned && can_read(it)).unwrap_or(newest), newest)
        }
        Some(pinned) => (pinned, pinned),
    }
}

/// The state of a table, as far as its log has been applied.
struct Replay {
    snapshot: Snapshot,
    protocol: Option<Protocol>,
    metadata: Option<Metadata>,
    /// The names in the log of the files that the checkpoint refers to.
    sidecars: Vec<String>,
    /// Whether the commits are past the wanted version, so that they only add files, and change none.
    only_adds: bool,
}

impl Replay {
    fn read_all(
        &mut self,
        log: &TableLog,
        names: impl Iterator<Item = String>,
        search: &Search,
    ) -> Result<()> {
        let lacking = log.read_each(names, search, |name, file| {
            let applied = file.and_then(|file| self.read(name, file, search));
            applied.map_err(|error| self.snapshot.in_log(name, error))
        })?;
        lacking
            .map_or(Ok(()), |name| Err(self.snapshot.problem(format_args!("its log lacks {name}"))))
    }

    fn read(&mut self, name: &str, file: impl Read, search: &Search) -> Result<()> {
        self.only_adds = version_shown_by(name) > Some(self.snapshot.identity().1);
        match name.ends_with(".json") {
            true => actions::read_commit(file, search, |action| self.apply(action, search)),
            false => actions::read_checkpoint(file, |action| self.apply(action, search)),
        }
    }

    fn apply(&mut self, action: Action, search: &Search) -> Result<()> {
        let Action { add, remove, protocol, metadata, sidecar } = action;
        self.protocol = protocol.map(|it| *it).or(self.protocol.take());
        // Later files may have more columns, but a later name of a column is not the wanted one.
        let is_mapped = |it: &Metadata| it.mapping_mode().is_some();
        if let Some(metadata) = metadata
            && !(self.only_adds && self.metadata.iter().chain([&*metadata]).any(is_mapped))
        {
            self.metadata = Some(*metadata);
        }
        if let Some(sidecar) = sidecar {
            search.hold_item(sidecar.path.len())?;
            let name = decoded(sidecar.path.rsplit('/').next().unwrap_or_default());
            self.sidecars.push(format!("_sidecars/{name}"));
        }
        if let Some(removed) = remove.filter(|_| !self.only_adds) {
            self.remove(&removed, search);
        }
        add.map_or(Ok(()), |added| self.add(*added, search))
    }

    /// A file with another deletion vector counts as another file, and stays.
    fn remove(&mut self, removed: &FileAction, search: &Search) {
        let (path, deletions) = (decoded(&removed.path), deletions_of(removed));
        match self.snapshot.get(&path) {
            Some(file) if file.deletions == deletions => self.snapshot.remove(&path, search),
            // A table can be reached by many addresses, so this may be any of the present files.
            None if is_outside(&removed.path) => {
                self.snapshot.files_mut().for_each(|file| file.needs = Some(ABSOLUTE_ADDRESS));
            }
            _ => {}
        }
    }

    fn add(&mut self, added: FileAction, search: &Search) -> Result<()> {
        let (path, deletions) = (decoded(&added.path), deletions_of(&added));
        if self.only_adds && self.snapshot.get(&path).is_some() {
            return Ok(());
        }
        let is_elsewhere = is_outside(&added.path)
            || added.deletion_vector.as_ref().is_some_and(Descriptor::is_absolute)
            || deletions.iter().flat_map(DeletionRecord::paths).any(|it| is_outside(it));
        let is_unknown = added.deletion_vector.is_some() && deletions.is_none();
        let mut file = DataFile::new(added.partition_values, deletions);
        file.needs = (is_elsewhere.then_some(ABSOLUTE_ADDRESS))
            .or(is_unknown.then_some("a deletion vector of an unknown storage type"));
        self.snapshot.add(path, file, search)
    }

    /// Fails if the table needs a feature that is not read.
    fn finish(self) -> Result<Snapshot> {
        let Self { mut snapshot, protocol, metadata, .. } = self;
        let (Some(protocol), Some(metadata)) = (protocol, metadata) else {
            return Err(snapshot.problem("its log has no protocol or no metadata"));
        };
        if let version @ 4.. = protocol.min_reader_version {
            return Err(snapshot.unread(&format!("version {version} of the readers' protocol")));
        }
        let mut features = protocol.reader_features.iter().flatten();
        if let Some(feature) = features.find(|it| !KNOWN_FEATURES.contains(&it.as_str())) {
            return Err(snapshot.unread(&format!("the feature {feature}")));
        }
        let schema = metadata.schema();
        match metadata.mapping_mode().as_deref() {
            None => snapshot.stored_columns = schema.stored_columns(),
            Some(mode @ ("name" | "id")) if protocol.allows_column_mapping() => {
                let map = schema.column_map(mode == "id").ok_or_else(|| {
                    snapshot
                        .problem("it uses columnMapping, but its schema does not map every column")
                })?;
                snapshot.column_map = Some(Arc::new(map));
            }
            // Its writer may or may not have heeded a setting that its protocol does not allow.
            Some(mode) => {
                let version = protocol.min_reader_version;
                return Err(snapshot.unread(&format!(
                    "columnMapping in the mode `{mode}`, with version {version} of the readers' protocol"
                )));
            }
        }
        let partitions = schema.partitions(snapshot.column_map.is_some());
        snapshot.files_mut().for_each(|file| file.partition_values.describe(&partitions));
        // A folder that was written before a column was renamed has the column's name in the log.
        let own_names = partitions.values().map(|it| (it.0, it.0));
        let names = own_names.chain(partitions.iter().map(|(&logged, it)| (logged, it.0)));
        snapshot.partition_columns = names.map(|(a, b)| (a.to_owned(), b.to_owned())).collect();
        for column in schema.binary_partitions() {
            let files = snapshot.files_mut();
            files.filter_map(|it| it.partition_values.value_mut(column)).for_each(unescape_bytes);
        }
        Ok(snapshot)
    }
}

fn decoded(uri: &str) -> String {
    percent_decode_str(uri).decode_utf8_lossy().into_owned()
}

fn deletions_of(file: &FileAction) -> Option<DeletionRecord> {
    file.deletion_vector.as_ref().and_then(Descriptor::record)
}

/// Some writers spell each byte of a binary value as the six characters `\u00XX`.
fn unescape_bytes(value: &mut String) {
    let Some(rest) = value.strip_prefix(r"\u00") else { return };
    let bytes = rest.split(r"\u00").map(|digits| u8::from_str_radix(digits, 16).ok());
    if let Some(Ok(text)) = bytes.collect::<Option<_>>().map(String::from_utf8) {
        *value = text;
    }
}

const ABSOLUTE_ADDRESS: &str = "an absolute address, as a shallow clone does,";

/// Whether a file's address in the log may lead out of the table's folder.
fn is_outside(uri: &str) -> bool {
    let path = percent_decode_str(uri).decode_utf8_lossy();
    path.starts_with('/') || uri.contains(":/") || path.split('/').any(|name| name == "..")
}

/// The version that a table has at least, if its log has this name. A writer's temporary files show
/// none. A staged commit does, because a catalogue may have accepted it.
fn version_shown_by(name: &str) -> Option<u64> {
    let staged = ["_commits/", "_staged_commits/"].iter().find_map(|it| name.strip_prefix(it));
    match Vec::from_iter(staged.unwrap_or(name).split('.'))[..] {
        [version, _, "json"] if staged.is_some() => version_in(version),
        [version, "json" | "crc"]
        | [version, "checkpoint", .., "parquet" | "json"]
        | [_, version, "compacted", "json"] => version_in(version),
        _ => None,
    }
}

fn version_in(field: &str) -> Option<u64> {
    field.parse().ok().filter(|_| field.len() == VERSION_DIGITS)
}

/// Returns the version after the newest checkpoint up to version `last` that has all its parts, and
/// the names of those.
fn newest_checkpoint(log: &TableLog, last: u64) -> Option<(u64, Vec<String>)> {
    log.names().rev().find_map(|name| {
        let (version, parts) = match Vec::from_iter(name.split('.'))[..] {
            [version, "checkpoint", "parquet"] => (version, vec![name.to_owned()]),
            [version, "checkpoint", id, "json" | "parquet"] if uuid_in(id) == Some(0) => {
                (version, vec![name.to_owned()])
            }
            [version, "checkpoint", "0000000001", count, "parquet"] => {
                let part = |nth| format!("{version}.checkpoint.{nth:010}.{count}.parquet");
                let parts = (1..=count.parse::<u32>().ok()?).map(part);
                let parts = parts.map(|name| log.has(&name).then_some(name));
                (version, parts.collect::<Option<_>>()?)
            }
            _ => return None,
        };
        Some((version_in(version).filter(|&it| it <= last)?.checked_add(1)?, parts))
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_commit_that_a_listing_has_missed_is_looked_for_again() {
        let commit = [r#"{"protocol": {"minReaderVersion": 1}}"#, r#"{"metaData": {}}"#].join("\n");
        let open = |_: &str, _: &_| Ok(Box::new(std::io::Cursor::new(commit.clone())) as _);
        let is_first = Cell::new(true);
        let log_after = |_: &str| {
            let versions = if is_first.replace(false) { [0, 2] } else { [1, 3] };
            let files = versions.map(|it| (commit_name(it), None)).into();
            Ok(TableLog { folder: "table/_delta_log/", files, open: &open })
        };
        let snapshot = read("table/", None, log_after, &Search::new(Default::default())).unwrap();
        assert_eq!(snapshot.identity().1, 2);
    }
}
