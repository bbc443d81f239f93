//! Measures one column from its sampled values: its centre, its spread and its spikes.

use super::{
    cells::{Cell, SampleColumns},
    noise::Verdict,
};
use crate::chunk::Magnitude;

/// This share of a column's values are clamped as outliers.
const OUTLIER_SHARE: f64 = 0.001;
/// A column can be centred if this share of the rows have it. The other rows then gain a non-zero
/// for it.
pub(super) const DENSE_SHARE: f64 = 0.875;
/// A column is out of scale at twice the usual size if this share of the rows have it. A rarer
/// one does less harm and is known less well, so it must be four times the size.
pub(super) const FREQUENT_SHARE: f64 = 1.0 / 32.0;
/// A column that varies by less than this share of its size is treated as constant. Scaling it up
/// further would give it weights so large that they and the intercepts would cancel beyond an
/// `f32`'s precision.
pub(super) const LEAST_SPREAD: f64 = 1.0 / 4096.0;
/// A tiny column that is clearly useful is worth that risk down to this share.
pub(super) const LEAST_USEFUL_SPREAD: f64 = 1.0 / 131_072.0;
/// A column is scaled up if its values are under this share of the usual value, and the sample has at
/// least this many of them. Fewer could be small by chance.
pub(super) const SMALL_SHARE: f64 = 1.0 / 8.0;
pub(super) const LEAST_SMALL_VALUES: u32 = 16;
/// A value that is too rare for the sample may lie this many times as far out, or further: see
/// [`rare_reach`].
const LEAST_RARE_REACH: f64 = 64.0;
/// Values are clamped to this many times their column's spread when they are compared with labels.
const COMPARED_SPREADS: f64 = 4.0;
/// A value is a *spike* if it lies this many times as far out as all but this share of its column's
/// values on either side.
pub(super) const SPIKE_RATIO: f64 = 64.0;
pub(super) const SPIKE_SHARE: f64 = 0.02;
/// A column is *shifted* if its spread about its centre is this many times its size. The centre then
/// comes from a few huge values that the size leaves out, and would make every row long.
const SHIFTED_SPREAD: f64 = 2.0;
/// Divided by the root of the number of spikes, this is about three standard errors of the difference in
/// [`Profile::has_telling_spikes`].
const TELLING_AGREEMENT: f64 = 2.5;

/// A column's limits are at least this many times its spread from its centre.
pub(super) const LIMIT_SPREADS: f64 = 8.0;

/// A numbered feature that is kept.
#[derive(Clone, Copy)]
pub(crate) struct KeptIndex {
    pub index: u64,
    pub feature: u32,
    /// The number of rows of the whole data set that have the feature.
    pub rows: u64,
    /// The size of its largest value in any of those rows.
    pub largest: Magnitude,
}

/// How many times the usual value a tiny column's furthest value may be, once it is rescaled.
///
/// One outlier among many rows does little harm, and must not keep its column from being learnt. So
/// the limit grows with the `rows`. It is also at least what the `ordinary` columns reach, which is
/// far if some whole rows are huge.
pub(super) fn rare_reach<'a>(ordinary: impl Iterator<Item = &'a Profile>, rows: u64) -> f64 {
    usual_reach(ordinary).max(LEAST_RARE_REACH).max((rows as f64).sqrt() / 4.0)
}

/// How many times its spread the furthest value of a typical one of these columns lies out.
pub(super) fn usual_reach<'a>(profiles: impl Iterator<Item = &'a Profile>) -> f64 {
    let mut reaches = Vec::from_iter(profiles.map(|profile| profile.full_reach / profile.spread));
    reaches.sort_unstable_by(f64::total_cmp);
    if reaches.is_empty() { 0.0 } else { quantile(&reaches, 0.5) }
}

/// What the sample says of one column.
pub(super) struct Profile {
    pub index: u64,
    pub feature: u32,
    /// The share of the whole data set's rows that have the column.
    pub density: f64,
    /// The root mean square of the column's non-zeros.
    pub size: f64,
    /// The column's mean if it is dense, and otherwise zero.
    pub centre: f32,
    /// The column's size once it is centred.
    pub spread: f64,
    /// How far from its centre the sampled values lie, even if they are outliers. The furthest does
    /// not count, because it may be far rarer than the sample suggests.
    pub reach: f64,
    /// How far any value of the whole data set lies, as far as the size of the largest shows.
    pub full_reach: f64,
    /// The number of its values that the sample has.
    pub sampled: u32,
    pub verdict: Verdict,
    /// The spikes that all these figures but `full_reach` leave out, if there are any.
    pub spikes: Option<Box<Spikes>>,
}

/// The rare values that lie very far out in a column.
pub(super) struct Spikes {
    /// They are further than this from the column's centre.
    pub beyond: f64,
    pub zeros: Zeros,
    /// The column's profile with them.
    pub whole: Profile,
}

/// What the zeros of the rows that lack a column are taken for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Zeros {
    Ordinary,
    Spikes,
    Missing,
}

impl Profile {
    /// Measures a column from its sampled `values`, which must be in ascending order.
    pub fn new(kept: &KeptIndex, all_rows: u64, values: &[f64]) -> Self {
        let (density, size) = (kept.rows as f64 / all_rows as f64, mean_square(values, 0.0).sqrt());
        let sampled = values.len();
        let (centre, spread) = if density < DENSE_SHARE {
            (0.0, size)
        } else {
            let outliers = (sampled as f64 * OUTLIER_SHARE) as usize;
            let (low, high) = (values[outliers], values[sampled - 1 - outliers]);
            let sum: f64 = values.iter().map(|value| value.clamp(low, high)).sum();
            let centre = density * sum / sampled as f64;
            let variance =
                density * mean_square(values, centre) + (1.0 - density) * centre * centre;
            (centre, variance.sqrt().max(size * LEAST_USEFUL_SPREAD))
        };
        let mut distances = Vec::from_iter(values.iter().map(|value| (value - centre).abs()));
        distances.sort_unstable_by(f64::total_cmp);
        Self {
            index: kept.index,
            feature: kept.feature,
            density,
            size,
            centre: centre as f32,
            spread,
            reach: distances[sampled.saturating_sub(2)],
            full_reach: distances[sampled - 1].max(kept.largest.get() - centre.abs()),
            sampled: sampled as u32,
            verdict: Verdict::NotTiny,
            spikes: None,
        }
    }

    /// Measures the column again without its spikes, if it has any. The arguments are those of
    /// [`Self::new`]. The zeros of a few rows that lack the column may be spikes too.
    pub fn without_spikes(self, kept: &KeptIndex, all_rows: u64, values: &[f64]) -> Self {
        if self.sampled <= LEAST_SMALL_VALUES {
            return self;
        }
        let middle = if self.density < DENSE_SHARE { 0.0 } else { quantile(values, 0.5) };
        let rare = (values.len() as f64 * SPIKE_SHARE).ceil() as usize;
        let width =
            (middle - values[rare]).abs().max((values[values.len() - 1 - rare] - middle).abs());
        let beyond = SPIKE_RATIO * width;
        let [start, end] =
            [middle - beyond, middle + beyond].map(|it| values.partition_point(|&x| x < it));
        let has_far_zeros =
            (1.0 - SPIKE_SHARE..1.0).contains(&self.density) && middle.abs() > beyond;
        if start == end || (end - start == values.len() && !has_far_zeros) {
            return self;
        }
        let rows = if has_far_zeros { all_rows } else { kept.rows };
        let core = Self::new(&KeptIndex { rows, ..*kept }, all_rows, &values[start..end]);
        let (zeros, zeros_reach) =
            if has_far_zeros { (Zeros::Spikes, middle.abs()) } else { (Zeros::Ordinary, 0.0) };
        Self {
            full_reach: self.full_reach.max(zeros_reach),
            spikes: Some(Box::new(Spikes { beyond, zeros, whole: self })),
            ..core
        }
    }

    /// Measures a column as if every row had it, if some do not and their zeros lie beyond any limit of
    /// its values, as they do in a column of years. The arguments are those of [`Self::new`].
    pub fn without_far_zeros(kept: &KeptIndex, all_rows: u64, values: &[f64]) -> Option<Self> {
        if kept.rows >= all_rows || values.len() < LEAST_SMALL_VALUES as usize {
            return None;
        }
        let kept = &KeptIndex { rows: all_rows, ..*kept };
        let core = Self::new(kept, all_rows, values).without_spikes(kept, all_rows, values);
        let radius = (LIMIT_SPREADS * core.spread).max(2.0 * core.reach);
        (core.is_varied() && f64::from(core.centre.abs()) > radius).then_some(core)
    }

    /// Takes the zeros for missing values, and with them what [`Self::without_far_zeros`] gave.
    pub fn leave_out_zeros(&mut self, core: Self) {
        let beyond = core.spikes.as_ref().map_or(f64::INFINITY, |spikes| spikes.beyond);
        let mut before = std::mem::replace(self, core);
        let whole = before.spikes.take().map_or(before, |spikes| spikes.whole);
        self.spikes = Some(Box::new(Spikes { beyond, zeros: Zeros::Missing, whole }));
    }

    /// Whether the sizes of its spikes say something about the label, which clamping would lose. They do
    /// if spikes of like size clearly share a label more often than others.
    pub fn has_telling_spikes(&self, sample: &SampleColumns) -> bool {
        let Some(spikes) = &self.spikes else { return false };
        let is_spike = |cell: &&Cell| f64::from(cell.value - self.centre).abs() >= spikes.beyond;
        let cells = sample.of(self.index).iter().filter(is_spike);
        let labels = Vec::from_iter(cells.map(|cell| sample.labels()[cell.row as usize]));
        let agreement = |apart: usize| {
            let same = labels.iter().zip(&labels[apart..]).filter(|(a, b)| a == b).count();
            same as f64 / (labels.len() - apart) as f64
        };
        let chance = TELLING_AGREEMENT / (labels.len() as f64).sqrt();
        chance < 1.0 && agreement(1) - agreement(labels.len() / 2) > chance
    }

    pub fn has_far_zeros(&self) -> bool {
        self.spikes.as_ref().is_some_and(|spikes| spikes.zeros != Zeros::Ordinary)
    }

    pub fn has_missing_values(&self) -> bool {
        self.spikes.as_ref().is_some_and(|spikes| spikes.zeros == Zeros::Missing)
    }

    /// Whether its spikes account for most of its spread, so that the other values would hardly differ.
    pub fn is_hidden_by_spikes(&self) -> bool {
        self.spikes.as_ref().is_some_and(|spikes| spikes.whole.spread > 2.0 * self.spread)
    }

    pub fn is_shifted(&self) -> bool {
        self.spread > SHIFTED_SPREAD * self.size
    }

    pub fn exceeds(&self, usual_size: f64) -> bool {
        self.size > usual_size * if self.density > FREQUENT_SHARE { 2.0 } else { 4.0 }
    }

    pub fn is_varied(&self) -> bool {
        self.spread > self.size * LEAST_SPREAD || self.verdict == Verdict::Useful
    }

    /// How far apart its values lie. A flag that nearly every row has varies much, because its zeros
    /// lie far from its centre.
    pub fn variation(&self) -> f64 {
        if self.density < 1.0 { self.size } else { self.spread }
    }

    /// The row and the value of each of the column's `cells`, with the outliers clamped. Spikes are
    /// left out, and a column that every row has is then centred, so that they count as its centre.
    pub fn clamped(&self, cells: &[Cell]) -> Vec<(u32, f64)> {
        let (centre, reach) = (f64::from(self.centre), COMPARED_SPREADS * self.variation());
        let clamp = |value: f32| f64::from(value).clamp(centre - reach, centre + reach);
        let (beyond, shift) = match &self.spikes {
            Some(spikes) => (spikes.beyond, if self.density < 1.0 { 0.0 } else { centre }),
            None => (f64::INFINITY, 0.0),
        };
        let kept = cells.iter().filter(|cell| (f64::from(cell.value) - centre).abs() < beyond);
        kept.map(|cell| (cell.row, clamp(cell.value) - shift)).collect()
    }

    /// Like [`Self::clamped`], but a column that counts as complete is centred even if it has no spikes.
    pub fn centred(&self, cells: &[Cell]) -> Vec<(u32, f64)> {
        let shift = if self.spikes.is_none() && self.density == 1.0 { self.centre } else { 0.0 };
        self.clamped(cells)
            .into_iter()
            .map(|(row, value)| (row, value - f64::from(shift)))
            .collect()
    }

    /// Whether the column varies so little that it would hardly be learnt from.
    pub fn is_small(&self, usual_value: f64) -> bool {
        self.variation() < usual_value * SMALL_SHARE
            && self.reach < usual_value
            && self.is_varied()
            && self.sampled >= LEAST_SMALL_VALUES
    }

    /// The amount that the column adds to the mean `‖x‖²`, once it is centred.
    pub fn energy(&self) -> f64 {
        self.spread * self.spread * if self.centre == 0.0 { self.density } else { 1.0 }
    }
}

pub(super) fn mean_square(values: &[f64], centre: f64) -> f64 {
    let mut squares = Vec::from_iter(values.iter().map(|v| (v - centre) * (v - centre)));
    squares.sort_unstable_by(f64::total_cmp);
    let limit = quantile(&squares, 1.0 - OUTLIER_SHARE);
    squares.iter().map(|square| square.min(limit)).sum::<f64>() / squares.len() as f64
}

pub(super) fn quantile(ascending: &[f64], share: f64) -> f64 {
    ascending[((ascending.len() - 1) as f64 * share) as usize]
}

/// The [`rotamax_algorithm::SeenSpread::spread`] of a column that has these cells, in ascending order.
pub(super) fn spread_of_distinct(cells: &[Cell]) -> f64 {
    let mut values = Vec::from_iter(cells.iter().map(|cell| f64::from(cell.value)));
    values.dedup();
    let median = quantile(&values, 0.5);
    values.iter_mut().for_each(|value| *value = (*value - median).abs());
    values.sort_unstable_by(f64::total_cmp);
    quantile(&values, 0.5)
}
