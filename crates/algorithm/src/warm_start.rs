//! Compares a warm start with its parent model, and makes its first class blocks from the parent's.

use rotamax_base::{Error, Result};
use rotamax_kernel::{Calibration, LANES, WeightRow};

use crate::{
    ClassBlock, ClassOrder, ClassWeight, Column, Config, DataStats, DropReason, GapRule, NewRows,
    Novelty, ParentBlock, RECIPE, RowChanges, Schedule,
    block_members::UNCLEAR_SIGNALS,
    novelty::{ALLOWED_LEFT_OVER, FULL_EFFORT_NOVELTY},
    recipe::{RowWeights, c_of, typical_norm},
    schedule::class_weights,
    vector_state::VectorState,
};

/// An inherited block's unit is chosen so that its largest weight is at most this multiple of it.
const LARGEST_INHERITED_WEIGHT: f64 = 16_000.0;

/// The default `C` and balanced weights move a little with the data. A [`difference`] under this is no change.
const LEAST_CHANGE_OF_OPTIONS: f64 = 0.05;

/// The calibration of a parent does not suit data with this many times its rows.
const FAR_MORE_ROWS: u64 = 3;

/// From 0 for equal numbers to 1 if one is zero. Neither may be negative.
fn difference(a: f64, b: f64) -> f64 {
    (a - b).abs() / (a + b).max(f64::MIN_POSITIVE)
}

impl Schedule {
    /// Works out how much a warm start has to learn. Its parent is the model of `parent_epoch` of the job
    /// with the stored `parent_schedule`, and `changes` says how the rows differ, if that is known.
    ///
    /// A short job can only add to what its parent knows. So the job is trained in full if any row has
    /// left its class, or if the options or the features have changed much. So it is if the parent was
    /// trained by another recipe, or for fewer epochs than the default.
    pub fn novelty(
        (config, stats): (&Config, &DataStats),
        changes: Option<&RowChanges>,
        (parent_schedule, parent_epoch): (&[u8], u32),
    ) -> Result<Novelty> {
        if config.adds_rows() {
            crate::label_shift::check_new_classes(stats)?;
            // Recipe 11 was the first to have either a power of the weights or a solver.
            let is_recent = matches!(postcard::take_from_bytes(parent_schedule), Ok((11_u32.., _)));
            let parent = is_recent.then(|| Self::from_bytes(parent_schedule)).transpose()?;
            if parent.as_ref().is_some_and(|it| it.is_solved() && !it.layout().exact) {
                return Err(Error::bad_input(
                    "the parent was solved outright, and steps on further rows would make it worse. \
                     Train on all the rows with --new-rows replace, which takes seconds for a table \
                     of this size. If you cannot keep the rows, train the first model with --epochs 11",
                ));
            }
            let noisy_vectors = parent.as_ref().map(Self::noisy_vectors).unwrap_or_default();
            let (weight_power, doubts) = parent.map(|it| (it.weight_power, it.doubts)).unzip();
            let doubts = doubts.unwrap_or_default();
            return Ok(Novelty {
                weight_power,
                doubts,
                noisy_vectors,
                ..Novelty::of_added_rows(stats)
            });
        }
        // The exact recipe reaches its optimum from any start.
        if config.exact {
            return Ok(Novelty::ALL);
        }
        let is_replaced = config.new_rows == Some(NewRows::Replace);
        let loss = changes.map_or(Some(DropReason::UnrecordedRows), |it| it.loss);
        if is_replaced && loss.is_some() {
            return Ok(Novelty { reason_to_drop: loss, ..Novelty::ALL });
        }
        let usual_epochs = Config { epochs: None, ..config.clone() }.epochs_for(stats.shape);
        let dropping = |reason: Option<DropReason>, novelty: Novelty| {
            let has_the_epochs = config.epochs_for(stats.shape) >= usual_epochs;
            Ok(Novelty { reason_to_drop: reason.filter(|_| has_the_epochs), ..novelty })
        };
        let Some(changes) = changes else { return dropping(loss, Novelty::ALL) };
        let old_rows: u64 = changes.classes.iter().map(|class| class.parent_rows).sum();
        let reason = |to_unlearn: Option<DropReason>| {
            let has_far_more_rows = stats.shape.rows / FAR_MORE_ROWS >= old_rows;
            let to_unlearn = to_unlearn.filter(|_| !changes.parent_knows_more(stats));
            has_far_more_rows.then_some(DropReason::FarMoreRows).or(to_unlearn)
        };
        if !matches!(postcard::take_from_bytes(parent_schedule), Ok((RECIPE, _))) {
            return dropping(reason(Some(DropReason::OtherRecipe)), Novelty::ALL);
        }
        let parent = Self::from_bytes(parent_schedule)?;
        let (novelty, of_options) = parent.compare((config, stats), changes)?;
        let has_fallen_behind = novelty.left_over > 0.0
            && novelty.left_over + novelty.of_all_rows * (1.0 - novelty.effort())
                > ALLOWED_LEFT_OVER;
        let to_unlearn = loss
            .or((of_options >= FULL_EFFORT_NOVELTY).then_some(DropReason::OtherOptions))
            .or(has_fallen_behind.then_some(DropReason::FallenBehind));
        let is_parent_whole = parent.warm_steps.learns_all && parent_epoch >= parent.epochs();
        let is_short = to_unlearn.is_none() && is_parent_whole && config.step.is_none();
        dropping(reason(to_unlearn), if is_short { novelty } else { Novelty::ALL })
    }

    /// See [`Novelty::noisy_vectors`]. A fitted calibration would have made such weights harmless.
    fn noisy_vectors(&self) -> Vec<usize> {
        let is_fitted = self.blend_fit.as_ref().is_some_and(|it| it.on_held_out_rows);
        let is_noisy = |&column: &usize| self.vector_facts[column].signal < UNCLEAR_SIGNALS[1];
        (0..self.vector_facts.len()).filter(|it| !is_fitted && is_noisy(it)).collect()
    }

    /// Says why a warm start [starts afresh](Self::starts_afresh), if it does. The arguments are those
    /// of [`Self::with_novelty`].
    ///
    /// Only a job that starts from nothing can trust held-out rows to fit its calibration and its blend.
    pub fn reason_to_drop(
        (config, stats, order): (&Config, &DataStats, &ClassOrder),
        parent: &[ParentBlock],
        novelty: &Novelty,
    ) -> Option<DropReason> {
        let parent = parent.first().filter(|_| !config.adds_rows())?;
        if GapRule::are_of_solved_table(&parent.gaps) {
            return Some(DropReason::SolvedParent);
        } else if config.exact {
            return None;
        }
        let has_sparse = stats.shape.nonzeros > 0;
        let has_other_blend = || {
            let summaries = order.vectors(stats).unwrap_or_default();
            novelty.effort() == 1.0
                && stats.vectors.len() + usize::from(has_sparse) > 1
                && (parent.had_few_rows || !parent.has_blend_for(&summaries, has_sparse))
        };
        let has_new_part = parent.has_new_sparse_part || parent.vector_weights.contains(&None);
        let of_columns = || (has_new_part || has_other_blend()).then_some(DropReason::OtherColumns);
        novelty.reason_to_drop.or_else(of_columns)
    }

    /// Compares a child's rows with this job's. Returns their novelty, and that of the child's options
    /// and features. A row also counts as new as far as its class's weight has changed.
    fn compare(
        &self,
        (config, stats): (&Config, &DataStats),
        changes: &RowChanges,
    ) -> Result<(Novelty, f64)> {
        let (old_shape, shape) = (self.layout().shape, stats.shape);
        let (factors, totals) = class_weights(config, stats)?;
        let weights = RowWeights::new(config, stats, (&factors, &totals));
        let of_option =
            |old: f64, new: f64| (difference(old, new) - LEAST_CHANGE_OF_OPTIONS).max(0.0);
        let mut by_class = vec![1.0; stats.classes.len()];
        let (mut shared_rows, mut of_weights) = (0.0, 0.0);
        for (old, &old_weight) in changes.classes.iter().zip(&self.class_weights) {
            let Some(class) = old.child_class.map(|it| it as usize) else { continue };
            let (old_rows, new_rows) = (old.parent_rows as f64, stats.classes[class].rows as f64);
            let of_weight = of_option(old_weight.into(), weights.copies(factors[class]));
            let novelty = (old.differing_rows / (old_rows + new_rows).max(1.0))
                .clamp(difference(old_rows, new_rows), 1.0)
                .max(of_weight);
            by_class[class] = novelty as f32;
            shared_rows += (1.0 - novelty) * (old_rows + new_rows);
            of_weights = of_weight.max(of_weights);
        }
        let is_rebalanced =
            self.balancing.is_empty() != (config.class_weight == ClassWeight::Uniform);
        // New rows bring new features, in proportion. Any more are features that the old rows have gained.
        let explained =
            f64::from(old_shape.features) * (shape.rows as f64 / old_shape.rows as f64).max(1.0);
        let has_new_features = of_option(explained, explained.max(shape.features.into())) > 0.0;
        let of_options = of_option(self.c(), c_of(config, typical_norm(config, stats), weights))
            .max(has_new_features.into())
            .max(changes.has_other_bins.into())
            .max(of_weights)
            .max(changes.of_absences)
            .max(is_rebalanced.into());
        let of_all_rows = (1.0 - shared_rows / (old_shape.rows + shape.rows) as f64)
            .max(difference(old_shape.nonzeros as f64, shape.nonzeros as f64))
            .max(of_options);
        let left_over = self.warm_steps.left_over;
        Ok((Novelty { of_all_rows, left_over, by_class, ..Novelty::ALL }, of_options))
    }

    /// The parent's class block that had this block's classes. A block of new classes has none, and
    /// starts as [`Self::initial_block`].
    pub fn parent_block(&self, class_block: u32) -> Option<u32> {
        self.block_members[class_block as usize].parent
    }

    /// The largest step of any class in an inherited block, as a share of a new class's.
    pub(crate) fn share_of_new_class_step(&self, class_block: u32) -> f64 {
        let factors = self.classes_of(class_block).iter().map(|&it| self.warm_steps.factor(it));
        f64::from(factors.fold(1.0, f32::max) / self.recipe.new_class_step_factor)
    }

    /// How this job's tiles see a feature, if it is one of the rescaled columns.
    pub fn column(&self, feature: u32) -> Option<Column> {
        let columns = &self.recipe.units.columns;
        Some(columns[columns.binary_search_by_key(&feature, |column| column.feature).ok()?])
    }

    /// Whether a feature is one of those that [`Self::inherit_columns`] has given units.
    pub fn has_inherited_column(&self, feature: u32) -> bool {
        self.recipe.units.is_inherited(feature)
    }

    /// Whether the job clamps tiny columns, and lets their weights be as large as they need.
    pub fn has_room_for_tiny_columns(&self) -> bool {
        !self.recipe.units.penalises_small_columns
    }

    /// A class block at epoch 0 of a warm start.
    ///
    /// `intercepts` and each of `rows` have the parent model's numbers for [`Self::classes_of`],
    /// lane by lane. `rows` has this job's feature numbers, in any order. `calibration` is the
    /// parent's.
    pub fn inherited_block(
        &self,
        class_block: u32,
        calibration: Calibration,
        intercepts: &[f32],
        mut rows: Vec<(u32, [f32; LANES])>,
    ) -> ClassBlock {
        let mut header = self.initial_header(class_block);
        let classes = header.class_count as usize;
        assert_eq!(intercepts.len(), classes);
        rows.retain(|(feature, _)| !self.text_presence().contains(feature));
        rows.sort_unstable_by_key(|&(feature, _)| feature);

        // Go from the model's units to training's.
        header.intercepts[..classes].copy_from_slice(intercepts);
        let vectors = VectorState::inherited(self, &mut header, &mut rows);
        for column in &self.recipe.units.columns {
            if let Ok(place) = rows.binary_search_by_key(&column.feature, |row| row.0) {
                for (weight, intercept) in
                    rows[place].1[..classes].iter_mut().zip(&mut header.intercepts)
                {
                    *intercept += *weight * column.centre;
                    *weight /= column.factor;
                }
            }
        }
        self.whitening.inherit(
            &mut rows,
            &mut header.intercepts[..classes],
            self.recipe.units.scale,
        );
        for (intercept, &class) in header.intercepts.iter_mut().zip(self.classes_of(class_block)) {
            let shift = self.stored_shift(calibration, &self.first_gaps, class);
            *intercept = (*intercept - shift as f32) * calibration.temperature;
        }

        let vectors = vectors.map(|mut it| it.write(self, &mut header)).unwrap_or_default();

        let weights = rows.iter().flat_map(|(_, row)| &row[..classes]);
        let largest = weights.fold(0.0, |largest, weight| weight.abs().min(f32::MAX).max(largest));
        let temperature = f64::from(calibration.temperature);
        header.unit = header.unit.max(f64::from(largest) * temperature / LARGEST_INHERITED_WEIGHT);
        let factor = temperature / header.unit;
        let least = self.least_kept_weight(header.unit);
        let block = self.finish_block((header, &vectors, &[]), least, &mut Vec::new(), |out| {
            for (feature, weights) in &rows {
                let mut row = WeightRow::default();
                for (multiple, &weight) in row.0.iter_mut().zip(&weights[..classes]) {
                    *multiple = (f64::from(weight) * factor).round() as i16;
                }
                out.push(*feature, &row);
            }
            Ok(())
        });
        block.expect("the rows are in memory, so writing them cannot fail")
    }
}
