//! The clock, asynchronous tasks and threads.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use futures::future::{AbortHandle, BoxFuture, FutureExt, abortable};
use rotamax_base::{Error, ErrorKind, Failpoint, JobScope, Panic, Result};
use tokio::sync::oneshot;

/// A node's threads get small stacks, because a stack counts in full against `RLIMIT_DATA` even if
/// it is never touched.
pub const STACK_BYTES: usize = 512 << 10;

/// The source of time, concurrency and randomness.
///
/// An implementation supplies the methods of this trait. Callers mostly use the wrappers on `dyn
/// Runtime`: `spawn` for a task, `blocking` for slow work, and `within` for a time limit.
pub trait Runtime: Send + Sync + 'static {
    /// Returns the time on a monotonic clock. Its origin is arbitrary, so the times of two nodes
    /// cannot be compared.
    fn now(&self) -> Duration;

    /// The time since 1970 by this machine's clock. It dates records, and decides when
    /// certificates and old jobs expire. By default it is [`Self::now`], which suits tests.
    fn unix_time(&self) -> Duration {
        self.now()
    }

    /// Returns a future that completes once `duration` has passed.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Starts a task that cannot be cancelled. Callers should prefer `spawn`.
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>);

    /// Runs arithmetic or disk work on a thread where it cannot delay a heartbeat.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// Runs work that may never end on a new thread, which no other work will wait for. Its stack
    /// takes [`STACK_BYTES`].
    fn spawn_apart(&self, work: Box<dyn FnOnce() + Send>) -> Result<()> {
        self.spawn_blocking(work);
        Ok(())
    }

    /// Runs work that is usually brief, and that must neither wait for other work nor delay a heartbeat. By
    /// default it runs at once, which suits a clock that stands still meanwhile.
    fn run_aside(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    /// Calls `step` on a thread for blocking work until it returns false. The simulator lets other
    /// events happen between the steps.
    fn spawn_steps(&self, mut step: Box<dyn FnMut() -> bool + Send>) {
        self.spawn_blocking(Box::new(move || while step() {}));
    }

    /// Calls `work` on this thread, which is one for blocking work, and returns its times. By default
    /// they are not measured, and are zero.
    fn time_work(&self, work: &mut dyn FnMut()) -> WorkTime {
        work();
        WorkTime::default()
    }

    /// Keeps this thread computing for so long. By default it returns at once.
    fn spin(&self, _time: Duration) {}

    /// Returns random bits. In the simulator they follow from the seed.
    fn random(&self) -> u64;

    /// Is called for each panic that is caught. The simulator uses it to fail the test.
    fn note_panic(&self, _panic: &Panic) {}
}

/// How long some work took, and for how much of that its thread had a processor.
#[derive(Clone, Copy, Default)]
pub struct WorkTime {
    /// From its start to its end.
    pub elapsed: Duration,
    /// The processor time of its thread.
    pub processor: Duration,
}

/// A handle to a task, which runs until it ends or the handle is dropped.
#[must_use = "dropping the handle cancels the task"]
pub struct Spawned(AbortHandle);

impl Drop for Spawned {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl dyn Runtime {
    /// Returns a random number that is at least 0, and less than 1.
    pub fn random_share(&self) -> f64 {
        (self.random() % 1000) as f64 / 1000.0
    }

    /// Starts a task that works for the same job as the caller. A panic in it ends the process,
    /// unless the task uses `isolate`.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> Spawned {
        let (job, mut task) = (JobScope::current().job(), Box::pin(task));
        let task = poll_fn(move |context| JobScope::enter(job, || task.as_mut().poll(context)));
        let (task, handle) = abortable(task);
        self.spawn_boxed(task.map(drop).boxed());
        Spawned(handle)
    }

    /// Runs `work` for `job`, and turns a panic in it into an error of the kind `Internal`. That
    /// includes panics in the work that it passes to other threads with `blocking`. Memory that
    /// others have used up is a fault of the node, and gives an error of the kind `Io`.
    pub async fn isolate<T>(&self, job: Option<u64>, work: impl Future<Output = T>) -> Result<T> {
        let mut work = pin!(work);
        poll_fn(|context| match JobScope::catch(job, || work.as_mut().poll(context)) {
            Ok(progress) => progress.map(Ok),
            Err(panic) if panic.is_lack_of_memory() => {
                Poll::Ready(Err(Error::new(ErrorKind::Io, panic.message())))
            }
            Err(panic) => {
                self.note_panic(&panic);
                Poll::Ready(Err(Error::internal(format!(
                    "a bug in rotamax stopped the work ({}). The node is still running, and its \
                     log has the details",
                    panic.message()
                ))))
            }
        })
        .await
    }

    /// Prepares `work` to be run on another thread, in the caller's [`JobScope`]. If it returns a
    /// panic, the code that waited for the work must resume that panic.
    pub fn in_current_scope<T, F: FnOnce() -> T>(
        self: &Arc<Self>,
        work: F,
    ) -> impl FnOnce() -> Result<T, Panic> + use<T, F> {
        let (runtime, scope) = (self.clone(), JobScope::current());
        move || {
            let result = scope.run(|| {
                if Failpoint::FaultyJobs.is_on() {
                    misbehave(scope.job());
                }
                work()
            });
            result.inspect_err(|panic| runtime.note_panic(panic))
        }
    }

    /// Runs `work` on a thread for blocking work, and returns a future of its result. The work
    /// starts at once, and runs to its end even if the future is dropped. If the work panics, so
    /// does the code that awaits it.
    pub fn blocking<T, F>(self: &Arc<Self>, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (work, result) = self.with_result(work);
        self.spawn_blocking(work);
        result
    }

    /// Like `blocking`, on a thread of [`Runtime::spawn_apart`]. It fails if that cannot be started.
    pub fn blocking_apart<T, F>(
        self: &Arc<Self>,
        work: F,
    ) -> Result<impl Future<Output = T> + use<T, F>>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (work, result) = self.with_result(work);
        self.spawn_apart(work).map(|()| result)
    }

    /// Returns what another thread must run to do `work`, and a future of its result.
    fn with_result<T, F>(
        self: &Arc<Self>,
        work: F,
    ) -> (Box<dyn FnOnce() + Send>, impl Future<Output = T> + use<T, F>)
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (done, result) = oneshot::channel::<Result<T, Panic>>();
        let work = self.in_current_scope(work);
        let result = async {
            match result.await {
                Ok(result) => result.unwrap_or_else(|panic| panic.resume()),
                // The work was dropped without being run, so the process is shutting down.
                Err(_) => std::future::pending().await,
            }
        };
        (Box::new(move || drop(done.send(work()))), result)
    }

    /// Runs `work`, but drops it and fails with an `Unavailable` error if it takes longer than
    /// `limit`.
    pub async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            result = work => result,
            () = async { self.sleep(limit).await } => {
                Err(Error::unavailable(format!("no answer within {limit:.1?}")))
            }
        }
    }
}

/// Implements [`Failpoint::FaultyJobs`]: job 1 panics, and job 2 aborts the process by asking for
/// too much memory.
fn misbehave(job: Option<u64>) {
    match job {
        Some(1) => panic!("the failpoint of job 1"),
        Some(2) => drop(std::hint::black_box(Vec::<u8>::with_capacity(1 << 60))),
        _ => {}
    }
}
