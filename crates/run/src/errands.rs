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
use rotamax_client::Blocking;
use rotamax_model::{Courier, Folder, Parts, SavedBlocks, Stretch, bytes_moved};
use rotamax_server::RunningNode;

use crate::{
    PinnedRun,
    bulletin::{Answer, Done, Errand, ErrandId, Post, Share},
    decisions::files_at_once,
    inputs::Inputs,
};

const MOST_EXPORT_BYTES: u64 = 256 << 20;
/// While the job trains, a share sends this much at a time, by what the node can spare. With the first, one part of a file
/// is made while another is on its way.
const EARLY_SENDING_BYTES: [u64; 2] = [16 << 20, 8 << 20];
/// It fetches this much ahead, or one object.
const EARLY_FETCHING_BYTES: u64 = 4 << 20;
/// What a share's threads and connections take.
const THREADS_BYTES: u64 = 6 << 20;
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

fn carry_out(
    errand: Errand,
    run: &PinnedRun,
    node: &RunningNode,
    is_stopped: Arc<AtomicBool>,
) -> Result<Done> {
    let out = run.order().out();
    let shared = match errand {
        Errand::Survey => return Inputs::survey(run.order(), node).map(|_| Done::default()),
        Errand::View => {
            let inputs = run.inputs()?.ok_or_else(|| Error::not_found("no files are pinned"))?;
            return Ok(Done { view: Some(inputs.view(run.order())?), ..Done::default() });
        }
        Errand::Witness(model, draft) => {
            return draft.check_in_place(out, model).map(|()| Done::default());
        }
        Errand::Inspect(model) => {
            Folder::check_whole(out, Parts::All)?;
            return SavedBlocks::open(out)?.check_is(model).map(|()| Done::default());
        }
        Errand::Write(share) => write(&share, run, node, is_stopped),
        Errand::Read(draft, outline, stretches) => {
            let bytes = ByteSize(stretches.iter().map(Stretch::bytes).sum());
            tracing::info!("reading back {bytes} of the model's files");
            let courier = Courier::to(out, (&draft, outline.division), 0, 0);
            courier.and_then(|it| it.read_stretches(&stretches)).map(|()| Done::default())
        }
    };
    shared
        .inspect(|_| tracing::info!("this node's share of the model is done"))
        .inspect_err(|error| tracing::warn!("this node's share of the model has failed: {error}"))
}

/// After an error, a share leaves no file. The draft cannot be committed without its answer.
fn write(
    share: &Share,
    run: &PinnedRun,
    node: &RunningNode,
    is_stopped: Arc<AtomicBool>,
) -> Result<Done> {
    let Share { draft, round, outline, files, most_read_back_bytes, is_early } = share;
    let (count, bytes) = (files.len(), ByteSize(files.iter().map(|it| it.bytes).sum()));
    let fetching_bytes = files.iter().map(|it| it.least_fetching_bytes).max().unwrap_or(0);
    let (at_once, [fetching, sending], _permit) = if *is_early {
        let reserve = |sending: u64| {
            let needed = fetching_bytes + EARLY_FETCHING_BYTES + sending + THREADS_BYTES;
            Some(sending).zip(node.reserve_side_memory(needed))
        };
        let Some((sending, permit)) = EARLY_SENDING_BYTES.into_iter().find_map(reserve) else {
            tracing::info!("this node has no memory to spare for the model's files yet");
            return Ok(Done::default());
        };
        tracing::info!("writing ahead {count} of the model's files, about {bytes}");
        (1, [EARLY_FETCHING_BYTES, sending], Some(permit))
    } else {
        tracing::info!("writing {count} of the model's files, about {bytes}");
        // The job has ended, so its slices have left this much of the budget free, and as much again for what is being sent.
        let memory = MOST_EXPORT_BYTES.min(node.spec().memory_bytes / 8);
        let largest = files.iter().map(|it| it.bytes).fold(fetching_bytes, u64::max);
        let at_once = files_at_once(memory, largest, count);
        (at_once, [memory / at_once as u64; 2], None)
    };
    let courier =
        Courier::to(run.order().out(), (draft, outline.division), sending, *most_read_back_bytes)?;
    let ended = || Error::unavailable("the leader no longer needs it");
    let deliver = || {
        let check = move || if is_stopped.load(Relaxed) { Err(ended()) } else { Ok(()) };
        let cluster = connect(run, node)?.interrupted_by(check);
        let deliveries = cluster.deliver(*outline, &courier, files, (at_once, fetching))?;
        // The leader may have cleared the draft away while this process was paused.
        if run.has_round(round + 1)? { Err(ended()) } else { Ok(Done { deliveries, view: None }) }
    };
    deliver().inspect_err(|_| courier.take_back(files.iter().map(|it| it.file)))
}

/// Returns a client that reaches the cluster through this process's own node.
pub(crate) fn connect(run: &PinnedRun, node: &RunningNode) -> Result<Blocking> {
    Blocking::over(&[node.address().to_owned()], node.network(), &run.order().job.user)
}
