//! Small fakes of the runtime's traits, with which the unit tests run one component at a time.
//! Faults at random moments, in whole clusters, are the job of `rotamax-sim`.

mod disk;
mod etcd;
mod runtime;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use rotamax_algorithm::{
    ClassOrder, ClassStats, Config, DataStats, ExampleBlock, ExampleBlockBuilder, Schedule, Shape,
};
use rotamax_base::{Error, Result};
use rotamax_runtime::{Connection, Etcd, Network, Responder, Runtime, Stream, async_trait};
use rotamax_wire::{
    Destination, DiskPositions, Durability, FencingToken, Hello, Located, NodeSpec, Peer, Request,
    Timeouts, versions::PROTOCOL,
};

pub use self::{disk::MemoryDisk, etcd::FakeEtcd, runtime::FakeRuntime};
use crate::{
    call::{CallError, Served},
    host::{Machine, Shared},
    peer_client::PeerClient,
    records::{RecordFiles, RecordReplica},
    store::{ObjectStore, Traffic},
};

/// The failure timeout of every test node.
pub const TIMEOUT: Duration = Duration::from_secs(3);

type Handler = dyn Fn(&mut Connection, Request) -> BoxFuture<'_, Served> + Send + Sync;

/// What the nodes of one test share. It is also their network, on which a node's address is its
/// name.
pub struct World {
    pub runtime: Arc<dyn Runtime>,
    pub etcd: Arc<dyn Etcd>,
    handlers: Mutex<BTreeMap<String, Arc<Handler>>>,
    /// The names that differ from their nodes' addresses.
    names: Mutex<BTreeMap<String, String>>,
}

/// The handles from which a test builds the component that it tests.
pub struct TestNode {
    pub shared: Shared,
    pub store: Arc<ObjectStore>,
    pub peers: Arc<PeerClient>,
}

impl World {
    /// Runs a test in a world that has no nodes yet.
    pub fn run(test: impl AsyncFnOnce(&Arc<World>)) {
        let (runtime, etcd) = (Arc::new(FakeRuntime::default()), Arc::new(FakeEtcd::default()));
        let world = Self {
            runtime: runtime.clone(),
            etcd,
            handlers: Mutex::default(),
            names: Mutex::default(),
        };
        runtime.block_on(test(&Arc::new(world)));
    }

    /// Adds a node with an empty disk, which serves reads and writes of objects.
    pub fn node(self: &Arc<Self>, name: &str) -> TestNode {
        let timeouts = Timeouts { failure_timeout: TIMEOUT, ..Timeouts::default() };
        let shared = Shared::new(spec(name), timeouts, self.runtime.clone(), self.clone());
        let disk = Arc::new(MemoryDisk::default());
        let store =
            ObjectStore::open(self.runtime.clone(), timeouts, disk, 1 << 30, 1 << 20).unwrap();
        let served = store.clone();
        self.listen(name, move |connection, request| {
            serve_objects(served.clone(), connection, request).boxed()
        });
        TestNode { peers: PeerClient::new(&shared, self.clone(), &store), shared, store }
    }

    /// Gives a node an empty replica of the records.
    pub fn records(&self, node: &TestNode) -> Arc<RecordReplica> {
        let files = RecordFiles::open(Arc::new(MemoryDisk::default())).unwrap();
        RecordReplica::new(&node.shared, &self.etcd, files, &node.store, &node.peers)
    }

    /// Has `handler` serve the requests to this node from now on.
    pub fn listen(
        &self,
        name: &str,
        handler: impl Fn(&mut Connection, Request) -> BoxFuture<'_, Served> + Send + Sync + 'static,
    ) {
        self.handlers.lock().unwrap().insert(name.to_owned(), Arc::new(handler));
    }

    /// Gives the node at this address another name.
    pub fn rename(&self, address: &str, name: &str) {
        self.names.lock().unwrap().insert(address.to_owned(), name.to_owned());
    }

    /// Makes a node accept new connections, but never answer on them.
    pub fn silence(&self, name: &str) {
        self.listen(name, |_, _| std::future::pending().boxed());
    }
}

async fn serve_objects(
    store: Arc<ObjectStore>,
    connection: &mut Connection,
    request: Request,
) -> Served {
    match request {
        Request::ReadRanges(it) => {
            store.serve_read(Responder::new(connection, &it), it.ranges, Traffic::PeerRead).await
        }
        Request::ReadSections(it) => {
            store.serve_sections(Responder::new(connection, &it), it).await
        }
        Request::WriteObject(it) => {
            let connection = Responder::new(connection, &it);
            store.serve_write(connection, it.object, it.durability, it.pin).await
        }
        Request::WriteBatch(it) => {
            let connection = Responder::new(connection, &it);
            store.serve_write_batch(connection, it.objects, it.durability, it.token).await
        }
        other => panic!("a store cannot serve {other:?}"),
    }
}

#[async_trait]
impl Network for World {
    async fn connect(&self, address: &str) -> Result<Stream> {
        let handler = self.handlers.lock().unwrap().get(address).cloned();
        let handler = handler.ok_or_else(|| Error::unavailable("the connection was refused"))?;
        let (near, far) = tokio::io::duplex(1 << 16);
        let mut connection = Connection::new(Box::new(far), self.runtime.clone(), TIMEOUT);
        let name = self.names.lock().unwrap().get(address).map_or(address, |it| it).to_owned();
        let serve = async move {
            connection.accept_handshake(PROTOCOL, &name, TIMEOUT).await?;
            loop {
                let request = connection.receiver.receive().await?;
                match handler(&mut connection, request).await {
                    Ok(()) => {}
                    Err(CallError::Refused(error)) => connection.reply::<()>(Err(error)).await?,
                    Err(CallError::Broken(error)) => return Err::<(), _>(error),
                }
            }
        };
        self.runtime.spawn_boxed(serve.map(drop).boxed());
        Ok(Box::new(near))
    }

    async fn is_refused(&self, address: &str) -> bool {
        !self.handlers.lock().unwrap().contains_key(address)
    }
}

impl Machine for World {
    fn readable(&self, path: &str) -> Result<rotamax_sources::CheckedPath> {
        Err(Error::denied(format!("a test node may not read {path}")))
    }

    fn cores(&self) -> u32 {
        1
    }

    fn sent_bytes(&self) -> u64 {
        0
    }

    fn memory_bytes(&self) -> (u64, u64) {
        (0, 0)
    }
}

impl TestNode {
    /// Stores an object on this node.
    pub async fn put(&self, bytes: &[u8]) -> Located {
        let to = destination(&[&self.shared.spec.peer.name], 1);
        let object = self.peers.save(Arc::new(bytes.to_vec()), &to, token(0)).await.unwrap();
        Located { object, storage_nodes: to.candidates }
    }
}

pub fn peer(name: &str) -> Peer {
    Peer { name: name.into(), address: name.into() }
}

pub fn spec(name: &str) -> NodeSpec {
    NodeSpec {
        peer: peer(name),
        host: name.to_owned(),
        zone: None,
        version: String::new(),
        incarnation: 1,
        pid: 1,
        threads: 2,
        memory_bytes: 256 << 20,
        disk_bytes: 1 << 30,
        only_admins_read_files: false,
    }
}

/// Returns what a new node with an empty disk says when it joins.
pub fn hello(name: &str) -> Box<Hello> {
    Box::new(Hello {
        spec: spec(name),
        has_its_address: true,
        vouches_for_records: false,
        cluster: None,
        records: DiskPositions::default(),
        term: 0,
        held: Vec::new(),
        slice: None,
        epoch: None,
        crashed_by: None,
        leaving: None,
        notice: Default::default(),
    })
}

pub fn token(serial: u64) -> FencingToken {
    FencingToken { term: 1, serial }
}

pub fn destination(names: &[&str], copies: u8) -> Destination {
    let candidates = names.iter().map(|name| peer(name)).collect();
    Destination { candidates, copies, durability: Durability::Fsynced }
}

/// Returns a job of one epoch, with one example block and two class blocks.
pub fn tiny_job() -> (Arc<Schedule>, ExampleBlock) {
    let mut builder = ExampleBlockBuilder::new(4);
    for row in 0..16 {
        builder.push(row % 4, 1.0, &[row % 4], &[1.0]);
    }
    let stats = DataStats {
        shape: Shape { example_blocks: 1, ..Shape::new(16, 16, 4, 4) },
        typical_norm: 1.0,
        long_norm: 1.0,
        mean_norm_ratio: 1.0,
        copies: Default::default(),
        former_collinearity: 0.0,
        whitening: Default::default(),
        blank_rows: Default::default(),
        earlier_rows: Vec::new(),
        copy_kind: None,
        text_columns: Default::default(),
        number_features: Vec::new(),
        tried: Default::default(),
        seen_spreads: Vec::new(),
        vectors: Vec::new(),
        muted: None,
        limits: Vec::new(),
        unclamped_ratios: Vec::new(),
        summaries: Vec::new(),
        row_length: 1.0,
        has_bins: false,
        table: Vec::new(),
        classes: ["a", "b", "c", "d"].map(|label| ClassStats::new(label, 4, 4.0)).into(),
        columns: Vec::new(),
        frequency_steps: vec![4, 4, 4],
    };
    let config = Config { epochs: Some(1), block_width: Some(2), ..Config::default() };
    let block = builder.finish();
    let order = ClassOrder::of_blocks(&stats, [&block]).unwrap();
    (Arc::new(Schedule::new(&config, &stats, &order, &[]).unwrap()), block)
}
