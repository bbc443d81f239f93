//! The jobs, their order, their shares of the nodes and their disk reservations.
//!
//! Jobs are ordered by their priority, and then by their turn, which interleaves users. That order
//! decides which job starts first, which gets nodes first, and which goes first on full disks.
//!
//! [`JobQueue`] holds the state and acts on the jobs, here and in `dispatch` and `remedies`. The
//! other modules only make decisions:
//! `admission` judges a job, `limits` bounds the metadata, `capacity` adds up the reservations,
//! `shortage` says what to do about full disks, and `shares` divides the nodes. `loans` takes nodes
//! away from slices, for steps that need their memory. `guests` puts short jobs beside others,
//! and `caches` drops archived models from the nodes. `handover` drops more of them for a drain,
//! and `quota` for a user's quota.

mod admission;
mod caches;
mod capacity;
mod dispatch;
mod guests;
mod handover;
mod limits;
mod loans;
mod quota;
mod remedies;
mod scoring;
mod shares;
mod shortage;
#[cfg(test)]
mod tests;
mod uncounted;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::{Error, ErrorKind, Failpoint, JobScope, RELEASE, Result};
use rotamax_ingest::LeastSize;
use rotamax_planner::{Metadata, Verdict};
use rotamax_wire::{
    Failure, FencingToken, JobId, JobView, KeyClaim, NodeName, Source, Submission, record::Progress,
};

pub(crate) use self::limits::MetadataTotals;
use self::{
    admission::{Judge, Judgement},
    loans::Loans,
    shortage::Shortage,
};
use crate::{
    cluster::Cluster,
    ingest::Ingest,
    job::{DurableProgress, Job, JobRecords, Rebuilds},
    repair::{DesiredObjects, Worth},
    training::Training,
};

/// Data that is parsed sooner than this is judged by its exact size, which makes a better refusal.
const JUDGE_PARSED_ROWS_AFTER: Duration = Duration::from_millis(1500);
/// Judging a job takes time for each of its blocks and each node. One call to [`JobQueue::admit`]
/// goes through about this many, so that no queue is long enough to cost the leader its lease.
const MAX_BLOCKS_JUDGED: u64 = 500_000;
/// A job that should fit is refused if the nodes have been unable to save its files for this many
/// repair delays, while they were all up and no other job was writing.
const REPAIR_DELAYS_FOR_A_FILE_SYSTEM: u32 = 20;
/// A job that does not fit on the nodes that are up takes about this many checks more to judge.
const CHECKS_FOR_ADVICE: u64 = 32;
/// The most epochs in the list of all jobs, which has to fit in one message.
const MAX_LISTED_EPOCHS: usize = 16_000;
/// A small leader lists only one epoch for each so many bytes of its memory.
const MEMORY_PER_LISTED_EPOCH: u64 = 16 << 10;
/// For the same reason, only this many of the newest jobs are listed with their longer texts.
const MAX_JOBS_LISTED_IN_FULL: usize = 250;

/// Every job that has been submitted and not deleted, by its number.
type Jobs = BTreeMap<JobId, Job>;

/// Decides which jobs run, and advances them.
///
/// Whenever something has happened, the leader calls [`collect`](Self::collect),
/// [`admit`](Self::admit) and [`dispatch`](Self::dispatch), in that order. A few times a second it
/// also calls [`review`](Self::review) before the dispatch, and
/// [`find_stalled`](Self::find_stalled) after it.
#[derive(Default)]
pub(crate) struct JobQueue {
    jobs: Jobs,
    /// The jobs that may have something to do before the next review. No other is advanced, so old jobs
    /// add nothing to the cost of an event.
    awake: BTreeSet<JobId>,
    /// Present from when the disks are found full until the first job has made progress.
    shortage: Option<Shortage>,
    /// The jobs that went first in a shortage and could not use their turn, each with when that was
    /// and how far it had got. They go last in the next shortages, until they have got further.
    passed_over: BTreeMap<JobId, (Duration, DurableProgress)>,
    loans: Loans,
    /// Whether a job has been left without a verdict, because it fits only once old events are dropped.
    needs_spare_metadata: bool,
}

/// Jobs are served in ascending order of this.
fn place_in_queue(job: &Job) -> impl Ord + use<> {
    (job.submission().priority, job.progress().turn, job.id())
}

impl JobQueue {
    pub fn get(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id)
    }

    pub fn get_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.jobs.get_mut(&id).inspect(|_| _ = self.awake.insert(id))
    }

    /// Every job, the oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Job> {
        self.wake_all();
        self.jobs.values_mut()
    }

    /// Every job that is not [idle](Job::is_idle), and perhaps others.
    pub fn awake(&self) -> impl Iterator<Item = &Job> + Clone {
        self.awake.iter().map(|id| &self.jobs[id])
    }

    /// Call it before a round that has a review.
    pub fn wake_all(&mut self) {
        if self.awake.len() < self.jobs.len() {
            self.awake = self.jobs.keys().copied().collect();
        }
    }

    /// Call it after each round.
    pub fn let_idle_jobs_sleep(&mut self) {
        self.awake.retain(|id| !self.jobs[id].is_idle());
    }

    pub fn insert(&mut self, job: Job) {
        self.awake.insert(job.id());
        self.jobs.insert(job.id(), job);
    }

    /// Takes a job out of the queue. The caller then calls [`Job::delete`] on it.
    pub fn remove(&mut self, id: JobId) -> Option<Job> {
        self.awake.remove(&id);
        self.jobs.remove(&id)
    }

    /// The drivers of all the jobs that are running laps.
    pub fn trainings(&self) -> impl Iterator<Item = &Training> {
        self.awake().filter_map(Job::training)
    }

    /// The status of every job. It is shortened if it would not fit in one message, or be too large
    /// for a leader with this much memory.
    pub fn list(&self, memory_bytes: u64) -> Vec<JobView> {
        let most = (memory_bytes / MEMORY_PER_LISTED_EPOCH).min(MAX_LISTED_EPOCHS as u64) as usize;
        let epochs: usize = self.iter().map(|job| job.progress().committed_epoch as usize).sum();
        let share = if epochs > most { (most / self.jobs.len()).max(1) } else { usize::MAX };
        let view = |job: &Job| {
            let mut view = JobView { first_bad_rows: Vec::new(), ..job.view() };
            view.epochs.drain(..view.epochs.len().saturating_sub(share));
            view.epochs.shrink_to_fit();
            view
        };
        let mut jobs: Vec<JobView> = self.iter().map(view).collect();
        let older = jobs.len().saturating_sub(MAX_JOBS_LISTED_IN_FULL);
        for job in &mut jobs[..older] {
            (job.options, job.sources, job.warnings) = Default::default();
        }
        jobs
    }

    /// The turn of a user's next job. It is one after that of their last active job, or else that
    /// of the job at the front. So one user's ten jobs do not hold back another's first, and a user
    /// gains nothing by having been idle.
    pub fn next_turn(&self, user: &str) -> u64 {
        let active = || self.iter().filter(|job| job.is_active());
        let own = active().filter(|job| job.submission().user == user);
        let front = active().map(|job| job.progress().turn).min().unwrap_or(0);
        own.map(|job| job.progress().turn + 1).max().unwrap_or(front)
    }

    /// The jobs that are awake and pass the filter, in the order in which they are served.
    fn in_order(&self, include: impl Fn(&Job) -> bool) -> Vec<JobId> {
        let mut jobs: Vec<&Job> = self.awake().filter(|job| include(job)).collect();
        jobs.sort_by_key(|job| place_in_queue(job));
        jobs.into_iter().map(Job::id).collect()
    }

    fn job_mut(&mut self, id: JobId) -> &mut Job {
        self.get_mut(id).expect("the number was taken from the queue")
    }

    /// Runs one step for each job that is awake. Its tasks, and any crash, are charged to that job.
    pub fn for_each(&mut self, mut step: impl FnMut(&mut Job)) {
        for id in &self.awake {
            let job = self.jobs.get_mut(id).expect("a job that is removed is not awake");
            JobScope::enter(Some(job.id()), || {
                let is_faulty = Failpoint::FaultyJobs.is_on() && job.id() == 3 && job.is_active();
                assert!(!(is_faulty && job.data().is_some()), "the failpoint of job 3");
                step(job)
            });
        }
    }

    /// Refuses a submission if the cluster, or its user, has as many jobs as it may keep.
    pub fn check_number_of_jobs(&self, submission: &Submission) -> Result<()> {
        limits::check_number_of_jobs(&self.jobs, submission)
    }

    /// Refuses a new job if the nodes have no memory for the records with which it is submitted.
    pub fn check_first_records(&self, cluster: &Cluster, job: &Job) -> Result<()> {
        limits::check_first_records(&self.jobs, cluster, job)
    }

    /// Adds up all the metadata that the cluster has, and has promised room for.
    pub fn metadata(&self, cluster: &Cluster) -> MetadataTotals {
        MetadataTotals::new(&self.jobs, cluster, cluster.members.len())
    }

    /// The newest of a user's jobs that have this key.
    pub fn newest_with_key(&self, user: &str, key: u64) -> Option<&Job> {
        self.jobs.values().rfind(|it| it.submission().key == key && it.submission().user == user)
    }

    /// How far a job keeps its key. One that has failed gives it up, unless trying again is useless.
    pub fn claim_of(&self, cluster: &Cluster, job: &Job) -> KeyClaim {
        let Progress { failure: Some(failure), failed_in_release, .. } = job.progress() else {
            return KeyClaim::Held;
        };
        // Files that the nodes read may fail for reasons outside them, such as a store's permissions.
        let has_bad_upload = failure.kind == ErrorKind::BadInput
            && matches!(job.submission().source, Source::Uploaded(_))
            && failed_in_release.as_deref() == Some(RELEASE)
            && job.submission().config.recipe == rotamax_algorithm::RECIPE;
        match has_bad_upload || Judge::default().refuses_again(&self.jobs, cluster, job) {
            true => KeyClaim::OnlyForRepeats,
            false => KeyClaim::Released,
        }
    }

    /// Fails if a job that has not been submitted yet is certain to be refused. `sampled` is what
    /// its client has found in the files, and `upload_bytes` is the least that it would send.
    pub fn check_size(
        &self,
        cluster: &Cluster,
        submission: &Submission,
        sampled: LeastSize,
        upload_bytes: u64,
    ) -> Result<()> {
        // A submission that is repeated must not be refused for the capacity that its own job takes.
        let holder = self.newest_with_key(&submission.user, submission.key);
        if holder.is_some_and(|job| job.progress().failure.is_none()) {
            return Ok(());
        }
        let source = match (submission.bounds.is_empty(), sampled == LeastSize::default()) {
            (false, true) => "the declared bounds",
            (false, false) => "the declared bounds and a sample of the files",
            (true, true) => "the sizes of the files",
            (true, false) => "a sample of the files",
        };
        // Real jobs are numbered from 1.
        let records = JobRecords::new(submission.clone(), Progress::default());
        let job = Job::submitted(0, records, cluster);
        // The numbers are the client's, and there is no job yet to charge a crash to. Nothing is
        // changed here, so it is safe to carry on after a panic.
        let refusal = JobScope::catch(None, || {
            Judge::default().early_refusal(
                (&self.jobs, cluster),
                &job,
                sampled,
                upload_bytes,
                source,
            )
        });
        refusal.map_err(|panic| Error::internal(panic.message()))?.map_or(Ok(()), Err)
    }

    /// The disk that a user's jobs keep or have reserved. Every copy counts.
    pub fn bytes_of(&self, cluster: &Cluster, user: &str) -> u64 {
        capacity::bytes_of_user(&self.jobs, cluster, user, None, &mut Default::default())
    }

    /// The error for a client whose next piece of `bytes` fits on fewer than `replicas` machines.
    pub fn lack_of_capacity_for_upload(
        &self,
        cluster: &Cluster,
        bytes: u64,
        replicas: u8,
    ) -> Error {
        capacity::lack_of_capacity_for_upload(&self.jobs, cluster, bytes, replicas)
    }

    /// Starts the jobs again that are reading local parts, because a node's name no longer says which
    /// machine has the files that it listed.
    pub fn list_local_parts_again(&mut self, cluster: &mut Cluster) {
        self.for_each(|job| {
            if job.is_reading_local_parts() {
                job.stop(cluster);
            }
        });
    }

    /// Takes in what the nodes have finished for every job.
    pub fn collect(&mut self, cluster: &mut Cluster) {
        let threads = cluster.members.up().map(|member| member.spec.threads).sum();
        let urgencies = self.awake().map(|job| (job.id(), job.urgency(threads)));
        cluster.tasks.begin_round(urgencies.collect());
        for training in self.trainings().filter(|it| it.is_short()) {
            let members = training.nodes().filter_map(|node| cluster.members.get(node));
            members.for_each(|member| cluster.tasks.claim_cores(training.job(), member));
        }
        self.for_each(|job| collect_if_recorded(job, cluster));
    }

    /// Runs the laps of the jobs that were training, for a new leader that has not settled yet.
    /// That is harmless whatever the missing nodes have, because nothing is committed, removed or
    /// taken for lost until the leader has settled.
    pub fn resume_training(&mut self, cluster: &mut Cluster) {
        self.for_each(|job| {
            if job.is_active() && job.progress().committed_epoch > 0 {
                job.collect(cluster);
            }
        });
        let shares = self.shares(cluster);
        self.share_nodes(cluster, &shares);
        self.for_each(|job| job.dispatch(cluster));
    }

    /// Refuses, queues or starts each job whose size is known and that has not started yet.
    /// `quota_bytes` gives a user's quota, if they have one.
    ///
    /// Judging is slow, so the queued jobs are judged again only if `review_is_due`, or if there is
    /// a new job to place among them. In a very long queue, those near the end are not judged again
    /// until they have moved up. Returns whether it has stopped early, and must be called again soon.
    pub fn admit(
        &mut self,
        cluster: &mut Cluster,
        review_is_due: bool,
        quota_bytes: impl Fn(&str) -> Option<u64>,
    ) -> bool {
        let awaits_start =
            |job: &Job| job.is_active() && !job.progress().started && !job.is_on_trial();
        let ids = self.in_order(|job| awaits_start(job) && job.shape().is_some());
        if !review_is_due && ids.iter().all(|id| self.jobs[id].is_queued()) {
            return false;
        }
        let nodes = cluster.members.len() as u64;
        let all_blocks: u64 = self.iter().map(|job| job.blocks() + nodes).sum();
        let (mut judge, mut is_blocked) = (Judge::default(), false);
        // The blocks that have been gone through for verdicts, and for new ledgers after changes.
        let (mut judged, mut added_up) = (0, 0);
        for id in ids {
            let job = &self.jobs[&id];
            let stays_queued = job.is_deferred() || (job.is_admitted() && is_blocked);
            if judged > MAX_BLOCKS_JUDGED && stays_queued {
                continue;
            }
            if added_up > MAX_BLOCKS_JUDGED {
                return true;
            }
            judged += job.blocks()
                + nodes * if cluster.members.are_all_up() { 1 } else { CHECKS_FOR_ADVICE };
            let quota_bytes = quota_bytes(&job.submission().user);
            let judgement =
                JobScope::enter(Some(id), || judge.verdict(&self.jobs, cluster, job, quota_bytes));
            let (verdict, concessions) = match judgement {
                None => continue,
                Some(Judgement::Verdict(verdict, concessions)) => (verdict, concessions),
                Some(Judgement::Trial(_)) if is_blocked => {
                    (Verdict::Undecided("its turn".to_owned()), Default::default())
                }
                Some(Judgement::Trial(refusal)) => {
                    self.job_mut(id).put_on_trial(refusal);
                    JobScope::enter(Some(id), || collect_if_recorded(self.job_mut(id), cluster));
                    continue;
                }
            };
            if matches!(verdict, Verdict::Never(_))
                && self.fits_without_spare_metadata(cluster, id, quota_bytes)
            {
                self.needs_spare_metadata = true;
                continue;
            }
            let Some(verdict) = self.once_cached_rows_fit(cluster, id, verdict, quota_bytes) else {
                continue;
            };
            let Some(verdict) = self.once_caches_have_gone(cluster, id, (verdict, concessions))
            else {
                continue;
            };
            let job = &self.jobs[&id];
            let is_change = match &verdict {
                Verdict::Undecided(_) => !job.is_queued(),
                Verdict::Fits if !is_blocked => true,
                _ => !job.is_admitted(),
            };
            if is_change {
                (judge, added_up) = (Judge::default(), added_up + all_blocks);
            }
            let job = self.job_mut(id);
            let waiting_for = match verdict {
                Verdict::Never(error) if !job.is_admitted() => {
                    job.fail(cluster, error);
                    continue;
                }
                // It does not block the queue, since it may be waiting for jobs behind it, or for nodes.
                Verdict::Undecided(why) if !job.is_admitted() => {
                    job.defer(why);
                    continue;
                }
                // In these two cases, nodes have been lost since it was admitted.
                Verdict::Undecided(why) => Some(why),
                Verdict::Never(error) => Some(format!("more capacity: {error}")),
                Verdict::Later(why) => {
                    is_blocked = true;
                    Some(why)
                }
                Verdict::Fits => is_blocked.then(|| "its turn".to_owned()),
            };
            job.concede(concessions);
            job.admit(cluster, waiting_for);
            if job.progress().started {
                // No task of the job is running, so no report would come to set it going.
                // Its metadata takes memory from the nodes before any of that is given to its tasks.
                self.set_overhead(cluster);
                JobScope::enter(Some(id), || collect_if_recorded(self.job_mut(id), cluster));
            }
        }
        false
    }

    /// Whether a job that is about to be refused would not be, if the audit log and the caches gave way to it.
    fn fits_without_spare_metadata(
        &self,
        cluster: &mut Cluster,
        id: JobId,
        quota_bytes: Option<u64>,
    ) -> bool {
        let job = &self.jobs[&id];
        let judge = |cluster: &Cluster| {
            JobScope::enter(Some(id), || {
                Judge::default().verdict(&self.jobs, cluster, job, quota_bytes)
            })
        };
        !job.is_admitted()
            && (cluster.spare_metadata != Metadata::default() || self.iter().any(Job::has_cache))
            && !matches!(
                cluster.without_spare_metadata(judge),
                Some(Judgement::Verdict(Verdict::Never(_), _))
            )
    }

    /// Whether [`Self::admit`] has found a job, since the last call, that waits for old events to be dropped.
    pub fn take_need_of_spare_metadata(&mut self) -> bool {
        std::mem::take(&mut self.needs_spare_metadata)
    }

    /// Returns an admitted job that would no longer fit in the nodes' memory if what is held beside
    /// the jobs' own metadata grew from the first of these amounts to the second.
    pub fn crowded_out(
        &self,
        cluster: &Cluster,
        totals: MetadataTotals,
        growth: [Metadata; 2],
    ) -> Option<JobId> {
        let nodes = Vec::from_iter(cluster.members.iter().map(|member| &member.spec));
        let beside = |taken: Metadata| {
            let growth = growth.map(|it| taken.without(totals.other) + it);
            limits::crowded_out(&self.jobs, &nodes, growth, |_| true)
        };
        beside(totals.now).or_else(|| beside(totals.reserved + totals.working)).map(Job::id)
    }

    /// Takes the memory for the metadata out of what the nodes can give to tasks, and returns the
    /// totals. Call it when they may have grown.
    pub fn set_overhead(&self, cluster: &mut Cluster) -> MetadataTotals {
        let totals = self.metadata(cluster);
        cluster.jobs_metadata = totals.now.without(cluster.other_metadata);
        cluster.members.set_overhead((totals.now + totals.pinned).overhead(cluster.members.len()));
        totals
    }

    /// Returns the objects that the jobs need, and starts to rebuild those that are lost. Jobs are
    /// refused and pre-empted first, so that what they drop is removed in the same review.
    pub fn review(&mut self, cluster: &mut Cluster) -> DesiredObjects {
        self.refuse_partly_parsed_jobs(cluster);
        self.judge_uncounted_jobs(cluster);
        cluster
            .members
            .set_largest_object_bytes(capacity::largest_object_bytes(&self.jobs, cluster));
        self.review_caches(cluster);
        self.handle_shortage(cluster);
        let (mut desired, mut rebuilds) = (DesiredObjects::default(), Rebuilds::default());
        self.for_each(|job| job.promise_rebuilds(cluster, &mut rebuilds));
        self.for_each(|job| {
            job.declare_worth(&mut desired);
            job.review(cluster, &mut desired, &mut rebuilds);
        });
        desired.set_worth(Worth::Irreplaceable);
        self.for_each(|job| job.keep_objects_if_damaged(cluster, &mut desired));
        desired
    }

    /// Fails each job whose files are being parsed, if the rows that it has already cannot fit.
    fn refuse_partly_parsed_jobs(&mut self, cluster: &mut Cluster) {
        let judge = Judge::default();
        let refusal = |cluster: &Cluster, job: &Job| {
            let rows = job.rows_parsed_after(JUDGE_PARSED_ROWS_AFTER, cluster.now);
            let size = LeastSize::of_rows(rows.filter(|&rows| rows > 0)?);
            let source = "the part that has been read";
            let error = judge.early_refusal((&self.jobs, cluster), job, size, 0, source)?;
            Some((job.id(), size.shape(&job.submission().bounds), error))
        };
        let refusals =
            |cluster: &Cluster| Vec::from_iter(self.iter().filter_map(|job| refusal(cluster, job)));
        for (id, shape, error) in cluster.without_spare_metadata(refusals) {
            self.job_mut(id).fail_at_size(cluster, error, Some(shape));
        }
    }

    /// Decides on each job whose data has only been measured, because the nodes could not count it.
    /// It is refused with advice, unless they lacked only disk and it or its counts should have fitted.
    /// It then tries again.
    fn judge_uncounted_jobs(&mut self, cluster: &mut Cluster) {
        let sizes = self.iter().filter_map(|job| Some((job.id(), job.largest_size()?)));
        for (id, size) in Vec::from_iter(sizes) {
            let lacks_memory = size.too_large.is_some();
            let verdict = (lacks_memory || cluster.members.are_all_up()).then(|| {
                let job = &self.jobs[&id];
                JobScope::enter(Some(id), || uncounted::verdict(&self.jobs, cluster, job, &size))
            });
            let has_space = !lacks_memory && capacity::has_space_for_counts(cluster, size.measured);
            let is_alone = self.iter().all(|job| job.id() == id || !job.is_writing());
            let job = self.job_mut(id);
            let lack = job.unadmitted_ingest().and_then(Ingest::end_sizing);
            let patience = REPAIR_DELAYS_FOR_A_FILE_SYSTEM * cluster.timeouts.repair_delay();
            match (verdict, lack) {
                (Some(Verdict::Never(error)), _) if !has_space => job.fail(cluster, error),
                (Some(_), Some((since, error))) if is_alone && cluster.now > since + patience => {
                    let error = Error::no_capacity(format!(
                        "the nodes' --disk has space to read the job, but they cannot save its files \
                         ({error}). Check that their file systems have that much space"
                    ));
                    job.fail(cluster, error)
                }
                _ => {}
            }
        }
    }

    /// Has every active job say that it is waiting for this.
    pub fn hold_up_all(&mut self, reason: &str) {
        let active = self.jobs.values_mut().filter(|job| job.is_active());
        active.for_each(|job| job.set_waiting_for(Some(reason.to_owned())));
    }

    /// Updates which jobs are shown as stalled.
    pub fn find_stalled(&mut self, cluster: &mut Cluster) {
        let mut running = cluster.tasks.jobs_with_running_tasks();
        let shortage = self.shortage.as_ref();
        let blocked = shortage.and_then(|it| it.blocked_job(cluster.timeouts.repair_delay()));
        running
            .retain(|&id| Some(id) != blocked && !self.get(id).is_some_and(Job::is_seeking_files));
        let any_started = self.iter().any(|job| job.is_active() && job.progress().started);
        for (id, job) in &mut self.jobs {
            // A queued job is not blocked while it has another's end to wait for.
            let is_unblocked = running.contains(id) || (job.is_queued() && any_started);
            job.check_for_stall(cluster, is_unblocked, !running.is_empty());
        }
    }

    /// Fails the job of a task that has panicked. Tasks are deterministic, so it would panic again
    /// on any other node.
    pub fn fail_job_if_panicked(
        &mut self,
        cluster: &mut Cluster,
        token: FencingToken,
        node: &NodeName,
        failure: &Failure,
    ) {
        if failure.error.kind == ErrorKind::Internal
            && let Some(job) = cluster.tasks.job_of(token).and_then(|id| self.get_mut(id))
        {
            job.take_panic(cluster, failure.error.clone().at(node));
        }
    }
}

/// A job's work begins only once the job is in etcd. Otherwise, if that work crashed this leader,
/// the next would have no job to count the crash against, and would accept the submission again.
fn collect_if_recorded(job: &mut Job, cluster: &mut Cluster) {
    if !cluster.log.unrecorded_jobs().contains(&job.id()) {
        job.collect(cluster);
    }
}
