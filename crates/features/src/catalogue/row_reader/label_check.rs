//! Holds a label of a text file against the model's classes, as training holds it against the other
//! labels. It may be a mark for a missing value, be joined to a word, or be a header's first name.

use rotamax_base::{Error, Result};
use rotamax_sources::{
    Clue, FirstLine, PieceReader, Place, RawRow, ReadOptions, before_separator, excerpt,
    is_missing_mark, joined_label,
};

/// A file's first line that looks like a header, in rows that are all to be answered. An answer to a
/// header would make every other answer one line late.
#[derive(Default)]
pub(super) struct HeaderDoubt {
    /// That line's label, until another line has it too. A dummy such as `unknown` is on every line.
    suspect: Option<(String, Place)>,
}

impl HeaderDoubt {
    /// Fails if no other line of the file has shown that the first is a row.
    pub fn end_file(&mut self) -> Result<()> {
        let Some((label, place)) = self.suspect.take() else { return Ok(()) };
        let problem = format!(
            "neither the model nor another line has the label {}, so this line may be a header; if \
             it is, remove it, and if it is a row, pass --format tsv",
            excerpt(label.as_bytes())
        );
        Err(Error::bad_input(problem).at(place))
    }
}

/// Checks the label of the row that `reader` has just read. There is a `doubt` if every row is to be
/// answered, and none if the labels are needed.
pub(super) fn check_label(
    reader: &mut PieceReader,
    row: &mut RawRow,
    options: &ReadOptions,
    mut doubt: Option<&mut HeaderDoubt>,
    is_label: impl Fn(&str) -> bool,
) -> Result<()> {
    if let Some(doubt) = &mut doubt {
        doubt.suspect.take_if(|(label, _)| *label == row.label);
    }
    let is_mark = options.missing_labels.is_empty() && is_missing_mark(&row.label);
    let may_be_joined = reader.has_given(Clue::SeparatorInLabel);
    // Once a later line has an unknown label, those of the first lines show nothing.
    let may_show_header = reader.may_have_header() && !reader.has_noted(Clue::UnknownLaterLabel);
    if !(is_mark || may_be_joined || may_show_header) {
        return Ok(());
    }
    if is_label(&row.label) {
        reader.note(Clue::KnownLabel);
        return Ok(());
    }
    if may_be_joined && before_separator(&row.label).is_some_and(&is_label) {
        return Err(joined_label());
    }
    // A column's name has a letter, as `?` has not. An identifier has digits.
    let may_be_name = row.label.contains(char::is_alphabetic)
        && !row.label.contains(|it: char| it.is_ascii_digit());
    match (row.first_line, doubt) {
        _ if is_mark => row.label.clear(),
        (None, _) => reader.note(Clue::UnknownLaterLabel),
        (Some(FirstLine::OneWord | FirstLine::OfTable), Some(doubt)) if may_be_name => {
            doubt.suspect = Some((row.label.clone(), reader.place()));
        }
        (Some(_), Some(_)) | (Some(FirstLine::OfTable), None) => {
            reader.note(Clue::UnknownFirstLabel)
        }
        // Test rows often have a new class, so only a line that is unlike the others is a header.
        (Some(FirstLine::OneWord), None) => reader.note(Clue::UnknownFirstLabelOfWord),
        (Some(FirstLine::Sentence | FirstLine::Ordinary | FirstLine::WithOneName), None) => {}
    }
    Ok(())
}
