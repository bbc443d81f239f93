//! Every number that controls how a job learns from its vector columns.
//!
//! Tiles see whitened vectors whose typical length is 1. `journal/vector-learner.md` has the
//! measurements behind the defaults.

use rotamax_base::Result;
use rotamax_kernel::{ClassFactors, LANES, VectorRule, Whitener, exp, ln};
use serde::{Deserialize, Serialize};

use crate::{
    Calibration, ClassOrder, Config, DataStats, Layout, ParentBlock, VectorBasis,
    blend::{self, BlendFit, Part},
    hold_out::HoldOut,
    matrix,
    order::VectorSummary,
    recipe::{Recipe, RowWeights, copies_in_a_part},
    varint,
};

/// The default `C`, and the share of a user's own that applies to vectors.
const DEFAULT_C: f64 = 30.0;
const SHARE_OF_GIVEN_C: f64 = 0.5;

/// The first step times the number of epochs is the first of these for very large classes. At 32 rows
/// a class it is larger by the second, which falls with this power of the rows.
const LEAST_TOTAL_STEP: f64 = 10.0;
const FURTHER_TOTAL_STEP: f64 = 7.0;
const STEP_EXPONENT: f64 = 0.8;
const LARGEST_STEP: f64 = 8.0;

/// See [`class_factors`].
const ROWS_IN_FULL: f32 = 64.0;
const MOST_MEAN_CLASSES: f32 = 8.0;

/// The margin of a class of 32 rows among many classes. It falls with this power of its rows.
const MARGIN: f64 = 3.0;
const MARGIN_EXPONENT: f64 = 0.25;

/// See the fields of [`VectorRule`].
const INTERCEPT_SHARE: f64 = 0.1;
const SAMPLE_BELOW: f64 = 0.03;
const NEIGHBOUR_SHARE: f64 = 0.1;
const MOST_MOVEMENT: f64 = 12.0;

/// In each epoch a row is scored by some class blocks that are near its class, and by as many that are
/// drawn. Over the job that makes this many of each kind, within these limits for one epoch.
const SCORED_IN_A_JOB: f64 = 200.0;
const FEWEST_SCORED: f64 = 16.0;
const MOST_SCORED: f64 = 32.0;

/// Large classes average the noise of the draws out. So from this many rows a class, those numbers fall with
/// the root of the rows, down to the second of these.
const LARGE_CLASS_ROWS: f64 = 128.0;
const SCORED_FOR_LARGE_CLASSES: f64 = 8.0;

/// This share of the draws goes by the class blocks' priors, because large classes have more mass in
/// every row. The rest is even.
const SHARE_BY_PRIOR: f64 = 0.5;

/// The weight with which a useful vector column starts in a blend, as a multiple of what it gets alone.
/// The second is for one that says much more than the other columns. The third is for such a column that
/// is new in a warm start, whose rows may not show how little the parent's parts are worth.
const USUAL_WEIGHTS: [f32; 3] = [0.9, 1.5, 5.0];

/// What a warm start's new column is taken to get alone, since it has no held-out rows.
const WEIGHT_OF_A_NEW_COLUMN: f32 = 0.85;

/// A parent's part may have had little weight only because of another part, which is gone. It then gets this.
const LEAST_WEIGHT_ALONE: f32 = 0.6;

/// The blend is measured on held-out rows if there are this many, and otherwise in the first epoch.
const FEWEST_HELD_OUT_ROWS: f64 = 24.0;

/// The settings of one vector column's tiles, which follow from a job's options and data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct VectorRecipe {
    /// The basis of the numbered features, if they are [trained as vectors](crate::matrix).
    pub matrix: Option<VectorBasis>,
    pub whitener: Whitener,
    /// The rule of the first tile, but with the logarithm of its decay.
    first_rule: VectorRule,
    /// The factor on the column's scores in the model, until or unless one is fitted.
    pub first_weight: f32,
    /// Whether a warm start takes its parent's weights for the column.
    pub inherits: bool,
    /// For each class, the amount that training subtracts from its score when it is the true class.
    pub margins: Vec<f32>,
    /// For each class block, how it screens the rows.
    screens: Vec<BlockScreen>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct BlockScreen {
    window_share: f32,
    /// The positions of the near classes, as varints of the steps from each to the next.
    near_classes: Vec<u8>,
}

impl VectorRecipe {
    /// Works out each vector column's recipe. For each class, `positions` has its place in the
    /// class blocks, and `priors` its share of the weight of all rows.
    pub fn of_columns(
        (config, stats, layout): (&Config, &DataStats, &Layout),
        order: &ClassOrder,
        (positions, priors, weights): (&[u32], &[f32], RowWeights),
    ) -> Result<Vec<Self>> {
        let matrix = matrix::basis(stats).filter(|_| matrix::is_allowed(config));
        // A matrix that release 0.4.0 has stored has no summary.
        let summaries = match (order.vectors(stats), layout.vector_features()) {
            (Ok(summaries), _) if matrix.is_some() => summaries,
            (_, 0) => return Ok(Vec::new()),
            (summaries, _) => summaries?,
        };
        let (shape, epochs) = (stats.shape, f64::from(config.epochs_for(stats.shape)));
        let copies = f64::from(stats.copies.fewest_repeats.max(1));
        let norm = if stats.typical_norm > 0.0 { stats.typical_norm } else { 1.0 };
        let scored = (SCORED_IN_A_JOB / epochs).clamp(FEWEST_SCORED, MOST_SCORED);
        let competition = (ln(shape.classes.into()) / ln(300.0)).min(1.0);
        let of_column = |(column, summary): (usize, &VectorSummary)| {
            // Only the rows that have the vector count, and their copies count once.
            let worth = stats.share_with_vector(column) / copies;
            let rows_per_class = shape.rows as f64 * worth / f64::from(shape.classes);
            let unit = weights.unit_for(stats, rows_per_class, summary.whitener.length() as u32);
            let unit = unit.max(weights.unit);
            let unit_of_c = SHARE_OF_GIVEN_C * norm * unit;
            let c = config.c.map_or(DEFAULT_C, |c| (c * unit_of_c).clamp(1e-30, 1e30));
            let further = FURTHER_TOTAL_STEP * exp(-STEP_EXPONENT * ln(rows_per_class / 32.0));
            let usual_step = ((LEAST_TOTAL_STEP + further) / epochs).min(LARGEST_STEP)
                / copies_in_a_part(stats, layout);
            // No lap may shrink the weights by more than e to the 8th.
            let step = config.step.unwrap_or(usual_step).min(8.0 * c);
            let share_at_hand = layout.shape.rows as f64 / shape.rows as f64;
            let decay = -step / c / f64::from(shape.example_blocks) * share_at_hand;
            // The rows' weights are in the job's unit, and not in the column's.
            let step = step * (weights.unit / unit);
            let scored = (scored * (LARGE_CLASS_ROWS / rows_per_class).sqrt())
                .clamp(SCORED_FOR_LARGE_CLASSES, scored) as usize;
            let margin = |rows: u64| {
                let by_size = exp(-MARGIN_EXPONENT * ln((rows as f64 * worth + 8.0) / 40.0));
                (MARGIN * competition * by_size) as f32
            };
            Self {
                matrix: matrix.clone(),
                first_weight: 1.0,
                inherits: false,
                whitener: summary.whitener.clone(),
                first_rule: VectorRule {
                    step: step as f32,
                    step_cap: (2.0 * step) as f32,
                    decay: decay as f32,
                    intercept_share: INTERCEPT_SHARE as f32,
                    sample_below: SAMPLE_BELOW as f32,
                    neighbour_share: NEIGHBOUR_SHARE as f32,
                    most_movement: MOST_MOVEMENT as f32,
                },
                margins: stats.classes.iter().map(|class| margin(class.rows)).collect(),
                screens: screens(
                    (layout.class_blocks() as usize, scored),
                    summary,
                    positions,
                    priors,
                ),
            }
        };
        Ok(summaries.iter().enumerate().map(of_column).collect())
    }

    /// The rule of a tile whose step is this share of the first.
    pub fn rule(&self, share: f64) -> VectorRule {
        VectorRule {
            step: self.first_rule.step * share as f32,
            decay: exp(f64::from(self.first_rule.decay) * share) as f32,
            ..self.first_rule
        }
    }

    /// Returns the share of the rows that are in a class block's windows, and overwrites `positions`
    /// with those of its near classes.
    pub fn screen(&self, class_block: u32, positions: &mut Vec<u32>) -> f32 {
        let screen = &self.screens[class_block as usize];
        let (mut bytes, mut position) = (&screen.near_classes[..], 0);
        positions.clear();
        while let Some(step) = varint::take(&mut bytes) {
            position += step as u32;
            positions.push(position);
        }
        screen.window_share
    }

    /// The approximate memory that the recipe takes.
    pub fn memory_bytes(&self) -> usize {
        let screens = self.screens.iter().map(|it| size_of_val(it) + it.near_classes.capacity());
        let whitener = Whitener::memory_bytes(self.whitener.length() as u32) as usize;
        whitener + 8 * self.whitener.length() + size_of_val(&*self.margins) + screens.sum::<usize>()
    }
}

/// Sets the weights with which the vector `columns` start, which may change the temperature of the
/// sparse `recipe`. Returns how the calibration and the blend are fitted, if the job fits
/// either. For a warm start, `parent` is any block of the parent model. `rows_to_spare` are
/// those that may be held out.
pub(crate) fn plan_blend(
    columns: &mut [VectorRecipe],
    (layout, summaries): (&Layout, &[VectorSummary]),
    parent: Option<&ParentBlock>,
    (recipe, rows_to_spare): (&mut Recipe, f32),
) -> Option<BlendFit> {
    let has_sparse = columns.is_empty() || layout.blends_sparse_part();
    let alone = 1.0 / recipe.calibration.temperature;
    let inherited = parent.map_or(&[][..], |parent| &parent.vector_weights);
    let largest = inherited.iter().flatten().fold(alone, |most, it| it.max(most));
    let largest = match parent.is_some_and(|it| it.has_other_parts) && !layout.exact {
        true => largest.max(LEAST_WEIGHT_ALONE),
        false => largest,
    };
    if columns.is_empty() && largest > alone && inherited.is_empty() {
        recipe.calibration.temperature = 1.0 / largest;
    }
    let may_know_the_rows = parent.is_some_and(|it| !it.had_few_rows);
    let usual = |weight: f32| Calibration { temperature: 1.0 / weight, ..recipe.calibration };
    let sparse = Part { first_weight: alone, usual: usual(largest), trust: 1.0, may_know_the_rows };
    let mut parts = Vec::from_iter(has_sparse.then_some(sparse));
    for (number, (column, summary)) in columns.iter_mut().zip(summaries).enumerate() {
        // A parent that had only sparse tiles has one temperature for all its weights.
        let of_matrix = parent.and(column.matrix.as_ref()).map(|_| alone);
        let weight = inherited.get(number).copied().flatten().or(of_matrix);
        // A column that the parent left out, or that has become useless, starts afresh.
        let trust = (summary.signal * summary.signal).max(0.01);
        let is_kept = !layout.blends() || parent.is_some_and(|it| it.keeps_blend);
        let weight = weight.filter(|it| is_kept || !blend::is_left_out(it * trust, largest));
        let is_new = parent.is_some() && weight.is_none();
        let by_itself = if is_new { WEIGHT_OF_A_NEW_COLUMN } else { largest };
        let usual_weight = match parent.filter(|_| is_new) {
            // The parent measured that this very column adds nothing, so only the fit may raise it.
            Some(parent)
                if !parent.has_other_parts && matches!(inherited.get(number), Some(Some(_))) =>
            {
                0.01
            }
            // The parent's other parts already have the weights that suit such a column.
            Some(parent) if !parent.has_other_parts => 1.0,
            _ => USUAL_WEIGHTS[usize::from(summary.say_most) << u8::from(is_new)],
        };
        let in_a_blend = trust * usual_weight;
        let first_weight =
            weight.unwrap_or(by_itself * if layout.blends() { in_a_blend } else { 1.0 });
        (column.first_weight, column.inherits) = (first_weight, weight.is_some());
        parts.push(Part {
            first_weight,
            usual: usual(by_itself),
            trust,
            may_know_the_rows: may_know_the_rows && column.inherits,
        });
    }
    if !has_sparse && layout.vector_features() > 0 {
        let weights = Vec::from_iter(parts.iter().map(|part| part.first_weight));
        recipe.calibration.temperature = 1.0 / blend::with_weights(&weights, false).sparse;
    }
    let is_settled =
        parent.is_some_and(|it| !it.has_other_parts) && parts.iter().all(|it| it.may_know_the_rows);
    if !is_settled && parts.iter().any(|it| it.may_know_the_rows) {
        // Held-out rows would flatter the inherited parts against the new ones.
        recipe.hold_out = HoldOut::NONE;
    }
    let on_held_out_rows = recipe.hold_out.share * f64::from(rows_to_spare) >= FEWEST_HELD_OUT_ROWS;
    let epoch =
        if on_held_out_rows { recipe.hold_out.epochs } else { 1 + u32::from(parent.is_some()) };
    (on_held_out_rows || (layout.blends() && !is_settled)).then_some(BlendFit {
        epoch,
        on_held_out_rows,
        parts,
    })
}

/// The factors of a block whose classes have these numbers of `rows`, and whose lap has these `parts`. The job's
/// classes have `mean_rows` on average.
///
/// Beyond [`ROWS_IN_FULL`] rows they keep two sums from growing: the variance of a class's steps, and what
/// it passes on to its neighbours. Screening pushes a stray class back only weakly, so either would carry
/// classes off. Without screening the steps stay whole, which nearly separable classes need. A class that is far
/// larger than the mean is drawn more often, so its step falls no further than that of [`MOST_MEAN_CLASSES`].
/// `journal/vector-runaways.md` has the measurements.
pub(crate) fn class_factors(
    rows: impl Iterator<Item = f32>,
    (parts, mean_rows): (u32, f32),
    is_screened: bool,
) -> ClassFactors {
    let mut factors = ClassFactors::default();
    for (lane, rows) in rows.enumerate() {
        let least = ROWS_IN_FULL / (MOST_MEAN_CLASSES * mean_rows);
        let bounded = (ROWS_IN_FULL * parts as f32 / rows).max(least).min(1.0).sqrt();
        factors.steps.0[lane] = if is_screened { bounded } else { 1.0 };
        factors.passed_on.0[lane] = (ROWS_IN_FULL / rows).min(1.0);
    }
    factors
}

/// Chooses each class block's near classes and the size of its window. Each class is `near` to that
/// many blocks.
fn screens(
    (class_blocks, near): (usize, usize),
    summary: &VectorSummary,
    positions: &[u32],
    priors: &[f32],
) -> Vec<BlockScreen> {
    let mut screens = vec![BlockScreen { window_share: 1.0, ..Default::default() }; class_blocks];
    if !summary.has_neighbours() || class_blocks <= 2 * near {
        return screens;
    }
    let mut classes = Vec::from_iter(positions.iter().copied().zip(0_u32..));
    classes.sort_unstable();
    let (mut last_listed, mut shares) = (vec![None; class_blocks], vec![0.0; class_blocks]);
    let mut blocks = Vec::new();
    for classes in classes.chunks(LANES) {
        // These reads miss the cache. In a loop of their own they overlap.
        blocks.clear();
        for &(position, class) in classes {
            shares[position as usize / LANES] += priors[class as usize];
            let others = summary.neighbours_of(class as usize)[..near].iter();
            let places = others.map(|&other| positions[other as usize]).chain([position]);
            blocks.extend(places.map(|place| (place as usize / LANES, position)));
        }
        for &(block, position) in &blocks {
            let last = last_listed[block].replace(position);
            if last != Some(position) {
                varint::write(
                    &mut screens[block].near_classes,
                    (position - last.unwrap_or(0)).into(),
                );
            }
        }
    }
    // Large classes have more mass in every row.
    let by = SHARE_BY_PRIOR as f32;
    for (screen, share) in screens.iter_mut().zip(shares) {
        screen.window_share =
            (near as f32 * (by * share + (1.0 - by) / class_blocks as f32)).min(1.0);
        screen.near_classes.shrink_to_fit();
    }
    screens
}
