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
    restriction::is_at,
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
    /// The label, and each name that its class or a part of it has been given since.
    names: Vec<String>,
    /// Those of them that no map has followed further.
    present: Vec<String>,
    /// The labels of the other classes that it has been merged into.
    merged_into: Vec<String>,
}

/// Follows each of some labels through a store's maps, for as long as the entries show what a map has done to it.
/// Labels that are merged only with each other count as renamed.
fn lineages(labels: &[String], history: &History) -> Result<Vec<Lineage>> {
    let begin = |it: String| Lineage {
        names: vec![it.clone()],
        present: vec![it],
        merged_into: Vec::new(),
    };
    let mut lineages = Vec::from_iter(labels.iter().map(|it| begin(standard_label(it))));
    for (entry, map) in history.label_maps(None)? {
        let followed = BTreeSet::from_iter(lineages.iter().flat_map(|it| it.present.clone()));
        let others = entry.known_labels.iter().filter(|it| !followed.contains(*it));
        let classes = BTreeSet::from_iter(others.map(|it| map.apply(it)));
        for Lineage { names, present, merged_into } in &mut lineages {
            merged_into.iter_mut().for_each(|it| *it = map.apply(it).to_owned());
            for name in std::mem::take(present) {
                let next = match map.splits().get(&name) {
                    _ if entry.known_labels.binary_search(&name).is_err() => vec![name],
                    Some(parts) => parts.iter().cloned().collect(),
                    None => vec![map.apply(&name).to_owned()],
                };
                for new in next {
                    if classes.contains(&*new) && !followed.contains(&new) {
                        merged_into.push(new);
                    } else if !present.contains(&new) {
                        names.extend((!names.contains(&new)).then(|| new.clone()));
                        present.push(new);
                    }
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
            for Lineage { names, merged_into, .. } in lineages(&options.skip_labels, history)? {
                let new = Vec::from_iter(
                    names.into_iter().skip(1).filter(|it| !options.skip_labels.contains(it)),
                );
                if let Some(name) = new.last() {
                    tracing::warn!(
                        "the rows of `{name}` are left out too, as the store has given a skipped label that name; if it \
                         is a class, take the former name out of --skip-label"
                    );
                }
                options.skip_labels.extend(new);
                options.mark_classes.extend(merged_into);
            }
        }
        options.label_map.check_one_meaning()
    }
}

impl ModelStore {
    /// Returns a list of labels to exclude, or with a `separator` of branches, with the names that their classes have in
    /// one of the store's models. That may be older than the list, or newer. A label that has been merged into a class
    /// which is not on the list is left out. `model` is called only if the store has a map.
    pub fn names_to_exclude(
        &self,
        labels: Vec<String>,
        separator: Option<&str>,
        model: impl FnOnce() -> Result<CatalogueHeader>,
    ) -> Result<Vec<String>> {
        let history = self.history()?;
        let Some(map) = history.joined_map(None)? else { return Ok(labels) };
        let model = model()?;
        let classes = BTreeSet::from_iter(model.labels().iter().map(String::as_str));
        let classes_at = |name: &str| {
            let from = classes.range::<&str, _>(name..).take_while(|it| it.starts_with(name));
            from.filter(|it| is_at(it, name, separator)).count()
        };
        // The classes that later maps rename, by their new names.
        let outdated =
            BTreeSet::from_iter(classes.iter().filter_map(|&it| Some((map.new_name(it)?, it))));
        // A branch that the model lacks stands for the labels that were under it.
        let followed = Vec::from_iter(labels.iter().map(|it| standard_label(it)).map(|name| {
            let former = map.renames_starting(&name).map(|it| it.0);
            let former = former
                .filter(|it| *it != name && is_at(it, &name, separator) && classes_at(&name) == 0);
            [name.clone()].into_iter().chain(former.map(str::to_owned)).collect::<Vec<_>>()
        }));
        let (mut lineages, mut names) =
            (lineages(&followed.concat(), &history)?.into_iter(), Vec::new());
        for (label, followed) in labels.into_iter().zip(&followed) {
            let (own, name) =
                (Vec::from_iter(lineages.by_ref().take(followed.len())), &*followed[0]);
            let found = own
                .iter()
                .flat_map(|it| &it.names)
                .filter(|it| *it != name && classes.contains(&***it));
            let mut found = Vec::from_iter(found.cloned());
            let has_classes = classes_at(name) > 0;
            if !has_classes && found.is_empty() {
                let now = own[0].present.first().map_or(name, String::as_str);
                let earlier = outdated.range((now, "")..).take_while(|it| it.0.starts_with(now));
                found.extend(
                    earlier.filter(|it| is_at(it.0, now, separator)).map(|it| it.1.to_owned()),
                );
            }
            // What the store cannot follow stays on the list, and is judged by the model's own map.
            let is_followed = |it: &Lineage| it.names.len() > 1 || !it.merged_into.is_empty();
            let is_replaced = match &own[..] {
                [only] => !found.is_empty() || !only.merged_into.is_empty(),
                all => all[1..].iter().all(is_followed),
            };
            names.extend((has_classes || !is_replaced).then_some(label).into_iter().chain(found));
        }
        Ok(names)
    }
}

/// Does what [`ModelStore::names_to_exclude`] does, if `path` is a store or one of its copies.
pub fn names_to_exclude_at(
    path: &Path,
    labels: Vec<String>,
    separator: Option<&str>,
) -> Result<Vec<String>> {
    // What cannot be looked at now fails with its reason when it is opened.
    let store_at = |place: &Path| ModelStore::found_at(place).ok()?;
    let find = || store_at(path).or_else(|| store_at(ModelStore::place_around(path)?));
    match (!labels.is_empty()).then(find).flatten() {
        Some(store) => {
            store.names_to_exclude(labels, separator, || Ok(Described::at(path)?.header))
        }
        None => Ok(labels),
    }
}
