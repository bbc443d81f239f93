//! A job of which one record in etcd cannot be used.

use rotamax_base::ErrorKind;
use rotamax_sim::{etcd, note_damaged};
use rotamax_wire::{
    JobState, Timeouts,
    record::{JobKey, Key},
};

use crate::*;

/// Overwrites a record, and has a new leader read it. Returns the old value.
async fn overwrite(key: &Key, value: &[u8]) -> Vec<u8> {
    let old = etcd::record(key).unwrap();
    note_damaged(key);
    etcd::forge_record(key, value.to_vec());
    etcd::expire_leases();
    sleep(seconds(30)).await;
    old
}

/// The checker sees to it that no copy of the damaged job's objects is removed meanwhile.
#[test]
fn a_damaged_job_is_set_aside_with_its_objects_and_answers_again_once_it_is_mended() {
    let cases: [(JobKey, &'static [u8], JobState); 9] = [
        (JobKey::Submission, b"junk", JobState::Damaged),
        (JobKey::Progress, b"{\"committed_epoch\":null}", JobState::Done),
        (JobKey::Data, b"junk", JobState::Done),
        (JobKey::Data, b"{\"pages_of\":7,\"count\":2}", JobState::Done),
        (JobKey::Schedule, b"", JobState::Done),
        (JobKey::Epoch(1), b"{}", JobState::Done),
        (JobKey::Normalizers(2), b"junk", JobState::Done),
        (JobKey::Blocks(3, 0), b"junk", JobState::Done),
        (JobKey::Blocks(3, 0), b"[]", JobState::Done),
    ];
    for (seed, (key, value, state)) in (0..).zip(cases) {
        let regression_test = async move {
            let (cluster, job) = finished_job(3).await;
            let (before, key) = (cluster.status(job).await.unwrap(), Key::Job(job, key));
            let old = overwrite(&key, value).await;
            let view = cluster.status(job).await.unwrap();
            assert_eq!((view.state, view.committed_epoch), (state, 3), "{key}");
            assert_eq!((view.name, view.user), (before.name, before.user));
            assert!(view.error.unwrap().message.contains("is set aside"));
            assert_eq!(query(&cluster, job).await.unwrap_err().kind, ErrorKind::NotFound);
            assert_eq!(cluster.client.keep(job, true).await.unwrap_err().kind, ErrorKind::NotFound);

            // Another job with the same objects comes and goes.
            let twin = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
            assert_finishes(&cluster, twin).await;
            cluster.delete(twin).await.unwrap();
            sleep(seconds(10)).await;

            assert_eq!(overwrite(&key, &old).await, value, "the record was left as it was");
            cluster.settle().await;
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn deleting_a_damaged_job_leaves_nothing() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(NodePlan::large(3), JobPlan::default()).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        overwrite(&Key::Job(job, JobKey::Data), b"junk").await;
        assert_eq!(cluster.status(job).await.unwrap().state, JobState::Damaged);
        cluster.delete(job).await.unwrap();
        cluster.settle().await;
    });
}

#[test]
fn the_cluster_does_without_an_event_or_the_record_of_a_node() {
    for key in [Key::Event(1), Key::Node("node1".into())] {
        let regression_test = async move {
            let (cluster, job) = finished_job(3).await;
            overwrite(&key, b"junk").await;
            query(&cluster, job).await.unwrap();
            assert_eq!(cluster.client.cluster().await.unwrap().nodes.len(), 3);
        };
        simulate(0, regression_test).assert_clean();
    }
}

/// While its record is damaged, nothing shows that the job's catalogue is on those nodes.
#[test]
fn a_job_waits_for_nodes_that_were_forgotten_while_it_was_set_aside() {
    for seed in 0..4 {
        let regression_test = async {
            let timeouts = Timeouts { forget: seconds(10), ..Timeouts::default() };
            let cluster = Cluster::start_with(NodePlan::large(5), timeouts).await;
            let plan = JobPlan { epochs: 40, ..JobPlan::default() };
            let job = cluster.submit(&plan.prepare()).await.unwrap();
            first_commit(job).await;
            let catalogue = records(job).unwrap().data.unwrap().catalogue[0].digest;
            let holders = Vec::from_iter(disk::saved_copies(catalogue).iter().map(|it| it.node));
            holders.iter().for_each(|&node| cluster.crash(node));
            let key = Key::Job(job, JobKey::Data);
            let old = overwrite(&key, b"junk").await;
            assert_eq!(cluster.client.cluster().await.unwrap().nodes.len(), 3);
            assert!(counter(job) < 40);
            overwrite(&key, &old).await;
            holders.into_iter().for_each(|node| cluster.boot(node));
            sleep(seconds(10)).await;
            assert_finishes(&cluster, job).await;
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn a_reader_that_finishes_while_its_job_is_set_aside_keeps_no_epoch_afterwards() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 8, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        let model = cluster.client.model(ModelName { job, epoch: None }).await.unwrap();
        let name = ModelName { job, epoch: Some(model.provenance().epoch) };
        assert!(name.epoch < Some(8));
        let is_recorded = async || !records(job).unwrap().progress.readers.is_empty();
        eventually("the reader is recorded", is_recorded).await;
        let key = Key::Job(job, JobKey::Epoch(1));
        let old = overwrite(&key, b"junk").await;
        drop(model);
        sleep(seconds(5)).await;
        overwrite(&key, &old).await;
        assert_finishes(&cluster, job).await;
        assert_eq!(records(job).unwrap().progress.readers, []);
        cluster.query(name, Duration::ZERO).await.unwrap_err();
    });
}
