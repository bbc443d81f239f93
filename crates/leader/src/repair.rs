//! Brings the copies that exist into line with the copies that are wanted: repairs what is short,
//! and removes what nothing needs.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use rotamax_wire::{Command, Durability, NodeName, Object, Pin, StoredCopy};

use crate::{Action, cluster::Cluster, copies::are_enough, members::Member, replicas::Replica};

const MAX_REPAIRS_PER_NODE: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DesiredReplicas {
    /// Fsynced copies to maintain. With none, whatever copies exist are just left alone.
    replicas: u8,
    keep_scratch: bool,
    /// A commit is waiting for it, so a restarting storage node is not waited for.
    urgent: bool,
    /// One copy more than `replicas` is left alone, if there is one.
    keep_spare: bool,
}

impl DesiredReplicas {
    pub const KEPT: Self =
        Self { replicas: 0, keep_scratch: true, urgent: false, keep_spare: false };
    /// To be added to another entry for the same object.
    pub const SPARE: Self = Self { keep_scratch: false, keep_spare: true, ..Self::KEPT };

    pub fn saved(replicas: u8) -> Self {
        Self { replicas, keep_scratch: false, ..Self::KEPT }
    }

    pub fn urgently(replicas: u8) -> Self {
        Self { urgent: true, ..Self::saved(replicas) }
    }
}

/// What the jobs want of their objects. An object may be named several times.
#[derive(Default)]
pub(crate) struct DesiredObjects(Vec<(Object, DesiredReplicas)>);

impl DesiredObjects {
    pub fn add<'a>(
        &mut self,
        objects: impl IntoIterator<Item = &'a Object>,
        wish: DesiredReplicas,
    ) {
        self.0.extend(objects.into_iter().map(|&object| (object, wish)));
    }

    /// Each object once, in the order of their digests, with all that is wanted of it.
    fn merged(mut self) -> Vec<(Object, DesiredReplicas)> {
        self.0.sort_by_key(|(object, _)| object.digest);
        self.0.dedup_by(|(object, wish), (first, sum)| {
            let is_same = object.digest == first.digest;
            if is_same {
                sum.replicas = sum.replicas.max(wish.replicas);
                sum.keep_scratch |= wish.keep_scratch;
                sum.urgent |= wish.urgent;
                sum.keep_spare |= wish.keep_spare;
            }
            is_same
        });
        self.0
    }
}

/// How the copies that exist differ from those that are wanted.
#[derive(Default)]
struct Difference {
    /// The objects that have too few.
    short: Vec<(Object, DesiredReplicas)>,
    surplus: BTreeMap<NodeName, Vec<StoredCopy>>,
}

impl Cluster {
    /// Frees the receivers of copies that have been made. Those that failed wait for `keep_up`, so
    /// that they are not tried again at once.
    pub fn collect_copies(&mut self, failed_too: bool) {
        let mut faults = Vec::new();
        self.copying.retain(|_, receivers| {
            receivers.retain(|_, handle| match self.tokens.poll(handle) {
                Ok(outcome) => outcome.is_none(),
                Err(fault) => {
                    faults.extend(failed_too.then_some(fault));
                    !failed_too
                }
            });
            !receivers.is_empty()
        });
        faults.iter().for_each(|fault| drop(self.blame(fault)));
    }

    /// Starts repairs and removals. Returns how many different objects are wanted.
    pub fn keep_up(&mut self, desired: DesiredObjects) -> usize {
        self.collect_copies(true);
        self.release_retired();
        let desired = desired.merged();
        let Difference { short, surplus } = self.compare_with(&desired);
        self.repair(short);
        self.rebalance(&desired);
        self.remove(surplus);
        desired.len()
    }

    /// Walks both lists side by side, since both are in the order of their digests.
    fn compare_with(&self, desired: &[(Object, DesiredReplicas)]) -> Difference {
        let (mut difference, mut stored) =
            (Difference::default(), self.replicas.by_object().peekable());
        let mut note_surplus = |replicas, wish| {
            for Replica { node, copy, .. } in self.surplus(replicas, wish) {
                difference.surplus.entry(node.clone()).or_default().push(*copy);
            }
        };
        for &(object, wish) in desired {
            while let Some((_, replicas)) = stored.next_if(|(digest, _)| **digest < object.digest) {
                note_surplus(replicas, None);
            }
            let found = stored.next_if(|(digest, _)| **digest == object.digest);
            let replicas = found.map_or(&[][..], |(_, replicas)| replicas);
            match wish.replicas {
                0 => {}
                count if !are_enough(replicas, count) => difference.short.push((object, wish)),
                _ => note_surplus(replicas, Some(wish)),
            }
        }
        stored.for_each(|(_, replicas)| note_surplus(replicas, None));
        difference
    }

    fn repair(&mut self, mut short: Vec<(Object, DesiredReplicas)>) {
        let since = |object: &Object| *self.short_since.get(&object.digest).unwrap_or(&self.now);
        self.short_since = short.iter().map(|(object, _)| (object.digest, since(object))).collect();

        let mut receiving: BTreeMap<NodeName, usize> = BTreeMap::new();
        for node in self.copying.values().flat_map(BTreeMap::keys) {
            *receiving.entry(node.clone()).or_default() += 1;
        }
        short.sort_by_key(|(_, wish)| !wish.urgent);
        for (object, wish) in short {
            let short_for = self.now - self.short_since[&object.digest];
            // Even an urgent one gets a moment, because its second copy's report may be on its way.
            let due = if wish.urgent {
                !short_for.is_zero()
            } else {
                short_for >= self.timeouts.repair_delay()
            };
            let Some(storage_node) = self.storage_nodes(&object).next().cloned() else { continue };
            if !due || self.copying.contains_key(&object.digest) {
                continue;
            }
            let taken = self.saved_on(&object).into_iter().map(String::from).collect();
            let mut candidates = self.candidates(&storage_node, object.bytes, 4, taken);
            // One that has been short for long may be out of its usual partners' reach.
            if short_for > 2 * self.timeouts.repair_delay() && !candidates.is_empty() {
                let turn = rotamax_kernel::mix(self.next_turn() as u64) as usize % candidates.len();
                candidates.rotate_left(turn);
            }
            let free =
                |node: &NodeName| receiving.get(node).is_none_or(|&n| n < MAX_REPAIRS_PER_NODE);
            if let Some(node) = candidates.into_iter().find(free) {
                self.start_copy(object, &node, Durability::Fsynced);
                *receiving.entry(node).or_default() += 1;
            }
        }
    }

    /// Copies pile up on the other nodes while one is away. Room on that one alone is of no use to
    /// an object that needs two machines, so crowded nodes pass it some of theirs: it is sent a
    /// further copy, and theirs is then the one that is surplus.
    fn rebalance(&mut self, desired: &[(Object, DesiredReplicas)]) {
        if !self.up().any(|member| self.is_crowded(member)) {
            return;
        }
        let mut ample: Vec<&Member> = self.up().filter(|member| !self.is_crowded(member)).collect();
        ample.sort_by_key(|member| Reverse(member.free_disk_bytes()));
        let mut moving: Vec<NodeName> =
            self.copying.values().flat_map(BTreeMap::keys).cloned().collect();
        let mut moves = Vec::new();
        for &(object, DesiredReplicas { replicas, .. }) in desired {
            let is_on_crowded_disk =
                self.storage_nodes(&object).any(|node| self.is_crowded(&self.members[node]));
            if !is_on_crowded_disk || self.copying.contains_key(&object.digest) {
                continue;
            }
            let hosts = self.saved_on(&object);
            let can_take = |member: &&&Member| {
                let incoming = moving.iter().filter(|node| *node == member.name()).count();
                incoming < MAX_REPAIRS_PER_NODE
                    && self.spare_disk_bytes(member) > (incoming as u64 + 1) * object.bytes
                    && !hosts.contains(member.spec.host.as_str())
            };
            let is_settled = replicas > 0 && hosts.len() == usize::from(replicas);
            if let Some(member) = ample.iter().find(can_take).filter(|_| is_settled) {
                moving.push(member.name().clone());
                moves.push((object, member.name().clone()));
            }
        }
        for (object, node) in moves {
            self.start_copy(object, &node, Durability::Fsynced);
        }
    }

    fn remove(&mut self, surplus: BTreeMap<NodeName, Vec<StoredCopy>>) {
        for (node, copies) in surplus {
            // From here on they count for nothing, whenever the node gets to remove them.
            self.drop_copies(&node, &copies);
            let session = self.members[&node].session.expect("only nodes in session have copies");
            let command = Command::Remove(copies.iter().map(|copy| copy.number).collect());
            self.log.once_confirmed(Action::Command(session, command));
        }
    }

    /// The copies of one object that can go. If it is wanted, it must have enough of them.
    fn surplus<'a>(
        &self,
        copies: &'a [Replica],
        wish: Option<DesiredReplicas>,
    ) -> Vec<&'a Replica> {
        let kept = wish.map_or(0, |it| usize::from(it.replicas) + usize::from(it.keep_spare));
        if copies.len() <= kept {
            return Vec::new();
        }
        let mut surplus = Vec::from_iter(copies);
        if let Some(wish) = wish {
            // Of several copies on one node the newest stays. An older one may have been damaged
            // without anyone noticing, perhaps along with the object that has just been made again.
            surplus.reverse();
            surplus.sort_by_cached_key(|it| copies.iter().position(|other| other.node == it.node));
            let is_replaced = |it: &Replica| {
                let later = copies.iter().skip_while(|other| !std::ptr::eq(*other, it)).skip(1);
                later.filter(|newer| newer.is_fsynced()).any(|newer| newer.node == it.node)
            };
            // The oldest storage nodes stay, and so does one in a second zone, unless their disks
            // are crowded.
            let zone = |it: &Replica| &self.members[&it.node].spec.zone;
            let is_crowded = |it: &Replica| self.is_crowded(&self.members[&it.node]);
            surplus.sort_by_key(|it| (!it.is_fsynced(), is_replaced(it), is_crowded(it)));
            let first_zone = zone(surplus[0]);
            surplus[1..]
                .sort_by_key(|it| (is_replaced(it), is_crowded(it), zone(it) == first_zone));
            let mut hosts = BTreeSet::new();
            surplus.retain(|it| match it.is_fsynced() {
                true => hosts.len() == kept || !hosts.insert(&it.host),
                false => !wish.keep_scratch,
            });
        }
        surplus.retain(|it| match it.copy.pin {
            Pin::None => true,
            Pin::FencingToken(token) => !self.tokens.is_live(token),
            Pin::Upload(upload) => !self.uploads.is_pinned(upload, self.now),
        });
        surplus
    }
}
