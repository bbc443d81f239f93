//! Runs the steps that prepare a job for training, and those that validate a model or score rows with it.
//!
//! The computations are pure functions in `rotamax-ingest`, `rotamax-algorithm` and `rotamax-model`.
//! The steps here read their inputs, take memory for them, and save their outputs. In a job's
//! order, they are in `listing`, `parse`, `counting`, `numbering`, `shuffle`, `assemble`, `schedule`, `inherit` and `validate`.

mod assemble;
mod counting;
mod distance;
mod gathered;
mod inherit;
mod listing;
mod notes;
mod numbering;
mod parse;
mod prefetch;
mod prefetched;
mod preload;
mod schedule;
mod scoring;
mod seen_files;
mod shared_value;
mod shuffle;
mod source_threads;
mod sources;
#[cfg(test)]
mod tests;
mod time_spent;
mod validate;

use std::{
    ops::{Deref, Range},
    sync::Arc,
};

use rotamax_algorithm::{ExampleBlock, Schedule};
use rotamax_base::{Buffer, Digest, Variant};
use rotamax_ingest::{Scatterer, Summary, SummarySketch, TermTable};
use rotamax_runtime::Runtime;
use rotamax_sources::{OwnCopies, ReadAhead, ReadingThread};
use rotamax_wire::{
    Destination, Durability, Failure, FencingToken, Ingest, IngestStep, Located, Object, Pin,
    Receipt, Sources, StepOutput, StoredSummary, Timeouts,
};

pub(crate) use self::notes::IngestNotes;
use self::{
    gathered::Gathered,
    notes::current_job,
    prefetched::Taken,
    seen_files::{ReadingId, SeenFiles},
    shared_value::SharedValue,
    source_threads::{SourceThreads, StallReports},
    sources::{Indexes, ReadTurns, SourceReader},
    time_spent::{Activity, TimeSpent},
};
use crate::{
    cores::Cores,
    host::{Machine, Shared},
    memory::{BuiltBlock, GrowingPermit, Memory, Need, Permitted},
    metrics::Counters,
    peer_client::PeerClient,
    reports::Reports,
    store::{ObjectStore, Unwritten, Writer},
};

/// Runs the steps of ingest. Between steps it remembers only its [`IngestNotes`], which
/// files it has seen, and which have not answered.
pub(crate) struct Ingester {
    timeouts: Timeouts,
    runtime: Arc<dyn Runtime>,
    machine: Arc<dyn Machine>,
    memory: Arc<Memory>,
    counters: Arc<Counters>,
    store: Arc<ObjectStore>,
    peers: Arc<PeerClient>,
    notes: IngestNotes,
    seen_files: Arc<SeenFiles>,
    /// Its key is the hash of its numbering, and whether it codes rows.
    scatterer: SharedValue<(Digest, bool), Scatterer>,
    term_table: SharedValue<Digest, Permitted<TermTable>>,
    /// All the steps share these.
    read_turns: ReadTurns,
    source_threads: SourceThreads,
    threads: u32,
    /// See [`StepContext::compute_in_turn`].
    cores: Cores,
    held_models: scoring::HeldModels,
}

impl Ingester {
    pub fn new(shared: &Shared, store: &Arc<ObjectStore>, peers: &Arc<PeerClient>) -> Self {
        Self {
            timeouts: shared.timeouts,
            runtime: shared.runtime.clone(),
            machine: shared.machine.clone(),
            memory: shared.memory.clone(),
            counters: shared.counters.clone(),
            store: store.clone(),
            peers: peers.clone(),
            notes: IngestNotes::default(),
            seen_files: Arc::new(SeenFiles::new(shared.spec.memory_bytes)),
            scatterer: SharedValue::default(),
            term_table: SharedValue::default(),
            read_turns: ReadTurns::for_threads(shared.spec.threads),
            source_threads: SourceThreads::new(shared),
            threads: shared.spec.threads,
            cores: Cores::new(shared.runtime.clone(), shared.spec.threads),
            held_models: scoring::HeldModels::new(shared.spec.threads),
        }
    }

    pub fn notes(&self) -> &IngestNotes {
        &self.notes
    }

    /// [Runs](Self::run) a task's step, and keeps a receipt if it has a name.
    pub async fn run_task(
        &self,
        token: FencingToken,
        task: Ingest,
        reports: Reports,
    ) -> Result<StepOutput, Failure> {
        let output = self.run(token, *task.step, task.reading, task.memory_bytes, reports).await?;
        let Some(name) = task.name else { return Ok(output) };
        let receipt = Receipt { name, output };
        self.notes.keep(&receipt);
        Ok(receipt.output)
    }

    /// Runs any step, once `memory_bytes` are free for it. If it has to wait for a user's file, it
    /// says so in `reports`.
    pub async fn run(
        &self,
        token: FencingToken,
        step: IngestStep,
        reading_number: u64,
        memory_bytes: u64,
        reports: Reports,
    ) -> Result<StepOutput, Failure> {
        let reading_id = (current_job(), reading_number);
        // A survey that ends while this step waits may be of other files.
        let copies = self.seen_files.of(reading_id);
        let stalls = StallReports { token, reports };
        if let Some(path) = step.users_path() {
            self.source_threads.await_turn(path, &stalls).await?;
        }
        let permit = GrowingPermit::new(self.memory.permit(memory_bytes).await?);
        let is_parsing_files = matches!(
            step,
            IngestStep::ShipPiece(_)
                | IngestStep::Parse(_)
                | IngestStep::ScorePart(_)
                | IngestStep::TryReading(_)
        ) && step.users_path().is_some();
        let reading = (is_parsing_files && self.machine.may_files_hang()).then(Arc::default);
        let (ingester, spent) = (self, TimeSpent::default());
        let cx =
            &StepContext { ingester, token, permit, stalls, reading, reading_id, copies, spent };
        let output = match &step {
            IngestStep::ListParts(it) => output_of(it, listing::list(cx, it)).await,
            IngestStep::SurveyFiles(it) => output_of(it, listing::survey(cx, it)).await,
            IngestStep::ShipPiece(it) => output_of(it, parse::ship(cx, it)).await,
            IngestStep::Parse(it) => output_of(it, parse::parse(cx, it)).await,
            IngestStep::MergeSummaries(it) => {
                output_of(it, numbering::merge_summaries(cx, it)).await
            }
            IngestStep::Prefetch(it) => output_of(it, prefetch::prefetch(cx, it)).await,
            IngestStep::CountTerms(it) => output_of(it, counting::count(cx, it)).await,
            IngestStep::NumberFeatures(it) => output_of(it, numbering::number(cx, it)).await,
            IngestStep::FindExcess(it) => output_of(it, numbering::find_excess(cx, it)).await,
            IngestStep::Scatter(it) => output_of(it, shuffle::scatter(cx, it)).await,
            IngestStep::Regroup(it) => output_of(it, shuffle::regroup(cx, it)).await,
            IngestStep::Assemble(it) => output_of(it, assemble::assemble(cx, it)).await,
            IngestStep::ProfileClasses(it) => output_of(it, shuffle::profile(cx, it)).await,
            IngestStep::OrderClasses(it) => output_of(it, shuffle::order(cx, it)).await,
            IngestStep::MakeSchedule(it) => output_of(it, schedule::make(cx, it)).await,
            IngestStep::ReadSchedule(it) => output_of(it, schedule::describe(cx, it)).await,
            IngestStep::MeasureDistance(it) => output_of(it, distance::measure(cx, it)).await,
            IngestStep::Preload(it) => output_of(it, preload::preload(cx, it)).await,
            IngestStep::Inherit(it) => output_of(it, inherit::inherit(cx, it)).await,
            IngestStep::HoldModels(it) => output_of(it, scoring::hold(cx, it)).await,
            IngestStep::ScorePart(it) => output_of(it, scoring::score(cx, it)).await,
            IngestStep::TryReading(it) => output_of(it, scoring::try_reading(cx, it)).await,
            IngestStep::MergeTallies(it) => output_of(it, scoring::merge(cx, it)).await,
            IngestStep::CheckOutside(it) => output_of(it, scoring::check_outside(cx, it)).await,
            IngestStep::CheckAnswers(it) => output_of(it, scoring::check(cx, it)).await,
            IngestStep::TendAnswers(it) => output_of(it, scoring::tend(cx, it)).await,
            IngestStep::ValidatePart(it) => output_of(it, validate::score_part(cx, it)).await,
            IngestStep::Validate(it) => output_of(it, validate::validate(cx, it)).await,
        };
        tracing::debug!(target: "tasks", "{token}, {}, {}", step.name(), cx.spent);
        let has_forgotten_files = is_parsing_files && cx.copies.is_empty();
        output.map_err(|failure| Failure { has_forgotten_files, ..failure })
    }
}

/// Waits for a step's output, whose type must be the one that the step names.
async fn output_of<S: Variant<Of = IngestStep>>(
    _: &S,
    work: impl Future<Output = Result<S::Reply, Failure>>,
) -> Result<StepOutput, Failure> {
    Box::pin(work).await.map(S::wrap)
}

type SharedBytes = Arc<dyn Deref<Target = [u8]> + Send + Sync>;

/// What a running step uses to read, compute and save.
struct StepContext<'a> {
    ingester: &'a Ingester,
    /// The step's fencing token, which pins the objects that it saves.
    token: FencingToken,
    permit: Arc<GrowingPermit>,
    stalls: StallReports,
    /// The thread through which the step's parser reads the user's files, if those may hang.
    reading: Option<Arc<ReadingThread>>,
    reading_id: ReadingId,
    /// What this node may read in the place of the files that were listed.
    copies: Vec<OwnCopies>,
    spent: TimeSpent,
}

impl StepContext<'_> {
    /// Awaits `work`, which moves this many bytes, and counts it for the log.
    async fn doing<T>(&self, activity: Activity, bytes: u64, work: impl Future<Output = T>) -> T {
        self.spent.add_bytes(activity, bytes);
        self.spent.on(activity, &*self.ingester.runtime, work).await
    }

    /// Makes sure that the step may use this much memory, beside any other [`Need`] that it has
    /// set.
    fn reserve(&self, bytes: u64) -> Result<(), Failure> {
        self.reserve_for(Need::Fixed, bytes)
    }

    fn reserve_for(&self, need: Need, bytes: u64) -> Result<(), Failure> {
        let reserved = self.permit.set(need, bytes);
        reserved.map_err(|error| self.permit.take_shortage().unwrap_or(error.into()))
    }

    /// Runs slow work on another thread, which keeps the step's memory permit until it is done.
    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.doing(Activity::Computing, 0, self.ingester.runtime.blocking(self.timed(work))).await
    }

    /// Like [`compute`](Self::compute), for short work of which a node may have much more than it has cores. If
    /// all of that ran at once, the threads that serve the connections would get too little time to fill the links.
    async fn compute_in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.doing(Activity::Computing, 0, self.ingester.cores.run(self.timed(work))).await
    }

    fn timed<T: Send, F: FnOnce() -> T + Send>(&self, work: F) -> impl FnOnce() -> T + use<T, F> {
        let permit = self.permit.clone();
        let (runtime, counters) = (self.ingester.runtime.clone(), self.ingester.counters.clone());
        move || (counters.time_work(&*runtime, work), permit).0
    }

    /// Like [`compute`](Self::compute), for work that reads a user's own files if `path` names any.
    async fn read<T: Send + 'static>(
        &self,
        path: Option<&str>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let Some(path) = path else { return Ok(self.compute(work).await) };
        let read = self
            .ingester
            .source_threads
            .read(path, &self.permit, self.reading.as_ref(), &self.stalls, work)
            .await;
        read.map_err(|error| self.permit.take_shortage().unwrap_or(error.into()))
    }

    /// The memory in which the job's objects are fetched from their buckets.
    fn read_ahead(&self) -> ReadAhead {
        self.ingester.memory.read_ahead(self.ingester.threads).for_job(self.reading_id.0)
    }

    async fn fetch(&self, object: &Located) -> Result<Buffer, Failure> {
        self.doing(Activity::Fetching, object.object.bytes, self.ingester.peers.fetch(object)).await
    }

    /// Reads a whole object without checking its hash, and without a copy if it is in this node's memory.
    async fn read_shared(&self, from: &Located) -> Result<SharedBytes, Failure> {
        Ok(match self.ingester.store.bytes_in_memory(from.object.digest) {
            Some(bytes) => bytes,
            None => {
                let read = self.ingester.peers.read_part(from, 0..from.object.bytes);
                Arc::new(self.doing(Activity::Fetching, from.object.bytes, read).await?)
            }
        })
    }

    async fn fetch_many(&self, objects: &[Located]) -> Result<Vec<Buffer>, Failure> {
        let bytes = objects.iter().map(|it| it.object.bytes).sum();
        self.doing(Activity::Fetching, bytes, self.ingester.peers.fetch_many(objects)).await
    }

    async fn fetch_schedule(&self, schedule: &Located) -> Result<Schedule, Failure> {
        let bytes = self.fetch(schedule).await?;
        Ok(self.compute(move || Schedule::from_bytes(&bytes)).await?)
    }

    /// Reads these sections of every source. `other_bytes` gives the memory that the step needs
    /// beside them.
    async fn gather(
        &self,
        sources: &Sources,
        sections: Range<u32>,
        other_bytes: impl FnOnce(&Indexes) -> u64,
    ) -> Result<Arc<Gathered>, Failure> {
        self.gather_in(&self.ingester.read_turns, (sources, sections), other_bytes).await
    }

    /// Like [`gather`](Self::gather), with other `turns` than those that the node's steps share.
    async fn gather_in(
        &self,
        turns: &ReadTurns,
        (sources, sections): (&Sources, Range<u32>),
        other_bytes: impl FnOnce(&Indexes) -> u64,
    ) -> Result<Arc<Gathered>, Failure> {
        let reader = SourceReader::new(self.ingester, self.token, sources, &self.stalls.reports);
        let reader = reader.having(self.take_prefetched(sources, sections.clone()).await);
        // The sections' size is not known yet, so those that come early may take only a part of the permit.
        let room_bytes = self.permit.bytes().saturating_sub(self.permit.get(Need::Shared)) / 2;
        let indexes = reader.indexes(sections, &turns.small, room_bytes);
        let indexes = self.doing(Activity::Gathering, 0, indexes).await?;
        self.reserve(indexes.memory_bytes() + other_bytes(&indexes))?;
        let bytes = indexes.section_bytes().sum();
        self.doing(Activity::Gathering, bytes, reader.gather(indexes, &turns.large))
            .await
            .map(Arc::new)
    }

    /// Copies what the node has prefetched of these sections, so that it can be evicted while the step runs.
    async fn take_prefetched(&self, sources: &Sources, sections: Range<u32>) -> Option<Taken> {
        /// So little is copied sooner than another thread could begin.
        const LITTLE_BYTES: usize = 1 << 20;
        let (parts, digests) = self.ingester.notes.take_prefetched(sources, &sections)?;
        let most_bytes = self.permit.bytes();
        let is_little = parts.iter().map(|part| part.bytes()).sum::<usize>() <= LITTLE_BYTES;
        let take = move || {
            let parts = parts.iter().map(|part| &***part).collect();
            prefetched::take(parts, &digests, sections, most_bytes)
        };
        let taken = if is_little { take() } else { self.compute(take).await }?;
        let (count, all) = (taken.offsets.len(), sources.positions.len());
        tracing::debug!(target: "decisions", "a step finds prefetched sections of {count} of its {all} sources");
        Some(taken)
    }

    /// Saves an object that the step has made. A scratch copy on this node stays in memory if it can.
    async fn save(&self, bytes: Vec<u8>, to: &Destination) -> Result<Object, Failure> {
        self.doing(Activity::Saving, bytes.len() as u64, self.keep_or_save(bytes, to)).await
    }

    async fn keep_or_save(&self, mut bytes: Vec<u8>, to: &Destination) -> Result<Object, Failure> {
        let Ingester { memory, store, peers, .. } = self.ingester;
        let is_for_this_node = to.candidates.first().is_some_and(|it| peers.is_this_node(it));
        let may_stay = is_for_this_node && to.durability == Durability::Scratch;
        let permit = may_stay.then(|| memory.spillable_permit(bytes.len() as u64)).flatten();
        let Some(_permit) = permit else {
            return peers.save(Arc::new(bytes), to, self.token).await;
        };
        let hash = move || {
            bytes.shrink_to_fit();
            (Object::of(&bytes), Arc::new(Unwritten { bytes, _permit }))
        };
        let (object, bytes) = self.compute(hash).await;
        if store.keep_in_memory(object, bytes.clone(), Pin::FencingToken(self.token)).is_err() {
            return peers.save(bytes, to, self.token).await;
        }
        if to.copies > 1 {
            let (candidates, copies) = (to.candidates[1..].to_vec(), to.copies - 1);
            // As in any save, one copy is a success.
            let _ = peers.save(bytes, &Destination { candidates, copies, ..*to }, self.token).await;
        }
        Ok(object)
    }

    /// Saves a block that the step has made.
    async fn save_block(&self, block: Buffer, to: &Destination) -> Result<Object, Failure> {
        let bytes = block.len() as u64;
        let save = self.ingester.peers.save(Arc::new(block), to, self.token);
        self.doing(Activity::Saving, bytes, save).await
    }

    /// Saves an example block that this node will soon index, and keeps it for that if there is memory to spare.
    async fn save_and_keep(
        &self,
        block: ExampleBlock,
        to: &Destination,
    ) -> Result<Object, Failure> {
        let Ingester { memory, peers, .. } = self.ingester;
        let Some(_permit) = memory.block_permit(block.as_bytes().len() as u64) else {
            return self.save_block(block.into_buffer(), to).await;
        };
        let built = Arc::new(BuiltBlock { block, _permit });
        let save = peers.save_with(built.clone(), to, self.token, Writer::write_uncached);
        let object = self.doing(Activity::Saving, built.len() as u64, save).await?;
        Arc::into_inner(built).into_iter().for_each(|it| memory.keep_built(object.digest, it));
        Ok(object)
    }

    /// Cuts `bytes` into parts of these lengths, and saves each. They go to the candidates in turn.
    async fn save_parts(
        &self,
        bytes: Vec<u8>,
        lengths: Vec<usize>,
        to: &Destination,
    ) -> Result<Vec<Object>, Failure> {
        if lengths.len() <= 1 {
            return Ok(vec![self.save(bytes, to).await?]);
        }
        let (mut to, mut rest, mut parts) = (to.clone(), &bytes[..], Vec::new());
        for length in lengths {
            let part = rest.split_off(..length).expect("the lengths add up");
            parts.push(self.save(part.to_vec(), &to).await?);
            to.candidates.rotate_left(1);
        }
        Ok(parts)
    }

    /// Saves a summary, and notes how much memory it takes when it is read.
    async fn save_summary(
        &self,
        summary: Summary,
        part_bytes: u64,
        to: &Destination,
    ) -> Result<StoredSummary, Failure> {
        let memory_bytes = summary.memory_bytes() as u64;
        let (bytes, sketch) =
            self.compute(move || (summary.to_bytes(), SummarySketch::of(&summary))).await;
        let lengths = bytes.chunks(part_bytes as usize).map(<[u8]>::len).collect();
        Ok(StoredSummary {
            parts: self.save_parts(bytes, lengths, to).await?,
            memory_bytes,
            sketch,
        })
    }
}

/// Reads a summary from its parts, and frees each part as soon as it has been copied.
fn read_summary(parts: Vec<Buffer>) -> rotamax_base::Result<Summary> {
    if let [whole] = &parts[..] {
        return Summary::from_bytes(whole);
    }
    let mut bytes = Vec::with_capacity(parts.iter().map(|part| part.len()).sum());
    parts.into_iter().for_each(|part| bytes.extend_from_slice(&part));
    Summary::from_bytes(&bytes)
}
