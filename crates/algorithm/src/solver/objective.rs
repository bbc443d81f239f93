//! The objective on some rows, as a function of one list of weights. That has each coordinate's for every class in turn.

use bytemuck::{cast_slice, cast_slice_mut};
use rotamax_kernel::{
    Kernel, LANES, Lanes, SoftmaxOutput, SoftmaxPass, SoftmaxRows, UNUSED_LANE, exp, ln,
};

/// The margin that [`Settings::margin`] multiplies is this for a class of 32 rows, and less for larger ones.
const MARGIN: f64 = 7.0 / 3.0;

/// What can be chosen of an objective.
#[derive(Clone, Debug, Default)]
pub(crate) struct Settings {
    /// For each coordinate, the penalty on its weights.
    pub penalties: Vec<f32>,
    /// The factor on the classes' margins.
    pub margin: f64,
}

/// The objective on some rows.
pub(crate) struct Objective<'a> {
    rows: &'a SoftmaxRows,
    /// The rows that it covers, with their weights.
    chosen: Vec<(u32, f32)>,
    /// Each class's total weight.
    totals: Vec<f64>,
    log_priors: Vec<Lanes>,
}

impl<'a> Objective<'a> {
    /// The objective on the `chosen` of some `rows`, whose weights should be about 1.
    pub fn new(rows: &'a SoftmaxRows, chosen: Vec<(u32, f32)>, classes: usize) -> Self {
        let mut totals = vec![0.0; classes];
        chosen.iter().for_each(|&(row, weight)| totals[rows.class(row)] += f64::from(weight));
        let (mut log_priors, all) = (
            vec![Lanes([UNUSED_LANE; LANES]); classes.div_ceil(LANES)],
            totals.iter().sum::<f64>(),
        );
        for (class, total) in totals.iter().enumerate() {
            log_priors[class / LANES].0[class % LANES] = ln((total + 0.5) / all) as f32;
        }
        Self { rows, chosen, totals, log_priors }
    }

    pub fn classes(&self) -> usize {
        self.totals.len()
    }

    pub fn total_weight(&self) -> f64 {
        self.totals.iter().sum()
    }

    pub fn log_prior(&self, class: usize) -> f32 {
        self.log_priors[class / LANES].0[class % LANES]
    }

    /// The work of one iteration with this many `weights`, in units of a few nanoseconds.
    pub fn work(&self, weights: usize) -> u64 {
        let terms: usize = self.chosen.iter().map(|it| self.rows.terms(it.0).0.len() + 10).sum();
        (terms * self.log_priors.len() + 4 * weights) as u64
    }

    /// Returns the objective at these `weights`, and overwrites its `gradient`. If there are `steps`, it overwrites them
    /// with the inverse of the Hessian's diagonal.
    pub fn evaluate(
        &self,
        (settings, weights): (&Settings, &[f32]),
        gradient: &mut [f32],
        steps: Option<&mut [f32]>,
    ) -> f64 {
        let margin = |total: &f64| settings.margin * MARGIN * exp(-0.25 * ln((total + 8.0) / 40.0));
        let margins = Vec::from_iter(self.totals.iter().map(|it| margin(it) as f32));
        let zeros = || self.zeros(settings.penalties.len());
        let (mut slopes, mut curvatures) = (zeros(), steps.is_some().then(zeros));
        let of_curvatures = curvatures.as_deref_mut().map(cast_slice_mut);
        let output = SoftmaxOutput::Derivatives(cast_slice_mut(&mut slopes), of_curvatures);
        let mut total = self.pass(&self.chosen, (weights, &margins), output);
        let of_coordinates =
            weights.chunks(self.classes()).zip(gradient.chunks_mut(self.classes()));
        let of_loss = self.by_coordinate(&slopes).zip(&settings.penalties);
        for ((weights, gradient), (slopes, penalty)) in of_coordinates.zip(of_loss) {
            let mut squares = 0.0;
            for ((to, weight), slope) in gradient.iter_mut().zip(weights).zip(slopes) {
                (*to, squares) = (slope + penalty * weight, squares + weight * weight);
            }
            total += f64::from(*penalty) * f64::from(squares) / 2.0;
        }
        if let Some((steps, curvatures)) = steps.zip(curvatures) {
            let of_loss = self.by_coordinate(&curvatures).zip(&settings.penalties);
            for (steps, (curvatures, penalty)) in steps.chunks_mut(self.classes()).zip(of_loss) {
                let inverse = |curvature: f32| 1.0 / (curvature.max(1e-6) + penalty);
                steps.iter_mut().zip(curvatures).for_each(|(to, &it)| *to = inverse(it));
            }
        }
        total
    }

    /// The mean log-loss of its rows.
    pub fn mean_loss(&self, weights: &[f32], factor: f32) -> f64 {
        let output = SoftmaxOutput::Losses(factor, &mut Vec::new());
        self.pass(&self.chosen, (weights, &[]), output) / self.total_weight()
    }

    /// The log-loss of each of some other `rows`, if their scores are multiplied by `factor`.
    pub fn losses(&self, rows: &[(u32, f32)], weights: &[f32], factor: f32) -> Vec<f32> {
        let mut losses = Vec::with_capacity(rows.len());
        self.pass(rows, (weights, &[]), SoftmaxOutput::Losses(factor, &mut losses));
        losses
    }

    /// Calls `visit` with the scores, the class and the weight of each of some other `rows`.
    pub fn visit_scores(
        &self,
        rows: &[(u32, f32)],
        weights: &[f32],
        mut visit: impl FnMut(&[f32], usize, f32),
    ) {
        let mut scores = Vec::new();
        self.pass(rows, (weights, &[]), SoftmaxOutput::Scores(&mut scores));
        for (scores, &(row, weight)) in scores.chunks(self.log_priors.len()).zip(rows) {
            visit(&cast_slice(scores)[..self.classes()], self.rows.class(row), weight);
        }
    }

    fn pass(
        &self,
        chosen: &[(u32, f32)],
        (weights, margins): (&[f32], &[f32]),
        output: SoftmaxOutput,
    ) -> f64 {
        let (classes, width) = (self.classes(), SoftmaxPass::width(self.classes()));
        let mut padded = self.zeros(weights.len() / classes);
        for (to, weights) in
            cast_slice_mut(&mut padded).chunks_mut(width).zip(weights.chunks(classes))
        {
            to[..classes].copy_from_slice(weights);
        }
        let (rows, base, weights) = (self.rows, &self.log_priors[..], cast_slice(&padded));
        SoftmaxPass { rows, chosen, base, weights, width, margins, output }
            .run_on(Kernel::fastest())
    }

    /// A list in the kernel's form, for this many `coordinates`.
    fn zeros(&self, coordinates: usize) -> Vec<Lanes> {
        vec![Lanes::default(); (coordinates * SoftmaxPass::width(self.classes())).div_ceil(LANES)]
    }

    /// Cuts such a list into the numbers of each coordinate, without those that stand for no class.
    fn by_coordinate<'b>(&self, padded: &'b [Lanes]) -> impl Iterator<Item = &'b [f32]> + use<'b> {
        let classes = self.classes();
        cast_slice(padded).chunks(SoftmaxPass::width(classes)).map(move |it| &it[..classes])
    }
}
