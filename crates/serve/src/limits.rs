//! Keeps the answers within each row's branch, and keeps excluded classes out of them.

use std::{path::PathBuf, sync::Mutex};

use rotamax_base::{Error, Result};
use rotamax_features::Catalogue;
use rotamax_model::{Exclusions, ModelStore, Query, Restriction};
use rotamax_sources::{EncodedRow, find_column, read_label_list};
use serde_json::Value;

/// Which answers the server may give. The default allows all.
#[derive(Clone, Default)]
pub struct AnswerLimits {
    /// The column of a row that names its branch.
    pub within_column: Option<String>,
    /// A file of labels that are never answered. It is read with each model.
    pub exclude: Option<PathBuf>,
    /// The text between the parts of a label, for those two.
    pub label_separator: Option<String>,
}

/// The limits of a server, for one model after another.
pub(crate) struct Limits {
    given: AnswerLimits,
    /// The store that the models come from, whose label maps the excluded labels follow.
    store: Option<ModelStore>,
    /// The last list that has suited a model. The server does not stay on that model when its classes are retired.
    known_list: Mutex<Vec<String>>,
}

impl Limits {
    pub fn new(given: AnswerLimits, store: Option<ModelStore>) -> Self {
        Self { given, store, known_list: Mutex::default() }
    }

    fn exclusions(&self, model: &Catalogue) -> Result<Exclusions> {
        let Some(list) = self.given.exclude.as_deref().map(read_label_list).transpose()? else {
            return Ok(Exclusions::default());
        };
        let labels = match &self.store {
            Some(store) => store.names_to_exclude(
                list.clone(),
                self.given.label_separator.as_deref(),
                || Ok(model.header().clone()),
            )?,
            None => list.clone(),
        };
        let is_known = *self.known_list.lock().unwrap() == list;
        let find = if is_known { Exclusions::of_known_list } else { Exclusions::of };
        let (excluded, warning) = find(&labels, self.given.label_separator.as_deref(), model)?;
        warning.inspect(|it| tracing::warn!("{it}"));
        *self.known_list.lock().unwrap() = list;
        Ok(excluded)
    }
}

/// A row's features, and its branch.
pub(crate) type RowInBranch = (EncodedRow, String);

/// The limits as they apply to one model.
pub(crate) struct ModelLimits {
    pub within_column: Option<String>,
    restriction: Restriction,
}

impl ModelLimits {
    pub fn new(limits: &Limits, model: &Catalogue) -> Result<Self> {
        let (within_column, separator) =
            (limits.given.within_column.clone(), limits.given.label_separator.as_deref());
        let excluded = limits.exclusions(model)?;
        let restriction = Restriction::new(&excluded, within_column.is_some(), separator, model)?;
        Ok(Self { within_column, restriction })
    }

    /// Makes the features of a row. With a column of branches, a row that lacks it is refused, as a file would be.
    pub fn encode(&self, mut row: Value, model: &Catalogue) -> Result<RowInBranch> {
        let Some(column) = &self.within_column else {
            return Ok((model.encode_json(&row)?, String::new()));
        };
        let lacking = || {
            Error::bad_input(format!(
                "the row must be an object with `{column}`; give that as null to allow every branch"
            ))
        };
        let cells = row.as_object_mut().ok_or_else(lacking)?;
        let place = find_column(cells.keys().map(String::as_bytes), column, &[])?;
        let (key, cell) = place.and_then(|it| cells.iter().nth(it)).ok_or_else(lacking)?;
        let branch = match cell {
            Value::Null => String::new(),
            Value::String(text) => text.clone(),
            Value::Number(_) | Value::Bool(_) => cell.to_string(),
            _ => {
                return Err(Error::bad_input(format!("`{column}` must hold a string or a number")));
            }
        };
        if !model.input_columns().any(|it| it.eq_ignore_ascii_case(column)) {
            cells.remove(&key.clone());
        }
        Ok((model.encode_json(&row)?, branch))
    }

    pub fn query_of(&self, (row, branch): RowInBranch, model: &Catalogue) -> Query {
        let mut query = row.into();
        self.restriction.apply(&mut query, &branch, model);
        query
    }
}
