//! Held-out rows, scored at the end of each epoch.

use std::path::PathBuf;

use parking_lot::Mutex;
use rotamax_algorithm::Schedule;
use rotamax_base::{Error, Result};
use rotamax_data::{Catalogue, Format};
use rotamax_model::{
    Answer, Batch, Batches, EVALUATED_TOP, Evaluation, Metrics, Partial, ScoreTable, row_bytes,
    squared_norm,
};

use crate::{
    engine::{each, map},
    outputs::EpochState,
};

/// Class blocks are scored together, which is faster, until they have this many bytes.
const TABLE_BYTES: usize = 2 << 20;

/// A table takes at most this many times the bytes of its blocks.
const TABLE_GROWTH: u64 = 12;

/// Each thread takes a batch at a time, so there should be many.
const BATCH_BYTES: usize = 128 << 10;

pub(crate) struct Validation {
    batches: Vec<Batch>,
    bad_rows: u64,
}

impl Validation {
    pub fn read(paths: &[PathBuf], format: Format, catalogue: &Catalogue) -> Result<Self> {
        let mut reader = Batches::open(paths, format, catalogue)?.labelled();
        let mut batches = Vec::new();
        while let Some(batch) = reader.next_batch(BATCH_BYTES, EVALUATED_TOP)? {
            batches.push(batch);
        }
        if batches.iter().flat_map(|batch| &batch.queries).all(|query| query.class.is_none()) {
            return Err(
                Error::bad_input("no row has a label of the training data").at("--validation")
            );
        }
        Ok(Self { batches, bad_rows: reader.bad_rows() })
    }

    pub fn memory_bytes(&self) -> u64 {
        let queries = self.batches.iter().flat_map(|batch| &batch.queries);
        let rows = queries.map(|query| row_bytes(query.nonzeros.len(), EVALUATED_TOP) as u64);
        rows.sum::<u64>() + TABLE_BYTES as u64 * TABLE_GROWTH
    }

    pub fn evaluate(&self, schedule: &Schedule, state: &EpochState) -> Result<Metrics> {
        let empty =
            |batch: &Batch| Mutex::new(vec![Partial::new(EVALUATED_TOP); batch.queries.len()]);
        let partials = Vec::from_iter(self.batches.iter().map(empty));
        let (mut blocks, mut bytes, mut squared_norms) = (Vec::new(), 0, Vec::new());
        let class_blocks = schedule.layout().class_blocks();
        for class_block in 0..class_blocks {
            let block = (state.block)(class_block)?;
            bytes += block.as_bytes().len();
            blocks.push(block);
            if bytes >= TABLE_BYTES || class_block + 1 == class_blocks {
                let table = ScoreTable::new(blocks.iter().map(|block| &**block))?;
                each(state.workers, partials.len(), |_, batch| {
                    table.score(&self.batches[batch].queries, &mut partials[batch].lock());
                    Ok(())
                })?;
                squared_norms.extend(map(state.workers, &blocks, |block| squared_norm(&**block))?);
                (blocks, bytes) = (Vec::new(), 0);
            }
        }

        let mut evaluation = Evaluation::default();
        for (batch, partials) in self.batches.iter().zip(partials) {
            let rows = batch.labels.iter().zip(&batch.queries).zip(partials.into_inner());
            for ((label, query), partial) in rows {
                evaluation.add(Answer { label: label.clone(), class: query.class, partial });
            }
        }
        let penalty = squared_norms.iter().sum::<f64>() * schedule.penalty() / 2.0;
        Ok(Metrics { bad_rows: self.bad_rows, ..evaluation.finish(penalty)? })
    }
}
