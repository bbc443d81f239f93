//! The forms in which a class block can be scored. All give the same bits.

use std::ops::Range;

use rotamax_base::{Error, Result};
use rotamax_schedule::{ClassBlock, PackedHeader};

use super::Query;

/// One class block between laps.
pub trait Weights {
    fn classes(&self) -> Range<u32>;
    /// One for each class.
    fn intercepts(&self) -> &[f32];
    /// Looks up a feature's weights, which start with one for each class. `None` stands for zeros.
    fn rows_by_feature<'a>(&'a self) -> impl Fn(u32) -> Option<&'a [f32]>;
}

impl Weights for ClassBlock {
    fn classes(&self) -> Range<u32> {
        self.classes()
    }

    fn intercepts(&self) -> &[f32] {
        self.intercepts()
    }

    #[inline(always)]
    fn rows_by_feature<'a>(&'a self) -> impl Fn(u32) -> Option<&'a [f32]> {
        let (weights, width) = (self.weights(), self.width());
        move |feature| weights.get(feature as usize * width..)?.get(..width)
    }
}

/// A class block's share of `‖W‖²`. A model's is the sum of its blocks', in their order.
pub fn squared_norm(block: &ClassBlock) -> f64 {
    let mut lanes = vec![0.0; block.width()];
    for row in block.weights().chunks_exact(block.width()) {
        for (lane, &weight) in lanes.iter_mut().zip(row) {
            *lane += f64::from(weight) * f64::from(weight);
        }
    }
    lanes[..block.classes().len()].iter().sum()
}

/// Only the rows of a packed class block that a few queries need.
#[derive(Clone, Debug)]
pub struct SelectedRows {
    classes: Range<u32>,
    intercepts: Vec<f32>,
    features: Vec<u32>,
    rows: Vec<f32>,
}

impl SelectedRows {
    /// `read_at(offset, bytes)` fills `bytes` from the packed block. It is called twice for the
    /// block, and at most twice for each distinct feature.
    pub fn read(
        queries: &[Query],
        mut read_at: impl FnMut(u64, &mut [u8]) -> Result<()>,
    ) -> Result<Self> {
        let mut front = [0; PackedHeader::BYTES];
        read_at(0, &mut front)?;
        let header = PackedHeader::parse(&front)?;
        let mut selected = Self {
            classes: header.classes(),
            intercepts: Vec::new(),
            features: Vec::new(),
            rows: Vec::new(),
        };
        append(&mut selected.intercepts, header.intercepts_range(), &mut read_at)?;
        let mut entry = Vec::new();
        for feature in features_of(queries).into_iter().filter(|&f| f < header.features()) {
            let entry_range = header.entry_range(feature);
            entry.resize(entry_range.len(), 0);
            read_at(entry_range.start as u64, &mut entry)?;
            if let Some(row) = header.row_range(feature, &entry)? {
                selected.features.push(feature);
                append(&mut selected.rows, row, &mut read_at)?;
            }
        }
        Ok(selected)
    }

    /// The same, from a packed block that is in memory.
    pub fn from_packed(queries: &[Query], packed: &[u8]) -> Result<Self> {
        Self::read(queries, |offset, bytes| {
            let found = packed.get(offset as usize..).and_then(|rest| rest.get(..bytes.len()));
            bytes.copy_from_slice(
                found.ok_or_else(|| Error::damaged("a class block is cut short"))?,
            );
            Ok(())
        })
    }
}

impl Weights for SelectedRows {
    fn classes(&self) -> Range<u32> {
        self.classes.clone()
    }

    fn intercepts(&self) -> &[f32] {
        &self.intercepts
    }

    fn rows_by_feature<'a>(&'a self) -> impl Fn(u32) -> Option<&'a [f32]> {
        let width = self.intercepts.len();
        move |feature| {
            Some(&self.rows[self.features.binary_search(&feature).ok()? * width..][..width])
        }
    }
}

fn features_of(queries: &[Query]) -> Vec<u32> {
    let nonzeros = queries.iter().flat_map(|query| &query.nonzeros);
    let mut features: Vec<u32> = nonzeros.map(|&(feature, _)| feature).collect();
    features.sort_unstable();
    features.dedup();
    features
}

fn append(
    numbers: &mut Vec<f32>,
    from: Range<usize>,
    read_at: &mut impl FnMut(u64, &mut [u8]) -> Result<()>,
) -> Result<()> {
    let start = numbers.len();
    numbers.resize(start + from.len() / size_of::<f32>(), 0.0);
    read_at(from.start as u64, bytemuck::cast_slice_mut(&mut numbers[start..]))
}
