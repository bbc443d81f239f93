//! A warm start's work on a node: matching the parent model to the new job, and making the class
//! blocks of epoch 0 with one block of each model in memory at a time.

use std::sync::Arc;

use rotamax_algorithm::{ClassBlock, ParentBlock, Schedule};
use rotamax_base::{Buffer, Error};
use rotamax_data::Catalogue;
use rotamax_model::Inheritance;
use rotamax_protocol::{Failure, Inherit, Object, ParentModel, Ticket};

use crate::{Node, memory::Lease};

/// What making any block needs. It carries the memory permit to whichever thread is doing the work.
struct Inheriting {
    schedule: Schedule,
    inheritance: Inheritance,
    lease: Lease,
}

impl Node {
    /// Describes the parent's class blocks for the child's [`Schedule::new`].
    pub(crate) async fn parent_blocks(
        &self,
        parent: &ParentModel,
        lease: &mut Lease,
    ) -> Result<Vec<ParentBlock>, Failure> {
        let inheritance = self.match_parent(parent, lease).await?;
        // A schedule takes a few times its stored size once it is read, and so does the result.
        let held_bytes = inheritance.memory_bytes() as u64 + 4 * parent.schedule.object.bytes;
        // All blocks have the same calibration, so the smallest one is read to find it.
        let smallest = parent.blocks.iter().min_by_key(|block| block.object.bytes);
        let smallest = smallest.ok_or_else(|| Error::damaged("the parent has no class blocks"))?;
        lease.grow_to(held_bytes + smallest.object.bytes)?;
        let calibration = ClassBlock::from_buffer(self.fetch(smallest).await?)?.calibration();
        let schedule = self.fetch(&parent.schedule).await?;
        let sizes = Vec::from_iter(parent.blocks.iter().map(|block| block.object.bytes));
        let describe = move || {
            let schedule = Schedule::from_bytes(&schedule)?;
            if schedule.layout().class_blocks() as usize != sizes.len() {
                return Err(Error::damaged("the parent's class blocks do not match its schedule"));
            }
            let block = |(index, bytes)| {
                inheritance.parent_block(schedule.classes_of(index), bytes, calibration)
            };
            Ok((0..).zip(sizes).map(block).collect())
        };
        Ok(self.runtime.blocking(describe).await?)
    }

    /// Makes and saves the step's class blocks, and returns them in order.
    pub(crate) async fn inherit(
        &self,
        ticket: Ticket,
        step: &Inherit,
        mut lease: Lease,
    ) -> Result<Vec<Object>, Failure> {
        let inheritance = self.match_parent(&step.parent, &mut lease).await?;
        let schedule = self.fetch(&step.schedule).await?;
        let schedule = self.runtime.blocking(move || Schedule::from_bytes(&schedule)).await?;
        let mut work = Inheriting { schedule, inheritance, lease };
        let mut saved = Vec::new();
        for class_block in step.class_blocks.clone() {
            let mut parent = None;
            if let Some(index) = work.schedule.parent_block(class_block) {
                let stored = &step.parent.blocks[index as usize];
                work.reserve(stored.object.bytes)?;
                parent = Some(self.fetch(stored).await?);
            }
            let make = move || work.make_block(class_block, parent).map(|block| (work, block));
            let block;
            (work, block) = self.runtime.blocking(make).await?;
            saved.push(self.save(Arc::new(block.into_buffer()), &step.to, ticket).await?);
        }
        Ok(saved)
    }

    async fn match_parent(
        &self,
        parent: &ParentModel,
        lease: &mut Lease,
    ) -> Result<Inheritance, Failure> {
        lease.grow_to(parent.matching_bytes)?;
        let child = self.fetch_joined(&parent.child_catalogue).await?;
        let parent = self.fetch_joined(&parent.catalogue).await?;
        let parse = |bytes: Vec<u8>| Catalogue::from_bytes(&bytes);
        Ok(self.runtime.blocking(move || Inheritance::new(&parse(child)?, &parse(parent)?)).await?)
    }
}

impl Inheriting {
    /// Makes sure of this much memory beside the schedule and the inheritance.
    fn reserve(&mut self, bytes: u64) -> Result<(), Failure> {
        let held = self.schedule.memory_bytes() + self.inheritance.memory_bytes();
        self.lease.grow_to(held as u64 + bytes)
    }

    fn make_block(&mut self, index: u32, parent: Option<Buffer>) -> Result<ClassBlock, Failure> {
        let Some(parent) = parent else { return Ok(self.schedule.initial_block(index)) };
        let (bytes, parent) = (parent.len() as u64, ClassBlock::from_buffer(parent)?);
        self.reserve(bytes + Inheritance::working_bytes(parent.features_used()))?;
        Ok(self.inheritance.inherit(&self.schedule, index, &parent)?)
    }
}
