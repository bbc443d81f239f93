//! Has a large job's example blocks indexed for training while others are still being assembled.
//!
//! Assembling is bound by the links, and leaves the cores idle. So the schedule is made as soon as the
//! order of the classes and the catalogue exist, and each node then indexes the blocks that arrive on its
//! disk. Those are its slices if the job trains on every node. If not, only some time has been wasted.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_algorithm::Shape;
use rotamax_base::Result;
use rotamax_planner::slice_budget_bytes;
use rotamax_sources::ModelColumns;
use rotamax_wire::{
    Ingest, NodeName, Object, Preload, Submission,
    record::{DataRecord, ParentRecord},
};

use super::{
    scheduling::{MEMORY_PER_STORED_BYTE, Scheduling},
    steps::log_start,
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
    tasks::TaskHandle,
};

/// Indexing an example block takes this many times its size.
const INDEXING_MEMORY_FACTOR: u64 = 3;

/// Makes one job's schedule early, and has its example blocks indexed.
pub(crate) struct Preloading {
    scheduling: Scheduling,
    schedule: Option<Object>,
    /// How many of the assembled blocks have been looked at.
    seen: usize,
    /// Those of them that were not yet on all their disks, each with its number.
    unsaved: Vec<(u32, Object)>,
    /// The blocks on each node's disk that it has not been told to index.
    waiting: BTreeMap<NodeName, Vec<(u32, Object)>>,
    running: BTreeMap<NodeName, TaskHandle<Ingest>>,
}

impl Preloading {
    /// Whether data of this shape is large enough to train on every node, and each has the memory for two
    /// shares of it.
    pub fn is_worthwhile(cluster: &Cluster, shape: Shape) -> bool {
        let share_bytes = shape.data_bytes() / cluster.members.up_count().max(1) as u64;
        share_bytes >= cluster.scale.least_preloaded_bytes
            && cluster.members.up().all(|member| {
                cluster.tasks.ingest_memory_bytes(member) == member.task_bytes()
                    && 2 * share_bytes < slice_budget_bytes(member.spec.memory_bytes)
            })
    }

    pub fn new(scheduling: Scheduling) -> Self {
        let (schedule, seen, unsaved, waiting, running) = Default::default();
        Self { scheduling: scheduling.urgent(), schedule, seen, unsaved, waiting, running }
    }

    /// The step that makes the schedule, however far it has got.
    pub fn into_scheduling(self) -> Scheduling {
        self.scheduling
    }

    /// Collects the steps that have ended and starts others. The data set among the schedule's `inputs`
    /// need have no example blocks. `assembled` has those so far, and only ever grows at its end.
    pub(super) fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        inputs: (&DataRecord, Option<&ParentRecord>, Option<&ModelColumns>),
        assembled: &[(u32, Object)],
    ) -> Result<()> {
        self.running.retain(|_, task| matches!(cluster.tasks.poll(task), Ok(None)));
        cluster.release_retired();
        self.schedule =
            self.scheduling.advance(cluster, submission, inputs, &[])?.map(|it| it.schedule);
        let Some(schedule) = self.schedule else { return Ok(()) };
        self.unsaved
            .extend(assembled.iter().skip(std::mem::replace(&mut self.seen, assembled.len())));
        let is_saved =
            |(_, block): &mut (_, Object)| cluster.replicas.is_saved(block, submission.replicas);
        for block in self.unsaved.extract_if(.., is_saved) {
            for node in BTreeSet::from_iter(cluster.replicas.storage_nodes(&block.1)) {
                self.waiting.entry(node.clone()).or_default().push(block);
            }
        }
        cluster.spread_to(schedule, self.waiting.keys());
        for node in Vec::from_iter(cluster.replicas.storage_nodes(&schedule).cloned()) {
            if !self.running.contains_key(&node) {
                self.start_step(cluster, node, schedule);
            }
        }
        Ok(())
    }

    fn start_step(&mut self, cluster: &mut Cluster, node: NodeName, schedule: Object) {
        let Some(blocks) = self.waiting.get(&node) else { return };
        let (member, largest) = (&cluster.members[&node], blocks.iter().map(|it| it.1.bytes).max());
        let threads = member.spec.threads.min(blocks.len() as u32);
        let memory_bytes = MEMORY_PER_STORED_BYTE * schedule.bytes
            + u64::from(threads) * INDEXING_MEMORY_FACTOR * largest.unwrap_or(0);
        if memory_bytes <= cluster.tasks.free_memory_bytes(member) / 2 {
            let example_blocks = self.waiting.remove(&node).expect("they have just been seen");
            let step = Preload { schedule: cluster.locate(schedule), example_blocks, threads };
            let task = Ingest { step: Box::new(step.into()), memory_bytes, name: None, reading: 0 };
            log_start::<Preload>(&node);
            self.running.insert(node.clone(), cluster.start(&node, task, memory_bytes));
        }
    }

    /// Asks for the schedule to be saved, and for the copies that have been spread to be kept.
    pub(super) fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        self.scheduling.add_desired(desired, replicas);
        desired.add(&self.schedule, DesiredReplicas::KEPT);
    }
}
