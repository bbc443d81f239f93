//! The audit events, which say who did what, and the rule by which old ones are dropped.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use rotamax_wire::{AuditAction, AuditEvent, limits::MAX_MESSAGE_BYTES};

/// At most this many events are kept, because every new leader reads them all.
const MAX_EVENTS: usize = 20_000;
/// They may also take only this much, however long the names in them are.
const MAX_BYTES: usize = MAX_MESSAGE_BYTES / 16 * 7;

/// A user's latest events of one kind are kept, up to this many, even if the log must not grow.
const FEW_EVENTS: usize = 32;

/// Returns a bound on what an event takes in a message.
fn message_bytes(event: &AuditEvent) -> usize {
    48 + event.user.as_ref().map_or(0, String::len) + event.detail.len()
}

/// One user's events of one kind, oldest first.
#[derive(Default)]
struct Group {
    events: VecDeque<AuditEvent>,
    bytes: usize,
}

impl Group {
    fn pop(&mut self) -> Option<AuditEvent> {
        self.events.pop_front().inspect(|event| self.bytes -= message_bytes(event))
    }
}

/// The events that are kept.
///
/// They are grouped by user and action. When the log is full, the user who has the most loses the
/// oldest event of their largest group. So a user who repeats actions cannot erase the events of a
/// user who has fewer, or their own events of a rarer kind.
#[derive(Default)]
pub(super) struct AuditLog {
    /// No group is empty.
    groups: BTreeMap<(Option<String>, AuditAction), Group>,
    count: usize,
    bytes: usize,
    last_number: u64,
}

impl AuditLog {
    /// Adds an event, which must be newer than all the others.
    pub fn add(&mut self, event: AuditEvent) {
        self.count += 1;
        self.last_number = event.number;
        let group = self.groups.entry((event.user.clone(), event.action)).or_default();
        self.bytes += message_bytes(&event);
        group.bytes += message_bytes(&event);
        group.events.push_back(event);
    }

    /// The oldest `most` of the events whose numbers are greater than `after`, in order.
    pub fn events(&self, after: u64, most: usize) -> Vec<AuditEvent> {
        let of_groups = self.groups.values().flat_map(|Group { events, .. }| {
            events.range(events.partition_point(|event| event.number <= after)..).take(most)
        });
        let mut events = Vec::from_iter(of_groups);
        events.sort_by_key(|event| event.number);
        events.into_iter().take(most).cloned().collect()
    }

    /// The events of jobs that have expired.
    pub fn expiries(&self) -> impl Iterator<Item = &AuditEvent> {
        self.groups.get(&(None, AuditAction::Expire)).into_iter().flat_map(|it| &it.events)
    }

    /// How many events are kept.
    pub fn len(&self) -> usize {
        self.count
    }

    /// What they would take in a message.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The number that the next event must have.
    pub fn next_number(&self) -> u64 {
        self.last_number + 1
    }

    /// If the log is too long, removes one and returns it. It never removes the newest event,
    /// from which the next leader continues the numbering.
    pub fn drop_one_if_over_limit(&mut self) -> Option<AuditEvent> {
        let has_too_many_bytes = self.bytes > MAX_BYTES;
        if self.count <= MAX_EVENTS && !has_too_many_bytes {
            return None;
        }
        self.drop_one(has_too_many_bytes)
    }

    /// Finds the user who has the most events, or with `by_bytes` the most bytes, and removes the
    /// oldest event of that user's largest group.
    pub fn drop_one(&mut self, by_bytes: bool) -> Option<AuditEvent> {
        self.drop_one_beyond(0, by_bytes)
    }

    /// Like [`Self::drop_one`], among the groups that have more than `kept` events.
    fn drop_one_beyond(&mut self, kept: usize, by_bytes: bool) -> Option<AuditEvent> {
        let size = |it: &Group| if by_bytes { it.bytes } else { it.events.len() };
        let mut groups = Vec::from_iter(&mut self.groups);
        let of_users = groups.chunk_by_mut(|(a, _), (b, _)| a.0 == b.0).flat_map(|groups| {
            let total: usize = groups.iter().map(|(_, group)| size(group)).sum();
            groups.iter_mut().map(move |(_, group)| (total, group))
        });
        let (_, largest) = of_users
            .filter(|(_, it)| it.events.len() > kept && it.events[0].number != self.last_number)
            .max_by_key(|(total, it)| (*total, size(it), Reverse(it.events[0].number)))?;
        let dropped = largest.pop()?;
        Some(self.note_dropped(dropped))
    }

    /// Removes the oldest event of the group that has got the most since the event with this number.
    /// A group that has got none, or has only a few in all, loses nothing.
    pub fn drop_one_repeat(&mut self, since: u64) -> Option<AuditEvent> {
        let new = |it: &Group| it.events.len() - it.events.partition_point(|it| it.number <= since);
        let groups = self.groups.values_mut().filter(|it| it.events.len() > FEW_EVENTS);
        let dropped = groups.filter(|it| new(it) > 0).max_by_key(|it| new(it))?.pop()?;
        Some(self.note_dropped(dropped))
    }

    /// How many events the groups have beyond their latest `kept`, and what those take in a message.
    pub fn surplus(&self, kept: usize) -> (usize, usize) {
        let events = self.groups.values().flat_map(|group| group.events.iter().rev().skip(kept));
        events.fold((0, 0), |(count, bytes), event| (count + 1, bytes + message_bytes(event)))
    }

    /// Removes one of those events, from the user who has the most in all.
    pub fn drop_one_of_surplus(&mut self, kept: usize) -> Option<AuditEvent> {
        self.drop_one_beyond(kept, false)
    }

    fn note_dropped(&mut self, dropped: AuditEvent) -> AuditEvent {
        self.bytes -= message_bytes(&dropped);
        self.count -= 1;
        self.groups.retain(|_, group| !group.events.is_empty());
        dropped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_long_events_fits_in_a_message_and_pushes_out_nobody_elses() {
        let mut log = AuditLog::default();
        for (user, detail, count) in [("ann", 10, 9000), ("bob", 1000, 20_000)] {
            for _ in 0..count {
                let (user, detail) = (Some(user.to_owned()), "x".repeat(detail));
                let (number, action) = (log.next_number(), AuditAction::Keep);
                log.add(AuditEvent { number, time: 0, user, action, job: Some(1), detail });
                while log.drop_one_if_over_limit().is_some() {}
            }
        }
        let events = log.events(0, usize::MAX);
        assert!(events.iter().map(|it| it.detail.len() + 20).sum::<usize>() < MAX_MESSAGE_BYTES);
        assert_eq!(events.iter().filter(|it| it.user.as_deref() == Some("ann")).count(), 9000);
    }
}
