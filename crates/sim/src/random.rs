//! The only source of randomness in a run, so that a seed decides everything.

use std::{cell::Cell, ops::RangeInclusive, time::Duration};

thread_local! {
    static STATE: Cell<u64> = const { Cell::new(0) };
}

pub fn reset(seed: u64) {
    STATE.set(rotamax_kernel::mix(seed));
}

pub fn bits() -> u64 {
    STATE.set(STATE.get().wrapping_add(0x9e37_79b9_7f4a_7c15));
    rotamax_kernel::mix(STATE.get())
}

pub fn below(count: usize) -> usize {
    ((u128::from(bits()) * count as u128) >> 64) as usize
}

pub fn within(range: RangeInclusive<u32>) -> u32 {
    range.start() + below((range.end() - range.start()) as usize + 1) as u32
}

pub fn fraction() -> f64 {
    (bits() >> 11) as f64 / (1u64 << 53) as f64
}

pub fn chance(probability: f64) -> bool {
    probability > 0.0 && fraction() < probability
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[below(choices.len())].clone()
}

/// Draws a duration that is usually short, and is now and then near `longest`.
pub fn up_to(longest: Duration) -> Duration {
    let share = fraction();
    Duration::from_nanos((longest.as_nanos() as f64 * share * share) as u64)
}

pub fn up_to_seconds(longest: u64) -> Duration {
    up_to(Duration::from_secs(longest))
}
