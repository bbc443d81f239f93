//! The record of who did what.

use std::collections::VecDeque;

use super::{cluster::Cluster, log::put};
use crate::{AuditAction, AuditEvent, JobId, record::Key};

/// Older events are dropped. Every new leader reads them all, and they must fit in one answer.
const MAX_EVENTS: usize = 20_000;

/// The latest events, oldest first.
#[derive(Default)]
pub(super) struct AuditLog {
    events: VecDeque<AuditEvent>,
}

impl AuditLog {
    /// Takes back an event that an earlier leader wrote. They must come in order.
    pub fn restore(&mut self, event: AuditEvent) {
        self.events.push_back(event);
    }

    pub fn events(&self) -> Vec<AuditEvent> {
        self.events.iter().cloned().collect()
    }

    /// Records an action that has just written or deleted `changed`. The event goes in the same
    /// transaction, so that etcd has either both or neither.
    pub fn record(
        &mut self,
        cluster: &mut Cluster,
        changed: Key,
        user: Option<&str>,
        action: AuditAction,
        detail: String,
    ) {
        let job: Option<JobId> = if let Key::Job(job, _) = changed { Some(job) } else { None };
        let number = self.events.back().map_or(1, |last| last.number + 1);
        let subject = job.map(|job| format!(" job {job}")).unwrap_or_default();
        let by = user.unwrap_or("the cluster");
        cluster.log.announce(format!("event {number}: {action}{subject} by {by}: {detail}"));
        let (time, user) = (cluster.unix_seconds(), user.map(str::to_owned));
        let event = AuditEvent { number, time, user, action, job, detail };
        cluster.log.put_beside(&changed, put(Key::Event(number), &event));
        self.events.push_back(event);
        for oldest in self.events.drain(..self.events.len().saturating_sub(MAX_EVENTS)) {
            cluster.log.delete(Key::Event(oldest.number));
        }
    }
}
