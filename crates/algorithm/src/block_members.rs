//! Which classes share a class block. A warm start keeps its parent's blocks.

use rotamax_base::{Error, Result};
use rotamax_kernel::Calibration;
use serde::{Deserialize, Serialize};

use crate::{ClassOrder, blend::is_left_out, order::VectorSummary};

/// A vector column says nothing if its [`VectorSummary::signal`] is under the first of these, and certainly
/// something if it is over the second.
pub(crate) const UNCLEAR_SIGNALS: [f32; 2] = [0.1, 0.5];

/// What a warm start needs to know of one class block of its parent model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParentBlock {
    /// The block's classes that the new data still has, in order, by their numbers in the new data.
    pub classes: Vec<u32>,
    /// The stored size of the block.
    pub bytes: u64,
    /// The block's [`crate::ClassBlock::calibration`], which is the same for all of a model's
    /// blocks.
    pub calibration: Calibration,
    /// Likewise, its [`crate::ClassBlock::vector_weights`], for each of the new data's vector columns. It
    /// has none for a column that is new or has changed.
    pub vector_weights: Vec<Option<f32>>,
    /// Likewise, its [`crate::ClassBlock::gaps`], for the new data's parts.
    pub gaps: Vec<crate::GapRule>,
    /// Likewise, its [`crate::GapRule::factors_of_texts`].
    pub factors_of_texts: Vec<crate::gaps::GapFactors>,
    /// Whether the new data has other vector columns than the parent's, or has gained or lost the rest.
    pub has_other_parts: bool,
    /// Whether the parent had so few rows that most of the new data's must be new to it.
    pub had_few_rows: bool,
    /// Whether the new data's rows are added to the parent's, so that it keeps every part of its blend.
    pub keeps_blend: bool,
    /// Whether the parent had vectors, and the new data has far more of all other columns.
    pub has_new_sparse_part: bool,
}

impl ParentBlock {
    /// Whether the parent has left out just those parts that say nothing in the new data, which
    /// has these `summaries`.
    pub(crate) fn has_blend_for(&self, summaries: &[VectorSummary], has_sparse: bool) -> bool {
        let sparse = has_sparse.then_some(1.0 / self.calibration.temperature);
        let weights = Vec::from_iter(self.vector_weights.iter().flatten().copied().chain(sparse));
        let largest = weights.iter().copied().fold(0.0, f32::max);
        let suits = |(&weight, summary): (&f32, &VectorSummary)| match is_left_out(weight, largest)
        {
            true => summary.signal < UNCLEAR_SIGNALS[1],
            false => summary.signal > UNCLEAR_SIGNALS[0],
        };
        let suits_the_rest = sparse.is_none_or(|weight| !is_left_out(weight, largest))
            || summaries.iter().any(|summary| summary.say_most);
        suits_the_rest && weights.iter().zip(summaries).all(suits)
    }
}

/// The classes of one class block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlockMembers {
    pub classes: Vec<u32>,
    /// The parent's class block that had these classes, if any did.
    pub parent: Option<u32>,
}

/// Divides the classes into class blocks. Classes that shared a block in the parent still do. The
/// others follow in new blocks, in `order`.
pub(crate) fn group_classes(
    order: &ClassOrder,
    parent: &[ParentBlock],
    classes: u32,
    width: u32,
) -> Result<Vec<BlockMembers>> {
    if order.classes().len() != classes as usize {
        return Err(Error::damaged("the order of the classes belongs to another data set"));
    }
    let (mut groups, mut is_placed) = (Vec::new(), vec![false; classes as usize]);
    let mut add = |classes: &[u32], parent| {
        let chunks = classes.chunks(width as usize);
        groups.extend(chunks.map(|chunk| BlockMembers { classes: chunk.to_vec(), parent }));
    };
    for (index, block) in parent.iter().enumerate() {
        for &class in &block.classes {
            match is_placed.get_mut(class as usize) {
                Some(is_placed @ false) => *is_placed = true,
                _ => return Err(Error::damaged("the parent model's list of classes is damaged")),
            }
        }
        add(&block.classes, Some(index as u32));
    }
    let new_classes = order.classes().iter().filter(|&&class| !is_placed[class as usize]);
    add(&Vec::from_iter(new_classes.copied()), None);
    Ok(groups)
}
