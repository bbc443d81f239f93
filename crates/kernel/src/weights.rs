//! A class block's weights while a thread is training them.

use std::hint::select_unpredictable;

use bytemuck::{cast_slice, cast_slice_mut};
use rotamax_base::Buffer;

use crate::{
    LANES, MAX_ROWS, WeightRow, mix, nonzero_lanes, prefetch,
    simd::{Portable, Simd, list_all_set_bits, list_set_bits},
    slots::{FullSlots, Slots, SparseSlots},
};

/// When any weight exceeds this, all weights are halved, which leaves room for the next tile's
/// updates.
const LARGEST_SAFE_WEIGHT: i16 = 1 << 14;

/// The rows that have changed are listed for this many slots at a time.
const SLOTS_AT_ONCE: usize = 8192;

/// In a pass over scattered rows, each is prefetched this many rows ahead.
const ROWS_AHEAD: usize = 12;
/// Rows that are added in bulk are prefetched this many ahead.
const NEW_ROWS_AHEAD: usize = 128;
/// Working out a row's peaks takes so little time that it needs a longer lead.
const PEAKS_AHEAD: usize = 24;

/// The rows of weights of the features that one class block uses.
///
/// A *sparse* table has rows only for the features that have been added to it, and a *full* table
/// has a row for every feature. They differ only in how a feature's row is found.
pub struct WeightTable {
    /// The value of a weight of 1 in a [`WeightRow`]. The L2 penalty shrinks this, not the rows.
    pub unit: f64,
    slots: Slots,
    /// A [`WeightRow`] for each slot. Pages that are never written take no memory.
    rows: Buffer,
    /// Each slot's [`WeightRow::peaks`], padded to whole vectors.
    peaks: [Vec<[i16; LANES]>; 2],
    /// For each vector of `peaks`, a number that none of them exceeds. Most tiles want few of a large
    /// block's features, and these let them pass over the rest.
    peak_bounds: [Vec<[i16; LANES]>; 2],
    /// A bit for each slot whose row has changed since its peaks were worked out.
    changed: Vec<u64>,
    /// Working memory for listing those slots, which would take long to zero in every tile.
    places: Vec<u16>,
    /// The largest magnitude in the rows that were inserted since [`Self::prepare`] last ran.
    largest_new_weight: i16,
    max_features: usize,
    /// Features with this number or a higher one have their peaks kept at zero, so that screening
    /// ignores them.
    hinted_features: u32,
}

impl WeightTable {
    /// An empty sparse table with room for `capacity` features. Screening takes hints from the
    /// features that are numbered under `hinted_features`.
    pub fn sparse(capacity: u32, hinted_features: u32) -> Self {
        Self::new(Slots::Sparse(SparseSlots::new(capacity)), capacity, hinted_features)
    }

    /// A full table of zeros for a data set with `features` features.
    pub fn full(features: u32) -> Self {
        Self::new(Slots::Full(FullSlots::new(features)), features, 0)
    }

    fn new(slots: Slots, capacity: u32, hinted_features: u32) -> Self {
        let rows = capacity as usize + 1;
        Self {
            unit: 1.0,
            slots,
            rows: Buffer::zeroed(rows * size_of::<WeightRow>()),
            peaks: [(); 2].map(|()| vec![[0; LANES]; rows.div_ceil(LANES)]),
            peak_bounds: [(); 2].map(|()| vec![[i16::MAX; LANES]; rows.div_ceil(LANES * LANES)]),
            changed: vec![0; rows.div_ceil(64)],
            places: vec![0; SLOTS_AT_ONCE],
            largest_new_weight: 0,
            max_features: capacity as usize,
            hinted_features,
        }
    }

    /// The most memory that [`Self::sparse`] can come to use. [`Self::full`] uses less than a
    /// sparse table with room for all the features.
    pub fn memory_bytes(capacity: u32) -> u64 {
        SparseSlots::memory_bytes(capacity) + (u64::from(capacity) + 64) * 69
    }

    /// Empties the table for a class block that has `features` features now, and may come to use
    /// `max_features`.
    pub fn reset(&mut self, unit: f64, features: u32, max_features: u32) {
        assert!((max_features as usize) < self.rows.len() / size_of::<WeightRow>());
        (self.unit, self.max_features) = (unit, max_features as usize);
        self.clear(features.min(max_features) as usize);
    }

    fn clear(&mut self, expected_features: usize) {
        let used = self.slots.len();
        match &mut self.slots {
            // A row is zeroed when its slot is given out again.
            Slots::Sparse(slots) => {
                slots.clear(expected_features);
                for peaks in &mut self.peaks {
                    peaks[..used.div_ceil(LANES)].fill([0; LANES]);
                }
            }
            Slots::Full(slots) => {
                let rows: &mut [WeightRow] = cast_slice_mut(&mut self.rows);
                for slot in slots.in_order(&self.changed) {
                    rows[slot as usize] = WeightRow::default();
                }
                slots.clear();
            }
        }
        self.changed[..used.div_ceil(64)].fill(0);
        self.largest_new_weight = 0;
        self.forget_peak_bounds(used);
    }

    /// Call this whenever the rows of the first `slots` have moved or been replaced.
    fn forget_peak_bounds(&mut self, slots: usize) {
        for bounds in &mut self.peak_bounds {
            bounds[..slots.div_ceil(LANES * LANES)].fill([i16::MAX; LANES]);
        }
    }

    /// How many features have a row.
    pub fn features(&self) -> usize {
        self.slots.len() - 1
    }

    /// Gives a row to each of `features`, which must have none. Returns false if there is no room.
    #[inline(always)]
    pub fn insert_all(&mut self, features: &[u32], rows: &[WeightRow]) -> bool {
        assert_eq!(features.len(), rows.len());
        let mut rows = rows.iter();
        self.insert_with::<Portable>(features, |to| *to = *rows.next().expect("they are as many"))
    }

    /// The same, where `write` writes each row in turn, in its place.
    #[inline(always)]
    pub(crate) fn insert_with<S: Simd>(
        &mut self,
        features: &[u32],
        mut write: impl FnMut(&mut WeightRow),
    ) -> bool {
        let (first, count) = (self.slots.len(), features.len());
        match &mut self.slots {
            Slots::Sparse(_) if first - 1 + count > self.max_features => return false,
            Slots::Sparse(slots) => slots.add_all(features),
            Slots::Full(_) => {
                for feature in features {
                    write(self.row_in_slot_mut(feature + 1));
                }
                return true;
            }
        }
        // The later slots have not been scanned since the table was cleared.
        for bounds in &mut self.peak_bounds {
            bounds.as_flattened_mut()[(first - 1) / LANES] = i16::MAX;
        }
        let rows: &mut [WeightRow] = &mut cast_slice_mut(&mut self.rows)[first..][..count];
        for row in rows.iter_mut() {
            prefetch(std::ptr::from_ref(row).wrapping_add(NEW_ROWS_AHEAD), 1);
            write(row);
        }
        let [ups, downs] = &mut self.peaks;
        let ups = &mut ups.as_flattened_mut()[first..][..count];
        let downs = &mut downs.as_flattened_mut()[first..][..count];
        let (eights, rest) = rows.as_chunks();
        let peaks = ups.as_chunks_mut().0.iter_mut().zip(downs.as_chunks_mut().0);
        for (rows, (ups, downs)) in eights.iter().zip(peaks) {
            [*ups, *downs] = S::peaks_of_rows(rows);
        }
        for (place, row) in (count - rest.len()..).zip(rest) {
            [ups[place], downs[place]] = row.peaks();
        }
        for peaks in [ups, downs] {
            let largest = peaks.iter().fold(0, |largest, &peak| peak.max(largest));
            self.largest_new_weight = self.largest_new_weight.max(largest);
            let hinted = self.hinted_features;
            for (peak, &feature) in peaks.iter_mut().zip(features) {
                *peak *= i16::from(feature < hinted);
            }
        }
        true
    }

    /// The feature's row, if it has one.
    pub fn row_mut(&mut self, feature: u32) -> Option<&mut WeightRow> {
        let slot = self.slots.find::<Portable>(feature);
        (slot != 0).then(|| self.row_in_slot_mut(slot))
    }

    /// Each feature with its row, in feature order. A row may be left out if it was never
    /// written, or if none of its weights has a magnitude of `least`.
    pub fn iter(&self, least: i16) -> impl Iterator<Item = (u32, &WeightRow)> {
        let slots = match &self.slots {
            Slots::Sparse(slots) => slots.in_order(|slot| self.rows()[slot].magnitude() >= least),
            Slots::Full(slots) => slots.in_order(&self.changed),
        };
        let rows = self.rows();
        (0..slots.len()).map(move |i| {
            prefetch(
                rows.as_ptr().wrapping_add(slots[(i + ROWS_AHEAD).min(slots.len() - 1)] as usize),
                1,
            );
            (self.slots.feature(slots[i]), &rows[slots[i] as usize])
        })
    }

    /// Removes the `count` rows whose largest magnitude is least, and any that tie with them.
    /// The table must be sparse.
    pub fn remove_weakest_rows(&mut self, count: usize) {
        self.refresh_peaks::<Portable>();
        let Slots::Sparse(slots) = &mut self.slots else { panic!("a full table keeps every row") };
        let (rows, used): (&mut [WeightRow], _) = (cast_slice_mut(&mut self.rows), slots.len());
        let magnitudes = Vec::from_iter(rows[..used].iter().map(WeightRow::magnitude));
        let last_to_go = *magnitudes[1..].to_vec().select_nth_unstable(count.max(1) - 1).1;
        let [ups, downs] = self.peaks.each_mut().map(|peaks| peaks.as_flattened_mut());
        // The rows keep their order, because sorted features make a smaller snapshot.
        slots.retain(|slot, new_slot| {
            (rows[new_slot], ups[new_slot], downs[new_slot]) = (rows[slot], ups[slot], downs[slot]);
            magnitudes[slot] > last_to_go
        });
        ups[slots.len()..used].fill(0);
        downs[slots.len()..used].fill(0);
        let largest = magnitudes.into_iter().fold(0, i16::max);
        self.largest_new_weight = if largest > last_to_go { largest } else { 0 };
        self.forget_peak_bounds(used);
    }

    /// Brings the peaks up to date. If the unit has shrunk under `least_unit`, or a weight is close
    /// to overflowing, the unit is doubled as often as needed. `key` seeds the rounding.
    #[inline(always)]
    pub(crate) fn prepare<S: Simd>(&mut self, least_unit: f64, key: u64) {
        let mut doublings = u32::from(self.refresh_peaks::<S>() > LARGEST_SAFE_WEIGHT);
        while self.unit * f64::from(1 << doublings) < least_unit && doublings < 15 {
            doublings += 1;
        }
        if doublings == 0 {
            return;
        }
        let rows: &mut [WeightRow] = cast_slice_mut(&mut self.rows);
        for (slot, row) in rows[..self.slots.len()].iter_mut().enumerate() {
            // Rows of zeros are not written, so that their pages need never exist.
            if nonzero_lanes(&row.0) == 0 {
                continue;
            }
            let feature = self.slots.feature(slot as u32);
            let dither = (mix(key ^ u64::from(feature)) >> (64 - doublings)) as i32;
            for weight in &mut row.0 {
                *weight = ((i32::from(*weight) + dither) >> doublings) as i16;
            }
            self.changed[slot / 64] |= 1 << (slot % 64);
        }
        self.unit *= f64::from(1 << doublings);
        self.refresh_peaks::<S>();
    }

    /// Returns the largest magnitude in the rows that were new or had changed.
    #[inline(always)]
    fn refresh_peaks<S: Simd>(&mut self) -> i16 {
        if let Slots::Full(slots) = &mut self.slots {
            slots.note_written(&self.changed);
        }
        let rows: &[WeightRow] = cast_slice(&self.rows);
        let [ups, downs] = self.peaks.each_mut().map(|peaks| peaks.as_flattened_mut());
        let mut bounds = self.peak_bounds.each_mut().map(|bounds| bounds.as_flattened_mut());
        let mut largest = std::mem::take(&mut self.largest_new_weight);
        let changed: &mut [u32] =
            cast_slice_mut(&mut self.changed[..self.slots.len().div_ceil(64)]);
        let (places, features) = (&mut self.places[..], self.slots.feature_by_slot());
        for (number, words) in changed.chunks_mut(SLOTS_AT_ONCE / LANES).enumerate() {
            let count = list_all_set_bits::<S>(words, 0, places);
            words.fill(0);
            // The last tile has just written the rows, but has not touched their features or their peaks.
            let arrays = (rows.as_ptr(), features.as_ptr(), ups.as_ptr(), downs.as_ptr());
            let prefetch_slot = |&place: &u16| {
                let slot = number * SLOTS_AT_ONCE + usize::from(place);
                prefetch(arrays.0.wrapping_add(slot), 1);
                prefetch(arrays.1.wrapping_add(slot), 1);
                prefetch(arrays.2.wrapping_add(slot), 1);
                prefetch(arrays.3.wrapping_add(slot), 1);
            };
            places[..count].iter().take(PEAKS_AHEAD).for_each(prefetch_slot);
            for (i, &place) in places[..count].iter().enumerate() {
                prefetch_slot(&places[(i + PEAKS_AHEAD).min(count - 1)]);
                let slot = number * SLOTS_AT_ONCE + usize::from(place);
                let [up, down] = rows[slot].peaks();
                largest = largest.max(up).max(down);
                let is_hinted = i16::from(self.slots.feature(slot as u32) < self.hinted_features);
                [ups[slot], downs[slot]] = [up * is_hinted, down * is_hinted];
                for (bounds, peak) in bounds.iter_mut().zip([ups[slot], downs[slot]]) {
                    bounds[slot / LANES] = bounds[slot / LANES].max(peak);
                }
            }
        }
        largest
    }

    /// The slots of the rows that [`Self::iter`] gives if it leaves none out, in the same order.
    #[inline(always)]
    pub(crate) fn slots_in_order(&self) -> Vec<u32> {
        match &self.slots {
            Slots::Sparse(slots) => slots.in_order(|_| true),
            Slots::Full(slots) => slots.in_order(&self.changed),
        }
    }

    #[inline(always)]
    pub(crate) fn slots(&self) -> &Slots {
        &self.slots
    }

    #[inline(always)]
    pub(crate) fn rows(&self) -> &[WeightRow] {
        cast_slice(&self.rows)
    }

    /// For each slot of a sparse table, the largest weight if `sign` is 0, or the negated smallest
    /// if it is 1.
    #[inline(always)]
    pub(crate) fn peaks(&self, sign: usize) -> &[[i16; LANES]] {
        &self.peaks[sign][..self.slots.len().div_ceil(LANES)]
    }

    /// Lists in `slots` those whose [peak](Self::peaks) is over `least`, and returns how many they are.
    /// It looks only at the [`MAX_ROWS`] slots from `first`, and numbers them from there. `vectors` is working memory.
    #[inline(always)]
    pub(crate) fn list_peaks_over<S: Simd>(
        &mut self,
        (sign, least): (usize, i16),
        first: usize,
        (vectors, slots): (&mut [u16], &mut [u16]),
    ) -> usize {
        let peaks = &self.peaks[sign][first / LANES..];
        let used = (self.slots.len() - first).min(MAX_ROWS).div_ceil(LANES);
        let bounds = &mut self.peak_bounds[sign][first / (LANES * LANES)..][..used.div_ceil(LANES)];
        let mut candidates = 0;
        for (number, bounds) in bounds.iter().enumerate() {
            let in_use = u32::MAX >> ((number + 1) * LANES).saturating_sub(used);
            let may_pass = S::lanes_above(bounds, least) & in_use;
            candidates += list_set_bits::<S>(may_pass, number, &mut vectors[candidates..]);
        }
        let (bounds, mut count) = (bounds.as_flattened_mut(), 0);
        for vector in vectors[..candidates].iter().map(|&it| usize::from(it)) {
            let over = S::lanes_above(&peaks[vector], least);
            bounds[vector] = select_unpredictable(over == 0, least, bounds[vector]);
            count += list_set_bits::<S>(over, vector, &mut slots[count..]);
        }
        debug_assert_eq!(
            count,
            peaks[..used].as_flattened().iter().filter(|&&it| it > least).count()
        );
        count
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
    pub(crate) fn slot_or_new<S: Simd>(&mut self, feature: u32) -> u32 {
        let found = self.slots.find::<S>(feature);
        match &mut self.slots {
            Slots::Sparse(slots) if found == 0 && slots.len() <= self.max_features => {
                let slot = slots.len() as u32;
                slots.add_all(&[feature]);
                cast_slice_mut(&mut self.rows)[slot as usize] = WeightRow::default();
                slot
            }
            _ => found,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_weight_is_found_after_its_row_has_moved() {
        let mut table = WeightTable::sparse(4000, 4000);
        let row =
            |feature| WeightRow([if feature == 2999 { 50 } else { 1 + feature as i16 % 2 }; LANES]);
        let features = Vec::from_iter(0..3000_u32);
        table.insert_all(&features, &Vec::from_iter(features.iter().copied().map(row)));
        for _ in 0..2 {
            let (mut vectors, mut slots) = (vec![0; MAX_ROWS], vec![0; MAX_ROWS]);
            assert_eq!(
                table.list_peaks_over::<Portable>((0, 10), 0, (&mut vectors, &mut slots)),
                1
            );
            assert_eq!(table.slots().feature(slots[0].into()), 2999);
            table.remove_weakest_rows(1);
        }
    }
}
