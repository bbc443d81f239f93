//! Decides from a sample whether a column's vectors are scaled to one Euclidean length, their *norm*.
//!
//! Many encoders give each vector a factor of its own, which says nothing of its label. A linear model
//! is then too sure of the long vectors, and answers the short ones by its intercepts alone. But in a
//! vector of measurements, the length may be just what matters. So the labels decide. The sample
//! cannot speak for rare classes, so a scaled vector keeps its norm as one more value.
//! `journal/bugs/vectors-of-uneven-length.md` has the measurements.

use std::{cmp::Reverse, collections::BTreeMap};

use rotamax_algorithm::VectorBasis;
use rotamax_kernel::{exp, ln};

/// The trial model has at most this many classes, the largest, and makes this many passes.
const TRIAL_CLASSES: usize = 32;
const TRIAL_PASSES: usize = 20;
/// Its first step, for a vector of length 1.
const TRIAL_STEP: f32 = 2.0;

/// Fits the basis to sampled vectors of `length` numbers each, which have these `labels`.
pub(crate) fn best_basis(length: usize, numbers: Vec<f32>, labels: &[u32]) -> VectorBasis {
    let norm = VectorBasis::norm_of;
    let plain = VectorBasis::fit(length, numbers.clone(), None);
    let mut by_label = BTreeMap::<_, Vec<_>>::new();
    for (vector, label) in numbers.chunks(length).zip(labels).filter(|it| norm(it.0) > 0.0) {
        by_label.entry(label).or_default().push(vector);
    }
    let mut classes = Vec::from_iter(by_label.into_values());
    if !have_idle_factors(&classes) {
        return plain;
    }
    let mut norms = Vec::from_iter(classes.iter().flatten().map(|vector| norm(vector)));
    norms.sort_unstable_by(f64::total_cmp);
    let scaled = VectorBasis::fit(length, numbers.clone(), Some(norms[norms.len() / 2] as f32));
    let scaled = scaled.with_log_norm(&norms);
    if !scaled.is_sound() {
        return plain;
    }

    classes.sort_by_key(|class| Reverse(class.len()));
    classes.truncate(TRIAL_CLASSES);
    let errors = Vec::from_iter(trial(&plain, &classes).into_iter().zip(trial(&scaled, &classes)));
    // How much scaling lowers each kind of error, in standard errors.
    let [squared, mistakes] = [0, 1].map(|kind| {
        let gains = errors.iter().map(|(plain, scaled)| plain[kind] - scaled[kind]);
        gains.clone().sum::<f64>() / gains.map(|gain| gain * gain).sum::<f64>().sqrt().max(0.5)
    });
    // Only an embedding is scaled in case of doubt. It then keeps its norm, so little can be lost.
    let is_scaled = match length < VectorBasis::SHORTEST_EMBEDDING {
        true => squared > 2.0 && mistakes > -2.0,
        false => squared.max(mistakes) > -3.5,
    };
    if is_scaled { scaled } else { plain }
}

/// Whether most of the variance of the norms' logarithms comes from factors on whole vectors, and lies
/// within the `classes`. Only such a factor makes the norms of a vector's two halves vary together.
fn have_idle_factors(classes: &[Vec<&[f32]>]) -> bool {
    let norm = VectorBasis::norm_of;
    let log_norms = |vector: &&[f32]| {
        let (first, second) = vector.split_at(vector.len() / 2);
        [first, second, vector].map(|part| ln(norm(part).max(norm(vector) / 16.0)))
    };
    // The halves' covariance, and the variance of the whole, within some groups of vectors.
    let within = |groups: &[Vec<&[f32]>]| {
        let (mut sums, mut freedom) = ([0.0; 2], 0.0);
        for group in groups.iter().filter(|group| group.len() > 1) {
            let (logs, count) = (Vec::from_iter(group.iter().map(log_norms)), group.len() as f64);
            let means = [0, 1, 2].map(|part| logs.iter().map(|it| it[part]).sum::<f64>() / count);
            for logs in logs {
                let [first, second, whole] = [0, 1, 2].map(|part| logs[part] - means[part]);
                sums = [sums[0] + first * second, sums[1] + whole * whole];
            }
            freedom += count - 1.0;
        }
        (freedom > 0.0).then(|| (sums.map(|sum| sum / freedom), freedom))
    };
    let Some(([shared, variance], _)) = within(&[classes.concat()]) else { return false };
    // With very many classes, the sample has few pairs from one class. Their variance gets the benefit
    // of two standard errors.
    let is_within_classes = within(classes).is_none_or(|([_, within], freedom)| {
        2.0 * within * (1.0 + 2.0 * (2.0 / freedom).sqrt()) > variance
    });
    2.0 * shared > variance && is_within_classes
}

/// Trains a small softmax model on each half of the vectors of these `classes`. Returns the squared
/// error of its probabilities for each vector of the other half, and a 1 if its answer is wrong.
fn trial(basis: &VectorBasis, classes: &[Vec<&[f32]>]) -> Vec<[f64; 2]> {
    let mut rows = Vec::new();
    for (class, vectors) in classes.iter().enumerate() {
        for (place, vector) in vectors.iter().enumerate() {
            let mut values = vector.to_vec();
            basis.apply(&mut values);
            // The norm's value would hide that plain vectors are better, because it makes up for only part.
            values.truncate(basis.length());
            // The last value serves the intercept.
            values.push(0.5);
            rows.push(((place as f64 + 0.5) / vectors.len() as f64, place % 2, class, values));
        }
    }
    // This spreads each class evenly over a pass.
    rows.sort_by(|a, b| a.0.total_cmp(&b.0));
    let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
    let errors = |weights: &[Vec<f32>], class: usize, values: &[f32]| {
        let scores = Vec::from_iter(weights.iter().map(|it| f64::from(dot(it, values))));
        let best = scores.iter().copied().fold(f64::MIN, f64::max);
        let total: f64 = scores.iter().map(|score| exp(score - best)).sum();
        let error = |(other, score)| exp(score - best) / total - f64::from(other == class);
        Vec::from_iter(scores.into_iter().enumerate().map(error))
    };
    let mut results = Vec::new();
    for tested in 0..2 {
        let mut weights = vec![vec![0.0; basis.length() + 1]; classes.len()];
        for pass in 0..TRIAL_PASSES {
            for (.., class, values) in rows.iter().filter(|row| row.1 != tested) {
                let left = 1.0 - pass as f32 / TRIAL_PASSES as f32;
                let step = TRIAL_STEP * left / dot(values, values).max(1.0);
                for (error, weights) in
                    errors(&weights, *class, values).into_iter().zip(&mut weights)
                {
                    let factor = step * error as f32;
                    weights.iter_mut().zip(values).for_each(|(it, x)| *it -= factor * x);
                }
            }
        }
        for (.., class, values) in rows.iter().filter(|row| row.1 == tested) {
            let errors = errors(&weights, *class, values);
            let is_wrong = errors.iter().any(|&other| other > 1.0 + errors[*class]);
            results.push([errors.iter().map(|it| it * it).sum(), f64::from(is_wrong)]);
        }
    }
    results
}
