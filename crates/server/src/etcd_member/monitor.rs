//! Keeps track of this member's log, whether or not etcd is running, and of how far it can be trusted.

use std::{
    os::unix::fs::MetadataExt,
    sync::{Arc, Mutex},
};

use super::{
    bootstrap_probe::{Disk, MemberStatus},
    store::Store,
    wal::{self, LogReader, LogSummary, Position},
    witness,
};

/// What the launcher knows about its own disk. Clones share it.
#[derive(Clone)]
pub struct Monitor(Arc<Mutex<State>>);

struct State {
    store: Store,
    reader: LogReader,
    phase: Phase,
}

enum Phase {
    Stopped {
        /// The inode and the change time of each of the log's files, as they were when it was read.
        files: Vec<(u64, i64, i64)>,
        /// Whether the log has turned out to be damaged, or of another history than the others'.
        is_unusable: bool,
    },
    Running {
        /// See [`Disk::is_current`].
        is_current: bool,
        witnessed: Option<Position>,
    },
}

impl Phase {
    const STOPPED: Self = Self::Stopped { files: Vec::new(), is_unusable: false };
}

impl Monitor {
    pub fn new(store: Store) -> Self {
        let state = State { store, reader: LogReader::default(), phase: Phase::STOPPED };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Brings the state up to date, and calls `then` with it. That reads the disk, so it gets a thread.
    async fn update<T: Send + 'static>(
        &self,
        then: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> T {
        let state = self.0.clone();
        let work = move || {
            let mut state = state.lock().unwrap();
            state.read_log();
            then(&mut state)
        };
        tokio::task::spawn_blocking(work).await.expect("reading the log does not panic")
    }

    /// Returns this member's status, and its log if it has one.
    pub async fn inspect(&self) -> (MemberStatus, Option<LogSummary>) {
        self.update(|state| (state.status(), state.reader.summary().cloned())).await
    }

    /// Reads what etcd has added to the log, and has it witnessed if the log is current. It also
    /// clears away an order to resume that has come too late.
    pub async fn follow(&self) {
        self.update(|state| state.store.forget_order_to_resume()).await;
    }

    /// Call it just before etcd is started.
    pub async fn note_start(&self, is_current: bool) {
        let start = move |state: &mut State| {
            if let Some(log) = state.reader.summary().filter(|_| !is_current) {
                witness::remove(log);
            }
            state.phase = Phase::Running { is_current, witnessed: None };
        };
        self.update(start).await;
    }

    /// Call it once the running member has all that a quorum has committed.
    pub async fn note_caught_up(&self) {
        self.update(|state| state.phase = Phase::Running { is_current: true, witnessed: None })
            .await;
    }

    /// Call it once etcd has ended.
    pub async fn note_stop(&self) {
        self.update(|state| state.phase = Phase::STOPPED).await;
    }

    /// Makes the stopped member's disk count as empty, for as long as its log stays as it is.
    pub async fn note_unusable(&self) {
        let note = |state: &mut State| {
            if let Phase::Stopped { is_unusable, .. } = &mut state.phase {
                *is_unusable = true;
            }
        };
        self.update(note).await;
    }
}

impl State {
    fn read_log(&mut self) {
        let wal = self.store.wal();
        match &mut self.phase {
            // An operator may replace the folder while the launcher waits.
            Phase::Stopped { files: before, .. } => {
                let files = wal::segments(&wal).into_iter().flat_map(|path| path.metadata());
                let files = Vec::from_iter(files.map(|it| (it.ino(), it.ctime(), it.ctime_nsec())));
                if files != *before || files.is_empty() {
                    self.reader = LogReader::default();
                    self.phase = Phase::Stopped { files, is_unusable: false };
                }
                self.reader.read_on(&wal);
            }
            Phase::Running { is_current, witnessed } => {
                self.reader.read_on(&wal);
                if let Some(log) = self.reader.summary().filter(|_| *is_current)
                    && witnessed.replace(log.position) != Some(log.position)
                {
                    witness::write(log);
                }
            }
        }
    }

    fn status(&self) -> MemberStatus {
        let (log, sealed) = (self.reader.summary(), self.store.is_sealed());
        let disk = log.and_then(|log| {
            let is_current = match self.phase {
                Phase::Stopped { is_unusable: true, .. } => return None,
                Phase::Stopped { .. } => {
                    sealed && witness::read(log).is_some_and(|it| it <= log.position)
                }
                Phase::Running { is_current, .. } => is_current,
            };
            Some(Disk {
                votes: !self.store.is_learner(),
                sealed,
                position: log.position,
                is_current,
            })
        });
        let running = matches!(self.phase, Phase::Running { .. });
        let token = self.store.token().filter(|_| running || disk.is_some());
        MemberStatus { running, disk, token }
    }
}
