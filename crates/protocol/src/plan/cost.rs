//! How long an epoch takes on a given placement. The constants are measured in journal/stages.md.
//!
//! Every class block passes through every slice, so each slice's holders share one whole model's
//! worth of transfers, and the slice's share of the arithmetic. An epoch lasts as long as the slowest
//! slice needs for that, or as long as the longest lap does alone, and then the mass is merged.

use rotamax_algorithm::Layout;
use serde::{Deserialize, Serialize};

use super::{Candidate, Problem, SlicePlan};

/// Light laps are put in groups, until there are at most about this many groups for each thread.
const GROUPS_PER_THREAD: u64 = 12;
/// So few groups are no load on the leader, so nothing is gained by having fewer.
const CHEAP_GROUPS: u64 = 256;

/// What it costs a core to encrypt, check and copy a byte, in and then out, on a virtual machine.
const CORE_SECONDS_PER_TRANSFERRED_BYTE: f64 = 2.5e-9;
/// What it costs to open a class block and close it again, for each of its bytes.
const CORE_SECONDS_PER_OPENED_BYTE: f64 = 2.5e-9;
/// Deciding whether to score one row against one class block.
const CORE_SECONDS_PER_SCREENING: f64 = 0.5e-9;
/// Fetching a row that is to be scored against a class block.
const CORE_SECONDS_PER_SCORED_ROW: f64 = 200e-9;
/// Scoring one of its non-zeros, and learning from it if need be.
const CORE_SECONDS_PER_SCORED_NONZERO: f64 = 12e-9;
/// The harder the classes are to tell apart, the more blocks a row is scored against. Real data has
/// taken from the first to the second of these multiples of the estimate. See journal/admission.md.
const SCREENED_WORK_RANGE: [f64; 2] = [0.5, 3.0];
/// The same where every row is scored, so that few are learnt from.
const CORE_SECONDS_PER_EXACT_NONZERO: f64 = 5e-9;
/// The messages and wake-ups of one stage, on its holder and on the leader.
const HOLDER_SECONDS_PER_STAGE: f64 = 200e-6;
const LEADER_SECONDS_PER_STAGE: f64 = 40e-6;
/// From the end of one stage to the start of the next, besides the transfer itself.
const HOP_SECONDS: f64 = 1e-3;
/// Saving the last objects of an epoch, and opening the next epoch.
const BARRIER_SECONDS: f64 = 0.05;
/// In a merge, each holder of a slice calls each other holder twice.
const BARRIER_SECONDS_PER_HOLDER: f64 = 2e-3;
/// Getting the schedule to a new holder, and its first example block.
const LOAD_SETUP_SECONDS: f64 = 0.1;
/// Reading, checking and indexing one byte of a slice.
const CORE_SECONDS_PER_LOADED_BYTE: f64 = 12e-9;
/// Merging a row's mass, saving its normalizer, and preparing that for the next epoch.
const CORE_SECONDS_PER_MERGED_ROW: f64 = 50e-9;
/// What a holder sends for one row's mass, and for its true class's score if it has that.
const PACKED_MASS_BYTES: f64 = 2.5;
const TRUE_SCORE_BYTES: f64 = 4.0;
/// A class block with `n` non-zeros in its own rows usually has about `FACTOR · n^POWER` bytes.
const BLOCK_BYTES_FACTOR: f64 = 2900.0;
const BLOCK_BYTES_POWER: f64 = 0.3;
/// With every row scored, it usually has about `FACTOR · √(n · features)` bytes.
const EXACT_BLOCK_BYTES_FACTOR: f64 = 12.0;

/// How fast a node is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    /// The speed of one thread, where a usual one has 1.
    pub speed: f64,
    /// In each direction.
    pub link_bytes_per_second: f64,
}

impl Pace {
    /// Assumed until a node has been measured: usual threads, and 625 Mbit/s for each.
    pub fn assumed(threads: u32) -> Self {
        Self { speed: 1.0, link_bytes_per_second: 78e6 * f64::from(threads) }
    }
}

/// What one epoch of a job has to do, wherever it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// The time in tiles, on usual threads.
    pub core_seconds: f64,
    /// All the class blocks together, as they are between two stages.
    pub model_bytes: f64,
}

impl Workload {
    /// A guess from the shape of the data, for use until an epoch has been measured.
    pub fn estimated(layout: &Layout) -> Self {
        let (rows, nonzeros) = (layout.shape.rows as f64, layout.shape.nonzeros as f64);
        let blocks = f64::from(layout.class_blocks());
        let bound = layout.max_model_bytes() as f64;
        if !layout.screened {
            let core_seconds = blocks * (nonzeros + rows) * CORE_SECONDS_PER_EXACT_NONZERO;
            let features = f64::from(layout.shape.features);
            let block_bytes = EXACT_BLOCK_BYTES_FACTOR * (nonzeros / blocks * features).sqrt();
            return Self { core_seconds, model_bytes: (blocks * block_bytes).min(bound / 2.0) };
        }
        let scoring =
            rows * CORE_SECONDS_PER_SCORED_ROW + nonzeros * CORE_SECONDS_PER_SCORED_NONZERO;
        let core_seconds =
            rows * blocks * CORE_SECONDS_PER_SCREENING + scored_blocks(blocks) * scoring;
        let block_bytes = BLOCK_BYTES_FACTOR * (nonzeros / blocks).powf(BLOCK_BYTES_POWER);
        Self { core_seconds, model_bytes: bound.min(blocks * block_bytes) }
    }

    /// The least and the most work that a screened job may really have, if this is its estimate.
    pub fn plausible_range(self) -> [Self; 2] {
        SCREENED_WORK_RANGE.map(|factor| Self { core_seconds: factor * self.core_seconds, ..self })
    }

    /// The work of a job with the layout `to`, if a job on similar data with the layout `from` had this.
    #[must_use]
    pub fn rescaled(self, from: &Layout, to: &Layout) -> Self {
        let (from, to) = (Self::estimated(from), Self::estimated(to));
        Self {
            core_seconds: self.core_seconds * to.core_seconds / from.core_seconds,
            model_bytes: self.model_bytes * to.model_bytes / from.model_bytes,
        }
    }

    /// From the time of an epoch's stages, which includes opening and closing their class blocks.
    pub(crate) fn measured(
        layout: &Layout,
        stage_seconds: f64,
        model_bytes: f64,
        stages_in_a_lap: usize,
    ) -> Self {
        let opening = model_bytes * stages_in_a_lap as f64 * seconds_per_opened_byte(layout);
        Self { core_seconds: (stage_seconds - opening).max(stage_seconds / 2.0), model_bytes }
    }

    /// A class block's share of the arithmetic, in units of which an epoch has some for each row.
    pub(crate) fn lap_cost(layout: &Layout, class_block: u32) -> u64 {
        // Screening costs the same for every block, and a block scores about as many other rows as
        // the mean block does. Only its own rows differ.
        let mean_rows = layout.shape.rows.div_ceil(layout.class_blocks().into());
        if layout.screened { mean_rows + layout.block(class_block).own_rows } else { mean_rows }
    }
}

/// How many groups an epoch's laps should form, if its stages take `stage_seconds` in all.
///
/// With `g` groups, the threads are busy for about `g / (g + threads)` of the time. But the leader
/// orders a stage for every group on every slice. So this is the `g` at which the threads and the
/// leader need the same time.
pub(crate) fn group_count(stage_seconds: f64, threads: u64, slices: usize) -> u64 {
    let leader_seconds = (slices + 2) as f64 * LEADER_SECONDS_PER_STAGE;
    let half = stage_seconds / threads.max(1) as f64 / leader_seconds / 2.0;
    let balanced = half + (half * half + stage_seconds / leader_seconds).sqrt();
    (balanced as u64).max(CHEAP_GROUPS).min(GROUPS_PER_THREAD * threads).max(1)
}

/// The rows of a dense block are long, so it has far fewer of them to each byte.
fn seconds_per_opened_byte(layout: &Layout) -> f64 {
    CORE_SECONDS_PER_OPENED_BYTE / if layout.exact { 4.0 } else { 1.0 }
}

/// How many class blocks a row is usually scored against.
fn scored_blocks(class_blocks: f64) -> f64 {
    (2.5 + class_blocks / 400.0).min(class_blocks)
}

impl Problem<'_> {
    /// The predicted seconds of one epoch. Every holder must have room for its slice.
    pub(super) fn epoch_seconds(&self, slices: &[SlicePlan], nodes: &[Candidate]) -> f64 {
        let (footprint, Workload { core_seconds, model_bytes }) = (self.footprint, self.workload);
        let shape = footprint.layout().shape;
        let holders = || slices.iter().flat_map(|slice| &slice.holders).map(|&it| &nodes[it]);
        let threads: u64 = holders().map(|node| u64::from(node.threads)).sum();
        let opening = seconds_per_opened_byte(footprint.layout());
        let stage_seconds = core_seconds + model_bytes * slices.len() as f64 * opening;
        // Laps that start in different slices are never in one group.
        let groups = group_count(stage_seconds, threads, slices.len()).max(slices.len() as u64);
        let groups = groups.min(self.laps) as f64;
        let hops = if slices.len() > 1 { 1.0 } else { 0.0 };

        let (mut slowest, mut usual_lap, mut longest_lap, mut barrier) = (0.0, 0.0, 0.0, 0.0);
        for slice in slices {
            let share = slice.example_blocks.len() as f64 / f64::from(shape.example_blocks);
            // Laps that start in this slice also read their blocks, and end by saving them.
            let link_bytes = model_bytes * (hops + share * f64::from(self.replicas - 1));
            let work = core_seconds * share
                + model_bytes * (1.0 + hops * share) * opening
                + link_bytes * CORE_SECONDS_PER_TRANSFERRED_BYTE
                + groups * HOLDER_SECONDS_PER_STAGE;
            let (mut per_second, mut alone, mut least_link) = (0.0, 0.0, f64::INFINITY);
            for node in slice.holders.iter().map(|&index| &nodes[index]) {
                let link = link_bytes / node.pace.link_bytes_per_second;
                per_second += 1.0 / self.holder_seconds(slice, node, work / node.pace.speed, link);
                alone += (work / node.pace.speed + link) / slice.holders.len() as f64;
                least_link = least_link.min(node.pace.link_bytes_per_second);
            }
            slowest = f64::max(slowest, 1.0 / per_second);
            usual_lap += alone / groups + HOP_SECONDS;
            longest_lap += alone * self.longest_lap_share + HOP_SECONDS;

            let others = slice.holders.len() as f64 - 1.0;
            let tally_bytes = PACKED_MASS_BYTES + TRUE_SCORE_BYTES / (others + 1.0);
            let normalizer_bytes = if footprint.layout().screened { 2.0 } else { 8.0 };
            let row_bytes = (tally_bytes * others
                + normalizer_bytes * (others + f64::from(self.replicas - 1)))
                / (others + 1.0);
            let exchange = shape.rows as f64 * share * row_bytes / least_link;
            let speed: f64 = slice.holders.iter().map(|&index| nodes[index].speed()).sum();
            let merging = shape.rows as f64 * share * CORE_SECONDS_PER_MERGED_ROW / speed;
            barrier = f64::max(barrier, exchange + merging + others * BARRIER_SECONDS_PER_HOLDER);
        }
        let leader = groups * (slices.len() + 2) as f64 * LEADER_SECONDS_PER_STAGE;
        // Holders are partly idle while the first laps set out and the last ones come in.
        // That is no loss if each lap has a thread to itself, and then more threads gain nothing.
        let share_alone =
            (threads as f64 / groups).min(1.0) * (1.0 - slices.len() as f64 / threads as f64);
        let laps = (slowest.max(leader) + usual_lap * (1.0 - share_alone)).max(longest_lap);
        laps + barrier + BARRIER_SECONDS
    }

    /// Every slice opens, closes and passes on the whole model, however small it is. That takes as
    /// long as the tiles of this many bytes of data.
    pub(super) fn hop_cost_in_bytes(&self) -> f64 {
        let Workload { core_seconds, model_bytes } = self.workload;
        let byte_seconds =
            seconds_per_opened_byte(self.footprint.layout()) + CORE_SECONDS_PER_TRANSFERRED_BYTE;
        self.footprint.all_slices_bytes() as f64 * model_bytes * byte_seconds
            / core_seconds.max(1e-9)
    }

    /// How long one holder would take over all of its slice's `work` and `link` seconds.
    fn holder_seconds(&self, slice: &SlicePlan, node: &Candidate, work: f64, link: f64) -> f64 {
        let allowance = (self.footprint)
            .allowance(&slice.example_blocks, node.memory_bytes, node.threads)
            .expect("the holder has room");
        // A stage has a place in the window and the buffer while its input arrives and while it runs.
        let buffered = allowance.buffer_bytes as f64 / self.footprint.usual_block_bytes() as f64;
        let at_once = f64::from(allowance.window).min(buffered / 2.0);
        (work / f64::from(allowance.threads)).max(link).max((work + link) / at_once)
    }

    /// The predicted seconds that are lost while holders fetch the example blocks that they lack.
    pub(super) fn load_seconds(&self, slices: &[SlicePlan], nodes: &[Candidate]) -> f64 {
        let shape = self.footprint.layout().shape;
        let block_bytes = shape.data_bytes() as f64 / f64::from(shape.example_blocks);
        let seconds = |slice: &SlicePlan, node: &Candidate| {
            let missing = slice.example_blocks.len() - node.blocks_held(&slice.example_blocks);
            let indexing = CORE_SECONDS_PER_LOADED_BYTE / node.speed();
            let bytes = missing as f64 * block_bytes;
            let setup = if missing > 0 { LOAD_SETUP_SECONDS } else { 0.0 };
            // Fetching and indexing overlap only in part, because both wait for other nodes' disks.
            let fetching = 1.0 / node.pace.link_bytes_per_second;
            setup + bytes * (indexing.max(fetching) + indexing.min(fetching) / 2.0)
        };
        // A slice can begin once its first holder is ready, and runs slowly until the last is.
        let delay = |slice: &SlicePlan| {
            let each = slice.holders.iter().map(|&node| seconds(slice, &nodes[node]));
            each.sum::<f64>() / slice.holders.len() as f64
        };
        slices.iter().map(delay).fold(0.0, f64::max)
    }
}
