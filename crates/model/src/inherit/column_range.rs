//! The range of values in which a model's weights for a numbered column are sound, and how a warm
//! start carries it on.
//!
//! One week's rows may show only a small part of a column's range. To scale or clamp the column by
//! those alone would spoil the parent's weights for the rest. journal/bugs/narrow-week-spoils-a-small-column.md
//! has the measurements.

use rotamax_algorithm::{Column, ColumnSummary, Limit, nearest_power_of_two};

/// A range reaches at least this many times its size from its centre, as ingest's limits do.
const REACH: f64 = 8.0;
/// A child's values lie in a range only if their spread is at most this share of its radius.
const MOST_SPREAD: f64 = 0.5;
/// A column is in other units if its effect needs weights this many times as large as its size implies.
/// A strong column and chance together can account for half of that.
const MOST_FALL: f64 = 8.0;
/// A lower [`ColumnRange::trust`] would make the inherited weights too large beside the others.
const LEAST_TRUST: f64 = 1.0 / 8.0;
/// Ingest scales up a column that is under this share of the usual size, because it would hardly learn.
pub(crate) const LEAST_FULL_SIZE: f64 = 1.0 / 8.0;

/// Where a column's values lie, in the user's units.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ColumnRange {
    centre: f64,
    /// The change of value that counts as much as a usual value of another column.
    size: f64,
    low: f64,
    high: f64,
}

impl ColumnRange {
    /// The range of a model that has this entry and this limit for the column, and this usual value.
    pub fn of_model(column: Option<Column>, limit: Option<Limit>, usual_value: f64) -> Self {
        let size = usual_value / column.map_or(1.0, |column| column.factor.into());
        let centre = column.map(|column| f64::from(column.centre));
        let Some(limit) = limit else { return Self::around(centre.unwrap_or(0.0), size) };
        let (low, high) = (f64::from(limit.low), f64::from(limit.high));
        let centre = centre.filter(|it| low < *it && *it < high).unwrap_or((low + high) / 2.0);
        let range = Self { centre, size, low, high };
        Self { size: size.min(range.radius() / REACH), ..range }
    }

    fn around(centre: f64, size: f64) -> Self {
        Self { centre, size, low: centre - REACH * size, high: centre + REACH * size }
    }

    pub fn centre(&self) -> f32 {
        self.centre as f32
    }

    pub fn size(&self) -> f64 {
        self.size
    }

    pub fn contains(&self, value: f32) -> bool {
        (self.low..=self.high).contains(&value.into())
    }

    /// The distance to the nearer end. The other may have been moved to take in zero.
    fn radius(&self) -> f64 {
        (self.centre - self.low).min(self.high - self.centre)
    }

    /// The range of a child whose own rows have this `summary`, or `None` if they lie elsewhere. Whole
    /// rows have been multiplied by `shrinkage`.
    ///
    /// A column that varies less than it did keeps its size, unless the labels show that it still moves
    /// the scores as much. Then it is in other units, and needs larger weights.
    pub fn continued(&self, summary: ColumnSummary, shrinkage: f64) -> Option<Self> {
        let spread = f64::from(summary.spread);
        if !self.contains(summary.centre) || spread >= MOST_SPREAD * self.radius() {
            return None;
        }
        let (centre, effect) = (summary.centre.into(), f64::from(summary.effect));
        let size = self.size * shrinkage;
        let size = if MOST_FALL * spread < effect * size { spread / effect } else { size };
        let own = Self::around(centre, size.max(spread));
        Some(match MOST_FALL * own.size < self.size {
            // The new weights would be far too large for the old range.
            true => own,
            false => Self { low: own.low.min(self.low), high: own.high.max(self.high), ..own },
        })
    }

    /// How much rows with this `summary` can say of the weights for the whole range, as a
    /// [`rotamax_algorithm::Pace::ratio`]. At the usual pace, their noise would replace the parent's weights.
    pub fn trust(&self, summary: ColumnSummary) -> f32 {
        let seen = (f64::from(summary.spread) / self.size).max(summary.effect.into());
        nearest_power_of_two((2.0 * seen).clamp(LEAST_TRUST, 1.0))
    }

    /// The narrowest limit that takes in the range, and the one that the child's `own` data gives.
    pub fn limit(&self, feature: u32, own: Option<Limit>) -> Limit {
        let [low, high] = [self.low, self.high].map(|it| (it as f32).clamp(f32::MIN, f32::MAX));
        let (low, high) = own.map_or((low, high), |own| (low.min(own.low), high.max(own.high)));
        Limit { feature, low, high, missing: None, absence: None }
    }
}
