//! The audit events, which say who did what, and the rule by which old ones are dropped.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use rotamax_wire::{AuditAction, AuditEvent};

/// At most this many events are kept, because every new leader reads them all, and they must fit in
/// one response.
const MAX_EVENTS: usize = 20_000;

/// The events that are kept.
///
/// They are grouped by user and action. When the log is full, the largest group loses its oldest
/// event. So a user who repeats an action pushes out only their own earlier repeats, and cannot
/// erase other users' events, or their own events of another kind.
#[derive(Default)]
pub(super) struct AuditLog {
    /// No group is empty, and each has its oldest event first.
    groups: BTreeMap<(Option<String>, AuditAction), VecDeque<AuditEvent>>,
    count: usize,
    last_number: u64,
}

impl AuditLog {
    /// Adds an event, which must be newer than all the others.
    pub fn add(&mut self, event: AuditEvent) {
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

    /// How many events are kept.
    pub fn len(&self) -> usize {
        self.count
    }

    /// The number that the next event must have.
    pub fn next_number(&self) -> u64 {
        self.last_number + 1
    }

    /// If there are too many events, removes one and returns it. It never removes the newest event,
    /// from which the next leader continues the numbering.
    pub fn drop_one_if_over_limit(&mut self) -> Option<AuditEvent> {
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
