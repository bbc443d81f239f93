//! Scores a row against every class of a compact model.
//!
//! ```text
//! score[position] = intercept[position] + Σ (value · unit[feature]) · weight[feature][position]
//! ```
//!
//! Each score is added up in one fixed order, and so is the softmax's sum. The processor's vector
//! width therefore changes no bit.

use std::cell::RefCell;

use pulp::{Simd, WithSimd};
use rotamax_kernel::fast_exp;

use super::format::read_entry;
use crate::{Partial, Query, Scored};

const LANES: usize = 16;
/// Scores are searched in runs of this many, and a run whose largest score is low is skipped.
const RUN: usize = 4 * LANES;
/// Dense lists are added this many scores at a time, so that those stay in the first-level cache.
const TILE: usize = 64 * RUN;
/// A score this far below the largest adds under 1e-13 to the softmax's sum, which is at least 1.
const NEGLIGIBLE: f32 = 30.0;
/// A value times its unit is clamped to this, so that no row gives an infinite score.
const LARGEST_MULTIPLIER: f32 = 1e20;
/// The score that pads the last run after the last class.
const NO_SCORE: f32 = -1e37;

/// The sections of a compact file, as numbers.
pub(super) struct Table<'a> {
    /// The class at each position.
    pub classes: &'a [u32],
    /// The position of each class.
    pub positions: &'a [u32],
    pub intercepts: &'a [f32],
    pub units: &'a [f32],
    pub starts: &'a [usize],
    pub lists: &'a [u8],
    pub odds_compression: f32,
    /// In version 1, an entry of a sparse list is a 16-bit step and then an 8-bit weight.
    pub has_wide_entries: bool,
}

/// Memory that a thread uses again for each row.
#[derive(Default)]
struct Scratch {
    /// The score at each position, padded to whole runs.
    scores: Vec<f32>,
    /// The largest score of each run.
    peaks: Vec<f32>,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

impl Table<'_> {
    /// Returns the complete answer to a query, with its `top` best classes.
    pub fn answer(&self, query: &Query, top: u32) -> Partial {
        SCRATCH.with_borrow_mut(|scratch| {
            pulp::Arch::new().dispatch(Scoring { table: self, query, top, scratch })
        })
    }

    /// Returns the list of each of the query's features, and the factor for its weights.
    #[inline(always)]
    fn terms<'a>(&'a self, query: &'a Query) -> impl Iterator<Item = (&'a [u8], f32)> {
        query.nonzeros.iter().filter(|(_, value)| value.is_finite()).filter_map(
            |&(feature, value)| {
                let feature = feature as usize;
                let multiplier = value * self.units.get(feature)?;
                let list = &self.lists[self.starts[feature]..self.starts[feature + 1]];
                Some((list, multiplier.clamp(-LARGEST_MULTIPLIER, LARGEST_MULTIPLIER)))
            },
        )
    }

    #[inline(always)]
    fn add_up(&self, query: &Query, scores: &mut [f32]) {
        let classes = scores.len();
        let (dense, sparse): (Vec<_>, Vec<_>) =
            self.terms(query).partition(|(list, _)| list.len() == classes);
        for (first, tile) in (0..).step_by(TILE).zip(scores.chunks_mut(TILE)) {
            tile.copy_from_slice(&self.intercepts[first..][..tile.len()]);
            for &(list, multiplier) in &dense {
                for (score, &weight) in tile.iter_mut().zip(&list[first..]) {
                    *score = f32::from(weight as i8).mul_add(multiplier, *score);
                }
            }
        }
        for (list, multiplier) in sparse {
            if self.has_wide_entries {
                let read = |&[low, high, weight]: &[u8; 3]| {
                    (usize::from(u16::from_le_bytes([low, high])), weight as i8)
                };
                add_sparse(list.as_chunks().0.iter().map(read), multiplier, scores);
            } else {
                let entries = list.as_chunks().0.iter().map(|&entry| read_entry(entry));
                add_sparse(entries, multiplier, scores);
            }
        }
    }
}

/// Adds a list, given each entry's step and weight.
#[inline(always)]
fn add_sparse(entries: impl Iterator<Item = (usize, i8)>, multiplier: f32, scores: &mut [f32]) {
    let mut position = 0;
    for (step, weight) in entries {
        position += step;
        let Some(score) = scores.get_mut(position) else { break };
        *score = f32::from(weight).mul_add(multiplier, *score);
    }
}

/// The work of scoring one row. It is not a closure, because that would be compiled without the
/// vector instructions that were chosen.
struct Scoring<'a> {
    table: &'a Table<'a>,
    query: &'a Query,
    top: u32,
    scratch: &'a mut Scratch,
}

impl WithSimd for Scoring<'_> {
    type Output = Partial;

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) -> Partial {
        let Self { table, query, top, scratch: Scratch { scores, peaks } } = self;
        let classes = table.classes.len();
        scores.resize(classes.next_multiple_of(RUN), NO_SCORE);
        scores[classes..].fill(NO_SCORE);
        table.add_up(query, &mut scores[..classes]);

        let runs = scores.as_chunks::<RUN>().0;
        let mut largest = NO_SCORE;
        peaks.resize(runs.len(), NO_SCORE);
        for (peak, run) in peaks.iter_mut().zip(runs) {
            let mut lanes = simd.splat_f32s(NO_SCORE);
            for &vector in S::as_simd_f32s(run).0 {
                lanes = simd.max_f32s(lanes, vector);
            }
            *peak = simd.reduce_max_f32s(lanes);
            largest = largest.max(*peak);
        }

        let (mut totals, needs_odds) = ([0.0_f64; LANES], table.odds_compression > 0.0);
        for (&peak, run) in peaks.iter().zip(runs) {
            if peak >= largest - NEGLIGIBLE {
                add_exponentials(run, largest, needs_odds, &mut totals);
            }
        }
        let position = query.class.and_then(|class| table.positions.get(class as usize));
        let true_score = position.map(|&position| scores[position as usize]);
        let sum = totals.iter().sum::<f64>();
        let sum = if needs_odds { sum } else { f64::from(sum as f32) };
        let best = best_classes(table.classes, scores, peaks, top as usize);
        Partial::whole(
            top,
            best,
            (largest, sum),
            table.odds_compression,
            true_score,
            &scores[..classes],
        )
    }
}

/// Adds each `exp(score − largest)` of a run to `totals`. If the model `needs_odds`, the sum keeps
/// the small terms that an `f32` would lose beside a term of 1. Otherwise it is rounded as it was
/// before odds were compressed, so that older files give the same answers in every digit.
#[inline(always)]
fn add_exponentials(run: &[f32; RUN], largest: f32, needs_odds: bool, totals: &mut [f64; LANES]) {
    let mut terms = [0.0; RUN];
    for (term, score) in terms.iter_mut().zip(run) {
        *term = fast_exp(score - largest);
    }
    for (lane, total) in totals.iter_mut().enumerate() {
        let term = |vector: usize| terms[vector * LANES + lane];
        let (a, b, c, d) = (term(0), term(1), term(2), term(3));
        *total += if needs_odds {
            (f64::from(a) + f64::from(b)) + (f64::from(c) + f64::from(d))
        } else {
            f64::from((a + b) + (c + d))
        };
    }
}

/// Returns the `top` best classes, best first. Ties go to the earlier class.
#[inline(always)]
fn best_classes(classes: &[u32], scores: &[f32], peaks: &[f32], top: usize) -> Vec<Scored> {
    let Some(last) = top.checked_sub(1) else { return Vec::new() };
    // The `top` highest peaks are different classes' scores, so no answer is below the least of them.
    let floor = match last {
        0 => peaks.iter().fold(NO_SCORE, |a, &b| if a > b { a } else { b }),
        _ if last < peaks.len() => {
            *peaks.to_vec().select_nth_unstable_by(last, |a, b| b.total_cmp(a)).1
        }
        _ => NO_SCORE,
    };
    let mut best = Vec::new();
    for (first, _) in (0..).step_by(RUN).zip(peaks).filter(|&(_, &peak)| peak >= floor) {
        let run = classes[first..].iter().zip(&scores[first..first + RUN]);
        let high = run.filter(|&(_, &score)| score >= floor);
        // Adding zero turns −0 into +0, so that the two are a tie.
        best.extend(high.map(|(&class, &score)| Scored { class, score: score + 0.0 }));
    }
    let order = |a: &Scored, b: &Scored| b.score.total_cmp(&a.score).then(a.class.cmp(&b.class));
    if best.len() > top {
        best.select_nth_unstable_by(last, order);
        best.truncate(top);
        best.shrink_to_fit();
    }
    best.sort_unstable_by(order);
    best
}
