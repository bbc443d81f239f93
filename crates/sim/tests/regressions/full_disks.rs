//! A job that was admitted finishes on the least disk that admits it, or says why it cannot.

use std::{cell::Cell, rc::Rc};

use rotamax_base::ErrorKind;
use rotamax_planner::Needs;
use rotamax_sim::{TinyJob, Trigger, count_of, network, sleep};
use rotamax_wire::JobState;

use crate::{
    capacity::{assert_refused, least_nodes, with_disks},
    *,
};

/// Like [`on_many_seeds`], for a test that is slow to run.
fn on_a_few_seeds<F: Future<Output = ()> + 'static>(regression_test: fn() -> F) {
    (0..4).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

/// Returns a job whose weights are most of what it stores.
fn heavy_job() -> JobPlan {
    JobPlan {
        rows: 200,
        classes: 100,
        own_features: 2,
        block_width: 1,
        epochs: 4,
        ..JobPlan::default()
    }
}

fn least_disks(needs: &Needs, count: usize) -> Vec<NodePlan> {
    least_nodes(needs, with_disks(count, 0), |node| node.disk_bytes += 100)
}

/// Starts the job on the least disk that admits it, and `extra_bytes` more on each.
async fn start_tightly(job: &Rc<TinyJob>, nodes: usize, extra_bytes: u64) -> (Cluster, JobId) {
    let mut nodes = least_disks(&job.needs, nodes);
    nodes.iter_mut().for_each(|node| node.disk_bytes += extra_bytes);
    let cluster = Cluster::start(nodes).await;
    let job = cluster.submit(job).await.unwrap();
    (cluster, job)
}

async fn until_committed(job: JobId, epoch: u32) {
    eventually("it commits", async || counter(job) >= epoch).await;
}

/// Trains jobs of one size until one is refused, and then does the same with smaller ones.
async fn fill_with_small_jobs(cluster: &Cluster) {
    let mut data_seeds = 1..400;
    for rows in [2000, 200, 16] {
        let mut was_refused = false;
        while !was_refused {
            let data_seed = data_seeds.next().expect("the disks fill");
            let small = JobPlan { data_seed, rows, classes: 4, epochs: 1, ..JobPlan::default() };
            let small = cluster.submit(&small.prepare()).await.unwrap();
            cluster.finish_jobs().await;
            was_refused = records(small).unwrap().progress.failure.is_some();
        }
    }
}

#[test]
fn a_rebuild_fits_beside_a_half_written_epoch() {
    on_many_seeds(|| async {
        let (cluster, job) = start_tightly(&heavy_job().prepare(), 2, 0).await;
        as_soon_as("epoch 3 is committed", async || counter(job) >= 3).await;
        // A request for the status can take longer than the rest of the epoch.
        let before = count_of("results accepted");
        let is_half_written = async || count_of("results accepted") >= before + 60;
        as_soon_as("epoch 4 is half written", is_half_written).await;
        // The next slice replica to open the epoch would read these normalizers.
        let normalizers = records(job).unwrap().normalizers;
        let shards = normalizers[&2].iter().chain(&normalizers[&3]);
        shards.for_each(|shard| damage_every_copy(shard.object.digest));
        assert_finishes(&cluster, job).await;
        cluster.settle().await;
        assert!(count_of("recovered: rebuilds begun") >= 3);
    });
}

/// A rebuild once waited for ever for the disk that it needed.
#[test]
fn a_finished_job_is_rebuilt_though_later_jobs_have_taken_all_that_they_could() {
    on_a_few_seeds(|| async {
        // A dense model comes near to its reservation, so that few jobs are needed to fill the rest.
        let job = JobPlan { rows: 300, classes: 300, own_features: 6, exact: true, ..heavy_job() }
            .prepare();
        let (cluster, first) = start_tightly(&job, 2, 0).await;
        assert_finishes(&cluster, first).await;
        fill_with_small_jobs(&cluster).await;
        // The rebuild will need all of epochs 2 and 3 at once, beside the model.
        let nodes = cluster.client.cluster().await.unwrap().nodes;
        let free: u64 = nodes.iter().map(|it| it.spec.disk_bytes - it.stored_bytes).sum();
        assert!(free < 4 * job.model_bytes, "it has capacity for two copies of both");
        damage_every_copy(records(first).unwrap().normalizers[&3][0].object.digest);
        cluster.settle().await;
        assert!(count_of("recovered: rebuilds begun") >= 3);
    });
}

#[test]
fn a_job_is_refused_if_its_files_would_wait_in_the_capacity_of_one_that_runs() {
    on_many_seeds(|| async {
        let first = JobPlan { epochs: 24, ..heavy_job() }.prepare();
        let (cluster, first) = start_tightly(&first, 2, 0).await;
        until_committed(first, 1).await;
        // It would fit beside the first job's model, but not beside its next epoch too.
        let second = JobPlan { rows: 400, classes: 2, parts: 8, epochs: 1, ..JobPlan::default() };
        assert_refused(&cluster, cluster.submit(&second.prepare()).await.unwrap()).await;
        assert_finishes(&cluster, first).await;
    });
}

/// It was once refused, although a job keeps far less than it has reserved.
#[test]
fn a_job_that_is_short_only_of_the_disk_reserved_for_a_running_job_waits_for_it() {
    on_a_few_seeds(|| async {
        let first = JobPlan { epochs: 60, exact: true, ..heavy_job() }.prepare();
        let second = JobPlan { data_seed: 1, rows: 100, classes: 40, ..heavy_job() }.prepare();
        // There is space for the second job's files, but not for its reservation.
        let (cluster, first) = start_tightly(&first, 2, 2 * second.needs.upload_bytes).await;
        until_committed(first, 1).await;
        let second = cluster.submit(&second).await.unwrap();
        let is_judged = async || cluster.status(second).await.unwrap().state != JobState::Loading;
        as_soon_as("the second job has been judged", is_judged).await;
        let view = cluster.status(second).await.unwrap();
        assert_eq!((view.state, view.admitted, view.error), (JobState::Queued, false, None));
        // No record says that it is waiting, so the next leader must come to the same verdict.
        let leader = cluster.leader().await;
        cluster.crash(leader);
        cluster.boot(leader);
        assert!(counter(first) < 60, "the first job is still running");
        assert_finishes(&cluster, first).await;
        assert_finishes(&cluster, second).await;
    });
}

/// Such an upload was once refused.
#[test]
fn an_upload_that_fits_waits_while_readers_of_old_epochs_fill_the_disks() {
    on_a_few_seeds(|| async {
        let first = JobPlan { exact: true, epochs: 8, ..heavy_job() }.prepare();
        let second = JobPlan { rows: 400, classes: 2, parts: 1, epochs: 1, ..JobPlan::default() };
        let second = second.prepare();
        let (cluster, first) = start_tightly(&first, 2, second.needs.final_disk_bytes()).await;
        // Each query keeps its epoch's weights for a while, and nothing is reserved for those.
        let is_full = async || {
            let _ = query(&cluster, first).await;
            count_of("recovered: full disks, by pre-emption") > 0
        };
        as_soon_as("the disks are full", is_full).await;
        assert_finishes(&cluster, cluster.submit(&second).await.unwrap()).await;
    });
}

#[test]
fn a_rebuild_and_a_running_job_take_turns_in_the_capacity_for_one() {
    on_many_seeds(|| async {
        let second = JobPlan { data_seed: 1, epochs: 8, ..heavy_job() }.prepare();
        let first = heavy_job().prepare();
        let (cluster, first) = start_tightly(&first, 2, second.needs.final_disk_bytes() / 2).await;
        assert_finishes(&cluster, first).await;
        damage_every_copy(records(first).unwrap().normalizers[&4][0].object.digest);
        while count_of("recovered: rebuilds begun") == 0 {
            sleep(seconds(1)).await;
        }
        assert_finishes(&cluster, cluster.submit(&second).await.unwrap()).await;
        cluster.settle().await;
    });
}

#[test]
fn two_rebuilds_take_turns_in_the_capacity_for_one() {
    on_many_seeds(|| async {
        let [first, second] =
            [0, 1].map(|data_seed| JobPlan { data_seed, ..heavy_job() }.prepare());
        let (cluster, first) = start_tightly(&first, 2, second.needs.final_disk_bytes() / 2).await;
        assert_finishes(&cluster, first).await;
        let second = cluster.submit(&second).await.unwrap();
        assert_finishes(&cluster, second).await;
        fill_with_small_jobs(&cluster).await;
        for job in [first, second] {
            damage_every_copy(records(job).unwrap().normalizers[&4][0].object.digest);
        }
        cluster.settle().await;
        assert_eq!(count_of("recovered: full disks, by starting over"), 0);
    });
}

/// Returns a job that declares nearly the real size of its model, so its reservation has no slack.
fn snug_job(data_seed: u64) -> Rc<TinyJob> {
    let plan =
        JobPlan { data_seed, rows: 300, classes: 300, own_features: 6, exact: true, ..heavy_job() };
    let model_bytes = plan.clone().prepare().model_bytes;
    JobPlan { max_model_bytes: Some(model_bytes + model_bytes / 20), ..plan }.prepare()
}

/// Destroys these epochs' normalizers, and lets nothing be written until `rebuilds` have begun.
/// All the losses are then known before any work goes on, whenever the scrubbers find them.
async fn lose_normalizers_together(cluster: &Cluster, epochs: &[(JobId, u32)], rebuilds: u64) {
    let nodes = cluster.nodes();
    nodes.iter().for_each(|&node| disk::fail_writes(node, Some(ErrorKind::NoCapacity)));
    for &(job, epoch) in epochs {
        let shards = &records(job).unwrap().normalizers[&epoch];
        shards.iter().for_each(|shard| damage_every_copy(shard.object.digest));
    }
    let have_begun = async || count_of("recovered: rebuilds begun") >= rebuilds;
    eventually("the rebuilds begin", have_begun).await;
    nodes.iter().for_each(|&node| disk::fail_writes(node, None));
}

/// Runs a test on a few seeds, of which at least one must have needed this remedy for full disks.
fn needs_remedy<F: Future<Output = ()> + 'static>(remedy: &str, regression_test: fn() -> F) {
    let runs = [0, 1, 2, 3].map(|seed| simulate(seed, regression_test()));
    runs.iter().for_each(|run| run.assert_clean());
    assert!(runs.iter().any(|run| run.counts.contains_key(remedy)), "the disks never filled");
}

/// Without pre-emption, each rebuild would keep for ever the disk that the others need.
#[test]
fn rebuilds_that_fill_the_disks_are_preempted_by_the_first() {
    needs_remedy("recovered: full disks, by pre-emption", || async {
        let jobs = [0, 1, 2, 3].map(snug_job);
        let mut nodes = least_disks(&jobs[0].needs, 4);
        let extra_bytes = 3 * jobs[0].needs.final_disk_bytes() / 4;
        nodes.iter_mut().for_each(|node| node.disk_bytes += extra_bytes);
        let cluster = Cluster::start(nodes).await;
        for job in &jobs {
            assert_finishes(&cluster, cluster.submit(job).await.unwrap()).await;
        }
        fill_with_small_jobs(&cluster).await;
        lose_normalizers_together(&cluster, &[1, 2, 3, 4].map(|job| (job, 3)), 4).await;
        cluster.settle().await;
    });
}

/// Loses the normalizers of epochs 2 and 3 once epoch 4 has saved this many of its 300 class blocks.
/// If the job had to start over, returns how many of them were on the disks just before it did.
fn blocks_dropped_for_a_rebuild(seed: u64, laps_before_the_loss: u32) -> Option<usize> {
    let dropped = Rc::new(Cell::new(None));
    let found = dropped.clone();
    let regression_test = async move {
        let (cluster, job) = start_tightly(&snug_job(0), 2, 0).await;
        as_soon_as("epoch 3 is committed", async || counter(job) >= 3).await;
        let is_due = async || cluster.status(job).await.unwrap().laps_done >= laps_before_the_loss;
        as_soon_as("epoch 4 has saved enough class blocks", is_due).await;
        lose_normalizers_together(&cluster, &[(job, 2), (job, 3)], 1).await;
        let has_started_over = || count_of("recovered: full disks, by starting over") > 0;
        let (mut on_disk, deadline) = (BTreeSet::new(), now() + seconds(300));
        while !has_started_over() && counter(job) == 3 && now() < deadline {
            on_disk = disk::all_copies().iter().map(|(_, copy)| copy.object.digest).collect();
            sleep(Duration::from_millis(100)).await;
        }
        let was_dropped = has_started_over() && counter(job) == 3;
        assert_finishes(&cluster, job).await;
        assert!(now() < deadline, "the job took over 300 s after the loss");
        cluster.settle().await;
        let records = records(job).unwrap();
        let saved = records.blocks(4).filter(|block| on_disk.contains(&block.object.digest));
        found.set(was_dropped.then(|| saved.count()));
    };
    simulate(seed, regression_test).assert_clean();
    dropped.get()
}

/// The working space holds either the next epoch or a rebuild, but not both.
#[test]
fn a_half_written_epoch_is_dropped_if_a_rebuild_needs_its_disk() {
    // Writes stop before the epoch's normalizers are saved, or it could still be committed. Where the
    // copies happen to lie, a rebuild may just fit, so the runs go on until four have needed the remedy.
    let dropped = (0..10).filter_map(|seed| blocks_dropped_for_a_rebuild(seed, 180));
    let dropped = Vec::from_iter(dropped.take(4));
    assert!(dropped.len() == 4 && dropped.iter().all(|&it| it >= 180), "{dropped:?}");
}

#[test]
fn a_job_with_no_disk_to_spare_finishes_if_normalizers_are_lost_early_in_an_epoch() {
    for seed in 0..4 {
        blocks_dropped_for_a_rebuild(seed, 1);
    }
}

/// The epoch may be committed first or be dropped, but the job must finish in either case.
#[test]
fn a_job_with_no_disk_to_spare_finishes_if_normalizers_are_lost_late_in_an_epoch() {
    for seed in 0..4 {
        let dropped = blocks_dropped_for_a_rebuild(seed, 180);
        assert!(dropped.is_none_or(|it| it >= 180), "{dropped:?}");
    }
}

/// No real job has been found that outgrows its reservation, so admission is made to reserve too
/// little.
#[cfg(debug_assertions)]
#[test]
fn a_job_whose_weights_outgrow_their_reservation_fails_and_says_so() {
    let regression_test = || async {
        let (cluster, job) = start_tightly(&heavy_job().prepare(), 2, 0).await;
        assert_finishes(&cluster, job).await;
    };
    for seed in 0..20 {
        let run = rotamax_base::Failpoint::Underbooked.during(|| simulate(seed, regression_test()));
        // The checker allows no admitted job to fail for want of capacity.
        let violation = run.violation.expect("it cannot finish");
        assert!(
            violation.contains("failed") && violation.contains("was reserved for its weights"),
            "{violation}"
        );
    }
}

#[test]
fn a_piece_is_parsed_though_the_only_disks_that_have_it_are_full() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(4)).await;
        let job = JobPlan { parts: 1, ..JobPlan::default() }.prepare();
        let fill = async {
            Trigger::Submitted.wait().await;
            disk::all_copies()
                .iter()
                .for_each(|it| disk::fail_writes(it.0, Some(ErrorKind::NoCapacity)));
        };
        let ((), job) = futures::join!(fill, cluster.submit(&job));
        assert_finishes(&cluster, job.unwrap()).await;
    });
}

#[test]
fn a_job_that_is_not_yet_admitted_outlasts_the_failing_disk_of_the_only_node_that_is_up() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(2)).await;
        let fail = async {
            let leader = Trigger::Submitted.wait().await;
            cluster.crash(1 - leader);
            disk::fail_writes(leader, Some(ErrorKind::Io));
            sleep(seconds(30)).await;
            disk::fail_writes(leader, None);
            cluster.boot(1 - leader);
        };
        let job = JobPlan::default().prepare();
        let ((), job) = futures::join!(fail, cluster.submit(&job));
        assert_finishes(&cluster, job.unwrap()).await;
    });
}

#[test]
fn a_job_that_is_outlasting_failing_disks_does_not_fail_for_a_broken_connection() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(4)).await;
        let fail = async {
            let leader = Trigger::Submitted.wait().await;
            let down = cluster.others(&[leader])[0];
            let up = cluster.others(&[down]);
            cluster.crash(down);
            up.iter().for_each(|&node| disk::fail_writes(node, Some(ErrorKind::Io)));
            sleep(seconds(30)).await;
            for &node in up.iter().cycle().take(300) {
                network::reset_connections(node, Duration::ZERO);
                sleep(Duration::from_millis(37)).await;
            }
            up.iter().for_each(|&node| disk::fail_writes(node, None));
            cluster.boot(down);
        };
        let job = JobPlan::default().prepare();
        let ((), job) = futures::join!(fail, cluster.submit(&job));
        assert_finishes(&cluster, job.unwrap()).await;
    });
}
