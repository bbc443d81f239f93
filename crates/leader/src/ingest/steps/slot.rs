//! The state of one step.

use std::time::Duration;

use rotamax_base::{Error, Variant};
use rotamax_wire::{Ingest, IngestStep, NodeName, PieceForecast, StepName};

use crate::{cluster::Cluster, tasks::TaskHandle};

/// Tracks one step. It has the task that is running the step, if any, and the output once it has run.
pub(crate) struct Slot<S: Variant<Of = IngestStep>> {
    pub(super) task: Option<TaskHandle<Ingest>>,
    pub(super) output: Option<S::Reply>,
    /// Whether the task is to be stopped if its node's link turns out to be slow.
    pub(super) can_move: bool,
    /// When the task began, if it is to be stopped should its node fall silent.
    pub(super) watched_since: Option<Duration>,
    /// If the step reads the user's files, the nodes that have called those bad.
    pub(super) refused_by: Option<Vec<NodeName>>,
    /// The name of the step, if its receipt is to be handed on.
    pub(super) name_to_hand_on: Option<Box<StepName>>,
    /// How often in a row the step has failed.
    pub(super) faults: u32,
    /// The memory that the step wanted, its error, and what it found by looking ahead, if it last
    /// failed for lack of memory.
    pub(super) shortage: Option<Box<(u64, Error, Option<PieceForecast>)>>,
}

impl<S: Variant<Of = IngestStep>> Default for Slot<S> {
    fn default() -> Self {
        Self {
            task: None,
            output: None,
            can_move: false,
            watched_since: None,
            refused_by: None,
            name_to_hand_on: None,
            faults: 0,
            shortage: None,
        }
    }
}

impl<S: Variant<Of = IngestStep>> Slot<S> {
    /// The latest output. It stays while the step is run again.
    pub fn output(&self) -> Option<&S::Reply> {
        self.output.as_ref()
    }

    /// Removes the output, so that the step counts as not yet run.
    pub fn take_output(&mut self) -> Option<S::Reply> {
        self.output.take()
    }

    /// Removes and returns the output, unless `is_kept` says that it can still be used.
    pub fn keep_output_if(&mut self, is_kept: impl FnOnce(&S::Reply) -> bool) -> Option<S::Reply> {
        self.output.take_if(|output| !is_kept(output))
    }

    /// Takes the output that the step gave in an earlier session, unless it has one. Its task is stopped.
    pub fn adopt(&mut self, output: S::Reply) {
        if self.output.is_none() {
            (self.task, self.output) = (None, Some(output));
        }
    }

    /// The task that is running the step.
    pub fn task(&self) -> Option<&TaskHandle<Ingest>> {
        self.task.as_ref()
    }

    /// Whether the step has neither an output nor a task, so that it is still to be started.
    pub fn is_idle(&self) -> bool {
        self.task.is_none() && self.output.is_none()
    }

    /// Whether its task has just failed for lack of memory, and has not been collected.
    pub fn has_run_out_of_memory(&self, cluster: &Cluster) -> bool {
        let fault = self.task.as_ref().and_then(|task| cluster.tasks.poll(task).err());
        fault.is_some_and(|fault| fault.failure.memory_bytes.is_some())
    }

    /// The memory that its task wanted, if it last failed for lack of memory.
    pub fn wanted_bytes(&self) -> Option<u64> {
        Some(self.shortage.as_ref()?.0)
    }

    /// What its task found by looking ahead, if it last failed for lack of memory.
    pub fn forecast(&self) -> Option<&PieceForecast> {
        self.shortage.as_ref()?.2.as_ref()
    }

    /// Stops the task, if there is one.
    pub fn cancel(&mut self) {
        self.task = None;
    }
}
