//! Jobs that read part of their slices from disk, because the nodes that are left cannot hold them.

use rotamax_sim::{Values, count_of};

use crate::*;

/// Its rows are long, so that their normalizers, which stay in memory, are a small part of its data.
fn plan(epochs: u32) -> JobPlan {
    JobPlan { values: Values::Table, rows: 3600, epochs, ..JobPlan::default() }
}

/// Starts the job on three nodes that just hold it, and kills one of them after its first commit.
async fn lose_a_third(epochs: u32) -> (Cluster, JobId) {
    let cluster = start_led_by(0, nodes_for_slices(3, &plan(1), 3)).await;
    let job = cluster.submit(&plan(epochs).prepare()).await.unwrap();
    first_commit(job).await;
    cluster.crash(2);
    (cluster, job)
}

async fn commit_by_paging(job: JobId) {
    let epoch = counter(job) + 2;
    eventually("it commits on the nodes that are left", async || counter(job) >= epoch).await;
    assert!(count_of("recovered: slices paged") > 0);
}

fn on_a_few_seeds<F: Future<Output = ()> + 'static>(regression_test: fn() -> F) {
    (0..6).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

#[test]
fn a_job_finishes_on_two_thirds_of_the_memory_that_it_needs() {
    on_a_few_seeds(|| async {
        let (cluster, job) = lose_a_third(5).await;
        commit_by_paging(job).await;
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_paged_job_outlasts_its_leader_and_goes_back_into_memory_when_the_node_returns() {
    on_a_few_seeds(|| async {
        let (cluster, job) = lose_a_third(40).await;
        commit_by_paging(job).await;
        cluster.crash(0);
        cluster.boot(0);
        commit_by_paging(job).await;
        let copies = || disk::all_copies().into_iter().filter(|it| is_scratch(&it.1)).count();
        assert!(copies() > 0, "nothing was spooled");
        cluster.boot(2);
        let is_cut_again = async || {
            let slices = records(job).unwrap().slices;
            slices.len() >= 3 && replicas(job).len() == 3
        };
        as_soon_as("the data is cut for three nodes", is_cut_again).await;
        assert_finishes(&cluster, job).await;
        eventually("its spools are gone", async || copies() == 0).await;
    });
}

#[test]
fn damaged_spools_are_indexed_again_from_the_stored_copies() {
    on_a_few_seeds(|| async {
        let (cluster, job) = lose_a_third(8).await;
        commit_by_paging(job).await;
        let spooled = Vec::from_iter(disk::all_copies().into_iter().filter(|it| is_scratch(&it.1)));
        assert!(!spooled.is_empty());
        spooled.iter().for_each(|(node, copy)| disk::flip_bit(*node, copy.object.digest));
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_node_that_is_only_restarted_causes_no_paging() {
    on_a_few_seeds(|| async {
        let (cluster, job) = lose_a_third(3).await;
        sleep(seconds(1)).await;
        cluster.boot(2);
        assert_finishes(&cluster, job).await;
        assert_eq!(count_of("recovered: slices paged"), 0);
    });
}

fn is_scratch(copy: &rotamax_wire::StoredCopy) -> bool {
    copy.durability == rotamax_wire::Durability::Scratch
}
