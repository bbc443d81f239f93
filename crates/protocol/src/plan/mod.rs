//! Arithmetic about room and time. The leader and `rotamax plan` get their answers from the same
//! functions.

mod admission;
mod cost;
mod disk;
mod footprint;
mod placement;
mod steps;

pub use admission::{Needs, Taken, Verdict, admit};
pub use cost::{Pace, Workload};
pub use disk::{Booking, Measured};
pub use footprint::{
    Allowance, Footprint, ORDERING_STEP, allocator_slack_bytes, memory_for_task, process_bytes,
    seat_budget_bytes, side_bytes, task_budget_bytes,
};
pub use placement::{Candidate, Placement, Problem};
pub use steps::{
    PAGES_AT_ONCE, StepMemory, VALIDATION_GROUP_BYTES, VALIDATION_TABLE_BYTES, check_step_fits,
};
pub(crate) use {
    cost::group_count,
    disk::{SUMMARY_FAN_IN, room_bytes},
};
