//! A job's schedule, which fixes everything about its training, and the pure functions that start
//! and end its epochs and laps.

mod examples;
mod finish;
mod held_out;
mod normalizers;
mod solved;
mod steps;
mod stored;
mod text_gaps;
mod text_presence;
mod training_rows;

use std::{borrow::Cow, ops::Range};

use foldhash::HashMap;
use rotamax_base::{Error, Result};
use rotamax_kernel::{Blend, BlockClasses, LANES, ScreenState, UNUSED_LANE, ln};
use serde::{Deserialize, Serialize};

pub use self::normalizers::LossSum;
pub(crate) use self::solved::Fit;
pub(crate) use self::training_rows::TrainingRows;
use self::{text_gaps::TextGaps, text_presence::TextPresence};
use crate::{
    ClassBlock, ClassOrder, ClassWeight, Config, CopyKind, DataStats, GapRule, InheritedColumns,
    Layout, Limit, Novelty, ParentBlock, RECIPE, Recurrence, Row, Whitening,
    blend::BlendFit,
    block_members::{BlockMembers, group_classes},
    brevity::Brevity,
    changes,
    class_block::{FINISHED, Header, StoredVectors},
    columns::LEAST_TYPICAL_VALUE,
    label_shift,
    layout::{BlockContents, block_width},
    matrix,
    recipe::{ClassRule, Recipe, RowWeights, Steps, WarmSteps, class_totals},
    shape::label_key,
    vector_facts::VectorFacts,
    vector_recipe::{self, VectorRecipe},
};

/// The prior probability of a class whose rows all have a weight of zero.
const MIN_PRIOR: f64 = 1e-12;

/// [`balancing`] counts each class as having this many more rows, because little is known of a tiny one.
const BALANCING_EXTRA_ROWS: f64 = 8.0;

/// One job's class blocks and settings. Epochs count from 1, and epoch 0 is the initial state.
///
/// Every default is settled here, so a stored schedule keeps its meaning if the defaults change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    layout: Layout,
    pub(crate) recipe: Recipe,
    pub(crate) seed: u64,
    epochs: u32,
    /// The number of first epochs that change no weights. It is 1 for a warm start, whose
    /// normalizers must be measured before anything is learnt, and otherwise 0.
    measuring_epochs: u32,
    /// The `λ` of the objective, which is the mean loss plus `λ·‖W‖²/2`.
    penalty: f64,
    /// The classes of each class block.
    pub(crate) block_members: Vec<BlockMembers>,
    /// For each class, its class block times [`LANES`], plus its lane.
    positions: Vec<u32>,
    /// For each class, the factor on its rows' own weights. A product of 1 is learnt as one
    /// copy of a row.
    pub(crate) class_weights: Vec<f32>,
    /// For each class, its share of the total weight.
    priors: Vec<f32>,
    /// For each class, the settings that follow from its size.
    class_rules: Vec<ClassRule>,
    /// The job's limits, in the units of the example blocks. See [`stored`] for this field and
    /// the later ones.
    #[serde(skip)]
    limits: Vec<Limit>,
    /// Whether a weight of a split lap gets the same share of the parts' penalties as of their
    /// changes. Otherwise it gets their sum, which the default `C` was tuned with.
    #[serde(skip)]
    pub(crate) averages_penalty: bool,
    /// How many numbers each vector column has.
    #[serde(skip)]
    pub(crate) vector_lengths: Vec<u32>,
    /// How each vector column is trained, unless the sparse tiles do that.
    #[serde(skip)]
    pub(crate) vectors: Vec<VectorRecipe>,
    #[serde(skip)]
    pub(crate) blend_fit: Option<BlendFit>,
    /// The steps of a warm start's inherited classes.
    #[serde(skip)]
    pub(crate) warm_steps: WarmSteps,
    /// Only recipe 8 used this. It is kept so that such a schedule can be written again as it was.
    #[serde(skip)]
    repeats: u8,
    /// See [`DataStats::mean_copies`].
    #[serde(skip)]
    mean_copies: Option<f32>,
    #[serde(skip)]
    recurrence: Recurrence,
    /// Whether the user has said that equal rows are [`CopyKind::Artefacts`].
    #[serde(skip)]
    has_artefacts: bool,
    /// See [`DataStats::number_features`].
    #[serde(skip)]
    number_features: Vec<Range<u32>>,
    /// See [`label_shift`].
    #[serde(skip)]
    label_shifts: Vec<f32>,
    /// How many copies a row is learnt as, on average, because of its weight.
    #[serde(skip)]
    mean_weight: f64,
    /// Only recipe 10 used this. It is kept so that such a schedule can be written again as it was.
    #[serde(skip)]
    first_log_lift: f64,
    /// See [`Config::weight_power`].
    #[serde(skip)]
    pub(crate) weight_power: f64,
    /// The job's model, if the solver has found it already.
    #[serde(skip)]
    solution: Option<solved::Solution>,
    /// One for each vector column that is trained apart.
    #[serde(skip)]
    pub(crate) vector_facts: Vec<VectorFacts>,
    /// The parent's rules for rows with gaps, which a warm start has until it fits its own.
    #[serde(skip)]
    pub(crate) first_gaps: Vec<GapRule>,
    /// See [`crate::Tried::doubts`].
    #[serde(skip)]
    pub(crate) doubts: Vec<f32>,
    /// The rules that stand for them in every finished block.
    #[serde(skip)]
    rules_of_doubts: Vec<GapRule>,
    /// The gaps that the laps measure, if they do.
    #[serde(skip)]
    text_gaps: Option<TextGaps>,
    /// The [`crate::Row::group`] of the [`Config::calibration_group`], and its share of the rows.
    #[serde(skip)]
    calibration_group: Option<(u32, f64)>,
    /// Each class's [`balancing`] shift, if the job has any.
    #[serde(skip)]
    pub(crate) balancing: Vec<f32>,
    /// How the sparse tiles see the dense columns, in the job's units.
    #[serde(skip)]
    pub(crate) whitening: Whitening,
    #[serde(skip)]
    text_presence: Option<TextPresence>,
    /// The share of the rows that the sparse tiles can learn from.
    #[serde(skip)]
    sparse_share: f64,
    /// It is under [`RECIPE`] if an earlier release made the schedule, which then only describes a
    /// finished model. It is stored first.
    #[serde(skip)]
    recipe_number: u32,
}

impl Schedule {
    /// Makes the schedule of a job to which all its rows are new.
    pub fn new(
        config: &Config,
        stats: &DataStats,
        order: &ClassOrder,
        parent: &[ParentBlock],
    ) -> Result<Self> {
        Self::with_novelty(config, stats, order, parent, &Novelty::ALL)
    }

    /// Makes the schedule of any job. `parent` describes the class blocks of the model that a warm
    /// start begins from, and is empty for a cold start.
    pub fn with_novelty(
        config: &Config,
        stats: &DataStats,
        order: &ClassOrder,
        parent: &[ParentBlock],
        novelty: &Novelty,
    ) -> Result<Self> {
        Self::check(config, stats)?;
        if Self::reason_to_drop((config, stats, order), parent, novelty).is_some() {
            let cold = Self::new(&Config { parent: None, ..config.clone() }, stats, order, &[])?;
            return Ok(cold.after_an_idle_epoch());
        }
        let (vector_facts, of_parent) = (vector_facts(config, stats, order), parent.first());
        let weight_power = config.weight_power.or(novelty.weight_power);
        let config = config.with_share_of_epochs(stats.shape, novelty.effort());
        let config = &Config { weight_power, ..config };
        let shape = stats.shape_for_training();
        let block_members =
            group_classes(order, parent, shape.classes, block_width(config, shape))?;
        let contents = |members: &BlockMembers| BlockContents {
            rows: members.classes.iter().map(|&class| stats.classes[class as usize].rows).sum(),
            nonzeros: members.classes.iter().map(|&class| order.nonzeros_of(class)).sum(),
            inherited_bytes: members.parent.map_or(0, |block| parent[block as usize].bytes),
        };
        let mut contents = Vec::from_iter(block_members.iter().map(contents));
        contents
            .iter_mut()
            .filter(|_| config.adds_rows())
            .for_each(BlockContents::add_room_to_grow);
        let layout = Layout::new(config, shape, stats.scaled_columns(), &contents);
        let doubts = if config.adds_rows() { &novelty.doubts } else { &stats.tried.doubts };
        let mut rules_of_doubts = GapRule::of_doubts(stats, doubts);
        let (texts, inherited) = (&stats.text_columns, of_parent.map(|it| &it.factors_of_texts));
        if let Some((first, factors)) = stats.blank_rows.feature.zip(inherited)
            && factors.len() == 1 + texts.claims.len()
            && rules_of_doubts.is_empty()
            && !config.exact
        {
            rules_of_doubts = GapRule::of_texts(first, factors.iter().copied());
        }
        // The settings must suit all that the model has learnt, and not only the rows at hand.
        let (own_stats, stats) = (stats, &*stats.with_earlier_rows());
        let mut positions = vec![0; shape.classes as usize];
        for (block, members) in block_members.iter().enumerate() {
            for (lane, &class) in members.classes.iter().enumerate() {
                positions[class as usize] = (block * LANES + lane) as u32;
            }
        }

        let (factors, totals) = class_weights(config, stats)?;
        let total: f64 = totals.iter().sum();
        let weights = RowWeights::new(config, stats, (&factors, &totals));
        let priors = Vec::from_iter(totals.iter().map(|it| (it / total).max(MIN_PRIOR) as f32));
        let mut vectors = VectorRecipe::of_columns(
            (config, stats, &layout),
            order,
            (&positions, &priors, weights),
        )?;
        let summaries = order.vectors(stats).unwrap_or_default();
        let sparse = sparse_stats(own_stats, &layout);
        let stats = &*sparse.with_earlier_rows();
        let steps = Steps::new(config, stats, &layout, of_parent.map(|_| novelty));
        let mut recipe = Recipe::new(config, stats, &layout, (weights, steps), of_parent);
        let class_rules = Vec::from_iter(
            stats.classes.iter().map(|class| ClassRule::new(config, stats, class.rows)),
        );
        let rows_to_spare =
            class_rules.iter().filter(|it| it.may_hold_out).map(ClassRule::rows).sum();
        let blend_fit = vector_recipe::plan_blend(
            &mut vectors,
            (&layout, &summaries),
            of_parent,
            (&mut recipe, rows_to_spare),
        );
        let can_measure_gaps = blend_fit.as_ref().is_some_and(|fit| {
            fit.on_held_out_rows && !fit.parts.iter().any(|it| it.may_know_the_rows)
        });
        let measures_gaps = can_measure_gaps && !config.exact && !stats.tried.has_trial_of_gaps;
        let text_gaps = measures_gaps.then(|| TextGaps::new(texts, &layout)).flatten();
        let penalty = 1.0 / (recipe.c * total);
        if !penalty.is_finite() {
            return Err(Error::bad_input(format!(
                "C is {:e} and the rows' weights add up to {total:e}, so the penalty is infinite; \
                 raise C or the weights",
                recipe.c
            )));
        }
        let limits = stats.limits.iter().filter(|_| config.has_limits());
        let whitens = matrix::is_allowed(config) && vectors.iter().all(|it| it.matrix.is_none());
        Ok(Self {
            text_presence: TextPresence::new(config, stats),
            sparse_share: stats.share_not_blank(),
            whitening: if whitens {
                stats.whitening.in_units(&recipe.units)
            } else {
                Whitening::default()
            },
            limits: limits.map(|limit| limit.rescaled(&stats.columns)).collect(),
            recipe_number: RECIPE,
            repeats: 0,
            vector_facts,
            first_gaps: of_parent.map(|it| it.gaps.clone()).unwrap_or_default(),
            doubts: doubts.clone(),
            rules_of_doubts,
            text_gaps,
            calibration_group: (config.calibration_group.as_ref())
                .map(|name| Row::group_named(name.as_bytes()))
                .zip(stats.tried.share_of_group),
            label_shifts: label_shift::of_classes(own_stats),
            mean_copies: stats.mean_copies(),
            has_artefacts: stats.copy_kind == Some(CopyKind::Artefacts),
            recurrence: stats.copies.recurrence,
            number_features: stats.number_features.clone(),
            mean_weight: weights.mean / weights.unit,
            first_log_lift: 0.0,
            solution: None,
            weight_power: config.weight_power.unwrap_or(1.0),
            balancing: balancing(config, stats),
            warm_steps: steps.of_inherited_classes(novelty),
            averages_penalty: config.c.is_some()
                && (0..layout.class_blocks()).any(|block| layout.block(block).parts > 1),
            layout,
            seed: config.seed,
            epochs: config.last_epoch(),
            measuring_epochs: u32::from(config.parent.is_some()),
            penalty,
            recipe,
            block_members,
            positions,
            class_weights: factors
                .iter()
                .map(|&it| (weights.copies(it) as f32).min(f32::MAX))
                .collect(),
            priors,
            vector_lengths: stats.vectors.iter().map(|basis| basis.width() as u32).collect(),
            vectors,
            blend_fit,
            class_rules,
        })
    }

    /// Gives a cold start the first epoch that every warm start has, without changing its model's weights.
    fn after_an_idle_epoch(mut self) -> Self {
        (self.epochs, self.measuring_epochs) = (self.epochs + 1, 1);
        self.recipe.hold_out.epochs += u32::from(self.recipe.hold_out.epochs > 0);
        self.blend_fit.iter_mut().for_each(|fit| fit.epoch += 1);
        self
    }

    /// Whether the job is a warm start that takes no weights from its parent. Its first epoch then does
    /// nothing, and the others are those of a cold start.
    pub fn starts_afresh(&self) -> bool {
        self.measuring_epochs > 0 && self.block_members[0].parent.is_none()
    }

    /// The number of an epoch, if one that does nothing is not counted. That one has 0, as all of a solved job's do.
    pub(crate) fn working_epoch(&self, epoch: u32) -> u32 {
        if self.is_solved() { 0 } else { epoch.saturating_sub(self.starts_afresh().into()) }
    }

    /// Checks that a job with these options can be trained on this data.
    pub fn check(config: &Config, stats: &DataStats) -> Result<()> {
        config.validate()?;
        let shape = stats.shape;
        // Rows may also be short because their columns were scaled down.
        let least_factor = stats.columns.iter().fold(1.0, |least, it| it.factor.min(least));
        let typical_length = stats.typical_norm.sqrt() / f64::from(least_factor);
        if shape.rows == 0 {
            Err(Error::bad_input("the data has no rows"))
        } else if shape.classes < 2 {
            Err(Error::bad_input("the data has only one class; a classifier needs two or more"))
        } else if stats.classes.len() != shape.classes as usize || shape.example_blocks == 0 {
            Err(Error::damaged("the data set's statistics do not match its shape"))
        } else if typical_length > 0.0 && typical_length < LEAST_TYPICAL_VALUE {
            Err(Error::bad_input(format!(
                "a typical row's values are only about {typical_length:.0e}, and the weights for \
                 values under {LEAST_TYPICAL_VALUE:e} do not fit in 32-bit floats; multiply all \
                 the values by the same large number"
            )))
        } else {
            class_weights(config, &stats.with_earlier_rows()).map(drop)
        }
    }

    /// The approximate memory that the schedule takes.
    pub fn memory_bytes(&self) -> usize {
        let columns = self.recipe.units.memory_bytes()
            + size_of_val(&*self.limits)
            + self.whitening.memory_bytes();
        let vectors: usize = self.vectors.iter().map(VectorRecipe::memory_bytes).sum();
        let solution: usize = self.solution.iter().flat_map(|it| &it.blocks).map(Vec::len).sum();
        36 * self.positions.len()
            + 64 * self.block_members.len()
            + columns
            + vectors
            + solution
            + size_of_val(&*self.rules_of_doubts)
            + self.text_gaps.as_ref().map_or(0, TextGaps::memory_bytes)
            + size_of_val(&*self.label_shifts)
            + size_of_val(&*self.number_features)
    }

    /// How the job is cut into class blocks and laps.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The number of the last epoch. See [`Config::last_epoch`].
    pub fn epochs(&self) -> u32 {
        self.epochs
    }

    /// How many epochs change the weights. That is [`Config::epochs`], or its default for this job.
    pub fn learning_epochs(&self) -> u32 {
        self.epochs - self.measuring_epochs
    }

    /// Whether the job clamps any column's values.
    pub fn has_limits(&self) -> bool {
        !self.limits.is_empty()
    }

    /// Gives a warm start the columns and the limits that it inherits. `stats` are those of its own data.
    pub fn inherit_columns(&mut self, inherited: &InheritedColumns, stats: &DataStats) {
        let limits = inherited.limits.iter().map(|limit| limit.rescaled(&stats.columns));
        Limit::replace(&mut self.limits, limits);
        self.recipe.units.inherit(inherited, &stats.columns);
        if !self.whitening.features().is_empty() {
            self.whitening = stats.whitening.in_units(&self.recipe.units);
        }
        self.layout.add_columns(self.recipe.units.columns.len() - stats.columns.len());
    }

    /// The options' `C`, or the default for this data.
    pub fn c(&self) -> f64 {
        self.recipe.c
    }

    /// The `λ` of the objective, which is the mean loss plus `λ·‖W‖²/2`.
    pub fn penalty(&self) -> f64 {
        self.penalty
    }

    /// The numbers of a class block's classes, lane by lane.
    pub fn classes_of(&self, class_block: u32) -> &[u32] {
        &self.block_members[class_block as usize].classes
    }

    /// Makes a class block for epoch 0 of a cold start. It has no weights, and each intercept is
    /// the logarithm of its class's prior probability.
    pub fn initial_block(&self, class_block: u32) -> ClassBlock {
        self.finish_block(
            (self.initial_header(class_block), &StoredVectors::default(), &[]),
            0,
            &mut Vec::new(),
            |_| Ok(()),
        )
        .expect("writing no rows cannot fail")
    }

    /// The header of a class block at epoch 0, with the logarithms of the priors as its intercepts.
    pub(crate) fn initial_header(&self, class_block: u32) -> Header {
        let classes = self.classes_of(class_block);
        let mut header = Header::blank();
        (header.index, header.features) = (class_block, self.layout.shape.features);
        (header.class_count, header.part) = (classes.len() as u32, FINISHED);
        header.unit = self.recipe.unit;
        header.set_calibration(self.recipe.calibration);
        header.screen = ScreenState::default();
        header.intercepts = [UNUSED_LANE; LANES];
        for (lane, &class) in classes.iter().enumerate() {
            header.classes[lane] = class;
            header.intercepts[lane] = self.log_prior(class);
        }
        header
    }

    /// Whether the sparse tiles train any of the model's parts.
    pub(crate) fn has_sparse_part(&self) -> bool {
        self.vectors.is_empty() || self.layout.blends_sparse_part()
    }

    /// The blends that the job measures.
    pub(crate) fn blends(&self) -> Vec<Blend> {
        self.blend_fit.iter().flat_map(|fit| fit.blends(self.has_sparse_part())).collect()
    }

    pub(crate) fn log_classes(&self) -> f32 {
        ln(self.layout.shape.classes.into()) as f32
    }

    pub(crate) fn log_prior(&self, class: u32) -> f32 {
        ln(self.priors[class as usize].into()) as f32
    }

    /// Adds this `share` of the [`label_shift`] of each of a block's classes to their `scores`.
    pub(crate) fn shift_scores(&self, class_block: u32, scores: &mut [f32; LANES], share: f32) {
        if !self.label_shifts.is_empty() {
            for (score, &class) in scores.iter_mut().zip(self.classes_of(class_block)) {
                *score += share * self.label_shifts[class as usize];
            }
        }
    }

    /// How short the job is for a class block. One that is inherited has had its parent's epochs too, as
    /// far as the data is the same.
    pub(crate) fn brevity(&self, class_block: u32) -> Brevity {
        match (self.layout.screened, self.parent_block(class_block)) {
            (false, _) => Brevity::NONE,
            (true, None) => Brevity::of(self.learning_epochs()),
            (true, Some(_)) => Brevity::of(self.learning_epochs()).times(self.warm_steps.share),
        }
    }

    /// See [`ClassRule::rows`].
    pub(crate) fn class_rows(&self, class: u32) -> f32 {
        self.class_rules[class as usize].rows()
    }

    /// The first feature that is too rare to be in this class by chance. A commoner one may lack a weight
    /// there because its other rows have outvoted the class, and not because a row is new.
    fn first_rare_feature(&self, class: u32) -> u32 {
        let rows = self.layout.shape.rows as f32 / self.class_rows(class);
        self.recipe.frequency_steps.get((rows as u64).max(1).ilog2() as usize).copied().unwrap_or(0)
    }

    pub(crate) fn block_classes(&self, index: u32) -> BlockClasses {
        let classes = self.classes_of(index);
        let mut block = BlockClasses {
            index,
            count: classes.len(),
            margins: [0.0; LANES],
            admission: [1.0; LANES],
            step_factors: [1.0; LANES],
            unseen_row_factors: [1.0; LANES],
            first_rare_features: [0; LANES],
        };
        for (lane, &class) in classes.iter().enumerate() {
            let rule = &self.class_rules[class as usize];
            (block.margins[lane], block.admission[lane]) = (rule.margin, rule.admission);
            block.step_factors[lane] =
                self.brevity(index).step_factor(rule.rows(), self.layout.shape);
            if !self.layout.screened {
                let lap = self.layout.block(index);
                block.step_factors[lane] *=
                    changes::step_factor(lap.parts, lap.own_rows, rule.rows());
            }
            if self.parent_block(index).is_some() {
                block.step_factors[lane] *= self.warm_steps.factor(class);
                if self.layout.screened {
                    block.unseen_row_factors[lane] = self.warm_steps.unseen_row_factor(class);
                    block.first_rare_features[lane] = self.first_rare_feature(class);
                }
            }
        }
        block
    }
}

fn vector_facts(config: &Config, stats: &DataStats, order: &ClassOrder) -> Vec<VectorFacts> {
    let summaries = order.vectors(stats).unwrap_or_default();
    let columns = summaries.iter().take(stats.vectors.len()).filter(|_| !config.exact);
    Vec::from_iter(columns.enumerate().map(|(column, summary)| VectorFacts {
        share: stats.share_with_vector(column),
        signal: summary.signal,
        sketch: Default::default(),
    }))
}

/// The statistics of what the sparse tiles see of the data.
fn sparse_stats<'a>(stats: &'a DataStats, layout: &Layout) -> Cow<'a, DataStats> {
    if stats.vectors.is_empty() {
        return Cow::Borrowed(stats);
    }
    // A typical vector has a length of 1, and so has its presence feature.
    let added = if layout.exact { 2.0 * stats.vectors.len() as f64 } else { 0.0 };
    let mut sparse = DataStats { shape: layout.sparse_shape(), ..stats.clone() };
    let muted = sparse.muted.iter_mut().flat_map(|it| [&mut it.typical_norm, &mut it.long_norm]);
    muted.chain([&mut sparse.typical_norm, &mut sparse.long_norm]).for_each(|norm| *norm += added);
    Cow::Owned(sparse)
}

/// Returns what the default recipe adds to each class's score to balance the classes, or nothing if they
/// are not to be balanced.
///
/// Weighting a class multiplies its odds by its weight, and so does this shift. But heavy rows would be
/// memorised, with all the common features that they happen to have. `journal/row-weights.md` has the
/// measurements.
fn balancing(config: &Config, stats: &DataStats) -> Vec<f32> {
    if config.exact || config.class_weight == ClassWeight::Uniform {
        return Vec::new();
    }
    let totals = class_totals(config, stats);
    let even_share = totals.iter().sum::<f64>() / totals.len() as f64;
    let extra_rows = BALANCING_EXTRA_ROWS * f64::from(stats.copies.repeats.max(1));
    let weights = stats
        .classes
        .iter()
        .zip(totals)
        .map(|(it, total)| total * (1.0 + extra_rows / it.rows.max(1) as f64));
    weights.map(|weight| if weight > 0.0 { ln(even_share / weight) as f32 } else { 0.0 }).collect()
}

/// Returns two numbers for each class: the factor that the options put on its sample weights, and
/// its total weight after that.
pub(crate) fn class_weights(config: &Config, stats: &DataStats) -> Result<(Vec<f64>, Vec<f64>)> {
    let classes = &stats.classes;
    let even_share = classes.iter().map(|class| class.weight).sum::<f64>() / classes.len() as f64;
    let mut factors: Vec<f64> = classes
        .iter()
        .map(|class| match config.class_weight {
            ClassWeight::Balanced if config.exact && class.weight > 0.0 => {
                even_share / class.weight
            }
            _ => 1.0,
        })
        .collect();
    let mut unmatched =
        HashMap::from_iter(config.label_weights.iter().map(|it| (label_key(it.0), it)));
    for (factor, class) in
        factors.iter_mut().zip(classes).filter(|_| !config.label_weights.is_empty())
    {
        *factor *= unmatched.remove(&class.label_key).map_or(1.0, |it| *it.1);
    }
    if let Some(label) = unmatched.values().map(|it| it.0).min() {
        return Err(Error::bad_input(format!(
            "`{label}` has a weight, but no row has that label; check its spelling"
        )));
    }
    let totals =
        Vec::from_iter(class_totals(config, stats).iter().zip(&factors).map(|(sum, f)| sum * f));
    let total: f64 = totals.iter().sum();
    if !(total > 0.0 && total.is_finite()) {
        return Err(Error::bad_input("every row's weight is zero; some must be positive"));
    }
    Ok((factors, totals))
}
