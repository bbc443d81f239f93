//! The tasks that the leader has given, from their start until their release.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use rotamax_base::{Error, JobScope, Sabotage};
use rotamax_runtime::{MAX_FRAME_BYTES, Spawned, check_message_size};
use rotamax_wire::{Failure, Object, Order, Outcome, Report, Task, Ticket};

use crate::{
    Node, accumulator::Accumulator, exchange::MovedSources, follow::Reports, slice::HeldSlice,
    stage::Output,
};

/// What tasks hold in memory is found by their tickets, and only until they are released. So
/// nothing can be added to, or read from, work that the leader has fenced off.
#[derive(Default)]
pub(crate) struct Tasks {
    running: Mutex<BTreeMap<Ticket, Spawned>>,
    pub slices: Register<HeldSlice>,
    pub accumulators: Register<Accumulator>,
    pub outputs: Register<Output>,
    pub moved_sources: MovedSources,
}

pub(crate) struct Register<T>(Mutex<BTreeMap<Ticket, Arc<T>>>);

impl<T> Default for Register<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Register<T> {
    pub fn get(&self, ticket: Ticket) -> Result<Arc<T>, Error> {
        self.0
            .lock()
            .unwrap()
            .get(&ticket)
            .cloned()
            .ok_or_else(|| Error::fenced(format!("{ticket} has been retired")))
    }

    /// Keeps `value` here until the calling task is released, and then calls `retire` on it.
    async fn hold(&self, ticket: Ticket, value: Arc<T>, retire: fn(&T), announce: impl FnOnce()) {
        struct Held<'a, T>(&'a Register<T>, Ticket, fn(&T));
        impl<T> Drop for Held<'_, T> {
            fn drop(&mut self) {
                let value = self.0.0.lock().unwrap().remove(&self.1);
                value.as_deref().map(self.2);
            }
        }
        self.0.lock().unwrap().insert(ticket, value);
        let _held = Held(self, ticket, retire);
        announce();
        std::future::pending().await
    }
}

impl Tasks {
    pub fn open_accumulators(&self) -> Vec<Ticket> {
        self.accumulators.0.lock().unwrap().keys().copied().collect()
    }

    pub fn release_all(&self) {
        self.running.lock().unwrap().clear();
        self.moved_sources.forget_all();
    }
}

impl Node {
    pub(crate) fn obey(self: &Arc<Self>, order: Order, reports: &Reports) {
        match order {
            Order::Beat => self.save_position(),
            Order::Position(position) => {
                self.record_files.note(position);
                self.save_position();
            }
            Order::Users(users) => self.allegiance.lock().unwrap().users = Some(users),
            Order::Start(ticket, job, task) => {
                let (node, reports) = (self.clone(), reports.clone());
                let run = async move {
                    let ended = node.runtime.isolate(job, node.run(ticket, *task, &reports)).await;
                    if let Err(failure) = ended.unwrap_or_else(|panic| Err(panic.into())) {
                        reports.send(Report::Finished(ticket, Err(failure)));
                    }
                };
                self.tasks.running.lock().unwrap().insert(ticket, self.runtime.spawn(run));
            }
            Order::PeerIsLate(peer) => self.note_late_peer(peer),
            Order::PeerIsBack(peer) => self.late_peers.forget(&peer),
            Order::SourcesMoved(ticket, moved) => self.tasks.moved_sources.note(ticket, &moved),
            Order::Release(ticket) => {
                drop(self.tasks.running.lock().unwrap().remove(&ticket));
                self.tasks.moved_sources.forget(ticket);
            }
            Order::Remove(numbers) => self.store.remove(&numbers),
        }
    }

    async fn run(
        self: &Arc<Self>,
        ticket: Ticket,
        task: Task,
        reports: &Reports,
    ) -> Result<(), Failure> {
        let finish = |mut outcome| {
            if Sabotage::OversizedMessages.is_on() && JobScope::current().job() == Some(2) {
                outcome = Outcome::Saved(vec![Object::of(&[]); MAX_FRAME_BYTES / 32]);
            }
            let report = Report::Finished(ticket, Ok(outcome));
            // Trying to send it would end the session, and with it the work of every other job.
            let fail = |error: Error| {
                let failure = error.at("a task's result names too many files or blocks").into();
                Report::Finished(ticket, Err(failure))
            };
            reports.send(check_message_size(&report).map_or_else(fail, |()| report))
        };
        match task {
            Task::Ingest { step, memory_bytes } => {
                finish(Outcome::Step(Box::pin(self.run_step(ticket, step, memory_bytes)).await?))
            }
            Task::Hold(hold) => {
                let slice = Arc::new(Box::pin(self.load_slice(ticket, *hold)).await?);
                self.tasks.slices.hold(ticket, slice, |_| {}, || finish(Outcome::Done)).await;
            }
            Task::Open(open) => {
                let accumulator = Arc::new(Box::pin(self.open_epoch(ticket, open)).await?);
                let announce = || finish(Outcome::Done);
                self.tasks
                    .accumulators
                    .hold(ticket, accumulator, Accumulator::release, announce)
                    .await;
            }
            Task::Stage(stage) => {
                let (outcome, output) = Box::pin(self.run_stage(stage)).await?;
                self.tasks.outputs.hold(ticket, Arc::new(output), |_| {}, || finish(outcome)).await;
            }
            Task::Save { stage, to } => {
                finish(Outcome::Saved(Box::pin(self.save_output(ticket, stage, &to)).await?))
            }
            Task::Combine(combine) => {
                finish(Outcome::Saved(vec![Box::pin(self.combine(ticket, *combine)).await?]))
            }
            Task::Merge(merge) => finish(Box::pin(self.merge(ticket, merge)).await?),
            Task::Copy { from, durability } => {
                Box::pin(self.copy_here(&from, durability, ticket)).await?;
                finish(Outcome::Done);
            }
        }
        Ok(())
    }
}
