//! Reads the list of a snapshot's manifests, and the manifests themselves. Both are Avro.

use std::io::{self, BufReader, Read};

use apache_avro::{
    AvroResult, Reader,
    types::Value,
    validator::{RecordFieldNameValidator, set_record_field_name_validator},
};
use rotamax_base::{Error, Result};

use crate::{
    read::{read_error, search::Search},
    support::panics::guarded,
};

/// The status of an entry whose file the snapshot no longer has.
const REMOVED: i64 = 2;
/// The id of the column in which a delete file names a data file.
const PATH_COLUMN_ID: i64 = 2_147_483_546;
/// A damaged file could ask for any memory. No writer's blocks or values come near this.
const MOST_VALUE_BYTES: usize = 16 << 20;

/// A file that lists some of a table's files.
pub(super) struct Manifest {
    pub path: String,
    /// That of its entries which have none of their own.
    sequence_number: i64,
    partitioning: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Content {
    Data,
    PositionDeletes,
    EqualityDeletes,
}

/// One file of data or of deletes.
pub(super) struct ManifestEntry {
    pub path: String,
    pub content: Content,
    pub is_parquet: bool,
    pub is_encrypted: bool,
    pub rows: u64,
    /// Deletes apply only to data that is no later than they are.
    pub sequence_number: i64,
    /// The number of the rule by which the table was partitioned when the file was written.
    pub partitioning: i64,
    /// It is the same for all the files of a partition, and may be for those of others too.
    pub partition: String,
    /// For deletes, the one data file that they apply to, if the manifest shows that.
    pub data_file: Option<String>,
    /// For a deletion vector, its offset and its length in its file.
    pub blob: Option<(u64, u32)>,
}

impl ManifestEntry {
    pub fn text_bytes(&self) -> usize {
        self.path.len() + self.partition.len() + self.data_file.as_ref().map_or(0, String::len)
    }
}

/// Reads a snapshot's list of manifests.
pub(super) fn read_list(file: impl Read, search: &Search) -> Result<Vec<Manifest>> {
    let mut manifests = Vec::new();
    each_record(file, |record| {
        let path = required(record, "manifest_path", text)?.to_owned();
        search.hold_item(path.len())?;
        let [sequence_number, partitioning] = ["sequence_number", "partition_spec_id"]
            .map(|it| field(record, it).and_then(integer).unwrap_or(0));
        manifests.push(Manifest { path, sequence_number, partitioning });
        Ok(())
    })?;
    Ok(manifests)
}

impl Manifest {
    /// One that a snapshot of the first format names without a list.
    pub fn at(path: &str) -> Self {
        Self { path: path.to_owned(), sequence_number: 0, partitioning: 0 }
    }

    /// Adds its files to `entries`.
    pub fn read(
        &self,
        file: impl Read,
        entries: &mut Vec<ManifestEntry>,
        search: &Search,
    ) -> Result<()> {
        each_record(file, |record| {
            if required(record, "status", integer)? != REMOVED {
                let entry = self.entry(record)?;
                search.hold_item(entry.text_bytes())?;
                entries.push(entry);
            }
            Ok(())
        })
    }

    fn entry(&self, record: &Value) -> Result<ManifestEntry> {
        let file = required(record, "data_file", Some)?;
        let count = |name| u64::try_from(field(file, name).and_then(integer)?).ok();
        let content = match count("content").unwrap_or(0) {
            0 => Content::Data,
            1 => Content::PositionDeletes,
            2 => Content::EqualityDeletes,
            other => {
                return Err(Error::bad_input(format!(
                    "a file's content is of the unknown kind {other}"
                )));
            }
        };
        let [least, greatest] = ["lower_bounds", "upper_bounds"].map(|it| bound_of_paths(file, it));
        let referenced = field(file, "referenced_data_file").and_then(text);
        let own_number = field(record, "sequence_number").and_then(integer);
        Ok(ManifestEntry {
            path: required(file, "file_path", text)?.to_owned(),
            content,
            is_parquet: required(file, "file_format", text)?.eq_ignore_ascii_case("parquet"),
            is_encrypted: matches!(field(file, "key_metadata"), Some(Value::Bytes(key)) if !key.is_empty()),
            rows: count("record_count").unwrap_or(0),
            sequence_number: own_number.unwrap_or(self.sequence_number),
            partitioning: self.partitioning,
            partition: format!("{}{}", self.partitioning, partition_key(field(file, "partition"))),
            data_file: referenced.or(least.filter(|_| least == greatest)).map(str::to_owned),
            blob: count("content_offset")
                .zip(count("content_size_in_bytes").and_then(|it| it.try_into().ok())),
        })
    }
}

/// A value whose type may have been widened since it was written is left out.
fn partition_key(partition: Option<&Value>) -> String {
    let Some(Value::Record(values)) = partition else { return String::new() };
    let spelt = values.iter().map(|(_, value)| match plain(value) {
        Some(Value::String(text)) => format!("/{text}"),
        other => other.and_then(integer).map_or("/".to_owned(), |it| format!("/{it}")),
    });
    spelt.collect()
}

fn bound_of_paths<'a>(file: &'a Value, bounds: &str) -> Option<&'a str> {
    let Value::Array(pairs) = field(file, bounds)? else { return None };
    let pair =
        pairs.iter().find(|it| field(it, "key").and_then(integer) == Some(PATH_COLUMN_ID))?;
    let Value::Bytes(bytes) = field(pair, "value")? else { return None };
    str::from_utf8(bytes).ok()
}

/// Keeps a failure of the file itself, which the Avro reader would take for damage or for the end.
struct Watched<R> {
    file: R,
    failure: Option<io::Error>,
}

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.file.read(out).map_err(|error| {
            self.failure = Some(error);
            io::ErrorKind::Other.into()
        })
    }
}

/// Avro allows only ASCII in a field's name, but writers give a partition's field the name of its column.
struct AnyName;

impl RecordFieldNameValidator for AnyName {
    fn validate(&self, _: &str) -> AvroResult<()> {
        Ok(())
    }
}

fn each_record(file: impl Read, mut visit: impl FnMut(&Value) -> Result<()>) -> Result<()> {
    // Only the first call sets it.
    let _ = set_record_field_name_validator(Box::new(AnyName));
    apache_avro::util::max_allocation_bytes(MOST_VALUE_BYTES);
    let mut file = Watched { file, failure: None };
    let read = guarded(|| {
        let mut records = Reader::new(BufReader::new(&mut file)).map_err(Error::bad_input)?;
        records.try_for_each(|record| visit(&record.map_err(Error::bad_input)?))
    });
    file.failure.map_or(read, |failure| Err(read_error(failure)))
}

/// Looks through a union. A null is `None`.
fn plain(value: &Value) -> Option<&Value> {
    match value {
        Value::Union(_, inner) => plain(inner),
        Value::Null => None,
        other => Some(other),
    }
}

fn field<'a>(record: &'a Value, name: &str) -> Option<&'a Value> {
    let Value::Record(fields) = plain(record)? else { return None };
    plain(&fields.iter().find(|(key, _)| key == name)?.1)
}

fn required<'a, T>(
    record: &'a Value,
    name: &str,
    read: impl Fn(&'a Value) -> Option<T>,
) -> Result<T> {
    field(record, name)
        .and_then(read)
        .ok_or_else(|| Error::bad_input(format!("an entry has no `{name}`")))
}

fn integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Int(number) | Value::Date(number) => Some(number.into()),
        Value::Long(number) => Some(number),
        _ => None,
    }
}

fn text(value: &Value) -> Option<&str> {
    if let Value::String(text) = value { Some(text) } else { None }
}
