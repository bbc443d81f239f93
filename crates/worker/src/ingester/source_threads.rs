//! Reads the users' own files, on threads that nothing else needs.
//!
//! Such a read can hang for ever, as on a lost NFS server, and nothing can stop its thread. So each
//! gets a new thread, whose stack is part of its step's memory. If the step is released first, the
//! thread is *abandoned*, and keeps only the memory that it really uses. A node allows a few of
//! those, and then takes no more steps that read files.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use rotamax_base::{Error, Result};
use rotamax_planner::side_bytes;
use rotamax_runtime::{Runtime, STACK_BYTES};
use rotamax_wire::Timeouts;

use crate::{
    host::Shared,
    memory::{GrowingPermit, Need},
};

const MOST_ABANDONED: u64 = 16;

/// Call [`await_turn`](Self::await_turn) when a step begins, and then [`read`](Self::read).
pub(super) struct SourceThreads {
    runtime: Arc<dyn Runtime>,
    timeouts: Timeouts,
    most_abandoned: usize,
    /// The path that each abandoned thread is reading. The thread holds it until it ends.
    abandoned: Mutex<Vec<Weak<str>>>,
}

/// Notes that a thread is abandoned if this is dropped before the thread has ended.
struct Running<'a> {
    threads: &'a SourceThreads,
    path: Weak<str>,
    permit: &'a GrowingPermit,
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if self.path.strong_count() > 0 {
            self.permit.shrink_to_needs();
            self.threads.abandoned.lock().unwrap().push(self.path.clone());
        }
    }
}

impl SourceThreads {
    pub fn new(shared: &Shared) -> Self {
        // Their stacks may take half of the memory that a slice leaves free.
        let fitting = side_bytes(shared.spec.memory_bytes) / 2 / STACK_BYTES as u64;
        Self {
            runtime: shared.runtime.clone(),
            timeouts: shared.timeouts,
            most_abandoned: fitting.min(MOST_ABANDONED) as usize,
            abandoned: Mutex::default(),
        }
    }

    /// Waits while a thread is stuck on this path, or too many are stuck on others. It fails if that
    /// lasts, so that the job's status names the file and the leader tries another node.
    pub async fn await_turn(&self, path: &str) -> Result<()> {
        let deadline: Duration = self.runtime.now() + self.timeouts.failure_timeout;
        while let Some(stuck) = self.obstacle(path) {
            if self.runtime.now() >= deadline {
                return Err(Error::unavailable(format!(
                    "an earlier reading of {stuck} has not returned; check its file system, or \
                     restart the node"
                )));
            }
            self.runtime.sleep(self.timeouts.heartbeat() / 8).await;
        }
        Ok(())
    }

    fn obstacle(&self, path: &str) -> Option<String> {
        let mut abandoned = self.abandoned.lock().unwrap();
        abandoned.retain(|path| path.strong_count() > 0);
        if abandoned.iter().filter_map(Weak::upgrade).any(|stuck| *stuck == *path) {
            return Some(path.to_owned());
        }
        // The other paths are not named, because they may be other users'.
        (abandoned.len() >= self.most_abandoned).then(|| format!("{} files", abandoned.len()))
    }

    /// Runs work that reads what is at `path`. The thread keeps `permit` until it ends.
    pub async fn read<T: Send + 'static>(
        &self,
        path: &str,
        permit: &Arc<GrowingPermit>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        permit.set(Need::Thread, STACK_BYTES as u64)?;
        let held = (Arc::<str>::from(path), permit.clone());
        let _running = Running { threads: self, path: Arc::downgrade(&held.0), permit };
        Ok(self.runtime.blocking_apart(move || (work(), held).0)?.await)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::testing::{FakeRuntime, World, spec};

    #[test]
    fn abandoned_reads_keep_little_memory_and_only_hold_up_their_own_file_until_they_are_many() {
        World::run(async |world| {
            // Nothing runs this runtime's threads until the test does, so they hang.
            let runtime = Arc::new(FakeRuntime::default());
            let shared =
                Shared::new(spec("a"), Timeouts::default(), runtime.clone(), world.clone());
            let threads = SourceThreads::new(&shared);
            for number in 0..threads.most_abandoned {
                let path = number.to_string();
                assert_eq!(threads.obstacle(&path), None);
                let permit = GrowingPermit::new(shared.memory.try_permit(150 << 20).unwrap());
                assert!(threads.read(&path, &permit, || ()).now_or_never().is_none());
                assert_eq!(threads.obstacle(&path), Some(path));
            }
            assert!(threads.obstacle("another").is_some());
            runtime.run_threads();
            assert_eq!(threads.obstacle("0"), None);
        });
    }
}
