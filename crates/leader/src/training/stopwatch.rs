//! Measures where an epoch's time goes, for the job's status and for the planner.

use std::time::Duration;

use rotamax_wire::EpochTime;

/// What the stages of one epoch have taken.
#[derive(Default)]
pub(super) struct StageTotals {
    /// The time spent on tiles, added up over all threads.
    pub arithmetic_seconds: f64,
    pub stages_in_a_lap: f64,
    /// The usual size of all the class blocks between two stages.
    pub model_bytes: f64,
    /// The most bytes of class blocks that any node's stages have made. This is nearly what the node
    /// has sent, since only the first copy of a finished block stays on it.
    pub bytes_per_link: u64,
}

/// Times a job's epochs, one after the other.
#[derive(Default)]
pub(super) struct Stopwatch {
    /// When the epoch began, or when this leader first saw it being run.
    began: Option<Duration>,
    /// When the epoch's last lap began. It is cleared if a lap is queued again.
    queue_emptied: Option<Duration>,
    /// When the epoch's last lap was saved. It is cleared if a lap has to be run again.
    last_lap_ended: Option<Duration>,
    /// How much of the epoch had passed by `began`, under earlier leaders.
    earlier: Duration,
}

impl Stopwatch {
    pub fn began(&self) -> Option<Duration> {
        self.began
    }

    /// Notes whether any laps are queued, and whether any are in flight. Call it after each
    /// dispatch.
    pub fn observe(&mut self, now: Duration, laps_queued: bool, laps_in_flight: bool) {
        if laps_in_flight {
            self.began.get_or_insert(now);
        }
        self.queue_emptied = self.queue_emptied.or(Some(now)).filter(|_| !laps_queued);
        self.last_lap_ended =
            self.last_lap_ended.or(Some(now)).filter(|_| !laps_queued && !laps_in_flight);
    }

    /// Notes that a node has been working on the epoch for `age`, perhaps under an earlier leader.
    pub fn backdate(&mut self, now: Duration, age: Duration) {
        let timed = now - *self.began.get_or_insert(now);
        self.earlier = self.earlier.max(age.saturating_sub(timed));
    }

    /// Returns the epoch's seconds and where they went, and starts timing the next epoch.
    pub fn finish_epoch(
        &mut self,
        now: Duration,
        totals: &StageTotals,
        threads: u32,
    ) -> (f64, EpochTime) {
        let since = |then: Option<Duration>| (now - then.unwrap_or(now)).as_secs_f64();
        let seconds = self.earlier.as_secs_f64() + since(self.began);
        let commit_seconds = since(self.last_lap_ended);
        let laps_seconds = (seconds - commit_seconds).max(0.0);
        let arithmetic_seconds =
            (totals.arithmetic_seconds / f64::from(threads.max(1))).min(laps_seconds);
        let idle_seconds = laps_seconds - arithmetic_seconds;
        // Once the last lap has begun, the threads fall idle one by one. So about half of the time
        // from then on is idle.
        let tail_seconds = ((since(self.queue_emptied) - commit_seconds) / 2.0).min(idle_seconds);
        let time = EpochTime {
            arithmetic_seconds,
            waiting_seconds: idle_seconds - tail_seconds,
            tail_seconds,
            commit_seconds,
            bytes_per_link: totals.bytes_per_link,
        };
        *self = Self { began: Some(now), ..Self::default() };
        (seconds, time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn at(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    #[test]
    fn the_parts_of_an_epoch_s_time_add_up_to_it() {
        let mut stopwatch = Stopwatch::default();
        stopwatch.observe(at(1), true, false);
        stopwatch.observe(at(2), true, true);
        stopwatch.observe(at(8), false, true);
        stopwatch.observe(at(12), false, false);
        let totals = StageTotals { arithmetic_seconds: 10.0, ..StageTotals::default() };
        let (seconds, time) = stopwatch.finish_epoch(at(13), &totals, 2);
        let EpochTime { arithmetic_seconds, waiting_seconds, tail_seconds, commit_seconds, .. } =
            time;
        assert_eq!(
            [arithmetic_seconds, waiting_seconds, tail_seconds, commit_seconds],
            [5.0, 3.0, 2.0, 1.0]
        );
        assert_eq!((seconds, stopwatch.began()), (11.0, Some(at(13))));
    }

    #[test]
    fn an_epoch_includes_the_longest_time_that_a_node_had_spent_on_it_under_an_earlier_leader() {
        let mut stopwatch = Stopwatch::default();
        stopwatch.backdate(at(10), at(30));
        stopwatch.backdate(at(12), at(31));
        assert_eq!(stopwatch.finish_epoch(at(15), &StageTotals::default(), 1).0, 35.0);
        assert_eq!(stopwatch.finish_epoch(at(16), &StageTotals::default(), 1).0, 1.0);
    }
}
