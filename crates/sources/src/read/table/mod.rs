//! Reads tables in CSV and similar formats, which have a header line and then one record for each
//! row. Raw text is made of such records too.

mod cut;
mod decimals;
mod header;
mod quoting;
mod record;
mod records;

use rotamax_base::{Error, Result};

pub(crate) use self::cut::{BYTES_AROUND_A_CUT, open_range, record_start};
pub(super) use self::{
    decimals::DecimalMark,
    header::{Header, LONGEST_HEADER_BYTES, may_be_title, separators_in},
    quoting::{Escape, Width, without_quotes},
    record::Record,
    records::{Quotes, Records, Rules},
};
use super::{
    Decoder, LineProgress, Position, Purpose, ReadError,
    evidence::{Clue, Clues},
    lines::Lines,
    partition::ColumnIn,
    roles::Roles,
};
use crate::{CellSink, ColumnKind, NewSink, Piece, RawRow, ReadOptions, RowId, row::cell::Cell};

/// The dialect of a table.
pub(super) struct Layout {
    pub header: Header,
    /// The numbers of the fields that are read.
    pub roles: Roles<ColumnIn<usize>>,
    pub quotes: Quotes,
    pub decimal_mark: DecimalMark,
    /// Whether the Python package wrote it from a data frame, whose strings are never missing values.
    pub is_frame: bool,
}

/// The decoder of a table.
pub(super) struct Table<'a> {
    records: Records<'a>,
    layout: Layout,
    sink: Box<dyn CellSink>,
    /// Whether a line of separators alone is a row, and not a blank line.
    keeps_empty_rows: bool,
    /// The number of lines that the piece has and the file does not. A piece from the middle of a
    /// file starts with a copy of the header.
    added_lines: u64,
    /// The clues of all the rows so far, so that none is looked for twice.
    clues: Clues,
    /// Working memory for a number that is rewritten.
    number: Vec<u8>,
}

impl<'a> Table<'a> {
    /// Starts on the `lines` that follow the header.
    pub fn new(
        lines: Lines<'a>,
        layout: Layout,
        piece: &Piece,
        options: &ReadOptions,
        purpose: Purpose,
        new_sink: NewSink,
    ) -> Self {
        let columns = layout.header.names().len();
        let rules = Rules {
            separator: layout.header.separator(),
            width: Width::Columns(columns),
            quotes: layout.quotes,
            keeps_blank_lines: purpose != Purpose::Training && columns == 1,
            skips_bad_rows: options.bad_row_limit() > 0,
            is_cut: piece.range.is_some(),
        };
        let mut clues = Clues::default();
        clues.add_if(layout.header.has_quotes(), Clue::NeededQuotes);
        Self {
            records: Records::new(lines, rules),
            sink: new_sink(options),
            keeps_empty_rows: layout.is_frame,
            added_lines: (piece.start() > 0).into(),
            clues,
            number: Vec::new(),
            layout,
        }
    }

    /// Fills the row from the record that was read last.
    fn decode(&mut self, row: &mut RawRow) -> Result<()> {
        let (record, Layout { header, roles, decimal_mark, .. }) =
            (self.records.record(), &self.layout);
        row.ids.extend(roles.ids.iter().map(|column| match column {
            ColumnIn::File(field) if *field < record.len() => {
                RowId::of(Cell::Text(record.field(*field)))
            }
            ColumnIn::File(_) => RowId::Missing,
            ColumnIn::Folder(value) => RowId::of(value.cell()),
        }));
        self.records.check_field_count()?;
        if record.len() > 1 && record.fields().map(<[u8]>::trim_ascii).eq(header.names()) {
            return Err(repeated_header());
        }
        match &roles.label {
            Some(ColumnIn::File(field)) => {
                let label = record.field(*field);
                let label = if record.is_plain() { without_quotes(label) } else { label.into() };
                Cell::Text(&label).write_label(&mut row.label)?;
            }
            Some(ColumnIn::Folder(value)) => value.cell().write_label(&mut row.label)?,
            None => {}
        }
        row.is_label_read = true;
        if let Some(column) = &roles.weight {
            row.weight = super::weight_of(match column {
                ColumnIn::File(field) => Cell::Text(decimal_mark.standard(
                    record.field(*field),
                    &mut self.number,
                    &mut self.clues,
                )?),
                ColumnIn::Folder(value) => value.cell(),
            })?;
        }
        self.sink.begin(row);
        for (input, (column, kind)) in roles.inputs.iter().enumerate() {
            let cell = match column {
                ColumnIn::File(field) if *kind == ColumnKind::Number => {
                    Cell::Text(decimal_mark.standard(
                        record.field(*field),
                        &mut self.number,
                        &mut self.clues,
                    )?)
                }
                ColumnIn::File(field) => Cell::Text(record.field(*field)),
                ColumnIn::Folder(value) => value.cell(),
            };
            self.sink.add(input, cell, row)?;
        }
        self.sink.finish(row)
    }
}

impl Decoder for Table<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        while self.records.next(longest_line)? {
            let record = self.records.record();
            // A spreadsheet writes a row that was once used as its separators alone.
            let is_empty = record.fields().all(|field| field.iter().all(|&byte| byte == b' '));
            let is_whole = record.len() == self.layout.header.names().len();
            if !is_empty || (self.keeps_empty_rows && is_whole) {
                self.records.note_read_fields(
                    self.layout.roles.all().filter_map(ColumnIn::in_file).copied(),
                );
                if let Some(&ColumnIn::File(field)) = self.layout.roles.label.as_ref() {
                    self.records.note_label_field(field);
                }
                return self.decode(row).map(|()| true).map_err(ReadError::BadRow);
            }
        }
        Ok(false)
    }

    fn keep_blank_lines(&mut self) {
        self.keeps_empty_rows = true;
    }

    fn take_clues(&mut self) -> Clues {
        self.clues.add_all(self.records.take_clues());
        self.clues
    }

    fn is_table(&self) -> bool {
        true
    }

    fn has_untyped_labels(&self) -> bool {
        !self.layout.is_frame
    }

    fn line_progress(&self) -> Option<LineProgress> {
        Some(LineProgress { bytes: self.records.used_bytes()?, is_text: true })
    }

    fn position(&self, piece: &Piece) -> Position {
        piece.position_of(self.records.first_line() - self.added_lines)
    }
}

pub(super) fn repeated_header() -> Error {
    Error::bad_input("the header is repeated here; give each file by itself, without joining them")
}
