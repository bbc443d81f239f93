//! Holds users to their quotas where a job's own reservation, which `admission` checks, does not.
//!
//! An archived job's rows count towards no quota while their files could give them again. But the files may be
//! replaced at any time, and the rows then stay for good. So a user's caches may hold only as many rows as would fit
//! in the quota if they all stayed.

use rotamax_base::{ByteSize, Error, Result};
use rotamax_planner::Verdict;
use rotamax_wire::JobId;

use super::{JobQueue, admission, capacity::bytes_of_user};
use crate::{
    cluster::Cluster,
    job::{Counted, Job},
};

impl JobQueue {
    /// Drops the oldest caches of a job's owner, if their rows and the job would not fit in the quota together. The
    /// job is refused if too many of those rows must stay. Returns `None` while the nodes are finding that out.
    pub(super) fn once_cached_rows_fit(
        &mut self,
        cluster: &Cluster,
        id: JobId,
        verdict: Verdict,
        quota_bytes: Option<u64>,
    ) -> Option<Verdict> {
        let job = &self.jobs[&id];
        let owner = job.submission().user.clone();
        let admits = matches!(verdict, Verdict::Fits | Verdict::Later(_)) && !job.is_admitted();
        let matters = admits && self.caches_of(&owner).next().is_some();
        let Some((quota, shape)) = quota_bytes.zip(job.shape()).filter(|_| matters) else {
            return Some(verdict);
        };
        let counted = &mut Counted::default();
        let (need, mut used) =
            admission::need_and_use(&self.jobs, cluster, job, &job.needs(shape), counted);
        // Its need covers any rows that it has taken from another job.
        job.row_bytes(counted);
        // Rows that several caches share go only with the newest of them.
        let caches = self.caches_of(&owner).rev().map(|it| (it.id(), it.row_bytes(counted)));
        let mut caches = Vec::from_iter(caches);
        used += caches.iter().map(|(_, bytes)| bytes).sum::<u64>();
        let mut is_known = true;
        while need.saturating_add(used) > quota {
            let Some((oldest, bytes)) = caches.pop() else {
                return Some(Verdict::Never(admission::over_quota(&owner, need, used, quota)));
            };
            let rows_go = self.job_mut(oldest).give_up_rows(cluster);
            is_known &= rows_go.is_some();
            used -= if rows_go == Some(false) { 0 } else { bytes };
        }
        is_known.then_some(verdict)
    }

    /// Fails if marking the job with `keep`, which makes its cache stay, would take its owner over their quota.
    pub fn check_quota_to_keep(&self, cluster: &Cluster, job: &Job, quota: u64) -> Result<()> {
        let (owner, counted) = (&job.submission().user, &mut Counted::default());
        let used = bytes_of_user(&self.jobs, cluster, owner, None, counted);
        let need = job.cache_bytes(counted);
        if need == 0 || need.saturating_add(used) <= quota {
            return Ok(());
        }
        let [need, used, quota] = [need, used, quota].map(ByteSize);
        Err(Error::over_quota(format!(
            "keeping job {} on the nodes is over the quota of {owner}: it needs a further {need} of \
             disk, their jobs take {used}, and the quota is {quota}. Its model stays in the archive. \
             Delete some jobs, or ask an admin to raise the quota",
            job.id()
        )))
    }

    /// Fails if the models that a new scoring job would hold take its owner over their quota. As with a parent,
    /// their copies stay even if their jobs are deleted. The owner's own models add nothing.
    pub fn check_quota_to_score(&self, cluster: &Cluster, job: &Job, quota: u64) -> Result<()> {
        let (owner, counted) = (&job.submission().user, &mut Counted::default());
        let used = bytes_of_user(&self.jobs, cluster, owner, None, counted);
        for own in self.caches_of(owner) {
            own.cache_bytes(counted);
        }
        match job.parent_bytes(counted) {
            need if need == 0 || need.saturating_add(used) <= quota => Ok(()),
            need => Err(admission::over_quota(owner, need, used, quota)),
        }
    }

    /// A user's jobs that give way, oldest first.
    fn caches_of(&self, user: &str) -> impl DoubleEndedIterator<Item = &Job> {
        self.jobs.values().filter(move |job| job.submission().user == user && job.gives_way())
    }
}
