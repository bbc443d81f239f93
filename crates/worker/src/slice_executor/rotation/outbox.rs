//! Collects news for the leader, and decides when it is worth a report.
//!
//! The epoch cannot end while this node still has a stage to run. So the ends of legs, their results, and
//! the copies that other replicas store here are held back until the node falls idle. They go sooner if
//! the leader could use them: to deal more legs, to combine a split lap, to merge a slice, or to show the
//! job's progress.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::pending,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_runtime::Runtime;
use rotamax_wire::{
    BlockRun, Failure, FencingToken, LapResult, Leg, News, Report, Rotate, Timeouts,
};

use crate::reports::Reports;

/// The leader deals no legs while those in flight take too much room. So it is told once the legs that
/// have ended here took one part in this many of the buffer.
const REPORTS_PER_BUFFER: u64 = 8;

/// What a batch may be doing on this node.
#[derive(Clone, Copy)]
pub(super) enum Doing {
    /// The leader has dealt it to this node, and it has not had its first stage.
    Starting,
    /// It has its room, and its stage is running or is about to.
    Staging,
    /// Its class blocks are being saved.
    Saving,
}

/// Counts one batch as doing something, until this is dropped.
pub(super) struct Activity(Arc<Outbox>, Doing);

/// The news of one task that the leader has not been sent.
pub(super) struct Outbox {
    token: FencingToken,
    reports: Reports,
    threads: u32,
    buffer_bytes: u64,
    /// See [`Rotate::counting_interval`].
    counting_interval: Option<Duration>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    news: Option<News>,
    /// See [`News::counted`].
    counted: BTreeMap<BlockRun, u32>,
    /// How many batches there are for each kind of [`Doing`].
    batches: [u32; 3],
    /// The room of the legs that `news` says are over.
    freed_bytes: u64,
    /// Whether `news` has a part of a split lap.
    has_part: bool,
    /// These two are from the latest orders.
    writers: Option<Range<FencingToken>>,
    leader_has_more: bool,
    /// Whether more legs have been asked for since those orders.
    has_asked: bool,
}

impl Outbox {
    pub fn new(token: FencingToken, reports: Reports, task: &Rotate) -> Arc<Self> {
        let (&Rotate { threads, buffer_bytes, counting_interval, .. }, state) =
            (task, Mutex::default());
        Arc::new(Self { token, reports, threads, buffer_bytes, counting_interval, state })
    }

    pub fn note_orders(&self, writers: Range<FencingToken>, has_more: bool) {
        let mut state = self.state.lock().unwrap();
        (state.writers, state.leader_has_more, state.has_asked) = (Some(writers), has_more, false);
    }

    pub fn begin(self: &Arc<Self>, doing: Doing) -> Activity {
        self.update(|state| state.batches[doing as usize] += 1);
        Activity(self.clone(), doing)
    }

    /// Whether some batch is having its stage or is being saved, so that room will soon change hands.
    pub fn is_busy(&self) -> bool {
        let [_, staging, saving] = self.state.lock().unwrap().batches;
        staging + saving > 0
    }

    /// Notes that these legs have run their last tiles. If any is to be saved, returns that activity.
    pub fn note_ended<'a>(
        self: &Arc<Self>,
        legs: impl Iterator<Item = &'a Leg>,
    ) -> Option<Activity> {
        let (mut state, mut saves) = (self.state.lock().unwrap(), false);
        for leg in legs {
            state.news.get_or_insert_default().ended.push((leg.number, leg.spent));
            state.freed_bytes += if leg.saves { 0 } else { leg.room_bytes };
            saves |= leg.saves;
        }
        drop(state);
        saves.then(|| self.begin(Doing::Saving))
    }

    /// Notes that one more class block's mass for this run is in the accumulator.
    pub fn note_counted(&self, run: BlockRun) {
        if self.counting_interval.is_some() {
            *self.state.lock().unwrap().counted.entry(run).or_default() += 1;
        }
    }

    pub fn note_saved(&self, leg: &Leg, result: LapResult) {
        let mut state = self.state.lock().unwrap();
        state.news.get_or_insert_default().saved.push((leg.number, result));
        state.freed_bytes += leg.room_bytes;
        state.has_part |= result.part.is_some();
    }

    /// Returns legs to the leader, if there are any, with the failure that has stopped them.
    pub fn give_back(&self, legs: impl IntoIterator<Item = Leg>, failure: Option<Failure>) {
        let mut legs = legs.into_iter().peekable();
        if legs.peek().is_some() {
            self.send_now(|news| {
                news.returned.extend(legs);
                news.faults.extend(failure);
            });
        }
    }

    /// Adds something to the news, and sends all of it.
    pub fn send_now(&self, add: impl FnOnce(&mut News)) {
        let state = &mut self.state.lock().unwrap();
        add(state.news.get_or_insert_default());
        self.send(state);
    }

    /// Sends the news at intervals that grow, so that a long epoch has few more reports than a short one.
    pub async fn send_now_and_then(&self, runtime: &dyn Runtime, timeouts: Timeouts) -> Infallible {
        let began = runtime.now();
        loop {
            let pause = runtime.now().saturating_sub(began) / 4;
            runtime.sleep(pause.clamp(timeouts.heartbeat(), 3 * timeouts.failure_timeout)).await;
            self.send(&mut self.state.lock().unwrap());
        }
    }

    /// Sends what has been counted, if the leader wants that. A node whose threads are all busy could not merge yet.
    pub async fn send_counts(&self, runtime: &dyn Runtime) -> Infallible {
        let Some(interval) = self.counting_interval else { return pending().await };
        loop {
            runtime.sleep(interval).await;
            let state = &mut self.state.lock().unwrap();
            if !state.counted.is_empty() && state.batches[Doing::Staging as usize] < self.threads {
                state.news.get_or_insert_default();
                self.send(state);
            }
        }
    }

    /// Makes a change, and sends the news if that has made it due.
    fn update(&self, change: impl FnOnce(&mut State)) {
        let state = &mut *self.state.lock().unwrap();
        change(state);
        let [_, staging, saving] = state.batches;
        let is_due = |news: &News| {
            news.wants_legs
                || (staging == 0 && (saving as usize <= news.saved.len() || !news.ended.is_empty()))
                || (state.has_part && staging < self.threads)
                || (state.leader_has_more
                    && state.freed_bytes >= self.buffer_bytes / REPORTS_PER_BUFFER)
        };
        if state.news.as_ref().is_some_and(is_due) {
            self.send(state);
        }
        self.reports.hold_back_copies_of(state.writers.clone().filter(|_| staging + saving > 0));
    }

    fn send(&self, state: &mut State) {
        (state.freed_bytes, state.has_part) = (0, false);
        if let Some(mut news) = state.news.take() {
            news.counted.extend(std::mem::take(&mut state.counted));
            self.reports.send(Report::News(self.token, Box::new(news)));
        }
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        let Self(outbox, doing) = self;
        outbox.update(|state| {
            state.batches[*doing as usize] -= 1;
            let runs_low = matches!(doing, Doing::Starting) && state.batches[0] <= outbox.threads;
            if runs_low && state.leader_has_more && !std::mem::replace(&mut state.has_asked, true) {
                state.news.get_or_insert_default().wants_legs = true;
            }
        });
    }
}
