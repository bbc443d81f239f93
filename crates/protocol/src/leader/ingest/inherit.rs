//! A warm start's first weights, made from its parent's.
//!
//! Only the parent is recorded. These follow from it, so they are made whenever the first epoch is
//! to be run and they are not there: at the start, under a new leader, and for a rebuild.

use std::ops::Range;

use rotamax_algorithm::Layout;
use rotamax_base::{Error, Result};

use super::{Cluster, Foreman, Slot, Want, Wanted};
use crate::{
    Durability, IngestStep, Inherit, Outcome, SavedBlock, Submission,
    record::{DataRecord, ParentRecord},
};

pub(in crate::leader) struct Inheriting {
    foreman: Foreman,
    shares: Vec<(Range<u32>, Slot<Vec<SavedBlock>>)>,
}

impl Inheriting {
    pub fn new(cluster: &Cluster, layout: Layout) -> Self {
        // Each step reads both catalogues, so there are only enough to keep every node busy.
        let each = layout.class_blocks.div_ceil(2 * cluster.circle.len().max(1) as u32);
        let share = |start: u32| (start..layout.class_blocks.min(start + each), Slot::default());
        Self {
            foreman: Foreman { admitted: true, ..Foreman::new(cluster) },
            shares: (0..layout.class_blocks).step_by(each as usize).map(share).collect(),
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
            if let Some(Outcome::Inherited(made)) =
                self.foreman.collect(cluster, &mut slot.claim)?
            {
                slot.output = Some(made);
            }
            slot.output.take_if(|made| !made.iter().all(|block| cluster.has(&block.object)));
        }
        if self.shares.iter().all(|(_, slot)| slot.output.is_some()) {
            return Ok(Some(self.made().copied().collect()));
        }
        if let Some(lost) = parent.objects().find(|object| cluster.is_lost(object))
            && cluster.members.values().all(|member| member.up)
        {
            let digest = lost.digest;
            return Err(Error::not_found(format!(
                "every copy of {digest}, of its parent, is gone"
            )));
        }
        if parent.objects().chain([&data.catalogue]).all(|object| cluster.has(object)) {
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
        let block_bytes = Layout::new(&submission.config, data.shape).block_buffer_bytes;
        let memory_bytes = (block_bytes + parent.layout.block_buffer_bytes)
            .max(4 * (data.catalogue.bytes + parent.catalogue.bytes));
        for (class_blocks, slot) in &mut self.shares {
            if slot.output.is_some() || slot.claim.is_some() {
                continue;
            }
            let Some(node) = self.foreman.pick(cluster, &cluster.circle, memory_bytes) else {
                return;
            };
            let step = IngestStep::Inherit(Box::new(Inherit {
                config: submission.config.clone(),
                class_blocks: class_blocks.clone(),
                catalogue: cluster.locate(data.catalogue),
                parent_catalogue: cluster.locate(parent.catalogue),
                parent_layout: parent.layout,
                parent_blocks: parent.blocks.iter().map(|&block| cluster.locate(block)).collect(),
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
