//! The files in which a node keeps the records' position and its replica of them. Every call that
//! touches the disk may block.
//!
//! ```text
//! position.P        empty; P is the latest position that the node has been told
//! records.P         every record as it was at position P
//! records.P.Q       the changes that lead from position Q to position P
//! start.N.I         empty; the node's N-th process on this disk had the incarnation I
//! reserve           space that is kept for the changes that come when the disk is full
//! ```
//!
//! A file of records is a list of pages, each `length, CRC-32, postcard`. The last page is empty.

use std::sync::{Arc, Mutex};

use rotamax_base::{Error, Result};
use rotamax_runtime::{Disk, NewFile, OpenFile};
use rotamax_wire::{DiskPositions, LogPosition, RecordChange};

const POSITION_PREFIX: &str = "position.";
const RECORDS_PREFIX: &str = "records.";
const START_PREFIX: &str = "start.";
/// A node that starts this often without joining a leader looks as if its disk had gone back.
const STARTS_REMEMBERED: usize = 64;
const RESERVE: &str = "reserve";
/// This holds some thirty small changes.
const RESERVE_BYTES: usize = 128 << 10;
const MAX_PAGE_BYTES: u32 = 8 << 20;
/// A replica is rewritten whole once its files of changes are this much larger than its first file,
/// which has every record.
const CHANGES_SLACK_BYTES: u64 = 256 << 10;
/// The least room that a file takes on a disk.
const SMALLEST_FILE_BYTES: u64 = 4096;

/// A node's latest known position, and its replica of the records if it has one.
pub(crate) struct RecordFiles {
    disk: Arc<dyn Disk>,
    /// This lock is never held during disk work, so async code may take it.
    positions: Mutex<Positions>,
    /// This lock is held during disk work.
    files: Mutex<Files>,
}

#[derive(Default)]
struct Positions {
    known: DiskPositions,
    /// The position that the disk has, which may lag behind `known.latest`.
    saved: Option<LogPosition>,
    is_saving: bool,
}

#[derive(Default)]
struct Files {
    /// The replica: a file with every record, and then the changes in order.
    chain: Vec<RecordFile>,
    /// Files of records that are superseded or damaged. They are removed when a file with every
    /// record is next saved.
    unused: Vec<String>,
    position_files: Vec<String>,
    has_reserve: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RecordFile {
    position: LogPosition,
    /// The position that the file's changes start from, or `None` if the file has every record.
    after: Option<LogPosition>,
    bytes: u64,
}

impl RecordFile {
    fn name(&self) -> String {
        match self.after {
            None => format!("{RECORDS_PREFIX}{}", self.position),
            Some(after) => format!("{RECORDS_PREFIX}{}.{after}", self.position),
        }
    }

    fn parse(name: &str, bytes: u64) -> Option<Self> {
        let mut positions = name.strip_prefix(RECORDS_PREFIX)?.split('.').map(str::parse);
        let position = positions.next()?.ok()?;
        Some(Self { position, after: positions.next().transpose().ok()?, bytes })
    }
}

/// Returns the later of two positions. If `new` is of another cluster it wins, because the node has
/// changed clusters.
fn later(old: Option<LogPosition>, new: LogPosition) -> LogPosition {
    old.filter(|old| old.cluster() == new.cluster()).map_or(new, |old| old.max(new))
}

impl RecordFiles {
    /// Reads what the disk has.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let files = Self { disk, positions: Mutex::default(), files: Mutex::default() };
        files.scan()?;
        Ok(files)
    }

    /// Reads and checks the files again. The replica ends before the first file that is damaged.
    pub fn scan(&self) -> Result<()> {
        let mut files = self.files.lock().unwrap();
        let listing = self.disk.list()?;
        let mut found: Vec<_> =
            listing.iter().filter_map(|(name, bytes)| RecordFile::parse(name, *bytes)).collect();
        found.sort();
        let is_sound = |file: &&RecordFile| {
            let verdict =
                self.read(file).and_then(|mut pages| pages.try_for_each(|it| it.map(drop)));
            verdict
                .inspect_err(|error| {
                    tracing::warn!(
                        "ignoring the file of records {}, which cannot be read: {error}",
                        file.name()
                    )
                })
                .is_ok()
        };
        let mut chain = Vec::from_iter(found.iter().rfind(|it| it.after.is_none() && is_sound(it)));
        for file in &found {
            if chain.last().is_some_and(|last| file.after == Some(last.position)) && is_sound(&file)
            {
                chain.push(file);
            }
        }
        let unused = found.iter().filter(|file| chain.binary_search(file).is_err());
        files.unused = unused.map(RecordFile::name).collect();
        files.chain = chain.into_iter().copied().collect();
        files.has_reserve = listing.iter().any(|(name, _)| name == RESERVE);
        let names = listing.into_iter().map(|(name, _)| name);
        files.position_files = names.filter(|name| name.starts_with(POSITION_PREFIX)).collect();

        let told = files.position_files.iter().map(|name| name[POSITION_PREFIX.len()..].parse());
        let mut positions = self.positions.lock().unwrap();
        // The name of a damaged file still shows that its position was reached.
        positions.saved = told.flatten().chain(found.iter().map(|file| file.position)).max();
        positions.known.latest = positions.known.latest.max(positions.saved);
        positions.known.replica = files.chain.last().map(|file| file.position);
        Ok(())
    }

    /// Notes that a process with this incarnation has started on this disk. The records name each
    /// node's last incarnation, so a recovery can tell a disk that has gone back from one that was down.
    pub fn note_start(&self, incarnation: u64) -> Result<()> {
        let name = |(number, incarnation)| format!("{START_PREFIX}{number}.{incarnation}");
        let starts = self.starts()?;
        let number = starts.last().map_or(0, |(number, _)| number + 1);
        self.disk.create()?.finish(&name((number, incarnation)), true)?;
        let oldest = starts.into_iter().rev().skip(STARTS_REMEMBERED - 1);
        oldest.map(name).try_for_each(|name| self.disk.remove(&name))
    }

    /// Returns the number and the incarnation of each start that is remembered, oldest first.
    pub fn starts(&self) -> Result<Vec<(u64, u64)>> {
        let parse = |(name, _): (String, u64)| {
            let (number, incarnation) = name.strip_prefix(START_PREFIX)?.split_once('.')?;
            Some((number.parse().ok()?, incarnation.parse().ok()?))
        };
        let mut starts = Vec::from_iter(self.disk.list()?.into_iter().filter_map(parse));
        starts.sort_unstable();
        Ok(starts)
    }

    /// Removes what is left of any other cluster, when the node joins this one.
    pub fn keep_only(&self, cluster: u64) -> Result<()> {
        for (name, bytes) in self.disk.list()? {
            let told = name.strip_prefix(POSITION_PREFIX).and_then(|text| text.parse().ok());
            let position = told.or(RecordFile::parse(&name, bytes).map(|file| file.position));
            if position.is_some_and(|position: LogPosition| position.cluster() != cluster) {
                self.disk.remove(&name)?;
            }
        }
        self.positions.lock().unwrap().known.latest = None;
        self.scan()
    }

    /// Returns the latest known position and that of the replica. It does not block.
    pub fn positions(&self) -> DiskPositions {
        self.positions.lock().unwrap().known
    }

    /// Remembers a position, in memory only. It does not block.
    pub fn note(&self, position: LogPosition) {
        let latest = &mut self.positions.lock().unwrap().known.latest;
        *latest = Some(later(*latest, position));
    }

    /// Returns the work of saving the latest position, unless that is saved or being saved. This
    /// call does not block, but the work does.
    pub fn position_to_save(self: &Arc<Self>) -> Option<Box<dyn FnOnce() + Send>> {
        let mut positions = self.positions.lock().unwrap();
        let is_due = !positions.is_saving && positions.known.latest != positions.saved;
        let (position, this) = (positions.known.latest.filter(|_| is_due)?, self.clone());
        positions.is_saving = true;
        Some(Box::new(move || {
            let saved = this.save_position(position);
            let mut positions = this.positions.lock().unwrap();
            positions.is_saving = false;
            match saved {
                Ok(()) => positions.saved = Some(later(positions.saved, position)),
                Err(error) => tracing::debug!("cannot save the records' position: {error}"),
            }
        }))
    }

    fn save_position(&self, position: LogPosition) -> Result<()> {
        let name = format!("{POSITION_PREFIX}{position}");
        self.disk.create()?.finish(&name, true)?;
        let mut files = self.files.lock().unwrap();
        let older = std::mem::replace(&mut files.position_files, vec![name.clone()]);
        drop(files);
        self.remove_all_but(older, &name);
        Ok(())
    }

    /// Removes these files, except for `kept`. One that cannot be removed is found again by the
    /// next scan.
    fn remove_all_but(&self, names: Vec<String>, kept: &str) {
        names.iter().filter(|name| *name != kept).for_each(|name| drop(self.disk.remove(name)));
    }

    /// Begins a file of records. It has no effect until it is given to [`Self::add`].
    pub fn writer(&self) -> Result<PageWriter> {
        Ok(PageWriter { file: self.disk.create()?, bytes: 0 })
    }

    /// Moves the replica to `position`, durably. `after` is where the written changes begin, or
    /// `None` if they are all the records. Returns whether the next update should be all of them.
    pub fn add(
        &self,
        mut writer: PageWriter,
        after: Option<LogPosition>,
        position: LogPosition,
    ) -> Result<bool> {
        writer.append(&[])?;
        let file = RecordFile { position, after, bytes: writer.bytes };
        let mut files = self.files.lock().unwrap();
        let present = files.chain.last().map(|file| file.position);
        if later(present, position) != position || after.is_some_and(|_| after != present) {
            return Err(Error::fenced(format!(
                "the update to position {position} does not start from where this node's replica is"
            )));
        }
        writer.file.finish(&file.name(), true)?;
        let mut superseded = Vec::new();
        if after.is_none() {
            superseded = std::mem::take(&mut files.unused);
            superseded.extend(files.chain.drain(..).map(|file| file.name()));
        }
        files.chain.push(file);
        self.note(position);
        let mut positions = self.positions.lock().unwrap();
        positions.known.replica = Some(position);
        positions.saved = Some(later(positions.saved, position));
        drop(positions);
        self.remove_all_but(superseded, &file.name());
        files.has_reserve = files.has_reserve || self.write_reserve().is_ok();
        let changes = files.chain[1..].iter().map(|file| file.bytes.max(SMALLEST_FILE_BYTES));
        Ok(changes.sum::<u64>() > files.chain[0].bytes + CHANGES_SLACK_BYTES)
    }

    fn write_reserve(&self) -> Result<()> {
        let mut file = self.disk.create()?;
        file.append(&vec![0; RESERVE_BYTES])?;
        file.finish(RESERVE, false)
    }

    /// Frees the reserve, so that an update that found the disk full can succeed at its next try. A
    /// later update takes the space again, if there is enough.
    pub fn release_reserve(&self) {
        let mut files = self.files.lock().unwrap();
        if std::mem::take(&mut files.has_reserve) {
            let _ = self.disk.remove(RESERVE);
        }
    }

    /// Returns the replica's pages, which must be applied in order.
    pub fn pages(
        self: &Arc<Self>,
    ) -> impl Iterator<Item = Result<Vec<RecordChange>>> + Send + use<> {
        let (this, chain) = (self.clone(), self.files.lock().unwrap().chain.clone());
        chain.into_iter().flat_map(move |file| {
            let (pages, error) = match this.read(&file) {
                Ok(pages) => (Some(pages), None),
                Err(error) => (None, Some(Err(error))),
            };
            pages.into_iter().flatten().chain(error)
        })
    }

    fn read(&self, file: &RecordFile) -> Result<PageReader> {
        Ok(PageReader { file: self.disk.open(&file.name())?, offset: 0 })
    }
}

/// A file of records that is being written.
pub(crate) struct PageWriter {
    file: Box<dyn NewFile>,
    bytes: u64,
}

impl PageWriter {
    /// Appends a page of changes. An empty page ends the file.
    pub fn append(&mut self, page: &[RecordChange]) -> Result<()> {
        let body = postcard::to_stdvec(page).expect("changes are plain data");
        let header = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
        self.bytes += (size_of_val(&header) + body.len()) as u64;
        self.file.append(header.as_flattened())?;
        self.file.append(&body)
    }
}

/// Reads the pages of one file. The caller must stop at the first error.
struct PageReader {
    file: Arc<dyn OpenFile>,
    offset: u64,
}

impl PageReader {
    fn read_page(&mut self) -> Result<Vec<RecordChange>> {
        let damaged = || Error::damaged("a page of records does not match its checksum");
        let mut header = [[0; 4]; 2];
        self.file.read_exact_at(self.offset, header.as_flattened_mut())?;
        self.offset += size_of_val(&header) as u64;
        let [length, checksum] = header.map(u32::from_le_bytes);
        if length > MAX_PAGE_BYTES {
            return Err(damaged());
        }
        let mut body = vec![0; length as usize];
        self.file.read_exact_at(self.offset, &mut body)?;
        self.offset += u64::from(length);
        if crc32fast::hash(&body) != checksum {
            return Err(damaged());
        }
        postcard::from_bytes(&body).map_err(Error::damaged)
    }
}

impl Iterator for PageReader {
    type Item = Result<Vec<RecordChange>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.read_page()).filter(|page| !page.as_ref().is_ok_and(Vec::is_empty))
    }
}
