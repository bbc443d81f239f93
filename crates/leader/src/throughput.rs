//! Estimates how fast each node computes and transfers, from the running totals in its heartbeats.
//!
//! Speeds are judged against the median of a group of nodes, because they also depend on the job.

use rotamax_planner::Throughput;
use rotamax_wire::{NodeMetrics, Rate};

/// A node whose speed is below this share of the median is a straggler.
const STRAGGLER_BELOW: f64 = 0.6;
/// A speed within this ratio of the median counts as equal to it. So small a difference is probably
/// noise, and is not worth moving data for.
const NOISE_RATIO: f64 = 1.15;
/// A node's speed is used only after it has been measured for this long.
pub(crate) const LEAST_EVIDENCE_SECONDS: f64 = 0.2;
/// The median also includes shorter measurements. Fast nodes finish their work sooner, so it would
/// otherwise include only the slow ones.
pub(crate) const LEAST_SECONDS_FOR_THE_MEDIAN: f64 = 0.02;
/// Measurements are averaged over about this long, so that a brief slowdown moves no slice.
const MEMORY_SECONDS: f64 = 10.0;
/// An idle node's measurements are kept for longer. Trying a slow node again is expensive, because
/// the data may be cut once to include it and once more to leave it out.
pub(crate) const IDLE_MEMORY_SECONDS: f64 = 60.0;

/// A node's recent rates of arithmetic, sending and receiving, as sums that decay with time.
///
/// If a node is left out for being slow, its sums decay until its speed is unknown. It is then
/// tried again.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MovingAverage([Rate; 3]);

impl MovingAverage {
    /// Adds the work that was done between two heartbeats, which came `elapsed_seconds` apart.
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

    /// Returns the speeds of the node's arithmetic and of its link, where they have been measured
    /// for `least_seconds`. The link's speed is that of its faster direction, because a slow peer
    /// slows only one direction, while a slow link slows both.
    fn speeds(&self, least_seconds: f64) -> [Option<f64>; 2] {
        let [arithmetic, sending, receiving] = self.0.map(|rate| {
            (rate.seconds > least_seconds && rate.amount > 0.0).then(|| rate.amount / rate.seconds)
        });
        [arithmetic, sending.zip(receiving).map(|(a, b)| a.max(b))]
    }
}

/// The middle value, or the greater of the two in the middle.
pub(crate) fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

/// Returns each node's throughput, and whether it is a straggler in this group. A node is given as
/// its moving average and its number of threads.
pub(crate) fn throughputs(nodes: &[(&MovingAverage, u32)]) -> Vec<(Throughput, bool)> {
    let speeds: Vec<_> = nodes
        .iter()
        .map(|(moving_average, _)| moving_average.speeds(LEAST_EVIDENCE_SECONDS))
        .collect();
    let medians = [0, 1].map(|kind| {
        let known = nodes.iter().filter_map(|it| it.0.speeds(LEAST_SECONDS_FOR_THE_MEDIAN)[kind]);
        median(known.collect())
    });
    let throughput = |(speeds, &(_, threads)): (&[Option<f64>; 2], &(&MovingAverage, u32))| {
        let [speed, link] = [0, 1].map(|kind| {
            let ratio = speeds[kind].zip(medians[kind]).map_or(1.0, |(own, median)| own / median);
            if (1.0 / NOISE_RATIO..NOISE_RATIO).contains(&ratio) { 1.0 } else { ratio }
        });
        // Transfers seldom fill a link, so their times say which links are slow, but understate the others.
        let assumed = Throughput::assumed(threads).link_bytes_per_second;
        let usual_link = medians[1].map_or(assumed, |median| median.max(assumed / 2.0));
        (
            Throughput { speed, link_bytes_per_second: link * usual_link },
            speed.min(link) < STRAGGLER_BELOW,
        )
    };
    speeds.iter().zip(nodes).map(throughput).collect()
}

/// Returns for each node whether its link is much slower than the others'.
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that has done this much arithmetic, sending and receiving in one second.
    fn measured(amounts: [f64; 3]) -> MovingAverage {
        MovingAverage(amounts.map(|amount| Rate { amount, seconds: 1.0 }))
    }

    #[test]
    fn a_slow_node_is_a_straggler_until_it_has_been_idle_for_long() {
        let (usual, mut slow) = (measured([100.0; 3]), measured([50.0, 100.0, 100.0]));
        let is_straggler =
            |it: &MovingAverage| throughputs(&[(it, 1), (&usual, 1), (&usual, 1)])[0].1;
        let idle = NodeMetrics::default();
        (0..60).for_each(|_| slow.observe(&idle, &idle, 1.0));
        assert!(is_straggler(&slow));
        (0..60).for_each(|_| slow.observe(&idle, &idle, 1.0));
        assert!(!is_straggler(&slow));
    }

    #[test]
    fn a_link_is_slow_only_if_both_of_its_directions_are() {
        let nodes = [[1.0, 9.0, 9.0], [1.0, 9.0, 99.0], [1.0, 99.0, 99.0]].map(measured);
        assert_eq!(slow_links(&nodes.each_ref().map(|it| (it, 1))), [true, false, false]);
    }
}
