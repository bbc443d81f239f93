//! Scoring class blocks straight from a disk, for one batch of queries. Only the weights of the
//! queries' features are kept, so it takes little memory however large the blocks are.

use rotamax_algorithm::{BlockStream, Calibration, ClassBlock, LANES, STREAM_PIECE_BYTES};
use rotamax_base::Result;

use super::{
    Partial, Query, Row, ScoreTable, TableSize, Weights,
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
    const FEATURE_BYTES: usize = 2 * LANES * size_of::<f32>() + 48;

    /// Cuts the queries into runs that can each be scored in `bytes` of memory. A query that alone
    /// needs more is a run of its own.
    pub fn cut(mut queries: Vec<Query>, bytes: usize) -> Vec<Self> {
        let nonzeros = queries.iter().flat_map(|query| &query.nonzeros);
        let mut features: Vec<u32> = nonzeros.map(|&(feature, _)| feature).collect();
        features.sort_unstable();
        features.dedup();
        features.shrink_to_fit();
        if queries.len() > 1 && Self::memory_bytes(features.len()) > bytes {
            drop(features);
            let later = queries.split_off(queries.len() / 2);
            return [queries, later].into_iter().flat_map(|it| Self::cut(it, bytes)).collect();
        }
        for (feature, _) in queries.iter_mut().flat_map(|query| &mut query.nonzeros) {
            *feature = features.partition_point(|known| known < feature) as u32;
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
        let (mut excerpts, mut size) = (Vec::new(), TableSize::default());
        let mut blocks = blocks.into_iter().peekable();
        while let Some(block) = blocks.next() {
            let excerpt = self.excerpt(block?)?;
            size = size.plus(excerpt.size());
            excerpts.push(excerpt);
            if !blocks.peek().is_some_and(|next| self.has_room(size, next.as_ref().ok())) {
                ScoreTable::new(&excerpts)?.score(&self.queries, partials);
                (excerpts, size) = Default::default();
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
        let size = size.plus(TableSize { classes, rows, nonzeros: rows * classes });
        let excerpts = size.rows * size_of::<ExcerptRow>() as u64 + 3 * STREAM_PIECE_BYTES as u64;
        size.is_fast()
            && excerpts + size.table_bytes(features) + size.building_bytes()
                <= self.memory_bytes as u64
    }

    fn excerpt(&self, block: BlockStream<impl ReadAt>) -> Result<Excerpt> {
        let most_rows = self.features.len().min(block.front().features_used() as usize);
        let (mut rows, place) = (Vec::with_capacity(most_rows), std::cell::Cell::new(0));
        let is_selected = |feature: u32| {
            let passed = self.features[place.get()..].iter().take_while(|&&f| f < feature).count();
            place.set(place.get() + passed);
            self.features.get(place.get()) == Some(&feature)
        };
        let front = block.visit_rows(is_selected, |row| {
            let (multiples, unit) = (*row.multiples, row.unit);
            rows.push(ExcerptRow { place: place.get() as u32, unit, multiples });
        })?;
        rows.shrink_to_fit();
        Ok(Excerpt { front, rows, features: self.features.len() as u32 })
    }
}

/// A block with only the selected features, which are renumbered as in [`Selection::queries`].
struct Excerpt {
    front: ClassBlock,
    rows: Vec<ExcerptRow>,
    features: u32,
}

struct ExcerptRow {
    place: u32,
    unit: f32,
    multiples: [i16; LANES],
}

impl Excerpt {
    fn size(&self) -> TableSize {
        let count = |row: &ExcerptRow| rotamax_kernel::nonzero_lanes(&row.multiples).count_ones();
        TableSize {
            classes: self.classes().len() as u64,
            rows: self.rows.len() as u64,
            nonzeros: self.rows.iter().map(|row| u64::from(count(row))).sum(),
        }
    }
}

impl Weights for Excerpt {
    fn classes(&self) -> &[u32] {
        self.front.classes()
    }

    fn intercepts(&self) -> &[f32] {
        self.front.intercepts()
    }

    fn features(&self) -> u32 {
        self.features
    }

    fn calibration(&self) -> Calibration {
        self.front.calibration()
    }

    fn each_row(&self, mut visit: impl FnMut(Row)) -> Result<()> {
        let classes = self.classes().len();
        for &ExcerptRow { place, unit, ref multiples } in &self.rows {
            let row = rotamax_algorithm::FeatureWeights { feature: place, multiples, unit };
            with_row(row, classes, &mut visit);
        }
        Ok(())
    }
}

/// Reads a whole block, and returns its index and the same bits as its
/// [`squared_norm`](super::BlockSummary::squared_norm).
pub fn streamed_squared_norm(block: BlockStream<impl ReadAt>) -> Result<(u32, f64)> {
    let mut squares = Squares::default();
    let front = block.visit_rows(|_| true, |row| with_row(row, LANES, |row| squares.add(row)))?;
    Ok((front.index(), squares.total()))
}
