//! Nodes that are given notice, or are drained by an admin, and then go with their disks.

use futures::future::join_all;
use rotamax_base::{ErrorKind, Result};
use rotamax_sim::{etcd, network};
use rotamax_wire::{DrainState, Durability, RecoverOptions, Source, Timeouts};

use crate::*;

const NOTICE: Duration = Duration::from_secs(20);

fn long_job() -> JobPlan {
    JobPlan { epochs: 40, data_seed: 7, ..JobPlan::default() }
}

pub fn take_away(cluster: &Cluster, node: usize) {
    cluster.lose_power(node);
    disk::replace(node, disk::Image::default());
}

/// Gives these nodes notice, and returns how each ended. They must all end in time.
async fn give_notice(cluster: &Cluster, nodes: &[usize], time: Duration) -> Vec<Result<()>> {
    let ends = join_all(nodes.iter().map(|&node| cluster.give_notice(node, time))).await;
    Vec::from_iter(ends.into_iter().map(|end| end.expect("the node ends by itself")))
}

/// Each node's disk goes at the moment at which its process ends.
pub async fn reclaim(cluster: &Cluster, nodes: &[usize]) {
    let reclaim_one = async |&node: &usize| {
        assert_eq!(give_notice(cluster, &[node], NOTICE).await, [Ok(())]);
        take_away(cluster, node);
    };
    join_all(nodes.iter().map(reclaim_one)).await;
}

/// The leader and as many other nodes as make `count`.
async fn leader_and_others(cluster: &Cluster, count: usize) -> Vec<usize> {
    let leader = cluster.leader().await;
    Vec::from_iter([leader].into_iter().chain(cluster.others(&[leader])).take(count))
}

/// The fewest good copies that any of the job's objects has on the nodes other than these.
fn fewest_copies_outside(job: JobId, nodes: &[usize]) -> usize {
    let outside = |digest| {
        let copies = disk::saved_copies(digest).into_iter();
        copies.filter(|it| it.is_good() && !nodes.contains(&it.node)).count()
    };
    records(job).unwrap().kept().iter().map(|it| outside(it.digest)).min().unwrap()
}

/// The nodes that store one of the job's example blocks.
fn holders_of_a_block(job: JobId) -> Vec<usize> {
    let digest = records(job).unwrap().data.unwrap().example_blocks[0].digest;
    Vec::from_iter(disk::saved_copies(digest).iter().map(|it| it.node))
}

async fn drain_states(cluster: &Cluster) -> Vec<Option<DrainState>> {
    Vec::from_iter(cluster.client.cluster().await.unwrap().nodes.iter().map(|it| it.drain))
}

async fn assert_survives(cluster: &Cluster, job: JobId) {
    assert_finishes(cluster, job).await;
    assert_eq!(query(cluster, job).await, Ok(counter(job)));
}

#[test]
fn half_of_twelve_nodes_go_with_their_disks_and_every_job_survives() {
    on_many_seeds(|| async {
        let (cluster, done) = finished_job(12).await;
        let running = cluster.submit(&long_job().prepare()).await.unwrap();
        first_commit(running).await;
        let mut going = holders_of_a_block(done);
        going.extend(leader_and_others(&cluster, 12).await);
        let mut seen = BTreeSet::new();
        going.retain(|&node| seen.insert(node));
        going.truncate(6);
        reclaim(&cluster, &going).await;
        assert_eq!(fewest_copies_outside(done, &going), 2);
        assert_survives(&cluster, running).await;
        assert_survives(&cluster, done).await;
    });
}

#[test]
fn a_job_that_is_reading_its_uploads_survives() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(NodePlan::large(8), JobPlan::default()).await;
        assert!(records(job).unwrap().data.is_none());
        let upload = records(job).unwrap().inputs()[0].digest;
        let going = Vec::from_iter(disk::saved_copies(upload).iter().map(|it| it.node));
        assert_eq!(going.len(), 2);
        reclaim(&cluster, &going).await;
        assert_survives(&cluster, job).await;
    });
}

#[test]
fn the_replicas_of_the_records_move_to_the_nodes_that_stay() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(6).await;
        // The checker follows the records' states only after a snapshot.
        etcd::snapshot();
        let has_replica = |&node: &usize| !disk::record_files(node).is_empty();
        let going = Vec::from_iter(cluster.nodes().into_iter().filter(has_replica).take(4));
        assert!(going.len() >= 3);
        cluster.drain(&going).await.unwrap();
        going.iter().for_each(|&node| take_away(&cluster, node));
        etcd::erase();
        sleep(seconds(20)).await;
        let options = RecoverOptions { force: true, ..RecoverOptions::default() };
        cluster.recover(options).await.unwrap();
        sleep(seconds(20)).await;
        assert_survives(&cluster, job).await;
    });
}

#[test]
fn a_drain_that_is_cut_short_has_saved_the_last_copies_first() {
    on_many_seeds(|| async {
        let plan = JobPlan { rows: 600, classes: 60, block_width: 1, ..JobPlan::default() };
        let cluster = start_led_by(0, NodePlan::large(6)).await;
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        cluster.settle().await;
        let going = [2, 3, 4, 5];
        assert_eq!(fewest_copies_outside(job, &going), 0);
        let notices = join_all(going.map(|node| cluster.give_notice(node, NOTICE)));
        let saved =
            as_soon_as("no last copy is left", async || fewest_copies_outside(job, &going) > 0);
        select(pin!(notices), pin!(saved)).await;
        going.into_iter().for_each(|node| take_away(&cluster, node));
        assert_eq!(fewest_copies_outside(job, &going), 1, "the second copies come later");
        cluster.settle().await;
        assert_survives(&cluster, job).await;
    });
}

#[test]
fn a_request_that_waits_for_the_next_review_does_not_drain_a_restarted_node() {
    on_many_seeds(|| async {
        let cluster = start_led_by(0, NodePlan::large(4)).await;
        cluster.settle().await;
        for pause_ms in [5, 10, 20, 40, 70, 110] {
            let _ = select(pin!(cluster.drain(&[3])), pin!(sleep(Duration::from_millis(pause_ms))))
                .await;
            cluster.lose_power(3);
            cluster.boot(3);
            sleep(seconds(5) + Duration::from_millis(pause_ms)).await;
            assert_eq!(drain_states(&cluster).await, [None; 4], "after {pause_ms} ms");
        }
    });
}

#[test]
fn a_drain_outlasts_its_leader_and_its_client_but_not_its_process() {
    on_many_seeds(|| async {
        let cluster = start_led_by(0, NodePlan::large(5)).await;
        let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
        cluster.settle().await;
        let stored_on_4 = || disk::all_copies().iter().filter(|(node, _)| *node == 4).count();
        {
            let begun = as_soon_as("it begins", async || drain_states(&cluster).await[4].is_some());
            select(pin!(cluster.drain(&[4])), pin!(begun)).await;
        }
        sleep(Duration::from_millis(50)).await;
        cluster.crash(0);
        let is_drained = async || drain_states(&cluster).await[4] == Some(DrainState::Drained);
        eventually("the next leader finishes the drain", is_drained).await;
        assert_ne!(cluster.leader().await, 4);
        assert!(fewest_copies_outside(job, &[0, 4]) >= usize::from(stored_on_4() > 0));

        let before = stored_on_4();
        let next = cluster.submit(&long_job().prepare()).await.unwrap();
        first_commit(next).await;
        assert!(!replicas(next).contains(&4));
        assert_finishes(&cluster, next).await;
        assert!(stored_on_4() <= before);

        cluster.crash(4);
        [0, 4].into_iter().for_each(|node| cluster.boot(node));
        cluster.settle().await;
        assert_eq!(drain_states(&cluster).await, [None; 5]);
    });
}

/// The nodes of a new cluster wait before its first election. That wait once counted towards a leaving node's.
#[test]
fn a_drain_just_after_the_first_election_hands_on_the_lead() {
    for seed in 0..40 {
        let test = async move {
            let cluster = Cluster::start(NodePlan::large(7)).await;
            // With nothing to hand on, the leader would resign before any node knew that it is leaving.
            let plan = JobPlan { epochs: 1, ..JobPlan::default() };
            assert_finishes(&cluster, cluster.submit(&plan.prepare()).await.unwrap()).await;
            let going = leader_and_others(&cluster, 5).await;
            sleep(Duration::from_millis(75 * seed)).await;
            cluster.drain(&going).await.unwrap();
            assert!(!going.contains(&cluster.leader().await));
        };
        simulate(seed, test).assert_clean();
    }
}

#[test]
fn a_drain_is_refused_if_too_few_machines_would_be_left() {
    on_many_seeds(|| async {
        let (cluster, _) = finished_job(3).await;
        let before = disk::all_copies();
        for going in [&[0, 1][..], &[0, 1, 2]] {
            assert_eq!(cluster.drain(going).await.unwrap_err().kind, ErrorKind::NoCapacity);
        }
        assert_eq!(drain_states(&cluster).await, [None; 3]);
        assert_eq!(disk::all_copies(), before);
    });
}

#[test]
fn a_drain_is_refused_if_the_other_disks_are_too_small() {
    on_many_seeds(|| async {
        let mut nodes = NodePlan::large(5);
        nodes[3..].iter_mut().for_each(|plan| plan.disk_bytes = 2000);
        let (cluster, _) = start_job(nodes, JobPlan::default()).await;
        cluster.settle().await;
        let refusal = cluster.drain(&[0, 1]).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::NoCapacity);
        assert!(refusal.message.contains("have no room"), "{refusal}");
        cluster.drain(&[0]).await.unwrap();
    });
}

#[test]
fn nodes_go_back_to_work_if_their_copies_cannot_be_written_elsewhere() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        let going = holders_of_a_block(job);
        let rest = cluster.others(&going);
        rest.iter().for_each(|&node| disk::fail_writes(node, Some(ErrorKind::Io)));
        assert_eq!(cluster.drain(&going).await.unwrap_err().kind, ErrorKind::NoCapacity);
        assert_eq!(drain_states(&cluster).await, [None; 4]);
        assert_eq!(fewest_copies_outside(job, &[]), 2);
        rest.iter().for_each(|&node| disk::fail_writes(node, None));
        reclaim(&cluster, &going).await;
        assert_survives(&cluster, job).await;
    });
}

#[test]
fn nodes_that_leave_one_machine_behind_give_it_their_last_copies() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(3).await;
        let going = holders_of_a_block(job);
        assert!(give_notice(&cluster, &going, seconds(10)).await.iter().all(Result::is_err));
        assert_eq!(fewest_copies_outside(job, &going), 1);
    });
}

#[test]
fn a_whole_cluster_that_is_given_notice_stops_at_once() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(NodePlan::large(6), long_job()).await;
        first_commit(job).await;
        let all = cluster.nodes();
        futures::join!(give_notice(&cluster, &all, seconds(2)), etcd::outage(seconds(5)));
        all.iter().for_each(|&node| cluster.boot(node));
        assert_survives(&cluster, job).await;
    });
}

#[test]
fn a_node_that_has_no_leader_and_no_copies_stops_soon() {
    on_many_seeds(|| async {
        let cluster = start_led_by(0, NodePlan::large(3)).await;
        let _cut = network::cut(&[2], &[0, 1]);
        let refusal = give_notice(&cluster, &[2], seconds(10)).await.remove(0).unwrap_err();
        assert!(refusal.message.contains("has a replica of the records"), "{refusal}");
    });
}

#[test]
fn nodes_that_are_given_notice_in_an_outage_hand_on_their_copies_after_it() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(5).await;
        let going = holders_of_a_block(job);
        let notice = async {
            sleep(seconds(15)).await;
            give_notice(&cluster, &going, seconds(60)).await
        };
        let (ends, ()) = futures::join!(notice, etcd::outage(seconds(25)));
        assert!(ends.iter().all(Result::is_ok), "{ends:?}");
        assert!(fewest_copies_outside(job, &going) >= 2);
    });
}

#[test]
fn a_new_leader_does_not_wait_for_the_nodes_that_had_gone_before_its_election() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(8).await;
        let leader = cluster.leader().await;
        give_notice(&cluster, &cluster.others(&[leader])[..2], NOTICE).await;
        sleep(seconds(1)).await;
        cluster.crash(leader);
        Trigger::Elected.wait().await;
        let elected_at = now();
        assert_eq!(query(&cluster, job).await, Ok(3));
        assert!(now() - elected_at < seconds(2), "it took {:?}", now() - elected_at);
    });
}

/// The numbers of the fsynced copies on these nodes.
fn saved_on(nodes: &[usize]) -> BTreeSet<u64> {
    let copies = disk::all_copies().into_iter().filter(|(node, _)| nodes.contains(node));
    copies.filter(|(_, it)| it.durability == Durability::Fsynced).map(|(_, it)| it.number).collect()
}

#[test]
fn nodes_that_a_supervisor_starts_again_after_their_notice_take_no_copies() {
    on_many_seeds(|| async {
        let (cluster, first) = finished_job(6).await;
        sleep(seconds(30)).await;
        let block = records(first).unwrap().blocks(3).next().unwrap().object.digest;
        let going = Vec::from_iter(disk::saved_copies(block).iter().map(|it| it.node));
        assert_eq!(give_notice(&cluster, &going, NOTICE).await, [Ok(()), Ok(())]);
        let before = saved_on(&going);
        for _ in 0..2 {
            going.iter().for_each(|&node| cluster.crash(node));
            going.iter().for_each(|&node| cluster.boot(node));
            sleep(seconds(30)).await;
        }
        let second = cluster.submit(&long_job().prepare()).await.unwrap();
        assert_finishes(&cluster, second).await;
        sleep(seconds(60)).await;
        assert!(saved_on(&going).is_subset(&before));
        assert_eq!([first, second].map(|job| fewest_copies_outside(job, &going)), [2, 2]);
        going.iter().for_each(|&node| take_away(&cluster, node));
        assert_survives(&cluster, first).await;
        assert_survives(&cluster, second).await;
    });
}

#[test]
fn a_cluster_works_after_each_node_in_turn_has_been_given_notice_and_started_again() {
    on_many_seeds(|| async {
        let (cluster, _) = finished_job(4).await;
        for node in cluster.nodes() {
            assert_eq!(give_notice(&cluster, &[node], NOTICE).await, [Ok(())]);
            cluster.boot(node);
            sleep(seconds(5)).await;
        }
        let job = cluster.submit(&long_job().prepare()).await.unwrap();
        assert_survives(&cluster, job).await;
        cluster.settle().await;
    });
}

#[test]
fn a_machine_that_has_long_outlived_its_notice_takes_copies_again() {
    on_many_seeds(|| async {
        let timeouts = Timeouts { forget: seconds(60), ..Timeouts::default() };
        let cluster = Cluster::start_with(NodePlan::large(3), timeouts).await;
        assert_eq!(give_notice(&cluster, &[2], NOTICE).await, [Ok(())]);
        cluster.boot(2);
        sleep(seconds(70)).await;
        for data_seed in 0..2 {
            let before = saved_on(&[2]);
            let plan = JobPlan { data_seed, replicas_per_slice: Some(3), ..JobPlan::default() };
            assert_finishes(&cluster, cluster.submit(&plan.prepare()).await.unwrap()).await;
            assert!(!saved_on(&[2]).is_subset(&before));
            cluster.crash(2);
            cluster.boot(2);
            sleep(seconds(10)).await;
        }
    });
}

/// The nodes that a finished job's model has been gathered on.
async fn holders_of_the_model(job: JobId) -> Vec<usize> {
    sleep(seconds(30)).await;
    let block = records(job).unwrap().blocks(3).next().unwrap().object.digest;
    Vec::from_iter(disk::saved_copies(block).iter().map(|it| it.node))
}

/// Starts drained nodes again, runs another job, and then takes their machines away.
async fn assert_outlasts(cluster: &Cluster, first: JobId, going: &[usize]) {
    going.iter().for_each(|&node| cluster.boot(node));
    sleep(seconds(90)).await;
    let plan = JobPlan { data_seed: 7, ..JobPlan::default() };
    let second = cluster.submit(&plan.prepare()).await.unwrap();
    assert_finishes(cluster, second).await;
    sleep(seconds(30)).await;
    let settled = saved_on(&Vec::from_iter(cluster.nodes()));
    sleep(seconds(30)).await;
    assert_eq!(saved_on(&Vec::from_iter(cluster.nodes())), settled);
    assert!([first, second].iter().all(|&job| fewest_copies_outside(job, going) > 0));
    going.iter().for_each(|&node| take_away(cluster, node));
    assert_survives(cluster, first).await;
    assert_survives(cluster, second).await;
}

async fn give_notice_after_restarts(at_once: usize) {
    let (cluster, job) = finished_job(5).await;
    for nodes in Vec::from_iter(cluster.nodes()).chunks(at_once) {
        give_notice(&cluster, nodes, NOTICE).await;
        nodes.iter().for_each(|&node| cluster.boot(node));
        sleep(seconds(10)).await;
    }
    let going = holders_of_the_model(job).await;
    assert_eq!(give_notice(&cluster, &going, NOTICE).await, [Ok(()), Ok(())]);
    assert_outlasts(&cluster, job, &going).await;
}

#[test]
fn a_notice_holds_after_all_nodes_were_restarted_together_or_in_turn() {
    on_many_seeds(|| give_notice_after_restarts(5));
    on_many_seeds(|| give_notice_after_restarts(1));
}

#[test]
fn an_admins_drain_outranks_a_later_restart_of_the_nodes_that_stay() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(5).await;
        cluster.drain(&[3, 4]).await.unwrap();
        for node in [3, 4, 0, 1, 2] {
            give_notice(&cluster, &[node], NOTICE).await;
            cluster.boot(node);
            sleep(seconds(10)).await;
        }
        [3, 4].into_iter().for_each(|node| cluster.crash(node));
        assert_outlasts(&cluster, job, &[3, 4]).await;
    });
}

/// Three nodes are drained for maintenance and stay. The other two get SIGTERM, and go.
async fn drain_those_that_stay(order: [usize; 5]) {
    let (cluster, job) = finished_job(5).await;
    for node in order {
        if node < 3 {
            cluster.drain(&[node]).await.unwrap();
        }
        give_notice(&cluster, &[node], NOTICE).await;
        cluster.boot(node);
        sleep(seconds(10)).await;
    }
    [3, 4].into_iter().for_each(|node| cluster.crash(node));
    assert_outlasts(&cluster, job, &[3, 4]).await;
}

#[test]
fn a_spot_notice_holds_before_and_after_a_drain_of_the_nodes_that_stay() {
    on_many_seeds(|| drain_those_that_stay([0, 1, 2, 3, 4]));
    on_many_seeds(|| drain_those_that_stay([3, 4, 0, 1, 2]));
}

async fn drain_and_wait_long(are_down: bool) {
    let timeouts = Timeouts { forget: seconds(60), ..Timeouts::default() };
    let cluster = Cluster::start_with(NodePlan::large(5), timeouts).await;
    let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
    assert_finishes(&cluster, job).await;
    let going = holders_of_the_model(job).await;
    for &node in &going {
        if are_down {
            cluster.crash(node);
        }
        cluster.drain(&[node]).await.unwrap();
        cluster.crash(node);
    }
    sleep(seconds(90)).await;
    assert_outlasts(&cluster, job, &going).await;
}

#[test]
fn drained_nodes_take_no_last_copies_however_long_they_were_away_or_have_been_back() {
    on_many_seeds(|| drain_and_wait_long(false));
    on_many_seeds(|| drain_and_wait_long(true));
}

#[test]
fn a_node_that_was_drained_while_it_was_paused_wakes_as_drained() {
    on_many_seeds(|| async {
        let cluster = start_led_by(0, NodePlan::large(4)).await;
        let drain_it = async {
            sleep(seconds(5)).await;
            cluster.drain(&[3]).await.unwrap();
            cluster.crash(0);
            cluster.boot(0);
            sleep(seconds(10)).await;
        };
        cluster.pause(3, drain_it).await;
        sleep(seconds(10)).await;
        assert_eq!(drain_states(&cluster).await, [None, None, None, Some(DrainState::Drained)]);
    });
}

#[test]
fn a_node_that_is_down_is_not_drained_while_a_job_waits_for_its_local_parts() {
    on_many_seeds(|| async {
        let cluster = start_led_by(0, NodePlan::large(4)).await;
        let plan = JobPlan::default().prepare();
        let source = Source::Local { paths: vec![cluster.put_only_on(3, &plan)], parts: 2 };
        let crash = async {
            Trigger::ScratchWritten.wait().await;
            cluster.crash(3);
        };
        let ((), job) = futures::join!(crash, cluster.submit_with(&plan, Some(source), None));
        let refusal = cluster.drain(&[3]).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::NoCapacity);
        assert!(refusal.message.contains("has yet to read its local parts"), "{refusal}");

        cluster.boot(3);
        sleep(seconds(1)).await;
        cluster.drain(&[3]).await.unwrap();
        take_away(&cluster, 3);
        assert_survives(&cluster, job.unwrap()).await;
    });
}

#[test]
fn a_drained_node_keeps_a_further_copy_only_while_every_node_is_under_notice() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(3).await;
        let drained = holders_of_a_block(job)[0];
        cluster.drain(&[drained]).await.unwrap();
        for node in [drained].into_iter().chain(cluster.others(&[drained])) {
            give_notice(&cluster, &[node], NOTICE).await;
            cluster.boot(node);
            sleep(seconds(10)).await;
        }
        cluster.settle().await;
        sleep(seconds(60)).await;
        assert_eq!(holders_of_a_block(job).len(), 3);
        let safe = cluster.others(&[drained])[0];
        cluster.crash(safe);
        disk::end_notice(safe);
        cluster.boot(safe);
        cluster.settle().await;
        assert_eq!(holders_of_a_block(job).len(), 2);
    });
}
