//! Jobs that need an input of which every copy is damaged. They wait, in case the disks only misread
//! it, so they must say what is wrong and keep out of the other jobs' way.

use std::rc::Rc;

use rotamax_base::ErrorKind;
use rotamax_sim::{TinyJob, count_of};
use rotamax_wire::{JobState, JobView, Priority, Source};

use crate::{
    capacity::{assert_refused, least_nodes, with_disks},
    *,
};

/// Restarts every node, so that none still has anything in memory.
fn restart(cluster: &Cluster) {
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
}

/// Starts a job, and damages its upload or an example block once the job has got that far.
async fn stalled_job(nodes: Vec<NodePlan>, plan: JobPlan, is_upload: bool) -> (Cluster, JobView) {
    let (cluster, job) = start_job(nodes, plan).await;
    if is_upload {
        as_soon_as("it is admitted", async || records(job).unwrap().progress.started).await;
        damage_every_copy(records(job).unwrap().uploads[0].digest);
    } else {
        first_commit(job).await;
        damage_every_copy(records(job).unwrap().data.unwrap().example_blocks[0].digest);
    }
    restart(&cluster);
    sleep(seconds(60)).await;
    let view = cluster.status(job).await.unwrap();
    assert_eq!(view.state, JobState::Stalled, "{view:?}");
    (cluster, view)
}

#[test]
fn a_job_with_a_damaged_input_says_what_is_lost_and_what_to_do() {
    for seed in 0..8 {
        let test = async move {
            let (plan, is_upload) = (JobPlan { epochs: 12, ..JobPlan::default() }, seed % 2 == 0);
            let (cluster, view) = stalled_job(NodePlan::large(2), plan, is_upload).await;
            let error = view.error.map(|it| it.message).unwrap_or_default();
            let said = format!("{}. {error}", view.waiting_for.unwrap());
            let what = if is_upload { "the upload of" } else { "example block 0" };
            for words in [what, "is damaged, on node0 and node1", "cancel the job and submit"] {
                assert!(said.contains(words), "{said}");
            }
            assert!(!said.contains("is down"), "{said}");
            cluster.settle().await;
            assert_eq!(count_of("jobs: cancelled, data damaged"), 1);
        };
        simulate(seed, test).assert_clean();
    }
}

/// The leader remembers that the nodes have held the first job's slices, which suit the last job too.
/// But reading the files of a job that is then refused has pushed them out of the nodes' memory.
#[test]
fn a_job_stops_trying_to_load_a_damaged_block_from_caches_that_have_lost_it() {
    on_many_seeds(|| async {
        let plan = JobPlan::default();
        let (cluster, first) = start_job(nodes_for_slices(2, &plan, 2), plan.clone()).await;
        cluster.settle().await;
        for block in records(first).unwrap().data.unwrap().example_blocks {
            damage_every_copy(block.digest);
        }
        let large = JobPlan { data_seed: 1, rows: 400, parts: 8, ..plan.clone() }.prepare();
        assert_refused(&cluster, cluster.submit(&large).await.unwrap()).await;
        let source = Some(Source::SameAs(first));
        let job = cluster.submit_with(&plan.prepare(), source, None).await.unwrap();
        sleep(seconds(60)).await;
        let view = cluster.status(job).await.unwrap();
        assert_eq!(view.state, JobState::Stalled, "{:?}", view.waiting_for);
        assert!(!view.waiting_for.unwrap().contains("another try"));
        cluster.settle().await;
    });
}

/// Each job needs both nodes' memory. The disks can keep both jobs, but have working space for one.
fn two_jobs_with_working_space_for_one() -> (JobPlan, Rc<TinyJob>, Vec<NodePlan>) {
    let plan = JobPlan { rows: 200, classes: 60, epochs: 6, ..JobPlan::default() };
    let next = JobPlan { data_seed: 1, priority: Priority::Low, ..plan.clone() }.prepare();
    let mut nodes = least_nodes(&next.needs, with_disks(2, 0), |it| it.disk_bytes += 100);
    let specs = [0, 1].map(|node| nodes[node].spec(node));
    let reserved = next.needs.reservation(&[&specs[0], &specs[1]]);
    for (node, small) in nodes.iter_mut().zip(nodes_for_slices(2, &plan, 2)) {
        node.disk_bytes += (reserved.retained_bytes + reserved.working_bytes / 2) / 2;
        node.slice_budget = small.slice_budget;
    }
    (plan, next, nodes)
}

#[test]
fn a_job_with_a_damaged_input_leaves_its_nodes_and_its_working_space_to_the_next() {
    for seed in 0..8 {
        let test = async move {
            let (plan, next, nodes) = two_jobs_with_working_space_for_one();
            let (cluster, stalled) = stalled_job(nodes, plan, seed % 2 == 0).await;
            let next = cluster.submit(&next).await.unwrap();
            sleep(seconds(100)).await;
            let view = cluster.status(next).await.unwrap();
            assert_eq!(view.state, JobState::Done, "{:?}", view.waiting_for);
            assert_eq!(cluster.status(stalled.job).await.unwrap().state, JobState::Stalled);
            cluster.settle().await;
        };
        simulate(seed, test).assert_clean();
    }
}

/// The next job has taken its working space, so they must take turns.
#[test]
fn a_job_whose_input_returns_finishes_beside_the_one_that_has_its_working_space() {
    for seed in 0..8 {
        let test = async move {
            let (plan, next, nodes) = two_jobs_with_working_space_for_one();
            let (cluster, job) = start_job(nodes, plan).await;
            first_commit(job).await;
            let rows = records(job).unwrap().data.unwrap().example_blocks[0].digest;
            let sound_disk = disk::image(0);
            damage_every_copy(rows);
            restart(&cluster);
            sleep(seconds(60)).await;
            let next = cluster.submit(&next).await.unwrap();
            as_soon_as("it starts", async || records(next).unwrap().progress.started).await;
            cluster.crash(0);
            disk::put_back(0, &sound_disk, rows);
            cluster.boot(0);
            sleep(seconds(20)).await;
            assert_finishes(&cluster, job).await;
            assert_finishes(&cluster, next).await;
        };
        simulate(seed, test).assert_clean();
    }
}

/// The parent's job would rebuild the block that they share, but its own data is damaged.
#[test]
fn a_warm_start_says_so_when_its_parent_cannot_be_rebuilt_and_goes_on_when_it_can() {
    for seed in 0..8 {
        let test = async move {
            let (cluster, is_done) = (Cluster::start(NodePlan::large(2)).await, seed % 2 == 0);
            let first = JobPlan::default().prepare();
            let parent = cluster.submit(&first).await.unwrap();
            cluster.settle().await;
            let plan = JobPlan { data_seed: 1, ..JobPlan::default() }.prepare_from(&first);
            let child = cluster.submit_with(&plan, None, Some(parent)).await.unwrap();
            let block_of = |job| records(job).unwrap().blocks(counter(job)).next().unwrap().object;
            if is_done {
                cluster.settle().await;
                damage_every_copy(block_of(child).digest);
            }
            damage_every_copy(block_of(parent).digest);
            let rows = records(parent).unwrap().data.unwrap().example_blocks[0].digest;
            let sound_disk = disk::image(0);
            damage_every_copy(rows);
            restart(&cluster);
            sleep(seconds(100)).await;
            let view = cluster.status(child).await.unwrap();
            assert_eq!(view.state, if is_done { JobState::Done } else { JobState::Stalled });
            let error = view.error.expect("it says what is lost").message;
            let names_both = error.contains("the parent model") && error.contains("while job 1");
            assert!(names_both, "{error}");

            if seed < 4 {
                cluster.crash(0);
                disk::put_back(0, &sound_disk, rows);
                cluster.boot(0);
                sleep(seconds(100)).await;
                assert_finishes(&cluster, child).await;
                query(&cluster, child).await.unwrap();
            }
            cluster.settle().await;
        };
        simulate(seed, test).assert_clean();
    }
}

/// Training does not read the catalogue, so the checker must not excuse this job from finishing.
#[test]
fn a_job_whose_catalogue_is_damaged_trains_to_its_end() {
    let test = async {
        let plan = JobPlan { epochs: 100, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(2), plan).await;
        first_commit(job).await;
        damage_every_copy(records(job).unwrap().data.unwrap().catalogue[0].digest);
        query(&cluster, job).await.unwrap_err();
        as_soon_as("it says so", async || cluster.status(job).await.unwrap().error.is_some()).await;
        assert!(counter(job) < 100, "it is still training");
        cluster.finish_jobs().await;
        assert_eq!(counter(job), 100);
    };
    simulate(0, test).assert_clean();
}

/// The checker counts the copies at the first commit. The job could train without its catalogue.
#[test]
fn borrowed_data_whose_copies_only_seem_damaged_gets_its_third_copy_before_the_first_commit() {
    for seed in 0..8 {
        let test = async move {
            let (cluster, first) = finished_job(3).await;
            let catalogue = records(first).unwrap().data.unwrap().catalogue[0].digest;
            let holders = Vec::from_iter(disk::saved_copies(catalogue).iter().map(|it| it.node));
            let sound_disk = disk::image(holders[0]);
            damage_every_copy(catalogue);
            let plan = JobPlan { seed: 1, replicas: 3, ..JobPlan::default() };
            let plan = JobPlan { replicas_per_slice: Some(3), ..plan }.prepare();
            let job = cluster.submit_with(&plan, Some(Source::SameAs(first)), None).await.unwrap();
            sleep(seconds(60)).await;
            let view = cluster.status(job).await.unwrap();
            assert_eq!((view.state, view.committed_epoch), (JobState::Stalled, 0));
            assert!(view.error.unwrap().message.contains("every copy of the catalogue"));

            let next = JobPlan { data_seed: 1, ..JobPlan::default() }.prepare();
            let next = cluster.submit(&next).await.unwrap();
            eventually("the next job ends", async || counter(next) == 3).await;
            if seed % 2 == 0 {
                cluster.crash(holders[0]);
                disk::put_back(holders[0], &sound_disk, catalogue);
                cluster.boot(holders[0]);
                assert_finishes(&cluster, job).await;
            }
            cluster.settle().await;
        };
        simulate(seed, test).assert_clean();
    }
}

/// The catalogue may read well again, but that would not bring the example block back.
#[test]
fn a_job_with_a_damaged_input_fails_if_another_is_gone_for_good() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 12, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(2), plan).await;
        first_commit(job).await;
        let catalogue = records(job).unwrap().data.unwrap().catalogue[0].digest;
        let old_disk = disk::image(0);
        (0..2).for_each(|node| cluster.crash(node));
        (0..2).for_each(|node| disk::replace(node, disk::Image::default()));
        disk::put_back(0, &old_disk, catalogue);
        damage_every_copy(catalogue);
        cluster.boot(0);
        eventually("the damage is found", async || count_of("recovered: damaged copies found") > 0)
            .await;
        cluster.boot(1);
        sleep(seconds(60)).await;
        let view = cluster.status(job).await.unwrap();
        assert_eq!(view.state, JobState::Failed, "{view:?}");
        assert!(view.error.unwrap().message.contains("is gone"));
    });
}

#[test]
fn a_warm_start_does_not_wait_for_its_own_statistics_once_it_has_its_schedule() {
    on_many_seeds(|| async {
        let first = JobPlan::default().prepare();
        let cluster = Cluster::start(NodePlan::large(2)).await;
        let parent = cluster.submit(&first).await.unwrap();
        cluster.settle().await;
        let child = JobPlan { data_seed: 1, ..JobPlan::default() }.prepare_from(&first);
        let job = cluster.submit_with(&child, None, Some(parent)).await.unwrap();
        as_soon_as("it has its schedule", async || records(job).unwrap().schedule.is_some()).await;
        // Nothing can be committed until the scrubbers have found the damage.
        cluster.nodes().into_iter().for_each(|node| disk::fail_writes(node, Some(ErrorKind::Io)));
        damage_every_copy(records(job).unwrap().data.unwrap().stats.digest);
        sleep(seconds(60)).await;
        assert_eq!(counter(job), 0);
        cluster.nodes().into_iter().for_each(|node| disk::fail_writes(node, None));
        assert_finishes(&cluster, job).await;
    });
}
