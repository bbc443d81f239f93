//! Keeps the level of a model's scores from drifting.
//!
//! Adding one number to every intercept changes no probability, so nothing in training holds the
//! scores at any level. Each warm start would pass its level on to the next, until it left the range
//! in which a warm start can measure its first normalizers. So if the level has strayed, a lap ends
//! by adding a correction to the *model's* intercepts. Training goes on with its own.
//!
//! Every class block must add the same number. So each takes it from the same few normalizers, when
//! its lap meets the first example block.

use crate::Normalizer;

/// The level is the `ln Z` that only one in this many of [`MEASURED_ROWS`] rows is under. Low rows
/// matter most, because masses that are too large can still be measured.
const ROWS_PER_LOW_ROW: usize = 32;
const MEASURED_ROWS: usize = 256;

/// A level between these is left alone, and any other is brought back to zero.
const LOWEST_LEVEL: f32 = -4.0;
const HIGHEST_LEVEL: f32 = 5.0;

/// Returns the correction to training's scores, given the normalizers of the first example block.
///
/// A screened job's scores are never raised. Its lowest normalizers are those of unlucky draws, and
/// raising its scores made the first loss of a warm start less accurate.
pub(crate) fn correction(normalizers: &[Normalizer], is_screened: bool) -> f32 {
    let mut logs = Vec::from_iter(normalizers.iter().take(MEASURED_ROWS).map(|it| it.log_total()));
    logs.sort_unstable_by(f32::total_cmp);
    let Some(&level) = logs.get(logs.len() / ROWS_PER_LOW_ROW) else { return 0.0 };
    let has_strayed = level > HIGHEST_LEVEL || (level < LOWEST_LEVEL && !is_screened);
    if has_strayed { -level } else { 0.0 }
}
