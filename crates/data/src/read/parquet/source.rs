//! Parquet is read out of order, so it needs a file, an object, or a copy of a stream.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parquet::{
    errors::ParquetError,
    file::reader::{ChunkReader, Length},
};
use rotamax_base::{ByteSize, Error, Result};

use super::pages;
use crate::{
    read::read_error,
    s3,
    store::{self, Stream},
};

/// One for each column that can be in use at once.
const WINDOWS: usize = 4;
/// What a request takes beyond the page that it is for: the next header, or many small pages.
const AHEAD_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct Source {
    len: u64,
    place: Arc<Place>,
    largest_page_bytes: Arc<AtomicU64>,
}

enum Place {
    File(File),
    /// With the ranges fetched last, since a request for each page would be all latency.
    Object(s3::Object, Mutex<VecDeque<(u64, Bytes)>>),
}

impl Source {
    pub fn open(name: &str) -> Result<Self> {
        if !s3::is_address(name) {
            return Self::of_file(store::open_file(name)?);
        }
        let object = s3::Object::open(name)?;
        Ok(Self::new(object.len(), Place::Object(object, Mutex::default())))
    }

    /// Copies a whole part, or what [`Self::excerpts`] gave, to a nameless temporary file.
    pub fn spool(mut stream: Stream, excerpts: bool) -> Result<Self> {
        let mut copy = || {
            let mut file = tempfile::tempfile()?;
            if excerpts {
                paste_excerpts(&mut stream, &mut file)?;
            } else {
                io::copy(&mut stream, &mut file)?;
            }
            Ok(file)
        };
        Self::of_file(copy().map_err(read_error)?)
    }

    fn of_file(file: File) -> Result<Self> {
        Ok(Self::new(file.metadata()?.len(), Place::File(file)))
    }

    fn new(len: u64, place: Place) -> Self {
        Self { len, place: Arc::new(place), largest_page_bytes: Arc::new(u64::MAX.into()) }
    }

    pub fn set_largest_page(&self, bytes: u64) {
        self.largest_page_bytes.store(bytes, Relaxed);
    }

    /// Each range as its start, its length and its bytes.
    pub fn excerpts(&self, ranges: [Range<u64>; 2]) -> Stream<'static> {
        let [first, second] = ranges.map(|range| {
            let header = [range.start, range.end - range.start].map(u64::to_le_bytes).concat();
            Cursor::new(header).chain(Reader { source: self.clone(), range })
        });
        Box::new(first.chain(second))
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes> {
        if range.end > self.len || range.start > range.end {
            return Err(Error::bad_input("the Parquet data is cut short or damaged"));
        }
        match &*self.place {
            Place::File(file) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                file.read_exact_at(&mut bytes, range.start)?;
                Ok(bytes.into())
            }
            Place::Object(..) if range.is_empty() => Ok(Bytes::new()),
            Place::Object(object, windows) => {
                let mut windows = windows.lock().expect("no thread panicked");
                let covers = |(start, bytes): &(u64, Bytes)| {
                    *start <= range.start && range.end <= start + bytes.len() as u64
                };
                let hit = windows.iter().position(covers).and_then(|at| windows.remove(at));
                let wanted = range.start..self.len.min(range.end + AHEAD_BYTES);
                let (start, bytes) = match hit {
                    Some(window) => window,
                    None => (range.start, object.read(wanted)?),
                };
                let part =
                    bytes.slice((range.start - start) as usize..(range.end - start) as usize);
                windows.push_front((start, bytes));
                windows.truncate(WINDOWS);
                Ok(part)
            }
        }
    }
}

/// Leaves a hole for everything else, so that the footer's offsets stay true.
fn paste_excerpts(stream: &mut Stream, file: &mut File) -> io::Result<()> {
    for _ in 0..2 {
        let mut header = [[0; 8]; 2];
        stream.read_exact(header.as_flattened_mut())?;
        let [start, length] = header.map(u64::from_le_bytes);
        file.seek(SeekFrom::Start(start))?;
        if io::copy(&mut stream.take(length), file)? < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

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
        let mut reader = BufReader::new(Reader { source: self.clone(), range: start..self.len });
        let largest = self.largest_page_bytes.load(Relaxed);
        if pages::claimed_bytes(reader.fill_buf()?).is_some_and(|bytes| bytes > largest) {
            let problem = format!("a page is damaged, or over {}", ByteSize(largest));
            return Err(ParquetError::General(problem));
        }
        Ok(reader)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let bytes = self.read(start..start.saturating_add(length as u64));
        bytes.map_err(|error| ParquetError::External(Box::new(error)))
    }
}
