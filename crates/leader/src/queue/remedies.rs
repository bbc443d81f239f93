//! Does to the jobs what `shortage` has decided about full disks.

use rotamax_base::{ByteSize, Error};
use rotamax_wire::JobId;

use super::{
    JobQueue, capacity, place_in_queue,
    shortage::{Remedy, Shortage},
};
use crate::{
    cluster::Cluster,
    job::{DiskWait, Job},
};

impl JobQueue {
    /// Starts, continues or ends a shortage of disk, and tells every job how that affects it.
    pub(super) fn handle_shortage(&mut self, cluster: &mut Cluster) {
        for job in self.jobs.values_mut() {
            if job.restart_refused_reading() {
                announce_start_over(cluster, job.id());
            }
        }
        let jobs = &self.jobs;
        let is_full_for = |job: &Job| {
            job.is_refused_disk() || cluster.members.disks().are_full(job.submission().replicas)
        };
        let lasts = |shortage: &Shortage| {
            let job = jobs.get(&shortage.job());
            job.is_some_and(|job| job.is_writing() && !shortage.is_over(job.durable_progress()))
        };
        let passed_over = &mut self.passed_over;
        passed_over
            .retain(|id, (_, then)| jobs.get(id).is_some_and(|it| it.durable_progress() == *then));
        let mut shortage = self.shortage.take().filter(lasts);
        let passed = shortage.take_if(|shortage| {
            let job = &jobs[&shortage.job()];
            let is_held_up = !is_full_for(job) && job.is_held_up(cluster);
            shortage.must_pass_on(cluster.now, is_held_up, cluster.timeouts.repair_delay())
        });
        passed_over
            .extend(passed.map(|it| (it.job(), (cluster.now, jobs[&it.job()].durable_progress()))));
        let mut shortage = shortage.or_else(|| {
            let writing = jobs.values().filter(|job| job.is_writing());
            let passed_at = |job: &Job| passed_over.get(&job.id()).map(|(at, _)| *at);
            let first = writing
                .min_by_key(|job| (passed_at(job), !job.is_admitted(), place_in_queue(job)))?;
            is_full_for(first)
                .then(|| Shortage::new(first.id(), first.durable_progress(), cluster.now))
        });
        if let Some(shortage) = &mut shortage {
            let is_full = is_full_for(&jobs[&shortage.job()]);
            let remedy = shortage.observe(cluster.now, is_full, cluster.timeouts.repair_delay());
            if let Some(remedy) = remedy {
                self.apply_remedy(cluster, shortage, remedy);
            }
            if is_full && shortage.preempts() {
                shortage.set_reason(capacity::why_full(&self.jobs, cluster, shortage.job()));
            }
        }
        for job in self.jobs.values_mut().filter(|job| !job.is_scoring()) {
            let wait: Option<DiskWait> = shortage.as_ref().and_then(|it| it.wait_of(job.id()));
            job.set_disk_wait(cluster, wait);
        }
        self.shortage = shortage;
    }

    fn apply_remedy(&mut self, cluster: &mut Cluster, shortage: &Shortage, remedy: Remedy) {
        let id = shortage.job();
        if remedy == Remedy::Preempt {
            cluster
                .log
                .announce(format!("job {id}: pre-empts the other jobs, as the disks are full"));
        }
        let lacking_bytes = self.fail_jobs_without_reservations(cluster, id);
        let job = self.job_mut(id);
        if remedy == Remedy::Preempt || lacking_bytes > 0 || !job.is_writing() {
            return;
        }
        if let Some(ingest) = job.unadmitted_ingest() {
            return ingest.begin_sizing(cluster, false, Error::no_capacity("the disks stay full"));
        }
        announce_start_over(cluster, id);
        job.stop(cluster);
    }

    /// Fails the newest jobs that use disk which is reserved for job `id`, until it has enough.
    /// Returns how much it still lacks, which only more nodes can give it.
    fn fail_jobs_without_reservations(&mut self, cluster: &mut Cluster, id: JobId) -> u64 {
        // If a node is down, the disk that is lacking may come back with it.
        let are_all_up = cluster.members.are_all_up();
        loop {
            let lacking = capacity::lacking_bytes(&self.jobs, cluster, id);
            let mut newest_first =
                self.jobs.values_mut().rev().filter(|_| lacking > 0 && are_all_up);
            let found = newest_first.find_map(|job| Some((job.unreserved_use()?, job)));
            let Some((problem, job)) = found else { return lacking };
            let error = Error::no_capacity(format!(
                "the job cannot fit: {problem}. It would fit with at least {} more: add disk or \
                 nodes, or delete jobs",
                ByteSize(lacking)
            ));
            job.fail(cluster, error);
        }
    }
}

fn announce_start_over(cluster: &mut Cluster, id: JobId) {
    cluster.log.announce(format!("job {id}: starts its step again, to free its temporary files"));
}
