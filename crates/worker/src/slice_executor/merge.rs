//! Ends an epoch for some example blocks: adds up the mass that all the slice's replicas have for
//! them, and turns it into their next normalizers.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use rotamax_algorithm::{LossSum, pack_normalizers};
use rotamax_base::{Buffer, Error};
use rotamax_wire::{Failure, FencingToken, Merge, MergeEnd, Peer, Pull};

use super::{
    SliceExecutor,
    accumulator::{Accumulator, Sum},
};
use crate::peer_client::staggered;

impl SliceExecutor {
    /// Runs [`Merge`], which saves one shard of normalizers.
    pub async fn merge(&self, token: FencingToken, merge: Merge) -> Result<MergeEnd, Failure> {
        let Merge { accumulator, blocks, sources, to } = merge;
        let epoch = self.epochs.get(accumulator)?;
        let (own, began) = (epoch.accumulator().await?, self.runtime.now());
        let (held, run) = (own.clone(), blocks.clone());
        let copy = move || Vec::from_iter(run.map(|block| held.sum(block)));
        let totals = Mutex::new(self.runtime.blocking(copy).await);
        let others = sources.iter().filter(|(_, source)| *source != accumulator);
        let pulls =
            others.map(|(peer, source)| self.add_mass(peer, *source, blocks.clone(), &totals));
        let pulls =
            stream::iter(staggered(pulls, token)).buffer_unordered(self.peers.calls_at_once());
        pulls.try_collect::<()>().await?;
        let pulled = self.runtime.now() - began;

        // The next epoch is waiting, so every thread takes some of the example blocks.
        let share = blocks.len().div_ceil(self.threads as usize);
        let mut totals = blocks.zip(totals.into_inner().unwrap());
        let runs = std::iter::repeat_with(|| Vec::from_iter(totals.by_ref().take(share)));
        let finish_run = |run: Vec<(u32, Sum)>| {
            let own = own.clone();
            self.runtime
                .blocking(move || Vec::from_iter(run.into_iter().map(|it| finish(&own, it))))
        };
        let runs = Vec::from_iter(runs.take_while(|run| !run.is_empty()).map(finish_run));
        let (mut packed, mut loss) = (Vec::new(), LossSum::default());
        for finished in join_all(runs).await.into_iter().flatten() {
            match finished {
                Ok((section, part)) => {
                    packed.push(section);
                    loss.add(part);
                }
                Err(problem) => return Ok(MergeEnd::Miscounted(problem)),
            }
        }
        let shard = self.runtime.blocking(move || rotamax_ingest::sections::join(packed)).await;
        let finished = self.runtime.now() - began;
        let normalizers = self.peers.save(Arc::new(shard), &to, token).await?;
        let saved = self.runtime.now() - began;
        tracing::debug!(target: "stages", ?pulled, ?finished, ?saved, "merged");
        Ok(MergeEnd::Merged { normalizers, loss, output_bytes: epoch.output_bytes() })
    }

    /// Adds one other replica's sums to `totals`, which has an entry for each of `blocks`.
    async fn add_mass(
        &self,
        peer: &Peer,
        accumulator: FencingToken,
        blocks: Range<u32>,
        totals: &Mutex<Vec<Sum>>,
    ) -> Result<(), Failure> {
        let mut places = 0..blocks.len();
        let take = |packed: Buffer| {
            let place = places.next().ok_or_else(|| {
                Error::damaged("the replica sent mass for more example blocks than were asked for")
            })?;
            totals.lock().unwrap()[place].add_packed(&packed)
        };
        self.peers.pull(peer, Pull::Mass { accumulator, blocks }, take).await
    }
}

/// Turns an example block's total into its next normalizers, packed, and its loss. The error says
/// what was miscounted.
fn finish(own: &Accumulator, (block, total): (u32, Sum)) -> Result<(Vec<u8>, LossSum), String> {
    let (slice, epoch) = (own.slice(), own.epoch());
    let miscounted = |problem| format!("{problem} for example block {block} in epoch {epoch}");
    let (old, partial_sums) =
        (own.normalizers(block).values(), total.complete_partial_sums().map_err(miscounted)?);
    let (new, loss) =
        slice.schedule().next_normalizers(epoch, slice.examples(block), old, partial_sums);
    Ok((pack_normalizers(&new), loss))
}
