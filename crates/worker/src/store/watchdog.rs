//! Notices a disk that has stopped answering, or that answers every read with an error.
//!
//! Such a node would go on sending heartbeats while its copies are of no use, and every save that
//! involves it fails or waits for ever. So it behaves as if it were down: it leaves its session, and
//! turns its peers away, until the disk works again.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::{Disk, NewFile, OpenFile, Runtime};
use rotamax_wire::Timeouts;

/// An operation may take this many failure timeouts, plus the time to move its bytes at
/// [`SLOWEST_BYTES_PER_SECOND`].
const LIMIT_IN_FAILURE_TIMEOUTS: u32 = 5;
const SLOWEST_BYTES_PER_SECOND: f64 = 5e6;

/// Gives each operation on a watched disk a deadline.
pub(crate) struct Watchdog {
    runtime: Arc<dyn Runtime>,
    timeouts: Timeouts,
    /// The deadline and serial number of each operation in progress, and the last serial number.
    deadlines: Mutex<(BTreeSet<(Duration, u64)>, u64)>,
    /// When the probes of the disk began to fail, and the error once that has gone on for too long.
    failing: Mutex<Option<(Duration, Option<Error>)>>,
    /// See [`Self::take_was_full`].
    was_full: AtomicBool,
}

impl Watchdog {
    pub fn new(runtime: Arc<dyn Runtime>, timeouts: Timeouts) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            timeouts,
            deadlines: Mutex::default(),
            failing: Mutex::default(),
            was_full: AtomicBool::new(false),
        })
    }

    /// Wraps a disk, so that its operations are timed.
    pub fn watch(self: &Arc<Self>, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(self.wrap(disk))
    }

    /// Records whether anything on the disk could be read just now.
    pub fn note_probe(&self, result: Result<()>) {
        let (now, mut failing) = (self.runtime.now(), self.failing.lock().unwrap());
        let Err(cause) = result else { return *failing = None };
        let (since, error) = failing.get_or_insert((now, None));
        if error.is_none() && now >= *since + self.timeouts.failure_timeout {
            let problem = Error::unavailable(cause).at("the node's disk cannot be read");
            tracing::error!("{problem}. The node counts as down until it can");
            *error = Some(problem);
        }
    }

    /// Fails while any operation is past its deadline, and while the disk has been unreadable for a
    /// failure timeout.
    pub fn check(&self) -> Result<()> {
        if let Some((_, Some(error))) = &*self.failing.lock().unwrap() {
            return Err(error.clone());
        }
        match self.deadlines.lock().unwrap().0.first() {
            Some(&(deadline, _)) if deadline < self.runtime.now() => {
                Err(Error::unavailable("the node's disk has stopped answering"))
            }
            _ => Ok(()),
        }
    }

    /// Runs `work`, and fails it if the disk hangs or cannot be read.
    pub async fn guard<E: From<Error>>(
        &self,
        work: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let hangs = async {
            loop {
                self.runtime.sleep(self.timeouts.heartbeat()).await;
                self.check()?;
            }
        };
        self.check()?;
        tokio::select! {
            biased;
            result = work => result,
            result = hangs => result,
        }
    }

    /// Whether the file system has refused a write for lack of room since the last call.
    pub fn take_was_full(&self) -> bool {
        self.was_full.swap(false, Ordering::Relaxed)
    }

    fn time_write<T>(&self, bytes: usize, write: impl FnOnce() -> Result<T>) -> Result<T> {
        self.time(bytes, write).inspect_err(|error| {
            self.was_full.fetch_or(error.kind == ErrorKind::NoCapacity, Ordering::Relaxed);
        })
    }

    fn wrap<T>(self: &Arc<Self>, inner: T) -> Watched<T> {
        Watched { inner, watchdog: self.clone(), written_bytes: 0 }
    }

    fn time<T>(&self, bytes: usize, operation: impl FnOnce() -> T) -> T {
        let allowed = self.timeouts.failure_timeout * LIMIT_IN_FAILURE_TIMEOUTS
            + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
        let entry = {
            let (deadlines, count) = &mut *self.deadlines.lock().unwrap();
            *count += 1;
            let entry = (self.runtime.now() + allowed, *count);
            deadlines.insert(entry);
            entry
        };
        let result = operation();
        self.deadlines.lock().unwrap().0.remove(&entry);
        result
    }
}

/// A disk or a file whose operations the watchdog times.
struct Watched<T> {
    inner: T,
    watchdog: Arc<Watchdog>,
    written_bytes: usize,
}

impl Disk for Watched<Arc<dyn Disk>> {
    fn list(&self) -> Result<Vec<(String, u64)>> {
        self.inner.list()
    }

    fn create(&self) -> Result<Box<dyn NewFile>> {
        Ok(Box::new(self.watchdog.wrap(self.watchdog.time_write(0, || self.inner.create())?)))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn OpenFile>> {
        Ok(Arc::new(self.watchdog.wrap(self.watchdog.time(0, || self.inner.open(name))?)))
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.watchdog.time(0, || self.inner.remove(name))
    }

    fn supports_packs(&self) -> bool {
        self.inner.supports_packs()
    }

    fn sync_removals(&self) -> Result<()> {
        self.watchdog.time(0, || self.inner.sync_removals())
    }

    fn punch_holes(&self, name: &str, ranges: &[Range<u64>]) -> Result<()> {
        self.watchdog.time(0, || self.inner.punch_holes(name, ranges))
    }
}

impl NewFile for Watched<Box<dyn NewFile>> {
    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.written_bytes += bytes.len();
        self.watchdog.time_write(self.written_bytes, || self.inner.append(bytes))
    }

    fn append_uncached(&mut self, bytes: &[u8]) -> Result<()> {
        self.written_bytes += bytes.len();
        self.watchdog.time_write(self.written_bytes, || self.inner.append_uncached(bytes))
    }

    fn finish_linked(self: Box<Self>, names: &[String], durable: bool) -> Result<()> {
        let Self { inner, watchdog, written_bytes } = *self;
        watchdog.time_write(written_bytes, || inner.finish_linked(names, durable))
    }
}

impl OpenFile for Watched<Arc<dyn OpenFile>> {
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        self.watchdog.time(into.len(), || self.inner.read_exact_at(offset, into))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::FakeRuntime;

    #[test]
    fn the_disk_counts_as_hung_only_while_an_operation_is_overdue_for_its_size() {
        let (runtime, timeouts) = (Arc::new(FakeRuntime::default()), Timeouts::default());
        let watchdog = Watchdog::new(runtime.clone(), timeouts);
        let slow_operation = || {
            runtime.advance(timeouts.failure_timeout * (LIMIT_IN_FAILURE_TIMEOUTS + 1));
            watchdog.check().is_err()
        };
        assert_eq!([0, 1 << 30].map(|bytes| watchdog.time(bytes, slow_operation)), [true, false]);
        assert_eq!(watchdog.check(), Ok(()));
    }
}
