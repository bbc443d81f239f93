//! Stands in for a node that has yet to start, which can take minutes if its store is out of service. A scheduler must
//! not take the process for a hung one, and the first process of a container ignores a signal that it does not handle.

use std::net::SocketAddr;

use rotamax_base::Result;
use rotamax_runtime::STACK_BYTES;
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
    task::JoinHandle,
};

use crate::health;

/// Until it is dropped, SIGTERM ends the process with that signal's usual status.
pub struct Starting {
    threads: Option<Runtime>,
    health: Option<JoinHandle<std::convert::Infallible>>,
}

impl Starting {
    /// Also answers probes on `health`, if that is given.
    pub fn begin(health: Option<SocketAddr>) -> Result<Self> {
        let threads = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_stack_size(STACK_BYTES)
            .enable_all()
            .build()?;
        let mut signals = threads.block_on(async { signal(SignalKind::terminate()) })?;
        threads.spawn(async move {
            if signals.recv().await.is_some() {
                // SAFETY: `_exit` takes no pointer.
                unsafe { libc::_exit(128 + libc::SIGTERM) }
            }
        });
        let listener = health.map(|address| threads.block_on(health::bind(address))).transpose()?;
        Ok(Self {
            health: listener.map(|it| threads.spawn(health::serve(it))),
            threads: Some(threads),
        })
    }

    /// Leaves the port to the node.
    pub fn close_port(&mut self) {
        if let Some((threads, task)) = self.threads.as_ref().zip(self.health.take()) {
            task.abort();
            _ = threads.block_on(task);
        }
    }
}

impl Drop for Starting {
    fn drop(&mut self) {
        self.threads.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
