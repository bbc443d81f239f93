//! The classes that a row may be given.

use serde::{Deserialize, Serialize};

/// Some of a model's classes. It has a bit for each from its first to its last.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClassSet {
    first: u32,
    bits: Vec<u8>,
}

impl ClassSet {
    /// Makes the set of these classes, in any order.
    pub fn of(classes: impl Iterator<Item = u32> + Clone) -> Self {
        let Some((first, last)) = classes.clone().min().zip(classes.clone().max()) else {
            return Self::default();
        };
        let mut bits = vec![0; (last - first) as usize / 8 + 1];
        classes.map(|it| it - first).for_each(|at| bits[at as usize / 8] |= 1 << (at % 8));
        Self { first, bits }
    }

    /// Returns whether it has this class.
    #[inline(always)]
    pub fn contains(&self, class: u32) -> bool {
        let at = class.wrapping_sub(self.first);
        self.bits.get(at as usize / 8).is_some_and(|byte| byte >> (at % 8) & 1 != 0)
    }

    /// Returns whether it has no class.
    pub fn is_empty(&self) -> bool {
        self.bits.is_empty()
    }

    /// Returns about how much it takes, in memory or in a message.
    pub fn bytes(&self) -> usize {
        64 + self.bits.len()
    }
}
