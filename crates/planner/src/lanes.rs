//! Orders the nodes round the data so that a lap seldom leaves its machine.
//!
//! With two copies of the data, or any even number, a lap meets only every second node. So the nodes at even places
//! are one **lane**, and those at odd places another. Each lane has all the nodes of one machine, and then of the next:
//!
//! ```text
//!     even places   a0  a1  a2  a3  c0  c1  c2  c3
//!     odd places      b0  b1  b2  b3  d0  d1  d2  d3
//! ```
//!
//! A lap then takes one link for each machine of its lane, and neighbours, which share slices, are still on different
//! machines. See journal/lanes.md.

use std::collections::BTreeMap;

/// Puts `nodes` in two lanes. The machines keep about the order in which they first appear, so nothing
/// moves if each has only one node. Neighbours share a machine only if it has about half of all nodes.
pub fn in_lanes<T: Clone, M: Ord>(nodes: &[T], machine_of: impl Fn(&T) -> M) -> Vec<T> {
    let mut numbers = BTreeMap::new();
    let mut by_lane = Vec::from_iter(nodes.iter().map(|node| {
        let next = numbers.len();
        (*numbers.entry(machine_of(node)).or_insert(next), node)
    }));
    by_lane.sort_by_key(|&(machine, _)| (machine % 2, machine));
    // The lanes must be equally long, so one machine may end the first and begin the second.
    let half = nodes.len().div_ceil(2);
    (0..nodes.len()).map(|place| by_lane[place / 2 + place % 2 * half].1.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many nodes are on the same machine as the next, and as the one after that.
    fn alike(machines: impl IntoIterator<Item = usize>) -> [usize; 2] {
        let order = in_lanes(&Vec::from_iter(machines), |&it| it);
        let is_alike = |at: usize, step| order[at] == order[(at + step) % order.len()];
        [1, 2].map(|step| (0..order.len()).filter(|&at| is_alike(at, step)).count())
    }

    #[test]
    fn a_lap_stays_on_its_machine_and_neighbours_are_on_others() {
        assert_eq!(alike((0..256).map(|it| it % 64)), [0, 192]);
        assert_eq!(alike((1..256).map(|it| it % 64)), [0, 191]);
        assert_eq!(alike((0..24).map(|it| it % 3)), [0, 20]);
    }

    #[test]
    fn nodes_that_have_machines_to_themselves_stay_in_their_order() {
        for count in 0..9 {
            assert!(in_lanes(&Vec::from_iter(0..count), |&it| 9 - it).into_iter().eq(0..count));
        }
    }
}
