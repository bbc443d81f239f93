//! How the absence of objects affects a job, and the pauses between attempts to make them again.

use std::time::Duration;

use rotamax_base::Error;

/// After attempts that fail at once, the pause doubles this many times.
const DOUBLINGS_OF_THE_LEAST_PAUSE: u32 = 4;
/// The pause is also a multiple of the time that the attempt took, which doubles this many times.
const DOUBLINGS_FOR_LONG_ATTEMPTS: u32 = 10;

/// The worst that the last review found among a job's objects. It is in no record.
#[derive(Clone, Debug, Default)]
pub(super) enum Loss {
    #[default]
    None,
    /// The job can do without an object that cannot be made again. This is a warning about it.
    NotNeededYet(String),
    /// An object that the job needs is on nodes that are down, or is being made again. This says
    /// so, in words that follow "waiting for".
    Awaited(String),
    /// A job that has ended has all that it needs to rebuild its model, but the last attempt failed.
    NotRebuilt(Error),
    /// The job needs an object that cannot be made again, and of which no member has a good copy.
    /// A forgotten node may have one, or a disk may be giving wrong bytes only for a while.
    MayReturn(Error),
    /// The job needs an object that cannot be made again, and that no node has.
    Gone(Error),
}

impl Loss {
    /// What the job's status shows as its error.
    pub fn error(&self) -> Option<&Error> {
        match self {
            Self::NotRebuilt(error) | Self::MayReturn(error) | Self::Gone(error) => Some(error),
            _ => None,
        }
    }

    /// Whether nothing that the cluster does by itself is likely to end the loss.
    pub fn is_beyond_help(&self) -> bool {
        self.error().is_some()
    }

    /// Whether there is no use in running laps.
    pub fn lacks_an_input(&self) -> bool {
        matches!(self, Self::MayReturn(_) | Self::Gone(_))
    }
}

/// Whether the nodes that are answering have all of a job's model. Unlike [`Loss`], this does not wait for
/// nodes to restart.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ModelReach {
    Whole,
    Partial,
    /// The job is done and a client has waited for the rest, so that is made again without the usual delay.
    Awaited,
}

/// The attempts at one way of making lost objects again.
///
/// They never stop, because the cause of a failure may pass: a file may be put back, for one. But
/// the pauses grow, so that attempts which keep failing take a small share of the cluster's time.
#[derive(Default)]
pub(super) struct Attempts {
    began: Option<Duration>,
    failures: u32,
    last_error: Option<Error>,
    next_at: Duration,
    /// Whether the objects can come back in no other way.
    is_last_resort: bool,
}

impl Attempts {
    /// Whether the pause after the last failure is over.
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_at
    }

    /// Why the last attempt that has ended failed.
    pub fn error(&self) -> Option<&Error> {
        self.last_error.as_ref()
    }

    pub fn begin(&mut self, now: Duration) {
        self.began = Some(now);
    }

    /// Ends the attempt, and starts a pause of at least `least_pause`.
    pub fn fail(&mut self, now: Duration, least_pause: Duration, error: &Error) {
        let began = self.began.take();
        if began.is_none() && self.is_last_resort {
            return;
        }
        let took = began.map_or(Duration::ZERO, |began| now - began);
        let factor = |doublings: u32| 1 << self.failures.min(doublings);
        let least = least_pause * factor(DOUBLINGS_OF_THE_LEAST_PAUSE);
        self.next_at = now + least.max(took * factor(DOUBLINGS_FOR_LONG_ATTEMPTS));
        self.failures = self.failures.saturating_add(1);
        self.last_error = Some(error.clone());
    }

    /// Notes that no copy can return any more, and returns whether that is news. If so, it forgets
    /// the failures so far, and will not count that of an attempt which has begun already.
    pub fn note_last_resort(&mut self) -> bool {
        let is_news = !self.is_last_resort;
        if is_news {
            *self = Self { is_last_resort: true, ..Self::default() };
        }
        is_news
    }

    /// Notes that a node is away, which may have a copy.
    pub fn note_copies_may_return(&mut self) {
        self.is_last_resort = false;
    }

    /// Takes the outcome of another job's attempts at the same thing for its own.
    pub fn adopt_error(&mut self, error: Option<Error>) {
        self.last_error = error;
    }

    /// Forgets the failures. Call it when nothing is lost any more.
    pub fn reset(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pause after each of eight attempts, all of which take this many seconds.
    fn pauses(seconds: u64) -> [u64; 8] {
        let (mut attempts, mut now) = (Attempts::default(), Duration::ZERO);
        std::array::from_fn(|_| {
            attempts.begin(now);
            now += Duration::from_secs(seconds);
            attempts.fail(now, Duration::from_secs(3), &Error::bad_input("no such file"));
            let pause = (0..).find(|&it| attempts.is_due(now + Duration::from_secs(it))).unwrap();
            now += Duration::from_secs(pause);
            pause
        })
    }

    #[test]
    fn cheap_attempts_stay_frequent_and_costly_ones_become_rare() {
        assert_eq!(pauses(0), [3, 6, 12, 24, 48, 48, 48, 48]);
        assert_eq!(pauses(10), [10, 20, 40, 80, 160, 320, 640, 1280]);
    }
}
