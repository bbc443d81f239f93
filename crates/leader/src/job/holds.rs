//! The clients' holds on a job. It is held until the last of them has ended or lapsed.

use std::{collections::BTreeMap, time::Duration};

use rotamax_wire::HoldJob;

use super::Job;
use crate::cluster::Cluster;

/// A job tells this many holds apart. Further ones can only lapse.
const MOST_HOLDERS: usize = 64;

/// When each hold lapses. The records say only whether there is any.
pub(super) struct Holds {
    by_holder: BTreeMap<u64, Duration>,
    /// For those whose holders are not known, such as the ones that an earlier leader granted.
    others: Duration,
}

impl Holds {
    pub fn new(now: Duration) -> Self {
        Self { by_holder: BTreeMap::new(), others: now + HoldJob::TIME }
    }
}

impl Job {
    /// Gives it a hold before its first records are written.
    pub fn hold_from_the_start(&mut self, now: Duration, holder: u64) {
        let by_holder = BTreeMap::from([(holder, now + HoldJob::TIME)]);
        self.holds = Holds { by_holder, others: Duration::ZERO };
        self.progress.held = true;
    }

    /// Begins, renews or ends one client's hold on it.
    pub fn set_held(&mut self, cluster: &mut Cluster, holder: u64, held: bool) {
        let (holds, until) = (&mut self.holds, cluster.now + HoldJob::TIME);
        if !self.progress.held {
            holds.others = Duration::ZERO;
        }
        holds.by_holder.remove(&holder);
        if held && holds.by_holder.len() < MOST_HOLDERS {
            holds.by_holder.insert(holder, until);
        } else if held {
            holds.others = until;
        }
        if held && !std::mem::replace(&mut self.progress.held, true) {
            self.save_progress(cluster);
        }
        self.review_holds(cluster);
    }

    /// Records that it is no longer held, if no hold is left.
    pub(super) fn review_holds(&mut self, cluster: &mut Cluster) {
        self.holds.by_holder.retain(|_, until| cluster.now < *until);
        if self.progress.held && self.holds.by_holder.is_empty() && cluster.now >= self.holds.others
        {
            self.progress.held = false;
            self.save_progress(cluster);
        }
    }
}
