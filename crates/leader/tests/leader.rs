//! The leader alone, given records and events that a simulated cluster would take too long to reach.

mod accounts;
mod caches;
mod clones;
mod lists;
mod outages;

use std::{collections::BTreeMap, time::Duration};

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_base::{Caller, Error, ErrorKind, Result, Variant};
use rotamax_leader::{Action, Event, Leader, Resignation};
use rotamax_sources::Part;
use rotamax_wire::{
    Archive, AuditAction, AuditEvent, CancelJob, ChargeUpload, ClientRequest, ClientResponse,
    Command, DeleteJob, Durability, EpochTime, EpochView, FencingToken, ForgetNode, GetCluster,
    GetJob, GetModel, Hello, Ingest, IngestStep, KeepJob, ListEvents, ListJobs, ListParts,
    NodeSpec, NormalizerShard, Object, Outcome, Peer, Pin, PlaceUpload, ReadSchedule, Report,
    SavedBlock, Scheduled, Source, StoredCopy, Submission, SubmitJob, Submitted, Task, Timeouts,
    VerifyCopies,
    record::{ClusterRecord, DataRecord, JobKey, Key, LeaderMemory, Progress},
};
use serde::Serialize;

/// It stands for every object of the job, and both nodes have it.
fn object() -> Object {
    Object::of(b"anything")
}

fn record(key: JobKey, value: &impl Serialize) -> (Key, Vec<u8>) {
    (Key::Job(1, key), serde_json::to_vec(value).unwrap())
}

fn submission(epochs: u32) -> Submission {
    Submission {
        key: 0,
        nonce: 0,
        user: "ada".into(),
        name: None,
        config: Config { epochs: Some(epochs), block_width: Some(2), ..Config::default() },
        source: Source::Shared(vec!["/data".into()]),
        options: Default::default(),
        bounds: Default::default(),
        priority: Default::default(),
        replicas_per_slice: Some(2),
        replicas: 2,
        keep_epochs: false,
        max_model_bytes: None,
        parent: None,
        uploaded_parent: None,
        uploaded_from: Vec::new(),
        validation: Vec::new(),
        validation_needs: Default::default(),
        validation_format: Default::default(),
        pinned_files: None,
        given_options: Vec::new(),
    }
}

fn shape(example_blocks: u32) -> Shape {
    Shape { example_blocks, ..Shape::new(100_000, 100_000, 10, 2) }
}

/// Job 1, with one epoch still to run. Each committed epoch's normalizers are in `shards` objects.
fn records(committed_epoch: u32, shards: u32) -> BTreeMap<Key, Vec<u8>> {
    let (object, digest) = (object(), object().digest);
    let shape = shape(shards);
    let progress =
        Progress { committed_epoch, shape: Some(shape), started: true, ..Progress::default() };
    let example_blocks = vec![object; shards as usize];
    let data = DataRecord {
        recipe: rotamax_algorithm::RECIPE,
        block_sizes: Vec::new(),
        hash: digest,
        shape,
        catalogue: vec![object],
        catalogue_digest: digest,
        unlimited_digest: None,
        stats: object,
        order: object,
        scaled_columns: 0,
        traits: Default::default(),
        example_blocks,
    };
    let shards: Vec<NormalizerShard> =
        (0..shards).map(|at| NormalizerShard { blocks: at..at + 1, object }).collect();
    let epochs = (1..=committed_epoch).flat_map(|epoch| {
        let time = EpochTime::default();
        let view = EpochView {
            epoch,
            seconds: 1.0,
            loss: 1.0,
            fingerprint: rotamax_algorithm::fingerprint(Some(digest), &[digest]),
            time,
            work: Default::default(),
        };
        [
            record(JobKey::Epoch(epoch), &view),
            record(
                JobKey::Blocks(epoch, 0),
                &[SavedBlock { object, writer: FencingToken { term: 0, serial: 1 } }],
            ),
            record(JobKey::Normalizers(epoch), &shards),
        ]
    });
    let job = [
        record(JobKey::Submission, &submission(committed_epoch + 1)),
        record(JobKey::Progress, &progress),
        record(JobKey::Data, &data),
        record(JobKey::Schedule, &object),
    ];
    epochs.chain(job).collect()
}

fn joining(session: u64) -> [Event; 3] {
    let name = format!("node-{session}");
    let spec = NodeSpec {
        peer: Peer { name: name.as_str().into(), address: format!("{name}.example:7470").into() },
        host: name,
        zone: None,
        version: rotamax_base::RELEASE.into(),
        incarnation: 0,
        pid: 0,
        threads: 1,
        memory_bytes: 1 << 30,
        disk_bytes: 1 << 40,
        only_admins_read_files: false,
    };
    let hello = Hello {
        spec,
        has_its_address: true,
        vouches_for_records: false,
        cluster: None,
        records: Default::default(),
        term: 0,
        held: Vec::new(),
        slice: None,
        epoch: None,
        crashed_by: None,
        leaving: None,
        notice: Default::default(),
    };
    let copy =
        StoredCopy { number: 0, object: object(), durability: Durability::Fsynced, pin: Pin::None };
    [
        Event::Joined(session, Box::new(hello)),
        Event::Reported(session, Report::Stored(vec![copy])),
        Event::Reported(session, Report::InventoryDone),
    ]
}

fn leader_of_two(records: BTreeMap<Key, Vec<u8>>) -> Leader {
    let mut leader =
        Leader::new("node-0".into(), 1, records, Timeouts::default(), Duration::ZERO, (0, 0))
            .unwrap();
    tell(&mut leader, [0, 1].into_iter().flat_map(joining));
    leader
}

/// What a node would answer, if the task is to read the job's schedule.
fn read_schedule(task: &Task) -> Option<Outcome> {
    let Task::Ingest(ingest) = task else { return None };
    let layout = Layout::estimate(&submission(1).config, shape(4)).into();
    matches!(*ingest.step, IngestStep::ReadSchedule(_)).then(|| {
        Ingest::wrap(ReadSchedule::wrap(Scheduled {
            epochs: 10,
            findings: Default::default(),
            header: None,
            schedule: object(),
            layout,
            parent_blocks: Vec::new(),
        }))
    })
}

/// The events come as one batch, and etcd accepts whatever follows. Returns the last answer.
fn tell(
    leader: &mut Leader,
    events: impl IntoIterator<Item = Event>,
) -> Option<Result<ClientResponse>> {
    tell_and_record(leader, events, &mut BTreeMap::new())
}

/// The same, with the transactions applied to `etcd`. Each must be within etcd's default limits.
fn tell_and_record(
    leader: &mut Leader,
    events: impl IntoIterator<Item = Event>,
    etcd: &mut BTreeMap<Key, Vec<u8>>,
) -> Option<Result<ClientResponse>> {
    tell_at(Duration::ZERO, leader, events, etcd)
}

fn tell_at(
    now: Duration,
    leader: &mut Leader,
    events: impl IntoIterator<Item = Event>,
    etcd: &mut BTreeMap<Key, Vec<u8>>,
) -> Option<Result<ClientResponse>> {
    events.into_iter().for_each(|event| leader.handle(now, event));
    let (mut last, mut is_writing) = (None, true);
    while std::mem::take(&mut is_writing) {
        for action in leader.advance(now) {
            match action {
                Action::Transact { writes, .. } => {
                    let bytes: usize = writes.iter().flat_map(|it| &it.1).map(Vec::len).sum();
                    assert!(writes.len() < 128 && bytes < 1500 << 10, "{bytes} bytes");
                    for (key, value) in writes {
                        match value {
                            Some(value) => etcd.insert(key, value),
                            None => etcd.remove(&key),
                        };
                    }
                    leader.handle(now, Event::Confirmed);
                    is_writing = true;
                }
                Action::Command(session, Command::Start(token, _, task)) => {
                    let archived = matches!(*task, Task::Archive(_))
                        .then(|| Archive::wrap(rotamax_wire::Opened::Here));
                    if let Some(outcome) =
                        read_schedule(&task).or(archived).or_else(|| caches::list_files(&task))
                    {
                        let report = Report::Finished(token, Ok(outcome));
                        leader.handle(now, Event::Reported(session, report));
                        is_writing = true;
                    }
                }
                Action::ClientResponse(_, response) => last = Some(response),
                _ => {}
            }
        }
    }
    last
}

fn asked(request: impl Into<ClientRequest>) -> Event {
    Event::Requested(0, Caller::Node, request.into())
}

fn ask<R: Variant<Of = ClientRequest>>(leader: &mut Leader, request: R) -> Result<R::Reply> {
    R::unwrap(tell(leader, [asked(request)]).expect("it is answered")?)
}

/// Lets the leader act on the events, and returns the steps that it starts.
fn started_steps(leader: &mut Leader, events: Vec<Event>) -> Vec<(u64, FencingToken, IngestStep)> {
    events.into_iter().for_each(|event| leader.handle(Duration::ZERO, event));
    let mut steps = Vec::new();
    for action in leader.advance(Duration::ZERO) {
        match action {
            Action::Transact { .. } => steps.extend(started_steps(leader, vec![Event::Confirmed])),
            Action::Command(session, Command::Start(token, _, task)) => {
                let Task::Ingest(ingest) = *task else { continue };
                steps.push((session, token, *ingest.step));
            }
            _ => {}
        }
    }
    steps
}

#[test]
fn chunks_are_large_on_idle_nodes_and_are_made_smaller_if_another_job_takes_the_memory() {
    // One copy of the first job's data nearly fills a node.
    let shape = Shape::new(1_000_000, 100_000_000, 1000, 2);
    let mut records = records(0, shape.example_blocks);
    let data = &records[&Key::Job(1, JobKey::Data)];
    let mut data = DataRecord { shape, ..serde_json::from_slice(data).unwrap() };
    data.example_blocks
        .fill(Object { bytes: (800 << 20) / u64::from(shape.example_blocks), ..object() });
    records.extend([record(JobKey::Data, &data)]);
    let second = Submission { source: Source::Shared(vec!["s3://data/".into()]), ..submission(1) };
    records.insert(Key::Job(2, JobKey::Submission), serde_json::to_vec(&second).unwrap());
    records
        .insert(Key::Job(2, JobKey::Progress), serde_json::to_vec(&Progress::default()).unwrap());
    let mut leader =
        Leader::new("node-0".into(), 1, records, Timeouts::default(), Duration::ZERO, (0, 0))
            .unwrap();
    let steps = started_steps(&mut leader, [0, 1].into_iter().flat_map(joining).collect());
    let [scheduling, listing] = &steps[..] else { panic!("{steps:?}") };

    let mut chunk_sizes_after = |&(session, token, _): &(u64, FencingToken, _), output| {
        let report = Event::Reported(session, Report::Finished(token, Ok(Ingest::wrap(output))));
        let mut steps = started_steps(&mut leader, vec![report]);
        steps.extend(started_steps(&mut leader, vec![Event::Left(u64::MAX)]));
        Vec::from_iter(steps.into_iter().filter_map(|(.., step)| match step {
            IngestStep::Parse(parse) => Some(parse.chunk_bytes),
            _ => None,
        }))
    };
    let part = Part { name: "/data/a.svm.gz".into(), bytes: 1 << 30, ..Part::default() };
    let on_idle_nodes =
        chunk_sizes_after(listing, ListParts::wrap(rotamax_wire::PartList(vec![part])));
    assert!(matches!(on_idle_nodes[..], [bytes] if bytes > 64 << 20), "{on_idle_nodes:?}");
    let layout = Layout::estimate(&submission(1).config, shape).into();
    let scheduled = ReadSchedule::wrap(Scheduled {
        epochs: 10,
        findings: Default::default(),
        header: None,
        schedule: object(),
        layout,
        parent_blocks: Vec::new(),
    });
    assert_eq!(chunk_sizes_after(scheduling, scheduled), [16 << 20]);
}

/// How many of eight nodes a job takes, while another job of this shape is loading.
fn nodes_taken_beside(other: Shape) -> usize {
    let shape = Shape::new(1_000_000, 40_000_000, 50_000, 8000);
    let mut records = records(0, shape.example_blocks);
    let data = &records[&Key::Job(1, JobKey::Data)];
    let data = DataRecord { shape, ..serde_json::from_slice(data).unwrap() };
    let submission =
        Submission { replicas_per_slice: None, config: Config::default(), ..submission(10) };
    records.extend([record(JobKey::Data, &data), record(JobKey::Submission, &submission)]);
    records.insert(Key::Job(2, JobKey::Submission), serde_json::to_vec(&submission).unwrap());
    for (job, shape) in [(1, shape), (2, other)] {
        let progress = Progress { shape: Some(shape), started: true, ..Progress::default() };
        records.insert(Key::Job(job, JobKey::Progress), serde_json::to_vec(&progress).unwrap());
    }
    let mut leader =
        Leader::new("node-0".into(), 1, records, Timeouts::default(), Duration::ZERO, (0, 0))
            .unwrap();
    let (session, token, _) = started_steps(&mut leader, (0..8).flat_map(joining).collect())[0];
    let layout = Layout::estimate(&submission.config, shape).into();
    let output = Ingest::wrap(ReadSchedule::wrap(Scheduled {
        epochs: 10,
        findings: Default::default(),
        header: None,
        schedule: object(),
        layout,
        parent_blocks: Vec::new(),
    }));
    tell(&mut leader, [Event::Reported(session, Report::Finished(token, Ok(output)))]);
    let view = ask(&mut leader, GetCluster).unwrap();
    view.nodes.iter().filter(|node| node.job == Some(1)).count()
}

#[test]
fn a_job_leaves_nodes_for_a_similar_job_that_is_loading_but_not_for_a_tiny_one() {
    assert_eq!(nodes_taken_beside(Shape::new(1_200_000, 48_000_000, 50_000, 8000)), 4);
    assert_eq!(nodes_taken_beside(shape(1)), 8);
}

#[test]
fn a_model_of_a_hundred_epochs_on_a_thousand_nodes_is_described_briefly() {
    let mut leader = leader_of_two(records(100, 1000));
    let response = ask(&mut leader, GetModel { job: 1, epoch: None }).unwrap();
    let bytes = postcard::to_stdvec(&response).unwrap().len();
    assert!(bytes < 20_000, "every query would fetch {bytes} bytes, and a frame takes 16 MiB");
}

#[test]
fn a_node_can_be_forgotten_before_its_slice_has_been_taken_away() {
    let mut leader = leader_of_two(records(0, 4));
    let job = ask(&mut leader, GetJob { job: 1 }).unwrap();
    assert_eq!(job.slices[0].replicas.len(), 2);
    let forget = asked(ForgetNode { node: "node-1".into(), force: false });
    let response = tell(&mut leader, [Event::Left(1), forget, asked(GetCluster)]);
    let Some(Ok(ClientResponse::GetCluster(cluster))) = response else { panic!("no cluster") };
    assert_eq!(cluster.nodes.len(), 1);
}

#[test]
fn a_node_is_not_forgotten_with_the_last_normalizers_of_an_earlier_recipe() {
    for recipes_ago in [0, 1] {
        let (mut records, mut submission) = (records(1, 1), submission(1));
        submission.config.recipe -= recipes_ago;
        let object = Object { digest: rotamax_base::Digest::of(b"normalizers"), ..object() };
        records.extend([
            record(JobKey::Submission, &submission),
            record(JobKey::Normalizers(1), &[NormalizerShard { blocks: 0..1, object }]),
        ]);
        let mut leader = leader_of_two(records);
        let copy =
            StoredCopy { number: 1, object, durability: Durability::Fsynced, pin: Pin::None };
        tell(&mut leader, [Event::Reported(1, Report::Stored(vec![copy]))]);
        let forget = asked(ForgetNode { node: "node-1".into(), force: false });
        let refusal = tell(&mut leader, [Event::Left(1), forget]).unwrap().err();
        let names_them = refusal.as_ref().map(|it| it.message.contains("normalizers"));
        assert_eq!(names_them, (recipes_ago > 0).then_some(true), "{refusal:?}");
    }
}

#[test]
fn there_is_no_place_for_a_piece_of_an_absurd_size() {
    let mut leader = leader_of_two(BTreeMap::new());
    let request = PlaceUpload { upload: 0, count: 1, bytes: u64::MAX, replicas: 2, whole_bytes: 0 };
    assert_eq!(ask(&mut leader, request).unwrap_err().kind, rotamax_base::ErrorKind::NoCapacity);
}

#[test]
fn a_job_whose_records_no_leader_could_read_back_is_refused() {
    let mut leader = leader_of_two(records(0, 4));
    let mut submit = |key: u64, epochs| {
        let source = Source::SameAs(1);
        let submission = Submission { key, source, ..submission(epochs) };
        let Ok(Submitted::Job(job)) = ask(
            &mut leader,
            SubmitJob { submission: submission.into(), next_job: 1, retries: None, holder: None },
        ) else {
            panic!("it was not recorded")
        };
        let job = ask(&mut leader, GetJob { job: job.job }).unwrap();
        job.error.map(|error| error.message)
    };
    assert_eq!(submit(1, 80_000), None);
    assert!(submit(2, 80_000).unwrap().contains("in etcd"));
    assert_eq!(submit(3, 10), None);
    assert!(submit(4, 200_000).unwrap().contains("a message may have"));
}

/// Job 1, which has committed this many epochs of 4,000 class blocks and is done.
fn records_of_a_wide_model(epochs: u32, keep_epochs: bool) -> BTreeMap<Key, Vec<u8>> {
    let mut records = records(epochs, 4);
    let page = [SavedBlock { object: object(), writer: FencingToken { term: 0, serial: 1 } }; 1024];
    for (epoch, number) in (1..=epochs).flat_map(|epoch| (0..4).map(move |page| (epoch, page))) {
        let blocks = &page[..if number < 3 { 1024 } else { 928 }];
        records.extend([record(JobKey::Blocks(epoch, number), &blocks)]);
    }
    let last = serde_json::from_slice(&records[&Key::Job(1, JobKey::Epoch(epochs))]).unwrap();
    let fingerprint =
        rotamax_algorithm::fingerprint(Some(object().digest), &[object().digest; 4000]);
    records.extend([record(JobKey::Epoch(epochs), &EpochView { fingerprint, ..last })]);
    records.extend([record(JobKey::Submission, &Submission { keep_epochs, ..submission(epochs) })]);
    records
}

/// Lets this many seconds pass, in which both nodes send their heartbeats and etcd accepts all.
fn run_for(leader: &mut Leader, seconds: std::ops::Range<u64>, etcd: &mut BTreeMap<Key, Vec<u8>>) {
    for now in (10 * seconds.start..10 * seconds.end).map(|it| Duration::from_millis(100 * it)) {
        for node in [0, 1] {
            leader.handle(now, Event::Reported(node, Report::Heartbeat(Default::default())));
        }
        for action in leader.advance(now) {
            let Action::Transact { writes, .. } = action else { continue };
            for (key, value) in writes {
                etcd.remove(&key);
                etcd.extend(value.map(|value| (key, value)));
            }
            leader.handle(now, Event::Confirmed);
        }
    }
}

#[test]
fn the_lists_of_collected_epochs_leave_etcd_once_nobody_can_be_reading_them() {
    for (keep_epochs, pages_left) in [(false, 4), (true, 40)] {
        let mut etcd = records_of_a_wide_model(10, keep_epochs);
        let pages = |etcd: &BTreeMap<Key, _>| {
            etcd.keys().filter(|key| matches!(key, Key::Job(_, JobKey::Blocks(..)))).count()
        };
        let mut leader = leader_of_two(etcd.clone());
        run_for(&mut leader, 0..5, &mut etcd);
        assert_eq!(pages(&etcd), 40);
        run_for(&mut leader, 5..60, &mut etcd);
        assert_eq!(pages(&etcd), pages_left);

        let mut successor = leader_of_two(etcd);
        let mut blocks = |epoch| {
            ask(&mut successor, GetModel { job: 1, epoch }).map(|model| model.blocks.len()).ok()
        };
        assert_eq!([blocks(None), blocks(Some(9))], [Some(4000), keep_epochs.then_some(4000)]);
    }
}

#[test]
fn a_new_leader_accepts_a_refused_job_that_has_given_up_its_data() {
    let mut etcd = records(0, 4);
    let cluster = ClusterRecord { next_job: 2, ..ClusterRecord::new(0) };
    etcd.insert(Key::Cluster, serde_json::to_vec(&cluster).unwrap());
    let mut leader = leader_of_two(etcd.clone());
    let second = Submission { key: 1, source: Source::SameAs(1), ..submission(200_000) };
    tell_and_record(&mut leader, [submit(second)], &mut etcd);
    assert!(!etcd.contains_key(&Key::Job(2, JobKey::Data)));
    let mut successor = leader_of_two(etcd);
    let error = ask(&mut successor, GetJob { job: 2 }).unwrap().error.unwrap();
    assert_eq!(error.kind, ErrorKind::NoCapacity, "{error}");
    let third = Submission { key: 2, source: Source::SameAs(2), ..submission(1) };
    let error = tell(&mut successor, [submit(third)]).unwrap().unwrap_err();
    assert!(error.message.contains("has no data"), "{error}");
}

/// A leader with this much memory, whose two members have 1 GiB each unless `are_small`.
fn leader_with_memory(etcd: &BTreeMap<Key, Vec<u8>>, bytes: u64, are_small: bool) -> Leader {
    let (name, timeouts) = ("node-0".into(), Timeouts::default());
    let mut leader = Leader::new(name, 1, etcd.clone(), timeouts, Duration::ZERO, (0, 0)).unwrap();
    leader.set_memory(bytes);
    for mut event in [0, 1].into_iter().flat_map(joining) {
        if let (Event::Joined(_, hello), true) = (&mut event, are_small) {
            hello.spec.memory_bytes = bytes;
        }
        leader.handle(Duration::ZERO, event);
    }
    leader
}

#[test]
fn a_leader_that_is_too_small_says_so_in_etcd_and_gives_way_to_a_larger_node() {
    for (memory_bytes, resignation) in
        [(1 << 30, None), (96 << 20, Some(Resignation::ToALargerNode))]
    {
        let mut etcd = records_of_a_wide_model(25, true);
        let mut leader = leader_with_memory(&etcd, memory_bytes, false);
        run_for(&mut leader, 0..5, &mut etcd);
        assert_eq!(leader.resignation(), resignation);
        let needed: LeaderMemory = serde_json::from_slice(&etcd[&Key::LeaderMemory]).unwrap();
        assert!(needed.leading_bytes > 96 << 20 && leader.overhead_bytes() > 64 << 20);
    }
}

#[test]
fn an_overfull_leader_lists_no_copies_but_deletes_jobs_and_then_starts_again() {
    let mut etcd = records_of_a_wide_model(25, true);
    let mut leader = leader_with_memory(&etcd, 96 << 20, true);
    let error = ask(&mut leader, GetModel { job: 1, epoch: None }).unwrap_err();
    assert!(error.message.contains("delete some jobs"), "{error}");
    assert_eq!(ask(&mut leader, GetCluster).unwrap().copies_to_repair, None);
    assert_eq!(ask(&mut leader, ListJobs).unwrap()[0].error, None);
    ask(&mut leader, DeleteJob { job: 1, force: false }).unwrap();
    run_for(&mut leader, 0..5, &mut etcd);
    assert_eq!(leader.resignation(), Some(Resignation::ToStartAgain));
}

#[test]
fn an_upload_of_endless_tiny_pieces_is_stopped_before_their_list_fills_a_node() {
    let mut leader = leader_with_memory(&BTreeMap::new(), 64 << 20, true);
    tell(&mut leader, []);
    let mut is_allowed = |_: &u32| {
        ask(
            &mut leader,
            ChargeUpload { upload: 1, bytes: 1, node: "node-0".into(), begun_bytes: 0 },
        )
        .is_ok()
    };
    let allowed = (0..100_000).take_while(&mut is_allowed).count();
    assert!((20_000..50_000).contains(&allowed), "{allowed}");
}

#[test]
fn no_task_is_started_for_a_job_that_is_not_yet_in_etcd() {
    let mut leader = leader_of_two(BTreeMap::new());
    let mut starts_a_task = |event| {
        leader.handle(Duration::ZERO, event);
        let actions = leader.advance(Duration::ZERO);
        actions.iter().any(|action| matches!(action, Action::Command(_, Command::Start(..))))
    };
    assert!(!starts_a_task(Event::Requested(
        0,
        Caller::Node,
        ClientRequest::from(SubmitJob {
            submission: submission(1).into(),
            next_job: 1,
            retries: None,
            holder: None
        })
    )));
    assert!(starts_a_task(Event::Confirmed));
}

#[test]
fn of_two_copies_on_one_node_the_newer_is_kept() {
    let mut leader = leader_of_two(records(0, 4));
    let (durability, pin) = (Durability::Fsynced, Pin::None);
    let newer = StoredCopy { number: 99, object: object(), durability, pin };
    let now = Duration::from_secs(1);
    leader.handle(now, Event::Reported(0, Report::Stored(vec![newer])));
    for action in leader.advance(now) {
        if let Action::Command(session, Command::Start(token, _, task)) = action
            && let Task::VerifyCopies(_) = *task
        {
            let verified = Report::Finished(token, Ok(VerifyCopies::wrap(())));
            leader.handle(now, Event::Reported(session, verified));
        }
    }
    let now = 2 * now;
    leader.advance(now);
    leader.handle(now, Event::Confirmed);
    let removed = |action| match action {
        Action::Command(0, Command::Remove(numbers)) => numbers,
        _ => Vec::new(),
    };
    let removed: Vec<u64> = leader.advance(now).into_iter().flat_map(removed).collect();
    assert!(removed.len() == 1 && removed != [99], "{removed:?}");
}

#[test]
fn one_user_can_neither_overflow_the_list_of_jobs_nor_keep_others_from_submitting() {
    let mut records = records(20_000, 4);
    let cluster = ClusterRecord { next_job: 2, ..ClusterRecord::new(0) };
    records.insert(Key::Cluster, serde_json::to_vec(&cluster).unwrap());
    let mut leader = leader_of_two(records);
    let mut submit = |user: &str, key: u64| {
        let source = Source::Shared(vec!["/".repeat(300); 5]);
        let name = Some("😀".repeat(100));
        let submission = Submission { key, user: user.into(), name, source, ..submission(1) };
        let submit = asked(SubmitJob {
            submission: submission.into(),
            next_job: 1,
            retries: None,
            holder: None,
        });
        let cancel = asked(CancelJob { job: key.max(2) });
        tell(&mut leader, [cancel, submit]).expect("it is answered")
    };
    (1..=1000).for_each(|key| drop(submit("mallory", key).unwrap()));
    assert!(submit("mallory", 1001).unwrap_err().message.contains("delete some old jobs"));
    submit("ann", 1001).unwrap();

    let jobs = ask(&mut leader, ListJobs).unwrap();
    assert_eq!(jobs[0].epochs.last().unwrap().epoch, 20_000);
    let bytes = postcard::to_stdvec(&jobs).unwrap().len();
    assert!(bytes < 1 << 20, "{} jobs take {bytes} bytes, and a frame takes 16 MiB", jobs.len());
}

fn submit(submission: Submission) -> Event {
    asked(SubmitJob { submission: submission.into(), next_job: 1, retries: None, holder: None })
}

/// A billion rows make this many example blocks, whose list takes 2 MB.
#[test]
fn a_long_record_is_written_within_the_limits_of_etcd_and_is_read_back_and_deleted() {
    let mut etcd = records(0, 20_000);
    let cluster = ClusterRecord { next_job: 2, ..ClusterRecord::new(0) };
    etcd.insert(Key::Cluster, serde_json::to_vec(&cluster).unwrap());
    let mut leader = leader_of_two(etcd.clone());
    let second = Submission { key: 1, source: Source::SameAs(1), ..submission(1) };
    tell_and_record(&mut leader, [submit(second)], &mut etcd).unwrap().unwrap();
    let pages =
        |etcd: &BTreeMap<Key, _>| etcd.keys().filter(|it| matches!(it, Key::Page(..))).count();
    assert!(pages(&etcd) > 6);

    let mut successor = leader_of_two(etcd.clone());
    let job = ask(&mut successor, GetJob { job: 2 }).unwrap();
    assert_eq!(job.shape, Some(shape(20_000)));
    tell_and_record(&mut successor, [asked(DeleteJob { job: 2, force: false })], &mut etcd);
    assert_eq!(pages(&etcd), 0);
}

#[test]
fn a_declared_size_that_no_returning_node_could_help_is_refused_while_one_is_down() {
    let mut leader = leader_of_two(BTreeMap::new());
    tell(&mut leader, [Event::Left(1)]);
    let mut declare = |rows: u64| {
        let mut submission = Submission { key: rows, ..submission(1) };
        submission.bounds.rows = Some(rows);
        tell(&mut leader, [submit(submission)]).unwrap().map(drop).map_err(|error| error.kind)
    };
    assert_eq!(declare(400_000_000_000), Err(ErrorKind::NoCapacity));
    assert_eq!(declare(1000), Ok(()), "it fits once the second machine is back");
}

/// Every task fails with this error for five minutes, but for reading the schedule if that
/// `succeeds`. Returns the job's own error.
fn fail_every_task(error: &Error, succeeds: bool) -> Option<Error> {
    let (name, timeouts) = ("node-0".into(), Timeouts::default());
    let mut leader = Leader::new(name, 1, records(0, 4), timeouts, Duration::ZERO, (0, 0)).unwrap();
    let mut events = Vec::from_iter([0, 1].into_iter().flat_map(joining));
    for tenth in 0..3000 {
        let now = Duration::from_millis(100 * tenth);
        let heartbeats =
            [0, 1].map(|node| Event::Reported(node, Report::Heartbeat(Default::default())));
        events.drain(..).chain(heartbeats).for_each(|event| leader.handle(now, event));
        events.extend(leader.advance(now).into_iter().filter_map(|action| match action {
            Action::Transact { .. } => Some(Event::Confirmed),
            Action::Command(session, Command::Start(token, _, task)) => {
                let outcome = read_schedule(&task).filter(|_| succeeds);
                let result = outcome.ok_or_else(|| error.clone().into());
                Some(Event::Reported(session, Report::Finished(token, result)))
            }
            _ => None,
        }));
    }
    events.push(asked(GetJob { job: 1 }));
    let Some(Ok(ClientResponse::GetJob(job))) = tell(&mut leader, events) else { panic!("no job") };
    job.error
}

#[test]
fn a_task_is_retried_without_end_only_if_the_cluster_is_at_fault() {
    for in_training in [false, true] {
        let error = fail_every_task(&Error::damaged("it is nonsense"), in_training).unwrap();
        assert!(
            error.message.contains("times in") && error.message.contains("nonsense"),
            "{error}"
        );
        assert_eq!(fail_every_task(&Error::unavailable("the peer is away"), in_training), None);
    }
}

#[test]
fn a_user_who_floods_the_audit_log_pushes_out_only_their_own_repeats() {
    let mut records = records(0, 4);
    let earlier = [("bob", AuditAction::Submit), (Caller::OPERATOR, AuditAction::Delete)];
    for (number, (user, action)) in (1..).zip(earlier) {
        let (user, detail) = (Some(user.to_owned()), String::new());
        let event = AuditEvent { number, time: 0, user, action, job: None, detail };
        records.insert(Key::Event(number), serde_json::to_vec(&event).unwrap());
    }
    let mut leader = leader_of_two(records);
    for toggle in 0..20_100 {
        ask(&mut leader, KeepJob { job: 1, kept: toggle % 2 == 0 }).unwrap();
    }
    let mut numbers = Vec::new();
    loop {
        let page = ask(&mut leader, ListEvents { after: *numbers.last().unwrap_or(&0) }).unwrap();
        assert!(page.len() <= ListEvents::PAGE_EVENTS);
        numbers.extend(page.iter().map(|event| event.number));
        if page.len() < ListEvents::PAGE_EVENTS {
            break;
        }
    }
    assert_eq!(numbers, Vec::from_iter([1, 2].into_iter().chain(105..=20_102)));
}

#[test]
fn figures_that_are_not_finite_are_read_back_by_the_next_leader() {
    let mut etcd = records(1, 4);
    let json = |key| serde_json::from_slice::<serde_json::Value>(&etcd[&Key::Job(1, key)]).unwrap();
    let (mut epoch, mut progress) = (json(JobKey::Epoch(1)), json(JobKey::Progress));
    epoch["loss"] = f64::NAN.into();
    progress["validation"] = serde_json::json!({"done": {
        "rows": 1, "unknown_label_rows": 0, "top1": 1.0, "top5": 1.0, "macro_recall": 1.0,
        "log_loss": 0.5, "objective": f64::INFINITY,
    }});
    etcd.extend([record(JobKey::Epoch(1), &epoch), record(JobKey::Progress, &progress)]);
    let view = ask(&mut leader_of_two(etcd), GetJob { job: 1 }).unwrap();
    assert_eq!((view.error, view.epochs[0].loss), (None, f64::INFINITY));
    let Some(rotamax_wire::Validation::Done(metrics)) = view.validation else { panic!() };
    assert_eq!(metrics.objective, f64::INFINITY);
}

#[test]
fn a_guarded_change_is_made_once_and_never_after_a_later_one_even_by_another_leader() {
    use rotamax_wire::{AdminChange, Change, ClientResponse, Guarded, GuardedReply};
    let keep = |nonce, revision, kept| Guarded {
        nonce,
        revision: Some(revision),
        change: Change::Keep(KeepJob { job: 1, kept }),
    };
    let mut etcd = records(1, 4);
    let mut leader = leader_of_two(etcd.clone());
    // The first changes nothing, and must be counted all the same.
    for request in [keep(10, 0, false), keep(11, 1, true)] {
        tell_and_record(&mut leader, [asked(request)], &mut etcd).unwrap().unwrap();
    }
    let mut successor = leader_of_two(etcd);
    let repeat = ask(&mut successor, keep(10, 2, false)).unwrap();
    assert!(matches!(repeat, GuardedReply::Done(ClientResponse::KeepJob(_))));
    let never_seen = ask(&mut successor, keep(12, 1, false)).unwrap();
    assert!(matches!(never_seen, GuardedReply::RevisionIs(2)));
    assert!(ask(&mut successor, GetJob { job: 1 }).unwrap().kept);

    let change = Change::Admin(AdminChange::AddUser {
        certificate: rotamax_base::UserCertificate { name: "ann".into(), ..Default::default() },
        admin: false,
    });
    for _ in 0..2 {
        let request = Guarded { nonce: 13, revision: Some(0), change: change.clone() };
        let reply = ask(&mut successor, request).unwrap();
        assert!(matches!(reply, GuardedReply::Done(ClientResponse::AdminChange(_))));
    }
}

#[test]
fn a_late_repeat_never_brings_a_job_back_however_many_others_were_deleted_after_it() {
    let mut etcd = BTreeMap::new();
    let mut leader = leader_of_two(etcd.clone());
    let request = |nonce, next_job| {
        let submission = Submission { key: nonce, nonce, ..submission(1) }.into();
        SubmitJob { submission, next_job, retries: None, holder: None }
    };
    let mut carry_out = |request: ClientRequest| {
        tell_and_record(&mut leader, [asked(request)], &mut etcd).unwrap().unwrap();
    };
    (1..=600).for_each(|job| carry_out(request(job, job).into()));
    (1..=600).for_each(|job| carry_out(DeleteJob { job, force: false }.into()));
    let mut successor = leader_of_two(etcd);
    for job in [1, 344, 345, 600] {
        assert_eq!(ask(&mut successor, request(job, job)).unwrap_err().kind, ErrorKind::NotFound);
    }
    // This one was sent before all those deletions, but after those jobs had been made.
    assert!(matches!(ask(&mut successor, request(601, 601)), Ok(Submitted::Job(_))));
}

#[test]
fn of_two_running_nodes_with_one_name_only_one_gets_sessions() {
    let (name, timeouts) = ("node-0".into(), Timeouts::default());
    let mut leader =
        Leader::new(name, 1, BTreeMap::<_, Vec<u8>>::new(), timeouts, Duration::ZERO, (0, 0))
            .unwrap();
    leader.set_incarnation(0);
    let mut session = 10;
    let mut is_refused = |node: u64, incarnation: u64, address: &str| {
        let [Event::Joined(_, mut hello), ..] = joining(node) else { unreachable!() };
        (hello.spec.incarnation, hello.spec.peer.address) = (incarnation, address.into());
        session += 1;
        leader.handle(Duration::ZERO, Event::Joined(session, hello));
        loop {
            for action in leader.advance(Duration::ZERO) {
                match action {
                    Action::Transact { .. } => leader.handle(Duration::ZERO, Event::Confirmed),
                    Action::Welcome(_, welcome) => return welcome.is_err(),
                    _ => {}
                }
            }
        }
    };
    assert!(!is_refused(1, 1, "here"));
    assert!(is_refused(1, 2, "there"));
    // A restart replaces the session at once, and the process that it replaced stays out.
    assert!(!is_refused(1, 3, "here"));
    assert!(is_refused(1, 1, "here"));
    assert!(!is_refused(1, 3, "here"));
    assert!(is_refused(0, 4, "there") && !is_refused(0, 0, "leader"));
}

#[test]
fn a_flood_of_long_events_is_counted_and_never_leaves_a_small_leader_overfull() {
    // In the last case the job has taken most of the memory for metadata.
    for (memory_bytes, epochs, least_overhead, most_overhead) in
        [(1 << 30, 0, 16, 32), (32 << 20, 0, 0, 2), (64 << 20, 8, 32, 42)]
    {
        let mut etcd =
            if epochs > 0 { records_of_a_wide_model(epochs, true) } else { records(1, 4) };
        let name = Some("😀".repeat(100));
        let stored = serde_json::from_slice(&etcd[&Key::Job(1, JobKey::Submission)]).unwrap();
        etcd.extend([record(JobKey::Submission, &Submission { name, ..stored })]);
        let mut leader = leader_with_memory(&etcd, memory_bytes, true);
        for toggle in 0..20_000 {
            let keep = asked(KeepJob { job: 1, kept: toggle % 2 == 0 });
            tell_and_record(&mut leader, [keep], &mut etcd).unwrap().unwrap();
        }
        let mut successor = leader_with_memory(&etcd, memory_bytes, true);
        tell(&mut successor, []);
        ask(&mut successor, GetModel { job: 1, epoch: None }).unwrap();
        assert!((least_overhead..=most_overhead).contains(&(successor.overhead_bytes() >> 20)));
    }
}

#[test]
fn a_cluster_that_has_lost_its_large_nodes_waits_for_them_and_refuses_no_job() {
    let mut etcd = records_of_a_wide_model(25, true);
    etcd.extend([record(JobKey::Submission, &Submission { keep_epochs: true, ..submission(26) })]);
    let [Event::Joined(_, large), ..] = joining(2) else { unreachable!() };
    etcd.insert(Key::Node("node-2".into()), serde_json::to_vec(&large.spec).unwrap());
    let mut leader = leader_with_memory(&etcd, 96 << 20, true);
    run_for(&mut leader, 0..60, &mut etcd);

    let now = Duration::from_secs(60);
    let mut answer = |request| tell_at(now, &mut leader, [request], &mut etcd).unwrap();
    for request in
        [asked(GetModel { job: 1, epoch: None }), submit(Submission { key: 9, ..submission(1) })]
    {
        let error = answer(request).unwrap_err();
        assert!(
            error.kind == ErrorKind::Unavailable && error.message.contains("node-2"),
            "{error}"
        );
    }
    let job = GetJob::unwrap(answer(asked(GetJob { job: 1 })).unwrap()).unwrap();
    assert_eq!(job.state, rotamax_wire::JobState::Stalled);
    assert!(job.waiting_for.as_ref().unwrap().contains("node-2 could lead"), "{job:?}");
    let view = GetCluster::unwrap(answer(asked(GetCluster)).unwrap()).unwrap();
    assert_eq!(view.waiting_for, job.waiting_for);

    joining(2).into_iter().for_each(|event| leader.handle(now, event));
    leader.advance(now);
    leader.advance(now + Duration::from_secs(1));
    assert_eq!(leader.resignation(), Some(Resignation::ToALargerNode));
}

/// Lets a second pass, with `requests` as its first events. Returns what job 1 is then waiting for.
fn awaited_after(
    leader: &mut Leader,
    second: u64,
    requests: impl IntoIterator<Item = Event>,
    etcd: &mut BTreeMap<Key, Vec<u8>>,
) -> Option<String> {
    let now = Duration::from_secs(second);
    let beats = [0, 1].map(|node| Event::Reported(node, Report::Heartbeat(Default::default())));
    tell_at(now, leader, beats.into_iter().chain(requests), etcd);
    let view = tell_at(now, leader, [asked(GetJob { job: 1 })], etcd).unwrap().unwrap();
    GetJob::unwrap(view).unwrap().waiting_for
}

#[test]
fn neither_events_nor_uploads_take_the_memory_of_an_admitted_job() {
    let (mut etcd, name) = (records(1, 4), Some("😀".repeat(100)));
    etcd.extend([record(JobKey::Submission, &Submission { name, ..submission(2) })]);
    let runs = |bytes: &u64| {
        let mut leader = leader_with_memory(&etcd, *bytes, true);
        awaited_after(&mut leader, 0, [], &mut etcd.clone()).is_none()
    };
    let least_bytes = (32..100).map(|it| it << 20).find(runs).unwrap();
    assert!(least_bytes > 32 << 20);
    let floods: [fn(u64) -> Event; 2] = [
        |count| asked(KeepJob { job: 1, kept: count % 2 == 0 }),
        |_| asked(ChargeUpload { upload: 1, bytes: 0, node: "node-0".into(), begun_bytes: 0 }),
    ];
    for flood in floods {
        let (mut leader, mut etcd) = (leader_with_memory(&etcd, least_bytes, true), etcd.clone());
        for second in 0..50 {
            let awaited = awaited_after(&mut leader, second, (0..400).map(flood), &mut etcd);
            assert_eq!(awaited, None, "after {second} s");
        }
        let mut successor = leader_with_memory(&etcd, least_bytes, true);
        assert_eq!(awaited_after(&mut successor, 0, [], &mut etcd), None);
    }
}

#[test]
fn a_small_leader_lists_fewer_of_the_jobs_epochs() {
    for (memory_bytes, epochs) in [(39 << 20, 2496), (1 << 30, 2500)] {
        let mut leader = leader_with_memory(&records(2500, 4), memory_bytes, true);
        let listed = ask(&mut leader, ListJobs).unwrap().remove(0).epochs;
        assert_eq!((listed.len(), listed.last().unwrap().epoch), (epochs, 2500));
    }
}

#[test]
fn a_flood_beside_a_job_that_just_fits_pushes_out_no_events_of_another_kind() {
    let mut etcd = records(1, 4);
    for number in 1..=12_000 {
        let (user, action, detail) = (Some("ann".to_owned()), AuditAction::Submit, String::new());
        let event = AuditEvent { number, time: 0, user, action, job: None, detail };
        etcd.insert(Key::Event(number), serde_json::to_vec(&event).unwrap());
    }
    let runs = |bytes: &u64| {
        let mut leader = leader_with_memory(&etcd, *bytes, true);
        awaited_after(&mut leader, 0, [], &mut etcd.clone()).is_none()
    };
    let least_bytes = (32..100).map(|it| it << 20).find(runs).unwrap();
    let mut leader = leader_with_memory(&etcd, least_bytes, true);
    for second in 0..50 {
        let flood = (0..400).map(|count| asked(KeepJob { job: 1, kept: count % 2 == 0 }));
        assert_eq!(awaited_after(&mut leader, second, flood, &mut etcd), None);
    }
    assert!((1..=12_000).all(|number| etcd.contains_key(&Key::Event(number))));
    assert!(etcd.keys().filter(|key| matches!(key, Key::Event(_))).count() < 19_000);
}

#[test]
fn a_long_audit_log_gives_way_to_a_later_job_but_keeps_many_events_of_each_user() {
    let mut short = records(1, 4);
    short.extend([record(JobKey::Submission, &submission(1))]);
    let cluster = ClusterRecord { next_job: 2, ..ClusterRecord::new(0) };
    short.insert(Key::Cluster, serde_json::to_vec(&cluster).unwrap());
    let mut long = short.clone();
    for number in 1..=19_000 {
        let user = Some(if number <= 900 { "ann" } else { "mallory" }.to_owned());
        let (action, detail) = (AuditAction::Keep, String::new());
        let event = AuditEvent { number, time: 0, user, action, job: None, detail };
        let json = serde_json::to_vec(&event).unwrap();
        short.extend((number <= 2000).then(|| (Key::Event(number), json.clone())));
        long.insert(Key::Event(number), json);
    }
    // Returns whether a second job is admitted, and the events that are then left.
    let submit_on = |etcd: &BTreeMap<Key, Vec<u8>>, memory_bytes: u64| {
        let (mut leader, mut etcd) = (leader_with_memory(etcd, memory_bytes, true), etcd.clone());
        let second = Submission { key: 1, source: Source::SameAs(1), ..submission(1) };
        awaited_after(&mut leader, 0, [], &mut etcd);
        awaited_after(&mut leader, 1, [submit(second)], &mut etcd);
        let view =
            tell_at(Duration::from_secs(1), &mut leader, [asked(GetJob { job: 2 })], &mut etcd);
        let is_admitted = view.unwrap().is_ok_and(|it| GetJob::unwrap(it).unwrap().admitted);
        assert!((1..=900).all(|number| etcd.contains_key(&Key::Event(number))));
        (is_admitted, etcd.keys().filter(|key| matches!(key, Key::Event(_))).count())
    };
    let least_bytes = (32..100).map(|it| it << 20).find(|&it| submit_on(&short, it).0).unwrap();
    let (is_admitted, events) = submit_on(&long, least_bytes);
    assert!(is_admitted && (1900..19_000).contains(&events), "{is_admitted}, {events} events");
    // No event is dropped for a job that does not need it, or that is refused in any case.
    assert_eq!(submit_on(&long, 1 << 30), (true, 19_001));
    assert!(matches!(submit_on(&long, least_bytes - (2 << 20)), (false, 19_000..)));
}

#[test]
fn one_more_epoch_is_pinned_only_if_the_leader_and_the_admitted_jobs_can_spare_the_memory() {
    let running = |epochs| {
        let mut etcd = records_of_a_wide_model(epochs, false);
        etcd.extend([record(JobKey::Submission, &submission(epochs + 1))]);
        etcd
    };
    let runs = |bytes: &u64| {
        let mut leader = leader_with_memory(&running(1), *bytes, true);
        awaited_after(&mut leader, 0, [], &mut BTreeMap::new()).is_none()
    };
    let least_bytes = (32..100).map(|it| it << 20).find(runs).unwrap();
    for (epochs, memory_bytes, are_small, is_refused) in
        [(25, 1 << 30, false, false), (25, 96 << 20, false, true), (2, least_bytes, true, true)]
    {
        let mut etcd = running(epochs);
        let mut leader = leader_with_memory(&etcd, memory_bytes, are_small);
        let mut read = |second, epoch| {
            awaited_after(&mut leader, second, [], &mut etcd);
            let request = [asked(GetModel { job: 1, epoch })];
            tell_at(Duration::from_secs(second), &mut leader, request, &mut etcd).unwrap().map(drop)
        };
        // Those who are reading the old epochs may go on, while the last one's pin lapses.
        for second in 0..60 {
            (1..epochs).for_each(|epoch| read(second, Some(epoch)).unwrap());
        }
        let refusal = read(60, None).err();
        assert_eq!(refusal.is_some(), is_refused, "{epochs} epochs, {memory_bytes} bytes");
        assert!(refusal.is_none_or(
            |it| it.kind == ErrorKind::Unavailable && it.message.contains("old epochs")
        ));
        assert_eq!(read(120, None), Ok(()), "the others have finished");
    }
}
