//! Jobs whose temporary files are large beside each disk, or beside the data.

use std::collections::BTreeMap;

use rotamax_base::{ByteSize, ErrorKind};
use rotamax_sim::{TinyJob, Values};
use rotamax_wire::{Measured, Object};

use crate::{
    capacity::{least_nodes, with_disks},
    *,
};

fn on_a_few_seeds<F: Future<Output = ()> + 'static>(regression_test: fn() -> F) {
    (0..3).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

fn least_disks(job: &TinyJob, nodes: usize) -> Vec<NodePlan> {
    let grow = |node: &mut NodePlan| node.disk_bytes += node.disk_bytes / 100;
    least_nodes(&job.needs, with_disks(nodes, 1000), grow)
}

/// A table's summary has a sample of its rows, which takes more than the rows themselves.
fn table(rows: u32, parts: u32) -> JobPlan {
    JobPlan { values: Values::Table, rows, classes: 4, parts, epochs: 1, ..JobPlan::default() }
}

#[test]
fn a_summary_that_is_larger_than_any_disk_is_saved_in_parts() {
    on_a_few_seeds(|| async {
        let job = table(1200, 40).prepare();
        let cluster = Cluster::start(least_disks(&job, 40)).await;
        let merged_bytes = job.needs.measured.summary_bytes / 2;
        assert!(merged_bytes > 2 * cluster.plans()[0].disk_bytes);
        assert_finishes(&cluster, cluster.submit(&job).await.unwrap()).await;
    });
}

#[test]
fn the_disk_that_a_refusal_advises_is_enough_even_if_the_files_could_not_be_counted() {
    const NODES: usize = 3;
    for (values, disk_bytes, is_counted) in [
        (Values::Table, 20_000, false),
        (Values::Text, 20_000, false),
        (Values::Counts, 2_000, false),
        (Values::Counts, 60_000, true),
    ] {
        let plan = JobPlan { values, ..table(1000, 3) };
        let (advice, same_plan) = (std::rc::Rc::new(std::cell::Cell::new(0)), plan.clone());
        let told = advice.clone();
        let refuse = async move {
            let (cluster, job) =
                (Cluster::start(with_disks(NODES, disk_bytes)).await, plan.prepare());
            let began = now();
            let job = cluster.submit_with(&job, Some(cluster.share(&job)), None).await.unwrap();
            cluster.finish_jobs().await;
            let error = cluster.status(job).await.unwrap().error.unwrap();
            assert!(error.kind == ErrorKind::NoCapacity && now() < began + seconds(30), "{error}");
            assert_eq!(error.message.contains("no space even to count"), !is_counted, "{error}");
            let (_, more) = error.message.split_once("would fit with ").expect(&error.message);
            told.set(more.split_once(" more").unwrap().0.parse::<ByteSize>().unwrap().0);
        };
        simulate(0, refuse).assert_clean();
        let follow = async move {
            let nodes = with_disks(NODES, disk_bytes + advice.get() / NODES as u64);
            let (cluster, job) = (Cluster::start(nodes).await, same_plan.prepare());
            let job = cluster.submit_with(&job, Some(cluster.share(&job)), None).await.unwrap();
            assert_finishes(&cluster, job).await;
        };
        simulate(0, follow).assert_clean();
    }
}

/// The leader does not see the disks as full, because no step leaves anything on them.
#[test]
fn a_job_that_cannot_fit_is_refused_soon_though_its_steps_are_slow_to_fail() {
    on_a_few_seeds(|| async {
        let slow = |plan| NodePlan { longest_work: seconds(10), ..plan };
        let cluster = Cluster::start(with_disks(3, 20_000).into_iter().map(slow).collect()).await;
        let full = Some(ErrorKind::NoCapacity);
        cluster.nodes().into_iter().for_each(|node| disk::fail_writes(node, full));
        let job = table(1000, 1).prepare();
        let job = cluster.submit_with(&job, Some(cluster.share(&job)), None).await.unwrap();
        // Forty tries take over twice as long.
        sleep(seconds(300)).await;
        let error = cluster.status(job).await.unwrap().error.expect("it has been refused");
        assert!(error.message.contains("would fit with"), "{error}");
    });
}

#[test]
fn a_job_that_fits_outlasts_file_systems_that_are_full_for_a_while_and_is_told_if_they_stay_so() {
    on_a_few_seeds(|| fill_the_file_systems(NodePlan::large(3)));
    // The job fits on these disks, but the upper bound on its size does not.
    on_a_few_seeds(|| fill_the_file_systems(with_disks(3, 330 << 10)));
}

async fn fill_the_file_systems(nodes: Vec<NodePlan>) {
    let cluster = Cluster::start(nodes).await;
    let set = |kind| cluster.nodes().into_iter().for_each(|it| disk::fail_writes(it, kind));
    let submit = async || {
        let job = table(190, 3).prepare();
        cluster.submit_with(&job, Some(cluster.share(&job)), None).await
    };
    set(Some(ErrorKind::NoCapacity));
    let refused = submit().await.unwrap();
    cluster.finish_jobs().await;
    let error = cluster.status(refused).await.unwrap().error.unwrap();
    assert!(error.message.contains("Check that their file systems"), "{error}");

    let job = submit().await.unwrap();
    sleep(seconds(40)).await;
    set(None);
    assert_finishes(&cluster, job).await;
}

#[test]
fn many_small_files_are_parsed_in_few_steps_wherever_they_are() {
    on_a_few_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(3)).await;
        for is_shared in [false, true] {
            let job = table(600, 300).prepare();
            let source = is_shared.then(|| cluster.share(&job));
            let job = cluster.submit_with(&job, source, None).await.unwrap();
            assert_finishes(&cluster, job).await;
            assert_eq!(records(job).unwrap().progress.measured.chunks, 8);
        }
    });
}

/// The scenarios with tight disks rely on this. It was once out by some tens of bytes.
#[test]
fn admission_measures_what_the_simulator_expects() {
    on_a_few_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(3)).await;
        for values in
            [Values::Counts, Values::OutOfScale, Values::Pairs, Values::Text, Values::Table]
        {
            let job = JobPlan { values, ..JobPlan::default() }.prepare();
            let id = cluster.submit(&job).await.unwrap();
            assert_finishes(&cluster, id).await;
            let measured = records(id).unwrap().progress.measured;
            assert!(measured.stored_bytes.unwrap() <= job.needs.data_bytes());
            // With more shards, fewer of the terms that tie for the last place count towards the pages.
            let catalogue_bytes = measured.catalogue_bytes.max(job.needs.measured.catalogue_bytes);
            // The sizes that are left out bound the memory of steps, which tiny jobs never lack.
            let measured = Measured {
                chunk_limit_bytes: 0,
                shuffle: Default::default(),
                terms_per_kib: None,
                stored_bytes: None,
                catalogue_bytes,
                ..measured
            };
            assert_eq!(measured, job.needs.measured);
        }
    });
}

/// The test above gets both its figures from one formula. This one looks at the disks.
#[test]
fn admission_measures_the_bytes_that_are_really_stored() {
    async fn compare(values: Values) {
        let cluster = Cluster::start(NodePlan::large(3)).await;
        let job = JobPlan { values, ..JobPlan::default() }.prepare();
        // The size of each object that has been on a disk by the time that the features are numbered.
        let mut seen = BTreeMap::new();
        let watch = async {
            loop {
                for (_, copy) in disk::all_copies() {
                    seen.insert(copy.object.digest, copy.object.file_bytes());
                }
                if rotamax_sim::count_of("numberings of features begun") > 0 {
                    std::future::pending::<()>().await;
                }
                sleep(Duration::from_micros(200)).await;
            }
        };
        let submit = async {
            let id = cluster.submit(&job).await.unwrap();
            eventually("it has its data", async || records(id).unwrap().data.is_some()).await;
            records(id).unwrap()
        };
        let records =
            tokio::select! { biased; records = submit => records, _ = watch => unreachable!() };
        let (measured, data) = (records.progress.measured, records.data.unwrap());

        assert_eq!(measured.header_bytes, data.catalogue[0].bytes + data.stats.bytes);
        let catalogue_bytes = Object::total_bytes(&data.catalogue) + data.stats.bytes;
        let most_bytes = catalogue_bytes + catalogue_bytes / 32;
        assert!((catalogue_bytes..=most_bytes).contains(&measured.catalogue_bytes), "{measured:?}");
        if matches!(values, Values::Text | Values::Table) {
            // These are parsed twice, and the disks do not show which reading an object is from.
            return;
        }

        // Apart from the uploads, they are the outputs of parsing and of counting.
        seen.retain(|digest, _| records.uploads.iter().all(|it| it.digest != *digest));
        let stored_bytes: u64 = seen.values().sum();
        let counted_bytes = measured.parsed_bytes + measured.rank_bytes;
        let most_bytes = stored_bytes + stored_bytes / 32;
        assert!(
            (stored_bytes..=most_bytes).contains(&counted_bytes),
            "{stored_bytes} {measured:?}"
        );
    }
    for values in [Values::Counts, Values::OutOfScale, Values::Pairs, Values::Text, Values::Table] {
        (0..3).for_each(|seed| simulate(seed, compare(values)).assert_clean());
    }
}
