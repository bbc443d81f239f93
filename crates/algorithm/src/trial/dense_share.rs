//! Chooses how much the dense columns count beside the sparse features, in numbered data.
//!
//! A feature is learnt as fast as its values are large. Ingest sizes the columns without knowing what each kind says, so a
//! one-hot category can starve a few dense columns that say far more. And many whitened columns may be learnt so fast that
//! the model fits their noise. `journal/dense-columns.md` has the measurements.

use rotamax_base::Result;

use super::{
    fold::Fold,
    losses::Losses,
    sample::{Sample, SampleSize},
};
use crate::{Config, DataStats, Row, Whitening};

/// The factors that are tried in turn, for as long as each beats the one before. The lower ones are tried if no higher one wins.
const HIGHER: [f32; 3] = [3.0, 9.0, 27.0];
const LOWER: [f32; 2] = [0.5, 0.25];

/// More dense columns than this are not raised.
pub(super) const MOST_RAISED_COLUMNS: usize = 128;

/// It must do so by this many standard errors.
const STANDARD_ERRORS: f64 = 2.0;

/// Returns the factor on the dense columns and the whitening that applies it, unless they are best as they are.
pub(super) fn choose(
    config: &Config,
    sample: &Sample,
    size: SampleSize,
) -> Result<Option<(f32, Whitening)>> {
    let (stats, sampled) = (sample.stats, sample.first_rows(size));
    let (folds, columns) = (Fold::all(sample, &sampled), columns_of_every_row(sample));
    if folds.is_empty() || (columns.is_empty() && stats.whitening.features().is_empty()) {
        return Ok(None);
    }
    let rows = || sampled.iter().map(|it| it.row);
    let norm = typical_norm(&stats.whitening, rows());
    let (mut best, mut least) = (None, Losses::of(&folds, |_, fold| fold.train(config))?);
    let has_sparse = stats.seen_spreads.len() < stats.shape.features as usize;
    let may_raise = has_sparse && stats.seen_spreads.len() <= MOST_RAISED_COLUMNS;
    let higher = if may_raise { &HIGHER[..] } else { &[] };
    let lower = if stats.whitening.features().is_empty() { &[] } else { &LOWER[..] };
    for factors in [higher, lower] {
        for &factor in factors {
            let further = if factor > 1.0 { &columns[..] } else { &[] };
            let mut whitening = stats.whitening.raised(further, factor);
            whitening.added_norm += (typical_norm(&whitening, rows()) - norm).max(0.0);
            let raised = DataStats { whitening, ..stats.clone() };
            let losses = Losses::of(&folds, |_, fold| fold.train_on(&raised, config))?;
            let gain = losses.gain_over(&least);
            if gain.mean <= STANDARD_ERRORS * gain.error {
                break;
            }
            (best, least) = (Some((factor, raised.whitening)), losses);
        }
        if best.is_some() {
            break;
        }
    }
    Ok(best)
}

/// The dense columns that vary and that no row of the `sample` lacks, in order, each with its mean.
fn columns_of_every_row(sample: &Sample) -> Vec<(u32, f32)> {
    let dense = &sample.stats.seen_spreads;
    let mut sums = vec![(0, 0.0); dense.len()];
    for (feature, value) in sample.rows().flat_map(|it| it.row.nonzeros()) {
        if let Ok(place) = dense.binary_search_by_key(&feature, |it| it.feature) {
            sums[place] = (sums[place].0 + 1, sums[place].1 + f64::from(value));
        }
    }
    let (columns, sampled_rows) = (dense.iter().zip(sums), sample.rows().count());
    let whole = columns.filter(|(it, (rows, _))| it.spread > 0.0 && *rows == sampled_rows);
    whole.map(|(it, (rows, sum))| (it.feature, (sum / rows as f64) as f32)).collect()
}

/// The median `‖x‖²` of some `rows` under a whitening.
fn typical_norm<'a>(whitening: &Whitening, rows: impl Iterator<Item = Row<'a>>) -> f64 {
    let (mut features, mut values) = (Vec::new(), Vec::new());
    let mut norms = Vec::from_iter(rows.map(|row| {
        row.copy_to(&mut features, &mut values);
        whitening.apply(&mut features, &mut values);
        values.iter().map(|&it| f64::from(it) * f64::from(it)).sum::<f64>()
    }));
    norms.sort_unstable_by(f64::total_cmp);
    norms[norms.len() / 2]
}
