//! Uploaded data whose last copies are in the nodes' memory, or on nodes that are down.

use rotamax_base::ErrorKind;
use rotamax_sim::{Values, network::cut};
use rotamax_wire::JobState;

use crate::*;

fn example_block(job: JobId) -> Digest {
    records(job).unwrap().data.unwrap().example_blocks[2].digest
}

fn holders(digest: Digest) -> Vec<usize> {
    Vec::from_iter(disk::saved_copies(digest).iter().filter(|it| it.is_good()).map(|it| it.node))
}

/// A job of which each of five nodes holds all the data.
fn long_job() -> JobPlan {
    JobPlan { epochs: 150, replicas_per_slice: Some(5), ..JobPlan::default() }
}

/// After two more epochs, the two nodes that store one example block come back with empty disks.
async fn lose_the_disks_of_a_block(cluster: &Cluster, job: JobId) {
    let epoch = counter(job) + 2;
    as_soon_as("two epochs are committed", async || counter(job) >= epoch).await;
    let block = example_block(job);
    let data = records(job).unwrap().data.unwrap();
    let others = data.objects().filter(|it| !data.example_blocks.contains(it));
    let others = Vec::from_iter(others.map(|it| it.digest));
    for node in holders(block) {
        let before = disk::image(node);
        cluster.crash(node);
        disk::replace(node, disk::Image::default());
        // No node has the catalogue in memory, so it must not be lost too.
        others.iter().for_each(|&digest| disk::put_back(node, &before, digest));
        cluster.boot(node);
    }
    assert!(holders(block).is_empty() && counter(job) < 100);
}

#[test]
fn an_example_block_whose_disks_are_lost_is_saved_again_from_memory() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(NodePlan::large(5), long_job()).await;
        lose_the_disks_of_a_block(&cluster, job).await;
        let data = records(job).unwrap().data.unwrap();
        let is_saved = async || data.objects().all(|it| holders(it.digest).len() >= 2);
        eventually("every block has two copies", is_saved).await;
        cluster.nodes().into_iter().for_each(|node| cluster.lose_power(node));
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        assert_finishes(&cluster, job).await;
    });
}

/// For a minute, the nodes that have room for the block cannot reach the one that has it in memory.
#[test]
fn a_broken_link_to_the_last_memory_of_a_block_fails_no_job() {
    on_many_seeds(|| async {
        // The leader could otherwise load the block, and pass it on.
        let (leader, mut nodes) = (4, NodePlan::large(5));
        nodes[leader].slice_budget = 1;
        let plan = JobPlan { replicas_per_slice: Some(4), ..long_job() };
        let (cluster, job) = start_job(nodes, plan).await;
        as_soon_as("two epochs are committed", async || counter(job) >= 2).await;
        let block = example_block(job);
        let keeper = cluster.others(&holders(block))[0];
        let others = cluster.others(&[keeper, leader]);
        let set_disks =
            |fault| [keeper, leader].iter().for_each(|&it| disk::fail_writes(it, fault));
        let mut partition = None;
        let lose_the_block = async {
            for node in cluster.others(&[keeper]) {
                cluster.crash(node);
                let (before, copies) = (disk::image(node), disk::all_copies());
                disk::replace(node, disk::Image::default());
                let kept = copies.iter().map(|it| it.1.object.digest).filter(|&it| it != block);
                kept.for_each(|digest| disk::put_back(node, &before, digest));
            }
            assert!(holders(block).is_empty());
            cluster.boot(leader);
            sleep(seconds(20)).await;
            others.iter().for_each(|&node| cluster.boot(node));
            sleep(seconds(10)).await;
            assert_eq!(cluster.leader().await, leader);
            set_disks(Some(ErrorKind::NoCapacity));
            partition = Some(cut(&[keeper], &others));
        };
        cluster.pause(keeper, lose_the_block).await;
        sleep(seconds(60)).await;
        assert!(holders(block).is_empty(), "the block found a way to a disk");
        drop(partition);
        set_disks(None);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_done_job_is_rebuilt_from_data_that_is_only_in_memory() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        let class_block = records(job).unwrap().blocks(3).next().unwrap().object.digest;
        [class_block, example_block(job)].into_iter().for_each(damage_every_copy);
        sleep(seconds(60)).await;
        assert_eq!(query(&cluster, job).await, Ok(3));
        assert_eq!(holders(example_block(job)).len(), 2);
    });
}

/// The data is stored while only two nodes are up, so all of it goes with their disks. The other three
/// have room for the stored bytes of a few blocks each, which is not enough for all the blocks.
/// Unless they `have_disk`, their disks have no room either.
async fn lose_blocks_beside_full_nodes(have_disk: bool) -> (Cluster, JobId) {
    // Dense rows have no index, so they fill the memory that is set aside for them.
    // With 400 of them, each node had room for half of the blocks, and by chance the three could have all.
    let plan = JobPlan { values: Values::Dense, rows: 1200, ..long_job() };
    let cluster = start_led_by(0, nodes_for_slices(5, &plan, 1)).await;
    (2..5).for_each(|node| cluster.crash(node));
    sleep(seconds(5)).await;
    let job = cluster.submit(&plan.prepare()).await.unwrap();
    first_commit(job).await;
    match have_disk {
        true => (2..5).for_each(|node| cluster.boot(node)),
        false => (2..5).for_each(|node| cluster.restart_with_disk(node, 1)),
    }
    let is_everywhere = async || records(job).unwrap().slices.iter().map(Vec::len).eq([5]);
    as_soon_as("every node has all the data", is_everywhere).await;
    lose_the_disks_of_a_block(&cluster, job).await;
    (cluster, job)
}

/// Returns whether any block stays lost.
async fn loses_a_block_beside_full_nodes(have_disk: bool) -> bool {
    let (cluster, job) = lose_blocks_beside_full_nodes(have_disk).await;
    assert_finishes(&cluster, job).await;
    let blocks = records(job).unwrap().data.unwrap().example_blocks;
    blocks.iter().any(|it| holders(it.digest).is_empty())
}

#[test]
fn a_job_trains_on_from_nodes_that_had_no_room_for_the_stored_bytes() {
    on_many_seeds(|| async {
        let is_lost = loses_a_block_beside_full_nodes(false).await;
        assert!(is_lost, "the nodes had the room");
    });
}

#[test]
fn blocks_whose_stored_bytes_are_nowhere_get_stand_ins_that_outlast_a_power_cut() {
    on_many_seeds(|| async {
        let (cluster, job) = lose_blocks_beside_full_nodes(false).await;
        let is_saved = async || {
            let records = records(job).unwrap();
            let stand_ins = records.progress.stand_ins.map(|it| it.blocks).unwrap_or_default();
            let mut blocks = (0..).zip(records.data.unwrap().example_blocks);
            blocks.all(|(at, it)| holders(stand_ins.get(&at).unwrap_or(&it).digest).len() >= 2)
        };
        eventually("every block is on two disks in some form", is_saved).await;
        assert!(records(job).unwrap().progress.stand_ins.is_some(), "the nodes had the room");
        cluster.nodes().into_iter().for_each(|node| cluster.lose_power(node));
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        assert_finishes(&cluster, job).await;
        // The checker requires the reference's bits of a class block that is computed again.
        let class_block = records(job).unwrap().blocks(150).next().unwrap().object.digest;
        damage_every_copy(class_block);
        eventually("the model is rebuilt", async || holders(class_block).len() >= 2).await;
    });
}

#[test]
fn nodes_without_spare_memory_save_lost_blocks_again() {
    on_many_seeds(|| async { assert!(!loses_a_block_beside_full_nodes(true).await) });
}

#[test]
fn a_node_that_may_have_a_last_copy_is_forgotten_only_by_force() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(6).await;
        let away = holders(example_block(job));
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        cluster.others(&away).into_iter().for_each(|node| cluster.boot(node));
        sleep(seconds(30)).await;
        for &node in &away {
            let refusal = forget(&cluster, node, false).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::BadInput);
            assert!(refusal.message.contains(&format!("of job {job}")), "{refusal}");
        }

        // Once one of them has been back, the other has nothing that is missing.
        cluster.boot(away[0]);
        sleep(seconds(30)).await;
        forget(&cluster, away[1], false).await.unwrap();
        disk::replace(away[1], disk::Image::default());
        cluster.settle().await;
        assert_eq!(cluster.status(job).await.unwrap().state, JobState::Done);
    });
}

#[test]
fn a_node_that_is_known_to_have_none_of_the_missing_copies_is_forgotten() {
    on_many_seeds(|| async {
        let cluster = start_led_by(0, NodePlan::large(4)).await;
        [0, 3].into_iter().for_each(|node| disk::fail_writes(node, Some(ErrorKind::Io)));
        let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
        assert_finishes(&cluster, job).await;
        let catalogue = records(job).unwrap().data.unwrap().catalogue[0].digest;
        assert_eq!((holders(catalogue), cluster.leader().await), (vec![1, 2], 0));
        (1..4).for_each(|node| cluster.crash(node));
        sleep(seconds(10)).await;
        assert!(forget(&cluster, 1, false).await.is_err());
        forget(&cluster, 3, false).await.unwrap();
        (1..3).for_each(|node| cluster.boot(node));
    });
}
