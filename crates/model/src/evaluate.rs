//! Measures how good a model's answers are. Every row counts once, whatever its weight.

use std::{cmp::Reverse, collections::BTreeMap, path::Path};

use rotamax_base::{Digest, Error, Result};
use rotamax_features::UnseenValues;
use rotamax_sources::Format;
use serde::{Deserialize, Serialize};

use crate::{
    Answer, Answers, Batches, Coverage, CoverageCurve, LevelAccuracy, Scorer, taxonomy::Taxonomy,
};

/// How many classes an answer must rank to be evaluated.
pub const EVALUATED_TOP: u32 = 5;

/// How many of a label's wrong answers are reported.
const CONFUSIONS_KEPT: usize = 3;

/// A model's figures on some labelled rows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    /// The number of rows that were scored.
    pub rows: u64,
    /// Rows whose label the model does not have. They are wrong answers, and have no log-loss.
    pub unknown_label_rows: u64,
    /// Rows that could not be read, and were left out under `--max-bad-rows`.
    #[serde(default)]
    pub bad_rows: u64,
    /// The share of rows whose label is the best answer.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub top1: f64,
    /// The share of rows whose label is among the five best answers.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub top5: f64,
    /// The mean, over the labels that occur, of the share of their rows that were answered
    /// correctly.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub macro_recall: f64,
    /// The mean of `−ln p`, where `p` is the probability that a row's label was given.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub log_loss: f64,
    /// The log-loss plus the model's penalty.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub objective: f64,
}

/// How a model does on the rows of one label.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClassMetrics {
    /// The label, which the model may lack.
    pub label: String,
    /// How many rows have the label.
    pub rows: u64,
    /// How many rows, whatever their label, the model gave this one.
    pub predicted: u64,
    /// The share of the label's rows that were given it.
    pub recall: f64,
    /// The share of the rows that were given the label that have it. `None` if no row was.
    pub precision: Option<f64>,
    /// The wrong labels that its rows were given most often, the commonest first.
    pub confused_with: Vec<Confusion>,
}

/// A wrong answer, and how often one label's rows got it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Confusion {
    /// The label that the model gave.
    pub label: String,
    /// How many rows it gave that label.
    pub rows: u64,
}

/// All that `rotamax evaluate` says about a model.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The model's fingerprint.
    pub fingerprint: Digest,
    /// The epoch after which the model was saved.
    pub epoch: u32,
    /// The figures for all rows.
    #[serde(flatten)]
    pub metrics: Metrics,
    /// The thresholds for precisions of 90, 95 and 99%.
    pub coverage: [Coverage; 3],
    /// How much of each column the model has never seen.
    pub unseen: Vec<UnseenValues>,
    /// The accuracy at each level of the taxonomy. It is empty without
    /// [`ReportOptions::label_separator`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub levels: Vec<LevelAccuracy>,
    /// The figures of each label, with the most mistakes first. It is empty without
    /// [`ReportOptions::per_class`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub classes: Vec<ClassMetrics>,
}

/// The parts of a [`Report`] that are made only on request.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReportOptions<'a> {
    /// Whether to give the figures of each label in the data.
    pub per_class: bool,
    /// The text between the parts of a label, if labels are paths in a taxonomy. The accuracy at
    /// each level is then given.
    pub label_separator: Option<&'a str>,
}

/// For each true label, how many of its rows were given each label.
type ConfusionMatrix<'a> = BTreeMap<String, BTreeMap<&'a str, u64>>;

/// Measures a model on files of labelled rows. [`Report::measure`] gives more figures.
pub fn evaluate(model: &dyn Scorer, data: &[impl AsRef<Path>], format: Format) -> Result<Metrics> {
    let rows = Batches::open(data, format, model.catalogue())?;
    Report::measure(model, rows, ReportOptions::default()).map(|report| report.metrics)
}

impl Report {
    /// Scores `rows`, which must all have labels.
    pub fn measure(model: &dyn Scorer, rows: Batches, options: ReportOptions) -> Result<Self> {
        let renamed = model.catalogue().labels().iter().map(|it| rows.label_map().apply(it));
        let labels = &Vec::from_iter(renamed.map(str::to_owned));
        let taxonomy = options.label_separator.map(|it| Taxonomy::new(it, labels)).transpose()?;
        let mut answers = Answers::new(model, rows.labelled(), EVALUATED_TOP);
        let (mut evaluation, mut curve) = (Evaluation::default(), CoverageCurve::default());
        let mut confusions = ConfusionMatrix::new();
        while let Some(answer) = answers.next_answer()? {
            curve.add(answer.best_probability(), answer.is_in_top(1));
            if options.per_class || taxonomy.is_some() {
                let given = confusions.entry(answer.label.clone()).or_default();
                *given.entry(&labels[answer.partial.best()[0].class as usize]).or_default() += 1;
            }
            evaluation.add(answer);
        }
        let cells = confusions.iter().flat_map(|(truth, given)| {
            given.iter().map(move |(&label, &rows)| (&**truth, label, rows))
        });
        let metrics = evaluation.finish(model.penalty() * model.squared_norm()? / 2.0)?;
        Ok(Self {
            fingerprint: model.provenance().fingerprint,
            epoch: model.provenance().epoch,
            metrics: Metrics { bad_rows: answers.bad_rows(), ..metrics },
            coverage: curve.at_usual_precisions(),
            unseen: answers.unseen_values(),
            levels: taxonomy.map(|it| it.accuracy_by_level(cells)).unwrap_or_default(),
            classes: if options.per_class { class_metrics(model, &confusions) } else { Vec::new() },
        })
    }
}

/// Returns the figures of each label in the data. Those with most mistakes come first.
fn class_metrics(model: &dyn Scorer, confusions: &ConfusionMatrix) -> Vec<ClassMetrics> {
    let mut predicted = BTreeMap::<&str, u64>::new();
    for (&label, rows) in confusions.values().flatten() {
        *predicted.entry(label).or_default() += rows;
    }
    let describe = |(label, answers): (&String, &BTreeMap<&str, u64>)| {
        // A model of an earlier release may spell the label in another way.
        let class = model.catalogue().class_of(label);
        let own = class.map_or(label, |it| &model.catalogue().labels()[it as usize]).as_str();
        let (label, mut answers) = (label.clone(), answers.clone());
        let rows = answers.values().sum::<u64>();
        let right = answers.remove(own).unwrap_or(0);
        let predicted = predicted.get(own).copied().unwrap_or(0);
        let mut wrong = Vec::from_iter(answers);
        wrong.sort_by_key(|&(_, rows)| Reverse(rows));
        let wrong = wrong.into_iter().take(CONFUSIONS_KEPT);
        let confusion = |(label, rows): (&str, u64)| Confusion { label: label.to_owned(), rows };
        let metrics = ClassMetrics {
            label,
            rows,
            predicted,
            recall: right as f64 / rows as f64,
            precision: (predicted > 0).then(|| right as f64 / predicted as f64),
            confused_with: wrong.map(confusion).collect(),
        };
        (rows - right, metrics)
    };
    let mut classes: Vec<_> = confusions.iter().map(describe).collect();
    classes.sort_by_key(|&(mistakes, _)| Reverse(mistakes));
    classes.into_iter().map(|(_, class)| class).collect()
}

/// Adds up answers into [`Metrics`]. Give it the answers in the order of their rows, which fixes
/// the bits of the sums.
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
    /// Counts one row's answer.
    pub fn add(&mut self, answer: Answer) {
        self.rows += 1;
        self.in_top5 += u64::from(answer.is_in_top(5));
        if let Some(loss) = answer.loss() {
            self.known_rows += 1;
            self.loss += loss;
        }
        let is_right = answer.is_in_top(1);
        let recall = self.by_label.entry(answer.label).or_default();
        recall.rows += 1;
        recall.right += u64::from(is_right);
    }

    /// Returns the figures, with `penalty` (`λ·‖W‖²/2`) in the objective. Fails if no row had a
    /// label that the model knows.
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
            bad_rows: 0,
            top1: right as f64 / self.rows as f64,
            top5: self.in_top5 as f64 / self.rows as f64,
            macro_recall: recalls.sum::<f64>() / self.by_label.len() as f64,
            log_loss,
            objective: log_loss + penalty,
        })
    }
}
