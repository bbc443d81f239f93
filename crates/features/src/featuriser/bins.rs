//! Cuts a number column into bins, which become its features.
//!
//! A class usually has a typical range of prices, not simply high or low ones, and one weight for
//! each class cannot express that. So the column gets a few bins, centred on its quantiles, and a
//! value is shared between the two centres on either side of it. Each class then learns a
//! piecewise linear function of the number, whatever its unit. See journal/tables.md.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use rotamax_kernel::mix;
use serde::{Deserialize, Serialize, Serializer};

use rotamax_sources::Terms;

/// The quantiles of each column are taken from this many values.
pub(super) const SAMPLE_VALUES: usize = 1024;

/// The memory for one distinct value of a sample. A bucket of a histogram takes twice as much.
const ENTRY_BYTES: usize = 32;

/// The usual number of bins is between these two. It may then be doubled.
const FEWEST_BINS: u64 = 4;
pub(super) const MOST_BINS: u64 = 32;

/// With more rows in a class, a model can learn detail that is too faint for the sample to show. So no column
/// then gets fewer bins. `journal/bugs/number-columns-miss-a-weighted-sum.md` has the measurements.
const MOST_ROWS_FOR_COARSE_BINS: u64 = 1280;

/// Each of these numbers of bins has the centres of the one before, so a warm start on fewer rows can match them.
const COARSE_BINS: [usize; 3] = [5, 9, 17];

/// The number of bins is doubled, up to this many, as long as the label explains at least
/// [`LEAST_EXPLAINED_SHARE`] of their variance.
pub const MOST_DOUBLED_BINS: usize = 256;
pub(super) const LEAST_EXPLAINED_SHARE: f64 = 0.5;

/// The rare values of a column that is mostly one value get a bin for at least this many rows. A rare
/// class that they mark would otherwise have to be learnt from each of its rows separately.
const LEAST_ROWS_IN_A_BIN: usize = 16;

/// Counts how many rows have each value of one column. The result does not depend on the order of
/// the rows, or on how they were divided among parsers.
///
/// Values share a bucket if their [`ordered_bits`] differ only in the last `dropped_bits`. As few
/// bits are dropped as leaves at most [`SAMPLE_VALUES`] buckets, so a column with few distinct
/// values is counted exactly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Histogram {
    dropped_bits: u32,
    /// The buckets, by the bits that are kept.
    #[serde(serialize_with = "serialize_in_order")]
    buckets: HashMap<u32, Bucket>,
}

/// The rows whose values agree in all the bits that a [`Histogram`] keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Bucket {
    /// The [`ordered_bits`] of the bucket's lowest value and of its highest.
    lowest: u32,
    highest: u32,
    rows: u64,
}

impl Histogram {
    /// Returns whether it is known to have had the lowest value of `more` before.
    #[inline]
    fn add(&mut self, more: Bucket) -> bool {
        let key = more.lowest.unbounded_shr(self.dropped_bits);
        let bucket = self.buckets.entry(key).or_insert(Bucket { rows: 0, ..more });
        let is_known =
            bucket.rows > 0 && (bucket.lowest == more.lowest) | (bucket.highest == more.lowest);
        bucket.lowest = bucket.lowest.min(more.lowest);
        bucket.highest = bucket.highest.max(more.highest);
        bucket.rows = bucket.rows.saturating_add(more.rows);
        if self.buckets.len() > SAMPLE_VALUES {
            self.merge(Self { dropped_bits: self.dropped_bits + 1, buckets: HashMap::default() });
        }
        is_known
    }

    fn merge(&mut self, mut other: Self) {
        if other.dropped_bits > self.dropped_bits {
            std::mem::swap(self, &mut other);
        }
        other.buckets.into_values().for_each(|bucket| _ = self.add(bucket));
    }

    fn rows(&self) -> f64 {
        self.buckets.values().map(|bucket| u128::from(bucket.rows)).sum::<u128>() as f64
    }

    /// The approximate share of the rows that have none of these values.
    fn share_without(&self, values: &[f32]) -> f64 {
        let is_among =
            |it: &Bucket| it.lowest == it.highest && values.contains(&number_of(it.lowest));
        let rows = |bucket: &Bucket| u128::from(bucket.rows);
        let others: u128 = self.buckets.values().filter(|it| !is_among(it)).map(rows).sum();
        others as f64 / self.rows()
    }

    /// The values of up to [`SAMPLE_VALUES`] rows, taken at equal steps through the sorted column.
    fn ascending_values(&self) -> Vec<f32> {
        let buckets = BTreeSet::from_iter(self.buckets.values());
        let rows: u128 = buckets.iter().map(|bucket| u128::from(bucket.rows)).sum();
        let (count, mut values, mut rows_so_far) = (rows.min(SAMPLE_VALUES as u128), Vec::new(), 0);
        for bucket in buckets {
            rows_so_far += u128::from(bucket.rows);
            let values_so_far = (rows_so_far * count + rows / 2) / rows.max(1);
            values.resize(values_so_far as usize, number_of(bucket.lowest));
        }
        values
    }
}

/// Serializes the buckets in the order of their keys, because a summary that is made again must
/// have the same bytes.
fn serialize_in_order<S: Serializer>(map: &HashMap<u32, Bucket>, to: S) -> Result<S::Ok, S::Error> {
    BTreeMap::from_iter(map).serialize(to)
}

/// An integer that sorts as the number does.
fn ordered_bits(number: f32) -> u32 {
    if number.is_sign_negative() { !number.to_bits() } else { number.to_bits() | 1 << 31 }
}

/// Undoes [`ordered_bits`].
fn number_of(ordered: u32) -> f32 {
    f32::from_bits(if ordered >> 31 == 0 { !ordered } else { ordered & !(1 << 31) })
}

/// A sample of a column's distinct values: those with the smallest hashes, each as its hash and its
/// bits. Unlike the histogram, it shows the rare values of a column in which nearly all rows have
/// the same value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct DistinctSample {
    entries: BTreeSet<(u64, u32)>,
    /// The last entry, once the sample is full. Nearly every value is refused by this alone.
    last: Option<(u64, u32)>,
}

impl DistinctSample {
    #[inline]
    fn offer(&mut self, entry: (u64, u32)) {
        if self.entries.insert(entry) {
            if self.entries.len() > SAMPLE_VALUES {
                self.entries.pop_last();
            }
            self.last =
                self.entries.last().copied().filter(|_| self.entries.len() == SAMPLE_VALUES);
        }
    }

    fn merge(&mut self, other: Self) {
        other.entries.into_iter().for_each(|entry| self.offer(entry));
    }

    fn ascending_values(&self) -> Vec<f32> {
        let mut values = Vec::from_iter(self.entries.iter().map(|&(_, bits)| f32::from_bits(bits)));
        values.sort_unstable_by(f32::total_cmp);
        values
    }
}

/// The samples of one number column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ColumnSamples {
    of_rows: Histogram,
    of_distinct_values: DistinctSample,
}

/// The samples of all number columns, from which their bins are chosen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberSamples {
    by_group: BTreeMap<u16, ColumnSamples>,
}

impl NumberSamples {
    /// Adds the numbers of one row.
    pub fn offer(&mut self, terms: &Terms) {
        for &(group, number) in &terms.numbers {
            let (samples, bits) = (self.by_group.entry(group).or_default(), number.to_bits());
            let value = ordered_bits(number);
            let is_known = samples.of_rows.add(Bucket { lowest: value, highest: value, rows: 1 });
            let (distinct, entry) = (&mut samples.of_distinct_values, (mix(bits.into()), bits));
            if distinct.last.is_none_or(|last| entry < last) && !is_known {
                distinct.offer(entry);
            }
        }
    }

    /// Adds the samples of other rows. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        for (group, theirs) in other.by_group {
            let ours = self.by_group.entry(group).or_default();
            ours.of_rows.merge(theirs.of_rows);
            ours.of_distinct_values.merge(theirs.of_distinct_values);
        }
    }

    /// The approximate memory that the samples take.
    pub fn memory_bytes(&self) -> usize {
        let entries =
            |it: &ColumnSamples| 2 * it.of_rows.buckets.len() + it.of_distinct_values.entries.len();
        ENTRY_BYTES * self.by_group.values().map(entries).sum::<usize>()
    }

    /// The most that [`memory_bytes`](Self::memory_bytes) grows by when this row is offered.
    pub fn most_growth_bytes(terms: &Terms) -> usize {
        3 * ENTRY_BYTES * terms.numbers.len()
    }

    /// The memory that the samples take once those of every column are full.
    pub fn full_bytes(&self) -> usize {
        3 * ENTRY_BYTES * SAMPLE_VALUES * self.by_group.len()
    }

    /// The most bins and trends that the columns can get, in all.
    pub fn most_bins(&self) -> u64 {
        ((MOST_DOUBLED_BINS + 1) * self.by_group.len()) as u64
    }

    /// Chooses the centres of a column's bins, in ascending order.
    ///
    /// If each class has a narrow range of the column, as a region has of latitude, a wide bin
    /// holds many classes, and only huge weights could tell them apart. Such a column gets more
    /// bins. A class's rows still fall in only a few of them, so each has enough rows to be learnt
    /// from.
    ///
    /// If the labels change only smoothly with the column, further bins would add nothing but noise. Such a
    /// column of small data gets fewer.
    ///
    /// `explained_share` gives the share of the variance of some bins that the label explains, and `suffice`
    /// says whether some bins tell as much of the label as some finer ones.
    pub(super) fn centres(
        &self,
        group: usize,
        rows_per_class: u64,
        explained_share: impl Fn(&[f32]) -> f64,
        suffice: impl Fn(&[f32], &[f32]) -> bool,
    ) -> Vec<f32> {
        let Some(samples) = self.by_group.get(&(group as u16)) else { return Vec::new() };
        let (mut centres, mut factor) = (samples.centres(rows_per_class, 1, usize::MAX), 2);
        loop {
            let finer = samples.centres(rows_per_class, factor, usize::MAX);
            if !(centres.len() + 1..=MOST_DOUBLED_BINS).contains(&finer.len())
                || explained_share(&finer) < LEAST_EXPLAINED_SHARE
            {
                break;
            }
            (centres, factor) = (finer, 2 * factor);
        }
        // Values that have a bin each may be codes, whose order means nothing.
        let is_discrete = samples.of_rows.share_without(&centres) == 0.0;
        if factor > 2 || is_discrete || rows_per_class > MOST_ROWS_FOR_COARSE_BINS {
            return centres;
        }
        let mut coarser =
            COARSE_BINS.into_iter().map(|most| samples.centres(rows_per_class, 1, most));
        coarser.find(|coarser| suffice(coarser, &centres)).unwrap_or(centres)
    }
}

impl ColumnSamples {
    /// Chooses the centres of `factor` times the usual number of bins, but at `most` so many, in ascending order. There
    /// are more bins where each class has more rows to learn them from, and fewer if the column has
    /// few distinct values.
    fn centres(&self, rows_per_class: u64, factor: usize, most: usize) -> Vec<f32> {
        let bins_for = |rows: u64| factor * rows.isqrt().clamp(FEWEST_BINS, MOST_BINS) as usize;
        let bins = bins_for(rows_per_class).min(most);
        let mut centres = quantiles(&self.of_rows.ascending_values(), bins);
        // A common value is several of the quantiles, but needs only one bin. The bins that this
        // frees go to the other values, as far as those have enough rows to learn them from.
        let other_share = self.of_rows.share_without(&centres);
        let other_rows = rows_per_class as f64 * other_share;
        let more_bins = bins_for(other_rows as u64).min(bins - centres.len());
        let most_bins = (self.of_rows.rows() * other_share) as usize / LEAST_ROWS_IN_A_BIN;
        let more_bins = more_bins.min(most_bins.max(FEWEST_BINS as usize));
        let mut others = self.of_distinct_values.ascending_values();
        others.retain(|value| !centres.contains(value));
        centres.extend(quantiles(&others, more_bins));
        centres.sort_unstable_by(f32::total_cmp);
        centres
    }
}

/// Up to `count` distinct values at equal steps through `ascending`, from its first to its last.
fn quantiles(ascending: &[f32], count: usize) -> Vec<f32> {
    let Some(last) = ascending.len().checked_sub(1) else { return Vec::new() };
    let mut chosen =
        Vec::from_iter((0..count).map(|step| ascending[step * last / (count - 1).max(1)]));
    chosen.dedup();
    chosen
}

/// The bin at or below `number`, and the share of the number that goes to the next bin. A number
/// beyond the outermost centres counts as the nearest of them. There must be at least two centres.
pub(super) fn locate(centres: &[f32], number: f32) -> (usize, f32) {
    let below = centres[1..centres.len() - 1].partition_point(|&centre| centre <= number);
    let (low, high) = (f64::from(centres[below]), f64::from(centres[below + 1]));
    (below, ((f64::from(number) - low) / (high - low)).clamp(0.0, 1.0) as f32)
}

/// The bin whose centre is closest to `number`.
pub(super) fn nearest(centres: &[f32], number: f32) -> usize {
    if centres.len() < 2 {
        return 0;
    }
    let (below, share) = locate(centres, number);
    below + usize::from(share > 0.5)
}
