//! Gives a chunk's rows of text, or of a table, their features and values. The values are those that
//! [`FeatureGroups::weigh`] gives a query, but for the order of the additions.

use rotamax_algorithm::{PaddedRow, varint};
use rotamax_base::Result;
use rotamax_features::FeatureGroups;
use rotamax_kernel::prefetch;
use rotamax_sources::record::damaged;

use super::replies::{Replies, foreign_rows};
use crate::chunk::{ChunkReader, Occurrences};

/// How the terms of one group become values.
#[derive(Clone, Copy)]
enum Weighing {
    /// They are brought to unit length. A term has up to this many words.
    Text {
        longest_run: usize,
    },
    Category,
    Number,
}

/// Takes a chunk's rows in order.
pub(super) struct TextRows<'a> {
    groups: &'a FeatureGroups,
    /// The weighing and the scale of each group that has terms.
    weighings: Vec<(Weighing, f32)>,
    occurrences: Occurrences<'a>,
    /// The local number and the factor of each repeat in one text.
    repeats: Vec<(u32, f32)>,
}

impl<'a> TextRows<'a> {
    pub fn new(groups: &'a FeatureGroups, chunk: &ChunkReader<'a>) -> Self {
        let weighing = |group| match groups.bins(group) {
            0 if groups.is_text(group) => {
                Weighing::Text { longest_run: groups.longest_run(group) as usize }
            }
            0 => Weighing::Category,
            _ => Weighing::Number,
        };
        let with_terms = (0..groups.len() as u16).filter(|&group| !groups.is_vector(group));
        let weighings = with_terms.map(|group| (weighing(group), groups.scale(group))).collect();
        Self { groups, weighings, occurrences: chunk.occurrences, repeats: Vec::new() }
    }

    /// Takes the next row's record, up to its vectors. It appends the non-zeros to `row`, and returns
    /// the sample weight.
    #[inline(always)]
    pub fn take(
        &mut self,
        records: &mut &[u8],
        replies: &mut Replies,
        row: &mut PaddedRow,
    ) -> Result<f32> {
        let weight = varint::take(records).ok_or_else(damaged)? as u32 ^ 1_f32.to_bits();
        for group in 0..self.weighings.len() {
            let length = varint::take(records).ok_or_else(damaged)? as u32 as usize;
            match self.weighings[group] {
                _ if length == 0 => {}
                (Weighing::Text { longest_run }, scale) => {
                    self.add_text(length, longest_run.min(length), scale, replies, row)?;
                }
                (weighing, scale) => {
                    let occurrences = self.occurrences.take(1)?;
                    prefetch(
                        replies
                            .features
                            .as_ptr()
                            .wrapping_add(occurrences.get(Occurrences::AHEAD).0),
                        1,
                    );
                    let feature =
                        replies.features.get(occurrences.get(0).0).ok_or_else(foreign_rows)?;
                    if let Weighing::Number = weighing {
                        let number = bytemuck::pod_read_unaligned(
                            records.split_off(..4).ok_or_else(damaged)?,
                        );
                        let (bin, value, of_next) =
                            self.groups.share_between_bins(group as u16, number);
                        row.push(feature.number + bin, value);
                        if let Some(value) = of_next {
                            row.push(feature.number + bin + 1, value);
                        }
                    } else if feature.factor != 0.0 {
                        row.push(feature.number, feature.factor * scale);
                    }
                }
            }
        }
        Ok(f32::from_bits(weight))
    }

    /// Appends the terms of a text that has this many `words`, or runs of characters.
    #[inline(always)]
    fn add_text(
        &mut self,
        words: usize,
        longest_run: usize,
        scale: f32,
        replies: &mut Replies,
        row: &mut PaddedRow,
    ) -> Result<()> {
        let count = longest_run * (2 * words + 1 - longest_run) / 2;
        let (occurrences, table) = (self.occurrences.take(count)?, &mut replies.features[..]);

        // No processor can predict which terms are repeats or were dropped. So these loops write every
        // term, and only move on past those that they want.
        if self.repeats.len() < count {
            self.repeats.resize(count, (0, 0.0));
        }
        let (repeats, mut found) = (&mut self.repeats[..count], 0);
        for place in 0..count {
            prefetch(table.as_ptr().wrapping_add(occurrences.get(place + Occurrences::AHEAD).0), 1);
            let (term, is_repeat) = occurrences.get(place);
            repeats[found] = (term as u32, table.get(term).ok_or_else(foreign_rows)?.factor);
            found += usize::from(is_repeat);
        }
        // While this text is read, a term's factor is multiplied by its count.
        repeats[..found].iter().for_each(|&(term, factor)| table[term as usize].factor += factor);
        let (features, values) = row.room(count - found);
        let (mut kept, mut squares, mut signs) = (0, 0.0, 0);
        for place in 0..count {
            let (term, is_repeat) = occurrences.get(place);
            let bits = table[term].factor.to_bits() & u32::from(is_repeat).wrapping_sub(1);
            let value = f32::from_bits(bits).abs();
            (features[kept], values[kept]) = (table[term].number, value);
            (kept, squares, signs) =
                (kept + usize::from(bits != 0), squares + value * value, signs | bits);
        }
        repeats[..found].iter().for_each(|&(term, factor)| table[term as usize].factor = factor);
        row.keep_scaled(kept, scale / f32::sqrt(squares));

        if signs >> 31 == 1 {
            supply_names(occurrences, words, longest_run, replies)
        } else {
            Ok(())
        }
    }
}

/// Supplies the names of those of a text's terms that need it.
#[inline(never)]
fn supply_names(
    occurrences: Occurrences,
    words: usize,
    longest_run: usize,
    replies: &mut Replies,
) -> Result<()> {
    let (term_at, mut place) = (|place| occurrences.get(place).0, 0);
    for run in 1..longest_run + 1 {
        for first in 0..words + 1 - run {
            replies.supply_name(term_at(place), (first..first + run).map(term_at))?;
            place += 1;
        }
    }
    Ok(())
}
