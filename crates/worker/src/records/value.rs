//! A record's value in memory, which a leader that is short of memory keeps compressed.

use std::{borrow::Cow, sync::Arc};

use rotamax_wire::record::StoredRecord;

/// A shorter value would gain little.
const COMPRESSED_FROM_BYTES: usize = 1 << 10;
/// This level needs the least memory of those that shorten hexadecimal digits.
const LEVEL: i32 = 1;

/// The bytes that etcd has under a key. It is cheap to clone.
#[derive(Clone)]
pub(crate) enum Value {
    Plain(Arc<[u8]>),
    /// With the length that it had.
    Compressed(Arc<[u8]>, usize),
}

impl Value {
    /// Compresses a long value. A list of objects shrinks to under a third.
    pub fn compressed(bytes: Vec<u8>) -> Self {
        let is_long = bytes.len() >= COMPRESSED_FROM_BYTES;
        match is_long.then(|| zstd::bulk::compress(&bytes, LEVEL)) {
            Some(Ok(compressed)) => Self::Compressed(compressed.into(), bytes.len()),
            _ => Self::Plain(bytes.into()),
        }
    }

    /// Its length in etcd.
    pub fn len(&self) -> usize {
        match self {
            Self::Plain(bytes) => bytes.len(),
            Self::Compressed(_, length) => *length,
        }
    }

    /// Its length in memory.
    pub fn held_bytes(&self) -> usize {
        let (Self::Plain(bytes) | Self::Compressed(bytes, _)) = self;
        bytes.len()
    }

    pub fn to_plain(&self) -> Arc<[u8]> {
        match self {
            Self::Plain(bytes) => bytes.clone(),
            Self::Compressed(..) => self.json().into(),
        }
    }
}

impl StoredRecord for Value {
    fn json(&self) -> Cow<'_, [u8]> {
        match self {
            Self::Plain(bytes) => Cow::Borrowed(bytes),
            Self::Compressed(bytes, length) => {
                zstd::bulk::decompress(bytes, *length).expect("this process compressed it").into()
            }
        }
    }
}
