//! Reads and unpacks the pages of one column, each within the size that its header states.
//!
//! The `parquet` crate allocates whatever a header says, and unpacks gzip and Brotli without any bound. These
//! checks run first, so that a few damaged bytes cannot take gigabytes.

use std::{
    io::{self, Cursor, Read},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parquet::{
    basic::Compression,
    column::page::{Page, PageReader},
    errors::{ParquetError, Result},
    file::{
        metadata::ColumnChunkMetaData,
        reader::{ChunkReader, Length},
        serialized_reader::SerializedPageReader,
    },
};
use rotamax_base::ByteSize;

use super::{failure, lz4, source::Source, thrift};

const LARGEST_PAGE_BYTES: u64 = 256 << 20;
/// A header is looked for in this many bytes, in turn. It is long only if it quotes long strings.
const HEADER_BYTES: [u64; 4] = [8 << 10, 128 << 10, 2 << 20, 32 << 20];
/// Brotli's decoder takes up to about this much besides its window, and reads this much at a time.
const BROTLI_TABLE_BYTES: u64 = 4 << 20;
const BROTLI_INPUT_BYTES: usize = 4 << 10;
const LARGEST_BROTLI_WINDOW_BYTES: u64 = 16 << 20;

/// Where the column's dictionary starts, if it has one. Some writers give an offset for a dictionary that is not
/// there, so the offset counts only if it is between the file's first bytes and the data.
pub fn dictionary_offset(chunk: &ColumnChunkMetaData) -> Option<i64> {
    let data = chunk.data_page_offset();
    // A column without any data page may have 0 for their offset.
    chunk.dictionary_page_offset().filter(|&it| it > 0 && (it < data || data == 0))
}

/// Where a column of a row group is stored.
pub fn range_of(chunk: &ColumnChunkMetaData) -> Range<u64> {
    let start = dictionary_offset(chunk).unwrap_or(chunk.data_page_offset());
    let [start, length] = [start, chunk.compressed_size()].map(|it| it.max(0).cast_unsigned());
    start..start + length
}

/// The size of the window that a Brotli stream declares in its first bits, as in section 9.1 of
/// RFC 7932. Returns `None` for the extension that allows up to a gigabyte.
fn brotli_window_bytes(packed: &[u8]) -> Option<u64> {
    let first = *packed.first()?;
    let bits = match (first & 1, first >> 1 & 7, first >> 4 & 7) {
        (0, ..) => 16,
        (_, 0, 0) => 17,
        (_, 0, 1) => return None,
        (_, 0, small) => 8 + small,
        (_, large, _) => 17 + large,
    };
    Some(1 << bits)
}

/// Gives out the unpacked pages of one column in one row group.
pub struct Unpacker {
    /// The crate's reader. It leaves gzip, Brotli and LZ4 pages as they are stored.
    pub stored: SerializedPageReader<ColumnBytes>,
    bytes: Arc<ColumnBytes>,
    /// The compression that is left to this type, if any is.
    compression: Option<Compression>,
}

impl Unpacker {
    pub fn open(source: &Source, chunk: &ColumnChunkMetaData, rows: i64) -> Result<Self> {
        let compression = Some(chunk.compression()).filter(|it| {
            matches!(it, Compression::GZIP(_) | Compression::BROTLI(_) | Compression::LZ4)
        });
        let chunk = (chunk.clone().into_builder())
            .set_compression(compression.map_or(chunk.compression(), |_| Compression::UNCOMPRESSED))
            .set_dictionary_page_offset(dictionary_offset(chunk))
            .build()?;
        let end = range_of(&chunk).end;
        let bytes =
            Arc::new(ColumnBytes { source: source.clone(), end, page_bytes: Arc::default() });
        let stored = SerializedPageReader::new(bytes.clone(), &chunk, rows.try_into()?, None)?;
        Ok(Self { stored, bytes, compression })
    }

    /// The unpacked size of the page whose header was read last.
    pub fn stated_bytes(&self) -> u64 {
        self.bytes.page_bytes.load(Relaxed)
    }

    /// The most that unpacking a page takes besides the page itself.
    pub fn decoder_bytes(&self) -> u64 {
        let is_brotli = matches!(self.compression, Some(Compression::BROTLI(_)));
        if is_brotli { LARGEST_BROTLI_WINDOW_BYTES + BROTLI_TABLE_BYTES } else { 0 }
    }

    pub fn next_page(&mut self) -> Result<Option<Page>> {
        let mut page = self.stored.get_next_page()?;
        match page.as_mut().filter(|_| self.compression.is_some()) {
            None | Some(Page::DataPageV2 { is_compressed: false, .. }) => {}
            Some(Page::DataPageV2 { buf, rep_levels_byte_len, def_levels_byte_len, .. }) => {
                *buf = self
                    .unpack(buf, *rep_levels_byte_len as usize + *def_levels_byte_len as usize)?;
            }
            Some(Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. }) => {
                *buf = self.unpack(buf, 0)?;
            }
        }
        Ok(page)
    }

    /// Unpacks a page whose first `plain_bytes` are not compressed.
    fn unpack(&self, stored: &[u8], plain_bytes: usize) -> Result<Bytes> {
        let size = self.bytes.page_bytes.load(Relaxed) as usize;
        let (plain, packed) = stored.split_at_checked(plain_bytes).ok_or_else(damaged)?;
        let mut page = Vec::with_capacity(size + 1);
        page.extend_from_slice(plain);
        if self.compression == Some(Compression::LZ4) && size > plain_bytes {
            self.bytes
                .source
                .tracker
                .ask_for_more((stored.len() + size) as u64 + lz4::decoder_bytes(packed))?;
            page.resize(size, 0);
            lz4::unpack(packed, &mut page[plain_bytes..]).ok_or_else(damaged)?;
        } else if let left @ 1.. = size.saturating_sub(plain_bytes) {
            let decoder: Box<dyn Read> = if matches!(self.compression, Some(Compression::GZIP(_))) {
                Box::new(flate2::bufread::MultiGzDecoder::new(packed))
            } else {
                let decoder_bytes =
                    brotli_window_bytes(packed).ok_or_else(damaged)? + BROTLI_TABLE_BYTES;
                self.bytes
                    .source
                    .tracker
                    .ask_for_more((stored.len() + size) as u64 + decoder_bytes)?;
                Box::new(brotli_decompressor::Decompressor::new(packed, BROTLI_INPUT_BYTES))
            };
            decoder.take(left as u64 + 1).read_to_end(&mut page)?;
        }
        if page.len() == size { Ok(page.into()) } else { Err(damaged()) }
    }
}

pub fn damaged() -> ParquetError {
    ParquetError::General("a page is damaged".into())
}

/// The file as the reader of one column sees it. That reads a header, and then the page after it.
#[derive(Clone)]
pub struct ColumnBytes {
    source: Source,
    /// Where the column ends, if the footer is right.
    end: u64,
    /// The unpacked size that the last header has stated.
    page_bytes: Arc<AtomicU64>,
}

impl Length for ColumnBytes {
    fn len(&self) -> u64 {
        self.source.len()
    }
}

impl ColumnBytes {
    /// Returns bytes that start with a whole header, and notes the size that it states.
    fn read_header(&self, start: u64) -> Result<Bytes> {
        // The bytes beyond the column have not been fetched, if it is in a bucket.
        let own_bytes = self.end.checked_sub(start).filter(|&it| it > 0);
        let shorter = own_bytes.filter(|&it| it < HEADER_BYTES[0]);
        for bytes in shorter.into_iter().chain(HEADER_BYTES) {
            let bytes = bytes.min(self.len().saturating_sub(start));
            let head = self.source.get_bytes(start, bytes as usize)?;
            match thrift::unpacked_page_bytes(&head) {
                Some(size @ ..=LARGEST_PAGE_BYTES) => {
                    self.page_bytes.store(size, Relaxed);
                    return Ok(head);
                }
                Some(_) => {
                    let problem =
                        format!("a page is damaged, or over {}", ByteSize(LARGEST_PAGE_BYTES));
                    return Err(ParquetError::General(problem));
                }
                None => {}
            }
        }
        Err(damaged())
    }
}

/// A page's header. It is fetched only when it is first read, because the crate also opens one at
/// the start of a page whose header it has already.
pub struct Header {
    column: ColumnBytes,
    start: u64,
    bytes: Option<Cursor<Bytes>>,
}

impl Read for Header {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.bytes.is_none() {
            let bytes = self.column.read_header(self.start);
            self.bytes = Some(Cursor::new(bytes.map_err(|it| io::Error::other(failure(it)))?));
        }
        self.bytes.as_mut().expect("it has been fetched").read(out)
    }
}

impl ChunkReader for ColumnBytes {
    type T = Header;

    fn get_read(&self, start: u64) -> Result<Header> {
        Ok(Header { column: self.clone(), start, bytes: None })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        // The page is held packed and unpacked at once, in addition to the page that it replaces.
        let (tracker, page_bytes) = (&self.source.tracker, self.page_bytes.load(Relaxed));
        let stored = self.source.get_bytes(start, length)?;
        tracker.ask_for_more(length as u64 + page_bytes)?;
        Ok(stored)
    }
}
