//! What the log and the backups need of a bucket or a shared folder, and the one place where requests to it are
//! given a time limit and repeated.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{ErrorKind, Result};
use rotamax_runtime::{Runtime, async_trait};
use rotamax_sources::ListedPage;

/// The pause before a request is repeated is random. Its limit doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(15)];
/// A request is taken to be lost once it has taken this many times as long as recent ones.
const SLOWNESS_OF_A_LOST_REQUEST: u32 = 3;
/// The time limit grows to at most this many times the least one.
const MOST_STRETCH: u32 = 12;
/// A store may take a request for each name, so they are removed in batches.
const REMOVED_AT_ONCE: usize = 16;

/// Small objects in a few folders. A read or a listing must show every change that has been answered. After an
/// error a change may have been made, or may yet be made at any time.
///
/// Each call makes one attempt, which should be cancelled if its future is dropped. Use it through [`Requests`].
#[async_trait]
pub trait RecordStore: Send + Sync + 'static {
    /// Returns an object, or `None` if there is none of that name.
    async fn read(&self, folder: &str, name: &str) -> Result<Option<Vec<u8>>>;

    /// Returns a page of a folder's objects, and may leave out those up to `after`. `token` is that of the page
    /// before.
    async fn list(&self, folder: &str, after: &str, token: Option<String>) -> Result<ListedPage>;

    /// Makes an object and returns true, unless there is one of that name.
    async fn create(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<bool>;

    /// Makes an object, or replaces it. A store that is full fails with the kind `NoCapacity`.
    async fn write(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<()>;

    /// Removes those of these objects that exist.
    async fn delete(&self, folder: &str, names: Vec<String>) -> Result<()>;
}

/// Makes requests of about one size. Their time limit follows the store's pace, so a slow store is waited for, and
/// only a request that is far slower than the others is given up.
#[derive(Clone)]
pub struct Requests {
    runtime: Arc<dyn Runtime>,
    least_limit: Duration,
    attempts: u32,
    /// How long the slowest of the last few requests took.
    slowest: Arc<Mutex<Duration>>,
}

impl Requests {
    /// Each request is tried this often, and each attempt is given at least `least_limit`.
    pub fn new(runtime: Arc<dyn Runtime>, least_limit: Duration, attempts: u32) -> Self {
        Self { runtime, least_limit, attempts, slowest: Arc::default() }
    }

    /// Returns requests that share what these learn of the store's pace.
    pub(super) fn with_attempts(&self, attempts: u32) -> Self {
        Self { attempts, ..self.clone() }
    }

    /// How long a request may take at present without having been lost.
    pub(super) fn plausible_time(&self) -> Duration {
        (SLOWNESS_OF_A_LOST_REQUEST * *self.slowest.lock().unwrap())
            .min(MOST_STRETCH * self.least_limit)
    }

    /// Makes a request until it succeeds, or the attempts are used up. A refusal is repeated only once.
    pub async fn make<T, F: Future<Output = Result<T>>>(
        &self,
        mut request: impl FnMut() -> F,
    ) -> Result<T> {
        let (mut attempts, [mut pause, longest_pause]) = (0, PAUSES);
        loop {
            let (limit, began) = (self.plausible_time().max(self.least_limit), self.runtime.now());
            let answer = self.runtime.within(limit, request()).await;
            let took = self.runtime.now().saturating_sub(began).min(limit);
            {
                let mut slowest = self.slowest.lock().unwrap();
                *slowest = match answer {
                    Ok(_) => took.max(*slowest / 2),
                    // A request that has run out of time doubles the limit.
                    Err(_) => (2 * took / SLOWNESS_OF_A_LOST_REQUEST).max(*slowest),
                };
            }
            attempts += 1;
            match answer {
                Err(error)
                    if attempts < self.attempts
                        && (attempts == 1 || error.kind == ErrorKind::Unavailable) => {}
                answer => return answer,
            }
            self.runtime.sleep(pause.mul_f64(self.runtime.random_share())).await;
            pause = longest_pause.min(2 * pause);
        }
    }

    /// Returns the names and sizes of a folder's objects that sort after `after`, in order.
    pub(crate) async fn list(
        &self,
        store: &dyn RecordStore,
        folder: &str,
        after: &str,
    ) -> Result<Vec<(String, u64)>> {
        let (mut objects, mut token) = (Vec::new(), None);
        loop {
            let page = self.make(|| store.list(folder, after, token.clone())).await?;
            objects.extend(page.objects.into_iter().filter(|(name, _)| **name > *after));
            token = page.token;
            if token.is_none() {
                objects.sort_unstable();
                return Ok(objects);
            }
        }
    }

    pub(crate) async fn delete(
        &self,
        store: &dyn RecordStore,
        folder: &str,
        names: &[String],
    ) -> Result<()> {
        for batch in names.chunks(REMOVED_AT_ONCE) {
            self.make(|| store.delete(folder, batch.to_vec())).await?;
        }
        Ok(())
    }
}
