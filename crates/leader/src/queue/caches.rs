//! Drops archived models from the nodes, oldest first, when their disk or their metadata is needed.
//!
//! No job is refused for that room, but one that needs it is admitted only once it has been made.

use std::collections::BTreeSet;

use rotamax_base::JobScope;
use rotamax_planner::{Concessions, Metadata, Verdict};
use rotamax_wire::{JobId, record::Dropped};

use super::{
    JobQueue,
    admission::{Judge, Judgement},
    capacity::reservations_fit,
    limits::MAX_DROPPED_JOBS,
};
use crate::{cluster::Cluster, job::Job, membership::Member};

/// Every review visits every object, so the caches but for the newest have at most this many.
const MAX_CACHED_OBJECTS: usize = 50_000;
/// Until its cache is dropped, a job counts towards its owner's limit of jobs.
const MAX_CACHES: usize = 250;
/// The caches may have this share of the metadata that admission allows.
const MAX_SHARE_OF_METADATA: f64 = 0.125;

impl JobQueue {
    /// Call it at each review, before the jobs list the objects that they want.
    pub(super) fn review_caches(&mut self, cluster: &mut Cluster) {
        let lenders = BTreeSet::from_iter(self.iter().flat_map(Job::lenders));
        self.iter_mut().for_each(|job| job.set_lent(lenders.contains(&job.id())));
        if !self.iter().any(Job::has_cache) {
            return;
        }
        while self.caches_burden_the_leader(cluster) && self.drop_oldest_cache_if(|_| true) {}
        if !reservations_fit(&self.jobs, cluster) {
            self.drop_a_cache();
        }
        let is_short = |it: &Member| cluster.members.is_crowded(it) || it.room_for_caches() < 0;
        let short = cluster.members.staying().filter(|it| is_short(it));
        let short = BTreeSet::from_iter(short.map(|it| it.name().clone()));
        if !short.is_empty() && !self.iter().any(Job::is_dropping) {
            self.drop_oldest_cache_if(|job| {
                let mut nodes =
                    job.cached_objects().flat_map(|it| cluster.replicas.storage_nodes(it));
                nodes.any(|node| short.contains(node))
            });
        }
    }

    fn caches_burden_the_leader(&self, cluster: &Cluster) -> bool {
        let caches = self.jobs.values().filter(|job| job.has_cache() && !job.is_dropping());
        let objects = caches.clone().rev().skip(1).map(|job| job.cached_objects().count());
        let metadata: Metadata = caches.clone().map(Job::cache_metadata).sum();
        let nodes = Vec::from_iter(cluster.members.iter().map(|member| &member.spec));
        objects.sum::<usize>() > MAX_CACHED_OBJECTS
            || caches.count() > MAX_CACHES
            || metadata.share_of_limit(&nodes) > MAX_SHARE_OF_METADATA
    }

    /// Puts off admitting a job until the caches whose disk it needs have gone, because they can go only while
    /// the archive answers. Returns `None` while one is being dropped.
    pub(super) fn once_caches_have_gone(
        &mut self,
        cluster: &Cluster,
        id: JobId,
        (verdict, concessions): (Verdict, Concessions),
    ) -> Option<Verdict> {
        let admits = |verdict: &Verdict| matches!(verdict, Verdict::Fits | Verdict::Later(_));
        let job = &self.jobs[&id];
        if !admits(&verdict) || job.is_admitted() || !self.iter().any(Job::gives_way) {
            return Some(verdict);
        }
        let judge = || Judge::beside_caches().verdict(&self.jobs, cluster, job, None);
        match JobScope::enter(Some(id), judge) {
            Some(Judgement::Verdict(it, made)) if admits(&it) && made == concessions => {
                Some(verdict)
            }
            _ if self.drop_a_cache() && !self.iter().any(Job::is_archive_overdue) => None,
            _ => {
                let error = self.iter().filter(|it| it.gives_way()).find_map(Job::archive_error);
                Some(Verdict::Undecided(format!(
                    "the room of archived models, which go once nobody reads them and the archive has \
                     been checked{}",
                    error.map(|error| format!(": {error}")).unwrap_or_default()
                )))
            }
        }
    }

    /// Begins to drop a cache, unless one is being dropped already. Returns whether one is now.
    pub fn drop_a_cache(&mut self) -> bool {
        self.iter().any(Job::is_dropping) || self.drop_oldest_cache_if(|_| true)
    }

    fn drop_oldest_cache_if(&mut self, helps: impl Fn(&Job) -> bool) -> bool {
        let is_spare = |it: &Job| it.has_cache() && !it.is_dropping() && !it.is_being_read();
        self.iter_mut().find(|it| is_spare(it) && helps(it)).map(Job::begin_dropping).is_some()
    }

    /// The jobs to delete because there are too many of which the nodes have nothing. Their models can
    /// still be found in the archive by name.
    pub fn surplus_dropped_jobs(&self) -> impl Iterator<Item = JobId> {
        let has_nothing = |job: &&Job| {
            job.progress().dropped == Some(Dropped::ModelAndData) && !job.progress().kept
        };
        self.jobs.values().rev().filter(has_nothing).skip(MAX_DROPPED_JOBS).map(Job::id)
    }
}
