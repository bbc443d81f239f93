//! The hot loop for vectors: one example block's vectors against one class block's weights for them.
//!
//! The loss, the masses and the sampling of small updates are those of the sparse [`crate::Tile`].
//! Two things differ.
//!
//! - **Batches.** Rows are scored eight at a time, and their updates wait until 32 can be applied as
//!   one product, `W −= Xᵀ · (step · G)`.
//! - **Screening.** A vector has no rare feature to look up. So a class block always scores the rows
//!   of its *near* classes, which are its own and those whose means are close to one of its own. Of
//!   the other rows it scores a *window* of consecutive ones, and divides their mass and gradient by
//!   the window's share of the block. The rows are shuffled, so that is a fair sample.

use serde::{Deserialize, Serialize};

use super::weights::{BATCH_ROWS, Batch, Lanes, VectorWeights};
use crate::{
    BlockClasses, Examples, Kernel, LANES, MAX_ROWS, Mass, Normalizer, Normalizers, ROUNDER,
    Summing, Target, UNUSED_LANE, Work,
    elementary::fast_ln,
    gradient::{RowLoss, TrueClass},
    prefetch,
    simd::{Routine, Simd, bytes::ROWS_AT_ONCE, list_set_bits, one_at},
    tile::{SCREENED_COARSE_BITS, boosted, log_sum_exp, share_with_neighbours},
    vector_rows::VectorRows,
};

/// Rows are prefetched this many before they are scored.
const ROWS_AHEAD: usize = 2 * ROWS_AT_ONCE;

/// A near class of another block is *thinned* if it has over one in this many of an example block's rows,
/// and at least as many. Only one in [`THINNING`] of them is scored, or its neighbours' laps would be by
/// far the longest. Its rows then push too weakly, so a block thins no class that it can afford to score: the
/// rows that are left must outnumber the block's own.
const THINNED_FROM: usize = 128;
const THINNING: usize = 8;

/// How rows change the weights in one tile.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorRule {
    /// The step size. With a step of zero, the tile only measures mass.
    pub step: f32,
    /// The step of a row of weight 1 is at most this divided by the row's `‖x‖²`.
    pub step_cap: f32,
    /// The factor by which the L2 penalty shrinks the weights.
    pub decay: f32,
    /// The intercepts' step, as a multiple of the weights' step.
    pub intercept_share: f32,
    /// The threshold `τ` below which updates are sampled.
    pub sample_below: f32,
    /// See [`crate::UpdateRule::neighbour_share`].
    pub neighbour_share: f32,
    /// The most that one batch's `Σ step · |g|` can be for one class.
    pub most_movement: f32,
}

/// What differs between the classes of a block, as factors on the [`VectorRule`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ClassFactors {
    /// The factor on each class's step.
    pub steps: Lanes,
    /// The factor on the share of each class's gradient that its neighbours get.
    pub passed_on: Lanes,
}

/// Which rows a class block scores.
#[derive(Clone, Copy, Debug)]
pub struct VectorScreen<'a> {
    /// The positions of the near classes. Unless `window_share` is 1, they must include the block's
    /// own.
    pub near_classes: &'a [u32],
    /// The share of an example block's rows that are in the window.
    pub window_share: f32,
    /// Where the window starts, as a share of 2^32.
    pub window_start: u32,
}

/// One thread's working memory for vector tiles. It carries nothing from one tile to the next.
pub struct VectorScratch {
    /// A bit for each row that is certain to be scored.
    marks: Vec<u32>,
    /// The near classes that the example block has rows of.
    near: Vec<u32>,
    certain: Vec<u16>,
    thinned: Vec<u16>,
    drawn: Vec<u16>,
}

impl VectorScratch {
    /// The memory that a `VectorScratch` takes in a job with this many classes, rounded up.
    pub fn memory_bytes(classes: u32) -> u64 {
        7 * MAX_ROWS as u64 + 4 * u64::from(classes.min(MAX_ROWS as u32))
    }
}

impl Default for VectorScratch {
    fn default() -> Self {
        let rows = || vec![0; MAX_ROWS + LANES];
        Self {
            marks: vec![0; MAX_ROWS / LANES],
            near: Vec::new(),
            certain: rows(),
            thinned: rows(),
            drawn: rows(),
        }
    }
}

impl VectorScratch {
    /// Chooses rows. Returns those that are certain, those of thinned classes, and
    /// those of the window. Each list has the inverse of its rows' probability.
    #[inline(always)]
    fn choose<S: Simd>(
        &mut self,
        rows: &VectorRows,
        (screen, class_block): (VectorScreen, u32),
    ) -> [(&[u16], f32); 3] {
        let count = rows.heads.len();
        let marks = &mut self.marks[..count.div_ceil(LANES).next_multiple_of(LANES)];
        marks.fill(0);
        let room = screen.near_classes.len().min(MAX_ROWS) + 1;
        if self.near.len() < room {
            self.near = vec![0; room];
        }
        // Each pass makes one of the dependent reads from main memory, and prefetches the next.
        let near = rows.find_present(screen.near_classes, &mut self.near);
        near.iter().for_each(|&it| prefetch(rows.rows_of_class(it).as_ptr(), 1));
        let own = near.iter().filter(|&class| class / LANES as u32 == class_block);
        let affordable =
            || THINNING * own.clone().map(|&it| rows.rows_of_class(it).len()).sum::<usize>();
        let (mut large, mut large_count) = ([0; THINNED_FROM], 0);
        for &class in near {
            let of_class = rows.rows_of_class(class);
            if of_class.len() > THINNED_FROM.max(count / THINNED_FROM)
                && of_class.len() > affordable()
            {
                large[large_count] = class;
                large_count += 1;
            } else {
                of_class.iter().for_each(|&row| _ = mark(marks, row));
            }
        }
        let mut certain = 0;
        // With many classes, nearly all words are empty.
        for (run, words) in marks.as_chunks::<LANES>().0.iter().enumerate() {
            let mut empty = 0;
            for (part, words) in words.as_chunks().0.iter().enumerate() {
                empty |= S::lanes_equal(words, 0) << (8 * part);
            }
            for word in crate::set_bits(!empty) {
                let list = &mut self.certain[certain..];
                certain += list_set_bits::<S>(words[word], run * LANES + word, list);
            }
        }

        let mut thinned = 0;
        let first = ((u64::from(screen.window_start) * THINNING as u64) >> 32) as usize;
        for &class in &large[..large_count] {
            for (place, &row) in rows.rows_of_class(class).iter().enumerate() {
                self.thinned[thinned] = row;
                thinned += usize::from(mark(marks, row) & (place % THINNING == first));
            }
        }

        let length = ((screen.window_share * count as f32).ceil() as usize).clamp(1, count);
        let start = ((u64::from(screen.window_start) * count as u64) >> 32) as usize;
        let mut drawn = 0;
        for part in [start..count.min(start + length), 0..(start + length).saturating_sub(count)] {
            let words = marks.iter().enumerate().take(part.end.div_ceil(LANES));
            for (number, &word) in words.skip(part.start / LANES) {
                let before = |row: usize| {
                    ((1_u64 << row.saturating_sub(number * LANES).min(LANES)) - 1) as u32
                };
                let unmarked = !word & before(part.end) & !before(part.start);
                drawn += list_set_bits::<S>(unmarked, number, &mut self.drawn[drawn..]);
            }
        }
        [
            (&self.certain[..certain], 1.0),
            (&self.thinned[..thinned], THINNING as f32),
            (&self.drawn[..drawn], count as f32 / length as f32),
        ]
    }
}

/// Sets a row's bit, and returns whether it was clear.
#[inline(always)]
fn mark(marks: &mut [u32], row: u16) -> bool {
    let (word, bit) = (&mut marks[usize::from(row) / LANES], 1 << (usize::from(row) % LANES));
    std::mem::replace(word, *word | bit) & bit == 0
}

/// Everything that one tile of vectors reads and writes. [`VectorTile::run_on`] runs it.
pub struct VectorTile<'a> {
    /// The example block.
    pub rows: &'a Examples,
    /// The number of the vector column.
    pub column: usize,
    /// The example block's normalizers from the last epoch.
    pub normalizers: &'a Normalizers,
    /// The class block's classes, with the margins that they have for vectors.
    pub classes: &'a BlockClasses,
    /// The class block's weights.
    pub weights: &'a mut VectorWeights,
    /// The scores of a row without a vector. An unused lane's must be [`UNUSED_LANE`].
    pub base: &'a Lanes,
    /// Which rows are scored.
    pub screen: VectorScreen<'a>,
    /// How rows change the weights.
    pub rule: VectorRule,
    /// How the rule differs by class.
    pub factors: &'a ClassFactors,
    /// See [`crate::Tile::trains_held_out_rows`].
    pub trains_held_out_rows: bool,
    /// How the masses will be added up.
    pub summing: Summing,
    /// The seed of the draws that sample updates and round masses.
    pub key: u64,
    /// The tile appends the mass that it finds to this.
    pub mass: &'a mut Vec<Mass>,
}

impl VectorTile<'_> {
    /// Runs the tile with this kernel's instructions, and returns how much work that was.
    pub fn run_on(self, kernel: Kernel, scratch: &mut VectorScratch) -> Work {
        let rows = self.rows.vectors(self.column);
        let normalizers = &self.normalizers.values()[rows.first_normalizer..][..rows.heads.len()];
        let (batch, work) = Default::default();
        let pass = Pass { tile: self, rows, normalizers, batch, work };
        if rows.heads.is_empty() { Work::default() } else { kernel.dispatch((pass, scratch)) }
    }
}

/// A tile that is running.
struct Pass<'a> {
    tile: VectorTile<'a>,
    rows: VectorRows<'a>,
    /// The normalizers of the rows' vectors.
    normalizers: &'a [Normalizer],
    batch: Batch,
    work: Work,
}

impl Routine for (Pass<'_>, &mut VectorScratch) {
    type Output = Work;

    #[inline(always)]
    fn run<S: Simd>(self) -> Work {
        let (mut pass, scratch) = self;
        let VectorTile { screen, rule, .. } = pass.tile;
        let lists = scratch.choose::<S>(&pass.rows, (screen, pass.tile.classes.index));
        for (list, _) in lists {
            pass.prefetch(list, 0..ROWS_AHEAD);
        }
        pass.tile.weights.shrink::<S>(rule.decay);
        pass.tile.weights.round::<S>();

        // The lists take turns, so that they end together.
        let (sizes, mut done) = (lists.map(|(list, _)| list.len()), [0; 3]);
        let mut rows_left: usize = sizes.iter().sum();
        pass.work.vector_rows = rows_left as u64;
        while rows_left > 0 {
            let further_behind = |a: usize, b: usize| match done[a] == sizes[a]
                || done[a] * sizes[b] > done[b] * sizes[a]
            {
                true => b,
                false => a,
            };
            let turn = further_behind(further_behind(0, 1), 2);
            let (left, boost) = (&lists[turn].0[done[turn]..], lists[turn].1);
            pass.prefetch(left, ROWS_AHEAD..ROWS_AHEAD + ROWS_AT_ONCE);
            let group = &left[..left.len().min(ROWS_AT_ONCE)];
            (done[turn], rows_left) = (done[turn] + group.len(), rows_left - group.len());
            pass.score_group::<S>(group, boost, left.get(ROWS_AHEAD..).unwrap_or_default());
            let is_full = pass.batch.count + ROWS_AT_ONCE > BATCH_ROWS;
            if is_full || (rows_left == 0 && pass.batch.count > 0) {
                let limits = (rule.most_movement, rule.intercept_share);
                pass.tile.weights.apply::<S>(&pass.rows, &mut pass.batch, limits);
            }
        }
        pass.work
    }
}

impl Pass<'_> {
    #[inline(always)]
    fn prefetch(&self, list: &[u16], places: std::ops::Range<usize>) {
        for &row in &list[places.start.min(list.len())..places.end.min(list.len())] {
            self.rows.prefetch(row);
            prefetch(self.normalizers.as_ptr().wrapping_add(row.into()), 1);
        }
    }

    /// Scores up to [`ROWS_AT_ONCE`] rows, which were chosen with a probability of `1 / boost`, and
    /// prefetches some `later` ones.
    #[inline(always)]
    fn score_group<S: Simd>(&mut self, group: &[u16], boost: f32, later: &[u16]) {
        let (rule, tile) = (self.tile.rule, &mut self.tile);
        let mut scores: [S; ROWS_AT_ONCE] = tile.weights.products(&self.rows, group, later);
        let base = S::from_array(&tile.base.0);
        // One long loop would wait on each row's chain of results. Short ones overlap the rows, and the
        // third compiles to vector code. None has a branch that the processor could not predict.
        let (mut rows, mut weights) = ([0; ROWS_AT_ONCE], [0.0; ROWS_AT_ONCE]);
        let (mut present, mut special) =
            (0, if tile.summing == Summing::Floating { !0 } else { 0 });
        for (place, (&row, scores)) in group.iter().zip(&mut scores).enumerate() {
            let head = &self.rows.heads[usize::from(row)];
            let level = S::splat(-self.normalizers[usize::from(row)].log_total());
            *scores = tile.weights.scores(*scores, head, base.add(level));
            let target: Target = bytemuck::must_cast(head.target);
            let is_own = target.class_block() == tile.classes.index;
            (rows[place], weights[place]) = (row.into(), target.weight);
            present |= u32::from(head.is_present()) << place;
            special |= u32::from(is_own) << place;
        }
        let mut masses = [0.0; ROWS_AT_ONCE];
        for (mass, &scores) in masses.iter_mut().zip(&scores) {
            *mass = rough_exp(scores).sum();
        }
        let (mut units, mut may_pass) = ([0; ROWS_AT_ONCE], 0);
        for place in 0..ROWS_AT_ONCE {
            let (mass, (draw, dither)) = (masses[place], draws(tile.key, rows[place]));
            units[place] = Mass::coarse_units(boosted(mass, boost), dither, SCREENED_COARSE_BITS);
            may_pass |=
                u32::from(mass * boost * weights[place] > draw * rule.sample_below) << place;
        }
        let needed = present & (special | if rule.step > 0.0 { may_pass } else { 0 });
        let (mut found, mut count) = ([Mass::default(); ROWS_AT_ONCE], 0);
        for (place, (row, units)) in rows.into_iter().zip(units).enumerate() {
            found[count % ROWS_AT_ONCE] =
                Mass::of_units(self.rows.first_normalizer + row as usize, units);
            count += usize::from(units != 0) & ((present & !special) >> place) as usize;
        }
        // Copying a fixed number of entries and dropping the excess is faster than copying a few.
        let end = tile.mass.len() + count;
        tile.mass.extend_from_slice(&found);
        tile.mass.truncate(end);
        for place in crate::set_bits(needed) {
            self.train_row(group[place], scores[place % ROWS_AT_ONCE], boost);
        }
    }

    /// Records whatever [`Self::score_group`] has not, and perhaps adds the row to the batch. Its
    /// `scores` are relative to its last `ln Z`.
    #[inline(always)]
    fn train_row<S: Simd>(&mut self, row: u16, mut scores: S, boost: f32) {
        let (rule, tile) = (self.tile.rule, &mut self.tile);
        let (head, normalizer) = (self.rows.heads[row as usize], self.normalizers[row as usize]);
        let (target, log_total): (Target, _) =
            (bytemuck::must_cast(head.target), normalizer.log_total());
        let (draw, dither) = draws(tile.key, row.into());
        let number = self.rows.first_normalizer + usize::from(row);

        let is_own = target.class_block() == tile.classes.index;
        let (mut true_score, mut true_class) = (0.0, None);
        if is_own {
            let (lane, margin) = (target.lane(), tile.classes.margins[target.lane()]);
            true_score = scores.to_array()[lane];
            scores = one_at::<S>(lane).mul_add(S::splat(UNUSED_LANE), scores);
            let log_rest = normalizer.log_rest() - log_total;
            true_class = Some(TrueClass::new(lane, true_score - margin, log_rest));
        }
        let masses = scores.exp();
        if tile.summing == Summing::Floating {
            tile.mass.push(Mass::of_log(number, log_sum_exp(scores) + fast_ln(boost)));
        } else if is_own {
            tile.mass.push(Mass::of_wrong_classes(number, masses.sum(), dither, 0));
        }
        if is_own {
            tile.mass.push(Mass::of_true_class(number, true_score + log_total));
        }
        if target.is_held_out() && !tile.trains_held_out_rows {
            return;
        }

        let loss = RowLoss::new(masses.mul(S::splat(boost)), true_class);
        let (mut gradient, largest) = loss.gradient();
        let weight = target.weight;
        let size = largest * weight;
        if size > draw * rule.sample_below && rule.step > 0.0 {
            let step = (rule.step_cap / head.squared_norm).min(rule.step * weight.min(1.0));
            if target.weight > 1.0 {
                let reach = step * (head.squared_norm + rule.intercept_share);
                gradient = loss.gradient_of_copies(target.weight, reach);
            }
            let passed_on = gradient.mul(S::from_array(&tile.factors.passed_on.0));
            let kept = passed_on.mul_add(S::splat(-1.0), gradient);
            let shared = share_with_neighbours(passed_on, tile.classes.count, rule.neighbour_share);
            let shared = shared.add(kept).mul(S::from_array(&tile.factors.steps.0));
            let factors = shared.mul(S::splat(-step * (rule.sample_below / size).max(1.0)));
            let batch = &mut self.batch;
            (batch.rows[batch.count], batch.factors[batch.count].0) = (row, factors.to_array());
            batch.count += 1;
            self.work.vector_updates += 1;
        }
    }
}

/// `exp` to within 4%, and right on average, which is finer than a screened mass is kept. It takes the
/// whole part of `x / ln 2` as a float's exponent, and the rest as its mantissa.
#[inline(always)]
fn rough_exp<S: Simd>(x: S) -> S {
    const STEPS: f32 = 256.0;
    let origin = S::splat(ROUNDER + (127.0 - 0.0586) * STEPS);
    let mut lanes = x.mul_add(S::splat(STEPS * std::f32::consts::LOG2_E), origin).to_array();
    for lane in &mut lanes {
        let [least, most] = [64.0, 190.0].map(|it| (ROUNDER + it * STEPS).to_bits() as i32);
        *lane = f32::from_bits(((lane.to_bits() as i32).max(least).min(most) as u32) << 15);
    }
    S::from_array(&lanes)
}

/// The uniform numbers that decide whether a row makes an update, and how its mass is rounded. The rows
/// are shuffled, so steps of an irrational share of the range serve as well as a hash, for less.
#[inline(always)]
fn draws(key: u64, row: u32) -> (f32, f32) {
    let uniform = |start: u64, step: u32| {
        let bits = (start as u32).wrapping_add(row.wrapping_mul(step));
        (bits >> 8 | 1) as i32 as f32 / (1 << 24) as f32
    };
    (uniform(key, 0x9e37_79b9), uniform(key >> 32, 0x6a09_e667))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::Portable;

    #[test]
    fn the_rough_exp_is_close_and_right_on_average() {
        let ratio = |x: f32| rough_exp::<Portable>([x; LANES])[0] / x.exp();
        let ratios = Vec::from_iter((-4000..4000).map(|it| ratio(it as f32 / 100.0)));
        assert!(ratios.iter().all(|ratio| (0.955..1.025).contains(ratio)));
        assert!((ratios.iter().sum::<f32>() / 8000.0 - 1.0).abs() < 0.002);
        assert!(rough_exp::<Portable>([UNUSED_LANE; LANES])[0] < 1e-18);
    }
}
