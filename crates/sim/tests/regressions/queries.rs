//! Large batches of queries, which the nodes relay to each other, and models that move while they are queried.

use futures::future::Either;
use rotamax_client::Model;
use rotamax_sim::network;

use crate::*;

const AWAY: Duration = Duration::from_secs(15);
const NODES: usize = 12;
/// So many copies of the job's queries fill a batch.
const COPIES: usize = 2000;

/// Opens an early epoch of a long job, whose blocks are on the nodes that made them.
async fn spread_model() -> (Cluster, JobId, Model) {
    let plan = JobPlan {
        rows: 600,
        classes: 90,
        epochs: 400,
        replicas_per_slice: Some(12),
        ..JobPlan::default()
    };
    let (cluster, job) = start_job(NodePlan::large(NODES), plan).await;
    first_commit(job).await;
    let model = cluster.client.model(ModelName { job, epoch: None }).await.unwrap();
    (cluster, job, model)
}

#[test]
fn a_large_batch_crosses_the_clients_link_once() {
    let test = || async {
        let (cluster, job, model) = spread_model().await;
        let before = network::sent_by(network::CLIENTS);
        let bytes = cluster.query_in_bulk(job, &model, COPIES).await.unwrap();
        let sent = network::sent_by(network::CLIENTS) - before;
        assert!((bytes..bytes * 3 / 2).contains(&sent), "{sent} bytes for rows of {bytes}");
    };
    (0..2).for_each(|seed| simulate(seed, test()).assert_clean());
}

#[test]
fn a_relayed_batch_is_answered_whichever_node_fails_during_it() {
    for node in 0..NODES {
        let test = async move {
            let (cluster, job, model) = spread_model().await;
            let fail = async {
                sleep(Duration::from_millis(7 * (node as u64 % 5))).await;
                match node % 3 {
                    0 => {
                        cluster.crash(node);
                        sleep(AWAY).await;
                    }
                    1 => cluster.pause(node, sleep(AWAY)).await,
                    _ => {
                        let _cut = network::cut(&[node], &cluster.others(&[node]));
                        sleep(AWAY).await;
                    }
                }
            };
            let answer = pin!(cluster.query_in_bulk(job, &model, COPIES));
            let Either::Left((answer, _)) = select(answer, pin!(fail)).await else {
                panic!("the batch is not answered while the node is away")
            };
            answer.unwrap();
        };
        simulate(node as u64, test).assert_clean();
    }
}

#[test]
fn batches_are_answered_while_a_finished_model_is_gathered() {
    let test = || async {
        let plan =
            JobPlan { rows: 600, classes: 90, replicas_per_slice: Some(12), ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(NODES), plan).await;
        as_soon_as("the job is done", async || counter(job) == 3).await;
        let model = cluster.client.model(ModelName { job, epoch: None }).await.unwrap();
        for _ in 0..8 {
            cluster.query_in_bulk(job, &model, COPIES).await.unwrap();
            sleep(Duration::from_millis(300)).await;
        }
    };
    (0..3).for_each(|seed| simulate(seed, test()).assert_clean());
}
