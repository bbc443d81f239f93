//! Knows which slices have all their mass while laps are still running on others.
//!
//! An epoch's last laps leave most nodes idle for a second or more, and the slowest merge takes as long
//! again. Those are seldom on the same node, so they may as well overlap. See journal/idle-nodes.md.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rotamax_algorithm::{Layout, Normalizer};
use rotamax_wire::{BlockRun, Leg};

use crate::{cluster::Cluster, training::placement::SlicePlacement};

/// The replicas report no more often than this between them, and each of them no more often than the second.
const TIME_BETWEEN_REPORTS: Duration = Duration::from_millis(2);
const LEAST_INTERVAL: Duration = Duration::from_millis(50);

/// How often the replicas should say what they have counted. It is `None` if merging is too quick to gain by that.
pub(super) fn counting_interval(
    cluster: &Cluster,
    layout: &Layout,
    placement: &SlicePlacement,
) -> Option<Duration> {
    let bytes = layout.normalizers(layout.shape.rows) * size_of::<Normalizer>() as u64;
    let slices = placement.cut().len() as u64;
    (slices > 1 && bytes / slices >= cluster.scale.least_early_merged_bytes)
        .then(|| LEAST_INTERVAL.max(TIME_BETWEEN_REPORTS * placement.nodes().len() as u32))
}

/// For each slice, how many of its tiles a plan's legs are not known to have counted.
pub(super) struct Tally(Vec<(Range<u32>, u64)>);

impl Tally {
    pub fn new<'a>(
        layout: &Layout,
        cut: &[Range<u32>],
        legs: impl Iterator<Item = &'a Leg>,
    ) -> Self {
        let mut runs: BTreeMap<BlockRun, u32> = BTreeMap::new();
        for Leg { at, counts, .. } in legs {
            let first = layout.tiles(at.class_block, at.part).next().expect("a part has a tile");
            for tiles in counts {
                let blocks = first + tiles.start..first + tiles.end;
                *runs.entry(BlockRun::new(blocks, layout.shape.example_blocks)).or_default() += 1;
            }
        }
        let runs = Vec::from_iter(runs);
        Self(cut.iter().map(|slice| (slice.clone(), tiles_in(slice, &runs))).collect())
    }

    /// Takes in [`rotamax_wire::News::counted`].
    pub fn note_counted(&mut self, runs: &[(BlockRun, u32)]) {
        for (slice, tiles) in &mut self.0 {
            *tiles = tiles.checked_sub(tiles_in(slice, runs)).expect("only one leg counts a tile");
        }
    }

    /// Whether the accumulators have all the mass of the slice at this place in the cut.
    pub fn has_counted(&self, slice: usize) -> bool {
        self.0[slice].1 == 0
    }
}

fn tiles_in(slice: &Range<u32>, runs: &[(BlockRun, u32)]) -> u64 {
    let tiles = |&(run, class_blocks): &(BlockRun, u32)| {
        run.intersect(slice.clone()).map(|it| it.len() as u64).sum::<u64>()
            * u64::from(class_blocks)
    };
    runs.iter().map(tiles).sum()
}

#[cfg(test)]
mod tests {
    use rotamax_algorithm::{Config, Shape};
    use rotamax_wire::{LapPosition, Spent};

    use super::*;

    #[test]
    fn a_slice_is_counted_once_every_leg_has_passed_all_of_it() {
        let shape = Shape { example_blocks: 6, ..Shape::new(1000, 1000, 10, 64) };
        let layout = Layout::estimate(&Config::default(), shape);
        let leg = |class_block| Leg {
            number: class_block,
            at: LapPosition { class_block, part: 0, tile: 0 },
            end: 6,
            counts: Vec::from_iter(Some(0..6)),
            saves: true,
            room_bytes: 0,
            tile_seconds: 0.0,
            spent: Spent::default(),
        };
        let mut tally = Tally::new(&layout, &[0..2, 2..4, 4..6], [0, 1].map(leg).iter());
        let mut after = |blocks, class_blocks| {
            tally.note_counted(&[(BlockRun::new(blocks, 6), class_blocks)]);
            [0, 1, 2].map(|slice| tally.has_counted(slice))
        };
        assert_eq!(after(4..9, 1), [false; 3]);
        assert_eq!(after(5..10, 1), [true, false, false]);
        assert_eq!(after(3..5, 1), [true; 3]);
    }
}
