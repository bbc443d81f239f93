//! The traits through which a node limits a reader's memory, and gives it uploaded bytes.

use std::{io, sync::Arc};

use rotamax_base::Result;

/// Grants a reader the memory whose size depends on a file's contents: Parquet's footer and pages,
/// and the terms of a long text. The reader asks before it allocates, and stops if it is refused.
pub trait MemoryLimit: Send + Sync {
    /// Asks for enough memory to hold `bytes` bytes of the file in total.
    fn grow_to(&self, bytes: u64) -> Result<()>;

    /// Asks for enough memory to hold `bytes` bytes for the terms of one row, in addition to the
    /// file's.
    fn grow_terms_to(&self, bytes: u64) -> Result<()>;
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
