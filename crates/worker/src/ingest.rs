//! Runs the steps of ingest, as `rotamax-data` defines them, between this node's disk and its peers'.

use std::{
    ops::{Deref, Range},
    sync::Arc,
};

use rotamax_base::{Error, ErrorKind, Variant};
use rotamax_data::{Part, Summary, list_parts};
use rotamax_wire::{
    Destination, Failure, FencingToken, IngestStep, ListParts, Object, Sources, StepOutput,
    StoredSummary,
};

use crate::{
    Node,
    exchange::{Gathered, Indexes, SourceReader},
    memory::MemoryPermit,
    numbering, shuffle,
};

/// What every step has: its node, the fencing token that pins what it saves, and its memory permit.
pub(crate) struct StepContext {
    pub node: Arc<Node>,
    pub token: FencingToken,
    /// It is shared with the threads that work for the step, so that the memory stays taken until
    /// they have finished, even if the step is stopped first.
    permit: Arc<std::sync::Mutex<MemoryPermit>>,
}

impl StepContext {
    /// Makes sure that the step may use this much memory in all.
    pub fn reserve(&self, bytes: u64) -> Result<(), Failure> {
        self.permit.lock().unwrap().grow_to(bytes)
    }

    /// Runs work that takes long on a thread of its own.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let permit = self.permit.clone();
        self.node.runtime.blocking(move || (work(), permit).0).await
    }

    /// Reads these sections of every source. `other_bytes` gives the memory that the step needs
    /// beside them.
    pub async fn gather(
        &self,
        sources: &Sources,
        sections: Range<u32>,
        other_bytes: impl FnOnce(&Indexes) -> u64,
    ) -> Result<Arc<Gathered>, Failure> {
        let reader = SourceReader::new(&self.node, self.token, sources);
        let indexes = reader.indexes(sections).await?;
        self.reserve(indexes.memory_bytes() + other_bytes(&indexes))?;
        reader.gather(indexes).await.map(Arc::new)
    }

    /// Saves an object that the step has made.
    pub async fn save<B>(&self, bytes: B, to: &Destination) -> Result<Object, Failure>
    where
        B: Deref<Target = [u8]> + Send + Sync + 'static,
    {
        self.node.save(Arc::new(bytes), to, self.token).await
    }
}

/// A source that cannot be read is the user's to mend, so it is not tried again.
pub(crate) fn unreadable(error: Error) -> Error {
    if error.kind == ErrorKind::NotFound { Error::bad_input(error) } else { error }
}

/// Waits for a step's output, whose type must be the one that the step names.
async fn output_of<S: Variant<Of = IngestStep>>(
    _: &S,
    work: impl Future<Output = Result<S::Reply, Failure>>,
) -> Result<StepOutput, Failure> {
    Box::pin(work).await.map(S::wrap)
}

impl Node {
    /// Runs any step, once this much memory is free for it.
    pub(crate) async fn run_step(
        self: &Arc<Self>,
        token: FencingToken,
        step: IngestStep,
        memory_bytes: u64,
    ) -> Result<StepOutput, Failure> {
        let permit = self.memory.permit(memory_bytes).await?;
        let context = |permit: MemoryPermit| StepContext {
            node: self.clone(),
            token,
            permit: Arc::new(permit.into()),
        };
        match &step {
            IngestStep::ListParts(it) => output_of(it, list(context(permit), it)).await,
            IngestStep::Parse(it) => output_of(it, self.parse(token, it, permit)).await,
            IngestStep::MergeSummaries(it) => {
                output_of(it, numbering::merge_summaries(context(permit), it)).await
            }
            IngestStep::CountTerms(it) => {
                output_of(it, numbering::count(context(permit), it)).await
            }
            IngestStep::NumberFeatures(it) => {
                output_of(it, numbering::number(context(permit), it)).await
            }
            IngestStep::FindExcess(it) => {
                output_of(it, numbering::find_excess(context(permit), it)).await
            }
            IngestStep::Scatter(it) => output_of(it, shuffle::scatter(context(permit), it)).await,
            IngestStep::Assemble(it) => output_of(it, shuffle::assemble(context(permit), it)).await,
            IngestStep::ProfileClasses(it) => {
                output_of(it, shuffle::profile(context(permit), it)).await
            }
            IngestStep::OrderClasses(it) => {
                output_of(it, shuffle::order(context(permit), it)).await
            }
            IngestStep::MakeSchedule(it) => {
                output_of(it, self.make_schedule(token, it, permit)).await
            }
            IngestStep::ReadSchedule(it) => {
                output_of(it, self.describe_schedule(&it.schedule)).await
            }
            IngestStep::Inherit(it) => output_of(it, self.inherit(token, it, permit)).await,
            IngestStep::Validate(it) => output_of(it, self.validate(it, permit)).await,
        }
    }

    /// Saves a summary, and notes how much memory it takes when it is read.
    pub(crate) async fn save_summary(
        &self,
        summary: Summary,
        to: &Destination,
        token: FencingToken,
    ) -> Result<StoredSummary, Failure> {
        let memory_bytes = summary.memory_bytes() as u64;
        let bytes = self.runtime.blocking(move || summary.to_bytes()).await;
        Ok(StoredSummary { object: self.save(Arc::new(bytes), to, token).await?, memory_bytes })
    }
}

async fn list(cx: StepContext, step: &ListParts) -> Result<Vec<Part>, Failure> {
    let (machine, paths) = (cx.node.machine.clone(), step.paths.clone());
    let list = move || {
        paths.iter().try_for_each(|path| machine.readable(path)).map_err(unreadable)?;
        let parts = list_parts(&paths).map_err(unreadable)?;
        // A link inside a data root may lead out of it.
        parts.iter().try_for_each(|part| machine.readable(&part.name))?;
        Ok(parts)
    };
    cx.compute(list).await
}
