//! Ends an epoch for some example blocks: adds up the mass that all the slice's replicas have for
//! them, and turns it into their next normalizers.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use rotamax_algorithm::{LossSum, pack_normalizers};
use rotamax_base::Buffer;
use rotamax_wire::{Failure, FencingToken, Merge, MergeEnd, Pull};

use super::{SliceExecutor, accumulator::Accumulator, slice::Part};
use crate::peer_client::staggered;

impl SliceExecutor {
    /// Runs [`Merge`], which saves one shard of normalizers.
    pub async fn merge(&self, token: FencingToken, merge: Merge) -> Result<MergeEnd, Failure> {
        let Merge { accumulator, blocks, sources, to } = merge;
        let epoch = self.epochs.get(accumulator)?;
        let (own, began) = (epoch.accumulator().await?, self.runtime.now());
        let others = sources.iter().filter(|(_, source)| *source != accumulator);
        let pulls = others.map(|&(ref peer, accumulator)| {
            self.peers.pull(peer, Pull::Mass { accumulator, blocks: blocks.clone() })
        });
        let pulls =
            stream::iter(staggered(pulls, token)).buffer_unordered(self.peers.calls_at_once());
        let by_source: Vec<Vec<Buffer>> = pulls.try_collect().await?;
        let pulled = self.runtime.now() - began;

        // The next epoch is waiting, so every thread takes some of the example blocks.
        let mut by_source = Vec::from_iter(by_source.into_iter().map(Vec::into_iter));
        let (mut packed, mut loss) = (Vec::new(), LossSum::default());
        for blocks in Vec::from_iter(own.slice().by_part(blocks)) {
            let part = Arc::new(own.slice().open(blocks.start).await?);
            let share = blocks.len().div_ceil(self.threads as usize);
            let mut by_block = blocks
                .map(|block| (block, by_source.iter_mut().filter_map(Iterator::next).collect()));
            let runs = std::iter::repeat_with(|| Vec::from_iter(by_block.by_ref().take(share)));
            let finish_run = |run: Vec<(u32, Vec<Buffer>)>| {
                let (own, part) = (own.clone(), part.clone());
                let finish_all =
                    move || Vec::from_iter(run.into_iter().map(|it| finish(&own, &part, it)));
                self.runtime.blocking(finish_all)
            };
            let runs = Vec::from_iter(runs.take_while(|run| !run.is_empty()).map(finish_run));
            for finished in join_all(runs).await.into_iter().flatten() {
                match finished {
                    Ok((section, sum)) => {
                        packed.push(section);
                        loss.add(sum);
                    }
                    Err(problem) => return Ok(MergeEnd::Miscounted(problem)),
                }
            }
        }
        let shard = self.runtime.blocking(move || rotamax_ingest::sections::join(packed)).await;
        let finished = self.runtime.now() - began;
        let normalizers = self.peers.save(Arc::new(shard), &to, token).await?;
        let saved = self.runtime.now() - began;
        tracing::debug!(target: "stages", ?pulled, ?finished, ?saved, "merged");
        Ok(MergeEnd::Merged { normalizers, loss, output_bytes: epoch.output_bytes() })
    }
}

/// Adds the other replicas' packed sums for an example block to this one's. Returns its next normalizers, packed,
/// and its loss. The error says what was miscounted.
fn finish(
    own: &Accumulator,
    part: &Part,
    (block, others): (u32, Vec<Buffer>),
) -> Result<(Vec<u8>, LossSum), String> {
    let (slice, epoch, mut total) = (own.slice(), own.epoch(), own.sum(block));
    let miscounted = |problem| format!("{problem} for example block {block} in epoch {epoch}");
    for packed in others {
        total.add_packed(&packed).map_err(|error| miscounted(error.to_string()))?;
    }
    let (old, partial_sums) =
        (own.normalizers(block).values(), total.complete_partial_sums().map_err(miscounted)?);
    let (new, loss) =
        slice.schedule().next_normalizers(epoch, part.examples(block), old, partial_sums);
    Ok((pack_normalizers(&new), loss))
}
