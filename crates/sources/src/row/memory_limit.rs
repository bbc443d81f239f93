//! The traits through which a reader's memory is limited, and a node gives it uploaded bytes.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
};

use rotamax_base::{ByteSize, Error, Result};

/// The things that a reader or a parser holds, whose size depends on a file's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holding {
    /// A decompressor's window.
    Window,
    /// Parquet's footer, its pages, and the values that have been decoded from them.
    Pages,
    /// A long line, and one copy of it.
    Line,
    /// The fields or the pairs into which a long line is split.
    Fields,
    /// The terms of one long row.
    Terms,
    /// The chunk that is being made, with its dictionary.
    Chunk,
    /// The summary of the rows so far, with room to finish it.
    Summary,
}

/// Grants a reader its memory. The reader asks before it allocates, and stops if it is refused.
pub trait MemoryLimit: Send + Sync {
    /// Asks for `holding` to have `bytes` bytes, in addition to all the others. Buffers keep their
    /// size, so a holding keeps the most that was ever asked for it.
    fn grow_to(&self, holding: Holding, bytes: u64) -> Result<()>;

    /// Whether the reader runs on the user's own machine. It may then make temporary files, and the
    /// name of its file means something on this disk.
    fn is_local(&self) -> bool {
        false
    }
}

/// A fixed amount of memory for one reader on the user's own machine.
pub struct LocalLimit {
    room_bytes: u64,
    holdings: Mutex<BTreeMap<Holding, u64>>,
}

impl LocalLimit {
    /// Makes a limit that grants `room_bytes` in all.
    pub fn new(room_bytes: u64) -> Arc<Self> {
        Arc::new(Self { room_bytes, holdings: Mutex::default() })
    }

    /// Whether the reader has been refused.
    pub fn is_exceeded(&self) -> bool {
        self.asked_bytes() > self.room_bytes
    }

    fn asked_bytes(&self) -> u64 {
        let holdings = self.holdings.lock().expect("no thread panicked");
        holdings.values().copied().fold(0, u64::saturating_add)
    }
}

impl MemoryLimit for LocalLimit {
    fn grow_to(&self, holding: Holding, bytes: u64) -> Result<()> {
        let mut holdings = self.holdings.lock().expect("no thread panicked");
        let held_bytes = holdings.entry(holding).or_default();
        *held_bytes = bytes.max(*held_bytes);
        drop(holdings);
        if !self.is_exceeded() {
            return Ok(());
        }
        Err(Error::no_capacity(format!(
            "reading the rows needs at least {} of memory, and there is {} to spare; raise --memory",
            ByteSize(self.asked_bytes()),
            ByteSize(self.room_bytes)
        )))
    }

    fn is_local(&self) -> bool {
        true
    }
}

/// Asks the limit for memory. Without a limit, a reader may take any amount.
pub fn ask(limit: Option<&Arc<dyn MemoryLimit>>, holding: Holding, bytes: usize) -> Result<()> {
    limit.map_or(Ok(()), |limit| limit.grow_to(holding, bytes as u64))
}

/// The bytes that [`crate::Piece::open`] gave on another machine, stored where they can be read in
/// any order.
pub trait StoredBytes: Send + Sync {
    /// The total number of bytes.
    fn bytes(&self) -> u64;
    /// Fills `into` with the bytes from `offset` on.
    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()>;
}

impl StoredBytes for Vec<u8> {
    fn bytes(&self) -> u64 {
        self.len() as u64
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        into.copy_from_slice(&self[offset as usize..][..into.len()]);
        Ok(())
    }
}

/// Reads stored bytes as a stream.
pub(crate) struct InOrder {
    pub stored: Arc<dyn StoredBytes>,
    pub position: u64,
}

impl io::Read for InOrder {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = (self.stored.bytes() - self.position).min(into.len() as u64);
        self.stored
            .read_at(self.position, &mut into[..count as usize])
            .map_err(io::Error::other)?;
        self.position += count;
        Ok(count as usize)
    }
}
