//! What a model is, and what it was made from. It holds no times or host names, so the same job
//! writes the same bytes anywhere.

use rotamax_algorithm::{Config, Layout, Shape, fingerprint};
use rotamax_base::{Digest, Error, Result};
use serde::{Deserialize, Serialize};

pub(super) const FORMAT: u32 = 1;

/// The inputs that decide a model's bits, and the bits that they gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    pub fingerprint: Digest,
    pub epoch: u32,
    pub data_hash: Digest,
    /// It includes the seed and the recipe's version.
    pub config: Config,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    #[serde(flatten)]
    pub provenance: Provenance,
    pub shape: Shape,
    pub block_width: u32,
    /// `λ`: the objective is the mean loss plus `λ·‖W‖²/2`.
    pub penalty: f64,
    /// Each epoch's mean training loss.
    pub losses: Vec<f64>,
    pub class_blocks: Vec<BlockEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockEntry {
    /// Of the dense block, as [`rotamax_algorithm::ClassBlock::digest`] defines it.
    pub digest: Digest,
    /// The features whose weights are not all zero.
    pub stored_rows: u32,
    pub squared_norm: f64,
}

impl Manifest {
    pub(super) fn parse(json: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Version {
            format: u32,
        }
        let Version { format } = serde_json::from_slice(json).map_err(Error::damaged)?;
        if format != FORMAT {
            return Err(Error::bad_input(format!(
                "the model has format {format}, and this version of rotamax reads format {FORMAT}"
            )));
        }
        let manifest: Self = serde_json::from_slice(json).map_err(Error::damaged)?;
        manifest
            .is_sound()
            .then_some(manifest)
            .ok_or_else(|| Error::damaged("it contradicts itself"))
    }

    pub fn layout(&self) -> Layout {
        let config =
            Config { block_width: Some(self.block_width), ..self.provenance.config.clone() };
        Layout::new(&config, self.shape)
    }

    fn is_sound(&self) -> bool {
        let digests: Vec<_> = self.class_blocks.iter().map(|block| block.digest).collect();
        (1..=rotamax_kernel::MAX_WIDTH as u32).contains(&self.block_width)
            && self.class_blocks.len() == self.layout().class_blocks as usize
            && self.class_blocks.iter().all(|block| block.stored_rows <= self.shape.features)
            && fingerprint(&digests) == self.provenance.fingerprint
    }
}
