//! Repairs the objects a few thousand at a time, for a leader that has no memory to list all copies.
//!
//! The hashes are divided into **windows**. The nodes are asked for their copies in one window, the
//! missing copies are made as usual, and the list is then dropped for that of the next window. No copy
//! is removed.

use std::{collections::BTreeSet, time::Duration};

use rotamax_base::Digest;
use rotamax_wire::{ListCopies, NodeName, Object, StoredCopy};

use super::{DesiredObjects, DesiredReplicas, collect_transfers, copying::CopyQueues};
use crate::{SessionId, cluster::Cluster, membership::Member, tasks::TaskHandle};

const OBJECTS_PER_WINDOW: usize = 2048;
/// A window whose copies keep failing, or find no space, is left after this many repair delays
/// without progress.
const DELAYS_WITHOUT_PROGRESS: u32 = 3;

/// The objects that are being repaired now.
struct Window {
    /// They are in the order of their digests.
    objects: Vec<(Object, DesiredReplicas)>,
    digests: [Digest; 2],
    /// The sessions that have been asked for their lists.
    asked: BTreeSet<SessionId>,
    /// The nodes that have not sent their lists yet.
    listings: Vec<(NodeName, TaskHandle<ListCopies>)>,
    queues: CopyQueues,
    /// How many objects lacked copies at the last review, and since when it has been that many.
    short: (usize, Duration),
}

/// Call [`Self::advance`] whenever something has happened, and [`Self::review`] a few times a second.
#[derive(Default)]
pub(crate) struct Sweep {
    /// The first bytes of the lowest hash in the next window.
    next: u64,
    window: Option<Window>,
}

/// The hash that begins with `prefix`, and has `filler` for its other bytes.
fn digest_from(prefix: u64, filler: u8) -> Digest {
    let mut digest = Digest([filler; 32]);
    digest.0[..8].copy_from_slice(&prefix.to_be_bytes());
    digest
}

impl Sweep {
    /// Takes a node's report of copies. They all count towards its disk, but only those that the
    /// sweep has had made are listed.
    pub fn add_copies(&self, cluster: &mut Cluster, node: &NodeName, mut copies: Vec<StoredCopy>) {
        let bytes = copies.iter().map(|copy| copy.object.file_bytes()).sum();
        cluster.members.add_stored_bytes(node, bytes);
        cluster.members.count_copies(node, copies.len(), 0);
        copies.retain(|copy| cluster.replicas.is_being_copied_to(&copy.object, node));
        cluster.replicas.add(node, copies);
    }

    /// Takes in the lists that have arrived, and starts copies in place of those that have succeeded.
    pub fn advance(&mut self, cluster: &mut Cluster) {
        let Some(Window { objects, listings, queues, .. }) = &mut self.window else { return };
        let is_wanted = |copy: &StoredCopy| {
            objects.binary_search_by_key(&copy.object.digest, |it| it.0.digest).is_ok()
        };
        listings.retain(|(node, handle)| match cluster.tasks.poll(handle) {
            Ok(Some(copies)) if cluster.members.is_up(node) => {
                cluster.replicas.add(node, copies.into_iter().filter(is_wanted).collect());
                false
            }
            result => matches!(result, Ok(None)),
        });
        queues.advance(cluster);
    }

    /// Plans the window's repairs, or goes on to the next window. `kept` gives all the objects that
    /// the jobs keep, each with its number of copies.
    pub fn review<'a, I: Iterator<Item = (&'a Object, u8)>>(
        &mut self,
        cluster: &mut Cluster,
        kept: impl Fn() -> I,
    ) {
        if self.window.as_mut().is_some_and(|window| window.repair(cluster)) {
            return;
        }
        self.window = None;
        cluster.replicas.clear();
        // A node's list of a window has its garbage too, which may be far more than the jobs keep.
        let most_copies = cluster.members.up().map(|member| member.copies as usize).max();
        let objects = kept().count().max(most_copies.unwrap_or(0));
        let windows = objects.div_ceil(OBJECTS_PER_WINDOW).max(1) as u64;
        let last = self.next.saturating_add(u64::MAX / windows);
        let digests = [digest_from(self.next, 0), digest_from(last, u8::MAX)];
        self.next = last.wrapping_add(1);
        let mut desired = DesiredObjects::default();
        for (object, replicas) in
            kept().filter(|it| (digests[0]..=digests[1]).contains(&it.0.digest))
        {
            desired.add([object], DesiredReplicas::saved(replicas));
        }
        self.window
            .insert(Window {
                objects: desired.merged(),
                digests,
                asked: BTreeSet::new(),
                listings: Vec::new(),
                queues: CopyQueues::default(),
                short: (usize::MAX, cluster.now),
            })
            .ask_for_lists(cluster);
    }
}

impl Window {
    /// Asks each node that is up, and has not been asked in its present session.
    fn ask_for_lists(&mut self, cluster: &mut Cluster) {
        let is_new = |member: &&Member| member.session.is_some_and(|it| self.asked.insert(it));
        for node in Vec::from_iter(cluster.members.up().filter(is_new).map(Member::name).cloned()) {
            let handle = cluster.start(&node, ListCopies { digests: self.digests }, 0);
            self.listings.push((node, handle));
        }
    }

    /// Plans the copies that are lacking. Returns whether there is more to do here.
    fn repair(&mut self, cluster: &mut Cluster) -> bool {
        self.ask_for_lists(cluster);
        if !self.listings.is_empty() {
            return true;
        }
        let failed = collect_transfers(cluster);
        let replicas = &cluster.replicas;
        let can_be_repaired = |(object, desired): &&(Object, DesiredReplicas)| {
            replicas.has(object) && !replicas.is_saved(object, desired.replicas)
        };
        let mut short = Vec::from_iter(self.objects.iter().filter(can_be_repaired).copied());
        // Each window would wait for the repair delay anew, although no node may be restarting.
        let delay = cluster.timeouts.repair_delay();
        let is_overdue = |it: &Member| it.up || cluster.now >= it.down_since + delay;
        let urgent = cluster.members.iter().all(is_overdue);
        short.iter_mut().for_each(|(_, desired)| desired.urgent = urgent);
        let is_copying = failed.is_empty() && !replicas.transfers_by_receiver().is_empty();
        if short.len() < self.short.0 || is_copying {
            self.short = (short.len(), cluster.now);
        }
        let deadline = self.short.1 + DELAYS_WITHOUT_PROGRESS * delay;
        if short.is_empty() || cluster.now >= deadline {
            return false;
        }
        self.queues.plan(cluster, short, &failed, &[]);
        self.queues.start_next(cluster);
        true
    }
}
