//! Finds the columns of a Delta table that its files lack. By Delta's protocol, their values are null.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rotamax_base::{ErrorKind, Result};

use super::{parquet, s3, search::Search, snapshot::Snapshot};
use crate::{LocalLimit, MemoryLimit, OpenFile};

/// A footer that takes more memory than this is not looked at.
const MOST_FOOTER_BYTES: usize = 4 << 20;

/// What the oldest and the newest file of each table lack, by the table's address.
#[derive(Default)]
pub(super) struct LackingColumns(BTreeMap<String, Vec<String>>);

impl LackingColumns {
    /// The columns of `table` that its file `name` may lack. In S3 each footer costs several requests, so
    /// the table's oldest and newest files answer for all. A file that lacks another column is refused.
    pub fn of(&mut self, name: &str, table: &Snapshot, search: &Search) -> Result<Vec<String>> {
        if table.stored_columns.is_empty() {
            return Ok(Vec::new());
        } else if !s3::is_address(name) {
            search.hold_item(MOST_FOOTER_BYTES)?;
            let own =
                lacking_in(name, table, search, Some(LocalLimit::new(MOST_FOOTER_BYTES as u64)));
            search.release_item(MOST_FOOTER_BYTES);
            if !own.as_ref().is_err_and(|error| error.kind == ErrorKind::NoCapacity) {
                return own;
            }
        }
        let address = table.identity().0;
        if !self.0.contains_key(address) {
            let mut columns = Vec::new();
            for file in table.oldest_and_newest_files() {
                columns.extend(lacking_in(&file, table, search, None)?);
            }
            self.0.insert(address.to_owned(), columns);
        }
        Ok(self.0[address].clone())
    }
}

fn lacking_in(
    name: &str,
    table: &Snapshot,
    search: &Search,
    limit: Option<Arc<dyn MemoryLimit>>,
) -> Result<Vec<String>> {
    match OpenFile::open(name, search.access).and_then(|file| parquet::column_names(&file, limit)) {
        Ok(present) => {
            let present = BTreeSet::from_iter(present.iter().map(|it| it.to_ascii_lowercase()));
            let lacking = table
                .stored_columns
                .iter()
                .filter(|it| !present.contains(&it.to_ascii_lowercase()));
            Ok(lacking.cloned().collect())
        }
        // If that file is needed, its parser will report this.
        Err(error) if error.kind == ErrorKind::BadInput => Ok(Vec::new()),
        Err(error) => Err(error.at(name)),
    }
}
