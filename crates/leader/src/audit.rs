//! The record of who did what.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use rotamax_wire::{AuditAction, AuditEvent, JobId, record::Key};

use crate::{cluster::Cluster, write_log::put};

/// The most events that are kept. Every new leader reads them all, and they must fit in one response.
const MAX_EVENTS: usize = 20_000;

/// The events that are kept.
///
/// They are grouped by user and action. When the log is full, the largest group loses its oldest
/// event. So a user who repeats an action pushes out only their own earlier repeats, and cannot
/// erase what others did, or what they themselves did of another kind.
#[derive(Default)]
pub(crate) struct AuditLog {
    /// No group is empty, and each has its oldest event first.
    groups: BTreeMap<(Option<String>, AuditAction), VecDeque<AuditEvent>>,
    count: usize,
    last_number: u64,
}

impl AuditLog {
    /// Takes back an event that an earlier leader wrote. They must come in order.
    pub fn restore(&mut self, event: AuditEvent) {
        self.count += 1;
        self.last_number = event.number;
        self.groups.entry((event.user.clone(), event.action)).or_default().push_back(event);
    }

    /// Every event that is kept, oldest first.
    pub fn events(&self) -> Vec<AuditEvent> {
        let mut events: Vec<_> = self.groups.values().flatten().cloned().collect();
        events.sort_by_key(|event| event.number);
        events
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
        let number = self.last_number + 1;
        let subject = job.map(|job| format!(" job {job}")).unwrap_or_default();
        let by = user.unwrap_or("the cluster");
        cluster.log.announce(format!("event {number}: {action}{subject} by {by}: {detail}"));
        let (time, user) = (cluster.unix_seconds(), user.map(str::to_owned));
        let event = AuditEvent { number, time, user, action, job, detail };
        cluster.log.put_beside(&changed, put(Key::Event(number), &event));
        self.restore(event);
        while let Some(dropped) = self.drop_one_if_over_limit() {
            cluster.log.delete(Key::Event(dropped.number));
        }
    }

    /// This never drops the newest event, from which the next leader continues the numbering.
    fn drop_one_if_over_limit(&mut self) -> Option<AuditEvent> {
        if self.count <= MAX_EVENTS {
            return None;
        }
        let groups = self.groups.values_mut();
        let largest = groups.max_by_key(|group| (group.len(), Reverse(group[0].number)))?;
        let dropped = largest.pop_front();
        self.groups.retain(|_, group| !group.is_empty());
        self.count -= 1;
        dropped
    }
}
