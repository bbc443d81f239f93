//! Reads the actions of a Delta log from its commits, which are JSON, and its checkpoints, which
//! are Parquet.

use std::{
    collections::BTreeMap,
    io::{self, BufReader, Read},
    sync::Arc,
};

use parquet::{
    errors::ParquetError,
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, Row},
    schema::types::Type,
};
use rotamax_base::{Error, Result};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::Value;

use crate::support::panics::guarded;

/// The fields of a checkpoint that [`Action`] needs. A checkpoint's removals are of absent files.
const CHECKPOINT_FIELDS: [(&str, &[&str]); 3] = [
    ("add", &["path", "size", "modificationTime", "partitionValues", "deletionVector"]),
    ("metaData", &["id", "schemaString", "partitionColumns", "configuration"]),
    ("protocol", &["minReaderVersion", "readerFeatures"]),
];

/// One line of a commit, or one row of a checkpoint. The other kinds of action do not say which rows
/// a table has.
#[derive(Deserialize)]
pub(super) struct Action {
    pub add: Option<FileAction>,
    pub remove: Option<FileAction>,
    pub protocol: Option<Protocol>,
    #[serde(rename = "metaData")]
    pub metadata: Option<Metadata>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct FileAction {
    /// A URI, which is usually relative to the table's folder.
    pub path: String,
    pub size: Option<u64>,
    pub modification_time: Option<i64>,
    pub partition_values: Option<BTreeMap<String, IgnoredAny>>,
    pub deletion_vector: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Protocol {
    pub min_reader_version: u32,
    pub reader_features: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Metadata {
    schema_string: Option<String>,
    partition_columns: Option<Vec<String>>,
    configuration: Option<BTreeMap<String, Option<String>>>,
}

impl Metadata {
    /// The names of the columns, but for those that are kept in the folders' names.
    pub fn stored_columns(&self) -> Option<Vec<String>> {
        let schema: Value = serde_json::from_str(self.schema_string.as_ref()?).ok()?;
        let names = schema["fields"].as_array()?.iter().filter_map(|field| field["name"].as_str());
        let is_stored = |name: &&str| !self.partition_columns.iter().flatten().any(|it| it == name);
        Some(names.filter(is_stored).map(str::to_owned).collect())
    }

    pub fn setting(&self, key: &str) -> Option<&str> {
        self.configuration.as_ref()?.get(key)?.as_deref()
    }
}

/// Gives `apply` the actions of a commit. The removals come first, because a commit that changes a
/// file's deletion vector both removes the file and adds it, in any order.
pub(super) fn read_commit(json: impl Read, apply: impl FnMut(Action)) -> Result<()> {
    let unreadable = |error: serde_json::Error| match error.is_io() {
        true => failure(error.into()),
        false => Error::bad_input(error),
    };
    let actions = serde_json::Deserializer::from_reader(BufReader::new(json)).into_iter();
    let mut actions = actions.collect::<Result<Vec<Action>, _>>().map_err(unreadable)?;
    if actions.is_empty() {
        return Err(Error::bad_input("it is empty"));
    }
    actions.sort_by_key(|action| action.remove.is_none());
    actions.into_iter().for_each(apply);
    Ok(())
}

/// Gives `apply` the actions of one part of a checkpoint.
pub(super) fn read_checkpoint(mut file: impl Read, mut apply: impl FnMut(Action)) -> Result<()> {
    // Most of a checkpoint is statistics that we skip, so it is not held in memory.
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file, &mut copy).map_err(failure)?;
    let read = || -> Result<(), ParquetError> {
        let reader = SerializedFileReader::new(copy)?;
        let fields = needed_fields(reader.metadata().file_metadata().schema())?;
        for row in reader.get_row_iter(Some(fields))? {
            let action = Action::deserialize(json_of_row(&row?));
            apply(action.map_err(|error| ParquetError::General(error.to_string()))?);
        }
        Ok(())
    };
    guarded(|| read().map_err(Error::bad_input))
}

fn failure(error: io::Error) -> Error {
    error.downcast().unwrap_or_else(Error::from)
}

/// Cuts a checkpoint's schema down to [`CHECKPOINT_FIELDS`].
fn needed_fields(schema: &Type) -> Result<Type, ParquetError> {
    let actions = schema.get_fields().iter().filter_map(|action| {
        let (_, wanted) = CHECKPOINT_FIELDS.iter().find(|(name, _)| *name == action.name())?;
        let Type::GroupType { basic_info, fields } = &**action else { return None };
        let fields = fields.iter().filter(|it| wanted.contains(&it.name())).cloned().collect();
        Some(Arc::new(Type::GroupType { basic_info: basic_info.clone(), fields }))
    });
    Type::group_type_builder(schema.name()).with_fields(actions.collect()).build()
}

fn json_of_row(row: &Row) -> Value {
    row.get_column_iter().map(|(name, field)| (name, json_of(field))).collect()
}

fn json_of(field: &Field) -> Value {
    match field {
        Field::Int(number) => (*number).into(),
        Field::Long(number) => (*number).into(),
        Field::Str(text) => text.as_str().into(),
        Field::Group(row) => json_of_row(row),
        Field::ListInternal(list) => list.elements().iter().map(json_of).collect(),
        Field::MapInternal(map) => {
            let entries = map.entries().iter().map(|(key, value)| (json_of(key), json_of(value)));
            entries.map(|(key, value)| (key.as_str().unwrap_or("").to_owned(), value)).collect()
        }
        _ => Value::Null,
    }
}
