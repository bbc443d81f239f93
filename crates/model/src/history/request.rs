//! What was asked of the job that made a model. A store knows a repeat by this, since the fingerprint also depends on
//! the store's label maps, on its live model and on the release.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_algorithm::Config;
use rotamax_base::Digest;
use rotamax_features::CatalogueHeader;
use rotamax_sources::{LabelMap, ReadOptions};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The options that a job may choose itself, by its parent or by its recipe. A model does not say whether it did.
const CHOSEN: [&str; 6] =
    ["epochs", "ngrams", "char_ngrams", "text_features", "terms", "join_text"];

/// The rows and the options of a model's job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRequest {
    /// A hash of the rows as they were read, unless a release before 0.13.0 has read them.
    pub rows: Option<Digest>,
    /// A hash of the options that the user has given.
    pub options: Digest,
    /// A hash of those that the job may have chosen.
    pub choices: Digest,
    /// The recipe by which it would have.
    pub recipe: u32,
    /// The model that it has started from.
    pub parent: Option<Digest>,
    /// The pairs of its label map that the store's maps did not have.
    pub own_renames: Vec<(String, String)>,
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
        let map = std::mem::take(&mut read.label_map);
        // A job has added the new names of its skipped labels.
        let mut newest_names = BTreeSet::new();
        read.skip_labels.retain(|label| newest_names.insert(map.apply(label).to_owned()));
        let mut keys = changed_keys(&read);
        keys.retain(|key, _| ReadOptions::KEYS.contains(&&**key));
        keys.extend(changed_keys(&Config {
            parent: None,
            recipe: Config::default().recipe,
            ..config.clone()
        }));
        // The labels that have weights may have been renamed since.
        let weights = BTreeSet::from_iter(config.label_weights.values().map(|it| it.to_bits()));
        keys.insert("label_weights".into(), Vec::from_iter(weights).into());
        keys.insert("is_warm_start".into(), config.parent.is_some().into());
        let is_chosen = |key: &String, _: &mut _| CHOSEN.contains(&&**key);
        let choices = BTreeMap::from_iter(keys.extract_if(.., is_chosen));
        let hash = |keys| Digest::of(&serde_json::to_vec(keys).expect("its keys are strings"));
        Self {
            rows: header.hash_of_rows.map(|it| Digest::of(&it.to_le_bytes())),
            options: hash(&keys),
            choices: hash(&choices),
            recipe: config.recipe,
            parent: config.parent,
            own_renames: beyond(map.renames(), store),
        }
    }

    /// Whether two jobs were given the same options, as far as that shows.
    pub(crate) fn has_options_of(&self, other: &Self) -> bool {
        let would_choose_alike = (self.recipe, self.parent) == (other.recipe, other.parent);
        self.options == other.options && (!would_choose_alike || self.choices == other.choices)
    }

    /// Whether two jobs have renamed the same labels, besides those that the `store` renames now.
    pub(crate) fn has_renames_of(&self, other: &Self, store: &LabelMap) -> bool {
        let own =
            |it: &Self| beyond(it.own_renames.iter().map(|(old, new)| (&**old, &**new)), store);
        own(self) == own(other)
    }
}
