//! Decides which stage starts next, and on which replica.
//!
//! The router has chosen a pool for each waiting batch. Within a pool, the batch with the most work
//! left goes first, and its stage goes to the replica that should finish it soonest.
//!
//! A lap is **critical** if it would then end after all the other work of the epoch. Its stage
//! waits for a busy replica if that one would still finish it sooner. So expensive laps start at
//! once on fast threads, and the end of the epoch does not wait for a slow replica.

use std::{collections::BTreeSet, time::Duration};

use super::{
    Assignment, LapBatch, Pool, ReplicaId, SliceReplica, StageQueue, State, router::Speed,
};

/// A critical stage waits for a busy replica only if the best free one would take this many times
/// as long to finish it.
const WORTH_WAITING: f64 = 1.25;
/// A lap that needs over this share of the epoch's remaining time gets threads ahead of other laps.
const URGENT_SHARE: f64 = 0.5;

/// How long a batch waits between two stages on a busy cluster.
const HOP_DELAY_SECONDS: f64 = 0.01;

impl<T> StageQueue<T> {
    /// Starts every stage that should start now, by calling `start`. `can_begin` says whether last
    /// epoch's class blocks of a batch can be read. `context` is passed on to both functions.
    pub fn dispatch<C>(
        &mut self,
        context: &mut C,
        can_begin: impl Fn(&C, &LapBatch) -> bool,
        start: impl Fn(&mut C, Assignment<T>) -> T,
    ) {
        self.update_speeds();
        // Twice as many batches are let in flight as fill all the windows. More would only put off
        // their saving until the end of the epoch.
        let windows: u32 = self.replicas.values().map(|replica| replica.capacity().window).sum();
        let most = 2 * windows as usize + self.saving().count();
        let queued = self.queued.iter().map(|&(_, batch)| batch);
        let readable = queued.filter(|&batch| can_begin(context, &self.batches[batch]));
        for batch in Vec::from_iter(readable.take(most.saturating_sub(self.in_flight.len()))) {
            self.take_state(batch);
            self.set_state(batch, State::Waiting { step: 0, input: None });
        }
        let seconds_left = self.seconds_left();
        for pool in 0..self.pools.len() {
            while let Some((batch, replica)) = self.next_stage(
                pool,
                |batch| can_begin(context, &self.batches[batch]),
                seconds_left,
            ) {
                self.start_stage(batch, replica, seconds_left, &mut |stage| start(context, stage));
            }
        }
        let is_opening = self.pools.iter().any(|pool| pool.expected_threads > 0);
        if self.is_idle() && !is_opening && !self.replicas.values().any(SliceReplica::is_suspected)
        {
            self.make_room_for_oldest(&mut |stage| start(context, stage));
        }
    }

    /// Tells the router how fast each pool is. If any speed has changed, the waiting batches are
    /// routed again.
    fn update_speeds(&mut self) {
        let (mut has_changed, mut throughput, mut added_threads) = (false, 0.0, 0);
        for (index, pool) in self.pools.iter().enumerate() {
            let expected = f64::from(pool.expected_threads);
            let mut speed = Speed {
                throughput: expected,
                fastest_thread: expected.min(1.0),
                link_bytes_per_second: if expected > 0.0 { f64::INFINITY } else { 0.0 },
            };
            for replica in pool.replicas.iter().map(|id| &self.replicas[id]) {
                speed.throughput += replica.total_speed();
                speed.fastest_thread = speed.fastest_thread.max(replica.throughput().speed);
                speed.link_bytes_per_second += replica.throughput().link_bytes_per_second;
                throughput += replica.total_speed();
                added_threads += replica.capacity().threads;
            }
            has_changed |= self.router.set_speed(index, speed);
        }
        self.throughput =
            throughput + f64::from(self.planned_threads.saturating_sub(added_threads));
        for batch in if has_changed { self.in_flight.clone() } else { Default::default() } {
            if matches!(self.progress[batch].state, State::Waiting { .. }) {
                let state = self.take_state(batch);
                self.set_state(batch, state);
            }
        }
    }

    /// Chooses a batch's route from this step on. The more of the epoch's remaining time it needs,
    /// the more it prefers fast threads and few hops.
    pub(super) fn choose_route(&mut self, index: usize, step: usize) {
        let (batch, steps) = (&self.batches[index], step..self.needed_steps(index).max(step + 1));
        let seconds = batch.seconds(steps.clone());
        let share = seconds / (self.seconds_left() + seconds / self.throughput.max(1.0));
        self.router.choose(index, batch, steps, share);
    }

    /// Whether to keep a replica that has been suspected for this long, in the hope that it comes
    /// back with its accumulator.
    ///
    /// Waiting costs nothing while there would still be time to run its laps again before the other
    /// work ends. After that it is kept for as long as doing its work again would take. So a wrong
    /// guess at most doubles the time that is lost.
    pub fn is_worth_waiting_for(&self, id: ReplicaId, waited: Duration) -> bool {
        let Some(replica) = self.replicas.get(&id) else { return false };
        let Some(at_risk) = replica.work_at_risk() else { return false };
        let run = replica.capacity().run;
        let pools = self.router.pools_of(run.first).iter();
        let others = pools.flat_map(|&pool| &self.pools[pool].replicas).filter(|&&it| it != id);
        let throughput: f64 = others.map(|other| self.replicas[other].total_speed()).sum();
        let redo_seconds = (at_risk.stage_seconds / throughput).max(at_risk.longest_lap_seconds);
        let is_free = self.seconds_left() > 2.0 * at_risk.longest_lap_seconds;
        let needs_mass =
            run.slices(self.mass.slice_count()).any(|slice| self.mass.needs_mass(slice));
        needs_mass && (is_free || waited.as_secs_f64() < redo_seconds)
    }

    /// How long the work that is left would take if it kept every thread busy.
    fn seconds_left(&self) -> f64 {
        LapBatch::seconds_of(self.cost_left) / self.throughput.max(f64::MIN_POSITIVE)
    }

    /// The batch whose stage should start next in this pool, and the replica to run it.
    /// `seconds_left` is the value of [`Self::seconds_left`] when this round of dispatching began.
    fn next_stage(
        &self,
        pool: usize,
        is_readable: impl Fn(usize) -> bool,
        seconds_left: f64,
    ) -> Option<(usize, ReplicaId)> {
        let Pool { replicas, waiting, .. } = &self.pools[pool];
        if waiting.is_empty() || !replicas.iter().any(|id| self.replicas[id].has_capacity(0, false))
        {
            return None;
        }
        // A first stage must leave half of a buffer free, so it may not fit where a later stage
        // does. So both the heaviest first stage and the heaviest later stage are tried.
        let heaviest = |is_first: bool| {
            waiting.iter().find(|&&(_, batch)| match &self.progress[batch].state {
                State::Waiting { input: Some(input), .. } => {
                    !is_first && !self.replicas[&input.replica].is_suspected()
                }
                _ => is_first && is_readable(batch),
            })
        };
        let with_replica = |&(_, batch)| Some((batch, self.pick(batch, seconds_left)?));
        BTreeSet::from_iter([true, false].into_iter().filter_map(heaviest))
            .into_iter()
            .find_map(with_replica)
    }

    /// The replica that should run a waiting batch's next stage, or `None` if the stage should
    /// wait.
    fn pick(&self, index: usize, seconds_left: f64) -> Option<ReplicaId> {
        let (batch, progress) = (&self.batches[index], &self.progress[index]);
        let (step, hop) = (progress.state.step(), self.router.next_hop(index)?);
        let pool = &self.pools[hop.pool?];
        let replicas = || pool.replicas.iter().map(|id| (*id, &self.replicas[id]));
        let cost = batch.seconds(step..hop.end);
        let finish = |replica: &SliceReplica| replica.seconds_to_finish(cost, self.now);
        let is_avoided = |id: ReplicaId| progress.avoid == Some(id);

        let with_room =
            replicas().filter(|(_, it)| it.has_capacity(progress.capacity_bytes, step == 0));
        let ranked =
            with_room.map(|(id, replica)| ((is_avoided(id), finish(replica), replica.tasks()), id));
        let ((_, seconds, _), best) =
            ranked.min_by(|a, b| a.0.partial_cmp(&b.0).expect("speeds are positive"))?;
        let later_seconds = batch.seconds(hop.end..batch.slices().len());
        if seconds + later_seconds <= seconds_left {
            return Some(best);
        }
        // The lap is critical. If it waits, it waits for a node that is opening the epoch or
        // running a task. `dispatch` is called again when that ends, so it cannot wait for ever.
        let awaits_a_newcomer =
            pool.expected_threads > 0 && !self.replicas[&best].has_idle_thread();
        let awaits_a_busy_replica = replicas().any(|(id, it)| {
            let is_busy = it.tasks() > 0 && !it.is_suspected() && !is_avoided(id);
            is_busy && WORTH_WAITING * finish(it) < seconds
        });
        (!awaits_a_newcomer && !awaits_a_busy_replica).then_some(best)
    }

    /// Breaks a deadlock over buffers, as [the parent module](super) explains. It is called when no
    /// task is running, so every batch in flight is waiting.
    fn make_room_for_oldest(&mut self, start: &mut impl FnMut(Assignment<T>) -> T) {
        let mut by_age = Vec::from_iter(self.in_flight.iter().copied());
        by_age.retain(|&batch| self.progress[batch].state.step() > 0);
        by_age.sort_by_key(|&batch| self.progress[batch].started);
        let Some((&oldest, younger)) = by_age.split_first() else { return };
        let Some(pool) = self.router.next_hop(oldest).and_then(|hop| hop.pool) else { return };
        for &batch in younger.iter().rev() {
            if self.pick(oldest, f64::INFINITY).is_some() {
                break;
            }
            if let State::Waiting { input: Some(input), .. } = &self.progress[batch].state
                && self.pools[pool].replicas.contains(&input.replica)
            {
                self.restart(batch);
            }
        }
        if let Some(replica) = self.pick(oldest, f64::INFINITY) {
            self.start_stage(oldest, replica, f64::INFINITY, start);
        }
    }

    fn start_stage(
        &mut self,
        index: usize,
        replica: ReplicaId,
        seconds_left: f64,
        start: &mut impl FnMut(Assignment<T>) -> T,
    ) {
        let State::Waiting { step, input } = self.take_state(index) else {
            panic!("only a batch that is waiting can start a stage");
        };
        // A stage counts all of its steps or none. If only some steps of the hop lack their mass,
        // the stage ends where that changes.
        let counts = self.mass.lacks(index, step);
        let end = self.router.next_hop(index).expect("it has a route").end;
        let steps =
            step..(step..end).find(|&it| self.mass.lacks(index, it) != counts).unwrap_or(end);
        let (batch, progress) = (&self.batches[index], &mut self.progress[index]);
        let (cost, capacity_bytes) = (batch.seconds(steps.clone()), progress.capacity_bytes);
        let given = self.replicas.get_mut(&replica).expect("it was just picked");
        let lap_seconds = batch.seconds(step..batch.slices().len());
        let priority =
            if lap_seconds > URGENT_SHARE * seconds_left { batch.cost_from(step) } else { 0 };
        given.begin_stage(index, cost, priority, capacity_bytes, self.now);
        self.stages_given += 1;
        if step == 0 {
            progress.started = self.stages_given;
        }
        if counts {
            self.mass.begin(index, steps.clone(), replica);
            let hops = (steps.start / steps.len()) as f64;
            let lap_seconds = batch.seconds(0..steps.end) + hops * HOP_DELAY_SECONDS;
            given.add_work_at_risk(cost, lap_seconds);
        }
        let assignment = Assignment {
            batch,
            steps: steps.clone(),
            replica,
            counts,
            capacity_bytes,
            priority,
            input: input.as_ref(),
        };
        let task = start(assignment);
        self.set_state(index, State::Running { steps, replica, task, counts, input });
    }
}
