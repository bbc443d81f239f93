//! Compares the metadata with the memory of the node that this leader runs on.
//!
//! Admission keeps the metadata within what most nodes can hold. But a smaller node may be elected,
//! and a cluster may be started again with less memory. So the leader records how much memory the
//! next one will need, and resigns if it has too little itself while a larger node is up.
//!
//! If there is no larger node, it leads **overfull**. It then keeps no list of copies, which is most
//! of the metadata, and so runs no job and removes no file. It still repairs, a few objects at a time.
//! It also lists and deletes jobs, and resigns when the rest fits.

use std::{cell::Cell, time::Duration};

use rotamax_base::{ByteSize, Error, Result};
use rotamax_planner::{Metadata, Overhead};
use rotamax_wire::{
    JobId, NodeName,
    record::{Key, LeaderMemory},
};

use crate::{
    cluster::Cluster,
    job::Job,
    membership::Member,
    queue::{JobQueue, MetadataTotals},
};

/// The record is written again when one of its figures has changed by one part in this many.
const RECORDED_PRECISION: u64 = 16;
/// A leader resigns only after this many heartbeats, so that its last writes and answers get out.
const HEARTBEATS_BEFORE_RESIGNING: u32 = 2;

/// Why a leader should end its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resignation {
    /// Another node has the memory that this one lacks, and should win the next election.
    ToALargerNode,
    /// It must start to lead overfull, or can stop doing so. Either takes a new term.
    ToStartAgain,
    /// Its node is leaving, and has handed on its copies.
    ToLeave,
}

/// Call [`Self::set_bytes`] before the first event, and [`Self::review`] a few times a second.
pub(crate) struct OwnMemory {
    bytes: u64,
    recorded: LeaderMemory,
    /// If it leads overfull, the memory that it would need not to.
    needed_bytes: Option<u64>,
    resignation: Option<(Resignation, Duration)>,
    spare_copies: u64,
    /// The totals at the last review.
    totals: MetadataTotals,
    /// An overhead that has been found since then to leave every admitted job its memory.
    harmless: Cell<Overhead>,
}

impl OwnMemory {
    /// `recorded` is what etcd has. The node is taken to be large enough for anything.
    pub fn new(recorded: LeaderMemory) -> Self {
        let (bytes, spare_copies) = (u64::MAX / 2, u64::MAX);
        let (needed_bytes, resignation, totals, harmless) = Default::default();
        Self { bytes, recorded, needed_bytes, resignation, spare_copies, totals, harmless }
    }

    /// Sets the node's memory, which decides whether this term is led overfull.
    pub fn set_bytes(&mut self, bytes: u64, cluster: &Cluster, totals: MetadataTotals) {
        self.bytes = bytes;
        self.needed_bytes = self.lack(cluster, totals);
        if let Some(error) = self.refusal(cluster) {
            tracing::error!("{error}");
        }
    }

    /// The memory for the metadata that there is already, if this node has less.
    fn lack(&self, cluster: &Cluster, totals: MetadataTotals) -> Option<u64> {
        let held = totals.stored + totals.working;
        Some(held.least_leader_memory_bytes(cluster.members.len())).filter(|&it| it > self.bytes)
    }

    /// The memory of this node.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_overfull(&self) -> bool {
        self.needed_bytes.is_some()
    }

    /// If it leads overfull, what the jobs are waiting for.
    pub fn awaited(&self, cluster: &Cluster) -> Option<String> {
        let needed_bytes = self.needed_bytes?;
        let [needed, bytes] = [needed_bytes, self.bytes].map(ByteSize);
        let leader = format!(
            "a leader with {needed} of memory for the jobs' records and lists of copies, where {} has \
             {bytes}",
            cluster.members.leader()
        );
        let larger = Vec::from_iter(Self::larger_members(cluster, needed_bytes));
        Some(match larger[..] {
            [] => format!("{leader}. Give a node more --memory, or delete some jobs"),
            [first, ..] => format!(
                "{leader}. {first}{} could lead, and the cluster goes on by itself once it hears from \
                 one of them. Failing that, give a node more --memory, or delete some jobs",
                if larger.len() > 1 {
                    format!(" and {} more", larger.len() - 1)
                } else {
                    String::new()
                }
            ),
        })
    }

    /// The other members that have this much memory, whether they are up or down.
    fn larger_members(cluster: &Cluster, bytes: u64) -> impl Iterator<Item = &NodeName> {
        let large = cluster.members.iter().filter(move |it| it.spec.memory_bytes >= bytes);
        large.map(Member::name).filter(|name| *name != cluster.members.leader())
    }

    /// If it leads overfull, the error for whatever it cannot do. That is a lack of capacity only if
    /// no member could lead in its place.
    pub fn refusal(&self, cluster: &Cluster) -> Option<Error> {
        // The next term is about to begin.
        if self.is_overfull() && self.resignation.is_some() {
            return Some(Error::unavailable("the leader is about to resign; try again shortly"));
        }
        let why = format!("no job can run or be read until there is {}", self.awaited(cluster)?);
        Some(match Self::larger_members(cluster, self.needed_bytes?).next() {
            Some(_) => Error::unavailable(why),
            None => Error::no_capacity(why),
        })
    }

    /// How many copies the unfinished uploads may have, as of the last review.
    pub fn spare_copies(&self) -> u64 {
        self.spare_copies
    }

    /// Fails if one more copy of this user's uploads would take memory that an admitted job needs. The
    /// caller must then not renew the upload, so that it cannot hold that memory for long.
    pub fn check_room_to_upload(
        &self,
        cluster: &Cluster,
        jobs: &JobQueue,
        user: &str,
    ) -> Result<()> {
        let uploads = cluster.replicas.uploads();
        if !uploads.has_many_copies(user) {
            return Ok(());
        }
        let read = jobs.iter().map(Job::pinned_metadata).sum::<Metadata>();
        match self.crowded_out(cluster, jobs, read + uploads.metadata(1)) {
            None => Ok(()),
            Some(job) => Err(Error::no_capacity(format!(
                "the unfinished uploads have {} copies of files, and a list of more would take memory \
                 that job {job} needs. Join small files, or wait until that job has ended",
                uploads.copies()
            ))),
        }
    }

    /// Fails if one more old epoch, which has this `metadata`, cannot be kept for a client to read.
    pub fn check_room_to_pin(
        &self,
        cluster: &Cluster,
        jobs: &JobQueue,
        metadata: Metadata,
    ) -> Result<()> {
        let totals = jobs.metadata(cluster);
        let fits = (totals.now + totals.pinned).fits_leader(self.bytes, cluster.members.len());
        match fits && self.crowded_out(cluster, jobs, totals.pinned + metadata).is_none() {
            true => Ok(()),
            false => Err(Error::unavailable(
                "clients are reading as many old epochs as the leader has memory for; try again \
                 shortly",
            )),
        }
    }

    /// Returns an admitted job that would not fit in the nodes' memory beside this much that is pinned.
    fn crowded_out(&self, cluster: &Cluster, jobs: &JobQueue, pinned: Metadata) -> Option<JobId> {
        let MetadataTotals { now, other, .. } = self.totals;
        // Judging every job is slow, and the overhead rises only in steps.
        let overhead = (now + pinned).overhead(cluster.members.len());
        if overhead == self.harmless.get() {
            return None;
        }
        let job = jobs.crowded_out(cluster, self.totals, [other, other + pinned]);
        if job.is_none() {
            self.harmless.set(overhead);
        }
        job
    }

    /// Whether the objects that are listed have taken all the memory, whether or not jobs want them.
    pub fn is_full(&self, cluster: &Cluster, totals: MetadataTotals) -> bool {
        let listed = Metadata::of_objects(cluster.replicas.object_count() as u64, 1);
        !totals.stored.max(listed).fits_leader(self.bytes, cluster.members.len())
    }

    /// Keeps the record for the next leader up to date, and decides whether to resign.
    pub fn review(&mut self, cluster: &mut Cluster, totals: MetadataTotals) {
        let nodes = Vec::from_iter(cluster.members.iter().map(|member| &member.spec));
        (self.totals, self.harmless) = (totals, Cell::default());
        self.spare_copies = totals.now.spare_copies(&nodes);
        let leading_bytes = totals.now.least_leader_memory_bytes(cluster.members.len());
        let stored = if leading_bytes > 0 { totals.stored } else { Metadata::default() };
        let (reading_bytes, compressed_bytes) = (stored.reading_bytes(), stored.compressed_bytes());
        let differs = |old: u64, new: u64| old.abs_diff(new) > old / RECORDED_PRECISION;
        let is_too_small = leading_bytes > self.bytes;
        if differs(self.recorded.leading_bytes, leading_bytes)
            || differs(self.recorded.reading_bytes, reading_bytes)
            || differs(self.recorded.compressed_bytes, compressed_bytes)
            || is_too_small != (self.recorded.leading_bytes > self.bytes)
        {
            self.recorded = LeaderMemory { leading_bytes, reading_bytes, compressed_bytes };
            cluster.log.put(Key::LeaderMemory, &self.recorded);
        }
        let lack = self.lack(cluster, totals);
        let wanted_bytes = lack.unwrap_or(leading_bytes);
        let mut sound = cluster.members.staying().filter(|member| !member.is_suspected());
        let resignation = if is_too_small && sound.any(|it| it.spec.memory_bytes >= wanted_bytes) {
            Some(Resignation::ToALargerNode)
        } else {
            (lack.is_some() != self.is_overfull()).then_some(Resignation::ToStartAgain)
        };
        self.needed_bytes = self.needed_bytes.map(|old| lack.unwrap_or(old));
        let due = cluster.now + HEARTBEATS_BEFORE_RESIGNING * cluster.timeouts.heartbeat();
        let due = self.resignation.map_or(due, |(_, due)| due);
        self.resignation = resignation.map(|resignation| (resignation, due));
    }

    /// Why the leader should end its term now, if it should.
    pub fn resignation(&self, now: Duration) -> Option<Resignation> {
        self.resignation.filter(|&(_, due)| now >= due).map(|(resignation, _)| resignation)
    }
}
