//! Reads the LIBSVM format, whose lines are `label index:value index:value ... # comment`.

use rotamax_base::{Error, Result};

use super::{
    Decoder, LineProgress, Position, ReadError,
    lines::{Lines, check_line_ends},
    number,
};
use crate::{Holding, Piece, RawRow, ReadOptions, row::cell::Cell, support::message::excerpt};

/// The pairs of a longer line are counted, to ask for their memory before they are read.
const LONG_LINE_BYTES: usize = 64 << 10;

/// The decoder of LIBSVM files.
pub struct Libsvm<'a> {
    lines: Lines<'a>,
    first_label: bool,
    keeps_blank_lines: bool,
}

impl<'a> Libsvm<'a> {
    pub fn new(lines: Lines<'a>, options: &ReadOptions) -> Self {
        Self { lines, first_label: options.first_label, keeps_blank_lines: false }
    }
}

impl Decoder for Libsvm<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        row.text = None;
        loop {
            let is_first = self.lines.next_number_in_file() == Some(1);
            let Some(line) = self.lines.next(longest_line)? else { return Ok(false) };
            let line = line.trim_ascii();
            check_line_ends(line, 2, |part| part.contains(&b':') || part.contains(&b'#'))?;
            if line.is_empty() && self.keeps_blank_lines {
                return Ok(true);
            }
            if line.is_empty() || line[0] == b'#' || (is_first && is_size_header(line)) {
                continue;
            }
            if line.len() > LONG_LINE_BYTES {
                row.make_room(Holding::Fields, memchr::memchr_iter(b':', line).count())?;
            }
            read_line(line, self.first_label, row).map_err(ReadError::BadRow)?;
            return Ok(true);
        }
    }

    fn line_progress(&self) -> Option<LineProgress> {
        Some(LineProgress { bytes: self.lines.used_bytes()?, is_text: false })
    }

    fn position(&self, piece: &Piece) -> Position {
        piece.position_of(self.lines.number())
    }

    fn has_untyped_labels(&self) -> bool {
        true
    }

    fn guesses_labels(&self) -> bool {
        true
    }

    fn keep_blank_lines(&mut self) {
        self.keeps_blank_lines = true;
    }
}

/// Fills an empty row from a line that has no white space at its ends.
#[inline]
pub fn read_line(line: &[u8], first_label: bool, row: &mut RawRow) -> Result<()> {
    let label = label_at_start(line);
    read_label(label, first_label, &mut row.label)?;
    read_pairs(line, if label.is_empty() { 0 } else { label.len() + 1 }, row)?;
    // A line of CSV has no spaces, so all of it reads as a label.
    if row.keys.is_empty() && row.label.contains([',', ';']) {
        return Err(Error::bad_input(format!(
            "{} looks like a line of CSV, not LIBSVM; to read a table, name its columns with \
             --label-column and the like",
            excerpt(line)
        )));
    }
    Ok(())
}

/// Whether the line is three numbers. The Extreme Classification Repository's files start with
/// their counts of rows, features and labels.
fn is_size_header(line: &[u8]) -> bool {
    let mut words = line.split(|&byte| byte == b' ');
    words.clone().count() == 3 && words.all(is_digits)
}

fn is_digits(word: &[u8]) -> bool {
    !word.is_empty() && word.iter().all(u8::is_ascii_digit)
}

pub fn looks_like_pair(word: &[u8]) -> bool {
    memchr::memchr(b':', word).is_some_and(|at| is_digits(&word[..at]) || &word[..at] == b"qid")
}

fn word_at(line: &[u8], at: usize) -> &[u8] {
    let rest = &line[at..];
    &rest[..rest.iter().position(u8::is_ascii_whitespace).unwrap_or(rest.len())]
}

/// Returns the label at the start of a line, or the list of labels, in which LSHTC's files put
/// spaces: `4, 17`. It is empty if the line starts with a pair. That holds even for a malformed
/// pair, which is then refused as a pair.
fn label_at_start(line: &[u8]) -> &[u8] {
    let first = word_at(line, 0);
    if first.ends_with(b",") {
        let words = line.split_inclusive(|&byte| byte == b' ');
        let length = words.take_while(|word| !word.contains(&b':')).map(<[u8]>::len).sum();
        let list = line[..length].trim_ascii_end();
        if is_list_of_numbers(list) {
            return list;
        }
    }
    let is_pair = first.contains(&b':')
        && (looks_like_pair(first)
            || first.starts_with(b"cost:")
            || number::any_pair(first).is_some());
    if is_pair { &[] } else { first }
}

fn is_list_of_numbers(text: &[u8]) -> bool {
    text.split(|&byte| byte == b',').map(<[u8]>::trim_ascii).all(is_digits)
}

/// Appends the label in `word` to `label`. A list of labels is refused unless `first_label` is set.
fn read_label(mut word: &[u8], first_label: bool, label: &mut String) -> Result<()> {
    if let Some(comma) = word.iter().position(|&byte| byte == b',')
        && is_list_of_numbers(word)
    {
        if !first_label {
            return Err(super::several_labels());
        }
        word = &word[..comma];
    }
    Cell::Text(word).write_label(label)?;
    if ["nan", "-nan", "inf", "-inf"].iter().any(|bad| label.eq_ignore_ascii_case(bad)) {
        return Err(Error::bad_input(format!(
            "the label is {label}, which is not a finite number"
        )));
    }
    Ok(())
}

/// Adds the pairs from offset `at` to the end of the line, or to its comment, to the row.
fn read_pairs(line: &[u8], mut at: usize, row: &mut RawRow) -> Result<()> {
    while at < line.len() {
        if let Some((index, value, next)) = number::plain_pair(line, at) {
            row.keys.push(index);
            row.values.push(value);
            at = next;
            continue;
        }
        let word = word_at(line, at);
        let comment = memchr::memchr(b'#', word);
        read_odd_word(&word[..comment.unwrap_or(word.len())], row)?;
        at = if comment.is_some() { line.len() } else { at + word.len() + 1 };
    }
    Ok(())
}

/// Reads a word that is not a plain pair: a pair in an unusual form, a `cost:` with the row's
/// weight, or a `qid:`, which is ignored.
fn read_odd_word(word: &[u8], row: &mut RawRow) -> Result<()> {
    if let Some((index, value)) = number::any_pair(word) {
        row.keys.push(index);
        row.values.push(value);
    } else if let Some(weight) = word.strip_prefix(b"cost:").and_then(number::any_value) {
        row.weight = weight;
    } else if !word.is_empty() && !word.strip_prefix(b"qid:").is_some_and(is_digits) {
        let hint = if word.contains(&b':') { "" } else { "; for raw text, use --format tsv" };
        return Err(Error::bad_input(format!(
            "expected index:value, like 12:0.5, but found {}{hint}",
            excerpt(word)
        )));
    }
    Ok(())
}
