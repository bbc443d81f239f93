//! Adds up what a step spends its time on, for the log.

use std::{fmt, sync::Mutex, time::Duration};

use rotamax_runtime::Runtime;

/// What a step can be doing. Two of its parts may be doing so at once, and both then count.
#[derive(Clone, Copy, Debug)]
pub(super) enum Activity {
    /// Reading whole objects.
    Fetching,
    /// Reading its sections of an exchange's sources.
    Gathering,
    /// This includes the wait for a core.
    Computing,
    Saving,
}

/// The time and the bytes of each [`Activity`].
#[derive(Default)]
pub(super) struct TimeSpent(Mutex<[(Duration, u64); 4]>);

impl TimeSpent {
    /// Awaits `work`, and counts its time.
    pub async fn on<T>(
        &self,
        activity: Activity,
        runtime: &dyn Runtime,
        work: impl Future<Output = T>,
    ) -> T {
        let began = runtime.now();
        let output = work.await;
        self.0.lock().unwrap()[activity as usize].0 += runtime.now() - began;
        output
    }

    pub fn add_bytes(&self, activity: Activity, bytes: u64) {
        self.0.lock().unwrap()[activity as usize].1 += bytes;
    }
}

impl fmt::Display for TimeSpent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [fetching, gathering, computing, saving] = *self.0.lock().unwrap();
        for (name, (time, bytes)) in
            [("fetched", fetching), ("gathered", gathering), ("saved", saving)]
        {
            write!(f, "{name} {bytes} bytes in {:.3} s, ", time.as_secs_f64())?;
        }
        write!(f, "computed for {:.3} s", computing.0.as_secs_f64())
    }
}
