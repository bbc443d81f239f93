//! Which features of one model are which features of another.
//!
//! Features that were made from text or a table are matched by column and term. Numbered features
//! are matched by name if both models have names, and otherwise by index. A vectoriser that is
//! fitted again gives the same indices new meanings, so indices are checked before they are trusted.

use foldhash::HashMap;
use rotamax_base::{Error, Result};

use super::Catalogue;
use crate::features::FeatureGroups;

/// A feature is evidence only if the other data set should have it in at least this many rows.
const LEAST_EXPECTED_ROWS: f64 = 8.0;
/// It has moved if it is this many times rarer there than expected.
const MOVED_RATIO: f64 = 4.0;
const FEWEST_WITNESSES: usize = 10;
/// The indices differ in meaning if the features that moved hold this share of the evidence.
const MOVED_SHARE: f64 = 1.0 / 3.0;

/// Turns the indices of rows that were made for one model into those of another.
#[derive(Clone, Debug)]
pub struct Renumbering(HashMap<u64, u64>);

impl Renumbering {
    /// An index that the other model lacks becomes one that no named model can have.
    pub(crate) fn apply(&self, keys: &mut [u64]) {
        keys.iter_mut().for_each(|key| *key = self.0.get(key).copied().unwrap_or(u64::MAX));
    }
}

impl Catalogue {
    /// The features that a warm start takes from `parent`, as pairs of the parent's feature number
    /// and this catalogue's. They ascend by the first, and no feature is in two pairs.
    ///
    /// It fails if there are none, or if the two evidently number their features differently.
    pub fn shared_features(&self, parent: &Self) -> Result<Vec<(u32, u32)>> {
        let pairs = match (self.groups(), parent.groups()) {
            (Some(new), Some(old)) => self.shared_terms(new, (parent, old)),
            (None, None) => {
                let mut keys = parent.feature_keys().to_vec();
                let renumbering = match self.options().same_indices {
                    true => None,
                    false => self.renumbering_from(parent).map_err(|error| {
                        Error::bad_input(format!(
                            "{error}. If the indices do mean the same, pass --same-indices"
                        ))
                    })?,
                };
                renumbering.inspect(|renumbering| renumbering.apply(&mut keys));
                (0..)
                    .zip(keys)
                    .filter_map(|(old, key)| Some((old, self.feature_of(key)?)))
                    .collect()
            }
            _ => Vec::new(),
        };
        if pairs.is_empty() {
            return Err(Error::bad_input("the parent model has none of the data's features"));
        }
        Ok(pairs)
    }

    /// [`Self::shared_features`] for two models of text or tables, which have these groups.
    fn shared_terms(
        &self,
        new: &FeatureGroups,
        parent: (&Self, &FeatureGroups),
    ) -> Vec<(u32, u32)> {
        let (parent, old) = parent;
        let groups_here = new.matches_for(self.options(), (old, parent.options()));
        let counterpart = |feature: u32| {
            let old_group = parent.run(feature).group;
            let group = groups_here[usize::from(old_group)]?;
            let Some(old_bin) = parent.bin_of(feature) else {
                return self.feature_of(new.term_key(group, parent.term(feature)));
            };
            let bin = new.matching_bin(group, old, (old_group, old_bin))?;
            Some(self.feature_of(new.bin_key(group, 0))? + bin)
        };
        (0..parent.shape().features).filter_map(|old| Some((old, counterpart(old)?))).collect()
    }

    /// What must be done to rows that are numbered for `other` before this model can score them.
    /// It is `None` if they can be scored as they are.
    ///
    /// It fails if the numbering evidently differs and there are no names to match features by.
    pub fn renumbering_from(&self, other: &Self) -> Result<Option<Renumbering>> {
        if self.is_text() || other.is_text() {
            return Ok(None);
        }
        if self.has_index_names() && other.has_index_names() {
            let names = (0..).zip(other.index_names());
            let pairs = names.filter_map(|(index, name)| Some((index, self.index_named(name)?)));
            return Ok(Some(Renumbering(pairs.collect())));
        }
        // New classes bring new features, which moves features one way only.
        let moved = self.moved_share(other).min(other.moved_share(self));
        if moved > MOVED_SHARE {
            return Err(Error::bad_input(format!(
                "the two models number their features differently: {:.0}% of what is common in \
                 one's training data is rare in the other's. This happens when a vectoriser is \
                 fitted again. Keep one fitted vectoriser, give both models `feature_names` in \
                 Python, or train on the raw text",
                100.0 * moved
            )));
        }
        Ok(None)
    }

    /// Of the non-zeros of this data set's common features, the share whose index is rare in `other`.
    fn moved_share(&self, other: &Self) -> f64 {
        let rows_here = self.shape().rows as f64;
        // A catalogue of version 1 has its features in order of frequency, but no counts. It is
        // taken to have the other's frequencies, rank for rank.
        let share = |of: &Self, or_else: &Self, feature: usize| {
            let counted = |it: &Self| {
                let feature = Some(feature as u32).filter(|&feature| feature < it.shape().features);
                Some(it.rows_with(feature?)? as f64 / it.shape().rows as f64)
            };
            counted(of).or_else(|| counted(or_else)).unwrap_or(0.0)
        };
        let rows_there = other.shape().rows as f64;
        let most_rows_if_dropped = other.options().min_count.unwrap_or(1).saturating_sub(1) as f64;
        let (mut witnesses, mut all, mut moved) = (0, 0.0, 0.0);
        for (feature, &key) in self.feature_keys().iter().enumerate() {
            let [rows, expected] = [rows_here, rows_there].map(|n| n * share(self, other, feature));
            if rows.min(expected) >= LEAST_EXPECTED_ROWS {
                let there =
                    other.feature_of(key).map(|it| rows_there * share(other, self, it as usize));
                witnesses += 1;
                all += rows;
                if there.unwrap_or(most_rows_if_dropped) * MOVED_RATIO < expected {
                    moved += rows;
                }
            }
        }
        if witnesses < FEWEST_WITNESSES { 0.0 } else { moved / all }
    }
}
