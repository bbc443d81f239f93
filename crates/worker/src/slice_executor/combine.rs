//! Combines the parts of a split lap.

use std::sync::Arc;

use rotamax_algorithm::{ClassBlock, Combiner};
use rotamax_base::{Buffer, Result};
use rotamax_wire::{Combine, Failure, FencingToken, LapResult, Object};

use super::SliceExecutor;

impl SliceExecutor {
    /// Runs `Task::Combine`. Each batch of its inputs is fetched while the one before it is being
    /// added. A node may have the memory for only one such task, and the epoch then waits for each of
    /// its trips to a disk or a thread. So a lap of small blocks is read at once, and added at once.
    pub async fn combine(&self, token: FencingToken, combine: Combine) -> Result<Object, Failure> {
        let Combine { accumulator, class_block, start, parts, to } = combine;
        let (epoch, began) = (self.epochs.get(accumulator)?, self.runtime.now());
        let schedule = epoch.slice().schedule().clone();
        let _room = epoch.slice().buffer().take(schedule.layout().combine_bytes(class_block)).await;
        let has_start = start.is_some();
        let add = move |combiner: Option<Combiner<_>>, inputs: Vec<Buffer>| -> Result<_> {
            let mut blocks = inputs.into_iter().map(ClassBlock::from_buffer);
            let mut combiner = match combiner {
                Some(combiner) => combiner,
                None if has_start => {
                    Combiner::new(schedule, &blocks.next().expect("no batch is empty")?)?
                }
                None => Combiner::new(schedule.clone(), &schedule.initial_block(class_block))?,
            };
            blocks.try_for_each(|part| combiner.add(&part?))?;
            Ok(combiner)
        };
        let inputs = Vec::from_iter(start.into_iter().chain(parts));
        let batches = self.peers.batches_of(&inputs);
        let (mut combiner, mut fetched) = (None, self.peers.fetch_many(batches[0]).await?);
        for batch in &batches[1..] {
            let add = add.clone();
            // This does not wait in line with the stages, because the epoch may be waiting for it.
            let added = self.runtime.blocking(move || add(combiner, fetched));
            fetched = self.peers.fetch_many(batch).await?;
            combiner = Some(added.await?);
        }
        let block = self.runtime.blocking(move || add(combiner, fetched)?.finish()).await?;
        let object = self.peers.save(Arc::new(block.into_buffer()), &to, token).await?;
        epoch.note_saved(LapResult { class_block, part: None, object });
        let (inputs, took) = (inputs.len(), self.runtime.now() - began);
        tracing::debug!(target: "stages", inputs, ?took, "combined block={class_block}");
        Ok(object)
    }
}
