//! Repair and garbage collection: making the copies that exist match the copies that are desired.
//!
//! At each review the jobs list the objects that they want in [`DesiredObjects`]. Then
//! [`reconcile`] copies the objects that have too few replicas, moves copies off crowded disks, and
//! removes the copies that nothing wants or pins.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use rotamax_wire::{Command, Durability, NodeName, Object, Pin, StoredCopy};

use crate::{
    Action,
    cluster::Cluster,
    destinations,
    membership::Member,
    replicas::{Replica, are_enough},
};

/// A node receives at most this many repairs at once.
const MAX_REPAIRS_PER_NODE: usize = 4;
/// The receiver of a repair is chosen among this many nodes.
const REPAIR_CANDIDATES: usize = 4;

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
}

impl DesiredReplicas {
    /// Keeps whatever copies exist, and makes no new ones.
    pub const KEPT: Self =
        Self { replicas: 0, keep_scratch: true, urgent: false, keep_spare: false };
    /// Allows one extra copy. Add it beside another entry for the same object.
    pub const SPARE: Self = Self { keep_scratch: false, keep_spare: true, ..Self::KEPT };

    /// Maintains fsynced copies on this many machines.
    pub fn saved(replicas: u8) -> Self {
        Self { replicas, keep_scratch: false, ..Self::KEPT }
    }

    /// Like [`Self::saved`], but a missing copy is replaced without waiting for its node to restart.
    pub fn urgently(replicas: u8) -> Self {
        Self { urgent: true, ..Self::saved(replicas) }
    }
}

/// The objects that the jobs want. If an object is listed several times, every entry is satisfied.
#[derive(Default)]
pub(crate) struct DesiredObjects(Vec<(Object, DesiredReplicas)>);

impl DesiredObjects {
    pub fn add<'a>(
        &mut self,
        objects: impl IntoIterator<Item = &'a Object>,
        desired: DesiredReplicas,
    ) {
        self.0.extend(objects.into_iter().map(|&object| (object, desired)));
    }

    /// Returns one entry for each object, in the order of their digests.
    fn merged(mut self) -> Vec<(Object, DesiredReplicas)> {
        self.0.sort_by_key(|(object, _)| object.digest);
        self.0.dedup_by(|(object, desired), (first, sum)| {
            let is_same = object.digest == first.digest;
            if is_same {
                sum.replicas = sum.replicas.max(desired.replicas);
                sum.keep_scratch |= desired.keep_scratch;
                sum.urgent |= desired.urgent;
                sum.keep_spare |= desired.keep_spare;
            }
            is_same
        });
        self.0
    }
}

/// Forgets the transfers that have succeeded, so that their nodes can be given more. A transfer
/// that has failed stays until the next [`reconcile`], so that it is not retried at once.
pub(crate) fn collect_finished_transfers(cluster: &mut Cluster) {
    cluster.replicas.retain_transfers(|handle| !matches!(cluster.tasks.poll(handle), Ok(Some(_))));
}

/// Starts repairs and removals. Returns the number of different objects that are desired.
pub(crate) fn reconcile(cluster: &mut Cluster, desired: DesiredObjects) -> usize {
    cluster.replicas.retain_transfers(|handle| match cluster.tasks.poll(handle) {
        Ok(reply) => reply.is_none(),
        Err(fault) => {
            cluster.members.blame(&fault.node, &fault.failure);
            false
        }
    });
    cluster.release_retired();
    let desired = desired.merged();
    let Difference { short, surplus } = compare(cluster, &desired);
    repair(cluster, short);
    rebalance(cluster, &desired);
    remove(cluster, surplus);
    desired.len()
}

/// How the copies that exist differ from those that are desired.
#[derive(Default)]
struct Difference {
    /// The objects that have too few copies.
    short: Vec<(Object, DesiredReplicas)>,
    /// The copies that each node can remove.
    surplus: BTreeMap<NodeName, Vec<StoredCopy>>,
}

/// Walks the desired objects and the stored ones side by side. Both are ordered by their digests.
fn compare(cluster: &Cluster, objects: &[(Object, DesiredReplicas)]) -> Difference {
    let mut difference = Difference::default();
    let mut stored = cluster.replicas.by_object().peekable();
    let mut note_surplus = |replicas, desired| {
        for Replica { node, copy, .. } in surplus(cluster, replicas, desired) {
            difference.surplus.entry(node.clone()).or_default().push(*copy);
        }
    };
    for &(object, desired) in objects {
        while let Some((_, replicas)) = stored.next_if(|(digest, _)| **digest < object.digest) {
            note_surplus(replicas, None);
        }
        let found = stored.next_if(|(digest, _)| **digest == object.digest);
        let replicas = found.map_or(&[][..], |(_, replicas)| replicas);
        match desired.replicas {
            0 => {}
            count if !are_enough(replicas, count) => difference.short.push((object, desired)),
            _ => note_surplus(replicas, Some(desired)),
        }
    }
    stored.for_each(|(_, replicas)| note_surplus(replicas, None));
    difference
}

/// Returns the copies of one object that can be removed. `desired` is `None` if no job wants the
/// object. Otherwise the object must already have the desired copies.
fn surplus<'a>(
    cluster: &Cluster,
    copies: &'a [Replica],
    desired: Option<DesiredReplicas>,
) -> Vec<&'a Replica> {
    let kept = desired.map_or(0, |it| usize::from(it.replicas) + usize::from(it.keep_spare));
    if copies.len() <= kept {
        return Vec::new();
    }
    let mut surplus = Vec::from_iter(copies);
    if let Some(desired) = desired {
        // Of several copies on one node, the newest stays. The object may have been made again
        // because its older copies were damaged, and this one may not have been checked yet.
        surplus.reverse();
        surplus.sort_by_cached_key(|it| copies.iter().position(|other| other.node == it.node));
        let is_replaced = |it: &Replica| {
            let later = copies.iter().skip_while(|other| !std::ptr::eq(*other, it)).skip(1);
            later.filter(|newer| newer.is_fsynced()).any(|newer| newer.node == it.node)
        };
        // The nodes that have had the object longest keep it, and so does a node in a second zone,
        // unless their disks are crowded.
        let zone = |it: &Replica| &cluster.members[&it.node].spec.zone;
        let is_crowded = |it: &Replica| cluster.members.is_crowded(&cluster.members[&it.node]);
        surplus.sort_by_key(|it| (!it.is_fsynced(), is_replaced(it), is_crowded(it)));
        let first_zone = zone(surplus[0]);
        surplus[1..].sort_by_key(|it| (is_replaced(it), is_crowded(it), zone(it) == first_zone));
        let mut hosts = BTreeSet::new();
        surplus.retain(|it| match it.is_fsynced() {
            true => hosts.len() == kept || !hosts.insert(&it.host),
            false => !desired.keep_scratch,
        });
    }
    surplus.retain(|it| match it.copy.pin {
        Pin::None => true,
        Pin::FencingToken(token) => !cluster.tasks.is_live(token),
        Pin::Upload(upload) => !cluster.replicas.uploads().is_pinned(upload, cluster.now),
    });
    surplus
}

/// Starts one more copy of each object that has been short of copies for long enough.
fn repair(cluster: &mut Cluster, mut short: Vec<(Object, DesiredReplicas)>) {
    cluster.replicas.set_short(short.iter().map(|(object, _)| object.digest));
    let repair_delay = cluster.timeouts.repair_delay();
    let mut receiving = cluster.replicas.transfers_by_receiver();
    short.sort_by_key(|(_, desired)| !desired.urgent);
    for (object, desired) in short {
        let short_for = cluster.replicas.short_for(&object).expect("it has just been listed");
        // Even an urgent repair waits for one review, since a copy's report may be on its way.
        let is_due = if desired.urgent { !short_for.is_zero() } else { short_for >= repair_delay };
        let Some(source) = cluster.replicas.storage_nodes(&object).next().cloned() else {
            continue;
        };
        if !is_due || cluster.replicas.is_being_copied(&object) {
            continue;
        }
        let swaps_followers = cluster.next_hashed_turn() % 2 == 1;
        let candidates = destinations::candidates(
            &cluster.members,
            &source,
            object.bytes,
            REPAIR_CANDIDATES,
            cluster.replicas.saved_on(&object),
            swaps_followers,
        );
        let mut candidates = Vec::from_iter(candidates.into_iter().map(Member::name).cloned());
        // If repair has not succeeded for a while, the usual receivers may be unable to reach the
        // source. So the others get a chance.
        if short_for > 2 * repair_delay && !candidates.is_empty() {
            let turn = cluster.next_hashed_turn() % candidates.len();
            candidates.rotate_left(turn);
        }
        let is_free =
            |node: &NodeName| receiving.get(node).is_none_or(|&n| n < MAX_REPAIRS_PER_NODE);
        if let Some(node) = candidates.into_iter().find(is_free) {
            cluster.start_copy(object, &node, Durability::Fsynced);
            *receiving.entry(node).or_default() += 1;
        }
    }
}

/// Moves copies from crowded disks to the emptiest ones.
///
/// While a node is away, copies pile up on the others. When it returns, it may have the only free
/// space, which is useless to an object that needs two machines. So it is sent an extra copy of
/// some objects, and a later review finds that the copy on the crowded disk is surplus.
fn rebalance(cluster: &mut Cluster, objects: &[(Object, DesiredReplicas)]) {
    let Cluster { members, replicas, .. } = &*cluster;
    if !members.up().any(|member| members.is_crowded(member)) {
        return;
    }
    let mut receivers = Vec::from_iter(members.up().filter(|member| !members.is_crowded(member)));
    receivers.sort_by_key(|member| Reverse(member.free_disk_bytes()));
    let mut receiving = replicas.transfers_by_receiver();
    let mut moves = Vec::new();
    for &(object, desired) in objects {
        let is_on_crowded_disk =
            replicas.storage_nodes(&object).any(|node| members.is_crowded(&members[node]));
        if !is_on_crowded_disk || replicas.is_being_copied(&object) {
            continue;
        }
        let hosts = replicas.saved_on(&object);
        if desired.replicas == 0 || hosts.len() != usize::from(desired.replicas) {
            continue;
        }
        let can_take = |member: &&&Member| {
            let incoming = receiving.get(member.name()).copied().unwrap_or(0);
            incoming < MAX_REPAIRS_PER_NODE
                && members.spare_disk_bytes(member) > (incoming as u64 + 1) * object.bytes
                && !hosts.contains(member.spec.host.as_str())
        };
        if let Some(member) = receivers.iter().find(can_take) {
            *receiving.entry(member.name().clone()).or_default() += 1;
            moves.push((object, member.name().clone()));
        }
    }
    for (object, node) in moves {
        cluster.start_copy(object, &node, Durability::Fsynced);
    }
}

/// Tells the nodes to remove these copies, once etcd has confirmed that this leader still leads.
fn remove(cluster: &mut Cluster, surplus: BTreeMap<NodeName, Vec<StoredCopy>>) {
    for (node, copies) in surplus {
        // The leader stops counting the copies now, however late the node removes them.
        cluster.drop_copies(&node, &copies);
        let session = cluster.members[&node].session.expect("only nodes in session have copies");
        let command = Command::Remove(copies.iter().map(|copy| copy.number).collect());
        cluster.log.once_confirmed(Action::Command(session, command));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cluster_of, confirm_all, copy, node, object, spec, start_task};

    /// Reviews the one object. Returns the sessions told to copy it, and those told to remove it.
    fn review(cluster: &mut Cluster, wanted: Option<DesiredReplicas>) -> [Vec<u64>; 2] {
        let mut desired = DesiredObjects::default();
        wanted.into_iter().for_each(|wanted| desired.add([&object()], wanted));
        reconcile(cluster, desired);
        let copiers = cluster.actions.drain(..).filter_map(|action| match action {
            Action::Command(session, Command::Start(..)) => Some(session),
            Action::Command(_, Command::Remove(_)) => panic!("a removal must wait for etcd"),
            _ => None,
        });
        let removers = confirm_all(&mut cluster.log).1.into_iter().map(|action| match action {
            Action::Command(session, Command::Remove(_)) => session,
            other => panic!("{other:?}"),
        });
        [copiers.collect(), removers.collect()]
    }

    #[test]
    fn a_missing_copy_is_made_once_after_the_repair_delay_or_sooner_if_it_is_urgent() {
        let delay = rotamax_wire::Timeouts::default().repair_delay();
        for (wanted, due) in [(DesiredReplicas::saved(2), 2), (DesiredReplicas::urgently(2), 1)] {
            let mut cluster = cluster_of((0..2).map(spec));
            cluster.add_copies(&node(0), vec![copy(1)]);
            for step in 0..4 {
                cluster.set_time(delay / 2 * step);
                let [copiers, _] = review(&mut cluster, Some(wanted));
                assert_eq!(copiers, Vec::from_iter((step == due).then_some(1)), "at step {step}");
            }
        }
    }

    /// The receiver may have saved its copy already, and its report may only be on its way.
    #[test]
    fn an_object_is_not_given_up_while_a_copy_of_it_is_being_made() {
        let mut cluster = cluster_of((0..2).map(spec));
        cluster.add_copies(&node(0), vec![copy(1)]);
        review(&mut cluster, Some(DesiredReplicas::saved(2)));
        cluster.set_time(cluster.timeouts.repair_delay());
        assert_eq!(review(&mut cluster, Some(DesiredReplicas::saved(2)))[0], [1]);
        cluster.drop_copies(&node(0), &[copy(1)]);
        assert!(cluster.replicas.is_lost(&object()) && !cluster.is_gone_for_good(&object()));
        cluster.replicas.retain_transfers(|_| false);
        assert!(cluster.is_gone_for_good(&object()));
    }

    #[test]
    fn a_copy_that_no_job_wants_is_kept_only_while_its_task_pins_it() {
        let mut cluster = cluster_of([spec(0)]);
        let handle = start_task(&mut cluster, 0, 0);
        cluster.actions.clear();
        let pinned = StoredCopy { pin: Pin::FencingToken(handle.token), ..copy(1) };
        cluster.add_copies(&node(0), vec![pinned]);
        assert_eq!(review(&mut cluster, None), [Vec::<u64>::new(), vec![]]);
        drop(handle);
        assert_eq!(review(&mut cluster, None), [vec![], vec![0]]);
        assert_eq!(cluster.members[&node(0)].stored_bytes, 0);
    }

    #[test]
    fn a_copy_leaves_a_crowded_disk_only_after_another_has_been_made() {
        let (mut cluster, wanted) = (cluster_of((0..3).map(spec)), Some(DesiredReplicas::saved(2)));
        [0, 1].map(node).iter().for_each(|node| cluster.add_copies(node, vec![copy(1)]));
        cluster.members.add_stored_bytes(&node(0), spec(0).disk_bytes);
        assert_eq!(review(&mut cluster, wanted), [vec![2], vec![]]);
        cluster.add_copies(&node(2), vec![copy(1)]);
        assert_eq!(review(&mut cluster, wanted), [vec![], vec![0]]);
    }
}
