//! Drains onto disks that have no room for all the caches of archived jobs.

use futures::future::join_all;
use rotamax_sim::archive::{self, ArchiveFault};
use rotamax_wire::Object;

use crate::{
    drains::{reclaim, take_away},
    *,
};

const CACHES: u64 = 16;

fn uploaded_data() -> Vec<Object> {
    records(1).unwrap().data.unwrap().objects().copied().collect()
}

fn dropped_caches() -> usize {
    (1..=1 + CACHES).filter(|&job| records(job).unwrap().progress.dropped.is_some()).count()
}

/// Returns a cluster in which job 1 has uploaded data, and all else is a cache. Each disk is two
/// thirds full, unless that leaves no room for this many copies of the uploaded data.
async fn full_of_caches(nodes: usize, spare_uploads: u64) -> Cluster {
    let cluster = Cluster::start(NodePlan::large(nodes)).await;
    cluster.set_archive().await.unwrap();
    for data_seed in 0..=CACHES {
        let rows = if data_seed == 0 { 1200 } else { 300 };
        let plan = JobPlan { data_seed, rows, epochs: 1, ..JobPlan::default() }.prepare();
        let source = (data_seed > 0).then(|| cluster.share(&plan));
        assert_finishes(&cluster, cluster.submit_with(&plan, source, None).await.unwrap()).await;
    }
    sleep(seconds(30)).await;
    let spare_bytes = spare_uploads * uploaded_data().iter().map(Object::file_bytes).sum::<u64>();
    for node in cluster.nodes() {
        let bytes = stored_bytes(node);
        cluster.restart_with_disk(node, bytes + spare_bytes.max(bytes / 2));
    }
    sleep(seconds(30)).await;
    assert_eq!(dropped_caches(), 0);
    cluster
}

fn assert_upload_has_two_copies() {
    let copies = uploaded_data().into_iter().map(|it| disk::saved_copies(it.digest).len());
    assert_eq!(copies.min(), Some(2));
}

fn on_a_few_seeds<F: Future<Output = ()> + 'static>(regression_test: fn() -> F) {
    (0..5).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

#[test]
fn caches_take_no_room_from_an_upload_although_none_can_be_dropped_within_the_notice() {
    on_a_few_seeds(|| async {
        let cluster = full_of_caches(8, 1).await;
        archive::set_fault(Some(ArchiveFault::Hangs));
        join_all((2..8).map(|node| cluster.give_notice(node, seconds(30)))).await;
        (2..8).for_each(|node| take_away(&cluster, node));
        assert_upload_has_two_copies();
    });
}

#[test]
fn caches_are_dropped_for_nodes_that_have_been_given_notice() {
    on_a_few_seeds(|| async {
        let cluster = full_of_caches(5, 0).await;
        reclaim(&cluster, &[2, 3, 4]).await;
        assert_upload_has_two_copies();
        cluster.settle().await;
    });
}

#[test]
fn an_admins_drain_counts_the_room_of_caches_as_free() {
    on_a_few_seeds(|| async {
        let cluster = full_of_caches(4, 0).await;
        cluster.drain(&[2, 3]).await.unwrap();
        (2..4).for_each(|node| take_away(&cluster, node));
        assert_upload_has_two_copies();
        cluster.settle().await;
        assert!((1..=CACHES as usize).contains(&dropped_caches()), "those that fit stay");
    });
}
