//! The real [`Machine`], which says which paths a node may read and what resources it has used.

use std::{
    ffi::{OsStr, OsString},
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use futures::future::BoxFuture;
use rotamax_base::{Digest, Error, Result, address::is_in_bucket};
use rotamax_sources::{BucketRequests, CheckedPath, any_file};
use rotamax_transport::{ConnectionFile, Link};
use rotamax_wire::{
    Archive, JobId, Opened, Withdrawal, archive::MoveArchive, name_history::WriteNotes,
};
use rotamax_worker::Machine;
use rustix::{
    fs::{CWD, FileType, Mode, OFlags, fstat, openat, readlinkat},
    io::Errno,
};

use crate::{
    ArchiveOrder, WithdrawalNotes,
    archive_writer::{MOVE_COMMAND, NOTES_COMMAND, run_writer},
    crash, process,
};

/// Linux follows as many in one path.
const MOST_LINKS: u32 = 40;

pub struct ThisMachine {
    pub roots: DataRoots,
    pub output_roots: DataRoots,
    pub link: Arc<Link>,
    /// How a process that the node starts reaches the node.
    pub connection: ConnectionFile,
    /// It is `None` in a cluster without credentials.
    pub withdrawals: Option<WithdrawalNotes>,
    /// See [`Machine::credentials`].
    pub credentials: Option<Digest>,
    /// See [`Machine::backups`].
    pub backups: Option<Arc<dyn rotamax_worker::RecordStore>>,
    /// Only a process of a run has them.
    pub keys: Option<crate::state::Keys>,
}

impl Machine for ThisMachine {
    fn admitted_keys(&self, after: usize) -> Vec<Digest> {
        self.keys.as_ref().map_or(Vec::new(), |it| it.admitted_after(after))
    }

    fn admit_keys(&self, certificates: &[Digest]) {
        self.keys.iter().for_each(|it| it.admit(certificates));
    }

    fn backups(&self) -> Option<Arc<dyn rotamax_worker::RecordStore>> {
        self.backups.clone()
    }

    fn readable(&self, path: &str) -> Result<CheckedPath> {
        self.roots.check(path)
    }

    fn writable(&self, path: &str) -> Result<CheckedPath> {
        self.output_roots.check(path)
    }

    fn may_files_hang(&self) -> bool {
        true
    }

    fn archive(&self, task: Archive) -> BoxFuture<'static, Result<Opened>> {
        Box::pin(ArchiveOrder { task, cluster: self.connection.clone() }.carry_out())
    }

    fn move_archive(&self, task: MoveArchive) -> BoxFuture<'static, Result<Vec<String>>> {
        Box::pin(run_writer(MOVE_COMMAND, task))
    }

    fn write_notes(&self, task: WriteNotes) -> BoxFuture<'static, Result<()>> {
        Box::pin(run_writer(NOTES_COMMAND, task))
    }

    fn note_withdrawals(&self, withdrawals: &[Withdrawal]) -> Result<()> {
        self.withdrawals.as_ref().map_or(Ok(()), |it| it.add(withdrawals))
    }

    fn withdrawals(&self) -> Vec<Withdrawal> {
        let warn = |error: &Error| tracing::warn!("cannot read the note of a revocation: {error}");
        let notes = self.withdrawals.iter().flat_map(WithdrawalNotes::read);
        notes.filter_map(|note| note.inspect_err(warn).ok()).collect()
    }

    fn credentials(&self) -> Option<Digest> {
        self.credentials
    }

    fn cores(&self) -> u32 {
        std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
    }

    fn sent_bytes(&self) -> u64 {
        self.link.sent_bytes()
    }

    fn memory_bytes(&self) -> (u64, u64) {
        process::resident_bytes(std::process::id()).unwrap_or_default()
    }

    fn bucket_requests(&self) -> BucketRequests {
        BucketRequests::so_far()
    }

    fn crashed_by(&self) -> Option<JobId> {
        crash::crashed_by()
    }
}

/// The folders and `s3://` prefixes under which a client can make a node read, or write.
pub struct DataRoots {
    folders: Vec<PathBuf>,
    prefixes: Vec<String>,
    /// What a refusal says.
    advice: &'static str,
}

impl DataRoots {
    pub fn new(roots: &[String]) -> Result<Self> {
        let advice = "not under this node's data roots; add a --data-root, or upload the files";
        Self::of_option(roots, "--data-root", advice)
    }

    /// Adds folders that need not exist, by paths without links.
    #[must_use]
    pub fn and_awaited(mut self, folders: &[PathBuf]) -> Self {
        self.folders.extend_from_slice(folders);
        self
    }

    pub fn for_output(roots: &[String]) -> Result<Self> {
        Self::of_option(
            roots,
            "--output-root",
            "not under this node's output roots; add an --output-root",
        )
    }

    fn of_option(roots: &[String], option: &str, advice: &'static str) -> Result<Self> {
        let (prefixes, folders): (Vec<_>, Vec<_>) = roots.iter().partition(|r| is_in_bucket(r));
        let resolve = |folder: &String| {
            let resolved = Path::new(folder).canonicalize();
            resolved.map_err(|error| Error::bad_input(error).at(format!("{option} {folder}")))
        };
        Ok(Self {
            folders: folders.into_iter().map(resolve).collect::<Result<_>>()?,
            prefixes: prefixes.into_iter().map(|prefix| as_folder(prefix)).collect(),
            advice,
        })
    }

    /// Fails unless `name` is under a root. The refusal is the same whether or not the path exists,
    /// so a client learns nothing about other files.
    ///
    /// A user who can write under a root may swap any part of the path for a link at any time. So
    /// the file is held open from here on, and the result leads to that file and not to its name.
    fn check(&self, name: &str) -> Result<CheckedPath> {
        let refusal = || {
            let advice = self.advice;
            let more =
                if climbs(Path::new(name)) { ", or write the path without `..`" } else { "" };
            Err(Error::bad_input(format!("{advice}{more}")).at(name))
        };
        let path = Path::new(name);
        if is_in_bucket(name) {
            let inside = self.prefixes.iter().any(|prefix| as_folder(name).starts_with(prefix));
            return if inside && !climbs(path) { any_file(name) } else { refusal() };
        }
        let Some(found) = self.resolve(path) else { return refusal() };
        let problem = match found {
            Ok((held, FileType::RegularFile | FileType::Directory)) => return Ok(Box::new(held)),
            // A pipe or a device could hold a thread for ever.
            Ok(_) => Error::bad_input("nodes read only files and folders"),
            Err(Errno::NOENT | Errno::NOTDIR) => Error::inaccessible("no such file or folder"),
            Err(Errno::ACCESS) => Error::inaccessible("permission denied"),
            Err(other) => std::io::Error::from(other).into(),
        };
        Err(problem.at(name))
    }

    /// Goes down an absolute path one name at a time, following links, and holds what is at its end.
    /// It returns `None` unless that is under a root. The path need not exist in full, because with
    /// `--local-parts` a file is on only some nodes.
    ///
    /// A path may come in from outside the roots, as `/data` does if it is a link to one. But it may
    /// not go into an outside folder and leave it by `..`, which works only if that folder exists.
    fn resolve(&self, path: &Path) -> Option<Result<(Held, FileType), Errno>> {
        let is_inside = |real: &Path| self.folders.iter().any(|root| real.starts_with(root));
        let leads_in = |real: &Path| self.folders.iter().any(|root| root.starts_with(real));
        let names = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
        let (mut left, mut real) = (names(path), PathBuf::from("/"));
        let (mut held, mut kind) = hold(&real).ok().filter(|_| path.is_absolute())?;
        // A link's own folder is known to exist, so its target may start by climbing out of that.
        let (mut has_strayed, mut links) = (false, 0);
        while let Some(name) = left.pop() {
            if name == "." {
                continue;
            }
            if name == ".." || name == "/" {
                if (name == ".." && has_strayed) || kind != FileType::Directory {
                    return None;
                }
                real.pop();
                real.extend((name == "/").then_some(name));
                (held, kind) = hold(&real).ok().filter(|it| it.1 == FileType::Directory)?;
                continue;
            }
            match hold_child(&held.descriptor, &name) {
                Ok((link, FileType::Symlink)) => {
                    links += 1;
                    if links > MOST_LINKS || is_of_another_process(&real) {
                        return None;
                    }
                    let target = readlinkat(&link.descriptor, "", Vec::new()).ok()?;
                    left.extend(names(Path::new(OsStr::from_bytes(target.as_bytes()))));
                    has_strayed = false;
                }
                Ok(child) => {
                    (held, kind) = child;
                    real.push(name);
                    has_strayed = !is_inside(&real) && (has_strayed || !leads_in(&real));
                }
                Err(error) => {
                    let would_stay = is_inside(&real.join(name)) && !left.contains(&"..".into());
                    return would_stay.then_some(Err(error));
                }
            }
        }
        is_inside(&real).then_some(Ok((held, kind)))
    }
}

/// A file or folder that is held by a descriptor, and the path by which that can be opened.
struct Held {
    descriptor: OwnedFd,
    path: PathBuf,
}

impl AsRef<Path> for Held {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}

/// Goes down an absolute path one name at a time, and holds what is at its end. It follows no link,
/// and stops at the first that it meets. Nothing is opened for reading, so it cannot wait on a pipe.
fn hold(path: &Path) -> Result<(Held, FileType), Errno> {
    let mut found = hold_child(CWD, OsStr::new("/"))?;
    for name in path.iter().skip(1) {
        found = hold_child(&found.0.descriptor, name)?;
        if found.1 == FileType::Symlink {
            break;
        }
    }
    Ok(found)
}

/// Holds what has this name in a folder, even if that is a link.
fn hold_child(folder: impl AsFd, name: &OsStr) -> Result<(Held, FileType), Errno> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    // Only asking for a folder has one mounted that is mounted on demand.
    let descriptor = match openat(&folder, name, flags | OFlags::DIRECTORY, Mode::empty()) {
        Err(Errno::NOTDIR | Errno::LOOP) => openat(&folder, name, flags, Mode::empty()),
        other => other,
    }?;
    let kind = FileType::from_raw_mode(fstat(&descriptor)?.st_mode);
    let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into();
    Ok((Held { descriptor, path }, kind))
}

/// Whether a link in this folder would show that some other process exists.
fn is_of_another_process(folder: &Path) -> bool {
    let process = folder.strip_prefix("/proc").ok().and_then(|rest| rest.iter().next());
    // `/proc` may number the processes otherwise than this one's namespace does.
    process.is_some_and(|it| !std::fs::read_link("/proc/self").is_ok_and(|own| own == it))
}

/// Adds a final slash, so that the root `s3://data` does not cover the bucket `data-private`.
fn as_folder(name: &str) -> String {
    if name.ends_with('/') { name.to_owned() } else { format!("{name}/") }
}

fn climbs(path: &Path) -> bool {
    path.components().any(|component| component == Component::ParentDir)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use rotamax_sources::{Piece, Search, list_parts_with};

    use super::*;

    #[test]
    fn nothing_outside_the_roots_can_be_named() {
        let scratch = tempfile::tempdir().unwrap();
        let at = |name: &str| format!("{}/{name}", scratch.path().display());
        for folder in ["data", "data-private"] {
            fs::create_dir(at(folder)).unwrap();
            fs::write(at(folder) + "/part", "").unwrap();
        }
        symlink(at("data-private"), at("data/escape")).unwrap();
        symlink(at("data-private/absent"), at("data/dangling")).unwrap();
        symlink(at("data/part"), at("data/inner")).unwrap();
        symlink(at("data"), at("data/self")).unwrap();
        symlink("../data-private/../data/part", at("data/detour")).unwrap();
        symlink("loop", at("data/loop")).unwrap();
        symlink("./../data", at("data-private/alias")).unwrap();
        let roots = DataRoots::new(&[at("data"), "s3://bucket/in".into()]).unwrap();

        for name in [at("data"), at("data/part"), at("data/inner"), "s3://bucket/in/part".into()] {
            assert!(roots.check(&name).is_ok(), "{name}");
        }
        for name in ["data/self/../data/./part", "data-private/alias/inner"].map(at) {
            assert!(roots.check(&name).is_ok(), "{name}");
        }
        let complaint = |name: &str| roots.check(name).err().expect(name).message;
        assert!(complaint(&at("data/absent")).ends_with("no such file or folder"));
        let outside = [
            "data-private/part",
            "data/../data-private/part",
            "data/absent/../../data-private/part",
            "data/escape/part",
            "data/escape/absent",
            "data/dangling",
            "data-private/../data/part",
            "data/escape/../data/part",
            "data/self/../data-private/../data/part",
            "data/detour",
            "data/loop",
        ];
        let others = ["-", "s3://bucket/inner", "s3://bucket/in/../out", "s3://bucket"];
        for name in outside.map(at).into_iter().chain(others.map(String::from)) {
            assert!(complaint(&name).contains("not under this node's data roots"), "{name}");
        }
        assert!(DataRoots::new(&["/".into()]).unwrap().check("/dev/zero").is_err());
    }

    #[test]
    fn a_path_does_not_show_where_another_process_is_working() {
        let root = tempfile::tempdir().unwrap();
        let roots = DataRoots::new(&[root.path().display().to_string()]).unwrap();
        let mut sleep = std::process::Command::new("sleep");
        let mut other = sleep.arg("60").current_dir(&root).spawn().unwrap();
        let is_allowed = roots.check(&format!("/proc/{}/cwd", other.id())).is_ok();
        other.kill().and_then(|()| other.wait()).unwrap();
        assert!(!is_allowed);
    }

    /// A root with the file `root/ann/rows`, and a folder outside it with `private/rows` and
    /// `private/secret-name`.
    fn root_and_secret() -> (tempfile::TempDir, DataRoots) {
        let scratch = tempfile::tempdir().unwrap();
        for (name, text) in
            [("root/ann/rows", "own"), ("private/rows", "secret"), ("private/secret-name", "")]
        {
            let path = scratch.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let roots = DataRoots::new(&[format!("{}/root", scratch.path().display())]).unwrap();
        (scratch, roots)
    }

    #[test]
    fn a_link_that_is_swapped_in_after_the_check_is_not_followed() {
        for (swapped, target) in [("root/ann/rows", "private/rows"), ("root/ann", "private")] {
            let (scratch, roots) = root_and_secret();
            let at = |name: &str| scratch.path().join(name);
            let check_and_swap = |name: &str| {
                let checked = roots.check(name);
                fs::rename(at(swapped), at("root/aside")).unwrap();
                symlink(at(target), at(swapped)).unwrap();
                checked
            };
            let piece = Piece::whole(at("root/ann/rows").to_str().unwrap(), 3);
            let file = piece.open_file_through(&check_and_swap, &[]).unwrap();
            assert_eq!(std::io::read_to_string(file.stream_from(0)).unwrap(), "own");
            // The swap may also come between the resolving of the path and its opening.
            let real = scratch.path().canonicalize().unwrap().join("root/ann/rows");
            assert_eq!(hold(&real).unwrap().1, FileType::Symlink);
        }
    }

    #[test]
    fn a_listing_does_not_look_into_a_folder_outside_the_roots() {
        let (scratch, roots) = root_and_secret();
        let at = |name: &str| scratch.path().join(name);
        let access = |name: &str| roots.check(name);
        let list = || {
            list_parts_with(&[at("root/ann")], &Search::new(Default::default()).through(&access))
        };
        assert_eq!(list().unwrap()[0].bytes, 3);
        symlink(at("private"), at("root/ann/link")).unwrap();
        let message = list().unwrap_err().message;
        assert!(message.contains("root/ann/link: not under"), "{message}");
    }
}
