//! The threads that run tiles.
//!
//! A thread that ends one stage starts the next itself. Waking another for each would put it on
//! whatever processor the system picks, often a busy one. See journal/retrain.md.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use rotamax_runtime::Runtime;
use tokio::sync::oneshot;

type Work = Box<dyn FnOnce() + Send>;

pub(crate) struct Cores {
    runtime: Arc<dyn Runtime>,
    queue: Arc<Mutex<Queue>>,
}

struct Queue {
    idle_threads: u32,
    /// With the highest priority first.
    waiting: VecDeque<(u64, Work)>,
}

impl Queue {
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

    /// First come, first served. Work whose future is dropped before its turn is never begun.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_with_priority(0, work).await
    }

    /// The same, ahead of all waiting work that has a lower priority.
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
            // The work was dropped unrun, so the process is on its way out.
            Err(_) => std::future::pending().await,
        }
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
