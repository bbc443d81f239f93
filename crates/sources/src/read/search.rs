//! What one listing of files looks for, and what it may use.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fs,
    sync::Arc,
};

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    FileAccess, ReadAhead, any_file,
    read::{
        cloud::Room,
        snapshot::{ItemRoom, Snapshot},
    },
};

/// The memory of a listed file, beside [`TEXT_COPIES`] copies of its texts. It covers the lists
/// through which the file passes, and the pieces into which it is then cut.
const FILE_BYTES: u64 = 600;
const TEXT_COPIES: u64 = 3;
/// What a file takes in a list that is sent, beside its texts.
const SENT_FILE_BYTES: u64 = 50;
/// The memory of an item in a set or a map, beside its texts.
const ITEM_BYTES: u64 = 200;

/// Decides which files some paths name, and in what order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListingRules {
    /// Whether the paths keep their order, and each is a data set of its own, as for scoring.
    /// Otherwise all the files are sorted together.
    pub in_turn: bool,
    /// Whether a path may have no files here, because another machine has them.
    pub may_lack_paths: bool,
    /// Whether each file is read, to fill in [`crate::Part::contents`].
    pub reads_contents: bool,
    /// Whether most objects are cut as their names suggest, without a request for their starts. Their pieces must then be
    /// read for training, from the objects themselves. Only that reader checks the name (`Piece::check_cutting`).
    pub trusts_names: bool,
    /// The version that the user has named for every table. It overrules `table_versions`.
    pub table_version: Option<u64>,
    /// The version at which to read each table, by the address of its folder, or of the metadata file by which it is
    /// named. Any other is read at its newest. With `may_lack_paths` each machine has its own table, so a Delta table's
    /// later files are listed too, and a data file's name may stand for the table of the machine that has it.
    pub table_versions: BTreeMap<String, u64>,
}

/// Lists files. It reads each table's log once, so all that it lists of a table is of one version.
pub struct Search<'a> {
    pub(super) rules: ListingRules,
    pub(super) access: FileAccess<'a>,
    pub(super) ahead: ReadAhead,
    /// See [`crate::identify_training_files`].
    pub(super) needs_formats: bool,
    is_wanted: &'a dyn Fn(&str) -> bool,
    reserve: &'a dyn Fn(u64) -> Result<()>,
    most_sent_bytes: u64,
    held_bytes: Cell<u64>,
    /// The number of the files so far, and what they take in a list that is sent.
    sent: Cell<(u64, u64)>,
    /// The tables that it has read, by the keys of [`ListingRules::table_versions`].
    snapshots: RefCell<BTreeMap<String, Arc<Snapshot>>>,
}

impl Room for Search<'_> {
    fn hold_key(&self, bytes: usize) -> Result<()> {
        self.hold_item(bytes)
    }

    fn spare_bytes(&self) -> u64 {
        self.ahead.window_bytes()
    }
}

impl ItemRoom for Search<'_> {
    fn hold(&self, text_bytes: usize) -> Result<()> {
        self.hold_item(text_bytes)
    }

    fn release(&self, text_bytes: usize) {
        self.release_item(text_bytes);
    }
}

impl<'a> Search<'a> {
    /// A listing that may look at any file, and take any memory.
    pub fn new(rules: ListingRules) -> Self {
        Self {
            rules,
            access: &any_file,
            ahead: ReadAhead::new(ReadAhead::READER_BYTES, 1),
            needs_formats: true,
            is_wanted: &|_| true,
            reserve: &|_| Ok(()),
            most_sent_bytes: u64::MAX,
            held_bytes: Cell::default(),
            sent: Cell::default(),
            snapshots: RefCell::default(),
        }
    }

    /// Looks at no file or folder that `access` refuses.
    #[must_use]
    pub fn through(self, access: FileAccess<'a>) -> Self {
        Self { access, ..self }
    }

    /// Fetches the logs and the starts of files in buckets with this memory.
    #[must_use]
    pub fn reading_ahead(self, ahead: ReadAhead) -> Self {
        Self { ahead, ..self }
    }

    /// Leaves out each file whose name is not wanted.
    #[must_use]
    pub fn only(self, is_wanted: &'a dyn Fn(&str) -> bool) -> Self {
        Self { is_wanted, ..self }
    }

    /// Calls `reserve` with all the memory that it needs, before it takes more. It is refused as
    /// soon as its result could not be sent in `most_sent_bytes`.
    #[must_use]
    pub fn within(self, reserve: &'a dyn Fn(u64) -> Result<()>, most_sent_bytes: u64) -> Self {
        Self { reserve, most_sent_bytes, ..self }
    }

    /// The version at which the table with this folder or metadata file is to be read, unless that is the newest.
    pub(super) fn wanted_version(&self, address: &str) -> Option<u64> {
        let ListingRules { table_version, table_versions, may_lack_paths, .. } = &self.rules;
        let is_own_file = |name: &String| {
            let real = (self.access)(name).ok().and_then(|path| fs::canonicalize(&*path).ok());
            real.is_some_and(|real| real.is_file() && real.starts_with(address))
        };
        let of_machine = || table_versions.iter().find(|it| *may_lack_paths && is_own_file(it.0));
        table_version
            .or_else(|| of_machine().map(|it| it.1).or(table_versions.get(address)).copied())
    }

    /// Returns the table with this folder or metadata file, and has `read` read its log the first time.
    pub(super) fn snapshot(
        &self,
        address: &str,
        read: impl FnOnce() -> Result<Snapshot>,
    ) -> Result<Arc<Snapshot>> {
        if let Some(known) = self.snapshots.borrow().get(address) {
            return Ok(known.clone());
        }
        let snapshot = Arc::new(read()?);
        self.snapshots.borrow_mut().insert(address.to_owned(), snapshot.clone());
        Ok(snapshot)
    }

    /// The [`ListingRules::table_versions`] with which another search reads the tables as this one has.
    pub(super) fn table_versions(&self) -> BTreeMap<String, u64> {
        self.snapshots.borrow().iter().map(|(key, it)| (key.clone(), it.identity().1)).collect()
    }

    pub(super) fn wants(&self, name: &str) -> bool {
        (self.is_wanted)(name)
    }

    /// Makes room for this many more files, and for this much more of their texts.
    pub(super) fn hold_files(&self, files: u64, text_bytes: usize) -> Result<()> {
        let ((earlier, sent_bytes), text_bytes) = (self.sent.get(), text_bytes as u64);
        let sent_bytes = sent_bytes + files * SENT_FILE_BYTES + text_bytes;
        if sent_bytes > self.most_sent_bytes {
            return Err(Error::bad_input(format!(
                "the list of the files is too long to send, as {} of them already take over {}. Join \
                 them into fewer files, or give them shorter paths",
                earlier + files,
                rotamax_base::ByteSize(self.most_sent_bytes)
            )));
        }
        self.sent.set((earlier + files, sent_bytes));
        self.reserve_more(files * FILE_BYTES + TEXT_COPIES * text_bytes)
    }

    /// Makes room for one item of a bucket's listing or of a table's log.
    pub(super) fn hold_item(&self, text_bytes: usize) -> Result<()> {
        self.reserve_more(ITEM_BYTES + text_bytes as u64)
    }

    /// Undoes [`Self::hold_item`].
    pub(super) fn release_item(&self, text_bytes: usize) {
        self.held_bytes.update(|held| held - ITEM_BYTES - text_bytes as u64);
    }

    fn reserve_more(&self, bytes: u64) -> Result<()> {
        self.held_bytes.update(|held| held + bytes);
        (self.reserve)(self.held_bytes.get())
    }
}
