//! The threads that score rows.
//!
//! Small requests and batches have separate threads, and the batches' threads have a lower priority.
//! So a single row never queues behind a batch, and takes a core from one when all are busy.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::{Duration, Instant},
};

use axum::http::StatusCode;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rotamax_base::{Error, Result};
use tokio::sync::{Semaphore, oneshot};

use crate::{priority, refusal::Refusal};

/// Work that has not started after this long is refused, since its client may have given up.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const MOST_SMALL_REQUESTS: usize = 1024;
const MOST_BATCHES: usize = 64;

/// Some threads, and a bounded queue of work for them.
pub(crate) struct Pool {
    threads: ThreadPool,
    places: Arc<Semaphore>,
}

impl Pool {
    /// Starts the threads for requests of a few rows.
    pub fn for_small_requests(threads: usize) -> Result<Self> {
        let builder = ThreadPoolBuilder::new().thread_name(|_| "small-requests".into());
        Self::new(
            builder.num_threads(threads).start_handler(|_| priority::wake_promptly()),
            MOST_SMALL_REQUESTS,
        )
    }

    /// Starts the threads for all other work.
    pub fn for_batches(threads: usize) -> Result<Self> {
        let builder = ThreadPoolBuilder::new().thread_name(|_| "batches".into());
        Self::new(
            builder.num_threads(threads).start_handler(|_| priority::run_in_background()),
            MOST_BATCHES,
        )
    }

    fn new(builder: ThreadPoolBuilder, places: usize) -> Result<Self> {
        let threads =
            builder.build().map_err(|error| Error::no_capacity(error).at("starting threads"))?;
        Ok(Self { threads, places: Arc::new(Semaphore::new(places)) })
    }

    /// Runs `work` on these threads and waits for it. It takes no place in the queue.
    pub fn install<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.threads.install(work)
    }

    /// Queues `work`, or refuses it at once if the queue is full. A panic fails only this work.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let place = self.places.clone().try_acquire_owned();
        let place = place.map_err(|_| Refusal::overloaded("its queue is full"))?;
        let ((sender, receiver), queued) = (oneshot::channel(), Instant::now());
        self.threads.spawn(move || {
            let result = if queued.elapsed() > LONGEST_WAIT || sender.is_closed() {
                Ok(Err(Refusal::overloaded("the request waited too long")))
            } else {
                catch_unwind(AssertUnwindSafe(work))
            };
            drop(place);
            if let Ok(result) = result {
                let _ = sender.send(result);
            }
        });
        receiver.await.unwrap_or_else(|_| {
            Err(Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, "scoring failed; see the log"))
        })
    }
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test]
    async fn a_panic_fails_one_request_and_frees_its_place() {
        let pool = Pool::new(ThreadPoolBuilder::new().num_threads(1), 1).unwrap();
        let refusal = pool.run::<()>(|| panic!("a bug")).await.unwrap_err();
        assert_eq!(refusal.into_response().status(), StatusCode::INTERNAL_SERVER_ERROR);
        assert_eq!(pool.run(|| Ok(7)).await.unwrap(), 7);
    }
}
