//! Columns that are out of scale with the rest, and data whose values are all huge or tiny.
//!
//! One step size serves all features, so example blocks hold `x′ = (x − centre) · factor` for such
//! a column, and training learns `w′` and `c′`. That is only a change of variables. The model has:
//!
//! ```text
//! w = w′ · factor        c = c′ − Σ w · centre        and the penalty is on w, not on w′
//! ```
//!
//! Ingest chooses the factors, for any job. A job's penalty may call for others: see [`Units`].

use std::f64::consts::SQRT_2;

use rotamax_kernel::{WeightTable, exp, mix};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A column of the data, which is to say a feature, that example blocks hold centred and rescaled.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// The feature's number.
    pub feature: u32,
    /// The value that is subtracted first. It is zero unless nearly every row has the column, or zeros are missing values.
    pub centre: f32,
    /// The factor that is applied next. It is a power of two, so that converting weights is exact.
    pub factor: f32,
}

impl Column {
    /// Whether the column could belong to a data set with this many features.
    pub fn is_sound(&self, features: u32) -> bool {
        self.feature < features
            && self.centre.is_finite()
            && self.factor > 0.0
            && self.factor.is_finite()
    }

    /// The one of these `columns` that has this `feature`, or else one that changes nothing.
    pub fn of(columns: &[Self], feature: u32) -> Self {
        let place = columns.binary_search_by_key(&feature, |column| column.feature);
        place.map_or(Self { feature, centre: 0.0, factor: 1.0 }, |place| columns[place])
    }

    /// Adds `new` columns to `columns`, in the place of any that their features have.
    pub fn replace(columns: &mut Vec<Self>, new: impl IntoIterator<Item = Self>) {
        replace_by_feature(columns, new, |column| column.feature);
    }

    /// What an example block holds in place of `value`.
    pub fn rescale(&self, value: f32) -> f32 {
        let exact = (f64::from(value) - f64::from(self.centre)) * f64::from(self.factor);
        (exact as f32).clamp(f32::MIN, f32::MAX)
    }
}

/// The range to which a tiny column's values are clamped, in training and in predictions.
///
/// Such a column has large weights, so one value of an ordinary size would give a sure answer, whatever
/// else the row says. Example blocks hold the values unclamped, because the exact recipe has no limits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit {
    /// The feature's number.
    pub feature: u32,
    /// The least value that counts.
    pub low: f32,
    /// The greatest value that counts.
    pub high: f32,
    /// A value that stands for a missing one, and counts as the middle of the range. In the user's units
    /// it can only be zero.
    pub missing: Option<f32>,
    /// The feature that is 1 in a row whose value is missing. Release 0.7.0's limits have none.
    pub absence: Option<u32>,
}

/// Saved models' fingerprints cover the binary form, which had no `missing`. So the complement of its
/// bits follows the feature's in one varint, and so do those of the `absence`, which is never the first feature.
impl Serialize for Limit {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let missing = self.missing.map_or(0, |value| !value.to_bits());
        let parts = [self.absence.unwrap_or(0), missing, self.feature];
        (parts.into_iter().fold(0, |all, part| all << 32 | u128::from(part)), self.low, self.high)
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for Limit {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (first, low, high) = <(u128, _, _)>::deserialize(from)?;
        let missing = Some((first >> 32) as u32).filter(|&bits| bits != 0);
        Ok(Self {
            feature: first as u32,
            low,
            high,
            missing: missing.map(|it| f32::from_bits(!it)),
            absence: Some((first >> 64) as u32).filter(|&feature| feature != 0),
        })
    }
}

impl Limit {
    /// A row that lacks a column is given it if zero is beyond its limit. That must not make sparse data
    /// dense, so data with this mean `row_length` has at most so many such limits. It is enough for all the
    /// columns that a quarter of the rows have.
    pub fn most_without_zero(row_length: f64) -> usize {
        16 + (4.0 * row_length) as usize
    }

    /// Whether zero is beyond the limit, or stands for a missing value.
    pub fn excludes_zero(&self) -> bool {
        self.low > 0.0 || self.high < 0.0 || self.missing.is_some()
    }

    /// Adds `new` limits to `limits`, in the place of any that their features have.
    pub fn replace(limits: &mut Vec<Self>, new: impl IntoIterator<Item = Self>) {
        replace_by_feature(limits, new, |limit| limit.feature);
    }

    /// Whether these could be the limits of a data set with this many features.
    pub fn are_sound(limits: &[Self], features: u32) -> bool {
        limits.iter().all(|limit| limit.feature < features && limit.low <= limit.high)
            && limits.iter().filter_map(|limit| limit.absence).all(|it| it < features)
            && limits.is_sorted_by(|a, b| a.feature < b.feature)
    }

    /// Clamps each of a row's values whose feature has one of these `limits`.
    pub fn clamp(limits: &[Self], features: &[u32], values: &mut [f32]) {
        if limits.is_empty() {
            return;
        }
        for (feature, value) in features.iter().zip(values) {
            if let Ok(place) = limits.binary_search_by_key(feature, |limit| limit.feature) {
                let Self { low, high, missing, .. } = limits[place];
                let is_missing = missing == Some(*value);
                *value = if is_missing { low.midpoint(high) } else { value.max(low).min(high) };
            }
        }
    }

    /// The same limit in the units of the example blocks, which have these `columns`.
    pub fn rescaled(self, columns: &[Column]) -> Self {
        let place = columns.binary_search_by_key(&self.feature, |column| column.feature);
        let rescale = |value| place.map_or(value, |place| columns[place].rescale(value));
        Self {
            low: rescale(self.low),
            high: rescale(self.high),
            missing: self.missing.map(rescale),
            ..self
        }
    }
}

/// What a sample of the rows shows of one column, in the user's units.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnSummary {
    /// The feature's number.
    pub feature: u32,
    /// The column's mean if nearly every row has it, and otherwise zero.
    pub centre: f32,
    /// The root mean square of its values' distances from that, without any spikes that are clamped.
    pub spread: f32,
    /// Roughly how far a change of one `spread` moves the scores. It is zero unless that is clear.
    pub effect: f32,
}

/// How much a dense column varied in the rows that a model has learnt from, in the user's units. Its
/// weights mean nothing for smaller changes of the column.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeenSpread {
    /// The feature's number.
    pub feature: u32,
    /// The median distance of its distinct values from their median. So a sentinel counts only once.
    pub spread: f32,
}

impl SeenSpread {
    /// Adds `new` spreads to `spreads`, in the place of any that their features have.
    pub fn replace(spreads: &mut Vec<Self>, new: impl IntoIterator<Item = Self>) {
        replace_by_feature(spreads, new, |it| it.feature);
    }
}

/// What a warm start has in the place of its own data's columns and limits. Each list is in order.
#[derive(Clone, Debug, Default)]
pub struct InheritedColumns {
    /// The columns whose units follow from the parent's too. A centre may differ from that of the
    /// example blocks only if every row has the column.
    pub columns: Vec<Column>,
    /// How fast each of them is to change.
    pub paces: Vec<Pace>,
    /// The limits of those columns, and of others whose weights are inherited.
    pub limits: Vec<Limit>,
    /// The spreads of those columns, in the rows of the job and of its parents.
    pub seen_spreads: Vec<SeenSpread>,
}

impl InheritedColumns {
    /// Whether the job is left as its own data would have it.
    pub fn is_empty(&self) -> bool {
        self.columns.is_empty() && self.limits.is_empty()
    }
}

/// Slows the changes to a column's inherited weights, because the job's rows say little about them.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The power of two by which training multiplies the column's factor.
    pub ratio: f32,
    /// The share of the default penalties that the column pays.
    pub penalty_share: f32,
}

/// How training treats one of the [`InheritedColumns::columns`], apart from its factor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Adjustment {
    feature: u32,
    /// The job's centre, in the units of the example blocks.
    shift: f32,
    penalty_share: f32,
}

/// Tiny columns that would harm a model if they counted as much as the others, because they are
/// noise or have rare large values.
///
/// A `C` of the user's own already says how much a tiny column counts. A job without one *mutes*
/// these columns: it lowers their factors, so that it hardly learns from them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MutedColumns {
    /// Each column's feature, in order, with the power of two by which its factor is multiplied.
    pub ratios: Vec<(u32, f32)>,
    /// What [`crate::DataStats::typical_norm`] is then.
    pub typical_norm: f64,
    /// What [`crate::DataStats::long_norm`] is then.
    pub long_norm: f64,
}

/// A warm start lowers a muted column's factor by no more than this. That all but stops it from
/// learning, and still leaves room for the weights that the parent has given the column.
const LEAST_INHERITED_RATIO: f32 = 1.0 / 256.0;

/// Rows whose typical `‖x‖²` is beyond this, or under its inverse, are scaled as a whole. The
/// kernel's 32-bit arithmetic needs room for the squares of far longer rows, and for far smaller
/// steps.
pub(crate) const LARGEST_PLAIN_NORM: f64 = 1e16;

/// A model's weights are `f32`s, and those of smaller values than this would overflow.
pub(crate) const LEAST_TYPICAL_VALUE: f64 = 1e-34;

/// The units in which one job's tiles see the values of the example blocks. Saved models' schedules
/// have them, so a change to the fields needs a new recipe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Units {
    /// The rescaled columns, with this job's factors.
    pub columns: Vec<Column>,
    /// The features whose factor is not the one in the example blocks, in order, each with the ratio
    /// of the two.
    ratios: Vec<(u32, f32)>,
    /// A power of two by which every value is multiplied. It is 1 for any ordinary data.
    pub scale: f64,
    /// Whether the penalty is on the user's weights even for a column that was scaled up. If not,
    /// such a column is penalised as if the user had scaled it.
    pub penalises_small_columns: bool,
    /// A warm start's adjustments, in order. The schedule stores them after all the rest.
    #[serde(skip)]
    pub adjustments: Vec<Adjustment>,
}

/// What [`Units`] needs to know of a job's options.
pub(crate) struct UnitOptions {
    /// See [`Units::penalises_small_columns`].
    pub penalises_small_columns: bool,
    pub is_warm_start: bool,
    /// See [`crate::Config::has_limits`].
    pub has_limits: bool,
}

impl Units {
    /// Chooses the units for rows whose typical `‖x‖²` is `norm`.
    ///
    /// The job would like the step `wanted_step`, but the penalty allows an ordinary column at most
    /// `largest_step`. A column's factor multiplies its step by `factor²`. So if the step must be
    /// cut, a column that was scaled down gets a larger factor, which gives its step back. And a
    /// column that was scaled up may need a smaller one. `muted` has the [`MutedColumns::ratios`]
    /// that apply to the job, and `unclamped` the [`crate::DataStats::unclamped_ratios`].
    pub fn new(
        UnitOptions { penalises_small_columns, is_warm_start, has_limits }: UnitOptions,
        (columns, unclamped): (&[Column], &[(u32, f32)]),
        muted: &[(u32, f32)],
        norm: f64,
        (wanted_step, largest_step): (f64, f64),
    ) -> Self {
        let least_ratio = if is_warm_start { LEAST_INHERITED_RATIO } else { 0.0 };
        let is_plain = (1.0 / LARGEST_PLAIN_NORM..=LARGEST_PLAIN_NORM).contains(&norm);
        let scale = if is_plain { 1.0 } else { power_of_two_below(1.0 / norm.sqrt()) };
        let step = wanted_step.min(largest_step);
        let boost = power_of_two_below((wanted_step / step).sqrt());
        let most = if penalises_small_columns { (largest_step / step).sqrt() } else { f64::MAX };
        let most =
            power_of_two_below(most.min(1.0 / LEAST_TYPICAL_VALUE / scale.max(1.0)).max(1.0));
        let adapt = |column: &Column| {
            let ratio_in = |ratios: &[(u32, f32)]| {
                let place = ratios.binary_search_by_key(&column.feature, |&(feature, _)| feature);
                place.map_or(1.0, |place| ratios[place].1)
            };
            let unclamped_ratio = if has_limits { 1.0 } else { ratio_in(unclamped) };
            let ratio = ratio_in(muted).max(least_ratio).min(unclamped_ratio);
            let factor = (f64::from(column.factor * ratio) * boost).min(most) as f32;
            Column { factor, ..*column }
        };
        let adapted = Vec::from_iter(columns.iter().map(adapt));
        let changed = columns.iter().zip(&adapted).filter(|(old, new)| old != new);
        let ratios = changed.map(|(old, new)| (old.feature, new.factor / old.factor)).collect();
        Self { columns: adapted, ratios, scale, penalises_small_columns, adjustments: Vec::new() }
    }

    /// Gives a warm start the units that it inherits. `stored` are the columns of the example blocks.
    pub fn inherit(&mut self, inherited: &InheritedColumns, stored: &[Column]) {
        let (mut columns, mut ratios) = (Vec::new(), Vec::new());
        for (column, pace) in inherited.columns.iter().zip(&inherited.paces) {
            let feature = column.feature;
            let (stored, own) = (Column::of(stored, feature), Column::of(&self.columns, feature));
            // A column that is muted, or that the user's `C` holds down, must not be raised again.
            let is_held_down = self.penalises_small_columns || own.factor < stored.factor;
            let factor = column.factor * pace.ratio;
            let factor = if is_held_down { factor.min(own.factor) } else { factor };
            columns.push(Column { factor, ..*column });
            ratios.push((feature, factor / stored.factor));
            self.adjustments.push(Adjustment {
                feature,
                shift: stored.rescale(column.centre),
                penalty_share: if self.penalises_small_columns { 1.0 } else { pace.penalty_share },
            });
        }
        Column::replace(&mut self.columns, columns);
        replace_by_feature(&mut self.ratios, ratios, |&(feature, _)| feature);
    }

    #[inline]
    fn adjustment(&self, feature: u32) -> Option<&Adjustment> {
        let place = self.adjustments.binary_search_by_key(&feature, |it| it.feature).ok()?;
        Some(&self.adjustments[place])
    }

    /// Whether the feature is one of the [`InheritedColumns::columns`].
    pub fn is_inherited(&self, feature: u32) -> bool {
        self.adjustment(feature).is_some()
    }

    /// The share of the penalties that a feature pays. See [`Pace`].
    #[inline]
    pub fn penalty_share(&self, feature: u32) -> f64 {
        self.adjustment(feature).map_or(1.0, |it| it.penalty_share.into())
    }

    /// The most by which the job has raised any column's factor, or 1.
    pub fn largest_boost(&self) -> f64 {
        self.ratios.iter().fold(1.0, |largest, &(_, ratio)| largest.max(ratio.into()))
    }

    /// The memory that the lists of columns take.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.columns) + size_of_val(&*self.ratios) + size_of_val(&*self.adjustments)
    }

    /// The ratio of a feature's factor in this job to that in the example blocks.
    #[inline]
    pub fn ratio(&self, feature: u32) -> f32 {
        let place = self.ratios.binary_search_by_key(&feature, |&(feature, _)| feature);
        place.map_or(1.0, |place| self.ratios[place].1)
    }

    /// Turns the values of a row of an example block into those that tiles see.
    pub fn convert(&self, features: &[u32], values: &mut [f32]) {
        if self.ratios.is_empty() && self.scale == 1.0 {
            return;
        }
        for (feature, value) in features.iter().zip(values) {
            let factor = f64::from(self.ratio(*feature)) * self.scale;
            let shift = self.adjustment(*feature).map_or(0.0, |it| f64::from(it.shift));
            *value = (((f64::from(*value) - shift) * factor) as f32).clamp(f32::MIN, f32::MAX);
        }
    }

    /// The L2 penalty multiplies all weights by `exp(log_decay)`, but a rescaled column should
    /// shrink by that to the power `factor²`. Returns the factor that makes up the difference, which
    /// is 1 for any other feature.
    #[inline]
    pub fn refund(&self, feature: u32, log_decay: f64) -> f64 {
        let place = self.columns.binary_search_by_key(&feature, |column| column.feature);
        place.map_or(1.0, |place| self.refund_of(&self.columns[place], log_decay))
    }

    fn refund_of(&self, column: &Column, log_decay: f64) -> f64 {
        let factor = f64::from(column.factor);
        let factor = if self.penalises_small_columns { factor } else { factor.min(1.0) };
        exp((factor * factor * self.penalty_share(column.feature) - 1.0) * log_decay)
    }

    /// Applies each rescaled column's [`Self::refund`] to its weights. Call it when a tile is about
    /// to multiply the weights' unit by `exp(log_decay)`. `key` seeds the rounding.
    pub fn refund_penalty(&self, weights: &mut WeightTable, log_decay: f64, key: u64) {
        let is_owed = |it: &&Column| it.factor != 1.0 || self.penalty_share(it.feature) != 1.0;
        for column in self.columns.iter().filter(is_owed) {
            let Some(row) = weights.row_mut(column.feature) else { continue };
            let refund = self.refund_of(column, log_decay);
            let dither =
                (mix(mix(key) ^ u64::from(column.feature)) >> 40) as f64 / f64::from(1 << 24);
            row.0 = row.0.map(|weight| (f64::from(weight) * refund + dither).floor() as i16);
        }
    }
}

/// Adds `new` entries to a list that is in order of feature, in the place of any that their features have.
fn replace_by_feature<T>(
    list: &mut Vec<T>,
    new: impl IntoIterator<Item = T>,
    feature: fn(&T) -> u32,
) {
    list.splice(..0, new);
    // The sort is stable, so a new entry comes first, and stays.
    list.sort_by_key(feature);
    list.dedup_by_key(|entry| feature(entry));
}

/// Rounds `x` to a power of two, as a [`Column::factor`] must be. It must be within an `f32`'s range.
pub fn nearest_power_of_two(x: f64) -> f32 {
    f32::from_bits(((x * SQRT_2) as f32).to_bits() & 0x7f80_0000)
}

/// The largest power of two that is at most `x`, which must be a positive normal number.
fn power_of_two_below(x: f64) -> f64 {
    f64::from_bits(x.to_bits() & 0x7ff << 52)
}
