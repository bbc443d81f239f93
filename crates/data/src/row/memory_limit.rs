//! What a parser is given by a host that keeps count of its memory and its disk.

use std::{io, sync::Arc};

use rotamax_base::Result;

/// Memory for what only a file's contents give the size of: Parquet's footer and pages, and the
/// terms of a long text.
pub trait MemoryLimit: Send + Sync {
    /// The reader is about to hold this much of the file. An error stops it first.
    fn grow_to(&self, bytes: u64) -> Result<()>;

    /// The same for the terms of one row, which are held beside that.
    fn grow_terms_to(&self, bytes: u64) -> Result<()>;
}

/// What [`crate::Piece::open`] gave on another machine, kept where it can be read in any order.
pub trait StoredBytes: Send + Sync {
    fn bytes(&self) -> u64;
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

/// Reads stored bytes from the start.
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
