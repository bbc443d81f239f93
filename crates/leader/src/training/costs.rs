//! How long each class block's lap takes, and how large the block becomes on its way. Both are estimated
//! for the first epoch, and measured after that.

use rotamax_algorithm::Layout;
use rotamax_planner::{estimated_workload, lap_cost};
use rotamax_wire::Spent;

use super::stopwatch::StageTotals;

/// What to expect of each class block's lap.
#[derive(Clone)]
pub(super) struct LapCosts {
    /// The seconds that the whole lap takes on a usual thread.
    seconds: Vec<f64>,
    /// The largest that the class block was between two stages of its last lap, or 0 if that is not known.
    largest_bytes: Vec<u64>,
    /// How many tiles a whole lap has.
    tiles: u32,
}

impl LapCosts {
    /// Estimates the costs from how many training rows have their label in each class block.
    pub fn estimated(layout: &Layout) -> Self {
        let shares = (0..layout.class_blocks()).map(|block| lap_cost(layout, block));
        let all = shares.clone().sum::<u64>().max(1) as f64;
        let core_seconds = estimated_workload(layout).core_seconds;
        let seconds = Vec::from_iter(shares.map(|share| core_seconds * share as f64 / all));
        Self { largest_bytes: vec![0; seconds.len()], seconds, tiles: layout.shape.example_blocks }
    }

    /// The seconds of one tile of this class block's lap.
    pub fn tile_seconds(&self, class_block: u32) -> f32 {
        (self.seconds[class_block as usize] / f64::from(self.tiles)).max(1e-9) as f32
    }

    /// The buffer that a lap of this class block begins with. The exact recipe's workspace has no room for an
    /// output that is larger than expected, so its blocks get all that they can need.
    pub fn room_bytes(&self, layout: &Layout, class_block: u32) -> u64 {
        let bound_bytes = layout.max_transfer_bytes(class_block);
        match self.largest_bytes[class_block as usize] {
            _ if layout.exact => bound_bytes,
            0 => layout.block(class_block).max_stored_bytes,
            bytes => bound_bytes.min(bytes + bytes / 2),
        }
    }

    /// The seconds of all laps together.
    pub fn epoch_seconds(&self) -> f64 {
        self.seconds.iter().sum()
    }

    /// The share of an epoch's work that is in its longest lap, or its longest part of a split lap.
    pub fn longest_share(&self, layout: &Layout) -> f64 {
        let parts =
            self.seconds.iter().zip(layout.blocks()).map(|(lap, it)| lap / f64::from(it.parts));
        parts.fold(0.0, f64::max) / self.epoch_seconds()
    }
}

/// Measures the laps of one epoch as their legs end. It keeps the time per tile, so a lap does not look
/// more expensive if some tiles are run twice, or cheaper if the times of some were lost with their plan.
pub(super) struct LapTimer {
    expected: LapCosts,
    /// For each class block, the totals of its legs.
    spent: Vec<Spent>,
}

impl LapTimer {
    pub fn new(expected: LapCosts) -> Self {
        Self { spent: vec![Spent::default(); expected.seconds.len()], expected }
    }

    pub fn expected(&self) -> &LapCosts {
        &self.expected
    }

    pub fn add_leg(&mut self, class_block: u32, spent: Spent) {
        self.spent[class_block as usize].add(spent);
    }

    /// What the stages of the whole epoch have taken, judging by the legs that have ended.
    pub fn totals(&self) -> StageTotals {
        let sum = |of: fn(&Spent) -> f64| self.spent.iter().map(of).sum::<f64>();
        let laps_run = sum(|it| it.tiles.into()).max(1.0) / f64::from(self.expected.tiles);
        let (stages, laps) = (sum(|it| it.stages.into()).max(1.0), self.spent.len() as f64);
        StageTotals {
            arithmetic_seconds: sum(|it| it.seconds.into()) / laps_run * laps,
            stages_in_a_lap: (stages / laps_run).max(1.0),
            model_bytes: sum(|it| it.bytes as f64) / stages * laps,
            bytes_per_link: 0,
        }
    }

    /// The costs to expect in the next epoch. Their total is the measured one. Each lap's share of
    /// it is halfway between the measured share and the expected one, because one measurement is
    /// noisy.
    pub fn costs(&self) -> LapCosts {
        let LapCosts { seconds: expected, tiles, .. } = &self.expected;
        let cost = |(spent, &expected): (&Spent, &f64)| match spent.usual_seconds > 0.0 {
            true => f64::from(spent.usual_seconds) / f64::from(spent.tiles) * f64::from(*tiles),
            false => expected,
        };
        let measured = Vec::from_iter(self.spent.iter().zip(expected).map(cost));
        let scale = measured.iter().sum::<f64>() / self.expected.epoch_seconds();
        let blend = |(measured, expected): (&f64, &f64)| (measured + scale * expected) / 2.0;
        LapCosts {
            seconds: measured.iter().zip(expected).map(blend).collect(),
            largest_bytes: self.spent.iter().map(|spent| spent.largest_bytes).collect(),
            tiles: *tiles,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lap_s_cost_does_not_depend_on_how_much_of_it_was_timed() {
        let half = |usual_seconds| Spent { tiles: 4, usual_seconds, ..Spent::default() };
        let costs = LapCosts { seconds: vec![1.0, 3.0, 5.0], largest_bytes: vec![0; 3], tiles: 8 };
        let mut timer = LapTimer::new(costs);
        for _ in 0..3 {
            timer.add_leg(0, half(2.0));
            timer.add_leg(1, half(6.0));
        }
        timer.add_leg(2, half(1.0));
        // Measured: 4, 12 and 2. Expected, at the same total: 2, 6 and 10.
        assert_eq!(timer.costs().seconds, [3.0, 9.0, 6.0]);
    }
}
