//! How long an epoch takes on a given placement. The constants are measured in journal/stages.md.
//!
//! Every class block passes through every slice, so each slice's replicas share one whole model's
//! worth of transfers, and the slice's share of the arithmetic. An epoch lasts as long as the slowest
//! slice needs for that, or as long as the longest lap does alone, and then the mass is merged.

use std::{collections::BTreeSet, ops::Range};

use rotamax_algorithm::Layout;
use rotamax_wire::{BlockRun, Workload};

use crate::{Candidate, Problem};

/// Light laps are put in batches, of which there are about this many for each thread.
const BATCHES_PER_THREAD: f64 = 8.0;
/// The last batches of an epoch are smaller, so that the threads finish together. They shrink by at most
/// this factor, and only while a stage still takes as long as this.
const MOST_SHRINKING: f64 = 3.0;
const LEAST_STAGE_SECONDS: f64 = 3e-3;

/// What it costs a core to encrypt, check and copy a byte, in and then out, on a virtual machine.
const CORE_SECONDS_PER_TRANSFERRED_BYTE: f64 = 4e-9;
/// What it costs to open a class block and close it again, for each of its bytes.
const CORE_SECONDS_PER_OPENED_BYTE: f64 = 2.5e-9;
/// Deciding whether to score one row against one class block.
const CORE_SECONDS_PER_SCREENING: f64 = 0.3e-9;
/// Fetching a row that is to be scored against a class block.
const CORE_SECONDS_PER_SCORED_ROW: f64 = 140e-9;
/// Scoring one of its non-zeros, and learning from it if need be.
const CORE_SECONDS_PER_SCORED_NONZERO: f64 = 9e-9;
/// The harder the classes are to tell apart, the more blocks a row is scored against. Real data has
/// taken from the first to the second of these multiples of the estimate. See journal/admission.md.
const SCREENED_WORK_RANGE: [f64; 2] = [0.4, 3.0];
/// The same where every row is scored, so that few are learnt from.
const CORE_SECONDS_PER_EXACT_NONZERO: f64 = 5e-9;
/// The messages and wake-ups of one stage on its slice replica.
const REPLICA_SECONDS_PER_STAGE: f64 = 200e-6;
/// A slow node's work spreads over this many runs of slices, divided by the share of all work that
/// goes on hops. See journal/overlapping-slices.md.
const RUNS_THAT_SHARE_WORK: f64 = 0.3;
/// The chance that a node is several times slower than the rest in some epoch. See journal/rotation.md.
const CHANCE_OF_A_SLOW_NODE: f64 = 0.03;
/// From the end of one stage to the start of the next, besides the transfer itself.
const HOP_SECONDS: f64 = 2e-3;
/// Saving the last objects of an epoch, and opening the next epoch.
const BARRIER_SECONDS: f64 = 0.045;
/// A further part, for which the slowest replica is waited for.
const BARRIER_SECONDS_ON_A_REPLICA: f64 = 0.005;
/// In a merge, each replica of a slice calls each other replica twice.
const BARRIER_SECONDS_PER_REPLICA: f64 = 2e-3;
/// Getting the schedule to a new replica, and its first example block.
const LOAD_SETUP_SECONDS: f64 = 0.1;
/// Reading, checking and indexing one byte of a slice.
const CORE_SECONDS_PER_LOADED_BYTE: f64 = 8e-9;
/// An example block is stored and sent in about this share of its size.
const PACKED_SHARE: f64 = 0.6;
/// Merging a row's mass, saving its normalizer, and preparing that for the next epoch.
const CORE_SECONDS_PER_MERGED_ROW: f64 = 80e-9;
/// What a replica sends for one row's mass, and for its true class's score if it has that.
const PACKED_MASS_BYTES: f64 = 2.5;
const TRUE_SCORE_BYTES: f64 = 4.0;
/// A class block with `n` non-zeros in its own rows usually has about `FACTOR · n^POWER` bytes.
const BLOCK_BYTES_FACTOR: f64 = 660.0;
const BLOCK_BYTES_POWER: f64 = 0.45;
/// With every row scored, it usually has about `FACTOR · √(n · features)` bytes.
const EXACT_BLOCK_BYTES_FACTOR: f64 = 12.0;

/// A guess from the shape of the data, for use until an epoch has been measured.
pub fn estimated_workload(layout: &Layout) -> Workload {
    let (rows, nonzeros) = (layout.shape.rows as f64, layout.shape.nonzeros as f64);
    let blocks = f64::from(layout.class_blocks());
    let bound = layout.max_model_bytes() as f64;
    if !layout.screened {
        let core_seconds = blocks * (nonzeros + rows) * CORE_SECONDS_PER_EXACT_NONZERO;
        let features = f64::from(layout.shape.features);
        let block_bytes = EXACT_BLOCK_BYTES_FACTOR * (nonzeros / blocks * features).sqrt();
        return Workload { core_seconds, model_bytes: (blocks * block_bytes).min(bound / 2.0) };
    }
    let scoring = rows * CORE_SECONDS_PER_SCORED_ROW + nonzeros * CORE_SECONDS_PER_SCORED_NONZERO;
    let core_seconds = rows * blocks * CORE_SECONDS_PER_SCREENING + scored_blocks(blocks) * scoring;
    let block_bytes = BLOCK_BYTES_FACTOR * (nonzeros / blocks).powf(BLOCK_BYTES_POWER);
    Workload { core_seconds, model_bytes: bound.min(blocks * block_bytes) }
}

/// The least and the most work that a screened job may really have, if `workload` is its estimate.
pub fn plausible_workloads(workload: Workload) -> [Workload; 2] {
    SCREENED_WORK_RANGE
        .map(|factor| Workload { core_seconds: factor * workload.core_seconds, ..workload })
}

/// The work of a job with the layout `to`, if a job on similar data with the layout `from` had `workload`.
#[must_use]
pub fn rescaled_workload(workload: Workload, from: &Layout, to: &Layout) -> Workload {
    let growth_of_bound = to.max_model_bytes() as f64 / from.max_model_bytes().max(1) as f64;
    let (from, to) = (estimated_workload(from), estimated_workload(to));
    // The estimate is of the sparse weights, of which a job of vectors alone has none.
    let growth = Some(to.model_bytes / from.model_bytes).filter(|it| it.is_finite());
    Workload {
        core_seconds: workload.core_seconds * to.core_seconds / from.core_seconds,
        model_bytes: workload.model_bytes * growth.unwrap_or(growth_of_bound),
    }
}

/// From the time of an epoch's stages, which includes opening and closing their class blocks.
pub fn measured_workload(
    layout: &Layout,
    stage_seconds: f64,
    model_bytes: f64,
    stages_in_a_lap: f64,
) -> Workload {
    let opening = model_bytes * stages_in_a_lap * seconds_per_opened_byte(layout);
    Workload { core_seconds: (stage_seconds - opening).max(stage_seconds / 2.0), model_bytes }
}

/// What opening, closing and passing on the whole model once costs a usual thread.
fn hop_seconds_workload(workload: Workload, layout: &Layout) -> f64 {
    workload.model_bytes * (seconds_per_opened_byte(layout) + CORE_SECONDS_PER_TRANSFERRED_BYTE)
}

/// What a stage costs a usual thread besides its tiles, if its class blocks have this size.
pub fn hop_core_seconds(bytes: u64) -> f64 {
    bytes as f64 * (CORE_SECONDS_PER_OPENED_BYTE + CORE_SECONDS_PER_TRANSFERRED_BYTE)
        + REPLICA_SECONDS_PER_STAGE
}

/// A class block's share of the arithmetic, in units of which an epoch has some for each row.
pub fn lap_cost(layout: &Layout, class_block: u32) -> u64 {
    // Screening costs the same for every block. The rows that it scores grow with its own.
    let mean_rows = layout.shape.rows.div_ceil(layout.class_blocks().into());
    if layout.screened {
        mean_rows.div_ceil(2) + layout.block(class_block).own_rows
    } else {
        mean_rows
    }
}

/// The most work for a batch of several laps, in an epoch of `all_seconds` of which `queued_seconds` have yet
/// to be begun. The replicas have this many `threads` in all, and a lap has this many `stages`.
pub fn batch_seconds(all_seconds: f64, queued_seconds: f64, threads: f64, stages: f64) -> f64 {
    let share = |seconds: f64| seconds / (BATCHES_PER_THREAD * threads.max(1.0));
    let least = (stages * LEAST_STAGE_SECONDS).max(share(all_seconds) / MOST_SHRINKING);
    share(queued_seconds).max(least).min(share(all_seconds))
}

/// The rows of a dense block are long, so it has far fewer of them to each byte.
fn seconds_per_opened_byte(layout: &Layout) -> f64 {
    CORE_SECONDS_PER_OPENED_BYTE / if layout.exact { 4.0 } else { 1.0 }
}

/// How many class blocks a row is usually scored against.
fn scored_blocks(class_blocks: f64) -> f64 {
    (2.5 + class_blocks / 400.0).min(class_blocks)
}

/// A slice, and each node that holds it, with that node's whole run.
pub(crate) type HeldSlice<'a> = (Range<u32>, Vec<(&'a Candidate, BlockRun)>);

impl Problem<'_> {
    /// The predicted seconds of one epoch. Every replica must have room for its run.
    pub(crate) fn epoch_seconds(&self, slices: &[HeldSlice]) -> f64 {
        let layout = self.footprint.layout();
        let (rows, all) = (layout.shape.rows as f64, f64::from(layout.shape.example_blocks));
        let replicas = || {
            slices
                .iter()
                .flat_map(|(blocks, all)| all.iter().filter(|it| it.1.first() == blocks.start))
        };
        let threads: f64 = replicas().map(|(node, _)| f64::from(node.threads)).sum();
        let run_share = |run: BlockRun| f64::from(run.count()) / all;
        let stages = replicas().count() as f64 / replicas().map(|it| run_share(it.1)).sum::<f64>();
        let stage_seconds =
            self.workload.core_seconds + stages * hop_seconds_workload(self.workload, layout);
        let batches = (BATCHES_PER_THREAD * threads).min(self.laps as f64);
        let starts = BTreeSet::from_iter(
            replicas().filter_map(|(node, run)| Some((node.machine?, run.first()))),
        );
        let leaves = |(node, run): &&(&Candidate, BlockRun)| {
            node.machine.is_none_or(|it| !starts.contains(&(it, run.end())))
        };
        let remote_share = replicas().filter(leaves).count() as f64 / replicas().count() as f64;
        let cost =
            |node, run, share| self.replica_seconds((node, run), share, batches, remote_share);

        let (mut slowest, mut lap_seconds, mut barrier) = (0.0, 0.0, 0.0);
        // For each slice, its share of the data, and the share that its replicas can do in a second
        // if they divide their time evenly over their runs.
        let mut throughputs = Vec::new();
        for (blocks, replicas) in slices {
            let (share, count) = (blocks.len() as f64 / all, replicas.len() as f64);
            let (mut per_second, mut throughput, mut speed, mut least_link) =
                (0.0, 0.0, 0.0, f64::INFINITY);
            let mut quickest = f64::INFINITY;
            for &(node, run) in replicas {
                let share_of_run = share / run_share(run);
                per_second += 1.0 / cost(node, run, share).busy;
                let whole_run = cost(node, run, run_share(run));
                throughput += share / whole_run.busy;
                quickest = quickest.min(whole_run.alone * share_of_run);
                speed += node.speed() * share_of_run;
                least_link = least_link.min(node.throughput.link_bytes_per_second * share_of_run);
            }
            slowest = f64::max(slowest, 1.0 / per_second);
            throughputs.push((share, throughput));
            lap_seconds += quickest;

            let partial_sum_bytes = PACKED_MASS_BYTES + TRUE_SCORE_BYTES / count;
            let (normalizer_bytes, others) = (if layout.screened { 2.0 } else { 8.0 }, count - 1.0);
            let row_bytes = partial_sum_bytes * others
                + normalizer_bytes * (others + f64::from(self.disk_replicas - 1));
            let row_seconds = row_bytes / count / least_link + CORE_SECONDS_PER_MERGED_ROW / speed;
            barrier = f64::max(
                barrier,
                rows * share * row_seconds + others * BARRIER_SECONDS_PER_REPLICA,
            );
        }
        // Neighbours even out their work, but each one that passes some on needs more stages.
        let hop_share = stages * hop_seconds_workload(self.workload, layout) / stage_seconds;
        let reach = RUNS_THAT_SHARE_WORK / hop_share * slices.len() as f64 / stages;
        let length = (reach as usize).clamp(1, slices.len());
        let mut window =
            throughputs[..length].iter().fold((0.0, 0.0), |a, b| (a.0 + b.0, a.1 + b.1));
        for (leaves, joins) in throughputs.iter().zip(throughputs.iter().cycle().skip(length)) {
            slowest = slowest.max(window.0 / window.1);
            window = (window.0 + joins.0 - leaves.0, window.1 + joins.1 - leaves.1);
        }
        // Some node is likely to be slow, and the other replicas of its slices then share most of its hops and tiles.
        let nodes = replicas().count() as f64;
        let chance = 1.0 - (1.0 - CHANCE_OF_A_SLOW_NODE).powf(nodes);
        slowest *= 1.0 + chance * (stages - 1.0) / nodes * (3.0 * hop_share).clamp(0.5, 1.0);
        let usual_lap = lap_seconds / batches + stages * HOP_SECONDS;
        let longest_lap = lap_seconds * self.longest_lap_share + stages * HOP_SECONDS;
        // Replicas are partly idle while the first laps set out and the last ones come in.
        // That is no loss if each lap has a thread to itself, and then more threads gain nothing.
        let share_alone = (threads / batches).min(1.0) * (1.0 - stages / threads);
        let laps = (slowest + usual_lap * (1.0 - share_alone)).max(longest_lap);
        let least_speed =
            replicas().map(|(node, _)| node.throughput.speed).fold(f64::INFINITY, f64::min);
        laps + barrier + BARRIER_SECONDS + BARRIER_SECONDS_ON_A_REPLICA / least_speed
    }

    /// A stage opens, closes and passes on its class blocks, however short it is. For the whole
    /// model that takes as long as the tiles of this many bytes of data.
    pub(crate) fn hop_cost_in_bytes(&self) -> f64 {
        let hop_seconds = hop_seconds_workload(self.workload, self.footprint.layout());
        self.footprint.all_slices_bytes() as f64 * hop_seconds
            / self.workload.core_seconds.max(1e-9)
    }

    /// How long a node that holds `run` would take to run every lap on this `share` of the data. `remote_share` of all
    /// hops go to another machine. The others take no link, and half the processor time.
    fn replica_seconds(
        &self,
        (node, run): (&Candidate, BlockRun),
        share: f64,
        batches: f64,
        remote_share: f64,
    ) -> Seconds {
        let (footprint, Workload { core_seconds, model_bytes }) = (self.footprint, self.workload);
        let hops = if share < 1.0 { 1.0 } else { 0.0 };
        // Laps that start here also read their blocks, and end by saving them.
        let link_bytes =
            model_bytes * (hops * remote_share + share * f64::from(self.disk_replicas - 1));
        let work = core_seconds * share
            + model_bytes * (1.0 + hops * share) * seconds_per_opened_byte(footprint.layout())
            + (link_bytes + model_bytes * hops * (1.0 - remote_share) / 2.0)
                * CORE_SECONDS_PER_TRANSFERRED_BYTE
            + batches * REPLICA_SECONDS_PER_STAGE;
        let (work, link) =
            (work / node.throughput.speed, link_bytes / node.throughput.link_bytes_per_second);
        let slice_budget = footprint.slice_budget(run, node.memory_bytes, node.threads);
        let slice_budget = slice_budget.expect("the replica has room");
        // A stage has a place in the window and the buffer while its input arrives and while it runs.
        let buffered = slice_budget.buffer_bytes as f64 / footprint.usual_block_bytes() as f64;
        let at_once = f64::from(slice_budget.window).min(buffered / 2.0);
        let busy = (work / f64::from(slice_budget.threads)).max(link).max((work + link) / at_once);
        Seconds { busy, alone: work + link }
    }

    /// The predicted seconds that are lost while replicas fetch the example blocks that they lack.
    pub(crate) fn load_seconds(&self, slices: &[HeldSlice]) -> f64 {
        let shape = self.footprint.layout().shape;
        let block_bytes = shape.data_bytes() as f64 / f64::from(shape.example_blocks);
        let seconds = |&(node, run): &(&Candidate, BlockRun)| {
            let missing = run.count() - node.blocks_held(run);
            let indexing = CORE_SECONDS_PER_LOADED_BYTE / node.speed();
            let bytes = f64::from(missing) * block_bytes;
            let setup = if missing > 0 { LOAD_SETUP_SECONDS } else { 0.0 };
            // Fetching and indexing overlap only in part, because both wait for other nodes' disks.
            let remote = missing.min(run.count() - node.stored.map_or(0, |it| it.overlap(run)));
            let remote_share = f64::from(remote) / f64::from(missing.max(1));
            let fetching = PACKED_SHARE * remote_share / node.throughput.link_bytes_per_second;
            setup + bytes * (indexing.max(fetching) + indexing.min(fetching) / 2.0)
        };
        // A slice can begin once its first replica is ready, and runs slowly until the last is.
        let delay = |(_, replicas): &HeldSlice| {
            let are_all_slow = replicas.iter().all(|it| it.0.straggler);
            let awaited = replicas.iter().filter(|it| are_all_slow || !it.0.straggler);
            awaited.clone().map(seconds).sum::<f64>() / awaited.count() as f64
        };
        slices.iter().map(delay).fold(0.0, f64::max)
    }
}

/// How long some stages take on one node.
struct Seconds {
    /// With as many at once as it can run.
    busy: f64,
    /// One after another.
    alone: f64,
}
