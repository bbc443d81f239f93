//! If a job's data passes a declared bound, the nodes search for the first row that does.

use rotamax_base::Result;
use rotamax_wire::{FindExcess, Parsed};

use super::{
    Context,
    parsing::{Parsing, Product},
    steps::Slot,
};
use crate::repair::{DesiredObjects, DesiredReplicas};

/// Finds the piece in which the data passes a declared bound, and has it parsed again. That parse
/// fails, with the file and line, and so ends the job.
#[derive(Default)]
pub(super) struct ExcessFinder(Slot<FindExcess>);

impl ExcessFinder {
    /// Starts and collects the steps. Call it only if the data is known to pass a bound.
    pub fn advance(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<()> {
        let slot = &mut self.0;
        cx.steps.collect(cx.cluster, slot)?;
        slot.keep_output_if(|excess| cx.cluster.replicas.has(&excess.search));
        if let Some(excess) = slot.output() {
            let search = cx.cluster.locate(excess.search);
            return parsing.parse(cx, excess.piece as usize, Some(search));
        }
        let mut may_start = slot.is_idle();
        for piece in 0..parsing.piece_count() {
            may_start &=
                parsing.require(cx, piece, &[Product::TermLists, Product::Summary])?.is_some();
        }
        let largest = parsing.outputs().map(|parsed| parsed.summary.memory_bytes).max();
        let picked = cx.steps.pick_any(cx.cluster, 6 * largest.unwrap_or(0));
        let Some(on) = picked.filter(|_| may_start) else { return Ok(()) };
        let bounds = cx.submission.bounds;
        let locate = |parsed: &Parsed| {
            let lists = parsed.chunks.iter().filter(|_| bounds.features.is_some());
            let lists = lists.map(|chunk| cx.cluster.locate(chunk.term_list)).collect();
            (cx.cluster.locate_all(&parsed.summary.parts), lists)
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

    /// Adds the search's result to the objects that must be kept.
    pub fn add_desired(&self, desired: &mut DesiredObjects) {
        desired.add(self.0.output().map(|excess| &excess.search), DesiredReplicas::KEPT);
    }
}
