//! Faults aimed by hand. The checker watches every step of each test, so a test says only what is
//! particular to it.

mod capacity;
mod churn;
mod connections;
mod full_disks;
mod losses;
mod outages;
mod ownership;
mod recovery;
mod reports;
mod requests;
mod slice_replicas;
mod stalls;

use std::{collections::BTreeSet, time::Duration};

use rotamax_base::Digest;
use rotamax_client::ModelName;
use rotamax_sim::{Cluster, JobPlan, NodePlan, disk, now, records, simulate, sleep};
use rotamax_wire::{BlockRun, JobId};

/// A test must hold however its tasks happen to interleave, so it is told on several seeds.
fn tell<F: Future<Output = ()> + 'static>(regression_test: fn() -> F) {
    for seed in 0..20 {
        println!("seed {seed}");
        simulate(seed, regression_test()).assert_clean();
    }
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Nodes of which each can hold half of the default job's data.
fn small_nodes(count: usize) -> Vec<NodePlan> {
    nodes_for_slices(count, &JobPlan::default(), 2)
}

/// Nodes with the least memory in which `slices` of them can hold the job's data, and nearly one
/// example block more, since those are uneven.
fn nodes_for_slices(count: usize, plan: &JobPlan, slices: u32) -> Vec<NodePlan> {
    let job = plan.clone().prepare();
    let footprint = &job.needs.footprint;
    let blocks = footprint.example_blocks().div_ceil(slices);
    let bytes_of =
        |count| footprint.slice_bytes(BlockRun::new(0..count, footprint.example_blocks()));
    let slice_budget = footprint.least_overhead_bytes() + bytes_of(blocks) + bytes_of(1) * 7 / 8;
    NodePlan::large(count).into_iter().map(|plan| NodePlan { slice_budget, ..plan }).collect()
}

/// The nodes that hold the job's slices, in the order of the slices.
fn replicas(job: JobId) -> Vec<usize> {
    let mut seen = BTreeSet::new();
    records(job).unwrap().slices.concat().into_iter().filter(|&node| seen.insert(node)).collect()
}

async fn start_job(nodes: Vec<NodePlan>, plan: JobPlan) -> (Cluster, JobId) {
    let cluster = Cluster::start(nodes).await;
    let job = cluster.submit(&plan.prepare()).await.unwrap();
    (cluster, job)
}

async fn finished_job(nodes: usize) -> (Cluster, JobId) {
    let (cluster, job) = start_job(NodePlan::large(nodes), JobPlan::default()).await;
    cluster.come_to_rest().await;
    (cluster, job)
}

/// Looks every millisecond, for a test whose fault must not miss its moment. `eventually` looks
/// less and less often.
async fn as_soon_as(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = now();
    while !holds().await {
        assert!(now() - began < seconds(100), "never: {what}");
        sleep(Duration::from_millis(1)).await;
    }
}

fn counter(job: JobId) -> u32 {
    records(job).unwrap().progress.committed_epoch
}

async fn assert_finishes(cluster: &Cluster, job: JobId) {
    cluster.finish_jobs().await;
    let view = cluster.look(job).await.unwrap();
    assert_eq!((view.committed_epoch, view.error), (view.planned_epochs, None));
}

async fn query(cluster: &Cluster, job: JobId) -> rotamax_base::Result<u32> {
    cluster.query(ModelName { job, epoch: None }, Duration::ZERO).await
}

fn damage_every_copy(digest: Digest) {
    disk::saved_copies(digest).iter().for_each(|copy| disk::flip_bit(copy.node, digest));
}
