//! Shows from outside that a thread hangs in a file system. A call to one has no time limit, and cannot be cancelled.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use rotamax_model::bytes_moved;

use crate::decisions::Silence;

#[derive(Clone, Default)]
pub(crate) struct Watchdog(Arc<Mutex<Option<(Instant, Silence)>>>);

impl Watchdog {
    /// Runs `work`, which counts as hung whenever no byte of a model has moved for longer than `limit`.
    pub fn watch<T>(&self, limit: Duration, work: impl FnOnce() -> T) -> T {
        *self.0.lock().unwrap() = Some((Instant::now(), Silence::new(Duration::ZERO, limit)));
        let result = work();
        *self.0.lock().unwrap() = None;
        result
    }

    pub fn is_hung(&self) -> bool {
        let mut watched = self.0.lock().unwrap();
        watched.as_mut().is_some_and(|(began, it)| it.is_too_long(began.elapsed(), bytes_moved()))
    }
}
