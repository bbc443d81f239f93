//! Which feature each rank of a shard's terms has become.

use rotamax_kernel::prefetch;
use serde::{Deserialize, Serialize};

/// Consecutive ranks of one shard that become consecutive features.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeptRanks {
    pub first_rank: u32,
    pub count: u32,
    pub first: Feature,
}

impl KeptRanks {
    pub fn features(&self) -> std::ops::Range<u32> {
        self.first.number..self.first.number + self.count
    }
}

/// The feature that a term has become.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Feature {
    /// The feature's number. For a number column, it is that of the first bin.
    pub number: u32,
    pub group: u16,
    /// The feature's [`rotamax_features::FeatureGroups::term_factor`].
    pub factor: f32,
}

/// Finds the features of one shard's ranks, mostly without a search.
///
/// The commonest terms each have their own [`KeptRanks`], and rarer ones share ever longer ones. So the
/// ranks are cut into *steps* that grow in the same way, as floats do.
pub(crate) struct RankFinder {
    /// It starts and ends with an empty entry, so that every rank lies between two entries' starts.
    kept: Vec<KeptRanks>,
    /// For each step, the last of `kept` that starts at or below the step's first rank.
    directory: Vec<u32>,
    /// Each doubling of the rank has `2^precision` steps.
    precision: u32,
}

impl RankFinder {
    /// `kept` must be in the order of its ranks.
    pub fn new(kept: Vec<KeptRanks>) -> Self {
        let end = KeptRanks { first_rank: u32::MAX, ..KeptRanks::default() };
        let (precision, mut directory) = ((kept.len() / 2).max(1).ilog2(), Vec::new());
        for (place, ranks) in (0..).zip(&kept).filter(|(_, ranks)| ranks.first_rank > 0) {
            directory.resize(step_of(ranks.first_rank - 1, precision) + 1, place);
        }
        directory.push(kept.len() as u32);
        directory.shrink_to_fit();
        Self { kept: [&[KeptRanks::default()], &kept[..], &[end]].concat(), directory, precision }
    }

    /// Prefetches the tables, if they are small beside the number of ranks that will be looked up.
    pub fn prefetch_for(&self, ranks: usize) {
        if self.kept.len() < ranks {
            prefetch(self.kept.as_ptr(), self.kept.len());
            prefetch(self.directory.as_ptr(), self.directory.len());
        }
    }

    /// The feature of the term that has this rank. Its factor is zero if the term was dropped.
    #[inline(always)]
    pub fn feature(&self, rank: u32) -> Feature {
        let step = step_of(rank, self.precision).min(self.directory.len() - 1);
        let mut place = self.directory[step] as usize;
        while self.kept[place + 1].first_rank <= rank {
            place += 1;
        }
        let KeptRanks { first_rank, count, first } = self.kept[place];
        let offset = rank.wrapping_sub(first_rank);
        let factor = f32::from_bits(first.factor.to_bits() * u32::from(offset < count));
        Feature { number: first.number.wrapping_add(offset), group: first.group, factor }
    }
}

#[inline(always)]
fn step_of(rank: u32, precision: u32) -> usize {
    let dropped_bits = (rank >> precision | 1).ilog2();
    ((dropped_bits as usize) << precision) + (rank >> dropped_bits) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kept_rank_is_found_and_no_other() {
        let ranks = |(first_rank, count)| KeptRanks {
            first_rank,
            count,
            first: Feature { number: 7 + first_rank, group: 0, factor: 1.0 },
        };
        let all = [(0, 1), (1, 1), (2, 3), (5, 40), (60, 1), (61, 900), (1000, 24)];
        for runs in [&all[..], &all[3..], &all[..1], &[]] {
            let finder = RankFinder::new(runs.iter().copied().map(ranks).collect());
            for rank in (0..1100).chain([u32::MAX / 2]) {
                let is_kept =
                    runs.iter().any(|&(first, count)| (first..first + count).contains(&rank));
                let feature = finder.feature(rank);
                assert_eq!(
                    (feature.factor == 1.0).then_some(feature.number),
                    is_kept.then_some(7 + rank)
                );
            }
        }
    }
}
