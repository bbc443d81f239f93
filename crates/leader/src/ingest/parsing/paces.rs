//! Finds the nodes that parse much more slowly than the others.
//!
//! Each phase of ingest ends when its slowest node does, and parsing is the first that shows which
//! those are. They are quarantined for a while, so that they count, assemble and store nothing.

use std::{collections::BTreeMap, time::Duration};

use rotamax_wire::NodeName;

/// A node lags if a byte takes it this many times as long as it takes the median node.
const SLOWNESS: f64 = 2.0;
/// It must also have lost this many seconds by that, or it may only have been unlucky.
const LEAST_LOST_SECONDS: f64 = 1.0;

/// How many of these nodes may be said to lag. It is about one in twelve, so a wrong guess costs little.
pub(crate) fn most_laggards(nodes: usize) -> usize {
    (nodes + 6) / 12
}

/// What one node has parsed.
#[derive(Default)]
struct Pace {
    threads: u32,
    bytes: u64,
    /// The times of its steps, added up.
    step_time: Duration,
    /// The seconds that a step has lately taken for each byte.
    recent: f64,
    /// When its first step began, and when its last ended.
    began: Duration,
    ended: Duration,
}

impl Pace {
    /// About how long its cores were busy. It may have run more steps at once than it has, or fewer.
    fn core_seconds(&self) -> f64 {
        self.step_time.min((self.ended - self.began) * self.threads).as_secs_f64()
    }

    fn seconds_per_byte(&self) -> f64 {
        self.core_seconds() / self.bytes.max(1) as f64
    }
}

/// How fast each node has parsed.
#[derive(Default)]
pub(super) struct Paces(BTreeMap<NodeName, Pace>);

impl Paces {
    /// Notes that a node with this many threads has parsed a piece of `bytes` between these times, of which it
    /// spent `store_wait` in waiting for a bucket.
    pub fn add(
        &mut self,
        (node, threads): (NodeName, u32),
        bytes: u64,
        [began, ended]: [Duration; 2],
        store_wait: Duration,
    ) {
        let time = (ended - began).saturating_sub(store_wait);
        let pace = self.0.entry(node).or_insert(Pace { threads, began, ..Pace::default() });
        (pace.began, pace.ended) = (pace.began.min(began), ended);
        let latest = time.as_secs_f64() / bytes.max(1) as f64;
        // This averages over about one round of pieces.
        let weight =
            bytes as f64 / (pace.bytes + bytes).min(bytes * u64::from(threads)).max(1) as f64;
        pace.recent += weight * (latest - pace.recent);
        pace.bytes += bytes;
        pace.step_time += time;
    }

    /// The seconds that one of the node's steps is likely to take for a byte, if it has ended any.
    pub fn step_seconds_per_byte(&self, node: &NodeName) -> Option<f64> {
        let pace = self.0.get(node)?;
        Some(pace.recent.max(pace.step_time.as_secs_f64() / pace.bytes.max(1) as f64))
    }

    /// The nodes that lag, slowest first, each with the time that its parsing took.
    pub fn laggards(self) -> Vec<(NodeName, Duration)> {
        let mut nodes = Vec::from_iter(self.0);
        nodes.sort_by(|a, b| b.1.seconds_per_byte().total_cmp(&a.1.seconds_per_byte()));
        let usual = nodes.get(nodes.len() / 2).map_or(0.0, |(_, it)| it.seconds_per_byte());
        nodes.truncate(most_laggards(nodes.len()));
        nodes.retain(|(_, pace)| {
            let (seconds, usual_seconds) = (pace.core_seconds(), usual * pace.bytes as f64);
            seconds >= SLOWNESS * usual_seconds
                && seconds - usual_seconds >= LEAST_LOST_SECONDS * f64::from(pace.threads)
        });
        nodes.into_iter().map(|(node, pace)| (node, pace.ended - pace.began)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The laggards among nodes that take these seconds for equal pieces.
    fn laggards(seconds: &[&[f64]]) -> Vec<String> {
        let mut paces = Paces::default();
        for (node, seconds) in seconds.concat().into_iter().enumerate() {
            let times = [Duration::ZERO, Duration::from_secs_f64(seconds)];
            paces.add((node.to_string().as_str().into(), 8), 1000, times, Duration::ZERO);
        }
        paces.laggards().into_iter().map(|(node, _)| node.to_string()).collect()
    }

    #[test]
    fn a_node_that_has_only_waited_for_its_store_does_not_lag() {
        let (mut paces, seconds) = (Paces::default(), Duration::from_secs);
        for node in 0..24 {
            let wait = seconds(if node == 0 { 50 } else { 0 });
            let times = [Duration::ZERO, seconds(10) + wait];
            paces.add((node.to_string().as_str().into(), 1), 1000, times, wait);
        }
        assert!(paces.laggards().is_empty());
    }

    #[test]
    fn only_a_few_nodes_lag_and_only_if_they_have_lost_much_time() {
        assert_eq!(laggards(&[&[19.0, 30.0], &[10.0; 22]]), ["1"]);
        assert_eq!(laggards(&[&[25.0, 40.0, 30.0], &[10.0; 21]]), ["1", "2"]);
        assert!(laggards(&[&[3.0], &[1.0; 23]]).is_empty());
        assert_eq!(laggards(&[&[90.0, 80.0], &[10.0; 6]]), ["0"]);
        assert!(laggards(&[&[90.0], &[10.0; 4]]).is_empty());
    }
}
