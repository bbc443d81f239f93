//! The linear map from a row's features to the coordinates in which the solver works.
//!
//! The first coordinates are *dense*: they are centred, and turned to their principal axes, so that no correlation slows
//! the solver. The last is the intercept. Each is stored with a mean square of 1.

use rotamax_kernel::SoftmaxRows;

use super::axes::{MOST_TURNED_TOGETHER, principal_axes};
use crate::{DataStats, Row, TableColumn, vector_rows};

/// The dense coordinates' covariance is measured on at most this many rows.
const ROWS_FOR_AXES: usize = 8192;

/// An axis whose variance is under this share of what its columns have along it holds only their rounding.
const LEAST_SHARE_OF_VARIANCE: f64 = 1e-10;

/// A number column's coarse bins have this many centres.
const COARSE_BINS: usize = 6;

/// A trend is cut off at this many standard deviations.
const MOST_SPREADS: f64 = 3.0;

/// Up to this many category columns each have a penalty of their own.
const MOST_CATEGORY_GROUPS: usize = 4;

/// Coordinates that share a penalty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Group {
    /// The dense ones. In a table, each number column gives one that rises with its values.
    Dense,
    /// A few wide bins of each number column, which let a class have a range.
    CoarseBins,
    /// The bins that are its features.
    FineBins,
    /// Features that are taken as they are.
    Plain(usize),
    Intercept,
}

/// One coordinate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Coordinate {
    pub group: Group,
    /// Its mean square, before it is scaled to have one of 1. It is zero if the coordinate is left out.
    pub size: f64,
}

/// One data set's map.
pub(crate) struct Design {
    pub coordinates: Vec<Coordinate>,
    /// For each feature, the coordinates that it adds to, with its factors.
    inputs: Vec<Vec<(u16, f64)>>,
    /// The mean of each dense coordinate's input.
    centres: Vec<f64>,
    /// For each dense coordinate, its factors on the centred inputs of its run.
    axes: Vec<Vec<f64>>,
    vector_lengths: Vec<u32>,
    sparse_features: u32,
}

impl Design {
    /// The most coordinates of data with this many features.
    pub fn most_coordinates(features: u32) -> u64 {
        2 * u64::from(features) + 1
    }

    /// The most memory that the design takes for this many features, of which at most so many are `dense`.
    pub fn memory_bytes(features: u32, dense: u64) -> u64 {
        let features = u64::from(features);
        256 * features + 24 * dense.min(features) * dense.min(MOST_TURNED_TOGETHER as u64)
    }

    /// The design for a table of numbers and categories, which gives a number column a trend and two sizes of bins.
    pub fn of_table(stats: &DataStats) -> Self {
        let (numbers, categories): (Vec<_>, Vec<_>) =
            stats.table.iter().partition(|column| column.bins.len() > 1);
        let mut design = Self::with_dense(numbers.len(), stats);
        for (trend, column) in (0..).zip(numbers) {
            design.add_number_column(trend, column);
        }
        let has_own_groups =
            categories.iter().filter(|it| it.bins.is_empty()).count() <= MOST_CATEGORY_GROUPS;
        for (number, column) in categories.iter().enumerate() {
            // A number column with one bin only says whether it is missing.
            let group = match column.bins.len() {
                0 => Group::Plain(if has_own_groups { number } else { 0 }),
                _ => Group::CoarseBins,
            };
            for feature in column.features.iter().cloned().flatten() {
                let coordinate = design.add(group);
                design.inputs[feature as usize].push((coordinate, 1.0));
            }
        }
        design.add(Group::Intercept);
        design
    }

    fn add_number_column(&mut self, trend: u16, column: &TableColumn) {
        let features =
            Vec::from_iter(column.features.iter().cloned().flatten().map(|it| it as usize));
        // A column that says little alone may say much beside others, so only half of its scaling is kept.
        let (bins, relevance) = (column.bins.len(), f64::from(column.scale).sqrt());
        self.coordinates[usize::from(trend)].size = relevance * relevance;
        let coarse =
            Vec::from_iter((0..bins.min(COARSE_BINS)).map(|_| self.add(Group::CoarseBins)));
        let centres = standardised(column.bins.iter().map(|it| it.0.into()));
        for (bin, (&feature, &(_, value))) in features.iter().zip(&column.bins).enumerate() {
            let factor = relevance / f64::from(value).max(1e-30);
            let place = (bin * (coarse.len() - 1)) as f64 / (bins - 1) as f64;
            let below = place as usize;
            let share = place - below as f64;
            let mut inputs = vec![(coarse[below], factor * (1.0 - share))];
            inputs.extend((share > 0.0).then(|| (coarse[below + 1], factor * share)));
            inputs.extend((bins > COARSE_BINS).then(|| (self.add(Group::FineBins), factor)));
            inputs.extend((features.len() == bins).then_some((trend, factor * centres[bin])));
            self.inputs[feature] = inputs;
        }
        if let Some(&feature) = features.get(bins) {
            self.inputs[feature].push((trend, 1.0));
        }
    }

    /// The design that leaves the features in the user's units, so that one penalty suits all its coordinates.
    pub fn of_features<'a>(stats: &DataStats, rows: impl Iterator<Item = Row<'a>>) -> Self {
        let (mut counts, mut read) = (vec![0; stats.shape.features as usize], 0);
        let (mut features, mut values, empty) =
            (Vec::new(), Vec::new(), Self::with_dense(0, stats));
        for row in rows {
            empty.read(row, &mut features, &mut values);
            features.iter().for_each(|&feature| counts[feature as usize] += 1);
            read += 1;
        }
        let is_dense = |count: u64| 2 * count > read;
        let mut design = Self::with_dense(counts.iter().filter(|&&it| is_dense(it)).count(), stats);
        let mut dense = 0..;
        for (feature, count) in counts.into_iter().enumerate() {
            let coordinate = is_dense(count).then(|| dense.next()).flatten();
            let coordinate = coordinate.unwrap_or_else(|| design.add(Group::Plain(0)));
            design.inputs[feature].push((coordinate, 1.0));
        }
        for column in &stats.columns {
            design.inputs[column.feature as usize][0].1 /= f64::from(column.factor);
        }
        // A model without limits takes zeros as they are, so its queries never have these features.
        for absence in stats.limits.iter().filter_map(|limit| limit.absence) {
            design.inputs[absence as usize].clear();
        }
        design.add(Group::Intercept);
        design
    }

    fn with_dense(count: usize, stats: &DataStats) -> Self {
        Self {
            coordinates: vec![Coordinate { group: Group::Dense, size: 0.0 }; count],
            inputs: vec![Vec::new(); stats.shape.features as usize],
            centres: vec![0.0; count],
            axes: Vec::new(),
            vector_lengths: stats.vectors.iter().map(|it| it.width() as u32).collect(),
            sparse_features: stats.shape.sparse_features(),
        }
    }

    fn add(&mut self, group: Group) -> u16 {
        self.coordinates.push(Coordinate { group, size: 0.0 });
        u16::try_from(self.coordinates.len() - 1).expect("the plan bounds the features")
    }

    fn read(&self, row: Row, features: &mut Vec<u32>, values: &mut Vec<f32>) {
        row.copy_to(features, values);
        if let Some(vector) = row.vector {
            vector_rows::unpack(
                vector,
                (&self.vector_lengths, self.sparse_features),
                features,
                values,
            );
        }
    }

    /// Calls `visit` with each row's class, its dense inputs less their centres, and its other terms.
    fn visit<'a>(
        &self,
        rows: impl Iterator<Item = Row<'a>>,
        mut visit: impl FnMut(u32, &[f64], &[(u16, f64)]),
    ) {
        let (mut features, mut values, mut terms) = (Vec::new(), Vec::new(), Vec::new());
        let (mut sums, dense) = (vec![0.0; self.coordinates.len()], self.centres.len());
        for row in rows {
            self.read(row, &mut features, &mut values);
            terms.clear();
            sums.iter_mut().zip(&self.centres).for_each(|(sum, centre)| *sum = -centre);
            for (&feature, &value) in features.iter().zip(&values) {
                for &(coordinate, factor) in &self.inputs[feature as usize] {
                    sums[usize::from(coordinate)] += factor * f64::from(value);
                    terms.extend((usize::from(coordinate) >= dense).then_some((coordinate, 0.0)));
                }
            }
            // A coordinate that two features add to is listed twice, and has its whole sum the first time.
            terms.iter_mut().for_each(|it| it.1 = std::mem::take(&mut sums[usize::from(it.0)]));
            terms.retain(|it| it.1 != 0.0);
            terms.push((self.coordinates.len() as u16 - 1, 1.0));
            visit(row.class, &sums[..dense], &terms);
        }
    }

    /// Completes the design from the data's `rows`, and returns their coordinates.
    pub fn fit<'a>(&mut self, rows: impl Iterator<Item = Row<'a>> + Clone) -> SoftmaxRows {
        self.find_axes(rows.clone().take(ROWS_FOR_AXES));
        let (mut squares, mut count, mut all_terms) = (vec![0.0; self.coordinates.len()], 0, 0);
        self.visit(rows.clone(), |_, dense, terms| {
            for (coordinate, value) in self.turned(dense).chain(terms.iter().copied()) {
                squares[usize::from(coordinate)] += value * value;
            }
            (count, all_terms) = (count + 1, all_terms + dense.len() + terms.len());
        });
        let sizes = self.coordinates.iter_mut().zip(squares);
        sizes.for_each(|(coordinate, squares)| coordinate.size = squares / count as f64);
        let scales = Vec::from_iter(self.coordinates.iter().map(Coordinate::scale));
        let mut encoded = SoftmaxRows::with_capacity(count, all_terms);
        self.visit(rows, |class, dense, terms| {
            let terms = self.turned(dense).chain(terms.iter().copied());
            encoded.push(class, terms.map(|(at, it)| (at, (it * scales[usize::from(at)]) as f32)));
        });
        encoded
    }

    /// Sets the centres and the axes. An input whose coordinate has a size already is first scaled to have that.
    fn find_axes<'a>(&mut self, rows: impl Iterator<Item = Row<'a>> + Clone) {
        let (dense, count) = (self.centres.len(), rows.clone().count() as f64);
        let mut means = vec![0.0; dense];
        self.visit(rows.clone(), |_, inputs, _| add_multiple(&mut means, inputs, 1.0 / count));
        self.centres = means;
        let run_of = |place: usize| {
            let start = place - place % MOST_TURNED_TOGETHER;
            start..dense.min(start + MOST_TURNED_TOGETHER)
        };
        let mut covariance = Vec::from_iter((0..dense).map(|it| vec![0.0; run_of(it).len()]));
        self.visit(rows, |_, inputs, _| {
            for (place, sums) in covariance.iter_mut().enumerate() {
                add_multiple(sums, &inputs[run_of(place)], inputs[place] / count);
            }
        });
        let runs = covariance
            .chunks(MOST_TURNED_TOGETHER)
            .zip(self.coordinates.chunks(MOST_TURNED_TOGETHER));
        for (covariance, coordinates) in runs {
            let factor = |(place, row): (usize, &Vec<f64>)| match coordinates[place].size {
                wanted if wanted > 0.0 && row[place] > 1e-12 * wanted => {
                    (wanted / row[place]).sqrt()
                }
                _ => 1.0,
            };
            let factors = Vec::from_iter(covariance.iter().enumerate().map(factor));
            let times = |row: &[f64], of_row: f64| {
                Vec::from_iter(row.iter().zip(&factors).map(|(it, factor)| it * factor * of_row))
            };
            let scaled = covariance.iter().zip(&factors).map(|(row, &it)| times(row, it)).collect();
            for axis in principal_axes(scaled).iter().map(|axis| times(axis, 1.0)) {
                let rows = || covariance.iter().zip(&axis);
                let variance: f64 = rows().map(|(row, it)| it * dot(row, &axis)).sum();
                let apart: f64 = rows().enumerate().map(|(at, (row, it))| it * it * row[at]).sum();
                let is_rounding =
                    variance < LEAST_SHARE_OF_VARIANCE * apart && count < ROWS_FOR_AXES as f64;
                self.axes.push(if is_rounding { Vec::new() } else { axis });
            }
        }
    }

    /// The dense coordinates of a row that has these centred `inputs`.
    fn turned(&self, inputs: &[f64]) -> impl Iterator<Item = (u16, f64)> {
        let run = |place: usize| &inputs[place - place % MOST_TURNED_TOGETHER..];
        self.axes.iter().enumerate().map(move |(place, axis)| (place as u16, dot(axis, run(place))))
    }

    /// Turns one class's weights for the coordinates into its intercept, and its weights for the values that example
    /// blocks hold.
    pub fn to_features(&self, weights: impl Iterator<Item = f32>) -> (f64, Vec<f64>) {
        let weights =
            weights.zip(&self.coordinates).map(|(weight, it)| f64::from(weight) * it.scale());
        let mut of_inputs = Vec::from_iter(weights);
        let mut of_dense = vec![0.0; self.centres.len()];
        for (place, axis) in self.axes.iter().enumerate() {
            add_multiple(
                &mut of_dense[place - place % MOST_TURNED_TOGETHER..],
                axis,
                of_inputs[place],
            );
        }
        of_inputs[..of_dense.len()].copy_from_slice(&of_dense);
        let of_feature = |inputs: &Vec<(u16, f64)>| -> f64 {
            inputs.iter().map(|&(at, factor)| factor * of_inputs[usize::from(at)]).sum()
        };
        let intercept = of_inputs[of_inputs.len() - 1] - dot(&of_dense, &self.centres);
        (intercept, self.inputs.iter().map(of_feature).collect())
    }
}

impl Coordinate {
    fn scale(&self) -> f64 {
        if self.size > 0.0 { 1.0 / self.size.sqrt() } else { 0.0 }
    }
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn add_multiple(sums: &mut [f64], values: &[f64], factor: f64) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor * value);
}

/// The centres of some bins, which are quantiles, in standard deviations from their mean.
fn standardised(centres: impl ExactSizeIterator<Item = f64> + Clone) -> Vec<f64> {
    let count = centres.len() as f64;
    let mean = centres.clone().sum::<f64>() / count;
    let spread = (centres.clone().map(|it| (it - mean) * (it - mean)).sum::<f64>() / count).sqrt();
    centres
        .map(|it| ((it - mean) / spread.max(f64::MIN_POSITIVE)).clamp(-MOST_SPREADS, MOST_SPREADS))
        .collect()
}
