//! Reads the file of `--label-names` as training rows.
//!
//! The file is listed, sent and read again like any other file of the data. Only its decoder differs. It is a
//! table with columns of its own, and each name and each description becomes a row of the job's columns.

use std::path::Path;

use rotamax_base::{Digest, Error, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    Decoder, Origin, PieceReader, Purpose,
    bad_rows::ReadError,
    part::{cut_pieces, list_parts},
    place::Position,
    store::is_pipe,
};
use crate::{Cell, CellSink, ColumnKind, FeatureColumns, NewSink, Piece, RawRow, ReadOptions};

const NAME: &str = "name";
const DESCRIPTION: &str = "description";

/// The piece and the options with which the table itself is read.
pub(super) fn as_table(piece: &Piece) -> (Piece, ReadOptions) {
    let text_columns = vec![NAME.into(), DESCRIPTION.into()];
    let piece = Piece { added_columns: vec![DESCRIPTION.into()], ..piece.clone() };
    (piece, ReadOptions { text_columns, ..ReadOptions::default() })
}

/// Returns a hash of the labels and the texts of the table at `path`, in any order. It leaves a pipe unread.
pub fn hash_of_label_names(path: &str) -> Result<Digest> {
    if is_pipe(path) && !Path::new(path).is_dir() {
        return Err(Error::bad_input("a pipe can be read only once").at(path));
    }
    let (mut sum, mut row) = (0_u64, RawRow::default());
    for piece in cut_pieces(&list_parts(&[path])?, u64::MAX) {
        let (piece, options) = as_table(&piece);
        let (origin, purpose) = (Origin::Path, Purpose::Training);
        let mut reader =
            PieceReader::open(&piece, origin, &options, purpose, &|_| false, keep_cells, None)?;
        while reader.next_row(&mut row).map_err(ReadError::into_error)? {
            let label = xxh3_64(row.label.as_bytes());
            let texts = row.text.iter().flat_map(|it| &it.text_cells);
            sum = texts.fold(sum, |sum, text| sum.wrapping_add(xxh3_64_with_seed(text, label)));
        }
    }
    Ok(Digest::of(&sum.to_le_bytes()))
}

/// Makes the sink for that table. It leaves the cells in [`crate::Terms::text_cells`].
pub(super) fn keep_cells(_: &ReadOptions) -> Box<dyn CellSink> {
    Box::new(CellKeeper)
}

struct CellKeeper;

impl CellSink for CellKeeper {
    fn begin(&mut self, row: &mut RawRow) {
        row.text.get_or_insert_default().text_cells.clear();
    }

    fn add(&mut self, _: usize, cell: Cell, row: &mut RawRow) -> Result<()> {
        let text = cell.spelling(&mut String::new()).to_vec();
        let cells = &mut row.text.get_or_insert_default().text_cells;
        cells.extend((!text.trim_ascii().is_empty()).then_some(text));
        Ok(())
    }

    fn add_vector(&mut self, _: usize, _: &[f32], _: &mut RawRow) -> Result<()> {
        unreachable!("the table of names has no vector column")
    }

    fn finish(&mut self, _: &mut RawRow) -> Result<()> {
        Ok(())
    }
}

/// Gives a row for each name and each description. It has that text in every text column, and no other cell.
pub(super) struct LabelNames<'a> {
    table: Box<dyn Decoder + 'a>,
    /// The table's last row, with the texts that have not been given yet.
    line: RawRow,
    columns: FeatureColumns,
    sink: Box<dyn CellSink>,
}

impl<'a> LabelNames<'a> {
    /// `table` was opened by [`as_table`] and [`keep_cells`]. The other arguments are the job's.
    pub fn new(table: Box<dyn Decoder + 'a>, options: &ReadOptions, new_sink: NewSink) -> Self {
        Self {
            table,
            line: RawRow::default(),
            columns: FeatureColumns::of(options),
            sink: new_sink(options),
        }
    }
}

impl Decoder for LabelNames<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        let text = loop {
            if let Some(text) = self.line.text.as_mut().and_then(|it| it.text_cells.pop()) {
                break text;
            }
            self.line.clear();
            let is_row = self.table.next_row(&mut self.line, longest_line);
            if !is_row.inspect_err(|_| self.line.text = None)? {
                return Ok(false);
            }
        };
        row.label.clone_from(&self.line.label);
        self.sink.begin(row);
        for (input, column) in self.columns.all().iter().enumerate() {
            match column.kind {
                ColumnKind::Text => self.sink.add(input, Cell::Text(&text), row),
                ColumnKind::Category | ColumnKind::Number => {
                    self.sink.add(input, Cell::Missing, row)
                }
                ColumnKind::Vector => self.sink.add_vector(input, &[], row),
            }
            .map_err(ReadError::BadRow)?;
        }
        self.sink.finish(row)?;
        Ok(true)
    }

    fn position(&self, piece: &Piece) -> Position {
        self.table.position(piece)
    }

    fn has_untyped_labels(&self) -> bool {
        self.table.has_untyped_labels()
    }

    fn has_label_names(&self) -> bool {
        true
    }
}
