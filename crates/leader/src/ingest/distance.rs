//! Has a node measure how far from its optimum a job of the exact recipe has ended.

use rotamax_algorithm::DistanceCheck;
use rotamax_base::{Error, Result};
use rotamax_wire::{MeasureDistance, Object, Submission, record::DataRecord};

use super::{
    scheduling::MEMORY_PER_STORED_BYTE,
    steps::{BlockedStep, Slot, StepScheduler},
};
use crate::{cluster::Cluster, committed_epochs::Committed};

/// An input whose nodes are down is awaited for this many repair delays.
const DELAYS_FOR_AN_OUTAGE: u32 = 10;

/// What the job is making again. Its model, or the schedule of that, cannot be made without the data.
pub(crate) enum Remaking {
    Nothing,
    Model,
    Data,
}

/// Drives the step. The model is saved already, so the step is given up if it cannot fit or keeps failing.
pub(crate) struct Measuring {
    steps: StepScheduler,
    slot: Slot<MeasureDistance>,
}

impl Measuring {
    /// The warning of a job whose step was given up. Without one, it would seem to be near its optimum.
    pub const GIVEN_UP: &str = "--exact may have ended far from its optimum, because the cluster could \
                                not measure that; the leader's log says why";

    pub fn new() -> Self {
        Self { steps: StepScheduler::new(false), slot: Slot::default() }
    }

    /// Starts the step, or starts it again after a fault. Returns the distance once it is known. A lost input is
    /// waited for while the job `is_rebuilding` it, or for the length of a short outage.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        (data, schedule, model): (&DataRecord, Object, &Committed),
        is_rebuilding: Remaking,
    ) -> Result<Option<f64>> {
        DistanceCheck::check_size(data.shape)?;
        self.steps.collect(cluster, &mut self.slot)?;
        if self.slot.wanted_bytes().is_some_and(|it| it > cluster.members.largest_task_bytes()) {
            return Err(Error::not_found("no node has the memory for it"));
        } else if !self.slot.is_idle() {
            return Ok(self.slot.take_output());
        }
        let examples = &data.example_blocks;
        let first = &examples[..DistanceCheck::first_example_blocks(data.shape) as usize];
        let blocks = Vec::from_iter(model.blocks.iter().map(|block| block.object));
        let rows = || examples.iter().chain([&data.stats]);
        let inputs = || rows().chain([&schedule]).chain(&blocks);
        let is_long_lost = |it: &Object| cluster.replicas.is_lost_for(it, DELAYS_FOR_AN_OUTAGE);
        let is_hopeless = match is_rebuilding {
            Remaking::Nothing => inputs().any(|it| cluster.is_missing(it) || is_long_lost(it)),
            Remaking::Model => rows().any(is_long_lost),
            Remaking::Data => false,
        };
        if is_hopeless {
            return Err(Error::not_found("some of its rows or weights are on no node that is up"));
        } else if !cluster.replicas.has_all(inputs()) {
            return Ok(None);
        }
        let memory_bytes = DistanceCheck::memory_bytes(data.shape)
            + MEMORY_PER_STORED_BYTE * (data.stats.bytes + schedule.bytes)
            + Object::total_bytes(first)
            + blocks.iter().chain(examples).map(|it| it.bytes).max().unwrap_or(0);
        if memory_bytes > cluster.members.largest_task_bytes() {
            return Err(Error::not_found("no node has the memory for it"));
        }
        if let Some(on) = self.steps.pick_any(cluster, memory_bytes) {
            let step = MeasureDistance {
                config: submission.config.clone(),
                stats: cluster.locate(data.stats),
                schedule: cluster.locate(schedule),
                examples: cluster.locate_all(examples),
                blocks: cluster.locate_all(&blocks),
            };
            self.steps.start(cluster, &mut self.slot, on, step);
        }
        Ok(None)
    }

    /// See [`StepScheduler::take_blocked`].
    pub fn take_blocked(&self) -> Option<BlockedStep> {
        self.steps.take_blocked()
    }
}
