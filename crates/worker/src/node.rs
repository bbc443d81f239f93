//! A node's parts, and its front door.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{Caller, Error, ErrorKind, Failpoint, Result, Variant};
use rotamax_runtime::{Connection, Dialer, Disk, Etcd, Network, Responder, Runtime, Stream};
use rotamax_wire::{
    Ask, ChargeUpload, ClientRequest, ClientResponse, JobId, NodeSpec, Pin, Request, Timeouts,
    WriteBatch, WriteObject, versions::PROTOCOL,
};
use tokio::sync::Semaphore;

use crate::{
    cores::Cores,
    follow::FollowerState,
    lead::LeaderHandle,
    memory::Memory,
    metrics::Counters,
    records::RecordFiles,
    store::{ObjectStore, Traffic},
    suspected_peers::SuspectedPeers,
    tasks::Tasks,
};

/// Longer than a dialer keeps an idle connection, so that it is the dialer that hangs up.
const IDLE_LIMIT: Duration = Duration::from_secs(30);

/// In the shuffle, each of a node's tasks calls every peer. A handshake costs as much as moving a
/// megabyte, so a node with memory to spare keeps more connections open.
fn idle_connections(memory_bytes: u64) -> usize {
    (memory_bytes / (3 << 20)).clamp(32, 192) as usize
}

pub struct Host {
    pub runtime: Arc<dyn Runtime>,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
    /// For the replica of etcd's records, which is not counted in the node's disk budget.
    pub records_disk: Arc<dyn Disk>,
    pub etcd: Arc<dyn Etcd>,
    pub machine: Arc<dyn Machine>,
}

pub trait Machine: Send + Sync + 'static {
    /// Whether clients may have this node read the path.
    fn readable(&self, path: &str) -> Result<()>;

    fn sent_bytes(&self) -> u64;

    /// Now, and at the peak.
    fn memory_bytes(&self) -> (u64, u64);

    /// The job whose work crashed this node just before it started, if one did.
    fn crashed_by(&self) -> Option<JobId> {
        None
    }
}

pub struct Node {
    pub(crate) spec: NodeSpec,
    pub(crate) timeouts: Timeouts,
    pub(crate) runtime: Arc<dyn Runtime>,
    pub(crate) etcd: Arc<dyn Etcd>,
    pub(crate) machine: Arc<dyn Machine>,
    pub(crate) dialer: Dialer,
    pub(crate) store: Arc<ObjectStore>,
    pub(crate) record_files: Arc<RecordFiles>,
    pub(crate) memory: Arc<Memory>,
    pub(crate) cores: Cores,
    /// One for each thread that answers queries.
    pub(crate) scorers: Arc<Semaphore>,
    pub(crate) counters: Counters,
    pub(crate) tasks: Tasks,
    pub(crate) suspected_peers: SuspectedPeers,
    pub(crate) follower: Mutex<FollowerState>,
    /// Present while this node leads.
    pub(crate) leader_handle: Mutex<Option<LeaderHandle>>,
}

impl Node {
    /// Reads the disk, and from then on works by itself for as long as the runtime does.
    pub async fn start(spec: NodeSpec, timeouts: Timeouts, host: Host) -> Result<Arc<Self>> {
        let Host { runtime, network, disk, records_disk, etcd, machine } = host;
        let (store_runtime, capacity_bytes) = (runtime.clone(), spec.disk_bytes);
        let open = move || -> Result<_> {
            let store = ObjectStore::open(store_runtime, timeouts, disk, capacity_bytes)?;
            Ok((RecordFiles::open(store.watchdog().watch(records_disk))?, store))
        };
        let (record_files, store) = runtime.blocking(open).await?;
        let node = Arc::new(Self {
            dialer: Dialer::new(network, runtime.clone(), PROTOCOL, timeouts.failure_timeout)
                .keeping_idle(idle_connections(spec.memory_bytes)),
            store,
            record_files: Arc::new(record_files),
            memory: Arc::new(Memory::new(spec.memory_bytes)),
            cores: Cores::new(runtime.clone(), spec.threads),
            scorers: Arc::new(Semaphore::new(spec.threads.div_ceil(2) as usize)),
            counters: Counters::default(),
            tasks: Tasks::default(),
            suspected_peers: SuspectedPeers::default(),
            follower: Mutex::default(),
            leader_handle: Mutex::default(),
            spec,
            timeouts,
            runtime,
            etcd,
            machine,
        });
        node.runtime.spawn_boxed(Box::pin(node.clone().follow_leaders()));
        node.runtime.spawn_boxed(Box::pin(node.store.clone().scrub()));
        Ok(node)
    }

    /// Serves one connection until it closes, falls idle or misbehaves.
    pub async fn serve(self: &Arc<Self>, stream: Stream, caller: Caller) {
        let mut connection =
            Connection::new(stream, self.runtime.clone(), self.timeouts.failure_timeout);
        if let Err(error) = connection.accept_version(PROTOCOL, IDLE_LIMIT).await {
            return tracing::debug!("a handshake failed: {error}");
        }
        while let Ok(request) = connection.receiver.receive_within(IDLE_LIMIT).await {
            // A session is part of the leader, which must not carry on after a panic.
            let is_session = matches!(request, Request::Join(_));
            let call = self.serve_call(&mut connection, request, caller.clone());
            let ended = match is_session {
                true => Ok(call.await),
                false => self.runtime.isolate(None, call).await,
            };
            if let Err(panic) = &ended {
                let _ = connection.reply::<()>(Err(panic.clone().at(&self.spec.peer.name))).await;
            }
            if let Err(error) = ended.flatten() {
                return tracing::debug!("a call ended early: {error}");
            }
        }
    }

    async fn serve_call(
        self: &Arc<Self>,
        connection: &mut Connection,
        request: Request,
        caller: Caller,
    ) -> Result<()> {
        let for_nodes_only = match &request {
            Request::Join(_) | Request::Pull(_) | Request::WriteBatch(_) => true,
            Request::SaveRecords(_)
            | Request::ScanRecords(_)
            | Request::ReadRecords(_)
            | Request::Recover(_) => true,
            Request::Ask(Ask { passed_on_for, .. }) => passed_on_for.is_some(),
            Request::WriteObject(WriteObject { pin, sender, .. }) => {
                sender.is_some() || !matches!(pin, Pin::Upload(_))
            }
            _ => false,
        };
        if for_nodes_only && caller != Caller::Node {
            return connection.reply::<()>(Err(Error::bad_input("only a node may ask that"))).await;
        }
        // The leader judges a request, since it has the latest list of users.
        let is_client_request = matches!(request, Request::Ask(_));
        let admitted = if is_client_request { Ok(()) } else { self.admit(&caller) };
        if let Err(error) = admitted.and_then(|()| request.check()) {
            return connection.reply::<()>(Err(error)).await;
        }
        let watchdog = self.store.watchdog();
        // Boxed, so that an idle connection does not carry the state of the largest call.
        match request {
            Request::Join(it) => {
                Box::pin(self.serve_session(Responder::new(connection, &it), it.hello)).await
            }
            Request::Ask(it) => {
                let mut connection = Responder::new(connection, &it);
                let passed_on = it.passed_on_for.is_some();
                let response =
                    self.response(it.passed_on_for.unwrap_or(caller), it.client_request, passed_on);
                let response = Box::pin(connection.keep_waiting(response)).await?;
                connection.reply(response).await
            }
            Request::ReadRanges(it) => {
                let traffic =
                    if caller == Caller::Node { Traffic::PeerRead } else { Traffic::Download };
                let read = self.serve_read(Responder::new(connection, &it), it.ranges, traffic);
                Box::pin(watchdog.guard(read)).await
            }
            Request::WriteObject(it) => {
                let mut connection = Responder::new(connection, &it);
                let WriteObject { object, durability, pin, sender } = it;
                if let Pin::Upload(upload) = pin {
                    let charge = self.charge_upload(caller, upload, object.file_bytes());
                    if let Err(refusal) = Box::pin(connection.keep_waiting(charge)).await? {
                        return connection.reply(Err(refusal)).await;
                    }
                }
                let write = self.serve_write(connection, object, durability, pin);
                let write = Box::pin(watchdog.guard(write));
                // A silent sender would keep its turn to write, and hold up every other sender.
                match sender {
                    Some(sender) => self.unless_suspected(&sender, write).await,
                    None => write.await,
                }
            }
            Request::WriteBatch(it) => {
                let connection = Responder::new(connection, &it);
                let WriteBatch { objects, durability, token, sender } = it;
                let write = self.serve_write_batch(connection, objects, durability, token);
                self.unless_suspected(&sender, Box::pin(watchdog.guard(write))).await
            }
            Request::Pull(it) => {
                Box::pin(self.serve_pull(Responder::new(connection, &it), it)).await
            }
            Request::SaveRecords(it) => {
                let save = self.serve_save_records(Responder::new(connection, &it), it);
                Box::pin(watchdog.guard(save)).await
            }
            Request::ScanRecords(it) => {
                Box::pin(watchdog.guard(self.serve_scan(Responder::new(connection, &it)))).await
            }
            Request::ReadRecords(it) => {
                let read = self.serve_read_records(Responder::new(connection, &it));
                Box::pin(watchdog.guard(read)).await
            }
            Request::Recover(it) => {
                let mut connection = Responder::new(connection, &it);
                let recovery = Box::pin(connection.keep_waiting(self.recover(it.options))).await?;
                connection.reply(recovery).await
            }
            Request::Score(it) => {
                assert!(!Failpoint::FaultyQueries.is_on(), "the failpoint of queries");
                let score = self.serve_score(Responder::new(connection, &it), it);
                Box::pin(watchdog.guard(score)).await
            }
        }
    }

    /// Whether a leader has told this process who the users are.
    pub fn knows_users(&self) -> bool {
        self.follower.lock().unwrap().users.is_some()
    }

    /// Refuses a user whose certificate is not valid now. It is checked for every request, so that
    /// a revocation also reaches connections that are already open.
    pub fn admit(&self, caller: &Caller) -> Result<()> {
        let Caller::User(certificate) = caller else { return Ok(()) };
        let follower = self.follower.lock().unwrap();
        let now = self.runtime.unix_time().as_secs();
        match follower.users.as_ref().map(|users| users.admit(certificate, now)) {
            Some(Ok(())) => Ok(()),
            Some(Err(denied)) if follower.leader_address.is_some() => Err(denied),
            // Its list may lack a new user, so the client should try another node.
            _ => Err(Error::unavailable(format!(
                "{} has no leader to check the certificate with",
                self.spec.peer.name
            ))),
        }
    }

    /// Asks the leader whether the caller's quota allows `bytes` more. Uploads go on through an
    /// election: the next leader counts the copies that it finds, and refuses the pieces after them.
    async fn charge_upload(&self, caller: Caller, upload: u64, bytes: u64) -> Result<()> {
        let response = self.response(caller, ChargeUpload { upload, bytes }.into(), false);
        match self.runtime.within(self.timeouts.failure_timeout, response).await {
            Err(error) if error.kind != ErrorKind::Unavailable => Err(error),
            _ => Ok(()),
        }
    }

    /// Sends a request to the leader, with a node's rights.
    pub async fn ask<R: Variant<Of = ClientRequest>>(&self, request: R) -> Result<R::Reply> {
        R::unwrap(self.response(Caller::Node, request.into(), false).await?)
    }

    async fn response(
        &self,
        caller: Caller,
        client_request: ClientRequest,
        passed_on: bool,
    ) -> Result<ClientResponse> {
        let leader_handle = self.leader_handle.lock().unwrap().clone();
        let leader = self.follower.lock().unwrap().leader_address.clone();
        match (leader_handle, leader) {
            (Some(leader_handle), _) => leader_handle.ask(caller, client_request).await,
            (None, Some(leader)) if !passed_on => {
                self.dialer.call(&leader, Ask { client_request, passed_on_for: Some(caller) }).await
            }
            _ => Err(self.why_no_leader().await),
        }
    }

    async fn why_no_leader(&self) -> Error {
        let mut obstacle = self.follower.lock().unwrap().obstacle.clone();
        // A recovery may have ended since this node last looked, and the client would not try again.
        if obstacle.as_ref().is_some_and(|it| it.kind == ErrorKind::NeedsRecovery) {
            obstacle = self.check_alarm().await.err();
        }
        let name = &self.spec.peer.name;
        obstacle
            .unwrap_or_else(|| Error::unavailable(format!("{name} has no leader at the moment")))
    }

    /// Counts and logs something refused because its sender had been fenced off.
    pub(crate) fn reject(&self, what: impl std::fmt::Display) -> Error {
        self.counters.update(|metrics| metrics.rejections += 1);
        tracing::warn!("rejected {what}, which has been fenced off");
        Error::fenced(format!("{} rejected {what}", self.spec.peer.name))
    }
}
