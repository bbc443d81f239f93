//! The classes that a row may be given.

use serde::{Deserialize, Serialize};

/// Up to this many classes are listed, so that scoring can go straight to their blocks.
const MOST_LISTED: usize = 256;

/// Some of a model's classes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClassSet(Members);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Members {
    /// They are in order.
    Listed(Vec<u32>),
    /// There is a bit for each class from the first to the last.
    Marked { first: u32, bits: Vec<u8> },
}

impl ClassSet {
    /// Makes the set of these classes, in any order.
    pub fn of(classes: impl Iterator<Item = u32> + Clone) -> Self {
        let mut listed = Vec::from_iter(classes.clone().take(MOST_LISTED + 1));
        if listed.len() <= MOST_LISTED {
            listed.sort_unstable();
            return Self(Members::Listed(listed));
        }
        let (first, last) =
            classes.clone().fold((u32::MAX, 0), |ends, it| (ends.0.min(it), ends.1.max(it)));
        let mut bits = vec![0; (last - first) as usize / 8 + 1];
        classes.map(|it| it - first).for_each(|at| bits[at as usize / 8] |= 1 << (at % 8));
        Self(Members::Marked { first, bits })
    }

    /// Returns whether it has this class.
    #[inline(always)]
    pub fn contains(&self, class: u32) -> bool {
        match &self.0 {
            Members::Listed(classes) => classes.binary_search(&class).is_ok(),
            Members::Marked { first, bits } => {
                let at = class.wrapping_sub(*first);
                bits.get(at as usize / 8).is_some_and(|byte| byte >> (at % 8) & 1 != 0)
            }
        }
    }

    /// Returns its classes, unless they are many.
    pub(crate) fn listed(&self) -> Option<&[u32]> {
        if let Members::Listed(classes) = &self.0 { Some(classes) } else { None }
    }

    /// Returns its lowest class.
    pub(crate) fn first(&self) -> Option<u32> {
        match &self.0 {
            Members::Listed(classes) => classes.first().copied(),
            Members::Marked { first, .. } => Some(*first),
        }
    }

    /// Returns whether it has no class.
    pub fn is_empty(&self) -> bool {
        self.first().is_none()
    }

    /// Returns about how much it takes, in memory or in a message.
    pub fn bytes(&self) -> usize {
        64 + match &self.0 {
            Members::Listed(classes) => size_of_val(&classes[..]),
            Members::Marked { bits, .. } => bits.len(),
        }
    }
}
