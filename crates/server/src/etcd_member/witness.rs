//! Notes how far a member's log has got, in a place that outlives the process but is not on its disk.
//!
//! Nothing on a disk can show that the whole disk has been rolled back. This note can. It is kept in
//! the machine's memory, so it is gone after a reboot, and the member then has no proof either way.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, symlink},
    path::PathBuf,
};

use super::wal::{LogSummary, Position};

/// Returns the position that was last noted for this member.
pub fn read(log: &LogSummary) -> Option<Position> {
    let text = fs::read_link(path(log).ok()?).ok()?;
    let (term, index) = text.to_str()?.split_once('-')?;
    Some(Position { term: term.parse().ok()?, index: index.parse().ok()? })
}

/// Notes the log's position. If that fails there is no note, since an old one would prove too much.
pub fn write(log: &LogSummary) {
    let write = || {
        // A short link takes no page of memory, as a file would.
        let (path, Position { term, index }) = (path(log)?, log.position);
        let new = path.with_extension("new");
        let _ = fs::remove_file(&new);
        symlink(format!("{term}-{index}"), &new)?;
        fs::rename(new, path)
    };
    if write().is_err() {
        remove(log);
    }
}

pub fn remove(log: &LogSummary) {
    let _ = path(log).and_then(fs::remove_file);
}

/// Makes the folder for the notes if it is missing. Fails if another user could write in it.
fn path(log: &LogSummary) -> io::Result<PathBuf> {
    // SAFETY: `geteuid` takes no argument.
    let user = unsafe { libc::geteuid() };
    let folder = PathBuf::from(format!("/dev/shm/rotamax-etcd-{user}"));
    let _ = DirBuilder::new().mode(0o700).create(&folder);
    let found = folder.symlink_metadata()?;
    match found.is_dir() && found.uid() == user && found.mode() & 0o022 == 0 {
        true => Ok(folder.join(format!("{:x}-{:x}", log.cluster, log.member))),
        false => Err(io::ErrorKind::PermissionDenied.into()),
    }
}
