//! A short account of where a data set's files are, which a model keeps.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use rotamax_base::{Error, address::is_in_bucket};
use serde::{Deserialize, Serialize};

use super::{
    iceberg::root_of_data,
    part::{Part, list_training_parts, table_versions_at},
};
use crate::ReadOptions;

/// Up to this many files that are in no table are described one by one. Up to 0.12.0, so were only this many tables.
const MOST_NAMED: usize = 4;
/// A job's record has no room for more tables than this.
const MOST_TABLES: usize = 256;
/// The Python package passes rows from memory through a temporary folder whose name starts so.
pub const IN_MEMORY_FOLDER: &str = "rotamax-rows-in-memory-";

/// A file, a table, or the folder that several files have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataSource {
    /// A table's path, or an `s3://` address. For other local files it is only the first one's name, so
    /// that every copy of the files gives the same bytes of a model's folder.
    pub address: String,
    /// The version that was read, if it is a table.
    pub table_version: Option<u64>,
    /// How many files were read from it.
    pub files: u64,
    /// The size of those files.
    pub bytes: u64,
}

impl DataSource {
    /// Describes these files. Pipes, and rows that came from memory, are left out.
    pub fn of<'a>(parts: impl IntoIterator<Item = &'a Part>) -> Vec<Self> {
        let mut by_table = BTreeMap::<_, Vec<&Part>>::new();
        for part in parts {
            if part.bytes > 0 && !part.name.contains(IN_MEMORY_FOLDER) {
                by_table.entry(part.table.as_ref()).or_default().push(part);
            }
        }
        let mut others = by_table.remove(&None).unwrap_or_default();
        let mut sources = Vec::new();
        for (table, parts) in by_table {
            match table.filter(|_| sources.len() < MOST_TABLES) {
                Some((address, version)) => {
                    sources.push(Self::new(address.clone(), Some(*version), &parts));
                }
                None => others.extend(parts),
            }
        }
        let together = if others.len() > MOST_NAMED { others.len() } else { 1 };
        sources.extend(others.chunks(together).map(|it| Self::new(common_address(it), None, it)));
        sources
    }

    /// Returns `options` with the versions that a model's `recorded` sources name, if the tables at
    /// `paths` still have those. They may have been moved, but a table that only has the same rows is
    /// read at its newest version. If a table has moved on, and its recorded version cannot be read, this also
    /// returns why. Other rows then show nothing about the model.
    pub fn pinning(
        recorded: &[Self],
        paths: &[impl AsRef<Path>],
        options: ReadOptions,
    ) -> (ReadOptions, Option<Error>) {
        let tables = |sources: &[Self]| {
            BTreeMap::from_iter(sources.iter().filter_map(|it| {
                Some((it.address.clone(), (it.table_version?, it.files, it.bytes)))
            }))
        };
        let wanted = tables(recorded);
        if options.table_version.is_some() || wanted.is_empty() {
            return (options, None);
        }
        let newest = table_versions_at(paths, &options).unwrap_or_default();
        let present = BTreeSet::from_iter(newest.keys().map(|name| root_of_data(name)));
        let has_moved = !wanted.keys().all(|address| present.contains(&**address));
        // Tables that have been moved together keep their order.
        let version_then = |name: &str| match has_moved {
            true => wanted
                .values()
                .zip(&present)
                .find(|it| *it.1 == root_of_data(name))
                .map(|it| it.0.0),
            false => wanted.get(root_of_data(name)).map(|it| it.0),
        };
        let mut pinned = options.clone();
        if let [&(version, ..)] = Vec::from_iter(wanted.values())[..] {
            pinned.table_version = Some(version);
        }
        let by_address = wanted.iter().map(|(address, it)| (address.clone(), it.0));
        let by_name = newest.keys().filter_map(|name| Some((name.clone(), version_then(name)?)));
        pinned.table_versions = by_address.chain(by_name).collect();
        let has_moved_on =
            newest.iter().any(|(name, &now)| version_then(name).is_some_and(|it| it < now));
        let is_cut_short =
            [MOST_NAMED, MOST_TABLES].contains(&wanted.len()) && recorded.len() > wanted.len();
        match list_training_parts(paths, &pinned).map(|it| tables(&Self::of(&it))) {
            Ok(found) if !found.values().take(wanted.len()).eq(wanted.values()) => (options, None),
            Ok(_) if is_cut_short && present.len() > wanted.len() => {
                let problem =
                    format!("the model records the versions of only {} tables", wanted.len());
                (pinned, Some(Error::bad_input(problem)))
            }
            Ok(_) => (pinned, None),
            Err(error) => (options, has_moved_on.then_some(error)),
        }
    }

    fn new(address: String, table_version: Option<u64>, parts: &[&Part]) -> Self {
        let bytes = parts.iter().map(|part| part.bytes).sum();
        Self { address, table_version, files: parts.len() as u64, bytes }
    }
}

/// The address of the one file, or of the deepest folder that has all of them. See [`DataSource::address`].
fn common_address(parts: &[&Part]) -> String {
    if let Some(local) = parts.iter().find(|part| !is_in_bucket(&part.name)) {
        return local.name.rsplit('/').next().unwrap_or_default().to_owned();
    }
    let common = parts.iter().map(|part| part.full_name()).reduce(|a, b| {
        let names = a.split_inclusive('/').zip(b.split_inclusive('/'));
        names.take_while(|(ours, theirs)| ours == theirs).map(|(name, _)| name).collect()
    });
    common.unwrap_or_default()
}
