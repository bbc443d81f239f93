//! Reads the columns that Hive, Spark, Arrow and DuckDB keep only in the names of a table's folders,
//! as in `category=mug/part-0.parquet`, and those that a Delta table keeps in its log.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::Result;

use super::{
    column_names::find_column,
    partition_values::{PartitionValue, in_folder_name},
};
use crate::{Cell, Piece, ReadOptions, RowId, StoredType};

/// Where a column's values are. `T` says where in a file.
pub(super) enum ColumnIn<T> {
    File(T),
    /// All the file's rows have this value.
    Folder(FolderValue),
}

/// The value of a column in a folder's name or in a log, which means what it would in CSV. A log also gives its type.
#[derive(Clone, Default)]
pub(super) struct FolderValue(Option<Arc<[u8]>>, Option<StoredType>);

impl FolderValue {
    pub fn cell(&self) -> Cell<'_> {
        self.0.as_deref().map_or(Cell::Missing, Cell::Text)
    }

    /// The id that the value would be in a Parquet column.
    pub fn id(&self) -> RowId {
        self.1.map_or_else(|| RowId::of(self.cell()), |kind| kind.id_of(self.0.as_deref()))
    }
}

/// The columns that have one value in all the rows of a file, which need not store them.
pub(super) struct Partition {
    /// The values of the file's own partition, which overrule any column that it stores.
    own: Values,
    /// These only stand in for a column that the file lacks. A folder above the data set may have a name such
    /// as `category=all` for another reason.
    stand_ins: Values,
    wanted: Vec<String>,
}

type Values = BTreeMap<Vec<u8>, FolderValue>;

impl Partition {
    /// Of two folders that name one column, the nearer to the file counts. A table's log comes before
    /// both, because the names of its folders mean nothing.
    pub fn of(piece: &Piece, options: &ReadOptions) -> Self {
        let of_folder = |folder: &&str| {
            in_folder_name(folder)
                .map(|(name, value)| (name, FolderValue(value.map(Arc::from), None)))
        };
        let of_log = |PartitionValue(name, value, kind): &_| {
            (
                name.as_bytes().into(),
                FolderValue(value.as_ref().map(|it| it.as_bytes().into()), *kind),
            )
        };
        let path = Vec::from_iter(piece.name.split('/'));
        let has_own_columns = piece.view.as_ref().is_some_and(|it| it.columns.is_some());
        let folders = &path[..if has_own_columns { 0 } else { path.len() - 1 }];
        let (above, within) = folders.split_at(folders.len().saturating_sub(piece.depth.into()));
        let logged = piece.partition_values.iter().map(of_log);
        Self {
            own: within.iter().filter_map(of_folder).chain(logged).collect(),
            stand_ins: above.iter().filter_map(of_folder).collect(),
            wanted: options.wanted_columns().map(str::to_owned).collect(),
        }
    }

    /// Makes these columns missing.
    pub fn lacking(mut self, names: &[String]) -> Self {
        self.stand_ins
            .extend(names.iter().map(|it| (it.as_bytes().into(), FolderValue::default())));
        self
    }

    /// The value that the column `name` has whatever the file stores, if there is one.
    pub fn own_value(&self, name: &str) -> Result<Option<&FolderValue>> {
        self.find(&self.own, name)
    }

    /// The value that the column `name` has if the file lacks it, if there is one.
    pub fn stand_in(&self, name: &str) -> Result<Option<&FolderValue>> {
        self.find(&self.stand_ins, name)
    }

    fn find<'a>(&self, values: &'a Values, name: &str) -> Result<Option<&'a FolderValue>> {
        let place = find_column(values.keys().map(Vec::as_slice), name, &self.wanted)?;
        Ok(place.and_then(|place| values.values().nth(place)))
    }

    /// Finds the column `name`. `in_file` looks for it in the file, unless the partition has it.
    pub fn locate<T>(
        &self,
        name: &str,
        in_file: impl FnOnce() -> Result<Option<T>>,
    ) -> Result<Option<ColumnIn<T>>> {
        if let Some(value) = self.own_value(name)? {
            return Ok(Some(ColumnIn::Folder(value.clone())));
        }
        Ok(match in_file()? {
            Some(place) => Some(ColumnIn::File(place)),
            None => self.stand_in(name)?.cloned().map(ColumnIn::Folder),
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
