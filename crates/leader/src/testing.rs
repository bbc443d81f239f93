//! Small clusters and copies for the components' unit tests.

use std::time::Duration;

use rotamax_algorithm::{Config, Shape};
use rotamax_wire::{
    Durability, MakeCopy, NodeName, NodeSpec, Object, Peer, Pin, Source, StoredCopy, Submission,
    Timeouts, record::DataRecord,
};

use crate::{Action, SessionId, Write, cluster::Cluster, tasks::TaskHandle, write_log::WriteLog};

/// The name of the node whose first session is `session`.
pub fn node(session: SessionId) -> NodeName {
    format!("node-{session}").as_str().into()
}

/// A node on a machine of its own, with 1 GiB of memory and 1 GiB of disk.
pub fn spec(session: SessionId) -> NodeSpec {
    let name = node(session);
    NodeSpec {
        host: name.to_string(),
        peer: Peer { name, address: "nowhere.example:7470".into() },
        zone: None,
        version: rotamax_base::RELEASE.into(),
        incarnation: 0,
        pid: 0,
        threads: 1,
        memory_bytes: 1 << 30,
        disk_bytes: 1 << 30,
        only_admins_read_files: false,
    }
}

/// A cluster of term 1 at time zero, in which these nodes are up, in sessions numbered from 0.
pub fn cluster_of(specs: impl IntoIterator<Item = NodeSpec>) -> Cluster {
    let mut cluster = Cluster::new(node(0), 1, Timeouts::default(), Duration::ZERO);
    for (session, spec) in (0..).zip(specs) {
        let name = spec.peer.name.clone();
        cluster.replicas.mark_up(&name, &spec.host);
        cluster.members.join(session, spec, None);
        cluster.members.mark_up(&name);
    }
    cluster
}

/// A job of two epochs on data that is stored already.
pub fn submission() -> Submission {
    Submission {
        key: 0,
        nonce: 0,
        user: "ann".into(),
        name: None,
        config: Config { epochs: Some(2), ..Config::default() },
        source: Source::SameAs(0),
        options: Default::default(),
        bounds: Default::default(),
        priority: Default::default(),
        replicas_per_slice: None,
        replicas: 2,
        keep_epochs: false,
        max_model_bytes: None,
        parent: None,
        uploaded_parent: None,
        uploaded_from: Vec::new(),
        validation: Vec::new(),
        validation_needs: Default::default(),
        validation_format: Default::default(),
        pinned_files: None,
        given_options: Vec::new(),
    }
}

/// The object that [`copy`] is a copy of.
pub fn object() -> Object {
    Object::of(b"block")
}

/// A data set of this shape, every part of which is [`object`].
pub fn data(shape: Shape) -> DataRecord {
    let object = object();
    DataRecord {
        recipe: rotamax_algorithm::RECIPE,
        hash: object.digest,
        shape,
        catalogue: vec![object],
        catalogue_digest: object.digest,
        unlimited_digest: None,
        stats: object,
        order: object,
        scaled_columns: 0,
        traits: Default::default(),
        block_sizes: Vec::new(),
        example_blocks: vec![object; shape.example_blocks as usize],
    }
}

/// An fsynced copy that nothing pins.
pub fn copy(number: u64) -> StoredCopy {
    StoredCopy { number, object: object(), durability: Durability::Fsynced, pin: Pin::None }
}

/// Starts a task that holds `memory_bytes` on the node that [`node`] names after `session`.
pub fn start_task(
    cluster: &mut Cluster,
    session: SessionId,
    memory_bytes: u64,
) -> TaskHandle<MakeCopy> {
    let task = MakeCopy { from: cluster.locate(object()), durability: Durability::Scratch };
    cluster.start(&node(session), task, memory_bytes)
}

/// Accepts every transaction of the log. Returns each one's writes, and the actions that had waited.
pub fn confirm_all(log: &mut WriteLog) -> (Vec<Vec<Write>>, Vec<Action>) {
    let (mut transactions, mut actions) = (Vec::new(), Vec::new());
    while let Some(Action::Transact { writes, .. }) = log.next_transaction() {
        transactions.push(writes);
        log.confirm(&mut actions);
    }
    (transactions, actions)
}
