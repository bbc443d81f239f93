//! A short account of where a data set's files are, which a model keeps.

use std::{collections::BTreeMap, path::Path};

use rotamax_base::{Error, address::is_in_bucket};
use serde::{Deserialize, Serialize};

use super::part::{Part, list_training_parts};
use crate::ReadOptions;

/// Up to this many tables, and as many other files, are described one by one.
const MOST_NAMED: usize = 4;
/// The Python package passes rows from memory through a temporary folder whose name starts so.
pub const IN_MEMORY_FOLDER: &str = "rotamax-rows-in-memory-";

/// A file, a Delta table, or the folder that several files have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataSource {
    /// A table's path, or an `s3://` address. For other local files it is only the first one's name, so
    /// that every copy of the files gives the same bytes of a model's folder.
    pub address: String,
    /// The version that was read, if it is a Delta table.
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
            match table.filter(|_| sources.len() < MOST_NAMED) {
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
        let mut pinned = options.clone();
        match Vec::from_iter(wanted.values())[..] {
            _ if options.table_version.is_some() => return (options, None),
            [] => return (options, None),
            [&(version, ..)] => pinned.table_version = Some(version),
            _ => pinned.table_versions = wanted.iter().map(|(at, it)| (at.clone(), it.0)).collect(),
        }
        let list = |options| list_training_parts(paths, options).map(|it| tables(&Self::of(&it)));
        let has_moved_on = || {
            let newest = list(&options).unwrap_or_default();
            newest.values().zip(wanted.values()).any(|(now, then)| now.0 > then.0)
        };
        match list(&pinned) {
            Ok(found) if found.values().eq(wanted.values()) => (pinned, None),
            Err(error) if has_moved_on() => (options, Some(error)),
            _ => (options, None),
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
