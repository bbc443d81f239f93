//! Both ends of a hand-off, in which a batch of legs moves from one replica to the next.
//!
//! The legs are the receiver's from the moment that it has all their class blocks. So once the sender has
//! begun to send those, it never offers the legs again, whatever happens. If it gets no confirmation, it
//! tells the leader, which finds out where they are by making a new plan. If the network
//! delivers a hand-off twice, the receiver refuses the second.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::FutureExt;
use rotamax_base::{Buffer, Error, Result};
use rotamax_runtime::{PIECE_BYTES, Responder};
use rotamax_wire::{HandOff, HandOffReply, Manner, Peer};

use super::{
    Rotation,
    batch::{Batch, Lap},
    outbox::Doing,
    router::Choice,
};
use crate::{
    call::{CallError, Served},
    metrics::Direction,
    peer_client::blame,
    slice_executor::{SliceExecutor, buffer::Room},
};

/// The batches that wait to be offered, by their urgency and their first leg, each with the time that it was ready.
pub(super) type Unsent = BTreeMap<(u64, u32), (Batch, Duration)>;

impl Rotation {
    /// Has a batch wait for a turn to be offered, and uses that turn for the most urgent batch that is waiting.
    pub(super) async fn hand_on(self: &Arc<Self>, batch: Batch) {
        let number = batch.legs().next().expect("a batch has a leg").number;
        let key = (self.urgency(&batch), number);
        self.change_unsent(|it| it.insert(key, (batch, self.runtime.now())));
        let _place = self.offers.acquire().await;
        let most_urgent = self.change_unsent(Unsent::pop_last);
        let (_, (batch, ready_at)) = most_urgent.expect("each turn has added a batch");
        self.offer_until_gone(batch, ready_at).await;
    }

    /// Asks the successors for their loads, if they have taken no batch for a while.
    fn poll_successors(self: &Arc<Self>) {
        let due = self.router.lock().unwrap().take_polls(self.runtime.now());
        for peer in due {
            self.add_visit(self.clone().poll(peer).map(Ok));
        }
    }

    /// A poll that fails is no fault, because the next offer will show whether anything is wrong.
    async fn poll(self: Arc<Self>, peer: Peer) {
        let request =
            HandOff { plan: self.plan, legs: Vec::new(), manner: Manner::Sends, is_local: false };
        let call = self.peers.dialer().call(&peer, request);
        let load = match self.peers.unless_suspected(&peer, call).await {
            Ok(HandOffReply::Accepted { load, .. }) => Some(load),
            Ok(HandOffReply::Full { .. }) | Err(_) => None,
        };
        self.router.lock().unwrap().note_poll(&peer, load, self.runtime.now());
    }

    fn change_unsent<T>(&self, change: impl FnOnce(&mut Unsent) -> T) -> T {
        let unsent = &mut self.unsent.lock().unwrap();
        let result = change(unsent);
        self.router.lock().unwrap().set_unsent_batches(unsent.len());
        result
    }

    /// Offers a batch to one successor after another, until it has left this node.
    async fn offer_until_gone(self: &Arc<Self>, mut batch: Batch, ready_at: Duration) {
        let blocks_ahead = batch.legs().map(|leg| self.blocks_ahead(leg)).max();
        let demand = batch.demand(blocks_ahead.unwrap_or(0));
        loop {
            let (serial, now) = (self.standing.lock().serial, self.runtime.now());
            let is_suspected = |peer: &_| self.peers.is_suspected(peer);
            let choice = self.router.lock().unwrap().choose(demand, now, is_suspected);
            let Some(choice) = choice else {
                self.router.lock().unwrap().note_movement(now);
                self.pause_unless_ordered(serial).await;
                continue;
            };
            self.poll_successors();
            let (peer, mut sent_at) = (&choice.peer, None);
            let offer = self.offer(&choice, &batch, &mut sent_at);
            let reply = self.peers.unless_suspected(peer, offer).await;
            let during = sent_at.unwrap_or(now)..self.runtime.now();
            self.router.lock().unwrap().note_reply(peer, reply.clone().ok(), now..during.end);
            match reply {
                Ok(HandOffReply::Accepted { .. }) => {
                    let (queued, offered) = (now - ready_at, during.start - now);
                    let (sent, to) = (during.end - during.start, &peer.name);
                    tracing::debug!(target: "stages", ?queued, ?offered, ?sent, %to, "handed on {batch}");
                    self.router.lock().unwrap().note_transfer(batch.bytes(), sent);
                    if !choice.is_local {
                        self.counters.count_transfer(Direction::Out, batch.bytes(), during);
                    }
                    return batch.leave();
                }
                Ok(HandOffReply::Full { .. }) if sent_at.is_some() => {
                    return self.outbox.send_now(|news| news.has_lost_legs = true);
                }
                Ok(HandOffReply::Full { .. })
                    if self.still_for() < self.timeouts.failure_timeout => {}
                // Nothing has moved for so long that the full nodes must be waiting for each other.
                Ok(HandOffReply::Full { .. }) => {
                    self.router.lock().unwrap().note_movement(during.end);
                    let legs = batch.laps.drain(..).map(|lap| lap.leg);
                    return self.outbox.send_now(|news| {
                        news.returned.extend(legs);
                        news.is_jammed = true;
                    });
                }
                Err(error) => {
                    self.outbox.send_now(|news| {
                        news.faults.push(blame(peer, error));
                        news.has_lost_legs |= sent_at.is_some();
                    });
                    if sent_at.is_some() {
                        return;
                    }
                    self.pause_unless_ordered(serial).await;
                }
            }
        }
    }

    /// Waits a moment, or until there are later orders than those with this serial number.
    async fn pause_unless_ordered(&self, serial: u64) {
        let ordered = self.standing.until(|it| (it.serial > serial).then_some(Ok(())));
        let _ = self.runtime.within(self.timeouts.heartbeat() / 4, ordered).await;
    }

    /// Makes one offer, and returns the last reply. It sets `sent_at` before it sends any class block.
    async fn offer(
        &self,
        &Choice { ref peer, manner, is_local }: &Choice,
        batch: &Batch,
        sent_at: &mut Option<Duration>,
    ) -> Result<HandOffReply> {
        let legs = batch.laps.iter().map(|lap| (lap.leg.clone(), lap.bytes())).collect();
        let request = HandOff { plan: self.plan, legs, manner, is_local };
        let blocks = Vec::from_iter(batch.laps.iter().flat_map(|lap| &lap.block).map(|it| &it[..]));
        if manner == Manner::Sends {
            *sent_at = Some(self.runtime.now());
            return self.peers.dialer().call_with_bytes(peer, request, &blocks).await;
        }
        let (mut call, mut reply) = self.peers.dialer().open(peer, request).await?;
        if matches!(reply, HandOffReply::Accepted { .. }) {
            *sent_at = Some(self.runtime.now());
            call.sender.send_byte_strings(&blocks).await?;
            reply = call.next_reply().await?;
        }
        call.end();
        Ok(reply)
    }

    /// See [`HandOffReply::Full`].
    fn still_for(&self) -> Duration {
        let (is_busy, now) = (self.outbox.is_busy(), self.runtime.now());
        let mut router = self.router.lock().unwrap();
        if is_busy {
            router.note_movement(now);
        }
        router.still_for(now)
    }

    /// Takes a batch if there is room for it, or if there soon is and the caller waits.
    async fn consider(
        self: &Arc<Self>,
        connection: &mut Responder<'_, HandOff>,
        hand_off: HandOff,
    ) -> Result<()> {
        if hand_off.legs.is_empty() {
            return connection.reply(Ok(self.acceptance())).await;
        }
        let room_bytes = hand_off.legs.iter().map(|(leg, bytes)| leg.room_bytes.max(*bytes)).sum();
        let (room, heartbeat) =
            (self.epoch.slice().buffer().take(room_bytes), self.timeouts.heartbeat());
        let room = match hand_off.manner {
            Manner::Asks => room.now_or_never(),
            Manner::Waits => self.runtime.within(heartbeat / 8, room.map(Ok)).await.ok(),
            Manner::Sends => self.runtime.within(4 * heartbeat, room.map(Ok)).await.ok(),
        };
        match room {
            Some(room) => self.receive(connection, hand_off, room).await,
            None => {
                skip_blocks(connection, &hand_off).await?;
                connection.reply(Ok(HandOffReply::Full { still_for: self.still_for() })).await
            }
        }
    }

    fn acceptance(&self) -> HandOffReply {
        let free_bytes = self.epoch.slice().buffer().untaken_bytes();
        HandOffReply::Accepted { load: self.router.lock().unwrap().load(), free_bytes }
    }

    /// Fails if these legs have been here already. A leg that really comes again has had more stages.
    fn note_arrival(&self, laps: &[Lap]) -> Result<()> {
        let mut arrivals = self.arrivals.lock().unwrap();
        let stages = laps.iter().map(|Lap { leg, .. }| (leg.number, leg.spent.stages));
        if stages.clone().any(|(number, stages)| arrivals.get(&number) >= Some(&stages)) {
            return Err(Error::unavailable("a hand-off has arrived twice"));
        }
        arrivals.extend(stages);
        Ok(())
    }

    async fn receive(
        self: &Arc<Self>,
        connection: &mut Responder<'_, HandOff>,
        HandOff { legs, manner, is_local, .. }: HandOff,
        room: Room,
    ) -> Result<()> {
        let _staging = self.outbox.begin(Doing::Staging);
        if manner != Manner::Sends {
            connection.reply(Ok(self.acceptance())).await?;
        }
        let (mut laps, began) = (Vec::new(), self.runtime.now());
        for (leg, bytes) in legs {
            let mut block = Buffer::with_any_contents(bytes as usize);
            connection.receiver.receive_bytes(&mut block).await?;
            laps.push(Lap { leg, block: Some(Arc::new(block)) });
        }
        self.note_arrival(&laps)?;
        let batch = Batch::new(laps, room, &self.epoch);
        if !is_local {
            self.counters.count_transfer(Direction::In, batch.bytes(), began..self.runtime.now());
        }
        self.admit(batch);
        connection.reply(Ok(self.acceptance())).await
    }
}

/// Reads and drops the class blocks of a hand-off that is refused, if they have been sent unasked.
async fn skip_blocks(connection: &mut Responder<'_, HandOff>, hand_off: &HandOff) -> Result<()> {
    for &(_, bytes) in hand_off.legs.iter().filter(|_| hand_off.manner == Manner::Sends) {
        let mut piece = vec![0; PIECE_BYTES];
        for start in (0..bytes as usize).step_by(PIECE_BYTES) {
            piece.truncate(bytes as usize - start);
            connection.receiver.receive_bytes(&mut piece).await?;
        }
    }
    Ok(())
}

impl SliceExecutor {
    /// Serves [`HandOff`]. It rejects the legs of a plan that this node has left, or has seen replaced.
    pub async fn serve_hand_off(
        &self,
        mut connection: Responder<'_, HandOff>,
        hand_off: HandOff,
    ) -> Served {
        let plan = hand_off.plan;
        // The caller's orders may have come a moment before this node's.
        let found =
            self.runtime.within(self.timeouts.heartbeat() / 8, self.plans.find(plan).map(Ok));
        let rotation = match found.await {
            Ok(Some(rotation)) => rotation,
            Ok(None) => {
                skip_blocks(&mut connection, &hand_off).await?;
                let what = format!("a transfer of class blocks under plan {plan}");
                return Err(CallError::Refused(self.counters.reject(what)));
            }
            Err(_) => {
                skip_blocks(&mut connection, &hand_off).await?;
                let not_yet = HandOffReply::Full { still_for: Duration::ZERO };
                return Ok(connection.reply(Ok(not_yet)).await?);
            }
        };
        tokio::select! {
            biased;
            () = rotation.is_stopped.until(|it| it.then_some(())) => {
                Err(Error::fenced(format!("plan {plan} has been replaced")).into())
            }
            served = rotation.consider(&mut connection, hand_off) => Ok(served?),
        }
    }
}
