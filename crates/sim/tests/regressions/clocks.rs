//! Wall clocks that are stepped, in a cluster whose jobs expire after a day.

use rotamax_sim::etcd;
use rotamax_wire::{AdminChange, RecoverOptions};

use crate::*;

const TWO_DAYS: i64 = 2 * 86_400;

async fn cluster_with_expiry() -> Cluster {
    let cluster = Cluster::start(NodePlan::large(3)).await;
    cluster.client.change(AdminChange::SetExpiry(Some(86_400))).await.unwrap();
    cluster
}

fn set_every_clock(cluster: &Cluster, error: i64) {
    cluster.nodes().into_iter().for_each(|node| cluster.set_clock_error(node, error));
}

async fn run_job(cluster: &Cluster) -> JobId {
    let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
    assert_finishes(cluster, job).await;
    job
}

/// The checker fails a test if a job is deleted unasked, and so does this.
async fn assert_outlasts_an_election(job: JobId) {
    etcd::expire_leases();
    sleep(seconds(400)).await;
    assert!(records(job).is_some());
}

#[test]
fn a_job_that_ends_after_every_clock_was_stepped_is_dated_by_the_new_time() {
    let regression_test = async {
        let cluster = cluster_with_expiry().await;
        set_every_clock(&cluster, TWO_DAYS);
        assert_outlasts_an_election(run_job(&cluster).await).await;
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_leader_whose_clock_is_ahead_or_behind_costs_no_job() {
    for error in [TWO_DAYS, -TWO_DAYS] {
        let regression_test = async move {
            let cluster = cluster_with_expiry().await;
            let (before, leader) = (run_job(&cluster).await, cluster.leader().await);
            cluster.set_clock_error(leader, error);
            sleep(seconds(400)).await;
            let after = run_job(&cluster).await;
            cluster.crash(leader);
            assert_outlasts_an_election(after).await;
            assert!(records(before).is_some());
        };
        simulate(0, regression_test).assert_clean();
    }
}

/// The leader has heard no clock from the nodes that are down, and they must not outvote the other's.
#[test]
fn a_leader_whose_clock_is_behind_costs_no_job_while_most_nodes_are_down() {
    let regression_test = async {
        let cluster = Cluster::start(NodePlan::large(5)).await;
        cluster.client.change(AdminChange::SetExpiry(Some(86_400))).await.unwrap();
        let leader = cluster.leader().await;
        let down = [leader, cluster.others(&[leader])[0], cluster.others(&[leader])[1]];
        down.into_iter().for_each(|node| cluster.crash(node));
        sleep(seconds(20)).await;
        let behind = cluster.leader().await;
        cluster.set_clock_error(behind, -TWO_DAYS);
        sleep(seconds(400)).await;
        let job = run_job(&cluster).await;
        cluster.set_clock_error(behind, 0);
        for node in down {
            cluster.boot(node);
        }
        assert_outlasts_an_election(job).await;
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_leader_that_is_alone_waits_for_another_clock_before_it_dates_a_job() {
    let regression_test = async {
        let cluster = cluster_with_expiry().await;
        let job = cluster.submit(&JobPlan { epochs: 1000, ..JobPlan::default() }.prepare()).await;
        let (job, leader) = (job.unwrap(), cluster.leader().await);
        let (behind, other) = (cluster.others(&[leader])[0], cluster.others(&[leader])[1]);
        cluster.set_clock_error(behind, -TWO_DAYS);
        [leader, other].into_iter().for_each(|node| cluster.crash(node));
        sleep(seconds(20)).await;
        rotamax_sim::give_up(job);
        cluster.client.cancel(job).await.unwrap();
        [leader, other].into_iter().for_each(|node| cluster.boot(node));
        sleep(seconds(20)).await;
        assert!(cluster.client.job(job).await.unwrap().ended_at.is_some());
        cluster.set_clock_error(behind, 0);
        assert_outlasts_an_election(job).await;
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_step_of_every_clock_expires_a_job_only_if_it_lasts() {
    let regression_test = async {
        let cluster = cluster_with_expiry().await;
        let job = run_job(&cluster).await;
        for error in [TWO_DAYS, 0, TWO_DAYS] {
            set_every_clock(&cluster, error);
            sleep(seconds(200)).await;
            assert!(records(job).is_some());
        }
        rotamax_sim::give_up(job);
        eventually("it expires", async || records(job).is_none()).await;
    };
    simulate(0, regression_test).assert_clean();
}

/// Runs a job, loses etcd, and recovers it two days later.
async fn run_job_and_recover(cluster: &Cluster) -> JobId {
    let job = run_job(cluster).await;
    etcd::snapshot();
    cluster.settle().await;
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    etcd::erase();
    cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
    set_every_clock(cluster, TWO_DAYS);
    sleep(seconds(400)).await;
    assert!(cluster.recover(RecoverOptions::default()).await.unwrap().recovered);
    job
}

async fn assert_recovery_gives_the_whole_time(cluster: Cluster) {
    let job = run_job_and_recover(&cluster).await;
    cluster.client.change(AdminChange::SetExpiry(Some(100_000))).await.unwrap();
    assert_outlasts_an_election(job).await;

    rotamax_sim::give_up(job);
    set_every_clock(&cluster, 2 * TWO_DAYS);
    sleep(seconds(300)).await;
    eventually("it expires", async || records(job).is_none()).await;
}

/// Nobody can run `keep` between the restoring of a backup and its recovery.
#[test]
fn a_recovery_gives_every_job_its_whole_time_again_even_if_the_policy_is_then_set() {
    let regression_test =
        async { assert_recovery_gives_the_whole_time(cluster_with_expiry().await).await };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_recovery_gives_every_job_its_whole_time_even_if_the_records_had_no_expiry() {
    let regression_test = async {
        assert_recovery_gives_the_whole_time(Cluster::start(NodePlan::large(3)).await).await;
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_recovery_of_long_ago_does_not_delay_the_first_expiry() {
    let regression_test = async {
        let cluster = Cluster::start(NodePlan::large(3)).await;
        let job = run_job_and_recover(&cluster).await;
        sleep(seconds(2000)).await;
        rotamax_sim::give_up(job);
        cluster.client.change(AdminChange::SetExpiry(Some(1500))).await.unwrap();
        sleep(seconds(10)).await;
        assert!(records(job).is_none());
    };
    simulate(0, regression_test).assert_clean();
}
