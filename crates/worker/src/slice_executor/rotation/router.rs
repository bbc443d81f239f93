//! Chooses the replica to which a batch goes next. It does no I/O, and is given the time.
//!
//! The successor that reaches furthest saves hops. But every reply to a hand-off says how long its
//! sender's queue is, and how slowly its stages run. A batch goes where it should take the least time for
//! each tile. So the neighbours of a slow or lost node get its work, their queues grow, and some of their own
//! work passes to their other neighbours in turn.

use std::{ops::Range, time::Duration};

use rotamax_wire::{HandOffReply, Peer, Successor, Timeouts};

/// Each stage's weight in a node's pace falls by this factor with every later stage.
const PACE_MEMORY: f64 = 0.95;
/// A successor that reaches only half as far as another must be 2 to this power times as quick to be chosen,
/// because the extra hops take processor time from other batches too.
const PRICE_OF_HOPS: f64 = 0.75;
/// What is heard of a successor is forgotten after this many times as long as a stage there would take.
/// So a slow one is tried again now and then.
const STAGES_REMEMBERED: f64 = 16.0;

/// What a batch needs of the next node.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// The most tiles that any of its legs has left.
    pub tiles: u32,
    /// The expected time of one tile of each of its legs, added up.
    pub tile_seconds: f64,
}

/// Where to offer a batch.
pub(super) struct Choice {
    pub peer: Peer,
    /// Whether every successor has lately been full.
    pub waits: bool,
}

/// A successor, and what this node has last heard from it.
struct Link {
    successor: Successor,
    heard: Option<Heard>,
    /// How many batches are being offered or sent to it.
    offers: u32,
    full_until: Duration,
    failed_until: Duration,
}

#[derive(Clone, Copy)]
struct Heard {
    at: Duration,
    wait_seconds: f64,
    pace: f64,
    /// How long the hand-off took.
    transfer_seconds: f64,
}

/// This node's own load, and what it knows of its successors' loads.
pub(super) struct Router {
    threads: u32,
    timeouts: Timeouts,
    links: Vec<Link>,
    /// The expected time of the stages that are running here or waiting to.
    backlog_seconds: f64,
    /// The real and the expected time of the recent stages.
    recent_seconds: [f64; 2],
    /// When a batch last moved, here or on a full node that this one is waiting for.
    moved_at: Duration,
}

impl Router {
    pub fn new(threads: u32, timeouts: Timeouts, now: Duration) -> Self {
        let (links, backlog_seconds, recent_seconds) = Default::default();
        Self { threads, timeouts, links, backlog_seconds, recent_seconds, moved_at: now }
    }

    /// Replaces the successors, and keeps what is known of those that stay.
    pub fn set_successors(&mut self, successors: Vec<Successor>) {
        self.links.retain(|link| successors.contains(&link.successor));
        for successor in successors {
            if self.link(&successor.peer).is_none() {
                let (heard, offers, full_until, failed_until) = Default::default();
                self.links.push(Link { successor, heard, offers, full_until, failed_until });
            }
        }
    }

    fn link(&mut self, peer: &Peer) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.successor.peer == *peer)
    }

    /// Notes that a stage is waiting to run here.
    pub fn add_backlog(&mut self, expected_seconds: f64) {
        self.backlog_seconds += expected_seconds;
    }

    /// Notes that it has run.
    pub fn note_stage(&mut self, expected_seconds: f64, during: Range<Duration>) {
        self.backlog_seconds = (self.backlog_seconds - expected_seconds).max(0.0);
        let [real, expected] = self.recent_seconds.map(|seconds| PACE_MEMORY * seconds);
        let real_seconds = during.end.saturating_sub(during.start).as_secs_f64();
        self.recent_seconds = [real + real_seconds, expected + expected_seconds];
        self.note_movement(during.end);
    }

    fn pace(&self) -> f64 {
        let [real, expected] = self.recent_seconds;
        if real > 0.0 && expected > 0.0 { real / expected } else { 1.0 }
    }

    fn wait_seconds(&self) -> f64 {
        self.backlog_seconds * self.pace() / f64::from(self.threads)
    }

    /// What this node tells another whose batch it accepts.
    pub fn acceptance(&self) -> HandOffReply {
        HandOffReply::Accepted {
            wait_seconds: self.wait_seconds() as f32,
            pace: self.pace() as f32,
        }
    }

    pub fn note_movement(&mut self, at: Duration) {
        self.moved_at = self.moved_at.max(at);
    }

    /// See [`HandOffReply::Full`].
    pub fn still_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.moved_at)
    }

    /// Chooses a successor, unless all are suspected. Pass the outcome to [`Self::note_reply`].
    pub fn choose(
        &mut self,
        demand: Demand,
        now: Duration,
        is_suspected: impl Fn(&Peer) -> bool,
    ) -> Option<Choice> {
        let furthest = self.links.iter().map(|it| it.successor.reach).max()?.min(demand.tiles);
        let rank = |link: &Link| {
            let tiles = link.successor.reach.min(demand.tiles);
            let bias = (f64::from(furthest) / f64::from(tiles)).powf(PRICE_OF_HOPS);
            let seconds = self.seconds_on(link, f64::from(tiles) * demand.tile_seconds, now);
            let is_unwilling = (now < link.failed_until, now < link.full_until);
            // Of those that have failed, the one that did so longest ago is tried again first.
            let failed_until = link.failed_until.max(now);
            (is_unwilling, failed_until, bias * seconds / f64::from(tiles))
        };
        let links = self.links.iter().enumerate();
        let links = links.filter(|(_, link)| !is_suspected(&link.successor.peer));
        let ranked = links.map(|(place, link)| (rank(link), place));
        let (_, best) = ranked.min_by(|a, b| a.partial_cmp(b).expect("times are numbers"))?;
        let link = &mut self.links[best];
        link.offers += 1;
        Some(Choice { peer: link.successor.peer.clone(), waits: now < link.full_until })
    }

    /// How long a successor should take to receive and run a stage. One of which nothing recent is known
    /// is taken to be like this node.
    fn seconds_on(&self, link: &Link, expected_seconds: f64, now: Duration) -> f64 {
        let ahead = f64::from(link.offers);
        let seconds = |wait_seconds: f64, pace: f64, transfer_seconds: f64| {
            let stages = 1.0 + ahead / f64::from(self.threads);
            wait_seconds + stages * pace * expected_seconds + (1.0 + ahead) * transfer_seconds
        };
        let transfers = self.links.iter().filter_map(|it| Some(it.heard?.transfer_seconds));
        let usual_transfer = transfers.reduce(f64::min).unwrap_or(0.0);
        let usual = seconds(self.wait_seconds(), self.pace(), usual_transfer);
        let Some(Heard { at, wait_seconds, pace, transfer_seconds }) = link.heard else {
            return usual;
        };
        let heard = seconds(wait_seconds, pace, transfer_seconds);
        let age_seconds = now.saturating_sub(at).as_secs_f64();
        if age_seconds > STAGES_REMEMBERED * heard { usual } else { heard }
    }

    /// Notes how an offer has ended. `reply` is the last one, or `None` if the call has failed.
    pub fn note_reply(
        &mut self,
        peer: &Peer,
        reply: Option<HandOffReply>,
        during: Range<Duration>,
    ) {
        let (now, timeouts) = (during.end, self.timeouts);
        // A failure is for the leader to mend, so it is no sign of a jam.
        self.note_movement(match reply {
            Some(HandOffReply::Full { still_for }) => now.saturating_sub(still_for),
            _ => now,
        });
        let Some(link) = self.link(peer) else { return };
        link.offers = link.offers.saturating_sub(1);
        match reply {
            Some(HandOffReply::Accepted { wait_seconds, pace }) => {
                let transfer_seconds = now.saturating_sub(during.start).as_secs_f64();
                let (wait_seconds, pace) = (wait_seconds.into(), pace.into());
                link.heard = Some(Heard { at: now, wait_seconds, pace, transfer_seconds });
                (link.full_until, link.failed_until) = Default::default();
            }
            Some(HandOffReply::Full { .. }) => link.full_until = now + timeouts.heartbeat() / 16,
            None => link.failed_until = now + timeouts.failure_timeout,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::peer;

    const DEMAND: Demand = Demand { tiles: 100, tile_seconds: 0.01 };
    const NOW: Duration = Duration::from_secs(100);

    /// A router whose successors `far`, `middle` and `near` reach 3, 2 and 1 example blocks.
    fn router() -> Router {
        let mut router = Router::new(1, Timeouts::default(), Duration::ZERO);
        let successor = |(name, reach)| Successor { peer: peer(name), reach };
        router.set_successors([("near", 1), ("middle", 2), ("far", 3)].map(successor).into());
        router
    }

    /// Makes an offer that gets this reply, and returns to whom it was made.
    fn offer(router: &mut Router, now: Duration, reply: Option<HandOffReply>) -> String {
        let choice = router.choose(DEMAND, now, |_| false).unwrap();
        router.note_reply(&choice.peer, reply, now..now);
        choice.peer.name.to_string()
    }

    fn accepted(wait_seconds: f32, pace: f32) -> Option<HandOffReply> {
        Some(HandOffReply::Accepted { wait_seconds, pace })
    }

    #[test]
    fn a_batch_goes_furthest_unless_that_node_is_slow_busy_full_or_out_of_reach() {
        let full = Some(HandOffReply::Full { still_for: Duration::ZERO });
        for trouble in [accepted(0.0, 3.0), accepted(0.1, 1.0), full, None] {
            let router = &mut router();
            assert_eq!(offer(router, NOW, accepted(0.0, 1.2)), "far");
            assert_eq!(offer(router, NOW, trouble), "far");
            assert_eq!(offer(router, NOW, accepted(0.0, 1.0)), "middle");
            assert_eq!(offer(router, 2 * NOW, accepted(0.0, 1.0)), "far", "it is tried again");
        }
        assert!(router().choose(DEMAND, NOW, |_| true).is_none());
    }

    #[test]
    fn a_node_is_still_only_for_as_long_as_the_full_nodes_ahead_of_it_are() {
        let router = &mut router();
        for seconds in [50, 2, 70] {
            let still_for = Duration::from_secs(seconds);
            offer(router, NOW, Some(HandOffReply::Full { still_for }));
        }
        assert!(router.choose(DEMAND, NOW, |_| false).unwrap().waits);
        assert_eq!(router.still_for(NOW), Duration::from_secs(2));
    }
}
