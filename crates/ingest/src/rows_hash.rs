//! A hash of some consecutive rows, which does not depend on how they were cut into pieces.

use bytemuck::cast_slice;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use rotamax_sources::RawRow;

const PRIME: u64 = (1 << 61) - 1;
const BASE: u64 = 0x1E37_79B9_7F4A_7C15;

/// Shows whether two readings of a data set gave the same rows in the same order. It is a polynomial
/// whose coefficients are the rows' own hashes, so those of two pieces give that of both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowsHash {
    value: u64,
    /// [`BASE`] to the power of the number of rows.
    power: u64,
}

/// The hash of no rows.
impl Default for RowsHash {
    fn default() -> Self {
        Self { value: 0, power: 1 }
    }
}

/// Returns a number that is congruent to `a * b + c`, and less than [`PRIME`].
fn multiply_add(a: u64, b: u64, c: u64) -> u64 {
    ((u128::from(a) * u128::from(b) + u128::from(c)) % u128::from(PRIME)) as u64
}

impl RowsHash {
    /// Adds all that training takes from one more row.
    pub(crate) fn add(&mut self, row: &RawRow) {
        let parts = [row.label.as_bytes(), cast_slice(&row.keys), cast_slice(&row.values)];
        let hash_of = |seed, bytes: &[u8]| xxh3_64_with_seed(bytes, seed);
        let mut value = parts.into_iter().fold(row.weight.to_bits().into(), hash_of);
        for &(group, number) in row.text.iter().flat_map(|terms| &terms.numbers) {
            value = hash_of(value, cast_slice(&[group.into(), number.to_bits()]));
        }
        *self = self.followed_by(Self { value, power: BASE });
    }

    /// The hash of these rows and then the `later` ones.
    #[must_use]
    pub fn followed_by(self, later: Self) -> Self {
        Self {
            value: multiply_add(self.value, later.power, later.value),
            power: multiply_add(self.power, later.power, 0),
        }
    }

    /// The hash as bytes, to be hashed together with other things.
    pub fn to_bytes(self) -> [u8; 8] {
        self.value.to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(rows: &[(&str, f32)]) -> RowsHash {
        let mut hash = RowsHash::default();
        for &(label, value) in rows {
            let (label, keys, values) = (label.into(), vec![7], vec![value]);
            hash.add(&RawRow { label, keys, values, ..RawRow::default() });
        }
        hash
    }

    #[test]
    fn it_depends_on_the_rows_and_their_order_but_not_on_the_cut() {
        let rows = [("a", 1.0), ("b", 2.0), ("c", 3.0)];
        for cut in 0..=3 {
            assert_eq!(hash(&rows[..cut]).followed_by(hash(&rows[cut..])), hash(&rows));
        }
        assert_ne!(hash(&[rows[1], rows[0], rows[2]]), hash(&rows));
        assert_ne!(hash(&[("b", 1.0), ("a", 2.0), rows[2]]), hash(&rows));
    }
}
