//! Writes whole listings as Parquet, in the form that Arrow and Spark write by default.

use std::{fs::File, io, ops::Range};

use parquet::{
    basic::Compression,
    data_type::{ByteArray, ByteArrayType, DataType, DoubleType, FloatType},
    errors::{ParquetError, Result},
    file::{
        properties::WriterProperties,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::parser::parse_message_type,
};

use crate::whole::{DIMENSIONS, Whole, WholeRow};

const SCHEMA: &str = "message listings {
    optional binary sku (STRING);
    optional binary title (STRING);
    optional binary description (STRING);
    optional binary brand (STRING);
    optional double price;
    optional group embedding (LIST) { repeated group list { optional float element; } }
    optional binary category (STRING);
}";
const ROWS_PER_GROUP: u64 = 50_000;
/// The definition level of a number that is present in a list.
const IN_LIST: i16 = 3;

/// Writes a whole file of these rows. An error of the disk keeps its kind.
pub fn write(whole: &Whole, rows: Range<u64>, file: &File) -> io::Result<()> {
    write_groups(whole, rows, file).map_err(|error| match error {
        ParquetError::External(cause) => cause.downcast().map_or_else(io::Error::other, |it| *it),
        other => io::Error::other(other),
    })
}

fn write_groups(whole: &Whole, rows: Range<u64>, file: &File) -> Result<()> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_dictionary_enabled(false)
        .set_column_dictionary_enabled("brand".into(), true)
        .set_column_dictionary_enabled("category".into(), true);
    let schema = parse_message_type(SCHEMA)?;
    let mut writer = SerializedFileWriter::new(file, schema.into(), properties.build().into())?;
    for start in rows.clone().step_by(ROWS_PER_GROUP as usize) {
        let mut group = writer.next_row_group()?;
        write_group(whole, start..rows.end.min(start + ROWS_PER_GROUP), &mut group)?;
        group.close()?;
    }
    writer.close().map(drop)
}

type Group<'a, 'b> = SerializedRowGroupWriter<'a, &'b File>;

fn write_group(whole: &Whole, rows: Range<u64>, group: &mut Group) -> Result<()> {
    let mut texts: [Column<ByteArrayType>; 5] = std::array::from_fn(|_| Column::new());
    let (mut prices, mut numbers) = (Column::<DoubleType>::new(), Column::<FloatType>::new());
    let mut row = WholeRow::default();
    for number in rows {
        whole.make_row(number, &mut row);
        let WholeRow { sku, product, description, embedding, category } = &row;
        let cells: [&[u8]; 5] = [sku, &product.title, description, &product.brand, category];
        for (column, text) in texts.iter_mut().zip(cells) {
            column.push((!text.is_empty()).then(|| ByteArray::from(text)));
        }
        prices.push(product.cents.map(|cents| cents as f64 / 100.0));
        numbers.values.extend(embedding);
    }
    let [first_texts @ .., categories] = texts;
    first_texts.into_iter().try_for_each(|column| column.write(group, None))?;
    prices.write(group, None)?;
    numbers.definitions = vec![IN_LIST; numbers.values.len()];
    let repetitions = (0..numbers.values.len()).map(|place| i16::from(place % DIMENSIONS != 0));
    numbers.write(group, Some(&Vec::from_iter(repetitions)))?;
    categories.write(group, None)
}

/// One column of a row group.
struct Column<T: DataType> {
    values: Vec<T::T>,
    definitions: Vec<i16>,
}

impl<T: DataType> Column<T> {
    fn new() -> Self {
        Self { values: Vec::new(), definitions: Vec::new() }
    }

    fn push(&mut self, cell: Option<T::T>) {
        self.definitions.push(cell.is_some().into());
        self.values.extend(cell);
    }

    fn write(self, group: &mut Group, repetitions: Option<&[i16]>) -> Result<()> {
        let mut column = group.next_column()?.expect("the schema has the column");
        column.typed::<T>().write_batch(&self.values, Some(&self.definitions), repetitions)?;
        column.close()
    }
}
