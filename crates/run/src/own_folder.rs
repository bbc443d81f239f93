//! The folders on a machine's own disk in which a run's nodes keep their copies.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use rotamax_base::{Error, ErrorKind, Result, guard};
use rotamax_server::FolderLock;

use crate::PinnedRun;

/// One run's folders under one `--dir`. Each process has a numbered one.
pub struct OwnFolders(PathBuf);

impl OwnFolders {
    /// Names them, and looks at nothing.
    pub fn of(run: &PinnedRun, parent: &Path) -> Self {
        Self(parent.join(format!("rotamax-run-{}", run.public_id().short())))
    }

    /// Takes the first that no process uses. A node that is started again so finds its copies, and several can be
    /// given the same `--dir`.
    pub fn take_one(&self) -> Result<(PathBuf, FolderLock)> {
        let at = |error: io::Error| Error::from(error).at(self.0.display());
        self.0.parent().map_or(Ok(()), guard::create_folders).map_err(at)?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.0).map_err(at)?;
        if !self.is_own().map_err(at)? {
            return Err(
                Error::inaccessible("it is another user's; give --dir").at(self.0.display())
            );
        }
        let try_one = |number: u32| {
            let folder = self.0.join(number.to_string());
            match FolderLock::acquire_within(&folder, Duration::ZERO) {
                Err(error) if error.kind == ErrorKind::BadInput => None,
                lock => Some(lock.map(|lock| (folder, lock))),
            }
        };
        (0..).find_map(try_one).expect("some number is free")
    }

    /// Removes all that no process uses, as far as it can. Call it when the run cannot go on any more.
    pub fn clear(&self) {
        if !self.is_own().unwrap_or(false) {
            return;
        }
        for folder in fs::read_dir(&self.0).into_iter().flatten().flatten().map(|it| it.path()) {
            if let Ok(_lock) = FolderLock::acquire_within(&folder, Duration::ZERO) {
                _ = fs::remove_dir_all(folder);
            }
        }
        _ = fs::remove_dir(&self.0);
    }

    fn is_own(&self) -> io::Result<bool> {
        // SAFETY: `geteuid` takes no pointer.
        let user = unsafe { libc::geteuid() };
        self.0.symlink_metadata().map(|it| it.is_dir() && it.uid() == user)
    }
}
