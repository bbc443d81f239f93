//! Makes a warm start's class blocks of epoch 0, with one block of each model in memory at a time.

use std::sync::Arc;

use rotamax_algorithm::{ClassBlock, Schedule};
use rotamax_base::{Buffer, Error};
use rotamax_data::Catalogue;
use rotamax_model::Inheritance;
use rotamax_protocol::{Failure, Inherit, SavedBlock, Ticket};

use crate::{Node, memory::Lease};

/// What every block needs. It carries the lease to whichever thread is using the memory.
struct Will {
    schedule: Schedule,
    inheritance: Inheritance,
    _lease: Lease,
}

impl Node {
    pub(crate) async fn inherit(
        &self,
        ticket: Ticket,
        step: &Inherit,
        lease: Lease,
    ) -> Result<Vec<SavedBlock>, Failure> {
        let will = Arc::new(self.read_will(step, lease).await?);
        let mut saved = Vec::new();
        for class_block in step.class_blocks.clone() {
            let block = self.inherit_block(&will, step, class_block).await?;
            let (digest, packed) = self.runtime.blocking(|| (block.digest(), block.pack())).await;
            let object = self.save(Arc::new(packed), &step.to, ticket).await?;
            saved.push(SavedBlock { object, digest });
        }
        Ok(saved)
    }

    async fn read_will(&self, step: &Inherit, mut lease: Lease) -> Result<Will, Failure> {
        let child = self.fetch(&step.catalogue).await?;
        let parent = self.fetch(&step.parent_catalogue).await?;
        let (config, parent_layout) = (step.config.clone(), step.parent_layout);
        let read = move || {
            let parse = |bytes: Buffer| Catalogue::from_bytes(&bytes);
            let (child, parent) = (parse(child)?, parse(parent)?);
            let schedule = Schedule::new(&config, child.stats())?;
            let inheritance = Inheritance::new(&child, &parent, &parent_layout)?;
            let blocks = schedule.layout().block_buffer_bytes + parent_layout.block_buffer_bytes;
            let tables = inheritance.memory_bytes() + 64 * child.labels().len();
            lease.grow_to(blocks + tables as u64)?;
            Ok(Will { schedule, inheritance, _lease: lease })
        };
        self.runtime.blocking(read).await
    }

    async fn inherit_block(
        &self,
        will: &Arc<Will>,
        step: &Inherit,
        class_block: u32,
    ) -> Result<ClassBlock, Failure> {
        let buffer = Buffer::zeroed(will.schedule.layout().block_buffer_bytes as usize);
        let held = will.clone();
        let mut block =
            self.runtime.blocking(move || held.schedule.initial_block(class_block, buffer)).await;
        for source in will.inheritance.sources(block.classes()) {
            let buffer = Buffer::zeroed(step.parent_layout.block_buffer_bytes as usize);
            let packed = self.fetch_into(&step.parent_blocks[source as usize], buffer).await?;
            let held = will.clone();
            let copy = move || {
                held.inheritance.copy(&ClassBlock::unpack(packed)?, &mut block);
                Ok::<_, Error>(block)
            };
            block = self.runtime.blocking(copy).await?;
        }
        Ok(block)
    }
}
