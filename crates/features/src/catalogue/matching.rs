//! Which features of one model are which features of another.
//!
//! Features that were made from text or a table are matched by column and term. Numbered features
//! are matched by name if both models have names, and otherwise by index. A vectoriser that is
//! fitted again gives the same indices new meanings, so indices are checked before they are
//! trusted.

use std::{
    borrow::{Borrow, Cow},
    hash::BuildHasher,
};

use foldhash::{HashMap, fast::FixedState};
use hashbrown::HashTable;
use rotamax_algorithm::Shape;
use rotamax_base::{Error, Result};

use super::{
    Catalogue, CatalogueHeader,
    header::{Inherited, damaged},
    pages::{PageReader, Pages, index_named},
};
use crate::featuriser::cut_as_before;
use rotamax_sources::{Names, composed};

/// Stands for a feature of the parent model that the new data does not have.
pub const NO_MATCH: u32 = u32::MAX;

/// When two numberings are compared, a feature counts only if both data sets should have it in at
/// least this many rows.
pub(super) const LEAST_EXPECTED_ROWS: f64 = 8.0;
/// A feature has *moved* if its index is this many times rarer in the other data set than expected.
const MOVED_RATIO: f64 = 4.0;
/// With fewer features that count than this, two numberings are assumed to agree.
const FEWEST_SHARED_TERMS: usize = 10;
/// Two numberings differ if the features that moved have more than this share of the non-zeros that
/// count.
const MOVED_SHARE: f64 = 1.0 / 3.0;

/// Turns the indices of rows that were made for one model into those of another.
#[derive(Clone, Debug)]
pub(crate) struct Renumbering(HashMap<u64, u64>);

impl Renumbering {
    /// Rewrites a row's indices. An index whose name the target model lacks becomes `u64::MAX`,
    /// which matches no feature.
    pub(crate) fn apply(&self, keys: &mut [u64]) {
        keys.iter_mut().for_each(|key| *key = self.0.get(key).copied().unwrap_or(u64::MAX));
    }
}

/// Finds the features that a warm start (the child) takes from its parent, with one page of either
/// catalogue in memory at a time.
///
/// Give it all of the child's pages in order, then all of the parent's, and then call
/// [`finish`](Self::finish). To save memory, give it only some of the child's pages, then all of the
/// parent's, and go on with the next after [`begin_pass`](Self::begin_pass).
pub struct FeatureMatcher<H> {
    child: H,
    parent: H,
    child_pages: PageReader,
    parent_pages: PageReader,
    /// The first of the child's features in this pass.
    first_feature: u32,
    /// The key of each of the child's features from there on. A term's is that of its [`shared_spelling`].
    child_keys: Vec<u64>,
    /// The places in that list, by the hashes of their keys.
    child_features: HashTable<u32>,
    /// The child's indices, by the hashes of their names. It is empty unless features are matched
    /// by name.
    child_indices: HashTable<u32>,
    /// For each of the parent's features, the child's feature or [`NO_MATCH`].
    matches: Vec<u32>,
    /// How many of the parent's features have been read in this pass.
    matched: usize,
}

fn hash(value: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(value)
}

/// Returns the name by which a term of `own` is matched with the terms of `other`. If only one of them
/// has [`rotamax_sources::ReadOptions::uncomposed_text`], that one's terms are composed, and the
/// other's words are cut as that one would cut them.
fn shared_spelling<'a>(
    own: &CatalogueHeader,
    other: &CatalogueHeader,
    group: u16,
    name: &'a [u8],
) -> Cow<'a, [u8]> {
    let (Some(groups), false) = (&own.contents.groups, name.is_ascii()) else { return name.into() };
    let respelt = match (own.options.uncomposed_text, other.options.uncomposed_text) {
        (true, false) => str::from_utf8(name).ok().map(|it| composed(it).into_owned()),
        (false, true) if groups.is_words(group) => Some(cut_as_before(name)),
        _ => None,
    };
    respelt.map_or(name.into(), |it| it.into_bytes().into())
}

/// Returns the indices of `names`, by the hashes of the names.
fn indices_by_name(names: &Names) -> HashTable<u32> {
    let (mut indices, hash_name) =
        (HashTable::with_capacity(names.len()), |&index: &u32| hash(names.get(index as usize)));
    for index in 0..names.len() as u32 {
        indices.insert_unique(hash_name(&index), index, hash_name);
    }
    indices
}

fn features_of_a_pass(shape: Shape, passes: u32) -> usize {
    let pages = Pages::new(shape.features);
    let largest = (0..pages.count()).map(|page| pages.features_on(page).len()).max().unwrap_or(0);
    (pages.count().div_ceil(passes) as usize * largest).min(shape.features as usize)
}

impl FeatureMatcher<CatalogueHeader> {
    /// More passes than this would save no memory, because [`Self::finish`] takes as much as one does.
    pub const MOST_PASSES: u32 = 5;

    /// An upper bound on the memory that a matcher takes for data of these shapes, without the
    /// headers or a page, if the child's pages are shared evenly among this many passes.
    pub fn most_memory_bytes(child: Shape, parent: Shape, passes: u32) -> u64 {
        // Each of the child's features has a key, and up to 16/7 slots of 5 bytes in the hash
        // table.
        (8 + 12) * features_of_a_pass(child, passes) as u64 + 4 * u64::from(parent.features)
    }
}

impl<H: Borrow<CatalogueHeader>> FeatureMatcher<H> {
    /// Starts to match the catalogues that have these headers, in this many passes.
    pub fn new(child: H, parent: H, passes: u32) -> Self {
        let (names, parent_names) = (&child.borrow().index_names, &parent.borrow().index_names);
        // Names that the child has from its parent are no evidence that their indices agree.
        let by_name = !parent_names.is_empty()
            && !child.borrow().options.same_indices
            && matches!(child.borrow().inherited, Inherited::Nothing);
        let child_indices = if by_name { indices_by_name(names) } else { HashTable::new() };
        let features = |header: &H| header.borrow().stats().shape.features as usize;
        let at_once = features_of_a_pass(child.borrow().stats().shape, passes);
        Self {
            first_feature: 0,
            child_pages: PageReader::default(),
            parent_pages: PageReader::default(),
            child_keys: Vec::with_capacity(at_once),
            child_features: HashTable::with_capacity(at_once),
            child_indices,
            matched: 0,
            matches: Vec::with_capacity(features(&parent)),
            child,
            parent,
        }
    }

    /// Forgets the child's pages so far, and expects the parent's again from the first.
    pub fn begin_pass(&mut self) {
        self.first_feature += self.child_keys.len() as u32;
        self.child_keys.clear();
        self.child_features.clear();
        (self.parent_pages, self.matched) = Default::default();
    }

    /// Takes the next of the child's pages, or several of them end to end.
    pub fn add_child_page(&mut self, page: &[u8]) -> Result<()> {
        let Self { child, parent, child_keys: keys, child_features, .. } = self;
        let (child, parent) = ((*child).borrow(), (*parent).borrow());
        self.child_pages.read(child, page, |run, offset, name| {
            let name = shared_spelling(child, parent, child.contents.runs[run].group, name);
            let (feature, key) = (keys.len() as u32, child.key_of(run, offset, &name));
            keys.push(key);
            // If the parent reads several terms as one, the commonest comes first and stays.
            let key_of = |&feature: &u32| keys[feature as usize];
            let entry =
                child_features.entry(hash(key), |it| key_of(it) == key, |it| hash(key_of(it)));
            entry.or_insert(feature);
        })
    }

    /// Takes the next of the parent's pages. The child's pages of this pass must have been added.
    pub fn add_parent_page(&mut self, page: &[u8]) -> Result<()> {
        let (child, parent) = (self.child.borrow(), self.parent.borrow());
        let feature_of = |key: u64| {
            let has_key = |&feature: &u32| self.child_keys[feature as usize] == key;
            self.child_features.find(hash(key), has_key).map(|place| self.first_feature + place)
        };
        let groups = child.contents.groups.as_ref().zip(parent.contents.groups.as_ref());
        let child_groups =
            groups.map(|(new, old)| new.matches_for(&child.options, (old, &parent.options)));
        let counterpart = |old_run: usize, offset: u32, name: &[u8]| match groups {
            Some((new, old)) => {
                let old_group = parent.contents.runs[old_run].group;
                let group = child_groups.as_ref()?[usize::from(old_group)]?;
                if let Some(old_basis) = parent.basis_of_run(old_run) {
                    let run = child.contents.runs.iter().rposition(|run| run.group == group)?;
                    let place = child.basis_of_run(run)?.place_of(old_basis, offset)?;
                    return feature_of(new.bin_key(group, place));
                }
                if old.bins(old_group) == 0 {
                    return feature_of(new.term_key(group, name));
                }
                let bin = new.matching_bin(group, old, (old_group, offset))?;
                Some(feature_of(new.bin_key(group, 0))? + bin)
            }
            None if child.is_text() || parent.is_text() => None,
            None if self.child_indices.is_empty() => {
                feature_of(parent.key_of(old_run, offset, name))
            }
            None => {
                let names = &parent.index_names;
                let index = Some(index_named(name) as usize).filter(|&it| it < names.len())?;
                let has_name = |&it: &u32| child.index_names.get(it as usize) == names.get(index);
                let index = *self.child_indices.find(hash(names.get(index)), has_name)?;
                feature_of(parent.key_of_index(old_run, index.into()))
            }
        };
        self.parent_pages.read(parent, page, |run, offset, name| {
            if self.matched == self.matches.len() {
                self.matches.push(NO_MATCH);
            }
            if self.matches[self.matched] == NO_MATCH {
                let group = parent.contents.runs[run].group;
                let found = counterpart(run, offset, &shared_spelling(parent, child, group, name));
                self.matches[self.matched] = found.unwrap_or(NO_MATCH);
            }
            self.matched += 1;
        })
    }

    /// Returns, for each of the parent's features, the child's feature or [`NO_MATCH`].
    ///
    /// It fails if none matches, or if the two evidently number their features differently.
    pub fn finish(self) -> Result<Vec<u32>> {
        let Self { child, parent, child_keys, child_features, child_indices, mut matches, .. } =
            self;
        let (child, parent) = (child.borrow(), parent.borrow());
        let features = [child, parent].map(|header| header.stats().shape.features as usize);
        if [self.first_feature as usize + child_keys.len(), self.matched] != features {
            return Err(damaged());
        }
        drop((child_keys, child_features));
        // If the parent has several spellings of one term, the commonest comes first and stays.
        let mut is_taken = vec![false; features[0]];
        for feature in matches.iter_mut().filter(|feature| **feature != NO_MATCH) {
            if std::mem::replace(&mut is_taken[*feature as usize], true) {
                *feature = NO_MATCH;
            }
        }
        drop(is_taken);
        let is_by_index = !child.is_text() && !parent.is_text() && child_indices.is_empty();
        if is_by_index && !child.options.same_indices {
            let order = check_order(&child.index_names, &parent.inherited);
            let is_added = !child.stats().earlier_rows.is_empty();
            order.and_then(|()| check_numbering(child, parent, (&matches, is_added))).map_err(
                |error| {
                    let advice = "If the indices do mean the same, pass --same-indices";
                    Error::bad_input(format!("{error}. {advice}"))
                },
            )?;
        }
        if matches.iter().all(|&feature| feature == NO_MATCH) {
            return Err(Error::bad_input(
                "the parent model has none of the data's features; check that both read the \
                 same columns, or train without --warm-start",
            ));
        }
        Ok(matches)
    }
}

impl Catalogue {
    /// Finds the features that a warm start takes from `parent`. See [`FeatureMatcher::finish`] for
    /// the result.
    pub fn match_features(&self, parent: &Self) -> Result<Vec<u32>> {
        let mut matcher = FeatureMatcher::new(&self.header, &parent.header, 1);
        matcher.add_child_page(&self.pages)?;
        matcher.add_parent_page(&parent.pages)?;
        matcher.finish()
    }

    /// Returns the renumbering that rows which were made for the model `other` need before this
    /// model can score them, or `None` if they can be scored as they are.
    ///
    /// It fails if the numbering evidently differs and there are no names to match features by.
    pub(crate) fn renumbering_from(&self, other: &Self) -> Result<Option<Renumbering>> {
        if self.is_text() || other.is_text() {
            return Ok(None);
        }
        if let Some(renumbering) = self.renumbering_by_names(other) {
            return Ok(Some(renumbering));
        }
        let matches = other.keys.iter().map(|&key| self.feature_of(key).unwrap_or(NO_MATCH));
        check_numbering(&self.header, &other.header, (&Vec::from_iter(matches), false))
            .map(|()| None)
    }

    pub(crate) fn renumbering_by_names(&self, other: &Self) -> Option<Renumbering> {
        let names = (0..).zip(other.index_names());
        let pairs = names.filter_map(|(index, name)| Some((index, self.index_named(name)?)));
        let have_names = [self, other].iter().all(|it| it.has_index_names() && !it.is_text());
        have_names.then(|| Renumbering(pairs.collect()))
    }
}

/// Refuses to match columns by index if the parent has no names, but an earlier model had these
/// `names` elsewhere. Python's `check_order` says so sooner, if it is given the rows.
fn check_order(names: &Names, parents: &Inherited) -> Result<()> {
    let Inherited::Order(earlier) = parents else { return Ok(()) };
    let indices = indices_by_name(earlier);
    let before = |name: &str| {
        indices.find(hash(name), |&it| earlier.get(it as usize) == name).map(|&it| it as usize)
    };
    // Some may have been left out.
    if names.iter().all(|name| before(name).is_some()) && names.iter().map(before).is_sorted() {
        return Ok(());
    }
    for (position, name) in names.iter().enumerate() {
        if let Some(index) = before(name).filter(|&index| index != position) {
            return Err(Error::bad_input(format!(
                "the parent has no names for its columns, but it was started from a model that had \
                 `{name}` as column {index}, and here that is column {position}"
            )));
        }
    }
    Ok(())
}

/// Fails if two data sets of numbered features evidently give their indices different meanings.
/// For each of `old`'s features, `matches` has the one of `new` with the same index.
/// `is_added` says that the counts of `new` include those of `old`.
fn check_numbering(
    new: &CatalogueHeader,
    old: &CatalogueHeader,
    (matches, is_added): (&[u32], bool),
) -> Result<()> {
    let mut inverse = vec![NO_MATCH; new.stats().shape.features as usize];
    for (old_feature, &feature) in (0..).zip(matches).filter(|&(_, &it)| it != NO_MATCH) {
        inverse[feature as usize] = old_feature;
    }
    let (mut new, old) = (Frequencies::of(new), Frequencies::of(old));
    if is_added {
        (new.earlier, new.rows) =
            (Some((&old, &inverse[..])), new.header.stats().shape.rows as f64);
    }
    // New classes bring new features, which makes features move in one direction only. So the
    // smaller share counts.
    let moved = new.moved_share(&old, &inverse).min(old.moved_share(&new, matches));
    if moved <= MOVED_SHARE {
        return Ok(());
    }
    Err(Error::bad_input(format!(
        "the two models number their features differently: {:.0}% of what is common in one's \
         training data is rare in the other's. This happens when a vectoriser is fitted again. \
         Keep one fitted vectoriser, give both models `feature_names` in Python, or train on the \
         raw text",
        100.0 * moved
    )))
}

/// How common each feature of one data set is.
struct Frequencies<'a> {
    header: &'a CatalogueHeader,
    /// For each of the header's runs, the number of the first feature after it.
    run_ends: Vec<u32>,
    rows: f64,
    /// The data set whose counts are not to be counted here, with its feature for each one here.
    earlier: Option<(&'a Self, &'a [u32])>,
}

impl<'a> Frequencies<'a> {
    fn of(header: &'a CatalogueHeader) -> Self {
        let run_ends = header.contents.runs.iter().scan(0, |end, run| {
            *end += run.features;
            Some(*end)
        });
        Self {
            header,
            run_ends: run_ends.collect(),
            rows: header.stats().all_rows() as f64,
            earlier: None,
        }
    }

    /// How many rows have the feature, if that is recorded.
    fn rows_with(&self, feature: u32) -> Option<u64> {
        let run = self.run_ends.partition_point(|&it| it <= feature);
        let rows = self.header.contents.runs.get(run).map(|it| it.rows).filter(|&it| it > 0)?;
        let earlier =
            self.earlier.and_then(|(of, features)| of.rows_with(features[feature as usize]));
        Some(rows.saturating_sub(earlier.unwrap_or(0)))
    }

    /// The share of the rows that have the feature. A catalogue of version 1 has its features in
    /// order of frequency, but no counts. It is assumed to have the shares of `or_else`, rank for
    /// rank.
    fn share(&self, feature: u32, or_else: &Self) -> f64 {
        let counted = |of: &Self| Some(of.rows_with(feature)? as f64 / of.rows);
        counted(self).or_else(|| counted(or_else)).unwrap_or(0.0)
    }

    /// Returns the share of the non-zeros of this data set's common features whose index is rare in
    /// `other`. For each feature here, `matches` has the feature of `other` with the same index.
    fn moved_share(&self, other: &Self, matches: &[u32]) -> f64 {
        let most_rows_if_dropped = other.header.options.min_count.unwrap_or(1).saturating_sub(1);
        let (mut shared_terms, mut all, mut moved) = (0, 0.0, 0.0);
        for (feature, &counterpart) in (0..).zip(matches) {
            let [rows, expected] = [self.rows, other.rows].map(|n| n * self.share(feature, other));
            if rows.min(expected) >= LEAST_EXPECTED_ROWS {
                let there = match counterpart {
                    NO_MATCH => most_rows_if_dropped as f64,
                    _ => other.rows * other.share(counterpart, self),
                };
                shared_terms += 1;
                all += rows;
                if there * MOVED_RATIO < expected {
                    moved += rows;
                }
            }
        }
        if shared_terms < FEWEST_SHARED_TERMS { 0.0 } else { moved / all }
    }
}
