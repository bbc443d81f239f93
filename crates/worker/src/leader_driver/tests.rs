use futures::FutureExt;
use rotamax_base::{Caller, ErrorKind, Variant};
use rotamax_leader::Action;
use rotamax_runtime::{Connection, Responder, Transaction};
use rotamax_wire::{
    Command, Durability, Join, ListJobs, Object, Pin, RecordLineage, RecordSum, Report, Request,
    StoredCopy, Term, record::Key,
};
use tokio::sync::{mpsc, oneshot};

use super::{
    dispatcher::{Dispatcher, Message, SessionEnd},
    *,
};
use crate::{
    etcd::{LINEAGE_KEY, STATE_PREFIX, put},
    records::{Records, Replicator},
    testing::{TIMEOUT, World, hello, peer, token},
};

fn driver(world: &Arc<World>, name: &str) -> Arc<LeaderDriver> {
    let node = world.node(name);
    LeaderDriver::new(&node.shared, &world.etcd, &world.records(&node), &node.peers)
}

/// Opens the session of a node that answers no request, and returns it with the leader's term.
async fn join(world: &Arc<World>, driver: &Arc<LeaderDriver>) -> Result<(Connection, Term)> {
    let served = driver.clone();
    world.listen("leader", move |connection, request| {
        let (Request::Join(it), driver) = (request, served.clone()) else { unreachable!() };
        async move { driver.serve_session(Responder::new(connection, &it), it.hello).await }.boxed()
    });
    let mut connection = world.node("visitor").peers.dialer().connect("leader").await?;
    let welcome = connection.ask(Join { hello: hello("visitor") }).await??;
    world.silence("visitor");
    Ok((connection, welcome.term))
}

/// Has a node join the leader and leave again, and returns the term in which it was welcomed. A
/// leader responds to no client before some node has joined.
async fn visit(world: &Arc<World>, driver: &Arc<LeaderDriver>) -> Result<Term> {
    let (mut connection, term) = join(world, driver).await?;
    connection.sender.send(&Report::InventoryDone).await?;
    world.runtime.sleep(TIMEOUT / 2).await;
    Ok(term)
}

async fn list_jobs(handle: &LeaderHandle) -> Result<(), ErrorKind> {
    handle.ask(Caller::Node, ListJobs.into()).await.map(drop).map_err(|error| error.kind)
}

#[test]
fn a_node_that_is_too_small_to_lead_gives_the_others_time_and_reads_no_more_than_it_can_hold() {
    for (reading_bytes, can_read) in [(32 << 20, true), (1 << 40, false)] {
        World::run(async |world| {
            let needed = LeaderMemory {
                leading_bytes: 1 << 41,
                reading_bytes,
                compressed_bytes: reading_bytes / 15 * 8,
            };
            let key = format!("{STATE_PREFIX}{}", Key::LeaderMemory);
            let (value, mut sum) = (serde_json::to_vec(&needed).unwrap(), RecordSum::default());
            sum.toggle(&key, &value);
            let then = vec![put(key, value), put(LINEAGE_KEY, RecordLineage::new(7).to_json(sum))];
            world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
            let (driver, mut has_released) = (driver(world, "a"), false);
            for _ in 0..2 {
                assert_eq!(driver.try_to_lead(|| unreachable!()).await, Ok(None));
                world.runtime.sleep(TIMEOUT * 2 / 3).await;
            }
            match driver.try_to_lead(|| has_released = true).await {
                Ok(term) => assert!(can_read && term.is_some() && has_released),
                Err(error) => assert!(!can_read && error.message.contains("--memory"), "{error}"),
            }
        });
    }
}

#[test]
fn one_node_wins_an_election_and_answers_nothing_once_its_term_has_ended() {
    World::run(async |world| {
        let [first, second] = ["a", "b"].map(|name| driver(world, name));
        let term = first.try_to_lead(|| ()).await.unwrap().unwrap();
        assert_eq!(second.try_to_lead(|| ()).await, Ok(None));
        assert_eq!(second.find_leader().await, Ok(Some((peer("a"), term))));
        assert_eq!(visit(world, &first).await, Ok(term));
        let handle = first.handle().unwrap();
        assert_eq!(list_jobs(&handle).await, Ok(()));

        // The first node's etcd lease is still alive, so only its fence can stop it.
        second.end_term(term).await.unwrap();
        assert!(second.try_to_lead(|| ()).await.unwrap() > Some(term));
        assert_eq!(list_jobs(&handle).await, Err(ErrorKind::Unavailable));
        assert_eq!(visit(world, &first).await.unwrap_err().kind, ErrorKind::Unavailable);
        first.end_term(term).await.unwrap();
        assert!(visit(world, &second).await.unwrap() > term);
    });
}

#[test]
fn a_leader_steps_down_when_its_lease_is_lost() {
    World::run(async |world| {
        let driver = driver(world, "a");
        driver.try_to_lead(|| ()).await.unwrap();
        world.runtime.sleep(10 * TIMEOUT).await;
        assert!(driver.is_leading());
        world.etcd.revoke(0).await.unwrap();
        world.runtime.sleep(TIMEOUT).await;
        assert!(!driver.is_leading() && !driver.is_abstaining());
    });
}

#[test]
fn an_idle_leader_steps_down_when_another_node_has_ended_its_term() {
    World::run(async |world| {
        let [leader, other] = ["a", "b"].map(|name| driver(world, name));
        let term = leader.try_to_lead(|| ()).await.unwrap().unwrap();
        world.runtime.sleep(10 * TIMEOUT).await;
        assert!(leader.is_leading());
        other.end_term(term).await.unwrap();
        world.runtime.sleep(TIMEOUT).await;
        assert!(!leader.is_leading());
    });
}

#[test]
fn a_leader_that_nodes_cannot_reach_resigns_and_abstains_for_a_while() {
    World::run(async |world| {
        let [leader, other] = ["a", "b"].map(|name| driver(world, name));
        let term = leader.try_to_lead(|| ()).await.unwrap().unwrap();
        other.report_unreachable(term).await.unwrap();
        world.runtime.sleep(2 * TIMEOUT).await;
        assert_eq!((other.find_leader().await, leader.is_abstaining()), (Ok(None), true));
        world.runtime.sleep(ABSTAINING_TIMEOUTS * TIMEOUT).await;
        assert!(!leader.is_abstaining());
    });
}

#[test]
fn a_winner_that_cannot_use_the_records_gives_up_the_leader_key() {
    World::run(async |world| {
        let driver = driver(world, "a");
        let then = vec![put(LINEAGE_KEY, br#"{"version": 77}"#.to_vec())];
        world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
        assert!(driver.try_to_lead(|| ()).await.is_err());
        assert_eq!((driver.find_leader().await, driver.is_abstaining()), (Ok(None), true));
    });
}

#[test]
fn a_winner_whose_disk_knows_more_than_etcd_raises_the_alarm_and_stops_elections() {
    World::run(async |world| {
        let [returning, other] = ["a", "b"].map(|name| driver(world, name));
        returning.records.join_cluster(7).await.unwrap();
        assert_eq!(returning.try_to_lead(|| ()).await.unwrap_err().kind, ErrorKind::NeedsRecovery);
        assert_eq!(other.try_to_lead(|| ()).await, Ok(None));
    });
}

#[test]
fn responses_and_removals_wait_for_the_replicas_but_other_commands_do_not() {
    let (lineage, now) = (RecordLineage::new(7), Duration::ZERO);
    let replicator = Replicator::new(Records::default(), lineage, 1, 1, Timeouts::default());
    let mut dispatcher = Dispatcher::new(replicator);
    let ((commands, mut sent), (reply, mut response)) =
        (mpsc::unbounded_channel(), oneshot::channel());
    dispatcher
        .accept(
            Duration::ZERO,
            Message::Join(1, hello("a"), SessionEnd { welcome: None, commands }),
        )
        .unwrap();
    dispatcher
        .accept(Duration::ZERO, Message::Ask(2, Caller::Node, ListJobs.into(), reply))
        .unwrap();
    dispatcher.replicator().begin(vec![(Key::Policy, Some(Vec::new()))]);
    dispatcher.replicator().confirm();

    dispatcher.deliver_or_hold(Action::Command(1, Command::Remove(vec![5])));
    dispatcher.deliver_or_hold(Action::ClientResponse(2, Ok(ListJobs::wrap(Vec::new()))));
    dispatcher.deliver_or_hold(Action::Command(1, Command::Release(token(1))));
    let update = dispatcher.replicator().next_updates(now).remove(0);
    dispatcher.release_held(now, |_, numbers| vec![Command::Remove(numbers)]);
    assert!(matches!(sent.try_recv(), Ok(Command::Release(_))));
    assert!(sent.is_empty() && response.is_empty());

    dispatcher.replicator().finish(now, &update, Ok(false));
    dispatcher.release_held(now, |_, numbers| vec![Command::Remove(numbers)]);
    assert!(matches!(sent.try_recv(), Ok(Command::Remove(_))));
    assert!(matches!(response.try_recv(), Ok(Ok(_))));
}

#[test]
fn the_leader_is_asked_again_before_a_removal_that_was_held_is_sent() {
    for is_saved_again in [false, true] {
        World::run(async |world| {
            let driver = driver(world, "a");
            driver.try_to_lead(|| ()).await.unwrap();
            // The visitor never saves the records, so a removal waits until its replica is overdue.
            let (mut connection, _) = join(world, &driver).await.unwrap();
            let stored = |number| {
                let (object, durability) = (Object::of(b"garbage"), Durability::Fsynced);
                Report::Stored(vec![StoredCopy { number, object, durability, pin: Pin::None }])
            };
            connection.sender.send_all(&[stored(1), Report::InventoryDone]).await.unwrap();
            for beat in 0..30 {
                let report = match beat == 6 && is_saved_again {
                    true => stored(2),
                    false => Report::Heartbeat(Default::default()),
                };
                connection.sender.send(&report).await.unwrap();
                world.runtime.sleep(TIMEOUT / 10).await;
            }
            let (is_spared, numbers) = loop {
                match connection.receiver.receive().await.unwrap() {
                    Command::Remove(numbers) => break (false, numbers),
                    Command::Defer(numbers) => break (true, numbers),
                    _ => {}
                }
            };
            assert_eq!((is_spared, numbers), (is_saved_again, vec![1]));
        });
    }
}
