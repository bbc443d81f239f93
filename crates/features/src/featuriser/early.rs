//! The weights of [`rotamax_sources::TermRule::Early`]. Titles and definitions say first what a thing is.
//!
//! A weight follows from the term's place in its group alone, so it needs nothing that a chunk lacks.

use super::Kind;

/// The word with this many before it counts half as much as the first.
const WORDS_TO_HALF: usize = 12;
/// The same for runs of characters, of each length.
const RUNS_TO_HALF: usize = 144;

impl Kind {
    /// The weight of each term of a text that has this [length](rotamax_sources::Terms::lengths), in the order in
    /// which they are found. A run of words has the weight of its first.
    pub(super) fn early_weights(self, length: usize) -> impl Iterator<Item = f32> + use<> {
        let (longest, to_half) = match self {
            Self::Characters(it) => (1, RUNS_TO_HALF * it.lengths().count()),
            Self::Words(longest) => (longest as usize, WORDS_TO_HALF),
            Self::Category | Self::Number | Self::Vector => unreachable!("it is no text"),
        };
        let runs = (0..longest.min(length)).flat_map(move |further| 0..length - further);
        let ends = (longest > 1 && length > 0).then(|| [0, length - 1]).into_iter().flatten();
        runs.chain(ends).map(move |place| to_half as f32 / (to_half + place) as f32)
    }
}
