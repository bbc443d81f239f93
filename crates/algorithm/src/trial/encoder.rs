//! Deals with a vector whose encoder was fitted to the labels of the training rows.
//!
//! Such a vector looks far better than it is on every row that the encoder has learnt, held out or not. Only other rows can
//! weigh it, and the user must name those with [`Config::calibration_group`]. A truly good encoder can give the same data, so
//! the signs of a fitted one earn only a warning. `journal/fitted-encoders.md` has the measurements.

use rotamax_base::{Error, Result};
use rotamax_kernel::ln;

use super::{
    fold::Fold,
    losses::Losses,
    sample::{Sample, SampleSize},
};
use crate::{Config, Row};

/// The signs are that the other columns have under this share of the priors' loss, that the vectors take that down to this
/// share again, and that the other columns are then left with under the next share of their weight.
const SHARE_OF_LOSS: f64 = 0.7;
const SHARE_OF_WEIGHT: f32 = 0.35;

/// The sample must have this many rows of the calibration group.
const FEWEST_ROWS_OF_THE_GROUP: usize = 50;

/// Whether the vectors displace other columns that say much of the label.
pub(super) fn has_signs(config: &Config, sample: &Sample, size: SampleSize) -> Result<bool> {
    let rows = sample.first_rows(size);
    let mut without_vectors = rows.clone();
    without_vectors.iter_mut().for_each(|it| it.row.vector = None);
    let Some(&fold) = Fold::all(sample, &rows).first() else { return Ok(false) };
    let blocks = fold.train(config)?;
    if blocks[0].gaps().first().is_none_or(|sparse| sparse.alone * SHARE_OF_WEIGHT < 1.0) {
        return Ok(false);
    }
    let loss = |fold| Losses::of(&[fold], |_, _| Ok(blocks.clone())).map(|it| it.mean());
    let (of_all, of_others) = (loss(fold)?, loss(fold.of_rows(&without_vectors))?);
    let weights = sample.stats.classes.iter().map(|it| it.weight).filter(|&it| it > 0.0);
    let total: f64 = weights.clone().sum();
    let of_priors: f64 = weights.map(|it| -it / total * ln(it / total)).sum();
    Ok(of_all < SHARE_OF_LOSS * of_others && of_others < SHARE_OF_LOSS * of_priors)
}

/// The share of the rows that are in the group with this `name`.
pub(super) fn share_of_group(name: &str, sample: &Sample) -> Result<f64> {
    let (group, rows) = (Row::group_named(name.as_bytes()), sample.rows().count());
    let count = sample.rows().filter(|it| it.row.group == group).count();
    if count < FEWEST_ROWS_OF_THE_GROUP {
        return Err(Error::bad_input(format!(
            "only {count} of {rows} sampled rows have `{name}` in their --group-column, and \
             --calibration-group needs {FEWEST_ROWS_OF_THE_GROUP}; check its spelling, or put more rows in that group"
        )));
    }
    Ok(count as f64 / rows as f64)
}
