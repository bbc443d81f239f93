//! Clients whose link is slow, or whose requests meet one outage after another.

use rotamax_model::Query;
use rotamax_sim::network;
use rotamax_wire::{JobState, JobView, Until};

use crate::*;

/// About 1 Mbit/s.
const BYTES_PER_SECOND: u64 = 128 << 10;

/// Returns a job whose upload and whose model each take several seconds on the slow link.
fn large_job() -> JobPlan {
    let plan = JobPlan { rows: 30_000, parts: 24, classes: 400, ..JobPlan::default() };
    JobPlan { own_features: 2, block_width: 32, epochs: 1, exact: true, ..plan }
}

#[test]
fn a_slow_link_carries_an_upload_a_query_and_a_download() {
    let regression_test = async {
        let roomy = |plan| NodePlan { slice_budget: 64 << 20, ..plan };
        let cluster = Cluster::start(NodePlan::large(6).into_iter().map(roomy).collect()).await;
        let (job, began) = (large_job().prepare(), now());
        let job = cluster.over_slow_link(BYTES_PER_SECOND).submit(&job).await.unwrap();
        assert!(now() - began > seconds(10), "the upload took only {:?}", now() - began);
        assert_finishes(&cluster, job).await;

        let name = ModelName { job, epoch: None };
        let row = |row: u32| Query {
            class: None,
            nonzeros: (0..40).map(|it| (it + row % 9, 0.5)).collect(),
        };
        let queries = Vec::from_iter((0..3000).map(row));
        let expected = cluster.client.model(name).await.unwrap().score(&queries, 1).await.unwrap();
        let model = cluster.over_slow_link(BYTES_PER_SECOND).client.model(name).await.unwrap();
        let began = now();
        assert!(model.score(&queries, 1).await.unwrap() == expected);
        // Each of the six nodes is sent 600 KB. Hedging would send several times as much.
        assert!((20..60).contains(&(now() - began).as_secs()), "it took {:?}", now() - began);

        let model = cluster.over_slow_link(BYTES_PER_SECOND / 4).client.model(name).await.unwrap();
        let began = now();
        model.each_block(&mut |_| Ok(())).await.unwrap();
        assert!(now() - began > seconds(10), "the download took only {:?}", now() - began);
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_paused_node_is_still_passed_over_on_a_slow_link() {
    let regression_test = async {
        let (cluster, job) = finished_job(4).await;
        let slow = cluster.over_slow_link(BYTES_PER_SECOND);
        let model = slow.client.model(ModelName { job, epoch: None }).await.unwrap();
        let query = Query { class: None, nonzeros: (0..40).map(|it| (it, 0.5)).collect() };
        let queries = vec![query; 1500];
        let began = now();
        let expected = model.score(&queries, 1).await.unwrap();
        let usual = now() - began;
        for node in cluster.others(&[cluster.leader().await]) {
            let meanwhile = async {
                let began = now();
                assert!(model.score(&queries, 1).await.unwrap() == expected);
                assert!(now() - began < usual + seconds(3), "it took {:?}", now() - began);
            };
            cluster.pause(node, meanwhile).await;
            cluster.settle().await;
            sleep(seconds(15)).await;
        }
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn the_requests_of_a_quick_command_share_one_time_limit() {
    let regression_test = async {
        let (cluster, job) = finished_job(3).await;
        let (client, began) = (cluster.client.clone().for_one_command(), now());
        let outage = || network::cut(&[network::CLIENTS], &cluster.nodes());
        let first = outage();
        let (listed, ()) = futures::join!(client.jobs(), async {
            sleep(seconds(15)).await;
            drop(first);
        });
        assert_eq!(listed.unwrap().len(), 1);
        let _second = outage();
        client.job(job).await.unwrap_err();
        assert!((20..30).contains(&(now() - began).as_secs()), "it took {:?}", now() - began);
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_wait_is_sent_a_long_history_only_once_and_for_as_long_as_that_takes() {
    let regression_test = async {
        let plan = JobPlan { rows: 20, classes: 2, parts: 1, epochs: 2000, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        let mut unfinished = Vec::new();
        let watch = |view: Result<&JobView, &_>| {
            let view = view.ok().filter(|it| it.state != JobState::Done);
            unfinished.extend(view.map(|it| it.epochs.len()));
        };
        let view = cluster.client.wait(job, Until::Ended, watch).await.unwrap();
        assert_eq!(view.epochs.len(), 2000);

        let (slow, began) = (cluster.over_slow_link(BYTES_PER_SECOND / 4), now());
        let watch = |view: Result<&_, &_>| assert!(view.is_ok(), "{view:?}");
        assert_eq!(slow.client.wait(job, Until::Ended, watch).await.unwrap().epochs.len(), 2000);
        assert!((5..9).contains(&(now() - began).as_secs()), "it took {:?}", now() - began);
        assert_eq!(unfinished.into_iter().max(), Some(1));
    };
    simulate(0, regression_test).assert_clean();
}
