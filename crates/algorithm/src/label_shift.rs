//! Keeps rows that are [added](crate::NewRows::Add) to a parent's from teaching it their mix of classes.
//!
//! A week's rows may be of only a few classes. The model would then learn that the others are rare, and give
//! those few classes weights on every common feature. So while it trains, each class's score is shifted by how
//! much commoner the class is among these rows than among all. The shift is no part of the model.
//! `journal/added-rows.md` has the measurements.

use rotamax_base::{Error, Result};
use rotamax_kernel::ln;

use crate::DataStats;

/// Every class counts as having this many more rows, so that one which the rows lack is still scored.
const EXTRA_ROWS: f64 = 0.1;

/// Each row of a new class needs this many of the old classes, or else they need one in [`PARENT_ROWS_PER_RIVAL`].
const RIVALS_PER_NEW_ROW: u64 = 3;
const PARENT_ROWS_PER_RIVAL: u64 = 10;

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
    if rivals >= wanted {
        return Ok(());
    }
    Err(Error::bad_input(format!(
        "{of_new} of the rows are of new classes, which would take over the parent's classes unless \
         about {wanted} rows from all over those come with them. Add a random sample of the parent's \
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
