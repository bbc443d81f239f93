//! The hot loop: one example block against one class block.
//!
//! Screening chooses some rows, each with a probability `π`. For each chosen row `x` in turn, with
//! scores `s = W·x + c`, the wrong classes' `exp(s) / (Z·π)` go into the row's mass. The gradient
//! `g` has one entry for each class of the block, which [`crate::gradient`] defines, and the update
//! is
//!
//! ```text
//! c −= intercept_step · g         W −= step · (g + the neighbours' share of g) · x
//! ```
//!
//! If the largest `|g|` is under `τ`, the update is made with probability `|g| / τ` and is scaled
//! by `τ / |g|`. Weights are integers, so each change is rounded up or down at random. A weight of
//! zero ignores changes under [`UpdateRule::least_first_change`].
//!
//! Most rows make no update. So the rows are first scored in *batches*, during which the weights
//! stay still and the processor can work on several rows at once. That gives the mass of the rows
//! of other blocks' classes, and shows which of them pass the draw. Those, and the block's own
//! rows, are then scored again one by one, each with the weights that the one before has left.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    Drift, Examples, Kernel, LANES, Mass, Normalizers, ScreenRule, ScreenState, Summing, Target,
    WeightTable, Work,
    elementary::fast_ln,
    examples::Rows,
    gradient::{RowLoss, TrueClass},
    hash::uniform_pair,
    mass::{MASS_LIMIT, SMALL_TOTAL_MASS},
    mix, prefetch,
    screen::{Choice, Screen},
    set_bits,
    simd::{Routine, Simd, Vector, one_at, ones_before},
    terms::Terms,
};

/// A batch has this many chosen rows, or fewer if they reach [`BATCH_TERMS`] non-zeros.
/// Changing either number changes the model's bits.
const BATCH_ROWS: usize = 32;
const BATCH_TERMS: usize = 4096;

/// The non-zeros of this many chosen rows are prefetched together, this many rows before they are
/// scored. The rows' heads are prefetched the same distance before that.
const PREFETCHED_ROWS: usize = 32;

/// With screening, a row's mass in a block that lacks its true class is rounded to a multiple of
/// 2^−8, which is small compared with the noise of the draws. Most masses then become zero, so
/// their rows' sums need not be touched.
pub(crate) const SCREENED_COARSE_BITS: u32 = 9;

/// A row that has been learnt may lack weights for this share of its `‖x‖²`, because other rows undo some.
const LEAST_UNSEEN_SHARE: f32 = 0.6;

/// Masses in this range are far from where the kernel's `exp` saturates.
const PLAIN_MASSES: Range<f32> = 1e-12..1e12;

/// The intercept of a lane that has no class. Its `exp` is zero, so the lane has no mass.
pub const UNUSED_LANE: f32 = -1e30;

/// How rows change the weights. Most of it is the same for all of a job's tiles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpdateRule {
    /// The intercepts' step, as a multiple of the weights' step.
    pub intercept_share: f32,
    /// The step of a row of weight 1 is at most this divided by the row's `‖x‖²`.
    pub step_cap: f32,
    /// The threshold `τ` below which updates are sampled, for rows whose true class is in another
    /// block.
    pub sample_other_rows_below: f32,
    /// The same threshold for rows whose true class is in this block.
    pub sample_own_rows_below: f32,
    /// A weight of zero stays zero unless a row changes it by at least this much.
    pub least_first_change: f32,
    /// Makes common features less likely to be added to a block. Features are numbered from the
    /// commonest, and those numbered under entry `k` are added with a probability of at most
    /// `2^−(k+1)`. [`BlockClasses::admission`] can raise that probability for a small class.
    pub admission_steps: [u32; 32],
    /// Each class also gets this share of the summed gradients of its groups of 4, of 8 and of 32.
    pub neighbour_share: f32,
    /// The weights' unit is doubled when the penalty has shrunk it under this.
    pub least_unit: f64,
}

/// One thread's working memory for tiles. It carries nothing from one tile to the next.
#[derive(Default)]
pub struct Scratch {
    screen: Screen,
    chosen: Vec<Choice>,
    /// The terms of the current batch of rows.
    batch: Terms,
}

impl Scratch {
    /// The approximate memory that a `Scratch` takes, unless rows have many thousands of non-zeros.
    pub const MEMORY_BYTES: u64 = 1 << 20;
}

/// What a tile needs to know of a class block's classes.
#[derive(Clone, Copy, Debug)]
pub struct BlockClasses {
    /// The number of the class block.
    pub index: u32,
    /// How many classes the block has. The lanes after them are unused.
    pub count: usize,
    /// For each lane, the margin that is subtracted from the class's score when it is the true
    /// class.
    pub margins: [f32; LANES],
    /// For each lane, the least probability with which a row of that class adds a new feature to
    /// the block.
    pub admission: [f32; LANES],
    /// For each lane, a factor on the step of the class's weights.
    pub step_factors: [f32; LANES],
    /// For each lane of a warm start, the factor on the step of the rare features of a row that the parent has
    /// evidently not learnt. It is 1 otherwise.
    pub unseen_row_factors: [f32; LANES],
    /// For each class, the first feature that is rare enough to get that factor.
    pub first_rare_features: [u32; LANES],
}

/// Everything that one tile reads and writes. [`Tile::run_on`] runs it.
pub struct Tile<'a> {
    /// The example block.
    pub rows: &'a Examples,
    /// The example block's normalizers from the last epoch.
    pub normalizers: &'a Normalizers,
    /// The class block's classes.
    pub classes: &'a BlockClasses,
    /// The class block's weights.
    pub weights: &'a mut WeightTable,
    /// The class block's intercepts. An unused lane's must be so low that its `exp` is zero.
    pub intercepts: &'a mut [f32; LANES],
    /// The class block's record of screening.
    pub screen_state: &'a mut ScreenState,
    /// How to screen. Without a rule, every row is scored.
    pub screen_rule: Option<&'a ScreenRule>,
    /// How rows change the weights.
    pub rule: &'a UpdateRule,
    /// The step size. With a step of zero, the tile only measures mass.
    pub step: f32,
    /// A wrong class's gradient falls as its score is pushed down, so a large step overshoots. A push
    /// of `d` is therefore divided by one plus this times `d`.
    pub push_damping: f32,
    /// Whether the rows that are marked as held out change the weights. They are scored either way.
    pub trains_held_out_rows: bool,
    /// Whether the tile measures each row's drift too.
    pub drift: Option<Drift>,
    /// How the masses will be added up. Only a tile with a step of zero may have floating sums.
    pub summing: Summing,
    /// The seed of the draws that sample updates and round results.
    pub key: u64,
    /// The start of the sequence of draws that chooses the rows to score.
    pub first_draw: u32,
    /// The calling thread's working memory.
    pub scratch: &'a mut Scratch,
    /// The tile appends the mass that it finds to this.
    pub mass: &'a mut Vec<Mass>,
}

/// The result of scoring one row in a batch. The masses are not used if the row's true class is in
/// this block.
#[derive(Clone, Copy, Default)]
struct Scored {
    /// The sum of `exp(s) / Z` over the block's classes.
    mass: f32,
    /// The largest term of that sum.
    largest: f32,
    /// The sum of `w·x` over the block's classes, if the drift is measured.
    drift: f32,
    /// Where the row's terms start among the batch's.
    first_term: usize,
}

impl Routine for Tile<'_> {
    type Output = Work;

    #[inline(always)]
    fn run<S: Simd>(mut self) -> Work {
        let rows = &self.rows.view();
        let mut work = Work::default();
        rows.prefetch_own_rows(self.classes.index);
        self.weights.prepare::<S>(self.rule.least_unit, self.key);
        let screen_state_before = *self.screen_state;
        let mut chosen = std::mem::take(&mut self.scratch.chosen);
        let inverse_probabilities = self.choose_rows::<S>(rows, &mut chosen, &mut work);

        let (mut left, mut scored) = (&chosen[..], [Scored::default(); BATCH_ROWS]);
        let mut prefetched = 0;
        while !left.is_empty() {
            let wanted = chosen.len() - left.len() + 3 * PREFETCHED_ROWS;
            while self.screen_rule.is_some() && prefetched < wanted {
                self.prefetch_rows(rows, &chosen, prefetched);
                prefetched += PREFETCHED_ROWS;
            }
            let count = self.score_batch::<S>(rows, left, &mut scored);
            let (batch, boosts) = (&left[..count], &inverse_probabilities);
            for place in set_bits(self.record_batch(rows, batch, &scored, boosts, &mut work)) {
                let Choice { row, bucket } = batch[place];
                let (row, first) = (usize::from(row), scored[place].first_term);
                let terms = first..first + rows.nonzeros(row).len();
                self.train_row::<S>(rows, (row, terms), boosts[usize::from(bucket)], &mut work);
            }
            left = &left[count..];
        }

        if let Some(rule) = self.screen_rule {
            self.screen_state.limit_growth(&screen_state_before, rule, self.step);
            self.screen_state.finish_tile(rule, &work, rows.len());
        }
        self.scratch.chosen = chosen;
        work
    }
}

impl Tile<'_> {
    /// Runs the tile with this kernel's instructions, and returns how much work that was.
    pub fn run_on(self, kernel: Kernel) -> Work {
        kernel.dispatch(self)
    }

    /// Fills `chosen`, and returns `1/π` for each bucket.
    #[inline(always)]
    fn choose_rows<S: Simd>(
        &mut self,
        rows: &Rows,
        chosen: &mut Vec<Choice>,
        work: &mut Work,
    ) -> [f32; LANES] {
        chosen.clear();
        let Some(rule) = self.screen_rule else {
            chosen.extend((0..rows.len()).map(|row| Choice { row: row as u16, bucket: 0 }));
            return [1.0; LANES];
        };
        let (screen, state) = (&mut self.scratch.screen, &*self.screen_state);
        screen.add_hints::<S>(rows, self.weights, state, work);
        let own_rows = rows.own_rows(self.classes.index);
        prefetch(own_rows.as_ptr(), 1);
        screen.choose::<S>(
            (own_rows, self.normalizers),
            (state, rule),
            self.intercepts,
            (self.first_draw, self.step),
            chosen,
        )
    }

    /// Prefetches the heads of some chosen rows from `first` on, and the non-zeros of those before.
    ///
    /// A prefetch that has to translate its address holds up the instructions after it. In a short
    /// loop the processor translates several at once, which it could not do between rows'
    /// arithmetic.
    #[inline(always)]
    fn prefetch_rows(&self, rows: &Rows, chosen: &[Choice], first: usize) {
        let from = |first: usize| chosen.iter().skip(first).take(PREFETCHED_ROWS);
        let normalizers = self.normalizers.values.as_ptr();
        for choice in from(first) {
            rows.prefetch_head(choice.row.into());
            prefetch(normalizers.wrapping_add(choice.row.into()), 1);
        }
        if let Some(earlier) = first.checked_sub(PREFETCHED_ROWS) {
            from(earlier).for_each(|choice| rows.prefetch_first_nonzero(choice.row.into()));
            from(earlier).for_each(|choice| rows.prefetch_nonzeros(choice.row.into()));
        }
    }

    /// Scores a batch from the start of `chosen`, and returns how many rows it has.
    #[inline(always)]
    fn score_batch<S: Simd>(
        &mut self,
        rows: &Rows,
        chosen: &[Choice],
        scored: &mut [Scored; BATCH_ROWS],
    ) -> usize {
        let (terms, mut starts, mut count) = (&mut self.scratch.batch, [0; BATCH_ROWS + 1], 0);
        terms.clear();
        while count < chosen.len().min(BATCH_ROWS) && terms.len() < BATCH_TERMS {
            terms.push(rows.nonzeros(chosen[count].row.into()));
            count += 1;
            starts[count] = terms.len();
        }
        terms.look_up::<S>(self.weights);

        let (weights, unit) = (self.weights.rows(), self.weights.unit as f32);
        let intercepts = S::from_array(self.intercepts);
        for (place, choice) in chosen[..count].iter().enumerate() {
            let row = usize::from(choice.row);
            // A processor may drop some of a burst of prefetches, so the next batch is asked for here too.
            if let Some(next) = chosen.get(place + count) {
                rows.prefetch_nonzeros(next.row.into());
                prefetch(self.normalizers.values.as_ptr().wrapping_add(next.row.into()), 1);
            }
            if let Some(later) = chosen.get(place + 2 * count) {
                rows.prefetch_head(later.row.into());
            }
            let terms = starts[place]..starts[place + 1];
            // `train_row` scores the block's own rows.
            if rows.head(row).target.class_block() == self.classes.index {
                scored[place] = Scored { first_term: terms.start, ..Scored::default() };
                self.scratch.batch.skip(weights, terms);
                continue;
            }
            let dot: S = self.scratch.batch.dot(weights, terms);
            let unit = unit * rows.head(row).value_unit();
            let scores = dot.mul_add(S::splat(unit), intercepts);
            let masses = scores.add(S::splat(-self.normalizers.values[row].log_total())).exp();
            scored[place] = Scored {
                mass: masses.sum(),
                largest: masses.largest(),
                drift: if self.drift.is_some() { dot.sum() * unit } else { 0.0 },
                first_term: starts[place],
            };
        }
        count
    }

    /// Records the masses of a batch's other rows. Returns a mask with a bit for each row that
    /// needs [`Self::train_row`]. `boosts` has `1/π` for each bucket.
    #[inline(always)]
    fn record_batch(
        &mut self,
        rows: &Rows,
        batch: &[Choice],
        scored: &[Scored],
        boosts: &[f32; LANES],
        work: &mut Work,
    ) -> u32 {
        let (mut needed, mut found, mut count) = (0, [Mass::default(); 2 * BATCH_ROWS], 0);
        let coarse_bits = if self.screen_rule.is_some() { SCREENED_COARSE_BITS } else { 0 };
        // No branch here depends on the row, because the processor could not predict it.
        for (place, (choice, scored)) in batch.iter().zip(scored).enumerate() {
            let Scored { mass, largest, .. } = *scored;
            let (row, boost) =
                (usize::from(choice.row), boosts[usize::from(choice.bucket) % LANES]);
            let (target, (draw, dither)) = (rows.head(row).target, self.draws(row));
            let is_other = target.class_block() != self.classes.index;
            found[count] = Mass::of_wrong_classes(row, boosted(mass, boost), dither, coarse_bits);
            // Screening rounds these masses coarsely, so only the row's own block measures a small one.
            let is_too_small =
                self.screen_rule.is_none() & self.is_too_small(rows, found[count], mass);
            let mut is_out_of_range = self.is_too_large(mass) | is_too_small;
            let mut is_zero = found[count].is_zero();
            if self.summing == Summing::Floating {
                found[count] = Mass::of_log(row, fast_ln(boosted(mass, boost)));
                (is_out_of_range, is_zero) = (!PLAIN_MASSES.contains(&mass), false);
            }
            count += usize::from(is_other & !is_out_of_range & !is_zero);
            if let Some(drift) = self.drift {
                let sum = (scored.drift, self.classes.count);
                found[count] = Mass::of_drift(row, sum, drift, 0.0, dither);
                count += usize::from(is_other & !found[count].is_zero());
            }
            if self.screen_rule.is_some() {
                self.screen_state.record(choice.bucket, mass * target.weight.max(1.0), is_other);
                work.other_nonzeros += u64::from(is_other) * rows.nonzeros(row).len() as u64;
            }
            work.other_rows += u64::from(is_other);
            let passes = largest * boost * target.weight > draw * self.rule.sample_other_rows_below;
            needed |=
                u32::from(passes & self.learns_from(target) | !is_other | is_out_of_range) << place;
        }
        self.mass.extend_from_slice(&found[..count]);
        needed
    }

    /// Whether a mass must be recorded by its logarithm. A tile that only measures has just a guess
    /// for `Z`, and the true one may be far larger. In training, a limit on how fast `Z` grows is
    /// useful.
    #[inline(always)]
    fn is_too_large(&self, mass: f32) -> bool {
        (self.step == 0.0) & (mass >= MASS_LIMIT)
    }

    /// The same for a `Z` that is far smaller than the guess. `rounded` is the mass in fixed point.
    #[inline(always)]
    fn is_too_small(&self, rows: &Rows, rounded: Mass, mass: f32) -> bool {
        let is_small = mass * (rows.class_blocks() as f32) < SMALL_TOTAL_MASS;
        (self.step == 0.0) & (is_small | rounded.is_zero())
    }

    #[inline(always)]
    fn learns_from(&self, target: Target) -> bool {
        (self.step > 0.0) & (self.trains_held_out_rows | !target.is_held_out())
    }

    /// The uniform numbers that decide whether a row makes an update, and how its mass is rounded.
    #[inline(always)]
    fn draws(&self, row: usize) -> (f32, f32) {
        uniform_pair(self.key.wrapping_add(row as u64))
    }

    /// Scores one row with the newest weights, and perhaps learns from it. `terms` is its place in
    /// the batch, and `boost` is `1/π`.
    #[inline(always)]
    fn train_row<S: Simd>(
        &mut self,
        rows: &Rows,
        (row, terms): (usize, Range<usize>),
        boost: f32,
        work: &mut Work,
    ) {
        let (head, normalizer) = (*rows.head(row), self.normalizers.values[row]);
        let (target, log_total) = (head.target, normalizer.log_total());
        let (draw, dither) = self.draws(row);
        self.scratch.batch.look_up_again::<S>(terms.clone(), self.weights.slots());
        let dot: S = self.scratch.batch.dot(self.weights.rows(), terms.clone());
        let unit = self.weights.unit as f32 * head.value_unit();
        let mut scores = dot.mul_add(S::splat(unit), S::from_array(self.intercepts));

        let is_own = target.class_block() == self.classes.index;
        let (mut true_score, mut boost) = (log_total, boost);
        if is_own {
            (true_score, boost) = (scores.to_array()[target.lane()], 1.0);
            scores = one_at::<S>(target.lane()).mul_add(S::splat(UNUSED_LANE), scores);
        }
        let scores = scores.add(S::splat(-log_total));
        let masses = scores.exp();
        let mass = masses.sum();
        let rounded = Mass::of_wrong_classes(row, mass, dither, 0);
        if self.summing == Summing::Floating {
            let log_mass = log_sum_exp(scores);
            // This is the logarithm of what `boosted` gives.
            let boosted = (log_mass + fast_ln(boost)).min(log_mass.max(0.0));
            self.mass.push(Mass::of_log(row, boosted));
        } else if self.is_too_large(mass) {
            self.mass.push(Mass::too_large(row, log_sum_exp(scores)));
        } else if self.is_too_small(rows, rounded, mass) {
            self.mass.push(Mass::too_small(row, log_sum_exp(scores)));
        } else if is_own {
            self.mass.push(rounded);
        }
        if is_own {
            let sum = (dot.sum() * unit, self.classes.count);
            self.mass.push(match self.drift {
                None => Mass::of_true_class(row, true_score),
                Some(drift) => Mass::of_drift(row, sum, drift, true_score - log_total, dither),
            });
        }

        let mut true_class = None;
        if is_own {
            let margin = self.classes.margins[target.lane()];
            let log_rest = normalizer.log_rest();
            let log_mass = true_score - margin - log_total;
            true_class = Some(TrueClass::new(target.lane(), log_mass, log_rest - log_total));
        }
        if self.push_damping > 0.0 {
            let reach = (self.step * head.squared_norm()).min(self.rule.step_cap);
            boost /= 1.0 + self.push_damping * reach * masses.largest() * boost;
        }
        let loss = RowLoss::new(masses.mul(S::splat(boost)), true_class);
        let (mut gradient, largest) = loss.gradient();
        let rule = self.rule;
        let sample_below =
            if is_own { rule.sample_own_rows_below } else { rule.sample_other_rows_below };
        let weight = target.weight;
        let size = largest * weight;
        if size > draw * sample_below && self.learns_from(target) {
            let step = (rule.step_cap / head.squared_norm()).min(self.step * weight.min(1.0));
            if target.weight > 1.0 {
                let reach = step * (head.squared_norm() + rule.intercept_share);
                gradient = loss.gradient_of_copies(target.weight, reach);
            }
            self.update(rows, (row, terms), gradient, step * (sample_below / size).max(1.0));
            work.updates += 1;
        }
    }

    /// Takes the further step that [`BlockClasses::unseen_row_factors`] give a row, if it is new.
    ///
    /// A row with a large gradient leaves weights on its features. If its class lacks most of them, the
    /// row is new. Only its rare features get the further step, because they change few other answers.
    #[inline(always)]
    fn learn_if_unseen<S: Simd>(
        &mut self,
        target: Target,
        terms: Range<usize>,
        gradient: S,
        step: f32,
    ) {
        let lane = target.lane();
        let further = self.classes.unseen_row_factors[lane] - 1.0;
        if further <= 0.0 || target.class_block() != self.classes.index {
            return;
        }
        let (gradient, batch) = (gradient.to_array()[lane], &mut self.scratch.batch);
        if gradient <= -0.5
            && batch.share_without_weight(self.weights.rows(), terms.clone(), lane)
                >= LEAST_UNSEEN_SHARE
        {
            let change = -gradient * step * further / self.weights.unit as f32;
            let least_feature =
                self.classes.first_rare_features[lane].max(self.rule.admission_steps[0]);
            batch.add_where_lacking::<S>(terms, self.weights, (lane, least_feature), change);
        }
    }

    /// Moves the weights and the intercepts against `step` times the gradient.
    #[inline(always)]
    fn update<S: Simd>(
        &mut self,
        rows: &Rows,
        (row, terms): (usize, Range<usize>),
        gradient: S,
        step: f32,
    ) {
        let (head, rule) = (rows.head(row), self.rule);
        let intercept_change = S::splat(-step * rule.intercept_share);
        *self.intercepts =
            gradient.mul_add(intercept_change, S::from_array(self.intercepts)).to_array();

        self.learn_if_unseen(head.target, terms.clone(), gradient, step * head.value_unit());
        let gradient = gradient.mul(S::from_array(&self.classes.step_factors));
        let shared = share_with_neighbours(gradient, self.classes.count, rule.neighbour_share);
        let factor = -step * head.value_unit();
        let key = mix(!self.key.wrapping_add(row as u64));
        let batch = &mut self.scratch.batch;
        // Only rows of the block's own classes add features to it.
        if self.screen_rule.is_some() && head.target.class_block() == self.classes.index {
            let lane = head.target.lane();
            let least_value = rule.least_first_change / (shared.to_array()[lane] * factor).abs();
            // A common feature in a large class is probably there by chance. If it is not, it
            // will soon come again.
            let draw = uniform_pair(key).0;
            // The draw is under 2^−halvings.
            let halvings = (126 - (draw.to_bits() >> 23)) as usize % 32;
            let admits_all = draw < self.classes.admission[lane];
            let least_feature = if admits_all { 0 } else { rule.admission_steps[halvings] };
            batch.add_features::<S>(terms.clone(), self.weights, least_feature, least_value);
        }
        let unit = self.weights.unit as f32;
        let gate = (rule.least_first_change / unit - 0.5) as i16;
        batch.add_to(terms, self.weights, shared.mul(S::splat(factor / unit)), gate, key as u32);
    }
}

/// `ln Σ exp(s)`, for scores of any size.
#[inline(always)]
pub(crate) fn log_sum_exp<S: Simd>(scores: S) -> f32 {
    let largest = scores.largest();
    largest + fast_ln(scores.add(S::splat(-largest)).exp().sum().max(1.0))
}

/// Returns a mass times `1/π`. The result is not raised above 1, so that one lucky draw cannot
/// multiply a row's `Z`.
#[inline(always)]
pub(crate) fn boosted(mass: f32, boost: f32) -> f32 {
    Vector::min(mass * boost, if mass > 1.0 { mass } else { 1.0 })
}

/// Adds to each class's gradient a share of the sums over its group of 4, of 8 and of 32. Similar
/// classes are neighbours, so a class with few rows learns from the rows of those like it.
#[inline(always)]
pub(crate) fn share_with_neighbours<S: Simd>(gradient: S, classes: usize, share: f32) -> S {
    let [fours, eights] = gradient.group_sums();
    let sums = fours.add(eights).add(S::splat(gradient.sum()));
    sums.mul_add(S::splat(share), gradient).mul(ones_before(classes))
}
