//! Labels that are paths in a tree, such as `Home > Kitchen > Mugs`.
//!
//! An *ancestor* is the first one or more parts of a label. Its probability is the sum over every
//! class that is at it or below it.

use std::collections::HashMap;

use rotamax_base::{Error, Result};
use serde::Serialize;

/// An ancestor's probability may leave out classes that add up to this much.
const TOLERANCE: f64 = 1e-3;

/// The tree that a model's labels form.
#[derive(Debug)]
pub struct Taxonomy {
    separator: String,
    /// Every ancestor, each after its parent.
    ancestors: Vec<Ancestor>,
    /// For each class, the deepest ancestor that it is at or below.
    nearest: Vec<Option<usize>>,
}

#[derive(Debug)]
struct Ancestor {
    parent: Option<usize>,
    depth: usize,
    /// A class and a number of bytes. The ancestor's label is that prefix of the class's label.
    label: (usize, usize),
    /// How many classes are at it or below it.
    classes: u32,
}

/// What some of a row's classes say about its deepest likely ancestor.
#[derive(Debug, PartialEq)]
pub(crate) enum Search {
    /// A class under the ancestor, the length of the ancestor's label, and its probability.
    Found((usize, usize), f64),
    NoneIsLikelyEnough,
    NeedsMoreClasses,
}

/// How often the best label is right as far down as one level of the taxonomy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LevelAccuracy {
    /// The top of the taxonomy is level 1.
    pub level: u32,
    /// How many rows have a label that is this deep.
    pub rows: u64,
    /// The share of them whose best label has the same first `level` parts.
    pub accuracy: f64,
}

impl Taxonomy {
    /// Builds the tree of a model's `labels`. Refuses a separator that none of them has, since it
    /// is probably mistyped.
    pub fn new(separator: &str, labels: &[String]) -> Result<Self> {
        Self::check_separator(separator, labels)?;
        let (mut ancestors, mut by_label) = (Vec::new(), HashMap::new());
        let mut nearest = vec![None; labels.len()];
        for (class, label) in labels.iter().enumerate() {
            for (depth, name) in path(label, separator).enumerate().filter(|it| it.1 != label) {
                let parent = nearest[class];
                nearest[class] = Some(*by_label.entry(name).or_insert_with(|| {
                    ancestors.push(Ancestor {
                        parent,
                        depth,
                        label: (class, name.len()),
                        classes: 0,
                    });
                    ancestors.len() - 1
                }));
            }
        }
        for (nearest, label) in nearest.iter_mut().zip(labels) {
            // A class can be an ancestor of other classes.
            *nearest = by_label.get(&**label).copied().or(*nearest);
            let mut above = *nearest;
            while let Some(ancestor) = above {
                ancestors[ancestor].classes += 1;
                above = ancestors[ancestor].parent;
            }
        }
        Ok(Self { separator: separator.to_owned(), ancestors, nearest })
    }

    pub(crate) fn check_separator(separator: &str, labels: &[String]) -> Result<()> {
        if separator.is_empty() || labels.iter().all(|it| path(it, separator).nth(1).is_none()) {
            return Err(Error::bad_input(format!(
                "the label separator `{separator}` divides none of the model's labels, such as `{}`",
                labels[labels.len() / 2]
            )));
        }
        Ok(())
    }

    /// Returns the text that stands between the parts of a label.
    pub fn separator(&self) -> &str {
        &self.separator
    }

    /// Finds the deepest ancestor whose probability is at least `least`, or the likeliest of
    /// several. `best` has the classes and probabilities of a row's best classes, in order.
    pub(crate) fn deepest_ancestor(
        &self,
        best: impl Iterator<Item = (u32, f64)>,
        least: f64,
    ) -> Search {
        // For each ancestor, the sum over those of its classes that are in `best`, and their number.
        let mut known = vec![(0.0, 0); self.ancestors.len()];
        let (mut rest, mut last) = (1.0, 1.0);
        for (class, probability) in best {
            (rest, last) = (rest - probability, probability);
            let mut above = self.nearest[class as usize];
            while let Some(ancestor) = above {
                known[ancestor] = (known[ancestor].0 + probability, known[ancestor].1 + 1);
                above = self.ancestors[ancestor].parent;
            }
        }
        // No other class is likelier than the last of `best`, and together they have only the rest.
        let bounds = self.ancestors.iter().zip(known).map(|(ancestor, (sum, classes))| {
            (
                ancestor,
                sum,
                sum + f64::min(rest, last * f64::from(ancestor.classes - classes)).max(0.0),
            )
        });
        let mut possible = Vec::from_iter(bounds.filter(|&(.., most)| most >= least));
        possible.sort_by(|a, b| b.0.depth.cmp(&a.0.depth).then(b.1.total_cmp(&a.1)));
        let Some((&(first, sum, most), others)) = possible.split_first() else {
            return Search::NoneIsLikelyEnough;
        };
        let may_lose =
            others.iter().any(|&(other, _, most)| other.depth == first.depth && most > sum);
        if sum < least || most - sum > TOLERANCE || may_lose {
            return Search::NeedsMoreClasses;
        }
        Search::Found(first.label, sum.min(1.0))
    }

    /// Returns the accuracy at each level, given how many rows had each true label and best label.
    pub(crate) fn accuracy_by_level<'l>(
        &self,
        answers: impl Iterator<Item = (&'l str, &'l str, u64)>,
    ) -> Vec<LevelAccuracy> {
        let mut levels = Vec::<(u64, u64)>::new();
        for (truth, best, rows) in answers {
            let mut best = path(best, &self.separator);
            for (level, ancestor) in path(truth, &self.separator).enumerate() {
                levels.resize(levels.len().max(level + 1), (0, 0));
                levels[level].0 += rows;
                levels[level].1 += if best.next() == Some(ancestor) { rows } else { 0 };
            }
        }
        let describe = |(level, (rows, right))| LevelAccuracy {
            level,
            rows,
            accuracy: right as f64 / rows as f64,
        };
        (1..).zip(levels).map(describe).collect()
    }
}

/// Returns a label's ancestors from the top down, and then the label itself.
fn path<'a>(label: &'a str, separator: &str) -> impl Iterator<Item = &'a str> {
    let ends = label.match_indices(separator).map(|(end, _)| end).filter(|&end| end > 0);
    ends.chain([label.len()]).map(|end| &label[..end])
}

#[cfg(test)]
mod tests {
    use super::*;

    const LABELS: [&str; 5] = ["toys/cars", "home/cups/tea", "home/cups/egg", "home", "homes/x"];
    const PROBABILITIES: [f64; 5] = [0.3125, 0.25, 0.25, 0.125, 0.0625];

    /// Searches among the first `classes`.
    fn assert_finds(classes: u32, least: f64, expected: Search) {
        let labels = LABELS.map(String::from);
        let taxonomy = Taxonomy::new("/", &labels).unwrap();
        let best = (0..classes).zip(PROBABILITIES);
        assert_eq!(taxonomy.deepest_ancestor(best, least), expected);
    }

    fn found(ancestor: &str, probability: f64) -> Search {
        let class = LABELS.iter().position(|it| it.starts_with(ancestor)).unwrap();
        Search::Found((class, ancestor.len()), probability)
    }

    #[test]
    fn the_deepest_likely_ancestor_need_not_be_above_the_best_class() {
        assert_finds(5, 0.5, found("home/cups", 0.5));
        assert_finds(5, 0.6, found("home", 0.625));
        assert_finds(5, 0.65, Search::NoneIsLikelyEnough);
    }

    #[test]
    fn more_classes_are_needed_only_if_they_could_change_the_answer() {
        assert_finds(3, 0.5, found("home/cups", 0.5));
        assert_finds(3, 0.6, Search::NeedsMoreClasses);
        assert_finds(3, 0.7, Search::NoneIsLikelyEnough);
    }

    #[test]
    fn a_level_counts_the_rows_whose_label_is_that_deep() {
        let answers = [("a/b/c", "a/b", 1), ("a/b", "a/x", 2), ("z/b", "a/b", 1)];
        let levels =
            Taxonomy::new("/", &["a/b".into()]).unwrap().accuracy_by_level(answers.into_iter());
        let found = Vec::from_iter(levels.iter().map(|it| (it.level, it.rows, it.accuracy)));
        assert_eq!(found, [(1, 4, 0.75), (2, 4, 0.25), (3, 1, 0.0)]);
    }
}
