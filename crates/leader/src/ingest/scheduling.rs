//! Has a node make a job's schedule, and fetches the schedule's layout for the leader.
//!
//! The schedule follows from the configuration, the data and the parent model. It is saved as an
//! object, and is made again if every copy is lost. Its layout is too large for a record, so a new
//! leader has a node read it. A job's [`rotamax_wire::ModelHeader`] is made by the same step.

use rotamax_base::{Error, Result};
use rotamax_planner::StepMemory;
use rotamax_sources::ModelColumns;
use rotamax_wire::{
    Durability, MakeSchedule, Object, ReadSchedule, Scheduled, Submission,
    record::{DataRecord, ParentRecord},
};

use super::{
    inherit,
    steps::{BlockedStep, Slot, StepScheduler},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// Decoded, a schedule takes up to about this many times its stored size.
pub(super) const MEMORY_PER_STORED_BYTE: u64 = 8;

/// Drives the step that makes a job's schedule, or the one that reads it back.
pub(crate) struct Scheduling {
    steps: StepScheduler,
    memory: StepMemory,
    /// At most one of these two is in use.
    making: Slot<MakeSchedule>,
    reading: Slot<ReadSchedule>,
}

impl Scheduling {
    pub fn new(memory: StepMemory, admitted_memory_bytes: u64) -> Self {
        let mut steps = StepScheduler::new(true);
        steps.faults.set_admitted_memory(admitted_memory_bytes);
        Self { steps, memory, making: Slot::default(), reading: Slot::default() }
    }

    /// Lets its step start although the steps of ingest keep every node busy.
    pub(super) fn urgent(mut self) -> Self {
        self.steps.make_way(true);
        self
    }

    /// Returns the schedule and its layout once they are known. `recorded` has the schedule that
    /// the job has already, if it has one, and then any header. New ones are returned only when they
    /// are saved.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        (data, parent, columns): (&DataRecord, Option<&ParentRecord>, Option<&ModelColumns>),
        recorded: &[Object],
    ) -> Result<Option<Scheduled>> {
        self.steps.collect(cluster, &mut self.making)?;
        self.steps.collect(cluster, &mut self.reading)?;
        if self.output().is_some_and(|made| objects(made).zip(recorded).any(|(a, b)| a != b)) {
            return Err(Error::damaged(
                "the job's schedule was lost, and came out different when it was made again. \
                 Submit the job again",
            ));
        }
        self.making.keep_output_if(|made| cluster.replicas.has_all(objects(made)));
        self.reading.keep_output_if(|_| cluster.replicas.has_all(recorded));
        if let Some(scheduled) = self.output() {
            let is_ready = !recorded.is_empty()
                || objects(scheduled).all(|it| cluster.replicas.is_saved(it, submission.replicas));
            return Ok(is_ready.then(|| scheduled.clone()));
        }
        if !self.is_idle() {
            return Ok(None);
        }
        match recorded.first().filter(|_| cluster.replicas.has_all(recorded)) {
            Some(&schedule) => self.start_reading(cluster, schedule),
            None => self.start_making(cluster, submission, data, parent, columns),
        }
        Ok(None)
    }

    fn output(&self) -> Option<&Scheduled> {
        self.making.output().or(self.reading.output())
    }

    fn is_idle(&self) -> bool {
        self.making.task().is_none() && self.reading.task().is_none()
    }

    fn start_reading(&mut self, cluster: &mut Cluster, schedule: Object) {
        if let Some(on) = self.steps.pick_any(cluster, MEMORY_PER_STORED_BYTE * schedule.bytes) {
            let step = ReadSchedule { schedule: cluster.locate(schedule) };
            self.steps.start(cluster, &mut self.reading, on, step);
        }
    }

    fn start_making(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        data: &DataRecord,
        parent: Option<&ParentRecord>,
        columns: Option<&ModelColumns>,
    ) {
        // A job that is being preloaded has no list of its example blocks yet.
        let sampled = data.sampled_blocks(&submission.config);
        let Some(sample) = data.example_blocks.get(..sampled) else { return };
        let mut inputs = Vec::from_iter([&data.stats, &data.order].into_iter().chain(sample));
        if let Some(parent) = parent {
            inputs.extend(data.catalogue.iter().chain(parent.objects()));
        } else if columns.is_some() {
            inputs.extend(data.catalogue.first());
        }
        let picked =
            self.steps.pick_any(cluster, self.memory.scheduling_bytes.max(self.memory.trial_bytes));
        let Some(on) = picked.filter(|_| inputs.iter().all(|object| cluster.replicas.has(object)))
        else {
            return;
        };
        let header = parent.and_then(|parent| parent.catalogue.first());
        let header = header.or(columns.and(data.catalogue.first()));
        let bytes = data.stats.bytes + data.order.bytes + header.map_or(0, |it| it.bytes);
        let step = MakeSchedule {
            config: submission.config.clone(),
            stats: cluster.locate(data.stats),
            order: cluster.locate(data.order),
            sample: cluster.locate_all(sample),
            parent: parent.map(|parent| {
                inherit::locate_parent(cluster, submission, data, parent, self.memory)
            }),
            parent_blocks: cluster.locate_all(parent.map_or(&[], |parent| &parent.blocks)),
            columns: columns.map(|it| (it.clone(), cluster.locate_all(&data.catalogue))),
            to: cluster.destination(&on.node, bytes, submission.replicas, Durability::Fsynced),
        };
        self.steps.start(cluster, &mut self.making, on, step);
    }

    /// See [`StepScheduler::take_blocked`].
    pub fn take_blocked(&self) -> Option<BlockedStep> {
        self.steps.take_blocked()
    }

    /// Asks for the schedule to be saved.
    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        desired
            .add(self.output().into_iter().flat_map(objects), DesiredReplicas::urgently(replicas));
    }

    /// What the job is waiting for, if the step is not simply running.
    pub fn waiting_for(&self) -> Option<String> {
        let idle = || self.is_idle().then(|| "its schedule to be made and saved".into());
        self.steps.faults.last_fault().or_else(idle)
    }
}

/// The objects that the step has saved or read.
fn objects(scheduled: &Scheduled) -> impl Iterator<Item = &Object> {
    [&scheduled.schedule].into_iter().chain(scheduled.header.as_ref().map(|it| &it.object))
}
