//! Decides which slice replica runs which stage, and remembers whose accumulator has each stage's
//! mass.
//!
//! A lap batch's **steps** are the slices that it visits, in order. A stage runs one step, or several
//! consecutive ones whose slices its replica has. [`router`] chooses where each stage ends.
//!
//! # Every stage is counted once
//!
//! A replica adds the mass of a stage to its accumulator only if the command says so, and only one
//! command says so for each step. A second one is given only after the first replica has reported
//! that it never began, or after that replica has been removed, and its accumulator with it. A
//! stage may be run any number of times without being counted, which is how a class block that was
//! lost between two stages is made again.
//!
//! # Memory
//!
//! A class block is usually a tenth of its bound, so a stage is given buffer space by what its
//! batch is expected to take. If its output is larger the replica drops it, and the stage is run
//! again, with more room and without being counted. No batch is given over half of any buffer.
//!
//! # There is no deadlock
//!
//! The output of a stage stays in its replica's buffer until the next stage has ended, so the
//! buffers of all the slices could fill with batches that wait for each other. That is rare,
//! because a batch starts only where it leaves half of the buffer free. If it does happen, younger
//! batches are dropped and started again until the oldest one has room. It then has, because every
//! buffer can hold two of the largest batch. The oldest batch is never dropped, so it finishes, and
//! so in turn does each other.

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

use self::{replica::SliceReplica, router::Router};
pub(super) use self::{
    replica::{Capacity, Health},
    router::{HopCost, SliceRun},
};
use rotamax_wire::FencingToken;

use super::batches::LapBatch;

/// Names a replica's accumulator for one epoch. It is the fencing token of the task that opened it.
pub(super) type ReplicaId = FencingToken;

/// After this many failures to read an input from memory, the batch starts again without it.
const MAX_INPUT_FAILURES: u32 = 2;

/// The class blocks that a stage has left in its replica's memory. Dropping `task` frees them.
pub(super) struct Output<T> {
    pub replica: ReplicaId,
    pub task: T,
    pub bytes: u64,
}

/// A stage that should be started.
pub(super) struct Assignment<'a, T> {
    pub batch: &'a LapBatch,
    /// See [`LapBatch::route`].
    pub steps: Range<usize>,
    pub replica: ReplicaId,
    /// Whether the replica is to add the stage's mass to its accumulator.
    pub counts: bool,
    pub capacity_bytes: u64,
    /// See [`rotamax_wire::Stage::priority`].
    pub priority: u64,
    /// Absent in the first stage, which starts from last epoch's class blocks.
    pub input: Option<&'a Output<T>>,
}

enum State<T> {
    /// Nothing is needed from it.
    Done,
    /// It is to be run, once fewer batches are in flight.
    Queued,
    Running {
        steps: Range<usize>,
        replica: ReplicaId,
        task: T,
        counts: bool,
        input: Option<Output<T>>,
    },
    /// Its next stage begins at `step`. Only the first has no input.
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

struct Progress<T> {
    state: State<T>,
    /// For each step, the replica that has counted it or is about to.
    counted_by: Vec<Option<ReplicaId>>,
    needs_result: bool,
    /// What is set aside for each of its stages. It changes only between them.
    capacity_bytes: u64,
    /// Batches that started earlier have lower numbers.
    started: u64,
    input_failures: u32,
    /// The replica that last failed to read its input.
    avoid: Option<ReplicaId>,
}

/// The work that would have to be done again if a replica were lost.
#[derive(Default)]
struct BatchesOnReplica {
    /// Of the stages that it has counted.
    stage_seconds: f64,
    /// To run one of their laps again, as far as that stage.
    longest_lap_seconds: f64,
}

/// Batch numbers, with the most work left first.
type Ready = BTreeSet<(Reverse<u64>, usize)>;

/// The replicas that have one run of slices. See [`Router`].
#[derive(Default)]
struct Pool {
    replicas: Vec<ReplicaId>,
    /// Of the nodes that are opening the epoch, and will soon be added.
    expected_threads: u32,
    waiting: Ready,
}

#[derive(Clone)]
struct Slice {
    needs_mass: bool,
    /// The steps on it that no replica has finished counting.
    uncounted: usize,
}

/// The stages of one epoch. `T` is a handle on a task: dropping it tells the replica to stop.
///
/// Add replicas, call [`Self::dispatch`] to start stages, and report how each one ends. A batch whose
/// last stage has ended is listed by [`Self::saving`] until [`Self::saved`] is called.
pub(super) struct StageQueue<T> {
    batches: Vec<LapBatch>,
    progress: Vec<Progress<T>>,
    slices: Vec<Slice>,
    pools: Vec<Pool>,
    router: Router,
    queued: Ready,
    /// Of all the nodes that hold slices or are loading them.
    planned_threads: u32,
    /// Of the same threads, where a usual one has 1.
    throughput: f64,
    replicas: BTreeMap<ReplicaId, SliceReplica>,
    stakes: BTreeMap<ReplicaId, BatchesOnReplica>,
    /// Of the stages that have not ended.
    cost_left: u64,
    /// The most that a batch of several laps costs.
    light_batch_cost: u64,
    /// In seconds.
    now: f64,
    /// The batches that are running, waiting or being saved.
    in_flight: BTreeSet<usize>,
    stages_given: u64,
    /// The most that any stage is given.
    most_capacity_bytes: u64,
    has_oversized_batch: bool,
}

impl<T> StageQueue<T> {
    /// Every batch is queued. With `needs_mass`, every stage is also to be counted.
    /// `buffer_bytes` is the smallest replica's. Half of it must be room for any batch's usual size.
    pub fn new(
        batches: Vec<LapBatch>,
        slice_count: usize,
        needs_mass: bool,
        buffer_bytes: u64,
        hop_cost: HopCost,
    ) -> Self {
        let largest = batches.iter().map(LapBatch::bound_bytes).max().unwrap_or(0);
        let progress = |batch: &LapBatch| Progress {
            state: State::Done,
            counted_by: vec![None; batch.route().len()],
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
            batches,
            slices: vec![Slice { needs_mass, uncounted: 0 }; slice_count],
            pools: Vec::new(),
            queued: Ready::new(),
            planned_threads: 0,
            throughput: 0.0,
            replicas: BTreeMap::new(),
            stakes: BTreeMap::new(),
            cost_left: 0,
            now: 0.0,
            in_flight: BTreeSet::new(),
            stages_given: 0,
            has_oversized_batch: false,
            most_capacity_bytes: largest.min(buffer_bytes / 2),
        };
        for batch in 0..queue.batches.len() {
            queue.batches[batch].route().iter().for_each(|&it| queue.slices[it].uncounted += 1);
            queue.restart(batch);
        }
        queue
    }

    pub fn batches(&self) -> &[LapBatch] {
        &self.batches
    }

    /// A replica with a smaller buffer must not be added.
    pub fn least_buffer_bytes(&self) -> u64 {
        2 * self.most_capacity_bytes
    }

    /// True if a batch has turned out too large for any stage's room. It will never finish, so the
    /// laps must be grouped again by their bounds.
    pub fn has_oversized_batch(&self) -> bool {
        self.has_oversized_batch
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn laps_in_flight(&self) -> usize {
        self.in_flight.iter().map(|&batch| self.batches[batch].laps().len()).sum()
    }

    /// True if no replica has a task and nothing is being saved.
    pub fn is_idle(&self) -> bool {
        self.replicas.values().all(|replica| replica.tasks() == 0) && self.saving().next().is_none()
    }

    /// True once the slice's present replicas have counted each of its stages between them.
    pub fn is_counted(&self, slice: usize) -> bool {
        self.slices[slice].uncounted == 0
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

    pub fn add_replica(&mut self, id: ReplicaId, capacity: Capacity) {
        self.pool_mut(capacity.run).replicas.push(id);
        self.replicas.insert(id, SliceReplica::new(capacity));
    }

    /// Sets the time at which stages are taken to begin and end.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now.as_secs_f64();
    }

    /// It does nothing if the replica has not been added.
    pub fn set_health(&mut self, id: ReplicaId, health: Health) {
        self.replicas.get_mut(&id).into_iter().for_each(|replica| replica.set_health(health));
    }

    /// Says which nodes are opening the epoch, by their runs and threads, and how many threads
    /// there will be once every node has loaded its slices and been added.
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

    /// Forgets a replica, its accumulator and its outputs. Returns how many batches have mass that it
    /// had counted, and that must now be counted again.
    pub fn remove_replica(&mut self, id: ReplicaId) -> usize {
        let Some(replica) = self.replicas.remove(&id) else { return 0 };
        self.stakes.remove(&id);
        self.pool_mut(replica.capacity().run).replicas.retain(|&other| other != id);
        let mut batches_lost = 0;
        for batch in 0..self.batches.len() {
            match &self.progress[batch].state {
                State::Running { replica, .. } if *replica == id => self.take_back(batch),
                State::Waiting { input: Some(input), .. } | State::Saving(input)
                    if input.replica == id =>
                {
                    self.restart(batch)
                }
                _ => {}
            }
            let mut is_lost = false;
            let counters = self.progress[batch].counted_by.iter_mut();
            for (counter, &slice) in counters.zip(self.batches[batch].route()) {
                if counter.take_if(|it| *it == id).is_some() {
                    self.slices[slice].uncounted += 1;
                    is_lost |= self.slices[slice].needs_mass;
                }
            }
            batches_lost += usize::from(is_lost);
            self.reconsider(batch);
        }
        batches_lost
    }

    /// Says whether a slice's mass is still wanted. It is not once it has been merged.
    pub fn set_needs_mass(&mut self, slice: usize, needs_mass: bool) {
        let was = std::mem::replace(&mut self.slices[slice].needs_mass, needs_mass);
        if was != needs_mass && !self.is_counted(slice) {
            (0..self.batches.len()).for_each(|batch| self.reconsider(batch));
        }
    }

    /// Says whether a batch's class blocks are wanted. They are again if the saved ones are lost.
    pub fn set_needs_result(&mut self, batch: usize, needs_result: bool) {
        self.progress[batch].needs_result = needs_result;
        self.reconsider(batch);
    }

    /// A stage has ended, and has made an output of `bytes`, which it has kept if it had room.
    pub fn finished(&mut self, batch: usize, bytes: u64) {
        let State::Running { steps, replica, task, counts, input } = self.take_state(batch) else {
            panic!("only a stage that is running can finish");
        };
        let (route, progress) = (self.batches[batch].route(), &mut self.progress[batch]);
        let (capacity_bytes, is_last) = (progress.capacity_bytes, steps.end == route.len());
        // The failpoint forgets that the epoch's first stage was counted, so it is counted again.
        if Failpoint::PartTwice.is_on() && progress.started == 1 && steps.start == 0 {
            progress.counted_by[steps.clone()].fill(None);
        } else if counts {
            route[steps.clone()].iter().for_each(|&slice| self.slices[slice].uncounted -= 1);
        }
        let most = self.batches[batch].bound_bytes().min(self.most_capacity_bytes);
        progress.capacity_bytes = capacity_bytes.max((bytes + bytes / 2).min(most));
        (progress.input_failures, progress.avoid) = (0, None);
        let ran_on = self.replicas.get_mut(&replica).expect("its replica is present");
        ran_on.end_stage(batch, capacity_bytes, self.now);
        if bytes > capacity_bytes {
            self.has_oversized_batch |= bytes > most;
            return self.repeat(batch, steps.start, input);
        }
        ran_on.keep_output(bytes);
        self.free(input);
        let output = Output { replica, task, bytes };
        if !self.progress[batch].needs_result && self.needed_steps(batch) <= steps.end {
            self.free(Some(output));
            self.restart(batch);
        } else if is_last {
            self.set_state(batch, State::Saving(output));
        } else {
            self.set_state(batch, State::Waiting { step: steps.end, input: Some(output) });
        }
    }

    /// The replica reports that it ran none of the stage's tiles, because it could not get the input.
    pub fn not_started(&mut self, batch: usize) {
        let progress = &mut self.progress[batch];
        if let State::Running { replica, .. } = progress.state {
            progress.avoid = Some(replica);
        }
        progress.input_failures += 1;
        self.take_back(batch);
        if self.progress[batch].input_failures >= MAX_INPUT_FAILURES {
            self.progress[batch].input_failures = 0;
            self.restart(batch);
        }
    }

    /// The batch's result is on disk, so its memory can be freed.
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

    /// Sets aside a place in some replica's window, and `bytes` of its buffer, for other work.
    pub fn reserve(&mut self, bytes: u64) -> Option<ReplicaId> {
        let ample =
            self.replicas.iter_mut().filter(|(_, replica)| replica.has_capacity(bytes, false));
        let load = |replica: &SliceReplica| f64::from(replica.tasks() + 1) / replica.total_speed();
        let (&id, replica) = ample.min_by(|a, b| load(a.1).total_cmp(&load(b.1)))?;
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

    /// Undoes the start of a stage whose mass is in no accumulator that will be merged.
    fn take_back(&mut self, batch: usize) {
        let State::Running { steps, replica, counts, input, .. } = self.take_state(batch) else {
            panic!("only a stage that is running can be taken back");
        };
        if let Some(replica) = self.replicas.get_mut(&replica) {
            replica.end_stage(batch, self.progress[batch].capacity_bytes, self.now);
        }
        if counts {
            self.progress[batch].counted_by[steps.clone()].fill(None);
        }
        self.repeat(batch, steps.start, input);
    }

    /// Queues a stage again, or its whole batch if its input is gone.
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

    /// Whether the mass of this step of a batch is wanted, and no replica has it or is about to.
    fn lacks_mass(&self, batch: usize, step: usize) -> bool {
        self.progress[batch].counted_by[step].is_none()
            && self.slices[self.batches[batch].route()[step]].needs_mass
    }

    /// How many of a batch's steps must be run, from its first, to give all that is missing of it.
    fn needed_steps(&self, batch: usize) -> usize {
        let (all, needs_result) =
            (self.batches[batch].route().len(), self.progress[batch].needs_result);
        (0..all).rfind(|&step| needs_result || self.lacks_mass(batch, step)).map_or(0, |it| it + 1)
    }

    /// A batch in flight carries on. It is looked at again when it comes to its end.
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
            State::Running { .. } => panic!("a stage that may be counting must be heard from"),
        }
        self.router.forget(batch);
        if self.needed_steps(batch) > 0 {
            self.set_state(batch, State::Queued);
        }
    }

    /// Leaves the batch `Done`, and in no list.
    fn take_state(&mut self, batch: usize) -> State<T> {
        if let Some((ready, key)) = self.place_in_queue(batch) {
            ready.remove(&key);
        }
        self.in_flight.remove(&batch);
        self.cost_left -= self.cost_left_of(batch);
        std::mem::replace(&mut self.progress[batch].state, State::Done)
    }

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
        if let Some((ready, key)) = self.place_in_queue(batch) {
            ready.insert(key);
        }
    }

    fn cost_left_of(&self, index: usize) -> u64 {
        let (batch, state) = (&self.batches[index], &self.progress[index].state);
        match state {
            State::Done | State::Saving(_) => 0,
            _ => batch.cost_from(state.step()),
        }
    }

    /// A part of a split lap must still be combined after its last stage. So it counts double, and
    /// goes ahead of every batch of light laps.
    fn place_in_queue(&mut self, index: usize) -> Option<(&mut Ready, (Reverse<u64>, usize))> {
        let (batch, left) = (&self.batches[index], self.cost_left_of(index));
        let ready = match self.progress[index].state {
            State::Queued => &mut self.queued,
            State::Waiting { .. } => &mut self.pools[self.router.next_hop(index)?.pool?].waiting,
            _ => return None,
        };
        let rank = if batch.is_part() { 2 * left + self.light_batch_cost } else { left };
        Some((ready, (Reverse(rank), index)))
    }
}
