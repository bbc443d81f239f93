//! The totals that a node sends with each heartbeat.

use std::{sync::Mutex, time::Duration};

use rotamax_algorithm::{ClassBlock, ExampleBlock};
use rotamax_protocol::{Meters, Rate};

use crate::Node;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Out,
    In,
}

#[derive(Default)]
pub(crate) struct Counters(Mutex<Meters>);

impl Counters {
    pub fn update(&self, change: impl FnOnce(&mut Meters)) {
        change(&mut self.0.lock().unwrap());
    }
}

pub(crate) fn add(rate: &mut Rate, amount: u64, time: Duration) {
    rate.amount += amount as f64;
    rate.seconds += time.as_secs_f64();
}

/// By one tile. Each row has an intercept too.
pub(crate) fn weights_read(examples: &ExampleBlock, block: &ClassBlock) -> u64 {
    (examples.nonzeros() + examples.rows() as u64) * block.width() as u64
}

impl Node {
    pub(crate) fn meters(&self) -> Meters {
        let (memory_bytes, peak_memory_bytes) = self.machine.memory_bytes();
        Meters {
            sent_bytes: self.machine.sent_bytes(),
            memory_bytes,
            peak_memory_bytes,
            damaged_copies: self.store.damaged_copies(),
            ..*self.counters.0.lock().unwrap()
        }
    }

    /// A ring moves one class block at a time over each link, so its time is the link's.
    pub(crate) fn count_transfer(&self, direction: Direction, bytes: usize, began: Duration) {
        let time = self.runtime.now().saturating_sub(began);
        self.counters.update(|meters| match direction {
            Direction::Out => add(&mut meters.sending, bytes as u64, time),
            Direction::In => add(&mut meters.receiving, bytes as u64, time),
        });
    }
}
