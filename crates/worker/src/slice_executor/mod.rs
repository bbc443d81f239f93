//! The training that a node does as a slice replica.
//!
//! `Hold` loads a run of slices (`slice`), of which part may stay on disk (`pager`). In each epoch, `Rotate` loads the normalizers and makes an
//! accumulator (`epoch`, `accumulator`, `arenas`). It then runs stages, and hands class blocks to other replicas
//! (`rotation`), within the memory of a `buffer`. `Combine` joins the parts of a split lap (`combine`), and
//! `Merge` turns the mass into the next normalizers (`merge`), for which replicas read each other's
//! mass (`pull`).

mod accumulator;
mod arenas;
mod buffer;
mod combine;
mod epoch;
mod merge;
mod pager;
mod pull;
mod rotation;
mod sections;
mod slice;
#[cfg(test)]
mod tests;
mod watched;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::Runtime;
use rotamax_wire::{BlockRun, FencingToken, JobId, Timeouts};

pub(crate) use self::sections::remake_shard;
use self::{epoch::OpenEpoch, rotation::Plans, slice::HeldSlice};
use crate::{
    cores::Cores, host::Shared, memory::Memory, metrics::Counters, peer_client::PeerClient,
    store::ObjectStore,
};

/// Holds slices, accumulators and class blocks in memory, and trains on them.
///
/// Each of these is found by the fencing token of the task that made it, and only for as long as
/// that task keeps its [`Held`]. So nothing can be added to, or read from, work that the leader has
/// fenced off.
pub(crate) struct SliceExecutor {
    threads: u32,
    timeouts: Timeouts,
    runtime: Arc<dyn Runtime>,
    memory: Arc<Memory>,
    counters: Arc<Counters>,
    store: Arc<ObjectStore>,
    peers: Arc<PeerClient>,
    cores: Cores,
    slices: Register<HeldSlice>,
    epochs: Register<OpenEpoch>,
    plans: Plans,
    /// The epoch that was open when the leader changed, and until when it is kept. [`Memory`] owns it.
    unadopted: Mutex<Option<(Weak<OpenEpoch>, Duration)>>,
    last_slice: Mutex<Option<(Digest, BlockRun)>>,
    /// The job and the epoch that were opened last, and when that epoch was first opened.
    last_epoch: Mutex<Option<(JobId, u32, Duration)>>,
}

impl SliceExecutor {
    pub fn new(shared: &Shared, store: &Arc<ObjectStore>, peers: &Arc<PeerClient>) -> Arc<Self> {
        Arc::new(Self {
            threads: shared.spec.threads,
            timeouts: shared.timeouts,
            runtime: shared.runtime.clone(),
            memory: shared.memory.clone(),
            counters: shared.counters.clone(),
            store: store.clone(),
            peers: peers.clone(),
            cores: Cores::new(shared.runtime.clone(), shared.spec.threads),
            slices: Register::new(),
            epochs: Register::new(),
            plans: Plans::default(),
            unadopted: Mutex::default(),
            last_slice: Mutex::default(),
            last_epoch: Mutex::default(),
        })
    }

    /// Returns the fencing tokens of the accumulators that have not been released.
    pub fn open_accumulators(&self) -> Vec<FencingToken> {
        self.epochs.values.lock().unwrap().keys().copied().collect()
    }

    /// Keeps the latest open epoch, with its slices, after its tasks have been released. Call it on
    /// joining a new leader, which may then have the node carry on with that epoch.
    pub fn keep_for_adoption(&self) {
        let open = self.epochs.all().into_iter().filter(|it| !it.slice().is_guest());
        let latest = self.unadopted().into_iter().chain(open).max_by_key(|it| it.number());
        let until = self.runtime.now() + self.timeouts.time_to_adopt();
        *self.unadopted.lock().unwrap() = latest.as_ref().map(|it| (Arc::downgrade(it), until));
        self.memory.set_unadopted(latest.map(|it| Box::new(it) as _));
    }

    /// Frees an epoch that the leader has not adopted in time. Call it now and then.
    pub fn expire_unadopted(&self) {
        let until = self.unadopted.lock().unwrap().as_ref().map(|it| it.1);
        if until.is_some_and(|until| self.runtime.now() >= until) {
            self.drop_unadopted();
        }
    }

    fn unadopted(&self) -> Option<Arc<OpenEpoch>> {
        self.unadopted.lock().unwrap().as_ref()?.0.upgrade()
    }

    fn drop_unadopted(&self) {
        *self.unadopted.lock().unwrap() = None;
        self.memory.set_unadopted(None);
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
}

impl<T> Register<T> {
    fn new() -> Self {
        Self { values: Mutex::default() }
    }

    fn insert(&self, token: FencingToken, value: Arc<T>) -> Held<'_, T> {
        self.values.lock().unwrap().insert(token, value);
        Held { register: self, token }
    }

    fn all(&self) -> Vec<Arc<T>> {
        self.values.lock().unwrap().values().cloned().collect()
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
        drop(value);
    }
}
