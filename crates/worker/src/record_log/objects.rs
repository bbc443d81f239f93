//! The form of the objects that the log keeps in its store.

use std::{sync::Arc, time::Duration};

use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::Runtime;
use serde::{Serialize, de::DeserializeOwned};

use super::store::{RecordStore, Requests};

/// The folder of the log's entries.
pub const LOG: &str = "log";
/// The folder of the snapshots and their pages.
pub(super) const SNAPSHOTS: &str = "snapshots";
/// The folder of the leases' heartbeats, and of other signs of life.
pub const LEASES: &str = "leases";
/// Every folder that a [`RecordStore`] must have.
pub const RECORD_FOLDERS: [&str; 3] = [LOG, SNAPSHOTS, LEASES];

/// Every object begins with this. Then come a value in postcard's form, and the hash of that.
const MARK: &[u8] = b"rotamax record log 1\n";
/// An object has little over a megabyte, so in a quick store a request that takes this long has been lost.
const LEAST_REQUEST_TIME: Duration = Duration::from_secs(5);
const ATTEMPTS: u32 = 5;

/// A [`RecordStore`] that holds checksummed values. Whatever the store says may pass, as expired credentials or a
/// full disk do, so its errors have the kind `Unavailable`.
#[derive(Clone)]
pub(super) struct Objects {
    store: Arc<dyn RecordStore>,
    pub runtime: Arc<dyn Runtime>,
    pub requests: Requests,
}

impl Objects {
    pub fn new(store: Arc<dyn RecordStore>, runtime: Arc<dyn Runtime>) -> Self {
        Self {
            store,
            requests: Requests::new(runtime.clone(), LEAST_REQUEST_TIME, ATTEMPTS),
            runtime,
        }
    }

    /// For a caller that tries again by itself, at a pace of its own.
    pub fn with_attempts(&self, attempts: u32) -> Self {
        Self { requests: self.requests.with_attempts(attempts), ..self.clone() }
    }

    async fn read_bytes(&self, folder: &str, name: &str) -> Result<Option<Vec<u8>>> {
        self.requests.make(|| self.store.read(folder, name)).await.map_err(Error::unavailable)
    }

    pub async fn read<T: DeserializeOwned>(&self, folder: &str, name: &str) -> Result<Option<T>> {
        let bytes = self.read_bytes(folder, name).await?;
        bytes
            .map(|it| decode(&it).map_err(|error| error.at(format!("{folder}/{name}"))))
            .transpose()
    }

    /// Reads an object that should be there, unless a later snapshot has had it removed.
    pub async fn expect<T: DeserializeOwned>(&self, folder: &str, name: &str) -> Result<T> {
        let missing = || Error::unavailable(format!("the records lack {folder}/{name}"));
        self.read(folder, name).await?.ok_or_else(missing)
    }

    /// Returns the names and sizes of a folder's objects that sort after `after`, in order.
    pub async fn list(&self, folder: &str, after: &str) -> Result<Vec<(String, u64)>> {
        self.requests.list(&*self.store, folder, after).await.map_err(Error::unavailable)
    }

    /// Returns the numbers and sizes of a folder's numbered objects, from `first` on.
    pub async fn sizes(&self, folder: &str, first: u64) -> Result<Vec<(u64, u64)>> {
        let objects = self.list(folder, &name_of(first.saturating_sub(1))).await?;
        Ok(objects.iter().filter_map(|(name, bytes)| Some((name.parse().ok()?, *bytes))).collect())
    }

    pub async fn numbers(&self, folder: &str, first: u64) -> Result<Vec<u64>> {
        Ok(self.sizes(folder, first).await?.into_iter().map(|(number, _)| number).collect())
    }

    /// Returns whether this call has made the object. If it returns false, it never will.
    pub async fn create(&self, folder: &str, name: &str, value: &impl Serialize) -> Result<bool> {
        let mut attempts = 0;
        let create = || {
            attempts += 1;
            self.store.create(folder, name, encode(value))
        };
        let is_made = self.requests.make(create).await.map_err(Error::unavailable)?;
        if is_made || attempts == 1 {
            return Ok(is_made);
        }
        // An earlier attempt may have made it. Even if it has other bytes, it may have been removed and made again.
        match self.read_bytes(folder, name).await? {
            Some(found) if found == encode(value) => Ok(true),
            _ => {
                Err(Error::unavailable(format!("it is not known who first wrote {folder}/{name}")))
            }
        }
    }

    pub async fn write(&self, folder: &str, name: &str, value: &impl Serialize) -> Result<()> {
        let write = || self.store.write(folder, name, encode(value));
        self.requests.make(write).await.map_err(Error::unavailable)
    }

    pub async fn delete(&self, folder: &str, names: &[String]) -> Result<()> {
        self.requests.delete(&*self.store, folder, names).await.map_err(Error::unavailable)
    }
}

/// Names sort as their numbers do.
pub(super) fn name_of(number: u64) -> String {
    format!("{number:020}")
}

/// It takes no more memory than the result.
fn encode(value: &impl Serialize) -> Vec<u8> {
    let body_bytes = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let mut bytes =
        vec![0; MARK.len() + body_bytes.expect("it is plain data") + size_of::<Digest>()];
    let (mark, rest) = bytes.split_at_mut(MARK.len());
    let (body, hash) = rest.split_last_chunk_mut().expect("it has room for the hash");
    mark.copy_from_slice(MARK);
    *hash = Digest::of(postcard::to_slice(value, body).expect("it has been measured")).0;
    bytes
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let foreign = || Error::bad_input("this is damaged, or is not in this release's format");
    let rest = bytes.strip_prefix(MARK).ok_or_else(foreign)?;
    let sound = rest.split_last_chunk().filter(|(body, hash)| Digest::of(body).0 == **hash);
    postcard::from_bytes(sound.ok_or_else(foreign)?.0).map_err(|_| foreign())
}
