//! What a node is given by the program that runs it, and what all its components share.

use std::sync::Arc;

use futures::future::BoxFuture;
use rotamax_base::{Digest, Error, Result};
use rotamax_planner::IngestScale;
use rotamax_runtime::{Disk, Etcd, Network, Runtime};
use rotamax_sources::{BucketRequests, CheckedPath};
use rotamax_wire::{
    Archive, JobId, NodeSpec, Opened, Timeouts, Withdrawal, archive::MoveArchive,
    name_history::WriteNotes,
};

use crate::{departure::Departure, memory::Memory, metrics::Counters, record_log::RecordStore};

/// A node's only access to the world. `rotamax-server` supplies real parts, and `rotamax-sim`
/// supplies simulated ones.
pub struct Host {
    /// Provides time, tasks, threads and random numbers.
    pub runtime: Arc<dyn Runtime>,
    /// Opens connections to other nodes.
    pub network: Arc<dyn Network>,
    /// Holds the copies of objects, within the node's disk budget.
    pub disk: Arc<dyn Disk>,
    /// Holds the replica of etcd's records, which is not counted in the node's disk budget.
    pub records_disk: Arc<dyn Disk>,
    /// Elects the leader, and stores its records.
    pub etcd: Arc<dyn Etcd>,
    /// Answers questions about the process and its machine.
    pub machine: Arc<dyn Machine>,
}

/// The facts about a node's process and machine that only the operating system knows.
pub trait Machine: Send + Sync + 'static {
    /// Fails unless clients are allowed to have this node read what is at `path`. This is the
    /// node's [`rotamax_sources::FileAccess`].
    fn readable(&self, path: &str) -> Result<CheckedPath>;

    /// Like [`Self::readable`], for an existing folder or an address in which this node is to write a
    /// scoring job's answers.
    fn writable(&self, path: &str) -> Result<CheckedPath> {
        Err(Error::bad_input("this node may write nowhere").at(path))
    }

    /// Whether the users' files are real ones, which may hang. Each step then reads them on a
    /// [`rotamax_sources::ReadingThread`]. A simulated machine has no real threads.
    fn may_files_hang(&self) -> bool {
        false
    }

    /// Whether ingest's temporary objects may stay in spare memory. Only the simulator forbids that, on
    /// the nodes whose disks' faults are to reach those objects.
    fn may_keep_scratch_in_memory(&self) -> bool {
        true
    }

    /// Which clusters and jobs ingest takes to be large while this node leads. Only the simulator changes it.
    fn ingest_scale(&self) -> IngestScale {
        IngestScale::REAL
    }

    /// Carries out an [`Archive`] task. Dropping the future stops the work. A simulated machine has no
    /// archive.
    fn archive(&self, _task: Archive) -> BoxFuture<'static, Result<Opened>> {
        Box::pin(async { Err(Error::unavailable("this machine can reach no archive")) })
    }

    /// Carries out a [`MoveArchive`] task, in the same way.
    fn move_archive(&self, _task: MoveArchive) -> BoxFuture<'static, Result<Vec<String>>> {
        Box::pin(async { Err(Error::unavailable("this machine can reach no archive")) })
    }

    /// Writes notes in the archive. A simulated machine keeps none, because no simulated client reads them.
    fn write_notes(&self, _task: WriteNotes) -> BoxFuture<'static, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// The store, which outlasts the nodes, in which committed epochs are backed up. The leader's decides whether
    /// they are.
    fn backups(&self) -> Option<Arc<dyn RecordStore>> {
        None
    }

    /// In a run, returns the hashes of the certificates that this process has admitted, without the first few.
    fn admitted_keys(&self, _after: usize) -> Vec<Digest> {
        Vec::new()
    }

    /// Admits the holders of these certificates, on the leader's word that the state has them.
    fn admit_keys(&self, _certificates: &[Digest]) {}

    /// Notes withdrawals where a restore of the node's folder leaves them alone. It blocks.
    fn note_withdrawals(&self, _withdrawals: &[Withdrawal]) -> Result<()> {
        Ok(())
    }

    /// Returns those that have been noted. It blocks.
    fn withdrawals(&self) -> Vec<Withdrawal> {
        Vec::new()
    }

    /// Returns a hash that identifies the cluster's credentials, if a cluster with other credentials
    /// could reach the same records.
    fn credentials(&self) -> Option<Digest> {
        None
    }

    /// Returns how many cores the process may run on, which can be more than the node's threads.
    fn cores(&self) -> u32;

    /// Returns how many bytes the process has written to its sockets since it started.
    fn sent_bytes(&self) -> u64;

    /// Returns the memory that the process uses now, and the most that it has ever used.
    fn memory_bytes(&self) -> (u64, u64);

    /// Returns the totals of the process's requests to buckets.
    fn bucket_requests(&self) -> BucketRequests {
        BucketRequests::default()
    }

    /// Returns the job whose work crashed this node's previous process, if one did.
    fn crashed_by(&self) -> Option<JobId> {
        None
    }
}

/// The settings and handles that several components use. Each component's constructor takes from
/// here only those that it needs.
pub(crate) struct Shared {
    pub spec: Arc<NodeSpec>,
    pub timeouts: Timeouts,
    pub runtime: Arc<dyn Runtime>,
    pub machine: Arc<dyn Machine>,
    pub memory: Arc<Memory>,
    pub counters: Arc<Counters>,
    pub departure: Arc<Departure>,
}

impl Shared {
    /// Starts with all the node's memory free, and every counter at zero.
    pub fn new(
        spec: NodeSpec,
        timeouts: Timeouts,
        runtime: Arc<dyn Runtime>,
        machine: Arc<dyn Machine>,
    ) -> Self {
        let memory = Arc::new(Memory::new(spec.memory_bytes));
        let counters = Arc::new(Counters::new(spec.peer.name.clone()));
        let departure = Arc::new(Departure::new(runtime.clone(), timeouts));
        Self { spec: Arc::new(spec), timeouts, runtime, machine, memory, counters, departure }
    }
}
