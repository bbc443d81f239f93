//! Regression tests, each of which injects chosen faults at chosen points.
//!
//! The checker watches every step of every test, so a test asserts only what is particular to it. A
//! test should reach its situation by construction, and should assert that it did, because any
//! change to the leader or the worker changes the order of events in a seed.

mod absences;
mod archived_last_copies;
mod archives;
mod backups;
mod capacity;
mod churn;
mod clocks;
mod connections;
mod copysets;
mod counting;
mod crowds;
mod cuts;
mod damaged_inputs;
mod damaged_records;
mod distances;
mod drains;
mod drains_and_caches;
mod fencing;
mod full_disks;
mod ingest;
mod last_copies;
mod links;
mod losses;
mod outages;
mod ownership;
mod paging;
mod queries;
mod queue;
mod read_errors;
mod record_log;
mod recovery;
mod refused_writes;
mod reports;
mod requests;
mod rotation;
mod scoring;
mod shuffle;
mod slice_replicas;
mod slow_links;
mod slow_nodes;
mod small_disks;
mod stalls;

use std::{collections::BTreeSet, pin::pin, time::Duration};

use futures::future::select;
use rotamax_base::Digest;
use rotamax_client::ModelName;
use rotamax_sim::{
    Cluster, JobPlan, NodePlan, Trigger, disk, eventually, now, records, simulate, sleep,
};
use rotamax_wire::{BlockRun, JobId};

/// Runs a test on 20 seeds, because it must hold however its tasks happen to interleave.
fn on_many_seeds<F: Future<Output = ()> + 'static>(regression_test: fn() -> F) {
    for seed in 0..20 {
        println!("seed {seed}");
        simulate(seed, regression_test()).assert_clean();
    }
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Returns nodes that can each hold half of the default job's data.
fn small_nodes(count: usize) -> Vec<NodePlan> {
    nodes_for_slices(count, &JobPlan::default(), 2)
}

/// Returns nodes with the least memory in which `slices` of them can hold the job's data. Each has
/// nearly one example block more, because example blocks differ in size.
fn nodes_for_slices(count: usize, plan: &JobPlan, slices: u32) -> Vec<NodePlan> {
    let job = plan.clone().prepare();
    let footprint = &job.needs.footprint;
    let blocks = footprint.example_blocks().div_ceil(slices);
    let bytes_of =
        |count| footprint.slice_bytes(BlockRun::new(0..count, footprint.example_blocks()));
    let slice_budget = footprint.least_overhead_bytes() + bytes_of(blocks) + bytes_of(1) * 7 / 8;
    NodePlan::large(count).into_iter().map(|plan| NodePlan { slice_budget, ..plan }).collect()
}

/// Returns the nodes that hold the job's slices, in the order of the slices.
fn replicas(job: JobId) -> Vec<usize> {
    let mut seen = BTreeSet::new();
    records(job).unwrap().slices.concat().into_iter().filter(|&node| seen.insert(node)).collect()
}

/// Starts a cluster in which this node leads.
async fn start_led_by(leader: usize, nodes: Vec<NodePlan>) -> Cluster {
    let cluster = Cluster::start(nodes).await;
    let others = cluster.others(&[leader]);
    others.iter().for_each(|&node| cluster.crash(node));
    eventually("the chosen node leads", async || cluster.leader().await == leader).await;
    others.iter().for_each(|&node| cluster.boot(node));
    sleep(seconds(5)).await;
    cluster
}

async fn start_job(nodes: Vec<NodePlan>, plan: JobPlan) -> (Cluster, JobId) {
    let cluster = Cluster::start(nodes).await;
    let job = cluster.submit(&plan.prepare()).await.unwrap();
    (cluster, job)
}

async fn finished_job(nodes: usize) -> (Cluster, JobId) {
    let (cluster, job) = start_job(NodePlan::large(nodes), JobPlan::default()).await;
    cluster.settle().await;
    (cluster, job)
}

/// Waits until `holds` returns true, and asks it every millisecond. `eventually` asks less
/// and less often, so it can miss a state that is soon over.
async fn as_soon_as(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = now();
    while !holds().await {
        assert!(now() - began < seconds(100), "never: {what}");
        sleep(Duration::from_millis(1)).await;
    }
}

/// Waits for [`Trigger::AfterCommit`], and panics if the job is refused, fails or hangs before it.
async fn first_commit(job: JobId) {
    let failure = || records(job).unwrap().progress.failure;
    let has_failed = pin!(eventually("the job commits an epoch", async || failure().is_some()));
    select(pin!(Trigger::AfterCommit.wait()), has_failed).await;
    assert_eq!(failure(), None);
}

fn counter(job: JobId) -> u32 {
    records(job).unwrap().progress.committed_epoch
}

async fn assert_finishes(cluster: &Cluster, job: JobId) {
    cluster.finish_jobs().await;
    let view = cluster.status(job).await.unwrap();
    assert_eq!((view.committed_epoch, view.error), (view.planned_epochs, None));
}

async fn query(cluster: &Cluster, job: JobId) -> rotamax_base::Result<u32> {
    cluster.query(ModelName { job, epoch: None }, Duration::ZERO).await
}

/// The disk that a node's copies take.
fn stored_bytes(node: usize) -> u64 {
    let copies = disk::all_copies().into_iter().filter(|(holder, _)| *holder == node);
    copies.map(|(_, copy)| copy.object.file_bytes()).sum()
}

fn damage_every_copy(digest: Digest) {
    disk::saved_copies(digest).iter().for_each(|copy| disk::flip_bit(copy.node, digest));
}

async fn forget(cluster: &Cluster, node: usize, force: bool) -> rotamax_base::Result<()> {
    cluster.client.forget(format!("node{node}").into(), force).await
}
