//! Records that are too long for one etcd value.
//!
//! etcd refuses a request of over 1.5 MiB, and some records grow with a job's data. So a long
//! record is cut into *pages*, each under a key of its own, and the record's own key holds a short
//! reference to them. The pages are written first, and mean nothing until the reference is. So a
//! long record still changes in one transaction.

use std::fmt::Display;

use rotamax_base::{Digest, Error, Result};
use serde::{Deserialize, Serialize};

use crate::record::Key;

/// No value in etcd is longer than this, so any five fit in one request.
pub const MAX_VALUE_BYTES: usize = 256 << 10;

/// The reference to one long record's pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pages {
    /// A hash of the record's key and value, so that a new value never overwrites an old one's
    /// pages.
    pages_of: u64,
    count: u32,
}

impl Pages {
    /// The reference for this value, or `None` if the value is short enough to be stored as it is.
    pub fn for_value(key: &impl Display, value: &[u8]) -> Option<Self> {
        (value.len() > MAX_VALUE_BYTES).then(|| {
            let name = format!("{key} {}", Digest::of(value));
            let hash = Digest::of(name.as_bytes()).0;
            let pages_of = u64::from_le_bytes(*hash.first_chunk().expect("a digest has 32 bytes"));
            Self { pages_of, count: value.len().div_ceil(MAX_VALUE_BYTES) as u32 }
        })
    }

    /// The reference that a stored value is, or `None` if the value is the record itself.
    pub fn referred_to_by(stored: &[u8]) -> Option<Self> {
        stored.starts_with(br#"{"pages_of":"#).then(|| serde_json::from_slice(stored).ok())?
    }

    /// The keys of the pages, in order.
    pub fn keys(self) -> impl Iterator<Item = Key> {
        (0..self.count).map(move |page| Key::Page(self.pages_of, page))
    }

    /// Puts the record together again. `read` gives the value that is stored under a key.
    pub fn join(self, mut read: impl FnMut(&Key) -> Option<Vec<u8>>) -> Result<Vec<u8>> {
        let mut value = Vec::new();
        for key in self.keys() {
            value.extend(read(&key).ok_or_else(|| {
                Error::damaged("this page of a long record is missing from etcd").at(key)
            })?);
        }
        Ok(value)
    }
}
