//! Reads tables in CSV and similar formats, which have a header line and then one record for each
//! row.

mod cut;
mod header;
mod record;
mod records;
mod stray_quote;

use rotamax_base::{Error, Result};

pub(crate) use self::cut::{open_range, record_start};
pub(super) use self::{
    header::LONGEST_HEADER_BYTES,
    record::{LineBreakCheck, is_quoted, push_unquoted, read_header, unquote_pair},
};
use self::{
    header::{Header, on_one_line},
    records::{Records, RowLikeValues, Rules},
};
use super::{
    Decoder, IsLabel, LONGEST_LINE_BYTES, LineProgress, Position, Purpose, ReadError,
    lines::{Lines, first_line_ends_in_return, mixed_line_ends},
    no_such_column,
    store::Stream,
    text,
};
use crate::{CellSink, FeatureColumns, NewSink};
use crate::{
    Format, Holding, Piece, RawRow, ReadOptions, RowId,
    row::{cell::Cell, memory_limit::ask},
    standard_label,
    support::{file_name::extension, message::excerpt},
};

/// The memory that each name in a header takes, besides its text.
const NAME_BYTES: usize = 72;

/// Whether a file that may be a table is to be read as one. A file that a model is to score may
/// instead turn out to be plain lines of text. Only its first line decides, so all its pieces agree.
pub(super) fn is_table(
    name: &str,
    lines: &mut Lines,
    options: &ReadOptions,
    purpose: Purpose,
    is_label: IsLabel,
) -> Result<bool> {
    if matches!(purpose, Purpose::Query { text: false, .. }) {
        return Err(Error::bad_input(
            "the model was trained on numbered features, so it cannot read a table",
        ));
    }
    Ok(!lines.is_empty()?
        && (!is_guessed(name, options, purpose)
            || has_header(name, lines.peek_first()?, options, is_label)?))
}

fn is_guessed(name: &str, options: &ReadOptions, purpose: Purpose) -> bool {
    let is_stated = matches!(options.format, Format::Csv | Format::MultilineCsv);
    purpose != Purpose::Training && !is_stated && extension(name) != "csv"
}

/// Returns the decoder of a table.
pub(super) fn decoder<'a>(
    piece: &Piece,
    lines: Lines<'a>,
    options: &ReadOptions,
    purpose: Purpose,
    new_sink: NewSink,
) -> Result<Box<dyn Decoder + 'a>> {
    let table = Table::open(lines, piece, options, purpose, new_sink).map_err(|mut error| {
        if is_guessed(&piece.name, options, purpose) && FeatureColumns::of(options).is_one_text() {
            error.message += "; if these are plain lines, use --format tsv";
        }
        error
    })?;
    Ok(Box::new(table))
}

/// The most bytes that any record has after its first line, if the stream is read as a table. It
/// stops at the first fatal error, which the real reader will report.
pub(super) fn most_further_bytes(name: &str, stream: Stream, options: &ReadOptions) -> usize {
    let mut lines = Lines::new(stream, true);
    let Ok((record, header)) = Header::read(name, &mut lines, options, |_| Ok(())) else {
        return 0;
    };
    let label = header.find(options.label_name()).unwrap_or_default();
    let rules = Rules {
        columns: header.names().len(),
        keeps_blank_lines: false,
        skips_bad_rows: options.bad_row_limit() > 0,
        is_cut: false,
        row_like_values: RowLikeValues::with(options),
    };
    let (mut records, mut most) = (Records::new(lines, record, rules), 0);
    while let Ok(true) | Err(ReadError::BadRow(_)) = records.next(LONGEST_LINE_BYTES) {
        if label.is_some() && records.hidden_rows(label).is_err() {
            break;
        }
        most = most.max(records.further_bytes());
    }
    most
}

/// The decoder of a table. `label`, `weight` and `id` are the numbers of the fields that hold
/// those.
struct Table<'a> {
    records: Records<'a>,
    header: Header,
    label: Option<usize>,
    weight: Option<usize>,
    id: Option<usize>,
    /// The field that holds each of the [`FeatureColumns`].
    inputs: Vec<usize>,
    sink: Box<dyn CellSink>,
    /// The number of lines that the piece has and the file does not. A piece from the middle of a
    /// file starts with a copy of the header.
    added_lines: u64,
}

impl<'a> Table<'a> {
    /// Reads the header and finds the columns in it.
    fn open(
        mut lines: Lines<'a>,
        piece: &Piece,
        options: &ReadOptions,
        purpose: Purpose,
        new_sink: NewSink,
    ) -> Result<Self> {
        if first_line_ends_in_return(lines.peek_first()?) {
            return Err(mixed_line_ends());
        }
        let memory_limit = lines.memory_limit().cloned();
        let ask_for_names = |line: &[u8]| {
            let names = memchr::memchr3_iter(b'\t', b',', b';', line).count();
            ask(memory_limit.as_ref(), Holding::Fields, NAME_BYTES * names)
        };
        let (record, header) = Header::read(&piece.name, &mut lines, options, ask_for_names)?;
        let find = |name: &str, flag: &str, required: bool| match header.find(name)? {
            None if required => Err(no_such_column(
                name,
                flag,
                header.names().map(String::from_utf8_lossy),
                purpose,
            )),
            place => Ok(place),
        };
        let (columns, training) = (FeatureColumns::of(options), purpose == Purpose::Training);
        let label = find(options.label_name(), "--label-column", training)?;
        let weight = options.weight_column.as_deref().filter(|_| purpose.reads_weights());
        let weight = weight.map_or(Ok(None), |name| find(name, "--weight-column", true))?;
        let id = options.id_column.as_deref();
        let id = id.map_or(Ok(None), |name| find(name, "--id-column", true))?;
        let inputs = columns.all().iter().map(|it| find(&it.name, it.kind.flag(), true));
        let inputs = inputs.filter_map(Result::transpose).collect::<Result<_>>()?;
        let rules = Rules {
            columns: header.names().len(),
            keeps_blank_lines: !training && header.names().len() == 1,
            skips_bad_rows: options.bad_row_limit() > 0,
            is_cut: piece.range.is_some(),
            row_like_values: RowLikeValues::with(options),
        };
        let (records, added_lines) =
            (Records::new(lines, record, rules), (piece.start() > 0).into());
        Ok(Self {
            records,
            header,
            label,
            weight,
            id,
            inputs,
            sink: new_sink(options),
            added_lines,
        })
    }

    /// Fills the row from the record that was read last.
    fn decode(&mut self, row: &mut RawRow) -> Result<()> {
        let record = self.records.record();
        if let Some(field) = self.id.filter(|&field| field < record.len()) {
            row.id = RowId::of(Cell::Text(record.field(field)));
        }
        self.records.check_field_count()?;
        row.may_hide_rows = self.records.may_hide_rows();
        let fields = (0..record.len()).map(|field| record.field(field).trim_ascii());
        if record.len() > 1 && fields.eq(self.header.names()) {
            return Err(text::repeated_header());
        }
        if let Some(field) = self.label {
            let (mut label, mut unquoted) = (record.field(field), Vec::new());
            // A stray quote in another field must not give the label another name.
            if record.is_plain() && is_quoted(label) {
                push_unquoted(label, &mut unquoted);
                label = &unquoted;
            }
            Cell::Text(label).write_label(&mut row.label)?;
        }
        if let Some(field) = self.weight {
            row.weight = super::weight_of(Cell::Text(record.field(field)))?;
        }
        self.sink.begin(row);
        for (input, &field) in self.inputs.iter().enumerate() {
            self.sink.add(input, Cell::Text(record.field(field)), row)?;
        }
        self.sink.finish(row)
    }
}

impl Decoder for Table<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        if !self.records.next(longest_line)? {
            return Ok(false);
        }
        row.hidden_rows = self.records.hidden_rows(self.label)?.map(Box::new);
        self.decode(row).map(|()| true).map_err(ReadError::BadRow)
    }

    fn take_warning(&mut self) -> Option<String> {
        let warning = "a quote opens in this row and takes in lines that look like rows of their \
                       own; if that is a mistake, write a quote inside quotes as \"\"";
        self.records.may_hide_rows().then(|| warning.to_owned())
    }

    fn is_table(&self) -> bool {
        true
    }

    fn line_progress(&self) -> Option<LineProgress> {
        Some(LineProgress { bytes: self.records.used_bytes()?, is_text: true })
    }

    fn position(&self, piece: &Piece) -> Position {
        piece.position_of(self.records.first_line() - self.added_lines)
    }
}

/// Guesses whether a file to be scored starts with a header, if its format is not stated. A model
/// of one text column accepts plain lines as well as tables, and a plain line may start with a
/// label and a tab.
///
/// A header with the wrong names must be refused, or it would be answered as a row. So a line that
/// is plainly a list of names counts as a header too, unless the user has given a format. It fails
/// if the line could just as well be either.
fn has_header(
    file_name: &str,
    first_line: &[u8],
    options: &ReadOptions,
    is_label: IsLabel,
) -> Result<bool> {
    let columns = FeatureColumns::of(options);
    let is_table_model = options.expects_header();
    let tabs = memchr::memchr_iter(b'\t', first_line).count();
    if !columns.is_one_text()
        || options.id_column.is_some()
        || (options.has_feature_columns() && tabs > 1)
    {
        return Ok(true);
    }
    let known = [options.label_name(), &columns.all()[0].name];
    let Ok((_, header)) = Header::of_line(file_name, first_line, options) else {
        // It is the first line of a header if it ends where one of the model's names has a break.
        let mut starts = known.iter().filter_map(|name| Some(name.split_once('\n')?.0.trim_end()));
        let line = first_line.trim_ascii_end();
        return Ok(starts.any(|start| line.ends_with(format!("\"{start}").as_bytes())));
    };
    let names = Vec::from_iter(header.names().map(<[u8]>::to_vec));
    let known = known.map(on_one_line);
    let known = known.each_ref().map(|name| name.trim_ascii());
    // Raw text may start with this line, and its texts may then hold tabs.
    if text::is_usual_header(first_line.trim_ascii_end()) && !options.has_feature_columns() {
        return Ok(false);
    }
    let has_known = names.iter().any(|name| known.iter().any(|it| it.as_bytes() == name));
    // A label or a short text may be the word `text`, so another name must look like a column's.
    let (of_text, others): (Vec<_>, Vec<_>) =
        names.iter().partition(|it| *it == known[1].as_bytes());
    let names_the_text = !of_text.is_empty() && others.iter().any(|it| is_like_column(it));
    let is_guessed = options.format == Format::Auto;
    let ambiguous = || {
        Err(Error::bad_input(format!(
            "the first line, {}, could be a header or a labelled text; pass --format csv if it is \
             a header, or --format tsv if it is a row",
            excerpt(first_line.trim_ascii_end())
        )))
    };
    let has_label = tabs > 0 && is_label(&standard_label(&String::from_utf8_lossy(&names[0])));
    if has_label && has_known && !names_the_text {
        return Ok(false);
    }
    // The model has the label `text`, and what follows could be an ordinary word.
    let is_word = |it: &[u8]| it != known[0].as_bytes() && !it.contains(&b'_');
    if has_label
        && is_guessed
        && tabs == 1
        && names[0] == known[1].as_bytes()
        && others.iter().any(|it| is_word(it))
    {
        return ambiguous();
    }
    if has_known && is_table_model {
        if tabs == 1 && !options.has_feature_columns() && !names_the_text {
            return ambiguous();
        }
        return Ok(true);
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
    let is_plain_to_see = match (is_table_model, tabs) {
        (true, 0) => is_list || is_all_usual || (has_usual && names.len() == 1),
        (false, 0) => names.len() > 1 && (is_all_usual || (is_list && has_usual)),
        // A label, a tab and a short text make an ordinary row, so tabs need more evidence.
        (true, 2..) => is_list && has_usual,
        _ => is_list && names_the_text,
    };
    let most_words = if tabs == 0 { 1 } else { text::MOST_WORDS_IN_COLUMN_NAME };
    let are_short = names.iter().all(|name| name.split(|&it| it == b' ').count() <= most_words);
    let is_text = |name: &Vec<u8>| name.eq_ignore_ascii_case(known[1].as_bytes());
    let is_doubtful =
        names.iter().any(is_text) || (tabs > 0 && is_list && is_like_column(&names[0]));
    match is_guessed && !is_plain_to_see && !has_label && are_short && is_doubtful {
        true => ambiguous(),
        false => Ok(is_guessed && is_plain_to_see),
    }
}

/// Whether this often names a column, and is seldom a label or a whole text.
/// pandas leaves its index without a name.
fn is_like_column(name: &[u8]) -> bool {
    const IDENTIFIERS: [&str; 8] = ["idx", "index", "key", "row", "source", "uid", "url", "uuid"];
    let last_word = name.rsplit(|byte| b" _".contains(byte)).next().unwrap_or_default();
    name.is_empty()
        || text::is_usual_column_name(name)
        || last_word.eq_ignore_ascii_case(b"id")
        || IDENTIFIERS.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes()))
}
