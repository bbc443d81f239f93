//! A feature's *list*: its weights in one score table, as entries that vector instructions can add.
//!
//! One row of a class block becomes one of four kinds of entry, by its own weights alone. So how
//! blocks are grouped into tables changes no bit of a score.
//!
//! | Kind | Bytes | After the `u16` that has the kind and the first column |
//! |---|---|---|
//! | Wide | 70 | An `f32` unit, and an `i16` multiple of it for each of 32 columns |
//! | Small | 38 | The same with `i8` multiples |
//! | Narrow | 22 | As a wide one, for 8 columns |
//! | Single | 6 | The `f32` weight of one column |
//!
//! A list has its entries in that order of kinds.

use bytemuck::{Pod, pod_read_unaligned};
use rotamax_kernel::{LANES, nonzero_lanes, set_bits};

pub(super) const NARROW_LANES: usize = 8;
pub(super) const SINGLE_BYTES: usize = 6;
pub(super) const NARROW_BYTES: usize = SINGLE_BYTES + 2 * NARROW_LANES;
pub(super) const SMALL_BYTES: usize = SINGLE_BYTES + LANES;
pub(super) const WIDE_BYTES: usize = SINGLE_BYTES + 2 * LANES;

/// An entry can name this many columns. The bits above them are its kind.
pub(super) const MAX_COLUMNS: usize = 1 << 14;
const WIDE: usize = 3 * MAX_COLUMNS;
const SMALL: usize = 2 * MAX_COLUMNS;
const NARROW: usize = MAX_COLUMNS;

/// A row whose weights are too far apart for a narrow entry becomes single ones, if it has at most
/// this many.
const MOST_SINGLES: u32 = 3;

/// One query's scores by column, with room for a wide entry at any column.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Scores(pub [f32; MAX_COLUMNS + LANES]);

/// The entries of many features, each with its feature, before they are sorted into lists.
#[derive(Default)]
pub(super) struct Entries {
    pub wide: Vec<(u32, [u8; WIDE_BYTES])>,
    pub small: Vec<(u32, [u8; SMALL_BYTES])>,
    pub narrow: Vec<(u32, [u8; NARROW_BYTES])>,
    pub single: Vec<(u32, [u8; SINGLE_BYTES])>,
}

impl Entries {
    /// Adds a feature's weights for the [`LANES`] columns from `first` on.
    #[inline(always)]
    pub fn push(&mut self, feature: u32, first: usize, multiples: &[i16; LANES], unit: f32) {
        let lanes = nonzero_lanes(multiples);
        let start = lanes.trailing_zeros() as usize / NARROW_LANES * NARROW_LANES % LANES;
        let without_lowest = |lanes: u32| lanes & lanes.wrapping_sub(1);
        if without_lowest(lanes) != 0 && lanes >> start < 1 << NARROW_LANES {
            let multiples = &multiples[start..start + NARROW_LANES];
            self.narrow.push((feature, entry(NARROW + first + start, unit, multiples)));
        } else if (0..MOST_SINGLES).fold(lanes, |lanes, _| without_lowest(lanes)) == 0 {
            for lane in set_bits(lanes) {
                let weight = f32::from(multiples[lane]) * unit;
                self.single.push((feature, entry(first + lane, weight, &[0_i8; 0])));
            }
        } else if multiples.iter().fold(0, |all, it| all | it.wrapping_add(128) as u16) < 256 {
            self.small.push((feature, entry(SMALL + first, unit, &multiples.map(|it| it as i8))));
        } else {
            self.wide.push((feature, entry(WIDE + first, unit, multiples)));
        }
    }

    /// Returns how many entries there are, and the bytes that their lists will take.
    pub fn count_and_bytes(&self) -> (u64, u64) {
        let counts = [self.wide.len(), self.small.len(), self.narrow.len(), self.single.len()];
        let sizes = counts.iter().zip([WIDE_BYTES, SMALL_BYTES, NARROW_BYTES, SINGLE_BYTES]);
        let bytes: usize = sizes.map(|(count, bytes)| count * bytes).sum();
        (counts.iter().sum::<usize>() as u64, bytes as u64)
    }

    /// Moves the entries, which are all of one feature, to the end of `lists`.
    #[inline(always)]
    pub fn move_to(&mut self, lists: &mut Vec<u8>) {
        self.wide.drain(..).for_each(|(_, entry)| lists.extend_from_slice(&entry));
        self.small.drain(..).for_each(|(_, entry)| lists.extend_from_slice(&entry));
        self.narrow.drain(..).for_each(|(_, entry)| lists.extend_from_slice(&entry));
        self.single.drain(..).for_each(|(_, entry)| lists.extend_from_slice(&entry));
    }
}

#[inline(always)]
fn entry<const BYTES: usize>(tag: usize, number: f32, multiples: &[impl Pod]) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    bytes[..2].copy_from_slice(&(tag as u16).to_ne_bytes());
    bytes[2..SINGLE_BYTES].copy_from_slice(&number.to_ne_bytes());
    bytes[SINGLE_BYTES..].copy_from_slice(bytemuck::cast_slice(multiples));
    bytes
}

/// Adds `value` times each weight of a list to its column's score:
///
/// ```text
/// score = fma(multiple, unit · value, score)      or, for a single entry, fma(weight, value, score)
/// ```
#[inline(always)]
pub(super) fn add_list(list: &[u8], value: f32, scores: &mut Scores) {
    let list = add_vectors::<WIDE, i16, LANES, WIDE_BYTES>(list, value, scores);
    let list = add_vectors::<SMALL, i8, LANES, SMALL_BYTES>(list, value, scores);
    let list = add_vectors::<NARROW, i16, NARROW_LANES, NARROW_BYTES>(list, value, scores);
    for entry in list.as_chunks::<SINGLE_BYTES>().0 {
        let (tag, weight) = head(entry);
        let score = &mut scores.0[tag % MAX_COLUMNS];
        *score = weight.mul_add(value, *score);
    }
}

/// Adds the entries of one `KIND` from the front of a list, and returns the rest of it.
#[inline(always)]
fn add_vectors<
    'a,
    const KIND: usize,
    T: Pod + Into<f32>,
    const WIDTH: usize,
    const BYTES: usize,
>(
    mut list: &'a [u8],
    value: f32,
    scores: &mut Scores,
) -> &'a [u8] {
    while let Some((entry, rest)) = list.split_first_chunk::<BYTES>()
        && let (tag, unit) = head(entry)
        && tag >= KIND
    {
        let sums: &mut [f32; WIDTH] =
            scores.0[tag % MAX_COLUMNS..].first_chunk_mut().expect("there is room");
        let (multiples, factor) = (&entry[SINGLE_BYTES..], unit * value);
        // Working on a copy shows the compiler that no sum overlaps a weight.
        let mut new = *sums;
        for lane in 0..WIDTH {
            let multiple: T =
                pod_read_unaligned(&multiples[lane * size_of::<T>()..][..size_of::<T>()]);
            new[lane] = multiple.into().mul_add(factor, new[lane]);
        }
        (*sums, list) = (new, rest);
    }
    list
}

#[inline(always)]
fn head(entry: &[u8]) -> (usize, f32) {
    (pod_read_unaligned::<u16>(&entry[..2]).into(), pod_read_unaligned(&entry[2..SINGLE_BYTES]))
}
