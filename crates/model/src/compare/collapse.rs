//! Finds the classes that a new model has lost. Among hundreds of classes one is under a point of any
//! mean, so the tolerance for the luck of training would hide it. See journal/weekly-gate.md.

use super::estimate::Outcomes;

/// A class can be lost only if the old model was right on this many of its rows.
const FEWEST_RIGHT_ROWS: u64 = 10;
/// A class has collapsed if it keeps at most one in this many of its right answers.
const KEPT_ONE_IN: u64 = 4;
/// The chance that the luck of the rows alone makes any class seem to have collapsed.
pub(super) const FALSE_ALARM: f64 = 0.01;

/// What has become of one label's class.
#[derive(Clone)]
pub(super) struct Fate {
    pub outcomes: Outcomes,
    /// Whether the new model lacks the class.
    pub is_gone: bool,
    /// Other labels' rows that the old model took for this class, and that the new one gets right. If
    /// two classes have the same rows, a seed decides which gets them all.
    pub freed_rows: u64,
}

/// Says for each label whether its class is lost. Its recall must have fallen by more than `margin`.
pub(super) fn lost_classes(fates: &[Fate], margin: f64) -> Vec<bool> {
    let is_judged =
        |Fate { outcomes, .. }: &&Fate| outcomes.both_right + outcomes.broken >= FEWEST_RIGHT_ROWS;
    let level = FALSE_ALARM / fates.iter().filter(is_judged).count() as f64;
    let is_lost = |fate: &Fate| {
        let Outcomes { rows, both_right, fixed, broken } = fate.outcomes;
        let has_collapsed = || {
            KEPT_ONE_IN * (both_right + fixed) <= both_right + broken
                && sign_test(broken, fixed + fate.freed_rows) < level
        };
        is_judged(&fate)
            && broken.saturating_sub(fixed) as f64 > margin * rows as f64
            && (fate.is_gone || has_collapsed())
    };
    fates.iter().map(is_lost).collect()
}

/// The chance of at most `wins` heads in `losses + wins` tosses of a fair coin.
pub(super) fn sign_test(losses: u64, wins: u64) -> f64 {
    let tosses = (losses + wins) as f64;
    let mut log_term = -tosses * std::f64::consts::LN_2;
    let mut chance = log_term.exp();
    for heads in 1..=wins {
        log_term += ((tosses - heads as f64 + 1.0) / heads as f64).ln();
        chance += log_term.exp();
    }
    chance
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sign_test_is_the_binomial_tail() {
        for (losses, wins, chance) in
            [(10, 0, 1.0 / 1024.0), (8, 2, 56.0 / 1024.0), (5001, 5000, 0.5)]
        {
            assert!((sign_test(losses, wins) / chance - 1.0).abs() < 1e-6, "{losses} {wins}");
        }
    }
}
