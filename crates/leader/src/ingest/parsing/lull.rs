//! Finds the last readings of a bucket that are stuck, so that other nodes repeat them.
//!
//! While a store is busy, a piece mostly waits for the others, so its time says little. Once nearly all have ended, the
//! store could serve a new reader at full speed. A piece that then takes longer than a whole new reading has probably met
//! a connection that hangs (journal/long-requests.md).

use std::time::Duration;

/// The store is idle once it has no more than one in so many of its readers left.
const SHARE_OF_READERS: usize = 8;

/// Whether the store has fallen idle, and how quick it can be.
#[derive(Default)]
pub(super) struct Lull {
    most_readers: usize,
    since: Option<Duration>,
    least_seconds_per_byte: Option<f64>,
}

impl Lull {
    /// Notes how many pieces are being read, of the `window` that may be.
    pub fn note_readers(&mut self, now: Duration, readers: usize, window: usize) {
        self.most_readers = self.most_readers.max(readers).min(window);
        let is_idle = readers <= self.most_readers.div_ceil(SHARE_OF_READERS);
        self.since = is_idle.then(|| self.since.unwrap_or(now));
    }

    /// Notes that a piece of `bytes` has been read in this time.
    pub fn note_piece(&mut self, time: Duration, bytes: u64) {
        let pace = time.as_secs_f64() / bytes.max(1) as f64;
        self.least_seconds_per_byte = Some(self.least_seconds_per_byte.unwrap_or(pace).min(pace));
    }

    /// Whether a piece of `bytes` has had the store to itself for longer than a new reading needs, by this `slack`.
    pub fn has_outlasted(&self, [began, now]: [Duration; 2], bytes: u64, slack: Duration) -> bool {
        self.since.zip(self.least_seconds_per_byte).is_some_and(|(since, pace)| {
            (now - since.max(began)).as_secs_f64() > slack.as_secs_f64() + pace * bytes as f64
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_is_late_only_once_the_store_has_been_idle_for_a_whole_reading() {
        let (mut lull, seconds) = (Lull::default(), Duration::from_secs);
        let is_late = |lull: &Lull, began, now| {
            lull.has_outlasted([seconds(began), seconds(now)], 100, Duration::from_millis(300))
        };
        lull.note_readers(seconds(0), 128, 128);
        [4, 1, 9].into_iter().for_each(|it| lull.note_piece(seconds(it), 100));
        lull.note_readers(seconds(30), 17, 128);
        assert!(!is_late(&lull, 0, 40));
        lull.note_readers(seconds(40), 16, 128);
        assert_eq!([41, 42].map(|now| is_late(&lull, 0, now)), [false, true]);
        assert!(!is_late(&lull, 41, 42));
        // A window that has closed leaves the store as busy as it can bear.
        lull.note_readers(seconds(43), 16, 32);
        assert!(!is_late(&lull, 0, 50));
    }
}
