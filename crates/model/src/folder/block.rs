//! A class block as it is read from a folder of either format.

use std::ops::Range;

use bytemuck::cast_slice;
use rotamax_algorithm::{Calibration, ClassBlock, FeatureWeights, GapRule, LANES};
use rotamax_base::{Buffer, Digest, Error, Hasher, Result};
use safetensors::Dtype;

use super::tensors;
use crate::{Row, Weights};

/// One class block of a saved model. Use it through [`Weights`].
#[derive(Debug)]
pub enum StoredBlock {
    /// A block from a folder of format 2 or later.
    Sparse(ClassBlock),
    /// A block from a folder of format 1.
    Dense(DenseBlock),
}

/// A class block of format 1: consecutive classes, with an `f32` for each in every stored row.
#[derive(Debug)]
pub struct DenseBlock {
    classes: Vec<u32>,
    model_features: u32,
    file: Buffer,
    /// Where the weights, the intercepts and the rows' features are in `file`.
    tensors: [Range<usize>; 3],
}

impl DenseBlock {
    pub(super) fn parse(
        file: Buffer,
        classes: Range<u32>,
        rows: u32,
        model_features: u32,
    ) -> Result<Self> {
        let shape = [rows as usize, classes.len()];
        let specs = [
            ("weights", Dtype::F32, &shape[..]),
            ("intercepts", Dtype::F32, &shape[1..]),
            ("features", Dtype::U32, &shape[..1]),
        ];
        let tensors = tensors::locate(&file, specs)?;
        let features: &[u32] = cast_slice(&file[tensors[2].clone()]);
        if !features.is_sorted_by(|a, b| a < b) || features.last() >= Some(&model_features) {
            return Err(Error::damaged("its features are out of order"));
        }
        Ok(Self { classes: classes.collect(), model_features, file, tensors })
    }

    /// Returns the block's digest as format 1 defines it: the hash of the intercepts, and then of
    /// every feature's weights, with zeros for the features that are not stored.
    pub(super) fn digest(&self) -> Digest {
        static ZEROS: [u8; 1 << 16] = [0; _];
        let row_bytes = self.classes.len() * size_of::<f32>();
        let add_zeros = |hasher: &mut Hasher, rows: u32| {
            let bytes = rows as usize * row_bytes;
            for start in (0..bytes).step_by(ZEROS.len()) {
                hasher.update(&ZEROS[..ZEROS.len().min(bytes - start)]);
            }
        };
        let add = |hasher: &mut Hasher, numbers: &[f32]| {
            // Adding zero turns -0 into 0.
            hasher.update(cast_slice(&Vec::from_iter(numbers.iter().map(|number| number + 0.0))));
        };
        let (mut hasher, mut next) = (Hasher::default(), 0);
        add(&mut hasher, self.tensor(1));
        let rows = self.tensor::<f32>(0).chunks_exact(self.classes.len());
        for (&feature, weights) in self.tensor::<u32>(2).iter().zip(rows) {
            add_zeros(&mut hasher, feature - next);
            add(&mut hasher, weights);
            next = feature + 1;
        }
        add_zeros(&mut hasher, self.model_features - next);
        hasher.finish()
    }

    fn tensor<T: bytemuck::Pod>(&self, index: usize) -> &[T] {
        cast_slice(&self.file[self.tensors[index].clone()])
    }
}

impl Weights for StoredBlock {
    fn classes(&self) -> &[u32] {
        match self {
            Self::Sparse(block) => block.classes(),
            Self::Dense(block) => &block.classes,
        }
    }

    fn vector_weights(&self) -> Vec<f32> {
        match self {
            Self::Sparse(block) => block.vector_weights(),
            Self::Dense(_) => Vec::new(),
        }
    }

    fn gaps(&self) -> &[GapRule] {
        match self {
            Self::Sparse(block) => block.gaps(),
            Self::Dense(_) => &[],
        }
    }

    fn intercepts(&self) -> &[f32] {
        match self {
            Self::Sparse(block) => block.intercepts(),
            Self::Dense(block) => block.tensor(1),
        }
    }

    fn features(&self) -> u32 {
        match self {
            Self::Sparse(block) => block.features(),
            Self::Dense(block) => block.model_features,
        }
    }

    fn first_vector_feature(&self) -> u32 {
        match self {
            Self::Sparse(block) => block.first_vector_feature(),
            Self::Dense(_) => u32::MAX,
        }
    }

    fn calibration(&self) -> Calibration {
        match self {
            Self::Sparse(block) => block.calibration(),
            Self::Dense(_) => Calibration::NONE,
        }
    }

    fn each_row(&self, mut visit: impl FnMut(Row)) -> Result<()> {
        let block = match self {
            Self::Sparse(block) => return block.each_row(visit),
            Self::Dense(block) => block,
        };
        let rows = block.tensor::<f32>(0).chunks_exact(block.classes.len());
        for (&feature, weights) in block.tensor::<u32>(2).iter().zip(rows) {
            let lanes = weights.iter().rev().fold(0, |lanes, &w| lanes << 1 | u64::from(w != 0.0));
            visit(Row { feature, weights, lanes });
        }
        Ok(())
    }

    fn each_stored_row(
        &self,
        mut wanted: impl FnMut(u32) -> bool,
        mut visit: impl FnMut(usize, FeatureWeights),
    ) -> Result<()> {
        if let Self::Sparse(block) = self {
            return block.each_stored_row(wanted, visit);
        }
        self.each_row(|Row { feature, weights, .. }| {
            let weights = if wanted(feature) { weights } else { &[] };
            for (first, weights) in (0..).step_by(LANES).zip(weights.chunks(LANES)) {
                let mut rest = [0.0; LANES];
                rest[..weights.len()].copy_from_slice(weights);
                // Two integers of 16 bits have all the digits of an `f32`.
                for _ in 0..2 {
                    let largest = rest.iter().fold(0.0, |largest, it| it.abs().max(largest));
                    let unit = largest / f32::from(i16::MAX);
                    let multiples = rest.map(|weight| (weight / unit) as i16);
                    visit(first, FeatureWeights { feature, multiples: &multiples, unit });
                    for (weight, multiple) in rest.iter_mut().zip(multiples) {
                        *weight =
                            (f64::from(*weight) - f64::from(multiple) * f64::from(unit)) as f32;
                    }
                }
            }
        })
    }
}
