//! An etcd member's folder, and the *seal* by which a restored copy of it is recognised.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use rotamax_base::{Error, Result};
use rotamax_transport::write_private;

use super::{bootstrap_probe::Disk, wal};

/// The one folder that etcd makes in its data directory.
const MEMBER: &str = "member";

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
        let member = self.data().join(MEMBER);
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&member);
        made.map_err(|error| Error::from(error).at(member.display()))?;
        write_private(&self.0.join("seal"), &self.file_identity().unwrap_or_default())
    }

    fn file_identity(&self) -> Option<String> {
        let folder = fs::metadata(self.data().join(MEMBER)).ok()?;
        let born =
            folder.created().ok().and_then(|at| at.duration_since(std::time::UNIX_EPOCH).ok());
        Some(format!("inode {} born {}\n", folder.ino(), born.unwrap_or_default().as_nanos()))
    }

    /// Fails unless the data directory is missing, empty or etcd's, so that a user's folder of that
    /// name is neither written in nor moved.
    pub fn check_data(&self) -> Result<()> {
        let data = self.data();
        let stranger = || -> io::Result<Option<PathBuf>> {
            let in_member = entries(&data.join(MEMBER))?;
            if in_member.iter().any(|path| is_etcds(path)) {
                return Ok(None);
            }
            let mut all = entries(&data)?.into_iter().chain(in_member);
            Ok(all.find(|path| *path != data.join(MEMBER) && *path != data.join("lost+found")))
        };
        let problem = match stranger() {
            Ok(None) => return Ok(()),
            Ok(Some(path)) => format!("it holds {}, which is not etcd's", path.display()),
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => {
                "it is not a folder of etcd's".to_owned()
            }
            Err(error) => return Err(Error::from(error).at(data.display())),
        };
        Err(Error::bad_input(format!("{problem}; give --dir a folder of its own"))
            .at(data.display()))
    }

    /// Moves the data directory away. Two former directories that had a log are kept for an
    /// operator: the first, which is never removed, and the latest, which may have only the part of
    /// the log that a learner had received. So are two whose log could not be read.
    pub fn set_aside(&self) -> Result<()> {
        self.check_data()?;
        let data = self.data();
        let names = match self.inspect() {
            Some(_) => ["data.previous", "data.latest"],
            None => ["data.unreadable", "data.unreadable.latest"],
        };
        let [first, latest] = names.map(|name| self.0.join(name));
        let is_free = |path: &PathBuf| path.symlink_metadata().is_err();
        let set_aside = || {
            // These remove only folders that are empty.
            let _ = fs::remove_dir(data.join(MEMBER));
            if is_free(&data) || fs::remove_dir(&data).is_ok() {
                return Ok(());
            }
            if is_free(&first) {
                return fs::rename(&data, first);
            }
            let numbered = (2..).map(|number| self.0.join(format!("{}.{number}", names[1])));
            let mut places = [latest.clone()].into_iter().chain(numbered);
            let place = places.find(|path| is_free(path) || remove_if_only_etcds(path));
            fs::rename(&data, place.expect("the numbers do not end"))
        };
        set_aside().map_err(|error| Error::from(error).at(data.display()))
    }
}

/// Lists a folder. One that is missing counts as empty.
fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

/// Whether an entry of the folder `member` is one that etcd makes.
fn is_etcds(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    path.is_dir()
        && (["snap", "wal", "wal.tmp"].contains(&&*name) || name.starts_with("wal.broken"))
}

/// Removes a former data directory unless it holds anything else, and returns whether it did.
fn remove_if_only_etcds(folder: &Path) -> bool {
    let member = folder.join(MEMBER);
    !folder.is_symlink()
        && entries(folder).is_ok_and(|all| all == [member.clone()])
        && entries(&member).is_ok_and(|all| all.iter().all(|path| is_etcds(path)))
        && fs::remove_dir_all(folder).is_ok()
}

#[cfg(test)]
mod tests {
    use rotamax_base::ErrorKind;

    use super::*;

    fn write(store: &Store, name: &str, text: &str) {
        fs::create_dir_all(store.0.join(name).parent().unwrap()).unwrap();
        fs::write(store.0.join(name), text).unwrap();
    }

    #[test]
    fn a_folder_of_the_users_is_refused_and_left_alone() {
        for name in ["data/train.csv", "data/member/list.csv", "data/member", "data"] {
            let folder = tempfile::tempdir().unwrap();
            let store = Store(folder.path().to_owned());
            write(&store, name, "mine");
            assert_eq!(store.set_aside().unwrap_err().kind, ErrorKind::BadInput, "{name}");
            assert!(store.0.join(name).is_file());
        }
    }

    #[test]
    fn an_unreadable_log_is_kept_and_makes_way_only_for_etcds_own_files() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store(folder.path().to_owned());
        write(&store, "data.unreadable.latest/notes.txt", "mine");
        for round in ["first", "second", "third"] {
            write(&store, "data/member/wal/0-0.wal", round);
            store.set_aside().unwrap();
            store.seal().unwrap();
            store.set_aside().unwrap();
        }
        let read = |name| fs::read_to_string(store.0.join(name)).unwrap();
        assert_eq!(read("data.unreadable/member/wal/0-0.wal"), "first");
        assert_eq!(read("data.unreadable.latest/notes.txt"), "mine");
        assert_eq!(read("data.unreadable.latest.2/member/wal/0-0.wal"), "third");
        assert!(!store.data().exists());
    }
}
