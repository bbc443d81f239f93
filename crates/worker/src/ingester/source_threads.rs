//! Reads the users' own files, on threads that nothing else needs.
//!
//! Such a read can hang for ever, as on a lost NFS server, and nothing can stop its thread. So each
//! gets a new thread, whose stack is part of its step's memory. If the step is released first, the
//! thread is *abandoned*, and keeps only the memory that it really uses. A node allows a few of
//! those, and then takes no more steps that read files.
//!
//! A step that is not released, but mostly waits for its file, is *stalled*. It too keeps only the memory
//! that it uses, and tells the leader, which gives the rest to other jobs. When the read returns, the
//! step takes its memory back, or else fails and is run again. So that a slow file is still read to
//! its end, its job's reads may from then on take twice as long before they count as stalled.
//!
//! A parser holds much memory, so it leaves its calls to a [`ReadingThread`]. If its step is released,
//! or one call lasts a whole stall timeout, the parser is cancelled and only that thread is stuck. A
//! step that was not released then waits for the call, and fails so that it is run again.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use rotamax_base::{Error, JobScope, Result};
use rotamax_planner::side_bytes;
use rotamax_runtime::{Runtime, STACK_BYTES};
use rotamax_sources::ReadingThread;
use rotamax_wire::{FencingToken, JobId, Report, Timeouts};

use crate::{
    host::Shared,
    memory::{GrowingPermit, Need},
    reports::Reports,
};

const MOST_ABANDONED: u64 = 16;
/// A read is stalled after this many heartbeats, unless its job is known to have slow files.
const HEARTBEATS_TO_STALL: u32 = 2;
/// A parser is looked at this often in that time, to tell whether it is waiting or computing.
const LOOKS: u32 = 16;
const MOST_SLOW_JOBS: usize = 256;

/// Tells the leader when one step stalls, and when it goes on.
pub(super) struct StallReports {
    pub token: FencingToken,
    pub reports: Reports,
}

impl StallReports {
    fn stalled(&self, held_bytes: u64) {
        self.reports.send(Report::Stalled(self.token, held_bytes));
    }

    fn resumed(&self) {
        self.reports.send(Report::Resumed(self.token));
    }
}

/// Call [`await_turn`](Self::await_turn) when a step begins, and then [`read`](Self::read).
pub(super) struct SourceThreads {
    runtime: Arc<dyn Runtime>,
    timeouts: Timeouts,
    most_abandoned: usize,
    /// The path that each abandoned thread is reading. The thread holds it until it ends.
    abandoned: Mutex<Vec<Weak<str>>>,
    /// For the latest jobs with slow files, the time after which one of their reads is stalled.
    stall_timeouts: Mutex<BTreeMap<Option<JobId>, Duration>>,
}

/// Notes that a thread is abandoned if this is dropped before the thread has ended.
struct Running<'a> {
    threads: &'a SourceThreads,
    path: Weak<str>,
    permit: &'a GrowingPermit,
    reading: Option<&'a Arc<ReadingThread>>,
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if self.path.strong_count() > 0 {
            self.permit.abandon();
            self.reading.inspect(|thread| thread.cancel());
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
            stall_timeouts: Mutex::default(),
        }
    }

    /// Waits while a thread is stuck on this path, or too many are stuck on others. It fails if that
    /// lasts, so that the job's status names the file and the leader tries another node.
    pub async fn await_turn(&self, path: &str, stalls: &StallReports) -> Result<()> {
        if self.obstacle(path).is_none() {
            return Ok(());
        }
        stalls.stalled(0);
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
        stalls.resumed();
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

    /// Runs work that reads what is at `path`, through `reading` if there is such a thread. Whichever
    /// thread is stuck keeps `permit` until it ends.
    pub async fn read<T: Send + 'static>(
        &self,
        path: &str,
        permit: &Arc<GrowingPermit>,
        reading: Option<&Arc<ReadingThread>>,
        stalls: &StallReports,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        permit
            .set(Need::Thread, STACK_BYTES as u64 + reading.map_or(0, |_| ReadingThread::BYTES))?;
        let (held, thread) = ((Arc::<str>::from(path), permit.clone()), reading.cloned());
        let running = Running { threads: self, path: Arc::downgrade(&held.0), permit, reading };
        let mut working = pin!(self.runtime.blocking_apart(move || {
            let output = match &thread {
                Some(thread) => thread.watch(work),
                None => work(),
            };
            let Some(thread) = thread.filter(|it| it.is_cancelled()) else { return Some(output) };
            drop(output);
            held.1.keep_only_thread(ReadingThread::BYTES);
            thread.keep_while_busy(held);
            None
        })?);
        let (given_bytes, timeout, mut held_bytes) = (permit.bytes(), self.stall_timeout(), None);
        let mut last_call = None;
        let output = loop {
            tokio::select! {
                biased;
                output = &mut working => break output,
                has_waited = self.is_waiting_during(timeout, reading) => {
                    if !has_waited && held_bytes.is_none() {
                        continue;
                    }
                }
            }
            permit.shrink_to_needs();
            // A read that is only slow goes on taking memory.
            let bytes = permit.bytes();
            if held_bytes.replace(bytes) != Some(bytes) {
                stalls.stalled(bytes);
            }
            let call = reading.and_then(|thread| thread.current_call());
            if std::mem::replace(&mut last_call, call) == call && call.is_some() {
                reading.inspect(|thread| thread.cancel());
            }
        };
        // The work may have ended just before it was cancelled, but its parser can read no more.
        let Some(output) = output.filter(|_| !reading.is_some_and(|it| it.is_cancelled())) else {
            stalls.stalled(permit.bytes());
            while running.path.strong_count() > 0 {
                self.runtime.sleep(self.timeouts.heartbeat() / 8).await;
            }
            self.raise_stall_timeout(2 * timeout);
            return Err(Error::unavailable(format!(
                "{path} did not answer for a time, so its piece must be read again"
            )));
        };
        if held_bytes.is_some() {
            self.raise_stall_timeout(2 * timeout);
            stalls.resumed();
            self.take_back(permit, given_bytes).await?;
        }
        Ok(output)
    }

    /// Sleeps for `time`, and returns whether the work has spent nearly all of it waiting for its file.
    /// Work without a reading thread does nothing else.
    async fn is_waiting_during(
        &self,
        time: Duration,
        reading: Option<&Arc<ReadingThread>>,
    ) -> bool {
        let Some(reading) = reading else {
            self.runtime.sleep(time).await;
            return true;
        };
        let mut waits = 0;
        for _ in 0..LOOKS {
            self.runtime.sleep(time / LOOKS).await;
            waits += u32::from(reading.is_awaited());
        }
        waits >= LOOKS * 3 / 4
    }

    /// The time after which a read for the current job is stalled.
    fn stall_timeout(&self) -> Duration {
        let raised = self.stall_timeouts.lock().unwrap().get(&JobScope::current().job()).copied();
        raised.unwrap_or(HEARTBEATS_TO_STALL * self.timeouts.heartbeat())
    }

    fn raise_stall_timeout(&self, timeout: Duration) {
        let (job, mut timeouts) = (JobScope::current().job(), self.stall_timeouts.lock().unwrap());
        let timeout = timeouts.remove(&job).unwrap_or_default().max(timeout);
        if timeouts.len() >= MOST_SLOW_JOBS {
            timeouts.pop_first();
        }
        timeouts.insert(job, timeout);
    }

    /// Gets a step that was stalled its memory again. It does not wait long, because whatever has that
    /// memory may be waiting for the rest of the step's.
    async fn take_back(&self, permit: &GrowingPermit, bytes: u64) -> Result<()> {
        let deadline = self.runtime.now() + self.timeouts.failure_timeout;
        while !permit.restore(bytes) {
            if self.runtime.now() >= deadline {
                return Err(Error::unavailable(
                    "a file was slow to answer, and other work has taken its step's memory meanwhile",
                ));
            }
            self.runtime.sleep(self.timeouts.heartbeat() / 8).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::testing::{FakeRuntime, World, spec, token};

    #[test]
    fn abandoned_reads_keep_little_memory_and_only_hold_up_their_own_file_until_they_are_many() {
        World::run(async |world| {
            // Nothing runs this runtime's threads until the test does, so they hang.
            let runtime = Arc::new(FakeRuntime::default());
            let shared =
                Shared::new(spec("a"), Timeouts::default(), runtime.clone(), world.clone());
            let threads = SourceThreads::new(&shared);
            let stalls = StallReports { token: token(1), reports: Reports::channel().0 };
            for number in 0..threads.most_abandoned {
                let path = number.to_string();
                assert_eq!(threads.obstacle(&path), None);
                let permit = GrowingPermit::new(shared.memory.try_permit(150 << 20).unwrap());
                assert!(
                    threads.read(&path, &permit, None, &stalls, || ()).now_or_never().is_none()
                );
                assert_eq!(threads.obstacle(&path), Some(path));
            }
            assert!(threads.obstacle("another").is_some());
            let stack_bytes = (threads.most_abandoned * STACK_BYTES) as u64;
            assert_eq!(shared.memory.abandoned_bytes(), stack_bytes);
            runtime.run_threads();
            assert_eq!((threads.obstacle("0"), shared.memory.abandoned_bytes()), (None, 0));
        });
    }

    #[test]
    fn a_parser_that_computes_for_long_is_not_stalled() {
        World::run(async |world| {
            let (runtime, timeouts) = (Arc::new(FakeRuntime::default()), Timeouts::default());
            let shared = Shared::new(spec("a"), timeouts, runtime.clone(), world.clone());
            let (threads, (reports, mut sent)) = (SourceThreads::new(&shared), Reports::channel());
            let (stalls, reading) = (StallReports { token: token(1), reports }, Arc::default());
            let permit = GrowingPermit::new(shared.memory.try_permit(150 << 20).unwrap());
            let mut read = pin!(threads.read("large", &permit, Some(&reading), &stalls, || 7));
            for _ in 0..10 * LOOKS {
                assert_eq!(read.as_mut().now_or_never(), None);
                runtime.advance(timeouts.heartbeat());
                runtime.end_due_sleeps();
            }
            assert!(sent.try_next().is_none());
            assert_eq!(permit.bytes(), 150 << 20);
        });
    }

    #[test]
    fn a_stalled_read_lends_its_spare_memory_and_a_slow_file_is_given_longer_each_time() {
        World::run(async |world| {
            let (runtime, timeouts) = (Arc::new(FakeRuntime::default()), Timeouts::default());
            let shared = Shared::new(spec("a"), timeouts, runtime.clone(), world.clone());
            let (threads, (reports, mut sent)) = (SourceThreads::new(&shared), Reports::channel());
            let stalls = StallReports { token: token(1), reports };
            let mut timeout = HEARTBEATS_TO_STALL * timeouts.heartbeat();
            for is_given_back in [true, false] {
                let permit = GrowingPermit::new(shared.memory.try_permit(150 << 20).unwrap());
                let mut read = pin!(threads.read("slow", &permit, None, &stalls, || 7));
                let mut poll_after = |time| {
                    runtime.advance(time);
                    runtime.end_due_sleeps();
                    read.as_mut().now_or_never()
                };
                assert_eq!([Duration::ZERO, timeout * 3 / 4].map(&mut poll_after), [None, None]);
                assert!(sent.try_next().is_none() && shared.memory.try_permit(150 << 20).is_none());
                assert_eq!(poll_after(timeout / 4), None);
                let Some(Report::Stalled(_, held_bytes)) = sent.try_next() else { panic!() };
                assert_eq!(held_bytes, STACK_BYTES as u64);
                let lent = shared.memory.try_permit(150 << 20).unwrap();

                runtime.run_threads();
                assert_eq!(poll_after(Duration::ZERO), None, "it went on without its memory");
                assert!(matches!(sent.try_next(), Some(Report::Resumed(_))));
                let _kept = (!is_given_back).then_some(lent);
                let output = poll_after(timeouts.failure_timeout).unwrap();
                assert_eq!(output.ok(), is_given_back.then_some(7));
                assert_eq!(permit.bytes() == 150 << 20, is_given_back);
                timeout *= 2;
            }
        });
    }
}
