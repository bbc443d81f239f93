//! The recipe: where training starts, how fast each tile learns, and what ends an epoch.

use rotamax_base::{Buffer, Error, Result};
use rotamax_kernel::{FeatureNumber, Form, Rates, Rows, Tile, hash_words, ln, suit_counts};
use serde::{Deserialize, Serialize};

use crate::{
    ClassBlock, ClassWeight, Column, Config, DataStats, ExampleBlock, Kernel, Layout, Normalizer,
    Shape, Tally, class_block::Parts, columns, example_block::AnyRows, packed::MAX_BLOCK_BYTES,
    shape::label_key,
};

/// The default `C` for rows of unit length.
const DEFAULT_C: f64 = 30.0;

const DEFAULT_STEP: f64 = 4.0;

/// No row moves its own scores more than this many times as far as a typical row does at first, so
/// that a few huge or heavy rows cannot wreck a model.
const STEP_CAP: f64 = 2.0;

/// Intercepts learn like a feature that holds this share of a typical row's `‖x‖²`.
const INTERCEPT_SHARE: f64 = 0.05;

/// `τ`: updates smaller than this are sampled.
const SAMPLE_BELOW: f32 = 0.03;

/// The penalty shrinks the weights by at most e to this power in a lap. A larger step would only
/// forget more of the data, and the L2 factor would leave the range of an `f32`.
const MAX_LAP_DECAY: f64 = 8.0;

/// A warm start measures its first masses against this. A tally then spans `ln R` from −6 to 15,
/// where nearly all of a trained model's rows lie.
const UNMEASURED: Normalizer = Normalizer { log_rest: 6.0, rest_share: 0.0 };

/// Spacings of the weights' grid in a typical change, for each epoch of the job.
const GRID_FINENESS: f64 = 8.0;

/// This changes the speed alone.
const COUNTS_PAY_FROM_READS: u64 = 200;

/// The prior of a class that has no weight.
const MIN_PRIOR: f64 = 1e-12;

/// A loss of 1 in a [`LossSum`].
const LOSS_ONE: f64 = (1 << 24) as f64;

/// The sum of some examples' weighted log-losses, in fixed point so that order does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossSum(u64);

impl LossSum {
    pub fn mean(self, rows: u64) -> f64 {
        self.0 as f64 / LOSS_ONE / rows as f64
    }

    pub fn add(&mut self, other: Self) {
        self.0 = self.0.saturating_add(other.0);
    }
}

/// One job's training, as pure functions. Epochs count from 1; epoch 0 is the initial state.
#[derive(Clone, Debug)]
pub struct Schedule {
    layout: Layout,
    epochs: u32,
    /// One for a warm start: the parent's normalizers must be measured before anything is learnt.
    measuring_epochs: u32,
    seed: u64,
    first_step: f64,
    step_cap: f32,
    spacing: f32,
    typical_norm: f64,
    c: f64,
    /// `λ`: the objective is the mean loss plus `λ·‖W‖²/2`.
    penalty: f64,
    /// Times a row's own weight, these average 1 over the data set.
    class_weights: Vec<f32>,
    priors: Vec<f64>,
    columns: Vec<Column>,
    kernel: Kernel,
}

impl Schedule {
    pub fn new(config: &Config, stats: &DataStats) -> Result<Self> {
        config.validate()?;
        check_stats(stats)?;
        check_recipe(config, stats)?;
        let layout = Layout::new(config, stats.shape);
        if layout.block_buffer_bytes > MAX_BLOCK_BYTES {
            return Err(Error::no_room("a class block would be over 16 GiB; lower block_width"));
        }
        let factors = class_factors(config, stats)?;
        let totals: Vec<f64> =
            stats.classes.iter().zip(&factors).map(|(class, f)| class.weight * f).collect();
        let total: f64 = totals.iter().sum();
        if !(total > 0.0 && total.is_finite()) {
            return Err(Error::bad_input("every row's weight is zero; some must be positive"));
        }
        let mean_weight = total / stats.shape.rows as f64;
        let typical_norm =
            if stats.typical_norm > 0.0 { stats.typical_norm.clamp(1e-20, 1e20) } else { 1.0 };
        let c = config.c.unwrap_or(DEFAULT_C / typical_norm).clamp(1e-100, 1e100);
        let step = config.step.unwrap_or_else(|| default_step(config, stats.shape));
        let first_step = (step / typical_norm).min(MAX_LAP_DECAY * c * mean_weight);
        let measuring_epochs = u32::from(config.parent.is_some());
        Ok(Self {
            layout,
            epochs: config.last_epoch(),
            measuring_epochs,
            seed: config.seed,
            first_step,
            step_cap: (STEP_CAP * step) as f32,
            spacing: spacing(first_step, typical_norm, stats.shape, config.epochs),
            typical_norm,
            c,
            penalty: 1.0 / (c * total),
            class_weights: factors
                .iter()
                .map(|f| ((f / mean_weight) as f32).min(f32::MAX))
                .collect(),
            priors: totals.iter().map(|class| (class / total).max(MIN_PRIOR)).collect(),
            columns: stats.columns.clone(),
            kernel: Kernel::fastest(),
        })
    }

    /// Runs tiles with other instructions than the fastest. The bits stay the same.
    #[must_use]
    pub fn with_kernel(self, kernel: Kernel) -> Self {
        Self { kernel, ..self }
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The last epoch. A warm start has one more than its configuration says: its first only scores.
    pub fn epochs(&self) -> u32 {
        self.epochs
    }

    /// The configuration's `C`, or the default for this data.
    pub fn c(&self) -> f64 {
        self.c
    }

    /// `λ`: the objective is the mean loss plus `λ·‖W‖²/2`.
    pub fn penalty(&self) -> f64 {
        self.penalty
    }

    /// A class block at epoch 0: no weights, and the log prior for intercepts. The buffer may be
    /// dirty, and is replaced if it is too small.
    pub fn initial_block(&self, class_block: u32, buffer: Buffer) -> ClassBlock {
        let mut block = ClassBlock::zeroed(&self.layout, class_block, buffer);
        block.header.spacing = self.spacing;
        let priors = &self.priors[block.classes().start as usize..];
        for (intercept, &prior) in block.intercepts_mut().iter_mut().zip(priors) {
            *intercept = ln(prior) as f32;
        }
        block
    }

    /// Unpacks a class block straight into the form in which its next tile will want it.
    pub fn unpack_for_tiles(&self, packed: Buffer) -> Result<ClassBlock> {
        ClassBlock::unpack_as(packed, self.counts_pay())
    }

    pub fn initial_normalizers(&self, examples: &ExampleBlock) -> Vec<Normalizer> {
        if self.measuring_epochs > 0 {
            return vec![UNMEASURED; examples.rows()];
        }
        let priors = examples.heads().iter().map(|head| self.priors[head.class as usize]);
        priors.map(Normalizer::from_probability).collect()
    }

    /// Trains `block` on one example block, whose normalizers are those of `epoch − 1`, and
    /// overwrites `tallies` with what it found.
    pub fn run_tile(
        &self,
        epoch: u32,
        block: &mut ClassBlock,
        example_block: u32,
        examples: &ExampleBlock,
        normalizers: &[Normalizer],
        tallies: &mut [Tally],
    ) {
        if self.layout.lap_position(block.index(), example_block) == 0 {
            columns::enter_lap(&self.columns, block);
        }
        if !(self.counts_pay() && examples.suits_counts && suit_counts(&[block.header.spacing])) {
            block.floats_mut();
            block.form = Form::Floats;
        }
        let at = (epoch, example_block);
        match examples.any_rows() {
            AnyRows::Narrow(rows) => self.run_rows(at, block, rows, normalizers, tallies),
            AnyRows::Wide(rows) => self.run_rows(at, block, rows, normalizers, tallies),
        }
    }

    fn run_rows<F: FeatureNumber>(
        &self,
        (epoch, example_block): (u32, u32),
        block: &mut ClassBlock,
        rows: Rows<F>,
        normalizers: &[Normalizer],
        tallies: &mut [Tally],
    ) {
        let (class_block, first_class) = (block.index(), block.classes().start);
        let (spacing, scale_before) = (block.header.spacing, block.header.scale);
        let key = hash_words(&[self.seed, epoch.into(), class_block.into(), example_block.into()]);
        let Parts { intercepts, weights, form, scale } = block.parts_mut();
        self.kernel.run(Tile {
            rows,
            normalizers,
            class_weights: &self.class_weights,
            rates: self.rates(epoch, self.layout.lap_position(class_block, example_block)),
            key,
            first_class,
            intercepts,
            weights,
            form,
            scale,
            spacing,
            tallies,
        });
        columns::refund_penalty(&self.columns, block, block.header.scale / scale_before, key);
    }

    /// Whether a lap reads each weight often enough to be worth turning it into a count and back.
    fn counts_pay(&self) -> bool {
        let shape = self.layout.shape;
        shape.nonzeros / u64::from(shape.features.max(1)) >= COUNTS_PAY_FROM_READS
    }

    /// The step falls linearly to zero over the job, a little with each tile.
    fn rates(&self, epoch: u32, lap_position: u32) -> Rates {
        assert!((1..=self.epochs).contains(&epoch), "there is no epoch {epoch}");
        if epoch <= self.measuring_epochs {
            return Rates::STILL;
        }
        let lap_share =
            (f64::from(lap_position) + 0.5) / f64::from(self.layout.shape.example_blocks);
        let epochs_left = f64::from(self.epochs - epoch + 1) - lap_share;
        let left = epochs_left / f64::from(self.epochs - self.measuring_epochs);
        let step = self.first_step * left;
        Rates {
            step: step as f32,
            intercept_step: (step * INTERCEPT_SHARE * self.typical_norm) as f32,
            step_cap: self.step_cap,
            sample_below: SAMPLE_BELOW,
            decay: 1.0 / (1.0 + step * self.penalty),
        }
    }

    /// Ends a lap, after its last tile: the L2 factor is multiplied into the weights.
    pub fn finish_lap(&self, epoch: u32, block: &mut ClassBlock) {
        block.fold_scale(hash_words(&[self.seed, epoch.into(), block.index().into()]));
        columns::leave_lap(&self.columns, block);
    }

    /// Ends an epoch for one example block. `total` holds each class block's tallies exactly once.
    pub fn next_normalizers(
        &self,
        examples: &ExampleBlock,
        old: &[Normalizer],
        total: &[Tally],
    ) -> (Vec<Normalizer>, LossSum) {
        assert!(examples.rows() == old.len() && examples.rows() == total.len());
        let mut sum = LossSum::default();
        let rows = examples.heads().iter().zip(old).zip(total);
        let next = rows.map(|((head, old), &total)| {
            let (next, loss) = old.next(total);
            let weight = head.weight * self.class_weights[head.class as usize];
            sum.add(LossSum((loss * f64::from(weight) * LOSS_ONE + 0.5) as u64));
            next
        });
        (next.collect(), sum)
    }

    /// An epoch's mean log-loss, each example being scored just before it was learnt from.
    pub fn mean_loss(&self, sum: LossSum) -> f64 {
        sum.mean(self.layout.shape.rows)
    }
}

/// A short job must hurry, if it sees each class only a few times and has no parent to start from.
fn default_step(config: &Config, shape: Shape) -> f64 {
    let rows_per_class = shape.rows as f64 / f64::from(shape.classes);
    let hurry = (5.0 / f64::from(config.epochs)).min((500.0 / rows_per_class).sqrt());
    DEFAULT_STEP * if config.parent.is_some() { 1.0 } else { hurry.clamp(1.0, 4.0) }
}

/// The grid follows the largest change that a typical non-zero can make. A longer job ends closer
/// to the optimum, so its grid is finer.
fn spacing(first_step: f64, typical_norm: f64, shape: Shape, epochs: u32) -> f32 {
    let nonzeros = (shape.nonzeros as f64 / shape.rows as f64).max(1.0);
    let largest_change = first_step * (typical_norm / nonzeros).sqrt();
    let wanted =
        (largest_change / (GRID_FINENESS * f64::from(epochs.max(10)))).clamp(1e-25, 1e25) as f32;
    // Clearing the mantissa rounds down to a power of two.
    f32::from_bits(wanted.to_bits() & 0x7f80_0000)
}

fn check_stats(stats: &DataStats) -> Result<()> {
    let shape = stats.shape;
    if shape.rows == 0 {
        Err(Error::bad_input("the data has no rows"))
    } else if shape.classes < 2 {
        Err(Error::bad_input("the data has only one class; a classifier needs two or more"))
    } else if stats.classes.len() != shape.classes as usize || shape.example_blocks == 0 {
        Err(Error::damaged("the data set's statistics do not match its shape"))
    } else {
        Ok(())
    }
}

/// Recipe 2 added the rescaling of columns. On all other data it gives recipe 1's bits.
fn check_recipe(config: &Config, stats: &DataStats) -> Result<()> {
    if config.recipe == 1 && !stats.columns.is_empty() {
        return Err(Error::bad_input(
            "the data has columns that are out of scale, for which this build has recipe 2, not \
             recipe 1; train again with recipe 2, or use the build that had recipe 1",
        ));
    }
    Ok(())
}

/// What the configuration multiplies each class's sample weights by.
fn class_factors(config: &Config, stats: &DataStats) -> Result<Vec<f64>> {
    let classes = &stats.classes;
    let even_share = classes.iter().map(|class| class.weight).sum::<f64>() / classes.len() as f64;
    let mut factors: Vec<f64> = classes
        .iter()
        .map(|class| match config.class_weight {
            ClassWeight::Balanced if class.weight > 0.0 => even_share / class.weight,
            _ => 1.0,
        })
        .collect();
    for (label, weight) in &config.label_weights {
        let key = label_key(label);
        let class = classes.iter().position(|class| class.label_key == key).ok_or_else(|| {
            Error::bad_input(format!("`{label}` has a weight, but no row has that label"))
        })?;
        factors[class] *= weight;
    }
    Ok(factors)
}
