//! An extra penalty on the weights of common features, paid at the end of each lap.
//!
//! With many rows, a class block sees most common features a few times by chance. Without this
//! penalty it would use them to memorise its rows, and more epochs would make the model worse.
//! If chance alone would put a feature in `e` of the block's own rows, then
//!
//! ```text
//! the feature's weights ·= exp(−strength · e / (e + 2))
//! ```

use rotamax_kernel::{WeightRow, exp, mix};

use crate::recipe::Recipe;

/// The fixed-point representation of a factor of 1.
const ONE: f64 = (1 << 15) as f64;

/// Most features are rare, and would pay too little to be worth the time.
const LARGEST_FACTOR: i32 = (0.99 * ONE) as i32;

/// Shrinks one class block's rows, which must come in feature order.
pub(crate) struct Shrinkage {
    /// For each range of features of about equal frequency, where it ends and its factor. The range
    /// of the commonest features is last.
    ranges: Vec<(u32, i32)>,
    key: u64,
}

impl Shrinkage {
    /// Prepares to shrink one block. `own_share` is the share of all rows whose class is in the
    /// block, and `key` seeds the rounding.
    pub fn new(recipe: &Recipe, strength: f64, own_share: f64, key: u64) -> Self {
        let range = |(k, &end): (usize, &u32)| {
            let least_rows = 1_u64 << k;
            let pays = least_rows < recipe.exempt_feature_rows;
            let by_chance = if pays { 1.4 * least_rows as f64 * own_share } else { 0.0 };
            (end, (ONE * exp(-strength * by_chance / (by_chance + 2.0))) as i32)
        };
        Self { ranges: recipe.frequency_steps.iter().enumerate().map(range).collect(), key }
    }

    /// The shrunken row, rounded at random. The feature pays only this `share` of the penalty.
    #[inline]
    pub fn apply(&mut self, feature: u32, row: &WeightRow, share: f64) -> WeightRow {
        while self.ranges.pop_if(|&mut (end, _)| end <= feature).is_some() {}
        let Some(&(_, factor)) = self.ranges.last() else { return *row };
        let factor = ONE as i32 - ((ONE - f64::from(factor)) * share) as i32;
        if factor > LARGEST_FACTOR {
            return *row;
        }
        let dither = (mix(self.key ^ u64::from(feature)) >> 49) as i32;
        let mut shrunken = *row;
        for weight in &mut shrunken.0 {
            *weight = ((i32::from(*weight) * factor + dither) >> 15) as i16;
        }
        shrunken
    }
}
