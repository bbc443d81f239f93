//! One version of a table whose log says which of its folder's files are its rows.

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use rotamax_base::{Error, Result};

use super::{
    column_map::ColumnMap,
    deletions::{DeletionRecord, Deletions},
    lakehouse::Lakehouse,
    partition_values::{PartitionValues, in_folder_name},
    view::FileView,
};

/// Counts the memory that a log's items take.
pub(super) trait ItemRoom {
    fn hold(&self, text_bytes: usize) -> Result<()>;
    fn release(&self, text_bytes: usize);
}

/// The files of one version of a table.
pub(super) struct Snapshot {
    kind: Lakehouse,
    /// The table's folder, which ends in a slash.
    table: String,
    version: u64,
    /// The columns that a file would have if it were written now, if the log says so. A struct is
    /// followed by its fields, as `outer.inner`.
    pub stored_columns: Vec<String>,
    /// It takes the place of those if the files do not call the columns as the table does.
    pub column_map: Option<Arc<ColumnMap>>,
    /// The columns whose values the log gives, by the names that their folders may have.
    pub partition_columns: BTreeMap<String, String>,
    /// The files, by their paths within the table's folder.
    files: BTreeMap<String, DataFile>,
}

/// What a log says of one file.
#[derive(Default)]
pub(super) struct DataFile {
    pub partition_values: PartitionValues,
    pub deletions: Option<DeletionRecord>,
    /// The columns by which the table has been partitioned, and this file not. They are null if it lacks them.
    pub unpartitioned: Arc<[String]>,
    /// The feature, if there is one, for which this file cannot be read.
    pub needs: Option<&'static str>,
    /// The memory that was reserved for its texts.
    held_bytes: usize,
}

impl DataFile {
    pub fn new(partition_values: PartitionValues, deletions: Option<DeletionRecord>) -> Self {
        let held_bytes = partition_values.memory_bytes()
            + deletions.as_ref().map_or(0, DeletionRecord::text_bytes);
        Self { partition_values, deletions, held_bytes, ..Self::default() }
    }
}

impl Snapshot {
    /// A version that has no files yet.
    pub fn new(kind: Lakehouse, table: &str, version: u64) -> Self {
        let (stored_columns, column_map, partition_columns, files) = Default::default();
        let table = table.to_owned();
        Self { kind, table, version, stored_columns, column_map, partition_columns, files }
    }

    pub fn add(&mut self, path: String, file: DataFile, room: &dyn ItemRoom) -> Result<()> {
        self.remove(&path, room);
        room.hold(path.len() + file.held_bytes)?;
        self.files.insert(path, file);
        Ok(())
    }

    pub fn remove(&mut self, path: &str, room: &dyn ItemRoom) {
        if let Some(file) = self.files.remove(path) {
            room.release(path.len() + file.held_bytes);
        }
    }

    pub fn get(&self, path: &str) -> Option<&DataFile> {
        self.files.get(path)
    }

    /// How the table sees one of its files. Its other files can be opened under `folder`.
    pub fn view_of(&self, file: &DataFile, folder: &str) -> Option<Box<FileView>> {
        let in_folder = |record| Deletions { table: folder.to_owned(), record };
        FileView::new(self.column_map.clone(), file.deletions.clone().map(in_folder))
    }

    pub fn files_mut(&mut self) -> impl Iterator<Item = &mut DataFile> {
        self.files.values_mut()
    }

    /// The table's address, and this version's number.
    pub fn identity(&self) -> (&str, u64) {
        (&self.table, self.version)
    }

    /// Whether its log gives the partitions' values, so that the names of its folders mean nothing.
    pub fn logs_partitions(&self) -> bool {
        self.kind != Lakehouse::SparkStream
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    /// Returns the path of each file that `folder` stands for. A partition's files may lie anywhere in the table.
    pub fn files_of(&self, folder: &str) -> Result<Vec<&str>> {
        let all = || self.files.iter().map(|(path, file)| (&**path, &file.partition_values));
        let inside = || all().filter(|(path, _)| path.starts_with(folder));
        let Some(mut wanted) = self.partition_named(folder) else {
            let paths = Vec::from_iter(inside().map(|it| it.0));
            return self.check_none_is_elsewhere(folder).map(|()| paths);
        };
        // Some writers spell a value in a folder's name in a way of their own.
        if !all().any(|(_, values)| values.has_all(&wanted))
            && let Some((_, values)) = inside().next()
        {
            wanted.iter_mut().for_each(|(column, value)| *value = values.get(column).cloned());
        }
        Ok(all().filter(|(_, values)| values.has_all(&wanted)).map(|it| it.0).collect())
    }

    /// The columns and the values in a `folder` such as `country=de/day=3/`, if the log gives all those columns.
    fn partition_named(&self, folder: &str) -> Option<Vec<(&str, Option<String>)>> {
        let text = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).into_owned();
        let of_name = |name| {
            let (column, value) = in_folder_name(name)?;
            Some((&**self.partition_columns.get(&text(column))?, value.map(text)))
        };
        folder.split_terminator('/').map(of_name).collect()
    }

    /// Fails if `folder` is a partition's, and the table has a file that is not partitioned so, and may have its rows too.
    fn check_none_is_elsewhere(&self, folder: &str) -> Result<()> {
        let columns = |path| str::split(path, '/').map(|name| Some(name.split_once('=')?.0));
        let is_alike = |path| {
            let mut theirs = columns(path);
            columns(folder).all(|ours| (theirs.next().flatten() == ours) || ours.is_none())
        };
        match self.files.keys().find(|path| self.logs_partitions() && !is_alike(path)) {
            None => Ok(()),
            Some(path) => Err(self.problem(format_args!(
                "{path} may have rows of {folder} too; name the whole table, or export that partition"
            ))),
        }
    }

    /// Fails unless this version has the file, and it can be read.
    pub fn file(&self, path: &str) -> Result<&DataFile> {
        match self.files.get(path) {
            Some(DataFile { needs: Some(it), .. }) => Err(self.unread(&format!("{it} for {path}"))),
            Some(file) => Ok(file),
            None => Err(self.problem(format_args!(
                "{path} is not in its present version, {}; name the table's folder instead of its files",
                self.version
            ))),
        }
    }

    /// The refusal of a feature that the table uses.
    pub fn unread(&self, feature: &str) -> Error {
        self.problem(format_args!(
            "it uses {feature}, which rotamax does not read; export the table to plain Parquet in \
             another folder"
        ))
    }

    pub fn problem(&self, problem: impl Display) -> Error {
        Error::bad_input(problem).at(self.kind.describe(&self.table))
    }

    /// Adds to an error that it is from the log's file `name`.
    pub fn in_log(&self, name: &str, error: Error) -> Error {
        error.at(format_args!("{name} in the log of {}", self.kind.describe(&self.table)))
    }
}
