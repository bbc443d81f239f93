//! A file that stays open so that it outlasts its name, where that can harm nothing else.

use std::{
    fs::File,
    path::Path,
    sync::atomic::{AtomicUsize, Ordering},
};

/// A process holds at most this many, which is a quarter of the usual limit on its open files.
const MOST_HELD: usize = 256;
/// The magic numbers of NFS, FUSE and two kinds of SMB. There an open file keeps its folder from being
/// removed, so it could make the next writer of the model fail.
const UNSUITABLE_FILE_SYSTEMS: [u32; 4] = [0x6969, 0x6573_5546, 0xff53_4d42, 0xfe53_4d42];

static HELD: AtomicUsize = AtomicUsize::new(0);

/// An open file that counts towards [`MOST_HELD`].
#[derive(Debug)]
pub(super) struct HeldFile(File);

impl HeldFile {
    /// Returns `None` if the file cannot be opened, or should not stay open.
    pub fn open(path: &Path) -> Option<Self> {
        let file = File::open(path).ok()?;
        if UNSUITABLE_FILE_SYSTEMS.contains(&(rustix::fs::fstatfs(&file).ok()?.f_type as u32)) {
            return None;
        }
        let held = Self(file);
        (HELD.fetch_add(1, Ordering::Relaxed) < MOST_HELD).then_some(held)
    }

    pub fn file(&self) -> &File {
        &self.0
    }
}

impl Drop for HeldFile {
    fn drop(&mut self) {
        HELD.fetch_sub(1, Ordering::Relaxed);
    }
}
