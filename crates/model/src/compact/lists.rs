//! Prunes and rounds a model's weights, and sorts them into a compact file's lists.
//!
//! Three [passes](super::pass) over the class blocks choose the threshold and the features' units, size their
//! lists and fill them. Memory holds a few blocks, and a few numbers for each feature and class.

use rotamax_algorithm::GapRule;
use rotamax_base::Result;
use rotamax_features::CatalogueHeader;
use rotamax_kernel::ROUNDER;

use super::{
    format::{ENTRY_BYTES, LARGEST_SPARSE_WEIGHT, LONG_STEP, entry},
    pass::{Placed, by_share, pass, shares},
};
use crate::{BlockWeights, Blocks, Weight};

/// A list is dense once it would have an entry for one class in this many. From there a dense list
/// is much faster to add up, at up to three times the bytes.
const DENSE_FROM_ONE_IN: u64 = 6;
/// Weights are counted in buckets by size. A size's bucket is its bits as an `f32`, shifted right
/// by this much, which gives 128 buckets for each doubling.
const BUCKET_SHIFT: u32 = 16;
/// A sparse list's unit is rounded up until this many of its low bits are zero, so that it compresses.
const UNIT_ZERO_BITS: u32 = 20;
/// A feature is common if one row in this many has it.
const COMMON_FROM_ONE_IN: u64 = 32;

/// A feature's list while it is being sized and filled.
#[derive(Clone, Copy, Default)]
struct List {
    /// The bytes that the list takes, or has filled so far.
    bytes: u32,
    last_position: u32,
}

impl List {
    /// Gives `write` the offset and bytes of each entry that adds this weight to a sparse list. The
    /// weight must not be zero.
    fn push(&mut self, position: u32, weight: i8, mut write: impl FnMut(usize, [u8; ENTRY_BYTES])) {
        let mut append = |step, weight| {
            write(self.bytes as usize, entry(step, weight));
            self.bytes += ENTRY_BYTES as u32;
        };
        let mut step = position - std::mem::replace(&mut self.last_position, position);
        while step >= LONG_STEP {
            let long_steps = (step / LONG_STEP).min(LONG_STEP - 1);
            append(long_steps, 0);
            step -= long_steps * LONG_STEP;
        }
        append(step, weight);
    }
}

/// Rounds a weight to the nearest multiple of `unit`, which is zero for a list with no weights.
fn in_units(weight: f32, unit: f32) -> i16 {
    if unit > 0.0 { (weight / unit + ROUNDER - ROUNDER) as i16 } else { 0 }
}

/// How ingest found a feature to be out of scale, if it did.
#[derive(Clone, Copy)]
struct Scale {
    /// The value that the feature's values lie around.
    centre: f32,
    /// The factor that brings the feature's values to the size of the others.
    factor: f32,
}

impl Scale {
    fn of_each_feature(catalogue: &CatalogueHeader) -> Vec<Self> {
        let usual = Self { centre: 0.0, factor: 1.0 };
        let mut scales = vec![usual; catalogue.stats().shape.features as usize];
        for column in &catalogue.stats().columns {
            scales[column.feature as usize] = Self { centre: column.centre, factor: column.factor };
        }
        // A vector column's last feature is 1 in every row that has a vector.
        let mut end = catalogue.stats().shape.sparse_features();
        for basis in &catalogue.stats().vectors {
            end += basis.features();
            scales[end as usize - 1].centre = 1.0;
        }
        scales
    }

    /// Returns a weight's size in units that all features share. A feature with large values has
    /// small weights, which are no less important for being small.
    fn size(self, weight: f32) -> f32 {
        weight.abs() / self.factor
    }
}

/// Returns how many features, from the commonest on, have weights whose sizes do not show how much
/// they count. A model does not record how large a numbered feature's values are, and a [`Scale`]
/// corrects only for the worst. Rows of length 1 bound the harm, unless a feature is in many of them.
fn features_of_unknown_size(catalogue: &CatalogueHeader) -> u32 {
    let stats = catalogue.stats();
    if catalogue.is_text() {
        0
    } else if stats.columns.is_empty() && (stats.typical_norm - 1.0).abs() <= 0.02 {
        catalogue.features_in(stats.all_rows() / COMMON_FROM_ONE_IN)
    } else {
        stats.shape.features
    }
}

/// The limits under which a weight is dropped.
#[derive(Clone, Copy)]
struct Threshold {
    /// The smallest [size](Scale::size) that is always kept.
    size: f32,
    /// A feature of unknown size also keeps a weight whose square is over this share of the mean of
    /// its squared weights. So it loses no more than this share of their sum.
    share: f64,
}

/// Decides which weights are dropped.
struct Pruning {
    scales: Vec<Scale>,
    /// For each of the [`features_of_unknown_size`], the sum of its squared weights and their number.
    own_squares: Vec<(f64, u32)>,
    threshold: Threshold,
}

impl Pruning {
    fn keeps(&self, Placed { feature, weight, .. }: Placed) -> bool {
        self.scales[feature].size(weight) >= self.threshold.size
            || self.own_squares.get(feature).is_some_and(|&(sum, count)| {
                f64::from(weight).powi(2) * f64::from(count) > self.threshold.share * sum
            })
    }
}

/// The sum of the squared sizes in each bucket of sizes. Only the doublings that occur take memory.
#[derive(Clone)]
struct Squares([Option<Box<[f64; Self::PER_DOUBLING]>>; 512]);

impl Squares {
    const PER_DOUBLING: usize = 1 << (f32::MANTISSA_DIGITS - 1 - BUCKET_SHIFT);

    fn add(&mut self, size: f32) {
        let bucket = (size.to_bits() >> BUCKET_SHIFT) as usize;
        let doubling =
            self.0[bucket / Self::PER_DOUBLING].get_or_insert_with(|| Box::new([0.0; _]));
        doubling[bucket % Self::PER_DOUBLING] += f64::from(size).powi(2);
    }

    /// Returns the threshold under which lies the share `prune` of all these squares.
    fn threshold(parts: &[Self], prune: f64) -> Threshold {
        let mut squares = vec![0.0; 1 << (32 - BUCKET_SHIFT)];
        for part in parts {
            for (totals, doubling) in squares.chunks_mut(Self::PER_DOUBLING).zip(&part.0) {
                let own = doubling.iter().flat_map(|it| it.iter());
                totals.iter_mut().zip(own).for_each(|(total, own)| *total += own);
            }
        }
        let mut allowance = prune * squares.iter().sum::<f64>();
        let first_kept = squares.iter().position(|squares| {
            allowance -= squares;
            allowance < 0.0
        });
        let size = f32::from_bits((first_kept.unwrap_or(0) as u32) << BUCKET_SHIFT);
        Threshold { size, share: prune }
    }
}

/// A count in a cache line of its own, so that threads do not slow each other.
#[repr(align(64))]
struct Counter(u64);

/// A model whose lists have been sized, and can be [filled](Self::fill).
pub(super) struct Lists<'a> {
    blocks: Blocks<'a>,
    pruning: Pruning,
    /// The features whose values do not lie around zero, in rising order.
    centred: Vec<u32>,
    pub source_weights: u64,
    /// The class at each position.
    pub classes: Vec<u32>,
    pub intercepts: Vec<f32>,
    pub odds_compression: f32,
    pub gaps: Vec<GapRule>,
    /// Each feature's unit.
    pub units: Vec<f32>,
    /// The size of each feature's list in bytes.
    pub lengths: Vec<u32>,
}

impl<'a> Lists<'a> {
    /// Makes the first three passes, on the current rayon pool.
    pub fn measure(blocks: Blocks<'a>, catalogue: &CatalogueHeader, prune: f64) -> Result<Self> {
        let scales = Scale::of_each_feature(catalogue);
        let shape = catalogue.stats().shape;
        // A dense matrix is a vector in all but name.
        let is_matrix = !catalogue.is_text()
            && shape.nonzeros / shape.rows.max(1) >= u64::from(shape.features / 2);
        // A table that may have been solved has large weights that must cancel, and few enough to keep them all.
        let is_small_table = rotamax_algorithm::has_few_weights(shape)
            && catalogue.contents.groups.as_ref().is_some_and(|it| it.are_numbers_and_categories());
        let mut are_wide = vec![true; scales.len()];
        are_wide[..shape.sparse_features() as usize].fill(is_matrix || is_small_table);
        catalogue
            .stats()
            .whitening
            .features()
            .iter()
            .for_each(|&feature| are_wide[feature as usize] = true);
        let features = scales.len();
        let (mut source_weights, mut classes, mut intercepts, mut odds_compression) =
            (0, Vec::new(), Vec::new(), 0.0);
        let mut gaps = Vec::new();
        let note_block = |block: &BlockWeights, weights: &[Weight]| {
            source_weights += weights.len() as u64;
            classes.extend(&block.classes);
            intercepts.extend(&block.intercepts);
            odds_compression = block.odds_compression;
            gaps.clone_from(&block.gaps);
        };
        let mut own_squares = vec![(0.0, 0); features_of_unknown_size(catalogue) as usize];
        let mut squares = vec![Squares([const { None }; _]); shares(features).len()];
        let mut largest = vec![0.0_f32; features];
        let by_feature =
            by_share(&mut own_squares, features).into_iter().zip(by_share(&mut largest, features));
        let mut states = Vec::from_iter(squares.iter_mut().zip(by_feature));
        pass(
            (&blocks, features),
            &mut states,
            note_block,
            |(squares, (own_squares, largest)), it| {
                largest[it.place] = largest[it.place].max(it.weight.abs());
                // Pruning has no say in a wide list.
                if !are_wide[it.feature] {
                    squares.add(scales[it.feature].size(it.weight));
                }
                if let Some((sum, count)) = own_squares.get_mut(it.place) {
                    *sum += f64::from(it.weight).powi(2);
                    *count += 1;
                }
            },
        )?;
        let centred =
            (0..).zip(&scales).filter(|(_, it)| it.centre != 0.0).map(|it| it.0).collect();
        let pruning =
            Pruning { scales, own_squares, threshold: Squares::threshold(&squares, prune) };
        let (units, lengths) =
            size_lists(&blocks, &pruning, largest, classes.len() as u32, &are_wide)?;
        Ok(Self {
            blocks,
            pruning,
            centred,
            source_weights,
            classes,
            intercepts,
            odds_compression,
            gaps,
            units,
            lengths,
        })
    }

    /// Fills the lists, corrects the intercepts, and returns how many weights were kept.
    pub fn fill(&mut self, mut bytes: &mut [u8]) -> Result<u64> {
        let Self { blocks, pruning, centred, classes, units, lengths, .. } = &*self;
        let is_dense = |feature: usize| lengths[feature] as usize >= classes.len();
        // A dense list has room for every weight, so it loses none to pruning.
        let stored = |it: Placed| match is_dense(it.feature) || pruning.keeps(it) {
            true => in_units(it.weight, units[it.feature]),
            false => 0,
        };
        // If a feature's values lie far from zero, a small error in its weight moves every score by
        // about the same large amount. The intercept takes that amount back.
        let mut intercepts = Vec::new();
        let correct = |block: &BlockWeights, weights: &[Weight]| {
            let mut own = Vec::from_iter(block.intercepts.iter().map(|&it| f64::from(it)));
            for &number in centred {
                let (feature, start) =
                    (number as usize, weights.partition_point(|it| it.feature < number));
                for it in weights[start..].iter().take_while(|it| it.feature == number) {
                    let stored =
                        stored(Placed { feature, place: 0, position: 0, weight: it.value });
                    let error = f64::from(it.value) - f64::from(stored) * f64::from(units[feature]);
                    own[it.lane as usize] += error * f64::from(pruning.scales[feature].centre);
                }
            }
            intercepts.extend(own.into_iter().map(|it| it as f32));
        };
        let mut states = Vec::from_iter(shares(units.len()).into_iter().map(|share| {
            let mut end = 0;
            let lists = Vec::from_iter(lengths[share].iter().map(|&length| {
                end += length as usize;
                (end - length as usize, List::default())
            }));
            (bytes.split_off_mut(..end).expect("there is room for every list"), lists, Counter(0))
        }));
        pass((blocks, units.len()), &mut states, correct, |(bytes, lists, kept), it| {
            let ((start, list), stored) = (&mut lists[it.place], stored(it));
            let narrow = stored.clamp(i8::MIN.into(), i8::MAX.into()) as i8;
            if lengths[it.feature] as usize > classes.len() {
                bytes[*start + 2 * it.position as usize..][..2]
                    .copy_from_slice(&stored.to_le_bytes());
            } else if is_dense(it.feature) {
                bytes[*start + it.position as usize] = narrow as u8;
            } else if stored != 0 {
                list.push(it.position, narrow, |at, entry| {
                    bytes[*start + at..][..ENTRY_BYTES].copy_from_slice(&entry);
                });
            }
            kept.0 += u64::from(stored != 0);
        })?;
        self.intercepts = intercepts;
        Ok(states.iter().map(|(.., kept)| kept.0).sum())
    }
}

/// Returns each feature's unit, and the size of its list in bytes, given the size of its `largest` weight.
fn size_lists(
    blocks: &Blocks,
    pruning: &Pruning,
    mut largest: Vec<f32>,
    classes: u32,
    are_wide: &[bool],
) -> Result<(Vec<f32>, Vec<u32>)> {
    let features = pruning.scales.len();
    for (feature, largest) in largest.iter_mut().enumerate().filter(|it| !are_wide[it.0]) {
        if !pruning.keeps(Placed { feature, place: 0, position: 0, weight: *largest }) {
            *largest = 0.0;
        }
    }
    let sparse_unit = |&largest: &f32| {
        let bits = (largest / f32::from(LARGEST_SPARSE_WEIGHT)).to_bits();
        f32::from_bits(bits.next_multiple_of(1 << UNIT_ZERO_BITS))
    };
    let mut units = Vec::from_iter(largest.iter().map(sparse_unit));
    let mut lists = vec![List::default(); features];
    pass(
        (blocks, features),
        &mut by_share(&mut lists, features),
        |_, _| (),
        |lists, it| {
            if pruning.keeps(it) && in_units(it.weight, units[it.feature]) != 0 {
                lists[it.place].push(it.position, 1, |_, _| ());
            }
        },
    )?;
    let length = |feature: usize| {
        let entries = u64::from(lists[feature].bytes) / ENTRY_BYTES as u64;
        // A vector's numbers, or whitened columns, may rise and fall together, and their weights must then cancel closely.
        if are_wide[feature] {
            units[feature] = largest[feature] / f32::from(i16::MAX);
            return 2 * classes;
        }
        if entries * DENSE_FROM_ONE_IN < classes.into() {
            return lists[feature].bytes;
        }
        units[feature] = largest[feature] / f32::from(i8::MAX);
        classes
    };
    let lengths = (0..features).map(length).collect();
    Ok((units, lengths))
}
