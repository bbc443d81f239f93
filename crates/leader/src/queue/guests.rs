//! Keeps short jobs from waiting for nodes.
//!
//! A job that has no nodes may train as a **guest**, in the memory that other jobs' slices leave. It
//! has no share of the nodes, so no other job moves any data for it. Its nodes still count as free, and
//! it must go if a job that gets one of them needs the memory. `journal/small-jobs.md` has the measurements.

use std::{cmp::Reverse, collections::BTreeMap};

use rotamax_base::JobScope;
use rotamax_planner::{memory_for_slices, side_bytes};
use rotamax_wire::{JobId, NodeName};

use super::{JobQueue, shares::Share};
use crate::{cluster::Cluster, training::Training};

/// On one node in this many, guests leave all of [`side_bytes`], so that any job's steps can start.
const NODES_PER_NODE_FOR_STEPS: usize = 4;
/// On the others they leave one part in this many of it, for queries and repairs.
const PARTS_OF_THE_SIDE: u64 = 4;
/// A guest shares a node only with a job that has this many times as much work.
const LEAST_RATIO_OF_WORK: f64 = 2.0;

/// The slices on one node.
#[derive(Clone, Copy, Default)]
struct Occupancy {
    jobs: u32,
    bytes: u64,
}

impl JobQueue {
    fn occupancy(&self) -> BTreeMap<&NodeName, Occupancy> {
        let mut all = BTreeMap::<_, Occupancy>::new();
        for (node, bytes) in self.trainings().flat_map(Training::memory_by_node) {
            let it = all.entry(node).or_default();
            (it.jobs, it.bytes) = (it.jobs + 1, it.bytes + bytes);
        }
        all
    }

    /// Takes the nodes from each guest that cannot go on, or whose memory another job has been given.
    pub(super) fn dismiss_guests(&mut self, cluster: &mut Cluster) {
        for id in
            self.in_order(|job| job.training().is_some_and(Training::is_guest)).into_iter().rev()
        {
            let occupancy = self.occupancy();
            let has_room = |node: &NodeName| {
                let budget_bytes = cluster.members.get(node).map(|it| it.task_bytes());
                Some(occupancy[node].bytes) <= budget_bytes
            };
            let has_room = self.jobs[&id].training().is_some_and(|it| it.nodes().all(has_room));
            let (training, epochs) = self.job_mut(id).training_mut().expect("it is a guest");
            if !(has_room && training.is_placed() && training.may_be_guest(cluster, epochs)) {
                training.release_nodes(cluster, "it can no longer train beside other jobs");
            }
        }
    }

    /// Makes guests of the short jobs that would fit on the nodes, and have been given none.
    pub(super) fn place_guests(&mut self, cluster: &Cluster, shares: &[Share]) {
        for share in shares.iter().filter(|share| share.could_run) {
            let (training, epochs) =
                self.job_mut(share.job).training_mut().expect("it has a share");
            if training.nodes().len() > 0 || !training.may_be_guest(cluster, epochs) {
                continue;
            }
            let rooms = self.rooms_for(cluster, share.job);
            let job = self.job_mut(share.job);
            let (training, epochs) = job.training_mut().expect("it has a share");
            JobScope::enter(Some(share.job), || training.become_guest(cluster, epochs, rooms));
            if training.is_guest() {
                job.set_waiting_for(None);
            }
        }
    }

    /// See [`Training::become_guest`]. The nodes with the fewest jobs come first.
    fn rooms_for(&self, cluster: &Cluster, id: JobId) -> Vec<(NodeName, u64)> {
        let (members, guest) = (&cluster.members, &self.jobs[&id]);
        let least_work = LEAST_RATIO_OF_WORK * guest.training().map_or(0.0, Training::work_seconds);
        let mut occupancy = self.occupancy();
        for job in self.iter() {
            let Some(host) = job.training().filter(|it| !it.is_guest()) else { continue };
            if job.submission().priority < guest.submission().priority
                || host.work_seconds() < least_work
            {
                occupancy
                    .extend(host.nodes().map(|it| (it, Occupancy { jobs: 1, bytes: u64::MAX })));
            }
        }
        let sound = members.staying().filter(|it| {
            !it.is_suspected()
                && !members.is_quarantined(it)
                && !members.is_full_time_leader(it.name())
        });
        let mut rooms = Vec::new();
        for (index, member) in sound.enumerate() {
            let Occupancy { jobs, bytes } =
                occupancy.get(member.name()).copied().unwrap_or_default();
            let parts = if index % NODES_PER_NODE_FOR_STEPS == 0 { 1 } else { PARTS_OF_THE_SIDE };
            let room_bytes = (member.task_bytes().saturating_sub(bytes))
                .min(cluster.tasks.ingest_memory_bytes(member))
                .saturating_sub(side_bytes(member.memory_bytes) / parts);
            if !self.loans.has(member.name()) {
                rooms.push((jobs, Reverse(memory_for_slices(room_bytes)), member.name()));
            }
        }
        rooms.sort_unstable();
        rooms.into_iter().map(|(_, Reverse(bytes), node)| (node.clone(), bytes)).collect()
    }
}
