//! How long a ring takes over its laps.

use super::{Candidate, Problem, SeatPlan, strand_length};

/// What it costs a core to encrypt, check and copy a byte, in or out, on a virtual machine.
const CORE_SECONDS_PER_BYTE: f64 = 2.5e-9;
/// What it costs to unpack a class block and pack it again, for each byte of its dense size.
const REPACK_SECONDS_PER_BYTE: f64 = 0.4e-9;
/// Between epochs a member calls its counterpart in each ring twice, and the leader has to tell
/// every member where they all are.
const CALLS_SECONDS_PER_RING: f64 = 4e-3;
const LEADER_SECONDS_PER_RING_AND_NODE: f64 = 6e-6;

/// What a ring loses because its members' speeds wander. Several holders of a slice even that out.
const WANDERING_SHARE: f64 = 0.2;

/// The share of a class block that is left once it is packed, until some have been.
pub const USUAL_PACKED_SHARE: f64 = 0.26;

/// The part of an epoch's end that grows with the number of rings, whatever the size of the data.
pub(super) fn meeting_seconds(rings: usize, nodes: usize) -> f64 {
    rings as f64 * (CALLS_SECONDS_PER_RING + nodes as f64 * LEADER_SECONDS_PER_RING_AND_NODE)
}

/// How fast a node is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    /// On one thread.
    pub weights_per_second: f64,
    pub link_bytes_per_second: f64,
}

impl Pace {
    /// Assumed until a node has been measured: 625 Mbit/s for each core, and the pace of a ring
    /// of unequal machines whose class blocks fit in their caches (journal/scale.md).
    pub fn assumed(threads: u32) -> Self {
        Self { weights_per_second: 1e10, link_bytes_per_second: 78e6 * f64::from(threads) }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RingCost {
    /// Between one lap's end and the next's, in a ring that is kept full: its slowest member's.
    pub period_seconds: f64,
    /// Of one lap that never has to queue.
    pub latency_seconds: f64,
    /// The most laps worth having in flight.
    pub window: u32,
    /// The fewest that keep every thread at work.
    pub least_window: u32,
    pub strands: usize,
}

impl RingCost {
    pub fn of(problem: &Problem, ring: &[SeatPlan], candidates: &[Candidate]) -> Self {
        let length = strand_length(ring.iter().map(|seat| &seat.slice));
        let strands = ring.len() / length;
        let (mut cost, mut window) = (Self { strands, ..Self::default() }, 0.0);
        for place in 0..length {
            let (mut visits_per_second, mut blocks_here) = (0.0, 0.0);
            for seat in ring[place..].iter().step_by(length) {
                let candidate = &candidates[seat.candidate];
                // Fewer laps than buffers: a ring in which every buffer is full cannot move.
                let (buffers, laps) = match strands {
                    1 => (seat.buffers, f64::from(seat.buffers) - 0.5),
                    _ => (seat.laps_from_home(), seat.laps_from_home().into()),
                };
                let (period, latency) = visit_seconds(problem, seat, candidate, buffers);
                visits_per_second += 1.0 / period;
                blocks_here += latency / period;
                window += laps.min(1.5 * f64::from(candidate.threads) + 2.0);
            }
            cost.period_seconds = cost.period_seconds.max(1.0 / visits_per_second);
            cost.latency_seconds += blocks_here / visits_per_second;
        }
        cost.period_seconds *= 1.0 - WANDERING_SHARE * (1.0 - 1.0 / (strands as f64).sqrt());
        let threads: u32 = ring.iter().map(|seat| candidates[seat.candidate].threads).sum();
        let window = window as u32;
        Self { window, least_window: (threads + threads.div_ceil(4)).min(window), ..cost }
    }

    pub fn laps_per_second(&self) -> f64 {
        1.0 / self.period_seconds
    }

    /// The window for `laps` laps, cut so that they go in even waves and none runs last alone.
    ///
    /// A ring that took its whole share at once could not give any back on turning out slow. So a
    /// single wave starts thin, and is filled half a lap later, when the ring's pace is known.
    pub fn window_for(&self, laps: f64, elapsed_seconds: f64) -> u32 {
        let waves = (laps / f64::from(self.window)).ceil().max(1.0);
        let starts_thin = waves == 1.0 && elapsed_seconds < self.latency_seconds / 2.0;
        let most = if starts_thin { self.least_window } else { self.window };
        ((laps / waves).ceil() as u32).clamp(1, most)
    }

    pub fn seconds_for(&self, laps: f64) -> f64 {
        (laps * self.period_seconds).max(self.latency_seconds)
    }
}

/// How often a member can take a class block, and how long one stays if it need not queue.
fn visit_seconds(problem: &Problem, seat: &SeatPlan, node: &Candidate, buffers: u32) -> (f64, f64) {
    let layout = problem.footprint.layout;
    let lap_weights =
        (layout.shape.nonzeros + layout.shape.rows) as f64 * f64::from(layout.block_width);
    let share = seat.slice.len() as f64 / f64::from(layout.shape.example_blocks);
    let hops = if share < 1.0 { 1.0 } else { 0.0 };
    let saved_copies = f64::from(problem.replicas - 1);
    let link_bytes = problem.block_bytes as f64 * (hops + share * saved_copies);
    let link = link_bytes / node.pace.link_bytes_per_second;
    let arithmetic = share * lap_weights / node.pace.weights_per_second
        + (hops + share) * layout.block_buffer_bytes as f64 * REPACK_SECONDS_PER_BYTE;
    let cores = (arithmetic + 2.0 * link_bytes * CORE_SECONDS_PER_BYTE) / f64::from(node.threads);
    // A block takes up a buffer while it arrives, is worked on and leaves.
    let buffers = (arithmetic + 2.0 * link) / f64::from(buffers);
    (cores.max(link).max(1.2 * buffers), arithmetic + link)
}
