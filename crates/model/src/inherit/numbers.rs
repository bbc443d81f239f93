//! Converts a parent's weights for number columns to the child's features.
//!
//! A class's score is a curve over each column. Every data set has its own bins, trends and scales, so it is
//! the curve that is inherited, and not the weights.

use std::ops::Range;

use rotamax_algorithm::LANES;
use rotamax_features::{CatalogueHeader, FeatureGroups};

/// A column's values shrink as it says less. Beyond this factor its curve shrinks with them, since its
/// steps would be too small to undo the curve.
const MOST_SHRINKAGE: f32 = 2.0;

/// A feature and its weights.
type Row = (u32, [f32; LANES]);

/// The number columns that a child shares with its parent, in the order of the parent's features.
#[derive(Clone, Debug, Default)]
pub(super) struct NumberChanges(Vec<NumberChange>);

#[derive(Clone, Debug)]
struct NumberChange {
    parent_features: Range<u32>,
    parent_has_trend: bool,
    first_of_child: u32,
    centres: Vec<Centre>,
}

/// The features of the number at the centre of one of the child's bins.
#[derive(Clone, Debug)]
struct Centre {
    /// The places and values of the parent's two bins and of its trend.
    of_parent: [(u32, f32); 3],
    bin: f32,
    trend: f32,
}

impl NumberChanges {
    pub fn new(child: &CatalogueHeader, parent: &CatalogueHeader) -> Self {
        let (Some(new), Some(old)) = (&child.contents.groups, &parent.contents.groups) else {
            return Self::default();
        };
        let change = |(old_group, group): (u16, Option<u16>)| {
            let group = group.filter(|&group| old.bins(old_group) > 0 && new.bins(group) > 0)?;
            let centre = |&number: &f32| {
                let [below, above, trend] = nonzeros(new, group, number).map(|it| it.1);
                Centre { of_parent: nonzeros(old, old_group, number), bin: below + above, trend }
            };
            Some(NumberChange {
                parent_features: features_of(parent, old_group)?,
                parent_has_trend: old.has_trend(old_group),
                first_of_child: features_of(child, group)?.start,
                centres: new.centres(group).iter().map(centre).collect(),
            })
        };
        let matches = (0..).zip(new.matches_for(&child.options, (old, &parent.options)));
        let mut changes = Vec::from_iter(matches.filter_map(change));
        changes.sort_by_key(|it| it.parent_features.start);
        Self(changes)
    }

    /// Whether one of the parent's features belongs to these columns.
    pub fn has(&self, feature: u32) -> bool {
        let place = self.0.partition_point(|it| it.parent_features.end <= feature);
        self.0.get(place).is_some_and(|it| it.parent_features.contains(&feature))
    }

    /// Appends to `child` the rows that give the same scores as the `parent`'s rows of these columns, which are in order.
    pub fn convert(&self, mut parent: &[Row], child: &mut Vec<Row>) {
        for change in &self.0 {
            let own;
            (own, parent) =
                parent.split_at(parent.partition_point(|it| it.0 < change.parent_features.end));
            if !own.is_empty() {
                change.convert(own, child);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|it| size_of_val(it) + size_of_val(&*it.centres)).sum()
    }
}

impl NumberChange {
    fn convert(&self, parent: &[Row], child: &mut Vec<Row>) {
        let sum = |of: &dyn Fn(&Centre) -> f32| self.centres.iter().map(of).sum::<f32>();
        let before = sum(&|it| it.of_parent.iter().map(|(_, value)| value * value).sum());
        let now = sum(&|it| it.bin * it.bin + it.trend * it.trend);
        let kept = (MOST_SHRINKAGE * (now / before).sqrt()).min(1.0);
        let score = |nonzeros: &[(u32, f32)], lane: usize| -> f32 {
            let term = |&(place, value): &(u32, f32)| {
                let row =
                    parent.binary_search_by_key(&(self.parent_features.start + place), |it| it.0);
                row.map_or(0.0, |row| kept * value * parent[row].1[lane])
            };
            nonzeros.iter().map(term).sum()
        };
        // The trend takes what it can of the parent's trend, or else of its whole curve.
        let followed = if self.parent_has_trend { 2 } else { 0 };
        let squares = sum(&|it| it.trend * it.trend);
        let mut slopes = [0.0; LANES];
        if squares > 0.0 {
            slopes = std::array::from_fn(|lane| {
                sum(&|it| it.trend * score(&it.of_parent[followed..], lane)) / squares
            });
            child.push((self.first_of_child + self.centres.len() as u32, slopes));
        }
        for (feature, centre) in
            (self.first_of_child..).zip(&self.centres).filter(|it| it.1.bin > 0.0)
        {
            let rest = |lane: usize| score(&centre.of_parent, lane) - slopes[lane] * centre.trend;
            child.push((feature, std::array::from_fn(|lane| rest(lane) / centre.bin)));
        }
    }
}

/// A number's two bins and its trend. Those that its column lacks have a value of zero.
fn nonzeros(groups: &FeatureGroups, group: u16, number: f32) -> [(u32, f32); 3] {
    let mut nonzeros = groups.nonzeros_of_number(group, number);
    std::array::from_fn(|_| nonzeros.next().unwrap_or_default())
}

/// The features of a number column, which are one run.
fn features_of(header: &CatalogueHeader, group: u16) -> Option<Range<u32>> {
    let mut end = 0;
    header.contents.runs.iter().find_map(|run| {
        end += run.features;
        (run.group == group).then_some(end - run.features..end)
    })
}
