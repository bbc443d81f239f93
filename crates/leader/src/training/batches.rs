//! Which laps travel together, and which slices they visit.
//!
//! A lap, or one part of a split lap, meets a cyclic run of example blocks. The slices cut that run
//! into **stages**. A light lap's stage takes less time than the messages that start it, so light
//! laps that visit the same slices in the same order form a **lap batch**, which is run as one task
//! and transferred as one message. Grouping changes no result, because laps do not affect each
//! other.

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
    /// All of its tiles.
    pub tiles: LapTiles,
    /// True if it is one of several parts, whose results must be combined.
    pub is_part: bool,
    /// Its expected nanoseconds on a usual thread.
    pub cost: u64,
    /// The bytes that its class block is expected to stay under between two stages.
    pub usual_bytes: u64,
    /// The most that it can take.
    pub bound_bytes: u64,
}

/// When a batch is large enough. A single lap may pass either limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct LapBatchLimits {
    pub cost: u64,
    pub usual_bytes: u64,
}

/// Laps that are run and transferred together.
#[derive(Clone, Debug)]
pub(super) struct LapBatch {
    laps: Vec<Lap>,
    cost: u64,
    /// The slice of each step. A lap that starts inside a slice comes back to it at the end.
    route: Vec<usize>,
    /// The share of its first lap's tiles that comes before each step, and then 1.
    shares_before: Vec<f64>,
}

impl LapBatch {
    /// Puts each lap in one batch. `slices` cover the example blocks in order.
    pub fn form(laps: Vec<Lap>, slices: &[Range<u32>], limits: LapBatchLimits) -> Vec<Self> {
        let mut batches: Vec<Self> = Vec::new();
        // The batch that is being filled for each route, by its first slice and its length.
        let mut open: BTreeMap<(usize, usize), usize> = BTreeMap::new();
        for lap in laps {
            let (route, shares_before) = route_of(lap.tiles, slices);
            let key = (route[0], route.len());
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
                    batches.push(Self { laps: vec![lap], cost: lap.cost, route, shares_before });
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

    /// True if it is one part of a split lap. Such a batch has nothing else in it.
    pub fn is_part(&self) -> bool {
        self.laps[0].is_part
    }

    pub fn route(&self) -> &[usize] {
        &self.route
    }

    pub fn cost(&self) -> u64 {
        self.cost
    }

    /// A cost in seconds.
    pub fn seconds_of(cost: u64) -> f64 {
        cost as f64 * 1e-9
    }

    /// The cost of this stage and those after it.
    pub fn cost_from(&self, stage: usize) -> u64 {
        (self.cost as f64 * (1.0 - self.shares_before[stage])) as u64
    }

    /// The seconds of these stages on a usual thread.
    pub fn seconds(&self, stages: Range<usize>) -> f64 {
        Self::seconds_of(self.cost_from(stages.start) - self.cost_from(stages.end))
    }

    pub fn usual_bytes(&self) -> u64 {
        self.laps.iter().map(|lap| lap.usual_bytes).sum()
    }

    pub fn bound_bytes(&self) -> u64 {
        self.laps.iter().map(|lap| lap.bound_bytes).sum()
    }

    /// The tiles that each lap runs in a stage of these steps.
    pub fn tiles_of(&self, steps: Range<usize>, slices: &[Range<u32>]) -> Vec<LapTiles> {
        let (start, all) = (slices[self.route[steps.start]].start, slices[slices.len() - 1].end);
        let blocks: u32 = self.route[steps.clone()].iter().map(|&it| slices[it].len() as u32).sum();
        let cut = |&Lap { tiles, .. }: &Lap| {
            let first = if steps.start == 0 { tiles.first } else { start };
            let done = (first + all - tiles.first) % all;
            let capacity = if slices.len() == 1 { all } else { start + blocks - first };
            LapTiles { first, count: (tiles.count - done).min(capacity), ..tiles }
        };
        self.laps.iter().map(cut).collect()
    }
}

/// The laps and parts of these class blocks.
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

/// The slice of each stage, and the share of the tiles before each. With one slice, a lap is one
/// stage even if it wraps round from the last example block.
fn route_of(tiles: LapTiles, slices: &[Range<u32>]) -> (Vec<usize>, Vec<f64>) {
    let mut slice = slices.partition_point(|slice| slice.end <= tiles.first);
    let (mut route, mut covered) = (vec![slice], slices[slice].end - tiles.first);
    let mut shares_before = vec![0.0];
    while covered < tiles.count && slices.len() > 1 {
        shares_before.push(f64::from(covered) / f64::from(tiles.count));
        slice = (slice + 1) % slices.len();
        covered += slices[slice].len() as u32;
        route.push(slice);
    }
    shares_before.push(1.0);
    (route, shares_before)
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;

    use super::*;

    pub fn lap(class_block: u32, first: u32, count: u32, bound_bytes: u64) -> Lap {
        let tiles = LapTiles { class_block, part: 0, first, count };
        Lap { tiles, is_part: false, cost: 1, usual_bytes: bound_bytes.div_ceil(4), bound_bytes }
    }

    proptest! {
        #[test]
        fn the_stages_of_a_lap_are_its_tiles_in_order(
            lengths in prop::collection::vec(1..5_u32, 1..6),
            runs in prop::collection::vec((0..100_u32, 0..100_u32), 1..30),
        ) {
            let mut all = 0;
            let slices = Vec::from_iter(lengths.iter().map(|it| { all += it; all - it..all }));
            let laps = (0..).zip(&runs).map(|(at, run)| lap(at, run.0 % all, 1 + run.1 % all, 1));
            let laps = Vec::from_iter(laps);
            let limits = LapBatchLimits { cost: 5, usual_bytes: 3 };
            let mut met = vec![Vec::new(); laps.len()];
            for batch in LapBatch::form(laps.clone(), &slices, limits) {
                prop_assert!(batch.usual_bytes() <= 3);
                for (stage, &slice) in batch.route().iter().enumerate() {
                    for tiles in batch.tiles_of(stage..stage + 1, &slices) {
                        prop_assert!(tiles.example_blocks(all).all(|it| slices[slice].contains(&it)));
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
