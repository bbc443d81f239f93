//! Lets a model be judged by the labels that its classes have after a [`LabelMap`].

use std::collections::BTreeMap;

use rotamax_base::Result;
use rotamax_features::Catalogue;
use rotamax_kernel::{exp, ln};
use rotamax_sources::LabelMap;

/// Fails if a map cannot have been meant for these models. One that any of them was trained with passes.
pub(crate) fn check_label_map(map: &LabelMap, models: &[&Catalogue]) -> Result<()> {
    match models.iter().any(|it| it.options().label_map == *map) || map.is_empty() {
        true => Ok(()),
        false => map.check_renames(models.iter().flat_map(|it| it.labels()).map(String::as_str)),
    }
}

/// The classes of one model that each new name stands for.
#[derive(Debug, Default)]
pub(crate) struct RenamedClasses(BTreeMap<String, Vec<u32>>);

impl RenamedClasses {
    pub fn new(catalogue: &Catalogue, map: &LabelMap) -> Self {
        let mut classes = BTreeMap::<_, Vec<_>>::new();
        for (class, label) in (0..).zip(catalogue.labels()) {
            if let Some(new) = map.new_name(label) {
                let own = || Vec::from_iter(catalogue.class_of(new));
                classes.entry(new.to_owned()).or_insert_with(own).push(class);
            }
        }
        Self(classes)
    }

    /// The classes that now have this label. There are none unless one of them was renamed.
    pub fn of(&self, label: &str) -> &[u32] {
        self.0.get(label).map_or(&[], Vec::as_slice)
    }
}

/// Returns the loss of a label whose probability is the sum of those of classes with these losses.
pub(crate) fn joint_loss(losses: impl IntoIterator<Item = f64>) -> Option<f64> {
    losses.into_iter().reduce(|a, b| (a.min(b) - ln(1.0 + exp(-(a - b).abs()))).max(0.0))
}
