//! The step that indexes example blocks before any slice has them, and leaves them in the node's cache.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::ExampleBlock;
use rotamax_wire::{Failure, Located, Object, Preload};

use super::StepContext;
use crate::memory::CachedBlockKey;

/// Indexes the step's blocks from this node's memory or disk, for as long as there is memory to spare.
pub(super) async fn preload(cx: &StepContext<'_>, step: &Preload) -> Result<(), Failure> {
    let (memory, schedule) =
        (&cx.ingester.memory, &Arc::new(cx.fetch_schedule(&step.schedule).await?));
    let load = |(number, object): (u32, Object)| async move {
        let indexing_bytes = schedule.layout().indexing_bytes(object.bytes);
        let Some(working) = memory.block_permit(indexing_bytes) else { return Ok(()) };
        let block = match memory.take_built(object.digest) {
            Some(block) => block,
            None => {
                let stored = cx.fetch(&Located { object, storage_nodes: Vec::new() }).await?;
                cx.compute(move || ExampleBlock::from_buffer(stored)).await?
            }
        };
        let key = CachedBlockKey {
            schedule: step.schedule.object.digest,
            number,
            example_block: object.digest,
        };
        let (schedule, memory) = (schedule.clone(), memory.clone());
        // The thread keeps the block itself, because the step is stopped as soon as ingest ends.
        let index = move || {
            let examples = schedule.index(number, &block)?;
            drop(working);
            if let Some(permit) = memory.block_permit(examples.memory_bytes() as u64)
                && memory.cached_block(key).is_none()
            {
                memory.keep(key, examples, permit);
                // The stored bytes must not take the room of the blocks that are still to come.
                if memory.is_half_empty() {
                    memory.keep_original(object.digest, block.into_buffer());
                }
            }
            Ok(())
        };
        cx.compute_in_turn(index).await
    };
    let blocks = stream::iter(step.example_blocks.clone()).map(Ok);
    blocks.try_for_each_concurrent(step.threads as usize, load).await
}
