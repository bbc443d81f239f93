//! The leader's lists of copies, with nodes that keep no more than a list of their own.

use std::{collections::VecDeque, ops::Range};

use rotamax_sources::Piece;
use rotamax_wire::{
    COPIES_PER_REPORT, Defect, JobState, JobView, ListCopies, MakeCopy, Validation,
};

use super::*;

#[derive(Default)]
struct Node {
    copies: BTreeMap<u64, StoredCopy>,
    deferred: VecDeque<u64>,
    is_up: bool,
}

struct Bench {
    leader: Leader,
    nodes: Vec<Node>,
    now: Duration,
    events: Vec<Event>,
    /// The removals that the leader has decided on, and that have not been sent.
    held: Vec<(u64, Vec<u64>)>,
    holds_removals: bool,
    /// The most copies that the leader has been told of, and has neither deferred nor removed.
    most_listed: usize,
    /// The most copies with which a node has answered one [`ListCopies`].
    longest_list: usize,
    response: Option<Result<ClientResponse>>,
}

fn numbered(number: u64) -> Object {
    Object::of(&number.to_le_bytes())
}

/// Job 1, which is done, and has this many example blocks that all differ.
fn records_with_objects(count: u64) -> BTreeMap<Key, Vec<u8>> {
    with_objects(records_of_a_wide_model(1, false), count)
}

fn with_objects(mut records: BTreeMap<Key, Vec<u8>>, count: u64) -> BTreeMap<Key, Vec<u8>> {
    let data = serde_json::from_slice(&records[&Key::Job(1, JobKey::Data)]).unwrap();
    let data = DataRecord { example_blocks: (0..count).map(numbered).collect(), ..data };
    records.extend([record(JobKey::Data, &data)]);
    records
}

impl Bench {
    /// Each node has [`object`], and the numbered objects in its range.
    fn new(records: BTreeMap<Key, Vec<u8>>, memory_bytes: u64, disks: &[Range<u64>]) -> Self {
        Self::with_memories(records, &vec![memory_bytes; disks.len()], disks)
    }

    fn with_memories(
        records: BTreeMap<Key, Vec<u8>>,
        memories: &[u64],
        disks: &[Range<u64>],
    ) -> Self {
        let (name, now) = ("node-0".into(), Duration::ZERO);
        let mut leader = Leader::new(name, 1, records, Timeouts::default(), now, (0, 0)).unwrap();
        leader.set_memory(memories[0]);
        let nodes = disks.iter().map(|_| Node::default()).collect();
        let (events, held) = Default::default();
        let mut bench = Self {
            leader,
            nodes,
            now,
            events,
            held,
            holds_removals: false,
            most_listed: 0,
            longest_list: 0,
            response: None,
        };
        for (session, disk) in (0..).zip(disks) {
            let objects = disk.clone().map(numbered).chain([object()]);
            objects.for_each(|object| _ = bench.store(session, object));
            let [Event::Joined(_, mut hello), _, done] = joining(session) else { unreachable!() };
            hello.spec.memory_bytes = memories[session as usize];
            bench.events.push(Event::Joined(session, hello));
            let node = &mut bench.nodes[session as usize];
            for copies in Vec::from_iter(node.copies.values().copied()).chunks(COPIES_PER_REPORT) {
                bench.events.push(Event::Reported(session, Report::Stored(copies.to_vec())));
            }
            bench.events.push(done);
            node.is_up = true;
        }
        bench
    }

    fn store(&mut self, session: u64, object: Object) -> StoredCopy {
        let copies = &mut self.nodes[session as usize].copies;
        let number = copies.last_key_value().map_or(0, |(last, _)| last + 1);
        let copy = StoredCopy { number, object, durability: Durability::Fsynced, pin: Pin::None };
        *copies.entry(number).or_insert(copy)
    }

    fn run_for(&mut self, seconds: u64) {
        for _ in 0..100 * seconds {
            self.now += Duration::from_millis(10);
            let up = (0..).zip(&self.nodes).filter(|(_, node)| node.is_up);
            let heartbeat = || Report::Heartbeat(Default::default());
            self.events.extend(up.map(|(session, _)| Event::Reported(session, heartbeat())));
            self.events.drain(..).for_each(|event| self.leader.handle(self.now, event));
            for action in self.leader.advance(self.now) {
                match action {
                    Action::Transact { .. } => self.events.push(Event::Confirmed),
                    Action::Command(session, Command::Remove(all)) => {
                        self.held.push((session, all))
                    }
                    Action::Command(session, command) => self.obey(session, command),
                    Action::ClientResponse(_, response) => self.response = Some(response),
                    _ => {}
                }
            }
            let listed = self.nodes.iter().map(|node| node.copies.len() - node.deferred.len());
            self.most_listed = self.most_listed.max(listed.sum());
            for (session, numbers) in
                Vec::from_iter(self.held.extract_if(.., |_| !self.holds_removals))
            {
                let commands = self.leader.check_removal(session, numbers);
                commands.into_iter().for_each(|command| self.obey(session, command));
            }
        }
    }

    fn obey(&mut self, session: u64, command: Command) {
        let node = &mut self.nodes[session as usize];
        let report = match command {
            Command::Remove(numbers) => {
                return numbers.iter().for_each(|it| _ = node.copies.remove(it));
            }
            Command::Defer(numbers) => return node.deferred.extend(numbers),
            Command::ReportDeferred(count) => {
                let numbers = node.deferred.drain(..count as usize);
                Report::Deferred(count, numbers.map(|it| (node.copies[&it], None)).collect())
            }
            Command::Start(token, _, task) => Report::Finished(
                token,
                Ok(match *task {
                    Task::VerifyCopies(_) => VerifyCopies::wrap(()),
                    Task::ListCopies(ListCopies { digests: [low, high] }) => {
                        let is_in = |it: &&StoredCopy| (low..=high).contains(&it.object.digest);
                        let list = Vec::from_iter(node.copies.values().filter(is_in).copied());
                        self.longest_list = self.longest_list.max(list.len());
                        ListCopies::wrap(list)
                    }
                    Task::MakeCopy(MakeCopy { from, .. }) => {
                        let made = Report::Stored(vec![self.store(session, from.object)]);
                        self.events.push(Event::Reported(session, made));
                        MakeCopy::wrap(())
                    }
                    _ => return,
                }),
            ),
            _ => return,
        };
        self.events.push(Event::Reported(session, report));
    }

    fn stop(&mut self, session: u64) {
        self.nodes[session as usize].is_up = false;
        self.events.push(Event::Left(session));
    }

    /// How many objects there are with each number of copies on the nodes that are up.
    fn objects_by_copies(&self) -> Vec<(usize, usize)> {
        let (mut copies, mut objects) = (BTreeMap::new(), BTreeMap::new());
        for copy in self.nodes.iter().filter(|it| it.is_up).flat_map(|it| it.copies.values()) {
            *copies.entry(copy.object.digest).or_insert(0) += 1;
        }
        copies.into_values().for_each(|count| *objects.entry(count).or_insert(0) += 1);
        objects.into_iter().collect()
    }

    fn ask<R: Variant<Of = ClientRequest>>(&mut self, request: R) -> R::Reply {
        self.events.push(asked(request));
        self.run_for(1);
        R::unwrap(self.response.take().unwrap().unwrap()).unwrap()
    }

    fn assert_disks_are_counted(&mut self) {
        let view = self.ask(GetCluster);
        for (view, node) in view.nodes.iter().zip(&self.nodes).filter(|it| it.1.is_up) {
            let bytes: u64 = node.copies.values().map(|copy| copy.object.file_bytes()).sum();
            assert_eq!(view.stored_bytes, bytes);
        }
    }
}

#[test]
fn the_garbage_and_the_surplus_of_returning_nodes_are_listed_a_little_at_a_time() {
    // The nodes with the garbage report first, and the only copies of most objects come last.
    let disks =
        [10_000..40_000, 20_000..50_000, 0..3000, 0..3000, 0..3000, 0..3000, 0..8000, 0..8000];
    let mut bench = Bench::new(records_with_objects(8000), 1 << 30, &disks);
    bench.run_for(20);
    assert!(bench.most_listed < 2 * 8000 + 5000, "{} copies were listed", bench.most_listed);
    assert_eq!(bench.objects_by_copies(), [(2, 8001)]);
    bench.assert_disks_are_counted();
}

#[test]
fn a_job_with_damaged_records_keeps_the_objects_that_were_deferred() {
    let mut records = records_with_objects(10_000);
    records.insert(Key::Job(1, JobKey::Data), b"?".to_vec());
    let mut bench = Bench::new(records, 1 << 30, &[0..10_000, 0..10_000]);
    bench.run_for(5);
    assert!(bench.nodes.iter().all(|node| node.deferred.is_empty()));
    assert_eq!(bench.objects_by_copies(), [(2, 10_001)]);
}

#[test]
fn a_removal_that_was_held_spares_a_copy_whose_object_has_lost_another() {
    let mut bench = Bench::new(records_with_objects(4), 1 << 30, &[0..4, 0..4, 0..4]);
    bench.holds_removals = true;
    bench.run_for(1);
    assert_eq!(Vec::from_iter(bench.held.iter().map(|it| (it.0, it.1.len()))), [(2, 5)]);
    [0, 1].into_iter().for_each(|session| bench.stop(session));
    bench.holds_removals = false;
    bench.run_for(1);
    assert_eq!(bench.objects_by_copies(), [(1, 5)]);
    bench.assert_disks_are_counted();
}

#[test]
fn a_removal_that_was_held_spares_garbage_whose_bytes_have_been_committed_since() {
    let mut bench = Bench::new(BTreeMap::new(), 1 << 30, &[0..1, 0..0, 0..0]);
    bench.holds_removals = true;
    bench.run_for(1);
    let (pin, object) = (Pin::Upload(rotamax_wire::upload_key(Caller::OPERATOR, 0)), numbered(0));
    for session in [1, 2] {
        let copy = StoredCopy { pin, ..bench.store(session, object) };
        bench.events.push(Event::Reported(session, Report::Stored(vec![copy])));
    }
    let source = Source::Uploaded(vec![(Piece::whole("rows", object.bytes), object)]);
    bench.events.push(submit(Submission { source, ..submission(1) }));
    bench.run_for(1);
    let commands = bench.leader.check_removal(0, bench.held.remove(0).1);
    let [Command::Remove(removed), Command::Defer(spared)] = &commands[..] else {
        panic!("{commands:?}")
    };
    assert_eq!([removed, spared], [&[1], &[0]]);
}

/// A node that is paused might obey at any later time, when the copy may be needed again.
#[test]
fn no_removal_is_sent_to_a_node_that_is_suspected() {
    let mut bench = Bench::new(BTreeMap::new(), 1 << 30, &[0..1, 0..0, 0..0]);
    bench.holds_removals = true;
    bench.run_for(1);
    assert_eq!(bench.held.len(), 3);
    bench.nodes[0].is_up = false;
    bench.run_for(2);
    let more = Report::Stored(vec![bench.store(0, numbered(1))]);
    bench.events.push(Event::Reported(0, more));
    bench.run_for(1);
    assert_eq!(bench.held.len(), 3, "another removal was decided on");
    bench.holds_removals = false;
    bench.run_for(1);
    assert_eq!(bench.nodes[0].copies.len(), 3);

    bench.nodes[0].is_up = true;
    bench.run_for(2);
    assert_eq!(bench.objects_by_copies(), []);
}

#[test]
fn an_overfull_leader_repairs_every_object_and_removes_none() {
    let records = with_objects(records_of_a_wide_model(25, true), 1000);
    let mut bench = Bench::new(records, 96 << 20, &[0..1000, 0..1000, 2000..2010]);
    bench.run_for(1);
    bench.stop(1);
    bench.run_for(60);
    assert_eq!(bench.objects_by_copies(), [(1, 10), (2, 1001)]);
    bench.assert_disks_are_counted();
}

#[test]
fn an_overfull_leader_asks_for_short_lists_even_if_most_copies_are_garbage() {
    let mut bench = Bench::new(records_of_a_wide_model(25, true), 96 << 20, &[0..40_000, 0..10]);
    bench.run_for(2);
    bench.ask(DeleteJob { job: 1, force: false });
    assert!((1000..3000).contains(&bench.longest_list), "{}", bench.longest_list);
}

#[test]
fn repair_gives_a_small_node_no_more_copies_than_it_has_memory_to_list() {
    let (large, small) = (1 << 30, 32 << 20);
    let disks = [0..60_000, 0..40_000, 40_000..60_000, 0..0];
    let memories = [large, large, small, large];
    let mut bench = Bench::with_memories(records_with_objects(60_000), &memories, &disks);
    bench.run_for(1);
    [1, 3].into_iter().for_each(|session| bench.stop(session));
    bench.run_for(150);
    let copies = bench.nodes[2].copies.len() as u64;
    assert!(copies > 40_000 && copies < rotamax_planner::most_copies(small), "{copies}");
    assert_eq!(bench.ask(GetCluster).copies_to_repair, Some(60_001 - copies));

    bench.nodes[3].is_up = true;
    bench.events.extend(
        joining(3).into_iter().filter(|it| !matches!(it, Event::Reported(_, Report::Stored(_)))),
    );
    bench.nodes[3].copies.clear();
    bench.run_for(60);
    assert_eq!(bench.objects_by_copies(), [(2, 60_001)]);
}

#[test]
fn a_validation_whose_inputs_cannot_be_read_ends_by_itself_or_can_be_cancelled() {
    // The first object is the held-out rows, and the second is the catalogue.
    for (bad, defect, ends) in
        [(0, Defect::Damaged, true), (0, Defect::Unreadable, false), (1, Defect::Damaged, false)]
    {
        let mut records = records_of_a_wide_model(1, false);
        let data = serde_json::from_slice(&records[&Key::Job(1, JobKey::Data)]).unwrap();
        let validation = vec![(Piece::whole("held-out", 8), numbered(0))];
        let source = Source::Uploaded(Vec::new());
        records.extend([
            record(JobKey::Data, &DataRecord { catalogue: vec![numbered(1)], ..data }),
            record(JobKey::Submission, &Submission { validation, source, ..submission(1) }),
        ]);
        let mut bench = Bench::new(records, 1 << 30, &[0..2, 0..2]);
        for session in [0, 1] {
            let copy = bench.nodes[session as usize].copies[&bad];
            bench.events.push(Event::Reported(session, Report::SetAside(copy, defect)));
        }
        let is_pending = |view: JobView| {
            assert_eq!(view.state, JobState::Done);
            matches!(view.validation, Some(Validation::Pending))
        };
        bench.run_for(60);
        assert!(is_pending(bench.ask(GetJob { job: 1 })));
        bench.run_for(120);
        assert_eq!(is_pending(bench.ask(GetJob { job: 1 })), !ends);
        assert!(!is_pending(bench.ask(CancelJob { job: 1 })));
    }
}

#[test]
fn a_validation_whose_rows_only_a_displaced_node_may_have_names_it_and_can_be_cancelled() {
    let mut records = records_of_a_wide_model(1, false);
    let validation = vec![(Piece::whole("held-out", 8), Object::of(b"held-out rows"))];
    let source = Source::Uploaded(Vec::new());
    let address = Some("old:7470".into());
    let absent =
        rotamax_wire::record::AbsentNode { name: "node-1".into(), address, is_displaced: true };
    records.extend([
        record(JobKey::Submission, &Submission { validation, source, ..submission(1) }),
        (absent.key(), serde_json::to_vec(&absent).unwrap()),
    ]);
    let mut bench = Bench::new(records, 1 << 30, &[0..2, 0..2]);
    bench.run_for(60);
    let awaited = bench.ask(GetJob { job: 1 }).waiting_for.unwrap();
    assert!(awaited.contains("`rotamax cluster forget node-1@old:7470 --force`"), "{awaited}");
    assert!(matches!(bench.ask(CancelJob { job: 1 }).validation, Some(Validation::Failed(_))));
}
