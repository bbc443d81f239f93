//! Decides which holder runs which stage, and remembers whose accumulator has each stage's mass.
//!
//! # Every stage is counted once
//!
//! A holder adds the mass of a stage to its accumulator only if the order says so, and only one
//! order says so. A second one is given only after the first holder has reported that it never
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
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::Sabotage;

use self::holder::Holder;
pub(super) use self::holder::{Capacity, Health};
use super::groups::Group;
use crate::Ticket;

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
    pub stage: usize,
    pub holder: HolderId,
    /// Whether the holder is to add the stage's mass to its accumulator.
    pub counts: bool,
    pub room_bytes: u64,
    /// See [`crate::Stage::priority`].
    pub priority: u64,
    /// Absent in the first stage, which starts from last epoch's class blocks.
    pub input: Option<&'a Output<T>>,
}

enum State<T> {
    /// Nothing is needed from it.
    Done,
    /// Its first stage is to be run.
    Queued,
    Running {
        stage: usize,
        holder: HolderId,
        task: T,
        counts: bool,
        input: Option<Output<T>>,
    },
    /// `stage` is to be run next.
    Waiting {
        stage: usize,
        input: Output<T>,
    },
    /// Its last stage has been run, and the result is being saved.
    Saving(Output<T>),
}

impl<T> State<T> {
    /// The stage that is running, or is to be run next.
    fn stage(&self) -> usize {
        match *self {
            Self::Running { stage, .. } | Self::Waiting { stage, .. } => stage,
            _ => 0,
        }
    }
}

struct Progress<T> {
    state: State<T>,
    /// For each stage, the holder that has counted it or is about to.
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

#[derive(Default)]
struct Slice {
    holders: Vec<HolderId>,
    /// Of the nodes that are loading it or opening the epoch, and will soon be added.
    expected_threads: u32,
    queued: Ready,
    waiting: Ready,
    needs_mass: bool,
    /// Its stages that no holder has finished counting.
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
            groups,
            slices: (0..slice_count).map(|_| Slice { needs_mass, ..Slice::default() }).collect(),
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
        self.slices.iter().any(|slice| !slice.queued.is_empty())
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

    /// The stage that a group is running.
    pub fn stage_of(&self, group: usize) -> usize {
        self.progress[group].state.stage()
    }

    /// Each group whose result is to be saved.
    pub fn saving(&self) -> impl Iterator<Item = (usize, &Output<T>)> {
        self.in_flight.iter().filter_map(|&group| match &self.progress[group].state {
            State::Saving(output) => Some((group, output)),
            _ => None,
        })
    }

    pub fn add_holder(&mut self, id: HolderId, capacity: Capacity) {
        self.slices[capacity.slice].holders.push(id);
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

    /// Says how many threads each slice will have once all its holders have been added.
    pub fn set_planned_threads(&mut self, threads: &[u32]) {
        for (slice, planned) in self.slices.iter_mut().zip(threads) {
            let added = slice.holders.iter().map(|id| self.holders[id].capacity().threads);
            slice.expected_threads = planned.saturating_sub(added.sum());
        }
    }

    /// Forgets a holder, its accumulator and its outputs. Returns how many stages it had counted
    /// that must now be counted again.
    pub fn remove_holder(&mut self, id: HolderId) -> usize {
        let Some(holder) = self.holders.remove(&id) else { return 0 };
        let slice = holder.capacity().slice;
        self.stakes.remove(&id);
        self.slices[slice].holders.retain(|&other| other != id);
        let before = self.slices[slice].uncounted;
        for group in 0..self.groups.len() {
            match &self.progress[group].state {
                State::Running { holder, .. } if *holder == id => self.take_back(group),
                State::Waiting { input, .. } | State::Saving(input) if input.holder == id => {
                    self.restart(group)
                }
                _ => {}
            }
            for counter in &mut self.progress[group].counted_by {
                self.slices[slice].uncounted +=
                    usize::from(counter.take_if(|it| *it == id).is_some());
            }
            self.reconsider(group);
        }
        if self.slices[slice].needs_mass { self.slices[slice].uncounted - before } else { 0 }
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
        let State::Running { stage, holder, task, counts, input } = self.take_state(group) else {
            panic!("only a stage that is running can finish");
        };
        let (route, progress) = (self.groups[group].route(), &mut self.progress[group]);
        let (room_bytes, is_last) = (progress.room_bytes, stage + 1 == route.len());
        // The failpoint forgets that the epoch's first stage was counted, so it is counted again.
        if Sabotage::PartTwice.is_on() && progress.started == 1 && stage == 0 {
            progress.counted_by[stage] = None;
        } else {
            self.slices[route[stage]].uncounted -= usize::from(counts);
        }
        let most = self.groups[group].bound_bytes().min(self.most_room_bytes);
        progress.room_bytes = room_bytes.max((bytes + bytes / 2).min(most));
        (progress.input_failures, progress.avoid) = (0, None);
        let ran_on = self.holders.get_mut(&holder).expect("its holder is present");
        ran_on.end_stage(group, room_bytes, self.now);
        if bytes > room_bytes {
            self.has_oversized_group |= bytes > most;
            return self.repeat(group, stage, input);
        }
        ran_on.keep_output(bytes);
        self.free(input);
        let output = Output { holder, task, bytes };
        if !self.is_needed_from(group, stage + 1) {
            self.free(Some(output));
            self.restart(group);
        } else if is_last {
            self.set_state(group, State::Saving(output));
        } else {
            self.set_state(group, State::Waiting { stage: stage + 1, input: output });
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
        let State::Running { stage, holder, counts, input, .. } = self.take_state(group) else {
            panic!("only a stage that is running can be taken back");
        };
        if let Some(holder) = self.holders.get_mut(&holder) {
            holder.end_stage(group, self.progress[group].room_bytes, self.now);
        }
        if counts {
            self.progress[group].counted_by[stage] = None;
        }
        self.repeat(group, stage, input);
    }

    /// Queues a stage again, or its whole group if its input is gone.
    fn repeat(&mut self, group: usize, stage: usize, input: Option<Output<T>>) {
        match input.filter(|input| self.holders.contains_key(&input.holder)) {
            Some(input) => self.set_state(group, State::Waiting { stage, input }),
            None => self.restart(group),
        }
    }

    /// Whether running the group from this stage on would give anything that is missing.
    fn is_needed_from(&self, group: usize, stage: usize) -> bool {
        let progress = &self.progress[group];
        let mut stages = self.groups[group].route().iter().zip(&progress.counted_by).skip(stage);
        progress.needs_result
            || stages.any(|(&slice, counter)| counter.is_none() && self.slices[slice].needs_mass)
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
            State::Waiting { input, .. } | State::Saving(input) => self.free(Some(input)),
            State::Done | State::Queued => {}
            State::Running { .. } => panic!("a stage that may be counting must be heard from"),
        }
        if self.is_needed_from(group, 0) {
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
            _ => group.cost_from(state.stage()),
        }
    }

    /// A part of a split lap must still be combined after its last stage. So it counts double, and
    /// goes ahead of every group of light laps.
    fn place_in_queue(&mut self, index: usize) -> Option<(&mut Ready, (Reverse<u64>, usize))> {
        let (group, left) = (&self.groups[index], self.cost_left_of(index));
        let ready = match self.progress[index].state {
            State::Queued => &mut self.slices[group.route()[0]].queued,
            State::Waiting { stage, .. } => &mut self.slices[group.route()[stage]].waiting,
            _ => return None,
        };
        let rank = if group.is_part() { 2 * left + self.light_group_cost } else { left };
        Some((ready, (Reverse(rank), index)))
    }
}
