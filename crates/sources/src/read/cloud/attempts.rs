//! Requests to a bucket for callers that have time limits and retries of their own.
//!
//! Each is sent once, takes no thread while it waits, and is cancelled when its future is dropped. A crowd of
//! processes therefore leaves no abandoned work in a slow store. Otherwise they are those of [`super::strict`].

use futures::future::try_join_all;
use object_store::{Error as StoreError, GetOptions, ObjectStoreExt, PutOptions};
use rotamax_base::{Error, Result};
use tokio::task::AbortHandle;

use super::{
    answers::SendOnce,
    bucket::Key,
    client::{resolve, spawn},
    failure::{has_code, source_of},
    flaw::Flaw,
    strict::{self, Creation, ListedPage},
};

const INSUFFICIENT_STORAGE: u16 = 507;
/// The codes of Ceph and of MinIO for a bucket that has reached its quota.
const QUOTA_CODES: [&str; 2] = ["QuotaExceeded", "XMinioAdminBucketQuotaExceeded"];

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Runs a request on the S3 runtime for as long as its caller waits.
async fn attempt<T: Send + 'static>(
    request: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let task = spawn(request)?;
    let _abort = AbortOnDrop(task.abort_handle());
    task.await.map_err(Error::unavailable)?
}

/// Returns the object at this address, or `None` if the store says that there is none.
pub async fn read(address: String) -> Result<Option<Vec<u8>>> {
    attempt(async move {
        let (key, mut options) = (Key::new(&address)?, GetOptions::default());
        options.extensions.insert(SendOnce::default());
        strict::get(&key, options).await.map_err(|it| key.explain(strict::doubted(it.into())))
    })
    .await
}

/// Returns one page of the objects under `folder`, which ends in a slash. The store may leave out those up to
/// `after`. `token` is that of the page before.
pub async fn list(folder: String, after: String, token: Option<String>) -> Result<ListedPage> {
    attempt(async move {
        let (_, bucket, prefix) = resolve(&folder)?;
        let mut options = strict::page_options(prefix, &after, token);
        options.extensions.insert(SendOnce::default());
        let page = strict::page(&bucket, prefix, options).await;
        page.map_err(|error| strict::doubted(error.into()).at(&folder))
    })
    .await
}

/// Writes an object in place of any other.
pub async fn write(address: String, bytes: Vec<u8>) -> Result<()> {
    attempt(async move {
        let (key, mut options) = (Key::new(&address)?, PutOptions::default());
        options.extensions.insert(SendOnce::default());
        let answer = key.bucket.store().put_opts(&key.path, bytes.into(), options).await;
        check_room(&key, &answer)?;
        answer.map(drop).map_err(|error| key.explain(strict::doubted(error.into())))
    })
    .await
}

/// Creates an object, unless it exists. An error means that the store has refused.
pub async fn create(address: String, bytes: Vec<u8>) -> Result<Creation> {
    attempt(async move {
        let key = Key::new(&address)?;
        let answer = strict::send_creation(&key, bytes).await;
        check_room(&key, &answer)?;
        strict::sort_creation(&key, answer)
    })
    .await
}

/// Fails with the kind `NoCapacity` if the store has refused a write because it is full.
fn check_room<T>(key: &Key, answer: &object_store::Result<T>) -> Result<()> {
    let is_full = |error| {
        matches!(source_of(error), Some(Flaw::NotRepeated(Some(INSUFFICIENT_STORAGE))))
            || QUOTA_CODES.iter().any(|code| has_code(error, code))
    };
    match answer {
        Err(error) if is_full(error) => Err(key.explain(Error::no_capacity("the bucket is full"))),
        _ => Ok(()),
    }
}

/// Removes those of these objects that exist, all at once. The library repeats a removal while its caller waits.
pub async fn delete(addresses: Vec<String>) -> Result<()> {
    let delete = |address: String| async move {
        let key = Key::new(&address)?;
        match key.bucket.store().delete(&key.path).await {
            Ok(()) | Err(StoreError::NotFound { .. }) => Ok(()),
            Err(error) => Err(key.explain(strict::doubted(error.into()))),
        }
    };
    attempt(try_join_all(addresses.into_iter().map(delete))).await.map(drop)
}
