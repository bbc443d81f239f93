//! What archived jobs of full size leave in the records.

use rotamax_sources::Survey;
use rotamax_wire::{FixedInput, JobState, Policy, SurveyFiles, record::Dropped};

use super::*;

/// Answers for nodes that see an archived job's one file, as it was.
pub fn list_files(task: &Task) -> Option<Outcome> {
    let Task::Ingest(ingest) = task else { return None };
    let files = vec![Part::default()];
    match *ingest.step {
        IngestStep::SurveyFiles(_) => Some(Ingest::wrap(SurveyFiles::wrap(Survey::of(&files)))),
        IngestStep::ListParts(_) => {
            Some(Ingest::wrap(ListParts::wrap(rotamax_wire::PartList(files))))
        }
        _ => None,
    }
}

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
        input: Some(FixedInput {
            survey: Survey::of([&Part::default()]),
            table_versions: Default::default(),
        }),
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
fn an_earlier_recipes_rows_are_a_cache_too_unless_their_files_have_changed() {
    for (bytes, expected) in [(0, Dropped::ModelAndData), (1, Dropped::Model)] {
        let (mut records, mut submission) = (archived_job(), submission(10));
        let progress = |etcd: &BTreeMap<_, Vec<u8>>| {
            serde_json::from_slice::<Progress>(&etcd[&Key::Job(1, JobKey::Progress)]).unwrap()
        };
        let mut admitted = progress(&records);
        admitted.input.as_mut().unwrap().survey = Survey::of([&Part { bytes, ..Part::default() }]);
        submission.config.recipe -= 1;
        records
            .extend([record(JobKey::Submission, &submission), record(JobKey::Progress, &admitted)]);
        let mut etcd = repeated(records, 5);
        let mut leader = leader_of_two(etcd.clone());
        for seconds in 1..60 {
            tell_at(Duration::from_secs(seconds), &mut leader, [], &mut etcd);
        }
        assert_eq!(progress(&etcd).dropped, Some(expected));
    }
}

#[test]
fn the_rows_of_an_earlier_releases_job_with_data_of_are_a_cache_too() {
    let mut etcd = repeated(archived_job(), 6);
    let progress = |etcd: &BTreeMap<_, Vec<u8>>| {
        serde_json::from_slice::<Progress>(&etcd[&Key::Job(2, JobKey::Progress)]).unwrap()
    };
    let mut taker = Submission { source: Source::SameAs(1), ..submission(10) };
    taker.config.recipe -= 1;
    for (key, json) in [
        (JobKey::Submission, serde_json::to_vec(&taker)),
        (JobKey::Files, serde_json::to_vec(&submission(10).source)),
        (JobKey::Progress, serde_json::to_vec(&Progress { input: None, ..progress(&etcd) })),
    ] {
        etcd.insert(Key::Job(2, key), json.unwrap());
    }
    let mut leader = leader_of_two(etcd.clone());
    for seconds in 1..60 {
        tell_at(Duration::from_secs(seconds), &mut leader, [], &mut etcd);
    }
    assert_eq!(progress(&etcd).dropped, Some(Dropped::ModelAndData));
}

#[test]
fn a_job_that_an_earlier_release_admitted_takes_no_other_files() {
    let (mut etcd, mut submission) = (repeated(BTreeMap::new(), 1), submission(10));
    submission.config.recipe -= 1;
    let survey = Survey::of([&Part { bytes: 1, ..Part::default() }]);
    let input = Some(FixedInput { survey, table_versions: Default::default() });
    let admitted = Progress { shape: Some(shape(4)), started: true, input, ..Progress::default() };
    etcd.extend([record(JobKey::Submission, &submission), record(JobKey::Progress, &admitted)]);
    let mut leader = leader_of_two(etcd.clone());
    for seconds in 1..10 {
        tell_at(Duration::from_secs(seconds), &mut leader, [], &mut etcd);
    }
    let job = ask(&mut leader, ListJobs).unwrap().remove(0);
    assert!(job.error.as_ref().is_some_and(|it| it.message.contains("have changed")), "{job:?}");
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
    let submitted =
        ask(&mut leader, SubmitJob { submission, next_job: 1601, retries: None, holder: None });
    assert!(matches!(submitted, Ok(Submitted::Job(_))), "{submitted:?}");
}

#[test]
fn a_done_job_that_is_set_aside_is_deleted_only_by_force() {
    let mut etcd = repeated(archived_job(), 1);
    etcd.remove(&Key::Job(1, JobKey::Schedule));
    let mut leader = leader_of_two(etcd);
    let refusal = ask(&mut leader, DeleteJob { job: 1, force: false }).unwrap_err();
    assert!(refusal.message.contains("--force"), "{refusal}");
    ask(&mut leader, DeleteJob { job: 1, force: true }).unwrap();
    assert!(ask(&mut leader, ListJobs).unwrap().is_empty());
}
