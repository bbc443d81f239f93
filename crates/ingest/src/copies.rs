//! Gives each row a place in the shuffle that follows from what it holds, and not from where it was.
//!
//! A row's [`shuffle_key`] is made from its [`RowHash`] and its *copy number*: the rows that have
//! one hash are numbered from 0. Those rows are equal, so it does not matter which gets which
//! number. The data set therefore depends only on which rows there are and how often each occurs,
//! and a million copies of one row are spread over the example blocks as any other rows are.
//!
//! Copies are counted in the exchange that counts terms. A chunk lists its rows' hashes, and the
//! shard for each hash replies with how many copies the earlier chunks have. See journal/row-order.md.

use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use rotamax_algorithm::{CopyKind, shuffle_key};
use serde::{Deserialize, Serialize};

use crate::{radix, rows_hash::RowHash};

/// An entry of a term list that stands for some equal rows.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct ListedRows {
    hash: u64,
    /// 30 more bits of the hash. With 64 bits alone, one data set in ten of two
    /// billion rows would have two different rows that pass for copies.
    check_or_note: u32,
    /// How many rows it stands for. A chunk that has more of them has several entries.
    pub copies: u8,
    /// It is zero unless the entry is a [note](Self::note).
    term_check: u16,
}

/// What a term list says of a term beside its count.
#[derive(Clone, Copy, Debug)]
pub(crate) enum TermNote {
    /// A parent model had this many rows with the term.
    EarlierRows(u32),
    /// The row that has these bits of a hash has the term.
    Witness(u32),
}

impl ListedRows {
    const CHECK_BITS: u32 = u32::MAX >> 2;
    /// A [note](Self::note) has its number in these bits, and the next is set if that names a witness.
    pub const NOTE_BITS: u32 = u32::MAX >> 3;
    const IS_WITNESS: u32 = Self::NOTE_BITS + 1;

    /// The entries that say that a parent model had this many `rows` with a term.
    pub fn of_earlier_rows((hash, check): (u64, u16), rows: u64) -> impl Iterator<Item = Self> {
        let most = u64::from(Self::NOTE_BITS);
        (0..rows).step_by(most as usize).map(move |done| Self {
            hash,
            check_or_note: (rows - done).min(most) as u32,
            copies: 0,
            term_check: check,
        })
    }

    /// The entry that says that the row with these bits of a hash has a term.
    pub fn of_witness((hash, term_check): (u64, u16), row: u32) -> Self {
        Self { hash, check_or_note: Self::IS_WITNESS | row, copies: 0, term_check }
    }

    /// An entry of no copies stands for no rows, but is a note on a term of the same list. This returns that
    /// term's hash and check, and the note.
    #[inline]
    pub fn note(self) -> Option<((u64, u16), TermNote)> {
        let number = self.check_or_note & Self::NOTE_BITS;
        let note = match self.check_or_note & Self::IS_WITNESS {
            0 => TermNote::EarlierRows(number),
            _ => TermNote::Witness(number),
        };
        (self.copies == 0).then_some(((self.hash, self.term_check), note))
    }

    /// What all copies of the row have in common, and no other row has.
    pub fn identity(self) -> (u64, u32) {
        (self.hash, self.check_or_note)
    }
}

/// A row that is listed in a chunk's term list. A chunk stores these in the order of that list.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct HashedRow {
    hash: u64,
    /// How many of the chunk's rows come before it.
    position: u32,
}

impl HashedRow {
    pub fn position(self) -> usize {
        self.position as usize
    }

    pub fn shuffle_key(self, copy_number: u32) -> u64 {
        shuffle_key(self.hash, copy_number)
    }
}

/// The hashes of the rows of the chunk that is being built, each with its check and its position.
pub(crate) type RowHashes = Vec<(u64, u32, u32)>;

/// Notes the hash of the chunk's next row.
#[inline]
pub(crate) fn push(rows: &mut RowHashes, hash: RowHash) {
    let (hash, check) = hash.halves();
    rows.push((hash, check as u32 & ListedRows::CHECK_BITS, rows.len() as u32));
}

/// Takes all the rows, and returns their entries in the order of their hashes, and the rows in the
/// order of those entries.
pub(crate) fn list(rows: &mut RowHashes) -> (Vec<ListedRows>, Vec<HashedRow>) {
    radix::sort(rows, |row| (row.0 >> 40) as u32);
    let equal_rows = rows.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
    let entry = |equal: &[(u64, u32, u32)]| {
        let (hash, check_or_note, _) = equal[0];
        ListedRows { hash, check_or_note, copies: equal.len() as u8, term_check: 0 }
    };
    let mut entries = Vec::with_capacity(rows.len());
    entries.extend(equal_rows.flat_map(|equal| equal.chunks(u8::MAX.into())).map(entry));
    (entries, rows.drain(..).map(|(hash, _, position)| HashedRow { hash, position }).collect())
}

/// With fewer distinct rows than this, new rows are bound to be copies too, and so every copy counts.
const FEWEST_DISTINCT_ROWS: u64 = 256;

/// See [`CopyCounts::are_evidence`].
const LEAST_DISAGREEMENT: f64 = 1.0 / 8.0;

/// How many distinct rows have each number of copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CopyCounts {
    /// The rows that occur once. They are most, so they are counted apart.
    single: u64,
    several: BTreeMap<u32, u64>,
}

impl CopyCounts {
    /// Counts `more` copies of a row that has had `earlier` ones.
    #[inline]
    pub fn add(&mut self, earlier: u32, more: u8) {
        match earlier {
            0 => {}
            1 => self.single -= 1,
            _ => {
                let left = self.several.remove(&earlier).filter(|&rows| rows > 1);
                self.several.extend(left.map(|rows| (earlier, rows - 1)));
            }
        }
        match earlier.wrapping_add(more.into()) {
            0 => {}
            1 => self.single += 1,
            copies => *self.several.entry(copies).or_default() += 1,
        }
    }

    /// The counts of all `shards` together.
    pub fn sum<'a>(shards: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for shard in shards {
            all.single = all.single.saturating_add(shard.single);
            for (&copies, &rows) in &shard.several {
                let sum = all.several.entry(copies).or_default();
                *sum = sum.saturating_add(rows);
            }
        }
        all
    }

    pub fn distinct_rows(&self) -> u64 {
        self.several.values().copied().fold(self.single, u64::saturating_add)
    }

    /// For each number of copies, how many distinct rows have it.
    fn histogram(&self) -> BTreeMap<u32, u64> {
        let mut exactly = self.several.clone();
        exactly.extend((self.single > 0).then_some((1, self.single)));
        exactly
    }

    /// The greatest common divisor of the rows' numbers of copies.
    fn common_divisor(&self) -> u32 {
        self.histogram().keys().fold(0, |mut a, &(mut b)| {
            while b > 0 {
                (a, b) = (b, a % b);
            }
            a
        })
    }

    /// The histogram as it was before all the data was repeated, if it was.
    fn lowest_terms(&self) -> BTreeMap<u32, u64> {
        let divisor = self.common_divisor();
        self.histogram().into_iter().map(|(copies, rows)| (copies / divisor, rows)).collect()
    }

    /// How many copies every row has only because the rows were repeated. It is 1 if they were not.
    pub fn of_every_row(&self) -> u64 {
        match self.distinct_rows() {
            ..FEWEST_DISTINCT_ROWS => 1,
            _ => self.common_divisor().max(self.repeats()[1]).into(),
        }
    }

    /// Whether a row's copies say more of its label than one of them does. They do if each got its label by
    /// itself, and equal rows then often disagree. `disagreeing` is the share of the distinct rows that
    /// do, and `by_chance` is how often two unrelated rows would.
    pub fn are_evidence(&self, disagreeing: f64, by_chance: f64) -> bool {
        let distinct = self.distinct_rows();
        let copied = 1.0 - self.single as f64 / distinct as f64;
        distinct < FEWEST_DISTINCT_ROWS || disagreeing >= LEAST_DISAGREEMENT * by_chance * copied
    }

    /// Whether the rows may have been drawn independently, and then perhaps all repeated equally often.
    pub fn may_be_by_chance(&self) -> bool {
        !is_beyond_chance(&self.lowest_terms())
    }

    /// The share of the distinct rows that have been drawn more than once, or zero unless they
    /// [`Self::may_be_by_chance`].
    pub fn recurring_share(&self) -> f32 {
        let recurring: u64 = self.lowest_terms().range(2..).map(|it| it.1).sum();
        if self.may_be_by_chance() {
            recurring as f32 / self.distinct_rows().max(1) as f32
        } else {
            0.0
        }
    }

    /// Works out [`rotamax_algorithm::Copies::repeats`] and `fewest_repeats`.
    ///
    /// The rows count as repeated if nine in ten have copies, and their histogram [`is_beyond_chance`]. It must
    /// also have only one peak. With several, as at 2, 4 and 6, many rows were equal even before they were repeated.
    pub fn repeats(&self) -> [u32; 2] {
        self.repeats_given(None)
    }

    /// Likewise, but what the user has said of the copies takes the place of those tests.
    pub fn repeats_given(&self, kind: Option<CopyKind>) -> [u32; 2] {
        let exactly = self.histogram();
        let quarter = exactly.values().max().map_or(0, |most| most / 4);
        let common = Vec::from_iter(exactly.iter().filter(|it| *it.1 > quarter).map(|it| *it.0));
        let has_one_peak = common.windows(2).all(|pair| pair[0] + 1 == pair[1]);
        let (tenth, mut rows_so_far) = (self.distinct_rows() / 10, 0_u64);
        let least = exactly.iter().find_map(|(&copies, &rows)| {
            rows_so_far = rows_so_far.saturating_add(rows);
            (rows_so_far > tenth).then_some(copies)
        });
        match least.zip(exactly.keys().next()) {
            Some((least @ 2.., &fewest))
                if kind.map_or_else(
                    || has_one_peak && is_beyond_chance(&exactly),
                    |it| it == CopyKind::Artefacts,
                ) =>
            {
                [least, fewest]
            }
            _ => [0; 2],
        }
    }
}

/// Takes each distinct row's number of copies.
impl FromIterator<u32> for CopyCounts {
    fn from_iter<I: IntoIterator<Item = u32>>(rows: I) -> Self {
        let mut counts = Self::default();
        for copies in rows {
            match copies {
                ..2 => counts.single += 1,
                _ => *counts.several.entry(copies).or_default() += 1,
            }
        }
        counts
    }
}

/// Whether rows clearly were not drawn independently, if `n(k)` distinct ones have `exactly` `k` copies.
/// Draws from any distribution give `k·n(k)² ≤ (k + 1)·n(k − 1)·n(k + 1)` in expectation.
fn is_beyond_chance(exactly: &BTreeMap<u32, u64>) -> bool {
    /// Three standard deviations of the square root of a count.
    const NOISE: f64 = 1.5;
    let root = |k: u32| exactly.get(&k).map_or(0.0, |&rows| (rows as f64).sqrt());
    exactly.range(2..).any(|(&k, _)| {
        let (least, factor) = ((root(k) - NOISE).max(0.0), (1.0 + 1.0 / f64::from(k)).sqrt());
        let [below, above] = [k - 1, k.wrapping_add(1)].map(root);
        least * least > factor * (below + NOISE) * (above + NOISE)
    })
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    /// The repeats of rows that are given by their numbers.
    fn repeats(rows: impl Iterator<Item = u64>) -> u32 {
        let (mut shards, mut seen) =
            (<[CopyCounts; 3]>::default(), std::collections::HashMap::new());
        for row in rows {
            let earlier = seen.entry(row).or_insert(0);
            shards[row as usize % 3].add(*earlier, 1);
            *earlier += 1;
        }
        CopyCounts::sum(shards.iter()).repeats()[0]
    }

    #[test]
    fn rows_that_are_equal_by_chance_have_no_repeats() {
        for kinds in [2, 100, 1000, 5000, 20_000, 50_000, 1 << 40] {
            assert_eq!(repeats((0..100_000).map(|it| mix(it) % kinds)), 0, "{kinds} even kinds");
            let uneven = |it| mix(it) % (1 + mix(!it) % kinds);
            assert_eq!(repeats((0..100_000).map(uneven)), 0, "{kinds} uneven kinds");
        }
        assert_eq!(repeats((0..100_000).map(|it| mix(it / 2) % 5000)), 0, "and each twice");
    }

    #[test]
    fn repeated_rows_are_noticed() {
        let with = |copies: fn(u64) -> u64| {
            repeats((0..2000).flat_map(|it| std::iter::repeat_n(it, copies(it) as usize)))
        };
        assert_eq!(with(|_| 2), 2);
        assert_eq!(with(|_| 100), 100);
        assert_eq!(with(|_| 400), 400);
        assert_eq!(with(|it| 2 + it % 4), 2);
        assert_eq!(with(|it| 1 + it % 2), 0);
        assert_eq!(with(|it| if it % 4 == 0 { 20 } else { 1 }), 0);
        assert_eq!(with(|it| if it == 0 { 50_000 } else { 3 }), 3);
        assert_eq!(with(|it| if it % 50 == 0 { 2 } else { 1 }), 0);
    }
}
