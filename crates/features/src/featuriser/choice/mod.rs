//! Chooses the terms of the texts from the data, for a user who has not chosen them.
//!
//! The rows are first read with words and pairs of words. That also measures the texts, and draws a
//! [sample] of them. Each column's shape gives a first guess. Other terms are then tried on the sample, one
//! change at a time, and the [judge] keeps those that clearly win on held-out rows. If the result is not what
//! the rows were read with, they are read once more.
//!
//! The choice depends only on sums over all the rows and on hashes, so it is the same on any cluster.
//! `journal/chosen-terms.md` has the measurements.

mod contest;
mod joined_gaps;
mod judge;
mod sample;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::judge::Judge;
pub use self::sample::TextSample;
use super::{ClassSample, Featuriser, Input, scaling::share_of_text};
use rotamax_sources::{CharNgrams, ReadOptions, TermRule, Terms, TextFeatures, TextSize};

const RUNS: CharNgrams = CharNgrams::new(2, 4);
const TRIPLES: CharNgrams = CharNgrams::new(3, 3);
const PAIRS: TextFeatures = TextFeatures::PROVISIONAL;

const fn runs_alone(lengths: CharNgrams) -> TextFeatures {
    TextFeatures { ngrams: 0, char_ngrams: Some(lengths) }
}

const fn pairs_and(lengths: CharNgrams) -> TextFeatures {
    TextFeatures { char_ngrams: Some(lengths), ..PAIRS }
}

/// The choice that makes the most terms, apart from those that a Latin spelling adds.
pub(super) const RICHEST: TextFeatures = pairs_and(RUNS);

/// Every choice that can be made, from the fewest terms to the most. Each may also have a Latin spelling.
pub(super) const CHOICES: [TextFeatures; 5] =
    [runs_alone(TRIPLES), PAIRS, runs_alone(RUNS), pairs_and(TRIPLES), RICHEST];

/// A job's time begins to count against more terms at this many distinct rows or words, and counts in full at twice as many.
const PRICED_ROWS: f64 = 1e6;
const PRICED_WORDS: f64 = 2e7;
/// The kinds of terms are tried for only this many columns, which are those that say most.
const MOST_TRIED_COLUMNS: usize = 3;
/// A Latin spelling is tried if one in this many of a column's texts is not in ASCII.
const TEXTS_FOR_ONE_TO_RESPELL: usize = 50;
/// If the sample cuts the texts of one in this many rows short, it cannot show what their repeats of a word say. They
/// then start from [`TermRule::Plain`], which drops none. Their starts can still show that the first words say most.
const ROWS_FOR_ONE_LONG: u64 = 8;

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

/// The first guess for a column of this size. If the job's time has a price, it has as few terms as will do.
fn guess(size: TextSize, rows_of_a_class: u64, is_priced: bool) -> TextFeatures {
    let TextSize { texts, words, characters } = size;
    let has_fewer_words_than = |count: u64| words < texts.saturating_mul(count);
    let runs = if is_priced { TRIPLES } else { RUNS };
    let is_ideographic = characters < words.saturating_mul(2);
    let has_small_classes = rows_of_a_class < FEWEST_ROWS_TO_LEARN_WORDS;
    if characters > words.saturating_mul(LONGEST_WORD) {
        runs_alone(runs)
    } else if (is_ideographic && !has_fewer_words_than(MOST_WORDS_OF_A_PHRASE))
        || (is_priced && !has_fewer_words_than(FEWEST_WORDS_OF_A_SENTENCE))
    {
        PAIRS
    } else if !is_priced && has_small_classes && has_fewer_words_than(FEWEST_WORDS_TO_LEARN) {
        runs_alone(runs)
    } else {
        pairs_and(runs)
    }
}

/// The sizes of the texts that are cut into words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextSizes {
    /// The size of each column, by the number of its group of words.
    by_group: BTreeMap<u16, TextSize>,
    /// How many rows have a text of which the sample would keep only the start.
    long_rows: u64,
}

impl TextSizes {
    /// Counts the texts of one row.
    pub fn add_row(&mut self, terms: &Terms) {
        for &(group, size) in &terms.text_sizes {
            self.by_group.entry(group).or_default().add(size);
        }
        let is_long = |text: &Vec<u8>| TextSample::cuts_short(text);
        self.long_rows +=
            u64::from(!terms.text_sizes.is_empty() && terms.text_cells.iter().any(is_long));
    }

    /// Adds the sizes of other rows. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        for (group, size) in other.by_group {
            self.by_group.entry(group).or_default().add(size);
        }
        self.long_rows = self.long_rows.saturating_add(other.long_rows);
    }

    fn of(&self, input: &Input) -> TextSize {
        self.by_group.get(&(input.groups.start as u16)).copied().unwrap_or_default()
    }
}

/// What the first reading has found in all the rows.
pub struct TextSurvey<'a> {
    /// The sizes of the texts.
    pub sizes: &'a TextSizes,
    /// Without a sample, the first guess stands.
    pub sample: &'a TextSample,
    /// It shows how much each column says.
    pub by_class: &'a ClassSample,
    /// The number of rows.
    pub rows: u64,
    /// A distinct row has about this many copies, which add nothing to the size of the data.
    pub copies: u64,
    /// The number of classes.
    pub classes: u64,
}

impl TextSurvey<'_> {
    /// Returns `options`, with which the rows were read, with every open choice made. Up to this many `tasks` run
    /// at once, each in [`TextSample::trial_bytes`].
    pub fn choose(&self, options: &ReadOptions, tasks: usize) -> ReadOptions {
        let featuriser = Featuriser::new(options);
        let inputs = &featuriser.inputs()[..featuriser.text_count];
        let is_open = |input: &Input| options.features_of(&input.name).is_none();
        let price = self.price(inputs);
        let first_guess = |input: &Input| {
            let guess =
                || guess(self.sizes.of(input), self.rows / self.classes.max(1), price > 0.0);
            (input.name.clone(), options.features_of(&input.name).unwrap_or_else(guess))
        };
        let mut start = options.with_chosen_features(inputs.iter().map(first_guess).collect());
        let are_apart = inputs.len() > 1 && options.joined_texts.is_empty();
        let share = |input: &Input| match are_apart && self.sample.memory_bytes() > 0 {
            true => share_of_text(self.by_class, input.groups.start) as f32,
            false => 1.0,
        };
        let shares = Vec::from_iter(inputs.iter().map(share));
        let mut open = Vec::from_iter((0..inputs.len()).filter(|&it| is_open(&inputs[it])));
        let tries_rules = open.len() == inputs.len() && start.terms.is_none();
        if tries_rules && self.sizes.long_rows > self.rows / ROWS_FOR_ONE_LONG {
            start.terms = Some(TermRule::Plain);
        }
        open.sort_by(|&a, &b| shares[b].total_cmp(&shares[a]));

        let mut judge = Judge::new(self.sample, start, (shares, price), tasks);
        if options.joined_texts.is_empty() {
            for &column in open.iter().take(MOST_TRIED_COLUMNS) {
                try_kinds(&mut judge, inputs, &[column], price > 0.0);
            }
        } else {
            try_kinds(&mut judge, inputs, &open, price > 0.0);
        }
        if tries_rules {
            let with = |rule| ReadOptions { terms: Some(rule), ..judge.best().clone() };
            judge.try_out([TermRule::Early, TermRule::Plain].map(with));
        }
        judge.best().clone()
    }

    /// How much the job's time matters, from 0 to 1.
    fn price(&self, inputs: &[Input]) -> f64 {
        let words = inputs.iter().map(|it| self.sizes.of(it).words).max().unwrap_or(0);
        let [rows, words] = [self.rows, words].map(|count| (count / self.copies) as f64);
        ((rows / PRICED_ROWS).max(words / PRICED_WORDS) - 1.0).clamp(0.0, 1.0)
    }
}

/// Tries other kinds of terms for the text that is made of these `columns`.
fn try_kinds(judge: &mut Judge, inputs: &[Input], columns: &[usize], is_priced: bool) {
    let features_of = |options: &ReadOptions, column: usize| {
        options.features_of(&inputs[column].name).expect("every column has had a guess")
    };
    let with = |options: &ReadOptions, features| {
        let of = |it| if columns.contains(&it) { features } else { features_of(options, it) };
        let open = ReadOptions { ngrams: None, char_ngrams: None, ..options.clone() };
        open.with_chosen_features(
            (0..inputs.len()).map(|it| (inputs[it].name.clone(), of(it))).collect(),
        )
    };
    let usual_runs = if is_priced { TRIPLES } else { RUNS };
    let texts = || columns.iter().flat_map(|&column| judge.texts(column));
    if TEXTS_FOR_ONE_TO_RESPELL * texts().filter(|it| !it.is_ascii()).count() > texts().count() {
        let char_ngrams = Some(usual_runs.with_latin(true));
        let latin = TextFeatures { char_ngrams, ..features_of(judge.best(), columns[0]) };
        judge.try_out([with(judge.best(), latin)]);
    }
    let runs = features_of(judge.best(), columns[0]).char_ngrams.unwrap_or(usual_runs);
    let rivals = [PAIRS, runs_alone(runs), pairs_and(runs)];
    judge.try_out(rivals.map(|it| with(judge.best(), it)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_shape_of_text_has_its_first_guess() {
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
            let is_priced = rows as f64 > PRICED_ROWS || size.words as f64 > PRICED_WORDS;
            assert_eq!(guess(size, rows / classes, is_priced).to_string(), expected, "{what}");
        }
    }
}
