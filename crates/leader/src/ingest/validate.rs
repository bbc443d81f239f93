//! Has the nodes score a finished model on the held-out rows that were submitted with it.
//!
//! Many rows are cut into parts, whose tallies are added up as a scoring job's are. A last step turns
//! the sum into figures. A few rows are scored by that step itself, which needs no disk.

use std::ops::Range;

use rotamax_base::{ByteSize, Error, Result};
use rotamax_model::{Metrics, PartSummary};
use rotamax_planner::StepMemory;
use rotamax_wire::{Object, Submission, Validate, ValidatePart, Validation, limits::printable};

use super::{
    scoring::Tallies,
    steps::{BlockedStep, Slot, StepScheduler},
};
use crate::{cluster::Cluster, committed_epochs::Committed, repair::DesiredObjects};

/// Held-out rows that give only wrong bytes are waited for this many repair delays. Nothing is lost by
/// giving up on them, and whoever waits for the job is waiting for a model that is ready.
const DELAYS_FOR_WRONG_BYTES: u32 = 40;

/// Each part fetches the whole model. So it has at least one byte of rows for this many of weights, and
/// at least that many in all.
const WEIGHT_BYTES_PER_ROW_BYTE: u64 = 128;
const LEAST_PART_BYTES: u64 = 256 << 10;

/// The parts of the held-out rows, and what they have come to so far.
#[derive(Default)]
struct Parts {
    /// Each part's pieces, and its step. That keeps its output for as long as its tally counts.
    slots: Vec<(Range<usize>, Slot<ValidatePart>)>,
    tallies: Tallies,
}

impl Parts {
    /// Gives each thread at most one part. There are none if one step should score all the rows.
    fn new(cluster: &Cluster, submission: &Submission, model: &Committed) -> Self {
        let sizes = || submission.validation.iter().map(|(piece, _)| piece.bytes);
        let weight_bytes: u64 = model.blocks.iter().map(|block| block.object.bytes).sum();
        let threads: u64 = cluster.members.up().map(|it| u64::from(it.spec.threads)).sum();
        let part_bytes = (sizes().sum::<u64>() / threads.max(1))
            .max(weight_bytes / WEIGHT_BYTES_PER_ROW_BYTE)
            .max(LEAST_PART_BYTES);
        let (mut slots, mut start, mut bytes) = (Vec::new(), 0, 0);
        for (end, size) in (1..).zip(sizes()) {
            bytes += size;
            if bytes >= part_bytes || end == submission.validation.len() {
                slots.push((start..end, Slot::default()));
                (start, bytes) = (end, 0);
            }
        }
        if slots.len() > 1 { Self { slots, ..Self::default() } } else { Self::default() }
    }

    /// Takes in the steps that have ended. Returns the sums of all the parts, once there are any.
    fn collect(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
    ) -> Result<Option<(Box<PartSummary>, Object)>> {
        for (part, (_, slot)) in (0..).zip(&mut self.slots) {
            if steps.collect(cluster, slot)? {
                slot.output().and_then(|it| it.tally).inspect(|&it| self.tallies.add(part, it));
            }
        }
        for lost in self.tallies.collect(cluster, steps)? {
            self.slots[lost as usize].1.take_output();
        }
        steps.faults.take_lack_of_disk().map_or(Ok(()), Err)?;
        let outputs = Option::<Vec<_>>::from_iter(self.slots.iter().map(|it| it.1.output()));
        let tally = self.tallies.merge(cluster, steps, outputs.is_some(), 1);
        let Some((outputs, tally)) = outputs.zip(tally) else { return Ok(None) };
        let mut summary = Box::<PartSummary>::default();
        outputs.into_iter().for_each(|it| summary.merge(PartSummary::clone(&it.summary)));
        Ok(Some((summary, tally)))
    }
}

/// Drives the steps that score the held-out rows.
pub(crate) struct Validating {
    steps: StepScheduler,
    memory: StepMemory,
    parts: Option<Parts>,
    slot: Slot<Validate>,
    /// The held-out rows and why they cannot be had, if an operator must see to that.
    awaited_rows: Option<String>,
    /// The memory that the step needs, while no node that is up has that much.
    lacking_bytes: Option<u64>,
}

impl Validating {
    pub fn new(memory: StepMemory, admitted_memory_bytes: u64) -> Self {
        // The model is saved already, so a step that cannot fit or keeps failing is given up, as it
        // is for a job that has not been admitted. It waits only for a node that the job was admitted on.
        let mut steps = StepScheduler::new(false);
        steps.faults.set_admitted_memory(admitted_memory_bytes);
        Self {
            steps,
            lacking_bytes: None,
            memory,
            parts: None,
            slot: Slot::default(),
            awaited_rows: None,
        }
    }

    /// What an operator must see to before it can go on, in words that follow "waiting for".
    pub fn waiting_for(&self) -> Option<String> {
        let Some(rows) = &self.awaited_rows else {
            let bytes = ByteSize(self.lacking_bytes?);
            return Some(format!(
                "a node that has {bytes} of memory for scoring the held-out rows"
            ));
        };
        Some(printable(rows))
    }

    /// Starts the step, or starts it again after a fault. Returns its result once there is one.
    /// `loss` says why lost parts of the model cannot be made again, if they cannot.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        model: (&[Object], Object, &Committed),
        loss: Option<&Error>,
    ) -> Option<Validation> {
        match self.run(cluster, submission, model, loss) {
            Ok(metrics) => metrics.map(Validation::Done),
            Err(error) => {
                Some(Validation::Failed(Error::new(error.kind, printable(&error.message))))
            }
        }
    }

    /// Adds the tallies that are still needed.
    pub fn add_desired(&self, desired: &mut DesiredObjects) {
        self.parts.iter().for_each(|parts| parts.tallies.add_desired(desired, 1));
    }

    /// See [`StepScheduler::take_blocked`].
    pub fn take_blocked(&self) -> Option<BlockedStep> {
        self.steps.take_blocked()
    }

    fn run(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        (catalogue, schedule, model): (&[Object], Object, &Committed),
        loss: Option<&Error>,
    ) -> Result<Option<Metrics>> {
        self.steps.collect(cluster, &mut self.slot)?;
        let parts = self.parts.get_or_insert_with(|| Parts::new(cluster, submission, model));
        let scored = parts.collect(cluster, &mut self.steps).unwrap_or_else(|_| {
            // Admission has allowed only for one step, which also finds the first of several bad rows.
            *parts = Parts::default();
            None
        });
        let wanted_bytes = parts.slots.iter().filter_map(|(_, slot)| slot.wanted_bytes());
        self.lacking_bytes = wanted_bytes
            .chain(self.slot.wanted_bytes())
            .max()
            .filter(|&bytes| bytes > cluster.members.largest_task_bytes());
        if !self.slot.is_idle() {
            return Ok(self.slot.take_output());
        }
        let rows = || submission.validation.iter().map(|(_, object)| object);
        let blocks = || model.blocks.iter().map(|block| &block.object);
        let inputs = || rows().chain(catalogue).chain([&schedule]);
        if rows().any(|it| cluster.is_gone_for_good(it)) {
            return Err(Error::not_found("every copy of some of the held-out rows is gone"));
        }
        let has_rotted = |it: &&Object| {
            cluster.is_missing(it)
                && !cluster.members.may_gain_a_disk()
                && cluster.replicas.is_lost_for(it, DELAYS_FOR_WRONG_BYTES)
        };
        let set_aside = cluster.replicas.set_aside();
        if let Some(nodes) =
            rows().filter(has_rotted).find_map(|it| set_aside.nodes_with(&it.digest))
        {
            return Err(Error::not_found(format!(
                "every copy of some of the held-out rows is damaged, on {nodes}. The model is whole, \
                 and `rotamax evaluate` can score it"
            )));
        }
        let mut missing = rows().filter(|it| !cluster.replicas.has(it));
        self.awaited_rows = missing.find_map(|it| match set_aside.nodes_with(&it.digest) {
            Some(nodes) => Some(format!("the held-out rows, which cannot be read on {nodes}")),
            None => (cluster.members.advice_on_absent().filter(|_| cluster.is_missing(it)))
                .map(|advice| format!("a node that has the held-out rows{advice}")),
        });
        if !inputs().chain(blocks()).all(|object| cluster.replicas.has(object)) {
            return loss.map_or(Ok(None), |error| Err(error.clone()));
        }
        let batch_bytes = self.memory.validation_batch_bytes(cluster.members.largest_task_bytes());
        // Weights are usually far under their bound, so the step asks for more when it has seen them.
        let fixed_bytes = self.memory.validation_bytes_with(catalogue[0].bytes);
        let memory_bytes = fixed_bytes + batch_bytes;
        let step = |cluster: &mut Cluster, pieces: Range<usize>, scored: Option<(_, Object)>| {
            let mut locate = |object: &Object| cluster.locate(*object);
            let pieces = submission.validation[pieces].iter();
            Validate {
                schedule: locate(&schedule),
                fixed_bytes,
                batch_bytes,
                reading: submission.validation_needs,
                format: submission.validation_format,
                catalogue: catalogue.iter().map(&mut locate).collect(),
                blocks: blocks().map(&mut locate).collect(),
                pieces: pieces.map(|(it, at)| (it.clone(), locate(at))).collect(),
                scored: scored.map(|(summary, tally)| (summary, locate(&tally))),
            }
        };
        for (pieces, slot) in parts.slots.iter_mut().filter(|(_, slot)| slot.is_idle()) {
            let Some(on) = self.steps.pick_any(cluster, memory_bytes) else { break };
            let (rows, to) =
                (step(cluster, pieces.clone(), None), self.steps.scratch(cluster, &on.node));
            self.steps.start(cluster, slot, on, ValidatePart { rows, to });
        }
        if (scored.is_some() || parts.slots.is_empty())
            && let Some(on) = self.steps.pick_any(cluster, memory_bytes)
        {
            let unscored = if scored.is_some() { 0 } else { submission.validation.len() };
            let step = step(cluster, 0..unscored, scored);
            self.steps.start(cluster, &mut self.slot, on, step);
        }
        Ok(None)
    }
}
