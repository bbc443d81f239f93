//! A log that any number of processes append to, in a folder or a bucket.
//!
//! Each entry is a file with its number as its name, and is never changed. A writer reads the log, decides, and
//! creates the next file on the condition that there is none. So each entry was decided in view of all those
//! before it, and one that is cut off by a crash has simply not happened.

use rotamax_base::{Digest, Error, Result};
use rotamax_sources::Location;
use serde::{Serialize, de::DeserializeOwned};

/// An entry is a JSON object whose first line is this, a hash of all its later lines, and [`CHECKSUM_END`].
const CHECKSUM_START: &str = "{ \"checksum\": \"";
const CHECKSUM_END: &str = "\",\n";

fn with_checksum(entry: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_string_pretty(entry).expect("its keys are strings");
    let keys = json.strip_prefix("{\n").expect("an entry has keys");
    format!("{CHECKSUM_START}{}{CHECKSUM_END}{keys}", Digest::of(keys.as_bytes())).into_bytes()
}

/// Releases up to 0.12.0 wrote no checksum, and may go on writing to their stores.
fn parse<T: DeserializeOwned>(bytes: &[u8], needs_checksum: bool) -> Result<T, String> {
    let text = str::from_utf8(bytes).map_err(|it| it.to_string())?;
    let is_sound =
        match text.strip_prefix(CHECKSUM_START).and_then(|it| it.split_once(CHECKSUM_END)) {
            Some((checksum, keys)) => checksum == Digest::of(keys.as_bytes()).to_string(),
            None => !needs_checksum,
        };
    match is_sound {
        true => serde_json::from_str(text).map_err(|it| it.to_string()),
        false => Err("it does not match its checksum".to_owned()),
    }
}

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

    /// Whether there is an entry with this number.
    pub fn has(&self, number: u64) -> Result<bool> {
        Ok(self.file(number).read()?.is_some())
    }

    /// Reads these entries, each of which must exist.
    pub fn read<T: DeserializeOwned>(
        &self,
        numbers: impl Iterator<Item = u64>,
        needs_checksums: bool,
    ) -> Result<Vec<T>> {
        let files = Vec::from_iter(numbers.map(|number| self.file(number)));
        let parse = |(file, bytes): (&Location, Option<Vec<u8>>)| {
            let entry = bytes.ok_or_else(|| "it is missing".to_owned());
            let entry = entry.and_then(|it| self::parse(&it, needs_checksums));
            entry.map_err(|why| {
                Error::damaged(format!("{why}; restore this entry of the log")).at(file)
            })
        };
        files.iter().zip(Location::read_all(&files)?).map(parse).collect()
    }

    /// Returns false if another writer's entry has this number. No two writers' entries may be equal. After an
    /// error, the entry may have been written, or may yet be.
    pub fn append(&self, number: u64, entry: &impl Serialize) -> Result<bool> {
        self.file(number).claim(&with_checksum(entry))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn every_flipped_bit_of_an_entry_is_noticed() {
        let mut bytes = with_checksum(&json!({ "threshold": 0.7305, "week": "week-2" }));
        assert_eq!(parse::<Value>(&bytes, true).unwrap()["threshold"], 0.7305);
        for bit in 0..8 * bytes.len() {
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(parse::<Value>(&bytes, true).is_err(), "bit {bit}");
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }
}
