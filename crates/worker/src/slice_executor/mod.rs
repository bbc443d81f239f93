//! The training that a node does as a slice replica.
//!
//! The leader's tasks come in this order. `Hold` loads a slice (`slice`). In each epoch, `Open`
//! loads the normalizers and makes an accumulator (`accumulator`), many `Stage` tasks run tiles and
//! add their mass to it (`stage`), and `Merge` turns the mass into the next normalizers (`merge`).
//! Other replicas read the class blocks and the mass from this node's memory (`pull`).

mod accumulator;
mod merge;
mod pull;
mod sections;
mod slice;
mod stage;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::Runtime;
use rotamax_wire::{BlockRun, FencingToken, JobId};

pub(crate) use self::sections::remake_shard;
use self::{accumulator::Accumulator, slice::HeldSlice, stage::Output};
use crate::{
    cores::Cores, host::Shared, memory::Memory, metrics::Counters, peer_client::PeerClient,
    store::ObjectStore,
};

/// Holds slices, accumulators and the outputs of stages in memory, and trains on them.
///
/// Each of these is found by the fencing token of the task that made it, and only for as long as
/// that task keeps its [`Held`]. So nothing can be added to, or read from, work that the leader has
/// fenced off.
pub(crate) struct SliceExecutor {
    threads: u32,
    runtime: Arc<dyn Runtime>,
    memory: Arc<Memory>,
    counters: Arc<Counters>,
    store: Arc<ObjectStore>,
    peers: Arc<PeerClient>,
    cores: Cores,
    slices: Register<HeldSlice>,
    accumulators: Register<Accumulator>,
    outputs: Register<Output>,
    last_slice: Mutex<Option<(Digest, BlockRun)>>,
    /// The job and the epoch that were opened last, and when that epoch was first opened.
    last_epoch: Mutex<Option<(JobId, u32, Duration)>>,
}

impl SliceExecutor {
    pub fn new(shared: &Shared, store: &Arc<ObjectStore>, peers: &Arc<PeerClient>) -> Arc<Self> {
        Arc::new(Self {
            threads: shared.spec.threads,
            runtime: shared.runtime.clone(),
            memory: shared.memory.clone(),
            counters: shared.counters.clone(),
            store: store.clone(),
            peers: peers.clone(),
            cores: Cores::new(shared.runtime.clone(), shared.spec.threads),
            slices: Register::new(|_| {}),
            accumulators: Register::new(Accumulator::release),
            outputs: Register::new(|_| {}),
            last_slice: Mutex::default(),
            last_epoch: Mutex::default(),
        })
    }

    /// Returns the fencing tokens of the accumulators that have not been released.
    pub fn open_accumulators(&self) -> Vec<FencingToken> {
        self.accumulators.values.lock().unwrap().keys().copied().collect()
    }

    /// Returns the schedule's digest and the example blocks of the slice that was loaded last. They
    /// are probably still cached, so a new leader prefers to give this node the same slice.
    pub fn last_slice(&self) -> Option<(Digest, BlockRun)> {
        *self.last_slice.lock().unwrap()
    }

    /// Returns the job and the epoch that this node last worked on, and how long ago it began to.
    /// A new leader times the epoch from then.
    pub fn last_epoch(&self) -> Option<(JobId, u32, Duration)> {
        let (job, epoch, began) = (*self.last_epoch.lock().unwrap())?;
        Some((job, epoch, self.runtime.now().saturating_sub(began)))
    }

    fn note_epoch(&self, job: JobId, epoch: u32) {
        let mut last = self.last_epoch.lock().unwrap();
        last.take_if(|last| (last.0, last.1) != (job, epoch));
        last.get_or_insert((job, epoch, self.runtime.now()));
    }
}

/// What the tasks of one kind hold in memory, by their fencing tokens.
struct Register<T> {
    values: Mutex<BTreeMap<FencingToken, Arc<T>>>,
    /// Is called on each value that is removed, because threads may still be using it.
    retire: fn(&T),
}

impl<T> Register<T> {
    fn new(retire: fn(&T)) -> Self {
        Self { values: Mutex::default(), retire }
    }

    fn insert(&self, token: FencingToken, value: T) -> Held<'_, T> {
        self.values.lock().unwrap().insert(token, Arc::new(value));
        Held { register: self, token }
    }

    fn get(&self, token: FencingToken) -> Result<Arc<T>> {
        let value = self.values.lock().unwrap().get(&token).cloned();
        value.ok_or_else(|| Error::fenced(format!("the fencing token {token} has been retired")))
    }
}

/// Keeps what a task has made available to other tasks and to peers, until it is dropped.
#[must_use = "dropping it frees what the task has made"]
pub(crate) struct Held<'a, T> {
    register: &'a Register<T>,
    token: FencingToken,
}

impl<T> Drop for Held<'_, T> {
    fn drop(&mut self) {
        let value = self.register.values.lock().unwrap().remove(&self.token);
        value.as_deref().map(self.register.retire);
    }
}
