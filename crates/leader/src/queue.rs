//! Which jobs run, and on how many nodes.
//!
//! Jobs are ordered by their priority, and then by their turn, which interleaves users. A node
//! holds one slice at a time, so jobs that run together share the nodes out. None is given more
//! than would make it faster.

use std::collections::BTreeSet;

use rotamax_base::{ByteSize, JobScope};
use rotamax_planner::{Needs, Verdict, admit};
use rotamax_wire::{JobId, NodeName, NodeSpec};

use crate::{
    Leader,
    job::Job,
    membership::Member,
    training::{Offer, Training},
};

struct Share {
    job: JobId,
    /// The fewest nodes that can hold its data, and the most that would make it faster.
    unit: usize,
    useful: usize,
    nodes: usize,
}

impl Leader {
    fn in_turn(&self, include: impl Fn(&Job) -> bool) -> Vec<JobId> {
        let mut jobs: Vec<&Job> = self.jobs.values().filter(|job| include(job)).collect();
        jobs.sort_by_key(|job| job.place_in_queue());
        jobs.into_iter().map(|job| job.id).collect()
    }

    /// One after the user's last job, but not before the job that is now at the front. So one
    /// user's ten jobs do not hold back another's first, and being idle saves up no credit.
    pub(crate) fn next_turn(&self, user: &str) -> u64 {
        let active = || self.jobs.values().filter(|job| job.is_active());
        let own = active().filter(|job| job.submission.user == user);
        let front = active().map(|job| job.progress.turn).min().unwrap_or(0);
        own.map(|job| job.progress.turn + 1).max().unwrap_or(front)
    }

    /// Refuses, queues or starts each job whose data has been sized.
    pub(crate) fn admit_jobs(&mut self) {
        let mut queue_is_blocked = false;
        for id in
            self.in_turn(|job| job.is_active() && !job.progress.started && job.shape().is_some())
        {
            let shape = self.jobs[&id].shape().expect("it was filtered for");
            let excess = self.excess_of_records(&self.jobs[&id]);
            let excess =
                excess.or_else(|| self.excess_of_quota(&self.jobs[&id])).map(Verdict::Never);
            let verdict =
                excess.or_else(|| JobScope::enter(Some(id), || self.verdict(&self.jobs[&id])));
            let (job, cluster) = (self.jobs.get_mut(&id).expect("it exists"), &mut self.cluster);
            let was_admitted = job.progress.shape.is_some();
            job.waiting_for = match verdict {
                None => continue,
                Some(Verdict::Never(error)) if !was_admitted => {
                    job.fail(cluster, error);
                    continue;
                }
                Some(Verdict::Never(error)) => Some(format!("more capacity: {error}")),
                Some(Verdict::Later(why)) => {
                    queue_is_blocked = true;
                    Some(why)
                }
                Some(Verdict::Fits) => queue_is_blocked.then(|| "its turn".to_owned()),
            };
            job.progress.measured = job.measured();
            (job.progress.shape, job.progress.started) = (Some(shape), job.waiting_for.is_none());
            if job.progress.started || !was_admitted {
                job.save_progress(cluster);
            }
            if job.progress.started && !cluster.log.unrecorded_jobs().contains(&id) {
                // No task of the job is running, so no report would come to set it going.
                JobScope::enter(Some(id), || job.collect(cluster));
            }
        }
    }

    /// `None` while a refusal would only be for want of a node that may be restarting.
    fn verdict(&self, job: &Job) -> Option<Verdict> {
        self.verdict_for(job.id, job.needs(job.shape()?))
    }

    /// The verdict on a job if these were its needs, or `None` if it depends on whether a node that
    /// has just gone down comes back.
    pub(crate) fn verdict_for(&self, job: JobId, mut needs: Needs) -> Option<Verdict> {
        let cluster = &self.cluster;
        // Data that is stored already is judged as it would be if it were sent again.
        needs.footprint = needs.footprint.evened().unwrap_or(needs.footprint);
        let judge = |counts: &dyn Fn(&Member) -> bool| {
            let members = cluster.members.iter().filter(|member| counts(member));
            let nodes: Vec<&NodeSpec> = members.map(|member| &member.spec).collect();
            admit(&needs, &nodes, self.taken(Some(job), &nodes))
        };
        let is_restarting = |member: &Member| {
            !member.up && cluster.now < member.down_since + 3 * cluster.timeouts.repair_delay()
        };
        match judge(&|member| member.up) {
            Verdict::Never(_) if cluster.members.iter().any(is_restarting) => {
                let with_them = judge(&|member| member.up || is_restarting(member));
                matches!(with_them, Verdict::Never(_)).then_some(with_them)
            }
            verdict => Some(verdict),
        }
    }

    /// How many jobs this one should expect to share the nodes with, itself included. Jobs that are
    /// submitted together have their data stored one after another. If the first took every node
    /// that it could use, it would soon have to cut its data again, while the last waited for that.
    fn rivals_of(&self, job: &Job) -> usize {
        let size = |job: &Job| job.progress.shape.map_or(0, |shape| shape.data_bytes());
        let is_similar = |other: &&Job| (size(job) / 2..=2 * size(job)).contains(&size(other));
        let is_loading =
            |it: &Job| it.ingest.is_some() && it.data.is_none() && it.waiting_for.is_none();
        let similar = self
            .jobs
            .values()
            .filter(|it| it.is_active() && it.progress.started)
            .filter(is_similar);
        if similar.clone().any(is_loading) { similar.count() } else { 1 }
    }

    /// Gives each job in turn the fewest nodes that it needs, then more to whichever has fewest.
    fn shares(&mut self) -> Vec<Share> {
        let cluster = &self.cluster;
        let mut memories: Vec<u64> =
            cluster.members.up().map(|member| member.spec.memory_bytes).collect();
        memories.sort_unstable();
        let is_alone = self.trainings().count() == 1;
        let (mut shares, mut left) = (Vec::new(), memories.len());
        for id in self.in_turn(|job| job.training.is_some()) {
            let most = memories.len() / self.rivals_of(&self.jobs[&id]);
            let job = self.jobs.get_mut(&id).expect("it exists");
            let inheritance = job.awaited_inheritance();
            let training = job.training.as_mut().expect("it was filtered for");
            training.squeeze_into(&memories);
            let useful =
                if is_alone { left } else { training.useful_nodes(cluster, &job.committed_epochs) };
            let footprint = training.footprint();
            let unit = footprint.length_from_any_of(&memories);
            let has_data = training.can_reach_data(cluster);
            let nodes =
                unit.filter(|&unit| unit <= left && has_data && inheritance.is_none()).unwrap_or(0);
            left -= nodes;
            job.waiting_for = match unit {
                _ if inheritance.is_some() => inheritance,
                _ if !has_data => {
                    Some("example blocks of which every copy is on a node that is down".to_owned())
                }
                None => Some(format!(
                    "more nodes: the {} that are up cannot hold {} of data in memory",
                    memories.len(),
                    ByteSize(footprint.all_slices_bytes())
                )),
                Some(unit) if nodes == 0 => {
                    Some(format!("{unit} nodes, which jobs ahead of it are using"))
                }
                Some(_) => training.waiting_for(cluster, &job.committed_epochs),
            };
            shares.push(Share { job: id, unit: nodes, useful: useful.min(most).max(nodes), nodes });
        }
        share_out(&mut shares, left);
        shares
    }

    /// Moves each job towards its share of the nodes.
    pub(crate) fn share_nodes(&mut self) {
        let shares = self.shares();
        let held = |share: &Share| {
            self.jobs[&share.job].training.as_ref().map_or(0, |it| it.nodes().len())
        };
        let all_held: usize = shares.iter().map(held).sum();
        let lacking: usize = shares.iter().map(|it| it.nodes.saturating_sub(held(it))).sum();
        let others_are_short = all_held + lacking > self.cluster.members.up_count();
        for share in shares {
            let training = self.jobs[&share.job].training.as_ref().expect("it has a share");
            if !training.wants_a_change(share.nodes, others_are_short) {
                continue;
            }
            let (free, last_resort) = self.free_nodes();
            let offer = Offer { free, last_resort, share: share.nodes, others_are_short };
            let job = self.jobs.get_mut(&share.job).expect("it exists");
            let training = job.training.as_mut().expect("it has a share");
            JobScope::enter(Some(share.job), || {
                training.use_nodes(&mut self.cluster, &job.committed_epochs, offer)
            });
        }
    }

    /// The nodes that hold no slice: those that are sound, and those that are better left alone.
    fn free_nodes(&self) -> (Vec<NodeName>, Vec<NodeName>) {
        let cluster = &self.cluster;
        let busy: BTreeSet<&NodeName> = self.trainings().flat_map(Training::nodes).collect();
        let free =
            cluster.members.up().map(|member| member.name()).filter(|name| !busy.contains(name));
        free.cloned().partition(|it| {
            !cluster.members.is_full_time_leader(it)
                && !cluster.members.is_quarantined(&cluster.members[it])
        })
    }

    pub(crate) fn trainings(&self) -> impl Iterator<Item = &Training> {
        self.jobs.values().filter_map(|job| job.training.as_ref())
    }
}

/// Gives the nodes that are `left` to whichever job has fewest: a whole copy of its data at
/// a time, and then one by one.
fn share_out(shares: &mut [Share], mut left: usize) {
    for whole_placements in [true, false] {
        let step = |share: &Share| if whole_placements { share.unit } else { 1 };
        while let Some(share) = (shares.iter_mut())
            .filter(|share| {
                share.unit > 0 && step(share) <= left && share.nodes + step(share) <= share.useful
            })
            .min_by_key(|share| share.nodes)
        {
            left -= step(share);
            share.nodes += step(share);
        }
    }
}
