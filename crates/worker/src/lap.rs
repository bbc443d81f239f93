//! A class block's way round a ring.
//!
//! A lap belongs to the member that holds its first example block. That member reads the weights,
//! runs its tiles to the end of its slice and hands the block on. Each other member runs its whole
//! slice and hands on in turn, and the block comes home for its last tiles and is saved.
//! In a braid it may change strands at every hop but the last.

use std::{ops::Range, sync::Arc};

use rotamax_algorithm::ClassBlock;
use rotamax_base::{Buffer, Error, Result};
use rotamax_host::Connection;
use rotamax_protocol::{Failure, Lap, NodeName, Report, Request, SavedBlock, Stamp, Ticket};
use tokio::sync::oneshot;

use crate::{
    Node,
    meters::{self, Direction},
    seat::{Batch, Berth},
    transfer::blame,
};

/// A class block as it comes to a member.
enum Arrival {
    /// In the first epoch there are no weights to read.
    Blank(Buffer),
    Packed(Buffer),
}

impl Node {
    pub(crate) async fn run_lap(
        self: &Arc<Self>,
        ticket: Ticket,
        lap: Lap,
    ) -> Result<SavedBlock, Failure> {
        let batch = self.tasks.batches.get(lap.batch)?;
        let (seat, class_block) = (&batch.seat, lap.class_block);
        let start = seat.schedule.layout().lap_start(class_block);
        let (mut berth, buffer) = seat.berth().await?;
        let arrival = match &lap.weights {
            Some(weights) => Arrival::Packed(self.fetch_into(weights, buffer).await?),
            None => Arrival::Blank(buffer),
        };
        let mut buffer = self
            .visit(&batch, class_block, arrival, start..seat.slice.end, ClassBlock::pack)
            .await?;
        if !seat.next.contains(&self.spec.peer) {
            let (home, homecoming) = oneshot::channel();
            batch.homecomings.lock().unwrap().insert(class_block, home);
            self.hand_on(&batch, class_block, &self.spec.peer.name, berth, buffer).await?;
            (berth, buffer) = homecoming.await.map_err(|_| Error::fenced("the batch is over"))?;
        }
        let (finishing, epoch) = (seat.clone(), batch.epoch);
        let finish = move |mut block: ClassBlock| {
            finishing.schedule.finish_lap(epoch, &mut block);
            (block.digest(), Arc::new(block.pack()))
        };
        let (digest, packed) = self
            .visit(&batch, class_block, Arrival::Packed(buffer), seat.slice.start..start, finish)
            .await?;
        let object = self.save(packed.clone(), &lap.to, ticket).await?;
        if let Some(buffer) = Arc::into_inner(packed) {
            seat.give_back(berth, buffer);
        }
        Ok(SavedBlock { object, digest })
    }

    /// Runs a class block's tiles on one core, and then `leave`.
    async fn visit<T: Send + 'static>(
        self: &Arc<Self>,
        batch: &Arc<Batch>,
        class_block: u32,
        arrival: Arrival,
        example_blocks: Range<u32>,
        leave: impl FnOnce(ClassBlock) -> T + Send + 'static,
    ) -> Result<T> {
        let (node, batch) = (self.clone(), batch.clone());
        let work = move || {
            let mut block = match arrival {
                Arrival::Blank(buffer) => batch.seat.schedule.initial_block(class_block, buffer),
                Arrival::Packed(buffer) => batch.seat.schedule.unpack_for_tiles(buffer)?,
            };
            if block.index() != class_block {
                return Err(Error::damaged(format!(
                    "class block {} came in place of {class_block}",
                    block.index()
                )));
            }
            let (began, mut scratch, mut weights) = (node.runtime.now(), Vec::new(), 0);
            for example_block in example_blocks.clone() {
                weights += batch.run_tile(&mut block, example_block, &mut scratch)?;
            }
            let time = node.runtime.now().saturating_sub(began);
            node.counters.update(|totals| meters::add(&mut totals.arithmetic, weights, time));
            batch.seat.recent_tiles.add(example_blocks.len(), time);
            batch.spend(|spent| spent.arithmetic_seconds += time.as_secs_f64());
            Ok(leave(block))
        };
        self.cores.run(work).await
    }

    fn stamp(batch: &Batch, class_block: u32, next_example_block: u32) -> Stamp {
        let (seat, layout) = (&batch.seat, batch.seat.schedule.layout());
        let step =
            layout.lap_position(class_block, next_example_block % layout.shape.example_blocks);
        Stamp {
            job: seat.job,
            generation: seat.generation,
            batch: batch.ticket,
            epoch: batch.epoch,
            class_block,
            step,
        }
    }

    async fn hand_on(
        &self,
        batch: &Batch,
        class_block: u32,
        home: &NodeName,
        berth: Berth,
        packed: Buffer,
    ) -> Result<(), Failure> {
        let seat = &batch.seat;
        let is_braid = seat.next.len() > 1;
        let only = seat.next.iter().find(|holder| !is_braid || holder.name == *home);
        let request = Request::HandOff {
            stamp: Self::stamp(batch, class_block, seat.slice.end),
            bytes: packed.len() as u64,
            home: home.clone(),
            has_choice: only.is_none(),
        };
        // In a braid, a block that waits for room must not hold up those that could go elsewhere.
        let link = if is_braid { None } else { Some(seat.link.lock().await) };
        let (next, mut conversation) = loop {
            let next = match only {
                Some(only) => only,
                None => self.least_busy(seat).await?,
            };
            match self.dialer.open(&next.address, &request).await.map_err(|it| blame(next, it))? {
                (conversation, true) => break (next, conversation),
                (conversation, false) => conversation.end(),
            }
        };
        let send = async {
            let began = self.runtime.now();
            conversation.sender.send_bytes(&packed).await?;
            // The next block may follow while the end of this one is still on the wire.
            drop(link);
            conversation.await_reply::<()>().await??;
            self.count_transfer(Direction::Out, packed.len(), began);
            conversation.end();
            Ok(())
        };
        send.await.map_err(|error| blame(next, error))?;
        batch.spend(|spent| spent.handed_on_bytes += packed.len() as u64);
        seat.give_back(berth, packed);
        Ok(())
    }

    /// The batch that a hand-off belongs to, if it is exactly what this member is waiting for.
    fn expecting(&self, stamp: Stamp, bytes: u64) -> Result<Arc<Batch>> {
        let expected = |batch: &Arc<Batch>| {
            let (seat, layout) = (&batch.seat, batch.seat.schedule.layout());
            let class_block = stamp.class_block;
            let is_due = match seat.slice.contains(&layout.lap_start(class_block)) {
                true => batch.homecomings.lock().unwrap().contains_key(&class_block),
                false => !batch.visits.lock().unwrap().contains_key(&class_block),
            };
            is_due
                && class_block < layout.class_blocks
                && bytes <= layout.block_buffer_bytes
                && stamp == Self::stamp(batch, class_block, seat.slice.start)
        };
        self.tasks.batches.get(stamp.batch).ok().filter(expected).ok_or_else(|| {
            let Stamp { job, generation, epoch, class_block, .. } = stamp;
            self.reject(format!(
                "a hand-off of class block {class_block}, epoch {epoch}, job {job}, from \
                 generation {generation}"
            ))
        })
    }

    pub(crate) async fn serve_hand_off(
        self: &Arc<Self>,
        connection: &mut Connection,
        stamp: Stamp,
        bytes: u64,
        home: NodeName,
        has_choice: bool,
    ) -> Result<()> {
        let make_room = async {
            let seat = self.expecting(stamp, bytes)?.seat.clone();
            if has_choice { Ok(seat.berth_if_free()) } else { seat.berth().await.map(Some) }
        };
        let (berth, mut buffer) = match connection.keep_waiting(make_room).await? {
            Ok(Some(room)) => room,
            Ok(None) => return connection.reply(Ok(false)).await,
            Err(error) => return connection.reply::<()>(Err(error)).await,
        };
        connection.reply(Ok(true)).await?;
        buffer.set_len(bytes as usize);
        let began = self.runtime.now();
        connection.receiver.receive_bytes(&mut buffer).await?;
        self.count_transfer(Direction::In, buffer.len(), began);
        // Checked again: it may have been fenced off, or have come by another way, in the meantime.
        let taken = self
            .expecting(stamp, bytes)
            .map(|batch| self.take_in(batch, stamp.class_block, home, berth, buffer));
        connection.reply(taken).await
    }

    fn take_in(
        self: &Arc<Self>,
        batch: Arc<Batch>,
        class_block: u32,
        home: NodeName,
        berth: Berth,
        buffer: Buffer,
    ) {
        if let Some(lap) = batch.homecomings.lock().unwrap().remove(&class_block) {
            return drop(lap.send((berth, buffer)));
        }
        let (node, visited) = (self.clone(), batch.clone());
        let pass_through = async move {
            let slice = batch.seat.slice.clone();
            let visit =
                node.visit(&batch, class_block, Arrival::Packed(buffer), slice, ClassBlock::pack);
            let passed = match node.runtime.isolate(Some(batch.seat.job), visit).await.flatten() {
                Ok(packed) => node.hand_on(&batch, class_block, &home, berth, packed).await,
                Err(error) => Err(error.into()),
            };
            if let Err(failure) = passed {
                batch.reports.send(Report::Broke(batch.ticket, failure));
            }
        };
        visited.visits.lock().unwrap().insert(class_block, self.runtime.spawn(pass_through));
    }
}
