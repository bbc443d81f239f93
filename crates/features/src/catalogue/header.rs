//! The part of a catalogue that does not grow with the number of terms.
//!
//! A stored catalogue is its header followed by its pages, which hold the names of the features.
//! Ingest makes each of these parts in a task of its own, so no node needs the whole.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use foldhash::HashMap;
use rotamax_algorithm::{
    ClassStats, Column, ColumnSummary, DataStats, InheritedColumns, Limit, MAX_EXAMPLE_BLOCKS,
    MutedColumns, Shape, varint,
};
use rotamax_base::{Digest, Error, FormatVersion, Hasher, Result};
use serde::{Deserialize, Serialize};

use super::periods::PeriodMatches;
use crate::featuriser::{FeatureGroups, Featuriser};
use rotamax_sources::{
    LabelHash, Names, ReadOptions, label_hash, quoted_label, rounded_label, without_idle_zeros,
    without_needless_quotes,
};

/// The stored form starts with this, and then with one byte for its version.
pub(super) const MARK: &[u8] = b"rotamax catalogue ";
pub(super) const VERSION: FormatVersion =
    FormatVersion::new("the catalogue of labels and features", 3);

/// This key is added to the stored options of every model that does not have
/// [`ReadOptions::rounds_numbers`]. Earlier models have that without saying so.
const EXACT_NUMBERS: &str = "exact_numbers";
/// The same, for [`ReadOptions::raw_cells`].
const DECODED_CELLS: &str = "decoded_cells";
/// The same, for [`ReadOptions::raw_fields`].
const DECODED_FIELDS: &str = "decoded_fields";
/// Every model stores this option, unless it has [`ReadOptions::is_from_draft`].
const STORED_SINCE_DRAFT: &str = "had_numbered_columns";
/// This key is added to the stored options if the stored names are [`Inherited`].
const INHERITED: &str = "inherited";
/// These options are stored only if they are set, so that an earlier catalogue keeps its bytes.
const OMITTED_OPTIONS: [&str; 5] = [
    "\"had_values\":false,",
    "\"indexed_width\":0,",
    "\"matrix_width\":0,",
    "\"numbered_table\":null,",
    "\"trusted_lines\":0,",
];

/// This key is added to the stored options if [`DataStats::limits`] follow the rest of the header. A program that
/// does not know the key refuses the model.
const HAS_LIMITS: &str = "has_limits";

/// A page has this many features, unless that would make more than [`MOST_PAGES`] pages.
const PAGE_FEATURES: u32 = 1 << 16;
const MOST_PAGES: u32 = 256;

/// The memory that a feature takes in addition to its name, for the name's offset, its key and its
/// run.
const FEATURE_BYTES: usize = 8 + 8 + 4;
/// The memory that a label, or the name of a matrix's column, takes in addition to its text.
const LABEL_BYTES: usize = 128;

/// Everything in a catalogue except the names of its features.
#[derive(Clone, Debug)]
pub struct CatalogueHeader {
    /// The options with which the rows were read.
    pub options: ReadOptions,
    /// The name of each index, if the rows came from a matrix whose columns have names.
    pub index_names: Names,
    /// What a warm start has taken over from its parent.
    pub inherited: Inherited,
    /// What ingest found in the rows.
    pub contents: Contents,
}

/// What a model has taken from the names of its parent's columns.
#[derive(Clone, Debug, Default)]
pub enum Inherited {
    #[default]
    Nothing,
    /// They are its own `index_names`.
    Names,
    /// They may not be true of its indices. They only serve to refuse a table that has them.
    Order(Names),
}

/// The part of a header that depends only on the rows, and not on the files that they came in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    /// The statistics from which training takes its settings.
    #[serde(with = "StoredStats")]
    pub stats: DataStats,
    /// The label of each class.
    pub labels: Vec<String>,
    /// How text and tables become features. It is `None` for numbered features.
    pub groups: Option<FeatureGroups>,
    /// Describes every feature, in order. Common features come first, so that the weights which
    /// most rows touch lie together.
    pub runs: Vec<FeatureRun>,
    /// How many terms the rows had, and how many were kept.
    pub term_counts: TermCounts,
}

/// The form in which a catalogue stores its [`DataStats`]. Saved models' fingerprints cover it, so it
/// must not change.
#[derive(Serialize, Deserialize)]
#[serde(remote = "DataStats")]
struct StoredStats {
    shape: Shape,
    typical_norm: f64,
    #[serde(skip)]
    long_norm: f64,
    row_length: f64,
    has_bins: bool,
    classes: Vec<ClassStats>,
    columns: Vec<Column>,
    #[serde(skip)]
    muted: Option<MutedColumns>,
    #[serde(skip)]
    limits: Vec<Limit>,
    #[serde(skip)]
    unclamped_ratios: Vec<(u32, f32)>,
    #[serde(skip)]
    summaries: Vec<ColumnSummary>,
    frequency_steps: Vec<u32>,
}

/// Features with consecutive numbers that are in the same group and in equally many rows.
/// Describing them together keeps the header small.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeatureRun {
    /// The number of features in the run.
    pub features: u32,
    /// The features' group, which is 0 for numbered features.
    pub group: u16,
    /// The number of rows that have each feature. For the bins of a number column it is an
    /// estimate. Version 1 did not record it, and has 0.
    pub rows: u64,
    /// The features' [`FeatureGroups::term_factor`].
    pub factor: f32,
}

/// How many terms the training data had. Catalogues before version 3 have zeros.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermCounts {
    /// The number of distinct terms.
    pub distinct: u64,
    /// For each group, how many times a row had one of its terms, and how many of those times the
    /// term would have been unknown to a model that was trained on all the other rows.
    pub occurrences: BTreeMap<u16, (u64, u64)>,
}

impl CatalogueHeader {
    /// The stored form, which starts with its version. The options are JSON, so that a model stays
    /// readable when an option is added.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut options = serde_json::to_string(&self.options).expect("the options are plain data");
        if !self.options.rounds_numbers {
            options.insert_str(1, &format!("\"{EXACT_NUMBERS}\":true,"));
        }
        if !self.options.raw_cells {
            options.insert_str(1, &format!("\"{DECODED_CELLS}\":true,"));
        }
        if !self.options.has_raw_fields() {
            options.insert_str(1, &format!("\"{DECODED_FIELDS}\":true,"));
        }
        match self.inherited {
            Inherited::Nothing => {}
            Inherited::Names => options.insert_str(1, &format!("\"{INHERITED}\":\"names\",")),
            Inherited::Order(_) => options.insert_str(1, &format!("\"{INHERITED}\":\"order\",")),
        }
        if !self.stats().limits.is_empty() {
            options.insert_str(1, &format!("\"{HAS_LIMITS}\":true,"));
        }
        let options = OMITTED_OPTIONS.iter().fold(options, |all, unset| all.replace(unset, ""));
        let start = [MARK, &[VERSION.number() as u8]].concat();
        let bytes = postcard::to_extend(&(options, self.stored_names(), &self.contents), start);
        self.append_limits(bytes.expect("a header is plain data"))
    }

    /// Appends the limits to `bytes`, if there are any.
    fn append_limits(&self, bytes: Vec<u8>) -> Vec<u8> {
        match &self.stats().limits[..] {
            [] => bytes,
            limits => postcard::to_extend(limits, bytes).expect("limits are plain data"),
        }
    }

    /// Turns a data set's header into that of a model, which has all the data's limits or none. See
    /// [`rotamax_algorithm::Config::has_limits`].
    #[must_use]
    pub fn keeping_limits(mut self, has_limits: bool) -> Self {
        self.contents.stats.limits.retain(|_| has_limits);
        self
    }

    /// Turns a data set's header into that of a warm start's model, which passes on what it has inherited.
    pub fn inherit_columns(&mut self, inherited: &InheritedColumns) {
        Column::replace(&mut self.contents.stats.columns, inherited.columns.iter().copied());
        Limit::replace(&mut self.contents.stats.limits, inherited.limits.iter().copied());
    }

    /// Turns the header of another job's data set into that of a model which remembers these columns.
    pub fn remember_columns(&mut self, columns: &rotamax_sources::ModelColumns) {
        let is_text = self.is_text();
        columns.apply_to(&mut self.options, is_text);
    }

    /// How many features are in at least this many rows. They have the lowest numbers.
    pub fn features_in(&self, rows: u64) -> u32 {
        self.contents.runs.iter().take_while(|run| run.rows >= rows).map(|run| run.features).sum()
    }

    /// The names of its indices, or else those of its parent's columns.
    pub(super) fn stored_names(&self) -> &Names {
        match &self.inherited {
            Inherited::Order(names) => names,
            Inherited::Nothing | Inherited::Names => &self.index_names,
        }
    }

    /// Reads what follows the version in [`to_bytes`](Self::to_bytes), and returns what is left.
    pub(super) fn take(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let ((options, names, mut contents), mut rest): ((_, _, Contents), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let mut keys: serde_json::Map<_, _> = serde_json::from_str(options).ok()?;
        if keys.remove(HAS_LIMITS).is_some() {
            (contents.stats.limits, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        let rounds_numbers = keys.remove(EXACT_NUMBERS).is_none();
        let raw_cells = keys.remove(DECODED_CELLS).is_none();
        let raw_fields = keys.remove(DECODED_FIELDS).is_none();
        let (index_names, inherited) = match keys.remove(INHERITED) {
            None => (names, Inherited::Nothing),
            Some(kind) if kind == "names" => (names, Inherited::Names),
            Some(kind) if kind == "order" => (Names::default(), Inherited::Order(names)),
            Some(_) => return None,
        };
        let is_from_draft = !keys.contains_key(STORED_SINCE_DRAFT);
        let stored = serde_json::from_value(keys.into()).ok()?;
        let options =
            ReadOptions { rounds_numbers, raw_cells, raw_fields, is_from_draft, ..stored };
        Some((Self { options, index_names, inherited, contents }, rest))
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (&version, rest) =
            bytes.strip_prefix(MARK).and_then(<[u8]>::split_first).ok_or_else(damaged)?;
        VERSION.check(version.into())?;
        match Self::take(rest) {
            Some((header, [])) if header.is_sound() => Ok(header),
            _ => Err(damaged()),
        }
    }

    /// The most memory that reading a header takes, with its stored bytes and with the tables in
    /// which its labels and the names of its indices are looked up.
    pub fn most_memory_bytes(classes: u32, stored_bytes: u64) -> u64 {
        4 * stored_bytes + 96 * u64::from(classes)
    }

    /// For each of `parent`'s classes, the class here that has the same label, as the parent reads
    /// it. If it reads several labels as one, the class with the most rows is the match.
    pub fn match_classes(&self, parent: &Self) -> Vec<Option<u32>> {
        let mut parent_classes = parent.class_by_label();
        if parent.options.has_raw_fields() && !self.options.has_raw_fields() {
            for (class, label) in (0..).zip(&parent.contents.labels) {
                if let Some(bare) = without_needless_quotes(label) {
                    parent_classes.entry(label_hash(bare.as_bytes())).or_insert(class);
                }
            }
        }
        let mut matches = vec![None; parent.contents.labels.len()];
        let find = |label: &str| parent_classes.get(&label_hash(label.as_bytes())).copied();
        let rank = |&class: &u32| (self.stats().classes[class as usize].rows, Reverse(class));
        let is_decoded = !self.options.raw_cells;
        for (class, label) in (0..).zip(&self.contents.labels) {
            let found =
                find(label).or_else(|| find(&self.rounded_for(parent, label)?)).or_else(|| {
                    find(&quoted_label(label).filter(|_| is_decoded && label.contains('"'))?)
                });
            if let Some(parent_class) = found {
                let matched = &mut matches[parent_class as usize];
                *matched = matched.iter().copied().chain([class]).max_by_key(rank);
            }
        }
        let [ours, theirs] =
            [self, parent].map(|it| it.options.keeps_ordinals(it.options.label_name()));
        if theirs && !ours && matches.iter().all(Option::is_none) {
            let (classes, mut periods) = (self.class_by_label(), PeriodMatches::default());
            for (class, label) in (0..).zip(&parent.contents.labels) {
                periods.add(label, class, |it| classes.get(&label_hash(it.as_bytes())).copied());
            }
            periods.best().into_iter().for_each(|(class, old)| matches[old as usize] = Some(class));
        }
        matches
    }

    /// The name that `parent` has for one of the labels or categories here, if it rounds it to another.
    pub(super) fn rounded_for(&self, parent: &Self, name: &str) -> Option<String> {
        (parent.options.rounds_numbers && !self.options.is_early).then(|| rounded_label(name))?
    }

    /// Builds the table that finds a class by the hash of its label.
    pub(super) fn class_by_label(&self) -> HashMap<LabelHash, u32> {
        let labels = &self.contents.labels;
        let label_keys = labels.iter().map(|label| label_hash(label.as_bytes()));
        // An old model may have a class `101.0`, which is now read as `101`.
        let is_old = |label: &str| self.options.untyped_cells || without_idle_zeros(label) != label;
        let respelt = labels.iter().zip(0..).filter(|(label, _)| is_old(label));
        let respelt = respelt.map(|(label, class)| {
            (label_hash(rotamax_sources::standard_label(label).as_bytes()), class)
        });
        respelt.chain(label_keys.zip(0..)).collect()
    }

    /// See [`crate::Catalogue::is_text`].
    pub fn is_text(&self) -> bool {
        self.contents.groups.is_some()
    }

    /// See [`crate::Catalogue::has_index_names`].
    pub fn has_index_names(&self) -> bool {
        !self.index_names.is_empty()
    }

    /// See [`crate::Catalogue::labels`].
    pub fn labels(&self) -> &[String] {
        &self.contents.labels
    }

    /// See [`crate::Catalogue::options`].
    pub fn options(&self) -> &ReadOptions {
        &self.options
    }

    /// The key of the feature that has this name, and is at this offset in the run with this
    /// number.
    pub(super) fn key_of(&self, run: usize, offset: u32, name: &[u8]) -> u64 {
        let group = self.contents.runs[run].group;
        match &self.contents.groups {
            Some(groups) if groups.bins(group) > 0 => groups.bin_key(group, offset),
            Some(groups) => groups.term_key(group, name),
            None => index_named(name),
        }
    }

    /// What training needs to know about the data.
    pub fn stats(&self) -> &DataStats {
        &self.contents.stats
    }

    /// What a whole catalogue takes for its features and labels, beside their names.
    pub(super) fn table_bytes(shape: Shape) -> u64 {
        FEATURE_BYTES as u64 * u64::from(shape.features)
            + LABEL_BYTES as u64 * u64::from(shape.classes)
    }

    /// The memory that the whole catalogue takes, except for its pages.
    pub fn memory_bytes(&self) -> usize {
        let Contents { stats, labels, runs, .. } = &self.contents;
        let names = labels.iter().map(|label| &**label).chain(self.stored_names().iter());
        let labels: usize = names.map(|name| name.len() + LABEL_BYTES).sum();
        let tables = size_of_val(&runs[..])
            + size_of_val(&stats.columns[..])
            + size_of_val(&stats.summaries[..])
            + size_of_val(&stats.limits[..]);
        labels + tables + FEATURE_BYTES * stats.shape.features as usize
    }

    /// The header's part of [`crate::Catalogue::digest`].
    pub fn digest(&self) -> Digest {
        Digest::of(&postcard::to_stdvec(&self.contents).expect("a header is plain data"))
    }

    /// The header's part of [`crate::Catalogue::prediction_digest`].
    pub fn prediction_digest(&self) -> Digest {
        let featuriser = Featuriser::new(&self.options);
        let inputs = featuriser.inputs().iter().filter(|_| self.contents.groups.is_some());
        let columns = Vec::from_iter(inputs.map(|input| &input.name));
        let parts = postcard::to_stdvec(&(self.digest(), columns, &self.index_names));
        Digest::of(&self.append_limits(parts.expect("names are plain data")))
    }

    /// Whether queries are read as the [`prediction_digest`](Self::prediction_digest) implies. They
    /// are read by the options, which the digest does not hold, so those must give the groups of
    /// features that it does hold. No model that has a digest reads untyped cells.
    pub fn reads_as_its_digest_implies(&self) -> bool {
        let (groups, featuriser) = (&self.contents.groups, Featuriser::new(&self.options));
        !self.options.untyped_cells && groups.as_ref().is_none_or(|it| it.are_made_by(&featuriser))
    }

    /// Whether a header that was read from bytes agrees with itself.
    pub(super) fn is_sound(&self) -> bool {
        let Contents { stats, labels, groups, runs, .. } = &self.contents;
        let shape = stats.shape;
        let run_is_sound = |run: &FeatureRun| match groups {
            Some(groups) if usize::from(run.group) < groups.len() => {
                [0, run.features].contains(&groups.bins(run.group))
            }
            Some(_) => false,
            None => run.group == 0,
        };
        [labels.len(), stats.classes.len()] == [shape.classes as usize; 2]
            && stats.columns.iter().all(|column| column.is_sound(shape.features))
            && Limit::are_sound(&stats.limits, shape.features)
            && (1..=MAX_EXAMPLE_BLOCKS).contains(&shape.example_blocks.into())
            && groups.as_ref().is_none_or(FeatureGroups::is_sound)
            && runs.iter().all(run_is_sound)
            && runs.iter().map(|run| u64::from(run.features)).sum::<u64>()
                == u64::from(shape.features)
            && self.options.validate().is_ok()
    }
}

/// Appends a run to a list of them, and joins it to the last if their features are alike.
pub fn push_run(runs: &mut Vec<FeatureRun>, run: FeatureRun) {
    match runs.last_mut() {
        Some(last) if *last == (FeatureRun { features: last.features, ..run }) => {
            last.features += run.features;
        }
        _ if run.features > 0 => runs.push(run),
        _ => {}
    }
}

/// [`DataStats::frequency_steps`] for the features in these runs.
pub fn frequency_steps(runs: &[FeatureRun]) -> Vec<u32> {
    let at_least = |rows: u64| runs.iter().take_while(move |run| run.rows >= rows);
    (0..32).map(|power| at_least(1 << power).map(|run| run.features).sum()).collect()
}

/// Joins one of a header's digests with those of all the pages, in order.
pub fn catalogue_digest(header: Digest, pages: impl IntoIterator<Item = Digest>) -> Digest {
    let mut hasher = Hasher::default();
    hasher.update(b"rotamax catalogue").update(&header.0);
    for page in pages {
        hasher.update(&page.0);
    }
    hasher.finish()
}

/// How the features of a catalogue are cut into pages.
///
/// A page is the names of its features, in order, each after its length. A term's name is its text,
/// a numbered feature's is the bytes of its index, and a bin's is empty.
#[derive(Clone, Copy, Debug)]
pub struct Pages {
    features: u32,
    page_features: u32,
}

impl Pages {
    /// The pages of a catalogue that has `features` features.
    pub fn new(features: u32) -> Self {
        Self { features, page_features: features.div_ceil(MOST_PAGES).max(PAGE_FEATURES) }
    }

    /// How many pages there are.
    pub fn count(self) -> u32 {
        self.features.div_ceil(self.page_features)
    }

    /// The features on one page.
    pub fn features_on(self, page: u32) -> Range<u32> {
        let start = page * self.page_features;
        start..start.saturating_add(self.page_features).min(self.features)
    }

    /// The page that a feature is on.
    pub fn page_of(self, feature: u32) -> u32 {
        feature / self.page_features
    }
}

/// Reads a catalogue's pages in order, and keeps its place among the header's runs.
#[derive(Default)]
pub(super) struct PageReader {
    run: usize,
    offset: u32,
}

impl PageReader {
    /// Calls `visit` with the number of each feature's run, its offset in that run, and its name.
    pub fn read(
        &mut self,
        header: &CatalogueHeader,
        mut page: &[u8],
        mut visit: impl FnMut(usize, u32, &[u8]),
    ) -> Result<()> {
        while !page.is_empty() {
            let run = header.contents.runs.get(self.run).ok_or_else(damaged)?;
            if self.offset == run.features {
                *self = Self { run: self.run + 1, offset: 0 };
                continue;
            }
            visit(self.run, self.offset, take_name(&mut page)?);
            self.offset += 1;
        }
        Ok(())
    }
}

/// Appends a name to a page, preceded by its length.
pub fn write_name(page: &mut Vec<u8>, name: &[u8]) {
    varint::write(page, name.len() as u64);
    page.extend_from_slice(name);
}

/// Takes what [`write_name`] wrote off the front of `bytes`.
#[inline]
pub fn take_name<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let (name, rest) = postcard::take_from_bytes(bytes).map_err(|_| damaged())?;
    *bytes = rest;
    Ok(name)
}

/// The name of a numbered feature: the little-endian bytes of its index, without the high zeros.
pub fn index_name(index: &[u8; 8]) -> &[u8] {
    &index[..8 - u64::from_le_bytes(*index).leading_zeros() as usize / 8]
}

/// Undoes [`index_name`].
pub(super) fn index_named(name: &[u8]) -> u64 {
    name.iter().rev().fold(0, |index, &byte| index << 8 | u64::from(byte))
}

pub(super) fn damaged() -> Error {
    Error::damaged("the catalogue of labels and features is damaged")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_any_length_and_indices_of_any_size_come_back() {
        let (names, mut page) = ([0, 1, 127, 128, 70_000].map(|n| vec![b'x'; n]), Vec::new());
        names.iter().for_each(|name| write_name(&mut page, name));
        let mut rest = &page[..];
        names.iter().for_each(|name| assert_eq!(take_name(&mut rest).unwrap(), name));
        assert!(rest.is_empty());
        for index in [0, 1, 255, 256, 1 << 40, u64::MAX] {
            assert_eq!(index_named(index_name(&index.to_le_bytes())), index);
        }
    }

    #[test]
    fn the_pages_cover_every_feature_once() {
        for features in [0, 1, PAGE_FEATURES, PAGE_FEATURES + 1, 30_000_001, u32::MAX] {
            let (pages, mut end) = (Pages::new(features), 0);
            for page in 0..pages.count() {
                let range = pages.features_on(page);
                assert_eq!((range.start, pages.page_of(range.end - 1)), (end, page));
                end = range.end;
            }
            assert!(end == features && pages.count() <= MOST_PAGES);
        }
    }
}
