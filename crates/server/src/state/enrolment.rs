//! Keeps a process of a run from writing in a state that has been deleted, and may be another run's by now.
//!
//! The process's own key is in the state for as long as that is the same state. It looks for that key before its next
//! write whenever it may have missed something: after a pause, a request that has failed, or an empty log.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use rotamax_base::{Digest, Error, Result};
use rotamax_sources::Location;

use super::{files::Files, keys::Keys};

const TICK: Duration = Duration::from_millis(250);
/// A process that has missed its ticks for this long has been paused.
const PAUSE: Duration = Duration::from_secs(1);

/// A process's membership of a run.
pub(super) struct Enrolment {
    /// A hash of the run's id.
    pub run: Digest,
    pub keys: Keys,
    own_key: Location,
    certainty: Mutex<Certainty>,
}

struct Certainty {
    ticked_at: Instant,
    /// How often there has been reason to doubt, and up to which of those times the key has been seen since.
    doubts: u64,
    settled: u64,
}

impl Enrolment {
    pub fn new(run: Digest, keys: Keys, own_key: Location) -> Self {
        let certainty = Certainty { ticked_at: Instant::now(), doubts: 0, settled: 0 };
        Self { run, keys, own_key, certainty: Mutex::new(certainty) }
    }

    pub async fn keep_ticking(self: Arc<Self>) {
        loop {
            self.tick();
            tokio::time::sleep(TICK).await;
        }
    }

    /// Returns the number of the latest doubt, unless that has been settled.
    fn tick(&self) -> Option<u64> {
        let mut certainty = self.certainty.lock().unwrap();
        certainty.doubts += u64::from(certainty.ticked_at.elapsed() > PAUSE);
        certainty.ticked_at = Instant::now();
        (certainty.doubts > certainty.settled).then_some(certainty.doubts)
    }

    pub fn doubt(&self) {
        self.certainty.lock().unwrap().doubts += 1;
    }

    /// Fails unless the state is still this run's.
    pub async fn check(&self, files: &Files) -> Result<()> {
        let Some(doubt) = self.tick() else { return Ok(()) };
        if files.read(self.own_key.clone()).await?.is_none() {
            return Err(Error::not_found("the run's state has been deleted"));
        }
        let mut certainty = self.certainty.lock().unwrap();
        certainty.settled = certainty.settled.max(doubt);
        Ok(())
    }
}
