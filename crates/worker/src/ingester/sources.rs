//! Reads some sections of each of a step's sources, which are the many objects that earlier steps
//! have saved. A source may move to another node while the step waits for it.

use std::{collections::BTreeMap, ops::Range, sync::Mutex, time::Duration};

use futures::{StreamExt, stream};
use rotamax_base::{Buffer, Digest, ErrorKind};
use rotamax_ingest::sections::{index_range, read_offsets};
use rotamax_wire::{Failure, FencingToken, NodeName, Peer, Sources, SourcesAt};

use super::Ingester;
use crate::peer_client::staggered;

/// A step that waits for its sources fails once it has read none for this many failure timeouts.
const MOST_TIMEOUTS_OF_WAITING: u32 = 5;

/// For each task, the sources that have moved since it was started, and where they are now.
#[derive(Default)]
pub(crate) struct MovedSources(Mutex<BTreeMap<FencingToken, BTreeMap<Digest, Peer>>>);

impl MovedSources {
    /// Records where the leader says that some of one task's sources are now.
    pub fn note(&self, token: FencingToken, moved: &[SourcesAt]) {
        let moves = moved.iter().flat_map(|at| at.objects.iter().map(|it| (it.1, at.peer.clone())));
        self.0.lock().unwrap().entry(token).or_default().extend(moves);
    }

    /// Forgets the moves of a task that has been released.
    pub fn forget(&self, token: FencingToken) {
        self.0.lock().unwrap().remove(&token);
    }

    /// Forgets the moves of every task.
    pub fn forget_all(&self) {
        self.0.lock().unwrap().clear();
    }

    /// Returns the same objects, grouped by the nodes that have them now.
    fn regroup(&self, token: FencingToken, groups: Vec<SourcesAt>) -> Vec<SourcesAt> {
        let tasks = self.0.lock().unwrap();
        let Some(moved) = tasks.get(&token) else { return groups };
        let mut regrouped: BTreeMap<&NodeName, SourcesAt> = BTreeMap::new();
        for at in &groups {
            for &(position, digest) in &at.objects {
                let peer = moved.get(&digest).unwrap_or(&at.peer);
                let empty = || SourcesAt { peer: peer.clone(), objects: Vec::new() };
                regrouped.entry(&peer.name).or_insert_with(empty).objects.push((position, digest));
            }
        }
        regrouped.into_values().collect()
    }
}

/// Where some consecutive sections lie in each source. A step learns from it how much memory they
/// take, before it reads them.
pub(super) struct Indexes {
    /// For each source, by its position in the step's list, the offsets at which the sections
    /// start, and the offset at which the last one ends.
    offsets: BTreeMap<u32, Vec<u64>>,
    sections: usize,
}

impl Indexes {
    /// Returns the size of each section, added up over all the sources.
    pub fn section_bytes(&self) -> impl Iterator<Item = u64> {
        let joined = |place: usize| self.offsets.values().map(|it| it[place + 1] - it[place]).sum();
        (0..self.sections).map(joined)
    }

    /// Returns the memory that all the sections take, together with these indexes.
    pub fn memory_bytes(&self) -> u64 {
        let tables = self.offsets.len() * (24 * self.sections + 128);
        self.section_bytes().sum::<u64>() + tables as u64
    }
}

/// Some consecutive sections of every source.
pub(super) struct Gathered {
    indexes: Indexes,
    /// There is one buffer for each node that has sent sections.
    buffers: Vec<Buffer>,
    /// For each source, by its position, the buffer that has its sections and their offset in it.
    starts: BTreeMap<u32, (usize, usize)>,
}

impl Gathered {
    /// Returns one section of every source, in order. `place` counts among the sections that were
    /// gathered.
    pub fn sections(&self, place: usize) -> impl Iterator<Item = &[u8]> {
        let sources = self.starts.values().zip(self.indexes.offsets.values());
        sources.map(move |(&(buffer, start), offsets)| {
            let [from, to] =
                [place, place + 1].map(|it| start + (offsets[it] - offsets[0]) as usize);
            &self.buffers[buffer][from..to]
        })
    }

    /// Returns all the gathered sections of each source, in order.
    pub fn by_source(&self) -> Vec<Vec<&[u8]>> {
        let mut sources = vec![Vec::new(); self.starts.len()];
        for place in 0..self.indexes.sections {
            sources
                .iter_mut()
                .zip(self.sections(place))
                .for_each(|(all, section)| all.push(section));
        }
        sources
    }
}

/// Reads one step's sources. Call [`indexes`](Self::indexes), take the memory that they call for,
/// and then call [`gather`](Self::gather).
pub(super) struct SourceReader<'a> {
    ingester: &'a Ingester,
    token: FencingToken,
    sources: &'a Sources,
}

impl<'a> SourceReader<'a> {
    /// Prepares to read the sources of the step that has this fencing token.
    pub fn new(ingester: &'a Ingester, token: FencingToken, sources: &'a Sources) -> Self {
        Self { ingester, token, sources }
    }

    /// Finds where these sections lie in every source.
    pub async fn indexes(&self, sections: Range<u32>) -> Result<Indexes, Failure> {
        let range = index_range(sections.clone());
        let index_bytes = (range.end - range.start) as usize;
        let read = |at: SourcesAt| {
            let ranges = at.objects.iter().map(|&(_, digest)| (digest, range.clone())).collect();
            async move {
                let indexes = self.ingester.peers.read_ranges(&at.peer, ranges).await?;
                let indexes = at.objects.iter().zip(indexes.chunks(index_bytes));
                let offsets = indexes.map(|(&(position, _), it)| Ok((position, read_offsets(it)?)));
                offsets.collect::<Result<Vec<_>, Failure>>()
            }
        };
        let offsets = self.read_from_every_node(self.ingester.peers.calls_at_once(), read).await?;
        Ok(Indexes { offsets: offsets.into_iter().flatten().collect(), sections: sections.len() })
    }

    /// Reads the sections themselves.
    pub async fn gather(&self, indexes: Indexes) -> Result<Gathered, Failure> {
        let read = |at: SourcesAt| {
            let (mut ranges, mut starts, mut length) = (Vec::new(), Vec::new(), 0);
            for &(position, digest) in &at.objects {
                let offsets = &indexes.offsets[&position];
                let range = offsets[0]..offsets[indexes.sections];
                starts.push((position, length));
                length += (range.end - range.start) as usize;
                ranges.push((digest, range));
            }
            async move { Ok((self.ingester.peers.read_ranges(&at.peer, ranges).await?, starts)) }
        };
        let results =
            self.read_from_every_node(self.ingester.peers.calls_at_once() / 2, read).await?;
        let (mut buffers, mut starts) = (Vec::new(), BTreeMap::new());
        for (bytes, its_starts) in results {
            starts.extend(its_starts.into_iter().map(|(it, start)| (it, (buffers.len(), start))));
            buffers.push(bytes);
        }
        Ok(Gathered { indexes, buffers, starts })
    }

    /// Calls `read` for each node's sources, `at_once` at a time, and returns the results in any
    /// order. If the step may wait, sources that are out of reach are asked for again each
    /// heartbeat, wherever the leader has last said that they are. Each source is in exactly one
    /// result.
    async fn read_from_every_node<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        at_once: usize,
        read: impl Fn(SourcesAt) -> F,
    ) -> Result<Vec<T>, Failure> {
        let Self { ingester: Ingester { timeouts, runtime, moved_sources, .. }, token, sources } =
            *self;
        let timeout = MOST_TIMEOUTS_OF_WAITING * timeouts.failure_timeout;
        let mut deadline = runtime.now() + timeout;
        let (mut unread, mut results) = (sources.nodes.to_vec(), Vec::new());
        loop {
            let groups = moved_sources.regroup(token, std::mem::take(&mut unread));
            let attempt = |at: SourcesAt| {
                let reading = read(at.clone());
                async move {
                    let (began, result) = (runtime.now(), reading.await);
                    (at, began, result)
                }
            };
            let attempts = Vec::from_iter(staggered(groups, token).into_iter().map(attempt));
            let mut attempts = stream::iter(attempts).buffer_unordered(at_once);
            let mut last_failure = None;
            while let Some((at, began, result)) = attempts.next().await {
                match result {
                    Ok(result) => {
                        results.push(result);
                        deadline = runtime.now() + timeout;
                    }
                    Err(failure)
                        if sources.may_wait && self.is_worth_waiting(&at, began, &failure) =>
                    {
                        unread.push(at);
                        last_failure = Some(failure);
                    }
                    Err(failure) => return Err(failure),
                }
            }
            match last_failure {
                None => return Ok(results),
                Some(failure) if runtime.now() >= deadline => return Err(failure),
                Some(_) => runtime.sleep(timeouts.heartbeat()).await,
            }
        }
    }

    /// Returns whether to try again after a read that `began` at this time has failed. That is
    /// worth doing if the storage node is down or silent, if it has restarted and lost the object,
    /// or if the objects have moved. It is not if the read timed out although the leader hears that
    /// node, because then the link to it is broken.
    fn is_worth_waiting(&self, at: &SourcesAt, began: Duration, failure: &Failure) -> bool {
        let Ingester { timeouts, runtime, peers, moved_sources, .. } = self.ingester;
        let places = moved_sources.regroup(self.token, vec![at.clone()]);
        let has_broken_link = runtime.now() >= began + timeouts.failure_timeout
            && !peers.is_suspected(&at.peer)
            && places.iter().any(|it| it.peer == at.peer);
        matches!(failure.error.kind, ErrorKind::Unavailable | ErrorKind::NotFound)
            && !has_broken_link
    }
}
