//! Tells jobs that are slow from jobs that hang.
//!
//! A few scenarios have so much work for a slow node that no scheduler could finish within the usual
//! timeout. Their jobs get extra time, but only while all of these hold:
//!
//! - An epoch has been committed in the last minute.
//! - Some node has been busy for at least half of the time, so the wait is for work.
//! - No work has been repeated in the extra time, or in the minute before it.
//! - The wait is at most twice as long as the slowest node's work should take.

use std::time::Duration;

use crate::{
    JobRecords, NodePlan, promises, trace,
    wait::TIMEOUT,
    world::executor::{busy_times, now},
};

const LONGEST_BETWEEN_COMMITS: Duration = Duration::from_secs(60);
/// Recovery from the faults may repeat work, but only for this long into the wait.
const LATEST_REPEAT: Duration = TIMEOUT.saturating_sub(Duration::from_secs(60));
/// The counts that rise when work is repeated.
const REPEATS: [&str; 3] = [
    "recovered: stages counted again",
    "recovered: lost results made again",
    "recovered: rebuilds begun",
];

/// One wait for the jobs to end.
pub struct Overtime {
    began: Duration,
    busy_at_first: Vec<Duration>,
    deadline: Duration,
    commits: u64,
    last_commit: Duration,
    /// How much work had been repeated at the last poll before [`LATEST_REPEAT`].
    allowed_repeats: u64,
    is_extra_time: bool,
}

impl Overtime {
    /// Begins a wait for the jobs that are now active on these nodes.
    pub fn new(nodes: &[NodePlan]) -> Self {
        let jobs = promises::job_ids().into_iter().filter_map(promises::records);
        let jobs = Vec::from_iter(jobs.filter(JobRecords::is_active));
        let work_left = |node| jobs.iter().map(|job| work_left(job, node, nodes.len())).sum();
        Self {
            began: now(),
            busy_at_first: busy_times(),
            deadline: now() + 2 * nodes.iter().map(work_left).max().unwrap_or(Duration::ZERO),
            commits: 0,
            last_commit: now(),
            allowed_repeats: repeats(),
            is_extra_time: false,
        }
    }

    /// Call it often, so that it knows when epochs were committed and when work was repeated.
    pub fn poll(&mut self) {
        if now() < self.began + LATEST_REPEAT {
            self.allowed_repeats = repeats();
        }
        let commits = trace::count_of("epochs committed");
        if commits != self.commits {
            (self.commits, self.last_commit) = (commits, now());
        }
    }

    /// Returns how much longer the jobs may take before this is asked again, or why they may not.
    pub fn grant(&mut self) -> Result<Duration, &'static str> {
        let at_first = self.busy_at_first.iter().chain(std::iter::repeat(&Duration::ZERO));
        let busiest = busy_times().into_iter().zip(at_first).map(|(busy, then)| busy - *then).max();
        self.is_extra_time = true;
        let next_commit = self.last_commit + LONGEST_BETWEEN_COMMITS;
        if now() >= next_commit {
            Err("no epoch has been committed for a minute")
        } else if 2 * busiest.unwrap_or_default() < now() - self.began {
            Err("every node has been idle for most of the time")
        } else if self.has_repeated_work() {
            Err("work is still being repeated")
        } else if now() >= self.deadline {
            Err("it has taken twice as long as the slowest node's work should")
        } else {
            Ok(self.deadline.min(next_commit) - now())
        }
    }

    /// Whether the jobs have needed extra time although they repeated work in it, or just before it.
    pub fn has_repeated_work(&self) -> bool {
        self.is_extra_time && repeats() > self.allowed_repeats
    }
}

fn repeats() -> u64 {
    REPEATS.into_iter().map(trace::count_of).sum()
}

/// Returns how long `node` should need for its share of the job's remaining laps.
///
/// It may have to run a stage of every lap, because with little memory each slice has one replica.
/// It also has its share of what each lap does only once: reading the class block, returning to the
/// slice in which the lap began, and writing each copy.
fn work_left(records: &JobRecords, node: &NodePlan, nodes: usize) -> Duration {
    let (job, layout) = (&records.job, records.job.needs.footprint.layout());
    let laps = (job.epochs() - records.progress.committed_epoch) * layout.class_blocks();
    let once_in_a_lap = f64::from(2 + job.plan.replicas);
    let pieces_of_work = f64::from(laps) * (1.0 + once_in_a_lap / nodes as f64);
    // Each thread that runs stages needs a workspace.
    let threads = (node.slice_budget / layout.runner_bytes()).clamp(1, node.threads.into());
    // The mean of `random::up_to` is a third of its limit.
    (node.longest_work / 3).mul_f64(pieces_of_work / threads as f64)
}
