//! How far the cluster's records have got, so that a node can tell when etcd has gone back.
//!
//! Each transaction that changes a record moves the records to a new [`LogPosition`], and stores
//! the [`RecordLineage`] that led there. Every node keeps the latest position that it has been
//! told. If the lineage in etcd does not contain a node's position, etcd has lost changes.

use std::{cmp::Ordering, collections::VecDeque, fmt, str::FromStr};

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{NodeName, Term, versions::RECORDS};

/// A lineage lists this many leaders. An older position is assumed to be in it.
const WRITERS_REMEMBERED: usize = 64;
/// etcd's revisions stay below two to this power.
const REVISION_BITS: u32 = 40;

/// One state of a cluster's records. Within a cluster, a later state compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    cluster: u64,
    /// How often `cluster recover` has rewritten the records.
    recoveries: u32,
    /// How many transactions have changed them.
    changes: u64,
    /// A random number chosen by the leader that made the last change. It tells apart two lineages
    /// that went on separately from one snapshot.
    writer: u64,
}

impl LogPosition {
    /// The position before the cluster's first record.
    pub fn start(cluster: u64) -> Self {
        Self { cluster, recoveries: 0, changes: 0, writer: 0 }
    }

    /// The identity of the cluster.
    pub fn cluster(self) -> u64 {
        self.cluster
    }

    /// How many transactions have changed the records.
    pub fn changes(self) -> u64 {
        self.changes
    }

    /// The term of a leader that is elected at this etcd revision. Revisions start again when etcd
    /// is replaced, but terms must never repeat, so each recovery moves them to a new range.
    pub fn term_at(self, revision: u64) -> Term {
        (u64::from(self.recoveries) << REVISION_BITS) + revision
    }
}

/// The form used in file names.
impl fmt::Display for LogPosition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster, recoveries, changes, writer } = self;
        write!(f, "{cluster:x}-{recoveries}-{changes}-{writer:x}")
    }
}

impl FromStr for LogPosition {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let [cluster, recoveries, changes, writer] = Vec::from_iter(text.split('-'))[..] else {
                return None;
            };
            Some(Self {
                cluster: u64::from_str_radix(cluster, 16).ok()?,
                recoveries: recoveries.parse().ok()?,
                changes: changes.parse().ok()?,
                writer: u64::from_str_radix(writer, 16).ok()?,
            })
        };
        parse().ok_or_else(|| Error::damaged(format!("`{text}` is not a log position")))
    }
}

/// The records' present position, and enough about earlier ones to recognise them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordLineage {
    /// The version of every record in etcd. This field must never be renamed or moved.
    version: u32,
    position: LogPosition,
    /// Each earlier writer and the number of its last change, oldest first.
    earlier_writers: VecDeque<(u64, u64)>,
    /// The writers of the changes up to this one are no longer listed.
    unlisted_changes: u64,
    /// After etcd is emptied, a node with an empty disk may found a new cluster in it. If the last
    /// recovery overwrote such a cluster, this is its identity, and its nodes may join this one.
    replaced_cluster: Option<u64>,
}

impl RecordLineage {
    /// The lineage of a cluster that has no records yet.
    pub fn new(cluster: u64) -> Self {
        Self {
            version: RECORDS.number(),
            position: LogPosition::start(cluster),
            earlier_writers: VecDeque::new(),
            unlisted_changes: 0,
            replaced_cluster: None,
        }
    }

    /// Reads the form that is stored in etcd, and refuses records of another version.
    pub fn from_json(json: &[u8]) -> Result<Self> {
        let json: serde_json::Value = serde_json::from_slice(json).map_err(Error::damaged)?;
        RECORDS.check(u32::deserialize(&json["version"]).map_err(Error::damaged)?)?;
        Self::deserialize(json).map_err(Error::damaged)
    }

    /// The form stored in etcd.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a lineage is plain data")
    }

    /// Where the records are now.
    pub fn position(&self) -> LogPosition {
        self.position
    }

    /// Whether this is the cluster without jobs that the last recovery overwrote.
    pub fn has_replaced(&self, cluster: u64) -> bool {
        self.replaced_cluster == Some(cluster)
    }

    /// Whether the records are at `other`, or have passed through it. A recovery supersedes every
    /// position from before it.
    pub fn contains(&self, other: LogPosition) -> bool {
        let LogPosition { cluster, recoveries, changes, writer } = self.position;
        let mut writers = self.earlier_writers.iter().copied().chain([(writer, changes)]);
        let is_listed =
            writers.any(|(writer, last)| writer == other.writer && other.changes <= last);
        cluster == other.cluster
            && match other.recoveries.cmp(&recoveries) {
                Ordering::Less => true,
                Ordering::Equal => is_listed || other.changes <= self.unlisted_changes,
                Ordering::Greater => false,
            }
    }

    /// Moves to the next position. `writer` is the random number of the leader that makes the
    /// change.
    pub fn advance(&mut self, writer: u64) {
        if writer != self.position.writer {
            self.earlier_writers.push_back((self.position.writer, self.position.changes));
        }
        if self.earlier_writers.len() > WRITERS_REMEMBERED {
            self.unlisted_changes = self.earlier_writers.pop_front().expect("it is not empty").1;
        }
        self.position.writer = writer;
        self.position.changes += 1;
    }

    /// The lineage to store with recovered records. It comes after every position in `known`.
    pub fn recovered(
        &self,
        known: impl Iterator<Item = LogPosition>,
        writer: u64,
        replaced_cluster: Option<u64>,
    ) -> Self {
        let recoveries = known.map(|it| it.recoveries).fold(self.position.recoveries, u32::max) + 1;
        Self {
            position: LogPosition { recoveries, writer, ..self.position },
            replaced_cluster: replaced_cluster.or(self.replaced_cluster),
            ..Self::new(self.position.cluster)
        }
    }
}

/// How far the records had got, according to one node's disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskPositions {
    /// The latest position that the node has been told of. It is `None` on an empty disk.
    pub latest: Option<LogPosition>,
    /// The position of its replica of the records, if it has one.
    pub replica: Option<LogPosition>,
}

/// The options of `rotamax cluster recover`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoverOptions {
    /// Go on although some nodes do not answer, or know of changes that no replica has.
    pub force: bool,
    /// Use this node's replica, and not the latest one.
    pub from: Option<NodeName>,
}

/// What `rotamax cluster recover` did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recovery {
    /// False if etcd had lost nothing, so that nothing was done.
    pub recovered: bool,
    /// The node whose replica was used. `None` if etcd's own records were kept.
    pub source: Option<NodeName>,
    /// How many records etcd now holds.
    pub records: u64,
    /// The problems that would have stopped the recovery if it had not been forced.
    pub warnings: Vec<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(mut lineage: RecordLineage, writers: impl IntoIterator<Item = u64>) -> RecordLineage {
        writers.into_iter().for_each(|writer| lineage.advance(writer));
        lineage
    }

    #[test]
    fn a_lineage_that_went_on_from_a_snapshot_lacks_what_followed_the_snapshot() {
        let snapshot = after(RecordLineage::new(7), [1, 1, 2]);
        let lost = after(snapshot.clone(), [2]);
        let other = after(snapshot.clone(), [3, 3, 3]);
        assert!(lost.contains(snapshot.position()) && other.contains(snapshot.position()));
        assert!(!snapshot.contains(lost.position()));
        assert!(!other.contains(lost.position()) && !lost.contains(other.position()));
        assert!(!lost.contains(LogPosition::start(8)));

        let recovered = lost.recovered([other.position()].into_iter(), 4, None);
        assert!(recovered.contains(other.position()) && !other.contains(recovered.position()));
        assert!(recovered.position().term_at(1) > lost.position().term_at(1_000_000_000));
    }

    #[test]
    fn a_node_that_missed_many_leaders_is_still_in_the_lineage() {
        let early = after(RecordLineage::new(7), [1]);
        let late = after(early.clone(), 2..1000);
        assert!(late.contains(early.position()) && late.to_json().len() < 4096);
        assert_eq!(late.position().to_string().parse(), Ok(late.position()));
    }

    #[test]
    fn records_of_another_version_are_refused_whatever_their_shape() {
        let message = RecordLineage::from_json(br#"{"version": 99}"#).unwrap_err().message;
        assert!(message.contains("found version 99 of the etcd records"), "{message}");
    }
}
