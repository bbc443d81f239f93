//! Decides which slice replica runs which stage of an epoch. It does no I/O and knows no messages.
//!
//! A lap batch's **steps** are its visits to slices, in order. A stage runs one step, or several
//! consecutive ones if its replica has all their slices. Each batch is in one [`State`]:
//!
//! ```text
//! Queued ──> Waiting ──> Running ──> Saving ──> Done
//!               ^           │
//!               └───────────┘ until its last stage has run
//! ```
//!
//! If a batch's class blocks are lost on the way, it goes back to `Queued` and starts again from
//! its first step. Steps whose mass is in an accumulator already are then run without being
//! counted.
//!
//! | Module | What it decides |
//! |---|---|
//! | [`counting`] | Whether a stage is counted. It has the argument that each step is counted once |
//! | [`router`] | Which pool of replicas runs a stage, and so where the stage ends |
//! | [`dispatch`] | Which waiting batch goes next in a pool, and on which of its replicas |
//! | [`replica`] | Whether one replica has room for a stage, and when it would finish it |
//!
//! # Memory
//!
//! Each replica has a **buffer** for class blocks. A stage's output takes room there from the start
//! of that stage until the *next* stage has ended, or until the output is saved.
//!
//! A class block usually takes a tenth of its upper bound, so a stage gets only the room that its
//! batch is expected to need. If the output is larger, the replica drops it and the stage is run
//! again with more room. No stage ever gets more than half of the smallest buffer. If that is too
//! little, the epoch starts again with batches that fit even at their upper bounds.
//!
//! # Why there is no deadlock
//!
//! A batch that waits for room holds room for its input, so the buffers could fill with batches
//! that all wait for each other. That is rare, because a batch begins only on a replica whose
//! buffer then stays half free. When it does happen, this breaks the cycle:
//!
//! 1. A stage is started only when its input exists and its room is set aside. So a task that is
//!    running never waits for room: it ends or fails, and `dispatch` is called again. A deadlock
//!    could therefore only be a state in which no task is running.
//! 2. In that state, all the room in use is held by the inputs of waiting batches. If no batch has
//!    an input, every buffer is empty and any batch can begin.
//! 3. Otherwise `make_room_for_oldest` takes the batch with an input that began first. It restarts
//!    younger batches whose inputs are in the pool that this one needs, until this one has room.
//! 4. That always succeeds. At worst the pool's buffers are left with only the oldest batch's own
//!    input. Its input and its output each take at most half of a buffer, so both fit.
//! 5. So the oldest batch is never restarted for lack of room, and gets a stage further whenever
//!    everything else has stopped. It finishes, another becomes the oldest, and so all of them do.
//!
//! This assumes that every slice has a replica that is neither suspected nor still opening the
//! epoch, and that last epoch's class blocks can be read. The queue waits while that is not so, and
//! the rest of the leader replaces the replica or rebuilds the blocks. A property test in
//! `tests.rs` checks both arguments with the smallest buffers allowed, random failures and lost
//! replicas.

mod counting;
mod dispatch;
mod replica;
mod router;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rotamax_base::Failpoint;
use rotamax_wire::FencingToken;

use self::{counting::MassTracker, replica::SliceReplica, router::Router};
pub(super) use self::{
    replica::{Capacity, Health},
    router::{HopCost, SliceRun},
};
use super::batches::LapBatch;

/// Names a slice replica for one epoch. It is the fencing token of the task that opened its
/// accumulator.
pub(super) type ReplicaId = FencingToken;

/// If a stage has failed this many times in a row to get its input, its batch starts again.
const MAX_INPUT_FAILURES: u32 = 2;

/// The class blocks that a stage has left in its replica's memory. Dropping `task` frees them.
pub(super) struct Output<T> {
    pub replica: ReplicaId,
    pub task: T,
    pub bytes: u64,
}

/// A stage that the queue has decided to start.
pub(super) struct Assignment<'a, T> {
    pub batch: &'a LapBatch,
    /// The steps to run, as positions in [`LapBatch::slices`].
    pub steps: Range<usize>,
    pub replica: ReplicaId,
    /// Whether the replica is to add the stage's mass to its accumulator.
    pub counts: bool,
    /// The room that is set aside for the stage's output.
    pub capacity_bytes: u64,
    /// See [`rotamax_wire::Stage::priority`].
    pub priority: u64,
    /// The output of the stage before. The first stage has none, and starts from last epoch's class
    /// blocks.
    pub input: Option<&'a Output<T>>,
}

/// Where one batch is. A batch that is waiting, running or saving is *in flight*.
enum State<T> {
    /// Neither its class blocks nor any of its mass is missing.
    Done,
    /// It is to be run from its first step, once fewer batches are in flight.
    Queued,
    /// One of its stages is running. The input is kept, in case the stage has to be run again.
    Running {
        steps: Range<usize>,
        replica: ReplicaId,
        task: T,
        counts: bool,
        input: Option<Output<T>>,
    },
    /// Its next stage, which begins at `step`, waits for a replica. Only the first has no input.
    Waiting { step: usize, input: Option<Output<T>> },
    /// Its last stage has been run, and the result is being saved.
    Saving(Output<T>),
}

impl<T> State<T> {
    /// The first step of the stage that is running, or is to be run next.
    fn step(&self) -> usize {
        match self {
            Self::Running { steps, .. } => steps.start,
            Self::Waiting { step, .. } => *step,
            _ => 0,
        }
    }
}

/// What the queue knows about one batch.
struct BatchProgress<T> {
    state: State<T>,
    /// Whether its class blocks have yet to be saved.
    needs_result: bool,
    /// The room that each of its stages gets. It can grow between two stages.
    capacity_bytes: u64,
    /// Orders the batches by when their first stages began, lowest first.
    started: u64,
    /// How many times in a row its next stage has failed to get its input.
    input_failures: u32,
    /// The replica that last failed to get that input. Another is preferred for the next try.
    avoid: Option<ReplicaId>,
}

/// The positions of some batches, ordered so that the one with the most work left is first.
type ByWorkLeft = BTreeSet<(Reverse<u64>, usize)>;

/// The replicas that have the same run of slices. A pool has the same number here as in the
/// [`Router`].
#[derive(Default)]
struct Pool {
    replicas: Vec<ReplicaId>,
    /// The threads of the nodes that are opening the epoch, and will soon join this pool.
    expected_threads: u32,
    /// The waiting batches whose next stage is routed to this pool.
    waiting: ByWorkLeft,
}

/// The stages of one epoch. A batch is named by its position in [`Self::batches`]. `T` is a handle
/// on a stage's task, and dropping it has the replica stop the stage and free its output.
///
/// Add replicas, call [`Self::dispatch`] to start stages, and report how each one ends with
/// [`Self::finished`], [`Self::not_started`] or [`Self::remove_replica`]. A batch whose last stage
/// has ended is listed by [`Self::saving`] until [`Self::saved`] is called.
pub(super) struct StageQueue<T> {
    batches: Vec<LapBatch>,
    progress: Vec<BatchProgress<T>>,
    mass: MassTracker,
    pools: Vec<Pool>,
    router: Router,
    queued: ByWorkLeft,
    /// The threads of all the nodes that hold slices or are loading them.
    planned_threads: u32,
    /// The speed of those threads together, where a usual thread has a speed of 1.
    throughput: f64,
    replicas: BTreeMap<ReplicaId, SliceReplica>,
    /// The cost of all the stages that have not ended.
    cost_left: u64,
    /// The highest cost of any batch that has several laps.
    light_batch_cost: u64,
    /// The present time, in seconds.
    now: f64,
    /// The batches that are running, waiting or being saved.
    in_flight: BTreeSet<usize>,
    /// How many stages have been started.
    stages_given: u64,
    /// The most room that any stage gets. It is at most half of any replica's buffer.
    most_capacity_bytes: u64,
    has_oversized_batch: bool,
}

impl<T> StageQueue<T> {
    /// Queues every batch. If `needs_mass` is true, every step is also to be counted.
    ///
    /// `buffer_bytes` is the smallest replica's buffer. Every batch's usual size must fit in half
    /// of it.
    pub fn new(
        batches: Vec<LapBatch>,
        slice_count: usize,
        needs_mass: bool,
        buffer_bytes: u64,
        hop_cost: HopCost,
    ) -> Self {
        let largest = batches.iter().map(LapBatch::bound_bytes).max().unwrap_or(0);
        let progress = |batch: &LapBatch| BatchProgress {
            state: State::Done,
            needs_result: true,
            capacity_bytes: batch.usual_bytes(),
            started: 0,
            input_failures: 0,
            avoid: None,
        };
        let light_batches = batches.iter().filter(|batch| batch.laps().len() > 1);
        let mut queue = Self {
            light_batch_cost: light_batches.map(LapBatch::cost).max().unwrap_or(0),
            progress: batches.iter().map(progress).collect(),
            router: Router::new(slice_count, batches.len(), hop_cost),
            mass: MassTracker::new(&batches, slice_count, needs_mass),
            batches,
            pools: Vec::new(),
            queued: ByWorkLeft::new(),
            planned_threads: 0,
            throughput: 0.0,
            replicas: BTreeMap::new(),

            cost_left: 0,
            now: 0.0,
            in_flight: BTreeSet::new(),
            stages_given: 0,
            has_oversized_batch: false,
            most_capacity_bytes: largest.min(buffer_bytes / 2),
        };
        (0..queue.batches.len()).for_each(|batch| queue.restart(batch));
        queue
    }

    pub fn batches(&self) -> &[LapBatch] {
        &self.batches
    }

    /// The smallest buffer that a replica may have if it is to be added.
    pub fn least_buffer_bytes(&self) -> u64 {
        2 * self.most_capacity_bytes
    }

    /// Whether a batch has turned out larger than the most room that a stage can get. It will never
    /// finish, so the laps must be put into new batches by their upper bounds.
    pub fn has_oversized_batch(&self) -> bool {
        self.has_oversized_batch
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn laps_in_flight(&self) -> usize {
        self.in_flight.iter().map(|&batch| self.batches[batch].laps().len()).sum()
    }

    /// Whether no replica has a task, and no output is waiting to be saved.
    pub fn is_idle(&self) -> bool {
        self.replicas.values().all(|replica| replica.tasks() == 0) && self.saving().next().is_none()
    }

    /// Whether the slice's replicas have counted every step on it between them, so that it can be
    /// merged.
    pub fn is_counted(&self, slice: usize) -> bool {
        self.mass.is_counted(slice)
    }

    /// Each batch that is running a stage, with its replica and its task.
    pub fn running(&self) -> impl Iterator<Item = (usize, ReplicaId, &T)> {
        self.in_flight.iter().filter_map(|&batch| match &self.progress[batch].state {
            State::Running { replica, task, .. } => Some((batch, *replica, task)),
            _ => None,
        })
    }

    /// The steps of the stage that a batch is running.
    pub fn steps_of(&self, batch: usize) -> Range<usize> {
        let State::Running { steps, .. } = &self.progress[batch].state else {
            panic!("only a stage that is running has steps");
        };
        steps.clone()
    }

    /// Each batch whose result is to be saved.
    pub fn saving(&self) -> impl Iterator<Item = (usize, &Output<T>)> {
        self.in_flight.iter().filter_map(|&batch| match &self.progress[batch].state {
            State::Saving(output) => Some((batch, output)),
            _ => None,
        })
    }

    /// The batches that are waiting to run their first stage, which reads the last epoch's blocks.
    pub fn yet_to_begin(&self) -> impl Iterator<Item = &LapBatch> {
        let waits = |it: &State<T>| matches!(it, State::Queued | State::Waiting { step: 0, .. });
        let batches = self.batches.iter().zip(&self.progress);
        batches.filter(move |(_, progress)| waits(&progress.state)).map(|(batch, _)| batch)
    }

    /// Adds a replica whose accumulator is open.
    pub fn add_replica(&mut self, id: ReplicaId, capacity: Capacity) {
        self.pool_mut(capacity.run).replicas.push(id);
        self.replicas.insert(id, SliceReplica::new(capacity));
    }

    /// Sets the time at which stages are taken to begin and end.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now.as_secs_f64();
    }

    /// Sets how fast a replica is working. It does nothing if the replica has not been added.
    pub fn set_health(&mut self, id: ReplicaId, health: Health) {
        self.replicas.get_mut(&id).into_iter().for_each(|replica| replica.set_health(health));
    }

    /// Gives the run and the threads of each node that is opening the epoch. `threads` is how many
    /// there will be in all, once every node has loaded its slices and been added.
    pub fn set_expected(&mut self, opening: impl Iterator<Item = (SliceRun, u32)>, threads: u32) {
        self.pools.iter_mut().for_each(|pool| pool.expected_threads = 0);
        opening.for_each(|(run, threads)| self.pool_mut(run).expected_threads += threads);
        self.planned_threads = threads;
    }

    fn pool_mut(&mut self, run: SliceRun) -> &mut Pool {
        let pool = self.router.pool_with(run);
        self.pools.resize_with(self.pools.len().max(pool + 1), Pool::default);
        &mut self.pools[pool]
    }

    /// Forgets a replica, with its accumulator and its outputs. Returns how many batches have mass
    /// that it had counted, and that must now be counted again.
    pub fn remove_replica(&mut self, id: ReplicaId) -> usize {
        let Some(replica) = self.replicas.remove(&id) else { return 0 };
        self.pool_mut(replica.capacity().run).replicas.retain(|&other| other != id);
        let mut batches_lost = 0;
        for batch in 0..self.batches.len() {
            match &self.progress[batch].state {
                State::Running { replica, .. } if *replica == id => self.undo_start(batch),
                State::Waiting { input: Some(input), .. } | State::Saving(input)
                    if input.replica == id =>
                {
                    self.restart(batch)
                }
                _ => {}
            }
            batches_lost += usize::from(self.mass.forget(batch, id));
            self.reconsider(batch);
        }
        batches_lost
    }

    /// Says whether a slice's mass is still wanted. It is not once it has been merged.
    pub fn set_needs_mass(&mut self, slice: usize, needs_mass: bool) {
        let was = self.mass.needs_mass(slice);
        self.mass.set_needs_mass(slice, needs_mass);
        if was != needs_mass && !self.is_counted(slice) {
            (0..self.batches.len()).for_each(|batch| self.reconsider(batch));
        }
    }

    /// Says whether a batch's class blocks are wanted. They are wanted again if the saved ones are
    /// lost.
    pub fn set_needs_result(&mut self, batch: usize, needs_result: bool) {
        self.progress[batch].needs_result = needs_result;
        self.reconsider(batch);
    }

    /// Reports that a batch's stage has run, and that its output takes `bytes`.
    pub fn finished(&mut self, batch: usize, bytes: u64) {
        let State::Running { steps, replica, task, counts, input } = self.take_state(batch) else {
            panic!("only a stage that is running can finish");
        };
        let progress = &mut self.progress[batch];
        let capacity_bytes = progress.capacity_bytes;
        let is_last = steps.end == self.batches[batch].slices().len();
        // The failpoint forgets that the epoch's first stage was counted, so it is counted again.
        if counts && Failpoint::PartTwice.is_on() && progress.started == 1 && steps.start == 0 {
            self.mass.cancel(batch, steps.clone(), replica);
        } else if counts {
            self.mass.finish(batch, steps.clone(), replica);
        }
        // The next stage gets half as much room again as this output took.
        let most = self.batches[batch].bound_bytes().min(self.most_capacity_bytes);
        progress.capacity_bytes = capacity_bytes.max((bytes + bytes / 2).min(most));
        (progress.input_failures, progress.avoid) = (0, None);
        let ran_on = self.replicas.get_mut(&replica).expect("its replica is present");
        ran_on.end_stage(batch, capacity_bytes, self.now);
        if bytes > capacity_bytes {
            // The replica has dropped the output, but has counted the stage.
            self.has_oversized_batch |= bytes > most;
            return self.repeat(batch, steps.start, input);
        }
        ran_on.keep_output(bytes);
        self.free(input);
        let output = Output { replica, task, bytes };
        if !self.progress[batch].needs_result && self.needed_steps(batch) <= steps.end {
            // The batch was run only for mass, and its later steps lack none.
            self.free(Some(output));
            self.restart(batch);
        } else if is_last {
            self.set_state(batch, State::Saving(output));
        } else {
            self.set_state(batch, State::Waiting { step: steps.end, input: Some(output) });
        }
    }

    /// Reports that a batch's stage has run none of its tiles, because it could not get its input.
    pub fn not_started(&mut self, batch: usize) {
        let progress = &mut self.progress[batch];
        if let State::Running { replica, .. } = progress.state {
            progress.avoid = Some(replica);
        }
        progress.input_failures += 1;
        self.undo_start(batch);
        if self.progress[batch].input_failures >= MAX_INPUT_FAILURES {
            self.progress[batch].input_failures = 0;
            self.restart(batch);
        }
    }

    /// Reports that a batch's class blocks are on disk, so that its output can be freed.
    pub fn saved(&mut self, batch: usize) {
        self.progress[batch].needs_result = false;
        self.restart(batch);
    }

    /// Frees every output that is waiting for its next stage. Those batches will start again.
    pub fn drop_waiting(&mut self) {
        for batch in self.in_flight.clone() {
            if matches!(self.progress[batch].state, State::Waiting { .. }) {
                self.restart(batch);
            }
        }
    }

    /// Finds the least busy replica that has room for a task other than a stage. It sets aside a
    /// place in that replica's window, and `bytes` of its buffer.
    pub fn reserve(&mut self, bytes: u64) -> Option<ReplicaId> {
        let with_room =
            self.replicas.iter_mut().filter(|(_, replica)| replica.has_capacity(bytes, false));
        let load = |replica: &SliceReplica| f64::from(replica.tasks() + 1) / replica.total_speed();
        let (&id, replica) = with_room.min_by(|a, b| load(a.1).total_cmp(&load(b.1)))?;
        replica.begin_other_task(bytes);
        Some(id)
    }

    /// Undoes [`Self::reserve`]. It does nothing if the replica has been removed.
    pub fn release(&mut self, id: ReplicaId, bytes: u64) {
        self.replicas.get_mut(&id).into_iter().for_each(|replica| replica.end_other_task(bytes));
    }

    fn free(&mut self, output: Option<Output<T>>) {
        if let Some(output) = output
            && let Some(replica) = self.replicas.get_mut(&output.replica)
        {
            replica.free_output(output.bytes);
        }
    }

    /// Undoes the start of a stage that ran no tile, or whose replica has been removed.
    fn undo_start(&mut self, batch: usize) {
        let State::Running { steps, replica, counts, input, .. } = self.take_state(batch) else {
            panic!("only a stage that is running can be undone");
        };
        if let Some(replica) = self.replicas.get_mut(&replica) {
            replica.end_stage(batch, self.progress[batch].capacity_bytes, self.now);
        }
        if counts {
            self.mass.cancel(batch, steps.clone(), replica);
        }
        self.repeat(batch, steps.start, input);
    }

    /// Has a stage wait to be run again. If its input is gone or it is no longer needed, the batch
    /// restarts instead.
    fn repeat(&mut self, batch: usize, step: usize, input: Option<Output<T>>) {
        match input.filter(|input| self.replicas.contains_key(&input.replica)) {
            Some(input) if self.needed_steps(batch) > step => {
                self.set_state(batch, State::Waiting { step, input: Some(input) })
            }
            input => {
                self.free(input);
                self.restart(batch)
            }
        }
    }

    /// How many of a batch's steps must be run, counting from its first, to make all that is
    /// missing of its mass and its class blocks.
    fn needed_steps(&self, batch: usize) -> usize {
        let (all, needs_result) =
            (self.batches[batch].slices().len(), self.progress[batch].needs_result);
        (0..all).rfind(|&step| needs_result || self.mass.lacks(batch, step)).map_or(0, |it| it + 1)
    }

    /// Queues or unqueues a batch, now that what is missing of it has changed. A batch in flight
    /// carries on, and is looked at again when it comes to its end.
    fn reconsider(&mut self, batch: usize) {
        if matches!(self.progress[batch].state, State::Done | State::Queued) {
            self.restart(batch);
        }
    }

    /// Frees the output of a batch that is not running, and queues it if anything of it is missing.
    fn restart(&mut self, batch: usize) {
        match self.take_state(batch) {
            State::Waiting { input, .. } => self.free(input),
            State::Saving(output) => self.free(Some(output)),
            State::Done | State::Queued => {}
            State::Running { .. } => {
                panic!("a batch cannot restart while its stage may be counting")
            }
        }
        self.router.forget(batch);
        if self.needed_steps(batch) > 0 {
            self.set_state(batch, State::Queued);
        }
    }

    /// Takes a batch out of every list and total, and leaves it `Done`. Every change of state is
    /// this and then [`Self::set_state`].
    fn take_state(&mut self, batch: usize) -> State<T> {
        if let Some((list, key)) = self.place_in_queue(batch) {
            list.remove(&key);
        }
        self.in_flight.remove(&batch);
        self.cost_left -= self.cost_left_of(batch);
        std::mem::replace(&mut self.progress[batch].state, State::Done)
    }

    /// Gives a new state to a batch that is `Done`, and enters it in the lists and totals.
    fn set_state(&mut self, batch: usize, state: State<T>) {
        if !matches!(state, State::Done | State::Queued) {
            self.in_flight.insert(batch);
        }
        match state {
            State::Waiting { step, .. } => self.choose_route(batch, step),
            State::Running { .. } => {}
            _ => self.router.forget(batch),
        }
        self.progress[batch].state = state;
        self.cost_left += self.cost_left_of(batch);
        if let Some((list, key)) = self.place_in_queue(batch) {
            list.insert(key);
        }
    }

    fn cost_left_of(&self, index: usize) -> u64 {
        let (batch, state) = (&self.batches[index], &self.progress[index].state);
        match state {
            State::Done | State::Saving(_) => 0,
            _ => batch.cost_from(state.step()),
        }
    }

    /// The list in which a queued or waiting batch belongs, and its key there.
    ///
    /// A part of a split lap must still be combined after its last stage. So its work counts
    /// double, and it goes ahead of every batch of several laps.
    fn place_in_queue(&mut self, index: usize) -> Option<(&mut ByWorkLeft, (Reverse<u64>, usize))> {
        let (batch, left) = (&self.batches[index], self.cost_left_of(index));
        let list = match self.progress[index].state {
            State::Queued => &mut self.queued,
            State::Waiting { .. } => &mut self.pools[self.router.next_hop(index)?.pool?].waiting,
            _ => return None,
        };
        let rank = if batch.is_part() { 2 * left + self.light_batch_cost } else { left };
        Some((list, (Reverse(rank), index)))
    }
}
