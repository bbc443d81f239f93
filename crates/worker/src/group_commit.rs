//! Writes the small objects of many tasks to the disk together, as a database's group commit does.
//!
//! The threads that may block are shared by tiles, reads and writes. If each save took one while it
//! waited for an fsync, a few dozen saves would leave none for the tiles.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use rotamax_base::Result;
use rotamax_host::Runtime;
use rotamax_protocol::limits::MAX_BATCH_OBJECTS;
use tokio::sync::oneshot;

use crate::store::{PreparedBatch, Store};

/// One thread creates files while the other waits for the disk.
const WRITING_THREADS: u32 = 2;

type Prepare = Box<dyn FnOnce(&Arc<Store>) -> Result<PreparedBatch> + Send>;
type Waiter = oneshot::Sender<Result<()>>;

/// A queue of batches, of which each writing thread takes as many as are waiting.
pub(crate) struct GroupCommit {
    runtime: Arc<dyn Runtime>,
    store: Arc<Store>,
    /// A thread takes no further batch once it has this many bytes in memory.
    group_bytes: u64,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    busy_threads: u32,
    waiting: VecDeque<(Prepare, Waiter)>,
}

impl GroupCommit {
    pub fn new(runtime: Arc<dyn Runtime>, store: Arc<Store>, group_bytes: u64) -> Arc<Self> {
        Arc::new(Self { runtime, store, group_bytes, queue: Mutex::default() })
    }

    /// Returns once the batch that `prepare` makes is stored. `prepare` is called on a writing thread
    /// when the batch's turn comes, unless this future has been dropped by then.
    pub async fn write(
        self: &Arc<Self>,
        prepare: impl FnOnce(&Arc<Store>) -> Result<PreparedBatch> + Send + 'static,
    ) -> Result<()> {
        let (waiter, written) = oneshot::channel();
        self.submit(Box::new(prepare), waiter);
        match written.await {
            Ok(result) => result,
            // The work was dropped before it ran, so the process is exiting.
            Err(_) => std::future::pending().await,
        }
    }

    fn submit(self: &Arc<Self>, prepare: Prepare, waiter: Waiter) {
        let mut queue = self.queue.lock().unwrap();
        queue.waiting.push_back((prepare, waiter));
        if queue.busy_threads < WRITING_THREADS {
            queue.busy_threads += 1;
            drop(queue);
            let writer = self.clone();
            self.runtime.spawn_steps(Box::new(move || writer.write_group()));
        }
    }

    /// Writes the batches at the front of the queue. Returns whether this thread should go on.
    fn write_group(&self) -> bool {
        let (mut batches, mut waiters, mut objects, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        while objects < MAX_BATCH_OBJECTS && bytes < self.group_bytes {
            let Some((prepare, waiter)) = self.queue.lock().unwrap().waiting.pop_front() else {
                break;
            };
            if waiter.is_closed() {
                continue;
            }
            match prepare(&self.store) {
                Ok(batch) => {
                    (objects, bytes) = (objects + batch.objects(), bytes + batch.bytes());
                    batches.push(batch);
                    waiters.push(waiter);
                }
                Err(error) => _ = waiter.send(Err(error)),
            }
        }
        if !batches.is_empty() {
            let written = self.store.write_batches(batches);
            waiters.into_iter().for_each(|waiter| _ = waiter.send(written.clone()));
        }
        let mut queue = self.queue.lock().unwrap();
        queue.busy_threads -= u32::from(queue.waiting.is_empty());
        !queue.waiting.is_empty()
    }
}
