//! A compact and lossless way to store one row's keys and values.
//!
//! Rows cross the network three or more times before the first tile, so their size sets that time.
//! Keys take as few bytes as the row's largest needs. Values that are all equal are stored once.
//! Values that are all short decimals, such as counts, prices or weights rounded to four places,
//! are stored as 16-bit multiples of a power of ten. Values that [`RowCoding::write_rounded`] has made
//! multiples of one unit take a byte each. Any other values stay 32-bit floats.

use std::ops::BitOr;

use rotamax_kernel::ROUNDER;

use crate::PaddedRow;

/// The powers of ten that decimal values may be multiplied by. Each is exact as an `f32`.
const SCALES: [f32; 8] = [1.0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7];

/// Values that take a byte each are multiples of their row's unit, and the largest value is this
/// many units.
const BYTE_STEPS: f32 = 127.0;
/// A row is rounded to bytes only if most of its values are at least this many units.
const FEWEST_BYTE_STEPS: f32 = 4.0;

/// A feature's number or, before features have numbers, its key.
pub trait RowKey: Copy + Default + Into<u64> + BitOr<Output = Self> {
    /// The low bits of `key`.
    fn narrowed(key: u64) -> Self;
}

impl RowKey for u64 {
    fn narrowed(key: u64) -> Self {
        key
    }
}

impl RowKey for u32 {
    fn narrowed(key: u64) -> Self {
        key as u32
    }
}

/// How a row's values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Values {
    /// Each value is an `f32`.
    Floats,
    /// All values are equal, and one `f32` is stored.
    Shared,
    /// The upper half of the unit's `f32` is stored, and then each value as an `i8` multiple of it.
    Bytes,
    /// Each value is an `i16`, to be divided by 10 to the power `places`.
    Decimals { places: u8 },
}

/// How one row is stored. It depends on that row alone, so equal rows always have equal bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowCoding {
    /// The size of a key, which is 2, 3, 4 or 8 bytes. With 3, the low 16 bits of all keys come
    /// first, and then their high 8 bits.
    key_bytes: u8,
    values: Values,
}

impl RowCoding {
    /// Rounds values of about unit size, such as tf-idf, so that each is stored in one byte, or in
    /// two if they differ much in size. The error is far below the noise of stochastic gradient
    /// descent.
    #[inline]
    pub fn round(values: &mut [f32]) {
        let unit = byte_unit(largest(values));
        let least = (FEWEST_BYTE_STEPS * unit).max(1.0 / SCALES[4]);
        if values.iter().fold(true, |all, value| all & (value.abs() >= least)) {
            let per_unit = 1.0 / unit;
            values.iter_mut().for_each(|value| *value = byte_steps(*value, per_unit) * unit);
        } else {
            let scale = SCALES[4];
            values.iter_mut().for_each(|it| *it = ((*it * scale + ROUNDER) - ROUNDER) / scale);
        }
    }

    /// Whether values up to this size take at most two bytes each, once they are [rounded](Self::round).
    pub fn rounds_to_two_bytes(largest: f32) -> bool {
        largest * SCALES[4] + 1.0 < f32::from(i16::MAX)
    }

    /// Like [`Self::write`], but [rounds](Self::round) the values. An eighth of them may be too small
    /// for a byte, as a number's share of its farther bin often is, since they add little to a score.
    #[inline(always)]
    pub fn write_rounded(row: &mut PaddedRow, out: &mut Vec<u8>) -> Self {
        const STEP: usize = PaddedRow::STEP;
        let count = row.nonzeros().0.len();
        let (features, values) = row.steps();
        let (mut bits, mut most, mut large) = ([0; STEP], [0.0_f32; STEP], [0_u32; STEP]);
        for (features, values) in features.iter().zip(values) {
            for lane in 0..STEP {
                bits[lane] |= features[lane];
                let size = values[lane].abs();
                most[lane] = if size > most[lane] { size } else { most[lane] };
            }
        }
        let (bits, unit) = (bits.into_iter().fold(0, BitOr::bitor), byte_unit(largest(&most)));
        let (least, per_unit) = ((FEWEST_BYTE_STEPS * unit).max(1.0 / SCALES[4]), 1.0 / unit);
        for values in values {
            (0..STEP).for_each(|lane| large[lane] += u32::from(values[lane].abs() >= least));
        }
        if count < 4 || 8 * (large.into_iter().sum::<u32>() as usize) < 7 * count {
            let (features, values) = row.nonzeros();
            Self::round(values);
            return Self::write(features, values, out);
        }
        let key_bytes = key_bytes(bits.into());
        match key_bytes {
            2 | 3 => append_steps(out, features, count, |key| (key as u16).to_le_bytes()),
            _ => append_steps(out, features, count, u32::to_le_bytes),
        }
        if key_bytes == 3 {
            append_steps(out, features, count, |key| [(key >> 16) as u8]);
        }
        out.extend_from_slice(&unit.to_le_bytes()[2..]);
        append_steps(out, values, count, |it| {
            [(byte_steps(it, per_unit) + ROUNDER).to_bits() as u8]
        });
        Self { key_bytes, values: Values::Bytes }
    }

    /// Appends the keys and then the values to `out`, and returns how they were stored.
    #[inline]
    pub fn write<K: RowKey>(keys: &[K], values: &[f32], out: &mut Vec<u8>) -> Self {
        assert_eq!(keys.len(), values.len());
        let key_bytes = key_bytes(keys.iter().fold(K::default(), |bits, &key| bits | key).into());
        match key_bytes {
            2 | 3 => append(out, keys, |key| (key.into() as u16).to_le_bytes()),
            4 => append(out, keys, |key| (key.into() as u32).to_le_bytes()),
            _ => append(out, keys, |key| key.into().to_le_bytes()),
        }
        if key_bytes == 3 {
            append(out, keys, |key| [(key.into() >> 16) as u8]);
        }
        Self { key_bytes, values: write_values(values, out) }
    }

    /// The number that stands for this coding in a row's header. It is below 64.
    #[inline]
    pub fn to_byte(self) -> u8 {
        let values = match self.values {
            Values::Floats => 0,
            Values::Shared => 1,
            Values::Bytes => 2,
            Values::Decimals { places } => 3 + places,
        };
        values << 2 | (self.key_bytes - 2).min(3)
    }

    /// Undoes [`Self::to_byte`]. Returns `None` if the byte stands for no coding.
    #[inline]
    pub fn from_byte(byte: u8) -> Option<Self> {
        let values = match byte >> 2 {
            0 => Values::Floats,
            1 => Values::Shared,
            2 => Values::Bytes,
            code if usize::from(code - 3) < SCALES.len() => Values::Decimals { places: code - 3 },
            _ => return None,
        };
        Some(Self { key_bytes: [2, 3, 4, 8][usize::from(byte & 3)], values })
    }

    /// How many bytes a row of `count` non-zeros takes.
    #[inline]
    pub fn stored_bytes(self, count: usize) -> usize {
        count * usize::from(self.key_bytes)
            + match self.values {
                Values::Floats => 4 * count,
                Values::Shared => 4,
                Values::Bytes => 2 + count,
                Values::Decimals { .. } => 2 * count,
            }
    }

    /// Overwrites `keys` and `values` with a row of `count` non-zeros. `bytes` must be
    /// [`Self::stored_bytes`] long.
    #[inline]
    pub fn read<K: RowKey>(
        self,
        count: usize,
        bytes: &[u8],
        keys: &mut Vec<K>,
        values: &mut Vec<f32>,
    ) {
        let (key_bytes, value_bytes) = bytes.split_at(count * usize::from(self.key_bytes));
        keys.clear();
        match self.key_bytes {
            2 => keys.extend(each(key_bytes).map(|b| K::narrowed(u16::from_le_bytes(b).into()))),
            3 => {
                let (low, high) = key_bytes.split_at(2 * count);
                let join = |([a, b], &c): ([u8; 2], &u8)| {
                    K::narrowed(u32::from_le_bytes([a, b, c, 0]).into())
                };
                keys.extend(each(low).zip(high).map(join));
            }
            4 => keys.extend(each(key_bytes).map(|b| K::narrowed(u32::from_le_bytes(b).into()))),
            _ => keys.extend(each(key_bytes).map(|b| K::narrowed(u64::from_le_bytes(b)))),
        }
        values.clear();
        match self.values {
            Values::Floats => values.extend(each(value_bytes).map(f32::from_le_bytes)),
            Values::Shared => values.resize(count, bytemuck::pod_read_unaligned(value_bytes)),
            Values::Bytes => {
                let unit = f32::from_le_bytes([0, 0, value_bytes[0], value_bytes[1]]);
                values.extend(value_bytes[2..].iter().map(|&steps| f32::from(steps as i8) * unit));
            }
            Values::Decimals { places } => {
                let scale = SCALES[usize::from(places)];
                values.extend(each(value_bytes).map(|b| f32::from(i16::from_le_bytes(b)) / scale));
            }
        }
    }
}

/// How many bytes each key of a row takes, if the keys have only these bits.
#[inline(always)]
fn key_bytes(bits: u64) -> u8 {
    match bits {
        0..=0xffff => 2,
        0x1_0000..=0xff_ffff => 3,
        0x100_0000..=0xffff_ffff => 4,
        _ => 8,
    }
}

/// Appends the values in the smallest form that keeps their bits, and returns which form that is.
/// The folds here do not stop early, so that they compile to vector code.
#[inline]
fn write_values(values: &[f32], out: &mut Vec<u8>) -> Values {
    let [first, second, ..] = *values else {
        append(out, values, f32::to_le_bytes);
        return Values::Floats;
    };
    let is_first = |value: &f32| value.to_bits() == first.to_bits();
    if is_first(&second) && values.iter().fold(true, |all, value| all & is_first(value)) {
        out.extend(first.to_le_bytes());
        return Values::Shared;
    }
    let largest = largest(values);
    let (unit, per_unit) = (byte_unit(largest), 1.0 / byte_unit(largest));
    let is_multiple =
        |value: f32| (byte_steps(value, per_unit) * unit).to_bits() == value.to_bits();
    if largest == BYTE_STEPS * unit
        && unit.is_normal()
        && values.iter().fold(true, |all, &value| all & is_multiple(value))
    {
        out.extend(&unit.to_le_bytes()[2..]);
        append(out, values, |value| [(byte_steps(value, per_unit) + ROUNDER).to_bits() as u8]);
        return Values::Bytes;
    }
    // Use as many decimal places as the largest value leaves room for. Values with fewer places are
    // then exact too.
    let fits = |scale: &&f32| largest * **scale <= f32::from(i16::MAX);
    if let Some(places) = SCALES.iter().filter(fits).count().checked_sub(1) {
        let scale = SCALES[places];
        let rounded = |value: f32| value * scale + ROUNDER;
        let is_exact =
            |value: f32| ((rounded(value) - ROUNDER) / scale).to_bits() == value.to_bits();
        if is_exact(first) && values.iter().fold(true, |all, &value| all & is_exact(value)) {
            append(out, values, |value| (rounded(value).to_bits() as u16).to_le_bytes());
            return Values::Decimals { places: places as u8 };
        }
    }
    append(out, values, f32::to_le_bytes);
    Values::Floats
}

/// The largest magnitude. The bits of magnitudes are in the same order as the magnitudes.
#[inline(always)]
fn largest(values: &[f32]) -> f32 {
    let bits = values.iter().fold(0, |most, value| most.max(value.abs().to_bits() as i32));
    f32::from_bits(bits as u32)
}

/// The unit of which `largest` is about [`BYTE_STEPS`]. The lower half of its bits is zero, so its
/// multiples are exact. It is rounded down, so that `largest` is never fewer steps.
#[inline(always)]
fn byte_unit(largest: f32) -> f32 {
    f32::from_bits((largest / BYTE_STEPS).to_bits() & 0xffff_0000)
}

#[inline(always)]
fn byte_steps(value: f32, per_unit: f32) -> f32 {
    ((value * per_unit + ROUNDER) - ROUNDER).clamp(-BYTE_STEPS, BYTE_STEPS)
}

#[inline(always)]
fn append<T: Copy, const N: usize>(out: &mut Vec<u8>, items: &[T], bytes: impl Fn(T) -> [u8; N]) {
    let start = out.len();
    out.resize(start + N * items.len(), 0);
    let slots = out[start..].as_chunks_mut().0;
    slots.iter_mut().zip(items).for_each(|(slot, &item)| *slot = bytes(item));
}

/// Appends the first `count` items of a [`PaddedRow`]'s list.
#[inline(always)]
fn append_steps<T: Copy, const N: usize>(
    out: &mut Vec<u8>,
    steps: &[[T; PaddedRow::STEP]],
    count: usize,
    bytes: impl Fn(T) -> [u8; N],
) {
    let end = out.len() + N * count;
    for step in steps {
        let mut stored = [[0; N]; PaddedRow::STEP];
        for lane in 0..PaddedRow::STEP {
            stored[lane] = bytes(step[lane]);
        }
        out.extend_from_slice(stored.as_flattened());
    }
    out.truncate(end);
}

#[inline(always)]
fn each<const N: usize>(bytes: &[u8]) -> impl Iterator<Item = [u8; N]> {
    bytes.as_chunks().0.iter().copied()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Checks that the row comes back with the same bits, and returns its stored size.
    fn round_trip(keys: &[u64], values: &[f32]) -> usize {
        let mut bytes = Vec::new();
        let coding = RowCoding::write(keys, values, &mut bytes);
        assert_eq!(RowCoding::from_byte(coding.to_byte()), Some(coding));
        assert_eq!(coding.stored_bytes(keys.len()), bytes.len());
        let (mut read_keys, mut read_values) = (vec![1_u64], vec![1.0]);
        coding.read(keys.len(), &bytes, &mut read_keys, &mut read_values);
        let bits = |values: &[f32]| Vec::from_iter(values.iter().map(|value| value.to_bits()));
        assert_eq!((&read_keys[..], bits(&read_values)), (keys, bits(values)));
        bytes.len()
    }

    #[test]
    fn short_keys_and_decimals_take_fewer_bytes() {
        assert_eq!(round_trip(&[], &[]), 0);
        assert_eq!(round_trip(&[1, 2, 65_535], &[0.0914, -3.2767, 2.0]), 3 * (2 + 2));
        assert_eq!(round_trip(&[1, 2, 65_536], &[7.0, 1.0, 32_767.0]), 3 * (3 + 2));
        assert_eq!(round_trip(&[1, 2, 1 << 24], &[0.0914, 3.2769, 2.0]), 3 * (4 + 4));
        assert_eq!(round_trip(&[1, 2, 1 << 32], &[0.3; 3]), 3 * 8 + 4);
        assert_eq!(round_trip(&[1, 2], &[1.0, -0.0]), 2 * (2 + 4));
    }

    proptest! {
        #[test]
        fn rounded_values_take_a_byte_or_two(given in prop::collection::vec(-3.2_f32..3.2, 3..40)) {
            let mut values = given.clone();
            RowCoding::round(&mut values);
            let is_even = given.iter().all(|value| value.abs() > largest(&given) / 30.0);
            let is_close = |(value, given): (&f32, &f32)| {
                (value - given).abs() <= (given.abs() / 7.0).clamp(6e-5, largest(&values) / 120.0)
            };
            prop_assert!(values.iter().zip(&given).all(is_close));
            let value_bytes = round_trip(&vec![0; values.len()], &values) - 2 * values.len();
            let most_bytes = if is_even { 2 + values.len() } else { 2 * values.len() };
            prop_assert!(value_bytes <= most_bytes);
        }

        #[test]
        fn a_padded_row_comes_back_to_within_a_step(
            given in prop::collection::vec((any::<u32>(), -3.0_f32..3.0), 0..70),
            shift in 0..32_u32,
        ) {
            let (mut row, mut bytes) = (PaddedRow::default(), Vec::new());
            (0..80).for_each(|_| row.push(u32::MAX, 1e9));
            row.clear();
            given.iter().for_each(|&(key, value)| row.push(key >> shift, value));
            let coding = RowCoding::write_rounded(&mut row, &mut bytes);
            prop_assert_eq!(coding.stored_bytes(given.len()), bytes.len());
            let (mut keys, mut values) = (Vec::<u32>::new(), Vec::new());
            coding.read(given.len(), &bytes, &mut keys, &mut values);
            for ((key, value), given) in keys.iter().zip(&values).zip(given) {
                prop_assert_eq!(*key, given.0 >> shift);
                prop_assert!((value - given.1).abs() <= 6e-5 + largest(&values) / 120.0);
            }
        }

        #[test]
        fn multiples_of_any_unit_come_back_exactly(
            unit in prop_oneof![any::<u16>(), 0..0x100_u16, 0x7b00..0x8100_u16],
            steps in prop::collection::vec(any::<i8>(), 1..8),
        ) {
            // The unit may be subnormal, zero, infinite or not a number.
            let unit = f32::from_bits(u32::from(unit) << 16);
            let values = Vec::from_iter(steps.iter().chain(&[127]).map(|&it| f32::from(it) * unit));
            prop_assert!(round_trip(&vec![0; values.len()], &values) <= 6 * values.len());
        }

        #[test]
        fn any_row_comes_back_exactly(
            key_shift in 0..64_u32,
            scale in 0..10_i32,
            row in prop::collection::vec((any::<u64>(), -34_000..34_000_i32), 0..12),
            odd_value in prop::option::of(any::<u32>()),
        ) {
            let keys = Vec::from_iter(row.iter().map(|(key, _)| key >> key_shift));
            let decimal = |&(_, digits): &(u64, i32)| (f64::from(digits) / 10_f64.powi(scale)) as f32;
            let mut values = Vec::from_iter(row.iter().map(decimal));
            if let Some((last, bits)) = values.last_mut().zip(odd_value) {
                *last = f32::from_bits(bits);
            }
            round_trip(&keys, &values);
        }
    }
}
