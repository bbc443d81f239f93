//! Decides whether the classes are ordered by one of their vector columns or by their other columns.
//!
//! One order must serve both, and each gains about a point of top-1 from an order of its own. A mixed
//! order was worse for whichever of the two says more. So that one decides alone. A few sampled rows,
//! the *probes*, are left out of their classes' profiles and means, and are then classified by them.

use super::{
    sample::{Profiles, unpack},
    vectors::ClassMeans,
};
use crate::DataStats;

/// Each probe chooses among its own class and those of the next probes, this many in all.
const CANDIDATES: usize = 128;

/// Sparse tiles are slower in an order that does not suit them, and those of vectors hardly are. So
/// the vectors decide only if their odds of finding a probe's class are this many times as high.
const ODDS_RATIO: f64 = 2.0;

/// The vector column that says most, if that is much more than the other columns say.
pub(super) fn best_column(
    stats: &DataStats,
    all: &Profiles,
    columns: &[ClassMeans],
) -> Option<usize> {
    let has_sparse_part = stats.shape.nonzeros > 0 && !stats.vectors.is_empty();
    if columns.len() + usize::from(has_sparse_part) < 2 {
        return columns.first().map(|_| 0);
    }
    let Profiles { sparse_probes, vector_probes, entries: profiles, .. } = all;
    let sparse_probes = Vec::from_iter(sparse_probes.iter().map(|&(class, entries)| {
        (class, foldhash::HashMap::from_iter(entries.iter().map(unpack)))
    }));
    let sparse = count_right(&sparse_probes, |probe, class| {
        let profile = profiles[class].iter().map(unpack);
        profile.filter_map(|(feature, value)| Some(probe.get(&feature)? * value)).sum()
    });
    let right = columns.iter().map(|means| {
        count_right(&means.whiten(vector_probes), |probe, class| {
            means.direction(class).zip(probe).map(|(a, b)| a * b).sum()
        })
    });
    let (best, vectors) = right.enumerate().max_by_key(|&(_, right)| right)?;
    let probes = sparse_probes.len().max(vector_probes.len());
    // The added counts keep a few lucky probes from deciding.
    let odds = |right: usize| (right + 8) as f64 / (probes - right + 8) as f64;
    (!has_sparse_part || odds(vectors) > ODDS_RATIO * odds(sparse)).then_some(best)
}

/// How many probes have a higher `score` for their own class than for any other candidate.
fn count_right<P>(probes: &[(u32, P)], score: impl Fn(&P, usize) -> f32) -> usize {
    let is_right = |&(number, (class, probe)): &(usize, &(u32, P))| {
        let own = score(probe, *class as usize);
        let others = probes[number + 1..].iter().chain(&probes[..number]);
        others.take(CANDIDATES - 1).all(|&(other, _)| score(probe, other as usize) < own)
    };
    probes.iter().enumerate().filter(is_right).count()
}
