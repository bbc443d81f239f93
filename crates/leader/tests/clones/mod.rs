//! A running job outlasts a clone with an empty disk that takes the name of the node with its data.

use rotamax_wire::{JobState, JobView};

use super::*;

const FIRST: &str = "node-1.example:7470";
const ELSEWHERE: &str = "elsewhere.example:7470";

fn rows() -> Object {
    Object::of(b"rows")
}

/// Two nodes, one leader after another, and their etcd. Only the first `node-1` has job 1's rows.
struct Bench {
    leader: Leader,
    etcd: BTreeMap<Key, Vec<u8>>,
    now: Duration,
    term: u64,
}

impl Bench {
    fn new() -> Self {
        let mut etcd = records(1, 4);
        let source = Source::Uploaded(Vec::new());
        etcd.extend([record(JobKey::Submission, &Submission { source, ..submission(2) })]);
        let data = serde_json::from_slice(&etcd[&Key::Job(1, JobKey::Data)]).unwrap();
        etcd.extend([record(
            JobKey::Data,
            &DataRecord { example_blocks: vec![rows(); 4], ..data },
        )]);
        let mut bench =
            Self { leader: leader_of_two(BTreeMap::new()), etcd, now: Duration::ZERO, term: 1 };
        bench.elect();
        bench.join_first();
        bench
    }

    fn tell(&mut self, events: impl IntoIterator<Item = Event>) -> Option<Result<ClientResponse>> {
        tell_at(self.now, &mut self.leader, events, &mut self.etcd)
    }

    /// Starts a new term, in which `node-0` joins.
    fn elect(&mut self) {
        self.term += 1;
        let (etcd, timeouts) = (self.etcd.clone(), Timeouts::default());
        self.leader =
            Leader::new("node-0".into(), self.term, etcd, timeouts, self.now, (0, 0)).unwrap();
        self.tell(joining(0));
    }

    fn join_first(&mut self) {
        let [joined, stored, done] = joining(1);
        let (durability, pin) = (Durability::Fsynced, Pin::None);
        let copy = StoredCopy { number: 1, object: rows(), durability, pin };
        self.tell([joined, stored, Event::Reported(1, Report::Stored(vec![copy])), done]);
    }

    /// Has another process join as `node-1`, with an empty disk.
    fn join_empty(&mut self, address: &str, has_its_address: bool) {
        let [Event::Joined(session, mut hello), _, done] = joining(1) else { unreachable!() };
        (hello.spec.peer.address, hello.spec.incarnation) = (address.into(), 99);
        hello.has_its_address = has_its_address;
        self.tell([Event::Joined(session, hello), done]);
    }

    /// Lets more time pass than a leader waits for any node, and returns the job's status.
    fn wait(&mut self) -> JobView {
        let timeouts = Timeouts::default();
        let end = self.now + 2 * timeouts.forget;
        while self.now < end {
            self.now += timeouts.heartbeat();
            self.tell([0, 1].map(|it| Event::Reported(it, Report::Heartbeat(Default::default()))));
        }
        GetJob::unwrap(self.tell([asked(GetJob { job: 1 })]).unwrap().unwrap()).unwrap()
    }

    /// Checks that the job waits for the first node, under this leader and under the next.
    fn assert_waits(&mut self, address: &str, has_its_address: bool) {
        for _ in 0..2 {
            self.join_empty(address, has_its_address);
            let view = self.wait();
            assert_ne!(view.state, JobState::Failed, "{:?}", view.error);
            let advice = format!("`rotamax cluster forget node-1@{FIRST} --force`");
            assert!(view.error.unwrap().message.contains(&advice));
            self.elect();
        }
    }

    fn assert_goes_on_with_the_first_node(&mut self) {
        self.join_first();
        assert!(!self.etcd.contains_key(&Key::Absent(format!("node-1@{FIRST}").into())));
        let view = self.wait();
        assert!(view.state != JobState::Failed && view.error.is_none(), "{:?}", view.error);
    }
}

#[test]
fn a_job_waits_for_a_node_whose_name_a_clone_takes_at_an_election() {
    let mut bench = Bench::new();
    bench.elect();
    bench.assert_waits(ELSEWHERE, true);
    bench.assert_goes_on_with_the_first_node();
}

#[test]
fn a_job_waits_for_a_node_whose_name_a_clone_takes_while_it_is_down() {
    let mut bench = Bench::new();
    bench.tell([Event::Left(1)]);
    bench.assert_waits(ELSEWHERE, true);
    bench.assert_goes_on_with_the_first_node();
}

#[test]
fn a_job_waits_for_a_node_whose_name_a_clone_takes_after_it_has_been_forgotten() {
    let mut bench = Bench::new();
    bench.tell([Event::Left(1)]);
    assert!(bench.wait().error.unwrap().message.contains("--forget-after"));
    bench.assert_waits(ELSEWHERE, true);
    bench.assert_goes_on_with_the_first_node();
}

#[test]
fn a_job_waits_for_a_silent_node_whose_name_and_address_a_clone_claims() {
    let mut bench = Bench::new();
    bench.elect();
    bench.assert_waits(FIRST, false);
    bench.assert_goes_on_with_the_first_node();
}

#[test]
fn a_job_fails_once_an_admin_says_that_the_displaced_node_is_gone() {
    let mut bench = Bench::new();
    bench.elect();
    bench.assert_waits(ELSEWHERE, true);
    bench.join_empty(ELSEWHERE, true);
    bench
        .tell([asked(ForgetNode { node: format!("node-1@{FIRST}").into(), force: true })])
        .unwrap()
        .unwrap();
    assert_eq!(bench.wait().state, JobState::Failed);
    assert!(!bench.etcd.keys().any(|key| matches!(key, Key::Absent(_))));
}

#[test]
fn a_job_fails_if_its_node_is_back_at_its_own_address_with_an_empty_disk() {
    let mut bench = Bench::new();
    bench.elect();
    bench.join_empty(FIRST, true);
    assert_eq!(bench.wait().state, JobState::Failed);
}

/// The clone would say that there is no such file, and the job would fail for that.
#[test]
fn a_clone_is_not_asked_for_a_local_part_that_the_first_node_has_listed() {
    let source = Source::Local { paths: vec!["/data".into()], parts: 1 };
    let mut leader = leader_of_two(BTreeMap::new());
    // Answers the listings, in which only one session has the part. Returns who is told to parse it.
    let mut parsers = |events: Vec<Event>, session_with_part: u64| {
        let (mut steps, mut parsers) = (started_steps(&mut leader, events), Vec::new());
        steps.extend(started_steps(&mut leader, Vec::new()));
        while let Some((session, token, step)) = steps.pop() {
            if let IngestStep::Parse(_) = step {
                parsers.push(session);
                continue;
            }
            let part = Part { name: "/data/a.svm".into(), bytes: 100, ..Part::default() };
            let parts = Vec::from_iter((session == session_with_part).then_some(part));
            let report = Report::Finished(
                token,
                Ok(Ingest::wrap(ListParts::wrap(rotamax_wire::PartList(parts)))),
            );
            steps.extend(started_steps(&mut leader, vec![Event::Reported(session, report)]));
        }
        parsers
    };
    let takes_the_name = |session: u64, address: &str| {
        let [Event::Joined(_, mut hello), ..] = joining(1) else { unreachable!() };
        (hello.spec.peer.address, hello.spec.incarnation) = (address.into(), session);
        let done = Event::Reported(session, Report::InventoryDone);
        vec![Event::Joined(session, hello), done]
    };
    assert_eq!(parsers(vec![submit(Submission { source, ..submission(1) })], 1), [1]);
    parsers(vec![Event::Left(1)], 1);
    assert_eq!(parsers(takes_the_name(2, ELSEWHERE), 1), [0; 0]);
    parsers(vec![Event::Left(2)], 1);
    assert_eq!(parsers(takes_the_name(3, FIRST), 3), [3]);
}

/// Nodes that Ray starts have such names.
#[test]
fn a_forgotten_node_with_an_at_sign_in_its_name_is_not_said_to_have_a_clone() {
    let mut bench = Bench::new();
    let [Event::Joined(_, mut hello), ..] = joining(2) else { unreachable!() };
    hello.spec.peer.name = "ray@host".into();
    bench.tell([Event::Joined(2, hello), Event::Left(2), Event::Left(1)]);
    bench.join_empty(FIRST, true);
    let error = bench.wait().error.unwrap();
    assert!(error.message.contains("on ray@host, down for longer than --forget-after"), "{error}");
}
