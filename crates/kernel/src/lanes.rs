//! One number for each class of a class block, held in `N` vectors.
//!
//! There are no closures here, because a closure would be compiled without its caller's
//! instruction set.

use crate::vector::Vector;

#[derive(Clone, Copy)]
pub(crate) struct Lanes<V, const N: usize>([V; N]);

/// A method that applies the vector operation of the same name to each vector in turn.
macro_rules! lane_by_lane {
    ($($name:ident($($other:ident),*)),*) => {$(
        #[inline(always)]
        pub fn $name(mut self, $($other: Self),*) -> Self {
            for i in 0..N {
                self.0[i] = self.0[i].$name($($other.0[i]),*);
            }
            self
        }
    )*};
}

impl<V: Vector, const N: usize> Lanes<V, N> {
    pub const WIDTH: usize = N * V::LANES;

    lane_by_lane!(add(other), mul(other), min(other), mul_add(factor, term), abs(), exp());

    #[inline(always)]
    pub fn splat(value: f32) -> Self {
        Self([V::splat(value); N])
    }

    #[inline(always)]
    pub fn load(from: &[f32]) -> Self {
        let mut lanes = Self::splat(0.0);
        for i in 0..N {
            lanes.0[i] = V::load(&from[i * V::LANES..]);
        }
        lanes
    }

    #[inline(always)]
    pub fn store(self, to: &mut [f32]) {
        for i in 0..N {
            self.0[i].store(&mut to[i * V::LANES..]);
        }
    }

    #[inline(always)]
    pub fn load_counts(from: &[i16]) -> Self {
        let mut lanes = Self::splat(0.0);
        for i in 0..N {
            lanes.0[i] = V::load_counts(&from[i * V::LANES..]);
        }
        lanes
    }

    #[inline(always)]
    pub fn store_counts(self, to: &mut [i16]) {
        for i in 0..N {
            self.0[i].store_counts(&mut to[i * V::LANES..]);
        }
    }

    /// Puts `value` in one lane, and returns what was there.
    #[inline(always)]
    pub fn replace(&mut self, lane: usize, value: f32) -> f32 {
        let mut spilled = [0.0; crate::MAX_WIDTH];
        self.store(&mut spilled);
        let old = std::mem::replace(&mut spilled[lane], value);
        *self = Self::load(&spilled);
        old
    }

    /// Adds the upper half to the lower half until one lane is left: the same tree for any `V`.
    #[inline(always)]
    pub fn sum(mut self) -> f32 {
        for level in (0..N.ilog2()).rev() {
            for i in 0..1 << level {
                self.0[i] = self.0[i].add(self.0[i + (1 << level)]);
            }
        }
        self.0[0].sum_lanes()
    }

    /// A vector that holds the largest lane. There must be no NaN.
    #[inline(always)]
    pub fn largest(self) -> V {
        let mut largest = self.0[0];
        for i in 1..N {
            largest = largest.max(self.0[i]);
        }
        largest
    }
}
