//! Lets a model be judged by the labels that its classes have after a [`LabelMap`].

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::Result;
use rotamax_features::Catalogue;
use rotamax_sources::LabelMap;

use crate::ClassSet;

/// Fails if a map cannot have been meant for these models. A store's passes, and so does one that any of them was
/// trained with.
pub(crate) fn check_label_map(map: &LabelMap, models: &[&Catalogue]) -> Result<()> {
    if map.is_checked()
        || (!map.is_empty() && models.iter().any(|it| it.options().label_map == *map))
    {
        return Ok(());
    }
    let labels = models.iter().flat_map(|it| it.labels().iter().chain(&it.options().skip_labels));
    map.check_suits(labels.map(String::as_str))
}

/// Returns the map that also joins the parts of each split class of which only the `new` model has a part, and the
/// labels of those classes. The `old` model could not know the parts, so it is judged at the whole.
pub(crate) fn with_splits_joined(
    [old, new]: [&Catalogue; 2],
    map: &LabelMap,
) -> Result<(LabelMap, Vec<String>)> {
    let renamed = [old, new].map(|it| (it, RenamedClasses::new(it, map)));
    let [in_old, in_new] = renamed
        .each_ref()
        .map(|(model, renamed)| |label: &String| renamed.class_of(label, model).is_some());
    let is_new = |part: &String| in_new(part) && !in_old(part);
    let (mut whole_of, mut wholes) = (BTreeMap::<&String, &String>::new(), Vec::new());
    for (whole, parts) in
        map.splits().iter().filter(|(whole, parts)| in_old(whole) && parts.iter().any(is_new))
    {
        // Two classes that have given rows to one new class are judged together.
        let name = *whole_of.get(whole).unwrap_or(&whole);
        for part in parts.iter().chain([whole]) {
            if let Some(other) = whole_of.insert(part, name) {
                whole_of.values_mut().filter(|it| **it == other).for_each(|it| *it = name);
            }
        }
        wholes.push(whole.clone());
    }
    let back =
        LabelMap::new(whole_of.into_iter().map(|(part, whole)| (part.clone(), whole.clone())))?;
    Ok((back.after(map), wholes))
}

/// Returns the renames of the `old` model's own map that a comparison's `map` leaves out. They may have been
/// undone, or only forgotten. They apply to labels that `map` has already renamed.
pub(crate) fn dropped_renames(old: &Catalogue, map: &LabelMap) -> LabelMap {
    let pairs = old.options().label_map.pairs();
    let dropped = pairs.filter(|(label, name)| label != name && !map.mentions(label));
    LabelMap::new(dropped.map(|(label, name)| (label.into(), map.apply(name).into())))
        .expect("no new name of either map is among the labels")
}

/// The classes of one model that each new name stands for.
#[derive(Debug, Default)]
pub(crate) struct RenamedClasses {
    by_name: BTreeMap<String, Arc<ClassSet>>,
    /// In a comparison, its [`dropped_renames`].
    dropped: LabelMap,
    /// The classes that each new name of `dropped` would stand for.
    by_dropped_name: BTreeMap<String, Arc<ClassSet>>,
}

fn as_sets(lists: BTreeMap<String, Vec<u32>>) -> BTreeMap<String, Arc<ClassSet>> {
    lists.into_iter().map(|(name, it)| (name, Arc::new(ClassSet::of(it.into_iter())))).collect()
}

impl RenamedClasses {
    pub fn new(catalogue: &Catalogue, map: &LabelMap) -> Self {
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for (class, label) in (0..).zip(catalogue.labels()) {
            if let Some(new) = map.new_name(label).filter(|new| new != label) {
                let own = || Vec::from_iter(catalogue.class_of(new));
                by_name.entry(new.to_owned()).or_insert_with(own).push(class);
            }
        }
        Self { by_name: as_sets(by_name), ..Self::default() }
    }

    /// Like [`Self::new`], for either model of a comparison with `old`.
    pub fn compared_with(old: &Catalogue, catalogue: &Catalogue, map: &LabelMap) -> Self {
        let dropped = dropped_renames(old, map);
        let mut by_dropped_name = BTreeMap::<_, Vec<_>>::new();
        let names = (0..).zip(catalogue.labels().iter().map(|label| map.apply(label)));
        for (class, name) in names.filter(|(_, name)| dropped.mentions(name)) {
            by_dropped_name.entry(dropped.apply(name).to_owned()).or_default().push(class);
        }
        Self { dropped, by_dropped_name: as_sets(by_dropped_name), ..Self::new(catalogue, map) }
    }

    /// The classes that now have this label, if any of them was renamed.
    pub fn of(&self, label: &str) -> Option<&Arc<ClassSet>> {
        self.by_name.get(label)
    }

    /// One class of the `model` that now has this label, whether or not it was renamed. That which always had it comes first.
    pub fn class_of(&self, label: &str, model: &Catalogue) -> Option<u32> {
        model.class_of(label).or_else(|| self.of(label)?.first())
    }

    /// The classes that would share this label's name if the dropped renames held, if those mention it.
    pub fn under_old_map(&self, label: &str) -> Option<&Arc<ClassSet>> {
        self.by_dropped_name.get(self.dropped.apply(label))
    }
}
