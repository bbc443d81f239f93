//! Compares two models: whether they are the same, why not, and how they do on test rows.

mod chance;
mod collapse;
mod counts;
mod estimate;
mod gate;
mod html;
mod identity;
mod lost_features;
mod pairing;
mod report;
mod test_set;
mod unmapped;

use std::path::{Path, PathBuf};

use rotamax_base::Result;
use rotamax_features::{Catalogue, QueryOptions};
use rotamax_sources::{LabelMap, ValueCounts};
use serde::Serialize;

pub(crate) use self::pairing::Pairing;
pub use self::{
    counts::Counts,
    estimate::{Estimate, Paired},
    gate::{DEFAULT_TOLERANCE, Limits},
    identity::{Difference, Identity, Input, Side},
    test_set::{ClassChange, OldAndNew, TestSet},
};
use crate::{Scorer, check_label_map};

/// The result of [`compare`]. It can be shown as text, as JSON or as a web page.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    /// Whether the models are the same, and how their inputs differ.
    #[serde(flatten)]
    pub identity: Identity,
    /// How they do on the test rows, if any were given.
    pub test: Option<TestSet>,
}

/// How [`compare`] reads the test rows, and judges what they show.
#[derive(Clone, Debug)]
pub struct CompareOptions {
    /// How the files are read.
    pub reading: QueryOptions,
    /// The same rows with the old model's own columns or indices. If there are none, both models
    /// read the same files.
    pub old_data: Vec<PathBuf>,
    /// The new names of labels, which apply to the rows and to both models. By default they are
    /// those that either model was trained with, but no class of the new model is renamed.
    pub label_map: Option<LabelMap>,
    /// How far the models may differ.
    pub limits: Limits,
}

impl<T: Into<QueryOptions>> From<T> for CompareOptions {
    fn from(reading: T) -> Self {
        Self {
            reading: reading.into(),
            old_data: Vec::new(),
            label_map: None,
            limits: Limits::default(),
        }
    }
}

impl CompareOptions {
    /// Returns the map that applies to a comparison of these models. It fails if that does not suit them.
    pub fn label_map_for(&self, old: &Catalogue, new: &Catalogue) -> Result<LabelMap> {
        match &self.label_map {
            Some(given) => check_label_map(given, &[old, new]).map(|()| given.clone()),
            None => {
                let [earlier, own] = [old, new].map(|it| &it.options().label_map);
                // A label that the new model answers is in use again, whatever the old map says.
                let retired = earlier.pairs().filter(|(label, _)| new.class_of(label).is_none());
                let retired = LabelMap::new(retired.map(|(old, new)| (old.into(), new.into())))?;
                Ok(own.after(&retired))
            }
        }
    }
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
    let CompareOptions { reading, old_data, limits, .. } = options;
    let measure = || TestSet::measure(old.1, new.1, &data, &old_data, reading, map, limits);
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
    let models =
        test_set::Models { catalogues: [old.1.catalogue(), new.1.catalogue()], label_map, values };
    let test = Some(counts.finish(&models, most_bad_rows, options.limits, true)?);
    Ok(Comparison { identity: Identity::of(old, new, label_map), test })
}
