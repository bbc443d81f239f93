//! Has the nodes fetch their sections of the term lists while other pieces are still being parsed, because the
//! links are idle then.
//!
//! Each node is the *home* of a band of buckets, and will count the shards of that band. The lists are fetched in
//! *waves*, as soon as enough of them have been made. A node keeps them only in memory that nothing else wants,
//! and a shard reads whatever its node lacks. So no fault here needs mending. See journal/counting.md.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_wire::{FetchTermLists, Ingest, NodeName, Object, SourcesAt};

use super::{
    exchange::MOST_PEERS_FACTOR,
    parsing::Parsing,
    steps::{even_share, is_spared, log_start},
};
use crate::{cluster::Cluster, tasks::TaskHandle};

/// There are at most this many waves in a heartbeat, and at most one in the second time for each piece.
const WAVES_OF_A_HEARTBEAT: u32 = 4;
const PAUSE_FOR_A_PIECE: Duration = Duration::from_micros(20);
/// The memory of a step, beside what it keeps.
const STEP_MEMORY_BYTES: u64 = 1 << 20;

struct Home {
    node: NodeName,
    /// How many waves it has been told to fetch.
    waves: usize,
    task: Option<TaskHandle<Ingest>>,
}

/// See the [module](self).
#[derive(Default)]
pub(super) struct ListFetching {
    /// They are chosen with the first wave.
    homes: Vec<Home>,
    waves: Vec<Arc<[SourcesAt]>>,
    /// For each piece, whether its lists are in a wave, or in `pending`.
    are_seen: Vec<bool>,
    /// The lists that are in no wave yet, by the nodes that have them.
    pending: BTreeMap<NodeName, Vec<Object>>,
    next_look: Duration,
}

impl ListFetching {
    /// The homes, in the order of their bands. There are none if nothing has been fetched.
    pub fn homes(&self) -> impl ExactSizeIterator<Item = &NodeName> {
        self.homes.iter().map(|home| &home.node)
    }

    /// Starts and collects the steps. Once every piece has been parsed, it stops them.
    pub fn advance(&mut self, cluster: &mut Cluster, parsing: &Parsing) {
        let mut has_ended = false;
        for home in &mut self.homes {
            let has_to_go =
                |task: &mut _| parsing.is_complete() || cluster.tasks.running_in(task).is_none();
            has_ended |= home.task.take_if(has_to_go).is_some();
        }
        if has_ended {
            cluster.release_retired();
        }
        if parsing.is_complete() {
            (self.waves, self.are_seen, self.pending) = Default::default();
            return;
        }
        if cluster.now >= self.next_look {
            let pause = cluster.timeouts.heartbeat() / WAVES_OF_A_HEARTBEAT;
            self.next_look =
                cluster.now + pause.max(PAUSE_FOR_A_PIECE * parsing.piece_count() as u32);
            self.add_wave(cluster, parsing);
        }
        let bands = self.homes.len();
        for (band, home) in self.homes.iter_mut().enumerate().filter(|it| it.1.task.is_none()) {
            let Some(waves) = self.waves.get(home.waves..).filter(|it| !it.is_empty()) else {
                continue;
            };
            let member =
                cluster.members.get(&home.node).filter(|it| it.up && !is_spared(cluster, it));
            let member =
                member.filter(|it| cluster.tasks.free_memory_bytes(it) >= STEP_MEMORY_BYTES);
            if let Some(session) = member.and_then(|it| it.session) {
                cluster.ingest_notes.note_keeper(session);
                let buckets = even_share(parsing.buckets(), band, bands);
                let step = Box::new(FetchTermLists { buckets, waves: waves.to_vec() }.into());
                let task = Ingest { step, memory_bytes: STEP_MEMORY_BYTES, name: None, reading: 0 };
                log_start::<FetchTermLists>(&home.node);
                home.task = Some(cluster.start(&home.node, task, STEP_MEMORY_BYTES));
                home.waves = self.waves.len();
            }
        }
    }

    /// Makes a wave of the pending lists of each node that has enough for a call from every other. So the lists of
    /// a slow node keep leaving after all others have ended.
    fn add_wave(&mut self, cluster: &Cluster, parsing: &Parsing) {
        let (members, nodes) = (&cluster.members, cluster.members.up_count());
        let most_nodes =
            (MOST_PEERS_FACTOR * cluster.scale.most_peers).min(parsing.buckets() as usize);
        if !(2..=most_nodes).contains(&nodes) {
            return;
        }
        self.are_seen.resize(parsing.piece_count(), false);
        for (piece, is_seen) in self.are_seen.iter_mut().enumerate().filter(|it| !*it.1) {
            let Some(parsed) = parsing.output(piece) else { continue };
            for list in parsed.chunks.iter().map(|chunk| chunk.term_list) {
                let node = cluster.replicas.storage_nodes(&list).next();
                node.into_iter()
                    .for_each(|it| self.pending.entry(it.clone()).or_default().push(list));
            }
            *is_seen = true;
        }
        let least_bytes = nodes as u64 * cluster.scale.least_fetched_bytes;
        let ready =
            self.pending.extract_if(.., |_, lists| Object::total_bytes(&*lists) > least_bytes);
        let sources = ready.filter(|(node, _)| !cluster.slow_peers.contains(node)).filter_map(
            |(node, lists)| {
                let objects = (0..).zip(lists.iter().map(|list| list.digest)).collect();
                Some(SourcesAt {
                    peer: members.get(&node).filter(|it| it.up)?.spec.peer.clone(),
                    objects,
                })
            },
        );
        let wave: Arc<[_]> = sources.collect();
        if wave.is_empty() {
            return;
        }
        self.waves.push(wave);
        if self.homes.is_empty() {
            let sound = members.hash_ring().iter().filter(|it| !is_spared(cluster, &members[*it]));
            self.homes =
                sound.map(|node| Home { node: node.clone(), waves: 0, task: None }).collect();
        }
    }
}
