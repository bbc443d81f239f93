//! A weight table as bytes, for a lap that goes on in another thread or on another node.
//!
//! That happens after every stage, so this form is made to be both quick and small. It is never stored in a
//! model or hashed. journal/snapshots.md has the measurements.
//!
//! The rows are taken in the order of their features, a chunk at a time. A chunk is three arrays:
//!
//! 1. For each row, its feature less the last row's feature, in 32 bits.
//! 2. For each row, a 32-bit mask of the lanes that differ from the lane before. Neighbouring
//!    classes get the same updates, so a row is usually a few runs of equal weights.
//! 3. The weight of each of those runs, in 16 bits with the sign in the lowest (zigzag encoding).
//!
//! Most of those bytes are zero. So every 64 bytes are written as a 64-bit mask of those that are not,
//! and then only those. The upper bytes of the steps and the weights are nearly all zero, so their masks are
//! shortened in the same way again. Each kind of byte goes to [a stream](streams) of its own.

mod streams;

use bytemuck::{cast_slice, cast_slice_mut};

pub use self::streams::SnapshotCoding;
use self::streams::{Decoder, Encoder, Streams};
use crate::{
    Kernel, LANES, WeightTable, prefetch,
    simd::{GROUP_BYTES, Routine, Simd},
};

/// The number of rows in a chunk.
const CHUNK_ROWS: usize = 128;
/// The most runs that a chunk has, with room to read and write them in whole vectors.
const CHUNK_RUNS: usize = (CHUNK_ROWS + 2) * LANES;
/// A chunk's upper bytes begin with this many for its steps, however many rows it has.
const UPPER_STEP_BYTES: usize = 3 * CHUNK_ROWS;

const MASK_BYTES: usize = GROUP_BYTES / 8;
/// A stream is prefetched this many bytes before it is read.
const BYTES_AHEAD: usize = 1024;
/// A row is prefetched this many rows before it is saved.
const ROWS_AHEAD: usize = 64;

/// An upper bound on the size of a snapshot of `rows` rows, of which only the first `classes` lanes
/// are used.
pub fn max_snapshot_bytes(rows: u64, classes: usize) -> u64 {
    let runs = LANES.min(classes + 1) as u64;
    // The steps add up to under 2^32, so few of them have a fourth byte.
    let kept = rows * (7 + 2 * runs) + rows.min(255);
    let masks = rows * (8 * (4 + runs) + 9 * (3 + runs)) / 64;
    // Each of four arrays may end in a group that is not full.
    let bytes = kept + masks + rows.div_ceil(CHUNK_ROWS as u64) * 5 * MASK_BYTES as u64;
    bytes + streams::most_header_bytes(bytes)
}

/// The arrays of a chunk.
struct Chunk {
    steps: [u32; CHUNK_ROWS],
    run_starts: [u32; CHUNK_ROWS],
    weights: [i16; CHUNK_RUNS],
    lower_bytes: [u8; CHUNK_RUNS],
    /// The second, the third and the fourth byte of every step, and then the second of every weight.
    upper_bytes: [u8; UPPER_STEP_BYTES + CHUNK_RUNS],
}

impl Chunk {
    const EMPTY: Self = Self {
        steps: [0; CHUNK_ROWS],
        run_starts: [0; CHUNK_ROWS],
        weights: [0; CHUNK_RUNS],
        lower_bytes: [0; CHUNK_RUNS],
        upper_bytes: [0; UPPER_STEP_BYTES + CHUNK_RUNS],
    };

    /// Appends its first `rows` rows, which have this many `runs`. `upper_masks` is working memory.
    #[inline(always)]
    fn write<S: Simd>(
        &mut self,
        (rows, runs): (usize, usize),
        upper_masks: &mut Vec<u8>,
        out: &mut Streams<Vec<u8>>,
    ) {
        let padded_runs = runs.next_multiple_of(GROUP_BYTES);
        self.steps[rows..].fill(0);
        self.run_starts[rows..].fill(0);
        self.weights[runs..padded_runs].fill(0);
        let (of_steps, of_weights) = self.upper_bytes.split_at_mut(UPPER_STEP_BYTES);
        for (plane, bytes) in of_steps.as_chunks_mut::<CHUNK_ROWS>().0.iter_mut().enumerate() {
            for (byte, step) in bytes.iter_mut().zip(&self.steps) {
                *byte = (step >> (8 + 8 * plane)) as u8;
            }
        }
        let bytes = self.lower_bytes.iter_mut().zip(of_weights);
        for ((lower, upper), weight) in bytes.zip(&self.weights[..padded_runs]) {
            let zigzag = weight << 1 ^ weight >> 15;
            (*lower, *upper) = (zigzag as u8, (zigzag >> 8) as u8);
        }
        out.steps.extend(self.steps[..rows].iter().map(|&step| step as u8));
        let run_starts = &cast_slice(&self.run_starts)[..(4 * rows).next_multiple_of(GROUP_BYTES)];
        drop_zeros::<S>(run_starts, &mut out.masks, &mut out.run_starts);
        drop_zeros::<S>(&self.lower_bytes[..padded_runs], &mut out.masks, &mut out.weights);
        upper_masks.clear();
        let upper_bytes = &self.upper_bytes[..UPPER_STEP_BYTES + padded_runs];
        drop_zeros::<S>(upper_bytes, upper_masks, &mut out.upper_bytes);
        upper_masks.resize(upper_masks.len().next_multiple_of(GROUP_BYTES), 0);
        drop_zeros::<S>(upper_masks, &mut out.masks, &mut out.upper_masks);
    }

    /// Undoes [`Self::write`], and returns the number of rows.
    #[inline(always)]
    fn read<S: Simd>(&mut self, from: &mut Streams<&[u8]>) -> Option<usize> {
        let lower_steps = from.steps.split_off(..from.steps.len().min(CHUNK_ROWS))?;
        let rows = lower_steps.len();
        let run_starts = cast_slice_mut(&mut self.run_starts);
        let run_starts = &mut run_starts[..(4 * rows).next_multiple_of(GROUP_BYTES)];
        restore_zeros::<S>(&mut from.masks, &mut from.run_starts, run_starts)?;
        let runs: u32 = self.run_starts[..rows].iter().map(|starts| starts.count_ones()).sum();
        let padded_runs = (runs as usize).next_multiple_of(GROUP_BYTES);
        let lower_bytes = &mut self.lower_bytes[..padded_runs];
        restore_zeros::<S>(&mut from.masks, &mut from.weights, lower_bytes)?;
        let upper_bytes = &mut self.upper_bytes[..UPPER_STEP_BYTES + padded_runs];
        let mut upper_masks = [0; (UPPER_STEP_BYTES + CHUNK_RUNS) / 8 + GROUP_BYTES];
        let upper_masks = &mut upper_masks[..(upper_bytes.len() / 8).next_multiple_of(GROUP_BYTES)];
        restore_zeros::<S>(&mut from.masks, &mut from.upper_masks, upper_masks)?;
        restore_zeros::<S>(&mut &*upper_masks, &mut from.upper_bytes, upper_bytes)?;

        let (of_steps, of_weights) = upper_bytes.split_at(UPPER_STEP_BYTES);
        let [second, third, fourth] = of_steps.as_chunks::<CHUNK_ROWS>().0 else { return None };
        for (row, (step, &first)) in self.steps.iter_mut().zip(lower_steps).enumerate() {
            let [a, b, c, d] = [first, second[row], third[row], fourth[row]].map(u32::from);
            *step = a | b << 8 | c << 16 | d << 24;
        }
        for (weight, (&lower, &upper)) in
            self.weights.iter_mut().zip(lower_bytes.iter().zip(of_weights))
        {
            let zigzag = u16::from(lower) | u16::from(upper) << 8;
            *weight = (zigzag >> 1) as i16 ^ -(zigzag as i16 & 1);
        }
        Some(rows)
    }
}

/// Appends a snapshot of `table` to `out`, and returns the number of rows in it. Any kernel can
/// restore the snapshot, and [`max_snapshot_bytes`] bounds its size.
pub fn save_snapshot(
    kernel: Kernel,
    table: &WeightTable,
    coding: SnapshotCoding,
    out: &mut Vec<u8>,
) -> u32 {
    kernel.dispatch(Save { table, encoder: Encoder::new(coding), out })
}

struct Save<'a> {
    table: &'a WeightTable,
    encoder: Encoder,
    out: &'a mut Vec<u8>,
}

impl Routine for Save<'_> {
    type Output = u32;

    #[inline(always)]
    fn run<S: Simd>(mut self) -> u32 {
        let (all_slots, rows) = (self.table.slots_in_order(), self.table.rows());
        let (mut chunk, mut upper_masks, mut last_feature) = (Chunk::EMPTY, Vec::new(), 0);
        for (first, slots) in (0..).step_by(CHUNK_ROWS).zip(all_slots.chunks(CHUNK_ROWS)) {
            for (step, &slot) in chunk.steps.iter_mut().zip(slots) {
                let feature = self.table.slots().feature(slot);
                (*step, last_feature) = (feature - last_feature, feature);
            }
            let mut runs = 0;
            for (row, (starts, &slot)) in chunk.run_starts.iter_mut().zip(slots).enumerate() {
                let later = all_slots[(first + row + ROWS_AHEAD).min(all_slots.len() - 1)];
                prefetch(rows.as_ptr().wrapping_add(later as usize), 1);
                let weights = chunk.weights[runs..].first_chunk_mut().expect("it has room");
                *starts = S::find_runs(&rows[slot as usize], weights);
                runs += starts.count_ones() as usize;
            }
            chunk.write::<S>((slots.len(), runs), &mut upper_masks, &mut self.encoder.streams);
            self.encoder.end_chunk(first + slots.len() == all_slots.len(), self.out);
        }
        all_slots.len() as u32
    }
}

/// Fills an empty table from a snapshot that has `rows` rows, and whose feature numbers are below
/// `features`. Returns false if the bytes are not such a snapshot, or if the table has no room.
#[must_use]
pub fn restore_snapshot(
    kernel: Kernel,
    bytes: &[u8],
    rows: u32,
    features: u32,
    table: &mut WeightTable,
) -> bool {
    kernel.dispatch(Restore { table, bytes, features }) == Some(rows as usize)
}

struct Restore<'a> {
    table: &'a mut WeightTable,
    bytes: &'a [u8],
    features: u32,
}

impl Routine for Restore<'_> {
    /// The number of rows.
    type Output = Option<usize>;

    #[inline(always)]
    fn run<S: Simd>(mut self) -> Option<usize> {
        let mut chunk = Chunk::EMPTY;
        let (mut decoder, mut last_feature, mut all_rows) = (Decoder::default(), 0_u32, 0);
        while !self.bytes.is_empty() {
            let mut streams = decoder.next_segment(&mut self.bytes)?;
            while !streams.steps.is_empty() {
                let count = chunk.read::<S>(&mut streams)?;
                let features = &mut chunk.steps[..count];
                for step in features.iter_mut() {
                    last_feature = last_feature.wrapping_add(*step);
                    *step = last_feature;
                }
                let are_known = features.iter().fold(0, |most, &it| it.max(most)) < self.features;
                let (mut row, mut runs) = (0, 0);
                let fits = are_known
                    && self.table.insert_with::<S>(
                        features,
                        #[inline(always)]
                        |to| {
                            let starts = chunk.run_starts[row % CHUNK_ROWS];
                            let weights = chunk.weights[runs..].first_chunk().expect("it has room");
                            *to = S::fill_runs(starts, weights);
                            (row, runs) = (row + 1, runs + starts.count_ones() as usize);
                        },
                    );
                fits.then_some(())?;
                all_rows += count;
            }
        }
        Some(all_rows)
    }
}

/// Appends to `kept` the bytes that are not zero, and to `masks` where they were. `plain` is whole groups.
#[inline(always)]
fn drop_zeros<S: Simd>(plain: &[u8], masks: &mut Vec<u8>, kept: &mut Vec<u8>) {
    let mut end = kept.len();
    kept.resize(end + plain.len(), 0);
    for group in plain.as_chunks().0 {
        let nonzero = S::drop_zeros(group, kept[end..].first_chunk_mut().expect("it has room"));
        masks.extend_from_slice(&nonzero.to_le_bytes());
        end += nonzero.count_ones() as usize;
    }
    kept.truncate(end);
}

/// Undoes [`drop_zeros`], and passes over what it has read.
#[inline(always)]
fn restore_zeros<S: Simd>(masks: &mut &[u8], kept: &mut &[u8], plain: &mut [u8]) -> Option<()> {
    let (all_masks, mut rest) = (masks.split_off(..plain.len() / 8)?, *kept);
    for (group, &mask) in plain.as_chunks_mut().0.iter_mut().zip(all_masks.as_chunks().0) {
        let mask = u64::from_le_bytes(mask);
        let later = rest.get(mask.count_ones() as usize..)?;
        (*group, rest) = (S::restore_zeros(mask, rest), later);
    }
    // The next chunk's bytes are in no cache.
    prefetch(rest.as_ptr().wrapping_add(BYTES_AHEAD), kept.len() - rest.len());
    *kept = rest;
    Some(())
}

#[cfg(test)]
mod tests {
    use super::{SnapshotCoding::*, *};
    use crate::{WeightRow, mix};

    const FEATURES: u32 = 1 << 16;

    /// The rows have from no run to one for each lane, with small weights and large ones.
    fn filled(mut table: WeightTable, rows: u32) -> WeightTable {
        for number in 0..rows {
            let draw = |salt: usize| mix(u64::from(number) << 8 | salt as u64);
            let (mut row, mut weight) = (WeightRow::default(), 0);
            for lane in 0..LANES {
                if draw(lane) % 32 < draw(32) % 34 {
                    weight = (draw(lane) >> 32) as i16 >> (draw(33) % 16);
                }
                row.0[lane] = weight;
            }
            assert!(table.insert_all(&[number * 40_503 % FEATURES], &[row]));
        }
        table
    }

    #[test]
    fn any_kernel_restores_what_any_other_has_saved() {
        let kinds = [|| WeightTable::sparse(5000, 50), || WeightTable::full(FEATURES)];
        for (empty, rows) in kinds.into_iter().flat_map(|it| [0, 1, 128, 5000].map(|n| (it, n))) {
            let table = filled(empty(), rows);
            let savers = Kernel::available();
            for (saver, coding) in savers.flat_map(|it| [(it, Quick), (it, Small)]) {
                let mut bytes = Vec::new();
                assert_eq!(save_snapshot(saver, &table, coding, &mut bytes), rows);
                assert!(bytes.len() as u64 <= max_snapshot_bytes(rows.into(), LANES));
                for restorer in Kernel::available() {
                    let mut copy = empty();
                    assert!(restore_snapshot(restorer, &bytes, rows, FEATURES, &mut copy));
                    assert!(copy.iter(0).eq(table.iter(0)));
                }
            }
        }
    }

    fn snapshot_bytes(rows: impl Iterator<Item = (u32, WeightRow)>, coding: SnapshotCoding) -> u64 {
        let (mut table, mut bytes) = (WeightTable::sparse(20_000, 0), Vec::new());
        rows.for_each(|(feature, row)| assert!(table.insert_all(&[feature], &[row])));
        save_snapshot(Kernel::fastest(), &table, coding, &mut bytes);
        bytes.len() as u64
    }

    #[test]
    fn the_bound_holds_for_rows_that_have_no_zero_byte() {
        for (rows, classes, step) in [(1, 1, !0), (129, 32, 0x0101_0101), (20_000, 32, 0x01_0101)] {
            let weight = |lane| if lane < classes { 0x0101 + lane as i16 } else { 0 };
            let row = |it: u32| (it.wrapping_mul(step), WeightRow(std::array::from_fn(weight)));
            let bytes = snapshot_bytes((1..=rows).map(row), Quick);
            let bound = max_snapshot_bytes(rows.into(), classes);
            assert!(bytes <= bound && (rows == 1 || bound < bytes + bytes / 16), "{bytes} {bound}");
        }
    }

    #[test]
    fn a_usual_row_takes_a_few_bytes_in_whatever_order_the_features_came() {
        let row = |number: u32| {
            let (draw, mut row) = (mix(number.into()) as usize, WeightRow([3; LANES]));
            row.0[draw % 32 / 4 * 4..][..4].fill(9);
            row.0[draw % 32] = 30 + (draw / 32 % 16) as i16;
            (number * 7919 % 20_000 * 100, row)
        };
        let [quick, small] = [Quick, Small].map(|it| snapshot_bytes((0..20_000).map(row), it));
        assert!(quick < 9 * 20_000 && small < 6 * 20_000, "{quick} {small}");
    }

    #[test]
    fn a_damaged_snapshot_causes_no_panic() {
        let (kernel, mut bytes) = (Kernel::fastest(), Vec::new());
        save_snapshot(kernel, &filled(WeightTable::sparse(2000, 0), 2000), Small, &mut bytes);
        let mut refusals = 0;
        for place in (0..32).chain((32..bytes.len()).step_by(97)) {
            bytes[place] ^= 0x95;
            let table = &mut WeightTable::sparse(2000, 0);
            refusals += u32::from(!restore_snapshot(kernel, &bytes, 2000, FEATURES, table));
            bytes[place] ^= 0x95;
        }
        assert!(refusals > 0);
    }

    #[test]
    fn a_snapshot_that_does_not_fit_its_description_is_refused() {
        let (kernel, mut bytes) = (Kernel::fastest(), Vec::new());
        save_snapshot(kernel, &filled(WeightTable::sparse(300, 0), 300), Quick, &mut bytes);
        let restores = |bytes: &[u8], rows, features, capacity| {
            restore_snapshot(kernel, bytes, rows, features, &mut WeightTable::sparse(capacity, 0))
        };
        assert!(restores(&bytes, 300, FEATURES, 300));
        assert!(!restores(&bytes[..bytes.len() - 1], 300, FEATURES, 300));
        assert!(!restores(&bytes, 256, FEATURES, 300));
        assert!(!restores(&bytes, 300, FEATURES / 2, 300));
        assert!(!restores(&bytes, 300, FEATURES, 299));
    }
}
