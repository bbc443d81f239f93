//! A folder for unfinished work, which the next run finds if this one is killed.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    hash::{BuildHasher, RandomState},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

use crate::{Digest, Error, ErrorKind, Result};

/// A run's folder is called this, followed by 16 hexadecimal digits.
const RUN: &str = "run-";
/// This many temporary folders have fixed names. Any more at the same time get random ones.
const TEMPORARY_NAMES: u64 = 16;

/// A folder that only this run writes in. Dropping it removes it, unless it is [kept](Self::keep).
///
/// It is inside an *outer folder* with a fixed name, which is locked, is never a link, and is
/// reached through its descriptor, so that a link that is planted later is not followed either.
///
/// A run takes over what an earlier one left by renaming that run's folder. So if the lock does not
/// work and the earlier run is still alive, that run fails at its next step. Two runs never share
/// a file.
pub struct WorkFolder {
    outer_name: PathBuf,
    path: PathBuf,
    is_kept: bool,
    _outer: File,
}

/// A run that is using a work folder.
pub struct Occupant {
    /// Whether it has the owner that was asked about.
    pub has_same_owner: bool,
    /// The size of its files so far.
    pub bytes: u64,
}

impl WorkFolder {
    /// Opens the work folder `.NAME.SUFFIX` beside the output `NAME`, with whatever an earlier run
    /// left in it. Earlier releases worked in the outer folder itself, and `is_ours` picks out the
    /// names that they wrote. Nothing else there is touched.
    pub fn beside(output: &Path, suffix: &str, is_ours: fn(&str) -> bool) -> Result<Self> {
        Self::beside_for(output, suffix, is_ours, None)
    }

    /// Like [`Self::beside`], and the folder's name shows its `owner`.
    pub fn beside_for(
        output: &Path,
        suffix: &str,
        is_ours: fn(&str) -> bool,
        owner: Option<Digest>,
    ) -> Result<Self> {
        let name = outer_name(output, suffix);
        let (outer, _) = lock(&name)?;
        Self::enter(&name, outer, is_ours, owner)
            .map_err(|error| Error::from(error).at(name.display()))
    }

    /// Describes the run that has the work folder beside `output` locked, if one does.
    pub fn occupant_beside(output: &Path, suffix: &str, owner: Digest) -> Option<Occupant> {
        let name = Some(outer_name(output, suffix)).filter(|it| is_locked(it))?;
        let mut entries = fs::read_dir(&name).into_iter().flatten().flatten();
        let start = format!("{RUN}{}", mark_of(Some(owner)));
        let has_same_owner = entries.any(|it| it.file_name().to_string_lossy().starts_with(&start));
        Some(Occupant { has_same_owner, bytes: bytes_under(&name) })
    }

    /// Frees the work folder beside `output` from a run that has it locked, and may be paused for ever. That
    /// run fails at its next step, and what it has left goes to the next one.
    pub fn unseat_beside(output: &Path, suffix: &str) -> Result<()> {
        let name = outer_name(output, suffix);
        if !is_locked(&name) {
            return Ok(());
        }
        // The lock stays with the outer folder, so that is replaced.
        let locked = outer_name(output, &format!("{suffix}-{:016x}", random()));
        let replace = || {
            fs::rename(&name, &locked)?;
            DirBuilder::new().mode(0o700).create(&name)?;
            for entry in fs::read_dir(&locked)? {
                let entry = entry?;
                fs::rename(entry.path(), name.join(entry.file_name()))?;
            }
            fs::remove_dir(&locked)
        };
        replace().map_err(|error| Error::from(error).at(name.display()))
    }

    /// Fails if something else is in the place of a work folder. It is worth asking before a long job.
    pub fn check_beside(output: &Path, suffix: &str) -> Result<()> {
        let name = outer_name(output, suffix);
        match name.symlink_metadata() {
            Ok(about) if !about.is_dir() => Err(in_the_way(&name, "a link or a file")),
            Ok(about) if !is_own(&name, &about) => Err(in_the_way(&name, "another user's folder")),
            _ => Ok(()),
        }
    }

    /// Returns the outer folder beside `output`, which has any work folder that a run has left there.
    pub fn outer_beside(output: &Path, suffix: &str) -> PathBuf {
        outer_name(output, suffix)
    }

    /// Opens the work folder that another process of this user has beside `output`, by its [name](Self::name).
    /// Dropping the result leaves it. Its path leads nowhere once that run has ended or been unseated.
    pub fn join_beside(output: &Path, suffix: &str, run: &str) -> Result<Self> {
        let outer_name = outer_name(output, suffix);
        let (outer, _) = open_own(&outer_name)?;
        let path = root_of(&outer_name, &outer).join(run);
        Ok(Self { outer_name, path, is_kept: true, _outer: outer })
    }

    /// Returns its name in the outer folder, which no other run's has.
    pub fn name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// Opens an empty work folder in `$TMPDIR`.
    pub fn temporary() -> Result<Self> {
        Self::temporary_in(&std::env::temp_dir())
    }

    /// Opens an empty work folder in this one.
    pub fn temporary_in(folder: &Path) -> Result<Self> {
        // Machines may share the folder, and not see each other's locks.
        let machine = Digest::of(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());
        let stem = format!("rotamax-{}-{}", own_user(), machine.short());
        let name = |number| folder.join(format!("{stem}-{number}"));
        let locked = (0..TEMPORARY_NAMES).map(name).find_map(|name| match lock(&name) {
            Ok((outer, true)) => Some((outer, name)),
            _ => None,
        });
        let (outer, name) = match (locked, name(random())) {
            (Some(locked), _) => locked,
            (None, name) => (lock(&name)?.0, name),
        };
        let work = Self::enter(&name, outer, |_| false, None)?;
        work.remove_all_but(|_| false)?;
        Ok(work)
    }

    fn enter(
        name: &Path,
        outer: File,
        is_ours: fn(&str) -> bool,
        owner: Option<Digest>,
    ) -> io::Result<Self> {
        let root = root_of(name, &outer);
        let path = root.join(format!("{RUN}{}{:08x}", mark_of(owner), random() as u32));
        let entries = fs::read_dir(&root)?.collect::<io::Result<Vec<_>>>()?;
        let is_a_run = |entry: &&fs::DirEntry| {
            let name = entry.file_name();
            let digits = name.to_str().and_then(|it| it.strip_prefix(RUN)).unwrap_or_default();
            digits.len() == 16
                && u64::from_str_radix(digits, 16).is_ok()
                && entry.file_type().is_ok_and(|it| it.is_dir())
        };
        match entries.iter().find(is_a_run) {
            Some(earlier) => fs::rename(earlier.path(), &path)?,
            None => fs::create_dir(&path)?,
        }
        for entry in entries.iter().filter(|it| it.file_name().to_str().is_some_and(is_ours)) {
            // It stays where it is if the earlier run has a folder of that name too.
            let _ = fs::rename(entry.path(), path.join(entry.file_name()));
        }
        Ok(Self { outer_name: name.to_owned(), path, is_kept: false, _outer: outer })
    }

    /// Returns a path to the folder, which is valid only in this process and while `self` exists.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Removes every entry whose path `is_needed` does not accept. It follows no link.
    pub fn remove_all_but(&self, is_needed: impl Fn(&Path) -> bool) -> io::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            match entry? {
                entry if is_needed(&entry.path()) => {}
                entry if entry.file_type()?.is_dir() => fs::remove_dir_all(entry.path())?,
                entry => fs::remove_file(entry.path())?,
            }
        }
        Ok(())
    }

    /// Leaves the folder for the next run.
    pub fn keep(&mut self) {
        self.is_kept = true;
    }

    /// Rewrites an error from work in this folder, so that it names a place that the user can find.
    pub fn explain(&self, error: Error) -> Error {
        if self.path.try_exists().is_ok_and(|exists| !exists) {
            let problem = "another process has taken over this work, or has removed it";
            return Error::unavailable(problem).at(self.outer_name.display());
        }
        let shown = self.outer_name.join(self.path.file_name().unwrap_or_default());
        let [path, shown] = [&self.path, &shown].map(|it| it.to_string_lossy());
        Error::new(error.kind, error.message.replace(&*path, &shown))
    }
}

impl Drop for WorkFolder {
    /// If it cannot be removed, the next run takes it over.
    fn drop(&mut self) {
        if !self.is_kept {
            let _ = fs::remove_dir_all(&self.path);
            let _ = fs::remove_dir(&self.outer_name);
        }
    }
}

/// Returns `.NAME.SUFFIX`, with this user's number added if another user has a folder of that name.
fn outer_name(output: &Path, suffix: &str) -> PathBuf {
    let name = output.file_name().unwrap_or_default().to_string_lossy();
    let plain = output.with_file_name(format!(".{name}.{suffix}"));
    let numbered = output.with_file_name(format!(".{name}.{suffix}-{}", own_user()));
    let is_taken = plain.symlink_metadata().is_ok_and(|it| it.is_dir() && !is_own(&plain, &it));
    if is_taken || numbered.exists() { numbered } else { plain }
}

/// Returns the first half of the digits in a work folder's name.
fn mark_of(owner: Option<Digest>) -> String {
    owner.map_or_else(|| format!("{:08x}", random() as u32), |it| it.to_string()[..8].to_owned())
}

fn is_locked(outer: &Path) -> bool {
    outer.exists() && lock(outer).is_err_and(|it| it.kind == ErrorKind::Unavailable)
}

fn bytes_under(folder: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| match entry.metadata() {
        Ok(about) if about.is_dir() => bytes_under(&entry.path()),
        about => about.map_or(0, |it| it.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(bytes).sum()
}

fn is_own(folder: &Path, about: &fs::Metadata) -> bool {
    // Some file systems give our files to another user, and a new file shows to whom.
    let new_files_owner = || Ok::<_, io::Error>(tempfile::tempfile_in(folder)?.metadata()?.uid());
    about.uid() == own_user() || new_files_owner().ok() == Some(about.uid())
}

/// Makes, opens and locks an outer folder. Also returns whether its file system has locks.
fn lock(name: &Path) -> Result<(File, bool)> {
    let at_name = |error: io::Error| Error::from(error).at(name.display());
    match DirBuilder::new().mode(0o700).create(name) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(at_name(error)),
        _ => {}
    }
    let (outer, about) = open_own(name)?;
    let locked = outer.try_lock();
    // The last owner may have removed the folder between our opening it and locking it.
    let is_current = name.symlink_metadata().is_ok_and(|it| it.ino() == about.ino());
    if matches!(locked, Err(TryLockError::WouldBlock)) || !is_current {
        return Err(Error::unavailable("another process is writing this output").at(name.display()));
    }
    Ok((outer, locked.is_ok()))
}

/// Opens an outer folder, unless it is a link or another user's.
fn open_own(name: &Path) -> Result<(File, fs::Metadata)> {
    let at_name = |error: io::Error| Error::from(error).at(name.display());
    let flags = libc::O_NOFOLLOW | libc::O_DIRECTORY;
    let outer = File::options().read(true).custom_flags(flags).open(name).map_err(|error| {
        match error.raw_os_error() {
            Some(libc::ELOOP | libc::ENOTDIR) => in_the_way(name, "a link or a file"),
            _ => at_name(error),
        }
    })?;
    let about = outer.metadata().map_err(at_name)?;
    if !is_own(name, &about) {
        return Err(in_the_way(name, "another user's folder"));
    }
    Ok((outer, about))
}

/// Returns the path through which an open outer folder is reached.
fn root_of(name: &Path, outer: &File) -> PathBuf {
    Some(path_of(outer)).filter(|it| it.exists()).unwrap_or(name.to_owned())
}

fn in_the_way(name: &Path, what: &str) -> Error {
    let problem = format!("it is {what}, but rotamax needs the name for a folder of its own");
    Error::bad_input(format!("{problem}; remove it, or name another output")).at(name.display())
}

/// Returns a path that leads to an open file or folder, whatever happens to its name.
pub(super) fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

pub(super) fn own_user() -> u32 {
    // SAFETY: `geteuid` takes no pointer, and cannot fail.
    unsafe { libc::geteuid() }
}

fn random() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_is_unseated_fails_and_leaves_its_work_to_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let model = folder.path().join("model");
        let first = WorkFolder::beside(&model, "partial", |_| false).unwrap();
        fs::write(first.path().join("file"), "first").unwrap();
        WorkFolder::unseat_beside(&model, "partial").unwrap();
        assert!(fs::rename(first.path().join("file"), &model).is_err());
        let second = WorkFolder::beside(&model, "partial", |_| false).unwrap();
        drop(first);
        assert_eq!(fs::read(second.path().join("file")).unwrap(), b"first");
        drop(second);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    }

    #[test]
    fn a_work_folder_shows_whose_it_is() {
        let folder = tempfile::tempdir().unwrap();
        let (model, [ours, theirs]) =
            (folder.path().join("model"), [b"a", b"b"].map(|it| Digest::of(it)));
        let seen_by = |owner| {
            WorkFolder::occupant_beside(&model, "partial", owner)
                .map(|it| (it.has_same_owner, it.bytes))
        };
        let work = WorkFolder::beside_for(&model, "partial", |_| false, Some(ours)).unwrap();
        fs::write(work.path().join("file"), "first").unwrap();
        assert_eq!([seen_by(ours), seen_by(theirs)], [Some((true, 5)), Some((false, 5))]);
        drop(work);
        assert_eq!(seen_by(ours), None);
    }

    #[test]
    fn where_locks_fail_the_later_run_takes_over_and_the_earlier_one_fails() {
        let folder = tempfile::tempdir().unwrap();
        let open = || WorkFolder::beside(&folder.path().join("model"), "partial", |_| false);
        let first = open().unwrap();
        fs::write(first.path().join("file"), "first").unwrap();
        assert!(open().is_err());
        first._outer.unlock().unwrap();
        let second = open().unwrap();
        let error = fs::write(first.path().join("file"), "late").unwrap_err();
        assert!(first.explain(error.into()).message.contains("taken over"));
        drop(first);
        assert_eq!(fs::read(second.path().join("file")).unwrap(), b"first");
        drop(second);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    }
}
