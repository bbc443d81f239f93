//! Counts how two models answer the same rows.

use std::collections::BTreeMap;

use rotamax_features::Catalogue;
use rotamax_kernel::ln;
use rotamax_sources::LabelMap;
use serde::{Deserialize, Serialize};

use super::{
    chance::ChanceTest,
    churn::ChangeCounts,
    estimate::{Outcomes, Pairs},
    exchanges::{self, ExchangeSums},
    label_odds::{LabelOdds, UNITS_PER_LOSS},
    lost_features::SeenFeatures,
    lost_segments::SegmentCounts,
    taken_rows::{NewClasses, TakenRows},
};
use crate::{Answer, CoverageCurve, evaluate::GivenClasses, segments::BySegment};

/// All that a comparison needs to know about some rows. It adds up to the same in any order.
#[derive(Default, Serialize, Deserialize)]
pub struct Counts {
    /// The rows that were read, including those that neither model could.
    pub(super) all_rows: u64,
    /// For each model, the rows that only the other could read.
    pub(super) unread_rows: [u64; 2],
    pub(super) old_features: SeenFeatures,
    pub(super) top1: Pairs,
    pub(super) top5: Pairs,
    pub(super) loss: Pairs,
    /// The part of the new model's `loss` that comes from giving probability to labels that only it has.
    lost_to_new_labels: u64,
    pub(super) taken_rows: TakenRows,
    pub(super) changes: ChangeCounts,
    /// The rows whose label neither model has, and the first such label in the alphabet.
    pub(super) unknown_rows: u64,
    pub(super) unknown_label: Option<String>,
    /// The other rows in which neither model knows any feature.
    pub(super) blank_rows: u64,
    pub(super) curves: [CoverageCurve; 2],
    pub(super) chance: [ChanceTest; 2],
    pub(super) by_label: BTreeMap<String, LabelCounts>,
    pub(super) by_segment: BySegment<SegmentCounts>,
    /// For each class of the old model, how many of its wrong answers the new one has put right.
    pub(super) freed_rows: GivenClasses,
    /// The same rows as they count if all of the old model's own map still holds, where that differs.
    pub(super) under_old_map: Option<Box<Counts>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LabelCounts {
    /// The rows that only one model could read. All else is counted on those that both could.
    pub(super) read_by_one: Outcomes,
    pub(super) rows: u64,
    pub(super) both_right: u64,
    pub(super) old_class: Option<u32>,
    pub(super) is_in_new_model: bool,
    /// For the rows that only the new model gets right, how often the old one gave each class.
    pub(super) fixed: GivenClasses,
    /// For the rows that only the old model gets right, how often the new one gives each class.
    pub(super) broken: GivenClasses,
    /// For the rows that both get wrong in different ways, how often the old one gave each class.
    pub(super) both_wrong: GivenClasses,
    /// For the rows of `fixed` and `both_wrong`, by the old model's answer: the sum of the logarithms of how
    /// many times likelier it found that answer than the label, in [`UNITS_PER_LOSS`].
    pub(super) surprise: BTreeMap<u32, u64>,
    pub(super) odds: LabelOdds,
    pub(super) exchanges: ExchangeSums,
}

impl Counts {
    /// Adds only whether a row's answer has changed, and returns that.
    pub(super) fn add_unlabelled(
        &mut self,
        answers: [(&Catalogue, &Answer); 2],
        label_map: &LabelMap,
    ) -> bool {
        let [old_label, new_label] = answers.map(|(model, answer)| {
            label_map.apply(&model.labels()[answer.partial.best()[0].class as usize])
        });
        self.changes.add(answers.map(|it| it.1), old_label != new_label);
        old_label != new_label
    }

    /// Adds a row that needs no label, and that only this `model` can read. So its answer has changed.
    pub(super) fn add_unlabelled_of_one(&mut self, model: usize) {
        self.unread_rows[1 - model] += 1;
        self.changes.add_answered_once();
    }

    /// Adds a row that only this `model` can read, so that the other is wrong. `classes` are those of its label.
    pub(super) fn add_of_one(&mut self, model: usize, answer: &Answer, classes: [Option<u32>; 2]) {
        self.add_unlabelled_of_one(model);
        self.curves[model].add(answer.best_probability(), answer.is_in_top(1));
        let answers = [0, 1].map(|it| (it == model).then_some(answer));
        let are_in_top = |top| answers.map(|it| it.is_some_and(|it| it.is_in_top(top)));
        let ([was, is], [was_near, is_near]) = (are_in_top(1), are_in_top(5));
        self.top1.add(was, is);
        self.top5.add(was_near, is_near);
        self.by_segment.add(&answer.segments, &SegmentCounts::of(answers));
        let label = self.by_label.entry(answer.label.clone()).or_default();
        (label.old_class, label.is_in_new_model) = (classes[0], classes[1].is_some());
        let outcome = Outcomes { rows: 1, both_right: 0, fixed: is.into(), broken: was.into() };
        label.read_by_one = Outcomes::sum([label.read_by_one, outcome]);
    }

    /// Adds a row that both models can read.
    pub(super) fn add(
        &mut self,
        answers: [(&Catalogue, &Answer); 2],
        label_map: &LabelMap,
        new_classes: &NewClasses,
    ) {
        let has_changed = self.add_unlabelled(answers, label_map);
        for (curve, (_, answer)) in self.curves.iter_mut().zip(answers) {
            curve.add(answer.best_probability(), answer.is_in_top(1));
        }
        let [(_, old), (_, new)] = answers;
        self.chance[0].add(old);
        self.chance[1].add(new);
        self.top1.add(old.is_in_top(1), new.is_in_top(1));
        self.top5.add(old.is_in_top(5), new.is_in_top(5));
        match (old.loss(), new.loss()) {
            (Some(old_loss), Some(new_loss)) => {
                self.loss.add(old_loss, new_loss);
                let left = 1.0 - new_classes.probability(&new.partial);
                let lost = new_loss.min(-ln(left.max(f64::EPSILON)));
                self.lost_to_new_labels += (lost * UNITS_PER_LOSS) as u64;
            }
            (None, None) => {
                self.unknown_rows += 1;
                self.unknown_label =
                    self.unknown_label.take().into_iter().chain([old.label.clone()]).min();
            }
            _ => {}
        }
        let name =
            |model: usize, class: u32| label_map.apply(&answers[model].0.labels()[class as usize]);
        let is_old_answer = |class| name(1, class) == name(0, old.partial.best()[0].class);
        self.taken_rows.add([old, new], new_classes, is_old_answer);
        let has_label = old.class.or(new.class).is_some();
        self.blank_rows += u64::from(has_label && !old.has_features && !new.has_features);
        self.by_segment.add(&new.segments, &SegmentCounts::of([Some(old), Some(new)]));
        let label = self.by_label.entry(new.label.clone()).or_default();
        label.rows += 1;
        (label.old_class, label.is_in_new_model) = (old.class, new.class.is_some());
        label.odds.add(old, new);
        if answers[0].0.labels().len() <= exchanges::MOST_CLASSES {
            label.exchanges.add(old);
        }
        if let Some(loss) = old.loss().filter(|_| !old.is_in_top(1) && has_changed) {
            let best = old.partial.best()[0];
            let log_ratio = loss - old.partial.loss_of(best);
            *label.surprise.entry(best.class).or_default() += (log_ratio * UNITS_PER_LOSS) as u64;
        }
        match (old.is_in_top(1), new.is_in_top(1)) {
            (true, true) => label.both_right += 1,
            (false, true) => {
                label.fixed.add(old);
                self.freed_rows.add(old);
            }
            (true, false) => label.broken.add(new),
            (false, false) if has_changed => label.both_wrong.add(old),
            (false, false) => {}
        }
    }

    /// Adds the counts of other rows.
    pub(crate) fn merge(&mut self, other: Self) {
        self.all_rows += other.all_rows;
        self.old_features.merge(&other.old_features);
        self.top1.merge(&other.top1);
        self.top5.merge(&other.top5);
        self.loss.merge(&other.loss);
        self.lost_to_new_labels += other.lost_to_new_labels;
        self.taken_rows.merge(&other.taken_rows);
        self.changes.merge(other.changes);
        self.unknown_rows += other.unknown_rows;
        self.unknown_label = self.unknown_label.take().into_iter().chain(other.unknown_label).min();
        self.blank_rows += other.blank_rows;
        for model in 0..2 {
            self.unread_rows[model] += other.unread_rows[model];
            self.curves[model].merge(&other.curves[model]);
            self.chance[model].merge(&other.chance[model]);
        }
        self.freed_rows.merge(other.freed_rows);
        self.by_segment.merge(other.by_segment);
        for (label, more) in other.by_label {
            let own = self.by_label.entry(label).or_default();
            (own.rows, own.both_right) = (own.rows + more.rows, own.both_right + more.both_right);
            (own.old_class, own.is_in_new_model) = (more.old_class, more.is_in_new_model);
            own.read_by_one = Outcomes::sum([own.read_by_one, more.read_by_one]);
            own.fixed.merge(more.fixed);
            own.odds.merge(more.odds);
            own.exchanges.merge(more.exchanges);
            own.broken.merge(more.broken);
            own.both_wrong.merge(more.both_wrong);
            more.surprise
                .into_iter()
                .for_each(|(it, sum)| *own.surprise.entry(it).or_default() += sum);
        }
        if let Some(more) = other.under_old_map {
            self.under_old_map.get_or_insert_default().merge(*more);
        }
    }

    /// Returns how much mean log-loss the labels that only the new model has may cost it on the other rows.
    ///
    /// A row in which it gives those labels the share `m` costs it `−ln(1 − m)` if the row has another label.
    /// If `m` is true, that is `−(1 − m) ln(1 − m) ≤ m` on average, and `m` adds up to those labels' rows. So
    /// this is what they did cost, up to 1 for each of their rows, times their [`tilt`](super::taken_rows::ClassMix::tilt).
    pub(super) fn cost_of_new_labels(&self, tilt: f64) -> f64 {
        let new = self.by_label.values().filter(|it| it.is_in_new_model && it.old_class.is_none());
        let most = tilt * new.map(|it| it.rows).sum::<u64>().max(1) as f64;
        most.min(self.lost_to_new_labels as f64 / UNITS_PER_LOSS) / self.loss.count().max(1) as f64
    }

    /// Returns how many rows either model has answered, and how many others there were.
    pub(crate) fn rows_and_bad_rows(&self) -> (u64, u64) {
        (self.changes.rows, self.all_rows - self.changes.rows)
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        let label_bytes = |(label, it): (&String, &LabelCounts)| {
            let given = [&it.fixed, &it.broken, &it.both_wrong].map(GivenClasses::memory_bytes);
            440 + label.len() as u64
                + it.odds.memory_bytes()
                + it.exchanges.memory_bytes()
                + 32 * it.surprise.len() as u64
                + given.iter().sum::<u64>()
        };
        self.by_label
            .iter()
            .map(label_bytes)
            .chain(self.chance.iter().map(ChanceTest::memory_bytes))
            .chain(self.under_old_map.iter().map(|it| it.memory_bytes()))
            .chain([self.by_segment.memory_bytes(), self.changes.memory_bytes()])
            .sum()
    }
}
