//! Replicas that hand class blocks on by themselves, and new leaders that adopt their epoch.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use rotamax_sim::{count_of, network};
use rotamax_wire::NodeName;

use crate::*;

/// A job of 120 laps, whose data is held three times by twelve nodes.
fn plan(epochs: u32) -> JobPlan {
    let replicas_per_slice = Some(3);
    JobPlan {
        rows: 384,
        classes: 120,
        block_width: 1,
        epochs,
        replicas_per_slice,
        ..JobPlan::default()
    }
}

/// Those twelve nodes, each this many times as slow as usual.
fn ring(slowness: u32) -> Vec<NodePlan> {
    slowed_nodes(12, slowness)
}

/// Nodes that can each hold a quarter of that data.
fn slowed_nodes(count: usize, slowness: u32) -> Vec<NodePlan> {
    let slowed = |node: NodePlan| NodePlan { longest_work: node.longest_work * slowness, ..node };
    nodes_for_slices(count, &plan(1), 4).into_iter().map(slowed).collect()
}

/// Starts the job, and waits until its second epoch begins.
async fn second_epoch(nodes: Vec<NodePlan>, epochs: u32) -> (Cluster, JobId) {
    let (cluster, job) = start_job(nodes, plan(epochs)).await;
    first_commit(job).await;
    assert_eq!(replicas(job).len(), 12);
    (cluster, job)
}

async fn epoch_seconds(cluster: &Cluster, job: JobId) -> Vec<f64> {
    cluster.status(job).await.unwrap().epochs.iter().map(|epoch| epoch.seconds).collect()
}

fn on_a_few_seeds<F: Future<Output = ()> + 'static>(regression_test: fn() -> F) {
    (0..5).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

#[test]
fn a_job_finishes_although_its_leader_dies_more_often_than_an_epoch_lasts() {
    on_a_few_seeds(|| async {
        let (cluster, job) = second_epoch(ring(40), 3).await;
        let reign = Duration::from_secs_f64(epoch_seconds(&cluster, job).await[0] / 2.0);
        let mut deaths = 0;
        while records(job).unwrap().is_active() {
            let leader = cluster.leader().await;
            sleep(reign).await;
            cluster.crash(leader);
            cluster.boot(leader);
            deaths += 1;
            assert!(deaths < 30, "the job is still at epoch {}", counter(job));
        }
        assert_finishes(&cluster, job).await;
        assert!(count_of("recovered: epochs adopted") >= 2);
    });
}

#[test]
fn a_new_leader_rejects_the_mass_of_a_replica_that_the_last_one_had_fenced_off() {
    on_a_few_seeds(|| async {
        let (cluster, job) = second_epoch(ring(40), 2).await;
        let leader = cluster.leader().await;
        sleep(seconds(3)).await;
        let replace_it_and_then_the_leader = async {
            as_soon_as("it is replaced", async || count_of("recovered: stages counted again") > 0)
                .await;
            sleep(seconds(3)).await;
            cluster.crash(leader);
        };
        cluster.pause(cluster.others(&[leader])[0], replace_it_and_then_the_leader).await;
        assert_eq!((counter(job), count_of("rejected: a result")), (1, 0));
        cluster.boot(leader);
        assert_finishes(&cluster, job).await;
        assert!(count_of("recovered: epochs adopted") == 1 && count_of("rejected: a result") > 0);
    });
}

#[test]
fn the_leader_hears_less_often_from_a_replica_than_that_runs_a_stage() {
    on_a_few_seeds(|| async {
        let (cluster, _) = second_epoch(ring(1), 3).await;
        let before = cluster.client.cluster().await.unwrap().reports;
        Trigger::AfterCommit.wait().await;
        let reports = cluster.client.cluster().await.unwrap().reports - before;
        assert!(reports < 12 * 40, "{reports} reports, and each replica has run over 40 stages");
    });
}

/// The time of a job's second and third epochs, if `fault` strikes a node halfway through the second.
fn seconds_with<F>(seed: u64, nodes: fn() -> Vec<NodePlan>, fault: F) -> f64
where
    F: Fn(&Cluster, usize) + 'static,
{
    let total = Rc::new(Cell::new(0.0));
    let found = total.clone();
    let regression_test = async move {
        let (cluster, job) = second_epoch(nodes(), 3).await;
        sleep(Duration::from_secs_f64(epoch_seconds(&cluster, job).await[0] / 2.0)).await;
        fault(&cluster, cluster.others(&[cluster.leader().await])[0]);
        assert_finishes(&cluster, job).await;
        found.set(epoch_seconds(&cluster, job).await[1..].iter().sum());
    };
    simulate(seed, regression_test).assert_clean();
    total.get()
}

#[test]
fn a_slow_or_lost_replica_costs_far_less_than_waiting_for_it_or_starting_again() {
    let with_slow_node = || {
        let mut nodes = ring(10);
        nodes[5].longest_work *= 3;
        nodes
    };
    let mean = |nodes, fault: fn(&Cluster, usize)| {
        (0..12).map(|seed| seconds_with(seed, nodes, fault)).sum::<f64>()
    };
    let even: fn() -> _ = || ring(10);
    let calm = mean(even, |_, _| ());
    let ratios = [mean(with_slow_node, |_, _| ()) / calm, mean(even, Cluster::crash) / calm];
    // Starting the epoch again, even at once and with every node, would give 1.25.
    println!("{ratios:?}");
    assert!(ratios[0] < 1.15 && ratios[1] < 1.25, "{ratios:?}");
}

#[test]
fn slices_that_were_merged_before_the_last_laps_ended_outlast_the_loss_of_a_replica() {
    on_a_few_seeds(|| async {
        let large = |node| NodePlan { scale: rotamax_planner::IngestScale::MINIATURE, ..node };
        let (cluster, job) = start_job(ring(30).into_iter().map(large).collect(), plan(4)).await;
        for victim in cluster.others(&[cluster.leader().await]).into_iter().take(2) {
            let before = count_of("training: early merges");
            let is_merging = async || count_of("training: early merges") > before + 1;
            as_soon_as("slices are merged early", is_merging).await;
            cluster.crash(victim);
            sleep(seconds(1)).await;
            cluster.boot(victim);
        }
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn nodes_that_restart_get_their_places_back() {
    on_a_few_seeds(|| async {
        let (cluster, job) = second_epoch(ring(10), 16).await;
        let pause = Duration::from_secs_f64(0.7 * epoch_seconds(&cluster, job).await[0]);
        for node in cluster.others(&[cluster.leader().await]).into_iter().take(7) {
            sleep(pause).await;
            cluster.crash(node);
            sleep(seconds(1)).await;
            cluster.boot(node);
            Trigger::AfterCommit.wait().await;
        }
        while counter(job) < 15 {
            Trigger::AfterCommit.wait().await;
        }
        assert_eq!(replicas(job).len(), 12);
        assert_finishes(&cluster, job).await;
    });
}

/// For each replica, the example blocks that it has been given.
async fn runs(cluster: &Cluster, job: JobId) -> BTreeMap<NodeName, BTreeSet<u32>> {
    let mut runs: BTreeMap<_, BTreeSet<u32>> = BTreeMap::new();
    for slice in cluster.status(job).await.unwrap().slices {
        for node in slice.replicas {
            runs.entry(node).or_default().extend(slice.example_blocks.clone());
        }
    }
    runs
}

/// Otherwise a partition that cut off a block's disks just then would stop the job.
#[test]
fn a_new_cut_leaves_every_example_block_in_some_nodes_memory() {
    on_a_few_seeds(|| async {
        // Six nodes hold half of the data each. Those that come later are too small to take the place of one.
        let mut nodes = nodes_for_slices(14, &plan(1), 4);
        nodes.splice(..6, nodes_for_slices(6, &plan(1), 2));
        nodes.iter_mut().for_each(|node| node.longest_work *= 10);
        let cluster = start_led_by(0, nodes).await;
        (6..14).for_each(|node| cluster.crash(node));
        sleep(seconds(30)).await;
        let job = cluster.submit(&plan(8).prepare()).await.unwrap();
        first_commit(job).await;
        cluster.crash(1);
        (6..14).for_each(|node| cluster.boot(node));
        let (mut before, mut moves) = (runs(&cluster, job).await, 0);
        let all = BTreeSet::from_iter(before.values().flatten().copied());
        while counter(job) < 7 {
            sleep(Duration::from_millis(100)).await;
            let after = runs(&cluster, job).await;
            let both = || before.iter().filter_map(|(node, old)| Some((old, after.get(node)?)));
            assert_eq!(BTreeSet::from_iter(both().flat_map(|(old, new)| old & new)), all);
            moves += both().filter(|(old, new)| old != new).count();
            before = after;
        }
        assert!(moves > 0, "the data was never cut again");
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn nodes_that_were_cut_off_are_used_again_and_nothing_is_rebuilt() {
    let regression_test = || async {
        let plan = JobPlan { replicas_per_slice: Some(6), ..plan(20) };
        let (cluster, job) = start_job(slowed_nodes(24, 10), plan).await;
        while counter(job) < 3 {
            Trigger::AfterCommit.wait().await;
        }
        sleep(Duration::from_secs_f64(0.2 * epoch_seconds(&cluster, job).await[0])).await;
        let far = &cluster.others(&[cluster.leader().await])[..3];
        let cut = network::cut(far, &cluster.others(far));
        sleep(seconds(8)).await;
        assert_eq!(replicas(job).len(), 21);
        drop(cut);
        as_soon_as("every node is a replica again", async || replicas(job).len() == 24).await;
        assert_finishes(&cluster, job).await;
        assert_eq!(count_of("recovered: rebuilds begun"), 0);
    };
    (0..3).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

#[test]
fn eight_nodes_train_over_six_times_as_fast_as_one() {
    let seconds_on = |count: usize| {
        let total = Rc::new(Cell::new(0.0));
        let found = total.clone();
        let regression_test = async move {
            let replicas_per_slice = Some(count as u32);
            let plan = JobPlan { rows: 1000, classes: 500, replicas_per_slice, ..plan(2) };
            let (cluster, job) = start_job(nodes_for_slices(8, &plan, 1), plan).await;
            assert_finishes(&cluster, job).await;
            found.set(epoch_seconds(&cluster, job).await.iter().sum());
        };
        simulate(0, regression_test).assert_clean();
        total.get()
    };
    let [alone, together] = [1, 8].map(seconds_on);
    assert!(6.0 * together < alone, "{together} s against {alone} s");
}

#[cfg(debug_assertions)]
#[test]
fn replicas_whose_buffers_are_all_full_get_moving_again() {
    rotamax_base::Failpoint::Crowding.during(|| {
        on_a_few_seeds(|| async {
            let plan = JobPlan { replicas_per_slice: Some(1), ..plan(1) };
            let (cluster, job) = start_job(nodes_for_slices(4, &plan, 4), plan).await;
            assert_finishes(&cluster, job).await;
            assert!(count_of("recovered: jams") > 0);
        })
    });
}
