//! Tells jobs that are slow from jobs that hang.
//!
//! A few scenarios have so much work for a slow node that no scheduler could finish within the usual
//! timeout. Their jobs get extra time, but only while all of these hold:
//!
//! - An epoch has been committed in the last minute. If laps are split, the time that this adds to
//!   one epoch of the slowest node is added to the minute.
//! - A class block, or a part of one, has been accepted in the last minute, however laps are split.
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
    longest_between_commits: Duration,
    commits: u64,
    last_commit: Duration,
    /// How many results had been accepted at the last poll, and when that number was new.
    results: (u64, Duration),
    /// How much work had been repeated at the last poll before [`LATEST_REPEAT`].
    allowed_repeats: u64,
    is_extra_time: bool,
}

impl Overtime {
    /// Begins a wait for the jobs that are now active on these nodes.
    pub fn new(nodes: &[NodePlan]) -> Self {
        let jobs = promises::job_ids().into_iter().filter_map(promises::records);
        let jobs = Vec::from_iter(jobs.filter(JobRecords::is_active));
        let work = |job, node| EpochWork::estimate(job, node, nodes.len());
        let work_left = |node| {
            let epochs_left = |job: &JobRecords| job.job.epochs() - job.progress.committed_epoch;
            jobs.iter().map(|job| work(job, node).total() * epochs_left(job)).sum()
        };
        let for_splitting =
            nodes.iter().flat_map(|node| jobs.iter().map(move |job| work(job, node).splitting));
        Self {
            began: now(),
            busy_at_first: busy_times(),
            deadline: now() + 2 * nodes.iter().map(work_left).max().unwrap_or(Duration::ZERO),
            longest_between_commits: LONGEST_BETWEEN_COMMITS
                + for_splitting.max().unwrap_or_default(),
            commits: 0,
            last_commit: now(),
            results: (0, now()),
            allowed_repeats: repeats(),
            is_extra_time: false,
        }
    }

    /// Call it often, so that it knows when epochs were committed and when work was repeated.
    pub fn poll(&mut self) {
        if now() < self.began + LATEST_REPEAT {
            self.allowed_repeats = repeats();
        }
        let results = trace::count_of("results accepted");
        if results != self.results.0 {
            self.results = (results, now());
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
        let next_commit = self.last_commit + self.longest_between_commits;
        let next_result = self.results.1 + LONGEST_BETWEEN_COMMITS;
        if now() >= next_commit {
            Err("no epoch has been committed for a minute")
        } else if now() >= next_result {
            Err("no result has been accepted for a minute")
        } else if 2 * busiest.unwrap_or_default() < now() - self.began {
            Err("every node has been idle for most of the time")
        } else if self.has_repeated_work() {
            Err("work is still being repeated")
        } else if now() >= self.deadline {
            Err("it has taken twice as long as the slowest node's work should")
        } else {
            Ok(self.deadline.min(next_commit).min(next_result) - now())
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

/// How long one node should need for its share of one epoch of a job.
struct EpochWork {
    /// The time that it would need if no lap were split.
    laps: Duration,
    /// The further time for running the other parts of the split laps, and for combining them.
    splitting: Duration,
}

impl EpochWork {
    /// The node may have to run a stage of every lap and every part, because with little memory each
    /// slice has one replica. It also has its share of what each does only once: reading the class
    /// block, returning to the slice in which it began, and writing each copy.
    ///
    /// It may also be the only node with the memory to combine parts, for one lap at a time. That
    /// takes a piece of work to begin, one for each part, and one to finish.
    fn estimate(records: &JobRecords, node: &NodePlan, nodes: usize) -> Self {
        let (job, layout) = (&records.job, records.job.needs.footprint.layout());
        let once_in_a_lap = f64::from(2 + job.plan.replicas);
        // Each thread that runs stages needs a workspace.
        let threads = (node.slice_budget / layout.runner_bytes()).clamp(1, node.threads.into());
        let pieces_in_a_lap = (1.0 + once_in_a_lap / nodes as f64) / threads as f64;
        let parts = job.split_laps.iter().map(|&parts| f64::from(parts));
        let pieces_for_splitting = parts.map(|n| (n - 1.0) * pieces_in_a_lap + n + 2.0);
        // The mean of `random::up_to` is a third of its limit.
        let piece = node.longest_work / 3;
        Self {
            laps: piece.mul_f64(f64::from(layout.class_blocks()) * pieces_in_a_lap),
            splitting: piece.mul_f64(pieces_for_splitting.fold(0.0, |sum, pieces| sum + pieces)),
        }
    }

    fn total(&self) -> Duration {
        self.laps + self.splitting
    }
}
