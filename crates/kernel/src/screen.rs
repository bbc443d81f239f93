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

use std::{array::from_fn, hint::select_unpredictable};

use bytemuck::{Pod, Zeroable, must_cast_ref};
use serde::{Deserialize, Serialize};

use crate::{
    LANES, MAX_ROWS, Normalizers, WeightTable, Work,
    elementary::fast_ln,
    examples::Rows,
    index::{InvertedIndex, LIST_CHUNK, List},
    nonzero_lanes,
    normalizers::{Keys, LEVEL_ORIGIN, LEVEL_STEPS},
    prefetch, set_bits,
    simd::{Simd, Vector, list_set_bits},
};

/// The number of buckets, which lets one vector hold a number for each.
const BUCKETS: usize = LANES;

/// The bucket of a row whose estimated mass is 1. Each bucket is one unit of logarithm wide.
const BUCKET_OF_FULL_MASS: f32 = 22.0;

/// Hints are summed in fixed point, where this stands for 1 in a row of typical size.
const HINT_STEPS: f32 = 32.0;

/// The hint threshold that every class block starts with.
const FIRST_THRESHOLD: f32 = 0.7;

/// Before a bucket is measured, its estimate counts as much as this many measured rows.
const PRIOR_ROWS: f32 = 4.0;

/// With a [`ScreenRule::memory`] above this, one tile can multiply a bucket's sum of squares by at most
/// [`MOST_GROWTH`]. See [`ScreenState::limit_growth`].
const LONG_MEMORY: f32 = 1.0 - 1.0 / 2048.0;
const MOST_GROWTH: f32 = 4.0;

/// Draws and probabilities are compared as integers, where this stands for a probability of 1.
const CERTAIN: f32 = i16::MAX as f32;

/// A feature's list is looked up if a value of this many times the typical one would pass the
/// threshold.
const LARGE_RELATIVE_VALUE: f32 = 1.25;

/// With more terms than this in a tile, it is faster to find each run's highest hint afterwards.
const MOST_TRACKED_TERMS: u64 = 2 * RUNS as u64;

/// Lists are found, and their rows prefetched, this many at a time.
const LISTS_AT_ONCE: usize = 128;
/// A list's entry in the directory, its header and its rows are prefetched this many lists ahead.
const ENTRIES_AHEAD: usize = 16;
const HEADERS_AHEAD: usize = 12;
const LISTS_AHEAD: usize = 6;
/// The keys of a run of rows are prefetched this many runs ahead.
const KEYS_AHEAD: usize = 48;

/// The settings of screening, which are the same for all of a job's tiles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScreenRule {
    /// A bucket is always scored if its root mean square mass is at least this, plus the rise below.
    pub certain_mass: f32,
    /// `certain_mass` rises by this times the step size, and at least doubles. Large steps are noisy
    /// anyway, and the smallest change too little to be worth many rows.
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

impl ScreenRule {
    /// The root mean square mass from which a bucket is always scored, in a tile with this `step`.
    #[inline(always)]
    fn certain_mass_at(&self, step: f32) -> f32 {
        self.certain_mass + (self.certain_mass_per_step * step).max(self.certain_mass)
    }
}

/// What a class block has learnt about screening. It travels and is saved with the block.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct ScreenState {
    /// The least term that counts in a hint.
    threshold: f32,
    /// For each bucket, the number of rows that were scored. Older rows count for less.
    rows: [f32; BUCKETS],
    /// For each bucket, the sum of the squares of those rows' masses.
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

    /// Records the mass of a scored row, unless `counts` is false. Passing a flag saves the caller
    /// a branch.
    #[inline(always)]
    pub(crate) fn record(&mut self, bucket: u8, mass: f32, counts: bool) {
        // The lower bound keeps the square from being a subnormal number, which would be slow.
        let (mass, rows) = (mass.clamp(1e-9, 1.0), f32::from(u8::from(counts)));
        self.rows[usize::from(bucket) % BUCKETS] += rows;
        self.squared_masses[usize::from(bucket) % BUCKETS] += rows * mass * mass;
    }

    /// Returns each bucket's probability of being scored, out of [`CERTAIN`]. A higher bucket never
    /// has a lower probability.
    #[inline(always)]
    fn probabilities<S: Simd>(&self, rule: &ScreenRule, step: f32) -> [i16; BUCKETS] {
        let log_masses = from_fn(|bucket| (bucket as f32 + 0.5 - BUCKET_OF_FULL_MASS).min(0.0));
        let expected = S::from_array(&log_masses).exp().to_array();
        // Where a higher bucket has had less mass than a lower one, the two are pooled, and so on
        // down (isotonic regression). Each pool is its first bucket, its rows and its sum of
        // squares.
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
        let certain_mass = rule.certain_mass_at(step);
        for &(first, rows, squares) in pools[..count].iter().rev() {
            let probability = ((squares / rows).sqrt() / certain_mass).max(rule.least_probability);
            probabilities[first..end].fill(((probability * CERTAIN) as i16).max(1));
            end = first;
        }
        probabilities
    }

    /// Keeps one tile from raising a bucket's probability far above what it was `before`, if a lap has very many.
    ///
    /// A bucket that is seldom scored now and then has a row with a large mass. That row alone would make the rest
    /// of the lap ten times as slow. Rows that keep coming still raise it in a few tiles. See journal/runaway-laps.md.
    #[inline(always)]
    pub(crate) fn limit_growth(&mut self, before: &Self, rule: &ScreenRule, step: f32) {
        if rule.memory <= LONG_MEMORY {
            return;
        }
        // Up to this root mean square, a bucket has the least probability anyway.
        let least_mass = rule.least_probability * rule.certain_mass_at(step);
        for (bucket, sum) in self.squared_masses.iter_mut().enumerate() {
            let least_sum = self.rows[bucket] * least_mass * least_mass;
            *sum = sum.min(MOST_GROWTH * before.squared_masses[bucket].max(least_sum));
        }
    }

    /// Ends a tile. Older measurements fade, and the threshold moves so as to balance the cost of
    /// hints against the cost of scoring.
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
            // If no list passed the threshold, raising it would save nothing, and it would take
            // long to come back down.
            if work.list_entries > 0 {
                self.threshold *= rule.threshold_step;
            }
        } else {
            self.threshold = (self.threshold / rule.threshold_step).max(rule.least_threshold);
        }
    }
}

/// A row that is to be scored.
#[derive(Clone, Copy)]
pub(crate) struct Choice {
    pub row: u16,
    pub bucket: u8,
}

/// A *run* is 32 consecutive rows, and a *section* is 32 consecutive runs.
const RUNS: usize = MAX_ROWS / LANES;
const SECTIONS: usize = RUNS / LANES;

/// Every row's hint. They are all zero between tiles.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Hints {
    by_row: [u16; MAX_ROWS],
    /// For each run, an upper bound on the hints of its rows.
    highest_by_run: [u16; RUNS],
}

impl Hints {
    /// Adds the terms of the features in these `slots`, given each slot's feature and its peak. A peak of
    /// 1 and a typical value give `typical_term`. Only terms over the `threshold` count.
    /// Returns the tile's number of `terms` so far.
    #[inline(always)]
    fn add_lists(
        &mut self,
        index: InvertedIndex,
        slots: &[u16],
        (features, peaks): (&[u32], &[i16]),
        typical_term: f32,
        threshold: f32,
        mut terms: u64,
    ) -> u64 {
        let (mut lists, mut count) = ([(List::default(), 0); LISTS_AT_ONCE], 0);
        for (i, slot) in slots.iter().map(|&slot| usize::from(slot)).enumerate() {
            let later = slots[(i + HEADERS_AHEAD).min(slots.len() - 1)];
            index.has_list(features[usize::from(later)]);
            let list = index.list(features[slot]);
            let term = f32::from(peaks[slot]) * typical_term * list.relative_value;
            // Small terms mostly come from different classes, and large ones from the class
            // that the row resembles. So large terms count for more than their size.
            let counted = term * 1.3 * term / (term + 0.3);
            lists[count] = (list, Vector::min(counted * HINT_STEPS, 1023.0) as u16);
            index.prefetch_rows::<2>(list);
            count += usize::from(term > threshold);
        }
        for (i, &(list, steps)) in lists[..count].iter().enumerate() {
            index.prefetch_rows::<4>(lists[(i + LISTS_AHEAD).min(count - 1)].0);
            terms += u64::from(list.rows);
            let (rows, count) = (&index.lists[list.start as usize..], list.rows as usize);
            match terms <= MOST_TRACKED_TERMS {
                true => self.add::<true>(rows, count, steps),
                false => self.add::<false>(rows, count, steps),
            }
        }
        terms
    }

    /// Adds `steps` to the first `count` of `rows`. Most lists are short, and take no branch that
    /// depends on their length, because the rest of their chunk gets zero added.
    #[inline(always)]
    fn add<const TRACKS_HIGHEST: bool>(&mut self, rows: &[u16], count: usize, steps: u16) {
        let mut add = |row: u16, steps| {
            let hint = self.by_row[usize::from(row)].wrapping_add(steps);
            self.by_row[usize::from(row)] = hint;
            if TRACKS_HIGHEST {
                let highest = &mut self.highest_by_run[usize::from(row) / LANES];
                *highest = hint.max(*highest);
            }
        };
        let whole = count.saturating_sub(1) / LIST_CHUNK * LIST_CHUNK;
        for chunk in rows[..whole].as_chunks::<LIST_CHUNK>().0 {
            chunk.iter().for_each(|&row| add(row, steps));
        }
        for (i, &row) in rows[whole..][..LIST_CHUNK].iter().enumerate() {
            add(row, select_unpredictable(whole + i < count, steps, 0));
        }
    }

    /// Works out `highest_by_run` for an example block of this many rows.
    #[inline(always)]
    fn find_highest(&mut self, rows: usize) {
        let runs = &self.by_row.as_chunks::<LANES>().0[..rows.div_ceil(LANES)];
        for (highest, run) in self.highest_by_run.iter_mut().zip(runs) {
            // Without this barrier, the compiler gathers from 32 runs at once, which is far slower.
            *highest = std::hint::black_box(run).iter().fold(0, |highest, &hint| hint.max(highest));
        }
    }

    /// Clears the runs that have a hint, which must all be in these `sections`. `positions` is working memory.
    #[inline(always)]
    fn clear<S: Simd>(&mut self, sections: u64, positions: &mut [u16]) {
        let mut count = 0;
        for section in set_bits(sections) {
            let highest = &mut self.highest_by_run.as_chunks_mut().0[section];
            let hinted = nonzero_lanes(must_cast_ref::<[u16; LANES], _>(highest));
            count += list_set_bits::<S>(hinted, section, &mut positions[count..]);
            *highest = [0; LANES];
        }
        let by_run = self.by_row.as_chunks_mut().0;
        positions[..count].iter().for_each(|&run| by_run[usize::from(run) % RUNS] = [0; LANES]);
    }
}

/// Bitmaps of the rows that are chosen whatever the draw, and of the runs that have such a row.
/// They are all zero between tiles.
struct Marks {
    rows_by_run: [u32; RUNS],
    runs_by_section: [u32; SECTIONS],
}

impl Marks {
    #[inline(always)]
    fn mark_if(&mut self, condition: bool, row: u16) {
        let (row, run) = (usize::from(row), usize::from(row) / LANES);
        self.rows_by_run[run] |= u32::from(condition) << (row % LANES);
        self.runs_by_section[run / LANES] |= u32::from(condition) << (run % LANES);
    }
}

/// One thread's working memory for screening.
pub(crate) struct Screen {
    hints: Box<Hints>,
    marks: Marks,
    /// For each run, the level that a row must exceed to be chosen.
    limits: [[i16; LANES]; SECTIONS],
    /// Working memory for a list of runs. It has room for one vector beyond the longest list.
    runs: Vec<u16>,
    /// Working memory for a list of rows or of slots, with the same room.
    positions: Vec<u16>,
}

impl Default for Screen {
    fn default() -> Self {
        Self {
            hints: bytemuck::zeroed_box(),
            marks: Marks { rows_by_run: [0; RUNS], runs_by_section: [0; SECTIONS] },
            limits: [[0; LANES]; SECTIONS],
            runs: vec![0; RUNS + LANES],
            positions: vec![0; MAX_ROWS + LANES],
        }
    }
}

impl Screen {
    /// Step 1: works out every row's hint.
    ///
    /// Finding a list takes three dependent reads from main memory. So each pass over the lists
    /// makes one of them, and prefetches the next.
    #[inline(always)]
    pub fn add_hints<S: Simd>(
        &mut self,
        rows: &Rows,
        weights: &mut WeightTable,
        state: &ScreenState,
        work: &mut Work,
    ) {
        let typical_term = weights.unit as f32 * rows.typical_value;
        let least_peak = (state.threshold / (typical_term * LARGE_RELATIVE_VALUE)) as i16;
        for sign in 0..2 {
            let index = rows.indexes[sign];
            if index.is_empty() {
                continue;
            }
            for first in (0..weights.slots().len()).step_by(MAX_ROWS) {
                let memory = (&mut self.runs[..], &mut self.positions[..]);
                let count = weights.list_peaks_over::<S>((sign, least_peak), first, memory);
                let features = &weights.slots().feature_by_slot()[first..];
                let (peaks, mut found) = (&weights.peaks(sign)[first / LANES..], 0);
                work.lists += count as u64;
                let slots = &mut self.positions[..count];
                for &slot in slots.iter().take(ENTRIES_AHEAD) {
                    index.prefetch_feature(features[usize::from(slot)]);
                }
                for i in 0..count {
                    let (slot, later) = (slots[i], slots[(i + ENTRIES_AHEAD).min(count - 1)]);
                    index.prefetch_feature(features[usize::from(later)]);
                    slots[found] = slot;
                    found += usize::from(index.has_list(features[usize::from(slot)]));
                }
                for slots in slots[..found].chunks(LISTS_AT_ONCE) {
                    let by_slot = (features, peaks.as_flattened());
                    work.list_entries = self.hints.add_lists(
                        index,
                        slots,
                        by_slot,
                        typical_term,
                        state.threshold,
                        work.list_entries,
                    );
                }
            }
        }
        if work.list_entries > MOST_TRACKED_TERMS {
            self.hints.find_highest(rows.len());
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
        (first_draw, step): (u32, f32),
        chosen: &mut Vec<Choice>,
    ) -> [f32; BUCKETS] {
        let probabilities = state.probabilities::<S>(rule, step);
        let offset =
            (LEVEL_ORIGIN - BUCKET_OF_FULL_MASS - log_sum_exp::<S>(intercepts)) * LEVEL_STEPS;
        let level_of_bucket_zero = offset.clamp(-10_000.0, 10_000.0) as i16;
        let Hints { by_row: hints, highest_by_run } = &*self.hints;
        let bucket_of = |level: i16| {
            ((level - level_of_bucket_zero) / LEVEL_STEPS as i16).clamp(0, BUCKETS as i16 - 1) as u8
        };
        let boosts = probabilities.map(|probability| CERTAIN / f32::from(probability));
        own_rows.iter().for_each(|&row| self.marks.mark_if(true, row));

        // The keys are in main memory. In most runs, not even a row with the highest hint and the
        // highest key would be chosen, so their keys need not be read.
        let (keys, mut count) = (&normalizers.keys[..], 0);
        // With very many class blocks, most sections have no hint and no low enough draw at all.
        let unhinted = probabilities[usize::from(bucket_of(level(0, normalizers.highest_key)))];
        let (highest_by_run, mut sections) = (highest_by_run.as_chunks().0, 0_u64);
        for (section, hints) in highest_by_run[..normalizers.highest_keys.len()].iter().enumerate()
        {
            let runs = may_draw_under::<S>(draw_of_section(first_draw, section), unhinted)
                | nonzero_lanes(must_cast_ref::<[u16; LANES], _>(hints))
                | self.marks.runs_by_section[section];
            sections |= u64::from(runs != 0) << section;
        }
        set_bits(sections).for_each(|it| prefetch(&normalizers.highest_keys[it], 1));
        for section in set_bits(sections) {
            let draw = draw_of_section(first_draw, section);
            let limits = draw_limits::<S>(draw, &probabilities, level_of_bucket_zero);
            let mut excess = levels(&highest_by_run[section], &normalizers.highest_keys[section]);
            excess
                .iter_mut()
                .zip(limits)
                .for_each(|(level, limit)| *level = level.saturating_sub(limit));
            let marked = std::mem::take(&mut self.marks.runs_by_section[section]);
            let runs = S::lanes_above(&excess, 0) | marked;
            count += list_set_bits::<S>(runs, section, &mut self.runs[count..]);
            self.limits[section] = limits;
        }
        let runs =
            &self.runs[..self.runs[..count].partition_point(|&run| usize::from(run) < keys.len())];
        let prefetch_keys = |&run: &u16| prefetch(keys.as_ptr().wrapping_add(run.into()), 1);
        runs.iter().take(KEYS_AHEAD).for_each(prefetch_keys);
        let mut count = 0;
        for (i, run) in runs.iter().map(|&run| usize::from(run) % RUNS).enumerate() {
            runs.get(i + KEYS_AHEAD).into_iter().for_each(prefetch_keys);
            let levels = levels(&hints.as_chunks().0[run], &keys[run]);
            let drawn = S::lanes_above(&levels, self.limits.as_flattened()[run]);
            let rows = drawn | std::mem::take(&mut self.marks.rows_by_run[run]);
            count += list_set_bits::<S>(rows, run, &mut self.positions[count..]);
        }

        // The last run may reach past the last row.
        let all_rows = normalizers.rows;
        let count = self.positions[..count].partition_point(|&row| usize::from(row) < all_rows);
        chosen.extend(self.positions[..count].iter().map(|&row| {
            let key = keys[usize::from(row) / LANES].0[usize::from(row) % LANES];
            Choice { row, bucket: bucket_of(level(hints[usize::from(row)], key)) }
        }));
        self.hints.clear::<S>(sections, &mut self.runs);
        boosts
    }
}

/// The draw that lies this many `steps` after another. Steps of the golden ratio spread the draws evenly.
#[inline(always)]
fn draw_after(draw: u32, steps: usize) -> u32 {
    draw.wrapping_add(0x9e37_79b9_u32.wrapping_mul(steps as u32))
}

/// The draw that those of a section's runs follow.
#[inline(always)]
fn draw_of_section(first_draw: u32, section: usize) -> u32 {
    draw_after(first_draw, section * LANES)
}

/// Returns a mask that has at least those of the 32 draws after `draw` that are under `probability`.
/// It adds only the upper halves, and allows for a carry.
#[inline(always)]
fn may_draw_under<S: Simd>(draw: u32, probability: i16) -> u32 {
    let (start, mut uppers) = (((draw >> 16) as i16).wrapping_add(i16::MIN + 1), [0; LANES]);
    for (lane, upper) in uppers.iter_mut().enumerate() {
        *upper = start.wrapping_add((draw_after(0, lane + 1) >> 16) as i16);
    }
    let limit = 2 * i32::from(probability) + 2 + i32::from(i16::MIN);
    !S::lanes_above(&uppers, limit.min(i16::MAX.into()) as i16)
}

/// Makes the 32 draws after `draw`. Returns for each the level that a row must exceed to be in a bucket
/// whose probability is above the draw.
#[inline(always)]
fn draw_limits<S: Simd>(
    draw: u32,
    probabilities: &[i16; BUCKETS],
    level_of_bucket_zero: i16,
) -> [i16; LANES] {
    let mut uniforms = [0; LANES];
    for (lane, uniform) in uniforms.iter_mut().enumerate() {
        // This is `draw · CERTAIN / 2^32` in 32 bits, since `CERTAIN` is `2^15 − 1`.
        let draw = draw_after(draw, lane + 1);
        *uniform = ((draw >> 17) - u32::from((draw << 15) < draw)) as i16;
    }
    let missed_buckets = S::count_up_to(probabilities, &uniforms);
    let mut limits = [0; LANES];
    for (limit, missed) in limits.iter_mut().zip(missed_buckets) {
        *limit = level_of_bucket_zero + missed * LEVEL_STEPS as i16 - 1;
        *limit = if missed == 0 { i16::MIN } else { *limit };
        *limit = if missed == BUCKETS as i16 { i16::MAX } else { *limit };
    }
    limits
}

/// The [`level`] of each lane.
#[inline(always)]
fn levels(hints: &[u16; LANES], Keys(keys): &Keys) -> [i16; LANES] {
    let mut levels = [0; LANES];
    for lane in 0..LANES {
        levels[lane] = level(hints[lane], keys[lane]);
    }
    levels
}

/// A row's level, from its hint and its key in [`Keys`].
#[inline(always)]
fn level(hint: u16, key: u16) -> i16 {
    let hint = (u32::from(hint) * u32::from(key & 0xff00)) >> 16;
    ((hint as u16).min(0x3fff) + (key & 0xff)) as i16
}

#[inline(always)]
fn log_sum_exp<S: Simd>(values: &[f32; LANES]) -> f32 {
    let largest = S::from_array(values).largest();
    let sum = S::from_array(values).add(S::splat(-largest)).exp().sum();
    largest + fast_ln(sum)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{mix, simd::Portable};

    const UNLUCKY_BUCKET: u8 = 8;

    /// By how much a bucket's probability has risen after each of some tiles that find a mass of 1 in it,
    /// if a lap has this many `tiles`.
    fn rises_after_unlucky_rows(tiles: f32) -> [i16; 8] {
        let rule = ScreenRule {
            certain_mass: 0.2,
            certain_mass_per_step: 0.0,
            least_probability: 1e-3,
            memory: 1.0 - 1.0 / tiles,
            least_threshold: 0.4,
            hint_cost_share: 0.35,
            threshold_step: 1.02,
        };
        let mut state = ScreenState::default();
        (0..1000).for_each(|_| state.record(UNLUCKY_BUCKET, 1e-6, true));
        let probability = |state: &ScreenState| {
            state.probabilities::<Portable>(&rule, 0.0)[UNLUCKY_BUCKET as usize]
        };
        let least = probability(&state);
        from_fn(|_| {
            let before = state;
            state.record(UNLUCKY_BUCKET, 1.0, true);
            state.limit_growth(&before, &rule, 0.0);
            probability(&state) / least
        })
    }

    #[test]
    fn one_row_at_most_doubles_the_scoring_of_a_long_lap_and_several_raise_it_fully() {
        let [short, long] = [2048.0, 2049.0].map(rises_after_unlucky_rows);
        assert!(short[0] > 50, "{short:?}");
        assert!(long[0] <= 2 && long[7] > short[0], "{long:?}");
    }

    #[test]
    fn no_run_that_could_be_drawn_is_passed_over() {
        for probability in [1, 2, 100, 16_384, i16::MAX - 1, i16::MAX] {
            let mut passed_over = 0;
            for draw in (0..100_000).map(|it| mix(it) as u32) {
                let limits = draw_limits::<Portable>(draw, &[probability; BUCKETS], 0);
                let (missed, kept) = (
                    Portable::lanes_above(&limits, 0),
                    may_draw_under::<Portable>(draw, probability),
                );
                assert_eq!(missed | kept, u32::MAX, "{draw} {probability}");
                passed_over += u32::from(kept == 0);
            }
            assert!(probability > 100 || passed_over > 85_000, "{passed_over}");
        }
    }
}
