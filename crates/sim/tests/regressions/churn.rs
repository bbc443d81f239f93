//! Ingest on a large cluster, in which some node is nearly always away and some link is broken.

use std::pin::pin;

use futures::{
    StreamExt,
    future::{Either, select},
    stream,
};
use rotamax_kernel::mix;
use rotamax_sim::{Values, network, now, sleep};

use crate::*;

const NODES: usize = 160;
/// With no faults, ingest takes about ten seconds on this cluster.
const LIMIT: Duration = Duration::from_secs(60);

/// Every second, kills a node for half a second or pauses one for two to four seconds. It spares
/// the leader, because a new leader begins ingest again.
async fn churn(cluster: &Cluster, seed: u64) {
    let victims = &cluster.others(&[cluster.leader().await]);
    let inject = |turn: u64| async move {
        sleep(seconds(turn)).await;
        let bits = mix(seed << 32 | turn);
        let node = victims[(bits >> 8) as usize % victims.len()];
        if turn.is_multiple_of(2) {
            cluster.crash(node);
            sleep(Duration::from_millis(500)).await;
            cluster.boot(node);
        } else {
            cluster.pause(node, sleep(seconds(2 + bits % 3))).await;
        }
    };
    stream::iter(0..300).for_each_concurrent(None, inject).await
}

/// Each step that assembles example blocks reads from every node that parsed. Ingest once hardly
/// ever ended here, because one absent node made all of those steps fail.
#[test]
fn a_job_is_ingested_and_trains_while_a_node_fails_every_second() {
    for seed in 0..5 {
        let regression_test = async move {
            let slow = |plan| NodePlan { longest_work: Duration::from_millis(300), ..plan };
            let nodes = NodePlan::large(NODES).into_iter().map(slow).collect();
            let plan = JobPlan { rows: 640, parts: 160, epochs: 1, ..JobPlan::default() };
            let (cluster, job) = start_job(nodes, plan).await;
            let has_started = async || records(job).unwrap().progress.started;
            eventually("the job is admitted", has_started).await;

            let began = now();
            let work = async {
                while records(job).unwrap().data.is_none() {
                    assert!(now() - began < LIMIT, "seed {seed}: ingest has not ended");
                    sleep(Duration::from_millis(100)).await;
                }
                println!("seed {seed}: ingested in {:?}", now() - began);
                eventually("an epoch is committed", async || counter(job) > 0).await;
            };
            let (work, churn) = (pin!(work), pin!(churn(&cluster, seed)));
            let has_trained = matches!(select(work, churn).await, Either::Left(_));
            assert!(has_trained, "seed {seed}: the faults ended before the job trained");
        };
        simulate(seed, regression_test).assert_clean();
    }
}

/// Submits raw text to a large cluster whose tasks take a while.
async fn start_text_job() -> (Cluster, JobId) {
    let slow = |plan| NodePlan { longest_work: Duration::from_millis(300), ..plan };
    let nodes = NodePlan::large(NODES).into_iter().map(slow).collect();
    let plan =
        JobPlan { values: Values::Pairs, rows: 640, parts: 160, epochs: 1, ..JobPlan::default() };
    start_job(nodes, plan).await
}

async fn assert_is_ingested_within(job: JobId, limit: Duration) {
    let began = now();
    while records(job).unwrap().data.is_none() {
        assert!(now() - began < limit, "ingest has not ended");
        sleep(Duration::from_millis(100)).await;
    }
    println!("ingested in {:?}", now() - began);
}

/// The faults begin before the text is parsed, so they also hit the counting of its terms.
#[test]
fn text_is_counted_and_ingested_while_a_node_fails_every_second() {
    for seed in 0..3 {
        let regression_test = async move {
            let (cluster, job) = start_text_job().await;
            let work = pin!(assert_is_ingested_within(job, LIMIT));
            let has_ended =
                matches!(select(work, pin!(churn(&cluster, seed))).await, Either::Left(_));
            assert!(has_ended);
        };
        simulate(seed, regression_test).assert_clean();
    }
}

/// Nearly every node reads from every other, so a few broken links must not each cost a long wait.
#[test]
fn ingest_works_round_nodes_that_half_of_the_others_cannot_reach() {
    for seed in 0..3 {
        let regression_test = async move {
            let (cluster, job) = start_text_job().await;
            let nodes = cluster.others(&[cluster.leader().await]);
            let _cut = network::cut(&nodes[..3], &nodes[NODES / 2..]);
            assert_is_ingested_within(job, 2 * LIMIT).await;
        };
        simulate(seed, regression_test).assert_clean();
    }
}
