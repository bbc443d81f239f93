//! The losses of the candidate calibrations, which a lap adds up as it meets the example blocks.
//!
//! The epoch that [measures](crate::blend) them leaves them in each example block's last normalizers, and
//! later epochs pass them on. Two numbers for each part follow them: its [`score_size`] in that epoch,
//! and in the latest. Until its lap is finished, a class block carries the sums after its weights.

use rotamax_kernel::{CandidateLosses, exp, ln, prefetch};

use crate::{ClassBlock, Examples, Normalizer, Normalizers, Shape, blend, class_block::Header};

/// The fixed-point representation of a loss of 1.
const LOSS_ONE: f64 = (1 << 20) as f64;

/// A [`score_size`] is measured on this many rows of each example block, and their log-odds count only
/// up to this.
const SIZED_ROWS: usize = 1024;
const LARGEST_LOG_ODDS: f64 = 12.0;

/// The sum of the sizes of some rows' log-odds, given their log-`losses`.
pub(crate) fn score_size(losses: impl Iterator<Item = f32>) -> f32 {
    let of_row = |loss: f32| {
        let against = exp(f64::from(loss).min(LARGEST_LOG_ODDS)) - 1.0;
        ln(against.max(exp(-LARGEST_LOG_ODDS))).abs()
    };
    losses.take(SIZED_ROWS).map(of_row).sum::<f64>() as f32
}

/// The normalizers that hold an example block's losses.
fn measured<'a>(count: usize, rows: &Examples, normalizers: &'a Normalizers) -> &'a [Normalizer] {
    let rest = &normalizers.values()[rows.first_blend_normalizer()..];
    &rest[..rest.len().min(count)]
}

/// Each candidate's loss in each direction. They are integers, so the order of the rows does not matter.
#[derive(Default)]
pub(crate) struct LapLosses(Vec<u64>);

impl LapLosses {
    /// How many numbers a job on data of this shape adds up, if it measures this many `gaps` in its texts.
    pub fn count(shape: Shape, gaps: usize) -> usize {
        let parts = shape.model_parts();
        let of_a_gap = blend::temperatures_of_a_gap(parts) * blend::direction_count(parts);
        let sets = blend::loss_count(parts) + gaps * of_a_gap;
        sets * CandidateLosses::COUNT + 2 * parts
    }

    /// Adds the `count` losses that the last epoch has left in an example block's `normalizers`.
    pub fn add_measured(&mut self, count: usize, rows: &Examples, normalizers: &Normalizers) {
        let losses = measured(count, rows, normalizers).iter();
        self.add(losses.map(|loss| (f64::from(loss.log_total()) * LOSS_ONE + 0.5) as u64));
    }

    /// Prefetches what [`Self::add_measured`] reads.
    pub fn prefetch_measured(count: usize, rows: &Examples, normalizers: &Normalizers) {
        let losses = measured(count, rows, normalizers);
        prefetch(losses.as_ptr(), losses.len());
    }

    /// Adds the sums that a block carries.
    pub fn add_carried(&mut self, block: &ClassBlock) {
        self.add(block.lap_losses().as_chunks().0.iter().copied().map(u64::from_le_bytes));
    }

    fn add(&mut self, losses: impl ExactSizeIterator<Item = u64>) {
        self.0.resize(self.0.len().max(losses.len()), 0);
        self.0.iter_mut().zip(losses).for_each(|(sum, loss)| *sum = sum.saturating_add(loss));
    }

    /// Whether no example block has had any losses to add.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What a block with this `header` must carry.
    pub fn carried_by(&self, header: &Header) -> &[u64] {
        if header.is_finished() { &[] } else { &self.0 }
    }

    /// The [`blend::loss_count`] sets of losses and those of any gaps, for a model of this many `parts`.
    pub fn sets(&self, parts: usize) -> Vec<CandidateLosses> {
        let of_set = |sums: &[u64; CandidateLosses::COUNT]| {
            CandidateLosses::new(sums.map(|sum| sum as f64 / LOSS_ONE))
        };
        self.0[..self.0.len() - 2 * parts].as_chunks().0.iter().map(of_set).collect()
    }

    /// The factor by which each part's scores have grown since the losses were measured.
    pub fn growth(&self, parts: usize) -> impl Iterator<Item = f32> {
        let sizes = self.0[self.0.len() - 2 * parts..].as_chunks().0.iter();
        sizes.map(|&[then, now]| ((now as f64 + LOSS_ONE) / (then as f64 + LOSS_ONE)) as f32)
    }
}
