//! Which stage starts next, and on which holder.
//!
//! The router chooses each stage's pool. There, groups go in the order of the work that they have
//! left, most first, and each stage goes to the holder that should finish it soonest.
//! A lap is **critical** if it would then end after all the
//! other work of the epoch. Its stage waits for a better holder if there is one. So heavy laps
//! start at once on fast threads, and the end of the epoch does not wait for a slow holder.

use std::{collections::BTreeSet, time::Duration};

use super::{Assignment, Group, Holder, HolderId, Pool, StageQueue, State, router::Speed};

/// A critical stage waits for a busy holder only if it would take this many times as long without.
const WORTH_WAITING: f64 = 1.25;
/// A lap that needs this share of the time that is left goes ahead of the others on its holders.
const URGENT_SHARE: f64 = 0.5;

/// How long a group waits between two stages on a busy cluster.
const HOP_DELAY_SECONDS: f64 = 0.01;

impl<T> StageQueue<T> {
    /// Starts every stage that should start now. `can_begin` says whether a group's weights can be
    /// read. `context` is passed on to both functions.
    pub fn dispatch<C>(
        &mut self,
        context: &mut C,
        can_begin: impl Fn(&C, &Group) -> bool,
        start: impl Fn(&mut C, Assignment<T>) -> T,
    ) {
        self.follow_speeds();
        // Enough groups are in flight to fill every window, and as many again. More would only
        // put off their saving until the end of the epoch.
        let windows: u32 = self.holders.values().map(|holder| holder.capacity().window).sum();
        let most = 2 * windows as usize + self.saving().count();
        let queued = self.queued.iter().map(|&(_, group)| group);
        let readable = queued.filter(|&group| can_begin(context, &self.groups[group]));
        for group in Vec::from_iter(readable.take(most.saturating_sub(self.in_flight.len()))) {
            self.take_state(group);
            self.set_state(group, State::Waiting { step: 0, input: None });
        }
        let horizon = self.seconds_left();
        for pool in 0..self.pools.len() {
            while let Some((group, holder)) =
                self.next_stage(pool, |group| can_begin(context, &self.groups[group]), horizon)
            {
                self.start_stage(group, holder, horizon, &mut |stage| start(context, stage));
            }
        }
        let is_opening = self.pools.iter().any(|pool| pool.expected_threads > 0);
        if self.is_idle() && !is_opening && !self.holders.values().any(Holder::is_suspected) {
            self.make_room_for_oldest(&mut |stage| start(context, stage));
        }
    }

    /// Tells the router how fast each pool is. If that has changed, the waiting groups choose again.
    fn follow_speeds(&mut self) {
        let (mut has_changed, mut throughput, mut added_threads) = (false, 0.0, 0);
        for (index, pool) in self.pools.iter().enumerate() {
            let expected = f64::from(pool.expected_threads);
            let mut speed = Speed {
                throughput: expected,
                fastest_thread: expected.min(1.0),
                link_bytes_per_second: if expected > 0.0 { f64::INFINITY } else { 0.0 },
            };
            for holder in pool.holders.iter().map(|id| &self.holders[id]) {
                speed.throughput += holder.throughput();
                speed.fastest_thread = speed.fastest_thread.max(holder.pace().speed);
                speed.link_bytes_per_second += holder.pace().link_bytes_per_second;
                throughput += holder.throughput();
                added_threads += holder.capacity().threads;
            }
            has_changed |= self.router.set_speed(index, speed);
        }
        self.throughput =
            throughput + f64::from(self.planned_threads.saturating_sub(added_threads));
        for group in if has_changed { self.in_flight.clone() } else { Default::default() } {
            if matches!(self.progress[group].state, State::Waiting { .. }) {
                let state = self.take_state(group);
                self.set_state(group, state);
            }
        }
    }

    /// Chooses a group's route from this step on. The more of the epoch's remaining time it needs,
    /// the more it prefers fast threads and few hops.
    pub(super) fn choose_route(&mut self, index: usize, step: usize) {
        let (group, steps) = (&self.groups[index], step..self.needed_steps(index).max(step + 1));
        let seconds = group.seconds(steps.clone());
        let share = seconds / (self.seconds_left() + seconds / self.throughput.max(1.0));
        self.router.choose(index, group, steps, share);
    }

    /// Whether a suspected holder should be kept, now that it has been suspected for this long.
    ///
    /// Waiting is free while the others have enough work to hide its laps behind. After that it is
    /// waited for as long as doing its work again would take, which at worst doubles the loss.
    pub fn is_worth_waiting_for(&self, id: HolderId, waited: Duration) -> bool {
        let (Some(holder), Some(stake)) = (self.holders.get(&id), self.stakes.get(&id)) else {
            return false;
        };
        let run = holder.capacity().run;
        let pools = self.router.pools_of(run.first).iter();
        let others = pools.flat_map(|&pool| &self.pools[pool].holders).filter(|&&it| it != id);
        let throughput: f64 = others.map(|other| self.holders[other].throughput()).sum();
        let redo_seconds = (stake.stage_seconds / throughput).max(stake.longest_lap_seconds);
        let is_free = self.seconds_left() > 2.0 * stake.longest_lap_seconds;
        let needs_mass = run.slices(self.slices.len()).any(|slice| self.slices[slice].needs_mass);
        needs_mass && (is_free || waited.as_secs_f64() < redo_seconds)
    }

    /// How long the work that is left would take if it kept every thread busy.
    fn seconds_left(&self) -> f64 {
        Group::seconds_of(self.cost_left) / self.throughput.max(f64::MIN_POSITIVE)
    }

    /// The group whose stage should start next in this pool, and its holder.
    fn next_stage(
        &self,
        pool: usize,
        is_readable: impl Fn(usize) -> bool,
        horizon: f64,
    ) -> Option<(usize, HolderId)> {
        let Pool { holders, waiting, .. } = &self.pools[pool];
        if waiting.is_empty() || !holders.iter().any(|id| self.holders[id].has_room(0, false)) {
            return None;
        }
        // A first stage needs more room than others, so the heaviest of each kind is tried.
        let heaviest = |is_first: bool| {
            waiting.iter().find(|&&(_, group)| match &self.progress[group].state {
                State::Waiting { input: Some(input), .. } => {
                    !is_first && !self.holders[&input.holder].is_suspected()
                }
                _ => is_first && is_readable(group),
            })
        };
        let with_holder = |&(_, group)| Some((group, self.pick(group, horizon)?));
        BTreeSet::from_iter([true, false].into_iter().filter_map(heaviest))
            .into_iter()
            .find_map(with_holder)
    }

    /// The holder for the next stage of a group that is waiting, if it should start now.
    fn pick(&self, index: usize, horizon: f64) -> Option<HolderId> {
        let (group, progress) = (&self.groups[index], &self.progress[index]);
        let (step, hop) = (progress.state.step(), self.router.next_hop(index)?);
        let pool = &self.pools[hop.pool?];
        let holders = || pool.holders.iter().map(|id| (*id, &self.holders[id]));
        let cost = group.seconds(step..hop.end);
        let finish = |holder: &Holder| holder.seconds_to_finish(cost, self.now);
        let is_avoided = |id: HolderId| progress.avoid == Some(id);

        let roomy = holders().filter(|(_, it)| it.has_room(progress.room_bytes, step == 0));
        let ranked =
            roomy.map(|(id, holder)| ((is_avoided(id), finish(holder), holder.tasks()), id));
        let ((_, seconds, _), best) =
            ranked.min_by(|a, b| a.0.partial_cmp(&b.0).expect("speeds are positive"))?;
        let later_seconds = group.seconds(hop.end..group.route().len());
        if seconds + later_seconds <= horizon {
            return Some(best);
        }
        // Either way something is running, whose end will bring the question up again.
        let awaits_a_newcomer = pool.expected_threads > 0 && !self.holders[&best].has_idle_thread();
        let awaits_a_busy_holder = holders().any(|(id, it)| {
            let is_busy = it.tasks() > 0 && !it.is_suspected() && !is_avoided(id);
            is_busy && WORTH_WAITING * finish(it) < seconds
        });
        (!awaits_a_newcomer && !awaits_a_busy_holder).then_some(best)
    }

    /// Called when nothing runs, so every group in flight is waiting.
    fn make_room_for_oldest(&mut self, start: &mut impl FnMut(Assignment<T>) -> T) {
        let mut by_age = Vec::from_iter(self.in_flight.iter().copied());
        by_age.retain(|&group| self.progress[group].state.step() > 0);
        by_age.sort_by_key(|&group| self.progress[group].started);
        let Some((&oldest, younger)) = by_age.split_first() else { return };
        let Some(wanted) = self.router.next_hop(oldest).and_then(|hop| hop.pool) else { return };
        for &group in younger.iter().rev() {
            if self.pick(oldest, f64::INFINITY).is_some() {
                break;
            }
            if let State::Waiting { input: Some(input), .. } = &self.progress[group].state
                && self.pools[wanted].holders.contains(&input.holder)
            {
                self.restart(group);
            }
        }
        if let Some(holder) = self.pick(oldest, f64::INFINITY) {
            self.start_stage(oldest, holder, f64::INFINITY, start);
        }
    }

    fn start_stage(
        &mut self,
        index: usize,
        holder: HolderId,
        horizon: f64,
        start: &mut impl FnMut(Assignment<T>) -> T,
    ) {
        let State::Waiting { step, input } = self.take_state(index) else {
            panic!("only a group that is waiting can start a stage");
        };
        // A stage counts all of its mass or none, so it may have to end before its hop does.
        let counts = self.lacks_mass(index, step);
        let end = self.router.next_hop(index).expect("it has a route").end;
        let steps =
            step..(step..end).find(|&it| self.lacks_mass(index, it) != counts).unwrap_or(end);
        let (group, progress) = (&self.groups[index], &mut self.progress[index]);
        let (cost, room_bytes) = (group.seconds(steps.clone()), progress.room_bytes);
        let given = self.holders.get_mut(&holder).expect("it was just picked");
        let lap_seconds = group.seconds(step..group.route().len());
        let priority = if lap_seconds > URGENT_SHARE * horizon { group.cost_from(step) } else { 0 };
        given.begin_stage(index, cost, priority, room_bytes, self.now);
        self.stages_given += 1;
        if step == 0 {
            progress.started = self.stages_given;
        }
        if counts {
            progress.counted_by[steps.clone()].fill(Some(holder));
            let stake = self.stakes.entry(holder).or_default();
            let hops = (steps.start / steps.len()) as f64;
            let lap_seconds = group.seconds(0..steps.end) + hops * HOP_DELAY_SECONDS;
            stake.stage_seconds += cost;
            stake.longest_lap_seconds = stake.longest_lap_seconds.max(lap_seconds);
        }
        let assignment = Assignment {
            group,
            steps: steps.clone(),
            holder,
            counts,
            room_bytes,
            priority,
            input: input.as_ref(),
        };
        let task = start(assignment);
        self.set_state(index, State::Running { steps, holder, task, counts, input });
    }
}
