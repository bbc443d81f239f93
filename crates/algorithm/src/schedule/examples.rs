//! Turns a stored example block into the form that tiles read.

use foldhash::HashMap;
use rotamax_base::{Error, Result};
use rotamax_kernel::{Examples, ExamplesBuilder, MAX_ROWS, Target, hash_words, mix};

use super::Schedule;
use crate::{ExampleBlock, Limit, Row, blend::BlendFit, vector_rows};

impl Schedule {
    /// Turns the example block with this number into the form that tiles read.
    pub fn index(&self, index: u32, block: &ExampleBlock) -> Result<Examples> {
        let shape = self.layout.shape;
        let foreign = || Error::damaged("an example block belongs to another data set");
        if block.features() != shape.features {
            return Err(foreign());
        }
        let unpacked_features = shape.vector_features - self.layout.vector_features();
        let nonzeros = block.nonzeros() + block.rows() as u64 * u64::from(unpacked_features);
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
        let (mut features, mut values) = (Vec::new(), Vec::new());
        let read = |row: Row, features: &mut Vec<u32>, values: &mut Vec<f32>| {
            row.copy_to(features, values);
            Limit::clamp(&self.limits, features, values);
            self.recipe.units.convert(features, values);
        };
        let key = hash_words(&[self.seed, index.into()]);
        let draws_of_copies = self.draws_of_copies(block);
        let (mut blend_rows, most_blend_rows) =
            (Vec::new(), self.layout.blend_rows(block.rows() as u64) as usize);
        for (number, row) in block.iter().enumerate() {
            let class = row.class as usize;
            let weight = row.weight * self.class_weights.get(class).ok_or_else(foreign)?;
            if !is_matrix {
                read(row, &mut features, &mut values);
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
            // Copies of a row are held out together, or the blend would be fitted to rows that were learnt.
            let draw = match row.vector.filter(|_| !self.vectors.is_empty()) {
                Some(vector) => vector_rows::hash_of_row(self.seed, (row.class, &features, vector)),
                None => match draws_of_copies.get(number) {
                    Some(&Some(shared)) => shared,
                    _ => mix(key.wrapping_add(number as u64)),
                },
            };
            let draw = draw as f64 / u64::MAX as f64;
            let is_held_out = draw < self.recipe.hold_out.share
                && self.class_rules[class].may_hold_out
                && is_scored;
            let is_unseen = |fit: &BlendFit| is_held_out || !fit.on_held_out_rows;
            if blend_rows.len() < most_blend_rows && self.blend_fit.as_ref().is_some_and(is_unseen)
            {
                blend_rows.push(number as u16);
            }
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
        if !self.vectors.is_empty() {
            builder.set_vectors(vector_rows::whiten(
                &self.vectors,
                &self.layout,
                (block, blend_rows),
                read,
            ));
        }
        Ok(builder.finish(index, self.layout.class_blocks(), self.recipe.hinted_features))
    }

    /// If the data's rows have been repeated, returns for each row of the `block` a draw that all its
    /// copies share. They must be held out together, or the calibration would be fitted to rows that
    /// were learnt. A row that is far commoner than the repeats explain gets none: it will come again
    /// in new data, and its copies would outnumber the other held-out rows.
    fn draws_of_copies(&self, block: &ExampleBlock) -> Vec<Option<u64>> {
        if self.repeats == 0 {
            return Vec::new();
        }
        let add = |hash, (feature, value): (u32, f32)| {
            mix(hash ^ (u64::from(feature) << 32 | u64::from(value.to_bits())))
        };
        let draw = |row: Row| row.nonzeros().fold(hash_words(&[self.seed, row.class.into()]), add);
        let (draws, mut copies) = (Vec::from_iter(block.iter().map(draw)), HashMap::default());
        draws.iter().for_each(|&draw| *copies.entry(draw).or_insert(0) += 1);
        let is_usual = |draw: &u64| copies[draw] <= 2 * u32::from(self.repeats);
        draws.into_iter().map(|draw| Some(draw).filter(is_usual)).collect()
    }
}
