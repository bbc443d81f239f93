//! The stored form of a numbering's [`AllKeptRanks`].
//!
//! A thousand shards have over a million of those, and every node must get them before it can scatter.
//! In the order of the features, each mostly follows from those before it, and then takes three bytes.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::kept_ranks::{AllKeptRanks, Feature, KeptRanks};

/// About how many bytes this form saves on each entry.
pub(crate) const SAVED_BYTES: u64 = 9;

#[derive(Serialize, Deserialize)]
struct Packed {
    /// How many shards after the last entry's this one's is, counting round.
    shard_step: usize,
    count: u32,
    /// Its first rank and feature, unless they are the [`Expected`] ones.
    start: Option<Box<(u32, Feature)>>,
}

/// What the entries so far lead one to expect of the next.
struct Expected {
    /// For each shard, the rank after its last entry's.
    ranks: Vec<u32>,
    last_shard: usize,
    feature: Option<Feature>,
}

impl Expected {
    fn new(shards: usize) -> Self {
        Self { ranks: vec![0; shards], last_shard: 0, feature: None }
    }

    fn start(&self, shard: usize) -> Option<(u32, Feature)> {
        Some((self.ranks[shard], self.feature?))
    }

    fn note(&mut self, shard: usize, KeptRanks { first_rank, count, first }: KeptRanks) {
        (self.ranks[shard], self.last_shard) = (first_rank.wrapping_add(count), shard);
        self.feature = Some(Feature { number: first.number.wrapping_add(count), ..first });
    }
}

pub(crate) fn serialize<S: Serializer>(all: &AllKeptRanks, to: S) -> Result<S::Ok, S::Error> {
    let bits = |(rank, it): (u32, Feature)| (rank, it.number, it.group, it.factor.to_bits());
    let mut expected = Expected::new(all.shards);
    let pack = |&(shard, ranks): &(u32, KeptRanks)| {
        let shard = shard as usize;
        let shard_step = (shard + all.shards - expected.last_shard) % all.shards;
        let start = (ranks.first_rank, ranks.first);
        let is_expected = expected.start(shard).map(bits) == Some(bits(start));
        expected.note(shard, ranks);
        Packed { shard_step, count: ranks.count, start: (!is_expected).then(|| Box::new(start)) }
    };
    (all.shards as u16, Vec::from_iter(all.runs.iter().map(pack))).serialize(to)
}

pub(crate) fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<AllKeptRanks, D::Error> {
    let (shards, entries) = <(u16, Vec<Packed>)>::deserialize(from)?;
    let (shards, mut runs) = (usize::from(shards), Vec::with_capacity(entries.len()));
    let mut expected = Expected::new(shards);
    let damaged = || D::Error::custom("an entry has no shard or no start");
    for Packed { shard_step, count, start } in entries {
        let shard =
            expected.last_shard.wrapping_add(shard_step).checked_rem(shards).ok_or_else(damaged)?;
        let (first_rank, first) =
            start.map(|it| *it).or(expected.start(shard)).ok_or_else(damaged)?;
        let ranks = KeptRanks { first_rank, count, first };
        expected.note(shard, ranks);
        runs.push((shard as u32, ranks));
    }
    Ok(AllKeptRanks { shards, runs })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Serialize, Deserialize)]
    struct Shards(#[serde(with = "super")] AllKeptRanks);

    #[test]
    fn an_entry_takes_about_three_bytes_and_is_read_back_whatever_its_place() {
        let entry = |shard: u32, run: u32| KeptRanks {
            first_rank: 2 * run,
            count: 2,
            first: Feature { number: 2 * (100 * run + shard), group: 1, factor: run as f32 },
        };
        let runs = (0..50).flat_map(|run| (0..100).map(move |shard| (shard, entry(shard, run))));
        let mut shards = Shards(AllKeptRanks { shards: 100, runs: runs.collect() });
        (shards.0.runs[307].1.first_rank, shards.0.runs[907].1.first_rank) = (18, 6);
        let bytes = postcard::to_stdvec(&shards).unwrap();
        assert!(bytes.len() < 5000 * 32 / 10, "{}", bytes.len());
        assert_eq!(
            format!("{:?}", postcard::from_bytes::<Shards>(&bytes).unwrap()),
            format!("{shards:?}")
        );
    }
}
