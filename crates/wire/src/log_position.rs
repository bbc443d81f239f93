//! How far the cluster's records have got, so that a node can tell when etcd has gone back.
//!
//! Each transaction that changes a record moves the records to a new [`LogPosition`], and stores
//! the [`RecordLineage`] that led there. Every node keeps the latest position that it has been
//! told. If the lineage in etcd does not contain a node's position, etcd has lost changes.
//!
//! The lineage also has a digest of all the records, because etcd keeps no checksum of its values.

use std::{collections::VecDeque, fmt, str::FromStr, sync::Arc};

use rotamax_base::{Digest, Error, Hasher, Result};
use serde::{Deserialize, Serialize};

use crate::{JobId, NodeName, Term, versions::RECORDS};

/// A lineage is written with every change, so it lists at most this many leaders itself. Half of them
/// then move to its *archive*, which is a record of its own.
const RECENT_WRITERS: usize = 64;
/// The archive lists this many leaders, which fit in one value. A position from before them cannot be
/// checked, and raises the alarm.
const ARCHIVED_WRITERS: usize = 7000;
/// A lineage lists this many of the positions that recoveries gave up, and as many absent nodes. One
/// that is no longer listed raises the alarm again.
const LOSSES_REMEMBERED: usize = 64;
/// etcd's revisions stay below two to this power.
const REVISION_BITS: u32 = 40;

/// One state of a cluster's records. Within a cluster, a later state compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    cluster: u64,
    /// How often `cluster recover` has rewritten the records.
    recoveries: u32,
    /// How many transactions have changed them. It is never less than the number of job numbers that
    /// have been used: see [`RecordLineage::count_job_numbers`].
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

    /// Whether this writer made the position's last change, which is no later than the one given.
    fn is_by(self, (writer, last_change): (u64, u64)) -> bool {
        self.writer == writer && self.changes <= last_change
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

/// The exclusive or of a hash of each record's key and value. It does not depend on their order, so a
/// transaction updates it without reading the other records.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordSum(Digest);

impl RecordSum {
    /// Adds a record that the sum lacks, or takes out one that it has.
    pub fn toggle(&mut self, key: &str, value: &[u8]) {
        let length = (key.len() as u64).to_le_bytes();
        let hash = Hasher::default().update(&length).update(key.as_bytes()).update(value).finish();
        self.0.0.iter_mut().zip(hash.0).for_each(|(sum, byte)| *sum ^= byte);
    }
}

/// The records' present position, and enough about earlier ones to recognise them.
///
/// The digest covers this type's JSON, so a lineage of any version must be written back as it was
/// read. A new field is therefore left out while it has its default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordLineage {
    /// The version of the records in etcd. This field must never be renamed or moved.
    version: u32,
    /// While a migration is unfinished, the last key that it has converted. The records after that
    /// key are still of the version before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    migrated_up_to: Option<String>,
    position: LogPosition,
    /// Each earlier writer and the number of its last change, oldest first.
    earlier_writers: VecDeque<(u64, u64)>,
    /// The writers before those, in the same form.
    #[serde(skip)]
    archive: Arc<[(u64, u64)]>,
    /// The writers of the changes up to this one are no longer listed, even in the archive.
    unlisted_changes: u64,
    /// After etcd is emptied, a node with an empty disk may found a new cluster in it. If the last
    /// recovery overwrote such a cluster, this is its identity, and its nodes may join this one.
    replaced_cluster: Option<u64>,
    /// How far that cluster was known to have got. A node that knows more of it may have jobs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replaced_up_to: Option<LogPosition>,
    /// The writer and the last change of each history that a forced recovery gave up.
    #[serde(rename = "abandoned_histories")]
    given_up: Vec<(u64, u64)>,
    /// Each node that a forced recovery went on without, and the number of that recovery. Whatever
    /// the node had seen before it was given up too.
    absent_nodes: Vec<(NodeName, u32)>,
    /// The hash of the records' [`RecordSum`], and of the other fields here.
    #[serde(rename = "records_digest")]
    digest: Digest,
}

impl RecordLineage {
    /// The lineage of a cluster that has no records yet.
    pub fn new(cluster: u64) -> Self {
        Self {
            version: RECORDS.number(),
            migrated_up_to: None,
            position: LogPosition::start(cluster),
            earlier_writers: VecDeque::new(),
            archive: Arc::default(),
            unlisted_changes: 0,
            replaced_cluster: None,
            replaced_up_to: None,
            given_up: Vec::new(),
            absent_nodes: Vec::new(),
            digest: Digest::default(),
        }
    }

    /// Reads the form that is stored in etcd, and refuses a version that this build cannot read.
    pub fn from_json(json: &[u8]) -> Result<Self> {
        let json: serde_json::Value = serde_json::from_slice(json).map_err(Error::damaged)?;
        RECORDS.check(u32::deserialize(&json["version"]).map_err(Error::damaged)?)?;
        Self::deserialize(json).map_err(Error::damaged)
    }

    /// Whether some records are of an earlier version than this build's.
    pub fn needs_migration(&self) -> bool {
        self.migration().0 < RECORDS.number()
    }

    /// Returns the earliest version that any record has, and the key after which the records have it.
    pub fn migration(&self) -> (u32, &str) {
        match &self.migrated_up_to {
            Some(key) => (self.version - 1, key),
            None => (self.version, ""),
        }
    }

    /// Notes that the records up to `last_key`, or all of them, have been converted from `version`.
    pub fn note_migrated(&mut self, version: u32, last_key: Option<String>) {
        (self.version, self.migrated_up_to) = (version + 1, last_key);
    }

    /// Adds the archive that was stored with this lineage.
    pub fn with_archive(self, json: &[u8]) -> Result<Self> {
        Ok(Self { archive: serde_json::from_slice(json).map_err(Error::damaged)?, ..self })
    }

    /// The form in which the archive is stored, if it has changed since the lineage was `earlier`.
    pub fn archive_since(&self, earlier: &Self) -> Option<Vec<u8>> {
        (self.archive.last() != earlier.archive.last())
            .then(|| serde_json::to_vec(&self.archive).expect("an archive is plain data"))
    }

    /// The form that is stored in etcd beside records that have this sum.
    pub fn to_json(&self, sum: RecordSum) -> Vec<u8> {
        self.json_with(self.digest_with(sum))
    }

    /// Fails unless this lineage, and the records that have this sum, are as they were written.
    pub fn check(&self, sum: RecordSum) -> Result<()> {
        match self.digest == self.digest_with(sum) {
            true => Ok(()),
            false => Err(Error::damaged("the records do not match their digest")),
        }
    }

    fn digest_with(&self, sum: RecordSum) -> Digest {
        Digest::of(&self.json_with(sum.0))
    }

    fn json_with(&self, digest: Digest) -> Vec<u8> {
        serde_json::to_vec(&Self { digest, ..self.clone() }).expect("a lineage is plain data")
    }

    /// Where the records are now.
    pub fn position(&self) -> LogPosition {
        self.position
    }

    /// Whether this position is of the cluster that the last recovery overwrote, and no later than
    /// what that recovery saw of it.
    pub fn has_replaced(&self, other: LogPosition) -> bool {
        self.replaced_cluster == Some(other.cluster)
            && self.replaced_up_to.is_none_or(|it| other <= it)
    }

    /// Whether the records are at `other`, or are known to have passed through it.
    pub fn lists(&self, other: LogPosition) -> bool {
        let LogPosition { cluster, changes, writer, .. } = self.position;
        let earlier = self.archive.iter().chain(&self.earlier_writers);
        let mut writers = earlier.copied().chain([(writer, changes)]).rev();
        other == LogPosition::start(cluster)
            || (self.may_follow(other) && writers.any(|writer| other.is_by(writer)))
    }

    /// Returns the most changes that `other` can have and these records lack. Unless they know its writer,
    /// nothing shows where the two histories parted, so that is all of its changes.
    pub fn most_changes_lacking(&self, other: LogPosition) -> u64 {
        let LogPosition { changes, writer, .. } = self.position;
        let earlier = self.archive.iter().chain(&self.earlier_writers);
        let shared = earlier.copied().chain([(writer, changes)]).rfind(|it| it.0 == other.writer);
        other.changes.saturating_sub(shared.map_or(0, |it| it.1))
    }

    /// Whether `other` is so old that the records would not list it if they had passed through it.
    pub fn has_forgotten(&self, other: LogPosition) -> bool {
        self.may_follow(other) && other.changes <= self.unlisted_changes
    }

    /// Whether an operator has chosen to go on without `other`, which `node` has seen.
    fn has_given_up(&self, node: &NodeName, other: LogPosition) -> bool {
        let was_absent =
            |(name, recovery): &(NodeName, u32)| name == node && other.recoveries < *recovery;
        self.may_follow(other)
            && (self.given_up.iter().any(|&writer| other.is_by(writer))
                || self.absent_nodes.iter().any(was_absent))
    }

    /// Whether a node that has seen `other` may join, because it knows of nothing that these records
    /// should have.
    pub fn accounts_for(&self, node: &NodeName, other: LogPosition) -> bool {
        self.lists(other) || self.has_given_up(node, other)
    }

    fn may_follow(&self, other: LogPosition) -> bool {
        other.cluster == self.position.cluster && other.recoveries <= self.position.recoveries
    }

    /// Moves to the next position. `writer` is the random number of the leader that makes the
    /// change.
    pub fn advance(&mut self, writer: u64) {
        self.change_writer(writer);
        self.position.changes += 1;
    }

    /// Counts a change for each job number below `next_job`, if there have been fewer. Call it on a
    /// [recovered](Self::recovered) lineage. A node that remembers only a position then still shows
    /// how many numbers a later recovery must skip.
    pub fn count_job_numbers(&mut self, next_job: JobId) {
        self.position.changes = self.position.changes.max(next_job.saturating_sub(1));
    }

    fn change_writer(&mut self, writer: u64) {
        if writer != self.position.writer {
            self.earlier_writers.push_back((self.position.writer, self.position.changes));
        }
        if self.earlier_writers.len() > RECENT_WRITERS {
            let mut archive = self.archive.to_vec();
            archive.extend(self.earlier_writers.drain(..RECENT_WRITERS / 2));
            let forgotten =
                archive.drain(..archive.len().saturating_sub(ARCHIVED_WRITERS)).next_back();
            self.unlisted_changes = forgotten.map_or(self.unlisted_changes, |(_, last)| last);
            self.archive = archive.into();
        }
        self.position.writer = writer;
    }

    /// The lineage to store with recovered records. It comes after every position in `known`, and
    /// gives up those that it lacks, and whatever the `absent` nodes have seen. Any other position
    /// that it lacks belongs to another history, and raises the alarm if a node turns up with it.
    /// `replaced` is the position of another cluster whose records are being overwritten.
    pub fn recovered<'a>(
        &self,
        known: impl Iterator<Item = LogPosition>,
        absent: impl IntoIterator<Item = &'a NodeName>,
        writer: u64,
        replaced: Option<LogPosition>,
    ) -> Self {
        let mut next = self.clone();
        for position in known {
            next.position.recoveries = next.position.recoveries.max(position.recoveries);
            if !self.lists(position) && !next.given_up.iter().any(|&it| position.is_by(it)) {
                next.given_up.retain(|(writer, _)| *writer != position.writer);
                next.given_up.push((position.writer, position.changes));
            }
        }
        // The replaced cluster's nodes will not follow a term below those that they have served.
        next.position.recoveries =
            next.position.recoveries.max(replaced.map_or(0, |it| it.recoveries));
        next.position.recoveries += 1;
        for node in absent {
            next.absent_nodes.retain(|(name, _)| name != node);
            next.absent_nodes.push((node.clone(), next.position.recoveries));
        }
        next.given_up.drain(..next.given_up.len().saturating_sub(LOSSES_REMEMBERED));
        next.absent_nodes.drain(..next.absent_nodes.len().saturating_sub(LOSSES_REMEMBERED));
        next.change_writer(writer);
        next.replaced_cluster = replaced.map(LogPosition::cluster).or(self.replaced_cluster);
        next.replaced_up_to = replaced.or(self.replaced_up_to);
        next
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
    /// The withdrawals that are noted among the operator's credentials.
    pub withdrawals: Vec<crate::Withdrawal>,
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
    /// The users who were revoked again, because the records lacked the withdrawal of their certificates.
    pub revoked: Vec<String>,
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
        assert!(lost.lists(snapshot.position()) && other.lists(snapshot.position()));
        assert!(!snapshot.lists(lost.position()));
        assert!(!other.lists(lost.position()) && !lost.lists(other.position()));
        assert!(!lost.lists(LogPosition::start(8)));

        let recovered = lost.recovered([other.position()].into_iter(), [], 4, None);
        assert!(recovered.accounts_for(&"a".into(), other.position()));
        assert!(recovered.lists(snapshot.position()) && !other.lists(recovered.position()));
        assert!(recovered.position().term_at(1) > lost.position().term_at(1_000_000_000));
    }

    #[test]
    fn a_longer_history_may_still_lack_many_changes_of_a_shorter_one() {
        let snapshot = after(RecordLineage::new(7), [1, 1]);
        let chosen = after(snapshot.clone(), [3; 9]);
        let lacking =
            |writers| chosen.most_changes_lacking(after(snapshot.clone(), writers).position());
        assert_eq!([lacking(vec![]), lacking(vec![1; 4]), lacking(vec![2; 4])], [0, 4, 6]);
    }

    #[test]
    fn a_recovery_supersedes_only_what_it_saw_or_was_told_to_go_on_without() {
        let backup = after(RecordLineage::new(7), [1, 1]);
        let [present, absent] = ["present", "absent"].map(NodeName::from);
        let rehearsal = backup.recovered([backup.position()].into_iter(), [&absent], 9, None);
        for writer in [1, 2] {
            let live = after(backup.clone(), [writer]).position();
            assert!(
                !rehearsal.accounts_for(&present, live) && rehearsal.accounts_for(&absent, live)
            );
        }
        let second_rehearsal = backup.recovered(std::iter::empty(), [], 10, None);
        assert!(!rehearsal.accounts_for(&absent, second_rehearsal.position()));
    }

    #[test]
    fn any_flipped_bit_in_a_lineage_is_noticed() {
        let (lineage, mut sum) = (after(RecordLineage::new(7), [1, 2]), RecordSum::default());
        sum.toggle("key", b"value");
        let read = |json: &[u8]| RecordLineage::from_json(json).and_then(|it| it.check(sum));
        let json = lineage.to_json(sum);
        assert_eq!(read(&json), Ok(()));
        for bit in 0..8 * json.len() {
            let mut flipped = json.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            // A flip that changes nothing, such as one in the case of a hexadecimal digit, may pass.
            let is_same = |it: RecordLineage| it.to_json(sum) == json;
            assert!(
                read(&flipped).is_err() || RecordLineage::from_json(&flipped).is_ok_and(is_same)
            );
        }
    }

    #[test]
    fn a_node_that_missed_many_leaders_is_still_in_the_lineage() {
        let early = after(RecordLineage::new(7), [1]);
        let late = after(early.clone(), 2..1000);
        assert!(late.lists(early.position()) && late.to_json(RecordSum::default()).len() < 4096);
        assert_eq!(late.position().to_string().parse(), Ok(late.position()));
    }

    #[test]
    fn a_position_of_another_history_is_never_accounted_for_however_old_it_is() {
        let snapshot = after(RecordLineage::new(7), [1]);
        let lost = after(snapshot.clone(), [1]).position();
        for leaders in [1, 100, 2 * ARCHIVED_WRITERS as u64] {
            let other = after(snapshot.clone(), u64::MAX - leaders..u64::MAX);
            assert!(!other.accounts_for(&"a".into(), lost));
            let archive = other.archive_since(&snapshot).unwrap_or_default();
            assert!(archive.len() < crate::pages::MAX_VALUE_BYTES);
        }
    }

    #[test]
    fn records_of_another_version_are_refused_whatever_their_shape() {
        let message = RecordLineage::from_json(br#"{"version": 99}"#).unwrap_err().message;
        assert!(message.contains("found version 99 of the etcd records"), "{message}");
    }
}
