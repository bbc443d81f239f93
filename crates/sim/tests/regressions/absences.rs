//! Objects that are out of reach or gone, while the files that they came from stay, change or go.

use rotamax_base::ErrorKind;
use rotamax_client::{Data, NewJob};
use rotamax_sim::Files;
use rotamax_wire::{JobState, JobView, Object, Source, Timeouts};

use crate::*;

const CHANGES: [Files; 3] = [Files::Gone, Files::Relabelled, Files::LabelsMoved];

/// Runs a test on a few seeds for each way in which files can change.
fn for_each_change<F: Future<Output = ()> + 'static>(regression_test: fn(Files) -> F) {
    for (seed, files) in (0..9).zip(CHANGES.into_iter().cycle()) {
        println!("seed {seed}, {files:?}");
        simulate(seed, regression_test(files)).assert_clean();
    }
}

async fn submit_shared(cluster: &Cluster, plan: JobPlan) -> JobId {
    let job = plan.prepare();
    cluster.submit_with(&job, Some(cluster.share(&job)), None).await.unwrap()
}

async fn finished_shared_job(nodes: usize) -> (Cluster, JobId) {
    let cluster = Cluster::start(NodePlan::large(nodes)).await;
    let job = submit_shared(&cluster, JobPlan::default()).await;
    cluster.settle().await;
    (cluster, job)
}

fn class_block(job: JobId) -> Object {
    records(job).unwrap().blocks(counter(job)).next().unwrap().object
}

fn example_block(job: JobId) -> Object {
    records(job).unwrap().data.unwrap().example_blocks[0]
}

fn catalogue(job: JobId) -> Object {
    records(job).unwrap().data.unwrap().catalogue[0]
}

/// Restarts the cluster without the nodes that have copies of these objects, and returns those.
fn restart_without_holders(cluster: &Cluster, objects: &[Object]) -> Vec<usize> {
    let copies = objects.iter().flat_map(|object| disk::saved_copies(object.digest));
    let late = Vec::from_iter(BTreeSet::from_iter(copies.map(|copy| copy.node)));
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    cluster.others(&late).into_iter().for_each(|node| cluster.boot(node));
    late
}

/// Destroys these objects while every node is down, so that no node has them in memory either.
fn destroy(cluster: &Cluster, objects: &[Object]) {
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    objects.iter().for_each(|object| damage_every_copy(object.digest));
    cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
}

async fn status_when(cluster: &Cluster, job: JobId, holds: impl Fn(&JobView) -> bool) -> JobView {
    let is_shown = async || cluster.status(job).await.is_ok_and(|view| holds(&view));
    eventually("the status shows it", is_shown).await;
    cluster.status(job).await.unwrap()
}

async fn assert_whole(cluster: &Cluster, job: JobId) {
    cluster.settle().await;
    let view = status_when(cluster, job, |it| it.error.is_none() && it.waiting_for.is_none()).await;
    assert_eq!(view.state, JobState::Done);
    eventually("it answers", async || query(cluster, job).await.is_ok()).await;
}

#[test]
fn a_done_job_outlasts_a_staggered_start_after_its_files_have_changed() {
    for_each_change(|files| async move {
        let (cluster, job) = finished_shared_job(7).await;
        cluster.change_files(job, files);
        let late = restart_without_holders(&cluster, &[class_block(job), example_block(job)]);
        sleep(seconds(200)).await;
        let view = cluster.status(job).await.unwrap();
        assert_eq!(view.state, JobState::Done);
        // Relabelled files give the same example blocks, with which the model can be rebuilt.
        if files != Files::Relabelled {
            assert!(view.waiting_for.unwrap().contains("on a node that is down"));
        }
        late.into_iter().for_each(|node| cluster.boot(node));
        assert_whole(&cluster, job).await;
    });
}

#[test]
fn a_running_job_waits_for_its_own_data_and_does_not_take_that_of_changed_files() {
    for_each_change(|files| async move {
        let cluster = Cluster::start(NodePlan::large(6)).await;
        let job = submit_shared(&cluster, JobPlan { epochs: 8, ..JobPlan::default() }).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        cluster.change_files(job, files);
        let late = restart_without_holders(&cluster, &[catalogue(job), example_block(job)]);
        assert!(counter(job) < 8);
        sleep(seconds(100)).await;
        late.into_iter().for_each(|node| cluster.boot(node));
        assert_whole(&cluster, job).await;
    });
}

#[test]
fn a_running_job_tries_its_files_once_more_when_its_data_turns_out_to_be_gone() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(6)).await;
        let job = submit_shared(&cluster, JobPlan { epochs: 8, ..JobPlan::default() }).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        cluster.change_files(job, Files::Gone);
        let late = restart_without_holders(&cluster, &[example_block(job)]);
        sleep(seconds(70)).await;
        cluster.change_files(job, Files::Unchanged);
        for node in late {
            disk::replace(node, disk::Image::default());
            cluster.boot(node);
        }
        assert_whole(&cluster, job).await;
    });
}

/// Returns a done job and a running one, whose uploaded data is on nodes that have been forgotten.
async fn jobs_on_forgotten_nodes() -> (Cluster, [JobId; 2], Vec<usize>) {
    let timeouts = Timeouts { forget: seconds(10), ..Timeouts::default() };
    let cluster = Cluster::start_with(NodePlan::large(7), timeouts).await;
    let done = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
    cluster.settle().await;
    let plan = JobPlan { epochs: 8, seed: 1, ..JobPlan::default() };
    let running = cluster.submit(&plan.prepare()).await.unwrap();
    as_soon_as("an epoch is committed", async || counter(running) > 0).await;
    let late = restart_without_holders(&cluster, &[class_block(done), example_block(done)]);
    sleep(seconds(60)).await;
    // The next leader must know of those nodes too.
    let leader = cluster.leader().await;
    cluster.crash(leader);
    cluster.boot(leader);
    sleep(seconds(60)).await;
    assert_eq!(cluster.client.cluster().await.unwrap().nodes.len(), 7 - late.len());
    for (job, state) in [(done, JobState::Done), (running, JobState::Stalled)] {
        let view = cluster.status(job).await.unwrap();
        assert_eq!(view.state, state);
        assert!(view.error.unwrap().message.contains("rotamax cluster forget"));
    }
    (cluster, [done, running], late)
}

#[test]
fn jobs_go_on_when_nodes_return_that_were_down_for_long_enough_to_be_forgotten() {
    on_many_seeds(|| async {
        let (cluster, jobs, late) = jobs_on_forgotten_nodes().await;
        late.into_iter().for_each(|node| cluster.boot(node));
        for job in jobs {
            assert_whole(&cluster, job).await;
        }
    });
}

#[test]
fn an_admin_can_say_that_nodes_which_were_forgotten_are_gone_for_good() {
    on_many_seeds(|| async {
        let (cluster, [done, running], late) = jobs_on_forgotten_nodes().await;
        for node in late {
            disk::replace(node, disk::Image::default());
            forget(&cluster, node, true).await.unwrap();
        }
        status_when(&cluster, running, |view| view.state == JobState::Failed).await;
        let view = cluster.status(done).await.unwrap();
        assert_eq!(view.state, JobState::Done);
        assert!(view.error.unwrap().message.contains("is gone"));
    });
}

#[test]
fn changed_files_never_replace_a_catalogue_and_the_right_ones_bring_it_back() {
    for_each_change(|files| async move {
        let (cluster, job) = finished_shared_job(3).await;
        // Moved labels give the same catalogue, so that case needs an example block to be missed.
        let lost = [catalogue(job), class_block(job), example_block(job)];
        cluster.change_files(job, files);
        destroy(&cluster, &lost);
        let view = status_when(&cluster, job, |view| view.error.is_some()).await;
        assert!(view.error.unwrap().message.contains("from the job's files"));
        sleep(seconds(100)).await;
        query(&cluster, job).await.unwrap_err();
        cluster.change_files(job, Files::Unchanged);
        assert_whole(&cluster, job).await;
    });
}

#[test]
fn files_whose_rows_have_only_changed_their_order_still_replace_what_is_lost() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_shared_job(3).await;
        cluster.change_files(job, Files::Reordered);
        destroy(&cluster, &[catalogue(job), class_block(job), example_block(job)]);
        assert_whole(&cluster, job).await;
    });
}

#[test]
fn a_lost_catalogue_is_read_again_or_is_reported() {
    on_many_seeds(|| async {
        let (cluster, shared) = finished_shared_job(3).await;
        let plan = JobPlan { data_seed: 1, classes: 11, ..JobPlan::default() };
        let uploaded = cluster.submit(&plan.prepare()).await.unwrap();
        cluster.settle().await;
        destroy(&cluster, &[catalogue(shared), catalogue(uploaded)]);
        let view = status_when(&cluster, uploaded, |view| view.error.is_some()).await;
        assert!(view.error.unwrap().message.contains("every copy of the catalogue"));
        assert_whole(&cluster, shared).await;
    });
}

#[test]
fn a_model_that_still_answers_warns_that_its_data_is_gone() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(3).await;
        destroy(&cluster, &[example_block(job)]);
        let warns = |view: &JobView| view.warnings.iter().any(|it| it.contains("example block 0"));
        assert_eq!(status_when(&cluster, job, warns).await.error, None);
        query(&cluster, job).await.unwrap();
    });
}

#[test]
fn a_job_that_took_anothers_data_reads_the_files_again_even_if_that_job_is_deleted() {
    on_many_seeds(|| async {
        let (cluster, first) = finished_shared_job(3).await;
        let plan = JobPlan { seed: 1, ..JobPlan::default() }.prepare();
        let second = cluster.submit_with(&plan, Some(Source::SameAs(first)), None).await.unwrap();
        cluster.delete(first).await.unwrap();
        cluster.settle().await;
        destroy(&cluster, &[example_block(second), class_block(second)]);
        sleep(seconds(60)).await;
        assert_whole(&cluster, second).await;
    });
}

#[test]
fn jobs_that_share_a_reading_of_their_files_all_say_that_it_has_failed() {
    on_many_seeds(|| async {
        let (cluster, first) = finished_shared_job(3).await;
        let plan = JobPlan { seed: 1, ..JobPlan::default() }.prepare();
        let second = cluster.submit_with(&plan, Some(Source::SameAs(first)), None).await.unwrap();
        cluster.settle().await;
        cluster.change_files(first, Files::Gone);
        destroy(&cluster, &[catalogue(first)]);
        for job in [first, second] {
            status_when(&cluster, job, |view| view.error.is_some()).await;
        }
    });
}

#[test]
fn a_warm_start_waits_while_its_parent_is_rebuilt() {
    for epochs_of_the_child in [0, 2] {
        let regression_test = move || async move {
            let cluster = Cluster::start(NodePlan::large(3)).await;
            let first = JobPlan { epochs: 12, ..JobPlan::default() }.prepare();
            let parent = cluster.submit(&first).await.unwrap();
            cluster.settle().await;
            let plan = JobPlan { epochs: 1, seed: 1, ..JobPlan::default() }.prepare_from(&first);
            let child = cluster.submit_with(&plan, None, Some(parent)).await.unwrap();
            let mut lost = vec![class_block(parent)];
            if epochs_of_the_child > 0 {
                cluster.settle().await;
                lost.push(class_block(child));
            }
            assert_eq!(counter(child), epochs_of_the_child);
            destroy(&cluster, &lost);
            sleep(seconds(60)).await;
            assert_whole(&cluster, child).await;
        };
        (0..5).for_each(|seed| simulate(seed, regression_test()).assert_clean());
    }
}

/// The checker counts the copies at the first commit.
#[test]
fn borrowed_data_and_a_parent_get_their_third_copies_before_the_first_commit() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(4)).await;
        let first = JobPlan::default().prepare();
        let parent = cluster.submit(&first).await.unwrap();
        cluster.settle().await;
        let plan = JobPlan { replicas: 3, ..JobPlan::default() }.prepare_from(&first);
        let source = Some(Source::SameAs(parent));
        let child = cluster.submit_with(&plan, source, Some(parent)).await.unwrap();
        assert_finishes(&cluster, child).await;
    });
}

#[test]
fn a_done_job_whose_files_have_outgrown_the_disks_holds_up_no_other_job() {
    let regression_test = || async {
        let small = |plan| NodePlan { disk_bytes: 400 << 10, ..plan };
        let cluster = Cluster::start(NodePlan::large(3).into_iter().map(small).collect()).await;
        let plan = JobPlan { rows: 200, parts: 20, ..JobPlan::default() };
        let job = submit_shared(&cluster, plan).await;
        cluster.settle().await;
        cluster.change_files(job, Files::Grown);
        destroy(&cluster, &[example_block(job), class_block(job)]);
        let view = status_when(&cluster, job, |view| view.error.is_some()).await;
        assert!(view.error.unwrap().message.contains("they have changed"));
        let plan = JobPlan { data_seed: 1, ..JobPlan::default() };
        assert_finishes(&cluster, cluster.submit(&plan.prepare()).await.unwrap()).await;
    };
    (0..3).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

#[test]
fn a_running_job_outlasts_disks_that_give_wrong_bytes_for_a_while() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 8, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        let set =
            |fault| cluster.nodes().into_iter().for_each(|node| disk::fail_reads(node, fault));
        set(Some(disk::ReadFault::WrongBytes));
        query(&cluster, job).await.unwrap_err();
        status_when(&cluster, job, |view| view.error.is_some()).await;
        sleep(seconds(60)).await;
        set(None);
        assert_whole(&cluster, job).await;
    });
}

#[test]
fn a_job_outlasts_five_minutes_of_wrong_bytes_at_any_point_of_its_life() {
    for seed in 0..8 {
        let regression_test = async move {
            let plan = JobPlan { epochs: 8, ..JobPlan::default() };
            let (cluster, job) = start_job(NodePlan::large(3), plan).await;
            let has_got_there = async || match (seed % 4, records(job).unwrap()) {
                (0, _) => true,
                (1, records) => records.progress.started,
                (2, records) => records.data.is_some(),
                (_, records) => records.progress.committed_epoch > 0,
            };
            as_soon_as("the job has got there", has_got_there).await;
            let set =
                |fault| cluster.nodes().into_iter().for_each(|it| disk::fail_reads(it, fault));
            set(Some(disk::ReadFault::WrongBytes));
            sleep(seconds(300)).await;
            let view = cluster.status(job).await.unwrap();
            let said = view.error.map(|it| it.message).or(view.waiting_for).unwrap();
            assert!(view.state != JobState::Failed && said.contains(" on node"), "{said}");
            set(None);
            assert_whole(&cluster, job).await;
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn jobs_name_the_nodes_that_cannot_read_what_they_wait_for() {
    on_many_seeds(|| async {
        let (cluster, first) = finished_job(3).await;
        for (node, copy) in disk::all_copies() {
            disk::set_unreadable(node, copy, copy.object == catalogue(first));
        }
        query(&cluster, first).await.unwrap_err();
        let plan = JobPlan { seed: 1, ..JobPlan::default() }.prepare();
        let second = cluster.submit_with(&plan, Some(Source::SameAs(first)), None).await.unwrap();
        let names_them = |it: &str| it.starts_with("the catalogue, which cannot be read on node");
        for job in [first, second] {
            status_when(&cluster, job, |it| it.waiting_for.as_deref().is_some_and(names_them))
                .await;
        }
        let nodes = cluster.client.cluster().await.unwrap().nodes;
        let holders = disk::saved_copies(catalogue(first).digest);
        for (index, node) in nodes.iter().enumerate() {
            let expected = holders.iter().filter(|copy| copy.node == index).count();
            assert_eq!(node.unreadable_copies, expected as u64);
        }
    });
}

/// The rows are only put in another order, so the data keeps its shape and its catalogue.
#[test]
fn a_job_does_not_train_on_files_that_have_changed_since_it_was_admitted() {
    let regression_test = || async {
        let slow = |plan| NodePlan { longest_work: Duration::from_millis(200), ..plan };
        let cluster = Cluster::start(NodePlan::large(3).into_iter().map(slow).collect()).await;
        let job = submit_shared(&cluster, JobPlan::default()).await;
        let is_admitted = async || records(job).unwrap().progress.shape.is_some();
        as_soon_as("it is admitted", is_admitted).await;
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        assert!(records(job).unwrap().data.is_none());
        cluster.change_files_before_they_are_stored(job, Files::LabelsMoved);
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        cluster.finish_jobs().await;
    };
    for seed in 0..4 {
        // The checker allows no job to fail like this, but it would name a wrong model first.
        let violation = simulate(seed, regression_test()).violation.expect("it cannot finish");
        assert!(violation.contains("the files have changed since"), "{violation}");
    }
}

#[test]
fn a_key_is_refused_for_changed_files_though_the_leader_dies_while_they_are_compared() {
    for_each_change(|files| async move {
        let cluster = Cluster::start(NodePlan::large(4)).await;
        let prepared = JobPlan::default().prepare();
        let data = Data::InPlace(cluster.share(&prepared));
        let keyed = NewJob { key: Some(7), ..prepared.submission.clone() };
        let submit = async || cluster.client.submit(&keyed, &data, &|_| {}).await.map(|it| it.job);
        let job = submit().await.unwrap();
        cluster.settle().await;
        for files in [files, Files::Unchanged] {
            cluster.change_files(job, files);
            let leader = cluster.leader().await;
            let crash = async {
                sleep(Duration::from_millis(30)).await;
                cluster.crash(leader);
                cluster.boot(leader);
            };
            let repeated = futures::join!(submit(), crash).0.map_err(|error| error.kind);
            let expected =
                if files == Files::Unchanged { Ok(job) } else { Err(ErrorKind::BadInput) };
            assert_eq!(repeated, expected);
        }
        cluster.settle().await;
    });
}
