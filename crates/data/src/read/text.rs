//! Raw text: `label<TAB>text`, or fastText's `__label__name text`.

use std::ops::Range;

use rotamax_base::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::{Decoder, Position, Purpose, excerpt, lines::Lines, number::any_value};
use crate::{Format, RawRow, ReadOptions};

pub const LABEL_PREFIX: &[u8] = b"__label__";

pub(super) struct Text<'a> {
    lines: Lines<'a>,
    format: Format,
    purpose: Purpose,
    first_label: bool,
    /// Whether the format was only guessed, from tabs that a table of numbers has too.
    may_be_table: bool,
    tokenizer: Tokenizer,
    unlabelled: Vec<u8>,
}

impl<'a> Text<'a> {
    pub fn new(lines: Lines<'a>, format: Format, options: &ReadOptions, purpose: Purpose) -> Self {
        let (first_label, tokenizer) = (options.first_label, Tokenizer::new(options.ngrams));
        let may_be_table = options.format == Format::Auto && purpose == Purpose::Training;
        Self {
            lines,
            format,
            purpose,
            first_label,
            may_be_table,
            tokenizer,
            unlabelled: Vec::new(),
        }
    }
}

impl Decoder for Text<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool> {
        loop {
            let number = self.lines.next_number_in_file();
            let Some(line) = self.lines.next(longest_line)? else { return Ok(false) };
            if number == Some(1) && line.eq_ignore_ascii_case(b"label\ttext") {
                continue;
            }
            // A model answers every line, so that its answers can be pasted beside them.
            if self.purpose == Purpose::Training && line.trim_ascii().is_empty() {
                continue;
            }
            let (name, text) = if self.format == Format::Fasttext {
                (take_labels(line, self.first_label, &mut self.unlabelled)?, &self.unlabelled[..])
            } else if let Some(tab) = memchr::memchr(b'\t', line) {
                (line[..tab].trim_ascii(), &line[tab + 1..])
            } else if self.purpose == Purpose::Training {
                return Err(Error::bad_input("expected a label, a tab, and then text"));
            } else {
                (&[][..], line)
            };
            // Two lines, because the first may be a header.
            if self.may_be_table && matches!(number, Some(1 | 2)) && is_numeric_table(text) {
                return Err(Error::bad_input(
                    "the row looks like a table of numbers, not text; convert it to LIBSVM or \
                     Parquet, or insist with --format tsv",
                ));
            }
            row.label.push_str(label(name)?);
            self.tokenizer.fill(text, row);
            return Ok(true);
        }
    }

    fn position(&self) -> Position {
        Position::LineOfPiece(self.lines.number())
    }
}

/// Read as words, `-0.5` would be `0` and `5`, and the model nonsense.
fn is_numeric_table(text: &[u8]) -> bool {
    let mut fields = text.split(|&byte| byte == b'\t');
    text.contains(&b'\t') && fields.all(|field| any_value(field).is_some_and(f32::is_finite))
}

/// Returns the line's label, which may be anywhere in it, and leaves the other words in `text`.
fn take_labels<'a>(line: &'a [u8], first_label: bool, text: &mut Vec<u8>) -> Result<&'a [u8]> {
    let mut found = None;
    text.clear();
    for word in line.split(u8::is_ascii_whitespace) {
        match word.strip_prefix(LABEL_PREFIX) {
            Some(_) if found.is_some() && !first_label => return Err(several_labels()),
            Some(name) => found = found.or(Some(name)),
            None => text.extend(word.iter().chain(b" ")),
        }
    }
    Ok(found.unwrap_or_default())
}

pub(super) fn label(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).ok().filter(|_| !bytes.iter().any(u8::is_ascii_control));
    text.ok_or_else(|| Error::bad_input(format!("the label {} is not UTF-8 text", excerpt(bytes))))
}

pub(super) fn several_labels() -> Error {
    Error::bad_input("the row has several labels; keep one, or use --first-label")
}

/// Cuts text into lower-case words, and counts them and their n-grams.
pub struct Tokenizer {
    ngrams: usize,
    words: Vec<Range<usize>>,
    found: Vec<(u64, Range<usize>)>,
}

impl Tokenizer {
    pub fn new(ngrams: u32) -> Self {
        Self { ngrams: ngrams as usize, words: Vec::new(), found: Vec::new() }
    }

    /// Adds the text's features to a row that has none.
    pub fn fill(&mut self, text: &[u8], row: &mut RawRow) {
        let names = row.text.get_or_insert_default();
        self.split(text, &mut names.spaced);
        self.found.clear();
        for (i, first) in self.words.iter().enumerate() {
            for last in self.words[i..].iter().take(self.ngrams) {
                let span = first.start..last.end;
                self.found.push((xxh3_64(&names.spaced.as_bytes()[span.clone()]), span));
            }
        }
        self.found.sort_unstable_by_key(|&(key, _)| key);
        names.spans.clear();
        for same in self.found.chunk_by(|a, b| a.0 == b.0) {
            row.keys.push(same[0].0);
            row.values.push(same.len() as f32);
            names.spans.push(same[0].1.clone());
        }
    }

    fn split(&mut self, text: &[u8], spaced: &mut String) {
        spaced.clear();
        self.words.clear();
        for stretch in text.utf8_chunks() {
            for letter in stretch.valid().chars() {
                if letter.is_ascii_alphanumeric() {
                    spaced.push(letter.to_ascii_lowercase());
                } else if letter.is_ascii() || !is_part_of_word(letter) {
                    self.end_word(spaced);
                } else if is_ideograph(letter) {
                    self.end_word(spaced);
                    spaced.push(letter);
                    self.end_word(spaced);
                } else {
                    spaced.extend(letter.to_lowercase());
                }
            }
            self.end_word(spaced);
        }
    }

    fn end_word(&mut self, spaced: &mut String) {
        let start = self.words.last().map_or(0, |word| word.end + 1);
        if spaced.len() > start {
            self.words.push(start..spaced.len());
            spaced.push(' ');
        }
    }
}

/// Combining accents, and the signs of Indic scripts, are not letters but belong to words.
fn is_part_of_word(letter: char) -> bool {
    letter.is_alphanumeric()
        || matches!(letter, '\u{300}'..='\u{36f}' | '\u{900}'..='\u{963}' | '\u{980}'..='\u{dff}')
}

/// Chinese and Japanese have no spaces, so each of these is a word, and n-grams join them.
fn is_ideograph(letter: char) -> bool {
    matches!(letter, '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}')
}
