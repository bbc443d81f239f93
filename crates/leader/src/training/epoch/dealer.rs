//! Deals a plan's legs to the replicas on which they begin, and knows which have not ended. It does no
//! I/O and knows no tasks.
//!
//! A replica gets a few batches at a time, heaviest first, and asks when it wants more. So a slow replica
//! begins few laps. Cheap legs share a batch, because a stage of one would take less time than its hand-off.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use rotamax_base::Failpoint;
use rotamax_planner::batch_seconds;
use rotamax_wire::Leg;

/// A replica that has asked for legs.
pub(super) struct Taker {
    /// The slices that it holds.
    pub slices: Vec<usize>,
    pub threads: u32,
    /// The speed of one of its threads, where a usual thread has a speed of 1.
    pub speed: f64,
    /// A straggler is dealt the lightest legs, so that the epoch does not wait for it.
    pub is_straggler: bool,
}

/// What the plan's replicas can take between them.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    pub threads: u32,
    /// How many stages a lap usually has.
    pub stages: f64,
    /// The most room that a batch of several legs may take.
    pub batch_bytes: u64,
    /// The size of all their buffers.
    pub buffer_bytes: u64,
}

/// What is remembered of a leg that has been dealt, until it has ended and any result of it is saved.
struct InFlight {
    room_bytes: u64,
    /// Whether it may still add mass to an accumulator.
    counts: bool,
    saves: bool,
    class_block: u32,
}

/// The legs of one plan that are not over.
pub(super) struct Dealer {
    /// For each slice, the legs that begin in it, by their nanoseconds and their numbers.
    queues: Vec<BTreeMap<(u64, u32), Leg>>,
    queued_seconds: f64,
    /// The most that `queued_seconds` has been.
    all_seconds: f64,
    /// The legs whose first class blocks could not be read when their turn came, each with its slice.
    blocked: Vec<(usize, Leg)>,
    in_flight: BTreeMap<u32, InFlight>,
    in_flight_bytes: u64,
    /// How many legs, dealt or not, may still add mass.
    counting: usize,
    /// How often the replicas' buffers have jammed.
    jams: u32,
}

impl Dealer {
    pub fn new(slices: usize) -> Self {
        Self {
            queues: vec![BTreeMap::new(); slices],
            queued_seconds: 0.0,
            all_seconds: 0.0,
            blocked: Vec::new(),
            in_flight: BTreeMap::new(),
            in_flight_bytes: 0,
            counting: 0,
            jams: 0,
        }
    }

    /// Adds a leg that any replica of this slice can begin.
    pub fn add(&mut self, slice: usize, leg: Leg) {
        self.counting += usize::from(!leg.counts.is_empty());
        self.enqueue(slice, leg);
    }

    /// Adds a leg that the caller gives to a replica itself.
    pub fn add_dealt(&mut self, leg: &Leg) {
        self.counting += usize::from(!leg.counts.is_empty());
        self.note_dealt(leg);
    }

    fn enqueue(&mut self, slice: usize, leg: Leg) {
        self.queued_seconds += leg.seconds_left();
        self.all_seconds = self.all_seconds.max(self.queued_seconds);
        self.queues[slice].insert(((1e9 * leg.seconds_left()) as u64, leg.number), leg);
    }

    fn note_dealt(&mut self, leg: &Leg) {
        let &Leg { number, room_bytes, saves, at, .. } = leg;
        let (counts, class_block) = (!leg.counts.is_empty(), at.class_block);
        self.in_flight.insert(number, InFlight { room_bytes, counts, saves, class_block });
        self.in_flight_bytes += room_bytes;
    }

    /// The legs that are waiting for their turn.
    pub fn queued(&self) -> impl Iterator<Item = &Leg> {
        self.queues.iter().flat_map(BTreeMap::values)
    }

    /// Whether some leg that begins in this slice has yet to be dealt.
    pub fn has_queued_in(&self, slice: usize) -> bool {
        !self.queues[slice].is_empty()
    }

    /// Whether some leg has yet to be dealt.
    pub fn has_queued(&self) -> bool {
        !self.blocked.is_empty() || self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// How many legs have been dealt, and are not known to be over.
    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// Whether the accumulators have all the mass that the plan's legs were to count.
    pub fn has_counted_all(&self) -> bool {
        self.counting == 0
    }

    /// Notes that a leg has run its last tile, and returns its class block.
    pub fn note_end(&mut self, number: u32) -> u32 {
        let leg = self.in_flight.get_mut(&number).expect("a leg ends only once");
        self.counting -= usize::from(std::mem::take(&mut leg.counts));
        let class_block = leg.class_block;
        if !leg.saves {
            self.forget(number);
        }
        class_block
    }

    /// Forgets a leg that has been saved, or that a replica has returned.
    pub fn forget(&mut self, number: u32) {
        let leg = self.in_flight.remove(&number).expect("a leg is in only one place");
        self.counting -= usize::from(leg.counts);
        self.in_flight_bytes -= leg.room_bytes;
    }

    /// Halves the room that the legs in flight may take from now on.
    pub fn note_jam(&mut self) {
        self.jams += 1;
    }

    /// Returns the batches for each of `takers`. `can_begin` says whether a leg's class block can be read.
    pub fn deal(
        &mut self,
        takers: &[Taker],
        capacity: Capacity,
        can_begin: impl Fn(&Leg) -> bool,
    ) -> Vec<Vec<Vec<Leg>>> {
        for (slice, leg) in Vec::from_iter(self.blocked.extract_if(.., |it| can_begin(&it.1))) {
            self.enqueue(slice, leg);
        }
        let Capacity { threads, stages, batch_bytes, buffer_bytes } = capacity;
        let seconds = batch_seconds(self.all_seconds, self.queued_seconds, threads.into(), stages);
        let usual_bytes =
            if Failpoint::Crowding.is_on() { 2 * buffer_bytes } else { buffer_bytes / 2 };
        let most_bytes = usual_bytes.unbounded_shr(self.jams);
        let mut hands = vec![Vec::new(); takers.len()];
        let mut places = Vec::from_iter(takers.iter().map(|taker| 2 * taker.threads));
        // The next batch goes to the taker that would have finished its batches first, or else to the fastest.
        let turn = |nanoseconds: u64, index: usize| {
            Reverse((nanoseconds, Reverse((1e3 * takers[index].speed) as u64), index))
        };
        let mut turns = BinaryHeap::from_iter((0..takers.len()).map(|index| turn(0, index)));
        while (self.in_flight.is_empty() || self.in_flight_bytes < most_bytes)
            && let Some(Reverse((nanoseconds, _, index))) = turns.pop()
        {
            let taker = &takers[index];
            let batch = self.next_batch(taker, seconds * taker.speed, batch_bytes, &can_begin);
            if batch.is_empty() {
                continue;
            }
            let cost = batch.iter().map(Leg::seconds_left).sum::<f64>() / taker.speed;
            hands[index].push(batch);
            // A heavy leg is all that one thread should have ahead of it.
            places[index] = places[index].saturating_sub(1 + u32::from(cost > 2.0 * seconds));
            if places[index] > 0 {
                turns.push(turn(
                    nanoseconds + 1 + (1e9 * cost) as u64 / u64::from(taker.threads),
                    index,
                ));
            }
        }
        hands
    }

    /// Takes legs from a taker's slices up to these limits. The first leg may exceed them.
    fn next_batch(
        &mut self,
        taker: &Taker,
        most_seconds: f64,
        most_bytes: u64,
        can_begin: &impl Fn(&Leg) -> bool,
    ) -> Vec<Leg> {
        let (mut batch, mut seconds, mut bytes) = (Vec::new(), 0.0, 0);
        loop {
            let candidates = taker.slices.iter().filter_map(|&slice| {
                let mut keys = self.queues[slice].keys();
                Some((*if taker.is_straggler { keys.next() } else { keys.next_back() }?, slice))
            });
            let next = if taker.is_straggler { candidates.min() } else { candidates.max() };
            let Some((key, slice)) = next else { return batch };
            let leg = &self.queues[slice][&key];
            let fits = seconds + leg.seconds_left() <= most_seconds
                && bytes + leg.room_bytes <= most_bytes;
            if !fits && !batch.is_empty() {
                return batch;
            }
            let leg = self.queues[slice].remove(&key).expect("it has just been seen");
            self.queued_seconds -= leg.seconds_left();
            if can_begin(&leg) {
                (seconds, bytes) = (seconds + leg.seconds_left(), bytes + leg.room_bytes);
                self.note_dealt(&leg);
                batch.push(leg);
            } else {
                self.blocked.push((slice, leg));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::{LapPosition, Spent};

    use super::*;

    const CAPACITY: Capacity =
        Capacity { threads: 2, stages: 1.0, batch_bytes: 30, buffer_bytes: 1000 };

    /// A dealer with one slice, whose legs take these seconds and 10 bytes each.
    fn dealer(seconds: impl IntoIterator<Item = f32>) -> Dealer {
        let mut dealer = Dealer::new(1);
        for (number, tile_seconds) in (0..).zip(seconds) {
            let (at, spent) =
                (LapPosition { class_block: number, part: 0, tile: 0 }, Spent::default());
            let counts = Vec::from_iter(Some(0..1));
            let leg = Leg {
                number,
                at,
                end: 1,
                counts,
                saves: true,
                room_bytes: 10,
                tile_seconds,
                spent,
            };
            dealer.add(0, leg);
        }
        dealer
    }

    fn taker(is_straggler: bool) -> Taker {
        Taker {
            slices: vec![0],
            threads: 1,
            speed: if is_straggler { 0.5 } else { 1.0 },
            is_straggler,
        }
    }

    fn numbers(hand: &[Vec<Leg>]) -> Vec<Vec<u32>> {
        hand.iter().map(|batch| batch.iter().map(|leg| leg.number).collect()).collect()
    }

    #[test]
    fn a_heavy_leg_has_a_fast_thread_to_itself_and_light_ones_share_batches() {
        let mut dealer = dealer([1.0; 10].into_iter().chain([70.0]));
        let hands = dealer.deal(&[true, false, false].map(taker), CAPACITY, |_| true);
        assert_eq!(numbers(&hands[0]), [[0, 1], [2, 3]]);
        assert_eq!(numbers(&hands[1]), [[10]]);
        assert_eq!(numbers(&hands[2]), [[9, 8, 7], [6, 5, 4]]);
    }

    #[test]
    fn each_jam_halves_the_legs_in_flight_until_one_batch_travels_alone() {
        for (jams, expected) in [(0, 8), (1, 4), (3, 1), (100, 1)] {
            let mut dealer = dealer([1.0; 20]);
            (0..jams).for_each(|_| dealer.note_jam());
            let capacity = Capacity { batch_bytes: 10, buffer_bytes: 160, ..CAPACITY };
            dealer.deal(&[false; 9].map(taker), capacity, |_| true);
            assert_eq!(dealer.in_flight(), expected);
        }
    }

    #[test]
    fn a_leg_waits_for_its_input_and_its_mass_is_awaited_until_it_has_ended() {
        let mut dealer = dealer([1.0]);
        for can_begin in [false, true] {
            assert!(dealer.has_queued());
            dealer.deal(&[taker(false)], CAPACITY, |_| can_begin);
        }
        assert!(!dealer.has_queued() && !dealer.has_counted_all());
        dealer.note_end(0);
        assert_eq!((dealer.has_counted_all(), dealer.in_flight()), (true, 1));
        dealer.forget(0);
        assert_eq!(dealer.in_flight(), 0);
    }
}
