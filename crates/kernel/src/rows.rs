//! Sparse rows, as the kernel reads them.

use bytemuck::{Pod, Zeroable};

/// `u16` where the features are few enough, else `u32`.
pub trait FeatureNumber: Pod + Into<u32> {
    #[inline(always)]
    fn index(self) -> usize {
        self.into() as usize
    }
}

impl FeatureNumber for u16 {}
impl FeatureNumber for u32 {}

/// All of a row but its features and values.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct RowHead {
    pub class: u32,
    pub weight: f32,
    /// `‖x‖²`, or infinity if that is too large for an `f32`.
    pub squared_norm: f32,
    /// Twice the number of non-zeros, plus one if they all share a single stored value.
    layout: u32,
}

impl RowHead {
    pub fn new(class: u32, weight: f32, values: &[f32]) -> Self {
        let squared_norm = values.iter().map(|&v| f64::from(v) * f64::from(v)).sum::<f64>();
        let shared = values.len() > 1 && values.iter().all(|v| v.to_bits() == values[0].to_bits());
        let layout = u32::try_from(2 * values.len()).expect("a row has under 2^31 non-zeros");
        let squared_norm = squared_norm as f32 + 0.0;
        Self { class, weight, squared_norm, layout: layout | u32::from(shared) }
    }

    #[inline(always)]
    pub fn nonzeros(&self) -> usize {
        (self.layout >> 1) as usize
    }

    #[inline(always)]
    pub fn stored_values(&self) -> usize {
        if self.layout & 1 == 1 { 1 } else { self.nonzeros() }
    }
}

/// Rows laid end to end. Each head says how many features and values belong to it.
#[derive(Clone, Copy)]
pub struct Rows<'a, F> {
    pub(crate) heads: &'a [RowHead],
    pub(crate) features: &'a [F],
    values: &'a [f32],
    pub(crate) feature_count: u32,
}

impl<'a, F> Rows<'a, F> {
    /// # Safety
    ///
    /// Every feature number must be under `feature_count`. The kernel does not check them again.
    pub unsafe fn new(
        heads: &'a [RowHead],
        features: &'a [F],
        values: &'a [f32],
        feature_count: u32,
    ) -> Self {
        Self { heads, features, values, feature_count }
    }
}

impl<'a, F> Iterator for Rows<'a, F> {
    /// The values are one for each feature, or one for them all.
    type Item = (&'a RowHead, &'a [F], &'a [f32]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let head = self.heads.split_off_first()?;
        let (features, values);
        (features, self.features) = self.features.split_at(head.nonzeros());
        (values, self.values) = self.values.split_at(head.stored_values());
        Some((head, features, values))
    }
}
