//! The labels that have been renamed or merged.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rotamax_base::{Digest, Error, Result};
use serde::{Deserialize, Serialize, Serializer};

use crate::standard_label;

/// Gives old labels their new names. Several may get one name, which merges their classes.
///
/// No new name is also an old one. So the map can be applied to any rows and any model, whether
/// they have the old labels, the new ones or some of each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub struct LabelMap(Arc<Renames>);

#[derive(Debug, Default, Eq)]
struct Renames {
    new_by_old: BTreeMap<String, String>,
    new_names: BTreeSet<String>,
    /// The labels that were paired with themselves. They rename nothing, and are not stored.
    staying: BTreeSet<String>,
    /// The retired names that a later map has given to another class, each with the name that had replaced it.
    /// They are not stored either.
    reused: BTreeMap<String, String>,
    /// The labels that were given several new names, with those names. Only the rows can say which each has now,
    /// so they rename nothing, and are not stored.
    splits: BTreeMap<String, BTreeSet<String>>,
}

impl PartialEq for Renames {
    fn eq(&self, other: &Self) -> bool {
        self.new_by_old == other.new_by_old
    }
}

impl LabelMap {
    /// Makes a map from pairs of an old label and its new name. A pair may say that a label stays, and
    /// several for one label that it has been split.
    pub fn new(pairs: impl IntoIterator<Item = (String, String)>) -> Result<Self> {
        let mut names = BTreeMap::<_, BTreeSet<_>>::new();
        for (old, new) in pairs {
            let (old, new) = (standard_label(&old), standard_label(&new));
            if old.is_empty() || new.is_empty() {
                return Err(Error::bad_input(format!(
                    "the label map pairs `{old}{new}` with an empty label; give each old label a new name"
                )));
            }
            names.entry(old).or_default().insert(new);
        }
        let splits = BTreeMap::from_iter(names.extract_if(.., |_, new| new.len() > 1));
        let mut new_by_old = BTreeMap::from_iter(
            names.into_iter().filter_map(|(old, mut new)| Some((old, new.pop_first()?))),
        );
        let renamed_again = |new| new_by_old.get(new).filter(|&next| next != new);
        let parts =
            splits.iter().flat_map(|(whole, parts)| parts.iter().map(move |it| (whole, it)));
        for (old, new) in new_by_old.iter().chain(parts) {
            if let Some(next) = renamed_again(new) {
                return Err(Error::bad_input(format!(
                    "the label map renames `{old}` to `{new}`, and `{new}` to `{next}`, so `{new}` \
                     has two meanings; map each label straight to a name that is not renamed"
                )));
            }
        }
        // The parts of a split are in use, even if an earlier map has retired their names.
        let parts = splits.values().flatten().filter(|&it| !splits.contains_key(it));
        new_by_old.extend(parts.map(|it| (it.clone(), it.clone())));
        Ok(Self::of_checked_pairs(new_by_old, BTreeMap::new(), splits))
    }

    fn of_checked_pairs(
        mut new_by_old: BTreeMap<String, String>,
        reused: BTreeMap<String, String>,
        splits: BTreeMap<String, BTreeSet<String>>,
    ) -> Self {
        let staying = new_by_old.extract_if(.., |old, new| old == new).map(|pair| pair.0).collect();
        let new_names = new_by_old.values().cloned().collect();
        Self(Arc::new(Renames { new_by_old, new_names, staying, reused, splits }))
    }

    /// The map that renames as the `earlier` one does, and then as this one does. A label that this one
    /// names in any way is in use again, so its earlier pair is dropped.
    #[must_use]
    pub fn after(&self, earlier: &Self) -> Self {
        let kept = earlier.pairs().filter(|(old, _)| !self.mentions(old) && !self.keeps(old));
        let pairs = kept.map(|(old, new)| (old, self.apply(new))).chain(self.pairs());
        let owned = |(old, new): (&str, &str)| (old.to_owned(), new.to_owned());
        let is_reused = |&(old, new): &_| self.0.new_names.contains(old) && self.apply(new) != old;
        let mut reused = earlier.0.reused.clone();
        reused.extend(earlier.pairs().filter(is_reused).map(owned));
        reused.retain(|label, _| !self.0.staying.contains(label));
        let mut splits = self.0.splits.clone();
        for (whole, parts) in &earlier.0.splits {
            let further = parts.iter().filter_map(|it| self.0.splits.get(it)).flatten();
            let parts = parts.iter().chain(further).map(|it| self.apply(it).to_owned());
            splits.entry(self.apply(whole).to_owned()).or_default().extend(parts);
        }
        Self::of_checked_pairs(pairs.map(owned).collect(), reused, splits)
    }

    /// Each label that has been split, and the labels that its rows may have now.
    pub fn splits(&self) -> &BTreeMap<String, BTreeSet<String>> {
        &self.0.splits
    }

    /// All that [`Self::new`] needs to make it again, which is its pairs and its splits.
    pub fn lines(&self) -> Vec<(String, String)> {
        let parts = self
            .0
            .splits
            .iter()
            .flat_map(|(whole, parts)| parts.iter().map(move |it| (&**whole, &**it)));
        self.pairs().chain(parts).map(|(old, new)| (old.to_owned(), new.to_owned())).collect()
    }

    /// Fails if, in the maps that it was [made of](Self::after), one class has got a name that another has
    /// given up. Rows with that label could then be of either.
    pub fn check_one_meaning(&self) -> Result<()> {
        self.0.reused.first_key_value().map_or(Ok(()), |(label, new)| {
            Err(Error::bad_input(format!(
                "an earlier label map renames `{label}` to `{new}`, and a later one gives another class the \
                 name `{label}`, so it has two meanings; choose another name or, if no row of `{new}` is \
                 still labelled `{label}`, add the pair `{label},{label}`"
            )))
        })
    }

    /// The pairs that it was made from, with those that say that a label stays.
    pub fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        let staying = self.0.staying.iter().map(|label| (label, label));
        self.0.new_by_old.iter().chain(staying).map(|(old, new)| (&**old, &**new))
    }

    /// Whether it renames nothing.
    pub fn is_empty(&self) -> bool {
        self.0.new_by_old.is_empty()
    }

    /// The new name of a label, if it has one.
    #[inline]
    pub fn new_name(&self, label: &str) -> Option<&str> {
        self.0.new_by_old.get(label).map(String::as_str)
    }

    /// The name that a label has now, which may be its own.
    pub fn apply<'a>(&'a self, label: &'a str) -> &'a str {
        self.new_name(label).unwrap_or(label)
    }

    /// Whether the label is an old name or a new one.
    pub fn mentions(&self, label: &str) -> bool {
        self.0.new_by_old.contains_key(label) || self.0.new_names.contains(label)
    }

    /// Whether the label was paired with itself, which undoes an earlier rename.
    pub fn keeps(&self, label: &str) -> bool {
        self.0.staying.contains(label)
    }

    /// Fails if the map cannot have been meant for a model or for data with these labels.
    pub fn check_matches<'a>(&self, labels: impl IntoIterator<Item = &'a str>) -> Result<()> {
        let mut labels = labels.into_iter().peekable();
        match (self.0.new_by_old.keys().next(), labels.peek().copied()) {
            (Some(old), Some(label)) if !labels.any(|it| self.mentions(it)) => {
                Err(Error::bad_input(format!(
                    "the label map matches no label: it has names such as `{old}`, and the labels \
                     are such as `{label}`; correct the map, or leave it out"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::check_matches`], for labels to which the map has not been applied. It also fails if
    /// no old name is among them, although one is with other capitals or spaces.
    pub fn check_renames<'a>(&self, labels: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
        if labels.clone().any(|it| self.new_name(it).is_some()) {
            return Ok(());
        }
        let folded = |label: &str| String::from_iter(label.split_whitespace()).to_lowercase();
        let old_names = BTreeMap::from_iter(self.0.new_by_old.keys().map(|it| (folded(it), it)));
        let mut others = labels.clone().filter(|it| !self.mentions(it));
        match others.find_map(|label| Some((label, old_names.get(&folded(label))?))) {
            Some((label, old)) => Err(Error::bad_input(format!(
                "the label map renames no class: it has `{old}` where the label is `{label}`; \
                 correct the map"
            ))),
            None => self.check_matches(labels),
        }
    }

    /// A hash of the pairs, if there are any.
    pub fn digest(&self) -> Option<Digest> {
        let json = || serde_json::to_vec(self).expect("labels are plain data");
        (!self.is_empty()).then(|| Digest::of(&json()))
    }
}

impl TryFrom<BTreeMap<String, String>> for LabelMap {
    type Error = Error;

    fn try_from(pairs: BTreeMap<String, String>) -> Result<Self> {
        Self::new(pairs)
    }
}

impl Serialize for LabelMap {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.new_by_old.serialize(to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `"ab cd"` renames `a` to `b`, and `c` to `d`.
    fn map(pairs: &str) -> LabelMap {
        LabelMap::new(pairs.split_whitespace().map(|it| (it[..1].into(), it[1..].into()))).unwrap()
    }

    #[test]
    fn a_later_map_adds_to_an_earlier_one_unless_it_names_its_old_labels() {
        for (later, both) in [
            ("", "ab cb"),
            ("xy", "ab cb xy"),
            ("bx", "ax bx cx"),
            ("ax", "ax cb"),
            ("aa", "cb"),
            ("ba", "ba ca"),
            ("xa", "cb xa"),
            ("ab cb", "ab cb"),
        ] {
            let once = map(later).after(&map("ab cb"));
            assert_eq!([once.after(&map("ab cb")), once], [map(both), map(both)], "{later}");
        }
    }
}
