//! The tasks that the nodes have been given, their fencing tokens, and the memory that they hold.
//!
//! # Fencing
//!
//! Each task gets a fencing token, which is the leader's term and a serial number, so no token is
//! ever used twice. The code that starts a task gets a [`TaskHandle`], and can read the task's result
//! only through that. Dropping the handle *retires* the token for good, and tells the node to stop.
//! So a plan, a slice replica or a whole job is fenced off simply by being dropped.
//!
//! # How a paused worker's late write is rejected
//!
//! Suppose that node A is about to save a class block under token T, and then its process is paused.
//!
//! 1. The leader notices that A's heartbeats have stopped (`membership`). A then stops being a slice
//!    replica, either because it is suspected (`SlicePlacement::remove_suspected_replicas`) or
//!    because its session has timed out and [`Tasks::end_session`] has failed its tasks.
//!    `EpochDriver::drop_member` drops the handle of its task, and [`Tasks::release_retired`]
//!    retires T. Another node gets the work, under a new token.
//! 2. A wakes up, knows nothing of this, and writes its block to two disks. That overwrites nothing,
//!    because an object is named by the hash of its bytes. The block would become part of the model
//!    only if the leader accepted A's result, and then listed the block in a commit.
//! 3. A reports its result. If its session is still open, [`Tasks::finish`] finds that T is not live,
//!    and rejects the result. If its session has ended, `Leader::take_report` ignores the report. A
//!    then opens a new session and lists the tokens that it still held, and `Leader::join` rejects
//!    them all.
//! 4. A's copies are pinned only by T. Since T is not live, `Repair::reconcile` removes them, unless
//!    a job wants an object with the very same bytes.
//!
//! If a new leader was elected during the pause, it has never issued T, so the same steps apply. A
//! node that follows the new leader also refuses to store the block in step 2, because T has an older
//! term (`Follower::check_writer`, in the crate `worker`). If the paused node was itself the leader,
//! `write_log` explains why it can do no harm.
//!
//! A new leader accepts nothing under an earlier leader's tokens. To adopt an epoch, it gives the replicas new
//! tasks, under which they report their results again (`training::epoch`).

mod step_turns;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    marker::PhantomData,
    sync::mpsc,
};

use rotamax_base::{Error, Failpoint, JobScope, Variant};
use rotamax_wire::{
    Command, Durability, Failure, FencingToken, JobId, Located, MakeCopy, News, NodeName, Object,
    Orders, Outcome, Peer, Rotate, Task, Term, limits::MAX_MESSAGE_BYTES,
};

use self::step_turns::StepTurns;
pub(crate) use self::step_turns::Urgency;
use crate::{
    Action, SessionId,
    membership::{Member, Membership},
};

/// The leader's side of a task of the kind `T`. Pass it to [`Tasks::poll`] to get the task's reply.
/// Drop it to retire the task's fencing token, and to free what the task holds on its node.
pub(crate) struct TaskHandle<T> {
    pub token: FencingToken,
    dropped: mpsc::Sender<FencingToken>,
    task: PhantomData<fn() -> T>,
}

impl<T> Drop for TaskHandle<T> {
    fn drop(&mut self) {
        // This fails only while the whole leader is being dropped.
        let _ = self.dropped.send(self.token);
    }
}

/// A task's failure, and the node that ran the task.
#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub node: NodeName,
    pub failure: Failure,
}

impl Fault {
    /// The fault of a task whose node has gone down.
    pub fn down(node: &NodeName) -> Self {
        Self { node: node.clone(), failure: Error::unavailable("it is down").into() }
    }
}

/// A task whose fencing token has not been retired. It may have ended.
struct LiveTask {
    job: Option<JobId>,
    node: NodeName,
    /// Only a report from this session can end the task.
    session: SessionId,
    memory_bytes: u64,
    is_ingest: bool,
    /// Whether it counts among its node's steps. One that only fetches ahead does not.
    has_place: bool,
    /// Whether the task keeps an accumulator, whose mass is thrown away when the token is retired.
    is_accumulator: bool,
    /// What a [`Rotate`] task has reported, and its job has not yet taken.
    news: Vec<News>,
    /// Whether the task is one that has not ended, but has nothing to do.
    is_idle: bool,
    /// It is `None` while the task runs.
    result: Option<Result<Outcome, Fault>>,
}

/// What the live tasks of one session hold on its node.
#[derive(Default)]
struct Load {
    memory_bytes: u64,
    /// How many of the tasks are steps of ingest.
    ingest_steps: u32,
    /// The part of `memory_bytes` that those steps hold.
    ingest_bytes: u64,
    /// Those of the steps that read a user's own files, each with its job.
    reading_files: BTreeMap<FencingToken, Option<JobId>>,
    /// Those of them that are waiting for a file, each with the memory that it was given. They count
    /// only for what they hold meanwhile.
    stalled: BTreeMap<FencingToken, u64>,
    /// What the node's threads hold that are still reading for steps which have been released.
    abandoned_bytes: u64,
    /// Retired tokens that the node has not been told to release yet, each with whether its task is
    /// an accumulator.
    postponed: Vec<(FencingToken, bool)>,
}

/// Every task whose fencing token is live.
///
/// Jobs [`start`](Self::start) tasks and [`poll`](Self::poll) them. The leader passes the nodes'
/// reports to [`finish`](Self::finish), and calls [`release_retired`](Self::release_retired) after
/// each batch of events.
pub(crate) struct Tasks {
    last_token: FencingToken,
    live: BTreeMap<FencingToken, LiveTask>,
    /// An open session has an entry from its first task on.
    loads: BTreeMap<SessionId, Load>,
    /// A handle cannot borrow this type when it is dropped, so it sends its token through a channel.
    dropped: (mpsc::Sender<FencingToken>, mpsc::Receiver<FencingToken>),
    rejections: u64,
    step_turns: StepTurns,
}

impl Tasks {
    pub fn new(term: Term) -> Self {
        Self {
            last_token: FencingToken { term, serial: 0 },
            live: BTreeMap::new(),
            loads: BTreeMap::new(),
            dropped: mpsc::channel(),
            rejections: 0,
            step_turns: StepTurns::default(),
        }
    }

    // Starting tasks and reading their results.

    /// Gives a task to a node that is up, and reserves `memory_bytes` there until the handle is
    /// dropped. The task belongs to the job of the current [`JobScope`].
    pub fn start<T: Variant<Of = Task>>(
        &mut self,
        members: &Membership,
        node: &NodeName,
        task: T,
        memory_bytes: u64,
        actions: &mut Vec<Action>,
    ) -> TaskHandle<T> {
        let (task, job): (Task, _) = (task.into(), JobScope::current().job());
        let session = members[node].session.expect("the node is up");
        // The releases are sent first, so that the node has freed their memory when it gets this task.
        self.release_retired(members, actions);
        // Models that are held take memory as a slice does, and no thread.
        let is_ingest = matches!(&task, Task::Ingest(it) if !matches!(*it.step, rotamax_wire::IngestStep::HoldModels(_)));
        let has_place = is_ingest
            && !matches!(&task, Task::Ingest(it) if matches!(*it.step, rotamax_wire::IngestStep::Prefetch(_)));
        let load = self.loads.entry(session).or_default();
        actions.extend(load.postponed.drain(..).map(|(token, _)| release(session, token)));
        load.memory_bytes += memory_bytes;
        load.ingest_steps += u32::from(has_place);
        load.ingest_bytes += u64::from(is_ingest) * memory_bytes;
        job.filter(|_| is_ingest).into_iter().for_each(|job| self.step_turns.note_start(job));

        self.last_token.serial += 1;
        let token = self.last_token;
        if matches!(&task, Task::Ingest(ingest) if ingest.step.users_path().is_some()) {
            load.reading_files.insert(token, job);
        }
        let live = LiveTask {
            job,
            node: node.clone(),
            session,
            memory_bytes,
            is_ingest,
            has_place,
            is_accumulator: matches!(task, Task::Rotate(_)),
            news: Vec::new(),
            is_idle: false,
            result: None,
        };
        self.live.insert(token, live);
        let name = if let Task::Ingest(ingest) = &task { ingest.step.name() } else { T::NAME };
        tracing::debug!(target: "tasks", "{token} starts on {node}: {name}");
        let task = Box::new(oversized_task(job).unwrap_or(task));
        actions.push(Action::Command(session, Command::Start(token, job, task)));
        TaskHandle { token, dropped: self.dropped.0.clone(), task: PhantomData }
    }

    /// Returns a token that names no task, and is later than all that have been issued.
    pub fn new_token(&mut self) -> FencingToken {
        self.last_token.serial += 1;
        self.last_token
    }

    /// Sends orders to a task, unless it has failed.
    pub fn give_orders(
        &self,
        handle: &TaskHandle<Rotate>,
        orders: Orders,
        actions: &mut Vec<Action>,
    ) {
        let command = Command::Orders(handle.token, Box::new(orders));
        actions.extend(self.running_in(handle).map(|session| Action::Command(session, command)));
    }

    /// Returns the news that a task has sent since the last call.
    pub fn take_news(&mut self, handle: &TaskHandle<Rotate>) -> Vec<News> {
        std::mem::take(&mut self.live.get_mut(&handle.token).expect("it has a handle").news)
    }

    /// Says whether a task has nothing to do, so that it does not count as running.
    pub fn set_idle(&mut self, handle: &TaskHandle<Rotate>, is_idle: bool) {
        self.live.get_mut(&handle.token).expect("it has a handle").is_idle = is_idle;
    }

    /// Returns the task's reply, or `None` while it runs. A reply of the wrong kind is a fault.
    pub fn poll<T: Variant<Of = Task>>(
        &self,
        handle: &TaskHandle<T>,
    ) -> Result<Option<T::Reply>, Fault> {
        let LiveTask { node, result, .. } = &self.live[&handle.token];
        let wrong_kind = |error: Error| Fault { node: node.clone(), failure: error.into() };
        result.clone().map(|outcome| T::unwrap(outcome?).map_err(wrong_kind)).transpose()
    }

    /// The session in which a task is running, or `None` if the task has ended.
    pub fn running_in<T>(&self, handle: &TaskHandle<T>) -> Option<SessionId> {
        let task = &self.live[&handle.token];
        task.result.is_none().then_some(task.session)
    }

    /// Whether this leader has issued the token, and has not retired it.
    pub fn is_live(&self, token: FencingToken) -> bool {
        self.live.contains_key(&token)
    }

    /// The job that a live token was issued for.
    pub fn job_of(&self, token: FencingToken) -> Option<JobId> {
        self.live.get(&token)?.job
    }

    /// The jobs that have a task running on some node.
    pub fn jobs_with_running_tasks(&self) -> BTreeSet<JobId> {
        self.live
            .values()
            .filter(|task| task.result.is_none() && !task.is_idle)
            .filter_map(|task| task.job)
            .collect()
    }

    /// Whether a job has a step of ingest on this node.
    pub fn has_step_on(&self, job: JobId, node: &NodeName) -> bool {
        self.live.values().any(|it| it.is_ingest && it.job == Some(job) && it.node == *node)
    }

    // What the nodes report.

    /// Keeps the result that a node has reported, for [`poll`](Self::poll) to return.
    ///
    /// This is where promise 3 is enforced. The result is rejected unless its token is live and was
    /// issued in the reporting session.
    pub fn finish(
        &mut self,
        session: SessionId,
        node: &NodeName,
        token: FencingToken,
        result: Result<Outcome, Failure>,
    ) {
        tracing::debug!(target: "tasks", "{token} has ended");
        match self.live.get_mut(&token).filter(|task| task.session == session) {
            Some(task) => {
                let result = result.map_err(|failure| Fault { node: node.clone(), failure });
                task.result.get_or_insert(result);
            }
            None if result.is_ok() => self.reject(node, token),
            // A late failure has produced nothing, so there is nothing to reject.
            None => {}
        }
    }

    /// Keeps a task's news for [`take_news`](Self::take_news). It is fenced as a result is by
    /// [`finish`](Self::finish).
    pub fn note_news(
        &mut self,
        session: SessionId,
        node: &NodeName,
        token: FencingToken,
        news: News,
    ) {
        match self.live.get_mut(&token).filter(|task| task.session == session) {
            Some(task) => task.news.push(news),
            None if news.saved.is_empty() && news.ended.is_empty() => {}
            None => self.reject(node, token),
        }
    }

    /// Notes that a step is waiting for a user's file and holds only `held_bytes`, so that other tasks
    /// can have the rest of its memory. `None` means that it goes on, with all that it was given.
    pub fn note_stall(&mut self, session: SessionId, token: FencingToken, held_bytes: Option<u64>) {
        let load = self.loads.get_mut(&session).filter(|it| it.reading_files.contains_key(&token));
        let (Some(load), Some(task)) = (load, self.live.get_mut(&token)) else { return };
        let given_bytes = load.stalled.remove(&token).unwrap_or(task.memory_bytes);
        load.stalled.extend(held_bytes.map(|_| (token, given_bytes)));
        let bytes = held_bytes.unwrap_or(given_bytes);
        load.memory_bytes = load.memory_bytes - task.memory_bytes + bytes;
        load.ingest_bytes = load.ingest_bytes - task.memory_bytes + bytes;
        task.memory_bytes = bytes;
    }

    /// Notes the memory that threads hold which are still reading for steps that have been released.
    pub fn note_abandoned(&mut self, session: SessionId, bytes: u64) {
        self.loads.entry(session).or_default().abandoned_bytes = bytes;
    }

    /// Counts and logs work that a node did under a token that is not live. The work is ignored
    /// whether or not this is called.
    pub fn reject(&mut self, node: &NodeName, token: FencingToken) {
        self.rejections += 1;
        tracing::warn!(
            "rejected the work of {node} under token {token}, which has been fenced off"
        );
    }

    /// How many times this leader has rejected work.
    pub fn rejections(&self) -> u64 {
        self.rejections
    }

    /// Fails every task of a session that has ended. That includes the tasks that had succeeded,
    /// because what they held in the node's memory is now out of reach.
    pub fn end_session(&mut self, session: SessionId) {
        self.loads.remove(&session);
        for task in self.live.values_mut().filter(|task| task.session == session) {
            task.result = Some(Err(Fault::down(&task.node)));
        }
    }

    // Retiring tokens.

    /// Retires the tokens whose handles have been dropped, and tells their nodes to release them.
    ///
    /// A suspected node is probably not listening, so its releases are postponed until its next task or
    /// heartbeat.
    pub fn release_retired(&mut self, members: &Membership, actions: &mut Vec<Action>) {
        for token in self.dropped.1.try_iter() {
            let task =
                self.live.remove(&token).expect("a token is live until its handle is dropped");
            task.job
                .filter(|_| task.is_ingest)
                .into_iter()
                .for_each(|it| self.step_turns.note_end(it));
            // If the session has ended, the node has released everything by itself.
            let Some(load) = self.loads.get_mut(&task.session) else { continue };
            load.memory_bytes -= task.memory_bytes;
            load.ingest_steps -= u32::from(task.has_place);
            load.reading_files.remove(&token);
            load.stalled.remove(&token);
            load.ingest_bytes -= u64::from(task.is_ingest) * task.memory_bytes;
            if members[&task.node].is_suspected() {
                load.postponed.push((token, task.is_accumulator));
            } else {
                actions.push(release(task.session, token));
            }
        }
    }

    /// Sends a node its postponed releases. Call it at each of the node's heartbeats.
    ///
    /// An accumulator among them was retired while the node was suspected. Its mass will never be
    /// merged, so it counts as rejected work.
    pub fn release_postponed(
        &mut self,
        session: SessionId,
        node: &NodeName,
        actions: &mut Vec<Action>,
    ) {
        let Some(load) = self.loads.get_mut(&session) else { return };
        for (token, is_accumulator) in std::mem::take(&mut load.postponed) {
            actions.push(release(session, token));
            if is_accumulator {
                self.reject(node, token);
            }
        }
    }

    // What each node's tasks hold.

    fn load(&self, member: &Member) -> Option<&Load> {
        self.loads.get(&member.session?)
    }

    /// The memory that the member can give to new tasks of the current [`JobScope`]'s job. What a
    /// stalled step has given up goes only to other jobs, so that no job crowds out its own slow reads.
    pub fn free_memory_bytes(&self, member: &Member) -> u64 {
        let own = self.stalled_steps(member).filter(|it| it.0.job == JobScope::current().job());
        let given_up: u64 = own.map(|(step, given)| given.saturating_sub(step.memory_bytes)).sum();
        let held = self.load(member).map_or(0, |load| load.memory_bytes)
            + given_up
            + self.abandoned_bytes(member);
        member.task_bytes().saturating_sub(held)
    }

    /// The memory that the member could give to steps of ingest if none were running there.
    pub fn ingest_memory_bytes(&self, member: &Member) -> u64 {
        let held = self.load(member).map_or(0, |load| load.memory_bytes - load.ingest_bytes);
        member.task_bytes().saturating_sub(held)
    }

    /// Whether the member may be given another step of ingest for the job of the current
    /// [`JobScope`]. It may run one more than it has threads. Reading a user's files may hang, so
    /// other jobs' reading never takes that last place.
    pub fn has_place_for_step(&self, member: &Member) -> bool {
        let (job, threads) = (JobScope::current().job(), member.spec.threads);
        let reading = self.load(member).into_iter().flat_map(|load| load.reading_files.values());
        let of_others = reading.filter(|&&other| other != job).count() as u32;
        self.ingest_steps(member) - of_others + of_others.min(threads) <= threads
    }

    /// Whether the current [`JobScope`]'s job may start a step of `bytes` on a member. If that has no
    /// room now, the job gets its next place ahead of the jobs that are less urgent.
    pub fn takes_turn(&self, member: &Member, bytes: u64, has_room: bool) -> bool {
        let (Some(job), Some(node)) = (JobScope::current().job(), member.session) else {
            return has_room;
        };
        if !has_room
            && self.step_turns.has_rival(job)
            && self.stalled_steps(member).all(|(step, _)| step.job != Some(job))
            && self.ingest_memory_bytes(member) >= bytes
            && self.memory_held_for_files(member, bytes).is_none()
        {
            self.step_turns.note_waiting(job, node);
        }
        has_room && !self.step_turns.must_give_way(job, node)
    }

    /// Call it before the jobs are advanced, so that those which no longer wait lose their turns.
    pub fn begin_round(&mut self, urgencies: BTreeMap<JobId, Urgency>) {
        self.step_turns.begin_round(urgencies);
    }

    /// Keeps the steps of less urgent jobs off a member in this round, because a short job trains there.
    pub fn claim_cores(&self, job: JobId, member: &Member) {
        member.session.into_iter().for_each(|node| self.step_turns.note_waiting(job, node));
    }

    fn abandoned_bytes(&self, member: &Member) -> u64 {
        self.load(member).map_or(0, |load| load.abandoned_bytes)
    }

    /// On how many nodes a step of the current [`JobScope`]'s job is waiting for a user's file.
    pub fn nodes_with_stalled_steps(&self) -> usize {
        let is_own = |token| self.live[token].job == JobScope::current().job();
        self.loads.values().filter(|load| load.stalled.keys().any(is_own)).count()
    }

    /// The member's steps that are waiting for a user's file, each with the memory that it was given.
    fn stalled_steps(&self, member: &Member) -> impl Iterator<Item = (&LiveTask, u64)> {
        let stalled = self.load(member).into_iter().flat_map(|load| &load.stalled);
        stalled.map(|(token, &given_bytes)| (&self.live[token], given_bytes))
    }

    /// If the member has no room for a step of `bytes` until some other job's files answer, this says
    /// so, in words that follow "waiting for". The step is of the current [`JobScope`]'s job.
    pub fn memory_held_for_files(&self, member: &Member, bytes: u64) -> Option<String> {
        self.held_for_files(
            member,
            JobScope::current().job(),
            self.ingest_memory_bytes(member),
            bytes,
        )
    }

    /// `room_bytes` is what a task of `job` could have if every file answered.
    fn held_for_files(
        &self,
        member: &Member,
        job: Option<JobId>,
        room_bytes: u64,
        bytes: u64,
    ) -> Option<String> {
        let others = || self.stalled_steps(member).map(|it| it.0).filter(|it| it.job != job);
        let held_bytes =
            others().map(|step| step.memory_bytes).sum::<u64>() + self.abandoned_bytes(member);
        (bytes <= room_bytes && room_bytes < bytes + held_bytes).then(|| {
            let largest =
                others().filter(|it| it.memory_bytes > 0).max_by_key(|it| it.memory_bytes);
            let holder = largest.and_then(|step| step.job);
            let holder = holder.map_or("an earlier step".into(), |job| format!("job {job}"));
            let node = member.name();
            format!("memory on {node}, where {holder} holds some while its files are slow or hang")
        })
    }

    /// How stalled steps are holding up the tasks that a job has been given, if they are. They are
    /// either its own, or hold memory that one of its tasks is waiting for on its node.
    pub fn awaited_read(&self, members: &Membership, job: JobId) -> Option<String> {
        let has_stalls =
            |it: &&Member| self.stalled_steps(it).next().is_some() || self.abandoned_bytes(it) > 0;
        let with_stalls = || members.up().filter(has_stalls);
        let has_own = |it: &&Member| self.stalled_steps(it).any(|it| it.0.job == Some(job));
        if let Some(member) = with_stalls().find(has_own) {
            return Some(format!("its files, whose reading on {} is slow or hangs", member.name()));
        }
        // A slice is given to a node whatever steps are there, and a step that is slow may grow.
        with_stalls().find_map(|member| {
            let there = || self.live.values().filter(|it| Some(it.session) == member.session);
            let running = there().filter(|it| it.job == Some(job) && it.result.is_none());
            let kept = there().filter(|it| !it.is_ingest && it.result.is_some());
            let room_bytes =
                member.task_bytes().saturating_sub(kept.map(|it| it.memory_bytes).sum());
            let bytes = running.map(|it| it.memory_bytes).max().filter(|&bytes| bytes > 0)?;
            self.held_for_files(member, Some(job), room_bytes, bytes)
        })
    }

    /// The number of steps of ingest that the member has been given.
    pub fn ingest_steps(&self, member: &Member) -> u32 {
        self.load(member).map_or(0, |load| load.ingest_steps)
    }
}

fn release(session: SessionId, token: FencingToken) -> Action {
    Action::Command(session, Command::Release(token))
}

/// With [`Failpoint::OversizedMessages`] on, returns a task that is too long to send, to be sent in
/// place of each task of job 1.
fn oversized_task(job: Option<JobId>) -> Option<Task> {
    (Failpoint::OversizedMessages.is_on() && job == Some(1)).then(|| {
        let storage_node = Peer { name: "x".repeat(MAX_MESSAGE_BYTES).into(), address: "".into() };
        let from = Located { object: Object::of(&[]), storage_nodes: vec![storage_node] };
        MakeCopy { from, durability: Durability::Scratch }.into()
    })
}
