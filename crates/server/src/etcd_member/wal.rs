//! Finds the last entry of a stopped member's Raft log. etcd reports it only while it runs with a
//! quorum, so this reads the write-ahead log itself, whose format has not changed since etcd 2.3.

use std::{
    fs::{self, File},
    io::{BufReader, Read},
    path::Path,
};

use prost::Message;
use serde::{Deserialize, Serialize};

const ENTRY: i64 = 2;
const SNAPSHOT: i64 = 5;
const MAX_RECORD_BYTES: u64 = 64 << 20;

/// The term and the index of a log entry. Positions compare as Raft compares logs in an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(bytes = "vec", tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// Returns the end of the log in the folder `wal`, or `None` if there is no log.
pub fn last_position(wal: &Path) -> Option<Position> {
    let mut segments: Vec<_> = fs::read_dir(wal).ok()?.flatten().map(|file| file.path()).collect();
    segments.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    segments.sort();
    // The newest segment may have no entry yet, or only the record of an earlier snapshot.
    segments.iter().rev().take(2).filter_map(|segment| last_in(segment)).max()
}

fn last_in(segment: &Path) -> Option<Position> {
    let mut file = BufReader::new(File::open(segment).ok()?);
    let mut last = None;
    while let Some(Record { kind, data }) = next_record(&mut file) {
        if let (ENTRY, Ok(Entry { term, index })) = (kind, Entry::decode(&*data)) {
            last = Some(Position { term, index });
        } else if let (SNAPSHOT, Ok(Snapshot { index, term })) = (kind, Snapshot::decode(&*data)) {
            last = last.max(Some(Position { term, index }));
        }
    }
    last
}

/// Reads one record. Returns `None` at the zeros that fill the rest of a segment, or at a torn
/// write.
fn next_record(file: &mut impl Read) -> Option<Record> {
    let mut header = [0; 8];
    file.read_exact(&mut header).ok()?;
    let padding = usize::from(std::mem::take(&mut header[7]) & 7);
    let length = Some(u64::from_le_bytes(header)).filter(|n| (1..MAX_RECORD_BYTES).contains(n))?;
    let mut bytes = vec![0; length as usize + padding];
    file.read_exact(&mut bytes).ok()?;
    Record::decode(&bytes[..length as usize]).ok()
}
