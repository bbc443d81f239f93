//! Reads a member's Raft log. etcd says nothing about its log unless it runs with a quorum, so this
//! reads the write-ahead log itself, whose format has not changed since etcd 2.3.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{BufReader, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
};

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use prost::Message;
use serde::{Deserialize, Serialize};

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CRC: i64 = 4;
const SNAPSHOT: i64 = 5;
const MAX_RECORD_BYTES: u64 = 64 << 20;
/// A summary has this many entries. etcd keeps at most 15,000 for members that lag, and replaces the
/// whole database of one that is further behind.
const ENTRIES_KEPT: usize = 16_384;

/// The term and the index of a log entry. Positions compare as Raft compares logs in an election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

/// What members tell each other about their logs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogSummary {
    /// etcd's ids for the cluster and for this member. Each founding has its own.
    pub cluster: u64,
    pub member: u64,
    /// The last entry.
    pub position: Position,
    /// The index of the last entry that the member knows to be committed.
    commit: u64,
    /// The term and a checksum of each of the latest entries, up to `position`.
    entries: VecDeque<(u64, u32)>,
}

impl LogSummary {
    /// Whether these two logs cannot be of one history. Raft takes that for granted, and would let
    /// their members go on side by side with different contents.
    pub fn contradicts(&self, other: &Self) -> bool {
        let committed = self.commit.min(other.commit);
        let differ_at = |index| match (self.entry(index), other.entry(index)) {
            // A leader makes one entry at each index, and nothing replaces one that is committed.
            (Some(one), Some(other)) => one != other && (one.0 == other.0 || index <= committed),
            _ => false,
        };
        let mut indices = (0..=self.position.index).rev().take(self.entries.len());
        self.cluster != other.cluster || indices.any(differ_at)
    }

    fn entry(&self, index: u64) -> Option<(u64, u32)> {
        let later_entries = usize::try_from(self.position.index.checked_sub(index)?).ok()?;
        self.entries.iter().nth_back(later_entries).copied()
    }

    fn append(&mut self, Entry { term, index, data }: Entry) {
        // An entry replaces the one at its index, and all later ones.
        let replaced = (self.position.index + 1).checked_sub(index).unwrap_or(u64::MAX);
        self.entries.truncate(self.entries.len().saturating_sub(replaced as usize));
        if self.entries.len() == ENTRIES_KEPT {
            self.entries.pop_front();
        }
        // Each founder writes the entries of term 1 for itself.
        self.entries.push_back((term, if term > 1 { crc_fast::crc32_iscsi(&data) } else { 0 }));
        self.position = Position { term, index };
    }

    /// A snapshot that the leader has sent replaces the whole log. The member's own leave it as it is.
    fn note_snapshot(&mut self, Snapshot { index, term }: Snapshot) {
        let is_own = match self.entry(index) {
            Some((own_term, _)) => own_term == term,
            None => index <= self.commit.min(self.position.index),
        };
        if !is_own {
            self.entries.clear();
            self.position = Position { term, index };
        }
    }
}

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    /// The checksum of the data of this record and all earlier ones.
    #[prost(uint32, tag = "2")]
    crc: u32,
    #[prost(bytes = "vec", tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = "1")]
    member: u64,
    #[prost(uint64, tag = "2")]
    cluster: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes = "vec", tag = "4")]
    data: Vec<u8>,
}

#[derive(Message)]
struct State {
    #[prost(uint64, tag = "3")]
    commit: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// Reads a log, and can follow it while etcd appends to it.
#[derive(Default)]
pub struct LogReader {
    summary: LogSummary,
    /// The segment that is being read, and the end of the last whole record in it.
    segment: PathBuf,
    offset: u64,
    crc: u32,
}

impl LogReader {
    /// Returns what has been read, or `None` if that was no log.
    pub fn summary(&self) -> Option<&LogSummary> {
        Some(&self.summary).filter(|summary| summary.cluster != 0)
    }

    /// Reads what has been added to the log in the folder `wal` since the last call.
    pub fn read_on(&mut self, wal: &Path) {
        let segments = segments(wal);
        // The newest segment may have no entry yet.
        let last_two = segments.len().saturating_sub(2);
        let first = segments.iter().position(|it| *it == self.segment).unwrap_or(last_two);
        for segment in segments.into_iter().skip(first) {
            if segment != self.segment {
                (self.segment, self.offset) = (segment, 0);
            }
            self.read_segment();
        }
    }

    /// Stops at the zeros that fill the rest of a segment, or at a write that is torn or unfinished.
    fn read_segment(&mut self) -> Option<()> {
        let mut file = BufReader::new(File::open(&self.segment).ok()?);
        file.seek(SeekFrom::Start(self.offset)).ok()?;
        loop {
            let (Record { kind, crc, data }, bytes) = next_record(&mut file)?;
            let mut digest = crc_fast::Digest::new_with_init_state(Crc32Iscsi, (!self.crc).into());
            digest.update(&data);
            let is_sound =
                if kind == CRC { self.offset == 0 } else { digest.finalize() == u64::from(crc) };
            is_sound.then_some(())?;
            let summary = &mut self.summary;
            match kind {
                METADATA => {
                    Metadata { member: summary.member, cluster: summary.cluster } = decode(&data)?
                }
                ENTRY => summary.append(decode(&data)?),
                STATE => State { commit: summary.commit } = decode(&data)?,
                SNAPSHOT => summary.note_snapshot(decode(&data)?),
                CRC => {}
                _ => return None,
            }
            (self.offset, self.crc) = (self.offset + bytes, crc);
        }
    }
}

/// Lists the files of the log in the folder `wal`, oldest first.
pub fn segments(wal: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(wal).into_iter().flatten().flatten().map(|file| file.path());
    let mut segments = Vec::from_iter(files.filter(|it| it.extension() == Some("wal".as_ref())));
    segments.sort();
    segments
}

fn decode<T: Message + Default>(bytes: &[u8]) -> Option<T> {
    T::decode(bytes).ok()
}

/// Reads one record, and returns it with the bytes that it takes in the file.
fn next_record(file: &mut impl Read) -> Option<(Record, u64)> {
    let mut header = [0; 8];
    file.read_exact(&mut header).ok()?;
    let padding = usize::from(std::mem::take(&mut header[7]) & 7);
    let length = Some(u64::from_le_bytes(header)).filter(|n| (1..MAX_RECORD_BYTES).contains(n))?;
    let mut bytes = vec![0; length as usize + padding];
    file.read_exact(&mut bytes).ok()?;
    Some((decode(&bytes[..length as usize])?, (header.len() + bytes.len()) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry is its term, its index and its contents.
    fn log(commit: u64, entries: &[(u64, u64, &str)]) -> LogSummary {
        let mut log = LogSummary { commit, ..LogSummary::default() };
        for &(term, index, text) in entries {
            log.append(Entry { term, index, data: text.into() });
        }
        log
    }

    #[test]
    fn logs_contradict_each_other_only_where_raft_could_not_have_made_them_differ() {
        let ours = log(2, &[(2, 1, "a"), (2, 2, "b"), (2, 3, "c")]);
        let contradicts = |commit, entries: &[_]| {
            let theirs = log(commit, entries);
            assert_eq!(ours.contradicts(&theirs), theirs.contradicts(&ours));
            ours.contradicts(&theirs)
        };
        assert!(!contradicts(1, &[(2, 1, "a")]));
        assert!(!contradicts(3, &[(2, 1, "a"), (2, 2, "b"), (2, 3, "c"), (3, 3, "x")]));
        assert!(!contradicts(1, &[(2, 1, "a"), (3, 2, "never committed")]));
        assert!(contradicts(2, &[(2, 1, "a"), (3, 2, "x")]));
        assert!(contradicts(1, &[(2, 1, "a"), (2, 2, "b"), (2, 3, "a term that was used twice")]));
        assert!(ours.contradicts(&LogSummary { cluster: 7, ..ours.clone() }));
    }

    #[test]
    fn a_leaders_snapshot_replaces_entries_that_were_never_committed() {
        let leader = log(3, &[(2, 1, "a"), (3, 2, "x"), (3, 3, "y")]);
        let mut follower = log(1, &[(2, 1, "a"), (2, 2, "b"), (2, 3, "c"), (2, 4, "d")]);
        follower.note_snapshot(Snapshot { index: 1, term: 2 });
        assert_eq!(follower.position, Position { term: 2, index: 4 });
        follower.note_snapshot(Snapshot { index: 3, term: 3 });
        follower.commit = 3;
        assert!(follower.position == leader.position && !follower.contradicts(&leader));
    }
}
