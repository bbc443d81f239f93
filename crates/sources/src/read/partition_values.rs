//! The columns that a Delta table keeps in its log, and not in its files.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The columns that a table's log gives for all the rows of one file. `None` is a null.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionValues(Box<[(String, Option<String>)]>);

impl FromIterator<(String, Option<String>)> for PartitionValues {
    fn from_iter<I: IntoIterator<Item = (String, Option<String>)>>(values: I) -> Self {
        Self(values.into_iter().collect())
    }
}

impl PartitionValues {
    /// About how much they take in a message or a record.
    pub fn text_bytes(&self) -> usize {
        self.0
            .iter()
            .map(|(name, value)| 8 + name.len() + value.as_ref().map_or(2, String::len))
            .sum()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.text_bytes() + size_of_val(&*self.0)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&String, Option<&String>)> {
        self.0.iter().map(|(name, value)| (name, value.as_ref()))
    }

    /// Gives the columns the new `names` that they have there.
    pub(super) fn rename(&mut self, names: &BTreeMap<&str, &str>) {
        for (name, _) in &mut self.0 {
            names.get(&**name).inspect(|&&new| new.clone_into(name));
        }
    }

    pub(super) fn value_mut(&mut self, column: &str) -> Option<&mut String> {
        self.0.iter_mut().find(|(name, _)| name == column)?.1.as_mut()
    }
}
