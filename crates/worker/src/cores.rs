//! A fixed number of threads that share a queue of work, such as stages.
//!
//! A thread that ends one piece of work starts the next itself. Waking another thread for each
//! would put the work on whatever processor the system picks, which is often a busy one.
//! `journal/retrain.md` has the measurements.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use rotamax_runtime::Runtime;
use tokio::sync::oneshot;

type Work = Box<dyn FnOnce() + Send>;

/// Runs work on at most a given number of the runtime's blocking threads at once.
pub(crate) struct Cores {
    runtime: Arc<dyn Runtime>,
    queue: Arc<Mutex<Queue>>,
}

struct Queue {
    idle_threads: u32,
    /// The work that waits for a thread, with its priority. The highest priority comes first.
    waiting: VecDeque<(u64, Work)>,
}

impl Queue {
    /// Takes the next piece of work, or counts the calling thread as idle if there is none.
    fn next_or_idle(&mut self) -> Option<Work> {
        self.idle_threads += u32::from(self.waiting.is_empty());
        self.waiting.pop_front().map(|(_, work)| work)
    }
}

impl Cores {
    pub fn new(runtime: Arc<dyn Runtime>, threads: u32) -> Self {
        let queue = Queue { idle_threads: threads, waiting: VecDeque::new() };
        Self { runtime, queue: Arc::new(Mutex::new(queue)) }
    }

    /// Runs `work` after all the work that is already waiting. If the future is dropped before a
    /// thread is free, the work is never begun.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_with_priority(0, work).await
    }

    /// Does what [`run`](Self::run) does, but goes ahead of waiting work that has a lower priority.
    pub async fn run_with_priority<T: Send + 'static>(
        &self,
        priority: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        let work = self.runtime.in_current_scope(work);
        self.submit(
            priority,
            Box::new(move || {
                if !done.is_closed() {
                    let _ = done.send(work());
                }
            }),
        );
        match result.await {
            Ok(result) => result.unwrap_or_else(|panic| panic.resume()),
            // The runtime has dropped the work without running it, so the process is exiting.
            Err(_) => std::future::pending().await,
        }
    }

    /// Drops the work that has no thread yet. Its futures will never complete.
    pub fn drop_waiting_work(&self) {
        let waiting = std::mem::take(&mut self.queue.lock().unwrap().waiting);
        drop(waiting);
    }

    fn submit(&self, priority: u64, work: Work) {
        let mut queue = self.queue.lock().unwrap();
        if queue.idle_threads == 0 {
            let place = queue.waiting.partition_point(|(other, _)| *other >= priority);
            return queue.waiting.insert(place, (priority, work));
        }
        queue.idle_threads -= 1;
        drop(queue);
        let (queue, mut next) = (self.queue.clone(), Some(work));
        self.runtime.spawn_steps(Box::new(move || {
            next.take().expect("there was more to do")();
            next = queue.lock().unwrap().next_or_idle();
            next.is_some()
        }));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::testing::FakeRuntime;

    #[test]
    fn waiting_work_runs_by_priority_and_then_in_order_unless_it_is_dropped() {
        let (runtime, order) =
            (Arc::new(FakeRuntime::default()), Arc::new(Mutex::new(String::new())));
        let cores = Cores::new(runtime.clone(), 1);
        let submit = |(name, priority)| {
            let order = order.clone();
            let mut work = Box::pin(
                cores.run_with_priority(priority, move || order.lock().unwrap().push(name)),
            );
            assert!((&mut work).now_or_never().is_none());
            work
        };
        let mut waiting = Vec::from([('a', 0), ('b', 0), ('c', 1), ('d', 0), ('e', 2)].map(submit));
        waiting.pop();
        runtime.run_threads();
        assert_eq!(*order.lock().unwrap(), "acbd");
    }
}
