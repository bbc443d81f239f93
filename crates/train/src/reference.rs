//! The schedule, run as plainly as it can be: one thread, and everything in memory.
//!
//! Every other way of training must give these bits.

use std::borrow::Borrow;

use rotamax_algorithm::{
    ClassBlock, ExampleBlock, LossSum, Normalizer, Schedule, Tally, fingerprint,
};
use rotamax_base::{Digest, Result};

/// A job at the end of an epoch.
pub struct State {
    pub epoch: u32,
    pub blocks: Vec<ClassBlock>,
    /// By example block.
    pub normalizers: Vec<Vec<Normalizer>>,
    pub loss: f64,
}

impl State {
    pub fn fingerprint(&self) -> Digest {
        fingerprint(&self.blocks.iter().map(ClassBlock::digest).collect::<Vec<_>>())
    }
}

/// Trains `blocks`, which are those of epoch 0, and shows each epoch's end to `after_epoch`.
pub fn reference(
    schedule: &Schedule,
    examples: &[impl Borrow<ExampleBlock>],
    blocks: Vec<ClassBlock>,
    mut after_epoch: impl FnMut(&State) -> Result<()>,
) -> Result<State> {
    let examples: Vec<&ExampleBlock> = examples.iter().map(Borrow::borrow).collect();
    let normalizers = examples.iter().map(|rows| schedule.initial_normalizers(rows)).collect();
    let mut state = State { epoch: 0, blocks, normalizers, loss: 0.0 };

    for epoch in 1..=schedule.epochs() {
        let mut totals: Vec<_> =
            examples.iter().map(|e| vec![Tally::default(); e.rows()]).collect();
        for block in &mut state.blocks {
            for index in schedule.layout().lap(block.index()) {
                let i = index as usize;
                let mut found = vec![Tally::default(); examples[i].rows()];
                schedule.run_tile(
                    epoch,
                    block,
                    index,
                    examples[i],
                    &state.normalizers[i],
                    &mut found,
                );
                Tally::add_all(&mut totals[i], &found);
            }
            schedule.finish_lap(epoch, block);
        }

        let mut loss = LossSum::default();
        for (i, normalizers) in state.normalizers.iter_mut().enumerate() {
            let (next, part) = schedule.next_normalizers(examples[i], normalizers, &totals[i]);
            *normalizers = next;
            loss.add(part);
        }
        (state.epoch, state.loss) = (epoch, schedule.mean_loss(loss));
        after_epoch(&state)?;
    }
    Ok(state)
}
