//! Reads the rows of a data file, whatever its format.
//!
//! [`part`] lists a data set's files and cuts them into pieces. A [`PieceReader`] opens one piece,
//! has [`sniff`] unpack it and [`dialect`] decide how its lines are rows, and takes those from a
//! [`Decoder`]. The rows leave [`evidence`] of whether any could have meant something else.

pub(crate) mod access;
pub(crate) mod ahead;
pub(crate) mod bad_rows;
pub(crate) mod cell_sink;
pub(crate) mod cloud;
mod column_map;
pub(crate) mod column_names;
mod commit_marks;
mod compression;
pub(crate) mod csr;
pub(crate) mod data_source;
mod deletions;
mod delta;
mod dialect;
pub(crate) mod evidence;
pub(crate) mod fasttext;
mod header_words;
pub(crate) mod iceberg;
pub(crate) mod json_lines;
pub(crate) mod label_map_file;
pub(crate) mod label_names;
mod lacking_columns;
mod lakehouse;
pub(crate) mod libsvm;
pub(crate) mod line_sizes;
mod lines;
pub(crate) mod location;
pub(crate) mod mounts;
pub(crate) mod named_files;
mod number;
mod open;
pub(crate) mod parquet;
pub(crate) mod part;
mod partition;
pub(crate) mod partition_values;
pub(crate) mod piece;
mod piece_bytes;
pub(crate) mod place;
pub(crate) mod read_log;
pub(crate) mod reading_thread;
mod roles;
mod row_filter;
pub(crate) mod rows_file;
pub(crate) mod search;
mod snapshot;
pub(crate) mod sniff;
mod spark_stream;
pub(crate) mod store;
pub(crate) mod survey;
pub(crate) mod table;
mod table_doubts;
mod table_log;
pub(crate) mod text;
pub mod transfers;
pub(crate) mod version;
pub(crate) mod view;

use std::{io, ops::Range, sync::Arc};

use rotamax_base::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::{
    bad_rows::{BadRowLog, ReadError},
    evidence::{Clue, Clues, Evidence},
    open::{Opened, decoder, is_plain_parquet},
    piece_bytes::CutCheck,
    place::{Place, Position},
    row_filter::RowFilter,
    store::{OpenFile, Stream},
    table_doubts::{Doubt, DoubtFinding},
};
use crate::{
    CsrRows, Format, LabelMap, MemoryLimit, MissingLabels, NewSink, Piece, RawRow, ReadOptions,
    StoredBytes,
    row::{
        cell::{Cell, respell_label},
        memory_limit::InOrder,
    },
    support::{message::name_list, names::Names},
};

/// No reader accepts a longer line, however much memory it has.
pub const LONGEST_LINE_BYTES: usize = 256 << 20;

/// What the rows are read for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The rows are training data, so each needs a label.
    Training,
    /// A model is to score the rows. They need no labels, and must be text if the model reads text.
    Query {
        /// Whether the model reads text or a table.
        text: bool,
        /// Whether they are the data from which the model's training held rows out.
        held_out: bool,
    },
}

impl Purpose {
    /// Whether sample weights and groups are read. A row of the training data that is bad for its weight must
    /// not come back as a held-out row.
    fn reads_weights(self) -> bool {
        matches!(self, Self::Training | Self::Query { held_out: true, .. })
    }
}

/// Says whether the model that is to score the rows has a label. Training has none yet.
pub(crate) type IsLabel<'a> = &'a dyn Fn(&str) -> bool;

/// Where a reader gets the bytes of its piece.
pub enum Origin<'a> {
    /// The reader opens the file that the piece names. With any other origin it never touches that
    /// path.
    Path,
    /// That file is open already.
    File(OpenFile),
    /// The stream has what [`Piece::open`] gave, perhaps on another machine.
    Stream(Stream<'a>),
    /// Those bytes have been stored, so Parquet can be read from them without a copy.
    Stored(Arc<dyn StoredBytes>),
}

/// The reader of one format. It leaves it to the [`PieceReader`] to check the rows, and to add
/// their place to errors.
trait Decoder: Send {
    /// Fills `row`, which is empty, or returns false at the end of the piece.
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError>;

    /// The position in its file of the row that was read last from `piece`.
    fn position(&self, piece: &Piece) -> Position;

    /// What the rows since the last call have shown of their dialect. It may repeat earlier clues.
    fn take_clues(&mut self) -> Clues {
        Clues::default()
    }

    /// What the rows so far have shown about the columns of the table that `piece` is from.
    fn findings(&self, _piece: &Piece) -> Vec<(Doubt, DoubtFinding)> {
        Vec::new()
    }

    /// Whether the file is raw text that nobody has said to be without a header.
    fn may_have_header(&self) -> bool {
        false
    }

    /// Whether the format has no null, so that a word such as `NA` may stand for a missing label.
    fn has_untyped_labels(&self) -> bool {
        false
    }

    /// Returns the names of a matrix's columns, if the piece has them and no row has been read yet.
    fn take_index_names(&mut self) -> Option<Names> {
        None
    }

    /// Whether the rows come from a file that names its columns.
    fn is_table(&self) -> bool {
        false
    }

    /// Whether the rows come from [`ReadOptions::label_names`].
    fn has_label_names(&self) -> bool {
        false
    }

    /// Whether a label is only the first word of a line, so that a malformed pair can pass for one.
    fn guesses_labels(&self) -> bool {
        false
    }

    /// The columns of lists that the rows come from, if the file is Parquet and has any.
    fn lists(&self) -> Option<Lists> {
        None
    }

    /// Makes a blank line of LIBSVM or raw text a row that has no label and no features, so that a
    /// model's answers can be pasted beside its input.
    fn keep_blank_lines(&mut self) {}

    /// How far it has come, if it reads lines and is between two rows. Such a decoder can go on
    /// after a row has been refused memory.
    fn line_progress(&self) -> Option<LineProgress> {
        None
    }

    /// Measures a piece of numbered features without holding any of its rows, if its format allows
    /// that. `note_label` is given each row's label. Call it in place of reading the rows.
    fn outline(&self, _note_label: &mut dyn FnMut(&str)) -> Result<Option<Outline>> {
        Ok(None)
    }

    /// Bounds what it will ask for as [`crate::Holding::Pages`], without reading any row. The bound is loose unless
    /// it `reads_pages`. Call it before the rows are read.
    fn most_page_bytes(&self, _reads_pages: bool) -> Result<u64> {
        Ok(0)
    }
}

/// The most that a piece's rows can have. See [`Decoder::outline`].
#[derive(Clone, Copy, Default)]
pub struct Outline {
    /// The non-zeros of all the rows.
    pub nonzeros: u64,
    /// The non-zeros of one row.
    pub row_nonzeros: u64,
    /// The memory that the decoder takes to read the rows.
    pub decoder_bytes: u64,
}

/// Which of the two columns of numbered features some Parquet files all have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lists {
    /// Whether they all have the list of indices.
    pub indices: bool,
    /// Whether they all have the list of values.
    pub values: bool,
    /// The fewest values in a row of a file without indices, apart from empty rows.
    pub(crate) shortest_dense_row: Option<u64>,
}

impl Lists {
    /// The columns that two sets of files both have. `None` stands for no files.
    pub fn common(a: Option<Self>, b: Option<Self>) -> Option<Self> {
        let both = |a: Self, b: Self| Self {
            indices: a.indices && b.indices,
            values: a.values && b.values,
            shortest_dense_row: a.shortest_dense_row.into_iter().chain(b.shortest_dense_row).min(),
        };
        a.into_iter().chain(b).reduce(both)
    }

    /// The column for whose lack these files would have been refused, had they been read with `options`.
    pub fn lacking_for(self, options: &ReadOptions) -> Option<&'static str> {
        let is_too_short = self.shortest_dense_row.is_some_and(|it| it < options.indexed_width);
        (options.had_values && !self.values)
            .then_some("values")
            .or(is_too_short.then_some("indices"))
    }
}

/// See [`Decoder::line_progress`].
#[derive(Clone, Copy)]
pub struct LineProgress {
    /// See [`Lines::used_bytes`].
    pub bytes: u64,
    /// Whether the lines have text, and not numbered features.
    pub is_text: bool,
}

/// Takes the place of a decoder whose memory has been freed, or whose file has nothing.
struct Closed(Position);

impl Decoder for Closed {
    fn next_row(&mut self, _: &mut RawRow, _: usize) -> Result<bool, ReadError> {
        Ok(false)
    }

    fn position(&self, _: &Piece) -> Position {
        self.0
    }
}

/// Reads and checks the rows of one piece, in any format.
pub struct PieceReader<'a> {
    piece: Piece,
    /// The piece's file, unless its bytes came from elsewhere.
    file: Option<OpenFile>,
    longest_line: usize,
    /// A copy of [`ReadOptions::uncomposed_text`].
    uncomposed_text: bool,
    /// Whether a row's last id is its cell of [`ReadOptions::group_column`].
    reads_group: bool,
    filter: RowFilter,
    missing_labels: MissingLabels,
    label_map: LabelMap,
    /// The pairs that are not inherited, if some are.
    own_label_map: Option<LabelMap>,
    /// See [`Self::take_hash_of_rows`]. Only training needs it.
    hash_of_rows: Option<u64>,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
    decoder: Box<dyn Decoder + 'a>,
    /// See [`Self::dialect`] and [`Self::take_warning`].
    dialect: Option<String>,
    warning: Option<String>,
    /// The clues of the last row and of all the rows so far, and where each first showed.
    last_clues: Clues,
    all_clues: Clues,
    evidence: Evidence,
}

impl<'a> PieceReader<'a> {
    /// Opens a piece. `new_sink` makes the [`crate::CellSink`] that is given the cells of its rows.
    pub fn open(
        piece: &Piece,
        origin: Origin<'a>,
        options: &ReadOptions,
        purpose: Purpose,
        is_label: IsLabel,
        new_sink: NewSink,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Result<Self> {
        options.validate()?;
        if purpose == Purpose::Training && options.is_label_names(&piece.name) {
            let (piece, own) = label_names::as_table(piece);
            let table = Self::open(
                &piece,
                origin,
                &own,
                purpose,
                is_label,
                label_names::keep_cells,
                memory_limit,
            )
            .map_err(|error| {
                error.at("--label-names needs a table with the columns `label` and `name`")
            })?;
            let names = Box::new(label_names::LabelNames::new(table.decoder, options, new_sink));
            let (file, memory_limit) = (table.file, table.memory_limit);
            let options = &ReadOptions { test_split: None, ..options.clone() };
            return Ok(Self {
                file,
                memory_limit,
                ..Self::new(piece, Opened::of(names, None), options, purpose)
            });
        }
        let file = match &origin {
            Origin::Path => Some(piece.open_file()?),
            Origin::File(file) => Some(file.clone()),
            Origin::Stream(_) | Origin::Stored(_) => None,
        };
        let check = match &origin {
            Origin::File(file) if purpose == Purpose::Training => piece.check_cutting(file)?,
            _ => CutCheck::Sound,
        };
        let piece = match &check {
            CutCheck::Sound => piece,
            CutCheck::ReadsAll(whole) => whole,
            CutCheck::ReadsNothing => {
                let nothing = Opened::of(Box::new(Closed(piece.position_of(0))), None);
                let piece = Piece { range: None, ..piece.clone() };
                return Ok(Self { memory_limit, ..Self::new(piece, nothing, options, purpose) });
            }
        };
        let of_parquet = |source| {
            parquet::decoder(source, piece, options, purpose, new_sink).map(Opened::parquet)
        };
        let of_stream = |stream| {
            decoder(piece, stream, options, purpose, is_label, new_sink, memory_limit.clone())
        };
        let of_sent_stream = |stream| match piece.range.is_some() && piece.format != Format::Parquet
        {
            true => of_stream(
                sniff::decompress_lines(stream, memory_limit.clone()).map_err(read_error)?,
            ),
            false => of_stream(stream),
        };
        let of_file = |file| match piece.format {
            Format::Parquet => of_parquet(parquet::Source::open(file, memory_limit.clone())?),
            _ => of_stream(piece.bytes_in(file)?),
        };
        let decoder = match origin {
            Origin::Path | Origin::File(_) => of_file(file.as_ref().expect("it is open")),
            Origin::Stream(stream) => of_sent_stream(stream),
            Origin::Stored(stored) if is_plain_parquet(piece, &stored, options)? => {
                parquet::Source::stored(stored, piece.is_sent_in_excerpts(), memory_limit.clone())
                    .and_then(of_parquet)
            }
            Origin::Stored(stored) => of_sent_stream(Box::new(InOrder { stored, position: 0 })),
        };
        let decoder = decoder.map_err(|error| change_of(&file).unwrap_or(error).at(&piece.name))?;
        let reads_group = options.group_column.is_some() && purpose.reads_weights();
        let reader = Self::new(piece.clone(), decoder, options, purpose);
        Ok(Self { file, memory_limit, reads_group, ..reader })
    }

    /// Reads a range of the rows of a matrix in memory.
    pub fn of_matrix(
        rows: CsrRows<'a>,
        range: Range<usize>,
        options: &ReadOptions,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Self {
        let piece = Piece { format: Format::Rows, ..Piece::whole("", 0) };
        let matrix = Opened::of(Box::new(csr::Matrix { rows, range }), None);
        Self { memory_limit, ..Self::new(piece, matrix, options, Purpose::Training) }
    }

    fn new(piece: Piece, opened: Opened<'a>, options: &ReadOptions, purpose: Purpose) -> Self {
        let Opened { decoder, dialect, warning } = opened;
        let longest_line = LONGEST_LINE_BYTES;
        Self {
            piece,
            file: None,
            longest_line,
            uncomposed_text: options.uncomposed_text,
            reads_group: false,
            filter: RowFilter::new(options, purpose.reads_weights()),
            missing_labels: MissingLabels::of(options),
            label_map: options.label_map.clone(),
            own_label_map: options.own_label_map.clone(),
            hash_of_rows: (purpose == Purpose::Training).then_some(0),
            memory_limit: None,
            decoder,
            dialect,
            warning,
            last_clues: Clues::default(),
            all_clues: Clues::default(),
            evidence: Evidence::default(),
        }
    }

    /// Closes the file, and frees the memory for reading it. There are no more rows after that.
    pub fn close(&mut self) {
        (self.decoder, self.file) = (Box::new(Closed(self.decoder.position(&self.piece))), None);
    }

    /// Makes the reader refuse a line of more than `bytes` bytes.
    pub fn set_longest_line(&mut self, bytes: usize) {
        self.longest_line = bytes;
    }

    /// The limit that the reader asks for memory.
    pub fn memory_limit(&self) -> Option<&Arc<dyn MemoryLimit>> {
        self.memory_limit.as_ref()
    }

    /// See [`Decoder::keep_blank_lines`].
    pub fn keep_blank_lines(&mut self) {
        self.decoder.keep_blank_lines();
    }

    /// Overwrites `row` with the next row, or returns false at the end of the piece.
    pub fn next_row(&mut self, row: &mut RawRow) -> Result<bool, ReadError> {
        match self.read_row(row) {
            // A lack of memory is fatal, because which rows are skipped must not depend on a node's
            // memory.
            Err(ReadError::BadRow(error)) if error.kind == ErrorKind::NoCapacity => Err(error)?,
            other => other,
        }
    }

    fn read_row(&mut self, row: &mut RawRow) -> Result<bool, ReadError> {
        loop {
            row.clear();
            row.term_memory.begin(self.memory_limit.as_ref());
            let is_row = self.decoder.next_row(row, self.longest_line);
            self.last_clues = self.decoder.take_clues();
            self.note_all(self.last_clues);
            match is_row {
                Ok(true) => {
                    respell_label(&mut row.label, self.uncomposed_text);
                    let label = self.hash_of_rows.map_or(0, |_| xxh3_64(row.label.as_bytes()));
                    let is_wanted = self.complete(row);
                    if self.filter.splits_off(row) {
                        continue;
                    }
                    if is_wanted {
                        row.tidy().map_err(ReadError::BadRow)?;
                    }
                    if let Some(sum) = &mut self.hash_of_rows {
                        *sum = sum.wrapping_add(row.hash_as_read(label));
                    }
                    if is_wanted {
                        return Ok(true);
                    }
                }
                Ok(false) => return change_of(&self.file).map_or(Ok(false), |it| Err(it.into())),
                // A row that is not wanted need not be whole. Its label shows that its cells are in their columns.
                Err(ReadError::BadRow(error))
                    if error.kind != ErrorKind::NoCapacity
                        && (row.is_label_read || !row.label.is_empty())
                        && self.leaves_out(row) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether a row that could not be read to its end was not wanted anyway.
    fn leaves_out(&mut self, row: &mut RawRow) -> bool {
        respell_label(&mut row.label, self.uncomposed_text);
        !self.complete(row) || self.filter.splits_off(row)
    }

    /// Gives a row its group and its final label. Returns false if that label is skipped.
    #[inline]
    fn complete(&mut self, row: &mut RawRow) -> bool {
        if self.reads_group {
            row.take_group();
        }
        let mut is_skipped = self.filter.skips(&row.label);
        let mut is_skipped_by_name = is_skipped && !row.label.is_empty();
        if self.missing_labels.contains(&row.label) {
            row.label.clear();
            is_skipped |= self.filter.skips("");
        } else if let Some(new) = self.label_map.new_name(&row.label) {
            let is_own = self.own_label_map.iter().all(|it| it.new_name(&row.label).is_some());
            new.clone_into(&mut row.label);
            is_skipped_by_name |= self.filter.skips(&row.label);
            if is_own {
                self.note_all(Clues::of(Clue::RenamedLabel));
            }
        }
        if is_skipped_by_name {
            self.note_all(Clues::of(Clue::SkippedLabel));
        }
        !(is_skipped || is_skipped_by_name)
    }

    /// Returns the sum of a hash of each row since the last call, with those of skipped labels. No label map and no
    /// choice of terms changes it, so it shows whether two jobs were given the same rows.
    pub fn take_hash_of_rows(&mut self) -> u64 {
        self.hash_of_rows.as_mut().map_or(0, std::mem::take)
    }

    /// The place of the row that was read last.
    pub fn place(&self) -> Place {
        Place { file: self.piece.name.clone(), position: self.decoder.position(&self.piece) }
    }

    /// The place after the last line, if later pieces need it to number their lines. Call it once
    /// all rows have been read.
    pub fn end_of_piece(&self) -> Option<Place> {
        (self.piece.range.is_some() && self.piece.lines_before.is_none()).then(|| self.place())
    }

    /// Adds the file and the line of the last row to an error.
    pub fn locate_error(&self, error: Error) -> Error {
        if let Some(change) = change_of(&self.file) {
            return change.at(&self.piece.name);
        }
        let mut place = self.place();
        if let Position::Line { from_byte: 1.., line } = place.position
            && let Some(file) = &self.file
            && let Some(before) = self.piece.count_lines_before(file)
        {
            place.position = Position::Line { from_byte: 0, line: before + line };
        }
        error.at(place)
    }

    /// Adds the last row to `log`, if `error` says that it is a bad row and `limit` allows one
    /// more. Otherwise returns the error, with the row's file and line.
    pub fn skip(&self, error: ReadError, log: &mut BadRowLog, limit: u64) -> Result<()> {
        match error {
            // `--max-bad-rows` does not apply to a matrix.
            ReadError::BadRow(error) if self.piece.format == Format::Rows => Err(error),
            ReadError::BadRow(error) => {
                log.add(self.place(), error, limit).map_err(|it| self.evidence.explain(it))
            }
            ReadError::Fatal(error) => Err(error),
        }
        .map_err(|error| self.locate_error(error))
    }

    /// See [`OpenFile::was_touched`].
    pub fn was_touched(&self) -> bool {
        self.file.as_ref().is_some_and(OpenFile::was_touched)
    }

    /// The file's dialect in a few words, unless it is blank or a matrix.
    pub fn dialect(&self) -> Option<&str> {
        self.dialect.as_deref()
    }

    /// Returns a warning, once, if a query that may be a table is read as plain lines.
    pub fn take_warning(&mut self) -> Option<String> {
        self.warning.take().map(|warning| format!("{}: {warning}", self.place()))
    }

    /// Whether the last row gave this clue.
    pub fn has_given(&self, clue: Clue) -> bool {
        self.last_clues.has(clue)
    }

    /// Whether any row so far has given this clue.
    pub fn has_noted(&self, clue: Clue) -> bool {
        self.all_clues.has(clue)
    }

    /// Adds a clue of the last row that only the caller can see.
    pub fn note(&mut self, clue: Clue) {
        self.note_all(Clues::of(clue));
    }

    #[inline]
    fn note_all(&mut self, clues: Clues) {
        if !self.all_clues.has_all(clues) {
            self.all_clues.add_all(clues);
            self.evidence.add(clues, &self.place());
        }
    }

    /// Takes what the rows have shown of their dialect. Call it at the end of the piece.
    pub fn take_evidence(&mut self) -> Evidence {
        self.evidence.end_piece(&self.piece, self.decoder.findings(&self.piece));
        std::mem::take(&mut self.evidence)
    }

    /// See [`Decoder::may_have_header`].
    pub fn may_have_header(&self) -> bool {
        self.decoder.may_have_header()
    }

    /// See [`Decoder::has_label_names`].
    pub fn has_label_names(&self) -> bool {
        self.decoder.has_label_names()
    }

    /// See [`Decoder::has_untyped_labels`].
    pub fn has_untyped_labels(&self) -> bool {
        self.decoder.has_untyped_labels()
    }

    /// See [`Decoder::take_index_names`].
    pub fn take_index_names(&mut self) -> Option<Names> {
        self.decoder.take_index_names()
    }

    /// See [`Decoder::line_progress`].
    pub fn line_progress(&self) -> Option<LineProgress> {
        self.decoder.line_progress()
    }

    /// See [`Decoder::outline`].
    pub fn outline(&self, note_label: &mut dyn FnMut(&str)) -> Result<Option<Outline>> {
        self.decoder.outline(note_label)
    }

    /// See [`Decoder::most_page_bytes`].
    pub fn most_page_bytes(&self, reads_pages: bool) -> Result<u64> {
        self.decoder.most_page_bytes(reads_pages)
    }

    /// See [`Decoder::lists`].
    pub fn lists(&self) -> Option<Lists> {
        self.decoder.lists()
    }

    /// See [`Decoder::guesses_labels`].
    pub fn guesses_labels(&self) -> bool {
        self.decoder.guesses_labels()
    }

    /// See [`Decoder::is_table`].
    pub fn is_table(&self) -> bool {
        self.decoder.is_table()
    }
}

/// Returns an error if the file has been written to since it was opened. That is then the real
/// cause of any other error.
fn change_of(file: &Option<OpenFile>) -> Option<Error> {
    file.as_ref()?.check_unchanged().err()
}

fn several_labels() -> Error {
    Error::bad_input("the row has several labels; keep one, or use --first-label")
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

/// Converts an error from a stream of JSON.
fn json_error(error: serde_json::Error) -> Error {
    if error.is_io() { read_error(error.into()) } else { Error::bad_input(error) }
}

/// A row's sample weight, from the cell that holds it.
fn weight_of(cell: Cell) -> Result<f32> {
    let weight = cell.number().map_err(|error| error.at("the weight"))?;
    weight.ok_or_else(|| Error::bad_input("the row's sample weight is missing"))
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
        (Purpose::Query { .. }, _) if !matches!(flag, "--id-column" | "--test-split") => {
            format!("the model reads a column `{name}`, but the table has only {present}")
        }
        (_, "--id-column") => {
            format!(
                "there is no column `{name}`; choose among {present} with --id-column, --by or --within-column"
            )
        }
        (_, "--text-column") if name == crate::options::DEFAULT_TEXT_COLUMN => format!(
            "there is no column `{name}`; choose among {present} with --text-column, \
             --category-column and --number-column"
        ),
        _ => format!("there is no column `{name}`; choose among {present} with {flag}"),
    })
}
