//! Measures how well some terms tell a few classes apart, by cross-validating a small softmax classifier.
//!
//! The real learner would need a whole ingest for each candidate. With only [`CONTEST_CLASSES`] classes, a term's
//! weights are two cache lines, and a row is learnt in under a microsecond. Every sum has one fixed order.

use std::{collections::hash_map::Entry, ops::Range};

use foldhash::HashMap;
use rotamax_kernel::{fast_exp, ln, mix, scale_hash};
use rotamax_sources::{Cell, CellSink, RawRow, ReadOptions, TermRule};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    super::{Featuriser, Kind, scaling::FULL_WORDS},
    sample::{CONTEST_CLASSES, SampledTexts, TextSample},
};

/// A row keeps at most this many terms for each byte of its texts.
const TERMS_OF_A_BYTE: usize = 4;
/// A fold holds out one in this many rows, and no two folds hold out the same.
pub(super) const FOLDS: u64 = 4;
const EPOCHS: usize = 2;
/// The first step, for rows of length 1. It falls to zero.
const STEP: f32 = 16.0;
/// The intercepts take this share of a step.
const INTERCEPT_STEP: f32 = 0.02;
/// A row's loss counts as no more than this, so that a few wrong labels cannot decide.
const MOST_LOSS: f32 = 6.0;

pub(super) type Scores = [f32; CONTEST_CLASSES];

/// How one candidate has done.
#[derive(Clone, Default)]
pub(super) struct Outcome {
    /// The log-loss of each row that was held out. Every candidate has the same rows in the same order.
    pub losses: Vec<f32>,
    /// How many terms the rows have, which is what a job's time follows.
    pub terms: u64,
}

struct Row {
    class: u8,
    fold: u8,
    nonzeros: Range<usize>,
}

/// A contest's rows, with the terms of one candidate.
#[derive(Default)]
pub(super) struct Contest {
    rows: Vec<Row>,
    /// Each has a feature in its upper half, and its value in units of [`Self::UNIT`].
    nonzeros: Vec<u32>,
    features: usize,
    terms: u64,
}

/// What is known of one term.
struct Term {
    rows: u16,
    group: u16,
    /// Where its latest occurrence is among the non-zeros.
    latest: u32,
    feature: Option<u16>,
}

impl TextSample {
    /// The most memory that trying some terms on one contest takes.
    pub fn trial_bytes(&self) -> u64 {
        let contests = self.contests();
        let bytes = contests.iter().map(|it| bytes_of(it)).max().unwrap_or(0);
        let rows: usize = contests.iter().map(Vec::len).sum();
        // The table of the terms is gone before the weights are made, and takes about as much.
        let weight_bytes = size_of::<Scores>() * most_features(bytes);
        (size_of::<u32>() * TERMS_OF_A_BYTE * bytes + weight_bytes + 64 * rows) as u64
    }
}

fn bytes_of(sampled: &[(u8, &SampledTexts)]) -> usize {
    sampled.iter().map(|it| it.1.cells.len()).sum()
}

/// The most features for texts of this many bytes. Any more share their weights. There may be four times as
/// many terms, and any more are left out.
fn most_features(bytes: usize) -> usize {
    (bytes / 2).clamp(1, 1 << 15)
}

impl Contest {
    const UNIT: f32 = 1.0 / u16::MAX as f32;
    /// While the rows are cut, a non-zero has its term's number above this many bits, which count 128ths.
    const COUNT_BITS: u32 = 13;

    /// Makes the rows much as ingest would with these `options`, which name only texts. `shares` has the factor on
    /// each text's squared length. A `gap` has a text, and a fold whose rows are to lack it.
    pub fn new(
        sampled: &[(u8, &SampledTexts)],
        options: &ReadOptions,
        shares: &[f32],
        gap: Option<(usize, u8)>,
    ) -> Self {
        let mut featuriser = Featuriser { merger: None, ..Featuriser::new(options) };
        let mut contest = Self::default();
        let mut terms = contest.cut(sampled, &mut featuriser, options.term_rule(), gap);
        let (rows, term_of) = (contest.rows.len(), |it: u32| (it >> Self::COUNT_BITS) as usize);
        let mut words = vec![0; featuriser.groups.len()];
        for row in &contest.rows {
            let group = |it: &u32| usize::from(terms[term_of(*it)].group);
            for own in contest.nonzeros_of(row).chunk_by(|a, b| group(a) == group(b)) {
                words[group(&own[0])] += own.len().min(FULL_WORDS);
            }
        }
        let scales = scales(&featuriser, shares, &words, rows);
        let idfs = (0..=rows).map(|it| 1.0 + ln((rows + 1) as f64 / (it + 1) as f64) as f32);
        let (idfs, most_features) = (Vec::from_iter(idfs), most_features(bytes_of(sampled)));

        // The rows shrink in place, as the terms of only one row are dropped.
        let Self { rows, nonzeros, features, .. } = &mut contest;
        let (mut end, mut kept, mut squares) = (0, Vec::new(), vec![0.0_f32; scales.len()]);
        for row in rows {
            kept.clear();
            squares.fill(0.0);
            for &nonzero in &nonzeros[row.nonzeros.clone()] {
                let term = &mut terms[term_of(nonzero)];
                if term.rows > 1 {
                    let feature = *term.feature.get_or_insert_with(|| {
                        *features += 1;
                        ((*features - 1) % most_features) as u16
                    });
                    let count = (nonzero % (1 << Self::COUNT_BITS)) as f32;
                    let (group, value) =
                        (usize::from(term.group), count * idfs[usize::from(term.rows)]);
                    squares[group] += value * value;
                    kept.push((feature, group, value));
                }
            }
            squares
                .iter_mut()
                .zip(&scales)
                .for_each(|(it, scale)| *it = scale / it.sqrt() / Self::UNIT);
            row.nonzeros = end..end + kept.len();
            for (nonzero, &(feature, group, value)) in nonzeros[end..].iter_mut().zip(&kept) {
                *nonzero =
                    u32::from(feature) << u16::BITS | u32::from((value * squares[group]) as u16);
            }
            end += kept.len();
        }
        *features = most_features.min(*features);
        contest
    }

    /// Adds the rows with their distinct terms, and returns what is known of those.
    fn cut(
        &mut self,
        sampled: &[(u8, &SampledTexts)],
        featuriser: &mut Featuriser,
        rule: TermRule,
        gap: Option<(usize, u8)>,
    ) -> Vec<Term> {
        let (most_terms, mut raw) = (4 * most_features(bytes_of(sampled)), RawRow::default());
        self.nonzeros.reserve_exact(TERMS_OF_A_BYTE * bytes_of(sampled));
        // A text that recurs is learnt once, and is never on both sides of a fold.
        let hashed =
            sampled.iter().map(|&(class, it)| (xxh3_64(&it.cells.to_ascii_lowercase()), class, it));
        let mut sampled = Vec::from_iter(hashed);
        sampled.sort_unstable();
        sampled.dedup_by_key(|it| (it.0, it.1));

        let (mut terms, mut numbers) = (Vec::new(), HashMap::<u32, u32>::default());
        for (hash, class, texts) in sampled {
            let draw = if texts.group == 0 { hash } else { texts.group.into() };
            let fold = scale_hash(mix(draw), FOLDS) as u8;
            featuriser.begin(&mut raw);
            for (input, text) in texts.texts().enumerate() {
                let text = if gap == Some((input, fold)) { &[] } else { text };
                featuriser.add(input, Cell::Text(text), &mut raw).expect("a short text can be cut");
            }
            let (start, places) =
                (self.nonzeros.len(), &raw.text.as_ref().expect("it was begun").places);
            let found = raw.keys.iter().zip(&raw.values).zip(places);
            for ((&key, &value), place) in found.take(TERMS_OF_A_BYTE * texts.cells.len()) {
                let number = match numbers.entry(key as u32) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(_) if terms.len() == most_terms => continue,
                    Entry::Vacant(new) => {
                        terms.push(Term { rows: 0, group: place.group, latest: 0, feature: None });
                        *new.insert(terms.len() as u32 - 1)
                    }
                };
                let (term, count) = (&mut terms[number as usize], (128.0 * value).ceil() as u32);
                if term.rows == 0 || (term.latest as usize) < start {
                    (term.rows, term.latest) =
                        (term.rows.saturating_add(1), self.nonzeros.len() as u32);
                    self.nonzeros.push(number << Self::COUNT_BITS | count);
                } else if rule == TermRule::Plain {
                    let nonzero = &mut self.nonzeros[term.latest as usize];
                    *nonzero = (*nonzero + count).min(*nonzero | ((1 << Self::COUNT_BITS) - 1));
                }
            }
            self.rows.push(Row { class, fold, nonzeros: start..self.nonzeros.len() });
        }
        self.terms = self.nonzeros.len() as u64;
        terms
    }

    /// Holds out each of the first `folds` in turn.
    pub fn run(&self, folds: u64) -> Outcome {
        // The processor's widest vectors are used, which changes no result.
        pulp::Arch::new().dispatch(
            #[inline(always)]
            || {
                let losses = calibrated_losses(&self.held_out(0..folds as u8));
                Outcome { losses, terms: self.terms }
            },
        )
    }

    /// The class and the scores of each row of these `folds`, while its fold is held out.
    #[inline(always)]
    pub fn held_out(&self, folds: Range<u8>) -> Vec<(u8, Scores)> {
        let (mut weights, mut held_out) = (Vec::new(), Vec::new());
        for fold in folds {
            let intercepts = self.train(fold, &mut weights);
            for row in self.rows.iter().filter(|row| row.fold == fold) {
                held_out.push((row.class, self.scores(row, intercepts, &weights)));
            }
        }
        held_out
    }

    /// The logarithms of the classes' rows.
    #[inline(always)]
    pub fn log_priors(&self) -> Scores {
        let mut counts = [0.0; CONTEST_CLASSES];
        self.rows.iter().for_each(|row| counts[usize::from(row.class)] += 1.0);
        counts.map(|count| if count > 0.0 { ln(count) as f32 } else { -1e3 })
    }

    /// Learns from the rows outside a `fold`, and returns the intercepts.
    #[inline(always)]
    fn train(&self, fold: u8, weights: &mut Vec<Scores>) -> Scores {
        weights.clear();
        weights.resize(self.features, [0.0; CONTEST_CLASSES]);
        let learnt = Vec::from_iter(self.rows.iter().filter(|row| row.fold != fold));
        let mut intercepts = self.log_priors();
        let steps = EPOCHS * learnt.len();
        for (left, row) in (1..=steps).rev().zip(learnt.iter().cycle()) {
            let mut change = probabilities(&self.scores(row, intercepts, weights), 1.0);
            change[usize::from(row.class)] -= 1.0;
            let step = STEP * left as f32 / steps as f32;
            add_to(&mut intercepts, -step * INTERCEPT_STEP, &change);
            for (feature, value) in self.nonzeros_of(row).iter().map(Self::unpack) {
                add_to(&mut weights[feature], -step * value, &change);
            }
        }
        intercepts
    }

    #[inline(always)]
    fn scores(&self, row: &Row, mut scores: Scores, weights: &[Scores]) -> Scores {
        for (feature, value) in self.nonzeros_of(row).iter().map(Self::unpack) {
            add_to(&mut scores, value, &weights[feature]);
        }
        scores
    }

    #[inline(always)]
    fn nonzeros_of(&self, row: &Row) -> &[u32] {
        &self.nonzeros[row.nonzeros.clone()]
    }

    #[inline(always)]
    fn unpack(&nonzero: &u32) -> (usize, f32) {
        ((nonzero >> u16::BITS) as usize, Self::UNIT * f32::from(nonzero as u16))
    }
}

/// The length of each group, in the proportions of [`super::super::scaling`], for a whole of length 1. `words` has
/// the terms that each group has in all the `rows`, of which only [`FULL_WORDS`] count in each.
fn scales(featuriser: &Featuriser, shares: &[f32], words: &[usize], rows: usize) -> Vec<f32> {
    let mut squares = vec![0.0; words.len()];
    for (input, &share) in featuriser.inputs.iter().zip(shares) {
        squares[input.groups.clone()].fill(if featuriser.joined.is_empty() { share } else { 1.0 });
        if matches!(input.kind, Kind::Words(_)) && input.groups.len() > 1 {
            let first = input.groups.start;
            squares[first] *= words[first].max(rows) as f32 / (FULL_WORDS * rows) as f32;
        }
    }
    let sum: f32 = squares.iter().sum();
    squares.into_iter().map(|square| (square / sum).sqrt()).collect()
}

#[inline(always)]
fn add_to(sum: &mut Scores, factor: f32, other: &Scores) {
    sum.iter_mut().zip(other).for_each(|(sum, other)| *sum += factor * other);
}

#[inline(always)]
pub(super) fn probabilities(scores: &Scores, sharpness: f32) -> Scores {
    let best = scores.iter().fold(f32::MIN, |best, &it| if it > best { it } else { best });
    let mut odds = *scores;
    odds.iter_mut().for_each(|it| *it = fast_exp(sharpness * (*it - best)));
    let share = 1.0 / odds.iter().sum::<f32>();
    odds.iter_mut().for_each(|it| *it *= share);
    odds
}

/// The rows' losses at the temperature that suits them best, which is found by bisection.
#[inline(always)]
fn calibrated_losses(rows: &[(u8, Scores)]) -> Vec<f32> {
    let (mut low, mut high) = (0.5_f32, 8.0);
    for _ in 0..7 {
        let (middle, mut slope) = ((low * high).sqrt(), 0.0);
        for (class, scores) in rows {
            let own = scores[usize::from(*class)];
            let terms = probabilities(scores, middle).into_iter().zip(scores);
            slope += terms.map(|(probability, score)| probability * (score - own)).sum::<f32>();
        }
        *(if slope > 0.0 { &mut high } else { &mut low }) = middle;
    }
    let probability = |(class, scores): &(u8, _)| probabilities(scores, low)[usize::from(*class)];
    rows.iter().map(|row| (-ln(probability(row).into()) as f32).min(MOST_LOSS)).collect()
}
