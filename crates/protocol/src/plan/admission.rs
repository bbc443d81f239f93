//! Promise 5: no job that cannot fit.

use std::collections::BTreeSet;

use rotamax_base::{ByteSize, Error};

use super::{
    Booking, Footprint, Measured,
    footprint::{MIN_BUFFERS, memory_for_seat},
    seat_budget_bytes,
};
use crate::NodeSpec;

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
    /// It has its data still to ingest, or may have to again.
    pub reads_files: bool,
    pub measured: Measured,
}

/// The disk that other jobs take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Taken {
    pub booked: Booking,
    /// By those that have started, all working at once, and by the files of those that wait.
    pub now_bytes: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Fits,
    /// It will fit once other jobs have finished.
    Later(String),
    Never(Error),
}

impl Needs {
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

/// Whether a job fits on `nodes`.
pub fn admit(needs: &Needs, nodes: &[&NodeSpec], taken: Taken) -> Verdict {
    let refuse = |why: String| Verdict::Never(Error::no_room(format!("the job cannot fit: {why}")));
    let hosts = nodes.iter().map(|node| &node.host).collect::<BTreeSet<_>>().len();
    let replicas = usize::from(needs.replicas);
    if hosts < replicas {
        return refuse(format!(
            "{replicas} copies need {replicas} machines, and there are {hosts}. Add a node on another"
        ));
    }
    if let Some(why) = needs.memory_shortage(nodes) {
        return refuse(why);
    }
    let (room, booking) = (needs.room_bytes(nodes, |_| 0), needs.booking(nodes));
    let (need, need_of_all) = (booking.bytes(), booking.and(taken.booked).bytes());
    let figures = |taken: u64| {
        format!(
            "{replicas} copies of its data, weights and normalizers need {} of disk; there is {}, \
             of which other jobs take {}",
            ByteSize(need),
            ByteSize(room),
            ByteSize(taken)
        )
    };
    if need_of_all > room {
        let (figures, short) = (figures(need_of_all - need), ByteSize(need_of_all - room));
        refuse(format!(
            "{figures}. It would fit with {short} more: add disk or nodes, or delete jobs"
        ))
    } else if need.saturating_add(taken.now_bytes) > room {
        Verdict::Later(format!("other jobs to finish: {}", figures(taken.now_bytes)))
    } else {
        Verdict::Fits
    }
}

#[cfg(test)]
mod tests {
    use rotamax_algorithm::{Config, Layout, Shape};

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
            reads_files: true,
            measured: Measured::default(),
        }
    }

    #[test]
    fn only_weights_that_far_outnumber_the_nonzeros_count_as_less_than_dense() {
        let titles = Shape::new(2_500_000, 32_500_000, 2_000_000, 2_400);
        let (cold, warm) = (needs(titles, false), needs(titles, true));
        assert_eq!(cold.stored_weights_bytes() * 100 / cold.weights_bytes(), 50);
        assert!(cold.booking(&[]).bytes() > 2 * cold.weights_bytes());
        assert_eq!(warm.stored_weights_bytes(), warm.weights_bytes());

        let small = needs(Shape::new(4_000_000, 160_000_000, 50_000, 8_000), false);
        assert_eq!(small.stored_weights_bytes(), small.weights_bytes());
    }
}
