//! Has the nodes try a new scoring job's Parquet files, so that a job whose pages fit no node is refused
//! before any row is scored.
//!
//! Only a lack of memory counts here. Any other failure is left for the scoring to meet, which knows how to
//! judge it.

use std::collections::{BTreeMap, VecDeque};

use rotamax_base::Result;
use rotamax_sources::{Format, Piece};
use rotamax_wire::{ModelObjects, ScoringPlan, TryReading, record::ParentRecord};

use super::{
    ScoringJob,
    plan::{Part, Site, members_of, most_task_bytes},
};
use crate::{
    cluster::Cluster,
    ingest::steps::{Slot, StepScheduler},
};

/// A job's parts, until it is admitted.
pub(super) struct Trial {
    pub plan: ScoringPlan,
    pub parts: Vec<Part>,
    /// See [`TryReading::beside_bytes`].
    beside_bytes: u64,
    /// Each site's parts that are still to be tried, with the memory that each is known to need.
    waiting: BTreeMap<Site, VecDeque<(usize, u64)>>,
    running: Vec<(usize, Slot<TryReading>)>,
}

fn has_pages(piece: &Piece) -> bool {
    piece.format == Format::Parquet || piece.name.contains(".parquet")
}

impl Trial {
    pub fn new(plan: ScoringPlan, parts: Vec<Part>, beside_bytes: u64) -> Self {
        let mut waiting = BTreeMap::<_, VecDeque<_>>::new();
        for (number, part) in parts.iter().enumerate() {
            if part.pieces.iter().any(has_pages) {
                waiting.entry(part.site.clone()).or_default().push_back((number, beside_bytes));
            }
        }
        Self { plan, parts, beside_bytes, waiting, running: Vec::new() }
    }

    /// Returns whether every part has been tried, and fails if the job is refused.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        job: ScoringJob,
    ) -> Result<bool> {
        self.collect(cluster, steps)?;
        for (site, waiting) in &mut self.waiting {
            while let Some(&(number, bytes)) = waiting.front() {
                let members = members_of(cluster, site);
                let most_bytes = members.iter().map(|it| it.task_bytes()).max().unwrap_or(0);
                if most_bytes < bytes {
                    // It may fit a node that is down.
                    waiting.pop_front();
                    continue;
                }
                let (nodes, bytes) = (members.iter().map(|it| it.name()), bytes + bytes / 2);
                let Some(on) = steps.pick_within(cluster, nodes, bytes, most_bytes) else { break };
                let header = |it: &ParentRecord| ModelObjects {
                    catalogue: cluster.locate_all(&it.catalogue[..1]),
                    blocks: Vec::new(),
                    has_limits: !it.ignores_limits,
                };
                let step = TryReading {
                    pieces: self.parts[number].pieces.clone(),
                    format: job.submission.options.format,
                    request: job.record.request.clone(),
                    models: job.record.models.iter().map(header).collect(),
                    beside_bytes: self.beside_bytes,
                };
                let mut slot = Slot::default();
                steps.start(cluster, &mut slot, on, step);
                self.running.push((number, slot));
                waiting.pop_front();
            }
        }
        Ok(self.running.is_empty() && self.waiting.values().all(VecDeque::is_empty))
    }

    fn collect(&mut self, cluster: &mut Cluster, steps: &mut StepScheduler) -> Result<()> {
        for (number, mut slot) in std::mem::take(&mut self.running) {
            let Some(result) = steps.collect_aside(cluster, &mut slot) else {
                self.running.push((number, slot));
                continue;
            };
            let Some((bytes, error)) =
                result.err().and_then(|it| Some((it.memory_bytes?, it.error)))
            else {
                continue;
            };
            let site = &self.parts[number].site;
            if bytes > most_task_bytes(cluster, site) {
                return Err(error.at("the job cannot fit"));
            }
            self.waiting.entry(site.clone()).or_default().push_back((number, bytes));
        }
        Ok(())
    }
}
