//! A run's decisions. Events and the time go in, and actions come out. Nothing here does I/O or reads a clock.
//!
//! A time is the duration since any fixed moment.

mod job;
mod shares;
mod state;
mod trouble;
mod views;

pub use self::{
    job::{Call, Course, Following, JobFacts, RollCall, Step},
    shares::{
        Candidate, Helper, Helpers, Silence, best_first, deal, files_at_once, longest_silence,
    },
    state::{Absence, Fate, Looks, Presence, Solitude, Standing, TurnToBegin},
    trouble::{Fault, Opinion, Remedy, Streak, Trouble, weigh_opinions},
    views::{PinsFate, View, weigh_views},
};

#[cfg(test)]
fn seconds(count: u64) -> std::time::Duration {
    std::time::Duration::from_secs(count)
}
