//! What archived jobs of full size leave in the records.

use rotamax_wire::{JobState, Policy, record::Dropped};

use super::*;

/// The records of an archived job of 400 million rows and 80,000 classes, trained on 1,000 nodes.
fn archived_job() -> BTreeMap<Key, Vec<u8>> {
    let mut records = records(10, 1000);
    let read = |key| &records[&Key::Job(1, key)];
    let shape = Shape::new(400_000_000, 16_000_000_000, 3_000_000, 80_000);
    let example_blocks = vec![object(); shape.example_blocks as usize];
    let data =
        DataRecord { shape, example_blocks, ..serde_json::from_slice(read(JobKey::Data)).unwrap() };
    let progress = Progress {
        shape: Some(shape),
        ended_at: Some(0),
        archive_address: Some("/archive/weekly/model".into()),
        ..serde_json::from_slice(read(JobKey::Progress)).unwrap()
    };
    let policy = Policy { archive: Some("/archive".into()), ..Policy::default() };
    records.extend([
        record(JobKey::Submission, &submission(10)),
        record(JobKey::Data, &data),
        record(JobKey::Progress, &progress),
        (Key::Policy, serde_json::to_vec(&policy).unwrap()),
    ]);
    records
}

/// Adds copies of the records of job 1, so that there are this many jobs.
fn repeated(mut records: BTreeMap<Key, Vec<u8>>, jobs: u64) -> BTreeMap<Key, Vec<u8>> {
    records.retain(|key, _| matches!(key, Key::Job(1, _) | Key::Policy));
    for (key, value) in records.clone() {
        let Key::Job(_, key) = key else { continue };
        records.extend((2..=jobs).map(|job| (Key::Job(job, key), value.clone())));
    }
    let cluster = ClusterRecord { next_job: jobs + 1, ..ClusterRecord::new(0) };
    records.insert(Key::Cluster, serde_json::to_vec(&cluster).unwrap());
    records
}

#[test]
fn one_user_keeps_a_year_of_retrains_and_can_submit_more() {
    let mut etcd = repeated(archived_job(), 5);
    let mut leader = leader_of_two(etcd.clone());
    for seconds in 1..60 {
        tell_at(Duration::from_secs(seconds), &mut leader, [], &mut etcd);
    }
    let dropped = |job| {
        serde_json::from_slice::<Progress>(&etcd[&Key::Job(job, JobKey::Progress)]).unwrap().dropped
    };
    assert_eq!([1, 5].map(dropped), [Some(Dropped::ModelAndData), None]);

    let etcd = repeated(etcd, 1600);
    let bytes: usize = etcd.values().map(Vec::len).sum();
    assert!(bytes < 10 << 20, "{bytes} bytes");
    let mut leader = leader_of_two(etcd);
    let jobs = ask(&mut leader, ListJobs).unwrap();
    assert_eq!(
        jobs.iter().filter(|it| it.state == JobState::Done && it.error.is_none()).count(),
        1600
    );
    let submission = Submission { key: 1, nonce: 1, ..submission(10) }.into();
    let submitted = ask(&mut leader, SubmitJob { submission, next_job: 1601, retries: None });
    assert!(matches!(submitted, Ok(Submitted::Job(_))), "{submitted:?}");
}
