//! Chunks, which are the result of parsing. A chunk is some consecutive rows whose features have no
//! numbers yet, with a dictionary of their terms.
//!
//! The chunk gives each of its distinct terms a *local number*, in the order in which they first
//! occur, and its rows hold those numbers. So a term is looked up in a hash table once for each row
//! that has it, and all later work is done only once for each chunk that has it. The chunk's *term
//! list* says how many of its rows have each term, and how large a numbered feature's values get.
//! In each bucket, the terms are followed by entries for the rows themselves (see [`crate::copies`]).
//! The bytes of a chunk are:
//!
//! ```text
//! records | hashed rows | local numbers, in the order of the term list | where each name ends | names | footer
//! ```

use bytemuck::{Pod, Zeroable, cast_slice};
use rotamax_base::Result;
use rotamax_kernel::{mix, prefetch, scale_hash};
use serde::{Deserialize, Serialize};

use crate::{
    copies::{self, HashedRow, ListedRows, RowHashes},
    rows_hash::RowHash,
    sections::SectionWriter,
    vectors,
};
use rotamax_features::index_name;
use rotamax_sources::{RawRow, record};

/// A term list stores how many of the chunk's rows have a term in this many bits.
const ROW_COUNT_BITS: u32 = 19;
const MOST_ROWS: u64 = (1 << ROW_COUNT_BITS) - 1;

/// Stands for the group of a numbered feature, which belongs to no column of a table.
pub(crate) const NUMBERED: u16 = (1 << (32 - ROW_COUNT_BITS)) - 1;

/// A term list gives the exact length of a name that is shorter than this.
const LONG_NAME: u8 = 128;

/// The memory that a term takes in addition to its name, when the hash table is at its emptiest.
const TERM_BYTES: usize = 58;

/// The memory that a row takes until its chunk is finished, in addition to its record.
const ROW_BYTES: usize = 48;

/// An entry of [`ListedRows`] has this bit and its number of rows in place of a local number.
const IS_ROWS: u32 = 1 << 31;

/// The footer has the numbers of rows, of entries in the term list and of terms, and the length of
/// the terms' names, each as a `u32`.
const FOOTER_BYTES: usize = 16;

/// Some consecutive rows that have been parsed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chunk {
    /// The number of rows in the chunk.
    pub rows: u64,
    /// The rows and the names of their terms, for [`crate::Scatterer`].
    pub bytes: Vec<u8>,
    /// How many rows have each term, for [`crate::count_terms`]. It has one section for each
    /// bucket.
    pub term_list: Vec<u8>,
}

impl Chunk {
    /// The size of its terms' names that are longer than `short_bytes`.
    pub fn long_name_bytes(&self, short_bytes: u64) -> u64 {
        let reader = ChunkReader::new(&self.bytes).expect("it has just been made");
        let ends = || reader.name_ends.iter().map(|&end| u64::from(u32::from_le_bytes(end)));
        let lengths = ends().zip([0].into_iter().chain(ends())).map(|(end, start)| end - start);
        lengths.filter(|&bytes| bytes > short_bytes).sum()
    }
}

/// Chooses the number of buckets for the terms of data whose files take `input_bytes` bytes.
///
/// A term's *bucket* follows from a hash of its key, and each shard counts a range of buckets. The
/// number of buckets changes no result, but all chunks of one data set must be made with the same
/// number.
pub fn bucket_count(input_bytes: u64) -> u32 {
    (input_bytes / (256 << 10)).clamp(8, 4096) as u32
}

/// Terms that are equally common are numbered in the order of this hash. A higher hash never has a
/// lower bucket, so that order does not depend on how the buckets are shared out.
pub(crate) fn term_hash(key: u64) -> u64 {
    mix(key)
}

/// Divides the hashes into `ranges` equal ranges, and returns the one that the key's hash is in.
fn range_of(key: u64, ranges: usize) -> usize {
    scale_hash(term_hash(key), ranges as u64) as usize
}

/// The size of a value, rounded down to a power of two, as the exponent of an `f32`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Magnitude(u8);

impl Magnitude {
    fn of(value: f32) -> Self {
        Self((value.to_bits() >> 23) as u8)
    }

    /// The power of two.
    pub fn get(self) -> f64 {
        f32::from_bits(u32::from(self.0) << 23).into()
    }
}

/// One entry of a term list.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct ListedTerm {
    key: u64,
    /// The term's group, above the number of rows that have it in the low [`ROW_COUNT_BITS`] bits.
    group_and_rows: u32,
    /// For a numbered feature, whose name follows from its key, this is the [`Magnitude`] of its
    /// largest value. For any other term it is the length of its name, if that is under
    /// [`LONG_NAME`], and otherwise [`LONG_NAME`] plus the number of bits in the length.
    size: u8,
}

impl ListedTerm {
    fn new(slot: &Slot, name_bytes: u32, largest: Magnitude) -> Self {
        let term = Self { key: slot.key, group_and_rows: slot.group_and_rows, size: largest.0 };
        let size = match name_bytes {
            _ if term.group() == NUMBERED => return term,
            short if short < LONG_NAME.into() => short as u8,
            long => LONG_NAME + (u32::BITS - long.leading_zeros()) as u8,
        };
        Self { size, ..term }
    }

    /// The size of a numbered feature's largest value in the chunk. It means nothing for other
    /// terms.
    pub fn largest(self) -> Magnitude {
        Magnitude(self.size)
    }

    /// The most bytes that the term's name can take on a page of the catalogue.
    pub fn page_bytes(self) -> u64 {
        match self.size.checked_sub(LONG_NAME) {
            _ if self.group() == NUMBERED => 1 + index_name(&self.key().to_le_bytes()).len() as u64,
            None => 1 + u64::from(self.size),
            Some(bits) => 5 + (1 << bits.min(32)),
        }
    }

    /// The entries of one section of a term list: first the terms, and then the rows.
    pub fn all_in(section: &[u8]) -> Result<(&[Self], &[ListedRows])> {
        let entries = bytemuck::try_cast_slice(section).map_err(|_| record::damaged())?;
        let (terms, rows) =
            entries.split_at(entries.partition_point(|it: &ListedRows| !it.is_marked()));
        Ok((cast_slice(terms), rows))
    }

    pub fn key(self) -> u64 {
        self.key
    }

    /// The group of features that it belongs to, or [`NUMBERED`].
    pub fn group(self) -> u16 {
        (self.group_and_rows >> ROW_COUNT_BITS) as u16
    }

    /// The number of the chunk's rows that have the term.
    pub fn rows(self) -> u64 {
        u64::from(self.group_and_rows) & MOST_ROWS
    }
}

/// A place in the dictionary's hash table. It is free if `group_and_rows` is zero.
#[derive(Clone, Copy, Default)]
struct Slot {
    key: u64,
    local_number: u32,
    group_and_rows: u32,
}

/// The distinct terms of the rows so far.
///
/// It is a hash table with linear probing, written here so that a row's slots can be prefetched
/// together. Its slots are nearly in the order of [`term_hash`], so growing it and sorting it into
/// buckets both read and write memory in order.
#[derive(Default)]
struct Dictionary {
    slots: Vec<Slot>,
    /// For each local number, where the term's name ends in `names`.
    name_ends: Vec<u32>,
    names: Vec<u8>,
    /// For each local number, the size of the term's largest value. Terms of text have none.
    largest: Vec<Magnitude>,
}

impl Dictionary {
    /// The size of a table that has room for `more` terms.
    #[inline]
    fn slots_for(&self, more: usize) -> usize {
        let least = 8 * (self.name_ends.len() + more) / 5 + 1;
        least.next_power_of_two().max(self.slots.len()).max(64)
    }

    /// Counts the row's terms, and puts their local numbers in the empty `local_numbers`.
    fn add(&mut self, row: &RawRow, local_numbers: &mut Vec<u32>) {
        while self.slots.len() < self.slots_for(row.keys.len()) {
            self.grow();
        }
        for (position, &key) in row.keys.iter().enumerate() {
            let place = self.find(key);
            if self.slots[place].group_and_rows == 0 {
                self.slots[place] = self.new_term(row, position);
            }
            self.slots[place].group_and_rows += 1;
            local_numbers.push(self.slots[place].local_number);
        }
        if row.text.is_none() {
            self.largest.resize(self.name_ends.len(), Magnitude::default());
            for (&term, &value) in local_numbers.iter().zip(&row.values) {
                let largest = &mut self.largest[term as usize];
                *largest = Magnitude::of(value).max(*largest);
            }
        }
    }

    /// The slot that has the key, or else the free one in which it belongs.
    #[inline]
    fn find(&self, key: u64) -> usize {
        let mut place = range_of(key, self.slots.len());
        while self.slots[place].key != key && self.slots[place].group_and_rows != 0 {
            place = (place + 1) & (self.slots.len() - 1);
        }
        place
    }

    /// Stores the name of the row's term at `position`, and returns a slot with its new local
    /// number.
    fn new_term(&mut self, row: &RawRow, position: usize) -> Slot {
        let key = row.keys[position];
        let group = match &row.text {
            Some(terms) => {
                let (group, name) = terms.get(position);
                self.names.extend_from_slice(name.as_bytes());
                group
            }
            None => {
                self.names.extend_from_slice(index_name(&key.to_le_bytes()));
                NUMBERED
            }
        };
        let local_number = self.name_ends.len() as u32;
        self.name_ends.push(u32::try_from(self.names.len()).expect("a chunk's size is bounded"));
        Slot { key, local_number, group_and_rows: u32::from(group) << ROW_COUNT_BITS }
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vec![Slot::default(); (2 * self.slots.len()).max(64)];
        for &slot in move_used_to_front(&mut std::mem::replace(&mut self.slots, larger)) {
            let place = self.find(slot.key);
            self.slots[place] = slot;
        }
    }

    /// Returns the term list with the entries of `rows` in it, and the local number of each entry.
    /// This destroys the hash table, so call [`clear`](Self::clear) next.
    fn list(&mut self, rows: &[ListedRows], buckets: u32) -> (Vec<u8>, Vec<u32>) {
        let used = move_used_to_front(&mut self.slots);
        let mut lengths = vec![0; buckets as usize];
        used.iter().for_each(|slot| lengths[range_of(slot.key, buckets as usize)] += 1);
        rows.iter().for_each(|entry| lengths[entry.bucket(buckets)] += 1);

        let (count, entry_bytes) = (self.name_ends.len() + rows.len(), size_of::<ListedTerm>());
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
            let term = slot.local_number as usize;
            let name_start = term.checked_sub(1).map_or(0, |before| self.name_ends[before]);
            let free = &mut next_free[range_of(slot.key, buckets as usize)];
            let largest = self.largest.get(term).copied().unwrap_or_default();
            entries[*free] = ListedTerm::new(slot, self.name_ends[term] - name_start, largest);
            local_numbers[*free] = slot.local_number;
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
    fn clear(&mut self) {
        self.slots.fill(Slot::default());
        self.name_ends.clear();
        self.names.clear();
        self.largest.clear();
    }
}

/// Moves the slots that are in use to the front, in order, and returns them. About half are in use,
/// so the loop avoids a branch that would often be mispredicted.
fn move_used_to_front(slots: &mut [Slot]) -> &[Slot] {
    let mut used = 0;
    for place in 0..slots.len() {
        slots[used] = slots[place];
        used += usize::from(slots[used].group_and_rows != 0);
    }
    &slots[..used]
}

/// Makes one chunk after another. Call [`add`](Self::add) until it [`is_full`](Self::is_full), and
/// then [`finish`](Self::finish).
#[derive(Default)]
pub(crate) struct ChunkBuilder {
    rows: RowHashes,
    records: Vec<u8>,
    dictionary: Dictionary,
    /// Working memory for one row.
    local_numbers: Vec<u32>,
}

impl ChunkBuilder {
    /// Prefetches the slots that adding the row will probably need, so that other work can go on
    /// meanwhile.
    pub fn prefetch(&self, row: &RawRow) {
        let slots = &self.dictionary.slots;
        for &key in &row.keys {
            prefetch(slots.as_ptr().wrapping_add(range_of(key, slots.len())), 1);
        }
    }

    /// Enlarges the buffers that are too small to add `row`, once `ask` has granted the memory that
    /// the builder then takes in all.
    #[inline]
    pub fn make_room(&mut self, row: &RawRow, ask: impl FnOnce(usize) -> Result<()>) -> Result<()> {
        let Dictionary { slots, name_ends, names, largest } = &self.dictionary;
        let terms = row.keys.len();
        let numbered = if row.text.is_none() { terms } else { 0 };
        let record_bytes = record::HEADER_BYTES
            + size_of::<u64>()
            + 8 * terms
            + 8
            + vectors::most_stored_bytes(&row.vectors);
        let name_bytes = match &row.text {
            Some(text) => text.places.iter().map(|(_, span)| span.len()).sum(),
            None => size_of::<u64>() * terms,
        };
        let table = self.dictionary.slots_for(terms);
        // The old table is held while the new one is filled.
        let table_growth = if table > slots.len() { table + table / 2 - slots.len() } else { 0 };
        let growth = growth_bytes(&self.records, record_bytes)
            + growth_bytes(&self.rows, 1)
            + growth_bytes(names, name_bytes)
            + growth_bytes(name_ends, terms)
            + growth_bytes(largest, numbered)
            + growth_bytes(&self.local_numbers, terms)
            + size_of::<Slot>() * table_growth;
        if growth > 0 {
            ask(self.memory_bytes() + growth)?;
            self.records.reserve(record_bytes);
            self.rows.reserve(1);
            self.dictionary.names.reserve(name_bytes);
            self.dictionary.name_ends.reserve(terms);
            self.dictionary.largest.reserve(numbered);
            self.local_numbers.reserve(terms);
        }
        Ok(())
    }

    /// Adds a row. `label_key` is the hash of its label, as in [`rotamax_algorithm::ClassStats`].
    pub fn add(&mut self, row: &RawRow, label_key: u64, hash: RowHash) {
        self.dictionary.add(row, &mut self.local_numbers);
        let tag = label_key.to_le_bytes();
        record::write(&mut self.records, &tag, row.weight, &self.local_numbers, &row.values);
        vectors::write(&row.vectors, &mut self.records);
        self.local_numbers.clear();
        copies::push(&mut self.rows, hash);
    }

    /// Whether the chunk has at least one row, and takes `max_bytes` of memory with its dictionary.
    /// One more row may still be added.
    pub fn is_full(&self, max_bytes: usize) -> bool {
        let Dictionary { name_ends, names, .. } = &self.dictionary;
        let rows = self.rows.len();
        let bytes =
            self.records.len() + ROW_BYTES * rows + names.len() + TERM_BYTES * name_ends.len();
        rows as u64 + 1 >= MOST_ROWS || (rows > 0 && bytes >= max_bytes)
    }

    /// The approximate memory that the builder keeps between chunks.
    fn memory_bytes(&self) -> usize {
        let Dictionary { slots, name_ends, names, largest } = &self.dictionary;
        let numbers = name_ends.capacity() + self.local_numbers.capacity();
        let bytes = self.records.capacity() + names.capacity() + largest.capacity();
        bytes + 4 * numbers + size_of_val(&slots[..]) + 16 * self.rows.capacity()
    }

    /// The approximate memory that the builder and its chunk take together, if it is finished now.
    pub fn finished_bytes(&self) -> usize {
        let Dictionary { name_ends, names, .. } = &self.dictionary;
        let term_bytes = size_of::<ListedTerm>() + 3 * size_of::<u32>();
        let row_bytes = 2 * (size_of::<ListedRows>() + size_of::<HashedRow>() + size_of::<u32>());
        let entry_bytes = term_bytes * name_ends.len() + row_bytes * self.rows.len();
        self.memory_bytes() + self.records.len() + names.len() + entry_bytes
    }

    /// The chunk of the rows that were added since the last call, if there are any.
    pub fn finish(&mut self, buckets: u32) -> Option<Chunk> {
        let rows = Some(self.rows.len() as u64).filter(|&rows| rows > 0)?;
        let (entries, hashed_rows) = copies::list(&mut self.rows);
        let (term_list, local_numbers) = self.dictionary.list(&entries, buckets);
        let Dictionary { name_ends, names, .. } = &self.dictionary;
        let footer = [hashed_rows.len(), local_numbers.len(), name_ends.len(), names.len()]
            .map(|it| it as u32);
        let bytes = [
            &self.records[..],
            cast_slice(&hashed_rows),
            cast_slice(&local_numbers),
            cast_slice(name_ends),
            names,
            cast_slice(&footer),
        ]
        .concat();
        self.records.clear();
        self.dictionary.clear();
        Some(Chunk { rows, bytes, term_list })
    }
}

/// How much a vector grows when it reserves room for `more` items.
#[inline]
fn growth_bytes<T>(items: &Vec<T>, more: usize) -> usize {
    let (needed, capacity) = (items.len() + more, items.capacity());
    if needed > capacity { size_of::<T>() * (needed.max(2 * capacity) - capacity) } else { 0 }
}

/// What an entry of a chunk's term list stands for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Entry {
    /// The term with this local number.
    Term(usize),
    /// This many equal rows, which are the next of the [`ChunkReader::hashed_rows`].
    Rows(usize),
}

/// Reads a chunk's [`bytes`](Chunk::bytes).
pub(crate) struct ChunkReader<'a> {
    records: &'a [u8],
    hashed_rows: &'a [HashedRow],
    local_numbers: &'a [[u8; 4]],
    name_ends: &'a [[u8; 4]],
    names: &'a [u8],
}

impl<'a> ChunkReader<'a> {
    pub fn new(mut bytes: &'a [u8]) -> Result<Self> {
        let mut take_last = |length: usize| -> Result<&[u8]> {
            let start = bytes.len().checked_sub(length).ok_or_else(record::damaged)?;
            Ok(bytes.split_off(start..).expect("the start is within it"))
        };
        let [rows, entries, terms, name_bytes]: [u32; 4] =
            bytemuck::pod_read_unaligned(take_last(FOOTER_BYTES)?);
        let names = take_last(name_bytes as usize)?;
        let name_ends = take_last(4 * terms as usize)?.as_chunks().0;
        let local_numbers = take_last(4 * entries as usize)?.as_chunks().0;
        let hashed_rows = cast_slice(take_last(size_of::<HashedRow>() * rows as usize)?);
        Ok(Self { records: bytes, hashed_rows, local_numbers, name_ends, names })
    }

    /// The rows, as records whose keys are local numbers and whose tag is the label's key.
    pub fn records(&self) -> &'a [u8] {
        self.records
    }

    /// The rows' hashes, in the order of their entries in the term list.
    pub fn hashed_rows(&self) -> &'a [HashedRow] {
        self.hashed_rows
    }

    /// The number of distinct terms.
    pub fn terms(&self) -> usize {
        self.name_ends.len()
    }

    /// What each entry of the chunk's term list stands for.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = Entry> + use<'a> {
        self.local_numbers.iter().map(|&bytes| match u32::from_le_bytes(bytes) {
            term @ ..IS_ROWS => Entry::Term(term as usize),
            rows => Entry::Rows((rows - IS_ROWS) as usize),
        })
    }

    /// The name of the term with this local number.
    pub fn name(&self, local_number: usize) -> Result<&'a [u8]> {
        let end_of = |term| self.name_ends.get(term).map(|&end| u32::from_le_bytes(end) as usize);
        let start = local_number.checked_sub(1).map_or(Some(0), end_of);
        let name = start.zip(end_of(local_number)).and_then(|(from, to)| self.names.get(from..to));
        name.ok_or_else(record::damaged)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;
    use crate::sections::section;

    proptest! {
        #[test]
        fn the_term_list_counts_every_term_once_and_leads_to_its_name(
            rows in prop::collection::vec(
                prop::collection::btree_set(prop_oneof![0..300_u64, any::<u64>()], 0..40), 1..60),
            buckets in 1..20_u32,
        ) {
            let (mut builder, mut expected) = (ChunkBuilder::default(), BTreeMap::new());
            let add = |builder: &mut ChunkBuilder, row| builder.add(&row, 0, RowHash::of(&row));
            add(&mut builder, RawRow::from_pairs("of an earlier chunk", [(7, 100.0)]).unwrap());
            builder.finish(buckets);
            for (keys, row) in rows.iter().map(BTreeSet::iter).zip(0..) {
                let power = |key| 0.5_f32.powi((mix(key ^ row) % 40) as i32);
                let pairs = keys.clone().map(|&key| (key, -1.5 * power(key)));
                add(&mut builder, RawRow::from_pairs("a", pairs).unwrap());
                for &key in keys {
                    let (rows, largest) = expected.entry(key).or_insert((0, 0.0));
                    (*rows, *largest) = (*rows + 1, f64::max(*largest, power(key).into()));
                }
            }
            let chunk = builder.finish(buckets).unwrap();
            let reader = ChunkReader::new(&chunk.bytes).unwrap();
            let mut local_numbers = reader.entries().filter_map(|entry| match entry {
                Entry::Term(local_number) => Some(local_number),
                Entry::Rows(_) => None,
            });
            let mut listed = BTreeMap::new();
            for bucket in 0..buckets {
                for term in ListedTerm::all_in(section(&chunk.term_list, bucket).unwrap()).unwrap().0 {
                    prop_assert_eq!(range_of(term.key(), buckets as usize), bucket as usize);
                    let name = reader.name(local_numbers.next().unwrap()).unwrap();
                    let key_bytes = term.key().to_le_bytes();
                    prop_assert_eq!(name, index_name(&key_bytes));
                    let counted = (term.rows(), term.largest().get());
                    prop_assert_eq!(listed.insert(term.key(), counted), None);
                }
            }
            prop_assert_eq!(listed, expected);
        }
    }
}
