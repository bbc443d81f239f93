//! Has one node score a finished model on the held-out rows that were submitted with it.

use rotamax_base::{ByteSize, Error, Result};
use rotamax_model::Metrics;
use rotamax_planner::StepMemory;
use rotamax_wire::{Object, Submission, Validate, Validation, limits::printable};

use super::steps::{BlockedStep, Slot, StepScheduler};
use crate::{cluster::Cluster, committed_epochs::Committed};

/// Held-out rows that give only wrong bytes are waited for this many repair delays. Nothing is lost by
/// giving up on them, and whoever waits for the job is waiting for a model that is ready.
const DELAYS_FOR_WRONG_BYTES: u32 = 40;

/// Drives the step that scores the held-out rows.
pub(crate) struct Validating {
    steps: StepScheduler,
    memory: StepMemory,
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
        steps.set_admitted_memory(admitted_memory_bytes);
        Self { steps, lacking_bytes: None, memory, slot: Slot::default(), awaited_rows: None }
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
        self.lacking_bytes =
            self.slot.wanted_bytes().filter(|&bytes| bytes > cluster.members.largest_task_bytes());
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
        let Some(on) = self.steps.pick_any(cluster, memory_bytes) else {
            return Ok(None);
        };
        let mut locate = |object: &Object| cluster.locate(*object);
        let step = Validate {
            schedule: locate(&schedule),
            fixed_bytes,
            batch_bytes,
            reading: submission.validation_needs,
            format: submission.validation_format,
            catalogue: catalogue.iter().map(&mut locate).collect(),
            blocks: blocks().map(&mut locate).collect(),
            pieces: submission.validation.iter().map(|(it, at)| (it.clone(), locate(at))).collect(),
        };
        self.steps.start(cluster, &mut self.slot, on, step);
        Ok(None)
    }
}
