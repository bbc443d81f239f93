//! Turns the occurrences of a row's terms into its distinct terms, each with its count.

use rotamax_base::Result;
use rotamax_sources::{RawRow, TermPlace, TermRule};

use super::key_sorter::KeySorter;

/// The memory for one distinct term of a row: its key, its value and its place.
pub(super) const ROW_TERM_BYTES: usize = 24;
/// A row with more occurrences than this reserves the memory for its distinct terms.
const MANY_OCCURRENCES: usize = 4 << 10;

/// Merges the repeats of a term. It keeps its memory from one row to the next.
#[derive(Clone, Debug, Default)]
pub struct RepeatMerger {
    rule: TermRule,
    sorter: KeySorter,
    distinct: Vec<(u64, f32, TermPlace)>,
}

impl RepeatMerger {
    /// A merger that counts a term as this rule does.
    pub fn new(rule: TermRule) -> Self {
        Self { rule, ..Self::default() }
    }

    /// Leaves a row of text with each key once, in ascending order, and with its count or its number.
    pub fn merge(&mut self, row: &mut RawRow) -> Result<()> {
        let Some(terms) = &mut row.text else { return Ok(()) };
        let equal = self.sorter.sort(&row.keys).chunk_by(|a, b| a.0 == b.0);
        self.distinct.clear();
        if row.keys.len() > MANY_OCCURRENCES {
            let count = equal.clone().count();
            row.term_memory.reserve(ROW_TERM_BYTES * count)?;
            self.distinct.reserve_exact(count);
        }
        self.distinct.extend(equal.map(|same| {
            let (key, first) = (same[0].0, same[0].1 as usize);
            let count = if self.rule.is_fine() { 1 } else { same.len() };
            (key, row.values[first] * count as f32, terms.places[first])
        }));
        row.keys.clear();
        row.keys.extend(self.distinct.iter().map(|term| term.0));
        row.values.clear();
        row.values.extend(self.distinct.iter().map(|term| term.1));
        terms.places.clear();
        terms.places.extend(self.distinct.iter().map(|term| term.2));
        Ok(())
    }
}
