//! Reads some sections of each of many objects, while the nodes that have them come and go.

use std::{collections::BTreeMap, ops::Range, sync::Mutex, time::Duration};

use futures::{StreamExt, stream};
use rotamax_base::{Buffer, Digest, ErrorKind};
use rotamax_data::sections::{index_range, read_offsets};
use rotamax_wire::{Failure, FencingToken, NodeName, Peer, Sources, SourcesAt};

use crate::{Node, transfer::staggered};

/// A step that waits for its sources fails once it has read none for this many failure timeouts.
const MOST_TIMEOUTS_OF_WAITING: u32 = 5;

/// For each task, the sources that have moved since it was started, and where they are now.
#[derive(Default)]
pub(crate) struct MovedSources(Mutex<BTreeMap<FencingToken, BTreeMap<Digest, Peer>>>);

impl MovedSources {
    /// Records what the leader has told one task.
    pub fn note(&self, token: FencingToken, moved: &[SourcesAt]) {
        let moves = moved.iter().flat_map(|at| at.objects.iter().map(|it| (it.1, at.peer.clone())));
        self.0.lock().unwrap().entry(token).or_default().extend(moves);
    }

    /// Call it when the task is released.
    pub fn forget(&self, token: FencingToken) {
        self.0.lock().unwrap().remove(&token);
    }

    /// Call it when every task is released.
    pub fn forget_all(&self) {
        self.0.lock().unwrap().clear();
    }

    /// The same objects, grouped by the nodes that have them now.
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
pub(crate) struct Indexes {
    /// By position: where each of the sections starts, and where the last ends.
    offsets: BTreeMap<u32, Vec<u64>>,
    sections: usize,
}

impl Indexes {
    /// The size of each section, once it is joined over all the sources.
    pub fn section_bytes(&self) -> impl Iterator<Item = u64> {
        let joined = |place: usize| self.offsets.values().map(|it| it[place + 1] - it[place]).sum();
        (0..self.sections).map(joined)
    }

    /// The memory that all the sections take, with these indexes.
    pub fn memory_bytes(&self) -> u64 {
        let tables = self.offsets.len() * (24 * self.sections + 128);
        self.section_bytes().sum::<u64>() + tables as u64
    }
}

/// Some consecutive sections of every source.
pub(crate) struct Gathered {
    indexes: Indexes,
    /// What each node has sent.
    buffers: Vec<Buffer>,
    /// By position: which buffer has the source's sections, and where they start in it.
    starts: BTreeMap<u32, (usize, usize)>,
}

impl Gathered {
    /// For every source in order, the section at this place among those that were gathered.
    pub fn sections(&self, place: usize) -> impl Iterator<Item = &[u8]> {
        let sources = self.starts.values().zip(self.indexes.offsets.values());
        sources.map(move |(&(buffer, start), offsets)| {
            let [from, to] =
                [place, place + 1].map(|it| start + (offsets[it] - offsets[0]) as usize);
            &self.buffers[buffer][from..to]
        })
    }

    /// For every source in order, all the sections that were gathered.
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
pub(crate) struct SourceReader<'a> {
    node: &'a Node,
    token: FencingToken,
    sources: &'a Sources,
}

impl<'a> SourceReader<'a> {
    /// `token` is the step's.
    pub fn new(node: &'a Node, token: FencingToken, sources: &'a Sources) -> Self {
        Self { node, token, sources }
    }

    /// Finds where these sections lie in every source.
    pub async fn indexes(&self, sections: Range<u32>) -> Result<Indexes, Failure> {
        let range = index_range(sections.clone());
        let index_bytes = (range.end - range.start) as usize;
        let read = |at: SourcesAt| {
            let ranges = at.objects.iter().map(|&(_, digest)| (digest, range.clone())).collect();
            async move {
                let into = Buffer::zeroed(at.objects.len() * index_bytes);
                let (indexes, read) = self.node.read_ranges(&at.peer, ranges, into).await;
                read?;
                let indexes = at.objects.iter().zip(indexes.chunks(index_bytes));
                let offsets = indexes.map(|(&(position, _), it)| Ok((position, read_offsets(it)?)));
                offsets.collect::<Result<Vec<_>, Failure>>()
            }
        };
        let offsets = self.read_from_every_node(self.node.calls_at_once(), read).await?;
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
            async move {
                let into = Buffer::zeroed(length);
                let (bytes, read) = self.node.read_ranges(&at.peer, ranges, into).await;
                read.map(|()| (bytes, starts))
            }
        };
        let results = self.read_from_every_node(self.node.calls_at_once() / 2, read).await?;
        let (mut buffers, mut starts) = (Vec::new(), BTreeMap::new());
        for (bytes, its_starts) in results {
            starts.extend(its_starts.into_iter().map(|(it, start)| (it, (buffers.len(), start))));
            buffers.push(bytes);
        }
        Ok(Gathered { indexes, buffers, starts })
    }

    /// Calls `read` for each node's sources, `at_once` at a time, and returns the results in any
    /// order. If the step may wait, sources that are out of reach are asked for again each heartbeat,
    /// wherever the leader has last said that they are. Each source is in exactly one result.
    async fn read_from_every_node<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        at_once: usize,
        read: impl Fn(SourcesAt) -> F,
    ) -> Result<Vec<T>, Failure> {
        let Self { node, token, sources } = *self;
        let timeout = MOST_TIMEOUTS_OF_WAITING * node.timeouts.failure_timeout;
        let mut deadline = node.runtime.now() + timeout;
        let (mut unread, mut results) = (sources.nodes.to_vec(), Vec::new());
        loop {
            let groups = node.tasks.moved_sources.regroup(token, std::mem::take(&mut unread));
            let attempt = |at: SourcesAt| {
                let reading = read(at.clone());
                async move {
                    let (began, result) = (node.runtime.now(), reading.await);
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
                        deadline = node.runtime.now() + timeout;
                    }
                    Err(failure) if sources.may_wait && self.may_pass(&at, began, &failure) => {
                        unread.push(at);
                        last_failure = Some(failure);
                    }
                    Err(failure) => return Err(failure),
                }
            }
            match last_failure {
                None => return Ok(results),
                Some(failure) if node.runtime.now() >= deadline => return Err(failure),
                Some(_) => node.runtime.sleep(node.timeouts.heartbeat()).await,
            }
        }
    }

    /// Whether it is worth waiting after this failure of a read that `began` then. It is if the node
    /// is down or silent, or has restarted and lost the object, or if the objects have moved. But if
    /// the read has timed out although the leader hears the node, the link to it is broken.
    fn may_pass(&self, at: &SourcesAt, began: Duration, failure: &Failure) -> bool {
        let (node, now) = (self.node, self.node.runtime.now());
        let places = node.tasks.moved_sources.regroup(self.token, vec![at.clone()]);
        let has_broken_link = now >= began + node.timeouts.failure_timeout
            && !node.suspected_peers.contains(&at.peer.name, now)
            && places.iter().any(|it| it.peer == at.peer);
        matches!(failure.error.kind, ErrorKind::Unavailable | ErrorKind::NotFound)
            && !has_broken_link
    }
}
