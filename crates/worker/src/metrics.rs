//! The totals that a node sends with each heartbeat.

use std::{sync::Mutex, time::Duration};

use rotamax_wire::{NodeMetrics, Rate};

use crate::Node;

/// A smaller transfer says more about the two nodes' load than about their links.
const LEAST_TIMED_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Out,
    In,
}

#[derive(Default)]
pub(crate) struct Counters {
    totals: Mutex<NodeMetrics>,
    /// When the last transfer in each direction ended.
    counted_until: Mutex<[Duration; 2]>,
}

impl Counters {
    pub fn update(&self, change: impl FnOnce(&mut NodeMetrics)) {
        change(&mut self.totals.lock().unwrap());
    }
}

pub(crate) fn add(rate: &mut Rate, amount: u64, time: Duration) {
    rate.amount += amount as f64;
    rate.seconds += time.as_secs_f64();
}

impl Node {
    pub(crate) fn metrics(&self) -> NodeMetrics {
        let (memory_bytes, peak_memory_bytes) = self.machine.memory_bytes();
        NodeMetrics {
            sent_bytes: self.machine.sent_bytes(),
            memory_bytes,
            peak_memory_bytes,
            damaged_copies: self.store.damaged_copies(),
            ..*self.counters.totals.lock().unwrap()
        }
    }

    /// Transfers that overlap share the link, so time in which an earlier one ran is not counted again.
    pub(crate) fn count_transfer(&self, direction: Direction, bytes: u64, began: Duration) {
        if bytes < LEAST_TIMED_BYTES {
            return;
        }
        let now = self.runtime.now();
        let counted_until = &mut self.counters.counted_until.lock().unwrap()[direction as usize];
        let time = now.saturating_sub(began.max(std::mem::replace(counted_until, now)));
        self.counters.update(|metrics| match direction {
            Direction::Out => add(&mut metrics.sending, bytes, time),
            Direction::In => add(&mut metrics.receiving, bytes, time),
        });
    }
}
