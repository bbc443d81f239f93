//! Which nodes the steps of ingest can rely on to reach.
//!
//! A large cluster has broken links. A step that meets one fails, and the objects of the node that is
//! to blame are copied to other nodes, where all the steps then read them. A slow link would
//! take too long for that, so the objects behind it are made again.

use rotamax_wire::{Durability, NodeName, Object};

use crate::{cluster::Cluster, membership::Member};

/// Whether the cluster is so large that some object is nearly always out of reach. Steps then wait for
/// such an object, and do not fail.
pub(super) fn is_large(cluster: &Cluster) -> bool {
    cluster.members.len() > cluster.scale.most_peers
}

/// Whether this node of a large cluster is to blame for a broken link. It is if the node at the
/// other end has no more failed links than it has. A link that has failed only once may have been busy.
pub(super) fn is_hard_to_reach(cluster: &Cluster, member: &Member) -> bool {
    let broken = member
        .link_failures
        .keys()
        .filter(|peer| cluster.members.has_broken_link(member.name(), peer));
    let has_no_more =
        |peer| cluster.members[peer].link_failures.len() <= member.link_failures.len();
    is_large(cluster) && broken.into_iter().any(has_no_more)
}

/// Whether this node has fallen silent, and others should do its work again before it is known to be down.
/// In a small cluster no step can wait for it, so they would have nothing else to do.
pub(super) fn is_bypassed(cluster: &Cluster, node: &NodeName) -> bool {
    !is_large(cluster) && cluster.members[node].is_suspected()
}

/// Whether each of these objects has a copy that is neither behind a slow link nor [bypassed](is_bypassed).
pub(super) fn has_at_hand<'a>(
    cluster: &Cluster,
    objects: impl IntoIterator<Item = &'a Object>,
) -> bool {
    let is_at_hand = |node| !cluster.slow_peers.contains(node) && !is_bypassed(cluster, node);
    objects.into_iter().all(|it| cluster.replicas.storage_nodes(it).any(is_at_hand))
}

/// Starts to copy some of one node's objects to other nodes. Call it again and again, until each has a
/// second copy.
pub(super) fn copy_elsewhere(cluster: &mut Cluster, mut objects: Vec<Object>) {
    // More would make the node's other transfers time out, and so break more links.
    const MOST_MOVING_BYTES: u64 = 128 << 20;
    objects.retain(|object| cluster.replicas.storage_nodes(object).count() == 1);
    objects.sort_by_cached_key(|object| !cluster.replicas.is_being_copied(object));
    let mut moving_bytes = 0;
    for object in objects {
        if moving_bytes >= MOST_MOVING_BYTES {
            return;
        } else if !cluster.replicas.is_being_copied(&object) {
            copy_to_a_sound_node(cluster, object);
        }
        moving_bytes += object.bytes;
    }
}

fn copy_to_a_sound_node(cluster: &mut Cluster, object: Object) {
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
