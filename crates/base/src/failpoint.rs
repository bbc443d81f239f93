//! Deliberate bugs that a test can switch on, to show that its checks would detect them.
//!
//! They exist only in builds with debug assertions. That is a property of the profile, so unlike a
//! cargo feature it cannot leak into a release build from some other crate in the workspace.

/// One deliberate bug. The environment variable `ROTAMAX_FAILPOINT` switches one on.
// Each shows that some check can fail. All are off because each is a bug. Turn one on only in a
// test that expects it to be caught. Their gain was not measured; journal/fault-checks.md records
// the runs that use them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failpoint {
    /// A deposed leader's transactions are applied.
    FencingOff,
    /// The leader accepts results that a slice replica was saving when it was fenced off.
    FencedReplicaKept,
    /// Only one copy of each object is made, and the object still counts as saved.
    OneCopy,
    /// Copies are reported as saved without an fsync.
    FsyncOff,
    /// The first class block's mass is added twice.
    MassTwice,
    /// The leader deals the first leg of each plan twice.
    PartTwice,
    /// Laps begin until every buffer is full, so that the replicas wait for each other.
    Crowding,
    /// Admission reserves only a tenth of the disk that the weights need.
    Underbooked,
    /// On a node's compute threads, job 1's work panics and job 2's work asks for more memory than
    /// the machine has. In the leader, job 3's steps panic.
    FaultyJobs,
    /// Each node is refused the first large buffer that it asks for to do a job's work.
    RefusedBuffer,
    /// Every query panics.
    FaultyQueries,
    /// Job 1's tasks, and the results of job 2's tasks, are too long for a message.
    OversizedMessages,
}

#[cfg(not(debug_assertions))]
impl Failpoint {
    /// Always returns false, because a release build has no failpoints.
    pub const fn is_on(self) -> bool {
        false
    }
}

#[cfg(debug_assertions)]
mod switch {
    use std::cell::Cell;

    use super::Failpoint;

    thread_local! {
        static ON: Cell<Option<Failpoint>> = Cell::new(from_environment());
    }

    fn from_environment() -> Option<Failpoint> {
        Some(match std::env::var("ROTAMAX_FAILPOINT").ok()?.as_str() {
            "fencing-off" => Failpoint::FencingOff,
            "fenced-replica-kept" => Failpoint::FencedReplicaKept,
            "one-copy" => Failpoint::OneCopy,
            "fsync-off" => Failpoint::FsyncOff,
            "mass-twice" => Failpoint::MassTwice,
            "part-twice" => Failpoint::PartTwice,
            "crowding" => Failpoint::Crowding,
            "underbooked" => Failpoint::Underbooked,
            "faulty-jobs" => Failpoint::FaultyJobs,
            "refused-buffer" => Failpoint::RefusedBuffer,
            "faulty-queries" => Failpoint::FaultyQueries,
            "oversized-messages" => Failpoint::OversizedMessages,
            other => panic!("ROTAMAX_FAILPOINT has no switch named `{other}`"),
        })
    }

    impl Failpoint {
        /// Whether this bug is switched on for the calling thread.
        pub fn is_on(self) -> bool {
            ON.get() == Some(self)
        }

        /// Switches this bug on for the calling thread while `work` runs.
        pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
            let before = ON.replace(Some(self));
            let result = work();
            ON.set(before);
            result
        }
    }
}
