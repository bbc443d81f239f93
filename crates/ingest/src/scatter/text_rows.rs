//! Gives a chunk's rows of text, or of a table, their features and values. The values are those that
//! [`FeatureGroups::weigh`] gives a query, but for the order of the additions.

use rotamax_algorithm::{PaddedRow, varint};
use rotamax_base::Result;
use rotamax_features::FeatureGroups;
use rotamax_kernel::prefetch;
use rotamax_sources::{TermRule, record::damaged};

use super::replies::{LocalFeature, Replies, foreign_rows};

/// The features of terms are prefetched this many occurrences ahead.
const AHEAD: usize = 48;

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
    rule: TermRule,
    /// The weighing and the scale of each group that has terms.
    weighings: Vec<(Weighing, f32)>,
    /// The occurrences of the rows that are left.
    occurrences: &'a [u32],
    /// The local number and the factor of each repeat in one text.
    repeats: Vec<(u32, f32)>,
}

impl<'a> TextRows<'a> {
    pub fn new(groups: &'a FeatureGroups, rule: TermRule, occurrences: &'a [u32]) -> Self {
        let weighing = |group| match groups.bins(group) {
            0 if groups.is_text(group) => {
                Weighing::Text { longest_run: groups.longest_run(group) as usize }
            }
            0 => Weighing::Category,
            _ => Weighing::Number,
        };
        let with_terms = (0..groups.len() as u16).filter(|&group| !groups.is_vector(group));
        let weighings = with_terms.map(|group| (weighing(group), groups.scale(group))).collect();
        Self { groups, rule, weighings, occurrences, repeats: Vec::new() }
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
        let head = varint::take(records).ok_or_else(damaged)?;
        for group in 0..self.weighings.len() {
            let length = varint::take(records).ok_or_else(damaged)? as u32 as usize;
            match self.weighings[group] {
                _ if length == 0 => {}
                (Weighing::Text { longest_run }, scale) => {
                    self.add_text(length, longest_run, scale, replies, row)?;
                }
                (Weighing::Category, scale) => {
                    let term = self.take_occurrences(1, replies)?[0] as usize / 2;
                    let feature = replies.features.get(term).ok_or_else(foreign_rows)?;
                    if feature.factor != 0.0 {
                        row.push(feature.number, feature.factor * scale);
                    }
                }
                (Weighing::Number, _) => {
                    let number =
                        bytemuck::pod_read_unaligned(records.split_off(..4).ok_or_else(damaged)?);
                    for (place, value) in self.groups.nonzeros_of_number(group as u16, number) {
                        row.push(replies.first_bins[group] + place, value);
                    }
                }
            }
        }
        Ok((f32::from_bits(head as u32 ^ 1_f32.to_bits()), (head >> 32) as u32))
    }

    #[inline(always)]
    fn take_occurrences(&mut self, count: usize, replies: &Replies) -> Result<&'a [u32]> {
        for &ahead in self.occurrences.get(AHEAD..AHEAD + count).unwrap_or_default() {
            prefetch(replies.features.as_ptr().wrapping_add(ahead as usize / 2), 1);
        }
        self.occurrences.split_off(..count).ok_or_else(damaged)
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
        // The terms of the text's start and end follow the runs, and have names of their own.
        let ends = 2 * usize::from(self.rule == TermRule::Fine && longest_run > 1);
        let longest_run = longest_run.min(words);
        let count = longest_run * (2 * words + 1 - longest_run) / 2 + ends;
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
        let (kept, squares, has_negative) =
            gather(occurrences, table, features, values).ok_or_else(foreign_rows)?;
        self.repeats.iter().for_each(|&(term, factor)| table[term as usize].factor = factor);
        row.keep_scaled(kept, scale / squares.sqrt());

        for end in occurrences[count - ends..].iter().map(|&it| it as usize / 2) {
            replies.supply_name(end, [end].into_iter())?;
        }
        if has_negative {
            supply_names(&occurrences[..count - ends], words, replies)
        } else {
            Ok(())
        }
    }
}

/// Writes the feature and the size of the factor of each term that is neither a repeat nor dropped.
/// Returns how many those are, the sum of the squares, and whether any factor is negative.
///
/// No processor can predict which terms were dropped. So the loop writes every term, and only moves on
/// past those that it wants.
#[inline(never)]
fn gather(
    occurrences: &[u32],
    table: &[LocalFeature],
    features: &mut [u32],
    values: &mut [f32],
) -> Option<(usize, f32, bool)> {
    let (values, mut kept, mut squares, mut signs) = (&mut values[..features.len()], 0, 0.0, 0);
    for &occurrence in occurrences {
        let LocalFeature { number, factor } = *table.get(occurrence as usize / 2)?;
        let bits = factor.to_bits() & (occurrence % 2).wrapping_sub(1);
        let value = f32::from_bits(bits).abs();
        (features[kept], values[kept]) = (number, value);
        (kept, squares, signs) =
            (kept + usize::from(bits != 0), squares + value * value, signs | bits);
    }
    Some((kept, squares, signs >> 31 == 1))
}

/// Supplies the names of those of a text's terms that need it.
#[inline(never)]
fn supply_names(mut occurrences: &[u32], words: usize, replies: &mut Replies) -> Result<()> {
    let (words, term_of) = (&occurrences[..words], |&occurrence: &u32| occurrence as usize / 2);
    for length in 1..=words.len() {
        let Some(runs) = occurrences.split_off(..words.len() + 1 - length) else { break };
        for (run, its_words) in runs.iter().zip(words.windows(length)) {
            replies.supply_name(term_of(run), its_words.iter().map(term_of))?;
        }
    }
    Ok(())
}
