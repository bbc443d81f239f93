//! Gives the `parquet` crate random access to a local file, an S3 object, an upload, or a copy of a
//! stream.

use std::{
    collections::VecDeque,
    io::{self, BufReader, Cursor, Read},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use parquet::{
    errors::ParquetError,
    file::reader::{ChunkReader, Length},
};
use rotamax_base::Result;

use super::{
    cursor::cut_short,
    tracker::{MemoryTracker, external},
};
use crate::{
    Holding, MemoryLimit, StoredBytes, any_file,
    read::{
        ahead::ObjectFile,
        read_error,
        read_log::{LoggedFile, ReadLog},
        store::{Handle, OpenDeletions, OpenFile, Stream},
    },
};

/// Of an object's ranges that were not fetched ahead, this many are cached, which is one for each column that is
/// usually read at once.
const WINDOWS: usize = 8;
/// An S3 request fetches this much more than the page that it is for, which covers the next header
/// or many small pages.
const AHEAD_BYTES: u64 = 256 << 10;

/// The bytes of a Parquet file, or of the excerpts of it that one piece needs.
#[derive(Clone)]
pub struct Source {
    len: u64,
    storage: Arc<Storage>,
    pub(super) tracker: Arc<MemoryTracker>,
    pub(super) deleted: Option<DeletedRows>,
}

/// Where the rows that a table has deleted from the file are recorded.
#[derive(Clone)]
pub(super) enum DeletedRows {
    InTable(Arc<OpenDeletions>),
    /// In the stored bytes from this offset on, which is after the excerpts.
    Sent(Arc<dyn StoredBytes>, u64),
}

/// A range of the Parquet file, and the offset at which it starts among the stored bytes.
type Excerpt = (Range<u64>, u64);

enum Storage {
    Stored(Arc<dyn StoredBytes>, Vec<Excerpt>),
    /// An object, and the ranges that this reader had to ask for last. A request for each page would spend
    /// all its time waiting.
    Object(Arc<ObjectFile>, Mutex<VecDeque<(u64, Bytes)>>),
}

impl Source {
    pub fn open(file: &OpenFile, memory_limit: Option<Arc<dyn MemoryLimit>>) -> Result<Self> {
        let source = match &file.handle {
            Handle::File(file) => {
                Self::stored(Arc::new(LocalFile(file.clone())), false, memory_limit)
            }
            Handle::Object(object) => {
                let storage = Storage::Object(object.clone(), Mutex::default());
                Ok(Self::new(object.bytes(), storage, memory_limit))
            }
            Handle::Stdin | Handle::Pipe(_) => {
                Self::spool(file.stream_from(0), false, memory_limit)
            }
        };
        Ok(Self { deleted: file.deletions.clone().map(DeletedRows::InTable), ..source? })
    }

    /// Reads stored bytes. They are a whole file or, if `excerpts` is set, what [`Self::excerpts`]
    /// gave.
    pub fn stored(
        stored: Arc<dyn StoredBytes>,
        excerpts: bool,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Result<Self> {
        let excerpts =
            if excerpts { find_excerpts(&*stored)? } else { vec![(0..stored.bytes(), 0)] };
        let len = excerpts.last().map_or(0, |(range, _)| range.end);
        let end = excerpts.last().map_or(0, |(range, offset)| offset + (range.end - range.start));
        let deleted = (end < stored.bytes()).then(|| DeletedRows::Sent(stored.clone(), end));
        Ok(Self { deleted, ..Self::new(len, Storage::Stored(stored, excerpts), memory_limit) })
    }

    /// Copies a stream so that it can be read in any order. The copy is in memory on a node,
    /// and otherwise in a temporary file.
    pub fn spool(
        mut stream: Stream,
        excerpts: bool,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Result<Self> {
        let Some(memory_limit) = memory_limit.clone().filter(|it| !it.is_local()) else {
            let mut file = tempfile::tempfile()?;
            io::copy(&mut stream, &mut file).map_err(read_error)?;
            let file = LoggedFile::new(file, ReadLog::default())?;
            return Self::stored(Arc::new(LocalFile(file.into())), excerpts, memory_limit);
        };
        let mut bytes = Vec::new();
        while bytes.len() == bytes.capacity() {
            let more = AHEAD_BYTES.max(bytes.len() as u64 / 4);
            memory_limit.grow_to(Holding::Pages, bytes.len() as u64 + more)?;
            bytes.reserve_exact(more as usize);
            (&mut stream).take(more).read_to_end(&mut bytes).map_err(read_error)?;
        }
        let held_bytes = bytes.capacity() as u64;
        let source = Self::stored(Arc::new(bytes), excerpts, Some(memory_limit))?;
        source.tracker.hold(0, held_bytes)?;
        Ok(source)
    }

    fn new(len: u64, storage: Storage, memory_limit: Option<Arc<dyn MemoryLimit>>) -> Self {
        Self {
            len,
            storage: Arc::new(storage),
            tracker: Arc::new(MemoryTracker::new(memory_limit)),
            deleted: None,
        }
    }

    /// Opens a file that is read while this one is open. Without a `file`, it is an object.
    pub(super) fn beside(&self, name: &str, file: Option<&OpenFile>) -> Result<Self> {
        let file = file.map_or_else(|| OpenFile::open(name, &any_file), |it| Ok(it.clone()))?;
        let source = Self::open(&file, self.tracker.memory_limit())?;
        source.tracker.hold(0, self.tracker.total_bytes()).map(|()| source)
    }

    /// The object, if the file is one.
    pub(super) fn object(&self) -> Option<&ObjectFile> {
        match &*self.storage {
            Storage::Object(object, _) => Some(object),
            Storage::Stored(..) => None,
        }
    }

    /// Returns a stream of two ranges of the file, each as its start, its length and its bytes. The
    /// `bitmap` of any deleted rows follows them.
    pub fn excerpts(&self, ranges: [Range<u64>; 2], bitmap: Vec<u8>) -> Stream<'static> {
        let [first, second] = ranges.map(|range| {
            let header = [range.start, range.end - range.start].map(u64::to_le_bytes).concat();
            Cursor::new(header).chain(Reader { source: self.clone(), range })
        });
        Box::new(first.chain(second).chain(Cursor::new(bitmap)))
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes> {
        if range.end > self.len || range.start > range.end {
            return Err(cut_short());
        }
        match &*self.storage {
            Storage::Stored(stored, excerpts) => {
                // Reading ahead may run out of an excerpt, and then finds zeros.
                let mut bytes = vec![0; (range.end - range.start) as usize];
                for (excerpt, offset) in excerpts {
                    let (start, end) = (excerpt.start.max(range.start), excerpt.end.min(range.end));
                    if start < end {
                        let into = (start - range.start) as usize..(end - range.start) as usize;
                        stored.read_at(offset + (start - excerpt.start), &mut bytes[into])?;
                    }
                }
                Ok(bytes.into())
            }
            Storage::Object(..) if range.is_empty() => Ok(Bytes::new()),
            Storage::Object(object, windows) => {
                if let Some(bytes) = object.read_planned(range.clone())? {
                    return Ok(bytes.into());
                }
                let mut windows = windows.lock().expect("no thread panicked");
                let covers = |(start, bytes): &(u64, Bytes)| {
                    *start <= range.start && range.end <= start + bytes.len() as u64
                };
                let hit = windows.iter().position(covers).and_then(|at| windows.remove(at));
                let wanted = range.start..self.len.min(range.end + AHEAD_BYTES);
                let (start, bytes) = match hit {
                    Some(window) => window,
                    None => {
                        self.tracker.hold(0, wanted.end - wanted.start)?;
                        (range.start, object.object()?.read(wanted)?)
                    }
                };
                let part =
                    bytes.slice((range.start - start) as usize..(range.end - start) as usize);
                windows.push_front((start, bytes));
                if windows.len() > WINDOWS {
                    let (_, oldest) = windows.pop_back().expect("there are several");
                    self.tracker.hold(oldest.len() as u64, 0)?;
                }
                Ok(part)
            }
        }
    }
}

/// Reads the headers that [`Source::excerpts`] wrote.
fn find_excerpts(stored: &dyn StoredBytes) -> Result<Vec<Excerpt>> {
    let (mut excerpts, mut offset) = (Vec::new(), 0);
    let within = |end: Option<u64>| end.filter(|&end| end <= stored.bytes()).ok_or_else(cut_short);
    for _ in 0..2 {
        let mut header = [[0; 8]; 2];
        let body = within(Some(offset + size_of_val(&header) as u64))?;
        stored.read_at(offset, header.as_flattened_mut())?;
        let [start, length] = header.map(u64::from_le_bytes);
        offset = within(body.checked_add(length))?;
        excerpts.push((start..start.checked_add(length).ok_or_else(cut_short)?, body));
    }
    Ok(excerpts)
}

struct LocalFile(Arc<LoggedFile>);

impl StoredBytes for LocalFile {
    fn bytes(&self) -> u64 {
        self.0.bytes()
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        Ok(self.0.read_exact_at(into, offset)?)
    }
}

/// Reads a range of a [`Source`] as a stream.
pub struct Reader {
    source: Source,
    range: Range<u64>,
}

impl Read for Reader {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let end = self.range.end.min(self.range.start.saturating_add(out.len() as u64));
        let bytes = self.source.read(self.range.start..end).map_err(io::Error::other)?;
        out[..bytes.len()].copy_from_slice(&bytes);
        self.range.start = end;
        Ok(bytes.len())
    }
}

impl Length for Source {
    fn len(&self) -> u64 {
        self.len
    }
}

impl ChunkReader for Source {
    type T = BufReader<Reader>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(BufReader::new(Reader { source: self.clone(), range: start..self.len }))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let range = start..start.saturating_add(length as u64);
        if range.end <= self.len {
            self.tracker.ask_for_more(length as u64)?;
        }
        self.read(range).map_err(external)
    }
}
