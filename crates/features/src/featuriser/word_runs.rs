//! Gives a key to each word of a text, and to each run of its words.

use std::ops::Range;

use rotamax_sources::TermPlace;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::tokens::WORD_STEP_BYTES;

/// Appends the place of every run of one to `longest` words, the shorter runs first. `starts` is
/// what the tokeniser has returned.
#[inline(always)]
pub(super) fn add_places(
    starts: &[usize],
    longest: usize,
    group: u16,
    places: &mut Vec<TermPlace>,
) {
    for words in 1..=longest.min(starts.len() - 1) {
        places.extend(starts.iter().zip(&starts[words..]).map(|(&start, &next)| TermPlace {
            start: start as u32,
            bytes: (next - 1 - start) as u32,
            group,
            check: 0,
            is_run: words > 1,
        }));
    }
}

/// Appends the terms `<start> FIRST` and `LAST <end>` to the text, and returns their ranges.
pub(super) fn write_ends(starts: &[usize], text: &mut Vec<u8>) -> [Range<usize>; 2] {
    let (first, last) = (text.len(), starts.len() - 2);
    text.extend_from_slice(b"<start> ");
    text.extend_from_within(starts[0]..starts[1] - 1);
    let second = text.len();
    text.extend_from_within(starts[last]..starts[last + 1]);
    text.extend_from_slice(b"<end>");
    [first..second, second..text.len()]
}

/// Whether a term is one of those of [`write_ends`]. No word is spelt as their marks are.
pub(super) fn is_end(term: &[u8]) -> bool {
    term.starts_with(b"<start> ") || term.ends_with(b" <end>")
}

/// Appends the keys by which a catalogue knows the terms at these places.
#[inline]
pub(super) fn add_catalogue_keys(
    text: &[u8],
    places: &[TermPlace],
    seed: u64,
    keys: &mut Vec<u64>,
) {
    let name = |place: &TermPlace| &text[place.start as usize..][..place.bytes as usize];
    keys.extend(places.iter().map(|place| xxh3_64_with_seed(name(place), seed)));
}

/// Appends keys that only serve to tell terms apart during ingest, in the order of [`add_places`]. It also gives
/// those `places` their checks.
///
/// A catalogue makes its keys from the names, so these can be cheaper. XXH3 branches on a term's
/// length, which the processor cannot predict. Here a word takes one multiplication, and a run one
/// more, of the keys of its start and of its last word.
#[inline(always)]
pub(super) fn add_counting_keys(
    text: &mut Vec<u8>,
    starts: &[usize],
    longest: usize,
    seed: u64,
    (keys, places): (&mut Vec<u64>, &mut [TermPlace]),
) {
    let (first, words, end) = (keys.len(), starts.len() - 1, text.len());
    text.extend_from_slice(&[0; WORD_STEP_BYTES]);
    let padded = &text[..];
    keys.extend(places[..words].iter_mut().map(|place| {
        let key;
        (key, place.check) = word_key(&padded[place.start as usize..], place.bytes as usize, seed);
        key
    }));
    text.truncate(end);

    let mut shorter = first;
    for earlier_words in 1..longest.min(words) {
        let start = keys.len();
        keys.extend_from_within(first + earlier_words..first + words);
        for run in 0..words - earlier_words {
            let (key, check) = join_keys(keys[shorter + run], keys[start + run]);
            let of_parts =
                chained(places[shorter - first + run].check, places[earlier_words + run].check);
            (keys[start + run], places[start - first + run].check) =
                (key, chained(of_parts, check));
        }
        shorter = start;
    }
}

/// The key and the check that [`add_counting_keys`] gives a term, whose words have spaces between them.
pub(super) fn counting_key(term: &[u8], seed: u64) -> (u64, u16) {
    let spaces = (1..).zip(term).filter(|&(_, &byte)| byte == b' ').map(|(next, _)| next);
    let starts = Vec::from_iter([0].into_iter().chain(spaces).chain([term.len() + 1]));
    let (mut keys, mut places, words) = (Vec::new(), Vec::new(), starts.len() - 1);
    add_places(&starts, words, 0, &mut places);
    add_counting_keys(&mut term.to_vec(), &starts, words, seed, (&mut keys, &mut places));
    (keys[keys.len() - 1], places[keys.len() - 1].check)
}

/// The [counting key](crate::Featuriser::counting_key) of a run of words, from that of all but its last word,
/// and that of its last.
#[inline(always)]
pub fn run_key(start: u64, last_word: u64) -> u64 {
    join_keys(start, last_word).0
}

#[inline(always)]
fn join_keys(start: u64, last_word: u64) -> (u64, u16) {
    folded_product(start ^ SALTS[2], last_word ^ SALTS[3])
}

/// Digits of pi.
const SALTS: [u64; 4] =
    [0x243f_6a88_85a3_08d3, 0xbe54_66cf_34e9_0c6d, 0xa409_3822_299f_31d0, 0xc0ac_29b7_c97c_50dd];

/// Hashes the first `bytes` of `padded`, which must be at least one, into a key and a check.
#[inline(always)]
fn word_key(mut padded: &[u8], mut bytes: usize, mut key: u64) -> (u64, u16) {
    let mut check = 0;
    loop {
        let step = u128::from_le_bytes(*padded.first_chunk().expect("the text is padded"));
        let step = step & u128::MAX >> (8 * WORD_STEP_BYTES.saturating_sub(bytes));
        let product = folded_product(
            step as u64 ^ key ^ SALTS[0],
            (step >> 64) as u64 ^ key.rotate_left(23) ^ SALTS[1],
        );
        (key, check) = (product.0, chained(check, product.1));
        if bytes <= WORD_STEP_BYTES {
            return (key, check);
        }
        (padded, bytes) = (&padded[WORD_STEP_BYTES..], bytes - WORD_STEP_BYTES);
    }
}

/// Folds the product into a key. The check has some of the bits that the folding loses.
#[inline(always)]
fn folded_product(a: u64, b: u64) -> (u64, u16) {
    let product = u128::from(a) * u128::from(b);
    (product as u64 ^ (product >> 64) as u64, (product >> 64) as u16)
}

/// Joins two checks, so that a change of either changes the result.
#[inline(always)]
fn chained(earlier: u16, later: u16) -> u16 {
    earlier.wrapping_mul(0x9e37).wrapping_add(later)
}

#[cfg(test)]
mod tests {
    use foldhash::HashMap;

    use super::*;
    use crate::featuriser::tokens::{Tokeniser, WordRule};

    #[test]
    fn two_terms_have_one_counting_key_only_if_they_have_one_catalogue_key() {
        let word = |i: usize| format!("{}{} ", "x".repeat(i % 37), i * i % 30_011);
        let text = String::from_iter((0..60_000).map(word)) + "a b a b b a";
        let (mut counting, mut catalogue) = (Vec::new(), Vec::new());
        for seed in [0, rotamax_kernel::mix(1)] {
            let (mut tokeniser, mut out, mut places) =
                (Tokeniser::new(WordRule::Fine), Vec::new(), Vec::new());
            let starts = tokeniser.words(text.as_bytes(), 3, &mut out);
            add_places(starts, 3, 0, &mut places);
            add_counting_keys(&mut out, starts, 3, seed, (&mut counting, &mut places));
            add_catalogue_keys(&out, &places, seed, &mut catalogue);
        }
        assert_eq!(counting.len(), catalogue.len());
        for (from, to) in [(&counting, &catalogue), (&catalogue, &counting)] {
            let mut known = HashMap::default();
            assert!(from.iter().zip(to).all(|(from, to)| *known.entry(from).or_insert(to) == to));
        }
    }
}
