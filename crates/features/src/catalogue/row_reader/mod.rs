//! Reads rows for a trained model, in the numbers of its catalogue.

mod findings;
mod label_check;
mod parallel;

use std::{ops::Deref, path::Path, sync::Arc};

use rotamax_base::{Error, Result};

pub use self::findings::Findings;
use self::label_check::{HeaderDoubt, check_label};
use super::{inherited_names::TableFit, matching::Renumbering};
use crate::Catalogue;
use crate::Featuriser;
use rotamax_sources::{
    BadRowLog, EncodedRow, Evidence, Format, LabelMap, LineCounts, MOST_LISTED, MemoryLimit,
    Origin, Part, Piece, PieceReader, Purpose, RawRow, ReadError, ReadOptions, RowId, TestRows,
    cut_pieces, list_parts_in_turn, queue_pieces, transfers,
};

/// What a user may choose about how a model reads rows. The other options are the model's own.
#[derive(Clone, Debug, Default)]
pub struct QueryOptions {
    /// The layout of every file.
    pub format: Format,
    /// The version at which [`RowReader::open_with`] lists a Delta table. By default it is the newest.
    pub table_version: Option<u64>,
    /// How many rows that cannot be read are tolerated. By default, as many as in training.
    pub max_bad_rows: Option<u64>,
    /// The rows that are read, if they need [labels](RowReader::labelled).
    pub test_rows: TestRows,
}

impl From<Format> for QueryOptions {
    fn from(format: Format) -> Self {
        Self { format, ..Self::default() }
    }
}

/// A function that gives a reader the bytes of a piece.
pub type OpenPiece = Box<dyn FnMut(&Piece) -> Result<Origin<'static>> + Send>;

/// Reads rows for a model to score. It reads the paths in the order given, and each folder's files
/// by name.
///
/// A bad row within the limit is logged as a warning. If labels are needed it is then skipped.
/// Otherwise it is returned without features and with [`RawRow::is_bad`] set, so that every row can
/// get an answer.
pub struct RowReader<'a> {
    catalogue: Arc<dyn Deref<Target = Catalogue> + Send + Sync + 'a>,
    options: ReadOptions,
    /// Gives the bytes of each piece, unless this reader opens the files of all the data itself.
    open: Option<OpenPiece>,
    longest_line: Option<usize>,
    /// What the rows of an uploaded table assume of the model.
    pub(super) fit: Option<TableFit>,
    /// How many lines the pieces that have ended had.
    lines: LineCounts,
    waiting: std::vec::IntoIter<Piece>,
    current: Option<PieceReader<'static>>,
    row: RawRow,
    renumbering: Option<Renumbering>,
    test_rows: TestRows,
    only_held_out: bool,
    needs_labels: bool,
    skips_bad_rows: bool,
    bad_rows: BadRowLog,
    /// How many rows it has given.
    given_rows: u64,
    /// See [`Self::take_ids_of_bad_rows`].
    ids_of_bad_rows: Option<Vec<(u64, Vec<RowId>)>>,
    /// What the files that have ended have shown of their dialect.
    evidence: Evidence,
    was_touched: bool,
    header_doubt: HeaderDoubt,
    format_warning: Option<String>,
    warns: bool,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
}

/// Whether a label is the model's, or is one that the label map has.
fn is_known(label: &str, catalogue: &Catalogue, options: &ReadOptions) -> bool {
    catalogue.class_of(label).is_some() || options.label_map.mentions(label)
}

impl<'a> RowReader<'a> {
    /// Lists the files at or under `paths`. Each is opened when its turn comes.
    pub fn open(paths: &[impl AsRef<Path>], catalogue: &'a Catalogue) -> Result<Self> {
        Self::open_with(paths, QueryOptions::default(), catalogue)
    }

    /// Like [`Self::open`], with the user's options.
    pub fn open_with(
        paths: &[impl AsRef<Path>],
        options: QueryOptions,
        catalogue: &'a Catalogue,
    ) -> Result<Self> {
        Ok(Self::of_parts(&list_parts_in_turn(paths, options.table_version)?, options, catalogue))
    }

    /// Reads files that have been listed. A command that reads its rows more than once lists them once, and calls this.
    pub fn of_parts(parts: &[Part], options: QueryOptions, catalogue: &'a Catalogue) -> Self {
        let mut pieces = cut_pieces(parts, u64::MAX);
        queue_pieces(&mut pieces, &transfers::read_ahead());
        let reader =
            Self { waiting: pieces.into_iter(), ..Self::without_rows(Arc::new(catalogue)) };
        reader.with_options(options)
    }

    fn without_rows(catalogue: Arc<dyn Deref<Target = Catalogue> + Send + Sync + 'a>) -> Self {
        Self {
            options: catalogue.options().clone(),
            catalogue,
            waiting: Vec::new().into_iter(),
            current: None,
            row: RawRow::default(),
            renumbering: None,
            test_rows: TestRows::default(),
            only_held_out: false,
            needs_labels: false,
            skips_bad_rows: false,
            bad_rows: BadRowLog::default(),
            given_rows: 0,
            ids_of_bad_rows: None,
            evidence: Evidence::default(),
            was_touched: false,
            header_doubt: HeaderDoubt::default(),
            open: None,
            longest_line: None,
            fit: None,
            lines: LineCounts::default(),
            format_warning: None,
            warns: true,
            memory_limit: None,
        }
    }

    /// Reads only some pieces of the data, each of which `open` is given in its turn. The reader never
    /// touches their paths, and logs nothing. Its caller must judge the [findings](Self::into_findings).
    pub fn of_pieces(pieces: Vec<Piece>, open: OpenPiece, catalogue: Arc<Catalogue>) -> Self {
        let reader = Self::without_rows(Arc::new(catalogue)).without_warnings();
        Self { waiting: pieces.into_iter(), open: Some(open), ..reader }
    }

    /// Returns what the pieces have shown, once they have been read to their end.
    pub fn into_findings(self) -> Findings {
        let Self { bad_rows, evidence, lines, format_warning: warning, was_touched, .. } = self;
        Findings { bad_rows, evidence, lines, warning, was_touched }
    }

    /// Makes it refuse a line of more than `bytes` bytes.
    #[must_use]
    pub fn with_longest_line(self, bytes: usize) -> Self {
        Self { longest_line: Some(bytes), ..self }
    }

    /// Sets the files' format, the limit on bad rows, and the test rows.
    #[must_use]
    pub fn with_options(mut self, options: impl Into<QueryOptions>) -> Self {
        let QueryOptions { format, max_bad_rows, test_rows, .. } = options.into();
        (self.options.format, self.test_rows) = (format, test_rows);
        self.options.max_bad_rows = max_bad_rows.or(self.options.max_bad_rows);
        self
    }

    /// Makes it read only the rows that the model's training has kept for testing, if it has kept any.
    #[must_use]
    pub fn for_validation(mut self) -> Self {
        self.test_rows.split.clone_from(&self.catalogue.options().test_split);
        self
    }

    /// Renames the rows' labels by this map, if there is one, instead of by the model's own.
    #[must_use]
    pub fn with_label_map(mut self, map: Option<LabelMap>) -> Self {
        self.options.label_map = map.unwrap_or(self.options.label_map);
        self
    }

    /// Makes its test rows [follow](TestRows::follow) its label map, for a model that is judged alone.
    #[must_use]
    pub fn following_skipped_labels(mut self) -> Self {
        let ReadOptions { label_map, skip_labels, .. } = &self.options;
        self.test_rows.follow(label_map, skip_labels, &[self.catalogue.labels()]);
        self
    }

    /// Makes it read the labels that the model's training skipped too, unless its test rows leave them out.
    #[must_use]
    pub fn without_own_skipped_labels(mut self) -> Self {
        self.options.skip_labels.clear();
        self
    }

    /// See [`QueryOptions::test_rows`].
    pub fn test_rows(&self) -> &TestRows {
        &self.test_rows
    }

    /// The map by which the rows' labels are renamed.
    pub fn label_map(&self) -> &LabelMap {
        &self.options.label_map
    }

    /// Makes the reader of each file ask this limit for its memory.
    #[must_use]
    pub fn within(self, memory_limit: Arc<dyn MemoryLimit>) -> Self {
        Self { memory_limit: Some(memory_limit), ..self }
    }

    /// Turns off warnings, for use when another reader of the same files logs them.
    #[must_use]
    pub fn without_warnings(self) -> Self {
        Self { warns: false, ..self }
    }

    /// Reads each row's [`RawRow::ids`] from these columns.
    #[must_use]
    pub fn with_id_columns(mut self, names: Vec<String>) -> Self {
        self.options.id_columns = names;
        self
    }

    /// Makes it keep the ids of the bad rows that it leaves out, until they are [taken](Self::take_ids_of_bad_rows).
    #[must_use]
    pub fn keeping_ids_of_bad_rows(self) -> Self {
        Self { ids_of_bad_rows: Some(Vec::new()), ..self }
    }

    /// Returns the bad rows that it has left out since the last call. Each has its number among all the rows, and
    /// a value for every id column, which is missing if it could not be read.
    pub fn take_ids_of_bad_rows(&mut self) -> Vec<(u64, Vec<RowId>)> {
        self.ids_of_bad_rows.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Requires labels, so that a row without one is a bad row.
    #[must_use]
    pub fn labelled(self) -> Self {
        Self { needs_labels: true, ..self.without_bad_rows() }
    }

    /// Leaves out the bad rows that are tolerated, even if the rows need no labels.
    #[must_use]
    pub fn without_bad_rows(self) -> Self {
        Self { skips_bad_rows: true, ..self }
    }

    /// Gives only the rows that the model's training left out. See [`ReadOptions::hold_out`].
    #[must_use]
    pub fn only_held_out(self) -> Self {
        Self { only_held_out: true, ..self.labelled().without_warnings() }
    }

    /// Reads rows whose indices are those of another model. It fails if the two models evidently
    /// number their features differently, and there are no names to match them by.
    pub fn numbered_for(mut self, other: &Catalogue) -> Result<Self> {
        self.renumbering = self.catalogue.renumbering_from(other)?;
        Ok(self)
    }

    /// Does only the part of [`Self::numbered_for`] that needs no pages of either catalogue.
    #[must_use]
    pub fn with_names_of(self, other: &Catalogue) -> Self {
        Self { renumbering: self.catalogue.renumbering_by_names(other), ..self }
    }

    /// The next row, in the catalogue's numbers.
    pub fn next_row(&mut self) -> Result<Option<EncodedRow>> {
        self.advance()?.then(|| self.catalogue.encode(&self.row)).transpose()
    }

    /// Reads up to this many rows, and drops them. Returns whether there may be more.
    pub fn skip_rows(&mut self, rows: usize) -> Result<bool> {
        (0..rows).try_fold(true, |has_more, _| Ok(has_more && self.advance()?))
    }

    /// The largest [`PieceReader::most_page_bytes`] of its pieces. Call it in place of reading the rows.
    pub fn most_page_bytes(mut self, reads_pages: bool) -> Result<u64> {
        std::mem::take(&mut self.waiting).try_fold(0, |most, piece| {
            Ok(self.open_piece(&piece)?.most_page_bytes(reads_pages)?.max(most))
        })
    }

    /// Reads the next row into `self.row`, and checks it. Returns false at the end of the data.
    fn advance(&mut self) -> Result<bool> {
        loop {
            match self.read_row() {
                Ok(true) if self.only_held_out && !self.row.is_held_out(self.options.hold_out) => {}
                Ok(true) => {
                    self.row.bad_rows_before = self.bad_rows.count();
                    self.given_rows += 1;
                    return Ok(true);
                }
                Ok(false) => {
                    self.header_doubt.end_file()?;
                    if let Some(mut ended) = self.current.take() {
                        self.evidence.merge(ended.take_evidence());
                        self.was_touched |= self.open.is_some() && ended.was_touched();
                        ended.end_of_piece().into_iter().for_each(|end| self.lines.add(end));
                    }
                    let Some(piece) = self.waiting.next() else {
                        return self.check_evidence().map(|()| false);
                    };
                    self.current = Some(self.open_piece(&piece)?);
                }
                Err(error) => {
                    self.tolerate(error)?;
                    if !self.skips_bad_rows {
                        self.row.make_bad(self.catalogue.is_text());
                        return Ok(true);
                    }
                    if let Some(kept) = &mut self.ids_of_bad_rows {
                        let mut ids = std::mem::take(&mut self.row.ids);
                        ids.resize(self.options.id_columns.len(), RowId::Missing);
                        kept.push((self.given_rows + self.bad_rows.count() - 1, ids));
                    }
                }
            }
        }
    }

    fn open_piece(&mut self, piece: &Piece) -> Result<PieceReader<'static>> {
        let (text, held_out) = (self.catalogue.is_text(), self.only_held_out);
        self.options.test_rows = self.needs_labels.then(|| self.test_rows.clone());
        if let Some(rows) = &self.options.test_rows {
            rows.check(self.catalogue.options().test_split.as_ref(), "a model")?;
        }
        let purpose = Purpose::Query { text, held_out };
        let mut reader = PieceReader::open(
            piece,
            self.open.as_mut().map_or(Ok(Origin::Path), |open| open(piece))?,
            &self.options,
            purpose,
            &|label| is_known(label, &self.catalogue, &self.options),
            Featuriser::sink,
            self.memory_limit.clone(),
        )?;
        if !self.needs_labels {
            reader.keep_blank_lines();
        }
        self.longest_line.inspect(|&bytes| reader.set_longest_line(bytes));
        if let Some(columns) = reader.take_index_names().filter(|_| self.open.is_some()) {
            match TableFit::of(&columns) {
                Some(fit) => self.fit = Some(fit),
                None => self.catalogue.header().check_positions(&columns)?,
            }
        }
        Ok(reader)
    }

    /// Reads a row from the current file. Returns false at the end of that file.
    fn read_row(&mut self) -> Result<bool, ReadError> {
        let (Some(reader), row) = (&mut self.current, &mut self.row) else { return Ok(false) };
        if !reader.next_row(row)? {
            return Ok(false);
        }
        let is_label = |label: &str| is_known(label, &self.catalogue, &self.options);
        if !self.only_held_out && reader.has_untyped_labels() && !row.label.is_empty() {
            let doubt = (!self.needs_labels).then_some(&mut self.header_doubt);
            check_label(reader, row, &self.options, doubt, is_label)?;
        }
        // A line that starts with one of the model's labels and a tab is no header.
        let warning = reader.take_warning().filter(|_| !is_label(&row.label));
        warn_once(&mut self.format_warning, warning, self.warns);
        if row.is_text() != self.catalogue.is_text() {
            return Err(ReadError::Fatal(Error::bad_input(match row.is_text() {
                true => "the model reads numbers, but was given text",
                // A line such as `monitor 16:9` is valid in both formats, and only the user knows
                // which is meant.
                false => {
                    "the model reads text, but this looks like LIBSVM; if it is text, use --format tsv"
                }
            })));
        }
        // Training does not check labels in this way, so a row that it held out must not be refused
        // now.
        if reader.guesses_labels() && !self.only_held_out {
            self.catalogue.check_query_label(row, self.needs_labels).map_err(ReadError::BadRow)?;
        }
        if !self.only_held_out {
            self.catalogue.check_types(row).map_err(ReadError::BadRow)?;
        }
        if let Some(renumbering) = &self.renumbering {
            renumbering.apply(&mut row.keys);
        }
        if self.needs_labels && row.label.is_empty() {
            let problem = "the row has no label to check the model's answer against";
            return Err(ReadError::BadRow(Error::bad_input(problem)));
        }
        Ok(true)
    }

    /// Fails at the end of the data if a row may have been read in the wrong dialect.
    fn check_evidence(&self) -> Result<()> {
        if self.open.is_none() {
            self.evidence.check(&self.options, &LineCounts::default())?;
        }
        Ok(())
    }

    /// Fails unless the error is that of a bad row within the limit.
    fn tolerate(&mut self, error: ReadError) -> Result<()> {
        let reader = self.current.as_ref().expect("a file gave the error");
        let (ReadError::BadRow(reason) | ReadError::Fatal(reason)) = &error;
        let warning = reason.clone().at(reader.place());
        reader.skip(error, &mut self.bad_rows, self.options.bad_row_limit())?;
        if self.warns && self.bad_rows.count() <= MOST_LISTED as u64 {
            tracing::warn!("{warning}");
        }
        Ok(())
    }

    /// How many rows so far could not be read.
    pub fn bad_rows(&self) -> u64 {
        self.bad_rows.count()
    }

    /// The warning that was logged for the first file that was read as plain lines of text,
    /// although it may be a table, or for the first quoted value that may hide rows.
    pub fn format_warning(&self) -> Option<&str> {
        self.format_warning.as_deref()
    }

    /// The last row as its file has it. Its label is empty if it has none.
    pub fn raw_row(&self) -> &RawRow {
        &self.row
    }
}

/// Keeps `warning` in `first` if that is still empty, and then logs it if the reader `warns`.
fn warn_once(first: &mut Option<String>, warning: Option<String>, warns: bool) {
    if let (None, Some(warning)) = (&first, warning) {
        if warns {
            tracing::warn!("{warning}");
        }
        *first = Some(warning);
    }
}
