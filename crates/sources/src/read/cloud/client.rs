//! Makes requests to S3, and repeats those that may yet succeed.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    io, process,
    sync::{Arc, LazyLock, Mutex, OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use object_store::path::{Path, PathPart};
use rotamax_base::{Error, Result, address::BucketAddress};
use tokio::{runtime::Runtime, task::JoinHandle};

use super::{
    failure::{Cause, Failure},
    region::Region,
    settings::{self, Store},
    window::Window,
};
use crate::read::reading_thread::{check_not_cancelled, while_waiting};

/// A store that asks for fewer requests, is out of service or can no longer be reached is given this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// The pause before such a store is asked again doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];
/// A request whose answer is faulty, or whose credentials have expired, is made again this many times.
/// Each wait is longer than the last by this much.
pub(super) const RETRIES: u32 = 10;
const BACKOFF: Duration = Duration::from_millis(50);
/// The runtime has few threads with small stacks, because a node's memory limit counts stacks in
/// full.
const THREADS: usize = 2;
const STACK_BYTES: usize = 512 << 10;
/// No shorter wait is interrupted, so that interrupted work can still clean up in a store that answers.
const UNBROKEN_WAIT: Duration = Duration::from_secs(1);

/// The client of one bucket, in the region that the store has named for it.
pub(super) struct Client {
    /// The bucket's own address.
    name: String,
    region: Region,
    /// The store, and the region for which it was made. Without one, that is the region in the settings.
    store: Mutex<(Arc<dyn Store>, Option<String>)>,
    pub window: Window,
}

impl Client {
    fn connect(name: &str) -> Result<Self> {
        let region = Region::default();
        Ok(Self::of(name, settings::connect(name, &region)?, region))
    }

    pub fn of(name: &str, store: Arc<dyn Store>, region: Region) -> Self {
        Self {
            name: name.to_owned(),
            region,
            store: Mutex::new((store, None)),
            window: Window::default(),
        }
    }

    /// Returns the store to which the next attempt at a request goes.
    pub fn store(&self) -> Arc<dyn Store> {
        let (mut store, region) =
            (self.store.lock().expect("no thread panicked"), self.region.get());
        if store.1 != region
            && let Ok(moved) = settings::connect(&self.name, &self.region)
        {
            *store = (moved, region);
        }
        store.0.clone()
    }
}

/// The threads and connections through which one process reaches S3.
pub(super) struct Connections {
    process: u32,
    /// Requests run on threads of their own, so a caller may be inside another runtime or none.
    runtime: io::Result<Runtime>,
    /// A client for each bucket that has been used, so that its connections are reused.
    pub buckets: Mutex<BTreeMap<String, Arc<Client>>>,
    /// The settings from which those clients were made.
    settings: Mutex<settings::Stamp>,
    /// A forked child has none of its parent's threads, and must neither use nor close its sockets.
    /// So it leaves those alone, and keeps its own here.
    after_fork: OnceLock<Box<Self>>,
}

impl Connections {
    fn new() -> Self {
        // An error means that the program has chosen a provider already.
        #[allow(deprecated, reason = "ring builds without CMake, and the cluster uses it already")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder
            .worker_threads(THREADS)
            .max_blocking_threads(THREADS)
            .thread_stack_size(STACK_BYTES);
        Self {
            process: process::id(),
            runtime: builder.thread_name("s3").enable_all().build(),
            buckets: Mutex::default(),
            settings: Mutex::new(settings::Stamp::now()),
            after_fork: OnceLock::new(),
        }
    }

    pub fn of_this_process() -> &'static Self {
        static FIRST: LazyLock<Connections> = LazyLock::new(Connections::new);
        let mut newest = &*FIRST;
        while newest.after_fork.get().is_some() || newest.process != process::id() {
            newest = newest.after_fork.get_or_init(|| Box::new(Self::new()));
        }
        newest
    }
}

/// Splits an address into its bucket's own address, that bucket's client, and the key or the prefix.
pub(super) fn resolve(address: &str) -> Result<(&str, Arc<Client>, &str)> {
    let no_address = || Error::bad_input("it is not an address in a bucket").at(address);
    let BucketAddress { top: name, key, .. } =
        BucketAddress::parse(address).ok_or_else(no_address)?;
    let (connections, stamp) = (Connections::of_this_process(), settings::Stamp::now());
    let mut buckets = connections.buckets.lock().expect("no thread panicked");
    let mut settings = connections.settings.lock().expect("no thread panicked");
    if *settings != stamp {
        *settings = stamp;
        buckets.clear();
    }
    if !buckets.contains_key(name) {
        let bucket = Client::connect(name).map_err(|error| error.at(address))?;
        buckets.insert(name.to_owned(), Arc::new(bucket));
    }
    Ok((name, buckets[name].clone(), key))
}

/// Returns the library's name for exactly this key. `Path::parse` would refuse two slashes in a row.
pub(super) fn path_of(key: &str) -> Result<Path> {
    let parts = key.split('/').map(|part| PathPart::parse(part).ok());
    let path = parts
        .collect::<Option<Vec<_>>>()
        .map(|it| it.into_iter().fold(Path::default(), Path::join));
    path.filter(|path| path.as_ref() == key).ok_or_else(|| {
        Error::bad_input(format!(
            "the key {key:?} cannot be asked for, because it starts with a slash, or has `.`, `..` \
             or a control character between its slashes; copy the object to another key"
        ))
    })
}

/// Like [`wait_for`], and makes the request again if its failure may pass. The library's own retries last
/// only a few seconds. A write may therefore be carried out twice.
pub(super) fn ask<
    T: Send + 'static,
    F: Future<Output = object_store::Result<T>> + Send + 'static,
>(
    request: impl Fn() -> F,
) -> Result<T, Failure> {
    let (mut failing_since, mut repeats, [mut pause, longest_pause]) = (None, 0, PAUSES);
    let mut has_moved = false;
    loop {
        let answer = wait_for(request());
        match answer.as_ref().err().map(|failure| failure.cause) {
            Some(Cause::Faulty | Cause::Expired) if repeats < RETRIES => {
                repeats += 1;
                thread::sleep(BACKOFF * repeats);
            }
            Some(Cause::Moved) if !std::mem::replace(&mut has_moved, true) => {}
            Some(Cause::Passing)
                if failing_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
            {
                // At random, so that those whom a store has turned away together do not return together.
                let share = 0.5 + (RandomState::new().hash_one(()) % 1000) as f64 / 1000.0;
                wait_for(async move {
                    tokio::time::sleep(pause.mul_f64(share)).await;
                    Ok(())
                })?;
                pause = longest_pause.min(2 * pause);
            }
            _ => return answer,
        }
    }
}

/// Begins `work` on the S3 runtime.
pub(super) fn spawn<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> Result<JoinHandle<T>> {
    let runtime = Connections::of_this_process().runtime.as_ref();
    Ok(runtime.map_err(Error::unavailable)?.spawn(work))
}

/// Runs a request on the S3 runtime, and blocks until it is answered.
pub(super) fn wait_for<T: Send + 'static>(
    work: impl Future<Output = object_store::Result<T>> + Send + 'static,
) -> Result<T, Failure> {
    let failure = |error| Failure { error, cause: Cause::Other };
    let (sender, receiver) = mpsc::sync_channel(1);
    let request = spawn(async move { sender.send(work.await).is_ok() }).map_err(failure)?;
    let error = loop {
        match while_waiting(|| receiver.recv_timeout(UNBROKEN_WAIT)) {
            Ok(answer) => return Ok(answer?),
            Err(mpsc::RecvTimeoutError::Disconnected) => {
                break Error::unavailable("the S3 client stopped before it answered a request");
            }
            Err(mpsc::RecvTimeoutError::Timeout) => {
                if let Err(error) =
                    rotamax_base::interruption::carry_on().and(check_not_cancelled())
                {
                    break error;
                }
            }
        }
    };
    request.abort();
    Err(failure(error))
}
