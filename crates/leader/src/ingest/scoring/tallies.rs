//! Has the nodes add up the tallies of an evaluation's or a comparison's parts, as those come in.

use std::{collections::BTreeSet, mem::take};

use rotamax_base::{Digest, Result};
use rotamax_wire::{Durability, MergeTallies, MergedTally, Object, StepName, StoredTally};

use crate::{
    cluster::Cluster,
    destinations,
    ingest::steps::{Slot, StepScheduler},
    repair::{DesiredObjects, DesiredReplicas},
};

/// One step adds up this many tallies.
const MERGED_AT_ONCE: usize = 8;

/// The tallies of one job. Each part that is done is counted in exactly one.
#[derive(Default)]
pub(in crate::ingest) struct Tallies {
    idle: Vec<MergedTally>,
    /// Each running step, with its inputs.
    merges: Vec<(Slot<MergeTallies>, Vec<MergedTally>)>,
    /// The only tally, once it counts every part.
    whole: Option<Object>,
    /// The parts of all those tallies.
    counted: BTreeSet<u32>,
    /// If it is set, the nodes keep receipts of the steps under it.
    pub inputs: Option<Digest>,
}

impl Tallies {
    pub fn add(&mut self, part: u32, stored: StoredTally) {
        self.add_unless_counted(MergedTally { stored, parts: vec![part] });
    }

    /// Adds a tally, unless another counts one of its parts.
    pub fn add_unless_counted(&mut self, tally: MergedTally) {
        if !tally.parts.iter().any(|&part| self.counts(part)) {
            self.counted.extend(&tally.parts);
            self.idle.push(tally);
        }
    }

    pub fn counts(&self, part: u32) -> bool {
        self.counted.contains(&part)
    }

    /// Takes in the steps that have ended. Returns the parts whose tallies are out of reach, and which
    /// must be scored again.
    pub fn collect(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
    ) -> Result<Vec<u32>> {
        for (mut slot, inputs) in take(&mut self.merges) {
            steps.collect(cluster, &mut slot)?;
            match slot.take_output() {
                Some(merged) => self.idle.push(merged),
                None if slot.is_idle() => self.idle.extend(inputs),
                None => self.merges.push((slot, inputs)),
            }
        }
        let lost = self.idle.extract_if(.., |it| !cluster.replicas.has(&it.stored.object));
        Ok(lost.flat_map(|it| it.parts).inspect(|part| _ = self.counted.remove(part)).collect())
    }

    /// Starts the steps that are due. Returns the tally of all the parts, once it has enough copies.
    pub fn merge(
        &mut self,
        cluster: &mut Cluster,
        steps: &StepScheduler,
        has_all_parts: bool,
        replicas: u8,
    ) -> Option<Object> {
        let is_last = |it: &Self| has_all_parts && it.merges.is_empty();
        while self.idle.len() >= if is_last(self) { 2 } else { MERGED_AT_ONCE } {
            let count = self.idle.len().min(MERGED_AT_ONCE);
            let largest =
                self.idle[..count].iter().map(|it| it.stored).max_by_key(|it| it.memory_bytes)?;
            let Some(on) = steps.pick_near(cluster, &largest.object, 3 * largest.memory_bytes)
            else {
                break;
            };
            let to = match is_last(self) && count == self.idle.len() {
                true => destinations::near(
                    &cluster.members,
                    &on.node,
                    largest.object.bytes,
                    replicas,
                    Durability::Fsynced,
                    false,
                ),
                false => steps.scratch(cluster, &on.node),
            };
            let (mut slot, inputs) = (Slot::default(), Vec::from_iter(self.idle.drain(..count)));
            let tallies = inputs
                .iter()
                .map(|it| (cluster.locate(it.stored.object), it.stored.memory_bytes))
                .collect();
            let parts = Vec::from_iter(inputs.iter().flat_map(|it| &it.parts).copied());
            let name = self
                .inputs
                .map(|it| StepName::of::<MergeTallies>(it, parts[0] as usize, parts.len()));
            steps.start_named(cluster, &mut slot, on, MergeTallies { tallies, parts, to }, name);
            self.merges.push((slot, inputs));
        }
        self.whole = (is_last(self) && self.idle.len() == 1).then(|| self.idle[0].stored.object);
        self.whole.filter(|whole| cluster.replicas.is_saved(whole, replicas))
    }

    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        let all = self.idle.iter().chain(self.merges.iter().flat_map(|it| &it.1));
        desired.add(all.map(|it| &it.stored.object), DesiredReplicas::KEPT);
        desired.add(&self.whole, DesiredReplicas::urgently(replicas));
    }
}
