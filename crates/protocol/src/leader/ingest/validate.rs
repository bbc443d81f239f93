//! Has one node score a finished model on the held-out rows that were submitted with it.

use rotamax_base::{Error, Result};
use rotamax_model::Metrics;

use super::{Claim, Cluster, Foreman};
use crate::{
    IngestStep, Object, Outcome, Submission, Validate, Validation,
    leader::history::Committed,
    limits::printable,
    plan::{StepMemory, VALIDATION_BATCH_BYTES},
    record::DataRecord,
};

pub(in crate::leader) struct Validating {
    foreman: Foreman,
    memory: StepMemory,
    claim: Option<Claim>,
}

impl Validating {
    pub fn new(cluster: &Cluster, memory: StepMemory) -> Self {
        // The foreman is not marked as admitted, so it gives up on a step that cannot fit or
        // keeps failing.
        Self { foreman: Foreman::new(cluster), memory, claim: None }
    }

    /// Starts the step, or starts it again after a fault. Returns its result once there is one.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        data: &DataRecord,
        schedule: Object,
        model: &Committed,
    ) -> Option<Validation> {
        match self.run(cluster, submission, data, schedule, model) {
            Ok(metrics) => metrics.map(Validation::Done),
            Err(error) => {
                Some(Validation::Failed(Error::new(error.kind, printable(&error.message))))
            }
        }
    }

    fn run(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        data: &DataRecord,
        schedule: Object,
        model: &Committed,
    ) -> Result<Option<Metrics>> {
        if let Some(Outcome::Validated(metrics)) = self.foreman.collect(cluster, &mut self.claim)? {
            return Ok(Some(metrics));
        }
        if self.claim.is_some() {
            return Ok(None);
        }
        let rows = || submission.validation.iter().map(|(_, object)| object);
        let blocks = || model.blocks.iter().map(|block| &block.object);
        let inputs = || rows().chain([&data.catalogue, &schedule]);
        // Lost class blocks are rebuilt, so only the other inputs can be gone for good.
        if inputs().any(|it| cluster.is_lost(it)) && cluster.members.values().all(|it| it.up) {
            return Err(Error::not_found(
                "every copy of the rows, the catalogue or the schedule is gone",
            ));
        }
        if !inputs().chain(blocks()).all(|object| cluster.has(object)) {
            return Ok(None);
        }
        // Weights are usually far under their bound, so the step asks for more when it has seen them.
        let memory_bytes = self.memory.catalogue_bytes
            + VALIDATION_BATCH_BYTES
            + submission.validation_needs.memory_bytes();
        let Some(node) = self.foreman.pick(cluster, &cluster.circle, memory_bytes) else {
            return Ok(None);
        };
        let mut locate = |object: &Object| cluster.locate(*object);
        let step = Validate {
            schedule: locate(&schedule),
            catalogue_memory_bytes: self.memory.catalogue_bytes,
            reading: submission.validation_needs,
            format: submission.options.format,
            catalogue: locate(&data.catalogue),
            blocks: blocks().map(&mut locate).collect(),
            pieces: submission.validation.iter().map(|(it, at)| (it.clone(), locate(at))).collect(),
        };
        let step = IngestStep::Validate(Box::new(step));
        self.claim = Some(self.foreman.start(cluster, &node, step, memory_bytes));
        Ok(None)
    }
}
