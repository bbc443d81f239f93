//! How two models do on the same rows. Classes are matched by label.

use std::{cmp::Reverse, collections::BTreeMap};

use rotamax_algorithm::Config;
use rotamax_base::{Error, Result};
use rotamax_features::{Catalogue, UnseenValues};
use rotamax_sources::{LabelMap, ValueCounts};
use serde::Serialize;

use super::{
    churn::ChangedRow,
    collapse::{Fate, lost_classes},
    counts::{Counts, LabelCounts},
    estimate::{Estimate, OldAndNew, Outcomes, Paired},
    evidence::why_too_few,
    gate::{Excuses, Limits},
    lost_features::why_old_is_hidden,
    lost_segments::{SegmentChange, segment_changes},
    taken_rows::ClassMix,
    unmapped::{why_a_map_may_be_lost, why_a_map_may_be_missing},
};
use crate::{Coverage, CoverageCurve, renaming::dropped_renames};

/// The figures of two models on the same test rows.
#[derive(Clone, Debug, Serialize)]
pub struct TestSet {
    /// The number of test rows.
    pub rows: u64,
    /// Rows that neither model could read, and were left out under `--max-bad-rows`.
    pub bad_rows: u64,
    /// For each model, the `rows` that only the other could read. They count as wrong for it.
    pub unread_rows: OldAndNew<u64>,
    /// The share of rows whose label is the best answer.
    pub top1: Paired,
    /// The same for the rows whose label both models have, if others have a label that only the new one has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub old_classes_top1: Option<Paired>,
    /// The share of rows whose label is among the five best answers.
    pub top5: Paired,
    /// The mean of each label's recall. Its interval treats each label's rows as a sample.
    pub macro_recall: Paired,
    /// The mean log-loss of the rows whose label both models have, if there are any.
    pub log_loss: Option<Paired>,
    /// How far the models may differ.
    #[serde(flatten)]
    pub limits: Limits,
    /// Whether a gate passes the new model: nothing is worse, and the rows could have shown it.
    pub passes: bool,
    /// Those of `top1`, `old_classes_top1`, `macro_recall`, `log_loss` and `churn` that are beyond their limits, `segments`
    /// if one is lost, and `collapsed` if of the means none but single classes are worse.
    /// If the rows lack features of the old model and
    /// show none of that, the metrics that may be.
    pub worse: Vec<&'static str>,
    /// Why the rows could not show that the new model is worse, if they could not.
    pub cannot_tell: Option<String>,
    /// Each model's thresholds for precisions of 90, 95 and 99%.
    pub coverage: OldAndNew<[Coverage; 3]>,
    /// How much of each column each model has never seen.
    pub unseen: OldAndNew<Vec<UnseenValues>>,
    /// Each model's precision and coverage at every threshold, for the page to plot.
    #[serde(skip)]
    pub(super) curves: [CoverageCurve; 2],
    /// Whether the rows lack features of the old model, so that its figures are not its own.
    #[serde(skip)]
    pub(super) hides_old_model: bool,
    /// Whether the only reason for `cannot_tell` is that the rows are too few.
    #[serde(skip)]
    pub(super) lacks_rows: bool,
    /// What the new classes explain.
    #[serde(skip)]
    pub(super) excuses: Excuses,
    /// The second reading of the rows, if it is not known whether the old model's own map still holds.
    #[serde(skip)]
    pub(super) under_old_map: Option<Box<UnderOldMap>>,
    /// The share of rows whose best label changed, which is called the churn.
    pub changed: Estimate,
    /// The changed rows of which both models are surest.
    pub changed_rows: Vec<ChangedRow>,
    /// How many rows went from wrong to right.
    pub fixed_rows: u64,
    /// How many rows went from right to wrong.
    pub broken_rows: u64,
    /// Every class with more right answers than before, the largest gain first.
    pub gained: Vec<ClassChange>,
    /// Every class with fewer right answers than before, the largest loss first.
    pub lost: Vec<ClassChange>,
    /// Those of `lost` that are gone, or have lost nearly all their right answers, and are too large
    /// for that to be luck.
    pub collapsed: Vec<ClassChange>,
    /// Every value of each column of [`super::CompareOptions::by`]. Those that are lost come first, and then the
    /// largest falls.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub segments: Vec<SegmentChange>,
}

/// The comparison as it would be if all of the old model's own map still held. That model is wrong on every
/// row of a label that it has merged away, which is fair only if the merge was undone. If the map was merely
/// forgotten, this is the fair comparison, so a gate needs both to pass.
#[derive(Clone, Debug)]
pub(super) struct UnderOldMap {
    /// One label of the renames that are in doubt, and its new name.
    pub example: (String, String),
    pub test: TestSet,
}

/// How the two models do on the rows of one label.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClassChange {
    /// The rows' label, which either model may lack.
    pub label: String,
    /// How many test rows have the label.
    pub rows: u64,
    /// How many of them the old model answers correctly.
    pub old_right: u64,
    /// How many of them the new model answers correctly.
    pub new_right: u64,
    /// The wrong label that most often stands in the place of the other model's right answer.
    pub confused_with: Option<String>,
}

impl ClassChange {
    pub(super) fn change(&self) -> i64 {
        self.new_right as i64 - self.old_right as i64
    }
}

/// The old model and the new one, and how much of the rows each knew.
pub(super) struct Models<'a> {
    pub catalogues: [&'a Catalogue; 2],
    pub label_map: &'a LabelMap,
    pub values: [&'a ValueCounts; 2],
    /// See [`super::CompareOptions::by`].
    pub by: &'a [String],
    /// How the new model was trained.
    pub new_config: &'a Config,
    /// The labels whose test rows were left out.
    pub skipped: &'a [String],
}

impl Counts {
    /// Returns the outcomes on the rows whose label both models have, and on those whose label only the new one has.
    fn old_and_new_classes(&self) -> [Outcomes; 2] {
        [true, false].map(|is_old| {
            let known = self.by_label.values().filter(|it| it.is_in_new_model);
            Outcomes::sum(
                known.filter(|it| it.old_class.is_some() == is_old).map(LabelCounts::outcomes),
            )
        })
    }

    /// Returns what a sound model would lose to its new classes. `old_rows` have a label that both models have.
    fn excuses(&self, mix: &ClassMix, old_rows: u64) -> Excuses {
        let taken = self.taken_rows.excused(mix);
        // Otherwise the new classes' own rows make up for those that they take.
        let is_uneven = mix.test_rows_lack_new_classes();
        Excuses {
            top1: if is_uneven { taken / self.top1.count() as f64 } else { 0.0 },
            old_classes_top1: taken / old_rows.max(1) as f64,
            log_loss: self.cost_of_new_labels(mix.tilt().max(1.0)),
        }
    }

    /// If the old classes have fallen, and only a lack of the new classes' test rows could excuse that, says so.
    fn why_new_classes_are_in_doubt(&self, test: &TestSet, mix: &ClassMix) -> Option<String> {
        let certain = Excuses { log_loss: self.cost_of_new_labels(1.0), ..Excuses::default() };
        let [in_training, in_test] = mix.shares().map(|share| 100.0 * share);
        (mix.test_rows_lack_new_classes() && test.is_worse_beyond(certain)).then(|| {
            format!(
                "the new model does worse on the old classes, and its new classes have {in_training:.1}% of its \
                 training rows but {in_test:.1}% of the test rows. Either training rows of old classes were \
                 filed under new ones, or the test rows lack the new classes; correct those labels, or give \
                 test rows that are drawn as the training rows were"
            )
        })
    }

    /// If the old classes have fallen, and the new ones have taken too many of their rows, says so. Rows that became
    /// right may seem to make up for those. But after a split even a spoilt model gains some, because the old model's
    /// classes were too wide.
    fn why_too_many_rows_are_taken(
        &self,
        of_old_classes: Outcomes,
        mix: &ClassMix,
        limits: Limits,
    ) -> Option<String> {
        let Outcomes { rows, fixed, broken, .. } = of_old_classes;
        let margin = limits.margin(true) * rows as f64;
        let [seen, expected] = self.taken_rows.excess(mix, margin)?;
        (broken as f64 > fixed as f64 + margin).then(|| {
            format!(
                "the new model does worse on the old classes, and its new classes take {seen:.0} rows that the old \
                 model gets right, where a sound model would lose about {expected:.0}. Either training rows of old \
                 classes were spoilt or filed under new ones, or classes were split; correct those rows, or give \
                 the split in --label-map"
            )
        })
    }

    /// Judges the counts of [`Counts::under_old_map`], unless the user's map undoes each rename that it drops.
    fn judge_under_old_map(mut self, models: &Models, limits: Limits) -> Option<Box<UnderOldMap>> {
        let dropped = dropped_renames(models.catalogues[0], models.label_map);
        let (label, name) = dropped.pairs().find(|(label, _)| !models.label_map.keeps(label))?;
        // The first reading reports bad rows, and rows that say nothing about the models.
        self.all_rows = self.top1.count();
        let models = Models { label_map: &dropped.after(models.label_map), ..*models };
        let test = self.finish(&models, limits, false).ok()?;
        Some(Box::new(UnderOldMap { example: (label.into(), name.into()), test }))
    }

    /// Judges the counts. If the models `share_data`, it may lack features of the old one.
    pub(super) fn finish(
        mut self,
        models: &Models,
        limits: Limits,
        share_data: bool,
    ) -> Result<TestSet> {
        let (bad_rows, [old, new]) = (self.rows_and_bad_rows().1, models.catalogues);
        let why_hidden =
            share_data.then(|| why_old_is_hidden(old, new, &self.old_features)).flatten();
        let unseen = OldAndNew {
            old: old.unseen_values(models.values[0]),
            new: new.unseen_values(models.values[1]),
        };
        let (rows, evidence) = (self.top1.count(), self.check_evidence(bad_rows));
        if rows == 0 {
            return evidence.and(Err(Error::bad_input("the data has no rows")));
        }
        let evidence = evidence.and_then(|()| self.check_understood(&unseen));
        let classes: Vec<_> =
            self.by_label.iter().map(|(name, label)| label.change(name, models)).collect();
        let outcomes = Vec::from_iter(self.by_label.values().map(LabelCounts::outcomes));
        let all = Outcomes::sum(outcomes.iter().copied());
        let fates = Vec::from_iter(self.by_label.values().map(|it| it.fate(&self.freed_rows.0)));
        let judged = classes.iter().zip(lost_classes(&fates, limits.margin(true)));
        let collapsed = Vec::from_iter(judged.filter(|it| it.1).map(|it| it.0.clone()));
        let why_unmapped = why_a_map_may_be_lost(&self, models.catalogues).or_else(|| {
            let labels = (models.catalogues, models.label_map);
            why_a_map_may_be_missing(&self, &fates, labels, limits)
        });
        let under_old_map =
            self.under_old_map.take().and_then(|it| it.judge_under_old_map(models, limits));
        let why_unmapped = why_unmapped.or_else(|| under_old_map.as_ref()?.why_in_doubt());
        let why_unmapped = why_unmapped.or_else(|| self.why_labels_may_have_moved());
        let ranked = |classes: &[ClassChange], sign: i64| {
            let mut moved: Vec<_> =
                classes.iter().filter(|c| c.change() * sign > 0).cloned().collect();
            moved.sort_by_key(|class| (Reverse(class.change() * sign), class.rows));
            moved
        };
        let freed_rows = |column: &str, value: &str| {
            let label = self.by_label.get(models.label_map.apply(value));
            let label = label.filter(|_| column == new.options().label_name());
            label.map_or(0, |it| it.fate(&self.freed_rows.0).freed_rows)
        };
        let [of_old_classes, of_new_classes] = self.old_and_new_classes();
        let mix = ClassMix::new(
            (models.catalogues, models.label_map),
            models.new_config,
            models.skipped,
            ([of_old_classes.rows, of_new_classes.rows], limits.margin(true)),
        );
        let has_both_kinds = of_old_classes.rows > 0 && of_new_classes.rows > 0;
        let [old, new] = self.curves.each_ref().map(CoverageCurve::at_usual_precisions);
        let mut test = TestSet {
            rows,
            bad_rows,
            unread_rows: OldAndNew { old: self.unread_rows[0], new: self.unread_rows[1] },
            top1: self.top1.shares(),
            old_classes_top1: has_both_kinds.then(|| Paired::mean_of_shares(&[of_old_classes])),
            top5: self.top5.shares(),
            macro_recall: Paired::mean_of_shares(&outcomes),
            log_loss: (self.loss.count() > 0).then(|| self.loss.means(f64::INFINITY)),
            changed: self.changes.share(),
            changed_rows: self.changes.changed_rows(models.catalogues, models.label_map),
            fixed_rows: all.fixed,
            broken_rows: all.broken,
            gained: ranked(&classes, 1),
            lost: ranked(&classes, -1),
            collapsed: ranked(&collapsed, -1),
            segments: segment_changes(
                &self.by_segment,
                (models.by, freed_rows),
                limits.margin(true),
            ),
            limits,
            passes: false,
            worse: Vec::new(),
            hides_old_model: why_hidden.is_some(),
            under_old_map,
            lacks_rows: false,
            excuses: self.excuses(&mix, of_old_classes.rows),
            cannot_tell: why_hidden.or_else(|| self.why_both_are_guessing()),
            coverage: OldAndNew { old, new },
            unseen,
            curves: std::mem::take(&mut self.curves),
        };
        test.worse = test.worse_metrics().map(|metric| metric.key).collect();
        if test.worse.is_empty() && !test.collapsed.is_empty() {
            test.worse.push("collapsed");
        }
        test.worse.extend(test.lost_segments().map(|_| "segments"));
        // However few the rows, a change for the worse that they show is real.
        if test.worse.is_empty() {
            evidence?;
            let in_doubt = why_unmapped
                .or_else(|| self.why_new_classes_are_in_doubt(&test, &mix))
                .or_else(|| self.why_too_many_rows_are_taken(of_old_classes, &mix, limits));
            test.cannot_tell = test.cannot_tell.or(in_doubt);
            if test.cannot_tell.is_none() {
                let of_old_classes = mix.has_old_classes().then_some(of_old_classes);
                let other_reading = || test.under_old_map.as_ref()?.test.cannot_tell.clone();
                test.cannot_tell =
                    why_too_few(all, of_old_classes, test.excuses, limits).or_else(other_reading);
                test.lacks_rows = test.cannot_tell.is_some();
            }
            // A script that looks only at `worse` must not pass a model that has not been judged.
            if test.hides_old_model {
                test.worse = test.gated_metrics().map(|metric| metric.key).collect();
            }
        }
        test.worse.extend(test.why_too_changed().map(|_| "churn"));
        test.passes = test.worse.is_empty() && test.cannot_tell.is_none();
        Ok(test)
    }
}

impl LabelCounts {
    fn outcomes(&self) -> Outcomes {
        let [fixed, broken] = [&self.fixed, &self.broken].map(|by| by.rows());
        let paired = Outcomes { rows: self.rows, both_right: self.both_right, fixed, broken };
        Outcomes::sum([paired, self.read_by_one])
    }

    fn fate(&self, freed_rows: &BTreeMap<u32, u64>) -> Fate {
        let freed_rows =
            self.old_class.and_then(|class| freed_rows.get(&class)).map_or(0, |it| *it);
        Fate { outcomes: self.outcomes(), is_gone: !self.is_in_new_model, freed_rows }
    }

    fn change(&self, label: &str, models: &Models) -> ClassChange {
        let Outcomes { rows, fixed, broken, .. } = self.outcomes();
        let (mistakes, model) = if fixed > broken { (&self.fixed, 0) } else { (&self.broken, 1) };
        let mistakes = mistakes.by_label(models.catalogues[model], models.label_map);
        let commonest = mistakes.iter().min_by_key(|&(_, count)| Reverse(count));
        ClassChange {
            label: label.to_owned(),
            rows,
            old_right: self.both_right + broken,
            new_right: self.both_right + fixed,
            confused_with: commonest.map(|(&label, _)| label.to_owned()),
        }
    }
}
