//! Bounds the copies that the leader lists although no job needs them.
//!
//! Admission bounds the copies that the jobs need. But a node that returns may bring any number of
//! others: those of jobs that have been deleted, and those that were made again while it was away.
//! The leader lists only a few of those at a time, and **defers** the rest. As the reviews remove
//! them, it asks the nodes for more.

use rotamax_base::Digest;
use rotamax_wire::{Command, JobId, NodeName, Pin, Receipt, StoredCopy};

use crate::{Action, cluster::Cluster, job::Job, queue::JobQueue};

/// This many such copies may always be listed, and one more for every few objects that jobs want.
const LEAST_UNNEEDED_COPIES: usize = 4096;
const OBJECTS_PER_UNNEEDED_COPY: usize = 16;

/// An object that some job's records name.
struct Named {
    /// The start of its hash. If two objects share that, a copy is only listed sooner or later.
    prefix: u64,
    replicas: u8,
    /// How many of its copies have been let through since a node last left.
    listed: u8,
}

/// Pass what a node reports before it is up to [`Self::add_inventory`], and call [`Self::review`]
/// after each garbage collection.
pub(crate) struct CopyLimit {
    /// How many more unneeded copies may be listed before the next review.
    room: usize,
    /// It is in order. It is made when a node joins, and dropped at the next review.
    named: Option<Vec<Named>>,
}

impl Default for CopyLimit {
    fn default() -> Self {
        Self { room: LEAST_UNNEEDED_COPIES, named: None }
    }
}

impl CopyLimit {
    /// Lists those of a joining node's copies that are needed or that there is room for.
    pub fn add_inventory(
        &mut self,
        cluster: &mut Cluster,
        jobs: &JobQueue,
        node: &NodeName,
        mut copies: Vec<StoredCopy>,
    ) {
        let named = self.named.get_or_insert_with(|| name_objects(jobs));
        let must_wait = |copy: &mut StoredCopy| {
            if is_in_use(cluster, copy) || count_if_lacking(named, cluster, copy) {
                return false;
            }
            self.room.checked_sub(1).map(|less| self.room = less).is_none()
        };
        let deferred = copies.extract_if(.., must_wait).map(|copy| (copy.number, copy.object));
        let deferred = Vec::from_iter(deferred);
        cluster.add_copies(node, copies);
        if !deferred.is_empty() {
            let session = cluster.members[node].session.expect("it has just reported");
            let command = cluster.defer_copies(node, deferred);
            cluster.actions.push(Action::Command(session, command));
        }
    }

    /// Makes room for the copies that a job's ingest may adopt with this receipt.
    pub fn allow_for(&mut self, jobs: &JobQueue, job: JobId, receipt: &Receipt) {
        if let Some(job) = jobs.get(job).filter(|job| job.is_active() && job.data().is_none()) {
            self.room += receipt.objects().len() * usize::from(job.submission().replicas);
        }
    }

    /// Notes that a node has left, so that the copies which it had reported are lacking again.
    pub fn note_loss(&mut self) {
        self.named.iter_mut().flatten().for_each(|it| it.listed = 0);
    }

    /// Asks for as many deferred copies as there is room for. The jobs want `objects`, and `to_remove`
    /// unneeded copies are still in memory. There is no room if the leader's memory `is_full`.
    pub fn review(
        &mut self,
        cluster: &mut Cluster,
        objects: usize,
        to_remove: usize,
        is_full: bool,
    ) {
        let Cluster { members, replicas, actions, .. } = cluster;
        let most = LEAST_UNNEEDED_COPIES + objects / OBJECTS_PER_UNNEEDED_COPY;
        let taken = to_remove + replicas.held_back_count() + replicas.deferred().asked();
        (self.room, self.named) = (if is_full { 0 } else { most.saturating_sub(taken) }, None);
        let can_answer = |node: &NodeName| members.is_up(node) && !members[node].is_suspected();
        for (node, count) in replicas.deferred_mut().ask(self.room, can_answer) {
            self.room -= count as usize;
            let session = members[&node].session.expect("it is up");
            actions.push(Action::Command(session, Command::ReportDeferred(count)));
        }
    }
}

fn name_objects(jobs: &JobQueue) -> Vec<Named> {
    let of_job = |job| {
        let replicas = Job::submission(job).replicas;
        let named = move |digest: &Digest| Named { prefix: digest.prefix(), replicas, listed: 0 };
        job.named_digests().map(named)
    };
    let mut named = Vec::from_iter(jobs.iter().flat_map(of_job));
    named.sort_unstable_by_key(|it| (it.prefix, std::cmp::Reverse(it.replicas)));
    named.dedup_by_key(|it| it.prefix);
    named
}

fn is_in_use(cluster: &Cluster, copy: &StoredCopy) -> bool {
    match copy.pin {
        Pin::None => false,
        Pin::FencingToken(token) => cluster.tasks.is_live(token),
        Pin::Upload(upload) => cluster.replicas.uploads().is_under_way(upload, cluster.now),
    }
}

/// Returns whether this is a copy of a named object that has too few, and if so counts it.
fn count_if_lacking(named: &mut [Named], cluster: &Cluster, copy: &StoredCopy) -> bool {
    let found = named.binary_search_by_key(&copy.object.digest.prefix(), |it| it.prefix);
    let Ok(Named { replicas, listed, .. }) = found.map(|at| &mut named[at]) else { return false };
    let is_lacking = listed < replicas && !cluster.replicas.is_saved(&copy.object, *replicas);
    *listed += u8::from(is_lacking);
    is_lacking
}
