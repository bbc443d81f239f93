//! Has a node check that no link leads a new job's answers into a folder that another job reads.
//!
//! The leader has compared the names at submission, but only a node can follow links. Another job's file
//! system may hang, and must not hold this job up, so a node is waited for only briefly.

use std::time::Duration;

use rotamax_base::Result;
use rotamax_wire::CheckOutside;

use crate::{
    cluster::Cluster,
    ingest::steps::{Slot, StepScheduler},
};

/// One step looks at this many paths.
const PATHS_AT_ONCE: usize = 256;
/// The check is given up once this many steps have failed or run out of time.
const MOST_FAILURES: u32 = 2;

/// The paths that are still to be checked.
#[derive(Default)]
pub(super) struct OtherInputs {
    /// It is `None` until the queue has given them.
    pub paths: Option<Vec<String>>,
    slot: Slot<CheckOutside>,
    deadline: Duration,
    failures: u32,
}

impl OtherInputs {
    /// Returns whether the check is over, and fails if `out` is inside one of the paths.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        out: &str,
    ) -> Result<bool> {
        let Some(paths) = &mut self.paths else { return Ok(false) };
        match steps.collect_aside(cluster, &mut self.slot) {
            Some(Ok(())) => paths.truncate(paths.len().saturating_sub(PATHS_AT_ONCE)),
            Some(Err(it)) if it.error.kind.blames_input() => return Err(it.error),
            None if self.slot.is_idle() || cluster.now < self.deadline => {}
            _ => {
                self.slot.cancel();
                self.failures += 1;
            }
        }
        let next = paths.rchunks(PATHS_AT_ONCE).next().filter(|_| self.failures < MOST_FAILURES);
        let Some(inputs) = next else { return Ok(true) };
        if let Some(on) = self.slot.is_idle().then(|| steps.pick_any(cluster, 0)).flatten() {
            self.deadline = cluster.now + cluster.timeouts.failure_timeout;
            let step = CheckOutside { out: out.to_owned(), inputs: inputs.to_vec() };
            steps.start(cluster, &mut self.slot, on, step);
        }
        Ok(false)
    }
}
