//! The labels that have been renamed or merged.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rotamax_base::{Digest, Error, Result};
use serde::{Deserialize, Serialize, Serializer};

use crate::{Cell, Names, standard_label};

/// Gives old labels their new names. Several may get one name, which merges their classes.
///
/// No new name is also an old one. So the map can be applied to any rows and any model, whether
/// they have the old labels, the new ones or some of each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub struct LabelMap(Arc<Renames>);

#[derive(Clone, Debug, Default, Eq)]
struct Renames {
    pairs: SortedPairs,
    /// The labels that were paired with themselves. They rename nothing, and are not stored.
    staying: BTreeSet<String>,
    /// The retired names that a later map has given to another class, each with the name that had replaced it.
    /// They are not stored either.
    reused: BTreeMap<String, String>,
    /// The labels that were given several new names, with those names. Only the rows can say which each has now,
    /// so they rename nothing, and are not stored.
    splits: Splits,
    /// See [`LabelMap::checked`]. It is not stored.
    is_checked: bool,
}

type Splits = BTreeMap<String, BTreeSet<String>>;

impl PartialEq for Renames {
    fn eq(&self, other: &Self) -> bool {
        self.pairs == other.pairs
    }
}

/// Pairs of labels in one buffer. A leader keeps the map of every job, so its size must be small and known.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct SortedPairs {
    /// Each old label and then its new name, in the order of the old labels.
    names: Names,
    /// The numbers of the pairs, in the order of their new names.
    by_new_name: Vec<usize>,
}

impl SortedPairs {
    fn new(sorted: &[(&str, &str)]) -> Self {
        let mut names = Names::from_iter(sorted.iter().flat_map(|&(old, new)| [old, new]));
        names.shrink_to_fit();
        let mut by_new_name = Vec::from_iter(0..sorted.len());
        by_new_name.sort_by_key(|&pair| sorted[pair].1);
        Self { names, by_new_name }
    }

    fn get(&self, pair: usize) -> (&str, &str) {
        (self.names.get(2 * pair), self.names.get(2 * pair + 1))
    }

    fn iter(&self) -> impl ExactSizeIterator<Item = (&str, &str)> {
        (0..self.by_new_name.len()).map(|pair| self.get(pair))
    }

    /// The pairs from the first whose old label does not sort before `label`.
    #[inline]
    fn from(&self, label: &str) -> impl Iterator<Item = (&str, &str)> {
        let (mut low, mut high) = (0, self.by_new_name.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.names.get(2 * middle) < label {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        (low..self.by_new_name.len()).map(|pair| self.get(pair))
    }

    fn has_new_name(&self, label: &str) -> bool {
        self.by_new_name.binary_search_by_key(&label, |&pair| self.get(pair).1).is_ok()
    }
}

impl LabelMap {
    /// Makes a map from pairs of an old label and its new name. A pair may say that a label stays, and
    /// several for one label that it has been split.
    pub fn new(pairs: impl IntoIterator<Item = (String, String)>) -> Result<Self> {
        let standard = |(old, new): (String, String)| (standard_label(&old), standard_label(&new));
        let mut lines = Vec::from_iter(pairs.into_iter().map(standard));
        lines.sort_unstable();
        lines.dedup();
        if let Some((old, new)) = lines.iter().find(|it| it.0.is_empty() || it.1.is_empty()) {
            return Err(Error::bad_input(format!(
                "the label map pairs `{old}{new}` with an empty label; give each old label a new name"
            )));
        }
        let (mut pairs, mut splits) = (Vec::new(), Splits::new());
        for of_label in lines.chunk_by(|a, b| a.0 == b.0) {
            match of_label {
                [(old, new)] => pairs.push((&**old, &**new)),
                parts => {
                    splits
                        .insert(parts[0].0.clone(), parts.iter().map(|it| it.1.clone()).collect());
                }
            }
        }
        for (old, new) in &lines {
            let found = pairs.binary_search_by_key(&&**new, |it| it.0).ok();
            if let Some(next) = found.map(|it| pairs[it].1).filter(|next| next != new) {
                return Err(Error::bad_input(format!(
                    "the label map renames `{old}` to `{new}`, and `{new}` to `{next}`, so `{new}` \
                     has two meanings; map each label straight to a name that is not renamed"
                )));
            }
        }
        // The parts of a split are in use, even if an earlier map has retired their names.
        let parts = splits.values().flatten().filter(|&it| !splits.contains_key(it));
        pairs.extend(parts.map(|it| (&**it, &**it)));
        Ok(Self(Arc::new(Renames { splits: splits.clone(), ..Renames::of(pairs) })))
    }

    /// The map that renames as the `earlier` one does, and then as this one does. A label that this one
    /// names in any way is in use again, so its earlier pair is dropped.
    #[must_use]
    pub fn after(&self, earlier: &Self) -> Self {
        let kept = earlier.pairs().filter(|(old, _)| !self.mentions(old) && !self.keeps(old));
        let pairs = kept.map(|(old, new)| (old, self.apply(new))).chain(self.pairs());
        let owned = |(old, new): (&str, &str)| (old.to_owned(), new.to_owned());
        let is_reused = |&(old, new): &_| self.0.pairs.has_new_name(old) && self.apply(new) != old;
        let mut reused = earlier.0.reused.clone();
        reused.extend(earlier.pairs().filter(is_reused).map(owned));
        reused.retain(|label, _| !self.0.staying.contains(label));
        let mut splits = self.0.splits.clone();
        for (whole, parts) in &earlier.0.splits {
            let further = parts.iter().filter_map(|it| self.0.splits.get(it)).flatten();
            let parts = parts.iter().chain(further).map(|it| self.apply(it).to_owned());
            splits.entry(self.apply(whole).to_owned()).or_default().extend(parts);
        }
        Self(Arc::new(Renames { reused, splits, ..Renames::of(pairs.collect()) }))
    }

    /// Marks it as made of the maps of a store of models. Each of those was checked when it was recorded, and holds
    /// even once no model has its labels any more.
    #[must_use]
    pub fn checked(mut self) -> Self {
        Arc::make_mut(&mut self.0).is_checked = true;
        self
    }

    /// Whether it is [`Self::checked`].
    pub fn is_checked(&self) -> bool {
        self.0.is_checked
    }

    /// Keeps of each split only the parts that `keep` chooses. It is given the whole and a part.
    #[must_use]
    pub fn with_parts(mut self, keep: impl Fn(&str, &str) -> bool) -> Self {
        for (whole, parts) in &mut Arc::make_mut(&mut self.0).splits {
            parts.retain(|part| keep(whole, part));
        }
        self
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
        self.renames().chain(self.0.staying.iter().map(|label| (&**label, &**label)))
    }

    /// The pairs that give a label another name, which are all that is stored of a map.
    pub fn renames(&self) -> impl ExactSizeIterator<Item = (&str, &str)> {
        self.0.pairs.iter()
    }

    /// Those whose old labels start with this text.
    pub fn renames_starting(&self, start: &str) -> impl Iterator<Item = (&str, &str)> {
        self.0.pairs.from(start).take_while(move |(old, _)| old.starts_with(start))
    }

    /// The memory that a map takes which has been read from its stored form.
    pub fn memory_bytes(&self) -> usize {
        self.0.pairs.names.memory_bytes() + size_of_val(&self.0.pairs.by_new_name[..])
    }

    /// Whether it renames nothing.
    pub fn is_empty(&self) -> bool {
        self.0.pairs.names.is_empty()
    }

    /// The new name of a label, if it has one.
    #[inline]
    pub fn new_name(&self, label: &str) -> Option<&str> {
        self.0.pairs.from(label).next().filter(|it| it.0 == label).map(|it| it.1)
    }

    /// The name that a label has now, which may be its own.
    pub fn apply<'a>(&'a self, label: &'a str) -> &'a str {
        self.new_name(label).unwrap_or(label)
    }

    /// Whether the label is an old name or a new one.
    pub fn mentions(&self, label: &str) -> bool {
        self.new_name(label).is_some() || self.0.pairs.has_new_name(label)
    }

    /// Whether the label was paired with itself, which undoes an earlier rename.
    pub fn keeps(&self, label: &str) -> bool {
        self.0.staying.contains(label)
    }

    /// Fails if the map cannot have been meant for a model or for data with these labels.
    fn check_matches<'a>(&self, labels: impl IntoIterator<Item = &'a str>) -> Result<()> {
        let mut labels = labels.into_iter().peekable();
        match (self.renames().next(), labels.peek().copied()) {
            (Some((old, _)), Some(label)) if !labels.any(|it| self.mentions(it)) => {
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
        let old_names = BTreeMap::from_iter(self.renames().map(|(old, _)| (folded(old), old)));
        let mut others = labels.clone().filter(|it| !self.mentions(it));
        match others.find_map(|label| Some((label, old_names.get(&folded(label))?))) {
            Some((label, old)) => Err(Error::bad_input(format!(
                "the label map renames no class: it has `{old}` where the label is `{label}`; \
                 correct the map"
            ))),
            None => self.check_matches(labels),
        }
    }

    /// Like [`Self::check_renames`], for a map that may only split labels.
    pub fn check_suits<'a>(&self, labels: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
        let Some(whole) = self.splits().keys().next().filter(|_| self.is_empty()) else {
            return if self.is_empty() { Ok(()) } else { self.check_renames(labels) };
        };
        match { labels }.any(|it| self.splits().contains_key(it) || self.keeps(it)) {
            true => Ok(()),
            false => Err(Error::bad_input(format!(
                "the label map matches no label: it gives `{whole}` two new names or more, but no class has \
                 any of those names; correct the map, or leave it out"
            ))),
        }
    }

    /// Gives the weights of labels to their new names. It fails if one class would get two.
    pub fn rename_weights(&self, weights: &mut BTreeMap<String, f64>) -> Result<()> {
        for (label, weight) in std::mem::take(weights) {
            let name = self.apply(&label);
            if let Some(other) = weights.insert(name.to_owned(), weight).filter(|&it| it != weight)
            {
                return Err(Error::bad_input(format!(
                    "the label map merges labels that have the weights {other} and {weight} into `{name}`; give \
                     that class one weight"
                )));
            }
        }
        Ok(())
    }

    /// Fails if it has a name that no row could have as its label.
    pub fn check_spelling(&self) -> Result<()> {
        let lines = self.lines();
        let mut names = lines.iter().flat_map(|(old, new)| [old, new]);
        names.try_for_each(|it| Cell::Text(it.as_bytes()).write_label(&mut String::new()))
    }

    /// A hash of the pairs, if there are any.
    pub fn digest(&self) -> Option<Digest> {
        let json = || serde_json::to_vec(self).expect("labels are plain data");
        (!self.is_empty()).then(|| Digest::of(&json()))
    }
}

impl Renames {
    /// No label may have two names among these `pairs`.
    fn of(mut pairs: Vec<(&str, &str)>) -> Self {
        pairs.sort_unstable();
        let staying = pairs.extract_if(.., |(old, new)| old == new).map(|it| it.0.into()).collect();
        Self { pairs: SortedPairs::new(&pairs), staying, ..Self::default() }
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
        to.collect_map(self.renames())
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
    fn a_stored_map_takes_its_text_and_three_numbers_for_each_pair() {
        let pairs = (0..1000).map(|it| (format!("a{it:03}"), format!("b{:03}", 999 - it)));
        let map = LabelMap::new(pairs.clone()).unwrap();
        let json = serde_json::to_string(&map).unwrap();
        assert_eq!(json, serde_json::to_string(&BTreeMap::from_iter(pairs.clone())).unwrap());
        let map: LabelMap = serde_json::from_str(&json).unwrap();
        assert_eq!(map.memory_bytes(), 1000 * (8 + 3 * size_of::<usize>()));
        assert!(pairs.into_iter().all(|(old, new)| map.apply(&old) == new && map.mentions(&new)));
        assert!(["", "a", "a0005", "c"].iter().all(|it| !map.mentions(it)));
        assert_eq!(map.renames_starting("a01").count(), 10);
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
