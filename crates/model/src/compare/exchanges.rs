//! Measures whether two classes that the old model can hardly tell apart have exchanged their labels.
//!
//! The old model then loses only the little that it knew of the two, so no [move](super::moved_labels) shows. But a model that
//! has lost just that would pass. The rows' likelihood under the old model, with the two exchanged and without, decides.

use std::collections::BTreeMap;

use rotamax_kernel::ln;
use serde::{Deserialize, Serialize};

use super::label_odds::UNITS_PER_LOSS;
use crate::Answer;

/// With more classes than this, two are too small a part of the rows to be worth the memory.
pub(super) const MOST_CLASSES: usize = 256;

/// A class that is not among a row's best few counts as this much less likely than the last of them, in natural logarithms.
const BEYOND_THE_BEST: f64 = 0.5;

/// The sums over one label's rows from which each exchange can be judged. Losses are in [`UNITS_PER_LOSS`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ExchangeSums {
    /// By how much the old model's loss would fall if a class that is never among its best few had the label.
    usual_gain: i64,
    /// For each other class, by how much more it would fall, and the rows that have it as their answer.
    rivals: BTreeMap<u32, (i64, u64)>,
}

impl ExchangeSums {
    /// Adds a row to which the old model gives this answer.
    pub fn add(&mut self, old: &Answer) {
        let (Some(loss), Some(&last)) = (old.loss(), old.partial.best().last()) else { return };
        let behind = loss - old.partial.loss_of(last);
        let usual = if behind > 0.0 { 0.0 } else { behind - BEYOND_THE_BEST };
        self.usual_gain = self.usual_gain.saturating_add((usual * UNITS_PER_LOSS) as i64);
        for (place, &best) in old.partial.best().iter().enumerate() {
            let more = ((loss - old.partial.loss_of(best) - usual) * UNITS_PER_LOSS) as i64;
            self.add_rival(best.class, (more, u64::from(place == 0)));
        }
    }

    fn add_rival(&mut self, class: u32, (more, rows): (i64, u64)) {
        let sums = self.rivals.entry(class).or_default();
        *sums = (sums.0.saturating_add(more), sums.1 + rows);
    }

    pub fn merge(&mut self, other: Self) {
        self.usual_gain = self.usual_gain.saturating_add(other.usual_gain);
        other.rivals.into_iter().for_each(|(class, sums)| self.add_rival(class, sums));
    }

    pub fn memory_bytes(&self) -> u64 {
        (2 * size_of::<(u32, (i64, u64))>() * self.rivals.len()) as u64
    }

    /// What the old model would gain on these rows, in log-likelihood and in right answers, if the class `other` had the
    /// label in place of its `own`.
    fn gain(&self, own: u32, other: u32) -> [f64; 2] {
        let [(_, right), (more, answers)] =
            [own, other].map(|it| self.rivals.get(&it).copied().unwrap_or_default());
        [(self.usual_gain as f64 + more as f64) / UNITS_PER_LOSS, answers as f64 - right as f64]
    }
}

/// One label that both models have.
pub(super) struct Label<'a> {
    pub old_class: u32,
    pub sums: &'a ExchangeSums,
    /// The new model's log-likelihood of its rows, less the old one's.
    pub gain_of_new: f64,
}

/// Two of the old model's classes, and what it gains in log-likelihood and in right answers if they are exchanged.
pub(super) struct Exchange {
    pub classes: [u32; 2],
    pub gains: [f64; 2],
}

/// Returns the exchanges that gain more than it takes to name them, best first. No two share a class. The new model must
/// gain as much on their rows, or it shares the old one's view of them, as a model does its own.
pub(super) fn exchanges(labels: &[Label]) -> Vec<Exchange> {
    let (cost, mut found) = (2.0 * ln(labels.len().max(2) as f64), Vec::new());
    for (place, a) in labels.iter().enumerate() {
        for b in labels[..place].iter().filter(|b| a.gain_of_new + b.gain_of_new > cost) {
            let [of_a, of_b] =
                [(a, b), (b, a)].map(|(it, to)| it.sums.gain(it.old_class, to.old_class));
            let gains = [of_a[0] + of_b[0], of_a[1] + of_b[1]];
            found.extend(
                (gains[0] > cost)
                    .then_some(Exchange { classes: [a.old_class, b.old_class], gains }),
            );
        }
    }
    found.sort_by(|a, b| b.gains[0].total_cmp(&a.gains[0]));
    let mut taken = Vec::new();
    found.retain(|it| {
        let is_free = !it.classes.iter().any(|class| taken.contains(class));
        taken.extend(it.classes.into_iter().filter(|_| is_free));
        is_free
    });
    found
}
