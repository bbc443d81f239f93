//! What was asked of the job that made a model. A store knows a repeat by this, since the fingerprint also depends on
//! the store's label maps, on its live model and on the release.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_algorithm::Config;
use rotamax_base::Digest;
use rotamax_features::CatalogueHeader;
use rotamax_sources::{LabelMap, ReadOptions};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The options that say which terms texts have. A job may have chosen them, and a model does not say whether it did.
const TERMS: [&str; 5] = ["ngrams", "char_ngrams", "text_features", "terms", "join_text"];

/// The rows and the options of a model's job. Labels are kept by name, as the store may yet rename them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRequest {
    /// A hash of the rows as they were read, unless a release before 0.13.0 has read them.
    pub rows: Option<Digest>,
    /// A hash of the reading options, but for the terms and the labels.
    pub reading: Digest,
    /// A hash of the terms.
    pub terms: Digest,
    /// A hash of the training options, but for the epochs, which a job may have chosen too.
    pub training: Digest,
    /// Those epochs.
    pub epochs: Option<u32>,
    /// The number of its classes, on which its choices depend.
    pub classes: u32,
    /// The recipe that it was trained by.
    pub recipe: u32,
    /// The model that it has started from.
    pub parent: Option<Digest>,
    /// Whether its rows were added to that model's.
    pub adds_rows: bool,
    /// A hash of its whole label map.
    pub label_map: Option<Digest>,
    /// The pairs of that map which the store's maps did not have.
    pub own_renames: Vec<(String, String)>,
    /// The labels whose rows it has left out.
    pub skipped_labels: Vec<String>,
    /// The labels that it has given weights, with those as text.
    pub label_weights: Vec<(String, String)>,
}

fn hash(value: &impl Serialize) -> Digest {
    Digest::of(&serde_json::to_vec(value).expect("its keys are strings"))
}

/// The keys whose values are not the defaults. A later release's new option therefore changes no hash.
fn changed_keys<T: Default + Serialize>(options: &T) -> BTreeMap<String, Value> {
    let keys = |it: &T| match serde_json::to_value(it) {
        Ok(Value::Object(keys)) => keys,
        _ => unreachable!("options are a JSON object"),
    };
    let defaults = keys(&T::default());
    keys(options).into_iter().filter(|(key, value)| defaults.get(key) != Some(value)).collect()
}

/// The pairs that `store` does not imply, with their newest names.
fn beyond<'a>(
    pairs: impl Iterator<Item = (&'a str, &'a str)>,
    store: &LabelMap,
) -> Vec<(String, String)> {
    let own = pairs.filter(|(old, new)| store.apply(old) != store.apply(new));
    own.map(|(old, new)| (old.to_owned(), store.apply(new).to_owned())).collect()
}

impl JobRequest {
    /// Describes the job of a model, beside the map of a `store`.
    pub(crate) fn of(config: &Config, header: &CatalogueHeader, store: &LabelMap) -> Self {
        let mut read = header.options().clone();
        let (map, skipped_labels) =
            (std::mem::take(&mut read.label_map), std::mem::take(&mut read.skip_labels));
        let mut reading = changed_keys(&read);
        reading.retain(|key, _| ReadOptions::KEYS.contains(&&**key) && !TERMS.contains(&&**key));
        let mut training = changed_keys(config);
        training
            .retain(|key, _| !["epochs", "parent", "recipe", "label_weights"].contains(&&**key));
        let features = BTreeMap::from_iter(
            read.text_names().into_iter().map(|it| (it.clone(), read.features_of(&it))),
        );
        Self {
            rows: header.hash_of_rows.map(|it| hash(&it)),
            reading: hash(&reading),
            terms: hash(&(features, read.term_rule(), &read.joined_texts)),
            training: hash(&(training, config.parent.is_some())),
            epochs: config.epochs,
            classes: header.stats().shape.classes,
            recipe: config.recipe,
            parent: config.parent,
            adds_rows: config.adds_rows(),
            label_map: map.digest(),
            own_renames: beyond(map.renames(), store),
            skipped_labels,
            label_weights: config
                .label_weights
                .iter()
                .map(|(label, it)| (label.clone(), it.to_string()))
                .collect(),
        }
    }

    /// Whether two jobs have read the same columns of the same rows, by the names that a `store` has now.
    pub(crate) fn reads_as(&self, other: &Self, store: &LabelMap) -> bool {
        let skipped = |it: &Self| {
            BTreeSet::from_iter(it.skipped_labels.iter().map(|it| store.apply(it).to_owned()))
        };
        self.reading == other.reading && skipped(self) == skipped(other)
    }

    /// Whether two jobs whose models differ may yet have been given the same options. With one recipe, parent and label
    /// map they were not, since the same job gives the same bits.
    pub(crate) fn may_have_options_of(&self, other: &Self, store: &LabelMap) -> bool {
        let weights = |it: &Self| {
            BTreeSet::from_iter(
                it.label_weights
                    .iter()
                    .map(|(label, it)| (store.apply(label).to_owned(), it.clone())),
            )
        };
        (self.recipe, self.parent, self.label_map) != (other.recipe, other.parent, other.label_map)
            && self.reads_as(other, store)
            && self.training == other.training
            && weights(self) == weights(other)
    }

    /// Whether two jobs differ in terms or epochs that they would hardly have chosen differently.
    pub(crate) fn seems_told_otherwise(&self, other: &Self) -> bool {
        (self.recipe, self.parent, self.classes) == (other.recipe, other.parent, other.classes)
            && (self.terms, self.epochs) != (other.terms, other.epochs)
    }

    /// Whether two jobs have renamed the same labels, besides those that the `store` renames now.
    pub(crate) fn has_renames_of(&self, other: &Self, store: &LabelMap) -> bool {
        let own =
            |it: &Self| beyond(it.own_renames.iter().map(|(old, new)| (&**old, &**new)), store);
        own(self) == own(other)
    }
}
