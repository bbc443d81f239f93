//! A short account of the files that one machine sees, by which machines can tell whether they see the same.

use rotamax_base::{Digest, Hasher};
use serde::{Deserialize, Serialize};

use crate::Part;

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
    /// Describes these files.
    pub fn of<'a>(parts: impl IntoIterator<Item = &'a Part>) -> Self {
        let (mut files, mut looks, mut stamps) = (0, Hasher::default(), Hasher::default());
        let mut contents: Option<Hasher> = None;
        for part in parts {
            if let Some(digest) = part.contents {
                contents.get_or_insert_default().update(&digest.0);
            }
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
        Self { files, looks, stamps: stamps.finish(), contents: contents.map(|it| it.finish()) }
    }

    /// Whether the two have the same names and bytes. It is `None` until the contents of both are known,
    /// unless they are the very same files or plainly differ.
    pub fn has_same_bytes_as(&self, other: &Self) -> Option<bool> {
        match self.looks != other.looks || self.stamps == other.stamps {
            true => Some(self.looks == other.looks),
            false => Some(self.contents? == other.contents?),
        }
    }
}
