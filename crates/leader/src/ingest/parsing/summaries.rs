//! Merges the pieces' summaries up a tree.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Digest, Result, Variant};
use rotamax_wire::{MergeSummaries, SUMMARY_FAN_IN, StepName, StoredSummary};

use crate::{
    cluster::Cluster,
    ingest::{
        Context,
        advice::TooLarge,
        plan::digest_of,
        steps::{Slot, part_bytes},
    },
    repair::{DesiredObjects, DesiredReplicas},
};

/// A walk over the tree ends after this many summaries that no node is free to make.
const MOST_WAITING_SUMMARIES: usize = 256;

/// Returns a piece's summary if it exists, and otherwise starts to make it. It also says whether the
/// piece is being parsed.
type RequirePiece<'a> =
    dyn FnMut(&mut Context, usize) -> Result<(Option<StoredSummary>, bool)> + 'a;

struct Walk<'a, 'b> {
    require_piece: &'a mut RequirePiece<'b>,
    may_merge: bool,
    /// How many summaries have been found not to be under way.
    waiting: usize,
}

#[derive(Default)]
pub(super) struct SummaryTree {
    pieces: usize,
    /// The merges, lowest level first.
    pub(super) levels: Vec<Vec<Slot<MergeSummaries>>>,
    /// The levels and places of those that are running.
    running: BTreeSet<(usize, usize)>,
}

impl SummaryTree {
    pub fn new(pieces: usize) -> Self {
        let above = |&width: &usize| (width > 1).then(|| width.div_ceil(SUMMARY_FAN_IN));
        let widths = std::iter::successors(Some(pieces), above).skip(1);
        let levels = widths.map(|width| (0..width).map(|_| Slot::default()).collect()).collect();
        Self { pieces, levels, running: BTreeSet::new() }
    }

    /// Takes the outputs of earlier sessions' merges, as far as the summaries `of_pieces` are known.
    pub fn adopt<'a>(&'a mut self, cluster: &Cluster, of_pieces: Vec<Option<&'a StoredSummary>>) {
        let receipts = cluster.ingest_notes.receipts().iter();
        let merges = receipts.filter(|it| it.name.kind == MergeSummaries::NAME);
        let merges = BTreeMap::from_iter(merges.map(|it| (it.name.inputs, &it.output)));
        let mut below = of_pieces;
        for level in &mut self.levels {
            for (slot, children) in level.iter_mut().zip(below.chunks(SUMMARY_FAN_IN)) {
                let children: Option<Vec<_>> = children.iter().copied().collect();
                let output = children.and_then(|it| merges.get(&inputs_digest(it)));
                if let Some(Ok(summary)) = output.map(|&it| MergeSummaries::unwrap(it.clone()))
                    && slot.is_idle()
                {
                    slot.adopt(summary);
                }
            }
            below = level.iter().map(Slot::output).collect();
        }
    }

    /// Collects the merges that have ended. One that fits on no member is noted in `too_large`.
    pub fn collect(&mut self, cx: &mut Context, too_large: &mut Option<TooLarge>) -> Result<()> {
        for &(level, index) in &self.running {
            let slot = &mut self.levels[level][index];
            if let Err(error) = cx.steps.collect(cx.cluster, slot) {
                let bytes = cx.steps.refused_bytes(slot).ok_or(error)?;
                TooLarge::new(cx.cluster, "merging its labels and columns", bytes).note(too_large);
            }
        }
        self.running.retain(|&(level, index)| self.levels[level][index].task().is_some());
        Ok(())
    }

    /// Returns the summary of all the rows if it exists. Otherwise starts the steps that lead to it.
    pub fn require(
        &mut self,
        cx: &mut Context,
        may_merge: bool,
        require_piece: &mut RequirePiece,
    ) -> Result<Option<StoredSummary>> {
        let walk = &mut Walk { require_piece, may_merge, waiting: 0 };
        self.require_at(cx, self.levels.len(), 0, walk)
    }

    /// Like [`require`](Self::require), for one summary of the tree. Level 0 has the pieces' own.
    fn require_at(
        &mut self,
        cx: &mut Context,
        level: usize,
        index: usize,
        walk: &mut Walk,
    ) -> Result<Option<StoredSummary>> {
        if walk.waiting > MOST_WAITING_SUMMARIES {
            return Ok(None);
        }
        if level == 0 {
            let (summary, is_running) = (walk.require_piece)(cx, index)?;
            walk.waiting += usize::from(summary.is_none() && !is_running);
            return Ok(summary);
        }
        let slot = &mut self.levels[level - 1][index];
        slot.keep_output_if(|summary| cx.cluster.replicas.has_all(&summary.parts));
        if !slot.is_idle() {
            return Ok(slot.output().cloned());
        }
        let below = if level == 1 { self.pieces } else { self.levels[level - 2].len() };
        let children = index * SUMMARY_FAN_IN..below.min((index + 1) * SUMMARY_FAN_IN);
        let children = children.map(|child| self.require_at(cx, level - 1, child, walk));
        let children: Vec<Option<StoredSummary>> = children.collect::<Result<_>>()?;
        if let Some(children) = children.into_iter().collect::<Option<Vec<_>>>() {
            let has_started = walk.may_merge && self.merge(cx, (level - 1, index), &children);
            walk.waiting += usize::from(!has_started);
        }
        Ok(None)
    }

    /// Starts a merge, and returns whether a node was free for it.
    fn merge(
        &mut self,
        cx: &mut Context,
        (level, index): (usize, usize),
        children: &[StoredSummary],
    ) -> bool {
        let most_memory_bytes = children.iter().map(|child| child.memory_bytes).max().unwrap_or(0);
        let Some(on) = cx.steps.pick_near(cx.cluster, &children[0].parts[0], 6 * most_memory_bytes)
        else {
            return false;
        };
        let step = MergeSummaries {
            most_memory_bytes,
            summaries: children.iter().map(|child| cx.cluster.locate_all(&child.parts)).collect(),
            part_bytes: part_bytes(cx.cluster),
            to: cx.steps.scratch(cx.cluster, &on.node),
        };
        let name = StepName::of::<MergeSummaries>(inputs_digest(children), 0, 1);
        cx.steps.start_named(cx.cluster, &mut self.levels[level][index], on, step, Some(name));
        self.running.insert((level, index));
        true
    }

    /// See [`super::Parsing::add_desired_summaries`].
    pub fn add_desired(
        &self,
        desired: &mut DesiredObjects,
        of_pieces: Vec<Option<&StoredSummary>>,
        keeps_merged: bool,
    ) {
        let merged = self.levels.iter().map(|level| Vec::from_iter(level.iter().map(Slot::output)));
        let levels = Vec::from_iter([of_pieces].into_iter().chain(merged));
        // For each summary of the level above, whether it exists or is part of one that does.
        let mut are_covered = vec![false];
        for level in levels.iter().rev() {
            let mut visit = |(index, summary): (usize, &Option<&StoredSummary>)| {
                let is_merged = are_covered[index / SUMMARY_FAN_IN];
                let kept = summary.filter(|_| keeps_merged || !is_merged);
                desired.add(kept.iter().flat_map(|summary| &summary.parts), DesiredReplicas::KEPT);
                is_merged || summary.is_some()
            };
            are_covered = level.iter().enumerate().map(&mut visit).collect();
        }
    }
}

fn inputs_digest<'a>(children: impl IntoIterator<Item = &'a StoredSummary>) -> Digest {
    digest_of(&Vec::from_iter(children.into_iter().map(|child| &child.parts)))
}
