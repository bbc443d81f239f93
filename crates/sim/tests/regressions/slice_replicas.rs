//! Slices that have several replicas.

use rotamax_sim::{Trigger, Values, count_of, network, sleep};

use rotamax_wire::Priority;

use crate::*;

/// Starts a job of many laps on sixteen nodes of different speeds. Each node has a small buffer and
/// holds a quarter of the data. Returns the slice replicas, in the order of their slices.
async fn replicated_job(disk_replicas: u8) -> (Cluster, JobId, Vec<usize>) {
    replicated_job_slowed(disk_replicas, 1).await
}

async fn replicated_job_slowed(disk_replicas: u8, slowness: u32) -> (Cluster, JobId, Vec<usize>) {
    let plan = JobPlan {
        rows: 200,
        classes: 100,
        block_width: 1,
        epochs: 5,
        replicas_per_slice: Some(4),
        replicas: disk_replicas,
        ..JobPlan::default()
    };
    let node = |plan: NodePlan| NodePlan {
        longest_work: plan.longest_work * slowness * (2 + plan.host as u32 % 2),
        ..plan
    };
    let nodes = nodes_for_slices(16, &plan, 4).into_iter().map(node).collect();
    let (cluster, job) = start_job(nodes, plan).await;
    Trigger::Transfer.wait().await;
    eventually("the placement is recorded", async || !replicas(job).is_empty()).await;
    assert_eq!(Vec::from_iter(records(job).unwrap().slices.iter().map(Vec::len)), [4; 8]);
    (cluster, job, replicas(job))
}

#[test]
fn crowded_replicas_keep_moving() {
    on_many_seeds(|| async {
        let (cluster, job, _) = replicated_job(2).await;
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn one_replica_after_another_is_lost() {
    on_many_seeds(|| async {
        // Both are gone for good, and the second before the first one's copies are made again.
        let (cluster, job, members) = replicated_job(3).await;
        for member in members.into_iter().step_by(3).take(2) {
            cluster.lose_power(member);
            Trigger::AfterCommit.wait().await;
        }
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn with_two_copies_it_needs_only_one_of_two_lost_members_back() {
    on_many_seeds(|| async {
        let (cluster, job, members) = replicated_job(2).await;
        cluster.lose_power(members[0]);
        Trigger::AfterCommit.wait().await;
        cluster.lose_power(members[3]);
        sleep(seconds(20)).await;
        cluster.boot(members[0]);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_replica_that_is_cut_off_from_half_of_the_others_is_worked_round() {
    on_many_seeds(|| async {
        let (cluster, job, members) = replicated_job(2).await;
        let _cut = network::cut(&members[..1], &members[members.len() / 2..]);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn losing_a_replica_in_mid_epoch_disturbs_no_other() {
    on_many_seeds(|| async {
        let (cluster, job, members) = replicated_job(2).await;
        let leader = cluster.leader().await;
        while cluster.status(job).await.unwrap().laps_done < 20 {
            sleep(Duration::from_millis(20)).await;
        }
        let (epoch, lost) = (counter(job), *members.iter().find(|&&it| it != leader).unwrap());
        let mut others = replicas(job);
        others.retain(|&node| node != lost);
        cluster.lose_power(lost);
        eventually("it is fenced off", async || !replicas(job).contains(&lost)).await;
        assert_eq!((counter(job), replicas(job)), (epoch, others));
        assert_finishes(&cluster, job).await;
        assert_eq!(count_of("recovered: stages counted again"), 1);
        assert_eq!(count_of("recovered: rebuilds begun"), 0);
    });
}

#[test]
fn training_goes_on_from_memory_when_both_copies_of_some_data_are_cut_off() {
    on_many_seeds(|| async {
        let (cluster, job, _) = replicated_job(2).await;
        eventually("every slice has been loaded", async || counter(job) > 0).await;
        let leader = cluster.leader().await;
        let blocks = records(job).unwrap().data.unwrap().example_blocks;
        let disks = |it: &rotamax_wire::Object| {
            Vec::from_iter(disk::saved_copies(it.digest).iter().map(|copy| copy.node))
        };
        let far = blocks.iter().map(disks).find(|nodes| !nodes.contains(&leader)).unwrap();
        let _cut = network::cut(&far, &cluster.others(&far));
        sleep(seconds(4)).await;
        // The new leader has to find the slices in the nodes' memories.
        cluster.crash(leader);
        cluster.boot(leader);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_brief_outage_of_both_copies_of_old_normalizers_starts_no_rebuild() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        let copies = disk::saved_copies(records(job).unwrap().normalizers[&2][0].object.digest);
        copies.iter().for_each(|copy| cluster.crash(copy.node));
        sleep(seconds(20)).await;
        copies.iter().for_each(|copy| cluster.boot(copy.node));
        cluster.settle().await;
        assert_eq!(count_of("recovered: rebuilds begun"), 0);
    });
}

/// Pauses a replica for two seconds, once an epoch is under way. Returns whether it was fenced off.
async fn pause_a_replica(cluster: &Cluster, job: JobId, members: &[usize]) -> bool {
    let leader = cluster.leader().await;
    let paused = *members.iter().find(|&&it| it != leader).unwrap();
    let mut is_fenced = false;
    let wait = async {
        sleep(seconds(2)).await;
        is_fenced = !replicas(job).contains(&paused);
        assert_eq!(replicas(job).len(), 16 - usize::from(is_fenced));
    };
    cluster.pause(paused, wait).await;
    assert_finishes(cluster, job).await;
    assert_eq!(count_of("recovered: nodes quarantined"), 0, "no link was at fault");
    is_fenced
}

/// Waits until the second epoch is under way, and returns a replica that has counted a stage of it.
/// That replica is not on the leader's node.
async fn replica_with_work_to_lose(cluster: &Cluster, job: JobId) -> usize {
    as_soon_as("an epoch is committed", async || counter(job) > 0).await;
    as_soon_as("laps end", async || cluster.status(job).await.unwrap().laps_done > 0).await;
    // A replica that is asked for a stage's output has counted that stage.
    let (leader, mut busy) = (cluster.leader().await, Trigger::Transfer.wait().await);
    while busy == leader {
        busy = Trigger::Transfer.wait().await;
    }
    busy
}

#[test]
fn a_paused_replica_with_no_work_to_lose_is_fenced_before_it_is_taken_to_be_down() {
    on_many_seeds(|| async {
        let (cluster, job, members) = replicated_job(2).await;
        Trigger::BeforeCommit.wait().await;
        assert!(pause_a_replica(&cluster, job, &members).await);
    });
}

#[test]
fn a_paused_replica_whose_work_is_quick_to_redo_is_fenced_before_it_is_taken_to_be_down() {
    on_many_seeds(|| async {
        let (cluster, job, members) = replicated_job(2).await;
        let busy = replica_with_work_to_lose(&cluster, job).await;
        assert!(members.contains(&busy) && pause_a_replica(&cluster, job, &[busy]).await);
        assert!(count_of("recovered: stages counted again") > 0, "it had no work to lose");
    });
}

#[test]
fn a_replica_that_pauses_in_a_long_epoch_keeps_its_work() {
    on_many_seeds(|| async {
        let (cluster, job, members) = replicated_job_slowed(2, 20).await;
        let busy = replica_with_work_to_lose(&cluster, job).await;
        assert!(members.contains(&busy) && !pause_a_replica(&cluster, job, &[busy]).await);
        assert_eq!(count_of("recovered: stages counted again"), 0);
    });
}

/// The way an example block is indexed depends on its number, so one that is in memory cannot stand
/// in for another that has the same bytes.
#[test]
fn example_blocks_with_the_same_bytes_are_told_apart_in_memory() {
    on_many_seeds(|| async {
        let plan = JobPlan { values: Values::Constant, rows: 96, classes: 2, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        let leader = Trigger::AfterCommit.wait().await;
        let blocks = records(job).unwrap().data.unwrap().example_blocks;
        assert!((1..blocks.len()).any(|at| blocks[..at].contains(&blocks[at])), "none are twins");
        cluster.crash(leader);
        cluster.boot(leader);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_result_whose_only_copy_is_gone_before_it_is_reported_is_made_again() {
    on_many_seeds(|| async {
        // Only node 0 can hold a slice. It has no disk, and nor has the leader, so it must save each
        // part on some other node.
        let (replica, leader) = (0, 1);
        let mut nodes = NodePlan::large(5);
        nodes[1..].iter_mut().for_each(|node| node.slice_budget = 0);
        nodes[..2].iter_mut().for_each(|node| node.disk_bytes = 0);
        let cluster = start_led_by(leader, nodes).await;
        let plan = JobPlan { classes: 2, epochs: 1, part_rows: Some(20), ..JobPlan::default() };
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        as_soon_as("it is placed", async || !replicas(job).is_empty()).await;
        let storage_node = Trigger::ScratchWritten.wait().await;
        assert!(storage_node != leader && storage_node != replica);
        // The leader hears that the node is down before it hears that the part was saved there.
        let delay = network::cut_one_way(&[replica], &[leader]);
        sleep(Duration::from_millis(100)).await;
        cluster.crash(storage_node);
        sleep(Duration::from_millis(300)).await;
        drop(delay);
        assert_finishes(&cluster, job).await;
        assert!(count_of("recovered: lost results made again") > 0, "no part was lost");
    });
}

/// Nodes 1 and 2 are large, and a long job has one of them. Node 0 can hold the other job's data, but
/// cannot combine its laps. It fills that job's share of one node while the large one is away.
#[test]
fn a_job_takes_back_the_only_free_node_that_can_combine_its_laps() {
    on_many_seeds(|| async {
        let plan = JobPlan { replicas_per_slice: Some(1), classes: 2, ..JobPlan::default() };
        let split = JobPlan { rows: 16, epochs: 20, part_rows: Some(4), ..plan.clone() }.prepare();
        let long = JobPlan { rows: 2000, epochs: 1000, priority: Priority::High, ..plan }.prepare();
        let mut nodes = NodePlan::large(3);
        let footprint = &split.needs.footprint;
        nodes[0].slice_budget = footprint.least_overhead_bytes();
        let all = BlockRun::new(0..footprint.example_blocks(), footprint.example_blocks());
        assert!(!footprint.slice_budget(all, nodes[0].memory_bytes(), 1).unwrap().can_combine);
        let cluster = start_led_by(0, nodes).await;
        let long = cluster.submit(&long).await.unwrap();
        first_commit(long).await;
        let job = cluster.submit(&split).await.unwrap();
        as_soon_as("it trains", async || counter(job) > 0).await;
        let [large] = replicas(job)[..] else { panic!("it has {:?}", replicas(job)) };
        cluster.crash(large);
        as_soon_as("the small node takes its place", async || replicas(job) == [0]).await;
        cluster.boot(large);
        eventually("it ends", async || counter(job) == 20).await;
        assert!(counter(long) < 1000, "it has waited for the long job's node");
    });
}
