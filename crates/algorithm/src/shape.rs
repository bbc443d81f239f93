//! What the schedule knows about a data set, and how its rows are dealt into example blocks.

use std::{borrow::Cow, ops::Range};

use rotamax_base::{Digest, Error, Result};
use rotamax_kernel::{mix, scale_hash};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    BlankRows, Column, ColumnSummary, Copies, Limit, MutedColumns, RowVector, SeenSpread,
    TextColumns, VectorBasis, WeightHistogram, Whitening,
    example_block::{HEADER_BYTES, ROW_BYTES, feature_bytes},
};

/// Rows are dealt into example blocks at random, so the mean leaves a wide margin under the most
/// that a block can hold (65,536). The excess would have to be 22 standard deviations.
const MAX_MEAN_ROWS: u64 = 60_000;
const MAX_MEAN_BYTES: u64 = 24 << 20;

/// Data that would have more blocks than this gets blocks of up to twice that size. Its tiles have few rows of
/// their own classes, so their fixed cost counts, and it still has several blocks for each of 1,000 nodes.
const MANY_BLOCKS: u64 = 4096;

/// No stored data set has more example blocks than this. The limit may be raised, but lowering it
/// would refuse stored data.
pub const MAX_EXAMPLE_BLOCKS: u64 = 1 << 24;

/// Data of middling size has this many blocks, which can be shared evenly among 2, 3, 4, 6, 8, 12
/// or 16 nodes.
const USUAL_BLOCKS: u64 = 48;

/// Smaller data has fewer blocks, of about this size, because each tile has a fixed cost.
const SMALL_BLOCK_ROWS: u64 = 8192;
const SMALL_BLOCK_BYTES: u64 = 1 << 20;

/// Even tiny data has this many blocks if it can, because the step size changes only between tiles.
const FEWEST_BLOCKS: u64 = 12;
const MIN_BLOCK_ROWS: u64 = 8;

/// The size of a data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Shape {
    /// How many examples there are.
    pub rows: u64,
    /// The non-zero values in all rows together, without their vectors.
    pub nonzeros: u64,
    /// How many distinct features there are, with the `vector_features`.
    pub features: u32,
    /// How many distinct labels there are.
    pub classes: u32,
    /// How many example blocks the rows are dealt into.
    pub example_blocks: u32,
    /// How many features the vector columns have together. They are the last features.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub vector_features: u32,
    /// How many vector columns there are, or zero in the data and the models of release 0.5.0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub vectors: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

/// The binary form cannot leave a field out, and saved models' fingerprints cover it. So there
/// `vector_features` is the upper half of the varint that holds `example_blocks`, and `vectors`
/// is the six bits below that.
impl Serialize for Shape {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let last = u64::from(self.vector_features) << 32
            | u64::from(self.vectors << 26 | self.example_blocks);
        (self.rows, self.nonzeros, self.features, self.classes, last).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Shape {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (rows, nonzeros, features, classes, last) = <(_, _, _, _, u64)>::deserialize(from)?;
        let (low, vector_features) = (last as u32, (last >> 32) as u32);
        let (example_blocks, vectors) = (low % (1 << 26), low >> 26);
        Ok(Self { rows, nonzeros, features, classes, example_blocks, vector_features, vectors })
    }
}

impl Shape {
    /// Makes the shape of new data of this size, and chooses its number of example blocks.
    pub fn new(rows: u64, nonzeros: u64, features: u32, classes: u32) -> Self {
        let example_blocks = example_block_count(rows, nonzeros, 0);
        Self { rows, nonzeros, features, classes, example_blocks, vector_features: 0, vectors: 0 }
    }

    /// The shape of new data that also has some vector `columns`, with this many features together.
    #[must_use]
    pub fn with_vectors(self, vector_features: u32, columns: u32) -> Self {
        Self {
            features: self.sparse_features().saturating_add(vector_features),
            example_blocks: example_block_count(self.rows, self.nonzeros, vector_features),
            vector_features,
            vectors: columns.min(RowVector::MOST_COLUMNS as u32),
            ..self
        }
    }

    /// How many vector columns there are.
    pub fn vector_columns(&self) -> u32 {
        self.vectors.clamp(1, RowVector::MOST_COLUMNS as u32).min(self.vector_features)
    }

    /// How many softmax models the default recipe trains apart and then blends: one for each vector
    /// column, and one for all other columns.
    pub(crate) fn model_parts(&self) -> usize {
        (self.vector_columns() as usize + usize::from(self.nonzeros > 0)).max(1)
    }

    /// How many features come before those of the vector columns.
    pub fn sparse_features(&self) -> u32 {
        self.features.saturating_sub(self.vector_features)
    }

    /// An upper bound on the stored size of all example blocks together. They take less where the
    /// values of a row are equal or are short decimals.
    pub fn data_bytes(&self) -> u64 {
        self.data_bytes_with(size_of::<f32>())
    }

    /// Like [`Self::data_bytes`], if no value takes more than `value_bytes`.
    pub fn data_bytes_with(&self, value_bytes: usize) -> u64 {
        let nonzero_bytes = (feature_bytes(self.features) + value_bytes) as u64;
        let vector_bytes = match self.vector_features {
            0 => 0,
            features => u64::from(features) + RowVector::HEADER_BYTES as u64,
        };
        (u64::from(self.example_blocks) * HEADER_BYTES as u64)
            .saturating_add(self.rows.saturating_mul(ROW_BYTES as u64 + vector_bytes))
            .saturating_add(self.nonzeros.saturating_mul(nonzero_bytes))
    }
}

/// How much of the data one class has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassStats {
    /// A hash of the label, by which the configuration can name the class.
    pub label_key: u64,
    /// How many rows have the label.
    pub rows: u64,
    /// The sum of those rows' sample weights.
    pub weight: f64,
}

impl ClassStats {
    /// The statistics of the class with this label.
    pub fn new(label: &str, rows: u64, weight: f64) -> Self {
        Self { label_key: label_key(label), rows, weight }
    }
}

pub(crate) fn label_key(label: &str) -> u64 {
    bytemuck::pod_read_unaligned(&Digest::of(label.as_bytes()).0[..8])
}

/// All that training needs to know beyond the example blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataStats {
    /// The size of the data set.
    pub shape: Shape,
    /// The median `‖x‖²` of the rows that are not empty, after `columns` have been rescaled.
    pub typical_norm: f64,
    /// The `‖x‖²` of the longest rows that are not outliers. Only training needs it, so a stored
    /// catalogue leaves it out, and gives zero when it is read.
    pub long_norm: f64,
    /// The mean number of non-zeros in a row. Character n-grams are not counted, because they only
    /// repeat what a text's words say. Nor are the bins of number columns, which are all common.
    pub row_length: f64,
    /// Whether some features are the bins of a table's number column.
    pub has_bins: bool,
    /// The statistics of each class, in order.
    pub classes: Vec<ClassStats>,
    /// The features that the example blocks hold in other units, in order. Usually there are none.
    pub columns: Vec<Column>,
    /// Those of the `columns` that a job with the default `C` mutes, if there are any. Only training
    /// needs them, so a stored catalogue leaves them out.
    pub muted: Option<MutedColumns>,
    /// The limits of those of the `columns` that are tiny, in order. A model's own catalogue has only
    /// those that it was trained with.
    pub limits: Vec<Limit>,
    /// The `columns` whose factors suit only clamped values, in order. A job without limits multiplies
    /// each factor by the power of two that is given here. A stored catalogue leaves them out.
    pub unclamped_ratios: Vec<(u32, f32)>,
    /// What the sample shows of each numbered column that it has enough values of, in order. Only a warm
    /// start needs them, so a stored catalogue leaves them out.
    pub summaries: Vec<ColumnSummary>,
    /// Entry `k` is how many features are in at least `2^k` rows. Features are numbered from the
    /// commonest, so this tells any feature's count to within a factor of two.
    pub frequency_steps: Vec<u32>,
    /// The rows' mean `‖x‖²` divided by `typical_norm`, with the longest few left out. It is zero
    /// if it is unknown, as in a stored catalogue.
    pub mean_norm_ratio: f64,
    /// The spread of each dense numbered column, in order. Release 0.3.0 recorded none.
    pub seen_spreads: Vec<SeenSpread>,
    /// The basis of each vector column, in the order of their names. No other field but `shape`
    /// covers those columns.
    pub vectors: Vec<VectorBasis>,
    /// How often rows are repeated.
    pub copies: Copies,
    /// In the data of releases before 0.10.0, which has no `whitening`, the share of a typical dense column's variance
    /// that some other columns explain. It is zero otherwise.
    pub former_collinearity: f32,
    /// How sparse tiles whiten the dense columns. A stored catalogue has only its features.
    pub whitening: Whitening,
    /// The rows that have no text. Only training needs them, so a stored catalogue leaves them out.
    pub blank_rows: BlankRows,
    /// The columns of a table of only numbers and categories. It is empty for any other data, and in a stored catalogue.
    pub table: Vec<crate::TableColumn>,
    /// If the rows are [added](crate::NewRows::Add) to a parent's, how many rows of each class the parent has
    /// learnt. The features' counts then include those rows, but `shape` and `classes` do not.
    pub earlier_rows: Vec<u64>,
    /// What the user has said of equal rows. A stored catalogue has it among its options.
    pub copy_kind: Option<crate::CopyKind>,
    /// The columns of data that has a text and some other column. It is empty in a stored catalogue.
    pub text_columns: TextColumns,
    /// The features of the number columns, in order. It is empty in a stored catalogue.
    pub number_features: Vec<Range<u32>>,
    /// Only a job's [`crate::Trials`] set this.
    #[serde(skip)]
    pub tried: Tried,
}

/// What a job's trials have measured for its schedule.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tried {
    /// How much less sure a row is for lacking each column of the [`DataStats::table`], or each text.
    pub(crate) doubts: Vec<f32>,
    /// Whether those are left to a trial, so that the laps need not measure them. So it is in a trial's own candidates.
    pub(crate) has_trial_of_gaps: bool,
    /// The share of the rows that are in the [`crate::Config::calibration_group`].
    pub(crate) share_of_group: Option<f64>,
}

impl DataStats {
    /// The bytes that a cluster stores with the data set.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("the statistics are plain data")
    }

    /// Reads what [`Self::to_bytes`] wrote. The bytes of earlier releases lack some of the last
    /// fields. So zeros are added, which stand for an unknown ratio, empty lists and no repeats.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(
            &[bytes, &[0; size_of::<(f64, Copies, f32, Whitening, BlankRows, TextColumns)>()]]
                .concat(),
        )
        .map_err(Error::damaged)
    }

    /// The most features for which a class block has a factor of their own. Each rule of a doubt takes the room of two.
    pub fn scaled_columns(&self) -> usize {
        let runs: usize = self.table.iter().map(|it| it.features.len()).sum();
        let rules = runs + self.text_columns.claims.len();
        self.columns.len() + self.whitening.features().len() + 2 * (rules + rules.min(1))
    }

    /// How many rows the model has learnt, with the [`Self::earlier_rows`].
    pub fn all_rows(&self) -> u64 {
        self.earlier_rows.iter().copied().fold(self.shape.rows, u64::saturating_add)
    }

    /// Likewise, for one class.
    pub fn all_rows_of(&self, class: usize) -> u64 {
        self.classes[class].rows.saturating_add(self.earlier_rows.get(class).copied().unwrap_or(0))
    }

    /// The statistics that the data would have if it still had its [`Self::earlier_rows`], and those were like its own.
    pub(crate) fn with_earlier_rows(&self) -> Cow<'_, Self> {
        if self.earlier_rows.is_empty() {
            return Cow::Borrowed(self);
        }
        let (mut all, rows, weight) = (self.clone(), self.all_rows(), self.mean_sample_weight());
        for (class, earlier) in all.classes.iter_mut().zip(std::mem::take(&mut all.earlier_rows)) {
            class.rows = class.rows.saturating_add(earlier);
            class.weight += earlier as f64 * weight;
        }
        let of_vectors = all.copies.vectors.iter_mut().flatten();
        for count in of_vectors.chain([&mut all.shape.nonzeros, &mut all.copies.distinct_rows]) {
            *count = (u128::from(*count) * u128::from(rows) / u128::from(self.shape.rows)) as u64;
        }
        all.shape.rows = rows;
        Cow::Owned(all)
    }

    /// How many rows there are without their copies.
    pub fn distinct_rows(&self) -> u64 {
        match self.copies.distinct_rows {
            0 => self.shape.rows.div_ceil(self.copies.repeats.max(1).into()),
            rows => rows,
        }
    }

    /// The mean of the rows' sample weights.
    pub(crate) fn mean_sample_weight(&self) -> f64 {
        self.classes.iter().map(|class| class.weight).sum::<f64>() / self.shape.rows as f64
    }

    /// The rows' sample weights, as far as the release that read them has recorded them.
    pub(crate) fn sample_weights(&self) -> WeightHistogram {
        match self.copies.former_weights {
            _ if !self.copies.weights.is_empty() => self.copies.weights.clone(),
            [0.0, _] => WeightHistogram::new([(self.mean_sample_weight() as f32, 1)]),
            [light, usual] => WeightHistogram::new([(light, 1), (usual, 8)]),
        }
    }

    /// About how many different vectors there are in this vector column, or in a matrix.
    pub(crate) fn distinct_vectors(&self, column: usize) -> u64 {
        self.copies.vectors.get(column).map_or(self.distinct_rows(), |&[_, distinct]| distinct)
    }

    /// The share of the rows that have more than vectors.
    pub(crate) fn share_not_blank(&self) -> f64 {
        self.shape.rows.saturating_sub(self.blank_rows.count).max(1) as f64 / self.shape.rows as f64
    }

    /// The share of the rows that have a vector in this column.
    pub(crate) fn share_with_vector(&self, column: usize) -> f64 {
        let share = |&[rows, _]: &[u64; 2]| rows.max(1) as f64 / self.shape.rows as f64;
        self.copies.vectors.get(column).map_or(1.0, share)
    }

    /// The `shape` with its vector columns counted, which those of release 0.5.0 are not.
    pub fn shape_for_training(&self) -> Shape {
        Shape { vectors: self.vectors.len() as u32, ..self.shape }
    }

    /// Whether the `vectors` that were read from bytes are sound, and agree with the shape.
    pub fn has_sound_vectors(&self) -> bool {
        let features: u64 = self.vectors.iter().map(|it| u64::from(it.features())).sum();
        self.vectors.iter().all(VectorBasis::is_sound)
            && self.vectors.len() <= RowVector::MOST_COLUMNS
            && features == u64::from(self.shape.vector_features)
            && self.shape.vector_features <= self.shape.features
    }
}

/// How many example blocks new data of this size is dealt into. Stored data records its own number.
fn example_block_count(rows: u64, nonzeros: u64, vector_features: u32) -> u32 {
    let bytes = rows
        .saturating_mul(16 + u64::from(vector_features))
        .saturating_add(nonzeros.saturating_mul(8));
    // A byte of a vector is much less work than one of a non-zero, so a tile needs more of them.
    let work = bytes - rows.saturating_mul(vector_features.into()) / 8 * 7;
    let small = (rows / SMALL_BLOCK_ROWS).max(work / SMALL_BLOCK_BYTES);
    let at_least = small.clamp(FEWEST_BLOCKS, USUAL_BLOCKS).min(rows / MIN_BLOCK_ROWS).max(1);
    let of_usual_size = bytes.div_ceil(MAX_MEAN_BYTES);
    let by_bytes = of_usual_size.min(MANY_BLOCKS).max(of_usual_size.div_ceil(2));
    let needed = rows.div_ceil(MAX_MEAN_ROWS).max(by_bytes);
    needed.clamp(at_least, MAX_EXAMPLE_BLOCKS) as u32
}

/// The key by which a row is sorted to shuffle the data. The copies of one row have one
/// `row_hash`, and are numbered from 0. The key does not depend on the job's seed, so one stored
/// data set serves every job.
pub fn shuffle_key(row_hash: u64, copy_number: u32) -> u64 {
    mix(row_hash.wrapping_add(copy_number.into()))
}

/// The example block of the row with this [`shuffle_key`]. It follows from the key's high bits.
pub fn example_block_of(key: u64, example_blocks: u32) -> u32 {
    scale_hash(key, example_blocks.into()) as u32
}
