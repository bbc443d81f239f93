//! One process for each data folder.

use std::{
    fs::{self, File, TryLockError},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use rotamax_base::{Error, Result};

/// A process that has just been killed keeps its lock until its last fsync returns.
const TIMEOUT: Duration = Duration::from_secs(3);

/// Held until it is dropped or the process ends.
pub struct FolderLock {
    _file: File,
}

impl FolderLock {
    /// Makes the folder if it is missing.
    pub fn acquire(folder: &Path) -> Result<Self> {
        Self::acquire_within(folder, TIMEOUT)
    }

    pub fn acquire_within(folder: &Path, timeout: Duration) -> Result<Self> {
        let at = |error| Error::from(error).at(folder.display());
        fs::create_dir_all(folder).map_err(at)?;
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
