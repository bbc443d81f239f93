//! Reads a stored class block front to back, in little memory however large the block is.

use rotamax_base::{Buffer, Result};
use rotamax_kernel::LANES;

use crate::{
    ClassBlock, FeatureWeights,
    encoding::{RowReader, max_row_bytes},
};

/// Reads a stored class block a piece at a time. `R` is a function that fills a buffer with the
/// block's bytes from a given offset.
pub struct BlockStream<R> {
    source: Source<R>,
    front: ClassBlock,
}

struct Source<R> {
    read_at: R,
    /// The part of the block that has not been read.
    unread: std::ops::Range<u64>,
    /// Bytes that have been read and not yet used.
    held: Vec<u8>,
}

/// A [`BlockStream`] reads this many bytes at once.
pub const STREAM_PIECE_BYTES: usize = 128 << 10;

impl<R: FnMut(u64, &mut [u8]) -> Result<()>> BlockStream<R> {
    /// Reads the header of a block that has this many bytes.
    pub fn open(bytes: u64, read_at: R) -> Result<Self> {
        Self::open_within(bytes, read_at, |_| Ok(()))
    }

    /// Like [`Self::open`], for bytes that are not trusted. Once the header has been checked,
    /// `reserve` is told how much memory the [front](Self::front) will take, and may refuse it.
    pub fn open_within(
        bytes: u64,
        read_at: R,
        reserve: impl FnOnce(usize) -> Result<()>,
    ) -> Result<Self> {
        let mut source = Source { read_at, unread: 0..bytes, held: Vec::new() };
        source.read_piece()?;
        let front_bytes = ClassBlock::front_bytes(&source.held, bytes)?;
        reserve(front_bytes)?;
        let (mut front, held) = (Buffer::zeroed(front_bytes), source.held.len().min(front_bytes));
        front[..held].copy_from_slice(&source.held[..held]);
        source.held.drain(..held);
        if held < front_bytes {
            (source.read_at)(held as u64, &mut front[held..])?;
            source.unread.start = front_bytes as u64;
        }
        Ok(Self { source, front: ClassBlock::from_buffer(front)? })
    }

    /// The block without its rows of sparse weights.
    pub fn front(&self) -> &ClassBlock {
        &self.front
    }

    /// Like [`ClassBlock::visit_rows`], but skips the rows whose feature is not `wanted`, which is
    /// several times faster than reading them. Returns [`Self::front`].
    pub fn visit_rows(
        mut self,
        mut wanted: impl FnMut(u32) -> bool,
        mut visit: impl FnMut(FeatureWeights),
    ) -> Result<ClassBlock> {
        let (mut rows, mut next_feature) = (self.front.row_visitor(), 0);
        loop {
            // A row that starts this near the end of the piece may go on in the next.
            let is_last = self.source.unread.is_empty();
            let spare = if is_last { 0 } else { max_row_bytes(LANES) as usize };
            let mut reader =
                RowReader::resume(&self.source.held, next_feature, self.front.sparse_features());
            while reader.bytes_left() > spare {
                if wanted(reader.peek()?) {
                    rows.visit_next(&mut reader, &mut visit)?;
                } else {
                    reader.skip()?;
                }
            }
            if is_last {
                for row in self.front.vector_rows().filter(|row| wanted(row.feature)) {
                    rows.check(row.multiples)?;
                    visit(row);
                }
                return Ok(self.front);
            }
            next_feature = reader.next_feature();
            let used = self.source.held.len() - reader.bytes_left();
            self.source.held.drain(..used);
            self.source.read_piece()?;
        }
    }
}

impl<R: FnMut(u64, &mut [u8]) -> Result<()>> Source<R> {
    fn read_piece(&mut self) -> Result<()> {
        let (start, held) = (self.unread.start, self.held.len());
        let count = (self.unread.end - start).min(STREAM_PIECE_BYTES as u64);
        self.unread.start += count;
        self.held.resize(held + count as usize, 0);
        (self.read_at)(start, &mut self.held[held..])
    }
}
