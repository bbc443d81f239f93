//! Compares two models: whether they are the same, why not, and how they do on test rows.

mod chance;
mod churn;
mod collapse;
mod counts;
mod estimate;
mod evidence;
mod exchanges;
mod gate;
mod html;
mod identity;
mod label_odds;
mod lost_features;
mod lost_segments;
mod moved_labels;
mod options;
mod pairing;
mod report;
mod taken_rows;
mod test_set;
mod unmapped;

use std::path::Path;

use rotamax_base::{Error, Result};
use rotamax_sources::ValueCounts;
use serde::Serialize;

pub(crate) use self::pairing::Pairing;
pub use self::{
    churn::{ChangedRow, Churn},
    counts::Counts,
    estimate::{Estimate, OldAndNew, Paired},
    gate::{DEFAULT_TOLERANCE, Limits},
    identity::{Difference, Identity, Input, Side},
    lost_segments::SegmentChange,
    options::CompareOptions,
    test_set::{ClassChange, TestSet},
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
    /// How their answers differ on the unlabelled rows, if any were given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlabelled: Option<Churn>,
    /// The classes that the label map splits, and whose parts are judged as one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub splits: Vec<String>,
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
    if !data.is_empty() {
        options.check_test_rows(old.1.catalogue(), new.1.catalogue())?;
    }
    let (map, _) = &options.label_map_for(old.1.catalogue(), new.1.catalogue())?;
    let (models, reading) =
        ([old.1, new.1], options.reading_for(old.1.catalogue(), new.1.catalogue()));
    if !options.unlabelled.is_empty()
        && !options.old_data.is_empty()
        && !old.1.catalogue().is_text()
    {
        return Err(Error::bad_input(
            "the old model has features of its own, which the unlabelled rows lack",
        ));
    }
    let test = (!data.is_empty()).then(|| {
        Pairing::default().count_files(
            models,
            [&options.old_data, &data],
            (reading.clone(), map, &options.by),
        )
    });
    let unlabelled = (!options.unlabelled.is_empty()).then(|| {
        // A table's version is that of the test rows.
        let reading = rotamax_features::QueryOptions { table_version: None, ..reading.clone() };
        Pairing::unlabelled().count_files(models, [&[], &options.unlabelled], (reading, map, &[]))
    });
    of_counts(old, new, test.transpose()?, unlabelled.transpose()?.map(|it| it.0), &options)
}

/// Like [`compare`], for rows that have been counted, as by a cluster. The counts of the `test` rows come with
/// how much of them each model knew.
pub fn of_counts(
    old: (&str, &dyn Scorer),
    new: (&str, &dyn Scorer),
    test: Option<(Counts, [ValueCounts; 2])>,
    unlabelled: Option<Counts>,
    options: &CompareOptions,
) -> Result<Comparison> {
    let catalogues = [old.1.catalogue(), new.1.catalogue()];
    let (label_map, splits) = options.label_map_for(catalogues[0], catalogues[1])?;
    let reading = options.reading_for(catalogues[0], catalogues[1]);
    let judge = |(counts, values): (Counts, [ValueCounts; 2])| {
        let models = test_set::Models {
            catalogues,
            label_map: &label_map,
            values: values.each_ref(),
            by: &options.by,
            new_config: &new.1.provenance().config,
            skipped: &reading.test_rows.skip_labels,
        };
        counts.finish(&models, options.limits, options.old_data.is_empty())
    };
    let churn = |it: Counts| {
        it.changes.finish(
            catalogues,
            &label_map,
            it.rows_and_bad_rows().1,
            options.limits.max_churn(),
        )
    };
    let (mut test, unlabelled) = (test.map(judge).transpose()?, unlabelled.map(churn).transpose()?);
    if let Some(test) =
        test.as_mut().filter(|_| unlabelled.iter().any(|it| it.exceeded_limit.is_some()))
    {
        test.worse.retain(|&it| it != "churn");
        test.worse.push("churn");
        test.passes = false;
    }
    Ok(Comparison { identity: Identity::of(old, new, &label_map), test, unlabelled, splits })
}
