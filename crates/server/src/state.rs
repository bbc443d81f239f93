//! The folder or bucket that `--state` names, which holds a cluster's records and the roster of its keys.
//! Whoever can write there controls the cluster.

use std::{
    collections::HashSet,
    fs,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{Digest, Error, Result, address::usual_spelling, guard};
use rotamax_runtime::{STACK_BYTES, async_trait};
use rotamax_sources::{Creation, Location};
use rotamax_transport::{OwnKey, Roster};
use rotamax_worker::{BACKUP_FOLDER, LOG_FOLDER, RECORD_FOLDERS, RecordStore};
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, sleep_until},
};

const RECORDS: &str = "records";
const KEYS: &str = "keys";
/// A request keeps its thread until the store answers, even if its caller has given up.
const MOST_REQUESTS: usize = 32;
/// Unknown callers make a node list the keys at most this often.
const LISTING_PAUSE: Duration = Duration::from_millis(200);
const ANYONE_MAY_WRITE: u32 = 0o002;
const STICKY: u32 = 0o1000;

/// A state that has been found safe to use.
#[derive(Clone)]
pub struct State {
    root: Location,
    requests: Arc<Semaphore>,
}

impl State {
    /// Makes the state's folders if they are missing. It fails if anyone may write there, or if it overlaps one
    /// of the paths in `apart`, each of which comes with its option. It makes no request to a bucket.
    pub fn open(path: &Path, apart: &[(&str, &Path)]) -> Result<Self> {
        let at = |error: Error| error.at(format!("--state {}", path.display()));
        let real = real_path(path).map_err(at)?;
        for (option, other) in apart {
            let theirs = real_path(other)?;
            let [ours, theirs] =
                [&real, &theirs].map(|it| PathBuf::from(usual_spelling(&it.to_string_lossy())));
            if ours.starts_with(&theirs) || theirs.starts_with(&ours) {
                return Err(at(Error::bad_input(format!(
                    "it overlaps {option} {}; give the state a place of its own",
                    other.display()
                ))));
            }
        }
        let root = Location::new(&real)?;
        if let Some(folder) = root.local_path() {
            let inner = RECORD_FOLDERS.iter().chain([&BACKUP_FOLDER]);
            let inner = Vec::from_iter(inner.map(|it| folder.join(RECORDS).join(it)));
            check_closed(folder, folder).map_err(at)?;
            for inner in inner.iter().chain([&folder.join(KEYS)]) {
                let made = fs::DirBuilder::new().recursive(true).mode(0o770).create(inner);
                made.map_err(|error| at(Error::bad_input(error)))?;
                guard::sync_folders_above(inner);
                check_closed(inner, folder).map_err(at)?;
            }
        }
        Ok(Self { root, requests: Arc::new(Semaphore::new(MOST_REQUESTS)) })
    }

    /// Returns where it is. Callers may keep files of their own at its top.
    pub fn location(&self) -> &Location {
        &self.root
    }

    /// Returns whether any node has written a record here.
    pub fn has_records(&self) -> Result<bool> {
        Ok(!self.records(LOG_FOLDER).list()?.is_empty())
    }

    /// Makes a key for this process, and admits it by writing its certificate to the state. See
    /// [`OwnKey::generate`] for `cluster`.
    pub fn enrol(&self, cluster: Digest) -> Result<OwnKey> {
        let (listed, listed_at) = Default::default();
        let keys = Keys { state: self.clone(), listed, listed_at };
        let key = OwnKey::generate(cluster, Arc::new(keys))?;
        let (digest, certificate) = key.certificate();
        self.root.join(KEYS).join(&digest.to_string()).write(certificate.as_bytes())?;
        Ok(key)
    }

    fn records(&self, folder: &str) -> Location {
        self.root.join(RECORDS).join(folder)
    }

    /// Makes a request on a thread of its own, where no arithmetic can delay it.
    async fn request<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.requests.clone().acquire_owned().await.expect("it is never closed");
        let (answer, answered) = oneshot::channel();
        std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
            let _ = answer.send(work());
            drop(permit);
        })?;
        // Whatever the store says may pass, as expired credentials or a full disk do.
        answered.await.map_err(Error::unavailable)?.map_err(Error::unavailable)
    }
}

/// Returns an address as it is, and a path without its links. The path need not exist.
fn real_path(path: &Path) -> Result<PathBuf> {
    if rotamax_base::address::is_address(path) {
        return Ok(path.to_owned());
    }
    let mut real = PathBuf::new();
    for name in &std::path::absolute(path)? {
        if name == ".." {
            real.pop();
        } else {
            real = guard::follow_links(&real.join(name))?;
            real = real.canonicalize().unwrap_or(real);
        }
    }
    Ok(real)
}

/// Fails if any user could write in the folder, or could have put one of their own in its place. A folder
/// such as `/tmp` may be above the `state`, because it lets nobody replace another's folder.
fn check_closed(folder: &Path, state: &Path) -> Result<()> {
    // SAFETY: `geteuid` takes no pointer.
    let mut trusted = [0, unsafe { libc::geteuid() }].to_vec();
    trusted.extend(fs::metadata("/").map(|it| it.uid()));
    let mut is_below_foreign = false;
    for above in folder.ancestors() {
        let Ok(about) = fs::metadata(above) else { continue };
        let is_guarded =
            about.mode() & STICKY != 0 && !above.starts_with(state) && !is_below_foreign;
        if about.mode() & ANYONE_MAY_WRITE != 0 && !is_guarded {
            return Err(Error::bad_input(format!(
                "anyone may write in {}, and could so join the cluster; use a folder that only you \
                 or your group may write",
                above.display()
            )));
        }
        is_below_foreign = !trusted.contains(&about.uid());
    }
    Ok(())
}

#[async_trait]
impl RecordStore for State {
    async fn read(&self, folder: &str, name: &str) -> Result<Option<Vec<u8>>> {
        let file = self.records(folder).join(name);
        self.request(move || file.read()).await
    }

    async fn list(&self, folder: &str, after: &str) -> Result<Vec<String>> {
        let (folder, after) = (self.records(folder), after.to_owned());
        self.request(move || folder.list_after(&after)).await
    }

    async fn create(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<bool> {
        let file = self.records(folder).join(name);
        match self.request(move || file.create(&bytes)).await? {
            Creation::Created => Ok(true),
            Creation::Exists => Ok(false),
            Creation::Unknown(error) => Err(Error::unavailable(error)),
        }
    }

    async fn write(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<()> {
        let file = self.records(folder).join(name);
        self.request(move || file.write(&bytes)).await
    }

    async fn delete(&self, folder: &str, names: Vec<String>) -> Result<()> {
        let files = Vec::from_iter(names.iter().map(|name| self.records(folder).join(name)));
        self.request(move || Location::delete_all(&files)).await
    }
}

/// The certificates in the state. Each is named by its hash, so one listing gives a thousand of them.
struct Keys {
    state: State,
    listed: Mutex<HashSet<Digest>>,
    /// When the last listing that succeeded began. It is locked during a listing, which serves all who wait.
    listed_at: tokio::sync::Mutex<Option<Instant>>,
}

#[async_trait]
impl Roster for Keys {
    async fn lists(&self, certificate: Digest) -> Result<bool> {
        let (asked_at, is_listed) =
            (Instant::now(), || self.listed.lock().unwrap().contains(&certificate));
        if is_listed() {
            return Ok(true);
        }
        let mut listed_at = self.listed_at.lock().await;
        if !is_listed() && listed_at.is_none_or(|at| at < asked_at) {
            sleep_until(listed_at.map_or(asked_at, |at| at + LISTING_PAUSE)).await;
            let (began, keys) = (Instant::now(), self.state.root.join(KEYS));
            let names = self.state.request(move || keys.list()).await?;
            *self.listed.lock().unwrap() = names.iter().filter_map(|it| it.parse().ok()).collect();
            *listed_at = Some(began);
        }
        Ok(is_listed())
    }
}
