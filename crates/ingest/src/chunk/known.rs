//! Makes chunks that have no rows, and only list the terms that a parent model knows.

use bytemuck::bytes_of;
use rotamax_algorithm::varint;
use rotamax_features::write_name;

use super::{
    dictionary::MOST_TERMS,
    reader::{Chunk, Footer, pack},
    term_list::{self, ListedTerm, NUMBERED, prefix_of},
};
use crate::copies::ListedRows;

/// The memory that a term takes beside its name, in the builder and in its chunk.
pub(crate) const KNOWN_TERM_BYTES: usize = 128;

/// Makes one such chunk after another.
#[derive(Default)]
pub(crate) struct KnownTermsBuilder {
    /// Each term, with the parent's rows that have it. Its place is its local number.
    terms: Vec<(ListedTerm, u64)>,
    names: Vec<u8>,
}

impl KnownTermsBuilder {
    pub fn add(&mut self, key: (u64, u16), group: u16, name: &[u8], rows: u64) {
        let size = if group == NUMBERED { 0 } else { ListedTerm::size_of_name(name.len() as u32) };
        varint::write(&mut self.names, (!self.terms.is_empty()).into());
        write_name(&mut self.names, name);
        self.terms.push((ListedTerm::new(key, group, 0, size), rows));
    }

    /// Counts one more row for the term that was added at this `place`.
    pub fn add_row_to(&mut self, place: usize) {
        self.terms[place].1 += 1;
    }

    fn memory_bytes(&self) -> usize {
        KNOWN_TERM_BYTES * self.terms.len() + self.names.len()
    }

    pub fn is_full(&self, max_bytes: usize) -> bool {
        self.memory_bytes() >= max_bytes || self.terms.len() + 1 >= MOST_TERMS
    }

    /// The chunk of the terms that were added since the last call, if there are any.
    pub fn finish(&mut self, buckets: u32) -> Option<Chunk> {
        let unpacked_bytes = Some(self.memory_bytes() as u64 / 2).filter(|&it| it > 0)?;
        let Self { terms, names } = std::mem::take(self);
        let term = |&number: &u32| terms[number as usize].0;
        let mut local_numbers = Vec::from_iter(0..terms.len() as u32);
        local_numbers.sort_by_key(|number| prefix_of(term(number).hash()));
        let notes = local_numbers.iter().map(|&it| terms[it as usize]).flat_map(|(term, rows)| {
            ListedRows::of_earlier_rows((term.hash(), term.check()), rows)
        });
        let notes = Vec::from_iter(notes);
        let term_list =
            term_list::write((&local_numbers, &notes), buckets, |it| term(it).hash(), term);
        let footer = Footer {
            rows: 0,
            occurrences: 0,
            row_entries: 0,
            terms: terms.len() as u64,
            name_bytes: names.len() as u64,
        };
        let mut bytes = Vec::new();
        pack(&local_numbers, footer.width(), &mut bytes);
        bytes.extend(names.iter().chain(bytes_of(&footer)));
        let unpacked_bytes = unpacked_bytes.max(bytes.len() as u64);
        let entries = (terms.len() + notes.len()) as u64;
        Some(Chunk { rows: 0, bytes, unpacked_bytes, term_list, entries })
    }
}
