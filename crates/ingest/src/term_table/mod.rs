//! Lets a row of text travel as its words. The node that gets it finds its runs of words and its values.
//!
//! For that it needs the *term table*, which has the keys of the commonest features, and the factors of all.
//! A rarer run travels as its feature's number. So the table can have any size, and [`TableLimits`] keep it
//! to the terms that save more bytes than it takes to send them to every node. See journal/counting.md.
//!
//! A coded row has these for each group of terms, after the group's [length](rotamax_sources::Terms::lengths):
//!
//! | Group | What follows, unless the length is 0 |
//! |---|---|
//! | Text | Its [`tags`], its numbers, and with [`TermRule::Plain`] the count of its repeated terms, each with its place and its repeats |
//! | Category | 0 if it was dropped. Otherwise twice its feature, plus 1, or plus 2 if its factor follows |
//! | Number | The number |

mod expansion;
pub(crate) mod tags;

use bytemuck::cast_slice;
use rotamax_algorithm::PaddedRow;
use rotamax_base::{Error, Result};
use rotamax_features::FeatureGroups;
use rotamax_kernel::mix;
use rotamax_sources::TermRule;
use serde::{Deserialize, Serialize};

use self::expansion::Batch;
use crate::{
    kept_ranks::{AllKeptRanks, KeptRanks, RankFinder},
    radix,
    table::Table,
};

/// Which terms a [`TermTable`] may have. The default allows none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLimits {
    /// A term must be in this many rows.
    pub least_rows: u64,
    /// The most terms.
    pub most_terms: u32,
}

impl TableLimits {
    /// The limits for a table that this many `nodes` will fetch, and that may take about `memory_bytes` on each.
    pub fn new(nodes: u32, memory_bytes: u64) -> Self {
        // A term costs each node 8 bytes, and saves nearly 3 for each of two copies of each row that has it.
        let least_rows = 2 * u64::from(nodes);
        Self { least_rows, most_terms: (memory_bytes / 48).min((1 << 22) - 1) as u32 }
    }
}

/// How the terms of one group become values.
#[derive(Clone, Copy)]
pub(crate) enum Weighing {
    /// They are brought to unit length. A term has up to this many words.
    Text {
        longest_run: usize,
    },
    Category,
    Number,
}

impl Weighing {
    /// The weighing and the scale of each group that has terms.
    pub fn of_all(groups: &FeatureGroups) -> Vec<(Self, f32)> {
        let weighing = |group| match groups.bins(group) {
            0 if groups.is_text(group) => {
                Self::Text { longest_run: groups.longest_run(group) as usize }
            }
            0 => Self::Category,
            _ => Self::Number,
        };
        let with_terms = (0..groups.len() as u16).filter(|&group| !groups.is_vector(group));
        with_terms.map(|group| (weighing(group), groups.scale(group))).collect()
    }
}

/// How many terms of each kind a text has. They are in this order: its words, its runs of two words, those
/// of three and so on, and the terms of its start and its end.
#[derive(Clone, Copy)]
pub(crate) struct TextShape {
    /// Its words, or runs of characters.
    pub words: usize,
    /// The most words in one of its terms.
    pub longest_run: usize,
    pub terms: usize,
}

impl TextShape {
    #[inline(always)]
    pub fn new(words: usize, longest_run: usize, rule: TermRule) -> Self {
        let ends = 2 * usize::from(rule.is_fine() && longest_run > 1);
        let longest_run = longest_run.min(words);
        let terms = longest_run * (2 * words + 1 - longest_run) / 2 + ends;
        Self { words, longest_run, terms }
    }
}

/// All of a stored table but its keys, which follow it.
#[derive(Serialize, Deserialize)]
pub(crate) struct TableHead {
    pub groups: FeatureGroups,
    pub rule: TermRule,
    pub features: u32,
    /// The features that terms have become, in order. Their ranks are their numbers.
    pub runs: Vec<KeptRanks>,
}

/// Returns the [`TableHead::runs`], and the keys of as many of the first features as the table can have. `first_keys`
/// gives the keys of a shard's first ranks.
pub(crate) fn runs_and_keys<'a>(
    kept: &AllKeptRanks,
    first_keys: impl Fn(usize) -> &'a [[u8; 8]],
) -> (Vec<KeptRanks>, Vec<u64>) {
    let (mut runs, mut keys, mut is_cut) = (Vec::<KeptRanks>::new(), Vec::new(), false);
    for &(shard, ranks) in &kept.runs {
        let KeptRanks { first_rank, count, first } = ranks;
        match runs.last_mut() {
            Some(last)
                if (last.features().end, last.first.group, last.first.factor)
                    == (first.number, first.group, first.factor) =>
            {
                last.count += count
            }
            _ => runs.push(KeptRanks { first_rank: first.number, count, first }),
        }
        if !is_cut {
            // The further bins of a number column are no terms, and any key will do for them.
            keys.extend((keys.len() as u64..first.number.into()).map(mix));
            let known =
                first_keys(shard as usize).iter().skip(first_rank as usize).take(count as usize);
            keys.extend(known.map(|&key| u64::from_le_bytes(key)));
            is_cut = keys.len() < ranks.features().end as usize;
        }
    }
    // The table has no checks, so it must end before a term that only its check tells from an earlier one.
    let mut sorted = keys.clone();
    radix::sort(&mut sorted, |key| (key >> 40) as u32);
    for &[key, _] in sorted.array_windows().filter(|[a, b]| a == b) {
        let second = keys.iter().enumerate().filter(|it| *it.1 == key).nth(1);
        keys.truncate(second.map_or(keys.len(), |it| it.0));
    }
    (runs, keys)
}

/// A run of words that the table has.
#[derive(Clone, Copy, Default, PartialEq)]
struct Run {
    feature: u32,
    /// The bits of its factor, which is never zero.
    factor: u32,
}

/// What the table has for a word.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Word {
    key: u64,
    factor: f32,
}

/// Turns coded rows into features and values. See the [module](self).
pub struct TermTable {
    groups: FeatureGroups,
    rule: TermRule,
    weighings: Vec<(Weighing, f32)>,
    /// For each group that is a number column, the feature of its first bin.
    first_bins: Vec<u32>,
    /// See [`tags::wide_bytes`].
    wide_bytes: usize,
    /// Each of the table's terms by its feature, and then an empty entry for all other features.
    words: Vec<Word>,
    /// The same terms by their keys.
    runs: Table<Run>,
    /// The factors of all features.
    factors: RankFinder,
    /// For each [`STRETCH`] of features, the factor that they share, or else zero. Rare features mostly do.
    shared_factors: Vec<f32>,
}

/// A few bytes for this many features stay in the cache, and the tables of a [`RankFinder`] do not.
const STRETCH: u32 = 1024;

impl TermTable {
    /// The stored form of the table whose first features have these `keys`, which must all differ.
    pub(crate) fn to_bytes(head: &TableHead, keys: &[u64]) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(head).expect("it is plain data");
        bytes.extend_from_slice(cast_slice(keys));
        bytes
    }

    /// The most memory that [`from_bytes`](Self::from_bytes) takes, with the bytes that it is given.
    pub(crate) fn memory_bytes(stored_bytes: usize, terms: usize) -> u64 {
        let head_bytes = stored_bytes - size_of::<u64>() * terms;
        let runs_bytes = Table::<Run>::default().growth_bytes(terms);
        (stored_bytes + 8 * head_bytes + size_of::<Word>() * terms + runs_bytes) as u64
    }

    /// Reads a [`crate::Numbered::term_table`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let is_sound = |(head, keys): &(TableHead, &[u8])| {
            head.groups.is_sound()
                && keys.len() % 8 == 0
                && head.runs.is_sorted_by(|a, b| a.first_rank < b.first_rank)
                && head.runs.iter().all(|it| {
                    it.first_rank < head.features && usize::from(it.first.group) < head.groups.len()
                })
        };
        let (TableHead { groups, rule, features, runs: kept }, keys) =
            (postcard::take_from_bytes(bytes).ok().filter(is_sound))
                .ok_or_else(|| Error::damaged("the table of the commonest terms is damaged"))?;
        let mut first_bins = vec![0; groups.len()];
        kept.iter().for_each(|it| first_bins[usize::from(it.first.group)] = it.first.number);
        let mut shared_factors = vec![0.0; (features / STRETCH) as usize];
        for ranks in &kept {
            let end = ranks.first_rank.saturating_add(ranks.count).min(features);
            let stretches = ranks.first_rank.div_ceil(STRETCH) as usize..(end / STRETCH) as usize;
            shared_factors.get_mut(stretches).unwrap_or_default().fill(ranks.first.factor);
        }
        let factors = RankFinder::new(kept);
        let word = |(feature, &key)| Word {
            key: u64::from_le_bytes(key),
            factor: factors.feature(feature).factor,
        };
        let words = (0..).zip(keys.as_chunks().0).map(word).chain([Word::default()]);
        let (words, mut runs) = (Vec::from_iter(words), Table::<Run>::default());
        runs.reserve(words.len() - 1);
        for (feature, word) in (0..).zip(&words).filter(|(_, word)| word.factor != 0.0) {
            words.get(feature as usize + 16).inspect(|ahead| runs.prefetch(ahead.key));
            runs.find_by(word.key, |_| true).value = Run { feature, factor: word.factor.to_bits() };
        }
        let (weighings, wide_bytes) = (Weighing::of_all(&groups), tags::wide_bytes(features));
        Ok(Self {
            groups,
            rule,
            weighings,
            first_bins,
            wide_bytes,
            words,
            runs,
            factors,
            shared_factors,
        })
    }

    /// It is zero if there is no such feature.
    #[inline(always)]
    fn factor_of_rare(&self, feature: u32) -> f32 {
        match self.shared_factors.get((feature / STRETCH) as usize) {
            Some(&factor) if factor != 0.0 => factor,
            _ => self.factors.feature(feature.min(u32::MAX - 1)).factor,
        }
    }

    /// Calls `each` with the non-zeros of each of these coded rows, in order.
    pub fn expand<'a>(
        &self,
        rows: impl Iterator<Item = &'a [u8]>,
        mut each: impl FnMut(&mut PaddedRow) -> Result<()>,
    ) -> Result<()> {
        // The processor's widest vectors are used, which changes no result.
        pulp::Arch::new().dispatch(
            #[inline(always)]
            || {
                let mut batch = Batch::new(self);
                for row in rows {
                    batch.add(row)?;
                    if batch.is_full() {
                        batch.finish(&mut each)?;
                    }
                }
                batch.finish(&mut each)
            },
        )
    }
}
