//! A member's folder.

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
    /// What etcd is given as its data directory.
    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn pid_file(&self) -> PathBuf {
        self.0.join("etcd.pid")
    }

    pub fn inspect(&self) -> Option<Disk> {
        let position = wal::last_position(&self.data().join("member/wal"))?;
        let recorded = fs::read_to_string(self.0.join("seal")).ok();
        Some(Disk { sealed: recorded.is_some() && recorded == self.file_identity(), position })
    }

    /// Records that this very folder is the one in use. A copy put back in its place, however
    /// faithful, has another inode or birth time.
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

    /// Empties the data directory. Two that had a log in them are kept for an operator: the first,
    /// which is never removed, and the latest. The latest may be only a learner's part of the log.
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
