//! Chooses the features of a text column from the data, for a user who has not chosen them.
//!
//! The rows are first read with words and pairs of words, which is what large data gets. That also
//! measures the texts. If the measurements call for other features, the rows are read once more.
//! The measurements are sums over all the rows, so the choice is the same on any cluster.
//! `journal/text-features.md` has the results behind each rule.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Featuriser, Kind};
use rotamax_sources::{CharNgrams, ReadOptions, Terms, TextFeatures, TextSize};

/// The choice that makes the most terms. Every other choice makes a subset of them.
pub(super) const RICHEST: TextFeatures =
    TextFeatures { ngrams: 2, char_ngrams: Some(CharNgrams::new(2, 4)) };

/// The character n-grams of large data.
const TRIPLES: Option<CharNgrams> = Some(CharNgrams::new(3, 3));
/// Every choice that can be made, from the fewest terms to the most.
pub(super) const CHOICES: [TextFeatures; 5] = [
    TextFeatures { ngrams: 0, char_ngrams: TRIPLES },
    TextFeatures { char_ngrams: None, ..RICHEST },
    TextFeatures { ngrams: 0, ..RICHEST },
    TextFeatures { char_ngrams: TRIPLES, ..RICHEST },
    RICHEST,
];

/// In data with more rows or words than these, nearly every word has been seen before, so character
/// n-grams add little for the time that they take.
const LARGE_ROWS: u64 = 1_000_000;
const LARGE_WORDS: u64 = 20_000_000;
/// If the mean word has more characters than this, the "words" are phrases written without spaces,
/// which seldom recur.
const LONGEST_WORD: u64 = 12;
/// If the mean text has fewer words than this, the texts are names, which need character n-grams
/// however many rows there are.
const FEWEST_WORDS_OF_A_SENTENCE: u64 = 5;
/// In a text of ideographs each character is a word. If it has more than this many, its pairs of
/// words already give enough character n-grams.
const MOST_WORDS_OF_A_PHRASE: u64 = 30;
/// If texts have fewer words than this and classes have fewer than [`FEWEST_ROWS_TO_LEARN_WORDS`]
/// rows, a class has so few words in all that a model of whole words would only memorise its rows.
const FEWEST_WORDS_TO_LEARN: u64 = 10;
const FEWEST_ROWS_TO_LEARN_WORDS: u64 = 16;

/// Chooses the features of a column of this size, in data with `rows` rows and `classes`
/// classes.
fn best_features(size: TextSize, (rows, copies): (u64, u64), classes: u64) -> TextFeatures {
    let TextSize { texts, words, characters } = size;
    let has_fewer_words_than = |count: u64| words < texts.saturating_mul(count);
    let is_large = rows / copies > LARGE_ROWS || words / copies > LARGE_WORDS;
    let runs = if is_large { TRIPLES } else { RICHEST.char_ngrams };
    let is_ideographic = characters < words.saturating_mul(2);
    let has_small_classes = rows < classes.saturating_mul(FEWEST_ROWS_TO_LEARN_WORDS);
    let (ngrams, char_ngrams) = if characters > words.saturating_mul(LONGEST_WORD) {
        (0, runs)
    } else if (is_ideographic && !has_fewer_words_than(MOST_WORDS_OF_A_PHRASE))
        || (is_large && !has_fewer_words_than(FEWEST_WORDS_OF_A_SENTENCE))
    {
        (RICHEST.ngrams, None)
    } else if !is_large && has_small_classes && has_fewer_words_than(FEWEST_WORDS_TO_LEARN) {
        (0, runs)
    } else {
        (RICHEST.ngrams, runs)
    };
    let features = TextFeatures { ngrams, char_ngrams };
    debug_assert!(CHOICES.contains(&features));
    features
}

/// The size of each text column that is cut into words, by the number of its group of words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextSizes(BTreeMap<u16, TextSize>);

impl TextSizes {
    /// Counts the texts of one row.
    pub fn add_row(&mut self, terms: &Terms) {
        for &(group, size) in &terms.text_sizes {
            self.0.entry(group).or_default().add(size);
        }
    }

    /// Adds the sizes of other rows. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(group, size)| self.0.entry(group).or_default().add(size));
    }

    /// Returns `options` with features chosen for every text column, or `None` if it leaves no
    /// choice open. These sizes must have been measured on all the rows, read with `options`.
    /// A distinct row has about this many `copies`, which add nothing to the size of the data.
    pub fn choose(
        &self,
        options: &ReadOptions,
        (rows, copies): (u64, u64),
        classes: u64,
    ) -> Option<ReadOptions> {
        let featuriser = Featuriser::new(options);
        let texts = Vec::from_iter(featuriser.inputs().iter().filter(|it| it.kind.is_text()));
        if texts.iter().all(|input| options.features_of(&input.name).is_some()) {
            return None;
        }
        let features = texts.into_iter().map(|input| {
            let chosen = || {
                debug_assert!(matches!(input.kind, Kind::Words(_)));
                let size = self.0.get(&(input.groups.start as u16)).copied();
                best_features(size.unwrap_or_default(), (rows, copies), classes)
            };
            (input.name.clone(), options.features_of(&input.name).unwrap_or_else(chosen))
        });
        Some(options.with_chosen_features(features.collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_text_gets_its_features() {
        // Rows, classes, words in a text, and characters in a word.
        for (what, [rows, classes, words, letters], expected) in [
            ("definitions", [85_000, 2400, 12, 5], "words:2,chars:2-4"),
            ("names of cities", [170_000, 15_800, 2, 6], "chars:2-4"),
            ("millions of titles", [2_500_000, 2400, 8, 5], "words:2"),
            ("millions of names", [2_500_000, 2400, 2, 6], "words:2,chars:3-3"),
            ("many long texts", [500_000, 2400, 120, 5], "words:2"),
            ("phrases without spaces", [50_000, 100, 2, 30], "chars:2-4"),
            ("long texts of ideographs", [50_000, 100, 80, 1], "words:2"),
            ("short texts of ideographs", [50_000, 100, 12, 1], "words:2,chars:2-4"),
        ] {
            let size =
                TextSize { texts: rows, words: rows * words, characters: rows * words * letters };
            assert_eq!(best_features(size, (rows, 1), classes).to_string(), expected, "{what}");
        }
    }
}
