//! Cutting the classes into class blocks, and making a warm start's first blocks from a parent model.

use rotamax_base::{Error, Result};
use rotamax_kernel::{Calibration, LANES, WeightRow};
use serde::{Deserialize, Serialize};

use crate::{ClassBlock, ClassOrder, Schedule};

/// An inherited block's unit is chosen so that its largest weight is at most this multiple of it.
const LARGEST_INHERITED_WEIGHT: f64 = 16_000.0;

/// What a warm start needs to know of one class block of its parent model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParentBlock {
    /// Those of its classes that the new data still has, in order, by their numbers in the new data.
    pub classes: Vec<u32>,
    /// Its stored size.
    pub bytes: u64,
    /// Its [`ClassBlock::calibration`], which is the same for all of a model's blocks.
    pub calibration: Calibration,
}

/// The classes of one class block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Group {
    pub classes: Vec<u32>,
    /// The parent's class block that had these classes, if any did.
    pub parent: Option<u32>,
}

/// Classes that shared a block in the parent still do. The others follow in new blocks, in `order`.
pub(crate) fn group_classes(
    order: &ClassOrder,
    parent: &[ParentBlock],
    classes: u32,
    width: u32,
) -> Result<Vec<Group>> {
    if order.classes().len() != classes as usize {
        return Err(Error::damaged("the order of the classes belongs to another data set"));
    }
    let (mut groups, mut is_placed) = (Vec::new(), vec![false; classes as usize]);
    let mut add = |classes: &[u32], parent| {
        let chunks = classes.chunks(width as usize);
        groups.extend(chunks.map(|chunk| Group { classes: chunk.to_vec(), parent }));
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

impl Schedule {
    /// The parent's class block that had this block's classes. A block of new classes has none, and
    /// starts as [`Self::initial_block`].
    pub fn parent_block(&self, class_block: u32) -> Option<u32> {
        self.groups[class_block as usize].parent
    }

    /// A class block at epoch 0 of a warm start.
    ///
    /// `intercepts` and each of `rows` have the parent model's numbers for [`Self::classes_of`], lane
    /// by lane. `rows` has this job's feature numbers, in any order. `calibration` is the parent's.
    pub fn inherited_block(
        &self,
        class_block: u32,
        calibration: Calibration,
        intercepts: &[f32],
        mut rows: Vec<(u32, [f32; LANES])>,
    ) -> ClassBlock {
        let mut header = self.initial_header(class_block);
        let classes = header.class_count as usize;
        assert_eq!(intercepts.len(), classes);
        rows.sort_unstable_by_key(|&(feature, _)| feature);

        // Go from the model's units to training's.
        header.intercepts[..classes].copy_from_slice(intercepts);
        for column in &self.columns {
            if let Ok(place) = rows.binary_search_by_key(&column.feature, |row| row.0) {
                for (weight, intercept) in
                    rows[place].1[..classes].iter_mut().zip(&mut header.intercepts)
                {
                    *intercept += *weight * column.centre;
                    *weight /= column.factor;
                }
            }
        }
        for (intercept, &class) in header.intercepts.iter_mut().zip(self.classes_of(class_block)) {
            let shift = self.intercept_shift(calibration, class);
            *intercept = (*intercept - shift as f32) * calibration.temperature;
        }

        let weights = rows.iter().flat_map(|(_, row)| &row[..classes]);
        let largest = weights.fold(0.0, |largest, weight| weight.abs().min(f32::MAX).max(largest));
        let temperature = f64::from(calibration.temperature);
        header.unit = header.unit.max(f64::from(largest) * temperature / LARGEST_INHERITED_WEIGHT);
        let factor = temperature / header.unit;
        let least = self.least_kept_weight(header.unit);
        let block = self.finish_block(header, least, &mut Vec::new(), |out| {
            for (feature, weights) in &rows {
                let mut row = WeightRow::default();
                for (multiple, &weight) in row.0.iter_mut().zip(&weights[..classes]) {
                    *multiple = (f64::from(weight) * factor).round() as i16;
                }
                out.push(*feature, &row);
            }
            Ok(())
        });
        block.expect("the rows are in memory, so writing them cannot fail")
    }
}
