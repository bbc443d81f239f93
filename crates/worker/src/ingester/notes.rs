//! What a node keeps about each job's ingest from one step to the next.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use rotamax_base::{Digest, Error, JobScope, Result, job_memory::as_metadata};
use rotamax_wire::{
    IngestNote, JobId, NodeName, Peer, ReadingPlan, Receipt, Remembered, Report, Sources,
    SourcesAt, StepName, StepOutput,
};

use super::prefetched::{JOINED_BYTES, Prefetched};
use crate::{
    memory::{Evictable, Permitted},
    reports::Reports,
};

pub(super) type AnyValue = Arc<dyn Send + Sync>;
type PrefetchedParts = Vec<Arc<Permitted<Prefetched>>>;

#[derive(Default)]
struct JobNotes {
    /// The lists of sources, by their numbers. Each has the hash and the node of each position.
    source_lists: BTreeMap<u64, BTreeMap<u32, (Digest, Peer)>>,
    prefetched: Vec<Arc<Evictable<Prefetched>>>,
    /// See [`IngestNotes::keep_shared`].
    shared: Option<Arc<Evictable<AnyValue>>>,
    plan: Option<Box<ReadingPlan>>,
    receipts: Vec<Receipt>,
    /// The receipts of listings, which may be long, in the compact form of a message.
    listings: Vec<(StepName, Box<[u8]>)>,
}

impl JobNotes {
    fn remembered(&self) -> impl Iterator<Item = Remembered> {
        let listings = self.listings.iter().filter_map(|it| postcard::from_bytes(&it.1).ok());
        let steps = self.receipts.iter().cloned().chain(listings);
        let steps = steps.map(|it| Remembered::Receipt(Box::new(it)));
        self.plan.clone().map(Remembered::Plan).into_iter().chain(steps)
    }

    fn keep(&mut self, receipt: Receipt) {
        if matches!(receipt.output, StepOutput::ListParts(_)) {
            let bytes = postcard::to_stdvec(&receipt).expect("a receipt is plain data");
            self.listings.retain(|it| it.0 != receipt.name);
            self.listings.push((receipt.name, bytes.into()));
        } else {
            self.receipts.retain(|it| it.name != receipt.name);
            self.receipts.push(receipt);
        }
    }
}

/// The lists of sources, the prefetched sections and the shared value last for one session. The plans and the receipts last until a leader says that
/// their job's ingest has ended.
#[derive(Default)]
pub(crate) struct IngestNotes {
    jobs: Mutex<BTreeMap<JobId, JobNotes>>,
    /// The session's reports, while this node is leaving.
    heir: Mutex<Option<Reports>>,
}

impl IngestNotes {
    fn jobs(&self) -> MutexGuard<'_, BTreeMap<JobId, JobNotes>> {
        self.jobs.lock().unwrap()
    }

    /// The memory that the lists of files take.
    pub fn listing_bytes(&self) -> u64 {
        self.jobs().values().flat_map(|it| &it.listings).map(|it| it.1.len() as u64).sum()
    }

    /// Takes in what the leader says about a job's ingest.
    pub fn note(&self, job: JobId, note: IngestNote) {
        let mut jobs = self.jobs();
        match note {
            IngestNote::Sources(list, nodes) => {
                let list = jobs.entry(job).or_default().source_lists.entry(list).or_default();
                for SourcesAt { peer, objects } in nodes.iter() {
                    list.extend(objects.iter().map(|&(at, digest)| (at, (digest, peer.clone()))));
                }
            }
            IngestNote::Plan(plan) => jobs.entry(job).or_default().plan = Some(plan),
            IngestNote::Ended => drop(jobs.remove(&job)),
            IngestNote::HandedOn(Remembered::Plan(plan)) => {
                let own = &mut jobs.entry(job).or_default().plan;
                *own = [plan].into_iter().chain(own.take()).max_by_key(|it| it.made_at);
            }
            IngestNote::HandedOn(Remembered::Receipt(receipt)) => {
                jobs.entry(job).or_default().keep(*receipt)
            }
        }
    }

    /// Says whether this node `is_leaving`. If so, it hands on its plans and receipts, now and as they come.
    pub fn set_leaving(&self, is_leaving: bool, reports: &Reports) {
        *self.heir.lock().unwrap() = is_leaving.then(|| reports.clone());
        for (&job, notes) in self.jobs().iter().filter(|_| is_leaving) {
            notes.remembered().for_each(|it| reports.send(Report::HandedOn(job, it)));
        }
    }

    /// Tells a new session of the plans and the receipts, and forgets the last one's lists of sources.
    pub fn begin_session(&self, reports: &Reports) {
        self.set_leaving(false, reports);
        self.jobs().retain(|&job, notes| {
            notes.source_lists.clear();
            notes.prefetched.clear();
            notes.shared = None;
            notes.remembered().for_each(|it| reports.send(Report::Remembered(job, it)));
            notes.plan.is_some() || !notes.receipts.is_empty() || !notes.listings.is_empty()
        });
    }

    /// Keeps the receipt of a step of the current job.
    pub(super) fn keep(&self, receipt: &Receipt) {
        let job = current_job();
        as_metadata(|| {
            self.jobs().entry(job).or_default().keep(receipt.clone());
            if let Some(heir) = &*self.heir.lock().unwrap() {
                heir.send(Report::HandedOn(job, Remembered::Receipt(Box::new(receipt.clone()))));
            }
        });
    }

    /// Keeps sections of the current job until its steps have read them.
    pub(super) fn keep_prefetched(&self, part: Arc<Evictable<Prefetched>>) {
        let job = current_job();
        as_metadata(|| self.jobs().entry(job).or_default().prefetched.push(part));
    }

    /// Keeps the current job's latest [shared value](super::shared_value) alive while none of its steps is running.
    pub(super) fn keep_shared(&self, value: Arc<Evictable<AnyValue>>) {
        self.jobs()
            .get_mut(&current_job())
            .into_iter()
            .for_each(|it| it.shared = Some(value.clone()));
    }

    /// Removes and returns the current job's small parts that have these sections, if they are enough to be joined.
    pub(super) fn take_parts_to_join(&self, sections: &Range<u32>) -> Option<PrefetchedParts> {
        let mut jobs = self.jobs();
        let parts = &mut jobs.get_mut(&current_job())?.prefetched;
        let small =
            |it: &Arc<Evictable<Prefetched>>| it.get().filter(|it| it.is_to_be_joined(sections));
        let taken = Vec::from_iter(parts.iter().filter_map(small));
        (taken.iter().map(|it| it.bytes()).sum::<usize>() >= JOINED_BYTES).then(|| {
            parts.retain(|it| small(it).is_none());
            taken
        })
    }

    /// Returns the parts that have some of these `sections` of the current job's `sources`, if there are any, and
    /// the hash of the source at each position. It forgets the parts that no other step needs.
    pub(super) fn take_prefetched(
        &self,
        sources: &Sources,
        sections: &Range<u32>,
    ) -> Option<(PrefetchedParts, BTreeMap<u32, Digest>)> {
        let (mut jobs, mut taken) = (self.jobs(), Vec::new());
        let notes = jobs.get_mut(&current_job())?;
        if sources.band_start.is_some() || notes.prefetched.is_empty() {
            return None;
        }
        let list =
            || notes.source_lists.get(&sources.list).map(|it| it.range(sources.positions.clone()));
        let digests = BTreeMap::from_iter(list()?.map(|(&position, it)| (position, it.0)));
        let mut sorted = Vec::from_iter(digests.values().map(Digest::prefix));
        sorted.sort_unstable();
        let is_wanted = |source: &Digest| sorted.binary_search(&source.prefix()).is_ok();
        notes.prefetched.retain(|part| {
            let Some(part) = part.get() else { return false };
            taken.extend(part.give(sections, is_wanted).then(|| part.clone()));
            part.is_wanted()
        });
        (!taken.is_empty()).then_some((taken, digests))
    }

    /// Returns the sources of one of the current job's lists whose positions are wanted, grouped by
    /// the nodes that have them now.
    pub(super) fn sources(
        &self,
        list: u64,
        is_wanted: impl Fn(u32) -> bool,
    ) -> Result<Vec<SourcesAt>> {
        let jobs = self.jobs();
        let list = jobs.get(&current_job()).and_then(|notes| notes.source_lists.get(&list));
        let list = list.ok_or_else(|| Error::unavailable("the step's ingest has ended"))?;
        let mut by_node: BTreeMap<&NodeName, SourcesAt> = BTreeMap::new();
        for (&position, (digest, peer)) in list.iter().filter(|it| is_wanted(*it.0)) {
            let empty = || SourcesAt { peer: peer.clone(), objects: Vec::new() };
            by_node.entry(&peer.name).or_insert_with(empty).objects.push((position, *digest));
        }
        Ok(by_node.into_values().collect())
    }

    /// Whether any of these sources of one of the current job's lists is now on another node.
    pub(super) fn have_moved(&self, list: u64, at: &SourcesAt) -> bool {
        let jobs = self.jobs();
        let list = jobs.get(&current_job()).and_then(|notes| notes.source_lists.get(&list));
        let has_moved =
            |position| list.and_then(|it| it.get(position)).is_some_and(|it| it.1 != at.peer);
        at.objects.iter().any(|(position, _)| has_moved(position))
    }
}

pub(super) fn current_job() -> JobId {
    JobScope::current().job().unwrap_or_default()
}
