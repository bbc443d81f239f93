//! Keeps the extents that are on their way or have arrived, within a limit on their memory.

use std::{
    collections::{HashMap, VecDeque},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, Weak},
};

use tokio::sync::Semaphore;

use crate::{
    FileVersion,
    read::cloud::{Fetch, RangeRequest},
};

/// A reader has at most this much on its way. At 50 ms a request, that brings about 200 MB a second.
const MOST_WINDOW_BYTES: u64 = 16 << 20;
const LEAST_WINDOW_BYTES: u64 = 1 << 20;
/// At most this many requests are under way, and one for each so many bytes of the limit, which their
/// connections' buffers must not outgrow.
const MOST_REQUESTS: u64 = 128;
const LIMIT_BYTES_FOR_A_REQUEST: u64 = 512 << 10;
/// What an extent takes beside its bytes, which is mostly its request.
const EXTENT_OVERHEAD_BYTES: u64 = 8 << 10;
/// The sizes of at most this many objects are remembered.
const MOST_SIZES: usize = 256;

/// Keeps some memory taken until it is dropped.
pub type SparePermit = Box<dyn Send + Sync>;
type TakeMemory = Box<dyn Fn(u64) -> Option<SparePermit> + Send + Sync>;

/// The memory in which some readers share what has been fetched for them. An extent stays until its room is
/// needed, so data that fits is fetched only once, however often it is read.
#[derive(Clone)]
pub struct ReadAhead {
    pool: Arc<Pool>,
    /// See [`Self::for_job`].
    job: u64,
}

struct Pool {
    window_bytes: u64,
    take_memory: Option<TakeMemory>,
    /// See [`ReadAhead::joins_extents`].
    joins_extents: bool,
    turns: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    most_bytes: u64,
    held_bytes: u64,
    extents: HashMap<ExtentName, Arc<Extent>>,
    /// The extents' names, oldest first.
    order: VecDeque<ExtentName>,
    sizes: HashMap<ObjectName, u64>,
}

/// One version of one object, as one job has listed it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct ObjectName {
    job: u64,
    address: Arc<str>,
    version: FileVersion,
}

type ExtentName = (ObjectName, Range<u64>);

/// A range of an object. A reader that will need it keeps a [`Claim`].
pub(super) struct Extent {
    pub fetch: Fetch,
    _permit: Option<SparePermit>,
}

/// Keeps an extent from making room for another. Its memory can still be taken back for other work.
pub(super) type Claim = Weak<Extent>;

fn memory_bytes(range: &Range<u64>) -> u64 {
    range.end - range.start + EXTENT_OVERHEAD_BYTES
}

impl State {
    /// Removes the oldest extent that nobody has claimed or, with `even_if_claimed`, else the newest.
    fn evict(&mut self, even_if_claimed: bool) -> Option<Arc<Extent>> {
        let unclaimed = self.order.iter().position(|it| Arc::weak_count(&self.extents[it]) == 0);
        let newest = self.order.len().checked_sub(1).filter(|_| even_if_claimed);
        let name = self.order.remove(unclaimed.or(newest)?)?;
        self.held_bytes -= memory_bytes(&name.1);
        self.extents.remove(&name)
    }
}

impl ReadAhead {
    /// With this much memory for each reader, none waits for another's.
    pub const READER_BYTES: u64 = 3 * MOST_WINDOW_BYTES;

    /// About the memory that keeps a piece of this size.
    pub fn bytes_to_hold(piece_bytes: u64) -> u64 {
        piece_bytes + piece_bytes / 16 + EXTENT_OVERHEAD_BYTES
    }

    /// Makes one that takes up to `most_bytes`, for about this many readers at a time.
    pub fn new(most_bytes: u64, readers: usize) -> Self {
        Self::of(most_bytes, readers, None)
    }

    /// Like [`Self::new`], for a node of a cluster. It takes only the memory that `take_memory` grants. That may call
    /// [`Self::give_back`].
    pub fn within(
        most_bytes: u64,
        readers: usize,
        take_memory: impl Fn(u64) -> Option<SparePermit> + Send + Sync + 'static,
    ) -> Self {
        Self::of(most_bytes, readers, Some(Box::new(take_memory)))
    }

    fn of(most_bytes: u64, readers: usize, take_memory: Option<TakeMemory>) -> Self {
        let share = most_bytes / readers.max(1) as u64 / (Self::READER_BYTES / MOST_WINDOW_BYTES);
        let requests = (most_bytes / LIMIT_BYTES_FOR_A_REQUEST).clamp(1, MOST_REQUESTS);
        let pool = Pool {
            window_bytes: share.clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES),
            joins_extents: take_memory.is_some(),
            take_memory,
            turns: Arc::new(Semaphore::new(requests as usize)),
            state: Mutex::new(State { most_bytes, ..State::default() }),
        };
        Self { pool: Arc::new(pool), job: 0 }
    }

    /// Returns one that shares this memory, but no bytes with other jobs. Some gateways give every version
    /// of a file the same ETag.
    #[must_use]
    pub fn for_job(&self, job: u64) -> Self {
        Self { pool: self.pool.clone(), job }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.pool.state.lock().expect("no reader panicked")
    }

    /// The most memory that it may take.
    pub fn most_bytes(&self) -> u64 {
        self.state().most_bytes
    }

    /// Frees one extent, unless there is none.
    pub fn give_back(&self) -> bool {
        let evicted = self.state().evict(true);
        evicted.is_some()
    }

    /// Frees one extent that no reader is waiting for, if there is one.
    pub fn free_unclaimed(&self) -> bool {
        let evicted = self.state().evict(false);
        evicted.is_some()
    }

    /// Frees all its memory, and takes no more. Its readers go on with requests of their own.
    pub fn close(&self) {
        let closed = std::mem::take(&mut *self.state());
        drop(closed);
    }

    /// How far ahead of one reader it fetches.
    pub(crate) fn window_bytes(&self) -> u64 {
        self.pool.window_bytes
    }

    /// Whether adjacent extents share a request. A request costs a store as much as several megabytes do, and a cluster
    /// is bound by its store. A lone process is bound by its connections, so it uses many (journal/long-requests.md).
    pub(super) fn joins_extents(&self) -> bool {
        self.pool.joins_extents
    }

    pub(super) fn name(&self, address: &str, version: FileVersion) -> ObjectName {
        ObjectName { job: self.job, address: address.into(), version }
    }

    pub(super) fn size_of(&self, object: &ObjectName) -> Option<u64> {
        self.state().sizes.get(object).copied()
    }

    pub(super) fn note_size(&self, object: ObjectName, bytes: u64) {
        let sizes = &mut self.state().sizes;
        if sizes.len() >= MOST_SIZES {
            sizes.clear();
        }
        sizes.insert(object, bytes);
    }

    /// Prepares to claim extents of this object.
    pub(super) fn claimer<'a>(&'a self, object: &'a ObjectName) -> Claimer<'a> {
        Claimer { ahead: self, object, unsent: None }
    }
}

/// Claims extents of one object. The last request is sent when this is dropped.
pub(super) struct Claimer<'a> {
    ahead: &'a ReadAhead,
    object: &'a ObjectName,
    unsent: Option<RangeRequest>,
}

impl Drop for Claimer<'_> {
    fn drop(&mut self) {
        self.send();
    }
}

impl Claimer<'_> {
    fn send(&mut self) {
        // If it cannot be sent, its extents fail.
        _ = self.unsent.take().map(|it| it.send(self.ahead.pool.turns.clone()));
    }

    /// Whether an extent that starts here would take no request of its own.
    pub fn would_join(&self, start: u64) -> bool {
        self.ahead.joins_extents() && self.unsent.as_ref().is_some_and(|it| it.end() == start)
    }

    /// Has an extent fetched, unless that has been done. Returns `None` if there is no memory for it.
    pub fn claim(&mut self, range: Range<u64>) -> Option<Claim> {
        let (ahead, object) = (self.ahead, self.object);
        let (bytes, name) = (memory_bytes(&range), (object.clone(), range.clone()));
        let usable = |state: &State| {
            state.extents.get(&name).filter(|it| !it.fetch.has_failed()).map(Arc::downgrade)
        };
        if let Some(claim) = usable(&ahead.state()) {
            return Some(claim);
        }
        let _permit = loop {
            match ahead.pool.take_memory.as_ref().map(|take| take(bytes)) {
                Some(None) => ahead.free_unclaimed().then_some(())?,
                permit => break permit.flatten(),
            }
        };
        let mut state = ahead.state();
        if let Some(claim) = usable(&state) {
            return Some(claim);
        }
        while !state.extents.contains_key(&name) && state.held_bytes + bytes > state.most_bytes {
            state.evict(false)?;
        }
        if !self.would_join(range.start) {
            self.send();
        }
        let new = || RangeRequest::new(object.address.clone(), object.version, range.start);
        let fetch = self.unsent.get_or_insert_with(new).extend_to(range.end);
        let extent = Arc::new(Extent { fetch, _permit });
        let claim = Arc::downgrade(&extent);
        if state.extents.insert(name.clone(), extent).is_none() {
            state.held_bytes += bytes;
            state.order.push_back(name);
        }
        Some(claim)
    }
}
