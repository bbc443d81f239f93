//! Matches a parent's labels or categories that are the ordinals of pandas' periods with a child's,
//! which are spelt out.

use std::{cmp::Reverse, collections::BTreeMap};

use rotamax_sources::period_spellings;

/// The matches in one column, at every frequency, because neither model records which it had. They
/// count only if none of the column's names matches as it is.
#[derive(Default)]
pub(super) struct PeriodMatches {
    /// For each frequency, the parent's number for each of the child's.
    by_frequency: BTreeMap<usize, BTreeMap<u32, u32>>,
}

impl PeriodMatches {
    /// Adds one of the parent's names, with its number. `find` gives the child's number for a name.
    pub fn add(&mut self, name: &str, number: u32, find: impl Fn(&str) -> Option<u32>) {
        for (frequency, spelling) in period_spellings(name).enumerate() {
            if let Some(child) = find(&spelling) {
                self.by_frequency.entry(frequency).or_default().entry(child).or_insert(number);
            }
        }
    }

    /// The child's number and the parent's for each match, at the frequency that has the most.
    pub fn best(self) -> BTreeMap<u32, u32> {
        self.by_frequency.into_values().min_by_key(|it| Reverse(it.len())).unwrap_or_default()
    }
}
