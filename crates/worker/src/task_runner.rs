//! Runs the leader's tasks, from their start until the leader releases them.

use std::{
    collections::BTreeMap,
    future::pending,
    sync::{Arc, Mutex},
};

use rotamax_base::{Error, Failpoint, JobScope, Variant};
use rotamax_runtime::{MAX_FRAME_BYTES, Runtime, Spawned, check_message_size};
use rotamax_wire::{
    Failure, FencingToken, JobId, Merge, MergeEnd, Orders, Outcome, Ping, Report, Task,
};
use tokio::sync::mpsc;

use crate::{
    backups::Backups,
    host::{Machine, Shared},
    ingester::{IngestNotes, Ingester},
    peer_client::PeerClient,
    reports::Reports,
    slice_executor::{SliceExecutor, remake_shard},
    store::ObjectStore,
};

/// Passes each task to the component that does its work, and reports its result to the leader.
///
/// A task that leaves something in memory, such as a slice, goes on running after it has reported.
/// Releasing a task drops its future, which both stops its work and frees whatever it holds.
pub(crate) struct TaskRunner {
    runtime: Arc<dyn Runtime>,
    machine: Arc<dyn Machine>,
    store: Arc<ObjectStore>,
    peers: Arc<PeerClient>,
    slices: Arc<SliceExecutor>,
    ingester: Ingester,
    backups: Backups,
    running: Mutex<BTreeMap<FencingToken, Running>>,
}

/// A task that has not been released.
struct Running {
    _work: Spawned,
    /// Only a [`Task::Rotate`] takes orders after its start.
    orders: Option<mpsc::UnboundedSender<Orders>>,
}

impl TaskRunner {
    pub fn new(
        shared: &Shared,
        store: &Arc<ObjectStore>,
        peers: &Arc<PeerClient>,
        slices: &Arc<SliceExecutor>,
        ingester: Ingester,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: shared.runtime.clone(),
            machine: shared.machine.clone(),
            store: store.clone(),
            peers: peers.clone(),
            slices: slices.clone(),
            ingester,
            backups: Backups::new(shared, store),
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
        let (orders, inbox) =
            matches!(*task, Task::Rotate(_)).then(mpsc::unbounded_channel).unzip();
        let run = async move {
            let ended = this.runtime.isolate(job, this.run(token, *task, inbox, &reports)).await;
            if let Err(failure) = ended.unwrap_or_else(|panic| Err(panic.into())) {
                reports.send(Report::Finished(token, Err(failure)));
            }
        };
        self.running
            .lock()
            .unwrap()
            .insert(token, Running { _work: self.runtime.spawn(run), orders });
    }

    /// Passes orders to a task. They are dropped if it has failed.
    pub fn give_orders(&self, token: FencingToken, orders: Orders) {
        if let Some(Running { orders: Some(inbox), .. }) = self.running.lock().unwrap().get(&token)
        {
            let _ = inbox.send(orders);
        }
    }

    /// Returns what this node keeps about the jobs' ingest.
    pub fn ingest_notes(&self) -> &IngestNotes {
        self.ingester.notes()
    }

    /// Stops a task if it is still working, and frees what it holds.
    pub fn release(&self, token: FencingToken) {
        drop(self.running.lock().unwrap().remove(&token));
    }

    /// Releases every task. Call it when a new session begins.
    pub fn release_all(&self) {
        self.running.lock().unwrap().clear();
    }

    /// Reports a success itself, and returns a failure. The futures are boxed, so that a task that
    /// only waits for its release takes little memory.
    async fn run(
        &self,
        token: FencingToken,
        task: Task,
        inbox: Option<mpsc::UnboundedReceiver<Orders>>,
        reports: &Reports,
    ) -> Result<(), Failure> {
        let Self { store, peers, slices, ingester, .. } = self;
        match task {
            Task::Ingest(it) => {
                let reply = replier(&it, token, reports);
                reply(Box::pin(ingester.run_task(token, it, reports.clone())).await?);
            }
            Task::Hold(it) => {
                let reply = replier(&it, token, reports);
                let _slice = Box::pin(slices.hold(token, it)).await?;
                reply(());
                pending().await
            }
            Task::Rotate(it) => {
                let inbox = inbox.expect("this kind of task has one");
                match Box::pin(slices.rotate(token, it, inbox, reports)).await? {}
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
            Task::SaveFromMemory(it) => {
                let reply = replier(&it, token, reports);
                reply(Box::pin(slices.save_from_memory(token, it)).await?);
            }
            Task::RemakeShard(it) => {
                let reply = replier(&it, token, reports);
                reply(Box::pin(remake_shard(store, peers, token, it)).await?);
            }
            Task::Archive(it) => {
                let reply = replier(&it, token, reports);
                reply(self.machine.archive(it).await?);
            }
            Task::MoveArchive(it) => {
                let reply = replier(&it, token, reports);
                reply(self.machine.move_archive(it).await?);
            }
            Task::WriteNotes(it) => {
                let reply = replier(&it, token, reports);
                self.machine.write_notes(it).await?;
                reply(());
            }
            Task::CallPeer(it) => {
                let reply = replier(&it, token, reports);
                // An idle connection would not show where the address leads now.
                let ping = async { peers.dialer().connect(&it.peer).await?.ask(Ping).await? };
                reply(Box::pin(ping).await.is_ok());
            }
            Task::BackUp(it) => {
                Box::pin(self.backups.back_up(it.0)).await?;
                replier(&it, token, reports)(());
            }
            Task::RestoreBackup(it) => {
                replier(&it, token, reports)(Box::pin(self.backups.restore(it.0, token)).await?);
            }
            Task::ListBackups(it) => {
                replier(&it, token, reports)(Box::pin(self.backups.list()).await?);
            }
            Task::RemoveBackups(it) => {
                Box::pin(self.backups.remove(&it.0)).await?;
                replier(&it, token, reports)(());
            }
            Task::ListCopies(it) => replier(&it, token, reports)(store.copies_between(it.digests)),
            Task::VerifyCopies(it) => {
                let reply = replier(&it, token, reports);
                Box::pin(store.verify(&it.numbers)).await;
                reply(());
            }
        }
        Ok(())
    }
}

/// Returns the function that reports this task's success. It accepts only that task's type of
/// reply.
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
        outcome = Merge::wrap(MergeEnd::Miscounted("x".repeat(MAX_FRAME_BYTES)));
    }
    let report = Report::Finished(token, Ok(outcome));
    let fail = |error: Error| {
        let failure = error.at("a task's result names too many files or blocks").into();
        Report::Finished(token, Err(failure))
    };
    check_message_size(&report).map_or_else(fail, |()| report)
}

#[cfg(test)]
mod tests {
    use rotamax_base::ErrorKind;
    use rotamax_wire::{BlockRun, Durability, Hold, MakeCopy, Rotate};

    use super::*;
    use crate::testing::{TIMEOUT, TestNode, World, tiny_job, token};

    fn runner(TestNode { shared, store, peers }: &TestNode) -> Arc<TaskRunner> {
        let slices = SliceExecutor::new(shared, store, peers);
        TaskRunner::new(shared, store, peers, &slices, Ingester::new(shared, store, peers))
    }

    /// Starts a task, and returns the kind of its error, or `None` if it succeeds or goes on.
    async fn run(
        runner: &Arc<TaskRunner>,
        serial: u64,
        task: impl Into<Task>,
    ) -> Option<ErrorKind> {
        let (reports, mut sent) = Reports::channel();
        runner.start(token(serial), Some(1), Box::new(task.into()), reports);
        let report = runner.runtime.within(TIMEOUT, async { Ok(sent.next().await) }).await.ok()?;
        let Some(Report::Finished(finished, result)) = report else { unreachable!() };
        assert_eq!(finished, token(serial));
        result.err().map(|failure| failure.error.kind)
    }

    #[test]
    fn a_task_keeps_what_it_has_made_until_it_is_released_and_a_panic_fails_only_its_task() {
        World::run(async |world| {
            let (node, (schedule, block)) = (world.node("a"), tiny_job());
            let hold = Hold {
                paging: None,
                spool: None,
                job: 1,
                schedule: node.put(&schedule.to_bytes()).await,
                slice: BlockRun::new(0..1, 1),
                example_blocks: vec![node.put(block.as_bytes()).await],
                in_memory_of: Vec::new(),
                working_bytes: 0,
                is_guest: false,
                is_irreplaceable: false,
                stand_ins: Vec::new(),
            };
            let open = Rotate {
                hold: token(1),
                epoch: 1,
                normalizers: Vec::new(),
                plan: token(0),
                carries_on: None,
                threads: 1,
                buffer_bytes: 0,
                counting_interval: None,
            };
            let runner = runner(&node);
            assert_eq!(run(&runner, 1, hold.clone()).await, None);
            assert_eq!(run(&runner, 2, open.clone()).await, None);

            // This slice lacks its example block, which is a bug that opening it trips over.
            assert_eq!(run(&runner, 3, Hold { example_blocks: Vec::new(), ..hold }).await, None);
            let faulty = Rotate { hold: token(3), ..open.clone() };
            assert_eq!(run(&runner, 4, faulty).await, Some(ErrorKind::Internal));

            runner.release(token(1));
            world.runtime.sleep(TIMEOUT).await;
            assert_eq!(run(&runner, 5, open).await, Some(ErrorKind::Fenced));
            assert_eq!(runner.slices.open_accumulators(), [token(2)]);
            runner.release_all();
            world.runtime.sleep(TIMEOUT).await;
            assert_eq!(runner.slices.open_accumulators(), []);
        });
    }

    #[test]
    fn a_task_that_is_released_while_it_works_reports_nothing() {
        World::run(async |world| {
            let (runner, from) = (runner(&world.node("a")), world.node("b").put(b"bytes").await);
            world.silence("b");
            let (reports, mut sent) = Reports::channel();
            let task = MakeCopy { from, durability: Durability::Fsynced };
            runner.start(token(1), None, Box::new(task.into()), reports);
            world.runtime.sleep(TIMEOUT / 2).await;
            runner.release(token(1));
            assert!(sent.next().await.is_none());
        });
    }

    #[test]
    fn a_result_that_is_too_long_for_one_message_becomes_a_failure() {
        let outcome = Merge::wrap(MergeEnd::Miscounted("x".repeat(MAX_FRAME_BYTES)));
        assert!(matches!(success_report(token(1), outcome), Report::Finished(_, Err(_))));
    }
}
