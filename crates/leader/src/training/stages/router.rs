//! Chooses the nodes that a lap batch will visit. There is a choice wherever runs of slices
//! overlap.
//!
//! Nodes that hold the same run of slices form a **pool**. A **route** is a list of **hops**. Each
//! hop is one stage: a pool, and the consecutive slices that the batch meets there.
//!
//! Every batch in flight has a route for its next steps. The work that all the routes ask of a pool
//! is its **backlog**. Each pool has a **price** for a second of work, which is higher the longer
//! its backlog would take compared with the mean. A batch takes the cheapest route, and chooses
//! again after every stage. Each hop adds a fixed amount of work, so among equal pools a route has
//! as few hops as possible.
//!
//! The neighbours of a slow or lost node get its work and become expensive. Routes then take their
//! other slices to their own neighbours, and so on. So the extra work spreads over all the nodes,
//! and no example block is moved.

use std::ops::Range;

use super::LapBatch;

/// A pool's price is multiplied by e each time its backlog grows by this share of the mean backlog.
const BACKLOG_SHARE: f64 = 0.2;
/// A route covers at most this many steps, so that choosing one stays cheap on a large cluster.
const MAX_ROUTE_STEPS: usize = 32;
/// What it costs to delay a batch that is not urgent by a second. For comparison, a second of work
/// in a pool with the mean backlog costs 1.
const LEAST_PRICE_OF_DELAY: f64 = 0.05;
/// The limit on the logarithm of a price, which keeps prices finite.
const MAX_LOG_PRICE: f64 = 20.0;
/// The bytes that a link is assumed to carry for each byte of a hop. It also carries saved class
/// blocks, normalizers and mass.
const LINK_BYTES_PER_HOP_BYTE: f64 = 1.5;

/// Some consecutive slices. The last slice is followed by the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::training) struct SliceRun {
    pub first: usize,
    pub count: usize,
}

impl SliceRun {
    /// The numbers of its slices, for data that has `all` slices.
    pub fn slices(self, all: usize) -> impl Iterator<Item = usize> + Clone {
        (self.first..self.first + self.count).map(move |slice| slice % all)
    }
}

/// How fast a pool is. A usual thread has a speed of 1.
#[derive(Clone, Copy, Default)]
pub(super) struct Speed {
    /// The speed of all its working threads together.
    pub throughput: f64,
    pub fastest_thread: f64,
    /// The speed of all its nodes' links together.
    pub link_bytes_per_second: f64,
}

/// What a stage costs for each of its laps, however few tiles it has.
#[derive(Clone, Copy)]
pub(in crate::training) struct HopCost {
    /// The time to unpack and pack a class block, on a usual thread.
    pub seconds: f64,
    /// The size of a class block, which crosses the slice replica's link once in each direction.
    pub bytes: f64,
}

/// What the router knows about one pool.
struct Pool {
    run: SliceRun,
    speed: Speed,
    /// The work that the routes ask of it, in seconds on a usual thread.
    backlog: f64,
}

/// One stage of a route.
#[derive(Clone, Copy, Default)]
pub(super) struct Hop {
    /// The pool that is to run it, or `None` if no working node holds its slice.
    pub pool: Option<usize>,
    /// The step after its last, as a position in [`LapBatch::slices`].
    pub end: usize,
    /// The work that it adds to its pool's backlog.
    seconds: f64,
}

/// The pools of one epoch, and the routes of its batches.
pub(super) struct Router {
    pools: Vec<Pool>,
    /// For each slice, the pools that hold it.
    pools_of: Vec<Vec<usize>>,
    /// Each batch's route. It is empty unless the batch is waiting or running.
    routes: Vec<Vec<Hop>>,
    hop_cost: HopCost,
    /// The sum of the pools' backlogs.
    backlog: f64,
    /// The sum of the pools' throughputs.
    throughput: f64,
}

impl Router {
    pub fn new(slices: usize, batches: usize, hop_cost: HopCost) -> Self {
        let (pools_of, routes) = (vec![Vec::new(); slices], vec![Vec::new(); batches]);
        Self { pools: Vec::new(), pools_of, routes, hop_cost, backlog: 0.0, throughput: 0.0 }
    }

    /// The number of the pool with this run. A new pool gets the next number, and has no speed.
    pub fn pool_with(&mut self, run: SliceRun) -> usize {
        let known = self.pools_of[run.first].iter().find(|&&pool| self.pools[pool].run == run);
        known.copied().unwrap_or_else(|| {
            let pool = self.pools.len();
            self.pools.push(Pool { run, speed: Speed::default(), backlog: 0.0 });
            run.slices(self.pools_of.len()).for_each(|slice| self.pools_of[slice].push(pool));
            pool
        })
    }

    pub fn pools_of(&self, slice: usize) -> &[usize] {
        &self.pools_of[slice]
    }

    /// Returns true if the pool's throughput has changed, so that routes should be chosen again.
    pub fn set_speed(&mut self, pool: usize, speed: Speed) -> bool {
        let before = std::mem::replace(&mut self.pools[pool].speed, speed).throughput;
        self.throughput += speed.throughput - before;
        before != speed.throughput
    }

    /// The first hop of a batch's route, if it has one.
    pub fn next_hop(&self, batch: usize) -> Option<Hop> {
        self.routes[batch].first().copied()
    }

    /// Drops a batch's route.
    pub fn forget(&mut self, batch: usize) {
        while let Some(hop) = self.routes[batch].pop() {
            self.add_backlog(hop.pool, -hop.seconds);
        }
    }

    fn add_backlog(&mut self, pool: Option<usize>, seconds: f64) {
        if let Some(pool) = pool {
            self.pools[pool].backlog += seconds;
            self.backlog += seconds;
        }
    }

    /// Gives the batch at position `index` the cheapest route over `steps`, or over as many of them
    /// as a route can have. `urgency` is the share of the epoch's remaining time that they would
    /// need on a usual thread.
    pub fn choose(&mut self, index: usize, batch: &LapBatch, steps: Range<usize>, urgency: f64) {
        self.forget(index);
        let (first, last) = (steps.start, steps.end.min(steps.start + MAX_ROUTE_STEPS));
        // This is dynamic programming from the last step backwards. For each step, `best` has the
        // cost of the cheapest route from there on, and that route's first hop.
        let mut best = [(0.0, Hop::default()); MAX_ROUTE_STEPS + 1];
        for step in (first..last).rev() {
            let mut cheapest: Option<(f64, Hop)> = None;
            for &pool in &self.pools_of[batch.slices()[step]] {
                let Some(price) = self.price(pool, urgency) else { continue };
                for hop in self.hops(pool, batch, step..last) {
                    let cost = price * hop.seconds + best[hop.end - first].0;
                    cheapest = cheapest.filter(|it| it.0 <= cost).or(Some((cost, hop)));
                }
            }
            let unheld = Hop { pool: None, end: step + 1, seconds: 0.0 };
            best[step - first] = cheapest.unwrap_or((best[step + 1 - first].0, unheld));
        }
        let mut step = first;
        while step < last {
            let hop = best[step - first].1;
            self.add_backlog(hop.pool, hop.seconds);
            self.routes[index].push(hop);
            step = hop.end;
        }
    }

    /// The stages that a pool could run, beginning at the first of these steps. The longest is
    /// first.
    fn hops(
        &self,
        pool: usize,
        batch: &LapBatch,
        steps: Range<usize>,
    ) -> impl Iterator<Item = Hop> {
        let (Pool { run, speed, .. }, all) = (&self.pools[pool], self.pools_of.len());
        let (laps, slice) = (batch.laps().len() as f64, batch.slices()[steps.start]);
        let slices_left = run.count - (slice + all - run.first) % all;
        let last =
            if run.count == all { steps.end } else { steps.end.min(steps.start + slices_left) };
        // If the link is slower than the threads, the hop takes up the pool for as long as its
        // transfer does. This is that time, as work.
        let link_bytes = LINK_BYTES_PER_HOP_BYTE * laps * self.hop_cost.bytes;
        let least = link_bytes / speed.link_bytes_per_second * speed.throughput;
        (steps.start + 1..=last).rev().map(move |end| {
            let seconds = laps * self.hop_cost.seconds + batch.seconds(steps.start..end);
            Hop { pool: Some(pool), end, seconds: seconds.max(least) }
        })
    }

    /// The price of a second of work in a pool, or `None` if the pool has no working thread.
    fn price(&self, pool: usize, urgency: f64) -> Option<f64> {
        let Pool { speed, backlog, .. } = self.pools[pool];
        let mean_seconds = (self.backlog / self.throughput).max(f64::MIN_POSITIVE);
        let excess = (backlog / speed.throughput / mean_seconds - 1.0) / BACKLOG_SHARE;
        // The batch's own delay has a price too, which rises steeply as it becomes critical.
        let delay = LEAST_PRICE_OF_DELAY + (urgency / speed.fastest_thread).powi(4);
        let price = excess.min(MAX_LOG_PRICE).exp() + delay / speed.fastest_thread;
        (speed.throughput > 0.0).then_some(price)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::training::batches::{
        Lap,
        tests::{batch_of, lap},
    };

    const SPEED: Speed =
        Speed { throughput: 1.0, fastest_thread: 1.0, link_bytes_per_second: f64::INFINITY };

    /// A router for four slices with a pool for each `(first, count)`, and a lap that takes a
    /// second on each slice.
    fn router_and_batch(runs: &[(usize, usize)]) -> (Router, LapBatch) {
        let mut router = Router::new(4, 2, HopCost { seconds: 0.01, bytes: 0.0 });
        for &(first, count) in runs {
            let pool = router.pool_with(SliceRun { first, count });
            router.set_speed(pool, SPEED);
        }
        let lap = Lap { cost: 4_000_000_000, ..lap(0, 0, 4, 1) };
        (router, batch_of(lap, &[0..1, 1..2, 2..3, 3..4]))
    }

    /// Routes a batch, and returns each hop's pool and end.
    fn route(router: &mut Router, index: usize, batch: &LapBatch) -> Vec<(Option<usize>, usize)> {
        router.choose(index, batch, 0..4, 0.0);
        router.routes[index].iter().map(|hop| (hop.pool, hop.end)).collect()
    }

    #[test]
    fn a_route_has_the_fewest_hops_and_avoids_the_pools_that_have_a_backlog() {
        let (mut router, batch) = router_and_batch(&[(0, 2), (1, 2), (2, 2), (3, 2)]);
        assert_eq!(route(&mut router, 0, &batch), [(Some(0), 2), (Some(2), 4)]);
        assert_eq!(route(&mut router, 1, &batch), [(Some(3), 1), (Some(1), 3), (Some(3), 4)]);
    }

    #[test]
    fn a_step_has_no_pool_if_none_of_its_slice_s_replicas_is_working() {
        let (mut router, batch) = router_and_batch(&[(0, 2), (2, 1), (3, 1)]);
        router.set_speed(1, Speed::default());
        assert_eq!(route(&mut router, 0, &batch), [(Some(0), 2), (None, 3), (Some(2), 4)]);
    }
}
