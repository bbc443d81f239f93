//! A lock that keeps two processes from using one folder.

use std::{
    fs::{File, TryLockError},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use rotamax_base::{Error, Result, guard::create_folders};

/// How long to wait for the lock. A process that has just been killed keeps its lock until its last
/// fsync returns.
const TIMEOUT: Duration = Duration::from_secs(3);

/// An exclusive lock on a folder. It is held until it is dropped or the process ends.
pub struct FolderLock {
    _file: File,
}

impl FolderLock {
    /// Locks `folder`, and makes it first if it is missing.
    pub fn acquire(folder: &Path) -> Result<Self> {
        Self::acquire_within(folder, TIMEOUT)
    }

    /// Like [`Self::acquire`], but waits up to `timeout` for another process to release the lock.
    pub fn acquire_within(folder: &Path, timeout: Duration) -> Result<Self> {
        let at = |error| Error::from(error).at(folder.display());
        create_folders(folder).map_err(at)?;
        let file =
            File::options().append(true).create(true).open(folder.join("lock")).map_err(at)?;
        let deadline = Instant::now() + timeout;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { _file: file }),
                Err(TryLockError::Error(error)) => return Err(at(error)),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    thread::sleep(Duration::from_millis(20));
                }
                Err(TryLockError::WouldBlock) => {
                    let message = "another rotamax process is using this folder";
                    return Err(Error::bad_input(message).at(folder.display()));
                }
            }
        }
    }
}
