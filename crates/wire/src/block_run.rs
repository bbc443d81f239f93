//! Runs of example blocks that may wrap round from the last block to the first.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

/// The consecutive example blocks that one node holds in memory. A lap goes round the data, so the
/// last example block is followed by the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockRun {
    first: u32,
    count: u32,
    /// How many example blocks the data has.
    all: u32,
}

impl BlockRun {
    /// The run of these blocks, in data that has `all` example blocks. The range may go past `all`,
    /// and then wraps round to block 0.
    pub fn new(blocks: Range<u32>, all: u32) -> Self {
        let count = (blocks.end - blocks.start).min(all);
        Self { first: if count == all { 0 } else { blocks.start % all }, count, all }
    }

    /// The number of its first example block.
    pub fn first(self) -> u32 {
        self.first
    }

    /// The number of the example block that follows its last.
    pub fn end(self) -> u32 {
        (self.first + self.count) % self.all
    }

    /// How many example blocks it has.
    pub fn count(self) -> u32 {
        self.count
    }

    /// Its first `count` blocks, unless that is none.
    pub fn prefix(self, count: u32) -> Option<Self> {
        (count > 0).then(|| Self { count: count.min(self.count), ..self })
    }

    /// The numbers of its example blocks, in order.
    pub fn blocks(self) -> impl Iterator<Item = u32> + Clone {
        self.ranges().flatten()
    }

    /// Its example blocks as one range of numbers, or as two if it wraps round.
    pub fn ranges(self) -> impl Iterator<Item = Range<u32>> + Clone {
        let end = self.first + self.count;
        let ranges = [self.first..end.min(self.all), 0..end.saturating_sub(self.all)];
        ranges.into_iter().filter(|range| !range.is_empty())
    }

    /// The position of an example block within the run, or `None` if the run lacks it.
    pub fn place_of(self, block: u32) -> Option<u32> {
        Some((block + self.all - self.first) % self.all).filter(|&place| place < self.count)
    }

    /// Whether it has this example block.
    pub fn contains(self, block: u32) -> bool {
        self.place_of(block).is_some()
    }

    /// The parts of `blocks` that lie in the run.
    pub fn intersect(self, blocks: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let within = move |own: Range<u32>| own.start.max(blocks.start)..own.end.min(blocks.end);
        self.ranges().map(within).filter(|range| !range.is_empty())
    }

    /// How many example blocks the two runs have in common.
    pub fn overlap(self, other: Self) -> u32 {
        other.ranges().flat_map(|range| self.intersect(range)).map(|it| it.end - it.start).sum()
    }

    /// The first stretch of its example blocks that `other` has too, if they have any in common.
    pub fn shared_with(self, other: Self) -> Option<Self> {
        let mut shared = self.blocks().skip_while(|&block| !other.contains(block));
        let first = shared.next()?;
        let count = 1 + shared.take_while(|&block| other.contains(block)).count() as u32;
        Some(Self::new(first..first + count, self.all))
    }

    /// The run of the same length that begins this many example blocks later.
    #[must_use]
    pub fn shifted(self, blocks: u32) -> Self {
        Self::new(self.first + blocks..self.first + blocks + self.count, self.all)
    }

    /// The positions in `cut` of the slices that the run is made of, in order. It is `None` if the
    /// run begins or ends inside a slice.
    pub fn slices(
        self,
        cut: &[Range<u32>],
    ) -> Option<impl ExactSizeIterator<Item = usize> + use<>> {
        let starting_at = |block| cut.binary_search_by_key(&block, |slice| slice.start).ok();
        let (first, end, all) = (starting_at(self.first)?, starting_at(self.end())?, cut.len());
        Some((first..if end > first { end } else { end + all }).map(move |slice| slice % all))
    }

    /// Cuts `all` example blocks into the fewest slices such that each of `runs` is made of whole
    /// slices.
    pub fn cut(runs: impl IntoIterator<Item = Self>, all: u32) -> Vec<Range<u32>> {
        let ends = runs.into_iter().flat_map(|run| [run.first, run.end()]);
        let mut ends = Vec::from_iter(ends.chain([0, all]));
        ends.sort_unstable();
        ends.dedup();
        ends.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }
}

impl fmt::Display for BlockRun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.ranges().map(|it| format!("{it:?}"))).join(" and "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_wraps_round_from_the_last_block() {
        let (run, other) = (BlockRun::new(8..13, 10), BlockRun::new(2..9, 10));
        assert_eq!(Vec::from_iter(run.blocks()), [8, 9, 0, 1, 2]);
        assert_eq!((run.place_of(1), run.place_of(3)), (Some(3), None));
        assert_eq!((run.overlap(other), run.to_string()), (2, "8..10 and 0..3".to_owned()));
        assert_eq!(run.shared_with(other.shifted(3)), Some(BlockRun::new(8..12, 10)));

        let cut = BlockRun::cut([run, other], 10);
        assert_eq!(cut, [0..2, 2..3, 3..8, 8..9, 9..10]);
        assert_eq!(Vec::from_iter(run.slices(&cut).unwrap()), [3, 4, 0, 1]);
        assert_eq!(BlockRun::new(4..14, 10).slices(&cut).unwrap().len(), 5);
        assert!(BlockRun::new(2..5, 10).slices(&cut).is_none());
    }
}
