//! How a job is cut into class blocks and laps, and how large its pieces can become. Planning needs
//! no more than this.
//!
//! Every size here is a hard bound. Training enforces it, by dropping the smallest weights of a
//! block that would pass it.

use std::iter::{repeat, repeat_n};

use rotamax_kernel::{
    Blend, BlendRow, Examples, LANES, NonzeroFormat, Scratch, VectorRowsBuilder, VectorScratch,
    VectorWeights, WeightTable, Whitener, max_snapshot_bytes, mix,
};
use serde::{Deserialize, Serialize};

use crate::{
    ClassOrder, Config, Shape, blend, changes,
    class_block::{HEADER_BYTES, ScaledColumn},
    encoding::max_row_bytes,
    hold_out::HoldOut,
    lap_losses::LapLosses,
    matrix::{has_matrix_shape, most_dense_columns, most_dense_features},
    vector_section::VectorSection,
};

/// A block may use this many features, or its share of [`FEATURES_OF_ALL_BLOCKS`] if that is more.
const FEATURES_OF_ONE_BLOCK: u64 = 1 << 17;
const FEATURES_OF_ALL_BLOCKS: u64 = 1 << 24;

/// The stored bytes that a block is allowed for each non-zero in the rows of its own classes.
const STORED_BYTES_PER_NONZERO: u64 = 16;

/// Every block is sized for at least this many non-zeros, because its count is only estimated from
/// a sample.
const LEAST_ALLOWED_NONZEROS: u64 = 2048;

/// See [`Layout::most_hinted_features`].
const HINTED_FEATURES_PER_NONZERO: u64 = 2;

/// By default, each part of a split lap trains about one in this many of all the rows. So about
/// this many cores can be kept busy.
const PARTS_OF_ALL_ROWS: u64 = 100;

/// Parts with few rows lose accuracy, and parts with very many take too long.
const ROWS_IN_A_PART: std::ops::RangeInclusive<u64> = 25_000..=500_000;
/// Each part opens, stores and combines all of its block's weights, and sparse data has many. This many
/// rows take about a tenth of a second.
const LEAST_ROWS_IN_A_SPARSE_PART: u64 = 80_000;
const MAX_PARTS: u64 = 64;

/// A [`Blend`] of several parts is fitted on at most one row in [`ROWS_PER_BLEND_ROW`], within these limits.
const BLEND_ROWS: std::ops::RangeInclusive<u64> = 512..=3072;
const ROWS_PER_BLEND_ROW: u64 = 6;

/// Smaller data holds out too few rows to measure some of them without their texts.
const FEWEST_ROWS_FOR_GAPS: u64 = 4096;

/// A job's class blocks and laps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The size of the data.
    pub shape: Shape,
    /// The most classes that a class block has.
    pub block_width: u32,
    /// Whether the job keeps every weight and splits no lap.
    pub exact: bool,
    /// Whether tiles choose which rows to score. If not, every row is scored against every block.
    pub screened: bool,
    blocks: Vec<BlockLayout>,
    /// How the example blocks hold their non-zeros in memory.
    nonzero_format: NonzeroFormat,
    /// The example block at which the first class block starts its lap.
    first_lap_start: u32,
}

/// The size of one class block, and how its lap is split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockLayout {
    /// How many rows have their true class in the block. A screened lap's cost grows with this.
    pub own_rows: u64,
    /// The number of parts in the block's lap. They start from the same weights and can run side by
    /// side.
    pub parts: u32,
    /// The most features that the block can have weights for.
    pub max_features: u32,
    /// The most bytes that the block has at the end of a lap or of a part.
    pub max_stored_bytes: u64,
}

/// What the data and a parent model put into one class block.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BlockContents {
    pub rows: u64,
    pub nonzeros: u64,
    pub inherited_bytes: u64,
}

impl BlockContents {
    /// Lets the block keep all that it has inherited, beside what its own rows teach.
    pub(crate) fn add_room_to_grow(&mut self) {
        self.nonzeros += self.inherited_bytes.div_ceil(STORED_BYTES_PER_NONZERO);
    }
}

impl Layout {
    /// A job measures at most this many gaps in its texts.
    pub(crate) const MOST_GAPS: usize = 4;

    /// Lays out a job whose class blocks have these contents. `columns` is the number of rescaled
    /// columns.
    pub(crate) fn new(
        config: &Config,
        shape: Shape,
        columns: usize,
        blocks: &[BlockContents],
    ) -> Self {
        Self::with_share_of(blocks.len(), config, shape, columns, blocks)
    }

    /// Like [`Self::new`], but each block may use as many features as if the job had
    /// `sharing_blocks` blocks.
    fn with_share_of(
        sharing_blocks: usize,
        config: &Config,
        shape: Shape,
        columns: usize,
        blocks: &[BlockContents],
    ) -> Self {
        let block_width = block_width(config, shape);
        let sparse = sparse_shape(config.exact, shape);
        let vector_bytes = vector_bytes(shape.features - sparse.features, shape);
        let (features, row_bytes) =
            (u64::from(sparse.features), max_row_bytes(block_width as usize));
        let most_features =
            FEATURES_OF_ONE_BLOCK.max(FEATURES_OF_ALL_BLOCKS / sharing_blocks.max(1) as u64);
        let rows_in_a_part = rows_in_a_part(config, shape);
        let screened = !config.exact && !is_dense(sparse);
        let loss_bytes = most_loss_bytes(shape);
        let block = |contents: &BlockContents| {
            let (mut parts, mut max_features) = (1, features);
            let mut weight_bytes = features * row_bytes;
            if !config.exact {
                let most_parts = MAX_PARTS.min(shape.example_blocks.into()).max(1);
                parts = (contents.rows / rows_in_a_part).clamp(1, most_parts);
            }
            if screened {
                let nonzeros = contents.nonzeros.max(LEAST_ALLOWED_NONZEROS).min(most_features);
                // A row of weights takes at least three bytes.
                let wanted = (2 * nonzeros + contents.inherited_bytes / 3).min(most_features);
                max_features = wanted.min(features);
                let allowed = nonzeros * STORED_BYTES_PER_NONZERO;
                weight_bytes =
                    (max_features * row_bytes).min(allowed.max(contents.inherited_bytes));
            }
            if !config.exact && has_matrix_shape(shape) {
                weight_bytes = weight_bytes
                    .max(VectorSection::bytes(shape.features, (parts > 1).then_some(1)));
            }
            let column_bytes = columns as u64 * size_of::<ScaledColumn>() as u64;
            BlockLayout {
                own_rows: contents.rows,
                parts: parts as u32,
                max_features: max_features as u32,
                max_stored_bytes: HEADER_BYTES as u64
                    + vector_bytes(parts == 1)
                    + column_bytes
                    + if parts > 1 { loss_bytes } else { 0 }
                    + weight_bytes,
            }
        };
        Self {
            shape,
            block_width,
            exact: config.exact,
            screened,
            blocks: blocks.iter().map(block).collect(),
            nonzero_format: NonzeroFormat::choose(
                shape.features,
                if config.exact { 12 } else { 8 },
            ),
            first_lap_start: (mix(config.seed) % u64::from(shape.example_blocks.max(1))) as u32,
        }
    }

    /// Makes room in each class block for this many more rescaled columns.
    pub(crate) fn add_columns(&mut self, columns: usize) {
        let bytes = (columns * size_of::<ScaledColumn>()) as u64;
        self.blocks.iter_mut().for_each(|block| block.max_stored_bytes += bytes);
    }

    /// The layout that a job would have if its classes were all of one size. Use it before the data
    /// has been read. Classes of unequal size take no more bytes in all, but can have split laps.
    pub fn estimate(config: &Config, shape: Shape) -> Self {
        let count = Self::most_class_blocks(config, shape, 0);
        let (rows, nonzeros) = (shape.rows / u64::from(count), shape.nonzeros / u64::from(count));
        let contents = BlockContents { rows, nonzeros, inherited_bytes: 0 };
        Self::new(config, shape, 0, &vec![contents; count as usize])
    }

    /// A layout for admitting a job of which only the shape is known. Whatever the sizes and order
    /// of its classes, the real layout has no more blocks, no larger block, no larger model and no
    /// more bytes in the parts of its split laps.
    ///
    /// `columns` is the number of rescaled columns, and `parent` has the stored size of each class
    /// block of a warm start's parent.
    pub fn worst_case(config: &Config, shape: Shape, columns: u32, parent: &[u64]) -> Self {
        let width = block_width(config, shape);
        let mut parent = parent.to_vec();
        parent.sort_unstable_by(|a, b| b.cmp(a));
        let pieces = |&bytes: &u64| repeat_n(bytes, pieces_of_a_parents_block(width) as usize);
        let count = Self::most_class_blocks(config, shape, parent.len()) as usize;
        let inherited = Vec::from_iter(parent.iter().flat_map(pieces).chain(repeat(0)).take(count));

        // A block's size is a concave function of its non-zeros, so an even split takes the most.
        let nonzeros = shape.nonzeros.div_ceil(inherited.len() as u64) + LEAST_ALLOWED_NONZEROS;
        let light = |&inherited_bytes: &u64| BlockContents {
            rows: 0,
            nonzeros: nonzeros + inherited_bytes.div_ceil(STORED_BYTES_PER_NONZERO),
            inherited_bytes,
        };
        let mut blocks = Vec::from_iter(inherited.iter().map(light));
        let most_parts = MAX_PARTS.min(shape.example_blocks.into()).max(1);
        let heavy = (shape.rows / rows_in_a_part(config, shape)).div_ceil(most_parts).max(1);
        for block in blocks.iter_mut().take(heavy as usize) {
            (block.rows, block.nonzeros) = (shape.rows, block.nonzeros.max(shape.nonzeros));
        }
        // There are the most blocks if no class is the parent's, but each is largest if all are.
        let fewest_blocks = shape.classes.div_ceil(width) as usize;
        let lay_out = |blocks: &[BlockContents]| {
            Self::with_share_of(fewest_blocks, config, shape, columns as usize, blocks)
        };
        let mut layout = lay_out(&blocks);

        // A block is larger if its lap is split at all, and the most are split if each has two parts.
        let split_rows = rows_in_a_part(config, shape).saturating_mul(2);
        blocks.truncate((shape.rows / split_rows) as usize);
        blocks.iter_mut().for_each(|block| block.rows = split_rows);
        for (block, split) in layout.blocks.iter_mut().zip(lay_out(&blocks).blocks) {
            block.max_stored_bytes = block.max_stored_bytes.max(split.max_stored_bytes);
        }
        layout
    }

    /// How many class blocks [`Self::worst_case`] gives a job whose parent has `parent_blocks`. It
    /// allocates nothing, so use it to check a size that a user has given before laying that out.
    pub fn most_class_blocks(config: &Config, shape: Shape, parent_blocks: usize) -> u32 {
        let width = block_width(config, shape);
        let inherited = parent_blocks as u64 * u64::from(pieces_of_a_parents_block(width));
        let blocks = inherited + u64::from(shape.classes.div_ceil(width));
        blocks.min(shape.classes.into()).max(1) as u32
    }

    /// The shape of the data as the sparse tiles see it.
    pub(crate) fn sparse_shape(&self) -> Shape {
        sparse_shape(self.exact, self.shape)
    }

    /// How many features of vector columns are trained by the tiles for vectors.
    pub fn vector_features(&self) -> u32 {
        if self.exact { 0 } else { self.shape.vector_features }
    }

    /// The most features that the tiles for vectors may train, counting those of a matrix.
    fn most_dense_features(&self) -> u32 {
        if self.exact { 0 } else { most_dense_features(self.shape) }
    }

    /// Whether the job trains several parts apart, and then [blends](crate::blend) their scores.
    pub(crate) fn blends(&self) -> bool {
        !self.exact && self.shape.model_parts() > 1
    }

    /// Whether one of those parts has the sparse weights.
    pub(crate) fn blends_sparse_part(&self) -> bool {
        self.blends() && self.shape.nonzeros > 0
    }

    /// How many normalizers, and how many partial sums, an example block of this many rows has. See
    /// [`Examples::rows`].
    pub fn normalizers(&self, rows: u64) -> u64 {
        self.normalizers_with(rows, self.blend_rows(rows), 1)
    }

    /// An upper bound on the [`Self::normalizers`] of all example blocks together.
    pub fn all_normalizers(&self) -> u64 {
        let (rows, blocks) = (self.shape.rows, u64::from(self.shape.example_blocks));
        self.normalizers_with(rows, rows.min(blocks * self.blend_rows(rows)), blocks)
    }

    /// An upper bound on how many of those take room when they are [stored](crate::pack_normalizers).
    pub fn stored_normalizers(&self) -> u64 {
        let (rows, blocks) = (self.shape.rows, u64::from(self.shape.example_blocks));
        let of_a_block = self.blend_rows(rows).min(1) * (most_losses(self.shape) + 1);
        self.normalizers_with(rows, 0, 0).saturating_add(blocks * of_a_block)
    }

    fn normalizers_with(&self, rows: u64, blend_rows: u64, example_blocks: u64) -> u64 {
        let parts = if self.blends() { self.shape.model_parts() as u64 } else { 1 };
        // The losses take the place of the rows' sums, and need room even if those are few.
        let blocks = example_blocks.min(blend_rows);
        let losses = blocks * LapLosses::count(self.shape, 0) as u64;
        let further = blend_rows * self.sums_of_a_blend_row() + losses;
        rows.saturating_mul(parts).saturating_add(further.max(blocks * most_losses(self.shape)))
    }

    /// The most bytes in which the job's schedule says which text each feature is of. Features are numbered by their
    /// counts, so their runs grow only with the root of the non-zeros.
    pub fn text_gaps_bytes(&self) -> u64 {
        if has_room_for_gaps(self.shape) { 16 * self.shape.nonzeros.isqrt() } else { 0 }
    }

    fn sums_of_a_blend_row(&self) -> u64 {
        let blends = blend::direction_count(self.shape.model_parts());
        Blend::sums_of_a_row(blends, most_dense_columns(self.shape) as usize) as u64
    }

    /// The most rows of an example block of this size on which the calibration and the blend are fitted.
    pub(crate) fn blend_rows(&self, rows: u64) -> u64 {
        let all = if self.blends() {
            (self.shape.rows / ROWS_PER_BLEND_ROW).clamp(*BLEND_ROWS.start(), *BLEND_ROWS.end())
        } else if self.exact {
            0
        } else {
            HoldOut::most_rows(self.shape.rows)
        };
        all.div_ceil(self.shape.example_blocks.max(1).into()).min(rows)
    }

    /// How many class blocks there are.
    pub fn class_blocks(&self) -> u32 {
        self.blocks.len() as u32
    }

    /// One class block's sizes.
    pub fn block(&self, class_block: u32) -> &BlockLayout {
        &self.blocks[class_block as usize]
    }

    /// Every class block's sizes, in order.
    pub fn blocks(&self) -> &[BlockLayout] {
        &self.blocks
    }

    /// The example blocks that one part of a class block's lap meets, in order, in every epoch.
    /// They are consecutive, except that the last example block is followed by the first.
    pub fn tiles(
        &self,
        class_block: u32,
        part: u32,
    ) -> impl ExactSizeIterator<Item = u32> + Clone + use<> {
        let count = u64::from(self.shape.example_blocks);
        // Steps of the golden ratio spread the starts of any run of class blocks evenly.
        let offset = (u64::from(class_block.wrapping_mul(0x9e37_79b9)) * count) >> 32;
        let start = u64::from(self.first_lap_start) + offset;
        let parts = self.block(class_block).parts;
        assert!(part < parts, "class block {class_block} has no part {part}");
        let cut = |part: u32| (u64::from(part) * count / u64::from(parts)) as u32;
        (cut(part)..cut(part + 1)).map(move |tile| ((start + u64::from(tile)) % count) as u32)
    }

    /// The example block that has this `number` among [`Self::tiles`]. It takes constant time, which their `nth` does not.
    pub fn tile(&self, class_block: u32, part: u32, number: u32) -> Option<u32> {
        let mut tiles = self.tiles(class_block, part);
        let (count, first) = (tiles.len() as u32, tiles.next()?);
        (number < count).then(|| (first + number) % self.shape.example_blocks)
    }

    /// The most bytes that all class blocks together have at the end of an epoch.
    pub fn max_model_bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.max_stored_bytes).fold(0, u64::saturating_add)
    }

    /// The most bytes that a class block has at any point of its lap. It is usually far smaller.
    pub fn max_transfer_bytes(&self, class_block: u32) -> u64 {
        self.transfer_bytes()(self.block(class_block))
    }

    /// The largest [`Self::max_transfer_bytes`] of any class block.
    pub fn largest_transfer_bytes(&self) -> u64 {
        self.blocks.iter().map(self.transfer_bytes()).max().unwrap_or(0)
    }

    /// What all blocks have in common is worked out once, because a leader sizes every block of every queued job.
    fn transfer_bytes(&self) -> impl Fn(&BlockLayout) -> u64 {
        let vectors = vector_bytes(self.most_dense_features(), self.shape)(false);
        let common = HEADER_BYTES as u64 + vectors + most_loss_bytes(self.shape);
        move |block| {
            let rows = max_snapshot_bytes(block.max_features.into(), self.block_width as usize);
            block.max_stored_bytes.max(common + rows)
        }
    }

    /// The most memory that a [`crate::LapRunner`] takes, without the blocks that it reads and
    /// makes.
    pub fn runner_bytes(&self) -> u64 {
        WeightTable::memory_bytes(self.max_features())
            + Scratch::MEMORY_BYTES
            + self.largest_transfer_bytes()
            + self.vector_state_bytes()
    }

    /// The most bytes that the job's schedule has for vectors. Its lists of near classes are the
    /// order's, in a shorter form.
    pub fn vector_recipe_bytes(&self) -> u64 {
        let whitener = Whitener::memory_bytes(self.most_dense_features());
        if self.exact { 0 } else { (whitener + ClassOrder::most_vector_bytes(self.shape)) / 2 }
    }

    /// The most memory that a runner or a combiner takes for vectors: a few copies of the weights, the
    /// lists of rows, and that of the near classes.
    fn vector_state_bytes(&self) -> u64 {
        let (features, columns) = (self.most_dense_features(), most_dense_columns(self.shape));
        let of_a_column = 8 * u64::from(self.shape.classes) + 64 * self.sums_of_a_blend_row();
        let lists =
            VectorScratch::memory_bytes(self.shape.classes) + u64::from(columns) * of_a_column;
        if features == 0 { 0 } else { 4 * VectorWeights::memory_bytes((features, columns)) + lists }
    }

    /// The most memory that a [`crate::Combiner`] takes, with one part and its result.
    pub fn combine_bytes(&self, class_block: u32) -> u64 {
        let block = self.block(class_block);
        u64::from(block.max_features) * changes::BYTES_PER_FEATURE
            + 3 * block.max_stored_bytes
            + self.vector_state_bytes()
    }

    /// The most memory that the [`crate::Examples`] of one example block of this size take.
    pub fn examples_bytes(&self, rows: u64, nonzeros: u64) -> u64 {
        let counts = (self.most_hinted_features(), self.class_blocks());
        let columns = self.shape.vector_columns();
        let (nonzeros, vectors) = match self.vector_features() {
            0 => (nonzeros + rows * u64::from(self.shape.vector_features), 0),
            features => (
                nonzeros,
                VectorRowsBuilder::max_bytes((features - columns, columns), counts.1, rows),
            ),
        };
        let bytes = |nonzeros| Examples::max_bytes(self.nonzero_format, counts, (rows, nonzeros));
        let as_a_matrix = match self.most_dense_features() - self.vector_features() {
            0 => 0,
            features => bytes(0) + VectorRowsBuilder::max_bytes((features, 1), counts.1, rows),
        };
        as_a_matrix.max(bytes(nonzeros) + vectors)
            + self.blend_rows(rows) * size_of::<BlendRow>() as u64
    }

    /// The memory that indexing an example block of the mean size takes: its `stored_bytes`, its builder and the
    /// result. That can be many times its stored size, which has no bytes for a missing vector or a repeated value.
    pub fn indexing_bytes(&self, stored_bytes: u64) -> u64 {
        let blocks = u64::from(self.shape.example_blocks.max(1));
        let (rows, nonzeros) =
            (self.shape.rows.div_ceil(blocks), self.shape.nonzeros.div_ceil(blocks));
        stored_bytes + 2 * self.examples_bytes(rows, nonzeros)
    }

    /// Hints use at most this many features, the commonest. So an example block's index has a size
    /// in proportion to the block's, however many features the data has.
    pub(crate) fn most_hinted_features(&self) -> u32 {
        let in_a_block = self.shape.nonzeros / u64::from(self.shape.example_blocks.max(1));
        let most = (HINTED_FEATURES_PER_NONZERO * in_a_block).max(FEATURES_OF_ONE_BLOCK);
        if self.screened { most.min(self.shape.features.into()) as u32 } else { 0 }
    }

    pub(crate) fn max_features(&self) -> u32 {
        self.blocks.iter().map(|block| block.max_features).max().unwrap_or(0)
    }

    pub(crate) fn nonzero_format(&self) -> NonzeroFormat {
        self.nonzero_format
    }
}

fn has_room_for_gaps(shape: Shape) -> bool {
    shape.rows >= FEWEST_ROWS_FOR_GAPS && shape.nonzeros > 0
}

/// The most [`LapLosses`] that a job can have, whatever its columns are.
fn most_losses(shape: Shape) -> u64 {
    LapLosses::count(shape, if has_room_for_gaps(shape) { Layout::MOST_GAPS } else { 0 }) as u64
}

/// The bytes that they take in a class block.
fn most_loss_bytes(shape: Shape) -> u64 {
    most_losses(shape) * size_of::<u64>() as u64
}

/// The shape of data as the sparse tiles see it. The exact recipe has one objective for all columns,
/// so its sparse tiles train the vectors too.
fn sparse_shape(exact: bool, shape: Shape) -> Shape {
    let of_vectors = shape.rows.saturating_mul(shape.vector_features.into());
    match exact {
        true => Shape {
            nonzeros: shape.nonzeros.saturating_add(of_vectors),
            vector_features: 0,
            ..shape
        },
        false => Shape { features: shape.sparse_features(), vector_features: 0, ..shape },
    }
}

/// The bytes that a class block has for this many features of vectors, given whether it is finished.
fn vector_bytes(features: u32, shape: Shape) -> impl Fn(bool) -> u64 {
    let columns = most_dense_columns(shape);
    let gaps = u64::from(columns + 1) * size_of::<crate::GapRule>() as u64;
    move |is_finished| match (features, is_finished) {
        (0, _) => 0,
        (_, false) => VectorSection::bytes(features, Some(columns)) + gaps,
        (_, true) => {
            VectorSection::bytes(features, None)
                + gaps
                + u64::from(columns - 1) * size_of::<ScaledColumn>() as u64
        }
    }
}

/// A parent's block that is wider than this job's blocks is cut into at most this many.
fn pieces_of_a_parents_block(width: u32) -> u32 {
    (LANES as u32).div_ceil(width)
}

/// How many rows of a block's own classes make one part of its lap.
fn rows_in_a_part(config: &Config, shape: Shape) -> u64 {
    let usual =
        (shape.rows / PARTS_OF_ALL_ROWS).clamp(*ROWS_IN_A_PART.start(), *ROWS_IN_A_PART.end());
    let usual = if is_dense(shape) { usual } else { usual.max(LEAST_ROWS_IN_A_SPARSE_PART) };
    config.part_rows.unwrap_or(usual).max(1)
}

/// Whether a typical row has a large share of all features. Screening then does not pay, because
/// hints cost as much as scores.
pub(crate) fn is_dense(shape: Shape) -> bool {
    shape.nonzeros / shape.rows.max(1) >= u64::from(shape.features) / 4
}

/// Chooses the number of classes in a block. A tile costs the same at any width, so the widest
/// blocks are fastest. But the exact recipe does not split laps, so with few classes it needs
/// narrower blocks to keep several cores busy.
pub(crate) fn block_width(config: &Config, shape: Shape) -> u32 {
    let default = match shape.classes {
        0..=64 if config.exact => 8,
        0..=128 if config.exact => 16,
        _ => LANES as u32,
    };
    config.block_width.unwrap_or(default).clamp(1, LANES as u32)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// What admission takes from a layout.
    fn sizes(layout: &Layout) -> [u64; 6] {
        let blocks = || 0..layout.class_blocks();
        let split = || blocks().filter(|&block| layout.block(block).parts > 1);
        let part_bytes = |it: &BlockLayout| u64::from(it.parts) * it.max_stored_bytes;
        [
            layout.class_blocks().into(),
            layout.max_model_bytes(),
            layout.runner_bytes(),
            blocks().map(|block| layout.max_transfer_bytes(block)).max().unwrap_or(0),
            split().map(|block| layout.combine_bytes(block)).max().unwrap_or(0),
            split().map(|block| part_bytes(layout.block(block))).sum(),
        ]
    }

    #[test]
    fn the_worst_case_covers_a_job_in_which_every_lap_is_split() {
        for (rows, features, length) in [(60_000, 20, 20), (200_000, 20, 20), (200_000, 900, 5)] {
            let block = BlockContents { rows, nonzeros: rows * length, inherited_bytes: 0 };
            let shape = Shape::new(10 * rows, 10 * block.nonzeros, features, 320);
            let config = Config { block_width: Some(32), ..Config::default() };
            let real = Layout::new(&config, shape, 0, &[block; 10]);
            assert!(real.blocks().iter().all(|it| it.parts > 1));
            let (real, bound) = (sizes(&real), sizes(&Layout::worst_case(&config, shape, 0, &[])));
            assert!(real.iter().zip(bound).all(|(&it, most)| it <= most), "{real:?} {bound:?}");
        }
    }

    proptest! {
        #[test]
        fn no_real_layout_is_larger_than_the_worst_case(
            // For each block: its rows and their length as powers of two, and its parent's size.
            blocks in prop::collection::vec((0..22_u32, 0..8_u32, prop::option::of(0..25_u32)), 1..200),
            features in 1..5_000_000_u32,
            lost_parent_blocks in 0..200_usize,
            exact: bool,
        ) {
            let contents = |&(rows, length, parent): &(u32, u32, Option<u32>)| BlockContents {
                rows: 32 << rows,
                nonzeros: 32 << rows << length,
                inherited_bytes: parent.map_or(0, |bits| 1 << bits),
            };
            let blocks = Vec::from_iter(blocks.iter().map(contents));
            let (rows, nonzeros) =
                blocks.iter().fold((0, 0), |sum, it| (sum.0 + it.rows, sum.1 + it.nonzeros));
            let shape = Shape::new(rows, nonzeros, features, 32 * blocks.len() as u32);
            let config = Config { exact, block_width: Some(32), ..Config::default() };
            let inherited = blocks.iter().map(|it| it.inherited_bytes).filter(|&bytes| bytes > 0);
            let parent = Vec::from_iter(inherited.chain(vec![1000; lost_parent_blocks]));

            let real = sizes(&Layout::new(&config, shape, 0, &blocks));
            let bound = sizes(&Layout::worst_case(&config, shape, 0, &parent));
            prop_assert!(real.iter().zip(bound).all(|(&real, bound)| real <= bound), "{real:?} {bound:?}");
        }
    }
}
