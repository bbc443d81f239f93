//! Copies objects to and from a store that outlasts the nodes.
//!
//! An object is stored in parts, so that it never has to be in memory. A part's name has the object's hash and
//! size, so any node may write it at any time, and a listing shows which objects are whole.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::Runtime;
use rotamax_wire::{
    BACKUP_PART_BYTES, Durability, Failure, FencingToken, ListedBackup, Object, Pin,
};

use crate::{
    host::Shared,
    memory::Memory,
    record_log::{RecordStore, Requests},
    store::ObjectStore,
};

/// The folder of a [`RecordStore`] that has the parts.
pub const BACKUP_FOLDER: &str = "backups";
/// A part has a few megabytes, and a whole cluster may send such parts at once.
const LEAST_REQUEST_TIME: Duration = Duration::from_secs(40);
/// These outlast about a minute of errors.
const ATTEMPTS: u32 = 14;

/// Carries out the leader's tasks about backups.
pub(crate) struct Backups {
    remote: Option<Arc<dyn RecordStore>>,
    requests: Requests,
    runtime: Arc<dyn Runtime>,
    memory: Arc<Memory>,
    store: Arc<ObjectStore>,
}

/// The names of an object's parts, each with its offset and its length.
fn parts_of(Object { digest, bytes }: Object) -> impl Iterator<Item = (String, u64, usize)> {
    (0..bytes.div_ceil(BACKUP_PART_BYTES).max(1)).map(move |number| {
        let offset = number * BACKUP_PART_BYTES;
        let length = BACKUP_PART_BYTES.min(bytes - offset) as usize;
        (format!("{digest}-{bytes}-{number}"), offset, length)
    })
}

fn object_named(name: &str) -> Option<Object> {
    let [digest, bytes, _] = Vec::from_iter(name.split('-'))[..] else { return None };
    Some(Object { digest: digest.parse().ok()?, bytes: bytes.parse().ok()? })
}

impl Backups {
    pub fn new(shared: &Shared, store: &Arc<ObjectStore>) -> Self {
        Self {
            remote: shared.machine.backups(),
            requests: Requests::new(shared.runtime.clone(), LEAST_REQUEST_TIME, ATTEMPTS),
            runtime: shared.runtime.clone(),
            memory: shared.memory.clone(),
            store: store.clone(),
        }
    }

    fn remote(&self) -> Result<&dyn RecordStore> {
        self.remote.as_deref().ok_or_else(|| Error::unavailable("this node keeps no backups"))
    }

    /// Sends this node's copy of an object.
    pub async fn back_up(&self, object: Object) -> Result<(), Failure> {
        let _permit = self.memory.permit_patiently(object.backup_memory_bytes()).await?;
        let store = self.store.clone();
        let reader = Arc::new(self.runtime.blocking(move || store.reader(object.digest)).await?);
        for (name, offset, length) in parts_of(object) {
            let reader = reader.clone();
            let read = move || {
                let mut part = vec![0; length];
                reader.read_at(offset, &mut part).map(|()| part)
            };
            let (remote, part) = (self.remote()?, self.runtime.blocking(read).await?);
            let write = self.requests.make(|| remote.write(BACKUP_FOLDER, &name, part.clone()));
            // The leader stops the backups if their store is full.
            write.await.map_err(|error| match error.kind {
                ErrorKind::NoCapacity => error,
                _ => Error::unavailable(error),
            })?;
        }
        Ok(())
    }

    /// Saves an object on this node's disk. Returns false if its backup is missing or damaged.
    pub async fn restore(&self, object: Object, token: FencingToken) -> Result<bool, Failure> {
        let _permit = self.memory.permit_patiently(object.backup_memory_bytes()).await?;
        let mut writer =
            self.store.begin_write(object, Durability::Fsynced, Pin::FencingToken(token)).await?;
        for (name, _, length) in parts_of(object) {
            let remote = self.remote()?;
            let read = self.requests.make(|| remote.read(BACKUP_FOLDER, &name));
            let part = read.await.map_err(Error::unavailable)?;
            let Some(part) = part.filter(|it| it.len() == length) else { return Ok(false) };
            writer = self.store.append(writer, part).await?;
        }
        if !writer.has_the_hash() {
            return Ok(false);
        }
        Ok(self.store.finish_write(writer).await.map(|()| true)?)
    }

    /// Lists the objects of which the store has any part.
    pub async fn list(&self) -> Result<Vec<ListedBackup>> {
        let parts = self.requests.list(self.remote()?, BACKUP_FOLDER, "").await;
        let mut counts = BTreeMap::<Object, u64>::new();
        for object in
            parts.map_err(Error::unavailable)?.iter().filter_map(|(name, _)| object_named(name))
        {
            *counts.entry(object).or_default() += 1;
        }
        let listed = |(object, count): (Object, u64)| ListedBackup {
            object,
            is_whole: count >= object.bytes.div_ceil(BACKUP_PART_BYTES),
        };
        Ok(counts.into_iter().map(listed).collect())
    }

    /// Removes all the parts of these objects.
    pub async fn remove(&self, objects: &[Object]) -> Result<()> {
        let names =
            Vec::from_iter(objects.iter().flat_map(|&object| parts_of(object)).map(|it| it.0));
        self.requests
            .delete(self.remote()?, BACKUP_FOLDER, &names)
            .await
            .map_err(Error::unavailable)
    }
}
