//! How good a model's answers are. Every row counts once, whatever its weight.

use std::{collections::BTreeMap, path::Path};

use rotamax_base::{Error, Result};
use rotamax_data::Format;
use serde::{Deserialize, Serialize};

use crate::{Answer, Answers, Batches, Scorer};

/// How many classes an answer must rank to be evaluated.
pub const EVALUATED_TOP: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    pub rows: u64,
    /// Rows whose label the model does not have. They are wrong answers, and have no log-loss.
    pub unknown_label_rows: u64,
    pub top1: f64,
    pub top5: f64,
    /// The mean, over the labels that occur, of the share of their rows that were answered rightly.
    pub macro_recall: f64,
    pub log_loss: f64,
    /// The log-loss plus the model's penalty.
    pub objective: f64,
}

pub fn evaluate(model: &dyn Scorer, data: &[impl AsRef<Path>], format: Format) -> Result<Metrics> {
    let batches = Batches::open(data, format, model.catalogue())?.labelled();
    let mut answers = Answers::new(model, batches, EVALUATED_TOP);
    let mut evaluation = Evaluation::default();
    while let Some(answer) = answers.next_answer()? {
        evaluation.add(answer);
    }
    evaluation.finish(model.penalty() * model.squared_norm()? / 2.0)
}

/// Takes answers in the order of their rows, which fixes the bits of the sums.
#[derive(Debug, Default)]
pub struct Evaluation {
    rows: u64,
    known_rows: u64,
    in_top5: u64,
    loss: f64,
    by_label: BTreeMap<String, Recall>,
}

#[derive(Debug, Default)]
struct Recall {
    rows: u64,
    right: u64,
}

impl Evaluation {
    pub fn add(&mut self, answer: Answer) {
        self.rows += 1;
        self.in_top5 += u64::from(answer.is_in_top(5));
        if let Some(loss) = answer.partial.loss() {
            self.known_rows += 1;
            self.loss += loss;
        }
        let is_right = answer.is_in_top(1);
        let recall = self.by_label.entry(answer.label).or_default();
        recall.rows += 1;
        recall.right += u64::from(is_right);
    }

    /// `penalty` is `λ·‖W‖²/2`.
    pub fn finish(&self, penalty: f64) -> Result<Metrics> {
        let Some(some_label) = self.by_label.keys().next() else {
            return Err(Error::bad_input("the data has no rows"));
        };
        if self.known_rows == 0 {
            return Err(Error::bad_input(format!(
                "the model has none of the data's labels, such as `{some_label}`"
            )));
        }
        let recalls = self.by_label.values().map(|label| label.right as f64 / label.rows as f64);
        let right: u64 = self.by_label.values().map(|label| label.right).sum();
        let log_loss = self.loss / self.known_rows as f64;
        Ok(Metrics {
            rows: self.rows,
            unknown_label_rows: self.rows - self.known_rows,
            top1: right as f64 / self.rows as f64,
            top5: self.in_top5 as f64 / self.rows as f64,
            macro_recall: recalls.sum::<f64>() / self.by_label.len() as f64,
            log_loss,
            objective: log_loss + penalty,
        })
    }
}
