//! Runs many seeds on many threads, and adds up their results.

use std::{collections::BTreeMap, fmt, ops::Range, sync::Mutex, thread, time::Duration};

use crate::{Counts, Run};

/// The totals of many runs. `Display` prints them as a table.
#[derive(Debug, Default)]
pub struct Sweep {
    /// How many seeds were run.
    pub seeds: u64,
    /// The simulated time of all the runs together.
    pub simulated: Duration,
    /// The sums of the runs' counts.
    pub counts: Counts,
    /// The violation of each seed that had one.
    pub violations: BTreeMap<u64, String>,
}

/// Calls `run` for each seed, on several threads. Stops early once `most_violations` have been
/// found.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    most_violations: usize,
    run: impl Fn(u64) -> Run + Sync,
) -> Sweep {
    let (seeds, total) = (Mutex::new(seeds), Mutex::new(Sweep::default()));
    let next_seed = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next_seed() {
            let run = run(seed);
            let mut total = total.lock().unwrap();
            total.add(seed, run);
            if total.violations.len() >= most_violations {
                return;
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    total.into_inner().unwrap()
}

impl Sweep {
    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.simulated += run.simulated;
        for (what, count) in run.counts {
            *self.counts.entry(what).or_default() += count;
        }
        self.violations.extend(run.violation.map(|violation| (seed, violation)));
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>10}  {what}"))?;
        self.violations.iter().try_for_each(|(seed, what)| writeln!(f, "seed {seed}: {what}"))?;
        let (seeds, hours) = (self.seeds, self.simulated.as_secs_f64() / 3600.0);
        write!(f, "{seeds} seeds, {hours:.2} simulated hours, {} violations", self.violations.len())
    }
}
