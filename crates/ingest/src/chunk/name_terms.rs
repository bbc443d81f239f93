//! Keeps the terms of the labels' names, although each may be in only one row.
//!
//! A class that has only its name could otherwise never be answered. So each such row counts once more for its
//! terms, in the way that a parent model's rows do. That is a sum, so it does not depend on the cuts.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use rotamax_sources::RawRow;

use super::{
    known::{KNOWN_TERM_BYTES, KnownTermsBuilder},
    reader::Chunk,
};

/// The terms of the names in the latest chunk of rows.
#[derive(Default)]
pub(crate) struct NameTerms {
    chunk: KnownTermsBuilder,
    /// Each term's place in that, and the number of the last row that had it.
    places: HashMap<(u64, u16), (usize, u64)>,
    rows: u64,
}

impl NameTerms {
    /// Counts the terms of a training row.
    pub fn add(&mut self, row: &RawRow) {
        let Some(terms) = &row.text else { return };
        self.rows += 1;
        for (&key, &place) in row.keys.iter().zip(&terms.places) {
            let next = self.places.len();
            match self.places.entry((key, place.check)) {
                Entry::Vacant(new) => {
                    self.chunk.add(*new.key(), place.group, terms.name(place), 1);
                    new.insert((next, self.rows));
                }
                Entry::Occupied(mut known) if known.get().1 != self.rows => {
                    self.chunk.add_row_to(known.get().0);
                    known.get_mut().1 = self.rows;
                }
                Entry::Occupied(_) => {}
            }
        }
    }

    /// The approximate memory that it takes, with its chunk.
    pub fn memory_bytes(&self) -> usize {
        2 * KNOWN_TERM_BYTES * self.places.len()
    }

    /// The chunk of the terms that were added since the last call, if there are any.
    pub fn finish(&mut self, buckets: u32) -> Option<Chunk> {
        std::mem::take(self).chunk.finish(buckets)
    }
}
