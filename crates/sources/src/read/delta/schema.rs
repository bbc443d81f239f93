//! The columns of a Delta table, and the names or the ids under which its files store them.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use crate::{
    StoredType,
    read::column_map::{ColumnMap, MappedColumn, has_listed_structs},
};

/// The action `metaData`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Metadata {
    schema_string: Option<String>,
    partition_columns: Option<Vec<String>>,
    configuration: Option<BTreeMap<String, Option<String>>>,
}

impl Metadata {
    /// How the files name the columns, in lower case, unless they do so as the table does.
    pub fn mapping_mode(&self) -> Option<String> {
        let mode = self.configuration.as_ref()?.get("delta.columnMapping.mode")?.as_ref()?;
        Some(mode.to_ascii_lowercase()).filter(|mode| mode != "none")
    }

    pub fn schema(&self) -> Schema {
        let json = self.schema_string.as_ref().and_then(|it| serde_json::from_str(it).ok());
        let json: Value = json.unwrap_or_default();
        let (mut fields, mut structs) = (Vec::new(), vec![(None, &json)]);
        while let Some((parent, kind)) = structs.pop() {
            for field in kind["fields"].as_array().into_iter().flatten() {
                let (name, about) =
                    (field["name"].as_str().unwrap_or_default(), &field["metadata"]);
                let is_partition = parent.is_none()
                    && self
                        .partition_columns
                        .iter()
                        .flatten()
                        .any(|it| it.eq_ignore_ascii_case(name));
                structs.push((Some(fields.len()), &field["type"]));
                fields.push(Field {
                    name: name.to_owned(),
                    parent,
                    id: about["delta.columnMapping.id"].as_i64().and_then(|it| it.try_into().ok()),
                    stored_name: about["delta.columnMapping.physicalName"].as_str().map(Into::into),
                    is_partition,
                    kind: field["type"].as_str().and_then(stored_type),
                    is_binary: field["type"] == "binary",
                    has_listed_structs: has_listed_structs(
                        &field["type"],
                        &["elementType", "keyType", "valueType"],
                    ),
                });
            }
        }
        Schema(fields)
    }
}

/// The type in which Parquet would store a column of Delta's type with this name, unless that is text.
fn stored_type(name: &str) -> Option<StoredType> {
    Some(match name {
        "long" | "integer" | "short" | "byte" => StoredType::Integer,
        "float" => StoredType::Float,
        "double" => StoredType::Double,
        "boolean" => StoredType::Boolean,
        "date" => StoredType::Date,
        "timestamp" => StoredType::Timestamp { digits: 6, is_utc: true },
        "timestamp_ntz" => StoredType::Timestamp { digits: 6, is_utc: false },
        _ => {
            let (digits, places) =
                name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
            StoredType::decimal(digits.trim().parse().ok()?, places.trim().parse().ok()?)?
        }
    })
}

/// The columns and the fields of structs. A struct comes before its fields.
pub(super) struct Schema(Vec<Field>);

struct Field {
    name: String,
    parent: Option<usize>,
    id: Option<i32>,
    stored_name: Option<String>,
    is_partition: bool,
    kind: Option<StoredType>,
    is_binary: bool,
    has_listed_structs: bool,
}

impl Schema {
    /// The columns that files store, as `describe` has them, unless it fails for one.
    fn map(
        &self,
        is_wanted: impl Fn(&Field) -> bool,
        describe: impl Fn(&Field) -> Option<(Option<i32>, Vec<String>)>,
    ) -> Option<ColumnMap> {
        let (mut columns, mut places) = (Vec::new(), Vec::new());
        for field in &self.0 {
            places.push(columns.len());
            if !field.is_partition && is_wanted(field) {
                let ((id, stored_names), parent) =
                    (describe(field)?, field.parent.map(|it| places[it]));
                columns.push(MappedColumn {
                    name: field.name.clone(),
                    parent,
                    id,
                    stored_names,
                    has_default: false,
                });
            }
        }
        Some(ColumnMap::new(columns))
    }

    /// See [`Snapshot::stored_columns`](crate::read::snapshot::Snapshot::stored_columns).
    pub fn stored_columns(&self) -> Vec<String> {
        self.map(|_| true, |_| Some(Default::default())).unwrap_or_default().full_names()
    }

    /// Returns `None` unless every column has what the mode needs. No option can name a field in a list of
    /// structs, so such a list is left out.
    pub fn column_map(&self, by_id: bool) -> Option<ColumnMap> {
        let describe = |field: &Field| match by_id {
            true => Some((Some(field.id?), Vec::new())),
            false => Some((None, vec![field.stored_name.clone()?])),
        };
        self.map(|it| !it.has_listed_structs, describe).filter(|it| !it.columns().is_empty())
    }

    /// Each partition column's own name and type, by its name in the log. That differs if the table `is_mapped`.
    pub fn partitions(&self, is_mapped: bool) -> BTreeMap<&str, (&str, Option<StoredType>)> {
        let partitions = self.0.iter().filter(|it| it.is_partition);
        BTreeMap::from_iter(partitions.map(|Field { name, stored_name, kind, .. }| {
            (&**stored_name.as_ref().filter(|_| is_mapped).unwrap_or(name), (&**name, *kind))
        }))
    }

    pub fn binary_partitions(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|it| it.is_partition && it.is_binary).map(|it| &*it.name)
    }
}
