//! The result of a run: how often things happened, and the first broken promise.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fmt::{Arguments, Display},
    time::Duration,
};

use crate::random;

/// The `tracing` target of the simulator's own lines.
pub const NOTES: &str = "simulator";

/// How often each named thing has happened.
pub type Counts = BTreeMap<String, u64>;

/// The result of one simulation.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Run {
    /// The first promise that was broken, or the first panic.
    pub violation: Option<String>,
    /// How often each fault, recovery and other event happened.
    pub counts: Counts,
    /// How much simulated time the run took.
    pub simulated: Duration,
    /// A hash of the size and the time of every message. Equal traces show that a run was replayed
    /// exactly.
    pub trace: u64,
}

impl Run {
    /// Panics if the run had a violation.
    #[track_caller]
    pub fn assert_clean(&self) {
        if let Some(violation) = &self.violation {
            panic!("after {:.3?}: {violation}", self.simulated);
        }
    }
}

thread_local! {
    static RUN: RefCell<Run> = RefCell::default();
}

pub fn reset() {
    RUN.take();
}

pub fn close(simulated: Duration) -> Run {
    trace(random::bits());
    Run { simulated, ..RUN.take() }
}

/// Mixes a value into the run's trace.
pub fn trace(value: u64) {
    RUN.with_borrow_mut(|run| run.trace = rotamax_kernel::mix(run.trace ^ value));
}

/// Counts one more of something.
pub fn count(what: &str) {
    RUN.with_borrow_mut(|run| match run.counts.get_mut(what) {
        Some(count) => *count += 1,
        None => drop(run.counts.insert(what.to_owned(), 1)),
    });
}

/// Counts something at most once in a run, so that a sweep shows how many runs had it.
pub fn count_once(what: String) {
    RUN.with_borrow_mut(|run| run.counts.insert(what, 1));
}

/// Returns how often something has happened so far in this run.
pub fn count_of(what: &str) -> u64 {
    RUN.with_borrow(|run| run.counts.get(what).copied().unwrap_or(0))
}

/// Adds a line to the log that `ROTAMAX_SIM_LOG=1` prints.
pub fn note(line: Arguments) {
    tracing::trace!(target: NOTES, "{line}");
}

/// Records a violation, unless there is an earlier one. The run ends after the present step.
pub fn violate(what: impl Display) {
    note(format_args!("VIOLATION: {what}"));
    RUN.with_borrow_mut(|run| run.violation = run.violation.take().or(Some(what.to_string())));
}

pub fn is_violated() -> bool {
    RUN.with_borrow(|run| run.violation.is_some())
}

/// Like `assert!`, but without unwinding through the code under test.
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            $crate::trace::violate(format_args!($($message)+));
        }
    };
}
pub(crate) use require;
