//! Reads objects from the nodes that store them, and pulls from the memory of slice replicas.

use std::{collections::BTreeMap, ops::Range};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Buffer, Digest, Error, Result};
use rotamax_runtime::PIECE_BYTES;
use rotamax_wire::{
    Durability, Failure, FencingToken, Located, NodeName, Object, Peer, Pin, Pull, ReadRanges,
};

use super::{BATCHES_AT_ONCE, PeerClient, batches, blame};
use crate::{
    metrics::Direction,
    store::{Ranges, Traffic, split_objects},
};

/// A read of this much has its pages faulted in on another thread. On a virtual machine that can take
/// over a second for each GB, and the few threads that serve all connections have no time for it.
const LARGE_READ_BYTES: usize = 2 * PIECE_BYTES;

impl PeerClient {
    /// Reads these ranges from one storage node, and returns their bytes end to end.
    pub async fn read_ranges(
        &self,
        storage_node: &Peer,
        ranges: Ranges,
    ) -> Result<Buffer, Failure> {
        let read = match self.is_this_node(storage_node) {
            true => self.store.read_ranges(ranges).await,
            false => {
                self.unless_suspected(storage_node, self.read_remote(storage_node, ranges)).await
            }
        };
        read.map_err(|error| blame(storage_node, error))
    }

    async fn read_remote(&self, storage_node: &Peer, ranges: Ranges) -> Result<Buffer> {
        let length: u64 = ranges.iter().map(|(_, range)| range.end - range.start).sum();
        let mut bytes = match length as usize {
            length @ ..LARGE_READ_BYTES => Buffer::with_any_contents(length),
            length => self.runtime.blocking(move || Buffer::resident(length)).await,
        };
        if let Some(turn) = self.slow.turn_of(storage_node) {
            let read = self.slow.read((storage_node, turn), ReadRanges { ranges }, &mut bytes);
            return Box::pin(read).await.map(|()| bytes);
        }
        let began = self.runtime.now();
        let (mut call, ()) = self.dialer.open(storage_node, ReadRanges { ranges }).await?;
        for piece in bytes.chunks_mut(PIECE_BYTES) {
            let note = |_: &Error| self.slow.note_broken_read(storage_node, began);
            call.next_reply().await.inspect_err(note)?;
            call.receiver.receive_bytes(piece).await.inspect_err(note)?;
        }
        call.end();
        Ok(bytes)
    }

    /// Reads part of an object from the first storage node that has a sound copy. This node is
    /// tried first if it has a copy.
    pub async fn read_part(&self, from: &Located, range: Range<u64>) -> Result<Buffer, Failure> {
        let digest = from.object.digest;
        let here = self.store.find(digest).map(|_| &self.spec.peer);
        let others = from.storage_nodes.iter().filter(|node| !self.is_this_node(node));
        let mut failure = Failure::from(Error::unavailable("no node that is up has a copy"));
        for storage_node in here.into_iter().chain(others) {
            match self.read_ranges(storage_node, vec![(digest, range.clone())]).await {
                Ok(bytes) => return Ok(bytes),
                Err(latest) => failure = latest,
            }
        }
        let error = failure.error.at(format!("cannot read object {digest:?}"));
        Err(Failure { input: Some(Box::new(digest)), error, ..failure })
    }

    /// Reads a whole object, and checks its hash.
    pub async fn fetch(&self, from: &Located) -> Result<Buffer, Failure> {
        let digest = from.object.digest;
        let bytes = self.read_part(from, 0..from.object.bytes).await?;
        let is_small = bytes.len() <= PIECE_BYTES;
        let check = move || (Digest::of(&bytes) == digest).then_some(bytes);
        // As in a batch, so little is hashed on this thread.
        let checked = if is_small { check() } else { self.runtime.blocking(check).await };
        checked.ok_or_else(|| Failure {
            input: Some(Box::new(digest)),
            ..Error::damaged(format!(
                "the bytes that were read for object {digest:?} do not match its hash"
            ))
            .into()
        })
    }

    /// Fetches each of these objects, and returns them in order. Small objects that are on the same
    /// node are read in one request.
    pub async fn fetch_many(&self, objects: &[Located]) -> Result<Vec<Buffer>, Failure> {
        let mut by_storage_node: BTreeMap<Option<&NodeName>, Vec<(usize, &Located)>> =
            BTreeMap::new();
        for (place, object) in objects.iter().enumerate() {
            let storage_node = self.nearest_storage_node(object).map(|it| &it.name);
            by_storage_node.entry(storage_node).or_default().push((place, object));
        }
        let cut =
            |objects| batches(objects, self.batch_bytes(), |it: &(_, &Located)| it.1.object.bytes);
        let batches = by_storage_node.values().flat_map(|objects| cut(objects));
        let reads = Vec::from_iter(batches.map(|batch| self.fetch_batch(batch)));
        let mut read: Vec<(usize, Buffer)> =
            stream::iter(reads).buffer_unordered(BATCHES_AT_ONCE).try_concat().await?;
        read.sort_unstable_by_key(|&(place, _)| place);
        Ok(read.into_iter().map(|(_, bytes)| bytes).collect())
    }

    /// Cuts a list of objects into batches, for a task that has no memory for all of them. A large
    /// object is a batch by itself.
    pub fn batches_of<'a>(&self, objects: &'a [Located]) -> Vec<&'a [Located]> {
        batches(objects, self.batch_bytes(), |it| it.object.bytes)
    }

    /// Returns this node if it has the object, and otherwise the node that the leader prefers.
    fn nearest_storage_node<'a>(&'a self, from: &'a Located) -> Option<&'a Peer> {
        self.store.find(from.object.digest).map(|_| &self.spec.peer).or(from.storage_nodes.first())
    }

    /// Reads objects that have the same nearest storage node. If that fails, each is read by
    /// itself, which tries its other storage nodes and finds out which object is at fault.
    async fn fetch_batch(
        &self,
        batch: &[(usize, &Located)],
    ) -> Result<Vec<(usize, Buffer)>, Failure> {
        let places = batch.iter().map(|&(place, _)| place);
        let mut silent_node = None;
        if let Some(node) = self.nearest_storage_node(batch[0].1).filter(|_| batch.len() > 1) {
            match self.read_together(node, batch.iter().map(|it| it.1.object).collect()).await {
                Ok(buffers) => return Ok(places.zip(buffers).collect()),
                Err(failure) => silent_node = failure.peer,
            }
        }
        let mut buffers = Vec::new();
        for &(_, from) in batch {
            // A storage node that has just failed to answer is asked last.
            let mut from = from.clone();
            from.storage_nodes.sort_by_key(|node| Some(&node.name) == silent_node.as_ref());
            buffers.push(self.fetch(&from).await?);
        }
        Ok(places.zip(buffers).collect())
    }

    async fn read_together(
        &self,
        storage_node: &Peer,
        objects: Vec<Object>,
    ) -> Result<Vec<Buffer>, Failure> {
        let ranges = objects.iter().map(|object| (object.digest, 0..object.bytes)).collect();
        let bytes = self.read_ranges(storage_node, ranges).await?;
        // A batch is small enough to be hashed on this thread.
        Ok(split_objects(&bytes, &objects, false)?.into_iter().map(Buffer::copy_of).collect())
    }

    /// Copies an object to this node's disk. It holds only one piece in memory at a time.
    pub async fn copy_here(
        &self,
        from: &Located,
        durability: Durability,
        token: FencingToken,
    ) -> Result<(), Failure> {
        let (store, Object { digest, bytes }) = (&self.store, from.object);
        let _permit = store.permit(Traffic::PeerWrite).await;
        let mut failure = Failure::from(Error::unavailable(format!(
            "no node that is up has a copy of {digest:?}"
        )));
        for storage_node in &from.storage_nodes {
            let mut writer =
                store.begin_write(from.object, durability, Pin::FencingToken(token)).await?;
            let copy = async {
                let request = ReadRanges { ranges: vec![(digest, 0..bytes)] };
                let (mut call, ()) = self.dialer.open(storage_node, request).await?;
                let mut piece = Vec::new();
                for offset in (0..bytes).step_by(PIECE_BYTES) {
                    call.next_reply().await?;
                    (writer, piece) =
                        store.receive_piece(&mut call, bytes - offset, writer, piece).await?;
                }
                call.end();
                Ok(writer)
            };
            match self.unless_suspected(storage_node, copy).await {
                Ok(writer) => return Ok(self.runtime.blocking(move || writer.finish()).await?),
                Err(error) => failure = blame(storage_node, error),
            }
        }
        Err(failure)
    }

    /// Reads some byte strings from a slice replica's memory.
    pub async fn pull(&self, peer: &Peer, what: Pull) -> Result<Vec<Buffer>, Failure> {
        let transfer = async {
            let (mut call, lengths) = self.dialer.open(peer, what).await?;
            let (began, mut all) = (self.runtime.now(), Vec::new());
            for &length in &lengths {
                if length > self.spec.memory_bytes {
                    return Err(Error::damaged(format!(
                        "the peer offers {length} bytes, which is more than this node's memory"
                    )));
                }
                let mut bytes = Buffer::zeroed(length as usize);
                call.receiver.receive_bytes(&mut bytes).await?;
                all.push(bytes);
            }
            let during = began..self.runtime.now();
            self.counters.count_transfer(Direction::In, lengths.iter().sum(), during);
            call.sender.send(&()).await?;
            call.end();
            Ok(all)
        };
        self.unless_suspected(peer, transfer).await.map_err(|error| blame(peer, error))
    }
}
