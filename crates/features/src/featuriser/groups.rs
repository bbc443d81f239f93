//! How the counts and numbers in a table's row become the values of its features.

use std::{collections::BTreeMap, ops::Range};

use rotamax_algorithm::{MissingTexts, TableColumn, TextColumns};
use serde::{Deserialize, Serialize};

use super::{
    ClassSample, FeatureGroup, Featuriser, Kind, NumberSamples, bins,
    class_sample::SampledRow,
    scaling::{OF_A_MISSING_TEXT, Scaling, explained_share},
    smoothness::suffice,
};
use rotamax_sources::ReadOptions;

/// From this key on, the first group's damping has the factor of a row that lacks each of its joined texts, by their inputs.
const OF_JOINED_TEXTS: u64 = OF_A_MISSING_TEXT - 64;

/// What a model that reads text or tables knows about each of its groups of features. Its size
/// does not grow with the number of terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeatureGroups {
    groups: Vec<FeatureGroup>,
    /// For each group, the centres of its bins, or nothing if it is not a number column. The bins
    /// have consecutive feature numbers, and a row's key for the column is that of the first bin.
    centres: Vec<Vec<f32>>,
    /// For each group of terms, the factor from [`Scaling::scales`]. It is empty if there is only one,
    /// and in models from before groups had scales.
    scales: Vec<f32>,
    /// For each group, the factors from [`Scaling::damping`]. Unless texts are joined, it is empty whenever `scales` is.
    damping: Vec<BTreeMap<u64, f32>>,
    typical_norm: f32,
}

impl FeatureGroups {
    /// The groups that these options ask for, with bins for the number columns.
    pub fn new(
        options: &ReadOptions,
        numbers: &NumberSamples,
        by_class: &ClassSample,
        rows_per_class: u64,
    ) -> Self {
        let groups = Featuriser::new(options).groups;
        let centres_of = |group| {
            numbers.centres(
                group,
                rows_per_class,
                |it| explained_share(by_class, group, it),
                |coarse, fine| suffice(by_class, group, coarse, fine),
            )
        };
        let centres = Vec::from_iter((0..groups.len()).map(centres_of));
        let scaling = Scaling::new(by_class, with_terms(&groups), &centres);
        let (scales, damping) = (scaling.scales(), scaling.damping());
        Self { groups, centres, scales, damping, typical_norm: scaling.typical_norm() }
    }

    /// Adds the result of [`super::TextSample::factors_of_joined`].
    #[must_use]
    pub fn with_factors_of_joined(mut self, factors: &[(usize, u8)]) -> Self {
        for &(input, percent) in factors.iter().filter(|it| it.0 < 64) {
            self.damping.resize_with(self.damping.len().max(1), BTreeMap::new);
            self.damping[0].insert(OF_JOINED_TEXTS + input as u64, f32::from(percent) / 100.0);
        }
        self
    }

    /// The groups of a model that was saved with version 1 or 2 of the catalogue.
    pub fn of_old_model(
        groups: Vec<FeatureGroup>,
        centres: Vec<Vec<f32>>,
        typical_norm: f32,
    ) -> Self {
        Self { groups, centres, scales: Vec::new(), damping: Vec::new(), typical_norm }
    }

    /// How many groups there are.
    pub fn len(&self) -> usize {
        self.groups.len()
    }

    /// Whether there are no groups.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether the fields agree with each other. Check this after deserializing.
    pub fn is_sound(&self) -> bool {
        !self.groups.is_empty()
            && self.centres.len() == self.groups.len()
            && [0, with_terms(&self.groups).len()].contains(&self.scales.len())
    }

    /// Whether the group's terms are word or character n-grams.
    pub fn is_text(&self, group: u16) -> bool {
        self.groups[usize::from(group)].kind.is_text()
    }

    /// Whether the group's terms are word n-grams.
    pub fn is_words(&self, group: u16) -> bool {
        matches!(self.groups[usize::from(group)].kind, Kind::Words(_))
    }

    /// Whether the group's terms are character n-grams.
    pub fn is_characters(&self, group: u16) -> bool {
        matches!(self.groups[usize::from(group)].kind, Kind::Characters(_))
    }

    /// Whether the group is a vector column.
    pub fn is_vector(&self, group: u16) -> bool {
        self.groups[usize::from(group)].kind == Kind::Vector
    }

    /// Whether the group's features have no names, and are told apart by their places in it. That
    /// holds for a number column's bins, and for a vector's numbers.
    pub fn is_by_place(&self, group: u16) -> bool {
        self.bins(group) > 0 || self.is_vector(group)
    }

    /// Whether any number column has two bins or more.
    pub fn has_bins(&self) -> bool {
        self.centres.iter().any(|centres| centres.len() > 1)
    }

    /// Whether no group is a text or a vector.
    pub fn are_numbers_and_categories(&self) -> bool {
        self.groups.iter().all(|it| matches!(it.kind, Kind::Number | Kind::Category))
    }

    /// See [`rotamax_algorithm::DataStats::table`]. `runs` has the group and the length of each run of features, in order.
    pub fn table(&self, runs: impl Iterator<Item = (u16, u32)> + Clone) -> Vec<TableColumn> {
        let is_small = runs.clone().map(|it| it.1).sum::<u32>() <= TableColumn::MOST_FEATURES;
        if !is_small || !self.are_numbers_and_categories() {
            return Vec::new();
        }
        let column = |group: u16| {
            let (scale, centres) = (self.scale(group), (0..).zip(self.centres(group)));
            let bins = centres.map(|(bin, &centre)| (centre, scale * self.bin_damping(group, bin)));
            TableColumn { features: Vec::new(), bins: bins.collect(), scale }
        };
        let (mut columns, mut end) = (Vec::from_iter((0..self.len() as u16).map(column)), 0);
        for (group, length) in runs {
            push_range(&mut columns[usize::from(group)].features, end..end + length);
            end += length;
        }
        columns.retain(|column| !column.features.is_empty());
        columns
    }

    /// See [`rotamax_algorithm::DataStats::number_features`]. `runs` is as for [`Self::table`].
    pub fn number_features(&self, runs: impl Iterator<Item = (u16, u32)>) -> Vec<Range<u32>> {
        let (mut features, mut end) = (Vec::new(), 0);
        for (group, length) in runs {
            if self.bins(group) > 0 {
                push_range(&mut features, end..end + length);
            }
            end += length;
        }
        features
    }

    /// How many bins the group has. It is 0 unless the group is a number column.
    pub fn bins(&self, group: u16) -> u32 {
        self.centres[usize::from(group)].len() as u32
    }

    /// The centres of a number column's bins, in ascending order.
    pub fn centres(&self, group: u16) -> &[f32] {
        &self.centres[usize::from(group)]
    }

    /// Whether the group is a number column with a [trend](super::trend), which is the feature after its bins.
    /// No model of release 0.7.0 or earlier has one.
    pub fn has_trend(&self, group: u16) -> bool {
        self.trend_at(group, 0).is_some()
    }

    /// How many features a number column has. It is 0 for any other group.
    pub fn features_of_number(&self, group: u16) -> u32 {
        self.bins(group) + u32::from(self.has_trend(group))
    }

    /// The value of a column's trend at the centre of this bin, without the group's scale.
    fn trend_at(&self, group: u16, bin: u32) -> Option<f32> {
        let factors = self.damping.get(usize::from(group)).filter(|_| self.bins(group) > 0)?;
        factors.get(&u64::from(self.bins(group) + bin)).copied()
    }

    /// Whether the group is a number column, and `number` is beyond its outermost centres.
    pub fn is_outside_bins(&self, group: u16, number: f32) -> bool {
        let centres = &self.centres[usize::from(group)];
        centres
            .first()
            .zip(centres.last())
            .is_some_and(|(&low, &high)| number < low || number > high)
    }

    /// The approximate share of a number column's values that should fall outside its bins, in new
    /// rows that are like the `rows` training rows. The outermost centres are the extremes of a
    /// sample of n values, and a new value passes each with a probability of 1 / (n + 1).
    pub fn share_outside_bins(&self, group: u16, rows: u64) -> f64 {
        let sampled = rows.min(bins::SAMPLE_VALUES as u64);
        if self.bins(group) > 0 { 2.0 / (sampled + 1) as f64 } else { 0.0 }
    }

    /// The key of one of the group's terms.
    pub fn term_key(&self, group: u16, term: &[u8]) -> u64 {
        self.groups[usize::from(group)].key(term)
    }

    /// The key of one of a number column's bins, or of one of a vector column's features.
    pub fn bin_key(&self, group: u16, bin: u32) -> u64 {
        let term = if bin == 0 { String::new() } else { bin.to_string() };
        self.term_key(group, term.as_bytes())
    }

    /// The factor on a term's count in a row, if `rows_with_term` of all the `rows` have the term.
    /// For text it is the inverse document frequency, in scikit-learn's smoothed form. For other
    /// groups it is 1.
    pub fn term_factor(&self, group: u16, rows_with_term: u64, rows: u64) -> f32 {
        if !self.is_text(group) {
            return 1.0;
        }
        (rotamax_kernel::ln((rows as f64 + 1.0) / (rows_with_term as f64 + 1.0)) + 1.0) as f32
    }

    /// A further factor on a category's value, which is lower for commoner categories. For any
    /// other term it is 1, and `key`, which computes the term's key, is not called.
    #[inline]
    pub fn damping(&self, group: u16, key: impl FnOnce() -> u64) -> f32 {
        match self.groups[usize::from(group)].kind {
            Kind::Category => self.look_up_damping(group, key()),
            _ => 1.0,
        }
    }

    /// The [`Self::damping`] of one of a number column's bins.
    pub fn bin_damping(&self, group: u16, bin: u32) -> f32 {
        if bin < self.bins(group) { self.look_up_damping(group, bin.into()) } else { 1.0 }
    }

    fn look_up_damping(&self, group: u16, feature: u64) -> f32 {
        self.damping.get(usize::from(group)).and_then(|it| it.get(&feature).copied()).unwrap_or(1.0)
    }

    /// The squared length of a typical row.
    pub fn typical_norm(&self) -> f32 {
        self.typical_norm
    }

    /// The squared length of a long row. It is far over the typical one if a number column has rare
    /// values that say much, and the other columns say little.
    pub fn long_norm(&self) -> f32 {
        let groups = self.centres.iter().zip(self.scales.iter().zip(&self.damping));
        let values = groups.flat_map(|(centres, (scale, damping))| {
            damping.range(..centres.len() as u64).map(move |(_, it)| it * scale)
        });
        values.map(|value| value * value).fold(self.typical_norm, f32::max)
    }

    /// No value that [`Self::weigh`] gives is larger than this.
    pub fn largest_value(&self) -> f32 {
        let of_group = |group: usize| {
            let dampings = self.damping.get(group).into_iter().flat_map(|it| it.values());
            self.scale(group as u16) * dampings.map(|it| it.abs()).fold(1.0, f32::max)
        };
        (0..self.len()).map(of_group).fold(1.0, f32::max)
    }

    /// Whether these are the groups that `featuriser` makes from a row.
    pub fn are_made_by(&self, featuriser: &Featuriser) -> bool {
        self.groups == featuriser.groups
    }

    /// The group together with which this one is brought to unit length, which is usually itself.
    /// In a model without scales, a column's character n-grams are joined with its words, which are
    /// the group before.
    fn scaled_with(&self, group: usize) -> usize {
        let follows_words = || matches!(self.groups[group - 1].kind, Kind::Words(_));
        let is_characters = || matches!(self.groups[group].kind, Kind::Characters(_));
        group
            - usize::from(self.scales.is_empty() && group > 0 && is_characters() && follows_words())
    }

    /// Finishes a row's values. A group of text gets unit length, and a number is shared between
    /// two bins. Then each group's scale applies.
    pub fn weigh(&self, row: &mut NumberedRow) {
        let NumberedRow { features, values, groups, lengths } = row;
        if self.groups[0].kind.is_text()
            && self.scaled_with(with_terms(&self.groups).len() - 1) == 0
        {
            let length = values.iter().map(|value| value * value).sum::<f32>().sqrt();
            return values.iter_mut().for_each(|value| *value /= length);
        }
        lengths.clear();
        lengths.resize(self.groups.len(), 0.0);
        for (value, &group) in values.iter().zip(&*groups) {
            lengths[self.scaled_with(group.into())] += value * value;
        }
        lengths.iter_mut().for_each(|squares| *squares = squares.sqrt());
        for (i, &group) in groups.iter().enumerate() {
            let index = usize::from(group);
            let scale = self.scale(group);
            if self.bins(group) > 0 {
                let (first, mut nonzeros) =
                    (features[i], self.nonzeros_of_number(group, values[i]));
                let (bin, value) = nonzeros.next().expect("a number is in some bin");
                (features[i], values[i]) = (first + bin, value);
                for (place, value) in nonzeros {
                    features.push(first + place);
                    values.push(value);
                }
            } else if self.is_text(group) {
                values[i] = scale * (values[i] / lengths[self.scaled_with(index)]);
            } else {
                values[i] *= scale;
            }
        }
    }

    /// The groups of each text column.
    pub fn texts(&self) -> impl Iterator<Item = Range<u16>> + Clone {
        let is_same = |a: &FeatureGroup, b: &FeatureGroup| {
            a.column == b.column && a.kind.is_text() == b.kind.is_text()
        };
        let columns = self
            .groups
            .chunk_by(is_same)
            .scan(0, |end, column| Some(std::mem::replace(end, *end + column.len() as u16)..*end));
        columns.filter(|it| self.is_text(it.start))
    }

    /// Whether there are a text and some other column that is no vector.
    fn has_text_and_more(&self) -> bool {
        self.texts().next().is_some_and(|it| it.len() < with_terms(&self.groups).len())
    }

    /// Shrinks the evidence of a weighed `row` that lacks some of its joined texts, but not all. `empty` is its
    /// [`rotamax_sources::Terms::empty_joined`], and `presence` is the feature `text is present`. Beside other columns that
    /// feature would stand for a row without any text, so there the intercepts stay whole.
    pub fn allow_for_joined_texts(&self, row: &mut NumberedRow, empty: u64, presence: u32) {
        let inputs = (0..64).filter(|input| empty >> input & 1 == 1);
        let factor: f32 = inputs.map(|it| self.look_up_damping(0, OF_JOINED_TEXTS + it)).product();
        if factor == 1.0 || !row.groups.iter().any(|&group| self.is_text(group)) {
            return;
        }
        let of_text = row.values.iter_mut().zip(&row.groups).filter(|it| self.is_text(*it.1));
        of_text.for_each(|(value, _)| *value *= factor);
        if !self.has_text_and_more() {
            row.features.push(presence);
            row.values.push(factor - 1.0);
        }
    }

    /// See [`rotamax_algorithm::DataStats::text_columns`]. `runs` are those of [`Self::table`].
    pub fn text_columns(&self, runs: impl Iterator<Item = (u16, u32)>) -> TextColumns {
        if !self.has_text_and_more() {
            return TextColumns::default();
        }
        let numbers = (0..self.len() as u16).filter(|&it| self.bins(it) > 0).map(|it| it..it + 1);
        let columns = Vec::from_iter(self.texts().chain(numbers));
        let (mut features, mut end) = (vec![Vec::new(); columns.len()], 0);
        for (group, length) in runs {
            if let Some(column) = columns.iter().position(|it| it.contains(&group)) {
                push_range(&mut features[column], end..end + length);
            }
            end += length;
        }
        let claims = self.texts().map(|it| self.look_up_damping(it.start, OF_A_MISSING_TEXT));
        TextColumns { features, claims: claims.collect() }
    }

    /// Gives a weighed `row` the feature `text is present` of each text that has given it no other. A model of release 0.11.0
    /// or 0.10.0 has only one of those `features` for all its texts.
    #[inline]
    pub fn allow_for_missing_text(&self, row: &mut NumberedRow, features: Range<u32>) {
        let groups = &row.groups;
        let claims = self.texts().map(|own| {
            let is_missing = !groups.iter().any(|group| own.contains(group));
            is_missing.then(|| self.look_up_damping(own.start, OF_A_MISSING_TEXT))
        });
        if claims.clone().all(|it| it.is_none()) {
            return;
        }
        let numbers = groups.iter().filter(|&&group| self.bins(group) > 0).count();
        let missing = MissingTexts::new(claims, numbers, groups.is_empty());
        row.values.iter_mut().for_each(|value| *value *= missing.factor());
        let mut push = |(feature, value)| {
            row.features.push(feature);
            row.values.push(value);
        };
        match features.len() {
            1 => push((features.start, -missing.share())),
            _ => missing.nonzeros(features.start).for_each(push),
        }
    }

    /// The factor on all of a group's values.
    #[inline]
    pub fn scale(&self, group: u16) -> f32 {
        self.scales.get(usize::from(group)).copied().unwrap_or(1.0)
    }

    /// The most words in one of the group's terms. It is 1 if they are not made of words.
    pub fn longest_run(&self, group: u16) -> u32 {
        if let Kind::Words(longest) = self.groups[usize::from(group)].kind { longest } else { 1 }
    }

    /// What [`rotamax_sources::TermRule::Early`] multiplies each term of a text by, if the text has this
    /// [length](rotamax_sources::Terms::lengths) in the group.
    pub fn early_weights(&self, group: u16, length: usize) -> impl Iterator<Item = f32> + use<> {
        self.groups[usize::from(group)].kind.early_weights(length)
    }

    /// A number's features, by their places in its column, with their values. They are the bin at or below it,
    /// the next bin and the trend, as far as the column has those. The values have the group's scale.
    #[inline]
    pub fn nonzeros_of_number(
        &self,
        group: u16,
        number: f32,
    ) -> impl Iterator<Item = (u32, f32)> + use<> {
        let (centres, scale) = (&self.centres[usize::from(group)], self.scale(group));
        if centres.len() < 2 {
            return [Some((0, scale * self.bin_damping(group, 0))), None, None]
                .into_iter()
                .flatten();
        }
        let (below, share) = bins::locate(centres, number);
        let [own, next] = [0, 1].map(|step| self.bin_damping(group, below as u32 + step));
        let below = below as u32;
        let ends = self.trend_at(group, below).zip(self.trend_at(group, below + 1));
        let trend = ends.map(|(low, high)| {
            (centres.len() as u32, scale * ((1.0 - share) * low + share * high))
        });
        [
            Some((below, scale * ((1.0 - share) * own))),
            Some((below + 1, scale * share * next)),
            trend,
        ]
        .into_iter()
        .flatten()
    }

    /// The values of some number columns' trends in each row of a `sample`, class by class.
    pub fn sampled_trends(&self, sample: &ClassSample, groups: &[u16]) -> Vec<Vec<Vec<f32>>> {
        let trend = |row: &SampledRow, group: u16| {
            let term = row.terms_of(group.into()).next()?;
            Some(self.nonzeros_of_number(group, f32::from_bits(term.value_bits)).last()?.1)
        };
        let of_row = |row| groups.iter().map(|&group| trend(row, group).unwrap_or(0.0)).collect();
        sample.classes().map(|rows| rows.map(of_row).collect()).collect()
    }

    /// A term's name for people: `red cup`, `title: [ re]` or `brand = Acme`.
    pub fn term_name(&self, group: u16, term: &str) -> String {
        let FeatureGroup { column, kind } = &self.groups[usize::from(group)];
        let colon = if column.is_empty() { "" } else { ": " };
        match kind {
            Kind::Words(_) => [column, colon, term].concat(),
            Kind::Characters(_) => format!("{column}{colon}[{term}]"),
            Kind::Category => format!("{column} = {term}"),
            Kind::Number => format!("{column} near {term}"),
            Kind::Vector => format!("{column}{term}"),
        }
    }

    /// A bin's name for people, such as `price near 9.5`. The trend's is `price is high`.
    pub fn bin_name(&self, group: u16, bin: u32) -> String {
        match self.centres[usize::from(group)].get(bin as usize) {
            Some(centre) => self.term_name(group, &centre.to_string()),
            None => format!("{} is high", self.groups[usize::from(group)].column),
        }
    }

    /// For each of `parent`'s groups, the group here that makes the same kind of features from the
    /// same column. Each model's groups come with the options that name its columns.
    pub fn matches_for(
        &self,
        options: &ReadOptions,
        (parent, parent_options): (&Self, &ReadOptions),
    ) -> Vec<Option<u16>> {
        let full_name = |group: &FeatureGroup, options: &ReadOptions| match &options.text_columns[..]
        {
            [only] if group.column.is_empty() => only.clone(),
            _ => group.column.clone(),
        };
        let matching_group = |old: &FeatureGroup| {
            let place = self.groups.iter().position(|new| {
                let is_same_column = new.column == old.column
                    || full_name(new, options) == full_name(old, parent_options);
                is_same_column && new.kind.tag() == old.kind.tag()
            });
            place.map(|place| place as u16)
        };
        parent.groups.iter().map(matching_group).collect()
    }

    /// Whether the bins cannot hold what `parent`'s have learnt. So it is if some number column has clearly more
    /// or fewer, or if the columns that make up half of a row's length have been cut anew. The arguments are those
    /// of [`Self::matches_for`].
    pub fn has_other_bins(&self, options: &ReadOptions, parent: (&Self, &ReadOptions)) -> bool {
        let mut moved = 0.0;
        for (old, group) in (0..).zip(self.matches_for(options, parent)) {
            let Some(group) = group else { continue };
            let (before, now) = (parent.0.bins(old), self.bins(group));
            if 2 * now.max(before) > 3 * now.min(before) {
                return true;
            } else if now != before {
                let shares =
                    self.centres(group).iter().map(|&it| bins::locate(parent.0.centres(old), it).1);
                // Unrelated centres are a quarter of a bin apart on average.
                let distances = shares.map(|share| 4.0 * share.min(1.0 - share));
                moved +=
                    distances.sum::<f32>() / now as f32 * self.mean_square(group, 0..now.into());
            }
        }
        let length = |group: u16| match u64::from(self.bins(group)) {
            0 => self.mean_square(group, 0..OF_JOINED_TEXTS),
            bins if self.has_trend(group) => 2.0 * self.mean_square(group, 0..2 * bins),
            bins => self.mean_square(group, 0..bins),
        };
        2.0 * moved > (0..with_terms(&self.groups).len() as u16).map(length).sum()
    }

    /// The mean square of a group's scale times those of its further factors that have these `keys`.
    fn mean_square(&self, group: u16, keys: Range<u64>) -> f32 {
        let factors =
            self.damping.get(usize::from(group)).into_iter().flat_map(|it| it.range(keys.clone()));
        let (count, sum) =
            factors.fold((0.0, 0.0), |(count, sum), (_, it)| (count + 1.0, sum + it * it));
        self.scale(group) * self.scale(group) * if count > 0.0 { sum / count } else { 1.0 }
    }

    /// The bin of `group` that stands for a bin of one of `parent`'s groups. The quantiles move
    /// from week to week, so two bins match if each is the other's nearest. A trend matches a trend.
    pub fn matching_bin(&self, group: u16, parent: &Self, old: (u16, u32)) -> Option<u32> {
        let (old_centres, old_bin) = (&parent.centres[usize::from(old.0)], old.1 as usize);
        let new_centres = &self.centres[usize::from(group)];
        if old_bin == old_centres.len() {
            return self.has_trend(group).then_some(self.bins(group));
        }
        let new_bin = bins::nearest(new_centres, *old_centres.get(old_bin)?);
        let is_mutual = bins::nearest(old_centres, *new_centres.get(new_bin)?) == old_bin;
        is_mutual.then_some(new_bin as u32)
    }
}

/// Appends a range to a list of them, and joins it to the last if it follows that.
fn push_range(ranges: &mut Vec<Range<u32>>, range: Range<u32>) {
    match ranges.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}

/// The groups that are not vector columns.
fn with_terms(groups: &[FeatureGroup]) -> &[FeatureGroup] {
    let vectors = groups.iter().rev().take_while(|group| group.kind == Kind::Vector).count();
    &groups[..groups.len() - vectors]
}

/// A row whose terms are being turned into features. It can be cleared and reused for the next row.
#[derive(Clone, Debug, Default)]
pub struct NumberedRow {
    /// The numbers of the row's features.
    pub features: Vec<u32>,
    /// The value of each of those features.
    pub values: Vec<f32>,
    /// The group of each feature that has been pushed.
    groups: Vec<u16>,
    /// Working memory for the length of each group.
    lengths: Vec<f32>,
}

impl NumberedRow {
    /// An empty row with room for this many features.
    pub fn with_capacity(features: usize) -> Self {
        Self {
            features: Vec::with_capacity(features),
            values: Vec::with_capacity(features),
            groups: Vec::with_capacity(features),
            lengths: Vec::new(),
        }
    }

    /// Empties the row, and keeps its memory.
    pub fn clear(&mut self) {
        self.features.clear();
        self.values.clear();
        self.groups.clear();
    }

    /// Appends a feature. `value` is a number column's number, or else the term's count times its
    /// [`FeatureGroups::term_factor`] and its [`FeatureGroups::damping`].
    #[inline]
    pub fn push(&mut self, feature: u32, group: u16, value: f32) {
        self.features.push(feature);
        self.groups.push(group);
        self.values.push(value);
    }
}
