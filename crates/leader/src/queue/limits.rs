//! Bounds the jobs' metadata. Every new leader must hold all of it before it can lead, and only a
//! leader can delete any, so too much would stop the cluster for good.

use rotamax_algorithm::Shape;
use rotamax_base::{ByteSize, Error, Result};
use rotamax_planner::{Metadata, Needs, Overhead, check_messages};
use rotamax_wire::{NodeSpec, Submission};

use super::Jobs;
use crate::{cluster::Cluster, job::Job};

/// With these limits, the list of all jobs fits in one message, and their submissions in a leader's
/// memory. One user may have a quarter of each, so that nobody can keep the others from submitting.
const MAX_JOBS: usize = 4000;
const MAX_SUBMISSIONS_BYTES: usize = 64 << 20;
const USERS_TO_FILL: usize = 4;
/// A user may also have this many jobs whose models are only in the archive.
pub(super) const MAX_DROPPED_JOBS: usize = 2000;

/// The metadata of all the jobs together, with the cluster's other records.
#[derive(Clone, Copy, Default)]
pub(crate) struct MetadataTotals {
    /// What there would be if every job ended now.
    pub stored: Metadata,
    /// What there can be when every admitted job is done.
    pub reserved: Metadata,
    /// The most that any one job has on top of that while it works.
    pub working: Metadata,
    /// What the leader must be ready to hold: `reserved`, and the working metadata of every job that
    /// has started.
    pub now: Metadata,
    /// The part of `stored`, `reserved` and `now` that belongs to no job.
    pub other: Metadata,
    /// The old epochs that clients are reading, and the uploads that are not yet part of a job.
    pub pinned: Metadata,
}

impl MetadataTotals {
    pub(super) fn new(jobs: &Jobs, cluster: &Cluster, nodes: usize) -> Self {
        let other = cluster.other_metadata;
        let pinned = cluster.replicas.uploads().metadata(0);
        let mut all =
            Self { stored: other, reserved: other, now: other, other, pinned, ..Self::default() };
        for job in jobs.values() {
            let (fixed, (reserved, working)) = (job.fixed_metadata(), job.reserved_metadata(nodes));
            all.stored = all.stored + fixed + job.stored_metadata();
            all.reserved = all.reserved + fixed + reserved;
            all.working = all.working.max(working);
            let working = if job.progress().started { working } else { Metadata::default() };
            all.now = all.now + fixed + reserved + working;
            all.pinned = all.pinned + job.pinned_metadata();
        }
        if cluster.ignores_caches {
            let caches = jobs.values().map(Job::cache_metadata).sum();
            for total in [&mut all.stored, &mut all.reserved, &mut all.now] {
                *total = total.without(caches);
            }
        }
        all
    }
}

/// Returns an admitted job that passes `include`, and that would no longer fit in the nodes' memory
/// if the metadata grew from `before` to `after`.
pub(super) fn crowded_out<'a>(
    jobs: &'a Jobs,
    nodes: &[&NodeSpec],
    [before, after]: [Metadata; 2],
    include: impl Fn(&Job) -> bool,
) -> Option<&'a Job> {
    let [before, after] = [before, after].map(|metadata| metadata.overhead(nodes.len()));
    let is_crowded_out = |job: &&Job| {
        let Some(needs) = job.progress().shape.map(|shape| job.needs(shape)) else { return false };
        let fits = |needs: &Needs, overhead: Overhead| needs.check_memory(nodes, overhead).is_ok();
        if fits(&needs, after) {
            return false;
        }
        // It may be training with fewer slice replicas than it asked for.
        let leaner = Needs { replicas_per_slice: None, ..needs.clone() };
        fits(&needs, before) || (fits(&leaner, before) && !fits(&leaner, after))
    };
    let mut active = jobs.values().filter(|job| before != after && job.is_active() && include(job));
    active.find(is_crowded_out)
}

/// Refuses a job if there is no room for the records with which it would be submitted. The jobs of
/// one user that have not been admitted may take only a share of the room.
pub(super) fn check_first_records(jobs: &Jobs, cluster: &Cluster, job: &Job) -> Result<()> {
    let nodes = Vec::from_iter(cluster.members.iter().map(|member| &member.spec));
    let metadata = |job: &Job| job.fixed_metadata() + job.stored_metadata();
    let user = &job.submission().user;
    let unadmitted = jobs.values().filter(|it| it.submission().user == *user && !it.is_admitted());
    if unadmitted.clone().map(metadata).sum::<Metadata>().share_of_limit(&nodes)
        > 1.0 / USERS_TO_FILL as f64
    {
        return Err(Error::no_capacity(format!(
            "{user} has {} jobs that were refused or are still to be admitted, and their records \
             take a quarter of what the nodes have memory for. Delete some, or wait for them",
            unadmitted.count()
        )));
    }
    let totals = MetadataTotals::new(jobs, cluster, nodes.len());
    let (own, taken) = (metadata(job), totals.reserved + totals.working);
    let growths = [[taken, taken + own], [totals.now, totals.now + own]];
    let crowded = || growths.into_iter().find_map(|it| crowded_out(jobs, &nodes, it, |_| true));
    let excess = own
        .excess(taken, &nodes)
        .map(|why| format!("{why}. That is the least, before its data is read"));
    let excess = excess.or_else(|| {
        let other = crowded()?.id();
        Some(format!(
            "its records would take memory that job {other} needs. It would fit once that job \
             has ended, or with old jobs deleted"
        ))
    });
    excess.map_or(Ok(()), |why| Err(Error::no_capacity(format!("the job cannot fit: {why}"))))
}

/// Refuses a submission if the cluster, or its user, has as many jobs as it may keep.
pub(super) fn check_number_of_jobs(jobs: &Jobs, submission: &Submission) -> Result<()> {
    for (owner, divisor) in [(Some(&submission.user), USERS_TO_FILL), (None, 1)] {
        let owned = |job: &&Job| owner.is_none_or(|owner| job.submission().user == *owner);
        let jobs = jobs.values().filter(owned);
        let dropped = jobs.clone().filter(|job| job.progress().dropped.is_some()).count();
        let (count, bytes) =
            (jobs.clone().count(), jobs.map(|job| job.submission_bytes()).sum::<usize>());
        let most_jobs = MAX_JOBS.min(MAX_JOBS / divisor + dropped.min(MAX_DROPPED_JOBS));
        let most_bytes = MAX_SUBMISSIONS_BYTES / divisor;
        if count >= most_jobs || bytes >= most_bytes {
            return Err(Error::no_capacity(format!(
                "{} has {count} jobs, whose options and lists of files take {}. The limits are \
                 {most_jobs} jobs and {}; delete some old jobs",
                owner.map_or("the cluster", String::as_str),
                ByteSize(bytes as u64),
                ByteSize(most_bytes as u64)
            )));
        }
    }
    Ok(())
}

/// Refuses a job if its messages would be too long with data of this shape. Call it before
/// [`Job::needs`], which takes memory in proportion to the shape.
pub(super) fn check_shape(cluster: &Cluster, job: &Job, shape: Shape) -> Result<()> {
    let parent_blocks = job.parent().map_or(0, |parent| parent.blocks.len());
    let nodes = cluster.members.iter().map(|member| &member.spec);
    check_messages(&job.submission().config, shape, parent_blocks, job.submission_bytes(), nodes)
}
