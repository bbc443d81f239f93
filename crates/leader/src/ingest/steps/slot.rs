//! The state of one step.

use std::time::Duration;

use rotamax_base::{Error, Variant};
use rotamax_wire::{Ingest, IngestStep, NodeName, PieceForecast, StepName};

use super::late::Effort;
use crate::{cluster::Cluster, tasks::TaskHandle};

/// Tracks one step. It has the task that is running the step, if any, and the output once it has run.
pub(crate) struct Slot<S: Variant<Of = IngestStep>> {
    pub(super) task: Option<TaskHandle<Ingest>>,
    /// A task that has been found [late](super::late), and when it began. The slot is idle until a second one has been started.
    pub(super) late_task: Option<Box<(TaskHandle<Ingest>, Duration)>>,
    pub(super) output: Option<S::Reply>,
    /// When the task began.
    pub(super) began: Duration,
    /// Whether the task is to be stopped if its node's link turns out to be slow.
    pub(super) can_move: bool,
    /// Whether it may be run a second time if it is late.
    pub(super) can_repeat: bool,
    /// See [`Effort::size`].
    pub(super) size: u64,
    /// Whether it is to be stopped should its node fall silent.
    pub(super) is_watched: bool,
    /// If the step reads the user's files, the nodes that have called those bad.
    pub(super) refused_by: Option<Vec<NodeName>>,
    /// Whether a node that lacks the files has given an answer, so that the step is not tried again.
    pub takes_refusals: bool,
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
            late_task: None,
            output: None,
            began: Duration::ZERO,
            can_move: false,
            can_repeat: false,
            size: 1,
            is_watched: false,
            refused_by: None,
            takes_refusals: false,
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
            self.cancel();
            self.output = Some(output);
        }
    }

    /// A task that is running the step.
    pub fn task(&self) -> Option<&TaskHandle<Ingest>> {
        self.task.as_ref().or(self.late_task.as_deref().map(|it| &it.0))
    }

    /// Whether the step is to be started, because it has no output, and no task but perhaps a late one.
    pub fn is_idle(&self) -> bool {
        self.task.is_none() && self.output.is_none()
    }

    /// Whether its only task is late, so that a second should be started.
    pub fn is_late(&self) -> bool {
        self.task.is_none() && self.late_task.is_some()
    }

    /// Lets a step of this `size` that has just been started be run a second time if it is late. Those that read
    /// only other steps' outputs need not ask.
    pub fn allow_repeat(&mut self, size: u64) {
        (self.can_repeat, self.size) = (self.late_task.is_none(), size);
    }

    pub(super) fn effort(&self, cluster: &Cluster) -> Effort {
        Effort { kind: S::NAME, time: cluster.now - self.began, size: self.size }
    }

    /// Whether its task has just failed, and has not been collected.
    pub fn has_failed(&self, cluster: &Cluster) -> bool {
        self.task.as_ref().is_some_and(|task| cluster.tasks.poll(task).is_err())
    }

    /// Whether its task has just failed for lack of memory, and has not been collected.
    pub fn has_run_out_of_memory(&self, cluster: &Cluster) -> bool {
        let only = self.task().filter(|_| self.task.is_none() || self.late_task.is_none());
        let fault = only.and_then(|task| cluster.tasks.poll(task).err());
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

    /// Stops its tasks, if there are any.
    pub fn cancel(&mut self) {
        (self.task, self.late_task) = (None, None);
    }

    /// If one of two tasks has ended, this leaves only the one that counts: the first to succeed, or else
    /// the one that has not failed. So a second task can only help.
    pub(super) fn settle_race(&mut self, cluster: &Cluster) {
        let Some(late) = &self.late_task else { return };
        let has_succeeded = |task| cluster.tasks.poll(task).map(|it| it.is_some()).ok();
        match (has_succeeded(&late.0), self.task.as_ref().map(has_succeeded)) {
            (Some(false), None | Some(Some(false))) => {}
            (_, Some(Some(true))) | (None, Some(Some(false))) => self.late_task = None,
            _ => {
                let (task, began) = *self.late_task.take().expect("it has just been seen");
                (self.task, self.began, self.can_repeat) = (Some(task), began, false);
            }
        }
    }
}
