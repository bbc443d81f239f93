//! Keeps work that a plan has left out from being adopted by any later leader.
//!
//! A replica that was left out may wake when the leader and all the other replicas have died, and its own
//! memory does not show that it was replaced. So the job's record names its latest plan, and no replica has
//! orders under a plan until etcd has confirmed that.

use rotamax_wire::{
    FencingToken, Holdings, JobId,
    record::{JobKey, Key, Progress},
};

use crate::write_log::{Barrier, WriteLog};

/// What one run of an epoch knows of the latest plan, and what it has recorded of that.
pub(in crate::training) struct Fence {
    /// The latest plan of an earlier leader that the records or any replica have named.
    adoptable_plan: Option<FencingToken>,
    state: State,
}

enum State {
    /// The epoch has had no plan, so its first leaves nothing out and need not be recorded.
    Unplanned,
    Unrecorded,
    Recorded(FencingToken, Barrier),
}

impl Fence {
    /// `is_unplanned` says that this leader has committed the epoch before, and not yet begun this one.
    pub fn new(progress: &Progress, is_unplanned: bool) -> Self {
        let state = if is_unplanned { State::Unplanned } else { State::Unrecorded };
        Self { adoptable_plan: progress.latest_plan, state }
    }

    /// Notes a replica's answer to a survey. It may know a later plan than records that were recovered.
    pub(super) fn note(&mut self, holdings: &Holdings) {
        self.adoptable_plan = self.adoptable_plan.max(holdings.plan);
    }

    /// Whether an earlier leader has made a plan without this work.
    pub(super) fn excludes(&self, holdings: &Holdings) -> bool {
        holdings.plan.is_some() && holdings.plan < self.adoptable_plan
    }

    /// Has `plan` recorded, and returns whether it may begin. Call it again until it may.
    pub(super) fn record(
        &mut self,
        log: &mut WriteLog,
        (job, progress): (JobId, &mut Progress),
        plan: FencingToken,
    ) -> bool {
        match self.state {
            State::Unplanned => {
                self.state = State::Unrecorded;
                true
            }
            State::Recorded(recorded, barrier) if recorded == plan => log.has_passed(barrier),
            _ => {
                // Nothing is adopted of a job whose end is in etcd, and the barrier waits for that.
                if progress.ended_at.is_none() {
                    progress.latest_plan = Some(plan);
                    log.put(Key::Job(job, JobKey::Progress), progress);
                }
                self.state = State::Recorded(plan, log.barrier());
                false
            }
        }
    }
}
