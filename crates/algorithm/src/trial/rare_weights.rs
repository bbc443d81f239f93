//! Measures what the objective would gain if the weights of all rare features were scaled by one factor.
//!
//! A sample says nothing about the gradient of one rare feature. But stochastic steps leave all such weights too
//! small together, and the slope along that one direction is a mean over rows, which a sample does measure.

use rotamax_kernel::LANES;

/// The sums over the class blocks so far. A row's *part* of a score is what its rare features add to it.
pub(super) struct RareWeights {
    /// Each row's parts for the classes of the present block.
    parts: Vec<[f32; LANES]>,
    rows: Vec<RowSums>,
    squared_weights: f64,
}

/// A row's part for its own class, and the mean of its parts and of their squares under its probabilities.
#[derive(Clone, Copy, Default)]
struct RowSums {
    own: f64,
    mean: f64,
    mean_square: f64,
}

impl RareWeights {
    pub fn new(rows: usize) -> Self {
        let parts = vec![[0.0; LANES]; rows];
        Self { parts, rows: vec![RowSums::default(); rows], squared_weights: 0.0 }
    }

    /// Takes a rare feature's weights in the present block, and its value in each row that has it.
    pub fn add_feature(&mut self, weights: &[f64; LANES], values: &[(u32, f32)]) {
        self.squared_weights += weights.iter().map(|it| it * it).sum::<f64>();
        for &(row, value) in values {
            for (part, weight) in self.parts[row as usize].iter_mut().zip(weights) {
                *part += value * *weight as f32;
            }
        }
    }

    /// Ends the block of these `classes`, given each row's class and its probabilities for them.
    pub fn end_block<'a>(
        &mut self,
        classes: &[u32],
        rows: impl Iterator<Item = (u32, &'a [f32; LANES])>,
    ) {
        for ((sums, parts), (own, probabilities)) in
            self.rows.iter_mut().zip(&mut self.parts).zip(rows)
        {
            for ((&class, &part), &p) in classes.iter().zip(&*parts).zip(probabilities) {
                let (part, p) = (f64::from(part), f64::from(p));
                sums.own += f64::from(class == own) * part;
                sums.mean += p * part;
                sums.mean_square += p * part * part;
            }
            *parts = [0.0; LANES];
        }
    }

    /// What one step of Newton's method in the factor would gain, once two standard errors are taken off
    /// its slope. `shares` are the rows' shares of the sample's weight.
    pub fn gain(&self, shares: impl Iterator<Item = f64> + Clone, penalty: f64) -> f64 {
        let rows = || self.rows.iter().zip(shares.clone());
        let of_loss: f64 = rows().map(|(it, share)| share * (it.mean - it.own)).sum();
        let deviations = rows().map(|(it, share)| share * (it.mean - it.own - of_loss));
        let noise = 2.0 * deviations.map(|it| it * it).sum::<f64>().sqrt();
        let of_penalty = penalty * self.squared_weights;
        let slope = ((of_loss + of_penalty).abs() - noise).max(0.0);
        let variances = rows().map(|(it, share)| share * (it.mean_square - it.mean * it.mean));
        let curvature = variances.sum::<f64>() + of_penalty;
        if curvature > 0.0 { slope * slope / curvature / 2.0 } else { 0.0 }
    }
}
