//! The arguments of `Client.predict`, `Client.evaluate` and `Client.compare`, which are scoring jobs.

use rotamax_base::Result;
use rotamax_client::{Blocking, Follow, FoundModel, ModelName, NewScoring};
use rotamax_model::{ReportOptions, ScoringWork, compare::CompareOptions};
use rotamax_wire::{JobId, Source};
use serde::Deserialize;

use crate::{reading::Reading, to_json};

/// A [`FoundModel`] as Python has it.
#[derive(Deserialize, pyo3::IntoPyObject)]
#[serde(untagged)]
pub enum Found {
    Job(JobId, Option<u32>),
    Archived(String),
}

impl From<FoundModel> for Found {
    fn from(model: FoundModel) -> Self {
        match model {
            FoundModel::Job(ModelName { job, epoch }) => Self::Job(job, epoch),
            FoundModel::Folder { path, .. } => Self::Archived(path.display().to_string()),
        }
    }
}

impl From<Found> for FoundModel {
    fn from(model: Found) -> Self {
        match model {
            Found::Job(job, epoch) => Self::Job(ModelName { job, epoch }),
            Found::Archived(path) => Self::Folder { path: path.into(), job: None },
        }
    }
}

/// One call of those methods.
#[derive(Deserialize)]
pub struct ScoringCall {
    paths: Vec<String>,
    local_parts: Option<u32>,
    priority: String,
    reading: Reading,
    method: Method,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Method {
    Predict {
        model: Found,
        work: ScoringWork,
        exclude: Vec<String>,
        out: String,
        local_answers: bool,
    },
    Evaluate {
        model: Found,
        per_class: bool,
        label_separator: Option<String>,
    },
    Compare {
        models: [Found; 2],
        unlabelled: Vec<std::path::PathBuf>,
        tolerance: Option<f64>,
        max_churn: Option<f64>,
    },
}

impl ScoringCall {
    /// Runs the job, and returns its report as JSON. That of a comparison is a list of the report itself,
    /// its text, its web page and its warnings.
    pub fn run(self, cluster: &Blocking, follow: Follow) -> Result<String> {
        let job = NewScoring {
            user: cluster.user().to_owned(),
            priority: self.priority.parse()?,
            source: match self.local_parts {
                Some(parts) => Source::Local { paths: self.paths, parts },
                None => Source::Shared(self.paths),
            },
            reading: self.reading.query_options()?,
            label_map: self.reading.label_map()?,
            local_answers: matches!(self.method, Method::Predict { local_answers: true, .. }),
            by: self.reading.by.clone(),
        };
        Ok(match self.method {
            Method::Predict { model, work, exclude, out, .. } => to_json(
                &cluster.predict_on_nodes(model.into(), &job, (work, &exclude), out, follow)?,
            ),
            Method::Evaluate { model, per_class, label_separator } => {
                let options = ReportOptions {
                    per_class,
                    by: &job.by,
                    label_separator: label_separator.as_deref(),
                };
                to_json(&cluster.evaluate_on_nodes(model.into(), &job, options, follow)?)
            }
            Method::Compare { models, unlabelled, tolerance, max_churn } => {
                let options = self.reading.for_comparison((tolerance, max_churn))?;
                let options = CompareOptions { unlabelled, ..options };
                let [old, new] = models.map(FoundModel::from);
                let found = cluster.compare_on_nodes(
                    [(&old.to_string(), old), (&new.to_string(), new)],
                    &job,
                    &options,
                    follow,
                )?;
                to_json(&(
                    to_json(&found),
                    found.to_string(),
                    found.to_html(),
                    Vec::from_iter(found.warnings()),
                ))
            }
        })
    }
}
