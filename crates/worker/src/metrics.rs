//! The running totals that a node sends to the leader with each heartbeat.

use std::{fmt::Display, ops::Range, sync::Mutex, time::Duration};

use rotamax_base::Error;
use rotamax_runtime::Runtime;
use rotamax_wire::{NodeMetrics, NodeName, Rate};

/// Smaller transfers are not timed, because they measure the two nodes' load and not their links.
const LEAST_TIMED_BYTES: u64 = 128 << 10;

/// Whether this node sent a transfer or received it.
#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Out,
    In,
}

/// Counts a node's arithmetic, transfers and rejections. From the first two the leader estimates
/// the node's throughput.
pub(crate) struct Counters {
    node: NodeName,
    totals: Mutex<NodeMetrics>,
    /// When the last transfer in each [`Direction`] ended.
    counted_until: Mutex<[Duration; 2]>,
}

impl Counters {
    /// `node` is this node's name, which appears in rejections.
    pub fn new(node: NodeName) -> Self {
        Self { node, totals: Mutex::default(), counted_until: Mutex::default() }
    }

    /// Returns the totals so far. The fields that are not counted here are zero.
    pub fn totals(&self) -> NodeMetrics {
        *self.totals.lock().unwrap()
    }

    /// Counts the work of one stage, and the time that it took on its thread.
    pub fn count_arithmetic(&self, rows_scored: u64, time: Duration) {
        add(&mut self.totals.lock().unwrap().arithmetic, rows_scored, time);
    }

    /// Calls `work`, which should only compute, and counts how much of a processor its thread got.
    pub fn time_work<T>(&self, runtime: &dyn Runtime, work: impl FnOnce() -> T) -> T {
        let (mut work, mut output) = (Some(work), None);
        let time = runtime.time_work(&mut || output = work.take().map(|work| work()));
        let rate = &mut self.totals.lock().unwrap().processor;
        rate.amount += time.processor.as_secs_f64();
        rate.seconds += time.elapsed.as_secs_f64();
        output.expect("the runtime has called it once")
    }

    /// Counts a transfer that has just ended. Transfers that overlap share the link, so the time in
    /// which an earlier one was running is not counted again.
    pub fn count_transfer(&self, direction: Direction, bytes: u64, during: Range<Duration>) {
        if bytes < LEAST_TIMED_BYTES {
            return;
        }
        let counted_until = &mut self.counted_until.lock().unwrap()[direction as usize];
        let time = during.end.saturating_sub(during.start.max(*counted_until));
        *counted_until = during.end.max(*counted_until);
        let totals = &mut *self.totals.lock().unwrap();
        match direction {
            Direction::Out => add(&mut totals.sending, bytes, time),
            Direction::In => add(&mut totals.receiving, bytes, time),
        }
    }

    /// Counts and logs that `what` was refused because its sender had been fenced off. Returns the
    /// error to give the sender.
    pub fn reject(&self, what: impl Display) -> Error {
        self.totals.lock().unwrap().rejections += 1;
        tracing::warn!("rejected {what}, which has been fenced off");
        Error::fenced(format!("{} rejected {what}", self.node))
    }
}

fn add(rate: &mut Rate, amount: u64, time: Duration) {
    rate.amount += amount as f64;
    rate.seconds += time.as_secs_f64();
}
