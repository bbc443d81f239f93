//! A file or a folder, on a disk or in a bucket, and what can be done with it in both.
//!
//! - A file appears whole or not at all, and survives a loss of power once its call has returned.
//! - A place that cannot be read is an error, and is never empty. So only [`Location::make_folder`] makes
//!   folders: where a volume is not mounted, nothing is found missing and nothing is written.
//!
//! Every call blocks, and is for files that fit in memory.

use std::{
    fmt,
    fs::{self, File, Permissions},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use rotamax_base::{Error, Result, address, guard, interruption};
use tempfile::NamedTempFile;

use super::cloud::{
    bucket::Key,
    strict::{self, Creation},
};

/// The names of files that are still being written begin so, and are never listed.
const UNFINISHED: &str = ".rotamax-unfinished-";
/// [`Location::claim`] pauses for this many milliseconds before each further attempt.
const PAUSES_BEFORE_ATTEMPTS: [u64; 10] = [50, 100, 200, 400, 800, 1600, 3200, 8000, 8000, 8000];

/// The place of a file or a folder, which need not exist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location(Kind);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Kind {
    Disk(PathBuf),
    /// An address without a slash at its end.
    Bucket(String),
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.path().display().fmt(formatter)
    }
}

impl Location {
    /// Takes a path or an address, and looks at nothing. Fails for an address of an unknown kind.
    pub fn new(name: impl AsRef<Path>) -> Result<Self> {
        let name = name.as_ref();
        address::check_supported(name)?;
        Ok(Self(match address::in_bucket(name) {
            Some(address)
                if address::BucketAddress::parse(address)
                    .is_some_and(|it| it.bucket.is_empty()) =>
            {
                return Err(Error::bad_input("the address names no bucket").at(address));
            }
            Some(address) => Kind::Bucket(address.trim_end_matches('/').to_owned()),
            None => Kind::Disk(name.to_owned()),
        }))
    }

    /// Returns the place of `name` in this folder. The name may have slashes.
    #[must_use]
    pub fn join(&self, name: &str) -> Self {
        Self(match &self.0 {
            Kind::Disk(path) => Kind::Disk(path.join(name)),
            Kind::Bucket(address) => Kind::Bucket(format!("{address}/{name}")),
        })
    }

    /// The path or the address, as the readers of data and models take it.
    pub fn path(&self) -> &Path {
        match &self.0 {
            Kind::Disk(path) => path,
            Kind::Bucket(address) => address.as_ref(),
        }
    }

    /// The path, unless this is in a bucket.
    pub fn local_path(&self) -> Option<&Path> {
        matches!(self.0, Kind::Disk(_)).then(|| self.path())
    }

    fn explain(&self, error: io::Error) -> Error {
        Error::from(error).at(self)
    }

    /// Makes this folder and those above it. A bucket needs none, but must have no object of that name, which
    /// readers would take in the folder's place.
    pub fn make_folder(&self) -> Result<()> {
        match &self.0 {
            Kind::Disk(path) => guard::create_folders(path).map_err(|it| self.explain(it)),
            // A whole bucket has no key of its own.
            Kind::Bucket(address) => match Key::new(address.trim_end_matches('/')) {
                Ok(key) if key.file()?.is_some() => Err(Error::bad_input(
                    "it is a file, and not a folder; remove it, or name another",
                )
                .at(address)),
                _ => Ok(()),
            },
        }
    }

    /// Returns the file's contents, or `None` if its folder can be read and does not have it.
    pub fn read(&self) -> Result<Option<Vec<u8>>> {
        match &self.0 {
            Kind::Disk(path) => if_present(path, fs::read(path)).map_err(|it| self.explain(it)),
            Kind::Bucket(address) => Ok(strict::read_all(&[Key::new(address)?])?.remove(0)),
        }
    }

    /// Reads many files. In a bucket, several requests are on their way at a time.
    pub fn read_all(files: &[Self]) -> Result<Vec<Option<Vec<u8>>>> {
        match keys_of(files)? {
            Some(keys) => strict::read_all(&keys),
            None => files.iter().map(Self::read).collect(),
        }
    }

    /// Returns the names of all the files under this folder, at any depth, in the order of their bytes.
    /// A folder that is missing from a disk is an error of the kind `NotFound`.
    pub fn list(&self) -> Result<Vec<String>> {
        self.list_after("")
    }

    /// Like [`Self::list`], but only the names that come after this one.
    pub fn list_after(&self, name: &str) -> Result<Vec<String>> {
        let mut names = match &self.0 {
            Kind::Disk(path) => files_under(path).map_err(|it| self.explain(it))?,
            Kind::Bucket(address) => strict::list(&format!("{address}/"), name)?,
        };
        names.retain(|it| it.as_str() > name && !it.contains(UNFINISHED));
        names.sort_unstable();
        Ok(names)
    }

    /// Writes the file in place of any other. In a bucket the write may be carried out twice.
    pub fn write(&self, bytes: &[u8]) -> Result<()> {
        match &self.0 {
            Kind::Disk(path) => {
                let write = || {
                    unfinished(path, bytes)?.persist(path)?;
                    sync_folder_of(path)
                };
                write().map_err(|it| self.explain(it))
            }
            Kind::Bucket(address) => strict::write(&Key::new(address)?, bytes),
        }
    }

    /// Makes one attempt to create the file, which never replaces another. Of rival attempts, at most one
    /// succeeds. After an error, nothing has been or will be written.
    pub fn create(&self, bytes: &[u8]) -> Result<Creation> {
        let path = match &self.0 {
            Kind::Disk(path) => path,
            Kind::Bucket(address) => return strict::create(&Key::new(address)?, bytes),
        };
        let file = unfinished(path, bytes).map_err(|it| self.explain(it))?;
        let outcome = match file.persist_noclobber(path) {
            Ok(_) => Ok(Creation::Created),
            Err(it) if it.error.kind() == io::ErrorKind::AlreadyExists => Ok(Creation::Exists),
            Err(it) => Err(it.error),
        };
        // A rival may have died before it synced the file that this caller is about to rely on.
        let durable = outcome.and_then(|outcome| sync_folder_of(path).map(|()| outcome));
        Ok(durable.unwrap_or_else(|it| Creation::Unknown(self.explain(it))))
    }

    /// Tries to create the file until the outcome is known, and returns whether it has these bytes. So rivals
    /// must differ in their bytes. After an error, the file may have been written, or may yet be.
    pub fn claim(&self, bytes: &[u8]) -> Result<bool> {
        let mut pauses = PAUSES_BEFORE_ATTEMPTS.into_iter().map(Duration::from_millis);
        loop {
            let trouble = match self.create(bytes)? {
                Creation::Created => return Ok(true),
                Creation::Exists => match self.read()? {
                    Some(found) => return Ok(found == bytes),
                    None => Error::unavailable("the file exists, but cannot be read").at(self),
                },
                Creation::Unknown(error) => error,
            };
            interruption::carry_on()?;
            thread::sleep(pauses.next().ok_or(trouble)?);
        }
    }

    /// Removes the file, if it exists.
    pub fn delete(&self) -> Result<()> {
        match &self.0 {
            Kind::Disk(path) => if_present(path, fs::remove_file(path))
                .and_then(|_| sync_folder_of(path))
                .map_err(|it| self.explain(it)),
            Kind::Bucket(address) => Key::new(address)?.remove(),
        }
    }

    /// Removes many files. In a bucket, several requests are on their way at a time.
    pub fn delete_all(files: &[Self]) -> Result<()> {
        match keys_of(files)? {
            Some(keys) => Key::remove_all(&keys),
            None => files.iter().try_for_each(Self::delete),
        }
    }

    /// Fails unless the store of this folder is seen to refuse to create a file twice. It tries that with
    /// a file of its own, which it then removes if it may.
    pub fn check_conditions(&self) -> Result<()> {
        let number = RandomState::new().hash_one(std::process::id());
        let probe = self.join(&format!("{UNFINISHED}{number:016x}"));
        let is_honoured = probe.claim(b"first")? && !probe.claim(b"second")?;
        _ = probe.delete();
        is_honoured.then_some(()).ok_or_else(|| strict::lacks_conditions().at(self))
    }
}

/// Returns the files' keys if all are in buckets.
fn keys_of(files: &[Location]) -> Result<Option<Vec<Key>>> {
    let key = |file: &Location| match &file.0 {
        Kind::Bucket(address) => Some(Key::new(address)),
        Kind::Disk(_) => None,
    };
    files.iter().map(key).collect::<Option<Result<_>>>().transpose()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// Turns the failure to find a file into `None`, but only if its folder is there.
fn if_present<T>(path: &Path, outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            fs::metadata(folder_of(path)).map(|_| None)
        }
        outcome => outcome.map(Some),
    }
}

/// Writes and syncs a hidden file beside `path`.
fn unfinished(path: &Path, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let mut file = tempfile::Builder::new()
        .prefix(UNFINISHED)
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(folder_of(path))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn files_under(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(UNFINISHED) {
            continue;
        }
        match entry.file_type()?.is_dir() {
            true => {
                names.extend(files_under(&entry.path())?.iter().map(|it| format!("{name}/{it}")))
            }
            false => names.push(name),
        }
    }
    Ok(names)
}
