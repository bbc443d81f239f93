//! Factors and inverts small positive definite matrices. These decide a model's bits, so they use only exactly rounded
//! arithmetic, in a fixed order.

/// Returns the rows of the lower triangular `L`, given at least the lower triangle of `L·Lᵀ`.
pub fn cholesky_factor(mut factor: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
    for i in 0..factor.len() {
        factor[i].truncate(i + 1);
        for j in 0..=i {
            let known: f64 = factor[i][..j].iter().zip(&factor[j]).map(|(a, b)| a * b).sum();
            let rest = factor[i][j] - known;
            factor[i][j] = if j < i { rest / factor[j][j] } else { rest.sqrt() };
        }
    }
    factor
}

/// Inverts a matrix by Gauss-Jordan elimination, which needs no pivoting for a positive definite one.
pub fn inverse(mut matrix: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
    for place in 0..matrix.len() {
        let mut line = std::mem::take(&mut matrix[place]);
        let pivot = std::mem::replace(&mut line[place], 1.0);
        line.iter_mut().for_each(|entry| *entry /= pivot);
        for other in matrix.iter_mut().filter(|other| !other.is_empty()) {
            let factor = std::mem::take(&mut other[place]);
            other.iter_mut().zip(&line).for_each(|(entry, it)| *entry -= factor * it);
        }
        matrix[place] = line;
    }
    matrix
}
