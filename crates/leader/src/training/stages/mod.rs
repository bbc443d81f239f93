//! Decides which holder runs which stage, and remembers whose accumulator has each stage's mass.
//!
//! A group's **steps** are the slices that it visits, in order. A stage runs one step, or several
//! consecutive ones whose slices its holder has. [`router`] chooses where each stage ends.
//!
//! # Every stage is counted once
//!
//! A holder adds the mass of a stage to its accumulator only if the order says so, and only one
//! order says so for each step. A second one is given only after the first holder has reported that it never
//! began, or after that holder has been removed, and its accumulator with it. A stage may be run any
//! number of times without being counted, which is how a class block that was lost between two
//! stages is made again.
//!
//! # Memory
//!
//! A class block is usually a tenth of its bound, so a stage is given room by what its group is
//! expected to take. If its output is larger the holder drops it, and the stage is run again, with
//! more room and without being counted. No group is given over half of any buffer.
//!
//! # There is no deadlock
//!
//! The output of a stage stays in its holder's buffer until the next stage has ended, so the buffers
//! all round the ring could fill with groups that wait for each other. That is rare, because a group
//! starts only where it leaves half of the buffer free. If it does happen, younger groups are dropped
//! and started again until the oldest one has room. It then has, because every buffer can hold two of
//! the largest group. The oldest group is never dropped, so it finishes, and so in turn does each other.

mod dispatch;
mod holder;
mod router;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rotamax_base::Sabotage;

use self::{holder::Holder, router::Router};
pub(super) use self::{
    holder::{Capacity, Health},
    router::{HopCost, SliceRun},
};
use rotamax_wire::Ticket;

use super::groups::Group;

/// Names a holder's accumulator for one epoch. It is the ticket of the task that opened it.
pub(super) type HolderId = Ticket;

/// After this many failures to read an input from memory, the group starts again without it.
const MAX_INPUT_FAILURES: u32 = 2;

/// The class blocks that a stage has left in its holder's memory. Dropping `task` frees them.
pub(super) struct Output<T> {
    pub holder: HolderId,
    pub task: T,
    pub bytes: u64,
}

/// A stage that should be started.
pub(super) struct Assignment<'a, T> {
    pub group: &'a Group,
    /// See [`Group::route`].
    pub steps: Range<usize>,
    pub holder: HolderId,
    /// Whether the holder is to add the stage's mass to its accumulator.
    pub counts: bool,
    pub room_bytes: u64,
    /// See [`rotamax_wire::Stage::priority`].
    pub priority: u64,
    /// Absent in the first stage, which starts from last epoch's class blocks.
    pub input: Option<&'a Output<T>>,
}

enum State<T> {
    /// Nothing is needed from it.
    Done,
    /// It is to be run, once fewer groups are in flight.
    Queued,
    Running {
        steps: Range<usize>,
        holder: HolderId,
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
    /// For each step, the holder that has counted it or is about to.
    counted_by: Vec<Option<HolderId>>,
    needs_result: bool,
    /// What is set aside for each of its stages. It changes only between them.
    room_bytes: u64,
    /// Groups that started earlier have lower numbers.
    started: u64,
    input_failures: u32,
    /// The holder that last failed to read its input.
    avoid: Option<HolderId>,
}

/// The work that would have to be done again if a holder were lost.
#[derive(Default)]
struct Stake {
    /// Of the stages that it has counted.
    stage_seconds: f64,
    /// To run one of their laps again, as far as that stage.
    longest_lap_seconds: f64,
}

/// Group numbers, with the most work left first.
type Ready = BTreeSet<(Reverse<u64>, usize)>;

/// The holders that have one run of slices. See [`Router`].
#[derive(Default)]
struct Pool {
    holders: Vec<HolderId>,
    /// Of the nodes that are opening the epoch, and will soon be added.
    expected_threads: u32,
    waiting: Ready,
}

#[derive(Clone)]
struct Slice {
    needs_mass: bool,
    /// The steps on it that no holder has finished counting.
    uncounted: usize,
}

/// The stages of one epoch. `T` is a handle on a task: dropping it tells the holder to stop.
///
/// Add holders, call [`Self::dispatch`] to start stages, and report how each one ends. A group whose
/// last stage has ended is listed by [`Self::saving`] until [`Self::saved`] is called.
pub(super) struct StageQueue<T> {
    groups: Vec<Group>,
    progress: Vec<Progress<T>>,
    slices: Vec<Slice>,
    pools: Vec<Pool>,
    router: Router,
    queued: Ready,
    /// Of all the nodes that hold slices or are loading them.
    planned_threads: u32,
    /// Of the same threads, where a usual one has 1.
    throughput: f64,
    holders: BTreeMap<HolderId, Holder>,
    stakes: BTreeMap<HolderId, Stake>,
    /// Of the stages that have not ended.
    cost_left: u64,
    /// The most that a group of several laps costs.
    light_group_cost: u64,
    /// In seconds.
    now: f64,
    /// The groups that are running, waiting or being saved.
    in_flight: BTreeSet<usize>,
    stages_given: u64,
    /// The most that any stage is given.
    most_room_bytes: u64,
    has_oversized_group: bool,
}

impl<T> StageQueue<T> {
    /// Every group is queued. With `needs_mass`, every stage is also to be counted.
    /// `buffer_bytes` is the smallest holder's. Half of it must be room for any group's usual size.
    pub fn new(
        groups: Vec<Group>,
        slice_count: usize,
        needs_mass: bool,
        buffer_bytes: u64,
        hop_cost: HopCost,
    ) -> Self {
        let largest = groups.iter().map(Group::bound_bytes).max().unwrap_or(0);
        let progress = |group: &Group| Progress {
            state: State::Done,
            counted_by: vec![None; group.route().len()],
            needs_result: true,
            room_bytes: group.usual_bytes(),
            started: 0,
            input_failures: 0,
            avoid: None,
        };
        let light_groups = groups.iter().filter(|group| group.laps().len() > 1);
        let mut queue = Self {
            light_group_cost: light_groups.map(Group::cost).max().unwrap_or(0),
            progress: groups.iter().map(progress).collect(),
            router: Router::new(slice_count, groups.len(), hop_cost),
            groups,
            slices: vec![Slice { needs_mass, uncounted: 0 }; slice_count],
            pools: Vec::new(),
            queued: Ready::new(),
            planned_threads: 0,
            throughput: 0.0,
            holders: BTreeMap::new(),
            stakes: BTreeMap::new(),
            cost_left: 0,
            now: 0.0,
            in_flight: BTreeSet::new(),
            stages_given: 0,
            has_oversized_group: false,
            most_room_bytes: largest.min(buffer_bytes / 2),
        };
        for group in 0..queue.groups.len() {
            queue.groups[group].route().iter().for_each(|&it| queue.slices[it].uncounted += 1);
            queue.restart(group);
        }
        queue
    }

    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// A holder with a smaller buffer must not be added.
    pub fn least_buffer_bytes(&self) -> u64 {
        2 * self.most_room_bytes
    }

    /// True if a group has turned out too large for any stage's room. It will never finish, so the
    /// laps must be grouped again by their bounds.
    pub fn has_oversized_group(&self) -> bool {
        self.has_oversized_group
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn laps_in_flight(&self) -> usize {
        self.in_flight.iter().map(|&group| self.groups[group].laps().len()).sum()
    }

    /// True if no holder has a task and nothing is being saved.
    pub fn is_idle(&self) -> bool {
        self.holders.values().all(|holder| holder.tasks() == 0) && self.saving().next().is_none()
    }

    /// True once the slice's present holders have counted each of its stages between them.
    pub fn is_counted(&self, slice: usize) -> bool {
        self.slices[slice].uncounted == 0
    }

    /// Each group that is running a stage, with its holder and its task.
    pub fn running(&self) -> impl Iterator<Item = (usize, HolderId, &T)> {
        self.in_flight.iter().filter_map(|&group| match &self.progress[group].state {
            State::Running { holder, task, .. } => Some((group, *holder, task)),
            _ => None,
        })
    }

    /// The steps of the stage that a group is running.
    pub fn steps_of(&self, group: usize) -> Range<usize> {
        let State::Running { steps, .. } = &self.progress[group].state else {
            panic!("only a stage that is running has steps");
        };
        steps.clone()
    }

    /// Each group whose result is to be saved.
    pub fn saving(&self) -> impl Iterator<Item = (usize, &Output<T>)> {
        self.in_flight.iter().filter_map(|&group| match &self.progress[group].state {
            State::Saving(output) => Some((group, output)),
            _ => None,
        })
    }

    pub fn add_holder(&mut self, id: HolderId, capacity: Capacity) {
        self.pool_mut(capacity.run).holders.push(id);
        self.holders.insert(id, Holder::new(capacity));
    }

    /// Sets the time at which stages are taken to begin and end.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now.as_secs_f64();
    }

    /// It does nothing if the holder has not been added.
    pub fn set_health(&mut self, id: HolderId, health: Health) {
        self.holders.get_mut(&id).into_iter().for_each(|holder| holder.set_health(health));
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

    /// Forgets a holder, its accumulator and its outputs. Returns how many groups have mass that it
    /// had counted, and that must now be counted again.
    pub fn remove_holder(&mut self, id: HolderId) -> usize {
        let Some(holder) = self.holders.remove(&id) else { return 0 };
        self.stakes.remove(&id);
        self.pool_mut(holder.capacity().run).holders.retain(|&other| other != id);
        let mut groups_lost = 0;
        for group in 0..self.groups.len() {
            match &self.progress[group].state {
                State::Running { holder, .. } if *holder == id => self.take_back(group),
                State::Waiting { input: Some(input), .. } | State::Saving(input)
                    if input.holder == id =>
                {
                    self.restart(group)
                }
                _ => {}
            }
            let mut is_lost = false;
            let counters = self.progress[group].counted_by.iter_mut();
            for (counter, &slice) in counters.zip(self.groups[group].route()) {
                if counter.take_if(|it| *it == id).is_some() {
                    self.slices[slice].uncounted += 1;
                    is_lost |= self.slices[slice].needs_mass;
                }
            }
            groups_lost += usize::from(is_lost);
            self.reconsider(group);
        }
        groups_lost
    }

    /// Says whether a slice's mass is still wanted. It is not once it has been merged.
    pub fn set_needs_mass(&mut self, slice: usize, needs_mass: bool) {
        let was = std::mem::replace(&mut self.slices[slice].needs_mass, needs_mass);
        if was != needs_mass && !self.is_counted(slice) {
            (0..self.groups.len()).for_each(|group| self.reconsider(group));
        }
    }

    /// Says whether a group's class blocks are wanted. They are again if the saved ones are lost.
    pub fn set_needs_result(&mut self, group: usize, needs_result: bool) {
        self.progress[group].needs_result = needs_result;
        self.reconsider(group);
    }

    /// A stage has ended, and has made an output of `bytes`, which it has kept if it had room.
    pub fn finished(&mut self, group: usize, bytes: u64) {
        let State::Running { steps, holder, task, counts, input } = self.take_state(group) else {
            panic!("only a stage that is running can finish");
        };
        let (route, progress) = (self.groups[group].route(), &mut self.progress[group]);
        let (room_bytes, is_last) = (progress.room_bytes, steps.end == route.len());
        // The failpoint forgets that the epoch's first stage was counted, so it is counted again.
        if Sabotage::PartTwice.is_on() && progress.started == 1 && steps.start == 0 {
            progress.counted_by[steps.clone()].fill(None);
        } else if counts {
            route[steps.clone()].iter().for_each(|&slice| self.slices[slice].uncounted -= 1);
        }
        let most = self.groups[group].bound_bytes().min(self.most_room_bytes);
        progress.room_bytes = room_bytes.max((bytes + bytes / 2).min(most));
        (progress.input_failures, progress.avoid) = (0, None);
        let ran_on = self.holders.get_mut(&holder).expect("its holder is present");
        ran_on.end_stage(group, room_bytes, self.now);
        if bytes > room_bytes {
            self.has_oversized_group |= bytes > most;
            return self.repeat(group, steps.start, input);
        }
        ran_on.keep_output(bytes);
        self.free(input);
        let output = Output { holder, task, bytes };
        if !self.progress[group].needs_result && self.needed_steps(group) <= steps.end {
            self.free(Some(output));
            self.restart(group);
        } else if is_last {
            self.set_state(group, State::Saving(output));
        } else {
            self.set_state(group, State::Waiting { step: steps.end, input: Some(output) });
        }
    }

    /// The holder reports that it ran none of the stage's tiles, because it could not get the input.
    pub fn not_started(&mut self, group: usize) {
        let progress = &mut self.progress[group];
        if let State::Running { holder, .. } = progress.state {
            progress.avoid = Some(holder);
        }
        progress.input_failures += 1;
        self.take_back(group);
        if self.progress[group].input_failures >= MAX_INPUT_FAILURES {
            self.progress[group].input_failures = 0;
            self.restart(group);
        }
    }

    /// The group's result is on disk, so its memory can be freed.
    pub fn saved(&mut self, group: usize) {
        self.progress[group].needs_result = false;
        self.restart(group);
    }

    /// Frees every output that is waiting for its next stage. Those groups will start again.
    pub fn drop_waiting(&mut self) {
        for group in self.in_flight.clone() {
            if matches!(self.progress[group].state, State::Waiting { .. }) {
                self.restart(group);
            }
        }
    }

    /// Sets aside a place in some holder's window, and `bytes` of its buffer, for other work.
    pub fn reserve(&mut self, bytes: u64) -> Option<HolderId> {
        let roomy = self.holders.iter_mut().filter(|(_, holder)| holder.has_room(bytes, false));
        let load = |holder: &Holder| f64::from(holder.tasks() + 1) / holder.throughput();
        let (&id, holder) = roomy.min_by(|a, b| load(a.1).total_cmp(&load(b.1)))?;
        holder.begin_other_task(bytes);
        Some(id)
    }

    /// Undoes [`Self::reserve`]. It does nothing if the holder has been removed.
    pub fn release(&mut self, id: HolderId, bytes: u64) {
        self.holders.get_mut(&id).into_iter().for_each(|holder| holder.end_other_task(bytes));
    }

    fn free(&mut self, output: Option<Output<T>>) {
        if let Some(output) = output
            && let Some(holder) = self.holders.get_mut(&output.holder)
        {
            holder.free_output(output.bytes);
        }
    }

    /// Undoes the start of a stage whose mass is in no accumulator that will be merged.
    fn take_back(&mut self, group: usize) {
        let State::Running { steps, holder, counts, input, .. } = self.take_state(group) else {
            panic!("only a stage that is running can be taken back");
        };
        if let Some(holder) = self.holders.get_mut(&holder) {
            holder.end_stage(group, self.progress[group].room_bytes, self.now);
        }
        if counts {
            self.progress[group].counted_by[steps.clone()].fill(None);
        }
        self.repeat(group, steps.start, input);
    }

    /// Queues a stage again, or its whole group if its input is gone.
    fn repeat(&mut self, group: usize, step: usize, input: Option<Output<T>>) {
        match input.filter(|input| self.holders.contains_key(&input.holder)) {
            Some(input) if self.needed_steps(group) > step => {
                self.set_state(group, State::Waiting { step, input: Some(input) })
            }
            input => {
                self.free(input);
                self.restart(group)
            }
        }
    }

    /// Whether the mass of this step of a group is wanted, and no holder has it or is about to.
    fn lacks_mass(&self, group: usize, step: usize) -> bool {
        self.progress[group].counted_by[step].is_none()
            && self.slices[self.groups[group].route()[step]].needs_mass
    }

    /// How many of a group's steps must be run, from its first, to give all that is missing of it.
    fn needed_steps(&self, group: usize) -> usize {
        let (all, needs_result) =
            (self.groups[group].route().len(), self.progress[group].needs_result);
        (0..all).rfind(|&step| needs_result || self.lacks_mass(group, step)).map_or(0, |it| it + 1)
    }

    /// A group in flight carries on. It is looked at again when it comes to its end.
    fn reconsider(&mut self, group: usize) {
        if matches!(self.progress[group].state, State::Done | State::Queued) {
            self.restart(group);
        }
    }

    /// Frees the output of a group that is not running, and queues it if anything of it is missing.
    fn restart(&mut self, group: usize) {
        match self.take_state(group) {
            State::Waiting { input, .. } => self.free(input),
            State::Saving(output) => self.free(Some(output)),
            State::Done | State::Queued => {}
            State::Running { .. } => panic!("a stage that may be counting must be heard from"),
        }
        self.router.forget(group);
        if self.needed_steps(group) > 0 {
            self.set_state(group, State::Queued);
        }
    }

    /// Leaves the group `Done`, and in no list.
    fn take_state(&mut self, group: usize) -> State<T> {
        if let Some((ready, key)) = self.place_in_queue(group) {
            ready.remove(&key);
        }
        self.in_flight.remove(&group);
        self.cost_left -= self.cost_left_of(group);
        std::mem::replace(&mut self.progress[group].state, State::Done)
    }

    fn set_state(&mut self, group: usize, state: State<T>) {
        if !matches!(state, State::Done | State::Queued) {
            self.in_flight.insert(group);
        }
        match state {
            State::Waiting { step, .. } => self.choose_route(group, step),
            State::Running { .. } => {}
            _ => self.router.forget(group),
        }
        self.progress[group].state = state;
        self.cost_left += self.cost_left_of(group);
        if let Some((ready, key)) = self.place_in_queue(group) {
            ready.insert(key);
        }
    }

    fn cost_left_of(&self, index: usize) -> u64 {
        let (group, state) = (&self.groups[index], &self.progress[index].state);
        match state {
            State::Done | State::Saving(_) => 0,
            _ => group.cost_from(state.step()),
        }
    }

    /// A part of a split lap must still be combined after its last stage. So it counts double, and
    /// goes ahead of every group of light laps.
    fn place_in_queue(&mut self, index: usize) -> Option<(&mut Ready, (Reverse<u64>, usize))> {
        let (group, left) = (&self.groups[index], self.cost_left_of(index));
        let ready = match self.progress[index].state {
            State::Queued => &mut self.queued,
            State::Waiting { .. } => &mut self.pools[self.router.next_hop(index)?.pool?].waiting,
            _ => return None,
        };
        let rank = if group.is_part() { 2 * left + self.light_group_cost } else { left };
        Some((ready, (Reverse(rank), index)))
    }
}
