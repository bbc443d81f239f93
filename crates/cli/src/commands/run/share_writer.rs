//! What every process of a run does for the model: it writes its share of the leader's latest round.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rotamax_base::{ByteSize, Error, Result};
use rotamax_client::{Blocking, ModelName};
use rotamax_model::{Courier, ModelDraft};
use rotamax_server::RunningNode;
use rotamax_wire::JobId;

use super::{
    pins::PinnedRun,
    shares::{Report, Round, Share, report_name, round_name},
};

const MOST_EXPORT_BYTES: u64 = 256 << 20;
/// A file that is being written takes at least this much on its way to a bucket.
const LEAST_BYTES_PER_FILE: u64 = 16 << 20;
/// One file's reading back overlaps the next one's writing, and small files' requests wait together.
const MOST_FILES_AT_ONCE: u64 = 8;
/// A share that is no longer wanted gets this long to take its files back.
const LAST_WAIT: Duration = Duration::from_secs(5);

/// The memory for what is being fetched of a model, and as much again for what is being sent. The job has ended, so
/// its slices have left this much of the node's budget free.
pub fn export_bytes(node: &RunningNode) -> u64 {
    MOST_EXPORT_BYTES.min(node.spec().memory_bytes / 8)
}

/// Follows the rounds in the state. A share has a thread of its own, so one that hangs keeps the process neither
/// from leading nor from ending.
pub struct ShareWriter {
    run: PinnedRun,
    node: RunningNode,
    /// How many rounds this process has seen.
    rounds: u32,
    /// Its share of the last of them, until it has begun that.
    waiting: Option<Task>,
    /// The thread of the last share that it began, and the flag that stops it.
    working: Option<(JoinHandle<()>, Arc<AtomicBool>)>,
}

struct Task {
    round: u32,
    place: usize,
    job: JobId,
    draft: ModelDraft,
    share: Share,
    most_read_back_bytes: u64,
}

impl ShareWriter {
    pub fn new(run: PinnedRun, node: RunningNode) -> Self {
        Self { run, node, rounds: 0, waiting: None, working: None }
    }

    /// Returns how many rounds it has seen.
    pub fn rounds(&self) -> u32 {
        self.rounds
    }

    /// Reads any new rounds, stops a share that they have ended, and begins its share of the last.
    pub fn look(&mut self) -> Result<()> {
        while let Some(round) = self.run.read::<Round>(&round_name(self.rounds))? {
            let (own, job) = (self.node.spec().incarnation, round.job);
            let found = round.shares.into_iter().enumerate().find(|it| it.1.incarnation == own);
            self.waiting = found.zip(round.draft).map(|((place, share), draft)| Task {
                round: self.rounds,
                place,
                job,
                draft,
                share,
                most_read_back_bytes: round.most_read_back_bytes,
            });
            self.rounds += 1;
            self.working.iter().for_each(|it| it.1.store(true, Relaxed));
        }
        self.begin()
    }

    /// Begins a share that is waiting, once the last has stopped. Two at once would take twice the memory.
    pub fn begin(&mut self) -> Result<()> {
        if self.is_idle()
            && let Some(task) = self.waiting.take()
        {
            let (run, node, stop) = (self.run.clone(), self.node.clone(), Arc::default());
            let is_stopped = Arc::clone(&stop);
            let thread = thread::Builder::new().name("share".into());
            self.working = Some((thread.spawn(move || task.run(&run, &node, is_stopped))?, stop));
        }
        Ok(())
    }

    pub fn is_idle(&self) -> bool {
        self.working.as_ref().is_none_or(|it| it.0.is_finished())
    }
}

impl Drop for ShareWriter {
    fn drop(&mut self) {
        self.working.iter().for_each(|it| it.1.store(true, Relaxed));
        let began = Instant::now();
        while !self.is_idle() && began.elapsed() < LAST_WAIT {
            thread::sleep(Duration::from_millis(5));
        }
    }
}

impl Task {
    fn run(&self, run: &PinnedRun, node: &RunningNode, is_stopped: Arc<AtomicBool>) {
        match (self.share.files.len(), ByteSize(self.share.bytes())) {
            (0, bytes) => tracing::info!("reading back {bytes} of the model's files"),
            (count, bytes) => tracing::info!("writing {count} of the model's files, about {bytes}"),
        }
        let report = self.deliver(run, node, is_stopped);
        let told = run.pin(&report_name(self.round, self.place), report);
        match told.and_then(|report| report) {
            Ok(_) => tracing::info!("this node's share of the model is done"),
            Err(error) => tracing::warn!("this node's share of the model has failed: {error}"),
        }
    }

    /// After an error, it leaves no file. The draft cannot be committed without this share's report.
    fn deliver(&self, run: &PinnedRun, node: &RunningNode, is_stopped: Arc<AtomicBool>) -> Report {
        let ended = || Error::unavailable("the leader no longer needs it");
        let check = move || if is_stopped.load(Relaxed) { Err(ended()) } else { Ok(()) };
        let (files, memory) = (&self.share.files, export_bytes(node));
        let at_once =
            (memory / LEAST_BYTES_PER_FILE).min(MOST_FILES_AT_ONCE).min(files.len() as u64).max(1);
        let out = Path::new(&run.order().out);
        let courier = Courier::to(out, &self.draft, memory / at_once, self.most_read_back_bytes)?;
        if files.is_empty() {
            return courier.read_stretches(&self.share.stretches).map(|()| Vec::new());
        }
        let own = [node.address().to_owned()];
        let cluster =
            Blocking::over(&own, node.network(), &run.order().job.user)?.interrupted_by(check);
        let name = ModelName { job: self.job, epoch: None };
        let deliver = || {
            let limits = (at_once as usize, memory / at_once);
            let delivered = cluster.deliver(name, &courier, files, limits)?;
            // The leader may have cleared the draft away while this process was paused.
            let later = run.read::<Round>(&round_name(self.round + 1))?;
            later.map_or(Ok(delivered), |_| Err(ended()))
        };
        deliver().inspect_err(|_| courier.take_back(files.iter().map(|it| it.0)))
    }
}
