//! Deliberate bugs, there to show that the checks of the promises can fail.
//!
//! They exist only in builds with debug assertions. That is a property of the profile, so unlike a
//! cargo feature it cannot leak into a release build from some other crate in the workspace.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// A deposed leader's transactions are applied.
    FencingOff,
    /// The leader still takes the results that a holder was saving when it was fenced off.
    FencedHolderKept,
    /// One copy of each object is made, and is taken to be enough.
    OneCopy,
    /// Copies are reported as saved without an fsync.
    FsyncOff,
    /// The first class block's mass is tallied twice.
    MassTwice,
    /// The leader has the first stage of each epoch counted twice.
    PartTwice,
    /// Admission takes the weights to pack into a tenth of what it should.
    Underbooked,
    /// On a node's threads for arithmetic, job 1's work panics and job 2's asks for more memory than
    /// there is. In the leader, job 3's steps panic.
    FaultyJobs,
    /// Every query panics.
    FaultyQueries,
    /// Job 1's tasks, and the results of job 2's tasks, are too long for a message.
    OversizedMessages,
}

#[cfg(not(debug_assertions))]
impl Sabotage {
    pub const fn is_on(self) -> bool {
        false
    }
}

#[cfg(debug_assertions)]
mod switch {
    use std::cell::Cell;

    use super::Sabotage;

    thread_local! {
        static ON: Cell<Option<Sabotage>> = Cell::new(from_environment());
    }

    fn from_environment() -> Option<Sabotage> {
        Some(match std::env::var("ROTAMAX_SABOTAGE").ok()?.as_str() {
            "fencing-off" => Sabotage::FencingOff,
            "fenced-holder-kept" => Sabotage::FencedHolderKept,
            "one-copy" => Sabotage::OneCopy,
            "fsync-off" => Sabotage::FsyncOff,
            "mass-twice" => Sabotage::MassTwice,
            "part-twice" => Sabotage::PartTwice,
            "underbooked" => Sabotage::Underbooked,
            "faulty-jobs" => Sabotage::FaultyJobs,
            "faulty-queries" => Sabotage::FaultyQueries,
            "oversized-messages" => Sabotage::OversizedMessages,
            other => panic!("ROTAMAX_SABOTAGE has no switch named `{other}`"),
        })
    }

    impl Sabotage {
        pub fn is_on(self) -> bool {
            ON.get() == Some(self)
        }

        /// Switches it on for this thread while `work` runs.
        pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
            let before = ON.replace(Some(self));
            let result = work();
            ON.set(before);
            result
        }
    }
}
