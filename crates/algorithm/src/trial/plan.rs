//! Which trials a job has, and what they need. Admission knows all that this goes by.

use std::sync::Arc;

use rotamax_kernel::{LANES, SoftmaxPass, SoftmaxRows};
use serde::{Deserialize, Serialize};

use super::{
    dense_share::MOST_RAISED_COLUMNS,
    few_classes::FewClasses,
    gaps, losses,
    sample::{SampleSize, cells},
    solving::SEARCH_SAMPLE,
};
use crate::{
    ClassOrder, ClassWeight, Config, DataStats, ExampleBlock, GapRule, Layout, Normalizer,
    Normalizers, PartialSum, Shape, TableColumn,
    class_block::{HEADER_BYTES, ScaledColumn},
    encoding::max_row_bytes,
    layout::block_width,
    matrix,
    solver::{Design, HISTORY},
};

/// Weights count as even if their variance is under this share of their mean's square.
const LEAST_UNEVENNESS: f64 = 0.1;

/// The power of the weights is chosen on at most this much data.
const POWER_SAMPLE: SampleSize = SampleSize { rows: 1 << 16, cells: 1 << 20 };

/// The dense columns' share is chosen on such a sample, which also has at most this many products of a non-zero and a
/// class, unless that leaves too few rows for each. The data may have at most this many whitened columns.
const MOST_PRODUCTS: u64 = 1 << 28;
const MOST_WHITENED_COLUMNS: usize = 1024;

/// A sample stands for larger data only if it has this many rows for each class.
const ROWS_OF_A_CLASS: u64 = 8;

/// No sample stands for data with more classes than this.
const MOST_SAMPLED_CLASSES: u32 = 4096;

/// These trials' samples are cut down until they take this much memory, so that a small machine can still run the job.
const BYTES_FOR_DENSE_SHARE: u64 = 12 << 20;
const BYTES_FOR_GAPS: u64 = 12 << 20;
const BYTES_FOR_ENCODER: u64 = 8 << 20;

/// Fewer rows than this are too few to judge a candidate on.
const FEWEST_ROWS: u64 = 100;

/// The solver takes data with at most this many values. With several class blocks it takes at most twice that in all.
const MOST_SOLVED_VALUES: u64 = 1 << 22;

/// It finds at most this many weights.
const MOST_SOLVED_WEIGHTS: u64 = 1 << 18;

/// What decides, beside its shape, which trials a data set needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DataTraits {
    /// Whether the rows' sample weights differ by enough to matter.
    pub has_uneven_weights: bool,
    /// Whether it is a [table of only numbers and categories](DataStats::table).
    pub is_table: bool,
    /// Whether it has numbered features, of which some are whitened, or a few are dense and the others are not.
    pub is_partly_dense: bool,
    /// Whether it has [a text and some other column](DataStats::text_columns).
    pub has_text_and_more: bool,
    /// Whether it has a text and a vector column.
    pub has_text_and_vectors: bool,
}

impl DataTraits {
    /// The traits of the data with these statistics.
    pub fn of(stats: &DataStats) -> Self {
        let (dense, whitened) = (stats.seen_spreads.len(), stats.whitening.features().len());
        let has_few_dense = dense <= MOST_RAISED_COLUMNS && dense < stats.shape.features as usize;
        Self {
            has_uneven_weights: stats.copies.weights.relative_variance() > LEAST_UNEVENNESS,
            is_table: !stats.table.is_empty(),
            is_partly_dense: dense > 0
                && (has_few_dense || (1..=MOST_WHITENED_COLUMNS).contains(&whitened))
                && !stats.is_trained_as_a_vector(),
            has_text_and_more: !stats.text_columns.claims.is_empty(),
            has_text_and_vectors: stats.blank_rows.feature.is_some() && !stats.vectors.is_empty(),
        }
    }
}

/// The trials of one job.
#[derive(Clone, Debug)]
pub struct TrialPlan {
    shape: Shape,
    /// The options of the candidates. They are cold starts, and are judged by the rows' own weights.
    pub(super) config: Config,
    /// The sample on which the power of the weights is chosen, if it is.
    pub(super) for_power: Option<SampleSize>,
    /// The sample on which the dense columns' share is chosen, if it is.
    pub(super) for_dense_share: Option<SampleSize>,
    /// The sample on which it is chosen if no sample could have enough rows of every class.
    pub(super) few_classes: Option<FewClasses>,
    /// The sample on which the [`crate::Tried::doubts`] are fitted, if they are.
    pub(super) for_gaps: Option<SampleSize>,
    /// The sample in which the signs of a [fitted encoder](super::encoder) are looked for, if they are.
    pub(super) for_encoder: Option<SampleSize>,
    /// The sample in which the rows of the [`Config::calibration_group`] are counted, if there is one.
    for_group: Option<SampleSize>,
    /// Whether the power must be chosen without a trial.
    pub(super) guesses_power: bool,
    /// Whether the solver is run, for which the trials read all the data.
    pub(super) solves: bool,
    /// On how many rows a parent's weights for vector columns are tried.
    rows_for_parent: u64,
}

impl TrialPlan {
    /// A parent's weights for vector columns are tried on at most this many rows.
    pub const ROWS_FOR_A_PARENT: u64 = 512;

    /// Plans the trials of a job with these options, on data of this shape.
    pub fn new(config: &Config, shape: Shape, traits: DataTraits) -> Self {
        // A saved model's options have its epochs, and an audit must repeat the same trials from them.
        let usual_epochs = Config { epochs: None, ..config.clone() }.epochs_for(shape);
        let own_epochs = config.parent.is_none().then(|| config.epochs_for(shape));
        let chooses_power = traits.has_uneven_weights
            && !config.exact
            && !config.adds_rows()
            && config.weight_power.is_none()
            && shape.rows >= FEWEST_ROWS;
        let tries_parent = config.parent.is_some() && !config.exact && shape.vector_features > 0;
        let rows_for_parent =
            if tries_parent { Self::ROWS_FOR_A_PARENT.min(shape.rows) } else { 0 };
        let can_try_powers = u64::from(shape.classes) <= POWER_SAMPLE.rows;
        // These options say how stochastic gradient descent is to run, so they ask for that. But more epochs of the
        // exact recipe ask only for its optimum.
        let epochs = config.epochs_for(shape);
        let may_solve = (epochs == usual_epochs || (config.exact && epochs > usual_epochs))
            && !config.adds_rows()
            && config.calibration_group.is_none()
            && config.step.is_none()
            && config.part_rows.is_none();
        let is_table_to_solve = traits.is_table && config.c.is_none() && shape.rows >= FEWEST_ROWS;
        let solves = may_solve && (config.exact || is_table_to_solve) && suits_the_solver(shape);
        let telling_rows = shape.rows.min(ROWS_OF_A_CLASS * u64::from(shape.classes));
        let cells = (MOST_PRODUCTS / u64::from(shape.classes.max(1)))
            .max(if can_be_sampled(shape.classes) { 2 * cells(telling_rows, shape) } else { 0 });
        let dense_sample =
            SampleSize { cells: cells.min(POWER_SAMPLE.cells), ..POWER_SAMPLE }.within(shape);
        let chooses_dense_share = traits.is_partly_dense
            && matrix::is_allowed(config)
            && !config.adds_rows()
            && config.step.is_none()
            && shape.rows >= FEWEST_ROWS;
        let for_group = config.calibration_group.is_some().then(|| POWER_SAMPLE.within(shape));
        let can_judge = can_be_sampled(shape.classes)
            && for_group.is_none()
            && !config.exact
            && !config.adds_rows()
            && shape.rows >= FEWEST_ROWS;
        let config = Config {
            epochs: Some(own_epochs.unwrap_or(usual_epochs).min(usual_epochs)),
            class_weight: ClassWeight::Uniform,
            part_rows: None,
            parent: None,
            calibration_group: None,
            ..config.clone()
        };
        let for_power = (chooses_power && can_try_powers).then(|| POWER_SAMPLE.within(shape));
        let mut plan = Self {
            shape,
            config,
            for_power,
            for_dense_share: None,
            few_classes: None,
            for_gaps: None,
            for_encoder: None,
            for_group,
            rows_for_parent,
            guesses_power: chooses_power && !can_try_powers,
            solves,
        };
        if chooses_dense_share {
            // Small sparse data is tried whole, whatever that takes.
            let is_whole = dense_sample.rows == shape.rows && !matrix::has_matrix_shape(shape);
            let most_bytes = if is_whole { u64::MAX } else { BYTES_FOR_DENSE_SHARE };
            plan.for_dense_share = plan.cut_down(dense_sample, most_bytes, telling_rows);
            if plan.for_dense_share.is_none() && shape.vector_features == 0 {
                plan.few_classes = plan.of_few_classes().and_then(|few| {
                    let of_a_class = (shape.rows / u64::from(shape.classes)).min(ROWS_OF_A_CLASS);
                    let (size, classes) =
                        (POWER_SAMPLE.within(few.shape), u64::from(few.shape.classes));
                    let size = few.cut_down(size, BYTES_FOR_DENSE_SHARE, of_a_class * classes)?;
                    Some(FewClasses::new(shape, size))
                });
            }
        }
        if can_judge && (traits.is_table || traits.has_text_and_more) {
            // What a gap costs changes with the number of rows, so the sample must have half of them. In a table
            // it stops changing once each class and each feature has some.
            let enough = ROWS_OF_A_CLASS * u64::from(shape.classes.max(shape.features));
            let fewest_rows = (shape.rows / 2).min(if traits.is_table { enough } else { u64::MAX });
            let of_rival =
                if solves { plan.training_bytes(SEARCH_SAMPLE.within(shape)) } else { 0 };
            let most_bytes = BYTES_FOR_GAPS.max(of_rival);
            plan.for_gaps = plan.cut_down(POWER_SAMPLE.within(shape), most_bytes, fewest_rows);
        }
        if can_judge && traits.has_text_and_vectors {
            plan.for_encoder =
                plan.cut_down(SEARCH_SAMPLE.within(shape), BYTES_FOR_ENCODER, telling_rows);
        }
        plan
    }

    /// This plan, as if the data were only what could be gathered of [`FewClasses`].
    fn of_few_classes(&self) -> Option<Self> {
        FewClasses::most_of(self.shape).map(|shape| Self { shape, ..self.clone() })
    }

    /// The most of a sample of this `size` on which a candidate can be trained in `most_bytes`, if that has the `fewest_rows`.
    fn cut_down(&self, size: SampleSize, most_bytes: u64, fewest_rows: u64) -> Option<SampleSize> {
        let with_rows = |rows: u64| SampleSize {
            rows,
            cells: size.cells.min(cells(rows, self.shape) / 8 * 9 + 1024),
        };
        let rows = std::iter::successors(Some(size.rows), |rows| Some(rows * 7 / 8));
        let mut sizes = rows.take_while(|&it| it >= fewest_rows.max(FEWEST_ROWS)).map(with_rows);
        sizes.find(|&it| self.training_bytes(it) <= most_bytes)
    }

    /// The largest sample of the first rows that any trial has, if there is one.
    pub(super) fn sample(&self) -> Option<SampleSize> {
        let of_trials = [self.for_power, self.for_dense_share, self.for_gaps, self.for_encoder];
        of_trials.into_iter().chain([self.for_group]).flatten().max_by_key(|it| it.rows)
    }

    /// How many example blocks the trials read, from the first. It is zero if there are no trials.
    pub fn example_blocks(&self) -> u32 {
        self.whole_blocks().max(self.few_classes.map_or(0, FewClasses::example_blocks))
    }

    /// Returns what the trials need of the one of those blocks that has this `index`. Call it as each is read, to save memory.
    pub fn keep(&self, index: u32, block: Arc<ExampleBlock>) -> Arc<ExampleBlock> {
        match self.few_classes.filter(|_| index >= self.whole_blocks()) {
            Some(few) => Arc::new(few.thin(&block)),
            None => block,
        }
    }

    /// How many of those blocks they need whole.
    pub(super) fn whole_blocks(&self) -> u32 {
        let rows =
            if self.solves { self.shape.rows } else { self.sample().map_or(0, |it| it.rows) };
        let blocks = self.shape.example_blocks;
        (rows.max(self.rows_for_parent) * u64::from(blocks)).div_ceil(self.shape.rows.max(1)) as u32
    }

    /// The most memory that the trials take, with their example blocks.
    pub fn memory_bytes(&self) -> u64 {
        let (shape, read) = (self.shape, u64::from(self.whole_blocks()));
        let of_all = |all: u64| all.div_ceil(shape.example_blocks.max(1).into()) * read;
        // The example blocks are not quite even, and each row has a draw and may be in a fold's list.
        let held_bytes = (of_all(shape.data_bytes()) + 32 * of_all(shape.rows)) / 4 * 5;
        // The check of a parent keeps half as many vectors, in floats.
        let held_bytes = held_bytes + 2 * self.rows_for_parent * u64::from(shape.vector_features);
        let of_gaps = |size: SampleSize| {
            self.training_bytes(size) + gaps::memory_bytes(size.rows, shape.classes)
        };
        let of_settings = [self.for_power, self.for_dense_share, self.for_encoder].into_iter();
        let of_settings = of_settings.flatten().map(|size| self.training_bytes(size));
        let of_settings = of_settings.chain(self.for_gaps.map(of_gaps)).max().unwrap_or(0);
        let of_rival = match self.solves && !self.config.exact {
            true => self.training_bytes(SEARCH_SAMPLE.within(shape)),
            false => 0,
        };
        let few = self.few_classes.and_then(|few| Some((few, self.of_few_classes()?)));
        let of_few =
            few.map_or(0, |(few, plan)| few.memory_bytes() + plan.training_bytes(few.size));
        held_bytes
            + of_few
            + of_settings.max(of_rival).max(if self.solves { self.solving_bytes() } else { 0 })
    }

    /// The most that the solver's model adds to the job's schedule.
    pub fn solution_bytes(&self) -> u64 {
        if !self.solves {
            return 0;
        }
        let (features, width) =
            (u64::from(self.shape.features), block_width(&self.config, self.shape));
        let of_a_feature =
            max_row_bytes(width as usize) + size_of::<(ScaledColumn, GapRule)>() as u64;
        u64::from(self.shape.classes.div_ceil(width))
            * (HEADER_BYTES as u64 + 16 + features * of_a_feature)
    }

    /// The memory to run the solver, to judge its model and to put that into a schedule.
    fn solving_bytes(&self) -> u64 {
        let (shape, [row_bytes, term_bytes]) = (self.shape, SoftmaxRows::BYTES);
        let (coordinates, classes) =
            (Design::most_coordinates(shape.features), u64::from(shape.classes));
        let padded_classes = classes.next_multiple_of(LANES as u64);
        // A row has at most twice as many coordinates as values, and is listed with its weight.
        let rows_bytes = 2 * values(shape) * term_bytes + shape.rows * (row_bytes + 8);
        // Beside the solver's own lists, the search has two candidates for each of five folds.
        let lists = 2 * HISTORY as u64 + if self.config.exact { 8 } else { 18 };
        let weights_bytes =
            4 * coordinates * (lists * classes + 3 * SoftmaxPass::width(classes as usize) as u64);
        let searched = SEARCH_SAMPLE.within(shape);
        rows_bytes
            + weights_bytes
            + Design::memory_bytes(shape.features, 2 * values(shape) / shape.rows.max(1))
            + (searched.rows * (320 + 16 * padded_classes))
                .max(gaps::memory_bytes(searched.rows, shape.classes))
            + losses::memory_bytes(cells(searched.rows, shape))
            + 3 * self.solution_bytes()
    }

    /// The memory to train a candidate on a sample of this size, and to judge it.
    fn training_bytes(&self, size: SampleSize) -> u64 {
        let all = self.shape;
        let sample =
            Shape::new(size.rows, size.cells.min(all.nonzeros), all.sparse_features(), all.classes);
        let sample = sample.with_vectors(all.vector_features, all.vectors);
        let layout = Layout::worst_case(&self.config, sample, 0, &[]);
        let blocks = u64::from(sample.example_blocks);
        let examples_bytes =
            layout.examples_bytes(sample.rows.div_ceil(blocks), sample.nonzeros.div_ceil(blocks));
        let row_bytes = Normalizers::ROW_BYTES + size_of::<(Normalizer, PartialSum, PartialSum)>();
        let training_bytes = (blocks + 1) * examples_bytes
            + sample.data_bytes() / blocks * 2
            + layout.all_normalizers() * row_bytes as u64
            + layout.runner_bytes();
        // A candidate has its own statistics, order and schedule.
        let settings_bytes = 256 * u64::from(all.classes) + 3 * ClassOrder::most_vector_bytes(all);
        let judging_bytes = losses::memory_bytes(cells(sample.rows, sample));
        settings_bytes + layout.max_model_bytes() + training_bytes.max(judging_bytes)
    }
}

/// How many values the rows have, if the intercept and each number of a vector count as one.
fn values(shape: Shape) -> u64 {
    shape.nonzeros.saturating_add(shape.rows.saturating_mul(1 + u64::from(shape.vector_features)))
}

/// Whether a sample of bounded size can stand for data with this many `classes`.
fn can_be_sampled(classes: u32) -> bool {
    classes <= MOST_SAMPLED_CLASSES
}

/// Whether the model of data of this shape is small enough for the solver.
pub fn has_few_weights(shape: Shape) -> bool {
    shape.classes as usize <= SoftmaxPass::MOST_CLASSES
        && shape.features <= TableColumn::MOST_FEATURES
        && u64::from(shape.features) * u64::from(shape.classes) <= MOST_SOLVED_WEIGHTS
}

/// Whether data of this shape is small enough to be solved in one step.
fn suits_the_solver(shape: Shape) -> bool {
    let class_blocks = u64::from(shape.classes).div_ceil(LANES as u64);
    has_few_weights(shape) && values(shape) <= 2 * MOST_SOLVED_VALUES / class_blocks.max(2)
}
