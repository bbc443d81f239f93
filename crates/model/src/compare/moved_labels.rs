//! Measures whether the test rows call the old model's classes by other labels than the model does, as when
//! labels are ids that an encoder has numbered afresh.
//!
//! The old model's own probabilities decide. Giving its class `c` the label `l` makes each row of `l` that it
//! answers with `c` more likely, by the ratio of the two probabilities. That ratio is small for classes that
//! are easily confused, and huge for unrelated ones. A set of such *moves* is accepted if it gains more
//! log-likelihood than it takes to say which moves they are, so luck alone seldom makes one. The labels'
//! spelling plays no part. See journal/moved-labels.md.

use std::collections::BTreeSet;

use rotamax_kernel::ln;

use super::{
    counts::{Counts, LabelCounts},
    label_odds::UNITS_PER_LOSS,
};

/// A class of the old model, and the label that the rows have for it.
pub(super) struct Move {
    pub class: u32,
    /// The label's place among those of the rows.
    pub place: usize,
    /// The label's rows that the old model answers with the class, and the new one otherwise.
    pub rows: u64,
    /// Those of them that the new model gets right.
    pub fixed: u64,
}

/// Returns how many rows of a label the old model gets right.
pub(super) fn right_rows(counts: &Counts, label: &str) -> u64 {
    counts.by_label.get(label).map_or(0, |it| it.both_right + it.broken.rows())
}

/// The mean log-ratio on the rows of a label that the old model gets wrong, and how many they are.
fn mean_surprise(label: &LabelCounts) -> (f64, u64) {
    let rows = label.fixed.rows() + label.both_wrong.rows();
    (label.surprise.values().sum::<u64>() as f64 / UNITS_PER_LOSS / rows.max(1) as f64, rows)
}

/// What the moves are inferred from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Evidence {
    /// The old model's best answers.
    Answers,
    /// Also [its next best](super::label_odds), which show weak classes, but can mistake a class for its neighbour.
    Probabilities,
}

/// Returns the moves that explain the rows best. No two have the same class or the same label.
/// `name_of` gives the label of each of the old model's `classes`.
pub(super) fn moves<'a>(
    counts: &Counts,
    name_of: impl Fn(u32) -> &'a str,
    classes: usize,
    evidence: Evidence,
) -> Vec<Move> {
    let mut candidates = Vec::new();
    for (place, (name, label)) in counts.by_label.iter().enumerate() {
        let answers = label.fixed.0.keys().chain(label.both_wrong.0.keys());
        for &class in BTreeSet::from_iter(answers.chain(label.odds.rivals())) {
            let [fixed, wrong] =
                [&label.fixed, &label.both_wrong].map(|by| by.0.get(&class).map_or(0, |it| *it));
            let rows = fixed + wrong;
            let (each, telling_rows) = match label.surprise.get(&class) {
                Some(&sum) => (sum as f64 / UNITS_PER_LOSS / rows as f64, rows),
                // The model has no probability for a new label. The class may just have been split, unless
                // the model also rejects the rows that now have its former label.
                None => counts.by_label.get(name_of(class)).map_or((0.0, 0), mean_surprise),
            };
            // The right answers of both labels would become wrong, and cost as much each.
            let spoilt = right_rows(counts, name) + right_rows(counts, name_of(class));
            let of_answers = each * rows.min(telling_rows).saturating_sub(spoilt) as f64;
            let former = counts.by_label.get(name_of(class)).map(|it| &it.odds);
            let gain = match evidence {
                Evidence::Answers => of_answers,
                Evidence::Probabilities => of_answers.max(label.odds.gain(class, former)),
            };
            candidates.extend((gain > 0.0).then_some((gain, Move { class, place, rows, fixed })));
        }
    }
    candidates.sort_by(|a, b| b.0.total_cmp(&a.0));
    let (mut taken_classes, mut taken_labels) = (BTreeSet::new(), BTreeSet::new());
    candidates.retain(|(_, it)| {
        !taken_labels.contains(&it.place)
            && taken_classes.insert(it.class)
            && taken_labels.insert(it.place)
    });
    // Naming `m` of `n` labels takes ln(n choose m), and naming the class of each takes ln(classes).
    let (labels, mut total, mut best) = (counts.by_label.len(), 0.0, (0.0, 0));
    for (earlier, (gain, _)) in candidates.iter().enumerate() {
        total += gain - ln((labels - earlier) as f64 / (earlier + 1) as f64) - ln(classes as f64);
        if total > best.0 {
            best = (total, earlier + 1);
        }
    }
    candidates.into_iter().take(best.1).map(|it| it.1).collect()
}
