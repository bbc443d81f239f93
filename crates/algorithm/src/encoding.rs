//! The stored encoding of a class block's weights. An absent feature takes no bytes, and a weight
//! of zero takes very few.
//!
//! Rows are written in feature order. Each starts with a LEB128 number: the count of features
//! skipped since the last row, times 8, plus one of these kinds.
//!
//! | Kind | What follows |
//! |---|---|
//! | 0 to 3 | That many 16-bit entries, each a lane in the low 5 bits and its weight above them |
//! | 4, 5 | A 32-bit mask of the lanes that are not zero, then their weights |
//! | 6, 7 | A 32-bit mask of the lanes that differ from the lane before, then their weights |
//!
//! Weights take one byte in kinds 4 and 6, and two in kinds 5 and 7. Kinds 6 and 7 suit
//! neighbouring classes that have had the same updates. The writer always chooses in the
//! same way, so equal weights have equal bytes.

use rotamax_base::{Error, Result};
use rotamax_kernel::{LANES, WeightRow, nonzero_lanes, set_bits};

/// A row is stored as a list (kinds 0 to 3) if it has at most this many weights that are not zero.
const MOST_LISTED: u32 = 3;
/// The largest magnitude that fits in the 11 bits of a listed weight.
const LARGEST_LISTED_WEIGHT: i16 = 1023;
/// The kinds 4 and 6 of the table above. Adding `TWO_BYTE_WEIGHTS` to them gives 5 and 7.
const MASKED: u64 = 4;
const RUNS: u64 = 6;
const TWO_BYTE_WEIGHTS: u64 = 1;

/// The most bytes that a row can take, for a block of this many classes.
pub(crate) const fn max_row_bytes(classes: usize) -> u64 {
    5 + 4 + 2 * classes as u64
}

/// Appends rows to a list of bytes.
pub(crate) struct RowWriter<'a> {
    bytes: &'a mut Vec<u8>,
    next_feature: u32,
    rows: u32,
}

impl<'a> RowWriter<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { bytes, next_feature: 0, rows: 0 }
    }

    /// How many rows have been written.
    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// The length of the output so far, including whatever it held at first.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Appends one feature's row. Features must be given in ascending order.
    #[inline]
    pub fn push(&mut self, feature: u32, row: &WeightRow) {
        let skipped = u64::from(feature - self.next_feature) * 8;
        (self.next_feature, self.rows) = (feature + 1, self.rows + 1);
        let (nonzero, [up, down]) = (nonzero_lanes(&row.0), row.peaks());
        // Adding a fixed number of bytes and dropping the excess is faster than adding a few at a time.
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; 80]);
        let mut out =
            RowBytes { bytes: self.bytes.last_chunk_mut().expect("they were added"), len: 0 };
        if nonzero.count_ones() <= MOST_LISTED && up.max(down) <= LARGEST_LISTED_WEIGHT {
            out.push_number(skipped + u64::from(nonzero.count_ones()));
            set_bits(nonzero)
                .for_each(|lane| out.push((row.0[lane] << 5 | lane as i16).to_le_bytes()));
        } else {
            let run_starts = row.run_starts();
            let use_runs = run_starts.count_ones() < nonzero.count_ones();
            let (kind, mask) = if use_runs { (RUNS, run_starts) } else { (MASKED, nonzero) };
            let is_wide = up.max(down) > i8::MAX.into();
            out.push_number(skipped + kind + if is_wide { TWO_BYTE_WEIGHTS } else { 0 });
            out.push(mask.to_le_bytes());
            match is_wide {
                true => set_bits(mask).for_each(|lane| out.push(row.0[lane].to_le_bytes())),
                false => set_bits(mask).for_each(|lane| out.push([row.0[lane] as u8])),
            }
        }
        let end = start + out.len;
        self.bytes.truncate(end);
    }
}

/// The bytes of one row while it is being encoded.
struct RowBytes<'a> {
    bytes: &'a mut [u8; 80],
    len: usize,
}

impl RowBytes<'_> {
    #[inline(always)]
    fn push<const N: usize>(&mut self, bytes: [u8; N]) {
        self.bytes[self.len..self.len + N].copy_from_slice(&bytes);
        self.len += N;
    }

    #[inline(always)]
    fn push_number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.push([number as u8 | 0x80]);
            number >>= 7;
        }
        self.push([number as u8]);
    }
}

/// Reads what a [`RowWriter`] wrote.
#[derive(Clone)]
pub(crate) struct RowReader<'a> {
    bytes: &'a [u8],
    next_feature: u64,
    features: u32,
}

impl<'a> RowReader<'a> {
    /// Starts at the first row. A feature number of `features` or more is reported as damage.
    pub fn new(bytes: &'a [u8], features: u32) -> Self {
        Self { bytes, next_feature: 0, features }
    }

    /// Continues in `bytes` from where another reader stopped. See [`Self::next_feature`].
    pub fn resume(bytes: &'a [u8], next_feature: u64, features: u32) -> Self {
        Self { bytes, next_feature, features }
    }

    /// One more than the feature of the last row that was read or skipped.
    pub fn next_feature(&self) -> u64 {
        self.next_feature
    }

    pub fn bytes_left(&self) -> usize {
        self.bytes.len()
    }

    /// The feature of the next row, which must exist.
    #[inline(always)]
    pub fn peek(&self) -> Result<u32> {
        let feature = self.clone().take_number().map(|number| self.next_feature + number / 8);
        feature.filter(|&f| f < self.features.into()).map(|f| f as u32).ok_or_else(damaged)
    }

    /// Passes over the next row, which must exist.
    #[inline(always)]
    pub fn skip(&mut self) -> Result<()> {
        let number = self.take_number().ok_or_else(damaged)?;
        let kind = number % 8;
        self.next_feature += number / 8 + 1;
        // Both lengths are worked out, because a branch on the kind is hard to predict.
        let mask = self.bytes.first_chunk().map_or(0, |&bytes| u32::from_le_bytes(bytes));
        let masked = 4 + (u64::from(mask.count_ones()) << (kind & TWO_BYTE_WEIGHTS));
        let length = std::hint::select_unpredictable(kind < MASKED, 2 * kind, masked);
        self.bytes = self.bytes.get(length as usize..).ok_or_else(damaged)?;
        Ok(())
    }

    /// Overwrites `row` with the next row and returns its feature, or returns `None` at the end.
    #[inline]
    pub fn next(&mut self, row: &mut WeightRow) -> Result<Option<u32>> {
        if self.bytes.is_empty() {
            return Ok(None);
        }
        self.read_row(row).map(Some).ok_or_else(damaged)
    }

    #[inline(always)]
    fn read_row(&mut self, row: &mut WeightRow) -> Option<u32> {
        let number = self.take_number()?;
        let (feature, kind) = (self.next_feature + number / 8, number % 8);
        self.next_feature = feature + 1;
        *row = WeightRow::default();
        if kind < MASKED {
            for _ in 0..kind {
                let entry = i16::from_le_bytes(self.take()?);
                row.0[entry as usize % LANES] = entry >> 5;
            }
        } else {
            let mask = u32::from_le_bytes(self.take()?);
            let mut take_weight = || match kind & TWO_BYTE_WEIGHTS {
                0 => self.take().map(|bytes| i8::from_le_bytes(bytes).into()),
                _ => self.take().map(i16::from_le_bytes),
            };
            if kind < RUNS {
                for lane in set_bits(mask) {
                    row.0[lane] = take_weight()?;
                }
            } else {
                // Each run is written to the end of the row, and the next run overwrites it.
                let mut padded = [0; 2 * LANES];
                for lane in set_bits(mask) {
                    padded[lane..lane + LANES].fill(take_weight()?);
                }
                row.0.copy_from_slice(&padded[..LANES]);
            }
        }
        (feature < self.features.into()).then_some(feature as u32)
    }

    #[inline(always)]
    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (first, rest) = self.bytes.split_first_chunk()?;
        self.bytes = rest;
        Some(*first)
    }

    #[inline(always)]
    fn take_number(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in [0, 7, 14, 21, 28] {
            let [byte] = self.take()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }
}

#[cold]
fn damaged() -> Error {
    Error::damaged("a class block's weights are damaged")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// Rows made of a few runs and a few single weights, small and large.
    fn any_row() -> impl Strategy<Value = WeightRow> {
        let weight = prop_oneof![-3..=3_i16, -130..=130_i16, -1030..=1030_i16, any::<i16>()];
        let stroke = (0..LANES, prop_oneof![Just(1), 1..LANES], weight);
        prop::collection::vec(stroke, 0..40_usize).prop_flat_map(|strokes| {
            (0..=strokes.len()).prop_map(move |count| {
                let mut row = WeightRow::default();
                for &(first, length, weight) in &strokes[..count] {
                    row.0[first..LANES.min(first + length)].fill(weight);
                }
                row
            })
        })
    }

    fn read_all(bytes: &[u8], features: u32) -> Result<BTreeMap<u32, WeightRow>> {
        let (mut reader, mut row) = (RowReader::new(bytes, features), WeightRow::default());
        let mut rows = BTreeMap::new();
        while let Some(feature) = reader.next(&mut row)? {
            rows.insert(feature, row);
        }
        Ok(rows)
    }

    proptest! {
        #[test]
        fn rows_are_read_back_as_written(
            rows in prop::collection::btree_map(prop_oneof![0..50_u32, 0..u32::MAX], any_row(), 0..20)
        ) {
            let mut bytes = Vec::new();
            let mut writer = RowWriter::new(&mut bytes);
            rows.iter().for_each(|(&feature, row)| writer.push(feature, row));
            prop_assert!(bytes.len() as u64 <= rows.len() as u64 * max_row_bytes(LANES));
            prop_assert_eq!(read_all(&bytes, u32::MAX).unwrap(), rows);
        }

        #[test]
        fn damaged_bytes_give_an_error_or_features_in_range(bytes in any::<Vec<u8>>()) {
            if let Ok(rows) = read_all(&bytes, 100) {
                prop_assert!(rows.keys().all(|&feature| feature < 100));
            }
        }
    }

    #[test]
    fn a_lone_weight_takes_three_bytes() {
        let (mut bytes, mut row) = (Vec::new(), WeightRow::default());
        row.0[17] = -200;
        RowWriter::new(&mut bytes).push(9, &row);
        assert_eq!(bytes.len(), 3);
    }
}
