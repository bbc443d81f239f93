//! Gives each running job its share of the nodes, and lets it start its tasks.

use std::{cmp::Reverse, collections::BTreeSet};

use rotamax_base::{ByteSize, JobScope};
use rotamax_wire::{JobId, NodeName};

use super::{
    JobQueue, place_in_queue,
    shares::{self, Share, share_out},
};
use crate::{
    cluster::Cluster,
    job::Job,
    training::{Offer, Training},
};

impl JobQueue {
    /// Starts the work that every job should have now, on its share of the nodes.
    pub fn dispatch(&mut self, cluster: &mut Cluster) {
        self.for_each(|job| job.finish(cluster));
        self.dismiss_guests(cluster);
        let shares = self.shares(cluster);
        self.share_nodes(cluster, &shares);
        self.dispatch_scoring(cluster);
        self.lend_nodes(cluster, &shares);
        // A job that has just been placed may have been given a guest's memory.
        self.dismiss_guests(cluster);
        self.place_guests(cluster, &shares);
        self.for_each(|job| job.dispatch(cluster));
    }

    /// Frees memory for the steps that slices keep from starting.
    fn lend_nodes(&mut self, cluster: &mut Cluster, shares: &[Share]) {
        self.loans.expire(&self.jobs, cluster);
        let mut blocked = Vec::new();
        self.for_each(|job| blocked.extend(job.take_blocked_step().map(|step| (job.id(), step))));
        blocked.sort_by_key(|(id, _)| place_in_queue(&self.jobs[id]));
        for (id, step) in blocked {
            self.loans.lend(&mut self.jobs, cluster, shares, id, &step);
        }
    }

    /// Moves each job towards its share of the nodes.
    pub(super) fn share_nodes(&mut self, cluster: &mut Cluster, shares: &[Share]) {
        let starved = Vec::from_iter(shares.iter().filter(|it| self.is_starved(cluster, it)));
        // Otherwise each of these jobs could wait for ever for the nodes that the others hold.
        for share in starved.iter().skip(1) {
            let (training, _) = self.job_mut(share.job).training_mut().expect("it has a share");
            if training.nodes().len() > 0 {
                training.release_nodes(cluster, "its nodes are wanted elsewhere");
            }
        }
        let held =
            |share: &Share| self.jobs[&share.job].training().map_or(0, |it| it.nodes().len());
        let wanted: usize = shares.iter().map(|share| share.nodes.max(held(share))).sum();
        let others_are_short = wanted > cluster.members.staying().count() || !starved.is_empty();
        let is_at_rest = |job: &mut Job| {
            let (training, epochs) = job.training_mut()?;
            training.is_at_rest(cluster, epochs).then(|| training.job())
        };
        let mut at_rest = BTreeSet::new();
        if !starved.is_empty() {
            self.for_each(|job| at_rest.extend(is_at_rest(job)));
        }
        // The jobs behind a starved one must leave it the free nodes, while it waits for more.
        let mut claimant: Option<usize> = None;
        for (place, share) in shares.iter().enumerate() {
            let training = self.jobs[&share.job].training().expect("it has a share");
            if !training.wants_a_change(share.nodes, others_are_short) {
                continue;
            }
            let (mut free, mut last_resort) = self.free_nodes(cluster, share.job);
            if let Some(ahead) = claimant.and_then(|it| self.jobs[&shares[it].job].training()) {
                free.retain(|node| !ahead.can_use(&cluster.members[node]));
                last_resort.retain(|node| !ahead.can_use(&cluster.members[node]));
            }
            let offer = Offer { free, last_resort, share: share.nodes, others_are_short };
            let (training, epochs) =
                self.job_mut(share.job).training_mut().expect("it has a share");
            JobScope::enter(Some(share.job), || training.use_nodes(cluster, epochs, offer));
            if self.is_starved(cluster, share) {
                let reason = "nodes with enough memory, which other jobs are using";
                self.job_mut(share.job).set_waiting_for(Some(reason.to_owned()));
                if claimant.is_none() && !self.nodes_to_take(cluster, &shares[place..]).is_empty() {
                    claimant = Some(place);
                }
            }
        }
        let Some(place) = claimant else { return };
        let why = format!("job {} needs a node of its size", shares[place].job);
        for (holder, node) in self.nodes_to_take(cluster, &shares[place..]) {
            let (training, _) = self.job_mut(holder).training_mut().expect("it has a share");
            if at_rest.contains(&holder) {
                training.give_up(cluster, &node, &why);
            }
        }
    }

    /// Whether a job has a share, but cannot hold its data on its own nodes and all the free ones.
    /// That can be so even if many nodes are free, because they may be too small for it.
    fn is_starved(&self, cluster: &Cluster, share: &Share) -> bool {
        let training = self.jobs[&share.job].training().expect("it has a share");
        share.nodes > 0 && !training.is_placed() && !self.fits_with(cluster, share.job, &[])
    }

    /// Whether a job can hold its data on its own nodes, the free ones, and these of other jobs.
    fn fits_with(&self, cluster: &Cluster, job: JobId, taken: &[(JobId, NodeName)]) -> bool {
        let training = self.jobs[&job].training().expect("it has a share");
        let (free, last_resort) = self.free_nodes(cluster, job);
        let nodes = training.nodes().chain(&free).chain(&last_resort);
        let nodes = nodes.chain(taken.iter().map(|(_, node)| node));
        let members = nodes.filter_map(|node| cluster.members.get(node));
        let mut memories = Vec::from_iter(members.map(|member| member.memory_bytes));
        memories.sort_unstable();
        training.footprint().slice_count(memories.into_iter().rev()).is_some()
    }

    /// The nodes that the first of these jobs must take from the others to hold its data, each with
    /// the job that has it. Shares only count nodes, so a job within its share may have the only ones
    /// that are large enough. There are none if even all of them would not do.
    fn nodes_to_take(&self, cluster: &Cluster, shares: &[Share]) -> Vec<(JobId, NodeName)> {
        let training_of = |share: &Share| self.jobs[&share.job].training().expect("it has a share");
        let (first, mut held) = (&shares[0], Vec::new());
        for (place, share) in shares.iter().enumerate().skip(1) {
            let holder = training_of(share);
            let is_within_share = holder.nodes().len() <= share.nodes;
            let members = holder.nodes().filter_map(|node| cluster.members.get(node));
            let members = members.filter(|it| {
                training_of(first).can_use(it) && holder.can_give_up(cluster, it.name())
            });
            held.extend(
                members.map(|it| (is_within_share, Reverse((it.memory_bytes, place)), it.name())),
            );
        }
        held.sort_unstable();
        let held = held
            .into_iter()
            .map(|(_, Reverse((_, place)), node)| (shares[place].job, node.clone()));
        let mut held = Vec::from_iter(held);
        let counts = Vec::from_iter(0..=held.len());
        let least =
            counts.partition_point(|&count| !self.fits_with(cluster, first.job, &held[..count]));
        held.truncate(if least > held.len() { 0 } else { least });
        held
    }

    /// Gives each job in order the fewest nodes that it needs, and then shares out the rest. A job
    /// that gets none is told why.
    pub(super) fn shares(&mut self, cluster: &Cluster) -> Vec<Share> {
        let mut memories: Vec<u64> =
            cluster.members.staying().map(|member| member.memory_bytes).collect();
        memories.sort_unstable();
        let running = self.in_order(|job| job.training().is_some_and(|it| !it.is_guest()));
        let is_alone = running.len() == 1;
        let (mut shares, mut left) = (Vec::new(), memories.len());
        for id in running {
            let most = memories.len() / shares::rivals(self.awake(), &self.jobs[&id]);
            let job = self.job_mut(id);
            let most = job.progress().most_nodes.map_or(most, |limit| most.min(limit as usize));
            let missing_input = job.missing_input(cluster);
            let (training, epochs) = job.training_mut().expect("it was filtered for");
            training.fit_into(cluster, &memories);
            let useful = if is_alone { left } else { training.useful_nodes(cluster, epochs) };
            let footprint = training.footprint();
            let length = footprint.length_from_any_of(&memories);
            let could_run = length.is_some() && missing_input.is_none();
            let (least, waiting_for) = match length {
                _ if missing_input.is_some() => (0, missing_input),
                None => {
                    let (up, data) = (memories.len(), ByteSize(footprint.all_slices_bytes()));
                    let why = format!("the {up} that are up cannot hold {data} of data in memory");
                    (0, Some(format!("more nodes: {why}{}", cluster.members.note_on_those_down())))
                }
                Some(least) if least > left => {
                    (0, Some(format!("{least} nodes, which jobs ahead of it are using")))
                }
                Some(least) => (least, training.waiting_for(cluster, epochs)),
            };
            job.set_waiting_for(waiting_for);
            left -= least;
            shares.push(Share {
                job: id,
                least,
                useful: useful.min(most),
                nodes: least,
                could_run,
            });
        }
        share_out(&mut shares, left);
        shares
    }

    /// The nodes on which a job could put new slices. The first list has the sound ones, and the
    /// second has those that are to be used only as a last resort.
    fn free_nodes(&self, cluster: &Cluster, job: JobId) -> (Vec<NodeName>, Vec<NodeName>) {
        let hosts = self.trainings().filter(|it| !it.is_guest());
        let busy: BTreeSet<&NodeName> = hosts.flat_map(Training::nodes).collect();
        let free = cluster
            .members
            .staying()
            .map(|member| member.name())
            .filter(|name| !busy.contains(name));
        let free = free.filter(|node| !self.loans.excludes(&self.jobs, job, node));
        free.cloned().partition(|it| {
            !cluster.members.is_full_time_leader(it)
                && !cluster.members.is_quarantined(&cluster.members[it])
        })
    }
}
