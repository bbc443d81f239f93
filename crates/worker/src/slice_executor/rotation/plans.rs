//! Finds the rotation that a hand-off is meant for, and fences off the plans that this node has left.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_wire::FencingToken;

use super::Rotation;
use crate::slice_executor::watched::Watched;

/// The plans in which this node has taken part.
#[derive(Default)]
pub(in crate::slice_executor) struct Plans(Watched<Known>);

#[derive(Default)]
struct Known {
    /// For each running task, its plan, and its rotation once it has had orders.
    tasks: BTreeMap<FencingToken, (FencingToken, Option<Arc<Rotation>>)>,
    latest_plan: Option<FencingToken>,
}

/// Lists a task as running until this is dropped, and then stops its rotation.
pub(super) struct Presence<'a> {
    plans: &'a Plans,
    task: FencingToken,
}

impl Plans {
    pub(super) fn enter(&self, plan: FencingToken, task: FencingToken) -> Presence<'_> {
        let mut known = self.0.lock();
        known.tasks.insert(task, (plan, None));
        known.latest_plan = known.latest_plan.max(Some(plan));
        Presence { plans: self, task }
    }

    /// Waits until this node has had orders under a plan. Returns `None` if it has left that plan, or has
    /// entered a later one without it.
    pub(super) async fn find(&self, plan: FencingToken) -> Option<Arc<Rotation>> {
        let find = |known: &mut Known| match known.tasks.values().rfind(|it| it.0 == plan) {
            Some((_, rotation)) => rotation.clone().map(Some),
            None => (known.latest_plan >= Some(plan)).then_some(None),
        };
        self.0.until(find).await
    }
}

impl Presence<'_> {
    pub fn open_to_hand_offs(&self, rotation: &Arc<Rotation>) {
        self.plans
            .0
            .change(|it| it.tasks.insert(self.task, (rotation.plan, Some(rotation.clone()))));
    }
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        if let Some((_, Some(rotation))) = self.plans.0.change(|it| it.tasks.remove(&self.task)) {
            rotation.is_stopped.change(|it| *it = true);
            rotation.cores.drop_waiting_work();
        }
    }
}
