//! What the shards' replies say about one chunk: the feature of each term, the names that the chunk
//! must supply, and the shuffle key of each row.

use rotamax_algorithm::{PaddedRow, varint};
use rotamax_base::{Error, Result};
use rotamax_features::Pages;
use rotamax_kernel::prefetch;

use crate::{
    Numbering,
    chunk::{ChunkNames, ChunkReader},
    kept_ranks::RankFinder,
    shard::Rank,
    sparse_numbers::SparseNumbers,
};

/// The place of a term's feature is prefetched this many terms ahead.
const AHEAD: usize = 16;

pub(crate) fn foreign_rows() -> Error {
    Error::damaged("the rows are not the ones that the catalogue was made from")
}

/// What has become of one of a chunk's terms. Rows read these at random, so they are kept small.
#[derive(Clone, Copy, Default)]
pub(super) struct LocalFeature {
    pub number: u32,
    /// The factor on the term's count or value. It is zero if the term was dropped, and negative while
    /// the chunk has still to supply its name.
    pub factor: f32,
}

/// See the [module](self).
pub(super) struct Replies<'a> {
    pub shuffle_keys: Vec<u64>,
    /// The feature of each local number.
    pub features: Vec<LocalFeature>,
    /// For each group that is a number column, the feature of its first bin.
    pub first_bins: Vec<u32>,
    names: ChunkNames<'a>,
    paging: Pages,
    /// For each page, the names that have been supplied, each after its feature's number.
    pages: Vec<Vec<u8>>,
}

impl<'a> Replies<'a> {
    /// Numbers the chunk's terms and the copies of its rows, given its `ranks` from each shard. It
    /// supplies all names but those of the terms of texts, which its rows supply if it has any.
    #[inline(always)]
    pub fn read(
        chunk: &ChunkReader<'a>,
        ranks: &[&[u8]],
        shards: &[RankFinder],
        numbering: &Numbering,
    ) -> Result<Self> {
        if ranks.len() != shards.len() {
            return Err(foreign_rows());
        }
        let (paging, groups) = (Pages::new(numbering.stats().shape.features), &numbering.groups);
        let mut replies = Self {
            shuffle_keys: vec![0; chunk.hashed_rows.len()],
            features: vec![LocalFeature::default(); chunk.terms],
            first_bins: vec![0; groups.as_ref().map_or(0, |groups| groups.len())],
            names: chunk.names()?,
            paging,
            pages: vec![Vec::new(); paging.count() as usize],
        };
        let has_no_rows = chunk.hashed_rows.is_empty();
        // The groups of texts come first.
        let texts = groups
            .iter()
            .flat_map(|it| (0..it.len() as u16).filter(|&group| it.is_text(group)))
            .count();
        let (all_numbers, mut first_copies) = (chunk.local_numbers(), vec![0; chunk.copies.len()]);
        let (mut local_numbers, mut copies_left) = (&all_numbers[..], &mut first_copies[..]);
        let (mut listed, mut kept_ranks) = (Vec::new(), Vec::new());
        for (shard, mut section) in shards.iter().zip(ranks.iter().copied()) {
            let mut take = || SparseNumbers::take(&mut section).ok_or_else(foreign_rows);
            let (to_terms, to_rows) = (take()?, take()?);
            let copies = copies_left.split_off_mut(..to_rows.count).ok_or_else(foreign_rows)?;
            to_rows.try_for_each(|place, earlier| {
                copies.get_mut(place).map(|it| *it = earlier).ok_or_else(foreign_rows)
            })?;
            let terms = local_numbers.split_off(..to_terms.count).ok_or_else(foreign_rows)?;
            listed.clear();
            kept_ranks.clear();
            to_terms.try_for_each(|place, reply| -> Result<()> {
                let term = *terms.get(place).ok_or_else(foreign_rows)?;
                listed.push((term, Rank(reply).is_first_occurrence()));
                kept_ranks.push(Rank(reply).get());
                Ok(())
            })?;
            shard.try_for_each(
                &kept_ranks,
                #[inline(always)]
                |place, feature| -> Result<()> {
                    if let Some(&(ahead, _)) = listed.get(place + AHEAD) {
                        prefetch(replies.features.as_ptr().wrapping_add(ahead as usize), 1);
                    }
                    let (term, is_first) = (listed[place].0 as usize, listed[place].1);
                    let sign = u32::from(is_first) << 31;
                    let local = replies.features.get_mut(term).ok_or_else(foreign_rows)?;
                    *local = LocalFeature {
                        number: feature.number,
                        factor: f32::from_bits(feature.factor.to_bits() | sign) + 0.0,
                    };
                    if (usize::from(feature.group) >= texts || has_no_rows) && feature.factor != 0.0
                    {
                        if let Some(groups) = groups {
                            replies.first_bins[usize::from(feature.group)] = feature.number;
                            let name = replies.names.get(term)?;
                            local.factor *= groups
                                .damping(feature.group, || groups.term_key(feature.group, name));
                        }
                        replies.supply_name(term, [term].into_iter())?;
                    }
                    Ok(())
                },
            )?;
        }
        if !local_numbers.is_empty() || !copies_left.is_empty() {
            return Err(foreign_rows());
        }
        replies.number_copies(chunk, &first_copies).ok_or_else(foreign_rows)?;
        Ok(replies)
    }

    /// Gives each row its shuffle key. `first_copies` has the copy number of the first row of each entry.
    fn number_copies(&mut self, chunk: &ChunkReader, first_copies: &[u32]) -> Option<()> {
        let mut rows = chunk.hashed_rows;
        for (&count, first) in chunk.copies.iter().zip(first_copies) {
            for (row, copy) in rows.split_off(..count.into())?.iter().zip(0..) {
                *self.shuffle_keys.get_mut(row.position())? =
                    row.shuffle_key(first.wrapping_add(copy));
            }
        }
        Some(())
    }

    /// Sends a term's name to its page, if the chunk has still to do so. The name is those of `words`,
    /// with spaces between them. All these are local numbers.
    #[inline(always)]
    pub fn supply_name(
        &mut self,
        term: usize,
        words: impl Iterator<Item = usize> + Clone,
    ) -> Result<()> {
        let LocalFeature { number, factor } = &mut self.features[term];
        if *factor >= 0.0 {
            return Ok(());
        }
        *factor = -*factor;
        let (page, mut bytes) = (&mut self.pages[self.paging.page_of(*number) as usize], 0);
        for word in words.clone() {
            bytes += self.names.get(word)?.len() + 1;
        }
        page.extend_from_slice(&number.to_le_bytes());
        varint::write(page, bytes as u64 - 1);
        for word in words {
            page.extend_from_slice(self.names.get(word)?);
            page.push(b' ');
        }
        page.pop();
        Ok(())
    }

    /// Appends a row of numbered features, given as local numbers and values.
    #[inline(always)]
    pub fn number_row(&self, terms: &[u32], given: &[f32], row: &mut PaddedRow) -> Result<()> {
        let ((features, values), mut kept) = (row.room(terms.len()), 0);
        for (&term, &value) in terms.iter().zip(given) {
            let feature = self.features.get(term as usize).ok_or_else(foreign_rows)?;
            (features[kept], values[kept]) = (feature.number, value);
            kept += usize::from(feature.factor != 0.0);
        }
        row.keep_scaled(kept, 1.0);
        Ok(())
    }

    /// For each page, the names that the chunk has supplied.
    pub fn into_pages(self) -> Vec<Vec<u8>> {
        self.pages
    }
}
