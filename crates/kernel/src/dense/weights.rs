//! A class block's weights for one vector column, while a thread is training them.

use bytemuck::{Pod, Zeroable};

use crate::{
    LANES, ROUNDER, prefetch,
    simd::{
        Simd,
        bytes::{LaneQuads, NARROW_LARGEST, Quad, ROWS_AT_ONCE},
    },
    vector_rows::{VectorHead, VectorRows, quads_of},
};

/// One update applies at most this many rows.
pub(super) const BATCH_ROWS: usize = 32;

/// A class's largest weight is rounded to this many units, so that it can grow by a fifth before a
/// new unit is needed.
const FIRST_STEPS: f32 = 52.0;
const MOST_STEPS: f32 = NARROW_LARGEST as f32;

/// A number for each class of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Lanes(pub [f32; LANES]);

/// The weights in floating point, which updates change, and a copy in bytes, which scores are made
/// from. Each tile makes that copy anew, so only the public fields pass from one tile to the next.
pub struct VectorWeights {
    /// The weights of each number of the whitened vector, and zeros that fill up the last quads.
    pub numbers: Vec<Lanes>,
    /// What is added to the scores of the rows that have a vector.
    pub intercepts: Lanes,
    rounded: Vec<LaneQuads>,
    offsets: [i32; LANES],
    /// For each class, the value of a rounded weight of 1, and its inverse.
    units: Lanes,
    per_unit: Lanes,
    /// Working memory: a batch's rows, transposed. Each entry has [`ROWS_AT_ONCE`] numbers of each
    /// four rows.
    transposed: Vec<[[Quad; ROWS_AT_ONCE]; BATCH_ROWS / 4]>,
}

/// The updates of some rows, which wait to be applied together.
#[derive(Default)]
pub(super) struct Batch {
    pub count: usize,
    pub rows: [u16; BATCH_ROWS],
    /// For each row, the factor with which its vector is added to each class's weights.
    pub factors: [Lanes; BATCH_ROWS],
}

impl VectorWeights {
    /// Weights of zero, for vectors of this `length`.
    pub fn new(length: usize) -> Self {
        let quads = quads_of(length);
        Self {
            numbers: vec![Lanes::default(); 4 * quads],
            intercepts: Lanes::default(),
            rounded: vec![LaneQuads::zeroed(); quads],
            offsets: [0; LANES],
            units: Lanes::default(),
            per_unit: Lanes::default(),
            transposed: vec![Zeroable::zeroed(); 4 * quads / ROWS_AT_ONCE],
        }
    }

    /// Sets the weights to zero.
    pub fn clear(&mut self) {
        self.numbers.fill(Lanes::default());
        self.intercepts = Lanes::default();
    }

    /// The most memory that the weights take, for all of some `columns` that have `length` numbers.
    pub fn memory_bytes((length, columns): (u32, u32)) -> u64 {
        let of_a_number = size_of::<Lanes>() + LANES + BATCH_ROWS;
        let of_a_column = size_of::<Self>() + 4 * quads_of(1) * of_a_number;
        u64::from(length) * of_a_number as u64 + u64::from(columns) * of_a_column as u64
    }

    /// Chooses each class's unit, and makes the copy in bytes.
    #[inline(always)]
    pub(crate) fn round<S: Simd>(&mut self) {
        let mut largest = S::splat(1e-10);
        for weights in &self.numbers {
            largest = largest.larger_magnitude(S::from_array(&weights.0));
        }
        (self.units, self.per_unit) = units_for(largest, FIRST_STEPS);
        let per_unit = S::from_array(&self.per_unit.0);
        for (four, rounded) in self.numbers.as_chunks::<4>().0.iter().zip(&mut self.rounded) {
            let mut steps = [per_unit; 4];
            for (steps, weights) in steps.iter_mut().zip(four) {
                *steps = S::from_array(&weights.0).mul_add(per_unit, S::splat(ROUNDER));
            }
            *rounded = S::pack(steps);
        }
        self.offsets = S::narrow_offsets(&self.rounded);
    }

    /// Multiplies the weights, but not the intercepts, by `factor`.
    #[inline(always)]
    pub(super) fn shrink<S: Simd>(&mut self, factor: f32) {
        for weights in &mut self.numbers {
            weights.0 = S::from_array(&weights.0).mul(S::splat(factor)).to_array();
        }
    }

    /// The dot products of up to [`ROWS_AT_ONCE`] rows, for [`Self::scores`]. Meanwhile it prefetches all
    /// but the first cache line of as many `later` rows.
    #[inline(always)]
    pub(crate) fn products<S: Simd>(
        &self,
        rows: &VectorRows,
        chosen: &[u16],
        later: &[u16],
    ) -> [S; ROWS_AT_ONCE] {
        let mut left = [&[][..]; ROWS_AT_ONCE];
        for (place, numbers) in left.iter_mut().enumerate() {
            *numbers = rows.numbers(chosen[place.min(chosen.len() - 1)]);
        }
        let mut ahead = [left[0].as_ptr(); ROWS_AT_ONCE];
        for (start, &row) in ahead.iter_mut().zip(later) {
            *start = rows.numbers(row).as_ptr();
        }
        let last = self.rounded.len() - 1;
        S::narrow_products::<1>(
            left,
            &self.rounded,
            &self.offsets,
            #[inline(always)]
            |row, quad| prefetch(ahead[row].wrapping_add(last.min(quad.wrapping_add(16))), 1),
        )
    }

    /// A row's scores plus `base`.
    #[inline(always)]
    pub(crate) fn scores<S: Simd>(&self, products: S, head: &VectorHead, base: S) -> S {
        let base = base.add(S::from_array(&self.intercepts.0));
        products.mul_add(S::from_array(&self.units.0).mul(S::splat(head.unit)), base)
    }

    /// Applies a batch, and empties it.
    ///
    /// Its rows have not seen each other's updates. So a class whose factors add up to more than
    /// `most_movement`, in magnitude, has them all scaled down to that.
    #[inline(always)]
    pub(super) fn apply<S: Simd>(
        &mut self,
        rows: &VectorRows,
        batch: &mut Batch,
        (most_movement, intercept_share): (f32, f32),
    ) {
        let count = std::mem::take(&mut batch.count);
        let (zero, factors) = (S::splat(0.0), &mut batch.factors);
        let mut movement = zero;
        for factors in &factors[..count] {
            movement = movement.add(zero.larger_magnitude(S::from_array(&factors.0)));
        }
        let (_, damping) =
            units_for(movement.larger_magnitude(S::splat(most_movement)), most_movement);
        let mut largest = S::splat(1e-20);
        for (factors, &row) in factors[..count].iter_mut().zip(&batch.rows) {
            let head = &rows.heads[usize::from(row)];
            let damped = S::from_array(&factors.0).mul(S::from_array(&damping.0));
            let old = &mut self.intercepts.0;
            *old = damped.mul_add(S::splat(intercept_share), S::from_array(old)).to_array();
            let of_bytes = damped.mul(S::splat(head.unit));
            (factors.0, largest) = (of_bytes.to_array(), largest.larger_magnitude(of_bytes));
        }

        let quads = quads_of(count);
        factors[count..4 * quads].fill(Lanes::default());
        let first_row = batch.rows[0];
        batch.rows[count..4 * quads].fill(first_row);
        let (units, per_unit) = units_for(largest, MOST_STEPS - 1.0);
        let (mut right, mut carry) = ([LaneQuads::zeroed(); BATCH_ROWS / 4], zero);
        for (four, right) in factors.as_chunks::<4>().0.iter().zip(&mut right[..quads]) {
            let mut rounded = [zero; 4];
            // Each factor takes on the rounding error of the one before, so that the many small
            // pushes on a class are not lost beside one large pull.
            for (rounded, factors) in rounded.iter_mut().zip(four) {
                let steps = S::from_array(&factors.0).mul_add(S::from_array(&per_unit.0), carry);
                *rounded = steps.add(S::splat(ROUNDER));
                carry = rounded.add(S::splat(-ROUNDER)).mul_add(S::splat(-1.0), steps);
            }
            *right = S::pack(rounded);
        }
        self.transpose(rows, &batch.rows[..4 * quads]);
        self.add_product(&right[..quads], S::from_array(&units.0));
    }

    #[inline(always)]
    fn transpose(&mut self, rows: &VectorRows, chosen: &[u16]) {
        let groups = self.transposed.len();
        for (place, four) in chosen.as_chunks::<4>().0.iter().enumerate() {
            let bytes = |i: usize| &rows.numbers(four[i]).as_flattened().as_chunks().0[..groups];
            let (a, b, c, d) = (bytes(0), bytes(1), bytes(2), bytes(3));
            for (i, group) in self.transposed.iter_mut().enumerate() {
                group[place] = crate::simd::interleave([a[i], b[i], c[i], d[i]]);
            }
        }
    }

    /// Adds the transposed rows times `right` times `units` to the weights, and to their copy.
    #[inline(always)]
    fn add_product<S: Simd>(&mut self, right: &[LaneQuads], units: S) {
        let (offsets, per_unit) = (S::narrow_offsets(right), S::from_array(&self.per_unit.0));
        let mut largest = [S::splat(0.0); 2];
        let numbers = self.numbers.as_chunks_mut::<ROWS_AT_ONCE>().0.iter_mut();
        let rounded = self.rounded.as_chunks_mut::<2>().0.iter_mut();
        for ((numbers, rounded), transposed) in numbers.zip(rounded).zip(&self.transposed) {
            let mut left = [transposed.as_flattened(); ROWS_AT_ONCE];
            for (number, quads) in left.iter_mut().enumerate() {
                *quads = &quads[number..];
            }
            let changes = S::narrow_products::<ROWS_AT_ONCE>(left, right, &offsets, |_, _| ());
            for half in 0..2 {
                let mut steps = [per_unit; 4];
                for (i, steps) in steps.iter_mut().enumerate() {
                    let old = &mut numbers[4 * half + i].0;
                    let new = changes[4 * half + i].mul_add(units, S::from_array(old));
                    (*old, *steps) = (new.to_array(), new.mul_add(per_unit, S::splat(ROUNDER)));
                    largest[half] = largest[half].larger_magnitude(new);
                }
                rounded[half] = S::pack(steps);
            }
        }
        if largest[0].larger_magnitude(largest[1]).mul(per_unit).largest() > MOST_STEPS {
            self.round::<S>();
        } else {
            self.offsets = S::narrow_offsets(&self.rounded);
        }
    }
}

/// For each lane, the unit of which `largest` is `steps` times, and its inverse.
#[inline(always)]
fn units_for<S: Simd>(largest: S, steps: f32) -> (Lanes, Lanes) {
    let mut inverses = largest.to_array();
    for inverse in &mut inverses {
        *inverse = steps / *inverse;
    }
    (Lanes(largest.mul(S::splat(1.0 / steps)).to_array()), Lanes(inverses))
}
