//! A runtime with one thread and a virtual clock.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use rotamax_runtime::Runtime;
use tokio::sync::oneshot;

/// A test that is still waiting after this much virtual time has hung.
const TIME_LIMIT: Duration = Duration::from_secs(3600);

/// Nothing runs until the test calls `block_on` or `run_threads`. Time passes only when every task
/// is waiting.
#[derive(Default)]
pub struct FakeRuntime {
    now: Mutex<Duration>,
    timers: Mutex<BTreeMap<Duration, Vec<oneshot::Sender<()>>>>,
    new_tasks: Mutex<Vec<BoxFuture<'static, ()>>>,
    blocking_work: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
    next_random: AtomicU64,
    is_woken: AtomicBool,
}

impl FakeRuntime {
    /// Runs the blocking work that has been started so far.
    pub fn run_threads(&self) {
        let work = std::mem::take(&mut *self.blocking_work.lock().unwrap());
        work.into_iter().for_each(|work| work());
    }

    /// Moves the clock on, as blocking work that takes this long would.
    pub fn advance(&self, time: Duration) {
        *self.now.lock().unwrap() += time;
    }

    /// Ends the sleeps whose time has come, for a test that does not call `block_on`.
    pub fn end_due_sleeps(&self) {
        self.timers.lock().unwrap().retain(|time, _| *time > self.now());
    }

    /// Runs `test`, and every task that is spawned, until `test` ends.
    pub fn block_on(self: &Arc<Self>, test: impl Future<Output = ()>) {
        let (mut test, mut tasks) = (pin!(test), Vec::new());
        let waker = Waker::from(self.clone());
        let context = &mut Context::from_waker(&waker);
        while test.as_mut().poll(context).is_pending() {
            tasks.append(&mut self.new_tasks.lock().unwrap());
            tasks.retain_mut(|task| task.poll_unpin(context) == Poll::Pending);
            self.run_threads();
            if !self.is_woken.swap(false, Ordering::Relaxed) {
                let timer = self.timers.lock().unwrap().pop_first();
                let (time, _sleepers) =
                    timer.filter(|it| it.0 < TIME_LIMIT).expect("the test hangs");
                self.advance(time.saturating_sub(self.now()));
            }
        }
    }
}

impl Wake for FakeRuntime {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Relaxed);
    }
}

impl Runtime for FakeRuntime {
    fn now(&self) -> Duration {
        *self.now.lock().unwrap()
    }

    /// The sleep ends when its sender is dropped.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (sender, receiver) = oneshot::channel();
        self.timers.lock().unwrap().entry(self.now() + duration).or_default().push(sender);
        receiver.map(drop).boxed()
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.new_tasks.lock().unwrap().push(task);
        self.is_woken.store(true, Ordering::Relaxed);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.blocking_work.lock().unwrap().push(work);
        self.is_woken.store(true, Ordering::Relaxed);
    }

    fn random(&self) -> u64 {
        self.next_random.fetch_add(1000, Ordering::Relaxed) + 1000
    }
}
