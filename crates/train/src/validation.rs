//! Held-out rows, scored by each class block as its lap ends.

use std::path::PathBuf;

use parking_lot::Mutex;
use rotamax_algorithm::ClassBlock;
use rotamax_base::{Error, Result};
use rotamax_data::{Catalogue, Format};
use rotamax_model::{
    Answer, Batch, Batches, EVALUATED_TOP, Evaluation, Metrics, Partial, row_bytes, score,
};

/// Threads take turns at a batch, so there should be many.
const BATCH_BYTES: usize = 128 << 10;

pub(crate) struct Validation {
    batches: Vec<(Batch, Mutex<Vec<Partial>>)>,
}

impl Validation {
    pub fn read(paths: &[PathBuf], format: Format, catalogue: &Catalogue) -> Result<Self> {
        let mut reader = Batches::open(paths, format, catalogue)?.labelled();
        let mut batches = Vec::new();
        while let Some(batch) = reader.next_batch(BATCH_BYTES, EVALUATED_TOP)? {
            let partials = Mutex::new(empty_partials(&batch));
            batches.push((batch, partials));
        }
        if batches.iter().flat_map(|(batch, _)| &batch.queries).all(|query| query.class.is_none()) {
            return Err(
                Error::bad_input("no row has a label of the training data").at("--validation")
            );
        }
        Ok(Self { batches })
    }

    pub fn memory_bytes(&self) -> u64 {
        let queries = self.batches.iter().flat_map(|(batch, _)| &batch.queries);
        queries.map(|query| row_bytes(query.nonzeros.len(), EVALUATED_TOP) as u64).sum()
    }

    pub fn score(&self, block: &ClassBlock) {
        // Laps end together, so each starts at another batch, or they would queue for the first.
        let first = rotamax_kernel::mix(block.index().into()) as usize % self.batches.len();
        for (batch, partials) in self.batches[first..].iter().chain(&self.batches[..first]) {
            score(block, &batch.queries, &mut partials.lock());
        }
    }

    /// Once every class block has scored, gives the metrics and starts afresh.
    pub fn finish(&self, penalty: f64) -> Result<Metrics> {
        let mut evaluation = Evaluation::default();
        for (batch, partials) in &self.batches {
            let partials = std::mem::replace(&mut *partials.lock(), empty_partials(batch));
            for ((label, query), partial) in batch.labels.iter().zip(&batch.queries).zip(partials) {
                evaluation.add(Answer { label: label.clone(), class: query.class, partial });
            }
        }
        evaluation.finish(penalty)
    }
}

fn empty_partials(batch: &Batch) -> Vec<Partial> {
    vec![Partial::new(EVALUATED_TOP); batch.queries.len()]
}
