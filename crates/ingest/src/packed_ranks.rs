//! The stored form of a numbering's [`KeptRanks`].
//!
//! A thousand shards have over a million of those, and every node must get them before it can scatter.
//! In the order of the features, each mostly follows from those before it, and then takes three bytes.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::kept_ranks::{Feature, KeptRanks};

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

pub(crate) fn serialize<S: Serializer>(
    shards: &[Vec<KeptRanks>],
    to: S,
) -> Result<S::Ok, S::Error> {
    let entries =
        shards.iter().enumerate().flat_map(|(shard, kept)| kept.iter().map(move |it| (shard, *it)));
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable_by_key(|(_, ranks)| ranks.first.number);
    let bits = |(rank, it): (u32, Feature)| (rank, it.number, it.group, it.factor.to_bits());
    let mut expected = Expected::new(shards.len());
    let pack = |(shard, ranks): (usize, KeptRanks)| {
        let shard_step = (shard + shards.len() - expected.last_shard) % shards.len();
        let start = (ranks.first_rank, ranks.first);
        let is_expected = expected.start(shard).map(bits) == Some(bits(start));
        expected.note(shard, ranks);
        Packed { shard_step, count: ranks.count, start: (!is_expected).then(|| Box::new(start)) }
    };
    (shards.len() as u16, Vec::from_iter(entries.into_iter().map(pack))).serialize(to)
}

pub(crate) fn deserialize<'a, D: Deserializer<'a>>(
    from: D,
) -> Result<Vec<Vec<KeptRanks>>, D::Error> {
    let (count, entries) = <(u16, Vec<Packed>)>::deserialize(from)?;
    let (mut shards, mut expected) = (vec![Vec::new(); count.into()], Expected::new(count.into()));
    let damaged = || D::Error::custom("an entry has no shard or no start");
    for Packed { shard_step, count, start } in entries {
        let shard = expected
            .last_shard
            .wrapping_add(shard_step)
            .checked_rem(shards.len())
            .ok_or_else(damaged)?;
        let (first_rank, first) =
            start.map(|it| *it).or(expected.start(shard)).ok_or_else(damaged)?;
        let ranks = KeptRanks { first_rank, count, first };
        expected.note(shard, ranks);
        shards[shard].push(ranks);
    }
    for kept in &mut shards {
        kept.sort_unstable_by_key(|ranks| ranks.first_rank);
        kept.shrink_to_fit();
    }
    Ok(shards)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Serialize, Deserialize)]
    struct Shards(#[serde(with = "super")] Vec<Vec<KeptRanks>>);

    #[test]
    fn an_entry_takes_about_three_bytes_and_is_read_back_whatever_its_place() {
        let entry = |shard: u32, run: u32| KeptRanks {
            first_rank: 2 * run,
            count: 2,
            first: Feature { number: 2 * (100 * run + shard), group: 1, factor: run as f32 },
        };
        let mut shards =
            Shards((0..100).map(|shard| (0..50).map(|run| entry(shard, run)).collect()).collect());
        (shards.0[7][3].first_rank, shards.0[7][9].first_rank) = (18, 6);
        shards.0[7].swap(3, 9);
        let bytes = postcard::to_stdvec(&shards).unwrap();
        assert!(bytes.len() < 5000 * 32 / 10, "{}", bytes.len());
        assert_eq!(
            format!("{:?}", postcard::from_bytes::<Shards>(&bytes).unwrap()),
            format!("{shards:?}")
        );
    }
}
