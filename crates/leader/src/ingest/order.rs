//! Makes the order of the classes, while the example blocks are being assembled.
//!
//! Each run ends with a sample of its rows, in one section for each range of classes. A few tasks
//! turn those sections into the classes' profiles, and one more turns the profiles into the order.

use rotamax_algorithm::ClassOrder;
use rotamax_base::{Digest, Result};
use rotamax_ingest::Run;
use rotamax_planner::STATS_MEMORY_FACTOR;
use rotamax_wire::{Durability, NumberedData, Object, OrderClasses, ProfileClasses, StepName};

use super::{
    Context,
    assembly::Runs,
    exchange::Unit,
    steps::{Slot, even_share, part_bytes},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// Each of these tasks calls every node that has runs, so there are no more than this.
const MAX_PROFILE_TASKS: u32 = 32;
/// Putting fewer classes than this in order is not worth another thread.
const CLASSES_OF_A_THREAD: u32 = 2048;

/// The steps that make one data set's class order.
#[derive(Default)]
pub(super) struct ClassOrdering {
    /// Each has an equal share of the ranges of classes.
    profiles: Vec<Slot<ProfileClasses>>,
    order: Slot<OrderClasses>,
}

impl ClassOrdering {
    /// The least memory that a node needs to run the largest of these steps.
    pub fn least_memory_bytes(data: &NumberedData) -> u64 {
        data.order.order_memory_bytes.max(profile_bytes(data, 1))
    }

    /// Collects the steps that have ended, and forgets the outputs that have been lost.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        for slot in &mut self.profiles {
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

    /// Takes the outputs of earlier sessions' steps.
    pub fn adopt(&mut self, cluster: &mut Cluster, digest: Digest) {
        for (name, parts) in cluster.ingest_notes.take::<ProfileClasses>(digest) {
            if self.profiles.is_empty() {
                self.profiles.resize_with(name.parts as usize, Slot::default);
            }
            if self.profiles.len() == name.parts as usize && cluster.replicas.has_all(&parts) {
                self.profiles[name.index as usize].adopt(parts);
            }
        }
        let orders = cluster.ingest_notes.take::<OrderClasses>(digest).into_iter();
        orders.filter(|it| cluster.replicas.has(&it.1)).for_each(|it| self.order.adopt(it.1));
    }

    /// Divides the ranges of classes among steps, unless that has been done, and returns the sections of
    /// the runs that each step reads.
    pub fn units(&mut self, cluster: &Cluster, data: &NumberedData) -> Vec<Unit> {
        if self.profiles.is_empty() {
            self.profiles.resize_with(profile_steps(cluster, data), Slot::default);
        }
        let steps = self.profiles.len();
        let unit = |step| Unit {
            end: Run::first_sample_section(data.shape)
                + even_share(data.order.ranges, step, steps).end,
            bytes: data.order.sample_bytes / steps as u64,
        };
        (0..steps).map(unit).collect()
    }

    /// Starts whichever steps can run. Call [`Self::units`] first.
    pub fn start_steps(&mut self, cx: &mut Context, runs: &mut Runs) {
        if !self.order.is_idle() {
            return;
        }
        let (Context { cluster, steps, submission, .. }, data) = (cx, runs.data);
        let profiles = self.profiles.iter().map(|slot| slot.output().map(Vec::as_slice));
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
            let name = StepName::of::<OrderClasses>(runs.digest, 0, 1);
            return steps.start_named(cluster, &mut self.order, on, step, Some(name));
        }
        let count = self.profiles.len();
        for (index, slot) in self.profiles.iter_mut().enumerate() {
            let ranges = even_share(data.order.ranges, index, count);
            let section = Run::first_sample_section(data.shape) + ranges.start;
            if !slot.is_idle() || !runs.exchange.can_read(section) {
                continue;
            }
            let memory_bytes = profile_bytes(data, ranges.len() as u64);
            let Some(on) = steps.pick_any(cluster, memory_bytes) else { return };
            let step = ProfileClasses {
                ranges,
                runs: runs.exchange.sources(cluster, &on.node, section),
                stats: cluster.locate(data.stats),
                part_bytes: part_bytes(cluster),
                to: steps.scratch(cluster, &on.node),
            };
            let name = StepName::of::<ProfileClasses>(runs.digest, index, count);
            steps.start_named(cluster, slot, on, step, Some(name));
        }
    }

    /// Whether any of its steps is reading the runs.
    pub fn is_reading(&self) -> bool {
        self.profiles.iter().any(|slot| slot.task().is_some())
    }

    /// Stops the steps that are running.
    pub fn cancel(&mut self) {
        self.profiles.iter_mut().for_each(Slot::cancel);
        self.order.cancel();
    }

    /// Adds the order, or the profiles until it exists, to the objects that must be kept.
    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        match self.order.output() {
            Some(order) => desired.add([order], DesiredReplicas::urgently(replicas)),
            None => {
                let profiles = self.profiles.iter().flat_map(Slot::output);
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

/// There is one task for each thread, or more if a task's
/// sections would take much of a node's memory.
fn profile_steps(cluster: &Cluster, data: &NumberedData) -> usize {
    let ranges = data.order.ranges;
    let to_fit =
        (8 * data.order.sample_bytes).div_ceil(cluster.members.largest_task_bytes().max(1));
    let tasks =
        cluster.members.up().map(|member| member.spec.threads).sum::<u32>().min(MAX_PROFILE_TASKS);
    u64::from(tasks).max(to_fit).clamp(1, ranges.into()) as usize
}
