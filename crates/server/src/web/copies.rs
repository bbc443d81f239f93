//! Lets the readers of a long answer share it, so that slow readers cannot each hold a copy.

use std::{
    io,
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use hyper::body::Bytes;
use rotamax_base::{ByteSize, Error, Result};

/// While this many copies are being read, a new reader gets the latest of them. A connection lasts
/// only a few seconds, so that copy is seldom much older.
const MAX_COPIES: usize = 2;
/// A copy is not shared once it is this old, or a chain of slow readers could keep it for ever.
const MAX_AGE: Duration = Duration::from_secs(10);
/// This much of a copy is part of what a node keeps for its process, so that a busy node can still
/// be watched. The rest takes a memory permit.
const FREE_BYTES: u64 = 2 << 20;

/// The copies of one answer that are still being read, oldest first.
#[derive(Default)]
pub(super) struct Copies(Mutex<Vec<Weak<Answer>>>);

struct Answer {
    bytes: Vec<u8>,
    made_at: Instant,
    _permit: Box<dyn Send + Sync>,
}

struct Reader(Arc<Answer>);

impl AsRef<[u8]> for Reader {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Copies {
    /// Returns the answer that `write` makes, or a recent one. `write` is first called only to
    /// measure the answer, and `reserve` is then asked for its memory.
    pub fn share<P: Send + Sync + 'static>(
        &self,
        write: impl Fn(&mut dyn io::Write) -> io::Result<()>,
        reserve: impl FnOnce(u64) -> Option<P>,
    ) -> Result<Bytes> {
        let mut copies = self.0.lock().unwrap();
        copies.retain(|copy| copy.strong_count() > 0);
        let latest = copies.last().and_then(Weak::upgrade);
        let latest = latest.filter(|copy| copy.made_at.elapsed() < MAX_AGE);
        if let Some(latest) = latest.clone().filter(|_| copies.len() >= MAX_COPIES) {
            return Ok(Bytes::from_owner(Reader(latest)));
        }
        let mut length = Length(0);
        write(&mut length)?;
        let answer = match reserve(length.0.saturating_sub(FREE_BYTES)) {
            Some(permit) => {
                let mut bytes = Vec::with_capacity(length.0 as usize);
                write(&mut bytes)?;
                let made_at = Instant::now();
                let answer = Arc::new(Answer { bytes, made_at, _permit: Box::new(permit) });
                copies.push(Arc::downgrade(&answer));
                answer
            }
            None => latest.ok_or_else(|| {
                Error::unavailable(format!(
                    "this node has no memory for a page of {} at the moment; try another node's",
                    ByteSize(length.0)
                ))
            })?,
        };
        Ok(Bytes::from_owner(Reader(answer)))
    }
}

/// Counts the bytes that are written to it.
struct Length(u64);

impl io::Write for Length {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn slow_readers_share_a_few_copies_which_count_against_the_memory() {
        let (copies, permits) = (Copies::default(), Arc::new(()));
        let read = |version: u8, has_memory: bool| {
            let reserve = |bytes| (bytes == 5 && has_memory).then(|| permits.clone());
            copies.share(|to| to.write_all(&vec![version; FREE_BYTES as usize + 5]), reserve)
        };
        let readers = Vec::from_iter((0..32).map(|version| read(version, true).unwrap()));
        assert_eq!(BTreeSet::from_iter(readers.iter().map(|it| it.as_ptr())).len(), MAX_COPIES);
        assert_eq!(Arc::strong_count(&permits), 1 + MAX_COPIES);
        drop(readers);
        assert_eq!(Arc::strong_count(&permits), 1);
        read(50, false).unwrap_err();
        assert_eq!(read(51, true).unwrap()[0], 51);
    }
}
