//! Promise 3, as it can be seen in the sessions between the leader and its workers.
//!
//! A worker that has been fenced off computes the right bits, so no check of the bits can show that
//! its result was turned away. But each committed block names the ticket under which it was accepted,
//! and a worker must have reported that block under that ticket before the leader released it.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_wire::{Object, Order, Outcome, Report, SavedBlock, Ticket};

use super::LEDGER;
use crate::Moment;

/// What the workers have reported under tickets that were live at the time.
#[derive(Default)]
pub(super) struct Writers {
    released: BTreeSet<Ticket>,
    saved: BTreeMap<Ticket, Vec<Object>>,
}

impl Writers {
    pub fn has_written(&self, block: &SavedBlock) -> bool {
        self.saved.get(&block.writer).is_some_and(|objects| objects.contains(&block.object))
    }
}

/// The leader is sending this order.
pub(crate) fn see_order(order: Order) {
    if let Order::Release(ticket) = order {
        LEDGER.with_borrow_mut(|ledger| ledger.writers.released.insert(ticket));
    }
}

/// A worker is sending this report to the node `leader`.
pub(crate) fn see_report(leader: usize, report: Report) {
    if let Report::Finished(ticket, Ok(Outcome::Saved(objects))) = report {
        LEDGER.with_borrow_mut(|ledger| {
            if !ledger.writers.released.contains(&ticket) {
                ledger.writers.saved.insert(ticket, objects);
            }
        });
        Moment::BeforeAccept.announce(leader);
    }
}
