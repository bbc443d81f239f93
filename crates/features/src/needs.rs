//! Measures the memory that reading a piece takes, before a node is asked to read it.

use std::{io::Read, ops::RangeInclusive};

use rotamax_base::Result;
use rotamax_sources::{LONGEST_LINE_BYTES, LineSizes, Origin, PieceReader, Purpose};
use serde::{Deserialize, Serialize};

use crate::featuriser::{Featuriser, TextCost, cost_with};
use rotamax_sources::{FOUND_TERM_BYTES, Piece, RawRow, ReadError, ReadOptions};

/// Lines up to this length are always allowed for.
const LEAST_LINE_BYTES: u64 = 128 << 10;
/// Parsing a line takes up to about this many times its length.
const MEMORY_PER_LINE_BYTE: u64 = 8;
/// The terms of a piece are counted if it has a text of this many bytes. A shorter one needs little by
/// any bound, and a longer one would take too much memory here.
const COUNTED_TEXT_BYTES: RangeInclusive<u64> = 16 << 10..=64 << 20;

/// The sizes that decide how much memory a reader of some pieces needs. Parquet's pages are not
/// included, because they are measured as they are read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadingNeeds {
    longest_line_bytes: u64,
    /// The length of the longest line of text or of a table, in the pieces whose terms were not
    /// counted. It is zero for numbered features.
    longest_text_bytes: u64,
    decompressor_bytes: u64,
    /// The same length in the pieces whose terms were counted, and what their costliest row takes.
    #[serde(default)]
    counted: (u64, [u64; 5]),
}

impl ReadingNeeds {
    /// Measures a piece by reading all of it. Each call of `open` must give the bytes that
    /// [`Piece::open`] does. The model that will read them may have more `options` than these.
    pub fn measure(
        piece: &Piece,
        options: &ReadOptions,
        open: impl Fn() -> Result<Box<dyn Read + Send>>,
    ) -> Result<Self> {
        let LineSizes { longest_line_bytes, is_text, decompressor_bytes } =
            LineSizes::measure(piece, options, open)?;
        let longest_text_bytes = if is_text { longest_line_bytes } else { 0 };
        Ok(Self { longest_line_bytes, longest_text_bytes, decompressor_bytes, ..Self::default() })
    }

    /// Whether a piece with these needs has a text for which [`Self::with_counted_terms`] is worth it.
    pub fn has_long_text(self) -> bool {
        COUNTED_TEXT_BYTES.contains(&self.longest_text_bytes)
    }

    /// Lowers the needs of one piece by counting the terms of its texts. `options` must be those
    /// that the model will have, except for features that are still to be chosen. If the piece cannot
    /// be read with them, the needs stay as they are.
    #[must_use]
    pub fn with_counted_terms(
        self,
        piece: &Piece,
        options: &ReadOptions,
        stream: Box<dyn Read + Send>,
    ) -> Self {
        match costliest_row(piece, options, stream) {
            Ok(cost) => {
                Self { longest_text_bytes: 0, counted: (self.longest_text_bytes, cost), ..self }
            }
            Err(_) => self,
        }
    }

    /// Combines the needs of two sets of pieces that are read one after another.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            longest_line_bytes: self.longest_line_bytes.max(other.longest_line_bytes),
            longest_text_bytes: self.longest_text_bytes.max(other.longest_text_bytes),
            decompressor_bytes: self.decompressor_bytes.max(other.decompressor_bytes),
            counted: (
                self.counted.0.max(other.counted.0),
                std::array::from_fn(|choice| self.counted.1[choice].max(other.counted.1[choice])),
            ),
        }
    }

    /// The length of line that the reader must accept.
    pub fn longest_line_bytes(self) -> usize {
        self.longest_line_bytes.clamp(LEAST_LINE_BYTES, LONGEST_LINE_BYTES as u64) as usize
    }

    /// The memory for parsing the longest line.
    pub fn line_memory_bytes(self) -> u64 {
        MEMORY_PER_LINE_BYTE * self.longest_line_bytes() as u64
    }

    /// The most terms that 1,024 bytes of text are cut into with these options. It is far lower once
    /// their features have been chosen.
    pub fn terms_per_kib(options: &ReadOptions) -> u64 {
        Featuriser::most_terms(options, 1 << 10)
    }

    /// The memory for cutting the longest line into terms, and for a decompressor.
    /// A decompressor is always counted, because a client compresses plain text before it sends it.
    /// `terms_per_kib` is the result of [`Self::terms_per_kib`].
    pub fn piece_memory_bytes(self, terms_per_kib: u64) -> u64 {
        let by_length = |bytes: u64| {
            FOUND_TERM_BYTES
                * (bytes.min(LONGEST_LINE_BYTES as u64) * terms_per_kib).div_ceil(1 << 10)
        };
        let counted = by_length(self.counted.0).min(cost_with(&self.counted.1, terms_per_kib));
        by_length(self.longest_text_bytes).max(counted)
            + self.decompressor_bytes.clamp(1 << 20, 1 << 40)
    }
}

/// Reads a piece as a model of text would, without cutting its texts into terms.
fn costliest_row(
    piece: &Piece,
    options: &ReadOptions,
    stream: Box<dyn Read + Send>,
) -> Result<TextCost> {
    let (origin, purpose) =
        (Origin::Stream(stream), Purpose::Query { text: true, held_out: false });
    let options = &ReadOptions { format: options.format, ..options.for_model(true) };
    let mut reader =
        PieceReader::open(piece, origin, options, purpose, &|_| false, Featuriser::sink, None)?;
    let (featuriser, mut row, mut most) =
        (Featuriser::new(options), RawRow::default(), TextCost::default());
    loop {
        row.deferred_texts.get_or_insert_default();
        let is_row = match reader.next_row(&mut row) {
            Err(ReadError::BadRow(_)) => true,
            other => other.map_err(ReadError::into_error)?,
        };
        if !is_row {
            return Ok(most);
        }
        let cost =
            featuriser.cost_of_texts(options, row.deferred_texts.as_deref().unwrap_or_default());
        most = std::array::from_fn(|choice| most[choice].max(cost[choice]));
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    fn measured(name: &str, text: &str, max_bad_rows: Option<u64>) -> u64 {
        let options = ReadOptions { max_bad_rows, ..ReadOptions::default() };
        let open = || Ok(Box::new(io::Cursor::new(text.to_owned())) as _);
        ReadingNeeds::measure(&Piece::whole(name, 0), &options, open).unwrap().longest_text_bytes
    }

    #[test]
    fn counted_terms_cover_what_a_reader_asks_for_and_not_far_more() {
        let words = Vec::from_iter((0..30_000).map(|word| format!("k0w{}", word % 900)));
        let text = format!("label,text\na,short\nb,\"{}\"\n", words.join(" \n"));
        let (piece, open) = (Piece::whole("a.csv", 0), || Box::new(io::Cursor::new(text.clone())));
        let open_options = ReadOptions::default();
        let by_length = ReadingNeeds::measure(&piece, &open_options, || Ok(open())).unwrap();
        assert!(by_length.has_long_text());
        let counted = by_length.with_counted_terms(&piece, &open_options, open());
        for (ngrams, characters) in [(2, None), (2, Some("3")), (0, Some("2-4")), (2, Some("2-4"))]
        {
            let char_ngrams = characters.map(|it| it.parse().unwrap());
            let options =
                ReadOptions { ngrams: Some(ngrams), char_ngrams, ..ReadOptions::default() };
            let terms_per_kib = ReadingNeeds::terms_per_kib(&options);
            let [before, after] =
                [by_length, counted].map(|it| it.piece_memory_bytes(terms_per_kib));
            assert!(after < before / 2, "{after} of {before}");
            let fits = |bytes| {
                let (origin, limit) =
                    (Origin::Stream(open()), Some(rotamax_sources::LocalLimit::new(bytes) as _));
                let purpose = Purpose::Query { text: true, held_out: false };
                let mut reader = PieceReader::open(
                    &piece,
                    origin,
                    &options,
                    purpose,
                    &|_| false,
                    Featuriser::sink,
                    limit,
                )
                .unwrap();
                (0..2).all(|_| reader.next_row(&mut RawRow::default()).is_ok())
            };
            assert!(fits(after) && !fits(after / 4), "{ngrams} {characters:?}: {after}");
        }
    }

    #[test]
    fn a_quoted_line_break_joins_two_lines_of_a_table() {
        let text = "kind,title\na,\"first line\nsecond line\"\nb,short";
        assert_eq!(measured("a.csv", text, None), 27);
        assert_eq!(measured("a.txt", text, None), 27);
        assert_eq!(measured("a.csv", &text.replace(',', "\t"), None), 27);
    }

    #[test]
    fn a_quote_that_opens_no_value_does_not_make_the_rest_of_a_file_one_line() {
        let rows = "b,red mug\n".repeat(50_000);
        let text = |odd: &str| format!("label,text\n{odd}\n{rows}a,nail 5\"\n{rows}");
        for max_bad_rows in [None, Some(1)] {
            assert_eq!(measured("a.csv", &text("a,5\" nail"), max_bad_rows), 11);
        }
        // This quote does open a value, which a reader holds whole before the data is refused for it.
        assert_eq!(measured("a.csv", &text("a,\"big mug"), None), 21 + rows.len() as u64);
        // If bad rows are skipped, its row is one of them.
        assert_eq!(measured("a.csv", &text("a,\"big mug"), Some(1)), 11);
    }
}
