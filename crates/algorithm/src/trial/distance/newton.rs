//! Sums the objective's derivatives by some of one class block's weights, and says what a step of Newton's method would gain.
//!
//! Each weight is moved by itself, with its class's intercept. But dense columns are first turned to their principal axes, since
//! their correlations are what stalls stochastic steps. Only the rows that a class is unsure of give it curvature. If classes
//! are nearly separable, those lie far from the mean, and without the intercept the gain would seem a quarter of what it is.

use rotamax_kernel::LANES;

use super::scoring::{ModelRow, RowUnits, Weights};
use crate::{
    Row, Shape,
    solver::{MOST_TURNED_TOGETHER, principal_axes},
};

/// Features are numbered from the commonest. Of those from any number to its double, at most this many are measured.
const FEATURES_OF_AN_OCTAVE: u32 = 128;

const NOT_MEASURED: u16 = u16::MAX;

/// For one weight of each class: the gradient, the curvature, and the curvature between it and the intercept.
type Sums<T> = [[T; LANES]; 3];

/// The sums of one pass.
pub(super) struct Derivatives {
    /// The measured features, each with how many it stands for. The dense ones are first.
    measured: Vec<(usize, f64)>,
    /// Each feature's place among those.
    places: Vec<u16>,
    /// Each dense feature's mean, and its share in each of their principal axes.
    means: Vec<f64>,
    shares_in_axes: Vec<Vec<f64>>,
    /// A row's place along those axes.
    along_axes: Vec<f64>,
    /// The sums of each axis, of each other measured feature, and of the intercept: for the latest rows, and for the earlier ones.
    of_batch: Vec<Sums<f32>>,
    of_pass: Vec<Sums<f64>>,
}

/// The features that are measured if none is dense, each with how many it stands for. Those of vectors are counted anew.
fn thinned(shape: Shape) -> impl Iterator<Item = (usize, f64)> {
    let parts = [0..shape.sparse_features(), shape.sparse_features()..shape.features];
    parts.into_iter().flat_map(|part| {
        let stride = |rank: u64| 1_u64 << (rank / u64::from(FEATURES_OF_AN_OCTAVE)).max(1).ilog2();
        let (first, count) = (part.start as usize, part.len() as u64);
        let ranks = std::iter::successors(Some(0), move |&rank| Some(rank + stride(rank)));
        let ranks = ranks.take_while(move |&rank| rank < count);
        ranks.map(move |rank| (first + rank as usize, stride(rank).min(count - rank) as f64))
    })
}

impl Derivatives {
    pub fn memory_bytes(shape: Shape) -> u64 {
        let dense = MOST_TURNED_TOGETHER.min(shape.features as usize);
        let of_a_feature = size_of::<(Sums<f32>, Sums<f64>, (usize, f64))>();
        let of_sums = (thinned(shape).count() + dense + 1) * of_a_feature;
        2 * u64::from(shape.features) + (of_sums + 24 * dense * dense) as u64
    }

    /// Prepares for data of this `shape`. The `sample` has under 65,536 of its rows, with their weights.
    pub fn new<'a>(
        shape: Shape,
        units: &RowUnits,
        sample: impl Iterator<Item = (Row<'a>, f64)> + Clone,
    ) -> Self {
        let (mut places, mut read) = (vec![0_u16; shape.features as usize], ModelRow::default());
        for (row, _) in sample.clone() {
            units.read(row, &mut read);
            read.nonzeros().for_each(|(feature, _)| places[feature] += 1);
        }
        let rows = sample.clone().count();
        let dense = (0..places.len()).filter(|&it| 2 * usize::from(places[it]) > rows);
        let mut measured = Vec::from_iter(dense.take(MOST_TURNED_TOGETHER).map(|it| (it, 1.0)));
        let dense = measured.len();
        places.fill(NOT_MEASURED);
        (0..).zip(&measured).for_each(|(place, it)| places[it.0] = place);
        measured.extend(thinned(shape).filter(|it| places[it.0] == NOT_MEASURED));
        (0..).zip(&measured).for_each(|(place, it)| places[it.0] = place);

        let total = sample.clone().map(|it| it.1).sum::<f64>().max(f64::MIN_POSITIVE);
        let mut visit = |add: &mut dyn FnMut(&mut [f64], f64)| {
            for (row, weight) in sample.clone() {
                let mut values = vec![0.0; dense];
                units.read(row, &mut read);
                for (feature, value) in read.nonzeros() {
                    let of_dense = values.get_mut(usize::from(places[feature]));
                    of_dense.into_iter().for_each(|it| *it = value.into());
                }
                add(&mut values, weight / total);
            }
        };
        let (mut means, mut covariance) = (vec![0.0; dense], vec![vec![0.0; dense]; dense]);
        visit(&mut |values, share| add_multiple(&mut means, values, share));
        visit(&mut |values, share| {
            add_multiple(values, &means, -1.0);
            for (sums, value) in covariance.iter_mut().zip(&*values) {
                add_multiple(sums, values, share * value);
            }
        });
        let axes = principal_axes(covariance);
        Self {
            shares_in_axes: (0..dense).map(|at| axes.iter().map(|it| it[at]).collect()).collect(),
            along_axes: vec![0.0; dense],
            of_batch: vec![Sums::default(); measured.len() + 1],
            of_pass: vec![Sums::default(); measured.len() + 1],
            measured,
            places,
            means,
        }
    }

    /// Adds a `row` that has this `share` of all the weight. `own` is the lane of its class, if that is in the block.
    #[inline(always)]
    pub fn add(
        &mut self,
        row: &ModelRow,
        (probabilities, own): (&[f32; LANES], Option<usize>),
        share: f32,
    ) {
        let (mut slopes, mut spreads) = (*probabilities, *probabilities);
        own.into_iter().for_each(|lane| slopes[lane] -= 1.0);
        spreads.iter_mut().for_each(|it| *it *= (1.0 - *it).max(0.0));
        let mut dense = [0.0; MOST_TURNED_TOGETHER];
        for (feature, value) in row.nonzeros() {
            match usize::from(self.places[feature]) {
                place if place < self.means.len() => dense[place] = value.into(),
                place if place < self.measured.len() => {
                    add_value(&mut self.of_batch[place], value, (&slopes, &spreads), share)
                }
                _ => {}
            }
        }
        self.along_axes.fill(0.0);
        for ((value, mean), shares) in dense.iter().zip(&self.means).zip(&self.shares_in_axes) {
            add_multiple(&mut self.along_axes, shares, value - mean);
        }
        for (sums, &value) in self.of_batch.iter_mut().zip(&self.along_axes) {
            add_value(sums, value as f32, (&slopes, &spreads), share);
        }
        add_value(&mut self.of_batch[self.measured.len()], 1.0, (&slopes, &spreads), share);
    }

    /// Call it every few thousand rows, before 32 bits become too few for their sums.
    #[inline(always)]
    pub fn end_batch(&mut self) {
        let of_batch = self.of_batch.as_flattened_mut().as_flattened_mut();
        for (sum, it) in self.of_pass.as_flattened_mut().as_flattened_mut().iter_mut().zip(of_batch)
        {
            *sum += f64::from(std::mem::take(it));
        }
    }

    /// Ends the pass of a block that has these `weights`, and returns what moving them would gain.
    pub fn take_gain(&mut self, weights: &Weights, penalty: f64) -> f64 {
        let gain = |gradient: f64, curvature: f64| match curvature > 0.0 {
            true => gradient * gradient / curvature / 2.0,
            false => 0.0,
        };
        let [of_intercept, spreads, _] = self.of_pass[self.measured.len()];
        let mut sum: f64 =
            of_intercept.iter().zip(spreads).map(|(&it, spread)| gain(it, spread)).sum();
        for (place, &(feature, stands_for)) in self.measured.iter().enumerate() {
            let mut own = weights.of(feature);
            if place < self.means.len() {
                own.fill(0.0);
                for (dense, shares) in self.measured.iter().zip(&self.shares_in_axes) {
                    add_multiple(&mut own, &weights.of(dense.0), shares[place]);
                }
            }
            let [gradient, curvature, shared] = self.of_pass[place];
            for lane in 0..LANES {
                let centre = if spreads[lane] > 0.0 { shared[lane] / spreads[lane] } else { 0.0 };
                let gradient = gradient[lane] - centre * of_intercept[lane] + penalty * own[lane];
                let curvature = (curvature[lane] - centre * shared[lane]).max(0.0) + penalty;
                sum += stands_for * gain(gradient, curvature);
            }
        }
        self.of_pass.fill(Sums::default());
        sum
    }
}

/// Adds one `value` of a row that has this `share` of all the weight.
#[inline(always)]
fn add_value(
    [gradient, curvature, shared]: &mut Sums<f32>,
    value: f32,
    (slopes, spreads): (&[f32; LANES], &[f32; LANES]),
    share: f32,
) {
    for lane in 0..LANES {
        gradient[lane] += share * value * slopes[lane];
        curvature[lane] += share * value * value * spreads[lane];
        shared[lane] += share * value * spreads[lane];
    }
}

#[inline(always)]
fn add_multiple(sums: &mut [f64], values: &[f64], factor: f64) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor * value);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_features_are_measured_and_they_stand_for_all() {
        for features in [1, 256, 257, 50_000, u32::MAX - 1000] {
            let shape = Shape::new(10, 10, features, 2).with_vectors(769, 1);
            assert_eq!(thinned(shape).map(|it| it.1).sum::<f64>(), f64::from(shape.features));
            assert!(thinned(shape).count() < 4000);
        }
    }
}
