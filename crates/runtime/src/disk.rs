//! A flat folder of files that are written once. Every call may block.

use std::{ops::Range, sync::Arc};

use rotamax_base::Result;

pub trait Disk: Send + Sync + 'static {
    /// Names and sizes of the finished files.
    fn list(&self) -> Result<Vec<(String, u64)>>;

    /// A file that has no name yet. It vanishes if it is dropped or the process dies.
    fn create(&self) -> Result<Box<dyn NewFile>>;

    fn open(&self, name: &str) -> Result<Arc<dyn OpenFile>>;

    /// Removes one name. A power loss may bring it back, until [`Self::sync_removals`] is called.
    fn remove(&self, name: &str) -> Result<()>;

    /// Whether a file can have several names, and holes can be punched in it.
    fn supports_packs(&self) -> bool;

    /// Makes every removal so far survive a power loss.
    fn sync_removals(&self) -> Result<()>;

    /// Frees the disk of these parts of a file, whose bytes are undefined from then on, even to a
    /// reader that has it open. The file's size and its other bytes stay as they are.
    fn punch_holes(&self, name: &str, ranges: &[Range<u64>]) -> Result<()>;
}

pub trait NewFile: Send {
    fn append(&mut self, bytes: &[u8]) -> Result<()>;

    /// Names the file. If `durable`, both it and its name survive a power loss from here on.
    /// After an error the file does not exist: a failed fsync is never tried again.
    fn finish(self: Box<Self>, name: &str, durable: bool) -> Result<()> {
        self.finish_linked(&[name.to_owned()], durable)
    }

    /// Like [`Self::finish`], but gives the file each of these names, as hard links. A crash in the
    /// meantime may leave it with only some of them.
    fn finish_linked(self: Box<Self>, names: &[String], durable: bool) -> Result<()>;
}

/// Stays readable after its file is removed.
pub trait OpenFile: Send + Sync {
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()>;
}
