//! The model in use, and replacing it.
//!
//! A request takes the current model once and keeps it to the end. A new model is read and checked
//! in full before it becomes current, so a replacement fails no request and mixes no answers.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::MetadataExt,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, RwLock, TryLockError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rayon::prelude::*;
use rotamax_base::{ByteSize, Digest, Error, ErrorKind, Result, address::in_bucket};
use rotamax_features::UnseenValues;
use rotamax_model::{
    Abstention, CompactModel, KeptModel, LocalModel, ModelStore, Prediction, Query, Scorer,
    Taxonomy, predict, score_all_classes, version_in_bucket,
};
use rotamax_sources::{ValueCounts, version_of_objects};

use crate::{
    budget::Reservation,
    identity::Identity,
    limits::{AnswerLimits, Limits, ModelLimits, RowInBranch},
    metrics::Metrics,
    pools::Pool,
    refusal::Refusal,
};

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// A store charges for requests, so it is asked less often.
const BUCKET_INTERVAL: Duration = Duration::from_secs(2);
/// A failed reload is tried again after the first of these pauses, which doubles up to the second.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(20)];
/// The pause if the model itself seemed to be at fault, so that reading it again is unlikely to help.
const DAMAGED_PAUSE: Duration = Duration::from_secs(300);
/// A model's folder has files, and folders of files.
const FOLDER_DEPTH: u32 = 2;
/// How often a model that is scored elsewhere is asked for a prediction, to see that it still answers.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Rows are turned into features and scored this many at a time, which bounds the memory for that.
const ROWS_AT_ONCE: usize = 1024;
/// A task turns at least this many rows into features, so that it is worth handing out.
const ROWS_PER_TASK: usize = 16;
/// The memory that one label of one row takes besides its text, while it is scored and in the
/// answer.
const BYTES_PER_PREDICTION: usize = 80;

type SharedScorer = Box<dyn Scorer + Send + Sync>;

/// Where the served model comes from.
pub enum Source {
    /// A compact file or a model's folder. The server notices when it is replaced.
    Path(PathBuf),
    /// The live model of a store. The server notices when another is promoted, or it is rolled back.
    Store(ModelStore),
    /// Any other model, such as a cluster's.
    Other {
        /// Opens it, at the start and for each `POST /reload`.
        open: Box<dyn Fn() -> Result<SharedScorer> + Send + Sync>,
        /// Opens a stored copy of the model with this fingerprint, if that has to take its place.
        open_copy: Box<dyn Fn(Digest) -> Result<Option<SharedScorer>> + Send + Sync>,
    },
}

/// A model that is ready to answer.
pub struct Model {
    scorer: SharedScorer,
    identity: Identity,
    pub(crate) limits: ModelLimits,
    /// The taxonomy for the last label separator that a request gave.
    taxonomy: Mutex<Option<Arc<Taxonomy>>>,
    /// Whether the last [`probe`](Self::probe) succeeded.
    is_answering: AtomicBool,
}

/// What a request asks of each row.
pub(crate) struct Wanted<'a> {
    pub top: u32,
    pub min_probability: Option<f64>,
    pub label_separator: Option<&'a str>,
}

/// The best labels of some rows.
pub(crate) struct Predictions<'a> {
    /// How many places each row has in `best`.
    pub top: usize,
    /// Row after row, and best first. A row that is under the minimum probability fills only its
    /// first place.
    pub best: Vec<Option<Prediction<'a>>>,
    /// How much of each column the model has never seen, in these rows.
    pub unseen: Vec<UnseenValues>,
}

impl Model {
    /// Opens the model that the source has, and of a store the one that was live when it had this `stamp`.
    fn open(source: &Source, stamp: &Stamp, limits: &Limits) -> Result<Self> {
        let scorer: SharedScorer = match source {
            Source::Path(path) if CompactModel::is_at(path)? => Box::new(CompactModel::open(path)?),
            Source::Path(path) => Box::new(open_folder(path)?),
            Source::Store(store) => {
                let Stamp::Live(LiveOrError(live)) = stamp else {
                    unreachable!("it is a store's stamp")
                };
                let live = live.as_ref().map_err(Error::clone)?;
                let model = open_folder(&store.folder_of(live))?;
                live.check_copy(model.provenance().fingerprint)?;
                Box::new(model)
            }
            Source::Other { open, .. } => open()?,
        };
        Self::of(scorer, limits)
    }

    fn of(scorer: SharedScorer, limits: &Limits) -> Result<Self> {
        // A model that is damaged, or cannot answer, is never made current.
        scorer.load_weights()?;
        score_all_classes(&*scorer, &[Query::default()], 1)?;
        scorer.catalogue().prepare_for_queries();
        let identity = Identity {
            fingerprint: scorer.provenance().fingerprint,
            epoch: scorer.provenance().epoch,
            checksum: scorer.compaction().map(|compaction| compaction.checksum),
        };
        Ok(Self {
            limits: ModelLimits::new(limits, scorer.catalogue())?,
            scorer,
            identity,
            taxonomy: Mutex::default(),
            is_answering: AtomicBool::new(true),
        })
    }

    /// Scores an empty row, and remembers whether that worked. The log says when that changes.
    fn probe(&self) {
        let answer = score_all_classes(&*self.scorer, &[Query::default()], 1);
        match (self.is_answering.swap(answer.is_ok(), Relaxed), answer) {
            (true, Err(error)) => tracing::warn!("the model has stopped answering: {error}"),
            (false, Ok(_)) => tracing::info!("the model is answering again"),
            _ => {}
        }
    }

    /// Returns false while predictions fail, as they do if the model's cluster is down or its job
    /// is deleted.
    pub(crate) fn is_answering(&self) -> bool {
        self.is_answering.load(Relaxed)
    }

    /// Returns the model itself.
    pub fn scorer(&self) -> &dyn Scorer {
        &*self.scorer
    }

    pub(crate) fn identity(&self) -> Identity {
        self.identity
    }

    fn taxonomy(&self, separator: &str) -> Result<Arc<Taxonomy>> {
        let mut last = self.taxonomy.lock().unwrap();
        if let Some(same) = last.as_ref().filter(|it| it.separator() == separator) {
            return Ok(same.clone());
        }
        Ok(last.insert(Taxonomy::new(separator, self.scorer.catalogue().labels())?.into()).clone())
    }

    /// Scores the rows that `encode` gives, and reserves the memory for their answer.
    pub(crate) fn predict(
        &self,
        rows: usize,
        encode: impl Fn(usize) -> Result<RowInBranch> + Sync,
        Wanted { top, min_probability, label_separator }: Wanted,
        memory: &mut Reservation,
    ) -> Result<Predictions<'_>, Refusal> {
        if top == 0 {
            return Err(Refusal::bad_request("top must be at least 1"));
        }
        let taxonomy = label_separator.map(|it| self.taxonomy(it)).transpose()?;
        let abstention = Abstention::new(min_probability, taxonomy.as_deref())?;
        let top = top.min(self.scorer.catalogue().shape().classes);
        memory.add(rows.saturating_mul(top as usize * BYTES_PER_PREDICTION))?;
        let mut best = Vec::with_capacity(rows * top as usize);
        let mut counts = ValueCounts::default();
        for first in (0..rows).step_by(ROWS_AT_ONCE) {
            let range = (first..rows.min(first + ROWS_AT_ONCE)).into_par_iter();
            let encode = |row| encode(row).map_err(|e| e.at(format!("row {row}")));
            // Collected in two steps, so that the error is always that of the first bad row.
            let rows: Vec<_> = range.with_min_len(ROWS_PER_TASK).map(encode).collect();
            let rows = rows.into_iter().collect::<Result<Vec<_>>>()?;
            rows.iter().for_each(|(row, _)| counts.add(&row.counts));
            let queries = Vec::from_iter(
                rows.into_iter().map(|row| self.limits.query_of(row, self.scorer.catalogue())),
            );
            for row in predict(&*self.scorer, &queries, top, abstention)? {
                best.extend((0..top as usize).map(|rank| row.get(rank).copied()));
            }
        }
        memory.add(best.iter().flatten().filter_map(|it| it.label).map(str::len).sum())?;
        let unseen = self.scorer.catalogue().unseen_values(&counts);
        Ok(Predictions { top: top as usize, best, unseen })
    }
}

fn open_on(pool: &Pool, source: Arc<Source>, stamp: Stamp, limits: Arc<Limits>) -> Result<Model> {
    pool.install(move || Model::open(&source, &stamp, &limits))
}

fn open_folder(path: &Path) -> Result<LocalModel> {
    let model = LocalModel::open(path, None)?;
    match model.streamed_bytes().map(ByteSize) {
        None => Ok(model),
        Some(size) => Err(Error::no_capacity(format!(
            "its {size} of weights do not fit in memory; serve the file that `rotamax compact` makes"
        ))
        .at(path.display())),
    }
}

/// A value that changes when the model is replaced or written to.
#[derive(Clone, PartialEq)]
enum Stamp {
    Local(FileStamps),
    /// A store's live model, or why the store could not be read.
    Live(LiveOrError),
    /// Either is `None` if the store could not give it.
    InBucket {
        /// The model's version. In a folder that is its list of checksums, which other programs may upload first.
        version: Option<Digest>,
        /// The version of all its objects. It is not asked for while `version` is that of the model in use.
        objects: Option<Digest>,
    },
}

/// Two errors count as equal, as their messages may differ with each request.
#[derive(Clone)]
struct LiveOrError(Result<Box<KeptModel>>);

impl PartialEq for LiveOrError {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_ref().ok() == other.0.as_ref().ok()
    }
}

/// The device, inode, size and change time of the model's path and of every file in it. A folder's
/// own times are not enough, since they stay the same when its files are overwritten.
type FileStamps = BTreeSet<(u64, u64, u64, i64, i64)>;

/// Adds `path`, and what it holds down to `depth` levels below it.
fn add_to_stamp(path: &Path, depth: u32, stamp: &mut FileStamps) {
    let Ok(file) = fs::metadata(path) else { return };
    stamp.insert((file.dev(), file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
    if file.is_dir() && depth > 0 {
        for entry in fs::read_dir(path).into_iter().flatten().flatten() {
            add_to_stamp(&entry.path(), depth - 1, stamp);
        }
    }
}

/// What is known of the last attempt to read the source.
struct LastRead {
    /// The source's stamp from just before it.
    stamp: Stamp,
    /// When it failed, and how long after that the same files are tried again.
    failure: Option<(Instant, Duration)>,
}

impl LastRead {
    /// Whether a source that now has this stamp should be read.
    fn is_due(&self, stamp: &Stamp, now: Instant) -> bool {
        self.stamp != *stamp || self.failure.is_some_and(|(at, pause)| now >= at + pause)
    }

    fn record(&mut self, stamp: Stamp, error: Option<&Error>, now: Instant) {
        let [first, longest] = RETRY_PAUSES;
        let last_pause = self.failure.filter(|_| self.stamp == stamp).map(|(_, pause)| pause);
        let shows_repairs =
            !matches!(stamp, Stamp::InBucket { objects: None, .. } | Stamp::Live(_));
        let doubled = |longest: Duration| last_pause.map_or(first, |pause| longest.min(2 * pause));
        let pause = error.map(|error| match error.clone().for_user().kind {
            // A store's refusal is of this kind too, and may end with no change to the objects.
            ErrorKind::BadInput if matches!(stamp, Stamp::InBucket { objects: Some(_), .. }) => {
                doubled(DAMAGED_PAUSE)
            }
            ErrorKind::Damaged | ErrorKind::BadInput if shows_repairs => DAMAGED_PAUSE,
            _ => doubled(longest),
        });
        *self = Self { stamp, failure: pause.map(|pause| (now, pause)) };
    }
}

/// The current model, and its source.
pub(crate) struct Served {
    source: Arc<Source>,
    limits: Arc<Limits>,
    current: RwLock<Arc<Model>>,
    /// The lock is held while the source is being read.
    last_read: Mutex<LastRead>,
    pool: Arc<Pool>,
    metrics: Arc<Metrics>,
}

impl Source {
    /// Returns the source for a compact file, a model's folder or a store of models.
    pub fn at(path: PathBuf) -> Self {
        // What cannot be looked at now fails with its reason when it is opened.
        ModelStore::found_at(&path).ok().flatten().map_or(Self::Path(path), Self::Store)
    }

    /// `in_use` is the stamp of the last reading, if that succeeded.
    fn stamp(&self, in_use: Option<Stamp>) -> Stamp {
        let mut files = BTreeSet::new();
        let path = match self {
            Self::Path(path) => path,
            Self::Store(store) => return Stamp::Live(LiveOrError(store.live().map(Box::new))),
            Self::Other { .. } => return Stamp::Local(files),
        };
        let Some(address) = in_bucket(path) else {
            add_to_stamp(path, FOLDER_DEPTH, &mut files);
            return Stamp::Local(files);
        };
        let version = version_in_bucket(address).ok();
        let objects = match in_use {
            Some(Stamp::InBucket { version: used, objects }) if used == version => objects,
            _ => version_of_objects(address).ok(),
        };
        Stamp::InBucket { version, objects }
    }
}

impl Served {
    /// Reads the first model. All models are read on the threads of `pool`.
    pub fn new(
        source: Source,
        limits: AnswerLimits,
        pool: Arc<Pool>,
        metrics: Arc<Metrics>,
    ) -> Result<Arc<Self>> {
        let store = if let Source::Store(store) = &source { Some(store.clone()) } else { None };
        let (stamp, limits) = (source.stamp(None), Arc::new(Limits::new(limits, store)));
        let source = Arc::new(source);
        let model = open_on(&pool, source.clone(), stamp.clone(), limits.clone())?;
        let last_read = Mutex::new(LastRead { stamp, failure: None });
        metrics.set_model(model.identity);
        Ok(Arc::new(Self {
            source,
            limits,
            current: RwLock::new(model.into()),
            last_read,
            pool,
            metrics,
        }))
    }

    pub fn model(&self) -> Arc<Model> {
        self.current.read().unwrap().clone()
    }

    /// Returns `None` while the source is being read. A panic leaves the value valid.
    fn last_read(&self) -> Option<MutexGuard<'_, LastRead>> {
        match self.last_read.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }

    /// Reads the source again. If that fails, the old model stays.
    pub async fn reload(self: Arc<Self>) -> Result<Identity> {
        let reload = move || {
            let Some(mut last_read) = self.last_read() else {
                return Err(Error::unavailable("a model is being read already; try again"));
            };
            let stamp = self.source.stamp(None);
            let open = AssertUnwindSafe(|| {
                open_on(&self.pool, self.source.clone(), stamp.clone(), self.limits.clone())
            });
            let model = catch_unwind(open)
                .unwrap_or_else(|_| Err(Error::internal("reading the model panicked")));
            last_read.record(stamp, model.as_ref().err(), Instant::now());
            self.metrics.count_reload(model.is_ok());
            let identity = model.map(|model| self.make_current(model));
            drop(last_read);
            match &identity {
                Ok(identity) => tracing::info!("now serving {}", identity.fingerprint),
                Err(error) => tracing::warn!("the old model stays: {error}"),
            }
            identity
        };
        tokio::task::spawn_blocking(reload).await.map_err(Error::damaged)?
    }

    fn make_current(&self, model: Model) -> Identity {
        let identity = model.identity;
        // The old model is freed here, after the lock has been released.
        let _old = std::mem::replace(&mut *self.current.write().unwrap(), model.into());
        self.metrics.set_model(identity);
        identity
    }

    /// Reloads the model when its files change, or checks that it still answers, for as long as the
    /// server runs.
    pub async fn watch(self: Arc<Self>) {
        match *self.source {
            Source::Path(_) => self.reload_on_change().await,
            Source::Store(ref store) => self.clone().follow(store.clone()).await,
            Source::Other { .. } => self.keep_probing().await,
        }
    }

    /// Probes the model regularly. A model in memory cannot stop answering, but one that is scored
    /// elsewhere can. Health checks need no token, so they only read the result, and cannot make
    /// work for a cluster.
    async fn keep_probing(self: Arc<Self>) {
        let [first_pause, longest_pause] = RETRY_PAUSES;
        let (mut pause, mut search_at) = (first_pause, Instant::now());
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let model = self.model();
            let probed = model.clone();
            if tokio::task::spawn_blocking(move || probed.probe()).await.is_err() {
                model.is_answering.store(false, Relaxed);
            }
            if model.is_answering() {
                pause = first_pause;
            } else if Instant::now() >= search_at {
                let this = self.clone();
                let search = tokio::task::spawn_blocking(move || this.replace_by_copy(&model));
                if let Ok(Err(error)) = search.await {
                    tracing::warn!("no stored copy can take the model's place: {error}");
                }
                (search_at, pause) = (Instant::now() + pause, longest_pause.min(2 * pause));
            }
        }
    }

    /// Puts a stored copy with the same bits in the place of a model that has stopped answering.
    fn replace_by_copy(&self, failed: &Arc<Model>) -> Result<()> {
        let fingerprint = failed.identity.fingerprint;
        let Source::Other { open_copy, .. } = &*self.source else { return Ok(()) };
        let Some(scorer) = open_copy(fingerprint)? else { return Ok(()) };
        let limits = self.limits.clone();
        let copy = self.pool.install(move || Model::of(scorer, &limits))?;
        let mut current = self.current.write().unwrap();
        // A reload may have replaced the model meanwhile.
        if Arc::ptr_eq(&current, failed) && copy.identity.fingerprint == fingerprint {
            *current = copy.into();
            drop(current);
            tracing::info!("now serving a stored copy of {fingerprint}");
        }
        Ok(())
    }

    /// Reloads as soon as a store's live model is another than the one that was last read, and some time after each
    /// failure. A listing costs more than a read, so most rounds only look for the next entry.
    async fn follow(self: Arc<Self>, store: ModelStore) {
        let (mut last_entry, mut listed_at, mut has_failed) = (None, Instant::now(), false);
        loop {
            tokio::time::sleep(WATCH_INTERVAL).await;
            let known = last_entry.filter(|_| listed_at.elapsed() < BUCKET_INTERVAL);
            let store = store.clone();
            let look = move || {
                let is_same = known.is_some_and(|it| store.has_entry_after(it) == Ok(false));
                (!is_same).then(|| store.last_entry())
            };
            let Ok(Some(entry)) = tokio::task::spawn_blocking(look).await else { continue };
            (last_entry, listed_at) = (entry.as_ref().ok().map(|it| it.number), Instant::now());
            // One failed look says nothing about the model.
            let is_settled = std::mem::replace(&mut has_failed, entry.is_err()) || entry.is_ok();
            let now = Stamp::Live(LiveOrError(entry.map(|it| it.live.into())));
            if is_settled && self.last_read().is_some_and(|it| it.is_due(&now, Instant::now())) {
                // A failure has been logged and counted.
                let _ = self.clone().reload().await;
            }
        }
    }

    /// Reloads whenever the source has changed and then stayed the same for one interval, and
    /// some time after each failure.
    async fn reload_on_change(self: Arc<Self>) {
        let mut seen = Stamp::Local(FileStamps::new());
        loop {
            let is_in_bucket = matches!(seen, Stamp::InBucket { .. });
            tokio::time::sleep(if is_in_bucket { BUCKET_INTERVAL } else { WATCH_INTERVAL }).await;
            let this = self.clone();
            let in_use =
                self.last_read().filter(|it| it.failure.is_none()).map(|it| it.stamp.clone());
            let Ok(now) = tokio::task::spawn_blocking(move || this.source.stamp(in_use)).await
            else {
                continue;
            };
            let is_due = self.last_read().is_some_and(|it| it.is_due(&now, Instant::now()));
            if is_due && now == seen {
                // A failure has been logged and counted.
                let _ = self.clone().reload().await;
            }
            seen = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_reload_is_tried_again_and_soon_unless_the_model_is_damaged() {
        let (stamp, now) = (Stamp::Local([(1, 2, 3, 4, 5)].into()), Instant::now());
        let mut last = LastRead { stamp: Stamp::Local([].into()), failure: None };
        let mut seconds_after = |error: Option<Error>| {
            last.record(stamp.clone(), error.as_ref(), now);
            (0..1000).find(|&seconds| last.is_due(&stamp, now + Duration::from_secs(seconds)))
        };
        for pause in [1, 2, 4, 8, 16, 20, 20] {
            assert_eq!(seconds_after(Some(Error::new(ErrorKind::Io, "no files"))), Some(pause));
        }
        assert_eq!(seconds_after(Some(Error::damaged("half copied"))), Some(300));
        assert_eq!(seconds_after(None), None);
    }

    #[tokio::test]
    async fn a_reload_that_panics_does_not_stop_the_next() {
        let reads = std::sync::atomic::AtomicU32::new(0);
        let open = move || -> Result<SharedScorer> {
            assert_ne!(reads.fetch_add(1, Relaxed), 1, "a bug in the first reload");
            let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests/format-2/numbers.rmx");
            Ok(Box::new(CompactModel::load(Path::new(path))?))
        };
        let source = Source::Other { open: Box::new(open), open_copy: Box::new(|_| Ok(None)) };
        let pool = Arc::new(Pool::for_batches(1).unwrap());
        let served =
            Served::new(source, AnswerLimits::default(), pool, Arc::new(Metrics::new())).unwrap();
        assert_eq!(served.clone().reload().await.err().unwrap().kind, ErrorKind::Internal);
        assert!(served.reload().await.is_ok());
    }
}
