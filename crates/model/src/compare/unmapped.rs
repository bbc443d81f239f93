//! Notices when a verdict may rest on a rename that no label map states. The old model then gets every
//! row of that class wrong, which would let a far worse model pass.

use std::collections::BTreeMap;

use super::{
    collapse::{Fate, lost_classes},
    counts::Counts,
    estimate::{Outcomes, Paired},
    exchanges::{self, Label},
    gate::{Limits, Verdict},
    moved_labels::{Evidence, Move, moves, right_rows},
};
use crate::renaming::RenamedClasses;
use rotamax_features::Catalogue;
use rotamax_sources::LabelMap;

/// No label map can say that labels have passed from one class to another.
pub(super) const MOVED_LABELS: &str =
    "if the classes have been numbered afresh, train on labels that stay the same";

/// If the rows have a label that the old model's map has retired, and the new model answers that and
/// never its new name, says so. The map may have been forgotten, or the rename undone.
pub(super) fn why_a_map_may_be_lost(
    counts: &Counts,
    [old, new]: [&Catalogue; 2],
) -> Option<String> {
    let (retired, name) = old.options().label_map.pairs().find(|&(retired, name)| {
        counts.by_label.get(retired).is_some_and(|it| it.is_in_new_model && it.old_class.is_none())
            && new.class_of(new.options().label_map.apply(name)).is_none()
    })?;
    Some(format!(
        "the old model's label map renames `{retired}` to `{name}`, but the new model answers \
         `{retired}`; train it with that map or, if the rename was undone, with `{name},{retired}`"
    ))
}

/// If the new model would be worse, had each class that it lacks been renamed to the label that most of
/// that class's answers have, says so. So it does for the classes whose [labels have moved](moves).
/// `fates` are those of the labels in `counts`.
pub(super) fn why_a_map_may_be_missing(
    counts: &Counts,
    fates: &[Fate],
    labels: ([&Catalogue; 2], &LabelMap),
    limits: Limits,
) -> Option<String> {
    let judge =
        |evidence| why_worse_under_moves((counts, evidence), fates.to_vec(), labels, limits);
    judge(Evidence::Answers)
        .or_else(|| judge(Evidence::Probabilities))
        .or_else(|| why_worse_under_exchanges(counts, labels.0[0], limits))
}

fn why_worse_under_exchanges(counts: &Counts, old: &Catalogue, limits: Limits) -> Option<String> {
    if old.labels().len() > exchanges::MOST_CLASSES {
        return None;
    }
    let labels = counts.by_label.values().filter(|it| it.is_in_new_model).filter_map(|it| {
        let gain_of_new = it.odds.gain_of_new();
        Some(Label { old_class: it.old_class?, sums: &it.exchanges, gain_of_new })
    });
    let found = exchanges::exchanges(&Vec::from_iter(labels));
    let [a, b] = found.first()?.classes.map(|class| &old.labels()[class as usize]);
    let [of_loss, of_answers] = [0, 1].map(|at| found.iter().map(|it| it.gains[at]).sum::<f64>());
    let rise = counts.loss.means(f64::INFINITY).change.value + of_loss / counts.loss.count() as f64;
    let lost = counts.by_label.values().map(|it| it.broken.rows() as f64 - it.fixed.rows() as f64);
    let fall = (lost.sum::<f64>() + of_answers) / counts.changes.rows as f64;
    // The rows' luck under the exchanges is not known, so it does not speak for the new model.
    let is_worse =
        rise > limits.margin(false) + counts.cost_of_new_labels(1.0) || fall > limits.margin(true);
    is_worse.then(|| {
        format!(
            "the old model does better with `{a}` and `{b}` exchanged, and the new one is then worse; {MOVED_LABELS}"
        )
    })
}

fn why_worse_under_moves(
    (counts, evidence): (&Counts, Evidence),
    mut fates: Vec<Fate>,
    ([old, new], map): ([&Catalogue; 2], &LabelMap),
    limits: Limits,
) -> Option<String> {
    let name_of = |class: u32| map.apply(&old.labels()[class as usize]);
    let renamed = RenamedClasses::new(new, map);
    let is_gone = |name: &str| renamed.class_of(name, new).is_none();
    // For each such class: its answers to one label's rows, those that the new model has put right,
    // and that label's place.
    let mut heirs = BTreeMap::<u32, (u64, u64, usize)>::new();
    for (place, label) in counts.by_label.values().enumerate() {
        let classes = label.fixed.0.keys().chain(label.both_wrong.0.keys());
        for &class in classes {
            let [fixed, wrong] =
                [&label.fixed, &label.both_wrong].map(|by| by.0.get(&class).map_or(0, |it| *it));
            let heir = heirs.entry(class).or_default();
            *heir = (*heir).max((fixed + wrong, fixed, place));
        }
    }
    heirs.retain(|&class, it| is_gone(name_of(class)) && right_rows(counts, name_of(class)) < it.0);
    let (labels, mut hidden_rise) = (Vec::from_iter(counts.by_label.values()), 0.0);
    for Move { class, place, rows, fixed } in moves(counts, name_of, old.labels().len(), evidence) {
        hidden_rise += labels[place].odds.hidden_rise_of_loss(class);
        heirs.entry(class).or_insert((rows, fixed, place));
    }
    for (class, &(rows, fixed, place)) in &heirs {
        let Fate { outcomes, freed_rows, .. } = &mut fates[place];
        outcomes.fixed -= fixed;
        outcomes.both_right += fixed;
        outcomes.broken += rows - fixed;
        *freed_rows += counts.freed_rows.0.get(class).map_or(0, |all| all.saturating_sub(fixed));
    }
    let (&class, &(.., place)) = heirs.iter().max_by_key(|it| it.1)?;
    // The rows' luck under the moves is not known, so it does not speak for the new model.
    let has_more_loss = hidden_rise > 0.0 && {
        let rise = counts.loss.means(f64::INFINITY).change.value;
        rise + hidden_rise / counts.loss.count() as f64
            > limits.margin(false) + counts.cost_of_new_labels(1.0)
    };
    let is_worse = has_more_loss || is_worse(&fates, limits.margin(true));
    let label = counts.by_label.keys().nth(place).filter(|_| is_worse)?;
    if !is_gone(name_of(class)) {
        return Some(format!(
            "the old model answers `{}` for the rows of `{label}`, and the new one is worse if those are one \
             class; {MOVED_LABELS}",
            name_of(class)
        ));
    }
    Some(format!(
        "the new model lacks classes of the old one, and is worse if they were renamed, as `{}` \
         may have been to `{label}`; give the renames with --label-map",
        name_of(class)
    ))
}

fn is_worse(fates: &[Fate], margin: f64) -> bool {
    let labels = Vec::from_iter(fates.iter().map(|it| it.outcomes));
    let all = Outcomes::sum(labels.iter().copied());
    let has_fallen = |groups: &[Outcomes]| {
        Verdict::of(Paired::mean_of_shares(groups).seen_change, true, margin) == Verdict::Worse
    };
    has_fallen(&[all]) || has_fallen(&labels) || lost_classes(fates, margin).contains(&true)
}
