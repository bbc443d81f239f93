//! The lists of all the features of one score table, and the index that finds them.

use rotamax_base::{Error, Result};
use rotamax_kernel::prefetch;

use super::{Query, entries::Entries, feature_set::FeatureSet};

/// How many bytes of a list are prefetched as soon as it is found.
pub(super) const PREFETCHED_BYTES: usize = 256;

/// Each feature's list, end to end. See [`super::entries`].
#[derive(Debug)]
pub(super) struct Lists {
    /// The features that have a list.
    features: FeatureSet,
    /// For each of them, where its list starts in `bytes`; and then the end of the last.
    starts: Vec<u32>,
    bytes: Vec<u8>,
}

impl Lists {
    /// Takes the entries, and sorts them by their features, all of which are below `features`.
    pub fn new(entries: &mut Entries, features: u32) -> Result<Self> {
        let bytes = offset(entries.count_and_bytes().1 as usize)?;
        let Entries { wide, small, narrow, single } = entries;
        let members = (wide.iter().map(|it| it.0))
            .chain(small.iter().map(|it| it.0))
            .chain(narrow.iter().map(|it| it.0))
            .chain(single.iter().map(|it| it.0));
        let features = FeatureSet::new(features, members);
        // A list's bytes are counted two places after its own. The running totals then put its start
        // one place after its own, and filling the list moves that on to the start of the next.
        let starts = vec![0; features.len() as usize + 2];
        let mut lists = Self { features, starts, bytes: vec![0; bytes as usize] };
        lists.count(wide);
        lists.count(small);
        lists.count(narrow);
        lists.count(single);
        let mut total = 0;
        for start in &mut lists.starts {
            total += *start;
            *start = total;
        }
        lists.fill(wide);
        lists.fill(small);
        lists.fill(narrow);
        lists.fill(single);
        Ok(lists)
    }

    /// Counts the entries' bytes, and replaces each one's feature by its rank.
    fn count<const BYTES: usize>(&mut self, entries: &mut [(u32, [u8; BYTES])]) {
        visit_nearly_in_order(entries, |(feature, _)| {
            let rank = self.features.rank(*feature).expect("it is a member");
            self.starts[rank + 2] += BYTES as u32;
            *feature = rank as u32;
        });
    }

    fn fill<const BYTES: usize>(&mut self, entries: &mut Vec<(u32, [u8; BYTES])>) {
        visit_nearly_in_order(entries, |(rank, entry)| {
            let next = &mut self.starts[*rank as usize + 1];
            self.bytes[*next as usize..][..BYTES].copy_from_slice(entry);
            *next += BYTES as u32;
        });
        entries.clear();
    }

    pub fn memory_bytes(&self) -> u64 {
        (self.bytes.len() + size_of_val(&*self.starts)) as u64 + self.features.own_bytes()
    }
}

/// A feature's list, and its value in a query.
pub(super) type Term<'a> = (&'a [u8], f32);

/// Finds the lists of one query after another. Finding a rare feature's takes three reads that miss the
/// cache, so each of those is begun a round before the next.
pub(super) struct Lookahead<'a> {
    lists: &'a Lists,
    queries: &'a [Query],
    ranks: Vec<(usize, f32)>,
    terms: Vec<Term<'a>>,
    next_terms: Vec<Term<'a>>,
}

impl<'a> Lookahead<'a> {
    /// The first query is ready in the round with this number.
    pub const ROUNDS: usize = 3;

    pub fn new(lists: &'a Lists, queries: &'a [Query]) -> Self {
        Self { lists, queries, ranks: Vec::new(), terms: Vec::new(), next_terms: Vec::new() }
    }

    /// Returns the terms of the query that is ready in this round, and those of the next.
    #[inline(always)]
    pub fn advance(&mut self, round: usize) -> (&[Term<'a>], &[Term<'a>]) {
        let (Lists { features, starts, bytes }, queries) = (self.lists, self.queries);
        let nonzeros = |row: usize| queries.get(row).map_or(&[][..], |query| &query.nonzeros);
        prefetch(nonzeros(round + 1).as_ptr(), nonzeros(round + 1).len());
        nonzeros(round).iter().for_each(|&(feature, _)| features.prefetch(feature));
        std::mem::swap(&mut self.terms, &mut self.next_terms);
        self.next_terms.clear();
        for (rank, value) in self.ranks.drain(..) {
            let list = &bytes[starts[rank] as usize..starts[rank + 1] as usize];
            prefetch(list.as_ptr(), list.len().min(PREFETCHED_BYTES));
            self.next_terms.push((list, value));
        }
        for &(feature, value) in nonzeros(round.wrapping_sub(1)) {
            // Readers give only finite values. Any other is skipped.
            if let Some(rank) = features.rank(feature).filter(|_| value.is_finite()) {
                prefetch(starts.as_ptr().wrapping_add(rank), 1);
                self.ranks.push((rank, value));
            }
        }
        (&self.terms, &self.next_terms)
    }
}

/// Visits items whose keys form long rising runs, one range of keys after another, so that whatever is kept
/// for those keys stays in the cache. Items with equal keys keep their order. Low keys are the commonest, so
/// the ranges grow.
#[inline(always)]
fn visit_nearly_in_order<T>(items: &mut [(u32, T)], mut visit: impl FnMut(&mut (u32, T))) {
    let (mut runs, mut last) = (Vec::from_iter(items.chunk_by_mut(|a, b| a.0 <= b.0)), 0_u32);
    while !runs.is_empty() {
        last = last.saturating_add(256 + last / 8);
        runs.retain_mut(|run| {
            while run.first().is_some_and(|item| item.0 <= last) {
                visit(run.split_off_first_mut().expect("it was just seen"));
            }
            !run.is_empty()
        });
    }
}

/// Lists that are made one after another, in rising order of their features.
#[derive(Default)]
pub(super) struct SortedLists {
    /// Each feature, with the size of its list.
    sizes: Vec<(u32, u32)>,
    bytes: Vec<u8>,
}

impl SortedLists {
    pub fn reserve(&mut self, bytes: usize) {
        // If that fails, there may still be room for the lists themselves.
        let _ = self.bytes.try_reserve_exact(bytes);
    }

    /// Has `append` write the list of the next feature.
    #[inline(always)]
    pub fn push(&mut self, feature: u32, append: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        append(&mut self.bytes);
        if self.bytes.len() > start {
            self.sizes.push((feature, (self.bytes.len() - start) as u32));
        }
    }

    /// Takes the lists of later features.
    pub fn append(&mut self, later: &mut Self) {
        self.sizes.append(&mut later.sizes);
        self.bytes.append(&mut later.bytes);
    }

    pub fn finish(mut self, features: u32) -> Result<Lists> {
        offset(self.bytes.len())?;
        self.bytes.shrink_to_fit();
        let ends = self.sizes.iter().scan(0, |end, (_, bytes)| {
            *end += bytes;
            Some(*end)
        });
        let starts = std::iter::once(0).chain(ends).collect();
        let features = FeatureSet::new(features, self.sizes.iter().map(|it| it.0));
        Ok(Lists { features, starts, bytes: self.bytes })
    }
}

fn offset(bytes: usize) -> Result<u32> {
    bytes.try_into().map_err(|_| Error::no_capacity("a class block has too many weights to score"))
}
