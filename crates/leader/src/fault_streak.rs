//! The faults that a job's tasks have had since it last made progress.
//!
//! A job whose tasks keep failing always has one running, so only their failures show that it is stalled.

use std::time::Duration;

use crate::cluster::Cluster;

/// So many faults in a row stall a job, if they span this many failure timeouts. A lost node causes a
/// burst of faults, and a cut link takes a few tries to find and to work round.
const STALLING_FAULTS: u32 = 4;
const TIMEOUTS_OF_STALLING_FAULTS: u32 = 5;
/// The faults have ended if there has been none for this many failure timeouts.
const QUIET_TIMEOUTS: u32 = 4;

#[derive(Default)]
pub(crate) struct FaultStreak(Option<Streak>);

struct Streak {
    count: u32,
    first_at: Duration,
    last_at: Duration,
    /// The node and the error of the last fault.
    last: String,
}

impl Streak {
    fn goes_on(&self, cluster: &Cluster) -> bool {
        cluster.now < self.last_at + QUIET_TIMEOUTS * cluster.timeouts.failure_timeout
    }
}

impl FaultStreak {
    /// Adds a fault, given as its node and its error.
    pub fn add(&mut self, cluster: &Cluster, last: String) {
        let earlier = self.0.take().filter(|it| it.goes_on(cluster));
        let (count, first_at) = earlier.map_or((1, cluster.now), |it| (it.count + 1, it.first_at));
        self.0 = Some(Streak { count, first_at, last_at: cluster.now, last });
    }

    /// Call it when the job has made progress.
    pub fn end(&mut self) {
        self.0 = None;
    }

    /// The node and the error of the last fault.
    pub fn last(&self) -> Option<&str> {
        self.0.as_ref().map(|it| &*it.last)
    }

    /// Whether the faults have been coming for so long that the job counts as stalled.
    pub fn stalls(&self, cluster: &Cluster) -> bool {
        let span = TIMEOUTS_OF_STALLING_FAULTS * cluster.timeouts.failure_timeout;
        self.0.as_ref().is_some_and(|it| {
            it.count >= STALLING_FAULTS && it.last_at >= it.first_at + span && it.goes_on(cluster)
        })
    }
}
