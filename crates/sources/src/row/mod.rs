//! One row of data, both as a reader gives it ([`RawRow`]) and as a model scores it
//! ([`EncodedRow`]).

pub(crate) mod cell;
pub(crate) mod memory_limit;
pub mod record;
pub(crate) mod stored_type;
pub(crate) mod term_memory;
pub(crate) mod value;
pub(crate) mod value_counts;
pub(crate) mod vectors;

use std::borrow::Cow;

use bytemuck::cast_slice;
use rotamax_algorithm::Row;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::{
    cell::{Cell, CellTypes},
    term_memory::{NONZERO_BYTES, TermMemory},
    vectors::Vectors,
};
use crate::{Holding, StoredType, ValueCounts};

/// Sample weights are added up in fixed point, so they need an upper bound.
const LARGEST_WEIGHT: f32 = 1e12;

/// A row as it was read from a file, before a catalogue has given numbers to its label and its
/// features.
#[derive(Clone, Default)]
pub struct RawRow {
    /// The row's label, which is empty if it has none.
    pub label: String,
    /// Whether a table's reader has come past the label's cell, so that an empty label is a missing one.
    pub is_label_read: bool,
    /// The row's sample weight.
    pub weight: f32,
    /// See [`Row::group`]. It is from [`crate::ReadOptions::group_column`].
    pub group: u32,
    /// The keys of the row's terms, in ascending order. A key is the feature's index in the file
    /// or, for text and tables, a hash of the term. But the keys of a training row of text are in
    /// the order of [`Terms::lengths`], with one for each time that a term occurs.
    pub keys: Vec<u64>,
    /// The value for each key, which for text is how often the term occurs. Values are finite, and
    /// only a number column's can be zero.
    pub values: Vec<f32>,
    /// The text of the terms, if the row was made from text or from a table.
    pub text: Option<Terms>,
    /// The cells of a table's vector columns.
    pub vectors: Vectors,
    /// It is set if the row is the first line of raw text whose format was not stated, and so may be a
    /// header.
    pub first_line: Option<FirstLine>,
    /// Whether the row could not be read. It then has no label and no features, but it may have its
    /// id.
    pub is_bad: bool,
    /// How many bad rows a `RowReader` had met when it gave this one.
    pub bad_rows_before: u64,
    /// The row's values in [`crate::ReadOptions::id_columns`].
    pub ids: Vec<RowId>,
    /// If this is `Some`, a reader leaves the row's texts here without cutting them into terms, so
    /// that another thread can do that. Each text comes with its index among the featuriser's
    /// inputs.
    pub deferred_texts: Option<Vec<(usize, Vec<u8>)>>,
    /// The memory that has been granted for the row's terms.
    pub term_memory: TermMemory,
}

/// What the first line of raw text has in common with a header. A greater one has more. The variants are
/// stored by their places, and ordered by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FirstLine {
    /// Its text is too long to be a column's name.
    Sentence = 0,
    /// It is a label and a few words.
    Ordinary = 1,
    /// Its text is one word.
    OneWord = 3,
    /// It has more than two fields, its label is `label`, its text is `text`, or both have a word such as
    /// `category` or `title`.
    OfTable = 4,
    /// It is a label and a few words, and one of the two has such a word.
    WithOneName = 2,
}

/// What a row of text or of a table has in addition to its keys and values.
#[derive(Clone, Default)]
pub struct Terms {
    /// A hash of the row's cells, which does not depend on how they are cut into terms. It is only
    /// made for training, and with [`crate::ReadOptions::hold_out`].
    pub cells_hash: u64,
    /// Every term is a substring of this.
    pub text: Vec<u8>,
    /// For each of the row's keys, where its term is.
    pub places: Vec<TermPlace>,
    /// For each feature group, how many words the row has in it, or else how many terms. Terms are
    /// found group by group: first its words in order, then their pairs in order, and so on.
    pub lengths: Vec<u32>,
    /// The group and the value of each number column that is not missing.
    pub numbers: Vec<(u16, f32)>,
    /// The group and the size of each text that was cut into words.
    pub text_sizes: Vec<(u16, TextSize)>,
    /// The cell of each text column, if the texts are to be joined. If their features are to be chosen, it has
    /// at least the start of each. Otherwise it is empty.
    pub text_cells: Vec<Vec<u8>>,
    /// How many of the texts that are to be joined have not been given yet.
    pub texts_to_come: usize,
    /// If the texts are joined, this has a bit for each of the first 64 inputs that is such a text, and is empty.
    pub empty_joined: Option<u64>,
    /// The featuriser's inputs whose text or category has bytes that are not UTF-8.
    pub inputs_not_utf8: Vec<usize>,
    /// The type of the cell of each of the featuriser's inputs.
    pub types: Vec<CellTypes>,
}

/// Where one term of a row is.
#[derive(Clone, Copy, Debug)]
pub struct TermPlace {
    /// Where the term starts in [`Terms::text`].
    pub start: u32,
    /// The length of the term.
    pub bytes: u32,
    /// The term's feature group.
    pub group: u16,
    /// More bits of the term's hash, beside its key. Among a billion terms, two may well have one key.
    pub check: u16,
    /// Whether the term is a run of several words, each of which is also a term of the row.
    pub is_run: bool,
}

/// The total size of some texts, from which their features are chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextSize {
    /// The number of texts that have at least one word.
    pub texts: u64,
    /// The number of words in those texts.
    pub words: u64,
    /// The number of characters in those words.
    pub characters: u64,
}

impl TextSize {
    /// Adds the sizes of other texts.
    pub fn add(&mut self, other: Self) {
        self.texts = self.texts.saturating_add(other.texts);
        self.words = self.words.saturating_add(other.words);
        self.characters = self.characters.saturating_add(other.characters);
    }
}

impl Terms {
    /// The text of one of the row's terms.
    #[inline]
    pub fn name(&self, place: TermPlace) -> &[u8] {
        &self.text[place.start as usize..][..place.bytes as usize]
    }
}

/// The value that identifies a row in the user's table. It keeps its type, so that predictions can
/// be joined to the table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowId {
    /// The cell is null, in a column that is not known to have integers.
    #[default]
    Missing,
    /// An integer, or a null in a column of integers.
    Signed(Option<i64>),
    /// The same in a column of integers without a sign, or an integer that is too large for one.
    Unsigned(Option<u64>),
    /// Any other value, exactly as the file has it.
    Text(Vec<u8>),
    /// The text of a value that its table stores in this type.
    Typed(StoredType, Vec<u8>),
}

impl RowId {
    /// Whether the cell is null.
    pub fn is_missing(&self) -> bool {
        matches!(self, Self::Missing | Self::Signed(None) | Self::Unsigned(None))
    }

    /// The id as a CSV file would have it.
    pub fn to_bytes(&self) -> Cow<'_, [u8]> {
        match self {
            Self::Missing | Self::Signed(None) | Self::Unsigned(None) => Cow::Borrowed(&[]),
            Self::Signed(Some(number)) => number.to_string().into_bytes().into(),
            Self::Unsigned(Some(number)) => number.to_string().into_bytes().into(),
            Self::Text(text) | Self::Typed(_, text) => text.into(),
        }
    }

    /// The id as text. It fails if it is not UTF-8, because replacing bytes could make two ids one.
    pub fn to_text(&self) -> Result<String> {
        String::from_utf8(self.to_bytes().into()).map_err(|error| {
            Error::bad_input(format!(
                "the id `{}` is not UTF-8; convert the ids, or write a .csv file with --out",
                error.as_bytes().escape_ascii()
            ))
        })
    }

    pub(crate) fn of(cell: Cell) -> Self {
        match cell {
            Cell::Missing => Self::Missing,
            Cell::Integer(number) => match (number.try_into(), number.try_into()) {
                (Ok(signed), _) => Self::Signed(Some(signed)),
                (_, Ok(unsigned)) => Self::Unsigned(Some(unsigned)),
                _ => Self::Text(number.to_string().into()),
            },
            Cell::Text(text) => Self::Text(text.to_vec()),
            Cell::StoredPeriod(frequency, ordinal) => Self::of(frequency.cell(ordinal)),
            other => Self::Text(other.to_string().into()),
        }
    }
}

/// A row whose label and features have a catalogue's numbers. Features that the catalogue does not
/// know are left out.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct EncodedRow {
    /// The row's class, or `None` if it has no label or one that the catalogue does not know.
    pub class: Option<u32>,
    /// The numbers of the row's features.
    pub features: Vec<u32>,
    /// The value of each of those features.
    pub values: Vec<f32>,
    /// How many of the row's values the catalogue knew, for each column. See
    /// `Catalogue::unseen_values`.
    pub counts: ValueCounts,
}

impl RawRow {
    /// Makes a row of numbered features from (index, value) pairs in any order. `label` may be
    /// empty.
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
    pub fn content_hash(&self) -> u64 {
        self.features_hash(xxh3_64(self.label.as_bytes()))
    }

    fn features_hash(&self, seed: u64) -> u64 {
        xxh3_64_with_seed(cast_slice(&self.values), xxh3_64_with_seed(cast_slice(&self.keys), seed))
    }

    /// A hash of the row under the label that has this hash. Its cells count in place of its terms.
    /// Stores of models keep sums of these, so it must not change.
    #[inline]
    pub(crate) fn hash_as_read(&self, label: u64) -> u64 {
        let content = match &self.text {
            Some(terms) => self.vectors.hash_with(terms.cells_hash),
            None => self.features_hash(0),
        };
        xxh3_64(cast_slice(&[label, content, self.weight.to_bits().into(), self.group.into()]))
    }

    /// Whether [`crate::ReadOptions::hold_out`] leaves the row out of training.
    pub fn is_held_out(&self, one_in: Option<u32>) -> bool {
        // Trials with different features of one text must be judged on the same rows, so the hash
        // is of the cells. It leaves out the label, or the model could be trained on a held-out
        // text that also occurs with another label.
        let hash = || match &self.text {
            _ if self.group != 0 => xxh3_64(&self.group.to_le_bytes()),
            Some(terms) => xxh3_64(&self.vectors.hash_with(terms.cells_hash).to_le_bytes()),
            None => self.features_hash(0),
        };
        let is_chosen = |one_in: u32| hash().is_multiple_of(one_in.into());
        one_in.is_some_and(is_chosen) && !self.label.is_empty()
    }

    /// Turns the last of the ids into the row's group. A missing value is in none.
    pub(crate) fn take_group(&mut self) {
        let name = self.ids.pop().unwrap_or_default().group_name();
        if !name.is_empty() {
            self.group = Row::group_named(&name);
        }
    }

    /// Empties the row for the next one, and keeps its memory.
    pub(crate) fn clear(&mut self) {
        self.label.clear();
        (self.weight, self.group) = (1.0, 0);
        (self.first_line, self.is_bad, self.is_label_read) = (None, false, false);
        self.ids.clear();
        self.deferred_texts.iter_mut().for_each(Vec::clear);
        self.keys.clear();
        self.values.clear();
        self.vectors.clear();
    }

    /// Makes room for `count` keys and values in all, once the memory limit has granted it.
    #[inline]
    pub(crate) fn make_room(&mut self, holding: Holding, count: usize) -> Result<()> {
        self.term_memory.hold(holding, NONZERO_BYTES * count)?;
        self.keys.reserve_exact(count.saturating_sub(self.keys.len()));
        self.values.reserve_exact(count.saturating_sub(self.values.len()));
        Ok(())
    }

    /// The approximate memory of the row's buffers, which keep the size of its longest row.
    pub fn memory_bytes(&self) -> usize {
        let texts = self.text.iter().flat_map(|it| it.text_cells.iter().chain([&it.text]));
        let text_bytes: usize = texts.map(Vec::capacity).sum();
        size_of_val(self.vectors.numbers())
            + self.label.capacity()
            + NONZERO_BYTES * self.keys.capacity()
            + text_bytes
    }

    /// Marks the row as bad, and drops everything that was read of it except its id.
    pub fn make_bad(&mut self, is_text: bool) {
        let ids = std::mem::take(&mut self.ids);
        self.clear();
        (self.ids, self.is_bad, self.text) = (ids, true, is_text.then(Terms::default));
    }

    /// Checks a row from any source. Numbered features are also sorted, and their zeros are
    /// dropped, so that equal rows have equal bytes.
    pub fn tidy(&mut self) -> Result<()> {
        if !(0.0..=LARGEST_WEIGHT).contains(&self.weight) {
            return Err(Error::bad_input(format!(
                "the weight {} is not between 0 and {LARGEST_WEIGHT:e}",
                self.weight
            )));
        }
        self.weight = self.weight.abs();
        cell::check_label_length(self.label.len())?;
        if self.is_text() {
            return Ok(());
        }
        // These folds do not stop early, so that they compile to vector code. Most rows pass both.
        let ascending = self.keys.windows(2).fold(true, |so_far, k| so_far & (k[0] < k[1]));
        let usable =
            self.values.iter().fold(true, |so_far, v| so_far & v.is_finite() & (*v != 0.0));
        if ascending && usable { Ok(()) } else { self.sort_and_drop_zeros() }
    }

    fn sort_and_drop_zeros(&mut self) -> Result<()> {
        self.term_memory.reserve((NONZERO_BYTES + size_of::<(u64, f32)>()) * self.keys.len())?;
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

/// A 128-bit hash of a label. Hash tables use it in place of the label, which saves following a
/// pointer for every row.
pub type LabelHash = [u64; 2];

/// Hashes the text of a label.
pub fn label_hash(label: &[u8]) -> LabelHash {
    let hash = xxhash_rust::xxh3::xxh3_128(label);
    [hash as u64, (hash >> 64) as u64]
}
