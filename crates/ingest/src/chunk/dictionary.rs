//! The distinct terms of the chunk that is being built.

use std::{hint::select_unpredictable, ops::Range};

use rotamax_algorithm::varint;
use rotamax_features::{index_name, write_name};
use rotamax_kernel::mix;
use rotamax_sources::RawRow;

use super::term_list::{ListedTerm, Magnitude, NUMBERED, bucket_of};
use crate::{copies::ListedRows, sections::SectionWriter, table::Table};

/// A term's value in the hash table has, from the lowest bits up, the number of rows that have the
/// term, the last of those rows, and the term's local number. The first two take this many bits each.
const ROW_BITS: u32 = 18;
pub(super) const MOST_ROWS: usize = (1 << ROW_BITS) - 1;
pub(super) const MOST_TERMS: usize = 1 << (64 - 2 * ROW_BITS);

/// The most bytes that a stored name takes in addition to its text.
pub(super) const NAME_HEADER_BYTES: usize = 10;

/// A long row's terms are added this many at a time, so that their slots stay in the cache, and so
/// that the dictionary does not grow for those that turn out to be repeats.
pub(crate) const TERMS_AT_ONCE: usize = 256;

type About = (u16, u8, u16);
pub(super) const ABOUT_BYTES: usize = size_of::<About>();

/// Gives each term its local number, and counts the rows that have it.
#[derive(Default)]
pub(super) struct Dictionary {
    pub table: Table<u64>,
    pub terms: usize,
    /// For each local number, the term's group, and the `size` and the `check` of its [`ListedTerm`]. Its owner keeps
    /// it longer than there are terms, so that an entry can be written before it is known to be new.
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
    /// Counts some terms of the chunk's row with this number, which counts from 1. There must be room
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
        match &row.text {
            Some(text) => {
                let checks = text.places[range.clone()].iter().map(|place| place.check);
                self.count(keys.iter().copied().zip(checks), row_number, added);
            }
            None => self.count(keys.iter().map(|&key| (mix(key), 0)), row_number, added),
        }
        let Self { about, names, last_named, name_bytes, first_places, .. } = self;
        for (term, about) in (first_new..).zip(&mut about[first_new..self.terms]) {
            let at = range.start + usize::from(first_places.0[term % TERMS_AT_ONCE]);
            if let Some(text) = &row.text {
                let place = text.places[at];
                *about = (place.group, ListedTerm::size_of_name(place.bytes), place.check);
                *name_bytes += place.bytes as usize;
                if !place.is_run {
                    add_name(names, last_named, term, text.name(place));
                }
            } else {
                let index = row.keys[at].to_le_bytes();
                (*about, *name_bytes) = ((NUMBERED, 0, 0), *name_bytes + index_name(&index).len());
                add_name(names, last_named, term, index_name(&index));
            }
        }
        if !row.is_text() {
            for (&occurrence, &value) in added.iter().zip(&row.values[range]) {
                let (_, largest, _) = &mut about[occurrence as usize / 2];
                *largest = Magnitude::of(value).0.max(*largest);
            }
        }
        keys.len() - added.iter().map(|occurrence| occurrence % 2).sum::<u32>() as usize
    }

    /// Counts the terms that have these hashes and checks, numbers the new ones, and writes their occurrences. No
    /// processor can predict which terms are new, so the loop has no branch on that.
    #[inline(never)]
    fn count(
        &mut self,
        hashes: impl Iterator<Item = (u64, u16)>,
        row_number: usize,
        occurrences: &mut [u32],
    ) {
        const LAST_ROW: u64 = (MOST_ROWS as u64) << ROW_BITS;
        let (mut finder, mut terms) = (self.table.finder(), self.terms);
        let about = &mut self.about[..];
        let this_row = (row_number as u64) << ROW_BITS;
        for (place, (occurrence, (hash, check))) in occurrences.iter_mut().zip(hashes).enumerate() {
            let slot =
                finder.find(hash, |value| about[(value >> (2 * ROW_BITS)) as usize].2 == check);
            about[terms].2 = check;
            let (is_new, is_repeat) = (slot.is_free(), slot.value & LAST_ROW == this_row);
            let value = select_unpredictable(is_new, (terms as u64) << (2 * ROW_BITS), slot.value);
            slot.value = (value & !LAST_ROW | this_row) + u64::from(!is_repeat);
            *occurrence = 2 * (value >> (2 * ROW_BITS)) as u32 + u32::from(is_repeat);
            self.first_places.0[terms % TERMS_AT_ONCE] = place as u8;
            terms += usize::from(is_new);
        }
        self.terms = terms;
    }

    /// Returns the term list with the entries of `rows` in it, and a number for each entry. That is
    /// twice a term's local number, or else 1 more than twice the entry's number of rows.
    /// This destroys the hash table, so call [`clear`](Self::clear) next.
    pub fn list(&mut self, rows: &[ListedRows], buckets: u32) -> (Vec<u8>, Vec<u32>) {
        let used = self.table.take_used();
        let mut lengths = vec![0; buckets as usize];
        used.iter().for_each(|slot| lengths[bucket_of(slot.key, buckets)] += 1);
        rows.iter().for_each(|entry| lengths[entry.bucket(buckets)] += 1);

        let (count, entry_bytes) = (self.terms + rows.len(), size_of::<ListedTerm>());
        let (mut list, mut next_free) = (SectionWriter::new(buckets, count * entry_bytes), vec![]);
        let mut entries_before = 0;
        for (bucket, length) in (0..).zip(lengths) {
            let bytes = list.section(bucket);
            bytes.resize(bytes.len() + length * entry_bytes, 0);
            next_free.push(entries_before);
            entries_before += length;
        }
        let (mut list, mut local_numbers) = (list.finish(), vec![0; count]);
        let index_bytes = list.len() - count * entry_bytes;
        let entries: &mut [ListedTerm] = bytemuck::cast_slice_mut(&mut list[index_bytes..]);
        for slot in used {
            let (term, rows) = (slot.value >> (2 * ROW_BITS), slot.value & MOST_ROWS as u64);
            let (group, size, check) = self.about[term as usize];
            let free = &mut next_free[bucket_of(slot.key, buckets)];
            entries[*free] = ListedTerm::new((slot.key, check), group, rows as u32, size);
            local_numbers[*free] = 2 * term as u32;
            *free += 1;
        }
        for &entry in rows {
            let free = &mut next_free[entry.bucket(buckets)];
            entries[*free] = bytemuck::cast(entry);
            local_numbers[*free] = 2 * u32::from(entry.copies) + 1;
            *free += 1;
        }
        (list, local_numbers)
    }

    /// Removes all terms. The table keeps its size, since the next chunk will probably need as
    /// much.
    pub fn clear(&mut self) {
        self.table.clear();
        self.names.clear();
        (self.terms, self.last_named, self.name_bytes) = (0, 0, 0);
    }

    /// The memory that the dictionary takes.
    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes() + ABOUT_BYTES * self.about.capacity() + self.names.capacity()
    }
}

#[inline(never)]
fn add_name(names: &mut Vec<u8>, last_named: &mut usize, term: usize, name: &[u8]) {
    varint::write(names, (term - std::mem::replace(last_named, term)) as u64);
    write_name(names, name);
}
