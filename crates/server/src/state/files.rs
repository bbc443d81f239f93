//! Makes single attempts at the state's files, with a fixed number of threads.
//!
//! A request to a bucket takes no thread, and ends when its caller gives up. One to a shared folder cannot be
//! cancelled, so it keeps its thread. Each kind of request has a few threads of its own, and waits for no other kind.

use std::sync::{Arc, OnceLock};

use rayon::{ThreadPool, ThreadPoolBuilder};
use rotamax_base::{Error, Result};
use rotamax_sources::{Creation, ListedPage, Location, attempts};
use tokio::sync::{Semaphore, oneshot};

const THREADS: usize = 2;
/// They only make system calls, and a stack counts in full against a node's memory.
const STACK_BYTES: usize = 128 << 10;

/// The requests of one kind.
pub(super) struct Files {
    /// They are started when they are first needed.
    threads: OnceLock<Result<ThreadPool>>,
    /// A request waits here and not in the pool, so that it can still be given up.
    turns: Arc<Semaphore>,
}

impl Default for Files {
    fn default() -> Self {
        Self { threads: OnceLock::new(), turns: Arc::new(Semaphore::new(THREADS)) }
    }
}

impl Files {
    async fn on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let threads = self.threads.get_or_init(|| {
            let builder = ThreadPoolBuilder::new().num_threads(THREADS).stack_size(STACK_BYTES);
            builder.thread_name(|_| "state".to_owned()).build().map_err(Error::unavailable)
        });
        let threads = threads.as_ref().map_err(Error::clone)?;
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        let (answer, answered) = oneshot::channel();
        threads.spawn(move || {
            let _ = answer.send(work());
            drop(turn);
        });
        answered.await.map_err(Error::unavailable)?
    }

    pub async fn read(&self, file: Location) -> Result<Option<Vec<u8>>> {
        match file.local_path() {
            Some(_) => self.on_thread(move || file.read()).await,
            None => attempts::read(file.to_string()).await,
        }
    }

    pub async fn list(
        &self,
        folder: Location,
        after: String,
        token: Option<String>,
    ) -> Result<ListedPage> {
        let Some(path) = folder.local_path().map(ToOwned::to_owned) else {
            return attempts::list(format!("{folder}/"), after, token).await;
        };
        let with_size = move |name: String| {
            // It may have been removed since.
            let bytes = path.join(&name).metadata().map_or(0, |it| it.len());
            (name, bytes)
        };
        let list = move || Ok(folder.list_after(&after)?.into_iter().map(with_size).collect());
        Ok(ListedPage { objects: self.on_thread(list).await?, token: None })
    }

    pub async fn create(&self, file: Location, bytes: Vec<u8>) -> Result<bool> {
        let creation = match file.local_path() {
            Some(_) => self.on_thread(move || file.create(&bytes)).await?,
            None => attempts::create(file.to_string(), bytes).await?,
        };
        match creation {
            Creation::Created => Ok(true),
            Creation::Exists => Ok(false),
            Creation::Unknown(error) => Err(error),
        }
    }

    pub async fn write(&self, file: Location, bytes: Vec<u8>) -> Result<()> {
        match file.local_path() {
            Some(_) => self.on_thread(move || file.write(&bytes)).await,
            None => attempts::write(file.to_string(), bytes).await,
        }
    }

    pub async fn delete(&self, folder: Location, names: Vec<String>) -> Result<()> {
        let files = Vec::from_iter(names.iter().map(|name| folder.join(name)));
        match folder.local_path() {
            Some(_) => self.on_thread(move || Location::delete_all(&files)).await,
            None => attempts::delete(files.iter().map(Location::to_string).collect()).await,
        }
    }
}
