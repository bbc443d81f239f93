//! A chunk's *term list*, which says how many of its rows have each term, and how large a numbered
//! feature's values get. It also has entries for the rows themselves (see [`crate::copies`]).
//!
//! The lists are most of what counting sends between the nodes, so a term takes only about 9.5 bytes. The
//! terms are in the order of their *prefixes*, which are the top 16 bits of their hashes, and a prefix is stored
//! once. The list has one section for each bucket, which is empty or else has:
//!
//! | Part | What it has |
//! |---|---|
//! | Head | The numbers of terms, of entries for rows, and of prefixes |
//! | Prefixes | For each, its step from the last, and its number of terms |
//! | Hashes | For each term, the other 48 bits of its hash, above its check |
//! | Notes | For each term a byte, which has its size and its group if they are small, and whether one row has it |
//! | Rows | The [`ListedRows`] |
//! | Extras | For each term, what its note has no room for |

use std::hint::select_unpredictable;

use bytemuck::{Zeroable, cast_slice};
use rotamax_algorithm::varint;
use rotamax_base::Result;
use rotamax_features::index_name;
use rotamax_kernel::unmix;
use rotamax_sources::record;
use serde::{Deserialize, Serialize};

use crate::{copies::ListedRows, sections::SectionWriter};

/// Stands for the group of a numbered feature, which belongs to no column of a table.
pub(crate) const NUMBERED: u16 = (1 << 13) - 1;

/// A term list gives the exact length of a name that is shorter than this.
const LONG_NAME: u8 = 128;

/// An entry of a term list takes at least this much, and seldom more than the second figure.
pub(crate) const LEAST_ENTRY_BYTES: u64 = 9;
pub(crate) const LARGE_ENTRY_BYTES: u64 = size_of::<ListedRows>() as u64;

/// The fields of a note. A size or a group that does not fit under its mask is among the extras.
const SIZE_MASK: u8 = 0x1f;
const GROUP_SHIFT: u32 = 5;
const GROUP_MASK: u8 = 3;
const HAS_ROW_COUNT: u8 = 0x80;
/// The most that one term's extras take: its size, its group and its number of rows.
const MOST_EXTRA_BYTES: usize = 1 + 2 + 5;

/// Chooses the number of buckets for the terms of data whose files take `input_bytes` bytes.
///
/// A term's *bucket* follows from a hash of its key, and each shard counts a range of buckets. The
/// number of buckets changes no result, but all chunks of one data set must be made with the same
/// number.
pub fn bucket_count(input_bytes: u64) -> u32 {
    (input_bytes / (256 << 10)).clamp(8, 4096) as u32
}

/// The bits of a hash by which a term list is sorted.
#[inline(always)]
pub(super) fn prefix_of(hash: u64) -> u16 {
    (hash >> 48) as u16
}

/// The bucket of the term or the row that has this hash. A higher hash never has a lower bucket.
#[inline(always)]
pub(super) fn bucket_of(hash: u64, buckets: u32) -> u32 {
    (u32::from(prefix_of(hash)) * buckets) >> 16
}

/// The size of a value, rounded down to a power of two, as the exponent of an `f32`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Zeroable,
)]
pub(crate) struct Magnitude(pub(super) u8);

impl Magnitude {
    pub fn of(value: f32) -> Self {
        Self((value.to_bits() >> 23) as u8)
    }

    /// The power of two.
    pub fn get(self) -> f64 {
        f32::from_bits(u32::from(self.0) << 23).into()
    }
}

/// What a term list says of one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Zeroable)]
pub(crate) struct ListedTerm {
    hash: u64,
    /// The number of rows that have it, above its `size`. For a numbered feature, whose name follows from its
    /// key, that is the [`Magnitude`] of its largest value. For any other term it is the length of its name, if
    /// that is under [`LONG_NAME`], and otherwise [`LONG_NAME`] plus the number of bits in the length.
    rows_and_size: u32,
    group: u16,
    /// See [`rotamax_sources::TermPlace::check`]. It is zero for a numbered feature.
    check: u16,
}

impl ListedTerm {
    #[inline(always)]
    pub(super) fn new((hash, check): (u64, u16), group: u16, rows: u32, size: u8) -> Self {
        Self { hash, rows_and_size: rows << 8 | u32::from(size), group, check }
    }

    /// The `size` of a term whose name has this length.
    #[inline(always)]
    pub(super) fn size_of_name(bytes: u32) -> u8 {
        match bytes < LONG_NAME.into() {
            true => bytes as u8,
            false => LONG_NAME + (u32::BITS - bytes.leading_zeros()) as u8,
        }
    }

    fn size(self) -> u8 {
        self.rows_and_size as u8
    }

    /// The size of a numbered feature's largest value in the chunk. It means nothing for other
    /// terms.
    pub fn largest(self) -> Magnitude {
        Magnitude(self.size())
    }

    /// The most bytes that the term's name can take on a page of the catalogue.
    pub fn page_bytes(self) -> u64 {
        match self.size().checked_sub(LONG_NAME) {
            _ if self.group == NUMBERED => 1 + index_name(&self.key().to_le_bytes()).len() as u64,
            None => 1 + u64::from(self.size()),
            Some(bits) => 5 + (1 << bits.min(32)),
        }
    }

    /// The key of a term of text, or the [`rotamax_kernel::mix`] of a numbered feature's. Terms that are
    /// equally common are numbered in this order. A higher hash never has a lower bucket, so the order
    /// does not depend on how the buckets are shared out.
    pub fn hash(self) -> u64 {
        self.hash
    }

    /// What tells it from another term that has the same [`Self::hash`].
    pub fn check(self) -> u16 {
        self.check
    }

    pub fn key(self) -> u64 {
        if self.group == NUMBERED { unmix(self.hash) } else { self.hash }
    }

    /// The group of features that it belongs to, or [`NUMBERED`].
    pub fn group(self) -> u16 {
        self.group
    }

    /// The number of the chunk's rows that have the term.
    pub fn rows(self) -> u64 {
        (self.rows_and_size >> 8).into()
    }
}

/// Makes a term list. `terms` and `rows` must be in the order of their prefixes. `hash_of` and `describe` say
/// what a term is.
#[inline]
pub(super) fn write<T>(
    (mut terms, mut rows): (&[T], &[ListedRows]),
    buckets: u32,
    hash_of: impl Fn(&T) -> u64,
    describe: impl Fn(&T) -> ListedTerm,
) -> Vec<u8> {
    let body_bytes = LARGE_ENTRY_BYTES as usize * (terms.len() + rows.len());
    let (mut list, mut writer) = (SectionWriter::new(buckets, body_bytes), BucketWriter::default());
    for bucket in 0..buckets {
        let is_in_bucket = |hash| bucket_of(hash, buckets) == bucket;
        let (its_terms, its_rows);
        (its_terms, terms) = terms.split_at(count_first(terms, |it| is_in_bucket(hash_of(it))));
        (its_rows, rows) = rows.split_at(count_first(rows, |it| is_in_bucket(it.identity().0)));
        if its_terms.len() + its_rows.len() > 0 {
            writer.terms.clear();
            writer.terms.extend(its_terms.iter().map(&describe));
            writer.write(its_rows, list.section(bucket));
        }
    }
    assert!(terms.is_empty() && rows.is_empty(), "the entries are not in order");
    list.finish()
}

fn count_first<T>(items: &[T], is_counted: impl Fn(&T) -> bool) -> usize {
    items.iter().take_while(|it| is_counted(it)).count()
}

/// Writes the section of one bucket after another.
#[derive(Default)]
struct BucketWriter {
    terms: Vec<ListedTerm>,
    /// Where the terms of each prefix start.
    starts: Vec<u32>,
}

impl BucketWriter {
    fn write(&mut self, rows: &[ListedRows], out: &mut Vec<u8>) {
        let Self { terms, starts } = self;
        starts.resize(starts.len().max(terms.len() + 1), 0);
        let (mut prefixes, mut last) = (0, u32::MAX);
        for (place, term) in (0..).zip(&*terms) {
            let prefix = prefix_of(term.hash).into();
            starts[prefixes] = place;
            prefixes += usize::from(prefix != std::mem::replace(&mut last, prefix));
        }
        starts[prefixes] = terms.len() as u32;
        [terms.len(), rows.len(), prefixes].iter().for_each(|&it| varint::write(out, it as u64));
        let mut last = 0;
        for &[start, end] in starts[..=prefixes].array_windows() {
            let prefix = prefix_of(terms[start as usize].hash);
            varint::write(out, (prefix - std::mem::replace(&mut last, prefix)).into());
            varint::write(out, (end - start).into());
        }
        out.extend(terms.iter().flat_map(|it| (it.hash << 16 | u64::from(it.check)).to_le_bytes()));
        out.extend(terms.iter().map(|term| {
            let group = term.group.min(GROUP_MASK.into()) as u8;
            let has_count = u8::from(term.rows() != 1);
            term.size().min(SIZE_MASK) | group << GROUP_SHIFT | (HAS_ROW_COUNT * has_count)
        }));
        out.extend_from_slice(cast_slice(rows));
        for terms in terms.chunks(64) {
            // No processor can predict which terms have a size or a count, so those are always written.
            let (extras, mut end) = (&mut [0; 64 * MOST_EXTRA_BYTES], 0);
            for term in terms {
                extras[end] = term.size();
                end += usize::from(term.size() >= SIZE_MASK);
                if term.group >= GROUP_MASK.into() {
                    extras[end..end + 2].copy_from_slice(&term.group.to_le_bytes());
                    end += 2;
                }
                let mut rows = term.rows();
                while rows >= 0x80 {
                    (extras[end], end, rows) = (rows as u8 | 0x80, end + 1, rows >> 7);
                }
                extras[end] = rows as u8;
                end += usize::from(term.rows() != 1);
            }
            out.extend_from_slice(&extras[..end]);
        }
    }
}

/// How many entries one section of a term list has.
pub(crate) fn listed_entries(mut section: &[u8]) -> u64 {
    let most = section.len() as u64 / LEAST_ENTRY_BYTES;
    let mut count = || varint::take(&mut section).unwrap_or(0);
    count().saturating_add(count()).min(most)
}

/// Reads one section of a term list after another.
#[derive(Default)]
pub(crate) struct BucketReader {
    terms: Vec<ListedTerm>,
    /// For each term, the step of its prefix from that of the term before.
    steps: Vec<u16>,
}

impl BucketReader {
    /// The section's terms, and its entries for rows.
    pub fn read<'a>(&mut self, section: &'a [u8]) -> Result<(&[ListedTerm], &'a [ListedRows])> {
        self.terms.clear();
        let rows = if section.is_empty() { Some(&[][..]) } else { self.take(section) };
        Ok((&self.terms, rows.ok_or_else(record::damaged)?))
    }

    fn take<'a>(&mut self, mut bytes: &'a [u8]) -> Option<&'a [ListedRows]> {
        let most = bytes.len() as u64 / LEAST_ENTRY_BYTES;
        let mut count = || Some(varint::take(&mut bytes).filter(|&it| it <= most)? as usize);
        let (terms, rows, prefixes, mut start) = (count()?, count()?, count()?, 0_usize);
        self.steps.clear();
        self.steps.resize(terms, 0);
        for _ in 0..prefixes {
            *self.steps.get_mut(start)? = varint::take(&mut bytes)? as u16;
            start = start.saturating_add(varint::take(&mut bytes)? as usize);
        }
        let (hashes, notes) = (bytes.split_off(..8 * terms)?, bytes.split_off(..terms)?);
        let rows = cast_slice(bytes.split_off(..size_of::<ListedRows>() * rows)?);

        let (extras, mut end, mut prefix) = (bytes, 0, 0_u16);
        let extra = |at: usize| extras.get(at).copied().unwrap_or(0);
        let parts = hashes.as_chunks().0.iter().zip(notes).zip(&self.steps);
        self.terms.extend(parts.map(|((&hash, &note), &step)| {
            let (has_size, has_count) = (note & SIZE_MASK == SIZE_MASK, note >= HAS_ROW_COUNT);
            let size = select_unpredictable(has_size, extra(end), note & SIZE_MASK);
            end += usize::from(has_size);
            let mut group = u16::from(note >> GROUP_SHIFT & GROUP_MASK);
            if group == u16::from(GROUP_MASK) {
                group = u16::from_le_bytes([extra(end), extra(end + 1)]) & NUMBERED;
                end += 2;
            }
            let mut rows = u32::from(select_unpredictable(has_count, extra(end), 1));
            if rows >= 0x80 {
                let mut rest = &extras[end..];
                rows = varint::take(&mut rest).unwrap_or(0) as u32;
                end = extras.len() - rest.len() - 1;
            }
            end += usize::from(has_count);
            prefix = prefix.wrapping_add(step);
            let word = u64::from_le_bytes(hash);
            ListedTerm::new((u64::from(prefix) << 48 | word >> 16, word as u16), group, rows, size)
        }));
        (start == terms && end == extras.len()).then_some(rows)
    }

    /// Calls `visit` with every term of a whole list.
    pub fn visit_terms(list: &[u8], buckets: u32, mut visit: impl FnMut(ListedTerm)) -> Result<()> {
        let mut reader = Self::default();
        for bucket in 0..buckets {
            let terms = reader.read(crate::sections::section(list, bucket)?)?.0;
            terms.iter().copied().for_each(&mut visit);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rotamax_kernel::mix;

    use super::*;

    fn list_of(terms: &mut [ListedTerm], buckets: u32) -> Vec<u8> {
        terms.sort_by_key(|term| prefix_of(term.hash));
        write((terms, &[]), buckets, |term| term.hash, |&term| term)
    }

    proptest! {
        #[test]
        fn any_terms_are_read_back(
            terms in prop::collection::vec((
                prop_oneof![any::<u64>(), 0..1_u64 << 50, Just(u64::MAX)],
                any::<u16>(),
                prop_oneof![0..5_u16, 0..=NUMBERED],
                prop_oneof![0..3_u32, 120..140_u32, 0..1_u32 << 18],
                prop_oneof![25..35_u8, any::<u8>()],
            ), 0..400),
            buckets in prop_oneof![1..20_u32, Just(4096)],
        ) {
            let term = |(hash, check, group, rows, size)| ListedTerm::new((hash, check), group, rows, size);
            let (mut terms, mut read) = (Vec::from_iter(terms.into_iter().map(term)), Vec::new());
            let list = list_of(&mut terms, buckets);
            BucketReader::visit_terms(&list, buckets, |term| read.push(term)).unwrap();
            let entries = |bucket| listed_entries(crate::sections::section(&list, bucket).unwrap());
            prop_assert_eq!((0..buckets).map(entries).sum::<u64>(), terms.len() as u64);
            prop_assert_eq!(read, terms);
        }
    }

    #[test]
    fn a_term_of_a_large_chunk_takes_under_ten_bytes() {
        let term = |it: u32| ListedTerm::new((mix(it.into()), 7), 1, 1 + it % 5 / 4, 12);
        let mut terms = Vec::from_iter((0..500_000).map(term));
        assert!(list_of(&mut terms, 4096).len() < 500_000 * 96 / 10);
    }
}
