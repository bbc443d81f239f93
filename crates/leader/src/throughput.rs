//! How fast each node has been going, from the totals in its heartbeats.

use rotamax_planner::Throughput;
use rotamax_wire::{NodeMetrics, Rate};

/// Below this share of the median, a node is a straggler.
const STRAGGLER_BELOW: f64 = 0.6;
/// Smaller differences from the median are taken for noise, which is not worth moving data for.
const NOISE_RATIO: f64 = 1.15;
/// A node is judged after this long. The median needs less, or only slow nodes would be in it.
const LEAST_EVIDENCE_SECONDS: f64 = 0.2;
const LEAST_SECONDS_FOR_THE_MEDIAN: f64 = 0.02;
/// Evidence fades over about this long, so that a passing slowness changes no slice.
const MEMORY_SECONDS: f64 = 10.0;
/// It fades more slowly while a node is idle, because trying a slow node again may take two new cuts.
const IDLE_MEMORY_SECONDS: f64 = 60.0;

/// Sums that fade with time. A node left out for being slow fades to unknown, and is tried again.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MovingAverage([Rate; 3]);

impl MovingAverage {
    pub fn observe(&mut self, before: &NodeMetrics, after: &NodeMetrics, elapsed_seconds: f64) {
        let rates =
            |metrics: &NodeMetrics| [metrics.arithmetic, metrics.sending, metrics.receiving];
        let is_idle = after.arithmetic.seconds == before.arithmetic.seconds;
        let memory_seconds = if is_idle { IDLE_MEMORY_SECONDS } else { MEMORY_SECONDS };
        let kept = 1.0 / (1.0 + elapsed_seconds / memory_seconds);
        let changes = rates(before).into_iter().zip(rates(after));
        for (sum, (before, after)) in self.0.iter_mut().zip(changes) {
            sum.amount = sum.amount * kept + (after.amount - before.amount);
            sum.seconds = sum.seconds * kept + (after.seconds - before.seconds);
        }
    }

    /// The arithmetic's and the link's. A slow neighbour slows one direction; a slow link, both.
    fn speeds(&self, least_seconds: f64) -> [Option<f64>; 2] {
        let [arithmetic, sending, receiving] = self.0.map(|rate| {
            (rate.seconds > least_seconds && rate.amount > 0.0).then(|| rate.amount / rate.seconds)
        });
        [arithmetic, sending.zip(receiving).map(|(a, b)| a.max(b))]
    }
}

/// The throughput of each of a group of nodes, given with its threads, and whether it is a straggler.
pub(crate) fn throughputs(nodes: &[(&MovingAverage, u32)]) -> Vec<(Throughput, bool)> {
    let speeds: Vec<_> = nodes
        .iter()
        .map(|(moving_average, _)| moving_average.speeds(LEAST_EVIDENCE_SECONDS))
        .collect();
    let medians = [0, 1].map(|kind| {
        let mut known: Vec<f64> = nodes
            .iter()
            .filter_map(|(it, _)| it.speeds(LEAST_SECONDS_FOR_THE_MEDIAN)[kind])
            .collect();
        known.sort_by(f64::total_cmp);
        known.get(known.len() / 2).copied()
    });
    let throughput = |(speeds, &(_, threads)): (&[Option<f64>; 2], &(&MovingAverage, u32))| {
        let [speed, link] = [0, 1].map(|kind| {
            let ratio = speeds[kind].zip(medians[kind]).map_or(1.0, |(own, median)| own / median);
            if (1.0 / NOISE_RATIO..NOISE_RATIO).contains(&ratio) { 1.0 } else { ratio }
        });
        let usual_link = medians[1].unwrap_or(Throughput::assumed(threads).link_bytes_per_second);
        (
            Throughput { speed, link_bytes_per_second: link * usual_link },
            speed.min(link) < STRAGGLER_BELOW,
        )
    };
    speeds.iter().zip(nodes).map(throughput).collect()
}

/// For each node, whether its link is much slower than the others'.
pub(crate) fn slow_links(nodes: &[(&MovingAverage, u32)]) -> Vec<bool> {
    let links = Vec::from_iter(
        throughputs(nodes).iter().map(|(throughput, _)| throughput.link_bytes_per_second),
    );
    let mut sorted = links.clone();
    sorted.sort_by(f64::total_cmp);
    let is_measured =
        |moving_average: &MovingAverage| moving_average.speeds(LEAST_EVIDENCE_SECONDS)[1].is_some();
    let is_slow = |(link, (moving_average, _)): (&f64, &(&MovingAverage, u32))| {
        is_measured(moving_average) && *link < STRAGGLER_BELOW * sorted[sorted.len() / 2]
    };
    links.iter().zip(nodes).map(is_slow).collect()
}
