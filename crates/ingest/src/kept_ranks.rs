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

/// The ranks of all the shards that are kept.
#[derive(Clone, Debug, Default)]
pub(crate) struct AllKeptRanks {
    pub shards: usize,
    /// They are in the order of their features, and each has the number of its shard.
    pub runs: Vec<(u32, KeptRanks)>,
}

impl AllKeptRanks {
    /// Each shard's, in the order of their ranks.
    pub fn by_shard(&self) -> Vec<Vec<KeptRanks>> {
        let mut counts = vec![0; self.shards];
        self.runs.iter().for_each(|&(shard, _)| counts[shard as usize] += 1);
        let mut shards = Vec::from_iter(counts.into_iter().map(Vec::with_capacity));
        self.runs.iter().for_each(|&(shard, ranks)| shards[shard as usize].push(ranks));
        // A number column's place among the features is not its place among the ranks.
        shards.iter_mut().for_each(|kept| kept.sort_by_key(|ranks| ranks.first_rank));
        shards
    }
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

    /// Calls `visit` with the place and the feature of each of these ranks. A thousand shards' tables do not fit in
    /// the cache, so each is prefetched for several ranks at once.
    #[inline(always)]
    pub fn try_for_each<E>(
        &self,
        ranks: &[u32],
        mut visit: impl FnMut(usize, Feature) -> Result<(), E>,
    ) -> Result<(), E> {
        const AT_ONCE: usize = 64;
        for (first, ranks) in (0..).step_by(AT_ONCE).zip(ranks.chunks(AT_ONCE)) {
            let mut places = [0; AT_ONCE];
            for (place, &rank) in places.iter_mut().zip(ranks) {
                *place = self.first_place(rank);
                prefetch(self.kept.as_ptr().wrapping_add(*place), 1);
                prefetch(self.kept.as_ptr().wrapping_add(*place + 2), 1);
            }
            for (number, (place, &rank)) in (first..).zip(places.into_iter().zip(ranks)) {
                visit(number, self.feature_from(place, rank))?;
            }
        }
        Ok(())
    }

    /// The feature of the term that has this rank. Its factor is zero if the term was dropped.
    #[inline(always)]
    pub fn feature(&self, rank: u32) -> Feature {
        self.feature_from(self.first_place(rank), rank)
    }

    /// The first of `kept` that may have this rank.
    #[inline(always)]
    fn first_place(&self, rank: u32) -> usize {
        self.directory[step_of(rank, self.precision).min(self.directory.len() - 1)] as usize
    }

    #[inline(always)]
    fn feature_from(&self, mut place: usize, rank: u32) -> Feature {
        // The first step is the least predictable, so it takes no branch.
        place += usize::from(self.kept[place + 1].first_rank <= rank);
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
