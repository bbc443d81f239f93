//! The catalogue, which numbers a data set's labels and features. A model keeps it, to encode the
//! rows that it scores.

mod column_types;
mod feature;
mod header;
mod index;
mod inherited_names;
mod known_terms;
mod labels;
mod matching;
mod old_versions;
mod paged;
mod pages;
mod query;
pub(crate) mod row_reader;
mod stored;
mod stream;
mod text_presence;
mod unseen;
mod vectors;

use std::{
    borrow::Cow,
    sync::{Arc, OnceLock},
};

use foldhash::HashMap;
use rotamax_algorithm::{Config, DataStats, InheritedColumns, Limit, Shape};
use rotamax_base::{Digest, Error, Hasher, Result};

pub use self::{
    feature::{CataloguePages, Feature},
    header::{
        CatalogueHeader, Contents, FeatureRun, TermCounts, catalogue_digest, frequency_steps,
        push_run,
    },
    inherited_names::IndexShares,
    known_terms::{KnownTerm, KnownTerms},
    matching::{FeatureMatcher, NO_MATCH},
    paged::PagedEncoder,
    pages::{Pages, index_name, take_name, write_name},
    unseen::UnseenValues,
};
use self::{
    header::damaged,
    index::{KeyIndex, LANDMARK_SPACING, Landmark, LazyIndex},
};
use crate::featuriser::{FeatureGroups, Featuriser, NumberedRow};
use rotamax_sources::{EncodedRow, LabelHash, RawRow, ReadOptions, label_hash, standard_label};

/// The labels and features of a data set, and all that is needed to featurise a new row as the
/// training rows were. Its clones share the tables that grow with the number of features.
#[derive(Clone, Debug)]
pub struct Catalogue {
    header: CatalogueHeader,
    /// The names of the features, as the [`Pages`] have them, end to end.
    pages: Arc<Vec<u8>>,
    landmarks: Arc<Vec<Landmark>>,
    /// The key of each feature.
    keys: Arc<Vec<u64>>,
    /// For each [`FeatureRun`] in the header, the number of the first feature after it.
    run_ends: Arc<Vec<u32>>,
    featuriser: Featuriser,
    class_by_label: HashMap<LabelHash, u32>,
    /// Finds a feature by its key. Training never needs this.
    feature_by_key: Arc<LazyIndex>,
    /// Finds a matrix's column by its name. It is built on first use.
    index_by_name: OnceLock<NameIndex>,
}

/// Finds a matrix's columns by their names.
#[derive(Clone, Debug)]
struct NameIndex {
    by_hash: HashMap<LabelHash, u64>,
    /// Whether some name could be mistaken for an index.
    has_numbers: bool,
}

impl Catalogue {
    /// Joins a header with all its pages, which are given end to end.
    pub fn new(header: CatalogueHeader, pages: Vec<u8>) -> Result<Self> {
        let Contents { stats, runs, .. } = &header.contents;
        let features = stats.shape.features as usize;
        // Every name takes at least a byte.
        if !header.is_sound() || features > pages.len() {
            return Err(damaged());
        }
        let (mut keys, mut run_ends, mut rest) =
            (Vec::with_capacity(features), Vec::new(), &pages[..]);
        let mut landmarks = Vec::with_capacity(features.div_ceil(LANDMARK_SPACING));
        for (place, run) in (0..).zip(runs) {
            run_ends.push(keys.len() as u32 + run.features);
            for offset in 0..run.features {
                if keys.len().is_multiple_of(LANDMARK_SPACING) {
                    landmarks.push(Landmark { name_start: pages.len() - rest.len(), run: place });
                }
                keys.push(header.key_of(place as usize, offset, take_name(&mut rest)?));
            }
        }
        if !rest.is_empty() {
            return Err(damaged());
        }
        Ok(Self {
            pages: pages.into(),
            landmarks: landmarks.into(),
            keys: keys.into(),
            run_ends: run_ends.into(),
            ..Self::without_pages(header)
        })
    }

    /// Makes a catalogue that can read rows and find their classes, but knows none of the features.
    pub fn without_pages(header: CatalogueHeader) -> Self {
        let (pages, landmarks, keys, run_ends, feature_by_key, index_by_name) = Default::default();
        let (class_by_label, featuriser) =
            (header.class_by_label(), Featuriser::new(&header.options));
        Self {
            header,
            pages,
            landmarks,
            keys,
            run_ends,
            featuriser,
            class_by_label,
            feature_by_key,
            index_by_name,
        }
    }

    /// The catalogue of the model that a job with these options trains on this data. A warm start
    /// may have `inherited` some columns and limits.
    pub fn for_job(&self, config: &Config, inherited: &InheritedColumns) -> Cow<'_, Self> {
        if !config.has_limits() {
            return self.without_limits();
        }
        let mut catalogue = Cow::Borrowed(self);
        if !inherited.is_empty() {
            catalogue.to_mut().header.inherit_columns(inherited);
        }
        catalogue
    }

    /// A catalogue that encodes rows as this one does, but clamps no value.
    pub fn without_limits(&self) -> Cow<'_, Self> {
        if self.stats().limits.is_empty() {
            return Cow::Borrowed(self);
        }
        let mut catalogue = self.clone();
        catalogue.header = catalogue.header.keeping_limits(false);
        Cow::Owned(catalogue)
    }

    /// The stored form: the header, and then the pages.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.header.to_bytes()[..], &self.pages].concat()
    }

    /// The stored form in the parts that a cluster keeps: the header, and then each page.
    pub fn to_parts(&self) -> Vec<Vec<u8>> {
        [self.header.to_bytes()].into_iter().chain(self.each_page().map(<[u8]>::to_vec)).collect()
    }

    /// How many [parts](Self::to_parts) it has.
    pub fn part_count(&self) -> usize {
        1 + self.each_page().count()
    }

    /// The header, which is everything but the names of the features.
    pub fn header(&self) -> &CatalogueHeader {
        &self.header
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote, in this release or an earlier one.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Self::from_vec(bytes.to_vec())
    }

    /// Does the same without copying the pages.
    pub fn from_vec(mut bytes: Vec<u8>) -> Result<Self> {
        let parts = match stored::split_version(&bytes) {
            (1, rest) => old_versions::convert_version_1(rest),
            (2, rest) => old_versions::convert_version_2(rest),
            (version, rest) => {
                let (header, pages) = CatalogueHeader::take(version, rest)?.ok_or_else(damaged)?;
                let header_bytes = bytes.len() - pages.len();
                bytes.drain(..header_bytes);
                Some((header, bytes))
            }
        };
        let (header, pages) = parts.ok_or_else(damaged)?;
        Self::new(header, pages)
    }

    /// The catalogue's part of a [`data_hash`]. It leaves out the read options and the names of a
    /// matrix's columns, so that the same rows in another format have the same digest.
    pub fn digest(&self) -> Digest {
        catalogue_digest(self.header.digest(), self.each_page().map(Digest::of))
    }

    /// The catalogue's part of a model's fingerprint. It covers all that [`digest`](Self::digest)
    /// does, which is the labels and all that gives a feature its value. It also covers the
    /// limits, and the names by which a row's cells are found: a table's columns', or a matrix's.
    pub fn prediction_digest(&self) -> Digest {
        catalogue_digest(self.header.prediction_digest(), self.each_page().map(Digest::of))
    }

    /// The stored bytes of each page, in order.
    fn each_page(&self) -> impl Iterator<Item = &[u8]> {
        let pages = Pages::new(self.shape().features);
        (0..pages.count()).map(move |page| pages.features_on(page)).map(|features| {
            let [start, end] = [features.start, features.end].map(|it| self.name_start(it));
            &self.pages[start..end]
        })
    }

    /// What training needs to know about the data.
    pub fn stats(&self) -> &DataStats {
        self.header.stats()
    }

    /// The size of the training data.
    pub fn shape(&self) -> Shape {
        self.stats().shape
    }

    /// The options that the training data was read with, to read later files in the same way.
    pub fn options(&self) -> &ReadOptions {
        &self.header.options
    }

    /// The label of each class. Labels that are integers come first, in numeric order, and the
    /// others follow in byte order.
    pub fn labels(&self) -> &[String] {
        &self.header.contents.labels
    }

    /// The class that has this label, or else its standard spelling.
    pub fn class_of(&self, label: impl AsRef<[u8]>) -> Option<u32> {
        let find = |label: &[u8]| self.class_by_label.get(&label_hash(label)).copied();
        find(label.as_ref()).or_else(|| {
            let label = str::from_utf8(label.as_ref()).ok().filter(|it| !it.is_empty())?;
            find(standard_label(label).as_bytes())
        })
    }

    /// The key of each feature. Keys mean the same in every catalogue, so they can match two
    /// models' features.
    pub fn feature_keys(&self) -> &[u64] {
        &self.keys
    }

    /// The index in the data of each numbered feature. Any [absences](Limit::absence) follow those features.
    pub fn indices(&self) -> &[u64] {
        let runs = (0..self.run_ends.len()).rev();
        &self.keys[..self.keys.len() - runs.take_while(|&run| self.header.is_absence(run)).count()]
    }

    /// The number of the feature that has this key.
    #[inline]
    pub fn feature_of(&self, key: u64) -> Option<u32> {
        self.feature_by_key().get(key, &self.keys)
    }

    /// Builds the table of keys now, so that the first query does not wait for it.
    pub fn prepare_for_queries(&self) {
        self.feature_by_key();
    }

    #[inline]
    fn feature_by_key(&self) -> &KeyIndex {
        self.feature_by_key.get(&self.keys)
    }

    fn run(&self, feature: u32) -> &FeatureRun {
        &self.header.contents.runs[self.run_of(feature)]
    }

    /// The index of the feature's [`FeatureRun`] in the header.
    #[inline]
    fn run_of(&self, feature: u32) -> usize {
        let first = self.landmarks[feature as usize / LANDMARK_SPACING].run as usize;
        first + self.run_ends[first..].iter().take_while(|&&end| end <= feature).count()
    }

    /// Where the feature's name starts in `pages`. For the one after the last, it is their end.
    fn name_start(&self, feature: u32) -> usize {
        let landmark = self.landmarks.get(feature as usize / LANDMARK_SPACING);
        let mut rest = &self.pages[landmark.map_or(self.pages.len(), |it| it.name_start)..];
        for _ in 0..feature as usize % LANDMARK_SPACING {
            take_name(&mut rest).expect("it was read when the catalogue was made");
        }
        self.pages.len() - rest.len()
    }

    fn groups(&self) -> Option<&FeatureGroups> {
        self.header.contents.groups.as_ref()
    }

    /// The number of training rows that have the feature, or `None` for a catalogue of version 1,
    /// which did not record it. For a bin of a number column it is an estimate.
    pub fn rows_with(&self, feature: u32) -> Option<u64> {
        Some(self.run(feature).rows).filter(|&rows| rows > 0)
    }

    /// Whether the model reads text or tables, and not numbered features.
    pub fn is_text(&self) -> bool {
        self.header.is_text()
    }

    /// The columns of a table that features are made from. There are none for numbered features.
    pub fn input_columns(&self) -> impl Iterator<Item = &str> {
        self.featuriser.inputs().iter().filter(|_| self.is_text()).map(|input| &*input.name)
    }

    /// The feature's name for people: `red cup` for words, `[ re]` for characters, `brand = Acme`,
    /// or `price near 9.5`. With several text columns, the column comes first, as in `title: red`.
    /// A numbered feature has the name that it was given, or else its index.
    pub fn feature_name(&self, feature: u32) -> String {
        self.feature(feature).name()
    }

    fn feature(&self, feature: u32) -> Feature<'_> {
        let (run, offset) = (self.run_of(feature), self.bin_of(feature));
        Feature {
            header: &self.header,
            run,
            offset: offset.unwrap_or(0),
            stored: self.term(feature),
        }
    }

    fn term(&self, feature: u32) -> &[u8] {
        let mut stored = &self.pages[self.name_start(feature)..];
        take_name(&mut stored).expect("it was read when the catalogue was made")
    }

    /// The feature's place among its number column's bins or its vector's numbers, if it is one.
    fn bin_of(&self, feature: u32) -> Option<u32> {
        let first = self.run_ends[..self.run_of(feature)].last().unwrap_or(&0);
        let is_bin = self.groups()?.is_by_place(self.run(feature).group);
        is_bin.then(|| feature - first)
    }

    /// Whether the feature is a number column's trend, which is zero for the column's average cell.
    pub fn is_trend(&self, feature: u32) -> bool {
        let group = self.run(feature).group;
        self.groups()
            .is_some_and(|it| it.has_trend(group) && self.bin_of(feature) == Some(it.bins(group)))
    }

    /// Whether the model was trained on a matrix whose columns have names, or has its parent's.
    pub fn has_index_names(&self) -> bool {
        self.header.has_index_names()
    }

    /// The names of that matrix's columns, in order.
    pub fn index_names(&self) -> impl Iterator<Item = &str> {
        self.header.index_names.iter()
    }

    fn index_named(&self, name: &str) -> Option<u64> {
        self.name_index().by_hash.get(&label_hash(name.as_bytes())).copied()
    }

    fn name_index(&self) -> &NameIndex {
        self.index_by_name.get_or_init(|| NameIndex {
            by_hash: self.index_names().map(|name| label_hash(name.as_bytes())).zip(0..).collect(),
            has_numbers: self.options().had_numbered_columns
                || self.index_names().any(|name| name.parse::<u64>().is_ok()),
        })
    }

    /// The fixed factor on a feature's value, which is 1 for a numbered one. For text it is
    /// the inverse document frequency. For a category or a bin it is at most 1, and is lower the
    /// more rows have the feature.
    pub fn idf(&self, feature: u32) -> f32 {
        self.feature(feature).idf()
    }

    /// About the most memory that [`from_bytes`](Self::from_bytes) takes, with its input, for data of
    /// this shape.
    pub fn reading_bytes(shape: Shape, stored_bytes: u64) -> u64 {
        2 * stored_bytes + CatalogueHeader::table_bytes(shape)
    }

    /// The approximate memory that the catalogue takes until it is used for queries.
    pub fn memory_bytes(&self) -> usize {
        self.header.memory_bytes() + self.pages.len()
    }

    /// The most memory that the first query adds, for the table of keys.
    pub fn query_memory_bytes(&self) -> u64 {
        KeyIndex::memory_bytes(self.shape().features.into())
    }

    /// Gives a row the numbers and the values that the model's weights apply to. It fails only if a
    /// text model is given numbered features, or the reverse.
    pub fn encode(&self, row: &RawRow) -> Result<EncodedRow> {
        if row.is_text() != self.is_text() {
            let (model, row) =
                if self.is_text() { ("text", "numbers") } else { ("numbers", "text") };
            return Err(Error::bad_input(format!("the model reads {model}, but was given {row}")));
        }
        let found = self.feature_by_key.find_all(&row.keys, &self.keys);
        let with_runs = found.iter().map(|it| it.map(|feature| (feature, self.run(feature))));
        let NumberedRow { mut features, mut values, .. } =
            self.number((&row.keys, &row.values, empty_joined(row)), with_runs);
        self.add_vectors(&row.vectors, &mut features, &mut values);
        let (class, counts) = (self.class_of(&row.label), self.count_values(row, &found));
        Ok(EncodedRow { class, features, values, counts })
    }

    /// Turns a row's keys into features. `found` has each key's feature and its run, if it has one.
    #[inline]
    fn number<'a>(
        &self,
        (keys, values, empty_joined): (&[u64], &[f32], u64),
        found: impl Iterator<Item = Option<(u32, &'a FeatureRun)>>,
    ) -> NumberedRow {
        let mut numbered = NumberedRow::with_capacity(keys.len());
        for ((&key, &value), found) in keys.iter().zip(values).zip(found) {
            if let Some((feature, &FeatureRun { group, factor, .. })) = found {
                let damping = self.groups().map_or(1.0, |groups| groups.damping(group, || key));
                numbered.push(feature, group, value * factor * damping);
            }
        }
        if let Some(groups) = self.groups() {
            groups.weigh(&mut numbered);
            let presence = self.header.text_presence();
            if !presence.is_empty() {
                if empty_joined != 0 {
                    groups.allow_for_joined_texts(&mut numbered, empty_joined, presence.start);
                }
                groups.allow_for_missing_text(&mut numbered, presence);
            }
        }
        self.clamp(&mut numbered.features, &mut numbered.values);
        numbered
    }

    /// Brings an encoded row within the model's limits. To do so again changes nothing.
    pub fn clamp(&self, features: &mut Vec<u32>, values: &mut Vec<f32>) {
        let limits = &self.stats().limits;
        // A feature that the row lacks is zero, which may be beyond its limit too.
        let mut sorted = Vec::new();
        if limits.iter().any(Limit::excludes_zero) {
            sorted.extend(features.iter().copied().zip(values.iter().copied()));
            sorted.sort_by_key(|&(feature, _)| feature);
        }
        let value_of =
            |feature| Some(sorted[sorted.binary_search_by_key(&feature, |it| it.0).ok()?].1);
        for limit in limits.iter().filter(|limit| limit.excludes_zero()) {
            let value = value_of(limit.feature);
            if value.is_none() {
                features.push(limit.feature);
                values.push(0.0);
            }
            if let Some(absence) = limit.absence
                && value.is_none_or(|value| value == 0.0)
                && value_of(absence).is_none()
            {
                features.push(absence);
                values.push(1.0);
            }
        }
        Limit::clamp(limits, features, values);
    }

    /// The most non-zeros that a row gets for what it lacks.
    pub fn most_filled_nonzeros(&self) -> usize {
        2 * self.stats().limits.iter().filter(|limit| limit.excludes_zero()).count()
            + self.header.text_presence().len()
    }

    /// Whether an encoded row has only what a row with no known feature gets.
    pub fn is_blank(&self, nonzeros: &[(u32, f32)]) -> bool {
        let limits = &self.stats().limits;
        nonzeros.iter().all(|&(feature, value)| {
            let mut zero = [0.0];
            Limit::clamp(limits, &[feature], &mut zero);
            (zero[0] != 0.0 && zero[0] == value)
                || self.header.text_presence().contains(&feature)
                || limits.iter().any(|it| it.absence == Some(feature))
        })
    }
}

impl CataloguePages for Catalogue {
    fn header(&self) -> &CatalogueHeader {
        &self.header
    }

    fn visit_pages(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.each_page().try_for_each(visit)
    }
}

/// The hash that identifies a data set, from the digests of its catalogue and of its example blocks
/// in order.
pub fn data_hash(catalogue: Digest, example_blocks: &[Digest]) -> Digest {
    let mut hasher = Hasher::default();
    hasher.update(b"rotamax data").update(&catalogue.0);
    for block in example_blocks {
        hasher.update(&block.0);
    }
    hasher.finish()
}

/// The joined texts that a `row` lacks. See [`rotamax_sources::Terms::empty_joined`].
fn empty_joined(row: &RawRow) -> u64 {
    row.text.as_ref().and_then(|it| it.empty_joined).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use rotamax_algorithm::ClassStats;

    use super::*;

    #[test]
    fn the_number_of_example_blocks_is_read_back_and_not_derived_again() {
        let shape = Shape { example_blocks: 7, ..Shape::new(10_000, 0, 0, 1) };
        assert_ne!(shape, Shape::new(10_000, 0, 0, 1));
        let stats = DataStats {
            shape,
            typical_norm: 1.0,
            long_norm: 1.0,
            mean_norm_ratio: 1.0,
            copies: Default::default(),
            former_collinearity: 0.0,
            whitening: Default::default(),
            blank_rows: Default::default(),
            earlier_rows: Vec::new(),
            copy_kind: None,
            text_columns: Default::default(),
            number_features: Vec::new(),
            tried: Default::default(),
            seen_spreads: Vec::new(),
            vectors: Vec::new(),
            muted: None,
            limits: Vec::new(),
            unclamped_ratios: Vec::new(),
            summaries: Vec::new(),
            row_length: 0.0,
            has_bins: false,
            table: Vec::new(),
            classes: vec![ClassStats::new("a", 10_000, 10_000.0)],
            columns: Vec::new(),
            frequency_steps: Vec::new(),
        };
        let (labels, term_counts) = (vec!["a".into()], TermCounts::default());
        let contents = Contents { stats, labels, groups: None, runs: Vec::new(), term_counts };
        let header = CatalogueHeader {
            options: Default::default(),
            index_names: Default::default(),
            inherited: Default::default(),
            contents,
            column_types: Vec::new(),
            sketches: Vec::new(),
            row_sample: Default::default(),
            row_set: Default::default(),
            has_earlier_blocks: false,
            hash_of_rows: None,
        };
        assert_eq!(Catalogue::from_bytes(&header.to_bytes()).unwrap().shape(), shape);
    }
}
