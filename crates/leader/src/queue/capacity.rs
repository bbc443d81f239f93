//! Adds up the jobs' reservations, and compares them with the disks.

use std::collections::BTreeMap;

use rotamax_base::{ByteSize, Error};
use rotamax_planner::{Needs, Reservation, Taken, capacity_bytes};
use rotamax_wire::{JobId, Measured, NodeSpec, Pin, Priority, StoredCopy};

use super::{Jobs, limits::MetadataTotals};
use crate::{
    cluster::Cluster,
    job::{Counted, Job},
};

pub(super) fn nodes_up(cluster: &Cluster) -> Vec<&NodeSpec> {
    cluster.members.staying().map(|member| &member.spec).collect()
}

/// What all the jobs take on some nodes. Adding that up visits every object, so one ledger serves
/// for all the waiting jobs, until a verdict changes what one of them takes.
pub(super) struct Ledger {
    /// It has the figures for the disks only.
    all: Taken,
    /// The same, if the jobs that have not started count only with what they have on the disks.
    without_queue: Taken,
    /// The working space of the jobs that have started, by their priority.
    working: BTreeMap<Priority, u64>,
    /// For each job that has not started, its part of the disk that is stored, reserved and in use.
    /// The last figure is its part of `without_queue`.
    waiting: BTreeMap<JobId, [u64; 4]>,
    /// For those of them that take another job's data, the disk for it that no other job is charged.
    taken_data: BTreeMap<JobId, u64>,
    /// The most [working space for a second reading](Job::unreserved_reading_bytes) that any job lacks.
    reading_bytes: u64,
    metadata: MetadataTotals,
}

impl Ledger {
    pub fn new(jobs: &Jobs, cluster: &Cluster, nodes: &[&NodeSpec]) -> Self {
        let (mut all, mut waiting) = (Taken::default(), BTreeMap::new());
        let (mut without_queue, mut working) = (Taken::default(), BTreeMap::new());
        let (mut counted, mut counted_as_stored) = (Counted::default(), Counted::default());
        let mut taken_data = BTreeMap::new();
        let is_waiting = |job: &&Job| job.is_active() && !job.progress().started;
        // The waiting jobs come last, so that what they share with another is counted for that one.
        for job in
            jobs.values().filter(|it| !is_waiting(it)).chain(jobs.values().filter(is_waiting))
        {
            if is_waiting(&job) {
                taken_data.extend(job.taken_data_bytes(&counted).map(|bytes| (job.id(), bytes)));
            }
            let stored = job.stored(nodes, &mut counted_as_stored);
            let reservation = job.reservation(nodes, &mut counted);
            // If a stalled job's input does return and the disks fill, the jobs take turns.
            let working_bytes =
                if job.is_stalled_for_an_input(cluster) { 0 } else { reservation.working_bytes };
            let now_bytes = match (job.is_active(), job.progress().started) {
                (true, true) => reservation.retained_bytes.saturating_add(working_bytes),
                (true, false) if job.is_admitted() && job.data().is_none() => {
                    job.upload_bytes(&mut counted).min(reservation.retained_bytes)
                }
                _ => reservation.retained_bytes,
            };
            take(&mut all, stored, reservation, now_bytes);
            if is_waiting(&job) {
                let uploads = job.is_admitted().then(|| job.upload_bytes(&mut counted_as_stored));
                let held = stored.retained_bytes + uploads.unwrap_or(0);
                take_for_good(&mut without_queue, held);
                let part = [stored.retained_bytes, reservation.retained_bytes, now_bytes, held];
                waiting.insert(job.id(), part);
            } else {
                take(&mut without_queue, stored, reservation, now_bytes);
            }
            if job.is_active() && job.progress().started {
                *working.entry(job.submission().priority).or_default() += working_bytes;
            }
        }
        let parent_bytes: u64 = jobs.values().map(|job| job.parent_bytes(&mut counted)).sum();
        take_for_good(&mut all, parent_bytes);
        take_for_good(&mut without_queue, parent_bytes);
        let metadata = MetadataTotals::new(jobs, cluster, nodes.len());
        let reading_bytes =
            jobs.values().map(|job| job.unreserved_reading_bytes(nodes)).max().unwrap_or(0);
        Self { all, without_queue, working, waiting, taken_data, reading_bytes, metadata }
    }

    /// Also counts the disk of the caches.
    pub fn with_caches(mut self, jobs: &Jobs, nodes: &[&NodeSpec]) -> Self {
        let counted = &mut Counted::default();
        for job in jobs.values() {
            job.stored(nodes, counted);
            job.parent_bytes(counted);
        }
        let bytes = jobs.values().map(|job| job.cache_bytes(counted)).sum();
        take_for_good(&mut self.all, bytes);
        take_for_good(&mut self.without_queue, bytes);
        self
    }

    /// What is taken beside a job that is waiting, or is yet to be submitted. That includes every
    /// parent model, even its own.
    ///
    /// A job that is admitted only has to start. It does not wait for the reservations of the other
    /// queued jobs, because after the loss of a node each might wait for those of the rest.
    pub fn taken_beside(&self, job: &Job, nodes: usize) -> Taken {
        let part = self.waiting.get(&job.id());
        let [stored, reserved, now, held] = part.copied().unwrap_or_default();
        let (mut taken, [stored, reserved, now]) = match job.is_admitted() {
            true => (self.without_queue, [held; 3]),
            false => (self.all, [stored, reserved, now]),
        };
        taken.stored.retained_bytes -= stored;
        taken.reserved.retained_bytes = taken.reserved.retained_bytes.saturating_sub(reserved);
        // If the disks fill, it pre-empts the jobs of lower priority and gets their working space.
        let lower = self.working.iter().filter(|it| *it.0 > job.submission().priority);
        taken.now_bytes -= now + lower.map(|(_, bytes)| bytes).sum::<u64>();
        let own_reserved = part.map(|_| job.reserved_metadata(nodes).0).unwrap_or_default();
        taken.metadata_now = self.metadata.now.without(own_reserved);
        // An admitted job has been promised its metadata, whatever has been added to it since.
        if !job.is_admitted() {
            taken.reserved_metadata = self.metadata.reserved.without(own_reserved);
            taken.working_metadata = self.metadata.working;
            taken.reading_bytes = self.reading_bytes;
        }
        taken
    }

    /// The job's needs, without the copies of its data that are [taken beside it](Self::taken_beside).
    pub fn own_needs(&self, job: &Job, needs: &Needs) -> Needs {
        let taken_data_bytes = self.taken_data.get(&job.id()).copied().or(needs.taken_data_bytes);
        Needs { taken_data_bytes, ..needs.clone() }
    }

    pub fn metadata(&self) -> &MetadataTotals {
        &self.metadata
    }

    /// Whether any job has started and not ended.
    pub fn has_running_jobs(&self) -> bool {
        !self.working.is_empty()
    }
}

fn take(taken: &mut Taken, stored: Reservation, reserved: Reservation, now_bytes: u64) {
    (taken.stored, taken.reserved) = (taken.stored.and(stored), taken.reserved.and(reserved));
    taken.now_bytes += now_bytes;
}

/// Adds disk that stays taken whichever jobs finish.
fn take_for_good(taken: &mut Taken, bytes: u64) {
    let kept = Reservation { retained_bytes: bytes, working_bytes: 0 };
    take(taken, kept, kept, bytes);
}

/// The disk that a user's jobs keep or have reserved, with their parents, apart from the job
/// `except`. A copy that several of them share counts once. All the copies are added to `counted`.
pub(super) fn bytes_of_user(
    jobs: &Jobs,
    cluster: &Cluster,
    user: &str,
    except: Option<&Job>,
    counted: &mut Counted,
) -> u64 {
    let nodes = nodes_up(cluster);
    let is_other = |job: &&Job| except.is_none_or(|except| except.id() != job.id());
    let others = jobs.values().filter(|job| job.submission().user == user).filter(is_other);
    let has_reservation = |job: &&Job| job.is_admitted() && job.is_active();
    let mut bytes = 0;
    for job in others.clone().filter(has_reservation) {
        bytes += job.reservation(&nodes, counted).retained_bytes;
        // Its reservation covers what it has stored, so no other job is charged for that.
        job.stored(&nodes, counted);
    }
    for job in others.clone().filter(|job| !has_reservation(job)) {
        bytes += job.stored(&nodes, counted).retained_bytes + job.upload_bytes(counted);
    }
    bytes + others.map(|job| job.parent_bytes(counted)).sum::<u64>()
}

/// The size of the largest object that any job may be about to save. A disk with less than this
/// free counts as crowded.
pub(super) fn largest_object_bytes(jobs: &Jobs, cluster: &Cluster) -> u64 {
    let largest_memory = cluster.members.up().map(|member| member.spec.memory_bytes).max();
    let sizes = jobs.values().filter(|job| job.is_writing()).filter_map(|job| {
        Some(job.needs(job.progress().shape?).largest_object_bytes(largest_memory?))
    });
    sizes.max().unwrap_or(0)
}

/// Whether the disks have room for all that the running jobs have reserved, beside what is stored.
pub(super) fn reservations_fit(jobs: &Jobs, cluster: &Cluster) -> bool {
    let (nodes, mut bytes) = (nodes_up(cluster), 0_u64);
    jobs.values().filter(|job| job.is_active() && job.progress().started).all(|job| {
        bytes = bytes.saturating_add(job.reservation(&nodes, &mut Counted::default()).bytes());
        cluster.members.disks().can_take(bytes, job.submission().replicas)
    })
}

/// Whether the nodes' `--disk` clearly has space for the counts of data of these sizes. If they could
/// not be saved all the same, the cause was in the file systems.
pub(super) fn has_space_for_counts(cluster: &Cluster, measured: Measured) -> bool {
    // The ranks have two copies.
    let list_bytes = rotamax_ingest::term_list_bytes(measured.listed_entries());
    let bytes = measured.summary_bytes + list_bytes + 2 * measured.rank_bytes;
    cluster.members.disks().have_free(2 * bytes, 3 * measured.header_bytes)
}

/// How much more disk the nodes that are up would need for job `id` to work while every other job
/// is idle. It is 0 for a job that has not been admitted, because nothing is reserved for it.
pub(super) fn lacking_bytes(jobs: &Jobs, cluster: &Cluster, id: JobId) -> u64 {
    let job = &jobs[&id];
    if !job.is_admitted() {
        return 0;
    }
    let (nodes, mut counted) = (nodes_up(cluster), Counted::default());
    let unadmitted = jobs.values().filter(|job| !job.is_admitted() && !job.is_deferred());
    let files: u64 = unadmitted.map(|job| job.upload_bytes(&mut counted)).sum();
    let retained = Ledger::new(jobs, cluster, &nodes).without_queue.reserved.retained_bytes + files;
    let working = job.reservation(&nodes, &mut counted).working_bytes;
    (retained + working).saturating_sub(capacity_bytes(&nodes, job.submission().replicas))
}

/// What job `id` is waiting for, when it has pre-empted the others and the disks are still full.
pub(super) fn why_full(jobs: &Jobs, cluster: &Cluster, id: JobId) -> String {
    match lacking_bytes(jobs, cluster, id) {
        0 => "capacity on the disks, which are full for now".to_owned(),
        lacking => format!(
            "capacity on the disks: the {} nodes that are up have {} less than it needs{}. \
             Add disk or nodes, or delete jobs",
            cluster.members.up_count(),
            ByteSize(lacking),
            cluster.members.note_on_those_down()
        ),
    }
}

/// Why no disks can take one more piece of an upload. The client is told to try again if the piece
/// fits beside all the reservations, and the disks are full of things that will be removed, such as
/// the weights of old epochs that are still being read.
pub(super) fn lack_of_capacity_for_upload(
    jobs: &Jobs,
    cluster: &Cluster,
    bytes: u64,
    replicas: u8,
) -> Error {
    let nodes = nodes_up(cluster);
    let reserved = Ledger::new(jobs, cluster, &nodes).all.reserved;
    let is_upload = |copy: &&StoredCopy| match copy.pin {
        Pin::Upload(key) => cluster.replicas.uploads().is_pinned(key, cluster.now),
        _ => false,
    };
    let copies = cluster.replicas.copies();
    let uploaded: u64 = copies.filter(is_upload).map(|copy| copy.object.file_bytes()).sum();
    let stored: u64 = cluster.members.up().map(|member| member.stored_bytes).sum();
    let needed = bytes.saturating_mul(replicas.into()).saturating_add(uploaded);
    let would_fit = reserved.bytes().saturating_add(needed) <= capacity_bytes(&nodes, replicas);
    let problem = format!("fewer than {replicas} machines have {} of disk free", ByteSize(bytes));
    match would_fit && stored > reserved.retained_bytes + uploaded {
        true => Error::unavailable(format!(
            "{problem} just now, while other jobs work or are read; try again later"
        )),
        false => Error::no_capacity(problem),
    }
}
