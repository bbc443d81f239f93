//! The schedule, run as plainly as it can be: one thread, and everything in memory.
//!
//! Every other way of training must give these bits.

use std::sync::Arc;

use rotamax_base::{Arena, Digest, Result};

use crate::{
    ClassBlock, Combiner, Examples, Kernel, LapPart, LapRunner, LossSum, MassList, Normalizer,
    Normalizers, PartialSum, Schedule, fingerprint,
};

/// A job at the end of an epoch.
pub struct EpochEnd {
    /// The epoch that has ended.
    pub epoch: u32,
    /// The model.
    pub blocks: Vec<ClassBlock>,
    /// For each example block, the normalizers that the next epoch uses.
    pub normalizers: Vec<Vec<Normalizer>>,
    /// The epoch's mean log-loss. See [`Schedule::mean_loss`].
    pub loss: f64,
}

impl EpochEnd {
    /// The model's [`fingerprint`], given the digest of its catalogue.
    pub fn fingerprint(&self, catalogue: Digest) -> Digest {
        fingerprint(Some(catalogue), &Vec::from_iter(self.blocks.iter().map(ClassBlock::digest)))
    }
}

/// Trains a whole job, starting from the class `blocks` of epoch 0. It calls `after_epoch` at the
/// end of each epoch.
pub fn reference(
    schedule: &Arc<Schedule>,
    kernel: Kernel,
    examples: &[Examples],
    blocks: Vec<ClassBlock>,
    mut after_epoch: impl FnMut(&EpochEnd) -> Result<()>,
) -> Result<EpochEnd> {
    let normalizers = examples.iter().map(|rows| schedule.initial_normalizers(rows)).collect();
    let mut state = EpochEnd { epoch: 0, blocks, normalizers, loss: 0.0 };
    let mut runner = LapRunner::new(schedule.clone()).with_kernel(kernel);

    for epoch in 1..=schedule.epochs() {
        let normalizers: Vec<Normalizers> = (examples.iter().zip(state.normalizers.drain(..)))
            .map(|(rows, values)| Normalizers::new(rows, &values, &Arena::default()))
            .collect();
        let mut totals =
            Vec::from_iter(examples.iter().map(|e| vec![PartialSum::default(); e.rows()]));

        for block in &mut state.blocks {
            let (class_block, mut parts) = (block.index(), Vec::new());
            for part in 0..schedule.layout().block(class_block).parts {
                runner.open(LapPart { epoch, class_block, part }, block)?;
                let mut mass = MassList::default();
                while let Some(next) = runner.next_example_block() {
                    runner.run_tile(
                        &examples[next as usize],
                        &normalizers[next as usize],
                        &mut mass,
                    );
                }
                for (example_block, found) in mass.tiles() {
                    PartialSum::add_mass(
                        &mut totals[example_block as usize],
                        found,
                        schedule.summing(epoch),
                    );
                }
                parts.push(runner.close());
            }
            *block =
                if parts.len() == 1 { parts.remove(0) } else { combine(schedule, block, &parts)? };
        }

        let mut loss = LossSum::default();
        for ((rows, old), total) in examples.iter().zip(&normalizers).zip(&totals) {
            let (next, sum) = schedule.next_normalizers(epoch, rows, old.values(), total);
            state.normalizers.push(next);
            loss.add(sum);
        }
        (state.epoch, state.loss) = (epoch, schedule.mean_loss(loss));
        after_epoch(&state)?;
    }
    Ok(state)
}

/// Joins the `parts` of a split lap that began from the block `start`.
fn combine(schedule: &Schedule, start: &ClassBlock, parts: &[ClassBlock]) -> Result<ClassBlock> {
    let mut combiner = Combiner::new(schedule, start)?;
    parts.iter().try_for_each(|part| combiner.add(part))?;
    combiner.finish()
}
