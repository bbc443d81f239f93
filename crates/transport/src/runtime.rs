//! The clock and the threads of a tokio runtime.

use std::{sync::Arc, time::Duration};

use futures::future::{BoxFuture, FutureExt};
use rotamax_base::{Error, Result};
use rotamax_runtime::{Runtime, STACK_BYTES, WorkTime};
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Handle, time::Instant};

/// The real [`Runtime`], which uses tokio and the system's clocks.
pub struct TokioRuntime {
    handle: Handle,
    origin: Instant,
}

impl TokioRuntime {
    /// Uses the tokio runtime that the caller runs on.
    pub fn current() -> Arc<dyn Runtime> {
        Self::on(Handle::current())
    }

    /// Uses the tokio runtime of `handle`, which must have its time and I/O drivers enabled.
    pub fn on(handle: Handle) -> Arc<dyn Runtime> {
        Arc::new(Self { handle, origin: Instant::now() })
    }
}

impl Runtime for TokioRuntime {
    fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    fn unix_time(&self) -> Duration {
        std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _entered = self.handle.enter();
        tokio::time::sleep(duration).boxed()
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.handle.spawn_blocking(work);
    }

    fn run_aside(&self, work: Box<dyn FnOnce() + Send>) {
        let work = std::sync::Arc::new(std::sync::Mutex::new(Some(work)));
        let run = move || {
            work.lock().expect("only one thread runs it").take().into_iter().for_each(|it| it())
        };
        // There may be no memory for another stack.
        if self.spawn_apart(Box::new(run.clone())).is_err() {
            run();
        }
    }

    fn spawn_apart(&self, work: Box<dyn FnOnce() + Send>) -> Result<()> {
        let handle = self.handle.clone();
        let started = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
            let _entered = handle.enter();
            work();
        });
        started.map(drop).map_err(|error| Error::unavailable(error).at("cannot start a thread"))
    }

    fn time_work(&self, work: &mut dyn FnMut()) -> WorkTime {
        let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (began, used_before) = (self.now(), used());
        work();
        WorkTime { processor: used().saturating_sub(used_before), elapsed: self.now() - began }
    }

    fn spin(&self, time: Duration) {
        let began = std::time::Instant::now();
        while began.elapsed() < time {}
    }

    /// The bits come from the system, because the ids of node incarnations and of submissions must
    /// differ between processes, even forked ones.
    fn random(&self) -> u64 {
        getrandom::u64().expect("the system has a source of randomness")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn work_that_runs_aside_does_not_hold_up_its_caller() {
        let tokio = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let ((go, awaited), (done, result)) = (mpsc::channel(), mpsc::channel());
        let work = move || done.send(awaited.recv_timeout(Duration::from_secs(60))).unwrap();
        TokioRuntime::on(tokio.handle().clone()).run_aside(Box::new(work));
        go.send(()).unwrap();
        assert_eq!(result.recv(), Ok(Ok(())));
    }
}
