//! Makes the order of the classes, while the example blocks are being assembled.
//!
//! Each run ends with a sample of its rows, in one section for each range of classes. A few tasks
//! turn those sections into the classes' profiles, and one more turns the profiles into the order.

use std::ops::Range;

use rotamax_algorithm::ClassOrder;
use rotamax_base::Result;
use rotamax_planner::STATS_MEMORY_FACTOR;
use rotamax_wire::{
    Durability, Ingest, NodeName, NumberedData, Object, OrderClasses, ProfileClasses, Sources,
};

use super::{
    Context,
    steps::{Slot, part_bytes},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
    tasks::TaskHandle,
};

/// Each of these tasks calls every node that has runs, so there are no more than this.
const MAX_PROFILE_TASKS: u32 = 32;
/// Putting fewer classes than this in order is not worth another thread.
const CLASSES_OF_A_THREAD: u32 = 2048;

/// The steps that make one data set's class order.
#[derive(Default)]
pub(super) struct ClassOrdering {
    /// Each task's ranges of classes, in order, and their profiles.
    profiles: Vec<(Range<u32>, Slot<ProfileClasses>)>,
    order: Slot<OrderClasses>,
}

impl ClassOrdering {
    /// The least memory that a node needs to run the largest of these steps.
    pub fn least_memory_bytes(data: &NumberedData) -> u64 {
        data.order.order_memory_bytes.max(profile_bytes(data, 1))
    }

    /// Collects the steps that have ended, and forgets the outputs that have been lost.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        for (_, slot) in &mut self.profiles {
            cx.steps.collect(cx.cluster, slot)?;
            slot.keep_output_if(|parts| cx.cluster.replicas.has_all(parts));
        }
        cx.steps.collect(cx.cluster, &mut self.order)?;
        self.order.keep_output_if(|order| cx.cluster.replicas.has(order));
        Ok(())
    }

    /// The order, once it has been made.
    pub fn order(&self) -> Option<Object> {
        self.order.output().copied()
    }

    /// Starts whichever steps can run. `nodes` are those that may read from all the runs.
    pub fn start_steps(
        &mut self,
        cx: &mut Context,
        data: &NumberedData,
        nodes: &[NodeName],
        runs: &Sources,
    ) {
        if !self.order.is_idle() {
            return;
        }
        let Context { cluster, steps, submission, .. } = cx;
        if self.profiles.is_empty() {
            self.profiles = share_ranges(cluster, data);
        }
        let profiles = self.profiles.iter().map(|(_, slot)| slot.output().map(Vec::as_slice));
        if let Some(profiles) = profiles.collect::<Option<Vec<&[Object]>>>() {
            let thread_bytes = data.order.order_memory_bytes;
            let Some(mut on) = steps.pick_any(cluster, thread_bytes) else { return };
            // Training cannot begin without the order, so it gets a node's threads if they have room.
            let member = &cluster.members[&on.node];
            let to_fit = cluster.tasks.free_memory_bytes(member) / 2 / thread_bytes.max(1);
            let worthwhile = data.shape.classes / CLASSES_OF_A_THREAD;
            let threads = to_fit.min(member.spec.threads.min(worthwhile).into()).max(1) as u32;
            on.memory_bytes = u64::from(threads) * thread_bytes;
            let order_bytes =
                12 * u64::from(data.shape.classes) + ClassOrder::most_vector_bytes(data.shape);
            let step = OrderClasses {
                threads,
                stats: cluster.locate(data.stats),
                profiles: cluster.locate_all(&profiles.concat()),
                to: cluster.destination(
                    &on.node,
                    order_bytes,
                    submission.replicas,
                    Durability::Fsynced,
                ),
            };
            return steps.start(cluster, &mut self.order, on, step);
        }
        for (ranges, slot) in self.profiles.iter_mut().filter(|(_, slot)| slot.is_idle()) {
            let memory_bytes = profile_bytes(data, ranges.len() as u64);
            let Some(on) = steps.pick(cluster, nodes, memory_bytes) else { return };
            let step = ProfileClasses {
                ranges: ranges.clone(),
                runs: runs.clone(),
                stats: cluster.locate(data.stats),
                part_bytes: part_bytes(cluster),
                to: steps.scratch(cluster, &on.node),
            };
            steps.start(cluster, slot, on, step);
        }
    }

    /// The running steps that read the runs.
    pub fn readers(&self) -> impl Iterator<Item = &TaskHandle<Ingest>> {
        self.profiles.iter().flat_map(|(_, slot)| slot.task())
    }

    /// Stops the steps that are running.
    pub fn cancel(&mut self) {
        self.profiles.iter_mut().for_each(|(_, slot)| slot.cancel());
        self.order.cancel();
    }

    /// Adds the order, or the profiles until it exists, to the objects that must be kept.
    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        match self.order.output() {
            Some(order) => desired.add([order], DesiredReplicas::urgently(replicas)),
            None => {
                let profiles = self.profiles.iter().flat_map(|(_, slot)| slot.output());
                desired.add(profiles.flatten(), DesiredReplicas::KEPT)
            }
        }
    }
}

/// The memory of a task that makes the profiles of this many ranges of classes.
fn profile_bytes(data: &NumberedData, ranges: u64) -> u64 {
    let sections = ranges * data.order.sample_bytes.div_ceil(data.order.ranges.into());
    STATS_MEMORY_FACTOR * data.stats.bytes + data.order.profile_memory_bytes + 2 * sections
}

/// Divides the ranges of classes among tasks. There is one task for each thread, or more if a task's
/// sections would take much of a node's memory.
fn share_ranges(cluster: &Cluster, data: &NumberedData) -> Vec<(Range<u32>, Slot<ProfileClasses>)> {
    let ranges = data.order.ranges;
    let to_fit =
        (8 * data.order.sample_bytes).div_ceil(cluster.members.largest_task_bytes().max(1));
    let tasks =
        cluster.members.up().map(|member| member.spec.threads).sum::<u32>().min(MAX_PROFILE_TASKS);
    let tasks = u64::from(tasks).max(to_fit).clamp(1, ranges.into()) as u32;
    let cut = |task: u32| (u64::from(ranges) * u64::from(task) / u64::from(tasks)) as u32;
    (0..tasks).map(|task| (cut(task)..cut(task + 1), Slot::default())).collect()
}
