//! Sends an object while it is being made, so that it needs no copy on a disk.

use std::{
    collections::VecDeque,
    mem,
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use object_store::multipart::PartId;
use rotamax_base::Result;

use super::{
    bucket::{Key, MOST_PARTS, PART_BYTES},
    client::ask,
};

const STACK_BYTES: usize = 256 << 10;
/// An object may turn out this many times as large as was expected.
const ROOM_FOR_ERROR: u64 = 8;

/// A new object, whose key no other writer uses. It appears when it is [finished](Self::finish), and never if it
/// is dropped before that.
pub struct Upload {
    key: Key,
    part_bytes: usize,
    /// How many parts may be in memory, with the one that is being filled.
    most_parts: usize,
    filling: Vec<u8>,
    expected_bytes: usize,
    bytes: u64,
    /// The store's name for the upload, from when it needs more than one request.
    id: Option<String>,
    sending: VecDeque<JoinHandle<Result<PartId>>>,
    sent: Vec<PartId>,
}

impl Upload {
    /// Makes no request. It keeps `memory_bytes`, or one part if that is more, unless the object is smaller.
    pub fn new(key: Key, expected_bytes: u64, memory_bytes: u64) -> Self {
        let part_bytes = PART_BYTES.max(ROOM_FOR_ERROR * expected_bytes / MOST_PARTS);
        let (filling, bytes, id, sending, sent) = Default::default();
        let (part_bytes, most_parts) =
            (part_bytes as usize, (memory_bytes / part_bytes).max(1) as usize);
        let expected_bytes = expected_bytes as usize;
        Self { key, part_bytes, most_parts, filling, expected_bytes, bytes, id, sending, sent }
    }

    /// Appends to the object. It waits only if all of its memory is on the way to the store.
    pub fn write(&mut self, mut bytes: &[u8]) -> Result<()> {
        self.bytes += bytes.len() as u64;
        while !bytes.is_empty() {
            if self.filling.len() == self.part_bytes {
                self.send_part()?;
                self.await_parts(self.most_parts - 1)?;
            }
            let room = self.part_bytes - self.filling.len();
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            if self.filling.spare_capacity_mut().len() < now.len() {
                let more = self.expected_bytes.max(self.bytes as usize);
                self.filling.reserve_exact(more.min(room));
            }
            self.filling.extend_from_slice(now);
            bytes = later;
        }
        Ok(())
    }

    /// Makes the object appear. Whoever relies on it should read it back.
    pub fn finish(mut self) -> Result<()> {
        let Some(id) = self.id.clone() else {
            return self.key.put(&mem::take(&mut self.filling).into());
        };
        self.send_part()?;
        self.await_parts(0)?;
        let is_there = || Ok(self.key.file()?.filter(|it| it.len() == self.bytes).map(drop));
        self.key.settle(|| self.key.finish_upload(&id, &self.sent), is_there)?;
        self.id = None;
        Ok(())
    }

    fn send_part(&mut self) -> Result<()> {
        let id = match &self.id {
            Some(id) => id.clone(),
            None => self.id.insert(self.key.begin_upload(|error| error)?).clone(),
        };
        let (bucket, path) = (self.key.bucket.clone(), self.key.path.clone());
        let (number, part) =
            (self.sent.len() + self.sending.len(), Bytes::from(mem::take(&mut self.filling)));
        let send = move || {
            Ok(ask(|| {
                let (store, path, id, part) =
                    (bucket.store(), path.clone(), id.clone(), part.clone());
                async move { store.put_part(&path, &id, number, part.into()).await }
            })?)
        };
        let sender = thread::Builder::new().name("upload".into()).stack_size(STACK_BYTES);
        self.sending.push_back(sender.spawn(send)?);
        Ok(())
    }

    /// Waits until no more than `most` parts are on their way.
    fn await_parts(&mut self, most: usize) -> Result<()> {
        while self.sending.len() > most {
            let oldest = self.sending.pop_front().expect("there is one");
            let part = oldest.join().expect("no sender panicked");
            self.sent.push(part.map_err(|error| self.key.explain(error))?);
        }
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.sending.drain(..).for_each(|sender| drop(sender.join()));
        self.id.take().into_iter().for_each(|id| self.key.abandon(id));
    }
}
