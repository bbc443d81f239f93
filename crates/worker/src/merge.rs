//! The end of an epoch: the holders' mass for some example blocks becomes their next normalizers.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{LossSum, pack_normalizers};
use rotamax_base::{Buffer, Error};
use rotamax_protocol::{Failure, Merge, Outcome, Peer, Pull, Ticket};

use crate::{
    Node,
    accumulator::{Accumulator, Sum},
    sections,
    transfer::staggered,
};

impl Node {
    /// Adds up the slice's accumulators for a run of example blocks, and saves one span.
    pub(crate) async fn merge(&self, ticket: Ticket, merge: Merge) -> Result<Outcome, Failure> {
        let Merge { accumulator, blocks, sources, to } = merge;
        let own = self.tasks.accumulators.get(accumulator)?;
        let (held, run) = (own.clone(), blocks.clone());
        let copy = move || Vec::from_iter(run.map(|block| held.sum(block)));
        let totals = Mutex::new(self.runtime.blocking(copy).await);
        let others = sources.iter().filter(|(_, source)| *source != accumulator);
        let pulls =
            others.map(|(peer, source)| self.add_mass(peer, *source, blocks.clone(), &totals));
        let pulls = stream::iter(staggered(pulls, ticket)).buffer_unordered(self.calls_at_once());
        pulls.try_collect::<()>().await?;

        let totals = totals.into_inner().unwrap();
        Ok(match self.runtime.blocking(move || make_span(&own, blocks, totals)).await {
            Ok((span, loss)) => {
                Outcome::Merged { normalizers: self.save(Arc::new(span), &to, ticket).await?, loss }
            }
            Err(problem) => Outcome::Miscounted(problem),
        })
    }

    /// Adds one other holder's sums to `totals`, which has an entry for each of `blocks`.
    async fn add_mass(
        &self,
        peer: &Peer,
        accumulator: Ticket,
        blocks: Range<u32>,
        totals: &Mutex<Vec<Sum>>,
    ) -> Result<(), Failure> {
        let mut places = 0..blocks.len();
        let take = |packed: Buffer| {
            let place = places.next().ok_or_else(|| Error::damaged("it sent too much mass"))?;
            totals.lock().unwrap()[place].add_packed(&packed)
        };
        self.pull(peer, Pull::Mass { accumulator, blocks }, take).await
    }
}

/// Turns the totals of some example blocks into a span of their next normalizers, and their loss.
/// The error says what was miscounted.
fn make_span(
    own: &Accumulator,
    blocks: Range<u32>,
    totals: Vec<Sum>,
) -> Result<(Buffer, LossSum), String> {
    let (slice, mut loss) = (own.slice(), LossSum::default());
    let (mut packed, mut starts) = (Vec::new(), vec![0]);
    for (block, total) in blocks.zip(totals) {
        let tallies = total.complete_tallies().map_err(|problem| {
            format!("{problem} for example block {block} in epoch {}", own.epoch())
        })?;
        let old = own.normalizers(block).values();
        let (new, part) =
            slice.schedule().next_normalizers(own.epoch(), slice.examples(block), old, tallies);
        let section = pack_normalizers(&new);
        starts.push(starts[packed.len()] + section.len());
        packed.push(section);
        loss.add(part);
    }
    let mut span = sections::zeroed(&starts);
    for (section, start) in packed.into_iter().zip(starts) {
        sections::body_mut(&mut span)[start..][..section.len()].copy_from_slice(&section);
    }
    Ok((span, loss))
}
