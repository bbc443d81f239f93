//! Converts a class block's rows of weights between training's and the model's, in the order of their features.

use rotamax_kernel::{LANES, WeightRow};

use super::Whitening;
use crate::columns::nearest_power_of_two;

type Weights = [f32; LANES];

/// A stored row's largest weight is about this many multiples, so that rows which must cancel do so closely.
const LARGEST_MULTIPLE: f64 = 20_000.0;

impl Whitening {
    /// The part of the model's weights at this `place` that training's `earlier` weights give, and the factor on its own.
    fn terms(&self, place: usize, earlier: &[Weights]) -> (Weights, f32) {
        let (&diagonal, entries) = self.rows[place].split_last().expect("a row has its diagonal");
        let add = |sums: Weights, (entry, row): (&f32, &Weights)| {
            std::array::from_fn(|lane| sums[lane] + entry * row[lane])
        };
        let terms = entries.iter().zip(&earlier[place - entries.len()..]);
        (terms.fold([0.0; LANES], add), diagonal)
    }

    /// Training's weights at the place after the `earlier` ones, given the `model`'s.
    pub(crate) fn unfold(&self, earlier: &[Weights], model: Weights) -> Weights {
        let (sums, diagonal) = self.terms(earlier.len(), earlier);
        std::array::from_fn(|lane| (model[lane] - sums[lane]) / diagonal)
    }

    /// Turns a parent's `rows`, which are in order, and its `intercepts` into training's. Tiles see values
    /// multiplied by `scale`.
    pub(crate) fn inherit(
        &self,
        rows: &mut Vec<(u32, Weights)>,
        intercepts: &mut [f32],
        scale: f64,
    ) {
        let mut model = vec![[0.0; LANES]; self.features.len()];
        rows.retain(|&(feature, row)| self.place_of(feature).map(|it| model[it] = row).is_none());
        let mut training = Vec::new();
        for (row, &centre) in model.into_iter().zip(&self.centres) {
            let centre = (f64::from(centre) / scale) as f32;
            intercepts.iter_mut().zip(row).for_each(|(sum, weight)| *sum += weight * centre);
            training.push(self.unfold(&training, row));
        }
        rows.extend(self.features.iter().copied().zip(training));
        rows.sort_by_key(|&(feature, _)| feature);
    }
}

/// Turns training's rows into the model's.
pub(crate) struct Fold<'a> {
    whitening: &'a Whitening,
    /// Training's weights for the whitened features so far.
    earlier: Vec<Weights>,
}

/// The model's weights for one whitened feature.
pub(crate) struct FoldedRow {
    pub row: WeightRow,
    /// A multiple of 1 in the `row` is this many of the block's.
    pub unit: f32,
    /// The value that tiles have had subtracted from the feature's.
    pub centre: f32,
}

impl<'a> Fold<'a> {
    pub fn new(whitening: &'a Whitening) -> Self {
        Self { whitening, earlier: Vec::new() }
    }

    /// The next whitened feature. It needs a [`Self::push`] even if training has no weights for it.
    #[inline]
    pub fn next_feature(&self) -> Option<u32> {
        self.whitening.features.get(self.earlier.len()).copied()
    }

    /// Takes training's weights for the [`Self::next_feature`].
    pub fn push(&mut self, row: &WeightRow) -> FoldedRow {
        let (place, own) = (self.earlier.len(), row.0.map(f32::from));
        let (sums, diagonal) = self.whitening.terms(place, &self.earlier);
        self.earlier.push(own);
        let model: Weights = std::array::from_fn(|lane| sums[lane] + diagonal * own[lane]);
        let largest = model.iter().fold(1e-6, |most, it| it.abs().max(most));
        let unit = nearest_power_of_two(f64::from(largest) / LARGEST_MULTIPLE);
        let row = WeightRow(model.map(|weight| (weight / unit).round() as i16));
        FoldedRow { row, unit, centre: self.whitening.centres[place] }
    }
}
