//! A flat folder of immutable files. Every call may block.

use std::sync::Arc;

use rotamax_base::Result;

pub trait Disk: Send + Sync + 'static {
    /// Names and sizes of the finished files.
    fn list(&self) -> Result<Vec<(String, u64)>>;

    /// A file that has no name yet. It vanishes if it is dropped or the process dies.
    fn create(&self) -> Result<Box<dyn NewFile>>;

    /// Writes several small files, each given as its name and its bytes. The result is that of
    /// [`NewFile::finish`] for each, but the disk is waited for about once. After an error none of
    /// them exists.
    fn write_files(&self, files: &[(String, Vec<u8>)], durable: bool) -> Result<()>;

    fn open(&self, name: &str) -> Result<Arc<dyn OpenFile>>;

    fn remove(&self, name: &str) -> Result<()>;
}

pub trait NewFile: Send {
    fn append(&mut self, bytes: &[u8]) -> Result<()>;

    /// Names the file. If `durable`, both it and its name survive a power loss from here on.
    /// After an error the file does not exist: a failed fsync is never tried again.
    fn finish(self: Box<Self>, name: &str, durable: bool) -> Result<()>;
}

/// Stays readable after its file is removed.
pub trait OpenFile: Send + Sync {
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()>;
}
