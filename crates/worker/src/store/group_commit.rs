//! Writes the small objects of many tasks to one file, as a database's group commit does.
//!
//! Creating a file and waiting for its fsync costs far more than writing a few kilobytes. And the
//! threads that may block are shared by tiles, reads and writes, so if each save took one while it
//! waited, a few dozen saves would leave none for the tiles.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::{NewFile, Runtime};
use rotamax_wire::{Durability, Object, Pin};
use tokio::sync::oneshot;

use super::{
    ObjectStore,
    access::{Reservation, Writer, not_received},
    pages,
};
use crate::cores::Cores;

/// One thread fills a pack while the other waits for the disk.
const WRITING_THREADS: u32 = 2;
/// A pack takes no further batch once it has this much, so that its first batch does not wait long.
const FULL_PACK_BYTES: u64 = 4 << 20;
const FULL_PACK_OBJECTS: usize = 256;

/// Small objects that are stored together or not at all.
#[derive(Clone)]
pub(crate) struct Batch {
    pub objects: Vec<Object>,
    /// The objects' bytes, end to end.
    pub bytes: Arc<Vec<u8>>,
    /// False if the bytes came over the network, and have yet to be checked against their hashes.
    pub is_trusted: bool,
    pub durability: Durability,
    pub pin: Pin,
}

/// Cuts bytes that hold these objects end to end into the objects. Unless they are trusted, each is
/// checked against its hash.
pub(crate) fn split_objects<'a>(
    mut bytes: &'a [u8],
    objects: &[Object],
    is_trusted: bool,
) -> Result<Vec<&'a [u8]>> {
    let take = |object: &Object| {
        let part = bytes.split_off(..object.bytes as usize);
        let is_sound = |part: &&[u8]| is_trusted || Digest::of(part) == object.digest;
        part.filter(is_sound).ok_or_else(|| not_received(object))
    };
    objects.iter().map(take).collect()
}

type Waiter = oneshot::Sender<Result<()>>;

/// The batches that are waiting to be written, and the threads that write them.
pub(super) struct GroupCommit {
    threads: Cores,
    queue: Mutex<VecDeque<(Arc<Batch>, Waiter)>>,
}

impl GroupCommit {
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        Self { threads: Cores::new(runtime, WRITING_THREADS), queue: Mutex::default() }
    }

    /// Takes the first waiting batch of this durability whose task still wants it written.
    fn next(&self, durability: Durability) -> Option<(Arc<Batch>, Waiter)> {
        let mut queue = self.queue.lock().unwrap();
        queue.retain(|(_, waiter)| !waiter.is_closed());
        let place = queue.iter().position(|(batch, _)| batch.durability == durability)?;
        queue.remove(place)
    }

    fn is_waiting(&self, batch: &Arc<Batch>) -> bool {
        self.queue.lock().unwrap().iter().any(|(other, _)| Arc::ptr_eq(other, batch))
    }
}

impl ObjectStore {
    /// Returns once the batch is stored, in one pack with any others that were waiting.
    pub async fn write_batch(self: &Arc<Self>, batch: Batch) -> Result<()> {
        let (store, batch, (waiter, written)) = (self.clone(), Arc::new(batch), oneshot::channel());
        self.group_commit.queue.lock().unwrap().push_back((batch.clone(), waiter));
        // Each batch asks for a thread, but has nothing to do if an earlier thread has written it.
        let take_turn = async {
            let write = move || {
                while store.group_commit.is_waiting(&batch) {
                    store.write_group(batch.durability);
                }
            };
            self.group_commit.threads.run(write).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = written => result.map_err(|_| Error::cancelled("the write was interrupted"))?,
            never = take_turn => never,
        }
    }

    /// Writes waiting batches to one pack, and answers each of them.
    fn write_group(self: &Arc<Self>, durability: Durability) {
        let mut reservation = Reservation::new(self, durability);
        let (mut waiters, mut file) = (Vec::new(), None);
        while reservation.bytes() < FULL_PACK_BYTES
            && reservation.objects() < FULL_PACK_OBJECTS
            && !matches!(file, Some(Err(_)))
            && let Some((batch, waiter)) = self.group_commit.next(durability)
        {
            let contents = split_objects(&batch.bytes, &batch.objects, batch.is_trusted);
            if !self.disk.supports_packs() {
                _ = waiter.send(contents.and_then(|it| self.write_separately(&batch, &it)));
                continue;
            }
            match contents.and_then(|it| reservation.extend(&batch.objects, batch.pin).map(|()| it))
            {
                Ok(contents) => {
                    let pack = file.unwrap_or_else(|| self.disk.create());
                    file = Some(pack.and_then(|pack| append(pack, &contents)));
                    waiters.push(waiter);
                }
                Err(error) => _ = waiter.send(Err(error)),
            }
        }
        if let Some(file) = file {
            let written = file.and_then(|file| reservation.publish(file));
            waiters.into_iter().for_each(|waiter| _ = waiter.send(written.clone()));
        }
    }

    /// Writes each object to a file of its own. This is slow, and is used only on a file system
    /// that cannot hold packs.
    fn write_separately(self: &Arc<Self>, batch: &Batch, contents: &[&[u8]]) -> Result<()> {
        batch.objects.iter().zip(contents).try_for_each(|(&object, bytes)| {
            Writer::create(self, object, batch.durability, batch.pin)?.write_trusted(bytes)
        })
    }
}

/// Appends each object, followed by its checksums, in one write.
fn append(mut pack: Box<dyn NewFile>, contents: &[&[u8]]) -> Result<Box<dyn NewFile>> {
    let with_checksums = |bytes: &&[u8]| bytes.len() + pages::checksum_bytes(bytes.len() as u64);
    let mut joined = Vec::with_capacity(contents.iter().map(with_checksums).sum());
    for bytes in contents {
        joined.extend_from_slice(bytes);
        joined.extend(pages::checksums(bytes));
    }
    pack.append(&joined).map(|()| pack)
}
