//! What a process keeps from one of its turns as the leader to the next.

use std::{
    path::PathBuf,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use rotamax_base::Result;
use rotamax_client::Blocking;
use rotamax_wire::{NodeSpec, NodeView};

use crate::{
    PinnedRun,
    bulletin::{Errand, ErrandId, Post},
    decisions::Trouble,
    watchdog::Watchdog,
};

pub(crate) struct Context {
    pub run: PinnedRun,
    pub post: Post,
    pub nodes: usize,
    pub scratch: PathBuf,
    pub started: Instant,
    pub watchdog: Watchdog,
    pub trouble: Mutex<Trouble>,
    /// No earlier round of writing the model is free.
    pub next_round: Mutex<u32>,
}

impl Context {
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn trouble(&self) -> MutexGuard<'_, Trouble> {
        self.trouble.lock().unwrap()
    }

    /// Gives these processes errands, and all others none.
    pub fn hand_out(&self, id: ErrandId, errands: impl IntoIterator<Item = (u64, Errand)>) {
        self.hand_out_each(errands.into_iter().map(|(to, errand)| (to, id, errand)));
    }

    /// Does that for errands that have different ids.
    pub fn hand_out_each(&self, errands: impl IntoIterator<Item = (u64, ErrandId, Errand)>) {
        self.post.post(errands, self.trouble().streak(self.now()));
    }

    pub fn check_leads(&self) -> Result<()> {
        let overtaken = || rotamax_base::Error::unavailable("another node will write the model");
        self.post.0.is_leading().then_some(()).ok_or_else(overtaken)
    }

    /// Ends all errands, and tells everyone whether the run is in trouble.
    pub fn recall(&self) {
        self.hand_out(0, []);
    }

    /// Returns the nodes that are up and stay, but for those on this machine.
    pub fn other_nodes(&self, cluster: &Blocking) -> Result<Vec<NodeView>> {
        let mut nodes = cluster.run(cluster.cluster())?.nodes;
        nodes.retain(|it| it.up && it.drain.is_none() && it.spec.host != self.post.0.spec().host);
        Ok(nodes)
    }

    /// Returns what those nodes say about themselves.
    pub fn other_machines(&self, cluster: &Blocking) -> Result<Vec<NodeSpec>> {
        Ok(self.other_nodes(cluster)?.into_iter().map(|it| it.spec).collect())
    }
}
