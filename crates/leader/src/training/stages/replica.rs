//! What one slice replica has been given, whether it has room for more, and when it would finish
//! it.

use rotamax_planner::Throughput;

use super::SliceRun;

/// A running stage is always assumed to have at least this share of its time still to go.
const LEAST_SHARE_LEFT: f64 = 0.1;

/// What one replica can take.
#[derive(Clone, Copy, Debug)]
pub(in crate::training) struct Capacity {
    /// The slices that it has in memory.
    pub run: SliceRun,
    /// How many of its tasks run at once.
    pub threads: u32,
    /// How many tasks it may have been given and not have finished.
    pub window: u32,
    /// Its memory for class blocks. It is at least [`super::StageQueue::least_buffer_bytes`].
    pub buffer_bytes: u64,
}

/// How well a replica is working.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::training) enum Health {
    Working(Throughput),
    /// It has missed its heartbeats. It keeps what it has, and is given nothing more.
    Suspected,
}

/// A stage that a replica has been given and has not finished.
struct GivenStage {
    batch: usize,
    /// The seconds that it takes on a usual thread.
    cost: f64,
    priority: u64,
    /// When it was given, or, if it had to wait for a thread, when it got one.
    began: f64,
}

/// The work that would have to be done again if a replica were lost, in seconds on a usual thread.
#[derive(Clone, Copy, Default)]
pub(super) struct WorkAtRisk {
    /// The total of the stages that it has been told to count.
    pub stage_seconds: f64,
    /// The longest that one of their batches takes from its start to the end of that stage.
    pub longest_lap_seconds: f64,
}

/// The leader's model of one replica's threads, window and buffer. All times are in seconds.
pub(super) struct SliceReplica {
    capacity: Capacity,
    health: Health,
    /// Its stages, in the order in which they get threads. The first `capacity.threads` are
    /// running.
    stages: Vec<GivenStage>,
    /// How many of its tasks are not stages.
    other_tasks: u32,
    /// The buffer in use: the real size of its outputs, and the room set aside for its running
    /// tasks.
    used_bytes: u64,
    work_at_risk: Option<WorkAtRisk>,
}

impl SliceReplica {
    pub fn new(capacity: Capacity) -> Self {
        let health = Health::Working(Throughput::assumed(capacity.threads));
        Self {
            capacity,
            health,
            stages: Vec::new(),
            other_tasks: 0,
            used_bytes: 0,
            work_at_risk: None,
        }
    }

    pub fn capacity(&self) -> Capacity {
        self.capacity
    }

    pub fn set_health(&mut self, health: Health) {
        self.health = health;
    }

    pub fn is_suspected(&self) -> bool {
        self.health == Health::Suspected
    }

    /// The speed of all its threads together.
    pub fn total_speed(&self) -> f64 {
        self.speed() * f64::from(self.capacity.threads)
    }

    fn speed(&self) -> f64 {
        self.throughput().speed
    }

    pub fn throughput(&self) -> Throughput {
        match self.health {
            Health::Working(throughput) => throughput,
            Health::Suspected => Throughput { speed: 0.0, link_bytes_per_second: 0.0 },
        }
    }

    pub fn tasks(&self) -> u32 {
        self.stages.len() as u32 + self.other_tasks
    }

    pub fn has_idle_thread(&self) -> bool {
        self.stages.len() < self.capacity.threads as usize
    }

    #[cfg(test)]
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Whether it can be given another task that needs `bytes` of its buffer. A batch's first stage
    /// `must_leave_half` of the buffer, so that batches in flight can go on.
    pub fn has_capacity(&self, bytes: u64, must_leave_half: bool) -> bool {
        let Capacity { window, buffer_bytes, .. } = self.capacity;
        let limit = if must_leave_half { buffer_bytes / 2 } else { buffer_bytes };
        !self.is_suspected() && self.tasks() < window && self.used_bytes + bytes <= limit
    }

    /// How long from `now` it would take to finish one more stage of this `cost`.
    pub fn seconds_to_finish(&self, cost: f64, now: f64) -> f64 {
        let speed = self.speed();
        if self.has_idle_thread() {
            return cost / speed;
        }
        let (running, waiting) = self.stages.split_at(self.capacity.threads as usize);
        // A stage that is overdue by some time is assumed to need as much time again.
        let left = |stage: &GivenStage| {
            let seconds = stage.cost / speed;
            (stage.began + seconds - now).abs().max(LEAST_SHARE_LEFT * seconds)
        };
        let mut threads = Vec::from_iter(running.iter().map(left));
        let mut give = |cost: f64| {
            let first = threads.iter_mut().min_by(|a, b| a.total_cmp(b)).expect("it has a thread");
            *first += cost / speed;
            *first
        };
        waiting.iter().for_each(|stage| _ = give(stage.cost));
        give(cost)
    }

    /// Adds a stage that takes `bytes` of the buffer. Like the node, it puts the stage ahead of
    /// those with a lower priority that have no thread yet.
    pub fn begin_stage(&mut self, batch: usize, cost: f64, priority: u64, bytes: u64, now: f64) {
        let running = self.stages.len().min(self.capacity.threads as usize);
        let place = running + self.stages[running..].partition_point(|it| it.priority >= priority);
        self.stages.insert(place, GivenStage { batch, cost, priority, began: now });
        self.used_bytes += bytes;
    }

    /// Undoes [`Self::begin_stage`].
    pub fn end_stage(&mut self, batch: usize, bytes: u64, now: f64) {
        let place = self.stages.iter().position(|it| it.batch == batch).expect("it was given");
        self.stages.remove(place);
        self.used_bytes -= bytes;
        let last_running = self.capacity.threads as usize - 1;
        if let Some(next) = self.stages.get_mut(last_running).filter(|_| place <= last_running) {
            next.began = now;
        }
    }

    /// What losing this replica would cost, or `None` if it has counted nothing.
    pub fn work_at_risk(&self) -> Option<WorkAtRisk> {
        self.work_at_risk
    }

    /// Notes that it is counting a stage, which ends `lap_seconds` after the start of its batch.
    pub fn add_work_at_risk(&mut self, stage_seconds: f64, lap_seconds: f64) {
        let work = self.work_at_risk.get_or_insert_default();
        work.stage_seconds += stage_seconds;
        work.longest_lap_seconds = work.longest_lap_seconds.max(lap_seconds);
    }

    pub fn begin_other_task(&mut self, bytes: u64) {
        self.other_tasks += 1;
        self.used_bytes += bytes;
    }

    pub fn end_other_task(&mut self, bytes: u64) {
        self.other_tasks -= 1;
        self.used_bytes -= bytes;
    }

    pub fn keep_output(&mut self, bytes: u64) {
        self.used_bytes += bytes;
    }

    pub fn free_output(&mut self, bytes: u64) {
        self.used_bytes -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_waits_for_the_first_thread_to_come_free() {
        let run = SliceRun { first: 0, count: 1 };
        let mut replica =
            SliceReplica::new(Capacity { run, threads: 2, window: 5, buffer_bytes: 9 });
        replica.set_health(Health::Working(Throughput { speed: 0.5, ..Throughput::assumed(2) }));
        replica.begin_stage(0, 10.0, 0, 1, 0.0);
        assert_eq!(replica.seconds_to_finish(1.0, 0.0), 2.0);
        replica.begin_stage(1, 2.0, 0, 1, 0.0);
        replica.begin_stage(2, 3.0, 0, 1, 0.0);
        assert_eq!(replica.seconds_to_finish(1.0, 1.0), 3.0 + 6.0 + 2.0);
        replica.end_stage(1, 1, 5.0);
        assert_eq!(replica.seconds_to_finish(1.0, 5.0), 6.0 + 2.0);
    }
}
