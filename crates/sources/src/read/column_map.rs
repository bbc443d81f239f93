//! The names of a table's columns, where its files know them by other names or by numbers. That is what
//! lets a table rename or drop a column without rewriting a file.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

/// The columns that a table's files may store. It has at least one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnMap {
    /// A struct comes before its fields.
    columns: Vec<MappedColumn>,
    hash: [u8; 8],
}

/// A column of a table, or a field of a struct.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MappedColumn {
    /// What the table calls it.
    pub name: String,
    /// For a field, the place of its struct in the map.
    pub parent: Option<usize>,
    /// The number that it has in a file's schema, unless it is found by name.
    pub id: Option<i32>,
    /// The names under which it is looked for otherwise.
    pub stored_names: Vec<String>,
    /// Whether it may have a value in a file that lacks it. It cannot be read from such a file.
    pub has_default: bool,
}

impl ColumnMap {
    pub(super) fn new(columns: Vec<MappedColumn>) -> Self {
        let hash = xxh3_64(&postcard::to_stdvec(&columns).expect("they are plain data"));
        Self { columns, hash: hash.to_le_bytes() }
    }

    pub(super) fn columns(&self) -> &[MappedColumn] {
        &self.columns
    }

    pub(super) fn hash(&self) -> [u8; 8] {
        self.hash
    }

    pub(super) fn text_bytes(&self) -> usize {
        let names =
            |it: &MappedColumn| it.stored_names.iter().map(|it| it.len() + 3).sum::<usize>();
        self.columns.iter().map(|it| 64 + it.name.len() + names(it)).sum()
    }

    /// What a user calls each column, with a struct's fields as `outer.inner`.
    pub(super) fn full_names(&self) -> Vec<String> {
        let mut names = Vec::<String>::new();
        for MappedColumn { name, parent, .. } in &self.columns {
            let outer = parent.and_then(|it| names.get(it));
            names.push(outer.map_or_else(|| name.clone(), |outer| format!("{outer}.{name}")));
        }
        names
    }
}

/// Whether a schema's type is that of a list or a map that has structs in it. `keys` lead to the types of its parts.
pub(super) fn has_listed_structs(kind: &Value, keys: &[&str]) -> bool {
    let mut inner = keys.iter().filter_map(|key| kind.get(key));
    inner.any(|it| it["type"] == "struct" || has_listed_structs(it, keys))
}
