//! The rules of plans, as they can be seen in the leader's orders and in the replicas' news.
//!
//! The right to count a tile is with only one leg at a time. And a new leader gives no orders to an
//! accumulator that the plan of an earlier leader had left out.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_wire::{Command, EarlierWork, FencingToken, JobId, LapPosition, Leg, News, Task};

use crate::trace::require;

/// What the leaders have planned.
#[derive(Default)]
pub(super) struct Plans {
    /// For each replica's task, its plan, and whether it carries on the work of an earlier leader.
    tasks: BTreeMap<FencingToken, (FencingToken, bool)>,
    /// For each plan, the tasks that carry on such work, each with the last plan of its accumulator.
    adopted: BTreeMap<FencingToken, BTreeMap<FencingToken, FencingToken>>,
    /// The job and the epoch of each plan.
    epochs: BTreeMap<FencingToken, (Option<JobId>, u32)>,
    /// For each of those, the latest plan under which any leader has given orders. The nodes that
    /// had them may all have died since.
    latest: BTreeMap<(Option<JobId>, u32), FencingToken>,
    /// For each plan, the tiles that some leg has been given the right to count.
    rights: BTreeMap<FencingToken, BTreeSet<LapPosition>>,
}

fn rights_of(leg: &Leg) -> impl Iterator<Item = LapPosition> {
    leg.counts.iter().cloned().flatten().map(|tile| LapPosition { tile, ..leg.at })
}

impl Plans {
    pub fn see_command(&mut self, command: &Command) {
        if let Command::Start(token, job, task) = command
            && let Task::Rotate(task) = &**task
        {
            let adopts = matches!(task.carries_on, Some(EarlierWork::OfLastLeader));
            self.tasks.insert(*token, (task.plan, adopts));
            self.epochs.insert(task.plan, (*job, task.epoch));
        }
        let Command::Orders(token, orders) = command else { return };
        let Some(&(plan, _)) = self.tasks.get(token) else { return };
        let latest = self.latest.entry(self.epochs[&plan]).or_insert(plan);
        let before = Some(*latest).filter(|&latest| latest < plan);
        *latest = plan.max(*latest);
        if let Some(adopted) = self.adopted.get(&plan).filter(|it| it.contains_key(token)) {
            require!(
                adopted.get(token) == adopted.values().chain(&before).max(),
                "promise 3: task {token} has adopted an accumulator that had been fenced off"
            );
        }
        let rights = self.rights.entry(plan).or_default();
        for tile in orders.batches.iter().flatten().flat_map(|(leg, _)| rights_of(leg)) {
            // The merge must catch this failpoint, and the checker would end the run before it could.
            let is_expected = rotamax_base::Failpoint::PartTwice.is_on();
            require!(
                rights.insert(tile) || is_expected,
                "promise 3: plan {plan} has dealt {tile:?} twice"
            );
        }
    }

    pub fn see_news(&mut self, token: FencingToken, news: &News) {
        let Some(&(plan, adopts)) = self.tasks.get(&token) else { return };
        if let Some(earlier) = news.holdings.as_ref().and_then(|it| it.plan).filter(|_| adopts) {
            self.adopted.entry(plan).or_default().insert(token, earlier);
        }
        for tile in news.returned.iter().flat_map(rights_of) {
            self.rights.entry(plan).or_default().remove(&tile);
        }
    }
}
