//! Which jobs run, and on how many nodes.
//!
//! Jobs are ordered by their priority, and then by their turn, which interleaves users. A node is in one ring at a time, so jobs
//! that run together share the cluster out in whole rings.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{ByteSize, JobScope};

use super::{Leader, cluster::Cluster, job::Job, training::Training};
use crate::{
    JobId, NodeName, NodeSpec,
    plan::{Needs, Verdict, admit},
};

/// From this many nodes up, the leader is given a seat only if no ring can do without it. It is
/// busy enough to hold its ring back, and its own memory has outgrown what a seat leaves.
const NODES_FOR_A_FULL_TIME_LEADER: usize = 100;

struct Share {
    job: JobId,
    /// The nodes in its shortest ring, and the most that it has laps for.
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
    pub(super) fn next_turn(&self, user: &str) -> u64 {
        let active = || self.jobs.values().filter(|job| job.is_active());
        let own = active().filter(|job| job.submission.user == user);
        let front = active().map(|job| job.progress.turn).min().unwrap_or(0);
        own.map(|job| job.progress.turn + 1).max().unwrap_or(front)
    }

    /// Refuses, queues or starts each job whose data has been sized.
    pub(super) fn admit_jobs(&mut self) {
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
                Some(Verdict::Never(error)) => Some(format!("more room: {error}")),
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
        }
    }

    /// `None` while a refusal would only be for want of a node that may be restarting.
    fn verdict(&self, job: &Job) -> Option<Verdict> {
        self.verdict_for(job.id, job.needs(job.shape()?))
    }

    /// The verdict on a job if these were its needs.
    pub(super) fn verdict_for(&self, job: JobId, mut needs: Needs) -> Option<Verdict> {
        let cluster = &self.cluster;
        // Data that is stored already is judged as it would be if it were sent again.
        needs.footprint = needs.footprint.evened().unwrap_or(needs.footprint);
        let up: Vec<&NodeSpec> = cluster.up().map(|member| &member.spec).collect();
        let verdict = admit(&needs, &up, self.taken(Some(job), &up));
        let restarting = cluster.members.values().any(|member| {
            !member.up && cluster.now < member.down_since + 3 * cluster.timeouts.grace()
        });
        (!restarting || !matches!(verdict, Verdict::Never(_))).then_some(verdict)
    }

    /// Gives each job in turn one ring's worth of nodes, then more to whichever has fewest.
    fn shares(&mut self) -> Vec<Share> {
        let cluster = &self.cluster;
        let mut memories: Vec<u64> = cluster.up().map(|member| member.spec.memory_bytes).collect();
        memories.sort_unstable();
        let threads = cluster.up().map(|member| member.spec.threads).min().unwrap_or(1);
        let (mut shares, mut left) = (Vec::new(), memories.len());
        for id in self.in_turn(|job| job.training.is_some()) {
            let job = self.jobs.get_mut(&id).expect("it exists");
            job.training.iter_mut().for_each(|training| training.squeeze_into(&memories));
            let training = job.training.as_ref().expect("it was filtered for");
            let footprint = &training.footprint;
            let unit = footprint.length_from_any_of(&memories);
            let all_used = training.ring_limit.map(|_| memories.len());
            let useful =
                all_used.unwrap_or(footprint.layout.class_blocks.div_ceil(threads) as usize);
            let has_data =
                !training.rings.is_empty() || training.data.objects().all(|o| cluster.has(o));
            let inheritance = job.awaited_inheritance();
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
                Some(_) => training.waiting_for(cluster, &job.history),
            };
            shares.push(Share { job: id, unit: nodes, useful: useful.max(nodes), nodes });
        }
        share_out(&mut shares, left);
        shares
    }

    /// Moves each job towards its share of the nodes.
    pub(super) fn share_nodes(&mut self) {
        let shares = self.shares();
        let held: BTreeMap<JobId, usize> =
            self.trainings().map(|t| (t.job, t.nodes().count())).collect();
        let someone_is_short = shares
            .iter()
            .any(|share| share.unit > 0 && held[&share.job] + share.unit <= share.nodes);
        for share in shares {
            let busy: BTreeSet<&NodeName> = self.trainings().flat_map(Training::nodes).collect();
            let room = share.nodes.saturating_sub(held[&share.job]);
            let training = self.jobs[&share.job].training.as_ref().expect("it has a share");
            let (sound, benched) = free_nodes(&self.cluster, &self.name, &busy, training);
            let job = self.jobs.get_mut(&share.job).expect("it exists");
            let (training, cluster) =
                (job.training.as_mut().expect("it has a share"), &mut self.cluster);
            if someone_is_short {
                retire_down_to(training, share.nodes);
            }
            let at_boundary = std::mem::take(&mut training.at_boundary);
            let first = |nodes: &[NodeName]| nodes[..room.min(nodes.len())].to_vec();
            JobScope::enter(Some(share.job), || {
                if at_boundary
                    && !training.rings.is_empty()
                    && training.rings.iter().all(|ring| !ring.retiring)
                {
                    training.recut(cluster, &job.history, &first(&sound));
                } else if room > 0 && cluster.now >= training.resting_until {
                    training.add_rings(cluster, &job.history, &first(&sound));
                    if training.rings.is_empty() && !benched.is_empty() {
                        training.add_rings(
                            cluster,
                            &job.history,
                            &first(&[sound, benched].concat()),
                        );
                    }
                }
            });
        }
    }

    pub(super) fn trainings(&self) -> impl Iterator<Item = &Training> {
        self.jobs.values().filter_map(|job| job.training.as_ref())
    }
}

/// Gives the nodes that are `left` to whichever job has fewest: by whole rings, then one by one.
fn share_out(shares: &mut [Share], mut left: usize) {
    for whole_rings in [true, false] {
        let step = |share: &Share| if whole_rings { share.unit } else { 1 };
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

/// The nodes in no ring, those that hold some of this job's data first: the sound, and the benched.
fn free_nodes(
    cluster: &Cluster,
    leader: &NodeName,
    busy: &BTreeSet<&NodeName>,
    training: &Training,
) -> (Vec<NodeName>, Vec<NodeName>) {
    let mut free: Vec<_> = cluster.up().filter(|member| !busy.contains(member.name())).collect();
    let least_seat_bytes = training.footprint.least_seat_bytes();
    free.sort_by_cached_key(|member| {
        let too_small = crate::plan::seat_budget_bytes(member.spec.memory_bytes) < least_seat_bytes;
        let holds_data =
            member.slice.as_ref().is_some_and(|(data, _)| *data == training.data.stats.digest);
        (too_small, !holds_data, std::cmp::Reverse(member.spec.memory_bytes))
    });
    let names = free.into_iter().map(|member| member.name().clone());
    let spared = (cluster.circle.len() >= NODES_FOR_A_FULL_TIME_LEADER).then_some(leader);
    names.partition(|name| Some(name) != spared && !cluster.is_benched(&cluster.members[name]))
}

fn retire_down_to(training: &mut Training, mut nodes: usize) {
    for ring in training.rings.iter_mut().filter(|ring| !ring.retiring) {
        match nodes.checked_sub(ring.places.len()) {
            Some(left) => nodes = left,
            None => ring.retiring = true,
        }
    }
}
