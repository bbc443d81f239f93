//! Which answers have changed between two models. It needs no labels, so it also suits the rows that are waiting
//! for one, which are often harder than the test rows and change far more.

use std::{cmp::Reverse, collections::BTreeSet};

use rotamax_base::{Error, Result};
use rotamax_features::Catalogue;
use rotamax_sources::LabelMap;
use serde::{Deserialize, Serialize};

use super::Estimate;
use crate::{Answer, segments::UNITS};

const EXAMPLES: usize = 20;
/// An example is shown by at most this many of its features.
const FEATURES_SHOWN: usize = 12;

/// How two models' answers differ on rows that need no labels.
#[derive(Clone, Debug, Serialize)]
pub struct Churn {
    /// The rows that either model has answered. If only one has, the answer has changed.
    pub rows: u64,
    /// Rows that neither could read, and were left out under `--max-bad-rows`.
    pub bad_rows: u64,
    /// The share of rows whose best label changed.
    pub changed: Estimate,
    /// The most that may change, if that has been exceeded.
    pub exceeded_limit: Option<f64>,
    /// The changed rows of which both models are surest.
    pub changed_rows: Vec<ChangedRow>,
}

/// A row to which the two models give different answers.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ChangedRow {
    /// Its heaviest words, categories or other features in the new model.
    pub features: Vec<String>,
    /// Its own label, if it has one.
    pub label: Option<String>,
    /// The old model's answer, and the new one's.
    pub answers: [String; 2],
    /// Their probabilities.
    pub probabilities: [f64; 2],
}

/// A [`ChangedRow`] as a node knows it. The surest come first, and only their contents break ties.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Example {
    least_probability: Reverse<u32>,
    probabilities: [u32; 2],
    classes: [u32; 2],
    label: String,
    features: Vec<u32>,
}

/// Counts the rows whose answer has changed. It adds up to the same in any order.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ChangeCounts {
    pub rows: u64,
    changed: u64,
    examples: BTreeSet<Example>,
}

impl ChangeCounts {
    pub fn add(&mut self, answers: [&Answer; 2], has_changed: bool) {
        self.rows += 1;
        self.changed += u64::from(has_changed);
        let probabilities = answers.map(|it| (it.best_probability() * UNITS) as u32);
        let least_probability = Reverse(probabilities[0].min(probabilities[1]));
        let last = self.examples.last().filter(|_| self.examples.len() == EXAMPLES);
        if has_changed && last.is_none_or(|it| least_probability <= it.least_probability) {
            let mut nonzeros = answers[1].nonzeros.clone();
            nonzeros.sort_by(|a, b| b.1.abs().total_cmp(&a.1.abs()).then(a.0.cmp(&b.0)));
            self.keep(Example {
                least_probability,
                probabilities,
                classes: answers.map(|it| it.partial.best()[0].class),
                label: answers[1].label.clone(),
                // Most of a text's features may be runs of characters, which only the client can tell from words.
                features: nonzeros.into_iter().take(20 * FEATURES_SHOWN).map(|it| it.0).collect(),
            });
        }
    }

    /// Adds a row that only one of the models can read.
    pub fn add_answered_once(&mut self) {
        (self.rows, self.changed) = (self.rows + 1, self.changed + 1);
    }

    fn keep(&mut self, example: Example) {
        self.examples.insert(example);
        if self.examples.len() > EXAMPLES {
            self.examples.pop_last();
        }
    }

    pub fn merge(&mut self, other: Self) {
        (self.rows, self.changed) = (self.rows + other.rows, self.changed + other.changed);
        other.examples.into_iter().for_each(|it| self.keep(it));
    }

    pub fn memory_bytes(&self) -> u64 {
        self.examples.iter().map(|it| (160 + it.label.len() + 4 * it.features.len()) as u64).sum()
    }

    pub fn share(&self) -> Estimate {
        Estimate::share(self.changed, self.rows)
    }

    /// Names the examples' answers and features. The new model's catalogue must have its pages.
    pub fn changed_rows(&self, models: [&Catalogue; 2], map: &LabelMap) -> Vec<ChangedRow> {
        let describe = |example: &Example| {
            let names = example.features.iter().map(|&it| models[1].feature_name(it));
            let (pieces, words): (Vec<_>, Vec<_>) = names.partition(|it| it.ends_with(']'));
            let features = if words.is_empty() { pieces } else { words };
            ChangedRow {
                features: features.into_iter().take(FEATURES_SHOWN).collect(),
                label: Some(example.label.clone()).filter(|it| !it.is_empty()),
                answers: [0, 1].map(|it| {
                    map.apply(&models[it].labels()[example.classes[it] as usize]).to_owned()
                }),
                probabilities: example.probabilities.map(|it| f64::from(it) / UNITS),
            }
        };
        self.examples.iter().map(describe).collect()
    }

    /// Describes rows without labels. `max_churn` is the largest share of them that may change.
    pub fn finish(
        &self,
        models: [&Catalogue; 2],
        map: &LabelMap,
        bad_rows: u64,
        max_churn: Option<f64>,
    ) -> Result<Churn> {
        if self.rows == 0 {
            return Err(Error::bad_input("the unlabelled data has no rows"));
        }
        Ok(Churn {
            rows: self.rows,
            bad_rows,
            changed: self.share(),
            exceeded_limit: max_churn.filter(|&most| self.share().value > most),
            changed_rows: self.changed_rows(models, map),
        })
    }
}
