//! Turns a stored example block into the form that tiles read.

use rotamax_base::{Error, Result};
use rotamax_kernel::{Examples, ExamplesBuilder, MAX_ROWS, Target};

use super::{Schedule, held_out::HeldOutRows};
use crate::{ExampleBlock, Limit, Row, vector_rows, weight_histogram::to_power};

impl Schedule {
    /// Turns the example block with this number into the form that tiles read.
    pub fn index(&self, index: u32, block: &ExampleBlock) -> Result<Examples> {
        let shape = self.layout.shape;
        let foreign = || Error::damaged("an example block belongs to another data set");
        if block.features() != shape.features {
            return Err(foreign());
        }
        let unpacked_features = shape.vector_features - self.layout.vector_features();
        let (mut features, mut values) = (Vec::new(), Vec::new());
        let mut nonzeros = block.nonzeros() + block.rows() as u64 * u64::from(unpacked_features);
        if !self.whitening.features().is_empty() {
            for row in block.iter() {
                row.copy_to(&mut features, &mut values);
                nonzeros += self.whitening.lacking(&features) as u64;
            }
        }
        if block.rows() > MAX_ROWS || nonzeros >= 1 << 30 {
            return Err(Error::bad_input(format!(
                "example block {index} has {} rows and {} non-zeros, but the limits are {MAX_ROWS} \
                 rows and 2^30 non-zeros",
                block.rows(),
                nonzeros
            )));
        }
        let format = self.layout.nonzero_format();
        let mut builder = ExamplesBuilder::new(format, block.rows(), nonzeros as usize);
        let is_matrix = self.vectors.iter().any(|it| it.matrix.is_some());
        let read = |row: Row, features: &mut Vec<u32>, values: &mut Vec<f32>| {
            row.copy_to(features, values);
            Limit::clamp(&self.limits, features, values);
            self.recipe.units.convert(features, values);
        };
        let mut held_out = HeldOutRows::new(self, index, block);
        for (number, row) in block.iter().enumerate() {
            let class = row.class as usize;
            let weight = to_power(row.weight.into(), self.weight_power) as f32
                * self.class_weights.get(class).ok_or_else(foreign)?;
            if !is_matrix {
                read(row, &mut features, &mut values);
                self.whitening.apply(&mut features, &mut values);
            }
            if let Some(vector) = row.vector {
                if !vector_rows::fits(vector, &self.vector_lengths) {
                    return Err(foreign());
                }
                if unpacked_features > 0 {
                    let columns = (&self.vector_lengths[..], shape.sparse_features());
                    vector_rows::unpack(vector, columns, &mut features, &mut values);
                }
            }
            // No tile scores a row that lacks the only kind of column that there is.
            let is_scored = row.vector.is_some()
                || is_matrix
                || self.vectors.is_empty()
                || self.layout.blends_sparse_part();
            let is_held_out =
                is_scored && held_out.consider((number, row), weight, (&mut features, &mut values));
            let factor = if is_held_out { self.recipe.hold_out.weight } else { 1.0 };
            let squared_norm: f64 = values.iter().map(|&x| f64::from(x) * f64::from(x)).sum();
            // The sum of no values is negative zero, and adding zero makes it positive.
            builder.push(
                Target::new(self.positions[class], (weight * factor).min(f32::MAX), is_held_out),
                squared_norm as f32 + 0.0,
                &features,
                &values,
            );
        }
        let rows = (block, held_out.into_measured());
        builder.set_vectors(vector_rows::whiten(&self.vectors, &self.layout, rows, read));
        Ok(builder.finish(index, self.layout.class_blocks(), self.recipe.hinted_features))
    }
}
