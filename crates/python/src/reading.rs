//! How a model reads the rows that it is judged on or answers.

use pyo3::prelude::*;
use rotamax_base::Result;
use rotamax_features::QueryOptions;
use rotamax_model::compare::{CompareOptions, Limits};
use rotamax_sources::{LabelMap, TestRows};
use serde::Deserialize;

use crate::{exception, from_json};

/// The lines of a label map, each with an old label and a new one.
pub type LabelPairs = Vec<(String, String)>;

/// What `_data.Scoring` gives.
#[derive(Deserialize)]
pub struct Reading {
    format: String,
    table_version: Option<u64>,
    max_bad_rows: Option<u64>,
    skip_labels: Vec<String>,
    test_split: Option<String>,
    label_map: Option<LabelPairs>,
    /// The columns by which the rows are judged.
    pub by: Vec<String>,
}

impl Reading {
    pub fn parse(json: &str) -> PyResult<Self> {
        from_json(json).map_err(exception)
    }

    pub fn query_options(&self) -> Result<QueryOptions> {
        let Self { table_version, max_bad_rows, .. } = *self;
        let split = self.test_split.as_deref().map(str::parse).transpose()?.unwrap_or_default();
        let test_rows = TestRows { skip_labels: self.skip_labels.clone(), ..split };
        Ok(QueryOptions { format: self.format.parse()?, table_version, max_bad_rows, test_rows })
    }

    pub fn label_map(&self) -> Result<Option<LabelMap>> {
        self.label_map.clone().map(LabelMap::new).transpose()
    }

    /// The options of a comparison with this tolerance and this most churn.
    pub fn for_comparison(&self, limits: (Option<f64>, Option<f64>)) -> Result<CompareOptions> {
        Ok(CompareOptions {
            label_map: self.label_map()?,
            limits: Limits::new(limits.0, limits.1)?,
            by: self.by.clone(),
            ..self.query_options()?.into()
        })
    }
}
