//! Faults in which etcd loses its data or refuses to work.

use futures::future::join;
use rotamax_base::ErrorKind;
use rotamax_runtime::KeyValue;
use rotamax_sim::{FaultRates, Trigger, count_of, etcd, sleep};
use rotamax_wire::{ClusterView, ListJobs, RecoverOptions, StoredCopy, Timeouts, record::Key};
use rotamax_worker::{LINEAGE_KEY, STATE_PREFIX};

use crate::{on_many_seeds as with_etcd_only, *};

/// Runs a test with etcd, and then with the records in a store. A test runs `with_etcd_only` if it has a fault that only
/// etcd has, forges records, or leaves a gap in a log, which the checker cannot follow.
fn on_many_seeds<F: Future<Output = ()> + 'static>(test: fn() -> F) {
    with_etcd_only(test);
    for seed in 0..5 {
        println!("seed {seed}, in a store");
        let in_store = async move {
            rotamax_sim::record_store::choose(10, Duration::from_millis(10));
            test().await;
        };
        simulate(seed, in_store).assert_clean();
    }
}

async fn recover(cluster: &Cluster) {
    assert!(cluster.recover(RecoverOptions::default()).await.unwrap().recovered);
}

async fn assert_stops(cluster: &Cluster, words: &str) {
    let says_so = async || {
        let error = cluster.client.ask(ListJobs).await.expect_err("it answered from old records");
        error.kind == ErrorKind::NeedsRecovery && error.message.contains(words)
    };
    eventually("the cluster says that it needs a recovery", says_so).await;
}

fn saved_files() -> Vec<(usize, u64)> {
    let is_saved =
        |(_, copy): &(usize, StoredCopy)| copy.durability != rotamax_wire::Durability::Scratch;
    disk::all_copies()
        .into_iter()
        .filter(is_saved)
        .map(|(node, copy)| (node, copy.number))
        .collect()
}

/// Returns a cluster and a snapshot that has jobs 1 and 2. Since the snapshot, job 1 has been
/// deleted and job 3 has been trained.
async fn cluster_and_old_snapshot(nodes: usize) -> (Cluster, etcd::Snapshot) {
    let (cluster, _) = finished_job(nodes).await;
    cluster.submit(&JobPlan { epochs: 2, ..JobPlan::default() }.prepare()).await.unwrap();
    let snapshot = etcd::snapshot();
    cluster.delete(1).await.unwrap();
    cluster.submit(&JobPlan { rows: 300, ..JobPlan::default() }.prepare()).await.unwrap();
    cluster.settle().await;
    sleep(seconds(2)).await;
    (cluster, snapshot)
}

async fn assert_nothing_was_lost(cluster: &Cluster) {
    assert_eq!(cluster.status(1).await.unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!((query(cluster, 2).await, query(cluster, 3).await), (Ok(2), Ok(3)));
    assert_eq!(cluster.submit(&JobPlan::default().prepare()).await, Ok(4));
    cluster.settle().await;
}

fn power_off(cluster: &Cluster) {
    cluster.nodes().into_iter().for_each(|node| cluster.lose_power(node));
}

fn power_on(cluster: &Cluster) {
    cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
}

#[test]
fn a_restored_snapshot_deletes_nothing_and_is_recovered_from() {
    on_many_seeds(|| async {
        let (cluster, snapshot) = cluster_and_old_snapshot(5).await;
        assert!(!cluster.recover(RecoverOptions::default()).await.unwrap().recovered);
        power_off(&cluster);
        let before = saved_files();
        etcd::restore(snapshot);
        power_on(&cluster);
        assert_stops(&cluster, "etcd has gone back").await;
        sleep(seconds(120)).await;
        assert_eq!(saved_files(), before);
        recover(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
    });
}

/// The snapshot has the leader's key and lease, so only the sequence number can stop the leader.
#[test]
fn a_leader_does_not_write_on_after_etcd_is_restored_beneath_it() {
    on_many_seeds(|| async {
        let (cluster, snapshot) = cluster_and_old_snapshot(4).await;
        etcd::restore(snapshot);
        assert_stops(&cluster, "etcd has gone back").await;
        recover(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
    });
}

/// The node with the empty disk starts first, and founds a cluster of its own in the empty etcd.
#[test]
fn etcd_and_one_node_lose_their_disks_together() {
    on_many_seeds(|| async {
        let (cluster, _) = cluster_and_old_snapshot(4).await;
        let unlucky = cluster.leader().await;
        power_off(&cluster);
        etcd::erase();
        disk::replace(unlucky, disk::Image::default());
        cluster.boot(unlucky);
        sleep(seconds(5)).await;
        power_on(&cluster);
        sleep(seconds(5)).await;
        assert_stops(&cluster, "etcd is empty").await;
        recover(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
        let view = cluster.client.cluster().await.unwrap();
        assert!(view.nodes.iter().all(|node| node.up) && view.record_replicas == 3);
    });
}

#[test]
fn a_recovery_waits_for_every_node_unless_it_is_forced() {
    on_many_seeds(|| async {
        let (cluster, _) = cluster_and_old_snapshot(5).await;
        let away = cluster.leader().await;
        power_off(&cluster);
        etcd::erase();
        cluster.others(&[away]).into_iter().for_each(|node| cluster.boot(node));
        let refusal = cluster.recover(RecoverOptions::default()).await.unwrap_err();
        assert!(refusal.message.contains(&format!("no answer from node{away}")), "{refusal}");
        let forced = cluster
            .recover(RecoverOptions { force: true, from: None, ..Default::default() })
            .await
            .unwrap();
        assert_eq!(forced.warnings.len(), 1);
        cluster.boot(away);
        assert_nothing_was_lost(&cluster).await;
    });
}

/// Only three nodes have replicas of the records. The others must notice the loss from the last log
/// position that the leader told them.
#[test]
fn nodes_without_a_replica_also_notice_and_do_not_settle_for_the_snapshot() {
    on_many_seeds(|| async {
        let (cluster, snapshot) = cluster_and_old_snapshot(6).await;
        power_off(&cluster);
        etcd::restore(snapshot);
        let bare = cluster.nodes().into_iter().filter(|&node| disk::record_files(node).is_empty());
        bare.for_each(|node| cluster.boot(node));
        assert_stops(&cluster, "etcd has gone back").await;
        cluster.recover(RecoverOptions::default()).await.unwrap_err();
        power_on(&cluster);
        recover(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
    });
}

#[test]
fn damaged_replicas_are_passed_over() {
    on_many_seeds(|| async {
        let (cluster, _) = cluster_and_old_snapshot(3).await;
        etcd::erase();
        for node in [1, 2] {
            disk::flip_bit_in(node, disk::record_files(node).last().unwrap());
        }
        recover(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
    });
}

#[test]
fn a_recovery_that_is_interrupted_can_be_run_again() {
    on_many_seeds(|| async {
        // This many epochs make enough records that the recovery takes several transactions.
        let plan = JobPlan { epochs: 70, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        let snapshot = etcd::snapshot();
        cluster.settle().await;
        etcd::restore(snapshot);
        let interrupt = async {
            while etcd::record_keys().len() < 50 {
                sleep(Duration::from_micros(100)).await;
            }
            power_off(&cluster);
            assert_eq!(count_of("recoveries of etcd"), 0, "the fault came too late");
            power_on(&cluster);
        };
        join(recover(&cluster), interrupt).await;
        assert_eq!(query(&cluster, job).await, Ok(70));
    });
}

/// etcd and node 0 lose their disks, and that node founds a cluster while the others are still down.
async fn found_another_cluster(cluster: &Cluster) {
    power_off(cluster);
    etcd::erase();
    disk::replace(0, disk::Image::default());
    cluster.boot(0);
    sleep(seconds(10)).await;
}

async fn assert_all_join(cluster: &Cluster) {
    let are_up = |view: ClusterView| view.nodes.iter().all(|it| it.up) && view.strangers.is_empty();
    eventually("all nodes are up", async || cluster.client.cluster().await.is_ok_and(are_up)).await;
}

#[test]
fn a_node_that_founded_a_cluster_in_the_emptied_etcd_joins_after_an_interrupted_recovery() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 70, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        etcd::snapshot();
        cluster.settle().await;
        found_another_cluster(&cluster).await;
        power_on(&cluster);
        // The new cluster's leader rightly answers, with no jobs, until an old node has reached it.
        let began = now();
        while let Ok(jobs) = cluster.client.ask(ListJobs).await {
            assert!(jobs.is_empty(), "it answered from old records");
            assert!(now() - began < Duration::from_millis(200), "it ignores the old nodes");
        }
        assert_stops(&cluster, "etcd is empty").await;
        // Node 0 stays down during the second attempt, so only etcd can tell of its cluster.
        let interrupt = async {
            while etcd::record_keys().len() < 50 {
                sleep(Duration::from_micros(100)).await;
            }
            power_off(&cluster);
            assert_eq!(count_of("recoveries of etcd"), 0, "the fault came too late");
            [1, 2].into_iter().for_each(|node| cluster.boot(node));
        };
        let forced = RecoverOptions { force: true, from: None, ..Default::default() };
        assert!(join(cluster.recover(forced), interrupt).await.0.unwrap().recovered);
        cluster.boot(0);
        assert_all_join(&cluster).await;
        assert_eq!(query(&cluster, job).await, Ok(70));
    });
}

#[test]
fn a_node_that_founded_a_cluster_in_the_emptied_etcd_joins_after_etcd_is_emptied_again() {
    on_many_seeds(|| async {
        let (cluster, _) = cluster_and_old_snapshot(3).await;
        found_another_cluster(&cluster).await;
        power_off(&cluster);
        etcd::erase();
        [1, 2].into_iter().for_each(|node| cluster.boot(node));
        sleep(seconds(5)).await;
        cluster.boot(0);
        recover(&cluster).await;
        assert_all_join(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
    });
}

#[test]
fn an_empty_node_founds_no_cluster_before_the_nodes_that_are_up_have_reached_the_emptied_etcd() {
    on_many_seeds(|| async {
        let (cluster, _) = cluster_and_old_snapshot(3).await;
        power_off(&cluster);
        etcd::erase();
        disk::replace(0, disk::Image::default());
        cluster.boot(0);
        let come_late = async {
            sleep(seconds(2)).await;
            [1, 2].into_iter().for_each(|node| cluster.boot(node));
        };
        futures::join!(come_late, assert_stops(&cluster, "etcd is empty"));
        recover(&cluster).await;
        assert_all_join(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
    });
}

#[test]
fn an_empty_node_founds_no_cluster_while_the_others_wait_for_their_silent_leader() {
    async fn with_failure_timeout(failure_timeout: Duration) {
        let timeouts = Timeouts { failure_timeout, ..Timeouts::default() };
        let cluster = Cluster::start_with(NodePlan::large(4), timeouts).await;
        let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
        assert_finishes(&cluster, job).await;
        etcd::snapshot();
        cluster.client.keep(job, true).await.unwrap();
        let leader = cluster.leader().await;
        let emptied = cluster.others(&[leader])[0];
        let meanwhile = async {
            cluster.lose_power(emptied);
            etcd::erase();
            disk::replace(emptied, disk::Image::default());
            cluster.boot(emptied);
            assert_stops(&cluster, "etcd is empty").await;
        };
        cluster.pause(leader, meanwhile).await;
        recover(&cluster).await;
        assert_eq!(query(&cluster, job).await, Ok(3));
    }
    with_etcd_only(|| with_failure_timeout(seconds(10)));
    with_etcd_only(|| with_failure_timeout(seconds(90)));
}

/// Restores etcd from a snapshot that names the first `members` of `nodes` nodes. Its leader restarts
/// with an empty disk or one of that time. The others are up to date, and come two seconds later.
async fn restore_etcd_and_its_leader(nodes: usize, members: usize, is_emptied: bool) {
    let cluster = Cluster::start(NodePlan::large(nodes)).await;
    let later = &cluster.nodes()[members..];
    sleep(seconds(10)).await;
    later.iter().for_each(|&node| cluster.crash(node));
    sleep(Timeouts::default().forget + seconds(30)).await;
    assert_eq!(cluster.client.cluster().await.unwrap().nodes.len(), members);
    let old = cluster.leader().await;
    let (snapshot, image) = (etcd::snapshot(), disk::image(old));
    cluster.crash(old);
    later.iter().for_each(|&node| cluster.boot(node));
    sleep(seconds(10)).await;
    cluster.boot(old);
    let job = cluster.submit(&JobPlan { rows: 300, ..JobPlan::default() }.prepare()).await.unwrap();
    cluster.settle().await;
    sleep(seconds(2)).await;

    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    etcd::restore(snapshot);
    disk::replace(old, if is_emptied { disk::Image::default() } else { image });
    cluster.boot(old);
    let come_late = async {
        sleep(seconds(2)).await;
        power_on(&cluster);
    };
    join(come_late, assert_stops(&cluster, "etcd has gone back")).await;
    recover(&cluster).await;
    assert_eq!(query(&cluster, job).await, Ok(3));
}

#[test]
fn a_leader_with_an_empty_disk_waits_for_the_node_that_knows_that_etcd_has_gone_back() {
    on_many_seeds(|| restore_etcd_and_its_leader(2, 2, true));
}

#[test]
fn a_leader_with_an_old_disk_waits_for_the_node_that_knows_that_etcd_has_gone_back() {
    on_many_seeds(|| restore_etcd_and_its_leader(2, 2, false));
}

#[test]
fn a_leader_of_a_restored_etcd_waits_for_the_nodes_that_were_added_since_the_snapshot() {
    on_many_seeds(|| restore_etcd_and_its_leader(4, 2, false));
    on_many_seeds(|| restore_etcd_and_its_leader(3, 1, true));
}

#[test]
fn members_that_were_all_restored_with_etcd_wait_for_the_nodes_that_were_added_since() {
    on_many_seeds(|| restore_etcd_and_its_leader(3, 1, false));
}

#[test]
fn a_leader_that_was_paused_since_the_snapshot_does_not_answer_from_it() {
    async fn with_the_others_after(delay: Duration) {
        let (cluster, _) = finished_job(3).await;
        let (old, snapshot) = (cluster.leader().await, etcd::snapshot());
        let go_on_without_it = async {
            sleep(seconds(10)).await;
            let plan = JobPlan { rows: 300, ..JobPlan::default() }.prepare();
            let job = cluster.submit(&plan).await.unwrap();
            eventually("an epoch is committed", async || counter(job) > 0).await;
            cluster.others(&[old]).into_iter().for_each(|node| cluster.crash(node));
            etcd::restore(snapshot);
        };
        cluster.pause(old, go_on_without_it).await;
        let come_late = async {
            sleep(delay).await;
            power_on(&cluster);
        };
        join(come_late, assert_stops(&cluster, "etcd has gone back")).await;
    }
    on_many_seeds(|| with_the_others_after(seconds(2)));
    // They come this late if etcd itself returns after the leader has gone on.
    on_many_seeds(|| with_the_others_after(seconds(5)));
}

#[test]
fn a_follower_that_was_paused_since_the_snapshot_does_not_answer_from_it() {
    on_many_seeds(|| async {
        let (cluster, _) = finished_job(3).await;
        let followers = cluster.others(&[cluster.leader().await]);
        let (old, newer) = (followers[0], followers[1]);
        // The snapshot names only two members, or the leader would wait for the missing ones anyway.
        cluster.crash(newer);
        sleep(Timeouts::default().forget + seconds(30)).await;
        let go_on_without_it = async {
            sleep(seconds(5)).await;
            let snapshot = etcd::snapshot();
            cluster.boot(newer);
            sleep(seconds(10)).await;
            let plan = JobPlan { rows: 300, ..JobPlan::default() }.prepare();
            let job = cluster.submit(&plan).await.unwrap();
            eventually("an epoch is committed", async || counter(job) > 0).await;
            cluster.others(&[old]).into_iter().for_each(|node| cluster.crash(node));
            etcd::restore(snapshot);
        };
        cluster.pause(old, go_on_without_it).await;
        let come_late = async {
            eventually("it leads", async || cluster.leader().await == old).await;
            sleep(seconds(2)).await;
            power_on(&cluster);
        };
        join(come_late, assert_stops(&cluster, "etcd has gone back")).await;
    });
}

#[test]
fn a_command_outlasts_the_wait_of_a_restarted_cluster_with_long_timeouts() {
    on_many_seeds(|| async {
        let timeouts = Timeouts { failure_timeout: seconds(90), ..Timeouts::default() };
        let cluster = Cluster::start_with(NodePlan::large(3), timeouts).await;
        cluster.settle().await;
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        power_on(&cluster);
        sleep(seconds(10)).await;
        // These are new clients, which have not learnt the timeouts yet.
        let new = cluster.over_slow_link(1 << 30);
        let (jobs, recovery) =
            join(new.client.ask(ListJobs), cluster.recover(Default::default())).await;
        assert!(jobs.unwrap().is_empty() && !recovery.unwrap().recovered);
    });
}

/// The checker would not let a job number be used twice, so the new cluster's count is forged.
#[test]
fn a_cluster_can_be_recovered_after_a_job_was_submitted_to_the_emptied_etcd() {
    with_etcd_only(|| async {
        let (cluster, _) = cluster_and_old_snapshot(3).await;
        found_another_cluster(&cluster).await;
        cluster.crash(0);
        let record = String::from_utf8(etcd::record(&Key::Cluster).unwrap()).unwrap();
        etcd::forge_record(&Key::Cluster, record.replace(r#"_job":1"#, r#"_job":2"#).into());
        let before = saved_files();
        power_on(&cluster);
        sleep(seconds(30)).await;
        // The first client stays with the cluster that has answered it.
        assert_eq!(cluster.client_of(&[0, 1, 2]).cluster().await.unwrap().strangers.len(), 2);

        let options = |force, from: Option<&str>| RecoverOptions {
            force,
            from: from.map(Into::into),
            ..Default::default()
        };
        for options in [options(false, None), options(true, None), options(false, Some("node1"))] {
            let refusal = cluster.recover(options).await.unwrap_err().message;
            assert!(refusal.contains("the disks of node1, node2 belong to another"), "{refusal}");
        }
        assert_eq!(saved_files(), before);
        let recovery = cluster.recover(options(true, Some("node1"))).await.unwrap();
        assert!(recovery.recovered && recovery.warnings.len() == 1);
        assert_all_join(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
        assert!(!cluster.recover(RecoverOptions::default()).await.unwrap().recovered);
    });
}

/// The stray cluster's count of jobs is forged, as in the test above.
#[test]
fn a_stray_node_that_comes_first_to_the_emptied_etcd_does_not_choose_the_cluster() {
    with_etcd_only(|| async {
        let (cluster, _) = cluster_and_old_snapshot(3).await;
        found_another_cluster(&cluster).await;
        cluster.crash(0);
        let record = String::from_utf8(etcd::record(&Key::Cluster).unwrap()).unwrap();
        etcd::forge_record(&Key::Cluster, record.replace(r#"_job":1"#, r#"_job":2"#).into());
        // Its replica must be written afresh, from the forged records.
        disk::replace(0, disk::Image::default());
        cluster.boot(0);
        sleep(seconds(30)).await;
        power_off(&cluster);
        let before = saved_files();
        etcd::erase();
        cluster.boot(0);
        sleep(seconds(5)).await;
        [1, 2].into_iter().for_each(|node| cluster.boot(node));
        sleep(seconds(5)).await;

        let refusal = cluster.recover(RecoverOptions::default()).await.unwrap_err().message;
        assert!(refusal.contains("(node0) and of (node1, node2) belong to different"), "{refusal}");
        assert_eq!((etcd::record_keys(), saved_files()), (Vec::new(), before));
        let choice =
            RecoverOptions { force: true, from: Some("node1".into()), ..Default::default() };
        assert_eq!(cluster.recover(choice).await.unwrap().warnings, [""; 0]);
        assert_eq!((query(&cluster, 2).await, query(&cluster, 3).await), (Ok(2), Ok(3)));
        assert_eq!(cluster.submit(&JobPlan::default().prepare()).await, Ok(4));
    });
}

#[test]
fn a_stray_node_that_wins_an_election_does_not_make_a_request_bad_input() {
    with_etcd_only(|| async {
        let (cluster, _) = cluster_and_old_snapshot(3).await;
        found_another_cluster(&cluster).await;
        cluster.crash(0);
        let record = String::from_utf8(etcd::record(&Key::Cluster).unwrap()).unwrap();
        etcd::forge_record(&Key::Cluster, record.replace(r#"_job":1"#, r#"_job":2"#).into());
        cluster.boot(1);
        sleep(seconds(30)).await;
        let error = cluster.client.ask(ListJobs).await.unwrap_err();
        assert_ne!(error.kind, ErrorKind::BadInput, "{error}");
        cluster.boot(0);
        let client = cluster.client_of(&[0, 1, 2]);
        eventually("it answers", async || client.ask(ListJobs).await.is_ok()).await;
        let choice =
            RecoverOptions { force: true, from: Some("node1".into()), ..Default::default() };
        cluster.boot(2);
        cluster.recover(choice).await.unwrap();
    });
}

#[test]
fn a_recovery_needs_force_if_two_machines_answer_from_empty_disks() {
    on_many_seeds(|| async {
        let (cluster, _) = cluster_and_old_snapshot(3).await;
        cluster.lose_power(2);
        cluster.client.keep(2, true).await.unwrap();
        [0, 1].into_iter().for_each(|node| cluster.lose_power(node));
        let disks = [0, 1].map(disk::image);
        etcd::erase();
        [0, 1].into_iter().for_each(|node| disk::replace(node, disk::Image::default()));
        power_on(&cluster);
        let refusal = cluster.recover(RecoverOptions::default()).await.unwrap_err().message;
        assert!(refusal.contains("node0, node1 no longer have the disks"), "{refusal}");

        power_off(&cluster);
        (0..).zip(disks).for_each(|(node, image)| disk::replace(node, image));
        power_on(&cluster);
        recover(&cluster).await;
        assert_nothing_was_lost(&cluster).await;
    });
}

#[test]
fn a_recovery_needs_force_if_one_of_two_emptied_machines_joined_after_the_remaining_replica() {
    async fn with_the_replica_after(delay: Duration) {
        let (cluster, job) = finished_job(3).await;
        etcd::snapshot();
        cluster.crash(2);
        sleep(Timeouts::default().forget + seconds(30)).await;
        cluster.lose_power(0);
        cluster.boot(2);
        sleep(seconds(10)).await;
        cluster.client.keep(job, true).await.unwrap();
        [1, 2].into_iter().for_each(|node| cluster.lose_power(node));
        etcd::erase();
        [1, 2].into_iter().for_each(|node| disk::replace(node, disk::Image::default()));
        [1, 2].into_iter().for_each(|node| cluster.boot(node));
        sleep(delay).await;
        cluster.boot(0);
        sleep(seconds(10)).await;
        let refusal = cluster.recover(RecoverOptions::default()).await.unwrap_err().message;
        assert!(refusal.contains("node1, node2 no longer have the disks"), "{refusal}");
    }
    on_many_seeds(|| with_the_replica_after(Duration::ZERO));
    // By then the other two have founded a cluster.
    on_many_seeds(|| with_the_replica_after(seconds(20)));
}

#[test]
fn a_node_that_has_missed_a_hundred_leaders_joins_and_needs_no_forced_recovery() {
    simulate(0, async {
        let (cluster, job) = finished_job(4).await;
        etcd::snapshot();
        cluster.crash(3);
        let old_disk = disk::image(3);
        for round in 0..100 {
            let leader = cluster.leader().await;
            cluster.crash(leader);
            cluster.boot(leader);
            cluster.client.keep(job, round % 2 == 0).await.unwrap();
        }
        cluster.boot(3);
        assert_all_join(&cluster).await;

        power_off(&cluster);
        disk::replace(3, old_disk);
        etcd::erase();
        power_on(&cluster);
        recover(&cluster).await;
        assert_all_join(&cluster).await;
        assert_eq!(query(&cluster, job).await, Ok(3));
    })
    .assert_clean();
}

/// Users watch, submit and delete jobs throughout. The checker compares the recovered records with
/// everything that they were shown.
#[test]
fn etcd_is_lost_again_and_again_while_jobs_train() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 30, ..JobPlan::default() };
        let (cluster, job) = start_job(small_nodes(5), plan).await;
        let fault_rates = FaultRates {
            reset: 0.001,
            failed_fsync: 0.01,
            unknown_outcome: 0.01,
            stale_peek: 0.05,
            ..FaultRates::default()
        };
        let snapshot = etcd::snapshot();
        let losses = async {
            for round in 0..4 {
                fault_rates.begin();
                Trigger::AfterCommit.wait().await;
                Trigger::AfterCommit.wait().await;
                sleep(Duration::from_millis(round * round * 5)).await;
                match round % 2 {
                    0 => etcd::restore(snapshot.clone()),
                    _ => etcd::erase(),
                }
                if round >= 2 {
                    power_off(&cluster);
                    power_on(&cluster);
                }
                FaultRates::default().begin();
                recover(&cluster).await;
            }
        };
        let users = async {
            let mut deleted = Vec::new();
            while count_of("recoveries of etcd") < 4 {
                for _ in 0..5 {
                    let _ = (cluster.status(job).await, query(&cluster, job).await);
                }
                let short = JobPlan { epochs: 1, ..JobPlan::default() }.prepare();
                if let Ok(number) = cluster.submit(&short).await {
                    deleted.extend(cluster.delete(number).await.map(|()| number));
                }
                sleep(Duration::from_millis(100)).await;
            }
            deleted
        };
        let ((), deleted) = join(losses, users).await;
        assert!(!deleted.is_empty() && deleted.into_iter().all(|job| records(job).is_none()));
        sleep(seconds(2)).await;
        assert_finishes(&cluster, job).await;
        cluster.settle().await;
    });
}

#[test]
fn a_leader_whose_transactions_all_fail_gives_way_though_its_lease_is_renewed() {
    with_etcd_only(|| async {
        let (cluster, job) = start_job(NodePlan::large(3), JobPlan::default()).await;
        let leader = cluster.leader().await;
        etcd::refuse_transactions_of(Some(leader));
        assert_finishes(&cluster, job).await;
        assert_ne!(cluster.leader().await, leader);
    });
}

#[test]
fn records_of_another_version_are_refused_and_left_alone() {
    with_etcd_only(|| async {
        let (cluster, _) = finished_job(3).await;
        power_off(&cluster);
        let (files, keys): (_, Vec<Key>) = (saved_files(), etcd::record_keys());
        etcd::forge_lineage(br#"{"version": 77}"#);
        power_on(&cluster);
        sleep(seconds(30)).await;
        let refusal = cluster.client.ask(ListJobs).await.unwrap_err().message;
        assert!(refusal.contains("found version 77 of the etcd records"), "{refusal}");
        assert_eq!((saved_files(), etcd::record_keys()), (files, keys));
    });
}

/// The nodes' disks are new, so only etcd can stop them.
#[test]
fn records_that_are_too_old_are_refused_before_anything_is_written_to_etcd() {
    with_etcd_only(|| async {
        let (cluster, _) = finished_job(3).await;
        power_off(&cluster);
        cluster.nodes().into_iter().for_each(|node| disk::replace(node, disk::Image::default()));
        etcd::forge_lineage(
            br#"{"version":2,"position":{"cluster":7,"recoveries":0,"changes":9,"writer":1},
                 "earlier_writers":[[0,0]],"unlisted_changes":0,"replaced_cluster":null}"#,
        );
        sleep(seconds(10)).await;
        let revision = etcd::revision();
        power_on(&cluster);
        sleep(seconds(30)).await;
        let listed = cluster.client.ask(ListJobs).await.unwrap_err();
        for refusal in [listed, cluster.recover(RecoverOptions::default()).await.unwrap_err()] {
            assert!(refusal.message.contains("found version 2 of the etcd records"), "{refusal}");
        }
        assert_eq!(etcd::revision(), revision);
    });
}

/// Makes these members return one of job 1's records wrongly: with the counter moved back, with
/// another hash for the catalogue, or not at all.
fn damage_record(members: &[usize], way: usize) {
    let catalogue = records(1).unwrap().data.unwrap().catalogue[0].digest.to_string();
    let zeros = "0".repeat(64);
    let (key, right, wrong) = [
        ("progress", r#""committed_epoch":3"#, Some(r#""committed_epoch":2"#)),
        ("data", &catalogue, Some(&*zeros)),
        ("submission", "", None),
    ][way];
    etcd::damage(members, &format!("{STATE_PREFIX}jobs/1/{key}"), |mut found| {
        let value = String::from_utf8(found.value).unwrap();
        assert!(value.contains(right));
        found.value = value.replace(right, wrong?).into_bytes();
        Some(found)
    });
}

#[test]
fn a_damaged_record_is_written_again_from_another_member_or_from_a_replica() {
    with_etcd_only(|| async {
        let (cluster, job) = finished_job(4).await;
        let files = saved_files();
        for (members, way) in
            [&[0, 1][..], &[0, 1, 2]].into_iter().flat_map(|it| [0, 1, 2].map(|way| (it, way)))
        {
            damage_record(members, way);
            while etcd::is_damaged() {
                // The new leader may happen to use the member that is sound.
                let leader = cluster.leader().await;
                cluster.crash(leader);
                sleep(seconds(1)).await;
                cluster.boot(leader);
                sleep(seconds(1)).await;
                assert_eq!(query(&cluster, job).await, Ok(3));
            }
        }
        assert_eq!(saved_files().len(), files.len());
        assert_eq!(count_of("recovered: damaged records mended"), 6);
    });
}

#[test]
fn records_that_cannot_be_mended_stop_the_cluster_until_it_is_recovered() {
    with_etcd_only(|| lose_the_lineage(|mut found| found.value.pop().map(|_| found)));
    with_etcd_only(|| lose_the_lineage(|_| None));
}

async fn lose_the_lineage(change: fn(KeyValue) -> Option<KeyValue>) {
    let (cluster, _) = cluster_and_old_snapshot(3).await;
    power_off(&cluster);
    let before = saved_files();
    etcd::damage(&[0, 1, 2], LINEAGE_KEY, change);
    power_on(&cluster);
    assert_stops(&cluster, "etcd's records are damaged").await;
    assert_eq!(saved_files(), before);
    recover(&cluster).await;
    assert_nothing_was_lost(&cluster).await;
}

/// Slow disks keep the replicas well behind etcd, so an answer that did not wait for them is lost.
#[test]
fn whatever_a_client_was_told_survives_the_loss_of_etcd_and_the_leaders_disk_a_moment_later() {
    on_many_seeds(|| async {
        let slow = |plan| NodePlan { longest_work: Duration::from_millis(200), ..plan };
        let cluster = Cluster::start(NodePlan::large(4).into_iter().map(slow).collect()).await;
        etcd::snapshot();
        let lose_all = async || {
            let leader = cluster.leader().await;
            power_off(&cluster);
            etcd::erase();
            disk::replace(leader, disk::Image::default());
            cluster.others(&[leader]).into_iter().for_each(|node| cluster.boot(node));
            sleep(seconds(3)).await;
            cluster.boot(leader);
            recover(&cluster).await;
        };
        let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
        lose_all().await;
        while cluster.status(job).await.unwrap().committed_epoch == 0 {}
        lose_all().await;
        cluster.delete(job).await.unwrap();
        lose_all().await;
        assert_eq!(cluster.status(job).await.unwrap_err().kind, ErrorKind::NotFound);
    });
}

#[test]
fn clients_are_told_that_etcd_is_full_and_the_cluster_goes_on_once_it_is_not() {
    with_etcd_only(|| async {
        let (cluster, job) = finished_job(2).await;
        etcd::set_full(true);
        for _ in 0..3 {
            let refusal = cluster.client.keep(job, true).await.unwrap_err();
            assert!(refusal.kind == ErrorKind::Unavailable, "{refusal}");
            assert!(refusal.message.contains("etcd is full"), "{refusal}");
        }
        etcd::set_full(false);
        assert!(cluster.client.keep(job, true).await.unwrap().kept);
    });
}

#[test]
fn a_change_that_no_node_can_save_is_made_and_says_that_it_is_only_in_etcd() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(3).await;
        let (client, nodes) = (&cluster.client, cluster.nodes());
        nodes[1..].iter().for_each(|&node| disk::fail_writes(node, Some(ErrorKind::NoCapacity)));
        assert!(!client.keep(job, false).await.unwrap().kept);
        assert!(client.keep(job, true).await.unwrap().kept && client.take_warning().is_none());

        disk::fail_writes(nodes[0], Some(ErrorKind::NoCapacity));
        assert!(!client.keep(job, false).await.unwrap().kept && client.take_warning().is_some());
        assert!(cluster.status(job).await.is_ok() && client.take_warning().is_none());
        cluster.delete(job).await.unwrap();
        assert!(client.take_warning().is_some());
    });
}
