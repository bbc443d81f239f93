//! Finds the columns that are out of scale with the rest, from the summary's sample of rows and
//! from each column's largest value.
//!
//! [`scan`] gives each sampled column a [`profile`], and [`noise`] says which tiny ones matter. [`scale`]
//! chooses the size that they are brought to, and [`rescaling`] whether that is worthwhile. [`limits`]
//! and [`muting`] keep tiny columns from doing harm, and [`gaps`] missing values.
//!
//! Only exactly rounded arithmetic is used, in a fixed order. The constants are measured in
//! journal/columns.md.

mod cells;
mod gaps;
mod guesser;
mod limits;
mod muting;
mod noise;
mod profile;
mod rescaling;
mod scale;
mod scan;

use foldhash::HashSet;

pub(crate) use self::{gaps::Absence, profile::KeptIndex, rescaling::Rescaling, scan::ColumnFacts};
use self::{
    guesser::Guesser,
    profile::{Profile, SPIKE_SHARE},
    rescaling::{choose, choose_tiny},
    scan::{ColumnScan, RowKind},
};
use crate::Summary;

/// The memory for each feature that the sample has: its entry, its profile, and lists of numbers.
const SAMPLED_FEATURE_BYTES: usize = size_of::<KeptIndex>() + size_of::<Profile>() + 32;

/// Chooses the columns to rescale, in memory that does not grow with the number of features.
///
/// It makes up to two passes over all the features. While it [`is_searching`](Self::is_searching),
/// [`add`](Self::add) each feature in any order, and then call [`end_pass`](Self::end_pass).
pub(crate) enum ColumnSearch {
    /// The first pass finds the features that the samples have.
    Sampled { indices: HashSet<u64>, found: Vec<KeptIndex> },
    /// The second pass finds the features that the sample missed, and that are probably large too.
    Unsampled { rescaling: Rescaling, guesser: Guesser, facts: ColumnFacts },
    /// The search is over. See [`Self::finish`].
    Done(Option<Rescaling>, ColumnFacts),
}

impl ColumnSearch {
    /// Starts a search of the rows that `summary` covers. Text needs no pass, and nor do rows of unit
    /// length that show no sign of a tiny column.
    pub fn new(summary: &Summary) -> Self {
        let mut indices = HashSet::default();
        let all = RowKind::sampled_in(summary).flat_map(|kind| kind.indices(summary));
        all.for_each(|index| _ = indices.insert(index));
        if indices.is_empty() {
            return Self::Done(None, ColumnFacts::default());
        }
        Self::Sampled { found: Vec::with_capacity(indices.len()), indices }
    }

    /// The most memory that a search takes for the features that the sample has, if the data set has
    /// this many in all.
    pub fn memory_bytes(summary: &Summary, features: usize) -> usize {
        let nonzeros = RowKind::sampled_in(summary).flat_map(|kind| kind.indices(summary)).count();
        SAMPLED_FEATURE_BYTES * nonzeros.min(features)
    }

    /// Whether the search needs another pass.
    pub fn is_searching(&self) -> bool {
        !matches!(self, Self::Done(..))
    }

    /// Considers one feature.
    #[inline]
    pub fn add(&mut self, kept: KeptIndex) {
        match self {
            Self::Sampled { indices, found, .. } => {
                found.extend(indices.get(&kept.index).map(|_| kept))
            }
            Self::Unsampled { guesser, .. } => guesser.add(kept),
            Self::Done(..) => {}
        }
    }

    /// Ends a pass, in which every feature must have been added.
    pub fn end_pass(&mut self, summary: &Summary) {
        *self = match std::mem::replace(self, Self::Done(None, ColumnFacts::default())) {
            Self::Sampled { mut found, indices } => {
                drop(indices);
                found.sort_unstable_by_key(|kept| kept.feature);
                let scan = |kind: RowKind| {
                    RowKind::sampled_in(summary)
                        .any(|it| it == kind)
                        .then(|| ColumnScan::new(summary, kind, &found))
                };
                let has_plain_rows = summary.sample.offered >= summary.unit_sample.offered;
                let commonest = if has_plain_rows { RowKind::Plain } else { RowKind::Unit };
                let facts = scan(commonest).map(|it| it.facts()).unwrap_or_default();
                // So few plain rows may only be those that have spikes, and show no more than that.
                let are_few = (summary.sample.offered as f64) < SPIKE_SHARE * summary.rows() as f64;
                let plain = |for_small| choose(scan(RowKind::Plain)?, for_small);
                let rescaling = plain(!are_few)
                    .or_else(|| choose_tiny(scan(RowKind::Unit)?))
                    .or_else(|| are_few.then(|| plain(true))?);
                let Some(rescaling) = rescaling else {
                    *self = Self::Done(None, facts);
                    return;
                };
                // Only the plain rows show which columns are large.
                if RowKind::sampled_in(summary).count() > 1 {
                    let plain = HashSet::from_iter(RowKind::Plain.indices(summary));
                    found.retain(|kept| plain.contains(&kept.index));
                }
                let guesser = Guesser::new(&rescaling.columns, &found, summary.rows());
                match guesser.has_gaps() {
                    true => Self::Unsampled { rescaling, guesser, facts },
                    false => Self::Done(Some(rescaling), facts),
                }
            }
            Self::Unsampled { mut rescaling, guesser, facts } => {
                rescaling.columns.extend(guesser.finish());
                rescaling.columns.sort_unstable_by_key(|column| column.feature);
                Self::Done(Some(rescaling), facts)
            }
            done => done,
        };
    }

    /// What is to be rescaled, if anything, and what a warm start needs to know of the columns.
    pub fn finish(self) -> (Option<Rescaling>, ColumnFacts) {
        let Self::Done(rescaling, facts) = self else {
            panic!("the search has a pass still to make")
        };
        (rescaling, facts)
    }
}
