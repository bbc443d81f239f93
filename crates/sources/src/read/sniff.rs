//! Turns a file's stored bytes into lines of UTF-8, and says what its name and its start show of its
//! format, whatever the options are.

use std::{
    cmp::Ordering,
    io::{self, Cursor, Read},
    sync::Arc,
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use rotamax_base::Result;

use super::{
    compression::{Compression, compression, decompress, unread_compression},
    fasttext::LABEL_PREFIX,
    json_lines::is_json,
    libsvm,
    lines::{BYTE_ORDER_MARK, ReturnsAsLineFeeds, first_line_ends_in_return, without_ending},
    read_error, rows_file,
    store::Stream,
    table::{Header, may_be_title},
};
use crate::{Format, MemoryLimit, ReadOptions, support::file_name::extension};

/// The format is detected from this many bytes at the start of a file.
pub(super) const HEAD_BYTES: usize = 16 << 10;
/// If those bytes have no line feed, or could all be comments, up to this many are looked at.
const LONG_HEAD_BYTES: usize = 1 << 20;
/// A file's only line feed is taken for an editor's addition if it ends a file that has more
/// carriage returns than this.
const MOST_RETURNS_IN_ONE_LINE: usize = 16;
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
    /// Whether lines may stand above a header. Such a file is not cut.
    pub may_have_title: bool,
    pub is_utf16: bool,
    /// Whether it is a pipe of which only the first line has been waited for.
    pub is_interactive: bool,
}

impl Detected {
    /// A file that is stored as it is read, and certainly has this format.
    pub fn surely(format: Format) -> Self {
        Self { format, is_sure: true, is_cuttable: format != Format::Rows, ..Self::default() }
    }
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
    let is_plain = compression(name, &head).is_none()
        && unread_compression(name, &head).is_none()
        && !is_utf16(&head)
        && !has_return_endings(name, &head, false);
    let plain = is_plain.then(|| format(name, &head[..head.len().min(HEAD_BYTES)]));
    let stream = Box::new(Cursor::new(head).chain(stream));
    match plain {
        Some(detected) => Ok((stream, Detected { is_interactive: true, ..detected })),
        None => detect(name, stream, memory_limit),
    }
}

/// Detects the encoding, the line endings and the format of uncompressed bytes, of which `head` has been read.
fn detect_unpacked<'a>(
    name: &str,
    mut head: Vec<u8>,
    mut stream: Stream<'a>,
) -> io::Result<(Stream<'a>, Detected)> {
    if is_utf16(&head) {
        let stored = Cursor::new(head).chain(stream);
        let mut stream: Stream = Box::new(DecodeReaderBytesBuilder::new().build(stored));
        let (stream, detected) = detect_unpacked(name, read_head(&mut stream)?, stream)?;
        return Ok((stream, Detected { is_cuttable: false, is_utf16: true, ..detected }));
    }
    let mut detected = format(name, &head);
    if matches!(detected.format, Format::Parquet | Format::Rows) {
        detected.is_blank = head.is_empty();
        return Ok((Box::new(Cursor::new(head).chain(stream)), detected));
    }
    if let Some(codec) = unread_compression(name, &head) {
        let problem = format!(
            "the file is compressed with {codec}, and only gzip, zstd and bzip2 are unpacked"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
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

/// Whether a file starts with a byte order mark of UTF-16.
fn is_utf16(head: &[u8]) -> bool {
    matches!(head, [0xff, 0xfe, _, ..] | [0xfe, 0xff, _, ..])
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

/// The format that a file's extension states, if it states one.
pub fn format_by_name(name: &str) -> Option<Format> {
    match extension(name) {
        "parquet" => Some(Format::Parquet),
        "csv" => Some(Format::Csv),
        "jsonl" | "ndjson" | "json" => Some(Format::Jsonl),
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
    let first = first_line(head);
    let by_first_line = || match makes_a_table(name, first) {
        true => Some(Format::Csv),
        false => is_json(first).then_some(Format::Jsonl),
    };
    let mut detected =
        match format_by_name(name).or_else(by_first_line).unwrap_or_else(|| line_format(head)) {
            Format::Auto if extension(name) == "tsv" => Detected::surely(Format::Tsv),
            Format::Auto => {
                let format = if may_be_text_with_hashes(head) { Format::Tsv } else { Format::Auto };
                Detected { is_sure: false, ..Detected::surely(format) }
            }
            seen => Detected::surely(seen),
        };
    if matches!(detected.format, Format::Auto | Format::Tsv | Format::Csv) && may_be_title(first) {
        let is_header = |line| {
            Header::of_line(name, without_ending(line), &ReadOptions::default())
                .is_ok_and(|it| it.makes_a_table() || it.is_of_raw_text())
        };
        if head.split(|&byte| byte == b'\n').any(is_header) {
            detected = Detected::surely(Format::Csv);
        }
        // A later piece would be given the title in place of the header.
        detected.may_have_title = detected.format != Format::Auto;
        detected.is_cuttable = !detected.may_have_title;
    }
    detected
}

fn first_line(head: &[u8]) -> &[u8] {
    without_ending(head.split(|&byte| byte == b'\n').next().unwrap_or_default())
}

/// Whether the line is the header of a table that has the columns `label` and `text`.
fn makes_a_table(name: &str, line: &[u8]) -> bool {
    Header::of_line(name, line, &ReadOptions::default()).is_ok_and(|it| it.makes_a_table())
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
