//! Hash functions that serve as random numbers. A draw depends only on what is hashed, so it needs
//! no state and is the same in any order of execution.

use crate::{
    Kernel,
    simd::{Routine, Simd},
};

/// SplitMix64's output function: a bijection on 64 bits.
#[inline(always)]
pub fn mix(word: u64) -> u64 {
    let z = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

/// Undoes [`mix`].
pub fn unmix(hash: u64) -> u64 {
    let z = (hash ^ (hash >> 31) ^ (hash >> 62)).wrapping_mul(0x3196_42b2_d24d_8ec3);
    let z = (z ^ (z >> 27) ^ (z >> 54)).wrapping_mul(0x96de_1b17_3f11_9089);
    (z ^ (z >> 30) ^ (z >> 60)).wrapping_sub(0x9e37_79b9_7f4a_7c15)
}

/// Hashes a short list of numbers, such as a seed, an epoch and a block number.
pub fn hash_words(words: &[u64]) -> u64 {
    words.iter().fold(0, |state, &word| mix(state ^ word))
}

/// The sums of [`mix`] over some of a row's non-zeros, which do not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NonzeroHashes {
    /// The sum over all of them.
    pub of_all: u64,
    /// The sum over those whose feature is rare.
    pub of_rare: u64,
    /// How many of those there are.
    pub rare_count: u32,
}

impl NonzeroHashes {
    /// Hashes each feature with the bits of its value. Features are rare from `first_rare` on.
    pub fn new(kernel: Kernel, features: &[u32], values: &[f32], first_rare: u32) -> Self {
        kernel.dispatch(HashNonzeros { features, values, first_rare })
    }
}

struct HashNonzeros<'a> {
    features: &'a [u32],
    values: &'a [f32],
    first_rare: u32,
}

impl Routine for HashNonzeros<'_> {
    type Output = NonzeroHashes;

    #[inline(always)]
    fn run<S: Simd>(self) -> NonzeroHashes {
        let (mut of_all, mut of_rare, mut rare_count) = (0_u64, 0_u64, 0_u64);
        for (&feature, value) in self.features.iter().zip(self.values) {
            let hash = mix(u64::from(feature) << 32 | u64::from(value.to_bits()));
            let is_rare = u64::from(feature >= self.first_rare);
            of_all = of_all.wrapping_add(hash);
            of_rare = of_rare.wrapping_add(hash & is_rare.wrapping_neg());
            rare_count += is_rare;
        }
        NonzeroHashes { of_all, of_rare, rare_count: rare_count as u32 }
    }
}

/// Scales a hash to a uniform number below `bound`. A higher hash never gives a lower number.
#[inline(always)]
pub fn scale_hash(hash: u64, bound: u64) -> u64 {
    ((u128::from(hash) * u128::from(bound)) >> 64) as u64
}

/// Two independent numbers, uniform in (0, 1), that depend only on `position`.
#[inline(always)]
pub(crate) fn uniform_pair(position: u64) -> (f32, f32) {
    const UNIT: f32 = 1.0 / (1 << 24) as f32;
    let bits = mix(position);
    (((bits >> 40) as i32 | 1) as f32 * UNIT, (bits as i32 & 0xff_ffff | 1) as f32 * UNIT)
}
