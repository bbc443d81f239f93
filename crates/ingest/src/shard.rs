//! The second step of ingest: a shard adds up the counts of its share of the terms.
//!
//! A *shard* is a range of buckets. It reads those sections of every chunk's term list, drops the
//! rare terms, and ranks the others, commonest first. Its result has one section for each chunk,
//! with the rank of each term that the chunk listed, then one with a [`ShardSummary`], and lastly
//! one with the index and the largest value of each of its numbered features, by rank.
//!
//! To an entry that stands for rows, the reply is the number of their copies that were listed before.
//!
//! The summary is a histogram, so it stays small however many terms there are. The summaries of
//! all shards are enough to turn any shard's rank into a feature number: see [`crate::Numbering`].

use std::{
    cmp::Reverse,
    collections::{BTreeMap, hash_map::Entry},
};

use foldhash::HashMap;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{
    chunk::{ListedTerm, Magnitude, NUMBERED, term_hash},
    sections::SectionWriter,
};
use rotamax_features::Featuriser;
use rotamax_sources::ReadOptions;

/// A shard's reply to one chunk about one of its terms. It has the term's rank among the shard's
/// terms, and one flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rank(u32);

impl Rank {
    /// This bit is set in the reply to the first chunk that has the term.
    const IS_FIRST: u32 = 1 << 31;
    /// Stands in place of the rank of a term that is too rare to keep.
    const DROPPED: u32 = Self::IS_FIRST - 1;

    /// The replies in one section of a shard's result.
    pub fn all_in(section: &[u8]) -> impl ExactSizeIterator<Item = Self> {
        section.as_chunks().0.iter().map(|&bytes| Self(u32::from_le_bytes(bytes)))
    }

    /// For an entry that stands for rows, the copy number of the first. See [`crate::copies`].
    pub fn first_copy_number(self) -> u32 {
        self.0
    }

    /// How many of the shard's terms come before this one, or `None` if it is too rare to keep.
    pub fn get(self) -> Option<u32> {
        Some(self.0 & !Self::IS_FIRST).filter(|&rank| rank != Self::DROPPED)
    }

    /// Whether no earlier chunk has the term, so that this chunk must supply its name.
    pub fn is_first_occurrence(self) -> bool {
        self.0 & Self::IS_FIRST != 0
    }
}

/// Terms with consecutive ranks that are in one group and in equally many rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EqualTerms {
    pub rows: u64,
    pub group: u16,
    pub terms: u32,
    /// The most that their names take on the catalogue's pages.
    pub page_bytes: u64,
}

/// What the catalogue needs to know about one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardSummary {
    /// The terms that were not dropped, in order of rank.
    pub histogram: Vec<EqualTerms>,
    /// The number of distinct terms, including those that were dropped.
    pub distinct_terms: u64,
    /// For each group, how many times a row has one of its terms, including the terms that were
    /// dropped.
    pub occurrences: BTreeMap<u16, u64>,
}

impl ShardSummary {
    /// How many terms were not dropped.
    pub fn kept_terms(&self) -> usize {
        self.histogram.iter().map(|equal| equal.terms as usize).sum()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| Error::damaged("a shard's summary is damaged"))
    }
}

/// The last section of a shard's result. It has the index of each numbered feature, and the size of
/// its largest value in the whole data set.
pub(crate) type Indices = (Vec<u64>, Vec<Magnitude>);

/// A term's total over all chunks.
#[derive(Clone, Copy)]
struct Total {
    /// The term's entry in the list of the first chunk that has it.
    term: ListedTerm,
    rows: u64,
    largest: Magnitude,
    /// How many of the shard's distinct terms were met before it.
    serial: u32,
}

/// The most memory that [`count_terms`] takes in addition to an input of `input_bytes` bytes. It is
/// reached if every term is kept although only one chunk has it.
pub fn counting_memory_bytes(input_bytes: u64) -> u64 {
    let terms = input_bytes / size_of::<ListedTerm>() as u64;
    terms * (size_of::<Total>() as u64 + 24) + (64 << 10)
}

/// The approximate total size of the results of all shards, if the term lists take
/// `term_list_bytes` bytes.
pub fn rank_bytes(term_list_bytes: u64) -> u64 {
    listed_terms(term_list_bytes) * size_of::<Rank>() as u64
}

/// The most entries that term lists of this size have.
pub fn listed_terms(term_list_bytes: u64) -> u64 {
    term_list_bytes / size_of::<ListedTerm>() as u64
}

/// The size of term lists that have this many entries.
pub fn term_list_bytes(listed_terms: u64) -> u64 {
    listed_terms * size_of::<ListedTerm>() as u64
}

/// Counts one shard's terms. `term_lists[chunk][bucket]` is a section of a chunk's term list, for
/// every chunk in order, and for the shard's buckets in order.
pub fn count_terms(term_lists: &[Vec<&[u8]>], options: &ReadOptions) -> Result<Vec<u8>> {
    let number_groups = Featuriser::new(options).number_groups();
    let is_kept = |total: &Total| {
        let group = total.term.group();
        total.rows >= options.least_rows(group != NUMBERED) || number_groups.contains(&group)
    };
    let length = |list: &Vec<&[u8]>| list.iter().map(|section| section.len()).sum::<usize>();
    let reply_for = |list| Vec::with_capacity(length(list) / size_of::<ListedTerm>());
    // Until the ranks are known, a reply holds the term's serial number in place of its rank.
    let mut replies: Vec<Vec<u32>> = term_lists.iter().map(reply_for).collect();
    let (mut summary, mut kept) = (ShardSummary::default(), Vec::new());

    // One bucket is counted at a time, so that its table stays in the cache.
    let (mut places, mut totals) = (HashMap::default(), Vec::new());
    let mut copies_so_far = HashMap::<_, u32>::default();
    for bucket in 0..term_lists.first().map_or(0, Vec::len) {
        let first_serial = summary.distinct_terms as u32;
        for (list, reply) in term_lists.iter().zip(&mut replies) {
            let (terms, rows) = ListedTerm::all_in(list[bucket])?;
            for &term in terms {
                let (place, flag) = match places.entry(term.key()) {
                    Entry::Occupied(place) => (*place.get(), 0),
                    Entry::Vacant(place) => {
                        let serial = first_serial + totals.len() as u32;
                        totals.push(Total { term, rows: 0, largest: term.largest(), serial });
                        (*place.insert(serial - first_serial), Rank::IS_FIRST)
                    }
                };
                let total = &mut totals[place as usize];
                total.rows += term.rows();
                total.largest = total.largest.max(term.largest());
                reply.push((first_serial + place) | flag);
            }
            for entry in rows {
                let copies = copies_so_far.entry(entry.identity()).or_default();
                reply.push(*copies);
                // Numbers that wrap are still the same ones in any order.
                *copies = copies.wrapping_add(entry.copies.into());
            }
        }
        summary.distinct_terms += totals.len() as u64;
        if summary.distinct_terms >= Rank::DROPPED.into() {
            return Err(Error::bad_input(
                "one shard of the vocabulary has over 2 billion distinct terms, which are \
                 too many to count; use shorter n-grams",
            ));
        }
        for total in totals.drain(..) {
            *summary.occurrences.entry(total.term.group()).or_default() += total.rows;
            kept.extend(is_kept(&total).then_some(total));
        }
        places.clear();
        copies_so_far.clear();
    }

    let ranks = rank(&mut kept, &mut summary);
    let numbered = kept.iter().filter(|total| total.term.group() == NUMBERED);
    let indices: Indices = numbered.map(|total| (total.term.key(), total.largest)).unzip();
    drop(kept);
    let indices = postcard::to_stdvec(&indices).expect("numbers are plain data");
    let reply_bytes: usize = replies.iter().map(|reply| size_of_val(&reply[..])).sum();
    let summary = postcard::to_stdvec(&summary).expect("a summary is plain data");
    let mut result =
        SectionWriter::new(replies.len() as u32 + 2, reply_bytes + summary.len() + indices.len());
    for (chunk, (mut reply, list)) in (0..).zip(replies.into_iter().zip(term_lists)) {
        let mut start = 0;
        for section in list {
            let (terms, rows) = ListedTerm::all_in(section)?;
            for serial in &mut reply[start..start + terms.len()] {
                *serial = ranks[(*serial & !Rank::IS_FIRST) as usize] | (*serial & Rank::IS_FIRST);
            }
            start += terms.len() + rows.len();
        }
        result.section(chunk).extend_from_slice(bytemuck::cast_slice(&reply));
    }
    result.section(term_lists.len() as u32).extend(summary);
    result.section(term_lists.len() as u32 + 1).extend(indices);
    Ok(result.finish())
}

/// Completes the summary, and returns each term's rank by its serial number.
fn rank(kept: &mut [Total], summary: &mut ShardSummary) -> Vec<u32> {
    // The hash is a permutation of the keys, so no two terms tie.
    let frequency = |total: &Total| (Reverse(total.rows), total.term.group());
    let hash = |total: &Total| term_hash(total.term.key());
    kept.sort_unstable_by(|a, b| {
        frequency(a).cmp(&frequency(b)).then_with(|| hash(a).cmp(&hash(b)))
    });
    let describe = |equal: &[Total]| EqualTerms {
        rows: equal[0].rows,
        group: equal[0].term.group(),
        terms: equal.len() as u32,
        page_bytes: equal.iter().map(|total| total.term.page_bytes()).sum(),
    };
    summary.histogram = kept.chunk_by(|a, b| frequency(a) == frequency(b)).map(describe).collect();
    let mut ranks = vec![Rank::DROPPED; summary.distinct_terms as usize];
    (0..).zip(kept).for_each(|(rank, total)| ranks[total.serial as usize] = rank);
    ranks
}
