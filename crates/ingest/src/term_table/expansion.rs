//! Expands coded rows some at a time, so that the cache misses of their terms overlap.

use std::ops::Range;

use rotamax_algorithm::{PaddedRow, varint};
use rotamax_base::Result;
use rotamax_features::run_key;
use rotamax_kernel::prefetch;
use rotamax_sources::{TermRule, record::damaged};

use super::{
    TermTable, TextShape, Weighing, Word,
    tags::{self, PADDING_BYTES, SHORT, UNUSED},
};

/// A batch ends once it has this many terms and other fields.
const BATCH_TERMS: usize = 1024;
/// Entries of the table are prefetched this many terms ahead.
const AHEAD: usize = 32;

/// A part of a row.
enum Field {
    Text {
        /// The place of its first term in the batch.
        start: usize,
        shape: TextShape,
        group: u16,
        /// Its entries of [`Batch::repeats`].
        repeats: Range<usize>,
    },
    Nonzero(u32, f32),
    EndOfRow,
}

/// The rows that have been read, and have still to be looked up in the table.
pub(super) struct Batch<'a> {
    table: &'a TermTable,
    fields: Vec<Field>,
    /// The tag, the feature and the factor of each term of the texts. An unused term's factor is zero.
    tags: Vec<u8>,
    features: Vec<u32>,
    factors: Vec<f32>,
    /// The place of each term that counts several times, and its number of repeats.
    repeats: Vec<(usize, u64)>,
    /// The key and the place of each run that the table has.
    sought: Vec<(u64, usize)>,
    /// The places of the other terms that are used, and that are not words of the table.
    rare: Vec<usize>,
    /// The keys of one text's words, and of the runs that start at them.
    keys: [Vec<u64>; 2],
    padded: Vec<u8>,
    row: PaddedRow,
}

impl<'a> Batch<'a> {
    pub fn new(table: &'a TermTable) -> Self {
        let (fields, tags, features, factors, repeats, sought, rare, keys, padded, row) =
            Default::default();
        Self { table, fields, tags, features, factors, repeats, sought, rare, keys, padded, row }
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.tags.len() + self.fields.len() >= BATCH_TERMS
    }

    /// Reads a coded row.
    #[inline(always)]
    pub fn add(&mut self, coded: &[u8]) -> Result<()> {
        let mut padded = std::mem::take(&mut self.padded);
        padded.clear();
        padded.extend_from_slice(coded);
        padded.extend([0; PADDING_BYTES]);
        let rest = self.add_fields(&padded).map(<[u8]>::len);
        self.padded = padded;
        self.fields.push(Field::EndOfRow);
        if rest == Some(PADDING_BYTES) { Ok(()) } else { Err(damaged()) }
    }

    /// Returns the bytes that are left.
    #[inline(always)]
    fn add_fields<'b>(&mut self, mut bytes: &'b [u8]) -> Option<&'b [u8]> {
        let (table, float) = (self.table, |it: &mut &[u8]| {
            it.split_off(..4).map(bytemuck::pod_read_unaligned::<f32>)
        });
        for (group, &(weighing, scale)) in table.weighings.iter().enumerate() {
            let length = varint::take(&mut bytes)? as usize;
            match weighing {
                _ if length == 0 => {}
                Weighing::Text { longest_run } => {
                    let words = Some(length).filter(|&it| it <= bytes.len())?;
                    self.add_text(
                        &mut bytes,
                        TextShape::new(words, longest_run, table.rule),
                        group as u16,
                    )?;
                }
                Weighing::Category => {
                    let Some(code) = varint::take(&mut bytes)?.checked_sub(1) else { continue };
                    let factor = if code % 2 == 1 { float(&mut bytes)? } else { 1.0 };
                    self.fields.push(Field::Nonzero((code / 2) as u32, factor * scale));
                }
                Weighing::Number => {
                    let number = float(&mut bytes)?;
                    for (place, value) in table.groups.nonzeros_of_number(group as u16, number) {
                        self.fields.push(Field::Nonzero(table.first_bins[group] + place, value));
                    }
                }
            }
        }
        Some(bytes)
    }

    #[inline(always)]
    fn add_text(&mut self, bytes: &mut &[u8], shape: TextShape, group: u16) -> Option<()> {
        let (table, start, first_repeat) = (self.table, self.tags.len(), self.repeats.len());
        tags::read(bytes, (shape, table.wide_bytes), (&mut self.tags, &mut self.features))?;
        for &word in &self.features[start..start + shape.words] {
            prefetch(table.words.as_ptr().wrapping_add((word as usize).min(table.words.len())), 1);
        }
        if table.rule == TermRule::Plain {
            for _ in 0..varint::take(bytes)? {
                let place = Some(varint::take(bytes)? as usize).filter(|&it| it < shape.terms)?;
                self.repeats.push((start + place, varint::take(bytes)?.min(shape.terms as u64)));
            }
        }
        let repeats = first_repeat..self.repeats.len();
        self.fields.push(Field::Text { start, shape, group, repeats });
        Some(())
    }

    /// Gives `each` the rows that have been added, and forgets them.
    #[inline(always)]
    pub fn finish(&mut self, each: &mut impl FnMut(&mut PaddedRow) -> Result<()>) -> Result<()> {
        self.look_up().ok_or_else(damaged)?;
        let Self { table, fields, features, factors, repeats, row, .. } = self;
        for field in fields.drain(..) {
            match field {
                Field::Text { start, shape, group, repeats: its_repeats } => {
                    for &(place, count) in &repeats[its_repeats] {
                        let once = factors[place];
                        (0..count).for_each(|_| factors[place] += once);
                    }
                    let (terms, scale) = (start..start + shape.terms, table.groups.scale(group));
                    if table.rule == TermRule::Early {
                        let weights = table.groups.early_weights(group, shape.words);
                        factors[terms.clone()].iter_mut().zip(weights).for_each(|(a, b)| *a *= b);
                    }
                    add_scaled(&features[terms.clone()], &factors[terms], scale, row);
                }
                Field::Nonzero(feature, value) => row.push(feature, value),
                Field::EndOfRow => {
                    each(row)?;
                    row.clear();
                }
            }
        }
        self.tags.clear();
        self.features.clear();
        self.repeats.clear();
        Ok(())
    }

    /// Finds every term's feature and factor. Returns `None` if one that is used has none.
    #[inline(always)]
    fn look_up(&mut self) -> Option<()> {
        let Self { table, fields, tags, features, factors, sought, rare, keys, .. } = self;
        let ([of_words, of_runs], table_terms) = (keys, table.words.len() - 1);
        factors.clear();
        factors.resize(tags.len(), 0.0);
        sought.resize(sought.len().max(tags.len()), (0, 0));
        rare.resize(rare.len().max(tags.len()), 0);
        // No processor can predict the tags. So each list gets every term, and only moves on past some.
        let (sought, rare, mut sought_count, mut rare_count) =
            (&mut sought[..], &mut rare[..], 0, 0);
        for field in fields.iter() {
            let &Field::Text { start, shape, .. } = field else { continue };
            let (words, mut first_run) = (start..start + shape.words, start + shape.words);
            of_words.resize(shape.words, 0);
            let terms = tags[words.clone()].iter().zip(&features[words.clone()]);
            let results = factors[words].iter_mut().zip(of_words.iter_mut());
            for (place, ((&tag, &feature), (factor, key))) in (start..).zip(terms.zip(results)) {
                let word: Word = table.words[(feature as usize).min(table_terms)];
                *key = word.key;
                *factor = f32::from_bits(word.factor.to_bits() * u32::from(tag != UNUSED));
                rare[rare_count] = place;
                rare_count += usize::from((tag != UNUSED) & (feature as usize >= table_terms));
            }
            for (place, &tag) in (first_run..).zip(&tags[first_run..start + shape.terms]) {
                rare[rare_count] = place;
                rare_count += usize::from(tag > SHORT);
            }
            of_runs.clone_from(of_words);
            for last_word in 1..shape.longest_run {
                let runs = of_runs.iter_mut().zip(&of_words[last_word..]).zip(&tags[first_run..]);
                for (place, ((key, &last), &tag)) in (first_run..).zip(runs) {
                    *key = run_key(*key, last);
                    sought[sought_count] = (*key, place);
                    sought_count += usize::from(tag == SHORT);
                }
                first_run += shape.words - last_word;
            }
        }
        let sought = &sought[..sought_count];
        sought.iter().take(AHEAD).for_each(|it| table.runs.prefetch(it.0));
        for &place in &rare[..rare_count] {
            factors[place] = Some(table.factor_of_rare(features[place])).filter(|&it| it != 0.0)?;
        }
        for (number, &(key, place)) in sought.iter().enumerate() {
            sought.get(number + AHEAD).inspect(|ahead| table.runs.prefetch(ahead.0));
            let run = table.runs.get(key)?;
            (features[place], factors[place]) = (run.feature, f32::from_bits(run.factor));
        }
        Some(())
    }
}

/// Appends the terms whose factors are not zero, with values whose length is `scale`.
#[inline(always)]
fn add_scaled(features: &[u32], factors: &[f32], scale: f32, row: &mut PaddedRow) {
    let ((kept_features, values), mut kept, mut squares) = (row.room(features.len()), 0, 0.0);
    let values = &mut values[..kept_features.len()];
    for (&feature, &factor) in features.iter().zip(factors) {
        (kept_features[kept], values[kept]) = (feature, factor);
        (kept, squares) = (kept + usize::from(factor.to_bits() != 0), squares + factor * factor);
    }
    row.keep_scaled(kept, scale / f32::sqrt(squares));
}
