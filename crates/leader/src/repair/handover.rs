//! What the nodes that stay still need from those that are leaving.
//!
//! A leaving node's copies can be read, but no longer count as saved. So `copying` replaces them as it
//! does lost ones. This module only measures that work: before it starts, and at each review.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use rotamax_base::{ByteSize, Digest};
use rotamax_wire::{NodeName, Object};

use super::{DesiredObjects, DesiredReplicas, Worth};
use crate::{cluster::Cluster, membership::Member};

/// The objects of one leaving node that have too few copies on the nodes that stay.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    /// How many of them a job must not lose. The others are temporary files, and can be made again.
    pub needed: usize,
    /// How many copies all of them lack.
    pub missing_copies: usize,
    /// Whether a copy of one has failed since the last review.
    pub has_failed: bool,
    /// How many are being copied, or are queued for that. This includes temporary files.
    pub moving: usize,
    /// How many of the needed ones could get another copy, if some staying machine had the space.
    pub with_a_machine_left: usize,
    /// How many of the needed ones are on no node that stays.
    pub last_copies: usize,
    /// How many of the needed ones are caches, which move only after all other objects.
    pub cached: usize,
}

/// The backlog of each leaving node that has one. `queued` are the objects that are to be copied.
pub(super) fn backlogs(
    cluster: &Cluster,
    objects: &[(Object, DesiredReplicas)],
    queued: &BTreeSet<Digest>,
    failed: &BTreeSet<Digest>,
) -> BTreeMap<NodeName, Backlog> {
    let Cluster { members, replicas, .. } = cluster;
    let hosts = members.staying_machines();
    let mut backlogs: BTreeMap<NodeName, Backlog> = BTreeMap::new();
    for (object, desired) in objects {
        if replicas.is_saved(object, desired.replicas.max(1)) {
            continue;
        }
        let unreadable = replicas.set_aside().of(&object.digest).iter().map(|it| &it.node);
        let holders = replicas.storage_nodes(object).chain(unreadable);
        let holders = BTreeSet::from_iter(holders.filter(|it| members[*it].leaving.is_some()));
        let is_moving = queued.contains(&object.digest) || replicas.is_being_copied(object);
        let saved = replicas.saved_on(object).len();
        for node in holders {
            let backlog = backlogs.entry(node.clone()).or_default();
            backlog.moving += usize::from(is_moving);
            backlog.has_failed |= failed.contains(&object.digest);
            let wanted =
                if desired.replicas > 0 { desired.replicas.into() } else { usize::from(is_moving) };
            backlog.missing_copies += wanted.saturating_sub(saved);
            if desired.replicas > 0 {
                backlog.needed += 1;
                backlog.cached += usize::from(desired.worth == Worth::Cache);
                backlog.with_a_machine_left += usize::from(saved < hosts);
                backlog.last_copies += usize::from(saved == 0);
            }
        }
    }
    backlogs
}

impl DesiredObjects {
    /// The disk that caches take on each node. The objects must have been merged.
    fn cached_bytes<'a>(&self, cluster: &'a Cluster) -> BTreeMap<&'a NodeName, u64> {
        let mut bytes = BTreeMap::new();
        for (object, _) in self.objects.iter().filter(|(_, it)| it.worth == Worth::Cache) {
            for node in cluster.replicas.storage_nodes(object) {
                *bytes.entry(node).or_default() += object.file_bytes();
            }
        }
        bytes
    }

    /// Says why the other nodes could not hold the copies that these nodes have, if they could not.
    /// It gives each missing copy to the emptiest disk that may take it, the largest object first. Caches
    /// can be dropped, so they need no room, and theirs counts as free.
    pub fn lack_of_room_without(
        &mut self,
        cluster: &Cluster,
        nodes: &BTreeSet<NodeName>,
    ) -> Option<String> {
        let Cluster { members, replicas, .. } = cluster;
        let goes = |node: &NodeName| nodes.contains(node) || members[node].leaving.is_some();
        let rest = members.staying().filter(|it| !goes(it.name()));
        self.merge();
        let cached_bytes = self.cached_bytes(cluster);
        let room = |it: &Member| it.free_disk_bytes() + cached_bytes.get(it.name()).unwrap_or(&0);
        let mut disks = BinaryHeap::from_iter(rest.map(|it| (room(it), it.spec.host.as_str())));
        if disks.is_empty() {
            return Some("no other node is up and staying".to_owned());
        }
        let machines = BTreeSet::from_iter(disks.iter().map(|&(_, host)| host)).len();
        let is_held = |it: &&(Object, _)| replicas.storage_nodes(&it.0).any(goes);
        let mut held = Vec::from_iter(self.objects.iter().filter(is_held));
        held.sort_by_key(|(object, _)| std::cmp::Reverse(object.bytes));
        let (mut moved_bytes, mut lacking_bytes) = (0, 0);
        for (object, desired) in held {
            let (copies, bytes) = (usize::from(desired.replicas), object.file_bytes());
            if copies > machines {
                return Some(format!(
                    "a job needs copies on {copies} machines, and only {machines} would be left"
                ));
            } else if desired.worth == Worth::Cache {
                continue;
            }
            let staying = replicas.of(&object.digest).iter();
            let staying = staying.filter(|it| it.is_fsynced() && !goes(&it.node));
            let mut hosts = BTreeSet::from_iter(staying.map(|it| &*it.host));
            let missing = copies.saturating_sub(hosts.len()) as u64;
            let mut tried = Vec::new();
            while hosts.len() < copies
                && let Some((free_bytes, host)) = disks.pop()
            {
                let takes_it = free_bytes >= bytes && hosts.insert(host);
                tried.push((if takes_it { free_bytes - bytes } else { free_bytes }, host));
            }
            disks.extend(tried);
            moved_bytes += missing * bytes;
            lacking_bytes += copies.saturating_sub(hosts.len()) as u64 * bytes;
        }
        (lacking_bytes > 0).then(|| {
            format!(
                "{} of copies must move, and the other nodes' disks have no room for {} of them",
                ByteSize(moved_bytes),
                ByteSize(lacking_bytes)
            )
        })
    }
}
