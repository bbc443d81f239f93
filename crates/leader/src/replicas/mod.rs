//! Where the copies of each object are, which copies are being made, and which uploads are pinned.
//!
//! No record in etcd says where copies are. The leader knows only what each node has reported in its
//! present session, and forgets that when the session ends.

mod backed_up;
mod deferred;
mod set_aside;
#[cfg(test)]
mod tests;
mod uploads;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rotamax_base::{Digest, Failpoint};
use rotamax_wire::{Defect, Durability, MakeCopy, NodeName, Object, StoredCopy};

pub(crate) use self::set_aside::BadCopy;
use self::{backed_up::BackedUp, deferred::Deferred, set_aside::SetAside, uploads::Uploads};
use crate::tasks::TaskHandle;

/// One copy of an object, and the node that has it.
pub(crate) struct Replica {
    pub node: NodeName,
    /// The node's machine. Several nodes may share one.
    pub host: Arc<str>,
    pub copy: StoredCopy,
}

impl Replica {
    pub fn is_fsynced(&self) -> bool {
        self.copy.durability == Durability::Fsynced
    }
}

/// The start of a hash, which takes little memory and seldom matches another object's.
fn short(digest: &Digest) -> u32 {
    u32::from_le_bytes(*digest.0.first_chunk().expect("a hash has 32 bytes"))
}

/// A copy that is being made.
struct Transfer {
    file_bytes: u64,
    handle: TaskHandle<MakeCopy>,
}

/// The copies on the nodes that are up.
///
/// The leader tells it what the nodes report. Jobs ask it whether an object is saved, readable or
/// lost. It decides nothing itself: `repair` compares it with what the jobs want.
///
/// The copies of a node that is still reporting its disk are held back until the node is up. So no
/// lookup has to ask which nodes are up, which matters because an epoch makes thousands of lookups.
pub(crate) struct Replicas {
    now: Duration,
    repair_delay: Duration,
    /// Each list has the oldest report first, and is never empty.
    by_object: BTreeMap<Digest, Vec<Replica>>,
    /// The machine of each node that is up.
    hosts: BTreeMap<NodeName, Arc<str>>,
    /// The nodes that are leaving. Their copies can be read, but do not count as saved.
    leaving: BTreeSet<NodeName>,
    /// The copies of the nodes that have joined but are not up yet.
    held_back: BTreeMap<NodeName, Vec<StoredCopy>>,
    /// The tasks that are making new copies, by object and by receiving node.
    transfers: BTreeMap<Digest, BTreeMap<NodeName, Transfer>>,
    /// The objects that had fewer copies than desired at the last review, and since when.
    short_since: BTreeMap<Digest, Duration>,
    set_aside: SetAside,
    backed_up: BackedUp,
    deferred: Deferred,
    /// For each node that has gone down in this term, the sorted [`short`] hashes of what it had then.
    departed: BTreeMap<NodeName, Box<[u32]>>,
    losses: u64,
    uploads: Uploads,
}

impl Replicas {
    pub fn new(repair_delay: Duration, now: Duration) -> Self {
        Self {
            now,
            repair_delay,
            by_object: BTreeMap::new(),
            hosts: BTreeMap::new(),
            leaving: BTreeSet::new(),
            held_back: BTreeMap::new(),
            transfers: BTreeMap::new(),
            short_since: BTreeMap::new(),
            set_aside: SetAside::default(),
            backed_up: BackedUp::default(),
            deferred: Deferred::default(),
            departed: BTreeMap::new(),
            losses: 0,
            uploads: Uploads::default(),
        }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    // What the nodes report.

    /// Records copies that a node has stored, and returns the disk space that they take.
    pub fn add(&mut self, node: &NodeName, copies: Vec<StoredCopy>) -> u64 {
        copies.iter().for_each(|copy| self.uploads.note_copy(copy, self.now));
        let bytes = copies.iter().map(|copy| copy.object.file_bytes()).sum();
        self.insert(node, copies);
        bytes
    }

    fn insert(&mut self, node: &NodeName, copies: Vec<StoredCopy>) {
        let Some(host) = self.hosts.get(node) else {
            return self.held_back.entry(node.clone()).or_default().extend(copies);
        };
        for copy in copies {
            let replica = Replica { node: node.clone(), host: host.clone(), copy };
            let replicas = self.by_object.entry(copy.object.digest);
            replicas.or_insert_with(|| Vec::with_capacity(2)).push(replica);
        }
    }

    /// Forgets some of a node's copies, and returns how many those are, and the disk space that
    /// this frees.
    ///
    /// A copy that is unknown frees nothing. That happens if the node finds a copy damaged while
    /// the command to remove it is on its way.
    pub fn remove(&mut self, node: &NodeName, copies: &[StoredCopy]) -> (usize, u64) {
        self.losses += 1;
        let known = copies.iter().filter(|copy| self.remove_one(node, copy));
        known.fold((0, 0), |(count, bytes), copy| (count + 1, bytes + copy.object.file_bytes()))
    }

    fn remove_one(&mut self, node: &NodeName, copy: &StoredCopy) -> bool {
        if self.set_aside.remove(node, copy) {
            return true;
        }
        if let Some(copies) = self.held_back.get_mut(node) {
            return copies.extract_if(.., |it| it.number == copy.number).count() > 0;
        }
        let Some(replicas) = self.by_object.get_mut(&copy.object.digest) else { return false };
        let is_it = |it: &mut Replica| it.copy.number == copy.number && it.node == *node;
        let was_known = replicas.extract_if(.., is_it).count() > 0;
        if replicas.is_empty() {
            self.by_object.remove(&copy.object.digest);
        }
        was_known
    }

    /// Stops counting a copy that its node cannot read. A copy that is unknown stays so, because the
    /// command to remove it is on its way.
    pub fn put_aside(&mut self, node: &NodeName, copy: StoredCopy, defect: Defect) {
        self.losses += 1;
        if self.remove_one(node, &copy) {
            self.set_aside.insert(BadCopy { node: node.clone(), copy, defect, since: self.now });
        }
    }

    /// Counts a copy that was set aside again, unless the command to remove it is on its way.
    pub fn put_back(&mut self, node: &NodeName, copy: StoredCopy) {
        if self.set_aside.remove(node, &copy) {
            self.insert(node, vec![copy]);
        }
    }

    /// Starts to count a node's copies, now that it has reported them all.
    pub fn mark_up(&mut self, node: &NodeName, host: &str) {
        self.hosts.insert(node.clone(), host.into());
        self.forget_departure(node);
        let copies = self.held_back.remove(node).unwrap_or_default();
        self.insert(node, copies);
    }

    /// Stops counting a node's copies as saved, or starts again.
    pub fn set_leaving(&mut self, node: &NodeName, is_leaving: bool) {
        match is_leaving {
            true => self.leaving.insert(node.clone()),
            false => self.leaving.remove(node),
        };
    }

    /// Forgets every copy of a node whose session has ended. It may come back with any disk.
    pub fn forget(&mut self, node: &NodeName) {
        self.losses += 1;
        self.note_departure(node);
        self.leaving.remove(node);
        self.held_back.remove(node);
        self.set_aside.forget(node);
        self.deferred.forget(node);
        self.uploads.forget(node);
        if self.hosts.remove(node).is_some() {
            self.by_object.retain(|_, replicas| {
                replicas.retain(|replica| replica.node != *node);
                !replicas.is_empty()
            });
        }
    }

    /// Remembers which objects a node has, if all its copies are listed.
    fn note_departure(&mut self, node: &NodeName) {
        self.forget_departure(node);
        if !self.hosts.contains_key(node) || !self.deferred.is_empty() {
            return;
        }
        let good = self.by_object.values().flatten().map(|it| (&it.node, &it.copy));
        let all = good.chain(self.set_aside.iter().map(|it| (&it.node, &it.copy)));
        let own = all.filter(|(on, _)| *on == node).map(|(_, copy)| short(&copy.object.digest));
        let mut hashes = Box::from_iter(own);
        hashes.sort_unstable();
        self.departed.insert(node.clone(), hashes);
    }

    pub fn forget_departure(&mut self, node: &NodeName) {
        self.departed.remove(node);
    }

    /// Whether a node that is away may have a copy of the object. It may have anything, unless this
    /// leader saw it go.
    pub fn may_have_left_with(&self, node: &NodeName, digest: &Digest) -> bool {
        self.departed.get(node).is_none_or(|had| had.binary_search(&short(digest)).is_ok())
    }

    /// Forgets every copy, and stops those that are being made. The nodes stay up.
    pub fn clear(&mut self) {
        self.losses += 1;
        self.by_object.clear();
        self.transfers.clear();
        self.short_since.clear();
        self.set_aside = SetAside::default();
    }

    /// The copies that are not listed yet. No lookup includes them.
    pub fn deferred(&self) -> &Deferred {
        &self.deferred
    }

    pub fn deferred_mut(&mut self) -> &mut Deferred {
        &mut self.deferred
    }

    /// How many copies have been listed for the nodes that are not up yet.
    pub fn held_back_count(&self) -> usize {
        self.held_back.values().map(Vec::len).sum()
    }

    // Looking copies up.

    /// The copies of one object, oldest report first. A node may have several.
    pub fn of(&self, digest: &Digest) -> &[Replica] {
        self.by_object.get(digest).map_or(&[], Vec::as_slice)
    }

    /// Every object that has a copy, in the order of their digests.
    pub fn by_object(&self) -> impl Iterator<Item = (&Digest, &[Replica])> {
        self.by_object.iter().map(|(digest, replicas)| (digest, &replicas[..]))
    }

    /// The copies that their nodes cannot read. No other lookup includes them.
    pub fn set_aside(&self) -> &SetAside {
        &self.set_aside
    }

    /// How many objects have a copy.
    pub fn object_count(&self) -> usize {
        self.by_object.len()
    }

    /// Every copy of every object.
    pub fn copies(&self) -> impl Iterator<Item = &StoredCopy> {
        self.by_object.values().flatten().map(|replica| &replica.copy)
    }

    /// The nodes that have a copy of the object. A node with two copies is named twice.
    pub fn storage_nodes(&self, object: &Object) -> impl Iterator<Item = &NodeName> {
        self.of(&object.digest).iter().map(|replica| &replica.node)
    }

    /// Whether a node that is up has a copy of the object, fsynced or not.
    pub fn has(&self, object: &Object) -> bool {
        self.by_object.contains_key(&object.digest)
    }

    /// Whether it [has](Self::has) every one of these objects.
    pub fn has_all<'a>(&self, objects: impl IntoIterator<Item = &'a Object>) -> bool {
        objects.into_iter().all(|object| self.has(object))
    }

    /// Whether any node is leaving.
    pub fn is_any_leaving(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Whether this copy is on a node that is leaving.
    pub fn is_leaving(&self, replica: &Replica) -> bool {
        self.leaving.contains(&replica.node)
    }

    /// Whether this copy is fsynced, on a node that stays.
    pub fn counts_as_saved(&self, replica: &Replica) -> bool {
        replica.is_fsynced() && !self.is_leaving(replica)
    }

    /// Whether these copies of one object are saved on at least `desired` different machines.
    pub fn are_enough(&self, replicas: &[Replica], desired: u8) -> bool {
        let saved = |before: usize| replicas[..before].iter().filter(|it| self.counts_as_saved(it));
        let is_first_on_its_host = |&(at, it): &(usize, &Replica)| {
            self.counts_as_saved(it) && !saved(at).any(|old| old.host == it.host)
        };
        let hosts = replicas.iter().enumerate().filter(is_first_on_its_host).count();
        hosts >= if Failpoint::OneCopy.is_on() { 1 } else { desired.into() }
    }

    /// The machines that have the object fsynced, on a node that is not leaving.
    pub fn saved_on(&self, object: &Object) -> BTreeSet<&str> {
        let saved = self.of(&object.digest).iter().filter(|it| self.counts_as_saved(it));
        saved.map(|replica| &*replica.host).collect()
    }

    /// Whether the object is [saved](Self::saved_on) on this many machines. A commit waits for this (promise 1).
    pub fn is_saved(&self, object: &Object, replicas: u8) -> bool {
        self.are_enough(self.of(&object.digest), replicas)
    }

    /// A counter that rises whenever an object may have lost its last copy. While it stays the
    /// same, a caller need not check its objects again.
    pub fn losses(&self) -> u64 {
        self.losses
    }

    /// Raises that counter, because some copies have become of little use.
    pub fn note_loss(&mut self) {
        self.losses += 1;
    }

    // Objects that are short of copies.

    /// Replaces the set of objects that have fewer copies than desired. Those that were already in
    /// the set keep the time at which they entered it.
    pub fn set_short(&mut self, objects: impl Iterator<Item = Digest>) {
        let since = |digest| (digest, *self.short_since.get(&digest).unwrap_or(&self.now));
        self.short_since = objects.map(since).collect();
    }

    /// How long the object has been short of copies, or `None` if it is not.
    pub fn short_for(&self, object: &Object) -> Option<Duration> {
        self.short_since.get(&object.digest).map(|&since| self.now - since)
    }

    /// How long each object that is short of copies has been so.
    pub fn shortages(&self) -> impl ExactSizeIterator<Item = Duration> {
        self.short_since.values().map(|&since| self.now - since)
    }

    /// The objects that a job wants, but that no node which is up has.
    pub fn unavailable(&self) -> impl Iterator<Item = &Digest> {
        self.short_since.keys().filter(|digest| !self.by_object.contains_key(digest))
    }

    /// Whether the object has no copy, and has been short of copies for the repair delay. A node
    /// that was only restarting would have reported it again by then.
    pub fn is_lost(&self, object: &Object) -> bool {
        self.is_lost_for(object, 1)
    }

    /// Whether the object has no copy and no backup, and has been short of copies for this many repair delays.
    pub fn is_lost_for(&self, object: &Object, delays: u32) -> bool {
        self.short_for(object).is_some_and(|time| time >= delays * self.repair_delay)
            && !self.has_or_can_restore(object)
            && self.now >= self.backed_up.unknown_until
    }

    /// Whether the object has a copy, or will get one from its backup if a job wants it.
    pub fn has_or_can_restore(&self, object: &Object) -> bool {
        self.has(object) || self.backed_up.has(object)
    }

    pub fn backed_up(&self) -> &BackedUp {
        &self.backed_up
    }

    pub fn backed_up_mut(&mut self) -> &mut BackedUp {
        &mut self.backed_up
    }

    // Copies that are being made.

    /// Records that the task with this handle is copying `object` to the node `to`.
    pub fn add_transfer(&mut self, object: &Object, to: &NodeName, handle: TaskHandle<MakeCopy>) {
        let transfer = Transfer { file_bytes: object.file_bytes(), handle };
        self.transfers.entry(object.digest).or_default().insert(to.clone(), transfer);
    }

    /// Drops the handles of the transfers for which `keep` returns false.
    pub fn retain_transfers(
        &mut self,
        mut keep: impl FnMut(&Digest, &TaskHandle<MakeCopy>) -> bool,
    ) {
        self.transfers.retain(|digest, receivers| {
            receivers.retain(|_, transfer| keep(digest, &transfer.handle));
            !receivers.is_empty()
        });
    }

    pub fn is_being_copied(&self, object: &Object) -> bool {
        self.transfers.contains_key(&object.digest)
    }

    pub fn is_being_copied_to(&self, object: &Object, node: &NodeName) -> bool {
        self.transfers.get(&object.digest).is_some_and(|receivers| receivers.contains_key(node))
    }

    /// The number of nodes that are receiving a copy of the object.
    pub fn transfers_of(&self, object: &Object) -> usize {
        self.transfers.get(&object.digest).map_or(0, BTreeMap::len)
    }

    /// The number of copies that each node is receiving, and the disk space that they will take.
    /// Nodes that receive none are left out.
    pub fn transfers_by_receiver(&self) -> BTreeMap<NodeName, (usize, u64)> {
        let mut loads: BTreeMap<NodeName, (usize, u64)> = BTreeMap::new();
        for (node, transfer) in self.transfers.values().flatten() {
            let (count, bytes) = loads.entry(node.clone()).or_default();
            (*count, *bytes) = (*count + 1, *bytes + transfer.file_bytes);
        }
        loads
    }

    // Uploads.

    /// The uploads whose copies are pinned although no job wants them yet.
    pub fn uploads(&self) -> &Uploads {
        &self.uploads
    }

    pub fn uploads_mut(&mut self) -> &mut Uploads {
        &mut self.uploads
    }

    /// Ends the uploads that were abandoned or have timed out, and returns the owner and the size
    /// of each. Call it just before collecting garbage.
    pub fn end_unfinished_uploads(&mut self) -> Vec<(String, u64)> {
        let copies = self.by_object.values().flatten().map(|it| (&it.node, &it.copy));
        self.uploads.review(copies, self.now)
    }
}
