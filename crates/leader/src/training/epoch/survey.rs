//! Works out the legs that will finish an epoch, from what its replicas already have.
//!
//! Every tile whose mass is in no accumulator is given to exactly one leg. A leg begins at the latest
//! checkpoint before its first such tile, or else at the start of its lap. So after a replica is lost, a lap
//! may have two legs: a short one that counts the lost tiles again, and one that carries on from where the lap
//! had got to.

use std::{collections::BTreeMap, ops::Range};

use rotamax_algorithm::Layout;
use rotamax_base::{Error, Result};
use rotamax_wire::{FencingToken, Holdings, LapPosition};

/// Some tiles of one lap that have to be run.
#[derive(Debug, PartialEq)]
pub(super) struct Stretch {
    pub from: LapPosition,
    /// The replica that has a checkpoint at `from`. It is `None` at the start of a lap.
    pub holder: Option<FencingToken>,
    pub end: u32,
    /// The tiles whose mass is missing.
    pub counts: Vec<Range<u32>>,
    pub saves: bool,
}

/// What an epoch's replicas have between them.
pub(super) struct Survey<'a> {
    layout: &'a Layout,
    /// For each class block, the example blocks for which its mass is wanted, and is in no accumulator.
    missing: Vec<Vec<Range<u32>>>,
    /// A replica that has each checkpoint.
    checkpoints: BTreeMap<LapPosition, FencingToken>,
}

impl<'a> Survey<'a> {
    /// `wanted` are the example blocks that still need mass, in order. It fails if two accumulators have
    /// the same tile, which only a bug can cause.
    pub fn new(
        layout: &'a Layout,
        holdings: &[(FencingToken, Holdings)],
        wanted: &[Range<u32>],
    ) -> Result<Self> {
        let runs = holdings.iter().flat_map(|(_, it)| &it.counted);
        let ranges = runs.flat_map(|(run, all)| run.ranges().map(move |range| (range, all)));
        let mut counted = Vec::from_iter(ranges);
        counted.sort_by_key(|(range, _)| range.start);

        let count = layout.class_blocks() as usize;
        let (mut reached, mut missing) = (vec![0; count], vec![Vec::new(); count]);
        let mut note_gap = |class_block: usize, gap: Range<u32>| {
            let parts = wanted.iter().take_while(|it| !gap.is_empty() && it.start < gap.end);
            let parts = parts.map(|it| it.start.max(gap.start)..it.end.min(gap.end));
            missing[class_block].extend(parts.filter(|it| !it.is_empty()));
        };
        for (Range { start, end }, class_blocks) in counted {
            for &class_block in class_blocks {
                let before = std::mem::replace(&mut reached[class_block as usize], end);
                if start < before {
                    return Err(Error::damaged(format!(
                        "the mass of class block {class_block} was counted twice for example block \
                         {start}"
                    )));
                }
                note_gap(class_block as usize, before..start);
            }
        }
        for (class_block, before) in reached.into_iter().enumerate() {
            note_gap(class_block, before..layout.shape.example_blocks);
        }
        let checkpoints =
            holdings.iter().flat_map(|(id, it)| it.checkpoints.iter().map(|&at| (at, *id)));
        Ok(Self { layout, missing, checkpoints: checkpoints.collect() })
    }

    /// The tiles of one part of a lap whose mass is missing, in order.
    fn missing_tiles(&self, class_block: u32, part: u32) -> Vec<Range<u32>> {
        let (all, mut tiles) =
            (self.layout.shape.example_blocks, self.layout.tiles(class_block, part));
        let (count, first) = (tiles.len() as u32, tiles.next().expect("a part has a tile"));
        let mut found: Vec<Range<u32>> = Vec::new();
        for turn in [0, all] {
            for blocks in &self.missing[class_block as usize] {
                let tile = |block: u32| (block + turn).clamp(first, first + count) - first;
                let (start, end) = (tile(blocks.start), tile(blocks.end));
                match found.last_mut() {
                    _ if start == end => {}
                    Some(last) if last.end == start => last.end = end,
                    _ => found.push(start..end),
                }
            }
        }
        found
    }

    /// What has to be run of one part of a lap. `needs_result` says whether it has yet to be saved.
    pub fn stretches(&self, class_block: u32, part: u32, needs_result: bool) -> Vec<Stretch> {
        let at = |tile| LapPosition { class_block, part, tile };
        let count = self.layout.tiles(class_block, part).len() as u32;
        let mut stretches: Vec<Stretch> = Vec::new();
        // The result is needed like a run of no tiles at the very end.
        let result = needs_result.then_some(count..count);
        for tiles in self.missing_tiles(class_block, part).into_iter().chain(result) {
            let checkpoint = self.checkpoints.range(at(0)..=at(tiles.start)).next_back();
            let (from, holder) = checkpoint.map_or((at(0), None), |(&at, &id)| (at, Some(id)));
            if stretches.last().is_none_or(|last| last.end < from.tile) {
                stretches.push(Stretch { from, holder, end: 0, counts: Vec::new(), saves: false });
            }
            let last = stretches.last_mut().expect("there is one now");
            (last.end, last.saves) = (tiles.end, tiles.is_empty());
            last.counts.extend(Some(tiles).filter(|it| !it.is_empty()));
        }
        stretches
    }
}

#[cfg(test)]
#[expect(clippy::single_range_in_vec_init, reason = "these are lists of ranges")]
mod tests {
    use proptest::prelude::*;
    use rotamax_algorithm::{Config, Shape};
    use rotamax_wire::BlockRun;

    use super::*;

    const ALL: u32 = 12;
    const REPLICA: FencingToken = FencingToken { term: 1, serial: 1 };

    fn layout() -> Layout {
        let shape = Shape { example_blocks: ALL, ..Shape::new(1000, 1000, 10, 64) };
        Layout::estimate(&Config::default(), shape)
    }

    /// What a replica has that has counted these tiles of class block 1, and has these checkpoints of it.
    fn holdings(counted: &[Range<u32>], checkpoints: &[u32]) -> [(FencingToken, Holdings); 1] {
        let first = layout().tiles(1, 0).next().unwrap();
        let run = |it: &Range<u32>| (BlockRun::new(first + it.start..first + it.end, ALL), vec![1]);
        let at = |&tile: &u32| LapPosition { class_block: 1, part: 0, tile };
        let counted = counted.iter().map(run).collect();
        let checkpoints = checkpoints.iter().map(at).collect();
        [(REPLICA, Holdings { counted, checkpoints, ..Holdings::default() })]
    }

    #[test]
    fn lost_tiles_are_run_from_the_checkpoint_before_them_while_their_lap_carries_on() {
        let layout = layout();
        let survey = Survey::new(&layout, &holdings(&[0..4, 6..9], &[1, 3, 9]), &[0..ALL]).unwrap();
        let found = survey.stretches(1, 0, true).into_iter();
        let found = Vec::from_iter(found.map(|it| (it.from.tile..it.end, it.counts, it.saves)));
        assert_eq!(found, [(3..6, vec![4..6], false), (9..12, vec![9..12], true)]);
    }

    #[test]
    fn accumulators_that_share_a_tile_fail_the_job() {
        let error = Survey::new(&layout(), &holdings(&[0..4, 3..5], &[]), &[]).err().unwrap();
        assert!(error.message.contains("counted twice"));
    }

    proptest! {
        #[test]
        fn each_wanted_tile_that_no_accumulator_has_is_counted_by_exactly_one_stretch(
            is_counted: [bool; ALL as usize],
            checkpoints in prop::collection::vec(1..=ALL, 0..4),
            merged in 0..ALL,
            needs_result: bool,
        ) {
            let counted = (0..ALL).filter(|&tile| is_counted[tile as usize]);
            let holdings = holdings(&Vec::from_iter(counted.map(|it| it..it + 1)), &checkpoints);
            let layout = layout();
            let survey = Survey::new(&layout, &holdings, &[0..merged, merged + 1..ALL]).unwrap();
            let stretches = survey.stretches(1, 0, needs_result);
            let tiles = (0..).zip(layout.tiles(1, 0));
            let lacking = tiles.filter(|&(tile, block)| !is_counted[tile as usize] && block != merged);
            let counts = stretches.iter().flat_map(|it| it.counts.clone()).flatten();
            prop_assert!(counts.eq(lacking.map(|it| it.0)));
            for it in &stretches {
                prop_assert_eq!(it.holder.is_some(), checkpoints.contains(&it.from.tile));
                prop_assert!(it.counts.iter().all(|c| it.from.tile <= c.start && c.end <= it.end));
            }
            let saved_at = Vec::from_iter(stretches.iter().filter(|it| it.saves).map(|it| it.end));
            prop_assert_eq!(saved_at, Vec::from_iter(needs_result.then_some(ALL)));
        }
    }
}
