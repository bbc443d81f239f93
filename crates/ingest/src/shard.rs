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

use std::{cmp::Reverse, collections::BTreeMap};

use foldhash::{HashMap, HashSet};
use rotamax_algorithm::RowSetSketch;
use rotamax_base::{Error, Result};
use rotamax_kernel::prefetch;
use serde::{Deserialize, Serialize};

use super::{
    chunk::{ListedTerm, Magnitude, NUMBERED},
    copies::{CopyCounts, ListedRows, TermNote},
    radix,
    sections::SectionWriter,
    table::Table,
    term_table::TableLimits,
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

    /// How many of the shard's terms come before this one. If it is too rare to keep, this is more
    /// than there are.
    pub fn get(self) -> u32 {
        self.0 & !Self::IS_FIRST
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
    /// How many of those rows are a parent model's.
    pub earlier_rows: u64,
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
    pub copies: CopyCounts,
    pub row_set: RowSetSketch,
    /// The keys of its first ranks, for the [`crate::TermTable`].
    pub first_keys: Vec<[u8; 8]>,
}

/// What a shard must know of the whole data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountPlan {
    /// How many rows all the chunks have together.
    pub rows: u64,
    /// How many buckets all the shards have together.
    pub buckets: u32,
    /// Which terms the nodes' table may have.
    pub table: TableLimits,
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
#[derive(Clone, Copy, bytemuck::Zeroable)]
struct Total {
    /// The term's entry in the list of the first chunk that has it.
    term: ListedTerm,
    rows: u64,
    largest: Magnitude,
    /// How many of the shard's distinct terms were met before it.
    serial: u32,
}

/// Adds up the entries of one bucket after another.
#[derive(Default)]
struct BucketCounter {
    /// For each term, its check, above one more than its place in `totals`.
    places: Table<u64, 20>,
    terms: usize,
    /// It is longer than there are terms, so that a total can be written before it is known to be new.
    totals: Vec<Total>,
    /// For each distinct row, the rest of its [`ListedRows::identity`], above its copies so far.
    copies: Table<u64, 20>,
    /// The [`RowSetSketch::key`] of each distinct row.
    row_keys: Vec<u32>,
    /// A parent model's rows with each of its terms, by their serial numbers. It lasts for all buckets.
    earlier_rows: HashMap<u32, u64>,
    /// Each term's serial number with each of its witnesses, and how many it has.
    witnesses: HashSet<(u32, u32)>,
    witness_counts: HashMap<u32, u64>,
}

impl BucketCounter {
    /// The slots of this many entries are prefetched together.
    const ENTRIES_AT_ONCE: usize = 64;

    /// Appends each term's serial number to `reply`. The bucket's first term has `first_serial`.
    fn add_terms(&mut self, listed: &[ListedTerm], first_serial: u32, reply: &mut Vec<u32>) {
        for listed in listed.chunks(Self::ENTRIES_AT_ONCE) {
            let (mut terms, start) = (self.terms, reply.len());
            self.places.reserve(terms + listed.len());
            self.totals
                .resize(self.totals.len().max(terms + listed.len()), bytemuck::Zeroable::zeroed());
            let (places, totals) = (&mut self.places, &mut self.totals[..]);
            listed.iter().for_each(|term| places.prefetch(term.hash()));
            let mut places = places.finder();
            reply.extend(listed.iter().map(|&term| {
                let check = u64::from(term.check());
                let slot = places.find(term.hash(), |value| value >> 32 == check);
                let serial = first_serial + terms as u32;
                let new = u32::from(slot.is_free());
                totals[terms] = Total { term, rows: 0, largest: term.largest(), serial };
                terms += new as usize;
                slot.value |= check << 32 | u64::from(new * terms as u32);
                prefetch(totals.as_ptr().wrapping_add(slot.value as u32 as usize - 1), 1);
                (first_serial + slot.value as u32 - 1) | (new * Rank::IS_FIRST)
            }));
            for (term, serial) in listed.iter().zip(&reply[start..]) {
                let total =
                    &mut totals[(serial.wrapping_sub(first_serial) & !Rank::IS_FIRST) as usize];
                total.rows += term.rows();
                total.largest = total.largest.max(term.largest());
            }
            self.terms = terms;
        }
    }

    /// Appends the number of each entry's earlier copies to `reply`.
    fn add_rows(&mut self, listed: &[ListedRows], reply: &mut Vec<u32>, counts: &mut CopyCounts) {
        for listed in listed.chunks(Self::ENTRIES_AT_ONCE) {
            self.copies.reserve(self.row_keys.len() + listed.len());
            listed.iter().for_each(|entry| self.copies.prefetch(entry.identity().0));
            reply.extend(listed.iter().map(|entry| {
                if let Some((term, note)) = entry.note() {
                    self.add_note(term, note);
                    return 0;
                }
                let (hash, check) = entry.identity();
                let slot = self.copies.find_by(hash, |value| value >> 32 == u64::from(check));
                let copies = slot.value as u32;
                self.row_keys.extend(slot.is_free().then(|| RowSetSketch::key(hash)));
                counts.add(copies, entry.copies);
                // Numbers that wrap are still the same ones in any order.
                slot.value =
                    u64::from(check) << 32 | u64::from(copies.wrapping_add(entry.copies.into()));
                copies
            }));
        }
    }

    #[cold]
    fn add_note(&mut self, (hash, check): (u64, u16), note: TermNote) {
        self.places.reserve(self.terms + 1);
        let slot = self.places.find_by(hash, |value| value >> 32 == u64::from(check));
        let place = (slot.value as u32 as usize).wrapping_sub(1);
        let Some(total) = self.totals.get_mut(place) else { return };
        match note {
            TermNote::EarlierRows(rows) => {
                total.rows += u64::from(rows);
                *self.earlier_rows.entry(total.serial).or_default() += u64::from(rows);
            }
            TermNote::Witness(row) => {
                let is_new = self.witnesses.insert((total.serial, row));
                *self.witness_counts.entry(total.serial).or_default() += u64::from(is_new);
            }
        }
    }

    /// Returns the bucket's totals, and starts on the next bucket.
    fn finish(&mut self) -> &mut [Total] {
        self.places.clear();
        self.copies.clear();
        self.row_keys.clear();
        self.witnesses.clear();
        &mut self.totals[..std::mem::take(&mut self.terms)]
    }
}

/// The most memory that [`count_terms`] takes in addition to an input of `input_bytes` bytes. It is
/// reached if every term is kept although only one chunk has it.
pub fn counting_memory_bytes(input_bytes: u64) -> u64 {
    let terms = input_bytes / size_of::<ListedTerm>() as u64;
    terms * (size_of::<Total>() as u64 + 24) + (192 << 10)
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
pub fn count_terms(
    term_lists: &[Vec<&[u8]>],
    options: &ReadOptions,
    plan: CountPlan,
) -> Result<Vec<u8>> {
    let number_groups = Featuriser::new(options).number_groups();
    let least_rows = |group| {
        if number_groups.contains(&group) { 1 } else { options.least_rows(group != NUMBERED) }
    };
    let least_rows = Vec::from_iter((0..=NUMBERED).map(least_rows));
    let least_rows = |total: &Total| least_rows[usize::from(total.term.group())];
    let length = |list: &Vec<&[u8]>| list.iter().map(|section| section.len()).sum::<usize>();
    let reply_for = |list| Vec::with_capacity(length(list) / size_of::<ListedTerm>());
    // Until the ranks are known, a reply holds the term's serial number in place of its rank.
    let mut replies: Vec<Vec<u32>> = term_lists.iter().map(reply_for).collect();
    let (mut summary, mut kept) = (ShardSummary::default(), Vec::new());

    // How many terms each section has before its rows.
    let mut term_counts = Vec::new();
    // One bucket is counted at a time, so that its table stays in the cache.
    let (mut counter, mut occurrences) =
        (BucketCounter::default(), vec![0; usize::from(NUMBERED) + 1]);
    for bucket in 0..term_lists.first().map_or(0, Vec::len) {
        for (chunk, reply) in replies.iter_mut().enumerate() {
            if let Some(next) = term_lists.get(chunk + 1) {
                prefetch(next[bucket].as_ptr(), next[bucket].len().min(32 << 10));
            }
            let (terms, rows) = ListedTerm::all_in(term_lists[chunk][bucket])?;
            counter.add_terms(terms, summary.distinct_terms as u32, reply);
            term_counts.push(terms.len() as u32);
            counter.add_rows(rows, reply, &mut summary.copies);
        }
        summary.distinct_terms += counter.terms as u64;
        if summary.distinct_terms >= Rank::DROPPED.into() {
            return Err(Error::bad_input(
                "one shard of the vocabulary has over 2 billion distinct terms, which are \
                 too many to count; use shorter n-grams",
            ));
        }
        if plan.rows >= RowSetSketch::FEWEST_ROWS {
            summary.row_set.extend(&mut counter.row_keys);
        }
        let mut distinct_rows = std::mem::take(&mut counter.witness_counts);
        distinct_rows.retain(|serial, _| !counter.earlier_rows.contains_key(serial));
        let is_kept = |total: &Total| match distinct_rows.is_empty() {
            true => total.rows >= least_rows(total),
            false => *distinct_rows.get(&total.serial).unwrap_or(&total.rows) >= least_rows(total),
        };
        let totals = counter.finish();
        let mut count = 0;
        for place in 0..totals.len() {
            let total = totals[place];
            occurrences[usize::from(total.term.group())] += total.rows;
            totals[count] = total;
            count += usize::from(is_kept(&total));
        }
        kept.extend_from_slice(&totals[..count]);
    }
    let earlier_rows = std::mem::take(&mut counter.earlier_rows);
    drop(counter);
    summary.occurrences = (0..).zip(occurrences).filter(|&(_, rows)| rows > 0).collect();

    let mut order = ranked(&kept);
    let total = |&(_, place): &(u32, u32)| &kept[place as usize];
    let earlier = |it: &(u32, u32)| earlier_rows.get(&total(it).serial).copied().unwrap_or(0);
    let kind = |it: &(u32, u32)| (frequency(total(it)), earlier(it));
    if !earlier_rows.is_empty() {
        order.sort_by_cached_key(kind);
    }
    let describe = |equal: &[(u32, u32)]| EqualTerms {
        rows: total(&equal[0]).rows,
        earlier_rows: earlier(&equal[0]),
        group: total(&equal[0]).term.group(),
        terms: equal.len() as u32,
        page_bytes: equal.iter().map(|it| total(it).term.page_bytes()).sum(),
    };
    let equal_terms = order.chunk_by(|a, b| kind(a) == kind(b));
    summary.histogram = equal_terms.map(describe).collect();
    let share = term_lists.first().map_or(0, Vec::len) as f64 / f64::from(plan.buckets);
    let for_table =
        order.iter().map(total).take((f64::from(plan.table.most_terms) * share) as usize);
    let for_table = for_table
        .take_while(|total| total.rows >= plan.table.least_rows && total.term.group() != NUMBERED);
    summary.first_keys = for_table.map(|total| total.term.hash().to_le_bytes()).collect();
    let mut ranks = vec![Rank::DROPPED; summary.distinct_terms as usize];
    (0..).zip(&order).for_each(|(rank, it)| ranks[total(it).serial as usize] = rank);
    let numbered = order.iter().map(total).filter(|total| total.term.group() == NUMBERED);
    let indices: Indices = numbered.map(|total| (total.term.key(), total.largest)).unzip();
    drop((kept, order));
    let indices = postcard::to_stdvec(&indices).expect("numbers are plain data");
    let reply_bytes: usize = replies.iter().map(|reply| size_of_val(&reply[..])).sum();
    let summary = postcard::to_stdvec(&summary).expect("a summary is plain data");
    let mut result =
        SectionWriter::new(replies.len() as u32 + 2, reply_bytes + summary.len() + indices.len());
    for (chunk, (mut reply, list)) in (0..).zip(replies.into_iter().zip(term_lists)) {
        let mut start = 0;
        for (bucket, section) in list.iter().enumerate() {
            let terms = term_counts[bucket * term_lists.len() + chunk as usize] as usize;
            for serial in &mut reply[start..start + terms] {
                *serial = ranks[(*serial & !Rank::IS_FIRST) as usize] | (*serial & Rank::IS_FIRST);
            }
            start += section.len() / size_of::<ListedTerm>();
        }
        result.section(chunk).extend_from_slice(bytemuck::cast_slice(&reply));
    }
    result.section(term_lists.len() as u32).extend(summary);
    result.section(term_lists.len() as u32 + 1).extend(indices);
    Ok(result.finish())
}

fn frequency(total: &Total) -> (Reverse<u64>, u16) {
    (Reverse(total.rows), total.term.group())
}

/// The places of the terms in the order of their ranks, each after a number that it was sorted by. Terms
/// are ranked by [`frequency`] and then by hash and check, so none tie.
fn ranked(kept: &[Total]) -> Vec<(u32, u32)> {
    let hash = |place: u32| kept[place as usize].term.hash();
    let mut order = Vec::from_iter((0..kept.len() as u32).map(|it| ((hash(it) >> 40) as u32, it)));
    radix::sort_by_number(&mut order, |it| it.0);
    for tied in order.chunk_by_mut(|a, b| a.0 == b.0) {
        tied.sort_unstable_by_key(|it| (hash(it.1), kept[it.1 as usize].term.check()));
    }
    // Both parts of a frequency are cut off at 12 bits, and the few terms that then tie are compared.
    for (number, place) in &mut order {
        let (Reverse(rows), group) = frequency(&kept[*place as usize]);
        *number = if rows < 0xfff {
            (0xfff - rows as u32) << 12 | u32::from(group.min(0xfff))
        } else {
            0
        };
    }
    radix::sort_by_number(&mut order, |it| it.0);
    for tied in
        order.chunk_by_mut(|a, b| a.0 == b.0).filter(|it| it[0].0 == 0 || it[0].0 & 0xfff == 0xfff)
    {
        tied.sort_by_key(|it| frequency(&kept[it.1 as usize]));
    }
    order
}
