//! Finds the columns of a table that say more beside the others than they do alone.
//!
//! A currency says nothing of a product's tier, and yet its price means little without it. So each column is
//! also judged by the share that the label explains of what is left of it, once the other columns have been
//! regressed out. If `T` is the scatter matrix of all the sampled rows, and `W` that within classes, then for a
//! column that has the `d` dimensions `j`, the sums of those shares are Pillai's traces:
//!
//! ```text
//! alone       d − trace(W[j] · T[j]⁻¹)
//! together    d − trace(T⁻¹[j] · W⁻¹[j]⁻¹)
//! ```
//!
//! `journal/bugs/column-that-matters-only-with-another-is-lost.md` has the measurements. Only exactly rounded
//! arithmetic is used, in a fixed order.

use std::ops::Range;

use rotamax_kernel::inverse;

/// The columns have at most this many dimensions together, and the sample this many rows for each.
const MOST_DIMENSIONS: usize = 192;
const ROWS_PER_DIMENSION: usize = 16;

/// A gain counts as far as it is over this many standard errors.
const CLEAR: f64 = 4.0;

/// This share of a dimension's scatter is added to it, so that copies of a column can be inverted.
const RIDGE: f64 = 1e-4;

/// A category column or a number column of the sample, whose rows come class by class.
pub(super) enum Cells {
    /// Each row's category, as its rank from the commonest. An empty cell has a rank too.
    Ranks(Vec<u16>),
    /// Each row's place among the bins, less the mean.
    Places(Vec<f32>),
}

impl Cells {
    /// How many dimensions the column has, if it may have `most`. The last category needs none.
    fn dimensions(&self, most: usize) -> usize {
        match self {
            Self::Ranks(ranks) => ranks.iter().max().map_or(0, |&last| most.min(last.into())),
            Self::Places(_) => 1,
        }
    }

    /// The dimension in which a row is not zero, and its value there.
    fn of(&self, row: usize) -> (usize, f64) {
        match self {
            Self::Ranks(ranks) => (ranks[row].into(), 1.0),
            Self::Places(places) => (0, places[row].into()),
        }
    }
}

type Matrix = Vec<Vec<f64>>;

/// For each of the `columns`, by how much its trace together with the others clearly exceeds that alone.
pub(super) fn gains(columns: &[Cells], class_rows: &[usize]) -> Vec<f64> {
    let freedom = class_rows.iter().sum::<usize>() - class_rows.len();
    let room = MOST_DIMENSIONS.min(freedom / ROWS_PER_DIMENSION);
    let fits = |&most: &usize| columns.iter().map(|it| it.dimensions(most)).sum::<usize>() <= room;
    let Some(most) = [32, 16, 8, 4, 2, 1].into_iter().find(fits).filter(|_| columns.len() > 1)
    else {
        return vec![0.0; columns.len()];
    };
    let mut end = 0;
    let places = Vec::from_iter(columns.iter().map(|column| {
        let start = end;
        end += column.dimensions(most);
        start..end
    }));
    let [total, within] = scatters(columns, &places, class_rows);
    let traces =
        |a: &Matrix, b: &Matrix| Vec::from_iter(places.iter().map(|it| trace_of_ratio(a, b, it)));
    let unexplained_alone = traces(&within, &total);
    let unexplained_together = traces(&inverse(total), &inverse(within));
    Vec::from_iter(places.iter().enumerate().map(|(column, own)| {
        let error = ((2 * own.len() * class_rows.len()) as f64).sqrt() / freedom as f64;
        (unexplained_alone[column] - unexplained_together[column] - CLEAR * error).max(0.0)
    }))
}

/// The matrices `T` and `W`, in which the `columns` have these `places`.
fn scatters(columns: &[Cells], places: &[Range<usize>], class_rows: &[usize]) -> [Matrix; 2] {
    let size = places.last().map_or(0, |last| last.end);
    let nonzeros = |row: usize| {
        let cells = columns.iter().map(move |column| column.of(row)).zip(places);
        cells.filter_map(|((place, value), own)| Some((own.clone().nth(place)?, value)))
    };
    let take_out_mean = |matrix: &mut Matrix, rows: Range<usize>| {
        let (mut sums, count) = (vec![0.0; size], rows.len().max(1) as f64);
        rows.flat_map(nonzeros).for_each(|(place, value)| sums[place] += value);
        for (line, sum) in matrix.iter_mut().zip(&sums) {
            line.iter_mut().zip(&sums).for_each(|(entry, other)| *entry -= sum * other / count);
        }
    };
    let (mut total, rows) = (vec![vec![0.0; size]; size], class_rows.iter().sum());
    for row in (0..rows).map(|row| Vec::from_iter(nonzeros(row))) {
        for &(place, value) in &row {
            row.iter().for_each(|&(other, factor)| total[place][other] += value * factor);
        }
    }
    let (mut within, mut start) = (total.clone(), 0);
    take_out_mean(&mut total, 0..rows);
    for count in class_rows {
        take_out_mean(&mut within, start..start + count);
        start += count;
    }
    for place in 0..size {
        let ridge = RIDGE * total[place][place].max(1.0);
        total[place][place] += ridge;
        within[place][place] += ridge;
    }
    [total, within]
}

/// `trace(a[own] · b[own]⁻¹)`, for symmetric matrices.
fn trace_of_ratio(a: &Matrix, b: &Matrix, own: &Range<usize>) -> f64 {
    let part = |matrix: &Matrix| {
        Vec::from_iter(matrix[own.clone()].iter().map(|it| it[own.clone()].to_vec()))
    };
    part(a).iter().flatten().zip(inverse(part(b)).iter().flatten()).map(|(a, b)| a * b).sum()
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    #[test]
    fn only_a_column_that_corrects_another_gains() {
        let draw =
            |seed: u64| Vec::from_iter((0..2000).map(|row| (mix(row << 8 | seed) % 4) as u16));
        let (currency, die) = (draw(1), draw(2));
        let price = |row: usize| (row / 1000) as f32 + f32::from(currency[row]) - 2.0;
        let prices = Cells::Places((0..2000).map(price).collect());
        let categories = [currency, die.clone(), die, vec![0; 2000]].map(Cells::Ranks);
        let gains = gains(&Vec::from_iter(categories.into_iter().chain([prices])), &[1000, 1000]);
        assert!(gains[0] > 0.9 && gains[1..4] == [0.0; 3] && gains[4] > 0.7, "{gains:?}");
    }
}
