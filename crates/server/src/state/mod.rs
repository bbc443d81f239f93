//! The folder or bucket that `--state` names, which holds a cluster's records and the roster of its keys.
//! Whoever can write there controls the cluster.

mod enrolment;
mod files;
mod keys;

use std::{
    fs,
    hash::{BuildHasher, RandomState},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use rotamax_base::{Digest, Error, ErrorKind, Result, address::usual_spelling, guard};
use rotamax_runtime::{Runtime, async_trait};
use rotamax_sources::{ListedPage, Location};
use rotamax_transport::OwnKey;
use rotamax_worker::{BACKUP_FOLDER, LEASE_FOLDER, LOG_FOLDER, RECORD_FOLDERS, RecordStore};

pub(crate) use self::keys::Keys;
use self::{enrolment::Enrolment, files::Files};

const RECORDS: &str = "records";
const KEYS: &str = "keys";
/// A full state makes room for a record by removing this many parts of backups.
const BACKUPS_DROPPED_AT_ONCE: usize = 16;
/// A store that refuses more replacements than this, while it takes each new file between them, lacks a right.
const REFUSALS_BY_CHANCE: u32 = 2;
const ANYONE_MAY_WRITE: u32 = 0o002;
const STICKY: u32 = 0o1000;

/// A state that has been found safe to use.
#[derive(Clone)]
pub struct State {
    root: Location,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    leases: Files,
    records: Files,
    backups: Files,
    enrolment: OnceLock<Arc<Enrolment>>,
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
                made.map_err(|error| at(Error::inaccessible(error)))?;
                guard::sync_folders_above(inner);
                check_closed(inner, folder).map_err(at)?;
            }
        }
        Ok(Self { root, shared: Arc::default() })
    }

    /// Returns where it is. Callers may keep files of their own at its top.
    pub fn location(&self) -> &Location {
        &self.root
    }

    /// Fails unless the store refuses to create a file twice, and lets one be replaced, as a lease must be.
    pub fn check_writes(&self) -> Result<()> {
        self.root.check_conditions()?;
        let mut refusals = 0;
        loop {
            let name = format!("check-{:x}", RandomState::new().hash_one(()));
            let probe = self.records(LEASE_FOLDER).join(&name);
            probe.write(&[])?;
            let replaced = probe.write(&[]);
            _ = probe.delete();
            match replaced {
                Err(error) if error.kind.blames_input() && refusals == REFUSALS_BY_CHANCE => {
                    return Err(Error::bad_input(format!(
                        "the state's files can be made but not replaced, which in Google's store takes \
                         storage.objects.delete: {error}"
                    )));
                }
                Err(error) if error.kind.blames_input() => refusals += 1,
                replaced => return replaced,
            }
        }
    }

    /// Returns whether any node has written a record here.
    pub fn has_records(&self) -> Result<bool> {
        Ok(!self.records(LOG_FOLDER).list()?.is_empty())
    }

    /// Makes a key for this process of the run with this id, and admits it by writing its certificate to the state.
    /// From then on, the process writes no record or backup once that file has gone. Call it only once.
    pub fn enrol(&self, run: Digest) -> Result<OwnKey> {
        let keys = Keys::new(self.root.join(KEYS));
        let key = OwnKey::generate(run, Arc::new(keys.clone()))?;
        let (digest, certificate) = key.certificate();
        let file = keys.file_of(digest);
        file.write(certificate.as_bytes())?;
        keys.admit(&[digest]);
        let enrolment = Arc::new(Enrolment::new(Digest::of(&run.0), keys, file));
        assert!(self.shared.enrolment.set(enrolment).is_ok(), "a process enrols once");
        Ok(key)
    }

    /// If the process has enrolled in a run, starts what that needs on the node's runtime. Returns a hash of the run's
    /// id, and its keys.
    pub(crate) fn start(&self, runtime: &Arc<dyn Runtime>) -> Option<(Digest, Keys)> {
        let enrolment = self.shared.enrolment.get()?;
        enrolment.keys.start(runtime.clone());
        runtime.spawn_boxed(Box::pin(enrolment.clone().keep_ticking()));
        Some((enrolment.run, enrolment.keys.clone()))
    }

    fn records(&self, folder: &str) -> Location {
        self.root.join(RECORDS).join(folder)
    }

    fn files(&self, folder: &str) -> &Files {
        match folder {
            LEASE_FOLDER => &self.shared.leases,
            BACKUP_FOLDER => &self.shared.backups,
            _ => &self.shared.records,
        }
    }

    /// Makes a request, and notes if it fails or is given up. The state may then have been out of sight.
    async fn request<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        struct Unanswered<'a>(Option<&'a Arc<Enrolment>>);
        impl Drop for Unanswered<'_> {
            fn drop(&mut self) {
                self.0.inspect(|it| it.doubt());
            }
        }
        let mut unanswered = Unanswered(self.shared.enrolment.get());
        request.await.inspect(|_| unanswered.0 = None)
    }

    /// Makes a request that changes something in `folder`.
    async fn change<T>(&self, folder: &str, request: impl Future<Output = Result<T>>) -> Result<T> {
        let files = self.files(folder);
        if let Some(enrolment) = self.shared.enrolment.get() {
            enrolment.check(files).await?;
        }
        let answer = self.request(request).await;
        // Backups only save time, and without a record nobody can lead. The caller tries again.
        if folder != BACKUP_FOLDER
            && answer.as_ref().is_err_and(|it| it.kind == ErrorKind::NoCapacity)
        {
            let backups = self.records(BACKUP_FOLDER);
            let mut parts = files.list(backups.clone(), String::new(), None).await?.objects;
            parts.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
            let largest = parts.into_iter().take(BACKUPS_DROPPED_AT_ONCE).map(|(name, _)| name);
            files.delete(backups, largest.collect()).await?;
        }
        answer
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
        self.request(self.files(folder).read(self.records(folder).join(name))).await
    }

    async fn list(&self, folder: &str, after: &str, token: Option<String>) -> Result<ListedPage> {
        let list = self.files(folder).list(self.records(folder), after.to_owned(), token);
        let page = self.request(list).await?;
        if folder == LOG_FOLDER && page.objects.is_empty() {
            self.shared.enrolment.get().inspect(|it| it.doubt());
        }
        Ok(page)
    }

    async fn create(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<bool> {
        self.change(folder, self.files(folder).create(self.records(folder).join(name), bytes)).await
    }

    async fn write(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.change(folder, self.files(folder).write(self.records(folder).join(name), bytes)).await
    }

    async fn delete(&self, folder: &str, names: Vec<String>) -> Result<()> {
        self.change(folder, self.files(folder).delete(self.records(folder), names)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_process_writes_nothing_once_its_key_has_gone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state");
        let old = State::open(&path, &[]).unwrap();
        old.enrol(Digest::of(b"old")).unwrap();
        assert_eq!(old.create(LOG_FOLDER, "1", Vec::new()).await, Ok(true));
        fs::remove_dir_all(&path).unwrap();
        old.read(LOG_FOLDER, "1").await.unwrap_err();
        let new = State::open(&path, &[]).unwrap();
        new.enrol(Digest::of(b"new")).unwrap();
        old.create(LOG_FOLDER, "2", Vec::new()).await.unwrap_err();
        old.write(BACKUP_FOLDER, "part", Vec::new()).await.unwrap_err();
        assert_eq!(new.location().join(RECORDS).list(), Ok(Vec::new()));
    }
}
