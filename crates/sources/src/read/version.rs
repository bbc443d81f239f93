//! Tells whether a file that has been opened is still the one that was listed.
//!
//! The pieces of a file are opened at different times, and perhaps on different machines. If the
//! file were replaced meanwhile, the rows would be a mix of two versions.

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

/// A file's sample is this many windows of this size, spread from its start to its end.
const WINDOWS: u64 = 4;
const WINDOW_BYTES: u64 = 4 << 10;

/// What identifies a file's contents, short of reading all of it.
///
/// The numbers are kept as bytes, so that the length of a message does not depend on them. A
/// simulated run could otherwise not be replayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    /// A hash of the size and of a sample of the bytes or, in S3, of the size and the ETag.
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
    /// When the version was taken, in nanoseconds since 1970.
    seen_at: [u8; 8],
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
            seen_at: now().to_le_bytes(),
        })
    }

    /// The version of an object in S3.
    pub(super) fn of_object(bytes: u64, e_tag: &str) -> Self {
        // Some stores quote the tag in a header, and not in a listing.
        let sample = xxh3_64_with_seed(e_tag.trim_matches('"').as_bytes(), bytes);
        Self { sample: sample.to_le_bytes(), ..Self::default() }
    }

    /// Bytes that are the same in two versions only if nothing was done to the file in between.
    pub fn stamp(&self) -> [[u8; 8]; 4] {
        [self.sample, self.modified, self.changed, self.inode]
    }

    /// Whether the two have the same size and the same sample.
    pub fn looks_like(&self, other: &Self) -> bool {
        self.sample == other.sample
    }

    /// Whether `later` is of the same inode, and something has been done to that in between.
    pub(super) fn was_touched_before(&self, later: &Self) -> bool {
        self.inode == later.inode && self.changed != later.changed
    }

    /// Whether `found`, which is the version of the file at `path` with this `metadata`, is this
    /// version.
    ///
    /// Some file systems number their inodes afresh, and `may_be_copy` says that this machine may
    /// have its own copy of the file, with its own time. Neither can be the result of a change if
    /// the system has noted none since this version was taken.
    pub(super) fn matches(
        &self,
        found: &Self,
        path: &Path,
        metadata: &Metadata,
        may_be_copy: bool,
    ) -> bool {
        let seen_at = i64::from_le_bytes(self.seen_at);
        let is_older = || changed_at(metadata) < seen_at && !was_switched(path, seen_at);
        self.looks_like(found)
            && (self.modified == found.modified || (may_be_copy && is_older()))
            && (self.inode == found.inode || is_older())
    }
}

/// Whether a link on the path was made, or a folder on it was renamed, at or after `time`. The path
/// may then lead to other files, however old they are.
fn was_switched(path: &Path, time: i64) -> bool {
    // The links under `/proc` get their times when they are first looked at.
    let steps = path.ancestors().filter(|step| !step.starts_with("/proc"));
    steps.filter_map(|step| step.symlink_metadata().ok()).any(|step| {
        // A new entry gives a folder both times alike, and renaming the folder changes only one.
        changed_at(&step) >= time && (step.is_symlink() || changed_at(&step) != modified_at(&step))
    })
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
