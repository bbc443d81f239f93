//! The files of a table's log, as a listing has found them.

use std::{collections::BTreeMap, io::Read};

use rotamax_base::Result;

use super::{
    ahead::queue::{FirstRead, Queued, Turn},
    cloud::Listed,
    search::Search,
};

/// Opens a file whose turn it is, and which may have the listed version.
pub(super) type OpenInTurn<'a> = &'a dyn Fn(&str, &Turn) -> Result<Box<dyn Read + Send>>;

/// Some or all of the files in a log's folder.
pub(super) struct TableLog<'a> {
    /// It ends in a slash.
    pub folder: &'a str,
    /// The files by their names in the folder, and in a bucket what its listing says of each.
    pub files: BTreeMap<String, Option<Listed>>,
    pub open: OpenInTurn<'a>,
}

impl TableLog<'_> {
    pub fn names(&self) -> impl DoubleEndedIterator<Item = &str> + Clone {
        self.files.keys().map(String::as_str)
    }

    pub fn has(&self, name: &str) -> bool {
        self.files.contains_key(name)
    }

    /// Gives `read` each of these files in turn, and stops at the first that the log lacks. Returns that one's name.
    pub fn read_each(
        &self,
        names: impl Iterator<Item = String>,
        search: &Search,
        mut read: impl FnMut(&str, Result<Box<dyn Read + Send>>) -> Result<()>,
    ) -> Result<Option<String>> {
        let mut lacking = None;
        let present = Vec::from_iter(names.map_while(|name| {
            let found = self.files.get_key_value(&name);
            lacking = found.is_none().then_some(name);
            found
        }));
        // A checkpoint may be written again at any time, so its version is the one that it has in its turn.
        let queued = |&(name, listed): &(&String, &Option<Listed>)| {
            let Listed { bytes, version } = listed.filter(|_| !name.ends_with(".parquet"))?;
            let address = format!("{}{name}", self.folder);
            Some(Queued { address, bytes, version: version?, first_read: FirstRead::Whole })
        };
        let turns = Turn::of_each(present.iter().map(queued).collect(), &search.ahead);
        for ((name, _), turn) in present.iter().zip(turns) {
            read(name, (self.open)(&format!("{}{name}", self.folder), &turn))?;
        }
        Ok(lacking)
    }
}
