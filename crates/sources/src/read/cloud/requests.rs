//! Counts this process's requests to buckets, for its metrics.

use std::{sync::Mutex, time::Duration};

use serde::{Deserialize, Serialize};

/// A store that keeps up begins its answers well within this, even from another continent.
const LATE_SECONDS: f64 = 1.0;

static TOTALS: Mutex<BucketRequests> =
    Mutex::new(BucketRequests { count: 0, failures: 0, seconds: 0.0 });

/// Running totals of a process's requests to buckets. Each attempt counts as a request.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BucketRequests {
    /// How many have ended.
    pub count: u64,
    /// How many of those got no answer, were throttled, or met an error of the store's own.
    pub failures: u64,
    /// The time from sending them until their answers began.
    pub seconds: f64,
}

impl BucketRequests {
    /// The totals since this process started.
    pub fn so_far() -> Self {
        *TOTALS.lock().expect("no thread panicked")
    }

    /// Whether any request since the `earlier` totals has failed, or their answers have begun late on average.
    pub fn were_slow_since(self, earlier: Self) -> bool {
        self.failures > earlier.failures
            || self.seconds - earlier.seconds > LATE_SECONDS * (self.count - earlier.count) as f64
    }

    /// Counts a request that was answered with this HTTP `status`, if at all.
    pub(super) fn note(status: Option<u16>, wait: Duration) {
        let mut totals = TOTALS.lock().expect("no thread panicked");
        totals.count += 1;
        totals.failures += u64::from(matches!(status, None | Some(429 | 500..)));
        totals.seconds += wait.as_secs_f64();
    }
}
