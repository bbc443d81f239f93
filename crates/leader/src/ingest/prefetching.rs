//! Has the nodes fetch their sections of an exchange's sources while other sources are still being made, because
//! the links are idle then. That is done for the term lists during parsing, and for the runs during scattering.
//!
//! Each node is the *home* of a band of sections, and will run the steps that read them. The sources are fetched in
//! *waves*, as soon as enough of them have been made. A node keeps them only in memory that nothing else wants,
//! and a step reads whatever its node lacks. So no fault here needs mending. See journal/counting.md.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use rotamax_wire::{Ingest, NodeName, Object, Prefetch, SourcesAt};

use super::{
    exchange::MOST_PEERS_FACTOR,
    steps::{is_spared, log_start},
};
use crate::{cluster::Cluster, tasks::TaskHandle};

/// There are at most this many waves in a heartbeat, and at most one in the second time for each piece and in the third for each node.
const WAVES_OF_A_HEARTBEAT: u32 = 4;
const PAUSE_FOR_A_PIECE: Duration = Duration::from_micros(20);
const PAUSE_FOR_A_NODE: Duration = Duration::from_millis(1);
/// The last of those grows to this share of the time since the first wave, and to at most this many times itself.
const PAUSES_OF_THE_TIME_SO_FAR: u32 = 16;
const MOST_GROWTH_OF_A_PAUSE: u32 = 4;
/// A connection is worth [`least_fetched_bytes`](rotamax_planner::IngestScale), and this many calls as much.
const CALLS_WORTH_A_CONNECTION: u64 = 6;
/// The memory of a step, beside what it keeps.
const STEP_MEMORY_BYTES: u64 = 1 << 20;

/// The steps that make an exchange's sources. There is one for each piece.
pub(super) trait Makers {
    fn pieces(&self) -> usize;

    /// The sources that have been made from this piece, if its step has ended.
    fn sources_of(&self, piece: usize) -> Option<Vec<Object>>;

    /// Each home, with its band of sections. Nothing is fetched while there is none.
    fn bands(&self, cluster: &Cluster) -> Vec<(NodeName, Range<u32>)>;
}

struct Home {
    node: NodeName,
    band: Range<u32>,
    /// How many waves it has been told to fetch.
    waves: usize,
    task: Option<TaskHandle<Ingest>>,
}

/// See the [module](self).
#[derive(Default)]
pub(super) struct Prefetching {
    /// They are chosen with the first wave.
    homes: Vec<Home>,
    waves: Vec<Arc<[SourcesAt]>>,
    /// For each piece, whether its sources are in a wave, or in `pending`.
    are_seen: Vec<bool>,
    /// The sources that are in no wave yet, by the nodes that have them.
    pending: BTreeMap<NodeName, Vec<Object>>,
    next_look: Duration,
    first_wave_at: Duration,
}

impl Prefetching {
    /// The homes, in the order of their bands. There are none if nothing has been fetched.
    pub fn homes(&self) -> impl ExactSizeIterator<Item = &NodeName> {
        self.homes.iter().map(|home| &home.node)
    }

    /// Stops the steps. Call it in place of [`advance`](Self::advance) once the sources' readers can start.
    pub fn stop(&mut self, cluster: &mut Cluster) {
        if self.homes.iter_mut().filter_map(|home| home.task.take()).count() > 0 {
            cluster.release_retired();
        }
        (self.waves, self.are_seen, self.pending) = Default::default();
    }

    /// Starts and collects the steps.
    pub fn advance(&mut self, cluster: &mut Cluster, makers: &impl Makers) {
        let has_ended = |task: &mut _| cluster.tasks.running_in(task).is_none();
        if self.homes.iter_mut().filter_map(|home| home.task.take_if(has_ended)).count() > 0 {
            cluster.release_retired();
        }
        if cluster.now >= self.next_look {
            let pause = cluster.timeouts.heartbeat() / WAVES_OF_A_HEARTBEAT;
            let least = PAUSE_FOR_A_NODE * self.homes.len() as u32;
            let grown = (cluster.now - self.first_wave_at) / PAUSES_OF_THE_TIME_SO_FAR;
            let pause = pause.max(grown.clamp(least, MOST_GROWTH_OF_A_PAUSE * least));
            self.next_look = cluster.now + pause.max(PAUSE_FOR_A_PIECE * makers.pieces() as u32);
            self.add_wave(cluster, makers);
        }
        for home in self.homes.iter_mut().filter(|it| it.task.is_none() && !it.band.is_empty()) {
            let Some(waves) = self.waves.get(home.waves..).filter(|it| !it.is_empty()) else {
                continue;
            };
            let member =
                cluster.members.get(&home.node).filter(|it| it.up && !is_spared(cluster, it));
            let member =
                member.filter(|it| cluster.tasks.free_memory_bytes(it) >= STEP_MEMORY_BYTES);
            if let Some(session) = member.and_then(|it| it.session) {
                cluster.ingest_notes.note_keeper(session);
                let step = Prefetch { sections: home.band.clone(), waves: waves.to_vec() };
                let step = Box::new(step.into());
                let task = Ingest { step, memory_bytes: STEP_MEMORY_BYTES, name: None, reading: 0 };
                log_start::<Prefetch>(&home.node);
                home.task = Some(cluster.start(&home.node, task, STEP_MEMORY_BYTES));
                home.waves = self.waves.len();
            }
        }
    }

    /// What all the sources will take, going by those that have been made. Call it before the first wave.
    fn expected_bytes(&self) -> u64 {
        let seen = self.are_seen.iter().filter(|&&it| it).count().max(1);
        let bytes: u64 = self.pending.values().flatten().map(|it| it.bytes).sum();
        bytes / seen as u64 * self.are_seen.len() as u64
    }

    /// Makes a wave of the pending sources of each node that has enough for a call from every other. So the sources
    /// of a slow node keep leaving after all others have ended.
    fn add_wave(&mut self, cluster: &Cluster, makers: &impl Makers) {
        let (members, nodes) = (&cluster.members, cluster.members.up_count());
        if !(2..=MOST_PEERS_FACTOR * cluster.scale.most_peers).contains(&nodes) {
            return;
        }
        self.are_seen.resize(makers.pieces(), false);
        for (piece, is_seen) in self.are_seen.iter_mut().enumerate().filter(|it| !*it.1) {
            let Some(sources) = makers.sources_of(piece) else { continue };
            for source in sources {
                let node = cluster.replicas.storage_nodes(&source).next();
                node.into_iter()
                    .for_each(|it| self.pending.entry(it.clone()).or_default().push(source));
            }
            *is_seen = true;
        }
        let node_bytes = nodes as u64 * cluster.scale.least_fetched_bytes;
        if self.waves.is_empty() && self.expected_bytes() <= node_bytes * nodes as u64 {
            return;
        }
        let least_bytes = node_bytes / CALLS_WORTH_A_CONNECTION;
        let ready = self.pending.extract_if(.., |_, all| Object::total_bytes(&*all) > least_bytes);
        let sources = ready.filter(|(node, _)| !cluster.slow_peers.contains(node)).filter_map(
            |(node, sources)| {
                let objects = (0..).zip(sources.iter().map(|source| source.digest)).collect();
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
            self.first_wave_at = cluster.now;
            let home = |(node, band)| Home { node, band, waves: 0, task: None };
            self.homes = makers.bands(cluster).into_iter().map(home).collect();
        }
    }
}
