//! Tells whether a file that has been opened is still the one that was listed.
//!
//! The pieces of a file are opened at different times, and perhaps on different machines. If the
//! file were replaced meanwhile, the rows would be a mix of two versions. Times are only ever tested
//! for equality here, so it does not matter whose clock has set them.

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use rotamax_base::Error;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::view::FileView;

/// A file's sample is this many windows of this size, spread from its start to its end.
const WINDOWS: u64 = 4;
const WINDOW_BYTES: u64 = 4 << 10;

/// What identifies a file's contents, short of reading all of it.
///
/// The numbers are kept as bytes, so that the length of a message does not depend on them. A
/// simulated run could otherwise not be replayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileVersion {
    /// A hash of the size and of a sample of the bytes or, in S3, of the size and the ETag. It also covers
    /// the file's [`FileView`], if it has one.
    sample: [u8; 8],
    /// The time of the last write, in nanoseconds.
    modified: [u8; 8],
    /// The `ctime`, in nanoseconds. It also changes with the file's name and permissions, so a new
    /// one calls for a closer look and does not itself make another version.
    #[serde(default)]
    changed: [u8; 8],
    /// There is no device number beside it, because that differs between the machines that mount
    /// one file system.
    inode: [u8; 8],
}

impl FileVersion {
    /// The present version of a regular file.
    pub(super) fn of_file(file: &File, metadata: &Metadata) -> io::Result<Self> {
        let (mut sample, mut window) =
            (Xxh3::with_seed(metadata.len()), [0; WINDOW_BYTES as usize]);
        let window = &mut window[..metadata.len().min(WINDOW_BYTES) as usize];
        let last_start = metadata.len() - window.len() as u64;
        for number in 0..WINDOWS {
            match file.read_exact_at(window, last_start - last_start / (WINDOWS - 1) * number) {
                // The file is being shortened, so this version will match no other.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                other => other?,
            }
            sample.update(window);
        }
        Ok(Self {
            sample: sample.digest().to_le_bytes(),
            modified: modified_at(metadata).to_le_bytes(),
            changed: changed_at(metadata).to_le_bytes(),
            inode: metadata.ino().to_le_bytes(),
        })
    }

    /// The version of an object in S3.
    pub(super) fn of_object(bytes: u64, e_tag: &str) -> Self {
        // Some stores quote the tag in a header, and not in a listing.
        let sample = xxh3_64_with_seed(e_tag.trim_matches('"').as_bytes(), bytes);
        Self { sample: sample.to_le_bytes(), ..Self::default() }
    }

    /// Turns a file's own version into the one that it has in its table, or back.
    pub(super) fn toggle_view(self, view: Option<&FileView>) -> Self {
        let sample = u64::from_le_bytes(self.sample) ^ view.map_or(0, FileView::hash);
        Self { sample: sample.to_le_bytes(), ..self }
    }

    /// Bytes that are the same in two versions only if nothing was done to the file in between.
    pub fn stamp(&self) -> [[u8; 8]; 4] {
        [self.sample, self.modified, self.changed, self.inode]
    }

    /// The file's `ctime`, in nanoseconds.
    pub fn changed_at(&self) -> i64 {
        i64::from_le_bytes(self.changed)
    }

    /// Whether the two have the same size and the same sample.
    pub fn looks_like(&self, other: &Self) -> bool {
        self.sample == other.sample
    }

    /// Whether `later` is of the same inode, and something has been done to that in between.
    pub(super) fn was_touched_before(&self, later: &Self) -> bool {
        self.inode == later.inode && self.changed != later.changed
    }

    /// Whether `found` is this version. Some file systems number their inodes afresh, and then the
    /// `ctime` shows that it is the same file.
    pub(super) fn matches(&self, found: &Self) -> bool {
        self.looks_like(found)
            && self.modified == found.modified
            && (self.inode == found.inode || self.changed == found.changed)
    }

    /// A hash of all but the `ctime`.
    pub fn last_write(&self) -> u64 {
        xxh3_64_with_seed([self.sample, self.modified, self.inode].as_flattened(), 0)
    }

    fn key(&self) -> [u64; 2] {
        [self.last_write(), u64::from_le_bytes(self.changed)]
    }
}

/// The versions that one machine found when it looked at a job's files. If it has copies of its own, those
/// have other times and inodes than the listed files. It may read them in their place, for as long as
/// they are the very ones whose bytes were compared.
#[derive(Clone)]
pub struct OwnCopies(Arc<[[u64; 2]]>);

impl OwnCopies {
    /// Remembers these versions.
    pub fn of(versions: impl IntoIterator<Item = FileVersion>) -> Self {
        let mut keys = Vec::from_iter(versions.into_iter().map(|it| it.key()));
        keys.sort_unstable();
        Self(keys.into())
    }

    pub(super) fn contains(&self, found: &FileVersion) -> bool {
        self.0.binary_search(&found.key()).is_ok()
    }

    /// Whether each file is one of the `earlier` ones, though perhaps with other permissions or links.
    pub fn are_among(&self, earlier: &Self) -> bool {
        self.0.iter().all(|[file, _]| earlier.0.binary_search_by_key(file, |it| it[0]).is_ok())
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> u64 {
        size_of_val(&*self.0) as u64
    }
}

/// The error for a file that is no longer the one that was listed.
pub(super) fn changed_file() -> Error {
    Error::bad_input(
        "the file changed while it was being read; try again once nothing is writing to it",
    )
}

/// Returns the file's `ctime`, unless it is so recent that another write could get the same one.
pub(super) fn settled_change_time(metadata: &Metadata) -> Option<i64> {
    // Most file systems count in the kernel's ticks, and some in seconds.
    let tick = if metadata.ctime_nsec() == 0 { nanoseconds(2, 0) } else { 20_000_000 };
    Some(changed_at(metadata)).filter(|time| time.abs_diff(now()) > tick as u64)
}

fn now() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as i64
}

fn changed_at(metadata: &Metadata) -> i64 {
    nanoseconds(metadata.ctime(), metadata.ctime_nsec())
}

fn modified_at(metadata: &Metadata) -> i64 {
    nanoseconds(metadata.mtime(), metadata.mtime_nsec())
}

fn nanoseconds(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.wrapping_mul(1_000_000_000).wrapping_add(nanoseconds)
}
