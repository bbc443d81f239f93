//! Keeps the leader of a large cluster from taking its own delays for its nodes' silence.
//!
//! After one long step, a thousand heartbeats wait for the leader, which handles them in batches. Between two batches
//! it would suspect all that are still waiting, and their peers would give up their transfers (journal/crowd-on-machines.md).

use std::time::Duration;

/// Up to when the leader has heard all that its nodes have sent.
pub(super) struct Hearing {
    heard_until: Duration,
    last_turn: Duration,
    /// After a hold-up, reports may wait unseen in the sockets until this time.
    recovered_at: Duration,
}

impl Hearing {
    pub fn new(now: Duration) -> Self {
        Self { heard_until: now, last_turn: now, recovered_at: now }
    }

    /// Notes one turn of the leader's loop, which has taken all the waiting reports unless it `has_backlog`.
    pub fn note_turn(&mut self, now: Duration, has_backlog: bool, heartbeat: Duration) -> Duration {
        if now > std::mem::replace(&mut self.last_turn, now) + heartbeat {
            self.recovered_at = now + heartbeat;
        }
        if !has_backlog && now >= self.recovered_at {
            self.heard_until = now;
        }
        self.heard_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leader_has_heard_all_only_once_it_has_caught_up() {
        let (mut hearing, time) = (Hearing::new(Duration::ZERO), Duration::from_millis);
        let turns = [
            (90, false),
            (180, true),
            (270, false),
            (2000, false),
            (2200, false),
            (2400, true),
            (2450, false),
        ];
        let heard =
            turns.map(|(now, has_backlog)| hearing.note_turn(time(now), has_backlog, time(375)));
        assert_eq!(heard, [90, 90, 270, 270, 270, 270, 2450].map(time));
    }
}
