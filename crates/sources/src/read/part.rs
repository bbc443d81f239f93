//! Lists the files of a data set in order, and cuts them into pieces.

use std::{
    borrow::BorrowMut,
    collections::BTreeMap,
    io::Read,
    path::{Path, PathBuf},
    sync::Arc,
};

use rayon::prelude::*;
use rotamax_base::{Digest, Error, ErrorKind, Hasher, Result, address::is_in_bucket};
use serde::{Deserialize, Serialize};

use crate::{
    FileAccess, FileVersion, FileView, Format, Holding, ListingRules, MemoryLimit, OpenFile,
    PartitionValues, Piece, ReadLog, ReadOptions, Search, compare_names,
    read::{
        ahead::queue::{FirstRead, Queued, Turn},
        cloud,
        commit_marks::CommitMarks,
        lacking_columns::{self, MOST_FOOTER_BYTES},
        named_files, read_error,
        snapshot::Snapshot,
        sniff::{self, Detected},
        store::{self, Entry, Kind},
        view::shared_columns::HasView,
    },
};

/// At most this many compressed files are opened in search of the data set's format, and none whose
/// decompressor takes more than this memory.
const MOST_FILES_UNPACKED: usize = 64;
const MOST_UNPACKING_BYTES: u64 = 8 << 20;

/// A file is hashed this much at a time.
const HASHING_BYTES: usize = 256 << 10;
/// This many files are described side by side.
const FILES_AT_ONCE: usize = 256;
/// A listing that needs no formats, or that trusts names, still looks into this many objects.
const OBJECTS_TRIED: usize = 16;
/// Among many objects, one that is smaller than this is not cut, so its start need not be fetched to see whether
/// it can be.
const SMALL_OBJECT_BYTES: u64 = 1 << 20;

/// One file of a data set, with all that was decided about it when it was listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// A path, an `s3://` address, or `-` for the standard input.
    pub name: String,
    /// The size of the file as it is stored. It is zero for a pipe.
    pub bytes: u64,
    /// The version that every piece of the file must find. A pipe has none.
    pub version: Option<FileVersion>,
    /// A hash of all its bytes, if the listing has read them. It reads none in S3, which every machine
    /// sees alike.
    pub contents: Option<Digest>,
    /// The format that the file's name and start suggest, whatever the options are. If they give no
    /// evidence, or have not been looked at, it is that of the data set's other files.
    pub format: Format,
    /// Whether the file itself gave evidence of that format.
    pub is_format_sure: bool,
    /// How the file is cut into pieces.
    pub cutting: Cutting,
    /// The address and the version of the table whose log has the file, if there is one.
    pub table: Option<(String, u64)>,
    /// See [`Piece::added_columns`].
    pub added_columns: Vec<String>,
    /// See [`Piece::partition_values`].
    pub partition_values: PartitionValues,
    /// See [`Piece::depth`].
    pub depth: u8,
    /// See [`Piece::view`].
    pub view: Option<Box<FileView>>,
}

impl HasView for Part {
    fn view_mut(&mut self) -> Option<&mut FileView> {
        self.view.as_deref_mut()
    }
}

/// The ways of cutting a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cutting {
    /// The file is one piece, as a pipe or a compressed file must be.
    #[default]
    Whole,
    /// Parquet is cut between its row groups.
    RowGroups,
    /// Text is cut between its lines.
    Lines,
    /// See [`Piece::as_table`].
    Table,
}

impl Part {
    /// Adjusts the cutting to the options of a training. Only they can say that a file of lines is
    /// a table, whose pieces each need the header.
    #[must_use]
    pub fn read_with(self, options: &ReadOptions) -> Self {
        let is_table = options.may_read_as_table(self.format) || options.is_label_names(&self.name);
        self.cut_text_as(if is_table { Cutting::Table } else { Cutting::Lines })
    }

    /// Adjusts the cutting to a model that does not exist yet. That model decides by a file's first
    /// line whether it is a table, so every piece gets that line and can be read in either way.
    #[must_use]
    pub fn read_by_any_model(self) -> Self {
        self.cut_text_as(Cutting::Table)
    }

    fn cut_text_as(self, cutting: Cutting) -> Self {
        if self.is_plain_text() { Self { cutting, ..self } } else { self }
    }

    /// Whether the file is uncompressed lines, which can be cut.
    pub fn is_plain_text(&self) -> bool {
        matches!(self.cutting, Cutting::Lines | Cutting::Table)
    }

    /// The name by which the file is ordered, with [`compare_names`], and told from the others. It
    /// must not be opened, because `link/..` need not be the folder that holds the link.
    pub fn full_name(&self) -> String {
        absolute(&self.name)
    }

    /// Whether two listings of one name may have found the same file.
    pub fn is_same_file(&self, other: &Self) -> bool {
        let versions = self.version.zip(other.version);
        self.bytes == other.bytes && versions.is_none_or(|(ours, theirs)| ours.looks_like(&theirs))
    }

    /// The format that this file gives to others which have no evidence of their own.
    fn format_to_share(&self) -> Option<Format> {
        let has_lines = matches!(self.format, Format::Libsvm | Format::Tsv | Format::Fasttext);
        (self.is_format_sure && has_lines).then_some(self.format)
    }
}

/// Lists the files at or under `paths`. They are sorted by [`Part::full_name`], and that order
/// decides the numbers of the rows.
pub fn list_parts(paths: &[impl AsRef<Path>]) -> Result<Vec<Part>> {
    list_parts_with(paths, &Search::new(ListingRules::default()))
}

/// Like [`list_parts`], but for training with these options, which may name a table's version, and
/// add the file of the labels' names.
pub fn list_training_parts(paths: &[impl AsRef<Path>], options: &ReadOptions) -> Result<Vec<Part>> {
    let (paths, search) = training_search(paths, options);
    list_parts_with(&paths, &search)
}

/// Like [`list_training_parts`], for a caller that needs only the files' names, sizes and versions. It looks into only
/// the first few objects, to see that they can be read. So the parts must not be cut or parsed.
pub fn identify_training_files(
    paths: &[impl AsRef<Path>],
    options: &ReadOptions,
) -> Result<Vec<Part>> {
    let (paths, mut search) = training_search(paths, options);
    search.needs_formats = false;
    list_parts_with(&paths, &search)
}

fn training_search<'a>(
    paths: &'a [impl AsRef<Path>],
    options: &'a ReadOptions,
) -> (Vec<&'a Path>, Search<'static>) {
    let (table_version, table_versions) = (options.table_version, options.table_versions.clone());
    let paths = paths.iter().map(AsRef::as_ref).chain(options.label_names.iter().map(Path::new));
    (
        paths.collect(),
        Search::new(ListingRules { table_version, table_versions, ..Default::default() }),
    )
}

/// Returns the versions at which [`list_training_parts`] would read its tables now. A command that lists them again
/// makes these its [`ReadOptions::table_versions`]. A path that is refused here is left to the listing that needs it.
pub fn table_versions_at(
    paths: &[impl AsRef<Path>],
    options: &ReadOptions,
) -> Result<BTreeMap<String, u64>> {
    let (paths, search) = training_search(paths, options);
    match list_each(&paths, &search) {
        Err(error) if !matches!(error.kind, ErrorKind::BadInput | ErrorKind::Inaccessible) => {
            Err(error)
        }
        _ => Ok(search.table_versions()),
    }
}

/// Returns the [`ReadOptions::table_versions`] with which a table among both the `data` and the rows that are
/// `held_out` is read at one version. It looks at the data, which only the nodes may see, only if it must.
pub fn shared_table_versions(
    data: &[impl AsRef<Path>],
    held_out: &[impl AsRef<Path>],
    options: &ReadOptions,
) -> Result<BTreeMap<String, u64>> {
    let newest = table_versions_at(held_out, &ReadOptions::default())?;
    match options.table_version.is_some() && !newest.is_empty() {
        true => table_versions_at(data, options),
        false => Ok(newest),
    }
}

/// Lists the rows on which a training is measured. A table that it also trains on is read at the same version.
pub fn list_held_out_parts(paths: &[impl AsRef<Path>], options: &ReadOptions) -> Result<Vec<Part>> {
    let table_versions = options.table_versions.clone();
    let rules = ListingRules { in_turn: true, table_versions, ..Default::default() };
    list_parts_with(paths, &Search::new(rules))
}

/// Like [`list_parts`], but the paths keep their order, and each is a data set of its own.
pub fn list_parts_in_turn(
    paths: &[impl AsRef<Path>],
    table_version: Option<u64>,
) -> Result<Vec<Part>> {
    list_parts_with(
        paths,
        &Search::new(ListingRules { in_turn: true, table_version, ..Default::default() }),
    )
}

/// Lists the files at or under `paths`, by the rules and within the limits of `search`.
pub fn list_parts_with(paths: &[impl AsRef<Path>], search: &Search) -> Result<Vec<Part>> {
    let lists = list_each(paths, search)?;
    if !search.rules.in_turn || lists.len() == 1 {
        return sorted_parts(lists.into_iter().flatten(), search);
    }
    let mut parts = Vec::with_capacity(lists.iter().map(Vec::len).sum());
    for entries in lists {
        parts.extend(sorted_parts(entries.into_iter(), search)?);
    }
    Ok(parts)
}

/// Lists the files at or under each path.
fn list_each(paths: &[impl AsRef<Path>], search: &Search) -> Result<Vec<Vec<Entry>>> {
    let mut marks = CommitMarks::default();
    let lists = paths.iter().map(|path| list_one(path.as_ref(), &mut marks, search));
    let mut lists = lists.collect::<Result<Vec<_>>>()?;
    let is_empty = |(_, entries): &(_, &Vec<Entry>)| entries.is_empty();
    if let Some((path, _)) = paths.iter().map(AsRef::as_ref).zip(&lists).find(is_empty)
        && (!search.rules.may_lack_paths || lists.iter().all(Vec::is_empty))
    {
        (search.access)(&store::name_of(path)?)?;
        return Err(Error::inaccessible("the folder has no data files").at(path.display()));
    }
    // The listing of a folder has looked for tables around all that it found, except for links' targets.
    let unchecked = paths.iter().zip(&mut lists).flat_map(|(path, entries)| {
        entries.iter_mut().filter(|Entry { name, kind, table, .. }| {
            let is_link = || matches!(kind, Kind::File) && Path::new(name).is_symlink();
            table.is_none()
                && !matches!(kind, Kind::Pipe)
                && (path.as_ref() == Path::new(name) || is_link())
        })
    });
    named_files::check(unchecked, search)?;
    give_each_file_to_one_path(paths, &mut lists);
    for (path, entries) in paths.iter().zip(&mut lists) {
        entries.iter_mut().for_each(|entry| entry.depth = depth_under(path.as_ref(), entry));
    }
    let mut tables = lists.iter().flatten().map(|entry| entry.table.is_some()).peekable();
    if search.rules.table_version.is_some() && tables.peek().is_some() && !tables.any(|it| it) {
        return Err(Error::bad_input(
            "--table-version applies to a Delta table or an Iceberg table, and the data has none",
        ));
    }
    let plain = paths.iter().zip(&lists).flat_map(|(path, entries)| {
        let is_plain = |it: &&Entry| it.table.is_none() && !matches!(it.kind, Kind::Pipe);
        entries.iter().filter(is_plain).map(|entry| (path.as_ref(), &*entry.name))
    });
    named_files::check_writers(plain.clone().map(|(_, name)| name), search.access)?;
    named_files::check_no_log_is_hidden(plain)?;
    Ok(lists)
}

/// Several paths may stand for one file of a partition, as those of `table/*` do. It goes to the path that it lies under,
/// or else to the first. Only paths of which one is inside the other repeat a file, as they would in a plain folder.
fn give_each_file_to_one_path(paths: &[impl AsRef<Path>], lists: &mut [Vec<Entry>]) {
    let elsewhere = lists.iter().flatten().filter(|entry| entry.is_elsewhere);
    let mut owners = BTreeMap::from_iter(elsewhere.map(|it| (it.in_table, (true, usize::MAX))));
    for (place, list) in lists.iter().enumerate() {
        for entry in list {
            owners
                .entry(entry.in_table)
                .and_modify(|it| *it = (*it).min((entry.is_elsewhere, place)));
        }
    }
    let name = |place: usize| PathBuf::from(absolute(&paths[place].as_ref().to_string_lossy()));
    for (place, list) in lists.iter_mut().enumerate() {
        list.retain(|it| !it.is_elsewhere || name(place).starts_with(name(owners[&it.in_table].1)));
    }
}

/// Returns the [`Piece::depth`] of a file that was found under `path`.
fn depth_under(path: &Path, entry: &Entry) -> u8 {
    if entry.table.as_ref().is_some_and(|(table, _)| table.logs_partitions()) {
        return 0;
    }
    let names = Path::new(&entry.name).strip_prefix(path).map_or(0, |it| it.components().count());
    names.saturating_sub(1).try_into().unwrap_or(u8::MAX)
}

fn sorted_parts(entries: impl Iterator<Item = Entry>, search: &Search) -> Result<Vec<Part>> {
    let access = search.access;
    let mut entries = Vec::from_iter(entries.map(|entry| (absolute(&entry.name), entry)));
    // Two files have one full name if a path has `link/..` in it. Their real paths tell them apart.
    let real = |entry: &Entry| std::fs::canonicalize(&*access(&entry.name).ok()?).ok();
    let order = |a: &(String, Entry), b: &(String, Entry)| {
        compare_names(&a.0, &b.0).then_with(|| real(&a.1).cmp(&real(&b.1)))
    };
    entries.sort_by(order);
    let are_twins =
        |pair: &&[(String, Entry)]| pair[0].0 == pair[1].0 && order(&pair[0], &pair[1]).is_eq();
    if let Some(twins) = entries.windows(2).find(are_twins) {
        return Err(Error::bad_input("the file is given twice").at(&twins[1].1.name));
    }
    let mut parts = describe_all(entries.into_iter().map(|(_, entry)| entry), search)?;
    look_into_compressed(
        if search.needs_formats { &mut parts } else { first_few(&mut parts) },
        access,
    )?;
    share_format(&mut parts);
    if search.rules.reads_contents {
        search.hold_item(HASHING_BYTES)?;
        let mut buffer = vec![0; HASHING_BYTES];
        for part in parts.iter_mut().filter(|part| !is_in_bucket(&part.name)) {
            part.contents = Some(hash_contents(part, &mut buffer, access)?);
        }
        search.release_item(HASHING_BYTES);
    }
    Ok(parts)
}

fn first_few(parts: &mut [Part]) -> &mut [Part] {
    let count = parts.len().min(OBJECTS_TRIED);
    &mut parts[..count]
}

/// Describes the files a few at a time, so that the columns which they lack are counted as they come.
fn describe_all(
    mut entries: impl ExactSizeIterator<Item = Entry>,
    search: &Search,
) -> Result<Vec<Part>> {
    let (access, mut parts) = (search.access, Vec::with_capacity(entries.len()));
    let (has_many, mut has_format) = (entries.len() > FILES_AT_ONCE, false);
    let mut trusts_names = search.rules.trusts_names;
    while entries.len() > 0 {
        let count = if trusts_names && parts.is_empty() { OBJECTS_TRIED } else { FILES_AT_ONCE };
        let next = Vec::from_iter(entries.by_ref().take(count));
        let mut tables = next.iter().filter_map(|it| it.table.as_ref());
        let has_footers = tables.any(|(table, _)| !table.stored_columns.is_empty());
        if has_footers {
            search.hold_item(MOST_FOOTER_BYTES)?;
        }
        let look = |(number, it): (usize, &Entry)| {
            let may_skip =
                number >= OBJECTS_TRIED && matches!(it.kind, Kind::Object(_)) && it.table.is_none();
            if !is_start_needed(it, has_many, has_format) || (may_skip && !search.needs_formats) {
                Look::Needless
            } else if may_skip && trusts_names && sniff::format_by_name(&it.name).is_some() {
                Look::LeftToReader
            } else {
                Look::Now
            }
        };
        let looks = Vec::from_iter((parts.len()..).zip(&next).map(look));
        let queued = next.iter().zip(&looks).map(|(it, &look)| first_read(it, look == Look::Now));
        let turns = Turn::of_each(queued.collect(), &search.ahead);
        let has_objects = next.iter().any(|it| matches!(it.kind, Kind::Object(_)));
        let next = Vec::from_iter(looks.into_iter().zip(next).zip(turns));
        let describe = |((look, entry), turn)| describe(look, entry, &turn, access);
        // Use threads only if the caller is in a rayon pool. A node has none, and has no memory for the
        // stacks of one. Objects need none, because they are fetched ahead.
        let described: Vec<_> = match rayon::current_thread_index().filter(|_| !has_objects) {
            Some(_) => next.into_par_iter().map(describe).collect(),
            None => next.into_iter().map(describe).collect(),
        };
        if has_footers {
            search.release_item(MOST_FOOTER_BYTES);
        }
        for part in described {
            let part = part?;
            search.hold_files(0, lacking_columns::list_bytes(&part.added_columns))?;
            // A data set whose large files belie their names is better looked at.
            trusts_names &= part.bytes < SMALL_OBJECT_BYTES
                || part.cutting != Cutting::Whole
                || sniff::format_by_name(&part.name).is_none();
            has_format |= part.format_to_share().is_some();
            parts.push(part);
        }
    }
    Ok(parts)
}

/// Gives the files that have no evidence of their format, such as a file of lines that all start
/// with `#`, the format of the first file that has some. The parts are in order. Call it again
/// after joining several lists.
pub fn share_format(parts: &mut [impl BorrowMut<Part>]) {
    let Some(format) = parts.iter().find_map(|part| part.borrow().format_to_share()) else {
        return;
    };
    let parts = parts.iter_mut().map(BorrowMut::borrow_mut);
    parts.filter(|part| !part.is_format_sure).for_each(|part| part.format = format);
}

/// Cuts plain text and Parquet into pieces of about `target_bytes`, in row order. It reads nothing.
pub fn cut_pieces(parts: &[Part], target_bytes: u64) -> Vec<Piece> {
    let mut pieces = Vec::new();
    for part in parts {
        let whole = Piece {
            // A piece in the format Parquet is read in place, which a compressed one cannot be.
            format: match (part.cutting, part.format) {
                (Cutting::Whole, Format::Parquet | Format::Rows) => Format::Auto,
                (_, format) => format,
            },
            as_table: part.cutting == Cutting::Table,
            version: part.version,
            added_columns: part.added_columns.clone(),
            partition_values: part.partition_values.clone(),
            depth: part.depth,
            view: part.view.clone(),
            reads: ReadLog::empty(),
            ..Piece::whole(&part.name, part.bytes)
        };
        let count = part.bytes.div_ceil(target_bytes.max(1));
        if part.cutting == Cutting::Whole || count <= 1 {
            pieces.push(whole);
            continue;
        }
        let cut = |i: u64| (u128::from(part.bytes) * u128::from(i) / u128::from(count)) as u64;
        pieces.extend((0..count).map(|i| Piece {
            range: Some((cut(i), cut(i + 1))),
            bytes: cut(i + 1) - cut(i),
            ..whole.clone()
        }));
    }
    pieces
}

fn list_one(path: &Path, marks: &mut CommitMarks, search: &Search) -> Result<Vec<Entry>> {
    let name = store::name_of(path)?;
    let is_absent = |error: Error| error.kind.blames_input() || error.kind == ErrorKind::NotFound;
    if search.rules.may_lack_paths && (search.access)(&name).is_err_and(is_absent) {
        return Ok(Vec::new());
    }
    let committed = |entry: Entry| match marks.rule_out(&entry, search) {
        Ok(true) if entry.name == name => Some(Err(Error::bad_input(
            "by Databricks' _started_ and _committed_ marks, the file is uncommitted or has been \
             removed; name its folder instead of the files",
        )
        .at(&name))),
        ruled_out => ruled_out.map(|is_out| (!is_out).then_some(entry)).transpose(),
    };
    store::list(&name, search)?.into_iter().filter_map(committed).collect()
}

fn identity_of(table: &Snapshot) -> (String, u64) {
    let (address, version) = table.identity();
    (address.to_owned(), version)
}

/// Whether a file's start is looked at when it is listed. In a bucket that costs a request, so the name decides where it
/// can. But only its start shows whether text can be cut, or has a format to give the others unless one `has_format`.
fn is_start_needed(Entry { name, kind, .. }: &Entry, has_many: bool, has_format: bool) -> bool {
    let Kind::Object(cloud::Listed { bytes, .. }) = *kind else { return true };
    let is_left_whole = has_many && bytes < SMALL_OBJECT_BYTES;
    bytes > 0
        && !matches!(name.rsplit('.').next(), Some("gz" | "zst" | "bz2" | "parquet"))
        && !(is_left_whole && (has_format || sniff::format_by_name(name).is_some()))
}

/// What [`describe`] will read of an object, if anything.
fn first_read(Entry { name, kind, table, .. }: &Entry, is_looked_at: bool) -> Option<Queued> {
    let Kind::Object(cloud::Listed { bytes, version }) = *kind else { return None };
    let has_footer = table.as_ref().is_some_and(|it| lacking_columns::reads_footer(name, &it.0));
    let head = is_looked_at.then_some(FirstRead::Head(sniff::HEAD_BYTES as u64));
    let first_read = head.or(has_footer.then_some(FirstRead::Tail))?;
    Some(Queued { address: name.clone(), bytes, version: version?, first_read })
}

/// When a file's start is looked at.
#[derive(Clone, Copy, PartialEq)]
enum Look {
    Now,
    /// See [`ListingRules::trusts_names`].
    LeftToReader,
    /// It is not cut as text, so nothing depends on that until it is read.
    Needless,
}

/// Takes a file's size and version. If it is looked at now, its start gives its format unless it is compressed.
fn describe(look: Look, entry: Entry, turn: &Turn, access: FileAccess) -> Result<Part> {
    let Entry { name, kind, table, view, depth, unpartitioned, .. } = entry;
    let open = || OpenFile::open_in_turn(&name, access, (turn, None), &ReadLog::default());
    let (bytes, version, detected) = match kind {
        Kind::Pipe => (0, None, None),
        Kind::File => {
            let file = open()?;
            let (bytes, version) = file.describe().map_err(|error| error.at(&name))?;
            let start = (bytes > 0).then(|| sniff::detect_plain(&name, file.stream_from(0)));
            (bytes, version, start.transpose()?.flatten())
        }
        Kind::Object(cloud::Listed { bytes, version }) if look == Look::Now => {
            (bytes, version, sniff::detect_plain(&name, open()?.stream_from(0))?)
        }
        Kind::Object(cloud::Listed { bytes, version }) if look == Look::LeftToReader => {
            (bytes, version, sniff::format_by_name(&name).map(Detected::surely))
        }
        Kind::Object(cloud::Listed { bytes, version }) => {
            let is_parquet = bytes > 0 && name.ends_with(".parquet");
            (bytes, version, is_parquet.then(|| Detected::surely(Format::Parquet)))
        }
    };
    let by_name = sniff::format_by_name(&name).map(Detected::surely);
    let packed = by_name.map(|detected| Detected { is_cuttable: false, ..detected });
    let Detected { format, is_sure, is_cuttable, .. } = detected.or(packed).unwrap_or_default();
    let cutting = match format {
        _ if !is_cuttable => Cutting::Whole,
        Format::Parquet => Cutting::RowGroups,
        Format::Csv => Cutting::Table,
        _ => Cutting::Lines,
    };
    let is_emptied = bytes == 0 && table.as_ref().is_some_and(|(table, _)| table.logs_partitions());
    if is_emptied || (view.is_some() && cutting != Cutting::RowGroups) {
        return Err(Error::bad_input("its table lists the file, but it is not Parquet").at(name));
    }
    let lacking = table.as_ref().map(|(table, _)| lacking_columns::of(&name, table, open));
    let mut added_columns = lacking.transpose()?.unwrap_or_default();
    added_columns.extend_from_slice(&unpartitioned);
    let (table, partition_values) = table.map(|(it, values)| (identity_of(&it), values)).unzip();
    Ok(Part {
        name,
        bytes,
        version: version.map(|it| it.toggle_view(view.as_deref())),
        contents: None,
        format,
        is_format_sure: is_sure,
        cutting,
        table,
        added_columns,
        partition_values: partition_values.unwrap_or_default(),
        depth,
        view,
    })
}

fn hash_contents(part: &Part, buffer: &mut [u8], access: FileAccess) -> Result<Digest> {
    let (version, view) = (part.version, part.view.clone());
    let piece = Piece { version, view, ..Piece::whole(&part.name, part.bytes) };
    let (file, at_file) =
        (piece.open_file_through(access, &[])?, |error: Error| error.at(&part.name));
    let (mut stream, mut hasher) = (file.stream_from(0), Hasher::default());
    while let count @ 1.. = stream.read(buffer).map_err(read_error).map_err(at_file)? {
        hasher.update(&buffer[..count]);
    }
    file.check_unchanged().map(|()| hasher.finish()).map_err(at_file)
}

/// Allows a decompressor [`MOST_UNPACKING_BYTES`].
struct SmallWindow;

impl MemoryLimit for SmallWindow {
    fn grow_to(&self, _: Holding, bytes: u64) -> Result<()> {
        let refusal = || Error::no_capacity("the window is too large to look into the file");
        (bytes <= MOST_UNPACKING_BYTES).then_some(()).ok_or_else(refusal)
    }
}

/// Detects the formats of the compressed files that come before the first file with a format to
/// share. The others are detected when they are read.
fn look_into_compressed(parts: &mut [Part], access: FileAccess) -> Result<()> {
    let mut unpacked = 0;
    for part in parts {
        if part.bytes > 0 && part.cutting == Cutting::Whole && !part.is_format_sure {
            let file = OpenFile::open(&part.name, access)?;
            let (stream, limit) = (file.stream_from(0), Arc::new(SmallWindow));
            match sniff::detect(&part.name, stream, Some(limit)).map_err(read_error) {
                Ok((_, it)) => (part.format, part.is_format_sure) = (it.format, it.is_sure),
                // The parser will meet the damage or the window again, and report it in its turn.
                Err(error) if error.kind.blames_input() || error.kind == ErrorKind::NoCapacity => {}
                Err(error) => return Err(error.at(&part.name)),
            }
            unpacked += 1;
        }
        if part.format_to_share().is_some() || unpacked == MOST_FILES_UNPACKED {
            break;
        }
    }
    Ok(())
}

/// Makes a path absolute, so that the order of the files does not depend on how their paths were
/// written.
fn absolute(name: &str) -> String {
    if is_in_bucket(name) {
        return name.to_owned();
    }
    let path = std::path::absolute(name).unwrap_or_else(|_| name.into());
    let mut plain = PathBuf::new();
    for component in path.components() {
        match component {
            std::path::Component::ParentDir => drop(plain.pop()),
            other => plain.push(other),
        }
    }
    plain.to_string_lossy().into_owned()
}
