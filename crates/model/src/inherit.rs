//! A warm start: a new job's first weights are those of a parent model, matched by name.

use rotamax_algorithm::{Calibration, ClassBlock, LANES, ParentBlock, Schedule, Shape};
use rotamax_base::{Error, Result};
use rotamax_data::Catalogue;

use crate::Weights;

/// Marks a class or a feature of the parent that the child does not have.
const GONE: u32 = u32::MAX;

/// Which of a parent's classes and features are which of its child's.
///
/// 1. Describe each of the parent's blocks with [`Self::parent_block`], and give the list to
///    [`Schedule::new`].
/// 2. For each of the child's blocks, [`Schedule::parent_block`] names the block to give to
///    [`Self::inherit`]. If it names none, the classes are new: use [`Schedule::initial_block`].
#[derive(Clone, Debug)]
pub struct Inheritance {
    /// By the parent's class.
    child_classes: Vec<u32>,
    /// By the parent's feature.
    child_features: Vec<u32>,
}

impl Inheritance {
    /// Fails if the two have no label in common, or no feature.
    pub fn new(child: &Catalogue, parent: &Catalogue) -> Result<Self> {
        let mut child_classes = vec![GONE; parent.labels().len()];
        for (class, label) in (0..).zip(child.labels()) {
            if let Some(parent_class) = parent.class_of(label) {
                child_classes[parent_class as usize] = class;
            }
        }
        if child_classes.iter().all(|&class| class == GONE) {
            return Err(Error::bad_input("the parent model has none of the data's labels"));
        }
        let mut child_features = vec![GONE; parent.shape().features as usize];
        for (parent_feature, child_feature) in child.shared_features(parent)? {
            child_features[parent_feature as usize] = child_feature;
        }
        Ok(Self { child_classes, child_features })
    }

    /// Describes the parent's block that has these classes and is stored in this many bytes.
    pub fn parent_block(
        &self,
        classes: &[u32],
        bytes: u64,
        calibration: Calibration,
    ) -> ParentBlock {
        let classes = classes.iter().filter_map(|&class| self.child_class(class));
        ParentBlock { classes: classes.collect(), bytes, calibration }
    }

    /// The child's block at epoch 0. Features that the parent lacks start with no weights.
    pub fn inherit(
        &self,
        schedule: &Schedule,
        class_block: u32,
        parent: &impl Weights,
    ) -> Result<ClassBlock> {
        let mismatch = || Error::damaged("a class block is not the parent model's");
        let parent_lane = |&class: &u32| {
            parent.classes().iter().position(|&old| self.child_class(old) == Some(class))
        };
        let lanes: Option<Vec<_>> =
            schedule.classes_of(class_block).iter().map(parent_lane).collect();
        let lanes = lanes.ok_or_else(mismatch)?;
        if parent.features() as usize != self.child_features.len() {
            return Err(mismatch());
        }
        let wanted = lanes.iter().fold(0_u64, |wanted, lane| wanted | 1 << lane);
        let mut rows = Vec::new();
        parent.each_row(|row| {
            let feature = self.child_features[row.feature as usize];
            if feature != GONE && row.lanes & wanted != 0 {
                let mut weights = [0.0; LANES];
                weights.iter_mut().zip(&lanes).for_each(|(to, &from)| *to = row.weights[from]);
                rows.push((feature, weights));
            }
        })?;
        let intercepts = Vec::from_iter(lanes.iter().map(|&lane| parent.intercepts()[lane]));
        Ok(schedule.inherited_block(
            class_block,
            parent.calibration().temperature,
            &intercepts,
            rows,
        ))
    }

    /// The most memory that [`Self::inherit`] touches for a parent block with this many rows, with
    /// its result and without the parent block itself.
    pub fn working_bytes(parent_rows: u32) -> u64 {
        // A row of the result takes at most 73 bytes, and is copied once.
        u64::from(parent_rows) * (size_of::<(u32, [f32; LANES])>() as u64 + 2 * 73) + 4096
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.child_classes[..]) + size_of_val(&self.child_features[..])
    }

    /// The same, before it is made, for a parent of this shape.
    pub fn most_memory_bytes(parent: Shape) -> u64 {
        (u64::from(parent.classes) + u64::from(parent.features)) * size_of::<u32>() as u64
    }

    /// The most memory that [`Self::new`] takes besides its result and the two catalogues: a key and
    /// a pair of numbers for each of the parent's features.
    pub fn matching_bytes(parent: Shape) -> u64 {
        16 * u64::from(parent.features)
    }

    fn child_class(&self, parent_class: u32) -> Option<u32> {
        self.child_classes.get(parent_class as usize).copied().filter(|&class| class != GONE)
    }
}
