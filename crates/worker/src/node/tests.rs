//! What hostile callers can and cannot take from a whole node.

use std::sync::OnceLock;

use futures::{FutureExt, future::join_all};
use rotamax_base::{Digest, UserCertificate};
use rotamax_runtime::{
    Dialer, Network, Operation, PIECE_BYTES, STEP_BYTES, Transaction, async_trait,
};
use rotamax_wire::{
    AdminChange, Durability, ListUsers, Object, Origin, PlaceUpload, ReadRanges, Score, ScoreWork,
    Source, Submission, SubmitJob,
};
use tokio::io::{AsyncWriteExt, DuplexStream};

use super::*;
use crate::{
    etcd::{LEADER_KEY, put},
    testing::{MemoryDisk, TIMEOUT, World, peer, spec},
};

/// A cluster of one node, with the users `ann` and `bob`, and `eve`, who has been revoked.
struct Alone {
    runtime: Arc<dyn Runtime>,
    node: OnceLock<Arc<Node>>,
}

fn certificate(name: &str) -> UserCertificate {
    let digest = Digest::of(name.as_bytes());
    UserCertificate { name: name.into(), expires_at: u64::MAX, digest, ..Default::default() }
}

#[async_trait]
impl Network for Alone {
    async fn connect(&self, _: &str) -> Result<Stream> {
        Ok(Box::new(self.open(Caller::Node, 1 << 16)))
    }

    async fn is_refused(&self, _: &str) -> bool {
        false
    }
}

impl Alone {
    async fn start(world: &Arc<World>) -> Arc<Self> {
        let this = Arc::new(Self { runtime: world.runtime.clone(), node: OnceLock::new() });
        let host = Host {
            runtime: world.runtime.clone(),
            network: this.clone(),
            disk: Arc::new(MemoryDisk::default()),
            records_disk: Arc::new(MemoryDisk::default()),
            etcd: world.etcd.clone(),
            machine: world.clone(),
        };
        let timeouts = Timeouts { failure_timeout: TIMEOUT, ..Timeouts::default() };
        let node = Node::start(spec("a"), timeouts, host).await.unwrap();
        let node = this.node.get_or_init(|| node);
        world.runtime.sleep(2 * TIMEOUT).await;
        for certificate in ["ann", "bob", "eve"].map(certificate) {
            node.ask(AdminChange::AddUser { certificate, admin: false }).await.unwrap();
        }
        node.ask(AdminChange::RevokeUser("eve".into())).await.unwrap();
        world.runtime.sleep(TIMEOUT).await;
        this
    }

    /// Returns a stream that holds at most `buffer_bytes` that the other end has not read.
    fn open(&self, caller: Caller, buffer_bytes: usize) -> DuplexStream {
        let (node, (near, far)) =
            (self.node.get().unwrap().clone(), tokio::io::duplex(buffer_bytes));
        self.runtime.spawn_boxed(async move { node.serve(Box::new(far), caller).await }.boxed());
        near
    }

    fn wrap(&self, stream: DuplexStream) -> Connection {
        let mut connection = Connection::new(Box::new(stream), self.runtime.clone(), TIMEOUT);
        connection.offer_handshake(PROTOCOL, None, false);
        connection
    }

    fn dial(&self, user: &str) -> Connection {
        self.wrap(self.open(Caller::User(certificate(user)), 1 << 16))
    }

    /// Sends a request, and returns the connection if the first reply comes within a second and is
    /// no error.
    async fn begin(&self, user: &str, request: impl Into<Request>) -> Result<Connection> {
        let mut connection = self.dial(user);
        connection.sender.send(&request.into()).await?;
        let reply = async { connection.await_reply::<()>().await? };
        self.runtime.within(Duration::from_secs(1), reply).await.map(|()| connection)
    }
}

fn ask(request: impl Into<ClientRequest>) -> Ask {
    Ask::new(request)
}

fn submit(paths: Vec<String>) -> Ask {
    let submission = serde_json::json!({
        "key": 1, "nonce": 1, "user": "ann", "config": rotamax_algorithm::Config::default(),
        "source": Source::Shared(paths), "options": rotamax_sources::ReadOptions::default(),
        "replicas": 2, "keep_epochs": false,
    });
    let submission: Box<Submission> = serde_json::from_value(submission).unwrap();
    ask(SubmitJob { submission, next_job: 1, retries: None, holder: None })
}

fn upload(key: u64) -> WriteObject {
    let object = Object { digest: Digest::default(), bytes: 4 * PIECE_BYTES as u64 };
    WriteObject {
        object,
        durability: Durability::Fsynced,
        pin: Pin::Upload(key),
        sender: Origin::Unstated,
    }
}

#[test]
fn a_leader_does_nothing_for_the_client_of_another_cluster() {
    World::run(async |world| {
        let mut connection = Alone::start(world).await.dial("ann");
        let own = connection.ask(ask(ListJobs)).await.unwrap().unwrap().cluster.unwrap();
        for (meant, is_served) in [(own + 1, false), (own, true)] {
            let request = Ask { cluster: Some(meant), ..ask(ListJobs) };
            let reply = connection.ask(request).await.unwrap().unwrap();
            assert_eq!(reply.cluster, is_served.then_some(own));
            assert_eq!(
                reply.response.err().map(|it| it.kind),
                (!is_served).then_some(ErrorKind::Unavailable)
            );
        }
    });
}

#[test]
fn a_caller_who_is_not_a_valid_user_is_told_why_and_loses_the_connection() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        for (user, why) in [("eve", "revoked"), ("nobody", "not registered")] {
            for request in [ask(ListJobs), submit(vec!["/data".into(); 100_000])] {
                let mut connection = alone.dial(user);
                let reply = connection.ask(request).await.unwrap().and_then(|it| it.response);
                assert!(reply.unwrap_err().message.contains(why));
                connection.ask(ask(ListJobs)).await.unwrap_err();
            }
        }
    });
}

/// The bytes are spelt out, because every release must greet and refuse in exactly this form.
#[test]
fn a_caller_of_another_release_is_told_both_versions() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        for (sent, version) in [(&[0xd3, 0x0f, 1][..], 3), (&[77, 1, 2, 3], 77)] {
            let mut stream = alone.open(Caller::User(certificate("ann")), 1 << 16);
            for body in [&[b"rotamax", sent].concat()[..], &[1, 99]] {
                let header = [body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes);
                stream.write_all(&[header.as_flattened(), body].concat()).await.unwrap();
            }
            let mut reply = Vec::new();
            tokio::io::AsyncReadExt::read_to_end(&mut stream, &mut reply).await.unwrap();
            let refusal = PROTOCOL.check(version).unwrap_err().message;
            let words = format!("the node refuses this program: {refusal}");
            // The reply is `Done`, holds an error, and that is of the kind `BadInput`.
            assert_eq!(reply[8..], postcard::to_extend(&words, vec![1, 1, 0]).unwrap());
        }
    });
}

#[test]
fn a_handshake_whose_length_is_damaged_is_worth_another_try() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let mut stream = alone.open(Caller::Node, 1 << 16);
        let handshake = [&b"rotamax"[..], &[PROTOCOL.number() as u8, 0]].concat();
        let header =
            [handshake.len() as u32 ^ 64, crc32fast::hash(&handshake)].map(u32::to_le_bytes);
        stream.write_all(&[header.as_flattened(), &handshake, &[0; 64]].concat()).await.unwrap();
        let mut reply = Vec::new();
        tokio::io::AsyncReadExt::read_to_end(&mut stream, &mut reply).await.unwrap();
        let refusal: rotamax_base::Error = postcard::from_bytes(&reply[10..]).unwrap();
        assert_eq!(refusal.kind, ErrorKind::Unavailable);
    });
}

#[test]
fn a_node_takes_only_a_share_of_one_users_unfinished_messages() {
    const BYTES: usize = 1 << 20;
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let send_most = async |_| {
            let mut stream = alone.open(Caller::User(certificate("bob")), 1 << 10);
            let handshake = [&b"rotamax"[..], &[PROTOCOL.number() as u8]].concat();
            let header = [8, crc32fast::hash(&handshake)].map(u32::to_le_bytes).concat();
            let message = [(BYTES as u64).to_le_bytes().into(), vec![2; BYTES - 1]].concat();
            let bytes = [header, handshake, message].concat();
            let write = async { Ok(stream.write_all(&bytes).await?) };
            (world.runtime.within(TIMEOUT / 3, write).await.is_ok(), stream)
        };
        let streams = join_all((0..64).map(send_most)).await;
        assert_eq!(streams.iter().filter(|(was_taken, _)| *was_taken).count(), 1);
        alone.begin("ann", submit(vec!["/data".into(); 10_000])).await.unwrap();
    });
}

#[test]
fn a_list_that_is_short_on_the_wire_is_not_decoded_without_memory_for_it() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let send = async |paths| alone.begin("ann", submit(paths)).await.map(drop);
        for count in [2_000_000, 8_000_000] {
            let refusal = send(vec![String::new(); count]).await.unwrap_err();
            assert!(refusal.message.contains("the request names too many"), "{refusal}");
        }
        let long = || vec!["/a".into(); 100_000];
        send(long()).await.unwrap();
        let node = alone.node.get().unwrap();
        let _all = Vec::from_iter(std::iter::from_fn(|| node.reserve_memory(1 << 20)));
        assert_eq!(send(long()).await.unwrap_err().kind, ErrorKind::Unavailable);
        send(vec!["/data".into(); 10_000]).await.unwrap();
    });
}

#[test]
fn replies_that_one_user_does_not_read_do_not_pile_up() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let send = async |_| {
            let mut connection = alone.wrap(alone.open(Caller::User(certificate("bob")), 16));
            connection.sender.send(&Request::from(ask(rotamax_wire::GetCluster))).await.unwrap();
            connection
        };
        let mut unread = join_all((0..40).map(send)).await;
        world.runtime.sleep(TIMEOUT / 2).await;
        alone.begin("ann", ask(ListJobs)).await.unwrap();
        alone.begin("bob", ask(ListUsers)).await.unwrap();
        // What another node passes on for the same user must not wait for them either.
        let passed_on =
            Ask { passed_on_for: Some(Caller::User(certificate("bob"))), ..ask(ListJobs) };
        let mut peer = alone.wrap(alone.open(Caller::Node, 1 << 16));
        world.runtime.within(TIMEOUT / 6, peer.ask(passed_on)).await.unwrap().unwrap();
        let mut made = 0;
        for connection in &mut unread {
            // A message that only says to wait has one byte.
            made +=
                usize::from(connection.receiver.receive_start(TIMEOUT).await.unwrap().bytes() > 1);
        }
        assert_eq!(made, 2);
    });
}

#[test]
fn one_users_slow_transfers_and_queries_leave_room_for_others() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let node = alone.node.get().unwrap();
        let object = Object::of(&[0; 2 * PIECE_BYTES]);
        let mut writer =
            node.store.begin_write(object, Durability::Fsynced, Pin::Upload(1)).await.unwrap();
        writer.append(&[0; 2 * PIECE_BYTES]).unwrap();
        writer.finish().unwrap();
        let query = |bytes| Score::alone(Vec::new(), ScoreWork::Queries { rows: 1, top: 1, bytes });
        let download = ReadRanges { ranges: vec![(object.digest, 0..object.bytes)] };
        for request in [upload(7).into(), download.into(), Request::from(query(16 << 20))] {
            let slow = join_all((0..40).map(|_| alone.begin("bob", request.clone()))).await;
            assert!(slow.iter().any(Result::is_ok));
            alone.begin("ann", request.clone()).await.unwrap();
            assert!(node.reserve_memory(180 << 20).is_some());
        }
        let refusal = alone.begin("bob", query(70 << 20)).await.map(drop).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::NoCapacity);
    });
}

/// Without TLS, a client reaches a node as another node does.
#[test]
fn a_client_without_tls_may_read_slowly_but_a_node_may_not() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let (store, bytes) = (&alone.node.get().unwrap().store, [0; 3 * PIECE_BYTES]);
        let object = Object::of(&bytes);
        let mut writer =
            store.begin_write(object, Durability::Fsynced, Pin::Upload(1)).await.unwrap();
        writer.append(&bytes).unwrap();
        writer.finish().unwrap();
        let dialer = || Dialer::new(alone.clone(), world.runtime.clone(), PROTOCOL, TIMEOUT);
        for (dialer, is_client) in [(dialer().allowing_slow_link(), true), (dialer(), false)] {
            let download = ReadRanges { ranges: vec![(object.digest, 0..object.bytes)] };
            let (mut call, _) = dialer.open("a", download).await.unwrap();
            call.next_reply().await.unwrap();
            // On a slow link, half of a piece may take this long.
            world.runtime.sleep(TIMEOUT * (PIECE_BYTES / STEP_BYTES / 2) as u32).await;
            let received = call.receiver.receive_bytes(&mut [0; PIECE_BYTES]).await;
            assert_eq!(received.is_ok(), is_client, "{received:?}");
        }
    });
}

/// Sends most of a long message, a piece in each half of a timeout.
async fn trickle_message(alone: &Alone, user: &str) -> std::io::Result<()> {
    let mut stream = alone.open(Caller::User(certificate(user)), 1 << 10);
    let handshake = [&b"rotamax"[..], &[PROTOCOL.number() as u8]].concat();
    let header = [8, crc32fast::hash(&handshake)].map(u32::to_le_bytes).concat();
    let length = (10 * PIECE_BYTES as u64).to_le_bytes().into();
    stream.write_all(&[header, handshake, length].concat()).await?;
    for _ in 0..9 {
        stream.write_all(&vec![2; PIECE_BYTES]).await?;
        alone.runtime.sleep(TIMEOUT / 2).await;
    }
    Ok(())
}

#[test]
fn a_revocation_ends_the_requests_that_are_still_arriving() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let revoke = async {
            world.runtime.sleep(TIMEOUT).await;
            alone.node.get().unwrap().ask(AdminChange::RevokeUser("bob".into())).await.unwrap();
        };
        let (anns, bobs, _) =
            futures::join!(trickle_message(&alone, "ann"), trickle_message(&alone, "bob"), revoke);
        anns.unwrap();
        bobs.unwrap_err();
    });
}

/// Sends a request and what follows it, a piece in each half of a timeout, until that fails.
async fn trickle(alone: &Alone, user: &str, request: Request) {
    let mut connection = alone.dial(user);
    connection.sender.send(&request).await.unwrap();
    while connection.sender.send_bytes(&[0; PIECE_BYTES]).await.is_ok() {
        alone.runtime.sleep(TIMEOUT / 2).await;
    }
}

fn long_upload() -> Request {
    let object = Object { digest: Digest::default(), bytes: 100 * PIECE_BYTES as u64 };
    WriteObject { object, ..upload(7) }.into()
}

fn long_query() -> Request {
    let work = ScoreWork::Queries { rows: 1, top: 1, bytes: 100 * PIECE_BYTES as u64 };
    Score::alone(Vec::new(), work).into()
}

/// Fails unless `work` ends within a few seconds, while `attack` goes on.
async fn ends_despite(alone: &Alone, attack: impl Future, work: impl Future) {
    let work = async {
        alone.runtime.sleep(TIMEOUT / 2).await;
        alone.runtime.within(TIMEOUT, work.map(Ok)).await.map(drop)
    };
    tokio::select! {
        biased;
        ended = work => ended.unwrap(),
        () = attack.then(|_| std::future::pending()) => {}
    }
}

#[test]
fn a_revocation_ends_an_upload_or_a_query_that_is_under_way() {
    let revoke = || AdminChange::RevokeUser("bob".into());
    let newer = UserCertificate { digest: Digest::of(b"newer"), ..certificate("bob") };
    let replace = || AdminChange::AddUser { certificate: newer.clone(), admin: false };
    for (request, changes) in [
        (long_upload(), vec![revoke()]),
        (long_query(), vec![revoke()]),
        (long_upload(), vec![replace()]),
        (long_upload(), vec![replace(), revoke()]),
        (long_query(), vec![revoke(), replace()]),
    ] {
        World::run(async |world| {
            let alone = Alone::start(world).await;
            let revoke = async {
                world.runtime.sleep(TIMEOUT).await;
                for change in changes {
                    alone.node.get().unwrap().ask(change).await.unwrap();
                }
            };
            let start = world.runtime.now();
            futures::join!(trickle(&alone, "bob", request), revoke);
            assert!((TIMEOUT..3 * TIMEOUT).contains(&(world.runtime.now() - start)));
        });
    }
}

/// Ends the present term, and has etcd name this leader, which cannot be joined, or else none.
async fn replace_leader(world: &World, name: Option<&str>) {
    let mut then = vec![Operation::Delete { key: LEADER_KEY.to_owned() }];
    then.extend(name.map(|name| put(LEADER_KEY, serde_json::to_vec(&peer(name)).unwrap())));
    world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
}

#[test]
fn a_node_that_has_had_no_leader_for_a_minute_serves_no_data_until_it_has_one() {
    for request in [long_upload(), long_query()] {
        World::run(async |world| {
            let alone = Alone::start(world).await;
            // A short outage does not count towards a later one.
            replace_leader(world, Some("gone")).await;
            world.runtime.sleep(Duration::from_secs(40)).await;
            replace_leader(world, None).await;
            world.runtime.sleep(Duration::from_secs(40)).await;

            replace_leader(world, Some("gone")).await;
            let start = world.runtime.now();
            trickle(&alone, "bob", request.clone()).await;
            assert!((60..66).contains(&(world.runtime.now() - start).as_secs()));
            let read = Request::from(ReadRanges { ranges: Vec::new() });
            for request in [read, request.clone()] {
                let refusal = alone.begin("bob", request).await.map(drop).unwrap_err();
                assert_eq!(refusal.kind, ErrorKind::Unavailable);
                assert!(refusal.message.contains("has had no leader for"), "{refusal}");
            }
            // The web page and the questions about the cluster are still served.
            alone.node.get().unwrap().admit(&Caller::User(certificate("bob"))).unwrap();
            alone.begin("bob", ask(ListJobs)).await.unwrap();

            replace_leader(world, None).await;
            world.runtime.sleep(2 * TIMEOUT).await;
            alone.begin("bob", request).await.unwrap();
        });
    }
}

#[test]
fn without_a_leader_only_those_who_have_no_quota_may_upload() {
    let (own, default) =
        (AdminChange::SetQuota("ann".into(), Some(1)), AdminChange::SetDefaultQuota);
    for (changes, expected) in [
        (vec![own], [false, true, true]),
        (vec![default(Some(1))], [false; 3]),
        (vec![default(Some(1)), default(None)], [true; 3]),
    ] {
        World::run(async |world| {
            let alone = Alone::start(world).await;
            let node = alone.node.get().unwrap();
            for change in changes {
                node.ask(change).await.unwrap();
            }
            world.runtime.sleep(TIMEOUT).await;
            replace_leader(world, Some("gone")).await;
            world.runtime.sleep(2 * TIMEOUT).await;
            let [ann, bob] = ["ann", "bob"].map(|name| Caller::User(certificate(name)));
            for (caller, may_upload) in [ann, bob, Caller::Node].into_iter().zip(expected) {
                let charged = node
                    .follower
                    .charge_upload(caller, 1, Object::of(b"rows"), 0)
                    .await
                    .map_err(|it| it.kind);
                assert_eq!(charged, if may_upload { Ok(()) } else { Err(ErrorKind::Unavailable) });
            }
            // Anyone may have been given a quota by now.
            world.runtime.sleep(Duration::from_secs(60)).await;
            node.follower.charge_upload(Caller::Node, 1, Object::of(b"rows"), 0).await.unwrap_err();
        });
    }
}

#[test]
fn any_number_of_slow_users_leave_room_for_another() {
    let users = ["u1", "u2", "u3", "u4", "u5", "u6"];
    let message = || Request::from(submit(vec!["/data".into(); 10_000]));
    for (slow, own) in [
        (Some(long_upload()), upload(8).into()),
        (Some(long_query()), long_query()),
        (None, message()),
    ] {
        World::run(async |world| {
            let alone = &Alone::start(world).await;
            for certificate in users.map(certificate) {
                let add = AdminChange::AddUser { certificate, admin: false };
                alone.node.get().unwrap().ask(add).await.unwrap();
            }
            let attack = async |user| {
                for _ in 0..20 {
                    match &slow {
                        Some(request) => trickle(alone, user, request.clone()).await,
                        None => drop(trickle_message(alone, user).await),
                    }
                }
            };
            let work = async {
                let mut connection = alone.dial("ann");
                connection.sender.send(&own).await.unwrap();
                connection.await_reply::<()>().await.unwrap().unwrap();
            };
            ends_despite(alone, join_all(users.repeat(9).into_iter().map(attack)), work).await;
        });
    }
}

#[test]
fn a_slow_query_gives_up_memory_that_a_task_waits_for() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let memory = &alone.node.get().unwrap().memory;
        let mut slice = Vec::from_iter(std::iter::from_fn(|| memory.try_permit(1 << 20)));
        slice.truncate(slice.len() - 20);
        let task = async { drop(memory.permit(16 << 20).await.unwrap()) };
        ends_despite(&alone, trickle(&alone, "bob", long_query()), task).await;
    });
}

#[test]
fn two_users_can_upload_under_the_same_key() {
    World::run(async |world| {
        let alone = Alone::start(world).await;
        let _bobs = alone.begin("bob", upload(12)).await.unwrap();
        alone.begin("ann", upload(12)).await.unwrap();
        let place = PlaceUpload { upload: 12, count: 0, bytes: 1, replicas: 2, whole_bytes: 0 };
        alone.dial("ann").ask(ask(place)).await.unwrap().unwrap().response.unwrap();
    });
}
