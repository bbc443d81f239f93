//! Runs the leader's tasks, from their start until the leader releases them.

use std::{
    collections::BTreeMap,
    future::pending,
    sync::{Arc, Mutex},
};

use rotamax_base::{Error, Failpoint, JobScope, Variant};
use rotamax_runtime::{MAX_FRAME_BYTES, Runtime, Spawned, check_message_size};
use rotamax_wire::{Failure, FencingToken, JobId, Object, Outcome, Report, Save, SourcesAt, Task};

use crate::{
    host::Shared, ingester::Ingester, peer_client::PeerClient, reports::Reports,
    slice_executor::SliceExecutor,
};

/// Passes each task to the component that does its work, and reports its result to the leader.
///
/// A task that leaves something in memory, such as a slice, goes on running after it has reported.
/// Releasing a task drops its future, which both stops its work and frees whatever it holds.
pub(crate) struct TaskRunner {
    runtime: Arc<dyn Runtime>,
    peers: Arc<PeerClient>,
    slices: Arc<SliceExecutor>,
    ingester: Ingester,
    running: Mutex<BTreeMap<FencingToken, Spawned>>,
}

impl TaskRunner {
    pub fn new(
        shared: &Shared,
        peers: &Arc<PeerClient>,
        slices: &Arc<SliceExecutor>,
        ingester: Ingester,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: shared.runtime.clone(),
            peers: peers.clone(),
            slices: slices.clone(),
            ingester,
            running: Mutex::default(),
        })
    }

    /// Starts a task, whose result goes to `reports`. A panic fails only the task, and is charged
    /// to `job`.
    pub fn start(
        self: &Arc<Self>,
        token: FencingToken,
        job: Option<JobId>,
        task: Box<Task>,
        reports: Reports,
    ) {
        let this = self.clone();
        let run = async move {
            let ended = this.runtime.isolate(job, this.run(token, *task, &reports)).await;
            if let Err(failure) = ended.unwrap_or_else(|panic| Err(panic.into())) {
                reports.send(Report::Finished(token, Err(failure)));
            }
        };
        self.running.lock().unwrap().insert(token, self.runtime.spawn(run));
    }

    /// Tells a step of ingest that some of the objects that it reads are now on other nodes.
    pub fn note_moved_sources(&self, token: FencingToken, moved: &[SourcesAt]) {
        self.ingester.moved_sources().note(token, moved);
    }

    /// Stops a task if it is still working, and frees what it holds.
    pub fn release(&self, token: FencingToken) {
        drop(self.running.lock().unwrap().remove(&token));
        self.ingester.moved_sources().forget(token);
    }

    /// Releases every task. Call it when a new session begins.
    pub fn release_all(&self) {
        self.running.lock().unwrap().clear();
        self.ingester.moved_sources().forget_all();
    }

    /// Reports a success itself, and returns a failure. The futures are boxed, so that a task that
    /// only waits for its release takes little memory.
    async fn run(&self, token: FencingToken, task: Task, reports: &Reports) -> Result<(), Failure> {
        let Self { peers, slices, ingester, .. } = self;
        match task {
            Task::Ingest(it) => {
                let reply = replier(&it, token, reports);
                reply(Box::pin(ingester.run(token, *it.step, it.memory_bytes)).await?);
            }
            Task::Hold(it) => {
                let reply = replier(&it, token, reports);
                let _slice = Box::pin(slices.hold(token, it)).await?;
                reply(());
                pending().await
            }
            Task::Open(it) => {
                let reply = replier(&it, token, reports);
                let _accumulator = Box::pin(slices.open_epoch(token, it)).await?;
                reply(());
                pending().await
            }
            Task::Stage(it) => {
                let reply = replier(&it, token, reports);
                let (end, _output) = Box::pin(slices.run_stage(token, it)).await?;
                reply(end);
                pending().await
            }
            Task::Save(it) => {
                let reply = replier(&it, token, reports);
                reply(Box::pin(slices.save_output(token, it.stage, &it.to)).await?);
            }
            Task::Combine(it) => {
                let reply = replier(&it, token, reports);
                reply(Box::pin(slices.combine(token, it)).await?);
            }
            Task::Merge(it) => {
                let reply = replier(&it, token, reports);
                reply(Box::pin(slices.merge(token, it)).await?);
            }
            Task::MakeCopy(it) => {
                let reply = replier(&it, token, reports);
                Box::pin(peers.copy_here(&it.from, it.durability, token)).await?;
                reply(());
            }
        }
        Ok(())
    }
}

/// Returns the function that reports this task's success. It accepts only that task's type of reply.
fn replier<'a, T: Variant<Of = Task>>(
    _: &T,
    token: FencingToken,
    reports: &'a Reports,
) -> impl FnOnce(T::Reply) + use<'a, T> {
    move |reply| reports.send(success_report(token, T::wrap(reply)))
}

/// Makes the report for a task that has succeeded. If the report would be too long for one message,
/// the task fails instead: trying to send it would end the session, and with it every job's work.
fn success_report(token: FencingToken, mut outcome: Outcome) -> Report {
    if Failpoint::OversizedMessages.is_on() && JobScope::current().job() == Some(2) {
        outcome = Save::wrap(vec![Object::of(&[]); MAX_FRAME_BYTES / 32]);
    }
    let report = Report::Finished(token, Ok(outcome));
    let fail = |error: Error| {
        let failure = error.at("a task's result names too many files or blocks").into();
        Report::Finished(token, Err(failure))
    };
    check_message_size(&report).map_or_else(fail, |()| report)
}
