//! The tasks that the leader has given, from their start until their release.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use rotamax_base::Error;
use rotamax_host::Spawned;
use rotamax_protocol::{Failure, Order, Outcome, Report, Task, Ticket};

use crate::{
    Node,
    follow::Reports,
    seat::{Batch, Seat},
};

#[derive(Default)]
pub(crate) struct Tasks {
    running: Mutex<BTreeMap<Ticket, Spawned>>,
    /// By generation.
    pub seats: Register<Seat>,
    /// A hand-off is accepted only if its batch is here.
    pub batches: Register<Batch>,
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
    pub fn open_batches(&self) -> Vec<Ticket> {
        self.batches.0.lock().unwrap().keys().copied().collect()
    }

    pub fn release_all(&self) {
        self.running.lock().unwrap().clear();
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
            Order::Release(ticket) => drop(self.tasks.running.lock().unwrap().remove(&ticket)),
            Order::Remove(numbers) => {
                let (store, copies) = (self.store.clone(), self.store.withdraw(numbers));
                self.runtime.spawn_blocking(Box::new(move || {
                    copies.iter().for_each(|copy| store.unlink(copy))
                }));
            }
        }
    }

    async fn run(
        self: &Arc<Self>,
        ticket: Ticket,
        task: Task,
        reports: &Reports,
    ) -> Result<(), Failure> {
        let finish = |outcome| reports.send(Report::Finished(ticket, Ok(outcome)));
        match task {
            Task::Ingest { step, memory_bytes } => {
                finish(Box::pin(self.ingest(ticket, step, memory_bytes)).await?)
            }
            Task::Trial(trial) => {
                Box::pin(self.run_trial(trial)).await?;
                reports.send(Report::Beat(self.meters()));
                finish(Outcome::Done);
            }
            Task::Seat(seat) => {
                let seat = Box::pin(self.take_seat(ticket, seat)).await?;
                self.tasks
                    .seats
                    .hold(seat.generation, Arc::new(seat), Seat::retire, || finish(Outcome::Done))
                    .await;
            }
            Task::Open(open) => {
                let batch = Box::pin(self.open_batch(open, reports.clone())).await?;
                self.tasks
                    .batches
                    .hold(batch.ticket, Arc::new(batch), Batch::retire, || finish(Outcome::Done))
                    .await;
            }
            Task::Lap(lap) => finish(Outcome::Lapped(Box::pin(self.run_lap(ticket, lap)).await?)),
            Task::Seal { batch, to } => {
                let (mass, class_blocks, spent) = self.tasks.batches.get(batch)?.seal()?;
                // Pinned by the batch, which lives until every member has sealed.
                finish(Outcome::Sealed {
                    mass: Box::pin(self.save(Arc::new(mass), &to, batch)).await?,
                    class_blocks,
                    spent,
                });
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
