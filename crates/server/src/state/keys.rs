//! The certificates that admit the processes of a run.
//!
//! Each is a file in the state, which is named by its hash. Nobody lists them. A node reads the file of a caller that
//! it does not know, once. That is nearly always the leader, which tells the others through their sessions.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::{Runtime, async_trait};
use rotamax_sources::Location;
use rotamax_transport::Roster;
use rotamax_worker::Requests;
use tokio::sync::Semaphore;

use super::files::Files;

const READS_AT_ONCE: usize = 16;
/// A whole cluster may call a new leader at once.
const MOST_WAITING: usize = 4096;
const LEAST_REQUEST_TIME: Duration = Duration::from_secs(5);
const ATTEMPTS: u32 = 3;

/// One process's view of the keys.
#[derive(Clone)]
pub struct Keys(Arc<Inner>);

struct Inner {
    folder: Location,
    files: Files,
    turns: Semaphore,
    /// The node's runtime, once that has started.
    started: OnceLock<(Arc<dyn Runtime>, Requests)>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// The first is this process's own.
    in_order: Vec<Digest>,
    all: HashSet<Digest>,
    reads: HashMap<Digest, Shared<BoxFuture<'static, Result<bool>>>>,
}

impl Keys {
    pub(super) fn new(folder: Location) -> Self {
        let (files, started, known) = Default::default();
        Self(Arc::new(Inner {
            folder,
            files,
            turns: Semaphore::new(READS_AT_ONCE),
            started,
            known,
        }))
    }

    pub(super) fn start(&self, runtime: Arc<dyn Runtime>) {
        let requests = Requests::new(runtime.clone(), LEAST_REQUEST_TIME, ATTEMPTS);
        self.0.started.get_or_init(|| (runtime, requests));
    }

    pub(super) fn file_of(&self, certificate: Digest) -> Location {
        self.0.folder.join(&certificate.to_string())
    }

    /// Takes it that the state has these certificates.
    pub fn admit(&self, certificates: &[Digest]) {
        let Known { in_order, all, .. } = &mut *self.0.known.lock().unwrap();
        in_order.extend(certificates.iter().filter(|&&it| all.insert(it)));
    }

    /// Returns the certificates that have been admitted after the first `count`.
    pub fn admitted_after(&self, count: usize) -> Vec<Digest> {
        self.0.known.lock().unwrap().in_order[count..].to_vec()
    }

    /// It goes on even if the caller gives up, so that their next call is admitted at once.
    async fn read(self, certificate: Digest, requests: Requests) -> Result<bool> {
        let _turn = self.0.turns.acquire().await;
        let found = requests.make(|| self.0.files.read(self.file_of(certificate))).await;
        if matches!(found, Ok(Some(_))) {
            self.admit(&[certificate]);
        }
        self.0.known.lock().unwrap().reads.remove(&certificate);
        Ok(found?.is_some())
    }
}

#[async_trait]
impl Roster for Keys {
    async fn lists(&self, certificate: Digest) -> Result<bool> {
        let read = {
            let mut known = self.0.known.lock().unwrap();
            if known.all.contains(&certificate) {
                return Ok(true);
            }
            let started = self.0.started.get().filter(|_| known.reads.len() < MOST_WAITING);
            let (runtime, requests) =
                started.ok_or_else(|| Error::unavailable("this node cannot read a key now"))?;
            let begin = || {
                let read = self.clone().read(certificate, requests.clone()).boxed().shared();
                runtime.spawn_boxed(read.clone().map(drop).boxed());
                read
            };
            known.reads.entry(certificate).or_insert_with(begin).clone()
        };
        read.await
    }

    fn knows(&self, certificate: Digest) -> bool {
        self.0.known.lock().unwrap().all.contains(&certificate)
    }
}
