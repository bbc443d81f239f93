//! The part of a lap that trains the weights of the vector columns.
//!
//! The vectors are a softmax model of their own, with their own normalizers. If the rows have other
//! columns too, the two models never see each other in training. They only share the class blocks and
//! the laps, and a finished block holds their [`Blend`].

use bytemuck::{bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};
use rotamax_base::{Error, Result};
use rotamax_kernel::{
    Blend, BlendSums, BlendTile, BlockClasses, HeldOutRows, HeldOutSums, LANES, Lanes, UNUSED_LANE,
    VectorScratch, VectorScreen, VectorTile, VectorWeights, WeightTable, ln,
};

use crate::{
    Calibration, ClassBlock, Examples, Kernel, Mass, Normalizers, Schedule, VectorBasis, Work,
    class_block::Header,
    matrix,
    vector_recipe::VectorRecipe,
    vector_section::{Kind, VectorSection},
};

/// A block that a warm start has inherited takes the same share of a cold start's step as its sparse
/// weights do, but at most this.
const MOST_INHERITED_STEP: f64 = 0.5;

/// See [`step_boost`].
const LARGEST_STEP_OF_A_PART: f64 = 4.0;

/// See [`VectorState::add_part`].
const STEPS_THAT_SETTLE_A_CLASS: f32 = 64.0;

/// One class block's weights for the vector columns, and all else that its lap carries for them.
pub(crate) struct VectorState {
    weights: VectorWeights,
    /// The model's scores for vectors are training's times this.
    weight: f32,
    /// What the last epoch measured on the held-out rows that the lap has met so far.
    held_out: HeldOutSums,
    blend: BlendSums,
}

impl VectorState {
    /// Weights of zero, or `None` if the job trains no vectors apart.
    pub fn new(schedule: &Schedule) -> Option<Self> {
        let recipe = schedule.vectors.as_ref()?;
        Some(Self {
            weights: VectorWeights::new(
                recipe.whitener.length(),
                schedule.vector_lengths.len().max(1),
            ),
            weight: recipe_of(schedule).first_weight,
            held_out: HeldOutSums::default(),
            blend: BlendSums::default(),
        })
    }

    /// The first state of a warm start's block, which takes the vectors' features off the end of the
    /// parent's `rows`. `weight` is the parent's [`ClassBlock::vector_weight`].
    pub fn inherited(
        schedule: &Schedule,
        header: &mut Header,
        (calibration, weight): (Calibration, Option<f32>),
        rows: &mut Vec<(u32, [f32; LANES])>,
    ) -> Option<Self> {
        let mut state = Self::new(schedule)?;
        let first = header.features - features(schedule);
        let rows = rows.split_off(rows.partition_point(|row| row.0 < first));
        if rows.is_empty() || !recipe_of(schedule).inherits {
            return None;
        }
        // A parent that had only sparse tiles has one temperature for all its weights.
        state.weight = weight.unwrap_or(1.0 / calibration.temperature);
        let mut all = vec![Lanes::default(); features(schedule) as usize];
        rows.into_iter().for_each(|(feature, row)| all[(feature - first) as usize] = Lanes(row));
        if let Some(basis) = &matrix_basis(schedule) {
            let at_centre = scores_at_centre(basis, all.iter().copied());
            header.intercepts.iter_mut().zip(at_centre).for_each(|(to, score)| *to += score);
        }
        state.set_from_model(schedule, header, all.into_iter());
        Some(state)
    }

    /// Overwrites the state with a block's. A block of epoch 0 may have none, and starts from zero.
    pub fn read(&mut self, schedule: &Schedule, block: &ClassBlock) -> Result<()> {
        (self.held_out, self.blend) = Default::default();
        let Some(section) = block.vector_section() else {
            self.weights.numbers.fill(Lanes::default());
            self.weights.intercepts.fill(Lanes::default());
            self.weight = recipe_of(schedule).first_weight;
            return Ok(());
        };
        if section.features() != features(schedule) {
            return Err(Error::damaged("a class block's vector columns are not those of its job"));
        }
        self.weight = section.weight();
        if block.is_finished() {
            self.set_from_model(schedule, block.header(), section.weights());
            return Ok(());
        }
        let (mut body, length) = (section.body(), recipe_of(schedule).whitener.length());
        for part in [
            bytes_of_mut(&mut self.blend),
            bytes_of_mut(&mut self.held_out),
            cast_slice_mut(&mut self.weights.numbers[..length]),
            cast_slice_mut(&mut self.weights.intercepts[..schedule.vector_lengths.len()]),
        ] {
            part.copy_from_slice(body.split_off(..part.len()).expect("the length was checked"));
        }
        Ok(())
    }

    /// The section of a block with this `header`. If that is finished, its calibration may change, and
    /// the state is unusable until the next [`Self::read`].
    pub fn write(&mut self, schedule: &Schedule, header: &mut Header) -> Vec<u8> {
        if header.is_finished() && header.epoch > 0 {
            self.calibrate(schedule, header);
        }
        let recipe = recipe_of(schedule);
        let prior = self.prior_in_a_column(schedule, header);
        let numbers = &mut self.weights.numbers[..recipe.whitener.length()];
        if !header.is_finished() {
            let (sums, intercepts) = (
                bytes_of(&self.blend),
                cast_slice(&self.weights.intercepts[..schedule.vector_lengths.len()]),
            );
            let parts = [sums, bytes_of(&self.held_out), cast_slice(numbers), intercepts];
            return VectorSection::write(features(schedule), self.weight, &parts);
        }
        recipe.whitener.fold(numbers);
        if let Some(basis) = &matrix_basis(schedule) {
            let kinds = basis.dimensions().map(|(_, factor)| Kind::Number { factor });
            let rows = Vec::from_iter(numbers.iter().copied().zip(kinds));
            let bytes = VectorSection::write_finished(self.weight, &rows);
            let rounded = VectorSection::new(&bytes).into_iter().flat_map(VectorSection::weights);
            header.model_intercepts =
                scores_at_centre(basis, rounded).map(|it| 0.0 - it / self.weight);
            return bytes;
        }
        let (mut numbers, mut rows) = (numbers.iter(), Vec::new());
        for (&length, intercepts) in schedule.vector_lengths.iter().zip(&self.weights.intercepts) {
            rows.extend(
                numbers
                    .by_ref()
                    .take(length as usize)
                    .map(|&row| (row, Kind::Number { factor: 1.0 })),
            );
            rows.push((
                Lanes(std::array::from_fn(|lane| intercepts.0[lane] + prior[lane])),
                Kind::Presence,
            ));
        }
        VectorSection::write_finished(self.weight, &rows)
    }

    /// Sets the weights from the model's, which `rows` has for each feature of the vector columns.
    fn set_from_model(
        &mut self,
        schedule: &Schedule,
        header: &Header,
        rows: impl Iterator<Item = Lanes>,
    ) {
        let (recipe, factor) = (recipe_of(schedule), 1.0 / self.weight);
        let prior = self.prior_in_a_column(schedule, header);
        let mut rows = rows.map(|row| row.0.map(|weight| weight * factor));
        let mut numbers = self.weights.numbers.iter_mut();
        for (((_, factor), to), row) in matrix_basis(schedule)
            .iter()
            .flat_map(VectorBasis::dimensions)
            .zip(&mut numbers)
            .zip(&mut rows)
        {
            to.0 = row.map(|weight| weight / factor);
        }
        for (&length, intercepts) in
            schedule.vector_lengths.iter().zip(&mut self.weights.intercepts)
        {
            numbers.by_ref().take(length as usize).zip(&mut rows).for_each(|(to, row)| to.0 = row);
            let presence = rows.next().expect("there is a row for each feature");
            intercepts.0 = std::array::from_fn(|lane| presence[lane] - prior[lane]);
        }
        recipe.whitener.unfold(&mut self.weights.numbers);
    }

    /// What the model adds to each column's intercepts, in training's scale: its part of the classes'
    /// log priors. Without other columns, the block's own intercepts hold those.
    fn prior_in_a_column(&self, schedule: &Schedule, header: &Header) -> [f32; LANES] {
        if !schedule.layout().blends() {
            return [0.0; LANES];
        }
        let (sparse, log_classes) =
            (1.0 / header.temperature, ln(schedule.layout().shape.classes.into()));
        let own_share = self.weight - Blend::repeated_prior([sparse, self.weight]);
        let of_both =
            Calibration { temperature: 1.0 / (sparse + own_share), ..header.calibration() };
        let mut priors = [0.0; LANES];
        for (prior, &class) in priors.iter_mut().zip(schedule.classes_of(header.index)) {
            // The block's intercepts are shifted as if they held all of the prior that the model has.
            let [needed, made] =
                [of_both, header.calibration()].map(|it| schedule.intercept_shift(it, class));
            let added = own_share * (schedule.log_prior(class) + log_classes as f32)
                + (needed - made) as f32;
            *prior = added / self.weight / self.weights.intercepts.len() as f32;
        }
        priors
    }

    /// Sets the weight of the vectors at the end of a lap, once the `header` has been finished. If
    /// the last epoch has measured the blend, that also changes the header's calibration.
    fn calibrate(&mut self, schedule: &Schedule, header: &mut Header) {
        let (layout, measured_epoch) = (schedule.layout(), header.epoch - 1);
        if !layout.blends() {
            self.weight = 1.0 / header.temperature;
        } else if measures_blend(schedule, measured_epoch) {
            let own = self.held_out.fit(schedule.recipe.calibration, layout.shape.classes);
            let blend = self.blend.fit([header.calibration(), own]);
            header.set_calibration(blend.calibration);
            self.weight = blend.vectors;
        }
    }

    /// Adds a share of the change from `start` to `part`, which is the result of one part of a split
    /// lap and has this `header`.
    ///
    /// A class with few rows hardly moves in one part, so the parts' changes add up. A class with
    /// many settles within each part, so they are averaged.
    pub fn add_part(&mut self, schedule: &Schedule, header: &Header, [start, part]: [&Self; 2]) {
        self.held_out.add(&part.held_out);
        self.blend.add(&part.blend);
        let parts = schedule.layout().block(header.index).parts as f32;
        let step = recipe_of(schedule).rule(step_share(schedule, header, 0, 1)).step;
        let (mut shares, boost) = ([0.0; LANES], step_boost(schedule, header) as f32);
        for (share, &class) in shares.iter_mut().zip(schedule.classes_of(header.index)) {
            let steps = step * schedule.class_rows(class) / parts;
            *share = 1.0 / (boost + (parts - boost) * steps / (steps + STEPS_THAT_SETTLE_A_CLASS));
        }
        let [start, part] =
            [start, part].map(|it| it.weights.numbers.iter().chain(&it.weights.intercepts));
        let sums = self.weights.numbers.iter_mut().chain(&mut self.weights.intercepts);
        for ((sum, start), part) in sums.zip(start).zip(part) {
            sum.0 = std::array::from_fn(|i| sum.0[i] + shares[i] * (part.0[i] - start.0[i]));
        }
    }
}

/// What a [`crate::LapRunner`] needs for the tiles of vectors.
pub(crate) struct VectorRunner {
    pub state: VectorState,
    scratch: VectorScratch,
    classes: BlockClasses,
    /// The scores of a row without a vector.
    base: Lanes,
    near_classes: Vec<u32>,
    window_share: f32,
}

impl VectorRunner {
    /// Returns `None` if the job trains no vectors apart.
    pub fn new(schedule: &Schedule) -> Option<Self> {
        Some(Self {
            state: VectorState::new(schedule)?,
            scratch: VectorScratch::default(),
            classes: schedule.block_classes(0),
            base: Lanes::default(),
            near_classes: Vec::new(),
            window_share: 1.0,
        })
    }

    /// Starts or resumes the lap of `block`.
    pub fn open(&mut self, schedule: &Schedule, block: &ClassBlock) -> Result<()> {
        let (recipe, index) = (recipe_of(schedule), block.index());
        self.window_share = recipe.screen(index, &mut self.near_classes);
        (self.classes, self.base) = (schedule.block_classes(index), Lanes([UNUSED_LANE; LANES]));
        for (lane, &class) in schedule.classes_of(index).iter().enumerate() {
            self.classes.margins[lane] = recipe.margins[class as usize];
            self.base.0[lane] = match schedule.layout().blends() {
                true => schedule.log_prior(class),
                false => block.header().intercepts[lane],
            };
        }
        self.state.read(schedule, block)
    }

    /// Runs the next tile of the block with this `header`, whose `sparse` weights have just met the
    /// same example block. `draws` are the sparse tile's key and first draw.
    pub fn run_tile(
        &mut self,
        (schedule, kernel): (&Schedule, Kernel),
        (header, sparse): (&mut Header, &WeightTable),
        (rows, normalizers): (&Examples, &Normalizers),
        (key, first_draw): (u64, u32),
        mass: &mut Vec<Mass>,
    ) -> Work {
        let tiles = schedule.layout().tiles(header.index, header.part).len();
        let share = step_share(schedule, header, header.tiles_done as usize, tiles);
        let tile = VectorTile {
            rows,
            normalizers,
            classes: &self.classes,
            weights: &mut self.state.weights,
            base: &self.base,
            screen: VectorScreen {
                near_classes: &self.near_classes,
                window_share: self.window_share,
                window_start: first_draw,
            },
            rule: recipe_of(schedule).rule(share),
            held_out_rows: schedule.recipe.hold_out.in_epoch(header.epoch),
            summing: schedule.summing(header.epoch),
            key: !key,
            mass,
        };
        let work = tile.run_on(kernel, &mut self.scratch);
        if recipe_of(schedule).matrix.is_some() {
            // Every row of a matrix has its vector, so the block's own intercepts can serve.
            let learnt = std::mem::take(&mut self.state.weights.intercepts[0]).0;
            header.intercepts.iter_mut().zip(learnt).for_each(|(sum, change)| *sum += change);
            self.base = Lanes(header.intercepts);
        }
        if measures_blend(schedule, header.epoch) {
            let tile = BlendTile {
                rows,
                normalizers,
                class_block: header.index,
                sparse: (sparse, &header.intercepts),
                vectors: (&self.state.weights, &self.base),
                mean_log_prior: -ln(schedule.layout().shape.classes.into()) as f32,
                key,
                mass,
            };
            tile.run_on(kernel);
        } else if measures_blend(schedule, header.epoch - 1) {
            self.state.held_out.add(&normalizers.held_out_of_vectors(rows));
            self.state.blend.add_rows(rows, normalizers);
        }
        work
    }
}

fn recipe_of(schedule: &Schedule) -> &VectorRecipe {
    schedule.vectors.as_ref().expect("only a job with vectors has their state")
}

/// How many features the vectors have. They are the last.
fn features(schedule: &Schedule) -> u32 {
    (recipe_of(schedule).whitener.length() + schedule.vector_lengths.len()) as u32
}

/// The basis of a matrix that is trained as vectors, in the user's units.
fn matrix_basis(schedule: &Schedule) -> Option<VectorBasis> {
    let basis = recipe_of(schedule).matrix.as_ref()?;
    Some(matrix::in_users_units(basis, &schedule.recipe.units.columns))
}

/// The scores that a matrix's `weights`, in the user's units, give the centre of its `basis`.
fn scores_at_centre(basis: &VectorBasis, weights: impl Iterator<Item = Lanes>) -> [f32; LANES] {
    let add = |sums: [f32; LANES], ((centre, _), row): ((f32, f32), Lanes)| {
        std::array::from_fn(|lane| sums[lane] + centre * row.0[lane])
    };
    basis.dimensions().zip(weights).fold([0.0; LANES], add)
}

/// Whether an epoch scores the held-out rows under each candidate blend.
fn measures_blend(schedule: &Schedule, epoch: u32) -> bool {
    let is_measured = schedule.recipe.hold_out.in_epoch(epoch) == HeldOutRows::Measured;
    schedule.layout().blends() && epoch > 0 && is_measured
}

/// The step of tile number `tile` out of `tiles`, as a share of the job's first.
fn step_share(schedule: &Schedule, header: &Header, tile: usize, tiles: usize) -> f64 {
    let factor = match schedule.parent_block(header.index).filter(|_| recipe_of(schedule).inherits)
    {
        _ if schedule.step(header.epoch, tile, tiles) == 0.0 => return 0.0,
        Some(_) => MOST_INHERITED_STEP.min(1.0 / f64::from(schedule.recipe.new_class_step_factor)),
        None => 1.0,
    };
    factor * step_boost(schedule, header) * schedule.share_left(header.epoch, tile, tiles)
}

/// The parts of a split lap are averaged, so each takes a step that is this many times the usual.
fn step_boost(schedule: &Schedule, header: &Header) -> f64 {
    let step = f64::from(recipe_of(schedule).rule(1.0).step);
    let parts = f64::from(schedule.layout().block(header.index).parts);
    (LARGEST_STEP_OF_A_PART / step).clamp(1.0, parts.sqrt())
}
