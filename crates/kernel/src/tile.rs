//! The hot loop: one example block against one class block.
//!
//! For each row `x` in turn, with scores `s = scale · (W·x) + c`:
//!
//! ```text
//! a wrong class    g = min(exp(s) / Z, 1)           and exp(s) / R goes into the mass
//! the true class   g = −1 / (1 + exp(s) / R)
//! W −= step · g · x / scale        c −= intercept_step · g        scale ·= decay
//! ```
//!
//! If the true class is elsewhere and the largest `g` is under `τ`, the update is made with
//! probability `g / τ` and is scaled by `τ / g`.

use crate::{
    FeatureNumber, Form, Normalizer, Rows, Tally,
    grid::Rounding,
    lanes::Lanes,
    mix,
    storage::{Counts, Floats, Storage, narrow},
    vector::Vector,
    weights::{Lookahead, gather, scatter},
};

/// How fast one tile learns.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    pub step: f32,
    pub intercept_step: f32,
    /// A row's step is at most this over its `‖x‖²`.
    pub step_cap: f32,
    /// `τ`: updates smaller than this are sampled.
    pub sample_below: f32,
    /// What the L2 penalty multiplies the weights by, for each row.
    pub decay: f64,
}

impl Rates {
    /// Scores the rows and changes nothing.
    pub const STILL: Self =
        Self { step: 0.0, intercept_step: 0.0, step_cap: 1.0, sample_below: 1.0, decay: 1.0 };
}

/// Everything that one tile reads and writes.
pub struct Tile<'a, F> {
    pub rows: Rows<'a, F>,
    pub normalizers: &'a [Normalizer],
    /// By class. Times a row's own weight, it averages 1 over the data set.
    pub class_weights: &'a [f32],
    pub rates: Rates,
    /// The seed of this tile's draws.
    pub key: u64,
    pub first_class: u32,
    /// One for each lane. Their number is the block's width.
    pub intercepts: &'a mut [f32],
    /// Feature by feature, one for each lane. The true weights are these times `scale`.
    pub weights: &'a mut [f32],
    pub form: &'a mut Form,
    pub scale: &'a mut f64,
    /// The power of two that every change to `weights` is a multiple of.
    pub spacing: f32,
    pub tallies: &'a mut [Tally],
}

#[inline(always)]
pub(crate) fn run_at_width<V: Vector, const N: usize, F: FeatureNumber>(mut tile: Tile<F>) {
    let (weights, rows) = (std::mem::take(&mut tile.weights), tile.rows.heads.len());
    assert!(rows == tile.normalizers.len() && rows == tile.tallies.len());
    assert_eq!(weights.len(), tile.rows.feature_count as usize * Lanes::<V, N>::WIDTH);
    // The portable kernel keeps to floats, so that the others are held to the plainest form.
    if *tile.form == Form::Fresh && V::LANES > 1 {
        *tile.form = narrow(weights, tile.spacing);
    }
    let mut rows_done = 0;
    if let Form::Counts { peak } = *tile.form {
        let mut counts = Counts::new(weights, tile.spacing, peak);
        rows_done = run_rows::<V, N, F>(&mut tile, &mut counts, 0);
        *tile.form = Form::Counts { peak: counts.peak() };
        if rows_done == rows {
            return;
        }
        tile.form.restore(weights, tile.spacing);
        *tile.form = Form::Floats;
    }
    run_rows::<V, N, F>(&mut tile, &mut Floats(weights), rows_done);
}

/// Runs from row `first` to the end, or to a row whose update `weights` has no room for. Returns
/// where it stopped.
#[inline(always)]
fn run_rows<V: Vector, const N: usize, F: FeatureNumber>(
    tile: &mut Tile<F>,
    weights: &mut impl Storage<V, N>,
    first: usize,
) -> usize {
    let Tile { mut rows, normalizers, class_weights, rates, first_class, spacing, .. } = *tile;
    let (tile_key, tallies) = (tile.key, &mut *tile.tallies);
    rows.by_ref().take(first).for_each(drop);
    let mut lookahead = Lookahead::new(rows.features);
    let mut intercepts = Lanes::<V, N>::load(tile.intercepts);
    let (mut scale, mut stop) = (*tile.scale, tallies.len());

    for (i, (head, features, values)) in (first..).zip(rows) {
        let Normalizer { log_rest, rest_share } = normalizers[i];
        let weight = head.weight * class_weights[head.class as usize];
        let key = tile_key.wrapping_add(i as u64);
        let (draw, dither) = uniform_pair(key);
        let scale_before = scale;
        scale *= rates.decay;

        // SAFETY: `Rows` keeps its features under `feature_count`, and each of those has weights.
        let dot: Lanes<V, N> = unsafe { gather(weights, features, values, &mut lookahead) };
        let mut scores = dot.mul_add(Lanes::splat(scale as f32), intercepts);
        let true_lane = head.class.wrapping_sub(first_class) as usize;
        let true_score = if true_lane < Lanes::<V, N>::WIDTH {
            Some(scores.replace(true_lane, f32::MIN))
        } else {
            None
        };
        let masses = scores.add(Lanes::splat(-log_rest)).exp();
        tallies[i] = Tally::of_mass(masses.sum(), dither);

        let mut gradient = masses.mul(Lanes::splat(rest_share)).min(Lanes::splat(1.0));
        let mut boost = 1.0;
        if let Some(score) = true_score {
            tallies[i] = tallies[i].with_true_score(score);
            gradient.replace(true_lane, -1.0 / (1.0 + Vector::exp(score - log_rest)));
        } else {
            let largest = gradient.largest().mul(V::splat(weight));
            if !largest.any_above(V::splat(draw * rates.sample_below)) {
                continue;
            }
            boost = (rates.sample_below / largest.max_lane()).max(1.0);
        }

        // The share of the step that the cap leaves to this row.
        let share = (rates.step_cap / (rates.step * head.squared_norm)).min(weight) * boost;
        let change = gradient.mul(Lanes::splat(-share * rates.step / scale as f32));
        if !weights.has_room(change, head.squared_norm) {
            (scale, stop) = (scale_before, i);
            break;
        }
        scatter(weights, features, values, change, Rounding::new(spacing, !key));
        intercepts = gradient.mul_add(Lanes::splat(-share * rates.intercept_step), intercepts);
    }
    intercepts.store(tile.intercepts);
    *tile.scale = scale;
    stop
}

/// Two independent numbers, uniform in (0, 1).
#[inline(always)]
fn uniform_pair(position: u64) -> (f32, f32) {
    const UNIT: f32 = 1.0 / (1 << 24) as f32;
    let bits = mix(position);
    (((bits >> 40) as i32 | 1) as f32 * UNIT, (bits as i32 & 0xff_ffff | 1) as f32 * UNIT)
}
