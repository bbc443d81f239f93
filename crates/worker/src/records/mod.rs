//! Lets a cluster survive the loss of etcd's data. `docs/recovery.md` describes this for operators.
//!
//! The leader copies every change of its records to a few nodes' disks (`replicator`, `transfer`,
//! `files`), and tells every node the records' log position. If a node knows a position that etcd
//! does not have, an alarm is raised. It stops all elections (`alarm`) until `rotamax cluster
//! recover` has written the latest replica back to etcd (`recover`). Damaged records are
//! replaced by sound ones before anyone leads with them (`mend`). Keys and values are opaque
//! here, so a new kind of record needs no change in this module.

mod alarm;
mod contents;
mod files;
mod mend;
mod migrate;
mod owner;
mod reader;
mod recover;
mod replicator;
#[cfg(test)]
mod tests;
mod transfer;
mod value;

use std::sync::Arc;

use rotamax_base::Result;
use rotamax_runtime::{Etcd, Runtime};
use rotamax_wire::{DiskPositions, LogPosition, NodeSpec, Timeouts};

use self::reader::RecordReader;
pub(crate) use self::{
    alarm::Alarm, contents::Records, files::RecordFiles, replicator::Replicator,
};
use crate::{
    host::{Machine, Shared},
    memory::Memory,
    metrics::Counters,
    peer_client::PeerClient,
    store::ObjectStore,
};

/// What this node knows about the records, apart from etcd: the latest log position that it has
/// been told, and a replica if the leader has chosen it to keep one. It also raises and checks the
/// alarm, and runs a recovery when an operator asks for one.
pub(crate) struct RecordReplica {
    spec: Arc<NodeSpec>,
    timeouts: Timeouts,
    runtime: Arc<dyn Runtime>,
    machine: Arc<dyn Machine>,
    memory: Arc<Memory>,
    counters: Arc<Counters>,
    etcd: Arc<dyn Etcd>,
    store: Arc<ObjectStore>,
    peers: Arc<PeerClient>,
    files: Arc<RecordFiles>,
}

impl RecordReplica {
    pub fn new(
        shared: &Shared,
        etcd: &Arc<dyn Etcd>,
        files: RecordFiles,
        store: &Arc<ObjectStore>,
        peers: &Arc<PeerClient>,
    ) -> Arc<Self> {
        Arc::new(Self {
            spec: shared.spec.clone(),
            timeouts: shared.timeouts,
            runtime: shared.runtime.clone(),
            machine: shared.machine.clone(),
            memory: shared.memory.clone(),
            counters: shared.counters.clone(),
            etcd: etcd.clone(),
            store: store.clone(),
            peers: peers.clone(),
            files: Arc::new(files),
        })
    }

    /// Returns the latest position that this node knows, and that of its replica. A node that has
    /// joined a cluster knows at least the position at which that cluster started.
    pub fn positions(&self) -> DiskPositions {
        let mut positions = self.files.positions();
        positions.latest = positions.latest.or(self.store.cluster().map(LogPosition::start));
        positions
    }

    fn record_reader(&self) -> RecordReader {
        RecordReader::new(&self.spec, &self.memory)
    }

    /// Remembers the position that the leader has announced, and saves it in the background.
    pub fn note_position(&self, position: LogPosition) {
        self.files.note(position);
        self.save_position();
    }

    /// Saves the latest position in the background, unless it is saved already. Call it regularly,
    /// because an earlier attempt may have failed or been busy with an older position.
    pub fn save_position(&self) {
        if let Some(save) = self.files.position_to_save() {
            self.runtime.spawn_blocking(save);
        }
    }

    /// Marks this node's disk as belonging to `cluster`, after removing any other cluster's
    /// records.
    pub async fn join_cluster(&self, cluster: u64) -> Result<()> {
        if self.store.has_joined(cluster) {
            return Ok(());
        }
        let (store, files) = (self.store.clone(), self.files.clone());
        let join = move || files.keep_only(cluster).and_then(|()| store.join_cluster(cluster));
        self.runtime.blocking(join).await
    }
}
