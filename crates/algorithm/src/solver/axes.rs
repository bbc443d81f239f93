//! The principal axes of some columns, by Jacobi's method. It uses only exactly rounded arithmetic, and stays
//! accurate if the columns' scales differ by many orders of magnitude.

/// The axes of at most this many columns are sought together.
pub(crate) const MOST_TURNED_TOGETHER: usize = 128;

const MOST_SWEEPS: usize = 30;

/// Two axes count as uncorrelated under this.
const LEAST_CORRELATION: f64 = 1e-4;

/// Returns orthogonal axes of length 1, along which data with this `covariance` is uncorrelated.
pub(crate) fn principal_axes(mut covariance: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
    let count = covariance.len();
    let unit = |axis| Vec::from_iter((0..count).map(|place| f64::from(place == axis)));
    let mut axes = Vec::from_iter((0..count).map(unit));
    for _ in 0..MOST_SWEEPS {
        let mut is_settled = true;
        for (p, q) in (0..count).flat_map(|q| (0..q).map(move |p| (p, q))) {
            let (first, second, shared) = (covariance[p][p], covariance[q][q], covariance[p][q]);
            if shared.abs() <= LEAST_CORRELATION * first.abs().sqrt() * second.abs().sqrt() {
                continue;
            }
            is_settled = false;
            let ratio = (second - first) / (2.0 * shared);
            let tangent = 1.0_f64.copysign(ratio) / (ratio.abs() + (ratio * ratio + 1.0).sqrt());
            let cosine = 1.0 / (tangent * tangent + 1.0).sqrt();
            let turn = |a: f64, b: f64| (cosine * (a - tangent * b), cosine * (tangent * a + b));
            for matrix in [&mut covariance, &mut axes] {
                let [first, second] = matrix.get_disjoint_mut([p, q]).expect("p is under q");
                first.iter_mut().zip(second).for_each(|(a, b)| (*a, *b) = turn(*a, *b));
            }
            covariance.iter_mut().for_each(|row| (row[p], row[q]) = turn(row[p], row[q]));
            (covariance[p][q], covariance[q][p]) = (0.0, 0.0);
        }
        if is_settled {
            break;
        }
    }
    axes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_axes_undo_correlations_between_columns_of_any_scales() {
        let scales = [1e9, 1.0, 1.0, 1e-7];
        let entry = |a: usize, b: usize| scales[a] * scales[b] * if a == b { 1.0 } else { 0.99 };
        let axes = principal_axes((0..4).map(|a| (0..4).map(|b| entry(a, b)).collect()).collect());
        let along = |p: usize, q: usize| -> f64 {
            (0..16).map(|it| axes[p][it / 4] * entry(it / 4, it % 4) * axes[q][it % 4]).sum()
        };
        for (p, q) in (0..4).flat_map(|q| (0..q).map(move |p| (p, q))) {
            assert!(along(p, q).abs() < 1e-3 * (along(p, p) * along(q, q)).sqrt(), "{p} {q}");
            assert!(axes[p].iter().zip(&axes[q]).map(|(a, b)| a * b).sum::<f64>().abs() < 1e-12);
        }
    }
}
