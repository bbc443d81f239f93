//! Lets the shards count a term's distinct rows, if copies are artefacts and so do not count towards `--min-count`.
//!
//! A row's copies may lie in any chunks, so counts cannot be added up. Instead a chunk names a few of the rows
//! that have each term, its *witnesses*. If it has too few to keep the term by itself, it names them all.

use foldhash::{HashMap, HashSet};
use rotamax_kernel::mix;
use rotamax_sources::{RawRow, ReadOptions};

use crate::{copies::ListedRows, rows_hash::RowHash};

/// The witnesses of the chunk that is being built.
#[derive(Default)]
pub(super) struct Witnesses {
    /// How many a term needs, among numbered features and in text. Zero means that nothing depends on them.
    wanted: [u64; 2],
    counts: HashMap<(u64, u16), u64>,
    named: HashSet<((u64, u16), u32)>,
    entries: Vec<ListedRows>,
}

impl Witnesses {
    /// The most memory that one takes, in these tables and in the term list.
    pub const BYTES_OF_ONE: usize = 160;

    pub fn new(options: &ReadOptions) -> Self {
        let wanted = [false, true].map(|it| options.least_distinct_rows(it).unwrap_or(0));
        Self { wanted, ..Self::default() }
    }

    #[inline]
    pub fn are_needed(&self, row: &RawRow) -> bool {
        self.wanted[usize::from(row.is_text())] > 0
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Makes the row with this `hash` a witness of those of its terms that lack some.
    #[inline(never)]
    pub fn add(&mut self, row: &RawRow, hash: RowHash) {
        let wanted = self.wanted[usize::from(row.is_text())];
        let witness = hash.halves().0 as u32 & ListedRows::NOTE_BITS;
        for (place, &key) in row.keys.iter().enumerate() {
            let term = row.text.as_ref().map_or((mix(key), 0), |it| (key, it.places[place].check));
            let count = self.counts.entry(term).or_default();
            if *count < wanted && self.named.insert((term, witness)) {
                *count += 1;
                self.entries.push(ListedRows::of_witness(term, witness));
            }
        }
    }

    /// Returns their entries for the term list, and starts on the next chunk.
    pub fn take(&mut self) -> Vec<ListedRows> {
        std::mem::replace(self, Self { wanted: self.wanted, ..Self::default() }).entries
    }
}
