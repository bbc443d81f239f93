//! Reads the rows of a finished block as training has them, which is [whitened](crate::whitening).

use rotamax_base::Result;
use rotamax_kernel::{LANES, WeightRow};

use super::Schedule;
use crate::{ClassBlock, encoding::RowReader};

/// Goes through one finished block.
pub(crate) struct TrainingRows<'a> {
    schedule: &'a Schedule,
    block: &'a ClassBlock,
    reader: RowReader<'a>,
    /// Training's weights for the whitened features so far.
    earlier: Vec<[f32; LANES]>,
}

impl<'a> TrainingRows<'a> {
    pub fn new(schedule: &'a Schedule, block: &'a ClassBlock) -> Self {
        Self { schedule, block, reader: block.row_reader(), earlier: Vec::new() }
    }

    pub fn is_at_end(&self) -> bool {
        self.reader.bytes_left() == 0
    }

    /// Overwrites `row` with the next row and returns its feature, or returns `None` at the end.
    #[inline]
    pub fn next(&mut self, row: &mut WeightRow) -> Result<Option<u32>> {
        let is_trained = |feature: &u32| !self.schedule.text_presence().contains(feature);
        let feature = loop {
            match self.reader.next(row)? {
                Some(feature) if is_trained(&feature) => break feature,
                Some(_) => {}
                None => return Ok(None),
            }
        };
        let whitening = &self.schedule.whitening;
        if let Some(place) = whitening.place_of(feature) {
            let of_column = self.schedule.column(feature).map_or(1.0, |it| it.factor);
            let unit = self.block.factor_of(feature) / of_column;
            self.earlier.resize(place, [0.0; LANES]);
            let training = whitening.unfold(&self.earlier, row.0.map(|it| f32::from(it) * unit));
            row.0 = training.map(|weight| weight.round() as i16);
            self.earlier.push(training);
        }
        Ok(Some(feature))
    }
}
