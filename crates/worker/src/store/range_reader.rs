//! Reads many ranges of stored objects as one run of bytes.
//!
//! The shuffle asks each node for a few kilobytes of each of hundreds of objects. Joined end to
//! end, they cost one message and one trip to a disk thread for each full piece, and not for each
//! range.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use rotamax_base::{Digest, Result};

use super::{ObjectStore, Reader};

/// Ranges of bytes, each with the digest of the object that it is in.
pub(crate) type Ranges = Vec<(Digest, Range<u64>)>;

/// The ranges that are still to be read.
pub(super) struct RangeReader {
    store: Arc<ObjectStore>,
    ranges: VecDeque<(Digest, Range<u64>)>,
    bytes_left: u64,
    /// The object that was read last, which is kept open.
    open: Option<Reader>,
}

impl RangeReader {
    pub fn new(store: Arc<ObjectStore>, mut ranges: Ranges) -> Self {
        ranges.retain(|(_, range)| !range.is_empty());
        let lengths = ranges.iter().map(|(_, range)| range.end - range.start);
        let bytes_left = lengths.fold(0, u64::saturating_add);
        Self { store, ranges: ranges.into(), bytes_left, open: None }
    }

    pub fn bytes_left(&self) -> u64 {
        self.bytes_left
    }

    /// Whether the next `bytes` can be read without waiting for the disk.
    pub fn has_in_memory(&self, mut bytes: u64) -> bool {
        let is_needed = |(_, range): &&(Digest, Range<u64>)| {
            let before = bytes;
            bytes = bytes.saturating_sub(range.end - range.start);
            before > 0
        };
        self.ranges
            .iter()
            .take_while(is_needed)
            .all(|it| self.store.bytes_in_memory(it.0).is_some())
    }

    /// Fills `into` with the next bytes, and may block. `into` must not be longer than what is
    /// left.
    pub fn fill(&mut self, mut into: &mut [u8]) -> Result<()> {
        while !into.is_empty() {
            let (digest, range) = self.ranges.front_mut().expect("there are bytes left");
            let reader = match self.open.take() {
                Some(last) if last.object().digest == *digest => last,
                Some(last) => last.move_to(*digest)?,
                None => self.store.reader(*digest)?,
            };
            let length = (range.end - range.start).min(into.len() as u64);
            let part = into.split_off_mut(..length as usize).expect("it is long enough");
            reader.read_at(range.start, part)?;
            self.open = Some(reader);
            range.start += length;
            self.bytes_left -= length;
            if range.is_empty() {
                self.ranges.pop_front();
            }
        }
        Ok(())
    }
}
