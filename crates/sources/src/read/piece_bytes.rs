//! Finds the bytes of a piece in its file.

use std::{
    io::{self, BufRead, BufReader, Read},
    sync::Arc,
};

use rotamax_base::{Buffer, Error, Result, address::is_in_bucket};

use super::{parquet, read_error, sniff, table};
use crate::{
    CheckedPath, FileAccess, Format, OpenFile, OwnCopies, Piece, ReadingThread, any_file,
    queue_pieces,
    read::{
        ahead::extents,
        deletions::Deletions,
        store::{self, Handle, OpenDeletions, Stream},
    },
    transfers,
};

/// This much is fetched ahead for a header, or for the line that a cut falls in. A longer one takes more requests.
const LINE_BYTES: u64 = 32 << 10;

/// What the start of a piece's file says of the way in which that was cut.
pub(super) enum CutCheck {
    Sound,
    /// The file cannot be cut so. Its first piece gives way to this one, which is the whole file.
    ReadsAll(Box<Piece>),
    /// Its later pieces then have no rows.
    ReadsNothing,
}

impl Piece {
    /// Looks at the start of an object that may have been cut [by its name alone](crate::ListingRules::trusts_names).
    /// All its pieces find the same, because they require the same version.
    pub(super) fn check_cutting(&self, file: &OpenFile) -> Result<CutCheck> {
        if !self.may_be_cut_by_name() {
            return Ok(CutCheck::Sound);
        }
        self.plan_text(file, true);
        let format = match sniff::detect_plain(&self.name, file.stream_from(0))? {
            Some(found) if found.is_cuttable && found.format == self.format => {
                return Ok(CutCheck::Sound);
            }
            _ if self.start() > 0 => return Ok(CutCheck::ReadsNothing),
            Some(found) if found.is_cuttable => found.format,
            _ => self.format,
        };
        let (bytes, _) = file.describe()?;
        let whole = Self { range: None, as_table: false, bytes, format, ..self.clone() };
        Ok(CutCheck::ReadsAll(whole.into()))
    }

    fn may_be_cut_by_name(&self) -> bool {
        self.range.is_some()
            && self.format != Format::Parquet
            && is_in_bucket(&self.name)
            && sniff::format_by_name(&self.name) == Some(self.format)
    }

    /// Opens the bytes that a parser needs to read this piece, perhaps on another machine. They are
    /// whole lines, or a table's records with its header, or Parquet's row groups with the footer and
    /// the deleted rows, or the whole file as it is stored. Reading them fails if the file has changed.
    pub fn open(&self) -> Result<Box<dyn Read + Send>> {
        let mut piece = self.clone();
        if !piece.turn.is_queued() {
            queue_pieces([&mut piece], &transfers::read_ahead());
        }
        let file = piece.open_file()?;
        let stream = self.bytes_in(&file).map_err(|error| error.at(&self.name))?;
        Ok(Box::new(Unchanged { stream, file }))
    }

    /// Reads all that [`open`](Self::open) would give from the piece's open file. It fails if that is more than
    /// `most_bytes`, or if the file may have been overwritten since it was listed.
    pub fn read_untouched(&self, file: OpenFile, most_bytes: usize) -> Result<Buffer> {
        let mut stream = Unchanged { stream: self.bytes_in(&file)?, file };
        let (mut bytes, mut end) = (Buffer::zeroed(most_bytes.min(self.bytes as usize + 1)), 0);
        while let count @ 1.. = stream.read(&mut bytes[end..]).map_err(read_error)? {
            end += count;
            if end == most_bytes {
                return Err(Error::no_capacity("the piece is too long to be held in memory"));
            } else if end == bytes.len() {
                bytes.resize(most_bytes.min(end + end / 4 + 1));
            }
        }
        bytes.resize(end);
        if stream.file.was_touched() { Err(super::version::changed_file()) } else { Ok(bytes) }
    }

    /// Opens the piece's file, in the process that listed it.
    pub(crate) fn open_file(&self) -> Result<OpenFile> {
        self.open_file_through(&any_file, &[])
    }

    /// Opens the piece's file on a node, which need not be the one that listed it.
    pub fn open_file_through(&self, access: FileAccess, copies: &[OwnCopies]) -> Result<OpenFile> {
        let turn = (&self.turn, self.stored_version());
        let mut file = OpenFile::open_in_turn(&self.name, access, turn, &self.reads)?;
        if let Some(listed) = &self.version {
            let view = self.view.as_deref();
            file.require(listed, view, copies).map_err(|error| error.at(&self.name))?;
        }
        file.deletions = self.deletions().map(|it| open_deletions(it, access)).transpose()?;
        Ok(file)
    }

    /// Like [`open_file_through`](Self::open_file_through), but `thread` opens the file and makes
    /// every later call about it. An object in S3 needs no thread, because its requests time out.
    pub fn open_file_on(
        &self,
        thread: &Arc<ReadingThread>,
        access: impl Fn(&str) -> Result<CheckedPath> + Send + Sync + 'static,
        copies: &[OwnCopies],
    ) -> Result<OpenFile> {
        if is_in_bucket(&self.name) {
            return self.open_file_through(&access, copies);
        }
        let (piece, copies) = (self.clone(), copies.to_vec());
        let open = thread.run(move || piece.open_file_through(&access, &copies))??;
        open.read_on(thread);
        Ok(open)
    }

    /// Finds the bytes that [`open`](Self::open) describes, in the piece's open file.
    pub(super) fn bytes_in(&self, file: &OpenFile) -> Result<Stream<'static>> {
        if !self.is_sent_in_excerpts() {
            return Ok(file.stream_whole());
        }
        let (start, end) = self.range.unwrap_or((0, u64::MAX));
        if self.format == Format::Parquet {
            return parquet::extract(file, start..end);
        }
        self.plan_text(file, false);
        if self.is_cut_between_records() {
            return table::open_range(self, file, start..end);
        }
        // A line starts at `start` only if the byte before it ends one.
        let mut position = start.saturating_sub(1);
        let mut stream = BufReader::new(file.stream_from(position));
        if start > 0 {
            // A long line may span many pieces, which must not all read to its end.
            let mut own_bytes = (&mut stream).take(end.saturating_sub(position));
            position += own_bytes.skip_until(b'\n').map_err(read_error)? as u64;
        }
        let left = end.saturating_sub(position);
        Ok(Box::new(WholeLines { stream, left, mid_line: false }))
    }

    /// Says what will be read of an object that is cut as text.
    fn plan_text(&self, file: &OpenFile, wants_head: bool) {
        if let (Handle::Object(object), Some((start, end))) = (&file.handle, self.range) {
            // The first piece has the same plan either way, so that its extents are fetched once.
            let has_head = wants_head || self.as_table || (start == 0 && self.may_be_cut_by_name());
            let margins = match self.is_cut_between_records() {
                true => table::BYTES_AROUND_A_CUT,
                false => [1, LINE_BYTES],
            };
            let looks = (if has_head { LINE_BYTES } else { 0 }, margins);
            let (bytes, in_order) = (object.bytes(), object.joins_extents());
            object.plan(|window| extents::of_text(&(start..end), looks, bytes, (window, in_order)));
            object.begin();
        }
    }

    /// Begins to fetch a [queued](queue_pieces) piece and those after it, for a reader that cannot open it yet. That
    /// reader will meet any error again.
    pub fn fetch_ahead(&self, access: FileAccess) {
        if self.turn.is_queued()
            && let Ok(file) = self.open_file_through(access, &[])
            && self.format != Format::Parquet
        {
            self.plan_text(&file, false);
        }
    }

    /// Whether a quoted value may join several of the file's lines.
    fn is_cut_between_records(&self) -> bool {
        self.as_table || self.format == Format::Tsv
    }

    /// Counts the lines before the piece by reading the file up to it. That is slow, so it is done
    /// only to explain an error.
    pub(crate) fn count_lines_before(&self, file: &OpenFile) -> Option<u64> {
        let start = match self.is_cut_between_records() {
            true => table::record_start(self, file).ok()?,
            false => self.start(),
        };
        let head = file.stream_from(0).take(start - 1);
        let mut head = BufReader::with_capacity(256 << 10, head);
        let mut lines = 1;
        loop {
            let bytes = head.fill_buf().ok()?;
            if bytes.is_empty() {
                return Some(lines);
            }
            lines += memchr::memchr_iter(b'\n', bytes).count() as u64;
            let used = bytes.len();
            head.consume(used);
        }
    }
}

/// Opens a record of deleted rows, if `access` allows that. It makes no request to a bucket.
fn open_deletions(deletions: &Deletions, access: FileAccess) -> Result<Arc<OpenDeletions>> {
    let Deletions { table, record } = deletions;
    let open = |path: &String| match format!("{table}{path}") {
        name if is_in_bucket(&name) => access(&name).map(|_| (name, None)),
        name => OpenFile::open(&name, access).map(|file| (name, Some(file))),
    };
    let files = record.paths().iter().map(open).collect::<Result<_>>()?;
    Ok(Arc::new(OpenDeletions { record: record.clone(), files }))
}

/// A stream of a file's bytes, which fails at its end if the file has been written to.
struct Unchanged {
    stream: Stream<'static>,
    file: OpenFile,
}

impl Read for Unchanged {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.stream.read(out)?;
        if count == 0 {
            self.file.check_unchanged().map_err(io::Error::other)?;
        }
        Ok(count)
    }
}

/// Gives `left` bytes, and then the rest of the line that they end in.
struct WholeLines {
    stream: BufReader<Stream<'static>>,
    left: u64,
    mid_line: bool,
}

impl Read for WholeLines {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if out.is_empty() || (self.left == 0 && !self.mid_line) {
            return Ok(0);
        }
        let wanted = if self.left > 0 {
            self.left
        } else {
            let ahead = self.stream.fill_buf()?;
            memchr::memchr(b'\n', ahead).map_or(ahead.len(), |end| end + 1) as u64
        };
        let count = (&mut self.stream).take(wanted).read(out)?;
        if count == 0 && self.left > 0 {
            return Err(store::shortened());
        }
        self.left = self.left.saturating_sub(count as u64);
        self.mid_line = out[..count].last().is_some_and(|&byte| byte != b'\n');
        Ok(count)
    }
}
