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
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::{schema::Metadata, vector::Descriptor};
use crate::{
    read::{json_error, partition_values::PartitionValues, search::Search},
    support::panics::guarded,
};

/// The fields of a checkpoint that [`Action`] needs. A checkpoint's removals are of absent files.
const CHECKPOINT_FIELDS: [(&str, &[&str]); 4] = [
    ("add", &["path", "partitionValues", "deletionVector"]),
    ("metaData", &["id", "schemaString", "partitionColumns", "configuration"]),
    ("protocol", &["minReaderVersion", "readerFeatures"]),
    ("sidecar", &["path"]),
];

/// One line of a commit, or one row of a checkpoint. The other kinds of action do not say which rows
/// a table has.
#[derive(Deserialize)]
pub(super) struct Action {
    pub add: Option<Box<FileAction>>,
    pub remove: Option<Box<FileAction>>,
    pub protocol: Option<Box<Protocol>>,
    #[serde(rename = "metaData")]
    pub metadata: Option<Box<Metadata>>,
    pub sidecar: Option<Box<Sidecar>>,
}

/// A file that has some of a checkpoint's actions.
#[derive(Deserialize)]
pub(super) struct Sidecar {
    pub path: String,
}

impl Action {
    fn text_bytes(&self) -> usize {
        let files = self.add.iter().chain(&self.remove);
        let vector = |it: &FileAction| {
            it.deletion_vector.as_ref().map_or(0, |it| it.path_or_inline_dv.len())
        };
        files.map(|it| it.path.len() + it.partition_values.memory_bytes() + vector(it)).sum()
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct FileAction {
    /// A URI, which is usually relative to the table's folder.
    pub path: String,
    #[serde(default, deserialize_with = "partition_values")]
    pub partition_values: PartitionValues,
    pub deletion_vector: Option<Descriptor>,
}

/// By Delta's protocol, an empty string is a null of any type.
fn partition_values<'de, D: Deserializer<'de>>(json: D) -> Result<PartitionValues, D::Error> {
    let values = Option::<BTreeMap<String, Option<String>>>::deserialize(json)?.into_iter();
    Ok(values.flatten().map(|(name, value)| (name, value.filter(|it| !it.is_empty()))).collect())
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Protocol {
    pub min_reader_version: u32,
    pub reader_features: Option<Vec<String>>,
}

impl Protocol {
    pub fn allows_column_mapping(&self) -> bool {
        self.min_reader_version == 2
            || self.reader_features.iter().flatten().any(|it| it == "columnMapping")
    }
}

/// Gives `apply` the actions of a commit, or of a checkpoint in JSON. The removals come first, because a commit that changes a
/// file's deletion vector both removes the file and adds it, in any order.
pub(super) fn read_commit(
    json: impl Read,
    search: &Search,
    mut apply: impl FnMut(Action) -> Result<()>,
) -> Result<()> {
    let mut actions = Vec::new();
    for action in serde_json::Deserializer::from_reader(BufReader::new(json)).into_iter() {
        let action: Action = action.map_err(json_error)?;
        search.hold_item(action.text_bytes())?;
        actions.push(action);
    }
    if actions.is_empty() {
        return Err(Error::bad_input("it is empty"));
    }
    actions.sort_by_key(|action| action.remove.is_none());
    actions.into_iter().try_for_each(|action| {
        search.release_item(action.text_bytes());
        apply(action)
    })
}

/// Gives `apply` the actions of one part of a checkpoint.
pub(super) fn read_checkpoint(
    mut file: impl Read,
    mut apply: impl FnMut(Action) -> Result<()>,
) -> Result<()> {
    // Most of a checkpoint is statistics that we skip, so it is not held in memory.
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file, &mut copy).map_err(failure)?;
    guarded(|| {
        let reader = SerializedFileReader::new(copy).map_err(Error::bad_input)?;
        let fields = needed_fields(reader.metadata().file_metadata().schema());
        let rows = fields.and_then(|fields| reader.get_row_iter(Some(fields)));
        for row in rows.map_err(Error::bad_input)? {
            let json = json_of_row(&row.map_err(Error::bad_input)?);
            apply(Action::deserialize(json).map_err(Error::bad_input)?)?;
        }
        Ok(())
    })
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
