//! A warm start: a new job's first weights are those of a parent model, matched by name.

use std::ops::Range;

use rotamax_algorithm::{ClassBlock, Layout};
use rotamax_base::{Error, Result};
use rotamax_data::Catalogue;

use crate::Weights;

/// Which of a parent's classes and features are which of its child's.
///
/// To make a class block of epoch 0, take `Schedule::initial_block` and [`copy`](Self::copy) each
/// of its [`sources`](Self::sources) into it, in any order. New classes and features keep what
/// they would have had without a parent.
#[derive(Clone, Debug)]
pub struct Inheritance {
    parent_block_width: u32,
    /// By the child's class.
    parent_classes: Vec<Option<u32>>,
    /// The parent's number and the child's, in the parent's order.
    shared_features: Vec<(u32, u32)>,
}

impl Inheritance {
    pub fn new(child: &Catalogue, parent: &Catalogue, parent_layout: &Layout) -> Result<Self> {
        let parent_classes: Vec<_> = child.labels().iter().map(|l| parent.class_of(l)).collect();
        if parent_classes.iter().all(Option::is_none) {
            return Err(Error::bad_input("the parent model has none of the data's labels"));
        }
        let shared_features = child.shared_features(parent)?;
        Ok(Self { parent_block_width: parent_layout.block_width, parent_classes, shared_features })
    }

    /// The parent's class blocks that hold any of these classes of the child.
    pub fn sources(&self, classes: Range<u32>) -> Vec<u32> {
        let parents = classes.filter_map(|class| self.parent_classes[class as usize]);
        let mut blocks: Vec<_> = parents.map(|class| class / self.parent_block_width).collect();
        blocks.sort_unstable();
        blocks.dedup();
        blocks
    }

    /// Copies the classes that one of the parent's blocks shares with one of the child's.
    pub fn copy(&self, parent: &impl Weights, child: &mut ClassBlock) {
        let held = parent.classes();
        let lane_pair = |(to, class): (usize, u32)| {
            let from = self.parent_classes[class as usize].filter(|from| held.contains(from))?;
            Some(((from - held.start) as usize, to))
        };
        let lanes: Vec<_> = child.classes().enumerate().filter_map(lane_pair).collect();
        let copy_lanes = |source: &[f32], target: &mut [f32]| {
            lanes.iter().for_each(|&(from, to)| target[to] = source[from] + 0.0);
        };
        copy_lanes(parent.intercepts(), child.intercepts_mut());
        let row_of = parent.rows_by_feature();
        for &(old, new) in &self.shared_features {
            if let Some(row) = row_of(old) {
                copy_lanes(row, child.row_mut(new));
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.parent_classes[..]) + size_of_val(&self.shared_features[..])
    }
}
