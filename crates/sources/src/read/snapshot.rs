//! One version of a table whose log says which of its folder's files are its rows.

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use rotamax_base::{Error, Result};

use super::{
    column_map::ColumnMap,
    deletions::{DeletionRecord, Deletions},
    lakehouse::Lakehouse,
    partition_values::PartitionValues,
    search::Search,
    view::FileView,
};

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
    /// The files, by their paths within the table's folder.
    files: BTreeMap<String, DataFile>,
}

/// What a log says of one file.
#[derive(Default)]
pub(super) struct DataFile {
    pub partition_values: PartitionValues,
    pub deletions: Option<DeletionRecord>,
    /// The feature, if there is one, for which this file cannot be read.
    pub needs: Option<&'static str>,
    /// The memory that was reserved for its texts.
    held_bytes: usize,
}

impl DataFile {
    pub fn new(partition_values: PartitionValues, deletions: Option<DeletionRecord>) -> Self {
        let held_bytes = partition_values.memory_bytes()
            + deletions.as_ref().map_or(0, DeletionRecord::text_bytes);
        Self { partition_values, deletions, needs: None, held_bytes }
    }
}

impl Snapshot {
    /// A version that has no files yet.
    pub fn new(kind: Lakehouse, table: &str, version: u64) -> Self {
        let (stored_columns, column_map, files) = Default::default();
        Self { kind, table: table.to_owned(), version, stored_columns, column_map, files }
    }

    pub fn add(&mut self, path: String, file: DataFile, search: &Search) -> Result<()> {
        self.remove(&path, search);
        search.hold_item(path.len() + file.held_bytes)?;
        self.files.insert(path, file);
        Ok(())
    }

    pub fn remove(&mut self, path: &str, search: &Search) {
        if let Some(file) = self.files.remove(path) {
            search.release_item(path.len() + file.held_bytes);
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

    /// Returns each file whose path starts with `folder`, with the rest of that path.
    pub fn files_under(&self, folder: &str) -> impl Iterator<Item = Result<(&str, &DataFile)>> {
        self.files.keys().filter_map(move |path| {
            let rest = path.strip_prefix(folder)?;
            Some(self.file(path).map(|file| (rest, file)))
        })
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
