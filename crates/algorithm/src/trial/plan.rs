//! Which trials a job has, and what they need. Admission knows all that this goes by.

use serde::{Deserialize, Serialize};

use super::{
    losses,
    sample::{SampleSize, cells},
};
use crate::{
    ClassOrder, ClassWeight, Config, DataStats, Layout, Normalizer, Normalizers, PartialSum, Shape,
};

/// Weights count as even if their variance is under this share of their mean's square.
const LEAST_UNEVENNESS: f64 = 0.1;

/// The power of the weights is chosen on at most this much data.
const POWER_SAMPLE: SampleSize = SampleSize { rows: 1 << 16, cells: 1 << 20 };

/// Fewer rows than this are too few to judge a candidate on.
const FEWEST_ROWS: u64 = 100;

/// What decides, beside its shape, which trials a data set needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DataTraits {
    /// Whether the rows' sample weights differ by enough to matter.
    pub has_uneven_weights: bool,
}

impl DataTraits {
    /// The traits of the data with these statistics.
    pub fn of(stats: &DataStats) -> Self {
        Self { has_uneven_weights: stats.copies.weights.relative_variance() > LEAST_UNEVENNESS }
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
    /// Whether the power must be chosen without a trial.
    pub(super) guesses_power: bool,
}

impl TrialPlan {
    /// Plans the trials of a job with these options, on data of this shape.
    pub fn new(config: &Config, shape: Shape, traits: DataTraits) -> Self {
        // A saved model's options have its epochs, and an audit must repeat the same trials from them.
        let usual_epochs = Config { epochs: None, ..config.clone() }.epochs_for(shape);
        let own_epochs = config.parent.is_none().then(|| config.epochs_for(shape));
        let chooses_power = traits.has_uneven_weights
            && !config.exact
            && config.weight_power.is_none()
            && shape.rows >= FEWEST_ROWS;
        let can_try_powers = u64::from(shape.classes) <= POWER_SAMPLE.rows;
        let config = Config {
            epochs: Some(own_epochs.unwrap_or(usual_epochs).min(usual_epochs)),
            class_weight: ClassWeight::Uniform,
            part_rows: None,
            parent: None,
            ..config.clone()
        };
        let for_power = (chooses_power && can_try_powers).then(|| POWER_SAMPLE.within(shape));
        Self { shape, config, for_power, guesses_power: chooses_power && !can_try_powers }
    }

    /// How many example blocks the trials read, from the first. It is zero if there are no trials.
    pub fn example_blocks(&self) -> u32 {
        let (rows, blocks) = (self.for_power.map_or(0, |it| it.rows), self.shape.example_blocks);
        (rows * u64::from(blocks)).div_ceil(self.shape.rows.max(1)) as u32
    }

    /// The most memory that the trials take, with their example blocks.
    pub fn memory_bytes(&self) -> u64 {
        let Some(size) = self.for_power else { return 0 };
        let (shape, read) = (self.shape, u64::from(self.example_blocks()));
        let of_all = |all: u64| all.div_ceil(shape.example_blocks.max(1).into()) * read;
        // The example blocks are not quite even, and each row has a draw and may be in a fold's list.
        let held_bytes = (of_all(shape.data_bytes()) + 32 * of_all(shape.rows)) / 4 * 5;
        held_bytes + self.training_bytes(size)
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
