//! Reads a *store of models*: a folder or an address with copies of models, and a log that says which is *live*.
//!
//! - Only the log decides anything. Its last entry names the live model.
//! - A model's copy is whole before an entry names it, and is never written again.
//! - A store that cannot be read is an error. So is one without an entry, except to its first promotion.
//!
//! `crate::promotion` makes the changes. See journal/model-store.md.

mod entry;
mod log;
mod request;
mod timeline;
mod weeks;

use std::path::{Path, PathBuf};

use rotamax_base::{Digest, Error, ErrorKind, FormatVersion, Result};
use rotamax_sources::{Location, bucket::Key};

use self::log::EntryLog;
pub(crate) use self::{entry::random_name, timeline::joined};
pub use self::{
    entry::{Entry, KeptModel, StoreEvent},
    request::JobRequest,
    timeline::History,
    weeks::WeekPlace,
};
use crate::output_guard::STORE_MARK;

/// In version 1, an entry need not have a checksum.
const VERSION: FormatVersion = FormatVersion::new("the store of models", 2).reading_from(1);
const LOG: &str = "log";
const MODELS: &str = "models";
const REPORTS: &str = "reports";

#[derive(serde::Serialize, serde::Deserialize)]
struct Mark {
    version: u32,
}

/// The place of a store of models. Each call reads it afresh.
#[derive(Clone, Debug)]
pub struct ModelStore {
    root: Location,
    log: EntryLog,
}

impl ModelStore {
    /// Looks at nothing, so the store need not exist.
    pub fn at(path: &Path) -> Result<Self> {
        let mut root = Location::new(path)?;
        if let Some(local) = root.local_path() {
            root = Location::new(std::path::absolute(local)?)?;
        }
        Ok(Self { log: EntryLog(root.join(LOG)), root })
    }

    /// Returns the store that is seen at a path which may also be a model or a label map.
    pub fn found_at(path: &Path) -> Result<Option<Self>> {
        let store = Self::at(path)?;
        let mark = store.root.join(STORE_MARK);
        let is_marked = match mark.local_path() {
            Some(path) => path.is_file(),
            // Credentials that may read one object are refused the others.
            None => Key::new(&mark.to_string())?.file()?.is_some(),
        };
        Ok(is_marked.then_some(store))
    }

    /// Where it is.
    pub fn location(&self) -> &Location {
        &self.root
    }

    /// Where the copy of a model is.
    pub fn folder_of(&self, model: &KeptModel) -> PathBuf {
        self.root.join(MODELS).join(&model.id).path().to_owned()
    }

    /// Where the store would be, if this were the folder of one of its copies.
    pub(crate) fn place_around(folder: &Path) -> Option<&Path> {
        folder.parent().filter(|it| it.ends_with(MODELS))?.parent()
    }

    /// Where the gate's report on a model is, as `json` or `html`.
    pub fn report_on(&self, model: &KeptModel, ending: &str) -> Location {
        self.root.join(REPORTS).join(&format!("{}.{ending}", model.id))
    }

    /// Fails if there is no store.
    fn version(&self) -> Result<u32> {
        let mark = self.root.join(STORE_MARK);
        let is_folder = self
            .root
            .local_path()
            .is_none_or(|it| !matches!(it.try_exists(), Ok(false)) && !it.is_file());
        let Some(bytes) = is_folder.then(|| mark.read()).transpose()?.flatten() else {
            let problem = "there is no store of models here; check the name, and that its volume is \
                           mounted. To make a new store, give --first to its first promotion";
            return Err(Error::bad_input(problem).at(&self.root));
        };
        let Mark { version } =
            serde_json::from_slice(&bytes).map_err(|it| Error::damaged(it).at(mark))?;
        VERSION.check(version).map(|()| version).map_err(|it| it.at(&self.root))
    }

    /// Makes a store without entries, unless there is a store already.
    pub(crate) fn create(&self) -> Result<()> {
        let prepare = || {
            crate::check_output_place(self.root.path())?;
            self.root.make_folder()?;
            if let Some(name) = self.root.list()?.first() {
                let problem = format!("it holds `{name}`; a store needs a new or empty folder");
                return Err(Error::bad_input(problem).at(&self.root));
            }
            self.root.check_conditions()?;
            [LOG, MODELS, REPORTS].iter().try_for_each(|it| self.root.join(it).make_folder())?;
            let mark =
                serde_json::to_vec(&Mark { version: VERSION.number() }).expect("it is a number");
            self.root.join(STORE_MARK).claim(&mark).map(drop)
        };
        // A rival may make the store at any moment.
        prepare().or_else(|error| Self::found_at(self.root.path())?.map(drop).ok_or(error))
    }

    fn unfinished(&self) -> Error {
        let problem = "the store has no model, as its first promotion has not finished; repeat that, with --first";
        Error::bad_input(problem).at(&self.root)
    }

    /// Reads only the last entry.
    pub fn last_entry(&self) -> Result<Entry> {
        let needs_checksums = self.version()? > 1;
        let last = Some(self.log.last_number()?).filter(|&it| it > 0);
        self.log.read(last.into_iter(), needs_checksums)?.pop().ok_or_else(|| self.unfinished())
    }

    /// Returns the live model. It reads only the last entry.
    pub fn live(&self) -> Result<KeptModel> {
        self.last_entry().map(|it| it.live)
    }

    /// Whether another entry follows the one with this number. In a bucket that takes one request, and no listing.
    pub fn has_entry_after(&self, number: u64) -> Result<bool> {
        self.log.has(number + 1)
    }

    /// Reads every entry. There is at least one.
    pub fn history(&self) -> Result<History> {
        self.history_if_begun()?.ok_or_else(|| self.unfinished())
    }

    pub(crate) fn history_if_begun(&self) -> Result<Option<History>> {
        let needs_checksums = self.version()? > 1;
        let entries = self.log.read::<Entry>(1..=self.log.last_number()?, needs_checksums)?;
        if let Some((number, _)) = (1..).zip(&entries).find(|(number, it)| it.number != *number) {
            return Err(Error::damaged(format!(
                "entry {number} of the log has another number; restore it"
            ))
            .at(&self.root));
        }
        Ok(History::new(entries))
    }

    /// Returns false if another entry has got its number first.
    pub(crate) fn append(&self, entry: &Entry) -> Result<bool> {
        self.root.check_conditions()?;
        self.log.append(entry.number, entry).map_err(|error| {
            // The store has just taken a write, so a refusal is its fault, and not the command's.
            let kind = if error.kind.blames_input() { ErrorKind::Unavailable } else { error.kind };
            Error::new(kind, error.message)
                .at("the change may or may not be recorded, so repeat the command")
        })
    }
}

/// Returns the folder of the model with this fingerprint, if `path` is a store that has kept it. A repeated job
/// and an audit find their parent so, whatever has been promoted since.
pub fn kept_in_store(path: &Path, fingerprint: Digest) -> Result<Option<PathBuf>> {
    let Some(store) = ModelStore::found_at(path)? else { return Ok(None) };
    let history = store.history()?;
    let mut models = history.entries().iter().rev().map(|it| &it.live);
    Ok(models.find(|it| it.fingerprint == fingerprint).map(|it| store.folder_of(it)))
}
