//! Writes answers as a table, in CSV or Parquet.
//!
//! The columns are the ids, `label` and `probability`, then `label_2`, `probability_2` and so on, and
//! last `given_label` and `given_probability`. A value that is absent is empty in CSV, and null in Parquet.

use std::{fs::File, path::Path, sync::Arc};

use parquet::{
    basic::{LogicalType, Repetition, TimeUnit, Type as PhysicalType},
    data_type::{
        BoolType, ByteArray, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType,
        Int32Type, Int64Type,
    },
    errors::Result as ParquetResult,
    file::{metadata::KeyValue, writer::SerializedRowGroupWriter},
    schema::types::Type,
};
use rotamax_base::{Error, Result};
use rotamax_sources::{RowId, StoredType};
use serde::{Deserialize, Serialize};

use super::{
    ids::{
        IdType::{self, Stored},
        SeenIds, WrittenIds,
    },
    parquet_file::{ParquetFile, parquet_failure},
    waiting_groups::WaitingGroups,
};
use crate::{Batch, Predictions, PreviousColumn, Steadiness};

/// A row group is held in memory until it has this many labels and ids, or this much of their text.
const CELLS_PER_GROUP: usize = 64 << 10;
const TEXT_BYTES_PER_GROUP: usize = 3 << 19;
/// Parquet's writer is given this many values at a time.
const CELLS_AT_ONCE: usize = 1024;

/// Which columns a table of answers has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AnswerColumns {
    /// The columns of the data that are copied.
    pub ids: Vec<String>,
    /// How many labels each row gets.
    pub top: u32,
    /// Whether it has each row's own label, and the probability that the model gives that.
    pub given_label: bool,
    /// The data's column of previous answers, if they are to be kept steady. The table then ends with [`CHANGED`].
    #[serde(default)]
    pub previous: Option<PreviousColumn>,
    /// The data's column that names the branch in which each row's answers must be. It is not copied.
    #[serde(default)]
    pub within: Option<String>,
}

/// The column that says whether a row's answer differs from its previous one.
const CHANGED: &str = "changed";

impl AnswerColumns {
    /// Returns the columns that are read as each row's ids. Those of the previous answers and the branches come last.
    pub fn read_as_ids(&self) -> Vec<String> {
        let previous = self.previous.iter().map(|it| &it.name);
        self.ids.iter().chain(previous).chain(&self.within).cloned().collect()
    }

    /// Returns the place among a row's ids that its branch has, if any does.
    pub fn place_of_branch(&self) -> usize {
        self.ids.len() + usize::from(self.previous.is_some())
    }

    /// If answers are kept steady, returns the place of the previous one among a row's ids, and when it stays.
    pub fn steadiness(&self, min_probability: Option<f64>) -> Result<Option<(usize, Steadiness)>> {
        let steady =
            self.previous.as_ref().map(|it| Steadiness::new(it.switch_odds, min_probability));
        Ok(steady.transpose()?.map(|it| (self.ids.len(), it)))
    }

    /// Returns the names of the columns that follow the ids.
    fn own_names(&self) -> impl Iterator<Item = String> {
        self.pairs().flatten().chain(self.previous.as_ref().map(|_| CHANGED.to_owned()))
    }

    /// Returns the name of each column of labels, with that of its probabilities.
    fn pairs(&self) -> impl Iterator<Item = [String; 2]> {
        let ranks = (1..=self.top)
            .map(|rank| ("", if rank == 1 { String::new() } else { format!("_{rank}") }));
        let given = self.given_label.then(|| ("given_", String::new()));
        ranks.chain(given).map(|(before, after)| {
            ["label", "probability"].map(|it| format!("{before}{it}{after}"))
        })
    }

    /// Fails if two columns would have one name.
    pub fn check(&self) -> Result<()> {
        if let Some(previous) = &self.previous {
            Steadiness::new(previous.switch_odds, None)?;
            if self.given_label {
                return Err(Error::bad_input(
                    "give only one of --given-label and --previous-column",
                ));
            }
        }
        if let Some(id) = self.own_names().find(|name| self.ids.contains(name)) {
            return Err(Error::bad_input(format!(
                "the answers have a column `{id}` of their own, so it cannot be the --id-column"
            )));
        }
        match self.ids.iter().enumerate().find(|&(place, id)| self.ids[..place].contains(id)) {
            Some((_, id)) => Err(Error::bad_input(format!("--id-column `{id}` is given twice"))),
            None => Ok(()),
        }
    }
}

/// A table of answers while it is being written. Its bytes do not depend on how the rows are batched.
pub struct AnswerTable {
    columns: AnswerColumns,
    format: Writer,
}

enum Writer {
    Csv(Box<csv::Writer<File>>),
    Parquet(Box<Parquet>),
}

/// A label and its probability, either of which may be absent.
type Pair<'a> = (Option<&'a str>, Option<f32>);

impl AnswerTable {
    /// The memory that it takes, however many rows it has.
    pub const MEMORY_BYTES: u64 = 8 << 20;

    /// Begins a table in the format that the extension of `name` says. Parquet records the `model`'s
    /// fingerprint and epoch.
    pub fn new(
        name: &Path,
        file: File,
        columns: AnswerColumns,
        model: (rotamax_base::Digest, u32),
    ) -> Result<Self> {
        columns.check()?;
        let format = match name.extension().map(|it| it.to_ascii_lowercase()) {
            Some(extension) if extension == "csv" => {
                let mut writer = csv::WriterBuilder::new()
                    .has_headers(false)
                    .buffer_capacity(256 << 10)
                    .from_writer(file);
                let names = columns.ids.iter().cloned().chain(columns.own_names());
                writer.write_record(names).map_err(csv_failure)?;
                Writer::Csv(Box::new(writer))
            }
            Some(extension) if extension == "parquet" => Writer::Parquet(Box::new(Parquet {
                file: Some(file),
                notes: vec![
                    KeyValue::new("rotamax.fingerprint".into(), model.0.to_string()),
                    KeyValue::new("rotamax.epoch".into(), model.1.to_string()),
                ],
                writer: None,
                text_bytes: 0,
                waits_for_types: true,
                waiting: None,
                given_types: None,
                seen_ids: vec![SeenIds::default(); columns.ids.len()],
                ids: vec![Vec::new(); columns.ids.len()],
                pairs: columns.pairs().map(|_| Pairs::default()).collect(),
            })),
            _ => {
                return Err(
                    Error::bad_input("the name must end in .csv or .parquet").at(name.display())
                );
            }
        };
        Ok(Self { columns, format })
    }

    /// Has Parquet give the ids these types or, without any, those of its first row group. It then needs no
    /// temporary file for leading nulls, and the caller must write it again if [`WrittenIds`] shows a misfit.
    pub fn set_id_types(&mut self, types: Option<Vec<IdType>>) {
        if let Writer::Parquet(parquet) = &mut self.format {
            (parquet.given_types, parquet.waits_for_types) = (types, false);
        }
    }

    /// Adds the rows of a batch.
    pub fn write(&mut self, batch: &Batch, answers: &Predictions) -> Result<()> {
        let AnswerColumns { ids, top, given_label, previous, .. } = &self.columns;
        let mut pairs = Vec::<Pair>::new();
        for (row, best) in answers.best.iter().enumerate() {
            pairs.clear();
            pairs.extend(best.iter().map(|it| (it.label, Some(it.probability as f32))));
            pairs.resize(*top as usize, (None, None));
            if *given_label {
                let label = Some(&*batch.labels[row]).filter(|it| !it.is_empty());
                pairs.push((label, answers.given_probability(row).map(|it| it as f32)));
            }
            let changed = best.first().map(|it| Steadiness::has_changed(it, &batch.labels[row]));
            let changed = previous.as_ref().map(|_| changed);
            // A bad row may end before its ids.
            let ids =
                (0..ids.len()).map(|place| batch.ids[row].get(place).unwrap_or(&RowId::Missing));
            match &mut self.format {
                Writer::Parquet(parquet) => parquet.push(&self.columns, ids, &pairs, changed)?,
                Writer::Csv(csv) => {
                    ids.into_iter()
                        .try_for_each(|id| csv.write_field(id.to_bytes()))
                        .map_err(csv_failure)?;
                    match changed {
                        Some(changed) => csv.serialize((&pairs, changed)),
                        None => csv.serialize(&pairs),
                    }
                    .map_err(csv_failure)?;
                }
            }
        }
        Ok(())
    }

    /// Ends the table, and returns the types that Parquet has given the ids.
    pub fn finish(self) -> Result<Vec<WrittenIds>> {
        match self.format {
            Writer::Csv(mut csv) => Ok(csv.flush().map(|()| Vec::new())?),
            Writer::Parquet(mut parquet) => {
                parquet.waits_for_types = false;
                parquet.write_group(&self.columns)?;
                let (writer, types) = parquet.writer.expect("a group has been written");
                let types = types.into_iter().zip(&parquet.seen_ids);
                let types = types
                    .map(|(written, seen)| WrittenIds {
                        written,
                        found: seen.kind,
                        has_negative: seen.has_negative,
                    })
                    .collect();
                writer.finish().map(|()| types)
            }
        }
    }
}

struct Parquet {
    file: Option<File>,
    notes: Vec<KeyValue>,
    /// The writer takes the file once the ids' types have been decided.
    writer: Option<(ParquetFile, Vec<IdType>)>,
    /// Whether row groups are kept `waiting` for as long as an id column has had only nulls.
    waits_for_types: bool,
    waiting: Option<WaitingGroups>,
    given_types: Option<Vec<IdType>>,
    seen_ids: Vec<SeenIds>,
    /// The columns of the next row group.
    ids: Vec<Vec<RowId>>,
    pairs: Vec<Pairs>,
    text_bytes: usize,
}

/// A column of labels and that of their probabilities.
#[derive(Default, Serialize, Deserialize)]
struct Pairs {
    /// The labels, end to end.
    text: Vec<u8>,
    /// The length of each row's label, and its probability.
    rows: Vec<(Option<u32>, Option<f32>)>,
    /// The column [`CHANGED`], which the last pair has if the table does. A bad row has a null.
    changed: Vec<Option<bool>>,
}

impl Parquet {
    fn push<'a>(
        &mut self,
        columns: &AnswerColumns,
        ids: impl Iterator<Item = &'a RowId>,
        pairs: &[Pair],
        changed: Option<Option<bool>>,
    ) -> Result<()> {
        let cells = self.pairs[0].rows.len() * (self.ids.len() + pairs.len());
        if cells >= CELLS_PER_GROUP || self.text_bytes >= TEXT_BYTES_PER_GROUP {
            self.write_group(columns)?;
        }
        for (column, id) in self.ids.iter_mut().zip(ids) {
            self.text_bytes +=
                if let RowId::Text(text) | RowId::Typed(_, text) = id { text.len() } else { 0 };
            column.push(id.clone());
        }
        for (column, &(label, probability)) in self.pairs.iter_mut().zip(pairs) {
            self.text_bytes += label.map_or(0, str::len);
            column.text.extend(label.unwrap_or_default().as_bytes());
            column.rows.push((label.map(|it| it.len() as u32), probability));
        }
        self.pairs.last_mut().expect("a table has answers").changed.extend(changed);
        Ok(())
    }

    fn schema(columns: &AnswerColumns, types: &[IdType]) -> ParquetResult<Type> {
        let column = |name: &str, (physical, logical)| {
            let column = Type::primitive_type_builder(name, physical).with_logical_type(logical);
            column.with_repetition(Repetition::OPTIONAL).build().map(Arc::new)
        };
        let text = || (PhysicalType::BYTE_ARRAY, Some(LogicalType::String));
        let ids =
            columns.ids.iter().zip(types).map(|(name, &kind)| id_field(name, kind).map(Arc::new));
        let answers = columns.pairs().flat_map(|[label, probability]| {
            [column(&label, text()), column(&probability, (PhysicalType::FLOAT, None))]
        });
        let changed =
            columns.previous.as_ref().map(|_| column(CHANGED, (PhysicalType::BOOLEAN, None)));
        let fields = ids.chain(answers).chain(changed).collect::<ParquetResult<_>>()?;
        Type::group_type_builder("answers").with_fields(fields).build()
    }

    fn write_group(&mut self, columns: &AnswerColumns) -> Result<()> {
        self.seen_ids.iter_mut().zip(&self.ids).for_each(|(seen, ids)| seen.add(ids));
        // Nobody writes a table again whose types were given.
        for (kind, ids) in self.given_types.iter().flatten().zip(&self.ids) {
            if *kind != IdType::Text {
                ids.iter().try_for_each(|id| kind.bits_of(id).map(drop))?;
            }
        }
        self.text_bytes = 0;
        if self.waits_for_types && self.seen_ids.iter().any(|it| it.kind.is_none()) {
            let waiting = self.waiting.take().map_or_else(WaitingGroups::new, Ok)?;
            self.waiting.insert(waiting).push(&(&self.ids, &self.pairs))?;
            self.ids.iter_mut().for_each(Vec::clear);
            self.pairs.fill_with(Pairs::default);
            return Ok(());
        }
        if let Some(file) = self.file.take() {
            let found = self.seen_ids.iter().map(|it| it.kind.unwrap_or(IdType::Text));
            let types = self.given_types.clone().unwrap_or_else(|| found.collect());
            let schema = Self::schema(columns, &types).map_err(parquet_failure)?;
            let notes = std::mem::take(&mut self.notes);
            self.writer = Some((ParquetFile::new(file, schema, notes)?, types));
        }
        let (writer, types) = self.writer.as_mut().expect("it has been started");
        if let Some(waiting) = self.waiting.take() {
            waiting.drain(|(mut ids, mut pairs): (Vec<Vec<RowId>>, Vec<Pairs>)| {
                writer.add_group(|group| Self::write_columns(group, (&mut ids, types), &mut pairs))
            })?;
        }
        if self.pairs[0].rows.is_empty() {
            return Ok(());
        }
        writer
            .add_group(|group| Self::write_columns(group, (&mut self.ids, types), &mut self.pairs))
    }

    /// Writes the columns of a row group, and leaves them empty.
    fn write_columns(
        group: &mut SerializedRowGroupWriter<File>,
        (ids, types): (&mut [Vec<RowId>], &[IdType]),
        pairs: &mut [Pairs],
    ) -> Result<()> {
        for (ids, &kind) in ids.iter_mut().zip(types) {
            write_ids(group, kind, ids)?;
        }
        for Pairs { text, rows, changed } in pairs {
            let (text, mut end) = (ByteArray::from(std::mem::take(text)), 0);
            let mut next_label = |length: u32| {
                end += length as usize;
                text.slice(end - length as usize, length as usize)
            };
            write_column::<ByteArrayType>(
                group,
                rows.iter().map(|row| Ok(row.0.map(&mut next_label))),
            )?;
            write_column::<FloatType>(group, rows.drain(..).map(|row| Ok(row.1)))?;
            if !changed.is_empty() {
                write_column::<BoolType>(group, changed.drain(..).map(Ok))?;
            }
        }
        Ok(())
    }
}

/// Describes a column of ids to Parquet.
fn id_field(name: &str, kind: IdType) -> ParquetResult<Type> {
    let field = |physical, logical| {
        let field = Type::primitive_type_builder(name, physical).with_logical_type(logical);
        field.with_repetition(Repetition::OPTIONAL)
    };
    match kind {
        IdType::Text => field(PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
        IdType::Signed | Stored(StoredType::Integer) => field(PhysicalType::INT64, None),
        IdType::Unsigned => field(PhysicalType::INT64, Some(LogicalType::integer(64, false))),
        Stored(StoredType::Float) => field(PhysicalType::FLOAT, None),
        Stored(StoredType::Double) => field(PhysicalType::DOUBLE, None),
        Stored(StoredType::Boolean) => field(PhysicalType::BOOLEAN, None),
        Stored(StoredType::Date) => field(PhysicalType::INT32, Some(LogicalType::Date)),
        Stored(StoredType::Timestamp { digits, is_utc }) => {
            let unit = match digits {
                3 => TimeUnit::MILLIS,
                6 => TimeUnit::MICROS,
                _ => TimeUnit::NANOS,
            };
            field(PhysicalType::INT64, Some(LogicalType::timestamp(is_utc, unit)))
        }
        Stored(StoredType::Decimal { digits, places }) => {
            let logical = LogicalType::decimal(places.into(), digits.into());
            let field = field(PhysicalType::FIXED_LEN_BYTE_ARRAY, Some(logical));
            field.with_length(16).with_precision(digits.into()).with_scale(places.into())
        }
    }
    .build()
}

/// Writes the row group's next column, which has ids, and leaves them empty. One that is not of the type is a null.
fn write_ids(
    group: &mut SerializedRowGroupWriter<File>,
    kind: IdType,
    ids: &mut Vec<RowId>,
) -> Result<()> {
    fn write<T: DataType>(
        (group, kind, ids): (&mut SerializedRowGroupWriter<File>, IdType, &mut Vec<RowId>),
        convert: fn(i128) -> T::T,
    ) -> Result<()> {
        write_column::<T>(
            group,
            ids.drain(..).map(|id| Ok(kind.bits_of(&id).unwrap_or(None).map(convert))),
        )
    }
    let text = |id: RowId| Ok((!id.is_missing()).then_some(id.to_text()?.into_bytes().into()));
    match kind {
        IdType::Text => write_column::<ByteArrayType>(group, ids.drain(..).map(text)),
        Stored(StoredType::Float) => {
            write::<FloatType>((group, kind, ids), |it| f32::from_bits(it as u32))
        }
        Stored(StoredType::Double) => {
            write::<DoubleType>((group, kind, ids), |it| f64::from_bits(it as u64))
        }
        Stored(StoredType::Boolean) => write::<BoolType>((group, kind, ids), |it| it != 0),
        Stored(StoredType::Date) => write::<Int32Type>((group, kind, ids), |it| it as i32),
        Stored(StoredType::Decimal { .. }) => {
            write::<FixedLenByteArrayType>((group, kind, ids), |it| {
                it.to_be_bytes().to_vec().into()
            })
        }
        _ => write::<Int64Type>((group, kind, ids), |it| it as i64),
    }
}

/// Writes the row group's next column. `None` is a null.
fn write_column<T: DataType>(
    group: &mut SerializedRowGroupWriter<File>,
    mut cells: impl ExactSizeIterator<Item = Result<Option<T::T>>>,
) -> Result<()> {
    let mut column = group.next_column().map_err(parquet_failure)?.expect("the schema has it");
    while cells.len() > 0 {
        let (mut values, mut is_present) = (Vec::new(), Vec::new());
        for cell in cells.by_ref().take(CELLS_AT_ONCE) {
            let cell = cell?;
            is_present.push(i16::from(cell.is_some()));
            values.extend(cell);
        }
        column
            .typed::<T>()
            .write_batch(&values, Some(&is_present), None)
            .map_err(parquet_failure)?;
    }
    column.close().map_err(parquet_failure)
}

/// Keeps the kind of the disk's error, as [`parquet_failure`] does.
fn csv_failure(error: csv::Error) -> Error {
    match error.into_kind() {
        csv::ErrorKind::Io(error) => error.into(),
        other => Error::internal(format!("{other:?}")),
    }
}
