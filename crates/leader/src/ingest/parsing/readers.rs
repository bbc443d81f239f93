//! Limits how many pieces the whole cluster reads from buckets at once.
//!
//! A node narrows its own requests when answers come late, but a thousand nodes that begin together bury a small store
//! before the first answer. Their requests then time out, and are sent again while the store still works on them. So, as
//! in TCP, the readers double while the store keeps up, and halve when it does not (journal/crowd-on-machines.md).

use std::time::Duration;

const FEWEST: usize = 32;
const FIRST: usize = 128;

/// How many pieces may be read at once.
pub(super) struct ReaderWindow {
    size: usize,
    /// The readings that began before this have had their effect on the size.
    halved_at: Option<Duration>,
}

impl Default for ReaderWindow {
    fn default() -> Self {
        Self { size: FIRST, halved_at: None }
    }
}

impl ReaderWindow {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn has_room(&self, readers: usize) -> bool {
        readers < self.size
    }

    /// Notes the end of a reading, which was one of this many `readers`.
    pub fn note_end(&mut self, [began, now]: [Duration; 2], readers: usize, was_store_slow: bool) {
        if !was_store_slow {
            // A window that is not used shows nothing about the store.
            self.size += usize::from(2 * readers > self.size);
        } else if self.halved_at.is_none_or(|at| at <= began) {
            (self.size, self.halved_at) = ((self.size.min(readers) / 2).max(FEWEST), Some(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The readers in each round, on 1,024 nodes, of a store that is slow with more than `capacity`.
    fn rounds(capacity: usize) -> [usize; 6] {
        let mut window = ReaderWindow::default();
        [0, 1, 2, 3, 4, 5].map(|round| {
            let readers = (0..1024).take_while(|&it| window.has_room(it)).count();
            let times = [round, round + 1].map(Duration::from_secs);
            (0..readers).for_each(|_| window.note_end(times, readers, readers > capacity));
            readers
        })
    }

    #[test]
    fn the_readers_follow_what_the_store_can_serve() {
        assert_eq!(rounds(usize::MAX), [128, 256, 512, 1024, 1024, 1024]);
        assert_eq!(rounds(300), [128, 256, 512, 256, 512, 256]);
        assert_eq!(rounds(0), [128, 64, 32, 32, 32, 32]);
    }
}
