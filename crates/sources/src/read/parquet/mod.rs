//! Reads Parquet files. A row has a label, perhaps a weight, and either lists of indices and values
//! or the columns of a table.

mod arrow_schema;
mod choice;
mod column;
mod cursor;
mod decoded;
mod deleted_rows;
mod footer;
mod lz4;
mod mapped;
mod meaning;
mod outline;
mod pages;
mod planning;
mod source;
mod thrift;
mod tracker;
mod unpacking;
mod vector;
mod wide_decimal;

use std::{io, ops::Range, sync::Arc};

use parquet::{
    errors::ParquetError,
    file::{
        metadata::RowGroupMetaData,
        reader::{FileReader, Length, SerializedFileReader},
    },
    schema::types::ColumnPath,
};
use rotamax_base::{Error, Result};

use self::{
    choice::{Columns, Input, check_not_called_indices, lacks_list, unread_indices},
    column::Column,
    footer::{footer_bytes, read_footer, rows},
    mapped::{NamedColumns, lacking_in},
    meaning::Meanings,
};
use super::{
    Closed, Decoder, Lists, Outline, Position, Purpose, ReadError,
    partition::{ColumnIn, Partition},
    read_error, weight_of,
};
use crate::{CellSink, FeatureColumns, NewSink, Turn, support::panics::guarded};
use crate::{
    Format, Holding, MemoryLimit, OpenFile, Piece, RawRow, ReadOptions, read::store::Stream,
    row::cell::Cell,
};
pub use source::Source;

/// A row group is shared among pieces in no fewer rows than this, since each reads its dictionaries.
const LEAST_SHARE_ROWS: u64 = 8 << 10;
/// The pages of lists need not say how many rows they have, so a share unpacks all those before it.
const MOST_SHARES_OF_LISTS: u64 = 8;

/// The decoder of one piece of a Parquet file.
struct Parquet {
    source: Source,
    file: SerializedFileReader<Source>,
    chosen: Columns<usize>,
    /// In a bucket, the chosen columns are fetched ahead from the next files too.
    turn: Turn,
    wanted_columns: Vec<ColumnPath>,
    sink: Box<dyn CellSink>,
    /// Working memory for one vector.
    vector: Vec<f32>,
    meanings: Meanings,
    purpose: Purpose,
    /// See [`ReadOptions::indexed_width`]. It is 0 if the file has a column of indices.
    least_dense_width: u64,
    /// See [`Lists::shortest_dense_row`].
    shortest_dense_row: Option<u64>,
    /// If the values are read without indices, a list that may hold those.
    unread_indices: Option<String>,
    /// The row groups from the next one that the piece needs, to the end of the file.
    groups: Range<usize>,
    columns: Option<Columns<Column>>,
    /// The number of the last row that was read, counted from 1 through the whole file.
    row: u64,
    /// The rows that the file's table has deleted, counted from 0: the next one, and those after it.
    next_deleted: Option<u64>,
    later_deleted: roaring::treemap::IntoIter,
    /// The number of the piece's last row.
    last_row: u64,
    /// The number of rows before the open row group.
    group_start: u64,
    /// The number of rows before the next row group.
    group_end: u64,
}

/// Reads the footer, and returns the decoder of the piece's row groups.
pub(super) fn decoder(
    source: Source,
    piece: &Piece,
    options: &ReadOptions,
    purpose: Purpose,
    new_sink: NewSink,
) -> Result<Box<dyn Decoder>> {
    if !matches!(options.format, Format::Auto | Format::Parquet) {
        return Err(Error::bad_input(
            "the file is Parquet, but --format names another format; leave --format out",
        ));
    }
    if purpose == Purpose::Training {
        options.check_applies_to(Format::Parquet)?;
    }
    guarded(|| {
        let file = read_footer(&source)?;
        let metadata = file.metadata();
        let schema = metadata.file_metadata().schema_descr();
        if schema.num_columns() == 0 && metadata.file_metadata().num_rows() == 0 {
            return Ok(Box::new(Closed(Position::Row(0))) as _);
        }
        let map = piece.view.as_ref().and_then(|it| it.columns.as_deref());
        let named = NamedColumns::of(
            metadata.file_metadata().schema_descr_ptr(),
            map,
            &piece.added_columns,
        )?;
        let partition = Partition::of(piece, options).lacking(&named.lacking);
        let by_name = Columns::choose(&named, &partition, options, purpose)?;
        let chosen = by_name.open(|index| Ok(named.stored[index]))?;
        let (start, end) = piece.range.unwrap_or((0, u64::MAX));
        let groups = metadata.row_groups();
        let has_lists = chosen.inputs.last().is_none_or(|input| matches!(input, Input::Vector(_)));
        let most_shares = match (piece.shares_row_groups, has_lists) {
            (false, _) => 1,
            (true, true) => MOST_SHARES_OF_LISTS,
            (true, false) => u64::MAX,
        };
        let [first_row, last_row] = [start, end].map(|at| rows_before(groups, at, most_shares));
        let ends = groups.iter().scan(0, |end, group| {
            *end += rows(group);
            Some(*end)
        });
        let groups = ends.clone().take_while(|&end| end <= first_row).count()..groups.len();
        let row = metadata.row_groups()[..groups.start].iter().map(rows).sum();
        let meanings = Meanings {
            duration_units: arrow_schema::duration_units(metadata.file_metadata()),
            period_frequencies: arrow_schema::period_frequencies(metadata.file_metadata()),
            untyped_cells: options.untyped_cells,
        };
        for (column, input) in chosen.inputs.iter().zip(FeatureColumns::of(options).all()) {
            if let Input::Scalar(ColumnIn::File(index)) = column {
                meanings.check_input(&schema.column(*index), input)?;
            }
        }
        let dense_values =
            by_name.values.filter(|_| chosen.indices.is_none() && purpose == Purpose::Training);
        let unread_indices =
            dense_values.and_then(|values| unread_indices(metadata, &named, values));
        unread_indices.as_deref().map_or(Ok(()), check_not_called_indices)?;
        let mut wanted_columns = Vec::new();
        if let Some(object) = source.object() {
            let indices = Vec::from_iter(chosen.open(Ok)?.all_mut().map(|index| *index));
            let own_groups = ends.skip(groups.start).take_while(|&end| end < last_row).count() + 1;
            let own_groups = groups.start..groups.end.min(groups.start + own_groups);
            if first_row < last_row {
                planning::plan_rows(object, &metadata.row_groups()[own_groups], &indices);
            }
            wanted_columns.extend(indices.iter().map(|&it| schema.column(it).path().clone()));
        }
        let mut later_deleted = deleted_from(&source, piece, metadata.row_groups(), first_row)?;
        Ok(Box::new(Parquet {
            next_deleted: later_deleted.next(),
            later_deleted,
            turn: piece.turn.clone(),
            wanted_columns,
            unread_indices,
            meanings,
            purpose,
            least_dense_width: if chosen.indices.is_none() { options.indexed_width } else { 0 },
            shortest_dense_row: None,
            source: source.clone(),
            file,
            chosen,
            sink: new_sink(options),
            vector: Vec::new(),
            groups,
            columns: None,
            row: first_row,
            last_row,
            group_start: row,
            group_end: row,
        }) as _)
    })
}

/// Returns the rows from `first_row` on that the piece's table has deleted, in order.
fn deleted_from(
    source: &Source,
    piece: &Piece,
    groups: &[RowGroupMetaData],
    first_row: u64,
) -> Result<roaring::treemap::IntoIter> {
    let deleted = deleted_rows::of(source)?;
    if deleted.is_some() != piece.deletions().is_some() {
        return Err(cursor::cut_short());
    }
    let mut deleted = deleted.unwrap_or_default();
    if deleted.max() >= Some(groups.iter().map(rows).sum()) {
        return Err(deleted_rows::damaged("it has rows that the file does not"));
    }
    deleted.remove_range(..first_row);
    Ok(deleted.into_iter())
}

/// Extracts the row groups that start in `range`, and the footer, for a parser on another machine.
pub fn extract(file: &OpenFile, range: Range<u64>) -> Result<Stream<'static>> {
    let source = Source::open(file, None)?;
    guarded(|| {
        let file = read_footer(&source)?;
        let groups = file.metadata().row_groups();
        let spans = groups[groups_in(groups, range)].iter().filter_map(span);
        let rows = spans.reduce(hull).unwrap_or(0..0);
        let footer = source.len() - footer_bytes(&source)?..source.len();
        source.object().inspect(|object| planning::plan_excerpt(object, rows.clone()));
        let mut bitmap = Vec::new();
        deleted_rows::of(&source)?.map_or(Ok(()), |rows| rows.serialize_into(&mut bitmap))?;
        Ok(source.excerpts([rows, footer], bitmap))
    })
}

/// Returns those of a table's `columns` that its file lacks. A struct's fields are called `outer.inner`.
pub(super) fn lacking_columns(
    file: &OpenFile,
    columns: &[String],
    limit: Option<Arc<dyn MemoryLimit>>,
) -> Result<Vec<String>> {
    let source = Source::open(file, limit)?;
    guarded(|| {
        Ok(lacking_in(read_footer(&source)?.metadata().file_metadata().schema_descr(), columns))
    })
}

/// Whether each of a file's columns has an id beside its name.
pub(super) fn has_column_ids(file: &OpenFile) -> Result<bool> {
    let source = Source::open(file, None)?;
    guarded(|| {
        let file = read_footer(&source)?;
        let fields = file.metadata().file_metadata().schema().get_fields();
        Ok(fields.iter().map(|it| it.get_basic_info()).all(|it| it.has_id() && it.id() > 0))
    })
}

/// Returns the indices of the row groups that start in a range of bytes. If a file is cut into
/// ranges, each group falls in exactly one of them, in order, even if the groups' offsets are not
/// ascending.
fn groups_in(groups: &[RowGroupMetaData], range: Range<u64>) -> Range<usize> {
    let starts_before = |group, at| span(group).map_or(0, |span| span.start) < at;
    let first_from = |at| groups.iter().take_while(|group| starts_before(group, at)).count();
    first_from(range.start)..first_from(range.end)
}

/// How many rows belong to the pieces before this byte. The group that the byte falls in is cut into
/// up to `most_shares` equal shares of its rows, which are divided as its bytes are.
fn rows_before(groups: &[RowGroupMetaData], byte: u64, most_shares: u64) -> u64 {
    let earlier = &groups[groups_in(groups, 0..byte)];
    let later_rows = earlier.last().and_then(|last| {
        let span = span(last).filter(|span| span.contains(&byte))?;
        let shares = u128::from((rows(last) / LEAST_SHARE_ROWS).clamp(1, most_shares));
        let later_shares = shares * u128::from(span.end - byte) / u128::from(span.end - span.start);
        Some(u128::from(rows(last)) * later_shares / shares)
    });
    earlier.iter().map(rows).sum::<u64>() - later_rows.unwrap_or(0) as u64
}

fn span(group: &RowGroupMetaData) -> Option<Range<u64>> {
    group.columns().iter().map(unpacking::range_of).reduce(hull).filter(|_| rows(group) > 0)
}

fn hull(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}

impl Parquet {
    /// Moves on to the next row that the table has not deleted.
    fn pass_deleted_rows(&mut self) -> Result<()> {
        while self.next_deleted == Some(self.row) && self.row < self.last_row {
            (self.row, self.next_deleted) = (self.row + 1, self.later_deleted.next());
        }
        let is_in_open_group = self.row < self.group_end.min(self.last_row);
        let Some(columns) = self.columns.as_mut().filter(|_| is_in_open_group) else {
            return Ok(());
        };
        columns.all_mut().try_for_each(|column| column.skip_to(self.row - self.group_start))
    }
}

impl Decoder for Parquet {
    fn next_row(&mut self, row: &mut RawRow, _: usize) -> Result<bool, ReadError> {
        guarded(|| {
            if self.next_deleted == Some(self.row) {
                self.pass_deleted_rows()?;
            }
            if self.row >= self.last_row {
                return Ok(false);
            }
            while self.row >= self.group_end {
                let Some(index) = self.groups.next() else { return Ok(false) };

                let group = self.file.metadata().row_group(index);
                self.group_start = self.group_end;
                self.group_end += rows(group);
                if self.row >= self.group_end {
                    continue;
                }
                let open = |index| {
                    Column::open(group, index, &self.source, &self.meanings)?
                        .start_at(self.row - self.group_start)
                };
                self.turn.plan_next_files(|file, tail| {
                    planning::plan_like(file, tail, &self.wanted_columns);
                });
                self.columns = Some(self.chosen.open(open)?);
            }
            self.row += 1;
            let columns = self.columns.as_mut().expect("a group is open");
            for column in &mut columns.ids {
                row.ids.push(match column {
                    ColumnIn::File(column) => column.next_id()?,
                    ColumnIn::Folder(value) => value.id(),
                });
            }
            let decoded = decode(columns, &mut *self.sink, &mut self.vector, row);
            if let Err(ReadError::BadRow(_)) = decoded {
                // Some columns have not given their value for this row yet.
                let rows = self.row - self.group_start;
                columns.all_mut().try_for_each(|column| column.skip_to(rows))?;
            }
            decoded?;
            let (width, least) = (row.values.len() as u64, self.least_dense_width);
            if columns.values.is_some() && (1..least).contains(&width) {
                let reason =
                    format!("the row has {width} values, where a dense row would have {least}");
                return Err(lacks_list("indices", "--values-column", self.purpose)
                    .at(reason)
                    .into());
            }
            if columns.indices.is_none() && columns.values.is_some() && width > 0 {
                if let Some(name) = &self.unread_indices
                    && self.shortest_dense_row.is_some_and(|other| other != width)
                {
                    return Err(Error::bad_input(format!(
                        "the lists of values differ in length, as those of `{name}` do, so they are not \
                         dense rows; name their indices with --indices-column"
                    )).into());
                }
                self.shortest_dense_row = self.shortest_dense_row.into_iter().chain([width]).min();
            }
            Ok(true)
        })
    }

    fn is_table(&self) -> bool {
        true
    }

    fn has_untyped_labels(&self) -> bool {
        matches!(self.chosen.label, Some(ColumnIn::Folder(_)))
    }

    fn lists(&self) -> Option<Lists> {
        let (indices, values) = (self.chosen.indices.is_some(), self.chosen.values.is_some());
        let shortest_dense_row = self.shortest_dense_row;
        (indices || values).then_some(Lists { indices, values, shortest_dense_row })
    }

    fn position(&self, _: &Piece) -> Position {
        Position::Row(self.row)
    }

    fn most_page_bytes(&self, reads_pages: bool) -> Result<u64> {
        guarded(|| {
            let (mut row, mut most_bytes) = (self.group_end, 0);
            for group in &self.file.metadata().row_groups()[self.groups.clone()] {
                if row >= self.last_row {
                    break;
                }
                row += rows(group);
                let bytes = outline::page_bytes(group, &self.chosen, &self.source, reads_pages)?;
                most_bytes = bytes.max(most_bytes);
            }
            Ok(most_bytes.saturating_add(self.source.tracker.total_bytes()))
        })
    }

    fn outline(&self, note_label: &mut dyn FnMut(&str)) -> Result<Option<Outline>> {
        let Some(label) = self.chosen.label.as_ref().filter(|_| self.chosen.inputs.is_empty())
        else {
            return Ok(None);
        };
        guarded(|| {
            let (mut outline, mut text) = (Outline::default(), String::new());
            let mut row = self.group_end;
            for group in &self.file.metadata().row_groups()[self.groups.clone()] {
                if row >= self.last_row {
                    break;
                }
                row += rows(group);
                outline::add_group(&mut outline, group, &self.chosen, &self.source)?;
                let mut labels = match label {
                    ColumnIn::File(index) => {
                        ColumnIn::File(Column::open(group, *index, &self.source, &self.meanings)?)
                    }
                    ColumnIn::Folder(value) => ColumnIn::Folder(value.clone()),
                };
                for _ in 0..rows(group) {
                    text.clear();
                    // A bad row is counted too, which only raises the bounds.
                    let _ =
                        labels.next_scalar().map_err(ReadError::into_error)?.write_label(&mut text);
                    note_label(&text);
                }
            }
            Ok(Some(outline))
        })
    }
}

impl ColumnIn<Column> {
    #[inline(always)]
    fn next_scalar(&mut self) -> Result<Cell<'_>, ReadError> {
        match self {
            Self::File(column) => column.next_scalar(),
            Self::Folder(value) => Ok(value.cell()),
        }
    }
}

/// Reads one row from the columns.
fn decode(
    columns: &mut Columns<Column>,
    sink: &mut dyn CellSink,
    vector: &mut Vec<f32>,
    row: &mut RawRow,
) -> Result<(), ReadError> {
    if let Some(column) = &mut columns.label {
        match column.next_scalar()? {
            Cell::Float(number) if number.is_infinite() => {}
            other => other.write_label(&mut row.label).map_err(ReadError::BadRow)?,
        }
    }
    row.is_label_read = true;
    if let Some(column) = &mut columns.weight {
        row.weight = weight_of(column.next_scalar()?).map_err(ReadError::BadRow)?;
    }
    if columns.inputs.is_empty() {
        return read_lists(columns, row);
    }
    sink.begin(row);
    for (input, column) in columns.inputs.iter_mut().enumerate() {
        let added = match column {
            Input::Scalar(column) => sink.add(input, column.next_scalar()?, row),
            Input::Vector(column) => {
                column.next_vector(vector)?;
                sink.add_vector(input, vector, row)
            }
        };
        added.map_err(ReadError::BadRow)?;
    }
    Ok(sink.finish(row)?)
}

/// Reads a row of numbered features. Values without indices are a dense row. Indices without a
/// values column all have the value 1.
fn read_lists(columns: &mut Columns<Column>, row: &mut RawRow) -> Result<(), ReadError> {
    let bad_row = |problem: String| Err(ReadError::BadRow(Error::bad_input(problem)));
    row.text = None;
    if let Some(column) = &mut columns.values {
        let number = |cell: Cell| cell.number().ok().flatten().unwrap_or(f32::NAN);
        if let Some(values) = column.next_row()? {
            row.make_room(Holding::Terms, values.len())?;
            row.values.extend(values.map(number));
        }
    }
    let Some(indices) = columns.indices.as_mut().map(Column::next_row).transpose()?.flatten()
    else {
        row.keys.extend(0..row.values.len() as u64);
        return Ok(());
    };
    row.make_room(Holding::Terms, indices.len())?;
    for index in indices {
        match index {
            Cell::Integer(index @ 0..) => row.keys.push(index as u64),
            _ => return bad_row("an index is negative".into()),
        }
    }
    if columns.values.is_none() {
        row.values.resize(row.keys.len(), 1.0);
    }
    if row.keys.len() != row.values.len() {
        let (indices, values) = (row.keys.len(), row.values.len());
        return bad_row(format!("there are {indices} indices but {values} values"));
    }
    Ok(())
}

/// Converts an error of the `parquet` crate. One of our own that it has wrapped keeps its kind.
fn failure(error: ParquetError) -> Error {
    let unreadable = |why: &dyn std::fmt::Display| {
        Error::bad_input(format!("the Parquet data cannot be read ({why})"))
    };
    let ParquetError::External(cause) = error else { return unreadable(&error) };
    let cause = match cause.downcast::<Error>() {
        Ok(ours) => return *ours,
        Err(cause) => cause,
    };
    match cause.downcast::<io::Error>() {
        Ok(io) if io.get_ref().is_some_and(|inner| inner.is::<Error>()) => read_error(*io),
        Ok(io) => unreadable(&io),
        Err(cause) => unreadable(&cause),
    }
}
