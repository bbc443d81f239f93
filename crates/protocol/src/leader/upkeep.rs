//! Brings the copies that exist into line with the copies that are wanted: repairs what is short,
//! and removes what nothing needs.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use rotamax_base::Digest;

use super::{Action, cluster::Cluster, members::Member};
use crate::{Durability, NodeName, Object, Order, Pin, StoredCopy};

const MAX_REPAIRS_PER_NODE: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Want {
    /// Fsynced copies to maintain. With none, whatever copies exist are just left alone.
    replicas: u8,
    keep_scratch: bool,
    /// A commit is waiting for it, so a restarting holder is not waited for.
    urgent: bool,
    /// One copy more than `replicas` is left alone, if there is one.
    keep_spare: bool,
}

impl Want {
    pub const KEPT: Self =
        Self { replicas: 0, keep_scratch: true, urgent: false, keep_spare: false };
    /// To be added to another wish for the same object.
    pub const SPARE: Self = Self { keep_scratch: false, keep_spare: true, ..Self::KEPT };

    pub fn saved(replicas: u8) -> Self {
        Self { replicas, keep_scratch: false, ..Self::KEPT }
    }

    pub fn urgently(replicas: u8) -> Self {
        Self { urgent: true, ..Self::saved(replicas) }
    }
}

#[derive(Default)]
pub(super) struct Wanted(BTreeMap<Digest, (Object, Want)>);

impl Wanted {
    pub fn add<'a>(&mut self, objects: impl IntoIterator<Item = &'a Object>, want: Want) {
        for &object in objects {
            let (_, sum) = self.0.entry(object.digest).or_insert((object, want));
            sum.replicas = sum.replicas.max(want.replicas);
            sum.keep_scratch |= want.keep_scratch;
            sum.urgent |= want.urgent;
            sum.keep_spare |= want.keep_spare;
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

impl Cluster {
    /// Frees the receivers of copies that have been made. Those that failed wait for `keep_up`, so
    /// that they are not tried again at once.
    pub fn collect_copies(&mut self, failed_too: bool) {
        let mut faults = Vec::new();
        self.copying.retain(|_, receivers| {
            receivers.retain(|_, claim| match self.tickets.poll(claim) {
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

    pub fn keep_up(&mut self, wanted: &Wanted) {
        self.collect_copies(true);
        self.repair(wanted);
        self.relieve(wanted);
        self.remove_unwanted(wanted);
    }

    fn repair(&mut self, wanted: &Wanted) {
        let mut short: Vec<(Object, Want)> = (wanted.0.values().copied())
            .filter(|(object, want)| want.replicas > 0 && !self.is_saved(object, want.replicas))
            .collect();
        let since = |object: &Object| *self.short_since.get(&object.digest).unwrap_or(&self.now);
        self.short_since = short.iter().map(|(object, _)| (object.digest, since(object))).collect();

        let mut receiving: BTreeMap<NodeName, usize> = BTreeMap::new();
        for node in self.copying.values().flat_map(BTreeMap::keys) {
            *receiving.entry(node.clone()).or_default() += 1;
        }
        short.sort_by_key(|(_, want)| !want.urgent);
        for (object, want) in short {
            let short_for = self.now - self.short_since[&object.digest];
            // Even an urgent one gets a moment, because its second copy's report may be on its way.
            let due =
                if want.urgent { !short_for.is_zero() } else { short_for >= self.timeouts.grace() };
            let Some(holder) = self.holders(&object).next().cloned() else { continue };
            if !due || self.copying.contains_key(&object.digest) {
                continue;
            }
            let taken = self.saved_on(&object).into_iter().map(String::from).collect();
            let mut candidates = self.candidates(&holder, object.bytes, 4, taken);
            // One that has been short for long may be out of its usual partners' reach.
            if short_for > 2 * self.timeouts.grace() && !candidates.is_empty() {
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
    fn relieve(&mut self, wanted: &Wanted) {
        if !self.up().any(|member| self.is_crowded(member)) {
            return;
        }
        let mut roomy: Vec<&Member> = self.up().filter(|member| !self.is_crowded(member)).collect();
        roomy.sort_by_key(|member| Reverse(member.free_disk_bytes()));
        let mut moving: Vec<NodeName> =
            self.copying.values().flat_map(BTreeMap::keys).cloned().collect();
        let mut moves = Vec::new();
        for &(object, Want { replicas, .. }) in wanted.0.values() {
            let is_burden = self.holders(&object).any(|node| self.is_crowded(&self.members[node]));
            if !is_burden || self.copying.contains_key(&object.digest) {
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
            if let Some(member) = roomy.iter().find(can_take).filter(|_| is_settled) {
                moving.push(member.name().clone());
                moves.push((object, member.name().clone()));
            }
        }
        for (object, node) in moves {
            self.start_copy(object, &node, Durability::Fsynced);
        }
    }

    fn remove_unwanted(&mut self, wanted: &Wanted) {
        self.release_retired();
        let mut doomed: BTreeMap<NodeName, Vec<StoredCopy>> = BTreeMap::new();
        for (digest, copies) in &self.copies {
            let want = wanted.0.get(digest).map(|&(_, want)| want);
            for (node, copy) in self.surplus(copies, want) {
                doomed.entry(node.clone()).or_default().push(*copy);
            }
        }
        for (node, copies) in doomed {
            // From here on they count for nothing, whenever the node gets to remove them.
            copies.iter().for_each(|copy| self.drop_copy(&node, copy));
            let session = self.members[&node].session.expect("only nodes in session have copies");
            let order = Order::Remove(copies.iter().map(|copy| copy.number).collect());
            self.log.once_confirmed(Action::Order(session, order));
        }
    }

    fn surplus<'a>(
        &self,
        copies: &'a [(NodeName, StoredCopy)],
        want: Option<Want>,
    ) -> Vec<&'a (NodeName, StoredCopy)> {
        let mut surplus: Vec<_> = copies.iter().filter(|(node, _)| self.is_up(node)).collect();
        if let Some(want) = want {
            let replicas = usize::from(want.replicas) + usize::from(want.keep_spare);
            if want.replicas == 0
                || surplus.len() <= replicas
                || !self.is_saved(&copies[0].1.object, want.replicas)
            {
                return Vec::new();
            }
            // Of several copies on one node the newest stays. An older one may have been damaged
            // without anyone noticing, perhaps along with the object that has just been made again.
            let seniority = |node: &NodeName| copies.iter().position(|(holder, _)| holder == node);
            surplus.reverse();
            surplus.sort_by_cached_key(|(node, _)| seniority(node));
            // The oldest holders stay, and so does one in a second zone, unless their disks are crowded.
            let zone = |node: &NodeName| &self.members[node].spec.zone;
            let durable = |copy: &StoredCopy| copy.durability == Durability::Fsynced;
            let crowded = |node: &NodeName| self.is_crowded(&self.members[node]);
            // But of two on one disk the newer stays: the older may have been replaced for being damaged.
            let is_replaced = |(node, copy): &(NodeName, StoredCopy)| {
                let later =
                    copies.iter().skip_while(|it| (&it.0, it.1.number) != (node, copy.number));
                later.skip(1).any(|(other, newer)| other == node && durable(newer))
            };
            surplus.sort_by_key(|it| (!durable(&it.1), is_replaced(it), crowded(&it.0)));
            let first_zone = zone(&surplus[0].0);
            surplus[1..]
                .sort_by_key(|it| (is_replaced(it), crowded(&it.0), zone(&it.0) == first_zone));
            let mut hosts = BTreeSet::new();
            surplus.retain(|(node, copy)| match durable(copy) {
                true => hosts.len() == replicas || !hosts.insert(&self.members[node].spec.host),
                false => !want.keep_scratch,
            });
        }
        surplus.retain(|(_, copy)| match copy.pin {
            Pin::None => true,
            Pin::Ticket(ticket) => !self.tickets.is_live(ticket),
            Pin::Upload(upload) => !self.uploads.is_pinned(upload, self.now),
        });
        surplus
    }
}
