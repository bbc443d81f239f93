//! How two models do on the same rows. Classes are matched by label.

use std::{cmp::Reverse, collections::BTreeMap, path::PathBuf};

use rotamax_base::{Error, Result};
use rotamax_features::{QueryOptions, RowReader, UnseenValues};
use rotamax_sources::LabelMap;
use serde::Serialize;

use super::{
    chance::ChanceTest,
    collapse::{Fate, lost_classes},
    estimate::{Estimate, Outcomes, Paired, Pairs},
    gate::{FEWEST_ROWS_TO_PASS, Limits},
    lost_features::why_old_is_hidden,
};
use crate::{Answer, Answers, Batches, Coverage, CoverageCurve, EVALUATED_TOP, Scorer, is_pipe};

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
    /// Those of `top1`, `macro_recall`, `log_loss` and `churn` that are beyond their limits, and
    /// `collapsed` if only single classes are worse. If the rows lack features of the old model and
    /// show none of that, the three metrics that may be.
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
    /// The share of rows whose best label changed, which is called the churn.
    pub changed: Estimate,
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

impl TestSet {
    /// Scores `data` with both models. Each reads it for itself, because they may cut text into
    /// different features. Numbered features are taken to be numbered as the new model has them,
    /// unless the old model has the same rows in `old_data`.
    pub(super) fn measure(
        old: &dyn Scorer,
        new: &dyn Scorer,
        data: &[PathBuf],
        old_data: &[PathBuf],
        mut options: QueryOptions,
        label_map: &LabelMap,
        limits: Limits,
    ) -> Result<Self> {
        if data.iter().chain(old_data).any(is_pipe) {
            return Err(Error::bad_input(
                "the data is read once for each model, so it must be files",
            ));
        }
        // Both models have the same limit on bad rows.
        options.max_bad_rows = options.max_bad_rows.or(new.catalogue().options().max_bad_rows);
        let most_bad_rows = *options.max_bad_rows.get_or_insert(0);
        let rows = |model, data: &[PathBuf]| {
            RowReader::open(data, Scorer::catalogue(model)).map(|it| {
                it.with_options(options).with_label_map(Some(label_map.clone())).labelled()
            })
        };
        let shared_rows = || rows(old, data)?.without_warnings().numbered_for(new.catalogue());
        let (old_rows, why_hidden) = match old_data {
            [] => {
                (shared_rows()?, why_old_is_hidden(old.catalogue(), new.catalogue(), shared_rows)?)
            }
            _ => (rows(old, old_data)?.without_warnings(), None),
        };
        let mut old_answers = Answers::new(old, Batches::new(old_rows), EVALUATED_TOP);
        let mut new_answers = Answers::new(new, Batches::new(rows(new, data)?), EVALUATED_TOP);
        let (mut old_next, mut new_next) =
            (old_answers.next_numbered()?, new_answers.next_numbered()?);
        let (mut counts, mut paired) = (Counts::default(), 0);
        let disagree = || {
            Error::bad_input(match old_data {
                [] => "the two models read different rows from the data",
                _ => {
                    "the old model's own data must have the same rows and labels, in the same order"
                }
            })
        };
        // The models may read different columns. A row that either cannot read is left out for both.
        loop {
            match (&old_next, &new_next) {
                (Some((row, a)), Some((same_row, b))) if row == same_row => {
                    if !old.catalogue().is_same_label(&a.label, new.catalogue(), &b.label) {
                        return Err(disagree());
                    }
                    counts.add([(old, a), (new, b)], label_map);
                    paired += 1;
                    old_next = old_answers.next_numbered()?;
                    new_next = new_answers.next_numbered()?;
                }
                (Some((row, _)), Some((later_row, _))) if row < later_row => {
                    old_next = old_answers.next_numbered()?
                }
                (_, Some(_)) => new_next = new_answers.next_numbered()?,
                (Some(_), None) => old_next = old_answers.next_numbered()?,
                (None, None) => break,
            }
        }
        if old_answers.rows() != new_answers.rows() {
            return Err(disagree());
        }
        let bad_rows = new_answers.rows() - paired;
        if bad_rows > most_bad_rows {
            return Err(Error::bad_input(format!(
                "one model or the other cannot read {bad_rows} of the rows, and at most \
                 {most_bad_rows} may be left out; mend them, or pass --max-bad-rows {bad_rows}"
            )));
        }
        let [old_unseen, new_unseen] = [&old_answers, &new_answers].map(Answers::unseen_values);
        counts.finish(bad_rows, OldAndNew { old: old_unseen, new: new_unseen }, limits, why_hidden)
    }
}

#[derive(Default)]
struct Counts<'a> {
    top1: Pairs,
    top5: Pairs,
    loss: Pairs,
    changed: u64,
    /// The rows whose label neither model has, and the first such label.
    unknown_rows: u64,
    unknown_label: Option<String>,
    /// The other rows in which neither model knows any feature.
    blank_rows: u64,
    curves: [CoverageCurve; 2],
    chance: [ChanceTest; 2],
    by_label: BTreeMap<String, LabelCounts<'a>>,
    /// For each class of the old model, how many of its wrong answers the new one has put right.
    freed_rows: BTreeMap<u32, u64>,
}

#[derive(Default)]
struct LabelCounts<'a> {
    rows: u64,
    both_right: u64,
    old_class: Option<u32>,
    is_in_new_model: bool,
    /// For the rows that only the new model gets right, how often the old one gave each label.
    fixed: BTreeMap<&'a str, u64>,
    /// For the rows that only the old model gets right, how often the new one gives each label.
    broken: BTreeMap<&'a str, u64>,
}

impl<'a> Counts<'a> {
    fn add(&mut self, answers: [(&'a dyn Scorer, &Answer); 2], label_map: &'a LabelMap) {
        let [old_label, new_label] = answers.map(|(model, answer)| {
            label_map.apply(&model.catalogue().labels()[answer.partial.best()[0].class as usize])
        });
        for (curve, (_, answer)) in self.curves.iter_mut().zip(answers) {
            curve.add(answer.best_probability(), answer.is_in_top(1));
        }
        let [(_, old), (_, new)] = answers;
        self.chance[0].add(old);
        self.chance[1].add(new);
        self.top1.add(old.is_in_top(1), new.is_in_top(1));
        self.top5.add(old.is_in_top(5), new.is_in_top(5));
        match (old.loss(), new.loss()) {
            (Some(old), Some(new)) => self.loss.add(old, new),
            (None, None) => {
                self.unknown_rows += 1;
                self.unknown_label.get_or_insert_with(|| old.label.clone());
            }
            _ => {}
        }
        let has_label = old.class.or(new.class).is_some();
        self.blank_rows += u64::from(has_label && !old.has_features && !new.has_features);
        self.changed += u64::from(old_label != new_label);
        let label = self.by_label.entry(new.label.clone()).or_default();
        label.rows += 1;
        (label.old_class, label.is_in_new_model) = (old.class, new.class.is_some());
        match (old.is_in_top(1), new.is_in_top(1)) {
            (true, true) => label.both_right += 1,
            (false, true) => {
                *label.fixed.entry(old_label).or_default() += 1;
                *self.freed_rows.entry(old.partial.best()[0].class).or_default() += 1;
            }
            (true, false) => *label.broken.entry(new_label).or_default() += 1,
            (false, false) => {}
        }
    }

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

    /// `why_hidden` says why the rows cannot show how the old model does, if they cannot.
    fn finish(
        self,
        bad_rows: u64,
        unseen: OldAndNew<Vec<UnseenValues>>,
        limits: Limits,
        why_hidden: Option<String>,
    ) -> Result<TestSet> {
        let (rows, evidence) = (self.top1.count(), self.check_evidence(bad_rows));
        if rows == 0 {
            return evidence.and(Err(Error::bad_input("the data has no rows")));
        }
        let evidence = evidence.and_then(|()| self.check_understood(&unseen));
        let classes: Vec<_> =
            self.by_label.iter().map(|(name, label)| label.change(name)).collect();
        let outcomes = Vec::from_iter(self.by_label.values().map(LabelCounts::outcomes));
        let fates = Vec::from_iter(self.by_label.values().map(|it| it.fate(&self.freed_rows)));
        let judged = classes.iter().zip(lost_classes(&fates, limits.margin(true)));
        let collapsed = Vec::from_iter(judged.filter(|it| it.1).map(|it| it.0.clone()));
        let ranked = |classes: &[ClassChange], sign: i64| {
            let mut moved: Vec<_> =
                classes.iter().filter(|c| c.change() * sign > 0).cloned().collect();
            moved.sort_by_key(|class| (Reverse(class.change() * sign), class.rows));
            moved
        };
        let [old, new] = self.curves.each_ref().map(CoverageCurve::at_usual_precisions);
        let mut test = TestSet {
            rows,
            bad_rows,
            top1: self.top1.shares(),
            top5: self.top5.shares(),
            macro_recall: Paired::mean_of_shares(&outcomes),
            log_loss: (self.loss.count() > 0).then(|| self.loss.means(f64::INFINITY)),
            changed: Estimate::share(self.changed, rows),
            fixed_rows: self.by_label.values().flat_map(|label| label.fixed.values()).sum(),
            broken_rows: self.by_label.values().flat_map(|label| label.broken.values()).sum(),
            gained: ranked(&classes, 1),
            lost: ranked(&classes, -1),
            collapsed: ranked(&collapsed, -1),
            limits,
            passes: false,
            worse: Vec::new(),
            hides_old_model: why_hidden.is_some(),
            cannot_tell: why_hidden.or_else(|| self.why_too_weak()),
            coverage: OldAndNew { old, new },
            unseen,
            curves: self.curves,
        };
        test.worse = test.worse_metrics().map(|metric| metric.key).collect();
        if test.worse.is_empty() && !test.collapsed.is_empty() {
            test.worse.push("collapsed");
        }
        // However few the rows, a change for the worse that they show is real.
        if test.worse.is_empty() {
            evidence?;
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

impl LabelCounts<'_> {
    fn outcomes(&self) -> Outcomes {
        let [fixed, broken] = [&self.fixed, &self.broken].map(|by| by.values().sum());
        Outcomes { rows: self.rows, both_right: self.both_right, fixed, broken }
    }

    fn fate(&self, freed_rows: &BTreeMap<u32, u64>) -> Fate {
        let freed_rows =
            self.old_class.and_then(|class| freed_rows.get(&class)).map_or(0, |it| *it);
        Fate { outcomes: self.outcomes(), is_gone: !self.is_in_new_model, freed_rows }
    }

    fn change(&self, label: &str) -> ClassChange {
        let Outcomes { fixed, broken, .. } = self.outcomes();
        let mistakes = if fixed > broken { &self.fixed } else { &self.broken };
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
