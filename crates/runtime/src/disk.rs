//! A node's disk, as one folder of files that are written once and never appended to again.

use std::{ops::Range, sync::Arc};

use rotamax_base::Result;

/// The folder in which a node stores its files. Every method may block, so call them through
/// [`Runtime::spawn_blocking`](crate::Runtime::spawn_blocking) or a wrapper of it.
pub trait Disk: Send + Sync + 'static {
    /// Returns the name and the size in bytes of each finished file. It fails rather than leave one
    /// out.
    fn list(&self) -> Result<Vec<(String, u64)>>;

    /// Starts a file that has no name yet. It vanishes if it is dropped unfinished, or if the
    /// process dies.
    fn create(&self) -> Result<Box<dyn NewFile>>;

    /// Opens a finished file for reading.
    fn open(&self, name: &str) -> Result<Arc<dyn OpenFile>>;

    /// Removes one name. A power loss may bring it back, until [`Self::sync_removals`] is called.
    fn remove(&self, name: &str) -> Result<()>;

    /// Returns whether the file system has hard links and can punch holes. Packs, the files that
    /// several small copies share, need both.
    fn supports_packs(&self) -> bool;

    /// Makes every removal so far survive a power loss.
    fn sync_removals(&self) -> Result<()>;

    /// Frees the disk space under these byte ranges of a file. Their contents are undefined from
    /// then on, even to a reader that has it open. The file's size and its other bytes stay as they
    /// are.
    fn punch_holes(&self, name: &str, ranges: &[Range<u64>]) -> Result<()>;
}

/// A file that is being written. Nobody can see it until it is finished.
pub trait NewFile: Send {
    /// Writes `bytes` at the end of the file.
    fn append(&mut self, bytes: &[u8]) -> Result<()>;

    /// Like [`Self::append`], for many bytes that will not be read soon. They bypass the operating
    /// system's cache if they can, which saves it from finding, clearing and filling pages for them.
    fn append_uncached(&mut self, bytes: &[u8]) -> Result<()> {
        self.append(bytes)
    }

    /// Names the file. If `durable`, both it and its name survive a power loss from here on.
    /// After an error the file does not exist: a failed fsync is never tried again.
    fn finish(self: Box<Self>, name: &str, durable: bool) -> Result<()> {
        self.finish_linked(&[name.to_owned()], durable)
    }

    /// Like [`Self::finish`], but gives the file each of these names, as hard links. A crash in the
    /// meantime may leave it with only some of them.
    fn finish_linked(self: Box<Self>, names: &[String], durable: bool) -> Result<()>;
}

/// A file that is open for reading. It stays readable after its name is removed.
pub trait OpenFile: Send + Sync {
    /// Fills `into` with the bytes that start at `offset`. The error is of the kind `Damaged` only
    /// if the file is too short. Any other error says nothing about the file's contents.
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()>;
}
