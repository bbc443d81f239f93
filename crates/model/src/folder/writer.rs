//! Writes a model a block at a time, so that it need never be in memory whole.

use std::{
    path::{Path, PathBuf},
    sync::Mutex,
};

use bytemuck::cast_slice;
use rotamax_algorithm::{ClassBlock, Config, Layout, Schedule, fingerprint};
use rotamax_base::{Digest, Error, Result};
use rotamax_data::Catalogue;
use safetensors::Dtype;

use super::{
    BlockEntry, CATALOGUE, FEATURES, LABELS, MANIFEST, Manifest, NormalizerWriter, Provenance,
    WORDS,
    manifest::FORMAT,
    normalizers_name, shard, shard_name,
    staging::{Staging, check_replaceable, resolve},
    tensors,
};
use crate::squared_norm;

/// Blocks and normalizers may come in any order and from any thread: the bytes are the same.
/// Nothing appears at the destination before [`Self::commit`], and dropping it leaves no trace.
pub struct ModelWriter {
    staging: Staging,
    config: Config,
    data_hash: Digest,
    layout: Layout,
    penalty: f64,
    blocks: Mutex<Vec<Option<BlockEntry>>>,
}

impl ModelWriter {
    /// Fails if a model may not be put at `destination`. It is worth asking before a long job.
    pub fn check_destination(destination: &Path) -> Result<()> {
        check_replaceable(destination)
    }

    /// Where a model for `destination` really goes: an absolute path, with links followed.
    pub fn resolve(destination: &Path) -> Result<PathBuf> {
        resolve(destination)
    }

    /// `destination` must be missing, empty, or a model, which the commit replaces.
    pub fn create(
        destination: &Path,
        config: &Config,
        catalogue: &Catalogue,
        data_hash: Digest,
    ) -> Result<Self> {
        let schedule = Schedule::new(config, catalogue.stats())?;
        let (layout, penalty) = (schedule.layout(), schedule.penalty());
        let staging = Staging::begin(destination)?;
        write_catalogue(&staging, catalogue)?;
        let blocks = Mutex::new(vec![None; layout.class_blocks as usize]);
        Ok(Self { staging, config: config.clone(), data_hash, layout, penalty, blocks })
    }

    /// Takes a block that is between laps, and returns its digest.
    pub fn write_block(&self, block: &ClassBlock) -> Result<Digest> {
        let (index, squared_norm) = (block.index(), squared_norm(block));
        let belongs = index < self.layout.class_blocks
            && block.classes() == self.layout.classes_of(index)
            && block.features() == self.layout.shape.features;
        if !belongs {
            return Err(Error::damaged(format!("class block {index} is another model's")));
        }
        if !(squared_norm.is_finite() && block.intercepts().iter().all(|c| c.is_finite())) {
            return Err(Error::damaged(format!("class block {index} holds a NaN or an infinity")));
        }
        let mut file = self.staging.create(&shard_name(index))?;
        let stored_rows = shard::write(block, &mut file)?;
        file.finish()?;
        let entry = BlockEntry { digest: block.digest(), stored_rows, squared_norm };
        self.blocks.lock().expect("no writer panicked")[index as usize] = Some(entry);
        Ok(entry.digest)
    }

    /// For the normalizers that `epoch` ended with. Those of epoch 0 follow from the data.
    pub fn normalizers(&self, epoch: u32) -> Result<NormalizerWriter<'_>> {
        assert!(epoch > 0, "the initial normalizers are not stored");
        NormalizerWriter::new(self.staging.create(&normalizers_name(epoch))?, self.layout.shape)
    }

    /// Puts the model in place, durably. `losses` has one mean loss for each epoch that was run.
    pub fn commit(self, losses: &[f64]) -> Result<Manifest> {
        let epoch = losses.len() as u32;
        let blocks = self.blocks.into_inner().expect("no writer panicked");
        let class_blocks: Vec<_> = blocks.into_iter().map(|b| b.expect("every block")).collect();
        assert!((1..=epoch).all(|e| self.staging.has(&normalizers_name(e))), "every epoch");
        let digests: Vec<_> = class_blocks.iter().map(|block| block.digest).collect();
        let manifest = Manifest {
            format: FORMAT,
            provenance: Provenance {
                fingerprint: fingerprint(&digests),
                epoch,
                data_hash: self.data_hash,
                config: self.config,
            },
            shape: self.layout.shape,
            block_width: self.layout.block_width,
            penalty: self.penalty,
            losses: losses.to_vec(),
            class_blocks,
        };
        self.staging.write(MANIFEST, &[&json(&manifest), b"\n"])?;
        self.staging.commit()?;
        Ok(manifest)
    }
}

/// rotamax reads the first file. The others say the same to programs that are not rotamax.
fn write_catalogue(staging: &Staging, catalogue: &Catalogue) -> Result<()> {
    staging.write(CATALOGUE, &[&catalogue.to_bytes()])?;
    staging.write(LABELS, &[&json(&catalogue.labels()), b"\n"])?;

    let (keys, idf) = (catalogue.feature_keys(), catalogue.idf());
    let shape = [keys.len()];
    let specs = [("keys", Dtype::U64, &shape[..]), ("idf", Dtype::F32, &shape[..])];
    let header = tensors::header(&specs[..1 + usize::from(idf.is_some())]);
    staging.write(FEATURES, &[&header, cast_slice(keys), cast_slice(idf.unwrap_or_default())])?;

    if catalogue.is_text() || catalogue.has_index_names() {
        let mut file = staging.create(WORDS)?;
        file.write(b"[")?;
        for feature in 0..catalogue.shape().features {
            file.write(if feature == 0 { b"\n" } else { b",\n" })?;
            file.write(&json(&catalogue.feature_name(feature)))?;
        }
        file.write(b"\n]\n")?;
        file.finish()?;
    }
    Ok(())
}

fn json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec_pretty(value).expect("its keys are strings")
}
