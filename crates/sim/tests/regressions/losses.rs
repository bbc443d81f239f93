//! Faults that destroy every copy of an object.

use std::collections::BTreeSet;

use rotamax_base::{Error, ErrorKind};
use rotamax_sim::{Trigger, count_of, sleep};
use rotamax_wire::{Durability, JobState, Pin};

use crate::{ingest::steps, *};

fn a_block_of(job: JobId) -> Digest {
    records(job).unwrap().blocks(counter(job)).next().unwrap().object.digest
}

fn an_example_block_of(job: JobId) -> Digest {
    records(job).unwrap().data.unwrap().example_blocks[2].digest
}

#[test]
fn a_lost_block_is_not_guessed_at_and_is_rebuilt_to_the_same_hash() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        let block = a_block_of(job);
        damage_every_copy(block);
        assert_eq!(query(&cluster, job).await.unwrap_err().kind, ErrorKind::Unavailable);
        assert_eq!(counter(job), 3);
        cluster.settle().await;
        assert_eq!(disk::saved_copies(block).len(), 2);
    });
}

/// Trains a job whose lists of class blocks are long enough to be dropped.
async fn finished_job_without_old_lists(exact: bool) -> (Cluster, JobId) {
    let plan = JobPlan { block_width: 1, epochs: 4, exact, ..JobPlan::default() };
    let plan = JobPlan { part_rows: (!exact).then_some(2), ..plan };
    let (cluster, job) = start_job(NodePlan::large(4), plan).await;
    cluster.settle().await;
    let listed = || [1, 2, 3, 4].map(|epoch| records(job).unwrap().blocks(epoch).count());
    eventually("only the last list is left", async || listed() == [0, 0, 0, 12]).await;
    (cluster, job)
}

#[test]
fn a_block_and_normalizers_are_rebuilt_without_the_lists_of_old_epochs() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job_without_old_lists(true).await;
        for lost in [a_block_of(job), records(job).unwrap().normalizers[&2][0].object.digest] {
            damage_every_copy(lost);
            cluster.settle().await;
        }
        assert_eq!(count_of("recovered: rebuilds begun"), 4 + 2);
        assert_eq!(query(&cluster, job).await.unwrap(), 4);
    });
}

#[test]
fn a_rebuild_of_split_laps_without_old_lists_survives_a_change_of_leader() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job_without_old_lists(false).await;
        let block = a_block_of(job);
        damage_every_copy(block);
        query(&cluster, job).await.unwrap_err();
        let leader = cluster.leader().await;
        as_soon_as("epoch 3 is run", async || count_of("recovered: rebuilds begun") >= 3).await;
        cluster.crash(leader);
        cluster.boot(leader);
        cluster.settle().await;
        assert_eq!(disk::saved_copies(block).len(), 2);
    });
}

/// The laps of the blocks that come back share batches with the others, and their inputs are dropped.
/// Those batches once waited for their inputs for ever.
#[test]
fn a_rebuild_ends_though_half_of_each_batch_is_no_longer_needed() {
    on_many_seeds(|| async {
        let plan = JobPlan { rows: 120, classes: 120, block_width: 1, ..JobPlan::default() };
        let plan = JobPlan { epochs: 2, replicas: 3, ..plan };
        let mut nodes = NodePlan::large(3);
        nodes[..2].iter_mut().for_each(|node| node.longest_work = Duration::from_millis(400));
        let cluster = start_led_by(0, nodes).await;
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        cluster.settle().await;
        let blocks = Vec::from_iter(records(job).unwrap().blocks(2).map(|it| it.object.digest));
        let sound_disk = disk::image(2);
        cluster.crash(2);
        disk::replace(2, disk::Image::default());
        blocks.iter().for_each(|&block| damage_every_copy(block));
        blocks.iter().step_by(2).for_each(|&block| disk::put_back(2, &sound_disk, block));
        let is_last_epoch = async || count_of("recovered: rebuilds begun") >= 2;
        sleep(seconds(60)).await;
        assert!(!is_last_epoch().await, "nothing is rebuilt so soon while a node is down");
        as_soon_as("epoch 2 is run", is_last_epoch).await;
        cluster.boot(2);
        cluster.settle().await;
    });
}

#[test]
fn lost_normalizers_are_rebuilt() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        damage_every_copy(records(job).unwrap().normalizers[&2][0].object.digest);
        cluster.settle().await;
        assert_eq!(count_of("recovered: rebuilds begun"), 2, "epoch 2 needs epoch 1's weights");
    });
}

/// The checker fails any second write of an epoch's normalizers.
#[test]
fn lost_normalizers_come_back_in_their_recorded_shards_on_other_slices() {
    on_many_seeds(|| async {
        let plan = JobPlan::default();
        let mut nodes = nodes_for_slices(4, &plan, 3);
        let more = nodes_for_slices(7, &plan, 2).split_off(4);
        nodes.extend(more);
        let cluster = Cluster::start(nodes).await;
        (4..7).for_each(|node| cluster.crash(node));
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        cluster.settle().await;
        let recorded = records(job).unwrap().normalizers;
        assert!(recorded[&2].len() >= 3);
        (4..7).for_each(|node| cluster.boot(node));
        for node in 0..4 {
            cluster.crash(node);
            disk::replace(node, disk::Image::default());
            sleep(seconds(20)).await;
            forget(&cluster, node, true).await.unwrap();
        }
        recorded[&2].iter().for_each(|shard| damage_every_copy(shard.object.digest));
        cluster.settle().await;
        assert_eq!(records(job).unwrap().normalizers, recorded);
    });
}

#[test]
fn a_done_job_that_cannot_be_rebuilt_stays_done_and_names_what_is_gone() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        damage_every_copy(a_block_of(job));
        damage_every_copy(an_example_block_of(job));
        // Without a restart, the example block would be saved again from the nodes' memory.
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        sleep(seconds(60)).await;
        let view = cluster.status(job).await.unwrap();
        assert!(view.error.unwrap().message.contains("every copy of example block 2"));
        assert_eq!((view.state, view.committed_epoch), (JobState::Done, 3));
    });
}

#[test]
fn a_job_that_loses_its_data_halfway_through_a_rebuild_frees_the_old_epochs() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        damage_every_copy(a_block_of(job));
        query(&cluster, job).await.unwrap_err();
        while count_of("recovered: rebuilds begun") < 2 {
            sleep(Duration::from_millis(1)).await;
        }
        damage_every_copy(an_example_block_of(job));
        // Without a restart, it would finish with the example block that it has in memory.
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        let names_it = |error: Error| error.message.contains("every copy of example block 2");
        let says_so =
            async || cluster.status(job).await.is_ok_and(|it| it.error.is_some_and(names_it));
        eventually("it says what is gone", says_so).await;
        cluster.settle().await;
    });
}

#[test]
fn a_job_waits_for_the_machines_that_had_its_data_until_they_are_forgotten() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(small_nodes(6), JobPlan::default()).await;
        Trigger::AfterCommit.wait().await;
        let replicas = disk::saved_copies(an_example_block_of(job));
        cluster.nodes().into_iter().for_each(|node| cluster.lose_power(node));
        let gone: Vec<usize> = replicas.iter().map(|copy| copy.node).collect();
        gone.iter().for_each(|&node| disk::replace(node, disk::Image::default()));
        cluster.others(&gone).into_iter().for_each(|node| cluster.boot(node));
        sleep(seconds(60)).await;
        let view = cluster.status(job).await.unwrap();
        assert!(view.error.is_none() && view.waiting_for.unwrap().contains("node that is down"));
        for node in gone {
            forget(&cluster, node, true).await.unwrap();
        }
        cluster.settle().await;
        assert_eq!(cluster.status(job).await.unwrap().error.unwrap().kind, ErrorKind::NotFound);
    });
}

#[test]
fn a_catalogue_that_is_lost_while_every_node_assembles_is_made_again() {
    on_many_seeds(|| async {
        let plan = JobPlan { rows: 700, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(2), plan).await;
        // The catalogue and its statistics are the first objects that ingest saves with an fsync.
        let mut saved: BTreeSet<Digest> = BTreeSet::new();
        while saved.len() < 2 {
            Trigger::FirstCopy.wait().await;
            let copies = disk::all_copies().into_iter().map(|(_, copy)| copy);
            let made = copies.filter(|copy| !matches!(copy.pin, Pin::Upload(_)));
            let made = made.filter(|copy| copy.durability == Durability::Fsynced);
            saved.extend(made.map(|copy| copy.object.digest));
        }
        Trigger::FirstCopy.wait().await;
        saved.into_iter().for_each(damage_every_copy);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_second_reading_assembles_only_the_lost_block() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(4)).await;
        let job = JobPlan::default().prepare();
        let job = cluster.submit_with(&job, Some(cluster.share(&job)), None).await.unwrap();
        assert_finishes(&cluster, job).await;
        cluster.settle().await;
        let (block, counts) =
            (an_example_block_of(job), || ["Assemble", "OrderClasses"].map(steps));
        let [assembled, ordered] = counts();
        // No node may still have the block in memory.
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        damage_every_copy(block);
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        cluster.settle().await;
        assert_eq!(disk::saved_copies(block).iter().filter(|it| !it.damaged).count(), 2);
        assert_eq!(counts(), [assembled + 1, ordered]);
    });
}
