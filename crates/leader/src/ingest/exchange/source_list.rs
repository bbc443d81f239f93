//! Follows where some objects are, and keeps the nodes that read them informed.
//!
//! A node is given a list once, however many steps it runs, and after that only what has changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rotamax_base::Digest;
use rotamax_wire::{IngestNote, NodeName, Object, Peer, SourcesAt};

use crate::{
    SessionId,
    cluster::Cluster,
    ingest::reach::{copy_elsewhere, is_hard_to_reach},
    membership::Member,
};

/// Looking for a source takes the leader a few microseconds. So a list is looked through at most once in
/// this much time for each source beyond the first [`SHORT_LIST`].
const PAUSE_FOR_A_SOURCE: Duration = Duration::from_micros(40);
const SHORT_LIST: usize = 2048;

/// A source's position, its hash, and the node to read it from.
pub(super) type Entry = (u32, Digest, Peer);

#[derive(Default)]
pub(super) struct SourceList {
    /// The number by which steps name the list. It is chosen when the first node is given the list.
    number: Option<u64>,
    /// An entry stays while its object is being made again.
    last_seen: BTreeMap<u32, (Digest, Peer)>,
    /// `last_seen` in the form that nodes are given, if it has not changed since.
    message: Option<Arc<[SourcesAt]>>,
    /// The sessions that have been given the list.
    readers: BTreeSet<SessionId>,
    /// If every object was in a good place when last looked for, the count of lost copies then, and
    /// the time until which there is no need to look again.
    settled: Option<(u64, Duration)>,
    /// The objects are not looked for before this time, whatever has happened.
    paused_until: Duration,
}

impl SourceList {
    /// How many of its objects have been seen at some time.
    pub fn len(&self) -> usize {
        self.last_seen.len()
    }

    pub fn by_node(&self) -> Arc<[SourcesAt]> {
        group_by_node(
            self.last_seen.iter().map(|(&position, (digest, at))| (position, *digest, at)),
        )
    }

    /// Looks where these of its `count` objects are now, and returns the entries that have changed.
    pub fn follow<'a>(
        &mut self,
        cluster: &mut Cluster,
        count: usize,
        objects: impl IntoIterator<Item = (u32, &'a Object)>,
    ) -> Vec<Entry> {
        let losses = cluster.replicas.losses();
        if cluster.now < self.paused_until
            || self.settled.is_some_and(|(then, until)| then == losses && cluster.now < until)
        {
            return Vec::new();
        }
        let (mut changed, mut found) = (Vec::new(), 0);
        let mut stranded: BTreeMap<NodeName, Vec<Object>> = BTreeMap::new();
        for (position, object) in objects {
            // Jobs that read the same files make the same objects. Each keeps to the copy that was
            // newest when it first looked, which is usually its own, so that they use different links.
            let before = self.last_seen.get(&position);
            let storage_nodes =
                cluster.replicas.storage_nodes(object).map(|node| &cluster.members[node]);
            let rank = |it: &&Member| {
                let is_in_use = before.is_some_and(|(_, at)| *at == it.spec.peer);
                let is_in_reach =
                    !is_hard_to_reach(cluster, it) && !cluster.slow_peers.contains(it.name());
                // A node that only computes slowly still serves faster than one behind a slow link.
                (
                    !cluster.members.is_unreliable(it),
                    is_in_reach,
                    !cluster.members.lags(it),
                    is_in_use,
                )
            };
            let Some(storage_node) = storage_nodes.max_by_key(rank) else { continue };
            found += 1;
            if is_hard_to_reach(cluster, storage_node) {
                stranded.entry(storage_node.name().clone()).or_default().push(*object);
            }
            let (digest, peer) = (object.digest, &storage_node.spec.peer);
            if before.is_none_or(|(seen, at)| *seen != digest || at != peer) {
                changed.push((position, digest, peer.clone()));
            }
        }
        let until = cluster.now + cluster.timeouts.heartbeat() / 2;
        self.settled = (found == count && stranded.is_empty()).then_some((losses, until));
        stranded.into_values().for_each(|objects| copy_elsewhere(cluster, objects));
        self.update(cluster, &changed);
        if self.len() == count {
            self.paused_until =
                cluster.now + PAUSE_FOR_A_SOURCE * count.saturating_sub(SHORT_LIST) as u32;
        }
        changed
    }

    /// Sets these entries, and tells the nodes that have the list.
    pub fn update(&mut self, cluster: &mut Cluster, entries: &[Entry]) {
        if entries.is_empty() {
            return;
        }
        self.extend(entries.iter().cloned());
        let Some(number) = self.number else { return };
        let moved =
            group_by_node(entries.iter().map(|(position, digest, at)| (*position, *digest, at)));
        self.readers.retain(|&session| cluster.members.node_of(session).is_some());
        let tell = |&session| {
            cluster.ingest_notes.tell(session, IngestNote::Sources(number, moved.clone()))
        };
        cluster.actions.extend(self.readers.iter().map(tell));
    }

    /// Sends the list to a node unless it has it, and returns the list's number.
    pub fn give_to(&mut self, cluster: &mut Cluster, node: &NodeName) -> u64 {
        let number = *self.number.get_or_insert_with(|| cluster.next_turn() as u64);
        let session = cluster.members[node].session.expect("the node is up");
        if self.readers.insert(session) {
            let nodes = self.message.take().unwrap_or_else(|| self.by_node());
            let note = IngestNote::Sources(number, self.message.insert(nodes).clone());
            cluster.actions.push(cluster.ingest_notes.tell(session, note));
        }
        number
    }
}

impl Extend<Entry> for SourceList {
    fn extend<I: IntoIterator<Item = Entry>>(&mut self, entries: I) {
        self.last_seen
            .extend(entries.into_iter().map(|(position, digest, at)| (position, (digest, at))));
        self.message = None;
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
