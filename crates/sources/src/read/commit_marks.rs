//! Reads the marks with which Databricks commits plain files.
//!
//! A write puts `_started_ID` in each folder, then files that have `-tid-ID-` in their names, and last
//! `_committed_ID`, which lists the files that it adds and removes. The files of a failed write or task,
//! and those that have been removed, stay in the folder for days.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use rotamax_base::{ErrorKind, Result};
use serde::Deserialize;

use super::{
    json_error,
    search::Search,
    store::{self, Entry},
};
use crate::{OpenFile, support::file_name::unpacked};

/// The marks of the folders that have been asked about.
#[derive(Default)]
pub(super) struct CommitMarks(BTreeMap<String, FolderMarks>);

#[derive(Default)]
struct FolderMarks {
    /// The ids of the writes that have a mark. An old write's marks go once its leftovers have.
    writes: BTreeSet<String>,
    files: Commit,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Commit {
    added: BTreeSet<String>,
    removed: BTreeSet<String>,
}

impl CommitMarks {
    /// Whether the marks beside the file show that its rows are not the table's.
    pub fn rule_out(&mut self, entry: &Entry, search: &Search) -> Result<bool> {
        let (folder, name) = entry.name.rsplit_once('/').unwrap_or((".", &entry.name));
        let write = name.split_once("-tid-").and_then(|it| it.1.split_once('-'));
        let Some((write, _)) = write.filter(|_| entry.table.is_none()) else {
            return Ok(false);
        };
        let FolderMarks { writes, files } = match self.0.entry(folder.to_owned()) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(place) => place.insert(FolderMarks::read(folder, search)?),
        };
        if in_any_compression(&files.removed, name).is_some() {
            return Ok(true);
        } else if !writes.contains(write) || files.added.contains(name) {
            return Ok(false);
        }
        let Some(committed) = in_any_compression(&files.added, name) else { return Ok(true) };
        // A packed or unpacked copy stands for the committed file, unless that is still there.
        let original = OpenFile::open(&format!("{folder}/{committed}"), search.access);
        match original.and_then(|file| file.describe()) {
            Err(error) if error.kind.blames_input() || error.kind == ErrorKind::NotFound => {
                Ok(false)
            }
            found => found.map(|_| true),
        }
    }
}

fn in_any_compression<'a>(names: &'a BTreeSet<String>, name: &str) -> Option<&'a String> {
    let plain = unpacked(name);
    let mut alike = names.range(plain.to_owned()..).take_while(|it| it.starts_with(plain));
    alike.find(|it| unpacked(it) == plain)
}

impl FolderMarks {
    fn read(folder: &str, search: &Search) -> Result<Self> {
        let names = store::names_starting(&format!("{folder}/"), ("_", ""), search);
        let names = names.map_err(|it| it.at("cannot look for Databricks' _committed_ marks"))?;
        let mut marks = Self::default();
        for name in names.into_keys() {
            marks.writes.extend(name.strip_prefix("_started_").map(str::to_owned));
            let Some(write) = name.strip_prefix("_committed_") else { continue };
            marks.writes.insert(write.to_owned());
            let path = format!("{folder}/{name}");
            let file = OpenFile::open(&path, search.access)?;
            search.hold_item(2 * file.describe()?.0 as usize)?;
            let commit = serde_json::from_reader(std::io::BufReader::new(file.stream_from(0)));
            let Commit { added, removed } = commit.map_err(|error| json_error(error).at(path))?;
            marks.files.added.extend(added);
            marks.files.removed.extend(removed);
        }
        Ok(marks)
    }
}
