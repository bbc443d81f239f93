//! Writes a Parquet file in memory that does not grow with the file.
//!
//! A file's footer describes every column of every row group. The library's own file writer holds all
//! of that until the end, at about a kilobyte a column. Here each group's description is serialized at
//! once, and waits in a temporary file.

use std::{
    fs::File,
    io::{self, Seek, Write},
    sync::Arc,
};

use parquet::{
    basic::Compression,
    errors::ParquetError,
    file::{
        metadata::{
            FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
        },
        properties::{EnabledStatistics, WriterProperties},
        writer::{SerializedRowGroupWriter, TrackedWrite},
    },
    schema::types::{SchemaDescriptor, Type},
};
use rotamax_algorithm::varint;
use rotamax_base::{Error, Result};
use tempfile::SpooledTempFile;

/// A Parquet file starts and ends with this.
const MAGIC: &[u8] = b"PAR1";
/// A shorter list of row groups stays in memory.
const HELD_BYTES: usize = 256 << 10;
/// In Thrift's compact protocol: the next field is a list.
const NEXT_FIELD_IS_LIST: u8 = 0x19;

/// A Parquet file while it is being written.
pub(super) struct ParquetFile {
    file: TrackedWrite<File>,
    properties: Arc<WriterProperties>,
    about: FileMetaData,
    /// The footer's bytes before its number of rows, and those after its list of row groups.
    footer_start: Vec<u8>,
    footer_end: Vec<u8>,
    /// The serialized descriptions of the row groups, end to end.
    descriptions: SpooledTempFile,
    groups: u64,
    rows: u64,
}

impl ParquetFile {
    pub fn new(file: File, schema: Type, notes: Vec<KeyValue>) -> Result<Self> {
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .build();
        let about = FileMetaData::new(
            properties.writer_version().as_num(),
            0,
            Some(properties.created_by().to_owned()),
            Some(notes),
            SchemaDescriptor::new(schema.into()).into(),
            None,
        );
        let mut file = TrackedWrite::new(file);
        file.write_all(MAGIC)?;
        Ok(Self {
            file,
            properties: properties.into(),
            footer_start: Vec::new(),
            footer_end: Vec::new(),
            about,
            descriptions: SpooledTempFile::new(HELD_BYTES),
            groups: 0,
            rows: 0,
        })
    }

    /// Adds a row group, which must have rows. `write_columns` writes each of its columns in turn.
    pub fn add_group(
        &mut self,
        write_columns: impl FnOnce(&mut SerializedRowGroupWriter<File>) -> Result<()>,
    ) -> Result<()> {
        let (schema, properties) = (self.about.schema_descr_ptr(), self.properties.clone());
        let number = self.groups as i32;
        let mut writer =
            SerializedRowGroupWriter::new(schema, properties, &mut self.file, number, None);
        write_columns(&mut writer)?;
        let group = Arc::unwrap_or_clone(writer.close().map_err(parquet_failure)?);
        let rows = group.num_rows() as u64;
        assert!(rows > 0, "a row group has rows");
        // The library serializes only whole footers, so the group is cut out of one that has no other.
        let alone = self.footer_of(vec![group])?;
        if self.groups == 0 {
            self.split_empty_footer(&alone)?;
        }
        let description = alone
            .strip_prefix(&self.footer_start[..])
            .and_then(|rest| rest.strip_prefix(&counts(rows, 1)[..]))
            .and_then(|rest| rest.strip_suffix(&self.footer_end[..]))
            .ok_or_else(|| Error::internal("a Parquet footer has an unexpected form"))?;
        self.descriptions.write_all(description)?;
        (self.groups, self.rows) = (self.groups + 1, self.rows + rows);
        Ok(())
    }

    /// Writes the footer.
    pub fn finish(mut self) -> Result<()> {
        let start = self.file.bytes_written();
        if self.groups == 0 {
            let footer = self.footer_of(Vec::new())?;
            self.file.write_all(&footer)?;
        } else {
            self.file.write_all(&self.footer_start)?;
            self.file.write_all(&counts(self.rows, self.groups))?;
            self.descriptions.rewind()?;
            io::copy(&mut self.descriptions, &mut self.file)?;
            self.file.write_all(&self.footer_end)?;
        }
        let length = i32::try_from(self.file.bytes_written() - start).map_err(|_| {
            Error::bad_input(
                "these answers need a footer of over 2 GiB, which Parquet does not allow; lower \
                 --top, or cut the rows into several files",
            )
        })?;
        self.file.write_all(&[&length.to_le_bytes(), MAGIC].concat())?;
        Ok(self.file.flush()?)
    }

    /// The footer of a file with only these groups, without the length and the mark that follow it.
    fn footer_of(&self, groups: Vec<RowGroupMetaData>) -> Result<Vec<u8>> {
        let (mut bytes, all) = (Vec::new(), ParquetMetaData::new(self.about.clone(), groups));
        ParquetMetaDataWriter::new(&mut bytes, &all).finish().map_err(parquet_failure)?;
        bytes.truncate(bytes.len() - size_of::<i32>() - MAGIC.len());
        Ok(bytes)
    }

    /// Finds the parts that every footer shares. One without rows first differs from `with_rows` at
    /// its number of rows.
    fn split_empty_footer(&mut self, with_rows: &[u8]) -> Result<()> {
        let mut empty = self.footer_of(Vec::new())?;
        let shared = empty.iter().zip(with_rows).take_while(|(a, b)| a == b).count();
        self.footer_end = empty.split_off(shared + counts(0, 0).len());
        empty.truncate(shared);
        self.footer_start = empty;
        Ok(())
    }
}

/// A footer's number of rows, and the start of its list of row groups, in Thrift's compact protocol.
fn counts(rows: u64, groups: u64) -> Vec<u8> {
    const OF_STRUCTS: u8 = 12;
    const LONG_LIST: u64 = 15;
    let mut bytes = Vec::new();
    varint::write(&mut bytes, 2 * rows);
    bytes.extend([NEXT_FIELD_IS_LIST, (groups.min(LONG_LIST) as u8) << 4 | OF_STRUCTS]);
    if groups >= LONG_LIST {
        varint::write(&mut bytes, groups);
    }
    bytes
}

/// Keeps the kind of the disk's error, so that a full disk gives its own exit status.
pub(super) fn parquet_failure(error: ParquetError) -> Error {
    match error {
        ParquetError::External(cause) => {
            cause.downcast::<io::Error>().map_or_else(Error::internal, |error| Error::from(*error))
        }
        other => Error::internal(other),
    }
}

#[cfg(test)]
mod tests {
    use parquet::{
        data_type::Int64Type,
        file::reader::{FileReader, SerializedFileReader},
        record::RowAccessor,
        schema::parser::parse_message_type,
    };

    use super::*;

    #[test]
    fn the_library_reads_back_any_number_of_groups() {
        for groups in [0, 1, 14, 15, 128, 40_000] {
            let file = tempfile::tempfile().unwrap();
            let schema = parse_message_type("message table { required int64 number; }").unwrap();
            let mut table = ParquetFile::new(file.try_clone().unwrap(), schema, vec![]).unwrap();
            for number in 0..groups {
                let write = |group: &mut SerializedRowGroupWriter<File>| {
                    let mut column = group.next_column().unwrap().unwrap();
                    column.typed::<Int64Type>().write_batch(&[number], None, None).unwrap();
                    column.close().map_err(parquet_failure)
                };
                table.add_group(write).unwrap();
            }
            assert_eq!(table.descriptions.is_rolled(), groups == 40_000);
            table.finish().unwrap();
            let reader = SerializedFileReader::new(file).unwrap();
            assert_eq!(reader.metadata().file_metadata().num_rows(), groups);
            let rows = reader.get_row_iter(None).unwrap();
            assert!(rows.map(|row| row.unwrap().get_long(0).unwrap()).eq(0..groups));
        }
    }
}
