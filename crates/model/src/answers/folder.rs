//! The folder, on a disk or in a bucket, in which a cluster's nodes put one job's answers.
//!
//! ```text
//! FOLDER/_staging-TAG/7            part 7, once it is whole, and hidden from every reader of tables
//! FOLDER/_staging-TAG/7.note-8     what its writer found, for a leader that has lost its reply
//! FOLDER/_staging-TAG/mark-MARK    shows other nodes that they see the folder which one has made
//! FOLDER/_staging-TAG/_SUCCESS     is staged once one node has seen every part in the folder
//! FOLDER/part-00007-TAG.parquet    the same part, once the job has all of them and has checked their hashes
//! FOLDER/_SUCCESS                  the last to appear
//! ```
//!
//! Any step may be run twice, or by a node that was paused until after the job had ended. That is
//! harmless for three reasons. A part's bytes are the same whoever writes them. `TAG` is the job's own.
//! And a file becomes visible only by being moved out of the staging folder, which the job removes when
//! it ends, well or badly.
//!
//! A bucket has no folders, so nothing stops a late write there. The object `_staging-TAG/open` stands for
//! the folder. It is removed first, and a writer that does not find it afterwards takes its own object back.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Seek, Write},
    os::fd::{AsRawFd, OwnedFd},
    path::{Path, PathBuf},
};

use rotamax_base::{Digest, Error, ErrorKind, Hasher, Result, address::in_bucket, guard};
use rotamax_sources::{
    CheckedPath, Location,
    bucket::{Key, names_under},
    transfers,
};
use rustix::fs::{Mode, OFlags};

use super::in_use::InUse;
use crate::output_guard::{STAGING, SUCCESS, check_place};

const OPEN: &str = "open";
const SAME_FOLDER: &str = "the nodes must all see the same folder, and be allowed to write there";
/// No note is longer, so no more is read of a file that takes the place of one.
const MOST_NOTE_BYTES: u64 = 4 << 20;

/// A function that fails unless this process may write in an existing folder or under an address, and
/// otherwise returns a path that leads there.
pub type WriteAccess<'a> = &'a dyn Fn(&str) -> Result<CheckedPath>;

/// What [`AnswerFolder::prepare`] may make. A node that misses what was there before may have lost its mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum MayMake {
    /// The folder, and those above it.
    Folder,
    /// Only the staging folder.
    Staging,
    /// Only the mark. In a bucket, which needs no mount, it is the same as the others.
    Mark,
}

/// One job's folder of answers.
pub struct AnswerFolder {
    /// The path or the address, without a final slash.
    name: String,
    tag: u64,
    /// On a disk, the path that leads to the folder whatever happens to its name.
    held: Option<CheckedPath>,
}

/// A file that is being written, and has no name in the staging folder yet.
pub struct Draft {
    file: File,
    /// On a disk, its temporary name, which is removed unless the file is kept.
    temporary: Option<(tempfile::TempPath, Staging)>,
}

impl Draft {
    /// Returns another handle of the file.
    pub fn file(&self) -> Result<File> {
        Ok(self.file.try_clone()?)
    }

    /// Returns the hash of what has been written.
    pub fn digest(&self) -> Result<Digest> {
        Ok(digest_of(&self.file)?)
    }
}

/// The staging folder on a disk. It is held open, so nobody can swap it for a link.
struct Staging(OwnedFd);

impl Staging {
    fn path(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }
}

impl AnswerFolder {
    /// A part that is written again with other types of ids is staged under its number plus this, so that a
    /// late first writer cannot replace it.
    pub const RETYPED: u32 = 1 << 31;

    /// Opens the folder of the job that has this tag. It must have been [prepared](Self::prepare).
    pub fn open(name: &str, tag: u64, access: WriteAccess) -> Result<Self> {
        let is_local = in_bucket(name.as_ref()).is_none();
        let held = access(name).map_err(|error| match error.kind {
            kind if kind.blames_input() => Error::not_found(format!("{error}; {SAME_FOLDER}")),
            _ => error,
        })?;
        Ok(Self {
            name: name.trim_end_matches('/').to_owned(),
            tag,
            held: is_local.then_some(held),
        })
    }

    /// Makes the folder, which may hold nothing but this job's files, and may not be among the `inputs`.
    pub fn prepare(
        name: &str,
        (tag, mark, may_make): (u64, u64, MayMake),
        inputs: &[String],
        access: WriteAccess,
    ) -> Result<()> {
        let _in_use = InUse::new(name, tag);
        guard::check_not_input(name.as_ref(), inputs)?;
        check_folder_place(name, access)?;
        if may_make == MayMake::Folder {
            make_folder(name, access)?;
            in_bucket(name.as_ref()).map_or(Ok(()), |it| Location::new(it)?.make_folder())?;
        }
        // Another job may have taken a folder above it meanwhile.
        check_folder_place(name, access)?;
        let folder = Self::open(name, tag, access)?;
        if folder.check_contents()? {
            return Ok(());
        }
        match &folder.held {
            None => {
                folder.keep_note(OPEN.as_bytes(), OPEN)?;
                if folder.has_finished()? {
                    return folder.remove_staging();
                }
            }
            Some(_) if may_make == MayMake::Mark => {}
            Some(_) => {
                unless(
                    io::ErrorKind::AlreadyExists,
                    fs::create_dir(folder.path(&folder.staging_name())),
                )
                .map_err(|it| folder.explain(it))?;
                guard::sync_folders_above(&Path::new(name).join(SUCCESS));
            }
        }
        folder.keep_note(OPEN.as_bytes(), &mark_name(mark))
    }

    /// Fails unless this is the folder in which [`Self::prepare`] has left the mark.
    pub fn look(&self, mark: u64) -> Result<()> {
        let is_seen = self.read_staged(&mark_name(mark))?.is_some() || self.has_finished()?;
        is_seen.then_some(()).ok_or_else(|| self.explain(io::ErrorKind::NotFound.into()))
    }

    /// Fails as fenced if the folder has anything that is not this job's.
    /// Returns whether the job has finished there.
    fn check_contents(&self) -> Result<bool> {
        self.check_names(&self.names()?)
    }

    fn check_names(&self, names: &[String]) -> Result<bool> {
        // A bucket's listing saves a request.
        let may_have_finished = self.held.is_some() || names.iter().any(|name| name == SUCCESS);
        let success = may_have_finished && self.has_finished()?;
        // Another job's staging folder is what a node left behind that was away when that job ended.
        let is_allowed = |name: &str| {
            self.is_own_part(name) || name.starts_with(STAGING) || (name == SUCCESS && success)
        };
        match names.iter().find(|name| !is_allowed(name)) {
            None => Ok(success),
            Some(other) => Err(Error::fenced(format!(
                "it is not empty, as it has `{other}`; remove it, or give --out a new folder"
            ))
            .at(&self.name)),
        }
    }

    fn has_finished(&self) -> Result<bool> {
        let bytes = match self.held {
            Some(_) => match read_note(&self.path(SUCCESS)) {
                Err(_) if self.path(SUCCESS).symlink_metadata().is_ok_and(|it| !it.is_file()) => {
                    None
                }
                bytes => bytes.map_err(|it| self.explain(it))?,
            },
            None => self.read_object(SUCCESS)?,
        };
        Ok(bytes
            .is_some_and(|it| String::from_utf8_lossy(&it).contains(&Self::part_suffix(self.tag))))
    }

    /// Returns how the name of each of the job's parts ends. What is [staged](Self::seal) as
    /// `_SUCCESS` must have this in it.
    pub fn part_suffix(tag: u64) -> String {
        format!("-{tag:016x}.parquet")
    }

    /// Returns what the writer of a part has [noted](Self::stage), if the part has been written.
    pub fn note_of(&self, part: u32) -> Result<Option<Vec<u8>>> {
        self.read_staged(&note_name(part))
    }

    fn read_staged(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match self.held.as_ref().map(|_| self.staging()) {
            Some(Err(error)) if error.kind == ErrorKind::NotFound => Ok(None),
            Some(staging) => read_note(&staging?.path(name)).map_err(|it| self.explain(it)),
            None => self.read_object(&self.staged(name)),
        }
    }

    /// Begins a file.
    pub fn draft(&self) -> Result<Draft> {
        let staging = match self.held.as_ref().map(|_| self.staging()) {
            None => return Ok(Draft { file: tempfile::tempfile()?, temporary: None }),
            Some(Err(_)) if self.has_finished()? => {
                let file = File::options().read(true).write(true).open("/dev/null")?;
                return Ok(Draft { file, temporary: None });
            }
            Some(staging) => staging?,
        };
        let made =
            tempfile::Builder::new().make_in(staging.path(""), |path| File::create_new(path));
        let (file, path) = made.map_err(|it| self.explain(it))?.into_parts();
        Ok(Draft { file, temporary: Some((path, staging)) })
    }

    /// Durably keeps a part that is whole, and then the note about it. A part without rows has no file.
    ///
    /// A job that was restored from a backup may find that it has finished. It then only counts its rows.
    pub fn stage(&self, part: u32, draft: Option<Draft>, note: &[u8]) -> Result<()> {
        let kept = draft.map_or(Ok(()), |draft| self.keep(draft, &part.to_string()));
        match kept.and_then(|()| self.keep_note(note, &note_name(part))) {
            Err(error) if error.kind == ErrorKind::NotFound && self.has_finished()? => Ok(()),
            staged => staged,
        }
    }

    fn keep_note(&self, note: &[u8], name: &str) -> Result<()> {
        let mut draft = self.draft()?;
        draft.file.write_all(note).map_err(|it| self.explain(it))?;
        self.keep(draft, name)
    }

    fn keep(&self, draft: Draft, name: &str) -> Result<()> {
        let (temporary, staging) = match &draft.temporary {
            Some(temporary) => temporary,
            None if self.held.is_none() => return self.keep_in_bucket(&draft.file, name),
            None => return Err(self.explain(io::ErrorKind::NotFound.into())),
        };
        let keep = || {
            draft.file.sync_all()?;
            fs::rename(temporary, staging.path(name))?;
            File::open(staging.path(""))?.sync_all()
        };
        keep().map_err(|it| self.explain(it))
    }

    fn keep_in_bucket(&self, file: &File, name: &str) -> Result<()> {
        let (key, mark) = (self.key(&self.staged(name))?, self.key(&self.staged(OPEN))?);
        if name == OPEN || mark.read_small()?.is_some() {
            key.upload(file)?;
            if mark.read_small()?.is_some() {
                return Ok(());
            }
            key.remove()?;
        }
        Err(self.explain(io::ErrorKind::NotFound.into()))
    }

    /// Reads these parts back, and returns those that are missing or do not have their hashes.
    pub fn check(&self, parts: &[(u32, Digest)]) -> Result<Vec<u32>> {
        let parts = if self.has_finished()? { &[] } else { parts };
        let check = |&(part, digest): &(u32, Digest)| {
            let found = match self.held {
                None => transfers::digest_of(&self.key(&self.staged(&part.to_string()))?)?,
                Some(_) => {
                    let found = self.open_part(part)?.as_ref().map(digest_of).transpose();
                    found.map_err(|it| self.explain(it))?
                }
            };
            Ok((found != Some(digest)).then_some(part))
        };
        Ok(self.for_each(parts, check)?.into_iter().flatten().collect())
    }

    /// Runs `work` on each item: in turn on a disk, and side by side in a bucket.
    fn for_each<T: Sync, R: Send>(
        &self,
        items: &[T],
        work: impl Fn(&T) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        match self.held {
            Some(_) => items.iter().map(work).collect(),
            None => transfers::side_by_side(items, work),
        }
    }

    /// Opens the file on a disk that is to be a part. An earlier leader may have had it moved into sight.
    fn open_part(&self, part: u32) -> Result<Option<File>> {
        let staging = self.staging()?;
        let opened = match open_plainly(&staging.path(&part.to_string())) {
            Ok(None) => open_plainly(&self.path(&self.visible_name(part))),
            staged => staged,
        };
        opened.map_err(|it| self.explain(it))
    }

    /// Makes some staged parts visible. Call it only once all the job's parts have been staged and checked.
    pub fn publish(&self, parts: &[u32]) -> Result<()> {
        let _in_use = InUse::new(&self.name, self.tag);
        if self.check_contents()? {
            return Ok(());
        }
        self.for_each(parts, |&it| self.reveal(&it.to_string(), &self.visible_name(it)))?;
        self.sync()
    }

    /// Stages what `_SUCCESS` will say, if this node sees every one of the folder's `parts`.
    pub fn seal(&self, parts: &[u32], success: &[u8]) -> Result<()> {
        let _in_use = InUse::new(&self.name, self.tag);
        let names = self.names()?;
        if self.check_names(&names)? {
            return Ok(());
        }
        let seen = BTreeSet::from_iter(names);
        match parts.iter().map(|&part| self.visible_name(part)).find(|name| !seen.contains(name)) {
            Some(name) => Err(Error::not_found(format!("it lacks {name}")).at(&self.name)),
            None => self.keep_note(success, SUCCESS),
        }
    }

    /// Makes `_SUCCESS` visible, and removes the staging folder. Call it once the folder is sealed.
    pub fn finish(&self) -> Result<()> {
        // Any node may be asked, and one that lacks the mount may see another folder in this one's place.
        if let Some(Err(error)) = self.held.as_ref().map(|_| self.staging())
            && !self.has_finished()?
        {
            return Err(error);
        }
        if !self.check_contents()? {
            self.reveal(SUCCESS, SUCCESS)?;
        }
        self.sync()?;
        // The answers are whole, so credentials that may not delete only leave hidden files beside them.
        match self.remove_staging().or_else(|_| self.remove_staging()) {
            Err(refusal) if refusal.kind.blames_input() => Ok(()),
            removed => removed,
        }
    }

    /// Removes all that the job has written, unless it has finished.
    pub fn abandon(name: &str, tag: u64, access: WriteAccess) -> Result<()> {
        if InUse::exists(name, tag) {
            return Err(Error::unavailable("a step that was stopped is still writing").at(name));
        }
        match Self::open(name, tag, access) {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            folder => folder?.clear(),
        }
    }

    fn clear(&self) -> Result<()> {
        // Credentials that may not write have left nothing, and would be refused a removal.
        if self.names()?.iter().any(|it| it.starts_with(&self.staging_name())) {
            self.remove_staging()?;
        }
        if self.has_finished()? {
            return Ok(());
        }
        let parts = Vec::from_iter(self.names()?.into_iter().filter(|name| self.is_own_part(name)));
        let remove = |name: &String| match self.held {
            Some(_) => unless(io::ErrorKind::NotFound, fs::remove_file(self.path(name)))
                .map_err(|it| self.explain(it)),
            None => self.key(name)?.remove(),
        };
        self.for_each(&parts, remove).map(drop)
    }

    /// Gives a staged file its visible name, unless it has that already.
    fn reveal(&self, staged: &str, visible: &str) -> Result<()> {
        let is_there = if self.held.is_some() {
            let moved = self.staging().and_then(|it| {
                fs::rename(it.path(staged), self.path(visible)).map_err(|it| self.explain(it))
            });
            return moved
                .or_else(|error| if self.path(visible).is_file() { Ok(()) } else { Err(error) });
        } else {
            let visible = self.key(visible)?;
            self.key(&self.staged(staged))?.copy_to(&visible)? || visible.file()?.is_some()
        };
        is_there.then_some(()).ok_or_else(|| self.explain(io::ErrorKind::NotFound.into()))
    }

    fn remove_staging(&self) -> Result<()> {
        if self.held.is_none() {
            self.key(&self.staged(OPEN))?.remove()?;
            let names = names_under(&format!("{}/{}", self.name, self.staged("")))?;
            return Key::remove_all(
                &names.iter().map(|it| self.key(&self.staged(it))).collect::<Result<Vec<_>>>()?,
            );
        }
        // A step that has just been stopped may still add a file, and then this is tried again.
        let removed = fs::remove_dir_all(self.path(&self.staging_name()));
        unless(io::ErrorKind::NotFound, removed).map_err(|it| Error::unavailable(it).at(&self.name))
    }

    fn names(&self) -> Result<Vec<String>> {
        if self.held.is_none() {
            return names_under(&format!("{}/", self.name));
        }
        let name =
            |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        let names = fs::read_dir(self.path("")).and_then(|all| all.map(name).collect());
        let mut names: Vec<String> = names.map_err(|it| self.explain(it))?;
        names.sort_unstable();
        Ok(names)
    }

    fn staging(&self) -> Result<Staging> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let opened = rustix::fs::open(self.path(&self.staging_name()), flags, Mode::empty());
        opened.map(Staging).map_err(|it| self.explain(it.into()))
    }

    fn sync(&self) -> Result<()> {
        let synced = self.held.as_ref().map_or(Ok(()), |_| File::open(self.path(""))?.sync_all());
        synced.map_err(|it| self.explain(it))
    }

    fn read_object(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.key(name)?.read_small()?.map(|it| it.bytes.to_vec()))
    }

    fn is_own_part(&self, name: &str) -> bool {
        name.starts_with("part-") && name.ends_with(&Self::part_suffix(self.tag))
    }

    fn visible_name(&self, part: u32) -> String {
        format!("part-{:05}{}", part % Self::RETYPED, Self::part_suffix(self.tag))
    }

    fn staging_name(&self) -> String {
        format!("{STAGING}{:016x}", self.tag)
    }

    fn staged(&self, name: &str) -> String {
        format!("{}/{name}", self.staging_name())
    }

    fn path(&self, name: &str) -> PathBuf {
        (**self.held.as_ref().expect("it is on a disk")).as_ref().join(name)
    }

    fn key(&self, name: &str) -> Result<Key> {
        Key::new(&format!("{}/{name}", self.name))
    }

    /// Marks the errors that only the user can mend, so that a new job is refused for them.
    fn explain(&self, error: io::Error) -> Error {
        use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem};
        let error = match error.kind() {
            NotFound => Error::not_found(format!(
                "the job's unfinished answers are not there; {SAME_FOLDER}"
            )),
            NotADirectory | PermissionDenied | ReadOnlyFilesystem => Error::bad_input(error),
            _ => error.into(),
        };
        error.at(&self.name)
    }
}

fn mark_name(mark: u64) -> String {
    format!("mark-{mark:016x}")
}

/// A note's name has the recipe, so that the parts which another release has staged are scored again.
fn note_name(part: u32) -> String {
    format!("{part}.note-{}", rotamax_algorithm::RECIPE)
}

/// Asks the guard about the place that `name` really leads to. It leaves one that `access` refuses to
/// [`make_folder`], so that a client learns nothing about other folders.
fn check_folder_place(name: &str, access: WriteAccess) -> Result<()> {
    let path = Path::new(name);
    let Some((above, held)) =
        path.ancestors().find_map(|it| Some((it, access(it.to_str()?).ok()?)))
    else {
        return Ok(());
    };
    let rest = path.strip_prefix(above).expect("it is an ancestor");
    if rest.iter().any(|it| it == "..") {
        return access(name).map(drop);
    }
    let place = (*held).as_ref().join(rest);
    let is_refused = |first| (*held).as_ref().join(first).is_symlink();
    match rest.iter().next().is_some_and(is_refused) {
        true => Ok(()),
        false => check_place(&place).map_err(|error| error.at(name)),
    }
}

/// Makes a folder and those above it, as far as they are missing and `access` allows.
fn make_folder(name: &str, access: WriteAccess) -> Result<CheckedPath> {
    access(name).or_else(|refusal| {
        let path = Path::new(name);
        let above = path.parent().and_then(Path::to_str).filter(|_| in_bucket(path).is_none());
        let above = above.and_then(|it| make_folder(it, access).ok());
        let Some((above, own)) = above.zip(path.file_name()) else { return Err(refusal) };
        let made =
            unless(io::ErrorKind::AlreadyExists, fs::create_dir((*above).as_ref().join(own)));
        made.map_err(|error| Error::bad_input(error).at(name))?;
        access(name)
    })
}

/// Opens a file, if there is one. It follows no link, and does not wait for a pipe.
fn open_plainly(path: &Path) -> io::Result<Option<File>> {
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    match rustix::fs::open(path, flags, Mode::empty()) {
        Err(rustix::io::Errno::NOENT) => Ok(None),
        opened => Ok(Some(opened?.into())),
    }
}

/// Reads a small file, if there is one.
fn read_note(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let Some(file) = open_plainly(path)? else { return Ok(None) };
    let mut bytes = Vec::new();
    file.take(MOST_NOTE_BYTES).read_to_end(&mut bytes).map(|_| Some(bytes))
}

fn digest_of(mut file: &File) -> io::Result<Digest> {
    file.rewind()?;
    let (mut hasher, mut buffer) = (Hasher::default(), vec![0; 128 << 10]);
    loop {
        match file.read(&mut buffer)? {
            0 => return Ok(hasher.finish()),
            count => hasher.update(&buffer[..count]),
        };
    }
}

/// Takes an error of this kind for success.
fn unless(kind: io::ErrorKind, result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == kind { Ok(()) } else { Err(error) })
}
