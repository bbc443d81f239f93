//! One sparse row against a class block's weights.
//!
//! A class block seldom fits a core's cache, so the time goes on waiting for memory. The loads of
//! one row are too few to hide that wait: the weights of later rows must be on their way already.

use crate::{FeatureNumber, grid::Rounding, lanes::Lanes, storage::Storage, vector::Vector};

/// How many non-zeros ahead weights are prefetched. See journal/kernel.md.
const LOOKAHEAD_NONZEROS: usize = 128;

const CACHE_LINE_BYTES: usize = 64;

/// Follows the rows' features from a little way in front.
pub(crate) struct Lookahead<'a, F>(&'a [F]);

impl<'a, F> Lookahead<'a, F> {
    #[inline(always)]
    pub fn new(all_features: &'a [F]) -> Self {
        Self(all_features.get(LOOKAHEAD_NONZEROS..).unwrap_or_default())
    }

    /// A feature to prefetch for each of this row's. At the end of a tile they are its own.
    #[inline(always)]
    fn advance(&mut self, features: &'a [F]) -> &'a [F] {
        let ahead;
        (ahead, self.0) = self.0.split_at_checked(features.len()).unwrap_or((features, &[]));
        ahead
    }
}

/// `W·x`. `values` has one for each feature, or one for them all.
///
/// # Safety
///
/// `weights` must have a row for each of `features`.
#[inline(always)]
pub(crate) unsafe fn gather<'a, V: Vector, const N: usize, F: FeatureNumber>(
    weights: &impl Storage<V, N>,
    features: &'a [F],
    values: &[f32],
    lookahead: &mut Lookahead<'a, F>,
) -> Lanes<V, N> {
    let ahead = lookahead.advance(features);
    // SAFETY: the caller's promise is passed on.
    unsafe {
        match values {
            &[shared] => gather_with(weights, features, ahead, |_| shared),
            _ => {
                assert_eq!(values.len(), features.len());
                gather_with(weights, features, ahead, |i| *values.get_unchecked(i))
            }
        }
    }
}

/// Even and odd non-zeros have a sum each, which halves the chain of dependent additions.
///
/// # Safety
///
/// As for [`gather`]. `value` is called only with indices of `features`.
#[inline(always)]
unsafe fn gather_with<V: Vector, const N: usize, F: FeatureNumber>(
    weights: &impl Storage<V, N>,
    features: &[F],
    ahead: &[F],
    value: impl Fn(usize) -> f32,
) -> Lanes<V, N> {
    let (elements, width) = (weights.elements(), Lanes::<V, N>::WIDTH);
    let (mut even, mut odd) = (Lanes::splat(0.0), Lanes::splat(0.0));
    macro_rules! add_nonzero {
        ($i:expr, $sum:ident) => {
            prefetch(elements.as_ptr().wrapping_add(ahead[$i].index() * width), width);
            let start = features[$i].index() * width;
            // SAFETY: the caller promises that this row exists.
            let row = unsafe { elements.get_unchecked(start..start + width) };
            $sum = weights.decode(row).mul_add(Lanes::splat(value($i)), $sum);
        };
    }
    assert_eq!(ahead.len(), features.len());
    let mut i = 1;
    while i < features.len() {
        add_nonzero!(i - 1, even);
        add_nonzero!(i, odd);
        i += 2;
    }
    if i == features.len() {
        add_nonzero!(i - 1, even);
    }
    even.add(odd).mul(Lanes::splat(weights.unit()))
}

/// `W += change · x`. The row has just been gathered, so its weights are in the cache.
#[inline(always)]
pub(crate) fn scatter<V: Vector, const N: usize, F: FeatureNumber>(
    weights: &mut impl Storage<V, N>,
    features: &[F],
    values: &[f32],
    change: Lanes<V, N>,
    mut rounding: Rounding<V, N>,
) {
    let value_stride = usize::from(values.len() > 1);
    for (i, feature) in features.iter().enumerate() {
        weights.add(feature.index(), rounding.product(change, values[i * value_stride]));
    }
}

/// Asks for the `width` elements from `row` on to be brought into the cache.
#[inline(always)]
pub fn prefetch<T>(row: *const T, width: usize) {
    for offset in (0..width * size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        let _line = row.cast::<i8>().wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch is a hint, which reads nothing and cannot fault.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(_line);
        }
    }
}
