//! L-BFGS, with the Hessian's diagonal as its first estimate of the Hessian.

use std::collections::VecDeque;

use super::objective::{Objective, Settings};

/// It remembers this many steps.
pub(crate) const HISTORY: usize = 8;

/// The diagonal is measured again after this many iterations.
const ITERATIONS_OF_A_DIAGONAL: u32 = 4;

/// A step is shortened at most this many times.
const MOST_TRIES: u32 = 8;

/// It ends once this many iterations in a row have found that it is close enough.
const CLOSE_ITERATIONS: u32 = 2;

/// The kernel's sums are good to about this share of the objective.
const ROUNDING: f64 = 1e-7;

/// When to stop.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// The [`Ending::distance`] that is close enough.
    pub distance: f64,
    pub passes: u32,
}

/// How a minimisation has ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ending {
    /// An estimate of how much lower the objective can get, as a share of it.
    pub distance: f64,
    /// How many passes it has made over the rows.
    pub passes: u32,
}

/// One step, the change of the gradient over it, and their dot product.
struct Step(Vec<f32>, Vec<f32>, f64);

/// Moves the `weights` towards the objective's minimum. No step that fails to lower it is taken, so they stay finite.
pub(crate) fn minimise(
    objective: &Objective,
    settings: &Settings,
    weights: &mut Vec<f32>,
    limits: Limits,
) -> Ending {
    let evaluate = |weights: &[f32], gradient: &mut [f32], steps: Option<&mut [f32]>| {
        objective.evaluate((settings, weights), gradient, steps)
    };
    minimise_function(evaluate, weights, limits)
}

/// Does the same for any function that can [`evaluate`](Objective::evaluate) itself.
pub(crate) fn minimise_function(
    evaluate: impl Fn(&[f32], &mut [f32], Option<&mut [f32]>) -> f64,
    weights: &mut Vec<f32>,
    limits: Limits,
) -> Ending {
    let [mut gradient, mut diagonal, mut next, mut next_gradient] =
        [(); 4].map(|()| vec![0.0; weights.len()]);
    let mut value = evaluate(weights, &mut gradient, Some(&mut diagonal));
    let (mut history, mut values) = (VecDeque::new(), vec![value]);
    let (mut passes, mut close) = (1, 0);
    loop {
        let direction = direction(&gradient, &diagonal, &history);
        let slope = dot(&gradient, &direction);
        // The slope knows only the directions in the history, so the recent progress counts too.
        let progress = values[values.len() - 1 - values.len() / 8] - value;
        let distance = (slope / 2.0).max(progress) / value.max(f64::MIN_POSITIVE);
        close = if distance <= limits.distance && !history.is_empty() { close + 1 } else { 0 };
        if close == CLOSE_ITERATIONS || passes >= limits.passes {
            return Ending { distance, passes };
        }
        let (mut length, measures) =
            (1.0, (values.len() as u32).is_multiple_of(ITERATIONS_OF_A_DIAGONAL));
        let mut next_diagonal = measures.then(|| vec![0.0; weights.len()]);
        let reached = (0..MOST_TRIES).find_map(|_| {
            next.copy_from_slice(weights);
            add_multiple(&mut next, &direction, -length);
            let reached = evaluate(&next, &mut next_gradient, next_diagonal.as_deref_mut());
            passes += 1;
            let is_lower = reached <= value - 1e-4 * length * slope + ROUNDING * value;
            // The minimum of the parabola through what is known. It is NaN if the scores have overflowed.
            let share = length * slope / (2.0 * (reached - value + length * slope));
            length *= if share > 0.1 { share.min(0.5) } else { 0.1 };
            is_lower.then_some(reached)
        });
        let Some(reached) = reached else {
            if history.is_empty() {
                return Ending { distance, passes };
            }
            history.clear();
            continue;
        };
        if history.len() == HISTORY {
            history.pop_front();
        }
        let (step, change) = (difference(&next, weights), difference(&next_gradient, &gradient));
        let curvature = dot(&step, &change);
        history.extend((curvature > 0.0).then_some(Step(step, change, curvature)));
        std::mem::swap(weights, &mut next);
        std::mem::swap(&mut gradient, &mut next_gradient);
        (value, diagonal) = (reached, next_diagonal.unwrap_or(diagonal));
        values.push(value);
    }
}

/// The `gradient` times the estimate of the Hessian's inverse. `diagonal` is the inverse of its diagonal.
fn direction(gradient: &[f32], diagonal: &[f32], history: &VecDeque<Step>) -> Vec<f32> {
    let (mut direction, mut shares) = (gradient.to_vec(), Vec::new());
    for Step(step, change, curvature) in history.iter().rev() {
        shares.push(dot(step, &direction) / curvature);
        add_multiple(&mut direction, change, -shares[shares.len() - 1]);
    }
    // A row has many coordinates, so a whole step by the diagonal alone would go too far.
    let size = history.back().map_or(0.1, |Step(_, change, curvature)| {
        let scaled = Vec::from_iter(change.iter().zip(diagonal).map(|(a, b)| a * b));
        curvature / dot(&scaled, change)
    });
    direction.iter_mut().zip(diagonal).for_each(|(it, step)| *it *= size as f32 * step);
    for (Step(step, change, curvature), share) in history.iter().zip(shares.into_iter().rev()) {
        let correction = share - dot(change, &direction) / curvature;
        add_multiple(&mut direction, step, correction);
    }
    direction
}

/// The sum has one fixed order, in which the compiler can use vector instructions.
fn dot(a: &[f32], b: &[f32]) -> f64 {
    let of_chunk = |(a, b): (&[f32], &[f32])| {
        let ((a, rest_of_a), (b, rest_of_b)) = (a.as_chunks::<16>(), b.as_chunks::<16>());
        let mut sums = [0.0_f32; 16];
        for (a, b) in a.iter().zip(b) {
            sums = std::array::from_fn(|lane| sums[lane] + a[lane] * b[lane]);
        }
        let rest = rest_of_a.iter().zip(rest_of_b).map(|(a, b)| a * b);
        sums.into_iter().chain(rest).map(f64::from).sum::<f64>()
    };
    a.chunks(1024).zip(b.chunks(1024)).map(of_chunk).sum()
}

fn add_multiple(sums: &mut [f32], values: &[f32], factor: f64) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor as f32 * value);
}

fn difference(a: &[f32], b: &[f32]) -> Vec<f32> {
    a.iter().zip(b).map(|(a, b)| a - b).collect()
}
