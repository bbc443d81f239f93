//! Says whether the disks have room now.
//!
//! The answers go by the copies that the members have reported. What jobs have been promised for later is added up
//! in `queue::capacity`. Both count a machine as [`capacity_bytes`] does: for at most one copy of each object.

use std::collections::BTreeSet;

use rotamax_planner::capacity_bytes;

use super::{Member, Membership};

/// A disk is crowded if less than one part in this many is free, or less than the largest object takes.
const PARTS_OF_A_DISK: u64 = 32;

/// The members' disks. [`Membership::disks`] returns it.
#[derive(Clone, Copy)]
pub(crate) struct Disks<'a> {
    members: &'a Membership,
}

impl Membership {
    pub fn disks(&self) -> Disks<'_> {
        Disks { members: self }
    }

    /// How much more the member's disk can take before it is crowded.
    pub fn spare_disk_bytes(&self, member: &Member) -> u64 {
        let reserve = (member.spec.disk_bytes / PARTS_OF_A_DISK).max(self.largest_object_bytes);
        member.free_disk_bytes().saturating_sub(reserve)
    }

    /// Whether the member's disk is so nearly full that copies should be moved off it.
    pub fn is_crowded(&self, member: &Member) -> bool {
        self.spare_disk_bytes(member) == 0
    }

    /// Whether every disk is under half full, so that it may keep copies that no job has reserved.
    pub fn has_disk_to_spare(&self) -> bool {
        self.up().all(|member| member.stored_bytes < member.spec.disk_bytes / 2)
    }
}

impl Disks<'_> {
    /// How much more the nodes that stay can take, before all are crowded.
    pub fn spare_bytes(self) -> u64 {
        total(self.members.staying().map(|it| self.members.spare_disk_bytes(it)))
    }

    /// Whether too few machines have any of that for an object with this many copies.
    pub fn are_full(self, replicas: u8) -> bool {
        let hosts = |with_space: bool| {
            let members =
                self.members.up().filter(|it| !(with_space && self.members.is_crowded(it)));
            BTreeSet::from_iter(members.map(|it| &it.spec.host)).len()
        };
        hosts(true) < hosts(false).min(replicas.into())
    }

    /// Whether the nodes that stay can hold this much beside all that is stored, if objects have this many copies.
    pub fn can_take(self, bytes: u64, replicas: u8) -> bool {
        let nodes = Vec::from_iter(self.members.staying().map(|it| &it.spec));
        self.stored_bytes().saturating_add(bytes) <= capacity_bytes(&nodes, replicas)
    }

    /// Whether more than `all_bytes` are free in all, and more than `each_bytes` on every disk.
    pub fn have_free(self, all_bytes: u64, each_bytes: u64) -> bool {
        let free = || self.members.up().map(Member::free_disk_bytes);
        all_bytes < total(free()) && free().all(|it| it > each_bytes)
    }

    /// How much may be written that no job has reserved. The disks are then half full.
    pub fn unreserved_bytes(self) -> u64 {
        total(self.members.up().map(|it| it.spec.disk_bytes / 2))
            .saturating_sub(self.stored_bytes())
    }

    fn stored_bytes(self) -> u64 {
        total(self.members.up().map(|it| it.stored_bytes))
    }
}

fn total(bytes: impl Iterator<Item = u64>) -> u64 {
    bytes.fold(0, u64::saturating_add)
}
