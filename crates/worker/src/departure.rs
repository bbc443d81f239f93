//! Remembers whether this process is leaving the cluster, and waits for its drain to end.
//!
//! A supervisor may start a drained node again just before its machine goes, and nothing tells that from an
//! operator's restart. So the node marks its folder, and its next processes are **under notice**: they work,
//! but take only the copies that no other machine can. One that has run for `--forget-after` removes the mark.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use rotamax_base::{Error, Result};
use rotamax_runtime::Runtime;
use rotamax_wire::{Leaving, Report, Timeouts};
use tokio::sync::Notify;

use crate::{reports::Reports, store::ObjectStore};

/// This node's side of a drain. The follower tells it of sessions and of the leader's commands.
pub(crate) struct Departure {
    runtime: Arc<dyn Runtime>,
    timeouts: Timeouts,
    state: Mutex<State>,
    /// It is notified when the node begins to leave for certain.
    certainty: Notify,
}

#[derive(Default)]
struct State {
    leaving: Option<Leaving>,
    /// Whether the process has been told to end.
    has_notice: bool,
    /// When the notice of an earlier process lapses.
    under_notice_until: Duration,
    /// Whether the folder is marked, or its disk has refused that.
    has_tried_marking: bool,
    session: Session,
    /// What the leader has said of the drain since the notice.
    outcome: Option<Result<()>>,
}

#[derive(Default)]
enum Session {
    #[default]
    NeverBegun,
    Open(Reports),
    EndedAt(Duration),
}

impl Departure {
    pub fn new(runtime: Arc<dyn Runtime>, timeouts: Timeouts) -> Self {
        Self { runtime, timeouts, state: Mutex::default(), certainty: Notify::new() }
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
        if !state.has_notice {
            state.leaving = leaving;
        }
        if leaving == Some(Leaving::ForCertain) {
            self.certainty.notify_one();
        }
    }

    /// See [`rotamax_wire::Hello::under_notice_for`].
    pub fn under_notice_for(&self) -> Duration {
        self.state().under_notice_until.saturating_sub(self.runtime.now())
    }

    /// Takes over the notice of an earlier process, if the folder has its mark. Returns the task that keeps
    /// the mark up to date.
    pub fn keep_mark(self: Arc<Self>, store: Arc<ObjectStore>) -> impl Future<Output = ()> {
        if store.had_notice() {
            let mut state = self.state();
            state.under_notice_until = self.runtime.now().saturating_add(self.timeouts.forget);
            state.has_tried_marking = true;
        }
        async move {
            if store.had_notice() {
                self.runtime.sleep(self.timeouts.forget).await;
                if self.leaving() == Some(Leaving::ForCertain) {
                    return;
                }
                self.state().has_tried_marking = false;
                self.mark(&store, false).await;
            }
            self.certainty.notified().await;
            self.mark(&store, true).await;
            self.state().has_tried_marking = true;
        }
    }

    async fn mark(&self, store: &Arc<ObjectStore>, has_notice: bool) {
        let store = store.clone();
        if let Err(error) = self.runtime.blocking(move || store.mark_notice(has_notice)).await {
            tracing::warn!("cannot note in the node's folder whether it has had notice: {error}");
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
        state.session = Session::Open(reports.clone());
    }

    pub fn end_session(&self) {
        self.state().session = Session::EndedAt(self.runtime.now());
    }

    /// Gives this node notice, and waits until it is drained. It fails once waiting is of no use: if
    /// the leader says so, or if there has been no leader for longer than an election takes.
    pub async fn drain(&self) -> Result<()> {
        {
            let mut state = self.state();
            (state.has_notice, state.leaving) = (true, Some(Leaving::ForCertain));
            if let Session::Open(reports) = &state.session {
                reports.send(Report::Leaving);
            }
        }
        self.certainty.notify_one();
        // A disk that hangs must not keep the process from ending.
        let deadline = self.runtime.now() + self.timeouts.failure_timeout;
        loop {
            let may_end = self.state().has_tried_marking || self.runtime.now() >= deadline;
            if let Some(outcome) = self.outcome().filter(|_| may_end) {
                return outcome;
            }
            self.runtime.sleep(self.timeouts.heartbeat() / 16).await;
        }
    }

    fn outcome(&self) -> Option<Result<()>> {
        let (state, election) =
            (self.state(), self.timeouts.etcd_lease + self.timeouts.failure_timeout);
        let is_leaderless = match state.session {
            Session::NeverBegun => true,
            Session::Open(_) => false,
            Session::EndedAt(time) => self.runtime.now() >= time + election,
        };
        let no_leader = || is_leaderless.then(|| Err(Error::unavailable("it has no leader")));
        state.outcome.clone().or_else(no_leader)
    }
}
