//! Arithmetic about room and time. The leader and `rotamax plan` get their answers from the same
//! functions.

mod admission;
mod braid;
mod cost;
mod footprint;
mod placement;

pub use admission::{Needs, Verdict, admit};
pub use braid::strand_length;
pub use cost::{Pace, RingCost, USUAL_PACKED_SHARE};
pub use footprint::{Footprint, process_bytes, seat_budget_bytes, side_bytes, task_budget_bytes};
pub use placement::{Candidate, Placement, Problem, RingPlan, SeatPlan};
pub(crate) use {admission::BATCHES_PER_EPOCH, footprint::OPEN_BATCHES};
