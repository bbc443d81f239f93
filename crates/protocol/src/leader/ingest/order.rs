//! Makes the order of the classes, while the example blocks are being assembled.
//!
//! Each run ends with a sample of its rows, in one section for each range of classes. A few tasks
//! turn those sections into the classes' profiles, and one more turns the profiles into the order.

use std::ops::Range;

use rotamax_base::Result;

use super::{Claim, Cluster, Foreman, Slot, Want, Wanted};
use crate::{Catalogued, Durability, IngestStep, NodeName, Object, Outcome, Runs};

/// Each of these tasks calls every node that has runs, so there are no more than this.
const MAX_PROFILE_TASKS: u32 = 32;

/// The steps that make one data set's class order.
#[derive(Default)]
pub(super) struct ClassOrdering {
    /// Each task's ranges of classes, in order, and their profiles.
    profiles: Vec<(Range<u32>, Slot<Object>)>,
    order: Slot<Object>,
}

impl ClassOrdering {
    /// The memory without which a node cannot run its largest step.
    pub fn least_memory_bytes(catalogued: &Catalogued) -> u64 {
        catalogued.order.order_memory_bytes.max(profile_bytes(catalogued, 1))
    }

    /// Collects the steps that have ended. Returns the order if some node has it.
    pub fn collect(
        &mut self,
        cluster: &mut Cluster,
        foreman: &mut Foreman,
    ) -> Result<Option<Object>> {
        let profiles = self.profiles.iter_mut().map(|(_, slot)| slot);
        for slot in profiles.chain([&mut self.order]) {
            if let Some(Outcome::Made(object)) = foreman.collect(cluster, &mut slot.claim)? {
                slot.output = Some(object);
            }
            slot.output.take_if(|object| !cluster.has(object));
        }
        Ok(self.order.output)
    }

    /// Starts whichever steps can run. `runs` says where the runs are, and `crew` lists the nodes
    /// that may read from all of them.
    pub fn start_steps(
        &mut self,
        cluster: &mut Cluster,
        foreman: &Foreman,
        (catalogued, replicas): (&Catalogued, u8),
        crew: &[NodeName],
        runs: &mut impl FnMut() -> Runs,
    ) {
        if self.order.output.is_some() || self.order.claim.is_some() {
            return;
        }
        if self.profiles.is_empty() {
            self.profiles = share_ranges(cluster, catalogued);
        }
        let profiles: Option<Vec<Object>> = self.profiles.iter().map(|(_, it)| it.output).collect();
        if let Some(profiles) = profiles {
            let memory_bytes = catalogued.order.order_memory_bytes;
            let Some(node) = foreman.pick(cluster, &cluster.circle, memory_bytes) else { return };
            let order_bytes = 12 * u64::from(catalogued.shape.classes);
            let step = IngestStep::Order {
                stats: cluster.locate(catalogued.stats),
                profiles: profiles.into_iter().map(|it| cluster.locate(it)).collect(),
                to: cluster.destination(&node, order_bytes, replicas, Durability::Fsynced),
            };
            self.order.claim = Some(foreman.start(cluster, &node, step, memory_bytes));
            return;
        }
        let catalogue = catalogued.catalogue.object;
        for (ranges, slot) in &mut self.profiles {
            if slot.output.is_some() || slot.claim.is_some() {
                continue;
            }
            let memory_bytes = profile_bytes(catalogued, ranges.len() as u64);
            let Some(node) = foreman.pick(cluster, crew, memory_bytes) else { return };
            let step = IngestStep::Profile {
                ranges: ranges.clone(),
                runs: runs(),
                catalogue: cluster.locate(catalogue),
                to: foreman.scratch(cluster, &node),
            };
            slot.claim = Some(foreman.start(cluster, &node, step, memory_bytes));
        }
    }

    /// The steps that have been started and that read the runs.
    pub fn readers(&self) -> impl Iterator<Item = &Claim> {
        self.profiles.iter().flat_map(|(_, slot)| &slot.claim)
    }

    /// Cancels the steps that are running.
    pub fn cancel(&mut self) {
        self.profiles.iter_mut().for_each(|(_, slot)| slot.claim = None);
        self.order.claim = None;
    }

    /// Says which of its objects are to be kept.
    pub fn want(&self, wanted: &mut Wanted, replicas: u8) {
        match &self.order.output {
            Some(order) => wanted.add([order], Want::urgently(replicas)),
            None => wanted.add(self.profiles.iter().flat_map(|(_, it)| &it.output), Want::KEPT),
        }
    }
}

/// The memory of a task that makes the profiles of so many ranges.
fn profile_bytes(catalogued: &Catalogued, ranges: u64) -> u64 {
    let Catalogued { catalogue, order, .. } = catalogued;
    let sections = ranges * order.sample_bytes.div_ceil(order.ranges.into());
    catalogue.memory_bytes + catalogue.object.bytes + order.profile_memory_bytes + 2 * sections
}

/// One task for each node, or more if a task's sections would take much of a node's memory.
fn share_ranges(cluster: &Cluster, catalogued: &Catalogued) -> Vec<(Range<u32>, Slot<Object>)> {
    let ranges = catalogued.order.ranges;
    let to_fit = (8 * catalogued.order.sample_bytes).div_ceil(cluster.largest_task_bytes.max(1));
    let tasks = (cluster.circle.len() as u32).min(MAX_PROFILE_TASKS);
    let tasks = u64::from(tasks).max(to_fit).clamp(1, ranges.into()) as u32;
    let cut = |task: u32| (u64::from(ranges) * u64::from(task) / u64::from(tasks)) as u32;
    (0..tasks).map(|task| (cut(task)..cut(task + 1), Slot::default())).collect()
}
