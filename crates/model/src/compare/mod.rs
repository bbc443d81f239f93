//! Compares two models: whether they are the same, why not, and how they do on test rows.

mod chance;
mod estimate;
mod html;
mod identity;
mod report;
mod test_set;

use std::path::Path;

use rotamax_base::Result;
use rotamax_features::QueryOptions;
use serde::Serialize;

pub use self::{
    estimate::{Estimate, Paired},
    identity::{Difference, Identity, Input, Side},
    test_set::{ClassChange, OldAndNew, TestSet},
};
use crate::Scorer;

/// The result of [`compare`]. It can be shown as text, as JSON or as a web page.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    /// Whether the models are the same, and how their inputs differ.
    #[serde(flatten)]
    pub identity: Identity,
    /// How they do on the test rows, if any were given.
    pub test: Option<TestSet>,
}

/// Compares two models, each of which comes with the name that the report should call it by. `data`
/// are files of test rows, and may be empty.
pub fn compare(
    old: (&str, &dyn Scorer),
    new: (&str, &dyn Scorer),
    data: &[impl AsRef<Path>],
    options: impl Into<QueryOptions>,
) -> Result<Comparison> {
    compare_apart(old, new, data, None, options)
}

/// Like [`compare`], but the old model reads `old_data`, if that is given. It has the same rows as
/// `data`, with the old model's own columns or indices.
pub fn compare_apart<P: AsRef<Path>>(
    old: (&str, &dyn Scorer),
    new: (&str, &dyn Scorer),
    data: &[P],
    old_data: Option<&[P]>,
    options: impl Into<QueryOptions>,
) -> Result<Comparison> {
    let measure = || TestSet::measure(old.1, new.1, data, old_data, options.into());
    let test = (!data.is_empty()).then(measure);
    Ok(Comparison { identity: Identity::of(old, new), test: test.transpose()? })
}
