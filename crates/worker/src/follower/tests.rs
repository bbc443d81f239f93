use futures::FutureExt;
use rotamax_base::{ErrorKind, UserCertificate, Variant};
use rotamax_runtime::{Responder, Transaction};
use rotamax_wire::{
    AskReply, Command, FencingToken, ListJobs, RecordLineage, Request, UserRecord, Welcome,
    versions::PROTOCOL,
};

use super::*;
use crate::{
    call::CallError,
    etcd::{LEADER_KEY, LINEAGE_KEY, UNREACHED_PREFIX, put},
    ingester::Ingester,
    testing::{TIMEOUT, TestNode, World, peer},
};

const TERM: Term = 5;

fn certificate(name: &str) -> UserCertificate {
    UserCertificate { name: name.to_owned(), serial: 9, expires_at: u64::MAX, ..Default::default() }
}

/// Starts a follower, after writing to etcd that the node of this name leads.
async fn follow(world: &Arc<World>, leader: &str) -> Arc<Follower> {
    follow_peer(world, peer(leader)).await
}

async fn follow_peer(world: &Arc<World>, leader: Peer) -> Arc<Follower> {
    let then = vec![put(LEADER_KEY, serde_json::to_vec(&leader).unwrap())];
    world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
    let node = world.node("a");
    world.silence("a");
    let (TestNode { shared, store, peers }, records) = (&node, world.records(&node));
    let slices = SliceExecutor::new(shared, store, peers);
    let tasks = TaskRunner::new(shared, store, peers, &slices, Ingester::new(shared, store, peers));
    let driver = LeaderDriver::new(shared, &world.etcd, &records, peers);
    let follower = Follower::new(shared, store, peers, &slices, tasks, &records, &driver);
    world.runtime.spawn_boxed(follower.clone().run().boxed());
    // It first waits for an answer at its own address.
    world.runtime.sleep(TIMEOUT + TIMEOUT / 2).await;
    follower
}

/// A leader that welcomes a node, tells it of the user `ada`, and then sends nothing more.
fn start_leader(world: &World) {
    world.listen("leader", |connection, request| {
        let serve = async move {
            match request {
                Request::Join(it) => {
                    let welcome = Welcome { cluster: 7, term: TERM };
                    Responder::new(connection, &it).reply(Ok(welcome)).await?;
                    let (mut users, certificate) = (Users::default(), certificate("ada"));
                    users.insert(UserRecord::new(certificate, false, None));
                    connection.sender.send(&Command::Users(Arc::new(users))).await?;
                    std::future::pending().await
                }
                Request::Ask(it) => {
                    assert_eq!(it.passed_on_for, Some(Caller::User(certificate("ada"))));
                    let response = Ok(ListJobs::wrap(Vec::new()));
                    let reply = AskReply {
                        response,
                        cluster: Some(7),
                        timeouts: Timeouts::default(),
                        contacts: Arc::default(),
                    };
                    Ok(Responder::new(connection, &it).reply(Ok(reply)).await?)
                }
                other => panic!("the leader did not expect {other:?}"),
            }
        };
        serve.boxed()
    });
}

#[test]
fn a_node_that_has_joined_a_leader_rejects_the_writes_of_earlier_terms() {
    World::run(async |world| {
        start_leader(world);
        let follower = follow(world, "leader").await;
        let may_write = |term| follower.check_writer(FencingToken { term, serial: 1 }).is_ok();
        assert_eq!([TERM - 1, TERM, TERM + 1].map(may_write), [false, true, true]);
        assert_eq!(follower.store.cluster(), Some(7));
    });
}

#[test]
fn a_request_is_passed_on_to_the_leader_only_once() {
    World::run(async |world| {
        start_leader(world);
        let (follower, ada) = (follow(world, "leader").await, Caller::User(certificate("ada")));
        follower.ask_leader(ada.clone(), ListJobs.into()).await.unwrap();
        let passed_on = follower.ask_own_leader(ada, Ask::new(ListJobs)).await;
        assert_eq!(passed_on.unwrap_err().kind, ErrorKind::Unavailable);
    });
}

#[test]
fn an_unknown_user_is_denied_only_while_there_is_a_leader() {
    World::run(async |world| {
        start_leader(world);
        let follower = follow(world, "leader").await;
        let admit = |name| follower.admit(&Caller::User(certificate(name))).map_err(|it| it.kind);
        assert_eq!(["ada", "bo"].map(admit), [Ok(()), Err(ErrorKind::Denied)]);
        world.silence("leader");
        world.runtime.sleep(TIMEOUT).await;
        assert_eq!(["ada", "bo"].map(admit), [Ok(()), Err(ErrorKind::Unavailable)]);
    });
}

/// Otherwise one node with another version of the protocol could win an election, refuse all
/// the others, and lead alone for ever.
#[test]
fn a_node_that_the_leader_refuses_reports_that_it_cannot_join() {
    World::run(async |world| {
        let refusal = || CallError::Refused(PROTOCOL.check(77).unwrap_err());
        world.listen("leader", move |_, _| std::future::ready(Err(refusal())).boxed());
        follow(world, "leader").await;
        assert_eq!(world.etcd.peek(UNREACHED_PREFIX).await.unwrap().len(), 1);
    });
}

#[test]
fn a_node_with_the_leaders_name_neither_ends_its_term_nor_complains_of_it() {
    World::run(async |world| {
        let refusal = || CallError::Refused(Error::denied("two running nodes are called a"));
        world.listen("leader", move |_, _| std::future::ready(Err(refusal())).boxed());
        world.rename("leader", "a");
        let twin = Peer { name: "a".into(), ..peer("leader") };
        let follower = follow_peer(world, twin.clone()).await;
        world.runtime.sleep(5 * TIMEOUT).await;
        assert_eq!(follower.driver.find_leader().await.unwrap().unwrap().0, twin);
        assert!(follower.driver.is_abstaining());
        assert!(world.etcd.peek(UNREACHED_PREFIX).await.unwrap().is_empty());
    });
}

/// Has every call to the node `a` answered, after `note` has been called.
fn answer_calls_to_a(world: &World, note: impl Fn() + Send + Sync + 'static) {
    world.listen("a", move |connection, request| {
        let Request::Ask(it) = request else { panic!("{request:?} was not expected") };
        note();
        let response = Err(Error::unavailable("it has no leader"));
        let reply = AskReply {
            response,
            cluster: Some(7),
            timeouts: Timeouts::default(),
            contacts: Arc::default(),
        };
        async move { Ok(Responder::new(connection, &it).reply(Ok(reply)).await?) }.boxed()
    });
}

/// The process that has the address is paused when this one starts.
#[test]
fn a_node_whose_address_was_silent_says_so_and_makes_way_if_another_answers_there() {
    for is_its_own in [false, true] {
        World::run(async |world| {
            let claims = Arc::new(Mutex::new(Vec::new()));
            let (seen, runtime) = (claims.clone(), world.runtime.clone());
            world.listen("leader", move |connection, request| {
                let Request::Join(it) = request else { panic!("{request:?} was not expected") };
                seen.lock().unwrap().push(it.hello.has_its_address);
                let runtime = runtime.clone();
                let serve = async move {
                    let welcome = Welcome { cluster: 7, term: TERM };
                    Responder::new(connection, &it).reply(Ok(welcome)).await?;
                    loop {
                        connection.sender.send(&Command::Heartbeat).await?;
                        runtime.sleep(TIMEOUT / 4).await;
                    }
                };
                serve.boxed()
            });
            let follower = follow(world, "leader").await;
            world.runtime.sleep(5 * TIMEOUT).await;
            assert_eq!(*claims.lock().unwrap(), [false]);
            let called = follower.clone();
            answer_calls_to_a(world, move || {
                called.state().requests_for_own_leader += u64::from(is_its_own)
            });
            world.runtime.sleep(10 * TIMEOUT).await;
            assert_eq!(follower.state().leader.is_some(), is_its_own);
            assert_eq!(claims.lock().unwrap()[1..], *Vec::from_iter(is_its_own.then_some(true)));
        });
    }
}

#[test]
fn a_restarted_leader_ends_its_own_former_term_but_not_that_of_another_node() {
    for (named, should_lead) in [("a", true), ("other", false)] {
        World::run(async |world| {
            let lineage = RecordLineage::new(7).to_json(Default::default());
            let then = vec![put(LINEAGE_KEY, lineage)];
            world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
            assert_eq!(follow(world, named).await.driver.is_leading(), should_lead);
        });
    }
}
