//! Decides what to do when the disks are full, so that a job that was admitted still finishes.
//!
//! The reservations cannot prevent full disks. Files are uploaded and parsed before anyone knows
//! their size, jobs that have ended share one working space for their rebuilds, and faults leave
//! temporary files behind. So the first job in the queue pre-empts the others, and they drop
//! whatever they can make again.

use std::time::Duration;

use rotamax_wire::JobId;

use crate::job::{DiskWait, DurableProgress};

/// After the pre-emption, each further remedy waits until the disks have been full for this many
/// more repair delays.
const REPAIR_DELAYS_BETWEEN_REMEDIES: u32 = 3;

/// The steps that free disk, in the order in which they are tried.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Remedy {
    /// The other jobs stop, and drop their temporary files.
    Preempt,
    /// The first job drops its own temporary files too, and starts its present phase again.
    /// One that has not been admitted is first measured without saving anything, and may then be refused.
    StartOver,
}

/// One period of full disks. It lasts until the first job in the queue has made progress that
/// freeing its temporary files would not undo, or until it is plain that the job is waiting for
/// something other than disk.
pub(super) struct Shortage {
    job: JobId,
    progress_at_start: DurableProgress,
    observed_at: Duration,
    /// How long the disks have been full since the last remedy. It is a total, because each write
    /// that fails frees a little disk for a moment.
    full_for: Duration,
    /// When they were last seen full.
    full_at: Duration,
    /// How long the job has been unable to work although the disks had room.
    held_up_for: Duration,
    next_remedy: Remedy,
    /// What the job lacked when the disks were last seen full after the pre-emption.
    reason: Option<String>,
}

impl Shortage {
    pub fn new(job: JobId, progress: DurableProgress, now: Duration) -> Self {
        Self {
            job,
            progress_at_start: progress,
            observed_at: now,
            full_for: Duration::ZERO,
            full_at: now,
            held_up_for: Duration::ZERO,
            next_remedy: Remedy::Preempt,
            reason: None,
        }
    }

    /// The job that goes first.
    pub fn job(&self) -> JobId {
        self.job
    }

    /// Whether the shortage has ended, now that the first job has made this much progress.
    pub fn is_over(&self, progress: DurableProgress) -> bool {
        progress != self.progress_at_start
    }

    /// Notes whether the first job is held up now by something other than disk, and returns whether
    /// it has been for so long that it must give up its place. Call it before [`Self::observe`].
    pub fn must_pass_on(
        &mut self,
        now: Duration,
        is_held_up: bool,
        repair_delay: Duration,
    ) -> bool {
        if is_held_up {
            self.held_up_for += now - self.observed_at;
        }
        self.held_up_for >= repair_delay
    }

    /// Whether the other jobs have been pre-empted.
    pub fn preempts(&self) -> bool {
        self.next_remedy != Remedy::Preempt
    }

    /// The first job, if the disks go on being full although it has pre-empted the others. It may
    /// have tasks, but their writes fail.
    pub fn blocked_job(&self, repair_delay: Duration) -> Option<JobId> {
        (self.preempts() && self.observed_at < self.full_at + repair_delay).then_some(self.job)
    }

    /// Notes whether the disks are full now. Returns a remedy if they have been for long enough.
    pub fn observe(
        &mut self,
        now: Duration,
        is_full: bool,
        repair_delay: Duration,
    ) -> Option<Remedy> {
        let since = std::mem::replace(&mut self.observed_at, now);
        if is_full {
            self.full_for += now - since;
            (self.full_at, self.held_up_for) = (now, Duration::ZERO);
        }
        let delays = if self.preempts() { REPAIR_DELAYS_BETWEEN_REMEDIES } else { 1 };
        if self.full_for < delays * repair_delay {
            return None;
        }
        self.full_for = Duration::ZERO;
        Some(std::mem::replace(&mut self.next_remedy, Remedy::StartOver))
    }

    /// Sets what the first job's status says that it is waiting for.
    pub fn set_reason(&mut self, reason: String) {
        self.reason = Some(reason);
    }

    /// How the shortage holds up this job, if it does.
    pub fn wait_of(&self, job: JobId) -> Option<DiskWait> {
        match job == self.job {
            true => self.reason.clone().map(DiskWait::Short),
            false => self.preempts().then_some(DiskWait::PreemptedBy(self.job)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remedies_follow_the_total_time_for_which_the_disks_were_full() {
        let seconds = Duration::from_secs;
        let mut shortage = Shortage::new(1, DurableProgress::default(), seconds(0));
        let observe =
            |it: &mut Shortage, now, is_full| it.observe(seconds(now), is_full, seconds(2));
        assert_eq!(observe(&mut shortage, 1, true), None);
        assert_eq!(observe(&mut shortage, 50, false), None);
        assert_eq!(shortage.wait_of(2), None);
        assert_eq!(observe(&mut shortage, 51, true), Some(Remedy::Preempt));
        assert_eq!([1, 2].map(|job| shortage.wait_of(job)), [None, Some(DiskWait::PreemptedBy(1))]);
        assert_eq!(observe(&mut shortage, 56, true), None);
        assert_eq!(observe(&mut shortage, 57, true), Some(Remedy::StartOver));
        assert_eq!(observe(&mut shortage, 63, true), Some(Remedy::StartOver));
    }
}
