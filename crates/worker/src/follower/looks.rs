//! Decides when a node without a session next looks at a state. It does no I/O.
//!
//! A thousand nodes that all kept looking would bury the store that they are waiting for. Members need not look,
//! because the winner of an election calls them. So they share the looks between them, at random, and however many
//! they are, they make about ten a second. A newcomer is called by nobody. It looks soon, and then ever less often.

use std::time::Duration;

use rotamax_runtime::LogFacts;
use rotamax_wire::Timeouts;

/// No pause is longer than this many failure timeouts.
const MOST_TIMEOUTS: u32 = 40;
/// A newcomer's first pause is about this long for each node that may be starting with it.
const FIRST_PAUSE_PER_NODE: Duration = Duration::from_millis(2);

/// What a node knows after a look, or when its session has ended.
#[derive(Clone, Copy)]
pub(super) struct Waiting {
    /// How many nodes were in session, if this process has ever been.
    pub crowd: Option<u32>,
    /// How long it has been without a session.
    pub waited: Duration,
    /// If it has just found a leader whose lease may have ended, how soon it can tell.
    pub lease_ends_in: Option<Duration>,
    /// Whether it has just found no leader, and has left the election to others for now.
    pub defers: bool,
}

impl Waiting {
    /// `share` is a random number between 0 and 1.
    pub fn pause(self, log: LogFacts, timeouts: Timeouts, share: f64) -> Duration {
        let (nodes, heartbeat) = (self.crowd.unwrap_or(log.nodes), timeouts.heartbeat());
        let mut longest = (heartbeat / 2 * nodes).min(MOST_TIMEOUTS * timeouts.failure_timeout);
        if self.defers || log.awaits_company {
            // A longer pause would count as the end of this election.
            longest = longest.min(timeouts.failure_timeout / 2);
        }
        let pause = match self.crowd {
            Some(_) => longest.mul_f64(share),
            None => {
                let wanted = self.waited.max(FIRST_PAUSE_PER_NODE * nodes).max(heartbeat / 2);
                longest.min(2 * wanted).mul_f64(0.25 + 0.75 * share)
            }
        };
        pause.min(self.lease_ends_in.unwrap_or(pause)).max(heartbeat / 8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER: Waiting =
        Waiting { crowd: Some(1024), waited: Duration::ZERO, lease_ends_in: None, defers: false };

    fn pause(waiting: Waiting, share: f64) -> f64 {
        let log = LogFacts {
            nodes: 1024,
            is_of_run: true,
            awaits_company: false,
            others_wrote_at: 0,
            lease_ends_at: None,
        };
        waiting.pause(log, Timeouts::default(), share).as_secs_f64()
    }

    #[test]
    fn members_of_any_number_look_a_few_times_a_second() {
        for crowd in [2, 30, 1024] {
            let looks = f64::from(crowd) / pause(Waiting { crowd: Some(crowd), ..MEMBER }, 0.5);
            assert!((5.0..20.0).contains(&looks), "{crowd} nodes make {looks}");
        }
        assert_eq!(
            pause(Waiting { lease_ends_in: Some(Duration::from_secs(3)), ..MEMBER }, 0.5),
            3.0
        );
    }

    #[test]
    fn a_newcomer_looks_only_a_few_times_in_a_long_wait() {
        let (mut waited, mut looks) = (Duration::ZERO, 0);
        while waited.as_secs() < 60 {
            waited +=
                Duration::from_secs_f64(pause(Waiting { crowd: None, waited, ..MEMBER }, 0.5));
            looks += 1;
        }
        assert!(looks <= 6 && waited.as_secs() < 135, "{looks} looks in {waited:?}");
    }
}
