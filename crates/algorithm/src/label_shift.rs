//! Keeps rows that are [added](crate::NewRows::Add) to a parent's from teaching it their mix of classes.
//!
//! A week's rows may be of only a few classes. The model would then learn that the others are rare, and give
//! those few classes weights on every common feature. So while it trains, each class's score is shifted by how
//! much commoner the class is among these rows than among all. The shift is no part of the model.
//! `journal/added-rows.md` has the measurements.

use rotamax_base::{Error, Result};
use rotamax_kernel::{exp, ln};

use crate::{ClassStats, DataStats, layout::is_dense};

/// Every class counts as having this many more rows, so that one which the rows lack is still scored.
const EXTRA_ROWS: f64 = 0.1;

/// Each row of a new class needs this many of the old classes, or else they need one in [`PARENT_ROWS_PER_RIVAL`].
const RIVALS_PER_NEW_ROW: u64 = 3;
const PARENT_ROWS_PER_RIVAL: u64 = 10;

/// The rows *lack* a class of which they have under this share of what a sample of the parent's would.
const LACKING_SHARE: f64 = 0.25;

/// Among dense features, a new class can take the rows of about this many classes that the rows lack. The job is
/// refused if those have this share of the parent's rows.
const CLASSES_WITHIN_REACH: f64 = 10.0;
const MOST_SHARE_AT_RISK: f64 = 0.02;

/// Whether the rows of every class have the same features, as they have a number's bins or a vector's numbers. Only a
/// class's own rows can then keep another class away from it.
pub(crate) fn rows_share_features(stats: &DataStats) -> bool {
    stats.has_bins || !stats.vectors.is_empty() || is_dense(stats.shape)
}

/// The share of the parent's rows that are of classes which the added rows lack, beyond what luck would leave out.
pub(crate) fn share_lacking(stats: &DataStats) -> f64 {
    let classes = stats.classes.iter().zip(&stats.earlier_rows).filter(|it| *it.1 > 0);
    let own: u64 = classes.clone().map(|it| it.0.rows).sum();
    let earlier = (stats.all_rows() - stats.shape.rows) as f64;
    let of_class = |(class, &rows): (&ClassStats, &u64)| {
        let (share, expected) = (rows as f64 / earlier, rows as f64 / earlier * own as f64);
        share * (f64::from(class.rows as f64 <= LACKING_SHARE * expected) - exp(-expected))
    };
    classes.map(of_class).sum::<f64>().max(0.0)
}

/// Refuses rows of new classes that come with too few of the parent's classes. Nothing would then show what a
/// new class is not, so it would take every row that has some common feature.
pub(crate) fn check_new_classes(stats: &DataStats) -> Result<()> {
    let classes = stats.classes.iter().map(|it| it.rows).zip(stats.earlier_rows.iter().copied());
    let of_new: u64 = classes.clone().filter(|it| it.1 == 0).map(|it| it.0).sum();
    let (of_old, earlier) = (stats.shape.rows - of_new, stats.all_rows() - stats.shape.rows);
    // A class's rows count only as far as they are like a sample of the parent's.
    let most = |rows: u64| 1 + (2.0 * rows as f64 * of_old as f64 / earlier as f64) as u64;
    let rivals: u64 = classes.filter(|it| it.1 > 0).map(|(own, rows)| own.min(most(rows))).sum();
    let wanted = (RIVALS_PER_NEW_ROW * of_new).min(earlier / PARENT_ROWS_PER_RIVAL);
    let new_classes = stats.earlier_rows.iter().filter(|&&rows| rows == 0).count() as f64;
    let reach = (CLASSES_WITHIN_REACH * new_classes / stats.classes.len() as f64).min(1.0);
    let is_at_risk =
        rows_share_features(stats) && reach * share_lacking(stats) > MOST_SHARE_AT_RISK;
    if rivals >= wanted && !is_at_risk {
        return Ok(());
    }
    Err(Error::bad_input(format!(
        "{of_new} of the rows are of new classes, which would take over the parent's classes unless \
         at least {wanted} rows from all over those come with them. Add a random sample of the parent's \
         rows, or train on all the rows with --new-rows replace"
    )))
}

/// Each class's shift. There are none unless the rows are added to a parent's.
pub(crate) fn of_classes(stats: &DataStats) -> Vec<f32> {
    let share = stats.shape.rows as f64 / stats.all_rows() as f64;
    let of_class = |class: usize| {
        let (own, expected) =
            (stats.classes[class].rows as f64, share * stats.all_rows_of(class) as f64);
        ln((own + EXTRA_ROWS) / (expected + EXTRA_ROWS)) as f32
    };
    (0..stats.earlier_rows.len()).map(of_class).collect()
}
