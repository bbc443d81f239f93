//! Replaces one file, atomically.

use std::{
    fs::{self, File, Metadata, Permissions},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::Path,
};

use rustix::fs::{AtFlags, CWD, XattrFlags, fremovexattr, fsetxattr, getxattr, linkat};

use super::work_folder::{WorkFolder, own_user, path_of};
use crate::{Error, Result};

/// The attribute that holds a file's access control list.
const ACL: &str = "system.posix_acl_access";
const MOST_ACL_BYTES: usize = 64 << 10;

/// Has `write` fill a new file, and then durably gives it the name `path`. So a failure leaves the
/// old file, and never half of the new one. A link at `path` is replaced, and not followed.
pub fn replace_file<T>(path: &Path, write: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    let at_path = |error: io::Error| Error::from(error).at(path.display());
    let fill = |file: &File| {
        copy_access(path, file).map_err(at_path)?;
        let result = write(file)?;
        file.sync_all().map(|()| result).map_err(at_path)
    };
    let (folder, mut options) = (folder_of(path), File::options());
    options.read(true).write(true);
    let unnamed = match options.clone().custom_flags(libc::O_TMPFILE).open(folder) {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::EACCES)) => {
            return Err(at_path(error));
        }
        opened => opened.ok(),
    };
    let result = match unnamed.filter(|file| path_of(file).exists()) {
        Some(file) => {
            let result = fill(&file)?;
            // A link cannot replace a name, so the file has another for a moment.
            let link =
                |name: &Path| Ok(linkat(CWD, path_of(&file), CWD, name, AtFlags::SYMLINK_FOLLOW)?);
            let named = tempfile::Builder::new().make_in(folder, link).map_err(at_path)?;
            // The count of links is part of the file, not of the folder.
            file.sync_all().map_err(at_path)?;
            named.persist(path).map(|()| result).map_err(|failure| at_path(failure.error))?
        }
        // Some file systems, such as NFS, have no files without names.
        None => {
            let work = WorkFolder::beside(path, "partial", |_| false)?;
            let new = work.path().join("file");
            let _ = fs::remove_file(&new);
            let result = fill(&options.create_new(true).open(&new).map_err(at_path)?)?;
            fs::rename(new, path).map(|()| result).map_err(|error| work.explain(at_path(error)))?
        }
    };
    // A folder that can be written but not read cannot be synced.
    File::open(folder).map_or(Ok(()), |folder| folder.sync_all()).map_err(at_path)?;
    Ok(result)
}

/// Makes a folder and those above it, if they are missing, and syncs their names.
pub fn create_folders(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path).map(|()| sync_folders_above(path))
}

/// Syncs every folder above `path`, because a power cut may lose a synced file together with a new
/// folder that it is in. Errors are ignored, because old folders may be unreadable or unable to sync.
pub fn sync_folders_above(path: &Path) {
    let real = path.canonicalize().unwrap_or_default();
    real.ancestors().skip(1).for_each(|it| drop(File::open(it).and_then(|it| it.sync_all())));
}

/// Gives the file or folder `new` the owner, the group and the permissions of `old`, if that
/// exists. If the group cannot be kept, the new group gets no more than everyone does. If `old`
/// [may have been planted](is_planted), it can only take permissions away.
pub fn copy_access(old: &Path, new: &File) -> io::Result<()> {
    let (Ok(about), before) = (fs::metadata(old), new.metadata()?) else { return Ok(()) };
    if about.file_type() != before.file_type() {
        return Ok(());
    }
    if is_planted(old) {
        let mode = before.mode() & (about.mode() | 0o7700);
        return new.set_permissions(Permissions::from_mode(mode & 0o7777));
    }
    // A folder must stay writable, or it could not be renamed.
    let mut mode =
        if about.is_dir() { about.mode() & 0o3777 | 0o700 } else { about.mode() & 0o777 };
    if about.gid() != before.gid() && fchown(new, None, Some(about.gid())).is_err() {
        mode &= !0o070 | (mode << 3);
    }
    let mut acl = vec![0; MOST_ACL_BYTES];
    match getxattr(old, ACL, &mut acl[..]) {
        Ok(length) => fsetxattr(new, ACL, &acl[..length], XattrFlags::empty())?,
        Err(_) => drop(fremovexattr(new, ACL)),
    }
    // A file system that has no permissions may refuse to change them, but gives all files the same.
    if new.metadata()?.mode() & 0o7777 != mode {
        new.set_permissions(Permissions::from_mode(mode))?;
    }
    // Only root may give a file away.
    let _ = fchown(new, Some(about.uid()), None);
    Ok(())
}

/// Whether `path` is another user's, in a folder where anyone could have put it.
pub fn is_planted(path: &Path) -> bool {
    let (Ok(entry), Ok(folder)) = (path.symlink_metadata(), folder_of(path).metadata()) else {
        return false;
    };
    folder.mode() & 0o002 != 0 && is_foreign(&entry, &folder)
}

/// Whether an entry belongs neither to this user, nor to root, nor to the owner of its folder.
pub(super) fn is_foreign(entry: &Metadata, folder: &Metadata) -> bool {
    ![own_user(), 0, folder.uid()].contains(&entry.uid())
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
