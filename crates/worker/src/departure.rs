//! Remembers whether this process is leaving the cluster, and waits for its drain to end.
//!
//! A node that leaves for certain marks its folder, so that its next processes have a [`Notice`]. That is fresh
//! until one of them has run for `--forget-after`. Only the operator removes the mark.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use rotamax_base::{Error, Result};
use rotamax_runtime::Runtime;
use rotamax_wire::{Leaving, Notice, Report, Timeouts};
use tokio::sync::Notify;

use crate::{
    reports::Reports,
    store::{NoticeMark, ObjectStore},
};

/// This node's side of a drain. The follower tells it of sessions and of the leader's commands.
pub(crate) struct Departure {
    runtime: Arc<dyn Runtime>,
    timeouts: Timeouts,
    state: Mutex<State>,
    /// It is notified when the folder is to get a new mark.
    mark_is_due: Notify,
}

#[derive(Default)]
struct State {
    leaving: Option<Leaving>,
    /// Whether the process has been told to end.
    has_notice: bool,
    /// The number of an earlier process's notice, and when it stops being fresh.
    earlier_notice: (u64, Duration),
    /// See [`rotamax_wire::Command::LatestNotice`].
    latest_notice: u64,
    /// The mark that is to be written, until the disk has taken or refused it.
    due_mark: Option<NoticeMark>,
    /// The reports of the session that is open, if one is.
    session: Option<Reports>,
    /// What the leader has said of the drain since the notice.
    outcome: Option<Result<()>>,
}

impl Departure {
    pub fn new(runtime: Arc<dyn Runtime>, timeouts: Timeouts) -> Self {
        Self { runtime, timeouts, state: Mutex::default(), mark_is_due: Notify::new() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// How firmly this node is leaving, if it is.
    pub fn leaving(&self) -> Option<Leaving> {
        self.state().leaving
    }

    /// Takes the leader's word for whether this node is leaving, unless the node has been given notice.
    pub fn set_leaving(&self, leaving: Option<Leaving>) {
        let mut state = self.state();
        if leaving == Some(Leaving::ForCertain) {
            self.leave_for_certain(&mut state);
        } else if !state.has_notice {
            state.leaving = leaving;
        }
    }

    fn leave_for_certain(&self, state: &mut State) {
        let before = state.leaving.replace(Leaving::ForCertain);
        if before != Some(Leaving::ForCertain) {
            let is_by_an_admin = before.is_some() || !state.has_notice;
            let number =
                Notice::next_number(state.earlier_notice.0, state.latest_notice, is_by_an_admin);
            self.ask_for_mark(state, number);
        }
    }

    fn ask_for_mark(&self, state: &mut State, number: u64) {
        state.due_mark = state.due_mark.max(Some(NoticeMark { number, is_stale: false }));
        self.mark_is_due.notify_one();
    }

    /// The notice that this process has from an earlier one.
    pub fn notice(&self) -> Notice {
        let (number, fresh_until) = self.state().earlier_notice;
        Notice { number, is_fresh_for: fresh_until.saturating_sub(self.runtime.now()) }
    }

    /// Carries out [`rotamax_wire::Command::LatestNotice`].
    pub fn note_latest_notice(&self, number: u64) {
        let mut state = self.state();
        state.latest_notice = state.latest_notice.max(number);
    }

    /// Carries out [`rotamax_wire::Command::TakeNotice`].
    pub fn take_notice(&self, number: u64) {
        let mut state = self.state();
        state.earlier_notice = (number, self.end_of_freshness());
        self.ask_for_mark(&mut state, number);
    }

    fn end_of_freshness(&self) -> Duration {
        self.runtime.now().saturating_add(self.timeouts.forget)
    }

    /// Takes over the notice of an earlier process, if the folder has its mark. Returns the task that keeps
    /// the mark up to date.
    pub fn keep_mark(self: Arc<Self>, store: Arc<ObjectStore>) -> impl Future<Output = ()> {
        if let Some(NoticeMark { number, is_stale }) = store.notice_mark() {
            let fresh_until = if is_stale { Duration::ZERO } else { self.end_of_freshness() };
            self.state().earlier_notice = (number, fresh_until);
        }
        async move {
            loop {
                let (mark, store) = (self.next_mark().await, store.clone());
                let written = self.runtime.blocking(move || store.mark_notice(mark)).await;
                let mut state = self.state();
                let was_due = state.due_mark.take_if(|due| *due == mark).is_some();
                match (written, &state.session) {
                    (Ok(()), Some(reports)) if was_due => reports.send(Report::NoticeMarked),
                    (Ok(()), _) => {}
                    (Err(error), _) => {
                        tracing::warn!("cannot note the node's notice in its folder: {error}")
                    }
                }
            }
        }
    }

    /// Waits for a new notice, or until the earlier one stops being fresh.
    async fn next_mark(&self) -> NoticeMark {
        loop {
            if let Some(mark) = self.state().due_mark {
                return mark;
            }
            let Notice { number, is_fresh_for } = self.notice();
            let may_go_stale =
                !is_fresh_for.is_zero() && self.leaving() != Some(Leaving::ForCertain);
            tokio::select! {
                biased;
                () = self.mark_is_due.notified() => {}
                () = self.runtime.sleep(is_fresh_for), if may_go_stale => {
                    return NoticeMark { number, is_stale: true };
                }
            }
        }
    }

    /// Notes the leader's word that this node is drained, or cannot be.
    pub fn note_outcome(&self, outcome: Result<()>) {
        let mut state = self.state();
        // A drain that an admin asked for, and that has been called off, says nothing about this one.
        if state.has_notice {
            state.outcome = Some(outcome);
        }
    }

    /// Notes a new session. The notice is repeated, because it may have come after the node's hello.
    pub fn begin_session(&self, reports: &Reports) {
        let mut state = self.state();
        if state.has_notice {
            reports.send(Report::Leaving);
        }
        state.session = Some(reports.clone());
    }

    pub fn end_session(&self) {
        self.state().session = None;
    }

    /// Gives this node notice, and waits until it is drained. It fails if a leader says that waiting
    /// is of no use. Without a leader it waits for one, unless the node's `store` has nothing to hand on. It
    /// then fails if it `has_records`, since no leader has said that its replica is not needed.
    pub async fn drain(&self, store: &ObjectStore, has_records: impl Fn() -> bool) -> Result<()> {
        {
            let mut state = self.state();
            state.has_notice = true;
            self.leave_for_certain(&mut state);
            if let Some(reports) = &state.session {
                reports.send(Report::Leaving);
            }
        }
        // A disk that hangs must not keep the process from ending.
        let deadline = self.runtime.now() + self.timeouts.failure_timeout;
        loop {
            let is_late = self.runtime.now() >= deadline;
            let may_end = self.state().due_mark.is_none() || is_late;
            if let Some(outcome) = self.outcome(store, has_records(), is_late).filter(|_| may_end) {
                return outcome;
            }
            self.runtime.sleep(self.timeouts.heartbeat() / 16).await;
        }
    }

    /// Until it `is_late`, a session may be about to open.
    fn outcome(&self, store: &ObjectStore, has_records: bool, is_late: bool) -> Option<Result<()>> {
        let has_no_copies = store.copy_count() == 0;
        let state = self.state();
        if state.outcome.is_some() || state.session.is_some() || !has_no_copies {
            state.outcome.clone()
        } else if has_records {
            let problem = "it has no leader, and has a replica of the records";
            is_late.then(|| Err(Error::unavailable(problem)))
        } else {
            Some(Ok(()))
        }
    }
}
