//! The threads that score rows.
//!
//! Small requests and batches have separate threads, and the batches' threads have a lower priority.
//! So a single row never queues behind a batch, and takes a core from one when all are busy.
//!
//! The queue is kept outside rayon. A thread that waits for a part of a parallel loop runs any of
//! rayon's jobs meanwhile, and if that were another request, its own would be set aside.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use axum::http::StatusCode;
use rayon::ThreadPoolBuilder;
use rotamax_base::{Error, Result};
use tokio::sync::{Semaphore, oneshot};

use crate::{priority, refusal::Refusal};

/// Work that has not started after this long is refused, since its client may have given up.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const MOST_SMALL_REQUESTS: usize = 1024;
const MOST_BATCHES: usize = 64;

type Work = Box<dyn FnOnce() + Send>;

/// Some threads, and a bounded queue of work for them. They end after this has been dropped.
pub(crate) struct Pool {
    queue: mpsc::Sender<Work>,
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
        let start = |builder: ThreadPoolBuilder| {
            builder.build().map_err(|error| Error::no_capacity(error).at("starting threads"))
        };
        let threads = start(builder)?;
        let dispatcher = ThreadPoolBuilder::new().thread_name(|_| "dispatcher".into());
        let dispatcher =
            start(dispatcher.num_threads(1).start_handler(|_| priority::wake_promptly()))?;
        let (queue, waiting) = mpsc::channel::<Work>();
        let waiting = Mutex::new(waiting);
        threads.spawn_broadcast(move |_| {
            // The dispatcher does the waiting, because a thread that waits for another pool goes on
            // helping with the parallel loops of its own. So a lone batch still uses every thread.
            while let Ok(work) = dispatcher.install(|| waiting.lock().unwrap().recv()) {
                work();
            }
        });
        Ok(Self { queue, places: Arc::new(Semaphore::new(places)) })
    }

    /// Runs `work` on these threads and waits for it. It is never refused.
    pub fn install<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = mpsc::channel();
        self.enqueue(move || _ = sender.send(catch_unwind(AssertUnwindSafe(work))));
        receiver.recv().expect("all queued work is run").unwrap_or_else(|it| resume_unwind(it))
    }

    /// `work` must not panic.
    fn enqueue(&self, work: impl FnOnce() + Send + 'static) {
        self.queue.send(Box::new(work)).expect("the threads outlive the queue");
    }

    /// Queues `work`, or refuses it at once if the queue is full. A panic fails only this work.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let place = self.places.clone().try_acquire_owned();
        let place = place.map_err(|_| Refusal::overloaded("its queue is full"))?;
        let ((sender, receiver), queued) = (oneshot::channel(), Instant::now());
        self.enqueue(move || {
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
    use std::{cell::Cell, sync::Barrier};

    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test]
    async fn a_panic_fails_one_request_and_frees_its_place() {
        let pool = Pool::new(ThreadPoolBuilder::new().num_threads(1), 1).unwrap();
        let refusal = pool.run::<()>(|| panic!("a bug")).await.unwrap_err();
        assert_eq!(refusal.into_response().status(), StatusCode::INTERNAL_SERVER_ERROR);
        assert_eq!(pool.run(|| Ok(7)).await.unwrap(), 7);
    }

    #[tokio::test]
    async fn a_request_gets_help_from_idle_threads_and_is_not_set_aside_for_a_later_one() {
        thread_local!(static IS_IN_FIRST: Cell<bool> = const { Cell::new(false) });
        let pool = Pool::for_batches(2).unwrap();
        let (tell_split, is_split) = oneshot::channel();
        let (tell_started, second_has_started) = mpsc::channel();
        let first = pool.run(move || {
            IS_IN_FIRST.set(true);
            let both = &Barrier::new(2);
            // The other thread takes the slow half, which leaves this one with nothing to do.
            let slow_half = move || {
                both.wait();
                tell_split.send(()).unwrap();
                let _ = second_has_started.recv_timeout(Duration::from_millis(500));
            };
            rayon::join(|| both.wait(), slow_half);
            IS_IN_FIRST.set(false);
            Ok(())
        });
        let second = async {
            is_split.await.unwrap();
            let work = move || {
                let _ = tell_started.send(());
                Ok(IS_IN_FIRST.get())
            };
            pool.run(work).await
        };
        let (first, ran_inside_first) = tokio::join!(first, second);
        first.unwrap();
        assert!(!ran_inside_first.unwrap());
    }
}
