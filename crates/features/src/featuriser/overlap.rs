//! Weighs a table's number columns together, so that many of them cannot outweigh its other columns.
//!
//! [`super::scaling`] gives each column the length that would suit it alone. But columns repeat each
//! other and the text, as those of an embedding do. So:
//!
//! 1. Number columns that are correlated share the length of one.
//! 2. Beside a text, number columns share a budget. Those that repeat the text have their own, smaller
//!    one, so that they take nothing from a column that says something new.
//!
//! `journal/many-numbers.md` has the measurements. Only exactly rounded arithmetic is used, in a
//! fixed order.

use std::collections::BTreeMap;

/// Many number columns together have this squared length, beside a text whose own is 1. Each of their
/// bins is in so many rows that a larger one would be used to memorise those rows.
const LENGTH_OF_MANY: f64 = 0.25;

/// Columns that repeat the text get only this share of that.
const REPEATING_SHARE: f64 = 0.4;

/// This many columns have twice that length. Fewer have too few bins to memorise with, and their
/// budget is larger still.
const FEW_COLUMNS: f64 = 8.0;

/// A correlation is clearly not chance if it is this many standard errors above zero.
const CLEAR: f64 = 5.0;

/// One number column of the sample.
pub(super) struct NumberColumn {
    /// What the column would add to a row's squared length if it were alone.
    pub squared_length: f64,
    /// Whether the label explains most of the variance of its bins.
    pub is_decided_by_label: bool,
    /// Each row's place among the bins, which is much like its rank. It is `None` for an empty cell.
    pub places: Vec<Option<f32>>,
}

/// The text of the sample's rows, which come class by class.
pub(super) struct SampledText {
    /// What all the groups of text add to a row's squared length.
    squared_length: f64,
    /// The number of rows of each class.
    class_rows: Vec<usize>,
    /// Each row's terms, by their numbers in `terms`, with their values.
    rows: Vec<Vec<(u32, f32)>>,
    terms: BTreeMap<u64, u32>,
}

impl SampledText {
    /// Rows that have no text yet.
    pub fn new(class_rows: Vec<usize>) -> Self {
        let rows = vec![Vec::new(); class_rows.iter().sum()];
        Self { squared_length: 0.0, class_rows, rows, terms: BTreeMap::new() }
    }

    /// Adds a group of text. `rows` has each row's terms by their keys, before `scale` applies.
    pub fn add_group<'a>(
        &mut self,
        rows: impl Iterator<Item = &'a BTreeMap<u64, f64>>,
        scale: f64,
        squared_length: f64,
    ) {
        self.squared_length += squared_length;
        for (row, terms) in self.rows.iter_mut().zip(rows) {
            for (&key, value) in terms {
                let next = self.terms.len() as u32;
                row.push((*self.terms.entry(key).or_insert(next), (scale * value) as f32));
            }
        }
    }

    /// Whether the text foretells how a row's number differs from those of the rest of its class.
    ///
    /// Any useful number is related to the text through the label. This asks for more. Each term
    /// stands for the differences of the other classes' rows that have it.
    fn is_repeated_by(&self, column: &NumberColumn) -> bool {
        let (mut differences, mut classes) = (Vec::new(), Vec::new());
        for &rows in &self.class_rows {
            let class = differences.len()..differences.len() + rows;
            differences.extend(centred(&column.places[class.clone()]));
            classes.push(class);
        }
        let add = |sums: &mut [f64], row: usize, sign: f64| {
            let difference = sign * f64::from(differences[row]);
            self.rows[row]
                .iter()
                .for_each(|&(it, x)| sums[it as usize] += difference * f64::from(x));
        };
        let mut sums = vec![0.0; self.terms.len()];
        (0..self.rows.len()).for_each(|row| add(&mut sums, row, 1.0));
        let (mut products, mut squares) = (0.0, 0.0);
        for class in classes {
            class.clone().for_each(|row| add(&mut sums, row, -1.0));
            for row in class.clone() {
                let terms = self.rows[row].iter().map(|&(it, x)| sums[it as usize] * f64::from(x));
                let product = terms.sum::<f64>() * f64::from(differences[row]);
                (products, squares) = (products + product, squares + product * product);
            }
            class.for_each(|row| add(&mut sums, row, 1.0));
        }
        // Each pair of rows is counted twice, which doubles the variance.
        products > CLEAR * (2.0 * squares).sqrt()
    }
}

/// The share of its squared length that each of the `columns` keeps.
pub(super) fn kept_shares(columns: &[NumberColumn], text: &SampledText) -> Vec<f64> {
    let copies = copies(columns);
    let mut shares = Vec::from_iter(copies.iter().map(|copies| 1.0 / copies));
    if text.squared_length == 0.0 {
        return shares;
    }
    // A text under the full length says little, and needs less room.
    let unit = LENGTH_OF_MANY * text.squared_length.max(1.0 / text.squared_length);
    let (repeating, new): (Vec<_>, Vec<_>) =
        (0..columns.len()).partition(|&it| text.is_repeated_by(&columns[it]));
    for (pool, repeats_text) in [(repeating, true), (new, false)] {
        let length = |&it: &usize| columns[it].squared_length / copies[it];
        let sum: f64 = pool.iter().map(length).sum();
        if sum == 0.0 {
            continue;
        }
        // `sum² / squares` independent columns of equal length would have these two sums.
        let squares: f64 = pool.iter().map(|it| length(it) * columns[*it].squared_length).sum();
        let fewness = FEW_COLUMNS * squares / (sum * sum);
        let for_few = fewness * fewness * fewness;
        // Even a few that repeat the text do harm, unless they vary little within a class.
        let decided: f64 =
            pool.iter().filter(|&&it| columns[it].is_decided_by_label).map(length).sum();
        let budget = unit
            * if repeats_text { REPEATING_SHARE + for_few * decided / sum } else { 1.0 + for_few };
        if sum > budget {
            pool.iter().for_each(|&it| shares[it] *= budget / sum);
        }
    }
    shares
}

/// For each column, how many columns say the same, itself included. Another counts by the square of
/// its correlation, and for less if it is shorter.
fn copies(columns: &[NumberColumn]) -> Vec<f64> {
    let values = Vec::from_iter(columns.iter().map(|it| Vec::from_iter(centred(&it.places))));
    let dot = |a: usize, b: usize| -> f64 {
        values[a].iter().zip(&values[b]).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
    };
    let squares = Vec::from_iter((0..columns.len()).map(|it| dot(it, it)));
    let mut copies = vec![1.0; columns.len()];
    for a in 0..columns.len() {
        let chance = CLEAR * CLEAR / values[a].len() as f64;
        for b in (0..a).filter(|&b| squares[a] > 0.0 && squares[b] > 0.0) {
            let product = dot(a, b);
            let shared = product * product / (squares[a] * squares[b]);
            if shared > chance {
                let ratio = columns[b].squared_length / columns[a].squared_length;
                copies[a] += shared * ratio.min(1.0);
                copies[b] += shared / ratio.max(1.0);
            }
        }
    }
    copies
}

/// Each value less the mean of them all. An empty cell counts as the mean.
pub(super) fn centred(values: &[Option<f32>]) -> impl Iterator<Item = f32> {
    let filled = || values.iter().flatten().map(|&value| f64::from(value));
    let mean = (filled().sum::<f64>() / filled().count().max(1) as f64) as f32;
    values.iter().map(move |value| value.map_or(0.0, |value| value - mean))
}
