//! Which classes share a class block. A warm start keeps its parent's blocks.

use rotamax_base::{Error, Result};
use rotamax_kernel::Calibration;
use serde::{Deserialize, Serialize};

use crate::ClassOrder;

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
    /// Whether the new data has other vector columns than the parent's, or only one of them has any other column.
    pub has_other_parts: bool,
    /// Whether the parent had so few rows that most of the new data's must be new to it.
    pub had_few_rows: bool,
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
