//! Whether two models are the same, and if not, which of their inputs differ.

use rotamax_base::Hasher;
use rotamax_features::Catalogue;
use rotamax_sources::{LabelMap, ReadOptions};
use serde::Serialize;
use serde_json::Value;

use crate::{Provenance, Scorer, renaming::RenamedClasses};

/// What two models are, and how their inputs differ. It needs no test rows.
#[derive(Clone, Debug, Serialize)]
pub struct Identity {
    /// Whether they have the same weights, for the same labels and features.
    pub identical: bool,
    /// The model that was named first.
    pub old: Side,
    /// The model that was named second.
    pub new: Side,
    /// Every input in which they differ.
    pub differences: Vec<Difference>,
    /// The labels that only the new model has.
    pub classes_added: Vec<String>,
    /// The labels that only the old model has.
    pub classes_gone: Vec<String>,
}

/// One of the two models that are compared.
#[derive(Clone, Debug, Serialize)]
pub struct Side {
    /// What the report calls it, which is usually its path or its job.
    pub name: String,
    /// What it was made from.
    #[serde(flatten)]
    pub provenance: Provenance,
}

/// The things that can change a model's bits. There are no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Input {
    /// The training rows, and the names of a matrix's columns.
    Data,
    /// The training options and the reading options, other than the seed.
    Configuration,
    /// The seed of training.
    Seed,
    /// The version of the training algorithm.
    Recipe,
    /// The number of epochs that had been run when the model was saved.
    Epoch,
    /// One of the models is a compact file, or they are different compact files.
    Compaction,
}

/// One input that two models do not share.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Difference {
    /// The kind of input.
    pub input: Input,
    /// The name of the option or the figure that differs.
    pub key: String,
    /// Its value for the old model.
    pub old: Value,
    /// Its value for the new model.
    pub new: Value,
}

impl Identity {
    pub(super) fn of(old: (&str, &dyn Scorer), new: (&str, &dyn Scorer), map: &LabelMap) -> Self {
        let side = |(name, model): (&str, &dyn Scorer)| Side {
            name: name.to_owned(),
            provenance: model.provenance().clone(),
        };
        let (before, after) = (old.1.catalogue(), new.1.catalogue());
        let identical = old.1.provenance().fingerprint == new.1.provenance().fingerprint
            && old.1.compaction() == new.1.compaction()
            // The fingerprints of formats 1 and 2 leave the catalogue out.
            && before.prediction_digest() == after.prediction_digest();
        Self {
            identical,
            old: side(old),
            new: side(new),
            differences: differences(old.1, new.1, identical),
            classes_added: only_in(after, before, map),
            classes_gone: only_in(before, after, map),
        }
    }
}

fn differences(old: &dyn Scorer, new: &dyn Scorer, are_identical: bool) -> Vec<Difference> {
    // Identical models may have been read from other columns, or from files with other bad rows.
    let [before, after] = [old, new].map(|model| {
        inputs(model)
            .into_iter()
            .chain(other_reading_options(model).filter(move |_| !are_identical))
    });
    let pairs = before.zip(after);
    let mut found: Vec<_> = pairs
        .filter(|((_, _, old), (_, _, new))| old != new)
        .map(|((input, key, old), (_, _, new))| Difference { input, key, old, new })
        .collect();
    // Jobs of different lengths end at different epochs, which needs no second mention.
    let [old_left, new_left] = [old, new].map(|model| {
        let provenance = model.provenance();
        provenance.config.epochs.map(|epochs| i64::from(epochs) - i64::from(provenance.epoch))
    });
    found.retain(|difference| difference.input != Input::Epoch || old_left != new_left);
    found.sort_by_key(|difference| difference.input);
    found
}

/// Lists a model's inputs, with the same keys in the same order for every model.
fn inputs(model: &dyn Scorer) -> Vec<(Input, String, Value)> {
    let Provenance { epoch, data_hash, config, .. } = model.provenance();
    let (shape, options) = (model.catalogue().shape(), model.catalogue().options());
    let fixed = [
        (Input::Data, "hash", data_hash.to_string().into()),
        (Input::Data, "rows", shape.rows.into()),
        (Input::Data, "nonzeros", shape.nonzeros.into()),
        (Input::Data, "features", shape.features.into()),
        (Input::Data, "classes", shape.classes.into()),
        (Input::Data, "feature names", names_of(model.catalogue()).into()),
        (Input::Configuration, "text features", options.text_feature_flags().into()),
        (Input::Configuration, "columns", Value::from_iter(model.catalogue().input_columns())),
        (Input::Configuration, "min_count", options.min_count.into()),
        (Input::Configuration, "max_features", options.max_features.into()),
        (Input::Configuration, "same_indices", options.same_indices.into()),
        (Input::Configuration, "label_map", options.label_map.digest().map(|it| it.short()).into()),
        (Input::Epoch, "epoch", (*epoch).into()),
        (Input::Compaction, "compact, with prune", model.compaction().map(|it| it.prune).into()),
    ];
    let Ok(Value::Object(keys)) = serde_json::to_value(config) else {
        unreachable!("a configuration is a JSON object")
    };
    let configured = keys.into_iter().map(|(key, value)| match key.as_str() {
        "seed" => (Input::Seed, key, value),
        "recipe" => (Input::Recipe, key, value),
        _ => (Input::Configuration, key, value),
    });
    let fixed = fixed.into_iter().map(|(input, key, value)| (input, key.to_owned(), value));
    fixed.chain(configured).collect()
}

/// The reading options that [`inputs`] has, by themselves or as its "text features" and "columns".
const LISTED_OPTIONS: [&str; 13] = [
    "ngrams",
    "char_ngrams",
    "text_features",
    "terms",
    "join_text",
    "text_column",
    "category_column",
    "number_column",
    "vector_column",
    "min_count",
    "max_features",
    "same_indices",
    "label_map",
];

/// Lists every other reading option, so that a new one is never left out.
fn other_reading_options(model: &dyn Scorer) -> impl Iterator<Item = (Input, String, Value)> {
    let mut options = model.catalogue().options().clone();
    (options.label_map, options.label_column) =
        (LabelMap::default(), Some(options.label_name().into()));
    let mut values = serde_json::to_value(options).expect("its keys are strings");
    let keys = ReadOptions::KEYS.into_iter().filter(|key| !LISTED_OPTIONS.contains(key));
    keys.map(move |key| (Input::Configuration, key.to_owned(), values[key].take()))
}

/// Describes the names of a matrix's columns, if it has any. There may be millions, so it gives their
/// number and a hash.
fn names_of(catalogue: &Catalogue) -> Option<String> {
    let (mut hasher, mut count) = (Hasher::default(), 0_u64);
    for name in catalogue.index_names() {
        hasher.update(&(name.len() as u64).to_le_bytes()).update(name.as_bytes());
        count += 1;
    }
    (count > 0).then(|| format!("{count} with hash {}", hasher.finish().short()))
}

fn only_in(catalogue: &Catalogue, other: &Catalogue, map: &LabelMap) -> Vec<String> {
    let renamed = RenamedClasses::new(other, map);
    let is_absent = |label: &str| renamed.class_of(label, other).is_none();
    catalogue.labels().iter().filter(|label| is_absent(map.apply(label))).cloned().collect()
}
