//! Detects a file's compression and format from its name and its first bytes.

use std::{
    cmp::Ordering,
    io::{self, BufRead, BufReader, Cursor, Read},
    sync::Arc,
};

use flate2::bufread::GzDecoder;
use rotamax_base::{Error, Result};
use zstd::{
    stream::{
        raw::{self, InBuffer, Operation, OutBuffer},
        zio,
    },
    zstd_safe::WriteBuf,
};

use super::{
    libsvm,
    lines::{BYTE_ORDER_MARK, ReturnsAsLineFeeds, first_line_ends_in_return, without_ending},
    read_error, rows_file,
    table::{LONGEST_HEADER_BYTES, read_header},
    text::{LABEL_PREFIX, is_usual_header},
};
use crate::{
    Format, Holding, MemoryLimit, Piece, ReadOptions,
    options::{DEFAULT_LABEL_COLUMN, DEFAULT_TEXT_COLUMN},
    read::store::Stream,
    row::memory_limit::ask,
    support::file_name::extension,
};

/// The format is detected from this many bytes at the start of a file.
const HEAD_BYTES: usize = 16 << 10;
/// If those bytes have no line feed, or could all be comments, up to this many are looked at.
const LONG_HEAD_BYTES: usize = 1 << 20;
/// A file's only line feed is taken for an editor's addition if it ends a file that has more
/// carriage returns than this.
const MOST_RETURNS_IN_ONE_LINE: usize = 16;
const COMPRESSED_BUFFER_BYTES: usize = 64 << 10;
/// The memory for bzip2's largest block.
const BZIP2_BYTES: usize = 4 << 20;
/// The header of a zstd frame has at most this many bytes.
const FRAME_HEADER_BYTES: usize = 18;
/// The zstd library refuses a frame with a larger window.
const LARGEST_WINDOW_BYTES: u64 = (128 << 20) + 1;

/// What a file's name and its start say about it.
#[derive(Clone, Copy, Default)]
pub struct Detected {
    /// `Auto` stands for lines that could be either bare text or malformed LIBSVM.
    pub format: Format,
    /// Whether there is evidence of the format. Otherwise the data set's other files decide.
    pub is_sure: bool,
    /// Whether the file is read as it is stored, so that one can start in the middle.
    pub is_cuttable: bool,
    /// Whether the file has nothing but white space.
    pub is_blank: bool,
}

impl Detected {
    /// A file that is stored as it is read, and certainly has this format.
    pub fn surely(format: Format) -> Self {
        Self { format, is_sure: true, is_cuttable: format != Format::Rows, ..Self::default() }
    }
}

#[derive(Clone, Copy)]
enum Compression {
    Gzip,
    Zstd,
    Bzip2,
}

/// Looks at a file, unless it is compressed.
pub fn detect_plain(name: &str, mut stream: Stream) -> Result<Option<Detected>> {
    let unreadable = |error| read_error(error).at(name);
    let head = read_head(&mut stream).map_err(unreadable)?;
    if compression(name, &head).is_some() {
        return Ok(None);
    }
    Ok(Some(detect_unpacked(name, head, stream).map_err(unreadable)?.1))
}

/// Returns a stream of the file's bytes, decompressed and with line feeds, and what they are.
pub fn detect<'a>(
    name: &str,
    mut stream: Stream<'a>,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
) -> io::Result<(Stream<'a>, Detected)> {
    let head = read_head(&mut stream)?;
    let Some(compression) = compression(name, &head) else {
        return detect_unpacked(name, head, stream);
    };
    let mut stream =
        decompress(compression, Box::new(Cursor::new(head).chain(stream)), memory_limit)?;
    let (stream, detected) = detect_unpacked(name, read_head(&mut stream)?, stream)?;
    Ok((stream, Detected { is_cuttable: false, ..detected }))
}

/// Like [`detect`], but reads no more than the first line of plain text. The writer of a pipe may
/// wait for an answer before it sends a second line.
pub fn detect_in_pipe<'a>(
    name: &str,
    mut stream: Stream<'a>,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
) -> io::Result<(Stream<'a>, Detected)> {
    let (mut head, mut more, mut has_line) = (Vec::new(), vec![0; HEAD_BYTES], false);
    while !has_line && head.len() < LONG_HEAD_BYTES {
        match stream.read(&mut more) {
            Ok(0) => break,
            Ok(count) => {
                has_line = more[..count].contains(&b'\n');
                head.extend(&more[..count]);
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    let is_plain = compression(name, &head).is_none() && !has_return_endings(name, &head, false);
    let plain = is_plain.then(|| format(name, &head[..head.len().min(HEAD_BYTES)]));
    let stream = Box::new(Cursor::new(head).chain(stream));
    match plain {
        Some(detected) => Ok((stream, detected)),
        None => detect(name, stream, memory_limit),
    }
}

/// Detects the line endings and the format of uncompressed bytes, of which `head` has been read.
fn detect_unpacked<'a>(
    name: &str,
    mut head: Vec<u8>,
    mut stream: Stream<'a>,
) -> io::Result<(Stream<'a>, Detected)> {
    let mut detected = format(name, &head);
    if matches!(detected.format, Format::Parquet | Format::Rows) {
        return Ok((Box::new(Cursor::new(head).chain(stream)), detected));
    }
    let mut is_whole = head.len() < HEAD_BYTES;
    let may_be_comments = detected.format == Format::Tsv && !detected.is_sure;
    while !is_whole && head.len() < LONG_HEAD_BYTES && (may_be_comments || !head.contains(&b'\n')) {
        let more = read_head(&mut stream)?;
        is_whole = more.len() < HEAD_BYTES;
        head.extend(more);
    }
    if has_return_endings(name, &head, is_whole) {
        let mut stream: Stream =
            Box::new(ReturnsAsLineFeeds::new(Box::new(Cursor::new(head).chain(stream))));
        let (stream, detected) = detect_unpacked(name, read_head(&mut stream)?, stream)?;
        return Ok((stream, Detected { is_cuttable: false, ..detected }));
    }
    if may_be_comments {
        detected = format(name, &head);
    }
    detected.is_blank = is_whole && without_ending(&head).trim_ascii().is_empty();
    Ok((Box::new(Cursor::new(head).chain(stream)), detected))
}

/// Whether the lines of a file that starts with `head` end in a carriage return alone. A file that
/// has line feeds may have carriage returns in its texts.
fn has_return_endings(name: &str, head: &[u8], is_whole: bool) -> bool {
    let returns = memchr::memchr_iter(b'\r', head).count();
    match memchr::memchr(b'\n', head) {
        None => returns > 0,
        // The quoted values of such a table may hold line feeds.
        Some(_) if extension(name) == "csv" => first_line_ends_in_return(head),
        Some(at) => is_whole && at + 1 == head.len() && returns > MOST_RETURNS_IN_ONE_LINE,
    }
}

/// Returns the memory that decompressing the start of this stream takes.
pub fn decompressor_bytes(stored: impl Read) -> u64 {
    let mut head = Vec::new();
    // An error is ignored here, because the parser will meet it again and report it.
    let _ = stored.take(FRAME_HEADER_BYTES as u64).read_to_end(&mut head);
    if head.starts_with(b"BZh") { BZIP2_BYTES as u64 } else { window_bytes(&head) }
}

/// The window of the zstd frame that starts with `head`, or zero if too little of it is there to
/// say. `zstd --long` can make it larger than a small node's memory.
fn window_bytes(head: &[u8]) -> u64 {
    match *head {
        [0x28, 0xb5, 0x2f, 0xfd, flags, ..] if flags & 0x20 != 0 => {
            zstd::zstd_safe::get_frame_content_size(head).ok().flatten().unwrap_or(0)
        }
        [0x28, 0xb5, 0x2f, 0xfd, _, window, ..] => {
            (8 + u64::from(window & 7)) << (7 + (window >> 3))
        }
        _ => 0,
    }
}

/// Decompresses lines from the middle of a file, if their sender has compressed them.
pub fn decompress_lines(
    mut stream: Stream,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
) -> io::Result<Stream> {
    let head = read_head(&mut stream)?;
    let is_compressed = matches!(compression("", &head), Some(Compression::Zstd));
    let stream = Box::new(Cursor::new(head).chain(stream));
    if is_compressed { decompress(Compression::Zstd, stream, memory_limit) } else { Ok(stream) }
}

fn read_head(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    stream.take(HEAD_BYTES as u64).read_to_end(&mut head)?;
    Ok(head)
}

/// Detects the compression of a file that starts with `head`, by its magic number.
fn compression(name: &str, head: &[u8]) -> Option<Compression> {
    match head {
        [0x1f, 0x8b, ..] => Some(Compression::Gzip),
        [b'B', b'Z', b'h', b'1'..=b'9', 0x31 | 0x17, 0x41 | 0x72, 0x59 | 0x45, ..] => {
            Some(Compression::Bzip2)
        }
        // Parallel zstd starts with a skippable frame.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Some(Compression::Zstd)
        }
        // A compressed file that was truncated within its magic number must not pass for a short
        // plain one.
        _ if head.len() < 8 => match name.rsplit('.').next() {
            Some("gz") => Some(Compression::Gzip),
            Some("zst") => Some(Compression::Zstd),
            Some("bz2") => Some(Compression::Bzip2),
            _ => None,
        },
        _ => None,
    }
}

/// The format that a file's extension states, if it states one.
pub fn format_by_name(name: &str) -> Option<Format> {
    match extension(name) {
        "parquet" => Some(Format::Parquet),
        "csv" => Some(Format::Csv),
        "svm" | "libsvm" | "svmlight" => Some(Format::Libsvm),
        _ => None,
    }
}

/// Detects the format of an uncompressed file: by its magic number, its extension, its header or
/// its lines, in that order.
fn format(name: &str, head: &[u8]) -> Detected {
    // A label may start with `PAR1` too, but would not go on with the header of a Thrift field.
    if head.strip_prefix(b"PAR1").and_then(|rest| rest.first()).is_some_and(|&byte| byte == 0x15) {
        return Detected::surely(Format::Parquet);
    }
    if head.starts_with(rows_file::MAGIC_PREFIX) {
        return Detected::surely(Format::Rows);
    }
    let head = head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head);
    let by_header = || names_default_columns(name, head).then_some(Format::Csv);
    if let Some(format) = format_by_name(name).or_else(by_header) {
        return Detected::surely(format);
    }
    match line_format(head) {
        Format::Auto if extension(name) == "tsv" => Detected::surely(Format::Tsv),
        Format::Auto => {
            let format = if may_be_text_with_hashes(head) { Format::Tsv } else { Format::Auto };
            Detected { is_sure: false, ..Detected::surely(format) }
        }
        seen => Detected::surely(seen),
    }
}

fn first_line(head: &[u8]) -> &[u8] {
    without_ending(head.split(|&byte| byte == b'\n').next().unwrap_or_default())
}

/// Whether the first line is the header of a table that has the columns `label` and `text`.
fn names_default_columns(name: &str, head: &[u8]) -> bool {
    let line = first_line(head);
    let Ok((_, names)) = read_header(name, line) else { return false };
    let is_named = |column: &&str| names.iter().any(|name| name == column.as_bytes());
    !is_usual_header(line) && [DEFAULT_LABEL_COLUMN, DEFAULT_TEXT_COLUMN].iter().all(is_named)
}

/// Corrects the format that a piece's rows suggest, if its file's first line names a column of the
/// options. A table's cells may look like fastText's labels, and its times of day like LIBSVM's pairs.
pub fn reconsider<'a>(
    piece: &Piece,
    stream: Stream<'a>,
    seen: Format,
    options: &ReadOptions,
) -> io::Result<(Stream<'a>, Format)> {
    if !options.header_outweighs(seen) || (piece.range.is_some() && !piece.as_table) {
        return Ok((stream, seen));
    }
    let (mut stream, mut head) = (BufReader::new(stream), Vec::new());
    stream.by_ref().take(LONGEST_HEADER_BYTES as u64).read_until(b'\n', &mut head)?;
    let line = first_line(head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&head));
    let is_named = |name: &Vec<u8>| options.column_names().any(|it| it.trim().as_bytes() == name);
    let is_header = line_format(line) != Format::Fasttext
        && read_header(&piece.name, line).is_ok_and(|(_, names)| names.iter().any(is_named));
    Ok((Box::new(Cursor::new(head).chain(stream)), if is_header { Format::Csv } else { seen }))
}

/// Whether lines that give no other evidence could be raw text, in which a `#` starts no comment.
fn may_be_text_with_hashes(head: &[u8]) -> bool {
    let whole_lines = &head[..memchr::memrchr(b'\n', head).unwrap_or(head.len())];
    let may_be_text = |line: &[u8]| {
        let before_hash = &line[..memchr::memchr(b'#', line).unwrap_or(line.len())];
        line.trim_ascii().is_empty() || (line.contains(&b'\t') && !before_hash.contains(&b':'))
    };
    whole_lines.contains(&b'#') && whole_lines.split(|&byte| byte == b'\n').all(may_be_text)
}

/// Guesses the format of a text file from its first lines. Returns `Auto` if they could be either
/// bare text or malformed LIBSVM.
fn line_format(head: &[u8]) -> Format {
    let (mut pairs, mut others, mut has_tabs) = (0, 0, false);
    for line in head.split(|&byte| byte == b'\n') {
        let line = &line[..memchr::memchr(b'#', line).unwrap_or(line.len())];
        has_tabs |= line.contains(&b'\t');
        let words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        for (i, word) in words.enumerate() {
            if word.starts_with(LABEL_PREFIX) {
                return Format::Fasttext;
            }
            let is_pair = libsvm::looks_like_pair(word);
            pairs += usize::from(is_pair);
            others += usize::from(!is_pair && i > 0);
        }
    }
    // The majority of the words decides, so that one malformed pair, or one title with a time of
    // day in it, does not.
    match (pairs.cmp(&others), has_tabs) {
        (Ordering::Greater, _) => Format::Libsvm,
        (Ordering::Less, true) => Format::Tsv,
        _ => Format::Auto,
    }
}

fn decompress(
    compression: Compression,
    stream: Stream,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
) -> io::Result<Stream> {
    let stream = BufReader::with_capacity(COMPRESSED_BUFFER_BYTES, Stored(stream));
    Ok(match compression {
        Compression::Gzip => Box::new(Decoded(Members(Some(GzDecoder::new(stream))), "gzip")),
        Compression::Bzip2 => {
            ask(memory_limit.as_ref(), Holding::Window, BZIP2_BYTES).map_err(io::Error::other)?;
            Box::new(Decoded(bzip2::bufread::MultiBzDecoder::new(stream), "bzip2"))
        }
        Compression::Zstd => {
            let frames = Frames { decoder: raw::Decoder::new()?, head: Vec::new(), memory_limit };
            Box::new(Decoded(zio::Reader::new(stream, frames), "zstd"))
        }
    })
}

/// Unpacks the members of a gzip file in turn. Like `gzip -d`, it ignores zeros after the last, with
/// which tapes and some archivers fill a block.
struct Members<R>(Option<GzDecoder<R>>);

impl<R: BufRead> Read for Members<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let count = member.read(out)?;
            if count > 0 || out.is_empty() {
                return Ok(count);
            }
            let rest = member.get_mut();
            if rest.fill_buf()?.first().is_some_and(|&byte| byte != 0) {
                self.0 = self.0.take().map(|ended| GzDecoder::new(ended.into_inner()));
                continue;
            }
            for byte in rest.bytes() {
                if byte? != 0 {
                    return Err(io::Error::other("there are zeros in the middle of it"));
                }
            }
            self.0 = None;
        }
        Ok(0)
    }
}

/// A zstd decoder that asks for each frame's window before the library allocates it.
struct Frames {
    decoder: raw::Decoder<'static>,
    /// The start of the present frame. The library takes in all of a header that is not complete.
    head: Vec<u8>,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
}

impl Operation for Frames {
    fn run<C: WriteBuf + ?Sized>(
        &mut self,
        input: &mut InBuffer,
        output: &mut OutBuffer<C>,
    ) -> io::Result<usize> {
        if self.head.len() < FRAME_HEADER_BYTES {
            self.head.extend(input.src[input.pos..].iter().take(FRAME_HEADER_BYTES));
            if let bytes @ ..=LARGEST_WINDOW_BYTES = window_bytes(&self.head) {
                // It is wrapped twice, as the errors of the disk are.
                ask(self.memory_limit.as_ref(), Holding::Window, bytes as usize)
                    .map_err(|error| io::Error::other(io::Error::other(error)))?;
            }
        }
        self.decoder.run(input, output)
    }

    fn reinit(&mut self) -> io::Result<()> {
        self.head.clear();
        self.decoder.reinit()
    }

    fn finish<C: WriteBuf + ?Sized>(
        &mut self,
        output: &mut OutBuffer<C>,
        finished_frame: bool,
    ) -> io::Result<usize> {
        self.decoder.finish(output, finished_frame)
    }
}

/// Wraps the errors of the disk or the network, so that [`Decoded`] can tell them from the
/// decompressor's own.
struct Stored<R>(R);

impl<R: Read> Read for Stored<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.0.read(out).map_err(|error| io::Error::new(error.kind(), error))
    }
}

/// Wraps a decompressor and its name, and turns its errors into messages for the user.
struct Decoded<R>(R, &'static str);

impl<R: Read> Read for Decoded<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.0.read(out).map_err(|error| {
            error.downcast::<io::Error>().unwrap_or_else(|error| {
                // The zstd library gives no error code for these cases, only these words.
                if ["out of memory", "not enough memory"]
                    .iter()
                    .any(|it| error.to_string().contains(it))
                {
                    let problem = format!("there is no memory to unpack the {} data", self.1);
                    return io::Error::other(Error::no_capacity(problem + "; raise --memory"));
                }
                let message = match error.to_string().contains("too much memory") {
                    true => {
                        "its zstd window is over 128 MiB; unpack it with `zstd -d --long=31`".into()
                    }
                    false => format!("the {} data is cut short or damaged ({error})", self.1),
                };
                io::Error::new(io::ErrorKind::InvalidData, message)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_zstd_frame_says_how_much_memory_it_takes() {
        let mut long = zstd::Encoder::new(Vec::new(), 3).unwrap();
        long.window_log(27).unwrap();
        long.write_all(b"1 1:1\n").unwrap();
        assert_eq!(decompressor_bytes(&long.finish().unwrap()[..]), 128 << 20);
        assert_eq!(decompressor_bytes(&zstd::bulk::compress(&[0; 5000], 3).unwrap()[..]), 5000);
        assert_eq!(decompressor_bytes(&b"1 1:1\n"[..]), 0);
    }
}
