//! Fills a new folder beside its destination, and then puts it in place atomically. A model for a
//! bucket is filled in `$TMPDIR`, and then uploaded.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering},
    },
};

use rotamax_base::{
    Digest, Error, Hasher, Result, address,
    guard::{self, Occupant, WorkFolder},
};
use rotamax_sources::Upload;
use rustix::fs::{AtFlags, CWD, RenameFlags, StatxAttributes, StatxFlags, renameat_with, statx};

use super::{
    CHECKSUMS, NORMALIZERS, WEIGHTS, at,
    checksums::Checksums,
    commit::Commit,
    in_bucket::{InBucket, NewGeneration},
    own_files::own_files,
    progress::note_moved,
    stretches::Cutter,
};

pub(super) const PARTIAL: &str = "partial";
const NEW: &str = "new";
const OLD: &str = "old";

/// Whether new files are made safe from a power cut before they count as written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// They are synced.
    Synced,
    /// A power cut may damage them, which their hashes will show.
    Unsynced,
}

/// Whose draft of a model it is.
#[derive(Clone, Copy)]
pub struct DraftOwner<'a> {
    /// Marks its work folder, so that [another process](super::ModelWriter::other_writer) of that owner can tell.
    pub id: Digest,
    /// Takes the place of `$TMPDIR`.
    pub scratch: &'a Path,
}

/// Where a [`Staging`] puts its folder.
enum Place {
    /// The user chose the destination, and so may keep other files there.
    Users,
    WorkFolder,
    /// The destination is then only a name for errors of the local disk.
    Bucket(InBucket),
}

/// A model's folder that is being written. Nothing appears at the destination until
/// [`Self::commit`].
pub(super) struct Staging {
    durability: Durability,
    destination: PathBuf,
    place: Place,
    /// The folder `.NAME.partial`, which holds the new model and briefly the old one.
    work: WorkFolder,
    checksums: Arc<Mutex<Checksums>>,
    scratch_files: AtomicU32,
    /// In a bucket, the generation to which other processes are delivering files, and those that they have.
    shared: Option<(NewGeneration, BTreeSet<String>)>,
}

impl Staging {
    pub fn begin(destination: &Path, durability: Durability) -> Result<Self> {
        Self::begin_for(destination, durability, None)
    }

    pub fn begin_for(
        destination: &Path,
        durability: Durability,
        owner: Option<DraftOwner>,
    ) -> Result<Self> {
        if let Some(bucket) = InBucket::at(destination) {
            let (shown, work) = match owner {
                // A draft's destination is checked when it is shared.
                Some(owner) => (owner.scratch.to_owned(), WorkFolder::temporary_in(owner.scratch)?),
                None => {
                    bucket.check_destination()?;
                    (local_stand_in(destination), WorkFolder::temporary()?)
                }
            };
            return Self::in_folder(work, shown, Durability::Unsynced, Place::Bucket(bucket));
        }
        let destination = resolve(destination)?;
        fs::create_dir_all(destination.parent().unwrap_or(&destination))
            .map_err(at(&destination))?;
        check_replaceable(&destination)?;
        Self::new(destination, durability, Place::Users, owner.map(|it| it.id))
    }

    /// Like [`Self::begin`], for a destination in one of rotamax's own work folders. It takes the
    /// path as it is, and replaces whatever is there, however a power cut has left it.
    pub fn begin_in_work_folder(destination: PathBuf, durability: Durability) -> Result<Self> {
        Self::new(destination, durability, Place::WorkFolder, None)
    }

    fn new(
        destination: PathBuf,
        durability: Durability,
        place: Place,
        owner: Option<Digest>,
    ) -> Result<Self> {
        let work = WorkFolder::beside_for(
            &destination,
            PARTIAL,
            |name| [NEW, OLD].contains(&name),
            owner,
        )?;
        Self::in_folder(work, destination, durability, place)
    }

    fn in_folder(
        work: WorkFolder,
        destination: PathBuf,
        durability: Durability,
        place: Place,
    ) -> Result<Self> {
        let (checksums, scratch_files, shared) = Default::default();
        let staging =
            Self { durability, destination, place, work, checksums, scratch_files, shared };
        staging.clear().map_err(staging.at(&staging.destination))?;
        Ok(staging)
    }

    fn clear(&self) -> io::Result<()> {
        self.restore_old()?;
        self.work.remove_all_but(|_| false)?;
        let new = self.work.path().join(NEW);
        ["", WEIGHTS, NORMALIZERS].iter().try_for_each(|name| fs::create_dir(new.join(name)))
    }

    pub fn create(&self, name: &str) -> Result<NewFile> {
        self.creator()(name).map_err(|error| self.explain(error))
    }

    /// Returns what does the work of [`Self::create`], for a writer that cannot borrow this.
    pub fn creator(&self) -> impl Fn(&str) -> Result<NewFile> + Send + use<> {
        let (folder, destination) = (self.work.path().join(NEW), self.destination.clone());
        let (checksums, durability) = (self.checksums.clone(), self.durability);
        move |name| {
            let shown = destination.join(name);
            let file = File::create(folder.join(name)).map_err(at(&shown))?;
            let entry = Some((checksums.clone(), name.to_owned()));
            Ok(NewFile { entry, ..NewFile::to(Sink::Disk(file), durability, shown) })
        }
    }

    /// Says why an error has come, if another process has taken the work folder.
    pub fn explain(&self, error: Error) -> Error {
        self.work.explain(error)
    }

    /// Fails if it is bound for a bucket to which this process may not write.
    pub fn check_writable(&self) -> Result<()> {
        let Place::Bucket(bucket) = &self.place else { return Ok(()) };
        bucket.check_writable()
    }

    /// Lets other processes deliver files, and returns the name under which they do. That is the generation's
    /// in a bucket, and the work folder's on a disk.
    pub fn share(&mut self) -> Result<String> {
        let Place::Bucket(bucket) = &self.place else { return Ok(self.work.name()) };
        Ok(self.shared.insert((bucket.begin()?, BTreeSet::new())).0.name.clone())
    }

    /// See [`super::OpenDraft::renew`]. On a disk, the work folder's lock keeps other writers out.
    pub fn renew(&mut self, delivered: &[String]) -> Result<bool> {
        match (&self.place, &mut self.shared) {
            (Place::Bucket(bucket), Some((generation, _))) => bucket.renew(generation, delivered),
            _ => Ok(true),
        }
    }

    /// Adds a file that another process has delivered, and has read back.
    pub fn adopt(&mut self, name: &str, digest: Digest) -> Result<()> {
        match &mut self.shared {
            Some((_, delivered)) => _ = delivered.insert(name.to_owned()),
            None => {
                let (work, shown) = (self.work.path(), self.destination.join(name));
                let moved = fs::rename(delivery_path(&self.work, name), work.join(NEW).join(name));
                moved.map_err(self.at(&shown))?;
            }
        }
        self.checksums.lock().expect("no writer panicked").0.insert(name.to_owned(), digest);
        Ok(())
    }

    /// Opens a file that has been finished, to read it.
    pub fn open(&self, name: &str) -> Result<File> {
        File::open(self.work.path().join(NEW).join(name)).map_err(at(&self.destination.join(name)))
    }

    /// Adds a file whose hash is known, as a hard link to the first of `sources` that can be linked.
    /// Failing that, it copies the last.
    pub fn link(&self, name: &str, sources: &[PathBuf], digest: Digest) -> Result<()> {
        let (path, shown) = (self.work.path().join(NEW).join(name), self.destination.join(name));
        if !sources.iter().any(|source| fs::hard_link(source, &path).is_ok()) {
            fs::copy(sources.last().expect("there is a source"), &path).map_err(self.at(&shown))?;
        }
        self.sync(&path).map_err(at(&shown))?;
        self.checksums.lock().expect("no writer panicked").0.insert(name.to_owned(), digest);
        Ok(())
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        match self.durability {
            Durability::Synced => File::open(path)?.sync_all(),
            Durability::Unsynced => Ok(()),
        }
    }

    /// Creates a file on the same disk that has no name, and so disappears when it is closed.
    pub fn scratch_file(&self) -> io::Result<File> {
        let number = self.scratch_files.fetch_add(1, Ordering::Relaxed);
        let path = self.work.path().join(NEW).join(format!("scratch-{number}"));
        let file = File::options().read(true).write(true).create_new(true).open(&path)?;
        fs::remove_file(path).map(|()| file)
    }

    pub fn write(&self, name: &str, parts: &[&[u8]]) -> Result<()> {
        let mut file = self.create(name)?;
        parts.iter().try_for_each(|part| file.write(part))?;
        file.finish().map(drop)
    }

    pub fn has(&self, name: &str) -> bool {
        self.checksums.lock().expect("no writer panicked").0.contains_key(name)
    }

    /// Puts the folder in place, if `read_back` accepts it where it has been filled.
    pub fn commit(self, read_back: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        self.commit_with(read_back, Commit::PLAIN)
    }

    pub fn commit_with(
        mut self,
        read_back: impl FnOnce(&Path) -> Result<()>,
        commit: Commit,
    ) -> Result<()> {
        let checksums = self.checksums.lock().expect("no writer panicked").to_string();
        self.write(CHECKSUMS, &[checksums.as_bytes()])?;
        read_back(&self.work.path().join(NEW)).map_err(|error| {
            Error::internal(format!(
                "the model is not saved, as it could not be read back: {error}"
            ))
        })?;
        match &self.place {
            Place::Users => check_replaceable(&self.destination)?,
            Place::WorkFolder => {}
            Place::Bucket(bucket) => {
                let checksums = self.checksums.lock().expect("no writer panicked");
                let new = self.work.path().join(NEW);
                let Some((generation, delivered)) = self.shared.take() else {
                    return bucket.publish(&new, &checksums, commit);
                };
                let is_published =
                    bucket.try_to_publish(generation, (&new, &checksums), &delivered, commit)?;
                return is_published.then_some(()).ok_or_else(|| bucket.contended());
            }
        }
        // No other writer can come between, except by taking the work folder away.
        (commit.last_check)()?;
        self.copy_access().and_then(|()| self.swap_in()).map_err(self.at(&self.destination))?;
        (commit.when_in_place)();
        Ok(())
    }

    /// Opens each new file to the users who could read the one that it replaces. A file with a new
    /// name follows the old list of checksums.
    fn copy_access(&self) -> io::Result<()> {
        if !self.destination.exists() || guard::is_planted(&self.destination) {
            let new = File::open(self.work.path().join(NEW))?;
            return guard::copy_access(&self.destination, &new);
        }
        let checksums = self.checksums.lock().expect("no writer panicked");
        for name in checksums.0.keys().map(String::as_str).chain([WEIGHTS, NORMALIZERS, ""]) {
            let old = Some(self.destination.join(name)).filter(|old| old.exists());
            let new = File::open(self.work.path().join(NEW).join(name))?;
            guard::copy_access(&old.unwrap_or(self.destination.join(CHECKSUMS)), &new)?;
        }
        Ok(())
    }

    fn at<'a>(&'a self, shown: &'a Path) -> impl Fn(io::Error) -> Error + 'a {
        move |error| self.work.explain(at(shown)(error))
    }

    fn swap_in(&self) -> io::Result<()> {
        let (new, sync) = (self.work.path().join(NEW), |path: &Path| self.sync(path));
        [new.join(WEIGHTS), new.join(NORMALIZERS), new.clone()].iter().try_for_each(|f| sync(f))?;
        if !self.destination.try_exists()? {
            fs::rename(&new, &self.destination)?;
        } else if renameat_with(CWD, &new, CWD, &self.destination, RenameFlags::EXCHANGE).is_err() {
            // Some file systems, such as NFS, cannot exchange two names. If these two renames are
            // interrupted, `restore_old` undoes the first.
            fs::rename(&self.destination, self.work.path().join(OLD))?;
            fs::rename(&new, &self.destination)?;
        }
        let folder = self.destination.parent().unwrap_or(&self.destination);
        sync(folder)?;
        if self.durability == Durability::Synced {
            guard::sync_folders_above(folder);
        }
        Ok(())
    }

    fn restore_old(&self) -> io::Result<()> {
        let old = self.work.path().join(OLD);
        if old.try_exists()? && !self.destination.try_exists()? {
            fs::rename(old, &self.destination)?;
        }
        Ok(())
    }
}

impl Drop for Staging {
    /// Removes an unfinished model, or the one that was replaced. Failing that, the next writer will.
    fn drop(&mut self) {
        if self.restore_old().is_err() {
            self.work.keep();
        }
        if let (Place::Bucket(bucket), Some((generation, _))) = (&self.place, &self.shared) {
            bucket.abandon(generation);
        }
    }
}

/// Where in a work folder another process delivers a file. It is outside the new model, and repeats the folder's
/// name, so a late process does no harm even if its machine still finds the folder under a former name.
pub(super) fn delivery_path(work: &WorkFolder, file: &str) -> PathBuf {
    work.path().join(format!("{}-{}", work.name(), file.replace('/', "-")))
}

/// Returns `destination` itself if it is local. For an address, returns a path in `$TMPDIR` that is
/// the same in every run.
pub(super) fn local_stand_in(destination: &Path) -> PathBuf {
    let Some(address) = address::in_bucket(destination) else { return destination.to_owned() };
    // Two stores may have buckets of the same name.
    let store = ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_PROFILE"];
    let mut place = format!("{:?} {}", store.map(std::env::var_os), address.trim_end_matches('/'));
    place.extend(
        std::env::var("AZURE_STORAGE_ACCOUNT_NAME").ok().filter(|_| address.starts_with("az")),
    );
    let name = Digest::of(place.as_bytes()).short();
    std::env::temp_dir().join(format!("rotamax-s3-{name}"))
}

/// Follows links as far as the path exists, so that a link to a model stays a link and the model
/// is replaced.
pub(super) fn resolve(path: &Path) -> Result<PathBuf> {
    if address::in_bucket(path).is_some() {
        return Ok(path.to_owned());
    }
    guard::follow_links(path)?;
    let path = std::path::absolute(path).map_err(at(path))?;
    let resolved = path.ancestors().find_map(|existing| {
        let mut resolved = fs::canonicalize(existing).ok()?;
        resolved.extend(path.strip_prefix(existing).ok()?);
        Some(resolved)
    });
    Ok(resolved.unwrap_or(path))
}

/// Returns whether `path` is a mount point, which no rename can move. A container's `--volume`
/// makes one.
fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|about| about.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Fails unless `destination` is missing, empty or a model, because replacing a folder deletes what
/// it held.
pub(super) fn check_replaceable(destination: &Path) -> Result<()> {
    let refuse = |problem: String| {
        Err(Error::bad_input(format!("{problem}; choose another folder")).at(destination.display()))
    };
    match fs::read_dir(destination) {
        Ok(_) if is_mount_point(destination) => {
            return refuse("it is a mount point, so a model can only go inside it".to_owned());
        }
        Err(_) if destination.is_symlink() && !destination.exists() => {
            return refuse("it is a link to nothing".to_owned());
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => {
            return refuse("it is not a folder".to_owned());
        }
        entries => drop(entries.map_err(at(destination))?),
    }
    let is_model = destination.join(CHECKSUMS).exists();
    let own = own_files(destination);
    let mut folders = vec![PathBuf::new()];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(destination.join(&folder)).map_err(at(destination))? {
            let entry = entry.map_err(at(destination))?;
            let (name, kind) = (folder.join(entry.file_name()), entry.file_type()?);
            let is_subfolder = [WEIGHTS, NORMALIZERS].iter().any(|it| name == Path::new(it));
            if is_model && is_subfolder && kind.is_dir() {
                folders.push(name);
            } else if is_model && own.is_empty() {
                return refuse(
                    "it has no model's manifest or checksums that can be read, so nothing shows \
                     whose its files are. If it is a damaged model, remove it"
                        .to_owned(),
                );
            } else if !is_model
                || kind.is_dir()
                || !(own.contains(&*name.to_string_lossy()) || is_subfolder && kind.is_symlink())
            {
                return refuse(format!(
                    "it holds `{}`, which is no part of a model",
                    name.display()
                ));
            }
        }
    }
    Ok(())
}

/// Fails if a model could not be written to `destination`, as far as that can be known in advance.
pub(super) fn check_destination(destination: &Path) -> Result<()> {
    if let Some(bucket) = InBucket::at(destination) {
        return bucket.check_destination();
    }
    WorkFolder::check_beside(&resolve(destination)?, PARTIAL)?;
    check_replaceable(destination)
}

/// See [`super::ModelWriter::other_writer`]. Writers to a bucket do not wait for each other.
pub(super) fn other_writer(destination: &Path, owner: Digest) -> Result<Option<Occupant>> {
    match InBucket::at(destination) {
        Some(_) => Ok(None),
        None => Ok(WorkFolder::occupant_beside(&resolve(destination)?, PARTIAL, owner)),
    }
}

/// See [`super::ModelWriter::unseat_other_writer`].
pub(super) fn unseat_other_writer(destination: &Path) -> Result<()> {
    match InBucket::at(destination) {
        Some(_) => Ok(()),
        None => WorkFolder::unseat_beside(&resolve(destination)?, PARTIAL),
    }
}

/// A file that is hashed as it is written, and counts once it is finished.
pub(super) struct NewFile {
    /// The list of the [`Staging`] that it is in, if any, and its name there.
    entry: Option<(Arc<Mutex<Checksums>>, String)>,
    durability: Durability,
    /// Its path once the folder is in place.
    shown: PathBuf,
    out: BufWriter<Hashed>,
}

impl NewFile {
    /// Creates a file outside any [`Staging`]. It must not exist, since a model may have a hard
    /// link to an old one.
    pub fn alone(path: &Path) -> Result<Self> {
        let file = File::create_new(path).map_err(at(path))?;
        Ok(Self::to(Sink::Disk(file), Durability::Unsynced, path.to_owned()))
    }

    /// Begins a file outside any [`Staging`], which errors call `shown`.
    pub fn to(sink: Sink, durability: Durability, shown: PathBuf) -> Self {
        Self { entry: None, durability, shown, out: Hashed::buffered(sink) }
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.out.write_all(bytes).map_err(|error| self.explain(error))
    }

    /// Completes the file, and returns its hash.
    pub fn finish(self) -> Result<Digest> {
        self.close().map(|it| it.0)
    }

    /// Like [`Self::finish`], but the caller syncs the file.
    pub fn finish_unsynced(self) -> Result<(Digest, Unsynced)> {
        self.close_unsynced().map(|(digest, _, file)| (digest, file))
    }

    /// Like [`Self::finish`], and gives back the [`Cutter`] of its [`Sink`].
    pub fn close(self) -> Result<(Digest, Option<Cutter>)> {
        let (digest, cutter, file) = self.close_unsynced()?;
        file.sync().map(|()| (digest, cutter))
    }

    fn close_unsynced(mut self) -> Result<(Digest, Option<Cutter>, Unsynced)> {
        self.out.flush().map_err(|error| self.explain(error))?;
        let (Hashed { sink, hasher }, _) = self.out.into_parts();
        let (cutter, file) = match sink {
            Sink::Disk(_) if self.durability == Durability::Unsynced => (None, None),
            Sink::Disk(file) => (None, Some((file, self.shown))),
            Sink::Bucket(upload, cutter) => (upload.finish().map(|()| cutter.map(|it| *it))?, None),
        };
        let digest = hasher.finish();
        if let Some((checksums, name)) = self.entry {
            checksums.lock().expect("no writer panicked").0.insert(name, digest);
        }
        Ok((digest, cutter, Unsynced(file)))
    }

    /// Names this file in an error.
    pub fn explain(&self, error: io::Error) -> Error {
        error.downcast().unwrap_or_else(at(&self.shown))
    }
}

/// A finished file that may have yet to reach its disk.
#[must_use]
pub(super) struct Unsynced(Option<(File, PathBuf)>);

impl Unsynced {
    pub fn sync(self) -> Result<()> {
        self.0.map_or(Ok(()), |(file, shown)| file.sync_all().map_err(at(&shown)))
    }
}

/// Where the bytes of a [`NewFile`] go.
pub(super) enum Sink {
    Disk(File),
    Bucket(Box<Upload>, Option<Box<Cutter>>),
}

struct Hashed {
    sink: Sink,
    hasher: Hasher,
}

impl Hashed {
    fn buffered(sink: Sink) -> BufWriter<Self> {
        BufWriter::with_capacity(64 << 10, Self { sink, hasher: Hasher::default() })
    }
}

impl Write for Hashed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = match &mut self.sink {
            Sink::Disk(file) => file.write(bytes)?,
            Sink::Bucket(upload, cutter) => {
                cutter.iter_mut().for_each(|it| it.update(bytes));
                upload.write(bytes).map(|()| bytes.len()).map_err(io::Error::other)?
            }
        };
        self.hasher.update(&bytes[..written]);
        note_moved(written);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
