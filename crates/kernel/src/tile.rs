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
//! `τ / |g|`. Weights are integers, so each change is rounded up or down at random, without bias.

use serde::{Deserialize, Serialize};

use crate::{
    IndexedRows, LANES, Mass, Normalizer, Normalizers, ScreenRule, ScreenState, WeightTable,
    hash::uniform_pair,
    prefetch,
    screen::{Choice, Screen},
    simd::{Simd, Vector},
};

/// A row's features are looked up, and their weights prefetched, this many chosen rows before it is
/// scored. So a row does not see the features that those few rows have just added to the block, and
/// changing this number changes the bits.
const LOOKUP_AHEAD: usize = 2;

/// How many chosen rows ahead the non-zeros are prefetched, and before them the rows' heads.
const NONZEROS_AHEAD: usize = 7;
const HEADS_AHEAD: usize = 14;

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
    /// What is taken off the true class's score.
    pub margin: f32,
    /// Each class also gets these shares of the summed gradient of its group of 4, of 8 and of 32.
    pub neighbour_shares: [f32; 3],
    /// Whether any row can add features to the block. If not, only rows of its own classes can.
    pub any_row_adds_features: bool,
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
    /// The non-zeros of those rows.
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

/// The non-zeros of one row for which the block has weights: each one's slot and value.
#[derive(Default)]
struct Terms {
    /// Only the first `count` are in use.
    terms: Vec<(u32, f32)>,
    count: usize,
}

impl Terms {
    /// `slot_of` gives a feature's slot, or 0 to leave the feature out.
    #[inline(always)]
    fn look_up(&mut self, rows: &IndexedRows, row: usize, mut slot_of: impl FnMut(u32) -> u32) {
        if self.terms.len() < rows.nonzeros(row) {
            self.terms.resize(rows.nonzeros(row), (0, 0.0));
        }
        let (terms, mut count) = (&mut self.terms[..], 0);
        rows.for_each_nonzero(row, |feature, value| {
            // There is no branch on the slot, because the processor could not predict it.
            let slot = slot_of(feature);
            terms[count] = (slot, value);
            count += usize::from(slot != 0);
        });
        self.count = count;
    }

    /// `W·x`, in the units of the weights and of the row's values. Even and odd terms have a sum
    /// each, which halves the chain of dependent additions.
    #[inline(always)]
    fn dot<S: Simd>(&self, weights: &WeightTable) -> S {
        let (rows, (pairs, last)) = (weights.rows(), self.terms[..self.count].as_chunks());
        let (mut even, mut odd) = (S::splat(0.0), S::splat(0.0));
        for &[(first, x), (second, y)] in pairs {
            even = S::from_weights(&rows[first as usize]).mul_add(S::splat(x), even);
            odd = S::from_weights(&rows[second as usize]).mul_add(S::splat(y), odd);
        }
        for &(slot, x) in last {
            even = S::from_weights(&rows[slot as usize]).mul_add(S::splat(x), even);
        }
        even.add(odd)
    }

    /// `W += change · x`, rounded at random. All classes share a draw, so classes with equal
    /// changes keep equal weights, which makes the block's bytes fewer.
    #[inline(always)]
    fn add_to<S: Simd>(&self, weights: &mut WeightTable, change: S, mut draw: u32) {
        let (rows, changed) = weights.rows_and_changed_mut();
        for &(slot, x) in &self.terms[..self.count] {
            draw = draw.wrapping_add(0x9e37_79b9);
            let dither = draw as i32 as f32 * (0.999 / (1_u64 << 32) as f32);
            change.mul_add(S::splat(x), S::splat(dither)).add_rounded_to(&mut rows[slot as usize]);
            changed[slot as usize / 64] |= 1 << (slot % 64);
        }
    }
}

/// Everything that one tile reads and writes. [`crate::Kernel::run`] runs it.
pub struct Tile<'a> {
    /// The example block.
    pub rows: &'a IndexedRows,
    /// The example block's normalizers from the last epoch.
    pub normalizers: &'a Normalizers,
    /// The number of the class block.
    pub class_block: u32,
    /// How many classes the block has. The lanes after them are unused.
    pub classes: usize,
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
        let mut work = Work::default();
        self.weights.prepare(self.rule.least_unit, self.key);
        let mut chosen = std::mem::take(&mut self.scratch.chosen);
        let inverse_probabilities = self.choose_rows::<S>(&mut chosen, &mut work);

        for turn in 0..LOOKUP_AHEAD {
            self.look_up(&chosen, turn);
        }
        for (turn, choice) in chosen.iter().enumerate() {
            if let Some(later) = chosen.get(turn + HEADS_AHEAD) {
                self.rows.prefetch_head(later.row.into());
                prefetch(self.normalizers.values().as_ptr().wrapping_add(later.row.into()), 1);
            }
            if let Some(later) = chosen.get(turn + NONZEROS_AHEAD) {
                self.rows.prefetch_nonzeros(later.row.into());
            }
            self.look_up(&chosen, turn + LOOKUP_AHEAD);
            let inverse_probability = inverse_probabilities[usize::from(choice.bucket)];
            self.train_row::<S>(*choice, inverse_probability, turn % (LOOKUP_AHEAD + 1), &mut work);
        }

        if let Some(rule) = self.screen_rule {
            self.screen_state.finish_tile(rule, &work, self.rows.rows());
        }
        self.scratch.chosen = chosen;
        work
    }

    /// Fills `chosen`, and returns `1/π` for each bucket.
    #[inline(always)]
    fn choose_rows<S: Simd>(&mut self, chosen: &mut Vec<Choice>, work: &mut Work) -> [f32; LANES] {
        chosen.clear();
        let Some(rule) = self.screen_rule else {
            chosen.extend((0..self.rows.rows()).map(|row| Choice { row: row as u16, bucket: 0 }));
            return [1.0; LANES];
        };
        let (screen, state) = (&mut self.scratch.screen, &*self.screen_state);
        screen.add_hints::<S>(self.rows, self.weights, state, work);
        let rows = (self.rows.own_rows(self.class_block), self.normalizers);
        screen.choose::<S>(rows, (state, rule), self.intercepts, self.key, chosen)
    }

    #[inline(always)]
    fn look_up(&mut self, chosen: &[Choice], turn: usize) {
        let Some(choice) = chosen.get(turn) else { return };
        let (slots, weights) = (self.weights.slots(), self.weights.rows().as_ptr());
        let terms = &mut self.scratch.terms[turn % (LOOKUP_AHEAD + 1)];
        terms.look_up(self.rows, choice.row.into(), |feature| {
            let slot = slots[feature as usize];
            prefetch(weights.wrapping_add(slot as usize), 1);
            slot
        });
    }

    /// Scores one row, whose terms are in `self.scratch.terms[terms]`, and perhaps learns from it.
    #[inline(always)]
    fn train_row<S: Simd>(&mut self, choice: Choice, boost: f32, terms: usize, work: &mut Work) {
        let row = usize::from(choice.row);
        let head = *self.rows.head(row);
        let Normalizer { log_total, log_rest } = self.normalizers.values()[row];
        let (draw, dither) = uniform_pair(self.key.wrapping_add(row as u64));
        let unit = S::splat(self.weights.unit as f32 * head.value_unit);
        let dot: S = self.scratch.terms[terms].dot(self.weights);
        let scores = dot.mul_add(unit, S::from_array(self.intercepts));

        let is_own = head.position as usize / LANES == self.class_block as usize;
        let (gradient, largest, sample_below);
        if is_own {
            let (lane, mut scores) = (head.position as usize % LANES, scores.to_array());
            let true_score = std::mem::replace(&mut scores[lane], f32::MIN);
            let masses = S::from_array(&scores).add(S::splat(-log_total)).exp();
            self.mass.push(Mass::of_true_class(row, true_score));
            self.mass.push(Mass::of_wrong_classes(row, masses.sum(), dither));

            let pull = 1.0 / (1.0 + Vector::exp(true_score - self.rule.margin - log_rest));
            let mut lanes = masses.min(S::splat(1.0)).to_array();
            largest = S::from_array(&lanes).largest().max(pull);
            lanes[lane] = -pull;
            (gradient, sample_below) = (S::from_array(&lanes), self.rule.sample_own_rows_below);
        } else {
            let masses = scores.add(S::splat(-log_total)).exp();
            let mass = masses.sum();
            // One lucky draw must not multiply a row's `Z`, so the boost stops at a mass of 1.
            let boosted = Vector::min(mass * boost, 1.0).max(mass);
            self.mass.push(Mass::of_wrong_classes(row, boosted, dither));
            self.screen_state.record(choice.bucket, mass * head.weight.max(1.0));
            work.other_rows += 1;
            work.other_nonzeros += self.rows.nonzeros(row) as u64;

            gradient = masses.mul(S::splat(boost)).min(S::splat(1.0));
            (largest, sample_below) = (gradient.largest(), self.rule.sample_other_rows_below);
        }

        let size = largest * head.weight;
        if size > draw * sample_below && self.step > 0.0 {
            let boost = (sample_below / size).max(1.0);
            self.update(row, is_own, gradient, boost, terms);
            work.updates += 1;
        }
    }

    #[inline(always)]
    fn update<S: Simd>(&mut self, row: usize, is_own: bool, gradient: S, boost: f32, terms: usize) {
        let (head, terms) = (self.rows.head(row), &mut self.scratch.terms[terms]);
        let is_missing_features = terms.count < self.rows.nonzeros(row);
        if is_missing_features && (is_own || self.rule.any_row_adds_features) {
            terms.look_up(self.rows, row, |feature| self.weights.slot_or_new(feature));
        }
        let step = (self.rule.step_cap / head.squared_norm).min(self.step * head.weight);
        let step = step * boost;
        let intercept_change = S::splat(-step * self.rule.intercept_share);
        *self.intercepts =
            gradient.mul_add(intercept_change, S::from_array(self.intercepts)).to_array();

        let shared = share_with_neighbours(gradient.to_array(), self.classes, self.rule);
        let factor = -step * (head.value_unit / self.weights.unit as f32);
        let change = S::from_array(&shared).mul(S::splat(factor));
        let draw = crate::mix(!self.key.wrapping_add(row as u64)) as u32;
        terms.add_to(self.weights, change, draw);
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
    let [of_four, of_eight, of_all] = rule.neighbour_shares;
    let (mut fours, mut all) = ([0.0; LANES / 4], 0.0);
    for (sum, &[a, b, c, d]) in fours.iter_mut().zip(gradient.as_chunks().0) {
        *sum = (a + b) + (c + d);
        all += *sum;
    }
    for (group, lanes) in gradient.as_chunks_mut::<4>().0.iter_mut().enumerate() {
        let eight = fours[group] + fours[group ^ 1];
        let share = of_four * fours[group] + of_eight * eight + of_all * all;
        for lane in lanes {
            *lane += share;
        }
    }
    if classes < LANES {
        gradient[classes..].fill(0.0);
    }
    gradient
}
