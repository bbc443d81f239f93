//! Sums up which classes the old model finds likelier than one label, on that label's rows.
//!
//! A weak class is seldom a model's answer, so no count of answers shows that its label has
//! [moved](super::moved_labels). Its probabilities do.

use std::collections::BTreeMap;

use rotamax_kernel::exp;
use serde::{Deserialize, Serialize};

use crate::Answer;

/// Losses are counted in whole units, so that their sum does not depend on their order.
pub(super) const UNITS_PER_LOSS: f64 = 1e6;

fn in_units(value: f64) -> i64 {
    (value * UNITS_PER_LOSS) as i64
}

/// The sums over the rows of a label that both models have. All are in [`UNITS_PER_LOSS`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LabelOdds {
    /// The old model's probability of the label.
    probability: i64,
    /// The new model's loss, less the old one's.
    rise_of_loss: i64,
    rivals: BTreeMap<u32, RivalSums>,
}

/// The sums over the rows on which the old model has one class among its best few, and finds the label less
/// likely both than that class and than the new model does.
#[derive(Default, Serialize, Deserialize)]
struct RivalSums {
    /// The old model's probability of the class.
    probability: i64,
    /// The logarithm of the lesser of those two ratios.
    log_ratio: i64,
    /// The new model's loss, less what the old one's would be if the class had the label.
    rise_of_loss: i64,
}

impl LabelOdds {
    /// Adds a row to which the models give these answers.
    pub fn add(&mut self, old: &Answer, new: &Answer) {
        let (Some(old_loss), Some(new_loss)) = (old.loss(), new.loss()) else { return };
        self.probability += in_units(exp(-old_loss));
        self.rise_of_loss = self.rise_of_loss.saturating_add(in_units(new_loss - old_loss));
        for &best in old.partial.best().iter().filter(|it| !old.is_right(it.class)) {
            let loss = old.partial.loss_of(best);
            if loss.max(new_loss) < old_loss {
                self.rivals.entry(best.class).or_default().add(&RivalSums {
                    probability: in_units(exp(-loss)),
                    log_ratio: in_units(old_loss - loss.max(new_loss)),
                    rise_of_loss: in_units(new_loss - loss),
                });
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.probability += other.probability;
        self.rise_of_loss = self.rise_of_loss.saturating_add(other.rise_of_loss);
        other.rivals.iter().for_each(|(&class, it)| self.rivals.entry(class).or_default().add(it));
    }

    pub fn memory_bytes(&self) -> u64 {
        (2 * size_of::<(u32, RivalSums)>() * self.rivals.len()) as u64
    }

    /// The new model's log-likelihood of these rows, less the old one's.
    pub fn gain_of_new(&self) -> f64 {
        -(self.rise_of_loss as f64) / UNITS_PER_LOSS
    }

    /// The classes that may have this label now.
    pub fn rivals(&self) -> impl Iterator<Item = &u32> {
        self.rivals.keys()
    }

    /// The log-likelihood that the rows gain if a `class` has this label. `former` are the sums of its own label.
    ///
    /// If the labels are as they were, a model's true probabilities give the class less on these rows than they give the two
    /// labels on their own. So only the excess counts.
    pub fn gain(&self, class: u32, former: Option<&Self>) -> f64 {
        let Some(rival) = self.rivals.get(&class) else { return 0.0 };
        let spoilt = self.probability + former.map_or(0, |it| it.probability);
        let excess = (rival.probability - spoilt).max(0) as f64 / rival.probability.max(1) as f64;
        excess * rival.log_ratio as f64 / UNITS_PER_LOSS
    }

    /// How much more the new model's loss has risen on these rows, if a `class` of the old one has this label.
    /// Where that class's probability is not known, the models count as equal.
    pub fn hidden_rise_of_loss(&self, class: u32) -> f64 {
        let rise = self.rivals.get(&class).map_or(0, |it| it.rise_of_loss);
        (rise as f64 - self.rise_of_loss as f64) / UNITS_PER_LOSS
    }
}

impl RivalSums {
    fn add(&mut self, other: &Self) {
        self.probability += other.probability;
        self.log_ratio = self.log_ratio.saturating_add(other.log_ratio);
        self.rise_of_loss = self.rise_of_loss.saturating_add(other.rise_of_loss);
    }
}
