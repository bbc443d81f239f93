//! Which stage starts next, and on which holder.
//!
//! Groups go in the order of the work that they have left, most first, and each stage goes to the
//! holder that should finish it soonest. A lap is **critical** if it would then end after all the
//! other work of the epoch. Its stage waits for a better holder if there is one. So heavy laps
//! start at once on fast threads, and the end of the epoch does not wait for a slow holder.

use std::{collections::BTreeSet, time::Duration};

use super::{Assignment, Group, Holder, HolderId, Ready, StageQueue, State};

/// A critical stage waits for a busy holder only if it would take this many times as long without.
const WORTH_WAITING: f64 = 1.25;
/// A lap that needs this share of the time that is left goes ahead of the others on its holders.
const URGENT_SHARE: f64 = 0.5;

impl<T> StageQueue<T> {
    /// Starts every stage that should start now. `can_begin` says whether a group's weights can be
    /// read. `context` is passed on to both functions.
    pub fn dispatch<C>(
        &mut self,
        context: &mut C,
        can_begin: impl Fn(&C, &Group) -> bool,
        start: impl Fn(&mut C, Assignment<T>) -> T,
    ) {
        let horizon = self.seconds_left();
        // Enough groups are in flight to fill every window, and half as many again. More would only
        // put off their saving until the end of the epoch.
        let windows: u32 = self.holders.values().map(|holder| holder.capacity().window).sum();
        let most = (windows + windows / 2) as usize + self.saving().count();
        let mut open_slices = BTreeSet::from_iter(0..self.slices.len());
        while !open_slices.is_empty() {
            // Each slice in turn starts one stage, so that all get a share of the groups in flight.
            open_slices.retain(|&slice| {
                let is_readable = |group: usize| can_begin(context, &self.groups[group]);
                let may_begin = self.in_flight.len() < most;
                let next = self.next_stage(slice, may_begin, is_readable, horizon);
                let Some((group, holder)) = next else { return false };
                self.start_stage(group, holder, horizon, &mut |stage| start(context, stage));
                true
            });
        }
        let is_whole = self.slices.iter().all(|slice| !slice.holders.is_empty());
        if self.is_idle() && is_whole && !self.holders.values().any(Holder::is_suspected) {
            self.make_room_for_oldest(&mut |stage| start(context, stage));
        }
    }

    /// Whether a suspected holder should be kept, now that it has been suspected for this long.
    ///
    /// Waiting is free while the others have enough work to hide its laps behind. After that it is
    /// waited for as long as doing its work again would take, which at worst doubles the loss.
    pub fn is_worth_waiting_for(&self, id: HolderId, waited: Duration) -> bool {
        let (Some(holder), Some(stake)) = (self.holders.get(&id), self.stakes.get(&id)) else {
            return false;
        };
        let slice = &self.slices[holder.capacity().slice];
        let others = slice.holders.iter().filter(|&&other| other != id);
        let throughput: f64 = others.map(|other| self.holders[other].throughput()).sum();
        let redo_seconds = (stake.stage_seconds / throughput).max(stake.longest_lap_seconds);
        let is_free = self.seconds_left() > 2.0 * stake.longest_lap_seconds;
        slice.needs_mass && (is_free || waited.as_secs_f64() < redo_seconds)
    }

    /// How long the work that is left would take if it kept every thread busy.
    fn seconds_left(&self) -> f64 {
        let expected: u32 = self.slices.iter().map(|slice| slice.expected_threads).sum();
        let throughput: f64 = self.holders.values().map(Holder::throughput).sum();
        Group::seconds_of(self.cost_left) / (throughput + f64::from(expected))
    }

    /// The group whose stage should start next on this slice, and its holder.
    fn next_stage(
        &self,
        slice: usize,
        may_begin: bool,
        is_readable: impl Fn(usize) -> bool,
        horizon: f64,
    ) -> Option<(usize, HolderId)> {
        let slice = &self.slices[slice];
        if !slice.holders.iter().any(|id| self.holders[id].has_room(0, false)) {
            return None;
        }
        let has_input = |&&(_, group): &&(_, usize)| match &self.progress[group].state {
            State::Waiting { input, .. } => !self.holders[&input.holder].is_suspected(),
            _ => may_begin && is_readable(group),
        };
        let lists = [&slice.waiting, &slice.queued].into_iter().take(1 + usize::from(may_begin));
        let heaviest = Ready::from_iter(lists.filter_map(|it| it.iter().find(has_input)).copied());
        let with_holder = |(_, group)| Some((group, self.pick(group, horizon)?));
        heaviest.into_iter().find_map(with_holder)
    }

    /// The holder for the next stage of a group that is queued or waiting, if it should start now.
    fn pick(&self, index: usize, horizon: f64) -> Option<HolderId> {
        let (group, progress) = (&self.groups[index], &self.progress[index]);
        let stage = progress.state.stage();
        let slice = &self.slices[group.route()[stage]];
        let holders = || slice.holders.iter().map(|id| (*id, &self.holders[id]));
        let cost = group.seconds(stage..stage + 1);
        let finish = |holder: &Holder| holder.seconds_to_finish(cost, self.now);
        let is_avoided = |id: HolderId| progress.avoid == Some(id);

        let roomy = holders().filter(|(_, it)| it.has_room(progress.room_bytes, stage == 0));
        let ranked =
            roomy.map(|(id, holder)| ((is_avoided(id), finish(holder), holder.tasks()), id));
        let ((_, seconds, _), best) =
            ranked.min_by(|a, b| a.0.partial_cmp(&b.0).expect("speeds are positive"))?;
        let later_seconds = group.seconds(stage + 1..group.route().len());
        if seconds + later_seconds <= horizon {
            return Some(best);
        }
        // Either way something is running, whose end will bring the question up again.
        let awaits_a_newcomer =
            slice.expected_threads > 0 && !self.holders[&best].has_idle_thread();
        let awaits_a_busy_holder = holders().any(|(id, it)| {
            let is_busy = it.tasks() > 0 && !it.is_suspected() && !is_avoided(id);
            is_busy && WORTH_WAITING * finish(it) < seconds
        });
        (!awaits_a_newcomer && !awaits_a_busy_holder).then_some(best)
    }

    /// Called when nothing runs, so every group in flight is waiting.
    fn make_room_for_oldest(&mut self, start: &mut impl FnMut(Assignment<T>) -> T) {
        let mut by_age = Vec::from_iter(self.in_flight.iter().copied());
        by_age.sort_by_key(|&group| self.progress[group].started);
        let Some((&oldest, younger)) = by_age.split_first() else { return };
        let wanted = self.groups[oldest].route()[self.progress[oldest].state.stage()];
        for &group in younger.iter().rev() {
            if self.pick(oldest, f64::INFINITY).is_some() {
                break;
            }
            if let State::Waiting { input, .. } = &self.progress[group].state
                && self.holders[&input.holder].capacity().slice == wanted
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
        let stage = self.progress[index].state.stage();
        let input = match self.take_state(index) {
            State::Waiting { input, .. } => Some(input),
            _ => None,
        };
        let (group, progress) = (&self.groups[index], &mut self.progress[index]);
        let (slice, room_bytes) = (&self.slices[group.route()[stage]], progress.room_bytes);
        let counts = slice.needs_mass && progress.counted_by[stage].is_none();
        let cost = group.seconds(stage..stage + 1);
        let given = self.holders.get_mut(&holder).expect("it was just picked");
        let lap_seconds = group.seconds(stage..group.route().len());
        let priority =
            if lap_seconds > URGENT_SHARE * horizon { group.cost_from(stage) } else { 0 };
        given.begin_stage(index, cost, priority, room_bytes, self.now);
        self.stages_given += 1;
        if stage == 0 {
            progress.started = self.stages_given;
        }
        if counts {
            progress.counted_by[stage] = Some(holder);
            let stake = self.stakes.entry(holder).or_default();
            let lap_seconds = group.seconds(0..stage + 1);
            stake.stage_seconds += cost;
            stake.longest_lap_seconds = stake.longest_lap_seconds.max(lap_seconds);
        }
        let assignment = Assignment {
            group,
            stage,
            holder,
            counts,
            room_bytes,
            priority,
            input: input.as_ref(),
        };
        let task = start(assignment);
        self.set_state(index, State::Running { stage, holder, task, counts, input });
    }
}
