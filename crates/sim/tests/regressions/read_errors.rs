//! Copies that cannot be read, for a while or for good, and copies that have rotted unnoticed.

use rotamax_sim::{Trigger, disk::ReadFault};

use crate::*;

/// Every query needs it, and for uploaded data it cannot be made again.
fn catalogue_of(job: JobId) -> Digest {
    records(job).unwrap().data.unwrap().catalogue[0].digest
}

fn holders(digest: Digest) -> Vec<usize> {
    disk::saved_copies(digest).iter().map(|copy| copy.node).collect()
}

fn good_copies(digest: Digest) -> usize {
    disk::saved_copies(digest).iter().filter(|copy| copy.is_good()).count()
}

fn set_unreadable(nodes: &[usize], digest: Digest, unreadable: bool) {
    let mut copies = disk::all_copies();
    copies.retain(|(node, copy)| nodes.contains(node) && copy.object.digest == digest);
    copies.into_iter().for_each(|(node, copy)| disk::set_unreadable(node, copy, unreadable));
}

#[test]
fn a_model_survives_any_time_in_which_no_disk_can_be_read() {
    use ReadFault::{EverythingFails, FilesAreMissing, ReadsFail, WrongBytes};
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(3).await;
        for fault in [ReadsFail, EverythingFails, FilesAreMissing, WrongBytes] {
            cluster.nodes().into_iter().for_each(|node| disk::fail_reads(node, Some(fault)));
            query(&cluster, job).await.unwrap_err();
            sleep(seconds(100)).await;
            cluster.nodes().into_iter().for_each(|node| disk::fail_reads(node, None));
            cluster.settle().await;
            assert_finishes(&cluster, job).await;
        }
    });
}

#[test]
fn a_job_waits_while_every_copy_of_some_of_its_data_is_unreadable() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 12, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(4), plan).await;
        Trigger::AfterCommit.wait().await;
        let block = records(job).unwrap().data.unwrap().example_blocks[0].digest;
        set_unreadable(&cluster.nodes(), block, true);
        // Every node restarts, so that none still has the block in memory.
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        sleep(seconds(200)).await;
        assert!(counter(job) < 12);
        assert_eq!(cluster.client.cluster().await.unwrap().objects_unavailable, Some(1));
        set_unreadable(&cluster.nodes(), block, false);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_running_job_survives_a_while_in_which_every_disk_gives_wrong_bytes() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 12, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        Trigger::AfterCommit.wait().await;
        let set = |fault| cluster.nodes().into_iter().for_each(|it| disk::fail_reads(it, fault));
        set(Some(ReadFault::WrongBytes));
        let heal = async {
            sleep(seconds(15)).await;
            set(None);
        };
        let _ = futures::join!(query(&cluster, job), heal);
        cluster.settle().await;
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn the_copies_on_a_disk_that_stays_unreadable_are_made_again_elsewhere() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        for fault in [ReadFault::ReadsFail, ReadFault::EverythingFails, ReadFault::FilesAreMissing]
        {
            let victim = holders(catalogue_of(job))[0];
            disk::fail_reads(victim, Some(fault));
            // Nothing reads the copies meanwhile, and the scrubber need not come round.
            sleep(seconds(15)).await;
            assert!(records(job).unwrap().kept().iter().all(|it| good_copies(it.digest) == 2));
            assert!(!cluster.client.cluster().await.unwrap().nodes[victim].up);
            disk::fail_reads(victim, None);
            cluster.settle().await;
        }
    });
}

#[test]
fn a_copy_that_stays_unreadable_is_replaced_and_then_removed() {
    for nodes in [2, 3] {
        let test = async move {
            let (cluster, job) = finished_job(nodes).await;
            let catalogue = catalogue_of(job);
            set_unreadable(&holders(catalogue)[..1], catalogue, true);
            cluster.settle().await;
            assert_eq!((good_copies(catalogue), holders(catalogue).len()), (2, 2));
        };
        simulate(0, test).assert_clean();
    }
}

#[test]
fn the_only_good_copy_is_not_removed_as_surplus() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(3).await;
        let catalogue = catalogue_of(job);
        let away = holders(catalogue)[0];
        cluster.crash(away);
        eventually("its copy is made again", async || holders(catalogue).len() == 3).await;
        cluster.others(&[away]).into_iter().for_each(|node| disk::flip_bit(node, catalogue));
        cluster.boot(away);
        sleep(seconds(10)).await;
        assert_eq!(good_copies(catalogue), 2);
        cluster.settle().await;
    });
}

/// The node has more garbage than the leader lists at once, and a rotten copy that is surplus.
#[test]
fn all_that_a_node_brings_back_is_collected_although_most_of_it_is_deferred() {
    let regression_test = async {
        let (cluster, kept) = finished_job(3).await;
        let wide = JobPlan { classes: 500, rows: 500, block_width: 1, ..JobPlan::default() };
        let plan = JobPlan { epochs: 10, keep_epochs: true, data_seed: 1, ..wide };
        let deleted = cluster.submit(&plan.prepare()).await.unwrap();
        cluster.settle().await;
        assert!(disk::all_copies().len() > 2 * 4096);
        let away = holders(catalogue_of(kept))[0];
        cluster.crash(away);
        disk::flip_bit(away, catalogue_of(kept));
        let images = Vec::from_iter(cluster.nodes().into_iter().map(disk::image));
        cluster.delete(deleted).await.unwrap();
        sleep(seconds(30)).await;
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        cluster.nodes().into_iter().zip(images).for_each(|(node, it)| disk::replace(node, it));
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        cluster.settle().await;
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_full_disk_that_gives_wrong_bytes_for_minutes_keeps_its_copies() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(2).await;
        cluster.restart_with_disk(1, stored_bytes(1));
        sleep(seconds(10)).await;
        disk::fail_reads(1, Some(ReadFault::WrongBytes));
        sleep(seconds(180)).await;
        assert!(cluster.client.cluster().await.unwrap().nodes[1].unreadable_copies > 0);
        disk::flip_bit(0, catalogue_of(job));
        disk::fail_reads(1, None);
        cluster.settle().await;
        assert_eq!(query(&cluster, job).await, Ok(3));
    });
}

#[test]
fn a_copy_that_could_not_be_removed_counts_when_the_others_are_lost() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 300, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        first_commit(job).await;
        let catalogue = catalogue_of(job);
        let third = holders(catalogue)[0];
        cluster.crash(third);
        eventually("its copy is made again", async || holders(catalogue).len() == 3).await;
        disk::fail_removals(third, true);
        cluster.boot(third);
        sleep(seconds(3)).await;
        assert!(rotamax_sim::count_of("small fault: failed removals") > 0);
        for node in cluster.others(&[third]) {
            let (before, kept) = (disk::image(node), records(job).unwrap().kept());
            cluster.crash(node);
            disk::replace(node, disk::Image::default());
            let others = kept.iter().filter(|it| it.digest != catalogue);
            others.for_each(|it| disk::put_back(node, &before, it.digest));
            cluster.boot(node);
        }
        assert!(holders(catalogue) == [third] && records(job).unwrap().is_active());
        sleep(seconds(1)).await;
        disk::fail_removals(third, false);
        cluster.settle().await;
        assert_eq!(query(&cluster, job).await, Ok(300));
    });
}
