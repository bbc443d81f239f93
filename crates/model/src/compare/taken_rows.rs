//! Says how many of the old classes' rows the new classes may take.
//!
//! Top-1 over all the rows rises with every new class, which hides a fall on the old ones. But some fall is sound: a
//! class that is split off takes rows from the rest. The new classes' own rows show how much. If the new model gives them
//! the share `m` of such a row, and the old model's answer `p`, then `p / m` rows like it truly have that answer, and
//! lose it. That holds if the new classes are as common in the test rows as in training. See journal/weekly-gate.md.

use rotamax_algorithm::{ClassWeight, Config};
use rotamax_features::Catalogue;
use rotamax_sources::{LabelMap, standard_label};
use serde::{Deserialize, Serialize};

use super::{estimate::Z, label_odds::UNITS_PER_LOSS};
use crate::{Answer, Partial, renaming::RenamedClasses};

/// A sound model's new classes take about this many times the rows that are expected.
const USUAL_EXCESS: f64 = 1.25;

/// The classes of the new model that the old one lacks.
pub(super) struct NewClasses {
    is_new: Vec<bool>,
    count: usize,
}

impl NewClasses {
    pub fn of([old, new]: [&Catalogue; 2], map: &LabelMap) -> Self {
        let renamed = RenamedClasses::new(old, map);
        let is_new = Vec::from_iter(
            new.labels().iter().map(|it| renamed.class_of(map.apply(it), old).is_none()),
        );
        Self { count: is_new.iter().filter(|&&it| it).count(), is_new }
    }

    fn has(&self, class: u32) -> bool {
        self.is_new[class as usize]
    }

    /// Returns their probability in the new model's answer. The classes beyond its best few share the rest evenly.
    pub fn probability(&self, answer: &Partial) -> f64 {
        let (mut own, mut rest, mut unlisted) = (0.0, 1.0_f64, self.count);
        for &best in answer.best() {
            let probability = answer.probability(best);
            rest -= probability;
            if self.has(best.class) {
                (own, unlisted) = (own + probability, unlisted - 1);
            }
        }
        let all_unlisted = (self.is_new.len() - answer.best().len()).max(1);
        own + rest.max(0.0) * unlisted as f64 / all_unlisted as f64
    }

    pub fn memory_bytes(&self) -> u64 {
        self.is_new.len() as u64
    }
}

/// Sums over the rows that the new model answers with a class which the old one lacks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct TakenRows {
    /// Those of an old class, which the old model gets right.
    seen: u64,
    /// How many such rows those of the new classes lead one to expect, in [`UNITS_PER_LOSS`].
    expected: u64,
}

impl TakenRows {
    /// Adds a row. Of each class of the new model, `is_old_answer` says whether it has the label that the old one gave.
    pub fn add(
        &mut self,
        [old, new]: [&Answer; 2],
        new_classes: &NewClasses,
        is_old_answer: impl Fn(u32) -> bool,
    ) {
        let best = new.partial.best();
        if new.class.is_none() || !new_classes.has(best[0].class) {
            return;
        }
        if old.class.is_some() {
            self.seen += u64::from(old.is_in_top(1));
            return;
        }
        let share = |has: &dyn Fn(u32) -> bool| -> f64 {
            best.iter().filter(|it| has(it.class)).map(|&it| new.partial.probability(it)).sum()
        };
        let odds = share(&is_old_answer) / share(&|class| new_classes.has(class));
        self.expected += (odds * UNITS_PER_LOSS) as u64;
    }

    pub fn merge(&mut self, other: &Self) {
        self.seen += other.seen;
        self.expected += other.expected;
    }

    /// How many of the rows that were taken a sound model may have lost.
    pub fn excused(&self, mix: &ClassMix) -> f64 {
        self.expected(mix).min(self.seen as f64)
    }

    /// If more rows were taken than a sound model would lose, by over `margin` rows and beyond luck, returns how many
    /// were taken and how many were expected.
    pub fn excess(&self, mix: &ClassMix, margin: f64) -> Option<[f64; 2]> {
        let (seen, expected) = (self.seen as f64, self.expected(mix));
        let luck = Z * (seen + mix.tilt() * expected).sqrt();
        (seen > USUAL_EXCESS * expected + margin + luck).then_some([seen, expected])
    }

    fn expected(&self, mix: &ClassMix) -> f64 {
        // Test rows that have few of the new classes may, by luck, have none that is in doubt.
        let unseen = f64::from(u8::from(mix.test_rows_lack_new_classes()));
        mix.tilt() * (self.expected as f64 / UNITS_PER_LOSS + unseen)
    }
}

/// The rows of the new model's classes. Each pair has those that the old model knows too, and then the new ones.
pub(super) struct ClassMix {
    training: [f64; 2],
    /// The training rows as the job's weights count them.
    weighted: [f64; 2],
    test: [f64; 2],
    /// Shares that differ by no more than this, and the luck of the rows, count as equal.
    margin: f64,
}

impl ClassMix {
    /// The classes of the labels that are `skipped` in the `test` rows are left out.
    pub fn new(
        (catalogues, map): ([&Catalogue; 2], &LabelMap),
        config: &Config,
        skipped: &[String],
        (test, margin): ([u64; 2], f64),
    ) -> Self {
        let (model, is_new) = (catalogues[1], NewClasses::of(catalogues, map).is_new);
        let stats = model.stats();
        let total_weight: f64 = stats.classes.iter().map(|it| it.weight).sum();
        let skipped = Vec::from_iter(skipped.iter().map(|it| standard_label(it)));
        let (mut training, mut weighted) = ([0.0; 2], [0.0; 2]);
        for (place, (class, label)) in stats.classes.iter().zip(model.labels()).enumerate() {
            if skipped.contains(label) {
                continue;
            }
            let earlier = stats.earlier_rows.get(place).map_or(0.0, |&rows| rows as f64);
            let weight = match config.class_weight {
                ClassWeight::Balanced => 1.0,
                ClassWeight::Uniform => {
                    earlier + class.weight / total_weight * stats.shape.rows as f64
                }
            };
            let side = usize::from(is_new[place]);
            training[side] += earlier + class.rows as f64;
            weighted[side] += weight * config.label_weights.get(label).unwrap_or(&1.0);
        }
        Self { training, weighted, test: test.map(|rows| rows as f64), margin }
    }

    /// Whether the two models have any class in common.
    pub fn has_old_classes(&self) -> bool {
        self.training[0] > 0.0
    }

    /// The new classes' share of the training rows, and of the test rows.
    pub fn shares(&self) -> [f64; 2] {
        [self.training, self.test].map(|[old, new]| new / (old + new).max(1.0))
    }

    /// Whether those shares differ by more than the margin and the luck of the rows allow.
    fn differs(&self) -> bool {
        let [in_training, in_test] = self.shares();
        let luck: f64 = [self.training, self.test].iter().map(|[old, new]| 1.0 / (old + new)).sum();
        (in_training - in_test).abs()
            > self.margin + Z * (in_training * (1.0 - in_training) * luck).sqrt()
    }

    /// Whether the new classes are clearly rarer in the test rows than in training. That has two meanings: the test rows
    /// are older than the classes, or training rows of old classes have been filed under new ones.
    pub fn test_rows_lack_new_classes(&self) -> bool {
        self.differs() && self.shares()[1] < self.shares()[0]
    }

    /// How many times higher the new classes' odds are for the model than in the test rows.
    pub fn tilt(&self) -> f64 {
        let odds = |[old, new]: [f64; 2]| new / old.max(f64::MIN_POSITIVE);
        let [old_rows, new_rows] = self.test;
        let of_rows = odds(self.training) / odds([old_rows, new_rows.max(1.0)]);
        // Training may follow the weights only in part.
        let of_weights = (odds(self.weighted) / odds(self.training)).max(1.0);
        of_weights * if self.differs() { of_rows } else { 1.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_excuse_follows_the_new_classes_share_of_the_training_rows_and_their_weights() {
        let taken = TakenRows { seen: 900, expected: 100 * UNITS_PER_LOSS as u64 };
        let training = [8000.0, 2000.0];
        for (test, weighted, lacks, excused) in [
            ([4000.0, 980.0], training, false, 100.0),
            ([4000.0, 200.0], training, true, 505.0),
            ([4000.0, 0.0], training, true, 900.0),
            ([4000.0, 2000.0], training, false, 50.0),
            ([4000.0, 1000.0], [4.0, 3.0], false, 300.0),
        ] {
            let mix = ClassMix { training, weighted, test, margin: 0.005 };
            assert_eq!((mix.test_rows_lack_new_classes(), taken.excused(&mix)), (lacks, excused));
        }
    }
}
