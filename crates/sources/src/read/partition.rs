//! Reads the columns that Hive, Spark, Arrow and DuckDB keep only in the names of a table's folders,
//! as in `category=mug/part-0.parquet`, and those that a Delta table keeps in its log.

use std::{collections::BTreeMap, sync::Arc};

use percent_encoding::percent_decode_str;
use rotamax_base::Result;

use super::column_names::find_column;
use crate::{Cell, Piece, ReadOptions};

/// What stands in a folder's name for a missing value.
const MISSING: &str = "__HIVE_DEFAULT_PARTITION__";

/// Where a column's values are. `T` says where in a file.
pub(super) enum ColumnIn<T> {
    File(T),
    /// All the file's rows have this value.
    Folder(FolderValue),
}

/// The value of a column in a folder's name. It has no type, so it means what it would in CSV.
#[derive(Clone)]
pub(super) struct FolderValue(Option<Arc<[u8]>>);

impl FolderValue {
    pub fn cell(&self) -> Cell<'_> {
        self.0.as_deref().map_or(Cell::Missing, Cell::Text)
    }
}

/// The columns that have one value in all the rows of a file, which need not store them.
pub(super) struct Partition {
    values: BTreeMap<Vec<u8>, FolderValue>,
    wanted: Vec<String>,
}

impl Partition {
    /// Of two folders that name one column, the nearer to the file counts. A table's log comes before
    /// both, because the names of its folders mean nothing.
    pub fn of(piece: &Piece, options: &ReadOptions) -> Self {
        let decoded = |text| Vec::from_iter(percent_decode_str(text));
        let folders = piece.name.rsplit_once('/').map_or("", |(folders, _)| folders).split('/');
        let named = folders.filter_map(|folder| folder.split_once('=')).map(|(name, value)| {
            (decoded(name), FolderValue((value != MISSING).then(|| decoded(value).into())))
        });
        let lacking = piece.added_columns.iter().map(|name| (name, None));
        let logged = piece.partition_values.iter();
        let of_table = lacking.chain(logged).map(|(name, value)| {
            (name.as_bytes().into(), FolderValue(value.map(|it| it.as_bytes().into())))
        });
        Self {
            values: named.chain(of_table).collect(),
            wanted: options.wanted_columns().map(str::to_owned).collect(),
        }
    }

    /// The value of the column `name`, if a folder has it.
    pub fn value(&self, name: &str) -> Result<Option<&FolderValue>> {
        let place = find_column(self.values.keys().map(Vec::as_slice), name, &self.wanted)?;
        Ok(place.and_then(|place| self.values.values().nth(place)))
    }

    /// Finds the column `name`, given where the file has it. The file's own column comes first.
    pub fn locate<T>(&self, name: &str, in_file: Option<T>) -> Result<Option<ColumnIn<T>>> {
        Ok(match in_file {
            Some(place) => Some(ColumnIn::File(place)),
            None => self.value(name)?.cloned().map(ColumnIn::Folder),
        })
    }
}

impl<T> ColumnIn<T> {
    /// Where the file has the column, if it does.
    pub fn in_file(&self) -> Option<&T> {
        match self {
            Self::File(place) => Some(place),
            Self::Folder(_) => None,
        }
    }
}
