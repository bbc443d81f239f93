//! Remembers what was read from a file, in order to notice an overwrite that keeps the file's size
//! and puts its time back.
//!
//! Such a write changes the file's `ctime`, which no program can put back. But so do `chmod`, a new
//! hard link and a rename, after which the file is as good as before. So when the `ctime` has
//! changed, all that has been read is read again, and must have the same hashes.

use std::{
    fmt,
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex, OnceLock},
};

use xxhash_rust::xxh3::Xxh3Default;

use super::{reading_thread::ReadingThread, version::settled_change_time};

const BUFFER_BYTES: u64 = 128 << 10;

/// What this process has read from one file. The file's pieces share it. It is not sent with a
/// piece, and the default is no log at all.
#[derive(Clone, Default)]
pub struct ReadLog(Option<Arc<Mutex<Vec<Span>>>>);

impl ReadLog {
    pub(super) fn empty() -> Self {
        Self(Some(Arc::default()))
    }
}

/// A log is no part of what a piece is, so all are equal.
impl PartialEq for ReadLog {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for ReadLog {}

impl fmt::Debug for ReadLog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReadLog")
    }
}

/// Consecutive bytes that were read.
struct Span {
    start: u64,
    end: u64,
    hash: u64,
    /// A `ctime` under which the file is known to have had these bytes.
    valid_at: Option<i64>,
}

impl Span {
    fn is_in(&self, file: &File) -> io::Result<bool> {
        let mut buffer = vec![0; BUFFER_BYTES.min(self.end - self.start) as usize];
        let mut hasher = Xxh3Default::new();
        for start in (self.start..self.end).step_by(BUFFER_BYTES as usize) {
            let part = &mut buffer[..BUFFER_BYTES.min(self.end - start) as usize];
            match file.read_exact_at(part, start) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
                other => other?,
            }
            hasher.update(part);
        }
        Ok(hasher.digest() == self.hash)
    }
}

/// An open regular file whose reads go into a [`ReadLog`].
pub(super) struct LoggedFile {
    file: Arc<File>,
    /// Its size when it was opened.
    bytes: u64,
    /// The thread that makes the reads, if the caller must not.
    thread: OnceLock<Arc<ReadingThread>>,
    log: ReadLog,
    opened_at: Option<i64>,
    last_span: Mutex<OpenSpan>,
}

/// The span that the next read may continue.
#[derive(Default)]
struct OpenSpan {
    start: u64,
    end: u64,
    hasher: Xxh3Default,
}

impl LoggedFile {
    pub fn new(file: File, log: ReadLog) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let (bytes, opened_at) = (metadata.len(), settled_change_time(&metadata));
        let (thread, last_span) = Default::default();
        Ok(Self { file: Arc::new(file), bytes, thread, log, opened_at, last_span })
    }

    /// The file's size when it was opened.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Has `thread` make all reads from now on.
    pub fn read_on(&self, thread: &Arc<ReadingThread>) {
        self.thread.get_or_init(|| thread.clone());
    }

    /// The thread that [`read_on`](Self::read_on) has named.
    pub fn thread(&self) -> Option<&Arc<ReadingThread>> {
        self.thread.get()
    }

    /// The file itself, for whatever need not be logged.
    pub fn unlogged(&self) -> &File {
        &self.file
    }

    /// Whether the file still has all the bytes that were read from it, for any of its pieces.
    pub fn still_has_what_was_read(&self) -> io::Result<bool> {
        let Some(spans) = &self.log.0 else { return Ok(true) };
        self.close_span(&mut self.last_span.lock().expect("no reader panicked"), 0);
        let mut spans = spans.lock().expect("no reader panicked");
        let now = settled_change_time(&self.file.metadata()?);
        for span in spans.iter_mut().filter(|span| now.is_none() || span.valid_at != now) {
            if !span.is_in(&self.file)? {
                return Ok(false);
            }
            span.valid_at = now;
        }
        Ok(true)
    }

    /// Moves the open span to the log, and begins another at `next`.
    fn close_span(&self, span: &mut OpenSpan, next: u64) {
        if let Some(spans) = self.log.0.as_ref().filter(|_| span.start < span.end) {
            let (start, end, hash) = (span.start, span.end, span.hasher.digest());
            let closed = Span { start, end, hash, valid_at: self.opened_at };
            spans.lock().expect("no reader panicked").push(closed);
        }
        (span.start, span.end) = (next, next);
        span.hasher.reset();
    }
}

impl FileExt for LoggedFile {
    fn read_at(&self, out: &mut [u8], offset: u64) -> io::Result<usize> {
        let count = match self.thread() {
            Some(thread) => thread.read_at(&self.file, out, offset)?,
            None => self.file.read_at(out, offset)?,
        };
        if self.log.0.is_some() {
            let mut span = self.last_span.lock().expect("no reader panicked");
            if span.end != offset {
                self.close_span(&mut span, offset);
            }
            span.hasher.update(&out[..count]);
            span.end += count as u64;
        }
        Ok(count)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
