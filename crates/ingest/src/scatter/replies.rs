//! What the shards' replies say about one chunk: the feature of each term, the names that the chunk
//! must supply, and the shuffle key of each row.

use rotamax_algorithm::{PaddedRow, varint};
use rotamax_base::{Error, Result};
use rotamax_features::Pages;

use crate::{
    Numbering,
    chunk::{ChunkNames, ChunkReader, Entry},
    kept_ranks::RankFinder,
    shard::Rank,
};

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
        let (mut entries, mut rows) = (chunk.entries(), chunk.hashed_rows);
        let count: usize = ranks.iter().map(|section| Rank::all_in(section).len()).sum();
        if ranks.len() != shards.len() || count != entries.len() {
            return Err(foreign_rows());
        }
        let (paging, groups) = (Pages::new(numbering.stats().shape.features), &numbering.groups);
        let mut replies = Self {
            shuffle_keys: vec![0; rows.len()],
            features: vec![LocalFeature::default(); chunk.terms],
            first_bins: vec![0; groups.as_ref().map_or(0, |groups| groups.len())],
            names: chunk.names()?,
            paging,
            pages: vec![Vec::new(); paging.count() as usize],
        };
        let has_no_rows = rows.is_empty();
        // The groups of texts come first.
        let texts = groups
            .iter()
            .flat_map(|it| (0..it.len() as u16).filter(|&group| it.is_text(group)))
            .count();
        for (shard, section) in shards.iter().zip(ranks) {
            shard.prefetch_for(Rank::all_in(section).len());
            for (rank, entry) in Rank::all_in(section).zip(&mut entries) {
                let term = match entry {
                    Entry::Term(term) => term,
                    Entry::Rows(count) => {
                        for (row, copy) in
                            rows.split_off(..count).ok_or_else(foreign_rows)?.iter().zip(0..)
                        {
                            *replies
                                .shuffle_keys
                                .get_mut(row.position())
                                .ok_or_else(foreign_rows)? =
                                row.shuffle_key(rank.first_copy_number().wrapping_add(copy));
                        }
                        continue;
                    }
                };
                let feature = shard.feature(rank.get());
                let sign = u32::from(rank.is_first_occurrence()) << 31;
                let local = replies.features.get_mut(term).ok_or_else(foreign_rows)?;
                *local = LocalFeature {
                    number: feature.number,
                    factor: f32::from_bits(feature.factor.to_bits() | sign) + 0.0,
                };
                if (usize::from(feature.group) >= texts || has_no_rows) && feature.factor != 0.0 {
                    if let Some(groups) = groups {
                        replies.first_bins[usize::from(feature.group)] = feature.number;
                        let name = replies.names.get(term)?;
                        local.factor *=
                            groups.damping(feature.group, || groups.term_key(feature.group, name));
                    }
                    replies.supply_name(term, [term].into_iter())?;
                }
            }
        }
        Ok(replies)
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
