//! Scoring class blocks straight from a disk, for one batch of queries. Only the weights of the
//! queries' features are kept, so it takes little memory however large the blocks are.

use rotamax_algorithm::{BlockStream, FeatureWeights, LANES, STREAM_PIECE_BYTES};
use rotamax_base::Result;

use super::{
    FeatureSet, Partial, Query, TableBuilder, TableSize,
    weights::{Squares, with_row},
};

/// A function that fills a buffer with the bytes at an offset of a stored class block.
pub trait ReadAt: FnMut(u64, &mut [u8]) -> Result<()> {}
impl<F: FnMut(u64, &mut [u8]) -> Result<()>> ReadAt for F {}

/// A batch of queries, with the features that they use.
#[derive(Debug)]
pub struct Selection {
    /// The queries, with their features renumbered as indexes into `features`.
    queries: Vec<Query>,
    features: Vec<u32>,
    /// The memory that [`Self::score`] may use.
    memory_bytes: usize,
}

impl Selection {
    /// The memory for each selected feature of one block: its row, its count, and its place in a
    /// table.
    const FEATURE_BYTES: usize = 2 * LANES * size_of::<i16>() + 48;

    /// Cuts the queries into runs that can each be scored in `bytes` of memory. A query that alone
    /// needs more is a run of its own.
    pub fn cut(mut queries: Vec<Query>, bytes: usize) -> Vec<Self> {
        let used = || queries.iter().flat_map(|query| &query.nonzeros).map(|&(feature, _)| feature);
        let end = used().max().and_then(|last| last.checked_add(1));
        // A bitmap numbers the features many times faster, if it is no larger than a list of them.
        let list_bytes = queries.iter().map(|query| 4 * query.nonzeros.len() as u64).sum();
        let end = end.filter(|&end| FeatureSet::memory_bytes(end) <= list_bytes);
        let set = end.map(|end| FeatureSet::new(end, used()));
        let mut features =
            set.as_ref().map_or_else(|| Vec::from_iter(used()), |it| it.members().collect());
        features.sort_unstable();
        features.dedup();
        features.shrink_to_fit();
        if queries.len() > 1 && Self::memory_bytes(features.len()) > bytes {
            drop((features, set));
            let later = queries.split_off(queries.len() / 2);
            return [queries, later].into_iter().flat_map(|it| Self::cut(it, bytes)).collect();
        }
        for (feature, _) in queries.iter_mut().flat_map(|query| &mut query.nonzeros) {
            let rank = set.as_ref().and_then(|set| set.rank(*feature));
            *feature =
                rank.unwrap_or_else(|| features.partition_point(|known| known < feature)) as u32;
        }
        vec![Self { queries, features, memory_bytes: bytes }]
    }

    /// Returns the least memory that [`Self::score`] needs for this many distinct features.
    pub fn memory_bytes(features: usize) -> usize {
        features * Self::FEATURE_BYTES + 3 * STREAM_PIECE_BYTES
    }

    /// Returns the number of queries.
    pub fn queries(&self) -> usize {
        self.queries.len()
    }

    /// Adds the share of some blocks to each query's partial. As many blocks as there is memory for
    /// share one [`ScoreTable`].
    pub fn score(
        &self,
        blocks: impl IntoIterator<Item = Result<BlockStream<impl ReadAt>>>,
        partials: &mut [Partial],
    ) -> Result<()> {
        let (mut builder, features) = (TableBuilder::default(), self.features.len() as u32);
        let mut blocks = blocks.into_iter().peekable();
        while let Some(block) = blocks.next() {
            self.add_excerpt(block?, &mut builder)?;
            let size = builder.size();
            if !blocks.peek().is_some_and(|next| self.has_room(size, next.as_ref().ok())) {
                let table = std::mem::take(&mut builder).finish(features)?;
                table.score(&self.queries, partials);
            }
        }
        Ok(())
    }

    /// Whether `next` can join blocks whose excerpts have this size, however many of its rows are
    /// selected.
    fn has_room(&self, size: TableSize, next: Option<&BlockStream<impl ReadAt>>) -> bool {
        let Some(front) = next.map(BlockStream::front) else { return false };
        let (features, classes) = (self.features.len() as u32, front.classes().len() as u64);
        let rows = u64::from(front.features_used().min(features));
        let size = size.plus(TableSize::of_block(classes, rows, rows * classes));
        size.is_fast()
            && size.table_bytes(features) + size.building_bytes() + 3 * STREAM_PIECE_BYTES as u64
                <= self.memory_bytes as u64
    }

    /// Adds a block with only the selected features, which are renumbered as in the queries.
    fn add_excerpt(
        &self,
        block: BlockStream<impl ReadAt>,
        builder: &mut TableBuilder,
    ) -> Result<()> {
        let (front, place) = (block.front(), std::cell::Cell::new(0));
        let count_before = |end| self.features.partition_point(|&feature| feature < end) as u32;
        let first = builder.add_classes(front, count_before);
        let is_selected = |feature: u32| {
            place.set(place.get() + count_below(&self.features[place.get()..], feature));
            self.features.get(place.get()) == Some(&feature)
        };
        let add = |row: FeatureWeights| {
            builder.add_row(first, FeatureWeights { feature: place.get() as u32, ..row });
        };
        block.visit_rows(is_selected, add).map(drop)
    }
}

/// How many of some rising features are below this one. It takes time by the logarithm of that count,
/// because a large batch has far more features than a block has.
#[inline]
fn count_below(features: &[u32], feature: u32) -> usize {
    let mut end = 1;
    while features.get(end - 1).is_some_and(|&it| it < feature) {
        end *= 2;
    }
    end / 2 + features[end / 2..features.len().min(end - 1)].partition_point(|&it| it < feature)
}

/// Reads a whole block, and returns its index and the same bits as its
/// [`squared_norm`](super::BlockSummary::squared_norm).
pub fn streamed_squared_norm(block: BlockStream<impl ReadAt>) -> Result<(u32, f64)> {
    let mut squares = Squares::default();
    let front = block.visit_rows(|_| true, |row| with_row(row, LANES, |row| squares.add(row)))?;
    Ok((front.index(), squares.total()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_features_below_one_are_counted_in_a_list_of_any_length() {
        for (length, feature) in (0..40).flat_map(|it| (0..90).map(move |feature| (it, feature))) {
            let features = Vec::from_iter((0..length).map(|it| 2 * it + 1));
            assert_eq!(count_below(&features, feature), length.min(feature / 2) as usize);
        }
    }
}
