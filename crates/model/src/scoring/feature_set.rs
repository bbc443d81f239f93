//! A set of features that numbers its members consecutively.

use rotamax_kernel::set_bits;

/// A bitmap of features with running counts. It takes two bits for each feature of the model, and
/// finds a member's rank in one read.
#[derive(Clone, Debug)]
pub(crate) struct FeatureSet {
    words: Vec<Word>,
    len: u32,
}

/// Which of 32 features are members, and how many members come before them.
#[derive(Clone, Copy, Debug, Default)]
struct Word {
    before: u32,
    present: u32,
}

impl FeatureSet {
    /// Makes a set for a model with `features` features. `members` may repeat and come in any
    /// order, and those out of range are left out.
    pub fn new(features: u32, members: impl Iterator<Item = u32>) -> Self {
        let mut words = vec![Word::default(); features.div_ceil(32) as usize];
        members.filter(|&feature| feature < features).for_each(|feature| {
            words[feature as usize / 32].present |= 1 << (feature % 32);
        });
        let mut len = 0;
        for word in &mut words {
            word.before = len;
            len += word.present.count_ones();
        }
        Self { words, len }
    }

    /// Returns the memory that any set takes in a model with this many features.
    pub fn memory_bytes(features: u32) -> u64 {
        u64::from(features.div_ceil(32)) * size_of::<Word>() as u64
    }

    pub fn own_bytes(&self) -> u64 {
        size_of_val(&*self.words) as u64
    }

    /// Begins to fetch what [`Self::rank`] will read.
    #[inline(always)]
    pub fn prefetch(&self, feature: u32) {
        rotamax_kernel::prefetch(self.words.as_ptr().wrapping_add(feature as usize / 32), 1);
    }

    /// Returns the members in rising order.
    pub fn members(&self) -> impl Iterator<Item = u32> {
        let words = (0..=u32::MAX).step_by(32).zip(&self.words);
        words.flat_map(|(first, word): (u32, _)| {
            set_bits(word.present).map(move |bit| first + bit as u32)
        })
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    /// Returns how many members are smaller than `feature`, if it is a member itself.
    #[inline(always)]
    pub fn rank(&self, feature: u32) -> Option<usize> {
        let (word, bit) = (self.words.get(feature as usize / 32)?, 1 << (feature % 32));
        let rank = word.before + (word.present & (bit - 1)).count_ones();
        (word.present & bit != 0).then_some(rank as usize)
    }
}
