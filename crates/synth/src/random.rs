//! Random draws that give the same result on every machine.

use rotamax_kernel::{mix, scale_hash};

/// Draws a rank below `count`, with a probability about in proportion to 1 / (rank + 2^flat_bits).
///
/// Such a rank is uniform in its logarithm, and a float's bits are nearly its logarithm.
pub fn zipf(bits: u64, count: u64, flat_bits: u32) -> u64 {
    let offset = 1 << flat_bits;
    let (low, high) = ((offset as f64).to_bits(), ((count + offset) as f64).to_bits());
    f64::from_bits(low + scale_hash(bits, high - low)) as u64 - offset
}

/// The SplitMix64 generator of random numbers.
pub struct Random(u64);

impl Random {
    /// Starts the stream of numbers that `seed` names.
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// The next 64 random bits.
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    /// A uniform number below `bound`.
    pub fn below(&mut self, bound: u64) -> u64 {
        scale_hash(self.next(), bound)
    }

    /// Returns true with a probability of `percent` in 100.
    pub fn chance(&mut self, percent: u64) -> bool {
        self.below(100) < percent
    }

    /// A number from a bell curve, with a mean of 0 and a standard deviation of 1.
    pub fn bell(&mut self) -> f32 {
        let bits = self.next();
        let sum: u64 = (0..4).map(|quarter| bits >> (16 * quarter) & 0xffff).sum();
        (sum as f32 - 131_070.0) / 37_837.0
    }

    /// A rank with no upper bound, from a Lomax distribution whose median is 7 × `scale`.
    ///
    /// The number of distinct ranks in n draws grows as n to the power of 3/4.
    pub fn heavy_tailed(&mut self, scale: f64) -> u64 {
        let inverse = (1u64 << 53) as f64 / ((self.next() >> 11) + 1) as f64;
        let rank = scale * (inverse * inverse * inverse - 1.0);
        // Ranks too large to count are all distinct in practice, so any large number will do.
        if rank < (1u64 << 60) as f64 { rank as u64 } else { self.next() >> 4 }
    }
}
