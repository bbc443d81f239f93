//! A sketch of all of a data set's distinct rows, which shows a warm start the loss of even one of its parent's.
//!
//! The rows are divided into *groups* by their hashes, and each row has a *value* `v` from further bits of its
//! hash. A group keeps its number of rows, and the first coefficients of `∏(1 + v·x)` modulo a prime. If a later
//! group has only gained `d` rows, its product divided by the earlier one is a polynomial of degree `d`. A lost
//! row leaves a divisor, and so gives a series without an end. See Minsky, Trachtenberg and Zippel, "Set
//! reconciliation with nearly optimal communication complexity", 2003.
//!
//! So the size of the data does not matter, but that of its growth does: a group that has gained as many rows
//! as it has coefficients shows nothing. [`crate::RowSample`] has the opposite limits.

use serde::{Deserialize, Serialize};

const GROUP_BITS: u32 = 13;
const COEFFICIENTS: usize = 64;
const PRIME: u32 = 65_521;

/// The sketch does not depend on how the rows were shared among shards. The default says nothing of any rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSetSketch {
    /// The number and the count of rows of each group that has any, in ascending order.
    groups: Vec<(u16, u32)>,
    /// Each group's coefficients from that of `x` on. It has one for each row, up to [`COEFFICIENTS`].
    coefficients: Vec<[u8; 2]>,
}

impl RowSetSketch {
    /// Smaller data needs no sketch, because its sample has every row until the data has doubled.
    pub const FEWEST_ROWS: u64 = crate::RowSample::MOST_ROWS as u64 / 2;

    /// About the most that a catalogue's sketch of this many rows takes when it is stored.
    pub fn bytes_for(rows: u64) -> u64 {
        let coefficients = rows.min((COEFFICIENTS as u64) << GROUP_BITS);
        // A group has its number, and a count that is stored in seven bits to the byte.
        let group_bytes = 3 + u64::from((rows >> (GROUP_BITS - 1)).max(1).ilog2() / 7);
        if rows < Self::FEWEST_ROWS { 0 } else { 2 * coefficients + (group_bytes << GROUP_BITS) }
    }

    /// What the sketch needs of a row's hash: its group, above its value.
    #[inline]
    pub fn key(row_hash: u64) -> u32 {
        ((row_hash >> (64 - GROUP_BITS)) as u32) << 16 | (1 + row_hash as u32 % (PRIME - 1))
    }

    /// Adds the distinct rows that have these [keys](Self::key). Their hashes must be above all earlier ones.
    pub fn extend(&mut self, keys: &mut [u32]) {
        keys.sort_unstable_by_key(|key| key >> 16);
        for keys in keys.chunk_by(|a, b| a >> 16 == b >> 16) {
            let mut group = Group::empty((keys[0] >> 16) as u16);
            keys.iter().for_each(|key| group.add_row(key & 0xffff));
            self.push(group);
        }
    }

    /// Adds the sketch of rows whose hashes are above all earlier ones.
    pub fn append(&mut self, other: &Self) {
        other.groups().for_each(|group| self.push(group));
    }

    /// Whether some of these rows are certainly not among the `later` ones.
    pub fn has_rows_missing_from(&self, later: &Self) -> bool {
        let mut later_groups = later.groups();
        !later.groups.is_empty()
            && self.groups().any(|group| {
                let later = later_groups.find(|it| it.number == group.number);
                later.is_none_or(|later| group.has_rows_missing_from(&later))
            })
    }

    /// Whether [`Self::has_rows_missing_from`] would notice the loss of any one of these rows.
    pub fn can_show_any_loss_in(&self, later: &Self) -> bool {
        let mut later_groups = later.groups.iter();
        !self.groups.is_empty()
            && self.groups.iter().all(|&(number, rows)| {
                let later = later_groups.find(|it| it.0 == number);
                later.is_some_and(|it| (it.1.saturating_sub(rows) as usize) < COEFFICIENTS)
            })
    }

    /// The memory that the sketch takes.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.groups[..]) + size_of_val(&self.coefficients[..])
    }

    fn groups(&self) -> impl Iterator<Item = Group> {
        let mut stored = self.coefficients.iter().copied();
        self.groups.iter().map(move |&entry| Group::read(entry, &mut stored))
    }

    fn push(&mut self, mut group: Group) {
        if let Some(last) = self.groups.pop_if(|last| last.0 == group.number) {
            let start = self.coefficients.len().saturating_sub(stored_coefficients(last.1));
            group.add_rows(&Group::read(last, &mut self.coefficients.drain(start..)));
        }
        self.groups.push((group.number, group.rows));
        let stored = group.product[1..].iter().take(stored_coefficients(group.rows));
        self.coefficients.extend(stored.map(|&it| (it as u16).to_le_bytes()));
    }
}

fn stored_coefficients(rows: u32) -> usize {
    COEFFICIENTS.min(rows as usize)
}

/// One group, unpacked.
struct Group {
    number: u16,
    rows: u32,
    /// The coefficient of each power of `x`. The first is always 1.
    product: [u32; COEFFICIENTS + 1],
}

impl Group {
    fn empty(number: u16) -> Self {
        Self { number, rows: 0, product: std::array::from_fn(|power| (power == 0).into()) }
    }

    fn read((number, rows): (u16, u32), stored: &mut impl Iterator<Item = [u8; 2]>) -> Self {
        let mut group = Self { rows, ..Self::empty(number) };
        let stored = stored.take(stored_coefficients(rows)).map(u16::from_le_bytes);
        group.product[1..].iter_mut().zip(stored).for_each(|(to, from)| *to = from.into());
        group
    }

    fn add_row(&mut self, value: u32) {
        let before = self.product;
        for (coefficient, lower) in self.product[1..].iter_mut().zip(before) {
            *coefficient = coefficient.wrapping_add(lower.wrapping_mul(value)) % PRIME;
        }
        self.rows += 1;
    }

    fn add_rows(&mut self, other: &Self) {
        self.product =
            std::array::from_fn(|power| coefficient(&self.product, &other.product, power));
        self.rows = self.rows.saturating_add(other.rows);
    }

    fn has_rows_missing_from(&self, later: &Self) -> bool {
        let Some(gained) = later.rows.checked_sub(self.rows) else { return true };
        let mut quotient = [0; COEFFICIENTS + 1];
        for power in 0..=COEFFICIENTS {
            let of_lower_powers = coefficient(&quotient, &self.product, power);
            quotient[power] = (later.product[power] + PRIME - of_lower_powers) % PRIME;
        }
        quotient[1..].iter().skip(gained as usize).any(|&it| it != 0)
    }
}

/// The coefficient of this `power` of `x` in the product of two series.
fn coefficient(a: &[u32], b: &[u32], power: usize) -> u32 {
    let pairs = a.iter().zip(b[..=power].iter().rev());
    (pairs.map(|(&a, &b)| u64::from(a) * u64::from(b)).sum::<u64>() % u64::from(PRIME)) as u32
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    fn sketch(rows: impl Iterator<Item = u64>, rows_in_a_shard: usize) -> RowSetSketch {
        let (mut hashes, mut all) = (Vec::from_iter(rows.map(mix)), RowSetSketch::default());
        hashes.sort_unstable();
        for hashes in hashes.chunks(rows_in_a_shard) {
            let mut shard = RowSetSketch::default();
            shard.extend(&mut Vec::from_iter(hashes.iter().rev().copied().map(RowSetSketch::key)));
            all.append(&shard);
        }
        all
    }

    #[test]
    fn the_cuts_between_shards_do_not_change_it() {
        for rows in [40_000, 700_000] {
            let whole = sketch(0..rows, usize::MAX);
            assert_eq!(sketch(0..rows, 37), whole);
            let bytes = postcard::to_stdvec(&whole).unwrap().len() as u64;
            assert!(bytes <= RowSetSketch::bytes_for(rows));
        }
    }

    #[test]
    fn new_rows_neither_look_like_a_lost_one_nor_hide_it() {
        for (rows, new_rows) in [(40_000, 0), (40_000, 9000), (900_000, 300_000)] {
            let later = sketch(0..rows + new_rows, 5000);
            assert!(!sketch(0..rows, 5000).has_rows_missing_from(&later));
            for lost in 1..=5 {
                assert!(sketch((0..rows).chain([lost << 40]), 5000).has_rows_missing_from(&later));
            }
        }
    }

    #[test]
    fn nothing_is_certain_of_far_more_rows_or_without_a_sketch() {
        let (small, none) = (sketch(0..40_000, 5000), RowSetSketch::default());
        let large = sketch(0..1_000_000, 5000);
        assert!(!small.has_rows_missing_from(&large) && !small.can_show_any_loss_in(&large));
        assert!(small.can_show_any_loss_in(&sketch(0..200_000, 5000)));
        assert!(!small.can_show_any_loss_in(&none) && !none.can_show_any_loss_in(&small));
        assert!(!small.has_rows_missing_from(&none) && !none.has_rows_missing_from(&small));
    }
}
