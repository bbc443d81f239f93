//! The settings that follow from the size of one class, and the measures of how much data the classes have.

use rotamax_kernel::{exp, ln};
use serde::{Deserialize, Serialize};

use crate::{Config, DataStats, Shape, layout::is_dense};

/// With fewer features than this, the margin is smaller, by up to a half.
const FEATURES_FOR_FULL_MARGIN: f64 = 30_000.0;

/// A row with up to this many non-zeros counts as one whole row, and a longer one as less. See
/// [`worth_of_a_row`].
const SHORT_ROW: f64 = 24.0;

/// If a class or a feature has at most 2 to this power rows, no random draw can keep the feature
/// out of the class's block.
pub(super) const ALWAYS_ADMITTED_LOG_ROWS: usize = 6;

/// No row of a class with fewer rows than this is held out.
pub(crate) const FEWEST_ROWS_TO_SPARE_ONE: u64 = 3;

/// The settings that follow from the size of one class.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClassRule {
    /// The amount that training subtracts from the class's score when it is the true class.
    pub margin: f32,
    /// The least probability with which a row of the class adds a new feature to its block.
    pub admission: f32,
    /// Whether the class has enough rows to spare one for fitting the calibration.
    pub may_hold_out: bool,
}

impl ClassRule {
    /// Chooses the settings for a class that has `rows` rows.
    pub fn new(config: &Config, stats: &DataStats, rows: u64) -> Self {
        if config.exact {
            return Self { margin: 0.0, admission: 1.0, may_hold_out: false };
        }
        let worth = rows as f64 * worth_of_a_row(stats);
        // This is about 10 for a class worth 3 rows, 7 for 32 rows, 3 for 1,000 rows and 1 for
        // 100,000.
        let by_size = (7.0 + abundance(stats)) * exp(-0.25 * ln((worth + 8.0) / 40.0));
        // A margin keeps a model learning once it has memorised its rows. With few classes to beat,
        // or too few features to memorise with, a large margin only makes it overconfident.
        let capacity = (ln(stats.shape.features.into()) / ln(FEATURES_FOR_FULL_MARGIN)).max(0.5);
        let margin = by_size * competition(stats.shape).min(capacity);
        let admission = (1 << ALWAYS_ADMITTED_LOG_ROWS) as f32 / rows.max(1) as f32;
        Self { margin: margin as f32, admission, may_hold_out: rows >= FEWEST_ROWS_TO_SPARE_ONE }
    }

    /// The class's number of rows. Only the default recipe records it.
    pub fn rows(&self) -> f32 {
        (1 << ALWAYS_ADMITTED_LOG_ROWS) as f32 / self.admission
    }
}

/// Measures how many classes compete for each row. It rises from 0.12 with two classes to 1 with
/// 300.
pub(super) fn competition(shape: Shape) -> f64 {
    (ln(shape.classes.into()) / ln(300.0)).min(1.0)
}

pub(super) fn rows_per_class(shape: Shape) -> f64 {
    shape.rows as f64 / f64::from(shape.classes)
}

/// The fraction of a row that each row counts as, in the rules that depend on how many rows a class
/// has.
///
/// Those rules were tuned on short rows. A long sparse row spreads its evidence over many features,
/// and most of those have not been met in its class before. So its class needs more rows before
/// they can be told from chance. Dense rows all have the same features, and blank rows teach nothing.
pub(super) fn worth_of_a_row(stats: &DataStats) -> f64 {
    let share = stats.share_not_blank();
    let length = (stats.row_length / share).max(SHORT_ROW);
    share * if is_dense(stats.shape) { 1.0 } else { SHORT_ROW / length } / copies(stats)
}

/// How many rows count as one in the default recipe. Repeating the rows adds no evidence, so it should
/// not make the model fit them more closely. But the row with the fewest copies needs a whole step.
/// See `journal/repeated-rows.md`.
pub(super) fn copies(stats: &DataStats) -> f64 {
    stats.copies.fewest_repeats.max(1).into()
}

/// Measures how plentiful the data is. It rises from 0 at 32 rows a class to 1 at 256, and is 0 for
/// tiny data sets.
pub(super) fn abundance(stats: &DataStats) -> f64 {
    let worth = rows_per_class(stats.shape) * worth_of_a_row(stats);
    if stats.shape.rows as f64 * stats.share_not_blank() < 4096.0 * copies(stats) {
        0.0
    } else {
        (ln(worth / 32.0) / ln(8.0)).clamp(0.0, 1.0)
    }
}
