//! Makes a warm start's first class blocks from a parent model.

use rotamax_kernel::{Calibration, LANES, WeightRow};

use crate::{ClassBlock, Column, Schedule, vector_state::VectorState};

/// An inherited block's unit is chosen so that its largest weight is at most this multiple of it.
const LARGEST_INHERITED_WEIGHT: f64 = 16_000.0;

impl Schedule {
    /// The parent's class block that had this block's classes. A block of new classes has none, and
    /// starts as [`Self::initial_block`].
    pub fn parent_block(&self, class_block: u32) -> Option<u32> {
        self.block_members[class_block as usize].parent
    }

    /// How this job's tiles see a feature, if it is one of the rescaled columns.
    pub fn column(&self, feature: u32) -> Option<Column> {
        let columns = &self.recipe.units.columns;
        Some(columns[columns.binary_search_by_key(&feature, |column| column.feature).ok()?])
    }

    /// Whether a feature is one of those that [`Self::inherit_columns`] has given units.
    pub fn has_inherited_column(&self, feature: u32) -> bool {
        self.recipe.units.is_inherited(feature)
    }

    /// Whether the job clamps tiny columns, and lets their weights be as large as they need.
    pub fn has_room_for_tiny_columns(&self) -> bool {
        !self.recipe.units.penalises_small_columns
    }

    /// A class block at epoch 0 of a warm start.
    ///
    /// `intercepts` and each of `rows` have the parent model's numbers for [`Self::classes_of`],
    /// lane by lane. `rows` has this job's feature numbers, in any order. `calibration` is the
    /// parent's.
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
        let vectors = VectorState::inherited(self, &mut header, &mut rows);
        for column in &self.recipe.units.columns {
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

        let vectors = vectors.map(|mut it| it.write(self, &mut header)).unwrap_or_default();

        let weights = rows.iter().flat_map(|(_, row)| &row[..classes]);
        let largest = weights.fold(0.0, |largest, weight| weight.abs().min(f32::MAX).max(largest));
        let temperature = f64::from(calibration.temperature);
        header.unit = header.unit.max(f64::from(largest) * temperature / LARGEST_INHERITED_WEIGHT);
        let factor = temperature / header.unit;
        let least = self.least_kept_weight(header.unit);
        let block = self.finish_block((header, &vectors), least, &mut Vec::new(), |out| {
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
