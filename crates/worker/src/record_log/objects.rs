//! What the log needs of a bucket or a shared folder, and the form of the objects that it keeps there.

use std::{sync::Arc, time::Duration};

use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::{Runtime, async_trait};
use serde::{Serialize, de::DeserializeOwned};

/// The folder of the log's entries.
pub const LOG: &str = "log";
/// The folder of the snapshots and their pages.
pub(super) const SNAPSHOTS: &str = "snapshots";
/// The folder of the leases' heartbeats.
pub(super) const LEASES: &str = "leases";
/// Every folder that a [`RecordStore`] must have.
pub const RECORD_FOLDERS: [&str; 3] = [LOG, SNAPSHOTS, LEASES];

/// Every object begins with this. Then come a value in postcard's form, and the hash of that.
const MARK: &[u8] = b"rotamax record log 1\n";
/// An object has little over a megabyte, so a request that takes this long is taken to be lost.
const REQUEST_TIME: Duration = Duration::from_secs(5);

/// Small objects in the folders [`RECORD_FOLDERS`]. A read or a listing must show every change that has
/// been answered. After an error a change may have been made, or may yet be made at any time.
#[async_trait]
pub trait RecordStore: Send + Sync + 'static {
    /// Returns an object, or `None` if there is none of that name.
    async fn read(&self, folder: &str, name: &str) -> Result<Option<Vec<u8>>>;

    /// Returns the names in a folder that sort after `after`, in order.
    async fn list(&self, folder: &str, after: &str) -> Result<Vec<String>>;

    /// Makes an object and returns true, unless there is one of that name.
    async fn create(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<bool>;

    /// Makes an object, or replaces it.
    async fn write(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<()>;

    /// Removes those of these objects that exist.
    async fn delete(&self, folder: &str, names: Vec<String>) -> Result<()>;
}

/// A [`RecordStore`] that holds checksummed values, and whose requests have a time limit.
#[derive(Clone)]
pub(super) struct Objects {
    pub store: Arc<dyn RecordStore>,
    pub runtime: Arc<dyn Runtime>,
}

impl Objects {
    pub async fn read<T: DeserializeOwned>(&self, folder: &str, name: &str) -> Result<Option<T>> {
        let bytes = self.runtime.within(REQUEST_TIME, self.store.read(folder, name)).await?;
        bytes
            .map(|it| decode(&it).map_err(|error| error.at(format!("{folder}/{name}"))))
            .transpose()
    }

    /// Reads an object that should be there, unless a later snapshot has had it removed.
    pub async fn expect<T: DeserializeOwned>(&self, folder: &str, name: &str) -> Result<T> {
        let missing = || Error::unavailable(format!("the records lack {folder}/{name}"));
        self.read(folder, name).await?.ok_or_else(missing)
    }

    pub async fn list(&self, folder: &str, after: &str) -> Result<Vec<String>> {
        self.runtime.within(REQUEST_TIME, self.store.list(folder, after)).await
    }

    /// Returns the numbers of a folder's numbered objects, from `first` on.
    pub async fn numbers(&self, folder: &str, first: u64) -> Result<Vec<u64>> {
        let names = self.list(folder, &name_of(first.saturating_sub(1))).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    pub async fn create(&self, folder: &str, name: &str, value: &impl Serialize) -> Result<bool> {
        self.runtime.within(REQUEST_TIME, self.store.create(folder, name, encode(value))).await
    }

    pub async fn write(&self, folder: &str, name: &str, value: &impl Serialize) -> Result<()> {
        self.runtime.within(REQUEST_TIME, self.store.write(folder, name, encode(value))).await
    }

    /// A store may take a request for each name, so they go in small batches.
    pub async fn delete(&self, folder: &str, names: &[String]) -> Result<()> {
        for batch in names.chunks(32) {
            self.runtime.within(REQUEST_TIME, self.store.delete(folder, batch.to_vec())).await?;
        }
        Ok(())
    }
}

/// Names sort as their numbers do.
pub(super) fn name_of(number: u64) -> String {
    format!("{number:020}")
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("it is plain data");
    [MARK, &body, &Digest::of(&body).0].concat()
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let foreign = || Error::bad_input("this is damaged, or is not in this release's format");
    let rest = bytes.strip_prefix(MARK).ok_or_else(foreign)?;
    let sound = rest.split_last_chunk().filter(|(body, hash)| Digest::of(body).0 == **hash);
    postcard::from_bytes(sound.ok_or_else(foreign)?.0).map_err(|_| foreign())
}
