//! Chooses the power to which the rows' sample weights are raised.
//!
//! Light rows may be outdated, and must then be outvoted. Or they may be as sound as the others, and a model
//! that hardly learns from them has wasted most of its data. Only held-out rows can tell which.

use rotamax_base::Result;
use rotamax_kernel::mix;

use super::{
    fold::Fold,
    losses::Losses,
    sample::{Sample, SampleSize},
};
use crate::Config;

/// The candidates, from the one that changes the weights least.
const POWERS: [f64; 3] = [1.0, 0.5, 0.0];

/// The power of data that has too many classes for a sample to judge. It loses the least when it is wrong.
pub(super) const UNTRIED_POWER: f64 = 0.5;

/// Returns the best power, or `None` if no rows can be held out. Those count by their true weights.
pub(super) fn choose(config: &Config, sample: &Sample, size: SampleSize) -> Result<Option<f64>> {
    // Equal rows with different labels are held out apart, so that it shows whether the weights decide between them.
    let mut rows = sample.first_rows(size);
    rows.iter_mut().for_each(|it| it.draw = mix(it.draw ^ u64::from(it.row.class)));
    let folds = Fold::all(sample, &rows);
    if folds.is_empty() {
        return Ok(None);
    }
    let judge = |power| {
        let config = Config { weight_power: Some(power), ..config.clone() };
        Losses::of(&folds, |_, fold| fold.train(&config))
    };
    let share = rows.len() as f64 / sample.stats.sample_weights().sum(|_| 1.0);
    let mut best = (POWERS[0], judge(POWERS[0])?);
    for &power in &POWERS[1..] {
        let losses = judge(power)?;
        let gain = losses.gain_over(&best.1);
        // What light rows add matters less in all the data than in the sample, and what they spoil does not. So
        // before the weights are ignored altogether, the gain is discounted.
        let discount = if power == 0.0 { share.min(1.0).sqrt().sqrt() } else { 1.0 };
        if gain.mean * discount > gain.error {
            best = (power, losses);
        } else if gain.mean < -gain.error {
            break;
        }
    }
    Ok(Some(best.0))
}
