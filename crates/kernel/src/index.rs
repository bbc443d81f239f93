//! An inverted index of an example block: for each feature, the rows that have it.

use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use rotamax_base::Buffer;

use crate::{nonzero_lanes, prefetch, set_bits};

/// The most rows that an example block can have, since the index numbers them in 16 bits.
pub const MAX_ROWS: usize = 1 << 16;

/// A list is read this many rows at a time, so the last read may run on into the next list.
pub(crate) const LIST_CHUNK: usize = 4;

/// A list's header has this many bits for where the list ends, and its typical value above them.
const END_BITS: u32 = 10;

/// A typical value is stored as the bits of an `f32` from this one up, less [`LEAST_VALUE_CODE`].
/// That gives eight steps in each doubling, from 1/32 to 8.
const VALUE_SHIFT: u32 = 20;
const LEAST_VALUE_CODE: u32 = (1.0_f32 / 32.0).to_bits() >> VALUE_SHIFT;
const LARGEST_VALUE_CODE: u32 = 0xffff >> END_BITS;

/// The index is built in *ranges* of this many features, whose counts fit in the fastest cache.
const RANGE_FEATURES: u32 = 1 << END_BITS;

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
    /// The feature's range, or a number beyond all ranges if the entry is to be left out.
    range: u32,
    /// From the lowest bits up: the feature's place in its range, the [`value_code`], and the row.
    packed: u32,
}

impl Entry {
    /// `relative_value` is the value divided by the typical magnitude in its row. The index leaves the
    /// entry out unless that is positive, and the feature is one of its `features`.
    #[inline(always)]
    pub fn new(row: u16, feature: u32, relative_value: f32, features: u32) -> Self {
        let is_wanted = (relative_value > 0.0) & (feature < features);
        Self {
            range: if is_wanted { feature / RANGE_FEATURES } else { u32::MAX },
            packed: u32::from(row) << 16
                | value_code(relative_value) << END_BITS
                | (feature % RANGE_FEATURES),
        }
    }
}

/// The nearest code for a typical value. See [`VALUE_SHIFT`].
#[inline(always)]
fn value_code(value: f32) -> u32 {
    let code = value.to_bits().wrapping_add(1 << (VALUE_SHIFT - 1)) >> VALUE_SHIFT;
    code.saturating_sub(LEAST_VALUE_CODE).min(LARGEST_VALUE_CODE)
}

#[inline(always)]
fn value_of_code(code: u32) -> f32 {
    f32::from_bits((code + LEAST_VALUE_CODE) << VALUE_SHIFT)
}

/// A source of entries that can be read more than once, in the order of their rows.
pub(crate) trait Entries {
    /// Calls `visit` with a few entries at a time.
    fn for_each_batch(&self, visit: impl FnMut(&[Entry]));
}

/// What is known of each feature of a range while its lists are built.
#[derive(Clone, Copy, Default)]
struct ListTotal {
    rows: u32,
    values: f32,
    /// Where the list's next row goes.
    free_place: u32,
}

impl IndexArrays {
    /// Builds the index of `entries` for the first `features` features. It sorts them by range and then
    /// by feature, because one counting sort of millions of features would miss the cache at every step.
    #[inline(always)]
    pub fn new(features: u32, entries: &impl Entries) -> Self {
        let (sorted, ends) = sort_by_range(features.div_ceil(RANGE_FEATURES), entries);
        let sorted: &[u32] = cast_slice(&sorted);
        let rows = ends.last().map_or(0, |&end| end as usize);
        let groups = features.div_ceil(32) as usize;
        let most_words = rows.min(features as usize) + rows + rows / 32 + LIST_CHUNK;
        let mut index = Self {
            directory: Vec::with_capacity(groups + 33),
            lists: Vec::with_capacity(most_words),
        };
        let (mut totals, mut start) = ([ListTotal::default(); RANGE_FEATURES as usize], 0);
        for end in ends {
            index.push_range(&sorted[start..end as usize], &mut totals);
            start = end as usize;
        }
        index.directory.truncate(groups);
        index.directory.push(DirectoryEntry { present: 0, start: index.lists.len() as u32 });
        index.lists.extend([0; LIST_CHUNK]);
        index
    }

    /// Appends the groups of one range, given its packed `entries`. The `totals` have no rows before and after.
    #[inline(always)]
    fn push_range(&mut self, entries: &[u32], totals: &mut [ListTotal; RANGE_FEATURES as usize]) {
        let mut is_present = [[0; 32]; RANGE_FEATURES as usize / 32];
        for entry in entries {
            let place = (entry % RANGE_FEATURES) as usize;
            totals[place].rows += 1;
            totals[place].values += value_of_code(entry >> END_BITS & LARGEST_VALUE_CODE);
            is_present.as_flattened_mut()[place] = 1;
        }
        let mut start = self.lists.len() as u32;
        let most_headers = 2 * entries.len().min(RANGE_FEATURES as usize);
        self.lists.resize(self.lists.len() + most_headers + entries.len(), 0);
        for (is_present, totals) in is_present.iter().zip(totals.as_chunks_mut().0) {
            start = self
                .push_group(DirectoryEntry { present: nonzero_lanes(is_present), start }, totals);
        }
        self.lists.truncate(start as usize);
        for entry in entries {
            let free = &mut totals[(entry % RANGE_FEATURES) as usize].free_place;
            self.lists[*free as usize] = (entry >> 16) as u16;
            *free += 1;
        }
    }

    /// Writes the headers of a group, and leaves in its `totals` only the place of each list's first row.
    /// Returns where the group ends.
    #[inline(always)]
    fn push_group(&mut self, group: DirectoryEntry, totals: &mut [ListTotal; 32]) -> u32 {
        let is_long =
            set_bits(group.present).map(|it| totals[it].rows).sum::<u32>() >> END_BITS > 0;
        let (first, mut end) =
            (group.start + (group.present.count_ones() << u32::from(is_long)), 0);
        let headers = (group.start as usize..).step_by(1 + usize::from(is_long));
        for (feature, header) in set_bits(group.present).zip(headers) {
            let ListTotal { rows, values, .. } = totals[feature];
            totals[feature] = ListTotal { free_place: first + end, ..ListTotal::default() };
            end += rows;
            let code = value_code(values / rows as f32);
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

/// Returns the packed entries in the order of their ranges, and where each of the `ranges` ends.
#[inline(always)]
fn sort_by_range(ranges: u32, entries: &impl Entries) -> (Buffer, Vec<u32>) {
    const ENTRIES_IN_A_LINE: usize = 16;
    // The entries that are left out get a last range, because no processor could predict a branch.
    let mut places = vec![0_u32; ranges as usize + 1];
    entries.for_each_batch(
        #[inline(always)]
        |batch| batch.iter().for_each(|entry| places[entry.range.min(ranges) as usize] += 1),
    );
    let count = places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
    let mut buffer = Buffer::with_any_contents(size_of::<u32>() * count as usize);
    let sorted: &mut [u32] = cast_slice_mut(&mut buffer);
    entries.for_each_batch(
        #[inline(always)]
        |batch| {
            for entry in batch {
                let place = &mut places[entry.range.min(ranges) as usize];
                // The processor cannot follow thousands of streams by itself.
                prefetch(sorted.as_ptr().wrapping_add(*place as usize + ENTRIES_IN_A_LINE), 1);
                sorted[*place as usize] = entry.packed;
                *place += 1;
            }
        },
    );
    places.pop();
    (buffer, places)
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
            relative_value: value_of_code(code),
        }
    }

    /// Prefetches up to `LINES` cache lines from the start of a list's rows.
    #[inline(always)]
    pub fn prefetch_rows<const LINES: u32>(&self, list: List) {
        for line in 0..LINES {
            let place = list.start + list.rows.max(LIST_CHUNK as u32 - 1).min(32 * line);
            prefetch(self.lists.as_ptr().wrapping_add(place as usize), 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Entries for Vec<Entry> {
        fn for_each_batch(&self, visit: impl FnMut(&[Entry])) {
            self.chunks(16).for_each(visit);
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
                (row, feature)
            }));
            let entry = |&(row, feature): &(u16, u32)| Entry::new(row, feature, 0.76, features);
            let left_out =
                [Entry::new(5000, 1, -1.0, features), Entry::new(5000, features, 1.0, features)];
            let index = IndexArrays::new(
                features,
                &Vec::from_iter(entries.iter().map(entry).chain(left_out)),
            );
            for feature in 0..=features {
                let wanted = entries.iter().filter(|it| it.1 == feature).map(|it| &it.0);
                assert!(wanted.eq(rows_with(&index, feature)), "feature {feature}");
            }
        }
    }

    #[test]
    fn indexes_that_would_pass_their_bound_lose_their_rarest_features() {
        let entry = |n: u32| Entry::new(n as u16, 7 * n, 0.75, 1_400_000);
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
