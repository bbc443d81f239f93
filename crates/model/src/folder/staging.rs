//! Fills a new folder beside its destination, and then puts it in place atomically.

use std::{
    fs::{self, File, TryLockError},
    io::{self, BufWriter, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering},
    },
};

use rotamax_base::{Digest, Error, Hasher, Result};
use rustix::fs::{AtFlags, CWD, RenameFlags, StatxAttributes, StatxFlags, renameat_with, statx};

use super::{CHECKSUMS, ENTRIES, NORMALIZERS, WEIGHTS, at, checksums::Checksums};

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

/// A model's folder that is being written. Nothing appears at the destination until
/// [`Self::commit`].
pub(super) struct Staging {
    durability: Durability,
    destination: PathBuf,
    /// The folder `.NAME.partial`, which holds the new model and briefly the old one. Its name is
    /// fixed, so that the next writer cleans up after one that was killed.
    partial_folder: PathBuf,
    checksums: Arc<Mutex<Checksums>>,
    scratch_files: AtomicU32,
    _lock: File,
}

impl Staging {
    pub fn begin(destination: &Path, durability: Durability) -> Result<Self> {
        let destination = resolve(destination)?;
        check_replaceable(&destination)?;
        let name = destination.file_name().unwrap_or_default().to_string_lossy();
        let partial_folder = destination.with_file_name(format!(".{name}.partial"));
        let _lock = lock_folder(&partial_folder, "writing").map_err(at(&destination))?;
        let (checksums, scratch_files) = Default::default();
        let staging =
            Self { durability, destination, partial_folder, checksums, scratch_files, _lock };
        staging.clear().map_err(at(&staging.destination))?;
        Ok(staging)
    }

    fn clear(&self) -> io::Result<()> {
        self.restore_old()?;
        for leftover in fs::read_dir(&self.partial_folder)? {
            fs::remove_dir_all(leftover?.path())?;
        }
        let new = self.partial_folder.join(NEW);
        [WEIGHTS, NORMALIZERS].iter().try_for_each(|name| fs::create_dir_all(new.join(name)))
    }

    pub fn create(&self, name: &str) -> Result<NewFile> {
        let shown = self.destination.join(name);
        let file = File::create(self.partial_folder.join(NEW).join(name)).map_err(at(&shown))?;
        let entry = Some((self.checksums.clone(), name.to_owned()));
        Ok(NewFile { entry, durability: self.durability, shown, out: Hashed::buffered(file) })
    }

    /// Adds a file whose hash is known, as a hard link to the first of `sources` that can be linked.
    /// Failing that, it copies the last.
    pub fn link(&self, name: &str, sources: &[PathBuf], digest: Digest) -> Result<()> {
        let (path, shown) = (self.partial_folder.join(NEW).join(name), self.destination.join(name));
        if !sources.iter().any(|source| fs::hard_link(source, &path).is_ok()) {
            fs::copy(sources.last().expect("there is a source"), &path).map_err(at(&shown))?;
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
        let path = self.partial_folder.join(NEW).join(format!("scratch-{number}"));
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

    pub fn commit(self) -> Result<()> {
        let checksums = self.checksums.lock().expect("no writer panicked").to_string();
        self.write(CHECKSUMS, &[checksums.as_bytes()])?;
        check_replaceable(&self.destination)?;
        self.swap_in().map_err(at(&self.destination))
    }

    fn swap_in(&self) -> io::Result<()> {
        let (new, sync) = (self.partial_folder.join(NEW), |path: &Path| self.sync(path));
        [new.join(WEIGHTS), new.join(NORMALIZERS), new.clone()].iter().try_for_each(|f| sync(f))?;
        if !self.destination.try_exists()? {
            fs::rename(&new, &self.destination)?;
        } else if renameat_with(CWD, &new, CWD, &self.destination, RenameFlags::EXCHANGE).is_err() {
            // Some file systems, such as NFS, cannot exchange two names. If these two renames are
            // interrupted, `restore_old` undoes the first.
            fs::rename(&self.destination, self.partial_folder.join(OLD))?;
            fs::rename(&new, &self.destination)?;
        }
        self.destination.parent().map_or(Ok(()), sync)?;
        // The folders above may have been made for this model, and a power cut would lose it with
        // them. Errors are ignored, because older ones may be unreadable or unable to sync.
        self.destination.ancestors().skip(2).for_each(|folder| drop(sync(folder)));
        Ok(())
    }

    fn restore_old(&self) -> io::Result<()> {
        let old = self.partial_folder.join(OLD);
        if old.try_exists()? && !self.destination.try_exists()? {
            fs::rename(old, &self.destination)?;
        }
        Ok(())
    }
}

impl Drop for Staging {
    /// Removes an unfinished model, or the one that was replaced. Failing that, the next writer will.
    fn drop(&mut self) {
        let _ = self.restore_old().and_then(|()| fs::remove_dir_all(&self.partial_folder));
    }
}

/// Follows links as far as the path exists, so that a link to a model stays a link and the model
/// is replaced.
pub(super) fn resolve(path: &Path) -> Result<PathBuf> {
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
    let entries = match fs::read_dir(destination) {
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
        entries => entries.map_err(at(destination))?,
    };
    let is_model = destination.join(CHECKSUMS).exists();
    for entry in entries {
        let name = entry.map_err(at(destination))?.file_name();
        if !(is_model && ENTRIES.iter().any(|&known| name == known)) {
            return refuse(format!("it holds `{}`, which is no part of a model", name.display()));
        }
    }
    Ok(())
}

/// Creates and locks a temporary folder that belongs to one model, and returns the handle that holds
/// the lock. If another process has it, the error says that that process is `doing` the model.
pub fn lock_folder(path: &Path, doing: &str) -> Result<File> {
    fs::create_dir_all(path)?;
    let folder = File::open(path)?;
    let busy = || Error::unavailable(format!("another process is {doing} this model"));
    // Where folders cannot be locked at all, it is better to write the model than to refuse.
    if let Err(TryLockError::WouldBlock) = folder.try_lock() {
        return Err(busy());
    }
    // The last owner may have removed the folder between our opening it and locking it.
    let is_current = fs::metadata(path)?.ino() == folder.metadata()?.ino();
    is_current.then_some(folder).ok_or_else(busy)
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
        let out = Hashed::buffered(File::create_new(path).map_err(at(path))?);
        Ok(Self { entry: None, durability: Durability::Unsynced, shown: path.to_owned(), out })
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.out.write_all(bytes).map_err(|error| self.explain(error))
    }

    /// Completes the file, and returns its hash.
    pub fn finish(mut self) -> Result<Digest> {
        self.out.flush().map_err(|error| self.explain(error))?;
        let Hashed { file, hasher } = self.out.get_ref();
        if self.durability == Durability::Synced {
            file.sync_all().map_err(|error| self.explain(error))?;
        }
        let digest = hasher.finish();
        if let Some((checksums, name)) = self.entry {
            checksums.lock().expect("no writer panicked").0.insert(name, digest);
        }
        Ok(digest)
    }

    /// Names this file in an error.
    pub fn explain(&self, error: io::Error) -> Error {
        at(&self.shown)(error)
    }
}

struct Hashed {
    file: File,
    hasher: Hasher,
}

impl Hashed {
    fn buffered(file: File) -> BufWriter<Self> {
        BufWriter::with_capacity(64 << 10, Self { file, hasher: Hasher::default() })
    }
}

impl Write for Hashed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file.write(bytes)?;
        self.hasher.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
