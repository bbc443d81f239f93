//! Two models side by side: first whether they are the same, and if not why, then how they do.

mod estimate;
mod html;
mod identity;
mod report;
mod test_set;

use std::path::Path;

use rotamax_base::Result;
use rotamax_data::QueryOptions;
use serde::Serialize;

pub use self::{
    estimate::{Estimate, Paired},
    identity::{Difference, Identity, Input, Side},
    test_set::{ClassChange, OldAndNew, TestSet},
};
use crate::Scorer;

#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    #[serde(flatten)]
    pub identity: Identity,
    pub test: Option<TestSet>,
}

/// Each model comes with the name that the report should call it by. `data` may be empty.
pub fn compare(
    old: (&str, &dyn Scorer),
    new: (&str, &dyn Scorer),
    data: &[impl AsRef<Path>],
    options: impl Into<QueryOptions>,
) -> Result<Comparison> {
    let test = (!data.is_empty()).then(|| TestSet::measure(old.1, new.1, data, options.into()));
    Ok(Comparison { identity: Identity::of(old, new), test: test.transpose()? })
}
