//! The date, as the machines' clocks give it.
//!
//! A clock may be stepped at any time, and may be wrong before the step or after it. Deleting an old
//! job cannot be undone, so a job's age is reckoned from the latest time that its end can have had
//! to the earliest that it can be now. A clock is kept as its *origin*: the time since 1970 that it
//! gives for the moment at which the leader's monotonic clock was zero.

use std::time::Duration;

/// A smaller change of the leader's clock is believed at once.
const LARGE_STEP: Duration = Duration::from_secs(60);
/// A large step is believed when it has lasted for this long.
const STEP_SETTLES_AFTER: Duration = Duration::from_secs(5 * 60);

/// The leader's own clock, and what it showed before a step that may yet be taken back.
#[derive(Default)]
pub(crate) struct WallClock {
    origin: Duration,
    /// The origin that is believed. It is `None` until the clock has been read.
    settled_origin: Option<Duration>,
    last_step_at: Duration,
}

impl WallClock {
    /// Takes in a reading of the leader's clock.
    pub fn set(&mut self, now: Duration, unix_time: Duration) {
        let origin = unix_time.saturating_sub(now);
        if origin.abs_diff(std::mem::replace(&mut self.origin, origin)) >= LARGE_STEP {
            self.last_step_at = now;
        }
        let is_near = self.settled_origin.is_none_or(|it| it.abs_diff(origin) < LARGE_STEP);
        if is_near || now >= self.last_step_at + STEP_SETTLES_AFTER {
            self.settled_origin = Some(origin);
        }
    }

    /// The origin by the last reading.
    pub fn origin(&self) -> Duration {
        self.origin
    }

    /// The earliest and the latest origin that may be right. They take in the leader's clock, what
    /// that showed before a recent step, and the median of the members' clocks.
    pub fn bounds(&self, mut members: Vec<Duration>) -> [Duration; 2] {
        members.sort_unstable();
        let middles = [members.len().saturating_sub(1) / 2, members.len() / 2];
        let medians = middles.into_iter().filter_map(|at| members.get(at).copied());
        let others = medians.chain(self.settled_origin);
        [others.clone().fold(self.origin, Ord::min), others.fold(self.origin, Ord::max)]
    }
}
