//! Committed epochs are backed up in the store that has the records, as in `rotamax run`.

use futures::future::join_all;
use rotamax_sim::{count_of, record_store};

use crate::*;

const EPOCHS_BEFORE: u32 = 60;
const REPEATED_EPOCHS: &str = "recovered: rebuilds begun";

/// Returns once a job has committed many epochs. Its lists of class blocks are long enough to be dropped.
async fn job_under_way() -> (Cluster, JobId) {
    record_store::choose(4, Duration::from_millis(50));
    record_store::keep_backups();
    let cluster = Cluster::start(NodePlan::large(4)).await;
    let job = JobPlan { classes: 24, epochs: EPOCHS_BEFORE + 30, ..JobPlan::default() }.prepare();
    let job = cluster.submit_with(&job, Some(cluster.share(&job)), None).await.unwrap();
    as_soon_as("many epochs are committed", async || counter(job) >= EPOCHS_BEFORE).await;
    (cluster, job)
}

/// Has empty machines take the place of all, and returns how many epochs they repeat to finish the job.
async fn finish_on_new_machines(cluster: &Cluster, job: JobId) -> u64 {
    assert!(counter(job) < EPOCHS_BEFORE + 30);
    for node in cluster.nodes() {
        cluster.crash(node);
        disk::replace(node, disk::Image::default());
    }
    cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
    assert_finishes(cluster, job).await;
    count_of(REPEATED_EPOCHS)
}

#[test]
fn new_machines_go_on_from_a_recent_epoch_when_all_have_gone_without_notice() {
    on_many_seeds(|| async {
        let (cluster, job) = job_under_way().await;
        let repeated = finish_on_new_machines(&cluster, job).await;
        assert!(repeated < u64::from(EPOCHS_BEFORE) / 2, "{repeated} epochs were repeated");
    });
}

#[test]
fn machines_that_are_all_given_notice_leave_their_last_epoch_behind() {
    on_many_seeds(|| async {
        let (cluster, job) = job_under_way().await;
        let notices =
            cluster.nodes().into_iter().map(|node| cluster.give_notice(node, seconds(30)));
        assert!(join_all(notices).await.iter().all(Option::is_some), "a node had to be killed");
        assert_eq!(finish_on_new_machines(&cluster, job).await, 0);
    });
}

#[test]
fn the_last_epoch_leaves_the_store_to_the_model_unless_the_machines_are_given_notice() {
    on_many_seeds(|| async {
        let (cluster, job) = job_under_way().await;
        as_soon_as("the last epoch is committed", async || counter(job) == EPOCHS_BEFORE + 30)
            .await;
        let last = records(job).unwrap().normalizers.into_values().last().unwrap()[0].object.digest;
        let is_stored = || {
            let mut is_stored = false;
            record_store::edit_backups(|name, _| {
                is_stored |= name.starts_with(&last.to_string());
                true
            });
            is_stored
        };
        sleep(seconds(5)).await;
        assert!(!is_stored());
        let notices =
            cluster.nodes().into_iter().map(|node| cluster.give_notice(node, seconds(10)));
        assert!(join_all(notices).await.iter().all(Option::is_some), "a node had to be killed");
        assert!(is_stored());
    });
}

#[test]
fn backups_that_are_damaged_or_missing_are_computed_again() {
    on_many_seeds(|| async {
        let (cluster, job) = job_under_way().await;
        let mut number = 0;
        record_store::edit_backups(|_, bytes| {
            number += 1;
            match number % 4 {
                0 => bytes[0] ^= 1,
                1 => drop(bytes.pop()),
                _ => {}
            }
            number % 4 != 2
        });
        assert!(finish_on_new_machines(&cluster, job).await > 0);
    });
}

#[test]
fn the_store_keeps_only_the_last_weights_and_nothing_of_a_deleted_job() {
    on_many_seeds(|| async {
        let (cluster, job) = job_under_way().await;
        let stored = || {
            let mut count = 0;
            record_store::edit_backups(|_, _| {
                count += 1;
                true
            });
            count
        };
        assert_finishes(&cluster, job).await;
        let records = records(job).unwrap();
        let normalizers = records.normalizers.values().flatten().map(|it| it.object.digest);
        // The schedule, the statistics and the order of the classes.
        let others = records.data.unwrap().catalogue.len() + 3;
        let needed = 12 + BTreeSet::from_iter(normalizers).len() + others;
        eventually("the old epochs are removed", async || stored() == needed).await;
        cluster.delete(job).await.unwrap();
        eventually("the store is empty", async || stored() == 0).await;
    });
}
