//! Chooses where a stage ends, and the replica to which its batch goes next. It does no I/O, and is given the time.
//!
//! Every lap passes every slice, so the busiest node sets the pace of the whole epoch. Each node therefore has a
//! **price**, which rises steeply with the work that it has done and has waiting, and a batch takes the cheapest
//! way. Where two runs overlap, either node can run those tiles. So a dear node gets few batches, and ends its
//! stages early. Its neighbours then become dearer, and pass work to their other neighbours in turn.
//! `journal/rotation.md` and `journal/idle-nodes.md` have the measurements behind the constants.

use std::{ops::Range, time::Duration};

use rotamax_algorithm::SnapshotCoding;
use rotamax_wire::{HandOffReply, Load, Manner, Peer, Successor, Timeouts};

/// Each stage's weight in a node's pace falls by this factor with every later stage.
const PACE_MEMORY: f64 = 0.98;
/// A price grows with this power of the node's work.
const STEEPNESS: i32 = 4;
/// The power is doubled if a hop is under this share of a stage, because the detours then cost little.
const CHEAP_HOP_SHARE: f64 = 0.125;
/// Work that is waiting counts this many times, because a queue shows that the node has no time to spare.
const WEIGHT_OF_A_QUEUE: f64 = 2.0;
/// Idle time cannot be made up for. So a node counts as having done at least this share of what any neighbour has.
const LEAST_SHARE_DONE: f64 = 0.8;
/// Every node counts as having run this many more stages, so that the first few do not move its price much.
const HEAD_START_STAGES: f64 = 4.0;
/// A hop counts as this many times its processor time, because it also takes two links and delays its laps.
const WEIGHT_OF_A_HOP: f64 = 6.0;
/// Where hops are much of the work, detours would fill the links. So a detour pays for its extra hop again, this
/// many times the share of a stage that a hop takes, and at most [`HIGHEST_TOLL`] times.
const TOLL_ON_DETOURS: f64 = 12.0;
const HIGHEST_TOLL: f64 = 3.0;
/// A successor on another machine costs this many times as much as one on this node's own, if there is any.
const PRICE_OF_A_LINK: f64 = 2.0;
/// A batch is critical if it alone needs this share of the time that a thread's work should still take. That
/// time counts as at least [`LEAST_SHARE_LEFT`] of the whole.
const CRITICAL_SHARE: f64 = 0.5;
const LEAST_SHARE_LEFT: f64 = 0.4;
/// The time of a hand-off is forgotten after this many times as long. So a slow link is tried again.
const TRANSFERS_REMEMBERED: f64 = 2.0;
/// A successor's slowness is forgotten once it has been idle for this many of its stages. So it is tried again.
const STAGES_REMEMBERED: f64 = 4.0;
/// A successor that is passed over is asked for its load this often. Its last reply may have caught it in a
/// stall of a moment, which looks like many seconds of work.
const TIME_BETWEEN_POLLS: Duration = Duration::from_millis(100);
/// A node takes one part in this many of a successor's free room without asking, because others send to it too.
const CREDITS_PER_FREE_ROOM: u64 = 8;
/// A small snapshot takes a core about this long for each byte that it saves. It is made once so many hand-offs
/// in a row have taken longer for each of theirs. A busy machine delays only some. See journal/snapshots.md.
const SECONDS_PER_BYTE_SAVED: f64 = 7e-9;
const SLOW_HAND_OFFS: u32 = 8;
/// So many batches may be on their way out at once, for each thread.
pub(super) const OFFERS_PER_THREAD: u32 = 3;

/// What a batch has yet to do.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// How many example blocks lie between it and the end of this node's run.
    pub blocks_ahead: u32,
    /// The most tiles that any of its legs has left.
    pub tiles: u32,
    /// The expected time of one tile of each of its legs, added up.
    pub tile_seconds: f64,
    /// The expected processor time of one more stage that has no tiles.
    pub hop_seconds: f64,
    /// The buffer that the next node must set aside for it.
    pub room_bytes: u64,
}

/// Where to offer a batch.
pub(super) struct Choice {
    pub peer: Peer,
    pub manner: Manner,
    /// See [`Successor::is_local`].
    pub is_local: bool,
}

/// A successor, and what this node has last heard from it.
struct Link {
    successor: Successor,
    heard: Option<Heard>,
    /// How many batches are being offered or sent to it.
    offers: u32,
    full_until: Duration,
    failed_until: Duration,
    /// How much room may still be taken there without asking first.
    credit_bytes: u64,
    /// Whether it is being asked for its load.
    is_polled: bool,
}

#[derive(Clone, Copy)]
struct Heard {
    /// Its load, and when it had that.
    load: Load,
    load_at: Duration,
    /// When it last took a batch, and how long that hand-off took.
    at: Duration,
    transfer_seconds: f64,
}

/// What an expected second of work costs on this node, and on each successor.
struct Prices {
    own: f64,
    of_links: Vec<f64>,
}

/// This node's own load, and what it knows of its successors' loads.
#[derive(Default)]
pub(super) struct Router {
    threads: f64,
    timeouts: Timeouts,
    links: Vec<Link>,
    /// See [`rotamax_wire::Orders::thread_seconds`].
    thread_seconds: f64,
    /// The real time of the stages that have run here, with their transfers.
    done_seconds: f64,
    /// The expected time of those that are running or waiting to.
    backlog_seconds: f64,
    /// The real and the expected time of the recent stages.
    recent_seconds: [f64; 2],
    /// How many batches are waiting for their turn to be offered.
    unsent_batches: usize,
    /// How many hand-offs in a row have taken over [`SECONDS_PER_BYTE_SAVED`].
    slow_hand_offs: u32,
    /// When a batch last moved, here or on a full node that this one is waiting for.
    moved_at: Duration,
}

impl Router {
    pub fn new(threads: u32, timeouts: Timeouts, now: Duration) -> Self {
        Self { threads: threads.into(), timeouts, moved_at: now, ..Self::default() }
    }

    /// Replaces the successors, and keeps what is known of those that stay.
    pub fn note_orders(&mut self, successors: Vec<Successor>, thread_seconds: f32) {
        self.thread_seconds = thread_seconds.into();
        self.links.retain(|link| successors.contains(&link.successor));
        for successor in successors {
            if self.link(&successor.peer).is_none() {
                let (heard, offers, full_until, failed_until, credit_bytes) = Default::default();
                self.links.push(Link {
                    successor,
                    heard,
                    offers,
                    full_until,
                    failed_until,
                    credit_bytes,
                    is_polled: false,
                });
            }
        }
    }

    fn link(&mut self, peer: &Peer) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.successor.peer == *peer)
    }

    /// Changes the expected time of the stages that are running here or waiting to.
    pub fn add_backlog(&mut self, expected_seconds: f64) {
        self.backlog_seconds = (self.backlog_seconds + expected_seconds).max(0.0);
    }

    /// Notes that a stage has run. Its transfers take `hop_seconds` of other threads.
    pub fn note_stage(&mut self, expected_seconds: f64, hop_seconds: f64, during: Range<Duration>) {
        let [real, expected] = self.recent_seconds.map(|seconds| PACE_MEMORY * seconds);
        let real_seconds = during.end.saturating_sub(during.start).as_secs_f64();
        self.recent_seconds = [real + real_seconds, expected + expected_seconds];
        self.done_seconds += real_seconds + hop_seconds;
        self.note_movement(during.end);
    }

    /// Notes how long the class blocks of a hand-off have taken to arrive.
    pub fn note_transfer(&mut self, bytes: u64, time: Duration) {
        let is_slow = time.as_secs_f64() > bytes as f64 * SECONDS_PER_BYTE_SAVED;
        self.slow_hand_offs = if is_slow { self.slow_hand_offs.saturating_add(1) } else { 0 };
    }

    /// How the class blocks that leave this node should be written. If most stay on its machine, only a busy
    /// processor can make their hand-offs slow.
    pub fn coding(&self) -> SnapshotCoding {
        let reach = self.longest_reach();
        let stays = |it: &Link| it.successor.is_local && f64::from(it.successor.reach) == reach;
        match self.slow_hand_offs < SLOW_HAND_OFFS || self.links.iter().any(stays) {
            true => SnapshotCoding::Quick,
            false => SnapshotCoding::Small,
        }
    }

    pub fn set_unsent_batches(&mut self, batches: usize) {
        self.unsent_batches = batches;
    }

    /// What this node tells another whose batch it accepts.
    pub fn load(&self) -> Load {
        let [real, expected] = self.recent_seconds;
        let pace = if real > 0.0 && expected > 0.0 { real / expected } else { 1.0 };
        let turns = self.unsent_batches as f64 / f64::from(OFFERS_PER_THREAD);
        let waiting_seconds = self.backlog_seconds * pace + turns * self.quickest_transfer();
        Load {
            done_seconds: (self.done_seconds / self.threads) as f32,
            wait_seconds: (waiting_seconds / self.threads) as f32,
            pace: pace as f32,
        }
    }

    fn quickest_transfer(&self) -> f64 {
        let transfers = self.links.iter().filter_map(|it| Some(it.heard?.transfer_seconds));
        transfers.reduce(f64::min).unwrap_or(0.0)
    }

    pub fn note_movement(&mut self, at: Duration) {
        self.moved_at = self.moved_at.max(at);
    }

    /// See [`HandOffReply::Full`].
    pub fn still_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.moved_at)
    }

    /// How many of the last example blocks of this node's run a stage should leave to a successor. It always runs some.
    pub fn blocks_to_leave(
        &self,
        demand: Demand,
        now: Duration,
        is_suspected: impl Fn(&Peer) -> bool,
    ) -> u32 {
        let prices = self.prices(demand, now);
        let mut best = (f64::INFINITY, 0);
        for (place, link) in self.links.iter().enumerate() {
            if now < link.failed_until.max(link.full_until) || is_suspected(&link.successor.peer) {
                continue;
            }
            for left in [0, link.successor.overlap] {
                let run = demand.blocks_ahead.saturating_sub(left);
                if run > 0 && run < demand.tiles {
                    let rest = Demand { blocks_ahead: left, tiles: demand.tiles - run, ..demand };
                    let cost = prices.own * f64::from(run) * demand.tile_seconds
                        + self.cost_through(place, rest, &prices);
                    best = if cost < best.0 { (cost, left) } else { best };
                }
            }
        }
        best.1
    }

    /// Chooses a successor that has the batch's next example blocks, unless all those are suspected. Pass the
    /// outcome to [`Self::note_reply`].
    pub fn choose(
        &mut self,
        demand: Demand,
        now: Duration,
        is_suspected: impl Fn(&Peer) -> bool,
    ) -> Option<Choice> {
        let prices = self.prices(demand, now);
        let rank = |(place, link): (usize, &Link)| {
            let is_unwilling = (now < link.failed_until, now < link.full_until);
            // Of those that have failed, the one that did so longest ago is tried again first.
            let failed_until = link.failed_until.max(now);
            (is_unwilling, failed_until, self.cost_through(place, demand, &prices), place)
        };
        let links = self.links.iter().enumerate().filter(|(_, Link { successor, .. })| {
            successor.overlap >= demand.blocks_ahead && !is_suspected(&successor.peer)
        });
        let (.., best) = links.map(rank).reduce(|a, b| if b < a { b } else { a })?;
        let link = &mut self.links[best];
        link.offers += 1;
        let is_recent = link.heard.is_some_and(|it| now < it.at + self.timeouts.heartbeat());
        let manner = match link.credit_bytes.checked_sub(demand.room_bytes) {
            _ if now < link.full_until => Manner::Waits,
            Some(left) if is_recent && u64::from(link.offers - 1) * demand.room_bytes <= left => {
                link.credit_bytes = left;
                Manner::Sends
            }
            _ => Manner::Asks,
        };
        Some(Choice {
            peer: link.successor.peer.clone(),
            manner,
            is_local: link.successor.is_local,
        })
    }

    /// What it costs to take a batch through one successor, and then as far as any successor would take it.
    fn cost_through(&self, place: usize, demand: Demand, prices: &Prices) -> f64 {
        let tiles = |it: &Link| demand.tiles.min(demand.blocks_ahead + it.successor.reach);
        let furthest = self.links.iter().map(tiles).max().unwrap_or(0);
        let run = tiles(&self.links[place]);
        // Nobody knows who will run the rest, but cheap nodes get the most work.
        let usual_price =
            self.links.len() as f64 / prices.of_links.iter().map(|it| 1.0 / it).sum::<f64>();
        let hop_seconds = WEIGHT_OF_A_HOP * demand.hop_seconds;
        let (price, reach) = (prices.of_links[place], self.longest_reach());
        let toll = HIGHEST_TOLL.min(TOLL_ON_DETOURS * self.hop_share(demand))
            * (usual_price * price.max(prices.own)).sqrt();
        let later_tile =
            usual_price * demand.tile_seconds + (usual_price + toll) * hop_seconds / reach;
        price * (hop_seconds + f64::from(run) * demand.tile_seconds)
            + f64::from(furthest - run) * later_tile
    }

    /// The share of its longest possible stage that a batch spends on the hop.
    fn hop_share(&self, demand: Demand) -> f64 {
        demand.hop_seconds / (demand.hop_seconds + self.longest_reach() * demand.tile_seconds)
    }

    fn longest_reach(&self) -> f64 {
        self.links.iter().map(|it| it.successor.reach).max().unwrap_or(1).into()
    }

    fn prices(&self, demand: Demand, now: Duration) -> Prices {
        let (load, quickest) = (self.load(), self.quickest_transfer());
        let loads = self.links.iter().filter_map(|it| Some(it.heard?.load)).chain([load]);
        let most_done = f64::from(loads.map(|it| it.done_seconds).fold(0.0, f32::max));
        let tiles = self.longest_reach().min(demand.tiles.into());
        let own_pace = f64::from(load.pace);
        let stage = own_pace * (demand.hop_seconds + tiles * demand.tile_seconds);
        // A critical batch is first in every queue, so it should rather go where its own stage is quickest.
        let left = self.thread_seconds - f64::from(load.done_seconds / load.pace);
        let left = left.max(LEAST_SHARE_LEFT * self.thread_seconds);
        let is_critical = f64::from(demand.tiles) * demand.tile_seconds > CRITICAL_SHARE * left;
        let steepness = match is_critical {
            true => 1,
            false if self.hop_share(demand) < CHEAP_HOP_SHARE => 2 * STEEPNESS,
            false => STEEPNESS,
        };
        let price = |Heard { load, load_at, at, transfer_seconds }: Heard, offers: f64| {
            let load_age = now.saturating_sub(load_at).as_secs_f64();
            let (age, wait) = (now.saturating_sub(at).as_secs_f64(), f64::from(load.wait_seconds));
            let is_remembered = offers > 0.0 || age <= TRANSFERS_REMEMBERED * transfer_seconds;
            let transfer = if is_remembered { transfer_seconds } else { quickest };
            let work = f64::from(load.done_seconds).max(LEAST_SHARE_DONE * most_done)
                + wait.min(load_age)
                + WEIGHT_OF_A_QUEUE * (wait - load_age).max(0.0)
                + (HEAD_START_STAGES + offers / self.threads) * stage
                + (1.0 + offers) * transfer / 2.0;
            let link_slowness = (transfer / (quickest + stage)).max(1.0);
            let pace = f64::from(load.pace);
            let is_recent =
                offers > 0.0 || age <= wait + STAGES_REMEMBERED * stage * pace / own_pace;
            let pace = if is_recent { pace } else { pace.min(own_pace) };
            pace * work.powi(steepness) * link_slowness.powi(2)
        };
        let own = Heard { load, load_at: now, at: now, transfer_seconds: 0.0 };
        let idle = Load { done_seconds: 0.0, wait_seconds: 0.0, ..load };
        let unheard = Heard { load: idle, transfer_seconds: quickest, ..own };
        let can_stay = self.links.iter().any(|it| it.successor.is_local);
        let of_link = |it: &Link| {
            let factor = if can_stay && !it.successor.is_local { PRICE_OF_A_LINK } else { 1.0 };
            factor * price(it.heard.unwrap_or(unheard), it.offers.into())
        };
        Prices { own: price(own, 0.0), of_links: self.links.iter().map(of_link).collect() }
    }

    /// Returns the successors that should now be asked for their loads. Pass each outcome to [`Self::note_poll`].
    pub fn take_polls(&mut self, now: Duration) -> Vec<Peer> {
        let is_due = |it: &&mut Link| {
            !it.is_polled
                && it.offers == 0
                && now >= it.failed_until
                && it.heard.is_some_and(|heard| now >= heard.load_at + TIME_BETWEEN_POLLS)
        };
        let take = |link: &mut Link| {
            link.is_polled = true;
            link.successor.peer.clone()
        };
        self.links.iter_mut().filter(is_due).map(take).collect()
    }

    /// Notes a successor's answer to a poll, or that it gave none.
    pub fn note_poll(&mut self, peer: &Peer, load: Option<Load>, now: Duration) {
        let Some(link) = self.link(peer) else { return };
        link.is_polled = false;
        if let Some((heard, load)) = link.heard.as_mut().zip(load) {
            (heard.load, heard.load_at) = (load, now);
        }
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
        link.credit_bytes = 0;
        match reply {
            Some(HandOffReply::Accepted { load, free_bytes }) => {
                link.credit_bytes = free_bytes / CREDITS_PER_FREE_ROOM;
                let transfer_seconds = now.saturating_sub(during.start).as_secs_f64();
                link.heard = Some(Heard { load, load_at: now, at: now, transfer_seconds });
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

    const DEMAND: Demand = Demand {
        blocks_ahead: 0,
        tiles: 100,
        tile_seconds: 0.01,
        hop_seconds: 0.002,
        room_bytes: 30,
    };
    const NOW: Duration = Duration::from_secs(100);

    /// A router that has worked for 10 s, and whose successors `far`, `middle` and `near` have the runs of three
    /// example blocks that begin 3, 2 and 1 after its own.
    fn router() -> Router {
        let mut router = Router::new(1, Timeouts::default(), Duration::ZERO);
        let successor = |(name, reach)| Successor {
            peer: peer(name),
            reach,
            overlap: 3 - reach,
            is_local: false,
        };
        router.note_orders([("near", 1), ("middle", 2), ("far", 3)].map(successor).into(), 20.0);
        router.note_stage(10.0, 0.0, Duration::ZERO..Duration::from_secs(10));
        for name in ["near", "middle", "far"] {
            router.note_reply(&peer(name), accepted(10.0, 0.0, 1.0), Range::default());
        }
        router
    }

    /// Makes an offer that gets this reply, and returns to whom it was made.
    fn offer(router: &mut Router, now: Duration, reply: Option<HandOffReply>) -> String {
        let choice = router.choose(DEMAND, now, |_| false).unwrap();
        router.note_reply(&choice.peer, reply, now..now);
        choice.peer.name.to_string()
    }

    fn accepted(done_seconds: f32, wait_seconds: f32, pace: f32) -> Option<HandOffReply> {
        Some(HandOffReply::Accepted {
            load: Load { done_seconds, wait_seconds, pace },
            free_bytes: 800,
        })
    }

    #[test]
    fn a_batch_goes_furthest_unless_that_node_is_slow_busy_full_or_out_of_reach() {
        let full = Some(HandOffReply::Full { still_for: Duration::ZERO });
        let loads = [accepted(10.0, 0.0, 3.0), accepted(10.0, 1.0, 1.0), accepted(12.0, 0.0, 1.0)];
        for trouble in loads.into_iter().chain([full, None]) {
            let router = &mut router();
            assert_eq!(offer(router, NOW, accepted(10.0, 0.0, 1.05)), "far");
            assert_eq!(offer(router, NOW, trouble), "far");
            assert_eq!(offer(router, NOW, accepted(30.0, 10.0, 1.0)), "middle");
            assert_eq!(offer(router, 2 * NOW, None), "far", "another has overtaken it");
        }
        assert!(router().choose(DEMAND, NOW, |_| true).is_none());
    }

    #[test]
    fn a_node_that_has_stalled_for_a_moment_gets_batches_again_after_one_poll() {
        let (router, later) = (&mut router(), NOW + TIME_BETWEEN_POLLS);
        assert_eq!(offer(router, NOW, accepted(10.0, 5.0, 1.0)), "far");
        assert!(!router.take_polls(NOW).contains(&peer("far")));
        assert_eq!(offer(router, later, accepted(10.0, 0.0, 1.0)), "middle");
        assert_eq!(router.take_polls(later), [peer("far")]);
        assert_eq!(router.take_polls(later), []);
        let idle = Load { done_seconds: 10.0, wait_seconds: 0.0, pace: 1.0 };
        router.note_poll(&peer("far"), Some(idle), later);
        assert_eq!(offer(router, later, None), "far");
    }

    #[test]
    fn class_blocks_go_unasked_only_to_a_node_that_has_just_had_ample_room() {
        let router = &mut router();
        let manner =
            |it: &mut Router| it.choose(DEMAND, NOW, |it| *it != peer("far")).unwrap().manner;
        assert_eq!(manner(router), Manner::Asks);
        router.note_reply(&peer("far"), accepted(10.0, 0.0, 1.0), NOW..NOW);
        assert_eq!([(); 3].map(|()| manner(router)), [Manner::Sends, Manner::Sends, Manner::Asks]);
    }

    #[test]
    fn a_slow_link_is_avoided_for_a_while() {
        let router = &mut router();
        router.note_reply(&peer("far"), accepted(5.0, 0.0, 1.0), NOW - NOW / 100..NOW);
        assert_eq!(offer(router, NOW, accepted(10.0, 0.0, 1.0)), "middle");
        assert_eq!(offer(router, 2 * NOW, None), "far");
    }

    #[test]
    fn class_blocks_are_made_small_only_while_no_hand_off_is_quick() {
        let router = &mut router();
        let mut after = |milliseconds: &[u64]| {
            for &time in milliseconds {
                router.note_transfer(1 << 20, Duration::from_millis(time));
            }
            router.coding()
        };
        assert_eq!(after(&[50, 50, 50, 50, 2, 50, 50, 50, 50]), SnapshotCoding::Quick);
        assert_eq!(after(&[15; 4]), SnapshotCoding::Small);
        assert_eq!(after(&[2]), SnapshotCoding::Quick);
    }

    #[test]
    fn a_busy_node_leaves_tiles_only_to_a_successor_that_has_their_example_blocks() {
        let (router, demand) = (&mut router(), Demand { blocks_ahead: 3, ..DEMAND });
        assert_eq!(router.blocks_to_leave(demand, NOW, |_| false), 0);
        router.add_backlog(5.0);
        assert_eq!(router.blocks_to_leave(demand, NOW, |_| false), 2);
        let is_near = |it: &Peer| *it == peer("near");
        assert_eq!(router.blocks_to_leave(demand, NOW, is_near), 1);

        let rest = Demand { blocks_ahead: 2, ..DEMAND };
        assert_eq!(router.blocks_to_leave(rest, NOW, |_| false), 1, "a stage runs some tiles");
        assert!(is_near(&router.choose(rest, NOW, |_| false).unwrap().peer));
        assert!(router.choose(rest, NOW, is_near).is_none());
    }

    #[test]
    fn a_node_is_still_only_for_as_long_as_the_full_nodes_ahead_of_it_are() {
        let router = &mut router();
        for seconds in [50, 2, 70] {
            let still_for = Duration::from_secs(seconds);
            offer(router, NOW, Some(HandOffReply::Full { still_for }));
        }
        assert_eq!(router.choose(DEMAND, NOW, |_| false).unwrap().manner, Manner::Waits);
        assert_eq!(router.still_for(NOW), Duration::from_secs(2));
    }
}
