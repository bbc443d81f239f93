//! The ranges of pages that have been freed, and are still mapped so that they can be used again.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// A set of addresses. Ranges that touch are joined, so the pages of small allocations can serve a large one.
///
/// The trees' nodes are small, so allocating one never asks for a mapping.
pub(crate) struct FreedPages {
    bytes: usize,
    /// The least that `bytes` has been since [`Self::take_unused_bytes`].
    unused_bytes: usize,
    /// The end of each range, by its start.
    ends: BTreeMap<usize, usize>,
    /// The length and the start of each range.
    by_length: BTreeSet<(usize, usize)>,
}

impl FreedPages {
    pub const fn new() -> Self {
        Self { bytes: 0, unused_bytes: 0, ends: BTreeMap::new(), by_length: BTreeSet::new() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a range that overlaps no other.
    pub fn add(&mut self, Range { mut start, mut end }: Range<usize>) {
        self.bytes += end - start;
        if let Some((&before, _)) = self.ends.range(..start).next_back().filter(|it| *it.1 == start)
        {
            self.unlist(before);
            start = before;
        }
        end = self.unlist(end).unwrap_or(end);
        self.list(start..end);
    }

    /// Removes `length` bytes from the shortest range that has them, and returns where they start.
    pub fn take(&mut self, length: usize) -> Option<usize> {
        let &(_, start) = self.by_length.range((length, 0)..).next()?;
        self.take_at(start..start + length).then_some(start)
    }

    /// Removes `wanted` if a range begins with it, and returns whether one does.
    pub fn take_at(&mut self, wanted: Range<usize>) -> bool {
        let Some(&end) = self.ends.get(&wanted.start).filter(|&&end| wanted.end <= end) else {
            return false;
        };
        self.unlist(wanted.start);
        self.list(wanted.end..end);
        self.bytes -= wanted.len();
        self.unused_bytes = self.unused_bytes.min(self.bytes);
        true
    }

    /// If there are more than `limit_bytes`, removes the shortest range, or as much of it as is too much.
    pub fn take_excess(&mut self, limit_bytes: usize) -> Option<Range<usize>> {
        let excess = self.bytes.checked_sub(limit_bytes).filter(|&it| it > 0)?;
        let &(length, start) = self.by_length.first()?;
        let taken = start..start + length.min(excess);
        self.take_at(taken.clone()).then_some(taken)
    }

    /// Returns how many bytes nobody has needed since the last call.
    pub fn take_unused_bytes(&mut self) -> usize {
        std::mem::replace(&mut self.unused_bytes, self.bytes)
    }

    fn list(&mut self, range: Range<usize>) {
        if !range.is_empty() {
            self.ends.insert(range.start, range.end);
            self.by_length.insert((range.len(), range.start));
        }
    }

    /// Returns the end of the range that had this start.
    fn unlist(&mut self, start: usize) -> Option<usize> {
        let end = self.ends.remove(&start)?;
        self.by_length.remove(&(end - start, start));
        Some(end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_are_joined_and_the_shortest_range_that_fits_is_cut() {
        let mut freed = FreedPages::new();
        [10..20, 30..40, 100..115, 20..30].into_iter().for_each(|it| freed.add(it));
        assert_eq!([31, 12, 25, 5].map(|it| freed.take(it)), [None, Some(100), Some(10), Some(35)]);
        assert!(!freed.take_at(112..116) && freed.take_at(112..114));
        assert_eq!(freed.bytes(), 1);
    }

    #[test]
    fn the_shortest_ranges_are_the_excess() {
        let mut freed = FreedPages::new();
        [0..50, 60..70].into_iter().for_each(|it| freed.add(it));
        assert_eq!([45; 3].map(|it| freed.take_excess(it)), [Some(60..70), Some(0..5), None]);
    }

    #[test]
    fn bytes_that_were_taken_and_freed_again_are_not_unused() {
        let mut freed = FreedPages::new();
        freed.add(0..50);
        assert_eq!(freed.take_unused_bytes(), 0);
        let start = freed.take(20).unwrap();
        freed.add(start..start + 20);
        assert_eq!([(); 2].map(|()| freed.take_unused_bytes()), [30, 50]);
    }
}
