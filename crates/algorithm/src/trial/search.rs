//! Chooses a table's penalties on held-out rows, one [`Group`] of coordinates at a time.

use std::collections::BTreeMap;

use rotamax_kernel::{Calibration, CandidateLosses, exp, ln};

use crate::solver::{Design, Group, Limits, Objective, Settings, minimise};

/// A candidate is only fitted roughly, from the weights of the best so far.
const ROUGHLY: Limits = Limits { distance: 1e-3, passes: 40 };

/// Each round moves the penalties by this many powers of three.
const STRIDES: [i32; 3] = [2, 2, 1];

/// A candidate must lower the loss by this share.
const LEAST_GAIN: f64 = 0.002;

/// No further candidate is tried after this much [`Objective::work`].
const MOST_WORK: u64 = 1 << 28;

/// A margin helps only with more classes than this.
const FEW_CLASSES: usize = 16;

/// The factors on the held-out scores that are tried are the powers of this.
const FACTOR_RATIO: f64 = 1.3;

/// The calibration that few held-out rows cannot move the model far from.
const USUAL: Calibration = Calibration { temperature: 1.0, odds_compression: 0.1 };

/// What the search can change. Each is an integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Choice {
    /// A group's `C` is three to this power, for a row whose coordinates of that group have a length of 1.
    Penalty(Group),
    /// With 0 the dense coordinates are penalised as they are, and with 2 as if they were whitened.
    Whitening,
    Margin,
}

type Choices = BTreeMap<Choice, i32>;

/// One fold, as the solver sees it.
pub(super) struct Split<'a> {
    pub learnt: Objective<'a>,
    /// The held-out rows, with their weights.
    pub held_out: Vec<(u32, f32)>,
}

/// One candidate, fitted on every fold.
pub(super) struct Candidate {
    pub settings: Settings,
    /// Its weights in each fold.
    pub weights: Vec<Vec<f32>>,
    choices: Choices,
    loss: f64,
    /// The power of [`FACTOR_RATIO`] that gives that loss.
    factor: i32,
}

impl Candidate {
    /// Returns the best candidate that it finds.
    pub fn search(design: &Design, splits: &[Split]) -> Self {
        let (classes, mut work) = (splits[0].learnt.classes(), 0);
        let groups =
            design.coordinates.iter().filter(|it| it.size > 0.0 && it.group != Group::Intercept);
        let mut choices = Choices::from_iter(
            groups.map(|it| (Choice::Penalty(it.group), i32::from(it.group != Group::FineBins))),
        );
        let dense = design.coordinates.iter().filter(|it| it.group == Group::Dense).count();
        choices.extend((dense > 1).then_some((Choice::Whitening, 0)));
        choices.extend((classes > FEW_CLASSES).then_some((Choice::Margin, 0)));
        let weights = vec![vec![0.0; design.coordinates.len() * classes]; splits.len()];
        let start = Self {
            settings: Settings::default(),
            weights,
            choices: choices.clone(),
            loss: 0.0,
            factor: 0,
        };
        let mut best = start.refitted(choices.clone(), (design, splits), &mut work);
        drop(start);
        let mut tried = vec![choices.clone()];
        for (stride, &choice) in
            STRIDES.iter().flat_map(|&it| choices.keys().map(move |key| (it, key)))
        {
            let (stride, range) = match choice {
                Choice::Penalty(_) => (stride, -12..=12),
                Choice::Whitening => (1, 0..=2),
                Choice::Margin => (1, 0..=3),
            };
            let before = best.choices[&choice];
            for change in [stride, -stride] {
                while work < MOST_WORK && range.contains(&(best.choices[&choice] + change)) {
                    let mut next = best.choices.clone();
                    next.insert(choice, best.choices[&choice] + change);
                    if tried.contains(&next) {
                        break;
                    }
                    tried.push(next.clone());
                    let next = best.refitted(next, (design, splits), &mut work);
                    if next.loss >= best.loss * (1.0 - LEAST_GAIN) {
                        break;
                    }
                    best = next;
                }
                if best.choices[&choice] != before {
                    break;
                }
            }
        }
        best
    }

    /// The candidate with other `choices`. It adds to the `work` so far.
    fn refitted(
        &self,
        choices: Choices,
        (design, splits): (&Design, &[Split]),
        work: &mut u64,
    ) -> Self {
        let (settings, mut weights) = (settings(design, &choices), self.weights.clone());
        for (split, weights) in splits.iter().zip(&mut weights) {
            let passes = minimise(&split.learnt, &settings, weights, ROUGHLY).passes;
            *work += u64::from(passes) * split.learnt.work(weights.len());
        }
        let mut found = Self { settings, weights, choices, loss: 0.0, factor: self.factor };
        found.loss = found.loss_at(splits, self.factor);
        for change in [1, -1] {
            while (found.factor + change).abs() <= 7
                && let loss = found.loss_at(splits, found.factor + change)
                && loss < found.loss
            {
                (found.loss, found.factor) = (loss, found.factor + change);
            }
            if found.factor != self.factor {
                break;
            }
        }
        found
    }

    /// The held-out rows' loss if their scores are multiplied by this power of [`FACTOR_RATIO`].
    ///
    /// One row's worth of every answer is a guess, as odds compression would make it. So no single row can rule
    /// a candidate out.
    fn loss_at(&self, splits: &[Split], power: i32) -> f64 {
        let factor = exp(f64::from(power) * ln(FACTOR_RATIO)) as f32;
        let rows = splits.iter().map(|it| it.held_out.len()).sum::<usize>() as f64;
        let (guess, mut sum) = (1.0 / (rows * splits[0].learnt.classes() as f64), 0.0);
        for (split, weights) in splits.iter().zip(&self.weights) {
            let losses = split.learnt.losses(&split.held_out, weights, factor);
            for (loss, &(_, weight)) in losses.into_iter().zip(&split.held_out) {
                sum -= f64::from(weight) * ln(exp((-loss).into()) * (1.0 - 1.0 / rows) + guess);
            }
        }
        sum
    }

    /// The calibration that suits the held-out rows.
    pub fn calibration(&self, splits: &[Split]) -> Calibration {
        let mut losses = CandidateLosses::default();
        for (split, weights) in splits.iter().zip(&self.weights) {
            let add = |scores: &[f32], class, weight: f32| {
                losses.add_scores(scores, class, weight.into())
            };
            split.learnt.visit_scores(&split.held_out, weights, add);
        }
        losses.fit(USUAL).0
    }
}

fn settings(design: &Design, choices: &Choices) -> Settings {
    let chosen = |choice| f64::from(choices.get(&choice).copied().unwrap_or(0));
    let c_of = |group| exp(chosen(Choice::Penalty(group)) * ln(3.0));
    let dense = design.coordinates.iter().filter(|it| it.group == Group::Dense);
    // Whitening must not raise an axis that holds only the rounding of the values.
    let least = 1e-5 * dense.map(|it| it.size).fold(0.0, f64::max);
    let share = |group, size: f64| match group {
        Group::Dense => size * exp(-chosen(Choice::Whitening) / 2.0 * ln(size.max(least))),
        _ => size,
    };
    let mut lengths = BTreeMap::new();
    for it in &design.coordinates {
        *lengths.entry(it.group).or_insert(0.0) += share(it.group, it.size);
    }
    let of_intercept = 8.0 + lengths.keys().map(|&group| c_of(group)).sum::<f64>();
    let factors =
        BTreeMap::from_iter(lengths.iter().map(|(&group, length)| (group, c_of(group) / length)));
    let c = design.coordinates.iter().map(|it| match it.group {
        Group::Intercept => of_intercept,
        group => share(group, it.size) * factors[&group],
    });
    Settings {
        penalties: c.map(|c| (1.0 / c).min(1e15) as f32).collect(),
        margin: chosen(Choice::Margin),
    }
}
