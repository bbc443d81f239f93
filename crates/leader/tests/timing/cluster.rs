//! The real leader, with nodes that share their threads and links out millisecond by millisecond.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    time::{Duration, Instant},
};

use rotamax_base::Error;
use rotamax_leader::{Action, Event, Leader};
use rotamax_wire::{
    BlockRun, Command, Durability, EpochView, Failure, FencingToken, Outcome, Pin, Report,
    SliceView, StageEnd, Timeouts,
    record::{JobKey, Key, PlacementRecord, Progress},
};

use super::{
    job::Job,
    node::{Kind, Machine, Node, number_of},
};
use crate::{joining, object};

const TICK_SECONDS: f64 = 1e-3;
/// What it takes the leader to receive or to send one message, and to look over one node.
const LEADER_SECONDS_PER_MESSAGE: f64 = 20e-6;
const LEADER_SECONDS_PER_NODE: f64 = 2e-6;

/// What happens to a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// It neither works nor answers for this many seconds, as in a pause or a partition.
    Silent(f64),
    /// Its process ends, and is started again after this many seconds.
    Killed(f64),
}

/// A fault, which strikes a node once this many epochs' laps are done.
#[derive(Clone, Copy)]
pub struct TimedFault {
    pub epochs: f64,
    pub node: usize,
    pub fault: Fault,
}

/// How a job went.
#[derive(Default)]
pub struct Timing {
    /// From when its data was stored to the last commit.
    pub seconds: f64,
    pub epochs: Vec<EpochView>,
    /// Each placement in turn, as its numbers of slices and of nodes.
    pub placements: Vec<(usize, usize)>,
    last_commit_seconds: f64,
    pub cuts: usize,
    /// Whether a committed epoch was run again.
    pub has_rebuilt: bool,
    /// Whether some example block has been in no node's memory, since the first commit.
    pub has_dropped_data: bool,
    /// A line for each fault, placement and commit.
    pub trace: String,
    /// How many reports the leader read and commands it sent.
    pub messages: u64,
    /// The real time that the leader took in all, and for its slowest decision.
    pub leader_time: Duration,
    pub longest_decision: Duration,
}

#[derive(Default)]
struct Link {
    session: Option<u64>,
    /// The fault that it is under, and when that began.
    fault: Option<(Fault, f64)>,
    /// The others give up their transfers with it at once.
    is_warned_of: bool,
}

struct Cluster<'a> {
    job: &'a Job,
    leader: Leader,
    nodes: Vec<Node>,
    links: Vec<Link>,
    now: f64,
    /// The node of each session that has begun, by the session's number.
    sessions: Vec<usize>,
    cut: Vec<std::ops::Range<u32>>,
    /// The work of the stages that have been given out since the last commit.
    given_seconds: f64,
    timing: Timing,
}

/// Runs `job` to its end. The leader itself never fails.
pub fn time(job: &Job, machines: &[Machine], timed_faults: &[TimedFault]) -> Timing {
    let (name, timeouts) = ("node-0".into(), Timeouts::default());
    let mut cluster = Cluster {
        job,
        leader: Leader::new(name, 1, job.records(), timeouts, Duration::ZERO, 0).unwrap(),
        nodes: machines.iter().copied().map(Node::new).collect(),
        links: machines.iter().map(|_| Link::default()).collect(),
        now: 0.0,
        sessions: Vec::new(),
        cut: Vec::new(),
        given_seconds: 0.0,
        timing: Timing::default(),
    };
    // As on a real cluster, a copy's neighbours have nothing to do with the nodes' numbers.
    let mut hash_ring = Vec::from_iter(0..machines.len());
    hash_ring.sort_by_key(|&node| rotamax_kernel::mix(node as u64));
    for (index, object) in job.example_blocks().into_iter().chain([object()]).enumerate() {
        for node in [index, index + 1 + index / machines.len() % 2] {
            cluster.nodes[hash_ring[node % hash_ring.len()]].store(
                object,
                Durability::Fsynced,
                Pin::None,
            );
        }
    }
    let (mut timed_faults, epoch_seconds) = (timed_faults.to_vec(), job.epoch_seconds());
    let (mut leader_is_free_at, mut is_heartbeat) = (0.0, false);
    let threads: u32 = machines.iter().map(|machine| machine.threads).sum();
    let timeout = 40.0 + 5.0 * epoch_seconds / f64::from(threads);
    for tick in 0.. {
        cluster.now = tick as f64 * TICK_SECONDS;
        let Timing { trace, last_commit_seconds, .. } = &cluster.timing;
        assert!(cluster.now < last_commit_seconds + timeout, "the job is stuck:\n{trace}");
        let share = (cluster.given_seconds / epoch_seconds).min(0.99);
        let epochs = cluster.timing.epochs.len() as f64 + share;
        for timed_fault in timed_faults.extract_if(.., |timed_fault| timed_fault.epochs <= epochs) {
            cluster.links[timed_fault.node].fault = Some((timed_fault.fault, cluster.now));
            cluster.trace(format!("node {} is {:?}", timed_fault.node, timed_fault.fault));
        }
        is_heartbeat |= tick % timeouts.heartbeat().as_millis() == 0;
        if cluster.now >= leader_is_free_at {
            let before = cluster.timing.messages;
            (0..machines.len()).for_each(|node| cluster.talk(node, is_heartbeat));
            cluster.lead();
            let busy_seconds = (cluster.timing.messages - before) as f64
                * LEADER_SECONDS_PER_MESSAGE
                + machines.len() as f64 * LEADER_SECONDS_PER_NODE;
            (leader_is_free_at, is_heartbeat) =
                (cluster.now + busy_seconds - TICK_SECONDS / 2.0, false);
        }
        cluster.work();
        if tick % 50 == 0 && !cluster.timing.epochs.is_empty() {
            let held = cluster.nodes.iter().flat_map(|node| node.slice).flat_map(BlockRun::blocks);
            let held = BTreeSet::from_iter(held).len() as u32;
            cluster.timing.has_dropped_data |= held < job.layout.shape.example_blocks;
        }
        if cluster.timing.epochs.len() == job.config.last_epoch() as usize {
            break;
        }
    }
    Timing { seconds: cluster.now, ..cluster.timing }
}

impl Cluster<'_> {
    fn trace(&mut self, what: String) {
        self.timing.trace += &format!("{:7.2} {what}\n", self.now);
    }

    fn tell(&mut self, event: Event) {
        let began = Instant::now();
        self.leader.handle(Duration::from_secs_f64(self.now), event);
        self.timing.leader_time += began.elapsed();
        self.timing.messages += 1;
    }

    /// Passes one node's messages both ways, as far as its fault allows.
    fn talk(&mut self, me: usize, is_heartbeat: bool) {
        if let Some((fault, since)) = self.links[me].fault {
            let (Fault::Silent(seconds) | Fault::Killed(seconds)) = fault;
            let is_dead = matches!(fault, Fault::Killed(_));
            if (is_dead || self.now > since + Timeouts::default().failure_timeout.as_secs_f64())
                && let Some(session) = self.links[me].session.take()
            {
                self.tell(Event::Left(session));
            }
            self.nodes[me].slice.take_if(|_| is_dead);
            if self.now < since + seconds {
                return;
            }
            self.links[me].fault = None;
        }
        let session = self.links[me].session.unwrap_or_else(|| self.join(me));
        let node = &mut self.nodes[me];
        for command in std::mem::take(&mut node.commands) {
            match command {
                Command::Start(token, _, task) => node.start(me, self.job, token, *task),
                Command::Release(token) => node.release(token),
                Command::Remove(numbers) => {
                    numbers.iter().for_each(|it| _ = node.copies.remove(it))
                }
                Command::PeersAreSuspected(peers) => {
                    peers.iter().for_each(|peer| self.links[number_of(peer)].is_warned_of = true)
                }
                Command::PeersAreBack(peers) => {
                    peers.iter().for_each(|peer| self.links[number_of(peer)].is_warned_of = false)
                }
                _ => {}
            }
        }
        node.reports.extend(is_heartbeat.then_some(Report::Heartbeat(node.metrics)));
        for report in std::mem::take(&mut node.reports) {
            self.tell(Event::Reported(session, report));
        }
    }

    fn join(&mut self, me: usize) -> u64 {
        let (session, node) = (self.sessions.len() as u64, &mut self.nodes[me]);
        self.sessions.push(me);
        let [Event::Joined(_, mut hello), ..] = joining(me as u64) else { unreachable!() };
        (hello.spec.threads, hello.spec.memory_bytes) =
            (node.machine.threads, node.machine.memory_bytes);
        hello.slice = node.held();
        node.running.clear();
        node.commands.clear();
        node.reports =
            vec![Report::Stored(node.copies.values().copied().collect()), Report::InventoryDone];
        self.links[me].session = Some(session);
        self.tell(Event::Joined(session, hello));
        session
    }

    fn lead(&mut self) {
        let began = Instant::now();
        let actions = self.leader.advance(Duration::from_secs_f64(self.now));
        self.timing.leader_time += began.elapsed();
        self.timing.longest_decision = self.timing.longest_decision.max(began.elapsed());
        for action in actions {
            match action {
                Action::Command(session, command) => {
                    self.note_command(&command);
                    // A release nearly always shares a write with another order.
                    self.timing.messages += u64::from(!matches!(command, Command::Release(_)));
                    let to = self.sessions[session as usize];
                    if self.links[to].session == Some(session) {
                        self.nodes[to].commands.push(command);
                    }
                }
                Action::Transact { writes, .. } => {
                    for (key, value) in writes {
                        value.into_iter().for_each(|value| self.note_record(&key, &value));
                    }
                    self.tell(Event::Confirmed);
                }
                _ => {}
            }
        }
    }

    fn note_command(&mut self, command: &Command) {
        let Command::Start(_, _, task) = command else { return };
        match &**task {
            rotamax_wire::Task::Stage(stage) => {
                let seconds = stage.laps.iter().map(|&lap| self.job.seconds(lap));
                self.given_seconds += seconds.sum::<f64>();
            }
            rotamax_wire::Task::Open(open) => {
                self.timing.has_rebuilt |= (open.epoch as usize) < self.timing.epochs.len();
            }
            _ => {}
        }
    }

    fn note_record(&mut self, key: &Key, value: &[u8]) {
        match key {
            Key::Job(_, JobKey::Epoch(_)) => {
                let epoch: EpochView = serde_json::from_slice(value).unwrap();
                self.trace(format!("epoch {} took {:.2} s", epoch.epoch, epoch.seconds));
                self.timing.epochs.push(epoch);
                (self.given_seconds, self.timing.last_commit_seconds) = (0.0, self.now);
            }
            Key::Job(_, JobKey::Progress) => {
                assert_eq!(serde_json::from_slice::<Progress>(value).unwrap().failure, None);
            }
            Key::Job(_, JobKey::Placement) => {
                let PlacementRecord { slices } = serde_json::from_slice(value).unwrap();
                let describe = |it: &SliceView| {
                    let replicas = Vec::from_iter(it.replicas.iter().map(|name| number_of(name)));
                    format!("{}{replicas:?} ", it.example_blocks.len())
                };
                self.trace(slices.iter().map(describe).collect());
                let nodes = BTreeSet::from_iter(slices.iter().flat_map(|it| &it.replicas));
                self.timing.placements.push((slices.len(), nodes.len()));
                let cut = Vec::from_iter(slices.into_iter().map(|it| it.example_blocks));
                self.timing.cuts += usize::from(cut != self.cut);
                self.cut = cut;
            }
            _ => {}
        }
    }

    /// Moves every task on by one tick.
    fn work(&mut self) {
        // A link is shared equally by the transfers that use it, in each direction.
        let mut users = vec![[0.0; 2]; self.nodes.len()];
        let mut tasks = Vec::new();
        for (me, node) in self.nodes.iter_mut().enumerate() {
            if self.links[me].fault.is_some() {
                continue;
            }
            let mut queue = BTreeSet::new();
            for (&token, task) in &mut node.running {
                let ends = match task.steps.front().map(|step| &step.kind) {
                    Some(Kind::Tiles) => {
                        let since = *task.waiting_since.get_or_insert(self.now);
                        let rank =
                            (task.tile_seconds == 0.0, Reverse(task.priority), since.to_bits());
                        queue.insert((rank, token));
                        None
                    }
                    Some(Kind::Receive(from)) => from.first().map(|&from| (from, me)),
                    Some(Kind::Send(to, ..)) => to.first().map(|&to| (me, to)),
                    _ => None,
                };
                if let Some((from, to)) = ends.filter(|(from, to)| from != to) {
                    users[from][0] += 1.0;
                    users[to][1] += 1.0;
                }
                tasks.push((me, token, false));
            }
            let first = tasks.len() - node.running.len();
            for (_, token) in queue.into_iter().take(node.machine.threads as usize) {
                tasks[first..].iter_mut().for_each(|task| task.2 |= task.1 == token);
            }
        }
        for (me, token, has_thread) in tasks {
            self.advance(me, token, has_thread, &users);
        }
    }

    fn advance(&mut self, me: usize, token: FencingToken, has_thread: bool, users: &[[f64; 2]]) {
        let mut task = self.nodes[me].running.remove(&token).unwrap();
        let mut seconds = TICK_SECONDS;
        while let Some(step) = task.steps.front_mut() {
            let is_send = matches!(step.kind, Kind::Send(..));
            let (rate, ends) = match &mut step.kind {
                Kind::Tiles if !has_thread => break,
                Kind::Tiles | Kind::Other => (self.nodes[me].machine.speed, None),
                Kind::Receive(peers) | Kind::Send(peers, ..) => match peers.first() {
                    None => return self.fail(me, token, &task.outcome, None),
                    Some(&peer) if peer == me => (f64::INFINITY, None),
                    Some(&peer) if self.links[peer].fault.is_some() => {
                        if !self.gives_up_on(peer, *task.waiting_since.get_or_insert(self.now)) {
                            break;
                        }
                        (_, task.waiting_since) = (peers.remove(0), None);
                        if peers.is_empty() && !is_send {
                            return self.fail(me, token, &task.outcome, Some(peer));
                        } else if peers.is_empty() {
                            task.steps.pop_front();
                        }
                        continue;
                    }
                    Some(&peer) => {
                        let (from, to) = if is_send { (me, peer) } else { (peer, me) };
                        let share = |node: usize, direction: usize| {
                            let link = self.nodes[node].machine.link_bytes_per_second;
                            link / users[node][direction].max(1.0)
                        };
                        (share(from, 0).min(share(to, 1)), Some((from, to)))
                    }
                },
            };
            let used = seconds.min(step.amount / rate);
            if let Some((from, to)) = ends {
                let sending = &mut self.nodes[from].metrics.sending;
                sending.amount += used * rate;
                sending.seconds += used / users[from][0].max(1.0);
                let receiving = &mut self.nodes[to].metrics.receiving;
                receiving.amount += used * rate;
                receiving.seconds += used / users[to][1].max(1.0);
            }
            task.tile_seconds += if matches!(step.kind, Kind::Tiles) { used } else { 0.0 };
            if used == seconds {
                step.amount -= used * rate;
                break;
            }
            (seconds, task.waiting_since) = (seconds - used, None);
            if let Kind::Send(to, object, durability) = &step.kind {
                self.nodes[to[0]].store(*object, *durability, Pin::FencingToken(token));
            }
            task.steps.pop_front();
        }
        let is_done = task.steps.is_empty();
        self.nodes[me].running.insert(token, task);
        if is_done {
            self.nodes[me].finish(token);
        }
    }

    fn gives_up_on(&self, peer: usize, waiting_since: f64) -> bool {
        matches!(self.links[peer].fault, Some((Fault::Killed(_), _)))
            || self.links[peer].is_warned_of
            || self.now > waiting_since + Timeouts::default().failure_timeout.as_secs_f64()
    }

    fn fail(&mut self, me: usize, token: FencingToken, outcome: &Outcome, peer: Option<usize>) {
        let peer = peer.map(|peer| format!("node-{peer}").into());
        let failure = Failure { peer, ..Error::unavailable("no answer").into() };
        let result = match outcome {
            Outcome::Stage(_) => Ok(Outcome::Stage(StageEnd::NotStarted(failure).into())),
            _ => Err(failure),
        };
        self.nodes[me].reports.push(Report::Finished(token, result));
    }
}
