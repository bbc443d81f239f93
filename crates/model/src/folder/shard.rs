//! One class block's file. It leaves out the features whose weights are all zero.

use std::ops::Range;

use bytemuck::cast_slice;
use rotamax_algorithm::{ClassBlock, Layout};
use rotamax_base::{Buffer, Error, Result};
use safetensors::Dtype;

use super::{staging::NewFile, tensors};
use crate::Weights;

/// Returns the number of rows that were stored.
pub(super) fn write(block: &ClassBlock, file: &mut NewFile) -> Result<u32> {
    let is_stored =
        |&feature: &u32| block.row(feature).iter().fold(false, |any, &w| any | (w != 0.0));
    let features: Vec<u32> = (0..block.features()).filter(is_stored).collect();
    let (rows, classes) = (features.len(), block.classes().len());
    file.write(&tensors::header(&specs(&[rows, classes])))?;
    let mut canonical = Vec::with_capacity(classes);
    for row in features.iter().map(|&feature| block.row(feature)).chain([block.intercepts()]) {
        canonical.clear();
        canonical.extend(row.iter().map(|weight| weight + 0.0));
        file.write(cast_slice(&canonical))?;
    }
    file.write(cast_slice(&features))?;
    Ok(rows as u32)
}

fn specs(rows_and_classes: &[usize; 2]) -> [tensors::Spec<'_>; 3] {
    [
        ("weights", Dtype::F32, rows_and_classes),
        ("intercepts", Dtype::F32, &rows_and_classes[1..]),
        ("features", Dtype::U32, &rows_and_classes[..1]),
    ]
}

/// Which of 32 features have a stored row, and how many rows are stored before them.
#[derive(Clone, Copy, Debug, Default)]
struct Group {
    rows_before: u32,
    present: u32,
}

/// A class block as it was read from its file, ready to be scored.
#[derive(Debug)]
pub struct Shard {
    classes: Range<u32>,
    file: Buffer,
    weights: Range<usize>,
    features: Range<usize>,
    intercepts: Vec<f32>,
    groups: Vec<Group>,
}

impl Shard {
    /// How much memory a shard of this many rows takes.
    pub fn memory_bytes(layout: &Layout, stored_rows: u32) -> u64 {
        let groups = u64::from(layout.shape.features.div_ceil(32)) * size_of::<Group>() as u64;
        u64::from(stored_rows) * u64::from(layout.block_width + 1) * 4 + groups + 4096
    }

    pub(super) fn parse(file: Buffer, layout: &Layout, index: u32, rows: u32) -> Result<Self> {
        let classes = layout.classes_of(index);
        let [weights, intercepts, features] =
            tensors::locate(&file, specs(&[rows as usize, classes.len()]))?;
        let numbers: &[u32] = cast_slice(&file[features.clone()]);
        if !numbers.is_sorted_by(|a, b| a < b) || numbers.last() >= Some(&layout.shape.features) {
            return Err(Error::damaged("its features are out of order"));
        }
        let mut groups = vec![Group::default(); layout.shape.features.div_ceil(32) as usize];
        for (row, &feature) in numbers.iter().enumerate().rev() {
            let group = &mut groups[feature as usize / 32];
            *group =
                Group { rows_before: row as u32, present: group.present | 1 << (feature % 32) };
        }
        let intercepts = cast_slice(&file[intercepts]).to_vec();
        Ok(Self { classes, file, weights, features, intercepts, groups })
    }

    /// Each stored feature, in rising order, with its weight for each class.
    pub fn rows(&self) -> impl Iterator<Item = (u32, &[f32])> {
        let features: &[u32] = cast_slice(&self.file[self.features.clone()]);
        let weights: &[f32] = cast_slice(&self.file[self.weights.clone()]);
        features.iter().copied().zip(weights.chunks_exact(self.classes.len()))
    }
}

impl Weights for Shard {
    fn classes(&self) -> Range<u32> {
        self.classes.clone()
    }

    fn intercepts(&self) -> &[f32] {
        &self.intercepts
    }

    #[inline(always)]
    fn rows_by_feature<'a>(&'a self) -> impl Fn(u32) -> Option<&'a [f32]> {
        let weights: &[f32] = cast_slice(&self.file[self.weights.clone()]);
        let width = self.classes.len();
        #[inline(always)]
        move |feature| {
            let (group, bit) = (self.groups.get(feature as usize / 32)?, 1 << (feature % 32));
            let row = group.rows_before + (group.present & (bit - 1)).count_ones();
            (group.present & bit != 0).then(|| &weights[row as usize * width..][..width])
        }
    }
}
