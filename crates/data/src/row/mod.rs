//! One row, as a file has it and as a model sees it.

pub(crate) mod cell;
pub(crate) mod memory_limit;
pub(crate) mod record;
pub(crate) mod term_memory;
pub(crate) mod value_counts;

use std::{borrow::Cow, ops::Range};

use bytemuck::cast_slice;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::{cell::Cell, term_memory::TermMemory};
use crate::ValueCounts;

/// Weights are totalled in fixed point, which needs a bound.
const LARGEST_WEIGHT: f32 = 1e12;
const LONGEST_LABEL_BYTES: usize = 4096;

/// A row before any catalogue has numbered it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RawRow {
    /// Empty if the row has none.
    pub label: String,
    pub weight: f32,
    /// Ascending. A key is the feature's index in the file or, for text and tables, a hash of the
    /// feature's name.
    pub keys: Vec<u64>,
    /// Finite. For text it is how often the feature occurs. Only a number column's can be zero.
    pub values: Vec<f32>,
    /// The names of the features, if the row was made from text or from a table.
    pub(crate) text: Option<Terms>,
    /// The row is a file's first line, and reads like the names of columns.
    pub(crate) may_be_header: bool,
    /// The row could not be read, so it has no label and no features. It may have its id.
    pub is_bad: bool,
    /// The value of [`crate::ReadOptions::id_column`].
    pub id: RowId,
    /// If this is `Some`, a reader leaves the row's texts here, each with its place among the
    /// featuriser's inputs, so that another thread can cut them into terms.
    pub(crate) deferred_texts: Option<Vec<(usize, Vec<u8>)>>,
    pub(crate) term_memory: TermMemory,
}

/// The names of a row's features, in the order of its keys.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Terms {
    /// A hash of the row's cells, which does not depend on how they are cut into terms.
    pub cells_hash: u64,
    /// Every term is a substring of this.
    pub text: String,
    /// Each key's group, and where its term is in `text`.
    pub places: Vec<(u16, Range<u32>)>,
    /// The group and the value of each number column that is not missing.
    pub numbers: Vec<(u16, f32)>,
    /// The group and the size of each text that was cut into words.
    pub text_sizes: Vec<(u16, TextSize)>,
    /// How many groups the row would have if no cell were missing.
    pub groups: usize,
    /// The featuriser's inputs whose text or category has bytes that are not UTF-8.
    pub inputs_not_utf8: Vec<usize>,
}

/// The size of some texts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TextSize {
    /// How many have a word.
    pub texts: u64,
    pub words: u64,
    /// In those words.
    pub characters: u64,
}

impl TextSize {
    /// The size of one text, given as its words with a space after each.
    pub fn of(spaced_words: &str, words: usize) -> Self {
        let is_ascii = spaced_words.is_ascii();
        let length = if is_ascii { spaced_words.len() } else { spaced_words.chars().count() };
        let characters = length.saturating_sub(words) as u64;
        Self { texts: (words > 0).into(), words: words as u64, characters }
    }

    /// Counts other texts too.
    pub fn add(&mut self, other: Self) {
        self.texts = self.texts.saturating_add(other.texts);
        self.words = self.words.saturating_add(other.words);
        self.characters = self.characters.saturating_add(other.characters);
    }
}

impl Terms {
    /// The group and the text of the row's key at `position`.
    pub fn get(&self, position: usize) -> (u16, &str) {
        let (group, span) = &self.places[position];
        (*group, &self.text[span.start as usize..span.end as usize])
    }
}

/// What identifies a row in the user's table. It keeps its type, so that it can be joined on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum RowId {
    /// The cell is null, or no column was asked for.
    #[default]
    Missing,
    /// A value of a Parquet column of integers.
    Integer(i128),
    /// Any other value, exactly as the file has it.
    Text(Vec<u8>),
}

impl RowId {
    /// The id as a CSV file would have it.
    pub fn to_bytes(&self) -> Cow<'_, [u8]> {
        match self {
            Self::Missing => Cow::Borrowed(&[]),
            Self::Integer(number) => number.to_string().into_bytes().into(),
            Self::Text(text) => text.into(),
        }
    }

    pub(crate) fn of(cell: Cell) -> Self {
        match cell {
            Cell::Missing => Self::Missing,
            Cell::Integer(number) => Self::Integer(number),
            Cell::Text(text) => Self::Text(text.to_vec()),
            other => Self::Text(other.to_string().into()),
        }
    }
}

/// A row in a catalogue's numbers, without the features that the catalogue does not know.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct EncodedRow {
    /// `None` if the row has no label, or one that the catalogue does not know.
    pub class: Option<u32>,
    pub weight: f32,
    pub features: Vec<u32>,
    pub values: Vec<f32>,
    /// How much of each column the catalogue knew. See [`crate::Catalogue::unseen_values`].
    pub counts: ValueCounts,
}

impl RawRow {
    /// A row of (index, value) pairs in any order. `label` may be empty.
    pub fn from_pairs(label: &str, pairs: impl IntoIterator<Item = (u64, f32)>) -> Result<Self> {
        let (keys, values) = pairs.into_iter().unzip();
        let mut row =
            Self { label: label.to_owned(), weight: 1.0, keys, values, ..Self::default() };
        row.tidy()?;
        Ok(row)
    }

    /// Whether the row was made from text or from a table, and not from numbered features.
    pub fn is_text(&self) -> bool {
        self.text.is_some()
    }

    /// A hash of the label and the features, which is the same whatever file the row came from.
    pub(crate) fn content_hash(&self) -> u64 {
        self.features_hash(xxh3_64(self.label.as_bytes()))
    }

    fn features_hash(&self, seed: u64) -> u64 {
        xxh3_64_with_seed(cast_slice(&self.values), xxh3_64_with_seed(cast_slice(&self.keys), seed))
    }

    /// Whether [`crate::ReadOptions::hold_out`] leaves the row out of training.
    pub(crate) fn is_held_out(&self, one_in: Option<u32>) -> bool {
        // Trials with different features of one text must be judged on the same rows. The label has no
        // part in it, or the model would be trained on a held-out text with only its other labels.
        let hash = || match &self.text {
            Some(terms) => xxh3_64(&terms.cells_hash.to_le_bytes()),
            None => self.features_hash(0),
        };
        let is_chosen = |one_in: u32| hash().is_multiple_of(one_in.into());
        one_in.is_some_and(is_chosen) && !self.label.is_empty()
    }

    pub(crate) fn clear(&mut self) {
        self.label.clear();
        self.weight = 1.0;
        (self.may_be_header, self.is_bad) = (false, false);
        self.id = RowId::Missing;
        self.deferred_texts.iter_mut().for_each(Vec::clear);
        self.keys.clear();
        self.values.clear();
    }

    /// Drops all that was read of the row but its id.
    pub(crate) fn make_bad(&mut self, is_text: bool) {
        let id = std::mem::take(&mut self.id);
        self.clear();
        (self.id, self.is_bad, self.text) = (id, true, is_text.then(Terms::default));
    }

    /// Checks a row from any source and puts it in its one canonical form.
    pub(crate) fn tidy(&mut self) -> Result<()> {
        if !(0.0..=LARGEST_WEIGHT).contains(&self.weight) {
            return Err(Error::bad_input(format!(
                "the weight {} is not between 0 and {LARGEST_WEIGHT:e}",
                self.weight
            )));
        }
        self.weight = self.weight.abs();
        if self.label.len() > LONGEST_LABEL_BYTES {
            return Err(Error::bad_input(format!("the label is over {LONGEST_LABEL_BYTES} bytes")));
        }
        if self.is_text() {
            return Ok(());
        }
        // Folds without an early exit, so that the usual, tidy row is checked in SIMD.
        let ascending = self.keys.windows(2).fold(true, |so_far, k| so_far & (k[0] < k[1]));
        let usable =
            self.values.iter().fold(true, |so_far, v| so_far & v.is_finite() & (*v != 0.0));
        if ascending && usable { Ok(()) } else { self.sort_and_drop_zeros() }
    }

    fn sort_and_drop_zeros(&mut self) -> Result<()> {
        let mut pairs: Vec<_> = self.keys.drain(..).zip(self.values.drain(..)).collect();
        pairs.sort_unstable_by_key(|&(key, _)| key);
        if let Some(twins) = pairs.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(Error::bad_input(format!(
                "index {} occurs twice; add the two values, or drop one",
                twins[0].0
            )));
        }
        for (key, value) in pairs {
            if !value.is_finite() {
                return Err(Error::bad_input(format!(
                    "index {key} has the value {value}; values must be finite as 32-bit floats"
                )));
            }
            if value != 0.0 {
                self.keys.push(key);
                self.values.push(value);
            }
        }
        Ok(())
    }
}

/// Stands for a label in tables that every row looks into, which saves following a pointer.
pub(crate) type LabelKey = [u64; 2];

pub(crate) fn label_key(label: &[u8]) -> LabelKey {
    let hash = xxhash_rust::xxh3::xxh3_128(label);
    [hash as u64, (hash >> 64) as u64]
}
