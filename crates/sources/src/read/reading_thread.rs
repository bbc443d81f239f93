//! Keeps a file that hangs from holding its parser's memory.
//!
//! A call to a lost NFS server may never return, and nothing can stop its thread. So a node's parser
//! has a [`ReadingThread`] make those calls. That thread owns only its stack and one buffer. The
//! parser owns all the rest, and its wait for the thread can be cancelled.

use std::{
    cell::RefCell,
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use rotamax_base::{Error, Result};

const STACK_BYTES: usize = 128 << 10;
const BUFFER_BYTES: usize = 256 << 10;

type Call = Box<dyn FnOnce() + Send>;

thread_local! {
    /// See [`ReadingThread::watch`].
    static WATCHER: RefCell<Option<Arc<Progress>>> = const { RefCell::new(None) };
}

/// Runs a wait for a store that needs no [`ReadingThread`], because its requests time out.
pub(super) fn while_waiting<T>(wait: impl FnOnce() -> T) -> T {
    let Some(watcher) = WATCHER.with_borrow(Option::clone) else { return wait() };
    watcher.state().awaits_store = true;
    let (began, output) = (Instant::now(), wait());
    let mut state = watcher.state();
    (state.awaits_store, state.store_wait) = (false, state.store_wait + began.elapsed());
    output
}

/// Fails if the parser on this thread has been cancelled, so that it stops waiting for a store.
pub(super) fn check_not_cancelled() -> Result<()> {
    let is_cancelled = WATCHER.with_borrow(|it| it.iter().any(|it| it.state().is_cancelled));
    if is_cancelled { Err(cancelled()) } else { Ok(()) }
}

fn cancelled() -> Error {
    Error::unavailable("the reading of the file was cancelled")
}

/// Makes one parser's calls to the file system, one at a time. The thread starts with the first
/// call, and ends once this has been dropped and its last call has returned.
#[derive(Default)]
pub struct ReadingThread {
    calls: OnceLock<Result<mpsc::Sender<Call>>>,
    progress: Arc<Progress>,
    buffer: Mutex<Vec<u8>>,
}

#[derive(Default)]
struct Progress {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    begun_calls: u64,
    ended_calls: u64,
    is_cancelled: bool,
    /// See [`while_waiting`].
    awaits_store: bool,
    store_wait: Duration,
    /// See [`ReadingThread::keep_while_busy`].
    kept: Option<Box<dyn Send>>,
}

impl Progress {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panicked")
    }
}

/// Counts a call as ended when it is dropped, so that a panic leaves nobody waiting.
struct Ending(Arc<Progress>);

impl Drop for Ending {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.ended_calls += 1;
        let _kept = state.kept.take();
        drop(state);
        self.0.changed.notify_all();
    }
}

impl ReadingThread {
    /// The memory that the thread holds, even after it has been cancelled.
    pub const BYTES: u64 = (STACK_BYTES + BUFFER_BYTES) as u64;

    /// Returns the number of the call that is under way, if one is.
    pub fn current_call(&self) -> Option<u64> {
        let state = self.progress.state();
        (state.begun_calls > state.ended_calls).then_some(state.begun_calls)
    }

    /// Runs a parser's work on the calling thread, so that [`Self::is_awaited`] sees its waits for S3.
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = WATCHER.replace(Some(self.progress.clone()));
        let output = work();
        WATCHER.set(before);
        output
    }

    /// Whether the parser is waiting for its file now, and not computing.
    pub fn is_awaited(&self) -> bool {
        self.current_call().is_some() || self.progress.state().awaits_store
    }

    /// How long the parser has waited for a store in all.
    pub fn store_wait(&self) -> Duration {
        self.progress.state().store_wait
    }

    /// Makes the call that is under way fail at once, and all later ones.
    pub fn cancel(&self) {
        self.progress.state().is_cancelled = true;
        self.progress.changed.notify_all();
    }

    /// Whether it has been cancelled. Whatever its parser has returned since then means nothing.
    pub fn is_cancelled(&self) -> bool {
        self.progress.state().is_cancelled
    }

    /// Drops `value` once no call is under way, which may be at once or never.
    pub fn keep_while_busy(&self, value: impl Send + 'static) {
        let mut state = self.progress.state();
        if state.begun_calls > state.ended_calls {
            state.kept = Some(Box::new(value));
        }
    }

    /// Has the thread run `call`, and waits until that returns or the thread is cancelled.
    pub(super) fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let calls = self.calls.get_or_init(start).as_ref().map_err(Error::clone)?;
        let mut state = self.progress.state();
        if state.is_cancelled {
            return Err(cancelled());
        }
        state.begun_calls += 1;
        let number = state.begun_calls;
        drop(state);
        let ((answer, answered), ending) = (mpsc::sync_channel(1), Ending(self.progress.clone()));
        let _ = calls.send(Box::new(move || {
            let _ending = ending;
            let _ = answer.send(call());
        }));
        let is_waiting = |state: &mut State| state.ended_calls < number && !state.is_cancelled;
        drop(self.progress.changed.wait_while(self.progress.state(), is_waiting));
        answered.try_recv().map_err(|_| cancelled())
    }

    /// Like [`FileExt::read_at`], through the thread's own buffer.
    pub(super) fn read_at(
        &self,
        file: &Arc<File>,
        out: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        let mut idle_buffer = self.buffer.lock().expect("no thread panicked");
        let (file, mut buffer) = (file.clone(), std::mem::take(&mut *idle_buffer));
        let wanted = out.len().min(BUFFER_BYTES);
        buffer.resize(BUFFER_BYTES, 0);
        let count;
        (count, *idle_buffer) = self
            .run(move || (file.read_at(&mut buffer[..wanted], offset), buffer))
            .map_err(io::Error::other)?;
        count.inspect(|&count| out[..count].copy_from_slice(&idle_buffer[..count]))
    }
}

fn start() -> Result<mpsc::Sender<Call>> {
    let (calls, waiting) = mpsc::channel::<Call>();
    let builder = thread::Builder::new().name("reading".into()).stack_size(STACK_BYTES);
    let started = builder.spawn(move || waiting.into_iter().for_each(|call| call()));
    started.map(|_| calls).map_err(|error| Error::unavailable(error).at("cannot start a thread"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_that_is_cancelled_returns_while_its_call_still_hangs() {
        let (reading, (release, hang)) = (ReadingThread::default(), mpsc::channel::<()>());
        assert_eq!((reading.run(|| 7), reading.current_call()), (Ok(7), None));
        thread::scope(|scope| {
            let caller = scope.spawn(|| reading.run(move || hang.recv()));
            while reading.current_call().is_none() {
                thread::yield_now();
            }
            reading.cancel();
            assert!(caller.join().unwrap().is_err());
        });
        assert!(reading.run(|| 7).is_err() && reading.current_call() == Some(2));

        let (kept, dropped) = mpsc::channel::<()>();
        reading.keep_while_busy(kept);
        assert_eq!(dropped.try_recv(), Err(mpsc::TryRecvError::Empty));
        drop(release);
        assert!(dropped.recv().is_err() && reading.current_call().is_none());
    }
}
