//! Tests of the queue's order and of its reservations. The jobs use data that is stored already, so
//! their size is known at once, and no task has to run.

use rotamax_algorithm::Shape;
use rotamax_base::Variant;
use rotamax_planner::slice_budget_bytes;
use rotamax_sources::{Part, Piece};
use rotamax_wire::{
    ChargeUpload, Command, Hold, Ingest, IngestStep,
    JobState::{self, Cancelled, Failed, Loading, Queued},
    ListParts, MakeSchedule, NodeSpec, Object, Priority, Scheduled, Source, StoredCopy,
    SurveyFiles, Task,
    record::ParentRecord,
};

use super::*;
use crate::{
    Action,
    repair::Repair,
    testing::{cluster_of, confirm_all, copy, data, node, object, spec, submission},
};

fn records(user: &str, priority: Priority, turn: u64) -> JobRecords {
    let submission = Submission { user: user.into(), priority, ..submission() };
    let data = data(Shape::new(100_000, 2_000_000, 10_000, 1000));
    let progress = Progress { turn, ..Progress::default() };
    JobRecords { data: Some(data), ..JobRecords::new(submission, progress) }
}

struct Bench {
    queue: JobQueue,
    cluster: Cluster,
    quota_bytes: Option<u64>,
}

impl Bench {
    /// Two nodes whose disks hold what this many jobs retain, and this many working spaces.
    fn with_disk_for(retained: u64, working: u64) -> Self {
        let job = Job::submitted(0, records("", Priority::default(), 0), &cluster_of([]));
        let one = job.needs(job.shape().unwrap()).reservation(&[&spec(0), &spec(1)]);
        let disk_bytes = (retained * one.retained_bytes + working * one.working_bytes) / 2 + 1000;
        let cluster = cluster_of([0, 1].map(|node| NodeSpec { disk_bytes, ..spec(node) }));
        Self { queue: JobQueue::default(), cluster, quota_bytes: None }
    }

    /// Nodes with this many mebibytes of memory each, and ample disks.
    fn with_memories(memories: &[u64]) -> Self {
        let spec = |(node, &memory): (u64, &u64)| NodeSpec {
            memory_bytes: memory << 20,
            disk_bytes: 1 << 40,
            ..spec(node)
        };
        let cluster = cluster_of((0..).zip(memories).map(spec));
        Self { queue: JobQueue::default(), cluster, quota_bytes: None }
    }

    /// Submits a job, judges it, and returns its status.
    fn add(&mut self, records: JobRecords) -> Result<JobView> {
        let id = self.queue.iter().count() as JobId + 1;
        let job = Job::submitted(id, records, &self.cluster);
        self.queue.check_first_records(&self.cluster, &job)?;
        self.queue.insert(job);
        while self.queue.admit(&mut self.cluster, false, |_| self.quota_bytes) {}
        self.queue.for_each(|job| job.finish(&mut self.cluster));
        Ok(self.queue.jobs[&id].view())
    }

    fn submit(&mut self, user: &str, priority: Priority) {
        let id = self.queue.iter().count() as JobId + 1;
        let records = records(user, priority, self.queue.next_turn(user));
        self.queue.insert(Job::submitted(id, records, &self.cluster));
        while self.queue.admit(&mut self.cluster, false, |_| self.quota_bytes) {}
    }

    fn cancel(&mut self, id: JobId) {
        self.queue.job_mut(id).cancel(&mut self.cluster);
        while self.queue.admit(&mut self.cluster, true, |_| self.quota_bytes) {}
    }

    fn states(&self) -> Vec<JobState> {
        self.queue.iter().map(Job::state).collect()
    }

    fn admitted(&self) -> Vec<bool> {
        self.queue.iter().map(Job::is_admitted).collect()
    }
}

#[test]
fn jobs_start_by_priority_and_then_with_the_users_interleaved() {
    let mut bench = Bench::with_disk_for(5, 1);
    ["ada", "ada", "ada", "bo"].iter().for_each(|user| bench.submit(user, Priority::default()));
    bench.submit("ada", Priority::High);
    assert_eq!(bench.queue.in_order(|_| true), [5, 1, 4, 2, 3]);
}

#[test]
fn a_job_is_admitted_with_a_shared_working_space_but_starts_only_with_its_own() {
    let mut bench = Bench::with_disk_for(2, 1);
    (0..2).for_each(|_| bench.submit("ada", Priority::default()));
    assert_eq!((bench.states(), bench.admitted()), (vec![Loading, Queued], vec![true, true]));
    bench.cancel(1);
    assert_eq!(bench.states(), [Cancelled, Loading]);
}

#[test]
fn a_job_is_not_admitted_to_disk_that_is_reserved_but_waits_for_it() {
    let mut bench = Bench::with_disk_for(1, 1);
    (0..2).for_each(|_| bench.submit("ada", Priority::default()));
    assert_eq!((bench.states(), bench.admitted()), (vec![Loading, Queued], vec![true, false]));
    bench.cancel(1);
    assert_eq!((bench.states(), bench.admitted()), (vec![Cancelled, Loading], vec![true, true]));
}

#[test]
fn a_deferred_job_does_not_hold_up_the_jobs_behind_it() {
    let mut bench = Bench::with_disk_for(2, 1);
    (0..2).for_each(|_| bench.submit("ada", Priority::default()));
    // This job keeps every epoch, so it does not fit beside the second job's reservation.
    let mut large = records("ada", Priority::High, 0);
    (large.submission.keep_epochs, large.submission.config.epochs) = (true, Some(3));
    bench.queue.insert(Job::submitted(3, large, &bench.cluster));
    bench.cancel(1);
    assert_eq!(bench.states(), [Cancelled, Loading, Queued]);
    assert_eq!(bench.admitted(), [true, true, false]);
}

#[test]
fn a_job_that_would_not_fit_alone_is_refused() {
    let mut bench = Bench::with_disk_for(1, 0);
    bench.submit("ada", Priority::default());
    assert_eq!((bench.states(), bench.admitted()), (vec![Failed], vec![false]));
}

#[test]
fn a_quota_counts_the_reservations_of_its_own_user_only() {
    let mut bench = Bench::with_disk_for(3, 3);
    bench.submit("ada", Priority::default());
    bench.quota_bytes = Some(bench.queue.bytes_of(&bench.cluster, "ada") * 3 / 2);
    ["ada", "bo"].iter().for_each(|user| bench.submit(user, Priority::default()));
    assert_eq!(bench.states(), [Loading, Failed, Loading]);
    let error = bench.queue.get(2).unwrap().view().error.unwrap();
    assert_eq!(error.kind, ErrorKind::OverQuota);
}

#[test]
fn a_job_waits_for_the_quota_that_a_dead_clients_upload_holds() {
    let mut bench = Bench::with_disk_for(3, 3);
    let (now, uploads) = (bench.cluster.now, bench.cluster.replicas.uploads_mut());
    uploads.renew(7, "ada", now).unwrap();
    let piece = ChargeUpload { upload: 7, node: node(0), bytes: 1 << 40, begun_bytes: 0 };
    uploads.charge(piece, "ada", 100, now).unwrap();
    bench.quota_bytes = Some(1 << 40);
    bench.submit("ada", Priority::default());
    assert_eq!((bench.states(), bench.admitted()), (vec![Queued], vec![false]));

    bench.cluster.replicas.uploads_mut().hand_over(7);
    bench.submit("bo", Priority::default());
    assert_eq!(bench.admitted(), [true, true]);
}

/// A job with little data and this many class blocks, which keeps this many epochs.
fn wide_job(class_blocks: u32, epochs: u32) -> JobRecords {
    let mut records = records("ada", Priority::default(), 0);
    records.data = Some(data(Shape::new(8000, 80_000, 2000, class_blocks)));
    let Submission { config, keep_epochs, .. } = &mut records.submission;
    (config.block_width, config.epochs, *keep_epochs) = (Some(1), Some(epochs), epochs > 1);
    records
}

fn warm_start(parent_blocks: u32, seed: u32) -> JobRecords {
    let block =
        |block: u32| Object { bytes: 1000, ..Object::of(format!("{seed} {block}").as_bytes()) };
    let parent = ParentRecord {
        packed_files: Vec::new(),
        catalogue: vec![object()],
        catalogue_digest: None,
        ignores_limits: false,
        origin: None,
        schedule: object(),
        blocks: (0..parent_blocks).map(block).collect(),
        shape: Shape::new(8000, 80_000, 2000, parent_blocks),
        most_block_rows: 100,
    };
    JobRecords { parent: Some(parent), ..wide_job(100, 1) }
}

#[test]
fn a_job_is_refused_if_its_metadata_would_not_fit_a_leader_or_a_storage_node() {
    let refusal = |memories: &[u64], epochs| {
        let error = Bench::with_memories(memories).add(wide_job(4000, epochs)).unwrap().error;
        error.map(|error| error.message).unwrap_or_default()
    };
    assert_eq!(refusal(&[128; 3], 15), "");
    let message = refusal(&[128; 3], 150);
    assert!(message.contains("any node that may lead"), "{message}");
    let advice = message.split("--memory ").nth(1).unwrap().split(" MiB").next().unwrap();
    assert_eq!(refusal(&[advice.parse::<f64>().unwrap().ceil() as u64; 3], 150), "");

    // The small node leaves the lead to the others, but has to list its own copies.
    assert_eq!(refusal(&[2048, 2048, 48], 10), "");
    assert!(refusal(&[2048, 2048, 48], 80).contains("on every node"));
    assert!(refusal(&[2048, 48, 48], 10).contains("any node that may lead"));
}

#[test]
fn an_admitted_jobs_metadata_fits_the_leader_however_many_nodes_are_lost() {
    for nodes in [3, 8, 30] {
        let admitted = |epochs| {
            let mut bench = Bench::with_memories(&vec![72; nodes]);
            bench.add(wide_job(1000, epochs)).unwrap().admitted.then_some(bench)
        };
        let mut fullest = (2..100).map_while(admitted).last().unwrap();
        let totals = fullest.queue.set_overhead(&mut fullest.cluster);
        for left in 1..=nodes {
            let held = totals.reserved + totals.working;
            assert!(held.fits_leader(72 << 20, left), "{left} of {nodes} nodes are left");
        }
    }
}

#[test]
fn the_metadata_of_all_jobs_is_added_up_and_taken_from_the_memory_for_tasks() {
    let mut bench = Bench::with_memories(&[128; 4]);
    let mut add = |epochs| bench.add(wide_job(2500, epochs)).unwrap();
    assert!([add(12), add(12)].iter().all(|job| job.admitted));
    assert!(add(12).error.unwrap().message.contains("other jobs take"));
    // A job that would fit once the others have stopped working waits for that.
    let waiting = (0..10).map(|_| add(1)).find(|job| job.state == Queued).unwrap();
    assert!(waiting.waiting_for.unwrap().contains("lists of copies"));
    let totals = bench.queue.set_overhead(&mut bench.cluster);
    assert!(totals.now.fits_leader(128 << 20, 4));
    let left = Vec::from_iter(bench.cluster.members.iter().map(|it| it.memory_bytes >> 20));
    assert!(left[0] < 55 && (90..120).contains(&left[1]), "the first node leads: {left:?}");
}

#[test]
fn a_job_waits_if_its_metadata_would_take_the_memory_of_another_jobs_slices() {
    let mut bench = Bench::with_memories(&[256; 2]);
    let with_rows = |rows| {
        let data = Some(data(Shape::new(rows, 40 * rows, 1000, 10)));
        JobRecords { data, ..records("bo", Priority::default(), 0) }
    };
    let fills_the_nodes = |&rows: &u64| {
        let job = Job::submitted(0, with_rows(rows), &bench.cluster);
        let bytes = job.needs(job.shape().unwrap()).footprint.all_slices_bytes();
        bytes > 2 * slice_budget_bytes(256 << 20) * 9 / 10
    };
    let rows = (100_000..).step_by(10_000).find(fills_the_nodes).unwrap();
    assert!(bench.add(with_rows(rows)).unwrap().admitted);
    let second = bench.add(wide_job(4000, 20)).unwrap();
    assert!(!second.admitted && second.waiting_for.unwrap().contains("job 1"));
    bench.cancel(1);
    assert_eq!(bench.admitted(), [true, true]);
}

#[test]
fn a_refused_job_keeps_neither_its_data_nor_its_parent() {
    let mut bench = Bench { quota_bytes: Some(1000), ..Bench::with_memories(&[1024; 2]) };
    assert_eq!(bench.add(warm_start(100, 0)).unwrap().state, Failed);
    let job = bench.queue.get(1).unwrap();
    assert!(job.data().is_none() && job.parent().is_none());
    let deleted = confirm_all(&mut bench.cluster.log).0.concat();
    let deleted = deleted.iter().filter(|(_, value)| value.is_none());
    assert!(deleted.map(|(key, _)| key.to_string()).eq(["jobs/1/data", "jobs/1/parent"]));
    assert_eq!(bench.queue.bytes_of(&bench.cluster, "ada"), 0);
}

/// The parent has many long names of columns, which the job will save in a header of its own.
#[test]
fn a_warm_start_is_admitted_only_with_the_disk_for_its_own_header() {
    let header = Object { bytes: 100 << 20, ..Object::of(b"names") };
    let is_admitted = |disk_bytes| {
        let spec = |node| NodeSpec { memory_bytes: 16 << 30, disk_bytes, ..spec(node) };
        let cluster = cluster_of([0, 1].map(spec));
        let mut records = warm_start(100, 0);
        records.parent.as_mut().unwrap().catalogue = vec![header];
        Bench { queue: JobQueue::default(), cluster, quota_bytes: None }
            .add(records)
            .unwrap()
            .admitted
    };
    assert_eq!([2 * header.bytes, 5 * header.bytes].map(is_admitted), [false, true]);
}

#[test]
fn a_quota_counts_each_parent_once() {
    let mut bench = Bench::with_memories(&[1024; 2]);
    let used_after = |bench: &mut Bench, seed| {
        let job = bench.add(warm_start(20_000, seed)).unwrap();
        bench.cancel(job.job);
        (job.admitted, bench.queue.bytes_of(&bench.cluster, "ada") / 1_000_000)
    };
    let used = [1, 1, 2].map(|seed| used_after(&mut bench, seed));
    assert_eq!(used, [(true, 40), (true, 40), (true, 80)]);
    bench.quota_bytes = Some(110_000_000);
    assert_eq!([2, 3].map(|seed| used_after(&mut bench, seed).0), [true, false]);
}

#[test]
fn the_jobs_of_one_user_that_wait_for_admission_have_a_share_of_the_memory() {
    let mut bench = Bench::with_memories(&[512; 2]);
    let mut submit = |user: &str| {
        let mut records = JobRecords { data: None, ..warm_start(20_000, 0) };
        records.submission.user = user.into();
        bench.add(records).map_err(|error| error.kind)
    };
    let accepted = (0..100).take_while(|_| submit("mallory").is_ok()).count();
    assert!((2..10).contains(&accepted), "{accepted}");
    submit("ann").unwrap();
    ["bo", "cy", "di"].repeat(accepted).into_iter().for_each(|user| drop(submit(user)));
    assert_eq!(submit("ed").map(drop), Err(ErrorKind::NoCapacity));
}

/// The leader renews its lease only between two calls, and the lease lasts a few seconds.
#[test]
fn a_long_queue_is_judged_in_short_steps() {
    let mut bench = Bench::with_memories(&[]);
    for id in 1..=300 {
        bench.queue.insert(Job::submitted(id, wide_job(2500, 1), &bench.cluster));
    }
    let first = &bench.queue.jobs[&1];
    let one = first.needs(first.shape().unwrap()).reservation(&[&spec(0), &spec(1)]);
    let disk_bytes = (300 * one.retained_bytes + one.working_bytes) / 2 + 1000;
    let spec = |node| NodeSpec { memory_bytes: 16 << 30, disk_bytes, ..spec(node) };
    bench.cluster = cluster_of([0, 1].map(spec));
    assert!(bench.queue.admit(&mut bench.cluster, true, |_| None), "it stops early");
    assert!(bench.admitted()[0] && !bench.admitted()[1]);
    while bench.queue.admit(&mut bench.cluster, true, |_| None) {}
    assert!(bench.admitted().iter().all(|&is_admitted| is_admitted));
}

impl Bench {
    fn waiting_for(&self, id: JobId) -> String {
        self.queue.jobs[&id].view().waiting_for.unwrap_or_default()
    }

    /// Replaces the nodes by two that are like the first, after `change`.
    fn restart_with(&mut self, change: impl Fn(&mut NodeSpec)) {
        let NodeSpec { memory_bytes, disk_bytes, .. } = self.cluster.members[&node(0)].spec;
        let mut specs = [0, 1].map(|node| NodeSpec { memory_bytes, disk_bytes, ..spec(node) });
        specs.iter_mut().for_each(change);
        self.cluster = cluster_of(specs);
    }
}

#[test]
fn queued_jobs_do_not_wait_for_each_others_reservations_when_disk_has_been_lost() {
    let mut bench = Bench::with_disk_for(1, 1);
    for id in 1..=3 {
        let records = records("ada", Priority::default(), id);
        bench.queue.insert(Job::submitted(id, records, &bench.cluster));
        bench.queue.job_mut(id).admit(&mut bench.cluster, Some("its turn".into()));
    }
    bench.restart_with(|node| node.disk_bytes += 100_000);
    bench.cancel(1);
    assert_eq!(bench.states(), [Cancelled, Loading, Queued]);

    // If the disks cannot hold the next job even alone, it says so, and is shown as stalled.
    bench.restart_with(|node| node.disk_bytes /= 2);
    bench.cancel(2);
    assert!(bench.waiting_for(3).contains("It would fit with"), "{}", bench.waiting_for(3));
    for seconds in [0, 60] {
        bench.cluster.set_time(Duration::from_secs(seconds));
        bench.queue.find_stalled(&mut bench.cluster);
    }
    assert_eq!(bench.states()[2], JobState::Stalled);
}

#[test]
fn a_queued_job_says_what_memory_it_lacks_if_no_job_is_left_to_wait_for() {
    let mut bench = Bench::with_memories(&[256; 2]);
    for id in 1..=3 {
        bench.queue.insert(Job::submitted(id, wide_job(2500, 12), &bench.cluster));
        bench.queue.job_mut(id).admit(&mut bench.cluster, Some("its turn".into()));
    }
    bench.restart_with(|node| node.memory_bytes = 96 << 20);
    bench.cancel(1);
    assert!(bench.waiting_for(2).contains("--memory"), "{}", bench.waiting_for(2));
}

#[test]
fn a_job_does_not_wait_for_the_working_space_of_one_of_lower_priority() {
    for (first, state) in [(Priority::Low, Loading), (Priority::High, Queued)] {
        let mut bench = Bench::with_disk_for(2, 1);
        [first, Priority::High].into_iter().for_each(|priority| bench.submit("ada", priority));
        assert_eq!(bench.states(), [Loading, state]);
    }
}

/// Parsing takes this much in the tests below, which is more than a node of 256 MiB has beside a slice.
const PARSING_BYTES: u64 = 200 << 20;

impl Bench {
    /// Adds a job that reads one shared file. With `stored_rows` it has done so, and each of its
    /// example blocks is on the node that `home` gives for it.
    fn add_reader(&mut self, priority: Priority, stored_rows: Option<u64>, home: fn(u32) -> u64) {
        let mut records = records("ada", priority, 0);
        records.submission.source = Source::Shared(vec!["/rows".into()]);
        records.submission.replicas_per_slice = Some(1);
        records.data = stored_rows.map(|rows| data(Shape::new(rows, 40 * rows, 1000, 10)));
        for (index, block) in
            (0..).zip(records.data.iter_mut().flat_map(|it| &mut it.example_blocks))
        {
            *block = Object::of(&u32::to_le_bytes(index));
            let stored = StoredCopy { object: *block, ..copy(u64::from(index) + 1) };
            self.cluster.add_copies(&node(home(index)), vec![stored]);
        }
        self.add(records).unwrap();
    }

    /// Runs the queue for ten seconds, on nodes that load slices, make schedules and list files.
    /// Returns whether parsing has been given all the memory that it takes.
    fn gets_to_parse(&mut self) -> bool {
        let Self { queue, cluster, .. } = self;
        for _ in 0..100 {
            cluster.set_time(cluster.now + Duration::from_millis(100));
            queue.collect(cluster);
            let desired = queue.review(cluster);
            Repair::default().reconcile(cluster, desired);
            queue.dispatch(cluster);
            for action in std::mem::take(&mut cluster.actions) {
                let Action::Command(session, Command::Start(token, job, task)) = action else {
                    continue;
                };
                let part = Part { name: "/rows".into(), bytes: 100, ..Part::default() };
                let result = match *task {
                    Task::Hold(_) => Ok(Hold::wrap(())),
                    Task::Ingest(Ingest { step, memory_bytes, .. }) => match *step {
                        IngestStep::MakeSchedule(_) => {
                            let job = &queue.jobs[&job.unwrap()];
                            let layout = job.needs(job.shape().unwrap()).footprint.layout().clone();
                            let made = Scheduled {
                                epochs: 10,
                                findings: Default::default(),
                                schedule: object(),
                                layout,
                                parent_blocks: vec![],
                                header: None,
                            };
                            Ok(Ingest::wrap(MakeSchedule::wrap(made)))
                        }
                        IngestStep::SurveyFiles(_) => {
                            Ok(Ingest::wrap(SurveyFiles::wrap(rotamax_sources::Survey::of([
                                &part,
                            ]))))
                        }
                        IngestStep::ListParts(_) => {
                            Ok(Ingest::wrap(ListParts::wrap(rotamax_wire::PartList(vec![part]))))
                        }
                        _ if memory_bytes >= PARSING_BYTES => return true,
                        _ => Err(Failure {
                            memory_bytes: Some(PARSING_BYTES),
                            ..Error::no_capacity("").into()
                        }),
                    },
                    _ => continue,
                };
                cluster.tasks.finish(session, &node(session), token, result);
            }
        }
        false
    }

    /// Two nodes of 256 MiB hold the slices of a job, and a small node holds none.
    fn with_slices_on_two_nodes(home: fn(u32) -> u64) -> Self {
        let mut bench = Self::with_memories(&[256, 256, 33]);
        [0, 2].into_iter().for_each(|it| bench.cluster.add_copies(&node(it), vec![copy(0)]));
        bench.add_reader(Priority::Normal, Some(800_000), home);
        assert!(!bench.gets_to_parse());
        assert_eq!(bench.queue.trainings().flat_map(Training::nodes).count(), 2);
        bench
    }
}

#[test]
fn a_step_takes_its_memory_from_the_slices_of_a_job_behind_it_but_not_of_one_ahead() {
    let mut bench = Bench::with_slices_on_two_nodes(|_| 0);
    bench.add_reader(Priority::Low, None, |_| 0);
    assert!(!bench.gets_to_parse());
    assert!(bench.waiting_for(2).contains("of memory on one node"), "{}", bench.waiting_for(2));
    bench.cancel(2);
    bench.add_reader(Priority::High, None, |_| 0);
    assert!(bench.gets_to_parse());
    assert!(bench.waiting_for(1).contains("nodes with enough memory"), "{}", bench.waiting_for(1));
    bench.cancel(3);
    assert!(!bench.gets_to_parse() && bench.queue.trainings().all(Training::is_placed));
}

#[test]
fn a_job_that_must_read_its_files_again_gives_up_its_idle_slice_unless_a_node_may_return() {
    let mut bench = Bench::with_slices_on_two_nodes(|block| u64::from(block % 2));
    bench.cluster.members.leave(1);
    bench.cluster.tasks.end_session(1);
    bench.cluster.replicas.forget(&node(1));
    assert!(!bench.gets_to_parse(), "its slice has the last copies of some blocks");
    assert!(bench.waiting_for(1).contains("a node that is down"), "{}", bench.waiting_for(1));
    bench.cluster.members.forget(&node(1)).unwrap();
    assert!(bench.gets_to_parse());
    assert!(bench.waiting_for(1).contains("read again"), "{}", bench.waiting_for(1));
}

#[test]
fn a_job_of_very_many_epochs_is_kept_to_the_nodes_whose_records_fit() {
    let most_nodes = |memory: u64, epochs| {
        let mut records = records("ada", Priority::default(), 0);
        records.data = Some(data(Shape::new(6000, 72_000, 900, 70)));
        records.submission.config.epochs = Some(epochs);
        let mut bench = Bench::with_memories(&[memory; 3]);
        let job = bench.add(records).unwrap();
        let most_nodes = bench.queue.jobs[&1].progress().most_nodes;
        assert_eq!(most_nodes.is_some(), job.warnings.iter().any(|it| it.contains("at most")));
        job.admitted.then_some(most_nodes)
    };
    assert_eq!(most_nodes(128, 20_000), Some(Some(1)));
    assert_eq!(most_nodes(256, 20_000), Some(None));
    assert_eq!(most_nodes(128, 40_000), None);
}

/// Each of these jobs fails several checks on small nodes: of its metadata, its slices and its steps.
#[test]
fn the_memory_that_a_refusal_advises_is_enough_and_not_far_more() {
    let job = |(rows, classes, epochs): (u64, u32, u32)| {
        let data = Some(data(Shape::new(rows, 40 * rows, 2000, classes)));
        JobRecords { data, ..wide_job(classes, epochs) }
    };
    for size in [(2_000_000, 4000, 30), (8000, 4000, 100), (3_000_000, 50, 1), (40_000, 30_000, 2)]
    {
        for nodes in [2, 3, 12] {
            let refusal = |bytes: u64| {
                let spec =
                    |node| NodeSpec { memory_bytes: bytes, disk_bytes: 1 << 50, ..spec(node) };
                let mut bench = Bench::with_memories(&[]);
                bench.cluster = cluster_of((0..nodes).map(spec));
                bench.add(job(size)).unwrap().error
            };
            let message = refusal(48 << 20).unwrap().message;
            let advice = message.split("--memory ").nth(1).unwrap().split(" on ").next().unwrap();
            let advice = advice.parse::<rotamax_base::ByteSize>().unwrap().0;
            assert_eq!(refusal(advice), None, "after {message}");
            assert!(refusal(advice * 3 / 4).is_some(), "{message}");
        }
    }
}

#[test]
fn a_job_that_waits_for_a_node_names_another_whose_uploads_wait_on_the_disks() {
    let mut bench = Bench::with_memories(&[1024; 2]);
    bench.cluster.members.leave(1);
    let mut uploaded = records("ada", Priority::default(), 0);
    uploaded.submission.validation = vec![(Piece::whole("held-out", 5), object())];
    [uploaded, records("bo", Priority::default(), 0)]
        .into_iter()
        .for_each(|it| drop(bench.add(it)));
    assert!(
        bench.waiting_for(1).ends_with("does not hear from node-1)"),
        "{}",
        bench.waiting_for(1)
    );
    assert!(bench.waiting_for(2).contains("the files of job 1 take"), "{}", bench.waiting_for(2));
}

/// A job that takes a stored data set of 100 MB, which has the name `week`.
fn job_on_stored_data(week: &str, replicas: u8) -> JobRecords {
    let mut records = records("ada", Priority::default(), 0);
    (records.submission.replicas, records.submission.max_model_bytes) = (replicas, Some(1000));
    let block = Object { bytes: 100_000_000, ..Object::of(week.as_bytes()) };
    let data = records.data.insert(data(Shape::new(100_000, 12_000_000, 10_000, 10)));
    data.example_blocks[0] = block;
    records
}

/// Three nodes with this many megabytes of disk each.
fn bench_with_disks_of(megabytes: u64) -> Bench {
    let spec = |node| NodeSpec { disk_bytes: megabytes * 1_000_000, ..spec(node) };
    Bench { queue: JobQueue::default(), cluster: cluster_of((0..3).map(spec)), quota_bytes: None }
}

#[test]
fn shared_data_counts_with_the_most_copies_that_any_job_asks_for() {
    for replicas in [[2, 3], [3, 2]] {
        let mut bench = bench_with_disks_of(190);
        for replicas in replicas {
            let job = bench.add(job_on_stored_data("first", replicas)).unwrap();
            assert!(job.admitted, "{job:?}");
            bench.cancel(job.job);
        }
        assert_eq!(bench.queue.bytes_of(&bench.cluster, "ada") / 1_000_000, 300);
        let error = bench.add(job_on_stored_data("second", 3)).unwrap().error;
        assert_eq!(error.unwrap().kind, ErrorKind::NoCapacity);
    }
}

#[test]
fn jobs_on_the_same_stored_data_reserve_it_once_against_the_disks_and_the_quota() {
    for (disk, quota_bytes) in [(120, None), (10_000, Some(250_000_000))] {
        let mut bench = Bench { quota_bytes, ..bench_with_disks_of(disk) };
        let mut is_admitted = |week| bench.add(job_on_stored_data(week, 2)).unwrap().admitted;
        assert_eq!(["first"; 3].map(&mut is_admitted), [true; 3]);
        assert!(!is_admitted("second"));
    }
}

#[test]
fn held_out_rows_are_reserved_beside_the_finished_model() {
    let reserved = |bytes| {
        let mut records = records("ada", Priority::default(), 0);
        let piece = Piece::whole("held-out", bytes);
        records.submission.validation = vec![(piece, Object { bytes, ..Object::of(b"rows") })];
        let mut bench = bench_with_disks_of(10_000);
        assert!(bench.add(records).unwrap().admitted);
        bench.queue.bytes_of(&bench.cluster, "ada")
    };
    assert!(reserved(1_000_001) >= reserved(1) + 2_000_000);
}
