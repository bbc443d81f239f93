//! An etcd member's folder, and the *seal* by which a restored copy of it is recognised.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use rotamax_base::{Error, Result, guard::sync_folders_above};
use rotamax_transport::write_private;

use super::wal::LogReader;

/// The one folder that etcd makes in its data directory.
const MEMBER: &str = "member";
/// An empty file beside etcd's own, whose change time is part of the seal.
const STAMP: &str = "member/stamp";
/// The file that has the token with which this member founded its cluster.
const TOKEN: &str = "founding-token";
/// This file exists from just before the member gives up its vote until it is seen to have one again.
const LEARNER: &str = "learner";
/// The file with which an operator has the member start from its disk, whatever that may lack.
const RESUME: &str = "resume-anyway";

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

    /// Returns the folder of etcd's write-ahead log.
    pub fn wal(&self) -> PathBuf {
        self.data().join("member/wal")
    }

    /// Whether the data directory is the very one that etcd last used.
    pub fn is_sealed(&self) -> bool {
        let recorded = fs::read_to_string(self.0.join("seal")).ok();
        recorded.is_some() && recorded == self.file_identity()
    }

    /// Records the identity of the data directory that is about to be used. A copy that is put in
    /// its place, however faithful, has another inode or birth time. One that is written over it
    /// gives the stamp another change time.
    pub fn seal(&self) -> Result<()> {
        self.forget_order_to_resume();
        if self.is_sealed() {
            return Ok(());
        }
        let member = self.data().join(MEMBER);
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&member);
        made.map_err(|error| Error::from(error).at(member.display()))?;
        sync_folders_above(&member);
        write_private(&self.data().join(STAMP), "")?;
        write_private(&self.0.join("seal"), &self.file_identity().unwrap_or_default())
    }

    fn file_identity(&self) -> Option<String> {
        let [folder, stamp] = [MEMBER, STAMP].map(|name| fs::metadata(self.data().join(name)).ok());
        let (folder, stamp) = (folder?, stamp?);
        let born =
            folder.created().ok().and_then(|at| at.duration_since(std::time::UNIX_EPOCH).ok());
        let (born, changed) =
            (born.unwrap_or_default().as_nanos(), (stamp.ctime(), stamp.ctime_nsec()));
        Some(format!("inode {} born {born} stamped {}.{:09}\n", folder.ino(), changed.0, changed.1))
    }

    pub fn token(&self) -> Option<u64> {
        fs::read_to_string(self.0.join(TOKEN)).ok()?.trim().parse().ok()
    }

    pub fn save_token(&self, token: u64) -> Result<()> {
        write_private(&self.0.join(TOKEN), &format!("{token}\n"))
    }

    pub fn is_learner(&self) -> bool {
        self.0.join(LEARNER).exists()
    }

    pub fn mark_as_learner(&self) -> Result<()> {
        write_private(&self.0.join(LEARNER), "")
    }

    pub fn mark_as_voter(&self) {
        self.remove_for_good(LEARNER);
    }

    /// Removes a file, so that a power cut does not bring it back.
    fn remove_for_good(&self, name: &str) {
        if fs::remove_file(self.0.join(name)).is_ok() {
            let _ = fs::File::open(&self.0).and_then(|folder| folder.sync_all());
        }
    }

    pub fn is_told_to_resume(&self) -> bool {
        self.0.join(RESUME).exists()
    }

    /// The order is about the present disk, so it must not wait for some later start.
    pub fn forget_order_to_resume(&self) {
        self.remove_for_good(RESUME);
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
            Ok(all
                .find(|path| [MEMBER, STAMP, "lost+found"].iter().all(|it| *path != data.join(it))))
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
        let mut log = LogReader::default();
        log.read_on(&self.wal());
        let names = match log.summary() {
            Some(_) => ["data.previous", "data.latest"],
            None => ["data.unreadable", "data.unreadable.latest"],
        };
        let [first, latest] = names.map(|name| self.0.join(name));
        let is_free = |path: &PathBuf| path.symlink_metadata().is_err();
        let set_aside = || {
            let _ = fs::remove_file(self.0.join(TOKEN));
            let _ = fs::remove_file(data.join(STAMP));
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
