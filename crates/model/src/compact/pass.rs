//! One pass over a model's weights, on the current rayon pool.
//!
//! In each round some threads decode class blocks, while the others share out the features of the last
//! round's blocks. The result does not depend on their number.

use std::{
    ops::Range,
    sync::atomic::{AtomicU32, Ordering},
};

use rayon::prelude::*;
use rotamax_base::Result;

use crate::{BlockWeights, Blocks, Weight};

/// About this many weights are in memory at a time.
const WEIGHTS_AT_ONCE: usize = 8 << 20;
/// One thread decodes at most this many blocks in a round.
const BLOCKS_PER_DECODER: usize = 8;

/// Cuts the features into shares for threads. The commonest come first and have the most weights, so
/// each share is an eighth longer than the last.
pub(super) fn shares(features: usize) -> Vec<Range<usize>> {
    let after = |end: usize| (end < features).then(|| end..features.min(end + 16 + end / 8));
    std::iter::successors(after(0), |share| after(share.end)).collect()
}

/// Cuts a table with an item for each feature, or for each of the first, as [`shares`] does.
pub(super) fn by_share<T>(mut table: &mut [T], features: usize) -> Vec<&mut [T]> {
    let next = |share: Range<usize>| {
        let length = share.len().min(table.len());
        table.split_off_mut(..length).expect("it is long enough")
    };
    shares(features).into_iter().map(next).collect()
}

/// One weight, as a pass sees it.
#[derive(Clone, Copy)]
pub(super) struct Placed {
    pub feature: usize,
    /// The feature's place in its share.
    pub place: usize,
    pub position: u32,
    pub weight: f32,
}

/// What one thread has decoded in a round.
#[derive(Default)]
struct Decoded {
    /// A list for each block would have the threads queue for the kernel, to map and unmap its memory.
    weights: Vec<Weight>,
    /// Each block's number, where its weights are, and the rest of it.
    blocks: Vec<(u32, Range<usize>, Result<BlockWeights>)>,
}

impl Decoded {
    /// Replaces the blocks by some from `next` on, until it has this many weights.
    fn refill(&mut self, blocks: &Blocks, next: &AtomicU32, weights: usize) {
        self.weights.clear();
        self.blocks.clear();
        while self.weights.len() < weights
            && self.blocks.len() < BLOCKS_PER_DECODER
            && let number = next.fetch_add(1, Ordering::Relaxed)
            && number < blocks.count
        {
            let start = self.weights.len();
            let mut block = (blocks.read)(number, std::mem::take(&mut self.weights));
            if let Ok(block) = &mut block {
                self.weights = std::mem::take(&mut block.weights);
            }
            self.blocks.push((number, start..self.weights.len(), block));
        }
    }
}

/// Shows `each_block` every block in order, with its weights. Shows `each_weight` every weight, with the state
/// of its feature's share. A feature's weights come in the order of their positions.
pub(super) fn pass<S: Send>(
    (blocks, features): (&Blocks, usize),
    states: &mut [S],
    mut each_block: impl FnMut(&BlockWeights, &[Weight]),
    each_weight: impl Fn(&mut S, Placed) + Sync,
) -> Result<()> {
    let (shares, next, mut first_position, mut largest) =
        (shares(features), AtomicU32::new(0), 0, 1);
    let decode = |round: &mut Vec<Decoded>, decoders: usize| {
        round.resize_with(decoders, Decoded::default);
        let weights = WEIGHTS_AT_ONCE / 2 / decoders;
        round.par_iter_mut().with_max_len(1).for_each(|it| it.refill(blocks, &next, weights));
    };
    let (mut round, mut next_round) = (Vec::new(), Vec::new());
    decode(&mut round, 1);
    loop {
        let mut decoded = Vec::from_iter(
            round.iter().flat_map(|it| it.blocks.iter().map(move |block| (block, it))),
        );
        decoded.sort_by_key(|(block, _)| block.0);
        let mut placed = Vec::new();
        for ((_, range, block), decoder) in decoded {
            let (block, weights) =
                (block.as_ref().map_err(Clone::clone)?, &decoder.weights[range.clone()]);
            each_block(block, weights);
            placed.push((first_position, weights));
            first_position += block.classes.len() as u32;
            largest = weights.len().max(largest);
        }
        if placed.is_empty() {
            return Ok(());
        }
        let mut share_out = || {
            let tasks = shares.par_iter().zip(&mut *states).with_max_len(1);
            tasks.for_each(|(share, state)| {
                visit_share(&placed, share, |it| each_weight(state, it))
            });
        };
        let decoders = (WEIGHTS_AT_ONCE / largest).min(rayon::current_num_threads() / 2 + 1);
        if decoders > 1 {
            rayon::join(|| decode(&mut next_round, decoders), share_out);
            std::mem::swap(&mut round, &mut next_round);
        } else {
            next_round.clear();
            share_out();
            decode(&mut round, 1);
        }
    }
}

/// Visits the weights of some features, in blocks that are each given with their first position.
fn visit_share(blocks: &[(u32, &[Weight])], share: &Range<usize>, mut visit: impl FnMut(Placed)) {
    for &(first, weights) in blocks {
        let start = weights.partition_point(|it| (it.feature as usize) < share.start);
        for it in weights[start..].iter().take_while(|it| (it.feature as usize) < share.end) {
            let (feature, position) = (it.feature as usize, first + it.lane);
            visit(Placed { feature, place: feature - share.start, position, weight: it.value });
        }
    }
}
