//! Reads fastText's format, whose lines are `__label__name text`.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use rotamax_base::{Error, Result};

use super::{
    Decoder, LineProgress, Position, ReadError,
    evidence::{Clue, Clues},
    lines::{Lines, check_line_ends},
    several_labels,
};
use crate::{CellSink, Format, NewSink, Piece, RawRow, ReadOptions, row::cell::Cell};

pub(super) const LABEL_PREFIX: &[u8] = b"__label__";
static PREFIX_FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(LABEL_PREFIX));

/// The decoder of fastText's format.
pub(super) struct Fasttext<'a> {
    lines: Lines<'a>,
    first_label: bool,
    keeps_blank_lines: bool,
    /// Whether the user has said that only white space ends a label.
    is_stated: bool,
    clues: Clues,
    sink: Box<dyn CellSink>,
    /// Working memory for a line without its labels.
    words: Vec<u8>,
}

impl<'a> Fasttext<'a> {
    pub fn new(lines: Lines<'a>, options: &ReadOptions, new_sink: NewSink) -> Self {
        Self {
            lines,
            first_label: options.first_label,
            keeps_blank_lines: false,
            is_stated: options.format == Format::Fasttext,
            clues: Clues::default(),
            sink: new_sink(options),
            words: Vec::new(),
        }
    }
}

impl Decoder for Fasttext<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        loop {
            let is_first = self.lines.next_number_in_file() == Some(1);
            let Some(line) = self.lines.next(longest_line)? else { return Ok(false) };
            check_line_ends(line, 2, |part| memchr::memmem::find(part, LABEL_PREFIX).is_some())?;
            let is_blank = !self.keeps_blank_lines && line.trim_ascii().is_empty();
            if is_blank || (is_first && line.eq_ignore_ascii_case(b"label\ttext")) {
                continue;
            }
            let label = take_labels(line, self.first_label, &mut self.words);
            label
                .and_then(|it| Cell::Text(it).write_label(&mut row.label))
                .map_err(ReadError::BadRow)?;
            let may_be_joined = !self.is_stated && before_separator(&row.label).is_some();
            self.clues.add_if(may_be_joined, Clue::SeparatorInLabel);
            self.sink.fill_with_text(&self.words, row)?;
            return Ok(true);
        }
    }

    fn keep_blank_lines(&mut self) {
        self.keeps_blank_lines = true;
    }

    fn take_clues(&mut self) -> Clues {
        std::mem::take(&mut self.clues)
    }

    fn has_untyped_labels(&self) -> bool {
        true
    }

    fn line_progress(&self) -> Option<LineProgress> {
        Some(LineProgress { bytes: self.lines.used_bytes()?, is_text: true })
    }

    fn position(&self, piece: &Piece) -> Position {
        piece.position_of(self.lines.number())
    }
}

/// Whether any word of the line is a label.
pub(super) fn has_label(line: &[u8]) -> bool {
    line.split(u8::is_ascii_whitespace).any(|word| word.starts_with(LABEL_PREFIX))
}

/// Returns the line's label, which may be anywhere in it, and leaves the other words in `text`.
pub(super) fn take_labels<'a>(
    line: &'a [u8],
    first_label: bool,
    text: &mut Vec<u8>,
) -> Result<&'a [u8]> {
    let mut found = None;
    text.clear();
    text.reserve_exact(line.len() + 1);
    // Most lines have one label, at their start, and their words need not be taken apart.
    if let Some(rest) = line.strip_prefix(LABEL_PREFIX)
        && let Some(end) = rest.iter().position(u8::is_ascii_whitespace)
        && PREFIX_FINDER.find(&rest[end..]).is_none()
    {
        text.extend_from_slice(&rest[end + 1..]);
        text.iter_mut()
            .for_each(|byte| *byte = if byte.is_ascii_whitespace() { b' ' } else { *byte });
        return Ok(&rest[..end]);
    }
    for word in line.split(u8::is_ascii_whitespace) {
        match word.strip_prefix(LABEL_PREFIX) {
            Some(_) if found.is_some() && !first_label => return Err(several_labels()),
            Some(name) => found = found.or(Some(name)),
            None => text.extend(word.iter().chain(b" ")),
        }
    }
    Ok(found.unwrap_or_default())
}

/// What a label would be if a comma, a semicolon or a no-break space in it ended it, as `mug` does in `mug,red`.
pub fn before_separator(label: &str) -> Option<&str> {
    Some(label.split_once(|it: char| it == ',' || it == ';' || it.is_whitespace())?.0)
}

/// The error for a label of fastText that [has a separator](before_separator) which seems to end it.
pub fn joined_label() -> Error {
    Error::bad_input(
        "a comma, a semicolon or a no-break space joins this row's label to a word; put a plain space \
         there, or pass --format fasttext if it is part of the label",
    )
}
