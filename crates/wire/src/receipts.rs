//! What the nodes remember of a job's ingest, so that a new leader need not begin it again.
//!
//! The steps of ingest are pure, so a step's output is good for whichever leader wants a step of the
//! same name. Nothing here is recorded in etcd, and whatever a node forgets is only done again.

use std::sync::Arc;

use rotamax_base::Digest;
use rotamax_sources::ReadOptions;
use serde::{Deserialize, Serialize};

use crate::{NumberingResult, Object, SourcesAt, StepName, StepOutput, Term};

/// A step that has succeeded, and its output. The objects that it names may have been lost since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The step.
    pub name: StepName,
    /// What it replied.
    pub output: StepOutput,
}

impl Receipt {
    /// The objects that the step has saved.
    pub fn objects(&self) -> Vec<Object> {
        match &self.output {
            StepOutput::Parse(parsed) => {
                let chunks = parsed.chunks.iter().flat_map(|chunk| [chunk.rows, chunk.term_list]);
                chunks.chain(parsed.summary.parts.clone()).collect()
            }
            StepOutput::MergeSummaries(summary) => summary.parts.clone(),
            StepOutput::NumberFeatures(result) => match &**result {
                NumberingResult::Done(data, _) => data.objects().map(|object| *object).to_vec(),
                _ => Vec::new(),
            },
            StepOutput::CountTerms(object) | StepOutput::OrderClasses(object) => vec![**object],
            StepOutput::Scatter(objects) | StepOutput::ProfileClasses(objects) => objects.to_vec(),
            StepOutput::Assemble(sections) => sections.made.iter().map(|it| it.object).collect(),
            StepOutput::ScorePart(scored) => Vec::from_iter(scored.tally.map(|it| it.object)),
            StepOutput::MergeTallies(merged) => vec![merged.stored.object],
            // A listing saves nothing. The other steps have no names, and so no receipts.
            _ => Vec::new(),
        }
    }
}

/// The size of the cluster for which a job's files are cut into pieces.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cutting {
    /// How many nodes were up.
    pub nodes: u32,
    /// How many threads they had.
    pub threads: u32,
    /// The size of a chunk that suited them.
    pub chunk_bytes: u64,
}

/// The choices that a leader has made before it parses a job's files. A new leader makes the same
/// ones, so that its steps have the same names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadingPlan {
    /// The leader's term, and a number that rises within it. Only the latest plan is adopted.
    pub made_at: (Term, u64),
    /// How the files were cut.
    pub cutting: Cutting,
    /// A hash of the pieces, of their files' versions, and of what the user has asked for.
    pub pieces: Digest,
    /// The memory at which a chunk is ended.
    pub chunk_bytes: u64,
    /// How the rows are read, with any features that have been chosen for them.
    pub options: ReadOptions,
}

/// What the leader tells a node about a job's ingest, beside the steps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IngestNote {
    /// These sources are in the [list](crate::Sources::list) with this number, and are now on these nodes.
    Sources(u64, Arc<[SourcesAt]>),
    /// Remember this plan, in place of any other.
    Plan(Box<ReadingPlan>),
    /// Forget the job's lists, its plan and its receipts.
    Ended,
    /// Remember this in place of a node that is leaving.
    HandedOn(Remembered),
}

/// One thing that a node remembers of a job's ingest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Remembered {
    /// The latest plan that it was told of.
    Plan(Box<ReadingPlan>),
    /// A step that it has run, or that a node which has left had run.
    Receipt(Box<Receipt>),
}
