//! Reads tables in CSV and similar formats, which have a header line and then one record for each
//! row.

mod cut;
mod record;

use rotamax_base::{Error, Result};

pub(crate) use self::cut::{open_range, record_start};
use self::{
    cut::End,
    record::{Record, separator_of},
};
use super::{
    Decoder, Position, Purpose, ReadError, lines::Lines, no_such_column, store::Stream, text,
};
use crate::{
    Format, Piece, RawRow, ReadOptions, RowId, features::Featuriser, row::cell::Cell,
    support::file_name::extension,
};

/// Returns the decoder of a table. A file that a model is to score may instead turn out to be plain
/// lines of text.
pub(super) fn decoder<'a>(
    piece: &Piece,
    stream: Stream<'a>,
    options: &ReadOptions,
    purpose: Purpose,
) -> Result<Box<dyn Decoder + 'a>> {
    let (end, stream) = cut::take_end(stream, piece)?;
    if purpose == (Purpose::Query { text: false }) {
        return Err(Error::bad_input(
            "the model was trained on numbered features, so it cannot read a table",
        ));
    }
    let mut lines = Lines::new(stream, piece.start() == 0);
    let is_guessed = purpose != Purpose::Training
        && options.format != Format::Csv
        && extension(&piece.name) != "csv";
    if lines.is_empty()? || (is_guessed && !has_header(&piece.name, lines.peek_first()?, options)) {
        return Ok(Box::new(text::Text::new(lines, Format::Tsv, options, purpose)));
    }
    let table = Table::open(lines, end, piece, options, purpose).map_err(|mut error| {
        if is_guessed && Featuriser::new(options).reads_one_text() {
            error.message += "; if these are plain lines, use --format tsv";
        }
        error
    })?;
    Ok(Box::new(table))
}

/// The decoder of a table. `label`, `weight` and `id` are the numbers of the fields that hold
/// those.
struct Table<'a> {
    lines: Lines<'a>,
    record: Record,
    header: Vec<Vec<u8>>,
    label: Option<usize>,
    weight: Option<usize>,
    id: Option<usize>,
    /// The field that holds each of the featuriser's inputs.
    inputs: Vec<usize>,
    featuriser: Featuriser,
    /// Whether a blank line is a row whose only field is missing.
    keeps_blank_lines: bool,
    end: End,
    /// Whether bad rows are skipped, which limits how long a record of several lines may be.
    skips_bad_rows: bool,
    /// The number of lines that the piece has and the file does not. A piece from the middle of a
    /// file starts with a copy of the header.
    added_lines: u64,
    record_line: u64,
}

impl<'a> Table<'a> {
    /// Reads the header and finds the columns in it.
    fn open(
        mut lines: Lines<'a>,
        end: End,
        piece: &Piece,
        options: &ReadOptions,
        purpose: Purpose,
    ) -> Result<Self> {
        let line = lines.next(cut::LONGEST_HEADER_BYTES).map_err(ReadError::into_error)?;
        let (record, header) = read_header(&piece.name, line.unwrap_or_default())?;
        let find = |name: &str, flag: &str, required: bool| {
            let mut places = (0..header.len()).filter(|&field| header[field] == name.as_bytes());
            match (places.next(), places.next()) {
                (Some(_), Some(_)) => Err(Error::bad_input(format!(
                    "the header has two columns called `{name}`; rename one of them"
                ))),
                (None, _) if required => {
                    let present = header.iter().map(|name| String::from_utf8_lossy(name));
                    Err(no_such_column(name, flag, present, purpose))
                }
                (place, _) => Ok(place),
            }
        };
        let (featuriser, training) = (Featuriser::new(options), purpose == Purpose::Training);
        let label = find(options.label_name(), "--label-column", training)?;
        let weight = options.weight_column.as_deref().filter(|_| training);
        let weight = weight.map_or(Ok(None), |name| find(name, "--weight-column", true))?;
        let id = options.id_column.as_deref();
        let id = id.map_or(Ok(None), |name| find(name, "--id-column", true))?;
        let inputs = featuriser.inputs().iter().map(|it| find(&it.name, it.kind.flag(), true));
        let inputs = inputs.filter_map(Result::transpose).collect::<Result<_>>()?;
        Ok(Self {
            keeps_blank_lines: !training && header.len() == 1,
            end,
            skips_bad_rows: options.bad_row_limit() > 0,
            added_lines: (piece.start() > 0).into(),
            record_line: 1,
            lines,
            record,
            header,
            label,
            weight,
            id,
            inputs,
            featuriser,
        })
    }

    /// Reads lines until they make a whole record. Returns false at the end of the data.
    fn next_record(&mut self, longest_line: usize) -> Result<bool, ReadError> {
        self.record.clear();
        loop {
            self.record_line = self.lines.next_number();
            let Some(line) = self.lines.next(longest_line)? else { return Ok(false) };
            if !line.is_empty() || self.keeps_blank_lines {
                self.record.push_line(line)?;
                break;
            }
        }
        if self.record.is_open() {
            // If the quote was opened by mistake, then only its own line is bad.
            self.lines.mark();
            self.close_record(longest_line).inspect_err(|_| self.lines.rewind())?;
            self.lines.unmark();
        }
        Ok(true)
    }

    /// Reads the further lines of a record whose first line ends inside quotes.
    fn close_record(&mut self, longest_line: usize) -> Result<(), ReadError> {
        let not_closed = |more: &str| {
            Error::bad_input(format!("a quote opens in this row and is not closed{more}"))
        };
        while self.record.is_open() {
            let Some(line) = self.lines.next(longest_line)? else {
                let miscut = "; if it is closed, the file could not be cut here, so compress it or \
                              use Parquet";
                return Err(match (self.end, self.skips_bad_rows) {
                    (End::DoubtfulCut, _) => not_closed(miscut).into(),
                    (End::SafeCut, false) => ReadError::BadRow(not_closed(miscut)),
                    _ => ReadError::BadRow(not_closed("")),
                });
            };
            // A piece may end before the misplaced quote, and must still report the same reason.
            let reason = |error| if self.skips_bad_rows { not_closed("") } else { error };
            self.record.push_line(line).map_err(|error| ReadError::BadRow(reason(error)))?;
            if self.skips_bad_rows && self.lines.bytes_since_mark() as u64 > cut::WINDOW_BYTES {
                return Err(ReadError::BadRow(not_closed("")));
            }
            if self.lines.bytes_since_mark() > longest_line {
                return Err(not_closed("").into());
            }
        }
        self.check_field_count().map_err(ReadError::BadRow)
    }

    fn check_field_count(&self) -> Result<()> {
        let (expected, found) = (self.header.len(), self.record.len());
        if found == expected {
            return Ok(());
        }
        let advice = self.record.quoting_advice();
        Err(Error::bad_input(format!(
            "the header has {expected} fields but this row has {found}; {advice}"
        )))
    }

    /// Fills the row from the record that was read last.
    fn decode(&mut self, row: &mut RawRow) -> Result<()> {
        let record = &self.record;
        if let Some(field) = self.id.filter(|&field| field < record.len()) {
            row.id = RowId::of(Cell::Text(record.field(field)));
        }
        self.check_field_count()?;
        let repeats_header = |field: usize| record.field(field).trim_ascii() == self.header[field];
        if record.len() > 1 && (0..record.len()).all(repeats_header) {
            return Err(text::repeated_header());
        }
        if let Some(field) = self.label {
            Cell::Text(record.field(field)).write_label(&mut row.label)?;
        }
        if let Some(field) = self.weight {
            row.weight = super::weight_of(Cell::Text(record.field(field)))?;
        }
        self.featuriser.begin(row);
        for (input, &field) in self.inputs.iter().enumerate() {
            self.featuriser.add(input, Cell::Text(record.field(field)), row)?;
        }
        self.featuriser.finish(row);
        Ok(())
    }
}

impl Decoder for Table<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        if !self.next_record(longest_line)? {
            return Ok(false);
        }
        self.decode(row).map(|()| true).map_err(ReadError::BadRow)
    }

    fn is_table(&self) -> bool {
        true
    }

    fn position(&self, piece: &Piece) -> Position {
        piece.position_of(self.record_line - self.added_lines)
    }
}

/// The names in a header line, and a record that is set up to read the lines after it.
fn read_header(file_name: &str, line: &[u8]) -> Result<(Record, Vec<Vec<u8>>)> {
    let mut record = Record::new(separator_of(file_name, line));
    record.push_line(line)?;
    if record.is_open() {
        return Err(Error::bad_input("a quote opens in the header and is not closed on its line"));
    }
    let names = (0..record.len()).map(|field| record.field(field).trim_ascii().to_vec()).collect();
    Ok((record, names))
}

/// Guesses whether a file to be scored starts with a header, if its format is not stated. A model
/// of one text column accepts plain lines as well as tables, and a plain line may start with a
/// label and a tab.
///
/// A header with the wrong names must be refused, or it would be answered as a row. So a line that
/// is plainly a list of names counts as a header too, unless the user has given a format.
fn has_header(file_name: &str, first_line: &[u8], options: &ReadOptions) -> bool {
    let featuriser = Featuriser::new(options);
    let is_table_model = options.expects_header();
    let tabs = memchr::memchr_iter(b'\t', first_line).count();
    if !featuriser.reads_one_text()
        || options.id_column.is_some()
        || (options.has_feature_columns() && tabs > 1)
    {
        return true;
    }
    let Ok((_, names)) = read_header(file_name, first_line) else { return false };
    let known = [options.label_name(), &featuriser.inputs()[0].name];
    let has_known = names.iter().any(|name| known.iter().any(|it| it.as_bytes() == name));
    if has_known && is_table_model {
        return true;
    }
    let has_usual = names.iter().any(|name| {
        text::is_usual_column_name(name)
            || known.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes()))
    });
    // A name may be empty, because pandas leaves its index unnamed. A space after a comma marks a
    // sentence and not a list of names.
    let is_name = |name: &Vec<u8>| name.first().is_none_or(|it| !it.is_ascii_digit());
    let is_list = names.len() > 1
        && names.iter().all(is_name)
        && !first_line.windows(2).any(|pair| matches!(pair, [b',' | b';', b' ']));
    let is_all_usual = names.iter().all(|name| text::is_usual_column_name(name));
    let is_plain_to_see = match is_table_model {
        true => is_list || is_all_usual || (has_usual && names.len() == 1),
        false => names.len() > 1 && (is_all_usual || (is_list && has_usual)),
    };
    options.format == Format::Auto && tabs == 0 && is_plain_to_see
}
