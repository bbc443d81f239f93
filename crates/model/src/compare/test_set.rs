//! How two models do on the same rows. Classes are matched by label.

use std::{cmp::Reverse, collections::BTreeMap};

use rotamax_base::{Error, Result};
use rotamax_features::{Catalogue, UnseenValues};
use rotamax_sources::{LabelMap, ValueCounts};
use serde::Serialize;

use super::{
    chance::ChanceTest,
    churn::ChangedRow,
    collapse::{Fate, lost_classes},
    counts::{Counts, LabelCounts},
    estimate::{Estimate, Outcomes, Paired},
    gate::{FEWEST_ROWS_TO_PASS, Limits},
    lost_features::why_old_is_hidden,
    lost_segments::{SegmentChange, segment_changes},
    unmapped::{MOVED_LABELS, why_a_map_may_be_lost, why_a_map_may_be_missing},
};
use crate::{Coverage, CoverageCurve, renaming::dropped_renames};

/// If most test rows say nothing about the models, at least this many must.
const ENOUGH_ROWS: u64 = 200;
/// With this many [`ChanceTest::telling_rows`], any model that is of use beats chance.
const ENOUGH_TELLING_ROWS: u64 = 100;
/// With fewer than this, even a good model may not.
const FEWEST_TELLING_ROWS: u64 = 16;

/// The figures of two models on the same test rows.
#[derive(Clone, Debug, Serialize)]
pub struct TestSet {
    /// The number of test rows.
    pub rows: u64,
    /// Rows that could not be read, and were left out under `--max-bad-rows`.
    pub bad_rows: u64,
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
    /// See [`Counts::cost_of_new_labels`].
    #[serde(skip)]
    pub(super) cost_of_new_labels: f64,
    /// The fall of `old_classes_top1` that the [new classes explain](super::taken_rows).
    #[serde(skip)]
    pub(super) excused_fall: f64,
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

/// The same figures for each of the two models.
#[derive(Clone, Debug, Serialize)]
pub struct OldAndNew<T> {
    /// Those of the model that was named first.
    pub old: T,
    /// Those of the model that was named second.
    pub new: T,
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
}

impl Counts {
    /// Fails if most rows could not tell any two models apart. The few that are left would find no
    /// change, and a gate would take that for a pass.
    fn check_evidence(&self, bad_rows: u64) -> Result<()> {
        let (all, unknown) = (self.top1.count() + bad_rows, self.unknown_rows);
        let useful = all - bad_rows - unknown - self.blank_rows;
        // Data with a long tail has many new labels, but a fault is what makes most rows unreadable.
        let are_enough = useful >= ENOUGH_ROWS && 10 * useful >= all && 2 * bad_rows <= all;
        if 2 * useful >= all || are_enough {
            return Ok(());
        }
        let unreadable = (bad_rows > 0).then(|| format!("{bad_rows} could not be read"));
        let unknown = self.unknown_label.as_ref().map(|label| {
            format!("{unknown} have a label that neither model has, such as `{label}`")
        });
        let blank = (self.blank_rows > 0)
            .then(|| format!("{} have no feature that either model knows", self.blank_rows));
        let reasons =
            Vec::from_iter(unreadable.into_iter().chain(unknown).chain(blank)).join(", and ");
        Err(Error::bad_input(format!(
            "most of the {all} test rows say nothing about the models: {reasons}; correct those \
             rows, or remove them"
        )))
    }

    /// Fails if the rows are unlike the training rows, and neither model makes anything of them. Text
    /// that is nearly all unknown still has a few known terms, so its rows are not blank.
    fn check_understood(&self, unseen: &OldAndNew<Vec<UnseenValues>>) -> Result<()> {
        let strange = unseen.old.iter().chain(&unseen.new).find_map(|it| it.warning.as_ref());
        // With nearly one label no model can beat chance, and being mostly right has to do.
        let Paired { old, new, .. } = self.top1.shares();
        let is_understood = self.chance.iter().any(ChanceTest::beats_chance)
            || (self.chance.iter().all(|it| it.telling_rows() < FEWEST_TELLING_ROWS)
                && old.value.max(new.value) > 0.5);
        match strange.filter(|_| !is_understood) {
            None => Ok(()),
            Some(warning) => Err(Error::bad_input(format!(
                "the test rows say nothing about the models, because neither does better on them \
                 than by chance: {warning}"
            ))),
        }
    }

    /// If the old model seems to know the classes by other labels than the rows do, says so.
    fn why_labels_may_have_moved(&self) -> Option<String> {
        let old = &self.chance[0];
        (old.telling_rows() >= ENOUGH_TELLING_ROWS && old.is_sure_in_vain()).then(|| {
            format!("the old model is sure of its answers, but does no better than by chance; {MOVED_LABELS}")
        })
    }

    /// If the rows would find no model worse than another, returns a sentence that says why.
    fn why_too_weak(&self) -> Option<String> {
        let rows = self.top1.count();
        if rows < FEWEST_ROWS_TO_PASS {
            return Some(format!(
                "a verdict needs at least {FEWEST_ROWS_TO_PASS} test rows, and there are {rows}"
            ));
        }
        let are_both_guessing = !self.chance.iter().any(ChanceTest::beats_chance)
            && self.chance.iter().any(|it| it.telling_rows() >= ENOUGH_TELLING_ROWS);
        are_both_guessing.then(|| {
            "neither model does better on the test rows than by chance; check that those rows have \
             the right columns and labels"
                .to_owned()
        })
    }

    /// Returns [`TestSet::old_classes_top1`].
    fn top1_of_old_classes(&self) -> Option<Paired> {
        let known = || self.by_label.values().filter(|it| it.is_in_new_model);
        let shared = known().filter(|it| it.old_class.is_some()).map(LabelCounts::outcomes);
        let all = Outcomes::sum(shared);
        let is_wanted = all.rows > 0 && known().any(|it| it.old_class.is_none());
        is_wanted.then(|| Paired::mean_of_shares(&[all]))
    }

    /// Judges the counts of [`Counts::under_old_map`], unless the user's map undoes each rename that it drops.
    fn judge_under_old_map(mut self, models: &Models, limits: Limits) -> Option<Box<UnderOldMap>> {
        let dropped = dropped_renames(models.catalogues[0], models.label_map);
        let (label, name) = dropped.pairs().find(|(label, _)| !models.label_map.keeps(label))?;
        // The first reading reports bad rows, and rows that say nothing about the models.
        self.all_rows = self.top1.count();
        let models = Models { label_map: &dropped.after(models.label_map), ..*models };
        let test = self.finish(&models, 0, limits, false).ok()?;
        Some(Box::new(UnderOldMap { example: (label.into(), name.into()), test }))
    }

    /// Judges the counts. If the models `share_data`, it may lack features of the old one.
    pub(super) fn finish(
        mut self,
        models: &Models,
        most_bad_rows: u64,
        limits: Limits,
        share_data: bool,
    ) -> Result<TestSet> {
        let (bad_rows, [old, new]) = (self.checked_bad_rows(most_bad_rows)?, models.catalogues);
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
        let [old, new] = self.curves.each_ref().map(CoverageCurve::at_usual_precisions);
        let mut test = TestSet {
            rows,
            bad_rows,
            top1: self.top1.shares(),
            old_classes_top1: self.top1_of_old_classes(),
            excused_fall: self.taken_rows.excused() / self.loss.count().max(1) as f64,
            top5: self.top5.shares(),
            macro_recall: Paired::mean_of_shares(&outcomes),
            log_loss: (self.loss.count() > 0).then(|| self.loss.means(f64::INFINITY)),
            changed: self.changes.share(),
            changed_rows: self.changes.changed_rows(models.catalogues, models.label_map),
            fixed_rows: self.by_label.values().map(|label| label.fixed.rows()).sum(),
            broken_rows: self.by_label.values().map(|label| label.broken.rows()).sum(),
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
            cost_of_new_labels: self.cost_of_new_labels(),
            cannot_tell: why_hidden.or_else(|| self.why_too_weak()),
            coverage: OldAndNew { old, new },
            unseen,
            curves: self.curves,
        };
        test.worse = test.worse_metrics().map(|metric| metric.key).collect();
        if test.worse.is_empty() && !test.collapsed.is_empty() {
            test.worse.push("collapsed");
        }
        test.worse.extend(test.lost_segments().map(|_| "segments"));
        // However few the rows, a change for the worse that they show is real.
        if test.worse.is_empty() {
            evidence?;
            test.cannot_tell = test.cannot_tell.or(why_unmapped);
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
        Outcomes { rows: self.rows, both_right: self.both_right, fixed, broken }
    }

    fn fate(&self, freed_rows: &BTreeMap<u32, u64>) -> Fate {
        let freed_rows =
            self.old_class.and_then(|class| freed_rows.get(&class)).map_or(0, |it| *it);
        Fate { outcomes: self.outcomes(), is_gone: !self.is_in_new_model, freed_rows }
    }

    fn change(&self, label: &str, models: &Models) -> ClassChange {
        let Outcomes { fixed, broken, .. } = self.outcomes();
        let (mistakes, model) = if fixed > broken { (&self.fixed, 0) } else { (&self.broken, 1) };
        let mistakes = mistakes.by_label(models.catalogues[model], models.label_map);
        let commonest = mistakes.iter().min_by_key(|&(_, count)| Reverse(count));
        ClassChange {
            label: label.to_owned(),
            rows: self.rows,
            old_right: self.both_right + broken,
            new_right: self.both_right + fixed,
            confused_with: commonest.map(|(&label, _)| label.to_owned()),
        }
    }
}
