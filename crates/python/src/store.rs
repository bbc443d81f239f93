//! A store of models.

use std::path::{Path, PathBuf};

use pyo3::prelude::*;
use rotamax_base::{Error, address::is_address};
use rotamax_model::{
    Batches, Folder, Judgement, ModelStore, PromoteOptions, Report, ReportOptions, Scorer,
    compare::{CompareOptions, compare},
};
use rotamax_sources::LabelMap;
use serde_json::json;

use crate::{
    exception,
    model::{ComparedFiles, Model},
    reading::{LabelPairs, Reading},
    task::Task,
    to_json,
};

/// The native half of `rotamax.Store`. Its methods return what the commands print as JSON.
#[pyclass(frozen, module = "rotamax._native")]
pub struct Store(ModelStore, PathBuf);

/// A comparison as JSON, as text and as a web page.
type Forms = (String, String, String);

#[pymethods]
impl Store {
    #[new]
    fn new(path: PathBuf) -> PyResult<Self> {
        let store = ModelStore::at(&path).map_err(exception)?;
        let path = if is_address(&path) { path } else { std::path::absolute(path)? };
        Ok(Self(store, path))
    }

    fn live(&self, py: Python) -> PyResult<String> {
        Task::run(py, 1, None, |_| Ok(to_json(&self.0.located(&self.0.live()?))))
    }

    fn history(&self, py: Python) -> PyResult<String> {
        Task::run(py, 1, None, |_| Ok(to_json(&json!(self.0.history()?.entries()))))
    }

    /// Also returns the comparison, if one was made, and the warnings. The `files` are the test rows for `model`
    /// and for `live`, which is `None` for the store's first model.
    #[expect(clippy::too_many_arguments, reason = "they are those of the Python method")]
    fn promote(
        &self,
        py: Python,
        model: &Model,
        live: Option<&Model>,
        names: (String, String),
        files: ComparedFiles,
        limits: (Option<f64>, Option<f64>),
        reading: &str,
        week: Option<String>,
    ) -> PyResult<(String, Option<Forms>, Vec<String>)> {
        let ((data, old_data, unlabelled), reading) = (files, Reading::parse(reading)?);
        Task::run(py, 0, None, |_| {
            rotamax_model::check_outside_data(
                &self.1,
                &[&data[..], &old_data, &unlabelled].concat(),
            )?;
            let gate = CompareOptions { old_data, unlabelled, ..reading.for_comparison(limits)? };
            let label_map = gate.label_map.clone();
            let judge = |_: &Path, now: Option<&Path>, label_map| {
                let fingerprint = now.map(Folder::fingerprint_at).transpose()?;
                if now.is_some() && fingerprint != live.map(|it| it.provenance().fingerprint) {
                    return Err(Error::unavailable(
                        "another model has become live meanwhile, so nothing was changed",
                    ));
                }
                let Some(live) = live.filter(|_| now.is_some()) else {
                    let rows = Batches::open(&data, gate.reading.clone(), model.catalogue())?
                        .with_label_map(label_map);
                    let options = ReportOptions { by: &gate.by, ..ReportOptions::default() };
                    return Ok(Judgement::Alone(Report::measure(model, rows, options)?.into()));
                };
                let options = CompareOptions { label_map, ..gate.clone() };
                Ok(Judgement::Compared(
                    compare((&names.0, live), (&names.1, model), &data, options)?.into(),
                ))
            };
            let folder = model.path().ok_or_else(|| Error::bad_input("export the model first"))?;
            let outcome = self.0.promote(
                folder,
                &PromoteOptions {
                    first: live.is_none(),
                    week,
                    label_map,
                    fingerprint: Some(model.provenance().fingerprint),
                },
                &judge,
            )?;
            let forms = match &outcome.report {
                Some(Judgement::Compared(it)) => Some((to_json(it), it.to_string(), it.to_html())),
                _ => None,
            };
            Ok((
                to_json(&outcome),
                forms,
                outcome.report.iter().flat_map(Judgement::warnings).collect(),
            ))
        })
    }

    fn roll_back(&self, py: Python, model: Option<&str>, to: Option<&str>) -> PyResult<String> {
        Task::run(py, 0, None, |_| Ok(to_json(&self.0.roll_back(model, to)?)))
    }

    fn rename(&self, py: Python, week: &str, pairs: LabelPairs) -> PyResult<String> {
        Task::run(py, 1, None, |_| Ok(to_json(&self.0.rename(week, &LabelMap::new(pairs)?)?)))
    }
}
