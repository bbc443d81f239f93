//! Where an epoch's time goes.

use std::{collections::BTreeMap, time::Duration};

use rotamax_algorithm::Layout;
use rotamax_planner::measured_workload;
use rotamax_wire::{EpochTime, LapTiles, NodeName, Workload};

use super::costs::LapCosts;

/// What an epoch's stages have cost so far.
#[derive(Default)]
pub(super) struct Spent {
    /// Of all threads together.
    arithmetic_seconds: f64,
    tiles: u64,
    /// How many times a class block has been opened and closed.
    lap_stages: u64,
    /// The class blocks that each node's stages have made. All of them leave it, but for the first
    /// copy of a finished block.
    output_bytes: BTreeMap<NodeName, u64>,
}

impl Spent {
    pub fn add_stage(&mut self, node: &NodeName, laps: &[LapTiles], bytes: u64, seconds: f32) {
        self.tiles += laps.iter().map(|lap| u64::from(lap.count)).sum::<u64>();
        self.lap_stages += laps.len() as u64;
        self.arithmetic_seconds += f64::from(seconds);
        *self.output_bytes.entry(node.clone()).or_default() += bytes;
    }

    /// What another epoch would cost, going by this one.
    pub fn workload(&self, layout: &Layout, costs: &LapCosts) -> Workload {
        // Stages that were run again after a fault will not be in the next epoch.
        let laps_run = (self.tiles as f64 / f64::from(layout.shape.example_blocks)).max(1.0);
        let stages_in_a_lap = (self.lap_stages as f64 / laps_run).max(1.0);
        let sent_bytes = self.output_bytes.values().sum::<u64>() as f64;
        let model_bytes =
            sent_bytes / laps_run / stages_in_a_lap * f64::from(layout.class_blocks());
        measured_workload(layout, costs.epoch_seconds(), model_bytes, stages_in_a_lap)
    }
}

#[derive(Default)]
pub(super) struct Stopwatch {
    pub began: Option<Duration>,
    queue_emptied: Option<Duration>,
    last_lap_ended: Option<Duration>,
    /// How much of the epoch had passed by `began`, under earlier leaders.
    earlier: Duration,
}

impl Stopwatch {
    pub fn observe(&mut self, now: Duration, laps_queued: bool, laps_in_flight: bool) {
        if laps_in_flight {
            self.began.get_or_insert(now);
        }
        self.queue_emptied = self.queue_emptied.or(Some(now)).filter(|_| !laps_queued);
        self.last_lap_ended =
            self.last_lap_ended.or(Some(now)).filter(|_| !laps_queued && !laps_in_flight);
    }

    pub fn backdate(&mut self, now: Duration, age: Duration) {
        let timed = now - *self.began.get_or_insert(now);
        self.earlier = self.earlier.max(age.saturating_sub(timed));
    }

    /// The epoch's seconds and their parts. The next epoch begins now.
    pub fn lap(&mut self, now: Duration, spent: &Spent, threads: u32) -> (f64, EpochTime) {
        let since = |then: Option<Duration>| (now - then.unwrap_or(now)).as_secs_f64();
        let seconds = self.earlier.as_secs_f64() + since(self.began);
        let commit_seconds = since(self.last_lap_ended);
        let laps_seconds = (seconds - commit_seconds).max(0.0);
        let arithmetic_seconds =
            (spent.arithmetic_seconds / f64::from(threads.max(1))).min(laps_seconds);
        let idle_seconds = laps_seconds - arithmetic_seconds;
        // Slice replicas go from busy to idle once the queue has run out, so about half of that is
        // idle.
        let tail_seconds = ((since(self.queue_emptied) - commit_seconds) / 2.0).min(idle_seconds);
        let time = EpochTime {
            arithmetic_seconds,
            waiting_seconds: idle_seconds - tail_seconds,
            tail_seconds,
            commit_seconds,
            bytes_per_link: spent.output_bytes.values().copied().max().unwrap_or(0),
        };
        *self = Self { began: Some(now), ..Self::default() };
        (seconds, time)
    }
}
