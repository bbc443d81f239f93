//! Shares the client's link between its transfers.
//!
//! A fast link is filled by many transfers at once, and a transfer that is late is hedged. On a slow
//! link both do harm: each transfer gets so little that it times out. So while the transfers are
//! seen to move slowly, few run at once, none is hedged, and a failure is put down to the crowd.
//! None of that happens if some transfer has just been fast, since the fault is then one node's.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::Result;
use rotamax_runtime::{PROGRESS_INTERVAL, Runtime, STEP_BYTES};

/// Transfers are limited so that each moves a step of [`STEP_BYTES`] in about this time, which is well
/// under their timeout. They are too many if a step takes twice as long.
const WANTED_STEP_TIME: Duration = Duration::from_millis(400);
/// This many run unless they too stall. A lone connection can leave a link idle while it recovers from a loss.
const FEWEST_TRANSFERS: usize = 4;
/// The link counts as busy for this long after a slow transfer has moved.
const BUSY_TIME: Duration = Duration::from_millis(1000);
/// A transfer shows that the link is fast if it has this many bytes, and moves them at this rate.
const FAST_TRANSFER_BYTES: u64 = 64 << 10;
const FAST_BYTES_PER_SECOND: f64 = 4e6;
/// The link then counts as fast for this long.
const FAST_TIME: Duration = Duration::from_secs(10);
/// A transfer that waits for its turn looks this often.
const TURN_CHECK: Duration = Duration::from_millis(20);
/// One piece of work is tried again this many times because the link was busy.
const MOST_EXCUSES: u32 = 8;

/// What the client knows of its link. Call [`begin`](Self::begin) for each transfer.
pub struct Link {
    runtime: Arc<dyn Runtime>,
    state: Mutex<State>,
    /// Is held by the first of the transfers that wait, so that they begin in order.
    queue: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    running: usize,
    /// How many transfers may run while the link is busy, if that is limited.
    limit: Option<usize>,
    busy_until: Duration,
    fast_until: Duration,
}

impl State {
    fn lower_limit(&mut self, most: usize) {
        self.limit = Some(self.limit.map_or(most, |limit| limit.min(most)));
    }
}

/// One transfer's place on the link, which it keeps until this is dropped.
pub struct Transfer<'a> {
    link: &'a Link,
    bytes: u64,
    began: Duration,
    /// Whether the limit was [`FEWEST_TRANSFERS`] or less then.
    began_among_few: bool,
    /// When it last moved, and whether it has ever taken too long for a step.
    progress: Mutex<(Option<Duration>, bool)>,
}

/// Says whether one piece of work, which has failed, should be tried again whatever its time limit.
#[derive(Default)]
pub struct Excuses(u32);

impl Link {
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        Self { runtime, state: Mutex::default(), queue: tokio::sync::Mutex::default() }
    }

    /// Waits until a transfer of this many bytes may begin. One of a single step never waits.
    pub async fn begin(&self, bytes: u64) -> Transfer<'_> {
        if bytes > STEP_BYTES as u64 {
            let _first = self.queue.lock().await;
            while !self.has_room() {
                self.runtime.sleep(TURN_CHECK).await;
            }
        }
        let (began, mut state) = (self.runtime.now(), self.state.lock().unwrap());
        state.running += 1;
        let began_among_few = state.limit.is_some_and(|limit| limit <= FEWEST_TRANSFERS);
        Transfer { link: self, bytes, began, began_among_few, progress: Mutex::default() }
    }

    /// Transfers that do not move, because their nodes are paused or at work, hold no other up for
    /// long.
    fn has_room(&self) -> bool {
        let (now, mut state) = (self.runtime.now(), self.state.lock().unwrap());
        let Some(limit) = state.limit else { return true };
        let has_room = state.running < limit || now >= state.busy_until;
        if has_room && state.running >= limit {
            // The others that wait must give this one the time to start moving.
            state.busy_until = now + BUSY_TIME;
        }
        has_room
    }

    /// Sleeps for `delay`, and then for as long as the link is busy. A hedge waits for this.
    pub async fn sleep_until_idle(&self, mut delay: Duration) {
        while !delay.is_zero() {
            self.runtime.sleep(delay).await;
            delay = self.state.lock().unwrap().busy_until.saturating_sub(self.runtime.now());
        }
    }

    /// Whether work that began at `began`, and has failed, is to be tried again because the link has
    /// been busy since. If so, fewer transfers run from now on.
    pub fn excuses(&self, began: Duration, excuses: &mut Excuses) -> bool {
        let mut state = self.state.lock().unwrap();
        if state.busy_until <= began + BUSY_TIME || excuses.0 == MOST_EXCUSES {
            return false;
        }
        excuses.0 += 1;
        let half = (state.running / 2).max(FEWEST_TRANSFERS);
        state.lower_limit(half);
        true
    }
}

impl Transfer<'_> {
    /// Notes that at least one more step has arrived.
    pub fn moved(&self) {
        let now = self.link.runtime.now();
        let (moved_at, has_crawled) = &mut *self.progress.lock().unwrap();
        let step_time = moved_at.replace(now).map_or(Duration::ZERO, |at| now.saturating_sub(at));
        let mut state = self.link.state.lock().unwrap();
        if now < self.began + PROGRESS_INTERVAL || now < state.fast_until {
            return;
        }
        state.busy_until = now + BUSY_TIME;
        if step_time > 2 * WANTED_STEP_TIME {
            *has_crawled = true;
            let share = WANTED_STEP_TIME.div_duration_f64(step_time);
            let wanted = ((state.running as f64 * share) as usize).max(FEWEST_TRANSFERS);
            state.lower_limit(wanted);
        }
    }

    /// Runs the part of the transfer that follows the node's first answer, and learns from its end.
    pub async fn watch<T>(&self, moving: impl Future<Output = Result<T>>) -> Result<T> {
        let answered_at = self.link.runtime.now();
        let result = moving.await;
        match result {
            Ok(_) => self.finish(),
            Err(_) => self.fail(answered_at),
        }
        result
    }

    /// A link can be so crowded that no transfer completes a step. If one stalls among others
    /// although its node has just answered, they start again with the fewest.
    fn fail(&self, answered_at: Duration) {
        let now = self.link.runtime.now();
        let heard_at = self.progress.lock().unwrap().0.unwrap_or(answered_at);
        let mut state = self.link.state.lock().unwrap();
        let is_crowded = state.running > 1 && self.bytes > STEP_BYTES as u64;
        if is_crowded && now >= heard_at + BUSY_TIME && now >= state.fast_until {
            let wanted = if self.began_among_few { 1 } else { FEWEST_TRANSFERS };
            state.lower_limit(wanted);
            state.busy_until = now + BUSY_TIME;
        }
    }

    /// If the transfer went well, more may run.
    fn finish(&self) {
        let (now, has_crawled) = (self.link.runtime.now(), self.progress.lock().unwrap().1);
        let seconds = now.saturating_sub(self.began).as_secs_f64();
        let mut state = self.link.state.lock().unwrap();
        if self.bytes >= FAST_TRANSFER_BYTES && self.bytes as f64 >= FAST_BYTES_PER_SECOND * seconds
        {
            (state.limit, state.busy_until, state.fast_until) =
                (None, Duration::ZERO, now + FAST_TIME);
        } else if let Some(limit) = state.limit
            && state.running >= limit
            && !has_crawled
        {
            state.limit = Some(limit + 1);
        }
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.link.state.lock().unwrap().running -= 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::BoxFuture};

    use super::*;

    /// A runtime in which a sleep only moves the clock on.
    #[derive(Default)]
    struct Clock(Mutex<Duration>);

    impl Runtime for Clock {
        fn now(&self) -> Duration {
            *self.0.lock().unwrap()
        }

        fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
            *self.0.lock().unwrap() += duration;
            std::future::ready(()).boxed()
        }

        fn spawn_boxed(&self, _: BoxFuture<'static, ()>) {
            unreachable!("a link starts no task")
        }

        fn spawn_blocking(&self, _: Box<dyn FnOnce() + Send>) {
            unreachable!("a link starts no thread")
        }

        fn random(&self) -> u64 {
            0
        }
    }

    #[test]
    fn only_while_a_slow_transfer_moves_are_hedges_put_off_and_a_few_failures_excused() {
        for is_moving in [false, true] {
            let (link, hedge) = (Link::new(Arc::new(Clock::default())), BUSY_TIME / 10);
            let transfer = link.begin(1 << 20).now_or_never().unwrap();
            link.runtime.sleep(2 * BUSY_TIME).now_or_never().unwrap();
            if is_moving {
                transfer.moved();
            }
            let mut excuses = Excuses::default();
            let excused = (0..100).filter(|_| link.excuses(Duration::ZERO, &mut excuses)).count();
            assert_eq!(excused as u32, if is_moving { MOST_EXCUSES } else { 0 });

            let began = link.runtime.now();
            link.sleep_until_idle(hedge).now_or_never().unwrap();
            assert_eq!(link.runtime.now() - began, if is_moving { BUSY_TIME } else { hedge });
        }
    }
}
