//! A class block's weights while a thread is training them.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use rotamax_base::Buffer;

use crate::{LANES, mix, nonzero_lanes, set_bits};

/// When a weight passes this, all are halved, which leaves room for the next tile's updates.
const LARGEST_SAFE_WEIGHT: i16 = 1 << 14;

/// One feature's weight for each class of a block, as multiples of the block's unit. It is exactly
/// one cache line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct WeightRow(pub [i16; LANES]);

impl WeightRow {
    /// The largest weight and the negated smallest, neither less than zero.
    #[inline(always)]
    pub fn peaks(&self) -> [i16; 2] {
        crate::simd::peaks(&self.0)
    }

    /// The row with zeros in place of the weights whose magnitude is under `least`.
    #[inline(always)]
    #[must_use]
    pub fn without_small(mut self, least: i16) -> Self {
        for weight in &mut self.0 {
            *weight = if *weight >= least || *weight <= -least { *weight } else { 0 };
        }
        self
    }
}

/// With more features than this, the table of slots does not stay in a core's cache.
const CACHED_FEATURES: usize = 1 << 17;

/// Finds features' slots in a [`WeightTable`].
#[derive(Clone, Copy)]
pub(crate) struct SlotFinder<'a> {
    pub slots: &'a [u32],
    /// A bit for each feature that has a slot, if `slots` is so large that it pays to look here first.
    pub present: Option<&'a [u32]>,
}

impl SlotFinder<'_> {
    #[inline(always)]
    pub fn find(self, feature: u32) -> u32 {
        let Some(present) = self.present else { return self.slots[feature as usize] };
        // An absent feature reads the first slot and discards it, which needs no branch.
        let mask = (present[feature as usize / 32] >> (feature % 32) & 1).wrapping_neg();
        self.slots[(feature & mask) as usize] & mask
    }
}

/// The rows of weights of the features that one class block uses.
///
/// A feature's row is found through its *slot*. Slot 0 is a row of zeros that stands for every
/// absent feature. The numbering of slots depends on where a lap was last interrupted, so no result
/// may depend on it.
///
/// A *full* table has a row for every feature instead, and a feature's slot is its own number. That
/// saves the lookup when every row is scored and can change any weight.
pub struct WeightTable {
    is_full: bool,
    /// The value of a weight of 1 in a [`WeightRow`]. The L2 penalty shrinks this, not the rows.
    pub unit: f64,
    /// A `u32` for each feature of the data set. It is empty in a full table.
    slot_by_feature: Buffer,
    /// A bit for each feature that has a slot, by which rows are listed in feature order. In a full
    /// table, this and `changed` together mark the rows that may not be zero.
    present: Vec<u64>,
    /// A [`WeightRow`] for each slot. Pages that are never written take no memory.
    rows: Buffer,
    feature_by_slot: Vec<u32>,
    /// Each slot's [`WeightRow::peaks`], padded to whole vectors.
    peaks: [Vec<[i16; LANES]>; 2],
    /// A bit for each slot whose row has changed since its peaks were worked out.
    changed: Vec<u64>,
    max_features: usize,
}

impl WeightTable {
    /// An empty table for a data set with `features` features, with room for `capacity` of them.
    pub fn new(features: u32, capacity: u32) -> Self {
        let (features, slots) = (features as usize, capacity as usize + 1);
        let mut feature_by_slot = Vec::with_capacity(slots);
        feature_by_slot.push(0);
        Self {
            is_full: false,
            unit: 1.0,
            slot_by_feature: Buffer::zeroed(features * size_of::<u32>()),
            present: vec![0; features.div_ceil(64)],
            rows: Buffer::zeroed(slots * size_of::<WeightRow>()),
            feature_by_slot,
            peaks: [(); 2].map(|()| vec![[0; LANES]; slots.div_ceil(LANES)]),
            changed: vec![0; slots.div_ceil(64)],
            max_features: capacity as usize,
        }
    }

    /// A full table of zeros for a data set with `features` features.
    pub fn full(features: u32) -> Self {
        Self {
            is_full: true,
            present: vec![0; (features as usize + 1).div_ceil(64)],
            feature_by_slot: (0..=features).collect(),
            ..Self::new(0, features)
        }
    }

    /// The most memory that [`Self::new`] or [`Self::full`] can come to use.
    pub fn memory_bytes(features: u32, capacity: u32) -> u64 {
        u64::from(features) * 33 / 8 + (u64::from(capacity) + 64) * 73
    }

    /// Empties the table for a class block that may use at most `max_features` features.
    pub fn reset(&mut self, unit: f64, max_features: u32) {
        assert!((max_features as usize) < self.rows.len() / size_of::<WeightRow>());
        (self.unit, self.max_features) = (unit, max_features as usize);
        if self.is_full {
            let rows: &mut [WeightRow] = cast_slice_mut(&mut self.rows);
            for (word, (present, changed)) in
                self.present.iter_mut().zip(&mut self.changed).enumerate()
            {
                for bit in set_bits(std::mem::take(present) | std::mem::take(changed)) {
                    rows[word * 64 + bit] = WeightRow::default();
                }
            }
            return;
        }
        let slots: &mut [u32] = cast_slice_mut(&mut self.slot_by_feature);
        for &feature in &self.feature_by_slot[1..] {
            slots[feature as usize] = 0;
            self.present[feature as usize / 64] = 0;
        }
        self.truncate(1);
    }

    /// How many features have a row.
    pub fn features(&self) -> usize {
        self.feature_by_slot.len() - 1
    }

    /// Gives `feature` this row. Returns false if the feature is new and there is no room.
    #[inline]
    pub fn insert(&mut self, feature: u32, row: &WeightRow) -> bool {
        let slot = if self.is_full { feature } else { self.slot_or_new(feature) };
        let has_room = self.is_full || slot != 0;
        if has_room {
            *self.row_in_slot_mut(slot) = *row;
        }
        has_room
    }

    /// The feature's row, if it has one.
    pub fn row_mut(&mut self, feature: u32) -> Option<&mut WeightRow> {
        let slot = self.slot_of(feature as usize);
        (self.is_full || slot != 0).then(|| self.row_in_slot_mut(slot))
    }

    /// Each feature that has a row, with the row, in feature order.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &WeightRow)> {
        let bits = |word| self.present[word] | if self.is_full { self.changed[word] } else { 0 };
        let features_in = move |word| set_bits(bits(word)).map(move |bit| word * 64 + bit);
        let (features, rows) = ((0..self.present.len()).flat_map(features_in), self.rows());
        features.map(|feature| (feature as u32, &rows[self.slot_of(feature) as usize]))
    }

    #[inline(always)]
    fn slot_of(&self, feature: usize) -> u32 {
        if self.is_full { feature as u32 } else { self.slots().slots[feature] }
    }

    #[inline(always)]
    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }

    /// Removes the rows in which every weight's magnitude is under `least`.
    fn remove_weak_rows(&mut self, least: i16) {
        assert!(!self.is_full);
        let slots: &mut [u32] = cast_slice_mut(&mut self.slot_by_feature);
        let rows: &mut [WeightRow] = cast_slice_mut(&mut self.rows);
        let mut kept = 1;
        for slot in 1..self.feature_by_slot.len() {
            let feature = self.feature_by_slot[slot];
            if rows[slot].peaks().iter().all(|&peak| peak < least) {
                slots[feature as usize] = 0;
                self.present[feature as usize / 64] &= !(1 << (feature % 64));
            } else {
                (rows[kept], self.feature_by_slot[kept]) = (rows[slot], feature);
                slots[feature as usize] = kept as u32;
                kept += 1;
            }
        }
        self.truncate(kept);
        self.mark_all_changed();
    }

    /// Removes the `count` rows whose largest magnitude is least, and any that tie with them.
    pub fn remove_weakest_rows(&mut self, count: usize) {
        let rows = &self.rows()[1..self.feature_by_slot.len()];
        let mut magnitudes: Vec<i16> =
            rows.iter().map(WeightRow::peaks).map(|[up, down]| up.max(down)).collect();
        let (_, &mut last_to_go, _) = magnitudes.select_nth_unstable(count.max(1) - 1);
        self.remove_weak_rows(last_to_go.saturating_add(1));
    }

    /// Brings the peaks up to date. If the unit has shrunk under `least_unit`, or a weight is close
    /// to overflowing, the unit is doubled as often as needed. `key` seeds the rounding.
    #[inline(always)]
    pub(crate) fn prepare(&mut self, least_unit: f64, key: u64) {
        let mut doublings = u32::from(self.refresh_peaks() > LARGEST_SAFE_WEIGHT);
        while self.unit * f64::from(1 << doublings) < least_unit && doublings < 15 {
            doublings += 1;
        }
        if doublings == 0 {
            return;
        }
        let rows: &mut [WeightRow] = cast_slice_mut(&mut self.rows);
        for (slot, (row, &feature)) in rows.iter_mut().zip(&self.feature_by_slot).enumerate() {
            // Rows of zeros are not written, so that their pages need never exist.
            if nonzero_lanes(&row.0) == 0 {
                continue;
            }
            let dither = (mix(key ^ u64::from(feature)) >> (64 - doublings)) as i32;
            for weight in &mut row.0 {
                *weight = ((i32::from(*weight) + dither) >> doublings) as i16;
            }
            self.changed[slot / 64] |= 1 << (slot % 64);
        }
        self.unit *= f64::from(1 << doublings);
        self.refresh_peaks();
    }

    /// Returns the largest magnitude in the rows that had changed.
    #[inline(always)]
    fn refresh_peaks(&mut self) -> i16 {
        let rows: &[WeightRow] = cast_slice(&self.rows);
        let [ups, downs] = self.peaks.each_mut().map(|peaks| peaks.as_flattened_mut());
        let mut largest = 0;
        for word in 0..self.feature_by_slot.len().div_ceil(64) {
            if self.is_full {
                self.present[word] |= self.changed[word];
            }
            for bit in set_bits(std::mem::take(&mut self.changed[word])) {
                let slot = word * 64 + bit;
                [ups[slot], downs[slot]] = rows[slot].peaks();
                largest = largest.max(ups[slot]).max(downs[slot]);
            }
        }
        largest
    }

    fn mark_all_changed(&mut self) {
        for slot in 1..self.feature_by_slot.len() {
            self.changed[slot / 64] |= 1 << (slot % 64);
        }
    }

    /// Forgets the slots from `slots` on, and all peaks.
    fn truncate(&mut self, slots: usize) {
        let used = self.feature_by_slot.len();
        self.peaks.iter_mut().for_each(|peaks| peaks[..used.div_ceil(LANES)].fill([0; LANES]));
        self.changed[..used.div_ceil(64)].fill(0);
        self.feature_by_slot.truncate(slots);
    }

    #[inline(always)]
    pub(crate) fn slots(&self) -> SlotFinder<'_> {
        let slots: &[u32] = cast_slice(&self.slot_by_feature);
        SlotFinder {
            slots,
            present: (slots.len() > CACHED_FEATURES).then(|| cast_slice(&self.present)),
        }
    }

    #[inline(always)]
    pub(crate) fn rows(&self) -> &[WeightRow] {
        cast_slice(&self.rows)
    }

    #[inline(always)]
    pub(crate) fn feature_in_slot(&self, slot: usize) -> u32 {
        self.feature_by_slot[slot]
    }

    /// By slot, the largest weights (`sign` 0) or the negated smallest (`sign` 1).
    #[inline(always)]
    pub(crate) fn peaks(&self, sign: usize) -> &[[i16; LANES]] {
        &self.peaks[sign][..self.feature_by_slot.len().div_ceil(LANES)]
    }

    /// All rows, and the bits in which the caller must mark each slot that it changes.
    #[inline(always)]
    pub(crate) fn rows_and_changed_mut(&mut self) -> (&mut [WeightRow], &mut [u64]) {
        (cast_slice_mut(&mut self.rows), &mut self.changed)
    }

    #[inline(always)]
    fn row_in_slot_mut(&mut self, slot: u32) -> &mut WeightRow {
        let (rows, changed) = self.rows_and_changed_mut();
        changed[slot as usize / 64] |= 1 << (slot % 64);
        &mut rows[slot as usize]
    }

    /// The feature's slot. An absent feature gets a row of zeros, or slot 0 if there is no room.
    #[inline(always)]
    pub(crate) fn slot_or_new(&mut self, feature: u32) -> u32 {
        let slots: &mut [u32] = cast_slice_mut(&mut self.slot_by_feature);
        let slot = &mut slots[feature as usize];
        if *slot == 0 && self.feature_by_slot.len() <= self.max_features {
            *slot = self.feature_by_slot.len() as u32;
            self.feature_by_slot.push(feature);
            self.present[feature as usize / 64] |= 1 << (feature % 64);
            cast_slice_mut(&mut self.rows)[*slot as usize] = WeightRow::default();
        }
        *slot
    }
}
