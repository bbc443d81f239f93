//! Screening: choosing which rows of an example block a class block will score.
//!
//! Most rows have nothing to do with most class blocks. A tile finds those that may in three steps.
//!
//! 1. Each row gets a *hint*, a cheap estimate of its best score in this block. It is the sum, over
//!    the row's features, of the block's largest weight times the feature's typical value. Only
//!    terms over a threshold count, and large terms count for more than their size. The rows that
//!    have a feature are found through the inverted index.
//! 2. The row falls in one of 32 *buckets* by `hint + ln Σ exp(intercepts) − ln Z`, which estimates
//!    the logarithm of its mass. For each bucket, the class block remembers the root mean square of
//!    the mass that such rows really had.
//! 3. The row is scored with a probability in proportion to that root mean square. Whatever comes
//!    of it is divided by the probability, so that the expected mass and gradient are unchanged.
//!
//! A poor hint therefore costs time and not accuracy: the measured mass of its bucket is high, and
//! more rows are scored. Rows whose true class is in the block are always scored.

use std::array::from_fn;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::{
    LANES, MAX_ROWS, Normalizer, Normalizers, WeightTable, Work,
    elementary::fast_ln,
    prefetch,
    rows::Rows,
    set_bits,
    simd::{Simd, Vector},
};

const BUCKETS: usize = LANES;

/// The bucket of a row whose estimated mass is 1. Each bucket is one unit of logarithm wide.
const BUCKET_OF_FULL_MASS: f32 = 22.0;

/// A *level* is `hint − ln Z + LEVEL_ORIGIN` as an integer, with this many steps to a unit.
const LEVEL_STEPS: f32 = 4.0;
const LEVEL_ORIGIN: f32 = 48.0;

/// Hints are summed as integers, with this many steps to a unit for a row of typical size.
const HINT_STEPS: f32 = 32.0;

/// The hint threshold that every class block starts with.
const FIRST_THRESHOLD: f32 = 0.7;

/// Before a bucket is measured, its estimate counts as much as this many measured rows.
const PRIOR_ROWS: f32 = 4.0;

/// Draws and probabilities are compared as integers out of this.
const CERTAIN: f32 = i16::MAX as f32;

/// A feature's list is looked up if it would pass the threshold with this times a typical value.
const LARGE_RELATIVE_VALUE: f32 = 1.25;

/// A held-out row is always scored where one other row in this many would be.
const LARGEST_CERTAIN_BOOST: f32 = 32.0;

/// How many lists ahead the index is prefetched.
const LIST_LOOKAHEAD: usize = 12;

/// The settings of screening, which are the same for all of a job's tiles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScreenRule {
    /// At a step size of zero, a bucket whose root mean square mass is at least this is always scored.
    pub certain_mass: f32,
    /// That mass rises by this times the step size. Large steps are noisy anyway, so the first epochs
    /// can score fewer rows than the last.
    pub certain_mass_per_step: f32,
    /// No row is scored with a lower probability than this.
    pub least_probability: f32,
    /// Each tile multiplies the buckets' earlier measurements by this.
    pub memory: f32,
    /// The hint threshold stays at least this high.
    pub least_threshold: f32,
    /// The threshold moves until hints cost this share of what scoring the chosen rows costs.
    pub hint_cost_share: f32,
    /// The factor by which one tile moves the threshold.
    pub threshold_step: f32,
}

/// What a class block has learnt about screening. It travels and is saved with the block.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct ScreenState {
    /// The least term that counts in a hint.
    threshold: f32,
    /// By bucket, how many rows were scored, with older ones counting less.
    rows: [f32; BUCKETS],
    /// By bucket, the sum of the squares of those rows' masses.
    squared_masses: [f32; BUCKETS],
}

/// The state of a block that has measured nothing yet.
impl Default for ScreenState {
    fn default() -> Self {
        Self { threshold: FIRST_THRESHOLD, ..Self::zeroed() }
    }
}

impl ScreenState {
    /// The mean of the states in which the parts of a split lap ended.
    pub fn mean(states: &[Self]) -> Self {
        let mut mean = Self::zeroed();
        let share = 1.0 / states.len() as f32;
        for state in states {
            mean.threshold += share * state.threshold;
            for bucket in 0..BUCKETS {
                mean.rows[bucket] += share * state.rows[bucket];
                mean.squared_masses[bucket] += share * state.squared_masses[bucket];
            }
        }
        mean
    }

    /// Notes a scored row's mass, if the row `counts`.
    #[inline(always)]
    pub(crate) fn record(&mut self, bucket: u8, mass: f32, counts: bool) {
        // The lower bound keeps the square from being a subnormal number, which would be slow.
        let (mass, rows) = (mass.clamp(1e-9, 1.0), f32::from(u8::from(counts)));
        self.rows[usize::from(bucket) % BUCKETS] += rows;
        self.squared_masses[usize::from(bucket) % BUCKETS] += rows * mass * mass;
    }

    /// Each bucket's probability of being scored, out of [`CERTAIN`]. It never falls from one
    /// bucket to the next.
    #[inline(always)]
    fn probabilities<S: Simd>(&self, rule: &ScreenRule, step: f32) -> [i16; BUCKETS] {
        let log_masses = from_fn(|bucket| (bucket as f32 + 0.5 - BUCKET_OF_FULL_MASS).min(0.0));
        let expected = S::from_array(&log_masses).exp().to_array();
        // Where a higher bucket has had less mass than a lower one, the two are pooled, and so on
        // down (isotonic regression). Each pool is its first bucket, its rows and its sum of squares.
        let (mut pools, mut count) = ([(0, 0.0, 0.0); BUCKETS], 0);
        for (bucket, expected) in expected.into_iter().enumerate() {
            let prior = PRIOR_ROWS * expected * expected;
            let mut pool =
                (bucket, self.rows[bucket] + PRIOR_ROWS, self.squared_masses[bucket] + prior);
            while count > 0 && pools[count - 1].2 * pool.1 > pool.2 * pools[count - 1].1 {
                count -= 1;
                pool = (pools[count].0, pools[count].1 + pool.1, pools[count].2 + pool.2);
            }
            pools[count] = pool;
            count += 1;
        }
        let (mut probabilities, mut end) = ([0; BUCKETS], BUCKETS);
        let certain_mass = rule.certain_mass + rule.certain_mass_per_step * step;
        for &(first, rows, squares) in pools[..count].iter().rev() {
            let probability = ((squares / rows).sqrt() / certain_mass).max(rule.least_probability);
            probabilities[first..end].fill(((probability * CERTAIN) as i16).max(1));
            end = first;
        }
        probabilities
    }

    /// Ends a tile. Older measurements fade, and the threshold moves so as to balance the two costs.
    #[inline(always)]
    pub(crate) fn finish_tile(&mut self, rule: &ScreenRule, work: &Work, rows: usize) {
        for sum in self.rows.iter_mut().chain(&mut self.squared_masses) {
            *sum = if *sum > 1e-20 { *sum * rule.memory } else { 0.0 };
        }
        // The costs are in rough nanoseconds. They come from counts, never from a clock.
        let hinting = 10 * work.lists + work.list_entries;
        let scoring = 50 * work.other_rows + 3 * work.other_nonzeros;
        let hints_are_useless = work.other_rows as usize > rows / 2;
        if hints_are_useless || hinting as f32 > rule.hint_cost_share * scoring as f32 {
            // With no list to give up, a higher threshold would only take long to come back down.
            if work.list_entries > 0 {
                self.threshold *= rule.threshold_step;
            }
        } else {
            self.threshold = (self.threshold / rule.threshold_step).max(rule.least_threshold);
        }
    }
}

/// All that screening reads of a row, in two bytes: its relative size above, and its level for a
/// hint of zero below. A row with a large weight is treated as if its mass were that much larger.
pub(crate) fn screening_key(relative_size: u8, normalizer: Normalizer, weight: f32) -> u16 {
    let log_weight = if weight > 1.0 { fast_ln(weight) } else { 0.0 };
    let level = (LEVEL_ORIGIN - normalizer.log_total() + log_weight) * LEVEL_STEPS;
    u16::from_be_bytes([relative_size, level as u8])
}

/// A row that is to be scored.
#[derive(Clone, Copy)]
pub(crate) struct Choice {
    pub row: u16,
    pub bucket: u8,
}

/// One thread's working memory for screening.
pub(crate) struct Screen {
    /// By row. They are all zero between tiles.
    hints: Box<[u16; MAX_ROWS]>,
    /// A bit for each row that is chosen. They are all zero between tiles.
    marks: Vec<u64>,
    /// The rows that are chosen, and room for a few more.
    rows: Vec<u16>,
    /// The lists to walk, each with the block's peak weight for its feature.
    lists: Vec<(u32, i16)>,
}

impl Screen {
    pub fn new() -> Self {
        let hints = vec![0; MAX_ROWS].try_into().expect("the length is right");
        Self {
            hints,
            marks: vec![0; MAX_ROWS / 64],
            rows: vec![0; MAX_ROWS + 64],
            lists: Vec::new(),
        }
    }

    /// Step 1: works out every row's hint.
    #[inline(always)]
    pub fn add_hints<S: Simd>(
        &mut self,
        rows: &Rows,
        weights: &WeightTable,
        state: &ScreenState,
        work: &mut Work,
    ) {
        let typical_term = weights.unit as f32 * rows.typical_value();
        let least_peak = (state.threshold / (typical_term * LARGE_RELATIVE_VALUE)) as i16;
        for sign in 0..2 {
            let index = rows.index(sign);
            if index.is_empty() {
                continue;
            }
            self.lists.clear();
            for (chunk, peaks) in weights.peaks(sign).iter().enumerate() {
                for lane in set_bits(S::lanes_above(peaks, least_peak)) {
                    let feature = weights.slots().feature((chunk * LANES + lane) as u32);
                    index.prefetch_feature(feature);
                    self.lists.push((feature, peaks[lane]));
                }
            }
            work.lists += self.lists.len() as u64;
            // Replace each feature by the number of its list, and keep only those that have one.
            let mut found = 0;
            for i in 0..self.lists.len() {
                let (feature, peak) = self.lists[i];
                let (list, exists) = index.find(feature);
                index.prefetch_start(list);
                self.lists[found] = (list as u32, peak);
                found += usize::from(exists);
            }
            let lists = &self.lists[..found];
            for (i, &(list, peak)) in lists.iter().enumerate() {
                if let Some(&(later, _)) = lists.get(i + LIST_LOOKAHEAD) {
                    index.prefetch_list(later as usize);
                }
                let (relative_value, list) = index.list(list as usize);
                let term = f32::from(peak) * typical_term * relative_value;
                if term > state.threshold {
                    // Small terms mostly come from different classes, and large ones from the class
                    // that the row resembles. So large terms count for more than their size.
                    let term = term * 1.3 * term / (term + 0.3);
                    let steps = Vector::min(term * HINT_STEPS, 1023.0) as u16;
                    add_to_rows(&mut self.hints, list, steps);
                    work.list_entries += list.len() as u64;
                }
            }
        }
    }

    /// Steps 2 and 3: appends the rows to score to `chosen`, in order. Returns the reciprocal of
    /// each bucket's probability.
    ///
    /// Each run of 32 rows shares one draw, so that choosing is one comparison for all of them. The
    /// rows of a run are unrelated, because the data is shuffled.
    #[inline(always)]
    pub fn choose<S: Simd>(
        &mut self,
        (own_rows, normalizers): (&[u16], &Normalizers),
        (state, rule): (&ScreenState, &ScreenRule),
        intercepts: &[f32; LANES],
        (mut draw, step): (u32, f32),
        chosen: &mut Vec<Choice>,
    ) -> [f32; BUCKETS] {
        for &row in own_rows {
            self.marks[usize::from(row) / 64] |= 1 << (row % 64);
        }
        let probabilities = state.probabilities::<S>(rule, step);
        let offset =
            (LEVEL_ORIGIN - BUCKET_OF_FULL_MASS - log_sum_exp::<S>(intercepts)) * LEVEL_STEPS;
        let level_of_bucket_zero = offset.clamp(-10_000.0, 10_000.0) as i16;
        // By the number of buckets that a draw selects: the level that a row must exceed.
        let limits: [i16; BUCKETS + 1] = from_fn(|selected| match BUCKETS - selected {
            0 => i16::MIN,
            BUCKETS => i16::MAX,
            first => level_of_bucket_zero + first as i16 * LEVEL_STEPS as i16 - 1,
        });

        let (keys, all_rows) = (normalizers.keys(), normalizers.values().len());
        let marks: &mut [u32] = bytemuck::cast_slice_mut(&mut self.marks);
        for ((hints, marks), keys) in self.hints.as_chunks::<LANES>().0.iter().zip(marks).zip(keys)
        {
            prefetch(std::ptr::from_ref(keys).wrapping_add(32), 1);
            let mut levels = [0; LANES];
            for lane in 0..LANES {
                levels[lane] = level(hints[lane], keys[lane]);
            }
            // Steps of the golden ratio spread the draws evenly.
            draw = draw.wrapping_add(0x9e37_79b9);
            let uniform = ((u64::from(draw) * CERTAIN as u64) >> 32) as i16;
            let limit = limits[S::lanes_above(&probabilities, uniform).count_ones() as usize];
            *marks |= S::lanes_above(&levels, limit);
        }
        let (hints, keys) = (&mut *self.hints, keys.as_flattened());
        let bucket_of = |row: u16| {
            let level = level(hints[usize::from(row)], keys[usize::from(row)]);
            ((level - level_of_bucket_zero) / LEVEL_STEPS as i16).clamp(0, BUCKETS as i16 - 1) as u8
        };
        let boosts = probabilities.map(|probability| CERTAIN / f32::from(probability));
        for &row in normalizers.held_out_rows() {
            let is_certain = held_out_boost(boosts[usize::from(bucket_of(row))]) == 1.0;
            self.marks[usize::from(row) / 64] |= u64::from(is_certain) << (row % 64);
        }
        let count = take_set_bits(&mut self.marks[..all_rows.div_ceil(64)], &mut self.rows);
        // The last run may reach past the last row.
        let count = self.rows[..count].partition_point(|&row| usize::from(row) < all_rows);
        chosen.extend(self.rows[..count].iter().map(|&row| Choice { row, bucket: bucket_of(row) }));
        hints[..all_rows].fill(0);
        boosts
    }
}

/// A held-out row's `1/π`, in a bucket where other rows have this one. It is scored for certain if
/// they have a fair chance: if the draw missed the class that beats its own, it would pass for right.
#[inline(always)]
pub(crate) fn held_out_boost(boost: f32) -> f32 {
    if boost <= LARGEST_CERTAIN_BOOST { 1.0 } else { boost }
}

/// A row's level, from its hint and its [`screening_key`].
#[inline(always)]
fn level(hint: u16, key: u16) -> i16 {
    let hint = (u32::from(hint) * u32::from(key & 0xff00)) >> 16;
    ((hint as u16).min(0x3fff) + (key & 0xff)) as i16
}

/// Clears `words`, writes the positions of the bits that were set to `positions`, and returns how
/// many there were. A few more entries of `positions` are overwritten.
#[inline(always)]
fn take_set_bits(words: &mut [u64], positions: &mut [u16]) -> usize {
    let mut count = 0;
    for (number, word) in words.iter_mut().enumerate() {
        let mut bits = std::mem::take(word);
        let end = count + bits.count_ones() as usize;
        // Writing four at a time, needed or not, makes the number of rounds easy to predict.
        loop {
            for position in &mut positions[count..count + 4] {
                *position = (number * 64 + bits.trailing_zeros() as usize) as u16;
                bits &= bits.wrapping_sub(1);
            }
            count += 4;
            if bits == 0 {
                break;
            }
        }
        count = end;
    }
    count
}

#[inline(always)]
fn add_to_rows(hints: &mut [u16; MAX_ROWS], rows: &[u16], steps: u16) {
    let (chunks, rest) = rows.as_chunks::<8>();
    for &chunk in chunks {
        for row in chunk {
            hints[usize::from(row)] = hints[usize::from(row)].wrapping_add(steps);
        }
    }
    for &row in rest {
        hints[usize::from(row)] = hints[usize::from(row)].wrapping_add(steps);
    }
}

#[inline(always)]
fn log_sum_exp<S: Simd>(values: &[f32; LANES]) -> f32 {
    let largest = S::from_array(values).largest();
    let sum = S::from_array(values).add(S::splat(-largest)).exp().sum();
    largest + fast_ln(sum)
}
