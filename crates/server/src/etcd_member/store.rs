//! An etcd member's folder, and the *seal* by which a restored copy of it is recognised.

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::PathBuf,
};

use rotamax_base::{Error, Result};
use rotamax_transport::write_private;

use super::{bootstrap_probe::Disk, wal};

#[derive(Clone)]
pub struct Store(pub PathBuf);

impl Store {
    /// Returns etcd's data directory.
    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn pid_file(&self) -> PathBuf {
        self.0.join("etcd.pid")
    }

    /// Returns what the folder holds, or `None` if it has no log.
    pub fn inspect(&self) -> Option<Disk> {
        let position = wal::last_position(&self.data().join("member/wal"))?;
        let recorded = fs::read_to_string(self.0.join("seal")).ok();
        Some(Disk { sealed: recorded.is_some() && recorded == self.file_identity(), position })
    }

    /// Records the identity of the data directory that is about to be used. A copy that is put back
    /// in its place, however faithful, has another inode or birth time.
    pub fn seal(&self) -> Result<()> {
        let member = self.data().join("member");
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&member);
        made.map_err(|error| Error::from(error).at(member.display()))?;
        write_private(&self.0.join("seal"), &self.file_identity().unwrap_or_default())
    }

    fn file_identity(&self) -> Option<String> {
        let folder = fs::metadata(self.data().join("member")).ok()?;
        let born =
            folder.created().ok().and_then(|at| at.duration_since(std::time::UNIX_EPOCH).ok());
        Some(format!("inode {} born {}\n", folder.ino(), born.unwrap_or_default().as_nanos()))
    }

    /// Empties the data directory. Two former directories that had a log are kept for an operator:
    /// the first, which is never removed, and the latest, which may have only the part of the log
    /// that a learner had received.
    pub fn set_aside(&self) -> Result<()> {
        let first = self.0.join("data.previous");
        let previous = if first.exists() { self.0.join("data.latest") } else { first };
        let moved = if self.inspect().is_some() {
            let _ = fs::remove_dir_all(&previous);
            fs::rename(self.data(), previous)
        } else if self.data().exists() {
            fs::remove_dir_all(self.data())
        } else {
            Ok(())
        };
        moved.map_err(|error| Error::from(error).at(self.data().display()))
    }
}
