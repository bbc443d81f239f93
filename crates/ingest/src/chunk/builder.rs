//! Makes chunks, one row at a time.

use bytemuck::cast_slice;
use rotamax_algorithm::varint;
use rotamax_base::{Error, Result};
use rotamax_kernel::mix;
use rotamax_sources::{RawRow, ReadOptions, Terms, record};

use super::{
    dictionary::{
        ABOUT_BYTES, Dictionary, MOST_ROWS, MOST_TERMS, NAME_HEADER_BYTES, TERMS_AHEAD,
        TERMS_AT_ONCE,
    },
    reader::{Chunk, Footer, pack},
    term_list::{LARGE_ENTRY_BYTES, ListedTerm, prefix_of},
    witnesses::Witnesses,
};
use crate::{
    copies::{self, HashedRow, ListedRows, RowHashes},
    rows_hash::RowHash,
    vectors,
};

/// The memory that a term takes in addition to its name, when the hash table is at its emptiest.
const TERM_BYTES: usize = 64 + ABOUT_BYTES;
/// What [`Chunk::unpacked_bytes`] counts for each row beside its record, for each occurrence, and for
/// each term beside its name.
const UNPACKED_ROW_BYTES: usize = 40;
const UNPACKED_OCCURRENCE_BYTES: usize = 5;
const UNPACKED_TERM_BYTES: usize = 8;
/// A table's number becomes this many non-zeros, each of which is scattered as an occurrence is.
const NONZEROS_OF_A_NUMBER: usize = 3;

/// Makes one chunk after another. Call [`add`](Self::add) until it [`is_full`](Self::is_full), and
/// then [`finish`](Self::finish).
#[derive(Default)]
pub(crate) struct ChunkBuilder {
    rows: RowHashes,
    label_keys: Vec<u64>,
    records: Vec<u8>,
    occurrences: Vec<u32>,
    /// How many numbers of a table the records have.
    numbers: usize,
    dictionary: Dictionary,
    witnesses: Witnesses,
}

impl ChunkBuilder {
    pub fn new(options: &ReadOptions) -> Self {
        Self { witnesses: Witnesses::new(options), ..Self::default() }
    }

    /// Prefetches the slots of the row's first terms, so that other work can go on
    /// meanwhile.
    #[inline]
    pub fn prefetch(&self, row: &RawRow) {
        let (table, keys) = (&self.dictionary.table, row.keys.iter().take(TERMS_AHEAD));
        match row.is_text() {
            true => keys.for_each(|&key| table.prefetch(key)),
            false => keys.for_each(|&key| table.prefetch(mix(key))),
        }
    }

    /// Adds a row, and returns its number of distinct terms. `label_key` is the hash of its label, as
    /// in [`rotamax_algorithm::ClassStats`]. Before a buffer grows, `ask` must grant the memory that
    /// the builder then takes in all.
    #[inline]
    pub fn add(
        &mut self,
        row: &RawRow,
        label_key: u64,
        hash: RowHash,
        ask: impl Fn(usize) -> Result<()>,
    ) -> Result<usize> {
        let (count, first, mut distinct) = (row.keys.len(), self.occurrences.len(), 0);
        let fields = row.text.as_ref().map_or(count, |terms| terms.lengths.len());
        let record_bytes =
            record::HEADER_BYTES + 8 * (fields + 1) + vectors::most_stored_bytes(&row.vectors);
        let growth = growth_bytes(&self.records, record_bytes)
            + growth_bytes(&self.occurrences, count)
            + 2 * growth_bytes(&self.rows, 1);
        if growth > 0 {
            ask(self.memory_bytes() + growth)?;
            self.records.reserve(record_bytes);
            self.occurrences.reserve(count);
        }
        if self.witnesses.are_needed(row) {
            ask(self.memory_bytes() + Witnesses::BYTES_OF_ONE * count)?;
            self.witnesses.add(row, hash);
        }
        copies::push(&mut self.rows, hash);
        self.label_keys.push(label_key);
        for start in (0..count).step_by(TERMS_AT_ONCE) {
            let range = start..count.min(start + TERMS_AT_ONCE);
            let name_bytes = match &row.text {
                // Only runs of characters overlap, and those are short.
                Some(terms) if range.len() == count => terms.text.len() + 64 * count,
                Some(terms) => terms.places[range.clone()].iter().map(|it| it.bytes as usize).sum(),
                None => size_of::<u64>() * range.len(),
            };
            self.make_room_for_terms(range.len(), name_bytes, &ask)?;
            distinct += self.dictionary.add(row, range, self.rows.len(), &mut self.occurrences);
        }
        match &row.text {
            Some(terms) => {
                write_text_record(&mut self.records, row, terms);
                self.numbers += terms.numbers.len();
                // A number column has only one term, so its occurrences say nothing.
                let end = first + count - terms.numbers.len();
                self.dictionary.count(&self.occurrences[end..]);
                self.occurrences.truncate(end);
            }
            None => {
                let local_numbers = &mut self.occurrences[first..];
                self.dictionary.count(local_numbers);
                local_numbers.iter_mut().for_each(|occurrence| *occurrence /= 2);
                let tag = if row.group == 0 { &[][..] } else { &row.group.to_le_bytes() };
                record::write(&mut self.records, tag, row.weight, local_numbers, &row.values);
                self.occurrences.truncate(first);
            }
        }
        vectors::write(&row.vectors, &mut self.records);
        Ok(distinct)
    }

    #[inline]
    fn make_room_for_terms(
        &mut self,
        more: usize,
        name_bytes: usize,
        ask: impl Fn(usize) -> Result<()>,
    ) -> Result<()> {
        let Dictionary { table, about, names, terms, .. } = &self.dictionary;
        let (terms, name_bytes) = (terms + more, name_bytes + NAME_HEADER_BYTES * more);
        let entries = if terms > about.len() { 2 * terms } else { about.len() };
        let growth = table.growth_bytes(terms)
            + ABOUT_BYTES * (entries - about.len())
            + growth_bytes(names, name_bytes);
        if terms >= MOST_TERMS {
            return Err(Error::bad_input(format!(
                "a row has nearly {MOST_TERMS} distinct terms or more; shorten it, or use shorter n-grams"
            )));
        }
        if growth > 0 {
            ask(self.memory_bytes() + growth)?;
            let Dictionary { table, about, names, .. } = &mut self.dictionary;
            table.reserve(terms);
            about.reserve_exact(entries - about.len());
            about.resize(entries, Default::default());
            names.reserve(name_bytes);
        }
        Ok(())
    }

    #[inline]
    fn unpacked_bytes(&self) -> usize {
        self.records.len()
            + UNPACKED_ROW_BYTES * self.rows.len()
            + UNPACKED_OCCURRENCE_BYTES
                * (self.occurrences.len() + NONZEROS_OF_A_NUMBER * self.numbers)
            + UNPACKED_TERM_BYTES * self.dictionary.terms
            + self.dictionary.name_bytes
            + UNPACKED_TERM_BYTES * self.witnesses.len()
    }

    /// Whether the chunk has at least one row, and takes `max_bytes` of memory with its dictionary.
    /// One more row may still be added.
    #[inline]
    pub fn is_full(&self, max_bytes: usize) -> bool {
        let bytes = self.unpacked_bytes()
            + (TERM_BYTES - UNPACKED_TERM_BYTES) * self.dictionary.terms
            + Witnesses::BYTES_OF_ONE * self.witnesses.len();
        self.rows.len() + 2 >= MOST_ROWS || (!self.rows.is_empty() && bytes >= max_bytes)
    }

    /// The approximate memory that the builder keeps between chunks.
    fn memory_bytes(&self) -> usize {
        self.records.capacity()
            + 4 * self.occurrences.capacity()
            + 24 * self.rows.capacity()
            + self.dictionary.memory_bytes()
            + Witnesses::BYTES_OF_ONE * self.witnesses.len()
    }

    /// The approximate memory that the builder and its chunk take together, if it is finished now.
    pub fn finished_bytes(&self) -> usize {
        let Dictionary { terms, names, .. } = &self.dictionary;
        // The terms of one bucket, which is at most an eighth of them, are also held in full.
        let term_bytes =
            LARGE_ENTRY_BYTES as usize + 2 * size_of::<u32>() + size_of::<ListedTerm>() / 4;
        let row_bytes = 2 * (size_of::<ListedRows>() + size_of::<HashedRow>() + size_of::<u64>());
        let entry_bytes = term_bytes * terms + row_bytes * self.rows.len();
        self.memory_bytes()
            + self.records.len()
            + 4 * self.occurrences.len()
            + names.len()
            + entry_bytes
    }

    /// The chunk of the rows that were added since the last call, if there are any.
    pub fn finish(&mut self, buckets: u32) -> Option<Chunk> {
        let rows = Some(self.rows.len() as u64).filter(|&rows| rows > 0)?;
        let unpacked_bytes = self.unpacked_bytes();
        let (mut entries, hashed_rows) = copies::list(&mut self.rows);
        let copies = Vec::from_iter(entries.iter().map(|entry| entry.copies));
        if self.witnesses.len() > 0 {
            entries.extend(self.witnesses.take());
            entries.sort_by_key(|entry| prefix_of(entry.identity().0));
        }
        let (term_list, local_numbers) = self.dictionary.list(&self.occurrences, &entries, buckets);
        let Dictionary { terms, names, .. } = &self.dictionary;
        let footer = Footer {
            rows,
            occurrences: self.occurrences.len() as u64,
            row_entries: copies.len() as u64,
            terms: *terms as u64,
            name_bytes: names.len() as u64,
        };
        let last_parts = [
            &copies[..],
            cast_slice(&self.label_keys),
            cast_slice(&hashed_rows),
            &names[..],
            bytemuck::bytes_of(&footer),
        ];
        let last_bytes: usize = last_parts.iter().map(|part| part.len()).sum();
        let mut bytes = Vec::with_capacity(
            self.records.len()
                + (self.occurrences.len() + local_numbers.len()) * footer.width()
                + last_bytes,
        );
        bytes.extend_from_slice(&self.records);
        pack(&self.occurrences, footer.width(), &mut bytes);
        pack(&local_numbers, footer.width(), &mut bytes);
        last_parts.into_iter().for_each(|part| bytes.extend_from_slice(part));
        self.records.clear();
        self.occurrences.clear();
        self.numbers = 0;
        self.label_keys.clear();
        self.dictionary.clear();
        Some(Chunk {
            rows,
            unpacked_bytes: unpacked_bytes.max(bytes.len()) as u64,
            bytes,
            term_list,
            entries: (local_numbers.len() + entries.len()) as u64,
        })
    }
}

#[inline]
fn write_text_record(out: &mut Vec<u8>, row: &RawRow, terms: &Terms) {
    varint::write(
        out,
        u64::from(row.group) << 32 | u64::from(row.weight.to_bits() ^ 1_f32.to_bits()),
    );
    let mut numbers = terms.numbers.iter().peekable();
    for (group, &length) in (0..).zip(&terms.lengths) {
        varint::write(out, length.into());
        if let Some((_, number)) = numbers.next_if(|number| number.0 == group) {
            out.extend_from_slice(&number.to_le_bytes());
        }
    }
}

/// How much a vector grows when it reserves room for `more` items.
#[inline]
fn growth_bytes<T>(items: &Vec<T>, more: usize) -> usize {
    let (needed, capacity) = (items.len() + more, items.capacity());
    if needed > capacity { size_of::<T>() * (needed.max(2 * capacity) - capacity) } else { 0 }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;
    use crate::{
        chunk::{
            reader::ChunkReader,
            term_list::{BucketReader, bucket_of},
        },
        sections::section,
    };
    use rotamax_features::index_name;

    proptest! {
        #[test]
        fn the_term_list_counts_every_term_once_and_leads_to_its_name(
            rows in prop::collection::vec(
                prop::collection::btree_set(prop_oneof![0..300_u64, any::<u64>()], 0..40), 1..60),
            buckets in 1..20_u32,
        ) {
            let (mut builder, mut expected) = (ChunkBuilder::default(), BTreeMap::new());
            let add = |builder: &mut ChunkBuilder, row| builder.add(&row, 0, RowHash::of(&row), |_| Ok(())).unwrap();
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
            let mut local_numbers = reader.local_numbers().into_iter().map(|it| it as usize);
            let names = reader.names().unwrap();
            let mut listed = BTreeMap::new();
            for bucket in 0..buckets {
                for term in BucketReader::default().read(section(&chunk.term_list, bucket).unwrap()).unwrap().0 {
                    prop_assert_eq!(bucket_of(term.hash(), buckets), bucket);
                    let name = names.get(local_numbers.next().unwrap()).unwrap();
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
