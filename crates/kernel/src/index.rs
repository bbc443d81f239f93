//! An inverted index of an example block: for each feature, the rows that have it.

use bytemuck::{Pod, Zeroable};

use crate::prefetch;

/// The most rows that an example block can have, since the index numbers them in 16 bits.
pub const MAX_ROWS: usize = 1 << 16;

/// The index is built from about this many entries at a time, whose memory is prefetched together.
pub(crate) const BATCH_ENTRIES: usize = 256;

/// A list is read this many rows at a time, so the last read may run on into the next list.
pub(crate) const LIST_CHUNK: usize = 4;

/// Says which of 32 consecutive features have a list, and how many earlier features have one.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct DirectoryEntry {
    present: u32,
    lists_before: u32,
}

/// For each feature, a list of the rows that have it. An example block has one index for its
/// positive values, and one for its negative values.
///
/// A list does not hold the rows' values. It holds one typical value, relative to the typical
/// value of the row. For tf-idf, the product of the two is close to the real value.
#[derive(Clone, Copy)]
pub(crate) struct InvertedIndex<'a> {
    /// Finds the number of a feature's list. It has one entry for every 32 features.
    pub directory: &'a [DirectoryEntry],
    /// Where each list starts in `lists`, and then where the last one ends.
    pub starts: &'a [u32],
    /// Each list is its typical value (the upper half of an `f32`) followed by its rows.
    pub lists: &'a [u16],
}

/// Owns the arrays of an [`InvertedIndex`] until they are copied into the example block's buffer.
#[derive(Default)]
pub(crate) struct IndexArrays {
    pub directory: Vec<DirectoryEntry>,
    pub starts: Vec<u32>,
    pub lists: Vec<u16>,
}

/// One non-zero of a row, from which the index is built.
#[derive(Clone, Copy, Default)]
pub(crate) struct Entry {
    pub row: u16,
    pub feature: u32,
    /// The value's magnitude, divided by the typical magnitude in its row.
    pub relative_value: f32,
}

/// A source of entries that can be read more than once, in the same order each time.
pub(crate) trait Entries {
    /// An upper bound on the number of entries.
    fn count(&self) -> usize;
    /// Calls `visit` with the entries, in batches of fewer than twice [`BATCH_ENTRIES`].
    fn for_each_batch(&self, visit: impl FnMut(&[Entry]));
}

impl IndexArrays {
    /// Builds the index of `entries`, whose feature numbers are below `features`.
    #[inline(always)]
    pub fn new(features: u32, entries: &impl Entries) -> Self {
        let mut directory = vec![DirectoryEntry::default(); features.div_ceil(32) as usize];
        if (features as usize) < entries.count() / 4 {
            // Most features are present, so giving each a list saves a pass over the entries.
            directory.iter_mut().for_each(|entry| entry.present = u32::MAX);
        } else {
            entries.for_each_batch(|batch| {
                for Entry { feature, .. } in batch {
                    directory[*feature as usize / 32].present |= 1 << (feature % 32);
                }
            });
        }
        let mut lists = 0;
        for entry in &mut directory {
            entry.lists_before = lists;
            lists += entry.present.count_ones();
        }
        let arrays = match lists as usize == directory.len() * 32 {
            true => Self::with_lists(lists, entries, |feature| feature as usize),
            false => Self::with_lists(lists, entries, |feature| find(&directory, feature).0),
        };
        Self { directory, ..arrays }
    }

    /// Builds `count` lists by a counting sort. `list_of` gives the number of a feature's list.
    #[inline(always)]
    fn with_lists(count: u32, entries: &impl Entries, list_of: impl Fn(u32) -> usize) -> Self {
        let mut totals = vec![(0_u32, 0.0_f32); count as usize];
        for_each_with_slot(entries, &list_of, &mut totals, |(count, sum), entry| {
            (*count, *sum) = (*count + 1, *sum + entry.relative_value);
        });
        let length =
            totals.iter().map(|&(count, _)| count as usize + 1).sum::<usize>() + LIST_CHUNK;
        let (mut starts, mut lists) = (Vec::with_capacity(totals.len() + 1), vec![0; length]);
        // While the rows are filled in, `starts[n + 1]` is the next free place in list n.
        let mut start = 0;
        starts.push(0);
        for (count, sum) in totals {
            lists[start as usize] = ((sum / count.max(1) as f32).to_bits() >> 16) as u16;
            starts.push(start + 1);
            start += count + 1;
        }
        for_each_with_slot(entries, &list_of, &mut starts[1..], |free, entry| {
            lists[*free as usize] = entry.row;
            *free += 1;
        });
        Self { directory: Vec::new(), starts, lists }
    }

    /// The most memory that the indexes of both signs take together.
    pub fn max_bytes(features: u32, nonzeros: u64) -> u64 {
        let features = u64::from(features).next_multiple_of(32);
        features / 2
            + 8
            + 4 * LIST_CHUNK as u64
            + (nonzeros + 64).min(2 * features) * 6
            + nonzeros * 2
    }
}

/// Calls `visit` with each entry, in order, and the slot of its list. With many features the slots
/// are not in the cache, so a batch of them is fetched before any is visited.
#[inline(always)]
fn for_each_with_slot<T>(
    entries: &impl Entries,
    list_of: impl Fn(u32) -> usize,
    slots: &mut [T],
    mut visit: impl FnMut(&mut T, Entry),
) {
    let mut lists = [0; 2 * BATCH_ENTRIES];
    entries.for_each_batch(
        #[inline(always)]
        |batch| {
            for (list, entry) in lists.iter_mut().zip(batch) {
                *list = list_of(entry.feature);
                prefetch(slots.as_ptr().wrapping_add(*list), 1);
            }
            lists.iter().zip(batch).for_each(|(&list, &entry)| visit(&mut slots[list], entry));
        },
    );
}

/// The number of the feature's list, and whether it has one at all.
#[inline(always)]
fn find(directory: &[DirectoryEntry], feature: u32) -> (usize, bool) {
    let DirectoryEntry { present, lists_before } = directory[feature as usize / 32];
    let earlier = present & ((1 << (feature % 32)) - 1);
    ((lists_before + earlier.count_ones()) as usize, present >> (feature % 32) & 1 == 1)
}

impl<'a> InvertedIndex<'a> {
    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    /// The number of the feature's list, and whether it has one at all.
    #[inline(always)]
    pub fn find(&self, feature: u32) -> (usize, bool) {
        if self.is_full() { (feature as usize, true) } else { find(self.directory, feature) }
    }

    /// Prefetches what [`Self::find`] or, in a full index, [`Self::locate`] reads first.
    #[inline(always)]
    pub fn prefetch_feature(&self, feature: u32) {
        match self.is_full() {
            true => self.prefetch_start(feature as usize),
            false => prefetch(self.directory.as_ptr().wrapping_add(feature as usize / 32), 1),
        }
    }

    /// Whether the index has a list for every feature, in which case lookups skip the directory.
    #[inline(always)]
    fn is_full(&self) -> bool {
        self.starts.len() > self.directory.len() * 32
    }

    #[inline(always)]
    pub fn prefetch_start(&self, list: usize) {
        prefetch(self.starts.as_ptr().wrapping_add(list), 1);
    }

    /// Where a list starts and ends in [`Self::lists`].
    #[inline(always)]
    pub fn locate(&self, list: usize) -> [u32; 2] {
        [self.starts[list], self.starts[list + 1]]
    }

    /// Prefetches up to two cache lines from the start of a list.
    #[inline(always)]
    pub fn prefetch_list(&self, start: u32, end: u32) {
        for place in [start, (end + LIST_CHUNK as u32 - 2).min(start + 32)] {
            prefetch(self.lists.as_ptr().wrapping_add(place as usize), 1);
        }
    }

    /// Returns the typical relative value of the list at `start`, and a slice that begins with its
    /// rows and runs on to the end of the last list.
    #[inline(always)]
    pub fn list_at(&self, start: u32) -> (f32, &'a [u16]) {
        let list = &self.lists[start as usize..];
        (f32::from_bits(u32::from(list[0]) << 16), &list[1..])
    }
}
