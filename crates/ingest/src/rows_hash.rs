//! The hash of one row, and that of many rows in any order.

use bytemuck::cast_slice;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128, xxh3_128_with_seed};

use rotamax_kernel::mix;
use rotamax_sources::{LabelHash, RawRow, label_hash};

/// A hash of all that training takes from a row. It is the same whatever format the row came in.
#[derive(Clone, Copy)]
pub(crate) struct RowHash {
    row: u128,
    /// The hash of the label alone.
    pub label: LabelHash,
    /// A hash of all but the label, which stays the same if the class is renamed.
    pub unlabelled: u64,
    /// A hash of all but the label and the weight.
    pub features: u64,
}

impl RowHash {
    pub fn of(row: &RawRow) -> Self {
        let label = label_hash(row.label.as_bytes());
        let weight = u64::from(row.weight.to_bits());
        let (seed, ones) = match &row.text {
            // In a training row of text, every value is 1 but those of the numbers, which come last.
            Some(terms) => (
                row.vectors.hash_with(label[0] ^ mix(weight)),
                row.values.len() - terms.numbers.len(),
            ),
            None => (xxh3_64_with_seed(row.label.as_bytes(), weight), 0),
        };
        let values = xxh3_128_with_seed(cast_slice(&row.values[ones..]), seed);
        let keys = xxh3_128(cast_slice(&row.keys));
        let with_weight = |weight: f32| {
            let seed = row.vectors.hash_with(keys as u64 ^ u64::from(weight.to_bits()));
            xxh3_64_with_seed(cast_slice(&row.values[ones..]), seed)
        };
        let unlabelled = with_weight(row.weight);
        let features = if row.weight == 1.0 { unlabelled } else { with_weight(1.0) };
        let places = row.text.iter().flat_map(|terms| &terms.places);
        let checks =
            places.fold(0_u32, |all, it| all.wrapping_mul(5).wrapping_add(it.check.into()));
        let group = u128::from(row.group).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        Self { row: keys ^ values ^ group ^ u128::from(checks) << 64, label, unlabelled, features }
    }

    pub fn halves(self) -> (u64, u64) {
        (self.row as u64, (self.row >> 64) as u64)
    }
}

/// Shows whether two readings of a data set gave the same rows, each equally often. It is the sum
/// of the rows' own hashes, so neither their order nor the cuts between pieces change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowsHash {
    sum: u128,
}

impl RowsHash {
    /// Adds one more row.
    pub(crate) fn add(&mut self, hash: RowHash) {
        self.sum = self.sum.wrapping_add(hash.row);
    }

    /// The hash of these rows together with the `others`.
    #[must_use]
    pub fn and(self, others: Self) -> Self {
        Self { sum: self.sum.wrapping_add(others.sum) }
    }

    /// The hash as bytes, to be hashed together with other things.
    pub fn to_bytes(self) -> [u8; 16] {
        self.sum.to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(rows: &[(&str, f32)]) -> RowsHash {
        let mut hash = RowsHash::default();
        for &(label, value) in rows {
            let (label, keys, values) = (label.into(), vec![7], vec![value]);
            hash.add(RowHash::of(&RawRow { label, keys, values, ..RawRow::default() }));
        }
        hash
    }

    #[test]
    fn it_depends_on_the_rows_and_their_counts_but_not_on_their_order_or_the_cut() {
        let rows = [("a", 1.0), ("b", 2.0), ("c", 3.0)];
        for cut in 0..=3 {
            assert_eq!(hash(&rows[cut..]).and(hash(&rows[..cut])), hash(&rows));
        }
        assert_ne!(hash(&[("b", 1.0), ("a", 2.0), rows[2]]), hash(&rows));
        assert_ne!(hash(&[rows[0], rows[0], rows[0], rows[1], rows[2]]), hash(&rows));
    }
}
