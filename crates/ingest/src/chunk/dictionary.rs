//! The distinct terms of the chunk that is being built.

use std::{hint::select_unpredictable, ops::Range};

use rotamax_algorithm::varint;
use rotamax_features::{index_name, write_name};
use rotamax_kernel::mix;
use rotamax_sources::RawRow;

use super::term_list::{self, ListedTerm, Magnitude, NUMBERED, prefix_of};
use crate::{
    copies::ListedRows,
    radix,
    table::{LineSearch, Slot, Table},
};

/// A term's value in the hash table has, from the lowest bits up, the last row that has the term, its local
/// number, and its check. So finding a term reads only one cache line.
const ROW_BITS: u32 = 18;
const CHECK_SHIFT: u32 = 48;
pub(super) const MOST_ROWS: usize = (1 << ROW_BITS) - 1;
pub(super) const MOST_TERMS: usize = 1 << 28;

#[inline(always)]
fn local_number(value: u64) -> usize {
    (value >> ROW_BITS) as usize % MOST_TERMS
}

/// The most bytes that a stored name takes in addition to its text.
pub(super) const NAME_HEADER_BYTES: usize = 10;

/// A long row's terms are added this many at a time, so that their slots stay in the cache, and so
/// that the dictionary does not grow for those that turn out to be repeats.
pub(crate) const TERMS_AT_ONCE: usize = 256;

/// A term's slot is prefetched this many terms ahead. If many more are asked for at once, the processor ignores some.
pub(super) const TERMS_AHEAD: usize = 24;

/// What a [`ListedTerm`] has beside its hash and its check.
#[derive(Clone, Copy, Default)]
pub(super) struct About {
    rows: u32,
    group: u16,
    size: u8,
}

pub(super) const ABOUT_BYTES: usize = size_of::<About>();

/// Gives each term its local number, and lists the terms.
#[derive(Default)]
pub(super) struct Dictionary {
    pub table: Table<u64>,
    pub terms: usize,
    /// It has an entry for each local number. Its owner keeps it at least that long.
    pub about: Vec<About>,
    /// The name of each term that is not a run of words, after the step from the last such term's
    /// local number to its own.
    pub names: Vec<u8>,
    last_named: usize,
    /// The length of all the terms' names, with those that are not stored.
    pub name_bytes: usize,
    first_places: FirstPlaces,
}

/// For each of the newest local numbers, by its low bits, which of the terms that were added together got it.
struct FirstPlaces([u8; TERMS_AT_ONCE]);

impl Default for FirstPlaces {
    fn default() -> Self {
        Self([0; TERMS_AT_ONCE])
    }
}

impl Dictionary {
    /// Finds some terms of the chunk's row with this number, which counts from 1. There must be room
    /// for all of them to be new. Returns how many the row has not had before.
    ///
    /// It appends an *occurrence* for each term. That is twice its local number, plus 1 if the row
    /// has had the term before.
    #[inline]
    pub fn add(
        &mut self,
        row: &RawRow,
        range: Range<usize>,
        row_number: usize,
        occurrences: &mut Vec<u32>,
    ) -> usize {
        assert!(range.len() <= TERMS_AT_ONCE);
        let (start, keys) = (occurrences.len(), &row.keys[range.clone()]);
        occurrences.resize(start + keys.len(), 0);
        let (added, first_new) = (&mut occurrences[start..], self.terms);
        let later = &row.keys[(range.start + TERMS_AHEAD).min(row.keys.len() - 1)..];
        LineSearch::with_best(
            #[inline(always)]
            |search| match &row.text {
                Some(text) => {
                    let checks = text.places[range.clone()].iter().map(|place| place.check);
                    self.find(
                        search,
                        (keys.iter().zip(checks), later),
                        |key| key,
                        row_number,
                        added,
                    );
                }
                None => self.find(
                    search,
                    (keys.iter().map(|key| (key, 0)), later),
                    mix,
                    row_number,
                    added,
                ),
            },
        );
        let Self { about, names, last_named, name_bytes, first_places, .. } = self;
        for (term, about) in (first_new..).zip(&mut about[first_new..self.terms]) {
            let at = range.start + usize::from(first_places.0[term % TERMS_AT_ONCE]);
            if let Some(text) = &row.text {
                let place = text.places[at];
                let size = ListedTerm::size_of_name(place.bytes);
                *about = About { rows: 0, group: place.group, size };
                *name_bytes += place.bytes as usize;
                if !place.is_run {
                    add_name(names, last_named, term, text.name(place));
                }
            } else {
                let index = row.keys[at].to_le_bytes();
                *about = About { rows: 0, group: NUMBERED, size: 0 };
                *name_bytes += index_name(&index).len();
                add_name(names, last_named, term, index_name(&index));
            }
        }
        if !row.is_text() {
            for (&occurrence, &value) in added.iter().zip(&row.values[range]) {
                let largest = &mut about[occurrence as usize / 2].size;
                *largest = Magnitude::of(value).0.max(*largest);
            }
        }
        keys.len() - added.iter().map(|occurrence| occurrence % 2).sum::<u32>() as usize
    }

    /// Finds the terms that have these keys and checks, numbers the new ones, and writes their occurrences. No
    /// processor can predict which terms are new, so the loop has no branch on that. For each term it prefetches the
    /// slot of one of the `later` keys, of which there is at least one.
    #[inline(always)]
    fn find<'a>(
        &mut self,
        search: LineSearch,
        (keys, later): (impl Iterator<Item = (&'a u64, u16)>, &[u64]),
        hash_of: impl Fn(u64) -> u64,
        row_number: usize,
        occurrences: &mut [u32],
    ) {
        const LAST_ROW: u64 = MOST_ROWS as u64;
        let (mut finder, mut terms, this_row) =
            (self.table.finder(search), self.terms, row_number as u64);
        for (place, (occurrence, (&key, check))) in occurrences.iter_mut().zip(keys).enumerate() {
            finder.prefetch(hash_of(later[place.min(later.len() - 1)]));
            let slot = finder.find(hash_of(key), |value| value >> CHECK_SHIFT == u64::from(check));
            let (is_new, is_repeat) = (slot.is_free(), slot.value & LAST_ROW == this_row);
            let new = u64::from(check) << CHECK_SHIFT | (terms as u64) << ROW_BITS;
            let value = select_unpredictable(is_new, new, slot.value);
            slot.value = value & !LAST_ROW | this_row;
            *occurrence = 2 * local_number(value) as u32 + u32::from(is_repeat);
            self.first_places.0[terms % TERMS_AT_ONCE] = place as u8;
            terms += usize::from(is_new);
        }
        self.terms = terms;
    }

    /// Counts the rows of these occurrences. Each that [`add`](Self::add) has given must come here once. Many
    /// at a time are quickest, because their cache misses then overlap.
    #[inline]
    pub fn count(&mut self, occurrences: &[u32]) {
        count_rows(&mut self.about, occurrences);
    }

    /// Counts the last `occurrences`, and returns the term list with the entries of `rows` in it, and the local
    /// number of each of its terms. This destroys the hash table, so call [`clear`](Self::clear) next.
    pub fn list(
        &mut self,
        occurrences: &[u32],
        rows: &[ListedRows],
        buckets: u32,
    ) -> (Vec<u8>, Vec<u32>) {
        let slots = self.table.take_used();
        radix::sort_nearly_sorted(slots, |slot| prefix_of(slot.key));
        count_many_rows(&mut self.about[..self.terms], occurrences);
        let about = &self.about;
        let describe = |slot: &Slot<u64>| {
            let About { rows, group, size } = about[local_number(slot.value)];
            ListedTerm::new((slot.key, (slot.value >> CHECK_SHIFT) as u16), group, rows, size)
        };
        let list = term_list::write((slots, rows), buckets, |slot| slot.key, describe);
        (list, slots.iter().map(|slot| local_number(slot.value) as u32).collect())
    }

    /// Removes all terms. The table keeps its size, since the next chunk will probably need as
    /// much.
    pub fn clear(&mut self) {
        self.table.clear_taken(self.terms);
        self.names.clear();
        (self.terms, self.last_named, self.name_bytes) = (0, 0, 0);
    }

    /// The memory that the dictionary takes.
    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes() + ABOUT_BYTES * self.about.capacity() + self.names.capacity()
    }
}

#[inline]
fn count_rows(about: &mut [About], occurrences: &[u32]) {
    occurrences.iter().for_each(|&it| about[it as usize / 2].rows += 1 - it % 2);
}

/// Does what [`count_rows`] does, with counts of one byte, which are few enough to stay in the cache.
fn count_many_rows(about: &mut [About], occurrences: &[u32]) {
    let mut counts = vec![0_u8; about.len()];
    for &occurrence in occurrences {
        let term = occurrence as usize / 2;
        let (count, has_wrapped) = counts[term].overflowing_add(1 - occurrence as u8 % 2);
        counts[term] = count;
        if has_wrapped {
            about[term].rows += 1 << u8::BITS;
        }
    }
    about.iter_mut().zip(counts).for_each(|(about, count)| about.rows += u32::from(count));
}

#[inline(never)]
fn add_name(names: &mut Vec<u8>, last_named: &mut usize, term: usize, name: &[u8]) {
    varint::write(names, (term - std::mem::replace(last_named, term)) as u64);
    write_name(names, name);
}
