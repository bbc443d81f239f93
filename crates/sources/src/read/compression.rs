//! Recognises gzip, zstd and bzip2, and unpacks them within a memory limit.

use std::{
    io::{self, BufRead, BufReader, Read},
    sync::Arc,
};

use flate2::bufread::GzDecoder;
use rotamax_base::Error;
use zstd::{
    stream::{
        raw::{self, InBuffer, Operation, OutBuffer},
        zio,
    },
    zstd_safe::WriteBuf,
};

use super::store::Stream;
use crate::{Holding, MemoryLimit, row::memory_limit::ask};

const COMPRESSED_BUFFER_BYTES: usize = 64 << 10;
/// The memory for bzip2's largest block.
const BZIP2_BYTES: usize = 4 << 20;
/// The header of a zstd frame has at most this many bytes.
const FRAME_HEADER_BYTES: usize = 18;
/// The zstd library refuses a frame with a larger window.
const LARGEST_WINDOW_BYTES: u64 = (128 << 20) + 1;

#[derive(Clone, Copy)]
pub(super) enum Compression {
    Gzip,
    Zstd,
    Bzip2,
}

/// Detects the compression of a file that starts with `head`, by its magic number.
pub(super) fn compression(name: &str, head: &[u8]) -> Option<Compression> {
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

/// The compression, if it is one that is not unpacked, of a file that starts with `head`. Hadoop's codecs
/// have no magic numbers, so only a file's name shows them.
pub(super) fn unread_compression<'a>(name: &'a str, head: &[u8]) -> Option<&'a str> {
    match (head, name.rsplit_once('.').map(|(_, extension)| extension)) {
        ([0xfd, b'7', b'z', b'X', b'Z', 0, ..], _) => Some("xz"),
        ([b'P', b'K', 3, 4, ..], _) => Some("zip"),
        (_, it @ Some("7z" | "br" | "deflate" | "lz4" | "lzma" | "lzo" | "snappy")) => {
            let is_binary = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
            it.filter(|_| head.iter().any(is_binary))
        }
        _ => None,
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

pub(super) fn decompress(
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
