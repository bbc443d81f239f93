//! Saves the objects that a task has made to the nodes that the leader has chosen.

use std::{ops::Deref, sync::Arc};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use rotamax_base::{Buffer, Error, Variant};
use rotamax_runtime::PIECE_BYTES;
use rotamax_wire::{
    Destination, Failure, FencingToken, Object, Origin, Peer, Pin, Request, WriteBatch, WriteObject,
};

use super::{BATCHES_AT_ONCE, PeerClient, batches, blame};
use crate::store::{Batch, Writer};

impl PeerClient {
    /// Saves an object on as many nodes as `to` asks for. It succeeds if even one copy is stored,
    /// because the leader counts the copies itself, and has more made before it commits.
    pub async fn save<B>(
        &self,
        bytes: Arc<B>,
        to: &Destination,
        token: FencingToken,
    ) -> Result<Object, Failure>
    where
        B: Deref<Target = [u8]> + Send + Sync + 'static,
    {
        self.save_with(bytes, to, token, Writer::write_trusted).await
    }

    /// Like [`save`](Self::save), but a large object's copy on this node is written by `write_here`.
    pub async fn save_with<B>(
        &self,
        bytes: Arc<B>,
        to: &Destination,
        token: FencingToken,
        write_here: fn(Writer, &[u8]) -> Result<(), Error>,
    ) -> Result<Object, Failure>
    where
        B: Deref<Target = [u8]> + Send + Sync + 'static,
    {
        if bytes.len() <= PIECE_BYTES {
            return Ok(self.save_batch(&[&bytes], to, token).await?[0]);
        }
        let hashed = bytes.clone();
        let object = self.runtime.blocking(move || Object::of(&hashed)).await;
        let (bytes, durability, pin) = (&bytes, to.durability, Pin::FencingToken(token));
        let write = |peer| async move {
            if !self.is_this_node(peer) {
                let sender = Origin::Node(self.spec.peer.clone());
                let request = WriteObject { object, durability, pin, sender };
                return self.write_remote(peer, request, bytes).await;
            }
            let (store, bytes) = (self.store.clone(), bytes.clone());
            let write =
                move || write_here(Writer::create(&store, object, durability, pin)?, &bytes);
            Ok(self.runtime.blocking(write).await?)
        };
        self.write_copies(to, object, write).await.map(|()| object)
    }

    /// Does what [`save`](Self::save) does for each of these, and returns the objects in order.
    /// They are dealt out to the destinations in turn, and travel in batches if there is only one.
    pub async fn save_many(
        &self,
        contents: &[Arc<Buffer>],
        to: &[Destination],
        token: FencingToken,
    ) -> Result<Vec<Object>, Failure> {
        let batches = match to {
            [_] => batches(contents, self.batch_bytes(), |bytes| bytes.len() as u64),
            _ => contents.chunks(1).collect(),
        };
        let save = async |(contents, to): (&[Arc<Buffer>], &Destination)| match contents {
            [only] => Ok(vec![self.save(only.clone(), to, token).await?]),
            _ => {
                let contents = Vec::from_iter(contents.iter().map(|bytes| &bytes[..]));
                self.save_batch(&contents, to, token).await
            }
        };
        let saves = Vec::from_iter(batches.into_iter().zip(to.iter().cycle()).map(save));
        stream::iter(saves).buffered(BATCHES_AT_ONCE).try_concat().await
    }

    /// Saves objects that together are small enough to be hashed on this thread.
    async fn save_batch(
        &self,
        contents: &[&[u8]],
        to: &Destination,
        token: FencingToken,
    ) -> Result<Vec<Object>, Failure> {
        let batch = Batch {
            objects: contents.iter().map(|bytes| Object::of(bytes)).collect(),
            bytes: Arc::new(contents.concat()),
            is_trusted: true,
            durability: to.durability,
            pin: Pin::FencingToken(token),
        };
        self.write_copies(to, batch.objects[0], |peer| self.write_batch(peer, &batch, token))
            .await?;
        Ok(batch.objects)
    }

    async fn write_batch(
        &self,
        peer: &Peer,
        batch: &Batch,
        token: FencingToken,
    ) -> Result<(), Failure> {
        if self.is_this_node(peer) {
            return Ok(self.store.write_batch(batch.clone()).await?);
        }
        let (objects, sender) = (batch.objects.clone(), self.spec.peer.clone());
        let request = WriteBatch { objects, durability: batch.durability, token, sender };
        self.write_remote(peer, request, &batch.bytes).await
    }

    /// Sends a request to write and then its bytes, and waits until the peer has stored them.
    async fn write_remote(
        &self,
        peer: &Peer,
        request: impl Variant<Of = Request, Reply = ()>,
        bytes: &[u8],
    ) -> Result<(), Failure> {
        let send = async {
            let mut call = self.dialer.open_to_send(peer, request).await?;
            call.sender.send_bytes(bytes).await?;
            call.next_reply().await?;
            call.end();
            Ok(())
        };
        self.unless_suspected(peer, send).await.map_err(|error| blame(peer, error))
    }

    /// Calls `write` for as many candidates as `to` asks for, and for the next candidate whenever
    /// one fails. It succeeds if any call does. `object` is used only in the log.
    async fn write_copies<'a, F: Future<Output = Result<(), Failure>>>(
        &self,
        to: &'a Destination,
        object: Object,
        write: impl Fn(&'a Peer) -> F,
    ) -> Result<(), Failure> {
        let attempt = |peer: &'a Peer| {
            let (began, writing) = (self.runtime.now(), write(peer));
            async move {
                writing.await.inspect_err(|Failure { error, .. }| {
                    tracing::warn!("a copy of {:?} was not saved: {error}", object.digest);
                    self.suspected.note_failed_write(&peer.name, began);
                })
            }
        };
        let mut candidates = Vec::from_iter(&to.candidates);
        candidates.sort_by_cached_key(|peer| self.suspected.has_timed_out(&peer.name));
        let mut candidates = candidates.into_iter();
        let mut writes: FuturesUnordered<_> =
            candidates.by_ref().take(to.copies.into()).map(&attempt).collect();
        let mut result = Err(Error::no_capacity("no node has room on its disk").into());
        while let Some(written) = writes.next().await {
            if written.is_err() {
                writes.extend(candidates.next().map(&attempt));
            }
            result = result.or(written);
        }
        result
    }
}
