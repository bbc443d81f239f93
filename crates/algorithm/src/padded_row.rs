//! The non-zeros of a row that is being made, in lists that are longer than the row.
//!
//! Rows are short and differ in length, so a loop that ends exactly with one mostly costs a
//! mispredicted branch. The loops over a padded row take [`PaddedRow::STEP`] entries at a time, in
//! vector code, and run on into the padding.

/// One row's features and values. It can be cleared and reused for the next row.
#[derive(Clone, Debug, Default)]
pub struct PaddedRow {
    features: Vec<u32>,
    values: Vec<f32>,
    count: usize,
}

const STEP: usize = PaddedRow::STEP;

impl PaddedRow {
    /// How many entries are handled together.
    pub const STEP: usize = 16;

    /// Empties the row, and keeps its memory.
    #[inline(always)]
    pub fn clear(&mut self) {
        self.count = 0;
    }

    /// The features and their values.
    #[inline(always)]
    pub fn nonzeros(&mut self) -> (&[u32], &mut [f32]) {
        (&self.features[..self.count], &mut self.values[..self.count])
    }

    /// Returns room for `more` non-zeros after the row's own, and for [`Self::STEP`] beyond those.
    #[inline(always)]
    pub fn room(&mut self, more: usize) -> (&mut [u32], &mut [f32]) {
        let end = self.count + more + STEP;
        if end > self.features.len() {
            self.features.resize(end, 0);
            self.values.resize(end, 0.0);
        }
        (&mut self.features[self.count..end], &mut self.values[self.count..end])
    }

    /// Appends one non-zero.
    #[inline(always)]
    pub fn push(&mut self, feature: u32, value: f32) {
        let (features, values) = self.room(1);
        (features[0], values[0]) = (feature, value);
        self.count += 1;
    }

    /// Appends the first `count` entries of the [`room`](Self::room), with their values times `factor`.
    #[inline(always)]
    pub fn keep_scaled(&mut self, count: usize, factor: f32) {
        let values = self.room(count).1;
        values[count..].fill(0.0);
        for step in &mut values.as_chunks_mut::<STEP>().0[..count.div_ceil(STEP)] {
            *step = step.map(|value| value * factor);
        }
        self.count += count;
    }

    /// The features and the values in whole steps, of which the last ends with zeros.
    #[inline(always)]
    pub(crate) fn steps(&mut self) -> (&[[u32; STEP]], &[[f32; STEP]]) {
        let (features, values) = self.room(0);
        features.fill(0);
        values.fill(0.0);
        let steps = self.count.div_ceil(STEP);
        (&self.features.as_chunks().0[..steps], &self.values.as_chunks().0[..steps])
    }
}
