//! Lists and opens the files of a data set, whether they are local files, pipes or objects in S3.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use rotamax_base::{Digest, Error, Hasher, Result, address, address::is_in_bucket};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    read::{
        access::FileAccess,
        ahead::{ObjectFile, extents, queue::Turn},
        cloud,
        deletions::DeletionRecord,
        delta, iceberg,
        lakehouse::Lakehouse,
        partition_values::PartitionValues,
        read_log::{LoggedFile, ReadLog},
        reading_thread::ReadingThread,
        search::Search,
        snapshot::Snapshot,
        spark_stream,
        table_log::TableLog,
        version::{FileVersion, OwnCopies, changed_file as changed},
        view::FileView,
    },
    support::file_name::is_bookkeeping,
};

pub type Stream<'a> = Box<dyn Read + Send + 'a>;

const STDIN: &str = "-";
/// Folders nested deeper than this are taken for a loop of symbolic links.
const DEEPEST: usize = 32;
const MOST_HINT_BYTES: u64 = 1 << 20;

/// A file that a listing has found.
pub struct Entry {
    pub name: String,
    pub kind: Kind,
    /// The table whose log has the file, and the columns that the log gives it.
    pub(super) table: Option<(Arc<Snapshot>, PartitionValues)>,
    /// See [`crate::Piece::view`].
    pub(super) view: Option<Box<FileView>>,
    /// See [`crate::Piece::depth`].
    pub(super) depth: u8,
    /// See [`super::snapshot::DataFile::unpartitioned`].
    pub(super) unpartitioned: Arc<[String]>,
    /// Whether it is in the partition that was named, and not in that partition's folder.
    pub(super) is_elsewhere: bool,
    /// A hash of its table's address and of its path in that, which is the same whatever name has led to it.
    pub(super) in_table: Option<u128>,
}

impl Entry {
    fn plain(name: String, kind: Kind) -> Self {
        let (table, view, depth, unpartitioned, is_elsewhere, in_table) = Default::default();
        Self { name, kind, table, view, depth, unpartitioned, is_elsewhere, in_table }
    }

    /// Notes that it is the file at this `path` in a table, whose other files can be opened under `folder`.
    pub(super) fn put_in(&mut self, table: &Arc<Snapshot>, folder: &str, path: &str) -> Result<()> {
        let file = table.file(path)?;
        self.in_table = Some(xxh3_128([table.identity().0, path].concat().as_bytes()));
        self.table = Some((table.clone(), file.partition_values.clone()));
        self.view = table.view_of(file, folder);
        self.unpartitioned = file.unpartitioned.clone();
        Ok(())
    }

    /// Adds it to `entries`, if `search` wants it.
    fn add_to(self, entries: &mut Vec<Self>, search: &Search) -> Result<()> {
        if search.wants(&self.name) {
            let of_table =
                self.table.as_ref().map(|it| it.0.identity().0.len() + it.1.text_bytes());
            let of_view = self.view.as_deref().map_or(0, FileView::text_bytes);
            search.hold_files(1, self.name.len() + of_table.unwrap_or(0) + of_view)?;
            entries.push(self);
        }
        Ok(())
    }
}

/// What an [`Entry`] is.
pub enum Kind {
    File,
    /// It has no size, and can be read only once.
    Pipe,
    Object(cloud::Listed),
}

/// Lists the file at `name`, or the files under it, in no particular order.
pub fn list(name: &str, search: &Search) -> Result<Vec<Entry>> {
    address::check_supported(name)?;
    let mut entries = Vec::new();
    if name == STDIN {
        (search.access)(name)?;
        Entry::plain(name.to_owned(), Kind::Pipe).add_to(&mut entries, search)?;
    } else if let Some((table, named, file)) = iceberg_version(name, search)? {
        let snapshot = read_log(&table, (Lakehouse::Iceberg, Some(&file)), search)?;
        if is_in_bucket(name) {
            let listed = cloud::list(&table, search)?.in_tables;
            add_objects(&snapshot, "", &listed, search, &mut entries)?;
        } else {
            add_files(&snapshot, (&named, ""), search, &mut entries)?;
        }
    } else if is_in_bucket(name) {
        (search.access)(name)?;
        list_objects(name, search, &mut entries)?;
    } else {
        walk(name, 0, search, &mut entries)?;
    }
    Ok(entries)
}

/// If `name` is an Iceberg table's metadata file, returns the table's real folder, the name that leads there, and
/// the name of that file.
fn iceberg_version(name: &str, search: &Search) -> Result<Option<(String, String, String)>> {
    if name.rsplit('/').next().and_then(iceberg::number_of).is_none() {
        return Ok(None);
    }
    let path = (search.access)(name)?;
    let real = match is_in_bucket(name) {
        true => name.to_owned(),
        false => name_of(&fs::canonicalize(&*path).map_err(|error| unreadable(name, error))?)?,
    };
    let Some((table, file)) = iceberg::split_metadata_path(&real) else { return Ok(None) };
    let leads_there = |folder: &&str| {
        is_in_bucket(folder) || fs::canonicalize(folder).is_ok_and(|it| it == Path::new(table))
    };
    let named = iceberg::split_metadata_path(name).map(|it| it.0).filter(leads_there);
    Ok(Some((table.to_owned(), named.unwrap_or(table).to_owned(), file.to_owned())))
}

/// Returns a value that changes when any object under this address in S3 is written or removed.
pub fn version_of_objects(address: &str) -> Result<Digest> {
    let mut hasher = Hasher::default();
    for (name, listed) in cloud::list(address, &Search::new(Default::default()))?.objects {
        hasher
            .update(name.as_bytes())
            .update(listed.version.unwrap_or_default().stamp().as_flattened());
    }
    Ok(hasher.finish())
}

fn list_objects(address: &str, search: &Search, entries: &mut Vec<Entry>) -> Result<()> {
    let cloud::Listing { objects, tables, in_tables } = cloud::list(address, search)?;
    for (name, listed) in objects {
        Entry::plain(name, Kind::Object(listed)).add_to(entries, search)?;
    }
    let folder = with_slash(address);
    for (table, kind) in tables {
        let within = folder.strip_prefix(&table).unwrap_or("");
        let snapshot = snapshot(&table, kind, search)?;
        if kind == Lakehouse::SparkStream {
            let present = in_tables
                .iter()
                .filter(|(name, it)| it.bytes > 0 || name.ends_with(spark_stream::BATCH_MARK));
            let paths = present.filter_map(|(name, _)| name.strip_prefix(&table));
            spark_stream::check_only_writer(&snapshot, &paths.collect())?;
        }
        add_objects(&snapshot, within, &in_tables, search, entries)?;
    }
    Ok(())
}

/// Adds the objects that a table has in its folder `within`. Most have been `listed`.
fn add_objects(
    snapshot: &Arc<Snapshot>,
    within: &str,
    listed: &BTreeMap<String, cloud::Listed>,
    search: &Search,
    entries: &mut Vec<Entry>,
) -> Result<()> {
    let (table, _) = snapshot.identity();
    for path in snapshot.files_of(within)? {
        // A file that cannot be read is refused for that, before the bucket is asked for it.
        let name = snapshot.file(path).map(|_| format!("{table}{path}"))?;
        let listed = match listed.get(&name) {
            Some(&listed) => listed,
            // It may have been committed since the folder was listed.
            None => {
                let (bytes, version) = OpenFile::open(&name, search.access)?.describe()?;
                cloud::Listed { bytes, version }
            }
        };
        let is_elsewhere = !path.starts_with(within);
        let mut entry = Entry { is_elsewhere, ..Entry::plain(name, Kind::Object(listed)) };
        entry.put_in(snapshot, table, path)?;
        entry.add_to(entries, search)?;
    }
    Ok(())
}

/// Adds the local files that a table has in its folder `within`, to which the name `named` leads.
fn add_files(
    snapshot: &Arc<Snapshot>,
    (named, within): (&str, &str),
    search: &Search,
    entries: &mut Vec<Entry>,
) -> Result<()> {
    // The name that was given leads to the table on every machine, and its real path may not.
    let table = if within.is_empty() { named } else { snapshot.identity().0 };
    for path in snapshot.files_of(within)? {
        let rest = path.strip_prefix(within);
        let name = rest.map_or([table, path], |rest| [named, rest]).concat();
        let mut entry = Entry { is_elsewhere: rest.is_none(), ..Entry::plain(name, Kind::File) };
        entry.put_in(snapshot, table, path)?;
        entry.add_to(entries, search)?;
    }
    Ok(())
}

fn walk(name: &str, depth: usize, search: &Search, entries: &mut Vec<Entry>) -> Result<()> {
    let (path, unreadable) = ((search.access)(name)?, |error| unreadable(name, error));
    let metadata = fs::metadata(&*path).map_err(unreadable)?;
    if !metadata.is_dir() {
        let kind = if metadata.is_file() { Kind::File } else { Kind::Pipe };
        return Entry::plain(name.to_owned(), kind).add_to(entries, search);
    }
    if depth == DEEPEST {
        return Err(Error::bad_input(format!(
            "the folders are nested {DEEPEST} deep, so symbolic links probably form a loop"
        ))
        .at(name));
    }
    // A folder is inside a table if any real folder above it is one. Those that the walk has come
    // through were looked at on the way.
    let real = fs::canonicalize(&*path).map_err(unreadable)?;
    let folders = if depth == 0 || Path::new(name).is_symlink() { usize::MAX } else { 1 };
    let slashed = |folder: &Path| with_slash(&folder.to_string_lossy());
    for table in real.ancestors().take(folders).map(slashed) {
        if let Some(kind) = table_kind(&table, search.access)? {
            let snapshot = snapshot(&table, kind, search)?;
            if kind == Lakehouse::SparkStream {
                let present = files_and_batch_marks(slashed(&real), search)?;
                let paths = present.iter().map(|name| &name[table.len()..]);
                spark_stream::check_only_writer(&snapshot, &paths.collect())?;
                present.iter().for_each(|name| search.release_item(name.len()));
            }
            let place = (&*with_slash(name), &slashed(&real)[table.len()..]);
            return add_files(&snapshot, place, search, entries);
        }
    }
    for child in fs::read_dir(&*path).map_err(unreadable)? {
        let child = child.map_err(unreadable)?.file_name();
        if !is_bookkeeping(&child.to_string_lossy()) {
            let inner = name_of(&Path::new(name).join(&child))?;
            // A search for known files finds out by itself if any was behind a link that leads nowhere.
            if search.wants(&inner)
                || !matches!((*path).as_ref().join(child).try_exists(), Ok(false))
            {
                walk(&inner, depth + 1, search, entries)?;
            }
        }
    }
    Ok(())
}

/// Returns the files under a local folder that may have rows, and batch jobs' marks. It follows no link.
fn files_and_batch_marks(folder: String, search: &Search) -> Result<Vec<String>> {
    let (mut files, mut folders) = (Vec::new(), vec![folder]);
    while let Some(folder) = folders.pop() {
        let unreadable = |error| unreadable(&folder, error);
        for child in fs::read_dir(&*(search.access)(&folder)?).map_err(unreadable)? {
            let child = child.map_err(unreadable)?;
            let name = child.file_name().to_string_lossy().into_owned();
            // A stream removes the files of a failed task at any time.
            let found = child.metadata().ok().filter(|_| !is_bookkeeping(&name));
            if found.as_ref().is_some_and(fs::Metadata::is_dir) {
                folders.push(format!("{folder}{name}/"));
            } else if found.is_some_and(|it| it.len() > 0) || name == spark_stream::BATCH_MARK {
                search.hold_item(folder.len() + name.len())?;
                files.push(format!("{folder}{name}"));
            }
        }
    }
    Ok(files)
}

fn with_slash(folder: &str) -> String {
    format!("{}/", folder.strip_suffix('/').unwrap_or(folder))
}

/// Whether `folder`, which is the real path of a folder that may be read or of one above it, has the log
/// of this kind of table. The log itself may be out of bounds, and the table must still not pass for
/// plain files. So this asks only whether it is there, and follows a link only as `access` allows.
fn has_log(folder: &Path, kind: Lakehouse, access: FileAccess) -> bool {
    let log = folder.join(kind.log_folder());
    let entries = match log.symlink_metadata() {
        Ok(found) if found.is_dir() => fs::read_dir(log).ok(),
        Ok(found) if found.is_symlink() => {
            log.to_str().and_then(|log| fs::read_dir(&*access(log).ok()?).ok())
        }
        _ => return false,
    };
    // Only Iceberg's folder has a name that other programs use too. A stream's log is empty until its
    // first batch is committed.
    entries.map_or(kind != Lakehouse::Iceberg, |entries| {
        kind == Lakehouse::SparkStream
            || entries.flatten().any(|it| kind.is_in_log(&it.file_name().to_string_lossy()))
    })
}

/// The kind of table that `folder` is, if any. Fails if that kind is not read.
pub(super) fn table_kind(folder: &str, access: FileAccess) -> Result<Option<Lakehouse>> {
    Lakehouse::of(folder, |kind| has_log_of(folder, kind, access))
}

/// Whether a folder on a disk or in a bucket is seen to have the log of this kind of table.
pub(super) fn has_log_of(folder: &str, kind: Lakehouse, access: FileAccess) -> Result<bool> {
    match is_in_bucket(folder) {
        true => Ok(cloud::has_log(folder, kind)? == Some(true)),
        false => Ok(has_log(Path::new(folder), kind, access)),
    }
}

/// Reads the log of the table in the folder `table`, which ends in a slash.
pub(super) fn snapshot(table: &str, kind: Lakehouse, search: &Search) -> Result<Arc<Snapshot>> {
    read_log(table, (kind, None), search)
}

/// The same, if the user may have `named` a file of the log.
fn read_log(
    table: &str,
    (kind, named): (Lakehouse, Option<&str>),
    search: &Search,
) -> Result<Arc<Snapshot>> {
    let folder = &format!("{table}{}/", kind.log_folder());
    let unlisted = |error: Error| {
        error.at(format_args!(
            "cannot list the {}'s log, which says which of its files are present",
            kind.noun()
        ))
    };
    let open = &|name: &str, turn: &Turn| {
        let file = OpenFile::open_in_turn(name, search.access, (turn, None), &ReadLog::default())?;
        Ok(file.stream_whole())
    };
    let log_after = |after: &str| {
        let files = names_starting(folder, ("", after), search).map_err(unlisted)?;
        Ok(TableLog { folder, files, open })
    };
    let address = named.map_or(table.to_owned(), |file| format!("{folder}{file}"));
    search.snapshot(&address, || match kind {
        Lakehouse::Delta => {
            let hint = read_hint(folder, delta::LAST_CHECKPOINT, search);
            delta::read(table, hint.as_deref(), log_after, search)
        }
        Lakehouse::SparkStream => spark_stream::read(table, &log_after("")?, search),
        Lakehouse::Iceberg => {
            iceberg::read(table, (named, search.wanted_version(&address)), &log_after("")?, search)
        }
        Lakehouse::Hudi => unreachable!("it was refused when it was found"),
    })
}

/// Reads a small file without which the reader can do, if it can be read.
fn read_hint(folder: &str, file: &str, search: &Search) -> Option<Vec<u8>> {
    let name = &format!("{folder}{file}");
    let (path, mut bytes) = ((search.access)(name).ok()?, Vec::new());
    if is_in_bucket(name) {
        return Some(cloud::bucket::Key::new(name).ok()?.read_small().ok()??.bytes.into());
    }
    let file = fs::metadata(&*path).ok()?.is_file().then(|| File::open(&*path))?;
    file.ok()?.take(MOST_HINT_BYTES).read_to_end(&mut bytes).ok().map(|_| bytes)
}

/// Returns the names in `folder` that begin with `start` and go on with something greater than `after`, and those
/// directly under any that is a folder. In a bucket, each has what the listing says of it.
pub(super) fn names_starting(
    folder: &str,
    (start, after): (&str, &str),
    search: &Search,
) -> Result<BTreeMap<String, Option<cloud::Listed>>> {
    if is_in_bucket(folder) {
        (search.access)(folder)?;
        let rests = cloud::keys_starting(&format!("{folder}{start}"), after, search);
        let rests = rests.map_err(|error| error.at(folder))?.into_iter();
        return Ok(rests.map(|(rest, listed)| (format!("{start}{rest}"), Some(listed))).collect());
    }
    let (mut names, mut folders) = (BTreeMap::new(), vec![String::new()]);
    while let Some(inner) = folders.pop() {
        let path = format!("{folder}{inner}");
        let unreadable = |error| unreadable(&path, error);
        for child in fs::read_dir(&*(search.access)(&path)?).map_err(unreadable)? {
            let child = child.map_err(unreadable)?;
            let name = format!("{inner}{}", child.file_name().display());
            if name.strip_prefix(start).is_some_and(|rest| rest >= after) {
                if inner.is_empty() && child.file_type().is_ok_and(|kind| kind.is_dir()) {
                    folders.push(format!("{name}/"));
                }
                search.hold_item(name.len())?;
                names.insert(name, None);
            }
        }
    }
    Ok(names)
}

pub fn name_of(path: &Path) -> Result<String> {
    let name = path.to_str().map(str::to_owned);
    name.ok_or_else(|| {
        Error::bad_input("the name is not UTF-8; rename the file").at(path.display())
    })
}

/// Whether the file is a pipe or the standard input, which can be read only once.
pub fn is_pipe(name: &str) -> bool {
    name == STDIN || fs::metadata(name).is_ok_and(|metadata| !metadata.is_file())
}

/// A file that is open. Everything that reads one piece shares it, so that the file's name is
/// looked up only once.
#[derive(Clone)]
pub struct OpenFile {
    pub(super) handle: Handle,
    /// The version that the file had when it was opened, if it must keep that version.
    version: Option<FileVersion>,
    /// Whether its `ctime` had by then changed since it was listed.
    was_touched: bool,
    /// The rows that the file's table has deleted from it.
    pub(super) deletions: Option<Arc<OpenDeletions>>,
}

/// A record of deleted rows that may be read.
pub(super) struct OpenDeletions {
    pub record: DeletionRecord,
    /// The name of each of its files, with that file unless it is in a bucket.
    pub files: Vec<(String, Option<OpenFile>)>,
}

#[derive(Clone)]
pub(super) enum Handle {
    Stdin,
    Pipe(Arc<File>),
    File(Arc<LoggedFile>),
    Object(Arc<ObjectFile>),
}

impl OpenFile {
    /// Opens a file, in whatever version it has.
    pub(super) fn open(name: &str, access: FileAccess) -> Result<Self> {
        Self::open_in_turn(name, access, (&Turn::default(), None), &ReadLog::default())
    }

    /// Like [`open`](Self::open), but an object may have the `listed` version, which has been fetched ahead.
    /// What is read from a local file is noted in `log`.
    pub(super) fn open_in_turn(
        name: &str,
        access: FileAccess,
        (turn, listed): (&Turn, Option<FileVersion>),
        log: &ReadLog,
    ) -> Result<Self> {
        let (path, unreadable) = (access(name)?, |error| unreadable(name, error));
        let handle = if name == STDIN {
            Handle::Stdin
        } else if is_in_bucket(name) {
            Handle::Object(turn.open(name, listed, access)?)
        } else {
            let file = File::open(&*path).map_err(unreadable)?;
            match file.metadata().map_err(unreadable)?.is_file() {
                true => {
                    Handle::File(Arc::new(LoggedFile::new(file, log.clone()).map_err(unreadable)?))
                }
                false => Handle::Pipe(Arc::new(file)),
            }
        };
        Ok(Self { handle, version: None, was_touched: false, deletions: None })
    }

    /// Returns the file's size and its version. A pipe has neither.
    pub(super) fn describe(&self) -> Result<(u64, Option<FileVersion>)> {
        Ok(match &self.handle {
            Handle::Stdin | Handle::Pipe(_) => (0, None),
            Handle::File(file) => {
                let metadata = file.unlogged().metadata()?;
                (metadata.len(), Some(FileVersion::of_file(file.unlogged(), &metadata)?))
            }
            Handle::Object(object) => (object.bytes(), object.version()),
        })
    }

    /// Fails unless the file has the version that was listed, or is one of the `copies`.
    pub(super) fn require(
        &mut self,
        listed: &FileVersion,
        view: Option<&FileView>,
        copies: &[OwnCopies],
    ) -> Result<()> {
        let (_, stored) = self.describe()?;
        let found = stored.map(|it| it.toggle_view(view));
        let is_same = match (&self.handle, &found) {
            (Handle::File(_), Some(found)) => {
                self.was_touched = listed.was_touched_before(found);
                listed.matches(found)
                    || (listed.looks_like(found) && copies.iter().any(|it| it.contains(found)))
            }
            (Handle::Object(_), _) => found.is_none_or(|found| listed.looks_like(&found)),
            _ => false,
        };
        self.version = stored;
        if is_same { Ok(()) } else { Err(changed()) }
    }

    /// Fails if the file has been written to since [`require`](Self::require). Call it after the
    /// last read. An object in S3 needs no such check, because every answer's ETag is checked.
    pub(super) fn check_unchanged(&self) -> Result<()> {
        self.on_its_thread(|open| match (&open.handle, &open.version) {
            (Handle::File(file), Some(version)) => {
                open.clone().require(version, None, &[])?;
                if file.still_has_what_was_read()? { Ok(()) } else { Err(changed()) }
            }
            _ => Ok(()),
        })
    }

    /// Has `thread` make all reads from now on.
    pub(super) fn read_on(&self, thread: &Arc<ReadingThread>) {
        if let Handle::File(file) = &self.handle {
            file.read_on(thread);
        }
        let records = self.deletions.iter().flat_map(|it| &it.files);
        records.flat_map(|(_, file)| file).for_each(|file| file.read_on(thread));
    }

    /// Runs `call` on the thread that reads the file, if it has one, because `call` too may hang.
    fn on_its_thread<T: Send + 'static>(&self, call: fn(&Self) -> Result<T>) -> Result<T> {
        let Handle::File(file) = &self.handle else { return call(self) };
        let Some(thread) = file.thread() else { return call(self) };
        let open = self.clone();
        thread.run(move || call(&open))?
    }

    /// Whether the file may have been overwritten since it was listed, although it has the same
    /// version. Only a reader that has a [`ReadLog`] of all its pieces finds that out by itself.
    pub(super) fn was_touched(&self) -> bool {
        let Some(opened) = self.version else { return false };
        let present = self.on_its_thread(Self::describe).ok().and_then(|(_, version)| version);
        self.was_touched || present.is_none_or(|present| opened.was_touched_before(&present))
    }

    /// Returns all the file's bytes, to a reader that will want them all.
    pub(super) fn stream_whole(&self) -> Box<dyn Read + Send> {
        if let Handle::Object(object) = &self.handle {
            object.plan(|window| extents::of_stream(0..object.bytes(), window));
        }
        self.stream_from(0)
    }

    /// Returns the file's bytes from `start` to its end. A pipe goes on from where it is.
    pub fn stream_from(&self, start: u64) -> Box<dyn Read + Send> {
        match &self.handle {
            Handle::Stdin => Box::new(io::stdin()),
            Handle::Pipe(pipe) => Box::new(pipe.clone()),
            Handle::File(file) => Box::new(FromOffset { file: file.clone(), offset: start }),
            Handle::Object(object) => Box::new(object.clone().stream_from(start)),
        }
    }
}

/// Reads a file without moving its cursor, so that several streams can share it.
struct FromOffset {
    file: Arc<LoggedFile>,
    offset: u64,
}

impl Read for FromOffset {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(out, self.offset).inspect(|&count| self.offset += count as u64)
    }
}

fn unreadable(name: impl std::fmt::Display, error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::NotFound => Error::inaccessible("no such file or folder"),
        io::ErrorKind::PermissionDenied => Error::inaccessible("permission denied"),
        _ => error.into(),
    }
    .at(name)
}

/// The error for a file that ends before a piece of it does.
pub fn shortened() -> io::Error {
    io::Error::other(changed())
}
