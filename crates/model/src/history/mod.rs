//! Reads a *store of models*: a folder or an address with copies of models, and a log that says which is *live*.
//!
//! - Only the log decides anything. Its last entry names the live model.
//! - A model's copy is whole before an entry names it, and is never written again.
//! - A store that cannot be read is an error. So is one without an entry, except to its first promotion.
//!
//! `crate::promotion` makes the changes. See journal/model-store.md.

mod entry;
mod log;

use std::path::{Path, PathBuf};

use rotamax_base::{Digest, Error, FormatVersion, Result};
use rotamax_sources::{LabelMap, Location, bucket::Key, compare_names, read_label_map};

pub use self::entry::{Entry, KeptModel, LabelPairs, StoreEvent};
use self::log::EntryLog;
use crate::output_guard::STORE_MARK;

const VERSION: u32 = 1;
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

    /// Where the gate's report on a model is, as `json` or `html`.
    pub fn report_on(&self, model: &KeptModel, ending: &str) -> Location {
        self.root.join(REPORTS).join(&format!("{}.{ending}", model.id))
    }

    fn check_exists(&self) -> Result<()> {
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
        FormatVersion::new("the store of models", VERSION)
            .check(version)
            .map_err(|it| it.at(&self.root))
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
            let mark = serde_json::to_vec(&Mark { version: VERSION }).expect("it is a number");
            self.root.join(STORE_MARK).claim(&mark).map(drop)
        };
        // A rival may make the store at any moment.
        prepare().or_else(|error| Self::found_at(self.root.path())?.map(drop).ok_or(error))
    }

    fn unfinished(&self) -> Error {
        let problem = "the store has no model, as its first promotion has not finished; repeat that, with --first";
        Error::bad_input(problem).at(&self.root)
    }

    /// Returns the live model. It reads only the last entry.
    pub fn live(&self) -> Result<KeptModel> {
        self.check_exists()?;
        let last = Some(self.log.last_number()?).filter(|&it| it > 0);
        let entry = self.log.read::<Entry>(last.into_iter())?.pop();
        entry.map(|it| it.live).ok_or_else(|| self.unfinished())
    }

    /// Reads every entry. There is at least one.
    pub fn history(&self) -> Result<History> {
        self.history_if_begun()?.ok_or_else(|| self.unfinished())
    }

    pub(crate) fn history_if_begun(&self) -> Result<Option<History>> {
        self.check_exists()?;
        let entries = self.log.read::<Entry>(1..=self.log.last_number()?)?;
        Ok((!entries.is_empty()).then_some(History { entries }))
    }

    /// Returns false if another entry has got its number first.
    pub(crate) fn append(&self, entry: &Entry) -> Result<bool> {
        self.root.check_conditions()?;
        self.log.append(entry.number, entry).map_err(|error| {
            error.at("the change may or may not be recorded, so repeat the command")
        })
    }
}

/// Returns the folder of the model with this fingerprint, if `path` is a store that has kept it. A repeated job
/// and an audit find their parent so, whatever has been promoted since.
pub fn kept_in_store(path: &Path, fingerprint: Digest) -> Result<Option<PathBuf>> {
    let Some(store) = ModelStore::found_at(path)? else { return Ok(None) };
    let history = store.history()?;
    let mut models = history.entries.iter().rev().map(|it| &it.live);
    Ok(models.find(|it| it.fingerprint == fingerprint).map(|it| store.folder_of(it)))
}

/// Reads the label map in a file, or those of a store of models, oldest first.
pub fn label_maps_at(path: &Path) -> Result<Vec<LabelMap>> {
    match ModelStore::found_at(path)? {
        Some(store) => store.history()?.label_maps(),
        None if path.is_dir() => ModelStore::at(path)?.check_exists().map(|()| Vec::new()),
        None => Ok(vec![read_label_map(path)?]),
    }
}

/// All the entries of a store, oldest first. There is at least one.
#[derive(Clone, Debug)]
pub struct History {
    entries: Vec<Entry>,
}

/// A week and a label map as an entry has them.
type WeekAndMap<'a> = (Option<&'a str>, Option<&'a LabelPairs>);

impl History {
    /// The entries, oldest first.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The model that is live.
    pub fn live(&self) -> &KeptModel {
        &self.entries[self.entries.len() - 1].live
    }

    /// The models that entries of this kind are about, newest first.
    pub(crate) fn models(&self, event: StoreEvent) -> impl Iterator<Item = (&Entry, &KeptModel)> {
        let entries = self.entries.iter().rev().filter(move |it| it.event == event);
        entries.filter_map(|it| Some((it, it.model.as_ref()?)))
    }

    /// Returns the weeks in their order, each with its last map, and among them the maps that have no week.
    /// `next` counts as one more entry.
    ///
    /// The order is that of the weeks' first entries. But while that is also the order of their names, a new
    /// name that falls between two of them is of a week that was missed.
    fn timeline<'a>(&'a self, next: WeekAndMap<'a>) -> Vec<WeekAndMap<'a>> {
        let mut line = Vec::<(Option<&str>, _)>::new();
        let entries = self.entries.iter().map(|it| (it.week.as_deref(), it.label_map.as_ref()));
        for (week, map) in entries.chain([next]) {
            let Some(name) = week else {
                line.push((None, map));
                continue;
            };
            if let Some(known) = line.iter_mut().find(|it| it.0 == week) {
                known.1 = map.or(known.1);
                continue;
            }
            let is_later = |other: &str| compare_names(other, name).is_gt();
            let mut weeks = line.iter().filter_map(|it| it.0);
            let was_missed = weeks.clone().is_sorted_by(|a, b| compare_names(a, b).is_lt())
                && weeks.next().is_some_and(|first| !is_later(first));
            let later = line.iter().position(|it| was_missed && it.0.is_some_and(is_later));
            line.insert(later.unwrap_or(line.len()), (week, map));
        }
        line
    }

    /// Returns the live model's week, if that comes after this one.
    pub(crate) fn live_week_after(&self, week: &str) -> Option<&str> {
        let (live, line) = (self.live().week.as_deref()?, self.timeline((Some(week), None)));
        let place = |name| line.iter().position(|it| it.0 == Some(name));
        (place(live) > place(week)).then_some(live)
    }

    /// Returns the map that is recorded for a week.
    pub(crate) fn map_of(&self, week: &str) -> Option<&LabelPairs> {
        let mut entries = self.entries.iter().rev().filter(|it| it.week.as_deref() == Some(week));
        entries.find_map(|it| it.label_map.as_ref())
    }

    /// Returns the label maps that hold, oldest first. Those of models that were rejected or rolled back hold too,
    /// since the categories have changed whatever became of the model.
    pub fn label_maps(&self) -> Result<Vec<LabelMap>> {
        self.label_maps_with((None, None))
    }

    /// Like [`Self::label_maps`], as if one more map had been recorded.
    pub(crate) fn label_maps_with(&self, next: WeekAndMap) -> Result<Vec<LabelMap>> {
        let line = self.timeline(next);
        line.into_iter().filter_map(|it| it.1).map(|it| LabelMap::new(it.clone())).collect()
    }
}
