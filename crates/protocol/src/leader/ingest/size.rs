//! Two checks on the size of a job's data that most jobs never need.
//!
//! If parsing takes more than a moment, the nodes sample the files, so that a job that plainly
//! cannot fit is refused without reading the rest. And if the data passes a declared bound, the
//! nodes search for the first row that does.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_base::Result;
use rotamax_data::{LeastSize, Piece};

use super::{Cluster, Ingest, Origin, Slot};
use crate::{IngestStep, NodeName, Outcome, Submission, Table};

/// Data that is parsed sooner than this is judged by its exact size, which makes a better refusal.
const SAMPLE_AFTER: Duration = Duration::from_millis(1500);
const MOST_SAMPLED_BYTES: u64 = 16 << 20;

/// The samples of a job's files.
#[derive(Default)]
pub(super) struct Sampling {
    listed_at: Option<Duration>,
    /// One for each machine that has files of its own, by its nodes, or one under `None` if all nodes share them.
    samples: BTreeMap<Option<Arc<[NodeName]>>, Slot<LeastSize>>,
}

/// The piece that has the first row to pass a bound, and the summary of the pieces before it.
pub(super) type Excess = (usize, Table);

impl Sampling {
    /// What the samples so far show, if there are any.
    pub fn least_size(&self) -> Option<LeastSize> {
        self.samples.values().filter_map(|slot| slot.output).reduce(LeastSize::and)
    }
}

impl Ingest {
    /// Starts and collects the samples. The client has sampled any files that it uploaded.
    pub(super) fn sample(&mut self, cluster: &mut Cluster, submission: &Submission) -> Result<()> {
        if self.foreman.admitted || self.catalogue.output.is_some() {
            self.sampling.samples.clear();
            return Ok(());
        }
        if cluster.now < *self.sampling.listed_at.get_or_insert(cluster.now) + SAMPLE_AFTER {
            return Ok(());
        }
        let owner_of = |origin: &Origin| match origin {
            Origin::Anywhere => Some(None),
            Origin::Machine(nodes) => Some(Some(nodes.clone())),
            Origin::Upload(_) => None,
        };
        if self.sampling.samples.is_empty() {
            let owners = self.pieces.iter().filter_map(|state| owner_of(&state.origin));
            self.sampling.samples = owners.map(|owner| (owner, Slot::default())).collect();
        }
        let sample_bytes = MOST_SAMPLED_BYTES.min(self.foreman.chunk_bytes);
        for (owner, slot) in &mut self.sampling.samples {
            if let Some(Outcome::Sampled(size)) = self.foreman.collect(cluster, &mut slot.claim)? {
                slot.output = Some(size);
            }
            if slot.output.is_some() || slot.claim.is_some() {
                continue;
            }
            let nodes = owner.as_deref().unwrap_or(&cluster.circle);
            let nodes = nodes.iter().filter(|node| cluster.is_up(node));
            let Some(node) = self.foreman.pick(cluster, nodes, 4 * sample_bytes) else { continue };
            let owned =
                self.pieces.iter().filter(|it| owner_of(&it.origin).as_ref() == Some(owner));
            let pieces: Vec<Piece> = owned.map(|state| state.piece.clone()).collect();
            let step =
                IngestStep::Sample { pieces, options: submission.options.clone(), sample_bytes };
            slot.claim = Some(self.foreman.start(cluster, &node, step, 4 * sample_bytes));
        }
        Ok(())
    }

    /// Finds the piece in which the data passes a declared bound, and has it parsed again. That
    /// parse fails, with the file and line, and so ends the job.
    pub(super) fn find_excess(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
    ) -> Result<()> {
        let Some(slot) = &mut self.excess else { return Ok(()) };
        if let Some(Outcome::ExcessIn { piece, before }) =
            self.foreman.collect(cluster, &mut slot.claim)?
        {
            slot.output = Some((piece as usize, before));
        }
        slot.output.take_if(|(_, before)| !cluster.has(&before.object));
        match (slot.output, &slot.claim) {
            (Some((piece, _)), _) => return self.parse(cluster, piece, submission),
            (None, Some(_)) => return Ok(()),
            (None, None) => {}
        }
        let summaries: Vec<Option<Table>> = (0..self.pieces.len())
            .map(|piece| self.summary(cluster, 0, piece, submission))
            .collect::<Result<_>>()?;
        let Some(summaries): Option<Vec<Table>> = summaries.into_iter().collect() else {
            return Ok(());
        };
        let memory_bytes = 6 * summaries.iter().map(|it| it.memory_bytes).max().unwrap_or(0);
        if let Some(node) = self.foreman.pick(cluster, &cluster.circle, memory_bytes) {
            let step = IngestStep::FindExcess {
                summaries: summaries.iter().map(|it| cluster.locate(it.object)).collect(),
                bounds: submission.bounds,
                options: submission.options.clone(),
                to: self.foreman.scratch(cluster, &node),
            };
            let claim = Some(self.foreman.start(cluster, &node, step, memory_bytes));
            self.excess = Some(Slot { claim, output: None });
        }
        Ok(())
    }
}
