//! Reads and saves many small objects a batch at a time.
//!
//! A sparse class block often takes only tens of kilobytes, and an epoch has thousands. Moved one by
//! one, each would cost a request, several changes of thread and two fsyncs, which together take
//! several times as long as its arithmetic. `journal/small-objects.md` has the measurements.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Buffer, Result};
use rotamax_runtime::{PIECE_BYTES, Responder};
use rotamax_wire::{
    Destination, Durability, Failure, FencingToken, Located, NodeName, Object, Peer, Pin,
    WriteBatch,
    limits::{MAX_BATCH_BYTES, MAX_BATCH_OBJECTS},
};

use crate::{
    Node,
    store::{Batch, Traffic, split_objects},
    transfer::blame,
};

/// How many batches one task reads or writes at once.
const BATCHES_AT_ONCE: usize = 6;

/// Cuts items into runs of at most `most_bytes`, or of a single item.
fn batches<T>(mut items: &[T], most_bytes: u64, bytes_of: impl Fn(&T) -> u64) -> Vec<&[T]> {
    let mut batches = Vec::new();
    while !items.is_empty() {
        let mut total = 0;
        let fits = |item: &&T| {
            total += bytes_of(item);
            total <= most_bytes
        };
        let count = items.iter().take(MAX_BATCH_OBJECTS).take_while(fits).count().max(1);
        batches.push(items.split_off(..count).expect("there are that many"));
    }
    batches
}

impl Node {
    /// A batch is held in memory beside its objects, so a node with little memory makes small ones.
    fn batch_bytes(&self) -> u64 {
        (self.spec.memory_bytes / 1024).clamp(PIECE_BYTES as u64 / 2, MAX_BATCH_BYTES)
    }

    /// Reads whole objects, and returns them in order. Those on one node are asked for together.
    pub(crate) async fn fetch_many(&self, objects: &[Located]) -> Result<Vec<Buffer>, Failure> {
        let mut by_storage_node: BTreeMap<Option<&NodeName>, Vec<(usize, &Located)>> =
            BTreeMap::new();
        for (place, object) in objects.iter().enumerate() {
            by_storage_node
                .entry(self.nearest_storage_node(object).map(|it| &it.name))
                .or_default()
                .push((place, object));
        }
        let cut =
            |objects| batches(objects, self.batch_bytes(), |it: &(_, &Located)| it.1.object.bytes);
        let reads = by_storage_node
            .values()
            .flat_map(|objects| cut(objects))
            .map(|it| self.fetch_batch(it));
        let reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(BATCHES_AT_ONCE);
        let mut read: Vec<(usize, Buffer)> = reads.try_concat().await?;
        read.sort_unstable_by_key(|&(place, _)| place);
        Ok(read.into_iter().map(|(_, bytes)| bytes).collect())
    }

    /// This node if it has the object, and otherwise the storage node that the leader prefers.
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
        let mut failed_storage_node = None;
        if let Some(storage_node) =
            self.nearest_storage_node(batch[0].1).filter(|_| batch.len() > 1)
        {
            match self
                .read_together(storage_node, batch.iter().map(|it| it.1.object).collect())
                .await
            {
                Ok(buffers) => return Ok(places.zip(buffers).collect()),
                Err(failure) => failed_storage_node = failure.peer,
            }
        }
        let mut buffers = Vec::new();
        for &(_, from) in batch {
            // A storage node that has just been waited for in vain is asked last.
            let mut from = from.clone();
            from.storage_nodes.sort_by_key(|storage_node| {
                Some(&storage_node.name) == failed_storage_node.as_ref()
            });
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
        let into = Buffer::zeroed(Object::total_bytes(&objects) as usize);
        let (bytes, read) = self.read_ranges(storage_node, ranges, into).await;
        read?;
        // A batch is small enough to be hashed on this thread.
        Ok(split_objects(&bytes, &objects, false)?.into_iter().map(Buffer::copy_of).collect())
    }

    /// Does what [`Node::save`] does for each of these, and returns the objects in order.
    pub(crate) async fn save_many(
        &self,
        contents: &[Arc<Buffer>],
        to: &Destination,
        token: FencingToken,
    ) -> Result<Vec<Object>, Failure> {
        let batches = batches(contents, self.batch_bytes(), |bytes| bytes.len() as u64);
        let save = async |contents: &[Arc<Buffer>]| match contents {
            [only] => Ok(vec![self.save(only.clone(), to, token).await?]),
            _ => {
                let contents = Vec::from_iter(contents.iter().map(|bytes| &bytes[..]));
                self.save_batch(&contents, to, token).await
            }
        };
        let saves = Vec::from_iter(batches.into_iter().map(save));
        stream::iter(saves).buffered(BATCHES_AT_ONCE).try_concat().await
    }

    /// Saves objects that together are small enough to be hashed on this thread.
    pub(crate) async fn save_batch(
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
        self.write_copies(to, batch.objects[0], |peer| self.write_batch_to(peer, &batch, token))
            .await?;
        Ok(batch.objects)
    }

    async fn write_batch_to(
        &self,
        peer: &Peer,
        batch: &Batch,
        token: FencingToken,
    ) -> Result<(), Failure> {
        if peer.name == self.spec.peer.name {
            return Ok(self.store.write_batch(batch.clone()).await?);
        }
        let send = async {
            let (objects, sender) = (batch.objects.clone(), self.spec.peer.clone());
            let request = WriteBatch { objects, durability: batch.durability, token, sender };
            let mut call = self.dialer.open_to_send(&peer.address, request).await?;
            call.sender.send_bytes(&batch.bytes).await?;
            call.next_reply().await?;
            call.end();
            Ok(())
        };
        self.unless_suspected(peer, send).await.map_err(|error| blame(peer, error))
    }

    /// The receiver's side of [`WriteBatch`].
    pub(crate) async fn serve_write_batch(
        &self,
        mut connection: Responder<'_, WriteBatch>,
        objects: Vec<Object>,
        durability: Durability,
        token: FencingToken,
    ) -> Result<()> {
        if let Err(fenced) = self.check_writer(token) {
            return connection.reply(Err(fenced)).await;
        }
        let _turn = connection.keep_waiting(self.store.permit(Traffic::PeerWrite)).await?;
        connection.go_ahead().await?;
        let mut bytes = vec![0; Object::total_bytes(&objects) as usize];
        connection.receiver.receive_bytes(&mut bytes).await?;
        let (bytes, pin) = (Arc::new(bytes), Pin::FencingToken(token));
        let batch = Batch { objects, bytes, is_trusted: false, durability, pin };
        let written = connection.keep_waiting(self.store.write_batch(batch)).await?;
        connection.reply(written).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_within_its_limits_or_has_one_item() {
        let cut = batches(&[4, 5, 2, 30, 1, 9], 10, |&bytes| bytes);
        assert_eq!(cut, [&[4, 5][..], &[2], &[30], &[1, 9]]);
        let lengths =
            batches(&[0; MAX_BATCH_OBJECTS + 1], 10, |&bytes| bytes).into_iter().map(<[u64]>::len);
        assert_eq!(Vec::from_iter(lengths), [MAX_BATCH_OBJECTS, 1]);
    }
}
