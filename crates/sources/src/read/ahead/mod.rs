//! Fetches the bytes of objects before their readers want them, so that a bucket is as fast as a disk.
//!
//! A [`queue`] knows which files a reader will open next, and an [`ObjectFile`] which of its ranges, called
//! *extents*, will be read next. The [`pool`] fetches those, dozens at a time, with memory that is spare.
//!
//! None of that can fail a reader or change its bytes. An extent is used only if its answer named the version
//! that was listed. If it was not fetched, for whatever reason, the reader makes requests of its own, and
//! only those have errors.

pub(crate) mod extents;
mod object_file;
pub(crate) mod pool;
pub(crate) mod queue;

pub(crate) use object_file::ObjectFile;
