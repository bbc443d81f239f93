//! How the terms of one text are coded: first a *tag* of two bits for each, and then the numbers of their
//! features, in as many bytes as the tags say.
//!
//! | Tag | A word | A run of words, or an end |
//! |---|---|---|
//! | [`UNUSED`]: it was dropped, or is a repeat | Two bytes, because its runs may be used | Nothing |
//! | [`SHORT`] | One byte | Nothing: the table has it, and its words |
//! | 2 | Two bytes | Two bytes |
//! | 3 | [`wide_bytes`] | [`wide_bytes`] |

use std::hint::select_unpredictable;

use super::TextShape;

pub(crate) const UNUSED: u8 = 0;
pub(crate) const SHORT: u8 = 1;

/// Stands for the feature of a term that was dropped.
pub(crate) const DROPPED: u32 = u32::MAX;
/// The number of an unused word that was dropped, or whose feature does not fit in two bytes.
const UNNAMED: u32 = 0xffff;

/// The bytes that any of this many features fits in.
pub(crate) fn wide_bytes(features: u32) -> usize {
    features.max(1 << 8).ilog2() as usize / 8 + 1
}

/// For each tag of a word and then of a run, how many bytes its number has.
#[inline(always)]
fn widths(wide_bytes: usize) -> [[usize; 4]; 2] {
    [[2, 1, 2, wide_bytes], [0, 0, 2, wide_bytes]]
}

/// Codes one text after another.
pub(crate) struct TagWriter {
    table_terms: u32,
    wide_bytes: usize,
    tags: Vec<u8>,
    /// For each word, whether the reader will know its key. Then the same for the runs that start there.
    has_key: [Vec<bool>; 2],
}

impl TagWriter {
    pub fn new(features: u32, table_terms: u32) -> Self {
        let (tags, has_key) = Default::default();
        Self { table_terms, wide_bytes: wide_bytes(features), tags, has_key }
    }

    /// Appends the terms that have these `features` and [occurrences](crate::chunk::ChunkReader::occurrences).
    /// Returns how many of them are used.
    #[inline(always)]
    pub fn write(
        &mut self,
        shape: TextShape,
        (features, occurrences): (&mut [u32], &[u32]),
        out: &mut Vec<u8>,
    ) -> usize {
        let Self { table_terms, wide_bytes, tags, has_key: [of_words, of_runs] } = self;
        let (words, table_terms) = (shape.words, *table_terms);
        tags.clear();
        tags.extend(features.iter().zip(occurrences).map(|(&feature, occurrence)| {
            u8::from((feature != DROPPED) & (occurrence % 2 == 0))
                * (2 + u8::from(feature > 0xffff))
        }));
        of_words.clear();
        of_words.extend(tags.iter_mut().zip(&mut features[..words]).map(|(tag, feature)| {
            let is_named = (*tag != UNUSED) | (*feature < UNNAMED);
            *tag -= u8::from((*tag != UNUSED) & (*feature <= 0xff));
            *feature = if is_named { *feature } else { UNNAMED };
            is_named & (*feature < table_terms)
        }));
        of_runs.clone_from(of_words);
        let mut start = words;
        for last_word in 1..shape.longest_run {
            let runs = tags[start..].iter_mut().zip(&features[start..]);
            for ((tag, &feature), (has_key, has_last)) in
                runs.zip(of_runs.iter_mut().zip(&of_words[last_word..]))
            {
                *has_key &= has_last;
                let is_found = *has_key & (feature < table_terms) & (*tag != UNUSED);
                *tag = select_unpredictable(is_found, SHORT, *tag);
            }
            start += words - last_word;
        }

        tags.extend([UNUSED; 3]);
        let pack =
            |&four: &[u8; 4]| (u32::from_le_bytes(four).wrapping_mul(0x0104_1040) >> 24) as u8;
        out.extend(tags.as_chunks().0.iter().map(pack));
        let mut end = out.len();
        out.resize(end + size_of_val(features), 0);
        let bytes = &mut out[..];
        for (widths, terms) in widths(*wide_bytes).into_iter().zip([0..words, words..shape.terms]) {
            for (&tag, feature) in tags[terms.clone()].iter().zip(&features[terms]) {
                bytes[end..end + 4].copy_from_slice(&feature.to_le_bytes());
                end += widths[usize::from(tag % 4)];
            }
        }
        out.truncate(end);
        tags.iter().filter(|&&tag| tag != UNUSED).count()
    }
}

/// [`read`] needs this many bytes after those of a text.
pub(super) const PADDING_BYTES: usize = 4;

/// Takes what [`TagWriter::write`] wrote off the front of `bytes`, and appends each term's tag and number.
#[inline(always)]
pub(super) fn read(
    bytes: &mut &[u8],
    (shape, wide_bytes): (TextShape, usize),
    (tags, numbers): (&mut Vec<u8>, &mut Vec<u32>),
) -> Option<()> {
    let (first, packed) = (tags.len(), bytes.split_off(..shape.terms.div_ceil(4))?);
    tags.extend(packed.iter().flat_map(|&four| {
        let four = u32::from(four);
        ((four | four << 6 | four << 12 | four << 18) & 0x0303_0303).to_le_bytes()
    }));
    tags.truncate(first + shape.terms);
    numbers.resize(tags.len(), 0);
    let (all, mut end, runs) = (*bytes, 0, first + shape.words);
    for (widths, terms) in widths(wide_bytes).into_iter().zip([first..runs, runs..tags.len()]) {
        let masks = widths.map(|width| ((1_u64 << (8 * width)) - 1) as u32);
        for (&tag, number) in tags[terms.clone()].iter().zip(&mut numbers[terms]) {
            let four = all.get(end..end + 4)?.try_into().expect("they are four");
            *number = u32::from_le_bytes(four) & masks[usize::from(tag % 4)];
            end += widths[usize::from(tag % 4)];
        }
    }
    bytes.split_off(..end).map(drop)
}
