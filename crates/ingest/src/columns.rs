//! Finds the columns that are out of scale with the rest, from the summary's sample of rows and
//! from each column's largest value.
//!
//! Only exactly rounded arithmetic is used, in a fixed order. The constants are measured in
//! journal/columns.md.

use std::ops::Range;

use foldhash::HashSet;
use rotamax_algorithm::{Column, ColumnSummary, Limit, MutedColumns, nearest_power_of_two};

use crate::{
    Summary,
    chunk::Magnitude,
    noise::{SampledLabels, Verdict},
    rescaler::Rescaler,
    sample::{Sample, SampledRow},
    sample_columns::{Cell, SampleColumns},
    summary::{RowNorms, is_unit_length},
};

/// With fewer sampled rows than this, nothing is rescaled.
const LEAST_SAMPLE_ROWS: usize = 16;
/// This share of a column's values are clamped as outliers.
const OUTLIER_SHARE: f64 = 0.001;
/// A column can be centred if this share of the rows have it. The other rows then gain a non-zero
/// for it.
const DENSE_SHARE: f64 = 0.875;
/// No value in a row of length 1 is near a centre beyond this.
const LEAST_BIASED_CENTRE: f32 = 2.0;
/// A column is out of scale at twice the usual size if this share of the rows have it. A rarer
/// one does less harm and is known less well, so it must be four times the size.
const FREQUENT_SHARE: f64 = 1.0 / 32.0;
/// Each rescaled column may add this share to the mean `‖x‖²` of the other columns.
const SHARE_OF_EACH: f64 = 0.05;
/// All rescaled columns together may add this share.
const SHARE_OF_ALL: f64 = 0.5;
/// Nothing is rescaled unless that halves `‖x‖²` in this share of the rows.
const WORTHWHILE_SHARE: f64 = 0.005;
/// A column that varies by less than this share of its size is treated as constant. Scaling it up
/// further would give it weights so large that they and the intercepts would cancel beyond an
/// `f32`'s precision.
const LEAST_SPREAD: f64 = 1.0 / 4096.0;
/// A tiny column that is clearly useful is worth that risk down to this share.
const LEAST_USEFUL_SPREAD: f64 = 1.0 / 131_072.0;
/// A factor is an `f32`, and must be a normal one.
const LEAST_FACTOR: f64 = f32::MIN_POSITIVE as f64;
/// A column is scaled up if its values are under this share of the usual value, and the sample has at
/// least this many of them. Fewer could be small by chance.
const SMALL_SHARE: f64 = 1.0 / 8.0;
const LEAST_SMALL_VALUES: u32 = 16;
/// Scaling a column up may take its sampled values to at most this many times the usual one. Rare
/// large values would otherwise multiply the noise in the column's weights.
const LARGEST_RAISED_VALUE: f64 = 8.0;
/// A value that is too rare for the sample may lie this many times as far out, or further: see
/// [`rare_reach`].
const LEAST_RARE_REACH: f64 = 64.0;
/// Values are clamped to this many times their column's spread when they are compared with labels.
const COMPARED_SPREADS: f64 = 4.0;
/// A tiny column's limits are at least this many times its spread from its centre.
const LIMIT_SPREADS: f64 = 8.0;
/// A value is a *spike* if it lies this many times as far out as all but this share of its column's
/// values on either side.
const SPIKE_RATIO: f64 = 64.0;
const SPIKE_SHARE: f64 = 0.02;
/// A column is *shifted* if its spread about its centre is this many times its size. The centre then
/// comes from a few huge values that the size leaves out, and would make every row long.
const SHIFTED_SPREAD: f64 = 2.0;
/// Divided by the root of the number of spikes, this is about three standard errors of the difference in
/// [`Profile::has_telling_spikes`].
const TELLING_AGREEMENT: f64 = 2.5;
/// At most this many columns that the sample missed are rescaled. Each rescaled column costs every
/// tile about as much as a few non-zeros do.
const MOST_GUESSES: usize = 1 << 15;

/// The memory for each feature that the sample has: its entry, its profile, and lists of numbers.
const SAMPLED_FEATURE_BYTES: usize = size_of::<KeptIndex>() + size_of::<Profile>() + 32;

/// The columns that have been chosen for rescaling.
pub(crate) struct Rescaling {
    pub columns: Vec<Column>,
    /// The rows' `‖x‖²` once the columns are rescaled.
    pub norms: RowNorms,
    /// The number of non-zeros that centring adds to the data set.
    pub filled_nonzeros: u64,
    pub muted: Option<MutedColumns>,
    pub limits: Vec<Limit>,
    pub unclamped_ratios: Vec<(u32, f32)>,
    pub warning: Option<String>,
}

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

/// Chooses the columns to rescale, in memory that does not grow with the number of features.
///
/// It makes up to two passes over all the features. While it [`is_searching`](Self::is_searching),
/// [`add`](Self::add) each feature in any order, and then call [`end_pass`](Self::end_pass).
pub(crate) enum ColumnSearch {
    /// The first pass finds the features that the samples have.
    Sampled { indices: HashSet<u64>, found: Vec<KeptIndex> },
    /// The second pass finds the features that the sample missed, and that are probably large too.
    Unsampled { rescaling: Rescaling, guesser: Guesser, summaries: Vec<ColumnSummary> },
    /// The search is over. See [`Self::finish`].
    Done(Option<Rescaling>, Vec<ColumnSummary>),
}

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
    fn sampled_in(summary: &Summary) -> impl Iterator<Item = Self> {
        let is_enough = |kind: &Self| kind.sample(summary).rows.len() >= LEAST_SAMPLE_ROWS;
        [Self::Plain, Self::Unit].into_iter().filter(is_enough)
    }

    fn sample(self, summary: &Summary) -> &Sample {
        if self == Self::Plain { &summary.sample } else { &summary.unit_sample }
    }

    /// The index of each of the sample's non-zeros.
    fn indices(self, summary: &Summary) -> impl Iterator<Item = u64> {
        self.sample(summary).rows.keys().flat_map(SampledRow::nonzeros).map(|(index, _)| index)
    }
}

impl ColumnSearch {
    /// Starts a search of the rows that `summary` covers. Text needs no pass, and nor do rows of unit
    /// length that show no sign of a tiny column.
    pub fn new(summary: &Summary) -> Self {
        let mut indices = HashSet::default();
        let all = RowKind::sampled_in(summary).flat_map(|kind| kind.indices(summary));
        all.for_each(|index| _ = indices.insert(index));
        if indices.is_empty() {
            return Self::Done(None, Vec::new());
        }
        Self::Sampled { found: Vec::with_capacity(indices.len()), indices }
    }

    /// The most memory that a search takes for the features that the sample has, if the data set has
    /// this many in all.
    pub fn memory_bytes(summary: &Summary, features: usize) -> usize {
        let nonzeros = RowKind::sampled_in(summary).flat_map(|kind| kind.indices(summary)).count();
        SAMPLED_FEATURE_BYTES * nonzeros.min(features)
    }

    /// Whether the search needs another pass.
    pub fn is_searching(&self) -> bool {
        !matches!(self, Self::Done(..))
    }

    /// Considers one feature.
    #[inline]
    pub fn add(&mut self, kept: KeptIndex) {
        match self {
            Self::Sampled { indices, found, .. } => {
                found.extend(indices.get(&kept.index).map(|_| kept))
            }
            Self::Unsampled { guesser, .. } => guesser.add(kept),
            Self::Done(..) => {}
        }
    }

    /// Ends a pass, in which every feature must have been added.
    pub fn end_pass(&mut self, summary: &Summary) {
        *self = match std::mem::replace(self, Self::Done(None, Vec::new())) {
            Self::Sampled { mut found, indices } => {
                drop(indices);
                found.sort_unstable_by_key(|kept| kept.feature);
                let scan = |kind: RowKind| {
                    RowKind::sampled_in(summary)
                        .any(|it| it == kind)
                        .then(|| ColumnScan::new(summary, kind, &found))
                };
                let has_plain_rows = summary.sample.offered >= summary.unit_sample.offered;
                let commonest = if has_plain_rows { RowKind::Plain } else { RowKind::Unit };
                let summaries = scan(commonest).map(|it| it.summaries()).unwrap_or_default();
                // So few plain rows may only be those that have spikes, and show no more than that.
                let are_few = (summary.sample.offered as f64) < SPIKE_SHARE * summary.rows() as f64;
                let plain = |for_small| choose(scan(RowKind::Plain)?, for_small);
                let rescaling = plain(!are_few)
                    .or_else(|| choose_tiny(scan(RowKind::Unit)?))
                    .or_else(|| are_few.then(|| plain(true))?);
                let Some(rescaling) = rescaling else {
                    *self = Self::Done(None, summaries);
                    return;
                };
                // Only the plain rows show which columns are large.
                if RowKind::sampled_in(summary).count() > 1 {
                    let plain = HashSet::from_iter(RowKind::Plain.indices(summary));
                    found.retain(|kept| plain.contains(&kept.index));
                }
                let guesser = Guesser::new(&rescaling.columns, &found, summary.rows());
                match guesser.gaps.is_empty() {
                    true => Self::Done(Some(rescaling), summaries),
                    false => Self::Unsampled { rescaling, guesser, summaries },
                }
            }
            Self::Unsampled { mut rescaling, mut guesser, summaries } => {
                guesser.keep_commonest();
                rescaling.columns.append(&mut guesser.guesses);
                rescaling.columns.sort_unstable_by_key(|column| column.feature);
                Self::Done(Some(rescaling), summaries)
            }
            done => done,
        };
    }

    /// What is to be rescaled, if anything, and the [`rotamax_algorithm::DataStats::summaries`].
    pub fn finish(self) -> (Option<Rescaling>, Vec<ColumnSummary>) {
        let Self::Done(rescaling, summaries) = self else {
            panic!("the search has a pass still to make")
        };
        (rescaling, summaries)
    }
}

/// Guesses which of the columns that the sample missed are out of scale. Columns of one kind
/// usually have neighbouring indices, so a rare column is taken to be large if it lies between two
/// sparse ones that are.
pub(crate) struct Guesser {
    /// The ranges of indices that lie between two such columns, in order, each with its factor.
    gaps: Vec<(Range<u64>, f32)>,
    /// A feature in fewer rows than this is rare.
    frequent_rows: f64,
    guesses: Vec<Column>,
}

impl Guesser {
    fn new(columns: &[Column], sampled: &[KeptIndex], rows: u64) -> Self {
        let factor_of = |feature: u32| {
            let place = columns.binary_search_by_key(&feature, |column| column.feature).ok();
            place.map(|i| columns[i]).filter(|it| it.centre == 0.0).map_or(1.0, |it| it.factor)
        };
        let mut sampled =
            Vec::from_iter(sampled.iter().map(|it| (it.index, factor_of(it.feature))));
        sampled.sort_unstable_by_key(|&(index, _)| index);
        let gap_before = |next: usize| {
            let start = next.checked_sub(1).map_or(0, |before| sampled[before].0.saturating_add(1));
            let end = sampled.get(next).map_or(u64::MAX, |&(index, _)| index);
            let neighbours = sampled[next.saturating_sub(1)..].iter().take(2);
            let factor = neighbours.map(|&(_, factor)| factor).reduce(f32::max)?;
            (start < end && factor < 1.0).then_some((start..end, factor))
        };
        let gaps = (0..=sampled.len()).filter_map(gap_before).collect();
        Self { gaps, frequent_rows: FREQUENT_SHARE * rows as f64, guesses: Vec::new() }
    }

    fn add(&mut self, KeptIndex { index, feature, rows, .. }: KeptIndex) {
        let gap = self.gaps.get(self.gaps.partition_point(|(gap, _)| gap.end <= index));
        let Some(&(_, factor)) = gap.filter(|(gap, _)| gap.contains(&index)) else { return };
        if (rows as f64) < self.frequent_rows {
            self.guesses.push(Column { feature, centre: 0.0, factor });
        }
        if self.guesses.len() == 2 * MOST_GUESSES {
            self.keep_commonest();
        }
    }

    fn keep_commonest(&mut self) {
        self.guesses.sort_unstable_by_key(|column| column.feature);
        self.guesses.truncate(MOST_GUESSES);
    }
}

/// Chooses the columns to rescale, from the plain rows. Returns `None` if that is not worthwhile. It
/// is if some columns are large or, with `for_small`, if some are small.
fn choose(scan: ColumnScan, for_small: bool) -> Option<Rescaling> {
    let summary = scan.summary;
    let mut scale = Scale::of(&scan.profiles, summary.rows())?;
    scale.count_centred(&scan.profiles, summary.rows());
    scale.leave_room_for_small(&scan.profiles);
    let large = scale.columns(scan.profiles.iter().filter(|p| p.exceeds(scale.usual_size)));
    let norms = scan.norms(&[]).zip(scan.norms(&large));
    let halved = norms.filter(|(before, after)| *before > 2.0 * after).count();
    if halved as f64 * scan.row_weight() < WORTHWHILE_SHARE * summary.rows() as f64
        && !(for_small && scan.profiles.iter().any(|p| p.is_small(scale.usual_value)))
    {
        return None;
    }
    // Once any column is rescaled, it costs nothing to centre every one that can be.
    Some(rescale(scan, &scale))
}

/// Chooses the tiny columns to scale up, from the rows of unit length. Returns `None` if there are none.
///
/// Those rows were sampled for having a tiny value, so an ordinary column may look tiny in them. A
/// column is believed to be tiny only if the sample stands for most of the rows that have it. The
/// other rows must have no large value in it, or be so few that theirs can be taken for spikes.
fn choose_tiny(mut scan: ColumnScan) -> Option<Rescaling> {
    let (rows, row_weight) = (scan.summary.rows() as f64, scan.row_weight());
    // No value of such a row is over 1, so none counts as large.
    let scale = Scale::around(1.0, 0.0, &scan.profiles, scan.summary.rows());
    let others_are_few = scan.sample.offered as f64 >= (1.0 - SPIKE_SHARE) * rows;
    // A value may be up to twice `full_reach`. Had it been small, its row would have been offered.
    let has_large_value = |profile: &Profile| {
        let reach = profile.full_reach / scale.usual_value;
        let raised = reach * f64::from(scale.column(profile).factor);
        2.0 * reach >= SMALL_SHARE && raised > LARGEST_RAISED_VALUE
    };
    scan.profiles.retain(|profile| {
        scale.column(profile).factor > 1.0
            && 2.0 * f64::from(profile.sampled) * row_weight >= profile.density * rows
            && (!has_large_value(profile) || (others_are_few && profile.verdict == Verdict::Useful))
    });
    for profile in scan.profiles.iter_mut().filter(|profile| has_large_value(profile)) {
        let whole = Profile { reach: profile.full_reach, spikes: None, ..*profile };
        profile.spikes = Some(Box::new(Spikes { beyond: profile.reach, has_zeros: false, whole }));
    }
    (!scan.profiles.is_empty()).then(|| rescale(scan, &scale))
}

/// Rescales every column that the scan has a profile of.
fn rescale(mut scan: ColumnScan, scale: &Scale) -> Rescaling {
    let mut columns = scale.columns(scan.profiles.iter());
    let rescaler = Rescaler::new(&columns);
    scan.limits = limits(&scan, scale);
    add_unchanged(&mut columns, scan.limits.iter().map(|limit| limit.feature));
    let muted = mute(&scan, scale, &mut columns);
    let missing = |it: &Column| scan.summary.rows().saturating_sub(scan.rows_with(it.feature));
    let unclamped_ratio = |profile: &Profile| {
        let whole = &profile.spikes.as_ref()?.whole;
        let whole = Profile { verdict: profile.verdict, spikes: None, ..*whole };
        let [with, without] = [&whole, profile].map(|it| scale.column(it));
        let ratio = (with.factor / without.factor).max(f32::MIN_POSITIVE);
        (ratio < 1.0).then_some((profile.feature, ratio))
    };
    Rescaling {
        norms: scan.row_norms(&columns),
        filled_nonzeros: rescaler.filled().iter().map(missing).fold(0, u64::saturating_add),
        columns,
        muted,
        unclamped_ratios: scan.profiles.iter().filter_map(unclamped_ratio).collect(),
        warning: spike_warning(&scan),
        limits: scan.limits,
    }
}

/// Chooses the limits of the columns that are scaled up, have spikes, or are tiny beside others.
///
/// They are beyond all of the training rows' values, unless the column is clearly useful and some of
/// those lie very far out, or its spikes would shift it. Even then they leave the room that the other
/// columns need, which is much if some rows are long as a whole.
fn limits(scan: &ColumnScan, scale: &Scale) -> Vec<Limit> {
    let largest = scan.profiles.iter().map(Profile::variation).fold(0.0, f64::max);
    let tiny_size = SMALL_SHARE * largest.min(1.0);
    let (limited, others): (Vec<_>, Vec<_>) = scan.profiles.iter().partition(|profile| {
        // If most columns are tiny, the others are scaled down instead. A sparse one must then be far
        // smaller, or all the words of tf-idf would get limits.
        let is_tiny = match profile.centre != 0.0 {
            true => profile.is_varied() && profile.variation() < tiny_size,
            false => {
                profile.verdict == Verdict::Useful && SPIKE_RATIO * profile.variation() < tiny_size
            }
        };
        is_tiny || profile.spikes.is_some() || scale.column(profile).factor > 1.0
    });
    let usual_reach = usual_reach(others.into_iter().filter(|profile| profile.is_varied()));
    let mut without_zero = limited.iter().filter(|profile| profile.has_far_zeros()).count();
    let limit_of = |profile: &Profile| {
        let far = SPIKE_RATIO.max(4.0 * usual_reach) * profile.variation();
        let is_clamped = profile.spikes.is_some()
            || (profile.full_reach > far && profile.verdict == Verdict::Useful);
        let reach = if is_clamped { profile.reach } else { profile.full_reach };
        let spreads = LIMIT_SPREADS.max(2.0 * usual_reach);
        let radius = (spreads * profile.variation()).max(2.0 * reach);
        let [mut low, mut high] = [-radius, radius]
            .map(|it| ((f64::from(profile.centre) + it) as f32).clamp(f32::MIN, f32::MAX));
        if (low > 0.0 || high < 0.0) && !profile.has_far_zeros() {
            without_zero += 1;
            if without_zero > Limit::MOST_WITHOUT_ZERO {
                (low, high) = (low.min(0.0), high.max(0.0));
            }
        }
        Limit { feature: profile.feature, low, high }
    };
    limited.into_iter().map(limit_of).collect()
}

/// Chooses the tiny columns that are to be muted, and adds those of them that `columns` lacks.
///
/// Rescaling makes a tiny column as large as the usual ones. One that is only noise gets back the
/// size that it had beside them in the user's units. A doubtful one that has rare large values is
/// lowered until those are harmless, even if most columns are as tiny as it is.
fn mute(scan: &ColumnScan, scale: &Scale, columns: &mut Vec<Column>) -> Option<MutedColumns> {
    let least_factor = (scale.usual_value / scan.ordinary_size?).max(LEAST_FACTOR);
    let rare_reach = scan.rare_reach();
    let mut ratios = Vec::new();
    for profile in &scan.profiles {
        let wanted = match profile.verdict {
            Verdict::NotTiny | Verdict::Useful => continue,
            Verdict::Doubtful => rare_reach * scale.usual_value / profile.full_reach,
            Verdict::Noise => least_factor,
        };
        let column = scale.column(profile);
        let ratio = nearest_power_of_two(wanted.max(least_factor)) / column.factor;
        if f64::from(ratio) <= SMALL_SHARE {
            ratios.push((column.feature, ratio.max(f32::MIN_POSITIVE)));
        }
    }
    if ratios.is_empty() {
        return None;
    }
    add_unchanged(columns, ratios.iter().map(|&(feature, _)| feature));
    let mut lowered = columns.clone();
    for &(feature, ratio) in &ratios {
        lowered[columns.partition_point(|column| column.feature < feature)].factor *= ratio;
    }
    let RowNorms { typical, long, .. } = scan.row_norms(&lowered);
    Some(MutedColumns { ratios, typical_norm: typical, long_norm: long })
}

/// Adds those of these features that `columns` lacks, as columns that are neither centred nor scaled.
fn add_unchanged(columns: &mut Vec<Column>, features: impl Iterator<Item = u32>) {
    columns.extend(features.map(|feature| Column { feature, centre: 0.0, factor: 1.0 }));
    // The sort is stable, so a column that was listed comes first, and stays.
    columns.sort_by_key(|column| column.feature);
    columns.dedup_by_key(|column| column.feature);
}

/// Tells the user of the columns whose rare large values are clamped.
fn spike_warning(scan: &ColumnScan) -> Option<String> {
    let far = scan.rare_reach() / SMALL_SHARE;
    let clamped =
        scan.profiles.iter().filter(|it| it.verdict == Verdict::Useful || it.spikes.is_some());
    let mut spiked = clamped.filter(|profile| profile.full_reach > far * profile.spread);
    let Profile { index, spread, full_reach, .. } = spiked.next()?;
    let others = match spiked.count() {
        0 => String::new(),
        count => format!(", and {count} more features are like it"),
    };
    Some(format!(
        "feature {index} usually varies by only {spread:.0e}, but some value is about \
         {full_reach:.0e} away{others}. Such values are clamped, except with --exact; \
         check whether they are mistakes"
    ))
}

/// How many times the usual value a tiny column's furthest value may be, once it is rescaled.
///
/// One outlier among many rows does little harm, and must not keep its column from being learnt. So
/// the limit grows with the `rows`. It is also at least what the `ordinary` columns reach, which is
/// far if some whole rows are huge.
fn rare_reach<'a>(ordinary: impl Iterator<Item = &'a Profile>, rows: u64) -> f64 {
    usual_reach(ordinary).max(LEAST_RARE_REACH).max((rows as f64).sqrt() / 4.0)
}

/// How many times its spread the furthest value of a typical one of these columns lies out.
fn usual_reach<'a>(profiles: impl Iterator<Item = &'a Profile>) -> f64 {
    let mut reaches = Vec::from_iter(profiles.map(|profile| profile.full_reach / profile.spread));
    reaches.sort_unstable_by(f64::total_cmp);
    if reaches.is_empty() { 0.0 } else { quantile(&reaches, 0.5) }
}

/// The sample of one kind of row, column by column.
struct ColumnScan<'a> {
    summary: &'a Summary,
    kind: RowKind,
    sample: &'a Sample,
    /// The features that the summary's samples have, in order.
    sampled: &'a [KeptIndex],
    /// The places in `sampled`, in order of index.
    by_index: Vec<u32>,
    cells: SampleColumns,
    /// The statistics of each of those features that has some `cells`, in order.
    profiles: Vec<Profile>,
    /// The size beside which some columns are tiny, if any are. See [`SampledLabels::judge`].
    ordinary_size: Option<f64>,
    /// The limits that columns have got.
    limits: Vec<Limit>,
}

impl<'a> ColumnScan<'a> {
    fn new(summary: &'a Summary, kind: RowKind, sampled: &'a [KeptIndex]) -> Self {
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
        let (mut has_changed, mut without_zero) = (false, 0);
        for profile in &mut scan.profiles {
            // Unless a column is tiny and useful without its spikes, they may be what matters in it.
            // But those that would shift it are too few to learn from.
            let would_shift = kind == RowKind::Plain
                && profile.spikes.as_ref().is_some_and(|spikes| spikes.whole.is_shifted());
            let mut may_clamp = (profile.verdict == Verdict::Useful || would_shift)
                && !profile.has_telling_spikes(&scan.cells);
            if may_clamp && profile.has_far_zeros() {
                without_zero += 1;
                may_clamp = without_zero <= Limit::MOST_WITHOUT_ZERO;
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
    fn summaries(&self) -> Vec<ColumnSummary> {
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
        known.iter().enumerate().map(sum_up).collect()
    }

    /// The [`rare_reach`] of the columns that the labels were asked about.
    fn rare_reach(&self) -> f64 {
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
    fn row_weight(&self) -> f64 {
        self.sample.offered as f64 / self.sample.rows.len() as f64
    }

    fn rows_with(&self, feature: u32) -> u64 {
        self.sampled[self.sampled.partition_point(|kept| kept.feature < feature)].rows
    }

    /// The `‖x‖²` that each sampled row would have if these columns were rescaled.
    fn norms(&self, columns: &[Column]) -> impl Iterator<Item = f64> + use<'_, 'a> {
        let rescaler = Rescaler::new(columns);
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
    fn row_norms(&self, columns: &[Column]) -> RowNorms {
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

/// What the sample says of one column.
struct Profile {
    index: u64,
    feature: u32,
    /// The share of the whole data set's rows that have the column.
    density: f64,
    /// The root mean square of the column's non-zeros.
    size: f64,
    /// The column's mean if it is dense, and otherwise zero.
    centre: f32,
    /// The column's size once it is centred.
    spread: f64,
    /// How far from its centre the sampled values lie, even if they are outliers. The furthest does
    /// not count, because it may be far rarer than the sample suggests.
    reach: f64,
    /// How far any value of the whole data set lies, as far as the size of the largest shows.
    full_reach: f64,
    /// The number of its values that the sample has.
    sampled: u32,
    verdict: Verdict,
    /// The spikes that all these figures but `full_reach` leave out, if there are any.
    spikes: Option<Box<Spikes>>,
}

/// The rare values that lie very far out in a column.
struct Spikes {
    /// They are further than this from the column's centre.
    beyond: f64,
    /// Whether they include the zeros of the rows that lack the column.
    has_zeros: bool,
    /// The column's profile with them.
    whole: Profile,
}

impl Profile {
    /// Measures a column from its sampled `values`, which must be in ascending order.
    fn new(kept: &KeptIndex, all_rows: u64, values: &[f64]) -> Self {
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
    fn without_spikes(self, kept: &KeptIndex, all_rows: u64, values: &[f64]) -> Self {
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
        let zeros_reach = if has_far_zeros { middle.abs() } else { 0.0 };
        Self {
            full_reach: self.full_reach.max(zeros_reach),
            spikes: Some(Box::new(Spikes { beyond, has_zeros: has_far_zeros, whole: self })),
            ..core
        }
    }

    /// Whether the sizes of its spikes say something about the label, which clamping would lose. They do
    /// if spikes of like size clearly share a label more often than others.
    fn has_telling_spikes(&self, sample: &SampleColumns) -> bool {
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

    fn has_far_zeros(&self) -> bool {
        self.spikes.as_ref().is_some_and(|spikes| spikes.has_zeros)
    }

    fn is_shifted(&self) -> bool {
        self.spread > SHIFTED_SPREAD * self.size
    }

    fn exceeds(&self, usual_size: f64) -> bool {
        self.size > usual_size * if self.density > FREQUENT_SHARE { 2.0 } else { 4.0 }
    }

    fn is_varied(&self) -> bool {
        self.spread > self.size * LEAST_SPREAD || self.verdict == Verdict::Useful
    }

    /// How far apart its values lie. A flag that nearly every row has varies much, because its zeros
    /// lie far from its centre.
    fn variation(&self) -> f64 {
        if self.density < 1.0 { self.size } else { self.spread }
    }

    /// The row and the value of each of the column's `cells`, with the outliers clamped. Spikes are
    /// left out, and a column that every row has is then centred, so that they count as its centre.
    fn clamped(&self, cells: &[Cell]) -> Vec<(u32, f64)> {
        let (centre, reach) = (f64::from(self.centre), COMPARED_SPREADS * self.variation());
        let clamp = |value: f32| f64::from(value).clamp(centre - reach, centre + reach);
        let (beyond, shift) = match &self.spikes {
            Some(spikes) => (spikes.beyond, if self.density < 1.0 { 0.0 } else { centre }),
            None => (f64::INFINITY, 0.0),
        };
        let kept = cells.iter().filter(|cell| (f64::from(cell.value) - centre).abs() < beyond);
        kept.map(|cell| (cell.row, clamp(cell.value) - shift)).collect()
    }

    /// Whether the column varies so little that it would hardly be learnt from.
    fn is_small(&self, usual_value: f64) -> bool {
        self.variation() < usual_value * SMALL_SHARE
            && self.reach < usual_value
            && self.is_varied()
            && self.sampled >= LEAST_SMALL_VALUES
    }

    /// The amount that the column adds to the mean `‖x‖²`, once it is centred.
    fn energy(&self) -> f64 {
        self.spread * self.spread * if self.centre == 0.0 { self.density } else { 1.0 }
    }
}

fn mean_square(values: &[f64], centre: f64) -> f64 {
    let mut squares = Vec::from_iter(values.iter().map(|v| (v - centre) * (v - centre)));
    squares.sort_unstable_by(f64::total_cmp);
    let limit = quantile(&squares, 1.0 - OUTLIER_SHARE);
    squares.iter().map(|square| square.min(limit)).sum::<f64>() / squares.len() as f64
}

fn quantile(ascending: &[f64], share: f64) -> f64 {
    ascending[((ascending.len() - 1) as f64 * share) as usize]
}

/// The size to which large columns are scaled down, and small ones up.
struct Scale {
    usual_size: f64,
    /// The size of a usual value outside the large columns, where common columns count for more.
    usual_value: f64,
    /// The most that a rescaled column may add to the mean `‖x‖²`. A column that most rows have is
    /// learnt from far more often than a word, so it is made smaller than a word.
    most_energy: f64,
    /// The [`rare_reach`] of the columns that are scaled up.
    rare_reach: f64,
}

impl Scale {
    fn of(profiles: &[Profile], rows: u64) -> Option<Self> {
        let varied = profiles.iter().filter(|profile| profile.is_varied());
        let mut spreads = Vec::from_iter(varied.map(|profile| profile.spread));
        spreads.sort_unstable_by(f64::total_cmp);
        // If no factor could bring the largest column down so far, the others must come up.
        let least_size = spreads.last()? * LEAST_FACTOR * 8.0;
        Some(Self::around(usual_size(&spreads).max(least_size), least_size, profiles, rows))
    }

    /// The scale that has this usual size, and in which no column is made smaller than `least_size`.
    fn around(usual_size: f64, least_size: f64, profiles: &[Profile], rows: u64) -> Self {
        let (large, rest): (Vec<_>, Vec<_>) = profiles.iter().partition(|p| p.exceeds(usual_size));
        let large_in_a_row: f64 = large.iter().map(|profile| profile.density).sum();
        let share = match large.is_empty() {
            true => 0.0,
            false => SHARE_OF_EACH.min(SHARE_OF_ALL / large_in_a_row),
        };
        let rest_energy: f64 = rest.iter().map(|profile| profile.energy()).sum();
        let rest_in_a_row: f64 = rest.iter().map(|profile| profile.density).sum();
        let share_of_the_rest = (share * rest_energy).max(least_size * least_size);
        // Where all columns are dense, the large ones need only be made like the small ones.
        let small = profiles.iter().filter(|profile| profile.spread <= usual_size);
        let usual_value = (rest_energy / rest_in_a_row).sqrt().max(least_size).min(usual_size);
        Self {
            usual_size,
            usual_value,
            rare_reach: Self::rare_reach_beside(usual_value, profiles, rows),
            most_energy: small.map(Profile::energy).fold(share_of_the_rest, f64::max),
        }
    }

    fn rare_reach_beside(usual_value: f64, profiles: &[Profile], rows: u64) -> f64 {
        rare_reach(profiles.iter().filter(|p| p.is_varied() && !p.is_small(usual_value)), rows)
    }

    /// Raises the usual value if it is far larger once the columns count that are large only until they
    /// are centred. They keep their spread, so the tiny columns would otherwise be lost beside them.
    fn count_centred(&mut self, profiles: &[Profile], rows: u64) {
        let is_kept = |it: &&Profile| !it.exceeds(self.usual_size) || it.spread <= self.usual_size;
        let energy: f64 = profiles.iter().filter(is_kept).map(Profile::energy).sum();
        let in_a_row: f64 = profiles.iter().filter(is_kept).map(|profile| profile.density).sum();
        let usual_value = (energy / in_a_row).sqrt();
        if usual_value > 2.0 * self.usual_value {
            self.usual_value = usual_value.min(self.usual_size);
            self.rare_reach = Self::rare_reach_beside(self.usual_value, profiles, rows);
        }
    }

    /// Gives each small column its share of `‖x‖²` if no column is large. The others may all be a little
    /// over the usual size, and the small ones would then be made only like each other.
    fn leave_room_for_small(&mut self, profiles: &[Profile]) {
        if !profiles.iter().any(|profile| profile.exceeds(self.usual_size)) {
            let energy: f64 = profiles.iter().map(Profile::energy).sum();
            self.most_energy = self.most_energy.max(SHARE_OF_EACH * energy);
        }
    }

    /// Those of these columns that are to be centred or scaled.
    fn columns<'a>(&self, profiles: impl Iterator<Item = &'a Profile>) -> Vec<Column> {
        let all = profiles.map(|profile| self.column(profile));
        all.filter(|column| column.factor != 1.0 || column.centre != 0.0).collect()
    }

    /// Chooses the centre and the factor of one column.
    fn column(&self, profile: &Profile) -> Column {
        let to_reach =
            |size: f64| (size / profile.spread).min((self.most_energy / profile.energy()).sqrt());
        // A column that is far from zero may still be small once it is centred.
        let wanted = if profile.is_small(self.usual_value) {
            let mut most = LARGEST_RAISED_VALUE / profile.reach;
            // To give up a useful column would cost every row more than its few outliers do.
            if profile.verdict != Verdict::Useful {
                most = most.min(self.rare_reach / profile.full_reach);
            }
            to_reach(self.usual_value).min(most * self.usual_value).clamp(1.0, 1.0 / LEAST_FACTOR)
        } else if profile.exceeds(self.usual_size) {
            to_reach(self.usual_size).clamp(LEAST_FACTOR, 1.0)
        } else {
            1.0
        };
        let factor = nearest_power_of_two(wanted);
        Column { feature: profile.feature, centre: profile.centre, factor }
    }
}

/// Chooses the size that counts as usual. It is the median of the columns' spreads, unless most
/// columns are large and would drown out a few small ones, such as flags. Then it is the size of
/// those, but at least 1, because at any usual `C` the penalty leaves smaller columns little
/// influence.
fn usual_size(spreads: &[f64]) -> f64 {
    let (small, median) = (quantile(spreads, 0.1), quantile(spreads, 0.5));
    if median > 8.0 * small { small.max(1.0).min(median) } else { median }
}
