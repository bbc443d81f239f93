//! The archive's faults, and the nodes' copies of archived models as a cache.

use rotamax_base::ErrorKind;
use rotamax_sim::archive::{self, ArchiveFault};
use rotamax_wire::{AdminChange, JobState, KeepJob, Source, record::Dropped};

use crate::{
    archived_last_copies::stop_holders,
    capacity::{least_nodes, with_disks},
    *,
};

pub fn dropped(job: JobId) -> Option<Dropped> {
    records(job).unwrap().progress.dropped
}

pub fn is_archived(job: JobId) -> bool {
    records(job).unwrap().progress.archive_address.is_some()
}

pub fn destroy_a_class_block(job: JobId) {
    damage_every_copy(records(job).unwrap().blocks(counter(job)).next().unwrap().object.digest);
}

pub async fn archived_job(cluster: &Cluster, plan: JobPlan, is_shared: bool) -> JobId {
    let plan = plan.prepare();
    let source = is_shared.then(|| cluster.share(&plan));
    let job = cluster.submit_with(&plan, source, None).await.unwrap();
    assert_finishes(cluster, job).await;
    eventually("it is archived", async || is_archived(job)).await;
    job
}

pub async fn start_with_archive(nodes: Vec<NodePlan>) -> Cluster {
    let cluster = Cluster::start(nodes).await;
    cluster.set_archive().await.unwrap();
    cluster
}

#[test]
fn a_model_is_rebuilt_while_the_archive_fails_and_is_archived_once_that_works() {
    use ArchiveFault::{Hangs, LosesReplies, Refuses};
    for (seed, fault) in (0..).zip([Refuses, Hangs, LosesReplies]) {
        let test = async move {
            let cluster = start_with_archive(NodePlan::large(3)).await;
            archive::set_fault(Some(fault));
            let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
            assert_finishes(&cluster, job).await;
            destroy_a_class_block(job);
            cluster.settle().await;
            assert!(cluster.status(job).await.unwrap().waiting_for.unwrap().contains("archive"));
            assert_eq!((dropped(job), query(&cluster, job).await), (None, Ok(3)));
            archive::set_fault(None);
            sleep(seconds(if fault == Hangs { 620 } else { 20 })).await;
            assert!(is_archived(job));
        };
        simulate(seed, test).assert_clean();
    }
}

#[test]
fn nothing_is_dropped_until_the_model_has_been_seen_in_the_archive_again() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        let job = archived_job(&cluster, JobPlan::default(), true).await;
        archive::set_fault(Some(ArchiveFault::Refuses));
        destroy_a_class_block(job);
        cluster.settle().await;
        assert_eq!((dropped(job), query(&cluster, job).await), (None, Ok(3)));
        assert!(cluster.status(job).await.unwrap().archive_error.is_some());

        archive::set_fault(None);
        sleep(seconds(20)).await;
        archive::remove_models();
        destroy_a_class_block(job);
        // The checker requires that the archive has the model again by then.
        cluster.settle().await;
        assert_eq!(dropped(job), Some(Dropped::ModelAndData));
    });
}

#[test]
fn losing_an_archived_models_copies_is_no_loss_and_its_uploaded_data_stays() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        let job = archived_job(&cluster, JobPlan::default(), false).await;
        destroy_a_class_block(job);
        cluster.settle().await;
        cluster.nodes().into_iter().for_each(|node| cluster.lose_power(node));
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        let view = cluster.status(job).await.unwrap();
        assert_eq!((view.state, view.error, view.waiting_for), (JobState::Done, None, None));
        assert_eq!(dropped(job), Some(Dropped::Model));
        let error = query(&cluster, job).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::NotFound);
        assert!(error.message.contains(&view.archive_address.unwrap()), "{error}");

        let again = JobPlan { seed: 9, ..JobPlan::default() }.prepare();
        let again = cluster.submit_with(&again, Some(Source::SameAs(job)), None).await.unwrap();
        assert_finishes(&cluster, again).await;
    });
}

#[test]
fn disks_that_admit_only_one_job_take_any_number_in_turn() {
    let test = || async {
        let plan = |seed| JobPlan { seed, ..JobPlan::default() };
        let needs = &plan(99).prepare().needs;
        let nodes = least_nodes(needs, with_disks(3, 0), |node| node.disk_bytes += 100);
        // Data that the nodes read themselves is cut otherwise, and needs a little more.
        let roomier = |it: NodePlan| NodePlan { disk_bytes: it.disk_bytes * 9 / 8, ..it };
        let cluster = start_with_archive(nodes.into_iter().map(roomier).collect()).await;
        for seed in 0..12 {
            archived_job(&cluster, plan(seed), true).await;
        }
        assert_eq!(dropped(1), Some(Dropped::ModelAndData));
        cluster.settle().await;
    };
    (0..4).for_each(|seed| simulate(seed, test()).assert_clean());
}

#[test]
fn the_oldest_caches_go_unless_their_jobs_are_kept_or_have_other_epochs() {
    let test = async {
        let cluster = start_with_archive(NodePlan::large(2)).await;
        for seed in 1..=260 {
            let plan = JobPlan { seed, epochs: 1, keep_epochs: seed == 2, ..JobPlan::default() };
            let job = archived_job(&cluster, plan, true).await;
            cluster.client.ask(KeepJob { job, kept: job == 1 }).await.unwrap();
        }
        sleep(seconds(5)).await;
        let gone = Vec::from_iter((1..=260).filter(|&job| dropped(job).is_some()));
        assert!((8..200).contains(&gone.len()), "{gone:?}");
        assert_eq!(gone, Vec::from_iter((3..).take(gone.len())));
    };
    simulate(0, test).assert_clean();
}

#[test]
fn a_job_that_is_kept_after_its_cache_was_dropped_does_not_expire_and_says_where_its_model_is() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        for seed in [1, 2] {
            let job = archived_job(&cluster, JobPlan { seed, ..JobPlan::default() }, true).await;
            assert!(!cluster.status(job).await.unwrap().only_in_archive);
            destroy_a_class_block(job);
        }
        cluster.settle().await;
        let view = cluster.client.keep(1, true).await.unwrap();
        assert!(view.kept && view.only_in_archive && view.archive_address.is_some());
        // This only tells the checker that the job may go.
        cluster.cancel(2).await.unwrap();
        cluster.client.change(AdminChange::SetExpiry(Some(60))).await.unwrap();
        eventually("the other job expires", async || records(2).is_none()).await;
        assert!(cluster.status(1).await.unwrap().kept);
    });
}

#[test]
fn a_broken_cache_is_rebuilt_if_the_look_at_the_archive_hangs() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        let job = archived_job(&cluster, JobPlan::default(), true).await;
        archive::set_fault(Some(ArchiveFault::Hangs));
        destroy_a_class_block(job);
        cluster.settle().await;
        assert_eq!((dropped(job), query(&cluster, job).await), (None, Ok(3)));
    });
}

#[test]
fn a_broken_cache_is_rebuilt_while_the_only_witness_hangs_in_another_jobs_task() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(2)).await;
        let job = archived_job(&cluster, JobPlan::default(), true).await;
        archive::set_fault(Some(ArchiveFault::Hangs));
        let other = JobPlan { seed: 9, ..JobPlan::default() }.prepare();
        let other = cluster.submit(&other).await.unwrap();
        assert_finishes(&cluster, other).await;
        sleep(seconds(5)).await;
        // Only the other job's task hangs, and it takes one of the two machines.
        archive::set_fault(None);
        destroy_a_class_block(job);
        cluster.settle().await;
        assert!(!is_archived(other));
        assert_eq!((dropped(job), query(&cluster, job).await), (None, Ok(3)));
    });
}

#[test]
fn a_model_whose_holders_are_down_is_moved_from_the_former_archive() {
    on_many_seeds(|| async {
        let cluster = start_with_archive(NodePlan::large(7)).await;
        let job = archived_job(&cluster, JobPlan::default(), false).await;
        let address = records(job).unwrap().progress.archive_address.unwrap();
        let model = archive::model_at(&address);
        let block = records(job).unwrap().data.unwrap().catalogue[0];
        let _away = stop_holders(&cluster, block.digest);
        sleep(seconds(10)).await;
        cluster.set_archive_at("/next").await.unwrap();
        let moved = address.replacen("/archive", "/next", 1);
        eventually("it is moved", async || archive::model_at(&moved) == model).await;
    });
}

#[test]
fn a_former_archive_stays_on_record_until_the_new_one_has_every_model_whatever_fails() {
    use ArchiveFault::{Hangs, LosesReplies, OnlyOn, Refuses, TakesNothing};
    let test = |fault: ArchiveFault, is_moved_twice: bool| async move {
        let cluster = start_with_archive(NodePlan::large(3)).await;
        let mut models = Vec::new();
        for seed in 1..=4 {
            let job = archived_job(&cluster, JobPlan { seed, ..JobPlan::default() }, true).await;
            let address = records(job).unwrap().progress.archive_address.unwrap();
            models.push((address.replacen("/archive", "/last", 1), archive::model_at(&address)));
        }
        cluster.delete_unless_needed(1).await.unwrap();
        cluster.delete_unless_needed(2).await.unwrap();
        archive::set_fault(Some(fault));
        if is_moved_twice {
            cluster.set_archive_at("/next").await.unwrap();
        }
        cluster.set_archive_at("/last").await.unwrap();
        // This job goes before it has moved its own model.
        cluster.delete(3).await.unwrap();
        sleep(seconds(20)).await;
        let leader = cluster.leader().await;
        cluster.crash(leader);
        sleep(seconds(10)).await;
        cluster.boot(leader);
        let former = async || cluster.client.users().await.unwrap().1.former_archives;
        assert_eq!(former().await[0].address, "/archive");
        archive::set_fault(None);
        sleep(seconds(if fault == Hangs { 620 } else { 0 })).await;
        eventually("the move ends", async || former().await.is_empty()).await;
        assert!(models.iter().all(|(address, model)| archive::model_at(address) == *model));
        cluster.settle().await;
    };
    for seed in 0..20 {
        let fault = [Refuses, Hangs, LosesReplies, TakesNothing, OnlyOn(0)][seed as usize % 5];
        simulate(seed, test(fault, seed % 2 == 1)).assert_clean();
    }
}
