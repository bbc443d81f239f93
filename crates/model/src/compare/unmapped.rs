//! Notices when a verdict may rest on a rename that no label map states. The old model then gets every
//! row of that class wrong, which would let a far worse model pass.

use std::collections::BTreeMap;

use super::{
    collapse::{Fate, lost_classes},
    counts::Counts,
    estimate::{Outcomes, Paired},
    gate::Verdict,
};
use crate::renaming::RenamedClasses;
use rotamax_features::Catalogue;
use rotamax_sources::LabelMap;

/// No label map can say that labels have passed from one class to another.
pub(super) const MOVED_LABELS: &str =
    "if the classes have been numbered afresh, train on labels that stay the same";
/// A class that both models have is taken to have another label only if it is the answer to this many rows
/// of that label, and misses as many of its own. Each right answer raises that by three times as many.
const ROWS_OF_A_MOVE: u64 = 3;
/// If the old model has more right answers than this for each row of such classes, each needs more rows.
const RIGHT_ROWS_FOR_EACH_MOVED: u64 = 4;
const ROWS_OF_A_LONE_MOVE: u64 = 20;
/// Neighbours are confused in both directions alike, so this many go one way by chance once in 1,000 times. Each
/// that goes the other way raises it by three.
const CLASSES_OF_A_SHIFT: u64 = 10;
/// Fewer are often off by the same distance by chance.
const CLASSES_OF_A_RUN: u64 = 3;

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
/// that class's answers have, says so. So it does for a class that is nearly never right, and is the answer
/// to most rows of another label. `fates` are those of the labels in `counts`.
pub(super) fn why_a_map_may_be_missing(
    counts: &Counts,
    mut fates: Vec<Fate>,
    ([old, new], map): ([&Catalogue; 2], &LabelMap),
    margin: f64,
) -> Option<String> {
    let name_of = |class: u32| map.apply(&old.labels()[class as usize]);
    let renamed = RenamedClasses::new(new, map);
    let is_gone = |name: &str| new.class_of(name).is_none() && renamed.of(name).is_empty();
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
    let own_and_right_rows = |class| {
        let own = counts.by_label.get(name_of(class));
        own.map_or((0, 0), |it| (it.rows, it.both_right + it.broken.rows()))
    };
    // A new id moves all later ones by the same distance, so classes that are too small to show that do so together.
    let labels = Vec::from_iter(counts.by_label.keys());
    let shift_of = |class, place: usize| {
        // The class that had the label must have moved on too.
        let taken = &counts.by_label[labels[place]];
        let is_free = taken.old_class.is_some() && taken.both_right + taken.broken.rows() == 0;
        distance(name_of(class), labels[place])
            .filter(|_| is_free && own_and_right_rows(class).1 == 0)
    };
    let mut shifts = BTreeMap::<i64, u64>::new();
    for (&class, &(.., place)) in &heirs {
        shift_of(class, place).inspect(|&shift| *shifts.entry(shift).or_default() += 1);
    }
    // Many new ids give many distances, each of a few classes, but all in one direction.
    let classes = |shift| shifts.get(&shift).map_or(0, |it| *it);
    let mut directions = [0; 2];
    for (&shift, &count) in shifts.iter().filter(|it| *it.1 >= CLASSES_OF_A_RUN) {
        directions[usize::from(shift > 0)] += count;
    }
    let prevails = |classes: u64, opposite: u64| classes >= CLASSES_OF_A_SHIFT + 3 * opposite;
    let is_shifted = |class, place| {
        shift_of(class, place).is_some_and(|it| {
            let [along, against] = [it > 0, it < 0].map(|up| directions[usize::from(up)]);
            prevails(classes(it), classes(-it))
                || (classes(it) >= CLASSES_OF_A_RUN && prevails(along, against))
        })
    };
    heirs.retain(|&class, &mut (rows, _, place)| {
        let (own_rows, right) = own_and_right_rows(class);
        let has_moved = rows.min(own_rows) >= ROWS_OF_A_MOVE * (1 + 3 * right)
            && 2 * rows > fates[place].outcomes.rows;
        has_moved || is_shifted(class, place) || (right < rows && is_gone(name_of(class)))
    });
    // Among many classes that are hard to tell apart, a few small ones seem to have moved by chance.
    let moved_rows: u64 = heirs.iter().filter(|it| !is_gone(name_of(*it.0))).map(|it| it.1.0).sum();
    let right_rows: u64 = fates.iter().map(|it| it.outcomes.both_right + it.outcomes.broken).sum();
    if RIGHT_ROWS_FOR_EACH_MOVED * moved_rows < right_rows {
        heirs.retain(|&class, it| {
            it.0 >= ROWS_OF_A_LONE_MOVE || is_shifted(class, it.2) || is_gone(name_of(class))
        });
    }
    for (class, &(rows, fixed, place)) in &heirs {
        let Fate { outcomes, freed_rows, .. } = &mut fates[place];
        outcomes.fixed -= fixed;
        outcomes.both_right += fixed;
        outcomes.broken += rows - fixed;
        *freed_rows += counts.freed_rows.0.get(class).map_or(0, |all| all.saturating_sub(fixed));
    }
    let (&class, &(.., place)) = heirs.iter().max_by_key(|it| it.1)?;
    let label = counts.by_label.keys().nth(place).filter(|_| is_worse(&fates, margin))?;
    if !is_gone(name_of(class)) {
        return Some(format!(
            "the old model answers `{}` for most rows of `{label}`, and the new one is worse if those are one \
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

/// The difference between two ids, which are the same but for the numbers in which they end.
fn distance(from: &str, to: &str) -> Option<i64> {
    let stem = from.trim_end_matches(|it: char| it.is_ascii_digit());
    let number = |id: &str| id.strip_prefix(stem)?.parse::<u32>().ok().map(i64::from);
    Some(number(to)? - number(from)?)
}

fn is_worse(fates: &[Fate], margin: f64) -> bool {
    let labels = Vec::from_iter(fates.iter().map(|it| it.outcomes));
    let sum = |count: fn(&Outcomes) -> u64| labels.iter().map(count).sum();
    let all = Outcomes {
        rows: sum(|it| it.rows),
        both_right: sum(|it| it.both_right),
        fixed: sum(|it| it.fixed),
        broken: sum(|it| it.broken),
    };
    let has_fallen = |groups: &[Outcomes]| {
        Verdict::of(Paired::mean_of_shares(groups).seen_change, true, margin) == Verdict::Worse
    };
    has_fallen(&[all]) || has_fallen(&labels) || lost_classes(fates, margin).contains(&true)
}
