//! The tasks that the leader has given, from their start until their release.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use rotamax_base::{Error, Failpoint, JobScope, Variant};
use rotamax_runtime::{MAX_FRAME_BYTES, Spawned, check_message_size};
use rotamax_wire::{Command, Failure, FencingToken, Object, Outcome, Report, Save, Task};

use crate::{
    Node, accumulator::Accumulator, exchange::MovedSources, follow::Reports, slice::HeldSlice,
    stage::Output,
};

/// What tasks hold in memory is found by their fencing tokens, and only until they are released. So
/// nothing can be added to, or read from, work that the leader has fenced off.
#[derive(Default)]
pub(crate) struct Tasks {
    running: Mutex<BTreeMap<FencingToken, Spawned>>,
    pub slices: Register<HeldSlice>,
    pub accumulators: Register<Accumulator>,
    pub outputs: Register<Output>,
    pub moved_sources: MovedSources,
}

pub(crate) struct Register<T>(Mutex<BTreeMap<FencingToken, Arc<T>>>);

impl<T> Default for Register<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Register<T> {
    pub fn get(&self, token: FencingToken) -> Result<Arc<T>, Error> {
        self.0
            .lock()
            .unwrap()
            .get(&token)
            .cloned()
            .ok_or_else(|| Error::fenced(format!("{token} has been retired")))
    }

    /// Keeps `value` here until the calling task is released, and then calls `retire` on it.
    async fn hold(
        &self,
        token: FencingToken,
        value: Arc<T>,
        retire: fn(&T),
        announce: impl FnOnce(),
    ) {
        struct Held<'a, T>(&'a Register<T>, FencingToken, fn(&T));
        impl<T> Drop for Held<'_, T> {
            fn drop(&mut self) {
                let value = self.0.0.lock().unwrap().remove(&self.1);
                value.as_deref().map(self.2);
            }
        }
        self.0.lock().unwrap().insert(token, value);
        let _held = Held(self, token, retire);
        announce();
        std::future::pending().await
    }
}

impl Tasks {
    pub fn open_accumulators(&self) -> Vec<FencingToken> {
        self.accumulators.0.lock().unwrap().keys().copied().collect()
    }

    pub fn release_all(&self) {
        self.running.lock().unwrap().clear();
        self.moved_sources.forget_all();
    }
}

impl Node {
    pub(crate) fn execute(self: &Arc<Self>, command: Command, reports: &Reports) {
        match command {
            Command::Heartbeat => self.save_position(),
            Command::LogPosition(position) => {
                self.record_files.note(position);
                self.save_position();
            }
            Command::Users(users) => self.follower.lock().unwrap().users = Some(users),
            Command::Start(token, job, task) => {
                let (node, reports) = (self.clone(), reports.clone());
                let run = async move {
                    let ended = node.runtime.isolate(job, node.run(token, *task, &reports)).await;
                    if let Err(failure) = ended.unwrap_or_else(|panic| Err(panic.into())) {
                        reports.send(Report::Finished(token, Err(failure)));
                    }
                };
                self.tasks.running.lock().unwrap().insert(token, self.runtime.spawn(run));
            }
            Command::PeerIsSuspected(peer) => self.note_suspected_peer(peer),
            Command::PeerIsBack(peer) => self.suspected_peers.forget(&peer),
            Command::SourcesMoved(token, moved) => self.tasks.moved_sources.note(token, &moved),
            Command::Release(token) => {
                drop(self.tasks.running.lock().unwrap().remove(&token));
                self.tasks.moved_sources.forget(token);
            }
            Command::Remove(numbers) => self.store.remove(&numbers),
        }
    }

    async fn run(
        self: &Arc<Self>,
        token: FencingToken,
        task: Task,
        reports: &Reports,
    ) -> Result<(), Failure> {
        let ending = Ending { token, reports };
        // Boxed, so that a task that only holds memory does not keep the state of the largest.
        match task {
            Task::Ingest(it) => {
                let send = ending.of(&it);
                send(Box::pin(self.run_step(token, *it.step, it.memory_bytes)).await?);
            }
            Task::Hold(it) => {
                let send = ending.of(&it);
                let slice = Arc::new(Box::pin(self.load_slice(token, it)).await?);
                self.tasks.slices.hold(token, slice, |_| {}, || send(())).await;
            }
            Task::Open(it) => {
                let send = ending.of(&it);
                let accumulator = Arc::new(Box::pin(self.open_epoch(token, it)).await?);
                let accumulators = &self.tasks.accumulators;
                accumulators.hold(token, accumulator, Accumulator::release, || send(())).await;
            }
            Task::Stage(it) => {
                let send = ending.of(&it);
                let (end, output) = Box::pin(self.run_stage(it)).await?;
                self.tasks.outputs.hold(token, Arc::new(output), |_| {}, || send(end)).await;
            }
            Task::Save(it) => {
                ending.of(&it)(Box::pin(self.save_output(token, it.stage, &it.to)).await?)
            }
            Task::Combine(it) => ending.of(&it)(Box::pin(self.combine(token, it)).await?),
            Task::Merge(it) => ending.of(&it)(Box::pin(self.merge(token, it)).await?),
            Task::MakeCopy(it) => {
                ending.of(&it)(Box::pin(self.copy_here(&it.from, it.durability, token)).await?)
            }
        }
        Ok(())
    }
}

/// Tells the leader that a task has succeeded.
#[derive(Clone, Copy)]
struct Ending<'a> {
    token: FencingToken,
    reports: &'a Reports,
}

impl<'a> Ending<'a> {
    /// Returns the function that sends this task's reply. It accepts no other type of reply.
    fn of<T: Variant<Of = Task>>(self, _: &T) -> impl FnOnce(T::Reply) + use<'a, T> {
        move |reply| self.send(T::wrap(reply))
    }

    fn send(self, mut outcome: Outcome) {
        if Failpoint::OversizedMessages.is_on() && JobScope::current().job() == Some(2) {
            outcome = Save::wrap(vec![Object::of(&[]); MAX_FRAME_BYTES / 32]);
        }
        let report = Report::Finished(self.token, Ok(outcome));
        // Trying to send it would end the session, and with it the work of every other job.
        let fail = |error: Error| {
            let failure = error.at("a task's result names too many files or blocks").into();
            Report::Finished(self.token, Err(failure))
        };
        self.reports.send(check_message_size(&report).map_or_else(fail, |()| report))
    }
}
