//! Where an epoch's time goes.

use std::{collections::BTreeMap, time::Duration};

use crate::{EpochTime, NodeName, Spent};

#[derive(Default)]
pub(super) struct Stopwatch {
    pub began: Option<Duration>,
    queue_emptied: Option<Duration>,
    last_lap_ended: Option<Duration>,
    /// How much of the epoch had passed by `began`, under earlier leaders.
    earlier: Duration,
    handed_on_bytes: BTreeMap<NodeName, u64>,
}

impl Stopwatch {
    pub fn observe(&mut self, now: Duration, laps_queued: bool, laps_in_flight: bool) {
        if laps_in_flight {
            self.began.get_or_insert(now);
        }
        self.queue_emptied = self.queue_emptied.or(Some(now)).filter(|_| !laps_queued);
        self.last_lap_ended =
            self.last_lap_ended.or(Some(now)).filter(|_| !laps_queued && !laps_in_flight);
    }

    pub fn backdate(&mut self, now: Duration, age: Duration) {
        let timed = now - *self.began.get_or_insert(now);
        self.earlier = self.earlier.max(age.saturating_sub(timed));
    }

    pub fn add(&mut self, node: NodeName, spent: Spent) {
        *self.handed_on_bytes.entry(node).or_default() += spent.handed_on_bytes;
    }

    /// The epoch's seconds and their parts. The next epoch begins now. The arithmetic is a thread's.
    pub fn lap(&mut self, now: Duration, arithmetic_seconds: f64) -> (f64, EpochTime) {
        let since = |then: Option<Duration>| (now - then.unwrap_or(now)).as_secs_f64();
        let seconds = self.earlier.as_secs_f64() + since(self.began);
        let commit_seconds = since(self.last_lap_ended);
        let laps_seconds = (seconds - commit_seconds).max(0.0);
        let arithmetic_seconds = arithmetic_seconds.min(laps_seconds);
        let idle_seconds = laps_seconds - arithmetic_seconds;
        // Rings go from full to empty once the queue has run out, so about half of that is idle.
        let tail_seconds = ((since(self.queue_emptied) - commit_seconds) / 2.0).min(idle_seconds);
        let time = EpochTime {
            arithmetic_seconds,
            waiting_seconds: idle_seconds - tail_seconds,
            tail_seconds,
            commit_seconds,
            bytes_per_link: self.handed_on_bytes.values().copied().max().unwrap_or(0),
        };
        *self = Self { began: Some(now), ..Self::default() };
        (seconds, time)
    }
}
