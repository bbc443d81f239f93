//! Collects the mass of many short tiles, so that a worker seldom touches the sums that all workers share.
//!
//! With millions of classes a tile finds only a few masses. Adding them at once would take a lock, and
//! pull the sums' cache lines from another core, in every tile.

use rotamax_algorithm::Mass;
use rotamax_base::Result;

/// One worker's mass that has not been added to the partial sums, for each example block of a slice.
pub(crate) struct PendingMass {
    lists: Vec<Vec<Mass>>,
    /// The most entries that a list may have.
    capacity: usize,
}

impl PendingMass {
    /// Makes lists for this many example blocks, which take at most `bytes` in all.
    pub fn new(example_blocks: usize, bytes: u64) -> Self {
        let of_a_list = bytes as usize / example_blocks.max(1);
        let capacity = of_a_list.saturating_sub(size_of::<Vec<Mass>>()) / size_of::<Mass>();
        Self { lists: vec![Vec::new(); if capacity > 0 { example_blocks } else { 0 }], capacity }
    }

    /// Takes what a tile has `found` in the example block at this `place`. That is given to `add`,
    /// unless it waits for later tiles'.
    pub fn add(
        &mut self,
        place: usize,
        found: &[Mass],
        add: impl FnOnce(&[Mass]) -> Result<()>,
    ) -> Result<()> {
        let most_found = self.capacity / 4;
        if found.len() >= most_found {
            return add(found);
        }
        let list = &mut self.lists[place];
        list.reserve_exact(self.capacity - list.len());
        list.extend_from_slice(found);
        if list.len() + most_found > self.capacity {
            add(list)?;
            list.clear();
        }
        Ok(())
    }

    /// Gives `add` all that is still waiting, with the place of each list's example block.
    pub fn finish(&mut self, add: impl Fn(usize, &[Mass]) -> Result<()>) -> Result<()> {
        let mut waiting = self.lists.iter_mut().enumerate().filter(|(_, list)| !list.is_empty());
        waiting.try_for_each(|(place, list)| add(place, list).map(|()| list.clear()))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn every_entry_is_added_once_and_short_lists_are_added_together() {
        for (bytes, most_calls) in [(0, 300), (1000, 300), (30_000, 9)] {
            let (mut pending, added) = (PendingMass::new(3, bytes), [(); 3].map(|()| Cell::new(0)));
            let calls = Cell::new(0);
            let add = |place: usize, found: &[Mass]| {
                added[place].update(|count| count + found.len());
                calls.update(|count| count + 1);
                Ok(())
            };
            for tile in 0..300 {
                let found = vec![Mass::default(); tile % 30];
                pending.add(tile % 3, &found, |found| add(tile % 3, found)).unwrap();
            }
            pending.finish(add).unwrap();
            assert_eq!(added.map(Cell::into_inner), [1350, 1450, 1550]);
            assert!(calls.get() <= most_calls, "{} calls", calls.get());
            let held: usize = pending.lists.iter().map(Vec::capacity).sum();
            assert!((held * size_of::<Mass>()) as u64 <= bytes);
        }
    }
}
