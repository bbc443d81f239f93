//! What a process does when the leader asks it to.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rotamax_base::{ByteSize, Error, Result};
use rotamax_client::{Blocking, ModelName};
use rotamax_model::{Courier, Folder, Parts, SavedBlocks, bytes_moved};
use rotamax_server::RunningNode;

use crate::{
    PinnedRun,
    bulletin::{Answer, Done, Errand, ErrandId, Post},
    inputs::Inputs,
};

const MOST_EXPORT_BYTES: u64 = 256 << 20;
/// A file that is being written takes at least this much on its way to a bucket.
const LEAST_BYTES_PER_FILE: u64 = 16 << 20;
/// One file's reading back overlaps the next one's writing, and small files' requests wait together.
const MOST_FILES_AT_ONCE: u64 = 8;
/// A share that is no longer wanted gets this long to take its files back.
const LAST_WAIT: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Runs one errand at a time, because two would take twice the memory. It has a thread of its own, so one that hangs
/// keeps the process neither from leading nor from ending.
pub(crate) struct Errands {
    run: PinnedRun,
    post: Post,
    waiting: Option<(ErrandId, Errand)>,
    working: Option<Working>,
    begun: BTreeSet<ErrandId>,
    reported_at: Instant,
}

struct Working {
    id: ErrandId,
    thread: JoinHandle<Result<Done>>,
    is_stopped: Arc<AtomicBool>,
}

impl Errands {
    pub fn new(run: PinnedRun, post: Post) -> Self {
        let (waiting, working, begun) = Default::default();
        Self { run, post, waiting, working, begun, reported_at: Instant::now() }
    }

    /// Makes this the errand that is wanted, and stops any other.
    pub fn want(&mut self, wanted: Option<(ErrandId, Errand)>) {
        let id = wanted.as_ref().map(|it| it.0);
        let other = self.working.iter().filter(|it| Some(it.id) != id);
        other.for_each(|it| it.is_stopped.store(true, Relaxed));
        self.waiting = wanted.filter(|it| !self.begun.contains(&it.0));
    }

    /// Tells the leader how the errand goes, and begins one that is waiting. A machine that has an `obstacle` declines.
    pub fn advance(&mut self, obstacle: Option<Error>) {
        if let Some(Working { id, thread, .. }) = self.working.take_if(|it| it.thread.is_finished())
        {
            let ended = thread.join().unwrap_or_else(|_| Err(Error::internal("it has panicked")));
            self.post.answer(id, &Answer::Ended(ended));
        }
        if let Some(working) = &self.working {
            if self.reported_at.elapsed() >= REPORT_INTERVAL {
                self.post.answer(working.id, &Answer::Working(bytes_moved()));
                self.reported_at = Instant::now();
            }
        } else if let Some((id, errand)) = self.waiting.take() {
            self.begun.insert(id);
            match obstacle.map_or_else(|| self.begin(id, errand), Err) {
                Ok(working) => self.working = Some(working),
                Err(error) => self.post.answer(id, &Answer::Ended(Err(error))),
            }
        }
    }

    fn begin(&self, id: ErrandId, errand: Errand) -> Result<Working> {
        let (run, node, is_stopped) = (self.run.clone(), self.post.0.clone(), Arc::default());
        let flag = Arc::clone(&is_stopped);
        let thread = thread::Builder::new().name("errand".into());
        let thread = thread.spawn(move || carry_out(errand, &run, &node, flag))?;
        Ok(Working { id, thread, is_stopped })
    }
}

impl Drop for Errands {
    fn drop(&mut self) {
        self.want(None);
        let began = Instant::now();
        while self.working.as_ref().is_some_and(|it| !it.thread.is_finished())
            && began.elapsed() < LAST_WAIT
        {
            thread::sleep(Duration::from_millis(5));
        }
    }
}

/// After an error, a share leaves no file. The draft cannot be committed without its answer.
fn carry_out(
    errand: Errand,
    run: &PinnedRun,
    node: &RunningNode,
    is_stopped: Arc<AtomicBool>,
) -> Result<Done> {
    let out = run.order().out();
    let (round, job, draft, share, most_read_back_bytes) = match errand {
        Errand::Survey => return Inputs::survey(run.order(), node).map(|_| Done::default()),
        Errand::View => {
            let inputs = run.inputs()?.ok_or_else(|| Error::not_found("no files are pinned"))?;
            return Ok(Done { view: Some(inputs.view(run.order())?), ..Done::default() });
        }
        Errand::Witness(model) => {
            return SavedBlocks::open(out)?.check_small_files(model).map(|()| Done::default());
        }
        Errand::Inspect(model) => {
            Folder::check_whole(out, Parts::All)?;
            return carry_out(Errand::Witness(model), run, node, is_stopped);
        }
        Errand::Share { round, job, draft, share, most_read_back_bytes } => {
            (round, job, draft, share, most_read_back_bytes)
        }
    };
    let files = &share.files;
    match (files.len(), ByteSize(share.bytes())) {
        (0, bytes) => tracing::info!("reading back {bytes} of the model's files"),
        (count, bytes) => tracing::info!("writing {count} of the model's files, about {bytes}"),
    }
    // The job has ended, so its slices have left this much of the budget free, and as much again for what is being sent.
    let memory = MOST_EXPORT_BYTES.min(node.spec().memory_bytes / 8);
    let at_once =
        (memory / LEAST_BYTES_PER_FILE).min(MOST_FILES_AT_ONCE).min(files.len() as u64).max(1);
    let ended = || Error::unavailable("the leader no longer needs it");
    let deliver = |courier: &Courier| {
        if files.is_empty() {
            return courier.read_stretches(&share.stretches).map(|()| Vec::new());
        }
        let check = move || if is_stopped.load(Relaxed) { Err(ended()) } else { Ok(()) };
        let cluster = connect(run, node)?.interrupted_by(check);
        let (name, limits) = (ModelName { job, epoch: None }, (at_once as usize, memory / at_once));
        let delivered = cluster.deliver(name, courier, files, limits)?;
        // The leader may have cleared the draft away while this process was paused.
        if run.has_round(round + 1)? { Err(ended()) } else { Ok(delivered) }
    };
    let courier = Courier::to(out, &draft, memory / at_once, most_read_back_bytes);
    let take_back = |courier: &Courier| courier.take_back(files.iter().map(|it| it.0));
    courier
        .and_then(|courier| deliver(&courier).inspect_err(|_| take_back(&courier)))
        .map(|deliveries| Done { deliveries, view: None })
        .inspect(|_| tracing::info!("this node's share of the model is done"))
        .inspect_err(|error| tracing::warn!("this node's share of the model has failed: {error}"))
}

/// Returns a client that reaches the cluster through this process's own node.
pub(crate) fn connect(run: &PinnedRun, node: &RunningNode) -> Result<Blocking> {
    Blocking::over(&[node.address().to_owned()], node.network(), &run.order().job.user)
}
