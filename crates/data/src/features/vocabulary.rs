//! The features of a model that reads text or tables: their names, and how they get their values.

use std::cmp::Reverse;

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Featuriser, Group, Kind, bins, scaling::Scaling, split_name};
use crate::{ReadOptions, Summary, names::Names};

/// What a catalogue knows about features that it made itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Vocabulary {
    groups: Vec<Group>,
    /// By group: the centres of a number column's bins. The bins have consecutive feature numbers,
    /// and a row's key for the column is that of the first bin.
    centres: Vec<Vec<f32>>,
    /// By feature, as are the next two.
    group_of: Vec<u16>,
    terms: Names,
    /// For a category or a bin, this holds [`Scaling::damping`] instead.
    idf: Vec<f32>,
    /// By group: [`Scaling::scales`]. It is empty if there is only one group, and in models from
    /// before groups had scales. The catalogue stores it apart, so that those models can be read.
    #[serde(skip)]
    pub scales: Vec<f32>,
}

/// A vocabulary, with what the rest of the catalogue needs to know about its features.
pub(crate) struct Chosen {
    pub vocabulary: Vocabulary,
    /// By feature, its key and about how many rows have it.
    pub features: Vec<(u64, u64)>,
    pub nonzeros: u64,
    /// The squared length of a typical row.
    pub typical_norm: f32,
}

/// A feature that has no number yet.
struct Candidate {
    /// Its place in the summary, which all bins of a column share.
    seen: u32,
    bin: u8,
    rows: u64,
}

impl Vocabulary {
    /// Keeps every number column, and the other features that at least `min_count` rows have.
    /// Frequent features get the lowest numbers.
    pub fn choose(summary: &Summary, options: &ReadOptions, min_count: u64) -> Result<Chosen> {
        let Featuriser { groups, inputs, .. } = Featuriser::new(options);
        let rows_per_class = summary.rows() / summary.labels.len() as u64;
        let centres: Vec<_> =
            (0..groups.len()).map(|group| summary.numbers.centres(group, rows_per_class)).collect();
        let name_of = |seen: u32| {
            let name = split_name(summary.names.get(seen as usize));
            name.filter(|&(group, _)| group < groups.len())
                .ok_or_else(|| Error::damaged("the rows were read with other options"))
        };

        let (mut kept, mut nonzeros) = (Vec::new(), 0_u64);
        let mut is_filled = vec![false; groups.len()];
        for (seen, &(_, rows)) in (0..).zip(&summary.features) {
            let (group, _) = name_of(seen)?;
            is_filled[group] = true;
            let bins = centres[group].len() as u64;
            if bins > 0 || rows >= min_count {
                let entries = rows.saturating_mul(bins.clamp(1, 2));
                nonzeros = nonzeros.saturating_add(entries);
                let rows = entries / bins.max(1);
                kept.extend((0..bins.max(1) as u8).map(|bin| Candidate { seen, bin, rows }));
            }
        }
        let is_empty = |input: &&super::Input| !is_filled[input.groups.clone()].contains(&true);
        if let Some(empty) = inputs.iter().find(is_empty).filter(|_| options.has_feature_columns())
        {
            return Err(Error::bad_input(format!(
                "the column `{}` is empty in every row",
                empty.name
            )));
        }
        // The sort is stable, so a column's bins stay together and in order.
        kept.sort_by_key(|candidate| Reverse(candidate.rows));

        let scaling = Scaling::new(&summary.by_class, &groups, &centres);
        let (mut group_of, mut terms, mut idf) = (Vec::new(), Names::default(), Vec::new());
        let mut features = Vec::with_capacity(kept.len());
        for Candidate { seen, bin, rows } in kept {
            let (group, term) = name_of(seen)?;
            let key = match bin {
                0 => summary.features[seen as usize].0,
                _ => groups[group].key(&bin.to_string()),
            };
            features.push((key, rows));
            group_of.push(group as u16);
            match centres[group].get(usize::from(bin)) {
                Some(centre) => terms.push(&centre.to_string()),
                None => terms.push(term),
            }
            idf.push(match groups[group].kind {
                Kind::Words(_) | Kind::Characters(_) => idf_of(summary.rows(), rows),
                Kind::Category => scaling.damping(group, key),
                Kind::Number => scaling.damping(group, bin.into()),
            });
        }
        let vocabulary = Self { groups, centres, group_of, terms, idf, scales: scaling.scales() };
        Ok(Chosen { vocabulary, features, nonzeros, typical_norm: scaling.typical_norm() })
    }

    /// The vocabulary of one text column that is cut into runs of up to `ngrams` words.
    pub fn of_words(ngrams: u32, terms: Names, idf: Vec<f32>) -> Self {
        let groups = vec![Group { column: String::new(), kind: Kind::Words(ngrams) }];
        let (centres, group_of) = (vec![Vec::new()], vec![0; idf.len()]);
        Self { groups, centres, group_of, terms, idf, scales: Vec::new() }
    }

    /// The group under which a group's squares are summed. A model without scales brings a column's
    /// characters to unit length together with its words, which are the group before.
    fn scaled_with(&self, group: usize) -> usize {
        let follows_words = || matches!(self.groups[group - 1].kind, Kind::Words(_));
        let is_characters = matches!(self.groups[group].kind, Kind::Characters(_));
        group - usize::from(self.scales.is_empty() && is_characters && group > 0 && follows_words())
    }

    /// Turns the counts and numbers of a row into feature values. A group of text becomes tf-idf at
    /// unit length, a category stays 1, and a number is shared between two bins. Then [`Scaling`]
    /// applies.
    pub fn weigh(&self, features: &mut Vec<u32>, values: &mut Vec<f32>) {
        let idf = |feature: u32| self.idf[feature as usize];
        if self.scaled_with(self.groups.len() - 1) == 0 && self.groups[0].kind.is_text() {
            values.iter_mut().zip(&*features).for_each(|(value, &feature)| *value *= idf(feature));
            let length = values.iter().map(|value| value * value).sum::<f32>().sqrt();
            return values.iter_mut().for_each(|value| *value /= length);
        }
        let group_of = |feature: u32| usize::from(self.group_of[feature as usize]);
        let mut lengths = vec![0.0_f32; self.groups.len()];
        for (value, &feature) in values.iter().zip(&*features) {
            let tf_idf = value * idf(feature);
            lengths[self.scaled_with(group_of(feature))] += tf_idf * tf_idf;
        }
        lengths.iter_mut().for_each(|squares| *squares = squares.sqrt());
        for i in 0..features.len() {
            let (feature, group) = (features[i], group_of(features[i]));
            let scale = self.scales.get(group).copied().unwrap_or(1.0);
            let value = match &self.centres[group][..] {
                [] if self.groups[group].kind.is_text() => {
                    values[i] * idf(feature) / lengths[self.scaled_with(group)]
                }
                [] | [_] => idf(feature),
                centres => {
                    let (below, share) = bins::locate(centres, values[i]);
                    let below = feature + below as u32;
                    features[i] = below;
                    features.push(below + 1);
                    values.push(scale * share * idf(below + 1));
                    (1.0 - share) * idf(below)
                }
            };
            values[i] = scale * value;
        }
    }

    /// A feature's name for people: `red cup`, `title: [ re]`, `brand = Acme` or `price near 9.5`.
    pub fn name(&self, feature: u32) -> String {
        let Group { column, kind } = &self.groups[usize::from(self.group_of[feature as usize])];
        let (term, colon) = (self.terms.get(feature as usize), ": ");
        let colon = if column.is_empty() { "" } else { colon };
        match kind {
            Kind::Words(_) => format!("{column}{colon}{term}"),
            Kind::Characters(_) => format!("{column}{colon}[{term}]"),
            Kind::Category => format!("{column} = {term}"),
            Kind::Number => format!("{column} near {term}"),
        }
    }

    /// The feature's group, if that is a category or number column.
    pub fn single_valued_group(&self, feature: u32) -> Option<usize> {
        let group = usize::from(self.group_of[feature as usize]);
        (!self.groups[group].kind.is_text()).then_some(group)
    }

    /// By feature, the inverse document frequency. For a category or a bin it is a factor of up to
    /// 1, which is lower the more rows have the feature.
    pub fn idf(&self) -> &[f32] {
        &self.idf
    }

    /// The features that `parent` shares with this vocabulary, as pairs of the parent's number and
    /// the number here. Each vocabulary comes with the options that name its columns, and
    /// `feature_of` looks a key up here.
    pub fn shared_with(
        &self,
        options: &ReadOptions,
        parent: (&Self, &ReadOptions),
        feature_of: impl Fn(u64) -> Option<u32>,
    ) -> Vec<(u32, u32)> {
        let (parent, parent_options) = parent;
        let full_name = |group: &Group, options: &ReadOptions| match &options.text_columns[..] {
            [only] if group.column.is_empty() => only.clone(),
            _ => group.column.clone(),
        };
        let matching_group = |old: &Group| {
            self.groups.iter().position(|new| {
                let is_same_column = new.column == old.column
                    || full_name(new, options) == full_name(old, parent_options);
                is_same_column && new.kind.tag() == old.kind.tag()
            })
        };
        let groups_here = Vec::from_iter(parent.groups.iter().map(matching_group));
        let mut bins_seen = vec![0; parent.groups.len()];
        let mut counterpart = |feature: usize| {
            let old = usize::from(parent.group_of[feature]);
            let new = groups_here[old]?;
            if self.groups[new].kind != Kind::Number {
                return feature_of(self.groups[new].key(parent.terms.get(feature)));
            }
            // The quantiles move from week to week, so bins match if each is the other's nearest.
            let old_bin = bins_seen[old];
            bins_seen[old] += 1;
            let (old_centres, new_centres) = (&parent.centres[old], &self.centres[new]);
            let new_bin = bins::nearest(new_centres, *old_centres.get(old_bin)?);
            let first = feature_of(self.groups[new].key(""))?;
            (bins::nearest(old_centres, *new_centres.get(new_bin)?) == old_bin)
                .then_some(first + new_bin as u32)
        };
        (0..parent.idf.len()).filter_map(|old| Some((old as u32, counterpart(old)?))).collect()
    }

    /// Whether it was read back whole, for a catalogue with these keys.
    pub fn is_sound(&self, keys: &[u64]) -> bool {
        let bins_are_there = |(group, centres): (&Group, &Vec<f32>)| {
            let first_key = group.key("");
            let first = || keys.iter().position(|&key| key == first_key);
            centres.is_empty() || first().is_some_and(|first| first + centres.len() <= keys.len())
        };
        [self.group_of.len(), self.terms.len(), self.idf.len()] == [keys.len(); 3]
            && !self.groups.is_empty()
            && self.centres.len() == self.groups.len()
            && [0, self.groups.len()].contains(&self.scales.len())
            && self.group_of.iter().all(|&group| usize::from(group) < self.groups.len())
            && self.groups.iter().zip(&self.centres).all(bins_are_there)
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.terms.memory_bytes() + 6 * self.idf.len() + 256 * self.groups.len()
    }
}

/// scikit-learn's smoothed form.
fn idf_of(rows: u64, rows_with_feature: u64) -> f32 {
    (rotamax_kernel::ln((rows as f64 + 1.0) / (rows_with_feature as f64 + 1.0)) + 1.0) as f32
}
