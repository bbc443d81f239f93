//! The loss of a whole softmax model on some rows, and its derivatives. A solver calls this once in each iteration.

use crate::{
    CandidateLosses, Kernel, LANES, Lanes,
    calibration::{SCALES, scale_at},
    elementary::fast_ln,
    exp, ln,
    simd::{Routine, Simd, Vector, one_at},
};

const HALF: usize = LANES / 2;

/// Rows whose values are given by *coordinate*, which is a solver's word for a feature.
#[derive(Debug, Default)]
pub struct SoftmaxRows {
    /// For each row, its class and where its terms end.
    heads: Vec<(u32, u32)>,
    coordinates: Vec<u16>,
    values: Vec<f32>,
}

impl SoftmaxRows {
    /// The memory of a row, and of one of its terms.
    pub const BYTES: [u64; 2] = [8, 6];

    /// Makes room for this many rows and terms.
    pub fn with_capacity(rows: usize, terms: usize) -> Self {
        Self {
            heads: Vec::with_capacity(rows),
            coordinates: Vec::with_capacity(terms),
            values: Vec::with_capacity(terms),
        }
    }

    /// Adds a row.
    pub fn push(&mut self, class: u32, terms: impl Iterator<Item = (u16, f32)>) {
        for (coordinate, value) in terms {
            self.coordinates.push(coordinate);
            self.values.push(value);
        }
        self.heads.push((class, self.values.len() as u32));
    }

    /// A row's class.
    pub fn class(&self, row: u32) -> usize {
        self.heads[row as usize].0 as usize
    }

    /// A row's coordinates and their values.
    #[inline(always)]
    pub fn terms(&self, row: u32) -> (&[u16], &[f32]) {
        let start = row.checked_sub(1).map_or(0, |before| self.heads[before as usize].1);
        let terms = start as usize..self.heads[row as usize].1 as usize;
        (&self.coordinates[terms.clone()], &self.values[terms])
    }
}

/// One pass over some rows. The weights and the derivatives have [`Self::width`] numbers for each coordinate.
pub struct SoftmaxPass<'a> {
    /// All the rows.
    pub rows: &'a SoftmaxRows,
    /// The rows to go through, each with its weight.
    pub chosen: &'a [(u32, f32)],
    /// The scores of an empty row. A lane without a class has [`crate::UNUSED_LANE`].
    pub base: &'a [Lanes],
    /// The model.
    pub weights: &'a [f32],
    /// See [`Self::width`].
    pub width: usize,
    /// For each class, what is subtracted from its score when it is the true one.
    pub margins: &'a [f32],
    /// What the pass gives.
    pub output: SoftmaxOutput<'a>,
}

/// What a [`SoftmaxPass`] gives beside the weighted sum of the losses.
pub enum SoftmaxOutput<'a> {
    /// It appends each row's loss, if the scores are multiplied by this.
    Losses(f32, &'a mut Vec<f32>),
    /// It appends each row's scores.
    Scores(&'a mut Vec<Lanes>),
    /// It adds the gradient to the first list, and the diagonal of the Hessian to the second if there is one.
    Derivatives(&'a mut [f32], Option<&'a mut [f32]>),
}

impl SoftmaxPass<'_> {
    /// The most classes that a pass can have.
    pub const MOST_CLASSES: usize = 5 * LANES;

    /// How many numbers a coordinate has in a model of this many `classes`. The fewer, the more coordinates stay in the
    /// processor's nearest cache, which bounds the speed.
    pub fn width(classes: usize) -> usize {
        if classes <= HALF { HALF } else { classes.next_multiple_of(LANES) }
    }

    /// Returns the weighted sum of the rows' log-losses.
    pub fn run_on(self, kernel: Kernel) -> f64 {
        kernel.dispatch(self)
    }

    #[inline(always)]
    fn run_with<S: Simd, const N: usize, const W: usize>(mut self) -> f64 {
        let (weights, base) =
            (self.weights.as_chunks::<W>().0, load::<S, N>(bytemuck::cast_slice(self.base)));
        let mut total = 0.0;
        for &(row, weight) in self.chosen {
            let ((coordinates, values), class) = (self.rows.terms(row), self.rows.class(row));
            let mut scores = base.add(products::<S, N, W>(weights, coordinates, values));
            let mut own = <[S; N]>::splat(0.0);
            own[class / LANES] = one_at(class % LANES);
            match &mut self.output {
                SoftmaxOutput::Losses(factor, _) => scores = scores.mul(Vector::splat(*factor)),
                SoftmaxOutput::Scores(list) => {
                    for lanes in scores {
                        list.push(Lanes(lanes.to_array()));
                    }
                }
                SoftmaxOutput::Derivatives(..) => {
                    scores = own.mul_add(Vector::splat(-self.margins[class]), scores);
                }
            }
            let mut best = f32::MIN;
            for lanes in scores {
                best = best.max(lanes.largest());
            }
            let behind = best - scores[class / LANES].to_array()[class % LANES];
            let masses = scores.add(Vector::splat(-best)).exp();
            let mut sum = masses[0];
            for lanes in &masses[1..] {
                sum = sum.add(*lanes);
            }
            let sum = sum.sum();
            let loss = fast_ln(sum.max(1.0)) + behind;
            total += f64::from(weight) * f64::from(loss);
            match &mut self.output {
                SoftmaxOutput::Losses(_, list) => list.push(loss),
                SoftmaxOutput::Scores(_) => {}
                SoftmaxOutput::Derivatives(gradient, curvature) => {
                    let weighted = masses.mul(Vector::splat(weight / sum));
                    let errors = own.mul_add(Vector::splat(-weight), weighted);
                    add_to::<S, N, W, false>(gradient, errors, coordinates, values);
                    if let Some(curvature) = curvature {
                        let others = masses.mul_add(Vector::splat(-1.0 / sum), Vector::splat(1.0));
                        add_to::<S, N, W, true>(
                            curvature,
                            weighted.mul(others),
                            coordinates,
                            values,
                        );
                    }
                }
            }
        }
        total
    }
}

impl Routine for SoftmaxPass<'_> {
    type Output = f64;

    #[inline(always)]
    fn run<S: Simd>(self) -> f64 {
        match self.width {
            16 => self.run_with::<S, 1, 16>(),
            32 => self.run_with::<S, 1, 32>(),
            64 => self.run_with::<S, 2, 64>(),
            96 => self.run_with::<S, 3, 96>(),
            128 => self.run_with::<S, 4, 128>(),
            160 => self.run_with::<S, 5, 160>(),
            _ => panic!("a pass has too many classes"),
        }
    }
}

#[inline(always)]
fn load<S: Simd, const N: usize>(numbers: &[f32]) -> [S; N] {
    let (mut loaded, blocks) = (<[S; N]>::splat(0.0), numbers.as_chunks().0);
    for block in 0..N {
        loaded[block] = S::from_array(&blocks[block]);
    }
    loaded
}

/// The sum of each value times its coordinate's `weights`. Every second term has a sum of its own, so that two can be
/// under way at once.
#[inline(always)]
fn products<S: Simd, const N: usize, const W: usize>(
    weights: &[[f32; W]],
    coordinates: &[u16],
    values: &[f32],
) -> [S; N] {
    let terms = coordinates.iter().zip(values);
    if W == HALF {
        let mut sums = [S::Half::splat(0.0); 2];
        for (&coordinate, &value) in terms {
            let term = S::half_from_array(&weights[usize::from(coordinate)].as_chunks().0[0]);
            sums = [sums[1], term.mul_add(Vector::splat(value), sums[0])];
        }
        let mut padded = [0.0; LANES];
        padded[..HALF].copy_from_slice(&S::half_to_array(sums[0].add(sums[1])));
        return load(&padded);
    }
    let mut sums = [<[S; N]>::splat(0.0); 2];
    for (&coordinate, &value) in terms {
        let term = load::<S, N>(&weights[usize::from(coordinate)]);
        sums = [sums[1], term.mul_add(Vector::splat(value), sums[0])];
    }
    sums[0].add(sums[1])
}

/// Adds `factors` times each value, or times its square, to the `sums` of its coordinate.
#[inline(always)]
fn add_to<S: Simd, const N: usize, const W: usize, const SQUARES: bool>(
    sums: &mut [f32],
    factors: [S; N],
    coordinates: &[u16],
    values: &[f32],
) {
    let sums = sums.as_chunks_mut::<W>().0;
    let half = S::half_from_array(&factors[0].to_array().as_chunks().0[0]);
    for (&coordinate, &value) in coordinates.iter().zip(values) {
        let (sums, value) =
            (&mut sums[usize::from(coordinate)], if SQUARES { value * value } else { value });
        if W == HALF {
            let sums = &mut sums.as_chunks_mut().0[0];
            *sums = S::half_to_array(half.mul_add(Vector::splat(value), S::half_from_array(sums)));
            continue;
        }
        let blocks = sums.as_chunks_mut().0;
        for block in 0..N {
            blocks[block] =
                factors[block].mul_add(S::splat(value), S::from_array(&blocks[block])).to_array();
        }
    }
}

impl CandidateLosses {
    /// Adds the losses of a row that has these `scores`, and is of this `class`.
    pub fn add_scores(&mut self, scores: &[f32], class: usize, weight: f64) {
        let others =
            scores.iter().enumerate().filter(|it| it.0 != class).map(|it| f64::from(*it.1));
        let (own, rival) = (f64::from(scores[class]), others.clone().fold(f64::MIN, f64::max));
        for place in 0..SCALES {
            let scale = scale_at(place as f64);
            let behind = others.clone().map(|score| scale * (score - rival));
            let rest = scale * rival + ln(behind.filter(|&it| it > -16.0).map(exp).sum());
            self.add_row(place, [scale * own, scale * rival, rest], (weight, f64::MAX));
        }
    }
}
