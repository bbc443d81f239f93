//! How a table sees one of its files: without the rows that it has deleted, and with its own names for the columns.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{column_map::ColumnMap, deletions::Deletions};

/// What must be known, beside a Parquet file's bytes, to read the rows that its table has in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileView {
    /// All the table's files share it.
    pub(super) columns: Option<Arc<ColumnMap>>,
    pub(super) deletions: Option<Deletions>,
}

impl FileView {
    /// Returns `None` for a file that is read as it is.
    pub(super) fn new(
        columns: Option<Arc<ColumnMap>>,
        deletions: Option<Deletions>,
    ) -> Option<Box<Self>> {
        (columns.is_some() || deletions.is_some()).then(|| Box::new(Self { columns, deletions }))
    }

    /// A hash that is the same in every copy of the table. It becomes part of the file's
    /// [version](crate::FileVersion), so that whatever notices a changed file also notices a deleted row.
    pub(super) fn hash(&self) -> u64 {
        let columns = self.columns.as_ref().map(|it| it.hash());
        let both = (columns, self.deletions.as_ref().map(|it| &it.record));
        xxh3_64(&postcard::to_stdvec(&both).expect("they are plain data"))
    }

    /// About how much it takes in a message or a record, apart from the columns' names.
    pub fn text_bytes(&self) -> usize {
        48 + self.deletions.as_ref().map_or(0, Deletions::text_bytes)
    }

    /// The same for those names, which a [list](shared_columns) has once for each table.
    pub fn column_bytes(&self) -> usize {
        self.columns.as_ref().map_or(0, |it| it.text_bytes())
    }
}

/// Serializes a list of files or of pieces, in which only the first of a table's has the names of its columns.
/// A wide table's names would otherwise take a hundred times the rest of each item.
pub mod shared_columns {
    use std::sync::Arc;

    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error, ser::SerializeSeq};

    use super::{ColumnMap, FileView};

    /// An item of such a list.
    pub trait HasView: Clone {
        /// The view of the item's file.
        fn view_mut(&mut self) -> Option<&mut FileView>;
    }

    impl<F: HasView, T: Clone> HasView for (F, T) {
        fn view_mut(&mut self) -> Option<&mut FileView> {
            self.0.view_mut()
        }
    }

    /// Writes an empty map in place of one that repeats the last.
    pub fn serialize<T: HasView + Serialize, S: Serializer>(
        items: &[T],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        let (mut last, repeat) = (None, Arc::new(ColumnMap::default()));
        let items = items.iter().cloned().map(|mut item| {
            if let Some(columns) = item.view_mut().and_then(|it| it.columns.as_mut())
                && last.replace(columns.clone()).is_some_and(|last| last == *columns)
            {
                *columns = repeat.clone();
            }
            item
        });
        if !to.is_human_readable() {
            return to.collect_seq(items);
        }
        // A record's size limits its number of files, so what a piece does not have is left out.
        let mut list = to.serialize_seq(Some(items.len()))?;
        for item in items {
            let mut json = serde_json::to_value(item).map_err(serde::ser::Error::custom)?;
            if let Some(serde_json::Value::Object(piece)) = json.get_mut(0) {
                piece.retain(|_, value| !value.is_null());
            }
            list.serialize_element(&json)?;
        }
        list.end()
    }

    /// Undoes [`serialize`].
    pub fn deserialize<'de, T: HasView + Deserialize<'de>, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Vec<T>, D::Error> {
        let (mut items, mut last) = (Vec::<T>::deserialize(from)?, None);
        for columns in items.iter_mut().filter_map(|it| it.view_mut()?.columns.as_mut()) {
            if columns.columns().is_empty() {
                *columns = last.ok_or_else(|| D::Error::custom("a table has no columns"))?;
            }
            last = Some(columns.clone());
        }
        Ok(items)
    }
}
