//! Simulated time, and processes that can be paused and killed.
//!
//! Ready tasks run in a random order, as they might on many threads. Time moves only when none is
//! ready.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::future::{BoxFuture, Either, LocalBoxFuture, select};
use rotamax_runtime::{Runtime, WorkTime};
use slab::Slab;

use crate::{random, trace};

/// A run that takes this many steps without time passing is in a loop that never waits.
const MOST_STEPS_AT_ONCE: u32 = 5_000_000;

/// One run of a node's program, from its start to its crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process(usize);

#[derive(Default)]
struct ProcessState {
    name: String,
    dead: bool,
    pauses: u32,
    parked: Vec<Arc<Signal>>,
    /// How fast its clock runs, and what it read at time zero.
    clock_rate: f64,
    clock_origin: Duration,
    /// How many seconds its wall clock is ahead.
    clock_error: i64,
    longest_work: Duration,
    /// How many others share each of its processors.
    rivals: u32,
    /// The total time for which it has had some blocking work, and when the last of that ends.
    busy: Duration,
    busy_until: Duration,
}

struct Task {
    /// Absent while it is being polled.
    future: Option<LocalBoxFuture<'static, ()>>,
    signal: Arc<Signal>,
}

struct Signal {
    slot: usize,
    process: Process,
    /// This stays set once the task has ended, so that a late wake does nothing.
    queued: AtomicBool,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        if !self.queued.swap(true, Relaxed) {
            with(|executor| match self.process {
                Process::WORLD => executor.urgent.push_back(self),
                _ => executor.ready.push(self),
            });
        }
    }
}

#[derive(Default)]
struct Executor {
    now: Duration,
    processes: Vec<ProcessState>,
    tasks: Slab<Task>,
    /// The ready tasks of [`Process::WORLD`]. They run first, so that a fault lands exactly at its
    /// trigger.
    urgent: VecDeque<Arc<Signal>>,
    ready: Vec<Arc<Signal>>,
    timers: BTreeMap<(Duration, u64), Waker>,
    timers_made: u64,
    /// Timers fire on multiples of this.
    tick_nanos: u64,
    running: usize,
    /// When the blocking work that is now running is taken to have begun.
    work_began: Option<Duration>,
    /// How long it is taken to have needed.
    work_time: WorkTime,
    test_is_over: bool,
}

thread_local! {
    static EXECUTOR: RefCell<Executor> = RefCell::default();
}

/// Borrows the executor. `work` must not wake or drop a task, because that would borrow it again.
fn with<T>(work: impl FnOnce(&mut Executor) -> T) -> T {
    EXECUTOR.with_borrow_mut(work)
}

impl Executor {
    fn next_ready(&mut self) -> Option<(Arc<Signal>, LocalBoxFuture<'static, ()>)> {
        loop {
            let signal = match self.urgent.pop_front() {
                Some(signal) => signal,
                None if self.ready.is_empty() => return None,
                None => self.ready.swap_remove(random::below(self.ready.len())),
            };
            let state = &mut self.processes[signal.process.0];
            let task = self.tasks.get_mut(signal.slot);
            match task.filter(|task| Arc::ptr_eq(&task.signal, &signal)) {
                None => {}
                Some(_) if state.pauses > 0 => state.parked.push(signal),
                Some(task) => {
                    self.running = signal.process.0;
                    return Some((signal, task.future.take().expect("one task runs at a time")));
                }
            }
        }
    }
}

/// Runs until `test` ends or a promise is broken. Returns the simulated time that took.
pub fn run(test: impl Future<Output = ()> + 'static) -> Duration {
    EXECUTOR.take();
    Process::new("world".to_owned(), 1.0, Duration::from_millis(1));
    Process::WORLD.spawn(async {
        test.await;
        with(|executor| executor.test_is_over = true);
    });
    if let Err(panic) = catch_unwind(AssertUnwindSafe(step_to_the_end)) {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied());
        trace::violate(format_args!("panic: {}", text.unwrap_or("with no message")));
        // The tasks are leaked, because their destructors might meet a poisoned lock.
        std::mem::forget(with(|executor| std::mem::take(&mut executor.tasks)));
    }
    while with(|executor| !executor.tasks.is_empty()) {
        drop(with(|executor| std::mem::take(&mut executor.tasks)));
    }
    now()
}

fn step_to_the_end() {
    let mut steps_at_once = 0;
    while !with(|executor| executor.test_is_over) && !trace::is_violated() {
        steps_at_once += 1;
        trace::require!(steps_at_once < MOST_STEPS_AT_ONCE, "{} is spinning", running_name());
        if let Some((signal, future)) = with(Executor::next_ready) {
            poll(signal, future);
        } else if let Some(((at, _), waker)) = with(|executor| executor.timers.pop_first()) {
            if with(|executor| std::mem::replace(&mut executor.now, at)) < at {
                steps_at_once = 0;
            }
            waker.wake();
        } else {
            trace::violate("nothing is left to run");
        }
    }
}

fn poll(signal: Arc<Signal>, mut future: LocalBoxFuture<'static, ()>) {
    signal.queued.store(false, Relaxed);
    let slot = signal.slot;
    match future.as_mut().poll(&mut Context::from_waker(&Waker::from(signal))) {
        Poll::Pending => with(|executor| executor.tasks[slot].future = Some(future)),
        Poll::Ready(()) => {
            with(|executor| executor.tasks.remove(slot).signal.queued.store(true, Relaxed))
        }
    }
}

/// Returns the simulated time since the run began.
pub fn now() -> Duration {
    with(|executor| executor.now)
}

/// Makes timers fire only on multiples of `tick`.
///
/// Steps take no simulated time, so without a tick a leader would wake for each report alone. A
/// real leader finds many reports waiting, and more of them in a larger cluster.
pub fn set_tick(tick: Duration) {
    with(|executor| executor.tick_nanos = tick.as_nanos() as u64);
}

/// Returns, for each process that has run so far, how long it has had arithmetic or disk work.
pub fn busy_times() -> Vec<Duration> {
    with(|executor| executor.processes.iter().map(|state| state.busy).collect())
}

pub fn tasks() -> usize {
    with(|executor| executor.tasks.len())
}

pub fn running_name() -> String {
    with(|executor| executor.processes.get(executor.running).map(|state| state.name.clone()))
        .unwrap_or_default()
}

/// Waits for this much simulated time.
pub fn sleep(duration: Duration) -> Sleep {
    Sleep::until(now() + duration)
}

/// Runs `work`, and gives up with `None` if it takes longer than `limit`.
pub async fn within<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    match select(std::pin::pin!(work), sleep(limit)).await {
        Either::Left((value, _)) => Some(value),
        Either::Right(_) => None,
    }
}

pub struct Sleep {
    until: Duration,
    timer: Option<u64>,
}

impl Sleep {
    pub fn until(until: Duration) -> Self {
        let tick = with(|executor| executor.tick_nanos).max(1);
        let until = Duration::from_nanos((until.as_nanos() as u64).next_multiple_of(tick));
        Self { until, timer: None }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        with(|executor| {
            if executor.now >= self.until {
                return Poll::Ready(());
            }
            executor.timers_made += 1;
            let timer = *self.timer.get_or_insert(executor.timers_made);
            executor.timers.insert((self.until, timer), context.waker().clone());
            Poll::Pending
        })
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(timer) = self.timer {
            with(|executor| executor.timers.remove(&(self.until, timer)));
        }
    }
}

impl Process {
    pub fn set_clock_error(self, seconds: i64) {
        with(|executor| executor.processes[self.0].clock_error = seconds);
    }

    /// The process that runs etcd, the users and the faults. It never fails.
    pub const WORLD: Self = Self(0);

    pub fn new(name: String, clock_rate: f64, longest_work: Duration) -> Self {
        let clock_origin = random::up_to_seconds(100);
        with(|executor| {
            let state = ProcessState {
                name,
                clock_rate,
                clock_error: 0,
                clock_origin,
                longest_work,
                ..ProcessState::default()
            };
            executor.processes.push(state);
            Self(executor.processes.len() - 1)
        })
    }

    pub fn spawn(self, future: impl Future<Output = ()> + 'static) {
        if with(|executor| executor.processes[self.0].dead) {
            return;
        }
        let signal = with(|executor| {
            let entry = executor.tasks.vacant_entry();
            let signal =
                Arc::new(Signal { slot: entry.key(), process: self, queued: false.into() });
            entry.insert(Task { future: Some(Box::pin(future)), signal: signal.clone() });
            signal
        });
        signal.wake();
    }

    pub fn kill(self) {
        let doomed: Vec<Task> = with(|executor| {
            executor.processes[self.0].dead = true;
            let tasks = executor.tasks.iter().filter(|(_, task)| task.signal.process == self);
            let slots: Vec<usize> = tasks.map(|(slot, _)| slot).collect();
            slots.into_iter().map(|slot| executor.tasks.remove(slot)).collect()
        });
        drop(doomed);
    }

    /// Stops the process's tasks, but not its clock. It takes one `resume` to undo each `pause`.
    pub fn pause(self) {
        with(|executor| executor.processes[self.0].pauses += 1);
    }

    /// Has this many others share each of its processors, for the work that it begins from now on.
    pub fn set_rivals(self, rivals: u32) {
        with(|executor| executor.processes[self.0].rivals = rivals);
    }

    /// Draws the times of a piece of blocking work.
    fn draw_work_time(self) -> WorkTime {
        let (longest, rivals) = with(|executor| {
            let state = &executor.processes[self.0];
            (state.longest_work, state.rivals)
        });
        let processor = random::up_to(longest);
        WorkTime { processor, elapsed: processor * (1 + rivals) }
    }

    /// Notes that a piece of blocking work begins now. Time in which several run counts once.
    fn add_busy_time(self, needed: Duration) {
        with(|executor| {
            let (now, state) = (executor.now, &mut executor.processes[self.0]);
            state.busy += (now + needed).saturating_sub(state.busy_until.max(now));
            state.busy_until = state.busy_until.max(now + needed);
        });
    }

    pub fn resume(self) {
        with(|executor| {
            let state = &mut executor.processes[self.0];
            state.pauses = state.pauses.saturating_sub(1);
            executor.ready.append(&mut state.parked);
        });
    }
}

impl Runtime for Process {
    fn now(&self) -> Duration {
        with(|executor| {
            let (time, state) = (executor.work_began.take(), &executor.processes[self.0]);
            let nanos = time.unwrap_or(executor.now).as_nanos() as u64 as f64 * state.clock_rate;
            state.clock_origin + Duration::from_nanos(nanos as u64)
        })
    }

    fn unix_time(&self) -> Duration {
        const BEGINNING: u64 = 1_000_000_000;
        let error = with(|executor| executor.processes[self.0].clock_error);
        Duration::from_secs(BEGINNING.saturating_add_signed(error)) + now()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let rate = with(|executor| executor.processes[self.0].clock_rate);
        Box::pin(sleep(Duration::from_nanos((duration.as_secs_f64() * 1e9 / rate) as u64 + 2)))
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// Runs the work in an instant, at the end of the time that it is taken to need. The first time
    /// that the work reads the clock, it sees the start of that time, so it can measure the node's
    /// throughput.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let mut work = Some(work);
        self.spawn_steps(Box::new(move || {
            work.take().expect("there is one step")();
            false
        }));
    }

    fn spawn_steps(&self, mut step: Box<dyn FnMut() -> bool + Send>) {
        let (mut began, process) = (now(), *self);
        self.spawn(async move {
            let mut has_more = true;
            while has_more {
                let needed = process.draw_work_time();
                process.add_busy_time(needed.elapsed);
                sleep(needed.elapsed).await;
                with(|executor| (executor.work_began, executor.work_time) = (Some(began), needed));
                has_more = step();
                with(|executor| (executor.work_began, began) = (None, executor.now));
            }
        });
    }

    fn time_work(&self, work: &mut dyn FnMut()) -> WorkTime {
        work();
        with(|executor| executor.work_time)
    }

    fn random(&self) -> u64 {
        random::bits()
    }

    fn note_panic(&self, panic: &rotamax_base::Panic) {
        trace::violate(format_args!("panic: {}", panic.message()));
    }
}
