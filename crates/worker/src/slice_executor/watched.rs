//! A value whose changes tasks can wait for.
//!
//! Tokio's `watch` channel wakes its receivers in a random order, so the simulator could not replay it.

use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;

/// A value behind a lock.
#[derive(Default)]
pub(super) struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    /// Gives access to the value, for reading or for a change that nobody waits for.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock().unwrap()
    }

    /// Changes the value, and wakes all who are waiting.
    pub fn change<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.lock());
        self.changed.notify_waiters();
        result
    }

    /// Calls `attempt` now and after each change, until it returns something.
    pub async fn until<R>(&self, mut attempt: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = attempt(&mut self.lock()) {
                return result;
            }
            changed.await;
        }
    }
}
