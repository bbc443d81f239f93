//! Measures how good a model's answers are. Every row counts once, whatever its weight.

use std::{cmp::Reverse, collections::BTreeMap, path::Path};

use rotamax_base::{Digest, Error, Result};
use rotamax_features::{Catalogue, UnseenValues};
use rotamax_sources::{Format, LabelMap, TestRows, ValueCounts};
use serde::{Deserialize, Serialize};

use crate::{
    Answer, Answers, Batches, Coverage, CoverageCurve, LevelAccuracy, Provenance, Scorer,
    check_label_map,
    exact_sum::ExactSum,
    segments::{BySegment, SegmentMetrics, SegmentSums},
    taxonomy::Taxonomy,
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
    /// The figures for each value of each column of [`ReportOptions::by`], with the most mistakes first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub segments: Vec<SegmentMetrics>,
}

/// The parts of a [`Report`] that are made only on request.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReportOptions<'a> {
    /// Whether to give the figures of each label in the data.
    pub per_class: bool,
    /// The columns for each of whose values the figures are also given.
    pub by: &'a [String],
    /// The text between the parts of a label, if labels are paths in a taxonomy. The accuracy at
    /// each level is then given.
    pub label_separator: Option<&'a str>,
}

/// For each true label, how many of its rows were given each label.
type ConfusionMatrix<'a> = BTreeMap<&'a String, BTreeMap<&'a str, u64>>;

/// How many rows were given each class.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct GivenClasses(pub BTreeMap<u32, u64>);

impl GivenClasses {
    pub fn add(&mut self, answer: &Answer) {
        *self.0.entry(answer.partial.best()[0].class).or_default() += 1;
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(class, rows)| *self.0.entry(class).or_default() += rows);
    }

    pub fn rows(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the same counts by the labels that the classes have after `map`.
    pub fn by_label<'a>(
        &self,
        catalogue: &'a Catalogue,
        map: &'a LabelMap,
    ) -> BTreeMap<&'a str, u64> {
        let mut by_label = BTreeMap::new();
        for (&class, rows) in &self.0 {
            *by_label.entry(map.apply(&catalogue.labels()[class as usize])).or_default() += rows;
        }
        by_label
    }

    pub fn memory_bytes(&self) -> u64 {
        if self.0.is_empty() { 0 } else { 160 + 32 * self.0.len() as u64 }
    }
}

/// All that a [`Report`] needs to know about some rows. It adds up to the same in any order.
#[derive(Serialize, Deserialize)]
pub struct Measures {
    evaluation: Evaluation,
    curve: CoverageCurve,
    segments: BySegment<SegmentSums>,
}

impl Measures {
    pub(crate) fn new(counts_confusions: bool) -> Self {
        Self {
            evaluation: Evaluation { counts_confusions, ..Default::default() },
            curve: Default::default(),
            segments: Default::default(),
        }
    }

    pub(crate) fn add(&mut self, answer: Answer) {
        self.curve.add(answer.best_probability(), answer.is_in_top(1));
        self.segments.add(&answer.segments, &SegmentSums::of(&answer));
        self.evaluation.add(answer);
    }

    pub(crate) fn merge(&mut self, Self { evaluation: other, curve, segments }: Self) {
        let own = &mut self.evaluation;
        self.curve.merge(&curve);
        self.segments.merge(segments);
        own.rows += other.rows;
        own.known_rows += other.known_rows;
        own.in_top5 += other.in_top5;
        own.loss.merge(&other.loss);
        for (label, Recall { rows, right, given }) in other.by_label {
            let recall = own.by_label.entry(label).or_default();
            (recall.rows, recall.right) = (recall.rows + rows, recall.right + right);
            recall.given.merge(given);
        }
    }

    /// See [`Evaluation::finish`].
    pub fn metrics(&self, penalty: f64) -> Result<Metrics> {
        self.evaluation.finish(penalty)
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        let labels = self.evaluation.by_label.iter();
        labels.map(|(label, it)| 144 + label.len() as u64 + it.given.memory_bytes()).sum::<u64>()
            + self.segments.memory_bytes()
    }
}

impl ReportOptions<'_> {
    /// Whether the report needs to know which wrong answers each label gets.
    pub fn needs_confusions(&self) -> bool {
        self.per_class || self.label_separator.is_some()
    }

    /// Fails if the separator, the map or the rows do not suit the model.
    pub fn check(&self, catalogue: &Catalogue, map: &LabelMap, rows: &TestRows) -> Result<()> {
        rows.check_chosen(catalogue.options().test_split.as_ref(), "the model")?;
        check_label_map(map, &[catalogue])?;
        self.taxonomy(catalogue, map).map(drop)
    }

    /// Returns the taxonomy of a model's labels after `map`, if there is a separator.
    fn taxonomy(&self, catalogue: &Catalogue, map: &LabelMap) -> Result<Option<Taxonomy>> {
        let labels =
            || Vec::from_iter(catalogue.labels().iter().map(|it| map.apply(it).to_owned()));
        self.label_separator.map(|it| Taxonomy::new(it, &labels())).transpose()
    }
}

/// Measures a model on files of labelled rows. [`Report::measure`] gives more figures.
pub fn evaluate(model: &dyn Scorer, data: &[impl AsRef<Path>], format: Format) -> Result<Metrics> {
    let rows = Batches::open(data, format, model.catalogue())?;
    Report::measure(model, rows, ReportOptions::default()).map(|report| report.metrics)
}

impl Report {
    /// Scores `rows`, which must all have labels.
    pub fn measure(model: &dyn Scorer, rows: Batches, options: ReportOptions) -> Result<Self> {
        let (catalogue, map) = (model.catalogue(), rows.label_map().clone());
        options.check(catalogue, &map, rows.test_rows())?;
        let mut answers = Answers::new(
            model,
            rows.by(options.by).following_skipped_labels().labelled(),
            EVALUATED_TOP,
        );
        let mut measures = Measures::new(options.needs_confusions());
        while let Some(answer) = answers.next_answer()? {
            measures.add(answer);
        }
        let penalty = model.penalty() * model.squared_norm()? / 2.0;
        let metrics = Metrics { bad_rows: answers.bad_rows(), ..measures.metrics(penalty)? };
        Self::of(
            (model.provenance(), catalogue),
            (&measures, metrics, answers.values()),
            &map,
            options,
        )
    }

    /// Returns the warnings about its rows and their columns.
    pub fn warnings(&self) -> impl Iterator<Item = &String> {
        self.unseen.iter().flat_map(|it| &it.warning)
    }

    /// Describes a model by what has been counted. Its catalogue needs no pages.
    pub fn of(
        (provenance, catalogue): (&Provenance, &Catalogue),
        (measures, metrics, values): (&Measures, Metrics, &ValueCounts),
        map: &LabelMap,
        options: ReportOptions,
    ) -> Result<Self> {
        let labels = measures.evaluation.by_label.iter();
        let confusions = ConfusionMatrix::from_iter(
            labels.map(|(label, it)| (label, it.given.by_label(catalogue, map))),
        );
        let cells = confusions.iter().flat_map(|(truth, given)| {
            given.iter().map(move |(&label, &rows)| (truth.as_str(), label, rows))
        });
        Ok(Self {
            fingerprint: provenance.fingerprint,
            epoch: provenance.epoch,
            metrics,
            coverage: measures.curve.at_usual_precisions(),
            unseen: catalogue.unseen_values(values),
            levels: options
                .taxonomy(catalogue, map)?
                .map(|it| it.accuracy_by_level(cells))
                .unwrap_or_default(),
            segments: measures.segments.metrics(options.by),
            classes: if options.per_class {
                class_metrics(catalogue, &confusions)
            } else {
                Vec::new()
            },
        })
    }
}

/// Returns the figures of each label in the data. Those with most mistakes come first.
fn class_metrics(catalogue: &Catalogue, confusions: &ConfusionMatrix) -> Vec<ClassMetrics> {
    let mut predicted = BTreeMap::<&str, u64>::new();
    for (&label, rows) in confusions.values().flatten() {
        *predicted.entry(label).or_default() += rows;
    }
    let describe = |(&label, answers): (&&String, &BTreeMap<&str, u64>)| {
        // A model of an earlier release may spell the label in another way.
        let class = catalogue.class_of(label);
        let own = class.map_or(label, |it| &catalogue.labels()[it as usize]).as_str();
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

/// Adds up answers into [`Metrics`]. Their order changes no bit.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Evaluation {
    /// Whether it fills in [`Recall::given`].
    counts_confusions: bool,
    rows: u64,
    known_rows: u64,
    in_top5: u64,
    loss: ExactSum,
    by_label: BTreeMap<String, Recall>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Recall {
    rows: u64,
    right: u64,
    given: GivenClasses,
}

impl Evaluation {
    /// Counts one row's answer.
    pub fn add(&mut self, mut answer: Answer) {
        self.rows += 1;
        self.in_top5 += u64::from(answer.is_in_top(5));
        if let Some(loss) = answer.loss() {
            self.known_rows += 1;
            self.loss.add(loss);
        }
        let is_right = answer.is_in_top(1);
        let recall = self.by_label.entry(std::mem::take(&mut answer.label)).or_default();
        if self.counts_confusions {
            recall.given.add(&answer);
        }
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
        let log_loss = self.loss.value() / self.known_rows as f64;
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
