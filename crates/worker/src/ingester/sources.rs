//! Reads some sections of each of a step's sources, which are the many objects that earlier steps
//! have saved. A source may move to another node while the step waits for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use rotamax_base::{Buffer, Error, ErrorKind};
use rotamax_wire::{Failure, FencingToken, Report, Sources, SourcesAt, limits::MAX_SECTION_BYTES};
use tokio::sync::Semaphore;

use super::{Ingester, gathered::Gathered, prefetched::Taken};
use crate::{
    peer_client::{FoundSections, staggered},
    reports::Reports,
};

/// A step that waits for its sources fails once it has read none for this many failure timeouts.
const MOST_TIMEOUTS_OF_WAITING: u32 = 5;

/// A peer is slow if a read from it has lasted this many heartbeats, and this many times as long as
/// as many bytes took from the others.
const HEARTBEATS_OF_A_SLOW_READ: u32 = 3;
const SLOWNESS: f64 = 8.0;

/// A node has at most this many more reads of sections under way than it has threads. With many more,
/// packets are dropped on the way to it, and some reads then stall for seconds.
const SPARE_READS: usize = 4;
/// It has this many times as many reads of indexes, which bring only small sections.
const SMALL_READS_FOR_A_LARGE_ONE: usize = 4;

/// Limits the reads of sections that are under way.
pub(super) struct ReadTurns {
    /// For indexes, and the small sections that come with them.
    pub small: Semaphore,
    pub large: Semaphore,
}

impl ReadTurns {
    /// For the steps of a node that has this many threads.
    pub fn for_threads(threads: u32) -> Self {
        let large = threads as usize + SPARE_READS;
        Self {
            small: Semaphore::new(SMALL_READS_FOR_A_LARGE_ONE * large),
            large: Semaphore::new(large),
        }
    }

    /// For one step that has this many reads of either kind under way.
    pub fn of_one_step(reads: usize) -> Self {
        Self { small: Semaphore::new(reads), large: Semaphore::new(reads) }
    }
}

/// Where some consecutive sections lie in each source. A step learns from it how much memory they
/// take, before it reads them.
pub(super) struct Indexes {
    /// For each source, by its position in the step's list, the offsets at which the sections
    /// start, and the offset at which the last one ends.
    offsets: BTreeMap<u32, Vec<u64>>,
    sections: usize,
    /// How many sources those stand for, if they have been regrouped.
    regrouped_sources: usize,
    /// The small sections that have come with the indexes, in the form that [`Gathered::new`] takes.
    read: Vec<(Buffer, Vec<u32>)>,
}

impl Indexes {
    /// Returns the size of each section, added up over all the sources.
    pub fn section_bytes(&self) -> impl Iterator<Item = u64> {
        let joined = |place: usize| self.offsets.values().map(|it| it[place + 1] - it[place]).sum();
        (0..self.sections).map(joined)
    }

    /// Returns the memory that all the sections take, together with these indexes.
    pub fn memory_bytes(&self) -> u64 {
        let tables = (self.offsets.len() + self.regrouped_sources) * (32 * self.sections + 128);
        self.section_bytes().sum::<u64>() + tables as u64
    }
}

/// Reads one step's sources. Call [`indexes`](Self::indexes), take the memory that they call for,
/// and then call [`gather`](Self::gather).
pub(super) struct SourceReader<'a> {
    ingester: &'a Ingester,
    token: FencingToken,
    sources: &'a Sources,
    reports: &'a Reports,
    /// The sections that the step has no need to read.
    taken: Option<Taken>,
    /// The time and the size of the reads from other nodes that have ended in this pass.
    ended: Mutex<(Duration, u64)>,
}

impl<'a> SourceReader<'a> {
    /// Prepares to read the sources of the step that has this fencing token.
    pub fn new(
        ingester: &'a Ingester,
        token: FencingToken,
        sources: &'a Sources,
        reports: &'a Reports,
    ) -> Self {
        Self { ingester, token, sources, reports, taken: None, ended: Mutex::default() }
    }

    /// Gives it the sections of some sources, which it then does not read. They must not have been regrouped.
    pub fn having(self, taken: Option<Taken>) -> Self {
        Self { taken, ..self }
    }

    /// Finds where these sections lie in every source, each node's in one of the `turns`. Small ones are read at
    /// once, for as long as all that it holds takes at most `room_bytes`.
    pub async fn indexes(
        &self,
        sections: Range<u32>,
        turns: &Semaphore,
        room_bytes: u64,
    ) -> Result<Indexes, Failure> {
        let first = self.sources.band_start.unwrap_or(0);
        let own = &(sections.start - first..sections.end - first);
        let taken_bytes = self.taken.as_ref().map_or(0, |it| it.bytes.len() as u64);
        let room = &AtomicU64::new(room_bytes.saturating_sub(taken_bytes));
        let find = |at: SourcesAt| async move {
            let (positions, objects): (Vec<_>, Vec<_>) = at.objects.iter().copied().unzip();
            let most_bytes = room.load(Relaxed).min(MAX_SECTION_BYTES);
            room.fetch_sub(most_bytes, Relaxed);
            let find =
                self.ingester.peers.find_sections(&at.peer, objects, own.clone(), most_bytes);
            let found = self.watch(&at, positions.len() as u64, find).await;
            let kept = found.as_ref().ok().and_then(|it| it.bytes.as_deref()).unwrap_or_default();
            room.fetch_add(most_bytes.saturating_sub(kept.len() as u64), Relaxed);
            Ok((found?, positions))
        };
        let mut indexes = Indexes {
            offsets: self.taken.iter().flat_map(|it| it.offsets.clone()).collect(),
            sections: sections.len(),
            regrouped_sources: self.sources.band_start.map_or(0, |_| self.sources.positions.len()),
            read: Vec::new(),
        };
        let found = self.read_from_every_node(turns, &BTreeSet::new(), find).await?;
        for (FoundSections { offsets, bytes }, positions) in found {
            indexes.offsets.extend(positions.iter().copied().zip(offsets));
            indexes.read.extend(bytes.map(|bytes| (bytes, positions)));
        }
        Ok(indexes)
    }

    /// Reads the sections that are left, each node's in one of the `turns`.
    pub async fn gather(self, indexes: Indexes, turns: &Semaphore) -> Result<Gathered, Failure> {
        let read = |at: SourcesAt| {
            let range = |&(position, digest): &(u32, _)| {
                let offsets = &indexes.offsets[&position];
                (digest, offsets[0]..offsets[indexes.sections])
            };
            let ranges = Vec::from_iter(at.objects.iter().map(range));
            let bytes = ranges.iter().map(|it| it.1.end - it.1.start).sum();
            let positions = Vec::from_iter(at.objects.iter().map(|it| it.0));
            let reader = &self;
            async move {
                let read = reader.ingester.peers.read_ranges(&at.peer, ranges);
                Ok((reader.watch(&at, bytes, read).await?, positions))
            }
        };
        let at_hand = indexes.read.iter().flat_map(|it| &it.1).copied().collect();
        let mut buffers = self.read_from_every_node(turns, &at_hand, read).await?;
        buffers.extend(indexes.read);
        buffers.extend(self.taken.map(|it| (it.bytes, it.offsets.into_keys().collect())));
        let gathered = Gathered::new(buffers, &indexes.offsets, indexes.sections);
        Ok(match self.sources.band_start {
            Some(_) => gathered.ungrouped(self.sources.positions.clone())?,
            None => gathered,
        })
    }

    /// Awaits a `read` from one node's sources, whose `size` is in a unit that the whole pass shares. It tells the
    /// leader if that is slow, and gives up if they move.
    async fn watch<T>(
        &self,
        at: &SourcesAt,
        size: u64,
        read: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let Ingester { timeouts, runtime, peers, notes, .. } = self.ingester;
        if peers.is_this_node(&at.peer) {
            return read.await;
        }
        let began = runtime.now();
        let is_slow = || {
            let (time, (others_time, others_size)) =
                (runtime.now() - began, *self.ended.lock().unwrap());
            time >= HEARTBEATS_OF_A_SLOW_READ * timeouts.heartbeat()
                && time.as_secs_f64() * others_size as f64
                    > SLOWNESS * others_time.as_secs_f64() * size as f64
        };
        let watch = async {
            let mut has_reported = false;
            while !notes.have_moved(self.sources.list, at) {
                runtime.sleep(timeouts.heartbeat()).await;
                if !has_reported && is_slow() {
                    has_reported = true;
                    self.reports.send(Report::SlowPeer(at.peer.name.clone()));
                }
            }
        };
        let read = tokio::select! {
            biased;
            read = read => read?,
            () = watch => return Err(Error::unavailable("the sources have moved").into()),
        };
        let mut ended = self.ended.lock().unwrap();
        *ended = (ended.0 + (runtime.now() - began), ended.1 + size);
        Ok(read)
    }

    /// Calls `read` for each node's sources that are not `at_hand`, each in one of the `turns`, and returns the
    /// results in any order. If the step may wait, sources that are out of reach are asked for again each
    /// heartbeat, wherever the leader has last said that they are. Each source is in exactly one
    /// result.
    async fn read_from_every_node<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        turns: &Semaphore,
        at_hand: &BTreeSet<u32>,
        read: impl Fn(SourcesAt) -> F,
    ) -> Result<Vec<T>, Failure> {
        let Self { ingester: Ingester { timeouts, runtime, notes, .. }, token, sources, .. } =
            *self;
        *self.ended.lock().unwrap() = Default::default();
        let timeout = MOST_TIMEOUTS_OF_WAITING * timeouts.failure_timeout;
        let (mut deadline, mut results) = (runtime.now() + timeout, Vec::new());
        let is_wanted = |at| sources.band_start.is_some() || sources.positions.contains(&at);
        let is_taken = |at| self.taken.as_ref().is_some_and(|it| it.offsets.contains_key(&at));
        let is_unread = |at| is_wanted(at) && !is_taken(at) && !at_hand.contains(&at);
        let mut nodes = notes.sources(sources.list, is_unread)?;
        loop {
            let attempt = |at: SourcesAt| async {
                let turn = turns.acquire().await;
                let (began, mut reading) = (runtime.now(), Box::pin(read(at.clone())));
                // A peer that is slow or silent must not keep the others waiting.
                let result = tokio::select! {
                    biased;
                    result = &mut reading => result,
                    () = runtime.sleep(HEARTBEATS_OF_A_SLOW_READ * timeouts.heartbeat()) => {
                        drop(turn);
                        reading.await
                    }
                };
                (at, began, result)
            };
            let attempts = stream::iter(staggered(nodes, token)).map(attempt);
            let mut attempts = attempts.buffer_unordered(self.ingester.peers.calls_at_once());
            let (mut unread, mut last_failure) = (BTreeSet::new(), None);
            while let Some((at, began, result)) = attempts.next().await {
                match result {
                    Ok(result) => {
                        results.push(result);
                        deadline = runtime.now() + timeout;
                    }
                    Err(_) if notes.have_moved(sources.list, &at) => {
                        unread.extend(at.objects.iter().map(|it| it.0))
                    }
                    Err(failure)
                        if sources.may_wait && self.is_worth_waiting(&at, began, &failure) =>
                    {
                        unread.extend(at.objects.iter().map(|it| it.0));
                        last_failure = Some(failure);
                    }
                    Err(failure) => return Err(failure),
                }
            }
            match last_failure {
                None if unread.is_empty() => return Ok(results),
                None => {}
                Some(failure) if runtime.now() >= deadline => return Err(failure),
                Some(_) => runtime.sleep(timeouts.heartbeat()).await,
            }
            nodes = notes.sources(sources.list, |position| unread.contains(&position))?;
        }
    }

    /// Returns whether to try again after a read that `began` at this time has failed. That is
    /// worth doing if the storage node is down or silent, or has restarted and lost the object. It is
    /// not if the read timed out although the leader hears that node, because then the link is broken.
    fn is_worth_waiting(&self, at: &SourcesAt, began: Duration, failure: &Failure) -> bool {
        let Ingester { timeouts, runtime, peers, .. } = self.ingester;
        let has_broken_link =
            runtime.now() >= began + timeouts.failure_timeout && !peers.is_suspected(&at.peer);
        matches!(failure.error.kind, ErrorKind::Unavailable | ErrorKind::NotFound)
            && !has_broken_link
    }
}
