//! Promise 5: no job that cannot fit.

use std::collections::BTreeMap;

use rotamax_base::{ByteSize, Error};
use rotamax_schedule::{Normalizer, Tally};

use super::{
    Footprint,
    footprint::{MIN_BUFFERS, memory_for_seat},
    seat_budget_bytes,
};
use crate::NodeSpec;

/// Each copy carries a checksum for every page, and a disk cannot be filled to its last byte.
const DISK_SLACK: f64 = 1.05;

/// An epoch's mass is saved in about this many batches, and one more for each ring.
pub(crate) const BATCHES_PER_EPOCH: u32 = 12;

#[derive(Clone, Debug)]
pub struct Needs {
    pub footprint: Footprint,
    pub epochs: u32,
    pub replicas: u8,
    pub keep_epochs: bool,
    pub warm_start: bool,
    pub rings: Option<u32>,
    /// The files that the client streamed in. They are kept until the example blocks are saved.
    pub upload_bytes: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Fits,
    /// It will fit once other jobs have finished.
    Later(String),
    Never(Error),
}

impl Needs {
    /// Dense, because nobody knows beforehand which rows will stay zero.
    pub fn weights_bytes(&self) -> u64 {
        let layout = self.footprint.layout;
        u64::from(layout.class_blocks).saturating_mul(layout.block_buffer_bytes)
    }

    /// The most that one epoch's packed blocks are taken to need.
    ///
    /// A weight packs into a byte unless it has moved by more than 127 spacings of the grid. Each
    /// visit to a non-zero moves its feature's weights by `16 × epochs` spacings in all, at most, on
    /// average over the job. So where weights far outnumber non-zeros, few of them can be large.
    /// A parent's weights may be anything.
    pub fn stored_weights_bytes(&self) -> u64 {
        let (dense, epochs) = (self.weights_bytes(), u64::from(self.epochs.max(10)));
        let large = self.footprint.layout.shape.nonzeros.saturating_mul(epochs * epochs / 8);
        let packed = (dense / 3).saturating_add(large.saturating_mul(size_of::<f32>() as u64));
        if self.warm_start { dense } else { packed.clamp(dense / 2, dense) }
    }

    /// Every copy of what stays on disk once the job is done.
    pub fn final_disk_bytes(&self) -> u64 {
        let shape = self.footprint.layout.shape;
        let models = if self.keep_epochs { u64::from(self.epochs) } else { 1 };
        let normalizers = shape.rows * size_of::<Normalizer>() as u64 * u64::from(self.epochs);
        let catalogue = u64::from(shape.features) * 16 + u64::from(shape.classes) * 64;
        let weights = self.stored_weights_bytes().saturating_mul(models);
        self.on_disk(weights.saturating_add(shape.data_bytes() + catalogue + normalizers))
    }

    /// The most that the job has on disk: the epoch being written beside the committed one and
    /// its mass, or else the files and runs from which the example blocks are being assembled.
    pub fn peak_disk_bytes(&self) -> u64 {
        let layout = self.footprint.layout;
        let batches = u64::from(BATCHES_PER_EPOCH.min(layout.class_blocks));
        let mass = layout.shape.rows * size_of::<Tally>() as u64 * batches;
        let next_epoch = if self.keep_epochs { 0 } else { self.stored_weights_bytes() };
        let training = self.final_disk_bytes().saturating_add(self.on_disk(next_epoch + mass));
        training.max(self.on_disk(self.upload_bytes + 2 * layout.shape.data_bytes()))
    }

    fn on_disk(&self, bytes: u64) -> u64 {
        (bytes as f64 * f64::from(self.replicas) * DISK_SLACK) as u64
    }

    fn memory_shortage(&self, nodes: &[&NodeSpec]) -> Option<String> {
        let footprint = &self.footprint;
        let rings = self.rings.unwrap_or(1) as usize;
        let mut memories: Vec<u64> = nodes.iter().map(|node| node.memory_bytes).collect();
        memories.sort_unstable_by(|a, b| b.cmp(a));
        let ring =
            |first| footprint.ring_length(memories.iter().copied().skip(first).step_by(rings));
        if (0..rings).all(|first| ring(first).is_some()) {
            return None;
        }
        let largest = memories.first().copied().unwrap_or(0);
        let buffers = ByteSize(footprint.overhead_bytes(MIN_BUFFERS));
        let data = ByteSize(footprint.all_slices_bytes());
        let usable = ByteSize(memories.iter().copied().map(seat_budget_bytes).sum());
        let each = footprint.least_seat_bytes()
            + footprint.all_slices_bytes() / (nodes.len() / rings).max(1) as u64;
        let each = ByteSize(memory_for_seat(each));
        let enough = std::iter::repeat_n(largest, footprint.example_blocks() as usize);
        let remedy = match footprint.ring_length(enough) {
            Some(length) => format!("{} nodes of {}", length * rings, ByteSize(largest)),
            None => "a smaller block_width".to_owned(),
        };
        Some(format!(
            "{rings} ring(s) must each hold {data} of data and normalizers in memory, and every \
             member {buffers} of class blocks, but the {} nodes have {usable} to spare in all. It \
             would fit with {remedy}, or with --memory {each} on each node",
            nodes.len()
        ))
    }
}

/// Whether a job fits on `nodes`. Other jobs take `taken_now_bytes` of their disks, and will keep
/// `taken_for_good_bytes` once they have finished.
pub fn admit(
    needs: &Needs,
    nodes: &[&NodeSpec],
    taken_now_bytes: u64,
    taken_for_good_bytes: u64,
) -> Verdict {
    let refuse = |why: String| Verdict::Never(Error::no_room(format!("the job cannot fit: {why}")));
    let mut hosts: BTreeMap<&str, u64> = BTreeMap::new();
    for node in nodes {
        // A copy is not split between nodes, so the last part of each disk may be of no use.
        let usable = node.disk_bytes.saturating_sub(needs.footprint.layout.block_buffer_bytes);
        *hosts.entry(&node.host).or_default() += usable;
    }
    let replicas = usize::from(needs.replicas);
    if hosts.len() < replicas {
        let have = hosts.len();
        return refuse(format!(
            "{replicas} copies need {replicas} machines, and there are {have}. Add a node on another"
        ));
    }
    if let Some(why) = needs.memory_shortage(nodes) {
        return refuse(why);
    }
    let room = replicated_room_bytes(hosts.into_values().collect(), replicas);
    let need = needs.peak_disk_bytes();
    let figures = |taken: u64| {
        format!(
            "{replicas} copies of its data, weights and normalizers need {} of disk; there is {}, \
             of which other jobs take {}",
            ByteSize(need),
            ByteSize(room),
            ByteSize(taken)
        )
    };
    if need.saturating_add(taken_for_good_bytes) > room {
        let short = ByteSize(need.saturating_add(taken_for_good_bytes) - room);
        let figures = figures(taken_for_good_bytes);
        refuse(format!(
            "{figures}. It would fit with {short} more: add disk or nodes, or delete jobs"
        ))
    } else if need.saturating_add(taken_now_bytes) > room {
        Verdict::Later(format!("other jobs to finish: {}", figures(taken_now_bytes)))
    } else {
        Verdict::Fits
    }
}

/// No host can usefully hold more than one copy of everything, however large its disk.
fn replicated_room_bytes(mut hosts: Vec<u64>, replicas: usize) -> u64 {
    hosts.sort_unstable_by(|a, b| b.cmp(a));
    let one_copy = (0..replicas)
        .map(|largest| hosts[largest..].iter().sum::<u64>() / (replicas - largest) as u64)
        .min();
    one_copy.unwrap_or(0) * replicas as u64
}

#[cfg(test)]
mod tests {
    use rotamax_schedule::{Config, Layout, Shape};

    use super::*;

    fn needs(shape: Shape, warm_start: bool) -> Needs {
        let footprint = Footprint::estimated(Layout::new(&Config::default(), shape));
        Needs {
            footprint,
            epochs: 10,
            replicas: 2,
            keep_epochs: false,
            warm_start,
            rings: None,
            upload_bytes: 0,
        }
    }

    #[test]
    fn only_weights_that_far_outnumber_the_nonzeros_count_as_less_than_dense() {
        let titles = Shape::new(2_500_000, 32_500_000, 2_000_000, 2_400);
        let (cold, warm) = (needs(titles, false), needs(titles, true));
        assert_eq!(cold.stored_weights_bytes(), cold.weights_bytes() / 2);
        assert!(cold.peak_disk_bytes() > 2 * cold.weights_bytes());
        assert_eq!(warm.stored_weights_bytes(), warm.weights_bytes());

        let small = needs(Shape::new(4_000_000, 160_000_000, 50_000, 8_000), false);
        assert_eq!(small.stored_weights_bytes(), small.weights_bytes());
    }
}
