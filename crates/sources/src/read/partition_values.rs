//! The columns that a Delta table keeps in its log, and not in its files.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

use crate::{StoredType, standard_label};

/// What stands in a folder's name for a missing value.
const MISSING: &str = "__HIVE_DEFAULT_PARTITION__";

/// The columns that a table's log gives for all the rows of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionValues(Box<[PartitionValue]>);

/// A column's name, its value unless that is null, and its type unless that is text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PartitionValue(
    pub String,
    pub Option<String>,
    #[serde(default)] pub Option<StoredType>,
);

impl PartitionValue {
    /// Writers spell a typed value in several ways, and a text in one.
    fn is(&self, other: Option<&String>) -> bool {
        let standard = |value: Option<&String>| value.map(|it| standard_label(it));
        self.1.as_ref() == other
            || (self.2.is_some() && standard(self.1.as_ref()) == standard(other))
    }
}

/// Reads a folder's name such as `category=mug`. A missing value is `None`.
pub(super) fn in_folder_name(name: &str) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
    let (column, value) = name.split_once('=')?;
    let decoded = |text| Vec::from_iter(percent_decode_str(text));
    Some((decoded(column), (value != MISSING).then(|| decoded(value))))
}

impl FromIterator<(String, Option<String>)> for PartitionValues {
    fn from_iter<I: IntoIterator<Item = (String, Option<String>)>>(values: I) -> Self {
        Self(values.into_iter().map(|(name, value)| PartitionValue(name, value, None)).collect())
    }
}

impl PartitionValues {
    /// About how much they take in a message or a record.
    pub fn text_bytes(&self) -> usize {
        let bytes = |PartitionValue(name, value, kind): &_| {
            let kind_bytes = if kind.is_some() { StoredType::MOST_JSON_BYTES } else { 4 };
            9 + name.len() + value.as_ref().map_or(2, String::len) + kind_bytes
        };
        self.iter().map(bytes).sum()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.text_bytes() + size_of_val(&*self.0)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &PartitionValue> {
        self.0.iter()
    }

    pub(super) fn get(&self, column: &str) -> Option<&String> {
        self.iter().find(|it| it.0 == column)?.1.as_ref()
    }

    /// Whether each of these columns has this value. One that the log leaves out is null.
    pub(super) fn has_all(&self, wanted: &[(&str, Option<String>)]) -> bool {
        wanted.iter().all(|(column, value)| match self.iter().find(|it| it.0 == *column) {
            Some(own) => own.is(value.as_ref()),
            None => value.is_none(),
        })
    }

    /// Whether two files have the same values, whatever types were recorded for them.
    pub(super) fn are_like(&self, other: &Self) -> bool {
        self.iter().map(|it| (&it.0, &it.1)).eq(other.iter().map(|it| (&it.0, &it.1)))
    }

    /// Gives each column the name and the type that `columns` has for its name in the log.
    pub(super) fn describe(&mut self, columns: &BTreeMap<&str, (&str, Option<StoredType>)>) {
        for PartitionValue(name, _, kind) in &mut self.0 {
            if let Some(&(own_name, own_kind)) = columns.get(&**name) {
                own_name.clone_into(name);
                *kind = own_kind;
            }
        }
    }

    pub(super) fn value_mut(&mut self, column: &str) -> Option<&mut String> {
        self.0.iter_mut().find(|it| it.0 == column)?.1.as_mut()
    }
}
