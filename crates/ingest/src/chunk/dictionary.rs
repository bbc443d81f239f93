//! The distinct terms of the chunk that is being built.

use std::ops::Range;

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

/// An entry of [`ListedRows`] has this bit and its number of rows in place of a local number.
pub(super) const IS_ROWS: u32 = 1 << 31;

/// The most bytes that a stored name takes in addition to its text.
pub(super) const NAME_HEADER_BYTES: usize = 10;

/// Gives each term its local number, and counts the rows that have it.
#[derive(Default)]
pub(super) struct Dictionary {
    pub table: Table<u64>,
    pub terms: usize,
    /// For each local number, the term's group and the `size` of its [`ListedTerm`]. Its owner keeps
    /// it longer than there are terms, so that an entry can be written before it is known to be new.
    pub about: Vec<(u16, u8)>,
    /// The name of each term that is not a run of words, after the step from the last such term's
    /// local number to its own.
    pub names: Vec<u8>,
    last_named: usize,
    /// The length of all the terms' names, with those that are not stored.
    pub name_bytes: usize,
}

impl Dictionary {
    /// Counts some terms of the chunk's row with this number, which counts from 1. There must be room
    /// for all of them to be new. Returns how many the row has not had before.
    ///
    /// It appends an *occurrence* for each term. That is twice its local number, plus 1 if the row
    /// has had the term before.
    #[inline(never)]
    pub fn add(
        &mut self,
        row: &RawRow,
        range: Range<usize>,
        row_number: usize,
        occurrences: &mut Vec<u32>,
    ) -> usize {
        let Self { table, about, names, last_named, .. } = self;
        let (about, mut terms, mut name_bytes, mut repeats) = (&mut about[..], self.terms, 0, 0);
        let (start, keys) = (occurrences.len(), &row.keys[range.clone()]);
        occurrences.resize(start + keys.len(), 0);
        let each = occurrences[start..].iter_mut().zip(keys);
        if let Some(text) = &row.text {
            for ((occurrence, &key), place) in each.zip(&text.places[range]) {
                let new;
                (*occurrence, new) = count(table, key, row_number, terms);
                about[terms] = (place.group, ListedTerm::size_of_name(place.bytes));
                if new > usize::from(place.is_run) {
                    add_name(names, last_named, terms, text.name(*place));
                }
                (terms, name_bytes) = (terms + new, name_bytes + new * place.bytes as usize);
                repeats += *occurrence as usize % 2;
            }
        } else {
            for ((occurrence, &key), &value) in each.zip(&row.values[range]) {
                let (new, index);
                ((*occurrence, new), index) =
                    (count(table, mix(key), row_number, terms), key.to_le_bytes());
                if new == 1 {
                    about[terms] = (NUMBERED, 0);
                    add_name(names, last_named, terms, index_name(&index));
                    (terms, name_bytes) = (terms + 1, name_bytes + index_name(&index).len());
                }
                let (_, largest) = &mut about[*occurrence as usize / 2];
                *largest = Magnitude::of(value).0.max(*largest);
            }
        }
        (self.terms, self.name_bytes) = (terms, self.name_bytes + name_bytes);
        keys.len() - repeats
    }

    /// Returns the term list with the entries of `rows` in it, and the local number of each entry.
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
            let (group, size) = self.about[term as usize];
            let free = &mut next_free[bucket_of(slot.key, buckets)];
            entries[*free] = ListedTerm::new(slot.key, group, rows as u32, size);
            local_numbers[*free] = term as u32;
            *free += 1;
        }
        for &entry in rows {
            let free = &mut next_free[entry.bucket(buckets)];
            entries[*free] = bytemuck::cast(entry);
            local_numbers[*free] = IS_ROWS | u32::from(entry.copies);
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
        self.table.memory_bytes() + 4 * self.about.capacity() + self.names.capacity()
    }
}

/// Counts one occurrence of the term with this hash, and gives it `next_number` if it is new. Returns the
/// occurrence, and 1 if the term is new.
#[inline(always)]
fn count(table: &mut Table<u64>, hash: u64, row_number: usize, next_number: usize) -> (u32, usize) {
    const LAST_ROW: u64 = (MOST_ROWS as u64) << ROW_BITS;
    let (slot, this_row) = (table.find(hash), (row_number as u64) << ROW_BITS);
    let (is_new, is_repeat) = (slot.is_free(), slot.value & LAST_ROW == this_row);
    let numbered =
        std::hint::select_unpredictable(is_new, (next_number as u64) << (2 * ROW_BITS), slot.value);
    slot.value = (numbered & !LAST_ROW | this_row) + u64::from(!is_repeat);
    (2 * (numbered >> (2 * ROW_BITS)) as u32 + u32::from(is_repeat), usize::from(is_new))
}

#[inline(never)]
fn add_name(names: &mut Vec<u8>, last_named: &mut usize, term: usize, name: &[u8]) {
    varint::write(names, (term - std::mem::replace(last_named, term)) as u64);
    write_name(names, name);
}
