//! A warm start's first weights, made from its parent's.
//!
//! Only the parent is recorded. These follow from it, so they are made whenever the first epoch is
//! to be run and they are not there: at the start, under a new leader, and for a rebuild.

use std::ops::Range;

use rotamax_base::{Error, Result};

use super::{Cluster, Foreman, Slot, Want, Wanted};
use crate::{
    Durability, IngestStep, Inherit, Object, Outcome, ParentModel, SavedBlock, Submission,
    plan::{Needs, StepMemory},
    record::{DataRecord, ParentRecord},
};

pub(in crate::leader) struct Inheriting {
    foreman: Foreman,
    schedule: Object,
    /// The most that any class block takes.
    block_bytes: u64,
    memory: StepMemory,
    shares: Vec<(Range<u32>, Slot<Vec<SavedBlock>>)>,
}

impl Inheriting {
    pub fn new(cluster: &Cluster, schedule: Object, needs: &Needs) -> Self {
        let layout = needs.footprint.layout();
        let class_blocks = layout.class_blocks();
        // Each step reads both catalogues, so there are only enough to keep every node busy.
        let each = class_blocks.div_ceil(2 * cluster.circle.len().max(1) as u32);
        let share = |start: u32| (start..class_blocks.min(start + each), Slot::default());
        Self {
            foreman: Foreman { admitted: true, ..Foreman::new(cluster) },
            schedule,
            memory: needs.steps,
            block_bytes: layout.blocks().iter().map(|it| it.max_stored_bytes).max().unwrap_or(0),
            shares: (0..class_blocks).step_by(each as usize).map(share).collect(),
        }
    }

    /// Every class block of epoch 0, for as long as each has a copy.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        data: &DataRecord,
        parent: &ParentRecord,
    ) -> Result<Option<Vec<SavedBlock>>> {
        for (_, slot) in &mut self.shares {
            let writer = slot.claim.as_ref().map(|claim| claim.ticket);
            if let Some(Outcome::Saved(made)) = self.foreman.collect(cluster, &mut slot.claim)?
                && let Some(writer) = writer
            {
                slot.output =
                    Some(made.into_iter().map(|object| SavedBlock { object, writer }).collect());
            }
            slot.output.take_if(|made| !made.iter().all(|block| cluster.has(&block.object)));
        }
        if self.shares.iter().all(|(_, slot)| slot.output.is_some()) {
            return Ok(Some(self.made().copied().collect()));
        }
        check_parent(cluster, parent)?;
        if parent.objects().chain([&data.catalogue, &self.schedule]).all(|it| cluster.has(it)) {
            self.start_steps(cluster, submission, data, parent);
        }
        Ok(None)
    }

    fn start_steps(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        data: &DataRecord,
        parent: &ParentRecord,
    ) {
        let (block_bytes, memory_bytes) = (self.block_bytes, self.memory.inheriting_bytes);
        for (class_blocks, slot) in &mut self.shares {
            if slot.output.is_some() || slot.claim.is_some() {
                continue;
            }
            let Some(node) = self.foreman.pick(cluster, &cluster.circle, memory_bytes) else {
                return;
            };
            let step = IngestStep::Inherit(Box::new(Inherit {
                schedule: cluster.locate(self.schedule),
                class_blocks: class_blocks.clone(),
                parent: locate_parent(cluster, data, parent, self.memory),
                to: cluster.destination(
                    &node,
                    block_bytes,
                    submission.replicas,
                    Durability::Fsynced,
                ),
            }));
            slot.claim = Some(self.foreman.start(cluster, &node, step, memory_bytes));
        }
    }

    fn made(&self) -> impl Iterator<Item = &SavedBlock> {
        self.shares.iter().flat_map(|(_, slot)| slot.output.iter().flatten())
    }

    pub fn want(&self, wanted: &mut Wanted, replicas: u8) {
        wanted.add(self.made().map(|block| &block.object), Want::saved(replicas));
    }

    pub fn waiting_for(&self) -> String {
        let usual = || "its first weights to be made from its parent's".to_owned();
        self.foreman.last_fault.clone().unwrap_or_else(usual)
    }
}

/// Fails if part of the parent model is gone, and no node that is down could have it.
pub(super) fn check_parent(cluster: &Cluster, parent: &ParentRecord) -> Result<()> {
    match parent.objects().find(|object| cluster.is_lost(object)) {
        Some(lost) if cluster.members.values().all(|member| member.up) => {
            Err(Error::not_found(format!("every copy of {}, of its parent, is gone", lost.digest)))
        }
        _ => Ok(()),
    }
}

pub(super) fn locate_parent(
    cluster: &mut Cluster,
    data: &DataRecord,
    parent: &ParentRecord,
    memory: StepMemory,
) -> ParentModel {
    ParentModel {
        matching_bytes: memory.matching_bytes,
        child_catalogue: cluster.locate(data.catalogue),
        catalogue: cluster.locate(parent.catalogue),
        schedule: cluster.locate(parent.schedule),
        blocks: parent.blocks.iter().map(|&block| cluster.locate(block)).collect(),
    }
}
