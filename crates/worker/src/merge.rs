//! The end of an epoch: every batch's mass for some example blocks becomes their next normalizers.

use std::sync::Arc;

use bytemuck::{cast_slice, cast_slice_mut};
use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{LossSum, Tally};
use rotamax_protocol::{Failure, Merge, Outcome, Ticket};

use crate::{Node, sections, transfer::staggered};

impl Node {
    pub(crate) async fn merge(&self, ticket: Ticket, merge: Merge) -> Result<Outcome, Failure> {
        let Merge { generation, epoch, blocks, normalizers, mass, to } = merge;
        let seat = self.tasks.seats.get(generation)?;
        let (old, old_blocks) = self.normalizers_for(&seat, epoch, &blocks, &normalizers).await?;

        // The batches are sealed, so the room for their two tallies holds the total and the reads.
        let mut total = sections::zeroed(seat.starts(&blocks));
        let reads_at_once = (seat.slice.len() / blocks.len()).clamp(1, self.calls_at_once());
        let reads = staggered(mass.iter().map(|span| self.read_span(span, &seat, &blocks)), ticket);
        let mut reads = stream::iter(reads).buffer_unordered(reads_at_once);
        while let Some((part, place)) = reads.try_next().await? {
            Tally::add_all(
                cast_slice_mut(&mut sections::body_mut(&mut total)[place]),
                cast_slice(&part),
            );
        }
        drop(reads);

        let finish = move || {
            let mut loss = LossSum::default();
            for block in blocks.clone() {
                let one = block..block + 1;
                let rows = &mut sections::body_mut(&mut total)[seat.place(&one, &blocks)];
                let old = cast_slice(&old[seat.place(&one, &old_blocks)]);
                let (new, part) =
                    seat.schedule.next_normalizers(seat.examples(block), old, cast_slice(rows));
                rows.copy_from_slice(cast_slice(&new));
                loss.add(part);
            }
            (Arc::new(total), loss)
        };
        let (normalizers, loss) = self.runtime.blocking(finish).await;
        Ok(Outcome::Merged { normalizers: self.save(normalizers, &to, ticket).await?, loss })
    }
}
