//! Reads rows from a sparse matrix in memory, which is how Python passes them.

use std::{
    io::{BufWriter, Write},
    ops::Range,
};

use rotamax_base::{Error, Result};

use super::{Decoder, Position, ReadError, rows_file::MAGIC};
use crate::{
    Piece, RawRow,
    row::{cell::Cell, record},
    support::names::Names,
};

/// A compressed sparse row matrix, laid out as in SciPy, with labels. A row's indices need not be
/// sorted, and its values may include zeros.
#[derive(Clone, Copy, Debug)]
pub struct CsrRows<'a> {
    /// Where each row starts in `indices` and `values`, and then where the last row ends. SciPy
    /// calls it `indptr`.
    pub row_starts: &'a [u64],
    /// The column of each stored value.
    pub indices: &'a [u32],
    /// The stored values, row after row.
    pub values: &'a [f32],
    /// The distinct labels, in any order. A label that no row has does not become a class.
    pub labels: &'a [String],
    /// For each row, the index of its label in `labels`. It is empty if the rows have no labels.
    pub row_labels: &'a [u32],
    /// The sample weight of each row. Without it, every weight is 1.
    pub weights: Option<&'a [f32]>,
    /// The name of each column, or nothing. The model keeps the names, and uses them to match its
    /// features with another model's.
    pub index_names: &'a [String],
}

impl<'a> CsrRows<'a> {
    /// The number of rows in the matrix.
    pub fn rows(&self) -> usize {
        self.row_starts.len().saturating_sub(1)
    }

    /// Overwrites `row` with the row at `index`.
    pub fn read_row(&self, index: usize, row: &mut RawRow) -> Result<()> {
        row.clear();
        self.decode(index, row)
            .and_then(|()| row.tidy())
            .map_err(|error| error.at(format_args!("row {index}")))
    }

    /// Fills an empty row, without checking its numbers.
    fn decode(&self, index: usize, row: &mut RawRow) -> Result<()> {
        row.text = None;
        let label = self.fill(index, row).ok_or_else(|| {
            Error::bad_input(
                "the arrays do not fit together; one of them is too short for this row",
            )
        })?;
        label.write_label(&mut row.label)
    }

    /// Fills in everything but the label, and returns the label's cell. Returns `None` if an array
    /// is too short.
    fn fill(&self, index: usize, row: &mut RawRow) -> Option<Cell<'a>> {
        let span = *self.row_starts.get(index)? as usize..*self.row_starts.get(index + 1)? as usize;
        row.keys.extend(self.indices.get(span.clone())?.iter().map(|&key| u64::from(key)));
        row.values.extend_from_slice(self.values.get(span)?);
        if let Some(weights) = self.weights {
            row.weight = *weights.get(index)?;
        }
        if self.row_labels.is_empty() {
            return Some(Cell::Missing);
        }
        Some(Cell::Text(self.labels.get(*self.row_labels.get(index)? as usize)?.as_bytes()))
    }

    /// Writes the matrix as a file of rows. Any reader recognises that format, and gives back
    /// exactly these rows.
    pub fn write_to(&self, out: impl Write) -> Result<()> {
        let mut out = BufWriter::new(out);
        out.write_all(MAGIC)?;
        out.write_all(&(self.rows() as u64).to_le_bytes())?;
        let names = postcard::to_stdvec(&self.names()).expect("names can be serialized");
        out.write_all(&(names.len() as u64).to_le_bytes())?;
        out.write_all(&names)?;
        let (mut row, mut bytes) = (RawRow::default(), Vec::new());
        for index in 0..self.rows() {
            self.read_row(index, &mut row)?;
            bytes.clear();
            record::write(&mut bytes, row.label.as_bytes(), row.weight, &row.keys, &row.values);
            out.write_all(&bytes)?;
        }
        Ok(out.flush()?)
    }

    fn names(&self) -> Names {
        self.index_names.iter().map(String::as_str).collect()
    }

    /// Returns a view of the rows in `range`, which can be written as a file of its own. Only the
    /// view that starts at row 0 keeps the names of the columns, since a data set needs them once.
    pub fn slice(&self, range: Range<usize>) -> Self {
        Self {
            index_names: if range.start == 0 { self.index_names } else { &[] },
            row_starts: self.row_starts.get(range.start..=range.end).unwrap_or_default(),
            row_labels: self.row_labels.get(range.clone()).unwrap_or_default(),
            weights: self.weights.map(|weights| weights.get(range).unwrap_or_default()),
            ..*self
        }
    }
}

/// Decodes the rows in `range` of a matrix.
pub(super) struct Matrix<'a> {
    pub rows: CsrRows<'a>,
    pub range: Range<usize>,
}

impl Decoder for Matrix<'_> {
    fn next_row(&mut self, row: &mut RawRow, _: usize) -> Result<bool, ReadError> {
        let Some(index) = self.range.next() else { return Ok(false) };
        self.rows.decode(index, row)?;
        Ok(true)
    }

    fn position(&self, _: &Piece) -> Position {
        Position::Row(self.range.start as u64 - 1)
    }

    fn take_index_names(&mut self) -> Option<Names> {
        (self.range.start == 0).then(|| self.rows.names())
    }
}
