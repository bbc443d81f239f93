//! Applies the label maps of earlier weeks, from files or from a store of models, to a job and to the labels that a
//! user names.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use rotamax_base::{Digest, Result};
use rotamax_features::CatalogueHeader;
use rotamax_sources::{LabelMap, ReadOptions, read_label_map, standard_label};
use serde::Deserialize;

use crate::{
    history::{History, ModelStore, joined},
    promotion::Described,
};

/// One value of `--earlier-label-map`.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub enum EarlierMap {
    /// A file, or a store of models.
    At(PathBuf),
    /// The pairs themselves.
    Given(LabelMap),
}

/// Some label maps, oldest first. Each file and each store has been read once.
#[derive(Default)]
pub struct EarlierMaps {
    /// One for each file or store that has any.
    joined: Vec<LabelMap>,
    /// Each map of the stores.
    each: Vec<LabelMap>,
    stores: Vec<History>,
    /// What the user gave: each store's address, and each other map's lines.
    given: Vec<serde_json::Value>,
}

/// What a store's maps have made of a label.
struct Lineage {
    /// The label, and each name that its class has been given since.
    names: Vec<String>,
    /// The label of the class that it has then been merged into, if it has.
    merged_into: Option<String>,
}

/// Follows each of some labels through a store's maps, for as long as the entries show what a map has done to it.
/// Labels that are merged only with each other count as renamed.
fn lineages(labels: &[String], history: &History) -> Result<Vec<Lineage>> {
    let begin = |it: &String| Lineage { names: vec![standard_label(it)], merged_into: None };
    let mut lineages = Vec::from_iter(labels.iter().map(begin));
    for (entry, map) in history.label_maps(None)? {
        let followed =
            lineages.iter().filter(|it| it.merged_into.is_none()).filter_map(|it| it.names.last());
        let followed = BTreeSet::from_iter(followed.cloned());
        let others = entry.known_labels.iter().filter(|it| !followed.contains(*it));
        let classes = BTreeSet::from_iter(others.map(|it| map.apply(it)));
        for Lineage { names, merged_into } in &mut lineages {
            let name = &names[names.len() - 1];
            if let Some(class) = merged_into {
                *class = map.apply(class).to_owned();
            } else if let Some(new) =
                map.new_name(name).filter(|_| entry.known_labels.binary_search(name).is_ok())
            {
                match classes.contains(new) {
                    true => *merged_into = Some(new.to_owned()),
                    false => names.push(new.to_owned()),
                }
            }
        }
    }
    Ok(lineages)
}

impl EarlierMaps {
    /// Reads them.
    pub fn read(maps: impl IntoIterator<Item = EarlierMap>) -> Result<Self> {
        let mut all = Self::default();
        for map in maps {
            let map = match map {
                EarlierMap::Given(map) => map,
                EarlierMap::At(path) if path.is_dir() || ModelStore::found_at(&path)?.is_some() => {
                    let store = ModelStore::at(&path)?;
                    let history = store.history()?;
                    all.given.push(store.location().to_string().trim_end_matches('/').into());
                    all.joined.extend(history.label_map()?);
                    all.each.extend(history.label_maps(None)?.into_iter().map(|it| it.1));
                    all.stores.push(history);
                    continue;
                }
                EarlierMap::At(path) => read_label_map(&path)?,
            };
            all.given.push(serde_json::json!(map.lines()));
            if !all.include(&map) {
                all.joined.push(map);
            }
        }
        Ok(all)
    }

    /// Whether a week's `own` map is among the stores' maps, and still holds. It is then applied in its place, and not once more
    /// after the later weeks' maps.
    fn include(&self, own: &LabelMap) -> bool {
        let holds =
            |all: LabelMap| own.renames().all(|(old, new)| all.apply(old) == all.apply(new));
        self.each.iter().any(|it| it.pairs().eq(own.pairs()))
            && joined(self.joined.clone()).is_some_and(holds)
    }

    /// Returns them as one map, if there are any.
    pub fn into_map(self) -> Option<LabelMap> {
        joined(self.joined)
    }

    /// Makes the label map of a job follow them, and its skipped labels too.
    pub fn apply_to(self, options: &mut ReadOptions) -> Result<()> {
        options.label_map.check_spelling()?;
        if !self.stores.is_empty() {
            let given = (&self.given, options.label_map.lines(), &options.skip_labels);
            options.given_labels_hash =
                Some(Digest::of(&serde_json::to_vec(&given).expect("it has no keys")));
        }
        let all = joined(self.joined.clone()).unwrap_or_default();
        if self.include(&options.label_map) {
            options.label_map = LabelMap::default();
        }
        options.inherit_label_map(&all);
        for history in &self.stores {
            for Lineage { names, merged_into } in lineages(&options.skip_labels, history)? {
                let new = Vec::from_iter(
                    names.into_iter().skip(1).filter(|it| !options.skip_labels.contains(it)),
                );
                options.skip_labels.extend(new);
                options.mark_classes.extend(merged_into);
            }
        }
        options.label_map.check_one_meaning()
    }
}

impl ModelStore {
    /// Returns a list of labels to exclude, with the names that their classes have in one of the store's models. A label
    /// that has been merged into a class which is not on the list is left out. `model` is called only if it matters.
    pub fn names_to_exclude(
        &self,
        labels: Vec<String>,
        model: impl FnOnce() -> Result<CatalogueHeader>,
    ) -> Result<Vec<String>> {
        let lineages = lineages(&labels, &self.history()?)?;
        if lineages.iter().all(|it| it.names.len() == 1 && it.merged_into.is_none()) {
            return Ok(labels);
        }
        let model = model()?;
        let classes = BTreeSet::from_iter(model.labels());
        let present = |(label, Lineage { names, merged_into }): (String, Lineage)| {
            let found = Vec::from_iter(names.into_iter().filter(|it| classes.contains(it)));
            if found.is_empty() && merged_into.is_none() { vec![label] } else { found }
        };
        Ok(labels.into_iter().zip(lineages).flat_map(present).collect())
    }
}

/// Does what [`ModelStore::names_to_exclude`] does, if `path` is a store or one of its copies.
pub fn names_to_exclude_at(path: &Path, labels: Vec<String>) -> Result<Vec<String>> {
    // What cannot be looked at now fails with its reason when it is opened.
    let store_at = |place: &Path| ModelStore::found_at(place).ok()?;
    let find = || store_at(path).or_else(|| store_at(ModelStore::place_around(path)?));
    match (!labels.is_empty()).then(find).flatten() {
        Some(store) => store.names_to_exclude(labels, || Ok(Described::at(path)?.header)),
        None => Ok(labels),
    }
}
