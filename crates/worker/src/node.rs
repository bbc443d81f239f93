//! A node's parts, and its front door.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{Caller, Error, ErrorKind, Result, Sabotage};
use rotamax_runtime::{Connection, Dialer, Disk, Etcd, Network, Runtime, Stream};
use rotamax_wire::{Answer, JobId, NodeSpec, Pin, Question, Request, Timeouts, versions::PROTOCOL};
use tokio::sync::Semaphore;

use crate::{
    cores::Cores,
    follow::Allegiance,
    late_peers::LatePeers,
    lead::Office,
    memory::Memory,
    meters::Counters,
    records::RecordFiles,
    store::{ObjectStore, Traffic},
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
    pub(crate) late_peers: LatePeers,
    pub(crate) allegiance: Mutex<Allegiance>,
    /// Present while this node leads.
    pub(crate) office: Mutex<Option<Office>>,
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
            dialer: Dialer::new(network, runtime.clone(), PROTOCOL, timeouts.silence)
                .keeping_idle(idle_connections(spec.memory_bytes)),
            store,
            record_files: Arc::new(record_files),
            memory: Arc::new(Memory::new(spec.memory_bytes)),
            cores: Cores::new(runtime.clone(), spec.threads),
            scorers: Arc::new(Semaphore::new(spec.threads.div_ceil(2) as usize)),
            counters: Counters::default(),
            tasks: Tasks::default(),
            late_peers: LatePeers::default(),
            allegiance: Mutex::default(),
            office: Mutex::default(),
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
        let mut connection = Connection::new(stream, self.runtime.clone(), self.timeouts.silence);
        if let Err(error) = connection.accept_version(PROTOCOL, IDLE_LIMIT).await {
            return tracing::debug!("a handshake failed: {error}");
        }
        while let Ok(request) = connection.receiver.receive_within(IDLE_LIMIT).await {
            // A session is part of the leader, which must not carry on after a panic.
            let is_session = matches!(request, Request::Join(_));
            let conversation = self.converse(&mut connection, request, caller.clone());
            let ended = match is_session {
                true => Ok(conversation.await),
                false => self.runtime.isolate(None, conversation).await,
            };
            if let Err(panic) = &ended {
                let _ = connection.reply::<()>(Err(panic.clone().at(&self.spec.peer.name))).await;
            }
            if let Err(error) = ended.flatten() {
                return tracing::debug!("a conversation ended early: {error}");
            }
        }
    }

    async fn converse(
        self: &Arc<Self>,
        connection: &mut Connection,
        request: Request,
        caller: Caller,
    ) -> Result<()> {
        let for_nodes_only = match &request {
            Request::Join(_) | Request::Pull(_) | Request::WriteBatch { .. } => true,
            Request::SaveRecords { .. }
            | Request::SurveyRecords
            | Request::ReadRecords
            | Request::Recover(_) => true,
            Request::Ask { passed_on_for, .. } => passed_on_for.is_some(),
            Request::Write { pin, sender, .. } => {
                sender.is_some() || !matches!(pin, Pin::Upload(_))
            }
            _ => false,
        };
        if for_nodes_only && caller != Caller::Node {
            return connection.reply::<()>(Err(Error::bad_input("only a node may ask that"))).await;
        }
        // The leader judges a question, since it has the latest list of users.
        let is_question = matches!(request, Request::Ask { .. });
        let admitted = if is_question { Ok(()) } else { self.admit(&caller) };
        if let Err(error) = admitted.and_then(|()| request.check()) {
            return connection.reply::<()>(Err(error)).await;
        }
        let watchdog = self.store.watchdog();
        // Boxed, so that an idle connection does not carry the state of the largest conversation.
        match request {
            Request::Join(hello) => Box::pin(self.serve_session(connection, hello)).await,
            Request::Ask { question, passed_on_for } => {
                let passed_on = passed_on_for.is_some();
                let answer = self.answer(passed_on_for.unwrap_or(caller), question, passed_on);
                let answer = Box::pin(connection.keep_waiting(answer)).await?;
                connection.reply(answer).await
            }
            Request::Read(ranges) => {
                let traffic =
                    if caller == Caller::Node { Traffic::PeerRead } else { Traffic::Download };
                Box::pin(watchdog.guard(self.serve_read(connection, ranges, traffic))).await
            }
            Request::Write { object, durability, pin, sender } => {
                if let Pin::Upload(upload) = pin {
                    let charge = self.charge_upload(caller, upload, object.file_bytes());
                    if let Err(refusal) = Box::pin(connection.keep_waiting(charge)).await? {
                        return connection.reply::<()>(Err(refusal)).await;
                    }
                }
                let write = self.serve_write(connection, object, durability, pin);
                let write = Box::pin(watchdog.guard(write));
                // A silent sender would keep its turn to write, and hold up every other sender.
                match sender {
                    Some(sender) => self.unless_late(&sender, write).await,
                    None => write.await,
                }
            }
            Request::WriteBatch { objects, durability, ticket, sender } => {
                let write = self.serve_write_batch(connection, objects, durability, ticket);
                self.unless_late(&sender, Box::pin(watchdog.guard(write))).await
            }
            Request::Pull(what) => Box::pin(self.serve_pull(connection, what)).await,
            Request::SaveRecords { incarnation, after, position } => {
                let save = self.serve_save_records(connection, incarnation, after, position);
                Box::pin(watchdog.guard(save)).await
            }
            Request::SurveyRecords => Box::pin(watchdog.guard(self.serve_survey(connection))).await,
            Request::ReadRecords => {
                Box::pin(watchdog.guard(self.serve_read_records(connection))).await
            }
            Request::Recover(options) => {
                let recovery = Box::pin(connection.keep_waiting(self.recover(options))).await?;
                connection.reply(recovery).await
            }
            Request::Score(request) => {
                assert!(!Sabotage::FaultyQueries.is_on(), "the failpoint of queries");
                Box::pin(watchdog.guard(self.serve_score(connection, request))).await
            }
        }
    }

    /// Whether a leader has told this process who the users are.
    pub fn knows_users(&self) -> bool {
        self.allegiance.lock().unwrap().users.is_some()
    }

    /// Refuses a user whose certificate is not valid now. It is checked for every request, so that
    /// a revocation also reaches connections that are already open.
    pub fn admit(&self, caller: &Caller) -> Result<()> {
        let Caller::User(certificate) = caller else { return Ok(()) };
        let allegiance = self.allegiance.lock().unwrap();
        let now = self.runtime.unix_time().as_secs();
        match allegiance.users.as_ref().map(|users| users.admit(certificate, now)) {
            Some(Ok(())) => Ok(()),
            Some(Err(denied)) if allegiance.leader_address.is_some() => Err(denied),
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
        let answer = self.answer(caller, Question::ChargeUpload { upload, bytes }, false);
        match self.runtime.within(self.timeouts.silence, answer).await {
            Err(error) if error.kind != ErrorKind::Unavailable => Err(error),
            _ => Ok(()),
        }
    }

    pub async fn ask(&self, question: Question) -> Result<Answer> {
        self.answer(Caller::Node, question, false).await
    }

    async fn answer(&self, caller: Caller, question: Question, passed_on: bool) -> Result<Answer> {
        let office = self.office.lock().unwrap().clone();
        let leader = self.allegiance.lock().unwrap().leader_address.clone();
        match (office, leader) {
            (Some(office), _) => office.ask(caller, question).await,
            (None, Some(leader)) if !passed_on => {
                self.dialer
                    .call(&leader, &Request::Ask { question, passed_on_for: Some(caller) })
                    .await
            }
            _ => Err(self.why_no_leader().await),
        }
    }

    async fn why_no_leader(&self) -> Error {
        let mut obstacle = self.allegiance.lock().unwrap().obstacle.clone();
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
        self.counters.update(|meters| meters.rejections += 1);
        tracing::warn!("rejected {what}, which has been fenced off");
        Error::fenced(format!("{} rejected {what}", self.spec.peer.name))
    }
}
