//! How long each class block's lap takes. It is estimated for the first epoch, and measured after
//! that.

use rotamax_algorithm::Layout;
use rotamax_planner::{estimated_workload, lap_cost};
use rotamax_wire::LapTiles;

/// For each class block, the seconds that its whole lap takes on a usual thread.
#[derive(Clone)]
pub(super) struct LapCosts(Vec<f64>);

impl LapCosts {
    /// Estimates the costs from how many training rows have their label in each class block.
    pub fn estimated(layout: &Layout) -> Self {
        let shares = (0..layout.class_blocks()).map(|block| lap_cost(layout, block));
        let all = shares.clone().sum::<u64>().max(1) as f64;
        let core_seconds = estimated_workload(layout).core_seconds;
        Self(shares.map(|share| core_seconds * share as f64 / all).collect())
    }

    /// The seconds of one part of this class block's lap.
    pub fn part_seconds(&self, layout: &Layout, class_block: u32) -> f64 {
        self.0[class_block as usize] / f64::from(layout.block(class_block).parts)
    }

    /// The seconds of all laps together.
    pub fn epoch_seconds(&self) -> f64 {
        self.0.iter().sum()
    }

    /// The share of an epoch's work that is in its longest lap, or its longest part of a split lap.
    pub fn longest_share(&self, layout: &Layout) -> f64 {
        let parts = (0..layout.class_blocks()).map(|block| self.part_seconds(layout, block));
        parts.fold(0.0, f64::max) / self.epoch_seconds()
    }
}

/// Measures the laps of one epoch as their stages end. It keeps the time per tile, so a stage that
/// is run twice does not make its lap look more expensive.
pub(super) struct LapTimer {
    expected: LapCosts,
    /// For each class block, the seconds and the tiles of its stages.
    totals: Vec<(f64, u32)>,
}

impl LapTimer {
    pub fn new(expected: LapCosts) -> Self {
        Self { totals: vec![(0.0, 0); expected.0.len()], expected }
    }

    /// Shares the `seconds` that a stage would take on a usual thread among its laps, in proportion
    /// to what each was expected to take.
    pub fn add_stage(&mut self, laps: &[LapTiles], seconds: f64) {
        let weight =
            |lap: &LapTiles| self.expected.0[lap.class_block as usize] * f64::from(lap.count);
        let all = laps.iter().map(weight).sum::<f64>().max(f64::MIN_POSITIVE);
        for lap in laps {
            let (total, tiles) = &mut self.totals[lap.class_block as usize];
            *total += seconds * (weight(lap) / all);
            *tiles += lap.count;
        }
    }

    /// The costs to expect in the next epoch. Their total is the measured one. Each lap's share of
    /// it is halfway between the measured share and the expected one, because one measurement is
    /// noisy.
    pub fn costs(&self, example_blocks: u32) -> LapCosts {
        let cost = |(&(seconds, tiles), &expected): (&(f64, u32), &f64)| match seconds > 0.0 {
            true => seconds / f64::from(tiles) * f64::from(example_blocks),
            false => expected,
        };
        let measured = LapCosts(self.totals.iter().zip(&self.expected.0).map(cost).collect());
        let scale = measured.epoch_seconds() / self.expected.epoch_seconds();
        let blend = |(measured, expected): (&f64, &f64)| (measured + scale * expected) / 2.0;
        LapCosts(measured.0.iter().zip(&self.expected.0).map(blend).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_s_time_is_shared_among_its_laps_and_a_repeat_adds_nothing() {
        let half = |class_block| LapTiles { class_block, part: 0, first: 0, count: 4 };
        let mut timer = LapTimer::new(LapCosts(vec![1.0, 3.0, 5.0]));
        for _ in 0..3 {
            timer.add_stage(&[half(0), half(1)], 8.0);
        }
        timer.add_stage(&[half(2)], 1.0);
        // Measured: 4, 12 and 2. Expected, at the same total: 2, 6 and 10.
        assert_eq!(timer.costs(8).0, [3.0, 9.0, 6.0]);
    }
}
