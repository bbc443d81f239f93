//! Compares two models: whether they are the same, why not, and how they do on test rows.

mod chance;
mod collapse;
mod counts;
mod estimate;
mod gate;
mod html;
mod identity;
mod lost_features;
mod lost_segments;
mod moved_labels;
mod options;
mod pairing;
mod report;
mod test_set;
mod unmapped;

use std::path::Path;

use rotamax_base::Result;
use rotamax_sources::ValueCounts;
use serde::Serialize;

pub(crate) use self::pairing::Pairing;
pub use self::{
    counts::Counts,
    estimate::{Estimate, Paired},
    gate::{DEFAULT_TOLERANCE, Limits},
    identity::{Difference, Identity, Input, Side},
    lost_segments::SegmentChange,
    options::CompareOptions,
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
    options: impl Into<CompareOptions>,
) -> Result<Comparison> {
    let data = Vec::from_iter(data.iter().map(|path| path.as_ref().to_owned()));
    let options: CompareOptions = options.into();
    let map = &options.label_map_for(old.1.catalogue(), new.1.catalogue())?;
    let measure = || TestSet::measure(old.1, new.1, &data, &options, map);
    let test = (!data.is_empty()).then(measure);
    Ok(Comparison { identity: Identity::of(old, new, map), test: test.transpose()? })
}

/// Like [`compare`], for rows that a cluster has counted. `values` says how much of them each model knew.
pub fn of_counts(
    old: (&str, &dyn Scorer),
    new: (&str, &dyn Scorer),
    (counts, values): (Counts, [&ValueCounts; 2]),
    options: &CompareOptions,
) -> Result<Comparison> {
    let own = new.1.catalogue().options();
    let label_map = &options.label_map_for(old.1.catalogue(), new.1.catalogue())?;
    let most_bad_rows = options.reading.max_bad_rows.or(own.max_bad_rows).unwrap_or(0);
    let models = test_set::Models {
        catalogues: [old.1.catalogue(), new.1.catalogue()],
        label_map,
        values,
        by: &options.by,
    };
    let test = Some(counts.finish(&models, most_bad_rows, options.limits, true)?);
    Ok(Comparison { identity: Identity::of(old, new, label_map), test })
}
