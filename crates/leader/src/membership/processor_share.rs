//! Finds the nodes that get far less of their processors than the others, as on a crowded or throttled machine.
//!
//! A node's **share** is the processor time of its threads while they compute, divided by the time that passes.
//! Unlike a rate of rows, it does not depend on the job or the phase. So a moment's work is evidence enough,
//! and what ingest has shown holds for training too. See journal/slow-nodes.md.

use std::{ops::Range, time::Duration};

use rotamax_wire::Rate;

use crate::throughput::{
    IDLE_MEMORY_SECONDS, LEAST_EVIDENCE_SECONDS, LEAST_SECONDS_FOR_THE_MEDIAN,
};

/// A node's share is that of its last so many thread-seconds of work.
const WINDOW_SECONDS: f64 = 0.5;
/// A slowdown begins below the first of these parts of the usual share, and ends above the second.
const SLOW_BELOW: f64 = 0.4;
const SOUND_ABOVE: f64 = 0.6;
/// It counts only once it has lasted this long, because any thread is held up now and then.
const SHORTEST_SLOWDOWN: Duration = Duration::from_millis(500);
/// A probe lasts for several of a scheduler's turns.
const PROBE_TIME: Duration = Duration::from_millis(250);
/// An idle node is probed when its slowdown has become longer by one part in so many, or after this long.
const PROBES_PER_SLOWDOWN: u32 = 4;
const LONGEST_BETWEEN_PROBES: Duration = Duration::from_secs(20);

/// A node that gets far less of its processors than the others.
#[derive(Clone, Copy)]
pub(crate) struct Slowdown {
    /// Its share, where the usual one is 1.
    pub speed: f64,
    pub since: Duration,
}

/// One node's recent share of its processors.
#[derive(Default)]
pub(super) struct ProcessorShare {
    window: Rate,
    /// See [`Slowdown::speed`].
    speed: f64,
    /// While the node is slow: from when until when its work has shown that.
    slow_during: Option<Range<Duration>>,
    /// When it last reported work, or was told to probe.
    busy_at: Duration,
}

impl ProcessorShare {
    /// Adds the work between two heartbeats, which came at the ends of `during` with these totals.
    pub fn observe(
        &mut self,
        [before, after]: [Rate; 2],
        threads: u32,
        during: Range<Duration>,
        usual_share: f64,
    ) {
        let (amount, seconds) = (after.amount - before.amount, after.seconds - before.seconds);
        let kept = match seconds > 0.0 {
            true => ((WINDOW_SECONDS - seconds).max(0.0) / self.window.seconds).min(1.0),
            false => 1.0 / (1.0 + (during.end - during.start).as_secs_f64() / IDLE_MEMORY_SECONDS),
        };
        self.window.amount = kept * self.window.amount + amount;
        self.window.seconds = kept * self.window.seconds + seconds;
        self.speed = self.share(LEAST_EVIDENCE_SECONDS).map_or(1.0, |it| it / usual_share);
        self.busy_at = if seconds > 0.0 { during.end } else { self.busy_at };
        if self.speed > SOUND_ABOVE {
            self.slow_during = None;
        } else if amount < SOUND_ABOVE * usual_share * seconds
            && (self.speed < SLOW_BELOW || self.slow_during.is_some())
        {
            // Work is counted when it ends, and may have begun before the earlier heartbeat.
            let time = Duration::from_secs_f64(seconds / f64::from(threads));
            let began = during.start.min(during.end.saturating_sub(time));
            self.slow_during.get_or_insert(began..began).end = during.end;
        }
    }

    fn share(&self, least_seconds: f64) -> Option<f64> {
        let Rate { amount, seconds } = self.window;
        (seconds > least_seconds && amount > 0.0).then(|| amount / seconds)
    }

    /// The share, even on little evidence. It is for finding the usual one.
    pub fn roughly(&self) -> Option<f64> {
        self.share(LEAST_SECONDS_FOR_THE_MEDIAN)
    }

    pub fn slowdown(&self) -> Option<Slowdown> {
        let during = self.slow_during.as_ref().filter(|it| it.end - it.start >= SHORTEST_SLOWDOWN);
        during.map(|it| Slowdown { speed: self.speed, since: it.start })
    }

    /// If the node is slow and idle, and should now be measured again, returns for how long.
    pub fn take_probe(&mut self, now: Duration, heartbeat: Duration) -> Option<Duration> {
        let Range { start, end } = self.slow_during.clone()?;
        let pause = ((end - start) / PROBES_PER_SLOWDOWN).min(LONGEST_BETWEEN_PROBES);
        let is_due = now >= end + pause && now >= self.busy_at + heartbeat + PROBE_TIME;
        self.busy_at = if is_due { now } else { self.busy_at };
        is_due.then_some(PROBE_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARTBEAT: Duration = Duration::from_millis(375);

    /// A node in a cluster whose usual share is a half.
    #[derive(Default)]
    struct Node {
        share: ProcessorShare,
        now: Duration,
    }

    impl Node {
        /// Lets a heartbeat pass, in which the node works for `time` at this speed.
        fn work(&mut self, time: Duration, speed: f64) {
            let work =
                Rate { amount: time.as_secs_f64() * speed / 2.0, seconds: time.as_secs_f64() };
            self.share.observe([Rate::default(), work], 1, self.now..self.now + HEARTBEAT, 0.5);
            self.now += HEARTBEAT;
        }

        /// Lets so many heartbeats pass without any work but probes, and returns how many there were.
        fn idle(&mut self, heartbeats: u32, speed: f64) -> usize {
            let heartbeat = |_: &u32| {
                let probe = self.share.take_probe(self.now, HEARTBEAT);
                self.work(probe.unwrap_or_default(), speed);
                probe.is_some()
            };
            (0..heartbeats).filter(heartbeat).count()
        }
    }

    #[test]
    fn a_slowdown_shows_in_two_heartbeats_however_long_the_node_was_sound() {
        let mut node = Node::default();
        for speed in [[1.0; 100].as_slice(), &[0.1, 1.0, 0.5, 0.5, 0.5, 1.0, 0.1]].concat() {
            node.work(HEARTBEAT, speed);
            assert!(node.share.slowdown().is_none());
        }
        node.work(HEARTBEAT, 0.1);
        let Slowdown { speed, since } = node.share.slowdown().unwrap();
        assert!(speed < 0.2 && since == node.now - 2 * HEARTBEAT);
    }

    #[test]
    fn an_idle_node_stays_slow_until_a_probe_shows_otherwise() {
        let mut node = Node::default();
        assert_eq!(node.idle(100, 0.1), 0);
        node.work(HEARTBEAT, 0.1);
        let probes = node.idle(1000, 0.1);
        assert!((10..40).contains(&probes) && node.share.slowdown().is_some(), "{probes}");
        assert_eq!(node.idle(1000, 1.0), 2);
        assert!(node.share.slowdown().is_none());
    }
}
