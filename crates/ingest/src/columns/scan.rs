//! Measures every column of one sample of rows.

use rotamax_algorithm::{Column, ColumnSummary, DenseSample, Limit, SeenSpread};

use super::{
    cells::SampleColumns,
    gaps::{leave_out_far_zeros, most_without_zero},
    noise::{SampledLabels, Verdict},
    profile::{
        DENSE_SHARE, KeptIndex, LEAST_SMALL_VALUES, LEAST_SPREAD, LEAST_USEFUL_SPREAD, Profile,
        mean_square, rare_reach, spread_of_distinct,
    },
};
use crate::{
    Summary,
    rescaler::Rescaler,
    sample::{Sample, SampledRow},
    summary::{RowNorms, is_unit_length},
};

/// With fewer sampled rows than this, nothing is rescaled.
const LEAST_SAMPLE_ROWS: usize = 16;
/// No value in a row of length 1 is near a centre beyond this.
const LEAST_BIASED_CENTRE: f32 = 2.0;

/// The kinds of row of which a summary has a sample.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RowKind {
    /// Rows that the user has not normalised. Any of their columns may be rescaled.
    Plain,
    /// Rows of unit length. Only their tiny columns are rescaled, and only if the plain rows call for
    /// no rescaling, or are very few and have no large column.
    Unit,
}

impl RowKind {
    /// The kinds whose samples have enough rows.
    pub fn sampled_in(summary: &Summary) -> impl Iterator<Item = Self> {
        let is_enough = |kind: &Self| kind.sample(summary).rows.len() >= LEAST_SAMPLE_ROWS;
        [Self::Plain, Self::Unit].into_iter().filter(is_enough)
    }

    pub fn sample(self, summary: &Summary) -> &Sample {
        if self == Self::Plain { &summary.sample } else { &summary.unit_sample }
    }

    /// The index of each of the sample's non-zeros.
    pub fn indices(self, summary: &Summary) -> impl Iterator<Item = u64> {
        self.sample(summary).rows.keys().flat_map(SampledRow::nonzeros).map(|(index, _)| index)
    }
}

/// The [`rotamax_algorithm::DataStats`] of the same names, which only warm starts and matrices need.
#[derive(Default)]
pub(crate) struct ColumnFacts {
    pub summaries: Vec<ColumnSummary>,
    pub seen_spreads: Vec<SeenSpread>,
    /// The dense columns that the sample has, in order.
    pub dense: Vec<KeptIndex>,
}

/// The sample of one kind of row, column by column.
pub(super) struct ColumnScan<'a> {
    pub summary: &'a Summary,
    kind: RowKind,
    pub sample: &'a Sample,
    /// The features that the summary's samples have, in order.
    pub sampled: &'a [KeptIndex],
    /// The places in `sampled`, in order of index.
    by_index: Vec<u32>,
    cells: SampleColumns,
    /// The statistics of each of those features that has some `cells`, in order.
    pub profiles: Vec<Profile>,
    /// The size beside which some columns are tiny, if any are. See [`SampledLabels::judge`].
    pub ordinary_size: Option<f64>,
    /// The limits that columns have got.
    pub limits: Vec<Limit>,
}

impl<'a> ColumnScan<'a> {
    pub fn new(summary: &'a Summary, kind: RowKind, sampled: &'a [KeptIndex]) -> Self {
        let sample = kind.sample(summary);
        let cells = SampleColumns::new(sample);
        let profile = |kept: &KeptIndex| {
            let values = Vec::from_iter(cells.of(kept.index).iter().map(|it| f64::from(it.value)));
            let rows = summary.rows();
            let whole = (!values.is_empty()).then(|| Profile::new(kept, rows, &values))?;
            let profile = whole.without_spikes(kept, rows, &values);
            // If many rows have length 1, the sample may hold only those with a sentinel. The others are
            // nowhere near such a centre, and count as lacking the column.
            let is_biased = (sample.offered as f64) < DENSE_SHARE * rows as f64;
            if is_biased && profile.centre.abs() > LEAST_BIASED_CENTRE {
                let kept = KeptIndex { rows: sample.offered, ..*kept };
                return Some(Profile::new(&kept, rows, &values));
            }
            Some(profile)
        };
        let mut by_index = Vec::from_iter(0..sampled.len() as u32);
        by_index.sort_unstable_by_key(|&place| sampled[place as usize].index);
        let mut profiles = Vec::with_capacity(sampled.len());
        profiles.extend(sampled.iter().filter_map(profile));
        let mut scan = Self {
            summary,
            kind,
            sample,
            sampled,
            by_index,
            cells,
            profiles,
            ordinary_size: None,
            limits: Vec::new(),
        };
        scan.ordinary_size = scan.judge();
        let labels = SampledLabels::new(scan.cells.labels(), summary.rows(), summary.labels.len());
        let labels = labels.filter(|_| kind == RowKind::Plain);
        let (sample, rows) = ((&scan.cells, sampled), (summary.rows(), scan.row_weight()));
        let mut without_zero = match kind {
            RowKind::Plain => {
                leave_out_far_zeros(&mut scan.profiles, sample, labels.as_ref(), rows)
            }
            RowKind::Unit => 0,
        };
        let most = most_without_zero(&scan.profiles);
        let mut has_changed = without_zero > 0;
        // Whether a column says more of the labels as this profile has it than it does as it stands.
        let says_more = |profile: &Profile| {
            let cells = scan.cells.of(profile.index);
            let whole = Vec::from_iter(cells.iter().map(|it| (it.row, f64::from(it.value))));
            let share = |values: &[_]| labels.as_ref().map_or(0.0, |it| it.clear_share(values));
            share(&profile.centred(cells)) > share(&whole)
        };
        for profile in scan.profiles.iter_mut().filter(|it| !it.has_missing_values()) {
            let is_tiny = profile.spikes.is_some() && profile.verdict == Verdict::Useful;
            // Unless a column is useful without its spikes, they may be what matters in it.
            // But those that would shift it are too few to learn from.
            let would_shift = kind == RowKind::Plain
                && profile.spikes.as_ref().is_some_and(|spikes| spikes.whole.is_shifted());
            let is_hidden = profile.is_hidden_by_spikes() && says_more(profile);
            let mut may_clamp =
                (is_tiny || is_hidden || would_shift) && !profile.has_telling_spikes(&scan.cells);
            if may_clamp && profile.has_far_zeros() {
                without_zero += 1;
                may_clamp = without_zero <= most;
            }
            if let Some(spikes) = profile.spikes.take_if(|_| !may_clamp) {
                (*profile, has_changed) = (spikes.whole, true);
            }
        }
        if has_changed {
            // A useful column that is measured without its spikes stays so, even if it is tiny no longer.
            let is_settled = |it: &Profile| it.spikes.is_some() && it.verdict == Verdict::Useful;
            let settled = Vec::from_iter(scan.profiles.iter().map(is_settled));
            scan.profiles.iter_mut().for_each(|profile| profile.verdict = Verdict::NotTiny);
            scan.ordinary_size = scan.judge();
            let settled =
                scan.profiles.iter_mut().zip(settled).filter(|(_, is_settled)| *is_settled);
            settled.for_each(|(profile, _)| profile.verdict = Verdict::Useful);
        }
        if kind == RowKind::Plain {
            // A column that is still shifted is as large as its centre makes it, and is scaled down.
            let shifted = scan.profiles.iter_mut().filter(|profile| profile.is_shifted());
            shifted.for_each(|profile| profile.size = profile.spread);
        }
        for constant in scan.profiles.iter_mut().filter(|profile| !profile.is_varied()) {
            (constant.spread, constant.verdict) = (constant.size * LEAST_SPREAD, Verdict::NotTiny);
        }
        scan
    }

    /// Gives the tiny columns their verdicts, and returns the size beside which they are tiny.
    fn judge(&mut self) -> Option<f64> {
        let Self { summary, cells, profiles, .. } = self;
        let labels = SampledLabels::new(cells.labels(), summary.rows(), summary.labels.len())?;
        let may_vary = |it: &&mut Profile| it.spread > it.size * LEAST_USEFUL_SPREAD;
        let varied = Vec::from_iter(profiles.iter_mut().filter(may_vary));
        let sizes = Vec::from_iter(varied.iter().map(|profile| profile.variation()));
        let values_of = |place: usize| varied[place].clamped(cells.of(varied[place].index));
        let (ordinary_size, verdicts) = labels.judge(&sizes, values_of)?;
        varied.into_iter().zip(verdicts).for_each(|(profile, verdict)| profile.verdict = verdict);
        Some(ordinary_size)
    }

    /// Sums up each column of which the sample has enough values, and stands for most of the rows.
    pub fn facts(&self) -> ColumnFacts {
        let (rows, classes) = (self.summary.rows(), self.summary.labels.len());
        let labels = SampledLabels::new(self.cells.labels(), rows, classes);
        let is_known = |profile: &&Profile| {
            profile.sampled >= LEAST_SMALL_VALUES
                && 2.0 * f64::from(profile.sampled) * self.row_weight()
                    >= profile.density * rows as f64
        };
        let known = Vec::from_iter(self.profiles.iter().filter(is_known));
        let values_of = |place: usize| known[place].clamped(self.cells.of(known[place].index));
        let effects = labels.map(|labels| labels.effects(known.len(), values_of));
        let sum_up = |(place, profile): (usize, &&Profile)| {
            let cells = self.cells.of(profile.index);
            let mut spread = profile.spread;
            if !profile.is_varied() {
                // Its profile has only a bound.
                let values = Vec::from_iter(cells.iter().map(|cell| f64::from(cell.value)));
                spread = spread.min(mean_square(&values, profile.centre.into()).sqrt());
            }
            // Rounding may give a constant column any share.
            let effect = effects.as_ref().filter(|_| spread > 0.0).map_or(0.0, |it| it[place]);
            let (feature, centre) = (profile.feature, profile.centre);
            ColumnSummary { feature, centre, spread: spread as f32, effect: effect as f32 }
        };
        let seen_spread = |profile: &&Profile| SeenSpread {
            feature: profile.feature,
            spread: spread_of_distinct(self.cells.of(profile.index)) as f32,
        };
        let dense = known.iter().filter(|profile| profile.density >= DENSE_SHARE);
        ColumnFacts {
            dense: self
                .sampled
                .iter()
                .copied()
                .filter(|it| DenseSample::is_dense(it.rows, rows))
                .collect(),
            summaries: known.iter().enumerate().map(sum_up).collect(),
            seen_spreads: dense.map(seen_spread).collect(),
        }
    }

    /// The [`rare_reach`] of the columns that the labels were asked about.
    pub fn rare_reach(&self) -> f64 {
        let is_large = |it: &&Profile| it.is_varied() && it.verdict == Verdict::NotTiny;
        rare_reach(self.profiles.iter().filter(is_large), self.summary.rows())
    }

    /// The feature that a sampled index has become, if it is kept.
    fn feature_of(&self, index: u64) -> Option<u32> {
        let kept = |&place: &u32| self.sampled[place as usize];
        let found = self.by_index.binary_search_by_key(&index, |place| kept(place).index).ok()?;
        Some(kept(&self.by_index[found]).feature)
    }

    /// How many rows a sampled one stands for.
    pub fn row_weight(&self) -> f64 {
        self.sample.offered as f64 / self.sample.rows.len() as f64
    }

    pub fn rows_with(&self, feature: u32) -> u64 {
        self.sampled[self.sampled.partition_point(|kept| kept.feature < feature)].rows
    }

    /// The `‖x‖²` that each sampled row would have if these columns were rescaled.
    pub fn norms(&self, columns: &[Column]) -> impl Iterator<Item = f64> + use<'_, 'a> {
        let rescaler = Rescaler::new(columns, &[]);
        let limits = Vec::from_iter(self.limits.iter().map(|limit| limit.rescaled(columns)));
        self.sample.rows.keys().map(move |row| {
            let known = row.nonzeros().filter_map(|(key, x)| Some((self.feature_of(key)?, x)));
            let (mut features, mut values): (Vec<_>, Vec<_>) = known.unzip();
            rescaler.apply(&mut features, &mut values);
            Limit::clamp(&limits, &features, &mut values);
            values.iter().map(|&value| f64::from(value) * f64::from(value)).sum()
        })
    }

    /// The rows' `‖x‖²` if these columns were rescaled. The rows that were never offered to the
    /// sample count too, as they are.
    pub fn row_norms(&self, columns: &[Column]) -> RowNorms {
        let rows: f64 = self.summary.norms.values().map(|&rows| rows as f64).sum();
        let sampled = self.norms(columns).filter(|&norm| norm > 0.0);
        let mut norms = Vec::from_iter(sampled.map(|norm| (norm, self.row_weight())));
        let mut unit_rows = rows - self.summary.sample.offered as f64;
        if self.kind == RowKind::Unit {
            norms.extend(self.summary.norm_counts(|bucket| !is_unit_length(bucket)));
            unit_rows -= self.sample.offered as f64;
        }
        norms.push((1.0, unit_rows));
        norms.sort_by(|a, b| a.0.total_cmp(&b.0));
        RowNorms::of(&norms)
    }
}
