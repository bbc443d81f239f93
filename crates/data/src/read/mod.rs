//! Reads the rows of a data file, whatever its format.
//!
//! [`part`] lists a data set's files and cuts them into pieces. A [`PieceReader`] opens one piece,
//! has [`sniff`] detect its compression and its format, and takes rows from that format's
//! [`Decoder`].

pub(crate) mod bad_rows;
pub(crate) mod csr;
pub(crate) mod libsvm;
mod lines;
pub(crate) mod needs;
mod number;
pub(crate) mod parquet;
pub(crate) mod part;
pub(crate) mod piece;
mod piece_bytes;
pub(crate) mod place;
pub(crate) mod rows_file;
pub(crate) mod s3;
pub(crate) mod sniff;
pub(crate) mod store;
pub(crate) mod table;
pub(crate) mod text;

use std::{io, sync::Arc};

use rotamax_base::{Error, ErrorKind, Result};

use self::{
    bad_rows::{BadRowLog, ReadError},
    place::Place,
    store::Stream,
};
use crate::{
    Format, MemoryLimit, Piece, RawRow, ReadOptions, StoredBytes,
    features::Featuriser,
    row::{cell::Cell, memory_limit::InOrder},
    support::{file_name, message::name_list, names::Names},
};

const LONGEST_LINE_BYTES: usize = 256 << 20;

/// What the rows are read for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The rows are training data, so each needs a label.
    Training,
    /// A model is to score the rows. They need no labels, and must be text if the model reads text.
    Query { text: bool },
}

/// Whatever a parser can take rows from.
pub(crate) trait RowSource: Send {
    /// Overwrites `row`, or returns false at the end.
    fn next_row(&mut self, row: &mut RawRow) -> Result<bool, ReadError>;
    /// Where the last row was.
    fn place(&self) -> Place;
    /// Once all rows are read: the line after the last, if other pieces need it to number theirs.
    fn end_of_piece(&self) -> Option<Place> {
        None
    }
    /// Attributes an error to the last row.
    fn blame(&self, error: Error) -> Error {
        error.at(self.place())
    }
    /// Logs the last row if it is a bad one within the limit. Otherwise it is blamed for the error.
    fn skip(&self, error: ReadError, log: &mut BadRowLog, limit: u64) -> Result<()> {
        match error {
            ReadError::BadRow(error) => log.add(self.place(), error, limit),
            ReadError::Fatal(error) => Err(error),
        }
        .map_err(|error| self.blame(error))
    }
    /// The names of a matrix's columns, if this source has them and no row has been read yet.
    fn take_index_names(&mut self) -> Option<Names>;
    /// Whether the rows come from a file that names its columns.
    fn is_table(&self) -> bool {
        false
    }
    fn set_longest_line(&mut self, _bytes: usize) {}
}

/// The reader of one format. It leaves it to the [`PieceReader`] to check the rows, and to add
/// their place to errors.
trait Decoder: Send {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError>;
    /// The position of the row that was read last.
    fn position(&self) -> Position;
    /// What a user should be told, once, if the last row was read by a doubtful guess at the
    /// format.
    fn take_warning(&mut self) -> Option<String> {
        None
    }
    fn take_index_names(&mut self) -> Option<Names> {
        None
    }
    /// See [`RowSource::is_table`].
    fn is_table(&self) -> bool {
        false
    }
}

/// Both count from 1.
enum Position {
    LineOfPiece(u64),
    RowOfPart(u64),
}

pub(crate) struct PieceReader<'a> {
    piece: Piece,
    /// Whether the piece's name may be opened to count lines.
    reachable: bool,
    longest_line: usize,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
    decoder: Box<dyn Decoder + 'a>,
}

impl<'a> PieceReader<'a> {
    pub fn open(
        piece: &Piece,
        options: &ReadOptions,
        purpose: Purpose,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Result<Self> {
        let decoder = if piece.format == Format::Parquet {
            let source = parquet::Source::open(&piece.name)?.within(memory_limit.clone());
            parquet::decoder(source, piece, options, purpose)
        } else {
            decoder(piece, piece.open()?, options, purpose, memory_limit.clone())
        };
        Ok(Self { reachable: true, ..Self::new(piece, options, decoder, memory_limit)? })
    }

    pub fn from_stream(
        piece: &Piece,
        stream: Stream<'a>,
        options: &ReadOptions,
        purpose: Purpose,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Result<Self> {
        let stream = match piece.range.is_some() && piece.format != Format::Parquet {
            true => sniff::unwrap_lines(stream).map_err(|e| read_error(e).at(&piece.name))?,
            false => stream,
        };
        let decoder = decoder(piece, stream, options, purpose, memory_limit.clone());
        Self::new(piece, options, decoder, memory_limit)
    }

    /// Parquet is read where it lies, unless the whole file has been compressed.
    pub fn from_stored(
        piece: &Piece,
        stored: Arc<dyn StoredBytes>,
        options: &ReadOptions,
        purpose: Purpose,
        memory_limit: Arc<dyn MemoryLimit>,
    ) -> Result<Self> {
        let stream = || -> Stream { Box::new(InOrder { stored: stored.clone(), position: 0 }) };
        let memory_limit = Some(memory_limit);
        let seen = match piece.range {
            Some(_) => Some(piece.format),
            None => sniff::plain_format(&piece.name, stream())?,
        };
        if seen != Some(Format::Parquet)
            || !matches!(options.format, Format::Auto | Format::Parquet)
        {
            return Self::from_stream(piece, stream(), options, purpose, memory_limit);
        }
        let decoder = parquet::Source::stored(stored, piece.range.is_some()).and_then(|source| {
            parquet::decoder(source.within(memory_limit.clone()), piece, options, purpose)
        });
        Self::new(piece, options, decoder, memory_limit)
    }

    /// See [`Decoder::take_warning`].
    pub fn take_warning(&mut self) -> Option<String> {
        self.decoder.take_warning().map(|warning| format!("{}: {warning}", self.place()))
    }

    fn new(
        piece: &Piece,
        options: &ReadOptions,
        decoder: Result<Box<dyn Decoder + 'a>>,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Result<Self> {
        options.validate()?;
        let decoder = decoder.map_err(|error| error.at(&piece.name))?;
        Ok(Self {
            piece: piece.clone(),
            reachable: false,
            longest_line: LONGEST_LINE_BYTES,
            memory_limit,
            decoder,
        })
    }
}

fn decoder<'a>(
    piece: &Piece,
    stream: Stream<'a>,
    options: &ReadOptions,
    purpose: Purpose,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
) -> Result<Box<dyn Decoder + 'a>> {
    let (stream, seen) = match piece.range {
        Some(_) => (stream, piece.format),
        // Only nodes have a memory limit, and a name that a client sent means nothing on their
        // disks.
        None if purpose != Purpose::Training
            && memory_limit.is_none()
            && store::is_pipe(&piece.name) =>
        {
            sniff::unwrap_pipe(&piece.name, stream).map_err(read_error)?
        }
        None => sniff::unwrap(&piece.name, stream).map_err(read_error)?,
    };
    let format = match (options.format_of(&piece.name, seen), purpose) {
        // The first line will show whether it is a table or plain text.
        (Format::Auto, Purpose::Query { text: true }) if piece.range.is_none() => Format::Csv,
        (Format::Auto, Purpose::Query { text: true }) => Format::Tsv,
        (format, _) => format,
    };
    if purpose == Purpose::Training {
        options.check_applies_to(format)?;
    }
    if piece.range.is_some() && (format == Format::Csv) != (seen == Format::Csv) {
        return Err(Error::bad_input("the file is not in the format that the options ask for"));
    }
    if options.id_column.is_some() && !matches!(format, Format::Csv | Format::Parquet) {
        return Err(Error::bad_input("--id-column needs a table with a header, or Parquet"));
    }
    let lines = |stream| lines::Lines::new(stream, piece.start() == 0);
    Ok(match format {
        Format::Csv => {
            let (end, stream) = table::take_end(stream, piece)?;
            let mut lines = lines(stream);
            let is_stated =
                options.format == Format::Csv || file_name::extension(&piece.name) == "csv";
            if purpose == (Purpose::Query { text: false }) {
                return Err(Error::bad_input(
                    "the model was trained on numbered features, so it cannot read a table",
                ));
            }
            if purpose == Purpose::Training
                || is_stated
                || table::has_header(&piece.name, lines.peek_first()?, options)
            {
                let advise = |error: Error| match purpose != Purpose::Training && !is_stated {
                    true if Featuriser::new(options).reads_one_text() => Error {
                        message: error.message + "; if these are plain lines, use --format tsv",
                        ..error
                    },
                    _ => error,
                };
                return Ok(
                    match table::Table::open(lines, end, piece, options, purpose).map_err(advise)? {
                        Some(table) => Box::new(table),
                        None => Box::new(NoRows),
                    },
                );
            }
            Box::new(text::Text::new(lines, Format::Tsv, options, purpose))
        }
        Format::Auto | Format::Libsvm => Box::new(libsvm::Libsvm::new(lines(stream), options)),
        Format::Tsv | Format::Fasttext => {
            Box::new(text::Text::new(lines(stream), format, options, purpose))
        }
        Format::Rows => Box::new(rows_file::RowsFile::new(stream)?),
        Format::Parquet => {
            let excerpts = piece.range.is_some() && seen == format;
            let source = parquet::Source::spool(stream, excerpts, memory_limit)?;
            parquet::decoder(source, piece, options, purpose)?
        }
    })
}

/// An empty file, which has not even a header.
struct NoRows;

impl Decoder for NoRows {
    fn next_row(&mut self, _: &mut RawRow, _: usize) -> Result<bool, ReadError> {
        Ok(false)
    }

    fn position(&self) -> Position {
        Position::LineOfPiece(1)
    }
}

impl RowSource for PieceReader<'_> {
    fn next_row(&mut self, row: &mut RawRow) -> Result<bool, ReadError> {
        row.clear();
        row.term_memory.begin(self.memory_limit.as_ref());
        let is_row = match self.decoder.next_row(row, self.longest_line) {
            // Which rows are skipped must not depend on a node's memory.
            Err(ReadError::BadRow(error)) if error.kind == ErrorKind::NoCapacity => Err(error)?,
            other => other?,
        };
        if is_row {
            row.tidy().map_err(ReadError::BadRow)?;
            let terms = row.text.as_ref().map_or(0, |terms| terms.places.len());
            row.term_memory.reserve_distinct(terms as u64)?;
        }
        Ok(is_row)
    }

    fn place(&self) -> Place {
        let position = match self.decoder.position() {
            Position::LineOfPiece(line) => self.piece.position_of(line),
            Position::RowOfPart(row) => place::Position::Row(row),
        };
        Place { file: self.piece.name.clone(), position }
    }

    fn end_of_piece(&self) -> Option<Place> {
        (self.piece.range.is_some() && self.piece.lines_before.is_none()).then(|| self.place())
    }

    fn take_index_names(&mut self) -> Option<Names> {
        self.decoder.take_index_names()
    }

    fn is_table(&self) -> bool {
        self.decoder.is_table()
    }

    fn blame(&self, error: Error) -> Error {
        let mut place = self.place();
        if let place::Position::Line { from_byte: 1.., line } = place.position
            && self.reachable
            && let Some(before) = self.piece.count_lines_before()
        {
            place.position = place::Position::Line { from_byte: 0, line: before + line };
        }
        error.at(place)
    }

    fn set_longest_line(&mut self, bytes: usize) {
        self.longest_line = bytes;
    }
}

/// Converts an error from a stream. Decompressors report what they cannot decode as invalid data,
/// which is bad input.
pub(crate) fn read_error(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::InvalidData => Error::bad_input(error),
        // The network's errors keep their kind, so that a cluster knows to try again.
        _ => error.downcast().unwrap_or_else(Error::from),
    }
}

/// A row's sample weight, from the cell that holds it.
fn weight_of(cell: Cell) -> Result<f32> {
    let weight = cell.number().map_err(|error| error.at("the weight"))?;
    weight.ok_or_else(|| Error::bad_input("the weight is missing"))
}

/// The error for a table that lacks the column `name`, which `flag` chooses.
fn no_such_column(
    name: &str,
    flag: &str,
    present: impl Iterator<Item = impl AsRef<str>>,
    purpose: Purpose,
) -> Error {
    let present = name_list(present);
    Error::bad_input(match (purpose, flag) {
        (Purpose::Query { .. }, _) if flag != "--id-column" => {
            format!("the model reads a column `{name}`, but the table has only {present}")
        }
        (_, "--text-column") if name == crate::options::DEFAULT_TEXT_COLUMN => format!(
            "there is no column `{name}`; choose among {present} with --text-column, \
             --category-column and --number-column"
        ),
        _ => format!("there is no column `{name}`; choose among {present} with {flag}"),
    })
}
