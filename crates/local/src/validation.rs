//! Scores held-out rows at the end of each epoch.

use std::path::PathBuf;

use rayon::prelude::*;
use rotamax_algorithm::Schedule;
use rotamax_base::{Digest, Result};
use rotamax_features::{Catalogue, RowReader};
use rotamax_model::{BlockSummary, EVALUATED_TOP, Evaluation, LabelledRows, Metrics, ScoringPass};
use rotamax_sources::{Holding, LocalLimit, MemoryLimit, ReadOptions, list_held_out_parts};

use crate::checkpoint::EpochState;

/// The weights of class blocks are summed side by side, until they have this many bytes.
const GROUP_BYTES: usize = 2 << 20;
/// The memory for the score table that a group of blocks is put in.
const TABLE_BYTES: u64 = 24 << 20;

/// The held-out rows, which are read once and kept in memory.
pub(crate) struct Validation {
    rows: LabelledRows,
    memory_bytes: u64,
}

impl Validation {
    /// Reads the rows, and fails as soon as they need more than `room_bytes`.
    pub fn read(
        paths: &[PathBuf],
        options: &ReadOptions,
        catalogue: &Catalogue,
        room_bytes: u64,
    ) -> Result<Self> {
        let limit = LocalLimit::new(room_bytes.saturating_sub(catalogue.query_memory_bytes()));
        let reader = RowReader::of_parts(
            &list_held_out_parts(paths, options)?,
            options.format.into(),
            catalogue,
        )
        .for_validation()
        .within(limit.clone());
        let check = |bytes| {
            limit.grow_to(Holding::Chunk, bytes + TABLE_BYTES).map_err(|it| it.at("--validation"))
        };
        let rows = LabelledRows::read_within(reader, check)?;
        let memory_bytes =
            rows.memory_bytes() as u64 + catalogue.query_memory_bytes() + TABLE_BYTES;
        Ok(Self { rows, memory_bytes })
    }

    pub fn digest(&self) -> Digest {
        self.rows.digest()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn evaluate(&self, schedule: &Schedule, state: &EpochState) -> Result<Metrics> {
        let (queries, features) = (self.rows.queries(), schedule.layout().shape.features);
        let (mut pass, mut squared_norm) =
            (ScoringPass::new(queries, features, EVALUATED_TOP, TABLE_BYTES), 0.0);
        let (mut blocks, mut bytes, count) = (Vec::new(), 0, schedule.layout().class_blocks());
        for class_block in 0..count {
            let block = (state.block)(class_block)?;
            pass.add(queries, &block, |_| Ok(()))?;
            bytes += block.as_bytes().len();
            blocks.push(block);
            if bytes >= GROUP_BYTES || class_block + 1 == count {
                let summaries = blocks.par_drain(..).map(|block| BlockSummary::of(&*block));
                summaries
                    .collect::<Result<Vec<_>>>()?
                    .iter()
                    .for_each(|it| squared_norm += it.squared_norm);
                bytes = 0;
            }
        }
        let mut evaluation = Evaluation::default();
        self.rows.add_answers(0, pass.finish(queries)?, &mut evaluation);
        let penalty = squared_norm * schedule.penalty() / 2.0;
        Ok(Metrics { bad_rows: self.rows.bad_rows(), ..evaluation.finish(penalty)? })
    }
}
