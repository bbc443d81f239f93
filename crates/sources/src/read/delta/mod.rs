//! Finds the files of a Delta table's present version, by replaying its log: the newest checkpoint,
//! and then each later commit. The files themselves are ordinary Parquet.
//!
//! A table says which features its readers must understand. Any that is not known here to leave
//! the files' rows as they are is refused by name. `journal/delta.md` says why no library does this.

mod actions;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Read,
};

use percent_encoding::percent_decode_str;
use rotamax_base::{Error, Result};

use self::actions::{Action, FileAction, Metadata, Protocol};

/// The names in a log have versions of this many digits.
const VERSION_DIGITS: usize = 20;

/// The features that change nothing for us, or that are refused only where they are in use.
const KNOWN_FEATURES: [&str; 5] =
    ["columnMapping", "deletionVectors", "timestampNtz", "vacuumProtocolCheck", "variantType"];

/// One version of a Delta table.
pub(super) struct Snapshot {
    table: String,
    version: u64,
    protocol: Option<Protocol>,
    metadata: Option<Metadata>,
    /// The files, by their paths within the table's folder.
    files: BTreeMap<String, DataFile>,
}

struct DataFile {
    bytes: u64,
    written_at: Option<i64>,
    /// The feature, if there is one, for which this file cannot be read as plain Parquet.
    needs: Option<&'static str>,
}

impl Snapshot {
    /// Reads the present version of `table`. `log` has the names of all the files under the log's
    /// folder, and `open` opens one of those.
    pub fn read<R: Read>(
        table: &str,
        log: &BTreeSet<String>,
        open: impl Fn(&str) -> Result<R>,
    ) -> Result<Self> {
        // A staged commit may show that there is a newer version than the last commit here.
        let versions = log.iter().flat_map(|name| name.split(['/', '.'])).filter_map(version_in);
        let (table, version) = (table.to_owned(), versions.max().unwrap_or(0));
        let mut snapshot =
            Self { table, version, protocol: None, metadata: None, files: BTreeMap::new() };
        let (first_commit, checkpoint) = newest_checkpoint(log).unwrap_or_default();
        let commits = (first_commit..=version).map(|it| format!("{it:0VERSION_DIGITS$}.json"));
        for name in checkpoint.into_iter().chain(commits) {
            if !log.contains(&name) {
                let is_v2 = |name: &String| name.contains(".checkpoint.") && name.contains('-');
                return Err(match log.iter().any(is_v2) {
                    true => snapshot.unread("the feature v2Checkpoint"),
                    false => snapshot.problem(format_args!("its log lacks {name}")),
                });
            }
            let place = format!("{name} in the log of the Delta table {}", snapshot.table);
            let applied = open(&name).and_then(|file| match name.ends_with(".json") {
                true => actions::read_commit(file, |action| snapshot.apply(action)),
                false => actions::read_checkpoint(file, |action| snapshot.apply(action)),
            });
            applied.map_err(|error| error.at(place))?;
        }
        snapshot.check_features().map(|()| snapshot)
    }

    /// The table's address, and this version's number.
    pub fn identity(&self) -> (String, u64) {
        (self.table.clone(), self.version)
    }

    /// The columns that a file would have if it were written now.
    pub fn stored_columns(&self) -> Vec<String> {
        self.metadata.as_ref().and_then(Metadata::stored_columns).unwrap_or_default()
    }

    /// The address of the present file that was written first.
    pub fn oldest_file(&self) -> Option<String> {
        let readable = self.files.iter().filter(|(_, file)| file.needs.is_none());
        let (path, _) = readable.min_by_key(|(_, file)| file.written_at)?;
        Some(format!("{}{path}", self.table))
    }

    /// Returns the rest of the path, and the size, of each file whose path starts with `folder`.
    pub fn files_under(&self, folder: &str) -> impl Iterator<Item = Result<(&str, u64)>> {
        self.files.iter().filter_map(move |(path, file)| {
            let rest = path.strip_prefix(folder)?;
            Some(self.check_file(path).map(|()| (rest, file.bytes)))
        })
    }

    /// Fails unless this version has the file, and all its rows.
    pub fn check_file(&self, path: &str) -> Result<()> {
        match self.files.get(path) {
            Some(DataFile { needs: None, .. }) => Ok(()),
            Some(DataFile { needs: Some(it), .. }) => Err(self.unread(&format!("{it} for {path}"))),
            None => Err(self.problem(format_args!(
                "{path} is not in its present version, {}; name the table's folder instead of its files",
                self.version
            ))),
        }
    }

    fn apply(&mut self, Action { add, remove, protocol, metadata }: Action) {
        let decoded = |uri: &str| percent_decode_str(uri).decode_utf8_lossy().into_owned();
        self.protocol = protocol.or(self.protocol.take());
        self.metadata = metadata.or(self.metadata.take());
        if let Some(FileAction { path, .. }) = remove
            && self.files.remove(&decoded(&path)).is_none()
            && is_outside(&path)
        {
            // A table can be reached by many addresses, so this may be any of the present files.
            self.files.values_mut().for_each(|file| file.needs = Some(ABSOLUTE_ADDRESS));
        }
        if let Some(FileAction {
            path,
            size,
            modification_time,
            partition_values,
            deletion_vector,
        }) = add
        {
            let folders = decoded(&path).split('/').filter(|name| name.contains('=')).count();
            let needs = [
                (deletion_vector.is_some(), "a deletion vector"),
                (is_outside(&path), ABSOLUTE_ADDRESS),
                (folders < partition_values.map_or(0, |it| it.len()), "randomizeFilePrefixes"),
            ];
            let needs = needs.into_iter().find_map(|(is_used, name)| is_used.then_some(name));
            let file = DataFile { bytes: size.unwrap_or(0), written_at: modification_time, needs };
            self.files.insert(decoded(&path), file);
        }
    }

    fn check_features(&self) -> Result<()> {
        let (Some(protocol), Some(metadata)) = (&self.protocol, &self.metadata) else {
            return Err(self.problem("its log has no protocol or no metadata"));
        };
        if let version @ 4.. = protocol.min_reader_version {
            return Err(self.unread(&format!("version {version} of the readers' protocol")));
        }
        let mut features = protocol.reader_features.iter().flatten();
        if let Some(feature) = features.find(|it| !KNOWN_FEATURES.contains(&it.as_str())) {
            return Err(self.unread(&format!("the feature {feature}")));
        }
        match metadata.setting("delta.columnMapping.mode") {
            Some(mode) if !mode.eq_ignore_ascii_case("none") => {
                Err(self.unread("column mapping (the feature columnMapping)"))
            }
            _ => Ok(()),
        }
    }

    fn unread(&self, feature: &str) -> Error {
        self.problem(format_args!(
            "it uses {feature}, which rotamax does not read; export the table to plain Parquet in \
             another folder"
        ))
    }

    fn problem(&self, problem: impl std::fmt::Display) -> Error {
        Error::bad_input(problem).at(format_args!("the Delta table {}", self.table))
    }
}

const ABSOLUTE_ADDRESS: &str = "an absolute address, as a shallow clone does,";

/// Whether a file's address in the log may lead out of the table's folder.
fn is_outside(uri: &str) -> bool {
    let path = percent_decode_str(uri).decode_utf8_lossy();
    path.starts_with('/') || uri.contains(":/") || path.split('/').any(|name| name == "..")
}

fn version_in(field: &str) -> Option<u64> {
    field.parse().ok().filter(|_| field.len() == VERSION_DIGITS)
}

/// Returns the version after the newest checkpoint that has all its parts, and the names of those.
fn newest_checkpoint(log: &BTreeSet<String>) -> Option<(u64, Vec<String>)> {
    log.iter().rev().find_map(|name| {
        let (version, parts) = match Vec::from_iter(name.split('.'))[..] {
            [version, "checkpoint", "parquet"] => (version, vec![name.clone()]),
            [version, "checkpoint", "0000000001", count, "parquet"] => {
                let part =
                    |nth| log.get(&format!("{version}.checkpoint.{nth:010}.{count}.parquet"));
                let parts = (1..=count.parse::<u32>().ok()?).map(|nth| part(nth).cloned());
                (version, parts.collect::<Option<_>>()?)
            }
            _ => return None,
        };
        Some((version_in(version)?.checked_add(1)?, parts))
    })
}
