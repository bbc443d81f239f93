//! A node that is down, for however long, changes neither the files of a job nor how it ends.

use rotamax_sources::Piece;
use rotamax_wire::{Failure, JobId, JobState, JobView, Validation};

use super::*;

const LARGE_NODE_BYTES: u64 = 8 << 30;

/// A leader and its etcd. The small `node-0` and `node-1` are always up, and `node-2` is large.
struct Bench {
    leader: Leader,
    etcd: BTreeMap<Key, Vec<u8>>,
    now: Duration,
    term: u64,
    /// What a session answers to a step. With `None`, the step goes on running.
    answer: Answer,
    /// Every step that has been left running, with its session.
    running: Vec<(u64, IngestStep)>,
}

type Answer = fn(u64, &IngestStep) -> Option<std::result::Result<Outcome, Failure>>;

impl Bench {
    /// The large node has been a member, on this machine, and has just gone down.
    fn new(mut etcd: BTreeMap<Key, Vec<u8>>, host: &str, answer: Answer) -> Self {
        let cluster = ClusterRecord { next_job: 2, ..ClusterRecord::new(0) };
        etcd.insert(Key::Cluster, serde_json::to_vec(&cluster).unwrap());
        let [Event::Joined(_, hello), ..] = large_joining(host) else { unreachable!() };
        etcd.insert(Key::Node("node-2".into()), serde_json::to_vec(&hello.spec).unwrap());
        let (leader, running) = (leader_of_two(BTreeMap::new()), Vec::new());
        let mut bench = Self { leader, etcd, now: Duration::ZERO, term: 1, answer, running };
        bench.elect();
        bench
    }

    fn elect(&mut self) {
        self.term += 1;
        let (etcd, timeouts) = (self.etcd.clone(), Timeouts::default());
        self.leader =
            Leader::new("node-0".into(), self.term, etcd, timeouts, self.now, (0, 0)).unwrap();
        self.tell([0, 1].into_iter().flat_map(joining));
        self.wait(Duration::from_secs(10));
    }

    fn tell(&mut self, events: impl IntoIterator<Item = Event>) -> Option<Result<ClientResponse>> {
        let (mut events, mut last) = (Vec::from_iter(events), None);
        while !events.is_empty() {
            events.drain(..).for_each(|event| self.leader.handle(self.now, event));
            for action in self.leader.advance(self.now) {
                match action {
                    Action::Transact { writes, .. } => {
                        for (key, value) in writes {
                            self.etcd.remove(&key);
                            self.etcd.extend(value.map(|value| (key, value)));
                        }
                        events.push(Event::Confirmed);
                    }
                    Action::Command(session, Command::Start(token, _, task)) => {
                        let Task::Ingest(ingest) = *task else { continue };
                        match (self.answer)(session, &ingest.step) {
                            Some(result) => events
                                .push(Event::Reported(session, Report::Finished(token, result))),
                            None => self.running.push((session, *ingest.step)),
                        }
                    }
                    Action::ClientResponse(_, response) => last = Some(response),
                    _ => {}
                }
            }
        }
        last
    }

    fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += Timeouts::default().heartbeat();
            let beat = |session| Event::Reported(session, Report::Heartbeat(Default::default()));
            self.tell([0, 1, 2].map(beat));
        }
    }

    /// Lets the large node be forgotten, and gives this leader and the next the time to fail a job.
    fn outlast_its_membership(&mut self) {
        self.wait(2 * Timeouts::default().forget);
        self.elect();
        self.wait(Timeouts::default().forget);
    }

    fn bring_back_the_large_node(&mut self) {
        self.tell(large_joining("node-2"));
        self.wait(Duration::from_secs(10));
    }

    fn job(&mut self, job: JobId) -> JobView {
        GetJob::unwrap(self.tell([asked(GetJob { job })]).unwrap().unwrap()).unwrap()
    }

    fn submit(&mut self, source: Source) {
        let submission = Submission { source, key: 2, nonce: 2, ..submission(1) }.into();
        self.tell([asked(SubmitJob { submission, next_job: 2, retries: None, holder: None })])
            .unwrap()
            .unwrap();
        self.wait(Duration::from_secs(1));
    }

    fn is_parsing(&self) -> bool {
        self.running.iter().any(|(_, step)| matches!(step, IngestStep::Parse(_)))
    }

    fn forget(&mut self, node: &str) -> Result<ClientResponse> {
        self.tell([asked(ForgetNode { node: node.into(), force: false })]).unwrap()
    }
}

fn large_joining(host: &str) -> [Event; 3] {
    let [Event::Joined(session, mut hello), stored, done] = joining(2) else { unreachable!() };
    (hello.spec.memory_bytes, hello.spec.host) = (LARGE_NODE_BYTES, host.into());
    [Event::Joined(session, hello), stored, done]
}

/// Job 2 expects two parts. Each node has one, so that there is one too many.
fn job_on_local_parts(host: &str) -> Bench {
    let mut bench = Bench::new(BTreeMap::new(), host, |session, step| {
        let part = Part { name: format!("/data/{session}.svm"), bytes: 100, ..Part::default() };
        let parts = Ingest::wrap(ListParts::wrap(rotamax_wire::PartList(vec![part])));
        matches!(step, IngestStep::ListParts(_)).then_some(Ok(parts))
    });
    bench.submit(Source::Local { paths: vec!["/data".into()], parts: 2 });
    bench
}

#[test]
fn local_parts_are_not_read_until_every_machine_has_said_which_it_has() {
    let mut bench = job_on_local_parts("node-2");
    assert!(!bench.is_parsing());
    bench.outlast_its_membership();
    assert!(bench.job(2).waiting_for.unwrap().contains("`rotamax cluster forget node-2`"));
    bench.bring_back_the_large_node();
    assert!(bench.job(2).error.unwrap().message.contains("too many parts"));
    assert!(!bench.is_parsing());
}

#[test]
fn local_parts_are_read_without_a_node_that_is_gone_or_whose_machine_has_answered() {
    assert!(job_on_local_parts("node-1").is_parsing());
    let mut bench = job_on_local_parts("node-2");
    bench.forget("node-2").unwrap();
    bench.wait(Duration::from_secs(1));
    assert!(bench.is_parsing());
}

/// Every step fails on the small nodes, and says that it needs this many GiB.
fn needs<const GIB: u64>(
    session: u64,
    _: &IngestStep,
) -> Option<std::result::Result<Outcome, Failure>> {
    let failure = Failure::from(Error::no_capacity("the step lacks memory"));
    (session != 2).then_some(Err(Failure { memory_bytes: Some(GIB << 30), ..failure }))
}

/// Job 1 is done, unless it has these held-out rows to score. It was admitted with the large node.
fn trained(validation: Vec<(Piece, Object)>) -> BTreeMap<Key, Vec<u8>> {
    let mut etcd = records(1, 4);
    let mut progress: serde_json::Value =
        serde_json::from_slice(&etcd[&Key::Job(1, JobKey::Progress)]).unwrap();
    progress["admitted_memory_bytes"] = LARGE_NODE_BYTES.into();
    etcd.extend([
        record(JobKey::Progress, &progress),
        record(JobKey::Submission, &Submission { validation, ..submission(1) }),
    ]);
    etcd
}

#[test]
fn an_admitted_job_waits_for_the_only_node_that_can_run_one_of_its_steps() {
    let mut bench = Bench::new(trained(Vec::new()), "node-2", needs::<2>);
    bench.submit(Source::SameAs(1));
    assert!(bench.job(2).admitted);
    bench.outlast_its_membership();
    let view = bench.job(2);
    assert_ne!(view.state, JobState::Failed, "{:?}", view.error);
    bench.bring_back_the_large_node();
    assert!(matches!(bench.running[..], [(2, _)]));
}

#[test]
fn an_admitted_jobs_ingest_waits_for_the_only_node_that_can_run_it() {
    let mut etcd = trained(Vec::new());
    etcd.retain(|key, _| matches!(key, Key::Job(_, JobKey::Submission | JobKey::Progress)));
    let progress = etcd.get_mut(&Key::Job(1, JobKey::Progress)).unwrap();
    let fresh = Progress { committed_epoch: 0, ..serde_json::from_slice(progress).unwrap() };
    *progress = serde_json::to_vec(&fresh).unwrap();
    let mut bench = Bench::new(etcd, "node-2", needs::<2>);
    bench.outlast_its_membership();
    let view = bench.job(1);
    assert_ne!(view.state, JobState::Failed, "{:?}", view.error);
    bench.bring_back_the_large_node();
    assert!(matches!(bench.running[..], [(2, _)]));
}

fn held_out_rows() -> Vec<(Piece, Object)> {
    vec![(Piece::whole("test.svm", 100), object())]
}

#[test]
fn a_validation_waits_for_the_only_node_that_can_run_it_and_says_so() {
    let mut bench = Bench::new(trained(held_out_rows()), "node-2", needs::<2>);
    bench.outlast_its_membership();
    let view = bench.job(1);
    assert!(matches!(view.validation, Some(Validation::Pending)), "{:?}", view.validation);
    assert!(view.waiting_for.unwrap().contains("a node that has"));
    bench.bring_back_the_large_node();
    assert!(matches!(bench.running[..], [(2, IngestStep::Validate(_))]));
}

#[test]
fn a_step_that_the_large_node_could_not_run_either_is_given_up() {
    let mut bench = Bench::new(trained(held_out_rows()), "node-2", needs::<16>);
    bench.submit(Source::SameAs(1));
    bench.outlast_its_membership();
    assert!(matches!(bench.job(1).validation, Some(Validation::Failed(_))));
    assert_eq!(bench.job(2).state, JobState::Failed);
}

#[test]
fn a_name_that_no_node_has_had_cannot_be_forgotten_but_a_forgotten_node_can_be_again() {
    for is_by_time in [false, true] {
        let mut bench = Bench::new(BTreeMap::new(), "node-2", |_, _| None);
        if is_by_time {
            bench.outlast_its_membership();
        }
        assert_eq!(bench.forget("node2").unwrap_err().kind, ErrorKind::NotFound);
        for _ in 0..2 {
            bench.forget("node-2").unwrap();
            bench.elect();
        }
    }
}

#[test]
fn a_scoring_job_of_an_earlier_release_goes_on() {
    let mut submission = submission(1);
    submission.config.recipe -= 1;
    let model = serde_json::json!({"job": 9, "epoch": 1, "fingerprint": object().digest});
    let request = serde_json::json!({"models": [model, model], "work": "compare"});
    let mut etcd = records(0, 4);
    etcd.retain(|key, _| !matches!(key, Key::Job(..)));
    etcd.extend([
        record(JobKey::Submission, &submission),
        record(
            JobKey::Progress,
            &Progress { scoring: Some(Default::default()), ..Default::default() },
        ),
        record(JobKey::Scoring, &serde_json::json!({"request": request, "models": []})),
    ]);
    let view = Bench::new(etcd, "node-2", |_, _| None).job(1);
    assert!(
        view.scoring.is_some() && matches!(view.state, JobState::Loading | JobState::Scoring),
        "{view:?}"
    );
}
