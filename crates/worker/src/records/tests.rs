use futures::FutureExt;
use rotamax_base::{Digest, ErrorKind};
use rotamax_runtime::{Disk, KeyValue, Responder, Transaction};
use rotamax_wire::{
    Object, RecordLineage, RecoverOptions, Recovery, Request,
    record::{ClusterRecord, JobKey, Key, StoredRecord},
};

use super::{value::Value, *};
use crate::{
    etcd::{Fence, LEADER_KEY, LINEAGE_KEY, put},
    testing::{FakeEtcd, MemoryDisk, TIMEOUT, World, hello},
};

const CLUSTER: u64 = 7;

/// Adds a node that serves its replica of the records.
fn replica(world: &Arc<World>, name: &str) -> Arc<RecordReplica> {
    serve(world, name, world.records(&world.node(name)))
}

fn serve(world: &World, name: &str, replica: Arc<RecordReplica>) -> Arc<RecordReplica> {
    let served = replica.clone();
    world.listen(name, move |connection, request| {
        let replica = served.clone();
        let serve = async move {
            match request {
                Request::SaveRecords(it) => {
                    replica.serve_update(Responder::new(connection, &it), it).await
                }
                Request::ScanRecords(it) => {
                    replica.serve_scan(Responder::new(connection, &it), it).await
                }
                Request::ReadRecords(it) => {
                    replica.serve_read(Responder::new(connection, &it)).await
                }
                other => panic!("a replica cannot serve {other:?}"),
            }
        };
        serve.boxed()
    });
    replica
}

/// Returns the replicator of a new cluster that these nodes have joined.
fn replicator(names: &[&str]) -> Replicator {
    let lineage = RecordLineage::new(CLUSTER);
    let mut replicator = Replicator::new(Records::default(), lineage, 1, 1, Timeouts::default());
    (0..)
        .zip(names)
        .for_each(|(session, name)| replicator.admit(session, &mut hello(name)).unwrap());
    replicator
}

/// Changes one record, and sends the change to the replicas.
async fn write(replicator: &mut Replicator, sender: &RecordReplica, value: &str) {
    replicator.begin(vec![(Key::Policy, Some(value.into()))]);
    replicator.confirm();
    for update in replicator.next_updates(sender.runtime.now()) {
        let result = sender.send_update(&update).await;
        replicator.finish(sender.runtime.now(), &update, result);
    }
}

/// Raises the alarm in an empty etcd, as a leader does that meets a node which knows `position`.
async fn raise_alarm(world: &World, replica: &RecordReplica, position: LogPosition) {
    let then = vec![put(LEADER_KEY, Vec::new()), Fence::first_sequence(1)];
    let won = world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
    let alarm =
        Alarm::check(&"a".into(), Some(position), &Records::default(), &RecordLineage::new(9));
    let (former, present) =
        (Fence::new(LEADER_KEY, won.revision, 2), Fence::new(LEADER_KEY, won.revision, 1));
    assert_eq!(
        replica.raise_alarm(former, alarm.clone().unwrap_err()).await.kind,
        ErrorKind::Fenced
    );
    assert_eq!(replica.check_alarm().await, Ok(()));
    replica.raise_alarm(present, alarm.unwrap_err()).await;
    assert_eq!(replica.check_alarm().await.unwrap_err().kind, ErrorKind::NeedsRecovery);
}

async fn recover(replica: &RecordReplica, force: bool) -> Result<Recovery> {
    replica
        .recover(
            RecoverOptions { force, from: None, ..Default::default() },
            std::future::pending::<Result<()>>(),
        )
        .await
}

async fn policy_in_etcd(world: &World) -> Vec<u8> {
    Records::from_etcd(world.etcd.peek("").await.unwrap()).state().unwrap()[&Key::Policy]
        .to_plain()
        .to_vec()
}

#[test]
fn a_recovery_writes_the_latest_replica_of_any_node_back_to_etcd() {
    World::run(async |world| {
        let [behind, ahead] = ["a", "b"].map(|name| replica(world, name));
        let mut replicator = replicator(&["a", "b"]);
        write(&mut replicator, &behind, "old").await;
        replicator.remove(0);
        write(&mut replicator, &behind, "new").await;
        raise_alarm(world, &ahead, replicator.position()).await;

        assert_eq!(recover(&behind, false).await.unwrap().source.as_deref(), Some("b"));
        assert_eq!(policy_in_etcd(world).await, b"new");
        assert_eq!(behind.check_alarm().await, Ok(()));
    });
}

#[test]
fn a_node_that_cannot_hold_the_records_leaves_the_recovery_to_another() {
    World::run(async |world| {
        let (large, mut replicator) = (replica(world, "a"), replicator(&["a"]));
        for job in 0..40 {
            let noise =
                (0..1 << 15).flat_map(|it: u64| Digest::of(&(job << 32 | it).to_le_bytes()).0);
            replicator.begin(vec![(Key::Job(job, JobKey::Progress), Some(noise.collect()))]);
            replicator.confirm();
            write(&mut replicator, &large, "saved").await;
        }
        raise_alarm(world, &large, replicator.position()).await;

        let mut small = world.node("small");
        Arc::make_mut(&mut small.shared.spec).memory_bytes = 40 << 20;
        let small = serve(world, "small", world.records(&small));
        large.check_alarm().await.unwrap_err();
        assert_eq!(recover(&small, true).await.unwrap_err().kind, ErrorKind::NoCapacity);
        assert_eq!(recover(&large, false).await.unwrap().records, 41);
        assert_eq!(policy_in_etcd(world).await, b"saved");
    });
}

#[test]
fn a_recovery_that_would_lose_a_change_needs_force() {
    World::run(async |world| {
        let (replica, mut replicator) = (replica(world, "a"), replicator(&["a"]));
        write(&mut replicator, &replica, "saved").await;
        replicator.remove(0);
        write(&mut replicator, &replica, "lost").await;
        raise_alarm(world, &replica, replicator.position()).await;

        assert!(recover(&replica, false).await.unwrap_err().message.contains("--force"));
        assert_eq!(recover(&replica, true).await.unwrap().warnings.len(), 1);
        assert_eq!(policy_in_etcd(world).await, b"saved");
    });
}

/// Gives the node `name` the records of a cluster that has had a job, and returns their position.
async fn run_cluster(cluster: u64, name: &str, replica: &RecordReplica) -> LogPosition {
    let lineage = RecordLineage::new(cluster);
    let mut replicator = Replicator::new(Records::default(), lineage, 1, 1, Timeouts::default());
    replicator.admit(0, &mut hello(name)).unwrap();
    let record = serde_json::json!({"id": cluster, "next_job": 2, "deleted": []});
    replicator.begin(vec![(Key::Cluster, Some(serde_json::to_vec(&record).unwrap()))]);
    replicator.confirm();
    write(&mut replicator, replica, name).await;
    replicator.position()
}

#[test]
fn the_operator_chooses_between_the_clusters_of_the_disks_that_come_to_an_empty_etcd() {
    for chosen in ["a", "b"] {
        World::run(async |world| {
            let [a, b] = ["a", "b"].map(|name| replica(world, name));
            let first = run_cluster(CLUSTER, "a", &a).await;
            run_cluster(CLUSTER + 1, "b", &b).await;
            raise_alarm(world, &a, first).await;
            b.check_alarm().await.unwrap_err();

            let recover = |force, from: Option<&str>| {
                let options =
                    RecoverOptions { force, from: from.map(Into::into), ..Default::default() };
                a.recover(options, std::future::pending::<Result<()>>())
            };
            for (force, from) in [(false, None), (true, None), (false, Some("a"))] {
                let refusal = recover(force, from).await.unwrap_err().message;
                assert!(refusal.contains("(a) and of (b) belong to different"), "{refusal}");
                assert!(world.etcd.peek(crate::STATE_PREFIX).await.unwrap().is_empty());
            }
            let recovery = recover(true, Some(chosen)).await.unwrap();
            assert_eq!((recovery.source.as_deref(), recovery.warnings), (Some(chosen), vec![]));
            assert_eq!(policy_in_etcd(world).await, chosen.as_bytes());
            assert_eq!(b.check_alarm().await, Ok(()));
        });
    }
}

#[test]
fn a_position_is_safe_once_two_machines_have_it_or_the_second_is_overdue() {
    World::run(async |world| {
        let (sender, _other) = (replica(world, "a"), replica(world, "b"));
        for (names, is_safe_at_once) in [(["a", "down"], false), (["a", "b"], true)] {
            let mut replicator = replicator(&names);
            write(&mut replicator, &sender, "value").await;
            let is_safe = |time| replicator.safe_position(time) == Some(replicator.position());
            assert_eq!([is_safe(TIMEOUT / 2), is_safe(2 * TIMEOUT)], [is_safe_at_once, true]);
        }
    });
}

#[test]
fn a_replica_ends_before_a_damaged_file_but_remembers_its_position() {
    let (disk, mut lineage) = (MemoryDisk::default(), RecordLineage::new(CLUSTER));
    let files = RecordFiles::open(Arc::new(disk.clone())).unwrap();
    let [first, second, third] = [(); 3].map(|()| {
        lineage.advance(1);
        lineage.position()
    });
    let add = |after, position| files.add(files.writer()?, after, position);
    add(None, first).unwrap();
    assert_eq!(add(Some(second), third).unwrap_err().kind, ErrorKind::Fenced);
    add(Some(first), second).unwrap();
    add(Some(second), third).unwrap();

    disk.file(&format!("records.{second}.{first}")).unwrap().lock().unwrap()[4] ^= 1;
    let found = RecordFiles::open(Arc::new(disk)).unwrap().positions();
    assert_eq!((found.replica, found.latest), (Some(first), Some(third)));
}

/// A backup was restored and recovered as a rehearsal, and one node has kept that folder.
#[test]
fn a_history_does_not_win_in_silence_because_it_has_been_recovered() {
    // The rehearsal may have been forced to go on without the other node.
    for absent in [None, Some("a".into())] {
        World::run(async |world| {
            let [live, rehearsed] = ["a", "b"].map(|name| replica(world, name));
            let mut replicator = replicator(&["a", "b"]);
            write(&mut replicator, &live, "backup").await;
            replicator.remove(1);
            let backup = rehearsed.read_replica("b").await.unwrap();
            let lineage =
                backup.lineage().unwrap().unwrap().recovered(std::iter::empty(), &absent, 2, None);
            let mut rehearsal = Replicator::new(backup, lineage, 2, 3, Timeouts::default());
            rehearsal.admit(0, &mut hello("b")).unwrap();
            write(&mut rehearsal, &rehearsed, "rehearsal").await;
            for _ in 0..3 {
                write(&mut replicator, &live, "live").await;
            }
            raise_alarm(world, &rehearsed, rehearsal.position()).await;

            assert!(recover(&live, false).await.unwrap_err().message.contains("--force"));
            assert_eq!(recover(&live, true).await.unwrap().source.as_deref(), Some("a"));
            assert_eq!(policy_in_etcd(world).await, b"live");
            // The node whose history was given up can join, and no term is used again.
            let records = Records::from_etcd(world.etcd.peek("").await.unwrap());
            let lineage = records.lineage().unwrap().unwrap();
            Alarm::check(&"b".into(), Some(rehearsal.position()), &records, &lineage).unwrap();
            assert!(lineage.position().term_at(1) > rehearsal.position().term_at(1_000_000));
        });
    }
}

#[test]
fn replicas_leave_drained_nodes_for_those_that_join_later() {
    let mut replicator = replicator(&[]);
    let mut sent_to = Vec::new();
    for (session, notice) in (0..).zip([2, 3, 2, 1, 0]) {
        let mut hello = hello(&format!("node-{session}"));
        hello.notice.number = notice;
        replicator.admit(session, &mut hello).unwrap();
        for is_change in [false, true] {
            if is_change {
                replicator.begin(vec![(Key::Policy, Some(session.to_string().into()))]);
                replicator.confirm();
            }
            let updates = replicator.next_updates(Default::default());
            updates.iter().for_each(|it| replicator.finish(Default::default(), it, Ok(false)));
            sent_to = Vec::from_iter(updates.iter().map(|it| it.session));
        }
    }
    assert_eq!(sent_to, [0, 3, 4]);
}

#[test]
fn compressed_records_are_the_same_records() {
    let list =
        |first: u64| Vec::from_iter((first..first + 1000).map(|it| Object::of(&it.to_le_bytes())));
    let write =
        |first| (Key::Job(1, JobKey::Data), Some(serde_json::to_vec(&list(first)).unwrap()));
    let lead = |records: Records| {
        let lineage = records.lineage().unwrap().unwrap_or(RecordLineage::new(CLUSTER));
        Replicator::new(records, lineage, 1, 1, Timeouts::default())
    };
    let [mut plain, mut compressed] = [(); 2].map(|()| Records::default());
    for (key, value) in lead(Records::default()).begin(vec![write(0)]) {
        let found = KeyValue { key, value: value.unwrap().to_vec(), created_at: 1 };
        plain.add_from_etcd(found.clone(), false);
        compressed.add_from_etcd(found, true);
    }
    let value = &compressed.state().unwrap()[&write(0).0];
    assert!(matches!(value, Value::Compressed(bytes, length) if 2 * bytes.len() < *length));
    assert_eq!(Some(value.json().into_owned()), write(0).1);
    assert_eq!(plain.changes_to(&compressed), []);
    assert_eq!(lead(plain).begin(vec![write(7)]), lead(compressed).begin(vec![write(7)]));
}

/// etcd was restored from a snapshot while a node with later changes was down, and has run on.
#[test]
fn a_node_of_another_history_raises_the_alarm_however_many_leaders_have_passed() {
    let mut records = Records::default();
    let mut lead = |writer| {
        let lineage = records.lineage().unwrap().unwrap_or(RecordLineage::new(CLUSTER));
        let copy = Records(records.0.clone());
        let mut leader = Replicator::new(copy, lineage, 1, writer, Timeouts::default());
        let changes = leader.begin(vec![(Key::Policy, Some(writer.to_le_bytes().into()))]);
        changes.into_iter().for_each(|change| records.apply(change));
        leader.confirm();
        leader
    };
    let mut first = lead(1);
    let shared = first.position();
    first.begin(vec![(Key::Policy, None)]);
    first.confirm();
    for writer in 2..200 {
        let mut leader = lead(writer);
        for (position, is_admitted) in [(shared, true), (first.position(), false)] {
            let mut hello = hello("away");
            hello.records.latest = Some(position);
            assert_eq!(leader.admit(0, &mut hello).is_ok(), is_admitted, "leader {writer}");
        }
    }
}

/// A recovery counts as one more leader, so it may be the one that moves others to the archive.
#[test]
fn a_recovery_keeps_every_earlier_leader_in_the_history() {
    for leaders in 62..68 {
        World::run(async |world| {
            let mut lineage = RecordLineage::new(CLUSTER);
            lineage.advance(1);
            let first = lineage.position();
            let mut records = Records::default();
            for writer in 2..leaders {
                let copy = Records(records.0.clone());
                let mut leader = Replicator::new(copy, lineage, 1, writer, Timeouts::default());
                let changes = leader.begin(vec![(Key::Policy, Some(Vec::new()))]);
                changes.into_iter().for_each(|change| records.apply(change));
                lineage = records.lineage().unwrap().unwrap();
            }
            let mut leader = Replicator::new(records, lineage, 1, leaders, Timeouts::default());
            leader.admit(0, &mut hello("a")).unwrap();
            let replica = replica(world, "a");
            write(&mut leader, &replica, "last").await;
            raise_alarm(world, &replica, leader.position()).await;
            recover(&replica, false).await.unwrap();

            let recovered = Records::from_etcd(world.etcd.peek("").await.unwrap());
            assert!(recovered.lineage().unwrap().unwrap().lists(first), "after {leaders} leaders");
        });
    }
}

#[test]
fn a_replica_has_space_in_reserve_for_changes_that_come_when_its_disk_is_full() {
    World::run(async |world| {
        let (disk, node) = (MemoryDisk::default(), world.node("a"));
        let files = RecordFiles::open(Arc::new(disk.clone())).unwrap();
        let replica =
            RecordReplica::new(&node.shared, &world.etcd, files, &node.store, &node.peers);
        let (replica, mut replicator) = (serve(world, "a", replica), replicator(&["a"]));
        write(&mut replicator, &replica, "before").await;
        let used: u64 = disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum();
        disk.names().capacity_bytes = Some(used as usize);
        for (value, is_saved) in [("first try", false), ("second try", true), ("later", true)] {
            write(&mut replicator, &replica, value).await;
            assert_eq!(replicator.is_only_in_etcd(replicator.position()), !is_saved);
            world.runtime.sleep(TIMEOUT / 4).await;
        }
    });
}

#[test]
fn the_job_numbers_of_a_cluster_that_a_recovery_replaces_are_not_used_again() {
    let count = |id, next_job| {
        let record = ClusterRecord { next_job, ..ClusterRecord::new(id) };
        vec![(Key::Cluster, Some(serde_json::to_vec(&record).unwrap()))]
    };
    World::run(async |world| {
        let (old, mut replicator) = (replica(world, "a"), replicator(&["a"]));
        replicator.begin(count(CLUSTER, 3));
        replicator.confirm();
        write(&mut replicator, &old, "old").await;
        let mut new =
            Replicator::new(Records::default(), RecordLineage::new(9), 1, 2, Timeouts::default());
        let then = new
            .begin(count(9, 6))
            .into_iter()
            .map(|(key, value)| put(key, value.unwrap().to_vec()));
        world.etcd.transact(Transaction { when: Vec::new(), then: then.collect() }).await.unwrap();

        let options = RecoverOptions { force: true, from: Some("a".into()), ..Default::default() };
        old.recover(options, async { Ok(()) }).await.unwrap();
        assert_eq!(policy_in_etcd(world).await, b"old");
        assert_eq!(Records::from_etcd(world.etcd.peek("").await.unwrap()).next_job(), Ok(6));
    });
}

#[test]
fn the_job_numbers_that_one_forced_recovery_skips_are_skipped_by_the_next() {
    // Recovers from a replica of the first change, although a node has seen `lost`.
    let recovered_without = |lost: LogPosition| {
        let recovered = std::cell::OnceCell::new();
        World::run(async |world| {
            let (old, mut replicator) = (replica(world, "a"), replicator(&["a"]));
            let record = serde_json::to_vec(&ClusterRecord::new(CLUSTER)).unwrap();
            replicator.begin(vec![(Key::Cluster, Some(record))]);
            replicator.confirm();
            write(&mut replicator, &old, "old").await;
            raise_alarm(world, &old, lost).await;
            recover(&old, true).await.unwrap();
            let records = Records::from_etcd(world.etcd.peek("").await.unwrap());
            _ = recovered.set((records.lineage().unwrap().unwrap(), records.next_job().unwrap()));
        });
        recovered.into_inner().unwrap()
    };
    let mut lineage = RecordLineage::new(CLUSTER);
    (0..500).for_each(|_| lineage.advance(77));
    let mut last_used = 500;
    for writer in 100..103 {
        let next_job;
        (lineage, next_job) = recovered_without(lineage.position());
        assert!(next_job > last_used, "job {next_job} would follow job {last_used}");
        // The next leader's first change is a submission.
        lineage.advance(writer);
        last_used = next_job;
    }
}

/// The founder of a cluster in the emptied etcd is recovered first, beside a replica of the real
/// cluster that is from before its first job.
#[test]
fn a_node_that_knows_more_of_a_cluster_than_the_recovery_that_replaced_it_raises_the_alarm() {
    World::run(async |world| {
        let [founder, stale] = ["a", "b"].map(|name| replica(world, name));
        let mut real = replicator(&["b"]);
        write(&mut real, &stale, "before any job").await;
        real.remove(0);
        write(&mut real, &stale, "later").await;
        let mut new =
            Replicator::new(Records::default(), RecordLineage::new(8), 1, 2, Timeouts::default());
        new.admit(0, &mut hello("a")).unwrap();
        write(&mut new, &founder, "new").await;
        raise_alarm(world, &founder, new.position()).await;
        stale.check_alarm().await.unwrap_err();
        recover(&founder, false).await.unwrap();

        let records = Records::from_etcd(world.etcd.peek("").await.unwrap());
        let lineage = records.lineage().unwrap().unwrap();
        Alarm::check(&"c".into(), Some(real.position()), &records, &lineage).unwrap_err();
    });
}

#[test]
fn naming_a_refused_node_chooses_its_cluster_and_gives_up_no_change() {
    for is_latest_up in [true, false] {
        World::run(async |world| {
            let [stale, latest] = ["a", "b"].map(|name| replica(world, name));
            let mut replicator = replicator(&["a", "b"]);
            write(&mut replicator, &stale, "old").await;
            replicator.remove(0);
            write(&mut replicator, &stale, "latest").await;
            stale.note_position(replicator.position());
            found_another_cluster(world).await;
            if is_latest_up {
                latest.announce_if_stranger().await.unwrap();
            }

            let options =
                RecoverOptions { force: true, from: Some("a".into()), ..Default::default() };
            let recover = || stale.recover(options.clone(), async { Ok(()) });
            if !is_latest_up {
                assert_eq!(recover().await.unwrap_err().kind, ErrorKind::NeedsRecovery);
                latest.check_alarm().await.unwrap_err();
            }
            recover().await.unwrap();
            assert_eq!(policy_in_etcd(world).await, b"latest");
        });
    }
}

/// Puts the records of another cluster in etcd.
async fn found_another_cluster(world: &World) {
    let then = vec![put(LINEAGE_KEY, RecordLineage::new(9).to_json(Default::default()))];
    world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
}

async fn recover_from(replica: &RecordReplica, node: &str) -> Result<Recovery> {
    let options = RecoverOptions { force: true, from: Some(node.into()), ..Default::default() };
    replica.recover(options, async { Ok(()) }).await
}

#[test]
fn naming_a_refused_node_again_or_another_one_gives_up_no_change() {
    World::run(async |world| {
        let [stale, also_stale, latest] = ["a", "b", "c"].map(|name| replica(world, name));
        write(&mut replicator(&["b"]), &stale, "old").await;
        let mut replicator = replicator(&["a", "c"]);
        write(&mut replicator, &stale, "old").await;
        replicator.remove(0);
        write(&mut replicator, &stale, "latest").await;
        stale.note_position(replicator.position());
        found_another_cluster(world).await;
        also_stale.announce_if_stranger().await.unwrap();

        for node in ["a", "a", "b"] {
            assert_eq!(
                recover_from(&stale, node).await.unwrap_err().kind,
                ErrorKind::NeedsRecovery
            );
            stale.check_alarm().await.unwrap_err();
        }
        latest.check_alarm().await.unwrap_err();
        recover_from(&stale, "b").await.unwrap();
        assert_eq!(policy_in_etcd(world).await, b"latest");
    });
}

/// The emptied node and the absent one may be just the two that had saved a change.
#[test]
fn naming_a_refused_node_only_stops_the_cluster_if_one_node_is_absent_and_another_was_emptied() {
    World::run(async |world| {
        let [stale, _emptied] = ["a", "b"].map(|name| replica(world, name));
        let mut replicator = replicator(&["a"]);
        let member = |name: &str| {
            (Key::Node(name.into()), Some(serde_json::to_vec(&hello(name).spec).unwrap()))
        };
        replicator.begin(["a", "b", "c"].map(member).into());
        replicator.confirm();
        write(&mut replicator, &stale, "old").await;
        found_another_cluster(world).await;

        assert_eq!(recover_from(&stale, "a").await.unwrap_err().kind, ErrorKind::NeedsRecovery);
        recover(&stale, true).await.unwrap();
        assert_eq!(policy_in_etcd(world).await, b"old");
    });
}

#[test]
fn naming_a_refused_node_does_not_choose_a_replica_whose_history_that_node_has_left() {
    World::run(async |world| {
        let [latest, forked] = ["a", "b"].map(|name| replica(world, name));
        let lineage = RecordLineage::new(CLUSTER);
        let mut other = Replicator::new(Records::default(), lineage, 1, 2, Timeouts::default());
        other.admit(0, &mut hello("b")).unwrap();
        write(&mut other, &forked, "given up").await;
        let mut replicator = replicator(&["a"]);
        write(&mut replicator, &latest, "old").await;
        write(&mut replicator, &latest, "latest").await;
        forked.note_position(replicator.position());
        found_another_cluster(world).await;
        let then = Alarm::for_stranger(&"a".into(), replicator.position()).raising();
        world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
        forked.check_alarm().await.unwrap_err();

        recover_from(&latest, "b").await.unwrap();
        assert_eq!(policy_in_etcd(world).await, b"latest");
    });
}

#[test]
fn naming_a_node_that_is_not_of_the_chosen_cluster_recovers_nothing() {
    World::run(async |world| {
        let [old, new] = ["a", "b"].map(|name| replica(world, name));
        let mut replicator = replicator(&["a"]);
        write(&mut replicator, &old, "old").await;
        found_another_cluster(world).await;
        let then = Alarm::for_stranger(&"a".into(), replicator.position()).raising();
        world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
        new.check_alarm().await.unwrap_err();

        for node in ["b", "nobody"] {
            let refusal = recover_from(&old, node).await.unwrap_err().message;
            assert!(refusal.contains("has no disk of the cluster of a"), "{refusal}");
        }
    });
}

/// Writes records of version 3 to etcd, in which the nodes `a` and `b` are members. Returns the
/// replicator that has written them.
async fn write_version_3(world: &World) -> Replicator {
    let mut lineage = RecordLineage::new(CLUSTER);
    lineage.note_migrated(2, None);
    let mut replicator = Replicator::new(Records::default(), lineage, 1, 1, Timeouts::default());
    let member = |name: &str| (Key::Node(name.into()), serde_json::to_vec(&hello(name).spec).ok());
    let changes = replicator.begin(vec![member("a"), member("b")]);
    replicator.confirm();
    let then = changes.into_iter().map(|(key, value)| put(key, value.unwrap().to_vec())).collect();
    world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
    replicator
}

/// Has `replica` win an election and migrate. Also returns the version that the records then have.
async fn migrate(world: &World, replica: &RecordReplica) -> (Result<()>, u32) {
    let then = vec![put(LEADER_KEY, Vec::new()), Fence::first_sequence(2)];
    let won = world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
    let read = async || Records::from_etcd(world.etcd.peek("").await.unwrap());
    let records = read().await;
    let lineage = records.lineage().unwrap().unwrap();
    let result = replica.migrate(Fence::new(LEADER_KEY, won.revision, 2), records, lineage).await;
    (result, read().await.lineage().unwrap().unwrap().migration().0)
}

#[test]
fn a_member_that_is_down_does_not_hold_up_a_migration() {
    World::run(async |world| {
        write_version_3(world).await;
        assert_eq!(migrate(world, &replica(world, "a")).await, (Ok(()), 4));
    });
}

#[test]
fn no_record_is_migrated_while_a_job_trains_on_rows_from_a_memory() {
    World::run(async |world| {
        let mut replicator = write_version_3(world).await;
        let progress = br#"{"stand_ins":{"release":"0.11.0","blocks":{}}}"#.to_vec();
        let key = Key::Job(1, rotamax_wire::record::JobKey::Progress);
        let changes = replicator.begin(vec![(key, Some(progress))]);
        let then =
            changes.into_iter().map(|(key, value)| put(key, value.unwrap().to_vec())).collect();
        world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
        let (result, version) = migrate(world, &replica(world, "a")).await;
        assert!(result.unwrap_err().message.contains("job 1 trains on rows"));
        assert_eq!(version, 3);
    });
}

#[test]
fn no_record_is_migrated_while_a_member_runs_another_release() {
    World::run(async |world| {
        write_version_3(world).await;
        let refusal = || rotamax_base::Error::bad_input("the node refuses this program: version 4");
        world.listen("b", move |_, _| {
            async move { Err(crate::call::CallError::Refused(refusal())) }.boxed()
        });
        let (result, version) = migrate(world, &replica(world, "a")).await;
        assert!(result.unwrap_err().message.contains("the node at b runs another release"));
        assert_eq!(version, 3);
    });
}

#[test]
fn records_that_lack_a_members_changes_are_not_migrated() {
    World::run(async |world| {
        let mut replicator = write_version_3(world).await;
        let [elected, ahead] = ["a", "b"].map(|name| replica(world, name));
        replicator.admit(0, &mut hello("b")).unwrap();
        write(&mut replicator, &ahead, "lost by etcd").await;
        let (result, version) = migrate(world, &elected).await;
        assert_eq!((result.unwrap_err().kind, version), (ErrorKind::NeedsRecovery, 3));
    });
}

#[test]
fn a_member_that_uses_another_etcd_does_not_hold_up_a_migration() {
    World::run(async |world| {
        let mut replicator = write_version_3(world).await;
        let (node, etcd) = (world.node("b"), Arc::new(FakeEtcd::default()) as Arc<dyn Etcd>);
        let files = RecordFiles::open(Arc::new(MemoryDisk::default())).unwrap();
        let original = serve(
            world,
            "b",
            RecordReplica::new(&node.shared, &etcd, files, &node.store, &node.peers),
        );
        replicator.admit(0, &mut hello("b")).unwrap();
        write(&mut replicator, &original, "since the backup").await;
        assert_eq!(migrate(world, &replica(world, "a")).await, (Ok(()), 4));
    });
}

#[test]
fn a_recovery_notes_the_addresses_at_which_the_members_answered() {
    World::run(async |world| {
        let (restored, mut replicator) = (replica(world, "a"), replicator(&["a"]));
        let mut spec = hello("a").spec;
        spec.peer.address = "in the original cluster".into();
        replicator.begin(vec![(Key::Node("a".into()), serde_json::to_vec(&spec).ok())]);
        replicator.confirm();
        write(&mut replicator, &restored, "any").await;
        raise_alarm(world, &restored, replicator.position()).await;
        recover(&restored, true).await.unwrap();
        let records = Records::from_etcd(world.etcd.peek("").await.unwrap());
        let node = records.state().unwrap()[&Key::Node("a".into())].to_plain();
        assert_eq!(&*serde_json::from_slice::<NodeSpec>(&node).unwrap().peer.address, "a");
        records.lineage().unwrap();
    });
}
