//! Two checks on the size of a job's data that most jobs never need.
//!
//! If parsing takes more than a moment, the nodes sample the files, so that a job that plainly
//! cannot fit is refused without reading the rest. And if the data passes a declared bound, the
//! nodes search for the first row that does.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_base::Result;
use rotamax_data::LeastSize;

use super::{
    Context,
    parsing::{Origin, Parsing, chunk_bytes},
    steps::Slot,
};
use crate::{
    FindExcess, NodeName, Parsed, SampleSize,
    leader::{
        cluster::Cluster,
        upkeep::{Want, Wanted},
    },
};

/// Data that is parsed sooner than this is judged by its exact size, which makes a better refusal.
const SAMPLE_AFTER: Duration = Duration::from_millis(1500);
const MOST_SAMPLED_BYTES: u64 = 16 << 20;

/// Samples a job's files. The client has sampled any files that it uploaded.
pub(super) struct Sampling {
    start_at: Duration,
    /// One for each machine that has files of its own, by its nodes, or one under `None` if all
    /// nodes share the files.
    samples: BTreeMap<Option<Arc<[NodeName]>>, Slot<SampleSize>>,
}

/// The nodes that can read a piece, in the form of [`Sampling::samples`], unless it is an upload.
fn readers_of(origin: &Origin) -> Option<Option<Arc<[NodeName]>>> {
    match origin {
        Origin::Anywhere => Some(None),
        Origin::Machine(nodes) => Some(Some(nodes.clone())),
        Origin::Upload(_) => None,
    }
}

impl Sampling {
    /// For pieces whose parsing begins now.
    pub fn new(cluster: &Cluster, parsing: &Parsing) -> Self {
        let readers = parsing.pieces().filter_map(|(_, origin)| readers_of(origin));
        let samples = readers.map(|readers| (readers, Slot::default())).collect();
        Self { start_at: cluster.now + SAMPLE_AFTER, samples }
    }

    /// What the samples so far show, if there are any.
    pub fn least_size(&self) -> Option<LeastSize> {
        self.samples.values().filter_map(|slot| slot.output().copied()).reduce(LeastSize::and)
    }

    /// Call it once the exact size is known, or no longer matters.
    pub fn stop(&mut self) {
        self.samples.clear();
    }

    /// Starts and collects the samples.
    pub fn advance(&mut self, cx: &mut Context, parsing: &Parsing) -> Result<()> {
        let Context { cluster, steps, submission, .. } = cx;
        if cluster.now < self.start_at {
            return Ok(());
        }
        let sample_bytes = MOST_SAMPLED_BYTES.min(chunk_bytes(cluster));
        for (readers, slot) in &mut self.samples {
            steps.collect(cluster, slot)?;
            if !slot.is_idle() {
                continue;
            }
            let nodes = readers.as_deref().unwrap_or(&cluster.circle);
            let nodes = nodes.iter().filter(|node| cluster.is_up(node));
            let Some(on) = steps.pick(cluster, nodes, 4 * sample_bytes) else { continue };
            let owned = parsing.pieces().filter(|it| readers_of(it.1).as_ref() == Some(readers));
            let pieces = owned.map(|(piece, _)| piece.clone()).collect();
            let step = SampleSize { pieces, options: submission.options.clone(), sample_bytes };
            steps.start(cluster, slot, on, step);
        }
        Ok(())
    }
}

/// Finds the piece in which the data passes a declared bound, and has it parsed again. That parse
/// fails, with the file and line, and so ends the job.
#[derive(Default)]
pub(super) struct ExcessFinder(Slot<FindExcess>);

impl ExcessFinder {
    /// Starts and collects the steps. Call it only if the data is known to pass a bound.
    pub fn advance(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<()> {
        let slot = &mut self.0;
        cx.steps.collect(cx.cluster, slot)?;
        slot.keep_output_if(|excess| cx.cluster.has(&excess.search));
        if let Some(excess) = slot.output() {
            let search = cx.cluster.locate(excess.search);
            return parsing.parse(cx, excess.piece as usize, Some(search));
        }
        let has_counts = |cluster: &Cluster, parsed: &Parsed| {
            let lists = parsed.chunks.iter().map(|chunk| &chunk.term_list);
            lists.chain([&parsed.summary.object]).all(|object| cluster.has(object))
        };
        let mut may_start = slot.is_idle();
        for piece in 0..parsing.piece_count() {
            may_start &= parsing.require(cx, piece, has_counts)?.is_some();
        }
        let largest = parsing.outputs().map(|parsed| parsed.summary.memory_bytes).max();
        let picked = cx.steps.pick_any(cx.cluster, 6 * largest.unwrap_or(0));
        let Some(on) = picked.filter(|_| may_start) else { return Ok(()) };
        let bounds = cx.submission.bounds;
        let locate = |parsed: &Parsed| {
            let lists = parsed.chunks.iter().filter(|_| bounds.features.is_some());
            let lists = lists.map(|chunk| cx.cluster.locate(chunk.term_list)).collect();
            (cx.cluster.locate(parsed.summary.object), lists)
        };
        let step = FindExcess {
            pieces: parsing.outputs().map(locate).collect(),
            buckets: parsing.buckets(),
            bounds,
            options: parsing.options().clone(),
            to: cx.steps.scratch(cx.cluster, &on.node),
        };
        cx.steps.start(cx.cluster, slot, on, step);
        Ok(())
    }

    /// Asks for the search to be kept.
    pub fn want(&self, wanted: &mut Wanted) {
        wanted.add(self.0.output().map(|excess| &excess.search), Want::KEPT);
    }
}
