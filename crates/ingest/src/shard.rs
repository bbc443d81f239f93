//! The second step of ingest: a shard adds up the counts of its share of the terms.
//!
//! A *shard* is a range of buckets. It reads those sections of every chunk's term list, drops the
//! rare terms, and ranks the others, commonest first. Its result has one section for each chunk,
//! with its replies to the chunk's entries, then one with a [`ShardSummary`], and lastly
//! one with the index and the largest value of each of its numbered features, by rank.
//!
//! A chunk's section has two lists of [sparse numbers](crate::sparse_numbers). The first has a [`Rank`] for each
//! term. The second has, for each entry that stands for rows, the number of their copies that were listed before.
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
    chunk::{
        BucketReader, LARGE_ENTRY_BYTES, LEAST_ENTRY_BYTES, ListedTerm, Magnitude, NUMBERED,
        listed_entries,
    },
    copies::{CopyCounts, ListedRows, TermNote},
    radix,
    sections::SectionWriter,
    sparse_numbers,
    table::{LineSearch, Table},
    term_table::TableLimits,
};
use rotamax_features::Featuriser;
use rotamax_sources::ReadOptions;

/// A shard's reply to one chunk about one of its terms. It is zero if the term cannot be kept. Otherwise it has
/// one more than the term's rank among the shard's terms, above one flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rank(pub u32);

impl Rank {
    /// A shard has fewer distinct terms than this.
    const MOST_TERMS: u32 = u32::MAX / 2;

    /// How many of the shard's terms come before this one.
    pub fn get(self) -> u32 {
        (self.0 / 2).saturating_sub(1)
    }

    /// Whether no earlier chunk has the term, so that this chunk must supply its name.
    pub fn is_first_occurrence(self) -> bool {
        self.0 % 2 == 1
    }
}

/// Terms with consecutive ranks that are in one group and in equally many rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The replies give only this many of those ranks. The other terms are [too rare](fewest_ranked_rows) for
    /// `--max-features`.
    pub replied_ranks: u32,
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

    /// Appends twice each term's serial number to `reply`, plus 1 if it is new. The bucket's first term has `first_serial`.
    #[inline(always)]
    fn add_terms(
        &mut self,
        search: LineSearch,
        listed: &[ListedTerm],
        first_serial: u32,
        reply: &mut Vec<u32>,
    ) {
        for listed in listed.chunks(Self::ENTRIES_AT_ONCE) {
            let (mut terms, start) = (self.terms, reply.len());
            self.places.reserve(terms + listed.len());
            self.totals
                .resize(self.totals.len().max(terms + listed.len()), bytemuck::Zeroable::zeroed());
            let (places, totals) = (&mut self.places, &mut self.totals[..]);
            listed.iter().for_each(|term| places.prefetch(term.hash()));
            let mut places = places.finder(search);
            reply.resize(start + listed.len(), 0);
            for (&term, reply) in listed.iter().zip(&mut reply[start..]) {
                let check = u64::from(term.check());
                let slot = places.find(term.hash(), |value| value >> 32 == check);
                let serial = first_serial + terms as u32;
                let new = u32::from(slot.is_free());
                totals[terms] = Total { term, rows: 0, largest: term.largest(), serial };
                terms += new as usize;
                slot.value |= check << 32 | u64::from(new * terms as u32);
                prefetch(totals.as_ptr().wrapping_add(slot.value as u32 as usize - 1), 1);
                *reply = (first_serial + slot.value as u32 - 1) << 1 | new;
            }
            for (term, serial) in listed.iter().zip(&reply[start..]) {
                let total = &mut totals
                    [((serial / 2).wrapping_sub(first_serial) & Rank::MOST_TERMS) as usize];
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
            reply.extend(listed.iter().filter_map(|entry| {
                if let Some((term, note)) = entry.note() {
                    self.add_note(term, note);
                    return None;
                }
                let (hash, check) = entry.identity();
                let slot = self.copies.find_by(hash, |value| value >> 32 == u64::from(check));
                let copies = slot.value as u32;
                self.row_keys.extend(slot.is_free().then(|| RowSetSketch::key(hash)));
                counts.add(copies, entry.copies);
                // Numbers that wrap are still the same ones in any order.
                slot.value =
                    u64::from(check) << 32 | u64::from(copies.wrapping_add(entry.copies.into()));
                Some(copies)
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

/// The most memory that [`count_terms`] takes in addition to an input that has this many entries. It is
/// reached if every term is kept although only one chunk has it.
pub fn counting_memory_bytes(entries: u64) -> u64 {
    memory_bytes(entries, entries)
}

/// What it takes if a quarter of the entries become kept terms, which is more than in large data sets.
pub fn usual_counting_memory_bytes(entries: u64) -> u64 {
    memory_bytes(entries, entries / 4)
}

/// An entry takes its reply in two forms, and perhaps a rank. A term that is held takes its total and its place
/// in a table or an order.
fn memory_bytes(entries: u64, held_terms: u64) -> u64 {
    12 * entries + (size_of::<Total>() as u64 + 12) * held_terms + (192 << 10)
}

/// About the most that the results of all shards take, if the term lists have this many entries.
pub fn rank_bytes(entries: u64) -> u64 {
    entries * size_of::<Rank>() as u64
}

/// About the most that term lists take which have this many entries.
pub fn term_list_bytes(entries: u64) -> u64 {
    entries * LARGE_ENTRY_BYTES
}

/// The least that they take.
pub fn least_term_list_bytes(entries: u64) -> u64 {
    entries * LEAST_ENTRY_BYTES
}

/// Counts one shard's terms. `term_lists[chunk][bucket]` is a section of a chunk's term list, for
/// every chunk in order, and for the shard's buckets in order. Before it takes more memory, `ask` must grant
/// all that it then takes beside the lists.
pub fn count_terms(
    term_lists: &[Vec<&[u8]>],
    options: &ReadOptions,
    plan: CountPlan,
    ask: impl Fn(u64) -> Result<()>,
) -> Result<Vec<u8>> {
    let number_groups = Featuriser::new(options).number_groups();
    let least_rows = |group| {
        if number_groups.contains(&group) { 1 } else { options.least_rows(group != NUMBERED) }
    };
    let least_rows = Vec::from_iter((0..=NUMBERED).map(least_rows));
    let least_rows = |total: &Total| least_rows[usize::from(total.term.group())];
    let entries = |list: &[&[u8]]| list.iter().map(|it| listed_entries(it)).sum::<u64>() as usize;
    let all_entries = term_lists.iter().map(|list| entries(list) as u64).sum();
    ask(memory_bytes(all_entries, 0))?;
    // Until the ranks are known, the reply to a term holds its serial number in place of its rank.
    let mut replies = Vec::from_iter(
        term_lists.iter().map(|list| [Vec::with_capacity(entries(list)), Vec::new()]),
    );
    let (mut summary, mut kept) = (ShardSummary::default(), Vec::new());

    let mut reader = BucketReader::default();
    // One bucket is counted at a time, so that its table stays in the cache.
    let (mut counter, mut occurrences) =
        (BucketCounter::default(), vec![0; usize::from(NUMBERED) + 1]);
    for bucket in 0..term_lists.first().map_or(0, Vec::len) {
        let its_entries: u64 = term_lists.iter().map(|list| listed_entries(list[bucket])).sum();
        ask(memory_bytes(all_entries, all_entries.min(kept.len() as u64 + 3 * its_entries)))?;
        for (chunk, [to_terms, to_rows]) in replies.iter_mut().enumerate() {
            if let Some(next) = term_lists.get(chunk + 1) {
                prefetch(next[bucket].as_ptr(), next[bucket].len().min(32 << 10));
            }
            let (terms, rows) = reader.read(term_lists[chunk][bucket])?;
            LineSearch::with_best(
                #[inline(always)]
                |search| counter.add_terms(search, terms, summary.distinct_terms as u32, to_terms),
            );
            counter.add_rows(rows, to_rows, &mut summary.copies);
        }
        summary.distinct_terms += counter.terms as u64;
        if summary.distinct_terms >= Rank::MOST_TERMS.into() {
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
        // If it doubled, it could take more than has been asked for.
        kept.reserve_exact(count);
        kept.extend_from_slice(&totals[..count]);
    }
    let earlier_rows = std::mem::take(&mut counter.earlier_rows);
    drop((counter, reader));
    summary.occurrences = (0..).zip(occurrences).filter(|&(_, rows)| rows > 0).collect();

    let share = term_lists.first().map_or(0, Vec::len) as f64 / f64::from(plan.buckets);
    let is_text = kept.first().is_some_and(|it| it.term.group() != NUMBERED);
    // A parent's terms are kept with fewer rows than others, so their ranks say less.
    let most_terms = if earlier_rows.is_empty() { options.most_terms(is_text) } else { u64::MAX };
    let fewest_rows = fewest_ranked_rows(&kept, most_terms as f64 * share);
    let mut unranked = BTreeMap::new();
    if fewest_rows > 0 {
        kept.retain(|total @ &Total { term, rows, .. }| {
            let is_ranked = rows >= fewest_rows || number_groups.contains(&term.group());
            if !is_ranked {
                let none = EqualTerms { rows, group: term.group(), ..EqualTerms::default() };
                unranked.entry(frequency(total)).or_insert(none).terms += 1;
            }
            is_ranked
        });
    }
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
    summary.histogram = equal_terms.map(describe).chain(unranked.into_values()).collect();
    summary.replied_ranks = order.len() as u32;
    let for_table =
        order.iter().map(total).take((f64::from(plan.table.most_terms) * share) as usize);
    let for_table = for_table
        .take_while(|total| total.rows >= plan.table.least_rows && total.term.group() != NUMBERED);
    summary.first_keys = for_table.map(|total| total.term.hash().to_le_bytes()).collect();
    let mut ranks = vec![0_u32; summary.distinct_terms as usize];
    (1..).zip(&order).for_each(|(rank, it)| ranks[total(it).serial as usize] = 2 * rank);
    let numbered = order.iter().map(total).filter(|total| total.term.group() == NUMBERED);
    let indices: Indices = numbered.map(|total| (total.term.key(), total.largest)).unzip();
    drop((kept, order));
    let indices = postcard::to_stdvec(&indices).expect("numbers are plain data");
    let reply_bytes: usize = replies.iter().flatten().map(|it| 16 + it.len() * 33 / 8).sum();
    let summary = postcard::to_stdvec(&summary).expect("a summary is plain data");
    let mut result =
        SectionWriter::new(replies.len() as u32 + 2, reply_bytes + summary.len() + indices.len());
    for (chunk, [mut to_terms, mut to_rows]) in (0..).zip(replies) {
        for reply in &mut to_terms {
            let rank = ranks[*reply as usize / 2];
            *reply = rank | (*reply & u32::from(rank != 0));
        }
        sparse_numbers::write(&mut to_terms, result.section(chunk));
        sparse_numbers::write(&mut to_rows, result.section(chunk));
    }
    result.section(term_lists.len() as u32).extend(summary);
    result.section(term_lists.len() as u32 + 1).extend(indices);
    Ok(result.finish())
}

/// A term with fewer rows than this needs no rank, if the shard's `share` of `--max-features` is this many terms.
///
/// Most terms of a large data set are such, and a reply to them then takes one bit. Terms fall into the shards by
/// their hashes, so the chance that one has this many more of the commonest than its share is under 1e-80.
fn fewest_ranked_rows(kept: &[Total], share: f64) -> u64 {
    let most_ranks = (1.25 * share + 1024.0) as usize;
    if most_ranks >= kept.len() {
        return 0;
    }
    let mut rows = Vec::from_iter(kept.iter().map(|total| Reverse(total.rows)));
    rows.select_nth_unstable(most_ranks).1.0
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
