//! Finds the files of position deletes that may apply to each data file.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
};

use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::RowAccessor,
    schema::types::Type,
};
use rotamax_base::{Error, Result};

use super::manifest::{Content, ManifestEntry};
use crate::{
    read::{read_error, search::Search},
    support::panics::guarded,
};

/// All of a data file's delete files are open at once.
pub(super) const MOST_DELETE_FILES: usize = 64;

/// The position deletes of a table, by what they may apply to.
#[derive(Default)]
pub(super) struct Deletes<'a> {
    by_file: BTreeMap<String, Vec<&'a ManifestEntry>>,
    by_partition: BTreeMap<&'a str, Vec<&'a ManifestEntry>>,
}

impl<'a> Deletes<'a> {
    pub fn of(entries: &'a [ManifestEntry]) -> Self {
        let mut all = Self::default();
        for entry in entries.iter().filter(|it| it.content == Content::PositionDeletes) {
            match &entry.data_file {
                Some(path) => all.by_file.entry(path.clone()).or_default().push(entry),
                None => all.by_partition.entry(&entry.partition).or_default().push(entry),
            }
        }
        all
    }

    /// If a partition has many delete files that the manifest ties to no data file, as DuckDB leaves them, this reads
    /// which data files each names. `open` is given a delete file's address.
    pub fn sort_out(
        &mut self,
        search: &Search,
        open: impl Fn(&str) -> Result<Box<dyn Read + Send>>,
    ) -> Result<()> {
        let are_many = |_: &&str, entries: &mut Vec<&ManifestEntry>| {
            entries.len() > MOST_DELETE_FILES / 2
                && entries.iter().all(|it| it.is_parquet && !it.is_encrypted)
        };
        for entry in self.by_partition.extract_if(.., are_many).flat_map(|it| it.1) {
            let named = open(&entry.path).and_then(|file| data_files_in(file, search));
            for path in named.map_err(|error| error.at(&entry.path))? {
                self.by_file.entry(path).or_default().push(entry);
            }
        }
        Ok(())
    }

    pub fn of_file(&self, data: &ManifestEntry) -> Vec<&'a ManifestEntry> {
        let of_partition = self.by_partition.get(&*data.partition);
        let both = self.by_file.get(&data.path).into_iter().chain(of_partition);
        both.flatten().copied().filter(|it| it.sequence_number >= data.sequence_number).collect()
    }
}

/// Returns the addresses in a delete file's column `file_path`.
fn data_files_in(mut file: impl Read, search: &Search) -> Result<BTreeSet<String>> {
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file, &mut copy).map_err(read_error)?;
    guarded(|| {
        let reader = SerializedFileReader::new(copy).map_err(Error::bad_input)?;
        let schema = reader.metadata().file_metadata().schema();
        let column = schema.get_fields().iter().filter(|it| it.name() == "file_path").cloned();
        let column = Type::group_type_builder(schema.name()).with_fields(column.collect()).build();
        let mut paths = BTreeSet::new();
        for row in column.and_then(|it| reader.get_row_iter(Some(it))).map_err(Error::bad_input)? {
            let row = row.map_err(Error::bad_input)?;
            let path = row.get_string(0).map_err(Error::bad_input)?;
            if !paths.contains(path) {
                search.hold_item(path.len())?;
                paths.insert(path.clone());
            }
        }
        Ok(paths)
    })
}
