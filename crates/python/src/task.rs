//! Runs long work without the GIL. The work gets threads of its own, and the calling thread stays
//! free to notice Ctrl-C and to draw progress, both of which Python does only on its main thread.

use std::{
    path::Path,
    sync::{
        Mutex,
        mpsc::{self, RecvTimeoutError},
    },
    time::Duration,
};

use pyo3::prelude::*;
pub use rotamax_base::interruption::carry_on;
use rotamax_base::{Error, Result, address::in_bucket, interruption::Interruption};

use crate::exception;

/// How often the calling thread checks for Ctrl-C and draws progress.
const TICK: Duration = Duration::from_millis(50);

/// The state that a piece of work shares with the Python thread that waits for it.
#[derive(Default)]
pub struct Task {
    stopped: Interruption,
    /// What is going on, and the share of it that is done.
    progress: Mutex<Option<(String, f64)>>,
}

impl Task {
    /// Runs `work` in a pool of `threads` threads, or of one for each core if that is 0. Each call
    /// has its own pool, because a shared one would not survive a `fork`.
    pub fn run<T: Send>(
        py: Python,
        threads: usize,
        on_progress: Option<&Py<PyAny>>,
        work: impl FnOnce(&Self) -> Result<T> + Send,
    ) -> PyResult<T> {
        let task = Self::default();
        let stopped = task.stopped.clone();
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(threads)
            .start_handler(move |_| stopped.adopt_this_thread())
            .build()
            .map_err(|error| exception(Error::no_capacity(error).at("starting threads")))?;
        let task = &task;
        py.detach(|| {
            // The scope waits for the work to end, and passes on its panic if it has one.
            pool.in_place_scope(|scope| {
                let (sender, receiver) = mpsc::channel();
                scope.spawn(move |_| drop(sender.send(work(task))));
                let result = task.watch(&receiver, on_progress);
                task.stopped.raise();
                result
            })
        })?
        .map_err(exception)
    }

    fn watch<T>(
        &self,
        result: &mpsc::Receiver<Result<T>>,
        on_progress: Option<&Py<PyAny>>,
    ) -> PyResult<Result<T>> {
        loop {
            let received = result.recv_timeout(TICK);
            let progress = self.progress.lock().expect("no thread panicked").take();
            if let (Some(on_progress), Some(progress)) = (on_progress, progress) {
                Python::attach(|py| on_progress.call1(py, progress).map(drop))?;
            }
            match received {
                Ok(result) => return Ok(result),
                Err(RecvTimeoutError::Timeout) => Python::attach(|py| py.check_signals())?,
                Err(RecvTimeoutError::Disconnected) => {
                    return Ok(Err(Error::cancelled("it panicked")));
                }
            }
        }
    }

    /// Records the progress, which the calling thread shows at its next tick.
    pub fn report(&self, stage: impl Into<String>, share: f64) {
        *self.progress.lock().expect("no thread panicked") = Some((stage.into(), share));
    }

    /// Fails once the caller has stopped waiting. The work should call it often.
    pub fn carry_on(&self) -> Result<()> {
        self.stopped.carry_on()
    }
}

/// Runs brief work on `path` without the GIL. It is a [`Task`] only in a bucket, whose store may keep it waiting.
pub fn on_path<T: Send>(
    py: Python,
    path: &Path,
    work: impl FnOnce(&Path) -> Result<T> + Send,
) -> PyResult<T> {
    match in_bucket(path) {
        Some(_) => Task::run(py, 0, None, |_| work(path)),
        None => py.detach(|| work(path)).map_err(exception),
    }
}
