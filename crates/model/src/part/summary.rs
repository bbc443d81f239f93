//! What the parts of a scoring job find. It adds up to the same in any order.

use rotamax_base::{Digest, Error, Result};
use rotamax_features::{Catalogue, Findings, UnseenValues};
use rotamax_sources::ValueCounts;
use serde::{Deserialize, Serialize};

use crate::{Prediction, Predictions, Provenance, WrittenIds, compare::Counts, evaluate::Measures};

/// How many rows were scored, and with what kinds of answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScoredRows {
    /// The rows that were scored. Predictions count their bad rows here too.
    pub rows: u64,
    /// The rows that could not be read.
    pub bad_rows: u64,
    /// The rows that were given an ancestor in the taxonomy.
    pub rows_with_ancestor: u64,
    /// The rows that were given no label.
    pub rows_without_label: u64,
    /// The sum of the probabilities of the labels and ancestors that were given, in millionths.
    #[serde(default)]
    pub given_millionths: u64,
    /// For each model, how much of each column it knew.
    pub values: Vec<ValueCounts>,
}

impl ScoredRows {
    /// Counts the rows that these answers give an ancestor, or no label, and adds up the others' probabilities.
    pub fn count_kinds(&mut self, answers: &Predictions) {
        for row in &answers.best {
            match row.first() {
                Some(Prediction { class: Some(_), .. }) => {}
                Some(Prediction { label: Some(_), .. }) => self.rows_with_ancestor += 1,
                _ => self.rows_without_label += 1,
            }
            let given = row.first().filter(|it| it.label.is_some());
            self.given_millionths += given.map_or(0, |it| (it.probability * 1e6).round() as u64);
        }
    }
}

/// What `predict` says about the answers that it has written.
#[derive(Clone, Debug, Serialize)]
pub struct PredictionReport {
    /// The job that wrote them, if a cluster's nodes did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub job: Option<u64>,
    /// The model's fingerprint.
    pub fingerprint: Digest,
    /// The epoch after which the model was saved.
    pub epoch: u32,
    /// See [`ScoredRows::rows`].
    pub rows: u64,
    /// See [`ScoredRows::bad_rows`].
    pub bad_rows: u64,
    /// See [`ScoredRows::rows_with_ancestor`].
    pub rows_with_ancestor: u64,
    /// See [`ScoredRows::rows_without_label`].
    pub rows_without_label: u64,
    /// The mean probability of the labels and ancestors that were given, if any were. It is the share of them
    /// that the model expects to be right.
    pub mean_probability: Option<f64>,
    /// How much of each column the model has never seen.
    pub unseen: Vec<UnseenValues>,
    /// See [`crate::Exclusions::of`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

impl PredictionReport {
    /// Returns the warnings about its columns and its excluded labels.
    pub fn warnings(&self) -> impl Iterator<Item = &String> {
        self.unseen.iter().flat_map(|it| &it.warning).chain(&self.warning)
    }

    /// Describes the rows that a model has scored. Its catalogue needs no pages.
    pub fn new(model: &Provenance, catalogue: &Catalogue, scored: &ScoredRows) -> Self {
        let ScoredRows { rows, bad_rows, rows_with_ancestor, rows_without_label, .. } = *scored;
        let (Provenance { fingerprint, epoch, .. }, unseen) =
            (model, catalogue.unseen_values(&scored.values[0]));
        let labelled_rows = rows - rows_without_label;
        Self {
            job: None,
            warning: None,
            mean_probability: (labelled_rows > 0)
                .then(|| (scored.given_millionths as f64 / labelled_rows as f64).round() / 1e6),
            fingerprint: *fingerprint,
            epoch: *epoch,
            rows,
            bad_rows,
            rows_with_ancestor,
            rows_without_label,
            unseen,
        }
    }
}

/// What one or more parts have found, other than a [`Tally`]. It is small.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartSummary {
    /// The rows and their answers.
    pub counts: ScoredRows,
    /// For each model, what its reader has found in the files.
    pub findings: Vec<Findings>,
    /// The id columns of one part, if it has a file.
    pub id_types: Option<Vec<WrittenIds>>,
}

impl PartSummary {
    /// Adds the summary of other parts.
    pub fn merge(&mut self, other: Self) {
        let (counts, Self { counts: more, findings, .. }) = (&mut self.counts, other);
        counts.rows += more.rows;
        counts.bad_rows += more.bad_rows;
        counts.rows_with_ancestor += more.rows_with_ancestor;
        counts.rows_without_label += more.rows_without_label;
        counts.given_millionths += more.given_millionths;
        counts.values.resize(more.values.len(), Default::default());
        counts.values.iter_mut().zip(&more.values).for_each(|(it, more)| it.add(more));
        self.findings.resize(findings.len(), Default::default());
        self.findings.iter_mut().zip(findings).for_each(|(it, more)| it.merge(more));
    }
}

/// All that `evaluate` or `compare` needs to know about some rows. It grows with their labels.
#[derive(Serialize, Deserialize)]
pub enum Tally {
    /// See [`crate::Report::of`].
    Evaluation(Box<Measures>),
    /// See [`crate::compare::of_counts`].
    Comparison(Box<Counts>),
}

impl Tally {
    /// Adds the tally of other rows of the same job.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        match (self, other) {
            (Self::Evaluation(own), Self::Evaluation(other)) => own.merge(*other),
            (Self::Comparison(own), Self::Comparison(other)) => own.merge(*other),
            _ => return Err(Error::damaged("the tallies are of different jobs")),
        }
        Ok(())
    }

    /// Returns about how much memory it takes.
    pub fn memory_bytes(&self) -> u64 {
        match self {
            Self::Evaluation(measures) => measures.memory_bytes(),
            Self::Comparison(counts) => counts.memory_bytes(),
        }
    }
}
