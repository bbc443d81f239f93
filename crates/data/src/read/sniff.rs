//! Detects a file's compression and format from its name and its first bytes.

use std::{
    cmp::Ordering,
    io::{self, BufReader, Cursor, Read},
};

use rotamax_base::Result;

use super::{libsvm, lines::BYTE_ORDER_MARK, read_error, rows_file, text::LABEL_PREFIX};
use crate::{
    Format,
    read::{
        s3,
        store::{self, Stream},
    },
    support::file_name::extension,
};

/// The format is detected from this many bytes at the start of a file.
const HEAD_BYTES: u64 = 16 << 10;
const COMPRESSED_BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
enum Compression {
    Gzip,
    Zstd,
    Bzip2,
}

/// Returns the format of a file, if one can start reading it in the middle.
pub fn cuttable(name: &str) -> Result<Option<Format>> {
    // In S3 the extension decides where it can. Reading the start of an object costs two requests,
    // and there may be thousands of objects.
    match name.rsplit('.').next().filter(|_| s3::is_address(name)) {
        Some("gz" | "zst" | "bz2") => return Ok(None),
        Some("parquet") => return Ok(Some(Format::Parquet)),
        Some("svm") => return Ok(Some(Format::Libsvm)),
        _ => {}
    }
    Ok(plain_format(name, store::open(name, 0)?)?.filter(|&seen| seen != Format::Rows))
}

/// Returns the file's format, or `None` if it is compressed.
pub fn plain_format(name: &str, mut stream: Stream) -> Result<Option<Format>> {
    let head = read_head(&mut stream).map_err(|e| read_error(e).at(name))?;
    Ok(compression(name, &head).is_none().then(|| format(name, &head)))
}

/// Returns a stream of the file's bytes, decompressed, and their format.
pub fn detect<'a>(name: &str, mut stream: Stream<'a>) -> io::Result<(Stream<'a>, Format)> {
    let mut head = read_head(&mut stream)?;
    if let Some(compression) = compression(name, &head) {
        stream = decompress(compression, Box::new(Cursor::new(head).chain(stream)))?;
        head = read_head(&mut stream)?;
    }
    let format = format(name, &head);
    Ok((Box::new(Cursor::new(head).chain(stream)), format))
}

/// Like [`detect`], but reads no more than the first line of plain text. The writer of a pipe may
/// wait for an answer before it sends a second line.
pub fn detect_in_pipe<'a>(name: &str, mut stream: Stream<'a>) -> io::Result<(Stream<'a>, Format)> {
    let (mut head, mut filled) = (vec![0; HEAD_BYTES as usize], 0);
    while filled < head.len() && !head[..filled].contains(&b'\n') {
        match stream.read(&mut head[filled..]) {
            Ok(0) => break,
            Ok(count) => filled += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    head.truncate(filled);
    let plain = compression(name, &head).is_none().then(|| format(name, &head));
    let stream = Box::new(Cursor::new(head).chain(stream));
    match plain {
        Some(format) => Ok((stream, format)),
        None => detect(name, stream),
    }
}

/// Returns the memory that decompressing this stream takes. A zstd frame states the size of its
/// window, which `zstd --long` can make larger than a small node's memory.
pub fn decompressor_bytes(stored: impl Read) -> u64 {
    let mut head = Vec::new();
    // An error is ignored here, because the parser will meet it again and report it.
    let _ = stored.take(18).read_to_end(&mut head);
    match head[..] {
        [0x28, 0xb5, 0x2f, 0xfd, flags, ..] if flags & 0x20 != 0 => {
            zstd::zstd_safe::get_frame_content_size(&head).ok().flatten().unwrap_or(0)
        }
        [0x28, 0xb5, 0x2f, 0xfd, _, window, ..] => {
            (8 + u64::from(window & 7)) << (7 + (window >> 3))
        }
        [b'B', b'Z', b'h', ..] => 4 << 20,
        _ => 0,
    }
}

/// Decompresses lines from the middle of a file, if their sender has compressed them.
pub fn decompress_lines(mut stream: Stream) -> io::Result<Stream> {
    let head = read_head(&mut stream)?;
    let is_compressed = matches!(compression("", &head), Some(Compression::Zstd));
    let stream = Box::new(Cursor::new(head).chain(stream));
    if is_compressed { decompress(Compression::Zstd, stream) } else { Ok(stream) }
}

fn read_head(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    stream.take(HEAD_BYTES).read_to_end(&mut head)?;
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

/// Detects the format of an uncompressed file: by its magic number, its extension or its lines, in
/// that order.
fn format(name: &str, head: &[u8]) -> Format {
    // A label may start with `PAR1` too, but would not go on with the header of a Thrift field.
    if head.strip_prefix(b"PAR1").and_then(|rest| rest.first()).is_some_and(|&byte| byte == 0x15) {
        return Format::Parquet;
    }
    if head.starts_with(rows_file::MAGIC_PREFIX) {
        return Format::Rows;
    }
    let extension = extension(name);
    match extension {
        "parquet" => return Format::Parquet,
        "csv" => return Format::Csv,
        "svm" | "libsvm" | "svmlight" => return Format::Libsvm,
        _ => {}
    }
    match line_format(head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head)) {
        Format::Auto if extension == "tsv" => Format::Tsv,
        seen => seen,
    }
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

fn decompress(compression: Compression, stream: Stream) -> io::Result<Stream> {
    let stream = BufReader::with_capacity(COMPRESSED_BUFFER_BYTES, Stored(stream));
    Ok(match compression {
        Compression::Gzip => {
            Box::new(Decoded(flate2::bufread::MultiGzDecoder::new(stream), "gzip"))
        }
        Compression::Bzip2 => {
            Box::new(Decoded(bzip2::bufread::MultiBzDecoder::new(stream), "bzip2"))
        }
        Compression::Zstd => Box::new(Decoded(zstd::Decoder::with_buffer(stream)?, "zstd")),
    })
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
                // The zstd library gives no error code for this case, only these words.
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
