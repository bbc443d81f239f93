//! A short account of the files that one machine sees, by which machines can tell whether they see the same.

use std::io::Read;

use rotamax_base::{Digest, Hasher, Result};
use serde::{Deserialize, Serialize};

use super::read_error;
use crate::{FileAccess, Part, cut_pieces};

/// Describes the files of one listing, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// How many there are.
    pub files: u64,
    /// A hash of their names, their sizes and samples of their bytes. Equal copies have the same.
    pub looks: Digest,
    /// A hash of that, and of their inodes and times. It is the same only for the very same files.
    pub stamps: Digest,
    /// A hash of all their bytes, if those have been read.
    pub contents: Option<Digest>,
}

impl Survey {
    /// The memory that [`Self::with_contents`] takes.
    pub const READING_BYTES: usize = 256 << 10;

    /// Describes these files without reading them.
    pub fn of<'a>(parts: impl IntoIterator<Item = &'a Part>) -> Self {
        let (mut files, mut looks, mut stamps) = (0, Hasher::default(), Hasher::default());
        for part in parts {
            let [sample, times_and_inode @ ..] = part.version.unwrap_or_default().stamp();
            looks
                .update(part.name.as_bytes())
                .update(&[0])
                .update(&part.bytes.to_le_bytes())
                .update(&sample);
            stamps.update(times_and_inode.as_flattened());
            files += 1;
        }
        let looks = looks.finish();
        stamps.update(&looks.0);
        Self { files, looks, stamps: stamps.finish(), contents: None }
    }

    /// Whether the two have the same names and bytes. It is `None` until the contents of both are known,
    /// unless they are the very same files or plainly differ.
    pub fn has_same_bytes_as(&self, other: &Self) -> Option<bool> {
        match self.looks != other.looks || self.stamps == other.stamps {
            true => Some(self.looks == other.looks),
            false => Some(self.contents? == other.contents?),
        }
    }

    /// Reads all the files, except for those in S3, which every machine sees alike.
    pub fn with_contents(parts: &[Part], access: FileAccess) -> Result<Self> {
        let (mut hasher, mut buffer) = (Hasher::default(), vec![0; Self::READING_BYTES]);
        for part in parts.chunks(1).filter(|part| !crate::is_s3_address(&part[0].name)) {
            let piece = cut_pieces(part, u64::MAX).remove(0);
            let file = piece.open_file_through(access)?;
            let mut stream = file.stream_from(0);
            let at_file = |error: rotamax_base::Error| error.at(&piece.name);
            while let count @ 1.. = stream.read(&mut buffer).map_err(read_error).map_err(at_file)? {
                hasher.update(&buffer[..count]);
            }
            file.check_unchanged().map_err(at_file)?;
        }
        Ok(Self { contents: Some(hasher.finish()), ..Self::of(parts) })
    }
}
