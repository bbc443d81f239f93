//! The requests whose responses are held back until a job has got far enough.

use std::time::Duration;

use rotamax_wire::{LONGEST_WAIT, WaitForJob};

use crate::{RequestId, queue::JobQueue};

struct Waiter {
    request: RequestId,
    wait: WaitForJob,
    deadline: Duration,
}

/// The [`WaitForJob`] requests that have not been answered yet.
#[derive(Default)]
pub(crate) struct Waiters(Vec<Waiter>);

impl Waiters {
    pub fn add(&mut self, request: RequestId, wait: WaitForJob, now: Duration) {
        let deadline = now + wait.within.min(LONGEST_WAIT);
        self.0.push(Waiter { request, wait, deadline });
    }

    /// Removes and returns the requests that must be answered now, because their job has got far
    /// enough, their job does not exist, or their time is up.
    pub fn take_due(&mut self, jobs: &JobQueue, now: Duration) -> Vec<(RequestId, WaitForJob)> {
        let is_due = |waiter: &mut Waiter| {
            let WaitForJob { job, until, .. } = waiter.wait;
            now >= waiter.deadline || jobs.get(job).is_none_or(|job| job.has_reached(until))
        };
        self.0.extract_if(.., is_due).map(|waiter| (waiter.request, waiter.wait)).collect()
    }
}
