//! Decides how much each group of features contributes to the length of a table's row.
//!
//! One step size and one penalty serve all features. If every column had the same length, those
//! that say little about the label would take most of each step, and the model would use them to
//! memorise its rows. So a group's squared length follows its *relevance*: how much more alike two
//! rows are in that group if they have the same label. `journal/table-scaling.md` has the
//! measurements. [`super::together`] adds what a column says only beside others, and
//! [`super::overlap`] then weighs the number columns together.
//!
//! Only exactly rounded arithmetic is used, in a fixed order.

use std::{cmp::Reverse, collections::BTreeMap};

use rotamax_kernel::ln;

use super::{
    FeatureGroup, Kind, bins,
    class_sample::{ClassSample, SampledRow},
    overlap::{self, NumberColumn, SampledText},
    together::{self, Cells},
    trend::{self, Factors, Trend},
};

/// A text has its full length from this relevance on. Its terms are many and rare, so even a text
/// that decides the label has a low relevance.
const FULL_TEXT_RELEVANCE: f64 = 0.03;

/// The square of a relevant category's value. It is about that of a word in a short text.
const FULL_CATEGORY: f64 = 0.25;

/// The square of a relevant bin's value. A number is shared between two bins that are common, so
/// its column has about half of this squared length.
const FULL_BIN: f64 = 2.0;

/// A trend's squared length counts this many times in a row's, since every row's step changes its weights.
const WEIGHT_OF_A_TREND: f64 = 1.5;

/// A group of no measurable relevance still keeps about this variance, because the sample may have
/// missed the classes that it tells apart. So the rare values of a nearly constant column are not
/// scaled down.
const LEAST_VARIANCE: f64 = 0.0003;

/// With fewer pairs of rows that have the same label, a group is taken to be relevant.
const LEAST_PAIRS: f64 = 100.0;

/// A value that every sampled row has keeps this share of its full square.
const LEAST_RARITY: f64 = 0.01;

/// In a column that also has character n-grams, the words get their full length only if a row has
/// this many. One or two words of full length would let the model memorise short names.
pub(super) const FULL_WORDS: usize = 8;

/// The key among a text's [`Scaling::damping`] of the factor with which it counts if it is missing. That is a half if the
/// second of these is the share of the rows that lack it.
pub(super) const OF_A_MISSING_TEXT: u64 = u64::MAX;
const OFTEN_MISSING: f64 = 0.05;

/// A row's features in one group, by key or by the number of the bin.
type Vector = BTreeMap<u64, f64>;

/// The factors on a row's features.
pub(super) struct Scaling {
    /// The scaling of each group. It is empty if there is only one group, which needs no scale.
    groups: Vec<GroupScaling>,
}

impl Scaling {
    /// Measures the groups on a sample. `centres` has, for each group, the centres of its bins.
    pub fn new(sample: &ClassSample, groups: &[FeatureGroup], centres: &[Vec<f32>]) -> Self {
        if groups.len() == 1 {
            return Self { groups: Vec::new() };
        }
        let is_one_text =
            groups.iter().all(|group| group.kind.is_text() && group.column.is_empty());
        let has_numbers = groups.iter().any(|group| group.kind == Kind::Number);
        let mut text = SampledText::new(sample.classes().map(Iterator::count).collect());
        let mut numbers = Vec::new();
        let gains = gains_beside_others(sample, groups, centres);
        let scaling_of = |(index, group): (usize, &FeatureGroup)| {
            let mut rows = GroupRows::new(sample, index, &centres[index]);
            let next_kind =
                groups.get(index + 1).filter(|it| it.column == group.column).map(|it| it.kind);
            let full = match (group.kind, next_kind) {
                (Kind::Category, _) => {
                    return GroupScaling::of_values(
                        &rows,
                        &rows.evidence_with(gains[&index]),
                        FULL_CATEGORY,
                    );
                }
                (Kind::Number, _) => {
                    let evidence = rows.evidence_with(gains[&index]);
                    let scaling = GroupScaling::of_values(&rows, &evidence, FULL_BIN);
                    numbers.push(NumberColumn {
                        squared_length: scaling.squared_length,
                        is_decided_by_label: evidence.explained_share
                            >= bins::LEAST_EXPLAINED_SHARE,
                        places: rows.vectors().map(place_among_bins).collect(),
                    });
                    return scaling;
                }
                (Kind::Words(_), Some(Kind::Characters(_))) => {
                    rows.mean(|row| row.len().clamp(1, FULL_WORDS) as f64) / FULL_WORDS as f64
                }
                _ => 1.0,
            };
            let scaling = GroupScaling::of_text(&mut rows, full, is_one_text);
            if has_numbers {
                text.add_group(rows.vectors(), scaling.scale, scaling.squared_length);
            }
            scaling
        };
        let mut scalings = Vec::from_iter(groups.iter().enumerate().map(scaling_of));
        let of_numbers = scalings.iter_mut().zip(groups).filter(|(_, it)| it.kind == Kind::Number);
        for ((scaling, _), share) in of_numbers.zip(overlap::kept_shares(&numbers, &text)) {
            scaling.scale *= share.sqrt();
            scaling.squared_length *= share;
        }
        let with_trend = |index: usize| Some((index, Trend::new(sample, index, &centres[index])?));
        let trends = Vec::from_iter((0..groups.len()).filter_map(with_trend));
        let factors =
            trend::divide(&Vec::from_iter(trends.iter().map(|(it, trend)| (trend, gains[it]))));
        for ((index, trend), factors) in trends.iter().zip(factors) {
            scalings[*index].add_trend(trend, factors);
        }
        Self { groups: scalings }
    }

    /// For each group, the factor on all of its features. It is empty if there is only one group.
    pub fn scales(&self) -> Vec<f32> {
        self.groups.iter().map(|group| group.scale as f32).collect()
    }

    /// For each group, a further factor of at most 1 on each category that the sample has, by its
    /// key, or on each bin, by its number. The factor is lower the more rows have the feature. After
    /// a column's bins come the values that its trend has at their centres, if it has one. The
    /// result is empty if there is only one group.
    pub fn damping(&self) -> Vec<BTreeMap<u64, f32>> {
        let narrow = |(&feature, &factor): (&u64, &f64)| (feature, factor as f32);
        self.groups.iter().map(|group| group.damping.iter().map(narrow).collect()).collect()
    }

    /// The squared length by which the step and the penalty are divided.
    ///
    /// Groups mostly repeat what the others say, so each limits the step less than its length
    /// suggests. This is the geometric mean of a row's squared length and of its longest group's.
    /// Every row has every trend, as it has every number of a vector, so the trends count as one group.
    pub fn typical_norm(&self) -> f32 {
        let lengths = || self.groups.iter().map(|group| group.squared_length);
        let of_trends: f64 = self.groups.iter().map(|group| group.of_trend).sum();
        let longest = lengths().reduce(f64::max).map(|longest| longest.max(of_trends));
        longest.map_or(1.0, |longest| (longest * lengths().sum::<f64>()).sqrt() as f32)
    }
}

/// The share of the variance of a number column's bins that the label explains, if the bins have
/// these centres. It is near 1 if the rows of a class fall in the same bins.
pub(super) fn explained_share(sample: &ClassSample, group: usize, centres: &[f32]) -> f64 {
    GroupRows::new(sample, group, centres).evidence().explained_share
}

/// The share of its full squared length that a group of text gets beside other columns.
pub(super) fn share_of_text(sample: &ClassSample, group: usize) -> f64 {
    let mut rows = GroupRows::new(sample, group, &[]);
    rows.apply_tf_idf();
    rows.evidence().share(FULL_TEXT_RELEVANCE)
}

/// The [`together::gains`] of the category and number columns, by the numbers of their groups.
fn gains_beside_others(
    sample: &ClassSample,
    groups: &[FeatureGroup],
    centres: &[Vec<f32>],
) -> BTreeMap<usize, f64> {
    let indices = (0..groups.len()).filter(|&index| !groups[index].kind.is_text());
    let cells = Vec::from_iter(indices.clone().map(|index| {
        let rows = GroupRows::new(sample, index, &centres[index]);
        if groups[index].kind == Kind::Category {
            return Cells::Ranks(rows.ranks());
        }
        let places = Vec::from_iter(rows.vectors().map(place_among_bins));
        Cells::Places(overlap::centred(&places).collect())
    }));
    let class_rows = Vec::from_iter(sample.classes().map(Iterator::count));
    indices.zip(together::gains(&cells, &class_rows)).collect()
}

/// The factors on the features of one group.
struct GroupScaling {
    scale: f64,
    /// The factor on each category or bin that the sample has.
    damping: Vector,
    /// What the group adds to the mean squared length of a row.
    squared_length: f64,
    /// The part of that which is a trend's.
    of_trend: f64,
}

impl GroupScaling {
    /// Scales a group of text, whose squared length is `full` if it is relevant. A text that is the
    /// only column always counts as relevant.
    fn of_text(rows: &mut GroupRows, full: f64, is_only_column: bool) -> Self {
        rows.apply_tf_idf();
        let share = if is_only_column { 1.0 } else { rows.evidence().share(FULL_TEXT_RELEVANCE) };
        let squared_length = full * share * rows.mean(|row| dot(row, row));
        let lacking = rows.mean(|row| f64::from(row.is_empty()));
        let factor = (OF_A_MISSING_TEXT, 1.0 / (1.0 + lacking / OFTEN_MISSING));
        let damping = Vector::from_iter((lacking > 0.0).then_some(factor));
        Self { scale: (full * share).sqrt(), damping, squared_length, of_trend: 0.0 }
    }

    /// Divides a number column between its bins and a `trend`.
    fn add_trend(&mut self, trend: &Trend, factors: Factors) {
        let length = self.squared_length;
        self.scale *= factors.bins;
        let factor = factors.trend * length.sqrt() / self.scale;
        let places = trend.values.len() as u64..;
        self.damping.extend(places.zip(trend.values.iter().map(|value| value * factor)));
        self.of_trend = WEIGHT_OF_A_TREND * factors.trend * factors.trend * length;
        self.squared_length = factors.bins * factors.bins * length + self.of_trend;
    }

    /// Scales a group of categories or bins. If a share `p` of the rows have a value, its square is
    ///
    /// ```text
    /// full · (1 − p) · min(1, relevance / √p)
    /// ```
    ///
    /// What nearly every row has says little more than the intercept does. A rare value is learnt
    /// from few rows, so it needs a larger step than a common value of the same column.
    fn of_values(rows: &GroupRows, evidence: &Evidence, full: f64) -> Self {
        let value = |p: f64| (full * (1.0 - p).max(LEAST_RARITY) * evidence.share(p.sqrt())).sqrt();
        // A value that the sample missed counts as being in half of one of its rows.
        let least_share = 0.5 / rows.vectors().count() as f64;
        let scale = value(least_share);
        let mut damping = rows.feature_means(|value| value);
        damping.values_mut().for_each(|p| *p = value(p.max(least_share)) / scale);
        let damped = |(feature, x): (&u64, &f64)| x * damping[feature] * scale;
        let squared_length = rows.mean(|row| row.iter().map(damped).map(|x| x * x).sum());
        Self { scale, damping, squared_length, of_trend: 0.0 }
    }
}

/// What the sample says about one group.
struct Evidence {
    /// How closely the group and the label are related, from 0 to 1. For a category it is Goodman
    /// and Kruskal's τ, in whichever direction is larger: the share of the column's variance that
    /// the label explains, or the reverse.
    relevance: f64,
    /// The share of the group's variance that the label explains. It is 0 if the sample is too
    /// small to measure it.
    explained_share: f64,
    /// The sum of the variances of the group's features, before they are scaled.
    variance: f64,
}

impl Evidence {
    /// The share of its full squared length that the group gets, if it would get all of it at a
    /// relevance of `enough`.
    fn share(&self, enough: f64) -> f64 {
        (self.relevance / enough + LEAST_VARIANCE / self.variance.max(LEAST_VARIANCE)).min(1.0)
    }
}

/// One group's part of the sampled rows, class by class. Each row comes with its number of copies.
struct GroupRows(Vec<Vec<(f64, Vector)>>);

impl GroupRows {
    fn new(sample: &ClassSample, group: usize, centres: &[f32]) -> Self {
        let vector_of = |row: &SampledRow| {
            let mut vector = Vector::new();
            for term in row.terms_of(group) {
                let value = f32::from_bits(term.value_bits);
                match centres {
                    [] => vector.extend([(term.key, value.into())]),
                    [_] => vector.extend([(0, 1.0)]),
                    _ => {
                        let (below, share) = bins::locate(centres, value);
                        let (below, share) = (below as u64, f64::from(share));
                        vector.extend([(below, 1.0 - share), (below + 1, share)]);
                    }
                }
            }
            (row.copies as f64, vector)
        };
        Self(sample.classes().map(|rows| rows.map(vector_of).collect()).collect())
    }

    fn vectors(&self) -> impl Iterator<Item = &Vector> {
        self.0.iter().flatten().map(|(_, vector)| vector)
    }

    /// The mean over the distinct rows.
    fn mean(&self, of_row: impl Fn(&Vector) -> f64) -> f64 {
        self.vectors().map(of_row).sum::<f64>() / self.vectors().count() as f64
    }

    /// For each feature, the mean of `of_value` over the distinct rows. A row that lacks the
    /// feature counts as 0.
    fn feature_means(&self, of_value: impl Fn(f64) -> f64) -> Vector {
        let (mut means, rows) = (Vector::new(), self.vectors().count() as f64);
        for (&feature, &value) in self.vectors().flatten() {
            *means.entry(feature).or_default() += of_value(value) / rows;
        }
        means
    }

    /// Turns counts into tf-idf at unit length, with the sample's own document frequencies.
    fn apply_tf_idf(&mut self) {
        let shares = self.feature_means(|_| 1.0);
        for (_, vector) in self.0.iter_mut().flatten() {
            vector.iter_mut().for_each(|(feature, value)| *value *= 1.0 - ln(shares[feature]));
            let length = dot(vector, vector).sqrt();
            vector.values_mut().for_each(|value| *value /= length);
        }
    }

    /// Each row's category, as its rank from the commonest.
    fn ranks(&self) -> Vec<u16> {
        let categories = || self.vectors().map(|vector| vector.keys().next());
        let mut counts = BTreeMap::<_, u32>::new();
        categories().for_each(|category| *counts.entry(category).or_default() += 1);
        let mut commonest = Vec::from_iter(counts);
        commonest.sort_by_key(|&(_, rows)| Reverse(rows));
        let ranks = BTreeMap::from_iter(commonest.into_iter().map(|it| it.0).zip(0..=u16::MAX));
        categories().map(|category| ranks.get(&category).copied().unwrap_or(u16::MAX)).collect()
    }

    /// The evidence of a column that has this [`together::gains`]. That is a sum over as many dimensions as the
    /// column and the label can share, and relevance is a mean over them.
    fn evidence_with(&self, gain: f64) -> Evidence {
        let evidence = self.evidence();
        let dimensions = self.feature_means(|_| 1.0).len().min(self.0.len()).max(2) - 1;
        Evidence { relevance: (evidence.relevance + gain / dimensions as f64).min(1.0), ..evidence }
    }

    /// Compares the mean dot product of two rows of one class with that of rows of two classes.
    fn evidence(&self) -> Evidence {
        // Each class is weighted by one less than its number of sampled rows, so a class of one row
        // does not count. The weight is capped, so that a row with very many copies cannot outweigh
        // the other classes.
        let most_rows = self.0.iter().map(Vec::len).max().unwrap_or(0).max(8) as f64;
        let (mut with_itself, mut same_class, mut pairs, mut classes) = (0.0, 0.0, 0.0, 0.0);
        // The weighted sum of the classes' mean rows, and the part of its square that pairs a class
        // with itself.
        let (mut all, mut diagonal) = (Vector::new(), 0.0);
        let (mut weights, mut squared_weights) = (0.0, 0.0);
        for class in &self.0 {
            let rows: f64 = class.iter().map(|(copies, _)| copies).sum();
            let weight = rows.min(most_rows) - 1.0;
            if weight == 0.0 {
                continue;
            }
            let (mut mean, mut mean_square) = (Vector::new(), 0.0);
            for (copies, vector) in class {
                add_to(&mut mean, copies / rows, vector);
                mean_square += copies / rows * dot(vector, vector);
            }
            with_itself += weight * mean_square;
            same_class += weight * (rows * dot(&mean, &mean) - mean_square) / (rows - 1.0);
            pairs += weight * (weight + 1.0) / 2.0;
            classes += 1.0;
            add_to(&mut all, weight, &mean);
            diagonal += weight * weight * dot(&mean, &mean);
            weights += weight;
            squared_weights += weight * weight;
        }
        if classes < 2.0 || pairs < LEAST_PAIRS {
            // There is too little to compare, so the group keeps its full length.
            return Evidence { relevance: 1.0, explained_share: 0.0, variance: 1.0 };
        }
        let same_class = same_class / weights;
        let other_class = (dot(&all, &all) - diagonal) / (weights * weights - squared_weights);
        let variance = (with_itself / weights - other_class).max(0.0);
        // Two standard errors are taken off, so that noise seldom passes for relevance.
        let error = (other_class.max(1.0 / pairs) * variance / pairs).sqrt();
        let excess = same_class - other_class - 2.0 * error;
        let most_excess = variance.min(same_class + (classes - 1.0) * other_class);
        let share_of = |most: f64| if excess > 0.0 { (excess / most).min(1.0) } else { 0.0 };
        Evidence { relevance: share_of(most_excess), explained_share: share_of(variance), variance }
    }
}

/// The number of the bin that a row's number is in, with a fraction if it is shared between two.
fn place_among_bins(bins: &Vector) -> Option<f32> {
    bins.iter().map(|(&bin, share)| bin as f64 * share).reduce(|a, b| a + b).map(|it| it as f32)
}

fn dot(a: &Vector, b: &Vector) -> f64 {
    a.iter().filter_map(|(feature, value)| Some(value * b.get(feature)?)).sum()
}

fn add_to(sum: &mut Vector, factor: f64, vector: &Vector) {
    for (&feature, value) in vector {
        *sum.entry(feature).or_default() += factor * value;
    }
}
