//! Reads one column of a row group, a row at a time.

use std::ops::Range;

use half::f16;
use parquet::{
    basic::{ConvertedType, LogicalType, Type},
    column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader},
    data_type::{
        BoolType, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type,
        Int64Type, Int96Type,
    },
    errors::Result as ParquetResult,
    file::metadata::{ColumnChunkMetaData, RowGroupMetaData},
    schema::types::{ColumnDescPtr, ColumnDescriptor},
};
use rotamax_base::{Error, Result};
use uuid::Uuid;

use super::{
    failure,
    meaning::{Meaning, Meanings},
    pages::CheckedPages,
    source::Source,
    unpacking::Unpacker,
    wide_decimal,
};
use crate::{
    RowId, StoredType,
    read::bad_rows::ReadError,
    row::{
        cell::{Cell, Frequency},
        vectors::check_vector_length,
    },
};

/// Long rows are read fewer at a time, so that a batch stays small.
const BATCH_ROWS: i64 = 256;
const BATCH_VALUES: i64 = 16 << 10;
const BATCH_STORED_BYTES: i64 = 256 << 10;

/// The precision of a decimal of 256 bits, as Arrow and BigQuery declare it.
const MOST_DECIMAL_DIGITS: i32 = 77;

/// How many rows are decoded at a time from this column of a row group that has `rows`.
pub fn batch_rows(chunk: &ColumnChunkMetaData, rows: i64) -> usize {
    let rows_in = |most: i64, all: i64| most.saturating_mul(rows) / all.max(1);
    rows_in(BATCH_VALUES, chunk.num_values())
        .min(rows_in(BATCH_STORED_BYTES, chunk.uncompressed_size()))
        .clamp(1, BATCH_ROWS) as usize
}

/// What a column's values are, whatever their width.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Integer,
    Float,
    Boolean,
    Text,
}

impl Kind {
    pub fn of(column: &ColumnDescriptor) -> Option<Self> {
        if column.converted_type() == ConvertedType::DECIMAL {
            return (column.type_precision() <= MOST_DECIMAL_DIGITS).then_some(Self::Float);
        }
        match column.physical_type() {
            Type::INT32 | Type::INT64 | Type::INT96 => Some(Self::Integer),
            Type::FLOAT | Type::DOUBLE => Some(Self::Float),
            Type::BOOLEAN => Some(Self::Boolean),
            _ if matches!(column.logical_type_ref(), Some(LogicalType::Float16)) => {
                Some(Self::Float)
            }
            // An interval counts months, which have no fixed length.
            _ if column.converted_type() == ConvertedType::INTERVAL => None,
            Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY => Some(Self::Text),
        }
    }
}

const NANOSECONDS_IN_A_SECOND: i64 = 1_000_000_000;

/// A column's reader, and the values that it read last.
struct Batch<T: DataType> {
    reader: ColumnReaderImpl<T>,
    values: Vec<T::T>,
}

impl<T: DataType> Batch<T> {
    fn new(reader: ColumnReaderImpl<T>) -> Self {
        Self { reader, values: Vec::new() }
    }

    /// Reads the next `rows` rows. Returns the number of levels, of which Parquet has one for each
    /// value, null or empty list.
    fn refill(
        &mut self,
        rows: usize,
        defined: &mut Vec<i16>,
        repeated: &mut Vec<i16>,
    ) -> ParquetResult<usize> {
        self.values.clear();
        Ok(self.reader.read_records(rows, Some(defined), Some(repeated), &mut self.values)?.2)
    }
}

/// A [`Batch`] of any of Parquet's physical types.
enum AnyBatch {
    Boolean(Batch<BoolType>),
    Int32(Batch<Int32Type>),
    Int64(Batch<Int64Type>),
    /// Spark and Hive store timestamps in this type.
    Int96(Batch<Int96Type>),
    Float(Batch<FloatType>),
    Double(Batch<DoubleType>),
    Text(Batch<ByteArrayType>),
    /// This type holds decimals, 16-bit floats, UUIDs or plain bytes.
    Fixed(Batch<FixedLenByteArrayType>),
}

/// The reader of one column in one row group.
pub struct Column {
    about: ColumnDescPtr,
    meaning: Meaning,
    untyped_cells: bool,
    batch: AnyBatch,
    batch_rows: usize,
    /// Parquet's definition and repetition levels. Each is empty if it could only be zero.
    defined: Vec<i16>,
    repeated: Vec<i16>,
    levels: Range<usize>,
    next_value: usize,
    rows_read: u64,
}

impl Column {
    /// Opens the column with this index.
    pub fn open(
        group: &RowGroupMetaData,
        index: usize,
        source: &Source,
        meanings: &Meanings,
    ) -> Result<Self> {
        let (rows, chunk) = (group.num_rows(), group.column(index));
        let about = chunk.column_descr_ptr();
        let batch_rows = batch_rows(chunk, rows);
        let pages = Unpacker::open(source, chunk, rows).map_err(failure)?;
        let pages = CheckedPages::new(pages, source.tracker.clone(), about.clone(), batch_rows);
        let batch = match get_column_reader(about.clone(), Box::new(pages)) {
            ColumnReader::BoolColumnReader(reader) => AnyBatch::Boolean(Batch::new(reader)),
            ColumnReader::Int32ColumnReader(reader) => AnyBatch::Int32(Batch::new(reader)),
            ColumnReader::Int64ColumnReader(reader) => AnyBatch::Int64(Batch::new(reader)),
            ColumnReader::FloatColumnReader(reader) => AnyBatch::Float(Batch::new(reader)),
            ColumnReader::DoubleColumnReader(reader) => AnyBatch::Double(Batch::new(reader)),
            ColumnReader::ByteArrayColumnReader(reader) => AnyBatch::Text(Batch::new(reader)),
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                AnyBatch::Fixed(Batch::new(reader))
            }
            ColumnReader::Int96ColumnReader(reader) => AnyBatch::Int96(Batch::new(reader)),
        };

        Ok(Self {
            meaning: Meaning::of(&about, meanings),
            untyped_cells: meanings.untyped_cells,
            about,
            batch,
            batch_rows,
            defined: vec![],
            repeated: vec![],
            levels: 0..0,
            next_value: 0,
            rows_read: 0,
        })
    }

    /// Returns the next row's values, of which an empty list has none. Returns `None` if the row is
    /// null.
    pub fn next_row(
        &mut self,
    ) -> Result<Option<impl ExactSizeIterator<Item = Cell<'_>>>, ReadError> {
        let (places, column) = (self.next_places()?, &*self);
        Ok(places.map(|places| places.map(|at| column.value(at))))
    }

    /// Overwrites `vector` with the next row's list of numbers, which is empty if the row is null.
    #[inline]
    pub fn next_vector(&mut self, vector: &mut Vec<f32>) -> Result<(), ReadError> {
        let places = self.next_places()?.unwrap_or_default();
        check_vector_length(places.len()).map_err(ReadError::BadRow)?;
        vector.clear();
        let number = |at| self.value(at).number().ok().flatten().unwrap_or(f32::NAN);
        match &self.batch {
            AnyBatch::Float(batch) => vector.extend_from_slice(&batch.values[places]),
            AnyBatch::Double(batch) => {
                vector.extend(batch.values[places].iter().map(|&it| it as f32))
            }
            AnyBatch::Fixed(batch) if matches!(self.meaning, Meaning::Float16) => {
                let bytes = batch.values[places].iter().map(|value| value.data().try_into());
                vector.extend(
                    bytes.map(|it| it.map_or(f32::NAN, |it| f16::from_le_bytes(it).to_f32_const())),
                );
            }
            _ => vector.extend(places.map(number)),
        }
        Ok(())
    }

    /// Returns where the next row's values are in the batch, or `None` if the row is null.
    #[inline]
    fn next_places(&mut self) -> Result<Option<Range<usize>>, ReadError> {
        if self.levels.is_empty() {
            self.refill()?;
        }
        self.rows_read += 1;
        let start = self.levels.start;
        let rest = self.repeated.get(start + 1..).unwrap_or_default();
        self.levels.start += 1 + further_levels(rest);
        let present = self.about.max_def_level();
        let values = match self.defined.get(start..self.levels.start) {
            Some(levels) if lowest(levels) < present => {
                let element = self.about.repeated_ancestor_def_level();
                match *levels {
                    [level] if level + 1 == element => 0,
                    [level] if level < element || element == 0 => return Ok(None),
                    _ => {
                        self.next_value += levels.iter().filter(|&&it| it == present).count();
                        let error = Error::bad_input("a list has a null in it");
                        return Err(ReadError::BadRow(error.at(self.about.path())));
                    }
                }
            }
            _ => self.levels.start - start,
        };
        self.next_value += values;
        Ok(Some(self.next_value - values..self.next_value))
    }

    /// The next row's value, in a column that has no lists.
    #[inline(always)]
    pub fn next_scalar(&mut self) -> Result<Cell<'_>, ReadError> {
        if self.levels.is_empty() {
            self.refill()?;
        }
        let is_null =
            self.defined.get(self.levels.start).is_some_and(|&it| it < self.about.max_def_level());
        (self.rows_read, self.levels.start) = (self.rows_read + 1, self.levels.start + 1);
        self.next_value += usize::from(!is_null);
        // The columns' pages do not fit in the cache together, and a dictionary is read at random.
        if let AnyBatch::Text(batch) = &self.batch
            && let Some(later) = batch.values.get(self.next_value + 1)
        {
            rotamax_kernel::prefetch(later.data().as_ptr(), (later.len() + 63).min(512));
        }
        Ok(if is_null { Cell::Missing } else { self.value(self.next_value - 1) })
    }

    /// The next row's value as an id. Unlike the standard spelling, it keeps every digit, so that two
    /// ids never become one.
    pub fn next_id(&mut self) -> Result<RowId, ReadError> {
        let id = RowId::of(self.next_scalar()?);
        let has_integers = matches!(self.batch, AnyBatch::Int32(_) | AnyBatch::Int64(_));
        match (&id, self.meaning) {
            (RowId::Missing, Meaning::Plain) if has_integers => return Ok(RowId::Signed(None)),
            (RowId::Missing, Meaning::Unsigned) => return Ok(RowId::Unsigned(None)),
            (RowId::Signed(number), Meaning::Unsigned) => {
                return Ok(RowId::Unsigned(number.map(i64::cast_unsigned)));
            }
            (RowId::Missing, _) => return Ok(id),
            _ => {}
        }
        let at = self.next_value - 1;
        let exact = match (&self.batch, self.meaning) {
            (AnyBatch::Double(batch), _) => {
                return Ok(RowId::of_float(batch.values[at], StoredType::Double));
            }
            (AnyBatch::Float(batch), _) => {
                return Ok(RowId::of_float(batch.values[at].into(), StoredType::Float));
            }
            (
                AnyBatch::Int64(batch),
                Meaning::Timestamp(1) | Meaning::Period(Frequency::Fixed(1)),
            ) => timestamp_text(batch.values[at]),
            (AnyBatch::Int96(batch), _) => {
                let (time, rough) = (batch.values[at].to_nanos(), batch.values[at].to_micros());
                // A time that is centuries away does not fit in nanoseconds.
                timestamp_text(time).filter(|_| time.div_euclid(1000) == rough)
            }
            (AnyBatch::Int64(batch), Meaning::Duration(1)) => {
                let time = batch.values[at];
                let marked =
                    Cell::Duration(time / NANOSECONDS_IN_A_SECOND * 1_000_000 + time.signum());
                with_nanoseconds(marked, (time % NANOSECONDS_IN_A_SECOND).abs())
            }
            _ => None,
        };
        let id = exact.map_or(id, |text| RowId::Text(text.into()));
        Ok(id.with_type(self.meaning.stored_type(&self.about)))
    }

    /// Passes over the first rows of a column that has just been opened.
    pub fn start_at(mut self, row: u64) -> Result<Self> {
        let rows = row as usize;
        let skipped = match &mut self.batch {
            AnyBatch::Boolean(batch) => batch.reader.skip_records(rows),
            AnyBatch::Int32(batch) => batch.reader.skip_records(rows),
            AnyBatch::Int64(batch) => batch.reader.skip_records(rows),
            AnyBatch::Int96(batch) => batch.reader.skip_records(rows),
            AnyBatch::Float(batch) => batch.reader.skip_records(rows),
            AnyBatch::Double(batch) => batch.reader.skip_records(rows),
            AnyBatch::Text(batch) => batch.reader.skip_records(rows),
            AnyBatch::Fixed(batch) => batch.reader.skip_records(rows),
        };
        self.rows_read = skipped.map_err(failure)? as u64;
        Ok(self)
    }

    /// Passes over rows, good or bad, until this many of the group have been read.
    pub fn skip_to(&mut self, rows: u64) -> Result<()> {
        while self.rows_read < rows {
            if let Err(ReadError::Fatal(error)) = self.next_row() {
                return Err(error);
            }
        }
        Ok(())
    }

    fn refill(&mut self) -> Result<()> {
        let (rows, defined, repeated) = (self.batch_rows, &mut self.defined, &mut self.repeated);
        defined.clear();
        repeated.clear();
        let levels = match &mut self.batch {
            AnyBatch::Boolean(batch) => batch.refill(rows, defined, repeated),
            AnyBatch::Int32(batch) => batch.refill(rows, defined, repeated),
            AnyBatch::Int64(batch) => batch.refill(rows, defined, repeated),
            AnyBatch::Int96(batch) => batch.refill(rows, defined, repeated),
            AnyBatch::Float(batch) => batch.refill(rows, defined, repeated),
            AnyBatch::Double(batch) => batch.refill(rows, defined, repeated),
            AnyBatch::Text(batch) => batch.refill(rows, defined, repeated),
            AnyBatch::Fixed(batch) => batch.refill(rows, defined, repeated),
        };
        (self.levels, self.next_value) = (0..levels.map_err(failure)?, 0);
        if let (AnyBatch::Fixed(batch), Meaning::Uuid) = (&mut self.batch, self.meaning) {
            for value in &mut batch.values {
                if let Ok(uuid) = Uuid::from_slice(value.data()) {
                    *value = uuid.to_string().into_bytes().into();
                }
            }
        }
        if let Meaning::WideDecimal { places } = self.meaning {
            let spelt = |digits: &[u8]| match digits.len() {
                ..=wide_decimal::MOST_BYTES => Ok(wide_decimal::spell(digits, places.into())),
                _ => Err(Error::bad_input("a decimal has over 256 bits").at(self.about.path())),
            };
            match &mut self.batch {
                AnyBatch::Fixed(batch) => {
                    for value in &mut batch.values {
                        *value = spelt(value.data())?.into();
                    }
                }
                AnyBatch::Text(batch) => {
                    for value in &mut batch.values {
                        *value = spelt(value.data())?.into();
                    }
                }
                _ => {}
            }
        }
        if self.levels.is_empty() {
            return Err(Error::bad_input(
                "the Parquet data is damaged: this column has fewer rows than its row group",
            )
            .at(self.about.path()));
        }
        Ok(())
    }

    /// The value at this index in the current batch.
    #[inline(always)]
    fn value(&self, at: usize) -> Cell<'_> {
        match &self.batch {
            AnyBatch::Fixed(batch) => self.meaning.cell_of_bytes(batch.values[at].data()),
            AnyBatch::Boolean(batch) => Cell::Boolean(batch.values[at]),
            AnyBatch::Int32(batch) => {
                self.meaning.cell(batch.values[at].into(), batch.values[at].cast_unsigned().into())
            }
            AnyBatch::Int64(batch) => {
                self.meaning.cell(batch.values[at], batch.values[at].cast_unsigned())
            }
            AnyBatch::Int96(batch) => Cell::Timestamp(batch.values[at].to_micros()),
            AnyBatch::Float(batch) if self.untyped_cells => Cell::Float(batch.values[at].into()),
            AnyBatch::Float(batch) => Cell::of_f32(batch.values[at]),
            AnyBatch::Double(batch) => Cell::Float(batch.values[at]),
            AnyBatch::Text(batch) => self.meaning.cell_of_bytes(batch.values[at].data()),
        }
    }
}

/// How many of these repetition levels go on with the row before them.
#[inline]
fn further_levels(levels: &[i16]) -> usize {
    let whole = 16 * levels.as_chunks::<16>().0.iter().take_while(|&it| lowest(it) > 0).count();
    whole + levels[whole..].iter().take_while(|&&level| level > 0).count()
}

/// This fold does not stop early, so that it compiles to vector code.
#[inline(always)]
fn lowest(levels: &[i16]) -> i16 {
    levels.iter().fold(i16::MAX, |lowest, &level| lowest.min(level))
}

/// Spells a timestamp in nanoseconds, unless its standard spelling is exact.
fn timestamp_text(time: i64) -> Option<String> {
    let marked = Cell::Timestamp(time.div_euclid(NANOSECONDS_IN_A_SECOND) * 1_000_000 + 1);
    with_nanoseconds(marked, time.rem_euclid(NANOSECONDS_IN_A_SECOND))
}

/// Spells a time with these nanoseconds, unless they are whole microseconds. `marked` is its whole
/// seconds and one microsecond, so that its spelling ends in the fraction that is to be replaced.
fn with_nanoseconds(marked: Cell, nanoseconds: i64) -> Option<String> {
    let text = (nanoseconds % 1000 != 0).then(|| marked.to_string())?;
    Some(format!("{}{nanoseconds:09}", text.strip_suffix("000001")?))
}
