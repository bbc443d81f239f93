//! Samples a few rows from each of a few classes, from which [`super::scaling`] judges a table's
//! columns.
//!
//! Classes and rows are chosen by their hashes, so the sample does not depend on the order of the
//! rows, or on how they were shared among parsers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use rotamax_sources::{RawRow, Terms};

/// At most this many classes are sampled.
const MOST_CLASSES: usize = 512;
/// The sampled classes share this many distinct rows equally.
const MOST_ROWS: usize = 4096;
/// A row keeps this many terms of each group: those with the smallest keys. Two rows therefore tend
/// to keep the same ones among the terms that they share.
const MOST_TERMS: usize = 16;

/// One term of a sampled row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SampledTerm {
    pub group: u16,
    #[serde(with = "postcard::fixint::le")]
    pub key: u64,
    /// The bits of the term's count, or of a number column's value.
    pub value_bits: u32,
}

/// One distinct row of the sample.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SampledRow {
    /// How often the row occurs. A table of a few category columns repeats its rows many times.
    pub copies: u64,
    /// They are in the order of their groups.
    pub terms: Vec<SampledTerm>,
}

/// A sample of a table's rows. It has the classes with the smallest hashes, and for each of those
/// the distinct rows with the smallest hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassSample {
    /// The sampled rows, by the hash of the label and then by the hash of the row.
    classes: BTreeMap<u64, BTreeMap<u64, SampledRow>>,
    /// The sum of [`SampledRow::memory_bytes`].
    bytes: usize,
}

impl SampledRow {
    /// Its terms in one group. A table may have thousands of groups, and each is sought in every row. So the search
    /// starts where the group would be if all had equally many terms, which mostly costs one cache miss.
    pub fn terms_of(&self, group: usize) -> impl Iterator<Item = &SampledTerm> {
        let groups = self.terms.last().map_or(1, |last| usize::from(last.group) + 1);
        let (before, after) = self.terms.split_at(group.min(groups) * self.terms.len() / groups);
        let is_earlier = |it: &&SampledTerm| usize::from(it.group) < group;
        let first = before.len() + after.iter().take_while(is_earlier).count()
            - before.iter().rev().take_while(|it| !is_earlier(it)).count();
        self.terms[first..].iter().take_while(move |it| usize::from(it.group) == group)
    }

    fn memory_bytes(&self) -> usize {
        96 + size_of_val(&self.terms[..])
    }
}

impl ClassSample {
    /// Adds a row, if its hashes put it in the sample. A single group of features needs no scale,
    /// so such rows are sampled only if the group is a number column, whose bins must be chosen.
    #[inline]
    pub fn offer(&mut self, row: &RawRow, label_hash: u64, row_hash: u64) {
        let terms = row.text.as_ref().filter(|it| it.lengths.len() > 1 || !it.numbers.is_empty());
        let Some(terms) = terms else { return };
        if has_room_for(&self.classes, label_hash, MOST_CLASSES) {
            self.insert(label_hash, row_hash, 1, || sampled_terms(row, terms));
        }
    }

    /// Adds the sample of other rows. The order of merging does not change the result, because a
    /// row that is left out of a partial sample would be left out of the whole sample too.
    pub fn merge(&mut self, other: Self) {
        for (class, rows) in other.classes {
            for (hash, row) in rows {
                self.insert(class, hash, row.copies, || row.terms);
            }
        }
    }

    /// Forgets how often each row occurs.
    pub fn count_copies_once(&mut self) {
        self.classes.values_mut().flat_map(BTreeMap::values_mut).for_each(|row| row.copies = 1);
    }

    /// The approximate memory that the sample takes.
    pub fn memory_bytes(&self) -> usize {
        self.bytes + 512 * self.classes.len()
    }

    /// The most that [`memory_bytes`](Self::memory_bytes) grows by when this row is offered.
    pub fn most_growth_bytes(terms: &Terms) -> usize {
        1024 + size_of::<SampledTerm>() * terms.places.len().min(MOST_TERMS * terms.lengths.len())
    }

    /// Estimates the memory that the sample takes once it is full of rows like its present ones.
    pub fn full_bytes(&self) -> usize {
        self.memory_bytes() * MOST_ROWS / self.classes().flatten().count().max(1)
    }

    /// The sampled rows, class by class.
    pub(super) fn classes(&self) -> impl Iterator<Item = impl Iterator<Item = &SampledRow>> {
        self.classes.values().map(BTreeMap::values)
    }

    fn rows_per_class(&self) -> usize {
        MOST_ROWS / self.classes.len().clamp(1, MOST_CLASSES)
    }

    /// Adds `copies` copies of the row with this hash. `terms` is called only if the row is new to
    /// the sample and is kept.
    fn insert(
        &mut self,
        class: u64,
        hash: u64,
        copies: u64,
        terms: impl FnOnce() -> Vec<SampledTerm>,
    ) {
        let most_rows = self.rows_per_class();
        let rows = self.classes.entry(class).or_default();
        if !has_room_for(rows, hash, most_rows) {
            return;
        }
        if let Some(row) = rows.get_mut(&hash) {
            row.copies = row.copies.saturating_add(copies);
        } else {
            let mut row = SampledRow { copies, terms: terms() };
            row.terms.shrink_to_fit();
            self.bytes += row.memory_bytes();
            rows.insert(hash, row);
            self.bytes -= truncate(rows, most_rows);
        }
        if self.classes.len() > MOST_CLASSES
            && let Some((_, mut rows)) = self.classes.pop_last()
        {
            self.bytes -= truncate(&mut rows, 0);
        }
        let share = self.rows_per_class();
        if share < most_rows {
            self.bytes -=
                self.classes.values_mut().map(|rows| truncate(rows, share)).sum::<usize>();
        }
    }
}

/// The terms that the sample keeps of a training row, whose keys are in the order of their groups.
fn sampled_terms(row: &RawRow, terms: &Terms) -> Vec<SampledTerm> {
    let (mut kept, mut start) = (Vec::<SampledTerm>::new(), 0);
    kept.reserve_exact(row.keys.len().min(MOST_TERMS * terms.lengths.len() + 1));
    for ((place, &key), &value) in terms.places.iter().zip(&row.keys).zip(&row.values) {
        if kept.last().is_some_and(|last| last.group != place.group) {
            start = kept.len();
        }
        if kept.get(start + MOST_TERMS - 1).is_some_and(|last| key > last.key) {
            continue;
        }
        match kept[start..].binary_search_by_key(&key, |term| term.key) {
            Ok(at) => {
                let count = &mut kept[start + at].value_bits;
                *count = (f32::from_bits(*count) + value).to_bits();
            }
            Err(at) => {
                kept.insert(
                    start + at,
                    SampledTerm { group: place.group, key, value_bits: value.to_bits() },
                );
                kept.truncate(start + MOST_TERMS);
            }
        }
    }
    kept
}

/// Whether `hash` would be among the `most` smallest keys.
fn has_room_for<T>(map: &BTreeMap<u64, T>, hash: u64, most: usize) -> bool {
    map.len() < most || map.last_key_value().is_some_and(|(&last, _)| hash <= last)
}

/// Keeps the first `most` rows, and returns the bytes of the others.
fn truncate(rows: &mut BTreeMap<u64, SampledRow>, most: usize) -> usize {
    let excess = rows.len().saturating_sub(most);
    (0..excess).filter_map(|_| rows.pop_last()).map(|(_, row)| row.memory_bytes()).sum()
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    /// The sample of the rows with these numbers, in which many rows repeat.
    fn sample_of(numbers: impl Iterator<Item = u64>, classes: u64) -> ClassSample {
        let mut sample = ClassSample::default();
        for number in numbers {
            let key = mix(mix(number) % 20_000);
            let term = SampledTerm { group: 0, key, value_bits: 0 };
            sample.insert(mix(key % classes), key, 1, || vec![term]);
        }
        sample
    }

    #[test]
    fn the_sample_does_not_depend_on_the_order_of_the_rows_or_on_the_cuts() {
        for classes in [2, 100, 1000] {
            let whole = sample_of(0..30_000, classes);
            assert!((3000..=MOST_ROWS).contains(&whole.classes().flatten().count()));
            let mut merged = sample_of(29_990..30_000, classes);
            merged.merge(sample_of((0..12_000).rev(), classes));
            merged.merge(sample_of(12_000..29_990, classes));
            assert_eq!(merged, whole);
        }
    }

    #[test]
    fn a_groups_terms_are_found_however_unevenly_the_groups_are_filled() {
        for groups in [&[][..], &[0, 1, 2], &[0, 0, 0, 0, 0, 1, 7], &[3, 9, 9, 9, 9, 9], &[5]] {
            let term = |(key, &group)| SampledTerm { group, key, value_bits: 0 };
            let row = SampledRow { copies: 1, terms: (0..).zip(groups).map(term).collect() };
            for group in 0..12 {
                let own = row.terms.iter().filter(|it| usize::from(it.group) == group);
                assert!(row.terms_of(group).eq(own), "{group} of {groups:?}");
            }
        }
    }
}
