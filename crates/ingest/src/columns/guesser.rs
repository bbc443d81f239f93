//! Guesses which of the columns that the sample missed are out of scale.

use std::ops::Range;

use rotamax_algorithm::Column;

use super::profile::{FREQUENT_SHARE, KeptIndex};

/// At most this many columns that the sample missed are rescaled. Each rescaled column costs every
/// tile about as much as a few non-zeros do.
const MOST_GUESSES: usize = 1 << 15;

/// Columns of one kind usually have neighbouring indices, so a rare column is taken to be large if it
/// lies between two sparse ones that are.
pub(crate) struct Guesser {
    /// The ranges of indices that lie between two such columns, in order, each with its factor.
    gaps: Vec<(Range<u64>, f32)>,
    /// A feature in fewer rows than this is rare.
    frequent_rows: f64,
    guesses: Vec<Column>,
}

impl Guesser {
    pub fn new(columns: &[Column], sampled: &[KeptIndex], rows: u64) -> Self {
        let factor_of = |feature: u32| {
            let place = columns.binary_search_by_key(&feature, |column| column.feature).ok();
            place.map(|i| columns[i]).filter(|it| it.centre == 0.0).map_or(1.0, |it| it.factor)
        };
        let mut sampled =
            Vec::from_iter(sampled.iter().map(|it| (it.index, factor_of(it.feature))));
        sampled.sort_unstable_by_key(|&(index, _)| index);
        let gap_before = |next: usize| {
            let start = next.checked_sub(1).map_or(0, |before| sampled[before].0.saturating_add(1));
            let end = sampled.get(next).map_or(u64::MAX, |&(index, _)| index);
            let neighbours = sampled[next.saturating_sub(1)..].iter().take(2);
            let factor = neighbours.map(|&(_, factor)| factor).reduce(f32::max)?;
            (start < end && factor < 1.0).then_some((start..end, factor))
        };
        let gaps = (0..=sampled.len()).filter_map(gap_before).collect();
        Self { gaps, frequent_rows: FREQUENT_SHARE * rows as f64, guesses: Vec::new() }
    }

    pub fn add(&mut self, KeptIndex { index, feature, rows, .. }: KeptIndex) {
        let gap = self.gaps.get(self.gaps.partition_point(|(gap, _)| gap.end <= index));
        let Some(&(_, factor)) = gap.filter(|(gap, _)| gap.contains(&index)) else { return };
        if (rows as f64) < self.frequent_rows {
            self.guesses.push(Column { feature, centre: 0.0, factor });
        }
        if self.guesses.len() == 2 * MOST_GUESSES {
            self.keep_commonest();
        }
    }

    /// Whether any column could be guessed to be large.
    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// The columns that are probably large, once every feature has been added.
    pub fn finish(mut self) -> Vec<Column> {
        self.keep_commonest();
        self.guesses
    }

    fn keep_commonest(&mut self) {
        self.guesses.sort_unstable_by_key(|column| column.feature);
        self.guesses.truncate(MOST_GUESSES);
    }
}
