//! Repair and garbage collection: making the copies that exist match the copies that are desired.
//!
//! At each review the jobs list the objects that they want in [`DesiredObjects`]. Then
//! [`Repair::reconcile`] has more copies made where there are too few or they are badly placed
//! (`copying`, `copysets`), and removes the copies that nothing wants or pins. A copy of an object that a job
//! wants is removed only once the copies that stay have been read and found good (`verification`).
//! `removals` sends the commands, and `handover` measures what leaving nodes have yet to hand on. A leader
//! that has no memory to list all copies uses `sweep` instead.

mod copying;
mod copysets;
mod handover;
mod removals;
mod sweep;
#[cfg(test)]
mod tests;
mod verification;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::Digest;
use rotamax_wire::{Command, NodeName, Notice, Object, Pin, StoredCopy};

use self::{copying::CopyQueues, removals::Removals, verification::Verifications};
pub(crate) use self::{copying::LackOfRoom, copysets::Copyset, handover::Backlog, sweep::Sweep};
use crate::{
    SessionId,
    cluster::Cluster,
    replicas::{BadCopy, Replica},
};

/// What it would cost to lose an object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Worth {
    /// Its job could do without it, because the model is in the archive.
    Cache,
    /// It could be computed again, or read again from its job's files.
    #[default]
    Rebuildable,
    Irreplaceable,
}

/// Which copies of one object a job wants.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DesiredReplicas {
    /// The number of fsynced copies to maintain. If it is 0, the existing copies are left alone.
    replicas: u8,
    /// Whether copies that are not fsynced are kept too.
    keep_scratch: bool,
    /// Whether a commit is waiting for the copies. If so, repair does not wait for the repair delay.
    urgent: bool,
    /// Whether one copy more than `replicas` is left alone, if it exists.
    keep_spare: bool,
    /// Whether it is part of a finished model that only the nodes have.
    is_model: bool,
    /// Where the copies are to be moved, when nothing is more urgent.
    copyset: Option<Copyset>,
    /// See [`DesiredObjects::set_worth`].
    worth: Worth,
}

impl DesiredReplicas {
    /// Keeps whatever copies exist, and makes no new ones.
    pub const KEPT: Self = Self {
        replicas: 0,
        keep_scratch: true,
        urgent: false,
        keep_spare: false,
        is_model: false,
        copyset: None,
        worth: Worth::Rebuildable,
    };
    /// Allows one extra copy. Add it beside another entry for the same object.
    pub const SPARE: Self = Self { keep_scratch: false, keep_spare: true, ..Self::KEPT };

    /// Maintains fsynced copies on this many machines.
    pub fn saved(replicas: u8) -> Self {
        Self { replicas, keep_scratch: false, ..Self::KEPT }
    }

    /// Like [`Self::saved`], for a finished model, which keeps a copy away from the machines that may go.
    pub fn of_model(replicas: u8) -> Self {
        Self { is_model: true, ..Self::saved(replicas) }
    }

    /// Like [`Self::of_model`], on the machines of this copyset.
    pub fn gathered(replicas: u8, copyset: Copyset) -> Self {
        Self { copyset: Some(copyset), ..Self::of_model(replicas) }
    }

    /// Like [`Self::saved`], but a missing copy is replaced without waiting for its node to restart.
    pub fn urgently(replicas: u8) -> Self {
        Self { urgent: true, ..Self::saved(replicas) }
    }

    /// On how many machines the object may stay.
    fn most(self) -> usize {
        usize::from(self.replicas) + usize::from(self.keep_spare)
    }
}

/// The objects that the jobs want. If an object is listed several times, every entry is satisfied.
#[derive(Default)]
pub(crate) struct DesiredObjects {
    objects: Vec<(Object, DesiredReplicas)>,
    /// Those that the store of backups should have, the most urgent first.
    pub backups: Vec<Object>,
    spares_earlier_work: bool,
    worth: Worth,
}

impl DesiredObjects {
    /// Sets the worth of the objects that are added from now on.
    pub fn set_worth(&mut self, worth: Worth) {
        self.worth = worth;
    }

    pub fn add<'a>(
        &mut self,
        objects: impl IntoIterator<Item = &'a Object>,
        desired: DesiredReplicas,
    ) {
        let desired = DesiredReplicas { worth: self.worth, ..desired };
        self.objects.extend(objects.into_iter().map(|&object| (object, desired)));
    }

    /// Asks that nothing be removed which the tasks of earlier leaders have saved, because a job is about to
    /// adopt some of it. A leader heeds this only for as long as the nodes keep their work for it.
    pub fn spare_earlier_work(&mut self) {
        self.spares_earlier_work = true;
    }

    /// The hashes of the objects that have been added so far.
    pub fn digests(&self) -> BTreeSet<Digest> {
        self.objects.iter().map(|(object, _)| object.digest).collect()
    }

    /// Returns one entry for each object, in the order of their digests.
    fn merged(mut self) -> Vec<(Object, DesiredReplicas)> {
        self.merge();
        self.objects
    }

    fn merge(&mut self) {
        self.objects.sort_by_key(|(object, _)| object.digest);
        self.objects.dedup_by(|(object, desired), (first, sum)| {
            let is_same = object.digest == first.digest;
            if is_same {
                sum.replicas = sum.replicas.max(desired.replicas);
                sum.keep_scratch |= desired.keep_scratch;
                sum.copyset = sum.copyset.max(desired.copyset);
                sum.worth = sum.worth.max(desired.worth);
                sum.is_model |= desired.is_model;
                sum.urgent |= desired.urgent;
                sum.keep_spare |= desired.keep_spare;
            }
            is_same
        });
    }
}

/// The work of making the copies match what is desired.
///
/// Call [`reconcile`](Self::reconcile) at each review, which looks at every object, and
/// [`advance`](Self::advance) in between, which only carries on with what the last review decided.
#[derive(Default)]
pub(crate) struct Repair {
    queues: CopyQueues,
    verifications: Verifications,
    removals: Removals,
    objects_to_repair: Option<u64>,
    /// The first and the last of the reviews in a row that have found objects to repair, and no copy to make.
    stuck: Option<[Duration; 2]>,
    /// How many copies the last review found to be surplus, and could not remove yet.
    surplus_copies: usize,
    backlogs: BTreeMap<NodeName, Backlog>,
}

impl Repair {
    /// How many objects lack a copy, or have all their copies in one zone although another has room.
    /// It is `None` if no review has counted them since the last loss.
    pub fn objects_to_repair(&self) -> Option<u64> {
        self.objects_to_repair
    }

    /// For how long every review has found objects to repair, and has been able to start no copy.
    pub fn stuck_for(&self) -> Duration {
        self.stuck.map_or(Duration::ZERO, |[first, last]| last - first)
    }

    /// What each leaving node had yet to hand on at the last review, if anything.
    pub fn backlogs(&self) -> &BTreeMap<NodeName, Backlog> {
        &self.backlogs
    }

    /// The room that the last review could not find for the copies of leaving nodes.
    pub fn lack_of_room(&self) -> LackOfRoom {
        self.queues.lack_of_room()
    }

    /// How many copies the leader holds in memory only because their removal is not complete.
    pub fn copies_to_remove(&self) -> usize {
        self.surplus_copies + self.removals.copies()
    }

    /// Notes copies that have just been written, whose objects a held removal must spare.
    pub fn note_saved(&mut self, copies: &[StoredCopy]) {
        self.removals.note_saved(copies);
    }

    /// See [`Leader::check_removal`](crate::Leader::check_removal).
    pub fn check_removal(
        &mut self,
        cluster: &mut Cluster,
        session: SessionId,
        numbers: &[u64],
    ) -> Vec<Command> {
        self.removals.check(cluster, session, numbers)
    }

    /// Notes that a node or a copy has been lost, so that the last count may be too low.
    pub fn note_loss(&mut self) {
        self.objects_to_repair = None;
    }

    /// Starts the next copies in place of those that have succeeded.
    pub fn advance(&mut self, cluster: &mut Cluster) {
        self.queues.advance(cluster);
    }

    /// Starts repairs and removals. Returns the number of different objects that are desired.
    pub fn reconcile(&mut self, cluster: &mut Cluster, desired: DesiredObjects) -> usize {
        let failed = collect_transfers(cluster);
        let spares_earlier_work = desired.spares_earlier_work
            && cluster.now < cluster.members.elected_at() + cluster.timeouts.time_to_adopt();
        let desired = desired.merged();
        let Difference { short, mut garbage, mut excess } = compare(cluster, &desired);
        if spares_earlier_work {
            garbage.retain(
                |(_, it)| matches!(it.pin, Pin::FencingToken(it) if it.term == cluster.term),
            );
        }
        for copies in excess.iter_mut().map(|it| &mut it.surplus).chain([&mut garbage]) {
            copies.retain(|(node, _)| cluster.members.can_remove(node));
        }
        garbage
            .extend(excess.iter_mut().flat_map(|it| self.verifications.take_cleared(cluster, it)));
        excess.retain(|it| !it.surplus.is_empty());
        self.surplus_copies = excess.iter().map(|it| it.surplus.len()).sum();
        self.verifications.start(cluster, excess);
        let short_count = short.len();
        let in_one_zone = self.queues.plan(cluster, short, &failed, &desired);
        self.objects_to_repair = Some((short_count + in_one_zone) as u64);
        self.queues.start_next(cluster);
        let is_stuck =
            short_count + in_one_zone > 0 && cluster.replicas.transfers_by_receiver().is_empty();
        self.stuck = is_stuck.then(|| [self.stuck.map_or(cluster.now, |it| it[0]), cluster.now]);
        self.backlogs = match cluster.replicas.is_any_leaving() {
            true => handover::backlogs(cluster, &desired, &self.queues.digests(), &failed),
            false => BTreeMap::new(),
        };
        self.removals.start(cluster, garbage);
        desired.len()
    }
}

/// Forgets the copies that have been made or have failed, and returns the objects of the latter.
fn collect_transfers(cluster: &mut Cluster) -> BTreeSet<Digest> {
    let mut failed = BTreeSet::new();
    cluster.replicas.retain_transfers(|digest, handle| match cluster.tasks.poll(handle) {
        Ok(reply) => reply.is_none(),
        Err(fault) => {
            cluster.members.blame(&fault.node, &fault.failure);
            failed.insert(*digest);
            false
        }
    });
    cluster.release_retired();
    failed
}

/// A copy, and the node that has it.
type NodeCopy = (NodeName, StoredCopy);

/// How the copies that exist differ from those that are desired.
#[derive(Default)]
struct Difference {
    /// The objects that have too few copies.
    short: Vec<(Object, DesiredReplicas)>,
    /// The copies that can be removed without more ado.
    garbage: Vec<NodeCopy>,
    /// The desired objects that have too many copies.
    excess: Vec<Excess>,
}

/// The copies of one object. `surplus` can be removed if all of `kept` are good.
struct Excess {
    digest: Digest,
    kept: Vec<NodeCopy>,
    surplus: Vec<NodeCopy>,
}

/// Walks the desired objects and the stored ones side by side. Both are ordered by their digests.
fn compare(cluster: &Cluster, objects: &[(Object, DesiredReplicas)]) -> Difference {
    let Difference { mut short, mut garbage, mut excess } = Difference::default();
    let mut stored = cluster.replicas.by_object().peekable();
    let mut repeated = Vec::new();
    let mut note_unwanted = |digest: Digest, replicas: &[Replica]| {
        let is_being_saved = is_being_saved(cluster, digest, replicas);
        let is_kept =
            |it: &Replica| is_pinned(cluster, &it.copy) || (is_being_saved && it.is_fsynced());
        let unpinned = replicas.iter().filter(|it| !is_kept(it));
        garbage.extend(unpinned.map(|it| (it.node.clone(), it.copy)));
    };
    for &(object, desired) in objects {
        while let Some((digest, replicas)) = stored.next_if(|(it, _)| **it < object.digest) {
            note_unwanted(*digest, replicas);
        }
        let found = stored.next_if(|(digest, _)| **digest == object.digest);
        let replicas = found.map_or(&[][..], |(_, replicas)| replicas);
        match desired.replicas {
            0 => repeated.extend(repeated_scratch(cluster, replicas)),
            count if !cluster.replicas.are_enough(replicas, count) => {
                short.push((object, desired));
                excess.extend(copies_in_the_way(cluster, object.digest, replicas));
            }
            _ => excess.extend(excess_of(cluster, object.digest, replicas, desired)),
        }
    }
    stored.for_each(|(digest, replicas)| note_unwanted(*digest, replicas));
    garbage.append(&mut repeated);
    for bad in cluster.replicas.set_aside().iter() {
        let digest = bad.copy.object.digest;
        let is_wanted = is_pinned(cluster, &bad.copy)
            || objects.binary_search_by_key(&digest, |it| it.0.digest).is_ok()
            || is_being_saved(cluster, digest, cluster.replicas.of(&digest));
        if !is_wanted {
            garbage.push((bad.node.clone(), bad.copy));
        }
    }
    Difference { short, garbage, excess }
}

/// Returns the scratch copies of an object whose nodes have a newer one. A step that is run again for one
/// of its outputs writes all the others again too.
fn repeated_scratch(cluster: &Cluster, copies: &[Replica]) -> Vec<NodeCopy> {
    if copies.len() < 2 {
        return Vec::new();
    }
    let mut nodes = BTreeSet::new();
    let older = copies.iter().rev().filter(|it| !nodes.insert(&it.node));
    let unused = older.filter(|it| !it.is_fsynced() && !is_pinned(cluster, &it.copy));
    unused.map(|it| (it.node.clone(), it.copy)).collect()
}

/// Whether a task or an upload that is under way has saved a copy of the object. It may then be
/// committed before a removal is carried out, so its other saved copies must stay too.
fn is_being_saved(cluster: &Cluster, digest: Digest, replicas: &[Replica]) -> bool {
    let set_aside = cluster.replicas.set_aside().of(&digest).iter().map(|it| &it.copy);
    let fsynced = replicas.iter().filter(|it| it.is_fsynced()).map(|it| &it.copy);
    fsynced.chain(set_aside).any(|copy| is_pinned(cluster, copy))
}

fn is_pinned(cluster: &Cluster, copy: &StoredCopy) -> bool {
    match copy.pin {
        Pin::None => false,
        Pin::FencingToken(token) => cluster.tasks.is_live(token),
        Pin::Upload(upload) => cluster.replicas.uploads().is_pinned(upload, cluster.now),
    }
}

/// Returns the copies of an object that is short of copies which are damaged beyond hope, and take
/// the space that a replacement needs. A disk can give wrong bytes for any length of time, so even
/// such a copy goes only if two machines have good ones.
fn copies_in_the_way(cluster: &Cluster, digest: Digest, copies: &[Replica]) -> Option<Excess> {
    let is_in_the_way = |bad: &&BadCopy| {
        let spare_bytes = cluster.members.spare_disk_bytes(&cluster.members[&bad.node]);
        bad.is_beyond_hope(cluster.now, cluster.timeouts)
            && spare_bytes < bad.copy.object.file_bytes()
    };
    let bad = cluster.replicas.set_aside().of(&digest).iter().filter(is_in_the_way);
    let surplus = Vec::from_iter(bad.map(|it| (it.node.clone(), it.copy)));
    if surplus.is_empty() || !cluster.replicas.are_enough(copies, 2) {
        return None;
    }
    let good = copies.iter().filter(|it| cluster.replicas.counts_as_saved(it));
    Some(Excess { digest, kept: good.map(|it| (it.node.clone(), it.copy)).collect(), surplus })
}

/// Returns which copies of an object should stay and which should go, if any should go. The object
/// must already have the desired copies.
fn excess_of(
    cluster: &Cluster,
    digest: Digest,
    copies: &[Replica],
    desired: DesiredReplicas,
) -> Option<Excess> {
    let set_aside = cluster.replicas.set_aside().of(&digest);
    // A schedule has a scratch copy on every node.
    let has_only_scratch_to_spare = || {
        desired.keep_scratch
            && copies.iter().filter(|it| it.is_fsynced()).count() <= desired.replicas.into()
    };
    if (copies.len() <= desired.most() || has_only_scratch_to_spare()) && set_aside.is_empty() {
        return None;
    }
    let (kept, mut others) = choose_copies(cluster, copies, desired);
    others.retain(|it| it.is_fsynced() || !desired.keep_scratch);
    let mut surplus = Vec::from_iter(set_aside.iter().map(|it| (it.node.clone(), it.copy)));
    surplus.extend(others.iter().map(|it| (it.node.clone(), it.copy)));
    surplus.retain(|(_, copy)| !is_pinned(cluster, copy));
    let kept = kept.iter().map(|it| (it.node.clone(), it.copy)).collect();
    (!surplus.is_empty()).then_some(Excess { digest, kept, surplus })
}

/// Whether the object is to keep a copy on a drained node beyond the desired ones, which it must have.
fn keeps_drained_copy(cluster: &Cluster, digest: Digest, desired: DesiredReplicas) -> bool {
    choose_copies(cluster, cluster.replicas.of(&digest), desired).0.len() > desired.most()
}

/// Returns the copies of an object that stay, and the others. It must have at least the desired copies.
fn choose_copies<'a>(
    cluster: &Cluster,
    copies: &'a [Replica],
    desired: DesiredReplicas,
) -> (Vec<&'a Replica>, Vec<&'a Replica>) {
    // Of several copies on one node, the newest stays. The object may have been made again because
    // its older copies were damaged.
    // A leaving node keeps its copies, because they cost nothing and it may yet stay.
    let mut ranked =
        Vec::from_iter(copies.iter().rev().filter(|it| !cluster.replicas.is_leaving(it)));
    let mut by_node = BTreeMap::<_, (usize, Vec<&Replica>)>::new();
    for (position, it) in copies.iter().enumerate() {
        by_node.entry(&it.node).or_insert((position, Vec::new())).1.push(it);
    }
    ranked.sort_by_cached_key(|it| by_node[&it.node].0);
    let is_replaced = |it: &Replica| {
        let later = by_node[&it.node].1.iter().skip_while(|other| !std::ptr::eq(**other, it));
        later.skip(1).any(|newer| newer.is_fsynced())
    };
    // The nodes of its copyset keep the object, then a node in a second zone, and then those that have
    // had it longest, unless their disks are crowded or they have a fresh notice. Even on a crowded disk, one
    // copy stays on the node with the earliest notice, or with none.
    let copyset = desired.copyset.map(|it| it.nodes(&cluster.members, desired.replicas));
    let is_astray = |it: &Replica| copyset.as_ref().is_some_and(|all| !all.contains(&&it.node));
    let zone = |it: &Replica| &cluster.members[&it.node].spec.zone;
    let is_crowded = |it: &Replica| cluster.members.is_crowded(&cluster.members[&it.node]);
    let may_go = |it: &Replica| cluster.members.fresh_notice(&cluster.members[&it.node]);
    let notice = |it: &Replica| cluster.members[&it.node].notice;
    ranked.sort_by_cached_key(|it| {
        (!it.is_fsynced(), is_replaced(it), notice(it), may_go(it), is_crowded(it), is_astray(it))
    });
    let first_zone = zone(ranked[0]);
    ranked[1..].sort_by_cached_key(|it| {
        (is_replaced(it), is_crowded(it), may_go(it), is_astray(it), zone(it) == first_zone)
    });
    let mut hosts = BTreeSet::new();
    let (mut kept, mut others): (Vec<_>, Vec<_>) = ranked
        .iter()
        .copied()
        .partition(|it| it.is_fsynced() && hosts.len() < desired.most() && hosts.insert(&it.host));
    // If all are under notice, the nodes that had SIGTERM may be the ones that go. So the first that an admin
    // has drained keeps its copy too. No job has reserved that room, and a crowded disk takes it back.
    let is_drained =
        |it: &&Replica| it.is_fsynced() && Notice::is_by_an_admin(notice(it)) && !is_crowded(it);
    let drained = ranked.iter().copied().filter(is_drained).min_by_key(|it| notice(it));
    if let Some(drained) = drained.filter(|it| notice(ranked[0]) > 0 && !hosts.contains(&it.host)) {
        kept.extend(others.extract_if(.., |it| std::ptr::eq(*it, drained)));
    }
    (kept, others)
}
