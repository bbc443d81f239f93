//! Finds out whether the test rows could have shown that the new model is worse. A gate passes it only then.

use rotamax_base::{Error, Result};
use rotamax_features::UnseenValues;

use super::{
    chance::ChanceTest,
    counts::Counts,
    estimate::{ONE_SIDED_Z, OldAndNew, Outcomes, Paired},
    gate::{Excuses, Limits},
    unmapped::MOVED_LABELS,
};

/// If most test rows say nothing about the models, at least this many must.
const ENOUGH_ROWS: u64 = 200;
/// With this many [`ChanceTest::telling_rows`], any model that is of use beats chance.
const ENOUGH_TELLING_ROWS: u64 = 100;
/// With fewer than this, even a good model may not.
const FEWEST_TELLING_ROWS: u64 = 16;

impl Counts {
    /// Fails if most rows could not tell any two models apart. The few that are left would find no
    /// change, and a gate would take that for a pass.
    pub(super) fn check_evidence(&self, bad_rows: u64) -> Result<()> {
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
    pub(super) fn check_understood(&self, unseen: &OldAndNew<Vec<UnseenValues>>) -> Result<()> {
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
    pub(super) fn why_labels_may_have_moved(&self) -> Option<String> {
        let old = &self.chance[0];
        (old.telling_rows() >= ENOUGH_TELLING_ROWS && old.is_sure_in_vain()).then(|| {
            format!("the old model is sure of its answers, but does no better than by chance; {MOVED_LABELS}")
        })
    }

    /// If the rows would find no model worse than another, however many they were, says so.
    pub(super) fn why_both_are_guessing(&self) -> Option<String> {
        let are_both_guessing = !self.chance.iter().any(ChanceTest::beats_chance)
            && self.chance.iter().any(|it| it.telling_rows() >= ENOUGH_TELLING_ROWS);
        are_both_guessing.then(|| {
            "neither model does better on the test rows than by chance; check that those rows have \
             the right columns and labels"
                .to_owned()
        })
    }
}

/// If the rows do not rule out a [large loss](Limits::large_loss) of top-1, says how many would. It is judged on `all`
/// of them, and on those `of_old_classes` if the models share any. Rows that new classes may take count as unchanged.
pub(super) fn why_too_few(
    all: Outcomes,
    of_old_classes: Option<Outcomes>,
    excuses: Excuses,
    limits: Limits,
) -> Option<String> {
    let loss = limits.large_loss();
    let judge = |outcomes: Outcomes, excuse: f64, kind: &str| {
        let Outcomes { rows, fixed, broken, .. } = outcomes;
        let broken = broken.saturating_sub((excuse * rows as f64).round() as u64);
        // So many let a model that is as good pass 19 times in 20, if as large a share of the rows changes.
        let changed = ((fixed + broken) as f64 / rows.max(1) as f64).max(loss);
        let wanted = (changed * (2.0 * ONE_SIDED_Z / loss).powi(2)).max(2.0 * rows as f64);
        (!Outcomes { broken, ..outcomes }.rules_out_loss(loss)).then(|| {
            format!(
                "{rows} test rows{kind} cannot rule out a loss of {:.0} points of top-1, since {broken} became wrong \
                 and {fixed} right; give about {:.0} such rows, or accept more risk with a higher --tolerance",
                100.0 * loss,
                (wanted / 10.0).ceil() * 10.0
            )
        })
    };
    judge(all, excuses.top1, "")
        .or_else(|| judge(of_old_classes?, excuses.old_classes_top1, " of the old classes"))
}
