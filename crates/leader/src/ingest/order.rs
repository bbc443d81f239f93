//! Makes the order of the classes, while the example blocks are being assembled.
//!
//! Each run ends with a sample of its rows, in one section for each range of classes. A few tasks
//! turn those sections into the classes' profiles, and one more turns the profiles into the order. If
//! there are many classes, other nodes first order one branch of them each.

use rotamax_algorithm::{Branch, ClassOrder, Sampler};
use rotamax_base::{Digest, Result};
use rotamax_ingest::Run;
use rotamax_planner::STATS_MEMORY_FACTOR;
use rotamax_wire::{
    Durability, NumberedData, Object, OrderClasses, OrderPart, ProfileClasses, StepName,
};

use super::{
    Context,
    exchange::Unit,
    runs::Runs,
    steps::{Slot, even_share, part_bytes},
};
use crate::{
    cluster::Cluster,
    membership::Member,
    repair::{DesiredObjects, DesiredReplicas},
};

/// Each of these tasks calls every node that has runs. So there are no more than the first of these, or up to the
/// second if each still has this many bytes of samples.
const MAX_PROFILE_TASKS: [u64; 2] = [32, 128];
const SAMPLE_BYTES_OF_A_TASK: u64 = 32 << 20;
/// Putting fewer classes than this in order is not worth another thread.
const CLASSES_OF_A_THREAD: u32 = 2048;

/// Each branch repeats the first splits, so fewer than this would gain nothing, and more than this little.
const BRANCHES: std::ops::RangeInclusive<u32> = 4..=16;

/// The steps that make one data set's class order.
#[derive(Default)]
pub(super) struct ClassOrdering {
    /// Each has an equal share of the ranges of classes.
    profiles: Vec<Slot<ProfileClasses>>,
    /// There are none if one step makes the whole order.
    branches: Vec<Slot<OrderClasses>>,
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
        for slot in self.branches.iter_mut().chain([&mut self.order]) {
            cx.steps.collect(cx.cluster, slot)?;
            slot.keep_output_if(|order| cx.cluster.replicas.has(order));
        }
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
        for (name, order) in cluster.ingest_notes.take::<OrderClasses>(digest) {
            if self.branches.is_empty() && name.parts > 1 {
                self.branches.resize_with(name.parts as usize, Slot::default);
            }
            match name.parts as usize {
                _ if !cluster.replicas.has(&order) => {}
                1 => self.order.adopt(order),
                parts if parts == self.branches.len() => {
                    self.branches[name.index as usize].adopt(order)
                }
                _ => {}
            }
        }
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
        let profiles = self.profiles.iter().map(|slot| slot.output().map(Vec::as_slice));
        if let Some(profiles) = profiles.collect::<Option<Vec<&[Object]>>>() {
            return self.start_ordering(cx, runs, &profiles.concat());
        }
        let (Context { cluster, steps, .. }, data) = (cx, runs.data);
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

    fn start_ordering(&mut self, cx: &mut Context, runs: &Runs, profiles: &[Object]) {
        // No job reserves disk for the branches.
        if !cx.cluster.members.has_disk_to_spare() && self.branches.iter().any(Slot::is_idle) {
            self.branches.clear();
        } else if self.branches.is_empty() {
            self.branches.resize_with(branch_count(cx.cluster, runs.data) as usize, Slot::default);
        }
        let count = self.branches.len() as u32;
        for (index, slot) in (0..).zip(&mut self.branches).filter(|(_, slot)| slot.is_idle()) {
            start_order(cx, slot, runs, profiles, OrderPart::Branch(Branch { index, count }));
        }
        let made: Option<Vec<_>> =
            self.branches.iter().map(|slot| slot.output().copied()).collect();
        let part = match made.as_deref() {
            None => return,
            Some([]) => OrderPart::Whole,
            Some(branches) => OrderPart::Join(cx.cluster.locate_all(branches)),
        };
        start_order(cx, &mut self.order, runs, profiles, part);
    }

    /// Whether any of its steps is reading the runs.
    pub fn is_reading(&self) -> bool {
        self.profiles.iter().any(|slot| slot.task().is_some())
    }

    /// Stops the steps that are running.
    pub fn cancel(&mut self) {
        self.profiles.iter_mut().for_each(Slot::cancel);
        self.branches.iter_mut().chain([&mut self.order]).for_each(Slot::cancel);
    }

    /// Adds the order, or the profiles until it exists, to the objects that must be kept.
    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        match self.order.output() {
            Some(order) => desired.add([order], DesiredReplicas::urgently(replicas)),
            None => {
                let profiles = self.profiles.iter().flat_map(Slot::output);
                let branches = self.branches.iter().flat_map(Slot::output);
                desired.add(profiles.flatten().chain(branches), DesiredReplicas::KEPT)
            }
        }
    }
}

/// How many nodes should each order a branch of the classes, if any should.
fn branch_count(cluster: &Cluster, data: &NumberedData) -> u32 {
    let can_order =
        |it: &&Member| cluster.tasks.ingest_memory_bytes(it) >= data.order.order_memory_bytes;
    let nodes = cluster.members.up().filter(can_order);
    let threads = nodes.clone().map(|member| member.spec.threads).max().unwrap_or(1);
    let worthwhile = data.shape.classes / threads / cluster.scale.least_branch_classes;
    let count = 1 << worthwhile.min(nodes.count() as u32).clamp(1, *BRANCHES.end()).ilog2();
    if BRANCHES.contains(&count) && cluster.members.has_disk_to_spare() { count } else { 0 }
}

fn start_order(
    cx: &mut Context,
    slot: &mut Slot<OrderClasses>,
    runs: &Runs,
    profiles: &[Object],
    part: OrderPart,
) {
    let (Context { cluster, steps, submission, .. }, data) = (cx, runs.data);
    let least_bytes = data.order.order_memory_bytes;
    let Some(mut on) = steps.pick_any(cluster, least_bytes) else { return };
    // Training cannot begin without the order, so it gets a node's threads if they have room.
    let member = &cluster.members[&on.node];
    let bytes_on =
        |threads: u32| least_bytes + Sampler::further_order_bytes(data.shape, threads.into());
    let spare_bytes = cluster.tasks.free_memory_bytes(member).saturating_sub(least_bytes);
    let fits = |&threads: &u32| bytes_on(threads) - least_bytes <= spare_bytes / 2;
    let worthwhile = match part {
        OrderPart::Join(_) => 1,
        _ => member.spec.threads.min(data.shape.classes / CLASSES_OF_A_THREAD),
    };
    let threads = (2..=worthwhile).rfind(fits).unwrap_or(1);
    on.memory_bytes = bytes_on(threads);
    let order_bytes =
        12 * u64::from(data.shape.classes) + ClassOrder::most_vector_bytes(data.shape);
    let (index, parts, to) = match part {
        OrderPart::Branch(Branch { index, count }) => {
            (index, count, steps.scratch(cluster, &on.node))
        }
        _ => (
            0,
            1,
            cluster.destination(&on.node, order_bytes, submission.replicas, Durability::Fsynced),
        ),
    };
    let (stats, profiles) = (cluster.locate(data.stats), cluster.locate_all(profiles));
    let name = StepName::of::<OrderClasses>(runs.digest, index as usize, parts as usize);
    steps.start_named(
        cluster,
        slot,
        on,
        OrderClasses { threads, stats, profiles, part, to },
        Some(name),
    );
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
    let most = (data.order.sample_bytes / SAMPLE_BYTES_OF_A_TASK)
        .clamp(MAX_PROFILE_TASKS[0], MAX_PROFILE_TASKS[1]);
    let threads = cluster.members.up().map(|member| member.spec.threads).sum::<u32>();
    u64::from(threads).min(most).max(to_fit).clamp(1, ranges.into()) as usize
}
