//! Bounds on what one piece adds to its data set, for a job that has no room to count its terms.

use serde::{Deserialize, Serialize};

use super::sketch::SummarySketch;
use crate::Summary;
use rotamax_features::{Featuriser, MOST_DOUBLED_BINS};
use rotamax_sources::{Outline, RawRow, ReadOptions};

/// A name of up to this length is allowed for in every feature, and so is not counted.
pub const SHORT_NAME_BYTES: u64 = 32;
/// The most that a chunk takes for a row, and for a non-zero whose term is new to it, without its name.
const CHUNK_ROW_BYTES: u64 = 56;
const CHUNK_NONZERO_BYTES: u64 = 16;
/// The shortest pair of LIBSVM, with the space before it.
const LEAST_PAIR_BYTES: u64 = 4;

/// The most that one piece can add to its data set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceSize {
    /// Its rows.
    pub rows: u64,
    /// Their non-zeros.
    pub nonzeros: u64,
    /// The sum of the squares of their lengths.
    pub squared_lengths: u64,
    /// The entries of its term lists.
    pub listed_terms: u64,
    /// The most terms that any number of such pieces can keep between them.
    pub most_terms: u64,
    /// The features that its number columns become.
    pub bins: u64,
    /// The features that its vector columns become.
    pub vector_features: u32,
    /// How many vector columns it has.
    pub vector_columns: u32,
    /// The size of its names in the catalogue's header.
    pub name_bytes: u64,
    /// The size of its terms' names that are longer than [`SHORT_NAME_BYTES`].
    pub long_name_bytes: u64,
    /// The size of its chunks, without their term lists.
    pub chunk_bytes: u64,
    /// What any one row takes of that.
    pub row_bytes: u64,
    /// Describes its summary.
    pub sketch: SummarySketch,
}

impl PieceSize {
    /// Fills in what follows from the summary of a piece that has been parsed.
    #[must_use]
    pub fn with_summary(self, summary: &Summary, options: &ReadOptions) -> Self {
        Self {
            squared_lengths: summary.squared_lengths,
            most_terms: most_terms(options, summary.text_rows > 0, summary.highest_index),
            bins: summary.most_bins(),
            vector_features: summary.vector_features(),
            vector_columns: summary.vectors.len() as u32,
            name_bytes: summary.classes_and_name_bytes().1,
            sketch: SummarySketch::of(summary),
            ..self
        }
    }

    fn add_row(&mut self, nonzeros: u64, name_bytes: u64) {
        let bytes = CHUNK_ROW_BYTES + CHUNK_NONZERO_BYTES * nonzeros + name_bytes;
        self.rows += 1;
        self.nonzeros += nonzeros;
        // The row has an entry of its own.
        self.listed_terms += nonzeros + 1;
        self.squared_lengths = self.squared_lengths.saturating_add(nonzeros.saturating_pow(2));
        self.chunk_bytes += bytes;
        self.row_bytes = self.row_bytes.max(bytes);
    }
}

fn most_terms(options: &ReadOptions, is_text: bool, highest_index: u64) -> u64 {
    if is_text { options.most_terms(true) } else { highest_index.saturating_add(1) }
}

/// Works out the size of a piece that cannot be parsed, from rows whose texts have not been cut into
/// terms. It takes the same memory for any number of rows.
pub(super) struct Survey<'a> {
    options: &'a ReadOptions,
    terms_per_kib: u64,
    size: PieceSize,
    /// The labels are counted once for each row.
    label_bytes: u64,
    longest_label_bytes: u64,
}

impl<'a> Survey<'a> {
    /// A byte of text is in about this many terms that are made of words.
    const WORD_TERMS_OF_A_BYTE: u64 = 3;
    /// A damaged file may state any number, which must not overflow the sums.
    const MOST_STATED_NONZEROS: u64 = 1 << 36;

    pub fn new(options: &'a ReadOptions) -> Self {
        let terms_per_kib = Featuriser::most_terms(options, 1 << 10);
        let size = PieceSize::default();
        Self { options, terms_per_kib, size, label_bytes: 0, longest_label_bytes: 0 }
    }

    /// The most terms of a text of this length, and what their names take.
    fn terms_and_name_bytes(&self, text_bytes: u64) -> (u64, u64) {
        let terms = ((text_bytes + 2) * self.terms_per_kib).div_ceil(1 << 10);
        (terms, 8 * terms + Self::WORD_TERMS_OF_A_BYTE * text_bytes)
    }

    pub fn add(&mut self, row: &RawRow) {
        let long = |bytes: usize| Some(bytes as u64).filter(|&it| it > SHORT_NAME_BYTES);
        let (mut nonzeros, mut name_bytes) = (row.keys.len() as u64, 0);
        if let Some(terms) = &row.text {
            // A number is shared between two bins, and has a trend.
            nonzeros += 2 * terms.numbers.len() as u64;
            name_bytes += terms.text.len() as u64;
            let bins = ((MOST_DOUBLED_BINS + 1) * terms.numbers.len()) as u64;
            self.size.bins = self.size.bins.max(bins);
            let names = terms.places.iter().filter_map(|place| long(place.bytes as usize));
            self.size.long_name_bytes += names.sum::<u64>();
        }
        for (_, text) in row.deferred_texts.iter().flatten() {
            let (terms, bytes) = self.terms_and_name_bytes(text.len() as u64);
            (nonzeros, name_bytes) = (nonzeros + terms, name_bytes + bytes);
            let words = text.split(u8::is_ascii_whitespace).filter_map(|word| long(word.len()));
            self.size.long_name_bytes += Self::WORD_TERMS_OF_A_BYTE * words.sum::<u64>();
        }
        let highest_index = row.keys.last().copied().unwrap_or(0);
        self.allow_terms(row.is_text(), highest_index);
        let vector_features = (row.vectors.numbers().len() + row.vectors.iter().len()) as u32;
        self.size.vector_features = self.size.vector_features.max(vector_features);
        self.size.vector_columns = row.vectors.iter().len() as u32;
        self.size.add_row(nonzeros, name_bytes + 4 * u64::from(vector_features));
        self.note_label(&row.label);
    }

    fn note_label(&mut self, label: &str) {
        self.size.sketch.note_label(label);
        self.label_bytes += label.len() as u64;
        self.longest_label_bytes = self.longest_label_bytes.max(label.len() as u64);
    }

    /// Adds a row whose non-zeros are in an [outline](Self::add_outline).
    pub fn add_label(&mut self, label: &str) {
        self.size.add_row(0, 0);
        self.note_label(label);
    }

    /// Adds the non-zeros of rows whose labels have been added.
    pub fn add_outline(&mut self, Outline { nonzeros, row_nonzeros, .. }: Outline) {
        self.allow_terms(false, u64::MAX);
        let (size, nonzeros) = (&mut self.size, nonzeros.min(Self::MOST_STATED_NONZEROS));
        size.nonzeros += nonzeros;
        size.listed_terms += nonzeros;
        size.squared_lengths =
            size.squared_lengths.saturating_add(nonzeros.saturating_mul(row_nonzeros));
        size.chunk_bytes += CHUNK_NONZERO_BYTES * nonzeros;
        size.row_bytes = size.row_bytes.max(CHUNK_ROW_BYTES + CHUNK_NONZERO_BYTES * row_nonzeros);
    }

    /// Adds a row of which only the length of its line is known. Returns its most non-zeros.
    pub fn add_unread(&mut self, line_bytes: u64, is_text: bool) -> u64 {
        let (nonzeros, name_bytes) = match is_text {
            true => self.terms_and_name_bytes(line_bytes),
            false => (line_bytes / LEAST_PAIR_BYTES, 0),
        };
        if is_text {
            self.size.long_name_bytes += Self::WORD_TERMS_OF_A_BYTE * line_bytes;
        }
        self.allow_terms(is_text, u64::MAX);
        self.size.add_row(nonzeros, name_bytes);
        self.size.sketch.note_label(&format!("unread row {}", self.size.rows));
        nonzeros
    }

    fn allow_terms(&mut self, is_text: bool, highest_index: u64) {
        let terms = most_terms(self.options, is_text, highest_index);
        self.size.most_terms = self.size.most_terms.max(terms);
    }

    /// Adds the names of a matrix's columns.
    pub fn add_names(&mut self, bytes: u64) {
        self.size.name_bytes += bytes;
    }

    pub fn rows(&self) -> u64 {
        self.size.rows
    }

    /// `summary_bytes` is the memory that the piece's summary is expected to take.
    pub fn finish(self, summary_bytes: u64) -> PieceSize {
        let Self { mut size, label_bytes, longest_label_bytes, .. } = self;
        let labels = size.sketch.noted_labels().min(size.rows);
        let label_bytes = label_bytes.min(labels * longest_label_bytes);
        size.sketch.set_sizes(labels, label_bytes, summary_bytes.max(size.name_bytes));
        PieceSize { name_bytes: size.name_bytes + label_bytes, ..size }
    }
}
