//! Which feature each rank of a shard's terms has become.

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

/// Finds the features of one shard's ranks. Most ranks are those of rare terms, which lie in a few long
/// [`KeptRanks`], so a directory leads straight to them.
pub(crate) struct RankFinder {
    /// It starts with an empty entry, so that every rank has one at or below it.
    kept: Vec<KeptRanks>,
    /// For each multiple of `2^shift`, the last of `kept` that starts at or below that rank.
    directory: Vec<u32>,
    shift: u32,
}

impl RankFinder {
    /// `kept` must be in the order of its ranks.
    pub fn new(mut kept: Vec<KeptRanks>) -> Self {
        kept.reserve_exact(1);
        kept.insert(0, KeptRanks::default());
        let last_start = u64::from(kept[kept.len() - 1].first_rank);
        let shift = (last_start / kept.len() as u64).max(1).ilog2();
        let mut place = 0;
        let entry = |step: u64| {
            place += kept[place + 1..]
                .iter()
                .take_while(|it| u64::from(it.first_rank) <= step << shift)
                .count();
            place as u32
        };
        let directory = (0..(last_start >> shift) + 3).map(entry).collect();
        Self { kept, directory, shift }
    }

    /// The feature of the term that has this rank. Its factor is zero if the term was dropped.
    #[inline(always)]
    pub fn feature(&self, rank: u32) -> Feature {
        let step = ((rank >> self.shift) as usize).min(self.directory.len() - 2);
        let (low, high) = (self.directory[step] as usize, self.directory[step + 1] as usize);
        let further = self.kept[low + 1..high + 1].partition_point(|it| it.first_rank <= rank);
        let KeptRanks { first_rank, count, first } = self.kept[low + further];
        let offset = rank.wrapping_sub(first_rank);
        let factor = f32::from_bits(first.factor.to_bits() * u32::from(offset < count));
        Feature { number: first.number.wrapping_add(offset), group: first.group, factor }
    }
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
