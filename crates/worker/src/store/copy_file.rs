//! The file name of a copy. It holds everything that the store knows about the copy, so the store
//! needs no index.

use std::ops::Range;

use rotamax_wire::{Durability, Object, Pin, StoredCopy};

use super::pages;

/// A copy, and where its bytes are.
///
/// The name of a copy that has a file to itself is `HASH.NUMBER.KIND`, where the kind is `saved`,
/// `scratch` or `upload-KEY`. That of a copy in a pack is `HASH.NUMBER-PACK-OFFSET-BYTES.KIND`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyFile {
    /// The copy as the leader knows it.
    pub copy: StoredCopy,
    /// The number of the pack that it is in, if it shares a file with other copies.
    pub pack: Option<u64>,
    /// The offset of its first byte in its file.
    pub offset: u64,
}

impl CopyFile {
    /// Returns the part of the file that holds the object and its checksums.
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.copy.object.file_bytes())
    }

    /// Returns the copy's name in the node's folder.
    pub fn name(&self) -> String {
        let StoredCopy { number, object: Object { digest, bytes }, durability, pin } = self.copy;
        let kind = match (durability, pin) {
            (Durability::Scratch, _) => "scratch",
            (Durability::Fsynced, Pin::Upload(key)) => &format!("upload-{key:x}"),
            (Durability::Fsynced, _) => "saved",
        };
        match self.pack {
            Some(pack) => {
                format!("{digest}.{number:x}-{pack:x}-{:x}-{bytes:x}.{kind}", self.offset)
            }
            None => format!("{digest}.{number:x}.{kind}"),
        }
    }

    /// Returns the copy that a file of this name and size holds, or `None` for any other file.
    pub fn parse(name: &str, file_bytes: u64) -> Option<Self> {
        let hex = |text| u64::from_str_radix(text, 16).ok();
        let (digest, rest) = name.split_once('.')?;
        let (numbers, kind) = rest.split_once('.')?;
        let (durability, pin) = match kind {
            "scratch" => (Durability::Scratch, Pin::None),
            "saved" => (Durability::Fsynced, Pin::None),
            _ => (Durability::Fsynced, Pin::Upload(hex(kind.strip_prefix("upload-")?)?)),
        };
        let numbers: Vec<u64> = numbers.split('-').map(hex).collect::<Option<_>>()?;
        let (number, pack, offset, bytes) = match numbers[..] {
            [number] => (number, None, 0, pages::object_bytes(file_bytes)),
            [number, pack, offset, bytes] => (number, Some(pack), offset, bytes),
            _ => return None,
        };
        let object = Object { digest: digest.parse().ok()?, bytes };
        Some(Self { copy: StoredCopy { number, object, durability, pin }, pack, offset })
    }
}
