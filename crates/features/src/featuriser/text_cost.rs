//! Measures the memory that scoring a row of long texts takes, without making the row.
//!
//! A text's length alone gives a bound that is many times too high, because it must allow for words
//! of one letter, and for terms that are all distinct.

use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Featuriser, Kind, LONG_CELL_BYTES, OCCURRENCE_BYTES,
    choice::CHOICES,
    latin,
    repeats::ROW_TERM_BYTES,
    tokens::{Tokeniser, WordRule},
};
use rotamax_sources::{FOUND_TERM_BYTES, ReadOptions, TextFeatures};

/// A distinct term takes this much in its row, in a [`crate::PagedEncoder`]'s batch and in a query.
const SCORED_TERM_BYTES: usize = ROW_TERM_BYTES + 112;
/// If a text has more distinct terms than this, all its terms are assumed to be distinct.
const MOST_COUNTED_TERMS: usize = 4 << 20;

/// The memory for the terms of a row, before it is known which features will be chosen. Each entry
/// holds if no column gets a choice that makes more terms than that entry of [`CHOICES`] does.
pub(crate) type TextCost = [u64; CHOICES.len()];

/// Picks the entry for a model that has this [`crate::ReadingNeeds::terms_per_kib`].
pub(crate) fn cost_with(cost: &TextCost, terms_per_kib: u64) -> u64 {
    let possible = CHOICES.partition_point(|&it| most_terms(it, 1 << 10) <= terms_per_kib);
    cost[possible.saturating_sub(1)]
}

fn most_terms(features: TextFeatures, bytes: u64) -> u64 {
    Kind::of_text(features).into_iter().map(|kind| kind.most_terms(bytes)).sum()
}

impl Featuriser {
    /// Measures a row, given the texts that were deferred. It must have been made with `options`.
    pub fn cost_of_texts(&self, options: &ReadOptions, texts: &[(usize, Vec<u8>)]) -> TextCost {
        let mut total = TextCost::default();
        for (input, text) in texts {
            let cost = |features| -> u64 {
                Kind::of_text(features)
                    .into_iter()
                    .map(|kind| cost_of(kind, text, self.tokeniser.rule()))
                    .sum()
            };
            let (given, mut most) = (options.features_of(&self.inputs[*input].name).map(cost), 0);
            for (total, choice) in total.iter_mut().zip(CHOICES) {
                let char_ngrams = choice.char_ngrams.map(|it| it.with_latin(!text.is_ascii()));
                let in_latin =
                    Some(TextFeatures { char_ngrams, ..choice }).filter(|&it| it != choice);
                most =
                    given.unwrap_or_else(|| cost(choice).max(in_latin.map_or(0, cost))).max(most);
                *total += most;
            }
        }
        total
    }
}

/// What [`Featuriser::add`] reserves for these terms of a text, and what the distinct ones then take.
fn cost_of(kind: Kind, text: &[u8], rule: WordRule) -> u64 {
    if let Kind::Characters(lengths) = kind
        && lengths.is_latin()
        && text.len() > LONG_CELL_BYTES / latin::MOST_GROWTH
    {
        let cost =
            cost_of(Kind::Characters(lengths.with_latin(false)), &latin::spelling(text), rule);
        return (latin::MOST_GROWTH * text.len()) as u64 + cost;
    }
    if text.len() <= LONG_CELL_BYTES {
        return 2 * text.len() as u64 + FOUND_TERM_BYTES * kind.most_terms(text.len() as u64);
    }
    let (mut keys, mut tokeniser, out) =
        (HashSet::default(), Tokeniser::new(rule), &mut Vec::new());
    let mut count = |all: &[u8], span: std::ops::Range<usize>| {
        if keys.len() < MOST_COUNTED_TERMS {
            keys.insert(xxh3_64(&all[span]));
        }
    };
    match kind {
        Kind::Words(longest) => {
            let starts = tokeniser.words(text, longest as usize, out);
            for words in 1..=longest as usize {
                starts.windows(words + 1).for_each(|run| count(out, run[0]..run[words] - 1));
            }
        }
        Kind::Characters(lengths) => tokeniser.characters(text, lengths, out, count),
        Kind::Category | Kind::Number | Kind::Vector => unreachable!("only texts are deferred"),
    }
    let size = kind.cutting_size(text, rule);
    let distinct = if keys.len() < MOST_COUNTED_TERMS { keys.len() } else { size.terms };
    (OCCURRENCE_BYTES * size.terms + size.working_bytes + SCORED_TERM_BYTES * distinct) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_choices_are_in_the_order_of_their_terms() {
        assert!(CHOICES.map(|it| most_terms(it, 1 << 10)).is_sorted());
    }
}
