//! The units in which a vector column's numbers are trained and scored.
//!
//! An embedding may have a large common mean, or dimensions of very different sizes. Rows are stored
//! in a byte a number, and a compact model's weights in little more, so both would lose the small
//! dimensions. Ingest and queries therefore centre and scale every dimension first:
//!
//! ```text
//! value[d] = (raw[d] − centre[d]) · factor[d]
//! ```
//!
//! If the vectors' Euclidean lengths, their *norms*, get in the way, each is first scaled to a common one. Some
//! class may still be told by them, so such a column has one more value after its numbers:
//!
//! ```text
//! value[last] = (ln ‖raw‖ − centre) · factor
//! ```
//!
//! Only exactly rounded arithmetic is used, in a fixed order. See journal/vector-columns.md.

use rotamax_kernel::ln;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// When a dimension is measured, this share of its values at each end count only as much as the next.
const OUTLYING_SHARE: f64 = 0.01;

/// A dimension's spread counts as at least this share of the one that a quarter of its column's reach. Real
/// embeddings have dead dimensions, where any rounding of a query would otherwise outweigh all the others.
const LEAST_SPREAD: f64 = 1.0 / 128.0;

/// No value is further from zero than this. A typical vector has length 1, so only a gross outlier
/// is changed, which would otherwise overflow the sums of training.
const LARGEST_VALUE: f32 = 64.0;

/// The spread of the logarithms of the norms counts as at least this, so that rounding is not magnified.
const LEAST_NORM_SPREAD: f64 = 0.05;

/// A vector's norm counts as at most this many spreads from the usual one. So a query that has been scaled
/// in another way is still answered by its direction.
const MOST_NORM_SPREADS: f32 = 6.0;

/// The centre and the factor of each dimension of one vector column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct VectorBasis {
    centres: Vec<f32>,
    factors: Vec<f32>,
    /// The Euclidean length to which every vector is first scaled, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    norm: Option<f32>,
    /// The centre and the factor for the logarithm of each vector's own norm, if that is a value too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    log_norm: Option<[f32; 2]>,
}

/// The binary form cannot leave a field out, and saved models' fingerprints cover it. So there the
/// `norm` and the `log_norm` follow the factors of the centres.
impl Serialize for VectorBasis {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let log_norm = self.log_norm.as_slice().as_flattened();
        let factors = [&self.factors[..], self.norm.as_slice(), log_norm];
        (&self.centres, factors.concat()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for VectorBasis {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (centres, mut factors) = <(Vec<f32>, Vec<f32>)>::deserialize(from)?;
        let (norm, log_norm) = match factors.split_off(centres.len().min(factors.len()))[..] {
            [] => (None, None),
            [norm] => (Some(norm), None),
            [norm, centre, factor] => (Some(norm), Some([centre, factor])),
            _ => return Err(D::Error::custom("a vector column has too many factors")),
        };
        Ok(Self { centres, factors, norm, log_norm })
    }
}

impl VectorBasis {
    /// A vector of fewer numbers than this is taken for measurements, and not for an embedding.
    pub const SHORTEST_EMBEDDING: usize = 16;

    pub(crate) fn new(centres: Vec<f32>, factors: Vec<f32>) -> Self {
        Self { centres, factors, norm: None, log_norm: None }
    }

    /// Fits the basis to sampled vectors of `length` finite numbers each, of which there must be at
    /// least one. All dimensions get the same spread, and a typical vector gets length 1. With a `norm`,
    /// every vector is first scaled to that.
    pub fn fit(length: usize, mut rows: Vec<f32>, norm: Option<f32>) -> Self {
        rows.chunks_mut(length).for_each(|row| scale_to(norm, row));
        let measure = |dimension: usize| {
            let values = rows.iter().skip(dimension).step_by(length);
            let mut values = Vec::from_iter(values.map(|&value| f64::from(value)));
            values.sort_unstable_by(f64::total_cmp);
            let outliers = (OUTLYING_SHARE * values.len() as f64) as usize;
            match mean_and_spread(&values, outliers) {
                // The dimension is mostly one value, and its others are all that it says.
                (_, 0.0) => mean_and_spread(&values, 0),
                usual => usual,
            }
        };
        let (means, spreads): (Vec<f64>, Vec<f64>) = (0..length).map(measure).unzip();
        // The sample says nothing of the size of a constant dimension's other values.
        let widest = spreads.iter().copied().reduce(f64::max).filter(|&it| it > 0.0).unwrap_or(1.0);
        let mut varying = Vec::from_iter(spreads.iter().copied().filter(|&it| it > 0.0));
        varying.sort_unstable_by(f64::total_cmp);
        let least = varying
            .get(varying.len().saturating_sub(1) * 3 / 4)
            .map_or(0.0, |it| LEAST_SPREAD * it);
        let factor = |&spread: &f64| {
            let spread = if spread > 0.0 { spread.max(least) } else { widest };
            (1.0 / (spread * (length as f64).sqrt())).min(f32::MAX.into()) as f32
        };
        Self {
            centres: means.iter().map(|&mean| mean as f32).collect(),
            factors: spreads.iter().map(factor).collect(),
            norm,
            log_norm: None,
        }
    }

    /// Adds the value for the norm, which is fitted to some vectors' `norms`, in ascending order.
    #[must_use]
    pub fn with_log_norm(self, norms: &[f64]) -> Self {
        let logs = Vec::from_iter(norms.iter().map(|&norm| ln(norm)));
        let (mean, spread) = mean_and_spread(&logs, (OUTLYING_SHARE * logs.len() as f64) as usize);
        let factor = 1.0 / (spread.max(LEAST_NORM_SPREAD) * (self.length() as f64).sqrt());
        Self { log_norm: Some([mean as f32, factor as f32]), ..self }
    }

    /// How many numbers each of the column's vectors has.
    pub fn length(&self) -> usize {
        self.centres.len()
    }

    /// How many values [`Self::apply`] gives: one for each number, and perhaps one for the norm.
    pub fn width(&self) -> usize {
        self.length() + usize::from(self.log_norm.is_some())
    }

    /// How many features the column has: one for each of those values, and then one that is 1 in every row
    /// whose vector is not missing.
    pub fn features(&self) -> u32 {
        self.width() as u32 + 1
    }

    /// The place among this column's features of the one that has this `place` among the `other`'s. Vectors
    /// of another length come from another embedding model, and have no feature in common.
    pub fn place_of(&self, other: &Self, place: u32) -> Option<u32> {
        match place as usize {
            _ if self.length() != other.length() => None,
            last if last == other.width() => Some(self.width() as u32),
            value => (value < self.width()).then_some(place),
        }
    }

    /// Whether a vector counts as missing. Tables without nulls fill in zeros for an embedding, which may
    /// lie far from all real ones. A short vector may truly be zero.
    #[inline]
    pub fn is_missing(vector: &[f32]) -> bool {
        !(1..Self::SHORTEST_EMBEDDING).contains(&vector.len()) && vector.iter().all(|&it| it == 0.0)
    }

    /// Turns the vector of finite numbers with which `values` ends into the values of its features.
    #[inline]
    pub fn apply(&self, values: &mut Vec<f32>) {
        let start = values.len() - self.length();
        let vector = &mut values[start..];
        let norm_value = self.norm_value(vector);
        scale_to(self.norm, vector);
        for ((value, centre), factor) in vector.iter_mut().zip(&self.centres).zip(&self.factors) {
            *value = ((*value - centre) * factor).clamp(-LARGEST_VALUE, LARGEST_VALUE);
        }
        let most = self.largest_norm_value();
        values.extend(norm_value.map(|value| value.clamp(-most, most)));
    }

    /// The unclamped value for a vector's norm, if the column has one. Zero counts as the usual norm.
    fn norm_value(&self, vector: &[f32]) -> Option<f32> {
        let ([centre, factor], norm) = (self.log_norm?, Self::norm_of(vector));
        Some(if norm > 0.0 { (ln(norm) as f32 - centre) * factor } else { 0.0 })
    }

    /// A vector's Euclidean length.
    pub fn norm_of(vector: &[f32]) -> f64 {
        vector.iter().map(|&it| f64::from(it) * f64::from(it)).sum::<f64>().sqrt()
    }

    fn largest_norm_value(&self) -> f32 {
        MOST_NORM_SPREADS / (self.length() as f32).sqrt()
    }

    /// Like [`Self::apply`], for a vector that is given by its non-zeros. It overwrites `vector`.
    pub(crate) fn apply_to_nonzeros(&self, places: &[u32], values: &[f32], vector: &mut Vec<f32>) {
        vector.clear();
        vector.resize(self.length(), 0.0);
        places.iter().zip(values).for_each(|(&place, value)| vector[place as usize] += value);
        self.apply(vector);
    }

    /// Each dimension's centre and factor.
    pub(crate) fn dimensions(&self) -> impl Iterator<Item = (f32, f32)> {
        self.centres.iter().copied().zip(self.factors.iter().copied())
    }

    /// Returns the slope and the offset that turn a dimension's value in the `other` basis into its
    /// value in this one, or `None` if there is no such dimension.
    pub fn in_terms_of(&self, other: &Self, dimension: usize) -> Option<(f32, f32)> {
        let units = |basis: &Self| match basis.centres.get(dimension) {
            Some(&centre) => Some((centre, basis.factors[dimension])),
            None if dimension == basis.length() => basis.log_norm.map(Into::into),
            None => None,
        };
        let ((centre, factor), (other_centre, other_factor)) = (units(self)?, units(other)?);
        Some((factor / other_factor, (other_centre - centre) * factor))
    }

    /// Whether a vector, before [`Self::apply`], is under half or over twice as far from the centre or from
    /// zero as a typical one. Most are, once they have been normalised or scaled in another way.
    pub fn is_unusual(&self, vector: &[f32]) -> bool {
        let (mut from_centre, mut from_zero, mut typical_from_zero) = (0.0, 0.0, 1.0);
        let scale = factor_for(self.norm, vector);
        for ((&number, centre), factor) in vector.iter().zip(&self.centres).zip(&self.factors) {
            let number = (f64::from(number) * scale) as f32;
            let square = |raw: f32| (raw * factor) * (raw * factor);
            from_centre += square(number - centre);
            from_zero += square(number);
            typical_from_zero += square(*centre);
        }
        let is_far = [from_centre, from_zero / typical_from_zero]
            .iter()
            .any(|it| !(0.25..=4.0).contains(it));
        let has_far_norm =
            self.norm_value(vector).is_some_and(|it| it.abs() > self.largest_norm_value());
        !Self::is_missing(vector) && (is_far || has_far_norm)
    }

    /// Whether a basis that was read from bytes gives finite values.
    pub fn is_sound(&self) -> bool {
        self.centres.len() == self.factors.len()
            && self.norm.is_none_or(|norm| norm.is_finite() && norm > 0.0)
            && self
                .log_norm
                .is_none_or(|[centre, factor]| (centre + factor).is_finite() && factor > 0.0)
            && self.centres.iter().all(|centre| centre.is_finite())
            && self.factors.iter().all(|&factor| factor.is_finite() && factor > 0.0)
    }
}

/// The factor that gives a vector this Euclidean `norm`. It is 1 without one, or if the vector is zero.
fn factor_for(norm: Option<f32>, vector: &[f32]) -> f64 {
    let Some(norm) = norm else { return 1.0 };
    let own = VectorBasis::norm_of(vector);
    if own > 0.0 { f64::from(norm) / own } else { 1.0 }
}

#[inline]
fn scale_to(norm: Option<f32>, vector: &mut [f32]) {
    if norm.is_some() {
        let factor = factor_for(norm, vector);
        vector.iter_mut().for_each(|number| *number = (f64::from(*number) * factor) as f32);
    }
}

/// The mean and the standard deviation, once the `outliers` lowest and highest values have been
/// moved in to the next.
fn mean_and_spread(ascending: &[f64], outliers: usize) -> (f64, f64) {
    let (low, high) = (ascending[outliers], ascending[ascending.len() - 1 - outliers]);
    let values = || ascending.iter().map(|value| value.clamp(low, high));
    let mean = values().sum::<f64>() / ascending.len() as f64;
    let squares: f64 = values().map(|value| (value - mean) * (value - mean)).sum();
    (mean, (squares / ascending.len() as f64).sqrt())
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    #[test]
    fn a_dead_dimension_is_not_magnified() {
        let rows = (0..4000).map(|i| (mix(i) % 100) as f32 * if i % 8 == 0 { 1e-30 } else { 0.01 });
        let mut rounded = vec![1e-4; 8];
        VectorBasis::fit(8, Vec::from_iter(rows), None).apply(&mut rounded);
        assert!(rounded[0] < 0.02, "{rounded:?}");
    }

    #[test]
    fn no_mean_unit_or_outlier_hides_a_dimension() {
        let noise = |seed: u64| (mix(seed) % 2001) as f32 / 1000.0 - 1.0;
        let row = |i: u64| vec![1e4 + noise(4 * i), 0.01 * noise(4 * i + 1), noise(4 * i + 2), 7.0];
        let mut rows = Vec::from_iter((0..1000).map(row));
        rows[0][2] = 1e30;
        let basis = VectorBasis::fit(4, rows.concat(), None);
        rows.iter_mut().for_each(|row| basis.apply(row));
        assert!(basis.is_sound() && rows.concat().iter().all(|it| it.abs() <= LARGEST_VALUE));
        for dimension in 0..3 {
            let square = rows[1..].iter().map(|row| row[dimension].powi(2)).sum::<f32>() / 999.0;
            assert!((0.2..0.4).contains(&square), "{square}");
        }
    }
}
