//! Gives a chunk's rows of text, or of a table, their features and values. The values are those that
//! [`FeatureGroups::weigh`] gives a query, but for the order of the additions.
//!
//! It can also code a row, for a [`crate::TermTable`] to give it the same features and values later.

use rotamax_algorithm::{PaddedRow, varint};
use rotamax_base::Result;
use rotamax_features::FeatureGroups;
use rotamax_kernel::prefetch;
use rotamax_sources::{TermRule, record::damaged};

use super::replies::{LocalFeature, Replies, foreign_rows};
use crate::{
    Numbering,
    term_table::{
        TextShape, Weighing,
        tags::{DROPPED, TagWriter, wide_bytes},
    },
};

/// The features of terms are prefetched this many occurrences ahead.
const AHEAD: usize = 48;

/// A text of more terms than this is not coded, so that expanding a row takes little memory.
const MOST_CODED_TERMS: usize = 4096;

/// The result of [`TextRows::code`].
pub(super) struct CodedRow {
    pub weight: f32,
    /// See [`rotamax_algorithm::Row::group`].
    pub group: u32,
    /// How many non-zeros the row has, or `None` if it has not been coded.
    pub nonzeros: Option<usize>,
}

/// Takes a chunk's rows in order.
pub(super) struct TextRows<'a> {
    groups: &'a FeatureGroups,
    rule: TermRule,
    /// The weighing and the scale of each group that has terms.
    weighings: Vec<(Weighing, f32)>,
    /// The occurrences of the rows that are left.
    occurrences: &'a [u32],
    /// The local number and the factor of each repeat in one text.
    repeats: Vec<(u32, f32)>,
    tags: TagWriter,
    /// The least that a non-zero takes in an example block.
    nonzero_bytes: usize,
    /// The features of the text that is being coded, and the place of each repeated one with its repeats.
    features: Vec<u32>,
    repeated: Vec<(usize, f32)>,
}

impl<'a> TextRows<'a> {
    /// Returns `None` if the rows have numbered features.
    pub fn new(numbering: &'a Numbering, occurrences: &'a [u32]) -> Option<Self> {
        let (groups, features) = (numbering.groups.as_ref()?, numbering.stats().shape.features);
        Some(Self {
            groups,
            rule: numbering.term_rule,
            weighings: Weighing::of_all(groups),
            occurrences,
            repeats: Vec::new(),
            tags: TagWriter::new(features, numbering.table_terms),
            nonzero_bytes: wide_bytes(features) + 1,
            features: Vec::new(),
            repeated: Vec::new(),
        })
    }

    /// Takes the next row's record like [`take`](Self::take), and appends its coded form to `out`, unless that
    /// would be larger than its non-zeros. Those are appended to `row` in that case, or if the caller `wants_row`.
    #[inline(always)]
    pub fn code(
        &mut self,
        records: &mut &[u8],
        replies: &mut Replies,
        out: &mut Vec<u8>,
        row: &mut PaddedRow,
        wants_row: bool,
    ) -> Result<CodedRow> {
        let (before, start) = ((*records, self.occurrences), out.len());
        let (weight, group) = take_head(records)?;
        let nonzeros = self.code_groups(records, replies, out)?;
        let nonzeros = nonzeros.filter(|count| out.len() - start <= self.nonzero_bytes * count);
        if nonzeros.is_none() {
            out.truncate(start);
        }
        if wants_row || nonzeros.is_none() {
            (*records, self.occurrences) = before;
            self.take(records, replies, row)?;
        }
        Ok(CodedRow { weight, group, nonzeros })
    }

    /// Returns the row's number of non-zeros, or gives up at a text that is too long.
    #[inline(always)]
    fn code_groups(
        &mut self,
        records: &mut &[u8],
        replies: &mut Replies,
        out: &mut Vec<u8>,
    ) -> Result<Option<usize>> {
        let mut nonzeros = 0;
        for group in 0..self.weighings.len() {
            let length = varint::take(records).ok_or_else(damaged)? as u32 as usize;
            varint::write(out, length as u64);
            match self.weighings[group].0 {
                _ if length == 0 => {}
                Weighing::Text { longest_run } => {
                    let shape = TextShape::new(length, longest_run, self.rule);
                    if shape.terms > MOST_CODED_TERMS {
                        return Ok(None);
                    }
                    nonzeros += self.code_text(shape, replies, out)?;
                }
                Weighing::Category => {
                    let LocalFeature { number, factor } = self.take_category(replies)?;
                    let (is_kept, is_damped) = (factor != 0.0, factor != 1.0);
                    let code = 2 * u64::from(number) + 1 + u64::from(is_damped);
                    varint::write(out, code * u64::from(is_kept));
                    if is_kept && is_damped {
                        out.extend_from_slice(&factor.to_le_bytes());
                    }
                    nonzeros += usize::from(is_kept);
                }
                Weighing::Number => {
                    let number = take_number(records)?;
                    out.extend_from_slice(&number.to_le_bytes());
                    nonzeros += self.groups.nonzeros_of_number(group as u16, number).count();
                }
            }
        }
        Ok(Some(nonzeros))
    }

    /// Returns the text's number of non-zeros.
    #[inline(always)]
    fn code_text(
        &mut self,
        shape: TextShape,
        replies: &mut Replies,
        out: &mut Vec<u8>,
    ) -> Result<usize> {
        let (occurrences, mut signs) = (self.take_occurrences(shape.terms, replies)?, 0);
        self.features.resize(shape.terms, 0);
        for (feature, &occurrence) in self.features.iter_mut().zip(occurrences) {
            let LocalFeature { number, factor } =
                *replies.features.get(occurrence as usize / 2).ok_or_else(foreign_rows)?;
            *feature = number | (DROPPED * u32::from(factor.to_bits() == 0));
            signs |= factor.to_bits();
        }
        if signs >> 31 == 1 {
            supply_names(occurrences, shape, replies)?;
        }
        let nonzeros = self.tags.write(shape, (&mut self.features, occurrences), out);
        if self.rule == TermRule::Plain {
            self.code_repeats(occurrences, &mut replies.features, out);
        }
        Ok(nonzeros)
    }

    /// Appends the places of a text's repeated terms. Their names must have been supplied, because their
    /// factors are negative meanwhile, and count their repeats.
    #[inline(always)]
    fn code_repeats(&mut self, occurrences: &[u32], table: &mut [LocalFeature], out: &mut Vec<u8>) {
        self.repeats.clear();
        self.repeated.clear();
        for term in occurrences.iter().filter(|&it| it % 2 == 1).map(|it| it / 2) {
            let factor = &mut table[term as usize].factor;
            if *factor > 0.0 {
                self.repeats.push((term, std::mem::replace(factor, -1.0)));
            } else if *factor < 0.0 {
                *factor -= 1.0;
            }
        }
        for (place, &occurrence) in occurrences.iter().enumerate() {
            if self.repeated.len() == self.repeats.len() {
                break;
            }
            let factor = table[occurrence as usize / 2].factor;
            if (factor < 0.0) & (occurrence % 2 == 0) {
                self.repeated.push((place, -factor));
            }
        }
        self.repeats.iter().for_each(|&(term, factor)| table[term as usize].factor = factor);
        varint::write(out, self.repeated.len() as u64);
        for &(place, repeats) in &self.repeated {
            varint::write(out, place as u64);
            varint::write(out, repeats as u64);
        }
    }

    /// Takes the next row's record, up to its vectors. It appends the non-zeros to `row`, and returns
    /// the sample weight and the [group](rotamax_algorithm::Row::group).
    #[inline(always)]
    pub fn take(
        &mut self,
        records: &mut &[u8],
        replies: &mut Replies,
        row: &mut PaddedRow,
    ) -> Result<(f32, u32)> {
        let head = take_head(records)?;
        for group in 0..self.weighings.len() {
            let length = varint::take(records).ok_or_else(damaged)? as u32 as usize;
            match self.weighings[group] {
                _ if length == 0 => {}
                (Weighing::Text { longest_run }, _) => {
                    let shape = TextShape::new(length, longest_run, self.rule);
                    self.add_text(shape, group as u16, replies, row)?;
                }
                (Weighing::Category, scale) => {
                    let feature = self.take_category(replies)?;
                    if feature.factor != 0.0 {
                        row.push(feature.number, feature.factor * scale);
                    }
                }
                (Weighing::Number, _) => {
                    let number = take_number(records)?;
                    for (place, value) in self.groups.nonzeros_of_number(group as u16, number) {
                        row.push(replies.first_bins[group] + place, value);
                    }
                }
            }
        }
        Ok(head)
    }

    #[inline(always)]
    fn take_category(&mut self, replies: &Replies) -> Result<LocalFeature> {
        let term = self.take_occurrences(1, replies)?[0] as usize / 2;
        replies.features.get(term).copied().ok_or_else(foreign_rows)
    }

    #[inline(always)]
    fn take_occurrences(&mut self, count: usize, replies: &Replies) -> Result<&'a [u32]> {
        for &ahead in self.occurrences.get(AHEAD..AHEAD + count).unwrap_or_default() {
            prefetch(replies.features.as_ptr().wrapping_add(ahead as usize / 2), 1);
        }
        self.occurrences.split_off(..count).ok_or_else(damaged)
    }

    /// Appends the terms of a text.
    #[inline(always)]
    fn add_text(
        &mut self,
        shape: TextShape,
        group: u16,
        replies: &mut Replies,
        row: &mut PaddedRow,
    ) -> Result<()> {
        let count = shape.terms;
        let (occurrences, table) =
            (self.take_occurrences(count, replies)?, &mut replies.features[..]);

        // While this text is read, a term's factor is multiplied by its count, if the rule counts it.
        self.repeats.clear();
        let counts_repeats = self.rule == TermRule::Plain;
        for &repeat in
            occurrences.iter().filter(|&occurrence| counts_repeats && occurrence % 2 == 1)
        {
            self.repeats.push((
                repeat / 2,
                table.get(repeat as usize / 2).ok_or_else(foreign_rows)?.factor,
            ));
        }
        self.repeats.iter().for_each(|&(term, factor)| table[term as usize].factor += factor);
        let (features, values) = row.room(count - self.repeats.len());
        let gathered = if self.rule == TermRule::Early {
            let weights = self.groups.early_weights(group, shape.words);
            gather(occurrences.iter().copied().zip(weights), table, features, values)
        } else {
            gather(occurrences.iter().map(|&it| (it, 1.0)), table, features, values)
        };
        let (kept, squares, has_negative) = gathered.ok_or_else(foreign_rows)?;
        self.repeats.iter().for_each(|&(term, factor)| table[term as usize].factor = factor);
        row.keep_scaled(kept, self.groups.scale(group) / squares.sqrt());

        if has_negative { supply_names(occurrences, shape, replies) } else { Ok(()) }
    }
}

/// Takes a record's sample weight and its [group](rotamax_algorithm::Row::group).
#[inline(always)]
fn take_head(records: &mut &[u8]) -> Result<(f32, u32)> {
    let head = varint::take(records).ok_or_else(damaged)?;
    Ok((f32::from_bits(head as u32 ^ 1_f32.to_bits()), (head >> 32) as u32))
}

#[inline(always)]
fn take_number(records: &mut &[u8]) -> Result<f32> {
    records.split_off(..4).map(bytemuck::pod_read_unaligned).ok_or_else(damaged)
}

/// Writes the feature and the size of the factor, times the occurrence's weight, of each term that is neither a repeat nor dropped.
/// Returns how many those are, the sum of the squares, and whether any factor is negative.
///
/// No processor can predict which terms were dropped. So the loop writes every term, and only moves on
/// past those that it wants.
#[inline(never)]
fn gather(
    occurrences: impl Iterator<Item = (u32, f32)>,
    table: &[LocalFeature],
    features: &mut [u32],
    values: &mut [f32],
) -> Option<(usize, f32, bool)> {
    let (values, mut kept, mut squares, mut signs) = (&mut values[..features.len()], 0, 0.0, 0);
    for (occurrence, weight) in occurrences {
        let LocalFeature { number, factor } = *table.get(occurrence as usize / 2)?;
        let bits = factor.to_bits() & (occurrence % 2).wrapping_sub(1);
        let value = f32::from_bits(bits).abs() * weight;
        (features[kept], values[kept]) = (number, value);
        (kept, squares, signs) =
            (kept + usize::from(bits != 0), squares + value * value, signs | bits);
    }
    Some((kept, squares, signs >> 31 == 1))
}

/// Supplies the names of those of a text's terms that need it.
#[inline(never)]
fn supply_names(mut occurrences: &[u32], shape: TextShape, replies: &mut Replies) -> Result<()> {
    let (words, term_of) = (&occurrences[..shape.words], |&it: &u32| it as usize / 2);
    for length in 1..=shape.longest_run {
        let runs = occurrences.split_off(..words.len() + 1 - length).expect("they were counted");
        for (run, its_words) in runs.iter().zip(words.windows(length)) {
            replies.supply_name(term_of(run), its_words.iter().map(term_of))?;
        }
    }
    // The terms of the text's start and end have names of their own.
    occurrences.iter().map(term_of).try_for_each(|end| replies.supply_name(end, [end].into_iter()))
}
