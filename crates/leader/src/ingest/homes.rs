//! Decides which node assembles and stores each example block, and each page of the catalogue.
//!
//! Each node is the *home* of one run of consecutive example blocks, and the next node on the hash
//! ring has their second copies. A slice is such a run too, so a node can load most of its slice
//! from its own disk.

use std::ops::Range;

use rotamax_algorithm::Shape;

/// The homes of one data set's sections: its example blocks, and then its pages.
pub(super) struct Homes {
    nodes: usize,
    example_blocks: usize,
    pages: usize,
}

impl Homes {
    pub fn new(nodes: usize, shape: Shape, sections: usize) -> Self {
        let example_blocks = shape.example_blocks as usize;
        Self { nodes: nodes.max(1), example_blocks, pages: sections - example_blocks }
    }

    /// The place of a section's home on the hash ring. With its second copies, the node at place `i`
    /// of `n` has the example blocks from `i / n` to `(i + 2) / n` of the way through the data.
    pub fn of(&self, section: usize) -> usize {
        let share = match section.checked_sub(self.example_blocks) {
            None => section * self.nodes / self.example_blocks,
            Some(page) => page * self.nodes / self.pages,
        };
        (share + self.nodes - 1) % self.nodes
    }

    /// Chooses at most `most` consecutive sections that are all `desired`, for the node at this
    /// place on the hash ring.
    ///
    /// A node gets its own sections first. Then it helps the node that has the most left, so a slow
    /// node assembles fewer. With no `place`, it gets the first that are wanted, whoever they are for.
    pub fn next_sections(
        &self,
        desired: &[bool],
        place: Option<usize>,
        most: usize,
    ) -> Range<usize> {
        let left = || (0..desired.len()).filter(|&section| desired[section]);
        let home = place.map(|place| {
            let mut counts = vec![0_usize; self.nodes];
            left().for_each(|section| counts[self.of(section)] += 1);
            let priority = |&home: &usize| (home == place && counts[home] > 0, counts[home]);
            (0..self.nodes).max_by_key(priority).expect("there is a node")
        });
        let suits = |&section: &usize| home.is_none_or(|home| self.of(section) == home);
        let first = left().find(suits).expect("a section is wanted");
        let run = (first..desired.len()).take(most).take_while(|it| desired[*it] && suits(it));
        first..first + run.count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_assembles_its_own_sections_and_then_helps_the_slowest() {
        let homes = Homes { nodes: 3, example_blocks: 9, pages: 3 };
        let mut desired = vec![true; 12];
        let mut take = |place| {
            let sections = homes.next_sections(&desired, place, 2);
            desired[sections.clone()].fill(false);
            sections
        };
        assert_eq!(take(Some(1)), 6..8);
        assert_eq!([take(Some(0)), take(Some(0)), take(Some(0))], [3..5, 5..6, 10..11]);
        assert_eq!(take(Some(0)), 0..2);
        assert_eq!([take(None), take(None), take(None)], [2..3, 8..10, 11..12]);
    }
}
