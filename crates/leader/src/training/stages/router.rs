//! Chooses the nodes that a batch of laps will visit, where their runs of slices overlap.
//!
//! Nodes that hold the same run of slices form a **pool**. A **route** is a list of hops, each of
//! which is one stage: a pool, and the consecutive slices that the batch meets there.
//!
//! Every batch in flight has a route for the rest of its laps. The work that all routes ask of a pool
//! is its **backlog**, and a pool with more backlog than the others for its speed has a higher price
//! for each second of work. A batch takes the cheapest route, and chooses again after every stage.
//! Each hop has a fixed cost, so among equal pools a route has as few hops as possible. The
//! neighbours of a slow or lost node become expensive, and pass their other slices' work on to their
//! own neighbours. So its work spreads round the whole ring, and no example block is moved.

use std::ops::Range;

use super::LapBatch;

/// A pool's price rises by a factor of e for each such share of the mean backlog that it is over.
const BACKLOG_SHARE: f64 = 0.2;
/// A route looks no further ahead, so that choosing one stays cheap on a large cluster.
const MAX_ROUTE_STEPS: usize = 32;
/// The price of a second of a light batch's delay. A second of a usual pool's work costs 1.
const LEAST_PRICE_OF_DELAY: f64 = 0.05;
const MAX_LOG_PRICE: f64 = 20.0;
/// A link also carries saved class blocks, normalizers and mass.
const LINK_BYTES_PER_HOP_BYTE: f64 = 1.5;

/// A cyclic run of slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::training) struct SliceRun {
    pub first: usize,
    pub count: usize,
}

impl SliceRun {
    /// Its slices, of `all` that there are.
    pub fn slices(self, all: usize) -> impl Iterator<Item = usize> + Clone {
        (self.first..self.first + self.count).map(move |slice| slice % all)
    }
}

/// How fast a pool is, where one usual thread has 1.
#[derive(Clone, Copy, Default)]
pub(super) struct Speed {
    /// Of all its working threads together.
    pub throughput: f64,
    pub fastest_thread: f64,
    /// Of all its nodes together.
    pub link_bytes_per_second: f64,
}

/// What a stage costs for each of its laps, however few tiles it has.
#[derive(Clone, Copy)]
pub(in crate::training) struct HopCost {
    /// On a usual thread.
    pub seconds: f64,
    /// On the slice replica's link, in each direction.
    pub bytes: f64,
}

struct Pool {
    run: SliceRun,
    speed: Speed,
    /// In seconds on a usual thread.
    backlog: f64,
}

/// One stage of a route.
#[derive(Clone, Copy, Default)]
pub(super) struct Hop {
    /// Absent if no working node holds the slice.
    pub pool: Option<usize>,
    /// Its last step is the one before this. See [`LapBatch::route`].
    pub end: usize,
    /// On a usual thread.
    seconds: f64,
}

/// The pools of one epoch, and the routes of its batches.
pub(super) struct Router {
    pools: Vec<Pool>,
    /// For each slice, the pools that hold it.
    pools_of: Vec<Vec<usize>>,
    /// For each batch. It is empty unless the batch is in flight.
    routes: Vec<Vec<Hop>>,
    hop_cost: HopCost,
    /// These two are the sums over all pools.
    backlog: f64,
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

    /// Gives the batch with this `index` the cheapest route over `steps`, or over the first of them.
    /// `urgency` is the share of the epoch's remaining time that they would need on usual threads.
    pub fn choose(&mut self, index: usize, batch: &LapBatch, steps: Range<usize>, urgency: f64) {
        self.forget(index);
        let (first, last) = (steps.start, steps.end.min(steps.start + MAX_ROUTE_STEPS));
        // For each step, the cost of the cheapest route from there on, and that route's first hop.
        let mut best = [(0.0, Hop::default()); MAX_ROUTE_STEPS + 1];
        for step in (first..last).rev() {
            let mut cheapest: Option<(f64, Hop)> = None;
            for &pool in &self.pools_of[batch.route()[step]] {
                let Some(price) = self.price(pool, urgency) else { continue };
                for hop in self.hops(pool, batch, step..last) {
                    let cost = price * hop.seconds + best[hop.end - first].0;
                    cheapest = cheapest.filter(|it| it.0 <= cost).or(Some((cost, hop)));
                }
            }
            let stranded = Hop { pool: None, end: step + 1, seconds: 0.0 };
            best[step - first] = cheapest.unwrap_or((best[step + 1 - first].0, stranded));
        }
        let mut step = first;
        while step < last {
            let hop = best[step - first].1;
            self.add_backlog(hop.pool, hop.seconds);
            self.routes[index].push(hop);
            step = hop.end;
        }
    }

    /// The stages that a pool could run from the first of these steps, longest first.
    fn hops(
        &self,
        pool: usize,
        batch: &LapBatch,
        steps: Range<usize>,
    ) -> impl Iterator<Item = Hop> {
        let (Pool { run, speed, .. }, all) = (&self.pools[pool], self.pools_of.len());
        let (laps, slice) = (batch.laps().len() as f64, batch.route()[steps.start]);
        let slices_left = run.count - (slice + all - run.first) % all;
        let last =
            if run.count == all { steps.end } else { steps.end.min(steps.start + slices_left) };
        // A slow link keeps the pool's threads waiting for this long.
        let link_bytes = LINK_BYTES_PER_HOP_BYTE * laps * self.hop_cost.bytes;
        let least = link_bytes / speed.link_bytes_per_second * speed.throughput;
        (steps.start + 1..=last).rev().map(move |end| {
            let seconds = laps * self.hop_cost.seconds + batch.seconds(steps.start..end);
            Hop { pool: Some(pool), end, seconds: seconds.max(least) }
        })
    }

    /// The price of a usual thread's second of work in a pool, if that pool is working.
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
