//! Time, tasks and threads.

use std::time::Duration;

use futures::future::{AbortHandle, BoxFuture, FutureExt, abortable};
use rotamax_base::{Error, Result};
use tokio::sync::oneshot;

pub trait Runtime: Send + Sync + 'static {
    /// Monotonic, from an arbitrary origin. Nothing compares the clocks of two nodes.
    fn now(&self) -> Duration;

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>);

    /// Runs arithmetic or disk work on a thread where it cannot delay a heartbeat.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// Calls `step` on one such thread until it returns false.
    fn spawn_steps(&self, mut step: Box<dyn FnMut() -> bool + Send>) {
        self.spawn_blocking(Box::new(move || while step() {}));
    }

    fn random(&self) -> u64;
}

/// A task that runs until it ends or this handle is dropped.
#[must_use = "dropping the handle cancels the task"]
pub struct Spawned(AbortHandle);

impl Drop for Spawned {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl dyn Runtime {
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> Spawned {
        let (task, handle) = abortable(task);
        self.spawn_boxed(task.map(drop).boxed());
        Spawned(handle)
    }

    /// The work starts at once, and runs to its end even if the future is dropped.
    pub fn blocking<T, F>(&self, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        self.spawn_blocking(Box::new(move || drop(done.send(work()))));
        async {
            match result.await {
                Ok(value) => value,
                // The work was dropped unrun, so the process is on its way out.
                Err(_) => std::future::pending().await,
            }
        }
    }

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
