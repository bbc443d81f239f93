//! Reads the metadata file of an Iceberg table, which is JSON.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Read},
    sync::Arc,
};

use flate2::bufread::GzDecoder;
use rotamax_base::{Error, Result};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::Value;

use crate::read::{
    column_map::{ColumnMap, MappedColumn, has_listed_structs},
    json_error, read_error,
};

const NEWEST_FORMAT: u32 = 3;

/// One version of a table. The first format has one `schema` and one `partition_spec`, in place of the lists.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Metadata {
    format_version: u32,
    location: String,
    current_schema_id: Option<i64>,
    #[serde(default)]
    schemas: Vec<Value>,
    schema: Option<Value>,
    #[serde(default)]
    partition_specs: Vec<Value>,
    partition_spec: Option<Value>,
    properties: Option<BTreeMap<String, Value>>,
    current_snapshot_id: Option<i64>,
    snapshots: Option<Vec<Commit>>,
    metadata_log: Option<Vec<EarlierFile>>,
}

/// What Iceberg calls a snapshot: the files after one commit.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Commit {
    snapshot_id: i64,
    key_id: Option<IgnoredAny>,
    pub manifest_list: Option<String>,
    pub manifests: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct EarlierFile {
    metadata_file: String,
}

impl Metadata {
    pub fn read(file: impl Read) -> Result<Self> {
        let mut file = BufReader::new(file);
        let metadata = match file.fill_buf().map_err(read_error)?.first() {
            Some(0x1f) => serde_json::from_reader(BufReader::new(GzDecoder::new(file))),
            _ => serde_json::from_reader(file),
        };
        metadata.map_err(json_error)
    }

    /// The names of the metadata files that came before it, oldest first.
    pub fn earlier_files(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.metadata_log.iter().flatten().filter_map(|it| it.metadata_file.rsplit('/').next())
    }

    /// It is `None` if nothing has been written to the table.
    pub fn present_snapshot(&self) -> Result<Option<&Commit>> {
        let Some(id) = self.current_snapshot_id.filter(|&id| id != -1) else { return Ok(None) };
        let present = self.snapshots.iter().flatten().find(|it| it.snapshot_id == id);
        present.map(Some).ok_or_else(|| Error::bad_input(format!("it lacks its snapshot {id}")))
    }

    /// Returns the path of a file within the table's folder, which may since have been moved or copied.
    pub fn within_table<'a>(&self, address: &'a str) -> Option<&'a str> {
        fn without_scheme(address: &str) -> &str {
            let path = address.split_once(":/").map_or(address, |(_, rest)| rest);
            path.trim_start_matches("./").trim_matches('/')
        }
        let path = without_scheme(address).strip_prefix(without_scheme(&self.location))?;
        let path = path.strip_prefix('/')?.trim_start_matches('/');
        path.split('/').all(|name| name != "..").then_some(path)
    }

    /// Returns the present columns, or else a feature for which the table cannot be read.
    pub fn column_map(&self) -> Result<ColumnMap, String> {
        if self.format_version > NEWEST_FORMAT {
            return Err(format!("version {} of the format", self.format_version));
        } else if self.present_snapshot().is_ok_and(|it| it.is_some_and(|it| it.key_id.is_some())) {
            return Err("encryption".into());
        }
        let (names, partitions) = (self.names_without_ids(), self.partition_columns());
        let dates = Vec::from_iter(
            self.schemas.iter().flat_map(all_fields).filter(|it| it.1["type"] == "date"),
        );
        let mut columns = Vec::new();
        for (parent, field) in self.present_fields() {
            let (name, id) = (field["name"].as_str().unwrap_or_default(), field["id"].as_i64());
            if field["type"] != "date" && dates.iter().any(|it| it.1["id"] == field["id"]) {
                return Err(format!("a column of dates that has been widened, `{name}`"));
            }
            let stored_names = id.and_then(|id| names.get(&id)).cloned().unwrap_or_default();
            // A file may leave out its partition's columns.
            let is_in_manifest = partitions.contains(&&field["id"]);
            columns.push(MappedColumn {
                name: name.to_owned(),
                parent,
                id: Some(id.and_then(|it| it.try_into().ok()).ok_or("a column without an id")?),
                stored_names,
                has_default: is_in_manifest || !field["initial-default"].is_null(),
            });
        }
        if columns.is_empty() {
            Err("a schema without columns".into())
        } else {
            Ok(ColumnMap::new(columns))
        }
    }

    fn present_fields(&self) -> Vec<(Option<usize>, &Value)> {
        let is_present = |it: &&Value| it["schema-id"].as_i64() == self.current_schema_id;
        let schema = self.schemas.iter().find(is_present).or(self.schema.as_ref());
        schema.map(all_fields).unwrap_or_default()
    }

    /// For each rule of partitioning, by its number, the columns without a default that only other rules partition by.
    /// A file of that rule which lacks one was written before the column was added.
    pub fn unpartitioned_columns(&self) -> BTreeMap<i64, Arc<[String]>> {
        let (ever, names) =
            (self.partition_columns(), self.column_map().unwrap_or_default().full_names());
        let columns = self.present_fields().into_iter().map(|it| it.1).zip(names);
        let columns = Vec::from_iter(columns.filter(|(field, _)| {
            ever.contains(&&field["id"]) && field["initial-default"].is_null()
        }));
        let of_rule = |rule: &Value| {
            let own = Vec::from_iter(identity_columns(&rule["fields"]));
            let others = columns.iter().filter(|(field, _)| !own.contains(&&field["id"]));
            Some((rule["spec-id"].as_i64()?, others.map(|it| it.1.clone()).collect()))
        };
        self.partition_specs.iter().filter_map(of_rule).collect()
    }

    /// The names by which each id is found in files that have no ids.
    fn names_without_ids(&self) -> BTreeMap<i64, Vec<String>> {
        let json =
            self.properties.as_ref().and_then(|it| it.get("schema.name-mapping.default")?.as_str());
        let mapping: Value = json.and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default();
        let (mut names, mut lists) = (BTreeMap::new(), vec![&mapping]);
        while let Some(list) = lists.pop() {
            for field in items(list) {
                let own = items(&field["names"]).filter_map(|it| Some(it.as_str()?.to_owned()));
                names.extend(field["field-id"].as_i64().map(|id| (id, own.collect())));
                lists.push(&field["fields"]);
            }
        }
        names
    }

    /// The ids of the columns by whose very values the table has ever been partitioned.
    fn partition_columns(&self) -> Vec<&Value> {
        let lists = self.partition_specs.iter().map(|it| &it["fields"]).chain(&self.partition_spec);
        lists.flat_map(identity_columns).collect()
    }
}

/// The ids of the columns by whose very values a rule with these `fields` partitions.
fn identity_columns(fields: &Value) -> impl Iterator<Item = &Value> {
    items(fields).filter(|it| it["transform"] == "identity").map(|it| &it["source-id"])
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// A schema's columns and the fields of its structs, each with the place of its struct, which comes before it. No
/// option can name a field in a list of structs, so such a list is left out.
fn all_fields(schema: &Value) -> Vec<(Option<usize>, &Value)> {
    let (mut fields, mut structs) = (Vec::new(), vec![(None, schema)]);
    while let Some((parent, kind)) = structs.pop() {
        for field in items(&kind["fields"])
            .filter(|it| !has_listed_structs(&it["type"], &["element", "key", "value"]))
        {
            structs.push((Some(fields.len()), &field["type"]));
            fields.push((parent, field));
        }
    }
    fields
}
