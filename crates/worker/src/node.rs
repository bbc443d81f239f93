//! Builds a node's components, and routes each request to the component that serves it.

use std::{sync::Arc, time::Duration};

use rotamax_base::{Caller, Error, ErrorKind, Result, Variant};
use rotamax_runtime::{Connection, Frame, Responder, Runtime, Stream};
use rotamax_wire::{
    Ask, AskReply, ClientRequest, GetCluster, ListJobs, NodeName, NodeSpec, Origin, Pin, Request,
    Timeouts, WriteBatch, WriteObject, upload_key, versions::PROTOCOL,
};
use tokio::sync::Notify;

use crate::{
    call::{CallError, Served, reply_with, wait_for},
    departure::Departure,
    follower::Follower,
    host::{Host, Shared},
    ingester::Ingester,
    intake::{Intake, Room, STRANGER_BYTES, needs_link},
    leader_driver::LeaderDriver,
    memory::Memory,
    peer_client::PeerClient,
    query_server::QueryServer,
    records::{RecordFiles, RecordReplica},
    shares::{Share, Shares, unless_wanted},
    slice_executor::SliceExecutor,
    store::{ObjectStore, TRANSFERRING_USERS, TRANSFERS_PER_USER, Traffic},
    task_runner::TaskRunner,
};

/// How long a connection may be idle. It is longer than a dialer keeps an idle connection, so that
/// the dialer is the one that closes it.
const IDLE_LIMIT: Duration = Duration::from_secs(30);

/// One member of a cluster. Call [`start`](Self::start) once, and then [`serve`](Self::serve) for
/// each incoming connection.
pub struct Node {
    name: NodeName,
    timeouts: Timeouts,
    runtime: Arc<dyn Runtime>,
    memory: Arc<Memory>,
    departure: Arc<Departure>,
    intake: Intake,
    uploads: Shares,
    downloads: Shares,
    store: Arc<ObjectStore>,
    peers: Arc<PeerClient>,
    queries: QueryServer,
    slices: Arc<SliceExecutor>,
    records: Arc<RecordReplica>,
    leader: Arc<LeaderDriver>,
    follower: Arc<Follower>,
}

impl Node {
    /// Reads the node's disks, and starts the tasks that follow the leader and check the copies.
    /// They run for as long as the runtime does.
    pub async fn start(spec: NodeSpec, timeouts: Timeouts, host: Host) -> Result<Arc<Self>> {
        let Host { runtime, network, disk, records_disk, etcd, machine } = host;
        let (store_runtime, capacity_bytes) = (runtime.clone(), spec.disk_bytes);
        let most_copies = rotamax_planner::most_copies(spec.memory_bytes);
        let incarnation = spec.incarnation;
        let open = move || -> Result<_> {
            let store =
                ObjectStore::open(store_runtime, timeouts, disk, capacity_bytes, most_copies)?;
            let record_files = RecordFiles::open(store.watchdog().watch(records_disk))?;
            if let Err(error) = record_files.note_start(incarnation) {
                tracing::warn!("cannot note this start in the node's folder: {error}");
            }
            Ok((record_files, store))
        };
        let (record_files, store) = runtime.blocking(open).await?;

        let name = spec.peer.name.clone();
        let shared = &Shared::new(spec, timeouts, runtime.clone(), machine);
        if shared.machine.may_keep_scratch_in_memory() {
            shared.memory.set_spiller(Arc::downgrade(&store) as _);
        }
        let peers = PeerClient::new(shared, network, &store);
        let queries = QueryServer::new(shared, &store, &peers);
        let slices = SliceExecutor::new(shared, &store, &peers);
        let tasks =
            TaskRunner::new(shared, &store, &peers, &slices, Ingester::new(shared, &store, &peers));
        let records = RecordReplica::new(shared, &etcd, record_files, &store, &peers);
        let leader = LeaderDriver::new(shared, &etcd, &records, &peers);
        let follower = Follower::new(shared, &store, &peers, &slices, tasks, &records, &leader);

        let keep_mark = shared.departure.clone().keep_mark(store.clone());
        let upkeep = futures::future::join(store.clone().keep_checking(), keep_mark);
        runtime.spawn_boxed(Box::pin(follower.clone().run()));
        runtime.spawn_boxed(Box::pin(async move { _ = upkeep.await }));
        let node = Self {
            name,
            timeouts,
            runtime,
            memory: shared.memory.clone(),
            departure: shared.departure.clone(),
            intake: Intake::new(shared),
            uploads: Shares::new(&shared.runtime, TRANSFERS_PER_USER as u64, TRANSFERRING_USERS),
            downloads: Shares::new(&shared.runtime, TRANSFERS_PER_USER as u64, TRANSFERRING_USERS),
            store,
            peers,
            queries,
            slices,
            records,
            leader,
            follower,
        };
        Ok(Arc::new(node))
    }

    /// Returns the disk that the node's copies take or are about to, and its budget for them.
    pub fn disk_use(&self) -> (u64, u64) {
        (self.store.used_bytes(), self.store.capacity_bytes())
    }

    /// Raises the node's disk budget to this much. The leader hears of it with the next heartbeat.
    pub fn raise_disk_budget(&self, bytes: u64) {
        self.store.raise_capacity(bytes);
    }

    /// Serves calls on one connection until it is closed, falls idle or breaks the protocol. A
    /// caller who is not a valid user gets one reply, which says so.
    pub async fn serve(&self, stream: Stream, caller: Caller) {
        let timeout = self.timeouts.failure_timeout;
        let mut connection = Connection::new(stream, self.runtime.clone(), timeout);
        let is_admitted = self.admit(&caller).is_ok();
        let idle_limit = if is_admitted { IDLE_LIMIT } else { timeout };
        let handshake = match connection.accept_handshake(PROTOCOL, &self.name, idle_limit).await {
            Ok(handshake) => handshake,
            Err(error) => return tracing::debug!("a handshake failed: {error}"),
        };
        if is_admitted && (handshake.may_be_slow || caller != Caller::Node) {
            connection.allow_slow_link();
        }
        while let Ok(frame) = connection.receiver.receive_start(idle_limit).await {
            let admitted = self.admit(&caller);
            let served = match self.receive(&mut connection, frame, &caller, &admitted).await {
                // A session is part of the leader, which must not carry on after a panic.
                Ok((request @ Request::Join(_), _room)) => {
                    Ok(self.route(&mut connection, request, caller.clone()).await)
                }
                Ok((request, room)) => {
                    let call = self.route_until_revoked(&mut connection, request, &caller);
                    let call = unless_wanted(room.users_share.as_ref(), call);
                    self.runtime.isolate(None, call).await
                }
                Err(error) => Ok(Err(error)),
            };
            let ended = match served {
                Ok(Ok(())) => Ok(()),
                Ok(Err(CallError::Refused(error))) => connection.reply::<()>(Err(error)).await,
                Ok(Err(CallError::Broken(error))) => Err(error),
                Err(panic) => {
                    let _ = connection.reply::<()>(Err(panic.clone().at(&self.name))).await;
                    Err(panic)
                }
            };
            if let Err(error) = ended.and(admitted) {
                return tracing::debug!("a call ended early: {error}");
            }
        }
    }

    /// Receives the rest of a request. A caller who was not `admitted` takes nobody's share, and is
    /// heard only if the request is short. They may be a user whom only the leader knows so far.
    async fn receive(
        &self,
        connection: &mut Connection,
        frame: Frame,
        caller: &Caller,
        admitted: &Result<()>,
    ) -> Served<(Request, Room)> {
        let Err(denial) = admitted else {
            // A user who is revoked meanwhile loses their share, or their place in its queue.
            return tokio::select! {
                biased;
                received = self.intake.receive(connection, frame, caller) => received,
                denial = self.await_revocation(caller) => Err(CallError::Broken(denial)),
            };
        };
        if frame.bytes() <= STRANGER_BYTES && !self.follower.is_revoked(caller) {
            return Ok((connection.receiver.receive_rest(frame).await?, Room::default()));
        }
        // Closing a socket that has unread bytes resets it, and the caller could lose the denial.
        let skip = connection.receiver.skip_rest(frame);
        self.runtime.within(self.timeouts.failure_timeout, skip).await?;
        Err(CallError::Refused(denial.clone()))
    }

    /// Serves a request, and ends a transfer or a query if its caller is revoked meanwhile, or if
    /// this node can no longer tell.
    async fn route_until_revoked(
        &self,
        connection: &mut Connection,
        request: Request,
        caller: &Caller,
    ) -> Served {
        // The leader judges what is asked of it, and has been given the request by now.
        let is_for_leader = matches!(request, Request::Ask(_));
        tokio::select! {
            biased;
            served = self.route(connection, request, caller.clone()) => served,
            denial = self.await_revocation(caller), if !is_for_leader => {
                Err(CallError::Broken(denial))
            }
            doubt = self.await_doubt(), if !is_for_leader && *caller != Caller::Node => {
                Err(CallError::Broken(doubt))
            }
        }
    }

    /// Returns once this node's list of users is too old to be trusted.
    async fn await_doubt(&self) -> Error {
        loop {
            if let Err(doubt) = self.follower.check_users_are_recent() {
                return doubt;
            }
            self.runtime.sleep(self.timeouts.heartbeat()).await;
        }
    }

    /// Returns the reason once the certificate of a caller who was admitted is revoked or replaced, or
    /// expires. A node's never does.
    async fn await_revocation(&self, caller: &Caller) -> Error {
        if *caller == Caller::Node {
            return std::future::pending().await;
        }
        let is_denied = || self.admit(caller).is_err_and(|it| it.kind == ErrorKind::Denied);
        while !self.follower.is_revoked(caller) && !is_denied() {
            self.runtime.sleep(self.timeouts.heartbeat()).await;
        }
        Error::bad_input("the caller's certificate is no longer valid")
    }

    /// Hands on this node's copies, its slices and its lead, and returns when the process should end.
    /// It fails if the cluster may still need this node's disk, and waiting longer would not help.
    pub async fn drain(&self) -> Result<()> {
        let outcome =
            self.departure.drain(&self.store, || self.records.positions().replica.is_some()).await;
        // If the whole cluster is being stopped, the other nodes are waiting for this leader's word.
        if self.leader.is_leading() {
            self.runtime.sleep(2 * self.timeouts.heartbeat()).await;
        }
        outcome
    }

    /// Returns whether this node believes that it leads. Its term may already have ended.
    pub fn is_leading(&self) -> bool {
        self.leader.is_leading()
    }

    /// Returns the means by which a program beside this node talks to those beside the others.
    pub fn bulletins(&self) -> &crate::Bulletins {
        &self.leader.bulletins
    }

    /// Keeps this node out of the elections for a while. If it leads and has a reason to give way, it also ends its term.
    pub fn abstain(&self, reason_to_give_way: Option<&Error>) {
        reason_to_give_way.map_or_else(|| self.leader.abstain(), |why| self.leader.give_way(why));
    }

    /// Takes memory from the node's budget for as long as the result is kept, if it is free now.
    pub fn reserve_memory(&self, bytes: u64) -> Option<impl Send + Sync + use<>> {
        self.memory.try_permit(bytes)
    }

    /// Says how much memory the processes have that this node has started to write to the archive. Its caches
    /// make room for them. Its tasks never wait for them, because an archive may hang.
    pub fn set_writers_memory(&self, bytes: u64) {
        self.memory.set_writer_bytes(bytes);
    }

    /// Passes a request to the leader on behalf of this node itself, which may ask anything.
    pub async fn ask<R: Variant<Of = ClientRequest>>(&self, request: R) -> Result<R::Reply> {
        let mut ask = Ask::new(request);
        let mut turn = self.intake.await_turn(Caller::Node.name(), &mut ask).await;
        let response = self.follower.ask_leader(Caller::Node, ask.client_request).await;
        self.intake.note_response(&mut turn, &response);
        R::unwrap(response?)
    }

    /// Fails if the caller is a user whose certificate is not valid now.
    pub fn admit(&self, caller: &Caller) -> Result<()> {
        self.follower.admit(caller)
    }

    /// Returns whether a leader has told this process who the users are. Until then,
    /// [`admit`](Self::admit) refuses every user.
    pub fn knows_users(&self) -> bool {
        self.follower.knows_users()
    }

    /// Fails unless the caller may make this request, and the request is within the limits. It is
    /// called for every request, so that a revocation also reaches connections that are open.
    fn authorize(&self, request: &Request, caller: &Caller) -> Result<()> {
        if is_for_nodes_only(request) && *caller != Caller::Node {
            return Err(Error::bad_input(format!(
                "only a node may make the request {}",
                request.name()
            )));
        }
        // The leader checks the requests that reach it, because it has the latest list of users.
        if !matches!(request, Request::Ask(_)) && *caller != Caller::Node {
            self.admit(caller)?;
            self.follower.check_users_are_recent()?;
        }
        request.check()
    }

    /// The larger futures are boxed, so that an idle connection does not take the memory of the
    /// largest call.
    async fn route(&self, connection: &mut Connection, request: Request, caller: Caller) -> Served {
        self.authorize(&request, &caller).map_err(CallError::Refused)?;
        let Self { store, peers, queries, slices, records, leader, follower, .. } = self;
        let watchdog = store.watchdog();
        match request {
            Request::Join(it) => {
                Box::pin(leader.serve_session(Responder::new(connection, &it), it.hello)).await
            }
            Request::Ping(it) => Ok(Responder::new(connection, &it).reply(Ok(())).await?),
            Request::Summon(it) => {
                follower.note_summons(it.leader.clone(), it.revision);
                Ok(Responder::new(connection, &it).reply(Ok(())).await?)
            }
            Request::NoteWithdrawals(it) => {
                let mut connection = Responder::new(connection, &it);
                let note = async {
                    let _turn = self.intake.await_short_turn(caller.name()).await;
                    follower.note_withdrawals_of(&it.user).await
                };
                Box::pin(reply_with(&mut connection, note)).await
            }
            Request::Ask(mut it) => {
                let mut connection = Responder::new(connection, &it);
                // Callers that are not known have one share between them, whatever they are called.
                let user = it.passed_on_for.clone().unwrap_or_else(|| caller.clone());
                let user = if self.admit(&user).is_ok() { user.name() } else { "" };
                let is_history = matches!(it.client_request, ClientRequest::GetHistory(_));
                let turn = self.intake.await_turn(user, &mut it);
                let turn = connection
                    .keep_waiting_and_announce(turn, self.intake.notice_queue(is_history));
                let mut turn = Box::pin(turn).await?;
                let locates_model = matches!(
                    it.client_request,
                    ClientRequest::GetModel(_)
                        | ClientRequest::GetParent(_)
                        | ClientRequest::GetNormalizers(_)
                );
                let is_user = caller != Caller::Node;
                let is_polling = self.intake.is_polling(user, &it.client_request);
                let (is_coming, is_for_client) = (Notify::new(), it.passed_on_for.is_none());
                let reply = async {
                    let answer = match it.passed_on_for.take() {
                        Some(caller) => follower.ask_own_leader(caller, it).await,
                        None => {
                            let on_coming = || is_coming.notify_one();
                            follower.ask_leader_with_progress(caller, it, on_coming).await
                        }
                    };
                    let cluster = answer.as_ref().ok().and_then(|(_, cluster)| *cluster);
                    let response = answer.map(|(response, _)| response);
                    let contacts = if is_for_client && response.is_ok() {
                        follower.contacts()
                    } else {
                        Arc::default()
                    };
                    AskReply { response, cluster, timeouts: self.timeouts, contacts }
                };
                let reply = connection.keep_waiting_and_announce(reply, is_coming.notified());
                let reply = Box::pin(reply).await?;
                self.intake.note_response(&mut turn, &reply.response);
                let [place, large_place] =
                    [&turn.place, &turn.large_place].map(|it| it.as_ref().filter(|_| is_user));
                // The wait for a turn is not the client's doing, and a client that keeps within it is not slow.
                let take_turn = || async {
                    let excuses = [place, large_place].map(|it| it.map(Share::excuse));
                    (excuses, self.intake.await_link(user, locates_model).await)
                };
                let send = async {
                    match needs_link(&reply.response, is_polling) {
                        true => connection.reply_in_turns(reply, take_turn).await?,
                        false => connection.reply(Ok(reply)).await?,
                    }
                    Ok(())
                };
                Box::pin(unless_wanted(place, unless_wanted(large_place, send))).await
            }
            Request::ReadRanges(it) => {
                let (traffic, place) = match caller {
                    Caller::Node => (Traffic::PeerRead, None),
                    Caller::User(user) => {
                        let place = connection.keep_waiting(self.downloads.take(&user.name, 1));
                        (Traffic::Download, Some(Box::pin(place).await?))
                    }
                };
                let read = store.serve_read(Responder::new(connection, &it), it.ranges, traffic);
                unless_wanted(place.as_ref(), Box::pin(watchdog.guard(read))).await
            }
            Request::ReadSections(it) => {
                let read = store.serve_sections(Responder::new(connection, &it), it);
                Box::pin(watchdog.guard(read)).await
            }
            Request::WriteObject(it) => {
                let mut connection = Responder::new(connection, &it);
                let WriteObject { object, durability, mut pin, sender } = it;
                let mut place = None;
                if let Pin::Upload(upload) = pin {
                    let begun_bytes = match sender {
                        Origin::Client { begun_bytes } => begun_bytes,
                        _ => 0,
                    };
                    let charge = async {
                        let turn = self.intake.await_short_turn(caller.name()).await;
                        follower.charge_upload(caller.clone(), upload, object, begun_bytes).await?;
                        drop(turn);
                        Ok(self.uploads.take(caller.name(), 1).await)
                    };
                    place = Some(Box::pin(wait_for(&mut connection, charge)).await?);
                    pin = Pin::Upload(upload_key(caller.name(), upload));
                }
                let write = Box::pin(watchdog.guard(async {
                    if let Pin::FencingToken(token) = pin {
                        follower.check_writer(token).map_err(CallError::Refused)?;
                    }
                    store.serve_write(connection, object, durability, pin).await
                }));
                // A silent sender would keep its permit to write, and hold up every other sender.
                match sender {
                    Origin::Node(sender) => peers.unless_suspected(&sender, write).await,
                    _ => unless_wanted(place.as_ref(), write).await,
                }
            }
            Request::WriteBatch(it) => {
                let connection = Responder::new(connection, &it);
                let WriteBatch { objects, durability, token, sender } = it;
                let write = Box::pin(watchdog.guard(async {
                    follower.check_writer(token).map_err(CallError::Refused)?;
                    store.serve_write_batch(connection, objects, durability, token).await
                }));
                peers.unless_suspected(&sender, write).await
            }
            Request::Pull(it) => {
                Box::pin(slices.serve_pull(Responder::new(connection, &it), it)).await
            }
            Request::HandOff(it) => {
                Box::pin(slices.serve_hand_off(Responder::new(connection, &it), it)).await
            }
            Request::Score(it) => {
                let members = async {
                    let nodes = self.ask(GetCluster).await?.nodes.into_iter();
                    Ok(nodes.map(|node| node.spec.peer).collect())
                };
                let connection = Responder::new(connection, &it);
                let query =
                    Box::pin(queries.serve(connection, it, caller.name(), Box::pin(members)));
                Box::pin(watchdog.guard(query)).await
            }
            Request::SaveRecords(it) => {
                let save = records.serve_update(Responder::new(connection, &it), it);
                Box::pin(watchdog.guard(save)).await
            }
            Request::ScanRecords(it) => {
                Box::pin(watchdog.guard(records.serve_scan(Responder::new(connection, &it), it)))
                    .await
            }
            Request::ReadRecords(it) => {
                Box::pin(watchdog.guard(records.serve_read(Responder::new(connection, &it)))).await
            }
            Request::Recover(it) => {
                let mut connection = Responder::new(connection, &it);
                follower.learn_withdrawals(&it.options.withdrawals);
                if it.options.force {
                    follower.note_forced_recovery();
                }
                let recovery = async {
                    let recovery = records.recover(it.options, self.ask(ListJobs)).await;
                    recovery.inspect(|_| follower.note_recovery())
                };
                Box::pin(reply_with(&mut connection, recovery)).await
            }
        }
    }
}

/// Returns whether the request must be refused when it comes from a client.
fn is_for_nodes_only(request: &Request) -> bool {
    match request {
        Request::ReadRanges(_) | Request::NoteWithdrawals(_) => false,
        Request::Score(it) => it.relayed_for.is_some(),
        Request::Ask(Ask { passed_on_for, .. }) => passed_on_for.is_some(),
        Request::WriteObject(WriteObject { pin, sender, .. }) => {
            matches!(sender, Origin::Node(_)) || !matches!(pin, Pin::Upload(_))
        }
        Request::Join(_)
        | Request::Pull(_)
        | Request::HandOff(_)
        | Request::Ping(_)
        | Request::Summon(_)
        | Request::ReadSections(_)
        | Request::WriteBatch(_)
        | Request::SaveRecords(_)
        | Request::ScanRecords(_)
        | Request::ReadRecords(_)
        | Request::Recover(_) => true,
    }
}

#[cfg(test)]
mod tests;
