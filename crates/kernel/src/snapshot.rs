//! A weight table as bytes, for a lap that goes on in another thread or on another node.
//!
//! That happens after every stage, so this form is made for speed. It is never stored in a model or
//! hashed, and equal tables may have different snapshots.
//!
//! The rows are written in chunks, in no particular order. A chunk is three arrays:
//!
//! 1. For each row, its feature less the last row's feature, in 32 bits.
//! 2. For each row, a 32-bit mask of the lanes that differ from the lane before. Neighbouring
//!    classes get the same updates, so a row is usually a few runs of equal weights.
//! 3. The weight of each of those runs, in 16 bits with the sign in the lowest (zigzag encoding).
//!
//! Most of those bytes are zero. So every 64 bytes of an array are written as a 64-bit mask of
//! those that are not, followed by only those.

use bytemuck::{Pod, cast_slice_mut};

use crate::{
    Kernel, LANES, WeightRow, WeightTable,
    simd::{GROUP_BYTES, Routine, Simd},
};

/// The number of rows in a chunk.
const CHUNK_ROWS: usize = 128;

const MASK_BYTES: usize = GROUP_BYTES / 8;

/// An upper bound on the size of a snapshot of `rows` rows, of which only the first `classes` lanes
/// are used.
pub fn max_snapshot_bytes(rows: u64, classes: usize) -> u64 {
    let plain = rows * (8 + 2 * LANES.min(classes + 1) as u64);
    // Each array may end in a group that is not full.
    plain + plain / 8 + rows.div_ceil(CHUNK_ROWS as u64) * 3 * MASK_BYTES as u64
}

/// The three arrays of a chunk. Each has room to be read and written in whole vectors.
struct Chunk {
    feature_steps: [u32; CHUNK_ROWS],
    run_starts: [u32; CHUNK_ROWS],
    weights: [i16; (CHUNK_ROWS + 1) * LANES],
}

impl Chunk {
    const EMPTY: Self = Self {
        feature_steps: [0; CHUNK_ROWS],
        run_starts: [0; CHUNK_ROWS],
        weights: [0; (CHUNK_ROWS + 1) * LANES],
    };
}

/// Appends a snapshot of `table` to `out`, and returns the number of rows in it. Any kernel can
/// restore the snapshot, and [`max_snapshot_bytes`] bounds its size.
pub fn save_snapshot(kernel: Kernel, table: &WeightTable, out: &mut Vec<u8>) -> u32 {
    kernel.dispatch(Save { table, out })
}

struct Save<'a> {
    table: &'a WeightTable,
    out: &'a mut Vec<u8>,
}

impl Routine for Save<'_> {
    type Output = u32;

    #[inline(always)]
    fn run<S: Simd>(self) -> u32 {
        let (all_slots, rows) = (self.table.slots_in_use(), self.table.rows());
        let (mut chunk, mut last_feature) = (Chunk::EMPTY, 0);
        for slots in all_slots.chunks(CHUNK_ROWS) {
            for (step, &slot) in chunk.feature_steps.iter_mut().zip(slots) {
                let feature = self.table.slots().feature(slot);
                (*step, last_feature) = (feature.wrapping_sub(last_feature), feature);
            }
            let mut runs = 0;
            for (starts, &slot) in chunk.run_starts.iter_mut().zip(slots) {
                let weights = chunk.weights[runs..].first_chunk_mut().expect("it has room");
                *starts = S::find_runs(&rows[slot as usize], weights);
                runs += starts.count_ones() as usize;
            }
            for weight in &mut chunk.weights[..runs.next_multiple_of(LANES)] {
                *weight = *weight << 1 ^ *weight >> 15;
            }
            write_array::<S, _>(&mut chunk.feature_steps, slots.len(), self.out);
            write_array::<S, _>(&mut chunk.run_starts, slots.len(), self.out);
            write_array::<S, _>(&mut chunk.weights, runs, self.out);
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
    kernel.dispatch(Restore { table, bytes, rows, features }).is_some()
}

struct Restore<'a> {
    table: &'a mut WeightTable,
    bytes: &'a [u8],
    rows: u32,
    features: u32,
}

impl Routine for Restore<'_> {
    type Output = Option<()>;

    #[inline(always)]
    fn run<S: Simd>(self) -> Option<()> {
        let (mut chunk, mut rows) = (Chunk::EMPTY, [WeightRow::default(); CHUNK_ROWS]);
        let (mut bytes, mut last_feature) = (self.bytes, 0_u32);
        for first in (0..self.rows as usize).step_by(CHUNK_ROWS) {
            let count = CHUNK_ROWS.min(self.rows as usize - first);
            bytes = read_array::<S, _>(bytes, &mut chunk.feature_steps, count)?;
            bytes = read_array::<S, _>(bytes, &mut chunk.run_starts, count)?;
            let run_starts = &chunk.run_starts[..count];
            let all_runs =
                run_starts.iter().map(|starts| starts.count_ones()).sum::<u32>() as usize;
            bytes = read_array::<S, _>(bytes, &mut chunk.weights, all_runs)?;

            for weight in &mut chunk.weights[..all_runs.next_multiple_of(LANES)] {
                *weight = (*weight as u16 >> 1) as i16 ^ -(*weight & 1);
            }
            let mut runs = 0;
            for (row, &starts) in rows.iter_mut().zip(run_starts) {
                *row = S::fill_runs(starts, chunk.weights[runs..].first_chunk()?);
                runs += starts.count_ones() as usize;
            }
            let features = &mut chunk.feature_steps[..count];
            for step in features.iter_mut() {
                last_feature = last_feature.wrapping_add(*step);
                *step = last_feature;
            }
            let are_known = features.iter().fold(0, |most, &it| it.max(most)) < self.features;
            (are_known && self.table.insert_all(features, &rows[..count])).then_some(())?;
        }
        bytes.is_empty().then_some(())
    }
}

/// Appends the first `count` elements of `array` to `out`, without their zero bytes.
#[inline(always)]
fn write_array<S: Simd, T: Pod>(array: &mut [T], count: usize, out: &mut Vec<u8>) {
    let length = count * size_of::<T>();
    let plain: &mut [u8] = &mut cast_slice_mut(array)[..length.next_multiple_of(GROUP_BYTES)];
    plain[length..].fill(0);
    let (groups, mut end) = (plain.as_chunks().0, out.len());
    out.resize(end + groups.len() * (MASK_BYTES + GROUP_BYTES), 0);
    for group in groups {
        let (mask, rest) = out[end..].split_first_chunk_mut().expect("it has room");
        let nonzero = S::drop_zeros(group, rest.first_chunk_mut().expect("it has room"));
        *mask = nonzero.to_le_bytes();
        end += MASK_BYTES + nonzero.count_ones() as usize;
    }
    out.truncate(end);
}

/// Undoes [`write_array`], and returns the bytes that are left.
#[inline(always)]
fn read_array<'a, S: Simd, T: Pod>(
    mut bytes: &'a [u8],
    array: &mut [T],
    count: usize,
) -> Option<&'a [u8]> {
    let groups = (count * size_of::<T>()).div_ceil(GROUP_BYTES);
    for group in &mut cast_slice_mut(array).as_chunks_mut().0[..groups] {
        let (mask, rest) = bytes.split_first_chunk()?;
        let mask = u64::from_le_bytes(*mask);
        bytes = rest.get(mask.count_ones() as usize..)?;
        *group = S::restore_zeros(mask, rest);
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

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
        let kinds = [|| WeightTable::sparse(1000, 50), || WeightTable::full(FEATURES)];
        for (empty, rows) in kinds.into_iter().flat_map(|it| [0, 1, 128, 1000].map(|n| (it, n))) {
            let table = filled(empty(), rows);
            for saver in Kernel::available() {
                let mut bytes = Vec::new();
                assert_eq!(save_snapshot(saver, &table, &mut bytes), rows);
                assert!(bytes.len() as u64 <= max_snapshot_bytes(rows.into(), LANES));
                for restorer in Kernel::available() {
                    let mut copy = empty();
                    assert!(restore_snapshot(restorer, &bytes, rows, FEATURES, &mut copy));
                    assert!(copy.iter(0).eq(table.iter(0)));
                }
            }
        }
    }

    #[test]
    fn a_snapshot_that_does_not_fit_its_description_is_refused() {
        let (kernel, mut bytes) = (Kernel::fastest(), Vec::new());
        save_snapshot(kernel, &filled(WeightTable::sparse(300, 0), 300), &mut bytes);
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
