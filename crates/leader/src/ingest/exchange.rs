//! An *exchange* is a set of objects from which each of several steps reads its own sections.
//!
//! Ingest has three: the chunks' term lists, the shards' ranks, and the runs. An object that is lost
//! has the same bytes when it is made again. So in a large cluster, a step that cannot reach one
//! keeps the sections that it has, and the leader tells it where the object can be read now.
//!
//! A large cluster also has broken links. A step that meets one fails, and the objects of the node
//! that is to blame are copied to other nodes, where all the steps then read them.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use rotamax_base::Digest;
use rotamax_wire::{Command, Durability, Ingest, NodeName, Object, Peer, Sources, SourcesAt};

use crate::{Action, cluster::Cluster, membership::Member, tasks::TaskHandle};

/// A step that reads the term lists or the runs calls every node that parsed, so only this many
/// nodes run such steps. That keeps the connections from growing with the square of the cluster.
pub(super) const MAX_READING_NODES: usize = 128;

/// The nodes that may run steps which read from every node: those with sound links and the most memory.
pub(super) fn reading_nodes(cluster: &Cluster) -> Vec<NodeName> {
    let mut nodes = cluster.members.hash_ring().to_vec();
    nodes.retain(|node| !cluster.members.is_full_time_leader(node));
    let rank = |it: &Member| (is_hard_to_reach(cluster, it), Reverse(it.spec.memory_bytes));
    nodes.sort_by_cached_key(|node| rank(&cluster.members[node]));
    nodes.truncate(MAX_READING_NODES);
    nodes
}

/// Whether steps wait for an object that is out of reach. In a large cluster some object nearly
/// always is. In a small one that is rare, and the waiting steps would fill the very nodes that must
/// make the object again.
pub(super) fn readers_wait(cluster: &Cluster) -> bool {
    cluster.members.len() > MAX_READING_NODES
}

/// Whether this node of a large cluster is to blame for a failed link. It is if the node at the
/// other end has no more failed links than it has.
pub(super) fn is_hard_to_reach(cluster: &Cluster, member: &Member) -> bool {
    let has_no_more =
        |peer| cluster.members[peer].link_failures.len() <= member.link_failures.len();
    readers_wait(cluster) && member.link_failures.keys().any(has_no_more)
}

/// Starts to copy an object to any sound node, unless it has a second copy or is getting one.
fn copy_elsewhere(cluster: &mut Cluster, object: Object) {
    if cluster.replicas.storage_nodes(&object).count() > 1
        || cluster.replicas.is_being_copied(&object)
    {
        return;
    }
    let first =
        rotamax_kernel::mix(cluster.next_turn() as u64) as usize % cluster.members.up_count();
    let is_sound = |node: &&NodeName| {
        let member = &cluster.members[*node];
        member.link_failures.is_empty() && !cluster.members.is_quarantined(member)
    };
    let (before, after) = cluster.members.hash_ring().split_at(first);
    if let Some(node) = after.iter().chain(before).find(is_sound).cloned() {
        cluster.start_copy(object, &node, Durability::Scratch);
    }
}

/// Remembers where the objects of one exchange were last seen.
#[derive(Default)]
pub(super) struct Exchange {
    /// The digest and the storage node of the object at each position. An entry stays while its object is being made again.
    last_seen: BTreeMap<u32, (Digest, Peer)>,
    /// `last_seen` in the form that steps are given, if it has not changed since.
    by_node: Option<Arc<[SourcesAt]>>,
}

impl Exchange {
    /// Notes where these objects are now, each at its position, and tells the `readers` that may be
    /// waiting of those that have moved.
    pub fn follow<'a, 'b>(
        &mut self,
        cluster: &mut Cluster,
        objects: impl IntoIterator<Item = (u32, &'a Object)>,
        readers: impl IntoIterator<Item = &'b TaskHandle<Ingest>>,
    ) {
        let (mut moved, mut stranded) = (Vec::new(), Vec::new());
        for (position, object) in objects {
            // Jobs that read the same files make the same objects. Each keeps to the copy that was
            // newest when it first looked, which is usually its own, so that they use different links.
            let before = self.last_seen.get(&position);
            let storage_nodes =
                cluster.replicas.storage_nodes(object).map(|node| &cluster.members[node]);
            let rank = |it: &&Member| {
                let is_in_use = before.is_some_and(|(_, at)| *at == it.spec.peer);
                (!cluster.members.is_quarantined(it), !is_hard_to_reach(cluster, it), is_in_use)
            };
            let Some(storage_node) = storage_nodes.max_by_key(rank) else { continue };
            stranded.extend(is_hard_to_reach(cluster, storage_node).then_some(*object));
            let (digest, peer) = (object.digest, &storage_node.spec.peer);
            if before.is_some_and(|(seen, at)| *seen == digest && at == peer) {
                continue;
            }
            if before.is_some() {
                moved.push((position, digest, peer));
            }
            self.last_seen.insert(position, (digest, peer.clone()));
            self.by_node = None;
        }
        let moved = group_by_node(moved);
        stranded.into_iter().for_each(|object| copy_elsewhere(cluster, object));
        if moved.is_empty() || !readers_wait(cluster) {
            return;
        }
        for reader in readers {
            if let Some(session) = cluster.tasks.running_in(reader) {
                let command = Command::SourcesMoved(reader.token, moved.clone());
                cluster.actions.push(Action::Command(session, command));
            }
        }
    }

    /// How many of its objects have been seen at some time.
    pub fn seen(&self) -> usize {
        self.last_seen.len()
    }

    /// Where a step should look for the objects.
    pub fn sources(&mut self, cluster: &Cluster) -> Sources {
        let seen = self.last_seen.iter().map(|(&position, (digest, at))| (position, *digest, at));
        let nodes = self.by_node.get_or_insert_with(|| group_by_node(seen)).clone();
        Sources { nodes, may_wait: readers_wait(cluster) }
    }
}

fn group_by_node<'a>(
    objects: impl IntoIterator<Item = (u32, Digest, &'a Peer)>,
) -> Arc<[SourcesAt]> {
    let mut grouped: BTreeMap<&NodeName, SourcesAt> = BTreeMap::new();
    for (position, digest, peer) in objects {
        let empty = || SourcesAt { peer: peer.clone(), objects: Vec::new() };
        grouped.entry(&peer.name).or_insert_with(empty).objects.push((position, digest));
    }
    grouped.into_values().collect()
}
