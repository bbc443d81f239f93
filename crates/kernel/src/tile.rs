//! The hot loop: one example block against one class block.
//!
//! Screening chooses some rows, each with a probability `π`. For each chosen row `x` in turn, with
//! scores `s = W·x + c`, the gradient `g` has one entry for each class of the block:
//!
//! ```text
//! a wrong class    g = min(exp(s) / (Z·π), 1)              and exp(s) / (Z·π) goes into the mass
//! the true class   g = −1 / (1 + exp(s − margin) / R)
//!
//! c −= intercept_step · g         W −= step · (g + the neighbours' share of g) · x
//! ```
//!
//! If the largest `|g|` is under `τ`, the update is made with probability `|g| / τ` and is scaled by
//! `τ / |g|`. Weights are integers, so each change is rounded up or down at random. A weight of
//! zero ignores changes under [`UpdateRule::least_first_change`].

use serde::{Deserialize, Serialize};

use crate::{
    IndexedRows, LANES, Mass, Normalizers, ScreenRule, ScreenState, WeightTable,
    hash::uniform_pair,
    mix, prefetch,
    rows::{Nonzeros, Rows},
    screen::{Choice, Screen},
    set_bits,
    simd::{Simd, Vector},
    terms::Terms,
};

/// How many chosen rows ahead features are looked up in the weight table.
///
/// If one of the rows in between adds a feature to the block, the row that was already looked up is
/// scored without that feature. So changing this number changes the model's bits.
const LOOKUP_AHEAD: usize = 7;

/// How many chosen rows ahead the non-zeros are prefetched, and before them the rows' heads.
const NONZEROS_AHEAD: usize = 12;
const HEADS_AHEAD: usize = 18;

/// Weights are prefetched about this many non-zeros before they are read.
const WEIGHTS_AHEAD: usize = 128;

/// The intercept of a lane that has no class. Its `exp` is zero, so the lane has no mass.
pub const UNUSED_LANE: f32 = -1e30;

/// How rows change the weights. It is the same for all of a job's tiles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpdateRule {
    /// The intercepts' step, as a multiple of the weights' step.
    pub intercept_share: f32,
    /// A row's step is at most this over its `‖x‖²`.
    pub step_cap: f32,
    /// `τ` for rows whose true class is in another block.
    pub sample_other_rows_below: f32,
    /// `τ` for rows whose true class is in this block.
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

/// Counts of what a tile did. "Other" rows are those whose true class is in another block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Lookups in the inverted index.
    pub lists: u64,
    /// Terms added to hints.
    pub list_entries: u64,
    /// Other rows that were scored.
    pub other_rows: u64,
    /// The non-zeros of those rows, if they were screened.
    pub other_nonzeros: u64,
    /// Rows that changed the weights.
    pub updates: u64,
}

impl std::ops::AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.lists += other.lists;
        self.list_entries += other.list_entries;
        self.other_rows += other.other_rows;
        self.other_nonzeros += other.other_nonzeros;
        self.updates += other.updates;
    }
}

/// One thread's working memory for tiles. It carries nothing from one tile to the next.
pub struct Scratch {
    screen: Screen,
    chosen: Vec<Choice>,
    /// The terms of the row being scored and of the rows looked up ahead of it.
    terms: [Terms; LOOKUP_AHEAD + 1],
}

impl Scratch {
    /// About how much memory it takes, unless rows have many thousands of non-zeros.
    pub const MEMORY_BYTES: u64 = 1 << 20;
}

impl Default for Scratch {
    fn default() -> Self {
        Self { screen: Screen::new(), chosen: Vec::new(), terms: Default::default() }
    }
}

/// What a tile needs to know of a class block's classes.
#[derive(Clone, Copy, Debug)]
pub struct BlockClasses {
    /// The number of the class block.
    pub index: u32,
    /// How many classes the block has. The lanes after them are unused.
    pub count: usize,
    /// By lane, what is taken off the class's score when it is the true class.
    pub margins: [f32; LANES],
    /// By lane, the least probability with which a row of the class adds a feature to the block.
    pub admission: [f32; LANES],
}

/// Everything that one tile reads and writes. [`crate::Kernel::run`] runs it.
pub struct Tile<'a> {
    /// The example block.
    pub rows: &'a IndexedRows,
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
    /// Whether held-out rows change the weights too, as they do in the last epoch.
    pub trains_held_out_rows: bool,
    /// The seed of this tile's draws.
    pub key: u64,
    /// Working memory.
    pub scratch: &'a mut Scratch,
    /// The tile appends the mass that it finds to this.
    pub mass: &'a mut Vec<Mass>,
}

impl Tile<'_> {
    #[inline(always)]
    pub(crate) fn run<S: Simd>(mut self) -> Work {
        let rows = &self.rows.view();
        let mut work = Work::default();
        self.weights.prepare(self.rule.least_unit, self.key);
        let mut chosen = std::mem::take(&mut self.scratch.chosen);
        let inverse_probabilities = self.choose_rows::<S>(rows, &mut chosen, &mut work);

        // Each chosen row goes through several steps, some rows apart, so that its memory arrives
        // while earlier rows are being scored.
        let prefetch_head = |normalizers: &Normalizers, choice: &Choice| {
            rows.prefetch_head(choice.row.into());
            prefetch(normalizers.values().as_ptr().wrapping_add(choice.row.into()), 1);
        };
        chosen.iter().take(HEADS_AHEAD).for_each(|first| prefetch_head(self.normalizers, first));
        chosen
            .iter()
            .take(NONZEROS_AHEAD)
            .for_each(|first| rows.prefetch_nonzeros(first.row.into()));
        for turn in 0..LOOKUP_AHEAD {
            self.look_up::<S>(rows, &chosen, turn);
        }
        let weights_ahead =
            WEIGHTS_AHEAD.div_ceil(rows.mean_nonzeros().max(1)).min(LOOKUP_AHEAD - 1);
        // If every row is scored, the processor prefetches the rows by itself.
        let is_screened = self.screen_rule.is_some();
        for (turn, choice) in chosen.iter().enumerate() {
            if is_screened {
                if let Some(later) = chosen.get(turn + HEADS_AHEAD) {
                    prefetch_head(self.normalizers, later);
                }
                if let Some(later) = chosen.get(turn + NONZEROS_AHEAD) {
                    rows.prefetch_nonzeros(later.row.into());
                }
            }
            self.look_up::<S>(rows, &chosen, turn + LOOKUP_AHEAD);
            let inverse_probability = inverse_probabilities[usize::from(choice.bucket)];
            self.train_row::<S>(
                rows,
                *choice,
                inverse_probability,
                (turn, weights_ahead),
                &mut work,
            );
        }

        if let Some(rule) = self.screen_rule {
            self.screen_state.finish_tile(rule, &work, rows.len());
        }
        self.scratch.chosen = chosen;
        work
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
        let rows = (rows.own_rows(self.classes.index), self.normalizers);
        screen.choose::<S>(rows, (state, rule), self.intercepts, self.key, chosen)
    }

    #[inline(always)]
    fn look_up<S: Simd>(&mut self, rows: &Rows, chosen: &[Choice], turn: usize) {
        let Some(choice) = chosen.get(turn) else { return };
        let terms = &mut self.scratch.terms[turn % (LOOKUP_AHEAD + 1)];
        let nonzeros = rows.nonzeros(choice.row.into());
        match self.weights.is_full() {
            true => terms.copy(nonzeros),
            false => S::look_up(nonzeros, self.weights.slots(), terms),
        }
    }

    /// Scores one row, and perhaps learns from it. `boost` is `1/π`.
    #[inline(always)]
    fn train_row<S: Simd>(
        &mut self,
        rows: &Rows,
        choice: Choice,
        boost: f32,
        (turn, weights_ahead): (usize, usize),
        work: &mut Work,
    ) {
        let row = usize::from(choice.row);
        let (head, normalizer) = (*rows.head(row), self.normalizers.values()[row]);
        let (target, log_total) = (head.target, normalizer.log_total());
        let (draw, dither) = uniform_pair(self.key.wrapping_add(row as u64));
        let terms = |turn: usize| &self.scratch.terms[turn % (LOOKUP_AHEAD + 1)];
        let dot: S = terms(turn).dot(self.weights, terms(turn + weights_ahead));
        let unit = S::splat(self.weights.unit as f32 * head.value_unit);
        let mut scores = dot.mul_add(unit, S::from_array(self.intercepts));

        let is_own = target.class_block() == self.classes.index;
        let (mut true_score, mut boost) = (log_total, boost);
        if is_own {
            let mut lanes = scores.to_array();
            true_score = std::mem::replace(&mut lanes[target.lane()], UNUSED_LANE);
            (scores, boost) = (S::from_array(&lanes), 1.0);
        }
        let scores = scores.add(S::splat(-log_total));
        let masses = scores.exp();
        let mass = masses.sum();
        // One lucky draw must not multiply a row's `Z`, so the boost stops at a mass of 1.
        let boosted_mass = Vector::min(mass * boost, 1.0).max(mass);
        self.mass.push(Mass::of_wrong_classes(row, boosted_mass, dither));
        if !is_own {
            work.other_rows += 1;
            if self.screen_rule.is_some() {
                self.screen_state.record(choice.bucket, mass * target.weight.max(1.0));
                work.other_nonzeros += rows.nonzeros(row).len() as u64;
            }
        }
        if target.is_held_out() {
            let weighted = masses.mul(scores).sum() * (boosted_mass / mass.max(1e-30));
            self.mass.push(Mass::of_held_out(row, true_score - log_total, weighted, dither));
            if !self.trains_held_out_rows {
                return;
            }
        } else if is_own {
            self.mass.push(Mass::of_true_class(row, true_score));
        }

        // Most rows end here: no gradient is larger than their sum, and even that loses the draw.
        if !is_own && mass * boost * target.weight <= draw * self.rule.sample_other_rows_below {
            return;
        }
        let mut gradient = masses.mul(S::splat(boost)).min(S::splat(1.0));
        let (mut largest, mut sample_below) =
            (gradient.largest(), self.rule.sample_other_rows_below);
        if is_own {
            let margin =
                if target.is_held_out() { 0.0 } else { self.classes.margins[target.lane()] };
            let pull = 1.0 / (1.0 + Vector::exp(true_score - margin - normalizer.log_rest(target)));
            let mut lanes = gradient.to_array();
            lanes[target.lane()] = -pull;
            gradient = S::from_array(&lanes);
            (largest, sample_below) = (largest.max(pull), self.rule.sample_own_rows_below);
        }
        let size = largest * target.weight;
        if size > draw * sample_below && self.step > 0.0 {
            self.update(rows, row, gradient, (sample_below / size).max(1.0), turn);
            work.updates += 1;
        }
    }

    /// Moves the weights and the intercepts against `boost` times the gradient.
    #[inline(always)]
    fn update<S: Simd>(&mut self, rows: &Rows, row: usize, gradient: S, boost: f32, turn: usize) {
        let (head, rule) = (rows.head(row), self.rule);
        let step = (rule.step_cap / head.squared_norm).min(self.step * head.target.weight) * boost;
        let intercept_change = S::splat(-step * rule.intercept_share);
        *self.intercepts =
            gradient.mul_add(intercept_change, S::from_array(self.intercepts)).to_array();

        let shared = share_with_neighbours(gradient.to_array(), self.classes.count, rule);
        let factor = -step * head.value_unit;
        let (nonzeros, key) = (rows.nonzeros(row), mix(!self.key.wrapping_add(row as u64)));
        let terms = &mut self.scratch.terms[turn % (LOOKUP_AHEAD + 1)];
        // Only rows of the block's own classes add features to it.
        if terms.len() < nonzeros.len() && head.target.class_block() == self.classes.index {
            let lane = head.target.lane();
            let least_value = rule.least_first_change / (shared[lane] * factor).abs();
            let least_probability = self.classes.admission[lane];
            add_features(self.weights, nonzeros, |feature, value| {
                // A common feature in a large class is probably there by chance. If it is not, it
                // will soon come again.
                let draw = uniform_pair(key ^ u64::from(feature)).0;
                // The draw is under 2^−halvings.
                let halvings = (126 - (draw.to_bits() >> 23)) as usize % 32;
                let is_drawn =
                    (draw < least_probability) | (feature >= rule.admission_steps[halvings]);
                (value.abs() >= least_value) & is_drawn
            });
            S::look_up(nonzeros, self.weights.slots(), terms);
        }
        let unit = self.weights.unit as f32;
        let gate = (rule.least_first_change / unit - 0.5) as i16;
        terms.add_to(
            self.weights,
            S::from_array(&shared).mul(S::splat(factor / unit)),
            gate,
            key as u32,
        );
    }
}

/// Gives a row of zeros to each feature that has none and that `admits` accepts, with its value.
#[inline(always)]
fn add_features(weights: &mut WeightTable, nonzeros: Nonzeros, admits: impl Fn(u32, f32) -> bool) {
    for start in (0..nonzeros.len()).step_by(64) {
        let slots = weights.slots();
        // The processor could not predict a branch for each feature, so they are marked first.
        let mut wanted = 0_u64;
        for i in start..nonzeros.len().min(start + 64) {
            wanted |= u64::from(slots.find(nonzeros.get(i).0) == 0) << (i - start);
        }
        for i in set_bits(wanted) {
            let (feature, value) = nonzeros.get(start + i);
            wanted ^= u64::from(!admits(feature, value.into())) << i;
        }
        for i in set_bits(wanted) {
            weights.slot_or_new(nonzeros.get(start + i).0);
        }
    }
}

/// Adds to each class's gradient a share of the sums over its group of 4, of 8 and of 32. Similar
/// classes are neighbours, so a class with few rows learns from the rows of those like it.
#[inline(always)]
fn share_with_neighbours(
    mut gradient: [f32; LANES],
    classes: usize,
    rule: &UpdateRule,
) -> [f32; LANES] {
    let (mut fours, mut all) = ([0.0; LANES / 4], 0.0);
    for (sum, &[a, b, c, d]) in fours.iter_mut().zip(gradient.as_chunks().0) {
        *sum = (a + b) + (c + d);
        all += *sum;
    }
    for (group, lanes) in gradient.as_chunks_mut::<4>().0.iter_mut().enumerate() {
        let eight = fours[group] + fours[group ^ 1];
        let share = rule.neighbour_share * (fours[group] + eight + all);
        for lane in lanes {
            *lane += share;
        }
    }
    if classes < LANES {
        gradient[classes..].fill(0.0);
    }
    gradient
}
