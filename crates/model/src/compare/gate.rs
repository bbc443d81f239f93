//! Decides whether the new model may take the old one's place.

use rotamax_base::{Error, Result};
use serde::Serialize;

use super::Estimate;

/// The default of [`Limits::new`]'s `tolerance`. Models that differ only in their seed stay within
/// it, and on real text one that has lost a tenth of its rows does not: see journal/weekly-gate.md.
pub const DEFAULT_TOLERANCE: f64 = 0.5;

/// The log-loss that goes with one point of top-1 when a model of real text loses rows or a column.
const LOG_LOSS_PER_POINT: f64 = 0.08;

/// A model passes only if the rows rule out a loss of this share of right answers, or of twice the tolerance.
const LARGE_LOSS: f64 = 0.05;

/// How far the new model may differ from the old one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Limits {
    tolerance: f64,
    max_churn: Option<f64>,
}

impl Default for Limits {
    fn default() -> Self {
        Self { tolerance: DEFAULT_TOLERANCE, max_churn: None }
    }
}

impl Limits {
    /// `tolerance` is the change, in percentage points, that is put down to the luck of training.
    /// `max_churn` is the largest share of the test rows whose best label may change.
    pub fn new(tolerance: Option<f64>, max_churn: Option<f64>) -> Result<Self> {
        let tolerance = tolerance.unwrap_or(DEFAULT_TOLERANCE);
        if !(0.0..=100.0).contains(&tolerance) {
            return Err(Error::bad_input(format!(
                "the tolerance is {tolerance}; give percentage points from 0 to 100, such as 0.5"
            )));
        }
        if let Some(share) = max_churn.filter(|share| !(0.0..=1.0).contains(share)) {
            return Err(Error::bad_input(format!(
                "the limit on churn is {share}; give a share from 0 to 1, such as 0.2 for 20%"
            )));
        }
        Ok(Self { tolerance, max_churn })
    }

    pub(super) fn tolerance(&self) -> f64 {
        self.tolerance
    }

    pub(super) fn max_churn(&self) -> Option<f64> {
        self.max_churn
    }

    /// Returns the tolerance in the units of a share, or else of the log-loss.
    pub(super) fn margin(&self, is_share: bool) -> f64 {
        self.tolerance * if is_share { 0.01 } else { LOG_LOSS_PER_POINT }
    }

    /// Returns the fall of top-1 that the rows must rule out.
    pub(super) fn large_loss(&self) -> f64 {
        LARGE_LOSS.max(2.0 * self.margin(true))
    }

    /// Returns the limit on churn, if the share `changed` is above it.
    pub(super) fn churn_limit_under(&self, changed: f64) -> Option<f64> {
        self.max_churn.filter(|&most| changed > most)
    }
}

/// By how much each metric of a sound model may be worse, because [its new classes take rows](super::taken_rows).
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Excuses {
    pub top1: f64,
    pub old_classes_top1: f64,
    pub log_loss: f64,
}

/// What the test rows show about one metric.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Same,
    /// The whole interval is within the tolerance.
    Close,
    Better,
    Worse,
    Unclear,
    /// The rows cannot show how the old model does.
    CannotTell,
}

impl Verdict {
    /// Judges the change of a metric. Only an interval that is wholly beyond `margin` is a change.
    pub fn of(change: Estimate, more_is_better: bool, margin: f64) -> Self {
        let Estimate { low, high, .. } = change;
        let (least_gain, most_gain) = if more_is_better { (low, high) } else { (-high, -low) };
        if most_gain < -margin {
            Self::Worse
        } else if least_gain > margin {
            Self::Better
        } else if low == 0.0 && high == 0.0 {
            Self::Same
        } else if -margin <= low && high <= margin {
            Self::Close
        } else {
            Self::Unclear
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Same => "same",
            Self::Close => "close",
            Self::Better => "better",
            Self::Worse => "worse",
            Self::Unclear => "unclear",
            Self::CannotTell => "cannot tell",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_interval_beyond_the_tolerance_is_a_change() {
        for (low, high, of_share, of_loss) in [
            (0.0, 0.0, Verdict::Same, Verdict::Same),
            (-0.4, -0.1, Verdict::Close, Verdict::Close),
            (-0.9, -0.4, Verdict::Unclear, Verdict::Unclear),
            (-0.9, -0.6, Verdict::Worse, Verdict::Better),
            (0.6, 0.6, Verdict::Better, Verdict::Worse),
            (f64::NEG_INFINITY, f64::INFINITY, Verdict::Unclear, Verdict::Unclear),
        ] {
            let change = Estimate { value: high, low, high };
            let verdicts = [true, false].map(|is_share| Verdict::of(change, is_share, 0.5));
            assert_eq!(verdicts, [of_share, of_loss], "{change:?}");
        }
    }
}
