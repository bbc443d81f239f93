//! The client on real sockets, for callers that have no asynchronous runtime of their own.

use std::{
    ops::Deref,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_features::{Catalogue, CatalogueHeader};
use rotamax_model::{Blocks, CompactSource, Folder, Partial, Parts, Provenance, Query, Scorer};
use rotamax_runtime::Network;
use rotamax_transport::{ConnectionFile, TokioRuntime};
use tokio::runtime::{Builder, Runtime};

use crate::{Client, Model, ModelName, StoredModel};

const READERS_LAST_WORD: Duration = Duration::from_millis(300);
const INTERRUPT_CHECK: Duration = Duration::from_millis(100);

/// A [`Client`] and the threads that it runs on. Call it as in `cluster.run(cluster.jobs())`.
#[derive(Clone)]
pub struct Blocking {
    client: Client,
    user: Arc<str>,
    threads: Arc<Threads>,
    interrupt: Arc<dyn Fn() -> Result<()> + Send + Sync>,
    show_warning: Option<fn(&str)>,
}

impl Blocking {
    /// Prepares to use a cluster. `path` is the folder of `cluster up`, or a connection file.
    pub fn connect(path: &Path) -> Result<Self> {
        Self::connect_with(&ConnectionFile::load(path)?)
    }

    /// Like [`Self::connect`], for a connection file that is in memory.
    pub fn connect_with(file: &ConnectionFile) -> Result<Self> {
        Self::over(&file.nodes, file.network()?, &file.user_name()?)
    }

    /// Prepares to use the cluster of these nodes as `user`, through a network that has its own credentials.
    pub fn over(nodes: &[String], network: Arc<dyn Network>, user: &str) -> Result<Self> {
        // A query has a socket for each node, and the usual soft limit is 1,024.
        let _ = rlimit::increase_nofile_limit(16_384);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let tokio =
            Builder::new_multi_thread().worker_threads(cores.min(4)).enable_all().build()?;
        let runtime = TokioRuntime::on(tokio.handle().clone());
        let client = Client::new(nodes, network, runtime);
        let open_readers = client.open_readers.clone();
        Ok(Self {
            client,
            user: user.into(),
            threads: Arc::new(Threads { tokio: Some(tokio), open_readers }),
            interrupt: Arc::new(|| Ok(())),
            show_warning: None,
        })
    }

    /// The name in the connection's certificate. That user owns the jobs that are submitted with
    /// it.
    pub fn user(&self) -> &str {
        &self.user
    }

    /// Has [`Self::run`] call `check` on the waiting thread ten times a second, and stop with its
    /// error. This is how Ctrl-C reaches a call from Python.
    #[must_use]
    pub fn interrupted_by(self, check: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self { interrupt: Arc::new(check), ..self }
    }

    /// Has [`Self::run`] pass the client's [warning](Client::take_warning) to `show`.
    #[must_use]
    pub fn warning_through(self, show: fn(&str)) -> Self {
        Self { show_warning: Some(show), ..self }
    }

    /// See [`Client::for_one_command`].
    #[must_use]
    pub fn for_one_command(self) -> Self {
        Self { client: self.client.for_one_command(), ..self }
    }

    /// Runs one of the client's asynchronous methods, and blocks until it has ended.
    pub fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let tokio = self.threads.tokio.as_ref().expect("it is taken only when dropped");
        let result = tokio.block_on(async {
            tokio::select! {
                biased;
                result = work => result,
                error = self.interruption() => Err(error),
            }
        });
        if let Some(show) = self.show_warning {
            self.take_warning().into_iter().for_each(show);
        }
        result
    }

    /// Opens a committed model, as [`Client::model`] does, for use without `async`.
    pub fn open_model(&self, name: ModelName) -> Result<ClusterModel> {
        Ok(ClusterModel { model: self.run(self.model(name))?, cluster: self.clone() })
    }

    /// Opens a committed model to make a compact file of it, without downloading its features' names.
    pub fn open_to_compact(&self, name: ModelName) -> Result<impl CompactSource + use<>> {
        Ok(UnloadedModel { model: self.run(self.stored_model(name))?, cluster: self.clone() })
    }

    /// Does what [`StoredModel::export`] does. If the nodes turn out to lack some of the model, such as its
    /// normalizers, it is copied from the archive.
    pub fn export(
        &self,
        model: &StoredModel,
        out: &Path,
        parts: Parts,
        written: &(dyn Fn() + Sync),
    ) -> Result<()> {
        rotamax_model::check_output_place(out)?;
        let Err(error) = self.run(model.export(out, parts, written)) else { return Ok(()) };
        let name =
            ModelName { job: model.read_pin.view().job, epoch: Some(model.provenance().epoch) };
        let is_lacking = matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotFound);
        match is_lacking.then(|| self.archived_copy(name)) {
            Some(Ok(Some(archived))) => Folder::open(&archived)?.copy_to(out, parts),
            _ => Err(error),
        }
    }

    async fn interruption(&self) -> Error {
        loop {
            tokio::time::sleep(INTERRUPT_CHECK).await;
            if let Err(error) = (self.interrupt)() {
                return error;
            }
        }
    }
}

impl Deref for Blocking {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

/// A cluster's model, for `predict`, `evaluate` and `compare`.
pub struct ClusterModel {
    pub(crate) model: Model,
    cluster: Blocking,
}

impl ClusterModel {
    /// Writes the model's folder, as [`Blocking::export`] does.
    pub fn export(&self, out: &Path, parts: Parts) -> Result<()> {
        self.cluster.export(&self.model, out, parts, &|| ())
    }
}

impl Scorer for ClusterModel {
    fn provenance(&self) -> &Provenance {
        self.model.provenance()
    }

    fn catalogue(&self) -> &Catalogue {
        self.model.catalogue()
    }

    fn score(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
        self.cluster.run(self.model.score(queries, top))
    }

    fn squared_norm(&self) -> Result<f64> {
        self.cluster.run(self.model.squared_norm())
    }

    fn penalty(&self) -> f64 {
        self.model.schedule.penalty()
    }

    fn batch_bytes(&self) -> usize {
        self.model.ample_batch_bytes()
    }

    fn blocks(&self, scratch: &Path) -> Result<Blocks<'_>> {
        Ok(self.cluster.run(self.model.spool_blocks(scratch))?.finish())
    }
}

/// See [`Blocking::open_to_compact`].
struct UnloadedModel {
    model: StoredModel,
    cluster: Blocking,
}

impl CompactSource for UnloadedModel {
    fn provenance(&self) -> &Provenance {
        self.model.provenance()
    }

    fn path(&self) -> Option<&Path> {
        None
    }

    fn header(&self) -> &CatalogueHeader {
        self.model.header()
    }

    fn visit_names(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.cluster.run(self.model.each_page(visit))
    }

    fn squared_norm(&self) -> Result<f64> {
        self.cluster.run(self.model.squared_norm())
    }

    fn penalty(&self) -> f64 {
        self.model.schedule.penalty()
    }

    fn blocks(&self, scratch: &Path) -> Result<Blocks<'_>> {
        Ok(self.cluster.run(self.model.spool_blocks(scratch))?.finish())
    }
}

struct Threads {
    tokio: Option<Runtime>,
    open_readers: Arc<AtomicUsize>,
}

impl Drop for Threads {
    /// Abandoned work, such as the hashing of a huge file, must not delay an exit. Only readers get a
    /// moment to say that they have finished, or the cluster would keep their epochs for minutes.
    fn drop(&mut self) {
        let deadline = Instant::now() + READERS_LAST_WORD;
        while self.open_readers.load(Ordering::Relaxed) > 0 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        if let Some(tokio) = self.tokio.take() {
            tokio.shutdown_background();
        }
    }
}
