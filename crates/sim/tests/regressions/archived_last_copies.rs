//! The nodes' last copies of a model go only when two machines have just opened it in the archive.

use rotamax_sim::{
    archive::{self, ArchiveFault},
    network,
};
use rotamax_wire::{HoldJob, Source, Until, record::Dropped};

use crate::{
    archives::*,
    capacity::{least_nodes, with_disks},
    *,
};

fn address(job: JobId) -> String {
    records(job).unwrap().progress.archive_address.unwrap()
}

/// Stops the nodes that have this object, and returns them.
pub fn stop_holders(cluster: &Cluster, digest: Digest) -> BTreeSet<usize> {
    let holders = BTreeSet::from_iter(disk::saved_copies(digest).iter().map(|copy| copy.node));
    holders.iter().for_each(|&node| cluster.crash(node));
    holders
}

#[test]
fn a_model_that_has_left_the_archive_is_written_again_for_a_wait_a_deletion_and_expiry() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        for job in 1..=3 {
            archived_job(&cluster, JobPlan { seed: job, ..JobPlan::default() }, job == 2).await;
            let (address, model) = (address(job), archive::model_at(&address(job)));
            if job == 2 {
                archive::damage(&address)
            } else {
                archive::remove_models()
            }
            match job {
                1 => drop(cluster.client.wait(job, Until::Ended, |_| ()).await.unwrap()),
                2 => cluster.delete_unless_needed(job).await.unwrap(),
                _ => {
                    cluster.expire_jobs().await.unwrap();
                    eventually("it expires", async || records(job).is_none()).await
                }
            }
            assert_eq!(archive::model_at(&address), model);
        }
    });
}

#[test]
fn no_job_goes_while_the_archive_is_away_is_another_or_is_on_one_machine() {
    for seed in 0..12 {
        let test = async move {
            let cluster = start_with_archive(NodePlan::large(3)).await;
            let job = archived_job(&cluster, JobPlan::default(), true).await;
            match seed as usize % 5 {
                3 => archive::set_fault(Some(ArchiveFault::Refuses)),
                4 => archive::replace(),
                host => archive::set_fault(Some(ArchiveFault::OnlyOn(host))),
            }
            let refusal = cluster.delete_unless_needed(job).await.unwrap_err();
            assert!(refusal.message.contains("only copy"), "{refusal}");
            cluster.expire_jobs().await.unwrap();
            sleep(seconds(60)).await;
            assert_eq!(query(&cluster, job).await, Ok(3));
            archive::set_fault(None);
            cluster.set_archive().await.unwrap();
            eventually("it expires", async || records(job).is_none()).await;
        };
        simulate(seed, test).assert_clean();
    }
}

#[test]
fn a_model_is_not_archived_on_the_word_of_two_nodes_of_one_machine() {
    on_many_seeds(|| async {
        let mut nodes = NodePlan::large(3);
        nodes[1].host = nodes[2].host;
        archive::set_fault(Some(ArchiveFault::OnlyOn(nodes[2].host)));
        let cluster = start_with_archive(nodes).await;
        let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
        assert_finishes(&cluster, job).await;
        sleep(seconds(40)).await;
        assert!(!is_archived(job));
    });
}

#[test]
fn nodes_that_are_away_cost_an_archived_job_nothing() {
    for seed in 0..8 {
        let test = async move {
            let cluster = start_with_archive(NodePlan::large(5)).await;
            let job = archived_job(&cluster, JobPlan::default(), true).await;
            cluster.client.keep(job, seed % 2 == 0).await.unwrap();
            cluster.settle().await;
            let away = stop_holders(
                &cluster,
                records(job).unwrap().data.unwrap().example_blocks[0].digest,
            );
            sleep(seconds(200)).await;
            away.into_iter().for_each(|node| cluster.boot(node));
            cluster.settle().await;
            assert_eq!(dropped(job), None);
            let again = JobPlan { seed: 9, ..JobPlan::default() }.prepare();
            let again = cluster.submit_with(&again, Some(Source::SameAs(job)), None).await.unwrap();
            assert_finishes(&cluster, again).await;
        };
        simulate(seed, test).assert_clean();
    }
}

#[test]
fn a_kept_job_rebuilds_what_it_loses_although_it_is_archived() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        let job = archived_job(&cluster, JobPlan::default(), true).await;
        cluster.client.keep(job, true).await.unwrap();
        destroy_a_class_block(job);
        cluster.settle().await;
        assert_eq!((dropped(job), query(&cluster, job).await), (None, Ok(3)));
    });
}

#[test]
fn a_node_with_a_last_copy_is_forgotten_only_once_the_archive_has_been_checked() {
    for seed in 0..10 {
        let test = async move {
            let cluster = start_with_archive(NodePlan::large(7)).await;
            let job = archived_job(&cluster, JobPlan::default(), true).await;
            cluster.settle().await;
            archive::set_fault(Some(ArchiveFault::TakesNothing));
            let is_emptied = seed % 2 == 0;
            if is_emptied {
                archive::remove_models();
            }
            let away =
                stop_holders(&cluster, records(job).unwrap().data.unwrap().catalogue[0].digest);
            sleep(seconds(20)).await;
            for node in away {
                let refusal = forget(&cluster, node, false).await.err();
                assert_eq!(
                    refusal.map(|it| it.message.contains("last copy")),
                    is_emptied.then_some(true)
                );
            }
        };
        simulate(seed, test).assert_clean();
    }
}

#[test]
fn a_held_job_keeps_its_copies_through_an_election_until_its_client_has_long_been_gone() {
    let test = async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        let job = archived_job(&cluster, JobPlan::default(), true).await;
        let hold = cluster.client.hold(job).await.unwrap();
        cluster.expire_jobs().await.unwrap();
        destroy_a_class_block(job);
        let leader = cluster.leader().await;
        cluster.crash(leader);
        cluster.boot(leader);
        sleep(HoldJob::TIME + seconds(60)).await;
        assert_eq!((dropped(job), query(&cluster, job).await), (None, Ok(3)));
        drop(hold);
        sleep(HoldJob::TIME + seconds(10)).await;
        assert!(records(job).is_none());
    };
    simulate(0, test).assert_clean();
}

#[test]
fn a_job_is_not_admitted_into_the_room_of_caches_until_they_have_gone() {
    let test = || async {
        let plan = |seed| JobPlan { seed, ..JobPlan::default() };
        let large = JobPlan { rows: 4 * plan(0).rows, ..plan(99) }.prepare();
        let nodes = least_nodes(&large.needs, with_disks(3, 0), |node| node.disk_bytes += 100);
        let roomier = |it: NodePlan| NodePlan { disk_bytes: it.disk_bytes * 33 / 32, ..it };
        let cluster = start_with_archive(nodes.into_iter().map(roomier).collect()).await;
        for seed in 0..10 {
            archived_job(&cluster, plan(seed), true).await;
        }
        archive::set_fault(Some(ArchiveFault::Refuses));
        let job = cluster.submit_with(&large, Some(cluster.share(&large)), None).await.unwrap();
        sleep(seconds(30)).await;
        let view = cluster.status(job).await.unwrap();
        assert_eq!((view.admitted, view.error), (false, None));
        assert!(view.waiting_for.unwrap().contains("the archive does not answer"));
        archive::set_fault(None);
        assert_finishes(&cluster, job).await;
    };
    (0..4).for_each(|seed| simulate(seed, test()).assert_clean());
}

#[test]
fn a_deletion_gives_up_in_time_while_the_archive_hangs() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        let job = archived_job(&cluster, JobPlan::default(), true).await;
        archive::set_fault(Some(ArchiveFault::Hangs));
        tokio::select! {
            biased;
            outcome = cluster.delete_unless_needed(job) => {
                assert!(outcome.unwrap_err().message.contains("only copy"));
            }
            () = sleep(seconds(30)) => panic!("the deletion has not ended"),
        }
        assert_eq!(query(&cluster, job).await, Ok(3));
    });
}

#[test]
fn a_job_is_held_until_the_last_of_its_holds_has_ended() {
    for has_election in [false, true] {
        let test = async move {
            let cluster = start_with_archive(NodePlan::large(3)).await;
            let job = archived_job(&cluster, JobPlan::default(), true).await;
            let first = cluster.client.hold(job).await.unwrap();
            let second = cluster.client.hold(job).await.unwrap();
            cluster.expire_jobs().await.unwrap();
            if has_election {
                let leader = cluster.leader().await;
                cluster.crash(leader);
                cluster.boot(leader);
            }
            cluster.client.release(first).await.unwrap();
            sleep(HoldJob::TIME + seconds(60)).await;
            assert!(records(job).is_some());
            cluster.client.release(second).await.unwrap();
            sleep(seconds(30)).await;
            assert!(records(job).is_none());
        };
        simulate(0, test).assert_clean();
    }
}

#[test]
fn a_job_that_is_submitted_with_a_hold_does_not_expire_before_its_submitter_hears_of_it() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        cluster.expire_jobs().await.unwrap();
        let plan = JobPlan::default().prepare();
        let data = rotamax_client::Data::InPlace(cluster.share(&plan));
        let mut submission =
            std::pin::pin!(cluster.client.submit_and_hold(&plan.submission, &data, &|_| {}));
        while records(1).is_none() {
            tokio::select! {
                biased;
                _ = &mut submission => panic!("the submission ended before it was recorded"),
                () = sleep(Duration::from_micros(10)) => {}
            }
        }
        // The submitter is paused, since nothing polls it, and the reply is lost.
        let deaf = network::cut(&[network::CLIENTS], &cluster.nodes());
        eventually("it is archived", async || is_archived(1)).await;
        sleep(seconds(20)).await;
        drop(deaf);
        let (job, hold) = submission.await.unwrap();
        assert_finishes(&cluster, job).await;
        rotamax_sim::give_up(job);
        cluster.client.release(hold).await.unwrap();
        sleep(seconds(30)).await;
        assert!(records(job).is_none());
    });
}

/// An archived job on seven nodes, whose shared files have since been removed.
async fn job_without_its_files() -> (Cluster, JobId) {
    let cluster = start_with_archive(NodePlan::large(7)).await;
    let plan = JobPlan::default().prepare();
    let source = cluster.share(&plan);
    let job = cluster.submit_with(&plan, Some(source.clone()), None).await.unwrap();
    eventually("it is archived", async || is_archived(job)).await;
    cluster.settle().await;
    std::fs::remove_dir_all(&source.paths()[0]).unwrap();
    (cluster, job)
}

#[test]
fn rows_whose_files_have_gone_outlast_the_cache() {
    on_many_seeds(|| async {
        let (cluster, job) = job_without_its_files().await;
        destroy_a_class_block(job);
        cluster.settle().await;
        assert_eq!(dropped(job), Some(Dropped::Model));
    });
}

#[test]
fn rows_that_have_outlasted_the_cache_are_given_up_once_part_of_them_is_lost() {
    on_many_seeds(|| async {
        let (cluster, job) = job_without_its_files().await;
        destroy_a_class_block(job);
        cluster.settle().await;
        let block = records(job).unwrap().data.unwrap().example_blocks[0];
        for node in stop_holders(&cluster, block.digest) {
            crate::drains::take_away(&cluster, node);
            cluster.boot(node);
        }
        eventually("they are given up", async || dropped(job) == Some(Dropped::ModelAndData)).await;
        cluster.settle().await;
    });
}

#[test]
fn the_last_holder_of_rows_whose_files_have_gone_is_not_forgotten() {
    on_many_seeds(|| async {
        let (cluster, job) = job_without_its_files().await;
        let block = records(job).unwrap().data.unwrap().example_blocks[0];
        let away = stop_holders(&cluster, block.digest);
        sleep(seconds(20)).await;
        for node in away {
            let refusal = forget(&cluster, node, false).await.unwrap_err();
            assert!(refusal.message.contains("the stored rows"), "{refusal}");
        }
    });
}

#[test]
fn a_job_on_stored_data_drops_the_rows_that_their_files_still_have() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        let first = archived_job(&cluster, JobPlan::default(), true).await;
        let plan = JobPlan { seed: 9, ..JobPlan::default() }.prepare();
        let job = cluster.submit_with(&plan, Some(Source::SameAs(first)), None).await.unwrap();
        eventually("it is archived", async || is_archived(job)).await;
        destroy_a_class_block(job);
        cluster.settle().await;
        assert_eq!(dropped(job), Some(Dropped::ModelAndData));
    });
}
