//! Writes answers as a table, in CSV or Parquet.
//!
//! The columns are the id, `label` and `probability`, and then `label_2`, `probability_2` and so
//! on. A value that is absent is empty in CSV, and null in Parquet.

use std::{fs::File, io, path::Path, sync::Arc};

use parquet::{
    basic::{Compression, LogicalType, Repetition, Type as PhysicalType},
    data_type::{ByteArray, ByteArrayType, DataType, FloatType, Int64Type},
    errors::{ParquetError, Result as ParquetResult},
    file::{
        properties::WriterProperties,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::types::Type,
};
use rotamax_base::{Error, Result};
use rotamax_features::UnseenValues;
use rotamax_model::{Batch, Prediction};
use rotamax_sources::RowId;

use super::Sink;

/// A row group is held in memory until it has this many labels.
const LABELS_PER_GROUP: usize = 128 << 10;

/// Returns a sink that writes `top` labels for each row to `file`, in the format that the extension
/// of `path` names.
pub(super) fn sink<'a: 'f, 'f>(
    path: &Path,
    file: &'f File,
    id_column: Option<&str>,
    top: u32,
) -> Result<Box<dyn Sink<'a> + 'f>> {
    let suffix = |rank| if rank == 1 { String::new() } else { format!("_{rank}") };
    let pair = |rank| ["label", "probability"].map(|name| format!("{name}{}", suffix(rank)));
    let columns =
        Columns { id: id_column.map(str::to_owned), by_rank: (1..=top).map(pair).collect() };
    if let Some(id) = columns.by_rank.iter().flatten().find(|&name| Some(&**name) == id_column) {
        return Err(Error::bad_input(format!(
            "the answers have a column `{id}` of their own, so it cannot be the --id-column"
        )));
    }
    match path.extension().map(|it| it.to_ascii_lowercase()) {
        Some(extension) if extension == "csv" => Ok(Box::new(Csv::new(file, columns)?)),
        Some(extension) if extension == "parquet" => {
            Ok(Box::new(Parquet { file, columns, writer: None, ids: Vec::new(), best: Vec::new() }))
        }
        _ => Err(Error::bad_input("the name must end in .csv or .parquet").at(path.display())),
    }
}

/// The names of the columns.
struct Columns {
    id: Option<String>,
    /// For each rank, the names of the columns for the label and for its probability.
    by_rank: Vec<[String; 2]>,
}

struct Csv<'f> {
    writer: csv::Writer<&'f File>,
    columns: Columns,
}

impl<'f> Csv<'f> {
    fn new(file: &'f File, columns: Columns) -> Result<Self> {
        let mut writer = csv::WriterBuilder::new()
            .has_headers(false)
            .buffer_capacity(256 << 10)
            .from_writer(file);
        let names = columns.id.iter().chain(columns.by_rank.iter().flatten());
        writer.write_record(names).map_err(csv_failure)?;
        Ok(Self { writer, columns })
    }
}

impl<'a> Sink<'a> for Csv<'_> {
    fn write(&mut self, batch: &Batch, answers: &[Vec<Prediction<'a>>]) -> Result<()> {
        let mut cells = Vec::new();
        for (id, row) in batch.ids.iter().zip(answers) {
            if self.columns.id.is_some() {
                self.writer.write_field(id.to_bytes()).map_err(csv_failure)?;
            }
            cells.clear();
            cells.extend(row.iter().map(|it| (it.label, Some(it.probability as f32))));
            cells.resize(self.columns.by_rank.len(), (None, None));
            self.writer.serialize(&cells).map_err(csv_failure)?;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>, _: &[UnseenValues]) -> Result<()> {
        Ok(self.writer.flush()?)
    }
}

struct Parquet<'a, 'f> {
    file: &'f File,
    columns: Columns,
    /// The writer is made with the first row group, whose ids decide the type of the id column.
    writer: Option<(SerializedFileWriter<&'f File>, IdType)>,
    /// The rows of the next group. `best` has a place for each rank of each row.
    ids: Vec<RowId>,
    best: Vec<Option<Prediction<'a>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum IdType {
    Signed,
    Unsigned,
    Text,
}

impl IdType {
    /// Returns the first type that can hold all of `ids`.
    fn of(ids: &[RowId]) -> Self {
        let has_integers = ids.iter().any(|id| matches!(id, RowId::Integer(_)));
        let holds_all = |kind: &Self| has_integers && ids.iter().all(|id| kind.bits_of(id).is_ok());
        [Self::Signed, Self::Unsigned].into_iter().find(holds_all).unwrap_or(Self::Text)
    }

    /// Returns an id as Parquet stores it in a column of integers.
    fn bits_of(self, id: &RowId) -> Result<Option<i64>> {
        let bits = match (id, self) {
            (RowId::Missing, _) => return Ok(None),
            (&RowId::Integer(number), Self::Signed) => i64::try_from(number).ok(),
            (&RowId::Integer(number), _) => u64::try_from(number).ok().map(u64::cast_signed),
            (RowId::Text(_), _) => None,
        };
        bits.map(Some).ok_or_else(|| {
            Error::bad_input(format!(
                "the id `{}` does not fit the type of the earlier ids; write a .csv file instead",
                String::from_utf8_lossy(&id.to_bytes())
            ))
        })
    }
}

impl<'f> Parquet<'_, 'f> {
    fn start(&self, id_type: IdType) -> ParquetResult<SerializedFileWriter<&'f File>> {
        let column = |name: &str, (physical, logical)| {
            let column = Type::primitive_type_builder(name, physical).with_logical_type(logical);
            column.with_repetition(Repetition::OPTIONAL).build().map(Arc::new)
        };
        let text = || (PhysicalType::BYTE_ARRAY, Some(LogicalType::String));
        let id = self.columns.id.iter().map(|name| match id_type {
            IdType::Text => column(name, text()),
            IdType::Signed => column(name, (PhysicalType::INT64, None)),
            IdType::Unsigned => {
                column(name, (PhysicalType::INT64, Some(LogicalType::integer(64, false))))
            }
        });
        let answers = self.columns.by_rank.iter().flat_map(|[label, probability]| {
            [column(label, text()), column(probability, (PhysicalType::FLOAT, None))]
        });
        let fields = id.chain(answers).collect::<ParquetResult<_>>()?;
        let schema = Type::group_type_builder("answers").with_fields(fields).build()?;
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(false);
        SerializedFileWriter::new(self.file, schema.into(), properties.build().into())
    }

    fn write_group(&mut self) -> Result<()> {
        if self.writer.is_none() {
            let id_type = IdType::of(&self.ids);
            self.writer = Some((self.start(id_type).map_err(parquet_failure)?, id_type));
        }
        let (writer, id_type) = self.writer.as_mut().expect("it has been started");
        let mut group = writer.next_row_group().map_err(parquet_failure)?;
        match (&self.columns.id, id_type) {
            (None, _) => self.ids.clear(),
            (Some(_), IdType::Text) => {
                let text = |id: RowId| {
                    Ok((id != RowId::Missing).then_some(id.to_text()?.into_bytes().into()))
                };
                let texts = self.ids.drain(..).map(text).collect::<Result<Vec<_>>>()?;
                write_column::<ByteArrayType>(&mut group, texts)?;
            }
            (Some(_), id_type) => {
                let bits = self.ids.drain(..).map(|id| id_type.bits_of(&id));
                write_column::<Int64Type>(&mut group, bits.collect::<Result<Vec<_>>>()?)?;
            }
        }
        let top = self.columns.by_rank.len();
        for rank in 0..top {
            let best = || self.best.iter().skip(rank).step_by(top).copied();
            let labels = best().map(|it| it?.label.map(ByteArray::from));
            write_column::<ByteArrayType>(&mut group, labels)?;
            write_column::<FloatType>(&mut group, best().map(|it| Some(it?.probability as f32)))?;
        }
        self.best.clear();
        group.close().map(drop).map_err(parquet_failure)
    }
}

impl<'a> Sink<'a> for Parquet<'a, '_> {
    fn write(&mut self, batch: &Batch, answers: &[Vec<Prediction<'a>>]) -> Result<()> {
        for (id, row) in batch.ids.iter().zip(answers) {
            if self.best.len() >= LABELS_PER_GROUP {
                self.write_group()?;
            }
            self.ids.push(id.clone());
            self.best.extend((0..self.columns.by_rank.len()).map(|rank| row.get(rank).copied()));
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>, _: &[UnseenValues]) -> Result<()> {
        self.write_group()?;
        let (writer, _) = self.writer.expect("a group has been written");
        writer.close().map(drop).map_err(parquet_failure)
    }
}

/// Writes the row group's next column. `None` is a null.
fn write_column<T: DataType>(
    group: &mut SerializedRowGroupWriter<&File>,
    cells: impl IntoIterator<Item = Option<T::T>>,
) -> Result<()> {
    let (mut values, mut is_present) = (Vec::new(), Vec::new());
    for cell in cells {
        is_present.push(i16::from(cell.is_some()));
        values.extend(cell);
    }
    let mut column = group.next_column().map_err(parquet_failure)?.expect("the schema has it");
    column.typed::<T>().write_batch(&values, Some(&is_present), None).map_err(parquet_failure)?;
    column.close().map_err(parquet_failure)
}

/// Keeps the kind of the disk's error, so that a full disk gives its own exit status.
fn parquet_failure(error: ParquetError) -> Error {
    match error {
        ParquetError::External(cause) => {
            cause.downcast::<io::Error>().map_or_else(Error::internal, |error| Error::from(*error))
        }
        other => Error::internal(other),
    }
}

/// Keeps the kind of the disk's error, as [`parquet_failure`] does.
fn csv_failure(error: csv::Error) -> Error {
    match error.into_kind() {
        csv::ErrorKind::Io(error) => error.into(),
        other => Error::internal(format!("{other:?}")),
    }
}
