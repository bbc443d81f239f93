//! A log that any number of processes append to, in a folder or a bucket.
//!
//! Each entry is a file with its number as its name, and is never changed. A writer reads the log, decides, and
//! creates the next file on the condition that there is none. So each entry was decided in view of all those
//! before it, and one that is cut off by a crash has simply not happened.

use rotamax_base::{Error, Result};
use rotamax_sources::Location;
use serde::{Serialize, de::DeserializeOwned};

/// The folder of a log's entries, which are numbered from 1.
#[derive(Clone, Debug)]
pub(super) struct EntryLog(pub Location);

impl EntryLog {
    fn file(&self, number: u64) -> Location {
        self.0.join(&format!("{number:08}.json"))
    }

    /// Returns the number of the last entry, or 0 if there is none.
    pub fn last_number(&self) -> Result<u64> {
        let number = |name: &String| name.strip_suffix(".json")?.parse().ok();
        Ok(self.0.list()?.iter().filter_map(number).max().unwrap_or(0))
    }

    /// Reads these entries, each of which must exist.
    pub fn read<T: DeserializeOwned>(&self, numbers: impl Iterator<Item = u64>) -> Result<Vec<T>> {
        let files = Vec::from_iter(numbers.map(|number| self.file(number)));
        let parse = |(file, bytes): (&Location, Option<Vec<u8>>)| {
            let entry = bytes.ok_or_else(|| "it is missing".to_owned());
            let entry = entry.and_then(|it| serde_json::from_slice(&it).map_err(|e| e.to_string()));
            entry.map_err(|why| {
                Error::damaged(format!("{why}; restore this entry of the log")).at(file)
            })
        };
        files.iter().zip(Location::read_all(&files)?).map(parse).collect()
    }

    /// Returns false if another writer's entry has this number. No two writers' entries may be equal. After an
    /// error, the entry may have been written, or may yet be.
    pub fn append(&self, number: u64, entry: &impl Serialize) -> Result<bool> {
        self.file(number).claim(&serde_json::to_vec_pretty(entry).expect("its keys are strings"))
    }
}
