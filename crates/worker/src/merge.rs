//! The end of an epoch: the holders' mass for some example blocks becomes their next normalizers.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use bytemuck::{cast_slice, cast_slice_mut};
use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{LossSum, Normalizer, Tally};
use rotamax_base::{Buffer, Error, Result};
use rotamax_protocol::{Failure, Merge, Outcome, Peer, Pull, Ticket};

use crate::{
    Node,
    accumulator::{Accumulator, Counts},
    sections,
    transfer::staggered,
};

// The total of the mass is turned into normalizers where it lies.
const _: () = assert!(size_of::<Normalizer>() == size_of::<Tally>());

/// The sum of some accumulators, over a run of example blocks.
struct Total {
    /// Laid out as the span that will be saved.
    span: Buffer,
    /// Where each example block's rows start in the span's body, and where the last one's end.
    starts: Vec<usize>,
    counts: Vec<Counts>,
}

impl Total {
    fn new(own: &Accumulator, blocks: Range<u32>) -> Self {
        let (slice, mut starts) = (own.slice(), vec![0]);
        for block in blocks.clone() {
            starts
                .push(starts[starts.len() - 1] + slice.examples(block).rows() * size_of::<Tally>());
        }
        let counts = vec![Counts::new(slice.schedule().layout().class_blocks()); blocks.len()];
        Self { span: sections::zeroed(&starts), starts, counts }
    }

    fn rows_mut(&mut self, place: usize) -> &mut [u8] {
        &mut sections::body_mut(&mut self.span)[self.starts[place]..self.starts[place + 1]]
    }

    /// Adds what [`Accumulator::copy_sum`] gave for the example block at this place in the run.
    fn add(&mut self, place: usize, [counts, tallies]: [Buffer; 2]) -> Result<()> {
        let fits = self.counts.get_mut(place).is_some_and(|total| total.add(&counts))
            && self.rows_mut(place).len() == tallies.len();
        if !fits {
            return Err(Error::damaged("a holder's mass is for other rows than the slice has"));
        }
        Tally::add_all(cast_slice_mut(self.rows_mut(place)), cast_slice(&tallies));
        Ok(())
    }

    /// Adds this node's own mass, and makes the span. The inner error says what was miscounted.
    fn finish(
        mut self,
        own: &Accumulator,
        blocks: Range<u32>,
    ) -> Result<Result<(Buffer, LossSum), String>> {
        let (slice, mut loss) = (own.slice(), LossSum::default());
        for (place, block) in blocks.enumerate() {
            self.add(place, own.copy_sum(block))?;
            if let Some(problem) = self.counts[place].problem() {
                return Ok(Err(format!(
                    "{problem} for example block {block} in epoch {}",
                    own.epoch()
                )));
            }
            let (old, rows) = (own.normalizers(block).values(), self.rows_mut(place));
            let (new, part) =
                slice.schedule().next_normalizers(slice.examples(block), old, cast_slice(rows));
            rows.copy_from_slice(cast_slice(&new));
            loss.add(part);
        }
        Ok(Ok((self.span, loss)))
    }
}

impl Node {
    pub(crate) async fn merge(&self, ticket: Ticket, merge: Merge) -> Result<Outcome, Failure> {
        let Merge { accumulator, blocks, sources, to } = merge;
        let own = self.tasks.accumulators.get(accumulator)?;
        let total = Mutex::new(Total::new(&own, blocks.clone()));
        let others = sources.iter().filter(|(_, source)| *source != accumulator);
        let pulls =
            others.map(|(peer, source)| self.add_mass(peer, *source, blocks.clone(), &total));
        let pulls = stream::iter(staggered(pulls, ticket)).buffer_unordered(self.calls_at_once());
        pulls.try_collect::<()>().await?;

        let total = total.into_inner().unwrap();
        Ok(match self.runtime.blocking(move || total.finish(&own, blocks)).await? {
            Ok((span, loss)) => {
                Outcome::Merged { normalizers: self.save(Arc::new(span), &to, ticket).await?, loss }
            }
            Err(problem) => Outcome::Miscounted(problem),
        })
    }

    async fn add_mass(
        &self,
        peer: &Peer,
        accumulator: Ticket,
        blocks: Range<u32>,
        total: &Mutex<Total>,
    ) -> Result<(), Failure> {
        let (mut place, mut counts) = (0, None);
        let take = |bytes| match counts.take() {
            None => {
                counts = Some(bytes);
                Ok(())
            }
            Some(counts) => {
                place += 1;
                total.lock().unwrap().add(place - 1, [counts, bytes])
            }
        };
        self.pull(peer, Pull::Mass { accumulator, blocks }, take).await
    }
}
