//! Slow links of clients and of nodes, and requests that meet one outage after another.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, future::join_all};
use rotamax_model::Query;
use rotamax_sim::network;
use rotamax_wire::{GetModel, JobState, JobView, Until};

use crate::*;

/// About 1 Mbit/s.
const BYTES_PER_SECOND: u64 = 128 << 10;

/// Returns a job whose upload and whose model each take several seconds on the slow link.
fn large_job() -> JobPlan {
    let plan = JobPlan { rows: 30_000, parts: 24, classes: 400, ..JobPlan::default() };
    JobPlan { own_features: 2, block_width: 32, epochs: 1, exact: true, ..plan }
}

/// Returns the fewest and the most nodes that can get a share of a query if none fails. The leader
/// lists each block's two nodes in either order. A node without a share can lose a block only to another
/// without one, so it gets a share if it has more blocks than partners.
async fn nodes_with_a_share(cluster: &Cluster, job: JobId) -> (u64, u64) {
    let view = cluster.client.ask(GetModel { job, epoch: None }).await.unwrap();
    let mut partners: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for block in &view.blocks {
        let [first, second] = &block.storage_nodes[..] else { panic!("a block has two copies") };
        partners.entry(&first.name).or_default().push(&second.name);
        partners.entry(&second.name).or_default().push(&first.name);
    }
    let is_sure = |partners: &&Vec<_>| partners.len() > BTreeSet::from_iter(*partners).len();
    (partners.values().filter(is_sure).count() as u64, partners.len() as u64)
}

#[test]
fn a_slow_link_carries_an_upload_a_query_and_a_download() {
    let regression_test = || async {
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
            allowed: None,
        };
        let queries = Vec::from_iter((0..3000).map(row));
        let expected = cluster.client.model(name).await.unwrap().score(&queries, 1).await.unwrap();
        let model = cluster.over_slow_link(BYTES_PER_SECOND).client.model(name).await.unwrap();
        let ((fewest, most), began) = (nodes_with_a_share(&cluster, job).await, now());
        assert!(model.score(&queries, 1).await.unwrap() == expected);
        // The 600 KB that a node is sent, and its answer, take 5.5 s. A hedge would send them again.
        let took = now() - began;
        assert!(
            (5 * fewest.max(1)..6 * most).contains(&took.as_secs()),
            "{fewest} to {most} nodes took {took:?}"
        );

        let model = cluster.over_slow_link(BYTES_PER_SECOND / 4).client.model(name).await.unwrap();
        let began = now();
        model.spool_blocks(&std::env::temp_dir()).await.unwrap();
        assert!(now() - began > seconds(10), "the download took only {:?}", now() - began);
    };
    (0..3).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

#[test]
fn a_paused_node_is_still_passed_over_on_a_slow_link() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        let slow = cluster.over_slow_link(BYTES_PER_SECOND);
        let model = slow.client.model(ModelName { job, epoch: None }).await.unwrap();
        let query =
            Query { class: None, nonzeros: (0..40).map(|it| (it, 0.5)).collect(), allowed: None };
        let queries = vec![query; 1500];
        // The link takes 2.75 s for the rows that one node is sent, and its answer.
        let time_for = |nodes| Duration::from_millis(2750 * nodes + 100);
        let ((_, nodes), began) = (nodes_with_a_share(&cluster, job).await, now());
        let expected = model.score(&queries, 1).await.unwrap();
        assert!(now() - began < time_for(nodes), "{nodes} nodes took {:?}", now() - began);
        for node in cluster.others(&[cluster.leader().await]) {
            // The other copies of the paused node's share may be on two nodes, which makes one more.
            let limit = time_for(nodes_with_a_share(&cluster, job).await.1 + 1);
            let meanwhile = async {
                let began = now();
                assert!(model.score(&queries, 1).await.unwrap() == expected);
                assert!(now() - began < limit, "it took {:?}", now() - began);
            };
            cluster.pause(node, meanwhile).await;
            cluster.settle().await;
            sleep(seconds(15)).await;
        }
    });
}

#[test]
fn a_node_that_pauses_in_the_middle_of_a_batch_is_soon_passed_over_on_a_fast_link() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        let model = cluster.client.model(ModelName { job, epoch: None }).await.unwrap();
        // The rows take several steps, but are too few to show that the link is fast.
        let query =
            Query { class: None, nonzeros: (0..40).map(|it| (it, 0.5)).collect(), allowed: None };
        let queries = vec![query; 200];
        let began = now();
        model.score(&queries, 1).await.unwrap();
        let usual = now() - began;
        let nodes = cluster.others(&[cluster.leader().await]);
        for (tenths, node) in (0..10).zip(nodes.into_iter().cycle()) {
            let ask = async {
                let began = now();
                model.score(&queries, 1).await.unwrap();
                assert!(now() - began < seconds(1) / 2, "it took {:?}", now() - began);
            };
            let pause = async {
                sleep(usual * tenths / 10).await;
                cluster.pause(node, sleep(seconds(1))).await;
            };
            futures::join!(ask, pause);
            sleep(seconds(15)).await;
        }
    });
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

/// Returns a finished job whose history has about 130 bytes for each epoch.
async fn job_with_history(nodes: usize, epochs: u32) -> (Cluster, JobId) {
    let plan = JobPlan { rows: 20, classes: 2, parts: 1, epochs, ..JobPlan::default() };
    let (cluster, job) = start_job(NodePlan::large(nodes), plan).await;
    cluster.client.wait(job, Until::Ended, |_| ()).await.unwrap();
    (cluster, job)
}

fn slow_down_every_node(cluster: &Cluster, bytes_per_second: u64) {
    cluster.nodes().into_iter().for_each(|node| network::limit_rate(node, bytes_per_second));
}

/// Fails unless so many waits all end without an outage, and within `limit`.
async fn assert_waits_end(cluster: &Cluster, job: JobId, count: usize, limit: Duration) {
    let began = now();
    let watch = |view: Result<&_, &_>| assert!(view.is_ok(), "{view:?}");
    let wait = |_| cluster.client.wait(job, Until::Ended, watch);
    for view in join_all((0..count).map(wait)).await {
        let view = view.unwrap();
        assert_eq!(view.epochs.len() as u32, view.planned_epochs);
    }
    assert!(now() - began < limit, "it took {:?}", now() - began);
}

#[test]
fn many_waits_get_a_long_history_whichever_link_is_slow() {
    let regression_test = async {
        let (cluster, job) = job_with_history(3, 3000).await;
        // The link needs over 2 s for each history.
        assert_waits_end(&cluster.over_slow_link(BYTES_PER_SECOND), job, 30, seconds(110)).await;
        slow_down_every_node(&cluster, BYTES_PER_SECOND);
        // One that is passed on crosses two links, one after the other.
        assert_waits_end(&cluster, job, 30, seconds(200)).await;
        let _only_passed_on = network::cut(&[network::CLIENTS], &[cluster.leader().await]);
        assert_waits_end(&cluster, job, 10, seconds(70)).await;
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn slow_and_silent_clients_do_not_hold_up_another_long_reply() {
    let regression_test = async {
        let (cluster, job) = job_with_history(2, 1000).await;
        let _all_ask_the_leader =
            network::cut(&[network::CLIENTS], &cluster.others(&[cluster.leader().await]));
        // The last four get too little for a part to arrive in time, and keep asking again.
        let poll = async |client: usize| {
            let slow = cluster.over_slow_link(if client < 4 { 8 << 10 } else { 1 << 10 });
            loop {
                let _ = slow.client.job(job).await;
            }
        };
        let quick_client = async {
            for _ in 0..20 {
                sleep(seconds(1)).await;
                assert_waits_end(&cluster, job, 1, seconds(2)).await;
            }
        };
        select(pin!(quick_client), join_all((0..8).map(poll))).await;
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn loops_of_status_leave_a_job_its_share_of_slow_links() {
    let regression_test = |epochs: u32, loops: usize, reconnects: bool| async move {
        let (cluster, old) = job_with_history(2, epochs).await;
        slow_down_every_node(&cluster, 3 * BYTES_PER_SECOND);
        let time_of_a_job = async |seed| {
            let (plan, began) = (JobPlan { seed, epochs: 20, ..JobPlan::default() }, now());
            let job = cluster.submit(&plan.prepare()).await.unwrap();
            eventually("the job ends", async || counter(job) == 20).await;
            now() - began
        };
        let quiet = time_of_a_job(1).await;
        let poll = async |_| loop {
            let client = match reconnects {
                true => cluster.over_slow_link(1 << 30).client,
                false => cluster.client.clone(),
            };
            assert_eq!(client.job(old).await.unwrap().epochs.len(), epochs as usize);
        };
        let polled = pin!(time_of_a_job(2));
        let (polled, _) = select(polled, pin!(join_all((0..loops).map(poll)).map(|_| quiet)))
            .await
            .factor_first();
        assert!(polled < 2 * quiet, "the job took {polled:?}, and not {quiet:?}");
    };
    for (epochs, loops, reconnects) in [(200, 20, true), (3, 100, false), (3, 60, true)] {
        simulate(0, regression_test(epochs, loops, reconnects)).assert_clean();
    }
}

/// This times the epochs alone, and exactly, so that a job's start cannot hide that they are slow.
#[test]
fn twenty_loops_of_status_do_not_double_the_time_of_an_epoch() {
    on_many_seeds(|| async {
        let (cluster, old) = job_with_history(2, 200).await;
        slow_down_every_node(&cluster, 3 * BYTES_PER_SECOND);
        let plan = JobPlan { seed: 1, epochs: 50, ..JobPlan::default() };
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        let time_of_epochs = async |first: u32| {
            as_soon_as("the first epoch ends", async || counter(job) >= first).await;
            let began = now();
            as_soon_as("the last epoch ends", async || counter(job) >= first + 20).await;
            now() - began
        };
        let quiet = time_of_epochs(1).await;
        let poll = async |_| loop {
            cluster.over_slow_link(1 << 30).client.job(old).await.unwrap();
        };
        let (polled, loops) = (pin!(time_of_epochs(22)), pin!(join_all((0..20).map(poll))));
        let (polled, _) = select(polled, loops.map(|_| quiet)).await.factor_first();
        assert!(polled < 2 * quiet, "the epochs took {polled:?}, and not {quiet:?}");
    });
}

/// Returns the time of a job's usual epoch, and that of each of its next `count` beside so many loops of
/// `status`, which all start at once.
async fn epochs_beside_loops(loops: usize, count: u32) -> (Duration, Vec<Duration>) {
    let (cluster, old) = job_with_history(2, 200).await;
    slow_down_every_node(&cluster, 3 * BYTES_PER_SECOND);
    let plan = JobPlan { seed: 1, epochs: 30 + count, ..JobPlan::default() };
    let job = cluster.submit(&plan.prepare()).await.unwrap();
    let time_until = async |epoch: u32| {
        let began = now();
        as_soon_as("an epoch ends", async || counter(job) >= epoch).await;
        now() - began
    };
    time_until(1).await;
    let usual = time_until(21).await / 20;
    let poll = async |_| loop {
        cluster.over_slow_link(1 << 30).client.job(old).await.unwrap();
    };
    let mut times = Vec::new();
    let measure = async {
        for epoch in 22..22 + count {
            times.push(time_until(epoch).await);
        }
    };
    let polling = join_all((0..loops).map(poll)).then(|_| std::future::pending::<()>());
    select(pin!(measure), pin!(polling)).await;
    (usual, times)
}

/// It times enough epochs that the loops' start does not decide.
#[test]
fn a_hundred_loops_of_status_do_not_double_the_time_of_a_job() {
    let regression_test = || async {
        let (usual, times) = epochs_beside_loops(100, 100).await;
        let mean = times.iter().sum::<Duration>() / 100;
        assert!(mean < 2 * usual, "an epoch took {mean:?} on average, and not {usual:?}");
    };
    (0..5).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

/// This shows the known issue `burst-of-status-delays-an-epoch`, and is expected to fail.
#[test]
#[should_panic = "the burst made an epoch take"]
fn a_burst_of_status_does_not_double_the_time_of_an_epoch() {
    on_many_seeds(|| async {
        let (usual, times) = epochs_beside_loops(100, 2).await;
        let worst = times.into_iter().max().unwrap();
        assert!(worst < 2 * usual, "the burst made an epoch take {worst:?}, and not {usual:?}");
    });
}
