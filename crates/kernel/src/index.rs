//! An inverted index of an example block: for each feature, the rows that have it.

use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable};

use crate::prefetch;

/// The most rows that an example block can have, since the index numbers them in 16 bits.
pub const MAX_ROWS: usize = 1 << 16;

/// The index is built from about this many entries at a time, whose memory is prefetched together.
pub(crate) const BATCH_ENTRIES: usize = 256;

/// A list is read this many rows at a time, so the last read may run on into the next list.
pub(crate) const LIST_CHUNK: usize = 4;

/// A list's header has this many bits for where the list ends, and its typical value above them.
const END_BITS: u32 = 10;

/// A typical value is stored as the bits of an `f32` from this one up, less [`LEAST_VALUE_CODE`].
/// That gives eight steps in each doubling, from 1/32 to 8.
const VALUE_SHIFT: u32 = 20;
const LEAST_VALUE_CODE: u32 = (1.0_f32 / 32.0).to_bits() >> VALUE_SHIFT;

/// The indexes of an example block may take this many bytes, and so many more for each non-zero.
/// Text usually takes a little less. The rarest features of a block that needs more give no hints.
const ALLOWED_BYTES: u64 = 256 << 10;
const ALLOWED_BYTES_PER_NONZERO: u64 = 3;

/// Says which of a *group* of 32 consecutive features have a list, and where those lists are.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct DirectoryEntry {
    present: u32,
    /// The group's place in [`InvertedIndex::lists`], and the flag [`LONG_GROUP`].
    start: u32,
}

/// Marks a group that has too many rows for [`END_BITS`].
const LONG_GROUP: u32 = 1 << 31;

/// For each feature, a list of the rows that have it. An example block has one index for its
/// positive values, and one for its negative values.
///
/// A list does not hold the rows' values. It holds one typical value, relative to the typical
/// value of the row. For tf-idf, the product of the two is close to the real value.
#[derive(Clone, Copy)]
pub(crate) struct InvertedIndex<'a> {
    /// An entry for each group, and then an empty one that stands for all later groups.
    pub directory: &'a [DirectoryEntry],
    /// Each group has a header for each of its lists, and then the lists' rows. In a long group, each
    /// header is followed by the upper bits of its list's end. Most groups fit in a cache line.
    pub lists: &'a [u16],
}

/// Owns the arrays of an [`InvertedIndex`] until they are copied into the example block's buffer.
#[derive(Default)]
pub(crate) struct IndexArrays {
    pub directory: Vec<DirectoryEntry>,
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
    /// The number of the example block's non-zeros, which is at least that of the entries.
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
        // Until the groups are laid out, `start` is the number of a group's first list.
        let mut lists = 0;
        for entry in &mut directory {
            entry.start = lists;
            lists += entry.present.count_ones();
        }
        match lists as usize == directory.len() * 32 {
            true => Self::with_lists(&directory, lists, entries, |feature| feature as usize),
            false => Self::with_lists(&directory, lists, entries, |feature| {
                let entry = directory[feature as usize / 32];
                (entry.start + entry.lists_before(feature)) as usize
            }),
        }
    }

    /// Builds the `count` lists of these `groups` by a counting sort. `list_of` gives the number of a
    /// feature's list.
    #[inline(always)]
    fn with_lists(
        groups: &[DirectoryEntry],
        count: u32,
        entries: &impl Entries,
        list_of: impl Fn(u32) -> usize,
    ) -> Self {
        let mut totals = vec![(0_u32, 0.0_f32); count as usize];
        for_each_with_slot(entries, &list_of, &mut totals, |(count, sum), entry| {
            (*count, *sum) = (*count + 1, *sum + entry.relative_value);
        });
        let rows: usize = totals.iter().map(|&(count, _)| count as usize).sum();
        let mut index = Self {
            directory: Vec::with_capacity(groups.len() + 1),
            lists: vec![0; totals.len() + rows + rows / 32 + LIST_CHUNK],
        };
        let (mut free_places, mut start) = (Vec::with_capacity(totals.len()), 0);
        for &DirectoryEntry { present, .. } in groups {
            let lists = &totals[free_places.len()..][..present.count_ones() as usize];
            start = index.push_group(DirectoryEntry { present, start }, lists, &mut free_places);
        }
        index.directory.push(DirectoryEntry { present: 0, start });
        for_each_with_slot(entries, &list_of, &mut free_places, |free, entry| {
            index.lists[*free as usize] = entry.row;
            *free += 1;
        });
        index.lists.truncate(start as usize + LIST_CHUNK);
        index
    }

    /// Writes the headers of a group, given each list's number of rows and the sum of its values. Appends
    /// the place of each list's first row to `firsts`, and returns where the group ends.
    #[inline(always)]
    fn push_group(
        &mut self,
        group: DirectoryEntry,
        lists: &[(u32, f32)],
        firsts: &mut Vec<u32>,
    ) -> u32 {
        let is_long = lists.iter().map(|&(rows, _)| rows).sum::<u32>() >> END_BITS > 0;
        let (first, mut end) = (group.start + ((lists.len() as u32) << u32::from(is_long)), 0);
        for (header, &(rows, sum)) in
            (group.start as usize..).step_by(1 + usize::from(is_long)).zip(lists)
        {
            firsts.push(first + end);
            end += rows;
            let code =
                ((sum / rows.max(1) as f32).to_bits() + (1 << (VALUE_SHIFT - 1))) >> VALUE_SHIFT;
            let code = code.saturating_sub(LEAST_VALUE_CODE).min(0xffff >> END_BITS);
            self.lists[header] = ((code << END_BITS) + end % (1 << END_BITS)) as u16;
            if is_long {
                self.lists[header + 1] = (end >> END_BITS) as u16;
            }
        }
        let flag = if is_long { LONG_GROUP } else { 0 };
        self.directory.push(DirectoryEntry { start: group.start | flag, ..group });
        first + end
    }

    /// Drops the same last groups from the indexes of both signs, until they take no more than an
    /// example block with this many non-zeros is allowed.
    pub fn keep_within_bound(mut indexes: [&mut Self; 2], nonzeros: u64) {
        let most = indexes.iter().map(|it| it.directory.len()).max().unwrap_or(0);
        let fits = |&groups: &usize| {
            let bytes = |(groups, end)| groups * size_of::<DirectoryEntry>() + 2 * end;
            let both: usize =
                indexes.iter().filter_map(|it| it.first_groups(groups)).map(bytes).sum();
            both as u64 <= ALLOWED_BYTES + ALLOWED_BYTES_PER_NONZERO * nonzeros
        };
        let kept = (0..most).rev().find(fits).unwrap_or(0);
        for index in &mut indexes {
            if let Some((groups, end)) = index.first_groups(kept) {
                index.directory.truncate(groups + 1);
                index.directory[groups].present = 0;
                index.lists.truncate(end + LIST_CHUNK);
            }
        }
    }

    /// How many of the first `groups` groups there are, and where they end, unless the index is empty.
    fn first_groups(&self, groups: usize) -> Option<(usize, usize)> {
        let groups = groups.min(self.directory.len().checked_sub(1)?);
        Some((groups, (self.directory[groups].start & !LONG_GROUP) as usize))
    }

    /// The most memory that the indexes of both signs take together.
    pub fn max_bytes(features: u32, nonzeros: u64) -> u64 {
        let features = u64::from(features).next_multiple_of(32);
        let whole =
            features / 2 + 2 * ((nonzeros + 64).min(2 * features) + nonzeros + nonzeros / 32);
        let ends = 2 * (size_of::<DirectoryEntry>() + 2 * LIST_CHUNK) as u64;
        ends + whole.min(ALLOWED_BYTES + ALLOWED_BYTES_PER_NONZERO * nonzeros)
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

impl DirectoryEntry {
    /// Where the header of the group's list with this number is.
    #[inline(always)]
    fn header(self, number: u32) -> u32 {
        (self.start & !LONG_GROUP) + (number << (self.start / LONG_GROUP))
    }

    /// How many of the group's earlier features have a list.
    #[inline(always)]
    fn lists_before(self, feature: u32) -> u32 {
        (self.present & ((1 << (feature % 32)) - 1)).count_ones()
    }
}

/// One feature's list.
#[derive(Clone, Copy, Default)]
pub(crate) struct List {
    /// Where its rows start in [`InvertedIndex::lists`].
    pub start: u32,
    pub rows: u32,
    pub relative_value: f32,
}

impl InvertedIndex<'_> {
    pub fn is_empty(&self) -> bool {
        self.directory.is_empty()
    }

    #[inline(always)]
    fn group_of(&self, feature: u32) -> DirectoryEntry {
        self.directory[(feature as usize / 32).min(self.directory.len() - 1)]
    }

    /// Prefetches what [`Self::has_list`] reads.
    #[inline(always)]
    pub fn prefetch_feature(&self, feature: u32) {
        prefetch(self.directory.as_ptr().wrapping_add(feature as usize / 32), 1);
    }

    /// Whether the feature has a list. If so, what [`Self::list`] reads is prefetched.
    #[inline(always)]
    pub fn has_list(&self, feature: u32) -> bool {
        let group = self.group_of(feature);
        let exists = group.present >> (feature % 32) & 1 == 1;
        let header = group.header(group.lists_before(feature));
        prefetch(
            self.lists.as_ptr().wrapping_add(select_unpredictable(exists, header, 0) as usize),
            1,
        );
        exists
    }

    /// The list of a feature that has one.
    #[inline(always)]
    pub fn list(&self, feature: u32) -> List {
        let group = self.group_of(feature);
        let number = group.lists_before(feature);
        let read = |number: u32| {
            let &[header, upper] =
                self.lists[group.header(number) as usize..].first_chunk().expect("it is padded");
            let upper = u32::from(upper) * (group.start / LONG_GROUP);
            (
                u32::from(header) >> END_BITS,
                (upper << END_BITS) + u32::from(header) % (1 << END_BITS),
            )
        };
        let ((code, end), (_, before)) = (read(number), read(number.saturating_sub(1)));
        let start = select_unpredictable(number > 0, before, 0);
        List {
            start: group.header(group.present.count_ones()) + start,
            rows: end - start,
            relative_value: f32::from_bits((code + LEAST_VALUE_CODE) << VALUE_SHIFT),
        }
    }

    /// Prefetches up to two cache lines from the start of a list's rows.
    #[inline(always)]
    pub fn prefetch_rows(&self, list: List) {
        for place in [list.start, list.start + list.rows.clamp(LIST_CHUNK as u32, 33) - 1] {
            prefetch(self.lists.as_ptr().wrapping_add(place as usize), 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Entries for Vec<Entry> {
        fn count(&self) -> usize {
            self.len()
        }

        fn for_each_batch(&self, visit: impl FnMut(&[Entry])) {
            self.chunks(BATCH_ENTRIES).for_each(visit);
        }
    }

    fn rows_with(arrays: &IndexArrays, feature: u32) -> &[u16] {
        let index = InvertedIndex { directory: &arrays.directory, lists: &arrays.lists };
        let list = if index.has_list(feature) { index.list(feature) } else { List::default() };
        assert!(list.rows == 0 || list.relative_value == 0.75);
        &arrays.lists[list.start as usize..][..list.rows as usize]
    }

    #[test]
    fn each_feature_has_its_rows_in_long_groups_and_in_short_ones() {
        for features in [100, 20_000] {
            let entries = Vec::from_iter((0..5000).map(|row| {
                let draw = crate::mix(row.into());
                let feature = (draw as u32 % features) >> (draw >> 60);
                Entry { row, feature, relative_value: 0.76 }
            }));
            let index = IndexArrays::new(features, &entries);
            for feature in 0..features {
                let wanted = entries.iter().filter(|it| it.feature == feature).map(|it| &it.row);
                assert!(wanted.eq(rows_with(&index, feature)), "feature {feature}");
            }
        }
    }

    #[test]
    fn indexes_that_would_pass_their_bound_lose_their_rarest_features() {
        let entry = |n: u32| Entry { row: n as u16, feature: 7 * n, relative_value: 0.75 };
        let entries = Vec::from_iter((0..200_000).map(entry));
        let mut both = [(); 2].map(|()| IndexArrays::new(1_400_000, &entries));
        IndexArrays::keep_within_bound(both.each_mut(), 400_000);
        let bytes = 2 * (size_of_val(&*both[0].directory) + size_of_val(&*both[0].lists)) as u64;
        let bound = IndexArrays::max_bytes(1_400_000, 400_000);
        assert!((bound - 100..=bound).contains(&bytes), "{bytes} against {bound}");
        assert_eq!(rows_with(&both[1], 7 * 60_000), [60_000]);
        assert_eq!(rows_with(&both[1], 7 * 199_999), []);
    }
}
