//! Decides which laps travel together, and works out which slices they visit.
//!
//! A lap, or one part of a split lap, meets consecutive example blocks, and so visits consecutive
//! slices. A cheap lap's stage takes less time than the messages that start it. So cheap laps that
//! visit the same slices in the same order form a **lap batch**, whose stages are each run as one
//! task and sent as one transfer. That changes no result, because laps do not affect each other.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rotamax_algorithm::Layout;
use rotamax_wire::LapTiles;

use super::costs::LapCosts;

/// More laps than this in a batch save nothing that can be measured.
const MAX_BATCH_LAPS: usize = 64;

/// A whole lap, or one part of a split lap.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lap {
    /// All the tiles that it runs.
    pub tiles: LapTiles,
    /// Whether it is one of several parts, whose results must be combined.
    pub is_part: bool,
    /// The nanoseconds that it is expected to take on a usual thread.
    pub cost: u64,
    /// The size that its class block is expected to stay under between two stages.
    pub usual_bytes: u64,
    /// The size that its class block is certain to stay under between two stages.
    pub bound_bytes: u64,
}

/// The most that the laps of one batch may add up to. A lap that exceeds a limit has a batch to
/// itself.
#[derive(Clone, Copy, Debug)]
pub(super) struct LapBatchLimits {
    pub cost: u64,
    pub usual_bytes: u64,
}

/// Laps that are run and transferred together.
#[derive(Clone, Debug)]
pub(super) struct LapBatch {
    laps: Vec<Lap>,
    /// The sum of its laps' costs.
    cost: u64,
    /// The slice of each step. A lap that starts inside a slice comes back to it at the end.
    slices: Vec<usize>,
    /// For each step, the share of the first lap's tiles that comes before it. A final 1 follows.
    shares_before: Vec<f64>,
}

impl LapBatch {
    /// Estimates the size of each lap's class block, if they take `bytes` together.
    pub fn share_out(&self, bytes: u64) -> Vec<u64> {
        let usual: u64 = self.laps.iter().map(|lap| lap.usual_bytes).sum();
        let factor = bytes as f64 / usual.max(1) as f64;
        self.laps.iter().map(|lap| (lap.usual_bytes as f64 * factor).ceil() as u64).collect()
    }

    /// Puts each lap into one batch. `cut` has the example blocks of each slice.
    pub fn form(laps: Vec<Lap>, cut: &[Range<u32>], limits: LapBatchLimits) -> Vec<Self> {
        let mut batches: Vec<Self> = Vec::new();
        // For each first slice and number of steps, the batch that is being filled.
        let mut open: BTreeMap<(usize, usize), usize> = BTreeMap::new();
        for lap in laps {
            let (slices, shares_before) = steps_of(lap.tiles, cut);
            let key = (slices[0], slices.len());
            let has_capacity =
                |&index: &usize| !lap.is_part && batches[index].can_take(&lap, limits);
            match open.get(&key).copied().filter(has_capacity) {
                Some(index) => {
                    batches[index].cost += lap.cost;
                    batches[index].laps.push(lap);
                }
                None => {
                    if !lap.is_part && lap.cost < limits.cost {
                        open.insert(key, batches.len());
                    }
                    batches.push(Self { laps: vec![lap], cost: lap.cost, slices, shares_before });
                }
            }
        }
        batches
    }

    fn can_take(&self, lap: &Lap, limits: LapBatchLimits) -> bool {
        self.laps.len() < MAX_BATCH_LAPS
            && self.cost() + lap.cost <= limits.cost
            && self.usual_bytes() + lap.usual_bytes <= limits.usual_bytes
    }

    pub fn laps(&self) -> &[Lap] {
        &self.laps
    }

    /// Whether it is one part of a split lap. Such a batch has no other lap.
    pub fn is_part(&self) -> bool {
        self.laps[0].is_part
    }

    /// The slice of each step. A lap that starts inside a slice comes back to that slice at its
    /// end.
    pub fn slices(&self) -> &[usize] {
        &self.slices
    }

    pub fn cost(&self) -> u64 {
        self.cost
    }

    /// Converts a cost to seconds on a usual thread.
    pub fn seconds_of(cost: u64) -> f64 {
        cost as f64 * 1e-9
    }

    /// The cost of this step and all those after it.
    pub fn cost_from(&self, step: usize) -> u64 {
        (self.cost as f64 * (1.0 - self.shares_before[step])) as u64
    }

    /// The seconds that these steps take on a usual thread.
    pub fn seconds(&self, steps: Range<usize>) -> f64 {
        Self::seconds_of(self.cost_from(steps.start) - self.cost_from(steps.end))
    }

    pub fn usual_bytes(&self) -> u64 {
        self.laps.iter().map(|lap| lap.usual_bytes).sum()
    }

    pub fn bound_bytes(&self) -> u64 {
        self.laps.iter().map(|lap| lap.bound_bytes).sum()
    }

    /// The tiles that each lap runs in a stage of these steps.
    pub fn tiles_of(&self, steps: Range<usize>, cut: &[Range<u32>]) -> Vec<LapTiles> {
        let (start, all) = (cut[self.slices[steps.start]].start, cut[cut.len() - 1].end);
        let blocks: u32 = self.slices[steps.clone()].iter().map(|&it| cut[it].len() as u32).sum();
        let tiles_in_stage = |&Lap { tiles, .. }: &Lap| {
            let first = if steps.start == 0 { tiles.first } else { start };
            let done = (first + all - tiles.first) % all;
            let capacity = if cut.len() == 1 { all } else { start + blocks - first };
            LapTiles { first, count: (tiles.count - done).min(capacity), ..tiles }
        };
        self.laps.iter().map(tiles_in_stage).collect()
    }
}

/// The laps of these class blocks, with each part of a split lap as a lap of its own. If
/// `by_bounds` is true, every class block is expected to be as large as it can be.
pub(super) fn laps_of(
    class_blocks: &BTreeSet<u32>,
    layout: &Layout,
    costs: &LapCosts,
    by_bounds: bool,
) -> Vec<Lap> {
    let mut laps = Vec::new();
    for &class_block in class_blocks {
        let parts = layout.block(class_block).parts;
        let cost = ((1e9 * costs.part_seconds(layout, class_block)) as u64).max(1);
        for part in 0..parts {
            let mut example_blocks = layout.tiles(class_block, part);
            let first = example_blocks.next().expect("a part has a tile");
            let tiles =
                LapTiles { class_block, part, first, count: 1 + example_blocks.len() as u32 };
            let bound_bytes = layout.max_transfer_bytes(class_block);
            let stored_bytes = layout.block(class_block).max_stored_bytes;
            let usual_bytes = if by_bounds { bound_bytes } else { stored_bytes };
            laps.push(Lap { tiles, is_part: parts > 1, cost, usual_bytes, bound_bytes });
        }
    }
    laps
}

/// The values of [`LapBatch::slices`] and `shares_before` for these tiles. If there is only one
/// slice, a lap is one step even if it wraps round from the last example block.
fn steps_of(tiles: LapTiles, cut: &[Range<u32>]) -> (Vec<usize>, Vec<f64>) {
    let mut slice = cut.partition_point(|slice| slice.end <= tiles.first);
    let (mut slices, mut covered) = (vec![slice], cut[slice].end - tiles.first);
    let mut shares_before = vec![0.0];
    while covered < tiles.count && cut.len() > 1 {
        shares_before.push(f64::from(covered) / f64::from(tiles.count));
        slice = (slice + 1) % cut.len();
        covered += cut[slice].len() as u32;
        slices.push(slice);
    }
    shares_before.push(1.0);
    (slices, shares_before)
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;

    use super::*;

    pub fn lap(class_block: u32, first: u32, count: u32, bound_bytes: u64) -> Lap {
        let tiles = LapTiles { class_block, part: 0, first, count };
        Lap { tiles, is_part: false, cost: 1, usual_bytes: bound_bytes.div_ceil(4), bound_bytes }
    }

    /// A batch that has only this lap.
    pub fn batch_of(lap: Lap, cut: &[Range<u32>]) -> LapBatch {
        LapBatch::form(vec![lap], cut, LapBatchLimits { cost: 0, usual_bytes: 0 }).remove(0)
    }

    proptest! {
        #[test]
        fn the_stages_of_a_lap_are_its_tiles_in_order(
            lengths in prop::collection::vec(1..5_u32, 1..6),
            runs in prop::collection::vec((0..100_u32, 0..100_u32), 1..30),
        ) {
            let mut all = 0;
            let cut = Vec::from_iter(lengths.iter().map(|it| { all += it; all - it..all }));
            let laps = (0..).zip(&runs).map(|(at, run)| lap(at, run.0 % all, 1 + run.1 % all, 1));
            let laps = Vec::from_iter(laps);
            let limits = LapBatchLimits { cost: 5, usual_bytes: 3 };
            let mut met = vec![Vec::new(); laps.len()];
            for batch in LapBatch::form(laps.clone(), &cut, limits) {
                prop_assert!(batch.usual_bytes() <= 3);
                for (stage, &slice) in batch.slices().iter().enumerate() {
                    for tiles in batch.tiles_of(stage..stage + 1, &cut) {
                        prop_assert!(tiles.example_blocks(all).all(|it| cut[slice].contains(&it)));
                        met[tiles.class_block as usize].extend(tiles.example_blocks(all));
                    }
                }
            }
            for (lap, met) in laps.iter().zip(met) {
                prop_assert_eq!(Vec::from_iter(lap.tiles.example_blocks(all)), met);
            }
        }
    }
}
