//! Arithmetic about room and time. The leader and `rotamax plan` get their answers from the same
//! functions.

mod admission;
mod braid;
mod cost;
mod disk;
mod footprint;
mod placement;

pub use admission::{Needs, Taken, Verdict, admit};
pub use braid::strand_length;
pub use cost::{Pace, RingCost, USUAL_PACKED_SHARE};
pub use disk::{Booking, Measured};
pub use footprint::{Footprint, process_bytes, seat_budget_bytes, side_bytes, task_budget_bytes};
pub use placement::{Candidate, Placement, Problem, RingPlan, SeatPlan};
pub(crate) use {
    disk::{BATCHES_PER_EPOCH, SUMMARY_FAN_IN},
    footprint::OPEN_BATCHES,
};
