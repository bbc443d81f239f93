//! A class block's weights for the vector columns, and how they pass between training and the model.
//!
//! Each column is a softmax model of its own, with its own normalizers. The models never see each other
//! in training. They only share the class blocks and the laps, and a finished block holds their
//! [blend](crate::blend).

use bytemuck::{bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};
use rotamax_base::{Error, Result};
use rotamax_kernel::{LANES, Lanes, VectorWeights, ln};

use crate::{
    Calibration, ClassBlock, GapRule, Schedule, VectorBasis,
    blend::{self, Fitted},
    class_block::{Header, ScaledColumn, StoredVectors},
    matrix,
    vector_section::{FinishedColumn, VectorSection},
};

/// A block that a warm start has inherited takes the same share of a cold start's step as its sparse
/// weights do, but at most this.
const MOST_INHERITED_STEP: f64 = 0.5;

/// See [`step_boost`].
const LARGEST_STEP_OF_A_PART: f64 = 4.0;

/// See [`VectorState::add_part`].
const STEPS_THAT_SETTLE_A_CLASS: f32 = 8.0;

/// A large class's rows push its whole block, in the same way in every part of a split lap. So
/// each class counts as having at least this share of the largest one's rows.
const SHARE_OF_ROWS_FELT: f32 = 0.3;

/// One class block's weights for the vector columns.
pub(crate) struct VectorState {
    pub columns: Vec<VectorWeights>,
    /// The model's scores for each column are training's times this.
    weights: Vec<f32>,
    gaps: Vec<GapRule>,
}

impl VectorState {
    /// Weights of zero, or `None` if the job trains no vectors apart.
    pub fn new(schedule: &Schedule) -> Option<Self> {
        let recipes = &schedule.vectors;
        (!recipes.is_empty()).then(|| Self {
            columns: recipes.iter().map(|it| VectorWeights::new(it.whitener.length())).collect(),
            weights: recipes.iter().map(|it| it.first_weight).collect(),
            gaps: schedule.first_gaps.clone(),
        })
    }

    /// The first state of a warm start's block, which takes the vectors' features off the end of the
    /// parent's `rows`.
    pub fn inherited(
        schedule: &Schedule,
        header: &mut Header,
        rows: &mut Vec<(u32, [f32; LANES])>,
    ) -> Option<Self> {
        let mut state = Self::new(schedule)?;
        let first = header.features - features(schedule);
        let rows = rows.split_off(rows.partition_point(|row| row.0 < first));
        if rows.is_empty() {
            return None;
        }
        let mut all = vec![Lanes::default(); features(schedule) as usize];
        rows.into_iter().for_each(|(feature, row)| all[(feature - first) as usize] = Lanes(row));
        if let Some(basis) = &matrix_basis(schedule) {
            let at_centre = scores_at_centre(basis, all.iter().copied());
            header.intercepts.iter_mut().zip(at_centre).for_each(|(to, score)| *to += score);
        }
        state.set_from_model(schedule, header, all.into_iter());
        let columns = state.columns.iter_mut().zip(&schedule.vectors);
        columns.filter(|(_, recipe)| !recipe.inherits).for_each(|(column, _)| column.clear());
        Some(state)
    }

    /// Overwrites the state with a block's. A block of epoch 0 may have none, and starts from zero.
    pub fn read(&mut self, schedule: &Schedule, block: &ClassBlock) -> Result<()> {
        let foreign = || Error::damaged("a class block's vector columns are not those of its job");
        let is_blank = schedule.starts_afresh() && schedule.working_epoch(block.epoch()) == 0;
        let Some(section) = block.vector_section().filter(|_| !is_blank) else {
            self.columns.iter_mut().for_each(VectorWeights::clear);
            self.weights = schedule.vectors.iter().map(|it| it.first_weight).collect();
            self.gaps.clone_from(&schedule.first_gaps);
            return Ok(());
        };
        self.gaps = GapRule::without_doubts(block.gaps()).to_vec();
        if section.features() != features(schedule) {
            return Err(foreign());
        }
        if block.is_finished() {
            let weights = Some(block.vector_weights()).filter(|it| it.len() == self.columns.len());
            self.weights = weights.ok_or_else(foreign)?;
            self.set_from_model(schedule, block.header(), section.weights());
            return Ok(());
        }
        let mut parts: Vec<&mut [u8]> = vec![cast_slice_mut(&mut self.weights)];
        for (column, recipe) in self.columns.iter_mut().zip(&schedule.vectors) {
            parts.push(cast_slice_mut(&mut column.numbers[..recipe.whitener.length()]));
            parts.extend(recipe.matrix.is_none().then_some(bytes_of_mut(&mut column.intercepts)));
        }
        let mut body = section.body();
        for part in parts {
            part.copy_from_slice(body.split_off(..part.len()).ok_or_else(foreign)?);
        }
        Ok(())
    }

    /// What a block with this `header` stores. If that is finished, the
    /// state is unusable until the next [`Self::read`].
    pub fn write(&mut self, schedule: &Schedule, header: &mut Header) -> StoredVectors {
        self.complete_gaps(schedule, header);
        if header.is_finished() {
            if !schedule.layout().blends() && header.epoch > 0 {
                self.weights[0] = 1.0 / header.temperature;
            }
            return self.write_finished(schedule, header);
        }
        let mut parts: Vec<&[u8]> = vec![cast_slice(&self.weights)];
        for (column, recipe) in self.columns.iter().zip(&schedule.vectors) {
            parts.push(cast_slice(&column.numbers[..recipe.whitener.length()]));
            parts.extend(recipe.matrix.is_none().then_some(bytes_of(&column.intercepts)));
        }
        let section =
            VectorSection::write_in_lap(features(schedule), self.columns.len() as u32, &parts);
        StoredVectors { section, gaps: self.gaps.clone(), ..StoredVectors::default() }
    }

    /// Gives the rules their features. Without a sparse part, a row that has no vector gets just the priors.
    fn complete_gaps(&mut self, schedule: &Schedule, header: &Header) {
        if schedule.vector_lengths.is_empty() {
            return self.gaps.clear();
        }
        let plain = GapRule::plain(header.odds_compression);
        if !schedule.layout().blends() {
            self.gaps = vec![plain];
        }
        if !schedule.has_sparse_part() && !self.gaps.is_empty() {
            let of_priors = GapRule { alone: header.temperature, ..GapRule::plain(0.0) };
            self.gaps.splice(..self.gaps.len().saturating_sub(self.columns.len()), [of_priors]);
        }
        let mut end = header.features - features(schedule);
        let widths = schedule.vectors.iter().map(|it| it.whitener.length() as u32 + 1);
        for (rule, width) in self.gaps.iter_mut().zip(std::iter::once(0).chain(widths)) {
            end += width;
            rule.end = end;
        }
    }

    fn write_finished(&mut self, schedule: &Schedule, header: &mut Header) -> StoredVectors {
        let (basis, priors) = (matrix_basis(schedule), self.priors(schedule, header));
        let factors = Vec::from_iter(basis.iter().flat_map(VectorBasis::dimensions).map(|it| it.1));
        let (mut finished, mut columns) = (Vec::new(), Vec::new());
        let mut end = header.features - features(schedule);
        for (number, column) in self.columns.iter_mut().enumerate() {
            let (whitener, weight) = (&schedule.vectors[number].whitener, self.weights[number]);
            let numbers = &mut column.numbers[..whitener.length()];
            whitener.fold(numbers);
            let presence = std::array::from_fn(|i| column.intercepts.0[i] + priors[i]);
            let presence = basis.is_none().then_some(Lanes(presence));
            finished.push(FinishedColumn { weight, numbers, factors: &factors, presence });
            end += whitener.length() as u32 + 1;
            columns
                .extend((number > 0).then_some(ScaledColumn { feature: end - 1, factor: weight }));
        }
        let section = VectorSection::write_finished(&finished);
        if let Some(basis) = &basis {
            let rounded = VectorSection::new(&section).into_iter().flat_map(VectorSection::weights);
            header.model_intercepts =
                scores_at_centre(basis, rounded).map(|it| 0.0 - it / self.weights[0]);
        }
        StoredVectors { section, columns, gaps: self.gaps.clone(), of_texts: Vec::new() }
    }

    /// Sets the weights from the model's, which `rows` has for each feature of the vector columns.
    fn set_from_model(
        &mut self,
        schedule: &Schedule,
        header: &Header,
        mut rows: impl Iterator<Item = Lanes>,
    ) {
        let (basis, priors) = (matrix_basis(schedule), self.priors(schedule, header));
        for (number, column) in self.columns.iter_mut().enumerate() {
            let (whitener, factor) =
                (&schedule.vectors[number].whitener, 1.0 / self.weights[number]);
            let mut rows = rows.by_ref().map(|row| row.0.map(|weight| weight * factor));
            let numbers = &mut column.numbers[..whitener.length()];
            numbers.iter_mut().zip(&mut rows).for_each(|(to, row)| to.0 = row);
            if let Some(basis) = &basis {
                for (row, (_, factor)) in numbers.iter_mut().zip(basis.dimensions()) {
                    row.0 = row.0.map(|weight| weight / factor);
                }
            } else {
                let presence = rows.next().expect("there is a row for each feature");
                column.intercepts.0 = std::array::from_fn(|i| presence[i] - priors[i]);
            }
            whitener.unfold(numbers);
        }
    }

    /// Each part's weight, in a block with this `header`.
    fn weights_of_parts(&self, schedule: &Schedule, header: &Header) -> Vec<f32> {
        let sparse = schedule.layout().blends_sparse_part().then_some(1.0 / header.temperature);
        sparse.into_iter().chain(self.weights.iter().copied()).collect()
    }

    /// What the model adds to each column's intercepts, in training's scale: its part of the classes'
    /// log priors. Without other columns, the block's own intercepts hold those.
    fn priors(&self, schedule: &Schedule, header: &Header) -> [f32; LANES] {
        let mut priors = [0.0; LANES];
        if !schedule.vector_lengths.is_empty() {
            let has_sparse = schedule.has_sparse_part();
            let blend = blend::with_weights(&self.weights_of_parts(schedule, header), has_sparse);
            let share: f32 = blend.columns.iter().map(|&[_, of_prior]| of_prior).sum();
            let of_all = Calibration {
                temperature: 1.0 / (1.0 / header.temperature + share),
                ..header.calibration()
            };
            let log_classes = ln(schedule.layout().shape.classes.into()) as f32;
            for (prior, &class) in priors.iter_mut().zip(schedule.classes_of(header.index)) {
                // The block's intercepts are shifted as if they held all of the model's prior.
                let needed = schedule.intercept_shift(of_all, class);
                let made = schedule.stored_shift(header.calibration(), &self.gaps, class);
                let added =
                    share * (schedule.log_prior(class) + log_classes) + (needed - made) as f32;
                *prior = added / self.weights.iter().sum::<f32>();
            }
        }
        priors
    }

    /// Sets the weights that the columns have in the model, and the rules for rows with gaps.
    pub fn set_fitted(&mut self, Fitted { weights, gaps, .. }: Fitted) {
        self.weights = weights;
        if !gaps.is_empty() {
            self.gaps = gaps;
        }
    }

    /// Adds a share of the change from `start` to `part`, which is the result of one part of a split
    /// lap and has this `header`.
    ///
    /// A class with few rows hardly moves in one part, so the parts' changes add up. A class with
    /// many settles within each part, so they are averaged.
    pub fn add_part(&mut self, schedule: &Schedule, header: &Header, [start, part]: [&Self; 2]) {
        let parts = schedule.layout().block(header.index).parts as f32;
        let class_rows =
            schedule.classes_of(header.index).iter().map(|&it| schedule.class_rows(it));
        let felt_rows = SHARE_OF_ROWS_FELT * class_rows.fold(0.0, f32::max);
        for (number, sums) in self.columns.iter_mut().enumerate() {
            let step =
                schedule.vectors[number].rule(step_share(schedule, header, number, [0, 1])).step;
            let (mut shares, boost) = ([0.0; LANES], step_boost(schedule, header) as f32);
            for (share, &class) in shares.iter_mut().zip(schedule.classes_of(header.index)) {
                let steps = step * schedule.class_rows(class).max(felt_rows) / parts;
                *share =
                    1.0 / (boost + (parts - boost) * steps / (steps + STEPS_THAT_SETTLE_A_CLASS));
            }
            let [start, part] = [&start.columns[number], &part.columns[number]]
                .map(|it| it.numbers.iter().chain([&it.intercepts]));
            let sums = sums.numbers.iter_mut().chain([&mut sums.intercepts]);
            for ((sum, start), part) in sums.zip(start).zip(part) {
                sum.0 = std::array::from_fn(|i| sum.0[i] + shares[i] * (part.0[i] - start.0[i]));
            }
        }
    }
}

/// How many features the vectors have. They are the last.
fn features(schedule: &Schedule) -> u32 {
    let numbers: usize = schedule.vectors.iter().map(|it| it.whitener.length()).sum();
    (numbers + schedule.vector_lengths.len()) as u32
}

/// The basis of a matrix that is trained as vectors, in the user's units.
fn matrix_basis(schedule: &Schedule) -> Option<VectorBasis> {
    let basis = schedule.vectors[0].matrix.as_ref()?;
    Some(matrix::in_users_units(basis, &schedule.recipe.units.columns))
}

/// The scores that a matrix's `weights`, in the user's units, give the centre of its `basis`.
fn scores_at_centre(basis: &VectorBasis, weights: impl Iterator<Item = Lanes>) -> [f32; LANES] {
    let add = |sums: [f32; LANES], ((centre, _), row): ((f32, f32), Lanes)| {
        std::array::from_fn(|lane| sums[lane] + centre * row.0[lane])
    };
    basis.dimensions().zip(weights).fold([0.0; LANES], add)
}

/// A column's step in tile number `tile` out of `tiles`, as a share of the job's first.
pub(crate) fn step_share(
    schedule: &Schedule,
    header: &Header,
    column: usize,
    [tile, tiles]: [usize; 2],
) -> f64 {
    let factor =
        match schedule.parent_block(header.index).filter(|_| schedule.vectors[column].inherits) {
            _ if schedule.step(header.epoch, tile, tiles) == 0.0 => return 0.0,
            Some(_) => MOST_INHERITED_STEP.min(schedule.share_of_new_class_step(header.index)),
            None => 1.0,
        };
    factor * step_boost(schedule, header) * schedule.share_left(header.epoch, tile, tiles)
}

/// The parts of a split lap are averaged, so each takes a step that is this many times the usual.
fn step_boost(schedule: &Schedule, header: &Header) -> f64 {
    let step = f64::from(schedule.vectors[0].rule(1.0).step);
    let parts = f64::from(schedule.layout().block(header.index).parts);
    (LARGEST_STEP_OF_A_PART / step).clamp(1.0, parts.sqrt())
}
