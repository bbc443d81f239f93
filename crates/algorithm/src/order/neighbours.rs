//! Finds each class's *neighbours*: the closest class of each of the class blocks that are closest to it.

use std::{array::from_fn, ops::Range};

use rotamax_kernel::{ByteMatrix, ByteRows, LANES, set_bits};

/// Each class has this many neighbours, if there are more than twice as many class blocks.
pub(super) const NEIGHBOURS: usize = 32;

/// A class's neighbours are sought in at most this many class blocks, those nearest in the order.
const SEARCHED_BLOCKS: usize = 4096;

/// About the memory that one search takes, if the means are short.
pub(super) const SEARCH_BYTES: u64 = 256 << 10;

/// A class's *closeness* to another is the cosine of their means plus its bonus, because a larger
/// class has more mass in every row.
#[derive(Clone, Copy)]
pub(super) struct Scale {
    /// The factor that gives the class's mean a length of 1.
    pub unit: f32,
    /// It must be over 1, so that every closeness is positive.
    pub bonus: f32,
}

/// The means of the classes in a part of the order, which starts at a class block. Every [`LANES`] of them make
/// one. Places and blocks count from that start.
pub(super) struct OrderedMeans {
    rows: ByteRows,
    scales: Vec<Scale>,
}

/// Whether this many classes are enough to have neighbours.
pub(super) fn exist_among(classes: usize) -> bool {
    classes.div_ceil(LANES) > 2 * NEIGHBOURS
}

/// The places in the order of all `classes` where the neighbours of those at these `places` are sought.
pub(super) fn searched_places(places: Range<usize>, classes: usize) -> Range<usize> {
    let of = |place: usize| searched_blocks(place / LANES, classes);
    of(places.start).start * LANES..classes.min(of(places.end - 1).end * LANES)
}

/// Each pair of blocks searches the same ones.
pub(super) fn searched_blocks(block: usize, classes: usize) -> Range<usize> {
    let end = (block / 2 * 2 + SEARCHED_BLOCKS / 2).max(SEARCHED_BLOCKS);
    let end = end.min(classes.div_ceil(LANES));
    end.saturating_sub(SEARCHED_BLOCKS)..end
}

/// The blocks that have been closest so far, for each class of one block.
struct Closest {
    /// Each key has the negated closeness in its upper half, and a place in the order in its lower.
    keys: [Vec<u64>; LANES],
    /// No lower closeness than this can be among the [`NEIGHBOURS`] highest.
    least: [i32; LANES],
}

impl OrderedMeans {
    pub fn new(rows: ByteRows, scales: Vec<Scale>) -> Self {
        assert_eq!(rows.count(), scales.len());
        Self { rows, scales }
    }

    /// For each class of this `block`, the places of its neighbours in the `searched` blocks, closest first.
    pub fn nearest(&self, block: usize, searched: Range<usize>) -> Vec<u32> {
        let first = block * LANES;
        let own = &self.scales[first..self.scales.len().min(first + LANES)];
        let units: [f32; LANES] = from_fn(|lane| own.get(lane).map_or(0.0, |it| it.unit));
        let matrix = ByteMatrix::of_rows(&self.rows, first);
        let mut closest = Closest { keys: from_fn(|_| Vec::new()), least: [0; LANES] };
        // The blocks beside this one are the likeliest, and meeting them early raises the bar for the rest.
        let middle = block.saturating_sub(NEIGHBOURS).max(searched.start);
        for blocks in [middle..searched.end, searched.start..middle] {
            let places = blocks.start * LANES..self.scales.len().min(blocks.end * LANES);
            let (scales, closest, mut best) = (&self.scales[..], &mut closest, [0; LANES]);
            matrix.multiply_some(
                &self.rows,
                places,
                #[inline(always)]
                move |place, products| {
                    let (Scale { unit, bonus }, its_lane) = (scales[place], (place % LANES) as i32);
                    for lane in 0..LANES {
                        let closeness = (products[lane] * units[lane] * unit + bonus).to_bits();
                        best[lane] = best[lane].max(closeness as i32 & -(LANES as i32) | its_lane);
                    }
                    if place % LANES == LANES - 1 || place + 1 == scales.len() {
                        closest.offer(place / LANES, &std::mem::take(&mut best));
                    }
                },
            );
        }
        let places = closest.keys.into_iter().take(own.len()).flat_map(|mut keys| {
            keys.sort_unstable();
            keys.into_iter().take(NEIGHBOURS).map(|key| key as u32)
        });
        let mut found = Vec::with_capacity(own.len() * NEIGHBOURS);
        found.extend(places);
        found
    }
}

impl Closest {
    /// Takes the `best` closeness that each class has to any of this `block`. Its lowest bits are that one's lane.
    #[inline(always)]
    fn offer(&mut self, block: usize, best: &[i32; LANES]) {
        let mut close_enough = 0_u32;
        for (lane, (best, least)) in best.iter().zip(&self.least).enumerate() {
            close_enough |= u32::from(best >= least) << lane;
        }
        for lane in set_bits(close_enough) {
            let (keys, place) = (&mut self.keys[lane], block * LANES + best[lane] as usize % LANES);
            keys.push(u64::from(!best[lane] as u32) << 32 | place as u64);
            if keys.len() == 2 * NEIGHBOURS {
                self.least[lane] = !(*keys.select_nth_unstable(NEIGHBOURS - 1).1 >> 32) as i32;
                keys.truncate(NEIGHBOURS);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use rotamax_kernel::mix;

    use super::*;

    #[test]
    fn the_search_finds_what_comparing_every_pair_finds() {
        // Means of so few values have many ties, and the last block is not full.
        let classes = (SEARCHED_BLOCKS + 9) * LANES - 5;
        let mean = |class: usize| [0, 1, 2].map(|at| (mix((3 * class + at) as u64) % 9) as i8 - 4);
        let scale = |class: usize| Scale { unit: 0.125, bonus: 2.0 + (class % 3) as f32 / 8.0 };
        let mut rows = ByteRows::new(3);
        (0..classes).for_each(|class| rows.push(mean(class)));
        let means = OrderedMeans::new(rows, (0..classes).map(scale).collect());
        for (class, first_block) in [(0, 0), (2053 * LANES + 7, 4), (classes - 1, 9)] {
            let closeness = |other: usize| {
                let products = mean(class).into_iter().zip(mean(other)).map(|(a, b)| a * b);
                (f32::from(products.sum::<i8>()) / 64.0 + scale(other).bonus).to_bits()
            };
            let rank = |&other: &usize| (Reverse(closeness(other)), Reverse(other % LANES), other);
            let closest = |block: usize| (block * LANES..classes).take(LANES).min_by_key(rank);
            let mut wanted =
                Vec::from_iter((first_block..).take(SEARCHED_BLOCKS).flat_map(closest));
            wanted.sort_by_key(rank);
            let found = &means.nearest(class / LANES, searched_blocks(class / LANES, classes))
                [class % LANES * NEIGHBOURS..][..NEIGHBOURS];
            assert!(found.iter().map(|&it| it as usize).eq(wanted.into_iter().take(NEIGHBOURS)));
        }
    }
}
